//! One transaction whose statements reach two fronts.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_base::NodeId;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::session_registry::SessionMessage;
use hearthdb_protocol::worker::{ConnectionId, Event, Worker};

const TRANSIENT: &[&str] = &["TransientTransactionError"];
/// Longer than a lease.
const LEASE_EXPIRY_MS: u64 = 300;
const STORE_NAMES: [&str; 3] = ["local", "second", "third"];

/// Returns a front of a region with three stores, and a connection of `driver_name`.
fn start_replicated_front(driver_name: &str) -> (Fixture, ConnectionId) {
    let mut front = Fixture::start_with_stores(&STORE_NAMES[1..]);
    let connection = front.connect_driver(driver_name);
    (front, connection)
}

fn open_transaction(front: &mut Fixture, connection: ConnectionId, number: i64) {
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), number), build_open(true)));
}

fn commit_transaction(front: &mut Fixture, connection: ConnectionId, number: i64) {
    assert_success(&front.forward_command(connection, build_commit(number), DataResponse::Committed));
}

/// Runs `statement` on the second front, while time passes for both. Its database's leader accepts it.
fn divert_statement(
    first: &mut Fixture,
    (second, connection): (&mut Fixture, ConnectionId),
    statement: Document,
) -> Document {
    second.deliver_event(Event::ClientData { connection, data: &encode_command(&statement) });
    await_reply(&mut [second, first], connection, build_open(true))
}

#[track_caller]
fn assert_rejected_commit(front: &mut Fixture, connection: ConnectionId, number: i64) {
    front.store_calls.clear();
    front.send_command(connection, build_commit(number));
    assert_failure(&await_reply(&mut [front], connection, DataResponse::Committed), 251, TRANSIENT);
}

#[test]
fn send_one_batch_of_claims_beside_the_first_statements_and_nothing_at_the_commit() {
    let (mut front, _) = start_replicated_front("nodejs");
    let connections = [(); 8].map(|()| front.connect_driver("nodejs"));
    let add_session = |command, ConnectionId(id)| {
        add_fields(command, doc! { "lsid": { "id": bson::Uuid::from_bytes(u128::from(id).to_le_bytes()) } })
    };
    // A session's first transaction notifies the other region.
    for connection in connections {
        front.forward_command(
            connection,
            add_session(begin_transaction(build_find(), 1), connection),
            build_open(false),
        );
    }
    (front.registration_count, front.batch_count) = (0, 0);
    front.store_calls.clear();
    front.unreachable_nodes.push("third");
    for connection in connections {
        let data = &encode_command(&add_session(begin_transaction(build_insert(), 2), connection));
        front.worker.handle_event(&mut front.context, Event::ClientData { connection, data });
    }
    front.advance_time(1);
    front.store_calls.retain(|call| matches!(call.operation, DataOperation::Begin { .. }));
    assert_eq!((front.store_calls.len(), front.registration_count, front.batch_count), (8, 16, 2));
    while !front.store_calls.is_empty() {
        front.send_response(Response::Data(build_open(true)));
        front.store_calls.pop_back();
    }
    assert_success(&front.poll_reply(connections[0]).unwrap());
    let commit = add_session(build_commit(2), connections[0]);
    assert_success(&front.forward_command(connections[0], commit, DataResponse::Committed));
    front.advance_time(3000);
    assert_eq!(front.registration_count, 16);
}

#[test]
fn never_commit_after_another_front_has_replied_to_a_statement() {
    let build_insert_in = |database_name: &str| add_fields(build_insert(), doc! { "$db": database_name });
    let (mut front, connection) = start_front();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    for (number, statement, expected_code, expected_labels) in [
        (1, begin_transaction(build_insert_in("alice_2"), 1), 251, TRANSIENT),
        (2, continue_transaction(build_insert(), 2), 251, TRANSIENT),
        (3, begin_transaction(build_insert_in("bob_1"), 3), 13, &[]),
        (4, begin_transaction(build_insert_in("alice_2"), 4), 251, TRANSIENT),
    ] {
        open_transaction(&mut front, connection, number);
        let reply = divert_statement(&mut front, (&mut other_front, other_connection), statement);
        assert_failure(&reply, expected_code, expected_labels);
        assert_rejected_commit(&mut front, connection, number);
    }
}

#[test]
fn reject_a_first_statement_that_a_failed_statement_or_an_abort_has_overtaken() {
    let abort = doc! { "abortTransaction": 1, "$db": "admin" };
    for (number, command) in [(1, build_insert()), (2, abort)] {
        let (mut front, connection) = start_front();
        for command in [continue_transaction(command, number), begin_transaction(build_insert(), number)] {
            front.send_command(connection, command);
            assert_failure(&await_reply(&mut [&mut front], connection, build_open(true)), 251, TRANSIENT);
        }
    }
}

#[test]
fn end_the_retries_of_a_transaction_that_always_starts_on_two_fronts() {
    let (mut front, connection) = start_front();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    for number in 1..=5 {
        open_transaction(&mut front, connection, number);
        let statement = begin_transaction(build_insert(), number);
        let reply = divert_statement(&mut front, (&mut other_front, other_connection), statement);
        let (expected_code, expected_labels) = if number < 5 { (251, TRANSIENT) } else { (117, &[][..]) };
        assert_failure(&reply, expected_code, expected_labels);
    }
}

#[test]
fn start_no_remote_transaction_while_the_local_stores_are_unresponsive() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_find());
    front.respond_to_call(DataResponse::Moved(REMOTE_HOME));
    front.respond_to_call(build_closed());
    front.poll_reply(connection);
    front.unreachable_nodes.push("local");
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.respond_to_call(build_open(true));
    front.advance_time(15_000);
    assert_failure(&front.poll_reply(connection).unwrap(), 133, &["NoWritesPerformed"]);
}

#[test]
fn grant_a_claim_only_with_most_voters_and_refuse_it_soon_if_other_stores_respond() {
    const OTHER_NAMES: [&str; 6] = ["second", "third", "fourth", "fifth", "sixth", "seventh"];
    let voter_names = &OTHER_NAMES[..3];
    for mask in 0..1_u32 << voter_names.len() {
        let mut front = Fixture::start_with_stores(&OTHER_NAMES);
        front.registries.borrow_mut().set_voters(0, voter_names);
        let connection = front.connect_driver("PyMongo");
        front.send_command(connection, begin_transaction(build_insert(), 1));
        assert_success(&await_reply(&mut [&mut front], connection, build_open(true)));
        front.unreachable_nodes.extend((0..3).filter(|index| mask >> index & 1 == 1).map(|index| voter_names[index]));
        front.send_command(connection, begin_transaction(build_insert(), 2));
        match (await_reply(&mut [&mut front], connection, build_open(true)), mask.count_ones()) {
            (reply, ..2) => assert_success(&reply),
            (reply, _) => assert_failure(&reply, 133, &["NoWritesPerformed"]),
        }
    }
}

#[test]
fn never_commit_a_rust_transaction_after_another_front_has_failed_a_statement() {
    let (mut front, connection) = start_replicated_front("mongo-rust-driver");
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_driver("mongo-rust-driver");
    open_transaction(&mut front, connection, 1);
    let statement = continue_transaction(build_insert(), 1);
    assert_failure(&divert_statement(&mut front, (&mut other_front, other_connection), statement), 251, TRANSIENT);
    assert_rejected_commit(&mut front, connection, 1);
}

#[test]
fn let_no_other_region_confirm_a_start_on_a_local_database() {
    let (mut front, connection) = start_front();
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.advance_time(300);
    front.unreachable_nodes.push("local");
    front.respond_to_call(build_open(true));
    front.advance_time(700);
    assert!(front.poll_reply(connection).is_none());
    front.unreachable_nodes.clear();
    front.restart_stores(&["local"]);
    assert_failure(&await_reply(&mut [&mut front], connection, build_open(true)), 251, TRANSIENT);
}

#[test]
fn never_commit_a_transaction_that_the_registry_has_lost() {
    for driver_name in ["nodejs", "PyMongo"] {
        let (mut front, connection) = start_replicated_front(driver_name);
        open_transaction(&mut front, connection, 1);
        front.restart_stores(&STORE_NAMES);
        front.advance_time(LEASE_EXPIRY_MS);
        assert_rejected_commit(&mut front, connection, 1);
    }
}

/// A store keeps a claim for 200,000 to 400,000 newer sessions. An eviction also discards the claim's abort.
#[test]
fn commit_after_other_sessions_only_if_the_claim_is_neither_aborted_nor_evicted() {
    for (session_count, is_aborted, is_committed) in
        [(200_000, false, true), (200_000, true, false), (400_000, false, false), (400_000, true, false)]
    {
        let (mut front, connection) = start_front();
        open_transaction(&mut front, connection, 1);
        if is_aborted {
            let mut other_front = front.start_other_front();
            let other_connection = other_front.connect_user("alice");
            let statement = continue_transaction(build_insert(), 1);
            let reply = divert_statement(&mut front, (&mut other_front, other_connection), statement);
            assert_failure(&reply, 251, TRANSIENT);
        }
        front.claim_sessions("local", session_count);
        front.advance_time(LEASE_EXPIRY_MS);
        if is_committed {
            commit_transaction(&mut front, connection, 1);
        } else {
            assert_rejected_commit(&mut front, connection, 1);
        }
    }
}

#[test]
fn await_the_lease_that_restarted_stores_have_granted() {
    let (mut front, connection) = start_replicated_front("PyMongo");
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    open_transaction(&mut front, connection, 1);
    front.restart_stores(&STORE_NAMES);
    let statement = begin_transaction(add_fields(build_insert(), doc! { "$db": "bob_1" }), 1);
    other_front.advance_time(500);
    front.restart_stores(&STORE_NAMES);
    assert_failure(&divert_statement(&mut front, (&mut other_front, other_connection), statement), 13, &[]);
    assert_rejected_commit(&mut front, connection, 1);
}

#[test]
fn never_count_a_restarted_store_that_has_copied_the_claim_but_not_the_abort() {
    for is_aborted in [false, true] {
        let (mut front, connection) = start_replicated_front("PyMongo");
        let mut other_front = front.start_other_front();
        let other_connection = other_front.connect_user("alice");
        open_transaction(&mut front, connection, 1);
        front.unreachable_nodes.push("third");
        if is_aborted {
            other_front.unreachable_nodes.push("local");
            let statement = continue_transaction(build_insert(), 1);
            assert_failure(
                &divert_statement(&mut front, (&mut other_front, other_connection), statement),
                251,
                TRANSIENT,
            );
            front.restart_stores(&["second"]);
            front.advance_time(LEASE_EXPIRY_MS);
            assert_rejected_commit(&mut front, connection, 1);
        } else {
            front.advance_time(LEASE_EXPIRY_MS);
            commit_transaction(&mut front, connection, 1);
        }
    }
}

#[test]
fn never_count_a_restarted_store_that_has_received_a_duplicate_of_the_claim() {
    for driver_name in ["nodejs", "PyMongo"] {
        let (mut front, connection) = start_replicated_front(driver_name);
        let mut other_front = front.start_other_front();
        let other_connection = other_front.connect_user("alice");
        open_transaction(&mut front, connection, 1);
        let claim_batches = front.registries.borrow().received_batches.clone();
        let statement = continue_transaction(build_insert(), 1);
        assert_failure(&divert_statement(&mut front, (&mut other_front, other_connection), statement), 251, TRANSIENT);
        front.restart_stores(&STORE_NAMES);
        for (from, to, batch) in claim_batches {
            // The duplicate precedes the copies from the other stores.
            let other_names = Vec::from_iter(STORE_NAMES.into_iter().filter(|name| NodeId::from_name(name) != to.node));
            front.registries.borrow_mut().deliver_message(from, to, SessionMessage::Requests(batch), &other_names);
        }
        assert_rejected_commit(&mut front, connection, 1);
    }
}

#[test]
fn verify_a_claim_that_stores_have_granted_after_their_restart() {
    let (mut front, connection) = start_replicated_front("PyMongo");
    front.unreachable_nodes.extend(["second", "third"]);
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.advance_time(50);
    front.restart_stores(&STORE_NAMES);
    front.unreachable_nodes.clear();
    assert_success(&await_reply(&mut [&mut front], connection, build_open(true)));
    front.advance_time(LEASE_EXPIRY_MS);
    front.store_calls.clear();
    front.send_command(connection, build_commit(1));
    assert_success(&await_reply(&mut [&mut front], connection, DataResponse::Committed));
}

#[test]
fn commit_after_a_rolling_restart() {
    let (mut front, connection) = start_replicated_front("nodejs");
    open_transaction(&mut front, connection, 1);
    for name in STORE_NAMES {
        front.restart_stores(&[name]);
        front.advance_time(LEASE_EXPIRY_MS);
        // The store starts its copy at its next message.
        let other_connection = front.connect_driver("PyMongo");
        let session = doc! { "lsid": { "id": bson::Uuid::from_bytes([name.as_bytes()[0]; 16]) } };
        front.forward_command(
            other_connection,
            add_fields(begin_transaction(build_find(), 1), session),
            build_open(false),
        );
    }
    front.store_calls.clear();
    commit_transaction(&mut front, connection, 1);
}

#[test]
fn discard_the_vote_of_a_store_that_has_restarted_and_copied_another_before_the_claim() {
    let (mut front, connection) = start_replicated_front("PyMongo");
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_driver("PyMongo");
    front.unreachable_nodes.extend(["second", "third"]);
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.restart_stores(&["local"]);
    // The store starts its copy at its next message.
    let session = doc! { "lsid": { "id": bson::Uuid::from_bytes([1; 16]) } };
    other_front.send_command(other_connection, add_fields(begin_transaction(build_find(), 1), session));
    front.unreachable_nodes = vec!["local", "third"];
    front.advance_time(100);
    front.send_response(Response::Data(build_open(true)));
    assert_eq!(front.poll_reply(connection), None);
    front.unreachable_nodes.clear();
    front.advance_time(200);
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn keep_the_claim_of_a_long_transaction() {
    let (mut front, connection) = start_front();
    assert_success(&front.forward_command(connection, begin_transaction(build_find(), 1), build_open(false)));
    for _ in 0..6 {
        front.pause_process(50_000);
        front.advance_time(500);
        assert_success(&front.forward_command(connection, continue_transaction(build_find(), 1), build_open(false)));
    }
    assert_success(&front.run_command(connection, build_commit(1)));
}

#[test]
fn never_commit_after_a_front_of_another_region_has_replied_to_a_statement() {
    let (mut front, connection) = start_front();
    let mut remote_front = front.start_remote_front();
    let remote_connection = remote_front.connect_user("alice");
    for (number, statement) in [(1, continue_transaction(build_insert(), 1)), (2, begin_transaction(build_insert(), 2))]
    {
        open_transaction(&mut front, connection, number);
        assert_failure(
            &divert_statement(&mut front, (&mut remote_front, remote_connection), statement),
            251,
            TRANSIENT,
        );
        assert_rejected_commit(&mut front, connection, number);
    }
}

/// Returns a local and a remote front, each with a connection and a database in its own region. The session has last
/// used the local region, and the remote one has lost that notice.
fn start_fronts_after_notice_loss() -> [(Fixture, ConnectionId); 2] {
    let (mut front, connection) = start_replicated_front("nodejs");
    open_transaction(&mut front, connection, 1);
    commit_transaction(&mut front, connection, 1);
    front.restart_stores(&["remote"]);
    front.registries.borrow_mut().tick_stores(&[]);
    let mut remote_front = front.start_remote_front();
    remote_front.advance_time(3000);
    let remote_connection = remote_front.connect_driver("nodejs");
    remote_front.send_command(remote_connection, build_find());
    remote_front.respond_to_call(DataResponse::Moved(REMOTE_HOME));
    remote_front.respond_to_call(build_closed());
    assert_success(&remote_front.poll_reply(remote_connection).unwrap());
    [(front, connection), (remote_front, remote_connection)]
}

#[test]
fn never_commit_within_a_lease_after_the_notice_of_another_region() {
    for (is_statement_running, uses_sibling) in [(false, false), (true, false), (false, true)] {
        let [(mut front, mut connection), (mut remote_front, remote_connection)] = start_fronts_after_notice_loss();
        front.send_command(connection, begin_transaction(build_insert(), 2));
        if !is_statement_running {
            front.respond_to_call(build_open(true));
        }
        open_transaction(&mut remote_front, remote_connection, 2);
        front.advance_time(1);
        assert_success(&await_reply(&mut [&mut front], connection, build_open(true)));
        if uses_sibling {
            let (mut sibling, commit_time) = (front.start_sibling(), front.context.now);
            connection = sibling.connect_driver("nodejs");
            assert!(sibling.context.now <= commit_time, "the sibling's clock must not pass the end of the lease");
            sibling.context.now = commit_time;
            front = sibling;
        }
        assert_rejected_commit(&mut front, connection, 2);
    }
}

#[test]
fn keep_the_leases_of_other_transactions_after_a_revocation() {
    let [(mut front, connection), (mut remote_front, remote_connection)] = start_fronts_after_notice_loss();
    let other_connection = front.connect_driver("PyMongo");
    let add_session = |command| add_fields(command, doc! { "lsid": { "id": bson::Uuid::from_bytes([1; 16]) } });
    front.forward_command(other_connection, add_session(begin_transaction(build_insert(), 1)), build_open(true));
    open_transaction(&mut front, connection, 2);
    open_transaction(&mut remote_front, remote_connection, 2);
    front.advance_time(1);
    front.registration_count = 0;
    assert_success(&front.forward_command(other_connection, add_session(build_commit(1)), DataResponse::Committed));
    assert_eq!(front.registration_count, 0);
}

#[test]
fn await_no_region_that_a_session_has_not_used() {
    let (mut front, connection) = start_front();
    front.unreachable_nodes.push("remote");
    for number in 1..=3 {
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), number), build_open(true)));
        assert_success(&front.forward_command(connection, build_commit(number), DataResponse::Committed));
    }
}

#[test]
fn await_no_unreachable_region() {
    let (mut front, connection) = start_front();
    let mut remote_front = front.start_remote_front();
    let remote_connection = remote_front.connect_user("alice");
    open_transaction(&mut remote_front, remote_connection, 1);
    front.unreachable_nodes.push("remote");
    for (number, delay_ms) in [(2, 5000), (3, 0)] {
        front.send_command(connection, begin_transaction(build_insert(), number));
        front.respond_to_call(build_open(true));
        let reply = front.poll_reply(connection);
        assert_eq!(reply.is_none(), delay_ms > 0);
        front.advance_time(delay_ms);
        assert_success(&reply.or_else(|| front.poll_reply(connection)).unwrap());
        commit_transaction(&mut front, connection, number);
    }
}

#[test]
fn reject_a_first_statement_that_may_be_older_than_the_registry() {
    let (mut front, connection) = start_front();
    front.advance_time(1000);
    front.restart_stores(&["local"]);
    front.advance_time(2000);
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.respond_to_call(build_open(true));
    // An asynchronous driver would send a sibling that still waits for its connection outside the transaction.
    front.advance_time(850);
    assert!(front.poll_reply(connection).is_none());
    front.advance_time(200);
    assert_failure(&front.poll_reply(connection).unwrap(), 251, TRANSIENT);
    open_transaction(&mut front, connection, 2);
}

#[test]
fn verify_the_claim_of_a_slow_first_statement_before_its_reply() {
    let (mut front, connection) = start_front();
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.restart_stores(&["local"]);
    front.advance_time(LEASE_EXPIRY_MS);
    assert_failure(&await_reply(&mut [&mut front], connection, build_open(true)), 251, TRANSIENT);
}
