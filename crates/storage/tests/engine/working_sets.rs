//! Working sets, through the engine: they outlive checkpoints, and never change what a snapshot reads.

mod eviction;

use crate::driver::{Driver, SHARD, get_options, read_rows};
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use imbl::OrdMap;
use rand::prelude::*;
use std::sync::{Arc, mpsc};

type Rows = OrdMap<Bytes, Bytes>;

const KEYSPACE_COUNT: usize = 12;

#[test]
fn serve_repeated_reads_from_memory_after_writes_and_checkpoints() {
    let (disk, keyspace) = (MemoryFileSystem::new(0), KeyspaceId(1));
    let mut driver = Driver::open(get_options(&disk, 1 << 30));
    driver.apply_batch(|batch| (0..100).for_each(|row| batch.put(keyspace, &[1, row], &[row; 1000])));
    driver.write_checkpoint();
    disk.set_cache_miss_probability(1.0);
    let newest_rows = ScanRange { start: &[1], end: &[2], is_reverse: true, limit: 3 };
    let snapshot = driver.engine.get_snapshot(SHARD, keyspace);
    assert_eq!(read_rows(&*snapshot, newest_rows, ReadMode::NonBlocking), Err(ReadError::Pending));
    read_rows(&*snapshot, newest_rows, ReadMode::Blocking).unwrap();
    for row in 100..110 {
        driver.apply_batch(|batch| batch.put(keyspace, &[1, row], &[row; 1000]));
        driver.write_checkpoint();
        let snapshot = driver.engine.get_snapshot(SHARD, keyspace);
        let rows = read_rows(&*snapshot, newest_rows, ReadMode::NonBlocking).unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|(_, value)| value[0])), [row, row - 1, row - 2]);
        assert_eq!(snapshot.get(&[1, row + 1], ReadMode::NonBlocking), Ok(None));
    }
}

fn generate_key(random: &mut SmallRng) -> Bytes {
    vec![random.random_range(0..3), random.random_range(0..24)].into()
}

/// The first four bytes of a value identify its write.
fn build_excerpt(_: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    Some([b"excerpt", &value[..4]].concat())
}

fn check_excerpt(snapshot: &dyn Snapshot, rows: &Rows, key: &[u8], accepts_excerpt: bool) {
    let request = ExcerptRequest { build: build_excerpt, is_sufficient: &|_| accepts_excerpt };
    let (actual, expected) = (snapshot.get_excerpt(key, request, ReadMode::Blocking).unwrap(), rows.get(key));
    if actual.as_ref() != expected {
        let excerpt = expected.filter(|_| accepts_excerpt).and_then(|value| build_excerpt(key, value));
        assert!(excerpt.is_some() && actual.as_deref() == excerpt.as_deref(), "key={key:?} actual={actual:?}");
    }
}

fn check_random_reads(snapshot: &dyn Snapshot, rows: &Rows, random: &mut SmallRng) {
    for _ in 0..3 {
        check_excerpt(snapshot, rows, &generate_key(random), random.random_bool(0.8));
        let (start, end) = (generate_key(random), generate_key(random));
        assert_eq!(snapshot.get(&start, ReadMode::Blocking).unwrap().as_ref(), rows.get(&start));
        assert_eq!(snapshot.get(&end, ReadMode::Blocking).unwrap().as_ref(), rows.get(&end));
        let range =
            ScanRange { start: &start, end: &end, is_reverse: random.random(), limit: random.random_range(1..9) };
        let mut expected = Vec::from_iter(rows.clone().into_iter().filter(|(key, _)| (&start..&end).contains(&key)));
        if range.is_reverse {
            expected.reverse();
        }
        expected.truncate(range.limit);
        assert_eq!(read_rows(snapshot, range, ReadMode::Blocking).unwrap(), expected, "{range:?}");
    }
}

/// The readers contend for the locks of the sets and of the changes' indexes, as job threads do.
#[test]
#[allow(clippy::disallowed_methods)]
fn old_snapshots_on_other_threads_read_their_own_version() {
    for (seed, budget_bytes) in [(0, 256 << 10), (1, 2 << 20), (2, 1 << 30)] {
        let mut driver = Driver::open(get_options(&MemoryFileSystem::new(seed), budget_bytes));
        let (mut random, mut models) = (SmallRng::seed_from_u64(seed), vec![Rows::new(); KEYSPACE_COUNT]);
        std::thread::scope(|scope| {
            let senders = [1, 2].map(|reader_index| {
                let (sender, receiver) = mpsc::sync_channel::<(Arc<dyn Snapshot>, Rows)>(4 * reader_index);
                let mut random = SmallRng::seed_from_u64(seed + 100 * reader_index as u64);
                scope.spawn(move || {
                    receiver.iter().for_each(|(snapshot, rows)| check_random_reads(&*snapshot, &rows, &mut random))
                });
                sender
            });
            for step in 0..4000_u32 {
                let index = random.random_range(0..KEYSPACE_COUNT).min(random.random_range(0..KEYSPACE_COUNT));
                let (keyspace, rows) = (KeyspaceId(index as u64), &mut models[index]);
                let snapshot = driver.engine.get_snapshot(SHARD, keyspace);
                check_random_reads(&*snapshot, rows, &mut random);
                senders.iter().for_each(|sender| sender.send((snapshot.clone(), rows.clone())).unwrap());
                driver.apply_batch(|batch| {
                    for _ in 0..random.random_range(1..4) {
                        let key = generate_key(&mut random);
                        if random.random_bool(0.3) {
                            batch.delete(keyspace, &key);
                            rows.remove(&key);
                        } else {
                            let value = step.to_le_bytes().repeat(*[1, 1, 20, 300].choose(&mut random).unwrap());
                            batch.put(keyspace, &key, &value);
                            rows.insert(key, value.into());
                        }
                    }
                });
                if random.random_ratio(1, 100) {
                    driver.write_checkpoint();
                }
            }
        });
    }
}

#[test]
fn list_the_most_used_keyspace_first() {
    let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), 1 << 30));
    for (keyspace, snapshot_count) in [(1, 4), (2, 31), (3, 1), (4, 64), (5, 300)] {
        (0..snapshot_count).for_each(|_| drop(driver.engine.get_snapshot(SHARD, KeyspaceId(keyspace))));
    }
    assert_eq!(driver.engine.list_used_keyspaces(SHARD), [5, 4, 2, 1, 3].map(KeyspaceId));
}

#[test]
fn follower_serves_the_leaders_reads_from_memory_after_loading_its_hints() {
    let keyspace = KeyspaceId(1);
    let [(mut leader, _), (mut follower, follower_disk)] = [0, 1].map(|seed| {
        let disk = MemoryFileSystem::new(seed);
        let mut driver = Driver::open(get_options(&disk, 1 << 30));
        driver.apply_batch(|batch| (0..100).for_each(|row| batch.put(keyspace, &[1, 2 * row], &[row; 1000])));
        driver.write_checkpoint();
        (driver, disk)
    });
    let read_rows_in_use = |driver: &mut Driver, mode| {
        let snapshot = driver.engine.get_snapshot(SHARD, keyspace);
        let request = ExcerptRequest { build: build_excerpt, is_sufficient: &|_| true };
        let range = ScanRange { start: &[1], end: &[2], is_reverse: true, limit: 3 };
        let excerpt = snapshot.get_excerpt(&[1, 40], request, mode);
        (snapshot.get(&[1, 10], mode), snapshot.get(&[1, 101], mode), excerpt, read_rows(&*snapshot, range, mode))
    };
    drop(read_rows_in_use(&mut leader, ReadMode::Blocking));
    let hints = leader.engine.describe_working_sets(SHARD, &[keyspace]);
    follower.engine.prepare_working_sets(SHARD, &hints, build_excerpt)().unwrap();

    // These rows cause a merge, after which the block cache has none of the keyspace's blocks.
    for driver in [&mut leader, &mut follower] {
        driver.apply_batch(|batch| (0..255).for_each(|row| batch.put(keyspace, &[0, row], &[row; 1000])));
        driver.write_checkpoint();
    }
    follower_disk.set_cache_miss_probability(1.0);
    let expected = read_rows_in_use(&mut leader, ReadMode::Blocking);
    assert_eq!(read_rows_in_use(&mut follower, ReadMode::NonBlocking), expected);
    let unused_row = follower.engine.get_snapshot(SHARD, keyspace).get(&[1, 12], ReadMode::NonBlocking);
    assert_eq!(unused_row, Err(ReadError::Pending));
}

#[test]
fn hints_that_load_after_later_writes_change_no_read() {
    for (seed, budget_bytes) in [(0, 256 << 10), (1, 1 << 30)] {
        let (random, keyspace, mut rows) = (&mut SmallRng::seed_from_u64(seed), KeyspaceId(1), Rows::new());
        let options = [0, 1].map(|_| get_options(&MemoryFileSystem::new(seed), budget_bytes));
        let [mut leader, mut follower] = options.clone().map(Driver::open);
        for _ in 0..200 {
            check_random_reads(&*leader.engine.get_snapshot(SHARD, keyspace), &rows, random);
            if random.random_bool(0.7) {
                follower.write_checkpoint();
                follower.restart_engine(options[1].clone());
            }
            let hints = leader.engine.describe_working_sets(SHARD, &[keyspace]);
            let load = follower.engine.prepare_working_sets(SHARD, &hints, build_excerpt);
            for _ in 0..random.random_range(0..6) {
                let (key, length) = (generate_key(random), *[0, 1, 20, 300].choose(random).unwrap());
                let value = Bytes::from(random.random::<[u8; 4]>().repeat(length));
                for driver in [&mut leader, &mut follower] {
                    driver.apply_batch(|batch| match length {
                        0 => batch.delete(keyspace, &key),
                        _ => batch.put(keyspace, &key, &value),
                    });
                }
                rows = if length == 0 { rows.without(&key) } else { rows.update(key, value) };
            }
            load().unwrap();
            (0..10).for_each(|_| check_random_reads(&*follower.engine.get_snapshot(SHARD, keyspace), &rows, random));
        }
    }
}
