//! One generation of one shard: its stored state, and the changes above it.
//!
//! Changes are first *active*. Freezing them takes constant time and makes them immutable, so that a job can write them
//! while the worker's thread goes on. When the job ends, its result replaces the stored state and those changes at once.

use super::export::ReplicaExport;
use super::pacing::MIN_LARGE_CHANGE_BYTES;
use super::received::ReceivedSegments;
use super::scheduler::TICK_INTERVAL;
use crate::changes::ChangeSet;
use crate::error::{Result, StorageError};
use crate::image::ImageShard;
use crate::image::checkpoint::{WriteOutput, write_checkpoint};
use crate::image::erasure::Clock;
use crate::image::lazy_image::LazyImage;
use crate::image::readers::EvictedKeyspaces;
use crate::image::segment::Segment;
use crate::layered_snapshot::LayeredSnapshot;
use crate::multipart::UncommittedParts;
use crate::received_segment::SegmentDescriptor;
use crate::shard_directory::{Manifest, ShardDirectory};
use crate::table::Table;
use crate::{Checkpoint, FormatError, KeyspaceId, StorageSettings};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Changes are written after at most this many ticks, so that drops and deletes free their space. A short erasure
/// deadline lowers it.
const MAX_UNWRITTEN_TICK_COUNT: u32 = 30;
/// Each multipart commit adds a layer that reads of its keyspace must search, until a checkpoint merges them.
const MAX_LAYER_COUNT: usize = 16;
/// Decoding a shorter descriptor for each snapshot that needs it costs less than keeping it in memory.
const MIN_RESIDENT_TABLE_COUNT: usize = 32;
/// How much a checkpoint on a full disk may grow in order to include a drop, which comes with a few other rows.
const MAX_DROP_OVERHEAD_BYTES: u64 = 256 << 10;

pub(super) fn get_max_unwritten_tick_count(settings: &StorageSettings) -> u32 {
    let erasure_tick_count = settings.get_erasure_step_interval().div_duration_f64(TICK_INTERVAL).ceil();
    MAX_UNWRITTEN_TICK_COUNT.min(erasure_tick_count as u32)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Serving,
    Importing,
    /// An import whose last changes are to be written, with its first manifest.
    Installing,
    Corrupt,
}

pub(super) struct FrozenChanges {
    pub changes: ChangeSet,
    checkpoint: Checkpoint,
    needs_manifest: bool,
}

pub(super) struct FinishedWrite {
    pub output: WriteOutput,
    /// Those of an import, when it is installed.
    pub uncommitted_parts: Option<UncommittedParts>,
}

pub(super) struct Replica {
    pub directory: Arc<ShardDirectory>,
    pub role: Role,
    pub stored: Arc<ImageShard>,
    /// The position of `stored`.
    pub written: Checkpoint,
    /// The keyspaces of `stored` that snapshots have read, if they have many tables.
    pub resident_keyspaces: FxHashMap<KeyspaceId, Arc<LazyImage>>,
    /// The other keyspaces of `stored`, once for each snapshot that may still exist.
    private_images: VecDeque<Arc<LazyImage>>,
    /// Oldest first. Only an export, or a drop on a full disk, adds a second element.
    frozen: VecDeque<Arc<FrozenChanges>>,
    /// The number of elements of `frozen` that the last write job received.
    writing_set_count: usize,
    active: ChangeSet,
    pub uncommitted_parts: UncommittedParts,
    pub received: ReceivedSegments,
    applied: Checkpoint,
    /// The ticks since something changed that is not frozen, or `None` if nothing did.
    pub unwritten_tick_count: Option<u32>,
    is_checkpoint_requested: bool,
    pub has_directory: bool,
    /// Orders the replicas by when their last write started.
    pub last_write_number: u64,
    pub needs_maintenance: bool,
    pub has_failed_write: bool,
    /// That write failed for lack of disk space.
    pub has_exhausted_disk: bool,
    /// A failed write is retried after the next tick.
    pub is_waiting_for_tick: bool,
}

impl Replica {
    pub fn create(directory: Arc<ShardDirectory>, role: Role) -> Self {
        let stored = Arc::new(ImageShard::new(directory.clone()));
        let replica = Self::open(directory, stored, Checkpoint::default());
        Self { role, unwritten_tick_count: Some(0), has_directory: false, ..replica }
    }

    pub fn open(directory: Arc<ShardDirectory>, stored: Arc<ImageShard>, checkpoint: Checkpoint) -> Self {
        Self {
            active: ChangeSet::new(&directory.resources.retained),
            directory,
            role: Role::Serving,
            needs_maintenance: stored.needs_maintenance(),
            stored,
            written: checkpoint.clone(),
            resident_keyspaces: FxHashMap::default(),
            private_images: VecDeque::new(),
            frozen: VecDeque::new(),
            writing_set_count: 0,
            uncommitted_parts: UncommittedParts::default(),
            received: ReceivedSegments::default(),
            applied: checkpoint,
            unwritten_tick_count: None,
            is_checkpoint_requested: false,
            has_directory: true,
            last_write_number: 0,
            has_failed_write: false,
            has_exhausted_disk: false,
            is_waiting_for_tick: false,
        }
    }

    /// Returns the previous contents. They are discarded so that they cannot block the import that repairs the shard.
    /// Reads of the empty shard that replaces them fail, because `directory` has recorded the corruption.
    pub fn mark_corrupt(&mut self) -> Self {
        let replica =
            Self::open(self.directory.clone(), Arc::new(ImageShard::new(self.directory.clone())), self.written.clone());
        // The log still counts toward quorums, so the segments that it names stay.
        let (received, has_directory) = (mem::take(&mut self.received), self.has_directory);
        mem::replace(self, Self { role: Role::Corrupt, received, has_directory, ..replica })
    }

    /// Returns the bytes of memory that the batch adds.
    pub fn apply_batch(&mut self, log_index: u64, batch: &[u8]) -> Result<usize, FormatError> {
        if self.role == Role::Corrupt {
            return Ok(0);
        }
        let (applied_index, initial_bytes) = (self.applied.applied_index, self.active.memory_bytes);
        assert!(log_index >= applied_index, "log_index={log_index} precedes applied_index={applied_index}");
        self.active.apply_batch(batch, &mut self.uncommitted_parts, &self.directory.resources.block_cache)?;
        self.is_checkpoint_requested |= self.active.max_layer_count > MAX_LAYER_COUNT;
        self.applied.applied_index = log_index;
        self.unwritten_tick_count.get_or_insert(0);
        Ok(self.active.memory_bytes - initial_bytes)
    }

    /// Returns the bytes of memory that the segment adds.
    pub fn ingest_segment(&mut self, log_index: u64, keyspace: KeyspaceId, descriptor: SegmentDescriptor) -> usize {
        let mut added_bytes = self.apply_batch(log_index, &[]).expect("an empty batch is valid");
        let segment = Segment::new(&self.directory, descriptor.number);
        let tables = &mut self.active.keyspaces.entry(keyspace).or_default().ingested_tables;
        for (offset, summary) in descriptor.tables {
            let table_bytes = size_of::<Table>() + summary.first_key.len() + summary.last_key.len();
            added_bytes += table_bytes;
            self.active.memory_bytes += table_bytes;
            tables.push(segment.get_table(offset, summary));
        }
        self.active.received_segments.push((segment, descriptor.usage));
        added_bytes
    }

    pub fn get_applied_index(&self) -> u64 {
        self.applied.applied_index
    }

    pub fn set_metadata(&mut self, metadata: Bytes) {
        if self.applied.metadata != metadata {
            self.applied.metadata = metadata;
            self.unwritten_tick_count.get_or_insert(0);
        }
    }

    pub fn finish_import(&mut self, checkpoint: Checkpoint) {
        (self.role, self.applied, self.unwritten_tick_count) = (Role::Installing, checkpoint, Some(0));
        self.request_checkpoint();
    }

    pub fn get_snapshot(&mut self, keyspace: KeyspaceId) -> LayeredSnapshot {
        let mut snapshot = LayeredSnapshot::new(&self.directory);
        snapshot.add_changes(&self.active, keyspace);
        self.frozen.iter().rev().for_each(|frozen| snapshot.add_changes(&frozen.changes, keyspace));
        self.release_private_images();
        let stored = self.resident_keyspaces.get(&keyspace).cloned().unwrap_or_else(|| {
            let image = Arc::new(LazyImage::new(self.stored.clone(), keyspace));
            self.private_images.push_back(image.clone());
            image
        });
        snapshot.add_stored(stored)
    }

    /// Frees the oldest ones whose snapshots have ended, while they are still in the CPU cache.
    fn release_private_images(&mut self) {
        for _ in 0..2 {
            let Some(image) = self.private_images.pop_front() else { return };
            if image.count_loaded_tables() >= MIN_RESIDENT_TABLE_COUNT
                && let Entry::Vacant(entry) = self.resident_keyspaces.entry(image.get_keyspace())
            {
                entry.insert(image);
            } else if Arc::strong_count(&image) > 1 {
                self.private_images.push_back(image);
            }
        }
    }

    pub fn start_export(&mut self) -> ReplicaExport {
        if !self.active.keyspaces.is_empty() {
            self.freeze_changes();
        }
        let frozen = self.frozen.iter().rev().cloned().collect();
        ReplicaExport::new(self.directory.clone(), frozen, self.stored.clone(), self.applied.clone())
    }

    pub fn get_active_bytes(&self) -> usize {
        self.active.memory_bytes
    }

    pub fn has_large_changes(&self) -> bool {
        self.active.memory_bytes >= MIN_LARGE_CHANGE_BYTES
    }

    pub fn get_unwritten_bytes(&self) -> usize {
        self.active.memory_bytes + self.frozen.iter().map(|frozen| frozen.changes.get_total_bytes()).sum::<usize>()
    }

    pub fn get_unwritten_row_bytes(&self) -> usize {
        self.active.get_row_bytes() + self.frozen.iter().map(|frozen| frozen.changes.get_row_bytes()).sum::<usize>()
    }

    pub fn get_active_index_bytes(&self) -> usize {
        self.active.charged_index_bytes
    }

    /// Returns the part of `get_unwritten_row_bytes` that the running write job has already added to the disk.
    pub fn get_checkpoint_progress_bytes(&self) -> u64 {
        let job_bytes = self.frozen.front().map_or(0, |frozen| frozen.changes.get_row_bytes() as u64);
        job_bytes.min(self.directory.checkpoint_progress_bytes.load(Ordering::Relaxed))
    }

    pub fn get_size_bytes(&self) -> u64 {
        let change_sets = self.frozen.iter().map(|frozen| &frozen.changes).chain([&self.active]);
        let received_segments = change_sets.flat_map(|changes| &changes.received_segments);
        let received_bytes: u64 = received_segments.map(|(_, usage)| usage.data_bytes).sum();
        self.stored.get_disk_bytes() + received_bytes + self.get_unwritten_row_bytes() as u64
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.stored.get_live_bytes()
    }

    /// Returns whether there is anything to freeze.
    pub fn request_checkpoint(&mut self) -> bool {
        self.is_checkpoint_requested = self.unwritten_tick_count.is_some();
        self.is_checkpoint_requested
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.is_checkpoint_requested || !self.frozen.is_empty()
    }

    pub fn handle_tick(&mut self) {
        self.is_waiting_for_tick = false;
        self.active.collect_index_bytes();
        if let Some(tick_count) = &mut self.unwritten_tick_count {
            *tick_count += 1;
            self.is_checkpoint_requested |=
                *tick_count >= get_max_unwritten_tick_count(&self.directory.resources.options.settings);
        }
    }

    fn freeze_changes(&mut self) {
        let (changes, checkpoint) = (self.active.take_changes(), self.applied.clone());
        self.push_frozen(changes, checkpoint);
        (self.unwritten_tick_count, self.is_checkpoint_requested) = (None, false);
    }

    fn push_frozen(&mut self, changes: ChangeSet, checkpoint: Checkpoint) {
        let needs_manifest = self.role != Role::Importing;
        self.frozen.push_back(Arc::new(FrozenChanges { changes, checkpoint, needs_manifest }));
    }

    /// Returns how many change sets, oldest first and including the active one, the next checkpoint writes together.
    /// If the oldest does not fit on the disk, a later drop must not wait for it: the drop may discard most of it.
    fn count_sets_to_write(&self) -> usize {
        if !self.has_exhausted_disk || self.role != Role::Serving {
            return 1;
        }
        let mut keyspace_bytes = FxHashMap::<KeyspaceId, u64>::default();
        let (mut set_count, mut total_bytes, mut min_bytes) = (1, 0, u64::MAX);
        for (index, set) in self.frozen.iter().map(|frozen| &frozen.changes).chain([&self.active]).enumerate() {
            for (keyspace, changes) in &set.keyspaces {
                let bytes = keyspace_bytes.entry(*keyspace).or_default();
                if changes.is_dropped {
                    total_bytes -= mem::take(bytes);
                }
                let unwritten_tables = changes.ingested_tables.iter().filter(|table| !table.is_in_file());
                let ingested_bytes: u64 = unwritten_tables.map(|table| table.summary.stored_bytes).sum();
                let added_bytes = set.estimate_row_bytes(*keyspace, changes) + ingested_bytes;
                *bytes += added_bytes;
                total_bytes += added_bytes;
            }
            min_bytes = min_bytes.min(total_bytes);
            if total_bytes - min_bytes <= MAX_DROP_OVERHEAD_BYTES
                && set.keyspaces.values().any(|changes| changes.is_dropped)
            {
                set_count = index + 1;
            }
        }
        set_count
    }

    /// Returns the body of a job that writes the oldest frozen changes, after freezing the active ones if none are.
    pub fn start_write(
        &mut self,
        is_maintenance: bool,
        clock: Clock,
        should_advance_pass: bool,
        spare_disk_bytes: i64,
    ) -> impl FnOnce() -> Result<FinishedWrite> + Send + use<> {
        self.writing_set_count = self.count_sets_to_write();
        if is_maintenance {
            assert!(self.frozen.is_empty(), "a write without changes would follow frozen ones");
            self.push_frozen(ChangeSet::default(), self.written.clone());
        } else if self.frozen.len() < self.writing_set_count {
            self.freeze_changes();
        }
        let sets = Vec::from_iter(self.frozen.range(..self.writing_set_count).cloned());
        let (directory, stored) = (self.directory.clone(), self.stored.clone());
        let (has_directory, is_installing) = (self.has_directory, self.role == Role::Installing);
        move || {
            if !has_directory {
                directory.create_durably()?;
            }
            let frozen = sets.last().expect("a write has frozen changes");
            let merged = (sets.len() > 1).then(|| ChangeSet::merge_frozen(sets.iter().map(|set| &set.changes)));
            let changes = merged.as_ref().unwrap_or(&frozen.changes);
            let mut output = write_checkpoint(&stored, changes, clock, should_advance_pass, spare_disk_bytes)?;
            let mut write_manifest = || {
                let uncommitted_parts = is_installing.then(|| UncommittedParts::load(&output.stored)).transpose()?;
                let root = output.stored.encode_root();
                let manifest = Manifest { checkpoint: frozen.checkpoint.clone(), root };
                directory.write_manifest(
                    &manifest,
                    !output.stored.obsolete_received_numbers.is_empty(),
                    &mut output.created_paths,
                )?;
                Ok(uncommitted_parts)
            };
            let result = if frozen.needs_manifest { write_manifest() } else { Ok(None) };
            if let Err(StorageError::Exhausted(_)) = result {
                directory.remove_unused_files(&output.created_paths);
            }
            Ok(FinishedWrite { output, uncommitted_parts: result? })
        }
    }

    /// Adopts the result of `start_write`. Returns whether it has a manifest, and what it makes obsolete.
    pub fn finish_write(&mut self, stored: Arc<ImageShard>) -> (bool, Vec<Arc<FrozenChanges>>, EvictedKeyspaces) {
        let sets = Vec::from_iter(self.frozen.drain(..self.writing_set_count));
        let frozen = sets.last().expect("a write has frozen changes");
        self.written = frozen.checkpoint.clone();
        self.needs_maintenance = stored.needs_maintenance();
        (self.has_directory, self.has_failed_write, self.has_exhausted_disk) = (true, false, false);
        let evicted_keyspaces = self.evict_resident_keyspaces();
        self.stored = stored;
        (frozen.needs_manifest, sets, evicted_keyspaces)
    }

    /// A job must drop the result.
    pub fn evict_resident_keyspaces(&mut self) -> EvictedKeyspaces {
        EvictedKeyspaces {
            shard: self.stored.clone(),
            keyspaces: mem::take(&mut self.resident_keyspaces),
            private_images: mem::take(&mut self.private_images),
        }
    }
}
