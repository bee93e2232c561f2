//! Messages between store workers that belong neither to Raft nor to a shard's service.

use crate::replication::{LogPosition, SnapshotMetadata};
use crate::topology::Topology;
use bytes::Bytes;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_storage::SegmentId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreMessage {
    /// Asks for a turn to send a snapshot of about `size_bytes`. Repeated while the reply is `SnapshotProgress::Queued`.
    SnapshotRequest {
        shard: ShardId,
        transfer_id: u64,
        size_bytes: u64,
    },
    SnapshotChunk(Box<SnapshotChunk>),
    SnapshotReply {
        transfer_id: u64,
        progress: SnapshotProgress,
    },
    Segment {
        shard: ShardId,
        message: SegmentMessage,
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
}

/// Copies the segment files of moves between the replicas of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SegmentMessage {
    Piece(Box<SegmentPiece>),
    /// Tells the leader whether the sender has stored the segment durably.
    Written {
        number: u64,
        is_stored: bool,
    },
    /// The entry at `log_index` names a segment that the sender lacks.
    Fetch {
        id: SegmentId,
        log_index: u64,
    },
    /// Answers `Fetch`.
    Unavailable {
        number: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentPiece {
    pub id: SegmentId,
    /// Whether it answers `Fetch`. Two transfers of one segment cut it differently only if they differ in this.
    pub is_fetched: bool,
    pub index: u32,
    pub count: u32,
    pub data: Bytes,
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
    /// The request waits for its turn or for disk space. If the replica is importing another sender's snapshot, it will
    /// need the log entries after `import_index`.
    Queued {
        import_index: Option<u64>,
    },
    /// Admits the transfer, and acknowledges the chunks before `next_index`. Only `Installed` acknowledges the last chunk.
    Receiving {
        next_index: u64,
    },
    Installed,
    Rejected,
}
