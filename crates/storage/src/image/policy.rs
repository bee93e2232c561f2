//! Decides which runs to merge and which segments to collect. Performs no I/O.
//!
//! A run of a few blocks is a *delta*. Small changes become a new delta without reading anything, and the deltas are
//! merged when the `DeltaRotation` passes. They are not compressed, because they are soon read and written again.
//!
//! Every other run is kept larger than all newer ones together. The number of runs, and of times that a row is
//! rewritten, is then logarithmic in the size of its keyspace and independent of the shard's.
//! `journal/storage/checkpoint-cost.md` compares other thresholds.

use super::keyspace::{Image, sum_raw_bytes};
use super::segment::{SegmentMap, SegmentUsage};
use crate::resources::Sizes;
use crate::table::{Table, find_table};
use hearthdb_base::file_system::DIRECT_IO_ALIGNMENT;
use std::collections::BTreeSet;
use std::ops::Range;

const MAX_DELTA_BLOCK_COUNT: u64 = 3;
/// A keyspace that the rotation keeps missing merges its deltas at this count.
const MAX_DELTA_COUNT: usize = 8;
/// Beyond this many runs, a checkpoint merges whatever that costs, which slows the writers down.
pub(super) const MAX_RUN_COUNT: usize = 20;
/// Dead bytes may reach this fraction of a shard's live bytes.
const LIVE_BYTES_PER_DEAD_BYTE: u64 = 3;
/// A segment with this many times its live bytes is collected even below that bound, because that costs little.
const NEARLY_EMPTY_RATIO: u64 = 16;
/// A shard with almost no data may have about this many segments.
const MAX_SMALL_SEGMENT_COUNT: u64 = 16;
const LATE_PURGE_FACTOR: u64 = 16;

/// Returns the bytes that one job may write for merge steps, and again for collection.
pub(super) fn get_maintenance_bytes(sizes: &Sizes) -> u64 {
    2 * sizes.merge_step_bytes
}

/// Returns the bytes that one job may read for purges. A late one gets more, which delays the shard's checkpoints and so
/// slows the writers that compete with it. `spare_disk_bytes` must hold the job's output twice.
pub(super) fn get_purge_bytes(sizes: &Sizes, is_late: bool, spare_disk_bytes: i64) -> u64 {
    let normal_bytes = get_maintenance_bytes(sizes);
    let max_bytes = if is_late { LATE_PURGE_FACTOR * normal_bytes } else { normal_bytes };
    (spare_disk_bytes.max(0) as u64 / 2).clamp(normal_bytes, max_bytes)
}

/// Returns whether deleted and replaced rows are more than half of an image.
fn is_mostly_dead(raw_bytes: u64, live_bytes: u64, sizes: &Sizes) -> bool {
    raw_bytes > 2 * live_bytes + sizes.block_bytes as u64
}

/// Returns whether a run of this size is a delta.
pub(super) fn is_delta(raw_bytes: u64, sizes: &Sizes) -> bool {
    raw_bytes < (MAX_DELTA_BLOCK_COUNT * sizes.block_bytes as u64).min(sizes.table_bytes as u64 / 4)
}

/// Returns how many of the newest runs are deltas.
pub(super) fn count_deltas(image: &Image, sizes: &Sizes) -> usize {
    image.runs.iter().take_while(|run| is_delta(run.get_raw_bytes(), sizes)).count()
}

/// Returns how many of the newest runs to merge with `new_bytes` of changes, which `image.live_bytes` already counts.
/// Small changes become one more delta unless the merge of the deltas `is_due`.
pub(super) fn count_runs_to_merge(image: &Image, new_bytes: u64, is_due: bool, sizes: &Sizes) -> usize {
    let should_merge_all = is_mostly_dead(image.get_raw_bytes() + new_bytes, image.live_bytes, sizes);
    if !is_due && !should_merge_all && is_delta(new_bytes, sizes) && count_deltas(image, sizes) < MAX_DELTA_COUNT {
        return 0;
    }
    let (mut merged_count, mut newer_run_bytes) = (0, 0);
    for (run_index, run) in image.runs.iter().enumerate() {
        let run_bytes = run.get_raw_bytes();
        if run.is_merging || newer_run_bytes + run_bytes > sizes.merge_step_bytes {
            break;
        }
        if should_merge_all
            || is_delta(run_bytes, sizes)
            || should_merge_run(run_bytes, new_bytes + newer_run_bytes, sizes)
        {
            merged_count = run_index + 1;
        }
        newer_run_bytes += run_bytes;
    }
    merged_count
}

/// Returns whether a run of `run_bytes` should be merged with the `newer_bytes` above it.
fn should_merge_run(run_bytes: u64, newer_bytes: u64, sizes: &Sizes) -> bool {
    run_bytes <= newer_bytes && !is_delta(newer_bytes, sizes)
}

/// Returns the index of the newest run that should be merged, in steps, into the next older one.
pub(super) fn find_run_to_merge(image: &Image, sizes: &Sizes) -> Option<usize> {
    let should_merge_all = is_mostly_dead(image.get_raw_bytes(), image.live_bytes, sizes);
    let mut newer_bytes = 0;
    image.runs.array_windows().position(|[newer, older]| {
        newer_bytes += Some(newer.get_raw_bytes()).filter(|raw_bytes| !is_delta(*raw_bytes, sizes)).unwrap_or(0);
        let is_small = should_merge_run(older.get_raw_bytes(), newer_bytes, sizes);
        // A run that joined a purge would use its budget.
        let can_merge = !older.is_merging && (newer.is_purging || !older.is_purging);
        newer.is_merging || (can_merge && (is_small || should_merge_all || newer.is_purging))
    })
}

/// Returns how many leading tables of `newer` the next step merges, and the tables of `older` that they overlap.
pub(super) fn select_merge_step(newer: &[Table], older: &[Table], sizes: &Sizes) -> (usize, Range<usize>) {
    let start = find_table(older, &newer[0].summary.first_key);
    let (mut newer_count, mut end, mut step_bytes) = (0, start, 0);
    while let Some(table) = newer.get(newer_count)
        && step_bytes < sizes.merge_step_bytes
    {
        let overlap_count = older[end..].partition_point(|other| other.summary.first_key <= table.summary.last_key);
        step_bytes += table.summary.raw_bytes + sum_raw_bytes(&older[end..end + overlap_count]);
        newer_count += 1;
        end += overlap_count;
    }
    (newer_count, start..end)
}

/// Returns the first tables with tombstones of the oldest run. It has any only if the run below it became empty.
pub(super) fn select_tombstone_step(tables: &[Table], sizes: &Sizes) -> Option<Range<usize>> {
    let start = tables.iter().position(|table| table.summary.has_tombstones)?;
    let max_table_count = (sizes.merge_step_bytes / sizes.table_bytes as u64) as usize;
    Some(start..tables.len().min(start + max_table_count))
}

/// Returns as many of the `segments_to_rewrite` segments as one job may move.
pub(super) fn select_segments_to_rewrite(
    segments: &SegmentMap,
    segments_to_rewrite: &BTreeSet<u64>,
    sizes: &Sizes,
) -> BTreeSet<u64> {
    let mut moved_bytes = 0;
    let selected_numbers = segments_to_rewrite.iter().take_while(|number| {
        let has_budget = moved_bytes < get_maintenance_bytes(sizes);
        moved_bytes += segments[number].1.live_bytes;
        has_budget
    });
    selected_numbers.copied().collect()
}

/// Returns the segments whose live tables the next job should move, emptiest first, so that they can be deleted.
///
/// Every file counts as some dead bytes, which makes the same rule combine small segments. Once collection starts it
/// goes a quarter below the bound, so that it does not start again at once.
pub(super) fn select_segments_to_collect(segments: &SegmentMap, sizes: &Sizes) -> BTreeSet<u64> {
    let file_cost_bytes = (sizes.table_bytes / 4 + DIRECT_IO_ALIGNMENT) as u64;
    let get_dead_bytes = |usage: &SegmentUsage| usage.data_bytes + file_cost_bytes - usage.live_bytes;
    let live_bytes: u64 = segments.values().map(|(_, usage)| usage.live_bytes).sum();
    let mut dead_bytes: u64 = segments.values().map(|(_, usage)| get_dead_bytes(usage)).sum();
    let max_dead_bytes = live_bytes / LIVE_BYTES_PER_DEAD_BYTE + MAX_SMALL_SEGMENT_COUNT * file_cost_bytes;
    let target_dead_bytes = if dead_bytes > max_dead_bytes { max_dead_bytes / 4 * 3 } else { u64::MAX };
    let is_nearly_empty = |usage: &SegmentUsage| {
        usage.data_bytes > usage.live_bytes * NEARLY_EMPTY_RATIO + 2 * DIRECT_IO_ALIGNMENT as u64
    };
    let mut candidates: Vec<_> = segments.iter().map(|(number, (_, usage))| (*number, usage)).collect();
    candidates.retain(|(_, usage)| dead_bytes > target_dead_bytes || is_nearly_empty(usage));
    candidates.sort_by_key(|(_, usage)| (usage.live_bytes << 10) / get_dead_bytes(usage));
    let (mut selected_numbers, mut moved_bytes) = (BTreeSet::new(), 0);
    for (number, usage) in candidates {
        if (dead_bytes <= target_dead_bytes && !is_nearly_empty(usage)) || moved_bytes >= get_maintenance_bytes(sizes) {
            continue;
        }
        selected_numbers.insert(number);
        dead_bytes -= get_dead_bytes(usage);
        moved_bytes += usage.live_bytes;
    }
    selected_numbers
}
