//! The number of messages, syncs and reads that replication costs.

use crate::cluster::{A, B, C, Cluster, Counts, SHARD, get_shard};
use hearthdb_protocol::service::WritePressure;
use hearthdb_replication::ReplicationConfig;
use std::time::Duration;

/// Returns three nodes with the default settings, where A leads every group.
fn create_groups(group_count: u32) -> Cluster {
    // Without probes, each sync is that of a frame.
    let config =
        ReplicationConfig { disk_probe_interval: Duration::MAX, ..ReplicationConfig::for_region("log".to_owned()) };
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
    // 100 heartbeats to each of two followers, which respond to every third.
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
fn read_log_once_to_catch_up_all_groups() {
    let mut cluster = create_groups(4);
    cluster.kill_node(C);
    for _ in 0..400 {
        propose_to_all_groups(&mut cluster, 10_000);
        cluster.advance_time(5);
    }
    cluster.start_node(C);
    cluster.wait_until(|cluster| {
        propose_to_all_groups(cluster, 1000);
        (0..4).all(|index| cluster.get_status(A, get_shard(index)).unwrap().followers[1].is_caught_up)
    });
    // 16 MB in reads of at most 1 MiB, which end at segment boundaries.
    assert!((15..=25).contains(&cluster.counts.read_count), "read_count={}", cluster.counts.read_count);
    assert_eq!(cluster.counts.snapshot_count, 0);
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

/// Proposes up to 6.4 MB/s during an outage of C. Returns for each step of 10 ms whether the entry was admitted.
fn write_during_outage(transmission_ms_per_mib: u64, duration_s: usize) -> Vec<bool> {
    let config = ReplicationConfig { paces_outages: true, ..ReplicationConfig::for_region("log".to_owned()) };
    let (mut cluster, data_shard) = (Cluster::new(1, 3, config), get_shard(2));
    cluster.transmission_time_per_mib = Duration::from_millis(transmission_ms_per_mib);
    [SHARD, data_shard].into_iter().for_each(|shard| cluster.create_group(shard, &[A, B, C]));
    cluster.advance_time(10_000);
    cluster.kill_node(C);
    let propose_if_admitted = |_| {
        cluster.advance_time(10);
        cluster.update_replication(A, |_| ());
        let replication = &cluster.get_process(A).unwrap().replication;
        assert_eq!(replication.get_write_pressure(SHARD), WritePressure::None, "the directory shard is delayed");
        replication.get_write_pressure(data_shard) < WritePressure::Throttled
            && cluster.propose_entry(A, data_shard, 64_000).is_some()
    };
    (0..duration_s * 100).map(propose_if_admitted).collect()
}

#[test]
fn limit_the_log_that_a_voter_behind_a_slow_link_misses() {
    let admissions = write_during_outage(50, 61);
    // A has half of the link's 21 MB/s, for 0.5 s plus a twentieth of 25 s.
    let missed_bytes = admissions[..2500].iter().filter(|is_admitted| **is_admitted).count() * 64_000;
    assert!((17_000_000..19_000_000).contains(&missed_bytes), "missed_bytes={missed_bytes}");
    assert!(admissions.windows(51).all(|steps| steps.contains(&true)), "a commit waits for over 500 ms");
    assert!(!admissions[6020..].contains(&false), "commits wait after 60 s");
}

#[test]
fn delay_nothing_for_an_absent_voter_behind_a_gigabit_link() {
    assert!(!write_during_outage(9, 12).contains(&false));
}

#[test]
fn hand_over_when_only_the_links_of_the_leader_are_slow() {
    for slow_node in [Some(A), Some(C), None] {
        let config = ReplicationConfig { paces_outages: true, ..ReplicationConfig::for_region("log".to_owned()) };
        let mut cluster = Cluster::new(1, 3, config);
        (cluster.transmission_time_per_mib, cluster.slow_node) = (Duration::from_millis(50), slow_node);
        cluster.create_group(get_shard(2), &[A, B, C]);
        cluster.advance_time(10_000);
        assert_eq!(cluster.history.get_leader_term(get_shard(2)), 1, "a transfer without an outage");
        cluster.kill_node(C);
        for _ in 0..20 {
            cluster.propose_entry(A, get_shard(2), 200_000);
            cluster.advance_time(50);
        }
        let expected_term = if slow_node == Some(A) { 2 } else { 1 };
        assert_eq!(cluster.history.get_leader_term(get_shard(2)), expected_term, "slow_node={slow_node:?}");
        assert_eq!(cluster.get_process(A).unwrap().replication.has_slow_interface(), slow_node == Some(A));
    }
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
