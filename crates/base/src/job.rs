//! Work that may block, and therefore runs outside a worker's thread.
//!
//! The runtime runs a job on a thread pool. The simulator runs it to completion on its only thread, so a job must
//! never wait for another job or for a worker. Jobs may complete in any order.

use crate::{DatabaseId, Instant};
use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::time::Duration;

/// Selects the thread pool, so that slow work never queues ahead of urgent work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum JobClass {
    /// A log write and its sync.
    Log,
    /// A short disk read that a request waits for.
    Read,
    /// A statement that exceeded its work budget on the worker's thread.
    Query,
    /// Checkpoints, compaction and bulk transfers.
    Background,
    /// Uploads to the archive of the store's own region, which can wait for seconds.
    ArchiveUpload,
    /// Every other access to an archive. That of another region can hang while the uploads succeed.
    ArchiveRequest,
}

/// Unique within one start of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// The value that a job's closure returned. The code that spawned the job downcasts it.
pub type JobOutput = Box<dyn Any + Send>;

pub struct Job {
    pub class: JobClass,
    /// The database that the job works for. A pool shares its threads equally between owners.
    pub owner: Option<DatabaseId>,
    /// Whether other commits of `owner` wait for the job.
    pub blocks_commits: bool,
    closure: Box<dyn FnOnce() -> JobOutput + Send>,
}

impl Job {
    pub fn new<T: Any + Send>(class: JobClass, closure: impl FnOnce() -> T + Send + 'static) -> Self {
        Self { class, owner: None, blocks_commits: false, closure: Box::new(move || Box::new(closure())) }
    }

    pub fn with_owner(self, database: DatabaseId) -> Self {
        Self { owner: Some(database), ..self }
    }

    /// Whether the job may run on a thread that busy CPUs can starve for seconds.
    pub fn can_wait_for_idle_cpu(&self) -> bool {
        self.class == JobClass::Query && self.owner.is_some() && !self.blocks_commits
    }

    pub fn run(self) -> JobOutput {
        (self.closure)()
    }
}

/// Measures work while it runs, on any thread. The simulator has none, and counts estimates of work instead.
#[derive(Clone, Copy)]
pub struct WorkClock {
    /// Reads the worker's monotonic clock, in tens of nanoseconds.
    pub get_time: fn() -> Instant,
    /// Reads the CPU time of the calling thread, which takes a system call.
    pub get_thread_cpu_time: fn() -> Duration,
}

/// Reads the CPU time of one particular thread from any thread. Returns `None` after that thread has exited.
pub type ThreadCpuClock = Arc<dyn Fn() -> Option<Duration> + Send + Sync>;

type DropHandler = Box<dyn Fn(Box<dyn Send>)>;

thread_local! {
    static DROP_HANDLER: OnceCell<DropHandler> = const { OnceCell::new() };
    static YIELD_HANDLER: Cell<fn() -> bool> = const { Cell::new(|| true) };
    static THREAD_CPU_CLOCK: OnceCell<ThreadCpuClock> = const { OnceCell::new() };
}

/// Makes `get_thread_cpu_clock` return `clock` on the calling thread. Only the first call has an effect.
pub fn set_thread_cpu_clock(clock: ThreadCpuClock) {
    THREAD_CPU_CLOCK.with(|cell| drop(cell.set(clock)));
}

/// Returns the calling thread's clock, or `None` outside the runtime's job threads.
pub fn get_thread_cpu_clock() -> Option<ThreadCpuClock> {
    THREAD_CPU_CLOCK.with(|cell| cell.get().cloned())
}

/// Makes `yield_cpu` call `handler` on the calling thread.
pub fn set_yield_handler(handler: fn() -> bool) {
    YIELD_HANDLER.set(handler);
}

/// Offers the CPU of a job's thread to the threads that wait for it. Returns false if the thread has a priority at which
/// it hardly runs any more. The job should then end, and be spawned again. Does nothing in the simulator.
pub fn yield_cpu() -> bool {
    YIELD_HANDLER.get()()
}

/// Makes `drop_in_background` pass the calling thread's values to `handler`. Only the first call has an effect.
pub fn set_drop_handler(handler: impl Fn(Box<dyn Send>) + 'static) {
    DROP_HANDLER.with(|cell| drop(cell.set(Box::new(handler))));
}

/// Frees a structure of many allocations without stalling an event loop. On any other thread, and in the simulator,
/// this is `drop`. No logic may depend on when `value` is dropped.
pub fn drop_in_background(value: impl Send + 'static) {
    // While the thread exits, the handler may be gone, and `value` is dropped with the closure.
    let _ = DROP_HANDLER.try_with(|cell| cell.get().map(|handler| handler(Box::new(value))));
}
