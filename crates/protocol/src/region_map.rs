//! Which stores of a region host which shards.
//!
//! The region's placement shard writes the map. Every store keeps a copy and hands it to routers, so that shards can
//! be found while the placement shard has no leader. A stale map costs time and never correctness.

use crate::replication::LogPosition;
use crate::topology::NodeDescriptor;
use hearthdb_base::{Address, NodeId, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;

pub type NodeList = SmallVec<[NodeId; 5]>;

/// Drawn at random when a worker first uses a data directory, so it changes when the directory is wiped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRecord {
    pub node: NodeDescriptor,
    /// The store's replicas move to other stores, and it receives no new ones.
    pub is_decommissioned: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    /// The voters that the shard's leader works towards. The first one should lead, and the second succeed it.
    pub target: NodeList,
    /// The last committed membership without learners that the shard's leader reported.
    pub voters: NodeList,
    /// In the bootstrap of a directory that had no survivor, the position at which the new group starts.
    pub membership_position: LogPosition,
    /// Until the group has had a leader: the disks on which `target` may create it.
    pub bootstrap_disks: Vec<DiskId>,
}

impl ShardRecord {
    pub fn is_bootstrapping(&self) -> bool {
        !self.bootstrap_disks.is_empty()
    }

    /// Returns whether the shard was abandoned before it formed. It holds no database, unless it lists `voters`:
    /// then a quorum override of the placement shard may have lost the record of its forming.
    pub fn is_abandoned(&self) -> bool {
        self.target.is_empty()
    }

    /// Returns every node that may hold a replica, the preferred leader first.
    pub fn list_nodes(&self) -> NodeList {
        self.target.iter().chain(self.voters.iter().filter(|node| !self.target.contains(node))).copied().collect()
    }
}

/// A record and the version of the map in which it last changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned<T> {
    pub version: u64,
    pub record: T,
}

/// A placement leader's versions start at its term shifted left by this.
pub const MAP_VERSION_TERM_SHIFT: u32 = 32;

/// Placement never removes a record, but a quorum override can lose one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionMap {
    /// Drawn at random when the region is created, so it differs between two copies of a region that was created twice.
    /// It is 0 in a region of an earlier release, and `None` while it is unknown.
    pub bootstrap_id: Option<u64>,
    pub version: u64,
    pub stores: BTreeMap<NodeId, Versioned<StoreRecord>>,
    pub shards: BTreeMap<ShardId, Versioned<ShardRecord>>,
}

/// The records that changed after `base_version`, or the result of `RegionMap::build_replacement`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionMapDelta {
    pub base_version: u64,
    pub changes: RegionMap,
}

impl RegionMap {
    pub fn get_shard(&self, shard: ShardId) -> Option<&ShardRecord> {
        self.shards.get(&shard).map(|entry| &entry.record)
    }

    pub fn get_store(&self, node: NodeId) -> Option<&StoreRecord> {
        self.stores.get(&node).map(|entry| &entry.record)
    }

    /// Returns the address of every listed replica, so one that hosts several shards occurs several times.
    pub fn iterate_replica_addresses(&self) -> impl Iterator<Item = Address> {
        self.shards.iter().flat_map(|(id, shard)| {
            shard.record.list_nodes().into_iter().map(|node| Address { node, worker: id.worker })
        })
    }

    pub fn compute_delta(&self, base_version: u64) -> RegionMapDelta {
        let mut changes = Self { bootstrap_id: self.bootstrap_id, version: self.version, ..Self::default() };
        if self.version > base_version {
            changes.stores = select_newer(&self.stores, base_version);
            changes.shards = select_newer(&self.shards, base_version);
        }
        RegionMapDelta { base_version, changes }
    }

    /// Returns the delta that replaces a map with the higher `lost_version` by this one. Release 0.4.0 ignores it.
    pub fn build_replacement(&self, lost_version: u64) -> RegionMapDelta {
        assert!(lost_version > self.version, "lost_version={lost_version} is not above version={}", self.version);
        RegionMapDelta { base_version: lost_version, changes: self.clone() }
    }

    /// `compute_delta` returns no records for a `base_version` above its own.
    fn is_replaced_by(&self, delta: &RegionMapDelta) -> bool {
        delta.base_version == self.version && delta.changes.version < self.version && !delta.changes.shards.is_empty()
    }

    /// Returns whether `delta` continues this map and is newer than it, or replaces it.
    pub fn is_advanced_by(&self, delta: &RegionMapDelta) -> bool {
        (delta.base_version..delta.changes.version).contains(&self.version) || self.is_replaced_by(delta)
    }

    /// Ignores a `delta` for which `is_advanced_by` is false.
    pub fn apply_delta(&mut self, delta: RegionMapDelta) {
        if self.is_advanced_by(&delta) {
            if self.is_replaced_by(&delta) {
                self.shards.clear();
            }
            (self.bootstrap_id, self.version) = (delta.changes.bootstrap_id, delta.changes.version);
            self.stores.extend(delta.changes.stores);
            self.shards.extend(delta.changes.shards);
            // Each leader publishes every record again, so one from an earlier term was lost.
            self.shards
                .retain(|_, entry| entry.version >> MAP_VERSION_TERM_SHIFT == self.version >> MAP_VERSION_TERM_SHIFT);
        }
    }
}

fn select_newer<K: Copy + Ord, T: Clone>(
    records: &BTreeMap<K, Versioned<T>>,
    base_version: u64,
) -> BTreeMap<K, Versioned<T>> {
    records.iter().filter(|(_, entry)| entry.version > base_version).map(|(key, entry)| (*key, entry.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_base::RegionId;

    fn build_map(version: u64, shard_indexes: &[u32]) -> RegionMap {
        let build_entry = |&index: &u32| {
            (ShardId { region: RegionId(1), index, worker: 0 }, Versioned { version, record: ShardRecord::default() })
        };
        RegionMap { version, shards: shard_indexes.iter().map(build_entry).collect(), ..RegionMap::default() }
    }

    #[test]
    fn replace_only_the_map_with_the_lost_version() {
        let restored_map = build_map(5, &[2]);
        for (delta, expected_map) in [
            (restored_map.build_replacement(9), &restored_map),
            (restored_map.build_replacement(8), &build_map(9, &[2, 3])),
            (restored_map.compute_delta(9), &build_map(9, &[2, 3])),
            (restored_map.compute_delta(0), &build_map(9, &[2, 3])),
        ] {
            let mut map = build_map(9, &[2, 3]);
            map.apply_delta(delta);
            assert_eq!(&map, expected_map);
        }
    }

    #[test]
    fn remove_a_shard_that_a_later_leader_does_not_publish() {
        let build_version = |term: u64, serial: u64| term << MAP_VERSION_TERM_SHIFT | serial;
        let mut map = build_map(build_version(1, 1), &[2, 3]);
        for (changes, expected_indexes) in
            [(build_map(build_version(1, 2), &[4]), &[2, 3, 4][..]), (build_map(build_version(9, 1), &[2, 3]), &[2, 3])]
        {
            map.apply_delta(changes.compute_delta(map.version));
            assert_eq!(Vec::from_iter(map.shards.keys().map(|shard| shard.index)), expected_indexes);
        }
    }
}
