//! A replica without peers keeps every committed entry, or fails to start, when parts of its log are lost.

use crate::cluster::{A, B, C, Cluster, SHARD, create_small_config};
use crate::disk_tests::create_single_node;
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::file_system::{FileSystem, OpenOptions};
use hearthdb_replication::MembershipChange::{AddLearner, PromoteLearner};
use std::io::ErrorKind;

/// Returns a sole voter that has a checkpoint, and has truncated its log.
fn create_truncated_node(entry_count: usize) -> Cluster {
    let mut cluster = create_single_node(1, create_small_config());
    cluster.commit_entries(SHARD, 100);
    cluster.advance_time(1000);
    cluster.commit_entries(SHARD, entry_count);
    cluster
}

/// Returns the path and offset of each frame, in order.
fn list_frames(files: &MemoryFileSystem) -> Vec<(String, u64)> {
    let mut frames = Vec::new();
    for (path, contents) in files.read_files() {
        let salt = u64::from_str_radix(path.trim_end_matches(".log").rsplit_once('-').unwrap().1, 16).unwrap();
        let offsets =
            (0..contents.len()).step_by(4096).filter(|offset| contents[*offset..].starts_with(&salt.to_le_bytes()));
        frames.extend(offsets.map(|offset| (path.clone(), offset as u64)));
    }
    frames
}

fn assert_log_is_complete(cluster: &Cluster) {
    let last = cluster.get_process(A).unwrap().replication.get_last_position(SHARD);
    let applied_index = cluster.history.get_applied_index(SHARD);
    assert!(last.is_some_and(|last| last.index >= applied_index), "last={last:?} applied_index={applied_index}");
}

/// Corruption in the last frame looks like a torn write.
fn assert_each_corrupt_frame_is_rejected(cluster: &mut Cluster) {
    cluster.crash_node(A);
    let files = cluster.get_node(A).disk.files.clone();
    for (path, offset) in list_frames(&files).split_last().unwrap().1 {
        for byte_offset in [offset + 20, offset + 36] {
            files.flip_bit(path, byte_offset, 0);
            let result = cluster.try_start_node(A).map_err(|error| error.kind());
            assert_eq!(result, Err(ErrorKind::InvalidData), "path={path} offset={byte_offset}");
            files.flip_bit(path, byte_offset, 0);
        }
    }
}

#[test]
fn reject_any_corrupt_frame_of_a_truncated_log() {
    assert_each_corrupt_frame_is_rejected(&mut create_truncated_node(5));
}

#[test]
fn reject_any_corrupt_frame_after_an_override_without_checkpoint() {
    let mut cluster = Cluster::with_group(2);
    cluster.commit_entries(SHARD, 3);
    [B, C].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.restart_node(A);
    cluster.update_replication(A, |replication| assert!(replication.override_quorum(SHARD, &[B, C])));
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
    cluster.commit_entries(SHARD, 5);
    assert_each_corrupt_frame_is_rejected(&mut cluster);
}

/// Returns a group of three whose first voter, A, is down and has a checkpoint from before the others joined.
fn create_former_sole_voter() -> Cluster {
    let mut cluster = Cluster::new(4, 3, create_small_config());
    cluster.create_group(SHARD, &[A]);
    cluster.wait_for_convergence(SHARD);
    cluster.commit_entries(SHARD, 90);
    cluster.advance_time(1000);
    for change in [AddLearner(B), PromoteLearner(B), AddLearner(C), PromoteLearner(C)] {
        cluster.change_membership(change);
    }
    cluster.commit_entries(SHARD, 3);
    cluster.kill_node(A);
    cluster
}

#[test]
fn resume_an_interrupted_repair_of_a_former_sole_voter() {
    for operation_count in 0..30 {
        let mut cluster = create_former_sole_voter();
        let files = cluster.get_node(A).disk.files.clone();
        let (path, offset) = list_frames(&files).into_iter().nth_back(14).unwrap();
        files.flip_bit(&path, offset + 36, 0);
        cluster.isolate_node(A);
        files.fail_after_operations(operation_count);
        _ = cluster.try_start_node(A);
        cluster.restart_node(A);
        cluster.advance_time(2000);
        let leader = cluster.get_process(A).unwrap().replication.get_leader(SHARD);
        assert_ne!(leader, Some(A), "operation_count={operation_count}");
        cluster.blocked_links.clear();
        cluster.wait_for_convergence(SHARD);
    }
}

#[test]
fn reject_a_log_whose_newest_segment_is_missing_or_shortened() {
    for (entry_count, is_removed) in (0..20).flat_map(|entry_count| [(entry_count, true), (entry_count, false)]) {
        let mut cluster = create_truncated_node(entry_count);
        cluster.advance_time(100);
        cluster.crash_node(A);
        let files = cluster.get_node(A).disk.files.clone();
        let (path, offset) = list_frames(&files).pop().unwrap();
        match is_removed {
            true => files.remove_file(&path).unwrap(),
            false => files.open_file(&path, OpenOptions::default()).unwrap().set_length(offset).unwrap(),
        }
        let error = cluster.try_start_node(A).unwrap_err();
        assert!(error.to_string().contains("newest segment is missing or incomplete"), "{error}");
    }
}

#[test]
fn repair_any_corrupt_frame_of_a_former_sole_voter_from_its_peers() {
    for frame_index in 0.. {
        let mut cluster = create_former_sole_voter();
        let files = cluster.get_node(A).disk.files.clone();
        let Some((path, offset)) = list_frames(&files).into_iter().nth(frame_index) else { break };
        files.flip_bit(&path, offset + 36, 0);
        cluster.isolate_node(A);
        cluster.start_node(A);
        cluster.advance_time(500);
        cluster.restart_node(A);
        cluster.advance_time(2000);
        assert_ne!(cluster.get_process(A).unwrap().replication.get_leader(SHARD), Some(A), "frame_index={frame_index}");
        cluster.blocked_links.clear();
        cluster.wait_for_convergence(SHARD);
    }
}

#[test]
fn reject_a_log_without_its_oldest_segments() {
    let mut cluster = create_truncated_node(25);
    cluster.crash_node(A);
    let files = cluster.get_node(A).disk.files.clone();
    let (active_path, _) = list_frames(&files).pop().unwrap();
    for (path, _) in files.list_files().iter().filter(|(path, _)| *path < active_path) {
        files.remove_file(path).unwrap();
    }
    assert_eq!(cluster.try_start_node(A).unwrap_err().kind(), ErrorKind::InvalidData);
}

/// The removed files become, in turn, the active segment, spares and recycled segments. An obsolete segment is in that
/// state too if the log has removed it and then failed to sync the directory.
#[test]
fn keep_entries_that_follow_the_removal_of_open_segments() {
    for entry_count in [1, 20, 50, 80, 120] {
        let mut cluster = create_truncated_node(25);
        let files = cluster.get_node(A).disk.files.clone();
        files.list_files().iter().for_each(|(path, _)| files.remove_file(path).unwrap());
        files.sync_directory(&cluster.config.log_directory).unwrap();
        for _ in 0..entry_count {
            cluster.commit_entries(SHARD, 1);
            cluster.advance_time(20);
        }
        cluster.restart_node(A);
        assert_log_is_complete(&cluster);
    }
}

#[test]
fn recycle_no_removed_segment() {
    for entry_count in [20, 40, 60] {
        let mut cluster = create_single_node(3, create_small_config());
        cluster.commit_entries(SHARD, 70);
        let files = cluster.get_node(A).disk.files.clone();
        let (active_path, _) = list_frames(&files).pop().unwrap();
        for (path, _) in files.list_files().iter().filter(|(path, _)| *path < active_path) {
            files.remove_file(path).unwrap();
        }
        cluster.advance_time(1000);
        cluster.commit_entries(SHARD, entry_count);
        cluster.restart_node(A);
        assert_log_is_complete(&cluster);
    }
}

#[test]
fn keep_entries_after_a_start_that_could_not_read_the_checkpoint() {
    let mut cluster = create_truncated_node(5);
    cluster.kill_node(A);
    let checkpoints = std::mem::take(&mut cluster.get_node(A).disk.checkpoints);
    cluster.start_node(A);
    cluster.advance_time(100);
    cluster.kill_node(A);
    cluster.get_node(A).disk.checkpoints = checkpoints;
    cluster.start_node(A);
    for entry_count in [1, 40, 1] {
        assert_log_is_complete(&cluster);
        cluster.wait_for_convergence(SHARD);
        cluster.commit_entries(SHARD, entry_count);
        cluster.advance_time(200);
        cluster.restart_node(A);
    }
}

/// The spare stays, so for some `entry_count` the next frame goes to it, and no write touches a removed file.
#[test]
fn keep_entries_after_the_removal_of_a_full_segment() {
    for entry_count in 1..60 {
        let mut cluster = create_single_node(3, create_small_config());
        (0..entry_count).for_each(|_| cluster.commit_entries(SHARD, 1));
        let files = cluster.get_node(A).disk.files.clone();
        let (active_path, _) = list_frames(&files).pop().unwrap();
        files.remove_file(&active_path).unwrap();
        files.sync_directory(&cluster.config.log_directory).unwrap();
        cluster.commit_entries(SHARD, 1);
        cluster.restart_node(A);
        assert_log_is_complete(&cluster);
    }
}
