//! Restarts while another voter is dead, and bad disks that meet a suspended voter.

use crate::cluster::{A, B, C, Cluster, D, SHARD, create_small_config};
use crate::node::Disk;
use hearthdb_base::NodeId;
use hearthdb_protocol::replication::VoterStatus;
use hearthdb_replication::MembershipChange;
use std::time::Duration;

/// Returns the virtual time until the leader has committed `status` for `node`.
#[track_caller]
fn wait_for_status(cluster: &mut Cluster, node: NodeId, status: VoterStatus) -> Duration {
    cluster.wait_until(|cluster| {
        let group = cluster.find_leader(SHARD).and_then(|leader| cluster.get_status(leader, SHARD));
        group.is_some_and(|group| group.is_membership_committed && group.membership.get_voter_status(node) == status)
    })
}

/// Returns the virtual time until all of `nodes` are recovered and the group has a leader.
#[track_caller]
fn wait_for_recovery(cluster: &mut Cluster, nodes: &[NodeId]) -> Duration {
    cluster.wait_until(|cluster| {
        let get_result = |node| cluster.get_process(node)?.replication.get_probe_result(SHARD);
        let is_recovered = |&node: &NodeId| get_result(node).is_some_and(|probe_result| probe_result.is_recovered);
        nodes.iter().all(is_recovered) && cluster.find_leader(SHARD).is_some()
    })
}

fn create_group_with_suspended_voter(seed: u64) -> Cluster {
    let mut cluster = Cluster::with_group(seed);
    cluster.isolate_node(C);
    wait_for_status(&mut cluster, C, VoterStatus::Suspended);
    cluster.commit_entries(SHARD, 3);
    cluster
}

#[test]
fn restart_either_voter_while_the_third_is_dead() {
    for (seed, (dead_node, live_nodes)) in (1..).zip([(C, [A, B]), (A, [B, C])]) {
        let mut cluster = Cluster::with_group(seed);
        cluster.kill_node(dead_node);
        assert!(wait_for_status(&mut cluster, dead_node, VoterStatus::Suspended) < Duration::from_secs(2));
        for (node, downtime_ms) in [0, 3000].into_iter().flat_map(|time| live_nodes.map(|node| (node, time))) {
            cluster.kill_node(node);
            cluster.advance_time(downtime_ms);
            cluster.start_node(node);
            assert!(wait_for_recovery(&mut cluster, &live_nodes) < Duration::from_secs(1));
            cluster.commit_entries(SHARD, 3);
        }
        cluster.start_node(dead_node);
        assert!(wait_for_status(&mut cluster, dead_node, VoterStatus::Active) < Duration::from_millis(400));
        cluster.kill_node(live_nodes[0]);
        cluster.advance_time(1000);
        cluster.commit_entries(SHARD, 1);
    }
}

#[test]
fn let_a_voter_replace_another_after_a_short_partition() {
    let mut cluster = Cluster::with_group(3);
    cluster.isolate_node(C);
    cluster.advance_time(5000);
    cluster.blocked_links.clear();
    cluster.crash_node(A);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
}

#[test]
fn resume_an_unresponsive_voter_before_it_has_caught_up() {
    let mut cluster = create_group_with_suspended_voter(10);
    for _ in 0..400 {
        cluster.propose_entry(A, SHARD, 4 << 10).expect("A leads");
        cluster.advance_time(5);
    }
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_export_failing = true);
    cluster.blocked_links.clear();
    assert!(wait_for_status(&mut cluster, C, VoterStatus::Active) < Duration::from_millis(200));
    let get_last_index = |cluster: &Cluster, node| cluster.get_status(node, SHARD).unwrap().last_index;
    assert!(get_last_index(&cluster, C) + 400 <= get_last_index(&cluster, B));

    cluster.kill_node(A);
    cluster.get_node(B).is_export_failing = false;
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(B));
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn restart_a_voter_while_another_is_being_rebuilt() {
    let mut cluster = Cluster::with_group(4);
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_export_failing = true);
    cluster.replace_disk(C, Disk::new(0));
    wait_for_status(&mut cluster, C, VoterStatus::Suspended);
    cluster.restart_node(B);
    wait_for_recovery(&mut cluster, &[A, B]);
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn wait_for_the_paused_leader_when_a_bad_disk_meets_the_suspended_voter() {
    for disk_age in ["empty", "before the suspension", "after the suspension"] {
        let mut cluster = Cluster::with_group(5);
        let mut bad_disk = if disk_age == "empty" { Disk::new(0) } else { cluster.get_node(B).disk.copy_disk() };
        cluster.isolate_node(C);
        wait_for_status(&mut cluster, C, VoterStatus::Suspended);
        if disk_age == "after the suspension" {
            bad_disk = cluster.get_node(B).disk.copy_disk();
        }
        cluster.commit_entries(SHARD, 5);
        cluster.get_node(A).is_paused = true;
        cluster.replace_disk(B, bad_disk);
        cluster.blocked_links.clear();
        cluster.assert_stopped();

        cluster.get_node(A).is_paused = false;
        cluster.wait_for_convergence(SHARD);
        wait_for_status(&mut cluster, C, VoterStatus::Active);
    }
}

#[test]
fn wait_for_the_resumed_voter_when_a_disk_returns_to_the_suspension() {
    let mut cluster = create_group_with_suspended_voter(6);
    let old_disk = cluster.get_node(A).disk.copy_disk();
    cluster.blocked_links.clear();
    wait_for_status(&mut cluster, C, VoterStatus::Active);
    cluster.isolate_node(B);
    cluster.commit_entries(SHARD, 5);
    cluster.get_node(C).is_paused = true;
    cluster.replace_disk(A, old_disk);
    cluster.blocked_links.clear();
    cluster.assert_stopped();

    cluster.get_node(C).is_paused = false;
    cluster.wait_for_convergence(SHARD);
}

#[test]
fn wait_for_the_suspended_voter_when_both_others_restart_at_once() {
    let mut cluster = create_group_with_suspended_voter(7);
    [A, B].into_iter().for_each(|node| cluster.restart_node(node));
    cluster.assert_stopped();
    cluster.blocked_links.clear();
    cluster.wait_for_convergence(SHARD);
}

#[test]
fn replace_a_suspended_voter() {
    let mut cluster = create_group_with_suspended_voter(8);
    cluster.change_membership(MembershipChange::AddLearner(D));
    cluster.change_membership(MembershipChange::PromoteLearner(D));
    cluster.change_membership(MembershipChange::RemoveNode(C));
    let membership = cluster.get_status(A, SHARD).unwrap().membership;
    assert_eq!((&*membership.voters, &*membership.inactive_voters), (&[A, B, D][..], &[][..]));
}

#[test]
fn restart_one_of_five_voters_while_two_are_dead() {
    let mut cluster = Cluster::new(9, 5, create_small_config());
    let nodes = Vec::from_iter(cluster.list_nodes());
    cluster.create_group(SHARD, &nodes);
    cluster.wait_for_convergence(SHARD);
    let (dead_nodes, live_nodes) = nodes.split_at(2);
    dead_nodes.iter().for_each(|&node| cluster.kill_node(node));
    dead_nodes.iter().for_each(|&node| _ = wait_for_status(&mut cluster, node, VoterStatus::Suspended));
    for &node in live_nodes {
        cluster.restart_node(node);
        wait_for_recovery(&mut cluster, live_nodes);
        cluster.commit_entries(SHARD, 1);
    }
    // Two active voters would be no majority.
    cluster.kill_node(live_nodes[0]);
    cluster.advance_time(10);
    cluster.assert_stopped();
}
