//! Thread pools that run jobs and return their output to the worker that spawned them.
//!
//! Threads start on demand, except for the first one of a pool outside the idle scheduling class.
//! They block on a condition variable: channel libraries spin before they block, which costs more CPU time than a short
//! job does. The code that spawns jobs bounds how many are in flight.

mod cpu_load;
mod queue;

use crate::clock;
use crate::inbox::{Command, Inbox};

use crate::settings::{MAX_DEFAULT_READ_THREADS, RuntimeSettings};
use hearthdb_base::{DatabaseId, Job, JobClass, JobId, WorkClock};
use queue::{JobQueue, Owner};
use rustix::time::{ClockId, clock_gettime};
use std::num::NonZeroU16;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once};
use std::time::Duration;

/// Workers and jobs evaluate nested documents and expressions recursively. Untouched stack pages cost no memory.
pub const THREAD_STACK_BYTES: usize = 8 << 20;
/// Beside a worker or log thread on the same CPU, a niced thread gets a quarter of the time.
const NICE_INCREMENT: i32 = 5;
/// A thread of the idle class that waits this long while the CPUs are saturated is starved.
const STARVATION_DELAY: Duration = Duration::from_millis(300);
/// It also waits behind one compaction on its own CPU, which says nothing about the others. Only this delay shows that
/// niced threads of other programs use the time that seems spare.
const HIDDEN_STARVATION_DELAY: Duration = Duration::from_secs(3);
const STARVATION_BACKOFF: Duration = Duration::from_secs(2);
/// A thread of the idle class exits after this time without a job. The last thread of a crashed process closes its sockets
/// and releases its locks, and in that class it needs seconds for that on saturated CPUs.
const IDLE_CLASS_THREAD_TIMEOUT: Duration = Duration::from_millis(100);
/// The query pool grows to this multiple of `query_threads` for databases that have no running job. The kernel then
/// shares the CPUs between them, so a short statement does not wait for the long statements of other databases.
const QUERY_OVERFLOW_FACTOR: usize = 8;

pub const WORK_CLOCK: WorkClock = WorkClock { get_time: clock::get_time, get_thread_cpu_time };

#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    Normal,
    Niced,
    /// See `cpu_load`.
    Idle,
}

/// Until this time in microseconds, no job starts in the idle class.
static STARVED_UNTIL_US: AtomicU64 = AtomicU64::new(0);

/// On Linux the nice value and the scheduling class belong to the calling thread.
fn set_thread_priority(priority: Priority) -> std::io::Result<()> {
    if priority != Priority::Normal {
        rustix::process::nice(NICE_INCREMENT)?;
        hearthdb_base::set_yield_handler(yield_in_normal_class);
    }
    if priority == Priority::Idle {
        cpu_load::enter_idle_class()?;
        hearthdb_base::set_yield_handler(yield_in_idle_class);
    }
    Ok(())
}

fn yield_in_normal_class() -> bool {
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

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The pools of one worker. The log thread is its own; the other pools belong to the node.
pub struct JobPools {
    log: Arc<JobPool>,
    read: Arc<JobPool>,
    query: Arc<JobPool>,
    /// Takes the databases' query jobs while the CPUs have spare time.
    idle_query: Arc<JobPool>,
    background: Arc<JobPool>,
    /// Frees memory, so it must not queue behind other work.
    drop: Arc<JobPool>,
}

impl JobPools {
    /// Returns an unbounded sequence with one item per worker.
    pub fn create_for_workers(settings: &RuntimeSettings) -> impl Iterator<Item = Self> + use<> {
        let read = JobPool::new("read", settings.read_threads.unwrap_or(MAX_DEFAULT_READ_THREADS), 1, Priority::Normal);
        let query = JobPool::new("query", settings.query_threads, QUERY_OVERFLOW_FACTOR, Priority::Niced);
        let idle_query = JobPool::new("query", settings.query_threads, QUERY_OVERFLOW_FACTOR, Priority::Idle);
        let background = JobPool::new("background", settings.background_threads, 1, Priority::Niced);
        let drop = JobPool::new("drop", settings.background_threads, 1, Priority::Niced);
        std::iter::repeat_with(move || Self {
            log: JobPool::new("log", NonZeroU16::MIN, 1, Priority::Normal),
            read: read.clone(),
            query: query.clone(),
            idle_query: idle_query.clone(),
            background: background.clone(),
            drop: drop.clone(),
        })
    }

    /// Must be called on the worker's thread, for `drop_in_background`.
    pub fn attach_worker_thread(&self) {
        let pool = self.drop.clone();
        hearthdb_base::set_drop_handler(move |value| pool.submit_job(None, QueuedJob::Drop(value)));
    }

    pub fn submit_job(&self, id: JobId, job: Job, inbox: Arc<Inbox>) {
        let (class, owner, can_wait_for_idle_cpu) = (job.class, job.owner, job.can_wait_for_idle_cpu());
        let job = QueuedJob::Run { id, job, inbox };
        if can_wait_for_idle_cpu
            && can_use_idle_class()
            && let Ok(state) = self.idle_query.ensure_thread(THREAD_STACK_BYTES)
        {
            return self.idle_query.queue_job(state, owner, job, THREAD_STACK_BYTES);
        }
        let pool = match class {
            JobClass::Log => &self.log,
            JobClass::Read => &self.read,
            JobClass::Query => &self.query,
            JobClass::Background => &self.background,
        };
        pool.submit_job(owner, job);
    }
}

enum QueuedJob {
    Run { id: JobId, job: Job, inbox: Arc<Inbox> },
    Drop(Box<dyn Send>),
}

struct State {
    queue: JobQueue<QueuedJob>,
    thread_count: usize,
    /// The part of `thread_count` whose start may still fail. No thread exits unless this is 0.
    pending_start_count: usize,
}

struct JobPool {
    name: &'static str,
    priority: Priority,
    state: Mutex<State>,
    job_available: Condvar,
    job_counter: metrics::Counter,
    queue_length_gauge: metrics::Gauge,
}

impl JobPool {
    fn new(name: &'static str, thread_count: NonZeroU16, overflow_factor: usize, priority: Priority) -> Arc<Self> {
        let thread_count = usize::from(thread_count.get());
        let queue = JobQueue::new(thread_count, thread_count * overflow_factor);
        let pool = Arc::new(Self {
            name,
            priority,
            state: Mutex::new(State { queue, thread_count: 0, pending_start_count: 0 }),
            job_available: Condvar::new(),
            job_counter: metrics::counter!("hearthdb_jobs_total", "class" => name),
            queue_length_gauge: metrics::gauge!("hearthdb_jobs_queued", "class" => name),
        });
        if priority != Priority::Idle {
            drop(pool.ensure_thread(THREAD_STACK_BYTES).expect("cannot start the first thread of a job pool"));
        }
        pool
    }

    /// Starts a thread if the pool has none. It cannot exit while the caller holds the returned lock.
    fn ensure_thread(self: &Arc<Self>, stack_bytes: usize) -> std::io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock_state();
        if state.thread_count == 0 {
            self.start_thread(stack_bytes)?;
            state.thread_count = 1;
        }
        Ok(state)
    }

    fn start_thread(self: &Arc<Self>, stack_bytes: usize) -> std::io::Result<()> {
        let pool = self.clone();
        let builder = std::thread::Builder::new().name(self.name.to_owned()).stack_size(stack_bytes);
        builder.spawn(move || pool.run_jobs()).map(drop)
    }

    fn submit_job(self: &Arc<Self>, owner: Option<DatabaseId>, job: QueuedJob) {
        self.queue_job(self.lock_state(), owner, job, THREAD_STACK_BYTES);
    }

    /// If no further thread with `stack_bytes` can be started, `job` waits for an existing one.
    fn queue_job(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State>,
        owner: Option<DatabaseId>,
        job: QueuedJob,
        stack_bytes: usize,
    ) {
        self.job_counter.increment(1);
        let blocks_commits = matches!(&job, QueuedJob::Run { job, .. } if job.blocks_commits);
        let is_admitted = state.queue.push_job(Owner { database: owner, blocks_commits }, job);
        self.queue_length_gauge.increment(1);
        if state.thread_count < state.queue.get_admitted_count() {
            state.thread_count += 1;
            state.pending_start_count += 1;
            drop(state);
            let result = self.start_thread(stack_bytes);
            let mut state = self.lock_state();
            state.pending_start_count -= 1;
            if let Err(error) = result {
                state.thread_count -= 1;
                drop(state);
                static WARNING: Once = Once::new();
                WARNING.call_once(|| tracing::warn!(pool = self.name, %error, "cannot start another job thread"));
                self.job_available.notify_one();
            }
        } else if is_admitted {
            drop(state);
            self.job_available.notify_one();
        }
    }

    fn run_jobs(&self) {
        if let Err(error) = set_thread_priority(self.priority) {
            tracing::warn!(pool = self.name, %error, "cannot lower the priority of a job thread");
        }
        match clock::create_thread_cpu_clock() {
            Ok(cpu_clock) => hearthdb_base::set_thread_cpu_clock(cpu_clock),
            Err(error) => tracing::warn!(pool = self.name, %error, "cannot get the CPU clock of a job thread"),
        }
        let mut state = self.lock_state();
        let mut has_timed_out = false;
        loop {
            let Some((owner, job)) = state.queue.pop_admitted_job() else {
                if self.priority != Priority::Idle {
                    state = self.job_available.wait(state).expect("a panic ends the process");
                } else if has_timed_out && state.pending_start_count == 0 {
                    state.thread_count -= 1;
                    return;
                } else {
                    let result = self.job_available.wait_timeout(state, IDLE_CLASS_THREAD_TIMEOUT);
                    let (guard, timeout) = result.expect("a panic ends the process");
                    (state, has_timed_out) = (guard, timeout.timed_out());
                }
                continue;
            };
            has_timed_out = false;
            self.queue_length_gauge.decrement(1);
            drop(state);
            match job {
                QueuedJob::Run { id, job, inbox } => {
                    inbox.send_command(Command::CompleteJob { job: id, output: job.run() })
                }
                QueuedJob::Drop(value) => drop(value),
            }
            state = self.lock_state();
            state.queue.finish_job(owner);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    struct BlockingValue(mpsc::SyncSender<()>);

    impl Drop for BlockingValue {
        fn drop(&mut self) {
            self.0.send(()).unwrap();
        }
    }

    #[test]
    fn keep_no_idle_class_thread_without_a_job() {
        let pool = JobPool::new("test", NonZeroU16::new(4).unwrap(), 1, Priority::Idle);
        assert!(pool.ensure_thread(1 << 60).is_err());
        assert_eq!(pool.lock_state().thread_count, 0);
        let (sender, receiver) = mpsc::sync_channel(0);
        for _ in 0..2 {
            for _ in 0..2 {
                let job = QueuedJob::Drop(Box::new(BlockingValue(sender.clone())));
                pool.queue_job(pool.ensure_thread(THREAD_STACK_BYTES).unwrap(), None, job, THREAD_STACK_BYTES);
            }
            (0..2).for_each(|_| receiver.recv_timeout(Duration::from_secs(120)).unwrap());
            let deadline = clock::get_time() + Duration::from_secs(120);
            while Arc::strong_count(&pool) > 1 {
                assert!(clock::get_time() < deadline, "a thread without a job has not exited");
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }

    #[test]
    fn run_a_job_that_blocks_commits_while_its_database_fills_the_query_pool() {
        let (settings, database) = (RuntimeSettings::default(), DatabaseId(1));
        let pools = JobPools::create_for_workers(&settings).next().unwrap();
        let (sender, receiver) = mpsc::sync_channel(0);
        for _ in 0..settings.query_threads.get() {
            pools.query.submit_job(Some(database), QueuedJob::Drop(Box::new(BlockingValue(sender.clone()))));
        }
        // Unless the CPUs are saturated, the idle class becomes available after two samples of their load.
        let deadline = clock::get_time() + Duration::from_secs(1);
        while !can_use_idle_class() && clock::get_time() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        let (completion_sender, completion_receiver) = mpsc::channel();
        let mut job = Job::new(JobClass::Query, move || completion_sender.send(())).with_owner(database);
        job.blocks_commits = true;
        pools.submit_job(JobId(1), job, Arc::new(Inbox::new().unwrap()));
        let completion = completion_receiver.recv_timeout(Duration::from_secs(30));
        (0..settings.query_threads.get()).for_each(|_| receiver.recv().unwrap());
        assert_eq!(completion, Ok(()));
        assert_eq!(pools.query.lock_state().thread_count, usize::from(settings.query_threads.get()) + 1);
    }

    #[test]
    fn read_the_cpu_time_of_a_job_from_another_thread() {
        struct ClockReporter(mpsc::SyncSender<Option<hearthdb_base::ThreadCpuClock>>);
        impl Drop for ClockReporter {
            fn drop(&mut self) {
                while get_thread_cpu_time() < Duration::from_millis(10) {}
                self.0.send(hearthdb_base::get_thread_cpu_clock()).unwrap();
            }
        }
        let (sender, receiver) = mpsc::sync_channel(0);
        let pool = JobPool::new("test", NonZeroU16::MIN, 1, Priority::Normal);
        pool.submit_job(None, QueuedJob::Drop(Box::new(ClockReporter(sender))));
        let cpu_clock = receiver.recv().unwrap().unwrap();
        assert!(cpu_clock().unwrap() >= Duration::from_millis(10));
    }

    #[test]
    fn run_all_jobs_although_no_further_thread_starts() {
        let pool = JobPool::new("test", NonZeroU16::new(4).unwrap(), 1, Priority::Normal);
        let (sender, receiver) = mpsc::sync_channel(0);
        for _ in 0..6 {
            // No address space has room for this stack.
            pool.queue_job(pool.lock_state(), None, QueuedJob::Drop(Box::new(BlockingValue(sender.clone()))), 1 << 60);
        }
        (0..6).for_each(|_| receiver.recv_timeout(Duration::from_secs(30)).unwrap());
        assert_eq!(pool.lock_state().thread_count, 1);
    }
}
