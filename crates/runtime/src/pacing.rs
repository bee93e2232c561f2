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
const CONTENTION_WINDOW: Duration = Duration::from_millis(100);
/// A polling thread that waits for its CPU for this share of a window shares that CPU.
const SHARED_CPU_WAIT_SHARE: f64 = 0.2;
/// A blocking thread preempts others, so it waits less on the same CPU. Below this share it tries polling.
const OWN_CPU_WAIT_SHARE: f64 = 0.1;
/// Each attempt on a shared CPU costs latency, so the delay between attempts doubles up to this.
const MAX_POLL_RETRY_DELAY: Duration = Duration::from_secs(4);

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
    contention: CpuContention,
}

impl Pacer {
    /// Under a CPU quota the loop never polls, because that would use up the time of the process's other threads.
    pub fn new(settings: &RuntimeSettings, has_cpu_quota: bool) -> Self {
        let max_poll_us = if has_cpu_quota { 0 } else { settings.max_poll_us };
        Self {
            max_interval: Duration::from_micros(settings.max_batch_interval_us.into()),
            max_poll_duration: Duration::from_micros(max_poll_us.into()),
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
        if !self.max_poll_duration.is_zero() {
            self.contention.update_state(end_time, read_cpu_wait);
        }
        if self.contention.has_own_cpu {
            return Pause::Poll(self.max_poll_duration);
        }
        let fraction = (self.events_per_second - MIN_PACED_EVENTS_PER_SECOND)
            / (MAX_PACED_EVENTS_PER_SECOND - MIN_PACED_EVENTS_PER_SECOND);
        Pause::Sleep(start_time + self.max_interval.mul_f64(fraction.clamp(0.0, 1.0)) - end_time)
    }
}

/// Infers whether the thread has a CPU of its own from the time that it waits for one.
#[derive(Default)]
struct CpuContention {
    has_own_cpu: bool,
    window_start: Instant,
    initial_cpu_wait: Duration,
    retry_delay: Duration,
    retry_time: Instant,
}

impl CpuContention {
    fn update_state(&mut self, now: Instant, read_cpu_wait: impl FnOnce() -> Option<Duration>) {
        let window = now - self.window_start;
        if window < CONTENTION_WINDOW {
            return;
        }
        let cpu_wait = read_cpu_wait();
        let max_share = if self.has_own_cpu { SHARED_CPU_WAIT_SHARE } else { OWN_CPU_WAIT_SHARE };
        let is_wait_short = cpu_wait.is_some_and(|wait| wait < self.initial_cpu_wait + window.mul_f64(max_share));
        if self.has_own_cpu && is_wait_short {
            self.retry_delay = self.retry_delay * 3 / 4;
        } else if self.has_own_cpu {
            self.retry_delay = (self.retry_delay * 2).clamp(CONTENTION_WINDOW, MAX_POLL_RETRY_DELAY);
            self.retry_time = now + self.retry_delay;
        }
        self.has_own_cpu = is_wait_short && now >= self.retry_time;
        (self.window_start, self.initial_cpu_wait) = (now, cpu_wait.unwrap_or_default());
    }
}

/// Returns whether the process's control group allows less CPU time than its CPUs have.
pub fn has_cpu_quota() -> bool {
    let counts = std::thread::available_parallelism().ok().zip(rustix::thread::sched_getaffinity(None).ok());
    counts.is_some_and(|(usable_count, cpus)| usable_count.get() < cpus.count() as usize)
}

/// Returns the total time for which the calling thread was runnable without running.
pub fn read_cpu_wait() -> Option<Duration> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(text.split(' ').nth(1)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pacer(has_cpu_quota: bool) -> Pacer {
        let settings = RuntimeSettings { max_batch_interval_us: 400, max_poll_us: 300, ..RuntimeSettings::default() };
        Pacer::new(&settings, has_cpu_quota)
    }

    /// Runs `window_count` contention windows with `event_count` events each, and returns after which the loop polls.
    /// `get_wait_ms` receives whether the loop has polled in the window.
    fn simulate_windows(
        mut pacer: Pacer,
        window_count: u32,
        event_count: u32,
        get_wait_ms: impl Fn(u32, bool) -> u64,
    ) -> Vec<u32> {
        let (mut cpu_wait, mut is_polling) = (Duration::ZERO, false);
        let run_window = |&index: &u32| {
            (0..event_count).for_each(|_| pacer.count_event());
            cpu_wait += Duration::from_millis(get_wait_ms(index, is_polling));
            let now = Instant::default() + CONTENTION_WINDOW * (index + 1);
            is_polling = matches!(pacer.finish_iteration(now, now, || Some(cpu_wait)), Pause::Poll(_));
            is_polling
        };
        (0..window_count).filter(run_window).collect()
    }

    #[test]
    fn poll_only_under_load_without_a_quota() {
        assert_eq!(simulate_windows(create_pacer(false), 3, 2000, |_, _| 0), [0, 1, 2]);
        assert!(simulate_windows(create_pacer(false), 3, 1000, |_, _| 0).is_empty());
        assert!(simulate_windows(create_pacer(true), 3, 2000, |_, _| 0).is_empty());
    }

    #[test]
    fn poll_only_while_the_cpu_is_not_shared() {
        let waits_ms = [15, 5, 15, 25, 15, 5];
        assert_eq!(simulate_windows(create_pacer(false), 6, 2000, |index, _| waits_ms[index as usize]), [1, 2, 5]);
    }

    #[test]
    fn retry_rarely_if_only_a_polling_thread_waits() {
        let indexes = simulate_windows(create_pacer(false), 160, 2000, |_, is_polling| if is_polling { 50 } else { 0 });
        assert_eq!(indexes, [0, 2, 5, 10, 19, 36, 69, 110, 151]);
    }

    #[test]
    fn sleep_only_while_the_event_rate_is_high() {
        let (mut pacer, mut end_time_us) = (create_pacer(false), 0);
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
