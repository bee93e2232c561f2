//! Messages between store workers that belong neither to Raft nor to a shard's service.

use crate::bootstrap::{BootstrapRequest, BootstrapStatus};
use crate::replication::{LogPosition, SnapshotMetadata};
use crate::topology::{NodeDescriptor, Topology};
use bytes::Bytes;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_storage::SegmentId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const FRONT_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreMessage {
    SnapshotChunk(Box<SnapshotChunk>),
    SnapshotReply {
        transfer_id: u64,
        progress: SnapshotProgress,
    },
    /// Shows that the transfer continues while a large chunk is on its way. Returns  `SnapshotReply`.
    SnapshotKeepalive {
        shard: ShardId,
        transfer_id: u64,
    },
    /// The sender is importing a snapshot at `index`. Every member keeps the later entries, and starts no other transfer.
    ImportNotice {
        shard: ShardId,
        index: u64,
    },
    Segment {
        shard: ShardId,
        message: SegmentMessage,
    },
    /// The sender requests the leader's permission to discard its replica.
    RebuildRequest {
        shard: ShardId,
        /// `None` if the replica is corrupt. Otherwise its disk is full, and a rebuild helps only below this shard
        /// size.
        max_size_bytes: Option<u64>,
    },
    /// A majority of the voters, without the receiver, holds the log of the leader of `term` up to `index`.
    RebuildGrant {
        shard: ShardId,
        term: u64,
        index: u64,
    },
    /// The sender should not be handed leadership in the next seconds.
    LeadershipRejection {
        is_stopping: bool,
    },
    /// From a leader of the catalog that reaches no majority of the regions. Only a follower that reaches one replies.
    CatalogSuccessorQuery,
    CatalogSuccessorReply,
    /// An operator has declared `lost_nodes` permanently lost, with effect for `remaining_time`.
    OverrideQuery {
        shard: ShardId,
        lost_nodes: Vec<NodeId>,
        lost_regions: Vec<String>,
        remaining_time: Duration,
        /// The end of the sender's log.
        position: LogPosition,
    },
    /// `position` is the end of the sender's log, if it has a replica with data.
    OverrideReply {
        shard: ShardId,
        position: Option<LogPosition>,
    },
    /// A receiver that knows a newer topology responds with it.
    Topology(Box<Topology>),
    BootstrapRequest(BootstrapRequest),
    BootstrapStatus(Box<BootstrapStatus>),
    /// A store that holds replicas tells a catalog node of itself.
    StoreAnnouncement(Box<NodeDescriptor>),
    /// A catalog node responds to an announcement with the region's other stores that have announced a new address.
    AddressNotice(Vec<NodeDescriptor>),
    /// The leader plans to transfer `shard` to the receiver. `hints` is from `Engine::describe_working_sets`.
    WorkingSetHints {
        shard: ShardId,
        hints: Bytes,
    },
    /// The response to `WorkingSetHints`.
    WorkingSetsLoaded {
        shard: ShardId,
    },
    /// Since cluster version 5. From a front to each worker of its region's stores that has a replica.
    FrontHeartbeat,
    /// Since cluster version 5. The sender has recently received a `FrontHeartbeat` from each of `fronts`.
    FrontHeartbeatNotice {
        fronts: Vec<NodeId>,
    },
    /// Since cluster version 5. Goes to the other members of the sender's groups, and names those that send it no such report.
    LinkReport {
        silent_members: Vec<NodeId>,
    },
}

/// Replicates a file of an incoming move, which the log only names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SegmentMessage {
    /// From the leader before it proposes the entry, or in response to `Fetch`.
    Contents { id: SegmentId, pieces: Vec<Bytes> },
    /// Tells the leader whether the sender has stored the segment durably.
    Written { number: u64, is_stored: bool },
    /// The entry at `log_index` names a segment that the sender lacks.
    Fetch { id: SegmentId, log_index: u64 },
    /// A response to `Fetch`.
    Unavailable { number: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub shard: ShardId,
    /// Random.
    pub transfer_id: u64,
    pub metadata: SnapshotMetadata,
    /// The size of the sender's replica, which includes dead and uncompressed data.
    pub size_bytes: u64,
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
