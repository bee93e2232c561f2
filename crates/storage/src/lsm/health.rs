//! The work of every tick: measuring free space, verifying the next part of the stored data, and updating metrics.

use super::replica::Replica;
use super::scheduler::FinishedJob;
use crate::SpaceMeasurement;
use crate::resources::Resources;
use crate::shard_directory::ManifestState;
use crate::working_set::WorkingSets;
use bytes::Bytes;
use hearthdb_base::{Job, JobClass, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A pass over all shards starts at most this often, so that a small store is not read continuously.
const MIN_TICKS_PER_SCRUB_PASS: u32 = 60;

#[derive(Clone, Default)]
struct ScrubPosition {
    /// The pass visits generations in ascending order.
    generation: u64,
    /// Within that generation, if it still exists.
    position: Option<Bytes>,
}

/// The writes that precede a measurement of free space.
#[derive(Clone, Copy, Default)]
struct WriteTotals {
    unwritten_bytes: u64,
    appended_log_bytes: u64,
}

pub(super) struct MeasurementOutput {
    available_bytes: Option<u64>,
    write_totals: WriteTotals,
}

pub(super) struct HealthOutput {
    scrub_position: Option<ScrubPosition>,
    generation_without_manifest: Option<u64>,
}

pub(super) struct Health {
    resources: Arc<Resources>,
    pub available_bytes: u64,
    /// From before `available_bytes` was measured.
    write_totals: WriteTotals,
    pub appended_log_bytes: u64,
    /// Since the last tick.
    pub applied_bytes: u64,
    /// `None` between passes.
    scrub_position: Option<ScrubPosition>,
    ticks_until_scrub_pass: u32,
    is_due: bool,
    is_running: bool,
    pub is_measurement_due: bool,
    pub is_measurement_running: bool,
}

impl Health {
    pub fn new(resources: Arc<Resources>, available_bytes: u64) -> Self {
        let (applied_bytes, scrub_position, ticks_until_scrub_pass, is_due, is_running) = Default::default();
        let (write_totals, appended_log_bytes) = Default::default();
        Self {
            resources,
            available_bytes,
            write_totals,
            appended_log_bytes,
            applied_bytes,
            scrub_position,
            ticks_until_scrub_pass,
            is_due,
            is_running,
            is_measurement_due: false,
            is_measurement_running: false,
        }
    }

    pub fn get_space_measurement(&self) -> SpaceMeasurement {
        let WriteTotals { unwritten_bytes, appended_log_bytes } = self.write_totals;
        let needed_bytes = self.resources.options.settings.min_free_disk_bytes.saturating_add(unwritten_bytes);
        SpaceMeasurement { spare_bytes: self.available_bytes.saturating_sub(needed_bytes), appended_log_bytes }
    }

    pub fn handle_tick(
        &mut self,
        unwritten_bytes: usize,
        retained_bytes: usize,
        disk_bytes: u64,
        working_sets: &WorkingSets,
    ) {
        (self.is_due, self.is_measurement_due) = (true, true);
        self.ticks_until_scrub_pass = self.ticks_until_scrub_pass.saturating_sub(1);
        let labels = [("directory", self.resources.options.directory.clone())];
        metrics::gauge!("hearthdb_storage_unwritten_bytes", &labels).set(unwritten_bytes as f64);
        metrics::gauge!("hearthdb_storage_snapshot_memory_bytes", &labels).set(retained_bytes as f64);
        let cache = &self.resources.block_cache;
        metrics::gauge!("hearthdb_storage_cache_bytes", &labels)
            .set((cache.get_memory_bytes() + cache.get_requested_bytes()) as f64);
        metrics::gauge!("hearthdb_storage_working_set_bytes", &labels).set(working_sets.get_memory_bytes() as f64);
        metrics::gauge!("hearthdb_storage_working_sets", &labels).set(working_sets.count_sets() as f64);
        metrics::gauge!("hearthdb_storage_disk_bytes", &labels).set(disk_bytes as f64);
        metrics::gauge!("hearthdb_storage_available_bytes", &labels).set(self.available_bytes as f64);
        metrics::counter!("hearthdb_storage_applied_bytes_total").increment(std::mem::take(&mut self.applied_bytes));
    }

    /// Writes may wait for the result, so the job must not queue behind checkpoints or a scrub.
    pub fn start_measurement(&mut self, unwritten_bytes: u64) -> Option<Job> {
        if !self.is_measurement_due || self.is_measurement_running {
            return None;
        }
        (self.is_measurement_due, self.is_measurement_running) = (false, true);
        let file_system = self.resources.options.file_system.clone();
        let write_totals = WriteTotals { unwritten_bytes, appended_log_bytes: self.appended_log_bytes };
        Some(Job::new(JobClass::Read, move || {
            let available_bytes = file_system.get_available_bytes().ok();
            FinishedJob::Measurement(MeasurementOutput { available_bytes, write_totals })
        }))
    }

    pub fn finish_measurement(&mut self, output: MeasurementOutput) {
        self.is_measurement_running = false;
        if let Some(available_bytes) = output.available_bytes {
            (self.available_bytes, self.write_totals) = (available_bytes, output.write_totals);
        }
    }

    pub fn start_job(&mut self, replicas: &BTreeMap<ShardId, Replica>) -> Option<Job> {
        if !self.is_due || self.is_running {
            return None;
        }
        (self.is_due, self.is_running) = (false, true);
        let scrub_bytes = self.resources.options.settings.scrub_bytes_per_second;
        if self.scrub_position.is_none() && self.ticks_until_scrub_pass == 0 && scrub_bytes > 0 {
            (self.scrub_position, self.ticks_until_scrub_pass) = (Some(Default::default()), MIN_TICKS_PER_SCRUB_PASS);
        }
        let scrub = self.scrub_position.take().and_then(|position| prepare_scrub(replicas, position, scrub_bytes));
        Some(Job::new(JobClass::Background, move || {
            let (scrub_position, generation) = scrub.map(|scrub| scrub()).unzip();
            FinishedJob::Health(HealthOutput { scrub_position, generation_without_manifest: generation.flatten() })
        }))
    }

    pub fn finish_job(&mut self, output: HealthOutput, replicas: &mut BTreeMap<ShardId, Replica>) {
        if let Some(generation) = output.generation_without_manifest
            && let Some(replica) = replicas.values_mut().find(|replica| replica.directory.generation == generation)
        {
            tracing::error!(path = replica.directory.path, "the manifest is missing; writing it again");
            replica.needs_maintenance = true;
        }
        self.is_running = false;
        self.scrub_position = output.scrub_position;
    }
}

/// Returns a function that verifies `scrub_bytes` from `start` on, or `None` if the pass is complete. That function
/// returns the next position, and the generation if it has lost its manifest.
fn prepare_scrub(
    replicas: &BTreeMap<ShardId, Replica>,
    start: ScrubPosition,
    scrub_bytes: u64,
) -> Option<impl FnOnce() -> (ScrubPosition, Option<u64>) + Send + use<>> {
    let remaining_replicas = replicas.values().filter(|replica| replica.directory.generation >= start.generation);
    let replica = remaining_replicas.min_by_key(|replica| replica.directory.generation)?;
    let (directory, stored) = (replica.directory.clone(), replica.stored.clone());
    let position = start.position.filter(|_| directory.generation == start.generation);
    let expects_manifest = replica.has_directory;
    Some(move || {
        let manifest = directory.read_manifest();
        let is_missing = expects_manifest && matches!(manifest, Ok(ManifestState::Missing));
        let result = manifest.and_then(|_| stored.scrub(position, scrub_bytes));
        let next_position = match result.map_err(|error| directory.report_error(error)) {
            Ok(position @ Some(_)) => ScrubPosition { generation: directory.generation, position },
            _ => ScrubPosition { generation: directory.generation + 1, position: None },
        };
        (next_position, is_missing.then_some(directory.generation))
    })
}
