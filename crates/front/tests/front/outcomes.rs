//! What the client is told about writes and transactions when stores redirect, fail or stay unresponsive.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse, Home, TransactionState};
use hearthdb_protocol::worker::{Event, Worker, WorkerStatus};

const TRANSIENT: &[&str] = &["TransientTransactionError"];

#[test]
fn commit_read_only_transaction_without_store() {
    let (mut front, connection) = start_front();
    front.forward_command(connection, begin_transaction(build_find(), 1), build_open(false));
    assert_success(&front.run_command(connection, build_commit(1)));
    assert_success(&front.run_command(connection, build_commit(1)));
    let operations: Vec<_> = front.store_calls.iter().map(|call| &call.operation).collect();
    assert!(matches!(operations[..], [DataOperation::Release { .. }]), "{operations:?}");
    let abort = continue_transaction(doc! { "abortTransaction": 1, "$db": "admin" }, 1);
    assert_failure(&front.run_command(connection, abort), 256, &[]);
}

#[test]
fn cancel_only_reads_when_the_client_disconnects() {
    for (command, expected_count) in [(build_find(), 1), (build_insert(), 0)] {
        let (mut front, connection) = start_front();
        front.send_command(connection, command);
        front.deliver_event(Event::ClientDisconnected(connection));
        front.advance_time(500);
        let cancellations =
            front.store_calls.iter().filter(|call| matches!(call.operation, DataOperation::Cancel { .. }));
        assert_eq!(cancellations.count(), expected_count);
    }
}

#[test]
fn continue_transaction_on_another_worker() {
    let (mut front, connection) = start_front();
    let mut sibling = front.start_sibling();
    let sibling_connection = sibling.connect_user("alice");
    front.forward_command(connection, begin_transaction(build_find(), 1), build_open(false));
    sibling.forward_command(sibling_connection, continue_transaction(build_insert(), 1), build_open(true));
    front.send_command(connection, build_commit(1));
    let call = front.respond_to_call(DataResponse::Committed);
    assert!(matches!(call.operation, DataOperation::Commit { statement_count: 2, .. }), "{call:?}");
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn enforce_increasing_transaction_numbers() {
    let (mut front, connection) = start_front();
    front.forward_command(connection, begin_transaction(build_insert(), 5), build_open(true));
    assert_failure(&front.run_command(connection, add_transaction_number(build_insert(), 5)), 117, &[]);
    assert_failure(&front.run_command(connection, add_transaction_number(build_insert(), 4)), 225, &[]);
    assert_success(&front.forward_command(connection, build_commit(5), DataResponse::Committed));
    front.forward_command(connection, begin_transaction(build_insert(), 6), build_open(true));
    front.send_command(connection, continue_transaction(build_insert(), 7));
    front.advance_time(300);
    assert_failure(&front.poll_reply(connection).unwrap(), 251, TRANSIENT);
    // The registry no longer knows whether another front has seen txnNumber 6.
    assert_failure(&front.run_command(connection, build_commit(6)), 251, TRANSIENT);
}

#[test]
fn resend_identical_write_to_new_home() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_insert());
    let first_call = front.respond_to_call(DataResponse::Moved(REMOTE_HOME));
    let second_call = front.respond_to_call(build_closed());
    assert_eq!((first_call.home, second_call.home), (LOCAL_HOME, REMOTE_HOME));
    assert_eq!(format!("{:?}", first_call.operation), format!("{:?}", second_call.operation));
    assert_eq!(front.poll_reply(connection).unwrap().get_str("homeRegion").unwrap(), "remote");
}

#[test]
fn report_no_writes_only_for_a_write_that_was_never_sent() {
    let (mut front, connection) = start_front();
    front.unreachable_nodes.push("remote");
    front.send_command(connection, add_transaction_number(build_insert(), 1));
    front.respond_to_call(DataResponse::Moved(REMOTE_HOME));
    front.advance_time(5000);
    assert_failure(&front.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);
    let retry_reply = front.run_command(connection, add_transaction_number(build_insert(), 1));
    assert_failure(&retry_reply, 133, &["NoWritesPerformed"]);
    assert_failure(&front.run_command(connection, begin_transaction(build_find(), 2)), 133, &[]);
}

#[test]
fn report_database_that_its_shard_has_lost() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_find());
    for _ in 0..3 {
        front.respond_to_call(DataResponse::Lost);
        front.advance_time(500);
    }
    assert_failure(&front.poll_reply(connection).unwrap(), 96, &[]);
}

#[test]
fn wait_for_a_pending_creation_instead_of_reporting_a_loss() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_find());
    // The last `Lost` was sent before the creation, and arrives after it.
    for is_creation_pending in [true, true, true, true, false] {
        front.is_creation_pending = is_creation_pending;
        front.respond_to_call(DataResponse::Lost);
        front.advance_time(60);
        assert_eq!(front.poll_reply(connection), None);
    }
    front.respond_to_call(build_closed());
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn never_report_a_forwarded_write_as_shed() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_insert());
    front.respond_to_call(DataResponse::Overloaded);
    assert_eq!(front.poll_reply(connection), None);
    front.respond_to_call(build_closed());
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn report_rejection_as_final_only_for_a_write_that_was_sent_once() {
    for (delay_ms, expected_code, expected_labels) in
        [(0, 14031, &["NoWritesPerformed"]), (1500, 6, &["RetryableWriteError"])]
    {
        let (mut front, connection) = start_front();
        front.send_command(connection, add_transaction_number(build_insert(), 1));
        front.advance_time(delay_ms);
        front.respond_to_call(DataResponse::Rejected { code: 14031, message: "the disk is full".into() });
        let reply = front.poll_reply(connection).unwrap();
        assert_failure(&reply, expected_code, expected_labels);
        assert!(reply.get_str("errmsg").unwrap().ends_with("the disk is full"));
    }
}

#[test]
fn report_a_full_disk_as_final_only_if_every_delivery_went_to_one_home() {
    let moved = DataResponse::Moved(Home { epoch: 3, ..LOCAL_HOME });
    for (first_response, rejection_code, expected_code, expected_label) in [
        (DataResponse::StaleTerm, 14031, 14031, "NoWritesPerformed"),
        (DataResponse::StaleTerm, 96, 6, "RetryableWriteError"),
        (moved, 14031, 6, "RetryableWriteError"),
    ] {
        let (mut front, connection) = start_front();
        // A slow read makes the front learn the leader's term, without which no write is executed.
        front.send_command(connection, build_find());
        front.advance_time(300);
        front.respond_to_call(build_closed());
        front.poll_reply(connection);
        front.send_command(connection, add_transaction_number(build_insert(), 1));
        front.replace_leader();
        front.respond_to_call(first_response);
        front.respond_to_call(DataResponse::Rejected { code: rejection_code, message: "refused".into() });
        assert_failure(&front.poll_reply(connection).unwrap(), expected_code, &[expected_label]);
    }
}

#[test]
fn accept_a_shed_first_statement_again() {
    let (mut front, connection) = start_front();
    front.run_command(connection, build_handshake("hearthdb-client"));
    let reply = front.forward_command(connection, begin_transaction(build_find(), 1), DataResponse::Overloaded);
    assert_failure(&reply, 462, &["SystemOverloadedError", "RetryableError", "TransientTransactionError"]);
    assert_success(&front.forward_command(connection, begin_transaction(build_find(), 1), build_open(false)));
}

#[test]
fn keep_a_commit_without_a_response_undecided() {
    let (mut front, connection) = start_front();
    let reply = front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true));
    let token = doc! { "recoveryToken": reply.get("recoveryToken") };
    front.send_command(connection, add_fields(build_commit(1), doc! { "maxTimeMS": 100 }));
    front.advance_time(200);
    assert_failure(&front.poll_reply(connection).unwrap(), 50, &[]);

    front.send_command(connection, build_commit(1));
    front.respond_to_call(DataResponse::OutcomeUnknown);
    assert_eq!(front.poll_reply(connection), None, "the reply is delayed, because the driver has no backoff");
    front.advance_time(250);
    assert_failure(&front.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);

    let abort = add_fields(continue_transaction(doc! { "abortTransaction": 1, "$db": "admin" }, 1), token);
    assert_failure(&front.forward_command(connection, abort, DataResponse::Committed), 256, &[]);
}

#[test]
fn recover_outcome_on_another_front() {
    let (mut front, connection) = start_front();
    front.send_command(connection, begin_transaction(build_insert(), 1));
    let DataOperation::Begin { id: expected_id, .. } = front.respond_to_call(build_open(true)).operation else {
        panic!()
    };
    let token = doc! { "recoveryToken": front.poll_reply(connection).unwrap().get("recoveryToken") };

    let (mut other_front, connection) = start_front();
    assert_failure(&other_front.run_command(connection, build_commit(1)), 50940, &[]);
    other_front.send_command(connection, add_fields(build_commit(1), token));
    let call = other_front.respond_to_call(DataResponse::Aborted { code: 251, message: "aborted".into() });
    assert!(matches!(call.operation, DataOperation::Recover { id, .. } if id == expected_id), "{call:?}");
    assert_failure(&other_front.poll_reply(connection).unwrap(), 251, TRANSIENT);
}

#[test]
fn close_cursor_whose_batch_was_not_delivered() {
    let (mut front, connection) = start_front();
    let get_more = front.open_cursor(connection);
    assert_failure(&front.run_command(connection, add_fields(get_more.clone(), doc! { "maxTimeMS": 29 })), 50, &[]);
    front.store_calls.retain(|call| matches!(call.operation, DataOperation::GetMore { .. }));
    front.respond_to_call(build_executed(TransactionState::Closed, Some(2)));
    assert_failure(&front.run_command(connection, get_more), 43, &[]);
}

#[test]
fn never_resend_a_write_before_an_expired_proof_is_renewed() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_insert());
    front.store_calls.clear();
    front.catalog.dropped_users.push("alice");
    front.pause_process(12_000);
    front.advance_time(500);
    let is_write = |call: &StoreCall| matches!(call.operation, DataOperation::Write { .. });
    assert!(!front.store_calls.iter().any(is_write), "{:?}", front.store_calls);
    assert_failure(&front.poll_reply(connection).unwrap(), 6, &[]);
}

#[test]
fn finish_open_transactions_before_shutdown() {
    let (mut front, connection) = start_front();
    let second_connection = front.connect_user("alice");
    front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true));
    front.deliver_event(Event::ShutdownRequested);
    front.send_command(second_connection, build_insert());
    assert_eq!(front.poll_reply(second_connection), None);
    assert_success(&front.forward_command(connection, build_commit(1), DataResponse::Committed));
    assert_failure(
        &front.poll_reply(second_connection).unwrap(),
        91,
        &["SystemOverloadedError", "RetryableError", "NoWritesPerformed"],
    );
    assert_eq!(front.worker.get_status(), WorkerStatus::Stopped);
}

#[test]
fn reject_new_work_promptly_after_a_retryable_write() {
    let (mut front, connection) = start_front();
    let other_connection = front.connect_user("alice");
    front.run_command(connection, build_handshake("nodejs"));
    assert_success(&front.forward_command(connection, add_transaction_number(build_insert(), 1), build_closed()));
    front.deliver_event(Event::ShutdownRequested);
    front.send_command(other_connection, build_find());
    front.advance_time(100);
    assert_failure(&front.poll_reply(other_connection).expect("the drain has ended"), 91, &[]);
}

#[test]
fn finish_a_slow_transaction_before_shutdown() {
    let (mut front, connection) = start_front();
    front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true));
    let other_connection = front.connect_user("alice");
    front.deliver_event(Event::ShutdownRequested);
    front.send_command(other_connection, build_find());
    for _ in 0..5 {
        front.advance_time(1000);
        assert_ne!(front.worker.get_status(), WorkerStatus::Stopped);
        assert_success(&front.forward_command(connection, continue_transaction(build_insert(), 1), build_open(true)));
    }
    assert_failure(&front.poll_reply(other_connection).unwrap(), 91, &[]);
    front.advance_time(2100);
    assert_eq!(front.worker.get_status(), WorkerStatus::Stopped);
}

#[test]
fn free_the_stores_cursor_after_its_last_batch() {
    let (mut front, connection) = start_front();
    let get_more = front.open_cursor(connection);
    let expected_id = get_more.get_i64("getMore").unwrap();
    assert_success(&front.forward_command(connection, get_more, build_closed()));
    assert!(
        matches!(front.store_calls[0].operation, DataOperation::KillCursor { cursor_id } if cursor_id == expected_id)
    );
}

#[test]
fn mark_a_retryable_write_as_unwritten_at_max_sessions() {
    let mut front = Fixture::new(hearthdb_front::FrontOptions { max_sessions: 1, ..Default::default() });
    let connection = front.connect_user("alice");
    let mut run_in_session = |command, index: u128, response: DataResponse| {
        let lsid = doc! { "lsid": { "id": bson::Uuid::from_bytes(index.to_le_bytes()) } };
        front.send_command(connection, add_fields(command, lsid));
        if !front.store_calls.is_empty() {
            front.respond_to_call(response);
        }
        front.poll_reply(connection).unwrap()
    };
    (0..20).for_each(|index| drop(run_in_session(begin_transaction(build_find(), 1), index, build_open(false))));
    let mut replies =
        (20..1000).map(|index| run_in_session(add_transaction_number(build_insert(), 1), index, build_closed()));
    assert_failure(&replies.find(|reply| reply.contains_key("code")).unwrap(), 261, &["NoWritesPerformed"]);
}

#[test]
fn report_a_rejected_retry_as_unknown_to_a_driver_that_ignores_the_label() {
    let (unknown, rejection) = ((6, &[][..]), (133, &["NoWritesPerformed"][..]));
    for (name, version, (expected_code, expected_labels)) in [
        ("mongoc", "1.23.1", unknown),
        ("mongoc / ext-mongodb:PHP ", "1.23.1 / 1.15.0 ", unknown),
        ("mongo-go-driver", "v1.8.4", unknown),
        ("mongoc", "1.24.0", rejection),
        ("mongo-go-driver", "v1.17.10", unknown),
        ("mongo-go-driver", "2.0.0-beta2", unknown),
        ("mongo-go-driver", "2.9.1", unknown),
        ("mongo-go-driver", "2.9.2", rejection),
        ("mongo-go-driver", "2.10.0", rejection),
        ("PyMongo", "4.3.3", unknown),
        ("PyMongo", "4.10.1", rejection),
        ("nodejs", "4.10.0", unknown),
        ("nodejs", "4.11.0", rejection),
        ("mongo-java-driver|sync", "4.7.2", unknown),
        ("mongo-rust-driver", "2.6.1", unknown),
        ("mongo-ruby-driver", "2.18.3", unknown),
        ("mongo-ruby-driver|Mongoid", "2.26.2|9.0.0", unknown),
        ("MongoDB Perl Driver", "2.2.2", unknown),
    ] {
        let (mut front, connection) = start_front();
        let hello = doc! { "hello": 1, "client": { "driver": { "name": name, "version": version } }, "$db": "admin" };
        assert_success(&front.run_command(connection, hello));
        front.unreachable_nodes.push("remote");
        front.send_command(connection, add_transaction_number(build_insert(), 1));
        front.respond_to_call(DataResponse::Moved(REMOTE_HOME));
        front.advance_time(5000);
        assert_failure(&front.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);
        let retry_reply = front.run_command(connection, add_transaction_number(build_insert(), 1));
        assert_failure(&retry_reply, expected_code, expected_labels);
        assert_failure(&front.run_command(connection, build_insert()), 133, expected_labels);
    }
}
