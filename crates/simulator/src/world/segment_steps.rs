//! Crashes a node right after a chosen step in the replication of a move's segment, which random times rarely hit.

use super::World;
use crate::network::NodeIndex;

/// Each step increments one of these counters.
pub const SEGMENT_STEP_COUNTERS: [&str; 5] = [
    "hearthdb_storage_received_segments_total",
    "hearthdb_store_replicated_segments_total",
    "hearthdb_storage_ingested_segments_total",
    "hearthdb_store_requested_segments_total",
    "hearthdb_store_served_segments_total",
];

pub enum SegmentCrash {
    Armed { step_index: usize, is_power_loss: bool, includes_group: bool },
    Triggered { nodes: Vec<NodeIndex> },
}

impl World {
    /// Runs after each event of a worker of the node `index`.
    pub(super) fn check_segment_steps(&mut self, index: NodeIndex) {
        let (steps, is_segment_missing) = self.counters.take_segment_steps();
        let descriptor = &self.nodes[index].descriptor;
        assert!(!is_segment_missing, "{} has applied an entry without the segment that it names", descriptor.name);
        if let Some(SegmentCrash::Armed { step_index, is_power_loss, includes_group }) = self.segment_crash
            && steps[step_index]
        {
            let nodes = if includes_group { self.list_group_nodes(Some(&descriptor.region)) } else { vec![index] };
            let nodes = Vec::from_iter(nodes.into_iter().filter(|node| self.nodes[*node].process.is_some()));
            nodes.iter().for_each(|node| self.kill_process(*node, is_power_loss));
            self.segment_crash = Some(SegmentCrash::Triggered { nodes });
        }
    }
}
