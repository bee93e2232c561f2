//! Messages between store workers that belong neither to Raft nor to a shard's service.

use crate::region_map::{DiskId, NodeList};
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
    /// Shows that the transfer continues while a large chunk is on its way. Answered with `SnapshotReply`.
    SnapshotKeepalive {
        shard: ShardId,
        transfer_id: u64,
    },
    /// The sender is importing a snapshot at `index`. Every member keeps the later entries, and starts no other transfer.
    ImportNotice {
        shard: ShardId,
        index: u64,
    },
    /// The sender asks the leader for permission to discard its replica.
    RebuildRequest {
        shard: ShardId,
        /// `None` if the replica is damaged. Otherwise its disk is full, and a rebuild helps only below this shard size.
        max_size_bytes: Option<u64>,
    },
    /// A majority of the voters, without the receiver, holds the log of the leader of `term` up to `index`.
    RebuildGrant {
        shard: ShardId,
        term: u64,
        index: u64,
    },
    /// The sender should not be handed leadership in the next seconds.
    LeadershipRefusal {
        is_stopping: bool,
    },
    /// From a leader of the catalog that reaches no majority of the regions. Only a follower that reaches one replies.
    CatalogSuccessorQuery,
    CatalogSuccessorReply,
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
        /// The sender's `--lost-nodes`.
        lost_nodes: Vec<String>,
    },
    FoundingReply(FoundingReply),
    /// A store that holds replicas tells a catalog node of itself.
    StoreAnnouncement {
        store: Box<NodeDescriptor>,
        lost_nodes: Vec<String>,
    },
    /// Tells a catalog node of one applied entry per shard on `disk`. For a sole voter, it is the last one.
    PositionReport {
        disk: DiskId,
        positions: Vec<(ShardId, LogPosition)>,
    },
    /// Asks a catalog node for the positions that were reported for `disk`.
    PositionQuery {
        id: u64,
        disk: DiskId,
    },
    PositionReply {
        id: u64,
        /// By `ShardId::index`.
        positions: Vec<(u32, LogPosition)>,
        /// Set by the leader of the catalog.
        catalog_voters: Option<NodeList>,
    },
    /// A catalog node answers an announcement with the region's other stores that have announced a new address.
    AddressNotice(Vec<NodeDescriptor>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FoundingReply {
    pub id: u64,
    /// The sender belongs to the shard's region, and holds data or a map of it.
    pub is_founded: bool,
    /// From a catalog node, the stores that it knows in that region.
    pub stores: Vec<NodeDescriptor>,
    /// The catalog node has heard from the running region. Otherwise `stores` may be what the operator first entered.
    pub has_seen_region: bool,
    pub is_catalog_leader: bool,
    /// The founder has already held data while it ran with its current `--lost-nodes`.
    pub is_declaration_repeated: bool,
    /// A store has announced to the catalog node, at any time, that it holds data of the region.
    pub has_region_held_data: bool,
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
