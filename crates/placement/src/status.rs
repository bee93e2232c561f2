//! Describes a region to operators.

use crate::liveness::{LeaderReport, Liveness};
use crate::state::RegionState;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::placement::{
    DiskProblem, RegionStatus, ReplicaState, ReplicaStatus, ShardStatus, StoreState, StoreStatus,
};
use hearthdb_protocol::region_map::{ShardRecord, StoreRecord};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Default)]
struct StoreCounts {
    replica_count: u32,
    leader_count: u32,
}

pub(crate) fn describe_region(state: &RegionState, liveness: &Liveness, is_rebalancing: bool) -> RegionStatus {
    let mut counts: FxHashMap<NodeId, StoreCounts> = FxHashMap::default();
    for (shard, entry) in state.iterate_shards() {
        let mut nodes = entry.record.list_nodes();
        if let Some(known) = liveness.get_leader_report(shard) {
            counts.entry(known.leader).or_default().leader_count += 1;
            let members = known.report.replicas.iter().map(|replica| replica.node);
            nodes = ShardRecord { voters: members.collect(), ..entry.record.clone() }.list_nodes();
        }
        nodes.iter().for_each(|node| counts.entry(*node).or_default().replica_count += 1);
    }
    let get_counts = |node| counts.get(node).copied().unwrap_or_default();
    RegionStatus {
        replica_count: state.config.map_or(0, |config| config.replica_count),
        is_replica_count_fixed: state.config.map(|config| config.is_replica_count_fixed),
        is_rebalancing,
        stores: state.stores.iter().map(|(node, store)| describe_store(store, get_counts(node), liveness)).collect(),
        shards: state.iterate_shards().map(|(id, entry)| describe_shard(id, &entry.record, state, liveness)).collect(),
    }
}

fn describe_store(store: &StoreRecord, counts: StoreCounts, liveness: &Liveness) -> StoreStatus {
    let StoreCounts { replica_count, leader_count } = counts;
    let health = liveness.get_live_store(store.node.get_id());
    let state = match health {
        _ if store.is_decommissioned && replica_count == 0 => StoreState::Decommissioned,
        _ if store.is_decommissioned => StoreState::Decommissioning,
        Some(_) => StoreState::Up,
        None if liveness.is_dead(store.node.get_id()) => StoreState::Dead,
        None => StoreState::Down,
    };
    let disk_reason = liveness.get_disk_problem(store.node.get_id()).map(|problem| match problem {
        DiskProblem::Full => "free disk space".to_owned(),
        DiskProblem::Stalled => "its disk to complete a write".to_owned(),
    });
    let waiting_for = match state {
        // `check-stop` reads the disk problem of a store that still votes.
        StoreState::Decommissioning if disk_reason.is_some() => disk_reason,
        StoreState::Dead | StoreState::Decommissioning if replica_count > 0 => {
            Some(format!("other stores to take over {replica_count} replicas"))
        }
        _ => disk_reason,
    };
    let (node, zone) = (store.node.name.clone(), store.node.zone.clone());
    StoreStatus { node, zone, state, replica_count, leader_count, waiting_for }
}

fn describe_shard(id: ShardId, record: &ShardRecord, state: &RegionState, liveness: &Liveness) -> ShardStatus {
    let (size_bytes, live_bytes) = (liveness.get_shard_size_bytes(id), liveness.get_shard_live_bytes(id));
    let Some(known) = liveness.get_leader_report(id) else {
        let nodes = if record.is_bootstrapping() { &record.target } else { &record.voters };
        let replicas = nodes.iter().map(|node| (get_name(state, *node), liveness.get_live_store(*node).is_some()));
        return ShardStatus { size_bytes, live_bytes, ..describe_leaderless_shard(id, replicas) };
    };
    let replicas = known.report.replicas.iter().map(|replica| ReplicaStatus {
        node: get_name(state, replica.node),
        // Placement learns of a store's shutdown before the leaders' reports show it.
        state: if liveness.is_stopping(replica.node) { ReplicaState::Down } else { replica.state },
        lag_entries: replica.lag_entries,
        is_suspended: replica.is_suspended,
    });
    ShardStatus {
        id,
        leader: Some(get_name(state, known.leader)),
        replicas: replicas.collect(),
        size_bytes,
        live_bytes,
        requests_per_second: known.report.requests_per_second,
        waiting_for: explain_wait(record, known, state),
    }
}

/// Describes a shard from the name of each voter and whether its store is reachable.
pub fn describe_leaderless_shard(id: ShardId, voters: impl Iterator<Item = (String, bool)>) -> ShardStatus {
    let get_state = |is_reachable| if is_reachable { ReplicaState::Recovering } else { ReplicaState::Down };
    let replicas: Vec<_> = voters
        .map(|(node, is_reachable)| ReplicaStatus {
            node,
            state: get_state(is_reachable),
            lag_entries: 0,
            is_suspended: false,
        })
        .collect();
    let down_names: Vec<_> =
        replicas.iter().filter(|replica| replica.state == ReplicaState::Down).map(|replica| &*replica.node).collect();
    let waiting_for = Some(format!(
        "an election, which needs all unsuspended replicas or a majority that has recovered since its restart: down=[{}]",
        down_names.join(", ")
    ));
    ShardStatus { id, leader: None, replicas, size_bytes: 0, live_bytes: 0, requests_per_second: 0, waiting_for }
}

fn explain_wait(record: &ShardRecord, known: &LeaderReport, state: &RegionState) -> Option<String> {
    let replicas = &known.report.replicas;
    let unhealthy_target = record.target.iter().find_map(|node| {
        let action = match replicas.iter().find(|replica| replica.node == *node).map(|replica| replica.state) {
            Some(ReplicaState::Healthy) => return None,
            Some(ReplicaState::Recovering) => "catch up",
            Some(ReplicaState::Blocked) => "accept new entries (see its /ready) and hear from the other replicas",
            Some(ReplicaState::Down) => "return or be replaced",
            Some(ReplicaState::Learner) | None => "receive a copy",
        };
        Some((*node, action))
    });
    let surplus_replica = replicas.iter().find(|replica| !record.target.contains(&replica.node));
    let (node, action) = unhealthy_target
        .or(surplus_replica.map(|replica| (replica.node, "give up its replica")))
        .or((known.leader != record.target[0]).then_some((record.target[0], "take over leadership")))?;
    Some(format!("{} to {action}", get_name(state, node)))
}

fn get_name(state: &RegionState, node: NodeId) -> String {
    state.stores.get(&node).map_or_else(|| format!("{:016x}", node.0), |store| store.node.name.clone())
}
