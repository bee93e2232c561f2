//! Bounds on what a read and a purge cost in reads and writes of files.

use crate::driver::{Driver, SHARD, copy_borrowed_rows, generate_bytes, get_options};
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use rand::prelude::*;
use std::ops::Range;

const KEYSPACE: KeyspaceId = KeyspaceId(1);
const BUDGET_BYTES: usize = 128 << 20;
const GROUPS: Range<u8> = 1..4;
const VALUE_BYTES: usize = 1000;
/// The rows that each run, oldest first, appends to every key group.
const RUN_ROWS: [Range<u64>; 4] = [0..1200, 1200..1270, 1270..1300, 1300..1310];

fn encode_key(group: u8, row: u64) -> Vec<u8> {
    [&[group][..], &row.to_be_bytes()].concat()
}

fn get_group_range(bounds: &[[u8; 1]; 2], is_reverse: bool, limit: usize) -> ScanRange<'_> {
    ScanRange { start: &bounds[0], end: &bounds[1], is_reverse, limit }
}

/// Returns an engine that has the descriptor of `KEYSPACE` in its cache, and none of its blocks.
fn write_runs() -> (MemoryFileSystem, Driver, SmallRng) {
    let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    for rows in RUN_ROWS {
        for key in GROUPS.flat_map(|group| rows.clone().map(move |row| encode_key(group, row))) {
            let value = generate_bytes(&mut random, VALUE_BYTES / 2).repeat(2);
            driver.apply_batch(|batch| batch.put(KEYSPACE, &key, &value));
        }
        driver.write_checkpoint();
    }
    driver.engine.get_snapshot(SHARD, KEYSPACE).estimate_size_bytes(ReadMode::Blocking).unwrap();
    (disk, driver, random)
}

#[test]
fn scan_of_the_newest_rows_reads_no_block_of_older_runs() {
    let (disk, mut driver, _) = write_runs();
    let (snapshot, initial_count) = (driver.engine.get_snapshot(SHARD, KEYSPACE), disk.get_read_count());
    let rows = copy_borrowed_rows(&*snapshot, get_group_range(&[[2], [3]], true, 1), ReadMode::Blocking).unwrap();
    assert_eq!(rows[0].0, encode_key(2, 1309));
    // The indexes of the three small runs, and one block. The oldest run has a table that ends with the group.
    assert_eq!(disk.get_read_count() - initial_count, 4);
}

#[test]
fn read_that_misses_the_page_cache_starts_one_read_per_run() {
    let (disk, mut driver, _) = write_runs();
    let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
    let range = ScanRange { start: &encode_key(2, 600), end: &[3], is_reverse: false, limit: 1 };
    disk.set_cache_miss_probability(1.0);
    let initial_count = disk.get_read_count();
    assert_eq!(copy_borrowed_rows(&*snapshot, range, ReadMode::NonBlocking), Err(ReadError::Pending));
    assert_eq!(disk.get_read_count() - initial_count, RUN_ROWS.len() as u64);
    assert_eq!(snapshot.get(range.start, ReadMode::NonBlocking), Err(ReadError::Pending));
    assert_eq!(disk.get_read_count() - initial_count, 2 * RUN_ROWS.len() as u64);
}

#[test]
fn scan_of_cached_blocks_prefetches_nothing() {
    for is_reverse in [false, true] {
        let (disk, mut driver, _) = write_runs();
        let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
        let count_prefetched_bytes = || {
            let (range, initial_bytes) =
                (get_group_range(&[[2], [3]], is_reverse, usize::MAX), disk.get_prefetched_bytes());
            assert_eq!(copy_borrowed_rows(&*snapshot, range, ReadMode::Blocking).unwrap().len(), 1310);
            disk.get_prefetched_bytes() - initial_bytes
        };
        assert!(count_prefetched_bytes() > 0);
        assert_eq!(count_prefetched_bytes(), 0);
    }
}

#[test]
fn purge_rewrites_only_the_tables_with_dead_rows() {
    let (disk, mut driver, mut random) = write_runs();
    let (stored_bytes, initial_bytes) = (driver.engine.get_shard_live_bytes(SHARD), disk.get_written_bytes());
    let key = encode_key(2, 600);
    let value = driver.engine.get_snapshot(SHARD, KEYSPACE).get(&key, ReadMode::Blocking).unwrap().unwrap();
    // Random bytes stay literal in a compressed block.
    let marker = &value[100..132];
    assert!(!disk.find_files_containing(marker).is_empty());
    driver.apply_batch(|batch| {
        batch.put(KEYSPACE, &key, &generate_bytes(&mut random, VALUE_BYTES));
        batch.purge_keyspace(KEYSPACE);
    });
    driver.advance_time(300);
    assert!(disk.find_files_containing(marker).is_empty());
    let written_bytes = disk.get_written_bytes() - initial_bytes;
    assert!(written_bytes < stored_bytes / 3, "written_bytes={written_bytes} stored_bytes={stored_bytes}");
    assert_eq!(driver.read_keyspace(KEYSPACE.0).unwrap().len(), GROUPS.len() * 1310);
}

#[test]
fn checkpoint_of_a_few_overwrites_reads_no_replaced_row_with_a_small_budget() {
    let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
    let mut driver = Driver::open(get_options(&disk, 8 << 20));
    let mut put_rows = |driver: &mut Driver, row_step: usize, value_bytes: usize| {
        for row in (0..2000).step_by(row_step) {
            let value = generate_bytes(&mut random, value_bytes);
            driver.apply_batch(|batch| batch.put(KEYSPACE, &encode_key(1, row), &value));
        }
        driver.write_checkpoint();
    };
    put_rows(&mut driver, 1, VALUE_BYTES);
    let initial_count = disk.get_read_count();
    put_rows(&mut driver, 50, 50);
    let read_count = disk.get_read_count() - initial_count;
    assert!(read_count < 10, "read_count={read_count}");
    let estimate = driver.engine.get_snapshot(SHARD, KEYSPACE).estimate_size_bytes(ReadMode::Blocking).unwrap();
    assert!((1_980_000..2_040_000).contains(&estimate), "estimate={estimate}");
}
