//! The lifecycle of the segments that a replica receives with moves, until a checkpoint lists them.
//!
//! # Invariants
//! - A file has its final name only once it is complete and synced, in a generation that has a manifest. So a restart
//!   finds every segment that the log names after the checkpoint, without reading it.
//! - A stored segment that no entry has ingested is deleted only if no entry of the log can still ingest it.
//! - An ingested segment that has become obsolete stays no longer than the log keeps its entry. Beyond a minimum, such
//!   segments together are no larger than the replica, because a snapshot then costs less than fetching them.
//! - At most one job writes or deletes a number at a time.

use super::replica::Role;
use super::scheduler::FinishedJob;
use super::{LsmEngine, find_replica};
use crate::error::{Result, StorageError};
use crate::image::ImageShard;
use crate::image::segment::{FIRST_RECEIVED_NUMBER, Segment};
use crate::received_segment::SegmentDescriptor;
use crate::shard_directory::{ObsoletePath, ShardDirectory, ignore_not_found};
use crate::{
    FormatError, KeyspaceId, LogProgress, MoveSizes, ReadError, SegmentId, SegmentReader, SegmentStore, SegmentWrite,
};
use bytes::Bytes;
use hearthdb_base::file_system::OpenOptions;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, Job, JobClass, ShardId};
use metrics::counter;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const PARTIAL_SUFFIX: &str = ".partial";
/// Per replica. Further writes are rejected.
const MAX_QUEUED_OPERATION_COUNT: usize = 64;
const MAX_RUNNING_JOB_COUNT: usize = 2;
/// One write of this size is in the device's queue at a time, which bounds what a sync of the Raft log waits for.
const WRITE_BYTES: usize = 256 << 10;
const READ_BYTES: u64 = 512 << 10;
/// A replica may retain the bytes of this many tables in obsolete segments, however small it is.
const MIN_RETAINED_TABLE_COUNT: u64 = 128;
/// The `max_log_index` of a segment from before the start, until `review_segments` reports the end of the log.
const UNKNOWN_LOG_INDEX: u64 = u64::MAX;

enum SegmentState {
    Writing,
    /// Durable, and not ingested yet.
    Stored {
        /// No entry of the log after this index names it.
        max_log_index: u64,
        /// `None` if it was claimed since the last `review_segments`.
        idle_since: Option<Instant>,
        /// It was stored before the start, so no snapshot reads an earlier file of the same name.
        is_recovered: bool,
    },
    /// Stays readable for lagging replicas.
    Ingested {
        log_index: u64,
        ingested_at: Instant,
        /// Present once a checkpoint has replaced the segment.
        obsolete_path: Option<ObsoletePath>,
    },
    Deleting,
}

enum FileOperation {
    Write(SegmentId, Vec<Bytes>),
    Delete(u64),
}

pub(super) struct FileOutput {
    directory: Arc<ShardDirectory>,
    number: u64,
    is_success: bool,
}

#[derive(Default)]
pub(super) struct ReceivedSegments {
    states: BTreeMap<u64, SegmentState>,
    queued_operations: VecDeque<FileOperation>,
    running_job_count: usize,
    /// A stored segment may be an orphan, but only a leader can show that.
    pub is_awaiting_leader: bool,
}

impl ReceivedSegments {
    /// Finds the segments that `stored` does not list. Blocks.
    pub fn load(directory: &ShardDirectory, stored: &ImageShard) -> Result<Self> {
        let mut segments = Self::default();
        let is_known =
            |number: &u64| stored.contains_segment(*number) || stored.obsolete_received_numbers.contains(number);
        for name in directory.get_file_system().list_directory(&directory.path)? {
            let number = Segment::parse_name(&name).filter(|number| *number >= FIRST_RECEIVED_NUMBER);
            if let Some(number) = number.filter(|number| !is_known(number)) {
                let state =
                    SegmentState::Stored { max_log_index: UNKNOWN_LOG_INDEX, idle_since: None, is_recovered: true };
                segments.states.insert(number, state);
            } else if name.ends_with(PARTIAL_SUFFIX) {
                directory.remove_unused_files(&[directory.get_file_path(&name)]);
            }
        }
        Ok(segments)
    }

    /// Returns whether the segment is stored, or `None` if a write will decide that.
    fn queue_write(&mut self, id: SegmentId, pieces: Vec<Bytes>, stored: &ImageShard) -> Option<bool> {
        match self.states.get(&id.number) {
            Some(SegmentState::Writing) => None,
            Some(SegmentState::Stored { .. } | SegmentState::Ingested { .. }) => Some(true),
            Some(SegmentState::Deleting) => Some(false),
            None if stored.contains_segment(id.number) => Some(true),
            None if self.queued_operations.len() >= MAX_QUEUED_OPERATION_COUNT => Some(false),
            None => {
                self.states.insert(id.number, SegmentState::Writing);
                self.queued_operations.push_back(FileOperation::Write(id, pieces));
                None
            }
        }
    }

    /// Takes the files out of `paths` that a lagging replica may still request.
    pub fn retain_obsolete_paths(&mut self, paths: &mut Vec<ObsoletePath>) {
        for path in std::mem::take(paths) {
            let ObsoletePath::Segment { path: file_path, .. } = &path else {
                unreachable!("a checkpoint replaces segments")
            };
            let number = file_path.rsplit('/').next().and_then(Segment::parse_name);
            match number.and_then(|number| self.states.get_mut(&number)) {
                Some(SegmentState::Ingested { obsolete_path, .. }) => *obsolete_path = Some(path),
                _ => paths.push(path),
            }
        }
    }

    /// Returns the log index up to which obsolete segments must go, so that the later ones have at most `max_bytes`.
    fn find_last_excess_index(&self, max_bytes: u64) -> u64 {
        let mut segments = Vec::from_iter(self.states.values().filter_map(|state| match state {
            SegmentState::Ingested {
                log_index, obsolete_path: Some(ObsoletePath::Segment { size_bytes, .. }), ..
            } => Some((*log_index, *size_bytes)),
            _ => None,
        }));
        segments.sort_unstable();
        let mut retained_bytes = 0;
        let last_excess = segments.into_iter().rfind(|(_, size_bytes)| {
            retained_bytes += size_bytes;
            retained_bytes > max_bytes
        });
        last_excess.map_or(0, |(log_index, _)| log_index)
    }

    /// Deletes the orphans, and discards the ingested segments up to `checkpoint_index` that no replica will request.
    /// Returns those of them that are obsolete.
    fn release_segments(
        &mut self,
        directory: &ShardDirectory,
        log: LogProgress,
        checkpoint_index: u64,
        now: Instant,
    ) -> Vec<ObsoletePath> {
        let (settings, mut paths) = (&directory.resources.options.settings, Vec::new());
        // A late duplicate can recreate the name of an obsolete segment, whose readers need that name for one step.
        let orphan_timeout = 2 * settings.get_erasure_step_interval();
        self.is_awaiting_leader = false;
        self.states.retain(|number, state| {
            match state {
                SegmentState::Stored { max_log_index, idle_since, is_recovered } => {
                    if *max_log_index == UNKNOWN_LOG_INDEX {
                        *max_log_index = log.last_index;
                    }
                    let is_term_over = number / FIRST_RECEIVED_NUMBER < log.applied_term;
                    if !log.has_leader && !is_term_over {
                        (*idle_since, self.is_awaiting_leader) = (None, true);
                    }
                    let has_timed_out = now - *idle_since.get_or_insert(now) >= orphan_timeout;
                    if (is_term_over && (has_timed_out || *is_recovered))
                        || (has_timed_out && *max_log_index <= log.applied_index)
                    {
                        *state = SegmentState::Deleting;
                        self.queued_operations.push_back(FileOperation::Delete(*number));
                        counter!("hearthdb_storage_orphaned_segments_total").increment(1);
                    }
                }
                SegmentState::Ingested { log_index, ingested_at, obsolete_path }
                    if *log_index <= checkpoint_index
                        && (*log_index <= log.replicated_index || now - *ingested_at >= settings.get_max_log_age()) =>
                {
                    paths.extend(obsolete_path.take());
                    return false;
                }
                _ => {}
            }
            true
        });
        paths
    }

    fn start_job(&mut self, directory: &Arc<ShardDirectory>) -> Option<Job> {
        let operation = self.queued_operations.pop_front_if(|_| self.running_job_count < MAX_RUNNING_JOB_COUNT)?;
        self.running_job_count += 1;
        let directory = directory.clone();
        Some(Job::new(JobClass::Background, move || {
            let (number, result) = match operation {
                FileOperation::Write(id, pieces) if !id.matches_pieces(&pieces) => (id.number, None),
                FileOperation::Write(id, pieces) => (id.number, Some(write_file(&directory, id.number, &pieces))),
                FileOperation::Delete(number) => (number, Some(delete_file(&directory, number))),
            };
            let is_success = result.is_some_and(|result| result.map_err(|error| directory.report_error(error)).is_ok());
            FinishedJob::ReceivedSegment(FileOutput { directory, number, is_success })
        }))
    }

    /// Returns whether the job was a write.
    fn finish_job(&mut self, number: u64, is_success: bool) -> bool {
        self.running_job_count -= 1;
        let is_write = matches!(self.states.remove(&number), Some(SegmentState::Writing));
        // The file exists after a successful write and after a failed deletion.
        if is_write == is_success {
            self.states
                .insert(number, SegmentState::Stored { max_log_index: 0, idle_since: None, is_recovered: false });
        }
        is_write
    }
}

fn write_file(directory: &Arc<ShardDirectory>, number: u64, pieces: &[Bytes]) -> Result<()> {
    let partial_path = directory.get_file_path(&format!("{number}{PARTIAL_SUFFIX}"));
    let (file_system, path) = (directory.get_file_system(), Segment::get_path(directory, number));
    let write_contents = || {
        let sync_directory = file_system.prepare_directory_sync(&directory.path)?;
        let (file, mut length, mut submitted_length) = (directory.create_file(&partial_path)?, 0, 0);
        for slice in pieces.iter().flat_map(|piece| piece.chunks(WRITE_BYTES)) {
            file.write_all_at(slice, length as u64)?;
            length += slice.len();
            if length - submitted_length >= WRITE_BYTES / 2 {
                submitted_length = length;
                file.start_writeback()?;
                hearthdb_base::yield_cpu();
            }
        }
        if !is_planted(PlantedBug::NoSegmentSync) {
            file.sync_data()?;
        }
        file_system.rename_file(&partial_path, &path)?;
        sync_directory().map_err(StorageError::from_sync_error).inspect_err(|_| {
            // A repetition must create the name again, because a second sync may omit it.
            directory.remove_unused_files(std::slice::from_ref(&path));
        })?;
        directory.resources.written_bytes.increment(length as u64);
        counter!("hearthdb_storage_received_segments_total").increment(1);
        Ok(())
    };
    write_contents().map_err(|error: StorageError| {
        directory.remove_unused_files(std::slice::from_ref(&partial_path));
        error.add_location(&path)
    })
}

fn delete_file(directory: &ShardDirectory, number: u64) -> Result<()> {
    Ok(ignore_not_found(directory.get_file_system().remove_file(&Segment::get_path(directory, number)))?)
}

fn read_file(directory: &ShardDirectory, id: SegmentId) -> Result<Vec<Bytes>> {
    let file =
        directory.get_file_system().open_file(&Segment::get_path(directory, id.number), OpenOptions::default())?;
    let length = file.get_length()?;
    let read_piece = |offset: u64| {
        let mut buffer = vec![0; READ_BYTES.min(length - offset) as usize];
        file.read_exact_at(&mut buffer, offset).map(|()| Bytes::from(buffer))
    };
    let pieces = (0..length).step_by(READ_BYTES as usize).map(read_piece).collect::<std::io::Result<Vec<_>>>()?;
    match id.matches_pieces(&pieces) {
        true => Ok(pieces),
        false => Err(StorageError::Corrupt(format!("the contents differ from {id:?}"))),
    }
}

impl LsmEngine {
    pub(super) fn apply_segment_entry(
        &mut self,
        shard: ShardId,
        log_index: u64,
        keyspace: KeyspaceId,
        descriptor: &[u8],
    ) -> Result<(), FormatError> {
        let (descriptor, replica) = (SegmentDescriptor::decode(descriptor)?, find_replica(&mut self.replicas, shard));
        match replica.received.states.get_mut(&descriptor.number) {
            Some(state @ SegmentState::Stored { .. }) => {
                *state = SegmentState::Ingested { log_index, ingested_at: self.clock.now, obsolete_path: None };
            }
            _ if replica.directory.get_corruption().is_some() => {}
            _ => {
                counter!("hearthdb_storage_missing_segments_total").increment(1);
                let path = Segment::get_path(&replica.directory, descriptor.number);
                let reason = format!("{path}, which log entry {log_index} names, is missing");
                replica.directory.report_error(StorageError::Corrupt(reason));
            }
        }
        if replica.directory.get_corruption().is_none() {
            counter!("hearthdb_storage_ingested_segments_total").increment(1);
            let added_bytes = replica.ingest_segment(log_index, keyspace, descriptor);
            self.count_applied_bytes(added_bytes);
        } else {
            // No checkpoint may cover a later entry without this one.
            self.report_corruption();
        }
        Ok(())
    }

    /// A start deletes a generation without a manifest, so the segments of a new replica wait for its first checkpoint.
    pub(super) fn start_segment_job(&mut self) -> Option<Job> {
        let mut replicas = self.replicas.values_mut().filter(|replica| replica.has_directory);
        replicas.find_map(|replica| replica.received.start_job(&replica.directory))
    }

    pub(super) fn finish_segment_job(&mut self, output: FileOutput) {
        let FileOutput { directory, number, is_success } = output;
        let shard = directory.shard;
        let replica = self.replicas.get_mut(&shard).filter(|replica| Arc::ptr_eq(&replica.directory, &directory));
        if replica.is_some_and(|replica| replica.received.finish_job(number, is_success)) {
            self.segment_writes.push_back(SegmentWrite { shard, number, is_stored: is_success });
        }
    }
}

impl SegmentStore for LsmEngine {
    fn get_move_sizes(&self) -> MoveSizes {
        MoveSizes::from_table_bytes(self.resources.sizes.table_bytes)
    }

    fn write_segment(&mut self, shard: ShardId, id: SegmentId, pieces: Vec<Bytes>) {
        let replica = find_replica(&mut self.replicas, shard);
        if !replica.has_directory {
            replica.request_checkpoint();
        }
        if let Some(is_stored) = replica.received.queue_write(id, pieces, &replica.stored) {
            self.segment_writes.push_back(SegmentWrite { shard, number: id.number, is_stored });
        }
        self.should_schedule = true;
    }

    fn poll_segment_write(&mut self) -> Option<SegmentWrite> {
        self.segment_writes.pop_front()
    }

    fn is_writing_segment(&self, shard: ShardId, number: u64) -> bool {
        matches!(self.replicas[&shard].received.states.get(&number), Some(SegmentState::Writing))
    }

    fn claim_segment(&mut self, shard: ShardId, number: u64, log_index: u64) -> bool {
        // The installation deletes the generation that holds the file, but may keep the end of the log.
        let is_installing = self.imports.get(&shard).is_some_and(|import| import.role == Role::Installing);
        match find_replica(&mut self.replicas, shard).received.states.get_mut(&number) {
            Some(SegmentState::Stored { max_log_index, idle_since, .. }) if !is_installing => {
                (*max_log_index, *idle_since) = (log_index.max(*max_log_index), None);
                true
            }
            _ => false,
        }
    }

    fn has_claims_after(&self, shard: ShardId, log_index: u64) -> bool {
        self.replicas[&shard].received.states.values().any(|state| match *state {
            SegmentState::Stored { max_log_index: index, .. } | SegmentState::Ingested { log_index: index, .. } => {
                index > log_index
            }
            SegmentState::Writing | SegmentState::Deleting => false,
        })
    }

    fn prepare_segment_read(&self, shard: ShardId, id: SegmentId) -> SegmentReader {
        let directory = self.replicas[&shard].directory.clone();
        Box::new(move || {
            read_file(&directory, id).map_err(|error| match error {
                // An erasure may have changed or deleted the file. Reads and the scrub find real corruption.
                StorageError::Corrupt(reason) => ReadError::Corrupt(reason),
                error => directory.report_error(error),
            })
        })
    }

    fn review_segments(&mut self, shard: ShardId, mut log: LogProgress) {
        let replica = find_replica(&mut self.replicas, shard);
        // A corrupt replica discards what is applied, so a restart needs the segments again.
        if !replica.received.states.is_empty() && replica.directory.get_corruption().is_none() {
            let min_bytes = MIN_RETAINED_TABLE_COUNT * self.resources.sizes.table_bytes as u64;
            let excess_index = replica.received.find_last_excess_index(replica.get_size_bytes().max(min_bytes));
            log.replicated_index = log.replicated_index.max(excess_index);
            let checkpoint_index = replica.written.applied_index;
            let paths = replica.received.release_segments(&replica.directory, log, checkpoint_index, self.clock.now);
            self.cleanup.delete_later(paths);
            self.should_schedule = true;
        }
    }
}
