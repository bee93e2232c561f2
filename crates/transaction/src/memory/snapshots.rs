//! The store's total of open transactions, cursors and old versions, and the size of its largest consumer.

use super::lock_mutex;
use hearthdb_base::Instant;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

const BUDGET_DIVISOR: usize = 4;
/// Suffices for one sorted cursor beside the transactions of a busy store, however small its budget is.
const MIN_LIMIT_BYTES: usize = 128 << 20;
/// A report counts for one or two of these periods. Shards repeat theirs more often.
const REPORT_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct SnapshotTotal {
    pub limit_bytes: usize,
    total_bytes: AtomicUsize,
    /// The start of the current period, and the largest database in the previous and the current one.
    largest: Mutex<(Instant, [usize; 2])>,
}

impl SnapshotTotal {
    pub fn new(memory_budget_bytes: usize) -> Self {
        let limit_bytes = MIN_LIMIT_BYTES.max(memory_budget_bytes / BUDGET_DIVISOR);
        Self { limit_bytes, total_bytes: AtomicUsize::new(0), largest: Mutex::default() }
    }

    /// Changes one worker's part, and returns the sum of the other workers' parts.
    pub fn replace_part(&self, previous_bytes: usize, new_bytes: usize) -> usize {
        self.total_bytes.fetch_add(new_bytes.wrapping_sub(previous_bytes), Ordering::Relaxed) - previous_bytes
    }

    /// Records the memory of one database, and returns that of the largest.
    pub fn report_database(&self, memory_bytes: usize, now: Instant) -> usize {
        let (period_start, largest_bytes) = &mut *lock_mutex(&self.largest);
        let elapsed = now - *period_start;
        if elapsed >= REPORT_PERIOD {
            (*period_start, *largest_bytes) =
                (now, [if elapsed < 2 * REPORT_PERIOD { largest_bytes[1] } else { 0 }, 0]);
        }
        largest_bytes[1] = largest_bytes[1].max(memory_bytes);
        largest_bytes[0].max(largest_bytes[1])
    }
}
