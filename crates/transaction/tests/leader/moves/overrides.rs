//! Shards that have lost drops, moves and decisions in a quorum override.

use super::{deliver_response, read_any, start_move, transfer_until_prepared};
use crate::harness::TestShard;
use crate::session::*;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::catalog::{CatalogResponse, DatabaseLocation, Reply};
use hearthdb_protocol::data::{DataResponse, Home};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::replication::QuorumOverride;
use hearthdb_protocol::service::{BulkBudget, CallError, Caller, ShardService, WritePressure};
use hearthdb_protocol::transfer::TransferResponse;
use hearthdb_transaction::{OverriddenDataService, WorkerResources};
use std::time::Duration;

fn create_shards() -> (TestShard, TestShard) {
    (create_habits(Limits::default(), 1), TestShard::new(2, Limits::default()))
}

/// Loses the shard's unapplied proposals.
pub(super) fn override_quorum(shard: &mut TestShard) {
    let surviving_term = shard.context.term;
    shard.context.term += 1000;
    shard.replace_leader();
    shard.context.calls.clear();
    shard.context.overrides.push(QuorumOverride { term: shard.context.term, surviving_term });
}

pub(super) fn build_location(shard: &TestShard, epoch: u64, last_ended_move: u64) -> DatabaseLocation {
    let (home, last_ended_move) = (Home { shard: shard.context.shard, epoch }, MoveId(last_ended_move));
    DatabaseLocation { home, running_move: None, last_ended_move, activating_source: None, has_unread_shard: false }
}

pub(super) fn send_read(shard: &mut TestShard) -> Caller {
    let caller = shard.send_operation(build_read(&build_find(bson::doc! {"_id": 0})));
    shard.run_until_idle();
    caller
}

pub(super) fn respond_to_catalog_call(shard: &mut TestShard, location: Option<DatabaseLocation>) {
    shard.run_until_idle();
    let (call, request) = shard.context.calls.pop_front().expect("the shard calls the catalog");
    assert!(matches!(request, Request::Catalog(_)), "{request:?}");
    deliver_response(shard, (call, Response::Catalog(CatalogResponse::Completed(Ok(Reply::Location(location))))));
}

/// Returns the response to a read that starts the check.
pub(super) fn check_with_catalog(shard: &mut TestShard, location: Option<DatabaseLocation>) -> DataResponse {
    let read = send_read(shard);
    assert!(shard.get_response(read).is_none());
    respond_to_catalog_call(shard, location);
    shard.get_response(read).unwrap()
}

/// Like `check_with_catalog`, while the catalog runs move 1. Also returns the request that `target` received.
fn check_running_move(source: &mut TestShard, target: &mut TestShard) -> (DataResponse, Request) {
    let read = send_read(source);
    let running_move = Some((MoveId(1), target.context.shard));
    respond_to_catalog_call(source, Some(DatabaseLocation { running_move, ..build_location(source, 1, 0) }));
    assert!(source.get_response(read).is_none());
    let (call, request) = source.context.calls.pop_front().expect("the source calls the target");
    let caller = target.send_request(request.clone());
    target.run_until_idle();
    deliver_response(source, (call, target.context.responses[&caller].0.clone()));
    (source.get_response(read).unwrap(), request)
}

pub(super) fn run_lifecycle(shard: &mut TestShard, operation: LifecycleOperation) -> LifecycleResponse {
    let caller = shard.send_lifecycle(operation);
    shard.run_until_idle();
    match &shard.context.responses[&caller].0 {
        Response::Lifecycle(response) => response.clone(),
        other => panic!("expected a lifecycle response: {other:?}"),
    }
}

pub(super) fn increment_count(shard: &mut TestShard) {
    assert_eq!(get_error_code(&Session::new(1).run_write(shard, &build_increment(0))), None);
}

#[test]
fn serve_only_after_one_check_per_override() {
    let (shard, _) = &mut create_shards();
    for _ in 0..2 {
        override_quorum(shard);
        let read = send_read(shard);
        let (call, _) = shard.context.calls.pop_front().unwrap();
        shard.service.handle_response(&mut shard.context, call, Err(CallError::NotSent));
        shard.run_until_idle();
        let response = shard.get_response(read).unwrap();
        assert!(
            matches!(&response, DataResponse::Rejected { message, .. } if message.contains("the catalog")),
            "{response:?}"
        );

        shard.advance_time(Duration::from_secs(1));
        let location = build_location(shard, 1, 0);
        assert!(matches!(check_with_catalog(shard, Some(location)), DataResponse::Executed { .. }));
        shard.replace_leader();
        assert_eq!(read_count(shard, 0), 0);
        assert!(shard.context.calls.is_empty());
    }
}

#[test]
fn repeat_a_lost_drop_or_move() {
    let (shard, _) = &mut create_shards();
    override_quorum(shard);
    assert!(matches!(check_with_catalog(shard, None), DataResponse::NotHere));

    let (source, target) = &mut create_shards();
    override_quorum(source);
    let location = build_location(target, 4, 3);
    assert!(matches!(check_with_catalog(source, Some(location)), DataResponse::Moved(home) if home == location.home));
}

#[test]
fn check_a_delayed_create_of_a_database_whose_life_was_lost() {
    let (_, shard) = &mut create_shards();
    override_quorum(shard);
    assert!(matches!(read_any(shard), DataResponse::Lost));
    shard.send_lifecycle(LifecycleOperation::Create { name: "user_42".into() });
    assert!(matches!(check_with_catalog(shard, None), DataResponse::NotHere));
}

#[test]
fn serve_the_old_copy_of_a_database_that_left_and_came_back() {
    let (shard, _) = &mut create_shards();
    increment_count(shard);
    override_quorum(shard);
    shard.route_epoch = 3;
    let location = build_location(shard, 3, 2);
    check_with_catalog(shard, Some(location));
    assert_eq!(read_count(shard, 0), 1);
}

#[test]
fn keep_the_old_copy_if_the_source_of_its_return_has_lost_the_database_too() {
    let (shard, source) = &mut create_shards();
    increment_count(shard);
    override_quorum(shard);
    override_quorum(source);
    shard.route_epoch = 3;
    send_read(shard);
    let activating_source = Some(Home { shard: source.context.shard, epoch: 2 });
    respond_to_catalog_call(shard, Some(DatabaseLocation { activating_source, ..build_location(shard, 3, 2) }));
    while let Some((call, request)) = shard.context.calls.pop_front() {
        let caller = source.send_request(request);
        source.run_until_idle();
        deliver_response(shard, (call, source.context.responses[&caller].0.clone()));
    }
    assert_eq!(read_count(shard, 0), 1);
}

#[test]
fn keep_the_old_copy_if_the_catalog_has_lost_the_source_of_its_return() {
    let (shard, _) = &mut create_shards();
    increment_count(shard);
    override_quorum(shard);
    shard.route_epoch = 3;
    send_read(shard);
    let activating_source = Some(Home { shard: shard.context.shard, epoch: 1 });
    respond_to_catalog_call(shard, Some(DatabaseLocation { activating_source, ..build_location(shard, 3, 2) }));
    assert!(shard.context.calls.is_empty(), "the shard waits for itself");
    assert_eq!(read_count(shard, 0), 1);
}

#[test]
fn report_the_loss_if_the_override_has_committed_the_return_of_a_completed_move() {
    let (source, lost_target) = &mut create_shards();
    start_move(source, lost_target, 1);
    let prepared = transfer_until_prepared(source, lost_target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    run_lifecycle(source, LifecycleOperation::Release { source_epoch: 1 });
    let (target, home) = (&mut create_shards().1, Home { shard: source.context.shard, epoch: 1 });
    run_lifecycle(target, LifecycleOperation::CompleteMove { epoch: 2, source: home });
    override_quorum(target);
    target.route_epoch = 2;
    let read = send_read(target);
    let Some(DataResponse::Moved(returned_home)) = target.get_response(read) else { panic!() };
    assert_eq!(returned_home, Home { epoch: 3, ..home });
    source.route_epoch = returned_home.epoch;
    let read = send_read(source);
    let response = source.get_response(read).unwrap();
    assert!(matches!(response, DataResponse::Lost), "{response:?}");
}

#[test]
fn complete_a_move_whose_decision_may_be_lost() {
    for is_target_serving in [false, true] {
        let (source, target) = &mut create_shards();
        increment_count(source);
        start_move(source, target, 1);
        transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        target.route_epoch = 2;
        if is_target_serving {
            assert_eq!(read_count(target, 0), 1);
        }
        override_quorum(source);
        let (response, _) = check_running_move(source, target);
        assert!(matches!(response, DataResponse::Moved(Home { epoch: 2, .. })), "{response:?}");
        assert_eq!(read_count(target, 0), 1);
    }
}

#[test]
fn keep_the_commits_that_follow_an_undecided_attempt() {
    for does_leader_change in [false, true] {
        let (source, target) = &mut create_shards();
        start_move(source, target, 1);
        transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        if does_leader_change {
            source.replace_leader();
        }
        source.advance_time(Duration::from_secs(1));
        increment_count(source);
        override_quorum(source);
        assert!(matches!(check_running_move(source, target).0, DataResponse::Executed { .. }));
        assert_eq!(read_count(source, 0), 1);
    }
}

#[test]
fn activate_no_copy_of_a_lost_leader_after_the_source_has_resumed() {
    let (source, target) = &mut create_shards();
    start_move(source, target, 1);
    let mut delayed_requests = Vec::new();
    transfer_until_prepared(source, &mut create_shards().1, &mut delayed_requests, |_| {});
    override_quorum(source);
    let (response, resolution) = check_running_move(source, target);
    assert!(matches!(response, DataResponse::Executed { .. }));
    for request in delayed_requests.into_iter().chain([resolution]) {
        target.send_request(request);
        target.run_until_idle();
    }
    // A lost decision may have revealed epoch 2, so the next attempt must not prepare it.
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    target.route_epoch = 2;
    assert!(matches!(read_any(target), DataResponse::NotHere));
    deliver_response(source, prepared);
    assert!(matches!(read_any(source), DataResponse::Moved(Home { epoch: 3, .. })));
}

#[test]
fn return_a_database_to_its_source_if_the_target_has_lost_the_copy() {
    let (source, target) = &mut create_shards();
    increment_count(source);
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, &mut create_shards().1, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    override_quorum(target);

    let [source_home, target_home] =
        [(&source, 1), (&target, 2)].map(|(shard, epoch)| Home { shard: shard.context.shard, epoch });
    let response = run_lifecycle(target, LifecycleOperation::CompleteMove { epoch: 2, source: source_home });
    assert!(
        matches!(response, LifecycleResponse::Moved(home) if home == Home { epoch: 3, ..source_home }),
        "{response:?}"
    );
    let response = run_lifecycle(source, LifecycleOperation::CompleteMove { epoch: 3, source: target_home });
    assert!(matches!(response, LifecycleResponse::Done), "{response:?}");
    assert_eq!(read_count(source, 0), 1);
}

/// Runs the sweep of a new leader until it is idle, and returns the databases that it has queried. The catalog
/// reports each as dropped, but does not respond for `unconfirmed_database`.
fn run_sweep(shard: &mut TestShard, unconfirmed_database: Option<DatabaseId>) -> Vec<DatabaseId> {
    let mut sweep = OverriddenDataService::new(WorkerResources::new(Limits::default()));
    let mut databases = Vec::new();
    sweep.handle_timer(&mut shard.context);
    while let Some((job, work)) = shard.context.jobs.pop_front() {
        sweep.handle_job(&mut shard.context, job, work.run());
        let other_jobs = std::mem::take(&mut shard.context.jobs);
        let mut results = Vec::new();
        for (call, request) in std::mem::take(&mut shard.context.calls) {
            let Request::Lifecycle(LifecycleRequest { database, .. }) = request else { continue };
            databases.push(database);
            if Some(database) == unconfirmed_database {
                results.push((call, Err(CallError::OutcomeUnknown)));
                continue;
            }
            let caller = shard.send_request(request);
            respond_to_catalog_call(shard, None);
            results.push((call, Ok(shard.context.responses[&caller].0.clone())));
        }
        shard.context.jobs = other_jobs;
        results.into_iter().for_each(|(call, result)| sweep.handle_response(&mut shard.context, call, result));
    }
    shard.apply_proposals();
    databases
}

#[test]
fn check_idle_databases_in_the_background_until_a_pass_succeeds() {
    let (_, shard) = &mut create_shards();
    let databases: Vec<_> = (1..=600).map(DatabaseId).collect();
    for &database in &databases {
        shard.database = database;
        run_lifecycle(shard, LifecycleOperation::Create { name: format!("user_{}", database.0) });
    }
    override_quorum(shard);
    assert_eq!(run_sweep(shard, Some(DatabaseId(300))), databases);
    assert_eq!(run_sweep(shard, None), [DatabaseId(300)]);
    assert_eq!(run_sweep(shard, None), []);
}

#[test]
fn list_a_retired_copy_only_after_its_decision_is_confirmed() {
    let count_listed_copies = |shard: &mut TestShard| {
        let caller = shard.send_lifecycle(LifecycleOperation::ListUnusedCopies);
        shard.run_until_idle();
        match &shard.context.responses[&caller].0 {
            Response::Lifecycle(LifecycleResponse::UnusedCopies { copies, .. }) => copies.len(),
            response => panic!("expected a listing: {response:?}"),
        }
    };
    let (source, target) = &mut create_shards();
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    override_quorum(source);
    assert_eq!((count_listed_copies(source), count_listed_copies(target)), (0, 1));
    check_running_move(source, target);
    assert_eq!(count_listed_copies(source), 1);
}

#[test]
fn keep_a_decision_that_only_the_override_has_committed_if_the_target_confirms_it() {
    for has_target_copy in [true, false] {
        let (source, target) = &mut create_shards();
        increment_count(source);
        start_move(source, target, 1);
        let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        deliver_response(source, prepared);
        if !has_target_copy {
            run_lifecycle(target, LifecycleOperation::Discard { move_id: MoveId(1) });
        }
        source.replace_leader();
        override_quorum(source);
        let (response, _) = check_running_move(source, target);
        assert_eq!(matches!(response, DataResponse::Moved(_)), has_target_copy, "{response:?}");
        target.route_epoch = 2;
        assert_eq!(read_count(if has_target_copy { target } else { source }, 0), 1);
    }
}

#[test]
fn delete_an_unfinished_copy_on_a_full_disk() {
    let (source, target) = &mut create_shards();
    start_move(source, target, 1);
    let mut requests = source.context.calls.iter().map(|(_, request)| request);
    let first_part = requests.find(|request| matches!(request, Request::Transfer(_))).unwrap();
    let responses = [WritePressure::None, WritePressure::DiskFull, WritePressure::None].map(|pressure| {
        target.context.pressure = pressure;
        let caller = target.send_request(first_part.clone());
        target.run_until_idle();
        target.context.responses[&caller].0.clone()
    });
    use {
        Response::Transfer,
        TransferResponse::{Busy, Rejected, Stored},
    };
    assert!(matches!(responses, [Transfer(Stored), Transfer(Busy), Transfer(Rejected)]), "{responses:?}");
}

#[test]
fn delete_the_copy_of_a_failed_attempt_without_space_for_the_next() {
    use TransferResponse::{Busy, Rejected, Stored};
    let (source, target) = &mut create_shards();
    start_move(source, target, 1);
    let mut requests = source.context.calls.iter().map(|(_, request)| request);
    let first_part = requests.find(|request| matches!(request, Request::Transfer(_))).unwrap();
    let steps = [(0, true), (0, false), (0, true), (1, false), (0, true), (1, true)];
    let responses = steps.map(|(serial_offset, has_capacity_for_moves)| {
        target.context.bulk_budget =
            if has_capacity_for_moves { BulkBudget::Available } else { BulkBudget::NoDiskSpace };
        let Request::Transfer(mut request) = first_part.clone() else { unreachable!() };
        request.attempt.serial += serial_offset;
        let caller = target.send_request(Request::Transfer(request));
        target.run_until_idle();
        let Response::Transfer(response) = target.context.responses[&caller].0.clone() else { unreachable!() };
        response
    });
    // A repeated part is `Stored` while its copy exists, and `Rejected` after the deletion.
    assert!(matches!(responses, [Stored, Busy, Stored, Busy, Rejected, Stored]), "{responses:?}");
}
