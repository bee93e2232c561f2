//! Moves between two shards.

mod abandoned_copies;
mod archives;
mod blockers;
mod commit_times;
mod drains;
mod overrides;
mod rebalancing;
mod segments;

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataResponse, Home};
use hearthdb_protocol::lifecycle::{
    LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId, UnusedCopy, UnusedCopyKind,
};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::ShardService;
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use std::time::Duration;

fn start_move(source: &mut TestShard, target: &TestShard, move_id: u64) {
    let (move_id, source_epoch) = (MoveId(move_id), source.route_epoch);
    source.send_lifecycle(LifecycleOperation::Move { move_id, source_epoch, target: target.context.shard });
    source.run_until_idle();
}

/// Delivers transfers until the target has prepared its copy, and returns that response without delivering it.
/// `after_part` runs while each earlier part is in flight.
fn transfer_until_prepared(
    source: &mut TestShard,
    target: &mut TestShard,
    sent_requests: &mut Vec<Request>,
    mut after_part: impl FnMut(&mut TestShard),
) -> (CallId, Response) {
    loop {
        let (call, request) = source.context.calls.pop_front().expect("the attempt sends another part");
        let Request::Transfer(transfer) = &request else {
            if let Request::Lifecycle(LifecycleRequest { operation: LifecycleOperation::Describe { .. }, .. }) = request
            {
                // Only the time of a probe's response matters.
                deliver_response(source, (call, Response::Lifecycle(LifecycleResponse::NotHere)));
            }
            continue;
        };
        sent_requests.push(request.clone());
        let caller = target.send_request(request.clone());
        target.run_until_idle();
        let response = target.context.responses[&caller].0.clone();
        if transfer.part.seal.is_some() {
            return (call, response);
        }
        after_part(source);
        deliver_response(source, (call, response));
    }
}

fn deliver_response(source: &mut TestShard, (call, response): (CallId, Response)) {
    source.service.handle_response(&mut source.context, call, Ok(response));
    source.run_until_idle();
}

fn read_any(shard: &mut TestShard) -> DataResponse {
    shard.run_operation(build_read(&build_find(doc! {"_id": 0})))
}

#[test]
fn move_back_and_forth_with_writes_and_delayed_duplicates() {
    let mut shards = [create_habits(Limits::default(), 30_000), TestShard::new(2, Limits::default())];
    let mut sent_requests = [Vec::new(), Vec::new()];
    let (mut writer, mut committed, mut expected_count) = (Session::new(1), Session::new(2), 1);
    committed.begin_transaction(&mut shards[0], &build_increment(0));
    assert_eq!(committed.commit_transaction(&mut shards[0]), None);
    for epoch in 1..5 {
        let [source, target] = &mut shards;
        start_move(source, target, epoch);
        let prepared = transfer_until_prepared(source, target, &mut sent_requests[0], |source| {
            assert_eq!(get_error_code(&writer.run_write(source, &build_increment(0))), None);
            expected_count += 1;
        });
        let frozen_write = source.send_operation(writer.build_write(&build_increment(0), Default::default()));
        assert!(matches!(read_any(target), DataResponse::NotHere | DataResponse::Moved(_)));
        deliver_response(source, prepared);
        let home = Home { shard: target.context.shard, epoch: epoch + 1 };
        for response in [source.get_response(frozen_write).unwrap(), read_any(source)] {
            assert!(matches!(response, DataResponse::Moved(actual) if actual == home), "{response:?}");
        }
        for request in &sent_requests[0] {
            target.send_request(request.clone());
        }
        target.send_lifecycle(LifecycleOperation::Create { name: "user_42".into() });
        target.send_lifecycle(LifecycleOperation::Release { source_epoch: epoch - 1 });
        target.run_until_idle();
        target.replace_leader();
        target.route_epoch = home.epoch;
        assert_eq!((read_count(target, 0), read_count(target, 29_999)), (expected_count, 0));
        assert_eq!(committed.commit_transaction(target), None);
        // The shards' clocks differ by 10 ms, and the next move would wait for that lead.
        target.advance_time(Duration::from_millis(20));
        shards.reverse();
        sent_requests.reverse();
    }
}

#[test]
fn start_a_move_after_the_lead_of_the_commit_times() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &TestShard::new(2, Limits::default()));
    source.context.clock_step_ms = 2000;
    assert_eq!(get_error_code(&Session::new(1).run_write(source, &build_increment(0))), None);
    source.context.clock_step_ms = 0;
    start_move(source, target, 1);
    for (elapsed_ms, has_started) in [(1850, false), (150, true)] {
        source.advance_time(Duration::from_millis(elapsed_ms));
        let has_transfer = source.context.calls.iter().any(|(_, request)| matches!(request, Request::Transfer(_)));
        assert_eq!(has_transfer, has_started);
    }
}

#[test]
fn resume_writes_and_replace_the_copy_of_an_undecided_attempt() {
    for does_leader_change in [false, true] {
        let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
        start_move(source, target, 1);
        let mut first_requests = Vec::new();
        let late_response = transfer_until_prepared(source, target, &mut first_requests, |_| {});
        if does_leader_change {
            source.replace_leader();
        }
        let write = source.send_operation(Session::new(1).build_write(&build_increment(0), Default::default()));
        source.advance_time(Duration::from_secs(1));
        assert_eq!(get_error_code(&source.get_response(write).unwrap()), None);
        deliver_response(source, late_response);
        assert_eq!(read_count(source, 0), 1);

        start_move(source, target, 1);
        source.advance_time(Duration::from_secs(1));
        let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        deliver_response(source, prepared);
        for request in first_requests {
            target.send_request(request);
        }
        target.route_epoch = 2;
        assert_eq!(read_count(target, 0), 1);
    }
}

#[test]
fn never_decide_a_cancelled_move() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    source.send_lifecycle(LifecycleOperation::CancelMove { move_id: MoveId(1), source_epoch: 1 });
    deliver_response(source, prepared);
    assert_eq!(get_error_code(&Session::new(1).run_write(source, &build_increment(0))), None);
    source.replace_leader();
    start_move(source, target, 1);
    assert!(source.context.calls.is_empty());
}

#[test]
fn never_recreate_a_dropped_database() {
    let shard = &mut create_habits(Limits::default(), 1);
    shard.send_lifecycle(LifecycleOperation::Drop);
    shard.send_lifecycle(LifecycleOperation::Create { name: "user_42".into() });
    assert!(matches!(read_any(shard), DataResponse::NotHere));
}

#[test]
fn keep_little_bulk_data_unapplied_at_the_target() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
    let text: String = SmallRng::seed_from_u64(1).sample_iter(Alphanumeric).take(100_000).map(char::from).collect();
    target.context.uses_segments = false;
    Session::new(1).run_write(source, &build_insert((1..70).map(|id| doc! {"_id": id, "text": &text})));
    start_move(source, target, 1);
    source.context.calls.retain(|(_, request)| matches!(request, Request::Transfer(_)));
    assert_eq!(source.context.calls.len(), 1, "the source's window starts at one part");
    for _ in 0..11 {
        let (call, request) = source.context.calls.pop_front().unwrap();
        let caller = target.send_request(request);
        target.run_until_idle();
        deliver_response(source, (call, target.context.responses[&caller].0.clone()));
    }
    target.context.applied_bytes = 0;
    let callers: Vec<_> = source.context.calls.drain(..).map(|(_, request)| target.send_request(request)).collect();
    while !target.context.unapplied.is_empty() {
        let unapplied_bytes: usize = target.context.unapplied.iter().map(|batch| batch.get_size_bytes()).sum();
        assert!(unapplied_bytes < 2 << 20, "unapplied_bytes={unapplied_bytes}");
        target.apply_proposals();
    }
    assert!(target.context.applied_bytes > 2_500_000);
    assert!(callers.iter().all(|caller| target.context.responses.contains_key(caller)));
}

#[test]
fn list_a_retired_copy_until_it_is_released() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    let home = Home { shard: target.context.shard, epoch: 2 };
    let retired = (UnusedCopyKind::Retired { epoch: 1, home }, LifecycleOperation::Release { source_epoch: 1 }, None);
    let arrived = UnusedCopyKind::Arrived { epoch: 2 };
    let incoming = (UnusedCopyKind::Incoming(MoveId(1)), LifecycleOperation::Activate { epoch: 2 }, Some(arrived));
    for (shard, (kind, final_step, final_kind)) in [(source, retired), (target, incoming)] {
        for kind in [Some(kind), final_kind] {
            let expected =
                Vec::from_iter(kind.map(|kind| UnusedCopy { database: shard.database, name: "user_42".into(), kind }));
            let caller = shard.send_lifecycle(LifecycleOperation::ListUnusedCopies);
            shard.send_lifecycle(final_step.clone());
            shard.run_until_idle();
            let response = &shard.context.responses[&caller].0;
            assert!(
                matches!(response, Response::Lifecycle(LifecycleResponse::UnusedCopies { copies, next_database: None }) if *copies == expected),
                "{response:?}"
            );
        }
    }
}
