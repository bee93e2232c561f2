//! What a leader does about its own and its followers' stalled, full and slow disks.

use crate::cluster::{A, B, C, Cluster, SHARD, get_shard};
use hearthdb_base::NodeId;
use hearthdb_base::cluster_version::{ClusterVersion, set_thread_version};
use hearthdb_protocol::service::{BulkBudget, WritePressure};
use hearthdb_replication::LeaderError;

/// Blocks the node's log with a write that holds no record of `SHARD`.
fn stall_log(cluster: &mut Cluster, node: NodeId) {
    let own_shard = get_shard(1 + node.0 as u32);
    cluster.create_group(own_shard, &[node]);
    cluster.wait_for_convergence(own_shard);
    cluster.get_node(node).disk.files.set_capacity_bytes(0);
    cluster.propose_entry(node, own_shard, 100 << 10).unwrap();
}

fn get_write_pressure(cluster: &Cluster) -> WritePressure {
    cluster.get_process(A).unwrap().replication.get_write_pressure(SHARD)
}

#[test]
fn hand_over_an_idle_group_when_the_log_stalls() {
    let mut cluster = Cluster::with_group(1);
    stall_log(&mut cluster, A);
    cluster.advance_time(1200);
    assert!(matches!(cluster.find_leader(SHARD), Some(B | C)));
}

#[test]
fn report_an_idle_disk_as_stalled_until_a_sync_is_fast() {
    let mut cluster = Cluster::with_group(1);
    let is_stalled = |cluster: &mut Cluster| cluster.get_process(B).unwrap().replication.is_log_stalled();
    cluster.advance_time(3000);
    let used_bytes = cluster.get_node(B).disk.files.get_used_bytes();
    cluster.get_node(B).sync_delay_us = 3_000_000;
    assert!(cluster.wait_until(is_stalled).as_millis() < 2200);
    for _ in 0..200 {
        cluster.advance_time(100);
        assert!(is_stalled(&mut cluster));
    }
    cluster.get_node(B).sync_delay_us = 0;
    cluster.wait_until(|cluster| !is_stalled(cluster));
    cluster.counts.sync_count = 0;
    cluster.advance_time(60_000);
    let max_sync_count = 60 * cluster.list_nodes().count() as u64;
    assert!(cluster.counts.sync_count <= max_sync_count, "sync_count={}", cluster.counts.sync_count);
    assert_eq!(cluster.get_node(B).disk.files.get_used_bytes(), used_bytes, "probes use no space");
}

#[test]
fn stop_an_idle_node_whose_syncs_fail() {
    let mut cluster = Cluster::with_group(1);
    cluster.get_node(B).disk.files.fail_next_syncs(100);
    cluster.wait_until(|cluster| cluster.get_failure(B).is_some());
}

#[test]
fn hand_over_when_only_the_leader_has_slow_syncs() {
    for (slow_nodes, is_transfer_expected) in [(&[A][..], true), (&[A, B], false), (&[A, B, C], false)] {
        let mut cluster = Cluster::with_group(6);
        slow_nodes.iter().for_each(|node| cluster.get_node(*node).sync_delay_us = 500_000);
        for _ in 0..40 {
            cluster.propose_entry(A, SHARD, 100);
            cluster.advance_time(100);
        }
        assert_eq!(cluster.find_leader(SHARD).unwrap() != A, is_transfer_expected, "slow_nodes={slow_nodes:?}");
    }
}

#[test]
fn reject_a_transfer_to_a_stalled_follower() {
    let mut cluster = Cluster::with_group(2);
    stall_log(&mut cluster, B);
    cluster.advance_time(2000);
    let result = cluster.update_replication(A, |replication| replication.transfer_leadership(SHARD, B));
    assert_eq!(result, Some(Err(LeaderError::TargetNotReady)));

    // No other replica could commit either, so the leader stays and serves reads.
    stall_log(&mut cluster, A);
    cluster.advance_time(3000);
    assert_eq!(cluster.find_leader(SHARD), Some(A));
}

#[test]
fn reject_writes_when_no_majority_has_disk_space() {
    let mut cluster = Cluster::with_group(3);
    for (node, expected) in [(B, WritePressure::None), (C, WritePressure::DiskFull)] {
        stall_log(&mut cluster, node);
        cluster.advance_time(1000);
        assert_eq!(get_write_pressure(&cluster), expected);
    }
    cluster.get_node(B).disk.files.set_capacity_bytes(1 << 30);
    cluster.wait_until(|cluster| get_write_pressure(cluster) == WritePressure::None);
}

#[test]
fn accept_writes_as_soon_as_a_follower_has_disk_space() {
    let mut cluster = Cluster::with_group(3);
    cluster.get_node(C).is_paused = true;
    for delay_ms in (1000..1500).step_by(70) {
        for (is_space_low, wait_ms, expected) in
            [(true, delay_ms, WritePressure::DiskFull), (false, 10, WritePressure::None)]
        {
            cluster.update_replication(B, |replication| replication.set_space_low(is_space_low));
            cluster.advance_time(wait_ms);
            assert_eq!(get_write_pressure(&cluster), expected, "delay_ms={delay_ms}");
        }
    }
}

#[test]
fn stop_moves_before_they_use_the_measured_space_of_any_replica() {
    const MARGIN_BYTES: u64 = 1 << 30;
    set_thread_version(ClusterVersion(5));
    for node in [A, B] {
        let mut cluster = Cluster::with_group(3);
        let has_capacity = |cluster: &Cluster| {
            cluster.get_process(A).unwrap().replication.get_move_capacity(SHARD) == BulkBudget::Available
        };
        for _measurement in 0..2 {
            let replication = &mut cluster.get_node(node).process.as_mut().unwrap().replication;
            replication.limit_moves(MARGIN_BYTES + 10_000, replication.get_appended_bytes(), MARGIN_BYTES);
            for expected in [true, true, false] {
                cluster.propose_entry(A, SHARD, 1000).unwrap();
                cluster.advance_time(50);
                assert_eq!((has_capacity(&cluster), get_write_pressure(&cluster)), (expected, WritePressure::None));
            }
        }
        cluster.get_node(B).is_paused = true;
        cluster.advance_time(2000);
        assert!(!has_capacity(&cluster), "a short pause admits no move");
        cluster.advance_time(6000);
        assert!(!has_capacity(&cluster), "a suspended follower must store the moves when it returns");
        cluster.advance_time(60_000);
        assert_eq!(has_capacity(&cluster), node == B, "a follower that stays silent stops no move");
    }
}

#[test]
fn count_the_data_that_a_silent_follower_misses_against_its_reported_space() {
    const MARGIN_BYTES: u64 = 1 << 30;
    set_thread_version(ClusterVersion(5));
    let mut cluster = Cluster::with_group(3);
    cluster.update_replication(C, |replication| {
        replication.limit_moves(MARGIN_BYTES + 10_000, replication.get_appended_bytes(), MARGIN_BYTES);
    });
    cluster.advance_time(2000);
    cluster.get_node(C).is_paused = true;
    cluster.advance_time(8000);
    for expected in [BulkBudget::Available, BulkBudget::Available, BulkBudget::NoDiskSpace] {
        cluster.update_replication(A, |replication| replication.record_segment(SHARD, 1000));
        assert_eq!(cluster.get_process(A).unwrap().replication.get_move_capacity(SHARD), expected);
    }
}

#[test]
fn report_low_space_to_a_leader_that_has_sent_no_append() {
    const MARGIN_BYTES: u64 = 1 << 30;
    let mut cluster = Cluster::with_group(3);
    for (spare_bytes, expected) in [(0, BulkBudget::NoDiskSpace), (2 * MARGIN_BYTES, BulkBudget::Available)].repeat(3) {
        cluster.update_replication(B, |replication| replication.limit_moves(spare_bytes, 0, MARGIN_BYTES));
        cluster.advance_time(10);
        assert_eq!(cluster.get_process(A).unwrap().replication.get_move_capacity(SHARD), expected);
    }
}

#[test]
fn count_segments_toward_the_measured_space() {
    const MARGIN_BYTES: u64 = 1 << 30;
    let mut cluster = Cluster::with_group(3);
    cluster.update_replication(B, |replication| {
        replication.limit_moves(MARGIN_BYTES + 10_000, replication.get_appended_bytes(), MARGIN_BYTES);
    });
    for expected in [true, true, false] {
        cluster.update_replication(B, |replication| replication.record_segment(SHARD, 1000));
        cluster.propose_entry(A, SHARD, 10).unwrap();
        cluster.advance_time(50);
        assert_eq!(
            cluster.get_process(A).unwrap().replication.get_move_capacity(SHARD) == BulkBudget::Available,
            expected
        );
    }
}

#[test]
fn send_a_snapshot_to_a_follower_before_an_unavailable_entry() {
    let mut cluster = Cluster::with_group(3);
    cluster.kill_node(C);
    let index = cluster.propose_entry(A, SHARD, 10).unwrap();
    cluster.advance_time(1000);
    cluster.update_replication(A, |replication| replication.mark_entry_unavailable(SHARD, index));
    let needs_snapshot = |cluster: &mut Cluster| {
        cluster.get_process(A).unwrap().replication.has_follower_before_unavailable_entry(SHARD)
    };
    assert!(!needs_snapshot(&mut cluster), "an unreachable follower gets no snapshot");
    cluster.start_node(C);
    cluster.wait_until(needs_snapshot);
    cluster.wait_for_convergence(SHARD);
    assert_eq!((cluster.counts.snapshot_count, needs_snapshot(&mut cluster)), (1, false));
}

#[test]
fn pace_segments_by_the_reachable_voters() {
    let mut cluster = Cluster::with_group(3);
    for (is_paused, duration_ms, expected) in [(true, 50, &[B, C][..]), (true, 1000, &[B]), (false, 1000, &[B, C])] {
        cluster.get_node(C).is_paused = is_paused;
        cluster.advance_time(duration_ms);
        assert_eq!(cluster.get_process(A).unwrap().replication.list_pacing_voters(SHARD), expected);
    }
}

#[test]
fn release_the_log_while_moves_wait_for_its_space() {
    const MARGIN_BYTES: u64 = 1 << 30;
    let mut cluster = Cluster::with_group(3);
    for _ in 0..10 {
        cluster.propose_entry(A, SHARD, 6000).unwrap();
        cluster.advance_time(50);
    }
    for (spare_bytes, should_release) in [(MARGIN_BYTES + 10_000, false), (MARGIN_BYTES - 1, true)] {
        let replication = &mut cluster.get_node(B).process.as_mut().unwrap().replication;
        replication.limit_moves(spare_bytes, replication.get_appended_bytes(), MARGIN_BYTES);
        cluster.advance_time(1000);
        assert_eq!(cluster.get_process(B).unwrap().replication.get_releasable_bytes() == 0, should_release);
    }
}

#[test]
fn release_the_log_of_a_failed_voter_near_the_reserve() {
    const MARGIN_BYTES: u64 = 1 << 30;
    for is_running in [false, true] {
        let mut cluster = Cluster::with_group(3);
        match is_running {
            true => cluster.get_node(C).disk.files.set_capacity_bytes(0),
            false => cluster.kill_node(C),
        }
        for _ in 0..100 {
            cluster.propose_entry(A, SHARD, 4000).unwrap();
            cluster.advance_time(50);
        }
        for (spare_bytes, should_release) in [(MARGIN_BYTES / 2, false), (MARGIN_BYTES / 2 - 1, true)] {
            cluster.update_replication(A, |replication| replication.limit_moves(spare_bytes, 0, MARGIN_BYTES));
            cluster.advance_time(7000);
            let log_bytes = cluster.get_process(A).unwrap().replication.get_releasable_bytes();
            assert_eq!(log_bytes <= 3 * cluster.config.max_segment_bytes, should_release, "log_bytes={log_bytes}");
        }
    }
}

#[test]
fn release_the_log_behind_an_uncommitted_entry_near_the_reserve() {
    const MARGIN_BYTES: u64 = 1 << 30;
    let (mut cluster, own_shard) = (Cluster::with_group(3), get_shard(9));
    cluster.create_group(own_shard, &[A]);
    cluster.wait_for_convergence(own_shard);
    cluster.isolate_node(A);
    let uncommitted_index = cluster.propose_entry(A, SHARD, 100).unwrap();
    for _ in 0..100 {
        cluster.propose_entry(A, own_shard, 4000).unwrap();
        cluster.advance_time(50);
    }
    for (spare_bytes, should_release) in [(MARGIN_BYTES / 2, false), (MARGIN_BYTES / 2 - 1, true)] {
        cluster.update_replication(A, |replication| replication.limit_moves(spare_bytes, 0, MARGIN_BYTES));
        cluster.advance_time(7000);
        let log_bytes = cluster.get_process(A).unwrap().replication.get_releasable_bytes();
        assert_eq!(log_bytes <= 3 * cluster.config.max_segment_bytes, should_release, "log_bytes={log_bytes}");
    }
    cluster.restart_node(A);
    assert_eq!(cluster.get_status(A, SHARD).unwrap().last_index, uncommitted_index);
}

#[test]
fn pause_background_copies_while_the_slowest_voter_lags() {
    let mut cluster = Cluster::with_group(4);
    cluster.commit_entries(SHARD, 1);
    cluster.get_node(C).is_paused = true;
    let index = (0..8).filter_map(|_| cluster.propose_entry(A, SHARD, 4 << 10)).max().unwrap();
    cluster.wait_until(|cluster| cluster.get_status(A, SHARD).unwrap().applied_index >= index);
    assert_eq!(get_write_pressure(&cluster), WritePressure::Elevated);
    cluster.advance_time(1000);
    assert_eq!(get_write_pressure(&cluster), WritePressure::None, "an unreachable voter pauses nothing");
}

#[test]
fn resume_background_copies_beside_a_voter_that_never_catches_up() {
    let mut cluster = Cluster::with_group(5);
    for round in 0..30 {
        cluster.get_node(C).is_paused = true;
        cluster.commit_entries(SHARD, 1);
        (0..6).for_each(|_| _ = cluster.propose_entry(A, SHARD, if round == 0 { 32 << 10 } else { 3 << 10 }));
        cluster.advance_time(200);
        if round == 1 || round == 29 {
            let expected = if round == 1 { WritePressure::Elevated } else { WritePressure::None };
            assert_eq!(get_write_pressure(&cluster), expected, "round={round}");
        }
        cluster.get_node(C).is_paused = false;
        cluster.advance_time(1);
    }
}

/// Returns data shards 2, led by A, and 3, led by B. C takes about 50 ms for each window of entries.
fn create_data_shards_with_slow_voter() -> Cluster {
    let mut cluster = Cluster::with_group(7);
    for (index, voters) in [(2, [A, B, C]), (3, [B, A, C])] {
        cluster.create_group(get_shard(index), &voters);
        cluster.wait_for_convergence(get_shard(index));
    }
    cluster.get_node(C).sync_delay_us = 50_000;
    cluster
}

/// Proposes to shard 2 so that C lags by 50 entries of 4 KiB, for `duration_ms`.
fn maintain_lag(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        let status = cluster.get_status(A, get_shard(2)).unwrap();
        for _ in status.last_index..status.followers[1].match_index + 50 {
            cluster.propose_entry(A, get_shard(2), 4 << 10);
        }
        cluster.advance_time(100);
    }
}

fn get_data_pressure(cluster: &Cluster, leader: NodeId, shard_index: u32) -> WritePressure {
    cluster.get_process(leader).unwrap().replication.get_write_pressure(get_shard(shard_index))
}

#[test]
fn keep_moves_paused_while_a_voter_without_long_syncs_lags() {
    let mut cluster = create_data_shards_with_slow_voter();
    maintain_lag(&mut cluster, 6000);
    // Moves may run for 0.5 s in every 5 s. A single sample could also be `Throttled` by the catch-up alone.
    let mut unpaused_count = 0;
    for _ in 0..50 {
        maintain_lag(&mut cluster, 100);
        assert!(cluster.get_process(A).unwrap().replication.list_pacing_voters(get_shard(2)).contains(&C));
        unpaused_count += u32::from(get_data_pressure(&cluster, A, 2) == WritePressure::None);
    }
    assert!(unpaused_count <= 5, "unpaused_count={unpaused_count}");
}

#[test]
fn pause_moves_while_a_voter_catches_up_in_another_shard() {
    let mut cluster = create_data_shards_with_slow_voter();
    maintain_lag(&mut cluster, 1000);
    assert_eq!(get_data_pressure(&cluster, B, 3), WritePressure::Elevated);
    cluster.wait_until(|cluster| get_data_pressure(cluster, B, 3) == WritePressure::None);
}

#[test]
fn keep_moves_paused_after_a_leader_change() {
    let mut cluster = create_data_shards_with_slow_voter();
    maintain_lag(&mut cluster, 200);
    cluster.update_replication(A, |replication| replication.transfer_leadership(get_shard(2), B).unwrap());
    cluster.wait_until(|cluster| cluster.find_leader(get_shard(2)) == Some(B));
    assert_eq!(get_data_pressure(&cluster, B, 2), WritePressure::Elevated);
}
