//! Thread pools that run jobs and return their output to the worker that spawned them.
//!
//! Threads start on demand and block on a condition variable. Channel libraries spin before they block, which costs
//! more CPU time than a short job does. The code that spawns jobs bounds how many are in flight.

use crate::inbox::{Command, Inbox};
use crate::settings::RuntimeSettings;
use hearthdb_base::{Job, JobClass, JobId};
use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

/// Workers and jobs evaluate nested documents and expressions recursively. Untouched stack pages cost no memory.
pub const THREAD_STACK_BYTES: usize = 8 << 20;
const QUERY_NICE_INCREMENT: i32 = 5;
const BACKGROUND_NICE_INCREMENT: i32 = 5;

/// The pools of one worker. The log thread is its own; the other pools belong to the node.
pub struct JobPools {
    log: Arc<JobPool>,
    read: Arc<JobPool>,
    query: Arc<JobPool>,
    background: Arc<JobPool>,
}

impl JobPools {
    /// Returns an unbounded sequence with one item per worker.
    pub fn create_for_workers(settings: &RuntimeSettings) -> impl Iterator<Item = Self> + use<> {
        let read = JobPool::new("read", settings.read_threads, 0);
        let query = JobPool::new("query", settings.query_threads, QUERY_NICE_INCREMENT);
        let background = JobPool::new("background", settings.background_threads, BACKGROUND_NICE_INCREMENT);
        std::iter::repeat_with(move || Self {
            log: JobPool::new("log", NonZeroU16::MIN, 0),
            read: read.clone(),
            query: query.clone(),
            background: background.clone(),
        })
    }

    pub fn submit_job(&self, id: JobId, job: Job, inbox: Arc<Inbox>) {
        let pool = match job.class {
            JobClass::Log => &self.log,
            JobClass::Read => &self.read,
            JobClass::Query => &self.query,
            JobClass::Background => &self.background,
        };
        pool.submit_job(QueuedJob { id, job, inbox });
    }
}

struct QueuedJob {
    id: JobId,
    job: Job,
    inbox: Arc<Inbox>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<QueuedJob>,
    thread_count: u16,
    idle_thread_count: usize,
}

struct JobPool {
    name: &'static str,
    max_thread_count: NonZeroU16,
    nice_increment: i32,
    state: Mutex<State>,
    job_available: Condvar,
    job_counter: metrics::Counter,
    queue_length_gauge: metrics::Gauge,
}

impl JobPool {
    fn new(name: &'static str, max_thread_count: NonZeroU16, nice_increment: i32) -> Arc<Self> {
        Arc::new(Self {
            name,
            max_thread_count,
            nice_increment,
            state: Mutex::default(),
            job_available: Condvar::new(),
            job_counter: metrics::counter!("hearthdb_jobs_total", "class" => name),
            queue_length_gauge: metrics::gauge!("hearthdb_jobs_queued", "class" => name),
        })
    }

    fn submit_job(self: &Arc<Self>, job: QueuedJob) {
        self.job_counter.increment(1);
        let mut state = self.lock_state();
        state.queue.push_back(job);
        self.queue_length_gauge.set(state.queue.len() as f64);
        if state.queue.len() <= state.idle_thread_count {
            drop(state);
            self.job_available.notify_one();
        } else if state.thread_count < self.max_thread_count.get() {
            state.thread_count += 1;
            drop(state);
            let pool = self.clone();
            let builder = std::thread::Builder::new().name(self.name.to_owned()).stack_size(THREAD_STACK_BYTES);
            builder.spawn(move || pool.run_jobs()).expect("cannot start a job thread");
        }
    }

    fn run_jobs(&self) {
        // On Linux the nice value belongs to the calling thread.
        if let Err(error) = rustix::process::nice(self.nice_increment) {
            tracing::warn!(pool = self.name, %error, "cannot lower the priority of a job thread");
        }
        loop {
            let QueuedJob { id, job, inbox } = self.wait_for_job();
            inbox.send_command(Command::CompleteJob { job: id, output: job.run() });
        }
    }

    fn wait_for_job(&self) -> QueuedJob {
        let mut state = self.lock_state();
        loop {
            if let Some(job) = state.queue.pop_front() {
                self.queue_length_gauge.set(state.queue.len() as f64);
                return job;
            }
            state.idle_thread_count += 1;
            state = self.job_available.wait(state).expect("a panic ends the process");
            state.idle_thread_count -= 1;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}
