//! Moves between two shards.

mod overrides;

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataResponse, Home};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse, MoveId, UnusedCopy, UnusedCopyKind};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::ShardService;
use hearthdb_protocol::transfer::TransferResponse;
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
        let Request::Transfer(transfer) = &request else { continue };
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
        shards.reverse();
        sent_requests.reverse();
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

/// Returns a shard whose database has `size_kb` that do not compress.
fn create_random_database(size_kb: usize) -> TestShard {
    let (mut shard, mut random) = (create_habits(Limits::default(), 1), SmallRng::seed_from_u64(1));
    for id in 1..=size_kb as u64 / 100 {
        let text: String = (&mut random).sample_iter(Alphanumeric).take(100_000).map(char::from).collect();
        Session::new(id).run_write(&mut shard, &build_insert([doc! {"text": text}]));
    }
    shard
}

#[test]
fn log_only_the_names_of_large_chunks() {
    let (source, target) = (&mut create_random_database(9000), &mut TestShard::new(2, Limits::default()));
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    assert!(target.context.applied_bytes < 140_000, "applied_bytes={}", target.context.applied_bytes);
    target.route_epoch = 2;
    assert_eq!(read_count(target, 0), 0);
}

#[test]
fn never_freeze_writes_after_a_segment_has_failed() {
    let (source, target) = (&mut create_random_database(500), &mut TestShard::new(2, Limits::default()));
    target.context.should_fail_segments = true;
    start_move(source, target, 1);
    let mut last_response = None;
    while let Some((call, request)) = source.context.calls.pop_front() {
        assert!(matches!(&request, Request::Transfer(transfer) if transfer.part.seal.is_none()), "{request:?}");
        let caller = target.send_request(request);
        target.run_until_idle();
        last_response = Some(target.context.responses[&caller].0.clone());
        deliver_response(source, (call, target.context.responses[&caller].0.clone()));
    }
    assert!(matches!(last_response, Some(Response::Transfer(TransferResponse::Rejected))), "{last_response:?}");
}

#[test]
fn list_a_retired_copy_until_it_is_released() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    let home = Home { shard: target.context.shard, epoch: 2 };
    let retired = (UnusedCopyKind::Retired { epoch: 1, home }, LifecycleOperation::Release { source_epoch: 1 });
    let incoming = (UnusedCopyKind::Incoming(MoveId(1)), LifecycleOperation::Activate { epoch: 2 });
    for (shard, (kind, final_step)) in [(source, retired), (target, incoming)] {
        for expected in [vec![UnusedCopy { database: shard.database, name: "user_42".into(), kind }], Vec::new()] {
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

#[test]
fn pace_a_move_by_the_budget_of_its_source_and_of_its_target() {
    let measure_move_ms = |rates: [Option<f64>; 2]| {
        let mut shards = [create_random_database(9000), TestShard::new(2, Limits::default())];
        shards.iter().zip(rates).for_each(|(shard, rate)| shard.context.bandwidth.set_rate(rate));
        let [source, target] = &mut shards;
        start_move(source, target, 1);
        let (mut calls, mut elapsed_ms) = (Vec::new(), 0);
        let mut is_sealed = false;
        while !is_sealed {
            let transfers =
                source.context.calls.drain(..).filter(|(_, request)| matches!(request, Request::Transfer(_)));
            for (call, request) in transfers {
                is_sealed |= matches!(&request, Request::Transfer(transfer) if transfer.part.seal.is_some());
                calls.push((call, target.send_request(request)));
                target.run_until_idle();
            }
            [&mut *source, &mut *target].into_iter().for_each(|shard| shard.advance_time(Duration::from_millis(1)));
            for (call, caller) in calls.extract_if(.., |(_, caller)| target.context.responses.contains_key(caller)) {
                deliver_response(source, (call, target.context.responses[&caller].0.clone()));
            }
            elapsed_ms += 1;
            assert!(elapsed_ms < 1000, "the move does not finish");
        }
        elapsed_ms
    };
    // 9 MB take 225 ms at 40 MB/s.
    let durations_ms = [[None, None], [Some(40e6), None], [None, Some(40e6)]].map(measure_move_ms);
    assert!(durations_ms[0] < 20 && durations_ms[1..].iter().all(|ms| (190..260).contains(ms)), "{durations_ms:?}");
}
