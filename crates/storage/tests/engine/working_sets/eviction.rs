//! What stays in memory when the working sets exceed their share of it, and that eviction changes no read.

use super::{Rows, check_random_reads, generate_key};
use crate::driver::{Driver, SHARD, get_options};
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use rand::prelude::*;
use std::ops::Range;
use std::sync::Arc;

const KEYSPACE_COUNT: u64 = 300;
const HOT_ROW_COUNT: u8 = 8;
const COLD_ROW_COUNT: u8 = 100;

/// Each keyspace has 2 KB of hot rows, whose keys start with 1, and 60 KB of cold ones. A read that leaves memory fails.
fn open_cold_keyspaces(budget_bytes: usize) -> Driver {
    let disk = MemoryFileSystem::new(0);
    let mut driver = Driver::open(get_options(&disk, budget_bytes));
    for keyspace in (0..KEYSPACE_COUNT).map(KeyspaceId) {
        driver.apply_batch(|batch| {
            (0..HOT_ROW_COUNT).for_each(|row| batch.put(keyspace, &[1, row], &[row; 200]));
            (0..COLD_ROW_COUNT).for_each(|row| batch.put(keyspace, &[2, row], &[row; 600]));
        });
    }
    driver.write_checkpoint();
    disk.set_cache_miss_probability(1.0);
    driver
}

/// Each use reads one hot row and one cold row. Returns how many of the hot ones needed the disk.
fn count_hot_misses(driver: &mut Driver, keyspaces: Range<u64>, use_count: usize, random: &mut SmallRng) -> usize {
    let mut miss_count = 0;
    for _ in 0..use_count {
        let snapshot = driver.engine.get_snapshot(SHARD, KeyspaceId(random.random_range(keyspaces.clone())));
        let keys = [[1, random.random_range(0..HOT_ROW_COUNT)], [2, random.random_range(0..COLD_ROW_COUNT)]];
        miss_count += usize::from(snapshot.get(&keys[0], ReadMode::NonBlocking).is_err());
        for key in keys {
            assert_eq!(snapshot.get(&key, ReadMode::Blocking).unwrap().unwrap()[0], key[1]);
        }
    }
    miss_count
}

#[test]
fn keep_the_hot_rows_of_every_keyspace_when_the_cold_ones_do_not_fit() {
    let (mut driver, random) = (open_cold_keyspaces(2 << 20), &mut SmallRng::seed_from_u64(0));
    count_hot_misses(&mut driver, 0..KEYSPACE_COUNT, 20_000, random);
    let miss_count = count_hot_misses(&mut driver, 0..KEYSPACE_COUNT, 5000, random);
    assert!(miss_count < 50, "miss_count={miss_count}");
}

#[test]
fn give_the_memory_of_unused_keyspaces_to_used_ones() {
    let (mut driver, random) = (open_cold_keyspaces(640 << 10), &mut SmallRng::seed_from_u64(0));
    for start in [0, 100, 200] {
        count_hot_misses(&mut driver, start..start + 100, 8000, random);
        let miss_count = count_hot_misses(&mut driver, start..start + 100, 2000, random);
        assert!(miss_count < 20, "start={start} miss_count={miss_count}");
    }
    assert!(driver.engine.list_used_keyspaces(SHARD).iter().all(|keyspace| keyspace.0 >= 100));
}

#[test]
fn evict_only_idle_sets_while_memory_is_free() {
    let (mut driver, random) = (open_cold_keyspaces(1 << 30), &mut SmallRng::seed_from_u64(0));
    count_hot_misses(&mut driver, 0..10, 200, random);
    for _ in 0..25 {
        driver.advance_time(60);
        assert_eq!(count_hot_misses(&mut driver, 0..1, 1, random), 0);
    }
    assert_eq!(driver.engine.list_used_keyspaces(SHARD), [KeyspaceId(0)]);
}

/// The budgets hold a small part of the rows, so the sets are swept all the time, also under old snapshots.
#[test]
fn eviction_matches_the_model() {
    for seed in 0..std::env::var("HEARTHDB_SEED_COUNT").map_or(10, |count| count.parse().unwrap()) {
        println!("seed={seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let budget_bytes = *[64 << 10, 128 << 10, 256 << 10].choose(random).unwrap();
        let mut driver = Driver::open(get_options(&MemoryFileSystem::new(seed), budget_bytes));
        let mut models = vec![Rows::new(); *[8, 30].choose(random).unwrap()];
        let mut snapshots = Vec::<(Arc<dyn Snapshot>, Rows)>::new();
        for step in 0..1500_u32 {
            let index = random.random_range(0..models.len()).min(random.random_range(0..models.len()));
            let (keyspace, rows) = (KeyspaceId(index as u64), &mut models[index]);
            snapshots.push((driver.engine.get_snapshot(SHARD, keyspace), rows.clone()));
            driver.apply_batch(|batch| {
                for _ in 0..random.random_range(0..6) {
                    let (key, length) = (generate_key(random), *[0, 1, 1, 20, 100, 300].choose(random).unwrap());
                    let value = step.to_le_bytes().repeat(length);
                    if value.is_empty() {
                        batch.delete(keyspace, &key);
                        rows.remove(&key);
                    } else {
                        batch.put(keyspace, &key, &value);
                        rows.insert(key, value.into());
                    }
                }
            });
            let (snapshot, rows) = snapshots.choose(random).unwrap();
            check_random_reads(&**snapshot, rows, random);
            if snapshots.len() > 20 {
                snapshots.swap_remove(random.random_range(0..snapshots.len()));
            }
        }
    }
}
