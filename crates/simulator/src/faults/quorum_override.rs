//! Loses the data of a majority of a group, and follows the operator's procedure of `docs/operations/recovery.md`.

use super::{Group, Injector, remove_limits};
use crate::control::{create_root_driver, read_stationary_region};
use crate::driver::RECOVERY_TIMEOUT;
use crate::executor::Simulation;
use crate::history::Loss;
use crate::network::{MILLISECOND, NodeIndex, SECOND};
use crate::node::Node;
use crate::operator::run_init;
use crate::replicas::list_replicas;
use crate::world::World;
use hearthdb_base::ShardId;
use hearthdb_replication::GroupStatus;
use hearthdb_store::InitRequest;
use std::collections::BTreeMap;
use std::rc::Rc;

/// Returns the highest known commit index of each shard that has a replica on one of `nodes`.
fn list_commit_indexes(world: &mut World, nodes: &[NodeIndex]) -> BTreeMap<ShardId, u64> {
    let find_commit_index = |replicas: Vec<(NodeIndex, GroupStatus)>| {
        replicas.iter().filter(|(node, _)| nodes.contains(node)).map(|(_, status)| status.commit_index).max()
    };
    list_replicas(world)
        .into_iter()
        .filter_map(|(shard, replicas)| Some((shard, find_commit_index(replicas)?)))
        .collect()
}

/// Returns whether, in each shard, all voters among `survivors` have synced the log up to `commit_indexes`.
fn have_survivors_synced(world: &mut World, survivors: &[NodeIndex], commit_indexes: &BTreeMap<ShardId, u64>) -> bool {
    let survivor_ids = Vec::from_iter(survivors.iter().map(|node| world.nodes[*node].descriptor.get_id()));
    let replicas = list_replicas(world);
    commit_indexes.iter().all(|(shard, commit_index)| {
        replicas.get(shard).into_iter().flatten().any(|(_, leader)| {
            let mut followers = leader.followers.iter().filter(|follower| survivor_ids.contains(&follower.node));
            !leader.followers.is_empty()
                && leader.applied_index >= *commit_index
                && followers.all(|follower| follower.match_index >= *commit_index)
        })
    })
}

/// After the faults, `survivors` must become ready without the lost nodes, which return only once all tasks have ended.
async fn check_survivors(simulation: Rc<Simulation>, survivors: Vec<NodeIndex>, end_time: u64) {
    simulation.sleep_for(end_time.saturating_sub(simulation.get_time())).await;
    let find_problem = || {
        let world = simulation.get_world();
        let mut nodes = survivors.iter().map(|node| &world.nodes[*node]).filter(|node| node.is_in_use());
        nodes.find_map(Node::explain_unreadiness)
    };
    while let Some(problem) = find_problem() {
        assert!(simulation.get_time() < end_time + RECOVERY_TIMEOUT, "no recovery without the lost nodes: {problem}");
        simulation.sleep_for(200 * MILLISECOND).await;
    }
}

impl Injector {
    /// Returns `false` if other faults left no moment at which the survivors were known to be up to date.
    pub(super) async fn override_quorum(&self, group: &Group) -> bool {
        let simulation = &self.simulation;
        let all_nodes = simulation.get_world().list_group_nodes(group.region);
        // The lost nodes include those that may have bad disks, and leave a replica of each shard.
        let lost_count = simulation.draw_number(group.bad_disk_count as u64 + 1..2 * group.bad_disk_count as u64 + 1);
        let lost_nodes = &group.nodes[..lost_count as usize];
        let survivors = Vec::from_iter(all_nodes.iter().copied().filter(|node| !lost_nodes.contains(node)));

        let (mut driver, mut stationary_databases) = (create_root_driver(simulation), BTreeMap::new());
        for name in &self.moving_databases {
            let time = simulation.get_time();
            stationary_databases
                .extend(read_stationary_region(&mut driver, name).await.map(|region| (name.clone(), (region, time))));
        }
        let Some(start_time) = self.wait_for_survivors(&all_nodes, &survivors).await else { return false };
        let loss = Loss { region: group.region, start_time, end_time: u64::MAX, stationary_databases };
        let loss_index = simulation.history.borrow_mut().add_loss(loss);

        let links = self.block_links(&survivors, lost_nodes, true);
        simulation.sleep_up_to(simulation.choose_value(&[SECOND, 6 * SECOND, 6 * SECOND])).await;
        simulation.get_world().declare_lost_nodes(lost_nodes, &survivors);
        simulation.history.borrow_mut().losses[loss_index].end_time = simulation.get_time();
        self.unblock_links(&links);
        for &survivor in &survivors {
            simulation.sleep_up_to(300 * MILLISECOND).await;
            let mut world = simulation.get_world();
            if world.nodes[survivor].process.is_some() {
                world.kill_process(survivor, false);
                world.start_process(survivor);
            }
        }
        simulation.spawn_task(check_survivors(simulation.clone(), survivors, self.end_time));
        true
    }

    /// Restarts all catalog nodes on copies from one earlier moment, or on empty disks, which need `hearthdb init`.
    pub(super) async fn replace_catalog_disks(&self, group: &Group) {
        let simulation = &self.simulation;
        let is_rollback = simulation.draw_bool(0.5);
        let draw_disk =
            |node: &NodeIndex| if is_rollback { self.get_disk(*node).copy_disk() } else { self.create_empty_disk() };
        let disks = Vec::from_iter(group.nodes.iter().map(draw_disk));
        // Only the directories hold what the catalog has lost, and nothing shows how far they have caught up.
        let loss = Loss { region: None, start_time: 0, end_time: u64::MAX, stationary_databases: BTreeMap::new() };
        let loss_index = simulation.history.borrow_mut().add_loss(loss);
        simulation.sleep_up_to(6 * SECOND).await;
        group.nodes.iter().for_each(|node| simulation.get_world().destroy_node(*node));
        simulation.history.borrow_mut().losses[loss_index].end_time = simulation.get_time();
        simulation.sleep_up_to(SECOND).await;
        // The connections end with the processes, so the old nodes' messages cannot reach the new ones.
        simulation.get_world().network.drop_messages_between(&group.nodes);
        for (node, disk) in group.nodes.iter().zip(disks) {
            remove_limits(&disk);
            simulation.get_world().replace_destroyed_node(*node, disk);
        }
        if !is_rollback {
            let (groups, lost_nodes, lost_regions) = (vec![hearthdb_store::Group::Catalog], Vec::new(), Vec::new());
            run_init(simulation, InitRequest::LostGroups { groups, lost_nodes, lost_regions }).await;
        }
    }

    /// Returns a time such that the survivors hold every commit that was acknowledged before it.
    async fn wait_for_survivors(&self, all_nodes: &[NodeIndex], survivors: &[NodeIndex]) -> Option<u64> {
        let simulation = &self.simulation;
        while simulation.get_time() + 8 * SECOND < self.end_time {
            let (time, commit_indexes) =
                (simulation.get_time(), list_commit_indexes(&mut simulation.get_world(), all_nodes));
            // Otherwise no running replica may know the latest commit index.
            let is_group_ready = simulation.get_world().is_group_ready(all_nodes);
            simulation.sleep_for(300 * MILLISECOND).await;
            if is_group_ready && have_survivors_synced(&mut simulation.get_world(), survivors, &commit_indexes) {
                return Some(time);
            }
        }
        None
    }
}
