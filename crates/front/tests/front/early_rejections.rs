//! A statement that is rejected before it reaches its session aborts its transaction.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_front::FrontOptions;
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::worker::{ConnectionId, Event, Worker, WorkerStatus};

const TRANSIENT: &[&str] = &["TransientTransactionError"];

fn build_first_statement() -> Document {
    begin_transaction(build_insert(), 1)
}

fn start_front_with_transaction() -> (Fixture, ConnectionId) {
    let (mut front, connection) = start_front();
    assert_success(&front.forward_command(connection, build_first_statement(), build_open(true)));
    (front, connection)
}

#[test]
fn run_a_second_start_of_an_open_transaction_during_shutdown() {
    let (mut front, connection) = start_front_with_transaction();
    let second_connection = front.connect_user("alice");
    front.deliver_event(Event::ShutdownRequested);
    assert_success(&front.forward_command(second_connection, build_first_statement(), build_open(true)));
    assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
    assert_eq!(front.worker.get_status(), WorkerStatus::Stopped);
}

#[test]
fn register_the_abort_of_a_rejected_start_before_the_reply_and_the_exit() {
    for driver_name in ["nodejs", "nodejs|Mongoose"] {
        let (mut front, connection) = start_front_with_transaction();
        let mut stopping_front = front.start_other_front();
        let other_connection = stopping_front.connect_user("alice");
        stopping_front.run_command(other_connection, build_handshake(driver_name));
        stopping_front.unreachable_nodes.push("local");
        stopping_front.worker.handle_event(&mut stopping_front.context, Event::ShutdownRequested);
        stopping_front.send_command(other_connection, build_first_statement());
        stopping_front.advance_time(100);
        assert_eq!(stopping_front.poll_reply(other_connection), None);
        assert_ne!(stopping_front.worker.get_status(), WorkerStatus::Stopped);
        stopping_front.unreachable_nodes.clear();
        let reply = await_reply(&mut [&mut stopping_front, &mut front], other_connection, build_closed());
        // The other front has acknowledged a write, which a rerun of Mongoose could omit.
        assert_failure(&reply, 91, if driver_name == "nodejs" { TRANSIENT } else { &[] });
        stopping_front.advance_time(30);
        assert_eq!(stopping_front.worker.get_status(), WorkerStatus::Stopped);
        assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
    }
}

#[test]
fn commit_the_rerun_of_a_transaction_that_a_stopping_front_has_rejected() {
    for driver_name in ["nodejs", "nodejs|Mongoose", "PyMongo", "mongo-rust-driver"] {
        let (mut front, connection) = start_front();
        let mut stopping_front = front.start_other_front();
        let other_connection = stopping_front.connect_user("alice");
        front.run_command(connection, build_handshake(driver_name));
        stopping_front.run_command(other_connection, build_handshake(driver_name));
        stopping_front.worker.handle_event(&mut stopping_front.context, Event::ShutdownRequested);
        assert_failure(&stopping_front.run_command(other_connection, build_first_statement()), 91, TRANSIENT);
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 2), build_open(true)));
        assert_success(&front.forward_command(connection, build_commit(2), DataResponse::Committed));
    }
}

#[test]
fn stop_while_first_statements_keep_arriving_and_the_registry_is_unresponsive() {
    let mut front = Fixture::new(FrontOptions::default());
    let connections = [(); 80].map(|()| front.connect_user("alice"));
    front.unreachable_nodes.extend(["local", "remote"]);
    front.worker.handle_event(&mut front.context, Event::ShutdownRequested);
    for (number, connection) in (1..).zip(connections) {
        front.send_command(connection, begin_transaction(build_insert(), number));
    }
    assert_eq!(front.worker.get_status(), WorkerStatus::Stopped);
}

#[test]
fn abort_only_the_own_users_transaction_from_a_revoked_connection() {
    let unknown_command = begin_transaction(doc! { "unknown": 1, "$db": "alice_1" }, 1);
    for (statement, expected_code) in
        [(build_first_statement(), 13), (continue_transaction(build_insert(), 1), 13), (unknown_command, 59)]
    {
        for user_name in [Some("alice"), Some("support"), None] {
            let (mut front, connection) = start_front_with_transaction();
            let mut other_front = front.start_other_front();
            let other_connection = match user_name {
                Some(user_name) => other_front.connect_user(user_name),
                None => other_front.open_connection(),
            };
            other_front.catalog.dropped_users.extend(user_name);
            other_front.advance_time(3000);
            other_front.send_command(other_connection, statement.clone());
            let reply = await_reply(&mut [&mut other_front, &mut front], other_connection, build_closed());
            assert_failure(&reply, expected_code, &[]);
            assert_eq!(other_front.context.closed_connections.contains(&other_connection), user_name.is_some());
            if user_name == Some("alice") {
                assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
            } else {
                assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
            }
        }
    }
}

#[test]
fn abort_the_transaction_of_an_oversized_message() {
    let (mut front, connection) = start_front_with_transaction();
    let second_connection = front.connect_user("alice");
    let mut message = encode_command(&continue_transaction(build_insert(), 1));
    message[..4].copy_from_slice(&48_000_001_u32.to_le_bytes());
    front.deliver_event(Event::ClientData { connection: second_connection, data: &message });
    assert_failure(&front.poll_reply(second_connection).unwrap(), 17, &[]);
    assert!(front.context.closed_connections.contains(&second_connection));
    assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
}

#[test]
fn reject_a_statement_at_the_memory_limit_only_if_its_transaction_is_aborted() {
    for has_session_fields in [true, false] {
        let mut front = Fixture::new(FrontOptions { max_request_memory_bytes: 0, ..FrontOptions::default() });
        let [connection, second_connection] = [(); 2].map(|()| front.connect_user("alice"));
        assert_success(&front.forward_command(connection, build_first_statement(), build_open(true)));
        let mut input = encode_command(&continue_transaction(build_insert(), 1));
        if !has_session_fields {
            // A document sequence precedes the body, and extends beyond the input.
            input[20..25].copy_from_slice(&[1, 0, 0, 0, 0x7f]);
        }
        // One read exceeds the smallest pool.
        input.resize(110_000_000, 0);
        front.deliver_event(Event::ClientData { connection: second_connection, data: &input });
        assert!(front.context.closed_connections.contains(&second_connection));
        if has_session_fields {
            assert_failure(&front.poll_reply(second_connection).unwrap(), 146, &[]);
            assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
        } else {
            assert_eq!(front.poll_reply(second_connection), None);
        }
    }
}

#[test]
fn deny_no_earlier_attempt_of_a_commit_or_write_at_the_memory_limit() {
    for (command, has_reply) in [(build_commit(1), false), (add_transaction_number(build_insert(), 1), true)] {
        let mut front = Fixture::new(FrontOptions { max_request_memory_bytes: 0, ..FrontOptions::default() });
        let (connection, mut input) = (front.connect_user("alice"), encode_command(&command));
        input.resize(110_000_000, 0);
        front.deliver_event(Event::ClientData { connection, data: &input });
        let reply = front.poll_reply(connection);
        assert_eq!((reply.is_some(), front.context.closed_connections.contains(&connection)), (has_reply, true));
        reply.inspect(|reply| assert_failure(reply, 146, &["NoWritesPerformed"]));
    }
}

#[test]
fn reject_the_rerun_of_a_mapper_after_two_rejected_statements() {
    let (mut front, _) = start_front();
    let mut stopping_front = front.start_other_front();
    let [connection, other_connection] =
        [&mut front, &mut stopping_front].map(|front| front.connect_driver("nodejs|Mongoose"));
    let reply = front.forward_command(connection, build_first_statement(), build_open(true));
    let fields = doc! { "readConcern": { "afterClusterTime": reply.get("operationTime").unwrap() } };
    let build_rerun = |number| add_fields(begin_transaction(build_find(), number), fields.clone());

    stopping_front.worker.handle_event(&mut stopping_front.context, Event::ShutdownRequested);
    assert_failure(&stopping_front.run_command(other_connection, build_rerun(2)), 91, TRANSIENT);
    front.send_command(connection, continue_transaction(build_find(), 2));
    front.advance_time(2000);
    assert_failure(&front.poll_reply(connection).unwrap(), 251, &[]);
    assert_failure(&front.run_command(connection, build_rerun(3)), 112, &[]);
}
