//! An ordered map that the workers of a front share, split so that they rarely contend for a lock.
//!
//! Clients choose the keys, so each partition is a B-tree: its cost does not depend on a hash function.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::atomic::{AtomicUsize, Ordering};

const PARTITION_COUNT: usize = 256;

/// Aligned so that two locks never share a cache line.
#[repr(align(64))]
struct Partition<K, V>(Mutex<BTreeMap<K, V>>);

pub struct ShardedMap<K, V> {
    partitions: Vec<Partition<K, V>>,
    entry_count: AtomicUsize,
    next_sweep_index: AtomicUsize,
}

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        let partitions = (0..PARTITION_COUNT).map(|_| Partition(Mutex::default())).collect();
        Self { partitions, entry_count: AtomicUsize::new(0), next_sweep_index: AtomicUsize::new(0) }
    }
}

impl<K: Ord, V> ShardedMap<K, V> {
    pub fn get_entry_count(&self) -> usize {
        self.entry_count.load(Ordering::Relaxed)
    }

    /// Runs `update` on the partition of `partition_key`, under its lock. Each key must have one partition key.
    pub fn update_partition<R>(
        &self,
        partition_key: &impl std::hash::Hash,
        update: impl FnOnce(&mut BTreeMap<K, V>) -> R,
    ) -> R {
        self.update_at_index(
            std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, partition_key) as usize,
            update,
        )
    }

    /// Applies `retain` to one partition. Successive calls cover all partitions in round-robin order.
    pub fn sweep_next_partition(&self, keep: impl FnMut(&K, &mut V) -> bool) {
        self.update_at_index(self.next_sweep_index.fetch_add(1, Ordering::Relaxed), |entries| entries.retain(keep));
    }

    /// Applies `retain` to the keys in `range`, in all partitions.
    pub fn retain_entries(&self, range: impl RangeBounds<K> + Clone, mut keep: impl FnMut(&K, &mut V) -> bool) {
        for index in 0..PARTITION_COUNT {
            self.update_at_index(index, |entries| {
                entries.extract_if(range.clone(), |key, value| !keep(key, value)).for_each(drop);
            });
        }
    }

    fn update_at_index<R>(&self, index: usize, update: impl FnOnce(&mut BTreeMap<K, V>) -> R) -> R {
        let mut entries = self.partitions[index % PARTITION_COUNT].0.lock();
        let previous_count = entries.len();
        let result = update(&mut entries);
        if entries.len() != previous_count {
            self.entry_count.fetch_add(entries.len().wrapping_sub(previous_count), Ordering::Relaxed);
        }
        result
    }
}
