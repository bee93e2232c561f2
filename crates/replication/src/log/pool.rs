//! Prepares spare segments in background jobs, by recycling obsolete ones or by creating new ones.
//!
//! # Invariants
//! - One job runs at a time and obsolete segments go oldest first, so the frames on disk never have a gap.
//! - A failed job is repeated with the same target name.

use super::segment::{LogDirectory, SegmentFile, SegmentName};
use crate::ReplicationConfig;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::worker::Context;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub struct SegmentPool {
    directory: LogDirectory,
    pub obsolete: VecDeque<SegmentFile>,
    pub spares: VecDeque<SegmentFile>,
    next_name: SegmentName,
    pub job: Option<JobId>,
    is_job_consuming_obsolete: bool,
    retry_time: Instant,
    pub is_disk_full: bool,
}

pub fn generate_name(context: &mut dyn Context, number: u64) -> SegmentName {
    SegmentName { number, salt: context.generate_random() | 1 }
}

impl SegmentPool {
    pub fn new(directory: LogDirectory, next_name: SegmentName) -> Self {
        Self {
            directory,
            obsolete: VecDeque::new(),
            spares: VecDeque::new(),
            next_name,
            job: None,
            is_job_consuming_obsolete: false,
            retry_time: Instant::default(),
            is_disk_full: false,
        }
    }

    /// `required_bytes` is the size of the next segment, if the log will need one soon.
    pub fn start_job(
        &mut self,
        context: &mut dyn Context,
        config: &ReplicationConfig,
        now: Instant,
        required_bytes: Option<u64>,
    ) {
        let required_bytes = required_bytes.filter(|_| self.spares.is_empty());
        if self.job.is_some() || now < self.retry_time || (self.obsolete.is_empty() && required_bytes.is_none()) {
            return;
        }
        // Checkpoints release segments in bursts, and the pool holds one such burst.
        let has_room = self.spares.len() as u64 <= config.checkpoint_log_bytes / config.max_segment_bytes;
        let (directory, name, full_bytes) = (self.directory.clone(), self.next_name, config.max_segment_bytes);
        let obsolete = self.obsolete.front().cloned();
        self.is_job_consuming_obsolete = obsolete.is_some();
        let prepare_segment = move || match obsolete {
            Some(segment) if has_room && (full_bytes..2 * full_bytes).contains(&segment.capacity_bytes) => {
                directory.recycle_segment(segment, name).map(Some)
            }
            Some(segment) => directory.remove_segment(segment.name).map(|()| None),
            None => required_bytes.map(|bytes| directory.create_segment(name, bytes)).transpose(),
        };
        self.job = Some(context.spawn_job(Job::new(JobClass::Background, prepare_segment)));
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, now: Instant, output: JobOutput) {
        self.job = None;
        match *output.downcast::<io::Result<Option<SegmentFile>>>().expect("the output of a segment job") {
            Ok(spare) => {
                if self.is_job_consuming_obsolete {
                    // Closing the last handle of a removed file frees its blocks, which can block.
                    let segment = self.obsolete.pop_front();
                    if spare.is_none() {
                        let close_file = move || {
                            drop(segment);
                            io::Result::Ok(None::<SegmentFile>)
                        };
                        self.job = Some(context.spawn_job(Job::new(JobClass::Background, close_file)));
                    }
                    self.is_job_consuming_obsolete = false;
                }
                if let Some(spare) = spare {
                    self.next_name = generate_name(context, spare.name.number + 1);
                    self.spares.push_back(spare);
                    self.is_disk_full = false;
                }
            }
            Err(error) => {
                if !self.is_disk_full {
                    tracing::warn!(%error, path = self.directory.format_path(self.next_name), "cannot prepare a log segment");
                }
                self.is_disk_full = error.kind() == io::ErrorKind::StorageFull && self.spares.is_empty();
                self.retry_time = now + RETRY_INTERVAL;
            }
        }
    }
}
