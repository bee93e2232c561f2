//! Decides how an event loop spends the time between two iterations.
//!
//! | Request rate | The loop's CPU | Between iterations, the loop |
//! | --- | --- | --- |
//! | Low | | Blocks until an event arrives. |
//! | High | Its own | Polls. No sender has to wake it, and batches grow only as far as the load requires. |
//! | High | Shared with other threads | Sleeps for the rest of a minimum interval, which leaves the CPU to them. |
//!
//! An iteration has a fixed cost: a wake-up, and a write and a read per peer. A loop that runs as soon as one event is
//! ready pays that cost for almost every event until its CPU is full. That harms nobody if the CPU would otherwise be
//! idle, while each sleep adds to the latency of every round trip. See `journal/busy-polling.md`.

use crate::settings::RuntimeSettings;
use hearthdb_base::Instant;
use std::time::Duration;

const RATE_WINDOW: Duration = Duration::from_millis(10);
/// The interval grows linearly from zero to its maximum between these rates. Polling starts at the first, where an
/// unpaced loop already uses about half of its CPU.
const MIN_REQUESTS_PER_SECOND: f64 = 8_000.0;
const MAX_REQUESTS_PER_SECOND: f64 = 48_000.0;
/// Longer than a checkpoint, which may share a worker's CPU while it runs.
const CONTENTION_WINDOW: Duration = Duration::from_millis(500);
/// The CPU is shared from the first to the second of these shares of a window that the thread waits for it. Workers on
/// CPUs of their own wait about 1% of the time, and ten workers on nine CPUs 7 to 15%.
const SHARED_CPU_WAIT_SHARE: f64 = 0.1;
const OWN_CPU_WAIT_SHARE: f64 = 0.04;
/// A longer yield shows that a job computes on this CPU. A blocked worker preempts it or wakes on another CPU, but a
/// polling one waits for its whole time slice.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(500);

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
    /// Where the request rate lies between its two thresholds, from 0 to 1.
    load: f64,
    rate_window_start: Instant,
    request_count: u64,
    has_own_cpu: bool,
    contention_window_start: Instant,
    initial_cpu_wait: Duration,
    next_poll_time: Instant,
}

impl Pacer {
    pub fn new(settings: &RuntimeSettings) -> Self {
        Self {
            max_interval: Duration::from_micros(settings.max_batch_interval_us.into()),
            max_poll_duration: Duration::from_micros(settings.max_poll_us.into()),
            ..Self::default()
        }
    }

    pub fn count_request(&mut self) {
        self.request_count += 1;
    }

    pub fn record_yield(&mut self, start_time: Instant, end_time: Instant) {
        if end_time - start_time > MAX_YIELD_DURATION {
            self.next_poll_time = end_time + CONTENTION_WINDOW;
        }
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
            let rate = self.request_count as f64 / window.as_secs_f64();
            let load = (rate - MIN_REQUESTS_PER_SECOND) / (MAX_REQUESTS_PER_SECOND - MIN_REQUESTS_PER_SECOND);
            (self.load, self.rate_window_start, self.request_count) = (load.clamp(0.0, 1.0), end_time, 0);
        }
        let window = end_time - self.contention_window_start;
        if window >= CONTENTION_WINDOW {
            let max_share = if self.has_own_cpu { SHARED_CPU_WAIT_SHARE } else { OWN_CPU_WAIT_SHARE };
            let cpu_wait = read_cpu_wait();
            self.has_own_cpu = cpu_wait.is_some_and(|wait| wait < self.initial_cpu_wait + window.mul_f64(max_share));
            (self.contention_window_start, self.initial_cpu_wait) = (end_time, cpu_wait.unwrap_or_default());
        }
        if !self.has_own_cpu {
            Pause::Sleep(start_time + self.max_interval.mul_f64(self.load) - end_time)
        } else if self.load > 0.0 && end_time >= self.next_poll_time {
            Pause::Poll(self.max_poll_duration)
        } else {
            Pause::Sleep(Duration::ZERO)
        }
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
    fn sleep_only_while_the_request_rate_is_high() {
        let (mut pacer, mut end_time_us) = (create_pacer(), 0);
        for (request_count, busy_us, expected_us) in
            [(80, 50, 0), (280, 50, 150), (5000, 50, 350), (5000, 900, 0), (10, 50, 0)]
        {
            (0..request_count).for_each(|_| pacer.count_request());
            end_time_us += 10_000;
            let [start_time, end_time] = [end_time_us - busy_us, end_time_us].map(Instant::from_micros);
            assert_eq!(
                pacer.finish_iteration(start_time, end_time, || None),
                Pause::Sleep(Duration::from_micros(expected_us)),
                "request_count={request_count} busy_us={busy_us}"
            );
        }
    }

    #[test]
    fn poll_only_under_load_on_a_cpu_that_is_not_shared() {
        let (mut pacer, mut now, mut cpu_wait) = (create_pacer(), Instant::default(), Duration::ZERO);
        for (request_count, wait_ms, is_polling) in [
            (9000, 10, true),
            (9000, 70, true),
            (9000, 150, false),
            (9000, 70, false),
            (9000, 10, true),
            (100, 0, false),
        ] {
            (0..request_count).for_each(|_| pacer.count_request());
            (now, cpu_wait) = (now + Duration::from_secs(1), cpu_wait + Duration::from_millis(wait_ms));
            let pause = pacer.finish_iteration(now, now, || Some(cpu_wait));
            assert_eq!(matches!(pause, Pause::Poll(_)), is_polling, "request_count={request_count} wait_ms={wait_ms}");
        }
    }

    #[test]
    fn block_without_sleeping_after_a_long_yield() {
        let mut pacer = create_pacer();
        pacer.record_yield(Instant::from_micros(597_000), Instant::from_micros(600_000));
        let pauses = [1_000_000, 1_200_000].map(Instant::from_micros).map(|now| {
            (0..50_000).for_each(|_| pacer.count_request());
            pacer.finish_iteration(now, now, || Some(Duration::ZERO))
        });
        assert_eq!(pauses, [Pause::Sleep(Duration::ZERO), Pause::Poll(Duration::from_micros(300))]);
    }
}
