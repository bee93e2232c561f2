//! Retryable writes whose outcome record names another attempt.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse, RetryIdentity};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::worker::{ConnectionId, Event};
use hearthdb_protocol::write_inquiry::Numbering;

const ASYNC_PYMONGO: &str = "PyMongo|c|async";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Open,
    LaterRequest,
    Disconnect,
    Rejection,
    /// The front stops running this many milliseconds after its reply.
    Crash(u64),
}

/// Runs a write, and returns the identity that the store would record.
fn run_write(front: &mut Fixture, connection: ConnectionId, number: i64, response: DataResponse) -> RetryIdentity {
    front.send_command(connection, add_transaction_number(build_insert(), number));
    let call = front.respond_to_call(response);
    front.poll_reply(connection).unwrap();
    call.operation.get_statement().unwrap().retry_identity.unwrap()
}

fn build_replay(first: RetryIdentity) -> DataResponse {
    let reply = doc! { "ok": 1.0 }.to_vec().unwrap().into();
    DataResponse::Replayed { reply, first_attempt: first.attempt.unwrap(), numbering: first.numbering }
}

#[test]
fn send_no_request_for_a_write_that_runs_once() {
    let (mut front, _) = start_front();
    let connection = front.connect_driver("nodejs");
    for number in 1..=3 {
        assert_eq!(run_write(&mut front, connection, number, build_closed()).numbering, Numbering::FollowsAll);
    }
    front.advance_time(3000);
    assert_eq!((front.registration_count, front.inquiry_count), (0, 0));
}

#[test]
fn acknowledge_a_replay_only_if_it_may_be_a_retry() {
    use Ending::*;
    // A third front receives `earlier_numbers`.
    for (driver_name, earlier_numbers, number, ending, is_acknowledged) in [
        ("nodejs", &[][..], 1, Open, true),
        ("nodejs", &[1], 2, Open, true),
        ("nodejs", &[2], 3, Open, false),
        ("nodejs", &[2], 3, LaterRequest, false),
        ("nodejs", &[2], 3, Disconnect, true),
        ("nodejs", &[2], 3, Crash(0), true),
        ("nodejs", &[1], 3, Disconnect, false),
        ("nodejs", &[1], 3, Crash(0), false),
        ("nodejs", &[1], 3, Rejection, true),
        ("nodejs", &[3], 2, Disconnect, false),
        (ASYNC_PYMONGO, &[], 1, Open, false),
        (ASYNC_PYMONGO, &[], 1, Disconnect, true),
        (ASYNC_PYMONGO, &[], 1, Crash(0), true),
        (ASYNC_PYMONGO, &[], 1, Crash(800), false),
    ] {
        let (mut first, _) = start_front();
        let (mut second, mut third) = (first.start_other_front(), first.start_front_in(LOCAL_HOME.shard.region, 5));
        let [first_connection, connection, third_connection] =
            [&mut first, &mut second, &mut third].map(|front| front.connect_driver(driver_name));
        for number in earlier_numbers {
            run_write(&mut third, third_connection, *number, build_closed());
        }
        let response = if ending == Rejection { DataResponse::OutcomeUnknown } else { build_closed() };
        let identity = run_write(&mut first, first_connection, number, response);
        match ending {
            LaterRequest => drop(first.run_command(first_connection, doc! { "ping": 1, "$db": "admin" })),
            Disconnect => first.deliver_event(Event::ClientDisconnected(first_connection)),
            Crash(delay_ms) => first.advance_time(delay_ms),
            Open | Rejection => {}
        }
        second.send_command(connection, add_transaction_number(build_insert(), number));
        let live_count = if matches!(ending, Crash(_)) { 2 } else { 3 };
        let reply =
            await_reply(&mut [&mut second, &mut third, &mut first][..live_count], connection, build_replay(identity));
        assert_eq!(
            reply.get_i32("code").ok(),
            (!is_acknowledged).then_some(6),
            "driver_name={driver_name} earlier_numbers={earlier_numbers:?} number={number} ending={ending:?}"
        );
    }
}

#[test]
fn acknowledge_only_one_of_two_replays() {
    let (mut front, _) = start_front();
    let connections = [(); 3].map(|()| front.connect_driver(ASYNC_PYMONGO));
    let identity = run_write(&mut front, connections[0], 1, build_closed());
    front.deliver_event(Event::ClientDisconnected(connections[0]));
    for (connection, expected_code) in [(connections[1], None), (connections[2], Some(6))] {
        front.send_command(connection, add_transaction_number(build_insert(), 1));
        assert_eq!(
            await_reply(&mut [&mut front], connection, build_replay(identity)).get_i32("code").ok(),
            expected_code
        );
    }
}

#[test]
fn resend_a_repeated_write_unless_another_database_has_its_number() {
    for has_sibling in [false, true] {
        let (mut front, _) = start_front();
        let mut other_front = front.start_other_front();
        let (connections, other_connection) =
            ([(); 2].map(|()| front.connect_driver("nodejs")), other_front.connect_driver("nodejs"));
        let previous_attempt = run_write(&mut front, connections[0], 1, build_closed()).attempt.unwrap();
        if has_sibling {
            let sibling = add_transaction_number(add_fields(build_insert(), doc! { "$db": "alice_2" }), 2);
            assert_success(&other_front.forward_command(other_connection, sibling, build_closed()));
        }
        front.send_command(connections[1], add_transaction_number(build_insert(), 2));
        front.respond_to_call(DataResponse::RepeatedWrite { previous_attempt, numbering: Numbering::FollowsAll });
        other_front.advance_time(1);
        front.advance_time(1);
        if has_sibling {
            assert_failure(&front.poll_reply(connections[1]).unwrap(), 6, &[]);
            assert!(front.store_calls.is_empty());
        } else {
            let DataOperation::Write { statement, .. } = front.respond_to_call(build_closed()).operation else {
                panic!("expected a write")
            };
            assert!(statement.retry_identity.unwrap().allows_repetition);
            assert_success(&front.poll_reply(connections[1]).unwrap());
        }
    }
}

#[test]
fn reject_a_renumbered_retry_after_the_crash_of_the_front_of_both_writes() {
    for expected_code in [Some(6), None] {
        let (mut crashed_front, _) = start_front();
        let mut front = crashed_front.start_other_front();
        let (connections, connection) =
            ([(); 2].map(|()| crashed_front.connect_driver("nodejs")), front.connect_driver("nodejs"));
        let previous_attempt = run_write(&mut crashed_front, connections[0], 1, build_closed()).attempt.unwrap();
        if expected_code.is_some() {
            let sibling = add_transaction_number(add_fields(build_insert(), doc! { "$db": "alice_2" }), 2);
            assert_success(&crashed_front.forward_command(connections[1], sibling, build_closed()));
        }
        front.send_command(connection, add_transaction_number(build_insert(), 2));
        front.respond_to_call(DataResponse::RepeatedWrite { previous_attempt, numbering: Numbering::FollowsAll });
        assert_eq!(await_reply(&mut [&mut front], connection, build_closed()).get_i32("code").ok(), expected_code);
    }
}

/// Runs a write without advancing the time.
fn run_session_write(front: &mut Fixture, connection: ConnectionId, session: u128, number: i64, database_name: &str) {
    let id = bson::Uuid::from_bytes(session.to_be_bytes());
    let fields = doc! { "lsid": { "id": id }, "txnNumber": number, "$db": database_name };
    front.deliver_event(Event::ClientData { connection, data: &encode_command(&add_fields(build_insert(), fields)) });
    front.send_response(Response::Data(build_closed()));
    front.store_calls.clear();
    assert_success(&front.poll_reply(connection).unwrap());
}

/// Lets `session_count` sequential sessions write to two databases each, in one heartbeat interval. Returns an idle connection.
fn switch_databases(front: &mut Fixture, session_count: u128) -> ConnectionId {
    let connections = [(); 2].map(|()| front.connect_driver("nodejs"));
    for database_name in ["alice_1", "alice_2"] {
        front.forward_command(connections[0], add_fields(build_find(), doc! { "$db": database_name }), build_closed());
    }
    for session in 0..session_count {
        run_session_write(front, connections[0], session, 1, "alice_1");
        run_session_write(front, connections[1], session, 2, "alice_2");
    }
    connections[1]
}

#[test]
fn reject_a_renumbered_retry_after_the_crash_of_a_busy_front() {
    // The front crashes `crash_delay_ms` after the second write, which follows the first by over `write_delay_ms`.
    let cases = [
        (10, 0, 0, false),
        (10, 0, 0, true),
        (10, 1100, 0, false),
        (100, 0, 1100, false),
        (600, 0, 0, false),
        (600, 0, 1100, true),
    ];
    let codes = cases.map(|(session_count, write_delay_ms, crash_delay_ms, uses_other_worker)| {
        let (mut crashed_front, _) = start_front();
        let (mut front, mut other_worker) = (crashed_front.start_other_front(), crashed_front.start_sibling());
        let (first_connection, connection) = (crashed_front.connect_driver("nodejs"), front.connect_driver("nodejs"));
        let previous_attempt = run_write(&mut crashed_front, first_connection, 1, build_closed()).attempt.unwrap();
        crashed_front.advance_time(write_delay_ms);
        let busy_worker = if uses_other_worker { &mut other_worker } else { &mut crashed_front };
        let second_connection = switch_databases(busy_worker, session_count);
        run_session_write(busy_worker, second_connection, u128::from_be_bytes([7; 16]), 2, "alice_2");
        busy_worker.advance_time(crash_delay_ms);

        front.send_command(connection, add_transaction_number(build_insert(), 2));
        front.respond_to_call(DataResponse::RepeatedWrite { previous_attempt, numbering: Numbering::FollowsAll });
        await_reply(&mut [&mut front], connection, build_closed()).get_i32("code").ok()
    });
    assert_eq!(codes, cases.map(|_| Some(6)));
}

#[test]
fn run_an_equal_write_if_a_busy_front_has_reported_all_switches_or_responds_late() {
    for is_crashed in [true, false] {
        let (mut busy_front, _) = start_front();
        let mut front = busy_front.start_other_front();
        let (first_connection, connection) = (busy_front.connect_driver("nodejs"), front.connect_driver("nodejs"));
        let previous_attempt = run_write(&mut busy_front, first_connection, 1, build_closed()).attempt.unwrap();
        switch_databases(&mut busy_front, 10);
        if is_crashed {
            busy_front.advance_time(300);
        }
        front.send_command(connection, add_transaction_number(build_insert(), 2));
        front.respond_to_call(DataResponse::RepeatedWrite { previous_attempt, numbering: Numbering::FollowsAll });
        front.advance_time(1000);
        let live_count = if is_crashed { 1 } else { 2 };
        assert_success(&await_reply(&mut [&mut front, &mut busy_front][..live_count], connection, build_closed()));
    }
}
