//! Bounds one piece of work by measured time.
//!
//! The work reports estimates of its cost, which decide when the clock is read. Without a clock, as in the simulator,
//! their sum is the time.

use hearthdb_base::{Instant, ThreadCpuClock, WorkClock, get_thread_cpu_clock};
use std::cell::Cell;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A job offers its CPU this often, because the kernel would let it finish a time slice of milliseconds first.
const YIELD_INTERVAL: Duration = Duration::from_micros(100);
/// After a long wait for its CPU, a job keeps it for this fraction of the wait, so that it progresses under any load.
const MIN_CPU_SHARE_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TimeLimitExceeded;

/// Tells other threads how long a job has run since it last reported progress, without its waits for a CPU.
#[derive(Default)]
pub(crate) struct RunTime {
    /// `None` while the job yields its CPU or is not running.
    last_resume: Mutex<Option<Resume>>,
}

/// When a job got its CPU after a yield.
struct Resume {
    time: Instant,
    /// The clock of the job's thread and its value. The kernel can preempt that thread for seconds between two yields.
    cpu_time: Option<(ThreadCpuClock, Duration)>,
}

impl RunTime {
    pub fn compute_duration(&self, now: Instant) -> Duration {
        // A worker must not wait for a job's thread, which holds the lock only while it reports progress.
        match self.last_resume.try_lock().as_deref() {
            Ok(Some(Resume { cpu_time: Some((read_cpu_time, start)), .. })) => {
                read_cpu_time().unwrap_or_default().saturating_sub(*start)
            }
            Ok(Some(Resume { time, cpu_time: None })) => now - *time,
            Ok(None) | Err(_) => Duration::ZERO,
        }
    }

    fn record_resume(&self, time: Instant) {
        let cpu_time = get_thread_cpu_clock().and_then(|clock| clock().map(|cpu_time| (clock, cpu_time)));
        *self.last_resume.lock().expect("a panic ends the process") = Some(Resume { time, cpu_time });
    }

    fn record_pause(&self) {
        *self.last_resume.lock().expect("a panic ends the process") = None;
    }
}

/// On a job's thread only CPU time counts, and not the waits for the disk or for a CPU.
struct JobMeter {
    initial_cpu_time: Duration,
    run_time: Arc<RunTime>,
    next_yield_at: Cell<Instant>,
    is_starved: Cell<bool>,
}

impl JobMeter {
    fn compute_cpu_time(&self, clock: WorkClock) -> Duration {
        (clock.get_thread_cpu_time)().saturating_sub(self.initial_cpu_time)
    }

    fn yield_cpu(&self, clock: WorkClock, now: Instant) {
        self.run_time.record_pause();
        self.is_starved.set(self.is_starved.get() || !hearthdb_base::yield_cpu());
        let resumed_at = (clock.get_time)();
        self.run_time.record_resume(resumed_at);
        self.next_yield_at.set(resumed_at + YIELD_INTERVAL.max((resumed_at - now) / MIN_CPU_SHARE_DIVISOR));
    }
}

pub(crate) struct WorkMeter {
    clock: Option<WorkClock>,
    limit: Duration,
    job: Option<JobMeter>,
    deadline: Cell<Instant>,
    estimated_ns: Cell<u64>,
    next_check_ns: Cell<u64>,
}

impl WorkMeter {
    /// The clock is read after this much estimated work, which keeps its cost under 1%.
    pub const CHECK_INTERVAL_NS: u64 = 4_000;

    /// Limits the elapsed time since `start`, because other requests wait for all of it.
    pub fn for_worker_thread(clock: Option<WorkClock>, start: Instant, limit: Duration) -> Self {
        Self {
            clock,
            limit,
            job: None,
            deadline: Cell::new(start + limit),
            estimated_ns: Cell::new(0),
            next_check_ns: Cell::new(Self::CHECK_INTERVAL_NS),
        }
    }

    /// Limits the CPU time of the calling thread from now on.
    pub fn for_job_thread(clock: Option<WorkClock>, limit: Duration, run_time: &Arc<RunTime>) -> Self {
        let start = clock.map_or(Instant::default(), |clock| (clock.get_time)());
        run_time.record_resume(start);
        let job = clock.map(|clock| JobMeter {
            initial_cpu_time: (clock.get_thread_cpu_time)(),
            run_time: run_time.clone(),
            next_yield_at: Cell::new(start + YIELD_INTERVAL),
            is_starved: Cell::new(false),
        });
        Self { job, ..Self::for_worker_thread(clock, start, limit) }
    }

    /// Fails if the time is used up, or would be after `duration_ns` more. So one large step is never started.
    #[inline]
    pub fn charge_work_ns(&self, duration_ns: u64) -> Result<(), TimeLimitExceeded> {
        let estimated_ns = self.estimated_ns.get().saturating_add(duration_ns);
        self.estimated_ns.set(estimated_ns);
        if estimated_ns < self.next_check_ns.get() { Ok(()) } else { self.check_time(duration_ns) }
    }

    /// Returns whether the work was stopped before its limit, in order to start again on another thread.
    pub fn is_starved(&self) -> bool {
        self.job.as_ref().is_some_and(|job| job.is_starved.get())
    }

    /// Returns the time that the work has taken although no clock shows it.
    pub fn get_simulated_duration(&self) -> Duration {
        match self.clock {
            Some(_) => Duration::ZERO,
            None => Duration::from_nanos(self.estimated_ns.get()).min(self.limit),
        }
    }

    fn check_time(&self, duration_ns: u64) -> Result<(), TimeLimitExceeded> {
        let estimated_ns = self.estimated_ns.get();
        let has_time = match self.clock {
            Some(clock) => self.has_measured_time(clock, Duration::from_nanos(duration_ns)),
            None => Duration::from_nanos(estimated_ns) < self.limit,
        };
        if !has_time {
            return Err(TimeLimitExceeded);
        }
        self.next_check_ns.set(estimated_ns.saturating_add(Self::CHECK_INTERVAL_NS));
        Ok(())
    }

    fn has_measured_time(&self, clock: WorkClock, next_step: Duration) -> bool {
        let now = (clock.get_time)();
        let is_before_deadline = now + next_step < self.deadline.get();
        let Some(job) = &self.job else { return is_before_deadline };
        if now >= job.next_yield_at.get() {
            job.yield_cpu(clock, now);
        }
        if is_before_deadline || job.is_starved.get() {
            return !job.is_starved.get();
        }
        // CPU time never exceeds elapsed time, so it needs checking only at the deadline.
        let remaining = self.limit.saturating_sub(job.compute_cpu_time(clock));
        self.deadline.set(now + remaining);
        next_step < remaining
    }
}

impl Drop for JobMeter {
    fn drop(&mut self) {
        self.run_time.record_pause();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicU64, Ordering};

    #[test]
    fn exclude_a_preemption_from_the_run_time() {
        static CPU_TIME_MS: AtomicU64 = AtomicU64::new(1_000);
        let get_thread_cpu_time = || Duration::from_millis(CPU_TIME_MS.load(Ordering::Relaxed));
        hearthdb_base::set_thread_cpu_clock(Arc::new(move || Some(get_thread_cpu_time())));
        let (clock, run_time) =
            (WorkClock { get_time: || Instant::from_micros(1), get_thread_cpu_time }, Arc::default());
        let _meter = WorkMeter::for_job_thread(Some(clock), Duration::from_secs(10), &run_time);
        let now = Instant::from_micros(2_000_000);
        assert_eq!(run_time.compute_duration(now), Duration::ZERO);
        CPU_TIME_MS.fetch_add(300, Ordering::Relaxed);
        assert_eq!(run_time.compute_duration(now), Duration::from_millis(300));
    }

    #[test]
    fn measure_the_run_time_since_the_latest_progress() {
        static TIME_US: AtomicU64 = AtomicU64::new(1);
        let get_time = || Instant::from_micros(TIME_US.load(Ordering::Relaxed));
        let (clock, run_time) = (WorkClock { get_time, get_thread_cpu_time: Duration::default }, Arc::default());
        let meter = WorkMeter::for_job_thread(Some(clock), Duration::from_secs(10), &run_time);
        TIME_US.fetch_add(300_000, Ordering::Relaxed);
        assert_eq!(run_time.compute_duration(get_time()), Duration::from_millis(300));
        meter.charge_work_ns(WorkMeter::CHECK_INTERVAL_NS).unwrap();
        assert_eq!(run_time.compute_duration(get_time()), Duration::ZERO);
    }
}
