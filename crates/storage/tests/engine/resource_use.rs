//! Bounds on the memory, disk space and files of the engine.

use crate::driver::{ALL_ROWS, Driver, SHARD, generate_bytes, get_options, get_shard, read_rows};
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use rand::prelude::*;
use std::time::Duration;

fn open_driver() -> (MemoryFileSystem, Driver, SmallRng) {
    let disk = MemoryFileSystem::new(0);
    let driver = Driver::open(get_options(&disk, 1 << 20));
    (disk, driver, SmallRng::seed_from_u64(0))
}

#[test]
fn overwrites_keep_disk_use_and_the_size_estimate_bounded() {
    let (disk, mut driver, mut random) = open_driver();
    let (row_count, live_bytes) = (5000u64, 5000 * 200);
    for write_index in 0..10 * row_count {
        let row = if write_index < row_count { write_index } else { random.random_range(0..row_count) };
        driver.apply_batch(|batch| batch.put(KeyspaceId(1), &row.to_be_bytes(), &generate_bytes(&mut random, 192)));
        assert!(disk.get_used_bytes() < 3 * live_bytes, "used_bytes={}", disk.get_used_bytes());
    }
    driver.write_checkpoint();
    let estimate = driver.engine.get_snapshot(SHARD, KeyspaceId(1)).estimate_size_bytes(ReadMode::Blocking).unwrap();
    assert!(estimate.abs_diff(live_bytes) < live_bytes / 10, "estimate={estimate}");

    driver.apply_batch(|batch| (10..row_count).for_each(|row| batch.delete(KeyspaceId(1), &row.to_be_bytes())));
    driver.advance_time(32);
    assert_eq!(driver.read_keyspace(1).unwrap().len(), 10);
    assert!(disk.get_used_bytes() < live_bytes / 10, "used_bytes={}", disk.get_used_bytes());
}

#[test]
fn small_keyspaces_share_files_and_drops_free_them() {
    let (disk, mut driver, mut random) = open_driver();
    for keyspace in 0..2000 {
        driver.apply_batch(|batch| batch.put(KeyspaceId(keyspace), b"key", &generate_bytes(&mut random, 1000)));
        driver.write_checkpoint();
    }
    let (file_count, used_bytes) = (disk.list_files().len(), disk.get_used_bytes());
    assert!(file_count < 150 && used_bytes < 3_000_000, "file_count={file_count} used_bytes={used_bytes}");

    let snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(1));
    driver.apply_batch(|batch| (0..2000).filter(|id| id % 10 > 0).for_each(|id| batch.drop_keyspace(KeyspaceId(id))));
    driver.write_checkpoint();
    assert_eq!(read_rows(&*snapshot, ALL_ROWS, ReadMode::Blocking).unwrap().len(), 1);
    driver.advance_time(1);
    assert!(disk.get_used_bytes() < used_bytes / 3, "used_bytes={}", disk.get_used_bytes());

    drop(snapshot);
    driver.engine.remove_shard(SHARD);
    driver.advance_time(1);
    assert_eq!((driver.events.last(), disk.list_files()), (Some(&EngineEvent::Removed { shard: SHARD }), Vec::new()));
}

#[test]
fn pressure_rises_while_jobs_do_not_run() {
    let (_, mut driver, _) = open_driver();
    let mut pressures = Vec::new();
    for row in 0..600u64 {
        let mut batch = WriteBatch::default();
        batch.put(KeyspaceId(1), &row.to_be_bytes(), &[0; 1000]);
        driver.engine.apply(SHARD, row, &batch.into_bytes()).unwrap();
        pressures.push(driver.engine.get_pressure());
    }
    driver.run_jobs();
    pressures.push(driver.engine.get_pressure());
    pressures.dedup();
    assert_eq!(pressures, [Pressure::None, Pressure::Elevated, Pressure::Overloaded, Pressure::None]);
}

#[test]
fn reading_many_unwritten_rows_of_one_keyspace_raises_no_pressure() {
    let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), 256 << 20));
    let mut row_count = 0u64;
    while driver.engine.get_pressure() == Pressure::None {
        row_count += 1;
        let mut batch = WriteBatch::default();
        batch.put(KeyspaceId(1), &row_count.to_be_bytes(), &[0; 2000]);
        driver.engine.apply(SHARD, row_count, &batch.into_bytes()).unwrap();
    }
    let snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(1));
    assert!(snapshot.get(&1u64.to_be_bytes(), ReadMode::Blocking).unwrap().is_some());
    // The next batch collects the size of the index.
    let initial_bytes = driver.engine.get_unwritten_bytes();
    driver.engine.apply(SHARD, row_count + 1, &WriteBatch::default().into_bytes()).unwrap();
    let added_bytes = driver.engine.get_unwritten_bytes() - initial_bytes;
    assert!((8 << 20..10 << 20).contains(&added_bytes), "added_bytes={added_bytes}");
    assert_eq!(driver.engine.get_pressure(), Pressure::Elevated);
}

#[test]
fn reserve_no_disk_space_for_the_index_of_unwritten_changes() {
    let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), 1 << 30));
    driver.engine.apply(SHARD, 1, &WriteBatch::default().into_bytes()).unwrap();
    let initial_bytes = driver.engine.get_spare_disk_bytes();
    for log_index in 2..322u64 {
        let mut batch = WriteBatch::default();
        batch.put(KeyspaceId(1), &log_index.to_be_bytes(), &vec![0; 100 << 10]);
        driver.engine.apply(SHARD, log_index, &batch.into_bytes()).unwrap();
    }
    let snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(1));
    assert!(snapshot.get(&2u64.to_be_bytes(), ReadMode::Blocking).unwrap().is_some());
    driver.engine.apply(SHARD, 322, &WriteBatch::default().into_bytes()).unwrap();
    let reserved_bytes = initial_bytes - driver.engine.get_spare_disk_bytes();
    assert!((31 << 20..36 << 20).contains(&reserved_bytes), "reserved_bytes={reserved_bytes}");
    assert!(driver.engine.get_unwritten_bytes() > 62 << 20);
}

#[test]
fn non_blocking_scan_fails_instead_of_skipping_many_tombstones() {
    let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), 1 << 30));
    driver.apply_batch(|batch| batch.put(KeyspaceId(1), b"last key", &[0; 200_000]));
    driver.write_checkpoint();
    driver.apply_batch(|batch| (0..5000u64).for_each(|row| batch.delete(KeyspaceId(1), &row.to_be_bytes())));
    for _ in ["in memory", "on disk"] {
        let snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(1));
        let count_rows = |mode| read_rows(&*snapshot, ALL_ROWS, mode).map(|rows| rows.len());
        assert_eq!(
            (count_rows(ReadMode::Blocking), count_rows(ReadMode::NonBlocking)),
            (Ok(1), Err(ReadError::WouldBlock))
        );
        driver.write_checkpoint();
    }
}

/// In each round a small keyspace changes beside 100 kB of another one, and keeps a snapshot unless that is revoked.
#[test]
fn revoke_the_oldest_snapshots_that_retain_too_much_disk_space() {
    const ROUND_COUNT: u8 = 60;
    for (max_snapshot_disk_bytes, capacity_bytes) in [(1 << 20, 1 << 40), (1 << 40, 3 << 20)] {
        let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
        disk.set_capacity_bytes(capacity_bytes);
        let mut options = get_options(&disk, 128 << 20);
        options.settings.max_snapshot_disk_bytes = max_snapshot_disk_bytes;
        let mut driver = Driver::open(options);
        // Its segment never becomes obsolete, so its snapshot retains nothing although it is the oldest.
        driver.apply_batch(|batch| batch.put(KeyspaceId(3), b"key", &generate_bytes(&mut random, 600_000)));
        driver.write_checkpoint();
        let (idle_snapshot, mut snapshots) = (driver.engine.get_snapshot(SHARD, KeyspaceId(3)), Vec::new());
        assert!(idle_snapshot.get(b"key", ReadMode::Blocking).unwrap().is_some());
        for round in 0..ROUND_COUNT {
            driver.apply_batch(|batch| {
                batch.put(KeyspaceId(1), b"key", &[round]);
                batch.put(KeyspaceId(2), b"key", &generate_bytes(&mut random, 100_000));
            });
            driver.write_checkpoint();
            snapshots.push((round, driver.engine.get_snapshot(SHARD, KeyspaceId(1))));
            for (round, snapshot) in &snapshots {
                assert_eq!(snapshot.get(b"key", ReadMode::Blocking).unwrap().unwrap(), [*round][..]);
            }
            snapshots.retain(|(_, snapshot)| !snapshot.is_revoked());
            assert_eq!(driver.engine.get_pressure(), Pressure::None, "round={round}");
            assert!(disk.get_used_bytes() < 5 << 19, "round={round} used_bytes={}", disk.get_used_bytes());
        }
        let rounds = Vec::from_iter(snapshots.iter().map(|(round, _)| *round));
        assert!(rounds.len() >= 8 && !idle_snapshot.is_revoked(), "{rounds:?}");
        assert_eq!(rounds, Vec::from_iter(rounds[0]..ROUND_COUNT));
    }
}

#[test]
fn small_changes_to_many_keyspaces_are_rewritten_rarely_and_end_up_compressed() {
    let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
    let mut driver = Driver::open(get_options(&disk, 128 << 20));
    let (keyspace_count, round_count, value_bytes) = (400, 40u64, 1500);
    for round in 0..round_count {
        for keyspace in (0..keyspace_count).map(KeyspaceId) {
            let value = generate_bytes(&mut random, value_bytes as usize / 3).repeat(3);
            driver.apply_batch(|batch| batch.put(keyspace, &round.to_be_bytes(), &value));
        }
        driver.write_checkpoint();
    }
    let (applied_bytes, written_bytes) = (keyspace_count * round_count * value_bytes, disk.get_written_bytes());
    assert!(written_bytes < 4 * applied_bytes, "written_bytes={written_bytes} applied_bytes={applied_bytes}");
    assert!(disk.get_used_bytes() < applied_bytes * 3 / 4, "used_bytes={}", disk.get_used_bytes());
    assert!((0..keyspace_count).all(|keyspace| driver.read_keyspace(keyspace).unwrap().len() as u64 == round_count));
}

#[test]
fn non_blocking_read_fails_until_a_job_has_indexed_many_rows() {
    let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), 1 << 30));
    driver.apply_batch(|batch| (0..10_000u64).for_each(|row| batch.put(KeyspaceId(1), &row.to_be_bytes(), b"old")));
    let old_snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(1));
    assert_eq!(old_snapshot.get(&[0; 8], ReadMode::NonBlocking), Err(ReadError::WouldBlock));
    driver.apply_batch(|batch| batch.put(KeyspaceId(1), &[0; 8], b"new"));
    let new_snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(1));
    assert_eq!(old_snapshot.get(&[0; 8], ReadMode::Blocking), Ok(Some("old".into())));
    let rows = read_rows(&*new_snapshot, ALL_ROWS, ReadMode::NonBlocking).unwrap();
    assert_eq!((rows.len(), &rows[0].1[..]), (10_000, &b"new"[..]));
}

#[test]
fn drop_frees_a_segment_that_a_small_keyspace_shares() {
    let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
    let mut driver = Driver::open(get_options(&disk, 1 << 30));
    driver.apply_batch(|batch| {
        batch.put(KeyspaceId(1), b"key", b"value");
        batch.put(KeyspaceId(2), b"key", &generate_bytes(&mut random, 1 << 20));
    });
    driver.write_checkpoint();
    driver.apply_batch(|batch| batch.drop_keyspace(KeyspaceId(2)));
    driver.write_checkpoint();
    let size_bytes = driver.engine.get_shard_size_bytes(SHARD);
    assert!(size_bytes < 5000, "size_bytes={size_bytes}");
    assert_eq!(driver.read_keyspace(1).unwrap().len(), 1);
}

#[test]
fn caches_shrink_while_the_process_exceeds_the_budget() {
    let options = get_options(&MemoryFileSystem::new(0), 144 << 20);
    let (meter, mut driver) = (options.settings.heap_meter.clone(), Driver::open(options));
    // Only a cache can return a value of this size without blocking.
    let (value, keyspaces) = (vec![7; 600 << 10], || (0..32).map(KeyspaceId));
    keyspaces().for_each(|keyspace| driver.apply_batch(|batch| batch.put(keyspace, b"key", &value)));
    driver.write_checkpoint();
    let mut count_readable = |mode| {
        keyspaces().filter(|keyspace| driver.engine.get_snapshot(SHARD, *keyspace).get(b"key", mode).is_ok()).count()
    };
    for (allocated_bytes, has_headroom) in [(1 << 20, true), (1 << 30, false), (2 << 20, true)] {
        meter.set_allocated_bytes(allocated_bytes);
        assert_eq!(count_readable(ReadMode::Blocking), 32);
        let cached_count = count_readable(ReadMode::NonBlocking);
        assert_eq!(cached_count == 32, has_headroom, "cached_count={cached_count}");
    }
}

#[test]
fn shards_and_replicas_write_checkpoints_at_different_times() {
    const SHARD_COUNT: u32 = 6;
    let mut batch = WriteBatch::default();
    batch.put(KeyspaceId(1), b"key", &vec![0; 300 << 10]);
    let batch = batch.into_bytes();
    // The first budget leaves the age limit as the trigger, and the second the memory.
    for budget_bytes in [1 << 30, 100 << 20] {
        let [first, second] = [0, 1].map(|start_time_us| {
            let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), budget_bytes));
            driver.now = driver.now + Duration::from_micros(start_time_us);
            let mut checkpoint_seconds = Vec::new();
            for second in 1..=150 {
                for shard in (0..SHARD_COUNT).map(get_shard) {
                    driver.engine.create_shard(shard);
                    driver.engine.apply(shard, second, &batch).unwrap();
                }
                driver.advance_time(1);
                checkpoint_seconds.extend(driver.events.drain(..).map(|_| second).filter(|second| *second > 60));
            }
            assert!(checkpoint_seconds.array_windows().all(|[left, right]| left < right), "{checkpoint_seconds:?}");
            assert!(checkpoint_seconds.len() >= 3 * SHARD_COUNT as usize, "{checkpoint_seconds:?}");
            checkpoint_seconds
        });
        let shared_count = first.iter().filter(|time| second.contains(time)).count();
        assert!(shared_count < first.len() * 2 / 3, "{first:?} {second:?}");
    }
}

/// With the smaller budget, the block cache admits no block at all.
#[test]
fn retry_of_a_non_blocking_read_succeeds_whatever_the_cache_admits() {
    for budget_bytes in [64 << 10, 16 << 20] {
        let (mut driver, mut random) =
            (Driver::open(get_options(&MemoryFileSystem::new(0), budget_bytes)), SmallRng::seed_from_u64(0));
        let values = [(); 2].map(|()| generate_bytes(&mut random, 2 << 20));
        let snapshots = values.each_ref().map(|value| {
            driver.apply_batch(|batch| batch.put(KeyspaceId(1), b"key", value));
            driver.write_checkpoint();
            driver.engine.get_snapshot(SHARD, KeyspaceId(1))
        });
        let read_values =
            |mode| snapshots.iter().map(|snapshot| snapshot.get(b"key", mode)).collect::<Result<Vec<_>, _>>();
        let result = (0..8).find_map(|_| {
            read_values(ReadMode::NonBlocking).inspect_err(|_| drop(read_values(ReadMode::Blocking))).ok()
        });
        assert!(result == Some(values.map(|value| Some(value.into())).into()), "budget_bytes={budget_bytes}");
    }
}
