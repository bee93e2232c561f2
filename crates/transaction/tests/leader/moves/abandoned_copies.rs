//! The target deletes the copy of an attempt that has ended, and the source that of a decided move, without a request.

use super::{deliver_response, read_any, start_move, transfer_until_prepared};
use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_protocol::data::{DataResponse, Home};
use hearthdb_protocol::lifecycle::{
    LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId, UnusedCopy, UnusedCopyKind,
};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::transfer::TransferResponse;
use std::time::Duration;

const MARKER: &str = "value to erase";

/// Returns the source and the target of a move whose first part has not been delivered.
fn start_marked_move() -> (TestShard, TestShard) {
    let (mut source, target) = (create_habits(Limits::default(), 1), TestShard::new(2, Limits::default()));
    Session::new(1).run_write(&mut source, &build_insert([doc! {"_id": 1, "text": MARKER}]));
    start_move(&mut source, &target, 1);
    (source, target)
}

/// Delivers the calls that the source has started, but not their responses.
fn deliver_requests(source: &mut TestShard, target: &mut TestShard) {
    for (_, request) in source.context.calls.drain(..) {
        target.send_request(request);
        target.run_until_idle();
    }
}

#[test]
fn delete_the_partial_copy_of_an_unresponsive_attempt() {
    for replaces_leader in [false, true] {
        let (source, target) = &mut start_marked_move();
        // The target finishes its periodic pass first.
        target.advance_time(Duration::from_secs(2));
        let calls = source.context.calls.clone();
        deliver_requests(source, target);
        target.advance_time(Duration::from_secs(18));
        assert!(target.has_stored_bytes(MARKER.as_bytes()));
        if replaces_leader {
            target.replace_leader();
        }
        target.advance_time(Duration::from_secs(4));
        assert!(!target.has_stored_bytes(MARKER.as_bytes()), "replaces_leader={replaces_leader}");

        // The attempt cannot seal the deleted copy, and the next one succeeds.
        deliver_response(source, (calls.back().unwrap().0, Response::Transfer(TransferResponse::Stored)));
        let rejection = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        assert!(matches!(rejection.1, Response::Transfer(TransferResponse::Rejected)), "{rejection:?}");
        deliver_response(source, rejection);
        source.advance_time(Duration::from_secs(1));
        let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        deliver_response(source, prepared);
        target.route_epoch = 2;
        assert_eq!(decode_documents(&read_any(target)).len(), 1);
    }
}

#[test]
fn keep_the_partial_copy_of_a_running_attempt_that_sends_no_data() {
    let (source, target) = &mut start_marked_move();
    let calls = source.context.calls.clone();
    deliver_requests(source, target);
    for _ in 0..90 {
        source.advance_time(Duration::from_secs(1));
        target.advance_time(Duration::from_secs(1));
        deliver_requests(source, target);
    }
    source.context.calls = calls;
    let (_, response) = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    assert!(matches!(response, Response::Transfer(TransferResponse::Stored)), "{response:?}");
    assert!(target.has_stored_bytes(MARKER.as_bytes()));
}

#[test]
fn store_the_first_part_after_a_heartbeat_has_overtaken_it() {
    let (source, target) = &mut start_marked_move();
    let calls = std::mem::take(&mut source.context.calls);
    source.advance_time(Duration::from_secs(7));
    assert!(matches!(source.context.calls.back(), Some((_, Request::Transfer(_)))));
    deliver_requests(source, target);
    source.context.calls = calls;
    let (_, response) = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    assert!(matches!(response, Response::Transfer(TransferResponse::Stored)), "{response:?}");
    assert!(target.has_stored_bytes(MARKER.as_bytes()));
}

#[test]
fn keep_the_prepared_copy_of_an_unresponsive_source() {
    let (source, target) = &mut start_marked_move();
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);
    for _ in 0..2 {
        target.advance_time(Duration::from_secs(90));
        target.replace_leader();
    }
    target.route_epoch = 2;
    assert_eq!(decode_documents(&read_any(target)).len(), 1);
}

/// Returns the request that the catalog sends to `target` after the source's next progress report.
fn build_relayed_operation(source: &mut TestShard, target: &TestShard) -> LifecycleOperation {
    let (move_id, source_epoch) = (MoveId(1), source.route_epoch);
    let operation = LifecycleOperation::Move { move_id, source_epoch, target: target.context.shard };
    let caller = source.send_lifecycle(operation.clone());
    source.run_until_idle();
    // A later request ends the earlier one's wait.
    source.send_lifecycle(operation);
    source.run_until_idle();
    match &source.context.responses[&caller].0 {
        &Response::Lifecycle(LifecycleResponse::Moving { attempt_bound, .. }) => {
            LifecycleOperation::ResolveMove { source_epoch, attempts: attempt_bound..attempt_bound }
        }
        response => panic!("expected a progress report: {response:?}"),
    }
}

fn deliver_operation(target: &mut TestShard, operation: LifecycleOperation) {
    target.send_lifecycle(operation);
    target.run_until_idle();
}

#[test]
fn delete_the_prepared_copy_of_an_abandoned_attempt() {
    for replaces_leader in [false, true] {
        let (source, target) = &mut start_marked_move();
        let mut sent_requests = Vec::new();
        transfer_until_prepared(source, target, &mut sent_requests, |_| {});
        deliver_operation(target, build_relayed_operation(source, target));
        assert!(target.has_stored_bytes(MARKER.as_bytes()), "the attempt can still be decided");
        match replaces_leader {
            true => source.replace_leader(),
            // The freeze has timed out, and the next attempt has not started.
            false => source.advance_time(Duration::from_millis(1200)),
        }
        let operation = build_relayed_operation(source, target);
        deliver_operation(target, operation.clone());
        for request in sent_requests {
            target.send_request(request);
            target.run_until_idle();
        }
        assert!(!target.has_stored_bytes(MARKER.as_bytes()), "replaces_leader={replaces_leader}");

        // A late duplicate does not delete the copy of the next attempt.
        source.advance_time(Duration::from_millis(500));
        let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        deliver_response(source, prepared);
        deliver_operation(target, operation);
        target.route_epoch = 2;
        assert_eq!(decode_documents(&read_any(target)).len(), 1);
    }
}

/// Returns the source's calls of `CompleteMove` within `seconds`, for a move that the catalog does not finish.
fn collect_completions(source: &mut TestShard, seconds: u64) -> Vec<(CallId, Request)> {
    (0..seconds).for_each(|_| source.advance_time(Duration::from_secs(1)));
    let is_completion = |request: &Request| {
        matches!(
            request,
            Request::Lifecycle(LifecycleRequest { operation: LifecycleOperation::CompleteMove { .. }, .. })
        )
    };
    source.context.calls.drain(..).filter(|(_, request)| is_completion(request)).collect()
}

#[test]
fn erase_a_retired_copy_without_the_catalog_once_the_target_has_served() {
    set_thread_version(SUPPORTED_VERSIONS.max);
    for replaces_leader in [false, true] {
        let (source, target) = &mut start_marked_move();
        let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
        deliver_response(source, prepared);
        if replaces_leader {
            source.replace_leader();
        }
        // Neither time nor the return of the database releases the last copy.
        let [(call, _)] = collect_completions(source, 60).try_into().unwrap();
        let returned = LifecycleResponse::Moved(Home { shard: source.context.shard, epoch: 3 });
        deliver_response(source, (call, Response::Lifecycle(returned)));
        let [(call, request)] = collect_completions(source, 3).try_into().unwrap();
        assert!(source.has_stored_bytes(MARKER.as_bytes()));

        let caller = target.send_request(request);
        target.run_until_idle();
        deliver_response(source, (call, target.context.responses[&caller].0.clone()));
        assert!(!source.has_stored_bytes(MARKER.as_bytes()), "replaces_leader={replaces_leader}");
        assert!(collect_completions(source, 10).is_empty());

        // A catalog that has lost the move still finds it, and no request serves the erased copy.
        let caller = source.send_lifecycle(LifecycleOperation::ListUnusedCopies);
        source.run_until_idle();
        let kind = UnusedCopyKind::Retired { epoch: 1, home: Home { shard: target.context.shard, epoch: 2 } };
        let expected = [UnusedCopy { database: source.database, name: "user_42".into(), kind }];
        let response = &source.context.responses[&caller].0;
        assert!(
            matches!(response, Response::Lifecycle(LifecycleResponse::UnusedCopies { copies, .. }) if *copies == expected),
            "{response:?}"
        );
        source.route_epoch = 3;
        assert!(matches!(read_any(source), DataResponse::Lost));
    }
}
