//! Planned leader transfers. The successor is warmed first, so that it serves at full speed, and the service is then
//! drained, so that the transfer aborts no transaction.
//!
//! New transactions wait during a drain. A transfer that only restores balance therefore drains briefly, few shards at a
//! time, and tries again later if a slow transaction stays open. A transfer that cannot wait, because this replica is
//! about to stop or is unusable, drains for longer and then aborts the remaining transactions with a retryable error.

use crate::host::ReplicaHost;
use crate::leaders::Leaders;
use crate::membership::is_target_voting;
use crate::recovery::rebuild::RebuildCoordinator;
use crate::warm_up::WarmUps;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::replication::ReplicaState;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::{FollowerStatus, GroupStatus};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What a transfer may abort.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AbortPolicy {
    Nothing,
    /// Cursors, and the transactions that have had 1 s since their start and since their first write.
    OldTransactions,
    /// The transfer takes place at the drain's timeout even if transactions are still open.
    Everything,
}

#[derive(Clone, Copy)]
struct Attempt {
    /// From the previous attempt, or from when a successor became available.
    delay_ms: u64,
    drain_timeout_ms: u64,
    aborts: AbortPolicy,
}

const REQUIRED_ATTEMPT: Attempt = Attempt { delay_ms: 1500, drain_timeout_ms: 3000, aborts: AbortPolicy::Everything };
/// Only a shard that always has a young, slow transaction reaches the last attempt, and would otherwise never be
/// balanced. It gives the transactions that have written the 1 s for which the service waits for them.
const BALANCING_ATTEMPTS: [Attempt; 8] = [
    Attempt { delay_ms: 1500, drain_timeout_ms: 15, aborts: AbortPolicy::Nothing },
    Attempt { delay_ms: 500, drain_timeout_ms: 60, aborts: AbortPolicy::Nothing },
    Attempt { delay_ms: 1000, drain_timeout_ms: 240, aborts: AbortPolicy::Nothing },
    Attempt { delay_ms: 15_000, drain_timeout_ms: 240, aborts: AbortPolicy::Nothing },
    Attempt { delay_ms: 45_000, drain_timeout_ms: 60, aborts: AbortPolicy::OldTransactions },
    Attempt { delay_ms: 1000, drain_timeout_ms: 240, aborts: AbortPolicy::OldTransactions },
    Attempt { delay_ms: 2000, drain_timeout_ms: 240, aborts: AbortPolicy::OldTransactions },
    Attempt { delay_ms: 2000, drain_timeout_ms: 1000, aborts: AbortPolicy::Everything },
];
/// The longest wait for the warm-up of a successor. In a stop it counts from the start of the stop.
pub(crate) const WARM_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// The attempts and the warm-up of a transfer continue after its successor has lagged for less than this.
const MAX_SUCCESSOR_LAG: Duration = Duration::from_secs(10);
/// A worker drains one shard at a time for balance, and one more per this many replicas, so that thousands take no longer.
const REPLICAS_PER_BALANCING_DRAIN: usize = 128;
const REJECTION_INTERVAL: Duration = Duration::from_millis(500);
const PERSISTENT_REJECTION: Duration = Duration::from_secs(3);
const REJECTION_LIFETIME: Duration = Duration::from_millis(1200);

/// How fit this worker is to lead, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    #[default]
    Healthy,
    /// A replica is catching up, committed entries wait to be applied, or log writes are slow.
    Lagging,
    /// Some front reaches most of the peers, but not this worker.
    PartlyUnreachable,
    DiskFull,
    CheckpointsStalled,
    /// No other node, or no front, has been able to connect to this one.
    Unreachable,
    Stopping,
}

struct Plan {
    /// In order of preference.
    successors: NodeList,
    /// False for a transfer that only restores balance.
    is_required: bool,
    /// False if this replica cannot serve in the meantime.
    awaits_warm_up: bool,
}

struct Drain {
    shard: ShardId,
    successors: NodeList,
    deadline: Instant,
    aborts: AbortPolicy,
}

struct Backoff {
    start_time: Instant,
    attempt_count: usize,
    /// When the shard last had a successor.
    plan_time: Instant,
}

struct Rejection {
    /// The first of the rejections that have followed each other within `REJECTION_LIFETIME`.
    first_time: Instant,
    time: Instant,
    is_stopping: bool,
}

#[derive(Default)]
pub(crate) struct Handover {
    pub warm_ups: WarmUps,
    condition: Condition,
    /// When `condition` last changed.
    condition_time: Instant,
    drains: Vec<Drain>,
    /// The led shards that should be led elsewhere.
    backoffs: BTreeMap<ShardId, Backoff>,
    rejections: BTreeMap<NodeId, Rejection>,
    next_rejection_time: Instant,
}

/// Sends `message` to the other voters of this worker's groups.
pub(crate) fn send_to_voters(context: &mut dyn Context, host: &ReplicaHost, message: &StoreMessage) {
    let statuses = host.replicas.keys().filter_map(|shard| host.replication.get_status(*shard));
    let peers: BTreeSet<_> = statuses.flat_map(|status| status.membership.voters).collect();
    for peer in peers.into_iter().filter(|peer| *peer != host.address.node) {
        host.send_to_peer(context, peer, message.clone());
    }
}

impl Handover {
    pub fn record_rejection(&mut self, node: NodeId, is_stopping: bool, now: Instant) {
        let first_time = self.rejections.get(&node).map_or(now, |rejection| rejection.first_time);
        self.rejections.insert(node, Rejection { first_time, time: now, is_stopping });
    }

    pub fn is_peer_stopping(&self, node: NodeId) -> bool {
        self.rejections.get(&node).is_some_and(|rejection| rejection.is_stopping)
    }

    /// Returns whether `node` has rejected leadership for longer than a burst of writes explains.
    pub fn is_persistently_unfit(&self, node: NodeId) -> bool {
        self.rejections
            .get(&node)
            .is_some_and(|rejection| rejection.time - rejection.first_time >= PERSISTENT_REJECTION)
    }

    /// Tells the other members of this worker's groups not to hand it leadership, unless it is healthy.
    pub fn announce_condition(&mut self, context: &mut dyn Context, host: &ReplicaHost, condition: Condition) {
        let now = context.get_time();
        self.rejections.retain(|_, rejection| now - rejection.time < REJECTION_LIFETIME);
        if condition != Condition::Healthy && (condition > self.condition || now >= self.next_rejection_time) {
            self.next_rejection_time = now + REJECTION_INTERVAL;
            let is_stopping = condition == Condition::Stopping;
            send_to_voters(context, host, &StoreMessage::LeadershipRejection { is_stopping });
        }
        if (condition == Condition::DiskFull) != (self.condition == Condition::DiskFull) {
            tracing::warn!(is_disk_full = host.is_disk_full(), "disk space changed");
        }
        if std::mem::replace(&mut self.condition, condition) != condition {
            self.condition_time = now;
        }
    }

    /// Returns whether a peer that keeps running should not be handed leadership yet.
    pub fn has_unfit_peer(&self, now: Instant) -> bool {
        self.rejections.values().any(|rejection| !rejection.is_stopping && now - rejection.time < REJECTION_LIFETIME)
    }

    pub fn has_pending_transfer(&self) -> bool {
        !self.drains.is_empty() || self.warm_ups.has_running_pass()
    }

    /// Starts to drain a led shard if another replica should lead it. `target` is from the region's map.
    pub fn review_shard(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        leaders: &mut Leaders,
        coordinator: &RebuildCoordinator,
        shard: ShardId,
        target: &[NodeId],
    ) {
        let now = context.get_time();
        let status = host.replication.get_status(shard);
        let Some(plan) = status.as_ref().and_then(|status| self.create_plan(host, coordinator, shard, status, target))
        else {
            let mut followers = status.iter().flat_map(|status| &status.followers);
            self.suspend_transfer(shard, followers.find(|follower| target.first() == Some(&follower.node)), now);
            if self.drains.extract_if(.., |drain| drain.shard == shard).count() > 0 {
                leaders.call_service(context, host, shard, |service, context| service.set_draining(context, false));
            }
            return;
        };
        let may_balance = self.drains.len() <= host.replicas.len() / REPLICAS_PER_BALANCING_DRAIN;
        let backoff =
            self.backoffs.entry(shard).or_insert(Backoff { start_time: now, attempt_count: 0, plan_time: now });
        backoff.plan_time = now;
        if let Some(drain) = self.drains.iter_mut().find(|drain| drain.shard == shard) {
            drain.successors = plan.successors;
            return;
        }
        if let Some(duration) = self.warm_ups.warm_successor(context, host, shard, plan.successors[0]) {
            // A change of the successor must not prolong a stop.
            let duration = if self.condition == Condition::Stopping { now - self.condition_time } else { duration };
            if duration >= WARM_UP_TIMEOUT {
                self.warm_ups.end_pass(shard);
            } else if plan.awaits_warm_up {
                return;
            }
        }
        let attempt = if plan.is_required {
            REQUIRED_ATTEMPT
        } else {
            BALANCING_ATTEMPTS[backoff.attempt_count % BALANCING_ATTEMPTS.len()]
        };
        let is_due = now - backoff.start_time >= Duration::from_millis(attempt.delay_ms);
        let is_urgent =
            self.condition == Condition::Stopping || (host.is_corrupt(shard) && coordinator.is_corruption_recent(now));
        if is_urgent || (is_due && (plan.is_required || may_balance)) {
            *backoff = Backoff { start_time: now, attempt_count: backoff.attempt_count + 1, plan_time: now };
            let deadline = now + Duration::from_millis(attempt.drain_timeout_ms);
            tracing::info!(%shard, timeout_ms = attempt.drain_timeout_ms, "draining for a leader transfer");
            self.drains.push(Drain { shard, successors: plan.successors, deadline, aborts: attempt.aborts });
            leaders.call_service(context, host, shard, |service, context| service.set_draining(context, true));
        }
    }

    /// Transfers the leadership of drained shards, and ends the drains that have timed out.
    pub fn advance_drains(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        leaders: &mut Leaders,
        now: Instant,
    ) {
        self.drains.retain(|&Drain { shard, ref successors, deadline, aborts }| {
            let can_transfer = match aborts {
                AbortPolicy::Nothing => leaders.is_drained(shard) && !leaders.has_snapshots(shard),
                AbortPolicy::OldTransactions => leaders.has_only_old_transactions(shard),
                AbortPolicy::Everything => leaders.is_drained(shard) || now >= deadline,
            };
            if can_transfer {
                leaders.propose_open_batches(host);
                if successors.iter().any(|node| host.replication.transfer_leadership(shard, *node).is_ok()) {
                    return false;
                }
            }
            if now >= deadline {
                leaders.call_service(context, host, shard, |service, context| service.set_draining(context, false));
            }
            now < deadline
        });
    }

    /// Returns `None` if no shard is draining.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.drains.iter().map(|drain| drain.deadline).min()
    }

    pub fn handle_leadership_ended(&mut self, shard: ShardId) {
        self.drains.retain(|drain| drain.shard != shard);
        self.backoffs.remove(&shard);
        self.warm_ups.cancel_pass(shard);
    }

    /// Discards the progress of a transfer that has no successor now, unless `successor` only lags for a moment, and so
    /// keeps its working sets.
    fn suspend_transfer(&mut self, shard: ShardId, successor: Option<&FollowerStatus>, now: Instant) {
        let is_running = |follower: &FollowerStatus| {
            follower.state == Some(ReplicaState::Recovered) && !self.is_peer_stopping(follower.node)
        };
        let may_continue = self.condition != Condition::Stopping
            && self.backoffs.get(&shard).is_some_and(|backoff| now - backoff.plan_time < MAX_SUCCESSOR_LAG)
            && successor.is_some_and(is_running);
        if !may_continue {
            self.warm_ups.cancel_pass(shard);
            self.backoffs.remove(&shard);
        }
    }

    fn create_plan(
        &self,
        host: &ReplicaHost,
        coordinator: &RebuildCoordinator,
        shard: ShardId,
        status: &GroupStatus,
        target: &[NodeId],
    ) -> Option<Plan> {
        let is_stopping = self.condition == Condition::Stopping;
        let mut successors: NodeList = (status.followers.iter())
            .filter(|follower| follower.is_caught_up && status.membership.voters.contains(&follower.node))
            .map(|follower| follower.node)
            .filter(|node| self.rejections.get(node).is_none_or(|rejection| is_stopping && !rejection.is_stopping))
            .filter(|node| !coordinator.is_replica_corrupt(shard, *node))
            .collect();
        if successors.iter().any(|node| !self.rejections.contains_key(node)) {
            successors.retain(|node| !self.rejections.contains_key(node));
        }
        successors.sort_by_key(|node| target.iter().position(|other| other == node).unwrap_or(usize::MAX));
        let is_unusable = self.condition >= Condition::PartlyUnreachable || host.is_corrupt(shard);
        let is_replaced = !target.contains(&host.address.node) && is_target_voting(&status.membership, target);
        if !is_unusable {
            successors.retain(|node| if is_replaced { target.contains(node) } else { target.first() == Some(node) });
        } else if target.is_empty() && !successors.is_empty() {
            // Without placement's order, this spreads the worker's shards over their followers.
            let offset = host.replicas.range(..shard).count() % successors.len();
            successors.rotate_left(offset);
        }
        let awaits_warm_up = is_stopping || !is_unusable;
        (!successors.is_empty()).then_some(Plan { successors, is_required: is_unusable || is_replaced, awaits_warm_up })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continue_the_attempts_of_a_transfer_after_a_short_lag() {
        let (shard, start_time) = (ShardId { index: 2, ..ShardId::CATALOG }, Instant::default());
        let recovered = Some(ReplicaState::Recovered);
        for (state, lag_s, is_kept) in
            [(recovered, 1, true), (recovered, 10, false), (Some(ReplicaState::Recovering), 1, false), (None, 1, false)]
        {
            let mut handover = Handover::default();
            handover.backoffs.insert(shard, Backoff { start_time, attempt_count: 3, plan_time: start_time });
            let successor = FollowerStatus {
                node: NodeId(1),
                state,
                match_index: 0,
                disk: Default::default(),
                is_caught_up: false,
            };
            handover.suspend_transfer(shard, Some(&successor), start_time + Duration::from_secs(lag_s));
            assert_eq!(handover.backoffs.contains_key(&shard), is_kept, "state={state:?} lag_s={lag_s}");
        }
    }
}
