//! Virtual time, the event queue, and the links between nodes.

use crate::Random;
use hearthdb_base::{Address, JobId, NodeId};
use hearthdb_protocol::message::Channel;
use hearthdb_protocol::worker::ConnectionId;
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet, FxHasher};
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

pub const MILLISECOND: u64 = 1000;
pub const SECOND: u64 = 1000 * MILLISECOND;

pub type NodeIndex = usize;

/// Something that happens to one worker. `Message` can reach a later process of its node; the others cannot.
pub enum WorkerEvent {
    Message {
        from: Address,
        sender: NodeIndex,
        encoded: Vec<u8>,
    },
    RunJob(JobId),
    CompleteJob(JobId),
    Flush,
    /// Names the node and its instance.
    PeerDisconnected(NodeId, NodeIndex),
    ClientConnected(ConnectionId),
    ClientData(ConnectionId, Vec<u8>),
    ClientDisconnected(ConnectionId),
    Shutdown,
}

pub enum SimulationEvent {
    Worker {
        node: NodeIndex,
        start_count: u64,
        worker: u8,
        event: WorkerEvent,
    },
    /// `None` closes the connection.
    ClientReceive(ConnectionId, Option<Vec<u8>>),
    PollTask(usize),
    Restart(NodeIndex),
}

/// The probabilities of faults for each message.
#[derive(Clone, Copy, Default)]
pub struct LinkFaults {
    pub loss: f64,
    pub duplication: f64,
    /// A delay of up to seconds, during which later messages overtake.
    pub reordering: f64,
}

pub struct Network {
    /// Microseconds since the start.
    pub now: u64,
    pub random: Random,
    pub link_faults: LinkFaults,
    /// Pairs of sender and receiver whose messages are dropped.
    pub blocked_links: FxHashSet<(NodeIndex, NodeIndex)>,
    /// Until these times, the links of a node hold their messages, as TCP does while it retransmits.
    pub stall_end_times: FxHashMap<NodeIndex, u64>,
    /// When the last duplicated or reordered message will arrive.
    pub last_late_arrival_time: u64,
    queue: BTreeMap<(u64, u64), SimulationEvent>,
    pub event_count: u64,
    node_regions: Vec<usize>,
    /// One-way delays between regions, indexed by the sum of the two regions' indexes.
    region_delays: [u64; 6],
    last_arrivals: FxHashMap<(Address, Address, Channel), u64>,
    trace_hasher: FxHasher,
}

impl Network {
    pub fn new(mut random: Random, node_regions: Vec<usize>) -> Self {
        Self {
            now: 0,
            link_faults: LinkFaults::default(),
            blocked_links: FxHashSet::default(),
            stall_end_times: FxHashMap::default(),
            last_late_arrival_time: 0,
            queue: BTreeMap::new(),
            event_count: 0,
            node_regions,
            region_delays: std::array::from_fn(|_| random.random_range(30 * MILLISECOND..=75 * MILLISECOND)),
            last_arrivals: FxHashMap::default(),
            trace_hasher: FxHasher::default(),
            random,
        }
    }

    /// Adds a node in the region of `neighbor`.
    pub fn add_node(&mut self, neighbor: NodeIndex) {
        self.node_regions.push(self.node_regions[neighbor]);
    }

    pub fn schedule_event(&mut self, time: u64, event: SimulationEvent) {
        self.event_count += 1;
        self.queue.insert((time, self.event_count), event);
    }

    pub fn drop_messages_between(&mut self, nodes: &[NodeIndex]) {
        self.queue.retain(|_, event| {
            let SimulationEvent::Worker { node, event: WorkerEvent::Message { sender, .. }, .. } = event else {
                return true;
            };
            !(nodes.contains(node) && nodes.contains(sender))
        });
    }

    pub fn pop_event(&mut self) -> Option<SimulationEvent> {
        let ((time, _), event) = self.queue.pop_first()?;
        self.now = time;
        Some(event)
    }

    /// Returns a hash of every message and reply so far, and of their times.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.finish()
    }

    pub fn record_trace(&mut self, bytes: &[u8]) {
        (self.now, bytes).hash(&mut self.trace_hasher);
    }

    pub fn draw_delay(&mut self, sender: NodeIndex, receiver: NodeIndex) -> u64 {
        let (first, second) = (self.node_regions[sender], self.node_regions[receiver]);
        self.random.random_range(50..MILLISECOND) + if first == second { 0 } else { self.region_delays[first + second] }
    }

    /// Returns the times at which copies of a message arrive. Without faults, a link keeps the order of its messages.
    pub fn draw_arrivals(
        &mut self,
        send_time: u64,
        sender: NodeIndex,
        receiver: NodeIndex,
        link: (Address, Address, Channel),
    ) -> Vec<u64> {
        let LinkFaults { loss, duplication, reordering } = self.link_faults;
        if self.blocked_links.contains(&(sender, receiver)) || self.random.random_bool(loss) {
            return Vec::new();
        }
        let stall_end_times =
            [sender, receiver].map(|node| self.stall_end_times.get(&node).filter(|_| sender != receiver));
        let time = stall_end_times.into_iter().flatten().fold(send_time, |time, end| time.max(*end))
            + self.draw_delay(sender, receiver);
        let mut arrivals = Vec::from_iter(self.random.random_bool(duplication).then(|| self.draw_late_arrival(time)));
        if self.random.random_bool(reordering) {
            arrivals.push(self.draw_late_arrival(time));
        } else {
            arrivals.push(*self.last_arrivals.entry(link).and_modify(|last| *last = time.max(*last)).or_insert(time));
        }
        arrivals
    }

    fn draw_late_arrival(&mut self, regular_time: u64) -> u64 {
        let time = regular_time + (1 << self.random.random_range(6..24));
        self.last_late_arrival_time = self.last_late_arrival_time.max(time);
        time
    }
}
