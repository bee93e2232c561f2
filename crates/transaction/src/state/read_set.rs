//! The keys and key ranges that a transaction has read.

use super::write_set::WriteSet;
use hearthdb_base::cpu_cache::prefetch_memory;
use std::ops::{Bound, Range};

/// Above this count, neighbouring ranges are merged. That bounds memory and validation time, and can only add
/// conflicts, never hide one.
const MAX_RANGE_COUNT: usize = 4096;
/// Likewise for the bytes of all keys.
const MAX_KEY_BYTES: usize = 1 << 20;
const MERGE_FACTOR: usize = 4;
/// Enough for a short transaction, whose buffers would otherwise grow about six times.
const INITIAL_RANGE_COUNT: usize = 16;
const INITIAL_KEY_BYTES: usize = 256;

/// Half-open key ranges in the order of their reads. All keys share one buffer.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReadSet {
    keys: Vec<u8>,
    ranges: Vec<(Range<usize>, Range<usize>)>,
    is_merged: bool,
    /// A key whose newest value is equivalent to the one that was read, so that writes to it are no conflict.
    pub revalidated_key: Option<&'static [u8]>,
}

impl ReadSet {
    pub fn add_key(&mut self, key: &[u8]) {
        let end = self.append_key(key, true);
        self.push_range(end.start..end.end - 1, end);
    }

    pub fn add_range(&mut self, start: &[u8], end: &[u8], includes_end: bool) {
        let (start, end) = (self.append_key(start, false), self.append_key(end, includes_end));
        self.push_range(start, end);
    }

    /// Prepares the next additions.
    pub fn prefetch_ends(&self) {
        prefetch_memory(&self.keys[self.keys.len().saturating_sub(1)..]);
        self.ranges.last().into_iter().for_each(prefetch_memory);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> + Clone {
        self.ranges.iter().map(|(start, end)| (&self.keys[start.clone()], &self.keys[end.clone()]))
    }

    /// Returns whether the ranges have lost the order of their reads.
    pub fn is_merged(&self) -> bool {
        self.is_merged
    }

    /// Only for a result of `merge_ranges`. The number of lookups is bounded by both the ranges and the writes.
    pub fn overlaps_writes(&self, writes: &WriteSet) -> bool {
        let mut ranges = &self.ranges[..];
        while let Some((start, _)) = ranges.first()
            && let Some((key, _)) =
                writes.iter_range((Bound::Included(&self.keys[start.clone()]), Bound::Unbounded)).next()
        {
            match ranges.partition_point(|(_, end)| self.keys[end.clone()] <= key[..]) {
                0 => return true,
                passed_count => ranges = &ranges[passed_count..],
            }
        }
        false
    }

    /// Only for a result of `merge_ranges`.
    pub fn overlaps_range(&self, start: &[u8], end: &[u8]) -> bool {
        let index = self.ranges.partition_point(|(_, other_end)| self.keys[other_end.clone()] <= *start);
        self.ranges.get(index).is_some_and(|(other_start, _)| self.keys[other_start.clone()] < *end)
    }

    /// Only for two results of `merge_ranges`.
    pub fn overlaps_reads(&self, other: &Self) -> bool {
        let (smaller, larger) = if self.ranges.len() <= other.ranges.len() { (self, other) } else { (other, self) };
        smaller.iter().any(|(start, end)| larger.overlaps_range(start, end))
    }

    /// Adds `ranges`, and leaves a result of `merge_ranges`.
    pub fn merge_with<'a>(&mut self, ranges: impl Iterator<Item = (&'a [u8], &'a [u8])>) {
        ranges.for_each(|(start, end)| self.add_range(start, end, false));
        *self = self.merge_ranges();
    }

    /// Discards the reads after the first `read_count`. The ranges must not be merged.
    pub fn truncate_reads(&mut self, read_count: usize) {
        assert!(!self.is_merged, "merged ranges have no order: read_count={read_count}");
        self.ranges.truncate(read_count);
        self.keys.truncate(self.ranges.last().map_or(0, |(_, end)| end.end));
    }

    pub fn get_size_bytes(&self) -> usize {
        self.keys.capacity() + self.ranges.capacity() * size_of::<(Range<usize>, Range<usize>)>()
    }

    /// With `is_successor`, appends the smallest key above `key`.
    fn append_key(&mut self, key: &[u8], is_successor: bool) -> Range<usize> {
        if self.keys.capacity() == 0 {
            self.keys.reserve(INITIAL_KEY_BYTES);
            self.ranges.reserve(INITIAL_RANGE_COUNT);
        }
        let offset = self.keys.len();
        if offset == 0 {
            self.keys.reserve(256);
            self.ranges.reserve(16);
        }
        self.keys.extend_from_slice(key);
        self.keys.extend(is_successor.then_some(0));
        offset..self.keys.len()
    }

    fn push_range(&mut self, start: Range<usize>, end: Range<usize>) {
        self.ranges.push((start, end));
        if self.ranges.len() > MAX_RANGE_COUNT || self.keys.len() > MAX_KEY_BYTES {
            *self = self.merge_ranges();
        }
    }

    /// Returns sorted, disjoint ranges that cover these.
    #[cold]
    pub fn merge_ranges(&self) -> Self {
        let mut ranges: Vec<_> = self.iter().collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_overlapping = next.0 <= previous.1;
            if is_overlapping {
                previous.1 = previous.1.max(next.1);
            }
            is_overlapping
        });
        let key_bytes: usize = ranges.iter().map(|(start, end)| start.len() + end.len()).sum();
        let group_size =
            if ranges.len() > MAX_RANGE_COUNT / 2 || key_bytes > MAX_KEY_BYTES / 2 { MERGE_FACTOR } else { 1 };
        let mut merged = Self { is_merged: true, ..Self::default() };
        for group in ranges.chunks(group_size) {
            merged.add_range(group[0].0, group[group.len() - 1].1, false);
        }
        merged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cover_every_key_after_merging() {
        let keys: Vec<_> = (0..20_000u32).map(|index| index.wrapping_mul(2_654_435_761).to_be_bytes()).collect();
        let mut reads = ReadSet::default();
        keys.iter().for_each(|key| reads.add_key(key));
        assert!(reads.iter().len() <= MAX_RANGE_COUNT);
        for key in keys.iter().step_by(7) {
            assert!(reads.iter().any(|(start, end)| (start..end).contains(&&key[..])), "key={key:?}");
        }
    }
}
