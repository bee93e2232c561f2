//! What the leader of a data shard reports about its running operations and the resources that its databases use.
//!
//! No report contains a document value.

use crate::catalog::UserId;
use bytes::Bytes;
use hearthdb_base::DatabaseId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A response carries a `RequestTrace` if its request spent at least this long at the leader.
pub const MIN_TRACED_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ActivityRequest {
    /// Lists the operations that wait or run in a job, the oldest first, and with `includes_idle` the open transactions
    /// without such an operation. If `user` is set, lists only that user's.
    ListOperations { user: Option<UserId>, includes_idle: bool, max_count: u32 },
    /// Ends an operation without effect, and aborts its transaction. Its front receives `DataResponse::Rejected` with
    /// `Interrupted` (11601). If `user` is set, the operation must be that user's.
    KillOperation { id: u64, user: Option<UserId> },
    /// Lists the databases that use the most of `resource`, the largest first. `Resource::Disk` visits every database
    /// of the shard, which can take seconds.
    ListUsage { resource: Resource, max_count: u32 },
    /// Counts the requests of each database for `duration`. Returns  `Sample`.
    SampleDatabases { duration: Duration },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ActivityResponse {
    Operations(Vec<OperationReport>),
    /// False if the operation is unknown here, has finished, or has already proposed its writes.
    Killed(bool),
    Usage(Vec<DatabaseUsage>),
    Sample(ShardSample),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationState {
    /// A job thread runs it, or the disk read that it needs.
    Running,
    /// Its database has used its share of the worker thread or of the job threads.
    WaitingForThread,
    WaitingForMemory,
    /// For replication, a checkpoint, a move, a schema or another commit of its database.
    WaitingForDatabase,
    /// It retries a transaction after a conflict, behind earlier retries.
    WaitingForRetrySlot,
    /// An open transaction between two requests.
    Idle,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationReport {
    /// Unique within the shard, across terms, and below 2^63.
    pub id: u64,
    pub database_name: String,
    /// `Statement::origin`. For a commit or an idle transaction, that of the transaction's first statement.
    pub origin: Bytes,
    /// `commitTransaction` for a commit. Empty for an idle transaction, as are the next two.
    pub command_name: String,
    pub collection_name: String,
    /// The result of `format_command_shape`.
    pub command_shape: String,
    pub transaction: Option<TransactionReport>,
    pub state: OperationState,
    pub duration_us: u64,
    /// The memory of the statement and of its transaction.
    pub memory_bytes: u64,
    pub plan_summary: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionReport {
    pub number: u64,
    pub open_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// Microseconds per second on worker and job threads, as a moving average with a time constant of 10 s.
    Cpu,
    /// Bytes of statements, open transactions, cursors, old versions and unsent replies.
    Memory,
    /// The estimated uncompressed bytes of documents and indexes.
    Disk,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseUsage {
    pub name: String,
    /// In the unit of the requested `Resource`.
    pub amount: u64,
}

/// The databases of a shard that rebalancing could move. A *start* is a transaction, or a statement outside of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardSample {
    pub start_count: u64,
    /// The starts that were not known to follow another of the same database.
    pub first_start_count: u64,
    /// The most used ones in descending order, and then large ones in descending order.
    pub databases: Vec<DatabaseSample>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseSample {
    pub database: DatabaseId,
    pub name: String,
    pub epoch: u64,
    /// In the unit of `ShardReport::live_bytes`.
    pub stored_bytes: u64,
    pub start_count: u64,
}

/// Where a request spent its time at the leader. The durations do not overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTrace {
    /// `None` unless a job ran the statement.
    pub plan_summary: Option<String>,
    /// In the states `WaitingForThread` and `WaitingForMemory`.
    pub queue_us: u64,
    /// In the states `WaitingForDatabase` and `WaitingForRetrySlot`.
    pub wait_us: u64,
    /// In jobs that read from the disk.
    pub read_us: u64,
    /// On the worker thread and the query threads.
    pub execution_us: u64,
    /// From the end of the execution to the response: replication and apply.
    pub completion_us: u64,
}
