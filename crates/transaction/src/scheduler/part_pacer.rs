//! Limits the bandwidth of a store's bulk work, the parts of large commits and of moves, so that it gives way first.
//!
//! Every sync of the log also writes the parts that were appended before it, on the leader and on its followers, so
//! unlimited parts delay the commits of all databases. Parts reserve times in turn, and so share the rate equally. The
//! limit is a rate and not a smaller window, which would starve a shard with distant replicas.

use crate::shard::Shard;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::service::WritePressure;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// 66 MB/s.
const BYTES_PER_MILLISECOND: u64 = 64 << 10;
/// A congested worker gets this fraction of the rate.
const CONGESTION_DIVISOR: u64 = 3;
/// A worker is congested above this queue delay, which is well below that at which fronts queue transactions.
const CONGESTION_DELAY: Duration = Duration::from_millis(2);
/// The unused time that later parts may use, so that a late timer does not lower the rate.
const MAX_UNUSED_US: u64 = 4000;
/// Keeps the wait of a part well below the timeout of its call, however many sources send to one store.
const MAX_WAIT_US: u64 = 5_000_000;
/// Parts are paced for this long after another database's small commit.
const PACING_TIMEOUT: Duration = Duration::from_millis(100);

/// The database and the time of a worker's latest commit without parts.
#[derive(Default)]
pub(crate) struct LastSmallCommit(Cell<Option<(DatabaseId, Instant)>>);

impl LastSmallCommit {
    pub fn record_commit(&self, database: DatabaseId, now: Instant) {
        self.0.set(Some((database, now)));
    }
}

/// Shared by the workers of a store.
#[derive(Default)]
pub(crate) struct PartPacer {
    next_part_at_us: AtomicU64,
}

impl Shard<'_> {
    /// Returns whether another database has recently committed on this worker.
    pub fn is_log_shared(&self) -> bool {
        let last_commit = self.resources.last_small_commit.0.get();
        last_commit.is_some_and(|(other, time)| other != self.database && self.now < time + PACING_TIMEOUT)
    }

    /// Returns whether replication or checkpoints lag, or the requests of other databases queue.
    pub fn is_congested(&self) -> bool {
        self.context.get_write_pressure() == WritePressure::Elevated
            || (self.is_log_shared() && self.context.get_queue_delay() > CONGESTION_DELAY)
    }

    /// Returns the time from which the caller may handle a part of `size_bytes`. It can be in the past.
    pub fn reserve_part_time(&self, size_bytes: usize) -> Instant {
        let (next_us, now_us) = (&self.resources.store_memory.part_pacer.next_part_at_us, self.now.as_micros());
        let divisor = if self.is_congested() { CONGESTION_DIVISOR } else { 1 };
        next_us.fetch_max(now_us.saturating_sub(MAX_UNUSED_US), Ordering::Relaxed);
        next_us.fetch_min(now_us + MAX_WAIT_US, Ordering::Relaxed);
        let duration_us = size_bytes as u64 * 1000 * divisor / BYTES_PER_MILLISECOND;
        Instant::from_micros(next_us.fetch_add(duration_us, Ordering::Relaxed))
    }
}
