//! The number of messages, syncs and reads that replication costs.

use crate::cluster::{A, B, C, Cluster, Counts, D, SHARD, get_shard};
use hearthdb_base::NodeId;
use hearthdb_protocol::service::WritePressure;
use hearthdb_replication::MembershipChange::AddLearner;
use hearthdb_replication::ReplicationConfig;
use std::time::Duration;

/// Returns three nodes with the default settings, where A leads every group.
fn create_groups(group_count: u32) -> Cluster {
    create_groups_with_memory(group_count, 64 << 20)
}

fn create_groups_with_memory(group_count: u32, max_retained_memory_bytes: u64) -> Cluster {
    let config = ReplicationConfig { max_retained_memory_bytes, ..ReplicationConfig::for_region("log".to_owned()) };
    let mut cluster = Cluster::new(1, 3, config);
    (0..group_count).for_each(|index| cluster.create_group(get_shard(index), &[A, B, C]));
    (0..group_count).for_each(|index| _ = cluster.wait_for_convergence(get_shard(index)));
    cluster.counts = Counts::default();
    cluster
}

fn propose_to_all_groups(cluster: &mut Cluster, size_bytes: usize) {
    cluster.update_replication(A, |replication| {
        for shard in replication.list_shards() {
            replication.propose(shard, 1, vec![7; size_bytes].into()).unwrap();
        }
    });
}

#[test]
fn send_one_heartbeat_per_peer_when_idle() {
    let mut cluster = create_groups(75);
    cluster.advance_time(15_000);
    // 100 heartbeats to each of two followers, which answer every third.
    assert!(cluster.counts.batch_count <= 270, "batch_count={}", cluster.counts.batch_count);
    assert_eq!(cluster.counts.sync_count, 0);
    assert_eq!(cluster.get_node(B).disk.files.get_used_bytes(), 256 << 10);
}

#[test]
fn share_messages_and_syncs_between_groups() {
    let mut cluster = create_groups(75);
    cluster.wait_until(|cluster| cluster.counts.batch_count > 0);
    cluster.advance_time(10);
    cluster.counts = Counts::default();
    let applied_index = cluster.history.get_applied_index(SHARD);
    propose_to_all_groups(&mut cluster, 100);
    cluster.advance_time(50);
    assert_eq!(cluster.history.get_applied_index(SHARD), applied_index + 1);
    assert_eq!((cluster.counts.batch_count, cluster.counts.sync_count), (4, 3));
}

#[test]
fn accept_proposals_while_a_slow_write_runs() {
    let mut cluster = create_groups(1);
    cluster.job_delay_us = 20_000..20_001;
    for _ in 0..3 {
        propose_to_all_groups(&mut cluster, 60_000);
        let get_proposal_time = |cluster: &Cluster| cluster.get_process(A).unwrap().replication.get_proposal_time();
        let (proposal_time, now) = (get_proposal_time(&cluster), cluster.now);
        assert!(now < proposal_time && proposal_time <= now + cluster.config.max_sync_interval);
        cluster.advance_time(3);
        assert_eq!(cluster.get_status(B, SHARD).unwrap().last_index, cluster.get_status(A, SHARD).unwrap().last_index);
    }
}

/// Lets C miss 16 MB in four groups.
fn create_lagging_follower(max_retained_memory_bytes: u64) -> Cluster {
    let mut cluster = create_groups_with_memory(4, max_retained_memory_bytes);
    cluster.kill_node(C);
    for _ in 0..400 {
        propose_to_all_groups(&mut cluster, 10_000);
        cluster.advance_time(5);
    }
    cluster.advance_time(200);
    cluster
}

fn count_retained_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.get_process(node).unwrap().replication.count_retained_bytes()
}

/// Returns the virtual time that C takes to catch up while writes continue.
fn restart_lagging_follower(cluster: &mut Cluster) -> Duration {
    cluster.start_node(C);
    cluster.wait_until(|cluster| {
        propose_to_all_groups(cluster, 1000);
        (0..4).all(|index| cluster.get_status(A, get_shard(index)).unwrap().followers[1].is_caught_up)
    })
}

#[test]
fn read_log_once_to_catch_up_all_groups() {
    let mut cluster = create_lagging_follower(1 << 20);
    assert!([A, B].iter().all(|&node| (900 << 10..=1 << 20).contains(&count_retained_bytes(&cluster, node))));
    restart_lagging_follower(&mut cluster);
    // 16 MB in reads of at most 2 MiB, which end at segment boundaries.
    assert!((8..=13).contains(&cluster.counts.read_count), "read_count={}", cluster.counts.read_count);
    assert_eq!(cluster.counts.snapshot_count, 0);
}

#[test]
fn pipeline_catch_up_from_the_disk() {
    let mut cluster = create_lagging_follower(0);
    cluster.message_delay_us = 50_000..50_001;
    // One read per round trip would take at least eight of them, and six more are needed to start and to register.
    let duration = restart_lagging_follower(&mut cluster);
    assert!(duration < Duration::from_millis(1200), "duration={duration:?}");
}

#[test]
fn spread_the_groups_of_a_failed_leader_evenly() {
    for is_silent in [false, true] {
        let mut cluster = Cluster::new(1, 3, ReplicationConfig::for_region("log".to_owned()));
        // Without a successor from the leader, even indexes would all elect the same node.
        let shards = [2, 4, 6, 8].map(get_shard);
        shards.into_iter().for_each(|shard| cluster.create_group(shard, &[A, B, C]));
        cluster.advance_time(1000);
        if is_silent {
            cluster.crash_node(A)
        } else {
            cluster.kill_node(A)
        }
        cluster.advance_time(1000);
        assert_eq!(shards.map(|shard| cluster.find_leader(shard)), [C, B, C, B].map(Some));
    }
}

#[test]
fn report_only_the_entries_since_a_dead_leader_as_its_lag() {
    let mut cluster = create_groups(1);
    cluster.commit_entries(SHARD, 100);
    cluster.advance_time(400);
    cluster.kill_node(A);
    cluster.advance_time(500);
    cluster.commit_entries(SHARD, 10);
    let followers = cluster.get_status(cluster.find_leader(SHARD).unwrap(), SHARD).unwrap().followers;
    assert_eq!((followers[0].node, followers[0].lag_bytes / 1000), (A, 10));
}

#[test]
fn catch_up_from_the_memory_of_a_new_leader() {
    let mut cluster = create_lagging_follower(64 << 20);
    assert_eq!(cluster.get_status(A, SHARD).unwrap().followers[1].lag_bytes / 100_000, 40);
    cluster.update_replication(A, |replication| replication.transfer_leadership(SHARD, B).unwrap());
    cluster.advance_time(500);
    cluster.start_node(C);
    (0..4).for_each(|index| _ = cluster.wait_for_convergence(get_shard(index)));
    assert_eq!((cluster.find_leader(SHARD), cluster.counts.read_count), (Some(B), 0));
    cluster.advance_time(400);
    assert_eq!([A, B, C].map(|node| count_retained_bytes(&cluster, node)), [0; 3]);
}

/// Lets C miss 20 small entries of `SHARD` among 16 MB of another group, in which it is no member. Returns the reads.
fn count_reads_for_quiet_group(max_retained_memory_bytes: u64) -> u64 {
    let (mut cluster, busy_shard) = (create_groups_with_memory(1, max_retained_memory_bytes), get_shard(1));
    cluster.create_group(busy_shard, &[A]);
    cluster.wait_for_convergence(busy_shard);
    cluster.update_replication(A, |replication| replication.change_membership(busy_shard, AddLearner(D)).unwrap());
    cluster.kill_node(C);
    for _ in 0..20 {
        cluster.commit_entries(SHARD, 1);
        cluster.propose_entry(A, busy_shard, 800_000);
        cluster.advance_time(20);
    }
    cluster.advance_time(200);
    cluster.start_node(C);
    cluster.wait_for_convergence(SHARD);
    cluster.counts.read_count
}

#[test]
fn catch_up_a_quiet_group_without_reading_a_busy_one() {
    assert_eq!(count_reads_for_quiet_group(1 << 20), 0);
    // One read per segment.
    assert!((1..=4).contains(&count_reads_for_quiet_group(0)));
}

#[test]
fn keep_leadership_while_a_large_entry_blocks_the_channel() {
    let mut cluster = create_groups(3);
    cluster.transmission_time_per_mib = Duration::from_millis(200);
    let index = cluster.propose_entry(A, get_shard(1), 16 << 20).unwrap();
    cluster.advance_time(5000);
    assert_eq!([0, 1, 2].map(|index| cluster.history.get_leader_term(get_shard(index))), [1; 3]);
    assert_eq!(cluster.history.get_applied_index(get_shard(1)), index);
}

#[test]
fn replicate_largest_entry() {
    let mut cluster = create_groups(1);
    let index = cluster.propose_entry(A, SHARD, 65 << 20).unwrap();
    assert_eq!(cluster.get_process(A).unwrap().replication.get_write_pressure(SHARD), WritePressure::Overloaded);
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.get_process(A).unwrap().replication.get_write_pressure(SHARD), WritePressure::None);
    cluster.restart_node(B);
    assert_eq!(cluster.get_status(B, SHARD).unwrap().last_index, index);
}
