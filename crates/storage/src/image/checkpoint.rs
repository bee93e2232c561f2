//! The one job that writes a shard: it stores changes, merges runs, collects segments and erases.
//!
//! It visits each affected keyspace once, in ascending order, and the keyspace table last. A shard runs one such job at
//! a time and the job modifies nothing that can be read, so readers need no locks and a failed job leaves no trace.

use super::ImageShard;
use super::dead_range::{SegmentRange, coalesce_ranges, decode_ranges, encode_ranges};
use super::erasure::{Clock, ErasureState};
use super::keyspace::{Image, Run};
use super::planner::{DeltaAction, PlannedKeyspace, Planner, VisitReasons};
use super::policy;
use super::purge::{MAX_PURGED_KEYSPACE_COUNT, may_have_dead_rows, select_pass_step};
use super::segment::{FIRST_RECEIVED_NUMBER, Segment};
use super::segment_writer::{Lifetime, SegmentWriter};
use super::size_estimate::estimate_new_size_bytes;
use crate::changes::ChangeSet;
use crate::error::{Result, StorageError};
use crate::layer::NewRows;
use crate::resources::Sizes;
use crate::shard_directory::ObsoletePath;
use crate::table::builder::{RunBuilder, TableBuffers, TableLimits, TableOutput};
use crate::table::merge::{MergeInput, RowSlice, merge_inputs};
use crate::table::{Table, TableSummary};
use crate::{KeyspaceId, ReadMode};
use hearthdb_base::cluster_version::is_version_5_active;
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// An image keeps this many dead ranges, and one for each table, before it releases them without a purge.
const MAX_DEAD_RANGE_COUNT: usize = 64;

pub(crate) struct WriteOutput {
    pub stored: Arc<ImageShard>,
    /// What becomes obsolete if the manifest of `stored` is written.
    pub replaced_paths: Vec<ObsoletePath>,
    /// What becomes obsolete if it is not.
    pub created_paths: Vec<String>,
}

/// Writes and syncs the successor of `shard`, except its manifest, with a bounded amount of maintenance. Blocks.
pub(crate) fn write_checkpoint(
    shard: &Arc<ImageShard>,
    changes: &ChangeSet,
    clock: Clock,
    should_advance_pass: bool,
    spare_disk_bytes: i64,
) -> Result<WriteOutput> {
    shard.directory.readers.register_shard(shard);
    let (sizes, mut erasure) = (shard.directory.resources.sizes, shard.erasure.clone());
    erasure.start_job(clock);
    erasure.erase_ranges(shard, clock)?;
    let mut collected_segments = policy::select_segments_to_collect(&shard.segments, &sizes);
    collected_segments.extend(policy::select_segments_to_rewrite(
        &shard.segments,
        &erasure.segments_to_rewrite,
        &sizes,
    ));
    let mut pass_keyspaces = Vec::new();
    if should_advance_pass
        && erasure.purging_keyspaces.is_empty()
        && let Some(start) = erasure.resume_pass()
    {
        let next_keyspace;
        (pass_keyspaces, next_keyspace) = select_pass_step(shard, start)?;
        erasure.advance_pass(next_keyspace, clock);
    }
    if !changes.keyspaces.is_empty() {
        erasure.record_change(clock);
    }
    let is_purge_late = erasure.is_purge_late(clock, &shard.directory.resources.options.settings);
    let mut shard = Cow::Borrowed(&**shard);
    for (segment, usage) in &changes.received_segments {
        shard.to_mut().segments.insert(segment.number, (segment.clone(), *usage));
    }
    let mut writer = CheckpointWriter {
        shard: &shard,
        new_numbers: shard.directory.next_file_number.load(Ordering::Relaxed)..FIRST_RECEIVED_NUMBER,
        sizes,
        clock,
        segments: SegmentWriter::new(&shard.directory),
        buffers: TableBuffers::default(),
        keyspace: None,
        keyspace_ranges: Vec::new(),
        collected_segments,
        live_bytes: shard.segments.iter().map(|(number, (_, usage))| (*number, usage.live_bytes)).collect(),
        remaining_merge_bytes: policy::get_maintenance_bytes(&sizes),
        remaining_purge_bytes: policy::get_purge_bytes(&sizes, is_purge_late, spare_disk_bytes),
        erasure,
        pass_keyspaces,
    };
    writer.write_shard(changes).inspect_err(|_| shard.directory.remove_unused_files(&writer.segments.created_paths))
}

fn describe_wrong_usage(number: u64) -> StorageError {
    StorageError::Corrupt(format!("a segment's live_bytes differs from the size of its tables: number={number}"))
}

struct CheckpointWriter<'a> {
    shard: &'a ImageShard,
    /// The numbers that this job may give to its segments.
    new_numbers: Range<u64>,
    sizes: Sizes,
    clock: Clock,
    segments: SegmentWriter<'a>,
    buffers: TableBuffers,
    /// The keyspace that is being written, or `None` for the keyspace table.
    keyspace: Option<KeyspaceId>,
    /// The tables that the keyspace had at the start of the job, and those written for it since.
    keyspace_ranges: Vec<SegmentRange>,
    collected_segments: BTreeSet<u64>,
    /// By segment number.
    live_bytes: FxHashMap<u64, u64>,
    remaining_merge_bytes: u64,
    /// Purges have a budget of their own, so that ordinary merges cannot delay them.
    remaining_purge_bytes: u64,
    erasure: ErasureState,
    /// What this job's step of the periodic pass purges, in ascending order.
    pass_keyspaces: Vec<KeyspaceId>,
}

impl CheckpointWriter<'_> {
    fn write_shard(&mut self, changes: &ChangeSet) -> Result<WriteOutput> {
        let mut shard = self.shard.clone();
        let due_keyspaces = match changes.keyspaces.is_empty() {
            true => Vec::new(),
            false => shard.delta_rotation.take_due_keyspaces(changes.keyspaces.keys().copied(), &self.sizes),
        };
        let mut maintained_keyspaces = std::mem::take(&mut shard.merging_keyspaces);
        maintained_keyspaces.extend(self.erasure.purging_keyspaces.iter().take(MAX_PURGED_KEYSPACE_COUNT));
        maintained_keyspaces.extend(&self.pass_keyspaces);
        let reasons =
            VisitReasons { due_keyspaces, maintained_keyspaces, collected_segments: self.collected_segments.clone() };
        let mut planner = Planner::new(self.shard, changes, reasons)?;
        let (mut descriptors, mut sorted_rows) = (Vec::new(), Vec::new());
        while let Some(mut planned) = planner.take_next_keyspace()? {
            self.write_keyspace(&mut planned, changes, &mut sorted_rows)?;
            let PlannedKeyspace { keyspace, image, .. } = planned;
            self.erasure.purging_keyspaces.remove(&keyspace);
            if image.is_purging() {
                self.erasure.purging_keyspaces.insert(keyspace);
            } else if policy::find_run_to_merge(&image, &self.sizes).is_some() {
                shard.merging_keyspaces.insert(keyspace);
            }
            descriptors.push((keyspace.0.to_be_bytes(), (!image.runs.is_empty()).then(|| image.encode())));
        }

        self.keyspace = None;
        self.remaining_merge_bytes = self.remaining_merge_bytes.max(1);
        self.remaining_purge_bytes = policy::get_maintenance_bytes(&self.sizes);
        self.release_tables(&shard.keyspace_table)?;
        let rows =
            Vec::from_iter(descriptors.iter().map(|(key, descriptor)| RowSlice::new(key, descriptor.as_deref())));
        let settings = &self.shard.directory.resources.options.settings;
        let should_purge = self.erasure.take_keyspace_table_purge(self.clock, settings);
        let rows = NewRows { newest_rows: &rows, older_layers: &[] };
        self.update_image(
            &mut shard.keyspace_table,
            (!rows.is_empty()).then_some((rows, DeltaAction::Merge)),
            should_purge,
        )?;

        if let Some(number) = self.collected_segments.iter().find(|number| self.live_bytes[number] > 0) {
            return Err(describe_wrong_usage(*number));
        }
        let mut new_segments = self.segments.finish()?;
        debug_assert!(
            new_segments.keys().all(|number| self.new_numbers.contains(number) && !shard.contains_segment(*number)),
            "a segment number is reused: numbers={:?} new_numbers={:?}",
            new_segments.keys(),
            self.new_numbers
        );
        shard.segments.append(&mut new_segments);
        if !shard.obsolete_received_numbers.is_empty() {
            // The manifest's write makes the deletions durable first.
            let names = shard.directory.get_file_system().list_directory(&shard.directory.path)?;
            let numbers = BTreeSet::from_iter(names.iter().filter_map(|name| Segment::parse_name(name)));
            shard.obsolete_received_numbers.retain(|number| numbers.contains(number));
        }
        let mut replaced_paths = Vec::new();
        shard.segments.retain(|number, (segment, usage)| {
            usage.live_bytes = self.live_bytes.get(number).copied().unwrap_or(0);
            debug_assert!(
                usage.live_bytes <= usage.data_bytes,
                "a segment's tables exceed its size: number={number} live_bytes={} data_bytes={}",
                usage.live_bytes,
                usage.data_bytes
            );
            let is_live = usage.live_bytes > 0;
            replaced_paths.extend((!is_live).then(|| segment.get_obsolete_path(usage)));
            if !is_live && *number >= FIRST_RECEIVED_NUMBER && is_version_5_active() {
                shard.obsolete_received_numbers.insert(*number);
            }
            is_live
        });
        shard.update_totals();
        shard.version += 1;
        shard.erasure = std::mem::take(&mut self.erasure);
        shard.erasure.retain_segments(&shard.segments);
        let created_paths = std::mem::take(&mut self.segments.created_paths);
        Ok(WriteOutput { stored: Arc::new(shard), replaced_paths, created_paths })
    }

    /// `sorted_rows` is only a buffer.
    fn write_keyspace<'c>(
        &mut self,
        planned: &mut PlannedKeyspace<'c>,
        change_set: &ChangeSet,
        sorted_rows: &mut Vec<RowSlice<'c>>,
    ) -> Result<()> {
        let PlannedKeyspace { keyspace, ref mut image, changes, delta_action } = *planned;
        self.keyspace = Some(keyspace);
        self.release_tables(image)?;
        let is_dropped = changes.is_some_and(|changes| changes.is_dropped);
        if is_dropped {
            image.runs.clear();
            image.normalize();
        }
        for table in changes.iter().flat_map(|changes| &changes.ingested_tables) {
            self.append_ingested_table(image, table)?;
        }
        sorted_rows.clear();
        changes.inspect(|changes| changes.newest_rows.sort_rows(sorted_rows));
        let layers = changes.map_or(Ok(Vec::new()), |changes| change_set.open_older_layers(keyspace, changes))?;
        let is_purge_requested = is_dropped || changes.is_some_and(|changes| changes.is_purge_requested);
        if is_purge_requested {
            self.erasure.request_purge(keyspace, image.is_purging(), self.clock);
        }
        let should_purge = is_purge_requested || self.pass_keyspaces.binary_search(&keyspace).is_ok();
        let rows = NewRows { newest_rows: sorted_rows, older_layers: &layers };
        let is_written = !rows.is_empty() || (changes.is_none() && delta_action != DeltaAction::Keep);
        self.update_image(image, is_written.then_some((rows, delta_action)), should_purge)
    }

    /// Counts the tables of `image` as dead. `update_image` counts those that remain as live again.
    fn release_tables(&mut self, image: &Image) -> Result<()> {
        self.keyspace_ranges.clear();
        for table in image.get_runs().flatten() {
            self.keyspace_ranges.push(SegmentRange::of_table(table));
            let live_bytes = self.live_bytes.entry(table.file_number).or_default();
            *live_bytes = live_bytes
                .checked_sub(table.summary.stored_bytes)
                .ok_or_else(|| describe_wrong_usage(table.file_number))?;
        }
        Ok(())
    }

    fn update_image(
        &mut self,
        image: &mut Image,
        write: Option<(NewRows<'_>, DeltaAction)>,
        should_purge: bool,
    ) -> Result<()> {
        let was_purging = image.is_purging();
        if let Some((rows, delta_action)) = write {
            self.write_rows(image, rows, delta_action)?;
        }
        // Runs that joined a purge at each request would keep it from reaching the oldest one. An earlier release would
        // lose a queued request.
        if should_purge && !(was_purging && self.keyspace.is_some() && is_version_5_active()) {
            self.start_purge(image)?;
        }
        self.merge_runs(image)?;
        if let Some(keyspace) = self.keyspace
            && !image.is_purging()
            && self.erasure.finish_purge(keyspace)
        {
            self.start_purge(image)?;
            self.merge_runs(image)?;
            if !image.is_purging() {
                self.erasure.finish_purge(keyspace);
            }
        }
        for table in image.runs.iter_mut().flat_map(|run| &mut run.tables) {
            if self.collected_segments.contains(&table.file_number) {
                *table = self.copy_table(table)?;
            }
            *self.live_bytes.entry(table.file_number).or_default() += table.summary.stored_bytes;
        }
        self.record_dead_ranges(image, should_purge || was_purging)
    }

    fn start_purge(&mut self, image: &mut Image) -> Result<()> {
        self.prepare_reads(image)?;
        let is_purging = may_have_dead_rows(image, &self.shard.directory.resources)?;
        image.runs.iter_mut().for_each(|run| run.is_purging = is_purging);
        Ok(())
    }

    /// Runs the merge steps that the job's budgets allow.
    fn merge_runs(&mut self, image: &mut Image) -> Result<()> {
        loop {
            let remaining_bytes =
                if image.is_purging() { self.remaining_purge_bytes } else { self.remaining_merge_bytes };
            let has_budget = remaining_bytes > 0 || image.runs.len() > policy::MAX_RUN_COUNT;
            if let Some(oldest_index) = image.runs.iter().position(|run| run.is_purging)
                && oldest_index + 1 == image.runs.len()
            {
                let Some(range) = policy::select_tombstone_step(&image.runs[oldest_index].tables, &self.sizes) else {
                    image.runs[oldest_index].is_purging = false;
                    continue;
                };
                if has_budget {
                    self.remove_tombstones(image, range)?;
                    continue;
                }
            }
            match policy::find_run_to_merge(image, &self.sizes) {
                Some(run_index) if has_budget => self.merge_step(image, run_index)?,
                _ => return Ok(()),
            }
        }
    }

    /// Adds the tables that the job has replaced to the dead ranges of `image`, or releases all of those for erasure.
    fn record_dead_ranges(&mut self, image: &mut Image, is_purged: bool) -> Result<()> {
        let mut live_ranges: Vec<_> = image.get_runs().flatten().map(SegmentRange::of_table).collect();
        live_ranges.sort_unstable();
        let mut dead_ranges = decode_ranges(&image.encoded_dead_ranges)?;
        dead_ranges.extend(self.keyspace_ranges.iter().filter(|range| live_ranges.binary_search(range).is_err()));
        dead_ranges.retain(|SegmentRange { segment_number: number, .. }| {
            self.new_numbers.contains(number)
                || (self.shard.segments.contains_key(number) && !self.collected_segments.contains(number))
        });
        coalesce_ranges(&mut dead_ranges);
        // An image without runs has no descriptor in which to keep them.
        let is_purged = is_purged || image.runs.is_empty();
        if is_purged || dead_ranges.len() > MAX_DEAD_RANGE_COUNT + live_ranges.len() {
            self.erasure.release_ranges(self.keyspace, &dead_ranges, self.shard.version + 1, self.clock);
            dead_ranges.clear();
        }
        if is_purged && self.keyspace.is_some() && !self.keyspace_ranges.is_empty() {
            self.erasure.mark_keyspace_table_stale(self.clock);
        }
        image.encoded_dead_ranges = encode_ranges(&dead_ranges).into();
        Ok(())
    }

    fn copy_table(&mut self, table: &Table) -> Result<Table> {
        let copy = self.segments.append_table(
            self.keyspace,
            Lifetime::Long,
            table.summary.clone(),
            &table.read_verified()?,
        )?;
        self.keyspace_ranges.push(SegmentRange::of_table(&copy));
        Ok(copy)
    }

    fn append_ingested_table(&mut self, image: &mut Image, table: &Table) -> Result<()> {
        if image.runs.is_empty() {
            image.runs.push(Run::default());
        }
        let is_in_order =
            image.runs[0].tables.last().is_none_or(|last| last.summary.last_key < table.summary.first_key);
        if !is_in_order || image.runs.len() > 1 {
            return Err(StorageError::Corrupt(format!(
                "a chunk was ingested out of order: keyspace={:?}",
                self.keyspace
            )));
        }
        if table.is_in_file() {
            self.keyspace_ranges.push(SegmentRange::of_table(table));
            image.runs[0].tables.push(table.clone());
        } else {
            image.runs[0].tables.push(self.copy_table(table)?);
        }
        image.live_bytes += table.summary.raw_bytes;
        Ok(())
    }

    /// Makes the tables of `image` readable if this job wrote any of them.
    fn prepare_reads(&mut self, image: &Image) -> Result<()> {
        let has_new_table = image.get_runs().flatten().any(|table| self.new_numbers.contains(&table.file_number));
        if has_new_table { self.segments.write_buffers() } else { Ok(()) }
    }

    /// Replaces the newest runs, if they are small, by one run that also holds `rows`.
    fn write_rows(&mut self, image: &mut Image, rows: NewRows<'_>, delta_action: DeltaAction) -> Result<()> {
        self.prepare_reads(image)?;
        let reader = self.shard.directory.resources.get_reader(ReadMode::Blocking);
        let get_value = |key: &[u8]| reader.get(image.get_runs(), key);
        image.live_bytes = estimate_new_size_bytes(image.live_bytes, rows, &self.sizes, get_value)?;
        let mut raw_bytes = rows.get_size_bytes();
        let run_count = policy::count_runs_to_merge(image, raw_bytes, delta_action != DeltaAction::Keep, &self.sizes);
        let (merged_runs, is_oldest) = (&image.runs[..run_count], run_count == image.runs.len());
        raw_bytes += merged_runs.iter().map(Run::get_raw_bytes).sum::<u64>();
        let is_delta = policy::is_delta(raw_bytes, &self.sizes) && !is_oldest && delta_action != DeltaAction::Compress;
        let mut inputs = rows.open_merge_inputs()?;
        for run in merged_runs {
            inputs.push(
                match !is_delta && policy::is_delta(run.get_raw_bytes(), &self.sizes) && !run.is_compressed() {
                    true => MergeInput::from_uncompressed_tables(&run.tables),
                    false => MergeInput::from_tables(&run.tables, &[])?,
                },
            );
        }
        let tables = self.write_run(inputs, self.get_table_limits(raw_bytes, image.live_bytes), is_oldest, is_delta)?;
        let is_purging = image.runs[..run_count].iter().any(|run| run.is_purging);
        image.runs.splice(..run_count, [Run { tables, is_merging: false, is_purging }]);
        image.normalize();
        Ok(())
    }

    /// Moves the first tables of the run at `run_index` into the next older run.
    fn merge_step(&mut self, image: &mut Image, run_index: usize) -> Result<()> {
        self.prepare_reads(image)?;
        let (is_oldest, initial_bytes) = (run_index + 2 == image.runs.len(), self.segments.written_bytes);
        let [newer, older] = image.runs.get_disjoint_mut([run_index, run_index + 1]).expect("both runs exist");
        let (newer_count, older_range) = policy::select_merge_step(&newer.tables, &older.tables, &self.sizes);
        let inputs = vec![
            MergeInput::from_tables(&newer.tables[..newer_count], &[])?,
            MergeInput::from_tables(&older.tables[older_range.clone()], &[])?,
        ];
        if older.is_purging {
            self.charge_purge(newer.tables[..newer_count].iter().chain(&older.tables[older_range.clone()]));
        }
        let limits = self.get_table_limits(newer.get_raw_bytes() + older.get_raw_bytes(), image.live_bytes);
        let tables = self.write_run(inputs, limits, is_oldest, false)?;
        older.tables.splice(older_range, tables);
        newer.tables.drain(..newer_count);
        newer.is_merging = true;
        image.normalize();
        self.remaining_merge_bytes =
            self.remaining_merge_bytes.saturating_sub(self.segments.written_bytes - initial_bytes);
        Ok(())
    }

    /// Rewrites the tables at `range` of the oldest run.
    fn remove_tombstones(&mut self, image: &mut Image, range: Range<usize>) -> Result<()> {
        self.prepare_reads(image)?;
        let run = image.runs.last_mut().expect("the image is being purged");
        self.charge_purge(&run.tables[range.clone()]);
        let inputs = vec![MergeInput::from_tables(&run.tables[range.clone()], &[])?];
        let tables =
            self.write_run(inputs, self.get_table_limits(run.get_raw_bytes(), image.live_bytes), true, false)?;
        run.tables.splice(range, tables);
        image.normalize();
        Ok(())
    }

    /// Charges the input, because a purge may write nothing.
    fn charge_purge<'t>(&mut self, tables: impl IntoIterator<Item = &'t Table>) {
        let stored_bytes = tables.into_iter().map(|table| table.summary.stored_bytes).sum();
        self.remaining_purge_bytes = self.remaining_purge_bytes.saturating_sub(stored_bytes);
    }

    fn get_table_limits(&self, run_bytes: u64, keyspace_bytes: u64) -> TableLimits {
        match self.keyspace {
            Some(_) => TableLimits::for_run(run_bytes, keyspace_bytes, &self.sizes),
            None => TableLimits::for_full_tables(&self.sizes),
        }
    }

    fn write_run(
        &mut self,
        inputs: Vec<MergeInput<'_>>,
        limits: TableLimits,
        is_oldest: bool,
        is_delta: bool,
    ) -> Result<Vec<Table>> {
        // Every checkpoint rewrites much of the keyspace table.
        let should_compress = !is_delta && self.keyspace.is_some();
        let lifetime = match (should_compress, is_oldest) {
            (false, _) => Lifetime::Short,
            (true, false) => Lifetime::Medium,
            (true, true) => Lifetime::Long,
        };
        let Self { segments, buffers, keyspace, sizes, .. } = self;
        let output = RunOutput { segments, keyspace: *keyspace, lifetime, tables: Vec::new() };
        let remaining_bytes = usize::MAX;
        let mut builder =
            RunBuilder { buffers, output, sizes: *sizes, limits, is_oldest, should_compress, remaining_bytes };
        merge_inputs(inputs, &mut builder)?;
        let tables = builder.finish()?.tables;
        self.keyspace_ranges.extend(tables.iter().map(SegmentRange::of_table));
        Ok(tables)
    }
}

struct RunOutput<'a, 'b> {
    segments: &'a mut SegmentWriter<'b>,
    keyspace: Option<KeyspaceId>,
    lifetime: Lifetime,
    tables: Vec<Table>,
}

impl TableOutput for RunOutput<'_, '_> {
    fn write_table(&mut self, summary: TableSummary, contents: &[u8]) -> Result<()> {
        self.tables.push(self.segments.append_table(self.keyspace, self.lifetime, summary, contents)?);
        Ok(())
    }

    fn get_shared_tables(&mut self) -> Option<&mut Vec<Table>> {
        Some(&mut self.tables)
    }
}
