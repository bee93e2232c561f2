//! Large snapshots, which bypass the target's log, and the budget and the queue that pace moves.

use super::{deliver_response, start_move};
use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::service::{BulkBudget, Caller};
use hearthdb_protocol::transfer::{TransferRequest, TransferResponse};
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use std::collections::BTreeSet;
use std::time::Duration;

const DOCUMENT_BYTES: usize = 50_000;

fn insert_documents(shard: &mut TestShard, document_count: i32) {
    let (mut random, mut writer) = (SmallRng::seed_from_u64(1), Session::new(1));
    for id in 1..=document_count {
        let text: String = (&mut random).sample_iter(Alphanumeric).take(DOCUMENT_BYTES).map(char::from).collect();
        writer.run_write(shard, &build_insert([doc! {"_id": id, "count": id, "text": text}]));
    }
}

fn create_shards(document_count: i32) -> (TestShard, TestShard) {
    let (mut source, target) = (create_habits(Limits::default(), 1), TestShard::new(2, Limits::default()));
    insert_documents(&mut source, document_count);
    start_move(&mut source, &target, 1);
    (source, target)
}

fn get_transfer_response(target: &TestShard, caller: Caller) -> Option<TransferResponse> {
    target.context.responses.get(&caller).map(|(response, _)| match response {
        Response::Transfer(response) => *response,
        other => panic!("expected a transfer response: {other:?}"),
    })
}

/// Delivers each window of parts at once, after `edit_request`, until the source sends no more. Returns the responses.
fn run_attempt(
    source: &mut TestShard,
    target: &mut TestShard,
    mut edit_request: impl FnMut(&mut TransferRequest),
) -> Vec<TransferResponse> {
    let mut responses = Vec::new();
    while !source.context.calls.is_empty() {
        let mut calls = Vec::new();
        for (call, request) in std::mem::take(&mut source.context.calls) {
            if let Request::Transfer(mut request) = request {
                edit_request(&mut request);
                calls.push((call, target.send_request(Request::Transfer(request))));
            }
        }
        target.run_until_idle();
        for (call, caller) in calls {
            responses.push(get_transfer_response(target, caller).expect("every part gets a response"));
            deliver_response(source, (call, Response::Transfer(responses[responses.len() - 1])));
        }
    }
    responses
}

#[test]
fn log_only_the_chunks_that_are_too_small_for_a_segment() {
    let count_logged_documents = |document_count| {
        let (source, target) = &mut create_shards(document_count);
        let responses = run_attempt(source, target, |_| {});
        assert!(responses.iter().all(|response| *response == TransferResponse::Stored), "{responses:?}");
        let logged_count = target.context.applied_bytes / DOCUMENT_BYTES;
        target.replace_leader();
        target.route_epoch = 2;
        (1..=document_count).for_each(|id| assert_eq!(read_count(target, id), id));
        logged_count
    };
    // No segment; one; three.
    assert_eq!([4, 40, 222].map(count_logged_documents), [4, 0, 0]);
    // The first segment ends with a chunk, and so within 21 documents of its full size. Up to 5 documents are too small.
    let logged_counts = Vec::from_iter((84..=108).step_by(4).map(count_logged_documents));
    assert!((1..=5).contains(logged_counts.iter().max().unwrap()), "{logged_counts:?}");
}

#[test]
fn store_a_segment_while_earlier_entries_are_unapplied() {
    let ((source, target), mut parts) = (&mut create_shards(40), Vec::new());
    run_attempt(source, &mut TestShard::new(2, Limits::default()), |request| parts.push(request.clone()));
    target.send_request(Request::Transfer(parts[0].clone()));
    target.run_until_idle();
    // The record of another database stays unapplied.
    parts[0].database.0 += 1;
    for request in parts.into_iter().filter(|request| request.part.chunk.is_some()) {
        target.send_request(Request::Transfer(request));
        target.run_jobs();
    }
    assert_eq!(target.context.segment_entries.len(), 1);
}

#[test]
fn grow_the_chunks_with_the_window() {
    let ((source, target), mut chunk_sizes) = (&mut create_shards(222), Vec::new());
    run_attempt(source, target, |request| chunk_sizes.extend(request.part.chunk.as_ref().map(|chunk| chunk.len())));
    let scales = [chunk_sizes[0], *chunk_sizes.iter().max().unwrap()].map(|size_bytes| size_bytes / (256 << 10));
    assert_eq!(scales, [1, 4], "{chunk_sizes:?}");
}

#[test]
fn reject_an_attempt_whose_segment_is_corrupt_incomplete_or_not_stored() {
    let corrupt_chunk: fn(&mut TransferRequest) = |request| {
        if let Some(chunk) = request.part.chunk.as_mut().filter(|_| request.part_index == 1) {
            *chunk = chunk.slice(1..);
        }
    };
    let omit_last_chunk_flag = |request: &mut TransferRequest| request.part.is_last_chunk = false;
    for (edit_request, can_store_segments) in [(corrupt_chunk, true), (omit_last_chunk_flag, true), (|_| {}, false)] {
        let (source, target) = &mut create_shards(20);
        target.context.can_store_segments = can_store_segments;
        assert_eq!(run_attempt(source, target, edit_request).last(), Some(&TransferResponse::Rejected));
        assert_eq!(read_count(source, 20), 20);

        target.context.can_store_segments = true;
        source.advance_time(Duration::from_secs(1));
        run_attempt(source, target, |_| {});
        target.route_epoch = 2;
        assert_eq!(read_count(target, 20), 20);
    }
}

#[test]
fn hold_parts_while_the_budget_is_exhausted() {
    for (duration_s, expected) in [(6, TransferResponse::Stored), (8, TransferResponse::Busy)] {
        let (source, target) = &mut create_shards(1);
        let (_, request) = source.context.calls.pop_back().unwrap();
        target.context.bulk_budget = BulkBudget::Exhausted;
        let caller = target.send_request(request);
        target.advance_time(Duration::from_secs(6));
        assert_eq!((get_transfer_response(target, caller), target.context.applied_bytes / DOCUMENT_BYTES), (None, 0));
        target.advance_time(Duration::from_secs(duration_s - 6));
        target.context.bulk_budget = BulkBudget::Available;
        target.advance_time(Duration::from_millis(10));
        assert_eq!(get_transfer_response(target, caller), Some(expected));
    }
}

#[test]
fn copy_few_databases_at_a_time_over_a_slow_link() {
    let (mut source, target) = (create_habits(Limits::default(), 1), TestShard::new(2, Limits::default()));
    for id in 1..=6 {
        source.select_database(id);
        insert_documents(&mut source, 20);
    }
    let (mut started_ids, mut copying_ids) = (Vec::new(), BTreeSet::new());
    while started_ids.len() < 6 || !copying_ids.is_empty() {
        assert!(source.context.now.as_micros() < 1_000_000_000, "a copy starves: copying_ids={copying_ids:?}");
        for id in 1..=6 {
            source.select_database(id);
            start_move(&mut source, &target, id);
        }
        let calls = std::mem::take(&mut source.context.calls);
        // A round trip of this length keeps the window at its minimum.
        source.advance_time(Duration::from_millis(2500));
        for (call, request) in calls {
            let Request::Transfer(TransferRequest { database, part, .. }) = request else { continue };
            if part.name.is_some() && !started_ids.contains(&database.0) {
                started_ids.push(database.0);
                copying_ids.insert(database.0);
            }
            assert!(copying_ids.len() <= 2, "copying_ids={copying_ids:?}");
            if part.is_last_chunk {
                copying_ids.remove(&database.0);
            }
            deliver_response(&mut source, (call, Response::Transfer(TransferResponse::Stored)));
        }
    }
    assert!(started_ids.iter().enumerate().all(|(index, id)| *id <= index as u64 + 2), "started_ids={started_ids:?}");
}

#[test]
fn freeze_writes_only_once_the_link_is_fast_enough_for_the_seal() {
    // The first round trip is that of the only chunk, and the others are those of probes.
    for round_trips_ms in [&[400][..], &[2000, 400], &[2000, 1500, 1500, 800, 100, 200], &[650, 600, 600], &[15_000; 4]]
    {
        let ((source, _), mut writer) = (&mut create_shards(1), Session::new(2));
        for &round_trip_ms in round_trips_ms {
            let is_awaited =
                |request: &Request| !matches!(request, Request::Transfer(request) if request.part.is_heartbeat());
            let (call, request) = source.context.calls.drain(..).rfind(|(_, request)| is_awaited(request)).unwrap();
            assert!(
                !matches!(request, Request::Transfer(request) if request.part.seal.is_some()),
                "{round_trips_ms:?}"
            );
            source.advance_time(Duration::from_millis(round_trip_ms));
            assert_eq!(get_error_code(&writer.run_write(source, &build_increment(0))), None);
            deliver_response(source, (call, Response::Transfer(TransferResponse::Stored)));
        }
        let is_seal = |request: &Request| matches!(request, Request::Transfer(request) if request.part.seal.is_some());
        assert!(source.context.calls.iter().any(|(_, request)| is_seal(request)), "{round_trips_ms:?}");
    }
}
