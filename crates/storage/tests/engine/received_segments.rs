//! The segments that an engine receives with moves.

use crate::driver::*;
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_storage::*;
use rand::{SeedableRng, rngs::SmallRng};

const BUDGET_BYTES: usize = 128 << 20;
const KEYSPACE: KeyspaceId = KeyspaceId(7);
const ERASURE_DEADLINE_SECONDS: u64 = 300;

type Rows = Vec<(Bytes, Bytes)>;

fn create_chunks() -> (Vec<Bytes>, Rows) {
    let mut source = Driver::open(get_options(&MemoryFileSystem::new(0), BUDGET_BYTES));
    let mut random = SmallRng::seed_from_u64(0);
    source.apply_batch(|batch| {
        (0..300u32).for_each(|id| batch.put(KEYSPACE, &id.to_be_bytes(), &generate_bytes(&mut random, 4000)));
    });
    let snapshot = source.engine.get_snapshot(SHARD, KEYSPACE);
    let chunks = collect_chunks(|position| snapshot.export_chunk(position, 256 << 10));
    (chunks, source.read_keyspace(KEYSPACE.0).unwrap())
}

/// Returns a segment of term 1 that spans two extents, and its rows.
fn create_segment() -> (EncodedSegment, Rows) {
    let (chunks, rows) = create_chunks();
    (encode_segment(1, 1, KEYSPACE, &chunks).unwrap(), rows)
}

fn open_target(seed: u64) -> (Driver, MemoryFileSystem) {
    let disk = MemoryFileSystem::new(seed);
    (Driver::open(get_options(&disk, BUDGET_BYTES)), disk)
}

fn write_segment(driver: &mut Driver, segment: &EncodedSegment) -> bool {
    driver.engine.write_segment(SHARD, segment.id, segment.pieces.clone());
    driver.run_jobs();
    driver.engine.poll_segment_write().is_some_and(|write| write.is_stored)
}

/// Applies the segment's entry at index 1.
fn ingest_segment(driver: &mut Driver, segment: &EncodedSegment) {
    driver.apply_batch(|_| {});
    driver.engine.apply(SHARD, 1, &segment.entry).unwrap();
}

fn wait_for_erasure(driver: &mut Driver, applied_index: u64, applied_term: u64) {
    for _ in 0..ERASURE_DEADLINE_SECONDS {
        driver.engine.review_segments(
            SHARD,
            LogProgress { has_leader: true, last_index: 5, applied_index, applied_term, replicated_index: 0 },
        );
        driver.advance_time(1);
    }
}

#[test]
fn write_each_byte_once() {
    let ((segment, rows), (mut driver, disk)) = (create_segment(), open_target(0));
    assert!(write_segment(&mut driver, &segment));
    ingest_segment(&mut driver, &segment);
    assert_eq!(driver.read_keyspace(KEYSPACE.0).unwrap(), rows);
    // A late duplicate changes nothing, and the scrub runs meanwhile.
    wait_for_erasure(&mut driver, 1, 1);
    assert!(write_segment(&mut driver, &segment));
    wait_for_erasure(&mut driver, 1, 1);
    assert_eq!(driver.count_corruption_events(), 0);
    assert!(disk.get_written_bytes() < 1_300_000, "written_bytes={}", disk.get_written_bytes());
    disk.crash();
    driver.restart_engine(get_options(&disk, BUDGET_BYTES));
    assert_eq!(driver.read_keyspace(KEYSPACE.0).unwrap(), rows);
    assert_eq!(driver.engine.prepare_segment_read(SHARD, segment.id)().unwrap().concat(), segment.pieces.concat());
}

#[test]
fn keep_a_stored_segment_through_a_crash_after_any_operation() {
    let (segment, rows) = create_segment();
    for operation_count in 0.. {
        let (mut driver, disk) = open_target(operation_count);
        disk.fail_after_operations(operation_count);
        let is_stored = write_segment(&mut driver, &segment);
        if is_stored {
            ingest_segment(&mut driver, &segment);
            driver.write_checkpoint();
        }
        let is_complete = !disk.has_failed();
        disk.crash();
        driver.restart_engine(get_options(&disk, BUDGET_BYTES));
        if driver.engine.list_shards()[0].1.applied_index == 0 {
            let is_claimed = driver.engine.claim_segment(SHARD, segment.id.number, 1);
            assert!(is_claimed || (!is_stored && write_segment(&mut driver, &segment)), "{operation_count}");
            ingest_segment(&mut driver, &segment);
        }
        assert_eq!(driver.read_keyspace(KEYSPACE.0).unwrap(), rows, "{operation_count}");
        assert!(disk.list_files().iter().all(|(path, _)| !path.ends_with(".partial")), "{operation_count}");
        if is_complete {
            return;
        }
    }
}

#[test]
fn delete_a_segment_only_once_no_entry_can_ingest_it() {
    let (segment, rows) = create_segment();
    for (applied_index, applied_term, is_kept) in [(4, 1, true), (5, 1, false), (4, 2, false)] {
        for does_restart in [false, true] {
            let (mut driver, disk) = open_target(0);
            assert!(write_segment(&mut driver, &segment) && driver.engine.claim_segment(SHARD, segment.id.number, 5));
            if does_restart {
                driver.restart_engine(get_options(&disk, BUDGET_BYTES));
            }
            wait_for_erasure(&mut driver, applied_index, applied_term);
            assert_eq!(disk.find_files_containing(&rows[0].1[..32]).len(), usize::from(is_kept));
            assert_eq!(driver.engine.claim_segment(SHARD, segment.id.number, 5), is_kept);
        }
    }
}

#[test]
fn serve_a_dropped_segment_to_a_lagging_replica_and_still_erase_it() {
    let ((segment, rows), (mut driver, disk)) = (create_segment(), open_target(0));
    assert!(write_segment(&mut driver, &segment));
    ingest_segment(&mut driver, &segment);
    driver.apply_batch(|batch| batch.drop_keyspace(KEYSPACE));
    driver.advance_time(100);
    assert!(driver.engine.prepare_segment_read(SHARD, segment.id)().is_ok());
    wait_for_erasure(&mut driver, 2, 1);
    assert_eq!(disk.find_files_containing(&rows[0].1[..32]), [""; 0]);
    assert!(matches!(driver.engine.prepare_segment_read(SHARD, segment.id)(), Err(ReadError::Corrupt(_))));
    assert_eq!(driver.count_corruption_events(), 0);
}

#[test]
fn retain_only_the_newest_obsolete_segments() {
    const SEGMENT_COUNT: u64 = 70;
    let (chunks, (mut driver, _disk)) = (create_chunks().0, open_target(0));
    let segment_ids = Vec::from_iter((0..SEGMENT_COUNT).map(|serial| {
        let segment = encode_segment(1, serial, KEYSPACE, &chunks).unwrap();
        assert!(write_segment(&mut driver, &segment));
        driver.apply_batch(|_| {});
        driver.engine.apply(SHARD, 2 * serial + 1, &segment.entry).unwrap();
        driver.apply_batch(|batch| batch.drop_keyspace(KEYSPACE));
        segment.id
    }));
    driver.write_checkpoint();
    let last_index = 2 * SEGMENT_COUNT;
    let log =
        LogProgress { has_leader: true, last_index, applied_index: last_index, applied_term: 1, replicated_index: 0 };
    driver.engine.review_segments(SHARD, log);
    driver.advance_time(2);
    let retained_count = ((64 << 20) / segment_ids[0].size_bytes) as usize;
    for (index, id) in segment_ids.iter().rev().enumerate() {
        assert_eq!(driver.engine.prepare_segment_read(SHARD, *id)().is_ok(), index < retained_count, "index={index}");
    }
}

#[test]
fn reject_a_segment_that_is_corrupt_or_does_not_fit() {
    let ((segment, _), (mut driver, disk)) = (create_segment(), open_target(0));
    let mut corrupt_segment = segment.clone();
    corrupt_segment.pieces[1] = corrupt_segment.pieces[1].slice(1..);
    assert!(!write_segment(&mut driver, &corrupt_segment));
    let used_bytes = disk.get_used_bytes();
    disk.set_capacity_bytes(used_bytes + 600_000);
    assert!(!write_segment(&mut driver, &segment));
    assert_eq!((disk.get_used_bytes(), driver.count_corruption_events()), (used_bytes, 0));
    disk.set_capacity_bytes(u64::MAX);
    assert!(write_segment(&mut driver, &segment));
}

#[test]
fn report_corruption_for_an_entry_without_its_segment() {
    let ((segment, _), (mut driver, _disk)) = (create_segment(), open_target(0));
    ingest_segment(&mut driver, &segment);
    driver.run_jobs();
    assert_eq!(driver.count_corruption_events(), 1);
    assert!(driver.read_keyspace(KEYSPACE.0).is_err());
}

#[test]
fn delete_an_obsolete_segment_after_a_restart_without_a_leader() {
    set_thread_version(SUPPORTED_VERSIONS.max);
    let ((segment, _), (mut driver, disk)) = (create_segment(), open_target(0));
    assert!(write_segment(&mut driver, &segment));
    ingest_segment(&mut driver, &segment);
    driver.apply_batch(|batch| batch.drop_keyspace(KEYSPACE));
    // The file stays for a lagging replica, through several checkpoints.
    (0..100).for_each(|_| driver.advance_time(1));
    assert!(driver.engine.prepare_segment_read(SHARD, segment.id)().is_ok());
    disk.crash();
    driver.restart_engine(get_options(&disk, BUDGET_BYTES));
    let log = LogProgress { has_leader: false, last_index: 5, applied_index: 2, applied_term: 1, replicated_index: 0 };
    driver.engine.review_segments(SHARD, log);
    driver.advance_time(1);
    assert!(driver.engine.prepare_segment_read(SHARD, segment.id)().is_err());
}
