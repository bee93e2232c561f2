//! Thread pools that run jobs and return their output to the worker that spawned them.
//!
//! Threads start on demand, except for the first one of a pool.
//! They block on a condition variable: channel libraries spin before they block, which costs more CPU time than a short
//! job does. The code that spawns jobs bounds how many are in flight.

mod cpu_load;
mod priority;
mod queue;

use crate::clock;
use crate::inbox::{Command, Inbox};

use crate::settings::{MAX_DEFAULT_READ_THREADS, RuntimeSettings};
use hearthdb_base::{DatabaseId, Job, JobClass, JobId, WorkClock};
use queue::{JobQueue, Owner};
use std::num::NonZeroU16;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once};

/// Workers and jobs evaluate nested documents and expressions recursively. Untouched stack pages cost no memory.
pub const THREAD_STACK_BYTES: usize = 8 << 20;
/// The query pool grows to this multiple of `query_threads` for databases that have no running job. The kernel then
/// shares the CPUs between them, so a short statement does not wait for the long statements of other databases.
const QUERY_OVERFLOW_FACTOR: usize = 8;
/// They mostly wait for the network, and start on demand.
const ARCHIVE_THREADS: NonZeroU16 = NonZeroU16::new(32).unwrap();
/// Keeps threads for the other owners while the jobs of one wait for an archive that hangs.
const ARCHIVE_OVERFLOW_FACTOR: usize = 4;

pub const WORK_CLOCK: WorkClock =
    WorkClock { get_time: clock::get_time, get_thread_cpu_time: clock::get_thread_cpu_time };

#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    Normal,
    Niced,
}

/// The pools of one worker. The log thread is its own; the other pools belong to the node.
pub struct JobPools {
    log: Arc<JobPool>,
    read: Arc<JobPool>,
    query: Arc<JobPool>,
    background: Arc<JobPool>,
    archive_upload: Arc<JobPool>,
    archive_request: Arc<JobPool>,
    /// Frees memory, so it must not queue behind other work.
    drop: Arc<JobPool>,
}

impl JobPools {
    /// Returns an unbounded sequence with one item per worker.
    pub fn create_for_workers(settings: &RuntimeSettings) -> impl Iterator<Item = Self> + use<> {
        let read = JobPool::new("read", settings.read_threads.unwrap_or(MAX_DEFAULT_READ_THREADS), 1, Priority::Normal);
        let query = JobPool::new("query", settings.query_threads, QUERY_OVERFLOW_FACTOR, Priority::Niced);
        let background = JobPool::new("background", settings.background_threads, 1, Priority::Niced);
        let archive_upload = JobPool::new("archive", ARCHIVE_THREADS, ARCHIVE_OVERFLOW_FACTOR, Priority::Niced);
        let archive_request =
            JobPool::new("archive-request", ARCHIVE_THREADS, ARCHIVE_OVERFLOW_FACTOR, Priority::Niced);
        let drop = JobPool::new("drop", settings.background_threads, 1, Priority::Niced);
        std::iter::repeat_with(move || Self {
            log: JobPool::new("log", NonZeroU16::MIN, 1, Priority::Normal),
            read: read.clone(),
            query: query.clone(),
            background: background.clone(),
            archive_upload: archive_upload.clone(),
            archive_request: archive_request.clone(),
            drop: drop.clone(),
        })
    }

    /// Must be called on the worker's thread, for `drop_in_background`.
    pub fn attach_worker_thread(&self) {
        let pool = self.drop.clone();
        hearthdb_base::set_drop_handler(move |value| pool.submit_job(None, QueuedJob::Drop(value)));
    }

    pub fn submit_job(&self, id: JobId, job: Job, inbox: Arc<Inbox>) {
        let pool = match job.class {
            JobClass::Log => &self.log,
            JobClass::Read => &self.read,
            JobClass::Query => &self.query,
            JobClass::Background => &self.background,
            JobClass::ArchiveUpload => &self.archive_upload,
            JobClass::ArchiveRequest => &self.archive_request,
        };
        pool.submit_job(job.owner, QueuedJob::Run { id, job, inbox });
    }
}

enum QueuedJob {
    Run { id: JobId, job: Job, inbox: Arc<Inbox> },
    Drop(Box<dyn Send>),
}

struct State {
    queue: JobQueue<QueuedJob>,
    /// Excludes the threads of the idle class, each of which has started its replacement.
    thread_count: usize,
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
            state: Mutex::new(State { queue, thread_count: 1 }),
            job_available: Condvar::new(),
            job_counter: metrics::counter!("hearthdb_jobs_total", "class" => name),
            queue_length_gauge: metrics::gauge!("hearthdb_jobs_queued", "class" => name),
        });
        pool.start_thread(THREAD_STACK_BYTES).expect("cannot start the first thread of a job pool");
        pool
    }

    fn start_thread(self: &Arc<Self>, stack_bytes: usize) -> std::io::Result<()> {
        let pool = self.clone();
        let builder = std::thread::Builder::new().name(self.name.to_owned()).stack_size(stack_bytes);
        builder.spawn(move || pool.run_jobs()).map(drop)
    }

    fn submit_job(self: &Arc<Self>, owner: Option<DatabaseId>, job: QueuedJob) {
        self.queue_job(owner, job, THREAD_STACK_BYTES);
    }

    /// If no further thread with `stack_bytes` can be started, `job` waits for an existing one.
    fn queue_job(self: &Arc<Self>, owner: Option<DatabaseId>, job: QueuedJob, stack_bytes: usize) {
        self.job_counter.increment(1);
        let blocks_commits = matches!(&job, QueuedJob::Run { job, .. } if job.blocks_commits);
        let mut state = self.lock_state();
        let is_admitted = state.queue.push_job(Owner { database: owner, blocks_commits }, job);
        self.queue_length_gauge.increment(1);
        if state.thread_count < state.queue.get_admitted_count() {
            state.thread_count += 1;
            drop(state);
            if let Err(error) = self.start_thread(stack_bytes) {
                self.lock_state().thread_count -= 1;
                static WARNING: Once = Once::new();
                WARNING.call_once(|| tracing::warn!(pool = self.name, %error, "cannot start another job thread"));
                self.job_available.notify_one();
            }
        } else if is_admitted {
            drop(state);
            self.job_available.notify_one();
        }
    }

    /// Returns only after a job has moved the thread to the idle class.
    fn run_jobs(self: &Arc<Self>) {
        if self.priority == Priority::Niced
            && let Err(error) = priority::lower_thread_priority()
        {
            tracing::warn!(pool = self.name, %error, "cannot lower the priority of a job thread");
        }
        match clock::create_thread_cpu_clock() {
            Ok(cpu_clock) => hearthdb_base::set_thread_cpu_clock(cpu_clock),
            Err(error) => tracing::warn!(pool = self.name, %error, "cannot get the CPU clock of a job thread"),
        }
        let mut state = self.lock_state();
        loop {
            let Some((owner, job)) = state.queue.pop_admitted_job() else {
                state = self.job_available.wait(state).expect("a panic ends the process");
                continue;
            };
            self.queue_length_gauge.decrement(1);
            drop(state);
            match job {
                QueuedJob::Run { id, job, inbox } => {
                    let output = if job.can_wait_for_idle_cpu() {
                        let pool = self.clone();
                        priority::run_with_demotion(move || pool.start_thread(THREAD_STACK_BYTES), || job.run())
                    } else {
                        job.run()
                    };
                    inbox.send_command(Command::CompleteJob { job: id, output });
                }
                QueuedJob::Drop(value) => drop(value),
            }
            state = self.lock_state();
            state.queue.finish_job(owner);
            if priority::is_in_idle_class() {
                drop(state);
                // Another thread must take the job that `finish_job` may have admitted.
                return self.job_available.notify_one();
            }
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
    use std::time::Duration;

    struct BlockingValue(mpsc::SyncSender<()>);

    impl Drop for BlockingValue {
        fn drop(&mut self) {
            self.0.send(()).unwrap();
        }
    }

    #[test]
    fn replace_the_thread_of_a_demoted_job() {
        let pool = JobPool::new("test", NonZeroU16::MIN, 1, Priority::Niced);
        let (inbox, (sender, receiver)) = (Arc::new(Inbox::new().unwrap()), mpsc::channel());
        for is_long in [false, true, false, true, false] {
            let sender = sender.clone();
            let report_class = move || {
                is_long.then(priority::demote_thread);
                sender.send(priority::is_in_idle_class())
            };
            let job = Job::new(JobClass::Query, report_class).with_owner(DatabaseId(1));
            pool.submit_job(job.owner, QueuedJob::Run { id: JobId(1), job, inbox: inbox.clone() });
        }
        let classes = [(); 5].map(|()| receiver.recv_timeout(Duration::from_secs(120)).unwrap());
        assert_eq!(classes, [false, true, false, true, false]);
        let deadline = clock::get_time() + Duration::from_secs(120);
        // Each thread holds one reference.
        while Arc::strong_count(&pool) > 2 {
            assert!(clock::get_time() < deadline, "a thread of the idle class has not exited");
            std::thread::sleep(Duration::from_millis(10));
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
                while clock::get_thread_cpu_time() < Duration::from_millis(10) {}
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
            // No address space can hold this stack.
            pool.queue_job(None, QueuedJob::Drop(Box::new(BlockingValue(sender.clone()))), 1 << 60);
        }
        (0..6).for_each(|_| receiver.recv_timeout(Duration::from_secs(30)).unwrap());
        assert_eq!(pool.lock_state().thread_count, 1);
    }
}
