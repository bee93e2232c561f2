//! The timeout of the calls that read a feed, a snapshot or a proof from another region, whose link may have any speed.
//!
//! A response that arrives after its call's timeout is discarded, and the next call requests the same bytes. So the
//! timeout grows until a response fits, also behind the discarded ones.

use hearthdb_base::Instant;
use std::time::Duration;

/// A lost request or response delays a pull on a fast link by this long.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_hours(1);
/// Each timeout wastes one response, so it grows quickly.
const GROWTH_FACTOR: u32 = 8;
/// The next call may take this many times as long as the last successful one.
const DURATION_FACTOR: u32 = 4;

#[derive(Default)]
pub struct PullTimeout {
    timeout: Duration,
    start_time: Instant,
}

impl PullTimeout {
    /// Returns the timeout of a call that starts `now`.
    pub fn start_call(&mut self, now: Instant) -> Duration {
        (self.timeout, self.start_time) = (self.timeout.clamp(MIN_TIMEOUT, MAX_TIMEOUT), now);
        self.timeout
    }

    /// A call that fails before its timeout, as to an unreachable region, says nothing about the link's speed.
    pub fn finish_call(&mut self, now: Instant, has_response: bool) {
        let duration = now - self.start_time;
        if has_response {
            self.timeout = (duration * DURATION_FACTOR).max(self.timeout / DURATION_FACTOR);
        } else if duration >= self.timeout {
            self.timeout *= GROWTH_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The link sends the responses in order, also those whose call has timed out.
    #[test]
    fn finish_every_pull_at_any_link_speed() {
        for transfer_duration in [1, 3, 30, 300].map(Duration::from_secs) {
            let (mut timeout, mut now, mut idle_time) =
                (PullTimeout::default(), Instant::default(), Instant::default());
            let mut response_count = 0;
            while response_count < 100 {
                idle_time = idle_time.max(now) + transfer_duration;
                now = idle_time.min(now + timeout.start_call(now));
                timeout.finish_call(now, now == idle_time);
                response_count += u32::from(now == idle_time);
                assert!(now - Instant::default() < transfer_duration * 120, "transfer_duration={transfer_duration:?}");
            }
        }
    }
}
