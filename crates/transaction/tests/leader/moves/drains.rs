//! Open transactions at a move or a leader transfer.

use super::{deliver_response, start_move, transfer_until_prepared};
use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::data::{DataResponse, SchemaHint};
use hearthdb_protocol::lifecycle::LifecycleResponse;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{ShardService, WritePressure};
use hearthdb_protocol::transfer::TransferRequest;
use std::time::Duration;

/// Returns the source and the target of a move that has copied the snapshot, while a transaction has written.
fn start_move_beside_writer(writer: &mut Session) -> (TestShard, TestShard) {
    let (mut source, mut target) = (create_habits(Limits::default(), 2), TestShard::new(2, Limits::default()));
    writer.begin_transaction(&mut source, &build_increment(0));
    start_move(&mut source, &target, 1);
    while let Some((call, request)) = source.context.calls.pop_front() {
        let Request::Transfer(transfer) = &request else { continue };
        assert!(transfer.part.seal.is_none());
        let caller = target.send_request(request);
        target.run_until_idle();
        deliver_response(&mut source, (call, target.context.responses[&caller].0.clone()));
    }
    (source, target)
}

fn finish_move(source: &mut TestShard, target: &mut TestShard) {
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    target.route_epoch = 2;
}

#[test]
fn move_after_the_commit_of_a_transaction_that_has_written() {
    let mut writer = Session::new(1);
    let (source, target) = &mut start_move_beside_writer(&mut writer);
    let begin = source.send_operation(Session::new(2).build_begin(&build_increment(1)));
    assert_eq!(get_error_code(&Session::new(3).run_write(source, &build_increment(1))), None);
    source.advance_time(Duration::from_millis(990));
    assert_eq!(writer.commit_transaction(source), None);
    source.advance_time(Duration::from_millis(2));
    finish_move(source, target);
    assert!(matches!(source.get_response(begin), Some(DataResponse::Moved(_))));
    assert_eq!((read_count(target, 0), read_count(target, 1)), (1, 1));
}

#[test]
fn move_after_one_second_without_a_stalled_transaction() {
    let mut writer = Session::new(1);
    let (source, target) = &mut start_move_beside_writer(&mut writer);
    source.advance_time(Duration::from_millis(1002));
    finish_move(source, target);
    assert_eq!((writer.commit_transaction(target), read_count(target, 0)), (Some(251), 0));
}

#[test]
fn acknowledge_no_first_write_with_early_conflicts_during_the_freeze() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
    let mut session = Session::with_early_conflicts(1);
    session.begin_transaction(source, &build_find(doc! {"_id": 0}));
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    let write = source.send_operation(session.build_continue(&build_increment(0)));
    deliver_response(source, prepared);
    assert!(matches!(source.get_response(write), Some(DataResponse::Moved(_))));
}

#[test]
fn transfer_leadership_after_an_old_transaction_that_has_written() {
    for (does_commit, expected_drain_ms) in [(true, 900), (false, 1000)] {
        let (shard, mut writer) = (&mut create_habits(Limits::default(), 1), Session::new(1));
        writer.begin_transaction(shard, &build_increment(0));
        shard.advance_time(Duration::from_secs(2));
        shard.service.set_draining(&mut shard.context, true);
        shard.advance_time(Duration::from_millis(expected_drain_ms - 1));
        assert!(!shard.service.is_drained());
        if does_commit {
            assert_eq!(writer.commit_transaction(shard), None);
        }
        shard.advance_time(Duration::from_millis(3));
        assert!(shard.service.is_drained());
    }
}

#[test]
fn count_a_transaction_as_old_one_second_after_its_first_write() {
    let (shard, mut writer) = (&mut create_habits(Limits::default(), 1), Session::new(1));
    writer.begin_transaction(shard, &build_find(doc! {"_id": 0}));
    shard.advance_time(Duration::from_secs(2));
    shard.send_operation(writer.build_continue(&build_increment(0)));
    shard.advance_time(Duration::from_millis(900));
    shard.service.set_draining(&mut shard.context, true);
    shard.advance_time(Duration::from_millis(99));
    assert!(!shard.service.has_only_old_transactions());
    shard.advance_time(Duration::from_millis(3));
    assert!(shard.service.has_only_old_transactions() && !shard.service.is_drained());
}

/// Returns the transfers that the source has sent since the last call.
fn take_transfers(source: &mut TestShard) -> Vec<(CallId, TransferRequest)> {
    let calls = source.context.calls.drain(..);
    calls
        .filter_map(|(call, request)| if let Request::Transfer(part) = request { Some((call, part)) } else { None })
        .collect()
}

fn has_seal(transfers: &[(CallId, TransferRequest)]) -> bool {
    transfers.iter().any(|(_, transfer)| transfer.part.seal.is_some())
}

fn deliver_transfers(source: &mut TestShard, target: &mut TestShard, transfers: Vec<(CallId, TransferRequest)>) {
    for (call, transfer) in transfers {
        let caller = target.send_request(Request::Transfer(transfer));
        target.run_until_idle();
        deliver_response(source, (call, target.context.responses[&caller].0.clone()));
    }
}

/// Makes the draining source send a round of changes.
fn start_round(source: &mut TestShard) {
    let insert = build_insert([doc! {"_id": 100, "text": "x".repeat(300_000)}]);
    assert_eq!(get_error_code(&Session::new(3).run_write(source, &insert)), None);
    source.advance_time(Duration::from_millis(2));
}

#[test]
fn freeze_at_the_end_of_the_drain_behind_an_unconfirmed_round() {
    let (source, target) = &mut start_move_beside_writer(&mut Session::new(1));
    let begin = source.send_operation(Session::new(2).build_begin(&build_increment(1)));
    source.advance_time(Duration::from_millis(900));
    start_round(source);
    source.advance_time(Duration::from_millis(100));
    let transfers = take_transfers(source);
    assert!(transfers.len() > 1 && has_seal(&transfers) && source.get_response(begin).is_none());
    deliver_transfers(source, target, transfers);
    assert!(matches!(source.get_response(begin), Some(DataResponse::Moved(_))));
    target.route_epoch = 2;
    assert_eq!(decode_documents(&target.run_operation(build_read(&build_find(doc! {"_id": 100})))).len(), 1);
}

#[test]
fn drain_again_after_a_round_that_outlasts_the_drain() {
    let (source, target) = &mut start_move_beside_writer(&mut Session::new(1));
    let mut session = Session::new(2);
    let begin = source.send_operation(session.build_begin(&build_increment(1)));
    start_round(source);
    source.advance_time(Duration::from_millis(1000));
    session.accept_response(source.get_response(begin).expect("the drain has ended"));
    let transfers = take_transfers(source);
    assert!(!has_seal(&transfers));
    deliver_transfers(source, target, transfers);
    // The slow round has started a check of the link.
    let (probe, _) = source.context.calls.pop_front().unwrap();
    deliver_response(source, (probe, Response::Lifecycle(LifecycleResponse::NotHere)));
    source.advance_time(Duration::from_millis(1990));
    let write = source.send_operation(Session::new(4).build_write(&build_increment(0), Default::default()));
    assert_eq!(session.commit_transaction(source), None);
    source.advance_time(Duration::from_millis(20));
    finish_move(source, target);
    assert!(matches!(source.get_response(write), Some(DataResponse::Moved(_))), "the second drain holds every write");
    assert_eq!(read_count(target, 1), 1);
}

#[test]
fn freeze_without_a_drain_after_two_drains_whose_freeze_has_timed_out() {
    let (source, target) = &mut start_move_beside_writer(&mut Session::new(1));
    for (backoff_ms, is_drain_expected) in [(500, true), (1000, false)] {
        source.advance_time(Duration::from_millis(1002));
        assert!(has_seal(&take_transfers(source)));
        source.advance_time(Duration::from_millis(1002));
        source.advance_time(Duration::from_millis(backoff_ms));
        start_move(source, target, 1);
        let transfers = take_transfers(source);
        deliver_transfers(source, target, transfers);
        let is_sealed = source
            .context
            .calls
            .iter()
            .any(|(_, request)| matches!(request, Request::Transfer(transfer) if transfer.part.seal.is_some()));
        assert_eq!(is_sealed, !is_drain_expected);
    }
    finish_move(source, target);
    assert_eq!(read_count(target, 0), 0);
}

#[test]
fn start_no_pause_while_a_throttled_store_holds_a_write() {
    for (throttled_ms, is_write_applied) in [(2900, true), (3100, false)] {
        let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
        source.context.pressure = WritePressure::Overloaded;
        let write = source.send_operation(Session::new(1).build_write(&build_increment(0), Default::default()));
        source.advance_time(Duration::from_millis(300));
        start_move(source, target, 1);
        let transfers = take_transfers(source);
        deliver_transfers(source, target, transfers);
        source.advance_time(Duration::from_millis(throttled_ms));
        source.context.pressure = WritePressure::None;
        source.advance_time(Duration::from_millis(20));
        assert_eq!(source.get_response(write).is_some(), is_write_applied, "throttled_ms={throttled_ms}");
        finish_move(source, target);
        assert_eq!(read_count(target, 0), i32::from(is_write_applied));
    }
}

#[test]
fn deduct_the_wait_for_a_move_from_the_wait_for_an_adoption() {
    // The time since the move, the request's earlier wait, and its expected wait.
    let cases = [(0, 0, 1000), (0, 1500, 1000), (0, 2200, 300), (1000, 2900, 100), (0, 5000, 1000), (5000, 2200, 1000)];
    for (move_age_ms, earlier_wait_ms, expected_wait_ms) in cases {
        let (source, session) = (&mut create_habits(Limits::default(), 10_000), &mut Session::new(1));
        let shard = &mut TestShard::new(2, Limits::default());
        let build_hint = |version, collections: Document| SchemaHint {
            version,
            collections: Some(collections.to_vec().unwrap().into()),
            ..SchemaHint::default()
        };
        start_move(source, shard, 1);
        finish_move(source, shard);
        shard.run_operation(session.build_write(&build_increment(0), build_hint(1, doc! {"habits": {}})));
        shard.advance_time(Duration::from_millis(move_age_ms));
        let mut read = build_read(&build_find(doc! {"_id": 0}));
        let collections = doc! {"habits": {"indexes": [{"key": {"title": 1}, "name": "by_title"}]}};
        *read.get_schema_hint_mut().unwrap() = build_hint(2, collections);
        read.add_wait(Duration::from_millis(earlier_wait_ms));
        let (start_time, caller) = (shard.context.now, shard.send_operation(read));
        // The job that builds the index never runs.
        while shard.get_response(caller).is_none() {
            shard.context.now = shard.context.now + Duration::from_millis(1);
            shard.service.handle_timer(&mut shard.context);
        }
        let wait_ms = (shard.context.now - start_time).as_millis();
        assert_eq!(wait_ms, expected_wait_ms, "move_age_ms={move_age_ms} earlier_wait_ms={earlier_wait_ms}");
    }
}
