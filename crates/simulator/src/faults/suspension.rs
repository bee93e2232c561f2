//! Faults around the suspension of a voter.

use super::{Group, Injector};
use crate::network::{MILLISECOND, SECOND};

/// After this long a leader suspends an unresponsive voter.
const UNRESPONSIVE_TIMEOUT: u64 = 6 * SECOND;

impl Injector {
    /// A minority dies. Around the time of its suspension another node restarts, on its own disk or a stale one.
    pub(super) async fn restart_beside_dead_nodes(&self, group: &Group) {
        let simulation = &self.simulation;
        let (live_nodes, dead_nodes) = group.nodes.split_at(group.nodes.len() - group.bad_disk_count);
        let stale_disk = self.draw_stale_disk(live_nodes[0]);
        dead_nodes.iter().for_each(|node| simulation.get_world().kill_process(*node, false));
        simulation.sleep_for(SECOND + simulation.draw_number(0..2 * SECOND)).await;
        if simulation.draw_bool(0.3) {
            self.replace_disk(live_nodes[0], stale_disk);
        } else {
            self.crash_nodes(&[simulation.choose_value(live_nodes)]).await;
        }
        self.crash_nodes(dead_nodes).await;
    }

    /// One node loses contact with a minority, and just before it would suspend that, with the rest too. The others
    /// commit without it. Then it meets those of them that may have bad disks, on copies from before the split.
    pub(super) async fn split_during_suspension(&self, group: &Group) {
        let simulation = &self.simulation;
        let (bad_disk_nodes, others) = group.nodes.split_at(group.bad_disk_count);
        let (leader, unresponsive_nodes) = others.split_at(1);
        let mut links = self.block_links(leader, unresponsive_nodes, true);
        simulation.sleep_for(UNRESPONSIVE_TIMEOUT - simulation.draw_number(100 * MILLISECOND..500 * MILLISECOND)).await;
        let old_disks = Vec::from_iter(bad_disk_nodes.iter().map(|node| (*node, self.get_disk(*node).copy_disk())));
        let split_links = self.block_links(leader, bad_disk_nodes, true);
        simulation.sleep_for(2 * SECOND).await;
        links.extend(self.block_links(bad_disk_nodes, unresponsive_nodes, true));
        old_disks.into_iter().for_each(|(node, disk)| self.replace_disk(node, disk));
        self.unblock_links(&split_links);
        self.wait_for_fault_duration().await;
        self.unblock_links(&links);
    }
}
