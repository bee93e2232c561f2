//! Statements of one transaction that arrive at once on several connections.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_front::FrontOptions;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::worker::{ConnectionId, Event, UNKNOWN_RECEIVE_TIME_NS};

fn build_insert_into(collection_name: &str) -> Document {
    add_fields(build_insert(), doc! { "insert": collection_name })
}

/// Answers the only statement in flight, and returns its index and its collection.
fn answer_only_statement(front: &mut Fixture) -> (u32, String) {
    assert_eq!(front.store_calls.len(), 1, "{:?}", front.store_calls);
    let operation = front.answer_call(build_open(true)).operation;
    let command = Document::from_reader(&operation.get_statement().unwrap().command[..]).unwrap();
    let index = if let DataOperation::Continue { statement_index, .. } = operation { statement_index } else { 0 };
    (index, command.get_str("insert").unwrap().into())
}

#[test]
fn run_parallel_statements_and_the_commit_in_arrival_order() {
    let (mut front, _) = start_front();
    let connections = [(); 5].map(|()| front.connect_user("alice"));
    front.send_command(connections[0], begin_transaction(build_insert_into("a"), 1));
    front.send_command(connections[1], continue_transaction(build_insert_into("b"), 1));
    front.send_command(connections[2], begin_transaction(build_insert_into("c"), 1));
    front.send_command(connections[3], continue_transaction(build_insert_into("d"), 1));
    front.send_command(connections[4], build_commit(1));
    for (index, name) in (0..).zip(["a", "b", "c", "d"]) {
        assert_eq!(answer_only_statement(&mut front), (index, name.into()));
    }
    let commit = front.answer_call(DataResponse::Committed).operation;
    assert!(matches!(commit, DataOperation::Commit { statement_count: 4, .. }), "{commit:?}");
    connections.iter().for_each(|connection| assert_success(&front.poll_reply(*connection).unwrap()));
}

#[test]
fn hold_statement_that_overtakes_the_first_one_on_another_worker() {
    let (mut front, connection) = start_front();
    let mut sibling = front.start_sibling();
    let sibling_connection = sibling.connect_user("alice");
    sibling.send_command(sibling_connection, continue_transaction(build_insert_into("second"), 1));
    front.send_command(connection, begin_transaction(build_insert_into("first"), 1));
    sibling.advance_time(500);
    assert!(sibling.store_calls.is_empty());
    assert_eq!(answer_only_statement(&mut front), (0, "first".into()));
    sibling.advance_time(60);
    assert_eq!(answer_only_statement(&mut sibling), (1, "second".into()));
    assert_success(&sibling.poll_reply(sibling_connection).unwrap());
}

#[test]
fn fail_waiting_requests_when_a_statement_aborts_the_transaction() {
    let (mut front, _) = start_front();
    let [first, second, third] = [(); 3].map(|()| front.connect_user("alice"));
    front.send_command(first, begin_transaction(build_insert(), 1));
    front.send_command(second, continue_transaction(build_insert(), 1));
    front.send_command(third, build_commit(1));
    front.answer_call(build_closed());
    for connection in [second, third] {
        assert_failure(&front.poll_reply(connection).unwrap(), 251, &["TransientTransactionError"]);
    }
    assert!(front.store_calls.is_empty());
}

#[test]
fn skip_waiting_commit_whose_time_limit_has_expired() {
    let (mut front, first) = start_front();
    let second = front.connect_user("alice");
    front.send_command(first, begin_transaction(build_insert(), 1));
    assert_failure(&front.run_command(second, add_fields(build_commit(1), doc! { "maxTimeMS": 10 })), 50, &[]);
    front.answer_call(build_open(true));
    assert!(front.store_calls.is_empty());
    assert_success(&front.forward_command(second, build_commit(1), DataResponse::Committed));
}

#[test]
fn continue_transaction_with_first_statement_that_arrives_after_a_reply() {
    let (mut front, connection) = start_front();
    for (index, name) in (0..).zip(["a", "b"]) {
        front.send_command(connection, begin_transaction(build_insert_into(name), 1));
        assert_eq!(answer_only_statement(&mut front), (index, name.into()));
        assert_success(&front.poll_reply(connection).unwrap());
    }
    front.forward_command(connection, begin_transaction(build_insert(), 1), build_closed());
    let reply = front.run_command(connection, begin_transaction(build_insert(), 1));
    assert_failure(&reply, 251, &["TransientTransactionError"]);
}

#[test]
fn abort_transaction_whose_first_statement_was_shed() {
    let (mut front, connection) = start_front();
    let reply = front.forward_command(connection, begin_transaction(build_insert(), 1), DataResponse::Overloaded);
    assert_failure(&reply, 462, &["SystemOverloadedError", "TransientTransactionError"]);
    let reply = front.run_command(connection, begin_transaction(build_insert_into("sibling"), 1));
    assert_failure(&reply, 251, &["TransientTransactionError"]);
}

#[test]
fn keep_the_position_of_a_statement_that_a_job_parses() {
    for build_statement in [begin_transaction, continue_transaction] {
        let (mut front, first) = start_front();
        let [second, third] = [(); 2].map(|()| front.connect_user("alice"));
        front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true));
        front.are_jobs_paused = true;
        let large_insert =
            add_fields(build_insert_into("large"), doc! { "documents": [{ "text": "x".repeat(70_000) }] });
        front.send_command(first, build_statement(large_insert, 1));
        front.send_command(second, build_statement(build_insert_into("small"), 1));
        front.send_command(third, build_commit(1));
        front.are_jobs_paused = false;
        front.advance_time(100);
        for (index, name) in (1..).zip(["large", "small"]) {
            assert_eq!(answer_only_statement(&mut front), (index, name.into()));
        }
        let commit = front.answer_call(DataResponse::Committed).operation;
        assert!(matches!(commit, DataOperation::Commit { statement_count: 3, .. }), "{commit:?}");
    }
}

/// Delivers the start of an insert into `large` whose remainder the kernel holds, and returns that remainder.
fn start_large_insert(front: &mut Fixture, connection: ConnectionId) -> Vec<u8> {
    let insert = add_fields(build_insert_into("large"), doc! { "documents": [{ "text": "x".repeat(1_500_000) }] });
    let mut message = encode_command(&continue_transaction(insert, 1));
    let remainder = message.split_off(1000);
    front.context.unread_lengths.insert(connection, remainder.len());
    front.context.receive_time_ns += 10;
    front.deliver_event(Event::ClientData { connection, data: &message });
    front.context.receive_time_ns += 10;
    remainder
}

#[test]
fn keep_the_position_of_a_statement_across_a_pause_of_the_front() {
    let (mut front, first) = start_front();
    let second = front.connect_user("alice");
    front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true));
    let remainder = start_large_insert(&mut front, first);
    front.send_command(second, continue_transaction(build_insert_into("small"), 1));
    front.pause_process(1200);
    front.advance_time(100);
    front.deliver_event(Event::ClientData { connection: first, data: &remainder });
    front.advance_time(100);
    for (index, name) in (1..).zip(["large", "small"]) {
        assert_eq!(answer_only_statement(&mut front), (index, name.into()));
    }
}

#[test]
fn abort_a_transaction_whose_earlier_message_stays_unread() {
    let (mut front, first) = start_front();
    let second = front.connect_user("alice");
    front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true));
    start_large_insert(&mut front, first);
    front.send_command(second, build_commit(1));
    front.advance_time(15_100);
    assert_failure(&front.poll_reply(second).unwrap(), 251, &["TransientTransactionError"]);
}

#[test]
fn read_an_earlier_statement_although_stalled_uploads_fill_the_memory_share() {
    let mut front = Fixture::new(FrontOptions { max_request_memory_bytes: 0, ..FrontOptions::default() });
    let [first, second, third] = [(); 3].map(|()| front.connect_user("alice"));
    front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true));
    let upload = encode_message(2013, &vec![0; 1_500_000]);
    while front.context.paused_connections.is_empty() {
        let connection = front.connect_user("alice");
        front.deliver_event(Event::ClientData { connection, data: &upload[..1_499_000] });
    }
    let remainders = [first, second].map(|connection| start_large_insert(&mut front, connection));
    assert!(front.context.paused_connections.contains(&second));
    front.send_command(third, continue_transaction(build_insert_into("small"), 1));
    for (index, (connection, remainder)) in (1..).zip([first, second].into_iter().zip(remainders)) {
        front.advance_time(100);
        // Only one message at a time exceeds the share.
        assert_eq!(front.context.paused_connections.contains(&second), connection == first);
        assert!(!front.context.paused_connections.contains(&connection));
        front.deliver_event(Event::ClientData { connection, data: &remainder });
        front.advance_time(100);
        assert_eq!(answer_only_statement(&mut front), (index, "large".into()));
    }
    assert_eq!(answer_only_statement(&mut front), (3, "small".into()));
}

#[test]
fn abort_only_concurrent_statements_after_a_backward_clock_step() {
    let (mut front, first) = start_front();
    let second = front.connect_user("alice");
    front.context.receive_time_ns = UNKNOWN_RECEIVE_TIME_NS;
    assert_success(&front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true)));
    let remainder = start_large_insert(&mut front, first);
    front.context.receive_time_ns = UNKNOWN_RECEIVE_TIME_NS;
    front.send_command(second, continue_transaction(build_insert_into("small"), 1));
    front.deliver_event(Event::ClientData { connection: first, data: &remainder });
    front.advance_time(100);
    for connection in [first, second] {
        assert_failure(&front.poll_reply(connection).unwrap(), 251, &["TransientTransactionError"]);
    }
}

#[test]
fn wait_for_an_unread_message_only_if_it_may_be_or_precede_a_statement() {
    let write = add_fields(build_insert_into("large"), doc! { "ordered": true });
    let statement = continue_transaction(write.clone(), 1);
    for (body, flags, prefix_length, should_wait) in
        [(&write, 0, 1000, false), (&write, 0, 60, true), (&write, 2, 1000, true), (&statement, 0, 1000, true)]
    {
        let (mut front, first) = start_front();
        let second = front.connect_user("alice");
        front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true));
        let message =
            encode_message(2013, &[vec![flags, 0, 0, 0, 0], body.to_vec().unwrap(), vec![1; 100_000]].concat());
        front.context.unread_lengths.insert(first, message.len() - prefix_length);
        front.context.receive_time_ns += 10;
        front.deliver_event(Event::ClientData { connection: first, data: &message[..prefix_length] });
        front.context.receive_time_ns += 10;
        front.send_command(second, continue_transaction(build_insert_into("small"), 1));
        if should_wait {
            front.advance_time(15_100);
            assert_failure(&front.poll_reply(second).unwrap(), 251, &["TransientTransactionError"]);
        } else {
            front.advance_time(100);
            assert_eq!(answer_only_statement(&mut front), (1, "small".into()));
        }
    }
}

#[test]
fn wait_for_a_message_at_the_memory_limit_only_if_its_remainder_may_name_a_transaction() {
    let write = add_fields(build_insert_into("large"), doc! { "documents": [{ "text": "x".repeat(1_500_000) }] });
    let statement = continue_transaction(write.clone(), 1);
    for (command, can_peek, should_wait) in [(&write, true, false), (&write, false, true), (&statement, true, true)] {
        let mut front = Fixture::new(FrontOptions { max_request_memory_bytes: 0, ..FrontOptions::default() });
        let [first, second] = [(); 2].map(|()| front.connect_user("alice"));
        front.forward_command(first, begin_transaction(build_insert(), 1), build_open(true));
        let upload = encode_message(2013, &vec![0; 1_500_000]);
        while front.context.paused_connections.is_empty() {
            let connection = front.connect_user("alice");
            front.deliver_event(Event::ClientData { connection, data: &upload[..1_499_000] });
        }
        let mut message = encode_command(command);
        let remainder = message.split_off(1000);
        front.context.unread_lengths.insert(first, remainder.len());
        front.context.unread_inputs.extend(can_peek.then_some((first, remainder)));
        front.context.receive_time_ns += 10;
        front.deliver_event(Event::ClientData { connection: first, data: &message });
        front.context.receive_time_ns += 10;
        front.send_command(second, continue_transaction(build_insert_into("small"), 1));
        if should_wait {
            front.advance_time(15_100);
            assert_failure(&front.poll_reply(second).unwrap(), 251, &["TransientTransactionError"]);
        } else {
            front.advance_time(100);
            assert_eq!(answer_only_statement(&mut front), (1, "small".into()));
        }
    }
}
