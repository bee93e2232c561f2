//! Authorization of tokens, sessions and cursors, and the revocation proof.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse};

#[test]
fn isolate_transaction_from_a_user_with_its_lsid_and_token() {
    let (mut front, alice) = start_front();
    front.send_command(alice, begin_transaction(build_insert(), 1));
    let DataOperation::Begin { id: alice_id, .. } = front.respond_to_call(build_open(true)).operation else { panic!() };
    let token = doc! { "recoveryToken": front.poll_reply(alice).unwrap().get("recoveryToken") };
    let commit = add_fields(build_commit(1), token);

    let bob = front.connect_user("bob");
    assert_failure(&front.run_command(bob, commit.clone()), 13, &[]);
    assert!(front.store_calls.is_empty());

    let support = front.connect_user("support");
    front.send_command(support, commit.clone());
    let call = front.respond_to_call(DataResponse::Aborted { code: 251, message: "aborted".into() });
    assert!(matches!(call.operation, DataOperation::Recover { id, .. } if id.session != alice_id.session), "{call:?}");
    assert_success(&front.forward_command(alice, commit, DataResponse::Committed));
}

#[test]
fn hide_cursor_from_other_users_and_databases() {
    let (mut front, alice) = start_front();
    let get_more = front.open_cursor(alice);
    let support = front.connect_user("support");
    assert_failure(&front.run_command(support, get_more.clone()), 43, &[]);
    let kill_cursors = doc! { "killCursors": "entries", "cursors": [get_more.get("getMore")], "$db": "alice_1" };
    assert_eq!(front.run_command(support, kill_cursors).get_array("cursorsKilled").unwrap().len(), 0);
    assert_failure(&front.run_command(alice, add_fields(get_more.clone(), doc! { "$db": "alice_2" })), 13, &[]);
    assert_success(&front.forward_command(alice, get_more, build_closed()));
}

#[test]
fn withhold_reply_from_user_revoked_during_a_pause() {
    let (mut front, alice) = start_front();
    front.send_command(alice, build_find());
    front.catalog.dropped_users.push("alice");
    front.pause_process(9000);
    front.respond_to_call(build_closed());
    assert_failure(&front.poll_reply(alice).unwrap(), 13, &[]);
    assert!(front.context.closed_connections.contains(&alice));
}

#[test]
fn serve_valid_user_without_error_after_a_pause() {
    let (mut front, alice) = start_front();
    front.pause_process(20_000);
    assert_success(&front.forward_command(alice, build_find(), build_closed()));
}

#[test]
fn withhold_drop_whose_client_disconnected_during_a_pause() {
    for has_disconnected in [false, true] {
        let (mut front, _) = start_front();
        let root = front.connect_user("root");
        front.pause_process(15_000);
        front.context.pending_disconnects.extend(has_disconnected.then_some(root));
        front.send_command(root, doc! { "dropDatabase": 1, "$db": "alice_1" });
        front.advance_time(500);
        assert_eq!(front.catalog.catalog_request_count == 0, has_disconnected);
    }
}

#[test]
fn never_report_applied_write_of_revoked_user_as_rejected() {
    for (delay_ms, expected_code) in [(500, None), (3000, Some(6))] {
        let (mut front, alice) = start_front();
        front.send_command(alice, build_insert());
        front.catalog.dropped_users.push("alice");
        front.advance_time(delay_ms);
        front.respond_to_call(build_closed());
        assert_eq!(front.poll_reply(alice).unwrap().get_i32("code").ok(), expected_code);
        assert_failure(&front.run_command(alice, build_insert()), 13, &[]);
    }
}

#[test]
fn reject_data_commands_but_not_logins_without_proof() {
    let (mut front, alice) = start_front();
    front.unreachable_nodes = vec!["local", "remote", "catalog"];
    front.advance_time(8000);
    front.send_command(alice, build_find());
    front.advance_time(500);
    assert_failure(&front.poll_reply(alice).unwrap(), 133, &[]);
    let connection = front.connect_user("alice");
    assert_failure(&front.run_command(connection, build_insert()), 133, &["NoWritesPerformed"]);
    front.send_command(connection, doc! { "hello": 1, "$db": "admin" });
    // `send_command` has taken 30 ms of the delay of 300 ms.
    front.advance_time(269);
    assert_eq!(front.poll_reply(connection), None);
    front.advance_time(1);
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn let_drivers_resume_a_stream_whose_get_more_finds_no_proof() {
    let (mut front, alice) = start_front();
    let query_get_more = front.open_cursor(alice);
    front.unreachable_nodes = vec!["local", "remote", "catalog"];
    front.advance_time(9000);
    // A load balancer can send the `getMore` of a stream to a front that does not have its cursor.
    let stream_get_more = doc! { "getMore": 1_i64, "collection": "$cmd.aggregate", "$db": "admin" };
    for (command, expected_code, expected_labels) in
        [(stream_get_more, 91, &["ResumableChangeStreamError"][..]), (query_get_more, 133, &[])]
    {
        front.send_command(alice, command);
        front.advance_time(500);
        assert_failure(&front.poll_reply(alice).unwrap(), expected_code, expected_labels);
    }
}

#[test]
fn complete_a_waiting_write_after_the_proof_has_expired_and_returned() {
    let (mut front, alice) = start_front();
    front.send_command(alice, build_insert());
    front.catalog.is_unresponsive = true;
    front.advance_time(10_000);
    assert_eq!(front.poll_reply(alice), None);
    front.store_calls.clear();
    front.advance_time(5000);
    assert!(front.store_calls.is_empty(), "{:?}", front.store_calls);
    front.catalog.is_unresponsive = false;
    front.advance_time(5000);
    front.respond_to_call(build_closed());
    assert_success(&front.poll_reply(alice).unwrap());
}
