//! Bounds one piece of work by measured time.
//!
//! The work reports estimates of its cost, which decide when the clock is read. Without a clock, as in the simulator,
//! their sum is the time.

use hearthdb_base::{Instant, WorkClock};
use std::cell::Cell;
use std::time::Duration;

/// A job offers its CPU this often, because the kernel would let it finish a time slice of milliseconds first.
const YIELD_INTERVAL: Duration = Duration::from_micros(100);
/// After a long wait for its CPU, a job keeps it for this fraction of the wait, so that it progresses under any load.
const MIN_CPU_SHARE_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TimeLimitExceeded;

pub(crate) struct WorkMeter {
    clock: Option<WorkClock>,
    limit: Duration,
    /// Set if only CPU time counts, and not the waits for the disk or for a CPU.
    initial_cpu_time: Option<Duration>,
    deadline: Cell<Instant>,
    next_yield_at: Cell<Instant>,
    is_starved: Cell<bool>,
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
            initial_cpu_time: None,
            deadline: Cell::new(start + limit),
            next_yield_at: Cell::new(start + YIELD_INTERVAL),
            is_starved: Cell::new(false),
            estimated_ns: Cell::new(0),
            next_check_ns: Cell::new(Self::CHECK_INTERVAL_NS),
        }
    }

    /// Limits the CPU time of the calling thread from now on.
    pub fn for_job_thread(clock: Option<WorkClock>, limit: Duration) -> Self {
        let start = clock.map_or(Instant::default(), |clock| (clock.get_time)());
        let initial_cpu_time = clock.map(|clock| (clock.get_thread_cpu_time)());
        Self { initial_cpu_time, ..Self::for_worker_thread(clock, start, limit) }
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
        self.is_starved.get()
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
        if self.initial_cpu_time.is_some() && now >= self.next_yield_at.get() {
            self.is_starved.set(self.is_starved.get() || !hearthdb_base::yield_cpu());
            let resumed_at = (clock.get_time)();
            self.next_yield_at.set(resumed_at + YIELD_INTERVAL.max((resumed_at - now) / MIN_CPU_SHARE_DIVISOR));
        }
        if self.is_starved.get() {
            return false;
        }
        if now + next_step < self.deadline.get() {
            return true;
        }
        // CPU time never exceeds elapsed time, so the slower clock is needed only at the deadline.
        let Some(initial_cpu_time) = self.initial_cpu_time else { return false };
        let remaining = (initial_cpu_time + self.limit).saturating_sub((clock.get_thread_cpu_time)());
        self.deadline.set(now + remaining);
        next_step < remaining
    }
}
