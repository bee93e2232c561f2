//! Decides how an event loop spends the time between two iterations.
//!
//! | Event rate | The loop's CPU | Between iterations, the loop |
//! | --- | --- | --- |
//! | Low | | Blocks until an event arrives. |
//! | High | Its own | Polls. No sender has to wake it, and batches grow only as far as the load requires. |
//! | High | Shared with other threads | Sleeps for the rest of a minimum interval, which leaves the CPU to them. |
//!
//! An iteration has a fixed cost: a wake-up, and a write and a read per peer. A loop that runs as soon as one event is
//! ready pays that cost for almost every event until its CPU is full. That harms nobody if the CPU would otherwise be
//! idle, while each sleep adds to the latency of every round trip. See `journal/performance/polling.md`.

use crate::settings::RuntimeSettings;
use hearthdb_base::Instant;
use std::time::Duration;

const RATE_WINDOW: Duration = Duration::from_millis(10);
/// At this rate a blocking loop already uses about a third of its CPU, mostly for waking up.
const MIN_POLLING_EVENTS_PER_SECOND: f64 = 12_000.0;
/// On a shared CPU, the interval grows linearly from zero to its maximum between these rates.
const MIN_PACED_EVENTS_PER_SECOND: f64 = 20_000.0;
const MAX_PACED_EVENTS_PER_SECOND: f64 = 60_000.0;
const CONTENTION_WINDOW: Duration = Duration::from_millis(250);
/// The CPU is shared from the first to the second of these shares of a window that the thread waits for it.
const SHARED_CPU_WAIT_SHARE: f64 = 0.2;
const OWN_CPU_WAIT_SHARE: f64 = 0.1;

#[derive(Debug, PartialEq, Eq)]
pub enum Pause {
    /// Sleep this long outside `epoll_wait`, and then block.
    Sleep(Duration),
    /// Poll at most this long, and then block.
    Poll(Duration),
}

#[derive(Default)]
pub struct Pacer {
    max_interval: Duration,
    max_poll_duration: Duration,
    events_per_second: f64,
    rate_window_start: Instant,
    event_count: u64,
    has_own_cpu: bool,
    contention_window_start: Instant,
    initial_cpu_wait: Duration,
}

impl Pacer {
    pub fn new(settings: &RuntimeSettings) -> Self {
        Self {
            max_interval: Duration::from_micros(settings.max_batch_interval_us.into()),
            max_poll_duration: Duration::from_micros(settings.max_poll_us.into()),
            ..Self::default()
        }
    }

    pub fn count_event(&mut self) {
        self.event_count += 1;
    }

    /// Returns the pause after the iteration that ran from `start_time` to `end_time`. `read_cpu_wait` returns the
    /// total time for which the thread has waited for a CPU, if the kernel reports it.
    pub fn finish_iteration(
        &mut self,
        start_time: Instant,
        end_time: Instant,
        read_cpu_wait: impl FnOnce() -> Option<Duration>,
    ) -> Pause {
        let window = end_time - self.rate_window_start;
        if window >= RATE_WINDOW {
            self.events_per_second = self.event_count as f64 / window.as_secs_f64();
            (self.rate_window_start, self.event_count) = (end_time, 0);
        }
        if self.events_per_second < MIN_POLLING_EVENTS_PER_SECOND {
            return Pause::Sleep(Duration::ZERO);
        }
        let window = end_time - self.contention_window_start;
        if window >= CONTENTION_WINDOW {
            let max_share = if self.has_own_cpu { SHARED_CPU_WAIT_SHARE } else { OWN_CPU_WAIT_SHARE };
            let cpu_wait = read_cpu_wait();
            self.has_own_cpu = cpu_wait.is_some_and(|wait| wait < self.initial_cpu_wait + window.mul_f64(max_share));
            (self.contention_window_start, self.initial_cpu_wait) = (end_time, cpu_wait.unwrap_or_default());
        }
        if self.has_own_cpu {
            return Pause::Poll(self.max_poll_duration);
        }
        let fraction = (self.events_per_second - MIN_PACED_EVENTS_PER_SECOND)
            / (MAX_PACED_EVENTS_PER_SECOND - MIN_PACED_EVENTS_PER_SECOND);
        Pause::Sleep(start_time + self.max_interval.mul_f64(fraction.clamp(0.0, 1.0)) - end_time)
    }
}

/// Returns the total time for which the calling thread was runnable without running, also due to a CPU quota.
pub fn read_cpu_wait() -> Option<Duration> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(text.split(' ').nth(1)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pacer() -> Pacer {
        Pacer::new(&RuntimeSettings { max_batch_interval_us: 400, max_poll_us: 300, ..RuntimeSettings::default() })
    }

    #[test]
    fn sleep_only_while_the_event_rate_is_high() {
        let (mut pacer, mut end_time_us) = (create_pacer(), 0);
        for (event_count, busy_us, expected_us) in
            [(100, 50, 0), (400, 50, 150), (5000, 50, 350), (5000, 900, 0), (10, 50, 0)]
        {
            (0..event_count).for_each(|_| pacer.count_event());
            end_time_us += 10_000;
            let [start_time, end_time] = [end_time_us - busy_us, end_time_us].map(Instant::from_micros);
            assert_eq!(
                pacer.finish_iteration(start_time, end_time, || None),
                Pause::Sleep(Duration::from_micros(expected_us)),
                "event_count={event_count} busy_us={busy_us}"
            );
        }
    }
}
