//! The durable state of the placement shard.
//!
//! One keyspace holds one key per `Record`.

use crate::stored::{decode_record, encode_record};
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::region_map::{ShardRecord, StoreRecord};
use hearthdb_storage::{KeyspaceId, ReadMode, ScanRange, Snapshot, WriteBatch};
use std::collections::BTreeMap;

pub(crate) const KEYSPACE: KeyspaceId = KeyspaceId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RegionConfig {
    pub replica_count: u32,
    /// The operator chose `replica_count`. Otherwise it follows the stores, down to `min_replica_count`.
    pub is_replica_count_fixed: bool,
    pub min_replica_count: u32,
    /// The store threads over which data shards are spread. It grows once all stores run more.
    pub worker_count: u8,
    pub min_shard_count: u32,
    pub bootstrap_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ShardEntry {
    /// Shards that were added together share a generation. They receive databases in round-robin order and so carry
    /// similar loads.
    pub generation: u32,
    pub record: ShardRecord,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    Config(RegionConfig),
    Store(StoreRecord),
    Shard(ShardId, ShardEntry),
}

impl Record {
    pub fn write_to(&self, batch: &mut WriteBatch) {
        let key = match self {
            Self::Config(_) => "config".to_owned(),
            Self::Store(store) => format!("store/{}", store.node.name),
            Self::Shard(shard, _) => format!("shard/{}", shard.index),
        };
        batch.put(KEYSPACE, key.as_bytes(), &encode_record(self.clone()));
    }
}

/// Includes the changes that are still being replicated.
#[derive(Debug, Default)]
pub(crate) struct RegionState {
    /// `None` until the initial stores have registered.
    pub config: Option<RegionConfig>,
    pub stores: BTreeMap<NodeId, StoreRecord>,
    pub shards: BTreeMap<ShardId, ShardEntry>,
}

impl RegionState {
    pub fn insert_record(&mut self, record: Record) {
        match record {
            Record::Config(config) => self.config = Some(config),
            Record::Store(store) => drop(self.stores.insert(store.node.get_id(), store)),
            Record::Shard(shard, entry) => drop(self.shards.insert(shard, entry)),
        }
    }

    /// Iterates over the shards that have not been abandoned.
    pub fn iterate_shards(&self) -> impl Iterator<Item = (ShardId, &ShardEntry)> + Clone {
        self.shards.iter().filter(|(_, entry)| !entry.record.is_abandoned()).map(|(shard, entry)| (*shard, entry))
    }
}

/// Blocks.
pub(crate) fn read_records(snapshot: &dyn Snapshot) -> Result<Vec<Record>, String> {
    let mut rows = Vec::new();
    let range = ScanRange { start: b"", end: b"\xff", is_reverse: false, limit: usize::MAX };
    snapshot.scan(range, ReadMode::Blocking, &mut rows).map_err(|error| error.to_string())?;
    rows.iter().map(|(key, value)| decode_record(value).map_err(|error| format!("key={key:?}: {error}"))).collect()
}
