//! The share of a worker thread's time that one database gets.
//!
//! A database earns credit for a quarter of the elapsed time, and its tasks spend it. Without credit it still runs, but
//! only for one quantum per iteration of the event loop, so that the responses to other databases, which are sent at
//! the end of an iteration, are not delayed. The thread never idles while a database waits for its next quantum.

use hearthdb_base::{DatabaseId, Instant};
use std::cell::Cell;
use std::time::Duration;

/// The largest credit, and so the longest that one statement occupies the worker's thread.
pub(crate) const MAX_INLINE_DURATION: Duration = Duration::from_millis(1);
/// A statement below this costs little more than a job would, so it runs inline without credit.
const MIN_INLINE_DURATION: Duration = Duration::from_micros(250);
const THREAD_SHARE_DIVISOR: u32 = 4;
const SHARED_QUANTUM: Duration = Duration::from_micros(300);
/// A database that is alone on its thread is faster in long iterations.
const EXCLUSIVE_QUANTUM: Duration = Duration::from_millis(4);
/// A thread counts as shared for this long after consecutive requests for different databases.
const SHARING_TIMEOUT: Duration = Duration::from_millis(100);

/// Detects whether more than one database uses a worker.
#[derive(Default)]
pub(crate) struct ThreadSharing {
    last_database: Cell<Option<DatabaseId>>,
    shared_until: Cell<Instant>,
}

impl ThreadSharing {
    pub fn record_request(&self, database: DatabaseId, now: Instant) {
        if self.last_database.replace(Some(database)).is_some_and(|previous| previous != database) {
            self.shared_until.set(now + SHARING_TIMEOUT);
        }
    }

    fn get_quantum(&self, now: Instant) -> Duration {
        if now < self.shared_until.get() { SHARED_QUANTUM } else { EXCLUSIVE_QUANTUM }
    }
}

pub(super) struct CpuBudget {
    credit: Duration,
    refilled_at: Instant,
    /// The time that counts toward the current quantum.
    overdraft: Duration,
}

impl CpuBudget {
    pub fn new(now: Instant) -> Self {
        Self { credit: MAX_INLINE_DURATION, refilled_at: now, overdraft: Duration::ZERO }
    }

    /// Reverses `get_full_credit_time`.
    pub fn from_full_credit_time(full_at: Instant, now: Instant) -> Self {
        let credit = MAX_INLINE_DURATION.saturating_sub((full_at - now) / THREAD_SHARE_DIVISOR);
        Self { credit, ..Self::new(now) }
    }

    /// Returns when the credit is full again, which describes the whole budget unless it has an overdraft.
    pub fn get_full_credit_time(&self) -> Option<Instant> {
        self.overdraft.is_zero().then(|| self.refilled_at + (MAX_INLINE_DURATION - self.credit) * THREAD_SHARE_DIVISOR)
    }

    /// Returns the time limit of a task that starts at `now`, or `None` if it must wait for the next quantum.
    pub fn get_time_limit(&mut self, sharing: &ThreadSharing, now: Instant) -> Option<Duration> {
        let elapsed = (now - self.refilled_at).min(MAX_INLINE_DURATION * THREAD_SHARE_DIVISOR);
        (self.credit, self.refilled_at) =
            ((self.credit + elapsed / THREAD_SHARE_DIVISOR).min(MAX_INLINE_DURATION), now);
        if self.credit == MAX_INLINE_DURATION {
            self.start_quantum();
        }
        (self.overdraft < sharing.get_quantum(now)).then(|| self.credit.max(MIN_INLINE_DURATION))
    }

    /// Credit lets a burst through, but does not lengthen the quanta of a database that `has_backlog`.
    pub fn charge_time(&mut self, duration: Duration, has_backlog: bool) {
        self.overdraft += if has_backlog { duration } else { duration.saturating_sub(self.credit) };
        self.credit = self.credit.saturating_sub(duration);
    }

    pub fn start_quantum(&mut self) {
        self.overdraft = Duration::ZERO;
    }
}
