//! Decides when old segments are released, and requests the checkpoints that allow it.
//!
//! # Invariants
//! - An entry stays in the log until a durable checkpoint covers it.
//! - Every group, tombstones included, has a state record in a retained segment.
//! - No segment stays in the directory beyond `max_log_age` once its applied entries are checkpointed, so that erased data
//!   leaves the log. Its other entries are written again, and a segment that a snapshot's transfer or a running catch-up needs is
//!   detached.

use crate::Replication;
use crate::group::{Group, Groups};
use crate::shared_state::SharedGroupState;
use hearthdb_base::ShardId;
use hearthdb_protocol::replication::DiskSpace;
use std::time::Duration;

/// How much more log is retained for a follower whose rebuild is in progress, since truncation would restart it.
const REBUILD_RETENTION_FACTOR: u64 = 8;
/// The retention near the disk's reserve, in segments. It covers the entries in flight to a running follower.
const MIN_RETAINED_SEGMENT_COUNT: u64 = 2;

impl Replication {
    /// Keeps the entries after `snapshot_index` readable beyond `max_log_age`, without which a longer transfer could
    /// never succeed. Call it about ten times per second while the snapshot is being sent.
    pub fn hold_log(&mut self, shard: ShardId, snapshot_index: u64) {
        if let Some(frame) = self.groups.get(&shard).and_then(|group| group.entries.get_frame(snapshot_index + 1)) {
            self.shared.log.hold_frame(frame, self.shared.now);
        }
    }
}

/// The log that is written during a snapshot's transfer does not count against the retention, until the catch-up that
/// follows has ended. Otherwise a transfer that is long enough would always be followed by another.
/// Returns whether a transfer is running, which every member of its group must be able to continue as the leader.
fn update_transfer_log_bytes(shared: &mut SharedGroupState, groups: &Groups) -> bool {
    let running_bytes = shared.log.count_transfer_bytes(&shared.config, shared.now);
    let is_rebuilding = running_bytes > 0 || groups.values().any(|group| group.is_rebuilding_follower(shared));
    let has_space = shared.get_disk_health().space == DiskSpace::Available;
    shared.transfer_log_bytes =
        if is_rebuilding && has_space { shared.transfer_log_bytes.max(running_bytes) } else { 0 };
    running_bytes > 0 && has_space
}

pub fn truncate_log(shared: &mut SharedGroupState, groups: &mut Groups) {
    // A limit per call spreads the checkpoints over time.
    let mut remaining_request_count = groups.len().div_ceil(16);
    let aged_frame = shared.log.find_aged_frame(shared.now);
    // Moves that wait for space write nothing, so without a checkpoint the log would keep that space until `max_log_age`.
    let blocks_moves = shared.move_limit_bytes == 0 && !shared.is_space_low;
    let checkpoint_log_bytes = if blocks_moves { 0 } else { shared.config.checkpoint_log_bytes };
    let checkpoint_frame = shared.log.find_expired_frame(checkpoint_log_bytes).max(aged_frame);
    // The log for a failed replica must not take the space without which the others refuse writes and snapshots.
    let min_retained_bytes = MIN_RETAINED_SEGMENT_COUNT * shared.config.max_segment_bytes;
    let excess_frame = if shared.is_near_reserve { shared.log.find_expired_frame(min_retained_bytes) } else { 0 };
    // A replica that waits for a snapshot never learns whether its last entries are committed. Copies of more than a
    // segment would soon be in excess themselves.
    let should_copy_excess = excess_frame > 0
        && groups.values().map(Group::get_unapplied_bytes).sum::<u64>() <= shared.config.max_segment_bytes;
    let rewritten_frame = if should_copy_excess { aged_frame.max(excess_frame) } else { aged_frame };
    for group in groups.values_mut() {
        if remaining_request_count > 0 && group.request_checkpoint(shared, checkpoint_frame) {
            remaining_request_count -= 1;
        }
        group.rewrite_unapplied_entries(shared, rewritten_frame);
    }

    let retained_bytes = if shared.log.is_disk_full() { 0 } else { shared.config.max_retained_log_bytes };
    let retained_frame = shared.log.find_expired_frame(retained_bytes);
    let held_frame = shared.log.find_first_held_frame(&shared.config, shared.now);
    let has_transfer = update_transfer_log_bytes(shared, groups);
    let rebuilding_bytes = retained_bytes.saturating_mul(REBUILD_RETENTION_FACTOR);
    let rebuilding_frame = shared.log.find_expired_frame(rebuilding_bytes.saturating_add(shared.transfer_log_bytes));
    // A snapshot in place of the rest of a catch-up would be followed by a longer one, because no commit waits for it.
    let catch_up_frames = groups.values().filter_map(|group| group.find_catch_up_frame(shared));
    let unheld_frame = catch_up_frames.chain(held_frame).fold(aged_frame, |unheld, held| unheld.min(held - 1));
    while let Some(frame) = shared.log.get_truncation_frame() {
        let is_obsolete = groups.values().all(|group| {
            let is_rebuilding = (has_transfer && held_frame <= Some(frame)) || group.is_rebuilding_follower(shared);
            let expired_frame = if is_rebuilding {
                rebuilding_frame
            } else if group.may_hold_last_copy(shared) {
                retained_frame
            } else {
                retained_frame.max(excess_frame)
            };
            group.is_checkpointed(frame) && (frame <= expired_frame.max(unheld_frame) || group.is_replicated(frame))
        });
        if !is_obsolete {
            break;
        }
        groups.values_mut().for_each(|group| group.release_frames(shared, frame));
        shared.log.retire_oldest_segment();
    }

    while let Some(frame) = shared.log.get_detachment_frame()
        && frame <= aged_frame
        && groups.values().all(|group| group.is_checkpointed(frame))
    {
        let file = shared.log.detach_segment();
        groups.values_mut().for_each(|group| group.write_state(shared));
        shared.log.release_file(file);
    }

    let first_frame = shared.log.get_first_attached_frame();
    let previous = shared.overdue_frame.filter(|(frame, _)| *frame == first_frame);
    shared.overdue_frame = (first_frame <= aged_frame).then(|| previous.unwrap_or((first_frame, shared.now)));
    shared.erasure_lag_gauge.set(shared.overdue_frame.map_or(Duration::ZERO, |(_, time)| shared.now - time));
}
