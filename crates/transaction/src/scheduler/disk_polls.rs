//! Decides whether a task waits for the disk by running again on the worker's thread, or in a job.
//!
//! A read that misses the page cache has started the disk read. Running a short task again costs less than two context
//! switches to a job thread and back. That does not hold for a slow disk, or a file system that starts no read.

use crate::task::Progress;
use std::cell::Cell;
use std::time::Duration;

/// About one read of an SSD.
pub(super) const DISK_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// A task that still needs the disk after this many runs, or this much time in them, leaves the waiting to a job.
const MAX_POLL_COUNT: u32 = 10;
const MAX_POLL_TIME: Duration = Duration::from_millis(1);
/// After this many tasks in a row have polled in vain, only one in `TRIAL_INTERVAL` tries.
const MAX_FAILURE_COUNT: u32 = 16;
const TRIAL_INTERVAL: u64 = 61;

/// One per worker.
#[derive(Default)]
pub(crate) struct DiskPolls {
    consecutive_failure_count: Cell<u32>,
}

impl DiskPolls {
    pub fn should_poll(&self, progress: &Progress) -> bool {
        progress.disk_poll_time < MAX_POLL_TIME
            && (self.consecutive_failure_count.get() < MAX_FAILURE_COUNT
                || progress.id.0.is_multiple_of(TRIAL_INTERVAL))
    }

    /// Follows a run of `run_duration` that has ended with `Blocked::DiskRead`.
    pub fn record_poll(&self, progress: &mut Progress, run_duration: Duration) {
        progress.disk_poll_time += run_duration.max(MAX_POLL_TIME / MAX_POLL_COUNT);
        if progress.disk_poll_time >= MAX_POLL_TIME {
            self.consecutive_failure_count.update(|count| count.saturating_add(1));
        }
    }

    pub fn record_finished_task(&self, progress: &Progress) {
        if !progress.disk_poll_time.is_zero() && self.should_poll(progress) {
            self.consecutive_failure_count.set(0);
        }
    }
}
