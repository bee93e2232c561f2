//! The one job that writes a shard: it stores changes, merges runs and collects segments.
//!
//! It visits each affected keyspace once, in ascending order, and the keyspace table last. A shard runs one such job at
//! a time and the job modifies nothing that exists, so readers need no locks and a failed job leaves no trace.

use super::ImageShard;
use super::keyspace::{Image, Run};
use super::policy;
use super::segment_writer::{Lifetime, SegmentWriter};
use super::size_estimate::estimate_new_size_bytes;
use crate::changes::{ChangeSet, KeyspaceChanges};
use crate::error::{Result, StorageError};
use crate::layer::{Layer, open_merge_inputs};
use crate::resources::Sizes;
use crate::row_map::{Row, RowMap};
use crate::shard_directory::ObsoletePath;
use crate::table::builder::{RunBuilder, TableBuffers, TableOutput, is_reusable};
use crate::table::merge::{MergeInput, merge_inputs};
use crate::table::{Table, TableSummary};
use crate::{KeyspaceId, ReadMode};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// The job reads this far ahead, so that it does not wait for the disk once per cold keyspace.
const PREFETCHED_KEYSPACE_COUNT: usize = 32;

pub(crate) struct WriteOutput {
    pub stored: Arc<ImageShard>,
    /// What becomes obsolete if the manifest of `stored` is written.
    pub replaced_paths: Vec<ObsoletePath>,
    /// What becomes obsolete if it is not.
    pub created_paths: Vec<String>,
}

/// Writes and syncs the successor of `shard`, except its manifest, with a bounded amount of maintenance. Blocks.
pub(crate) fn write_checkpoint(shard: &ImageShard, changes: &ChangeSet) -> Result<WriteOutput> {
    let sizes = shard.directory.resources.sizes;
    let mut writer = CheckpointWriter {
        shard,
        sizes,
        segments: SegmentWriter::new(&shard.directory),
        buffers: TableBuffers::default(),
        keyspace: None,
        collected_segments: policy::select_segments_to_collect(&shard.segments, &sizes),
        live_bytes: shard.segments.iter().map(|(number, (_, usage))| (*number, usage.live_bytes)).collect(),
        remaining_merge_bytes: policy::get_maintenance_bytes(&sizes),
    };
    writer.write_shard(changes).inspect_err(|_| shard.directory.remove_unused_files(&writer.segments.created_paths))
}

fn describe_wrong_usage(number: u64) -> StorageError {
    StorageError::Damaged(format!("a segment's live_bytes differs from the size of its tables: number={number}"))
}

struct CheckpointWriter<'a> {
    shard: &'a ImageShard,
    sizes: Sizes,
    segments: SegmentWriter<'a>,
    buffers: TableBuffers,
    /// The keyspace that is being written, or `None` for the keyspace table.
    keyspace: Option<KeyspaceId>,
    collected_segments: BTreeSet<u64>,
    /// By segment number.
    live_bytes: BTreeMap<u64, u64>,
    remaining_merge_bytes: u64,
}

impl CheckpointWriter<'_> {
    fn write_shard(&mut self, changes: &ChangeSet) -> Result<WriteOutput> {
        let mut shard = self.shard.clone();
        let mut keyspaces = std::mem::take(&mut shard.merging_keyspaces);
        keyspaces.append(&mut changes.keyspaces.keys().copied().collect());
        for number in &self.collected_segments {
            let (segment, usage) = &shard.segments[number];
            keyspaces.extend(segment.read_footer(usage)?.keyspaces);
        }

        let mut descriptors = RowMap::default();
        let (mut remaining_keyspaces, mut prefetched) = (keyspaces.into_iter(), VecDeque::new());
        loop {
            while prefetched.len() < PREFETCHED_KEYSPACE_COUNT
                && let Some(keyspace) = remaining_keyspaces.next()
            {
                let image = self.prefetch_keyspace(keyspace, changes.keyspaces.get(&keyspace))?;
                prefetched.extend(image.map(|image| (keyspace, image)));
            }
            let Some((keyspace, mut image)) = prefetched.pop_front() else { break };
            self.keyspace = Some(keyspace);
            self.write_keyspace(&mut image, changes.keyspaces.get(&keyspace))?;
            if policy::find_run_to_merge(&image, &self.sizes).is_some() {
                shard.merging_keyspaces.insert(keyspace);
            }
            let descriptor = (!image.runs.is_empty()).then(|| image.encode());
            descriptors.insert(Row::copy_from(&keyspace.0.to_be_bytes(), descriptor.as_deref()));
        }

        self.keyspace = None;
        self.remaining_merge_bytes = self.remaining_merge_bytes.max(1);
        self.release_tables(&shard.keyspace_table)?;
        let layers = (!descriptors.is_empty()).then_some(Layer::Rows(descriptors));
        self.update_image(&mut shard.keyspace_table, layers.as_slice())?;

        if let Some(number) = self.collected_segments.iter().find(|number| self.live_bytes[number] > 0) {
            return Err(describe_wrong_usage(*number));
        }
        shard.segments.append(&mut self.segments.finish()?);
        let mut replaced_paths = Vec::new();
        shard.segments.retain(|number, (segment, usage)| {
            usage.live_bytes = self.live_bytes.get(number).copied().unwrap_or(0);
            let is_live = usage.live_bytes > 0;
            replaced_paths.extend((!is_live).then(|| segment.get_obsolete_path()));
            is_live
        });
        let created_paths = std::mem::take(&mut self.segments.created_paths);
        Ok(WriteOutput { stored: Arc::new(shard), replaced_paths, created_paths })
    }

    /// Starts to read the tables that the job is likely to rewrite. Returns the image, unless it needs no work.
    fn prefetch_keyspace(&self, keyspace: KeyspaceId, changes: Option<&KeyspaceChanges>) -> Result<Option<Image>> {
        let image = self.shard.load_image(keyspace, ReadMode::Blocking)?;
        let count_runs =
            |changes: &KeyspaceChanges| policy::count_runs_to_merge(&image, changes.estimate_row_bytes(), &self.sizes);
        let merged_run_count = changes.filter(|changes| !changes.is_dropped).map_or(0, count_runs);
        let mut needs_work = changes.is_some() || self.shard.merging_keyspaces.contains(&keyspace);
        for (run_index, run) in image.get_runs().enumerate() {
            for table in run {
                let is_collected = self.collected_segments.contains(&table.file_number);
                needs_work |= is_collected;
                if is_collected || (run_index < merged_run_count && !is_reusable(&table.summary, &self.sizes)) {
                    table.prefetch(u64::MAX);
                }
            }
        }
        Ok(needs_work.then_some(image))
    }

    fn write_keyspace(&mut self, image: &mut Image, changes: Option<&KeyspaceChanges>) -> Result<()> {
        self.release_tables(image)?;
        if changes.is_some_and(|changes| changes.is_dropped) {
            *image = Image::default();
        }
        for table in changes.iter().flat_map(|changes| &changes.ingested_tables) {
            self.append_ingested_table(image, table)?;
        }
        let layers: Vec<_> =
            changes.iter().flat_map(|changes| changes.iterate_layers(changes.collect_rows())).collect();
        self.update_image(image, &layers)
    }

    /// Counts the tables of `image` as dead. `update_image` counts those that remain as live again.
    fn release_tables(&mut self, image: &Image) -> Result<()> {
        for table in image.get_runs().flatten() {
            let live_bytes = self.live_bytes.entry(table.file_number).or_default();
            *live_bytes = live_bytes
                .checked_sub(table.summary.stored_bytes)
                .ok_or_else(|| describe_wrong_usage(table.file_number))?;
        }
        Ok(())
    }

    fn update_image(&mut self, image: &mut Image, layers: &[Layer]) -> Result<()> {
        if !layers.is_empty() {
            self.write_rows(image, layers)?;
        }
        while let Some(run_index) = policy::find_run_to_merge(image, &self.sizes)
            && (self.remaining_merge_bytes > 0 || image.runs.len() > policy::MAX_RUN_COUNT)
        {
            self.merge_step(image, run_index)?;
        }
        for table in image.runs.iter_mut().flat_map(|run| &mut run.tables) {
            if self.collected_segments.contains(&table.file_number) {
                *table = self.copy_table(table)?;
            }
            *self.live_bytes.entry(table.file_number).or_default() += table.summary.stored_bytes;
        }
        Ok(())
    }

    fn copy_table(&mut self, table: &Table) -> Result<Table> {
        self.segments.append_table(self.keyspace, Lifetime::Long, table.summary.clone(), &table.read_verified()?)
    }

    fn append_ingested_table(&mut self, image: &mut Image, table: &Table) -> Result<()> {
        if image.runs.is_empty() {
            image.runs.push(Run::default());
        }
        let is_in_order =
            image.runs[0].tables.last().is_none_or(|last| last.summary.last_key < table.summary.first_key);
        if !is_in_order || image.runs.len() > 1 {
            return Err(StorageError::Damaged(format!(
                "a chunk was ingested out of order: keyspace={:?}",
                self.keyspace
            )));
        }
        image.runs[0].tables.push(self.copy_table(table)?);
        image.live_bytes += table.summary.raw_bytes;
        Ok(())
    }

    /// Makes the tables of `image` readable if this job wrote any of them.
    fn prepare_reads(&mut self, image: &Image) -> Result<()> {
        let last_old_number = self.shard.segments.keys().next_back();
        let has_new_table = image.get_runs().flatten().any(|table| Some(&table.file_number) > last_old_number);
        if has_new_table { self.segments.write_buffers() } else { Ok(()) }
    }

    /// Replaces the newest runs, if they are small, by one run that also holds `layers`.
    fn write_rows(&mut self, image: &mut Image, layers: &[Layer]) -> Result<()> {
        self.prepare_reads(image)?;
        let reader = self.shard.directory.resources.get_reader(ReadMode::Blocking);
        let get_value = |key: &[u8]| reader.get(image.get_runs(), key);
        image.live_bytes = estimate_new_size_bytes(image.live_bytes, layers, self.sizes.merge_step_bytes, get_value)?;
        let mut raw_bytes = layers.iter().map(Layer::get_size_bytes).sum();
        let run_count = policy::count_runs_to_merge(image, raw_bytes, &self.sizes);
        let mut inputs = open_merge_inputs(layers, &[])?;
        for run in &image.runs[..run_count] {
            inputs.push(MergeInput::from_tables(&run.tables, &[])?);
            raw_bytes += run.get_raw_bytes();
        }
        let is_oldest = run_count == image.runs.len();
        // The next merge would decompress a block this small again.
        let should_compress = is_oldest || raw_bytes >= self.sizes.block_bytes as u64 / 2;
        let tables = self.write_run(inputs, is_oldest, should_compress)?;
        image.runs.splice(..run_count, [Run { tables, is_merging: false }]);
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
        let tables = self.write_run(inputs, is_oldest, true)?;
        older.tables.splice(older_range, tables);
        newer.tables.drain(..newer_count);
        newer.is_merging = true;
        image.normalize();
        self.remaining_merge_bytes =
            self.remaining_merge_bytes.saturating_sub(self.segments.written_bytes - initial_bytes);
        Ok(())
    }

    fn write_run(&mut self, inputs: Vec<MergeInput<'_>>, is_oldest: bool, should_compress: bool) -> Result<Vec<Table>> {
        let Self { segments, buffers, keyspace, sizes, .. } = self;
        let output = RunOutput { segments, keyspace: *keyspace, sizes, is_oldest, tables: Vec::new() };
        let remaining_bytes = usize::MAX;
        let mut builder = RunBuilder { buffers, output, sizes: *sizes, is_oldest, should_compress, remaining_bytes };
        merge_inputs(inputs, &mut builder)?;
        Ok(builder.finish()?.tables)
    }
}

struct RunOutput<'a, 'b> {
    segments: &'a mut SegmentWriter<'b>,
    keyspace: Option<KeyspaceId>,
    sizes: &'a Sizes,
    is_oldest: bool,
    tables: Vec<Table>,
}

impl TableOutput for RunOutput<'_, '_> {
    fn write_table(&mut self, summary: TableSummary, contents: &[u8]) -> Result<()> {
        let lifetime =
            if self.is_oldest || is_reusable(&summary, self.sizes) { Lifetime::Long } else { Lifetime::Short };
        self.tables.push(self.segments.append_table(self.keyspace, lifetime, summary, contents)?);
        Ok(())
    }

    fn get_shared_tables(&mut self) -> Option<&mut Vec<Table>> {
        Some(&mut self.tables)
    }
}
