//! The writes that a running move has not sent yet, in the order in which the target must apply them.

use super::write_set::{WriteSet, compute_write_memory_bytes};
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Bound;
use std::sync::Arc;

/// Up to this many rows of a large commit are merged, so that a large document is sent once however often it changes.
const MAX_MERGED_ROW_COUNT: usize = 256;

/// Writes that no later write is merged into.
struct Segment {
    writes: Arc<WriteSet>,
    last_sent_key: Option<Bytes>,
}

/// Sizes are those in memory, so that a bound on bytes also bounds the number of small writes.
#[derive(Default)]
pub(crate) struct CapturedChanges {
    segments: VecDeque<Segment>,
    unsent_segment_bytes: usize,
    /// The small commits after the last segment, with one write per key.
    latest: WriteSet,
}

impl CapturedChanges {
    pub fn add_small_commit(&mut self, writes: &WriteSet) {
        self.latest.insert_all(writes);
    }

    /// Takes constant time.
    pub fn add_shared_writes(&mut self, writes: Arc<WriteSet>) {
        if writes.get_row_count() <= MAX_MERGED_ROW_COUNT {
            self.add_small_commit(&writes)
        } else {
            self.add_segment(writes)
        }
    }

    fn add_segment(&mut self, writes: Arc<WriteSet>) {
        self.close_latest_segment();
        self.push_segment(writes);
    }

    pub fn is_empty(&self) -> bool {
        self.get_size_bytes() == 0
    }

    pub fn get_size_bytes(&self) -> usize {
        self.unsent_segment_bytes + self.latest.get_memory_bytes()
    }

    /// Removes writes until they amount to at least `target_bytes`, or none is left. A key may occur more than once.
    pub fn remove_first(&mut self, target_bytes: usize) -> Vec<(Bytes, Option<Bytes>)> {
        let remaining_bytes = self.get_size_bytes().saturating_sub(target_bytes);
        let mut writes = Vec::new();
        while self.get_size_bytes() > remaining_bytes {
            writes.extend(self.remove_next_write());
        }
        writes
    }

    /// Returns `None` at the end of a segment.
    fn remove_next_write(&mut self) -> Option<(Bytes, Option<Bytes>)> {
        let Some(segment) = self.segments.front_mut() else {
            let (key, value) = self.latest.iter().next().map(|(key, value)| (key.clone(), value.clone()))?;
            self.latest.remove(&key);
            return Some((key, value));
        };
        let start = segment.last_sent_key.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let Some((key, value)) = segment.writes.iter_range((start, Bound::Unbounded)).next() else {
            self.segments.pop_front();
            return None;
        };
        self.unsent_segment_bytes -= compute_write_memory_bytes(key, value.as_ref());
        segment.last_sent_key = Some(key.clone());
        Some((key.clone(), value.clone()))
    }

    fn close_latest_segment(&mut self) {
        let latest = std::mem::take(&mut self.latest);
        self.push_segment(Arc::new(latest));
    }

    fn push_segment(&mut self, writes: Arc<WriteSet>) {
        if !writes.is_empty() {
            self.unsent_segment_bytes += writes.get_memory_bytes();
            self.segments.push_back(Segment { writes, last_sent_key: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeMap;

    #[test]
    fn keep_only_the_last_version_of_a_large_document() {
        let (mut changes, mut writes) = (CapturedChanges::default(), WriteSet::default());
        writes.insert("key".into(), Some(vec![0; 2 << 20].into()));
        let writes = Arc::new(writes);
        (0..10).for_each(|_| changes.add_shared_writes(writes.clone()));
        assert_eq!(changes.remove_first(usize::MAX).len(), 1);
    }

    #[test]
    fn reproduce_the_newest_state_from_small_and_shared_commits() {
        let (mut changes, mut random) = (CapturedChanges::default(), SmallRng::seed_from_u64(1));
        let (mut source, mut target) = (BTreeMap::new(), BTreeMap::new());
        for commit_index in 0..2000u32 {
            let mut writes = WriteSet::default();
            for _ in 0..random.random_range(0..20) {
                let value = random.random_bool(0.8).then(|| Bytes::from(commit_index.to_string()));
                writes.insert(vec![random.random_range(0..50)].into(), value);
            }
            source.extend(writes.iter().map(|(key, value)| (key.clone(), value.clone())));
            match random.random_bool(0.2) {
                true => changes.add_segment(Arc::new(writes)),
                false => changes.add_small_commit(&writes),
            }
            target.extend(changes.remove_first(random.random_range(0..1500)));
            if commit_index % 20 == 0 {
                target.extend(changes.remove_first(changes.get_size_bytes()));
                assert!(changes.is_empty());
                assert_eq!(target, source, "commit_index={commit_index}");
            }
        }
    }
}
