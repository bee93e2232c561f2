//! The stored forms of placement's records, in postcard encoding. A store's cached cluster view uses them too.

use crate::state::{Record, RegionConfig, ShardEntry};
use hearthdb_base::{NodeId, RegionId, ShardId};
use hearthdb_protocol::region_map::{DiskId, ShardRecord, StoreRecord};
use hearthdb_protocol::replication::LogPosition;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use serde::{Deserialize, Serialize};

/// Version 2 adds `ExtendedConfig`. The other records keep version 1.
const FORMAT_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
enum StoredRecord {
    /// The replica count follows the stores, and this is its minimum. The bootstrap id is 0.
    Config {
        replica_count: u32,
        worker_count: u8,
        min_shard_count: u32,
    },
    Store(StoredStore),
    Shard {
        id: StoredShardId,
        generation: u32,
        shard: StoredShard,
    },
    ExtendedConfig {
        replica_count: u32,
        is_replica_count_fixed: bool,
        min_replica_count: u32,
        worker_count: u8,
        min_shard_count: u32,
        bootstrap_id: u64,
    },
}

#[derive(Serialize, Deserialize)]
enum StoredRole {
    Front,
    Store,
    Catalog,
}

#[derive(Serialize, Deserialize)]
pub struct StoredNode {
    name: String,
    role: StoredRole,
    region: String,
    zone: String,
    peer_address: String,
}

#[derive(Serialize, Deserialize)]
pub struct StoredStore {
    node: StoredNode,
    is_decommissioned: bool,
}

#[derive(Serialize, Deserialize)]
pub struct StoredShardId {
    region: u16,
    index: u32,
    worker: u8,
}

#[derive(Serialize, Deserialize)]
pub struct StoredShard {
    target: Vec<u64>,
    voters: Vec<u64>,
    membership_term: u64,
    membership_index: u64,
    bootstrap_disks: Vec<u64>,
}

impl From<NodeDescriptor> for StoredNode {
    fn from(NodeDescriptor { name, role, region, zone, peer_address }: NodeDescriptor) -> Self {
        let role = match role {
            NodeRole::Front => StoredRole::Front,
            NodeRole::Store => StoredRole::Store,
            NodeRole::Catalog => StoredRole::Catalog,
        };
        Self { name, role, region, zone, peer_address }
    }
}

impl From<StoredNode> for NodeDescriptor {
    fn from(StoredNode { name, role, region, zone, peer_address }: StoredNode) -> Self {
        let role = match role {
            StoredRole::Front => NodeRole::Front,
            StoredRole::Store => NodeRole::Store,
            StoredRole::Catalog => NodeRole::Catalog,
        };
        Self { name, role, region, zone, peer_address }
    }
}

impl From<StoreRecord> for StoredStore {
    fn from(StoreRecord { node, is_decommissioned }: StoreRecord) -> Self {
        Self { node: node.into(), is_decommissioned }
    }
}

impl From<StoredStore> for StoreRecord {
    fn from(StoredStore { node, is_decommissioned }: StoredStore) -> Self {
        Self { node: node.into(), is_decommissioned }
    }
}

impl From<ShardId> for StoredShardId {
    fn from(ShardId { region, index, worker }: ShardId) -> Self {
        Self { region: region.0, index, worker }
    }
}

impl From<StoredShardId> for ShardId {
    fn from(StoredShardId { region, index, worker }: StoredShardId) -> Self {
        Self { region: RegionId(region), index, worker }
    }
}

impl From<ShardRecord> for StoredShard {
    fn from(ShardRecord { target, voters, membership_position, bootstrap_disks }: ShardRecord) -> Self {
        Self {
            target: target.iter().map(|node| node.0).collect(),
            voters: voters.iter().map(|node| node.0).collect(),
            membership_term: membership_position.term,
            membership_index: membership_position.index,
            bootstrap_disks: bootstrap_disks.iter().map(|disk| disk.0).collect(),
        }
    }
}

impl From<StoredShard> for ShardRecord {
    fn from(StoredShard { target, voters, membership_term, membership_index, bootstrap_disks }: StoredShard) -> Self {
        Self {
            target: target.into_iter().map(NodeId).collect(),
            voters: voters.into_iter().map(NodeId).collect(),
            membership_position: LogPosition { term: membership_term, index: membership_index },
            bootstrap_disks: bootstrap_disks.into_iter().map(DiskId).collect(),
        }
    }
}

/// Returns a format version followed by the record.
pub(crate) fn encode_record(record: Record) -> Vec<u8> {
    let stored = match record {
        Record::Config(RegionConfig {
            replica_count,
            is_replica_count_fixed,
            min_replica_count,
            worker_count,
            min_shard_count,
            bootstrap_id,
        }) => {
            if !is_replica_count_fixed && min_replica_count == replica_count && bootstrap_id == 0 {
                StoredRecord::Config { replica_count, worker_count, min_shard_count }
            } else {
                StoredRecord::ExtendedConfig {
                    replica_count,
                    is_replica_count_fixed,
                    min_replica_count,
                    worker_count,
                    min_shard_count,
                    bootstrap_id,
                }
            }
        }
        Record::Store(store) => StoredRecord::Store(store.into()),
        Record::Shard(id, ShardEntry { generation, record }) => {
            StoredRecord::Shard { id: id.into(), generation, shard: record.into() }
        }
    };
    let version = if matches!(stored, StoredRecord::ExtendedConfig { .. }) { FORMAT_VERSION } else { 1 };
    postcard::to_extend(&stored, vec![version]).expect("a record is serializable")
}

pub(crate) fn decode_record(value: &[u8]) -> Result<Record, String> {
    let Some((1..=FORMAT_VERSION, body)) = value.split_first() else {
        return Err(format!("the format version is {:?}, expected 1 to {FORMAT_VERSION}", value.first()));
    };
    Ok(match postcard::from_bytes(body).map_err(|error| error.to_string())? {
        StoredRecord::Config { replica_count, worker_count, min_shard_count } => {
            let (is_replica_count_fixed, min_replica_count, bootstrap_id) = (false, replica_count, 0);
            Record::Config(RegionConfig {
                replica_count,
                is_replica_count_fixed,
                min_replica_count,
                worker_count,
                min_shard_count,
                bootstrap_id,
            })
        }
        StoredRecord::ExtendedConfig {
            replica_count,
            is_replica_count_fixed,
            min_replica_count,
            worker_count,
            min_shard_count,
            bootstrap_id,
        } => Record::Config(RegionConfig {
            replica_count,
            is_replica_count_fixed,
            min_replica_count,
            worker_count,
            min_shard_count,
            bootstrap_id,
        }),
        StoredRecord::Store(store) => Record::Store(store.into()),
        StoredRecord::Shard { id, generation, shard } => {
            Record::Shard(id.into(), ShardEntry { generation, record: shard.into() })
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each kind of record with its encoding.
    fn list_records() -> [(Record, &'static [u8]); 6] {
        let [name, region, zone, peer_address] = ["n", "r", "z", "h:1"].map(str::to_owned);
        let node = NodeDescriptor { name, role: NodeRole::Store, region, zone, peer_address };
        let record = ShardRecord {
            target: [NodeId(5), NodeId(300)][..].into(),
            voters: [NodeId(6)][..].into(),
            membership_position: LogPosition { term: 7, index: 8 },
            bootstrap_disks: vec![DiskId(9)],
        };
        let shard = ShardId { region: RegionId(1), index: 3, worker: 200 };
        let build_config = |replica_count, is_replica_count_fixed, min_replica_count, bootstrap_id| {
            Record::Config(RegionConfig {
                replica_count,
                is_replica_count_fixed,
                min_replica_count,
                worker_count: 200,
                min_shard_count: 300,
                bootstrap_id,
            })
        };
        [
            (build_config(3, false, 3, 0), &[1, 0, 3, 200, 0xac, 2]),
            (build_config(5, false, 5, 0), &[1, 0, 5, 200, 0xac, 2]),
            (build_config(3, true, 3, 0), &[2, 3, 3, 1, 3, 200, 0xac, 2, 0]),
            (build_config(7, false, 5, 9), &[2, 3, 7, 0, 5, 200, 0xac, 2, 9]),
            (Record::Store(StoreRecord { node, is_decommissioned: true }), b"\x01\x01\x01n\x01\x01r\x01z\x03h:1\x01"),
            (
                Record::Shard(shard, ShardEntry { generation: 4, record }),
                &[1, 2, 1, 3, 200, 4, 2, 5, 0xac, 2, 1, 6, 7, 8, 1, 9],
            ),
        ]
    }

    #[test]
    fn match_the_golden_bytes() {
        for (record, expected) in list_records() {
            assert_eq!(decode_record(expected).as_ref(), Ok(&record));
            assert_eq!(encode_record(record), expected);
        }
    }

    #[test]
    fn fuzz_placement_records() {
        hearthdb_fuzz::run_target(list_records().map(|(_, encoded)| encoded), |input| {
            let Ok(record) = decode_record(input) else { return false };
            assert_eq!(decode_record(&encode_record(record.clone())), Ok(record));
            true
        });
    }
}
