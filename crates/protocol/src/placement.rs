//! Requests to a region's placement shard.

use crate::region_map::{DiskId, NodeList, RegionMapDelta};
use crate::replication::LogPosition;
use crate::topology::NodeDescriptor;
use hearthdb_base::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementRequest {
    /// Registers a store's worker and shows that it is alive. Returns  `Map`.
    Heartbeat(Box<WorkerReport>),
    /// Returns `OpenShards`.
    ListOpenShards,
    /// Returns `Described`; while the placement shard has no leader, from the knowledge of one store.
    /// The catalog's leader responds to it with its own group.
    Describe,
    /// Starts or cancels moving every replica off a store. Returns  `Done` once recorded, or with `Rejected`.
    SetDecommissioned { store: String, is_decommissioned: bool },
    /// Sets the replicas per shard. Returns  `Done` once recorded, or with `Rejected`.
    SetReplicaCount { replica_count: u32 },
    /// Adds data shards until the region has `shard_count`. Returns  `Done` once recorded, or with `Rejected`.
    SetMinShardCount { shard_count: u32 },
    /// Returns `Reserved`.
    ReserveChange,
    /// Makes `change` like a request of its own, unless a change with a later reservation has been made or the leader
    /// has changed. Then it receives `Outdated`, so that a delayed change never undoes a later one.
    /// It receives `Late` if the leader was elected or made a change after `earliest_send_time_us`, on its clock.
    ChangeInOrder { reservation: Reservation, earliest_send_time_us: u64, change: Box<PlacementRequest> },
    /// Like `Describe`, but only the current leader responds. The response to `Describe` may lack shards: it can come
    /// from a replaced leader, or from any store while there is no quorum.
    DescribeConfirmed,
}

/// The placement leader's term, and a counter within it.
pub type Reservation = (u64, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementResponse {
    Map(Box<RegionMapDelta>),
    OpenShards {
        /// The data shards that should take new databases, in round-robin order. One that should take more appears
        /// several times. Empty until the region's first shards have formed.
        shards: Vec<ShardId>,
        /// The current value for `RegionDescriptor::stores`, sorted by name.
        stores: Vec<NodeDescriptor>,
    },
    Described(Box<RegionStatus>),
    Done,
    Reserved {
        reservation: Reservation,
        /// The leader's monotonic clock.
        time_us: u64,
    },
    /// No delivery of the change has had or will have an effect.
    Late,
    /// This delivery had no effect. The change needs a new reservation.
    Outdated,
    /// The request had no effect; `reason` is for the operator.
    Rejected {
        reason: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerReport {
    pub node: NodeDescriptor,
    pub disk: DiskId,
    pub worker_count: u8,
    /// The sender's `RegionMap::bootstrap_id`.
    pub bootstrap_id: Option<u64>,
    /// The response has the records after this version. `u64::MAX` requests only the map's version.
    pub map_version: u64,
    pub topology_version: u64,
    pub disk_problem: Option<DiskProblem>,
    /// The free space beyond the reserve.
    pub spare_disk_bytes: u64,
    /// The nodes that `hearthdb override-quorum` has declared lost for this start of the sender.
    pub lost_nodes: Vec<NodeId>,
    /// The time since that start.
    pub declaration_age: std::time::Duration,
    pub is_stopping: bool,
    pub led_shards: Vec<ShardReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskProblem {
    /// The free space is below the reserve, or too small for a replica that the store should receive.
    Full,
    Stalled,
}

/// A leader's view of its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub term: u64,
    /// The position of the membership in `replicas`, if it is committed and has no learners.
    pub membership_position: Option<LogPosition>,
    pub size_bytes: u64,
    /// The compressed size without dead tables, as of the last checkpoint.
    pub live_bytes: u64,
    pub requests_per_second: u64,
    pub replicas: Vec<ReplicaReport>,
}

impl ShardReport {
    pub fn list_voters(&self) -> NodeList {
        self.replicas
            .iter()
            .filter(|replica| replica.state != ReplicaState::Learner)
            .map(|replica| replica.node)
            .collect()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub node: NodeId,
    pub state: ReplicaState,
    /// Committed log entries that the replica lacks.
    pub lag_entries: u64,
    /// The other voters can restart, one at a time, without this one.
    pub is_suspended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReplicaState {
    /// A voter that counts towards a majority.
    Healthy,
    /// A voter that has not caught up since its restart or its suspension.
    Recovering,
    /// Receives the shard's data and does not vote.
    Learner,
    Down,
    /// A recovered voter that cannot replace another one now: its log is full or stalled, its data is damaged, or it
    /// is far behind. Needs cluster version 5.
    Blocked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreState {
    Up,
    /// Unresponsive or shutting down. It keeps its replicas.
    Down,
    /// Unresponsive for so long that other stores take over its replicas.
    Dead,
    Decommissioning,
    /// Holds no replica and can be switched off.
    Decommissioned,
}

/// The status types serialize to the fields of the `describeRegion` reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RegionStatus {
    pub replica_count: u32,
    /// Otherwise it follows the number of stores. `None` unless the placement shard's leader has responded.
    pub is_replica_count_fixed: Option<bool>,
    /// Databases are moving between the region's shards.
    pub is_rebalancing: bool,
    pub stores: Vec<StoreStatus>,
    pub shards: Vec<ShardStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StoreStatus {
    pub node: String,
    pub zone: String,
    pub state: StoreState,
    pub replica_count: u32,
    pub leader_count: u32,
    pub waiting_for: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ShardStatus {
    pub id: ShardId,
    pub leader: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    pub size_bytes: u64,
    pub live_bytes: u64,
    pub requests_per_second: u64,
    pub waiting_for: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ReplicaStatus {
    pub node: String,
    pub state: ReplicaState,
    pub lag_entries: u64,
    pub is_suspended: bool,
}

const WORKER_COUNT_SUFFIX: &str = ": start it with at least that many";

/// Returns the reason with which placement rejects a `report` that has fewer than `required_count` workers.
pub fn format_worker_count_rejection(report: &WorkerReport, required_count: u8) -> String {
    let WorkerReport { node: NodeDescriptor { name, region, .. }, worker_count, .. } = report;
    format!(
        "store {name} runs {worker_count} threads, but the shards of region {region} are spread over \
         {required_count}{WORKER_COUNT_SUFFIX}"
    )
}

/// Returns the `required_count` of a `message` that ends with the result of `format_worker_count_rejection`.
pub fn parse_worker_count_rejection(message: &str) -> Option<NonZeroU8> {
    message.strip_suffix(WORKER_COUNT_SUFFIX)?.rsplit_once(' ')?.1.parse().ok()
}
