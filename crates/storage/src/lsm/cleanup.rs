//! Releases what is no longer needed, outside the worker's thread: memory, generations and files.

use super::replica::FrozenChanges;
use super::retention::{RetainedSegment, compute_retention_limit, revoke_oldest_segments};
use super::scheduler::FinishedJob;
use crate::image::segment::Segment;
use crate::resources::Resources;
use crate::shard_directory::{ObsoletePath, ShardDirectory, ignore_not_found, remove_file_in_steps};
use crate::{EngineEvent, EngineOptions};
use hearthdb_base::file_system::{File, FileSystem};
use hearthdb_base::{Instant, Job, JobClass, ShardId};
use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

#[derive(Clone)]
enum Retirement {
    RemoveManifest(Arc<ShardDirectory>),
    ReportRemoval(ShardId),
}

impl Retirement {
    fn get_shard(&self) -> ShardId {
        match self {
            Self::RemoveManifest(directory) => directory.shard,
            Self::ReportRemoval(shard) => *shard,
        }
    }
}

/// Keeps the retirements of each shard up to the first for which `predicate` fails, and calls it for no later one.
fn retain_in_shard_order(retirements: &mut Vec<(usize, Retirement)>, predicate: impl Fn(&Retirement) -> bool) {
    let mut blocked_shards = BTreeSet::new();
    retirements.retain(|(_, retirement)| {
        let is_kept = !blocked_shards.contains(&retirement.get_shard()) && predicate(retirement);
        blocked_shards.extend((!is_kept).then(|| retirement.get_shard()));
        is_kept
    });
}

struct Deletion {
    path: ObsoletePath,
    /// When a segment loses its name even though it has readers. Set by the first job that sees it.
    deadline: Option<Instant>,
    /// Those readers share this handle. Closing the last one frees the file's blocks, so a job must do it.
    pinned_file: Option<Arc<dyn File>>,
}

impl Deletion {
    fn get_retained_segment(&self) -> Option<RetainedSegment> {
        let ObsoletePath::Segment { readers, size_bytes, .. } = &self.path else { return None };
        Some(RetainedSegment { segment: readers.upgrade()?, size_bytes: *size_bytes, unlink_time: self.deadline? })
    }
}

pub(super) struct CleanupOutput {
    /// Each with its index in `Cleanup::retirements`, in ascending order.
    completed_retirements: Vec<(usize, Retirement)>,
    has_failed: bool,
    remaining_paths: Vec<Deletion>,
}

#[derive(Default)]
pub(super) struct Cleanup {
    /// Those of one shard are completed in order.
    retirements: VecDeque<Retirement>,
    obsolete_paths: Vec<Deletion>,
    obsolete_memory: Vec<Box<dyn Send>>,
    /// The changes that checkpoints have stored, and their memory until the job has dropped them.
    written_sets: Vec<(Arc<FrozenChanges>, usize)>,
    unfreed_bytes: Arc<AtomicUsize>,
    /// Those of them that an export may still read, with their memory.
    exported_sets: Vec<(Weak<FrozenChanges>, usize)>,
    should_check_paths: bool,
    should_check_retained_memory: bool,
    is_waiting_for_tick: bool,
    is_running: bool,
}

impl Cleanup {
    pub fn drop_later(&mut self, value: impl Send + 'static) {
        self.obsolete_memory.push(Box::new(value));
    }

    pub fn drop_changes_later(&mut self, sets: Vec<Arc<FrozenChanges>>) {
        for set in sets {
            let memory_bytes = set.changes.get_total_bytes();
            self.unfreed_bytes.fetch_add(memory_bytes, Ordering::Relaxed);
            self.exported_sets.extend((Arc::strong_count(&set) > 1).then(|| (Arc::downgrade(&set), memory_bytes)));
            self.written_sets.push((set, memory_bytes));
        }
    }

    pub fn get_unfreed_bytes(&self) -> usize {
        self.unfreed_bytes.load(Ordering::Relaxed)
    }

    pub fn get_exported_bytes(&self) -> usize {
        self.exported_sets.iter().map(|(_, memory_bytes)| memory_bytes).sum()
    }

    pub fn delete_later(&mut self, paths: impl IntoIterator<Item = ObsoletePath>) {
        self.obsolete_paths.extend(paths.into_iter().map(|path| Deletion { path, deadline: None, pinned_file: None }));
        self.should_check_paths = true;
    }

    pub fn retire_generation(&mut self, directory: Arc<ShardDirectory>) {
        self.retirements.push_back(Retirement::RemoveManifest(directory));
    }

    /// Reports `Removed` once the generations retired so far have lost their manifests.
    pub fn report_removal(&mut self, shard: ShardId) {
        self.retirements.push_back(Retirement::ReportRemoval(shard));
    }

    pub fn is_retiring(&self, shard: ShardId) -> bool {
        self.retirements.iter().any(|retirement| retirement.get_shard() == shard)
    }

    pub fn handle_tick(&mut self, resources: &Resources) {
        self.exported_sets.retain(|(set, _)| set.strong_count() > 0);
        self.should_check_retained_memory = !resources.retained.is_empty();
        (self.should_check_paths, self.is_waiting_for_tick) = (true, false);
    }

    /// A generation in `writing_generations` must wait, because its job may still write a manifest.
    pub fn start_job(
        &mut self,
        resources: &Arc<Resources>,
        writing_generations: &BTreeSet<u64>,
        spare_disk_bytes: i64,
        now: Instant,
    ) -> Option<Job> {
        let is_ready = |retirement: &Retirement| match retirement {
            _ if self.is_waiting_for_tick => false,
            Retirement::RemoveManifest(directory) => !writing_generations.contains(&directory.generation),
            Retirement::ReportRemoval(_) => true,
        };
        let mut retirements: Vec<_> = self.retirements.iter().cloned().enumerate().collect();
        retain_in_shard_order(&mut retirements, is_ready);
        let has_paths = self.should_check_paths && !self.obsolete_paths.is_empty();
        let has_memory =
            self.should_check_retained_memory || !self.obsolete_memory.is_empty() || !self.written_sets.is_empty();
        if self.is_running || (retirements.is_empty() && !has_memory && !has_paths) {
            return None;
        }
        (self.is_running, self.should_check_paths, self.should_check_retained_memory) = (true, false, false);
        let (written_sets, unfreed_bytes) = (mem::take(&mut self.written_sets), self.unfreed_bytes.clone());
        let (memory, mut remaining_paths) = (mem::take(&mut self.obsolete_memory), mem::take(&mut self.obsolete_paths));
        let (resources, limit_bytes) = (resources.clone(), compute_retention_limit(resources, spare_disk_bytes));
        let deadline = now + resources.options.settings.get_erasure_step_interval();
        Some(Job::new(JobClass::Background, move || {
            drop(memory);
            let freed_bytes = written_sets.into_iter().map(|(_, memory_bytes)| memory_bytes).sum();
            let EngineOptions { settings, worker_count, .. } = &resources.options;
            resources.retained.enforce_limit(
                &resources.block_cache,
                settings.memory_budget_bytes,
                *worker_count.max(&1),
            );
            unfreed_bytes.fetch_sub(freed_bytes, Ordering::Relaxed);
            let started_count = retirements.len();
            retain_in_shard_order(&mut retirements, retire);
            let has_failed = retirements.len() < started_count;
            remaining_paths.retain_mut(|deletion| {
                let is_late = now >= *deletion.deadline.get_or_insert(deadline);
                !advance_deletion(&*resources.options.file_system, deletion, is_late)
            });
            let retained_segments = remaining_paths.iter().filter_map(Deletion::get_retained_segment).collect();
            revoke_oldest_segments(&resources, retained_segments, limit_bytes);
            FinishedJob::Cleanup(CleanupOutput { completed_retirements: retirements, has_failed, remaining_paths })
        }))
    }

    pub fn finish_job(&mut self, output: CleanupOutput, events: &mut VecDeque<EngineEvent>) {
        (self.is_running, self.is_waiting_for_tick) = (false, output.has_failed);
        self.obsolete_paths.extend(output.remaining_paths);
        for (removed_count, (index, retirement)) in output.completed_retirements.into_iter().enumerate() {
            self.retirements.remove(index - removed_count);
            match retirement {
                Retirement::RemoveManifest(directory) => {
                    let readers = Arc::downgrade(&directory);
                    self.delete_later([ObsoletePath::Generation { path: directory.path.clone(), readers }]);
                }
                Retirement::ReportRemoval(shard) => events.push_back(EngineEvent::Removed { shard }),
            }
        }
    }
}

/// Returns whether it succeeded.
fn retire(retirement: &Retirement) -> bool {
    let Retirement::RemoveManifest(directory) = retirement else { return true };
    let result = directory.remove_manifest();
    result.inspect_err(|error| tracing::warn!(path = directory.path, %error, "cannot remove a manifest")).is_ok()
}

/// Returns whether the deletion is complete.
fn advance_deletion(file_system: &dyn FileSystem, deletion: &mut Deletion, is_late: bool) -> bool {
    let (path, result) = match &deletion.path {
        ObsoletePath::Generation { readers, .. } if readers.strong_count() > 0 => return false,
        ObsoletePath::Generation { path, .. } => (path, file_system.remove_directory(path)),
        ObsoletePath::Segment { path, readers, .. } if readers.strong_count() == 0 => {
            (path, remove_file_in_steps(file_system, path))
        }
        ObsoletePath::Segment { path, readers, .. } => {
            if is_late && deletion.pinned_file.is_none() {
                deletion.pinned_file = unlink_read_segment(file_system, path, readers);
            }
            return false;
        }
    };
    ignore_not_found(result).inspect_err(|error| tracing::warn!(path, %error, "cannot remove obsolete data")).is_ok()
}

/// A snapshot of one keyspace must not keep the erased rows of others in a named file.
fn unlink_read_segment(file_system: &dyn FileSystem, path: &str, segment: &Weak<Segment>) -> Option<Arc<dyn File>> {
    let result = segment.upgrade()?.pin_file().and_then(|file| file_system.remove_file(path).map(|()| file));
    result.inspect_err(|error| tracing::warn!(path, %error, "cannot remove obsolete data")).ok()
}
