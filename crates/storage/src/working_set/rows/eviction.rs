//! Removes values and entries from one working set: those that are idle while it grows, and those with too few hits for
//! their size when the eviction queue visits it.

use super::round_to_size_class;
use super::{Entry, KnownRow, MIN_AGING_READ_COUNT, MIN_GROWTH_BYTES, MIN_GROWTH_ENTRY_COUNT, ResidentRows, RowState};
use crate::ExcerptBuilder;
use crate::working_set::row_usage::{Content, HitRates, MAX_OBSERVED_USE_COUNT};
use hearthdb_base::cpu_cache::prefetch_memory;
use smallvec::SmallVec;

/// Entries age by one whenever the set has grown by an eighth, or by this much if that is more.
const MIN_AGING_INTERVAL_BYTES: usize = 4 << 10;
/// A miss costs about the same for any row, so a row may stay idle for this many intervals, divided by its size.
const MAX_IDLE_BYTES: usize = 1024;

/// One visit of the eviction queue. The *cost* of some content is its size, times the uses of the set per hit.
struct Sweep<'a> {
    hit_rates: &'a mut HitRates,
    use_count: u16,
    max_cost: f32,
    highest_kept_cost: f32,
}

impl Sweep<'_> {
    fn should_keep(&mut self, cost: f32) -> bool {
        if cost <= self.max_cost {
            self.highest_kept_cost = self.highest_kept_cost.max(cost);
        }
        cost <= self.max_cost
    }
}

impl ResidentRows {
    /// Evicts the contents whose size, times the uses of the set per hit, exceeds `max_cost`. The set has had `use_count`
    /// uses since the previous call. Returns the highest such cost that remains, which is infinite for replaced rows.
    pub fn evict_cold_rows(&mut self, hit_rates: &mut HitRates, use_count: u16, max_cost: f32) -> f32 {
        let mut sweep = Sweep { hit_rates, use_count, max_cost, highest_kept_cost: 0.0 };
        prefetch_memory(&*self.entries);
        self.retain_entries(|rows, index, has_lower_gap| rows.sweep_entry(index, has_lower_gap, &mut sweep));
        self.large_values.release_free_slots();
        self.release_spare_capacity();
        if use_count <= MAX_OBSERVED_USE_COUNT {
            (self.added_bytes, self.read_count) = (0, 0);
        }
        self.history.take_if(|_| use_count == 0);
        if self.history.is_some() { f32::INFINITY } else { sweep.highest_kept_cost }
    }

    fn get_entry_bytes(&self, entry: &Entry) -> usize {
        size_of::<Entry>() + usize::from(entry.key_length) + self.get_value(entry).len()
    }

    /// Reduces the entry to an excerpt or to its key, as far as its hits require. Returns whether to keep the remainder.
    #[inline]
    fn sweep_entry(&mut self, index: usize, has_lower_gap: bool, sweep: &mut Sweep<'_>) -> bool {
        let entry = &mut self.entries[index];
        let (first_byte, key_bytes) =
            (entry.get_first_byte(), (size_of::<Entry>() + usize::from(entry.key_length)) as f32);
        let bounds_gap = has_lower_gap || entry.is_gap_empty;
        sweep.hit_rates.observe_entry(first_byte, entry.get_content(), &mut entry.usage, sweep.use_count);
        loop {
            let entry = &self.entries[index];
            let (content, remainder_usage) = (entry.get_content(), entry.usage.derive_remainder());
            let hit_interval = sweep.hit_rates.predict_hit_interval(first_byte, content, entry.usage);
            if content == Content::Key {
                return (bounds_gap || entry.state == RowState::Absent) && sweep.should_keep(key_bytes * hit_interval);
            }
            let value_bytes = self.get_value(entry).len() as f32;
            if sweep.should_keep((key_bytes + value_bytes) * hit_interval) {
                return true;
            }
            // If the key stays for its gaps, the value costs only its own size.
            let key_cost = key_bytes * sweep.hit_rates.predict_hit_interval(first_byte, Content::Key, remainder_usage);
            if bounds_gap && sweep.should_keep(key_cost.max(value_bytes * hit_interval)) {
                return true;
            }
            if !self.build_excerpt.is_some_and(|build| self.excerpt_large_value(index, build)) {
                self.remove_value(index);
            }
            self.entries[index].usage = remainder_usage;
        }
    }

    /// If the value is large and has an excerpt, replaces it by that and returns `true`. The entry keeps its version and age.
    pub(super) fn excerpt_large_value(&mut self, index: usize, build: ExcerptBuilder) -> bool {
        let entry = self.entries[index];
        let Some(id) = entry.value.get_large_id() else { return false };
        let key = &self.data[entry.get_key_range()];
        let excerpt = build(key, self.large_values.get_value(id));
        let Some(row) = excerpt.as_deref().and_then(KnownRow::from_excerpt) else { return false };
        self.replace_row(index, &SmallVec::<[u8; 32]>::from_slice(key), row, entry.version);
        self.entries[index].idle_count = entry.idle_count;
        true
    }

    /// The key stays, because the gaps beside it can serve an insert.
    fn remove_value(&mut self, index: usize) {
        let entry = self.entries[index];
        self.replace_row(index, &[], KnownRow::UNKNOWN, entry.version);
        self.entries[index].idle_count = entry.idle_count;
        self.complete_version = self.complete_version.max(entry.version);
    }

    /// Removes the entries within an empty range, and those for which `should_keep` returns `false`. That receives the index
    /// and whether the gap before it is empty. It may change the row of the entry, which can compact the rows of all
    /// elements. So the vacated ones have none.
    fn retain_entries(&mut self, mut should_keep: impl FnMut(&mut Self, usize, bool) -> bool) {
        let mut kept_count = 0;
        for index in 0..self.entries.len() {
            let has_lower_gap = self.find_gap_start(kept_count).is_some();
            let is_redundant =
                has_lower_gap && self.entries[index].state == RowState::Absent && self.entries[index].is_gap_empty;
            if !is_redundant && should_keep(self, index, has_lower_gap) {
                if kept_count < index {
                    self.entries[kept_count] = self.entries[index];
                    self.entries[index].clear_row();
                }
                kept_count += 1;
                continue;
            }
            let entry = self.entries[index];
            if let Some(gap_start) = self.find_gap_start(kept_count) {
                gap_start.is_gap_empty = is_redundant;
                if is_redundant {
                    gap_start.version = gap_start.version.max(entry.version);
                }
            }
            self.complete_version = self.complete_version.max(entry.version);
            self.row_bytes -= entry.get_row_range().len();
            entry.value.get_large_id().into_iter().for_each(|id| self.large_values.remove_value(id));
            self.entries[index].clear_row();
        }
        self.entries.truncate(kept_count);
    }

    fn release_spare_capacity(&mut self) {
        if self.data.capacity() > self.get_compact_capacity(MIN_GROWTH_BYTES) {
            self.compact_rows(0);
        }
        if self.entries.capacity() > round_to_size_class(self.entries.len() + 2 * MIN_GROWTH_ENTRY_COUNT) {
            self.entries.shrink_to(round_to_size_class(self.entries.len() + MIN_GROWTH_ENTRY_COUNT));
        }
    }

    /// Once the set has grown enough since the last sweep, removes the entries that reads no longer use. That bounds a set
    /// while memory is plentiful, and a busy one.
    pub fn remove_idle_entries(&mut self) {
        if self.read_count < MIN_AGING_READ_COUNT
            || self.added_bytes < MIN_AGING_INTERVAL_BYTES.max(self.get_used_bytes() / 8).min(self.max_row_bytes)
        {
            return;
        }
        self.retain_entries(|rows, index, _| {
            let entry = rows.entries[index];
            let idle_bytes = usize::from(entry.idle_count) * (rows.get_entry_bytes(&entry) + size_of::<Entry>());
            rows.entries[index].idle_count = entry.idle_count.saturating_add(1);
            idle_bytes <= MAX_IDLE_BYTES
        });
        self.entries.shrink_to(2 * self.entries.len() + MIN_GROWTH_ENTRY_COUNT);
        if self.data.capacity() > (self.row_bytes + MIN_GROWTH_BYTES) / 2 * 3 {
            self.compact_rows(0);
        }
        (self.added_bytes, self.read_count) = (0, 0);
    }
}
