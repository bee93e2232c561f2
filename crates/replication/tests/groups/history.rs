//! The safety properties, checked against everything that any replica has ever done.

use hearthdb_base::{NodeId, ShardId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct History {
    /// The checksum of all entries up to each applied index.
    checksums: BTreeMap<(ShardId, u64), u32>,
    leaders: BTreeMap<(ShardId, u64), NodeId>,
}

impl History {
    pub fn check_applied(&mut self, shard: ShardId, index: u64, checksum: u32) {
        let expected = *self.checksums.entry((shard, index)).or_insert(checksum);
        assert_eq!(checksum, expected, "replicas applied different entries: shard={shard} index={index}");
    }

    pub fn check_leader(&mut self, shard: ShardId, term: u64, node: NodeId) {
        assert_eq!(self.leaders.insert((shard, term), node), None, "two leaders: shard={shard} term={term}");
    }

    pub fn get_applied_index(&self, shard: ShardId) -> u64 {
        find_last_key(&self.checksums, shard)
    }

    pub fn get_leader_term(&self, shard: ShardId) -> u64 {
        find_last_key(&self.leaders, shard)
    }

    /// Accepts the loss of the entries after `index`.
    pub fn discard_entries(&mut self, shard: ShardId, index: u64) {
        self.checksums.retain(|key, _| key.0 != shard || key.1 <= index);
    }
}

fn find_last_key<T>(map: &BTreeMap<(ShardId, u64), T>, shard: ShardId) -> u64 {
    map.range((shard, 0)..=(shard, u64::MAX)).next_back().map_or(0, |(key, _)| key.1)
}
