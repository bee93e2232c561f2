//! Which statements reach the next leader after one is lost.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse, Home, TransactionHandle, TransactionState};
use hearthdb_protocol::message::Response;

#[test]
fn resend_ordinary_write_at_every_separate_failover() {
    let (mut front, connection) = start_front();
    for _ in 0..3 {
        front.send_command(connection, build_insert());
        let first_delivery = format!("{:?}", front.store_calls[0].operation);
        front.replace_leader();
        let mut resend = front.respond_to_call(build_closed()).operation;
        let DataOperation::Write { statement, .. } = &mut resend else { panic!("resend={resend:?} is no write") };
        assert!(std::mem::take(&mut statement.wait_ms) > 0, "the resend does not report its wait for the leader");
        assert_eq!(format!("{resend:?}"), first_delivery);
        assert_success(&front.poll_reply(connection).unwrap());
    }
}

#[test]
fn withhold_long_running_statement_from_the_next_leader() {
    // Without a label no driver retries a write, although its outcome is unknown.
    for (command, expected_code) in [
        (build_find(), 11601),
        (begin_transaction(build_find(), 1), 11601),
        (add_transaction_number(build_insert(), 1), 6),
    ] {
        let (mut front, connection) = start_front();
        front.send_command(connection, command);
        front.send_response(Response::LongRunning);
        assert_eq!(front.poll_reply(connection), None);
        front.replace_leader();
        assert_failure(&front.poll_reply(connection).unwrap(), expected_code, &[]);
        assert!(front.store_calls.is_empty());
    }
}

#[test]
fn reject_statement_that_was_in_flight_at_two_losses_for_a_growing_period() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_insert());
    front.replace_leader();
    for period_ms in [5000, 20_000] {
        front.replace_leader();
        assert_failure(&front.poll_reply(connection).unwrap(), 6, &[]);
        assert_success(&front.forward_command(connection, build_find(), build_closed()));
        front.advance_time(period_ms - 1000);
        assert_failure(&front.run_command(connection, build_insert()), 11601, &["NoWritesPerformed"]);
        front.advance_time(1000);
        front.send_command(connection, build_insert());
    }
    front.respond_to_call(build_closed());
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn count_losses_across_calls_to_one_home_but_not_across_a_move() {
    for (response, is_withheld) in
        [(DataResponse::StaleTerm, true), (DataResponse::Moved(Home { epoch: 3, ..LOCAL_HOME }), false)]
    {
        let (mut front, connection) = start_front();
        front.send_command(connection, build_insert());
        front.replace_leader();
        front.respond_to_call(response);
        front.replace_leader();
        assert_eq!(front.store_calls.is_empty(), is_withheld);
        assert_eq!(front.poll_reply(connection).is_some(), is_withheld);
    }
}

#[test]
fn end_the_retries_of_a_transaction_only_after_it_has_lost_two_different_leaders() {
    let (mut front, connection) = start_front();
    let expensive_statement = add_fields(build_insert(), doc! { "insert": "expensive" });
    let transient: &[&str] = &["TransientTransactionError"];
    for (number, (term, expected_code, expected_labels)) in
        (1..).zip([(1, 251, transient), (1, 251, transient), (2, 11601, &[])])
    {
        let handle = TransactionHandle { term, ..HANDLE };
        let response = build_executed(TransactionState::Open { handle, has_writes: false }, None);
        front.forward_command(connection, begin_transaction(build_find(), number), response);
        front.send_command(connection, continue_transaction(expensive_statement.clone(), number));
        front.replace_leader();
        front.respond_to_call(DataResponse::Aborted { code: 251, message: "the leader has changed".into() });
        assert_failure(&front.poll_reply(connection).unwrap(), expected_code, expected_labels);
    }
}
