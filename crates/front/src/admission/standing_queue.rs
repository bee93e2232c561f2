//! Tells a standing queue from a burst, by the time that its requests have waited.
//!
//! A rejection costs a client several hundred milliseconds of backoff, so the queue of a burst is left to drain. One that
//! does not drain only adds latency. This is the CoDel rule, with a second threshold for a queue that grows quickly.

use hearthdb_base::Instant;
use std::time::Duration;

/// The wait to which a standing queue is cut.
pub const TARGET_WAIT: Duration = Duration::from_millis(100);
/// A queue is standing once every request has waited for `TARGET_WAIT` during this long, or one for `MAX_BURST_WAIT`.
const MAX_BURST_DURATION: Duration = Duration::from_secs(3);
pub const MAX_BURST_WAIT: Duration = Duration::from_millis(500);
/// Rejections shorten the waits, so the queue counts as standing for this long after each.
const HOLD_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct StandingQueueDetector {
    above_target_since: Option<Instant>,
    standing_until: Instant,
}

impl StandingQueueDetector {
    pub fn is_standing(&self, now: Instant) -> bool {
        now < self.standing_until
    }

    /// Called for each request that is admitted, also without a wait.
    pub fn record_wait(&mut self, now: Instant, wait: Duration) {
        self.above_target_since = (wait >= TARGET_WAIT).then(|| self.above_target_since.unwrap_or(now));
        if wait >= MAX_BURST_WAIT || self.above_target_since.is_some_and(|time| now - time >= MAX_BURST_DURATION) {
            self.record_rejection(now);
        }
    }

    pub fn record_rejection(&mut self, now: Instant) {
        self.standing_until = now + HOLD_DURATION;
    }
}
