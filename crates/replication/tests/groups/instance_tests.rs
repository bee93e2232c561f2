//! A second instance of a node, started while the first is paused or still running.

use crate::cluster::{A, B, C, Cluster, SHARD};
use crate::node::Disk;
use hearthdb_base::NodeId;
use hearthdb_protocol::replication::ReplicaState;

/// Pauses `node`, and waits until a second instance has recovered in its place.
fn replace_paused_node(cluster: &mut Cluster, node: NodeId, is_disk_empty: bool) -> NodeId {
    let disk = if is_disk_empty { Disk::new(0) } else { cluster.get_node(node).disk.copy_disk() };
    cluster.get_node(node).is_paused = true;
    let instance = cluster.start_second_instance(node, disk);
    cluster.wait_until(|cluster| {
        cluster.get_status(instance, SHARD).is_some_and(|status| status.state == ReplicaState::Recovered)
    });
    instance
}

#[track_caller]
fn assert_superseded(cluster: &Cluster, instance: NodeId) {
    let failure = cluster.get_failure(instance);
    assert!(failure.is_some_and(|reason| reason.contains("has superseded this one")), "failure={failure:?}");
}

#[test]
fn elect_no_leader_with_the_vote_of_a_resumed_instance() {
    for is_disk_empty in [true, false] {
        let mut cluster = Cluster::with_group(1);
        let second_b = replace_paused_node(&mut cluster, B, is_disk_empty);
        cluster.isolate_node(C);
        cluster.commit_entries(SHARD, 5);
        [A, second_b].into_iter().for_each(|instance| cluster.kill_node(instance));
        cluster.second_instance_links.clear();
        cluster.blocked_links.clear();
        cluster.get_node(B).is_paused = false;
        cluster.assert_stopped();
        assert_superseded(&cluster, B);

        cluster.start_node(A);
        cluster.merge_instances(B, B);
        cluster.wait_for_convergence(SHARD);
        cluster.commit_entries(SHARD, 1);
    }
}

#[test]
fn stop_a_resumed_instance_whose_vote_the_restarted_voters_need() {
    for seed in 0..10 {
        let mut cluster = Cluster::with_group(seed);
        let second_b = replace_paused_node(&mut cluster, B, true);
        cluster.commit_entries(SHARD, 5);
        cluster.kill_node(second_b);
        [A, C].into_iter().for_each(|node| cluster.restart_node(node));
        cluster.second_instance_links.clear();
        cluster.get_node(B).is_paused = false;
        cluster.assert_stopped();
        assert_superseded(&cluster, B);

        cluster.merge_instances(B, B);
        cluster.wait_for_convergence(SHARD);
        cluster.commit_entries(SHARD, 1);
    }
}

/// `Cluster::advance_time` checks that probes confirm no replaced leader.
#[test]
fn neither_commit_nor_confirm_reads_with_a_resumed_instance() {
    let mut cluster = Cluster::with_group(2);
    let second_b = replace_paused_node(&mut cluster, B, true);
    cluster.get_node(A).is_paused = true;
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) != Some(A));
    cluster.commit_entries(SHARD, 5);

    [C, second_b].into_iter().for_each(|instance| cluster.crash_node(instance));
    cluster.isolate_node(C);
    cluster.second_instance_links.clear();
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_paused = false);
    cluster.assert_stopped();
    assert_superseded(&cluster, B);
}

#[test]
fn stop_a_replaced_leader_that_resumes() {
    let mut cluster = Cluster::with_group(3);
    let second_a = replace_paused_node(&mut cluster, A, false);
    cluster.second_instance_links.clear();
    cluster.get_node(A).is_paused = false;
    cluster.advance_time(3000);
    assert_superseded(&cluster, A);
    assert_eq!(cluster.get_failure(second_a), None);
}

#[test]
fn keep_a_restarted_node_despite_delayed_messages_of_its_earlier_starts() {
    let mut cluster = Cluster::with_group(4);
    // Half of the messages arrive a second time, up to 2 s late.
    cluster.fault_probability = 0.5;
    for duration_ms in [200, 400, 800].repeat(20) {
        assert_eq!(cluster.get_failure(B), None);
        cluster.restart_node(B);
        cluster.advance_time(duration_ms);
    }
}

/// An expected failure: a copy of a process's memory has the incarnation of its original.
#[test]
#[should_panic(expected = "replicas applied different entries")]
fn elect_no_leader_with_the_vote_of_a_cloned_process() {
    // Equal seeds give equal clusters, so the node B of one is a clone of the other's.
    let (mut cluster, mut identical_cluster) = (Cluster::with_group(5), Cluster::with_group(5));
    let clone = cluster.get_second_instance(B);
    std::mem::swap(cluster.get_node(clone), identical_cluster.get_node(B));
    cluster.get_node(clone).is_paused = true;
    cluster.isolate_node(C);
    cluster.commit_entries(SHARD, 5);

    [A, B].into_iter().for_each(|instance| cluster.kill_node(instance));
    cluster.blocked_links.clear();
    cluster.second_instance_links.insert((C, B));
    cluster.get_node(clone).is_paused = false;
    cluster.assert_stopped();
}
