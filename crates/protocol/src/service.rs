//! The boundary between a replicated shard and the logic that runs on its leader.
//!
//! Followers only apply write batches. Everything else is a `ShardService`, which exists for one term of one leader:
//! the store creates it once the leader has applied an entry of its own term, and stops it when leadership ends.
//!
//! # Invariants
//! - Proposals are applied in order, and one is applied only if all earlier ones of the term are. A service may
//!   therefore validate a write against its own proposals that are still being replicated.
//! - `handle_applied` is called before any other handler can observe the applied proposals in a snapshot.

use crate::data::DataRequest;
use crate::message::{CallId, Request, Response};
use crate::replication::ShardTime;
use crate::topology::Topology;
use crate::worker::Environment;
use bytes::Bytes;
use hearthdb_base::{Address, Instant, Job, JobId, JobOutput, NodeId, ShardId, WorkClock};
use hearthdb_storage::{Engine, KeyspaceId, MoveSizes, Snapshot, WriteBatch};
use std::sync::Arc;
use std::time::Duration;

/// The destination of a response. A resent request has the same `Caller`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    pub address: Address,
    pub call: CallId,
}

/// Numbers a service's log entries from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProposalId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the shard is unreachable and the request was not sent")]
    NotSent,
    #[error("the shard did not respond and the request may still take effect")]
    OutcomeUnknown,
}

/// Whether the replica can accept more writes. Writes that free space or finish an operation are always accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WritePressure {
    None,
    /// Replication or checkpoints lag, or requests queue for the thread: background copies must wait.
    Elevated,
    /// Unwritten changes approach their bound: databases that write much must leave the rest to the others.
    LowMemory,
    /// A follower gains too slowly, or is absent behind a slow link: new commits must wait briefly, but those in progress continue.
    Throttled,
    /// Their backlog is at its bound: new writes must wait or be rejected.
    Overloaded,
    DiskFull,
}

/// Whether a shard can accept more data of moves and restores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BulkBudget {
    Available,
    /// Its replicas have yet to store earlier data. This ends without an event.
    Exhausted,
    /// The rest of some replica's disk is for the clients' writes.
    NoDiskSpace,
}

/// The entry that ingests a segment, or `None` if a majority of the replicas has not stored it.
pub type SegmentResult = Option<Bytes>;

/// Stores bulk data on the replicas as files, which the log only names.
pub trait SegmentContext {
    fn get_move_sizes(&self) -> MoveSizes;

    /// Sends consecutive chunks of `keyspace` to the replicas. `handle_job` follows, with a `SegmentResult`.
    fn replicate_segment(&mut self, keyspace: KeyspaceId, chunks: Vec<Bytes>) -> JobId;

    /// Proposes the entry of a `SegmentResult`, like `WriteBatch::ingest_chunk` for each of its chunks. Call it in that
    /// `handle_job` or not at all: the replicas delete a segment that no entry names.
    fn propose_segment(&mut self, entry: Bytes) -> ProposalId;
}

/// Its `get_unix_time_ms` returns `ShardTime::unix_time_ms`, so a service never reads one node's wall clock.
pub trait LeaderContext: Environment {
    fn get_shard(&self) -> ShardId;
    fn get_term(&self) -> u64;
    fn get_applied_index(&self) -> u64;
    fn get_write_pressure(&self) -> WritePressure;

    /// Returns whether every replica, also a suspended one or a learner, has stored the applied entry at `index`.
    fn is_on_all_replicas(&self, _index: u64) -> bool {
        true
    }

    /// Returns `ShardTime::expiry_time_ms`, the only time by which data may be deleted.
    fn get_expiry_time_ms(&self) -> i64 {
        self.get_unix_time_ms()
    }

    fn get_shard_time(&self) -> ShardTime {
        ShardTime {
            unix_time_ms: self.get_unix_time_ms(),
            expiry_time_ms: self.get_expiry_time_ms(),
            disputed_time_ms: None,
        }
    }

    fn get_bulk_budget(&self) -> BulkBudget {
        BulkBudget::Available
    }

    /// Returns `None` where all data must go through the log.
    fn get_segment_context(&mut self) -> Option<&mut dyn SegmentContext> {
        None
    }

    /// Returns whether the disk is so full that the rest of the log must be kept for drops of databases.
    fn is_log_exhausted(&self) -> bool {
        false
    }

    /// Returns the applied state of `keyspace` without blocking.
    fn get_snapshot(&mut self, keyspace: KeyspaceId) -> Arc<dyn Snapshot>;

    /// Returns the log entry under construction. What one call adds is atomic, and may share the entry with other calls.
    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch);

    /// Returns the quorum overrides in the shard's history, oldest first.
    fn list_quorum_overrides(&self) -> &[crate::replication::QuorumOverride] {
        &[]
    }

    /// Returns the first data shard of this shard's region, unless that is this shard.
    fn find_older_shard(&self) -> Option<ShardId> {
        None
    }

    /// Returns the number of the region's data shards that have formed and are not abandoned.
    fn count_data_shards(&self) -> usize {
        1
    }

    /// Returns whether placement has responded to this worker since its start, and knows no later term of the shard.
    fn is_confirmed_by_placement(&self) -> bool {
        true
    }

    fn get_catalog_permission(&self) -> crate::bootstrap::CatalogPermission {
        Default::default()
    }

    /// Returns the names of the regions in this node's configuration, which may be newer than `get_topology`.
    fn list_configured_regions(&self) -> Vec<String> {
        self.get_topology().list_names_by_id()
    }

    /// Returns the stores that this node's configuration lists in its region. `get_topology` may have those of a lost
    /// predecessor of the region.
    fn list_configured_stores(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// Returns `None` where work takes no real time.
    fn get_work_clock(&self) -> Option<WorkClock> {
        None
    }

    /// Sends a response that is true whoever leads now: one backed by an applied proposal, or a permanent fact.
    fn send_response(&mut self, caller: Caller, response: Response);

    /// Sends a response that the caller may use only after probes confirm this term.
    fn send_unconfirmed_response(&mut self, caller: Caller, response: Response);

    /// Sends `request` to the leader of `shard`, in any region, repeating it as needed. Exactly one `handle_response`
    /// follows, with a confirmed response or an error.
    fn start_call(&mut self, shard: ShardId, request: Request, timeout: Duration) -> CallId;

    fn spawn_job(&mut self, job: Job) -> JobId;

    /// Requests `handle_timer` no later than `deadline`. The service has one timer: the earliest request wins, and
    /// firing clears it.
    fn set_timer(&mut self, deadline: Instant);

    fn get_topology(&self) -> &Topology;

    /// Makes a newer topology known to this node.
    fn update_topology(&mut self, topology: &Topology);

    /// Returns the address in the own configuration of `node`, if it is this node or has been connected to it.
    fn get_announced_address(&self, _node: NodeId) -> Option<String> {
        None
    }
}

/// The state of more requests would evict itself from the CPU cache before it is used.
pub const MAX_PREFETCHED_REQUEST_COUNT: usize = 16;

/// Each step follows the pointers that the previous one has loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchStep {
    First,
    Second,
    Third,
    Fourth,
}

impl PrefetchStep {
    pub const ALL: [Self; 4] = [Self::First, Self::Second, Self::Third, Self::Fourth];
}

pub trait ShardService {
    /// Starts to load into the CPU cache what `handle_request` will use, and has no other effect. The store runs each
    /// step for a batch of requests, so that their cache misses overlap.
    fn prefetch_request(&self, _engine: &dyn Engine, _shard: ShardId, _request: &DataRequest, _step: PrefetchStep) {}

    /// Returns how many transactions or requests the database has in progress, if `request` needs admission. `None`
    /// exempts it, because it continues or repeats admitted work.
    fn count_work_before_admission(&self, _caller: Caller, _request: &DataRequest) -> Option<usize> {
        None
    }

    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request);

    /// All proposals up to and including `proposal` are on a quorum's disks and applied here.
    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId);

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>);

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput);

    /// Also called once, first, when the service starts.
    fn handle_timer(&mut self, context: &mut dyn LeaderContext);

    /// Prepares a planned leader transfer, or cancels the preparation: while draining, new transactions wait.
    fn set_draining(&mut self, _context: &mut dyn LeaderContext, _is_draining: bool) {}

    /// Returns whether a transaction or cursor is open, however old.
    fn has_snapshots(&self) -> bool {
        false
    }

    /// Returns why the service holds back all requests.
    fn explain_wait(&self) -> Option<String> {
        None
    }

    /// Returns whether a leader transfer would abort nothing that is about to finish.
    fn is_drained(&self) -> bool {
        true
    }

    /// Like `is_drained`, but a transaction's time to finish counts from its first write, and not from the drain's start.
    fn has_only_old_transactions(&self) -> bool {
        self.is_drained()
    }

    /// Ends the term. The store sends `NotLeader` to the returned callers, which makes them resend at once.
    fn stop(self: Box<Self>) -> Vec<Caller>;
}
