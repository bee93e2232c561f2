//! Evicted working sets come back from their spill files, never stale, and leave those files in time.

use crate::driver::{ALL_ROWS, Driver, SHARD, generate_bytes, get_options, read_rows};
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use rand::prelude::*;
use std::collections::BTreeMap;

const KEYSPACE_COUNT: u64 = 250;
const BUDGET_BYTES: usize = 512 << 10;
/// The buffers of the spill files are then just large enough for all values of a keyspace.
const LARGE_BUDGET_BYTES: usize = 2200 << 10;
const DEADLINE_S: u64 = 300;

/// More keyspaces than the memory holds working sets, on a disk that every non-blocking read must wait for.
struct Store {
    disk: MemoryFileSystem,
    options: EngineOptions,
    driver: Driver,
    random: SmallRng,
    keyspaces: Vec<BTreeMap<Bytes, Bytes>>,
    /// Each value has one of them.
    value_lengths: &'static [usize],
}

impl Store {
    fn open(seed: u64) -> Self {
        Self::open_with_values(seed, BUDGET_BYTES, &[200])
    }

    /// Most keyspaces have enough large values for a record of their own.
    fn open_with_large_values(seed: u64) -> Self {
        let mut store = Self::open_with_values(seed, LARGE_BUDGET_BYTES, &[700, 1200, 1300]);
        (0..12 * KEYSPACE_COUNT).for_each(|index| store.write_row(index / 12, true));
        store.driver.write_checkpoint();
        store
    }

    fn open_with_values(seed: u64, budget_bytes: usize, value_lengths: &'static [usize]) -> Self {
        let (disk, random) = (MemoryFileSystem::new(seed), SmallRng::seed_from_u64(seed));
        disk.set_cache_miss_probability(1.0);
        let mut options = get_options(&disk, budget_bytes);
        options.settings.scrub_bytes_per_second = 0;
        let (driver, keyspaces) = (Driver::open(options.clone()), vec![BTreeMap::new(); KEYSPACE_COUNT as usize]);
        let mut store = Self { disk, options, driver, random, keyspaces, value_lengths };
        (0..3 * KEYSPACE_COUNT).for_each(|index| store.write_row(index / 3, true));
        store.driver.write_checkpoint();
        store
    }

    fn write_row(&mut self, keyspace: u64, is_put: bool) {
        let (id, rows) = (KeyspaceId(keyspace), &mut self.keyspaces[keyspace as usize]);
        let key = Bytes::from(vec![self.random.random_range(0..6)]);
        if is_put {
            let length = *self.value_lengths.choose(&mut self.random).unwrap();
            let value = Bytes::from(generate_bytes(&mut self.random, length));
            self.driver.apply_batch(|batch| batch.put(id, &key, &value));
            rows.insert(key, value);
        } else {
            self.driver.apply_batch(|batch| batch.delete(id, &key));
            rows.remove(&key);
        }
    }

    fn check_snapshot(snapshot: &dyn Snapshot, expected: &BTreeMap<Bytes, Bytes>) {
        let read_all = |mode| read_rows(snapshot, ScanRange { end: &[9], ..ALL_ROWS }, mode);
        let rows = read_all(ReadMode::NonBlocking).or_else(|_| read_all(ReadMode::Blocking));
        assert!(rows.unwrap() == Vec::from_iter(expected.clone()), "the rows differ from the model");
    }

    fn check_keyspace(&mut self, keyspace: u64) {
        let snapshot = self.driver.engine.get_snapshot(SHARD, KeyspaceId(keyspace));
        Self::check_snapshot(&*snapshot, &self.keyspaces[keyspace as usize]);
        self.driver.run_jobs();
    }

    fn check_all_keyspaces(&mut self) {
        for keyspace in 0..KEYSPACE_COUNT {
            self.check_keyspace(keyspace);
            self.driver.advance_time((keyspace % 100 == 10).into());
        }
    }

    fn list_files(&self, suffix: &str) -> Vec<(String, u64)> {
        self.disk.list_files().into_iter().filter(|(path, _)| path.ends_with(suffix)).collect()
    }
}

#[test]
fn wake_reads_no_segment_and_files_stay_bounded() {
    let mut store = Store::open(0);
    (0..20).for_each(|_| store.check_all_keyspaces());
    let spill_bytes: u64 = store.list_files(".spill").iter().map(|(_, length)| length).sum();
    assert!((BUDGET_BYTES..=8 * BUDGET_BYTES).contains(&(spill_bytes as usize)), "spill_bytes={spill_bytes}");
    for (path, length) in store.list_files(".segment") {
        (0..length).step_by(50).for_each(|offset| store.disk.flip_bit(&path, offset, 0));
    }
    (0..KEYSPACE_COUNT).for_each(|keyspace| store.check_keyspace(keyspace));
    assert_eq!(store.driver.count_damage_events(), 0);
}

#[test]
fn large_values_return_from_the_spill_files_and_leave_them_after_a_drop() {
    let mut store = Store::open_with_large_values(0);
    (0..4).for_each(|_| store.check_all_keyspaces());
    store.disk.set_cache_miss_probability(0.0);
    let is_spilled = |store: &Store, value: &[u8]| {
        store.disk.find_files_containing(value).iter().any(|path| path.ends_with(".spill"))
    };
    let mut large_values = store.keyspaces.iter().zip(0..).flat_map(|(rows, keyspace)| {
        rows.values().filter(|value| value.len() > 1000).map(move |value| (keyspace, value.clone()))
    });
    let (keyspace, value) = large_values.find(|(_, value)| is_spilled(&store, value)).unwrap();
    store.driver.apply_batch(|batch| batch.drop_keyspace(KeyspaceId(keyspace)));
    store.keyspaces[keyspace as usize].clear();
    store.check_all_keyspaces();
    (1..DEADLINE_S).for_each(|_| store.driver.advance_time(1));
    assert!(!is_spilled(&store, &value));
}

#[test]
fn nothing_is_spilled_while_the_page_cache_has_the_segments() {
    let mut store = Store::open(0);
    store.disk.set_cache_miss_probability(0.0);
    (0..2).for_each(|_| store.check_all_keyspaces());
    assert_eq!(store.list_files(".spill"), []);
}

#[test]
fn reads_match_the_model_despite_writes_imports_damage_and_full_disks() {
    for seed in 0..4 {
        let mut store = if seed < 3 { Store::open(seed) } else { Store::open_with_large_values(seed) };
        let mut snapshots = Vec::new();
        store.disk.set_cache_miss_probability(0.5);
        let mut export = None;
        for step in 0..8000 {
            if step == 3000 {
                export = Some((store.driver.engine.export_shard(SHARD), store.keyspaces.clone()));
            } else if let Some((export, keyspaces)) = export.take_if(|_| step == 4000) {
                store.disk.set_capacity_bytes(u64::MAX / 2);
                store.driver.advance_time(1);
                store.driver.import_shard(&*export);
                store.keyspaces = keyspaces;
            }
            let keyspace = store.random.random_range(0..KEYSPACE_COUNT);
            match store.random.random_range(0..1000) {
                0..10 => store.driver.advance_time(*[1, 1, 1, 1, 1, 1, 5, 60].choose(&mut store.random).unwrap()),
                10..20 => {
                    if let Some((path, length @ 1..)) = store.list_files(".spill").choose(&mut store.random) {
                        store.disk.flip_bit(path, store.random.random_range(0..*length), 0);
                    }
                }
                20 => store.disk.set_capacity_bytes(store.disk.get_used_bytes()),
                21..30 => store.disk.set_capacity_bytes(u64::MAX / 2),
                30..130 => {
                    let snapshot = store.driver.engine.get_snapshot(SHARD, KeyspaceId(keyspace));
                    snapshots.push((snapshot, store.keyspaces[keyspace as usize].clone()));
                    if store.random.random() {
                        store.write_row(keyspace, true);
                    }
                }
                130..230 if !snapshots.is_empty() => {
                    let (snapshot, expected) = snapshots.swap_remove(store.random.random_range(0..snapshots.len()));
                    Store::check_snapshot(&*snapshot, &expected);
                }
                operation @ 230..400 => store.write_row(keyspace, operation < 350),
                _ => store.check_keyspace(keyspace),
            }
        }
        assert_eq!(store.driver.count_damage_events(), 0);
    }
}

#[test]
fn dropped_rows_leave_the_spill_files_of_a_busy_an_idle_and_a_restarted_engine() {
    for (is_busy, should_restart) in [(true, false), (false, false), (false, true)] {
        let mut store = Store::open(0);
        (0..20).for_each(|_| store.check_all_keyspaces());
        let (_, value) = std::mem::take(&mut store.keyspaces[100]).pop_first().unwrap();
        assert!(store.disk.find_files_containing(&value).iter().any(|path| path.ends_with(".spill")));
        store.driver.apply_batch(|batch| batch.drop_keyspace(KeyspaceId(100)));
        store.driver.write_checkpoint();
        if should_restart {
            store.driver.restart_engine(store.options.clone());
        }
        for second in 1..DEADLINE_S {
            if is_busy {
                (0..10).for_each(|index| store.check_keyspace((second * 10 + index) % KEYSPACE_COUNT));
            }
            store.driver.advance_time(1);
        }
        assert_eq!(
            store.disk.find_files_containing(&value),
            [""; 0],
            "is_busy={is_busy} should_restart={should_restart}"
        );
    }
}
