//! The CPU priority of job threads. On Linux the nice value and the scheduling class belong to the calling thread.
//!
//! Saturated CPUs can starve the idle scheduling class for seconds, so no job starts in it. A statement enters it once
//! it has proved to be long, if the CPUs have spare time. An unprivileged thread cannot leave that class and its new
//! threads inherit it, so the thread first starts its replacement, and exits after the job.

use super::cpu_load;
use crate::clock;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use std::cell::{Cell, RefCell};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Beside a worker or log thread on the same CPU, a niced thread gets a quarter of the time.
const NICE_INCREMENT: i32 = 5;
/// The CPU time of a job from which it may enter the idle class.
const MIN_DEMOTED_CPU_TIME: Duration = Duration::from_millis(3);
/// A thread of the idle class that waits this long while the CPUs are saturated is starved.
const STARVATION_DELAY: Duration = Duration::from_millis(300);
/// It also waits behind one compaction on its own CPU, which says nothing about the others. Only this delay shows that
/// niced threads of other programs use the time that seems spare.
const HIDDEN_STARVATION_DELAY: Duration = Duration::from_secs(3);
const STARVATION_BACKOFF: Duration = Duration::from_secs(2);

/// Until this time in microseconds, no job enters the idle class.
static STARVED_UNTIL_US: AtomicU64 = AtomicU64::new(0);

struct PendingDemotion {
    /// Compared with the thread's CPU time.
    min_cpu_time: Duration,
    start_replacement: Box<dyn FnOnce() -> io::Result<()>>,
}

thread_local! {
    static PENDING_DEMOTION: RefCell<Option<PendingDemotion>> = const { RefCell::new(None) };
    static IS_IN_IDLE_CLASS: Cell<bool> = const { Cell::new(false) };
}

/// Nices the calling thread relative to the main thread, because its parent may be niced already.
pub fn lower_thread_priority() -> io::Result<()> {
    hearthdb_base::set_yield_handler(yield_in_normal_class);
    Ok(setpriority_process(None, getpriority_process(Some(getpid()))? + NICE_INCREMENT)?)
}

/// Runs `job`, whose calls of `yield_cpu` may call `start_replacement` and move the thread to the idle class.
pub fn run_with_demotion<T>(
    start_replacement: impl FnOnce() -> io::Result<()> + 'static,
    job: impl FnOnce() -> T,
) -> T {
    let min_cpu_time = clock::get_thread_cpu_time() + MIN_DEMOTED_CPU_TIME;
    PENDING_DEMOTION.set(Some(PendingDemotion { min_cpu_time, start_replacement: Box::new(start_replacement) }));
    let output = job();
    PENDING_DEMOTION.set(None);
    output
}

/// If so, the thread must exit after its job.
pub fn is_in_idle_class() -> bool {
    IS_IN_IDLE_CLASS.get()
}

/// Does nothing outside `run_with_demotion`, or if the replacement does not start.
#[allow(unsafe_code)]
pub fn demote_thread() {
    if PENDING_DEMOTION.take().is_none_or(|demotion| (demotion.start_replacement)().is_err()) {
        return;
    }
    IS_IN_IDLE_CLASS.set(true);
    hearthdb_base::set_yield_handler(yield_in_idle_class);
    // SAFETY: All zeros is a valid `sched_param`, and the call only reads it. Id 0 is the calling thread.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        static WARNING: std::sync::Once = std::sync::Once::new();
        let error = io::Error::last_os_error();
        WARNING.call_once(|| tracing::warn!(%error, "cannot move a job thread to the idle scheduling class"));
    }
}

fn yield_in_normal_class() -> bool {
    let min_cpu_time = PENDING_DEMOTION.with_borrow(|demotion| Some(demotion.as_ref()?.min_cpu_time));
    if min_cpu_time.is_some_and(|min_cpu_time| can_use_idle_class() && clock::get_thread_cpu_time() >= min_cpu_time) {
        demote_thread();
    }
    std::thread::yield_now();
    true
}

fn yield_in_idle_class() -> bool {
    let start = clock::get_time();
    std::thread::yield_now();
    let end = clock::get_time();
    let is_starved =
        end - start >= if cpu_load::has_spare_cpu_time() { HIDDEN_STARVATION_DELAY } else { STARVATION_DELAY };
    if is_starved {
        STARVED_UNTIL_US.store((end + STARVATION_BACKOFF).as_micros(), Ordering::Relaxed);
    }
    !is_starved
}

fn can_use_idle_class() -> bool {
    cpu_load::has_spare_cpu_time() && clock::get_time().as_micros() >= STARVED_UNTIL_US.load(Ordering::Relaxed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_a_short_job_in_the_normal_class() {
        let run_short_job = || {
            lower_thread_priority().unwrap();
            // Unless the CPUs are saturated, the idle class becomes available after two samples of their load.
            let deadline = clock::get_time() + Duration::from_secs(1);
            while !can_use_idle_class() && clock::get_time() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
            let start_cpu_time = clock::get_thread_cpu_time();
            assert!(run_with_demotion(|| Ok(()), hearthdb_base::yield_cpu));
            assert!(!is_in_idle_class() || clock::get_thread_cpu_time() >= start_cpu_time + MIN_DEMOTED_CPU_TIME);
        };
        std::thread::spawn(run_short_job).join().unwrap();
    }

    #[test]
    fn stay_in_the_normal_class_without_a_replacement() {
        run_with_demotion(|| Err(io::ErrorKind::OutOfMemory.into()), demote_thread);
        assert!(!is_in_idle_class());
    }
}
