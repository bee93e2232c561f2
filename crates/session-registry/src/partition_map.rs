//! Assigns each session to a shard of a region, whose voters keep its records.
//!
//! The shards form a tree, as in linear hashing: the parent of an index is that index without its highest bit. A session
//! belongs to the deepest shard whose index matches the low bits of its key. So a new shard takes sessions only from
//! its parent, and the directory, at index 0, has those of all shards that do not exist.

use hearthdb_base::{Address, NodeId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::region_map::{NodeList, RegionMap, ShardRecord, Versioned};
use hearthdb_protocol::replication::LogPosition;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    pub shard: ShardId,
    pub voters: NodeList,
    /// Every map from this version on that `PartitionMap::build_successor` has seen has these voters.
    pub voters_version: u64,
    target: NodeList,
    membership_position: LogPosition,
}

impl Partition {
    pub(crate) fn has_voters(&self, nodes: &[NodeId]) -> bool {
        self.voters.len() == nodes.len() && self.voters.iter().all(|node| nodes.contains(node))
    }

    /// Returns whether the shard has kept its membership since `earlier`, also in any map between the two.
    pub(crate) fn has_membership_of(&self, earlier: &Self) -> bool {
        self.membership_position == earlier.membership_position && self.has_voters(&earlier.voters)
    }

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
    decommissioned_stores: Vec<NodeId>,
}

impl PartitionMap {
    /// Returns the partitions of `map`, which follows this one.
    pub fn build_successor(&self, map: &RegionMap) -> Self {
        let build_partition = |(&shard, Versioned { version, record }): (&ShardId, &Versioned<ShardRecord>)| {
            let ShardRecord { voters, target, membership_position, .. } = record.clone();
            let mut partition = Partition { shard, voters, voters_version: *version, target, membership_position };
            if let Some(previous) =
                self.get_partition(shard.index).filter(|previous| previous.has_voters(&partition.voters))
            {
                partition.voters_version = previous.voters_version.min(*version);
            }
            (shard.index, partition)
        };
        let shards =
            map.shards.iter().filter(|(_, entry)| !entry.record.voters.is_empty() && !entry.record.is_abandoned());
        let partitions: FxHashMap<_, _> = shards.map(build_partition).collect();
        let key_mask = compute_mask(partitions.keys().copied().max().unwrap_or(0));
        let bootstrapping_shards = map.shards.iter().filter(|(_, entry)| entry.record.is_bootstrapping());
        let initial_members =
            bootstrapping_shards.map(|(shard, entry)| (shard.index, entry.record.target.clone())).collect();
        let decommissioned_stores =
            map.stores.iter().filter(|(_, entry)| entry.record.is_decommissioned).map(|(node, _)| *node).collect();
        Self { version: map.version, partitions, key_mask, initial_members, decommissioned_stores }
    }

    /// Returns the first version after this map's whose record `later_map` lacks. Each version changes one record, so only
    /// a shard whose entry is newer than that can have had another record between the two maps.
    pub(crate) fn find_skipped_version(&self, later_map: &RegionMap) -> u64 {
        let shard_versions = later_map.shards.values().map(|entry| entry.version);
        let versions = shard_versions.chain(later_map.stores.values().map(|entry| entry.version));
        let versions = BTreeSet::from_iter(versions.filter(|version| *version > self.version));
        versions
            .into_iter()
            .fold(self.version + 1, |next_version, version| next_version + u64::from(version == next_version))
    }

    /// Returns the stores that can have been voters of the shard `index` between this map and `later_map`.
    pub(crate) fn list_possible_voters(&self, index: u32, later_map: &RegionMap) -> BTreeSet<NodeId> {
        let stores = later_map.stores.iter();
        let stores = stores
            .filter(|(node, entry)| !(entry.record.is_decommissioned && self.decommissioned_stores.contains(node)));
        let members =
            self.get_partition(index).into_iter().flat_map(|partition| [&partition.voters, &partition.target]);
        stores.map(|(node, _)| node).chain(members.chain(self.find_voters(index)).flatten()).copied().collect()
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
