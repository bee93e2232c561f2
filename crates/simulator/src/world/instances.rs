//! Adds second instances of nodes and machines for `hearthdb init`, and removes machines for good.

use super::World;
use crate::layout::{ADDED_REGION, REGION_NAMES, describe_node};
use crate::network::{NodeIndex, WorkerEvent};
use crate::node::{Machine, Node, Process, WorkerState};
use hearthdb_base::{Instant, MemoryFileSystem};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_store::{InitError, InitRequest, Initializer};
use rand::Rng;
use std::sync::Arc;

impl World {
    /// Returns the machines in use that have the name of `index`.
    pub fn list_instances(&self, index: NodeIndex) -> Vec<NodeIndex> {
        self.find_nodes(|node| node.descriptor == self.nodes[index].descriptor)
    }

    /// Adds a machine with the name and the address of `original`. Some peers stay connected to the original.
    pub fn add_instance(&mut self, original: NodeIndex, disk: MemoryFileSystem) -> NodeIndex {
        let (index, Node { descriptor, machine, is_destroyed, .. }) = (self.nodes.len(), &self.nodes[original]);
        let Machine { clock_offset_ms, work_unit, .. } = *machine;
        let machine = Machine { index, slowdown: 1, clock_offset_ms, work_unit, ..Machine::default() };
        let (id, node) =
            (descriptor.get_id(), Node { is_destroyed: *is_destroyed, ..Node::new(descriptor.clone(), disk, machine) });
        self.nodes.push(node);
        self.network.add_node(original);
        self.assign_address(index);
        for peer in self.find_nodes(|peer| peer.descriptor.get_id() != id) {
            if self.network.random.random_bool(0.7) {
                for worker in 0..self.layout.get_worker_count(self.nodes[peer].descriptor.role) {
                    self.schedule_for_worker(0, peer, worker, WorkerEvent::PeerDisconnected(id, original));
                }
            }
        }
        index
    }

    /// Starts `hearthdb init` on a new machine, which counts as destroyed so that no fault or check selects it.
    pub fn start_initializer(
        &mut self,
        request: InitRequest,
        handle_result: Box<dyn FnOnce(Result<(), InitError>)>,
    ) -> NodeIndex {
        let index = self.nodes.len();
        let region = if let InitRequest::NewRegion(name) = &request { name } else { REGION_NAMES[0] }.to_owned();
        let (name, zone, peer_address) = (format!("init-{index}"), String::new(), String::new());
        let descriptor = NodeDescriptor { name, role: NodeRole::Front, region, zone, peer_address };
        let topology = self.layout.build_topology(&descriptor);
        let initializer = Initializer::new(request, topology, None, Instant::default(), handle_result);
        let mut state = WorkerState::default();
        state.flush_time = Some(self.network.now);
        let process = Process { workers: vec![(Box::new(initializer), state)], held_events: None };
        let machine = Machine { index, slowdown: 1, start_count: 1, ..Machine::default() };
        let node = Node::new(descriptor, MemoryFileSystem::new(0), machine);
        self.nodes.push(Node { process: Some(process), is_destroyed: true, ..node });
        self.network.add_node(0);
        self.assign_address(index);
        self.schedule_for_worker(0, index, 0, WorkerEvent::Flush);
        index
    }

    /// Starts an empty catalog node in `ADDED_REGION`. It belongs to no group of the faults, so it loses no data.
    pub fn start_added_catalog_node(&mut self) -> NodeDescriptor {
        let (index, descriptor) = (self.nodes.len(), describe_node(ADDED_REGION, NodeRole::Catalog, 0));
        let machine = Machine { index, slowdown: 1, work_unit: self.layout.work_unit, ..Machine::default() };
        self.network.add_node(self.list_group_nodes(Some(ADDED_REGION))[0]);
        self.nodes.push(Node::new(descriptor.clone(), MemoryFileSystem::new(self.network.random.random()), machine));
        self.assign_address(index);
        self.start_process(index);
        descriptor
    }

    pub fn destroy_added_region(&mut self) {
        self.find_nodes(|node| node.descriptor.region == ADDED_REGION)
            .into_iter()
            .for_each(|node| self.destroy_node(node));
    }

    /// Makes new connections to the node's name reach this instance.
    pub fn assign_address(&mut self, index: NodeIndex) {
        self.node_indexes.insert(self.nodes[index].descriptor.get_id(), index);
    }

    pub fn destroy_node(&mut self, index: NodeIndex) {
        self.kill_process(index, false);
        self.nodes[index].is_destroyed = true;
    }

    /// Destroys `lost_nodes`, and declares them lost for every start of `survivors` until they return.
    pub fn declare_lost_nodes(&mut self, lost_nodes: &[NodeIndex], survivors: &[NodeIndex]) {
        let names = Vec::from_iter(lost_nodes.iter().map(|node| self.nodes[*node].descriptor.name.clone()));
        for node in lost_nodes {
            self.list_instances(*node).into_iter().for_each(|instance| self.destroy_node(instance));
        }
        survivors.iter().for_each(|survivor| self.nodes[*survivor].lost_nodes.clone_from(&names));
        lost_nodes.iter().chain(survivors).for_each(|node| self.nodes[*node].is_overridden = true);
    }

    /// Starts the nodes that were declared lost again, each on its old disk or an empty one.
    pub fn restart_lost_nodes(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.lost_nodes.clear());
        for index in 0..self.layout.nodes.len() {
            if self.nodes[index].is_destroyed && self.nodes[index].is_overridden {
                let random = &mut self.network.random;
                let disk = if random.random() {
                    self.nodes[index].disk.copy_disk()
                } else {
                    MemoryFileSystem::new(random.random())
                };
                self.replace_destroyed_node(index, disk);
            }
        }
    }

    pub fn replace_destroyed_node(&mut self, index: NodeIndex, disk: MemoryFileSystem) {
        (self.nodes[index].is_destroyed, self.nodes[index].disk) = (false, Arc::new(disk));
        self.assign_address(index);
        self.start_process(index);
    }
}
