//! Lists the keyspaces that a checkpoint visits, and starts their reads early and in few requests. Blocks.

use super::ImageShard;
use super::dead_range::SegmentRange;
use super::keyspace::Image;
use super::policy;
use crate::changes::{ChangeSet, KeyspaceChanges};
use crate::error::Result;
use crate::table::TableSource;
use crate::table::builder::is_reusable;
use crate::table::cache::BlockCache;
use crate::table::reader::Reader;
use crate::{KeyspaceId, ReadMode};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

/// Reads start one batch ahead. A batch ends at either size.
const BATCH_KEYSPACE_COUNT: usize = 128;
const BATCH_READ_BYTES: u64 = 1 << 20;
/// Reading this many unneeded bytes costs about as much as another request.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// A run of the keyspace table is read whole if it has at most this much per visited keyspace.
const MAX_DESCRIPTOR_READ_BYTES: u64 = 4 << 10;

/// Why a checkpoint visits keyspaces, apart from their changes.
pub(super) struct VisitReasons {
    /// Their deltas are to be merged. In ascending order.
    pub due_keyspaces: Vec<KeyspaceId>,
    /// They have a merge or a purge left to do.
    pub maintained_keyspaces: BTreeSet<KeyspaceId>,
    pub collected_segments: BTreeSet<u64>,
}

pub(super) struct PlannedKeyspace<'a> {
    pub keyspace: KeyspaceId,
    pub image: Image,
    pub changes: Option<&'a KeyspaceChanges>,
    pub delta_action: DeltaAction,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DeltaAction {
    Keep,
    Merge,
    /// A delta has outlived most of its segment, so the keyspace is probably idle.
    Compress,
}

pub(super) struct Planner<'a> {
    shard: &'a ImageShard,
    change_set: &'a ChangeSet,
    reasons: VisitReasons,
    descriptors: Vec<u8>,
    /// In ascending order, each with its range of `descriptors`, which is empty for a new keyspace.
    unplanned: std::vec::IntoIter<(KeyspaceId, Range<usize>)>,
    planned: VecDeque<PlannedKeyspace<'a>>,
    last_batch_length: usize,
}

impl<'a> Planner<'a> {
    pub fn new(shard: &'a ImageShard, change_set: &'a ChangeSet, reasons: VisitReasons) -> Result<Self> {
        shard.directory.check_intact()?;
        let mut keyspaces = Vec::from_iter(change_set.keyspaces.keys().copied());
        keyspaces.extend(reasons.due_keyspaces.iter().chain(&reasons.maintained_keyspaces));
        for number in &reasons.collected_segments {
            let (segment, usage) = &shard.segments[number];
            keyspaces.extend(segment.read_footer(usage)?.keyspaces);
        }
        keyspaces.sort_unstable();
        keyspaces.dedup();

        let max_run_bytes = keyspaces.len() as u64 * MAX_DESCRIPTOR_READ_BYTES;
        let dense_runs = shard.keyspace_table.runs.iter().filter(|run| run.get_raw_bytes() <= max_run_bytes);
        start_reads(shard, dense_runs.flat_map(|run| &run.tables).map(SegmentRange::of_table).collect());
        let cache = BlockCache::for_sequential_reads(shard.directory.resources.sizes);
        let reader = Reader { cache: &cache, mode: ReadMode::Blocking };
        let (mut descriptors, mut unplanned) = (Vec::new(), Vec::with_capacity(keyspaces.len()));
        for keyspace in keyspaces {
            let (start, key) = (descriptors.len(), keyspace.0.to_be_bytes());
            descriptors.extend_from_slice(&reader.get(shard.keyspace_table.get_runs(), &key)?.unwrap_or_default());
            unplanned.push((keyspace, start..descriptors.len()));
            if unplanned.len().is_multiple_of(BATCH_KEYSPACE_COUNT) {
                hearthdb_base::yield_cpu();
            }
        }
        let (unplanned, planned) = (unplanned.into_iter(), VecDeque::new());
        Ok(Self { shard, change_set, reasons, descriptors, unplanned, planned, last_batch_length: 0 })
    }

    /// Returns the keyspaces that need work, in ascending order.
    pub fn take_next_keyspace(&mut self) -> Result<Option<PlannedKeyspace<'a>>> {
        while self.planned.len() <= self.last_batch_length && self.unplanned.len() > 0 {
            self.plan_batch()?;
        }
        if let Some(changes) = self.planned.get(1).and_then(|next| next.changes) {
            changes.newest_rows.prefetch_newest_rows();
        }
        Ok(self.planned.pop_front())
    }

    fn plan_batch(&mut self) -> Result<()> {
        let (initial_length, mut ranges, mut read_bytes) = (self.planned.len(), Vec::<SegmentRange>::new(), 0);
        while self.planned.len() - initial_length < BATCH_KEYSPACE_COUNT
            && read_bytes < BATCH_READ_BYTES
            && let Some((keyspace, descriptor_range)) = self.unplanned.next()
        {
            let image = match &self.descriptors[descriptor_range] {
                [] => Image::default(),
                descriptor => Image::decode(descriptor, &self.shard.segments)?,
            };
            let range_count = ranges.len();
            self.planned.extend(self.plan_keyspace(keyspace, image, &mut ranges));
            read_bytes += ranges[range_count..].iter().map(|range| range.length).sum::<u64>();
        }
        self.last_batch_length = self.planned.len() - initial_length;
        start_reads(self.shard, ranges);
        Ok(())
    }

    /// Adds the tables that the job is likely to read to `ranges`. Returns `None` if the keyspace needs no work.
    fn plan_keyspace(
        &self,
        keyspace: KeyspaceId,
        image: Image,
        ranges: &mut Vec<SegmentRange>,
    ) -> Option<PlannedKeyspace<'a>> {
        let (sizes, changes) = (&self.shard.directory.resources.sizes, self.change_set.keyspaces.get(&keyspace));
        let is_collected = |number: u64| self.reasons.collected_segments.contains(&number);
        let deltas = &image.runs[..policy::count_deltas(&image, sizes)];
        let has_collected_delta =
            deltas.iter().flat_map(|run| &run.tables).any(|table| is_collected(table.file_number));
        let is_due = has_collected_delta || self.reasons.due_keyspaces.binary_search(&keyspace).is_ok();
        let delta_action = match changes {
            None if has_collected_delta && !deltas.iter().all(|run| run.is_compressed()) => DeltaAction::Compress,
            None if is_due && deltas.len() > 1 => DeltaAction::Merge,
            Some(_) if is_due => DeltaAction::Merge,
            _ => DeltaAction::Keep,
        };
        let is_written = changes.is_some() || delta_action != DeltaAction::Keep;
        let merged_run_count = if is_written && !changes.is_some_and(|changes| changes.is_dropped) {
            let new_bytes = changes.map_or(0, |changes| changes.newest_rows.get_size_bytes());
            policy::count_runs_to_merge(&image, new_bytes, delta_action != DeltaAction::Keep, sizes)
        } else {
            0
        };
        let mut needs_work = is_written || self.reasons.maintained_keyspaces.contains(&keyspace);
        for (run_index, run) in image.get_runs().enumerate() {
            for table in run {
                needs_work |= is_collected(table.file_number);
                if is_collected(table.file_number)
                    || (run_index < merged_run_count && !is_reusable(&table.summary, sizes))
                {
                    ranges.push(SegmentRange::of_table(table));
                }
            }
        }
        needs_work.then_some(PlannedKeyspace { keyspace, image, changes, delta_action })
    }
}

fn start_reads(shard: &ImageShard, mut ranges: Vec<SegmentRange>) {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let is_near =
            next.segment_number == previous.segment_number && next.offset <= previous.get_offsets().end + MAX_GAP_BYTES;
        if is_near {
            previous.length = next.get_offsets().end - previous.offset;
        }
        is_near
    });
    ranges.iter().for_each(|range| shard.segments[&range.segment_number].0.prefetch_range(range.get_offsets()));
}
