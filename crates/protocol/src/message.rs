//! The envelope of everything that nodes send to each other.
//!
//! Delivery is unreliable: a message may be lost, delayed, duplicated or reordered. Every request is idempotent.
//! The cluster version gates changes of the encoding: see `hearthdb_base::cluster_version`.

use crate::activity::{ActivityRequest, ActivityResponse, RequestTrace};
use crate::catalog::{CatalogRequest, CatalogResponse, DirectoryRequest, DirectoryResponse};
use crate::data::{DataRequest, DataResponse, MonotonicTime};
use crate::lifecycle::{LifecycleRequest, LifecycleResponse};
use crate::placement::{PlacementRequest, PlacementResponse};
use crate::probe::{Probe, ProbeReply, TermClaim};
use crate::region_map::RegionMapDelta;
use crate::replication::ReplicationMessage;
use crate::route_query::{RouteQuery, RouteReply};
use crate::session_registry::SessionMessage;
use crate::store::{SegmentMessage, StoreMessage};
use crate::transfer::{TransferRequest, TransferResponse};
use hearthdb_base::{CommitTime, NodeId, RegionId, ShardId};
use serde::{Deserialize, Serialize};

/// Matches a response to its request. A worker counts up from a random value, so ids are unique across its restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// For the leader of `shard`.
    Request {
        call: CallId,
        shard: ShardId,
        request: Request,
    },
    /// With a `claim`, the response is valid only once probes confirm it.
    Response {
        call: CallId,
        response: Response,
        claim: Option<TermClaim>,
    },
    /// The node does not lead the shard now. If it did earlier, the request may still take effect.
    NotLeader {
        call: CallId,
        leader: Option<NodeId>,
    },
    /// Precedes a `NotLeader` if this delivery of the request has not reached a service, and so has no effect.
    NotAccepted {
        call: CallId,
    },
    Probe(Probe),
    /// Repeats the probed `shards`, so that the sender keeps no state per probe.
    ProbeReply {
        shards: Vec<ShardId>,
        reply: ProbeReply,
    },
    Replication(ReplicationMessage),
    Store(StoreMessage),
    /// Queries any store of `region` for the changes to its copy of the region's map.
    MapQuery {
        region: RegionId,
        known_version: u64,
    },
    MapReply {
        region: RegionId,
        delta: Box<RegionMapDelta>,
    },
    Session(SessionMessage),
    RouteQuery(RouteQuery),
    RouteReply(RouteReply),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Data(DataRequest),
    Lifecycle(LifecycleRequest),
    Transfer(TransferRequest),
    Catalog(CatalogRequest),
    Directory(DirectoryRequest),
    Placement(PlacementRequest),
    /// Queries a data shard for its databases with the most recent conflicts.
    ListContention,
    /// For a data shard.
    Activity(ActivityRequest),
    /// For any shard. Returns  `Nodes`.
    DescribeNodes,
    /// For a data shard.
    Feed(crate::feed::FeedRequest),
    /// For a data shard.
    Archive(Box<crate::archive::ArchiveRequest>),
    /// Replaces `Data` for a `Write` or a `Commit` from cluster version 5 on. After the Unix time `deadline_ms`, the leader
    /// proposes it only with a `DataOperation::ExtendAuthorization`.
    AuthorizedData {
        request: DataRequest,
        deadline_ms: i64,
    },
}

impl Request {
    pub fn from_data(request: DataRequest, deadline_ms: Option<i64>) -> Self {
        match deadline_ms {
            Some(deadline_ms) => Self::AuthorizedData { request, deadline_ms },
            None => Self::Data(request),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Data(DataResponse),
    Lifecycle(LifecycleResponse),
    Transfer(TransferResponse),
    Catalog(CatalogResponse),
    Directory(DirectoryResponse),
    Placement(PlacementResponse),
    Contention(Vec<crate::data::DatabaseContention>),
    Activity(ActivityResponse),
    /// Replaces `Data` for a request that has an `operationTime`, which is 0 otherwise, or that spent at least
    /// `MIN_TRACED_DURATION` at the leader.
    TimedData(DataResponse, CommitTime, Option<Box<RequestTrace>>),
    /// Not a response but an unreliable notice: the statement has used so much time or memory that it must not be
    /// sent to another leader if this one is lost. Repeated for each resend.
    LongRunning,
    Nodes(crate::node_report::NodeListing),
    Feed(crate::feed::FeedResponse),
    Archive(crate::archive::ArchiveResponse),
    /// Not a response but an unreliable notice: the deadline of an `AuthorizedData` is near or has passed at this time.
    /// Repeated for each resend.
    AuthorizationQuery(MonotonicTime),
}

/// Each channel has connections of its own, so bulk data never delays transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    Interactive,
    Bulk,
}

impl Message {
    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Request { request: Request::Transfer(request), .. } if request.is_bulk() => Channel::Bulk,
            Self::Request { request: Request::Directory(request), .. } if request.is_bulk() => Channel::Bulk,
            Self::Response {
                response: Response::Directory(DirectoryResponse::Batches(_) | DirectoryResponse::SnapshotPage(_)),
                ..
            } => Channel::Bulk,
            Self::Replication(message) if message.is_bulk => Channel::Bulk,
            Self::Store(StoreMessage::SnapshotChunk(_)) => Channel::Bulk,
            Self::Store(StoreMessage::Segment { message: SegmentMessage::Contents { .. }, .. }) => Channel::Bulk,
            _ => Channel::Interactive,
        }
    }

    /// Returns whether the message must be written in the iteration that sends it. Nobody awaits or resends these, and they
    /// must precede a crash of their sender or the end of a lease.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Session(SessionMessage::Inquiry(_) | SessionMessage::LeaseRevocation(_))
                | Self::Response { response: Response::LongRunning, .. }
        )
    }
}
