//! Applies committed entries to the engine.
//!
//! Led shards come first, because clients wait for them. Followers get a budget per flush, so that catching up after a
//! restart does not stall the thread, and pause while the engine has little capacity; their log then rejects appends.

use crate::host::ReplicaHost;
use crate::leaders::Leaders;
use crate::snapshot::receiver::SnapshotReceiver;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::Pressure;
use metrics::{Counter, counter};
use std::collections::VecDeque;
use std::time::Duration;

const LEADER_BUDGET_BYTES: usize = 4 << 20;
const FOLLOWER_BUDGET_BYTES: usize = 1 << 20;
/// Ends either budget early, because small rows cost much more per byte than large ones.
const BUDGET_DURATION: Duration = Duration::from_millis(1);
/// Below this the clock is not read. It guarantees progress to a worker whose iterations are long.
const MIN_TIMED_BYTES: usize = 128 << 10;
/// Charged to the budget for each entry, in addition to its data.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The unwritten changes up to which followers apply on a full disk, so that they reach the entries that free space.
const MAX_FULL_DISK_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Leader,
    Follower,
}

/// What one flush may still apply in one role.
struct Budget {
    max_bytes: usize,
    used_bytes: usize,
    deadline: Instant,
    is_exhausted: bool,
}

impl Budget {
    fn charge_entry(&mut self, context: &dyn Context, entry_bytes: usize) {
        self.used_bytes += entry_bytes + ENTRY_OVERHEAD_BYTES;
        self.is_exhausted = self.used_bytes >= self.max_bytes
            || (self.used_bytes >= MIN_TIMED_BYTES && context.get_time() >= self.deadline);
    }
}

/// Small checkpoints need little free space and release the log in steps. Once checkpoints fail, only a later drop can
/// free space, so the follower must continue beyond whatever was unwritten when the disk filled.
fn can_apply_on_full_disk(host: &ReplicaHost) -> bool {
    let base_bytes = if host.engine.has_exhausted_disk() { host.engine.get_max_unwritten_bytes() } else { 0 };
    host.engine.get_unwritten_bytes() < base_bytes + MAX_FULL_DISK_BYTES
}

pub(crate) struct Applier {
    /// Shards that may have committed entries. Duplicates are harmless.
    pending_shards: VecDeque<ShardId>,
    /// Corrupt replicas that wait for a snapshot. They are no backlog.
    paused_shards: Vec<ShardId>,
    applied_bytes: Counter,
}

impl Applier {
    pub fn new() -> Self {
        let applied_bytes = counter!("hearthdb_store_applied_bytes_total");
        Self { pending_shards: VecDeque::new(), paused_shards: Vec::new(), applied_bytes }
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
        host: &mut ReplicaHost,
        leaders: &mut Leaders,
        receiver: &SnapshotReceiver,
        role: Role,
    ) -> bool {
        // A paused shard announces no further commit, so nothing else schedules it once it leads.
        self.pending_shards
            .extend(self.paused_shards.extract_if(.., |shard| !receiver.is_awaiting_repair(host, *shard)));
        if self.pending_shards.is_empty() {
            return false;
        }
        let pressure = host.engine.get_pressure();
        let max_bytes = match (role, pressure) {
            (Role::Leader, _) => LEADER_BUDGET_BYTES,
            (Role::Follower, _) if host.is_write_memory_low() => return false,
            (Role::Follower, Pressure::DiskFull) if !can_apply_on_full_disk(host) => return false,
            (Role::Follower, _) => FOLLOWER_BUDGET_BYTES,
        };
        let deadline = context.get_time() + BUDGET_DURATION;
        let mut budget = Budget { max_bytes, used_bytes: 0, deadline, is_exhausted: false };
        for _ in 0..self.pending_shards.len() {
            let Some(shard) = self.pending_shards.pop_front_if(|_| !budget.is_exhausted) else { break };
            if receiver.is_awaiting_repair(host, shard) {
                self.paused_shards.push(shard);
                continue;
            }
            let is_skipped = host.is_leader(shard) != (role == Role::Leader) || receiver.is_installing(shard);
            if !is_skipped {
                self.apply_shard_entries(context, host, leaders, shard, &mut budget);
            }
            if is_skipped || budget.is_exhausted {
                self.pending_shards.push_back(shard);
            }
        }
        budget.is_exhausted
    }

    fn apply_shard_entries(
        &self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        leaders: &mut Leaders,
        shard: ShardId,
        budget: &mut Budget,
    ) {
        let mut service_term = leaders.get_term(shard);
        while !budget.is_exhausted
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
                // The first entry of every term has no data, so this discards the parts that earlier leaders left
                // uncommitted.
                host.engine.discard_uncommitted_parts(shard, entry.term);
                host.update_checkpoint_metadata(shard);
            }
            self.applied_bytes.increment(entry.data.len() as u64);
            budget.charge_entry(context, entry.data.len());
        }
        leaders.report_applied(context, host, shard);
    }
}
