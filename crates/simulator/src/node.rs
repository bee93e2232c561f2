//! A simulated machine, its process, and the `Context` through which its workers act.

use crate::network::{MILLISECOND, Network, NodeIndex, SimulationEvent, WorkerEvent};
use hearthdb_base::{Address, Instant, Job, JobClass, JobId, JobOutput, MemoryFileSystem, NodeId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::{ConnectionId, Context, Environment, Worker};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

pub const CLIENT_DELAY: u64 = 200;
const UNIX_START_TIME_MS: i64 = 1_800_000_000_000;

pub struct Node {
    pub descriptor: NodeDescriptor,
    pub disk: Arc<MemoryFileSystem>,
    pub process: Option<Process>,
    pub start_count: u64,
    /// A machine without power does not reset connections.
    pub is_powered_off: bool,
    pub clock_offset_ms: i64,
    /// Multiplies the duration of jobs.
    pub slowdown: u64,
    pub last_exit_reason: String,
}

pub struct Process {
    pub workers: Vec<(Box<dyn Worker>, WorkerState)>,
    /// Present while the process is paused.
    pub held_events: Option<Vec<(u8, WorkerEvent)>>,
}

#[derive(Default)]
pub struct WorkerState {
    /// Monotonic clocks start at an arbitrary value.
    pub clock_origin: u64,
    pub flush_time: Option<u64>,
    pub known_peers: FxHashSet<NodeId>,
    pub queued_jobs: BTreeMap<JobId, Job>,
    pub job_outputs: FxHashMap<JobId, JobOutput>,
    last_job_id: u64,
}

pub struct NodeContext<'a> {
    pub network: &'a mut Network,
    pub node_indexes: &'a FxHashMap<NodeId, NodeIndex>,
    pub state: &'a mut WorkerState,
    pub address: Address,
    pub start_count: u64,
    pub clock_offset_ms: i64,
    pub slowdown: u64,
}

impl NodeContext<'_> {
    pub fn schedule_event(&mut self, delay: u64, event: WorkerEvent) {
        let (node, worker) = (self.node_indexes[&self.address.node], self.address.worker);
        let event = SimulationEvent::Worker { node, start_count: self.start_count, worker, event };
        self.network.schedule_event(self.network.now + delay, event);
    }

    pub fn schedule_flush(&mut self, delay: u64) {
        let time = self.network.now + delay;
        if self.state.flush_time.is_none_or(|scheduled| time < scheduled) {
            self.state.flush_time = Some(time);
            self.schedule_event(delay, WorkerEvent::Flush);
        }
    }
}

impl Environment for NodeContext<'_> {
    fn get_time(&self) -> Instant {
        Instant::from_micros(self.state.clock_origin + self.network.now)
    }

    fn get_unix_time_ms(&self) -> i64 {
        UNIX_START_TIME_MS + (self.network.now / MILLISECOND) as i64 + self.clock_offset_ms
    }

    fn generate_random(&mut self) -> u64 {
        self.network.random.random()
    }
}

impl Context for NodeContext<'_> {
    fn get_address(&self) -> Address {
        self.address
    }

    fn register_peer(&mut self, node: &NodeDescriptor) {
        self.state.known_peers.insert(node.get_id());
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        let (from, sender) = (self.address, self.node_indexes[&self.address.node]);
        if to.node != from.node && !self.state.known_peers.contains(&to.node) {
            return;
        }
        let node = self.node_indexes[&to.node];
        let encoded = postcard::to_stdvec(message).expect("postcard encodes every message");
        self.network.record_trace(&encoded);
        for time in self.network.draw_arrivals(sender, node, (from, to, message.get_channel())) {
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
        };
        let delay = self.network.random.random_range(0..max_delay) * self.slowdown;
        self.state.queued_jobs.insert(id, job);
        self.schedule_event(delay, WorkerEvent::RunJob(id));
        id
    }

    fn send_to_client(&mut self, connection: ConnectionId, data: &[u8]) {
        self.network.record_trace(data);
        let event = SimulationEvent::ClientReceive(connection, Some(data.to_vec()));
        self.network.schedule_event(self.network.now + CLIENT_DELAY, event);
    }

    /// Has no effect, because a simulated client sends nothing before its previous request is answered.
    fn set_client_paused(&mut self, _connection: ConnectionId, _is_paused: bool) {}

    fn close_client(&mut self, connection: ConnectionId) {
        self.network.schedule_event(self.network.now + CLIENT_DELAY, SimulationEvent::ClientReceive(connection, None));
    }
}
