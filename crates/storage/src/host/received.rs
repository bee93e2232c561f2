//! The life of the segments that one replica receives with moves, until a checkpoint lists them.
//!
//! # Invariants
//! - A file has its final name only once it is complete and synced, in a generation that has a manifest. So a restart
//!   finds every segment that the log names after the checkpoint, without reading it.
//! - A stored segment that no entry has ingested is deleted only if no entry of the log can still ingest it.
//! - At most one job writes or deletes a number at a time.

use crate::error::{Result, StorageError};
use crate::image::ImageShard;
use crate::image::segment::{FIRST_RECEIVED_NUMBER, Segment};
use crate::move_segment::PIECE_BYTES;
use crate::shard_directory::{ShardDirectory, ignore_not_found};
use crate::table::TableSource;
use crate::{LogProgress, ReadError, ReadMode, SegmentId};
use bytes::Bytes;
use hearthdb_base::file_system::OpenOptions;
use hearthdb_base::{Instant, Job, JobClass};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const PARTIAL_SUFFIX: &str = ".partial";
/// Per replica. Further writes are refused.
const MAX_QUEUED_WRITE_COUNT: usize = 32;
const MAX_RUNNING_JOB_COUNT: usize = 2;

enum SegmentState {
    Writing,
    /// Durable, and not ingested yet.
    Stored {
        /// No entry of the log after this index names it.
        max_log_index: u64,
        /// `None` if it was used since the last `review_segments`.
        idle_since: Option<Instant>,
    },
    /// Kept readable for lagging replicas, even if a checkpoint has replaced it.
    Ingested {
        segment: Arc<Segment>,
        log_index: u64,
        ingested_at: Instant,
    },
    Deleting,
}

enum FileOperation {
    Write(SegmentId, Vec<Bytes>),
    Delete(u64),
}

pub(super) struct FileOutput {
    pub directory: Arc<ShardDirectory>,
    pub number: u64,
    pub is_success: bool,
    pub written_bytes: u64,
}

#[derive(Default)]
pub(super) struct ReceivedSegments {
    states: BTreeMap<u64, SegmentState>,
    queued_operations: VecDeque<FileOperation>,
    running_job_count: usize,
}

impl ReceivedSegments {
    /// Finds the segments that `stored` does not list. Blocks.
    pub fn load(directory: &ShardDirectory, stored: &ImageShard) -> Result<Self> {
        let mut segments = Self::default();
        for name in directory.get_file_system().list_directory(&directory.path)? {
            let number = Segment::parse_name(&name).filter(|number| *number >= FIRST_RECEIVED_NUMBER);
            if let Some(number) = number.filter(|number| stored.find_segment(*number).is_none()) {
                segments.states.insert(number, SegmentState::Stored { max_log_index: u64::MAX, idle_since: None });
            } else if name.ends_with(PARTIAL_SUFFIX) {
                directory.remove_unused_files(&[directory.get_file_path(&name)]);
            }
        }
        Ok(segments)
    }

    /// Returns whether the segment is stored, or `None` if a write will decide that.
    pub fn queue_write(&mut self, id: SegmentId, pieces: Vec<Bytes>, stored: &ImageShard) -> Option<bool> {
        match self.states.get(&id.number) {
            Some(SegmentState::Writing) => None,
            Some(SegmentState::Stored { .. } | SegmentState::Ingested { .. }) => Some(true),
            Some(SegmentState::Deleting) => Some(false),
            None if stored.find_segment(id.number).is_some() => Some(true),
            None if self.queued_operations.len() >= MAX_QUEUED_WRITE_COUNT => Some(false),
            None => {
                self.states.insert(id.number, SegmentState::Writing);
                self.queued_operations.push_back(FileOperation::Write(id, pieces));
                None
            }
        }
    }

    pub fn is_writing(&self, number: u64) -> bool {
        matches!(self.states.get(&number), Some(SegmentState::Writing))
    }

    /// See `Engine::claim_segment`.
    pub fn claim_segment(&mut self, number: u64, log_index: u64) -> bool {
        let Some(SegmentState::Stored { max_log_index, idle_since }) = self.states.get_mut(&number) else {
            return false;
        };
        (*max_log_index, *idle_since) = (log_index.max(*max_log_index), None);
        true
    }

    /// Returns false if the segment is not stored.
    pub fn mark_ingested(&mut self, segment: &Arc<Segment>, log_index: u64, now: Instant) -> bool {
        let state = self.states.get_mut(&segment.number).filter(|state| matches!(state, SegmentState::Stored { .. }));
        let ingested = SegmentState::Ingested { segment: segment.clone(), log_index, ingested_at: now };
        state.map(|state| *state = ingested).is_some()
    }

    /// Deletes orphans, and lets go of the ingested segments up to `checkpoint_index` that no replica will ask for.
    pub fn review_segments(
        &mut self,
        directory: &ShardDirectory,
        log: LogProgress,
        checkpoint_index: u64,
        now: Instant,
    ) {
        let settings = &directory.resources.options.settings;
        // An obsolete segment that a late message has written again stays open for its readers after one step.
        let orphan_timeout = 2 * settings.get_erasure_step_interval();
        self.states.retain(|number, state| {
            match state {
                SegmentState::Stored { max_log_index, idle_since } => {
                    if *max_log_index == u64::MAX {
                        *max_log_index = log.last_index;
                    }
                    idle_since.take_if(|_| !log.has_leader);
                    let is_orphan =
                        *max_log_index <= log.applied_index || number / FIRST_RECEIVED_NUMBER < log.applied_term;
                    if now - *idle_since.get_or_insert(now) >= orphan_timeout && is_orphan {
                        *state = SegmentState::Deleting;
                        self.queued_operations.push_back(FileOperation::Delete(*number));
                        metrics::counter!("hearthdb_storage_orphaned_segments_total").increment(1);
                    }
                }
                SegmentState::Ingested { log_index, ingested_at, .. } if *log_index <= checkpoint_index => {
                    return *log_index > log.replicated_index && now - *ingested_at < settings.get_max_log_age();
                }
                _ => {}
            }
            true
        });
    }

    /// Returns a function that reads the whole file. It fails with `ReadError::Damaged` if the contents are gone.
    pub fn prepare_read(
        &self,
        directory: &Arc<ShardDirectory>,
        stored: &ImageShard,
        id: SegmentId,
    ) -> impl FnOnce() -> Result<Vec<Bytes>, ReadError> + Send + use<> {
        let segment = match self.states.get(&id.number) {
            Some(SegmentState::Ingested { segment, .. }) => Some(segment.clone()),
            Some(SegmentState::Stored { .. }) => Some(Segment::new(directory, id.number)),
            _ => stored.find_segment(id.number).cloned(),
        };
        let directory = directory.clone();
        move || {
            let segment = segment.ok_or_else(|| ReadError::Damaged(format!("segment {} is gone", id.number)))?;
            read_segment(&directory, &segment, id).map_err(|error| match error {
                // An erasure may have changed or deleted the file. Reads and the scrub find real damage.
                StorageError::Damaged(reason) => ReadError::Damaged(reason),
                error => directory.report_error(error),
            })
        }
    }

    pub fn start_job(&mut self, directory: &Arc<ShardDirectory>) -> Option<Job> {
        let operation = self.queued_operations.pop_front_if(|_| self.running_job_count < MAX_RUNNING_JOB_COUNT)?;
        self.running_job_count += 1;
        let directory = directory.clone();
        Some(Job::new(JobClass::Background, move || {
            let (number, result) = match operation {
                FileOperation::Write(id, pieces) if !id.matches_pieces(&pieces) => (id.number, None),
                FileOperation::Write(id, pieces) => (id.number, Some(write_segment(&directory, id.number, &pieces))),
                FileOperation::Delete(number) => (number, Some(delete_segment(&directory, number).map(|()| 0))),
            };
            let written_bytes = result.and_then(|result| result.map_err(|error| directory.report_error(error)).ok());
            let (is_success, written_bytes) = (written_bytes.is_some(), written_bytes.unwrap_or(0));
            FileOutput { directory, number, is_success, written_bytes }
        }))
    }

    /// Returns whether the job was a write.
    pub fn finish_job(&mut self, number: u64, is_success: bool) -> bool {
        self.running_job_count -= 1;
        let is_write = matches!(self.states.remove(&number), Some(SegmentState::Writing));
        if is_write == is_success {
            self.states.insert(number, SegmentState::Stored { max_log_index: 0, idle_since: None });
        }
        is_write
    }
}

/// Returns the length of the file.
fn write_segment(directory: &Arc<ShardDirectory>, number: u64, pieces: &[Bytes]) -> Result<u64> {
    let partial_path = directory.get_file_path(&format!("{number}{PARTIAL_SUFFIX}"));
    let (file_system, path) = (directory.get_file_system(), Segment::new(directory, number).path.clone());
    let write_file = || {
        let (file, mut length) = (directory.create_file(&partial_path)?, 0);
        for piece in pieces {
            file.write_all_at(piece, length)?;
            file.start_writeback()?;
            length += piece.len() as u64;
        }
        file.sync_data()?;
        file_system.rename_file(&partial_path, &path)?;
        file_system.sync_directory(&directory.path)?;
        directory.resources.written_bytes.increment(length);
        Ok(length)
    };
    write_file().map_err(|error: StorageError| {
        directory.remove_unused_files(&[partial_path.clone(), path.clone()]);
        error.add_location(&path)
    })
}

fn delete_segment(directory: &Arc<ShardDirectory>, number: u64) -> Result<()> {
    Ok(ignore_not_found(directory.get_file_system().remove_file(&Segment::new(directory, number).path))?)
}

fn read_segment(directory: &ShardDirectory, segment: &Segment, id: SegmentId) -> Result<Vec<Bytes>> {
    let file = directory.get_file_system().open_file(&segment.path, OpenOptions::default());
    // Pinning every file that is read would escape `max_open_files`. One without a name is pinned already.
    let length = file.or_else(|_| segment.pin_file())?.get_length()?;
    let read_piece = |start: u64| segment.read_range(start..length.min(start + PIECE_BYTES as u64), ReadMode::Blocking);
    let pieces = (0..length).step_by(PIECE_BYTES).map(read_piece).collect::<Result<Vec<_>>>()?;
    match id.matches_pieces(&pieces) {
        true => Ok(pieces),
        false => Err(StorageError::Damaged(format!("{}: checksum mismatch", segment.path))),
    }
}
