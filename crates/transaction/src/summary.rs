//! What a leader remembers of a recently used database while nothing runs on it.
//!
//! Most databases have no transaction at any given time. Their `Database` is dropped as soon as its last one ends, so
//! the next activation reuses memory that is still in the CPU cache, and no timer visits them. A summary holds what
//! that activation would otherwise read from storage. See `journal/transactions/request-cost.md`.
//!
//! # Invariants
//! - A database has either a `Database` or a summary, never both. Only a `Database` proposes writes, so a summary
//!   cannot become stale within its term.
//! - Discarding a summary is always safe.

use crate::resources::{Charge, Resources};
use crate::scheduler::SchedulerSummary;
use crate::serving::CopySummary;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::service::PrefetchStep;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Growing or scanning one partition takes well under a millisecond, with a million summaries in all.
const PARTITION_COUNT: usize = 128;
/// A summary lasts between one and two of these after its database's last use.
const RETENTION: Duration = Duration::from_secs(64);

pub(crate) struct Summary {
    pub copy: CopySummary,
    pub scheduler: SchedulerSummary,
    /// The end of the period whose CPU time `scheduler` has, at most a second after the last use.
    pub next_cleanup_at: Instant,
}

impl Summary {
    /// Assumes a half-full hash table.
    fn get_memory_bytes(&self) -> usize {
        2 * size_of::<(DatabaseId, Self)>() + self.copy.get_heap_bytes()
    }
}

/// The summaries of one shard.
pub(crate) struct Summaries {
    partitions: Vec<FxHashMap<DatabaseId, Summary>>,
    memory: Charge,
    next_scan_at: Instant,
    next_scanned_index: usize,
}

impl Summaries {
    pub fn new(resources: &Resources) -> Self {
        Self {
            partitions: std::iter::repeat_with(FxHashMap::default).take(PARTITION_COUNT).collect(),
            memory: resources.summary_bytes.add_charge(0),
            next_scan_at: Instant::default(),
            next_scanned_index: 0,
        }
    }

    pub fn take_summary(&mut self, id: DatabaseId) -> Option<Summary> {
        let summary = self.partitions[select_partition(id)].remove(&id)?;
        self.memory.set_amount(self.memory.get_amount() - summary.get_memory_bytes());
        Some(summary)
    }

    pub fn insert_summary(&mut self, id: DatabaseId, summary: Summary) {
        self.memory.set_amount(self.memory.get_amount() + summary.get_memory_bytes());
        let previous = self.partitions[select_partition(id)].insert(id, summary);
        assert!(previous.is_none(), "database {} was active and had a summary", id.0);
    }

    /// Scans at most one partition. Returns when the next is due, unless no summary remains.
    pub fn remove_expired(&mut self, now: Instant) -> Option<Instant> {
        if now >= self.next_scan_at && self.memory.get_amount() > 0 {
            self.next_scan_at = now + RETENTION / PARTITION_COUNT as u32;
            let partition = &mut self.partitions[self.next_scanned_index];
            self.next_scanned_index = (self.next_scanned_index + 1) % PARTITION_COUNT;
            let removed = partition.extract_if(|_, summary| now - summary.next_cleanup_at >= RETENTION);
            let removed_bytes: usize = removed.map(|(_, summary)| summary.get_memory_bytes()).sum();
            partition.shrink_to(2 * partition.len());
            self.memory.set_amount(self.memory.get_amount() - removed_bytes);
        }
        (self.memory.get_amount() > 0).then_some(self.next_scan_at)
    }

    pub fn prefetch_summary(&self, id: DatabaseId, step: PrefetchStep) -> Option<&Summary> {
        self.partitions[select_partition(id)].get(&id).inspect(|summary| match step {
            PrefetchStep::First => prefetch_memory::<Summary>(summary),
            PrefetchStep::Second => prefetch_memory::<str>(&summary.copy.name),
            _ => {}
        })
    }
}

/// The ids of one shard may have a common stride, so all their bits take part.
fn select_partition(id: DatabaseId) -> usize {
    (id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize % PARTITION_COUNT
}

impl Drop for Summaries {
    fn drop(&mut self) {
        hearthdb_base::drop_in_background(std::mem::take(&mut self.partitions));
    }
}
