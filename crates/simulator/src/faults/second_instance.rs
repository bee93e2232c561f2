//! Faults in which two processes have the name of one node. The node counts as one that has lost data.

use super::{Group, Injector};
use crate::network::{MILLISECOND, NodeIndex, SECOND};
use std::sync::Arc;

impl Injector {
    /// Starts a second process under the name of `original`, on an empty disk or a copy of its disk.
    fn start_second_instance(&self, original: NodeIndex) -> NodeIndex {
        let disk = self.draw_stale_disk(original);
        let mut world = self.simulation.get_world();
        let instance = world.add_instance(original, disk);
        world.start_process(instance);
        instance
    }

    /// Ends one of the two instances for good. The other one's disk stays on the original machine.
    fn remove_second_instance(&self, original: NodeIndex, instance: NodeIndex, should_keep_original: bool) {
        let mut world = self.simulation.get_world();
        world.destroy_node(instance);
        world.assign_address(original);
        if !should_keep_original {
            world.kill_process(original, false);
            world.nodes[original].disk = Arc::clone(&world.nodes[instance].disk);
            world.start_process(original);
        }
    }

    /// A paused node is replaced under its name. Commits land on a bare majority that includes the replacement. Then
    /// that majority fails and the original resumes, so that the only majority that can meet is stale.
    pub(super) async fn resume_replaced_nodes(&self, group: &Group) {
        let simulation = &self.simulation;
        let (originals, others) = group.nodes.split_at(group.bad_disk_count);
        let (holders, lagging_nodes) = others.split_at(1);
        originals.iter().for_each(|node| simulation.get_world().pause_process(*node));
        simulation.sleep_up_to(SECOND).await;
        let instances = Vec::from_iter(originals.iter().map(|node| self.start_second_instance(*node)));
        simulation.sleep_up_to(3 * SECOND).await;
        self.partition_nodes(lagging_nodes, &[holders, &instances].concat(), true).await;
        for (original, instance) in originals.iter().zip(instances) {
            self.remove_second_instance(*original, instance, true);
            simulation.get_world().resume_process(*original);
        }
        if simulation.draw_bool(0.5) { self.pause_nodes(holders).await } else { self.crash_nodes(holders).await }
    }

    /// Both instances run. The group may split into two sides, each of which has a majority of the names.
    pub(super) async fn duplicate_nodes(&self, group: &Group) {
        let simulation = &self.simulation;
        let (originals, others) = group.nodes.split_at(group.bad_disk_count);
        let instances = Vec::from_iter(originals.iter().map(|node| self.start_second_instance(*node)));
        simulation.sleep_up_to(simulation.choose_value(&[10 * MILLISECOND, 3 * SECOND])).await;
        if simulation.draw_bool(0.7) {
            let (first_side, second_side) = others.split_at(others.len() / 2);
            self.partition_nodes(&[originals, first_side].concat(), &[&instances, second_side].concat(), true).await;
        }
        self.wait_for_fault_duration().await;
        for (original, instance) in originals.iter().zip(instances) {
            self.remove_second_instance(*original, instance, simulation.draw_bool(0.5));
        }
    }
}
