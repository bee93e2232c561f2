//! Adds second instances of nodes, and removes machines for good.

use super::World;
use crate::network::{NodeIndex, WorkerEvent};
use crate::node::{Machine, Node};
use hearthdb_base::MemoryFileSystem;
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

    /// Makes new connections to the node's name reach this instance.
    pub fn assign_address(&mut self, index: NodeIndex) {
        self.node_indexes.insert(self.nodes[index].descriptor.get_id(), index);
    }

    pub fn destroy_node(&mut self, index: NodeIndex) {
        self.kill_process(index, false);
        self.nodes[index].is_destroyed = true;
    }

    /// Destroys `lost_nodes`, and gives their names to every later start of `survivors`.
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
        for index in 0..self.layout.nodes.len() {
            if self.nodes[index].is_destroyed {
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
