//! Tells a burst, which a queue absorbs, from an overload, in which a queue would only add latency.

use hearthdb_base::Instant;
use std::time::Duration;

/// The rate of admissions is measured for at least this long, because the limiter's rate fluctuates.
const MIN_MEASURED_DURATION: Duration = Duration::from_secs(1);
/// An overload ends after this long without a rejection.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BurstDetector {
    /// A backlog that takes longer to admit is an overload.
    max_wait: Duration,
    /// When the queue was last empty, and the requests that have entered it since.
    backlog_started_at: Instant,
    queued_count: usize,
    overloaded_until: Instant,
}

impl BurstDetector {
    pub fn new(max_wait: Duration) -> Self {
        Self { max_wait, ..Self::default() }
    }

    /// Returns whether a request may enter a queue of `queue_length`. `overload_capacity` applies only in an overload.
    pub fn accept_request(&mut self, now: Instant, queue_length: usize, overload_capacity: usize) -> bool {
        if queue_length == 0 {
            (self.backlog_started_at, self.queued_count) = (now, 0);
        }
        let elapsed = now - self.backlog_started_at;
        let admitted_count = self.queued_count.saturating_sub(queue_length) as f64;
        let exceeds_burst = elapsed >= MIN_MEASURED_DURATION.min(self.max_wait)
            && elapsed.mul_f64(queue_length as f64) >= self.max_wait.mul_f64(admitted_count);
        if queue_length >= overload_capacity && (exceeds_burst || now < self.overloaded_until) {
            self.overloaded_until = now + OVERLOAD_TIMEOUT;
            return false;
        }
        self.queued_count += 1;
        true
    }
}
