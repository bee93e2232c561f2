//! Decides which job runs next, and adopts the results of jobs.

use super::LsmEngine;
use super::cleanup::CleanupOutput;
use super::health::{HealthOutput, MeasurementOutput};
use super::received::FileOutput;
use super::replica::{FinishedWrite, Replica, Role, get_max_unwritten_tick_count};
use crate::error::{Result, StorageError};
use crate::image::erasure::PassUrgency;
use crate::shard_directory::ShardDirectory;
use crate::{Engine, EngineEvent, Pressure};
use hearthdb_base::file_system::is_disk_full_error;
use hearthdb_base::{Instant, Job, JobClass};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub(super) const TICK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_WRITE_JOB_COUNT: usize = 2;

pub(super) enum FinishedJob {
    Write { directory: Arc<ShardDirectory>, reason: WriteReason, result: Result<FinishedWrite> },
    Cleanup(CleanupOutput),
    ReceivedSegment(FileOutput),
    Health(HealthOutput),
    Measurement(MeasurementOutput),
}

/// In ascending order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WriteReason {
    Maintenance,
    Due,
    Memory,
}

impl LsmEngine {
    pub(super) fn needs_memory(&self) -> bool {
        self.active_bytes > self.pacer.get_threshold_bytes()
    }

    fn pace_checkpoints(&mut self) {
        let large_replicas = Vec::from_iter(self.replicas.values_mut().filter(|replica| replica.has_large_changes()));
        let max_tick_count = get_max_unwritten_tick_count(&self.resources.options.settings);
        if self.pacer.handle_tick(large_replicas.len(), max_tick_count) {
            let oldest_replica = large_replicas.into_iter().max_by_key(|replica| replica.unwritten_tick_count);
            oldest_replica.map(Replica::request_checkpoint);
        }
    }

    pub(super) fn handle_tick(&mut self, now: Instant) {
        self.next_tick = now + TICK_INTERVAL;
        (self.should_schedule, self.can_advance_pass) = (true, true);
        let is_disk_full = self.get_pressure() == Pressure::DiskFull;
        for replica in self.replicas.values_mut().chain(self.imports.values_mut()) {
            replica.handle_tick();
            if is_disk_full {
                replica.request_checkpoint();
            }
        }
        self.pace_checkpoints();
        self.divide_memory();
        self.working_sets.handle_tick();
        self.resources.block_cache.handle_tick();
        self.cleanup.handle_tick(&self.resources);
        metrics::gauge!("hearthdb_storage_erasure_lag_seconds", "directory" => self.resources.options.directory.clone())
            .set(self.measure_erasure_lag(now));
        let disk_bytes = self.iterate_replicas().map(|replica| replica.stored.get_disk_bytes()).sum();
        self.health.handle_tick(self.unwritten_bytes, self.get_retained_bytes(), disk_bytes, &self.working_sets);
    }

    fn measure_erasure_lag(&mut self, now: Instant) -> Duration {
        let due_replicas = Vec::from_iter(self.replicas.values().filter_map(|replica| {
            // No job erases the files of a damaged replica.
            let is_blocked = replica.role == Role::Corrupt || replica.received.is_awaiting_leader;
            let job_time = replica.stored.get_last_job_time().filter(|_| !is_blocked);
            (is_blocked || replica.has_exhausted_disk || self.needs_erasure(replica))
                .then_some((replica.directory.generation, job_time))
        }));
        let request_times = self.replicas.values().filter_map(|replica| replica.stored.find_oldest_purge_request());
        let purge_age = request_times.min().map_or(Duration::ZERO, |time| now - time);
        self.erasure_lag.measure_lag(due_replicas.into_iter(), now).max(purge_age)
    }

    pub(super) fn start_next_job(&mut self) -> Option<Job> {
        let spare_disk_bytes = self.get_spare_disk_bytes();
        let job = self.cleanup.start_job(&self.resources, &self.writing_generations, spare_disk_bytes, self.clock.now);
        let unwritten_bytes = self.get_unwritten_row_bytes() + self.other_unwritten_bytes;
        job.or_else(|| self.start_segment_job())
            .or_else(|| self.start_write_job())
            .or_else(|| self.health.start_measurement(unwritten_bytes))
            .or_else(|| self.health.start_job(&self.replicas))
    }

    fn can_write(&self, replica: &Replica) -> bool {
        let ShardDirectory { shard, generation, .. } = &*replica.directory;
        let is_installing = |import: &Replica| import.role == Role::Installing;
        let is_superseded = replica.role == Role::Serving && self.imports.get(shard).is_some_and(is_installing);
        !(replica.role == Role::Corrupt
            || replica.is_waiting_for_tick
            || is_superseded
            || self.writing_generations.contains(generation)
            || self.cleanup.is_retiring(*shard))
    }

    fn find_generation(&mut self, directory: &ShardDirectory) -> Option<&mut Replica> {
        let candidates =
            self.replicas.get_mut(&directory.shard).into_iter().chain(self.imports.get_mut(&directory.shard));
        candidates.into_iter().find(|replica| replica.directory.generation == directory.generation)
    }

    fn should_advance_pass(&self, replica: &Replica) -> bool {
        let min_urgency = if self.can_advance_pass { PassUrgency::Paced } else { PassUrgency::Late };
        replica.role == Role::Serving && replica.stored.get_pass_urgency(self.clock) >= min_urgency
    }

    fn needs_erasure(&self, replica: &Replica) -> bool {
        (replica.role == Role::Serving && replica.stored.is_erasure_due(self.clock))
            || self.should_advance_pass(replica)
    }

    /// One job at a time goes first to a shard with an erasure, because that has a deadline. Under memory pressure only
    /// the shard with the most changes is written, which spreads checkpoints over time. Otherwise the shard that has
    /// waited longest is, so that none starves. Also returns whether the job is the one for erasures.
    fn select_write(&self) -> Option<(WriteReason, bool, Arc<ShardDirectory>)> {
        let max_active_bytes = self.iterate_replicas().map(Replica::get_active_bytes).max()?;
        let get_reason = |replica: &Replica, is_erasure: bool| match replica {
            _ if self.needs_memory() && replica.get_active_bytes() == max_active_bytes => Some(WriteReason::Memory),
            _ if replica.is_checkpoint_due() => Some(WriteReason::Due),
            _ if is_erasure || (replica.needs_maintenance && self.writing_generations.is_empty()) => {
                Some(WriteReason::Maintenance)
            }
            _ => None,
        };
        let candidates = self.iterate_replicas().filter_map(|replica| {
            let is_erasure = self.erasing_generation.is_none() && self.needs_erasure(replica);
            Some((get_reason(replica, is_erasure)?, is_erasure, replica))
        });
        let (reason, is_erasure, replica) = candidates.filter(|(.., replica)| self.can_write(replica)).max_by_key(
            |(reason, is_erasure, replica)| {
                (*is_erasure, (!is_erasure).then_some(*reason), std::cmp::Reverse(replica.last_write_number))
            },
        )?;
        Some((reason, is_erasure, replica.directory.clone()))
    }

    fn start_write_job(&mut self) -> Option<Job> {
        if self.writing_generations.len() >= MAX_WRITE_JOB_COUNT {
            return None;
        }
        let (reason, is_erasure, directory) = self.select_write()?;
        let should_advance_pass = is_erasure && self.should_advance_pass(&self.replicas[&directory.shard]);
        self.can_advance_pass &= !should_advance_pass;
        if is_erasure {
            self.erasing_generation = Some(directory.generation);
        }
        let (clock, spare_disk_bytes) = (self.clock, self.get_spare_disk_bytes());
        let write_number = self.iterate_replicas().map(|replica| replica.last_write_number).max()? + 1;
        let replica = self.find_generation(&directory)?;
        replica.last_write_number = write_number;
        let had_large_changes = replica.has_large_changes();
        let write =
            replica.start_write(reason == WriteReason::Maintenance, clock, should_advance_pass, spare_disk_bytes);
        if had_large_changes && !replica.has_large_changes() {
            self.pacer.start_interval(clock.now);
        }
        self.writing_generations.insert(directory.generation);
        self.update_totals();
        Some(Job::new(JobClass::Background, move || {
            let result = write();
            if matches!(&result, Err(StorageError::Exhausted(error)) if !is_disk_full_error(error)) {
                // The process may lack descriptors for the next attempt.
                directory.resources.open_files.clear();
            }
            FinishedJob::Write { directory, reason, result }
        }))
    }

    pub(super) fn finish_job(&mut self, job: FinishedJob) {
        match job {
            FinishedJob::Write { directory, reason, result } => self.finish_write(&directory, reason, result),
            FinishedJob::Cleanup(output) => self.cleanup.finish_job(output, &mut self.events),
            FinishedJob::ReceivedSegment(output) => self.finish_segment_job(output),
            FinishedJob::Health(output) => self.health.finish_job(output, &mut self.replicas),
            FinishedJob::Measurement(output) => {
                self.health.finish_measurement(output);
                self.measured_progress_bytes = self.sum_progress_bytes();
            }
        }
    }

    fn finish_write(&mut self, directory: &ShardDirectory, reason: WriteReason, result: Result<FinishedWrite>) {
        self.writing_generations.remove(&directory.generation);
        directory.checkpoint_progress_bytes.store(0, Ordering::Relaxed);
        self.erasing_generation.take_if(|generation| *generation == directory.generation);
        let Some(replica) = self.find_generation(directory).filter(|replica| replica.role != Role::Corrupt) else {
            return;
        };
        let shard = directory.shard;
        let FinishedWrite { mut output, uncommitted_parts } = match result {
            Ok(finished) => finished,
            Err(error) => {
                if !replica.has_failed_write && matches!(error, StorageError::Exhausted(_)) {
                    tracing::warn!(%shard, %error, "a checkpoint failed and will be retried");
                }
                (replica.has_failed_write, replica.is_waiting_for_tick) = (true, true);
                replica.has_exhausted_disk =
                    matches!(&error, StorageError::Exhausted(error) if is_disk_full_error(error));
                directory.report_error(error);
                return;
            }
        };
        replica.received.retain_obsolete_paths(&mut output.replaced_paths);
        let (has_manifest, written_sets, evicted_keyspaces) = replica.finish_write(output.stored);
        let (role, checkpoint) = (replica.role, replica.written.clone());
        self.cleanup.drop_changes_later(written_sets);
        self.cleanup.drop_later(evicted_keyspaces);
        self.cleanup.delete_later(output.replaced_paths);
        if has_manifest && role == Role::Installing {
            let mut import = self.imports.remove(&shard).expect("an installing replica is an import");
            import.role = Role::Serving;
            import.uncommitted_parts = uncommitted_parts.expect("the installing write loads the staged parts");
            let replaced = self.replicas.insert(shard, import);
            self.cleanup.drop_later(self.working_sets.remove_shard(shard));
            self.retire_replica(replaced);
            self.events.push_back(EngineEvent::ImportInstalled { shard, checkpoint });
        } else if has_manifest && reason != WriteReason::Maintenance {
            metrics::counter!("hearthdb_storage_checkpoints_total").increment(1);
            self.events.push_back(EngineEvent::Checkpointed { shard, checkpoint });
        }
    }
}
