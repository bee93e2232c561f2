//! Limits the data of moves that one worker has proposed and a follower has not acknowledged.
//!
//! A follower reports low space only with an acknowledgement, so its margin must hold all that is in flight by then.

use crate::Replication;
use hearthdb_base::{NodeId, ShardId};

/// The windows of a node's workers together are the margin divided by this. The margin is shared by the leaders on
/// several nodes, and by an entry's copies in the log and in tables.
const MARGIN_DIVISOR: u64 = 16;
const MIN_WINDOW_BYTES: u64 = 512 << 10;

pub(crate) struct MovePart {
    shard: ShardId,
    term: u64,
    /// The log index of the part's entry.
    index: u64,
    size_bytes: u64,
}

impl Replication {
    /// Returns the followers that pace background copies and have not acknowledged `part`.
    fn iterate_pending_followers(&self, part: &MovePart) -> impl Iterator<Item = NodeId> {
        let group = self.groups.get(&part.shard).filter(|group| group.get_serving_term() == Some(part.term));
        group.into_iter().flat_map(|group| group.iterate_pacing_voters_below(&self.host, part.index))
    }

    /// Records that the next entry of the led `shard` holds `size_bytes` of a move.
    pub fn record_move_part(&mut self, shard: ShardId, size_bytes: u64) {
        let mut parts = std::mem::take(&mut self.move_parts);
        parts.retain(|part| self.iterate_pending_followers(part).next().is_some());
        if let Some(group) = self.groups.get(&shard)
            && let Some(term) = group.get_serving_term()
        {
            let index = group.entries.get_last_index() + 1;
            match parts.iter_mut().find(|part| (part.shard, part.index) == (shard, index)) {
                Some(part) => part.size_bytes += size_bytes,
                None => parts.push(MovePart { shard, term, index, size_bytes }),
            }
        }
        self.move_parts = parts;
    }

    /// Returns whether moves into the led `shard` must wait for a follower's acknowledgements, in any group.
    pub fn is_move_window_full(&self, shard: ShardId) -> bool {
        let worker_count = u64::from(self.host.config.worker_count);
        let window_bytes = (self.move_margin_bytes / (MARGIN_DIVISOR * worker_count)).max(MIN_WINDOW_BYTES);
        let is_full = |node: NodeId| {
            let is_pending = |part: &&MovePart| self.iterate_pending_followers(part).any(|other| other == node);
            self.move_parts.iter().filter(is_pending).map(|part| part.size_bytes).sum::<u64>() >= window_bytes
        };
        (self.groups.get(&shard))
            .is_some_and(|group| group.iterate_pacing_voters_below(&self.host, u64::MAX).any(is_full))
    }
}
