//! A `WorkClock` in virtual time. Its functions take no arguments, so the running worker or job is thread-local state.

use hearthdb_base::{Instant, WorkClock};
use std::cell::Cell;
use std::time::Duration;

/// The clock of the running worker or job, in microseconds.
#[derive(Clone, Copy, Default)]
struct RunningClock {
    origin: u64,
    time: u64,
    /// What each reading costs.
    work_unit: u64,
}

thread_local! {
    static RUNNING_CLOCK: Cell<RunningClock> = Cell::default();
}

pub const WORK_CLOCK: WorkClock =
    WorkClock { get_time: read_clock, get_thread_cpu_time: || Duration::from_micros(read_clock().as_micros()) };

/// Starts work at simulation time `time`, on a machine whose monotonic clock is ahead of that by `origin`.
pub fn start_work(origin: u64, time: u64, work_unit: u64) {
    RUNNING_CLOCK.set(RunningClock { origin, time, work_unit });
}

pub fn charge_work(unit_count: u64) {
    let clock = RUNNING_CLOCK.get();
    RUNNING_CLOCK.set(RunningClock { time: clock.time + unit_count * clock.work_unit, ..clock });
}

/// Returns the simulation time that the work has reached.
pub fn get_work_time() -> u64 {
    RUNNING_CLOCK.get().time
}

pub fn read_clock() -> Instant {
    charge_work(1);
    Instant::from_micros(RUNNING_CLOCK.get().origin + get_work_time())
}
