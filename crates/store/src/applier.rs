//! Applies committed entries to the engine.
//!
//! Led shards come first, because clients wait for them. Followers get a budget per flush, so that catching up after a
//! restart does not stall the thread, and pause while the engine has no room; their log then refuses appends.

use crate::host::Host;
use crate::leaders::Leaders;
use crate::snapshot_receiver::SnapshotReceiver;
use hearthdb_base::ShardId;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::Pressure;
use metrics::{Counter, counter};
use std::collections::VecDeque;

const LEADER_BUDGET_BYTES: usize = 4 << 20;
const FOLLOWER_BUDGET_BYTES: usize = 1 << 20;
/// Charged to the budget for each entry, in addition to its data.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// What followers still apply in memory while the disk is full, so that they reach the entries that free space.
const MAX_FULL_DISK_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Leader,
    Follower,
}

pub(crate) struct Applier {
    /// Shards that may have committed entries. Duplicates are harmless.
    pending_shards: VecDeque<ShardId>,
    full_disk_bytes: usize,
    applied_bytes: Counter,
}

impl Applier {
    pub fn new() -> Self {
        let applied_bytes = counter!("hearthdb_store_applied_bytes_total");
        Self { pending_shards: VecDeque::new(), full_disk_bytes: 0, applied_bytes }
    }

    pub fn schedule_shard(&mut self, shard: ShardId) {
        self.pending_shards.push_back(shard);
    }

    pub fn has_backlog(&self) -> bool {
        !self.pending_shards.is_empty()
    }

    /// Applies entries of the shards in which this node has `role`. Returns whether the budget ran out.
    pub fn apply_entries(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        leaders: &mut Leaders,
        receiver: &SnapshotReceiver,
        role: Role,
    ) -> bool {
        if self.pending_shards.is_empty() {
            return false;
        }
        let pressure = host.engine.get_pressure();
        let budget_bytes = match (role, pressure) {
            (Role::Leader, _) => LEADER_BUDGET_BYTES,
            (Role::Follower, Pressure::Overloaded) => return false,
            (Role::Follower, Pressure::DiskFull) if self.full_disk_bytes >= MAX_FULL_DISK_BYTES => return false,
            (Role::Follower, _) => FOLLOWER_BUDGET_BYTES,
        };
        let mut used_bytes = 0;
        for _ in 0..self.pending_shards.len() {
            let Some(shard) = self.pending_shards.pop_front_if(|_| used_bytes < budget_bytes) else { break };
            let is_skipped = host.is_leader(shard) != (role == Role::Leader) || receiver.is_installing(shard);
            if !is_skipped {
                used_bytes += self.apply_shard_entries(context, host, leaders, shard, budget_bytes - used_bytes);
            }
            if is_skipped || used_bytes >= budget_bytes {
                self.pending_shards.push_back(shard);
            }
        }
        self.full_disk_bytes = if pressure == Pressure::DiskFull { self.full_disk_bytes + used_bytes } else { 0 };
        used_bytes >= budget_bytes
    }

    /// Returns the bytes to charge to the budget.
    fn apply_shard_entries(
        &self,
        context: &mut dyn Context,
        host: &mut Host,
        leaders: &mut Leaders,
        shard: ShardId,
        budget_bytes: usize,
    ) -> usize {
        let mut service_term = leaders.get_term(shard);
        let mut used_bytes = 0;
        while used_bytes < budget_bytes
            && host.failure.is_none()
            && let Some(entry) = host.replication.take_committed_entry(shard)
        {
            // A service must never see the writes of a later leader.
            if service_term.take_if(|term| *term != entry.term).is_some() {
                leaders.report_applied(context, host, shard);
                leaders.stop_service(context, host, shard);
            }
            match host.engine.apply(shard, entry.index, &entry.data) {
                Ok(()) => host.replicas.get_mut(&shard).expect("the log holds the shard").applied_index = entry.index,
                // The entry passed the log's checksum, so every replica would reject it: rebuilding would not help.
                Err(error) => {
                    host.failure = Some(format!("cannot apply entry {} of shard {shard}: {error}", entry.index))
                }
            }
            if entry.data.is_empty() {
                // The first entry of every term is empty.
                host.engine.discard_staged_parts(shard, entry.term);
                host.update_checkpoint_metadata(shard);
            }
            self.applied_bytes.increment(entry.data.len() as u64);
            used_bytes += entry.data.len() + ENTRY_OVERHEAD_BYTES;
        }
        leaders.report_applied(context, host, shard);
        used_bytes
    }
}
