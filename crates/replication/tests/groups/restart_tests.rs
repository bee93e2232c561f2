//! The restart quorum rule, group creation and the operator's override.

use crate::cluster::{A, B, C, Cluster, D, SHARD, create_small_config};
use crate::node::Disk;
use hearthdb_base::NodeId;
use hearthdb_base::cluster_version::{ClusterVersion, set_thread_version};
use hearthdb_protocol::replication::{GroupMessage, MessageBody, QuorumOverride, ReplicationMessage};
use hearthdb_replication::{MembershipChange, WaitReason};

fn assert_wait_reason(
    cluster: &Cluster,
    node: NodeId,
    unreachable: &[NodeId],
    recovering: &[NodeId],
    empty: &[NodeId],
) {
    let expected = WaitReason::Quorum {
        unreachable: unreachable.into(),
        recovering: recovering.into(),
        empty: empty.into(),
        suspended: Vec::new(),
    };
    assert_eq!(cluster.get_status(node, SHARD).unwrap().wait_reason, Some(expected));
}

/// C is isolated, commits land on A and B, B returns with a bad disk while A is paused, and C is reconnected.
fn check_bad_disk_while_leader_is_paused(is_disk_empty: bool, is_create_repeated: bool) {
    let mut cluster = Cluster::with_group(1);
    let bad_disk = if is_disk_empty { Disk::new(0) } else { cluster.get_node(B).disk.copy_disk() };
    cluster.isolate_node(C);
    cluster.commit_entries(SHARD, 5);
    cluster.get_node(A).is_paused = true;
    cluster.replace_disk(B, bad_disk);
    if is_create_repeated {
        cluster.create_group(SHARD, &[A, B, C]);
    }
    cluster.blocked_links.clear();

    cluster.assert_stopped();
    if is_disk_empty {
        assert_wait_reason(&cluster, C, &[A], &[], &[B]);
    } else {
        assert_wait_reason(&cluster, C, &[A], &[B], &[]);
    }

    cluster.get_node(A).is_paused = false;
    cluster.wait_for_convergence(SHARD);
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn wait_for_paused_leader_after_rollback() {
    check_bad_disk_while_leader_is_paused(false, false);
}

#[test]
fn wait_for_paused_leader_after_disk_loss() {
    check_bad_disk_while_leader_is_paused(true, false);
}

#[test]
fn wait_for_paused_leader_after_disk_loss_and_repeated_create() {
    check_bad_disk_while_leader_is_paused(true, true);
}

#[test]
fn recover_from_restart_of_all_nodes_with_one_empty_disk() {
    for wiped_node in [A, B, C] {
        let mut cluster = Cluster::with_group(2);
        cluster.isolate_node(C);
        cluster.commit_entries(SHARD, 5);
        [A, B, C].into_iter().for_each(|node| cluster.crash_node(node));
        cluster.blocked_links.clear();
        cluster.get_node(wiped_node).disk = Disk::new(0);
        [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
        assert!(cluster.wait_for_convergence(SHARD).as_millis() < 1000);
    }
}

/// Stores with full disks discard intact replicas, and may restart before their log has recorded that.
#[test]
fn recover_from_an_empty_disk_beside_discarded_replicas() {
    for (voter_count, is_restarted, is_discard_durable) in
        [(3, false, true), (3, true, true), (3, true, false), (5, false, true), (5, true, true), (5, true, false)]
    {
        let mut cluster = Cluster::new(7, voter_count, create_small_config());
        let voters = Vec::from_iter(cluster.list_nodes());
        cluster.create_group(SHARD, &voters);
        cluster.wait_for_convergence(SHARD);
        cluster.commit_entries(SHARD, 100);
        cluster.advance_time(1000);
        cluster.kill_node(A);
        voters.iter().for_each(|node| cluster.isolate_node(*node));
        for &node in &voters[voters.len() / 2 + 1..] {
            if is_discard_durable {
                cluster.discard_replica(node, SHARD);
                cluster.advance_time(100);
            } else {
                cluster.get_node(node).disk.checkpoints.clear();
            }
            if is_restarted {
                cluster.restart_node(node);
            }
            assert_eq!(cluster.get_status(node, SHARD).unwrap().wait_reason, Some(WaitReason::Snapshot));
        }
        cluster.replace_disk(A, Disk::new(0));
        cluster.blocked_links.clear();
        cluster.wait_for_convergence(SHARD);
        cluster.commit_entries(SHARD, 1);
    }
}

#[test]
fn elect_no_replica_that_lacks_commits_of_a_discarded_replica() {
    let mut cluster = Cluster::with_group(8);
    cluster.isolate_node(C);
    cluster.commit_entries(SHARD, 5);
    cluster.kill_node(A);
    cluster.discard_replica(B, SHARD);
    cluster.replace_disk(A, Disk::new(0));
    cluster.blocked_links.clear();
    cluster.assert_stopped();
    cluster.restart_node(B);
    cluster.assert_stopped();
    assert_wait_reason(&cluster, C, &[], &[], &[A, B]);
}

#[test]
fn require_every_initial_voter_for_first_election() {
    let mut cluster = Cluster::new(3, 3, create_small_config());
    for node in [A, B] {
        assert_eq!(
            cluster.update_replication(node, |replication| replication.create_group(SHARD, &[A, B, C])),
            Some(true)
        );
    }
    cluster.assert_stopped();
    cluster.create_group(SHARD, &[A, B, C]);
    assert!(cluster.wait_for_convergence(SHARD).as_millis() < 250);
    assert_eq!(cluster.find_leader(SHARD), Some(A));
}

#[test]
fn require_override_after_most_disks_are_lost() {
    let mut cluster = Cluster::with_group(4);
    cluster.commit_entries(SHARD, 3);
    cluster.wait_for_convergence(SHARD);
    cluster.replace_disk(A, Disk::new(0));
    cluster.replace_disk(B, Disk::new(1));
    cluster.create_group(SHARD, &[A, B, C]);
    cluster.assert_stopped();
    assert_wait_reason(&cluster, C, &[], &[], &[A, B]);

    assert_eq!(cluster.update_replication(C, |replication| replication.override_quorum(SHARD, &[])), Some(true));
    cluster.wait_for_convergence(SHARD);
    assert_eq!(*cluster.get_status(C, SHARD).unwrap().membership.voters, [A, B, C]);
}

#[test]
fn override_quorum_with_one_dead_and_one_restarted_voter() {
    let mut cluster = Cluster::with_group(5);
    assert_eq!(cluster.update_replication(B, |replication| replication.override_quorum(SHARD, &[A])), Some(false));
    cluster.isolate_node(C);
    cluster.commit_entries(SHARD, 3);
    cluster.kill_node(A);
    cluster.restart_node(B);
    cluster.blocked_links.clear();
    cluster.assert_stopped();

    for node in [B, C] {
        assert_eq!(
            cluster.update_replication(node, |replication| replication.override_quorum(SHARD, &[A])),
            Some(true)
        );
    }
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.find_leader(SHARD), Some(B));
    assert_eq!(*cluster.get_status(B, SHARD).unwrap().membership.voters, [B, C]);
}

#[test]
fn rebuild_replica_that_diverged_through_override() {
    let mut cluster = Cluster::with_group(6);
    let common_index = cluster.history.get_applied_index(SHARD);
    cluster.isolate_node(C);
    cluster.commit_entries(SHARD, 10);
    cluster.crash_node(A);
    cluster.crash_node(B);
    cluster.assert_stopped();
    cluster.history.discard_entries(SHARD, common_index);
    cluster.update_replication(C, |replication| replication.override_quorum(SHARD, &[A, B]));
    cluster.change_membership(MembershipChange::AddLearner(A));

    // A applies its own committed entries at start-up, which belong to the abandoned history.
    let history = std::mem::take(&mut cluster.history);
    cluster.start_node(A);
    cluster.advance_time(100);
    cluster.history = history;
    cluster.blocked_links.clear();
    cluster.change_membership(MembershipChange::PromoteLearner(A));
    cluster.commit_entries(SHARD, 20);
    cluster.wait_for_convergence(SHARD);
}

#[test]
fn keep_leader_through_rolling_restart_of_followers() {
    let mut cluster = Cluster::with_group(7);
    for node in [B, C, B, C] {
        cluster.restart_node(node);
        cluster.commit_entries(SHARD, 3);
        assert!(cluster.wait_for_convergence(SHARD).as_millis() < 350);
    }
    assert_eq!(cluster.history.get_leader_term(SHARD), 1);
}

#[test]
fn replace_leader_that_cannot_send_snapshot_needed_for_quorum() {
    let mut cluster = Cluster::with_group(8);
    cluster.get_node(A).is_export_failing = true;
    cluster.restart_node(B);
    cluster.replace_disk(C, Disk::new(0));
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.find_leader(SHARD), Some(B));
}

/// Lets C override A and B after they have committed `lost_entry_count` entries and held two elections without it.
fn override_lagging_survivor(seed: u64, lost_entry_count: usize) -> Cluster {
    let mut cluster = Cluster::with_group(seed);
    let common_index = cluster.history.get_applied_index(SHARD);
    cluster.isolate_node(C);
    for (leader, successor) in [(A, B), (B, A)] {
        cluster.update_replication(leader, |replication| replication.transfer_leadership(SHARD, successor).unwrap());
        cluster.advance_time(100);
    }
    cluster.commit_entries(SHARD, lost_entry_count);
    cluster.advance_time(1000);
    [A, B].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.history.discard_entries(SHARD, common_index);
    cluster.update_replication(C, |replication| replication.override_quorum(SHARD, &[A, B]));
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(C));
    cluster
}

/// Starts lost nodes, which first apply the committed entries of the abandoned history.
fn start_lost_nodes(cluster: &mut Cluster, nodes: &[NodeId]) {
    let history = std::mem::take(&mut cluster.history);
    nodes.iter().for_each(|node| cluster.start_node(*node));
    cluster.advance_time(100);
    cluster.history = history;
    cluster.blocked_links.clear();
}

#[test]
fn record_an_override_durably_in_a_term_that_the_lost_nodes_never_reached() {
    let mut cluster = override_lagging_survivor(9, 1);
    let term = cluster.history.get_leader_term(SHARD);
    assert!(term > 1000, "term={term}");
    cluster.restart_node(C);
    cluster.wait_for_convergence(SHARD);
    cluster.commit_entries(SHARD, 600);
    cluster.blocked_links.clear();
    cluster.change_membership(MembershipChange::AddLearner(D));
    cluster.wait_for_convergence(SHARD);
    for node in [C, D] {
        assert_eq!(
            cluster.get_status(node, SHARD).unwrap().membership.overrides,
            [QuorumOverride { term, surviving_term: 1 }]
        );
    }
}

#[test]
fn remove_lost_nodes_that_return_on_their_old_disks() {
    let mut cluster = override_lagging_survivor(10, 10);
    let term = cluster.history.get_leader_term(SHARD);
    start_lost_nodes(&mut cluster, &[A, B]);
    cluster.wait_until(|cluster| [A, B].iter().all(|node| cluster.get_status(*node, SHARD).is_none()));
    assert_eq!((cluster.find_leader(SHARD), cluster.history.get_leader_term(SHARD)), (Some(C), term));
}

#[test]
fn rebuild_a_lost_node_that_has_truncated_its_log_beyond_the_leaders_end() {
    let mut cluster = override_lagging_survivor(11, 1000);
    cluster.change_membership(MembershipChange::AddLearner(A));
    start_lost_nodes(&mut cluster, &[A]);
    cluster.change_membership(MembershipChange::PromoteLearner(A));
    cluster.wait_for_convergence(SHARD);
}

#[test]
fn stop_and_keep_the_data_if_a_leader_lacks_a_commit_without_an_override() {
    let mut cluster = Cluster::with_group(12);
    let old_disks = [A, B, C].map(|node| (node, cluster.get_node(node).disk.copy_disk()));
    cluster.commit_entries(SHARD, 10);
    cluster.wait_for_convergence(SHARD);
    let (complete_disk, index) = (cluster.get_node(C).disk.copy_disk(), cluster.history.get_applied_index(SHARD));
    [A, B, C].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.history = Default::default();
    old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
    cluster.wait_for_convergence(SHARD);
    let leader = cluster.find_leader(SHARD).unwrap();
    let follower = if leader == C { B } else { C };
    cluster.crash_node(follower);
    cluster.get_node(follower).disk = complete_disk;
    start_lost_nodes(&mut cluster, &[follower]);
    cluster.wait_until(|cluster| cluster.get_failure(follower).is_some_and(|reason| reason.contains("lacks entry")));
    assert_eq!(cluster.get_status(follower, SHARD).unwrap().last_index, index);
}

/// After a restart on empty or old disks, the group repeats the terms and indexes of the commits that it has lost.
#[test]
fn append_nothing_to_a_log_of_another_history_with_equal_terms() {
    for are_disks_empty in [false, true] {
        let mut has_equal_terms = false;
        for seed in 0..5 {
            let mut cluster = Cluster::with_group(seed);
            let old_disks = [A, B, C].map(|node| (node, cluster.get_node(node).disk.copy_disk()));
            if !are_disks_empty {
                [A, B, C].into_iter().for_each(|node| cluster.restart_node(node));
                cluster.wait_for_convergence(SHARD);
            }
            cluster.commit_entries(SHARD, 2);
            cluster.wait_for_convergence(SHARD);
            let first_term = cluster.history.get_leader_term(SHARD);
            let first_disks = [A, B, C].map(|node| (node, cluster.get_node(node).disk.copy_disk()));
            let first_index = cluster.history.get_applied_index(SHARD);
            [A, B, C].into_iter().for_each(|node| cluster.crash_node(node));
            cluster.history = Default::default();
            for (node, disk) in old_disks {
                cluster.replace_disk(node, if are_disks_empty { Disk::new(0) } else { disk });
            }
            cluster.create_group(SHARD, &[A, B, C]);
            cluster.wait_for_convergence(SHARD);
            has_equal_terms |= cluster.history.get_leader_term(SHARD) == first_term;
            let leader = cluster.find_leader(SHARD).unwrap();
            let (follower, disk) = first_disks.into_iter().find(|(node, _)| *node != leader).unwrap();
            cluster.kill_node(follower);
            cluster.commit_entries(SHARD, 8);
            // The follower replays its own commits.
            cluster.history = Default::default();
            cluster.replace_disk(follower, disk);
            cluster.wait_until(|cluster| {
                cluster.get_failure(follower).is_some_and(|reason| reason.contains("lacks entry"))
            });
            assert!(cluster.get_status(follower, SHARD).unwrap().last_index <= first_index);
        }
        assert!(has_equal_terms);
    }
}

/// Runs the group on new disks. Returns the disk of C from before, which has a higher term.
fn create_second_history(seed: u64, first_entry_count: usize, entry_count: usize) -> (Cluster, Disk) {
    let mut cluster = Cluster::with_group(seed);
    for _ in 0..4 {
        [A, B, C].into_iter().for_each(|node| cluster.restart_node(node));
        cluster.wait_for_convergence(SHARD);
    }
    // Each entry stores the commit index of its time, so only a further entry shows a restarted C that it has commits.
    cluster.commit_entries(SHARD, first_entry_count);
    cluster.wait_for_convergence(SHARD);
    replace_history(cluster, entry_count)
}

/// Also returns the disk that C had in the first history.
fn replace_history(mut cluster: Cluster, entry_count: usize) -> (Cluster, Disk) {
    let first_disk = cluster.get_node(C).disk.copy_disk();
    [A, B, C].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.history = Default::default();
    [A, B, C].into_iter().for_each(|node| cluster.replace_disk(node, Disk::new(0)));
    cluster.create_group(SHARD, &[A, B, C]);
    cluster.wait_for_convergence(SHARD);
    cluster.commit_entries(SHARD, entry_count);
    cluster.wait_for_convergence(SHARD);
    // C replays its own commits.
    cluster.history = Default::default();
    (cluster, first_disk)
}

#[test]
fn elect_no_replica_whose_log_lacks_the_commits_of_a_restarted_majority() {
    // After 1,000 entries, the first history's log is truncated beyond all commits of the second.
    for (seed, first_entry_count) in (0..10).map(|seed| (seed, 1)).chain((0..10).map(|seed| (2 * seed + 1, 1000))) {
        let (mut cluster, first_disk) =
            create_second_history(seed, first_entry_count, if seed % 2 == 0 { 3 } else { 30 });
        cluster.kill_node(C);
        [A, B].into_iter().for_each(|node| cluster.restart_node(node));
        cluster.advance_time(1000);
        cluster.history = Default::default();
        cluster.replace_disk(C, first_disk);
        cluster.wait_until(|cluster| [A, B, C].iter().any(|node| cluster.get_failure(*node).is_some()));
        assert_eq!([A, B].map(|node| cluster.get_failure(node)), [None; 2], "seed={seed}");
        cluster.history = Default::default();
        cluster.replace_disk(C, Disk::new(0));
        cluster.wait_for_convergence(SHARD);
        cluster.commit_entries(SHARD, 1);
    }
}

/// The log's base tells only the terms since the last registration. The first history of an even seed has no founding id.
#[test]
fn elect_no_replica_of_another_history_whose_truncated_log_has_a_late_restart() {
    for seed in 0..10 {
        set_thread_version(ClusterVersion(if seed % 2 == 0 { 4 } else { 5 }));
        let mut cluster = Cluster::with_group(seed);
        for _ in 0..4 {
            [A, B, C].into_iter().for_each(|node| cluster.restart_node(node));
            cluster.wait_for_convergence(SHARD);
            cluster.commit_entries(SHARD, 1000);
            cluster.wait_for_convergence(SHARD);
        }
        set_thread_version(ClusterVersion(5));
        let (mut cluster, first_disk) = replace_history(cluster, 30);
        cluster.kill_node(C);
        [A, B].into_iter().for_each(|node| cluster.restart_node(node));
        cluster.advance_time(1000);
        cluster.history = Default::default();
        cluster.replace_disk(C, first_disk);
        cluster.advance_time(10_000);
        assert_eq!([A, B, C].map(|node| cluster.get_failure(node).is_some()), [false, false, true], "seed={seed}");
    }
}

#[test]
fn stop_only_the_replica_that_returns_with_another_history_and_a_higher_term() {
    for seed in 0..10 {
        let (mut cluster, first_disk) = create_second_history(seed, 1, 30);
        cluster.replace_disk(C, first_disk);
        // If the leader has truncated its log, a snapshot replaces the whole replica instead.
        cluster.wait_until(|cluster| {
            cluster.counts.snapshot_count > 0 || [A, B, C].iter().any(|node| cluster.get_failure(*node).is_some())
        });
        assert_eq!([A, B].map(|node| cluster.get_failure(node)), [None; 2], "seed={seed}");
        cluster.kill_node(C);
        cluster.advance_time(2000);
        cluster.commit_entries(SHARD, 1);
    }
}

#[test]
fn depose_no_survivor_when_lost_nodes_were_only_paused() {
    let mut cluster = Cluster::with_group(13);
    cluster.update_replication(A, |replication| replication.transfer_leadership(SHARD, C).unwrap());
    cluster.advance_time(100);
    cluster.isolate_node(C);
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_paused = true);
    cluster.advance_time(2000);
    cluster.update_replication(C, |replication| replication.override_quorum(SHARD, &[A, B]));
    // Placement adds them again at once, so no removal tells them of the override.
    [A, B].into_iter().for_each(|node| cluster.change_membership(MembershipChange::AddLearner(node)));
    let term = cluster.history.get_leader_term(SHARD);

    // A learns the new term from C, but receives no entry.
    let message = GroupMessage { shard: SHARD, term, body: MessageBody::StaleTerm };
    let process = cluster.get_node(A).process.as_mut().unwrap();
    process.replication.handle_message(
        &mut process.context,
        C,
        ReplicationMessage { bootstrap_id: None, is_bulk: false, unix_time_ms: 0, messages: vec![message] },
    );
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_paused = false);
    cluster.update_replication(A, |_| ());
    cluster.advance_time(5000);
    cluster.blocked_links.clear();
    cluster.wait_for_convergence(SHARD);
    assert_eq!((cluster.find_leader(SHARD), cluster.history.get_leader_term(SHARD)), (Some(C), term));
}

#[test]
fn let_a_learner_override_only_if_the_voters_have_no_quorum() {
    let mut cluster = Cluster::with_group(14);
    cluster.change_membership(MembershipChange::AddLearner(D));
    cluster.wait_for_convergence(SHARD);
    cluster.kill_node(A);
    cluster.advance_time(2);
    assert_eq!(cluster.update_replication(D, |replication| replication.override_quorum(SHARD, &[A])), Some(true));
    cluster.advance_time(5000);
    let leader = cluster.find_leader(SHARD).unwrap();
    assert_eq!(cluster.get_status(leader, SHARD).unwrap().membership.overrides, []);

    [B, C].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.advance_time(1000);
    cluster.update_replication(D, |replication| replication.override_quorum(SHARD, &[A, B, C]));
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(D));
    assert_eq!(*cluster.get_status(D, SHARD).unwrap().membership.voters, [D]);
}
