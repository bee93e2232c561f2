//! What the store needs to replicate the segment files of moves, which the log only names.

use crate::Replication;
use hearthdb_base::{NodeId, ShardId};

impl Replication {
    /// Returns the followers of the led `shard` that set the pace of moves.
    pub fn list_pacing_voters(&self, shard: ShardId) -> Vec<NodeId> {
        let group = self.groups.get(&shard).into_iter();
        group.flat_map(|group| group.iterate_pacing_voters(&self.shared)).map(|progress| progress.node).collect()
    }

    /// Returns an index up to which every replica of `shard` holds the log.
    pub fn get_replicated_index(&self, shard: ShardId) -> u64 {
        self.groups.get(&shard).map_or(0, |group| group.replicated_index)
    }

    /// Returns whether this replica leads `shard` in `term`, and every follower has acknowledged the entry at `index`.
    pub fn is_on_all_replicas(&self, shard: ShardId, term: u64, index: u64) -> bool {
        let group = self.groups.get(&shard).filter(|group| group.get_serving_term() == Some(term));
        group.is_some_and(|group| group.get_followers().iter().all(|progress| progress.match_index >= index))
    }

    /// Counts a segment that this replica stores like as much entry data: it uses disk space, and an absent voter of a
    /// led `shard` must receive it later. A lagging voter receives it now, and the move waits for that.
    pub fn record_segment(&mut self, shard: ShardId, size_bytes: u64) {
        self.shared.log.add_appended_bytes(size_bytes);
        self.groups.get(&shard).inspect(|group| group.report_outages(&mut self.shared, size_bytes as usize));
    }

    /// Counts a segment that `node` has fetched as progress of its catch-up, whose entries only name that data.
    pub fn record_served_segment(&mut self, node: NodeId, size_bytes: u64) {
        let shared = &mut self.shared;
        shared.catch_up_pacer.add_credit(&shared.config, node, size_bytes);
    }

    /// Returns whether a reachable follower of the led `shard` needs a snapshot because an entry is unavailable.
    pub fn has_follower_before_unavailable_entry(&self, shard: ShardId) -> bool {
        self.groups.get(&shard).is_some_and(|group| {
            let mut followers = group.get_followers().iter();
            followers
                .any(|progress| progress.match_index < group.unreadable_index && progress.is_reachable(&self.shared))
        })
    }

    /// Makes followers that need the entry at `index` get a snapshot instead. Does nothing unless it is applied.
    pub fn mark_entry_unavailable(&mut self, shard: ShardId, index: u64) {
        if let Some(group) = self.groups.get_mut(&shard).filter(|group| index <= group.applied_index) {
            group.unreadable_index = group.unreadable_index.max(index);
        }
    }
}
