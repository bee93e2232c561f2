//! Waits until every replica of a shard holds a log entry, which the steps of a rebalancing move require.
//!
//! No client has requested such a move, so it must not expose a database to a quorum override. Any replica may be the
//! only survivor. Each of the source's therefore knows the target, and each of the target's has the prepared copy,
//! before the decision.

use crate::shard::Shard;
use hearthdb_base::Instant;
use std::time::Duration;

/// At the target, this also bounds the write pause that a failed replica causes.
const TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) enum ReplicationStatus {
    Complete,
    Pending { poll_time: Instant },
    TimedOut,
}

pub(crate) struct FullReplication {
    index: u64,
    deadline: Instant,
}

impl FullReplication {
    /// Starts to wait for the entries that the leader has applied.
    pub(super) fn new(shard: &Shard<'_>) -> Self {
        Self { index: shard.context.get_applied_index(), deadline: shard.now + TIMEOUT }
    }

    pub(super) fn get_status(&self, shard: &Shard<'_>) -> ReplicationStatus {
        if shard.context.is_on_all_replicas(self.index) {
            ReplicationStatus::Complete
        } else if shard.now < self.deadline {
            ReplicationStatus::Pending { poll_time: shard.now + POLL_INTERVAL }
        } else {
            ReplicationStatus::TimedOut
        }
    }
}
