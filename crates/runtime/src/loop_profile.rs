//! Measures the iterations of an event loop, and logs what a long one did.
//!
//! The clock is read only when the kind of step changes, so a batch of requests from a peer costs two reads.

use crate::clock;
use hearthdb_base::Instant;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::worker::Event;
use metrics::{Counter, Histogram, counter, histogram};
use std::time::Duration;

/// An iteration is logged if it reaches either. Time beyond the CPU time was spent preempted or blocked.
const MIN_LOGGED_CPU_TIME: Duration = Duration::from_millis(5);
const MIN_LOGGED_DURATION: Duration = Duration::from_millis(25);
/// Shorter iterations are only counted.
const MIN_LONG_DURATION: Duration = Duration::from_micros(2500);
/// Reading the CPU time takes a system call, so an iteration's CPU time may include this much of the preceding ones.
const CPU_TIME_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// Within this time of a line, only an iteration of twice its duration is logged.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    SocketRead,
    ClientData,
    Request,
    Response,
    Replication,
    JobCompletion,
    OtherEvent,
    Flush,
    SocketWrite,
}

/// Indexed by `Step`.
const STEP_NAMES: [&str; 9] = [
    "socket_read",
    "client_data",
    "request",
    "response",
    "replication",
    "job_completion",
    "other_event",
    "flush",
    "socket_write",
];

impl Step {
    pub fn from_event(event: &Event<'_>) -> Self {
        match event {
            Event::ClientData { .. } => Self::ClientData,
            Event::Message { message: Message::Request { .. } | Message::Probe(_), .. } => Self::Request,
            Event::Message { message: Message::Response { .. } | Message::ProbeReply { .. }, .. } => Self::Response,
            Event::Message { message: Message::Replication(_), .. } => Self::Replication,
            Event::JobCompleted { .. } => Self::JobCompletion,
            _ => Self::OtherEvent,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct StepTotal {
    count: u32,
    duration: Duration,
}

#[derive(Default)]
struct LogLimiter {
    next_time: Instant,
    last_duration: Duration,
    suppressed_count: u64,
}

impl LogLimiter {
    /// Returns the number of lines suppressed before this one, or `None` to suppress it too.
    fn admit_line(&mut self, now: Instant, duration: Duration) -> Option<u64> {
        if now < self.next_time && duration < 2 * self.last_duration {
            self.suppressed_count += 1;
            return None;
        }
        (self.next_time, self.last_duration) = (now + LOG_INTERVAL, duration);
        Some(std::mem::take(&mut self.suppressed_count))
    }
}

pub struct LoopProfile {
    worker: u8,
    start_time: Instant,
    initial_cpu_time: Duration,
    next_cpu_sample_time: Instant,
    step: Step,
    step_start_time: Instant,
    totals: [StepTotal; STEP_NAMES.len()],
    log_limiter: LogLimiter,
    iteration_counter: Counter,
    busy_time_counter: Counter,
    step_time_counters: [Counter; STEP_NAMES.len()],
    long_duration_histogram: Histogram,
}

impl LoopProfile {
    pub fn new(worker: u8) -> Self {
        let labels = [("worker", worker.to_string())];
        let register_step_counter =
            |step| counter!("hearthdb_loop_step_microseconds_total", "worker" => worker.to_string(), "step" => step);
        Self {
            worker,
            start_time: Instant::default(),
            initial_cpu_time: Duration::ZERO,
            next_cpu_sample_time: Instant::default(),
            step: Step::SocketRead,
            step_start_time: Instant::default(),
            totals: Default::default(),
            log_limiter: LogLimiter::default(),
            iteration_counter: counter!("hearthdb_loop_iterations_total", &labels),
            busy_time_counter: counter!("hearthdb_loop_busy_microseconds_total", &labels),
            step_time_counters: STEP_NAMES.map(register_step_counter),
            long_duration_histogram: histogram!("hearthdb_loop_long_iteration_seconds", &labels),
        }
    }

    /// Returns the present time.
    pub fn start_iteration(&mut self) -> Instant {
        self.start_time = clock::get_time();
        if self.start_time >= self.next_cpu_sample_time {
            self.initial_cpu_time = clock::get_thread_cpu_time();
            self.next_cpu_sample_time = self.start_time + CPU_TIME_SAMPLE_INTERVAL;
        }
        (self.step, self.step_start_time, self.totals) = (Step::SocketRead, self.start_time, Default::default());
        self.start_time
    }

    /// Counts a step, and attributes the time from now on to its kind.
    pub fn start_step(&mut self, step: Step) {
        self.totals[step as usize].count += 1;
        if step != self.step {
            self.finish_step();
            self.step = step;
        }
    }

    fn finish_step(&mut self) -> Instant {
        let now = clock::get_time();
        self.totals[self.step as usize].duration += now - std::mem::replace(&mut self.step_start_time, now);
        now
    }

    /// Returns the present time, and the iteration's result of `compute_work_duration`.
    pub fn finish_iteration(&mut self) -> (Instant, Duration) {
        let end_time = self.finish_step();
        let duration = end_time - self.start_time;
        self.iteration_counter.increment(1);
        self.busy_time_counter.increment(duration.as_micros() as u64);
        for (total, counter) in self.totals.iter().zip(&self.step_time_counters).filter(|(total, _)| total.count > 0) {
            counter.increment(total.duration.as_micros() as u64);
        }
        let cpu_time =
            if duration >= MIN_LONG_DURATION { self.record_long_iteration(end_time, duration) } else { duration };
        (end_time, compute_work_duration(duration, cpu_time))
    }

    /// Returns the iteration's CPU time.
    #[cold]
    fn record_long_iteration(&mut self, end_time: Instant, duration: Duration) -> Duration {
        self.long_duration_histogram.record(duration);
        let cpu_time = (clock::get_thread_cpu_time() - self.initial_cpu_time).min(duration);
        if (cpu_time >= MIN_LOGGED_CPU_TIME || duration >= MIN_LOGGED_DURATION)
            && let Some(suppressed_count) = self.log_limiter.admit_line(end_time, duration)
        {
            tracing::info!(
                worker = self.worker,
                duration_us = duration.as_micros() as u64,
                cpu_us = cpu_time.as_micros() as u64,
                steps = format_steps(&self.totals),
                suppressed_count,
                "long iteration"
            );
        }
        cpu_time
    }
}

/// Excludes the time for which a long iteration was preempted or blocked. Admission control would otherwise shorten the
/// batches of a thread that shares its CPU, and lower its throughput. Delays up to `MIN_LONG_DURATION`, such as the
/// fairness target, count in full.
fn compute_work_duration(duration: Duration, cpu_time: Duration) -> Duration {
    cpu_time.max(duration.min(MIN_LONG_DURATION))
}

/// Lists the steps that occurred, longest first.
fn format_steps(totals: &[StepTotal]) -> String {
    let mut steps = Vec::from_iter(STEP_NAMES.iter().zip(totals).filter(|(_, total)| total.count > 0));
    steps.sort_by_key(|(_, total)| std::cmp::Reverse(total.duration));
    let texts =
        steps.iter().map(|(name, total)| format!("{} {name} in {} us", total.count, total.duration.as_micros()));
    Vec::from_iter(texts).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attribute_time_to_the_step_that_took_it() {
        let mut profile = LoopProfile::new(0);
        let start_time = profile.start_iteration();
        [Step::Request, Step::Request, Step::Flush].into_iter().for_each(|step| profile.start_step(step));
        std::thread::sleep(Duration::from_millis(2));
        profile.start_step(Step::SocketWrite);
        let duration = profile.finish_iteration().0 - start_time;
        assert_eq!(profile.totals.iter().map(|total| total.duration).sum::<Duration>(), duration);
        assert!(profile.totals[Step::Flush as usize].duration >= Duration::from_millis(2));
        let text = format_steps(&profile.totals);
        assert!(text.contains("2 request in ") && text.contains("1 flush in ") && !text.contains("response"), "{text}");
    }

    #[test]
    fn exclude_the_time_for_which_a_long_iteration_did_not_run() {
        let mut profile = LoopProfile::new(0);
        let start_time = profile.start_iteration();
        let end_cpu_time = clock::get_thread_cpu_time() + 2 * MIN_LONG_DURATION;
        while clock::get_thread_cpu_time() < end_cpu_time {}
        let sleep_duration = Duration::from_millis(50);
        std::thread::sleep(sleep_duration);
        let (end_time, work_duration) = profile.finish_iteration();
        assert!(work_duration > MIN_LONG_DURATION, "work_duration={work_duration:?}");
        assert!(work_duration + sleep_duration / 2 < end_time - start_time, "work_duration={work_duration:?}");
    }

    #[test]
    fn count_a_short_delay_in_full() {
        let short_duration = MIN_LONG_DURATION / 2;
        assert_eq!(compute_work_duration(short_duration, Duration::ZERO), short_duration);
        assert_eq!(compute_work_duration(MIN_LONG_DURATION * 4, Duration::ZERO), MIN_LONG_DURATION);
    }

    #[test]
    fn log_only_much_longer_iterations_within_the_interval() {
        let mut limiter = LogLimiter::default();
        for (second, duration_ms, expected) in [(1, 6, Some(0)), (2, 11, None), (3, 12, Some(1)), (13, 5, Some(0))] {
            let now = Instant::from_micros(second * 1_000_000);
            assert_eq!(limiter.admit_line(now, Duration::from_millis(duration_ms)), expected, "second={second}");
        }
    }
}
