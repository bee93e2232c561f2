//! One session whose requests reach two fronts.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::worker::Event;
use std::time::Duration;

const TRANSIENT: &[&str] = &["TransientTransactionError"];

#[test]
fn never_commit_after_another_front_has_answered_a_statement() {
    let (mut front, connection) = start_front();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    let build_insert_in = |database_name: &str| add_fields(build_insert(), doc! { "$db": database_name });
    for (number, statement, expected_code, expected_labels) in [
        (1, begin_transaction(build_insert_in("alice_2"), 1), 251, TRANSIENT),
        (2, continue_transaction(build_insert(), 2), 251, TRANSIENT),
        (3, begin_transaction(build_insert_in("bob_1"), 3), 13, &[]),
    ] {
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), number), build_open(true)));
        other_front.send_command(other_connection, statement);
        other_front.advance_time(300);
        assert_failure(&other_front.poll_reply(other_connection).unwrap(), expected_code, expected_labels);
        assert_failure(&front.run_command(connection, build_commit(number)), 251, TRANSIENT);
    }
    assert!(other_front.store_calls.is_empty());
    assert!(front.store_calls.iter().all(|call| matches!(call.operation, DataOperation::Release { .. })));
}

#[test]
fn end_the_retries_of_a_transaction_that_always_starts_on_two_fronts() {
    let (mut front, connection) = start_front();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    for number in 1..=5 {
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), number), build_open(true)));
        let reply = other_front.run_command(other_connection, begin_transaction(build_insert(), number));
        let (expected_code, expected_labels) = if number < 5 { (251, TRANSIENT) } else { (117, &[][..]) };
        assert_failure(&reply, expected_code, expected_labels);
    }
}

#[test]
fn serve_another_region_while_the_local_stores_are_silent() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_find());
    front.answer_call(DataResponse::Moved(REMOTE_HOME));
    front.answer_call(build_closed());
    front.poll_reply(connection);
    front.unreachable_nodes.push("local");
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.advance_time(700);
    front.answer_call(build_open(true));
    assert_success(&front.poll_reply(connection).unwrap());
    assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
}

#[test]
fn let_no_other_region_confirm_a_start_on_a_local_database() {
    let (mut front, connection) = start_front();
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.advance_time(300);
    front.unreachable_nodes.push("local");
    front.answer_call(build_open(true));
    front.advance_time(700);
    assert!(front.poll_reply(connection).is_none());
    front.unreachable_nodes.clear();
    front.memory_age_ms = 0;
    front.advance_time(300);
    assert_failure(&front.poll_reply(connection).unwrap(), 251, TRANSIENT);
}

#[test]
fn never_commit_a_transaction_that_the_registry_has_lost() {
    // A recovered store that covers the transaction lacks its start if other stores have stood in for it.
    for (is_recovered, memory_age_ms) in [(false, u64::MAX), (true, 10), (true, u64::MAX)] {
        let (mut front, connection) = start_front();
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
        front.clear_registries();
        (front.coverage.is_recovered, front.memory_age_ms) = (is_recovered, memory_age_ms);
        assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
    }
}

#[test]
fn commit_an_evicted_transaction_only_if_it_has_one_start_and_no_abort_was_lost() {
    for (driver_name, is_recovered, abort_age_ms, should_commit) in [
        ("PyMongo", true, 5000, true),
        ("PyMongo", true, 10, false),
        ("PyMongo", false, 5000, false),
        ("nodejs", true, 5000, false),
    ] {
        let (mut front, connection) = start_front();
        front.run_command(connection, build_handshake(driver_name));
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
        front.clear_registries();
        (front.coverage.is_recovered, front.memory_age_ms) = (is_recovered, 10);
        front.coverage.abort_age = Duration::from_millis(abort_age_ms);
        if should_commit {
            assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
        } else {
            assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
        }
    }
}

#[test]
fn never_count_a_restarted_store_that_learns_the_start_from_the_commit() {
    for is_restarted in [false, true] {
        let mut front = Fixture::start_with_stores(&["second", "third"]);
        let connection = front.connect_user("alice");
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
        front.store_calls.clear();
        front.unreachable_nodes.push("third");
        if is_restarted {
            // The abort was registered at `second` and `third`.
            front.register_abort("third");
            front.clear_registry("second");
        }
        front.send_command(connection, build_commit(1));
        front.advance_time(200);
        assert_eq!(front.store_calls.is_empty(), is_restarted, "{:?}", front.store_calls);
        if is_restarted {
            front.advance_time(2000);
            assert_failure(&front.poll_reply(connection).unwrap(), 251, TRANSIENT);
        }
    }
}

#[test]
fn bound_the_refreshes_of_abandoned_transactions() {
    let (mut front, connection) = start_front();
    for session in 0..3000_u128 {
        let session_id = doc! { "lsid": { "id": bson::Uuid::from_bytes(session.to_le_bytes()) } };
        let data = &encode_command(&add_fields(begin_transaction(build_insert(), 1), session_id));
        front.deliver_event(Event::ClientData { connection, data });
        while front.store_calls.is_empty() {
            front.advance_time(1);
        }
        front.send_response(Response::Data(build_open(true)));
        front.store_calls.clear();
        while front.poll_reply(connection).is_none() {
            front.advance_time(1);
        }
    }
    front.advance_time(1000);
    front.registration_count = 0;
    front.advance_time(6000);
    assert!((3000..=7000).contains(&front.registration_count), "registration_count={}", front.registration_count);
}

#[test]
fn count_a_copied_start_only_if_the_copy_covers_its_transaction() {
    for (is_recovered, memory_age_ms, should_commit) in [(false, 5000, false), (true, 10, false), (true, 5000, true)] {
        let (mut front, connection) = start_front();
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
        front.coverage.has_copied_facts = true;
        (front.coverage.is_recovered, front.memory_age_ms) = (is_recovered, memory_age_ms);
        if should_commit {
            assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
        } else {
            assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
        }
    }
}

#[test]
fn repeat_a_registration_that_a_copy_may_have_missed() {
    for (snapshot_age_ms, expected_count) in [(5000, 1), (10, 2)] {
        let (mut front, connection) = start_front();
        front.run_command(connection, build_handshake("PyMongo"));
        front.unreachable_nodes.push("local");
        front.send_command(connection, begin_transaction(build_insert(), 1));
        front.unreachable_nodes.clear();
        front.coverage.snapshot_age = Some(Duration::from_millis(snapshot_age_ms));
        front.advance_time(200);
        assert_eq!(front.registration_count, expected_count, "snapshot_age_ms={snapshot_age_ms}");
    }
}

#[test]
fn refresh_the_record_of_a_transaction_only_while_it_is_open() {
    let (mut front, connection) = start_front();
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
    front.registration_count = 0;
    front.advance_time(2000);
    assert_eq!(front.registration_count, 4);
    assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
    front.registration_count = 0;
    front.advance_time(2000);
    assert_eq!(front.registration_count, 0);
}

#[test]
fn never_commit_after_a_front_of_another_region_has_refused_a_statement() {
    let (mut front, connection) = start_front();
    let mut remote_front = front.start_remote_front();
    let remote_connection = remote_front.connect_user("alice");
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
    remote_front.send_command(remote_connection, continue_transaction(build_insert(), 1));
    remote_front.advance_time(300);
    assert_failure(&remote_front.poll_reply(remote_connection).unwrap(), 251, TRANSIENT);
    assert_failure(&front.run_command(connection, build_commit(1)), 251, TRANSIENT);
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
fn await_a_silent_region_only_once() {
    let (mut front, connection) = start_front();
    let mut remote_front = front.start_remote_front();
    let remote_connection = remote_front.connect_user("alice");
    remote_front.send_command(remote_connection, begin_transaction(build_insert(), 1));
    front.unreachable_nodes.push("remote");
    for (number, delay_ms) in [(2, 1100), (3, 0)] {
        front.send_command(connection, begin_transaction(build_insert(), number));
        assert_eq!(front.store_calls.is_empty(), delay_ms > 0);
        front.advance_time(delay_ms);
        front.answer_call(build_open(true));
        assert_success(&front.poll_reply(connection).unwrap());
        assert_success(&front.forward_command(connection, build_commit(number), DataResponse::Committed));
    }
}

#[test]
fn acknowledge_the_retry_of_a_rejected_write_after_an_unused_number() {
    let (mut front, connection) = start_front();
    front.run_command(connection, build_handshake("nodejs"));
    front.send_command(connection, add_transaction_number(build_insert(), 2));
    front.answer_call(DataResponse::OutcomeUnknown);
    assert_failure(&front.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);
    assert_success(&front.forward_command(connection, add_transaction_number(build_insert(), 2), build_closed()));
}

#[test]
fn refuse_an_equal_write_whose_record_a_higher_number_has_replaced() {
    let (mut front, connection) = start_front();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    front.run_command(connection, build_handshake("nodejs"));
    other_front.run_command(other_connection, build_handshake("nodejs"));
    let build_write = |number| add_transaction_number(build_insert(), number);
    assert_success(&front.forward_command(connection, build_write(2), build_closed()));
    front.send_command(connection, build_write(3));
    assert_failure(&other_front.forward_command(other_connection, build_write(2), build_closed()), 6, &[]);
}

#[test]
fn refuse_a_first_statement_that_may_be_older_than_the_registry() {
    let (mut front, connection) = start_front();
    front.advance_time(3000);
    front.memory_age_ms = 2000;
    assert_failure(&front.run_command(connection, begin_transaction(build_insert(), 1)), 251, TRANSIENT);
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 2), build_open(true)));
}

#[test]
fn delay_the_refusal_of_a_start_until_its_siblings_have_connected() {
    let (mut front, connection) = start_front();
    front.run_command(connection, build_handshake("nodejs"));
    front.memory_age_ms = 0;
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.advance_time(900);
    assert!(front.poll_reply(connection).is_none());
    front.advance_time(200);
    assert_failure(&front.poll_reply(connection).unwrap(), 251, TRANSIENT);
}

#[test]
fn register_a_slow_first_statement_again_before_its_reply() {
    let (mut front, connection) = start_front();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.clear_registries();
    front.advance_time(300);
    front.answer_call(build_open(true));
    assert_success(&front.poll_reply(connection).unwrap());
    assert_failure(&other_front.run_command(other_connection, begin_transaction(build_insert(), 1)), 251, TRANSIENT);
}
