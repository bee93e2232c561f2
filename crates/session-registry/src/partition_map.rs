//! Assigns each session to a shard of a region, whose voters keep its records.
//!
//! The shards form a tree, as in linear hashing: the parent of an index is that index without its highest bit. A session
//! belongs to the deepest shard whose index matches the low bits of its key. So a new shard takes sessions only from
//! its parent, and the directory, at index 0, has those of all shards that do not exist.

use hearthdb_base::{Address, NodeId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::region_map::{NodeList, RegionMap};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    pub shard: ShardId,
    pub voters: NodeList,
}

impl Partition {
    pub fn get_address(&self, node: NodeId) -> Address {
        Address { node, worker: self.shard.worker }
    }
}

fn get_key_bits(SessionKey(key): SessionKey) -> u32 {
    (u128::from_le_bytes(key) >> 96) as u32
}

/// Returns the bits of a key that decide whether it is in the subtree of `index`.
fn compute_mask(index: u32) -> u32 {
    u32::MAX.checked_shr(index.leading_zeros()).unwrap_or(0)
}

/// Returns whether `session` belongs to the partition `index` or to a descendant, in any map that has `index`.
pub fn is_in_subtree(session: SessionKey, index: u32) -> bool {
    get_key_bits(session) & compute_mask(index) == index
}

#[derive(Default)]
pub struct PartitionMap {
    version: u64,
    /// By shard index. The indexes are sparse after a quorum override.
    partitions: FxHashMap<u32, Partition>,
    /// The `compute_mask` of the highest index.
    key_mask: u32,
    /// The first voters of each shard that has yet to form, by shard index.
    initial_members: BTreeMap<u32, NodeList>,
}

impl PartitionMap {
    pub fn new(map: &RegionMap) -> Self {
        let shards =
            map.shards.iter().filter(|(_, entry)| !entry.record.voters.is_empty() && !entry.record.is_abandoned());
        let partitions: FxHashMap<_, _> = shards
            .map(|(&shard, entry)| (shard.index, Partition { shard, voters: entry.record.voters.clone() }))
            .collect();
        let key_mask = compute_mask(partitions.keys().copied().max().unwrap_or(0));
        let bootstrapping_shards = map.shards.iter().filter(|(_, entry)| entry.record.is_bootstrapping());
        let initial_members =
            bootstrapping_shards.map(|(shard, entry)| (shard.index, entry.record.target.clone())).collect();
        Self { version: map.version, partitions, key_mask, initial_members }
    }

    /// Returns the voters of the shard `index`, or those with which it will form.
    pub fn find_voters(&self, index: u32) -> Option<&NodeList> {
        self.get_partition(index).map(|partition| &partition.voters).or_else(|| self.initial_members.get(&index))
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_partition(&self, index: u32) -> Option<&Partition> {
        self.partitions.get(&index)
    }

    /// The order is arbitrary.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.values()
    }

    /// Returns how many of the 2^32 values of a key's bits belong to each partition, by shard index.
    pub fn compute_key_counts(&self) -> FxHashMap<u32, u64> {
        let count_subtree_keys = |index: u32| 1 << index.leading_zeros();
        let mut counts = FxHashMap::from_iter(self.partitions.keys().map(|index| (*index, count_subtree_keys(*index))));
        for &index in self.partitions.keys() {
            if let Some(parent) = self.find_parent(index) {
                counts.entry(parent.shard.index).and_modify(|count| *count -= count_subtree_keys(index));
            }
        }
        counts
    }

    /// Returns `None` until the region's directory has formed.
    pub fn find_partition(&self, session: SessionKey) -> Option<&Partition> {
        let index = get_key_bits(session) & self.key_mask;
        self.get_partition(index).or_else(|| self.find_parent(index))
    }

    /// Returns the partition that would have the sessions of `index` if that did not exist.
    pub fn find_parent(&self, index: u32) -> Option<&Partition> {
        let parent_index = index ^ (1 << index.checked_ilog2()?);
        self.get_partition(parent_index).or_else(|| self.find_parent(parent_index))
    }
}
