//! Starts and ends the nodes' processes, and delivers events to their workers.

mod instances;
mod segment_steps;

use crate::Random;
use crate::counters::Counters;
use crate::layout::{Layout, REGION_NAMES};
use crate::network::{MILLISECOND, Network, NodeIndex, SECOND, SimulationEvent, WorkerEvent};
use crate::node::{CLIENT_DELAY, InspectableWorker, Machine, Node, NodeContext, Process, WorkerState};
use crate::work_clock::get_work_time;
use hearthdb_base::{Address, MemoryFileSystem, NodeId};
use hearthdb_front::{FrontWorker, SharedState};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::{ConnectionId, Environment, Event, Worker, WorkerStatus};
use hearthdb_store::{MapCache, StoreWorker};
use rand::Rng;
use rustc_hash::FxHashMap;
pub use segment_steps::{SEGMENT_STEP_COUNTERS, SegmentCrash};
use std::collections::BTreeMap;

/// A process that exits by itself is restarted after this long, as by a service manager.
const RESTART_DELAY: u64 = 500 * MILLISECOND;
/// The events that arrive within this time of each other may share a flush.
const MAX_FLUSH_DELAY: u64 = 100;

/// The client's end of a connection to a front.
pub struct Connection {
    pub front: NodeIndex,
    start_count: u64,
    pub task: usize,
    pub received: Vec<u8>,
}

pub struct World {
    pub layout: Layout,
    pub network: Network,
    pub nodes: Vec<Node>,
    pub connections: BTreeMap<ConnectionId, Connection>,
    pub segment_crash: Option<SegmentCrash>,
    pub counters: Counters,
    node_indexes: FxHashMap<NodeId, NodeIndex>,
    last_connection_id: u64,
}

impl World {
    pub fn new(mut random: Random, counters: Counters) -> Self {
        let layout = Layout::generate(&mut random);
        let nodes = Vec::from_iter(layout.nodes.iter().enumerate().map(|(index, descriptor)| {
            let machine = Machine { index, slowdown: 1, work_unit: layout.work_unit, ..Machine::default() };
            Node::new(descriptor.clone(), MemoryFileSystem::new(random.random()), machine)
        }));
        let get_region_index = |node: &NodeDescriptor| {
            REGION_NAMES.iter().position(|name| *name == node.region).unwrap_or(REGION_NAMES.len())
        };
        let node_regions = layout.nodes.iter().map(get_region_index);
        Self {
            network: Network::new(random, node_regions.collect()),
            node_indexes: layout.nodes.iter().enumerate().map(|(index, node)| (node.get_id(), index)).collect(),
            connections: BTreeMap::new(),
            last_connection_id: 0,
            segment_crash: None,
            counters,
            layout,
            nodes,
        }
    }

    /// Returns the nodes that are in use and satisfy `is_match`.
    pub fn find_nodes(&self, is_match: impl Fn(&Node) -> bool) -> Vec<NodeIndex> {
        self.nodes.iter().filter(|node| node.is_in_use() && is_match(node)).map(|node| node.machine.index).collect()
    }

    /// Returns the stores of `region`, with the one that may join later, or the catalog nodes. Omits second instances.
    pub fn list_group_nodes(&self, region: Option<&str>) -> Vec<NodeIndex> {
        let is_member = |node: &NodeDescriptor| match region {
            Some(region) => node.role == NodeRole::Store && node.region == region,
            None => node.role == NodeRole::Catalog,
        };
        (0..self.layout.nodes.len()).filter(|index| is_member(&self.layout.nodes[*index])).collect()
    }

    /// Returns why some node is not ready.
    pub fn find_unready_node(&self) -> Option<String> {
        self.nodes.iter().filter(|node| node.is_in_use()).find_map(Node::explain_unreadiness)
    }

    /// Returns whether those of `nodes` that are in use are ready, and have no second instance.
    pub fn is_group_ready(&self, nodes: &[NodeIndex]) -> bool {
        let mut nodes = nodes.iter().map(|index| &self.nodes[*index]).filter(|node| node.is_in_use());
        nodes.all(|node| node.explain_unreadiness().is_none() && self.list_instances(node.machine.index).len() == 1)
    }

    pub fn start_region(&mut self, region: &str) {
        for index in 0..self.layout.nodes.len() {
            if self.layout.nodes[index].region == region && self.layout.is_initial_node(&self.layout.nodes[index]) {
                self.start_process(index);
            }
        }
    }

    /// Does nothing if the node is running or destroyed.
    pub fn start_process(&mut self, index: NodeIndex) {
        let Self { layout, network, node_indexes, nodes, .. } = self;
        let node = &mut nodes[index];
        if node.process.is_some() || node.is_destroyed {
            return;
        }
        let _span = tracing::error_span!("node", time = network.now, name = node.descriptor.name, index).entered();
        tracing::info!("process starts");
        (node.machine.start_count, node.is_powered_off) = (node.machine.start_count + 1, false);
        node.machine.busy_until.set(0);
        node.disk.set_supports_holes(layout.supports_holes);
        node.disk.set_cache_miss_probability(layout.cache_miss_probability);
        let Node { descriptor, machine, .. } = &*node;
        let front =
            (descriptor.role == NodeRole::Front).then(|| SharedState::new(layout.build_front_settings(descriptor)));
        let route_view = hearthdb_store::SharedRouteView::default();
        let clock_origin = network.random.random_range(0..1000 * SECOND);
        let map_cache = MapCache::default();
        let open_worker = |worker| {
            let (mut state, address) = (WorkerState::default(), Address { node: descriptor.get_id(), worker });
            state.clock_origin = clock_origin;
            let context = &mut NodeContext { network, node_indexes, state: &mut state, address, machine };
            let worker = context.run_on_core(|context| -> Result<Box<dyn InspectableWorker>, String> {
                context.schedule_flush(0);
                if let Some(shared) = &front {
                    return Ok(Box::new(FrontWorker::new(shared.clone(), context)));
                }
                let mut settings = layout.build_store_settings(descriptor, &node.lost_nodes, map_cache.clone());
                settings.route_view = route_view.clone();
                Ok(Box::new(
                    StoreWorker::open(settings, node.disk.clone(), context).map_err(|error| error.to_string())?,
                ))
            })?;
            Ok((worker, state))
        };
        match (0..layout.get_worker_count(descriptor.role)).map(open_worker).collect() {
            Ok(workers) => node.process = Some(Process { workers, held_events: None }),
            Err(reason) => self.handle_exit(index, reason),
        }
    }

    /// Ends the process in the middle of its jobs. A power loss also drops or tears unsynced writes, and is
    /// unresponsive.
    pub fn kill_process(&mut self, index: NodeIndex, is_power_loss: bool) {
        let node = &mut self.nodes[index];
        if let Some(process) = node.process.take() {
            node.disk.fail_after_operations(self.network.random.random_range(0..6));
            for job in process.workers.into_iter().flat_map(|(_, state)| state.queued_jobs.into_values()) {
                job.run();
            }
        }
        node.is_powered_off = is_power_loss;
        if is_power_loss {
            return node.disk.crash();
        }
        node.disk.crash_with_survival(1.0);
        for peer in self.find_nodes(|peer| peer.process.is_some()) {
            for worker in 0..self.layout.get_worker_count(self.nodes[peer].descriptor.role) {
                self.reset_peer_connection(index, peer, worker);
            }
        }
        for (id, _) in self.connections.iter().filter(|(_, connection)| connection.front == index) {
            self.network.schedule_event(self.network.now + CLIENT_DELAY, SimulationEvent::ClientReceive(*id, None));
        }
    }

    pub fn request_shutdown(&mut self, index: NodeIndex) {
        for worker in 0..self.layout.get_worker_count(self.nodes[index].descriptor.role) {
            self.schedule_for_worker(0, index, worker, WorkerEvent::Shutdown);
        }
    }

    pub fn pause_process(&mut self, index: NodeIndex) {
        if let Some(process) = &mut self.nodes[index].process {
            process.held_events.get_or_insert_default();
        }
    }

    pub fn resume_process(&mut self, index: NodeIndex) {
        let held_events = self.nodes[index].process.as_mut().and_then(|process| process.held_events.take());
        for (worker, event) in held_events.unwrap_or_default() {
            self.schedule_for_worker(0, index, worker, event);
        }
    }

    pub fn open_connection(&mut self, front: NodeIndex, task: usize) -> Option<ConnectionId> {
        self.nodes[front].process.as_ref()?;
        self.last_connection_id += 1;
        let id = ConnectionId(self.last_connection_id);
        self.connections.insert(
            id,
            Connection { front, task, received: Vec::new(), start_count: self.nodes[front].machine.start_count },
        );
        self.send_client_event(id, WorkerEvent::ClientConnected(id));
        Some(id)
    }

    pub fn send_client_event(&mut self, id: ConnectionId, event: WorkerEvent) {
        if let Some(&Connection { front: node, start_count, .. }) = self.connections.get(&id) {
            let worker = (id.0 % u64::from(self.layout.get_worker_count(NodeRole::Front))) as u8;
            let event = SimulationEvent::Worker { node, start_count, worker, event };
            self.network.schedule_event(self.network.now + CLIENT_DELAY, event);
        }
    }

    /// Handles the next event, and returns the task that it wakes.
    pub fn handle_next_event(&mut self) -> Option<usize> {
        match self.network.pop_event().expect("workers always have timers") {
            SimulationEvent::Worker { node, start_count, worker, event } => {
                self.deliver_event(node, start_count, worker, event);
                self.check_divergence(node);
                self.check_segment_steps(node);
            }
            SimulationEvent::Restart(node) => self.start_process(node),
            SimulationEvent::PollTask(task) => return Some(task),
            SimulationEvent::ClientReceive(id, None) => return Some(self.connections.remove(&id)?.task),
            SimulationEvent::ClientReceive(id, Some(data)) => {
                let connection = self.connections.get_mut(&id)?;
                connection.received.extend(data);
                return Some(connection.task);
            }
        }
        None
    }

    /// Panics if the node's last event revealed a conflict at a committed log index that no override explains.
    fn check_divergence(&self, index: NodeIndex) {
        let Node { descriptor: NodeDescriptor { name, .. }, is_overridden, .. } = &self.nodes[index];
        let is_explained = !self.counters.take_divergence() || *is_overridden;
        assert!(is_explained, "the leader's log lacks an entry that {name} has committed");
    }

    fn schedule_for_worker(&mut self, delay: u64, node: NodeIndex, worker: u8, event: WorkerEvent) {
        let event = SimulationEvent::Worker { node, start_count: self.nodes[node].machine.start_count, worker, event };
        self.network.schedule_event(self.network.now + delay, event);
    }

    fn reset_peer_connection(&mut self, dead_node: NodeIndex, peer: NodeIndex, worker: u8) {
        if !self.nodes[dead_node].is_powered_off && !self.network.blocked_links.contains(&(dead_node, peer)) {
            let delay = self.network.draw_delay(dead_node, peer);
            let event = WorkerEvent::PeerDisconnected(self.nodes[dead_node].descriptor.get_id(), dead_node);
            self.schedule_for_worker(delay, peer, worker, event);
        }
    }

    fn handle_exit(&mut self, index: NodeIndex, reason: String) {
        tracing::info!(reason, "process exits");
        self.kill_process(index, false);
        self.nodes[index].last_exit_reason = reason;
        self.network.schedule_event(self.network.now + RESTART_DELAY, SimulationEvent::Restart(index));
    }

    fn deliver_event(&mut self, index: NodeIndex, event_start_count: u64, worker_index: u8, event: WorkerEvent) {
        let Self { network, node_indexes, nodes, layout, .. } = self;
        let Node { ref descriptor, ref mut process, ref machine, .. } = nodes[index];
        let process = match (process, &event) {
            (None, &WorkerEvent::Message { from, sender, .. }) => {
                return self.reset_peer_connection(index, sender, from.worker);
            }
            (Some(process), WorkerEvent::Message { .. }) => process,
            (Some(process), _) if event_start_count == machine.start_count => process,
            _ => return,
        };
        if let Some(held_events) = &mut process.held_events {
            return held_events.push((worker_index, event));
        }
        let _span = tracing::error_span!("node", time = network.now, name = descriptor.name, index).entered();
        let (worker, state) = &mut process.workers[usize::from(worker_index)];
        let address = Address { node: descriptor.get_id(), worker: worker_index };
        let context = &mut NodeContext { network, node_indexes, state, address, machine };
        match event {
            WorkerEvent::RunJob(id) => context.run_job(id),
            WorkerEvent::Flush => {
                if context.state.flush_time.take_if(|time| *time <= context.network.now).is_none() {
                    return;
                }
                context.run_on_core(|context| flush_worker(&mut **worker, context));
                match worker.get_status() {
                    WorkerStatus::Stopped => self.handle_exit(index, "stopped".into()),
                    WorkerStatus::Failed { reason } | WorkerStatus::Superseded { reason } => {
                        self.handle_exit(index, reason)
                    }
                    WorkerStatus::Ready | WorkerStatus::NotReady { .. } => {}
                }
            }
            event => context.run_on_core(|context| pass_event(&mut **worker, context, layout, &event)),
        }
    }
}

fn flush_worker(worker: &mut dyn Worker, context: &mut NodeContext<'_>) {
    let delay = worker.flush(context) - context.get_time();
    context.state.queue_delays = [get_work_time() - context.network.now, context.state.queue_delays[0]];
    context.schedule_flush((delay.as_micros() as u64).clamp(MAX_FLUSH_DELAY, 3600 * SECOND));
}

fn pass_event(worker: &mut dyn Worker, context: &mut NodeContext<'_>, layout: &Layout, event: &WorkerEvent) {
    let event = match *event {
        WorkerEvent::Message { from, sender, ref encoded } => {
            let message = postcard::from_bytes(encoded).expect("a message decodes");
            tracing::trace!(from = layout.get_node_name(from.node), sender, "{:.600}", format!("{message:?}"));
            // As in the runtime, a connection from another instance of a node replaces the existing one.
            if context.state.peers.insert(from.node, Some(sender)).flatten().is_some_and(|other| other != sender) {
                worker.handle_event(context, Event::PeerDisconnected(from.node));
            }
            Event::Message { from, message }
        }
        WorkerEvent::CompleteJob(job) => {
            Event::JobCompleted { job, output: context.state.job_outputs.remove(&job).expect("the job has run") }
        }
        WorkerEvent::PeerDisconnected(node, instance) => {
            if let Some(connected) = context.state.peers.get_mut(&node) {
                if connected.is_some_and(|other| other != instance) {
                    return;
                }
                *connected = None;
            }
            Event::PeerDisconnected(node)
        }
        WorkerEvent::ClientConnected(connection) => Event::ClientConnected(connection),
        WorkerEvent::ClientData(connection, ref data) => Event::ClientData { connection, data },
        WorkerEvent::ClientDisconnected(connection) => Event::ClientDisconnected(connection),
        WorkerEvent::Shutdown => Event::ShutdownRequested,
        WorkerEvent::RunJob(_) | WorkerEvent::Flush => unreachable!("the world handles this event"),
    };
    worker.handle_event(context, event);
    let delay = context.network.random.random_range(0..MAX_FLUSH_DELAY);
    context.schedule_flush(delay);
}
