//! Runs rounds of the selection on databases with known sizes and rates, whose samples are random.

use super::distribution::{Distribution, START_DEVIATION, STOP_DEVIATION, ShardUsage, weight_shards};
use super::*;
use crate::recording_context::RecordingContext;
use hearthdb_base::{NodeId, RegionId};
use hearthdb_protocol::activity::DatabaseSample;
use hearthdb_protocol::catalog::{CatalogResponse, RebalancingMove, Reply};
use hearthdb_protocol::data::Home;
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
    fn run_cycle(&mut self) -> usize {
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
    let move_count = model.run_cycle();
    model.assert_balanced();
    // Three quarters of the databases must move.
    assert!(move_count <= 4700, "{move_count} moves");
    assert_eq!(model.run_cycle(), 0);
}

#[test]
fn relieve_a_shard_with_ten_times_the_load() {
    let mut model = Model::new(6000, |id| (id % SHARD_COUNT, if id % SHARD_COUNT == 0 { 50.0 } else { 5.0 }));
    let move_count = model.run_cycle();
    model.assert_balanced();
    // At least 230 databases must leave the shard, and as many others must take their space.
    assert!(move_count <= 2 * 460, "{move_count} moves");
}

#[test]
fn move_nothing_for_one_hot_database_but_separate_two() {
    let mut model = Model::new(6000, |id| (id % SHARD_COUNT, if id == 0 { 50_000.0 } else { 1.0 }));
    assert_eq!(model.run_cycle(), 0);
    model.databases[SHARD_COUNT].1 = 50_000.0;
    model.run_cycle();
    assert_ne!(model.databases[0].0 % 12, model.databases[SHARD_COUNT].0 % 12);
    assert_eq!(model.run_cycle(), 0);
}

#[test]
fn move_nothing_in_a_small_or_balanced_region() {
    assert_eq!(Model::new(100, |_| (0, 10.0)).run_cycle(), 0);
    assert_eq!(Model::new(6000, |id| (id % SHARD_COUNT, 0.0)).run_cycle(), 0);
}

#[test]
fn empty_a_shard_down_to_its_part_of_a_small_disk_and_give_it_no_new_database() {
    let mut model = Model::new(6000, |id| (id % SHARD_COUNT, 0.0));
    model.capacities[0] = 100.0 * DATABASE_BYTES as f64;
    let open_shards = weight_shards(&model.list_usage(), &PlacementSettings::default());
    assert_eq!(open_shards, Vec::from_iter((1..SHARD_COUNT).map(build_shard)));
    model.run_cycle();
    assert!(model.list_usage()[0].live_bytes <= model.capacities[0] * (1.0 + STOP_DEVIATION));
}

/// Returns `move_count` moves from store 0 to other stores.
fn build_queue(move_count: u64, stored_bytes: u64, deadline: Instant) -> MoveQueue {
    let build_move = |id| {
        let source = Home { shard: build_shard(0), epoch: 1 };
        let request = RebalancingMove { name: String::new(), database: DatabaseId(id), source, target: build_shard(1) };
        PlannedMove { request, stored_bytes, stores: [NodeId(0), NodeId(1 + id % 5)], gain: 1.0 }
    };
    MoveQueue::new((0..move_count).map(build_move).collect(), 4 << 20, deadline)
}

/// Completes each move at the next tick. Returns the number of moves, and when the queue has finished.
fn run_queue(mut queue: MoveQueue) -> (u64, Duration) {
    let (mut context, mut response_count) = (RecordingContext::default(), 0);
    while !queue.is_finished(context.now) {
        queue.start_due_moves(&mut context);
        context.now = context.now + Duration::from_millis(100);
        while response_count < context.call_count {
            response_count += 1;
            let response = Response::Catalog(CatalogResponse::Completed(Ok(Reply::Done)));
            let (_, result) = queue.handle_response(&mut context, CallId(response_count), Some(response)).unwrap();
            assert_eq!(result, MoveResult::Moved);
        }
    }
    (response_count, context.now - Instant::default())
}

#[test]
fn limit_the_bytes_per_second_of_a_store() {
    let deadline = Instant::default() + Duration::from_secs(3600);
    // Each case is 40 MiB at 4 MiB/s. A small database counts as `MIN_MOVE_BYTES`.
    for (move_count, stored_bytes) in [(20, 2 << 20), (1, 40 << 20), (160, 100)] {
        let (moved_count, duration) = run_queue(build_queue(move_count, stored_bytes, deadline));
        assert_eq!(moved_count, move_count);
        // The burst saves 500 ms, and the last response can take one tick.
        assert!((9500..=9600).contains(&duration.as_millis()), "{duration:?}");
    }
}

#[test]
fn start_no_move_after_the_deadline_or_beyond_the_limit_of_a_store() {
    let deadline = Instant::default() + Duration::from_secs(5);
    assert_eq!(run_queue(build_queue(100, 4 << 20, deadline)).0, 6);

    let (mut queue, mut context) = (build_queue(100, 100, deadline), RecordingContext::default());
    for _ in 0..4 {
        queue.start_due_moves(&mut context);
        context.now = context.now + Duration::from_secs(1);
    }
    assert_eq!(context.call_count, 8);
    assert_eq!(queue.handle_response(&mut context, CallId(1), None).unwrap().1, MoveResult::Unknown);
}

/// A rebalancer with the default settings, whose windows all measure a given distribution.
struct Windows {
    rebalancer: Rebalancer,
    now: Instant,
}

impl Windows {
    fn new() -> Self {
        Self { rebalancer: Rebalancer::new(&PlacementSettings::default(), Instant::default()), now: Instant::default() }
    }

    fn finish_window(&mut self, distribution: &Distribution) -> bool {
        self.now = self.now + self.rebalancer.delay / WINDOW_DIVISOR;
        self.rebalancer.should_start_cycle(distribution, self.now)
    }

    fn count_seconds_until_cycle(&mut self, distribution: &Distribution) -> u64 {
        let start_time = self.now;
        (0..1000).find(|_| self.finish_window(distribution)).expect("an episode starts");
        (self.now - start_time).as_secs()
    }

    /// Runs rounds whose moves change nothing, and returns their number.
    fn run_ineffective_cycle(&mut self, distribution: &Distribution) -> usize {
        let round_cost = distribution.compute_cost();
        self.rebalancer.cycle = Some(Cycle { round_cost, round_gain: round_cost, ..Cycle::default() });
        (1..100).find(|_| !self.rebalancer.continue_cycle(distribution, self.now)).expect("the episode ends")
    }
}

/// One shard has `factor` times the requests of each other.
fn build_skewed_distribution(factor: f64) -> Distribution {
    Model::new(2400, |id| (id % SHARD_COUNT, if id % SHARD_COUNT == 0 { 5.0 * factor } else { 5.0 }))
        .build_distribution()
}

#[test]
fn start_only_after_the_delay_and_three_consecutive_windows_of_imbalance() {
    let (balanced, skewed) = (build_skewed_distribution(1.0), build_skewed_distribution(3.0));
    assert_eq!(Windows::new().count_seconds_until_cycle(&skewed), 60);

    let mut windows = Windows::new();
    for distribution in [&skewed, &skewed, &balanced].repeat(20) {
        assert!(!windows.finish_window(distribution));
    }
    assert_eq!(windows.count_seconds_until_cycle(&skewed), 30);
}

#[test]
fn double_the_delay_after_each_ineffective_cycle_until_the_imbalance_changes() {
    let (mut windows, skewed) = (Windows::new(), build_skewed_distribution(3.0));
    for expected_minutes in [2, 4, 8, 16, 32, 64, 64] {
        assert_eq!(windows.run_ineffective_cycle(&skewed), 3);
        assert_eq!(windows.count_seconds_until_cycle(&skewed), 60 * expected_minutes);
    }
    windows.run_ineffective_cycle(&skewed);
    assert_eq!(windows.count_seconds_until_cycle(&build_skewed_distribution(10.0)), 60);

    assert_eq!(windows.run_ineffective_cycle(&build_skewed_distribution(1.0)), 1);
    windows.run_ineffective_cycle(&skewed);
    assert_eq!(windows.count_seconds_until_cycle(&skewed), 120);
}
