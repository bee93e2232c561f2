//! The shared log under truncation, torn writes, flipped bits, failed syncs and a full disk.

use crate::cluster::{A, B, C, Cluster, SHARD, create_small_config, get_shard};
use crate::context::{Output, TestContext};
use crate::node::Process;
use hearthdb_base::file_system::{FileSystem, OpenOptions};
use hearthdb_base::{JobClass, NodeId};
use hearthdb_protocol::service::WritePressure;
use hearthdb_replication::ReplicationConfig;
use std::io::ErrorKind;
use std::time::Duration;

/// Returns a cluster whose only replica has nothing but its own log to recover from.
pub fn create_single_node(seed: u64, config: ReplicationConfig) -> Cluster {
    let mut cluster = Cluster::new(seed, 1, config);
    cluster.create_group(SHARD, &[A]);
    cluster.wait_for_convergence(SHARD);
    cluster
}

fn get_write_pressure(cluster: &Cluster, node: NodeId) -> WritePressure {
    cluster.get_process(node).unwrap().replication.get_write_pressure(SHARD)
}

#[test]
fn keep_synced_entries_through_torn_writes() {
    let mut cluster = create_single_node(1, create_small_config());
    for round in 0..300 {
        cluster.commit_entries(SHARD, round % 7);
        cluster.advance_time(round as u64 % 3 * 75);
        cluster.propose_entry(A, SHARD, round * 300);
        let applied_index = cluster.history.get_applied_index(SHARD);
        cluster.restart_node(A);
        cluster.wait_for_convergence(SHARD);
        assert!(cluster.get_status(A, SHARD).unwrap().applied_index > applied_index);
    }
}

#[test]
fn reject_corrupt_log_of_only_replica() {
    // Entry frames are 4,096 bytes long, with a 36-byte header. The first segment holds four frames.
    for (file_index, offset) in [(0, 3 * 4096 + 100), (1, 0), (1, 17), (1, 4096 + 34), (1, 4096 + 500)] {
        let mut cluster = create_single_node(2, create_small_config());
        cluster.commit_entries(SHARD, 12);
        cluster.crash_node(A);
        let files = &cluster.get_node(A).disk.files;
        files.flip_bit(&files.list_files()[file_index].0, offset, 3);
        let error = cluster.try_start_node(A).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
    }
}

#[test]
fn reject_unknown_format_version() {
    let mut cluster = create_single_node(3, create_small_config());
    cluster.crash_node(A);
    let files = &cluster.get_node(A).disk.files;
    let file = files.open_file(&files.list_files()[0].0, OpenOptions::default()).unwrap();
    let mut header = [0; 32];
    file.read_exact_at(&mut header, 0).unwrap();
    header[8] = 200;
    file.write_all_at(&[&header[..], &crc32c::crc32c(&header).to_le_bytes()].concat(), 0).unwrap();
    assert!(cluster.try_start_node(A).unwrap_err().to_string().contains("version=200"));
}

#[test]
fn repair_flipped_bit_in_any_frame_from_peers() {
    for block_index in 0..30 {
        let mut cluster = Cluster::with_group(4);
        cluster.commit_entries(SHARD, 60);
        cluster.advance_time(500);
        cluster.kill_node(A);
        let files = &cluster.get_node(A).disk.files;
        let list_blocks =
            |(path, length): (String, u64)| (0..length).step_by(4096).map(move |offset| (path.clone(), offset));
        let (path, offset) = files.list_files().into_iter().flat_map(list_blocks).nth(block_index).unwrap();
        files.flip_bit(&path, offset + 40, 0);
        cluster.start_node(A);
        cluster.wait_for_convergence(SHARD);
        cluster.restart_node(A);
        cluster.wait_for_convergence(SHARD);
    }
}

#[test]
fn send_snapshot_and_truncate_when_running_leader_finds_corruption() {
    let mut cluster = Cluster::with_group(5);
    cluster.isolate_node(C);
    cluster.commit_entries(SHARD, 12);
    let files = cluster.get_node(A).disk.files.clone();
    let path = files.list_files()[1].0.clone();
    files.flip_bit(&path, 4096 + 100, 0);
    cluster.blocked_links.clear();
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.counts.snapshot_count, 1);
    cluster.wait_until(|cluster| {
        cluster.commit_entries(SHARD, 1);
        cluster.advance_time(500);
        files.list_files().iter().all(|(other_path, _)| *other_path != path)
    });
    assert!(cluster.history.get_applied_index(SHARD) < 22);
}

#[test]
fn rebuild_corrupt_replica_in_place() {
    for node in [A, B] {
        let mut cluster = Cluster::with_group(6);
        cluster.commit_entries(SHARD, 3);
        cluster.discard_replica(node, SHARD);
        cluster.wait_for_convergence(SHARD);
        assert_eq!(cluster.counts.snapshot_count, 1);
        assert_eq!(cluster.get_status(node, SHARD).unwrap().membership.position.index, 0);
    }
}

#[test]
fn rewrite_frame_after_failed_sync() {
    let mut cluster = create_single_node(7, ReplicationConfig::for_region("log".to_owned()));
    cluster.get_node(A).disk.files.fail_next_syncs(2);
    cluster.commit_entries(SHARD, 2);
    let (applied_index, durable_disk) =
        (cluster.history.get_applied_index(SHARD), cluster.get_node(A).disk.copy_disk());
    cluster.replace_disk(A, durable_disk);
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.history.get_applied_index(SHARD), applied_index + 1);
}

#[test]
fn fail_after_repeated_sync_errors() {
    let mut cluster = create_single_node(8, create_small_config());
    cluster.get_node(A).disk.files.fail_next_syncs(u32::MAX);
    cluster.assert_stopped();
    assert!(cluster.get_process(A).unwrap().replication.get_failure().unwrap().contains("injected fsync failure"));
}

#[test]
fn report_full_disk_and_resume_when_space_returns() {
    let mut cluster = create_single_node(9, ReplicationConfig::for_region("log".to_owned()));
    cluster.get_node(A).disk.files.set_capacity_bytes(0);
    // The pressure is reported while the pre-written space still accepts entries.
    while get_write_pressure(&cluster, A) != WritePressure::DiskFull {
        cluster.commit_entries(SHARD, 1);
    }
    let index = cluster.propose_entry(A, SHARD, 1 << 20).unwrap();
    cluster.assert_stopped();
    cluster.get_node(A).disk.files.set_capacity_bytes(1 << 30);
    cluster.wait_until(|cluster| {
        cluster.history.get_applied_index(SHARD) > index && get_write_pressure(cluster, A) == WritePressure::None
    });
}

/// Runs `process` on the disk of `A` for `duration_ms`. Its background jobs never finish.
fn run_without_background_jobs(cluster: &mut Cluster, process: &mut Process, duration_ms: u64) {
    let mut history = std::mem::take(&mut cluster.history);
    for _ in 0..duration_ms {
        process.context.now = process.context.now + Duration::from_millis(1);
        process.replication.flush(&mut process.context);
        for output in std::mem::take(&mut process.context.outputs) {
            if let Output::Job(id, job) = output
                && job.class != JobClass::Background
            {
                process.replication.handle_job(&mut process.context, id, job.run());
            }
        }
        process.drain_events(&mut cluster.get_node(A).disk, &mut history);
    }
    cluster.history = history;
}

#[test]
fn report_full_disk_before_an_entry_blocks_when_the_spare_segment_is_late() {
    // The disk fills before the first segment is half full, near its end, and after the log has outgrown it.
    for initial_entry_count in 0..20 {
        let config = ReplicationConfig::for_region("log".to_owned());
        let mut cluster = create_single_node(13, config.clone());
        cluster.kill_node(A);
        let context = TestContext::new(A, cluster.now, 13);
        let mut process = Process::open(context, config, &mut cluster.get_node(A).disk).unwrap();
        run_without_background_jobs(&mut cluster, &mut process, 5000);
        let mut entry_count = 0;
        while process.replication.get_write_pressure(SHARD) != WritePressure::DiskFull {
            if entry_count == initial_entry_count {
                cluster.get_node(A).disk.files.set_capacity_bytes(0);
            }
            let term = process.leader_terms[&SHARD];
            let index = process.replication.propose(SHARD, term, vec![1; 20_000].into()).unwrap();
            run_without_background_jobs(&mut cluster, &mut process, 20);
            assert_eq!(cluster.history.get_applied_index(SHARD), index, "initial_entry_count={initial_entry_count}");
            entry_count += 1;
        }
        assert!(entry_count > initial_entry_count, "the disk was reported as full while it had space");
    }
}

#[test]
fn transfer_leadership_away_from_stalled_disk() {
    let mut cluster = Cluster::with_group(10);
    cluster.get_node(A).disk.files.set_capacity_bytes(0);
    let index = cluster.propose_entry(A, SHARD, 100 << 10).unwrap();
    assert!(cluster.wait_until(|cluster| cluster.history.get_applied_index(SHARD) > index).as_millis() < 1000);
}

#[test]
fn bound_log_size_and_keep_idle_group() {
    let mut cluster = Cluster::with_group(11);
    let idle_shard = get_shard(1);
    cluster.create_group(idle_shard, &[B, C, A]);
    cluster.wait_for_convergence(idle_shard);
    cluster.commit_entries(idle_shard, 2);
    cluster.commit_entries(SHARD, 2000);
    cluster.advance_time(1000);
    assert!(cluster.get_node(B).disk.files.get_used_bytes() <= 512 << 10);

    cluster.kill_node(C);
    cluster.commit_entries(SHARD, 2000);
    cluster.advance_time(1000);
    assert!(cluster.get_node(A).disk.files.get_used_bytes() <= 1 << 20);

    [A, B, C].into_iter().for_each(|node| cluster.restart_node(node));
    cluster.wait_for_convergence(SHARD);
    cluster.wait_for_convergence(idle_shard);
    assert_eq!(cluster.counts.snapshot_count, 1);
}

#[test]
fn treat_exceeded_quota_as_full_disk() {
    let mut cluster = create_single_node(12, create_small_config());
    cluster.get_node(A).disk.files.set_quota_bytes(0);
    let index = cluster.propose_entry(A, SHARD, 100 << 10).unwrap();
    cluster.assert_stopped();
    assert_eq!(cluster.get_process(A).unwrap().replication.get_failure(), None);
    assert_eq!(get_write_pressure(&cluster, A), WritePressure::DiskFull);
    cluster.get_node(A).disk.files.set_quota_bytes(1 << 30);
    cluster.wait_until(|cluster| cluster.history.get_applied_index(SHARD) > index);
}

const MAX_LOG_AGE_MS: u64 = 14_000;
/// The log gets 70% of the erasure deadline.
const ERASURE_DEADLINE_MS: u64 = MAX_LOG_AGE_MS / 7 * 10;
const MARKER: &[u8] = b"the contents of an erased document";

fn create_aging_cluster(seed: u64) -> Cluster {
    // Without probes, each sync is that of a frame.
    let config = ReplicationConfig {
        max_log_age: Duration::from_millis(MAX_LOG_AGE_MS),
        disk_probe_interval: Duration::MAX,
        ..create_small_config()
    };
    let mut cluster = Cluster::new(seed, 3, config);
    cluster.create_group(SHARD, &[A, B, C]);
    cluster.wait_for_convergence(SHARD);
    cluster
}

fn commit_markers(cluster: &mut Cluster, entry_count: usize) {
    for entry_index in 0..entry_count {
        let term = cluster.get_status(A, SHARD).unwrap().term;
        let data = MARKER.repeat(1 + entry_index * 97 % 400).into();
        let index = cluster.update_replication(A, |replication| replication.propose(SHARD, term, data).unwrap());
        cluster.wait_until(|cluster| Some(cluster.history.get_applied_index(SHARD)) >= index);
    }
}

fn count_marked_files(cluster: &mut Cluster, node: NodeId) -> usize {
    cluster.get_node(node).disk.files.find_files_containing(MARKER).len()
}

#[test]
fn erase_old_entries_from_live_recycled_and_spare_segments() {
    // 300 entries fill and recycle many segments. The later load leaves those unused, or overwrites them in part.
    for (seed, (marker_count, later_entry_count)) in (20..).zip([(1, 0), (300, 0), (300, 1), (300, 40)]) {
        let mut cluster = create_aging_cluster(seed);
        commit_markers(&mut cluster, marker_count);
        assert!(count_marked_files(&mut cluster, A) > 0);
        let deadline = cluster.now + Duration::from_millis(ERASURE_DEADLINE_MS);
        while cluster.now + Duration::from_secs(1) < deadline {
            cluster.commit_entries(SHARD, later_entry_count);
            cluster.advance_time(500);
        }
        assert_eq!([A, B, C].map(|node| count_marked_files(&mut cluster, node)), [0; 3], "seed={seed}");
        assert_eq!(cluster.counts.snapshot_count, 0);

        cluster.advance_time(2 * ERASURE_DEADLINE_MS);
        let sync_count = cluster.counts.sync_count;
        cluster.advance_time(2 * ERASURE_DEADLINE_MS);
        assert_eq!(cluster.counts.sync_count, sync_count, "an idle log stops writing");
    }
}

#[test]
fn erase_old_entries_despite_restarts_and_a_replica_that_is_down() {
    let mut cluster = create_aging_cluster(30);
    commit_markers(&mut cluster, 100);
    cluster.kill_node(C);
    commit_markers(&mut cluster, 3);
    for _ in 0..4 {
        cluster.restart_node(B);
        cluster.advance_time(ERASURE_DEADLINE_MS / 4);
    }
    assert_eq!([A, B].map(|node| count_marked_files(&mut cluster, node)), [0; 2]);

    assert!(count_marked_files(&mut cluster, C) > 0);
    cluster.start_node(C);
    cluster.wait_for_convergence(SHARD);
    cluster.advance_time(ERASURE_DEADLINE_MS / 4);
    assert_eq!((count_marked_files(&mut cluster, C), cluster.counts.snapshot_count), (0, 1));
}

#[test]
fn keep_young_entries_for_a_lagging_replica_across_a_restart() {
    let mut cluster = create_aging_cluster(31);
    cluster.kill_node(C);
    cluster.commit_entries(SHARD, 20);
    [A, B].into_iter().for_each(|node| cluster.restart_node(node));
    cluster.advance_time(MAX_LOG_AGE_MS / 4 * 3);
    cluster.start_node(C);
    cluster.wait_for_convergence(SHARD);
    assert_eq!(cluster.counts.snapshot_count, 0);
}

/// Holds the log of A for a whole deadline, as a transfer to C does, while later entries fill and release segments.
fn hold_markers_for_a_transfer(seed: u64) -> Cluster {
    let mut cluster = create_aging_cluster(seed);
    cluster.kill_node(C);
    let snapshot_index = cluster.history.get_applied_index(SHARD);
    commit_markers(&mut cluster, 20);
    for round in 0..ERASURE_DEADLINE_MS / 100 {
        cluster.update_replication(A, |replication| replication.hold_log(SHARD, snapshot_index));
        cluster.commit_entries(SHARD, usize::from(round % 10 == 0));
        cluster.advance_time(100);
    }
    assert_eq!([A, B].map(|node| count_marked_files(&mut cluster, node)), [0, 0]);
    cluster
}

#[test]
fn keep_the_entries_after_a_snapshot_until_its_transfer_has_ended() {
    for (delay_ms, expected_snapshot_count) in [(ERASURE_DEADLINE_MS / 2, 0), (ERASURE_DEADLINE_MS / 2 * 3, 1)] {
        let mut cluster = hold_markers_for_a_transfer(32);
        cluster.advance_time(delay_ms);
        cluster.start_node(C);
        cluster.wait_for_convergence(SHARD);
        assert_eq!(cluster.counts.snapshot_count, expected_snapshot_count);
    }
}

#[test]
fn close_held_segments_after_their_transfer_has_ended() {
    // C either stays down, or catches up from the held segments.
    for should_start_follower in [false, true] {
        let mut cluster = hold_markers_for_a_transfer(32);
        cluster.advance_time(ERASURE_DEADLINE_MS / 2);
        let has_unlinked_files = [A, B].map(|node| cluster.get_node(node).disk.files.count_unlinked_open_files() > 0);
        assert_eq!(has_unlinked_files, [true, false]);
        if should_start_follower {
            cluster.start_node(C);
        }
        cluster.advance_time(ERASURE_DEADLINE_MS);
        let unlinked_file_count = cluster.get_node(A).disk.files.count_unlinked_open_files();
        assert_eq!(unlinked_file_count, 0, "should_start_follower={should_start_follower}");
        assert_eq!([A, B, C].map(|node| count_marked_files(&mut cluster, node)), [0; 3]);
    }
}

#[track_caller]
fn assert_restart_keeps_the_log(cluster: &mut Cluster, node: NodeId) {
    let last_index = cluster.get_status(node, SHARD).unwrap().last_index;
    cluster.restart_node(node);
    assert_eq!(cluster.get_status(node, SHARD).unwrap().last_index, last_index);
}

#[test]
fn restart_without_the_segments_that_only_a_transfer_has_held() {
    let mut cluster = hold_markers_for_a_transfer(33);
    assert_restart_keeps_the_log(&mut cluster, A);
    cluster.start_node(C);
    cluster.wait_for_convergence(SHARD);
}

#[test]
fn erase_old_entries_beside_entries_that_cannot_commit() {
    for seed in 0..40 {
        let mut cluster = create_aging_cluster(seed);
        commit_markers(&mut cluster, 1);
        [B, C].into_iter().for_each(|node| cluster.kill_node(node));
        // These span several segments.
        let last_index = (0..8).fold(0, |_, _| {
            cluster.advance_time(10);
            cluster.propose_entry(A, SHARD, 100 + 1000 * seed as usize % 20_000).unwrap()
        });
        cluster.advance_time(MAX_LOG_AGE_MS / 2);
        if seed > 0 {
            // The power fails between the start of the rewrite and the removal of the old segments.
            let sync_count = cluster.counts.sync_count;
            cluster.job_delay_us = 2000..4000;
            cluster.wait_until(|cluster| cluster.counts.sync_count > sync_count);
            cluster.advance_time(seed / 2);
            assert_restart_keeps_the_log(&mut cluster, A);
        }
        cluster.advance_time(ERASURE_DEADLINE_MS - MAX_LOG_AGE_MS / 2);
        assert_eq!(count_marked_files(&mut cluster, A), 0, "seed={seed}");
        assert_restart_keeps_the_log(&mut cluster, A);

        [B, C].into_iter().for_each(|node| cluster.start_node(node));
        cluster.wait_for_convergence(SHARD);
        assert!(cluster.history.get_applied_index(SHARD) > last_index, "the rewritten entries commit");
    }
}

#[test]
fn stop_rotating_recycled_segments_in_an_idle_log() {
    for marker_count in 270..300 {
        let mut cluster = create_aging_cluster(21);
        commit_markers(&mut cluster, marker_count);
        cluster.advance_time(ERASURE_DEADLINE_MS);
        assert_eq!([A, B, C].map(|node| count_marked_files(&mut cluster, node)), [0; 3], "marker_count={marker_count}");
        cluster.advance_time(10 * ERASURE_DEADLINE_MS);
        let sync_count = cluster.counts.sync_count;
        cluster.advance_time(2 * ERASURE_DEADLINE_MS);
        assert_eq!(cluster.counts.sync_count, sync_count, "an idle log keeps syncing: marker_count={marker_count}");
    }
}

#[test]
fn restart_after_the_release_of_a_replaced_entry_that_followed_the_base() {
    let mut cluster = create_aging_cluster(34);
    cluster.commit_entries(SHARD, 1);
    cluster.advance_time(ERASURE_DEADLINE_MS);
    cluster.isolate_node(A);
    cluster.propose_entry(A, SHARD, 100).unwrap();
    cluster.advance_time(MAX_LOG_AGE_MS / 2);
    cluster.blocked_links.clear();
    cluster.wait_for_convergence(SHARD);
    cluster.commit_entries(SHARD, 1);
    cluster.advance_time(1000);
    assert_restart_keeps_the_log(&mut cluster, A);
}

#[test]
fn keep_the_log_of_a_transfer_beyond_the_retention() {
    let config = create_small_config();
    // Twice the retention for a rebuild.
    let round_count = 16 * config.max_retained_log_bytes / 64_000;
    for has_leader_change in [false, true] {
        let mut cluster = Cluster::with_group(33);
        let write_round = |cluster: &mut Cluster| {
            (0..8).for_each(|_| _ = cluster.propose_entry(A, SHARD, 8000).expect("A leads"));
            cluster.advance_time(100);
        };
        // Only the snapshot that this test installs reaches C.
        [A, B].into_iter().for_each(|node| cluster.get_node(node).is_export_failing = true);
        cluster.kill_node(C);
        (0..30).for_each(|_| write_round(&mut cluster));
        cluster.start_node(C);
        let snapshot = cluster.get_process(A).unwrap().take_snapshot(SHARD).unwrap();
        let snapshot_index = cluster.history.get_applied_index(SHARD);
        for _ in 0..round_count {
            for node in [A, B] {
                cluster.update_replication(node, |replication| replication.hold_log(SHARD, snapshot_index));
            }
            write_round(&mut cluster);
        }
        if has_leader_change {
            cluster.update_replication(A, |replication| replication.transfer_leadership(SHARD, B).unwrap());
            cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(B));
        }
        let node = cluster.get_node(C);
        node.process.as_mut().unwrap().install_snapshot(&mut node.disk, SHARD, snapshot);
        cluster.wait_for_convergence(SHARD);
    }
}
