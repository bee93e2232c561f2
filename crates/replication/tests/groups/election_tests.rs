//! Failover times, in virtual time, and the stability of a healthy leader.

use crate::cluster::{A, B, C, Cluster, D, SHARD};
use hearthdb_replication::{LeaderError, ReplicationConfig};

/// Returns the longest time from `inject_fault` to a new leader's first commit, over many seeds.
fn measure_failover_ms(inject_fault: impl Fn(&mut Cluster)) -> u128 {
    let measure_seed = |seed| {
        let mut cluster = Cluster::with_group(seed);
        cluster.advance_time(seed * 7);
        // The followers' logs differ in two seeds out of three.
        cluster.blocked_links.insert((A, [B, C, D][seed as usize % 3]));
        cluster.commit_entries(SHARD, 1);
        cluster.blocked_links.clear();
        inject_fault(&mut cluster);
        cluster.wait_until(|cluster| cluster.history.get_leader_term(SHARD) > 1).as_millis()
    };
    (0..90).map(measure_seed).max().unwrap()
}

#[test]
fn elect_quickly_after_connection_reset() {
    let duration_ms = measure_failover_ms(|cluster| cluster.kill_node(A));
    assert!(duration_ms <= 100, "duration_ms={duration_ms}");
}

#[test]
fn elect_after_a_failure_without_a_reset() {
    let duration_ms = measure_failover_ms(|cluster| cluster.isolate_node(A));
    assert!(duration_ms <= 850, "duration_ms={duration_ms}");
}

#[test]
fn replace_leader_that_cannot_receive() {
    let duration_ms = measure_failover_ms(|cluster| cluster.blocked_links.extend([(B, A), (C, A)]));
    assert!(duration_ms <= 1600, "duration_ms={duration_ms}");
}

#[test]
fn transfer_leadership_with_entries_in_flight() {
    let mut cluster = Cluster::with_group(1);
    let transfer_to = |cluster: &mut Cluster, node| {
        cluster.update_replication(A, |replication| replication.transfer_leadership(SHARD, node)).unwrap()
    };
    cluster.kill_node(B);
    cluster.advance_time(5);
    assert_eq!(transfer_to(&mut cluster, B), Err(LeaderError::TargetNotReady));
    assert_eq!(transfer_to(&mut cluster, D), Err(LeaderError::InvalidTarget));
    let index = cluster.propose_entry(A, SHARD, 100).unwrap();
    assert_eq!(transfer_to(&mut cluster, C), Ok(()));
    assert!(cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(C)).as_millis() <= 20);
    assert_eq!(cluster.history.get_applied_index(SHARD), index + 1);
}

#[test]
fn keep_leader_when_one_follower_cannot_reach_it() {
    let mut cluster = Cluster::with_group(2);
    cluster.blocked_links.extend([(A, C), (C, A)]);
    cluster.advance_time(20_000);
    cluster.blocked_links.clear();
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.history.get_leader_term(SHARD), 1);
}

#[test]
fn keep_leader_when_whole_machine_stalls() {
    let mut cluster = Cluster::with_group(3);
    [A, B, C].into_iter().for_each(|node| cluster.get_node(node).is_paused = true);
    cluster.advance_time(5000);
    for node in [C, B, A] {
        cluster.get_node(node).is_paused = false;
        cluster.advance_time(100);
    }
    cluster.advance_time(5000);
    assert_eq!(cluster.get_status(A, SHARD).unwrap().term, 1);
    cluster.commit_entries(SHARD, 1);
}

#[test]
fn elect_and_commit_with_slow_disks() {
    let mut cluster = Cluster::with_group(4);
    cluster.job_delay_us = 1_000_000..2_000_000;
    cluster.kill_node(A);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
    cluster.commit_entries(SHARD, 3);
}

#[test]
fn fail_over_across_wide_area_network() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, ReplicationConfig::for_wide_area("log".to_owned()));
        cluster.message_delay_us = 30_000..80_000;
        cluster.create_group(SHARD, &[A, B, C]);
        cluster.wait_for_convergence(SHARD);
        cluster.advance_time(30_000);
        assert_eq!(cluster.history.get_leader_term(SHARD), 1);
        cluster.kill_node(A);
        let duration = cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
        assert!(duration.as_millis() <= 1000, "seed={seed} duration={duration:?}");
    }
}

#[test]
fn elect_the_first_successor_in_the_given_order() {
    for order in [[A, B, C], [A, C, B]] {
        let mut cluster = Cluster::with_group(21);
        for node in order {
            cluster.update_replication(node, |replication| replication.set_successor_order(SHARD, &order));
        }
        cluster.kill_node(A);
        cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
        assert_eq!(cluster.find_leader(SHARD), Some(order[1]));
    }
}
