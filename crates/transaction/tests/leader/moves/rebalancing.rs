//! Moves between two shards of one region, whose replicas can lose commits together.

use super::overrides::*;
use super::{deliver_response, read_any, start_move, transfer_until_prepared};
use crate::harness::TestShard;
use crate::session::*;
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::DatabaseLocation;
use hearthdb_protocol::data::{DataResponse, Home};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse, MoveId};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, ShardService};
use std::time::Duration;

fn create_shards() -> (TestShard, TestShard) {
    let mut source = create_habits(Limits::default(), 1);
    increment_count(&mut source);
    let target_id = ShardId { index: source.context.shard.index + 1, ..source.context.shard };
    let mut target = TestShard::with_id(target_id, Limits::default());
    target.route_epoch = 2;
    (source, target)
}

/// Delivers the calls of `source` up to the seal, and returns the seal's call and its caller at `target`.
fn transfer_until_seal(source: &mut TestShard, target: &mut TestShard) -> (CallId, Caller) {
    loop {
        let (call, request) = source.context.calls.pop_front().expect("the attempt sends another part");
        let is_seal = matches!(&request, Request::Transfer(transfer) if transfer.part.seal.is_some());
        let caller = target.send_request(request);
        target.run_until_idle();
        if is_seal {
            return (call, caller);
        }
        deliver_response(source, (call, target.context.responses[&caller].0.clone()));
    }
}

fn forward_call(source: &mut TestShard, target: &mut TestShard) {
    let (call, request) = source.context.calls.pop_front().expect("the source calls the target");
    let caller = target.send_request(request);
    target.run_until_idle();
    deliver_response(source, (call, target.context.responses[&caller].0.clone()));
}

fn is_move_blocked(source: &mut TestShard, target: &TestShard) -> bool {
    source.advance_time(Duration::from_secs(1));
    start_move(source, target, 1);
    let mut responses = source.context.responses.values();
    responses.any(|(response, _)| matches!(response, Response::Lifecycle(LifecycleResponse::MoveBlocked(_))))
}

#[test]
fn start_no_copy_until_all_replicas_of_the_source_know_the_target() {
    let (source, target) = &mut create_shards();
    source.context.has_lagging_replica = true;
    start_move(source, target, 1);
    assert!(is_move_blocked(source, target));
    assert!(source.context.calls.is_empty());
    increment_count(source);
}

#[test]
fn decide_only_once_all_replicas_of_the_target_have_the_copy() {
    for does_replica_catch_up in [false, true] {
        let (source, target) = &mut create_shards();
        target.context.has_lagging_replica = true;
        start_move(source, target, 1);
        source.advance_time(Duration::from_millis(100));
        let (call, caller) = transfer_until_seal(source, target);
        target.advance_time(Duration::from_millis(100));
        assert!(!target.context.responses.contains_key(&caller));
        target.context.has_lagging_replica = !does_replica_catch_up;
        target.advance_time(Duration::from_millis(200));
        deliver_response(source, (call, target.context.responses[&caller].0.clone()));
        assert_eq!(matches!(read_any(source), DataResponse::Moved(_)), does_replica_catch_up);
        if !does_replica_catch_up {
            increment_count(source);
            assert!(is_move_blocked(source, target));
        }
    }
}

#[test]
fn query_the_target_of_a_move_that_the_catalog_may_have_lost() {
    for is_target_serving in [false, true] {
        let (source, target) = &mut create_shards();
        start_move(source, target, 1);
        source.advance_time(Duration::from_millis(100));
        transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        if is_target_serving {
            assert_eq!(read_count(target, 0), 1);
        }
        override_quorum(source);
        let location = DatabaseLocation { has_unread_shard: true, ..build_location(source, 1, 9) };

        let read = send_read(source);
        respond_to_catalog_call(source, Some(location));
        let (call, _) = source.context.calls.pop_front().expect("the source calls the target");
        source.service.handle_response(&mut source.context, call, Err(CallError::NotSent));
        source.run_until_idle();
        assert!(matches!(source.get_response(read), Some(DataResponse::Rejected { .. })));

        source.advance_time(Duration::from_secs(1));
        send_read(source);
        respond_to_catalog_call(source, Some(location));
        forward_call(source, target);
        assert_eq!(matches!(read_any(source), DataResponse::Executed { .. }), !is_target_serving);
        assert_eq!(matches!(read_any(target), DataResponse::Executed { .. }), is_target_serving);
    }
}

#[test]
fn serve_without_the_target_of_a_cancelled_move() {
    let (source, target) = &mut create_shards();
    start_move(source, target, 1);
    run_lifecycle(source, LifecycleOperation::CancelMove { move_id: MoveId(1), source_epoch: 1 });
    override_quorum(source);
    let location = DatabaseLocation { has_unread_shard: true, ..build_location(source, 1, 1) };
    assert!(matches!(check_with_catalog(source, Some(location)), DataResponse::Executed { .. }));
}

#[test]
fn serve_the_old_copy_only_if_the_target_has_missed_the_move_too() {
    for has_target_lost_copy in [false, true] {
        let (source, target) = &mut create_shards();
        if has_target_lost_copy {
            override_quorum(target);
        } else {
            let lost_source = &mut create_shards().0;
            start_move(lost_source, target, 1);
            lost_source.advance_time(Duration::from_millis(100));
            transfer_until_prepared(lost_source, target, &mut Vec::new(), |_| {});
        }
        override_quorum(source);
        send_read(source);
        respond_to_catalog_call(source, Some(build_location(target, 2, 1)));
        forward_call(source, target);
        if has_target_lost_copy {
            let home = Home { shard: source.context.shard, epoch: 3 };
            assert!(matches!(read_any(target), DataResponse::Moved(actual) if actual == home));
            source.route_epoch = home.epoch;
            assert_eq!(read_count(source, 0), 1);
        } else {
            assert!(matches!(read_any(source), DataResponse::Moved(Home { epoch: 2, .. })));
            assert_eq!(read_count(target, 0), 1);
        }
    }
}

#[test]
fn offer_no_copy_of_a_database_that_may_have_been_in_another_region() {
    let (source, target) = &mut create_shards();
    override_quorum(source);
    let location = build_location(target, 3, 2);
    assert!(matches!(check_with_catalog(source, Some(location)), DataResponse::Moved(home) if home == location.home));
}

#[test]
fn offer_no_copy_of_an_undecided_attempt() {
    let (source, target) = &mut create_shards();
    start_move(source, target, 1);
    source.advance_time(Duration::from_millis(100));
    transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    override_quorum(target);
    let location = build_location(source, 3, 3);
    assert!(matches!(check_with_catalog(target, Some(location)), DataResponse::Moved(home) if home == location.home));
}
