//! Bounds how long the requests of one database occupy a worker thread that other databases use too.
//!
//! A worker sends its responses at the end of each iteration of its event loop, so a hundred cheap requests for one
//! database would delay every other response by milliseconds. Requests beyond a time slice therefore wait for a timer
//! that is due in the next iteration. The thread never idles while they wait, and they keep their order.

use crate::task::Task;
use hearthdb_base::{DatabaseId, Instant};
use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

const SLICE_DURATION: Duration = Duration::from_micros(300);
/// The cost of decoding a request and sending its response, which its measured duration excludes.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(5);
/// A request that follows the database's previous one by this long starts a new slice.
const MIN_IDLE_GAP: Duration = Duration::from_micros(500);
/// A thread counts as shared for this long after consecutive requests for different databases.
const SHARING_TIMEOUT: Duration = Duration::from_millis(100);

/// Detects whether more than one database uses a worker. A single one is faster in long iterations.
#[derive(Default)]
pub(crate) struct ThreadSharing {
    last_database: Cell<Option<DatabaseId>>,
    shared_until: Cell<Instant>,
}

impl ThreadSharing {
    /// Returns whether the thread is shared.
    pub fn record_request(&self, database: DatabaseId, now: Instant) -> bool {
        if self.last_database.replace(Some(database)).is_some_and(|previous| previous != database) {
            self.shared_until.set(now + SHARING_TIMEOUT);
        }
        now < self.shared_until.get()
    }
}

#[derive(Default)]
pub(crate) struct TimeSlice {
    used_duration: Duration,
    last_request_end: Instant,
    pub deferred: VecDeque<Task>,
}

impl TimeSlice {
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.used_duration >= SLICE_DURATION && now - self.last_request_end < MIN_IDLE_GAP
    }

    pub fn record_request(&mut self, start: Instant, end: Instant) {
        if start - std::mem::replace(&mut self.last_request_end, end) >= MIN_IDLE_GAP {
            self.start_slice();
        }
        self.used_duration += end - start + REQUEST_OVERHEAD;
    }

    pub fn start_slice(&mut self) {
        self.used_duration = Duration::ZERO;
    }

    /// Returns the oldest deferred request if the slice has time left.
    pub fn take_deferred_task(&mut self) -> Option<Task> {
        self.deferred.pop_front_if(|_| self.used_duration < SLICE_DURATION)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.deferred.is_empty()).then(|| self.last_request_end + Duration::from_micros(1))
    }
}
