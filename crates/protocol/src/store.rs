//! Messages between store workers that belong neither to Raft nor to a shard's service.

use crate::replication::{LogPosition, SnapshotMetadata};
use crate::topology::{NodeDescriptor, Topology};
use bytes::Bytes;
use hearthdb_base::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreMessage {
    SnapshotChunk(Box<SnapshotChunk>),
    SnapshotReply {
        transfer_id: u64,
        progress: SnapshotProgress,
    },
    /// The sender's replica is damaged. It asks the leader for permission to discard it.
    RebuildRequest {
        shard: ShardId,
    },
    RebuildGrant {
        shard: ShardId,
    },
    /// The sender should not be handed leadership in the next seconds.
    LeadershipRefusal {
        is_stopping: bool,
    },
    /// An operator has declared `lost_nodes` permanently lost, with effect for `remaining_time`.
    OverrideQuery {
        shard: ShardId,
        lost_nodes: Vec<NodeId>,
        remaining_time: Duration,
        /// The end of the sender's log.
        position: LogPosition,
    },
    /// `position` is the end of the sender's log, if it has a replica with data.
    OverrideReply {
        shard: ShardId,
        position: Option<LogPosition>,
    },
    /// A receiver that knows a newer topology answers with it.
    Topology(Box<Topology>),
    /// An empty node asks whether `shard`, a placement shard or the catalog, exists.
    FoundingQuery {
        id: u64,
        shard: ShardId,
    },
    FoundingReply {
        id: u64,
        /// The sender belongs to the shard's region, and holds data or a map of it.
        is_founded: bool,
        /// From a catalog node, the stores that it knows in that region.
        stores: Vec<NodeDescriptor>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub shard: ShardId,
    /// Random.
    pub transfer_id: u64,
    pub metadata: SnapshotMetadata,
    pub index: u64,
    /// Checksummed by the storage engine.
    pub data: Bytes,
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SnapshotProgress {
    /// Acknowledges the chunks before `next_index`. Only `Installed` acknowledges the last chunk.
    Receiving {
        next_index: u64,
    },
    Installed,
    Rejected,
}
