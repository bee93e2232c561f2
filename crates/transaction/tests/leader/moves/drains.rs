//! Open transactions at a move or a leader transfer.

use super::{deliver_response, start_move, transfer_until_prepared};
use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Request;
use hearthdb_protocol::service::ShardService;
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
