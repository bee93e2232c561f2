//! Dropped keyspaces and dead rows leave the files in time, and at little cost.

use crate::driver::{ALL_ROWS, Driver, SHARD, generate_bytes, get_options, read_rows};
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_storage::*;
use rand::prelude::*;

const DEADLINE_S: u64 = 300;
const PERIOD_S: u64 = 2000;
const KEYSPACE_COUNT: u64 = 20;
const ROW_COUNT: u64 = 100;
const ROW_BYTES: u64 = 500;
const SECRET: KeyspaceId = KeyspaceId(7);

/// Keyspaces that share their segments. `SECRET` also has one row whose key and value are markers.
struct Store {
    disk: MemoryFileSystem,
    options: EngineOptions,
    driver: Driver,
    random: SmallRng,
    /// It is the last key of its table, so the descriptor holds it too.
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Store {
    fn open() -> Self {
        let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
        let mut options = get_options(&disk, 16 << 20);
        (options.settings.purge_period_seconds, options.settings.scrub_bytes_per_second) = (PERIOD_S, 64 << 10);
        let (key, value) = ([&[0xfe], &generate_bytes(&mut random, 24)[..]].concat(), generate_bytes(&mut random, 24));
        let mut driver = Driver::open(options.clone());
        driver.apply_batch(|batch| {
            for (keyspace, row) in (0..KEYSPACE_COUNT).flat_map(|id| (0..ROW_COUNT).map(move |row| (id, row))) {
                batch.put(KeyspaceId(keyspace), &row.to_be_bytes(), &generate_bytes(&mut random, ROW_BYTES as usize));
            }
        });
        driver.write_checkpoint();
        let mut store = Self { disk, options, driver, random, key, value };
        store.driver.apply_batch(|batch| batch.put(SECRET, &store.key, &store.value));
        // Merges leave copies of the row in dead tables.
        (0..6).for_each(|round| store.insert_rows(ROW_COUNT + round));
        assert!(store.has_marker());
        store
    }

    fn insert_rows(&mut self, row: u64) {
        self.driver.apply_batch(|batch| {
            for keyspace in 0..KEYSPACE_COUNT {
                batch.put(KeyspaceId(keyspace), &row.to_be_bytes(), &generate_bytes(&mut self.random, 900));
            }
        });
        self.driver.write_checkpoint();
    }

    fn has_marker(&self) -> bool {
        [&self.key, &self.value].iter().any(|marker| !self.disk.find_files_containing(marker).is_empty())
    }

    fn restart_engine(&mut self) {
        self.disk.crash();
        self.driver.restart_engine(self.options.clone());
    }

    fn assert_erased(&mut self) {
        assert!(!self.has_marker());
        self.driver.advance_time(100);
        assert_eq!(self.driver.count_corruption_events(), 0);
        for keyspace in (0..KEYSPACE_COUNT).filter(|id| *id != SECRET.0) {
            assert!(self.driver.read_keyspace(keyspace).unwrap().len() as u64 > ROW_COUNT);
        }
    }
}

#[test]
fn drop_erases_a_keyspace_without_rewriting_its_neighbours() {
    for supports_holes in [true, false] {
        let mut store = Store::open();
        store.disk.set_supports_holes(supports_holes);
        let written_bytes = store.disk.get_written_bytes();
        store.driver.apply_batch(|batch| batch.drop_keyspace(SECRET));
        store.driver.advance_time(DEADLINE_S / 2);
        let added_bytes = store.disk.get_written_bytes() - written_bytes;
        assert!(added_bytes < KEYSPACE_COUNT * ROW_COUNT * ROW_BYTES / 5, "added_bytes={added_bytes}");
        store.assert_erased();
    }
}

#[test]
fn purge_erases_deleted_keys_and_overwritten_values_across_restarts() {
    let mut store = Store::open();
    store.driver.apply_batch(|batch| batch.put(SECRET, &store.key, b"another value"));
    store.driver.write_checkpoint();
    store.driver.apply_batch(|batch| {
        batch.delete(SECRET, &store.key);
        batch.purge_keyspace(SECRET);
    });
    store.driver.write_checkpoint();
    for _ in 0..DEADLINE_S / 20 {
        store.restart_engine();
        store.driver.advance_time(20);
    }
    store.assert_erased();
    assert_eq!(store.driver.read_keyspace(SECRET.0).unwrap().len() as u64, ROW_COUNT + 6);
}

#[test]
fn purge_completes_while_the_keyspace_is_written() {
    let mut store = Store::open();
    store.driver.apply_batch(|batch| {
        batch.delete(SECRET, &store.key);
        batch.purge_keyspace(SECRET);
    });
    (0..DEADLINE_S / 2).for_each(|second| store.insert_rows(second * 37 % 150));
    store.assert_erased();
}

#[test]
fn repeated_requests_neither_postpone_a_purge_nor_are_lost() {
    const LARGE_ROW_COUNT: u64 = 4000;
    set_thread_version(SUPPORTED_VERSIONS.max);
    let mut store = Store::open();
    let later_value = generate_bytes(&mut store.random, 24);
    store.driver.apply_batch(|batch| {
        (0..LARGE_ROW_COUNT)
            .for_each(|row| batch.put(SECRET, &row.to_be_bytes(), &generate_bytes(&mut store.random, 8000)));
        batch.put(SECRET, b"later", &later_value);
        batch.purge_keyspace(SECRET);
    });
    store.driver.advance_time(DEADLINE_S);
    for second in 0..40 {
        store.driver.write_batch_slowly(|batch| {
            for _ in 0..250 {
                let row = store.random.random_range(0..LARGE_ROW_COUNT);
                batch.put(SECRET, &row.to_be_bytes(), &generate_bytes(&mut store.random, 8000));
            }
            batch.delete(SECRET, &store.key);
            batch.purge_keyspace(SECRET);
        });
        if second > 0 && store.disk.find_files_containing(&store.value).is_empty() {
            break;
        }
    }
    assert_eq!(store.disk.find_files_containing(&store.value), [""; 0]);

    // The running purge does not serve this request, which only the memory records.
    store.driver.write_batch_slowly(|batch| {
        batch.delete(SECRET, b"later");
        batch.purge_keyspace(SECRET);
    });
    store.restart_engine();
    store.driver.advance_time(DEADLINE_S);
    assert_eq!(store.disk.find_files_containing(&later_value), [""; 0]);
    store.assert_erased();
}

#[test]
fn idle_keyspace_is_purged_within_the_period_and_only_once() {
    let mut store = Store::open();
    store.driver.apply_batch(|batch| batch.delete(SECRET, &store.key));
    let written_bytes = store.disk.get_written_bytes();
    store.driver.advance_time(PERIOD_S / 4);
    assert!(store.has_marker());
    for _ in 0..3 {
        store.restart_engine();
        store.driver.advance_time(PERIOD_S / 4);
    }
    // The other keyspaces have several runs, but no dead row.
    let added_bytes = store.disk.get_written_bytes() - written_bytes;
    assert!(added_bytes < KEYSPACE_COUNT * ROW_COUNT * ROW_BYTES / 4, "added_bytes={added_bytes}");
    store.assert_erased();

    let written_bytes = store.disk.get_written_bytes();
    store.driver.advance_time(2 * PERIOD_S);
    assert_eq!(store.disk.get_written_bytes(), written_bytes);
}

#[test]
fn backward_clock_step_does_not_postpone_the_purge() {
    for should_restart in [false, true] {
        let mut store = Store::open();
        store.driver.apply_batch(|batch| batch.delete(SECRET, &store.key));
        store.driver.advance_time(PERIOD_S / 4);
        store.driver.unix_time_ms -= PERIOD_S as i64 * 700;
        if should_restart {
            store.restart_engine();
        }
        store.driver.advance_time(PERIOD_S * 3 / 4);
        store.assert_erased();
    }
}

#[test]
fn open_snapshots_and_exports_stay_readable_and_do_not_prevent_erasure() {
    for should_export in [false, true] {
        let mut store = Store::open();
        let expected = [SECRET.0, 1].map(|keyspace| store.driver.read_keyspace(keyspace));
        // After this checkpoint, the snapshots start without their descriptors.
        store.driver.apply_batch(|batch| batch.put(KeyspaceId(2), b"key", b"value"));
        store.driver.write_checkpoint();
        let snapshots = [SECRET, KeyspaceId(1)].map(|keyspace| store.driver.engine.get_snapshot(SHARD, keyspace));
        let export = should_export.then(|| store.driver.engine.export_shard(SHARD));
        store.driver.apply_batch(|batch| batch.drop_keyspace(SECRET));
        store.driver.advance_time(DEADLINE_S);
        store.assert_erased();

        assert_eq!(snapshots.map(|snapshot| read_rows(&*snapshot, ALL_ROWS, ReadMode::Blocking)), expected);
        if let Some(export) = export {
            let mut target = Driver::open(get_options(&MemoryFileSystem::new(1), 16 << 20));
            target.import_shard(&*export);
            assert_eq!(target.read_keyspace(SECRET.0), expected[0]);
        }
    }
}

#[test]
fn snapshot_of_another_keyspace_causes_no_rewrite() {
    let mut store = Store::open();
    store.insert_rows(1000);
    let _snapshot = store.driver.engine.get_snapshot(SHARD, KeyspaceId(1));
    let written_bytes = store.disk.get_written_bytes();
    store.driver.apply_batch(|batch| batch.drop_keyspace(SECRET));
    store.driver.advance_time(DEADLINE_S);
    assert!(store.disk.get_written_bytes() - written_bytes < KEYSPACE_COUNT * ROW_COUNT * ROW_BYTES / 5);
    store.assert_erased();
}

#[test]
fn scrub_finds_corruption_beside_a_hole() {
    let mut store = Store::open();
    let [(_, erased_value), (_, live_value)] =
        [SECRET.0, SECRET.0 + 1].map(|keyspace| store.driver.read_keyspace(keyspace).unwrap().remove(0));
    let [path] = store.disk.find_files_containing(&erased_value[100..132]).try_into().unwrap();
    store.driver.apply_batch(|batch| batch.drop_keyspace(SECRET));
    store.driver.advance_time(DEADLINE_S);
    store.assert_erased();

    let (_, contents) = store.disk.read_files().into_iter().find(|(other_path, _)| *other_path == path).unwrap();
    let offset = contents.windows(32).position(|window| *window == live_value[100..132]).unwrap();
    store.disk.flip_bit(&path, offset as u64, 0);
    store.driver.advance_time(100);
    assert_eq!(store.driver.count_corruption_events(), 1);
}

#[test]
fn checkpointed_parts_of_a_multipart_commit_are_erased() {
    let mut store = Store::open();
    let parts = encode_commit_parts([(&store.key[..], Some(&store.value[..]))]);
    store.driver.apply_batch(|batch| batch.append_part(SECRET, 1, 0, &parts[0]));
    store.driver.write_checkpoint();
    store.driver.apply_batch(|batch| batch.drop_keyspace(SECRET));
    store.driver.advance_time(DEADLINE_S);
    store.assert_erased();
}

#[test]
fn erasure_and_removal_leave_hard_links_of_segments_unchanged() {
    // The first size leaves a segment worth punching, and the second one that is removed in several steps.
    for dropped_bytes in [1000, 10 << 20] {
        let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
        let mut driver = Driver::open(get_options(&disk, 1 << 30));
        let secret = generate_bytes(&mut random, dropped_bytes);
        driver.apply_batch(|batch| {
            batch.put(KeyspaceId(1), b"key", &generate_bytes(&mut random, 200 << 10));
            batch.put(SECRET, b"key", &secret);
        });
        driver.write_checkpoint();
        for (path, _) in disk.list_files() {
            disk.create_hard_link(&path, &format!("backup/{path}"));
        }
        let read_backup = || Vec::from_iter(disk.read_files().into_iter().filter(|file| file.0.starts_with("backup/")));
        let expected_files = read_backup();
        driver.apply_batch(|batch| batch.drop_keyspace(SECRET));
        driver.advance_time(DEADLINE_S);
        assert!(read_backup() == expected_files, "dropped_bytes={dropped_bytes}");
        let paths = disk.find_files_containing(&secret[..24]);
        assert!(!paths.is_empty() && paths.iter().all(|path| path.starts_with("backup/")), "paths={paths:?}");
        assert_eq!(driver.read_keyspace(1).unwrap().len(), 1);
    }
}
