//! What a worker reports about itself: to placement, to the readiness endpoint and as metrics.

use crate::handover::Handover;
use crate::host::ReplicaHost;
use crate::recovery::rebuild::RebuildCoordinator;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_placement::describe_leaderless_shard;
use hearthdb_protocol::placement::{
    RegionStatus, ReplicaReport, ReplicaState, ReplicaStatus, ShardReport, ShardStatus,
};
use hearthdb_protocol::replication::{DiskLatency, DiskSpace, ReplicaState as LogState, VoterStatus};
use hearthdb_protocol::worker::Context;
use hearthdb_replication::{GroupStatus, WaitReason};
use metrics::{Gauge, gauge};

/// Why a worker is not ready, if it serves reads and drops and has no other problem.
pub const FULL_DISK_REASON: &str = "the disk is full, or has less than storage.min_free_disk_bytes free";

pub(crate) fn create_shard_report(
    host: &ReplicaHost,
    rebuilds: &RebuildCoordinator,
    shard: ShardId,
    requests_per_second: u64,
) -> Option<ShardReport> {
    let status = host.replication.get_status(shard).filter(|_| host.is_leader(shard))?;
    let is_stable = status.is_membership_committed && status.membership.learners.is_empty();
    let own_disk = host.replication.get_disk_health();
    let is_blocked = |node| match status.followers.iter().find(|follower| follower.node == node) {
        Some(follower) => {
            !follower.is_caught_up
                || follower.disk.space == DiskSpace::Exhausted
                || rebuilds.is_replica_corrupt(shard, node)
                || find_silent_follower(host, &status, node).is_some()
        }
        None => own_disk.space == DiskSpace::Exhausted || host.replication.is_log_stalled() || host.is_corrupt(shard),
    };
    Some(ShardReport {
        shard,
        term: status.term,
        membership_position: is_stable.then_some(status.membership.position),
        size_bytes: host.engine.get_shard_size_bytes(shard),
        live_bytes: host.engine.get_shard_live_bytes(shard),
        requests_per_second,
        replicas: status
            .membership
            .iterate_nodes()
            .map(|node| create_replica_report(&status, node, is_blocked(node)))
            .collect(),
    })
}

/// Returns a voter that the leader reaches, but whose messages do not reach `node`. The two could not replace the leader.
fn find_silent_follower(host: &ReplicaHost, status: &GroupStatus, node: NodeId) -> Option<NodeId> {
    // A follower without a copy sends no link reports, and could not vote.
    let recovered_followers = status.followers.iter().filter(|follower| follower.state == Some(LogState::Recovered));
    recovered_followers
        .map(|follower| follower.node)
        .find(|voter| status.membership.voters.contains(voter) && host.member_links.is_link_broken(*voter, node))
}

fn create_replica_report(status: &GroupStatus, node: NodeId, is_blocked: bool) -> ReplicaReport {
    let follower = status.followers.iter().find(|follower| follower.node == node);
    let voter_status = status.membership.get_voter_status(node);
    let state = match follower.map_or(Some(status.state), |follower| follower.state) {
        _ if status.membership.learners.contains(&node) => ReplicaState::Learner,
        Some(LogState::Recovered) if voter_status == VoterStatus::Active => match is_blocked {
            false => ReplicaState::Healthy,
            true if is_version_5_active() => ReplicaState::Blocked,
            true => ReplicaState::Recovering,
        },
        Some(_) => ReplicaState::Recovering,
        None => ReplicaState::Down,
    };
    let lag_entries = follower.map_or(0, |follower| status.commit_index.saturating_sub(follower.match_index));
    ReplicaReport { node, state, lag_entries, is_suspended: voter_status == VoterStatus::Suspended }
}

/// Returns `None` unless this worker leads the catalog. Lists the catalog nodes, of which one that is no member counts
/// as down, and then the replaced nodes that are still members.
pub(crate) fn describe_catalog_group(
    context: &dyn Context,
    host: &ReplicaHost,
    rebuilds: &RebuildCoordinator,
    handover: &Handover,
) -> Option<RegionStatus> {
    let report = create_shard_report(host, rebuilds, ShardId::CATALOG, 0)?;
    let mut nodes =
        Vec::from_iter(host.router.get_topology().catalog_nodes.iter().map(|node| (node.get_id(), node.name.clone())));
    let (replica_count, leader) = (nodes.len() as u32, Some(host.settings.node.name.clone()));
    for &ReplicaReport { node, .. } in &report.replicas {
        if nodes.iter().all(|(id, _)| *id != node) {
            let mut names = context.list_node_reports().into_iter().map(|report| report.name);
            let name = names.find(|name| NodeId::from_name(name) == node);
            nodes.push((node, name.unwrap_or_else(|| host.get_node_name(node))));
        }
    }
    let has_former_member = nodes.len() > replica_count as usize;
    let status = host.replication.get_status(ShardId::CATALOG)?;
    let explain_wait = |(id, name): &(NodeId, String)| {
        let (disk, is_unfit) = match status.followers.iter().find(|follower| follower.node == *id) {
            Some(follower) => (follower.state.map(|_| follower.disk)?, handover.is_persistently_unfit(*id)),
            None if *id == host.address.node => (host.replication.get_disk_health(), context.is_unreachable()),
            None => return None,
        };
        let action = match (disk.space, disk.latency) {
            (DiskSpace::Reserve | DiskSpace::Exhausted, _) => "have free disk space",
            (_, DiskLatency::Stalled) => "complete a log write",
            _ if is_unfit => "be able to lead (see its /ready)",
            _ => {
                let silent_follower = find_silent_follower(host, &status, *id)?;
                &format!("receive messages from {}", host.get_node_name(silent_follower))
            }
        };
        Some(format!("{name} to {action}"))
    };
    // `check-stop` does not count the nodes that this names.
    let mut wait_reasons = Vec::from_iter(nodes.iter().filter_map(explain_wait));
    wait_reasons.extend(has_former_member.then(|| "a former catalog node to leave the group".to_owned()));
    let waiting_for = (!wait_reasons.is_empty()).then(|| wait_reasons.join(", "));
    let replicas = Vec::from_iter(nodes.into_iter().map(|(id, node)| {
        let replica = report.replicas.iter().find(|replica| replica.node == id);
        let (state, lag_entries) = (replica.filter(|_| !handover.is_peer_stopping(id)))
            .map_or((ReplicaState::Down, 0), |replica| (replica.state, replica.lag_entries));
        ReplicaStatus { node, state, lag_entries, is_suspended: replica.is_some_and(|replica| replica.is_suspended) }
    }));
    let ShardReport { shard: id, size_bytes, live_bytes, requests_per_second, .. } = report;
    let shard = ShardStatus { id, leader, replicas, size_bytes, live_bytes, requests_per_second, waiting_for };
    Some(RegionStatus {
        replica_count,
        is_replica_count_fixed: None,
        is_rebalancing: false,
        stores: Vec::new(),
        shards: vec![shard],
    })
}

/// Returns whether a reachable follower is about to count toward a majority: it is recovering, or awaits its resumption.
pub(crate) fn has_recovering_follower(host: &ReplicaHost) -> bool {
    let mut statuses = host.replicas.keys().filter_map(|shard| host.replication.get_status(*shard));
    statuses.any(|GroupStatus { followers, membership, .. }| {
        followers.iter().any(|follower| match follower.state {
            Some(LogState::Recovering) => true,
            Some(LogState::Recovered) => membership.get_voter_status(follower.node) != VoterStatus::Active,
            Some(LogState::Empty) | None => false,
        })
    })
}

pub(crate) fn is_catching_up(host: &ReplicaHost) -> bool {
    let mut results = host.replicas.keys().filter_map(|shard| host.replication.get_probe_result(*shard));
    results.any(|probe_result| !probe_result.is_recovered && probe_result.leader.is_some())
}

/// Describes the shards of this worker that have no leader, for use while the placement shard is one of them.
pub(crate) fn describe_waiting_shards(host: &ReplicaHost) -> RegionStatus {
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
    RegionStatus { replica_count, is_replica_count_fixed: None, is_rebalancing: false, stores: Vec::new(), shards }
}

/// Returns why this worker's replica of `shard` does not count towards a majority, or has no leader.
pub(crate) fn explain_unready_replica(host: &ReplicaHost, shard: ShardId) -> Option<String> {
    let status = host.replication.get_status(shard);
    let is_counted = |status: &GroupStatus| {
        status.state == LogState::Recovered
            && status.leader.is_some()
            && status.membership.get_voter_status(host.address.node) == VoterStatus::Active
    };
    let reason = if host.is_corrupt(shard) {
        "the replica is damaged and waits until an intact leader and a majority can rebuild it".to_owned()
    } else if status.as_ref().is_some_and(is_counted) {
        return None;
    } else {
        let reason = status.map_or(Some(WaitReason::Snapshot), |status| status.wait_reason);
        let message = reason.map(|reason| reason.format_message(|node| host.get_node_name(node)));
        message.unwrap_or_else(|| "the replica is catching up".to_owned())
    };
    Some(format!("shard {shard}: {reason}"))
}

pub(crate) struct WorkerGauges {
    replicas: Gauge,
    leaders: Gauge,
    leaderless_replicas: Gauge,
    disk_full: Gauge,
}

impl WorkerGauges {
    pub fn new(worker: u8) -> Self {
        let labels = [("worker", worker.to_string())];
        Self {
            replicas: gauge!("hearthdb_store_replicas", &labels),
            leaders: gauge!("hearthdb_store_leaders", &labels),
            leaderless_replicas: gauge!("hearthdb_store_leaderless_replicas", &labels),
            disk_full: gauge!("hearthdb_store_disk_full", &labels),
        }
    }

    pub fn update_values(&self, host: &ReplicaHost) {
        let leaders = host.replicas.keys().map(|shard| host.replication.get_leader(*shard));
        self.replicas.set(host.replicas.len() as f64);
        self.leaders.set(leaders.clone().filter(|leader| *leader == Some(host.address.node)).count() as f64);
        self.leaderless_replicas.set(leaders.filter(Option::is_none).count() as f64);
        self.disk_full.set(u8::from(host.is_disk_full()));
    }
}
