//! Runs rounds of the selection on databases with known sizes and rates, whose samples are random.

use super::distribution::{Distribution, START_DEVIATION, STOP_DEVIATION, ShardUsage, weight_shards};
use super::*;
use hearthdb_base::{NodeId, RegionId};
use hearthdb_protocol::activity::DatabaseSample;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const DATABASE_BYTES: u64 = 2 << 20;
const SHARD_COUNT: usize = 24;
const SAMPLE_START_COUNT: usize = 20_000;

struct Model {
    /// The index of each database's shard, and its requests per second.
    databases: Vec<(usize, f64)>,
    capacities: [f64; SHARD_COUNT],
    random: SmallRng,
}

fn build_shard(index: usize) -> ShardId {
    ShardId { region: RegionId(1), index: index as u32, worker: 0 }
}

impl Model {
    fn new(database_count: usize, build_database: impl Fn(usize) -> (usize, f64)) -> Self {
        let databases = (0..database_count).map(build_database).collect();
        Self { databases, capacities: [1e12; SHARD_COUNT], random: SmallRng::seed_from_u64(1) }
    }

    /// Each of 12 stores leads two shards.
    fn list_usage(&self) -> Vec<ShardUsage> {
        let build_usage = |index: usize| {
            let databases = self.databases.iter().filter(|(shard, _)| *shard == index);
            ShardUsage {
                id: build_shard(index),
                leader: NodeId(index as u64 % 12),
                live_bytes: (databases.clone().count() as u64 * DATABASE_BYTES) as f64,
                requests_per_second: databases.map(|(_, rate)| rate).sum(),
                capacity_bytes: self.capacities[index],
                spare_bytes: self.capacities[index],
            }
        };
        (0..SHARD_COUNT).map(build_usage).collect()
    }

    fn build_distribution(&self) -> Distribution {
        Distribution::new(self.list_usage(), &PlacementSettings::default())
    }

    fn take_sample(&mut self, shard: ShardId) -> ShardSample {
        let total_rate: f64 = self.databases.iter().map(|(_, rate)| rate).sum();
        let mut databases = Vec::new();
        for (id, (_, rate)) in self.databases.iter().enumerate().filter(|(_, (index, _))| build_shard(*index) == shard)
        {
            let mean_count = SAMPLE_START_COUNT as f64 * rate / total_rate.max(1.0);
            let start_count =
                (mean_count + (mean_count * 12.0).sqrt() * (self.random.random::<f64>() - 0.5)).round() as u64;
            let (database, name) = (DatabaseId(id as u64), id.to_string());
            databases.push(DatabaseSample { database, name, epoch: 1, stored_bytes: DATABASE_BYTES, start_count });
        }
        databases.sort_by_key(|database| std::cmp::Reverse(database.start_count));
        let counts = databases.iter().map(|database| database.start_count);
        ShardSample {
            start_count: counts.clone().sum(),
            first_start_count: counts.map(|count| count.min(1)).sum(),
            databases,
        }
    }

    /// Returns the number of moves.
    fn run_episode(&mut self) -> usize {
        let mut moved_ids = BTreeSet::new();
        for _ in 0..30 {
            let distribution = self.build_distribution();
            if distribution.list_outliers(STOP_DEVIATION).is_empty() {
                return moved_ids.len();
            }
            let samples =
                distribution.list_sources().into_iter().map(|shard| (shard, self.take_sample(shard))).collect();
            let moves = distribution.select_moves(&samples, &moved_ids, 640 << 20, MIN_MOVE_BYTES);
            if moves.is_empty() {
                return moved_ids.len();
            }
            for PlannedMove { request, .. } in moves {
                assert!(moved_ids.insert(request.database));
                self.databases[request.database.0 as usize].0 = request.target.index as usize;
            }
        }
        panic!("the episode did not end in 30 rounds");
    }

    fn assert_balanced(&self) {
        assert_eq!(self.build_distribution().list_outliers(START_DEVIATION), BTreeSet::new());
    }
}

#[test]
fn spread_bytes_and_skewed_requests_over_added_shards_with_few_moves() {
    let mut model = Model::new(6000, |id| (id % 6, 1000.0 / (id as f64 + 1.0).powf(0.8)));
    let move_count = model.run_episode();
    model.assert_balanced();
    // Three quarters of the databases must move.
    assert!(move_count <= 4700, "{move_count} moves");
    assert_eq!(model.run_episode(), 0);
}

#[test]
fn relieve_a_shard_with_ten_times_the_load() {
    let mut model = Model::new(6000, |id| (id % SHARD_COUNT, if id % SHARD_COUNT == 0 { 50.0 } else { 5.0 }));
    let move_count = model.run_episode();
    model.assert_balanced();
    // At least 230 databases must leave the shard, and as many others must take their space.
    assert!(move_count <= 2 * 460, "{move_count} moves");
}

#[test]
fn move_nothing_for_one_hot_database_but_separate_two() {
    let mut model = Model::new(6000, |id| (id % SHARD_COUNT, if id == 0 { 50_000.0 } else { 1.0 }));
    assert_eq!(model.run_episode(), 0);
    model.databases[SHARD_COUNT].1 = 50_000.0;
    model.run_episode();
    assert_ne!(model.databases[0].0 % 12, model.databases[SHARD_COUNT].0 % 12);
    assert_eq!(model.run_episode(), 0);
}

#[test]
fn move_nothing_in_a_small_or_balanced_region() {
    assert_eq!(Model::new(100, |_| (0, 10.0)).run_episode(), 0);
    assert_eq!(Model::new(6000, |id| (id % SHARD_COUNT, 0.0)).run_episode(), 0);
}

#[test]
fn empty_a_shard_down_to_its_part_of_a_small_disk_and_give_it_no_new_database() {
    let mut model = Model::new(6000, |id| (id % SHARD_COUNT, 0.0));
    model.capacities[0] = 100.0 * DATABASE_BYTES as f64;
    let open_shards = weight_shards(&model.list_usage(), &PlacementSettings::default());
    assert_eq!(open_shards, Vec::from_iter((1..SHARD_COUNT).map(build_shard)));
    model.run_episode();
    assert!(model.list_usage()[0].live_bytes <= model.capacities[0] * (1.0 + STOP_DEVIATION));
}
