//! Finds the keyspaces that a purge must rewrite. Blocks.

use super::keyspace::Image;
use super::{ImageShard, policy};
use crate::error::Result;
use crate::resources::Resources;
use crate::table::merge::{MergeInput, visit_merged_rows};
use crate::{KeyspaceId, ReadMode};
use std::ops::ControlFlow;

/// The most keyspaces that one job purges.
pub(super) const MAX_PURGED_KEYSPACE_COUNT: usize = 1024;
/// The most descriptors that one step of a pass reads.
const MAX_VISITED_KEYSPACE_COUNT: usize = 16 << 10;

/// Returns whether `image` may hold a tombstone or a replaced row. It looks up the keys of the newer runs in the older
/// ones, unless they are so many that the lookups would delay the shard's checkpoints.
pub(super) fn may_have_dead_rows(image: &Image, resources: &Resources) -> Result<bool> {
    let newer_runs = image.runs.split_last().map_or(&[][..], |(_, newer_runs)| newer_runs);
    let newer_bytes: u64 = newer_runs.iter().map(|run| run.get_raw_bytes()).sum();
    if image.has_tombstones() || newer_bytes > policy::get_maintenance_bytes(&resources.sizes) {
        return Ok(true);
    }
    let reader = resources.get_reader(ReadMode::Blocking);
    for (run_index, run) in newer_runs.iter().enumerate() {
        let flow = visit_merged_rows(vec![MergeInput::from_tables(&run.tables, &[])?], |key, _| {
            let older_row = reader.find_row(image.get_runs().skip(run_index + 1), key)?;
            Ok(if older_row.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if flow.is_break() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the keyspaces that the step of a pass from `start` on purges, and the start of the next step.
pub(super) fn select_pass_step(shard: &ImageShard, start: KeyspaceId) -> Result<(Vec<KeyspaceId>, Option<KeyspaceId>)> {
    let (mut selected_keyspaces, mut visited_count, mut selected_bytes) = (Vec::new(), 0, 0);
    let max_bytes = policy::get_maintenance_bytes(&shard.directory.resources.sizes);
    let next_keyspace = shard.visit_descriptors(start, |keyspace, descriptor| {
        if visited_count >= MAX_VISITED_KEYSPACE_COUNT
            || selected_keyspaces.len() >= MAX_PURGED_KEYSPACE_COUNT
            || selected_bytes >= max_bytes
        {
            return Ok(ControlFlow::Break(()));
        }
        visited_count += 1;
        let image = Image::decode(descriptor, &shard.segments)?;
        let may_need_merge = image.runs.len() > 1 || image.has_tombstones();
        if may_need_merge || !image.encoded_dead_ranges.is_empty() {
            selected_keyspaces.push(keyspace);
            selected_bytes += if may_need_merge { image.get_raw_bytes() } else { 0 };
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok((selected_keyspaces, next_keyspace))
}
