//! The configurable limits and transaction settings of a node.

use hearthdb_storage::StorageSettings;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The `logicalSessionTimeoutMinutes` of `hello`. A driver may retry a write for this long.
pub const SESSION_TIMEOUT_MINUTES: u64 = 30;
/// The part of an `OutOfDiskSpace` message by which `restore` tells a full disk from a database's size limit.
pub const FULL_DISK_MESSAGE: &str = "the disk of its store is full";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_document_bytes: usize,
    pub max_document_depth: usize,
    pub max_transaction_write_bytes: usize,
    pub max_transaction_duration_ms: u64,
    pub max_database_bytes: u64,
    pub cursor_idle_timeout_ms: u64,
    /// Replaced values that the open snapshots of one database may retain.
    pub max_database_version_bytes: usize,
    /// Replaced values, buffered writes, read sets and cursors of one store thread.
    pub max_worker_transaction_bytes: usize,
    /// Re-executes a conflicting transaction at commit instead of aborting it.
    pub enable_repair: bool,
    /// Gives retries on a contended key their snapshots one at a time.
    pub enable_retry_scheduling: bool,
    /// How long the region feed keeps an event, and how long a shard records after its last consumer.
    pub feed_retention_seconds: u32,
    /// A shard deletes its oldest events of the region feed above this size.
    pub max_shard_feed_bytes: u64,
    /// A larger write set is encoded by a job and enters the log in parts, as does one with very many rows.
    /// Only tests and the simulator change it.
    #[serde(skip)]
    pub max_inline_write_set_bytes: usize,
    /// Outcome records last at least this long. It is not configurable, because drivers rely on the default.
    #[serde(skip)]
    pub outcome_retention_ms: u64,
    /// A store sets this to `storage.purge_period_seconds`.
    #[serde(skip)]
    pub purge_period: Duration,
    /// A store sets this to `storage.erasure_deadline_seconds`.
    #[serde(skip)]
    pub erasure_deadline: Duration,
}

impl Limits {
    /// Returns the size limit of a database's change history, which does not count toward `max_database_bytes`.
    pub fn get_max_history_bytes(&self) -> u64 {
        self.max_database_bytes / 4
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_document_bytes: 16 << 20,
            max_document_depth: 100,
            max_transaction_write_bytes: 64 << 20,
            max_transaction_duration_ms: 60_000,
            max_database_bytes: 1 << 30,
            cursor_idle_timeout_ms: 600_000,
            max_database_version_bytes: 256 << 20,
            max_worker_transaction_bytes: 1 << 30,
            enable_repair: true,
            enable_retry_scheduling: true,
            feed_retention_seconds: 3600,
            max_shard_feed_bytes: 1 << 30,
            max_inline_write_set_bytes: 1 << 20,
            // The margin covers a retry that is sent at the end of the session timeout, and then waits for a leader.
            outcome_retention_ms: (SESSION_TIMEOUT_MINUTES + 5) * 60_000,
            purge_period: Duration::from_secs(StorageSettings::default().purge_period_seconds),
            erasure_deadline: Duration::from_secs(StorageSettings::default().erasure_deadline_seconds),
        }
    }
}
