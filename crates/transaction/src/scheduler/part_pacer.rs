//! Limits the log bandwidth of a store's large commits while other databases make small ones.
//!
//! Every sync of the log also writes the parts that were appended before it, on the leader and on its followers, so
//! unlimited parts delay the commits of all databases. Large commits reserve times in round-robin order, and so share
//! the rate equally. The limit is a rate and not a smaller window, which would starve a shard with distant replicas.

use hearthdb_base::{DatabaseId, Instant};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// A part has up to 128 KiB, so this is 66 MB/s.
const PART_INTERVAL_US: u64 = 2000;
/// The unused intervals that later parts may use, so that a late timer does not lower the rate.
const MAX_UNUSED_INTERVAL_COUNT: u64 = 2;
/// Parts are paced for this long after another database's small commit.
const PACING_TIMEOUT: Duration = Duration::from_millis(100);

/// The database and the time of a worker's latest commit without parts.
#[derive(Default)]
pub(crate) struct LastSmallCommit(Cell<Option<(DatabaseId, Instant)>>);

impl LastSmallCommit {
    pub fn record_commit(&self, database: DatabaseId, now: Instant) {
        self.0.set(Some((database, now)));
    }

    /// Returns whether the parts of `database` must be paced.
    pub fn requires_pacing(&self, database: DatabaseId, now: Instant) -> bool {
        self.0.get().is_some_and(|(other, proposed_at)| other != database && now < proposed_at + PACING_TIMEOUT)
    }
}

/// Shared by the workers of a store.
#[derive(Default)]
pub(crate) struct PartPacer {
    next_part_at_us: AtomicU64,
}

impl PartPacer {
    /// Returns the time from which the caller may propose one part. It can be before `now`.
    pub fn reserve_time(&self, now: Instant) -> Instant {
        let earliest_us = now.as_micros().saturating_sub(MAX_UNUSED_INTERVAL_COUNT * PART_INTERVAL_US);
        self.next_part_at_us.fetch_max(earliest_us, Ordering::Relaxed);
        Instant::from_micros(self.next_part_at_us.fetch_add(PART_INTERVAL_US, Ordering::Relaxed))
    }
}
