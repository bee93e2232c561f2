//! Counts and limits the memory of changes that snapshots still read after a checkpoint has stored them.
//!
//! After each checkpoint and each tick, a job discards the rows that no snapshot can see. Above the limit it *revokes* the
//! oldest changes of the keyspace that retains the most. That frees them at once, whoever holds their snapshots: reads
//! that need them fail, and `Snapshot::is_revoked` tells the owners. Changes of a snapshot with `raise_priority` come last.

use crate::KeyspaceId;
use crate::error::StorageError;
use crate::row_map::Version;
use crate::table::cache::BlockCache;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

const BUDGET_DIVISOR: usize = 4;
/// Suffices for a snapshot that sees one commit of the largest size, however small the budget is.
const MIN_LIMIT_BYTES: usize = 64 << 20;

pub(super) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn describe_revocation() -> StorageError {
    let message = "the snapshot was revoked, because snapshots retained over a quarter of storage.memory_budget_bytes";
    StorageError::Exhausted(io::Error::new(io::ErrorKind::OutOfMemory, message))
}

/// The versions of the views that exist.
#[derive(Default)]
pub(super) struct ViewCounts {
    /// Ascending by version.
    counts: SmallVec<[(Version, u32); 2]>,
    /// The length of `counts` at the latest `list_versions_if_changed`.
    listed_count: Option<usize>,
}

impl ViewCounts {
    /// No view may have a higher version.
    pub fn add_view(&mut self, version: Version) {
        match self.counts.last_mut() {
            Some((last_version, count)) if *last_version == version => *count += 1,
            _ => self.counts.push((version, 1)),
        }
    }

    pub fn remove_view(&mut self, version: Version) {
        let index = self.counts.binary_search_by_key(&version, |(version, _)| *version).expect("the view was added");
        self.counts[index].1 -= 1;
        if self.counts[index].1 == 0 {
            self.counts.remove(index);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn list_versions(&self) -> SmallVec<[Version; 8]> {
        self.counts.iter().map(|(version, _)| *version).collect()
    }

    /// Returns `None` if the previous call has returned the same versions. No view may be added after the first call.
    pub fn list_versions_if_changed(&mut self) -> Option<SmallVec<[Version; 8]>> {
        (self.listed_count.replace(self.counts.len()) != Some(self.counts.len())).then(|| self.list_versions())
    }
}

/// A part of one keyspace's changes that only views refer to. One job at a time calls these methods.
pub(super) trait RetainedChanges: Send + Sync {
    /// Frees most of what no view can see, and returns the memory of the rest. Blocks.
    fn compact_changes(&self, cache: &BlockCache) -> usize;

    fn revoke_changes(&self);

    /// Returns whether `Snapshot::raise_priority` was called for any view so far.
    fn has_priority(&self) -> bool;
}

/// A shared handle to the memory that the snapshots of all engines of a node retain.
#[derive(Clone, Debug, Default)]
pub struct RetainedTotal(Arc<AtomicUsize>);

/// The part of one engine.
#[derive(Default)]
pub(crate) struct RetainedMemory {
    /// Oldest first.
    changes: Mutex<Vec<(KeyspaceId, Weak<dyn RetainedChanges>)>>,
    /// At the latest `enforce_limit`.
    memory_bytes: AtomicUsize,
    total: RetainedTotal,
}

impl RetainedMemory {
    pub fn new(total: RetainedTotal) -> Self {
        Self { changes: Mutex::default(), memory_bytes: AtomicUsize::new(0), total }
    }

    pub(super) fn add_changes(&self, keyspace: KeyspaceId, changes: Weak<dyn RetainedChanges>) {
        lock_mutex(&self.changes).push((keyspace, changes));
    }

    pub fn is_empty(&self) -> bool {
        lock_mutex(&self.changes).is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    /// Returns the memory of the node's other engines.
    fn set_memory_bytes(&self, memory_bytes: usize) -> usize {
        let previous_bytes = self.memory_bytes.swap(memory_bytes, Ordering::Relaxed);
        self.total.0.fetch_add(memory_bytes.wrapping_sub(previous_bytes), Ordering::Relaxed) - previous_bytes
    }

    /// An engine may use what the node's other `engine_count - 1` engines leave, and at least an equal share. Blocks.
    pub fn enforce_limit(&self, cache: &BlockCache, budget_bytes: usize, engine_count: usize) {
        let mut entries = std::mem::take(&mut *lock_mutex(&self.changes));
        let mut keyspaces = BTreeMap::<_, (usize, VecDeque<_>)>::new();
        entries.retain(|(keyspace, entry)| {
            let Some(changes) = entry.upgrade() else { return false };
            let memory_bytes = changes.compact_changes(cache);
            let (keyspace_bytes, parts) = keyspaces.entry((Reverse(changes.has_priority()), *keyspace)).or_default();
            *keyspace_bytes += memory_bytes;
            parts.push_back((memory_bytes, entry.clone()));
            true
        });
        lock_mutex(&self.changes).splice(..0, entries);

        let mut largest = BinaryHeap::from_iter(
            keyspaces.iter().map(|((priority, keyspace), (bytes, _))| (*priority, *bytes, *keyspace)),
        );
        let mut memory_bytes = largest.iter().map(|(_, bytes, _)| bytes).sum();
        let total_limit_bytes = MIN_LIMIT_BYTES.max(budget_bytes / BUDGET_DIVISOR);
        let unused_bytes = total_limit_bytes.saturating_sub(self.set_memory_bytes(memory_bytes));
        while memory_bytes > unused_bytes.max(total_limit_bytes / engine_count) {
            let (priority, keyspace_bytes, keyspace) = largest.pop().expect("a keyspace with parts stays in the heap");
            let oldest_part = keyspaces.get_mut(&(priority, keyspace)).and_then(|(_, parts)| parts.pop_front());
            let Some((part_bytes, entry)) = oldest_part else { continue };
            if let Some(changes) = entry.upgrade().filter(|_| part_bytes > 0) {
                changes.revoke_changes();
                metrics::counter!("hearthdb_storage_revoked_snapshot_bytes_total").increment(part_bytes as u64);
            }
            memory_bytes -= part_bytes;
            largest.push((priority, keyspace_bytes - part_bytes, keyspace));
        }
        self.set_memory_bytes(memory_bytes);
    }
}

impl Drop for RetainedMemory {
    fn drop(&mut self) {
        self.set_memory_bytes(0);
    }
}
