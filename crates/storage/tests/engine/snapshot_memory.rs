//! The memory of snapshots and their scans, before and after a checkpoint has stored the changes that they read.

use crate::driver::{ALL_ROWS, Driver, SHARD, copy_borrowed_rows, generate_bytes, get_options};
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_fuzz::allocations::{CountingAllocator, measure_allocations};
use hearthdb_storage::*;
use rand::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const KEYSPACE: KeyspaceId = KeyspaceId(1);

type Rows = BTreeMap<Bytes, Bytes>;

#[derive(Clone, Copy, Debug)]
enum CommitKind {
    Appended,
    Multipart,
    Ingested,
}

fn open_driver(budget_bytes: usize) -> (Driver, SmallRng) {
    (Driver::open(get_options(&MemoryFileSystem::new(0), budget_bytes)), SmallRng::seed_from_u64(0))
}

fn generate_rows(random: &mut SmallRng, keys: impl IntoIterator<Item = u32>, value_bytes: usize) -> Rows {
    keys.into_iter()
        .map(|key| (key.to_be_bytes().to_vec().into(), generate_bytes(random, value_bytes).into()))
        .collect()
}

fn commit_rows(driver: &mut Driver, keyspace: KeyspaceId, kind: CommitKind, rows: &Rows) {
    let rows = rows.iter().map(|(key, value)| (&key[..], &value[..]));
    driver.apply_batch(|batch| match kind {
        CommitKind::Appended => rows.for_each(|(key, value)| batch.put(keyspace, key, value)),
        CommitKind::Multipart => {
            let parts = encode_commit_parts(rows.map(|(key, value)| (key, Some(value))));
            parts.iter().enumerate().for_each(|(index, part)| batch.append_part(keyspace, 1, index, part));
            batch.commit_parts(keyspace, parts.len());
        }
        CommitKind::Ingested => encode_row_chunks(rows).iter().for_each(|chunk| batch.ingest_chunk(keyspace, chunk)),
    });
}

/// Bypasses the working set.
fn read_all_rows(snapshot: &dyn Snapshot) -> Result<Rows, ReadError> {
    copy_borrowed_rows(snapshot, ALL_ROWS, ReadMode::Blocking).map(Rows::from_iter)
}

fn measure_freed_bytes<T>(value: T) -> isize {
    -measure_allocations(|| drop(value)).live_bytes
}

#[test]
fn share_one_index_in_any_order_of_reads() {
    for is_reversed in [false, true] {
        let (mut driver, mut random) = open_driver(1 << 30);
        let mut snapshots = Vec::from_iter((0..200).map(|_| {
            let keys = Vec::from_iter((0..200).map(|_| random.random()));
            commit_rows(&mut driver, KEYSPACE, CommitKind::Appended, &generate_rows(&mut random, keys, 100));
            driver.engine.get_snapshot(SHARD, KEYSPACE)
        }));
        if is_reversed {
            snapshots.reverse();
        }
        let range = ScanRange { limit: 1, ..ALL_ROWS };
        let read_row = |snapshot: &Arc<dyn Snapshot>| snapshot.visit_rows(range, ReadMode::Blocking, &mut |_, _| {});
        let peak_bytes = measure_allocations(|| snapshots.iter().try_for_each(read_row).unwrap()).peak_bytes;
        assert!(peak_bytes < 200 * 200 * 400, "is_reversed={is_reversed} peak_bytes={peak_bytes}");
    }
}

#[test]
fn retain_only_the_rows_that_remaining_snapshots_see() {
    use CommitKind::{Appended, Multipart};
    for kinds in [[Appended, Appended], [Multipart, Multipart], [Appended, Multipart], [Multipart, Appended]] {
        let (mut driver, mut random) = open_driver(1 << 30);
        let (mut old_snapshots, mut short_snapshots) = (Vec::new(), Vec::new());
        for commit_index in 1..=60 {
            let rows = generate_rows(&mut random, 0..4, 50_000);
            commit_rows(&mut driver, KEYSPACE, kinds[commit_index % 2], &rows);
            let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
            if commit_index % 15 == 0 { &mut old_snapshots } else { &mut short_snapshots }.push((snapshot, rows));
        }
        driver.write_checkpoint();
        assert!(short_snapshots.into_iter().all(|(snapshot, rows)| read_all_rows(&*snapshot) == Ok(rows)));
        driver.advance_time(1);
        assert!(old_snapshots.iter().all(|(snapshot, rows)| read_all_rows(&**snapshot).as_ref() == Ok(rows)));
        let (snapshots, _rows): (Vec<_>, Vec<_>) = old_snapshots.into_iter().unzip();
        let freed_bytes = measure_freed_bytes(snapshots);
        assert!(freed_bytes < 4 * 2 * 220_000, "kinds={kinds:?} freed_bytes={freed_bytes}");
    }
}

/// The limit is 64 MiB.
#[test]
fn revoke_the_oldest_snapshots_of_the_keyspace_that_retains_the_most() {
    for kind in [CommitKind::Appended, CommitKind::Multipart, CommitKind::Ingested] {
        let (mut driver, mut random) = open_driver(256 << 20);
        let small_rows = generate_rows(&mut random, 0..10, 1000);
        commit_rows(&mut driver, KeyspaceId(2), kind, &small_rows);
        let small_snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(2));
        let snapshots = Vec::from_iter((0..6).map(|round| {
            commit_rows(
                &mut driver,
                KEYSPACE,
                kind,
                &generate_rows(&mut random, round * 150..(round + 1) * 150, 100_000),
            );
            let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
            driver.write_checkpoint();
            snapshot
        }));
        for (round, snapshot) in snapshots.iter().enumerate() {
            assert_eq!(snapshot.is_revoked(), round < 2, "kind={kind:?} round={round}");
            match read_all_rows(&**snapshot) {
                Ok(rows) => assert_eq!((rows.len(), snapshot.is_revoked()), ((round + 1) * 150, false)),
                Err(error) => assert!(matches!(error, ReadError::Unavailable(_)) && snapshot.is_revoked(), "{error}"),
            }
        }
        assert_eq!((read_all_rows(&*small_snapshot), driver.count_corruption_events()), (Ok(small_rows), 0));
        let freed_bytes = measure_freed_bytes(snapshots);
        assert!(freed_bytes < 64 << 20, "kind={kind:?} freed_bytes={freed_bytes}");
    }
}

/// The limit is 64 MiB, and the first snapshot is the largest.
#[test]
fn revoke_snapshots_with_priority_last() {
    for kind in [CommitKind::Appended, CommitKind::Multipart, CommitKind::Ingested] {
        let (mut driver, mut random) = open_driver(256 << 20);
        let mut snapshots = Vec::new();
        for (keyspace, row_count, has_priority, expected_keyspaces) in [
            (1, 150, true, &[][..]),
            (2, 140, false, &[]),
            (3, 130, false, &[]),
            (4, 120, false, &[]),
            (5, 110, false, &[]),
            (6, 100, true, &[2]),
            (7, 145, true, &[2, 3]),
            (8, 144, true, &[2, 3, 4]),
            (9, 143, true, &[1, 2, 3, 4, 5]),
        ] {
            commit_rows(&mut driver, KeyspaceId(keyspace), kind, &generate_rows(&mut random, 0..row_count, 100_000));
            let snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(keyspace));
            if has_priority {
                snapshot.raise_priority();
            }
            snapshots.push(snapshot);
            driver.write_checkpoint();
            let revoked_keyspaces =
                Vec::from_iter((1..=keyspace).filter(|id| snapshots[*id as usize - 1].is_revoked()));
            assert_eq!(revoked_keyspaces, expected_keyspaces, "kind={kind:?}");
        }
    }
}

#[test]
fn bound_the_memory_of_each_batch_of_a_scan() {
    let (mut driver, mut random) = open_driver(8 << 20);
    let mut expected = generate_rows(&mut random, (0..40).chain(100..140), 10);
    expected.extend(generate_rows(&mut random, 40..70, 600_000));
    commit_rows(&mut driver, KEYSPACE, CommitKind::Appended, &expected);
    driver.write_checkpoint();
    // Later passes find what the earlier ones have added to the working set.
    for (is_reverse, max_bytes) in [(false, 1), (true, 1), (false, SCAN_BATCH_BYTES), (true, SCAN_BATCH_BYTES)] {
        let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
        let (mut start, mut end, mut keys, mut is_complete) = (Vec::new(), vec![0xff], Vec::new(), false);
        while !is_complete {
            let (range, mut rows) = (ScanRange { start: &start, end: &end, is_reverse, limit: 1024 }, Vec::new());
            let scan_batch =
                || is_complete = snapshot.scan_batch(range, max_bytes, ReadMode::Blocking, &mut rows).unwrap();
            let peak_bytes = measure_allocations(scan_batch).peak_bytes;
            assert!(peak_bytes < 3 << 20 && (is_complete || !rows.is_empty()), "peak_bytes={peak_bytes}");
            match rows.last() {
                Some((key, _)) if is_reverse => end = key.to_vec(),
                Some((key, _)) => start = [key, &[0][..]].concat(),
                None => {}
            }
            keys.extend(rows.into_iter().map(|(key, _)| key));
        }
        keys.sort();
        assert!(keys.iter().eq(expected.keys()), "is_reverse={is_reverse} max_bytes={max_bytes}");
    }
}

#[test]
fn many_snapshots_of_one_keyspace_match_the_model() {
    for seed in 0..20 {
        let (mut driver, mut random) = (open_driver(1 << 30).0, SmallRng::seed_from_u64(seed));
        let (mut rows, mut snapshots) = (Rows::new(), Vec::<(Arc<dyn Snapshot>, Rows)>::new());
        let key_count = *[3, 100, 3000].choose(&mut random).unwrap();
        for _ in 0..1000 {
            let keys = Vec::from_iter((0..random.random_range(2..20)).map(|_| random.random_range(0..key_count)));
            let new_rows = generate_rows(&mut random, keys, 8);
            match random.random_range(0..200) {
                0 => driver.write_checkpoint(),
                1..5 => driver.advance_time(1),
                5..20 => {
                    driver.apply_batch(|batch| new_rows.keys().for_each(|key| batch.delete(KEYSPACE, key)));
                    rows.retain(|key, _| !new_rows.contains_key(key));
                }
                number @ 20..80 => {
                    let kind = if number < 22 { CommitKind::Multipart } else { CommitKind::Appended };
                    commit_rows(&mut driver, KEYSPACE, kind, &new_rows);
                    rows.extend(new_rows);
                }
                80..120 => snapshots.push((driver.engine.get_snapshot(SHARD, KEYSPACE), rows.clone())),
                _ if snapshots.is_empty() => {}
                120..150 => drop(snapshots.swap_remove(random.random_range(0..snapshots.len()))),
                _ => {
                    let (snapshot, expected) = snapshots.choose(&mut random).unwrap();
                    let (start, end) = (new_rows.keys().next().unwrap(), new_rows.keys().next_back().unwrap());
                    let range = ScanRange { start, end, is_reverse: random.random(), limit: usize::MAX };
                    let mut actual = copy_borrowed_rows(&**snapshot, range, ReadMode::Blocking).unwrap();
                    if range.is_reverse {
                        actual.reverse();
                    }
                    let expected_rows = expected.range::<Bytes, _>(start..end);
                    assert!(actual.iter().map(|(key, value)| (key, value)).eq(expected_rows), "seed={seed}");
                    assert_eq!(snapshot.get(end, ReadMode::Blocking).unwrap().as_ref(), expected.get(end));
                }
            }
        }
    }
}
