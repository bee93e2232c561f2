//! Samples the replicas during a run, to record failovers and to find the nodes whose erasure deadline runs.

use crate::erasure::check_due_markers;
use crate::executor::Simulation;
use crate::layout::REGION_NAMES;
use crate::network::{MILLISECOND, NodeIndex};
use crate::node::Node;
use crate::replicas::list_replicas;
use hearthdb_base::ShardId;
use hearthdb_replication::GroupStatus;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

const SAMPLE_INTERVAL: u64 = 100 * MILLISECOND;
/// A replica that has not applied what was committed this many samples ago lags.
const MAX_LAG_SAMPLE_COUNT: usize = 5;
/// So does one whose log has had an uncommitted entry for this many samples. It must keep that, perhaps with a move's part.
const MAX_UNCOMMITTED_SAMPLE_COUNT: usize = 20;

/// Since when a node has run one process on a working disk, with replicas that have leaders and do not lag.
#[derive(Clone, Copy, Default)]
struct Health {
    start_count: u64,
    start_time: u64,
    /// The markers whose deadlines started up to this time have been searched for.
    checked_time: u64,
}

fn is_running_normally(node: &Node, now: u64) -> bool {
    let machine = &node.machine;
    node.explain_unreadiness().is_none()
        && node.process.as_ref().is_some_and(|process| process.held_events.is_none())
        && machine.slowdown == 1
        && machine.last_slow_job_time.get() < now
        && machine.disk_fault_count == 0
}

/// Never returns. `erasure_deadline` is in microseconds, and `None` unless the run checks erasure.
pub async fn monitor_replicas(simulation: Rc<Simulation>, erasure_deadline: Option<u64>) {
    let mut terms = BTreeMap::<ShardId, u64>::new();
    let mut commit_indexes = BTreeMap::<ShardId, Vec<u64>>::new();
    let mut last_indexes = BTreeMap::<(ShardId, NodeIndex), Vec<u64>>::new();
    let mut healths = BTreeMap::<NodeIndex, Health>::new();
    loop {
        simulation.sleep_for(SAMPLE_INTERVAL).await;
        let (now, shards) = (simulation.get_time(), list_replicas(&mut simulation.get_world()));
        let mut lagging_nodes = BTreeSet::new();
        for (shard, replicas) in &shards {
            let find_max = |get_value: fn(&GroupStatus) -> u64| {
                replicas.iter().map(|(_, status)| get_value(status)).max().expect("a listed shard has a replica")
            };
            let term = find_max(|status| status.term);
            if terms.insert(*shard, term).is_some_and(|previous| previous != term) && shard.is_data() {
                let region = REGION_NAMES.get(usize::from(shard.region.0) - 1);
                simulation.history.borrow_mut().failovers.extend(region.map(|region| (now, *region)));
            }
            let indexes = commit_indexes.entry(*shard).or_default();
            indexes.push(find_max(|status| status.commit_index));
            let min_index = indexes[indexes.len().saturating_sub(MAX_LAG_SAMPLE_COUNT + 1)];
            let is_lagging = |status: &GroupStatus| status.leader.is_none() || status.applied_index < min_index;
            lagging_nodes.extend(replicas.iter().filter(|(_, status)| is_lagging(status)).map(|(node, _)| *node));
            for (node, status) in replicas {
                let indexes = last_indexes.entry((*shard, *node)).or_default();
                indexes.push(status.last_index);
                let earlier_index = indexes.iter().rev().nth(MAX_UNCOMMITTED_SAMPLE_COUNT).copied().unwrap_or(0);
                if status.commit_index < earlier_index.min(status.last_index) {
                    lagging_nodes.insert(*node);
                }
            }
        }
        let Some(deadline) = erasure_deadline else { continue };
        let nodes = simulation.get_world().find_nodes(|_| true);
        for index in nodes {
            let health = healths.entry(index).or_insert(Health { start_time: now, ..Health::default() });
            let (start_count, is_running) = {
                let node = &simulation.get_world().nodes[index];
                (node.machine.start_count, is_running_normally(node, now))
            };
            let has_outage = simulation.history.borrow().archive.has_outage;
            if !is_running || start_count != health.start_count || lagging_nodes.contains(&index) || has_outage {
                (health.start_count, health.start_time) = (start_count, now);
            } else if health.start_time + deadline <= now {
                check_due_markers(&simulation, index, health.checked_time + 1..=now - deadline);
                health.checked_time = now - deadline;
            }
        }
    }
}
