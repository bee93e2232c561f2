//! The working sets of the active keyspaces: the rows that were recently read or written, and the ranges known to be
//! complete. Commits write through them, so they outlive checkpoints. See `journal/storage/working-sets.md`.
//!
//! A working set is only a cache. Every snapshot can serve reads without it, so no thread ever waits for its lock: a
//! reader that finds it locked reads the layers, and a commit that does evicts it.
//!
//! When memory is short, a queue visits the sets in turn, and a *sweep* evicts the contents that are predicted to have the
//! fewest hits per byte: `set_usage` predicts the uses of a set, and `row_usage` the hits of an entry per use. See
//! `journal/storage/row-eviction.md`.
//!
//! # Invariants
//! - A set in `WorkingSets` has seen every change to its keyspace. An evicted one is never given to a new snapshot.

mod hints;
mod neighbours;
mod rate;
mod row_usage;
mod rows;
mod set_usage;
mod snapshot;
#[cfg(test)]
mod tests;

pub(crate) use hints::split_hints;

use crate::KeyspaceId;
use crate::batch::{Mutation, visit_mutations};
use crate::layered_snapshot::LayeredSnapshot;
use hearthdb_base::ShardId;
use hearthdb_base::cpu_cache::prefetch_memory;
use metrics::Counter;
use neighbours::NeighbourLimits;
use row_usage::HitRates;
use rows::{Insertion, ResidentRows, Version};
use rustc_hash::FxHashMap;
use set_usage::{SetUsage, UseRates};
use snapshot::ResidentSnapshot;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The set itself, its slot and its element of the queue.
const SET_OVERHEAD_BYTES: usize = 256;
/// A new entry costs one unit of credit and a hit earns one, so a set that is rarely hit stops copying rows.
const MAX_CREDIT: usize = 768;
/// A read that misses earns one unit of credit in this many, so that such a set notices when reads start to repeat.
const MISSES_PER_CREDIT: usize = 8;
/// An entry stays if it is predicted to have a hit per round of the eviction queue, for every this many of its bytes. Less
/// memory makes the rounds shorter. A higher value makes them shorter too, which is more precise and takes more time.
const MAX_BYTES_PER_HIT: f32 = 32_768.0;
/// A set without uses is swept again once its highest cost exceeds the allowed one by this factor.
const IDLE_SWEEP_COST_RATIO: f32 = 1.25;
/// A set skips one visit of the queue for every this many entries, which bounds the time of sweeps per visit.
const ENTRIES_PER_SKIPPED_VISIT: usize = 128;
/// The predictions forget an eighth of their observations after this many uses, or one per set if that is more.
const MIN_DECAY_INTERVAL_USE_COUNT: usize = 8192;
/// A set without uses for this long is evicted, however much memory is free.
const MAX_IDLE_TICK_COUNT: u32 = 20 * 60;
/// A snapshot adds one set at most, so evicting this many at each keeps up, and takes a few microseconds each.
const MAX_EVICTIONS_PER_STEP: usize = 4;
/// In steps of the queue that free nothing, which only touch a slot.
const EVICTION_COST: usize = 16;
/// Without memory pressure, the queue turns once in about this many ticks, to evict the idle sets and observe the others.
const TICKS_PER_ROUND: usize = 120;
/// In the last such part of the capacity, eviction has a rate that grows with the memory. The capacity changes in steps, and
/// evicting a step at once would delay requests. See `journal/performance/slow-episodes.md`.
const PACED_CAPACITY_DIVISOR: usize = 16;
/// The time per eviction at the upper end of that range. It leaves about nine tenths of the worker's time to requests.
const MIN_PACED_EVICTION_INTERVAL: Duration = Duration::from_micros(80);
/// What a worker that is rarely polled can accumulate.
const MAX_EVICTION_CREDIT: f64 = (256 * EVICTION_COST) as f64;

/// What the working sets of one engine share.
struct Totals {
    memory_bytes: AtomicUsize,
    /// No set grows while `memory_bytes` is above this, which only happens if eviction falls behind.
    max_memory_bytes: AtomicUsize,
    miss_count: Counter,
    neighbour_limits: NeighbourLimits,
}

struct Contents {
    rows: ResidentRows,
    credit: usize,
    miss_count: usize,
}

struct WorkingSet {
    contents: Mutex<Contents>,
    totals: Arc<Totals>,
}

impl WorkingSet {
    fn new(totals: &Arc<Totals>, max_row_bytes: usize) -> Self {
        totals.memory_bytes.fetch_add(SET_OVERHEAD_BYTES, Ordering::Relaxed);
        let rows = ResidentRows::new(max_row_bytes);
        let contents = Contents { rows, credit: MAX_CREDIT, miss_count: 0 };
        Self { contents: Mutex::new(contents), totals: totals.clone() }
    }

    /// `read` returns `None` for a miss.
    #[inline]
    fn read_rows<T>(&self, read: impl FnOnce(&mut ResidentRows) -> Option<T>) -> Option<T> {
        let mut contents = self.contents.try_lock().ok()?;
        let result = read(&mut contents.rows);
        if result.is_none() {
            contents.miss_count += 1;
            self.totals.miss_count.increment(1);
        }
        if result.is_some() || contents.miss_count % MISSES_PER_CREDIT == 0 {
            contents.credit = MAX_CREDIT.min(contents.credit + 1);
        }
        result
    }

    /// Calls `fill`, unless the set is locked, lacks `cost` units of credit, or may not grow.
    fn fill_rows<T>(&self, cost: usize, fill: impl FnOnce(&mut ResidentRows) -> T) -> Option<T> {
        self.change_contents(|contents| {
            contents.credit = contents.credit.checked_sub(cost).filter(|_| self.can_grow())?;
            Some(fill(&mut contents.rows))
        })?
    }

    /// Returns `false` if the set is locked, and has therefore missed the change.
    fn write_row(self: &Arc<Self>, key: &[u8], value: Option<&[u8]>, version: Version) -> bool {
        let write = |contents: &mut Contents| {
            let has_snapshots = Arc::strong_count(self) > 1;
            if has_snapshots {
                contents.rows.keep_replaced_row(key, version)
            } else {
                contents.rows.discard_replaced_rows()
            }
            let insertion = match contents.credit > 0 && self.can_grow() {
                // Without the entry, older snapshots could add no rows.
                true if has_snapshots => Insertion::Always,
                true => Insertion::WithinEmptyGap,
                false => Insertion::Never,
            };
            let is_inserted = contents.rows.write_row(key, value, version, insertion);
            contents.credit = contents.credit.saturating_sub(is_inserted.into());
        };
        self.change_contents(write).is_some()
    }

    fn prefetch_entries(&self) {
        if let Ok(contents) = self.contents.try_lock() {
            contents.rows.prefetch_entries();
        }
    }

    /// For rows that no read has requested yet. They may use half of the credit.
    fn spend_spare_credit(&self, cost: usize) -> bool {
        let has_spare_credit = self.contents.try_lock().is_ok_and(|contents| contents.credit > MAX_CREDIT / 2);
        has_spare_credit && self.fill_rows(cost, |_| ()).is_some()
    }

    /// Frees the rows, which snapshots would otherwise retain.
    fn clear_rows(&self) {
        self.change_contents(|contents| contents.rows = ResidentRows::new(0));
    }

    fn can_grow(&self) -> bool {
        self.totals.memory_bytes.load(Ordering::Relaxed) < self.totals.max_memory_bytes.load(Ordering::Relaxed)
    }

    fn change_contents<T>(&self, change: impl FnOnce(&mut Contents) -> T) -> Option<T> {
        let mut contents = self.contents.try_lock().ok()?;
        let initial_bytes = contents.rows.get_memory_bytes();
        let result = change(&mut contents);
        contents.rows.remove_idle_entries();
        let added_bytes = contents.rows.get_memory_bytes().wrapping_sub(initial_bytes);
        if added_bytes != 0 {
            self.totals.memory_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        }
        Some(result)
    }
}

impl Drop for WorkingSet {
    fn drop(&mut self) {
        let row_bytes = self.contents.get_mut().map_or(0, |contents| contents.rows.get_memory_bytes());
        self.totals.memory_bytes.fetch_sub(SET_OVERHEAD_BYTES + row_bytes, Ordering::Relaxed);
    }
}

struct Slot {
    working_set: Arc<WorkingSet>,
    version: Version,
    usage: SetUsage,
    /// The result of the last `evict_cold_rows`.
    highest_cost: f32,
    /// The uses that the visits since that sweep have found.
    unswept_use_count: u16,
    remaining_skip_count: u8,
    /// `WorkingSets::tick_count` at the last visit of the queue that found a use.
    used_tick_count: u32,
    /// Tells this slot's element of the queue from those of its evicted predecessors.
    serial: u16,
}

impl Slot {
    /// Counts a visit of the queue, and returns whether a sweep is due.
    fn advance_sweep(&mut self, use_count: u16, max_cost: f32, is_urgent: bool) -> bool {
        let is_skipped = self.remaining_skip_count > 0 && !is_urgent;
        self.remaining_skip_count = self.remaining_skip_count.saturating_sub(1);
        self.unswept_use_count = self.unswept_use_count.saturating_add(use_count);
        !is_skipped && (self.unswept_use_count > 0 || self.highest_cost > max_cost * IDLE_SWEEP_COST_RATIO)
    }

    /// Returns whether the set is now empty and has had no use since its previous sweep.
    fn sweep_set(&mut self, hit_rates: &mut HitRates, max_cost: f32) -> bool {
        let sweep = |contents: &mut Contents| {
            let use_count = std::mem::take(&mut self.unswept_use_count);
            let highest_cost = contents.rows.evict_cold_rows(hit_rates, use_count, max_cost);
            let entry_count = contents.rows.count_entries();
            self.highest_cost = if entry_count == 0 { f32::INFINITY } else { highest_cost };
            self.remaining_skip_count = (entry_count / ENTRIES_PER_SKIPPED_VISIT) as u8;
            entry_count == 0 && use_count == 0
        };
        self.working_set.change_contents(sweep) == Some(true)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.working_set.clear_rows();
    }
}

pub(crate) struct WorkingSets {
    /// A shard that this worker has never led has no element, so applying its log costs nothing here.
    shards: FxHashMap<ShardId, FxHashMap<KeyspaceId, Slot>>,
    /// The set at the front is swept, and moves to the back unless it has become empty.
    queue: VecDeque<(ShardId, KeyspaceId, u16)>,
    /// Each tick adds the length of `queue`, and each step of it takes `TICKS_PER_ROUND`.
    aging_credit: usize,
    /// The cost of the steps that may run below the capacity.
    eviction_credit: f64,
    next_serial: u16,
    tick_count: u32,
    hit_rates: HitRates,
    use_rates: UseRates,
    /// The uses that sweeps have observed since the predictions last decayed.
    observed_use_count: usize,
    totals: Arc<Totals>,
    capacity_bytes: usize,
    max_set_bytes: usize,
    load_count: Counter,
}

impl WorkingSets {
    pub fn new(capacity_bytes: usize, max_set_bytes: usize) -> Self {
        let miss_count = metrics::counter!("hearthdb_storage_working_set_misses_total");
        let totals = Totals {
            memory_bytes: AtomicUsize::new(0),
            max_memory_bytes: AtomicUsize::new(0),
            miss_count,
            neighbour_limits: NeighbourLimits::new(),
        };
        let mut working_sets = Self {
            shards: FxHashMap::default(),
            queue: VecDeque::new(),
            aging_credit: 0,
            eviction_credit: 0.0,
            next_serial: 0,
            tick_count: 0,
            hit_rates: HitRates::default(),
            use_rates: UseRates::new(),
            observed_use_count: 0,
            totals: Arc::new(totals),
            capacity_bytes: 0,
            max_set_bytes,
            load_count: metrics::counter!("hearthdb_storage_working_set_loads_total"),
        };
        working_sets.set_capacity(capacity_bytes);
        working_sets
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.totals.memory_bytes.load(Ordering::Relaxed)
    }

    pub fn count_sets(&self) -> usize {
        self.shards.values().map(FxHashMap::len).sum()
    }

    pub fn set_capacity(&mut self, capacity_bytes: usize) {
        self.capacity_bytes = capacity_bytes;
        self.totals.max_memory_bytes.store(capacity_bytes + capacity_bytes / 16, Ordering::Relaxed);
    }

    /// `layered` must have the applied state of the keyspace.
    pub fn build_snapshot(
        &mut self,
        shard: ShardId,
        keyspace: KeyspaceId,
        layered: LayeredSnapshot,
    ) -> ResidentSnapshot {
        let slot = self.use_set(shard, keyspace);
        slot.working_set.prefetch_entries();
        ResidentSnapshot { working_set: slot.working_set.clone(), version: slot.version, layered }
    }

    /// Creates the set if there is none.
    #[inline]
    fn use_set(&mut self, shard: ShardId, keyspace: KeyspaceId) -> &Slot {
        let slot = self.shards.entry(shard).or_default().entry(keyspace).or_insert_with(|| {
            self.load_count.increment(1);
            self.next_serial = self.next_serial.wrapping_add(1);
            self.queue.push_back((shard, keyspace, self.next_serial));
            Slot {
                working_set: Arc::new(WorkingSet::new(&self.totals, self.max_set_bytes)),
                version: 0,
                usage: self.use_rates.create_usage(),
                highest_cost: f32::INFINITY,
                unswept_use_count: 0,
                remaining_skip_count: 0,
                used_tick_count: self.tick_count,
                serial: self.next_serial,
            }
        });
        self.use_rates.record_use(&mut slot.usage);
        slot
    }

    /// Sorts by counting, because the worker's thread may have a hundred thousand sets.
    pub fn list_used_keyspaces(&self, shard: ShardId) -> Vec<KeyspaceId> {
        let mut groups = vec![Vec::new(); usize::from(u8::MAX) + 1];
        for (keyspace, slot) in self.shards.get(&shard).into_iter().flatten() {
            groups[usize::from(u8::MAX - slot.usage.get_rank())].push(*keyspace);
        }
        groups.concat()
    }

    /// Omits the sets that are locked or have been evicted.
    pub fn describe_sets(&self, shard: ShardId, keyspaces: &[KeyspaceId]) -> Vec<u8> {
        let mut output = Vec::new();
        for keyspace in keyspaces {
            if let Some(slot) = self.shards.get(&shard).and_then(|slots| slots.get(keyspace))
                && let Ok(contents) = slot.working_set.contents.try_lock()
            {
                hints::append_hint(&mut output, *keyspace, &contents.rows);
            }
        }
        output
    }

    pub fn prefetch_set(&self, shard: ShardId, keyspace: KeyspaceId, depth: u8) {
        match (self.shards.get(&shard).and_then(|slots| slots.get(&keyspace)), depth) {
            (Some(slot), 0) => prefetch_memory(&*slot.working_set),
            (Some(slot), 1) => slot.working_set.prefetch_entries(),
            _ => {}
        }
    }

    /// `batch` has been applied to the shard, so it is well-formed.
    pub fn apply_batch(&mut self, shard: ShardId, batch: &[u8]) {
        let Some(slots) = self.shards.get_mut(&shard).filter(|slots| !slots.is_empty()) else { return };
        let mut last_keyspace = None;
        let result = visit_mutations(batch, |keyspace, mutation| {
            let Some(slot) = slots.get_mut(&keyspace) else {
                return Ok(());
            };
            if last_keyspace.replace(keyspace) != Some(keyspace) {
                slot.version += 1;
            }
            let is_current = match mutation {
                Mutation::Write { key, value } => slot.working_set.write_row(key, value, slot.version),
                Mutation::AppendPart { .. } | Mutation::DiscardParts | Mutation::Purge => true,
                Mutation::Ingest { .. } | Mutation::IngestSegment | Mutation::Drop | Mutation::CommitParts { .. } => {
                    false
                }
            };
            if !is_current || slot.version == Version::MAX {
                slots.remove(&keyspace);
            }
            Ok(())
        });
        result.expect("the batch has been validated");
    }

    /// Call it when the shard's contents are replaced other than by a batch. A job should drop the result.
    pub fn remove_shard(&mut self, shard: ShardId) -> impl Send + use<> {
        self.shards.remove(&shard)
    }

    pub fn handle_tick(&mut self) {
        self.tick_count += 1;
        self.aging_credit = (self.aging_credit + self.queue.len()).min(2 * self.queue.len().max(TICKS_PER_ROUND));
    }

    /// Returns the size at which eviction begins.
    fn get_target_bytes(&self) -> usize {
        self.capacity_bytes - self.capacity_bytes / PACED_CAPACITY_DIVISOR
    }

    fn should_evict(&self) -> bool {
        let has_credit = self.eviction_credit >= EVICTION_COST as f64;
        self.get_memory_bytes() > if has_credit { self.get_target_bytes() } else { self.capacity_bytes }
    }

    /// Allows the evictions of an interval of `duration`, if the sets are close to their capacity.
    pub fn add_eviction_credit(&mut self, duration: Duration) {
        let paced_bytes = self.capacity_bytes / PACED_CAPACITY_DIVISOR;
        let excess_bytes = self.get_memory_bytes().saturating_sub(self.get_target_bytes()).min(paced_bytes);
        if excess_bytes == 0 {
            self.eviction_credit = 0.0;
            return;
        }
        let max_cost = duration.div_duration_f64(MIN_PACED_EVICTION_INTERVAL) * EVICTION_COST as f64;
        let cost = max_cost * excess_bytes as f64 / paced_bytes as f64;
        self.eviction_credit = MAX_EVICTION_CREDIT.min(self.eviction_credit + cost);
    }

    /// Does up to `step_count` steps, of a few microseconds each, of the eviction and the aging that are due.
    #[inline]
    pub fn evict_excess_sets(&mut self, step_count: usize) {
        let mut remaining_cost = step_count * MAX_EVICTIONS_PER_STEP * EVICTION_COST;
        while remaining_cost > 0
            && (self.aging_credit >= TICKS_PER_ROUND || self.should_evict())
            && !self.queue.is_empty()
        {
            self.aging_credit = self.aging_credit.saturating_sub(TICKS_PER_ROUND);
            let cost = if self.age_oldest_set() { EVICTION_COST } else { 1 };
            remaining_cost = remaining_cost.saturating_sub(cost);
            self.eviction_credit = (self.eviction_credit - cost as f64).max(0.0);
        }
    }

    /// Returns whether it has swept or evicted a set.
    fn age_oldest_set(&mut self) -> bool {
        let (set_count, is_urgent) = (self.queue.len(), self.get_memory_bytes() > self.capacity_bytes);
        let is_memory_short = self.get_memory_bytes() > self.get_target_bytes();
        let Some((shard, keyspace, serial)) = self.queue.pop_front() else { return false };
        let Some(slots) = self.shards.get_mut(&shard) else { return false };
        let Some(slot) = slots.get_mut(&keyspace).filter(|slot| slot.serial == serial) else { return false };
        let use_count = slot.usage.get_use_count();
        let predicted_use_count = self.use_rates.visit_set(&mut slot.usage, set_count, is_urgent);
        let max_cost = if is_memory_short { predicted_use_count * MAX_BYTES_PER_HIT } else { f32::MAX };
        if use_count > 0 {
            slot.used_tick_count = self.tick_count;
        }
        let is_unused =
            self.tick_count - slot.used_tick_count >= MAX_IDLE_TICK_COUNT || max_cost < SET_OVERHEAD_BYTES as f32;
        let is_swept = !is_unused && slot.advance_sweep(use_count, max_cost, is_urgent);
        let is_evicted = is_unused || (is_swept && slot.sweep_set(&mut self.hit_rates, max_cost));
        if is_evicted {
            slots.remove(&keyspace);
        } else {
            self.queue.push_back((shard, keyspace, serial));
        }
        self.decay_predictions(use_count);
        is_swept || is_evicted
    }

    fn decay_predictions(&mut self, use_count: u16) {
        self.observed_use_count += usize::from(use_count);
        if self.observed_use_count >= self.queue.len().max(MIN_DECAY_INTERVAL_USE_COUNT) {
            self.observed_use_count = 0;
            self.hit_rates.neighbour_hits.update_limits(&self.totals.neighbour_limits);
            self.hit_rates.decay_observations();
            self.use_rates.decay_observations();
        }
    }
}
