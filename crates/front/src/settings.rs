//! The configuration of a front.

use hearthdb_admission::AdmissionSettings;
use hearthdb_base::RegionId;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::topology::Topology;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct FrontSettings {
    pub node_name: String,
    pub region: RegionId,
    pub topology: Topology,
    pub limits: Limits,
    pub options: FrontOptions,
}

/// The settings that an operator may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FrontOptions {
    pub max_connections: usize,
    /// Transactions that are open, or that ended recently and whose commit may be resent.
    pub max_sessions: usize,
    pub max_cursors: usize,
    /// Limits the reads of shards by all region feeds of one user who has neither `root` nor `backup`.
    pub max_user_feed_reads_per_second: u32,
    /// Bounds the requests that are being received, and the large ones in progress, over all connections.
    pub max_request_memory_bytes: usize,
    /// Bounds the large replies that clients have not read.
    pub max_reply_memory_bytes: usize,
    /// A connection is closed if one message takes longer than this to arrive.
    pub message_timeout_ms: u64,
    /// How long a request is resent across elections and moves before the client gets an error.
    pub request_timeout_ms: u64,
    /// A request that takes at least this long is logged. 0 disables the log.
    pub slow_request_threshold_ms: u64,
    /// New transactions are limited while an event loop's queue delay exceeds this. 0 disables admission control.
    pub overload_target_delay_ms: u64,
    /// The lower target for databases with concurrent requests, which applies beside other databases. 0 disables it.
    pub fairness_target_delay_us: u64,
    /// A backlog of new transactions is queued instead of rejected, if admitting it takes at most this long.
    pub max_burst_wait_ms: u16,
    /// The PBKDF2 iterations for new passwords. At least 4096 are used.
    pub scram_iteration_count: u32,
    /// Presents the front as the only member of a replica set of this name, for software that otherwise disables
    /// transactions. Off because a driver then uses one front only. See `journal/front/replica-set-mode.md`.
    pub replica_set: Option<String>,
    /// The `host:port` by which clients reach that member.
    pub replica_set_address: Option<String>,
    /// Accepts `configureFailPoint`, which the drivers' test suites need. Off because it lets a `root` user make the
    /// front fail other users' commands. Turn it on only in test clusters. See `journal/front/front.md`.
    pub enable_test_commands: bool,
}

impl FrontOptions {
    /// Stores use these too.
    pub fn build_admission_settings(&self) -> AdmissionSettings {
        AdmissionSettings {
            overload_target: Duration::from_millis(self.overload_target_delay_ms),
            fairness_target: Duration::from_micros(self.fairness_target_delay_us),
            max_burst_wait: Duration::from_millis(self.max_burst_wait_ms.into()),
        }
    }
}

impl Default for FrontOptions {
    fn default() -> Self {
        let admission = AdmissionSettings::default();
        Self {
            max_connections: 65_536,
            max_sessions: 1_000_000,
            max_cursors: 1_000_000,
            max_user_feed_reads_per_second: 4000,
            max_request_memory_bytes: 512 << 20,
            max_reply_memory_bytes: 512 << 20,
            message_timeout_ms: 60_000,
            request_timeout_ms: 30_000,
            slow_request_threshold_ms: 100,
            overload_target_delay_ms: admission.overload_target.as_millis() as u64,
            max_burst_wait_ms: admission.max_burst_wait.as_millis() as u16,
            fairness_target_delay_us: admission.fairness_target.as_micros() as u64,
            scram_iteration_count: 15_000,
            replica_set: None,
            replica_set_address: None,
            enable_test_commands: false,
        }
    }
}
