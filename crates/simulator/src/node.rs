//! A simulated machine, its process, and the `Context` through which its workers act.

use crate::network::{MILLISECOND, Network, NodeIndex, SimulationEvent, WorkerEvent};
use crate::work_clock::{WORK_CLOCK, charge_work, get_work_time, read_clock, start_work};
use hearthdb_base::{Address, Instant, Job, JobClass, JobId, JobOutput, MemoryFileSystem, NodeId, WorkClock};
use hearthdb_front::FrontWorker;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::{ConnectionId, Context, Environment, Worker, WorkerStatus};
use hearthdb_store::{Initializer, StoreWorker};
use rand::Rng;
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub const CLIENT_DELAY: u64 = 200;
const UNIX_START_TIME_MS: i64 = 1_800_000_000_000;
/// Handling an event costs as much CPU time as this many readings of the clock.
const WORK_UNITS_PER_EVENT: u64 = 4;

/// Returns the reading of a correct wall clock at `time`.
pub fn compute_unix_time_ms(time: u64) -> i64 {
    UNIX_START_TIME_MS + (time / MILLISECOND) as i64
}

pub struct Node {
    pub descriptor: NodeDescriptor,
    pub disk: Arc<MemoryFileSystem>,
    pub process: Option<Process>,
    pub machine: Machine,
    /// A machine without power does not reset connections.
    pub is_powered_off: bool,
    /// The machine is gone: no process starts on it.
    pub is_destroyed: bool,
    /// While these are lost, the operator runs `hearthdb override-quorum` before each start.
    pub lost_nodes: Vec<String>,
    /// The quorum of the node's group has been overridden.
    pub is_overridden: bool,
    pub last_exit_reason: String,
}

impl Node {
    pub fn new(descriptor: NodeDescriptor, disk: MemoryFileSystem, machine: Machine) -> Self {
        Self {
            descriptor,
            disk: Arc::new(disk),
            process: None,
            machine,
            is_powered_off: false,
            is_destroyed: false,
            lost_nodes: Vec::new(),
            is_overridden: false,
            last_exit_reason: String::new(),
        }
    }

    /// Returns whether the node has joined the cluster, and has not left it for good.
    pub fn is_in_use(&self) -> bool {
        self.machine.start_count > 0 && !self.is_destroyed
    }

    /// Returns why the node is not ready.
    pub fn explain_unreadiness(&self) -> Option<String> {
        let name = &self.descriptor.name;
        let Some(process) = &self.process else { return Some(format!("{name} exited: {}", self.last_exit_reason)) };
        let mut statuses = process.workers.iter().map(|(worker, _)| worker.get_status());
        statuses.find(|status| *status != WorkerStatus::Ready).map(|status| format!("{name}: {status:?}"))
    }
}

/// The clocks and the speed of a node. All its workers share one core.
#[derive(Default)]
pub struct Machine {
    pub index: NodeIndex,
    pub start_count: u64,
    pub clock_offset_ms: i64,
    /// Multiplies the duration of jobs.
    pub slowdown: u64,
    /// When the last job that a slow disk has delayed will run.
    pub last_slow_job_time: Cell<u64>,
    /// The faults in progress that leave the disk without space, or the process without descriptors.
    pub disk_fault_count: u32,
    pub has_had_full_disk: bool,
    /// The CPU time, in microseconds, that each reading of the monotonic clock costs.
    pub work_unit: u64,
    /// When the core finishes the events that have arrived. They are handled on arrival, with the clock set to this
    /// time, and their output is delayed accordingly.
    pub busy_until: Cell<u64>,
}

pub trait InspectableWorker: Worker {
    fn get_store(&mut self) -> Option<&mut StoreWorker> {
        None
    }
}

impl InspectableWorker for FrontWorker {}

impl InspectableWorker for Initializer {}

impl InspectableWorker for StoreWorker {
    fn get_store(&mut self) -> Option<&mut StoreWorker> {
        Some(self)
    }
}

pub struct Process {
    pub workers: Vec<(Box<dyn InspectableWorker>, WorkerState)>,
    /// Present while the process is paused.
    pub held_events: Option<Vec<(u8, WorkerEvent)>>,
}

#[derive(Default)]
pub struct WorkerState {
    /// Monotonic clocks start at an arbitrary value.
    pub clock_origin: u64,
    pub flush_time: Option<u64>,
    /// The backlog of the core after each of the last two flushes.
    pub queue_delays: [u64; 2],
    /// The nodes that this worker can reach, each with the instance to which it is connected.
    pub peers: FxHashMap<NodeId, Option<NodeIndex>>,
    pub queued_jobs: BTreeMap<JobId, Job>,
    pub job_outputs: FxHashMap<JobId, JobOutput>,
    last_job_id: u64,
}

pub struct NodeContext<'a> {
    pub network: &'a mut Network,
    /// The instance that a new connection to each node reaches.
    pub node_indexes: &'a FxHashMap<NodeId, NodeIndex>,
    pub state: &'a mut WorkerState,
    pub address: Address,
    pub machine: &'a Machine,
}

impl NodeContext<'_> {
    /// Runs `work` on the machine's core, after the work that arrived earlier.
    pub fn run_on_core<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let Machine { busy_until, work_unit, .. } = self.machine;
        start_work(self.state.clock_origin, busy_until.get().max(self.network.now), *work_unit);
        charge_work(WORK_UNITS_PER_EVENT);
        let result = work(self);
        busy_until.set(get_work_time());
        result
    }

    /// Runs a job beside the core, and schedules its completion.
    pub fn run_job(&mut self, id: JobId) {
        start_work(self.state.clock_origin, self.network.now, self.machine.work_unit);
        let output = self.state.queued_jobs.remove(&id).expect("a job runs once").run();
        self.state.job_outputs.insert(id, output);
        let delay = self.network.random.random_range(0..MILLISECOND) * self.machine.slowdown;
        self.schedule_event(delay, WorkerEvent::CompleteJob(id));
    }

    pub fn schedule_event(&mut self, delay: u64, event: WorkerEvent) {
        let Machine { index: node, start_count, .. } = *self.machine;
        let event = SimulationEvent::Worker { node, start_count, worker: self.address.worker, event };
        self.network.schedule_event(get_work_time() + delay, event);
    }

    pub fn schedule_flush(&mut self, delay: u64) {
        let time = get_work_time() + delay;
        if self.state.flush_time.is_none_or(|scheduled| time < scheduled) {
            self.state.flush_time = Some(time);
            self.schedule_event(delay, WorkerEvent::Flush);
        }
    }
}

impl Environment for NodeContext<'_> {
    fn get_time(&self) -> Instant {
        read_clock()
    }

    fn get_unix_time_ms(&self) -> i64 {
        compute_unix_time_ms(get_work_time()) + self.machine.clock_offset_ms
    }

    fn generate_random(&mut self) -> u64 {
        self.network.random.random()
    }
}

impl Context for NodeContext<'_> {
    fn get_address(&self) -> Address {
        self.address
    }

    fn get_work_clock(&self) -> Option<WorkClock> {
        (self.machine.work_unit > 0).then_some(WORK_CLOCK)
    }

    fn get_queue_delay(&self) -> Duration {
        Duration::from_micros(self.state.queue_delays[0].min(self.state.queue_delays[1]))
    }

    fn register_peer(&mut self, node: &NodeDescriptor) {
        self.state.peers.entry(node.get_id()).or_default();
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        let (from, sender) = (self.address, self.machine.index);
        let node = match self.state.peers.get_mut(&to.node) {
            _ if to.node == from.node => sender,
            Some(instance) => *instance.get_or_insert(self.node_indexes[&to.node]),
            None => return,
        };
        let encoded = postcard::to_stdvec(message).expect("postcard encodes every message");
        self.network.record_trace(&encoded);
        for time in self.network.draw_arrivals(get_work_time(), sender, node, (from, to, message.get_channel())) {
            let event = WorkerEvent::Message { from, sender, encoded: encoded.clone() };
            self.network
                .schedule_event(time, SimulationEvent::Worker { node, start_count: 0, worker: to.worker, event });
        }
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.state.last_job_id += 1;
        let id = JobId(self.state.last_job_id);
        let max_delay = match job.class {
            JobClass::Log | JobClass::Read => 2 * MILLISECOND,
            JobClass::Query | JobClass::Background => 30 * MILLISECOND,
            JobClass::ArchiveUpload | JobClass::ArchiveRequest => 100 * MILLISECOND,
        };
        let delay = self.network.random.random_range(0..max_delay) * self.machine.slowdown;
        if self.machine.slowdown > 1 {
            self.machine.last_slow_job_time.update(|time| time.max(get_work_time() + delay));
        }
        self.state.queued_jobs.insert(id, job);
        self.schedule_event(delay, WorkerEvent::RunJob(id));
        id
    }

    fn send_to_client(&mut self, connection: ConnectionId, data: &[u8]) {
        self.network.record_trace(data);
        let event = SimulationEvent::ClientReceive(connection, Some(data.to_vec()));
        self.network.schedule_event(get_work_time() + CLIENT_DELAY, event);
    }

    /// Has no effect, because a simulated client sends nothing before its previous request gets a response.
    fn set_client_paused(&mut self, _connection: ConnectionId, _is_paused: bool) {}

    fn close_client(&mut self, connection: ConnectionId) {
        self.network.schedule_event(get_work_time() + CLIENT_DELAY, SimulationEvent::ClientReceive(connection, None));
    }
}
