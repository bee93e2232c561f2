//! Learners, removal and tombstones.

use crate::cluster::{A, B, C, Cluster, D, SHARD};
use hearthdb_protocol::replication::{GroupMessage, MessageBody, ReplicationMessage};
use hearthdb_replication::LeaderError;
use hearthdb_replication::MembershipChange::{self, AddLearner, PromoteLearner, RemoveNode};

fn try_change(cluster: &mut Cluster, change: MembershipChange) -> Result<(), LeaderError> {
    cluster.update_replication(A, |replication| replication.change_membership(SHARD, change)).unwrap()
}

#[test]
fn replace_dead_voter_and_remove_it_when_it_returns() {
    let mut cluster = Cluster::with_group(1);
    cluster.kill_node(C);
    [AddLearner(D), PromoteLearner(D), RemoveNode(C)].into_iter().for_each(|change| cluster.change_membership(change));
    cluster.start_node(C);
    cluster.wait_until(|cluster| cluster.get_status(C, SHARD).is_none());
    cluster.advance_time(10);
    cluster.restart_node(C);
    assert_eq!(cluster.update_replication(C, |replication| replication.create_group(SHARD, &[A, B, C])), Some(false));

    cluster.kill_node(A);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn add_removed_node_again() {
    let mut cluster = Cluster::with_group(2);
    cluster.change_membership(RemoveNode(C));
    let removal_position = cluster.get_status(A, SHARD).unwrap().membership.position;
    cluster.wait_until(|cluster| cluster.get_status(C, SHARD).is_none());
    cluster.change_membership(AddLearner(C));
    cluster.change_membership(PromoteLearner(C));

    cluster.update_replication(C, |replication| replication.remove_replica(SHARD, removal_position));
    cluster.kill_node(B);
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn remove_learner_that_missed_its_removal() {
    let mut cluster = Cluster::with_group(3);
    cluster.change_membership(AddLearner(D));
    cluster.wait_for_convergence(SHARD);
    cluster.isolate_node(D);
    cluster.change_membership(RemoveNode(D));
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_status(D, SHARD).is_none());
}

#[test]
fn exclude_learner_from_quorums() {
    let mut cluster = Cluster::with_group(4);
    cluster.change_membership(AddLearner(D));
    cluster.wait_for_convergence(SHARD);
    cluster.kill_node(B);
    cluster.kill_node(C);
    cluster.assert_stopped();
}

#[test]
fn reject_unsafe_changes() {
    let mut cluster = Cluster::with_group(5);
    cluster.kill_node(C);
    cluster.kill_node(D);
    cluster.advance_time(5);
    assert_eq!(try_change(&mut cluster, RemoveNode(A)), Err(LeaderError::InvalidTarget));
    assert_eq!(try_change(&mut cluster, PromoteLearner(D)), Err(LeaderError::InvalidTarget));
    assert_eq!(try_change(&mut cluster, RemoveNode(B)), Err(LeaderError::QuorumAtRisk));
    assert_eq!(try_change(&mut cluster, AddLearner(D)), Ok(()));
    assert_eq!(try_change(&mut cluster, RemoveNode(C)), Err(LeaderError::ChangeInProgress));
    cluster.advance_time(100);
    assert_eq!(try_change(&mut cluster, PromoteLearner(D)), Err(LeaderError::TargetNotReady));
}

#[test]
fn promote_a_learner_only_once_it_has_the_entries_after_its_registration() {
    let mut cluster = Cluster::with_group(7);
    cluster.change_membership(AddLearner(D));
    cluster.wait_for_convergence(SHARD);
    cluster.isolate_node(D);
    cluster.commit_entries(SHARD, 3);
    assert_eq!(try_change(&mut cluster, PromoteLearner(D)), Err(LeaderError::TargetNotReady));
    cluster.blocked_links.clear();
    cluster.change_membership(PromoteLearner(D));
}

#[test]
fn keep_voter_while_previous_change_depends_on_its_disk() {
    let mut cluster = Cluster::with_group(6);
    cluster.isolate_node(B);
    cluster.change_membership(AddLearner(D));
    cluster.change_membership(PromoteLearner(D));
    assert_eq!(try_change(&mut cluster, RemoveNode(C)), Err(LeaderError::QuorumAtRisk));
    assert_eq!(try_change(&mut cluster, RemoveNode(B)), Ok(()));
}

#[test]
fn rebuild_an_abandoned_replica_only_after_the_abandonment_is_revoked() {
    let mut cluster = Cluster::with_group(1);
    cluster.update_replication(C, |replication| replication.abandon_replica(SHARD));
    cluster.commit_entries(SHARD, 3);
    cluster.advance_time(3000);
    assert!(cluster.get_status(C, SHARD).is_none());
    cluster.update_replication(C, |replication| replication.revoke_abandonment(SHARD));
    cluster.wait_for_convergence(SHARD);
    cluster.kill_node(B);
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn elect_a_leader_when_a_learner_with_an_overwritten_promotion_has_the_latest_log() {
    elect_after_overwritten_promotion(0);
}

#[test]
fn elect_a_leader_when_the_voters_with_an_overwritten_promotion_are_in_a_later_term() {
    elect_after_overwritten_promotion(100);
}

/// `voter_term` is the term that a failed election leaves all voters in, or 0.
fn elect_after_overwritten_promotion(voter_term: u64) {
    let mut cluster = Cluster::with_group(4);
    cluster.change_membership(AddLearner(D));
    cluster.wait_for_convergence(SHARD);
    let old_disks = [B, C].map(|node| (node, cluster.get_node(node).disk.copy_disk()));
    let last_index = cluster.get_status(D, SHARD).unwrap().last_index;
    cluster.isolate_node(A);
    try_change(&mut cluster, PromoteLearner(D)).unwrap();

    // The next leader's first entry reaches only D.
    cluster.message_delay_us = 10_000..11_000;
    let is_leader = |cluster: &Cluster, node| cluster.get_status(node, SHARD).unwrap().leader == Some(node);
    cluster.wait_until(|cluster| is_leader(cluster, B) || is_leader(cluster, C));
    let (leader, old_disk) = old_disks.into_iter().find(|(node, _)| is_leader(&cluster, *node)).unwrap();
    let voter = if leader == B { C } else { B };
    cluster.isolate_node(voter);
    cluster.drop_messages_in_flight(voter);
    cluster.wait_until(|cluster| cluster.get_status(D, SHARD).unwrap().last_index > last_index);
    assert_eq!(cluster.get_status(voter, SHARD).unwrap().last_index, last_index);

    cluster.replace_disk(leader, old_disk);
    for node in [A, B, C].into_iter().filter(|_| voter_term > 0) {
        let messages = vec![GroupMessage { shard: SHARD, term: voter_term, body: MessageBody::StaleTerm }];
        let process = cluster.get_node(node).process.as_mut().unwrap();
        process.replication.handle_message(
            &mut process.context,
            D,
            ReplicationMessage { bootstrap_id: None, is_bulk: false, unix_time_ms: 0, messages },
        );
    }
    cluster.blocked_links.clear();
    cluster.wait_for_convergence(SHARD);
    cluster.commit_entries(SHARD, 1);
}
