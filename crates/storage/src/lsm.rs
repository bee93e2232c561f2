//! The implementation of `Engine`: replicas, their lifecycle and the memory budget.
//!
//! # Invariants
//! - Generations of a shard lose their manifests in the order in which they were retired, and the shard writes no
//!   manifest while one of them is pending. A crash therefore never revives a generation that an event has superseded.

mod cleanup;
mod erasure_lag;
mod export;
mod health;
mod pacing;
mod received;
mod recovery;
mod replica;
mod retention;
mod scheduler;

use crate::batch::split_segment_entry;
use crate::codec::verify_checksum;
use crate::image::erasure::Clock;
use crate::layered_snapshot::LayeredSnapshot;
use crate::resources::Resources;
use crate::shard_directory::ShardDirectory;
use crate::working_set::{WorkingSets, split_hints};
use crate::{
    Checkpoint, Engine, EngineEvent, ExcerptBuilder, FormatError, KeyspaceId, Pressure, SegmentWrite, ShardExport,
    Snapshot, SpaceMeasurement, WorkingSetLoad, WriteBatch,
};
use bytes::Bytes;
use cleanup::Cleanup;
use health::Health;
use hearthdb_base::{Instant, Job, JobOutput, ShardId};
use pacing::CheckpointPacer;
use replica::{Replica, Role};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The memory is divided again when the unwritten changes have changed by this fraction of it.
const DIVISION_STEP_COUNT: usize = 1024;
/// A busy worker evicts one step per call. One that is rarely polled catches up with a step for each such interval.
const EVICTION_STEP_INTERVAL_US: u64 = 500;
const MAX_EVICTION_STEP_COUNT: u64 = 64;

pub(crate) struct LsmEngine {
    resources: Arc<Resources>,
    replicas: BTreeMap<ShardId, Replica>,
    imports: BTreeMap<ShardId, Replica>,
    last_generation: u64,
    /// The generations that have a write job in progress.
    writing_generations: BTreeSet<u64>,
    /// The memory of the changes that no job has been given yet, and of all changes.
    active_bytes: usize,
    unwritten_bytes: usize,
    /// The same without the memory of indexes.
    unwritten_row_bytes: usize,
    /// `unwritten_bytes` at the last `divide_memory`.
    divided_unwritten_bytes: usize,
    /// What `divide_memory` has assigned to the block cache, until that has reached it.
    pending_cache_bytes: Option<usize>,
    resident_keyspace_count: usize,
    working_sets: WorkingSets,
    /// The last checkpoint of some replica failed for lack of disk space.
    has_exhausted_disk: bool,
    other_unwritten_bytes: u64,
    other_progress_bytes: u64,
    /// The unwritten bytes of all engines that were already on the disk at the last measurement of its free space.
    measured_progress_bytes: u64,
    pacer: CheckpointPacer,
    cleanup: Cleanup,
    health: Health,
    events: VecDeque<EngineEvent>,
    segment_writes: VecDeque<SegmentWrite>,
    /// Something has happened that may allow a job to start.
    should_schedule: bool,
    next_tick: Instant,
    clock: Clock,
    erasure_lag: erasure_lag::ErasureLag,
    /// The generation whose write job runs for an erasure.
    erasing_generation: Option<u64>,
    /// No paced step of a purge pass has started since the last tick.
    can_advance_pass: bool,
}

fn find_replica(replicas: &mut BTreeMap<ShardId, Replica>, shard: ShardId) -> &mut Replica {
    replicas.get_mut(&shard).unwrap_or_else(|| panic!("shard {shard} does not exist"))
}

impl LsmEngine {
    fn iterate_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().chain(self.imports.values())
    }

    /// An import must have a higher generation than the replica that it replaces, even one that is created after it.
    /// Generations therefore advance by two, and such a replica takes the number below that of the import.
    fn create_replica(&mut self, shard: ShardId, role: Role) -> Replica {
        self.last_generation += 2;
        let generation =
            self.imports.get(&shard).map_or(self.last_generation, |import| import.directory.generation - 1);
        Replica::create(ShardDirectory::new(&self.resources, shard, generation), role)
    }

    fn retire_replica(&mut self, replica: Option<Replica>) {
        if let Some(replica) = replica {
            self.cleanup.retire_generation(replica.directory.clone());
            self.cleanup.drop_later(replica);
            self.update_totals();
        }
    }

    /// Must follow every change to the replicas other than `apply` and `get_snapshot`.
    fn update_totals(&mut self) {
        self.active_bytes = self.iterate_replicas().map(Replica::get_active_bytes).sum();
        self.unwritten_bytes = self.iterate_replicas().map(Replica::get_unwritten_bytes).sum();
        self.unwritten_row_bytes = self.iterate_replicas().map(Replica::get_unwritten_row_bytes).sum();
        self.resident_keyspace_count = self.iterate_replicas().map(|replica| replica.resident_keyspaces.len()).sum();
        let has_exhausted_disk = self.iterate_replicas().any(|replica| replica.has_exhausted_disk);
        self.has_exhausted_disk = has_exhausted_disk;
        self.limit_measured_progress();
        self.should_schedule = true;
    }

    fn sum_progress_bytes(&self) -> u64 {
        self.get_checkpoint_progress_bytes() + self.other_progress_bytes
    }

    /// Removes the progress of checkpoints that have ended since the measurement.
    fn limit_measured_progress(&mut self) {
        self.measured_progress_bytes = self.measured_progress_bytes.min(self.sum_progress_bytes());
    }

    /// Returns the memory of the stored changes that snapshots and exports still read.
    fn get_retained_bytes(&self) -> usize {
        self.resources.retained.get_memory_bytes() + self.cleanup.get_exported_bytes()
    }

    /// Unwritten changes take what they need, working sets most of the rest, and the block cache what remains.
    fn divide_memory(&mut self) {
        self.divided_unwritten_bytes = self.unwritten_bytes;
        let Resources { sizes, block_cache, heap_limit, .. } = &*self.resources;
        let cached_bytes = self.working_sets.get_memory_bytes() + block_cache.get_memory_bytes() as usize;
        let max_bytes = heap_limit.compute_max_cache_bytes(cached_bytes).max(2 * sizes.min_cache_bytes);
        let free_bytes = max_bytes.min(sizes.shared_bytes - self.unwritten_bytes.min(sizes.max_unwritten_bytes));
        self.working_sets.set_capacity(free_bytes - sizes.min_cache_bytes);
        let cache_bytes = free_bytes.saturating_sub(self.working_sets.get_memory_bytes());
        self.pending_cache_bytes = Some(cache_bytes.clamp(sizes.min_cache_bytes, sizes.max_cache_bytes));
    }

    /// Statements can allocate hundreds of megabytes between two ticks, and small steps never stall the worker.
    #[inline]
    fn follow_memory_usage(&mut self, step_count: usize) {
        let step_bytes = self.resources.sizes.shared_bytes / DIVISION_STEP_COUNT;
        if self.resources.heap_limit.has_new_measurement()
            || self.unwritten_bytes.abs_diff(self.divided_unwritten_bytes) > step_bytes
        {
            self.divide_memory();
        }
        self.pending_cache_bytes.take_if(|bytes| self.resources.block_cache.approach_capacity(*bytes, step_count));
        self.working_sets.evict_excess_sets(step_count);
    }

    /// Discards the table lists of the shard that has the most, as its next checkpoint would.
    fn evict_resident_keyspaces(&mut self) {
        let largest = self.replicas.values_mut().max_by_key(|replica| replica.resident_keyspaces.len());
        self.cleanup.drop_later(largest.map(Replica::evict_resident_keyspaces));
        self.update_totals();
    }

    /// Also returns the role of the shard's replica.
    #[inline(always)]
    fn build_layered_snapshot(&mut self, shard: ShardId, keyspace: KeyspaceId) -> (LayeredSnapshot, Role) {
        self.follow_memory_usage(1);
        if self.resident_keyspace_count > self.resources.sizes.max_resident_keyspaces {
            self.evict_resident_keyspaces();
        }
        let replica = find_replica(&mut self.replicas, shard);
        let initial_count = replica.resident_keyspaces.len();
        let snapshot = replica.get_snapshot(keyspace);
        self.resident_keyspace_count += replica.resident_keyspaces.len() - initial_count;
        (snapshot, replica.role)
    }

    fn count_applied_bytes(&mut self, added_bytes: usize) {
        self.follow_memory_usage(1);
        self.active_bytes += added_bytes;
        self.unwritten_bytes += added_bytes;
        self.unwritten_row_bytes += added_bytes;
        self.should_schedule |= self.needs_memory();
    }

    fn report_corruption(&mut self) {
        for replica in self.replicas.values_mut().chain(self.imports.values_mut()) {
            if let Some(reason) = replica.directory.get_corruption().filter(|_| replica.role != Role::Corrupt).cloned()
            {
                let shard = replica.directory.shard;
                tracing::error!(%shard, reason, "a replica is damaged");
                self.cleanup.drop_later(replica.mark_corrupt());
                self.cleanup.drop_later(self.working_sets.remove_shard(shard));
                self.events.push_back(EngineEvent::Corrupt { shard, reason });
            }
        }
        let failed_imports: Vec<_> = self.imports.extract_if(.., |_, import| import.role == Role::Corrupt).collect();
        for (_, import) in failed_imports {
            self.retire_replica(Some(import));
        }
        self.update_totals();
    }
}

impl Engine for LsmEngine {
    fn list_shards(&self) -> Vec<(ShardId, Checkpoint)> {
        self.replicas.iter().map(|(shard, replica)| (*shard, replica.written.clone())).collect()
    }

    fn create_shard(&mut self, shard: ShardId) {
        if !self.replicas.contains_key(&shard) {
            let replica = self.create_replica(shard, Role::Serving);
            self.replicas.insert(shard, replica);
        }
    }

    fn remove_shard(&mut self, shard: ShardId) {
        let replica = self.replicas.remove(&shard);
        self.retire_replica(replica);
        self.cleanup.drop_later(self.working_sets.remove_shard(shard));
        self.cancel_import(shard);
        self.cleanup.report_removal(shard);
        self.should_schedule = true;
    }

    fn apply(&mut self, shard: ShardId, log_index: u64, batch: &Bytes) -> Result<(), FormatError> {
        if let Some((keyspace, descriptor)) = split_segment_entry(batch) {
            self.working_sets.apply_batch(shard, batch);
            return self.apply_segment_entry(shard, log_index, keyspace, descriptor);
        }
        let replica = find_replica(&mut self.replicas, shard);
        let was_checkpoint_due = replica.is_checkpoint_due();
        let initial_index_bytes = replica.get_active_index_bytes();
        let added_bytes = replica.apply_batch(log_index, batch)?;
        let added_index_bytes = replica.get_active_index_bytes() - initial_index_bytes;
        self.should_schedule |= replica.is_checkpoint_due() && !was_checkpoint_due;
        // A corrupt replica does not validate the batch.
        if replica.role != Role::Corrupt {
            self.working_sets.apply_batch(shard, batch);
        }
        self.count_applied_bytes(added_bytes);
        self.unwritten_row_bytes -= added_index_bytes;
        self.health.applied_bytes += batch.len() as u64;
        Ok(())
    }

    fn discard_uncommitted_parts(&mut self, shard: ShardId, term: u64) {
        let replica = find_replica(&mut self.replicas, shard);
        let (mut batch, log_index) = (WriteBatch::default(), replica.get_applied_index());
        for keyspace in replica.uncommitted_parts.list_keyspaces_before(term) {
            batch.discard_parts(keyspace);
        }
        self.apply(shard, log_index, &batch.into_bytes()).expect("discarding parts does not fail");
    }

    fn set_metadata(&mut self, shard: ShardId, metadata: Bytes) {
        find_replica(&mut self.replicas, shard).set_metadata(metadata);
    }

    fn get_snapshot(&mut self, shard: ShardId, keyspace: KeyspaceId) -> Arc<dyn Snapshot> {
        match self.build_layered_snapshot(shard, keyspace) {
            (snapshot, Role::Corrupt) => Arc::new(snapshot),
            (snapshot, _) => Arc::new(self.working_sets.build_snapshot(shard, keyspace, snapshot)),
        }
    }

    fn prefetch_keyspace(&self, shard: ShardId, keyspace: KeyspaceId, depth: u8) {
        self.working_sets.prefetch_set(shard, keyspace, depth);
    }

    fn list_used_keyspaces(&self, shard: ShardId) -> Vec<KeyspaceId> {
        self.working_sets.list_used_keyspaces(shard)
    }

    fn describe_working_sets(&self, shard: ShardId, keyspaces: &[KeyspaceId]) -> Bytes {
        self.working_sets.describe_sets(shard, keyspaces).into()
    }

    fn prepare_working_sets(&mut self, shard: ShardId, hints: &Bytes, build_excerpt: ExcerptBuilder) -> WorkingSetLoad {
        let loads = split_hints(hints).map(|parts| {
            Vec::from_iter(parts.into_iter().filter_map(|(keyspace, contents)| {
                let (snapshot, role) = self.build_layered_snapshot(shard, keyspace);
                (role != Role::Corrupt).then(|| (self.working_sets.build_snapshot(shard, keyspace, snapshot), contents))
            }))
        });
        Box::new(move || loads?.into_iter().try_for_each(|(snapshot, hint)| snapshot.load_hint(&hint, build_excerpt)))
    }

    fn request_checkpoint(&mut self, shard: ShardId) {
        self.should_schedule |= find_replica(&mut self.replicas, shard).request_checkpoint();
    }

    fn get_pressure(&self) -> Pressure {
        let max_unwritten_bytes = self.resources.sizes.max_unwritten_bytes;
        let memory_bytes = self.unwritten_bytes + self.cleanup.get_unfreed_bytes();
        if self.has_exhausted_disk || self.get_spare_disk_bytes() < 0 {
            Pressure::DiskFull
        } else if memory_bytes > max_unwritten_bytes {
            Pressure::Overloaded
        } else if memory_bytes > max_unwritten_bytes / 4 * 3 {
            Pressure::Elevated
        } else {
            Pressure::None
        }
    }

    fn get_spare_disk_bytes(&self) -> i64 {
        let unwritten_bytes =
            (self.get_unwritten_row_bytes() + self.other_unwritten_bytes).saturating_sub(self.measured_progress_bytes);
        let needed_bytes = self.resources.options.settings.min_free_disk_bytes.saturating_add(unwritten_bytes);
        0_i64.saturating_add_unsigned(self.health.available_bytes).saturating_sub_unsigned(needed_bytes)
    }

    fn get_space_measurement(&self) -> SpaceMeasurement {
        self.health.get_space_measurement()
    }

    fn request_space_measurement(&mut self) {
        (self.health.is_measurement_due, self.should_schedule) = (true, true);
    }

    fn is_measuring_space(&self) -> bool {
        self.health.is_measurement_due || self.health.is_measurement_running
    }

    fn set_appended_log_bytes(&mut self, appended_bytes: u64) {
        self.health.appended_log_bytes = appended_bytes;
    }

    fn has_exhausted_disk(&self) -> bool {
        self.has_exhausted_disk
    }

    fn get_unwritten_bytes(&self) -> u64 {
        self.unwritten_bytes as u64
    }

    fn get_unwritten_row_bytes(&self) -> u64 {
        self.unwritten_row_bytes as u64
    }

    fn get_unwritten_import_bytes(&self) -> u64 {
        self.imports.values().map(|import| import.get_unwritten_bytes() as u64).sum()
    }

    fn get_max_unwritten_bytes(&self) -> u64 {
        self.resources.sizes.max_unwritten_bytes as u64
    }

    fn get_checkpoint_progress_bytes(&self) -> u64 {
        self.iterate_replicas().map(Replica::get_checkpoint_progress_bytes).sum()
    }

    fn set_other_unwritten_bytes(&mut self, unwritten_bytes: u64, progress_bytes: u64) {
        (self.other_unwritten_bytes, self.other_progress_bytes) = (unwritten_bytes, progress_bytes);
        self.limit_measured_progress();
    }

    fn get_shard_size_bytes(&self, shard: ShardId) -> u64 {
        self.replicas[&shard].get_size_bytes()
    }

    fn get_shard_live_bytes(&self, shard: ShardId) -> u64 {
        self.replicas[&shard].get_live_bytes()
    }

    fn export_shard(&mut self, shard: ShardId) -> Arc<dyn ShardExport> {
        let export = Arc::new(find_replica(&mut self.replicas, shard).start_export());
        self.update_totals();
        export
    }

    fn start_import(&mut self, shard: ShardId) {
        self.cancel_import(shard);
        let import = self.create_replica(shard, Role::Importing);
        self.imports.insert(shard, import);
    }

    fn import_chunk(&mut self, shard: ShardId, chunk: &Bytes) -> Result<(), FormatError> {
        let import = self.imports.get_mut(&shard).filter(|import| import.role == Role::Importing);
        let import = import.ok_or_else(|| FormatError(format!("shard {shard} has no import in progress")))?;
        let added_bytes = import.apply_batch(0, verify_checksum(chunk)?)?;
        self.count_applied_bytes(added_bytes);
        Ok(())
    }

    fn finish_import(&mut self, shard: ShardId, checkpoint: Checkpoint) {
        let Some(import) = self.imports.get_mut(&shard).filter(|import| import.role == Role::Importing) else { return };
        import.finish_import(checkpoint);
        self.should_schedule = true;
    }

    fn cancel_import(&mut self, shard: ShardId) {
        let import = self.imports.remove(&shard);
        self.retire_replica(import);
    }

    fn set_unix_time_ms(&mut self, unix_time_ms: i64) {
        self.clock.unix_time_ms = unix_time_ms;
    }

    fn poll_job(&mut self, now: Instant) -> Option<Job> {
        let elapsed = now - self.clock.now;
        let interval_count = elapsed.as_micros() as u64 / EVICTION_STEP_INTERVAL_US;
        self.clock.advance_time(now);
        if now >= self.next_tick {
            self.handle_tick(now);
        }
        self.working_sets.add_eviction_credit(elapsed);
        self.follow_memory_usage(interval_count.clamp(1, MAX_EVICTION_STEP_COUNT) as usize);
        let job = if self.should_schedule { self.start_next_job() } else { None };
        self.should_schedule = job.is_some();
        job
    }

    fn handle_job(&mut self, output: JobOutput) {
        self.finish_job(*output.downcast().expect("the job came from this engine"));
        self.update_totals();
    }

    fn poll_event(&mut self) -> Option<EngineEvent> {
        let has_new_corruption = &self.resources.has_new_corruption;
        if has_new_corruption.load(Ordering::Relaxed) && has_new_corruption.swap(false, Ordering::Acquire) {
            self.report_corruption();
        }
        self.events.pop_front()
    }
}
