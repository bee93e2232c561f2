//! Tells the other threads of a node up to which time an event loop has read its sockets.

use hearthdb_base::Instant;
use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
pub struct InputProgress {
    /// The worker has handled a read from each socket that was readable before this time.
    read_time_us: AtomicU64,
    /// The loop does not block until `read_time_us` exceeds this.
    requested_time_us: AtomicU64,
}

impl InputProgress {
    pub fn set_read_time(&self, time: Instant) {
        self.read_time_us.store(time.as_micros(), Ordering::Release);
    }

    pub fn has_passed_time(&self, time: Instant) -> bool {
        self.read_time_us.load(Ordering::Acquire) > time.as_micros()
    }

    /// Returns whether the caller must wake the loop.
    pub fn request_time(&self, time: Instant) -> bool {
        self.requested_time_us.fetch_max(time.as_micros(), Ordering::AcqRel) < time.as_micros()
    }

    pub fn has_pending_request(&self) -> bool {
        !self.has_passed_time(Instant::from_micros(self.requested_time_us.load(Ordering::Acquire)))
    }
}
