//! How a region's bytes and requests are spread, and which moves of databases make that more even.
//!
//! Bytes are compared between shards, and requests between the threads that lead them: a move between two shards of one
//! thread relieves nothing. Both enter one cost, the sum of the squared deviations from their goals.
//!
//! # Invariants
//! - Every selected move lowers the cost, so evening out bytes never undoes evening out requests, or the reverse.
//! - A move also takes from a shard or thread above its goal and gives to one below it, so few databases move twice.

use crate::liveness::Liveness;
use crate::planner::DISK_SPACE_FACTOR;
use crate::settings::PlacementSettings;
use crate::state::RegionState;
use hearthdb_base::{Address, DatabaseId, NodeId, ShardId};
use hearthdb_protocol::activity::ShardSample;
use hearthdb_protocol::catalog::RebalancingMove;
use hearthdb_protocol::data::Home;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The relative deviation from a goal above which rebalancing starts.
pub(super) const START_DEVIATION: f64 = 0.15;
/// It then continues until all deviations are below this.
pub(super) const STOP_DEVIATION: f64 = 0.075;
/// A move may take its source or its target this far past the goal.
const MAX_OVERSHOOT: f64 = 0.025;
/// Deviations are relative to at least these fractions of the settings' minimums, because small values are noisy.
const MIN_BYTES_SCALE: f64 = 1.0 / 32.0;
const MIN_RATE_SCALE: f64 = 1.0 / 10.0;
/// The part of a thread's requests that must be movable. Otherwise one database is the cause of its load.
const MIN_MOVABLE_FRACTION: f64 = 0.1;
/// A source sheds its most used databases while its size deviates by less than this many times as much as its load.
const LOAD_URGENCY: f64 = 3.0;
/// The sources and the targets of one round, by bytes and again by requests.
const MAX_SOURCE_COUNT: usize = 24;
const MAX_TARGET_COUNT: usize = 32;

/// A shard whose bytes, or a thread whose requests, are too far from the goal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outlier {
    Shard(ShardId),
    Thread(Address),
}

/// What is known of one data shard.
#[derive(Clone, Debug)]
pub(crate) struct ShardUsage {
    pub id: ShardId,
    pub leader: NodeId,
    pub live_bytes: f64,
    pub requests_per_second: f64,
    /// The size at which the shard has its part of half of its smallest store's disk.
    pub capacity_bytes: f64,
    /// What the shard may receive now.
    pub spare_bytes: f64,
}

/// Returns the usage of `shards`, without their requests. A store that is down does not limit a shard.
pub(crate) fn list_shard_usage(state: &RegionState, liveness: &Liveness, shards: &[ShardId]) -> Vec<ShardUsage> {
    let mut database_loads = BTreeMap::<NodeId, (f64, f64)>::new();
    for (shard, entry) in state.iterate_shards().filter(|(shard, _)| shard.is_data()) {
        for node in &entry.record.target {
            let (replica_count, held_bytes) = database_loads.entry(*node).or_default();
            *replica_count += 1.0;
            *held_bytes += liveness.get_shard_size_bytes(shard) as f64;
        }
    }
    let build_usage = |&id: &ShardId| {
        let target = &state.shards[&id].record.target;
        let (mut capacity_bytes, mut spare_bytes) = (f64::INFINITY, f64::INFINITY);
        for (node, store) in target.iter().filter_map(|node| Some((node, liveness.get_live_store(*node)?))) {
            let (replica_count, held_bytes) = database_loads[node];
            let divisor = replica_count * DISK_SPACE_FACTOR as f64;
            capacity_bytes = capacity_bytes.min((store.spare_disk_bytes as f64 + held_bytes) / divisor);
            spare_bytes = spare_bytes.min(store.spare_disk_bytes as f64 / divisor);
        }
        let live_bytes = liveness.get_shard_live_bytes(id) as f64;
        ShardUsage { id, leader: target[0], live_bytes, requests_per_second: 0.0, capacity_bytes, spare_bytes }
    };
    shards.iter().map(build_usage).collect()
}

/// Returns equal sizes as far as the capacities allow. If all of them together are too small, they fill equally.
fn compute_goals(shards: &[ShardUsage]) -> Vec<f64> {
    let mut remaining_bytes: f64 = shards.iter().map(|shard| shard.live_bytes).sum();
    let mut capacities = Vec::from_iter(shards.iter().map(|shard| shard.capacity_bytes));
    capacities.sort_by(f64::total_cmp);
    let fill_ratio = remaining_bytes / capacities.iter().sum::<f64>().max(1.0);
    for (index, capacity_bytes) in capacities.iter().enumerate() {
        let level_bytes = remaining_bytes / (capacities.len() - index) as f64;
        if level_bytes <= *capacity_bytes {
            return shards.iter().map(|shard| shard.capacity_bytes.min(level_bytes)).collect();
        }
        remaining_bytes -= capacity_bytes;
    }
    shards.iter().map(|shard| shard.capacity_bytes * fill_ratio).collect()
}

/// Returns `shards` in the order in which they take new databases. A shard below its goal appears up to four times as
/// often as one above it. One without free space does not appear, unless none has any.
pub(crate) fn weight_shards(shards: &[ShardUsage], settings: &PlacementSettings) -> Vec<ShardId> {
    let compute_weight = |(shard, target_bytes): (&ShardUsage, f64)| {
        let max_bytes = shard.capacity_bytes.max(target_bytes * (1.0 + START_DEVIATION));
        let deviation = (shard.live_bytes - target_bytes) / target_bytes.max(settings.max_shard_bytes as f64 / 16.0);
        match deviation {
            _ if shard.spare_bytes == 0.0 || shard.live_bytes > max_bytes.min(settings.max_shard_bytes as f64) => 0,
            _ if deviation < -START_DEVIATION => 4,
            START_DEVIATION.. => 1,
            _ => 2,
        }
    };
    let weights = Vec::from_iter(shards.iter().zip(compute_goals(shards)).map(compute_weight));
    let Some(min_weight) = weights.iter().copied().filter(|weight| *weight > 0).min() else {
        return shards.iter().map(|shard| shard.id).collect();
    };
    let list_pass = |pass| shards.iter().zip(&weights).filter(move |(_, weight)| **weight / min_weight > pass);
    (0..4).flat_map(list_pass).map(|(shard, _)| shard.id).collect()
}

#[derive(Clone, Debug)]
pub(super) struct PlannedMove {
    pub request: RebalancingMove,
    pub stored_bytes: u64,
    /// The leaders of the source and of the target.
    pub stores: [NodeId; 2],
    /// By how much the move is expected to lower the cost.
    pub gain: f64,
}

/// A database's estimated part of its shard.
#[derive(Clone, Copy)]
struct Weight {
    bytes: f64,
    rate: f64,
}

/// A quantity that should equal `target_value`. An infinite `scale` makes any value acceptable.
#[derive(Clone, Copy)]
struct Level {
    value: f64,
    target_value: f64,
    scale: f64,
    /// The scale of a typical level of this kind. Costs are then least when all deviations are equal.
    mean_scale: f64,
}

impl Level {
    fn compute_deviation(&self, change: f64) -> f64 {
        (self.value + change - self.target_value) / self.scale
    }

    fn compute_cost(&self, change: f64) -> f64 {
        (self.value + change - self.target_value).powi(2) / (self.scale * self.mean_scale)
    }

    fn compute_gain(&self, target: &Self, amount: f64) -> f64 {
        self.compute_cost(0.0) + target.compute_cost(0.0) - self.compute_cost(-amount) - target.compute_cost(amount)
    }

    /// Returns whether the two differ noticeably, and a move of `amount` takes each closer to its goal.
    fn has_surplus_for(&self, target: &Self, amount: f64) -> bool {
        amount > 0.0
            && self.compute_deviation(0.0) - target.compute_deviation(0.0) > 2.0 * MAX_OVERSHOOT
            && self.compute_deviation(-amount / 2.0) >= -MAX_OVERSHOOT
            && target.compute_deviation(amount / 2.0) <= MAX_OVERSHOOT
    }
}

pub(super) struct Distribution {
    shards: Vec<ShardUsage>,
    /// In the order of `shards`.
    sizes: Vec<Level>,
    loads: BTreeMap<Address, Level>,
}

fn get_thread(shard: &ShardUsage) -> Address {
    Address { node: shard.leader, worker: shard.id.worker }
}

impl Distribution {
    /// `shards` must not be empty.
    pub fn new(shards: Vec<ShardUsage>, settings: &PlacementSettings) -> Self {
        let compute_min_scale = |total: f64, min_total: u64, fraction: f64| {
            if total < min_total as f64 { f64::INFINITY } else { (min_total as f64 * fraction).max(1.0) }
        };
        let total_bytes: f64 = shards.iter().map(|shard| shard.live_bytes).sum();
        let min_scale = compute_min_scale(total_bytes, settings.min_rebalance_bytes, MIN_BYTES_SCALE);
        let mean_scale = min_scale.max(total_bytes / shards.len() as f64);
        let sizes = (shards.iter().zip(compute_goals(&shards)))
            .map(|(shard, target_value)| Level {
                value: shard.live_bytes,
                target_value,
                scale: min_scale.max(target_value),
                mean_scale,
            })
            .collect();
        let mut rates = BTreeMap::<Address, f64>::new();
        shards.iter().for_each(|shard| *rates.entry(get_thread(shard)).or_default() += shard.requests_per_second);
        let total_rate: f64 = rates.values().sum();
        let target_value = total_rate / rates.len() as f64;
        let scale =
            compute_min_scale(total_rate, settings.min_rebalance_requests_per_second, MIN_RATE_SCALE).max(target_value);
        let loads =
            rates.into_iter().map(|(thread, value)| (thread, Level { value, target_value, scale, mean_scale: scale }));
        Self { shards, sizes, loads: loads.collect() }
    }

    pub fn compute_cost(&self) -> f64 {
        self.sizes.iter().chain(self.loads.values()).map(|level| level.compute_cost(0.0)).sum()
    }

    pub fn list_outliers(&self, min_deviation: f64) -> BTreeSet<Outlier> {
        let sizes = self.shards.iter().map(|shard| Outlier::Shard(shard.id)).zip(&self.sizes);
        let levels = sizes.chain(self.loads.iter().map(|(thread, level)| (Outlier::Thread(*thread), level)));
        levels.filter(|(_, level)| level.compute_deviation(0.0).abs() > min_deviation).map(|(key, _)| key).collect()
    }

    fn get_load(&self, index: usize) -> &Level {
        &self.loads[&get_thread(&self.shards[index])]
    }

    /// Returns the indexes of the `count` shards with the highest positive score by size, and of those by load.
    fn select_shards(&self, count: usize, compute_scores: impl Fn(usize) -> [f64; 2]) -> BTreeSet<usize> {
        let select_by = |dimension: usize| {
            let mut scores =
                Vec::from_iter((0..self.shards.len()).map(|index| (compute_scores(index)[dimension], index)));
            scores.retain(|(score, _)| *score > 0.0);
            scores.sort_by(|left, right| right.0.total_cmp(&left.0));
            scores.into_iter().take(count).map(|(_, index)| index)
        };
        select_by(0).chain(select_by(1)).collect()
    }

    /// Returns the shards whose databases are worth a sample.
    pub fn list_sources(&self) -> Vec<ShardId> {
        let indexes = self.select_shards(MAX_SOURCE_COUNT, |index| {
            let excess_load = self.get_load(index).compute_deviation(0.0);
            [self.sizes[index].compute_deviation(0.0), excess_load * self.shards[index].requests_per_second]
        });
        indexes.into_iter().map(|index| self.shards[index].id).collect()
    }

    /// Returns the moves of one round, in which no store's leaders send and receive more than `max_store_bytes`,
    /// apart from one larger database. A move counts as at least `min_move_bytes`.
    pub fn select_moves(
        mut self,
        samples: &BTreeMap<ShardId, ShardSample>,
        excluded_databases: &BTreeSet<DatabaseId>,
        max_store_bytes: u64,
        min_move_bytes: u64,
    ) -> Vec<PlannedMove> {
        let targets = self.select_shards(MAX_TARGET_COUNT, |index| {
            let [size, load] = [&self.sizes[index], self.get_load(index)].map(|level| -level.compute_deviation(0.0));
            // Of a thread's shards, the smallest comes first.
            [size + MAX_OVERSHOOT, load + MAX_OVERSHOOT + size.clamp(-1.0, 1.0) * MAX_OVERSHOOT / 2.0]
        });
        let (mut candidates, mut max_rates) = (VecDeque::new(), BTreeMap::<Address, f64>::new());
        for (source, shard) in self.shards.iter().enumerate() {
            let Some(sample) = samples.get(&shard.id) else { continue };
            let rate_per_start = shard.requests_per_second / sample.start_count.max(1) as f64;
            let mut databases = VecDeque::new();
            for database in &sample.databases {
                // One start says little about the next. So first starts are attributed to all databases, by size.
                let bytes = database.stored_bytes as f64;
                let shared_count = sample.first_start_count as f64 * (bytes / shard.live_bytes.max(1.0)).min(1.0);
                let rate = (database.start_count.saturating_sub(1) as f64 + shared_count) * rate_per_start;
                let max_rate = max_rates.entry(get_thread(shard)).or_default();
                *max_rate = max_rate.max(rate);
                if !excluded_databases.contains(&database.database) {
                    databases.push_back((database, Weight { bytes, rate }));
                }
            }
            // The unused databases follow the used ones, and the largest of them is last.
            let used_count = databases.iter().take_while(|(database, _)| database.start_count > 1).count();
            databases.make_contiguous()[used_count..].reverse();
            candidates.push_back((source, databases));
        }
        let (mut moves, mut store_bytes) = (Vec::new(), BTreeMap::<NodeId, u64>::new());
        // The sources take turns, so that they share the targets.
        while let Some((source, mut databases)) = candidates.pop_front() {
            // If all used databases left first, the others would later overload the same targets.
            let is_load_urgent =
                self.get_load(source).compute_deviation(0.0) * LOAD_URGENCY > self.sizes[source].compute_deviation(0.0);
            let Some((database, weight)) = (if is_load_urgent { databases.pop_front() } else { databases.pop_back() })
            else {
                continue;
            };
            candidates.push_back((source, databases));
            let has_budget =
                |index: usize| store_bytes.get(&self.shards[index].leader).is_none_or(|bytes| *bytes < max_store_bytes);
            if !has_budget(source) {
                continue;
            }
            let max_rate = max_rates[&get_thread(&self.shards[source])];
            let gains = (targets.iter().filter(|target| has_budget(**target)))
                .filter_map(|&target| Some((self.evaluate_move(source, target, weight, max_rate)?, target)));
            let Some((gain, target)) = gains.max_by(|left, right| left.0.total_cmp(&right.0)) else { continue };
            self.apply_move(source, target, weight);
            let stores = [source, target].map(|index| self.shards[index].leader);
            for store in stores {
                *store_bytes.entry(store).or_default() += database.stored_bytes.max(min_move_bytes);
            }
            let request = RebalancingMove {
                name: database.name.clone(),
                database: database.database,
                source: Home { shard: self.shards[source].id, epoch: database.epoch },
                target: self.shards[target].id,
            };
            moves.push(PlannedMove { request, stored_bytes: database.stored_bytes, stores, gain });
        }
        moves
    }

    /// Returns the gain of a move that helps. `max_rate` is that of the most used database of the source's thread.
    fn evaluate_move(&self, source: usize, target: usize, weight: Weight, max_rate: f64) -> Option<f64> {
        let (source_size, target_size) = (&self.sizes[source], &self.sizes[target]);
        let (source_load, target_load) = (self.get_load(source), self.get_load(target));
        let max_bytes = self.shards[target].capacity_bytes.max(target_size.target_value * (1.0 + START_DEVIATION));
        if source == target
            || weight.bytes >= self.shards[target].spare_bytes
            || target_size.value + weight.bytes > max_bytes
        {
            return None;
        }
        let has_same_thread = get_thread(&self.shards[source]) == get_thread(&self.shards[target]);
        let rate = if has_same_thread { 0.0 } else { weight.rate };
        let helps_size = source_size.has_surplus_for(target_size, weight.bytes);
        // Two databases that are too much for any thread are still better apart.
        let separates_hot_databases = rate > source_load.target_value / 2.0
            && source_load.compute_deviation(0.0) > START_DEVIATION
            && target_load.value + rate <= source_load.value * (1.0 - 2.0 * MIN_MOVABLE_FRACTION);
        let helps_load = source_load.value - max_rate >= source_load.value * MIN_MOVABLE_FRACTION
            && (source_load.has_surplus_for(target_load, rate) || separates_hot_databases);
        let gain = source_size.compute_gain(target_size, weight.bytes) + source_load.compute_gain(target_load, rate);
        ((helps_size || helps_load) && gain > 0.0).then_some(gain)
    }

    fn apply_move(&mut self, source: usize, target: usize, weight: Weight) {
        self.shards[target].spare_bytes -= weight.bytes;
        for (index, sign) in [(source, -1.0), (target, 1.0)] {
            self.sizes[index].value += sign * weight.bytes;
            let load = self.loads.get_mut(&get_thread(&self.shards[index])).expect("every leader's thread has a load");
            load.value += sign * weight.rate;
        }
    }
}
