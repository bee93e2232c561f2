//! Releases what is no longer needed, outside the worker's thread: memory, generations and files.

use super::scheduler::FinishedJob;
use crate::EngineEvent;
use crate::image::segment::Segment;
use crate::resources::Resources;
use crate::shard_directory::{ObsoletePath, ShardDirectory, ignore_not_found, remove_file_in_steps};
use hearthdb_base::file_system::{File, FileSystem};
use hearthdb_base::{Instant, Job, JobClass, ShardId};
use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::{Arc, Weak};

#[derive(Clone)]
enum Retirement {
    RemoveManifest(Arc<ShardDirectory>),
    ReportRemoval(ShardId),
}

struct Deletion {
    path: ObsoletePath,
    /// When a segment loses its name even though it has readers. Set by the first job that sees it.
    deadline: Option<Instant>,
    /// Those readers share this handle. Closing the last one frees the file's blocks, so a job must do it.
    pinned_file: Option<Arc<dyn File>>,
}

pub(super) struct CleanupOutput {
    completed_retirement_count: usize,
    has_failed: bool,
    remaining_paths: Vec<Deletion>,
}

#[derive(Default)]
pub(super) struct Cleanup {
    /// Completed in order.
    retirements: VecDeque<Retirement>,
    obsolete_paths: Vec<Deletion>,
    obsolete_memory: Vec<Box<dyn Send>>,
    should_check_paths: bool,
    is_waiting_for_tick: bool,
    is_running: bool,
}

impl Cleanup {
    pub fn drop_later(&mut self, value: impl Send + 'static) {
        self.obsolete_memory.push(Box::new(value));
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
        self.retirements.iter().any(|retirement| match retirement {
            Retirement::RemoveManifest(directory) => directory.shard == shard,
            Retirement::ReportRemoval(removed_shard) => *removed_shard == shard,
        })
    }

    pub fn handle_tick(&mut self) {
        (self.should_check_paths, self.is_waiting_for_tick) = (true, false);
    }

    /// A generation in `writing_generations` must wait, because its job may still write a manifest.
    pub fn start_job(
        &mut self,
        resources: &Resources,
        writing_generations: &BTreeSet<u64>,
        now: Instant,
    ) -> Option<Job> {
        let is_ready = |retirement: &&Retirement| match retirement {
            _ if self.is_waiting_for_tick => false,
            Retirement::RemoveManifest(directory) => !writing_generations.contains(&directory.generation),
            Retirement::ReportRemoval(_) => true,
        };
        let retirements: Vec<_> = self.retirements.iter().take_while(is_ready).cloned().collect();
        let has_paths = self.should_check_paths && !self.obsolete_paths.is_empty();
        if self.is_running || (retirements.is_empty() && self.obsolete_memory.is_empty() && !has_paths) {
            return None;
        }
        (self.is_running, self.should_check_paths) = (true, false);
        let (memory, mut remaining_paths) = (mem::take(&mut self.obsolete_memory), mem::take(&mut self.obsolete_paths));
        let file_system = resources.options.file_system.clone();
        let deadline = now + resources.options.settings.get_erasure_step_interval();
        Some(Job::new(JobClass::Background, move || {
            drop(memory);
            let completed_retirement_count = retirements.iter().take_while(|retirement| retire(retirement)).count();
            let has_failed = completed_retirement_count < retirements.len();
            remaining_paths.retain_mut(|deletion| {
                let is_late = now >= *deletion.deadline.get_or_insert(deadline);
                !advance_deletion(&*file_system, deletion, is_late)
            });
            FinishedJob::Cleanup(CleanupOutput { completed_retirement_count, has_failed, remaining_paths })
        }))
    }

    pub fn finish_job(&mut self, output: CleanupOutput, events: &mut VecDeque<EngineEvent>) {
        (self.is_running, self.is_waiting_for_tick) = (false, output.has_failed);
        self.obsolete_paths.extend(output.remaining_paths);
        for retirement in self.retirements.drain(..output.completed_retirement_count).collect::<Vec<_>>() {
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
        ObsoletePath::Segment { path, readers } if readers.strong_count() == 0 => {
            (path, remove_file_in_steps(file_system, path))
        }
        ObsoletePath::Segment { path, readers } => {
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
