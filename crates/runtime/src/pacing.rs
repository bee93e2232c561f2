//! Spaces the iterations of a busy event loop, so that each handles a larger batch.
//!
//! An iteration has a fixed cost: a wake-up, and a write and a read per peer. A loop that runs as soon as one event is
//! ready pays that cost for almost every event until its core is full. A busy loop therefore sleeps for the rest of a
//! minimum interval outside `epoll_wait`, where senders do not have to wake it. The interval depends on the rate of
//! events, and is zero at light load. See `journal/performance/event-loop.md`.

use hearthdb_base::Instant;
use std::time::Duration;

const RATE_WINDOW: Duration = Duration::from_millis(10);
/// The interval grows linearly from zero to its maximum between these rates.
const MIN_EVENTS_PER_SECOND: f64 = 20_000.0;
const MAX_EVENTS_PER_SECOND: f64 = 60_000.0;

#[derive(Default)]
pub struct Pacer {
    max_interval: Duration,
    interval: Duration,
    window_start: Instant,
    event_count: u64,
}

impl Pacer {
    pub fn new(max_interval: Duration) -> Self {
        Self { max_interval, ..Self::default() }
    }

    pub fn count_event(&mut self) {
        self.event_count += 1;
    }

    /// Returns how long to sleep after the iteration that ran from `start_time` to `end_time`.
    pub fn finish_iteration(&mut self, start_time: Instant, end_time: Instant) -> Duration {
        let window = end_time - self.window_start;
        if window >= RATE_WINDOW {
            let rate = self.event_count as f64 / window.as_secs_f64();
            let fraction = (rate - MIN_EVENTS_PER_SECOND) / (MAX_EVENTS_PER_SECOND - MIN_EVENTS_PER_SECOND);
            self.interval = self.max_interval.mul_f64(fraction.clamp(0.0, 1.0));
            (self.window_start, self.event_count) = (end_time, 0);
        }
        start_time + self.interval - end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleep_only_while_the_event_rate_is_high() {
        let mut pacer = Pacer::new(Duration::from_micros(400));
        let mut end_time_us = 0;
        for (event_count, busy_us, expected_us) in
            [(100, 50, 0), (400, 50, 150), (5000, 50, 350), (5000, 900, 0), (10, 50, 0)]
        {
            (0..event_count).for_each(|_| pacer.count_event());
            end_time_us += 10_000;
            let sleep =
                pacer.finish_iteration(Instant::from_micros(end_time_us - busy_us), Instant::from_micros(end_time_us));
            assert_eq!(sleep.as_micros(), expected_us, "event_count={event_count} busy_us={busy_us}");
        }
    }
}
