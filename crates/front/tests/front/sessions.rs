//! Statements of one transaction that arrive at once on several connections.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_protocol::data::{DataOperation, DataResponse};

fn build_insert_into(collection_name: &str) -> Document {
    add_fields(build_insert(), doc! { "insert": collection_name })
}

/// Responds to the only statement in flight, and returns its index and its collection.
fn respond_to_only_statement(front: &mut Fixture) -> (u32, String) {
    assert_eq!(front.store_calls.len(), 1, "{:?}", front.store_calls);
    let operation = front.respond_to_call(build_open(true)).operation;
    let command = Document::from_reader(&operation.get_statement().unwrap().command[..]).unwrap();
    let index = if let DataOperation::Continue { statement_index, .. } = operation { statement_index } else { 0 };
    (index, command.get_str("insert").unwrap().into())
}

#[test]
fn run_parallel_statements_once_and_the_commit_after_them() {
    let (mut front, _) = start_front();
    let connections = [(); 5].map(|()| front.connect_user("alice"));
    front.send_command(connections[0], begin_transaction(build_insert_into("a"), 1));
    front.send_command(connections[1], continue_transaction(build_insert_into("b"), 1));
    front.send_command(connections[2], begin_transaction(build_insert_into("c"), 1));
    front.send_command(connections[3], continue_transaction(build_insert_into("d"), 1));
    front.send_command(connections[4], build_commit(1));
    for (index, name) in (0..).zip(["a", "b", "c", "d"]) {
        assert_eq!(respond_to_only_statement(&mut front), (index, name.into()));
    }
    let commit = front.respond_to_call(DataResponse::Committed).operation;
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
    assert_eq!(respond_to_only_statement(&mut front), (0, "first".into()));
    sibling.advance_time(60);
    assert_eq!(respond_to_only_statement(&mut sibling), (1, "second".into()));
    assert_success(&sibling.poll_reply(sibling_connection).unwrap());
}

#[test]
fn fail_waiting_requests_when_a_statement_aborts_the_transaction() {
    let (mut front, _) = start_front();
    let [first, second, third] = [(); 3].map(|()| front.connect_user("alice"));
    front.send_command(first, begin_transaction(build_insert(), 1));
    front.send_command(second, continue_transaction(build_insert(), 1));
    front.send_command(third, build_commit(1));
    front.respond_to_call(build_closed());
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
    front.respond_to_call(build_open(true));
    assert!(front.store_calls.is_empty());
    assert_success(&front.forward_command(second, build_commit(1), DataResponse::Committed));
}

#[test]
fn continue_transaction_with_first_statement_that_arrives_after_a_reply() {
    let (mut front, connection) = start_front();
    for (index, name) in (0..).zip(["a", "b"]) {
        front.send_command(connection, begin_transaction(build_insert_into(name), 1));
        assert_eq!(respond_to_only_statement(&mut front), (index, name.into()));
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
