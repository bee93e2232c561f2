//! What a worker reports about itself: to placement, to the readiness endpoint and as metrics.

use crate::host::Host;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_placement::describe_leaderless_shard;
use hearthdb_protocol::placement::{RegionStatus, ReplicaReport, ReplicaState, ShardReport, ShardStatus};
use hearthdb_protocol::replication::{ReplicaState as LogState, VoterStatus};
use hearthdb_replication::{GroupStatus, WaitReason};
use metrics::{Gauge, gauge};
use std::collections::BTreeMap;

/// A replica that is further behind is reported as lagging, and its node as not ready. It is twice the bytes that a
/// leader may have in flight, so a burst of writes alone does not reach it.
const MAX_HEALTHY_LAG_BYTES: u64 = 16 << 20;

pub(crate) fn create_shard_report(host: &Host, shard: ShardId, requests_per_second: u64) -> Option<ShardReport> {
    let status = host.replication.get_status(shard).filter(|_| host.is_leader(shard))?;
    let is_stable = status.is_membership_committed && status.membership.learners.is_empty();
    Some(ShardReport {
        shard,
        term: status.term,
        membership_position: is_stable.then_some(status.membership.position),
        size_bytes: host.engine.get_shard_size_bytes(shard),
        requests_per_second,
        replicas: status.membership.iterate_nodes().map(|node| create_replica_report(&status, node)).collect(),
    })
}

fn create_replica_report(status: &GroupStatus, node: NodeId) -> ReplicaReport {
    let follower = status.followers.iter().find(|follower| follower.node == node);
    let lag_bytes = follower.map_or(0, |follower| follower.lag_bytes);
    let voter_status = status.membership.get_voter_status(node);
    let (is_active, is_suspended) = (voter_status == VoterStatus::Active, voter_status == VoterStatus::Suspended);
    let state = match follower.map_or(Some(status.state), |follower| follower.state) {
        _ if status.membership.learners.contains(&node) => ReplicaState::Learner,
        Some(LogState::Recovered) if is_active && lag_bytes <= MAX_HEALTHY_LAG_BYTES => ReplicaState::Healthy,
        Some(LogState::Recovered) if is_active => ReplicaState::Lagging,
        Some(_) => ReplicaState::Recovering,
        None => ReplicaState::Down,
    };
    let lag_entries = follower.map_or(0, |follower| status.commit_index.saturating_sub(follower.match_index));
    ReplicaReport { node, state, lag_entries, lag_bytes, is_suspended }
}

pub(crate) fn has_recovering_follower(host: &Host) -> bool {
    let statuses = host.replicas.keys().filter_map(|shard| host.replication.get_status(*shard));
    statuses.flat_map(|status| status.followers).any(|follower| follower.state == Some(LogState::Recovering))
}

pub(crate) fn is_catching_up(host: &Host) -> bool {
    let mut answers = host.replicas.keys().filter_map(|shard| host.replication.get_probe_answer(*shard));
    answers.any(|answer| !answer.is_recovered && answer.leader.is_some())
}

/// Describes the shards of this worker that have no leader, for use while the placement shard is one of them.
pub(crate) fn describe_waiting_shards(host: &Host) -> RegionStatus {
    let shards: Vec<_> = (host.replicas.keys())
        .filter_map(|&shard| {
            let status = host.replication.get_status(shard)?;
            let reason = status.wait_reason?;
            let is_reachable =
                |node| !matches!(&reason, WaitReason::Quorum { unreachable, .. } if unreachable.contains(node));
            let voters = status.membership.voters.iter().map(|node| (host.get_node_name(*node), is_reachable(node)));
            let waiting_for = Some(reason.format_message(|node| host.get_node_name(node)));
            Some(ShardStatus { waiting_for, ..describe_leaderless_shard(shard, voters) })
        })
        .collect();
    let replica_count = shards.first().map_or(0, |shard| shard.replicas.len() as u32);
    RegionStatus { replica_count, shards, ..RegionStatus::default() }
}

/// Returns why this worker's replica of `shard` does not count towards a majority, lags, or has no leader.
pub(crate) fn explain_unready_replica(host: &Host, shard: ShardId) -> Option<String> {
    let is_counted = |status: &GroupStatus| {
        status.state == LogState::Recovered
            && status.leader.is_some()
            && status.membership.get_voter_status(host.address.node) == VoterStatus::Active
    };
    let reason = match host.replication.get_status(shard) {
        _ if host.is_damaged(shard) => {
            "the replica is damaged and waits until an intact leader and a majority can rebuild it".to_owned()
        }
        Some(status) if is_counted(&status) && status.lag_bytes <= MAX_HEALTHY_LAG_BYTES => return None,
        Some(GroupStatus { wait_reason: None, lag_bytes, .. }) => {
            format!("the replica is catching up: lag_bytes={lag_bytes}")
        }
        status => {
            let reason = status.and_then(|status| status.wait_reason).unwrap_or(WaitReason::Snapshot);
            reason.format_message(|node| host.get_node_name(node))
        }
    };
    Some(format!("shard {shard}: {reason}"))
}

pub(crate) struct WorkerGauges {
    replicas: Gauge,
    leaders: Gauge,
    leaderless_replicas: Gauge,
    retained_bytes: Gauge,
    disk_full: Gauge,
    /// Includes former followers, whose gauge must return to 0.
    follower_lags: BTreeMap<NodeId, Gauge>,
}

impl WorkerGauges {
    pub fn new(worker: u8) -> Self {
        let labels = [("worker", worker.to_string())];
        Self {
            replicas: gauge!("hearthdb_store_replicas", &labels),
            leaders: gauge!("hearthdb_store_leaders", &labels),
            leaderless_replicas: gauge!("hearthdb_store_leaderless_replicas", &labels),
            retained_bytes: gauge!("hearthdb_log_retained_memory_bytes", &labels),
            follower_lags: BTreeMap::new(),
            disk_full: gauge!("hearthdb_store_disk_full", &labels),
        }
    }

    pub fn update_values(&mut self, host: &Host) {
        let leaders = host.replicas.keys().map(|shard| host.replication.get_leader(*shard));
        self.replicas.set(host.replicas.len() as f64);
        self.leaders.set(leaders.clone().filter(|leader| *leader == Some(host.address.node)).count() as f64);
        self.leaderless_replicas.set(leaders.filter(Option::is_none).count() as f64);
        self.disk_full.set(u8::from(host.is_disk_full()));
        self.retained_bytes.set(host.replication.count_retained_bytes() as f64);

        let mut lag_sums: BTreeMap<_, _> = self.follower_lags.keys().map(|node| (*node, 0)).collect();
        let led_shards = host.replicas.keys().filter(|shard| host.is_leader(**shard));
        for follower in
            led_shards.filter_map(|shard| host.replication.get_status(*shard)).flat_map(|status| status.followers)
        {
            *lag_sums.entry(follower.node).or_default() += follower.lag_bytes;
        }
        for (node, lag_bytes) in lag_sums {
            let create_gauge = || {
                let labels = [("worker", host.address.worker.to_string()), ("follower", host.get_node_name(node))];
                gauge!("hearthdb_store_follower_lag_bytes", &labels)
            };
            self.follower_lags.entry(node).or_insert_with(create_gauge).set(lag_bytes as f64);
        }
    }
}
