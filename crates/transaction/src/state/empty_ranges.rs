//! The key ranges in which a transaction has deleted every row.
//!
//! A scan must compare each deletion with the row that it hides. It does so once, records the range here, and later
//! scans skip it. Otherwise N statements after a `deleteMany` of M rows would take N * M steps.
//!
//! # Invariants
//! - No row of a range is visible in the transaction's view after its writes. Deletions keep that true, and every
//!   other change to the writes must call `remove_key`.
//! - Ranges are not empty, and neither overlap nor touch.

use super::write_set::MAX_INLINE_DROP_COUNT;
use std::collections::BTreeMap;
use std::ops::Bound;

/// Maps the start of each range to its exclusive end.
#[derive(Default)]
pub(crate) struct EmptyRanges(BTreeMap<Vec<u8>, Vec<u8>>);

pub(crate) fn build_successor_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl EmptyRanges {
    pub fn add_range(&mut self, mut start: Vec<u8>, mut end: Vec<u8>) {
        if start >= end {
            return;
        }
        while let Some((other_start, _)) = self.find_last_from(&end).filter(|(_, other_end)| **other_end >= start) {
            let other_start = other_start.clone();
            let other_end = self.0.remove(&other_start).expect("the range was found above");
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        debug_assert!(
            self.find_last_from(&end).is_none_or(|(_, other_end)| *other_end < start),
            "a range overlaps or touches another: start={start:?} end={end:?}"
        );
        self.0.insert(start, end);
    }

    #[inline]
    pub fn remove_key(&mut self, key: &[u8]) {
        let Some((start, _)) = self.find_last_from(key).filter(|(_, end)| key < &end[..]) else { return };
        let start = start.clone();
        let end = self.0.remove(&start).expect("the range was found above");
        self.add_range(start, key.to_vec());
        self.add_range(build_successor_key(key), end);
    }

    /// Returns the first range that a scan of `start..end` meets.
    #[inline]
    pub fn find_first_overlap(&self, start: &[u8], end: &[u8], is_reverse: bool) -> Option<(&[u8], &[u8])> {
        if self.0.is_empty() {
            return None;
        }
        let range = if is_reverse {
            self.0.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(end))).next_back()
        } else {
            let containing = self.find_last_from(start).filter(|(_, range_end)| start < &range_end[..]);
            containing.or_else(|| self.0.range::<[u8], _>((Bound::Excluded(start), Bound::Unbounded)).next())
        };
        let range = range.map(|(range_start, range_end)| (&range_start[..], &range_end[..]));
        range.filter(|(range_start, range_end)| *range_start < end && start < *range_end)
    }

    /// Returns the last range that starts at or before `key`.
    fn find_last_from(&self, key: &[u8]) -> Option<(&Vec<u8>, &Vec<u8>)> {
        self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()
    }
}

impl Drop for EmptyRanges {
    fn drop(&mut self) {
        if self.0.len() > MAX_INLINE_DROP_COUNT {
            hearthdb_base::drop_in_background(std::mem::take(&mut self.0));
        }
    }
}
