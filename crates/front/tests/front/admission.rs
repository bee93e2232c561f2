//! Requests that wait for admission behind a burst.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::worker::{ConnectionId, Event};

/// At the minimum rate, admitting these takes 2.3 s.
const BURST_REQUEST_COUNT: usize = 230;

fn submit_command(front: &mut Fixture, connection: ConnectionId, command: &Document) {
    front.deliver_event(Event::ClientData { connection, data: &encode_command(command) });
}

/// Returns a front at which the burst waits, and the burst's connections.
fn start_burst(command: &Document) -> (Fixture, Vec<ConnectionId>) {
    let (mut front, _) = start_front();
    let connections = Vec::from_iter((0..BURST_REQUEST_COUNT).map(|_| front.connect_user("alice")));
    for _ in 0..20 {
        let connection = front.connect_user("alice");
        front.send_command(connection, build_find());
    }
    front.context.queue_delay = std::time::Duration::from_millis(20);
    front.advance_time(1);
    front.respond_to_call(build_closed());
    front.advance_time(200);
    connections.iter().for_each(|connection| submit_command(&mut front, *connection, command));
    assert!(front.store_calls.len() < BURST_REQUEST_COUNT / 2, "the front does not limit its rate");
    (front, connections)
}

#[test]
fn discard_the_waiting_reads_of_closed_connections_but_not_the_writes() {
    for (command, is_sent) in [(build_find(), false), (build_insert(), true)] {
        let (mut front, _) = start_burst(&build_find());
        let connection = front.connect_user("alice");
        submit_command(&mut front, connection, &add_fields(command, doc! { "let": { "marker": 1 } }));
        front.deliver_event(Event::ClientDisconnected(connection));
        front.advance_time(3000);
        let has_marker = |operation: &DataOperation| {
            operation
                .get_statement()
                .is_some_and(|statement| statement.command.windows(6).any(|name| name == b"marker"))
        };
        assert_eq!(front.store_calls.iter().any(|call| has_marker(&call.operation)), is_sent);
    }
}

#[test]
fn reject_waiting_requests_before_the_front_stops() {
    let (mut front, connections) = start_burst(&build_insert());
    front.deliver_event(Event::ShutdownRequested);
    front.advance_time(2000);
    let reply = front.poll_reply(connections[BURST_REQUEST_COUNT - 1]).expect("the front has stopped");
    assert_failure(&reply, 462, &["SystemOverloadedError", "RetryableError", "NoWritesPerformed"]);
}

#[test]
fn repeat_a_write_that_an_overloaded_leader_rejects_and_reject_a_new_one_instead() {
    let (mut front, first_connection) = start_front();
    let second_connection = front.connect_user("alice");
    front.send_command(first_connection, build_insert());
    front.respond_to_call(DataResponse::WorkerOverloaded);
    front.send_command(second_connection, build_insert());
    let reply = front.poll_reply(second_connection).expect("the new write is refused at once");
    assert_failure(&reply, 462, &["SystemOverloadedError", "RetryableError", "NoWritesPerformed"]);
    assert!(front.store_calls.len() == 1 && front.poll_reply(first_connection).is_none());

    front.send_command(second_connection, build_insert());
    assert_eq!(front.store_calls.len(), 2);
}

#[test]
fn reject_only_one_new_write_for_the_repeated_rejections_of_a_write() {
    let (mut front, first_connection) = start_front();
    let second_connection = front.connect_user("alice");
    front.send_command(first_connection, build_insert());
    for _ in 0..3 {
        front.respond_to_call(DataResponse::WorkerOverloaded);
        front.advance_time(50);
    }
    front.send_command(second_connection, build_insert());
    assert!(front.poll_reply(second_connection).is_some());
    front.send_command(second_connection, build_insert());
    assert!(front.poll_reply(second_connection).is_none() && front.store_calls.len() == 2);
}

#[test]
fn resend_a_request_that_a_leader_has_admitted() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_find());
    let get_cursor_id = |front: &Fixture| Some(front.store_calls.front()?.operation.get_statement()?.cursor_id);
    let cursor_id = get_cursor_id(&front).expect("the front has sent the statement");
    front.respond_to_call(DataResponse::Admitted);
    assert_eq!(get_cursor_id(&front), Some(cursor_id));
    assert!(front.poll_reply(connection).is_none());
}
