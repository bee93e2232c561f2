//! Prepares spare segments in background jobs, by recycling obsolete ones or by creating new ones.
//!
//! A recycled file still holds the entries of its earlier use. A busy log overwrites them anyway, so zeros are written
//! only over what remains: the end of a closed segment, and a spare that is still unused at its `expiry_time`.
//!
//! # Invariants
//! - One job runs at a time and obsolete segments go oldest first, so the frames on disk never have a gap.
//! - A failed job is repeated with the same operation and target name.

use super::segment::{LogDirectory, SegmentFile, SegmentName};
use crate::ReplicationConfig;
use hearthdb_base::file_system::is_disk_full_error;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::worker::Context;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    /// Recycles or removes the first obsolete segment.
    Release,
    Create,
    /// Closes a removed file.
    Close,
    EraseTail,
    EraseSpare(SegmentName),
}

pub struct SegmentPool {
    directory: LogDirectory,
    pub obsolete: VecDeque<SegmentFile>,
    /// Closed segments, each with the offset from which it may hold bytes of an earlier use.
    pub stale_tails: VecDeque<(SegmentFile, u64)>,
    /// The log may still read the segments up to this one after their release, so they are removed and not recycled.
    pub last_detached_name: Option<SegmentName>,
    spares: VecDeque<SegmentFile>,
    next_name: SegmentName,
    /// The choice for the first obsolete segment, once an attempt to release it has started.
    should_recycle: Option<bool>,
    job: Option<(JobId, Operation)>,
    retry_time: Instant,
    pub is_disk_full: bool,
}

/// The output of every operation: the new spare, if it made one.
type OperationResult = io::Result<Option<SegmentFile>>;

pub fn generate_name(context: &mut dyn Context, number: u64) -> SegmentName {
    SegmentName { number, salt: context.generate_random() | 1 }
}

impl SegmentPool {
    pub fn new(directory: LogDirectory, next_name: SegmentName) -> Self {
        Self {
            directory,
            obsolete: VecDeque::new(),
            stale_tails: VecDeque::new(),
            last_detached_name: None,
            spares: VecDeque::new(),
            next_name,
            should_recycle: None,
            job: None,
            retry_time: Instant::default(),
            is_disk_full: false,
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job.is_some_and(|(own_job, _)| own_job == job)
    }

    /// Spares are used in order, because a replay stops at the first segment without frames.
    pub fn has_spare(&self) -> bool {
        let is_being_erased = |name| self.job.is_some_and(|(_, operation)| operation == Operation::EraseSpare(name));
        self.spares.front().is_some_and(|spare| !is_being_erased(spare.name))
    }

    pub fn take_spare(&mut self) -> Option<SegmentFile> {
        if self.has_spare() { self.spares.pop_front() } else { None }
    }

    /// `required_bytes` is the size of the next segment, if the log will need one soon.
    pub fn start_job(
        &mut self,
        context: &mut dyn Context,
        config: &ReplicationConfig,
        now: Instant,
        required_bytes: Option<u64>,
        is_space_low: bool,
    ) {
        if self.job.is_some() || now < self.retry_time {
            return;
        }
        let is_expired = |spare: &&SegmentFile| spare.expiry_time.is_some_and(|time| time <= now);
        // Checkpoints release segments in bursts, and the pool holds one such burst.
        let max_spare_count = if is_space_low { 1 } else { config.checkpoint_log_bytes / config.max_segment_bytes + 1 };
        if self.obsolete.is_empty() && self.spares.len() as u64 > max_spare_count {
            self.obsolete.extend(self.spares.pop_back());
        }
        if let Some(segment) = self.obsolete.front().cloned() {
            let has_capacity = (self.spares.len() as u64) < max_spare_count;
            let has_full_size =
                (config.max_segment_bytes..2 * config.max_segment_bytes).contains(&segment.capacity_bytes);
            let has_stale_tail = self.stale_tails.iter().any(|(file, _)| file.name == segment.name);
            let (directory, name) = (self.directory.clone(), self.next_name);
            let is_recyclable = has_full_size && !has_stale_tail && Some(segment.name) > self.last_detached_name;
            let should_recycle = *self.should_recycle.get_or_insert(has_capacity && is_recyclable);
            self.spawn_job(context, Operation::Release, move || match should_recycle {
                true => directory.recycle_segment(segment, name),
                false => directory.remove_segment(segment.name).map(|()| None),
            });
        } else if let Some(bytes) = required_bytes.filter(|_| self.spares.is_empty()) {
            let (directory, name) = (self.directory.clone(), self.next_name);
            self.spawn_job(context, Operation::Create, move || directory.create_segment(name, bytes).map(Some));
        } else if let Some((segment, offset)) = self.stale_tails.front().cloned() {
            self.spawn_job(context, Operation::EraseTail, move || segment.write_zeros(offset).map(|()| None));
        } else if let Some(spare) = self.spares.iter().find(is_expired).cloned() {
            self.spawn_job(context, Operation::EraseSpare(spare.name), move || spare.write_zeros(0).map(|()| None));
        }
    }

    fn spawn_job(
        &mut self,
        context: &mut dyn Context,
        operation: Operation,
        run: impl FnOnce() -> OperationResult + Send + 'static,
    ) {
        self.job = Some((context.spawn_job(Job::new(JobClass::Background, run)), operation));
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, now: Instant, output: JobOutput) {
        let (_, operation) = self.job.take().expect("the pool owns the job");
        let spare = match *output.downcast::<OperationResult>().expect("the output of a segment job") {
            Ok(spare) => spare,
            Err(error) => {
                if !self.is_disk_full {
                    tracing::warn!(%error, path = self.directory.format_path(self.next_name), "cannot prepare a log segment");
                }
                self.is_disk_full = is_disk_full_error(&error) && self.spares.is_empty();
                self.retry_time = now + RETRY_INTERVAL;
                return;
            }
        };
        match operation {
            Operation::Release => {
                let segment = self.obsolete.pop_front().expect("the job released the first obsolete segment");
                self.should_recycle = None;
                self.stale_tails.retain(|(file, _)| file.name != segment.name);
                if spare.is_none() {
                    // Closing the last handle of a removed file frees its blocks, which can block.
                    self.spawn_job(context, Operation::Close, move || {
                        drop(segment);
                        Ok(None)
                    });
                }
            }
            Operation::EraseTail => {
                self.stale_tails.pop_front();
                self.is_disk_full = false;
            }
            Operation::EraseSpare(name) => {
                self.spares.iter_mut().filter(|spare| spare.name == name).for_each(|spare| spare.expiry_time = None);
            }
            Operation::Create | Operation::Close => {}
        }
        if let Some(spare) = spare {
            self.next_name = generate_name(context, spare.name.number + 1);
            self.spares.push_back(spare);
            self.is_disk_full = false;
        }
    }
}
