//! Assigns each session to a shard of a region, whose voters keep its records.
//!
//! The shards form a tree, as in linear hashing: the parent of an index is that index without its highest bit. A session
//! belongs to the deepest shard whose index matches the low bits of its key. So a new shard takes sessions only from
//! its parent, and the directory, at index 0, has those of all shards that do not exist.

use hearthdb_base::{Address, NodeId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::region_map::{NodeList, RegionMap};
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

#[derive(Default)]
pub struct PartitionMap {
    version: u64,
    /// By shard index. The length is 0 or a power of two.
    partitions: Vec<Option<Partition>>,
    /// The first voters of each shard that has yet to form, by shard index.
    initial_members: BTreeMap<u32, NodeList>,
}

impl PartitionMap {
    pub fn new(map: &RegionMap) -> Self {
        let shards =
            map.shards.iter().filter(|(_, entry)| !entry.record.voters.is_empty() && !entry.record.is_abandoned());
        let length = shards.clone().map(|(shard, _)| (shard.index as usize + 1).next_power_of_two()).max();
        let mut partitions = vec![None; length.unwrap_or(0)];
        for (&shard, entry) in shards {
            partitions[shard.index as usize] = Some(Partition { shard, voters: entry.record.voters.clone() });
        }
        let bootstrapping_shards = map.shards.iter().filter(|(_, entry)| entry.record.is_bootstrapping());
        let initial_members =
            bootstrapping_shards.map(|(shard, entry)| (shard.index, entry.record.target.clone())).collect();
        Self { version: map.version, partitions, initial_members }
    }

    /// Returns the voters of the shard `index`, or those with which it will form.
    pub fn find_voters(&self, index: u32) -> Option<&NodeList> {
        self.get_partition(index).map(|partition| &partition.voters).or_else(|| self.initial_members.get(&index))
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_partition(&self, index: u32) -> Option<&Partition> {
        self.partitions.get(index as usize)?.as_ref()
    }

    pub fn iterate_partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().flatten()
    }

    /// Returns `None` until the region's directory has formed.
    pub fn find_partition(&self, SessionKey(key): SessionKey) -> Option<&Partition> {
        let index = (u128::from_le_bytes(key) >> 96) as u32 & (self.partitions.len() as u32).checked_sub(1)?;
        self.get_partition(index).or_else(|| self.find_parent(index))
    }

    /// Returns the partition that would have the sessions of `index` if that did not exist.
    pub fn find_parent(&self, index: u32) -> Option<&Partition> {
        let parent_index = index ^ (1 << index.checked_ilog2()?);
        self.get_partition(parent_index).or_else(|| self.find_parent(parent_index))
    }
}
