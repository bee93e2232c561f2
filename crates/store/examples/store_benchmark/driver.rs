//! Runs a `Worker` on a thread, with channels in place of sockets, and adds up the stores' CPU time.

use hearthdb_base::{Address, Instant, Job, JobClass, JobId, JobOutput, NodeId, WorkClock};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::{ConnectionId, Context, Environment, Event, MAX_PREFETCHED_EVENT_COUNT, Worker};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A fixed interval gives equal batches at equal rates, so that runs are comparable.
const ITERATION_INTERVAL: Duration = Duration::from_micros(400);
const LONG_ITERATION_NS: u64 = 5_000_000;

pub static STORE_COSTS: Costs = Costs([const { AtomicU64::new(0) }; _]);

#[derive(Clone, Copy)]
enum Cost {
    WorkerNs,
    LogNs,
    StatementNs,
    BackgroundNs,
    LongestIterationNs,
    LongIterationCount,
    StatementJobCount,
    SentBytes,
    SentMessageCount,
}

pub struct Costs([AtomicU64; Cost::SentMessageCount as usize + 1]);

impl Costs {
    fn add_amount(&self, cost: Cost, amount: u64) {
        self.0[cost as usize].fetch_add(amount, Ordering::Relaxed);
    }

    /// Formats the costs since the previous call.
    pub fn take_report(&self, operation_count: usize) -> String {
        let take_total = |cost: Cost| self.0[cost as usize].swap(0, Ordering::Relaxed) as f64;
        let take_mean = |cost: Cost| take_total(cost) / operation_count as f64;
        format!(
            "| us per operation: workers={:.1} log={:.1} statement_jobs={:.1} background={:.1} \
             | jobs={:.2} messages={:.1} bytes={:.0} | iterations: longest={:.1}ms above_5ms={}",
            take_mean(Cost::WorkerNs) / 1e3,
            take_mean(Cost::LogNs) / 1e3,
            take_mean(Cost::StatementNs) / 1e3,
            take_mean(Cost::BackgroundNs) / 1e3,
            take_mean(Cost::StatementJobCount),
            take_mean(Cost::SentMessageCount),
            take_mean(Cost::SentBytes),
            take_total(Cost::LongestIterationNs) / 1e6,
            take_total(Cost::LongIterationCount),
        )
    }
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("the clock is positive")
}

fn get_time() -> Instant {
    Instant::from_micros(read_clock(ClockId::Boottime).as_micros() as u64)
}

fn get_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

enum Input {
    /// Concatenated messages.
    Messages(Address, Vec<u8>),
    JobCompleted(JobId, JobOutput),
}

type PoolTask = Box<dyn FnOnce() + Send>;

fn start_pool(name: &str, thread_count: usize, cost: Cost) -> Sender<PoolTask> {
    let (sender, receiver) = channel::<PoolTask>();
    let receiver = Arc::new(Mutex::new(receiver));
    for receiver in std::iter::repeat_n(receiver, thread_count) {
        let run_tasks = move || {
            let receive_task = || receiver.lock().unwrap().recv();
            let mut cpu_time = get_thread_cpu_time();
            while let Ok(task) = receive_task() {
                task();
                let start = std::mem::replace(&mut cpu_time, get_thread_cpu_time());
                STORE_COSTS.add_amount(cost, (cpu_time - start).as_nanos() as u64);
            }
        };
        std::thread::Builder::new().name(name.to_owned()).spawn(run_tasks).unwrap();
    }
    sender
}

pub struct Network {
    senders: FxHashMap<NodeId, Sender<Input>>,
    receivers: FxHashMap<NodeId, Receiver<Input>>,
}

impl Network {
    pub fn new<'a>(nodes: impl Iterator<Item = &'a NodeDescriptor>) -> Self {
        let create_channel = |node: &NodeDescriptor| {
            let (sender, receiver) = channel();
            ((node.get_id(), sender), (node.get_id(), receiver))
        };
        let (senders, receivers) = nodes.map(create_channel).unzip();
        Self { senders, receivers }
    }

    pub fn create_driver(&mut self, node: &NodeDescriptor, sync_duration: Duration) -> Driver {
        Driver {
            sync_duration,
            address: Address { node: node.get_id(), worker: 0 },
            is_store: node.role == NodeRole::Store,
            inputs: self.receivers.remove(&node.get_id()).expect("a node has one driver"),
            peers: self.senders.iter().map(|(node, sender)| (*node, sender.clone(), Vec::new())).collect(),
            sent_message_count: 0,
            last_job_id: 0,
            log_pool: start_pool("log", 2, Cost::LogNs),
            statement_pool: start_pool("statement", 4, Cost::StatementNs),
            background_pool: start_pool("background", 3, Cost::BackgroundNs),
        }
    }
}

pub struct Driver {
    address: Address,
    is_store: bool,
    /// The least duration of a log job.
    sync_duration: Duration,
    inputs: Receiver<Input>,
    /// Each node, this one included, with the messages of the current iteration.
    peers: Vec<(NodeId, Sender<Input>, Vec<u8>)>,
    sent_message_count: u64,
    last_job_id: u64,
    log_pool: Sender<PoolTask>,
    statement_pool: Sender<PoolTask>,
    background_pool: Sender<PoolTask>,
}

impl Driver {
    pub fn install_drop_handler(&self) {
        let pool = self.background_pool.clone();
        hearthdb_base::set_drop_handler(move |value| drop(pool.send(Box::new(|| drop(value)))));
    }

    pub fn run_iteration(&mut self, worker: &mut dyn Worker) {
        let (start_time, start_cpu_time) = (get_time(), get_thread_cpu_time());
        for input in Vec::from_iter(self.inputs.try_iter()) {
            match input {
                Input::JobCompleted(job, output) => worker.handle_event(self, Event::JobCompleted { job, output }),
                Input::Messages(from, encoded) => {
                    let mut remainder = &encoded[..];
                    let mut events = Vec::with_capacity(MAX_PREFETCHED_EVENT_COUNT);
                    while !remainder.is_empty() {
                        let message;
                        (message, remainder) = postcard::take_from_bytes(remainder).expect("the message is valid");
                        events.push(Event::Message { from, message });
                        if remainder.is_empty() || events.len() == MAX_PREFETCHED_EVENT_COUNT {
                            worker.prefetch_events(&events);
                            events.drain(..).for_each(|event| worker.handle_event(self, event));
                        }
                    }
                }
            }
        }
        let deadline = worker.flush(self);
        if self.is_store {
            let duration_ns = (get_thread_cpu_time() - start_cpu_time).as_nanos() as u64;
            STORE_COSTS.add_amount(Cost::WorkerNs, duration_ns);
            STORE_COSTS.add_amount(Cost::LongIterationCount, u64::from(duration_ns > LONG_ITERATION_NS));
            STORE_COSTS.0[Cost::LongestIterationNs as usize].fetch_max(duration_ns, Ordering::Relaxed);
            STORE_COSTS.add_amount(Cost::SentBytes, self.peers.iter().map(|(.., output)| output.len() as u64).sum());
            STORE_COSTS.add_amount(Cost::SentMessageCount, std::mem::take(&mut self.sent_message_count));
        }
        for (_, sender, output) in self.peers.iter_mut().filter(|(.., output)| !output.is_empty()) {
            drop(sender.send(Input::Messages(self.address, output.clone())));
            output.clear();
        }
        let now = get_time();
        if deadline > now {
            std::thread::sleep(start_time + ITERATION_INTERVAL - now);
        }
    }
}

impl Environment for Driver {
    fn get_time(&self) -> Instant {
        get_time()
    }

    fn get_unix_time_ms(&self) -> i64 {
        read_clock(ClockId::Realtime).as_millis() as i64
    }

    fn generate_random(&mut self) -> u64 {
        rand::random()
    }
}

impl Context for Driver {
    fn get_address(&self) -> Address {
        self.address
    }

    fn get_work_clock(&self) -> Option<WorkClock> {
        Some(WorkClock { get_time, get_thread_cpu_time })
    }

    fn register_peer(&mut self, _node: &NodeDescriptor) {}

    fn send_message(&mut self, to: Address, message: &Message) {
        if let Some((.., output)) = self.peers.iter_mut().find(|(node, ..)| *node == to.node) {
            postcard::to_io(message, output).expect("every message is serializable");
            self.sent_message_count += 1;
        }
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.last_job_id += 1;
        let (pool, min_duration) = match job.class {
            JobClass::Log => (&self.log_pool, self.sync_duration),
            JobClass::Read | JobClass::Query => {
                STORE_COSTS.add_amount(Cost::StatementJobCount, 1);
                (&self.statement_pool, Duration::ZERO)
            }
            _ => (&self.background_pool, Duration::ZERO),
        };
        let (_, sender, _) = self.peers.iter().find(|(node, ..)| *node == self.address.node).unwrap();
        let (id, sender, end_time) = (JobId(self.last_job_id), sender.clone(), get_time() + min_duration);
        let run_job = move || {
            let output = job.run();
            std::thread::sleep(end_time - get_time());
            drop(sender.send(Input::JobCompleted(id, output)));
        };
        pool.send(Box::new(run_job)).expect("the pool's threads are running");
        id
    }

    fn send_to_client(&mut self, _connection: ConnectionId, _data: &[u8]) {}

    fn set_client_paused(&mut self, _connection: ConnectionId, _is_paused: bool) {}

    fn close_client(&mut self, _connection: ConnectionId) {}
}
