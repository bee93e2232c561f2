//! Work that may block, and therefore runs outside a worker's thread.
//!
//! The runtime runs a job on a thread pool. The simulator runs it to completion on its only thread, so a job must
//! never wait for another job or for a worker. Jobs may complete in any order.

use std::any::Any;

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
}

/// Unique within one start of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// The value that a job's closure returned. The code that spawned the job downcasts it.
pub type JobOutput = Box<dyn Any + Send>;

pub struct Job {
    pub class: JobClass,
    closure: Box<dyn FnOnce() -> JobOutput + Send>,
}

impl Job {
    pub fn new<T: Any + Send>(class: JobClass, closure: impl FnOnce() -> T + Send + 'static) -> Self {
        Self { class, closure: Box::new(move || Box::new(closure())) }
    }

    pub fn run(self) -> JobOutput {
        (self.closure)()
    }
}
