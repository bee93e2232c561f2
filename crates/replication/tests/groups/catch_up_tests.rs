//! Followers that receive entries from the disk while the leader keeps committing.

use crate::cluster::{A, B, C, Cluster, get_shard};
use hearthdb_base::ShardId;
use hearthdb_protocol::service::WritePressure;
use hearthdb_replication::ReplicationConfig;
use std::time::Duration;

const DATA_SHARD: ShardId = get_shard(2);
const STEP_MS: u64 = 10;
/// 6.4 MB/s, which is 100 MiB/s at the default sizes.
const ENTRY_BYTES: usize = 64_000;

/// Returns a group whose voter C is running again, and lacks the writes of 3 s. The windows are a sixteenth of their defaults.
fn create_lagging_voter(sync_delay_ms: u64) -> Cluster {
    create_lagging_voter_with_log_age(sync_delay_ms, Duration::from_secs(210))
}

fn create_lagging_voter_with_log_age(sync_delay_ms: u64, max_log_age: Duration) -> Cluster {
    let config = ReplicationConfig {
        max_append_bytes: 32 << 10,
        max_in_flight_bytes: 512 << 10,
        max_backlog_bytes: 4 << 20,
        max_segment_bytes: 1 << 20,
        max_log_age,
        ..ReplicationConfig::for_region("log".to_owned())
    };
    let mut cluster = Cluster::new(1, 3, config);
    cluster.create_group(DATA_SHARD, &[A, B, C]);
    cluster.wait_for_convergence(DATA_SHARD);
    cluster.kill_node(C);
    write_for(&mut cluster, 3000);
    cluster.get_node(C).sync_delay_us = sync_delay_ms * 1000;
    cluster.start_node(C);
    cluster
}

/// Returns the write pressure of each step, and proposes an entry if that allows it.
fn write_for(cluster: &mut Cluster, duration_ms: u64) -> Vec<WritePressure> {
    let run_step = |_| {
        cluster.advance_time(STEP_MS);
        cluster.update_replication(A, |_| ());
        let pressure = cluster.get_process(A).unwrap().replication.get_write_pressure(DATA_SHARD);
        if pressure < WritePressure::Throttled {
            cluster.propose_entry(A, DATA_SHARD, ENTRY_BYTES).expect("A leads");
        }
        pressure
    };
    (0..duration_ms / STEP_MS).map(run_step).collect()
}

fn get_lag(cluster: &Cluster) -> u64 {
    let status = cluster.get_status(A, DATA_SHARD).unwrap();
    status.commit_index.saturating_sub(status.followers[1].match_index)
}

fn count_longest_run(pressures: &[WritePressure], min_pressure: WritePressure) -> u64 {
    pressures.split(|pressure| *pressure < min_pressure).map(<[_]>::len).max().unwrap_or(0) as u64
}

#[test]
fn catch_up_a_voter_with_ordinary_syncs_without_delaying_commits() {
    let mut cluster = create_lagging_voter(5);
    assert!(!write_for(&mut cluster, 3000).contains(&WritePressure::Throttled));
    assert!(cluster.get_status(A, DATA_SHARD).unwrap().followers[1].is_caught_up, "lag={}", get_lag(&cluster));
    assert_eq!(cluster.counts.snapshot_count, 0);
}

#[test]
fn slow_down_commits_until_a_slower_voter_has_caught_up() {
    let mut cluster = create_lagging_voter_with_log_age(50, Duration::from_secs(7));
    write_for(&mut cluster, 2000);
    let (initial_lag, pressures) = (get_lag(&cluster), write_for(&mut cluster, 12_000));
    assert!(get_lag(&cluster) < initial_lag * 3 / 4, "initial_lag={initial_lag} lag={}", get_lag(&cluster));
    assert_eq!(cluster.counts.snapshot_count, 0, "the rest of the catch-up has expired");
    assert!((1..=50).contains(&count_longest_run(&pressures, WritePressure::Throttled)));
    assert!(count_longest_run(&pressures, WritePressure::Elevated) < 1000, "background copies wait for 10 s");
}

#[test]
fn delay_no_commit_for_a_voter_that_fails_during_its_catch_up() {
    let failures: [fn(&mut Cluster); 3] = [
        |cluster| cluster.kill_node(C),
        |cluster| cluster.get_node(C).is_paused = true,
        |cluster| cluster.get_node(C).sync_delay_us = Duration::from_secs(60).as_micros() as u64,
    ];
    for (failure_index, inject_failure) in failures.into_iter().enumerate() {
        let mut cluster = create_lagging_voter(50);
        assert!(write_for(&mut cluster, 3000).contains(&WritePressure::Throttled));
        inject_failure(&mut cluster);
        let pressures = write_for(&mut cluster, 3000);
        assert!(count_longest_run(&pressures, WritePressure::Throttled) <= 50, "failure_index={failure_index}");
        assert!(!pressures[150..].contains(&WritePressure::Throttled), "failure_index={failure_index}");
    }
}

#[test]
fn delay_no_commit_for_a_voter_whose_disk_is_too_slow_to_lead() {
    let mut cluster = create_lagging_voter(400);
    let initial_match_index = cluster.get_status(A, DATA_SHARD).unwrap().followers[1].match_index;
    let pressures = write_for(&mut cluster, 8000);
    assert!(cluster.get_status(A, DATA_SHARD).unwrap().followers[1].match_index > initial_match_index);
    assert!(!pressures.contains(&WritePressure::Throttled));
}

#[test]
fn delay_no_commit_for_the_segments_of_new_moves() {
    let mut cluster = create_lagging_voter(50);
    cluster.advance_time(2000);
    cluster.update_replication(A, |replication| replication.record_segment(DATA_SHARD, 64 << 20));
    assert_eq!(write_for(&mut cluster, STEP_MS), [WritePressure::Elevated]);
}

#[test]
fn delay_no_commit_for_a_voter_that_gains_by_fetching_segments() {
    let mut cluster = create_lagging_voter(50);
    for _ in 0..40 {
        cluster.update_replication(A, |replication| replication.record_served_segment(C, 1 << 20));
        assert!(!write_for(&mut cluster, 100).contains(&WritePressure::Throttled));
    }
}

#[test]
fn stop_delaying_commits_for_a_voter_that_cannot_gain() {
    let mut cluster = create_lagging_voter(5);
    // The commits that are admitted every 500 ms exceed this rate of 100 kB/s.
    cluster.transmission_time_per_mib = Duration::from_secs(10);
    cluster.slow_node = Some(C);
    let pressures = write_for(&mut cluster, 16_000);
    assert!(pressures[..1000].contains(&WritePressure::Throttled));
    assert!(!pressures[1400..].contains(&WritePressure::Throttled));
}

#[test]
fn send_no_entry_twice_over_a_slow_link() {
    let mut cluster = create_lagging_voter(0);
    (cluster.transmission_time_per_mib, cluster.slow_node) = (Duration::from_secs(40), Some(C));
    let initial_lag = get_lag(&cluster);
    cluster.advance_time(30_000);
    // An entry takes 2.4 s.
    assert!(initial_lag - get_lag(&cluster) >= 10, "initial_lag={initial_lag} lag={}", get_lag(&cluster));
}

#[test]
fn send_no_more_than_the_follower_can_apply() {
    let mut cluster = create_lagging_voter(0);
    cluster.get_node(C).process.as_mut().unwrap().is_apply_paused = true;
    let pressures = write_for(&mut cluster, 5000);
    assert!(!pressures[350..].contains(&WritePressure::Throttled), "commits wait for a stalled follower");
    let unapplied_bytes = cluster.get_process(C).unwrap().replication.get_unapplied_bytes(DATA_SHARD);
    assert!((4 << 20..5 << 20).contains(&unapplied_bytes), "unapplied_bytes={unapplied_bytes}");
    cluster.get_node(C).process.as_mut().unwrap().is_apply_paused = false;
    cluster.wait_for_convergence(DATA_SHARD);
    assert_eq!(cluster.counts.snapshot_count, 0);
}

#[test]
fn widen_the_window_while_commits_wait_for_the_catch_up() {
    let mut cluster = create_lagging_voter(0);
    cluster.wait_for_convergence(DATA_SHARD);
    cluster.isolate_node(C);
    write_for(&mut cluster, 4000);
    cluster.get_node(C).sync_delay_us = 40_000;
    cluster.blocked_links.clear();
    cluster.kill_node(B);
    let index = cluster.propose_entry(A, DATA_SHARD, 10).expect("A leads");
    let pause = cluster.wait_until(|cluster| cluster.get_status(A, DATA_SHARD).unwrap().commit_index >= index);
    // One window per two syncs takes 4 s for the 25 MB.
    assert!(pause < Duration::from_millis(2500), "pause={pause:?}");
}

#[test]
fn bound_the_unapplied_entries_of_all_groups_together() {
    let mut cluster = create_lagging_voter(0);
    let shards = Vec::from_iter((3..11).map(get_shard));
    shards.iter().for_each(|shard| cluster.create_group(*shard, &[A, B, C]));
    shards.iter().chain([&DATA_SHARD]).for_each(|shard| _ = cluster.wait_for_convergence(*shard));
    cluster.get_node(C).process.as_mut().unwrap().is_apply_paused = true;
    for shard in shards.iter().cycle().take(600) {
        cluster.advance_time(STEP_MS);
        let leader = cluster.find_leader(*shard).expect("the shard has a leader");
        cluster.propose_entry(leader, *shard, ENTRY_BYTES).expect("the leader accepts the entry");
    }
    let replication = &cluster.get_process(C).unwrap().replication;
    let unapplied_bytes: u64 = shards.iter().map(|shard| replication.get_unapplied_bytes(*shard)).sum();
    assert!((4 << 20..9 << 20).contains(&unapplied_bytes), "unapplied_bytes={unapplied_bytes}");
    cluster.get_node(C).process.as_mut().unwrap().is_apply_paused = false;
    shards.iter().for_each(|shard| _ = cluster.wait_for_convergence(*shard));
    assert_eq!(cluster.counts.snapshot_count, 0);
}

#[test]
fn report_the_lag_of_a_follower_that_receives_no_entries() {
    let mut cluster = create_lagging_voter_with_log_age(0, Duration::from_millis(1400));
    let get_duration = |cluster: &Cluster| cluster.get_process(C).unwrap().replication.get_catch_up_duration();
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_export_failing = true);
    cluster.advance_time(5000);
    assert!(get_duration(&cluster) > Some(Duration::from_secs(3)), "duration={:?}", get_duration(&cluster));
    [A, B].into_iter().for_each(|node| cluster.get_node(node).is_export_failing = false);
    cluster.wait_for_convergence(DATA_SHARD);
    cluster.advance_time(1000);
    assert_eq!(get_duration(&cluster), None);
}
