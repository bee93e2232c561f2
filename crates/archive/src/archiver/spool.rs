//! The shard's stored state, as of its latest proposal: the current log and its spools.

use super::bases::PendingBase;
use super::{CopyChangeRows, ListedCopy, ShardClock, ShardFormat, compute_job_owner};
use crate::base_image::BasePosition;
use crate::crypto::generate_key;
use crate::error::Result;
use crate::layout::{Descriptor, EndReason, Origin};
use crate::object_store::{ArchiveSettings, Bucket};
use crate::record::{is_archived_key, put_commit_header, put_part, put_row};
use crate::state::{
    Checkpoint, EMPTY_TAG, END_TAG, FIRST_BASE_PERIOD, FORMER_LOGS_KEY, Log, ROOT_KEY, ROOT_KEYSPACE, SCHEMA_TAG,
    STREAM_TAG, SealedSpool, ShardRoot, UNPUBLISHED_TAG, build_commit_queue_key, build_queue_key, build_stream_key,
    encode_stream_id, encode_value,
};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId, Job, JobClass, JobId};
use hearthdb_protocol::archive::{LogId, RegionArchive, StreamId};
use hearthdb_protocol::service::{LeaderContext, ProposalId, SegmentContext, WritePressure};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use std::collections::BTreeSet;
use std::time::Duration;

/// A spool of this size is sealed before its round.
const SEGMENT_BYTES: u64 = 8 << 20;
/// A keyspace id is the term and a serial number of 36 bits. The shard's databases count from 0, and the archive from here.
const FIRST_KEYSPACE_SERIAL: u64 = 1 << 35;
const KEYSPACE_SERIAL_BITS: u32 = 36;
const MAX_RETAINED_BUFFER_BYTES: usize = 256 << 10;
/// For a store without `ArchiveSettings`.
const DEFAULT_UPLOAD_INTERVAL: Duration = Duration::from_secs(3);

/// A change of the copy that serves a database.
pub struct CopyChange {
    /// That of the proposal, or of the seal if the copy has moved away.
    pub time: CommitTime,
    pub ended: Option<(StreamId, EndReason)>,
    pub started: Option<ListedCopy>,
    /// `started` is empty, and has its name from now on.
    pub is_created: bool,
    /// `started` is empty, and a later change will give it its name.
    pub awaits_name: bool,
    /// That of the database, if the shard knows it. The directory supplies it for a stream that is still open at its upload.
    pub schema: Option<String>,
}

pub(super) struct Spool {
    pub settings: Option<ArchiveSettings>,
    pub format: ShardFormat,
    pub root: ShardRoot,
    /// They identify the cluster (`ownership`). Empty until the directory has responded in this term.
    pub history_nonces: Vec<u64>,
    term: u64,
    keyspace_count: u64,
    record_count: u64,
    open_bytes: u64,
    /// The open spool may have the records of an earlier term.
    is_inherited: bool,
    /// The streams whose uncommitted parts a restore is sure to find: all were recorded after the stream's start, and
    /// in the current period.
    pub streams_with_parts: BTreeSet<StreamId>,
    buffer: Vec<u8>,
    last_proposal: ProposalId,
    applied_proposal: ProposalId,
}

impl Spool {
    fn new(term: u64, settings: Option<ArchiveSettings>, format: ShardFormat, root: ShardRoot) -> Self {
        Self {
            settings,
            format,
            root,
            history_nonces: Vec::new(),
            term,
            keyspace_count: 0,
            record_count: 0,
            open_bytes: 0,
            is_inherited: true,
            streams_with_parts: BTreeSet::new(),
            buffer: Vec::new(),
            last_proposal: ProposalId::default(),
            applied_proposal: ProposalId::default(),
        }
    }

    pub fn start(
        context: &mut dyn LeaderContext,
        settings: Option<ArchiveSettings>,
        format: ShardFormat,
        root: ShardRoot,
    ) -> Self {
        let mut spool = Self::new(context.get_term(), settings, format, root);
        let partial_copies = std::mem::take(&mut spool.root.partial_copies);
        if !partial_copies.is_empty() {
            spool.propose_root(context, |batch| {
                partial_copies.iter().for_each(|keyspace| batch.drop_keyspace(*keyspace))
            });
        }
        // The lost entries may have been uploaded, so their sequence numbers must not be used again.
        if let Some(log) = spool.get_log().filter(|log| log.override_count != context.list_quorum_overrides().len()) {
            spool.replace_log(context, Some(log.archive.clone()), true);
        }
        spool
    }

    pub fn has_master_key(&self) -> bool {
        self.settings.as_ref().is_some_and(|settings| settings.master_key.is_some())
    }

    pub fn get_upload_interval(&self) -> Duration {
        self.settings.as_ref().map_or(DEFAULT_UPLOAD_INTERVAL, |settings| settings.upload_interval)
    }

    pub fn get_log(&self) -> Option<&Log> {
        self.root.log.as_ref()
    }

    /// Returns `None` if `id` has been replaced.
    pub fn find_log(&mut self, id: LogId) -> Option<&mut Log> {
        self.root.log.as_mut().filter(|log| log.id == id)
    }

    pub fn is_recording(&self) -> bool {
        self.get_log().is_some_and(|log| log.is_recording)
    }

    pub fn compute_size_bytes(&self) -> u64 {
        self.open_bytes + self.get_log().map_or(0, Log::compute_sealed_bytes)
    }

    pub fn allocate_keyspace(&mut self) -> KeyspaceId {
        self.keyspace_count += 1;
        KeyspaceId(self.term << KEYSPACE_SERIAL_BITS | (FIRST_KEYSPACE_SERIAL + self.keyspace_count))
    }

    /// Proposes what `write` adds. The archiver advances its work once that is applied.
    pub fn propose(&mut self, context: &mut dyn LeaderContext, write: impl FnOnce(&mut WriteBatch)) -> ProposalId {
        let (proposal, batch) = context.extend_proposal();
        write(batch);
        self.last_proposal = proposal;
        proposal
    }

    /// Like `propose`, for the entry of a `SegmentResult`.
    pub fn propose_segment(&mut self, context: &mut dyn SegmentContext, entry: Bytes) -> ProposalId {
        self.last_proposal = context.propose_segment(entry);
        self.last_proposal
    }

    /// Like `propose`, and stores `root` atomically with it.
    pub fn propose_root(&mut self, context: &mut dyn LeaderContext, write: impl FnOnce(&mut WriteBatch)) -> ProposalId {
        let root = encode_value(&self.root);
        self.propose(context, |batch| {
            batch.put(ROOT_KEYSPACE, ROOT_KEY, &root);
            write(batch);
        })
    }

    /// Treats `proposal`, the shard's latest one, like one of `propose`.
    pub fn await_proposal(&mut self, proposal: ProposalId) {
        self.last_proposal = proposal;
    }

    /// Returns whether any proposal of `propose` was unapplied.
    pub fn handle_applied(&mut self, proposal: ProposalId) -> bool {
        std::mem::replace(&mut self.applied_proposal, proposal) < self.last_proposal
    }

    pub fn is_applied(&self, proposal: ProposalId) -> bool {
        proposal <= self.applied_proposal
    }

    /// Returns whether snapshots agree with `root`.
    pub fn is_root_applied(&self) -> bool {
        self.is_applied(self.last_proposal)
    }

    /// Runs `run` on the archive of `log`.
    pub fn spawn_job<T: Send + 'static>(
        &self,
        context: &mut dyn LeaderContext,
        log: &Log,
        run: impl FnOnce(Result<Bucket>) -> T + Send + 'static,
    ) -> JobId {
        let (settings, archive) = (self.settings.clone(), log.archive.clone());
        let job = Job::new(JobClass::ArchiveUpload, move || run(Bucket::open(settings.as_ref(), &archive, None)));
        context.spawn_job(job.with_owner(compute_job_owner(&log.archive)))
    }

    /// Ends the current log with whatever it has not uploaded, and starts one in `archive`.
    pub fn replace_log(&mut self, context: &mut dyn LeaderContext, archive: Option<RegionArchive>, is_recording: bool) {
        let previous = self.root.log.take();
        let now = CommitTime::from_unix_ms(context.get_unix_time_ms());
        if let Some(log) = &previous {
            let ids = log.closed_logs.iter().copied().chain([log.id]);
            self.root.former_logs.extend(ids.map(|id| (log.archive.url.clone(), id)));
            self.root.former_logs.sort();
            self.root.former_logs.dedup();
        }
        // Another URL may name the same objects or a copy of them, so every archive gets the markers of all former logs.
        self.root.closed_logs.extend(self.root.former_logs.iter().map(|(_, id)| *id));
        self.root.former_logs.retain(|(url, _)| archive.as_ref().is_none_or(|archive| archive.url != *url));
        self.root.closed_logs.sort();
        self.root.closed_logs.dedup();
        let former_logs = encode_value(&self.root.former_logs);
        self.root.log = archive.map(|archive| Log {
            id: LogId(context.generate_random()),
            archive,
            override_count: context.list_quorum_overrides().len(),
            is_recording,
            closed_logs: std::mem::take(&mut self.root.closed_logs),
            rows: self.allocate_keyspace(),
            open_spool: self.allocate_keyspace(),
            sealed_spools: Default::default(),
            next_sequence: 0,
            watermark: previous.as_ref().map_or(now, |log| log.watermark),
            scan_position: Some(DatabaseId(0)),
            period: Checkpoint { time: now, sequence: 0 },
            checkpoints: Default::default(),
            horizon: Checkpoint::default(),
            deleted_sequence: 0,
        });
        (self.open_bytes, self.is_inherited) = (0, false);
        self.streams_with_parts.clear();
        self.propose_root(context, |batch| {
            batch.put(ROOT_KEYSPACE, FORMER_LOGS_KEY, &former_logs);
            previous.iter().flat_map(Log::list_keyspaces).for_each(|keyspace| batch.drop_keyspace(keyspace))
        });
    }

    /// Abandons the log if its spools would otherwise fill the disk, and so stop commits.
    pub fn limit_size(&mut self, context: &mut dyn LeaderContext, is_upload_failing: bool) {
        let (size_bytes, max_bytes) =
            (self.compute_size_bytes(), self.settings.as_ref().map_or(0, |settings| settings.max_spool_bytes));
        let blocks_commits =
            is_upload_failing && size_bytes >= SEGMENT_BYTES && context.get_write_pressure() == WritePressure::DiskFull;
        if size_bytes > max_bytes || blocks_commits {
            tracing::error!(shard = %context.get_shard(), size_bytes, max_bytes, "the archive has a gap, because its spool is full");
            self.abandon_log(context);
        }
    }

    /// Starts a gap, which lasts until an upload succeeds.
    pub fn abandon_log(&mut self, context: &mut dyn LeaderContext) {
        metrics::counter!("hearthdb_archive_gaps_total").increment(1);
        self.replace_log(context, self.get_log().map(|log| log.archive.clone()), false);
    }

    pub fn seal_if_full(&mut self, context: &mut dyn LeaderContext, clock: &mut dyn ShardClock) {
        if self.open_bytes >= SEGMENT_BYTES {
            self.seal_spool(context, clock);
        }
    }

    /// Seals the open spool unless it is empty. The sealed ones then have every commit before the returned time.
    pub fn seal_spool(&mut self, context: &mut dyn LeaderContext, clock: &mut dyn ShardClock) -> CommitTime {
        let (watermark, size_bytes) = (clock.allocate_watermark(context), std::mem::take(&mut self.open_bytes));
        if std::mem::take(&mut self.is_inherited) || size_bytes > 0 {
            let next_keyspace = self.allocate_keyspace();
            let log = self.root.log.as_mut().expect("only a log has a spool");
            let keyspace = std::mem::replace(&mut log.open_spool, next_keyspace);
            log.sealed_spools.push_back(SealedSpool { keyspace, watermark, size_bytes });
        }
        self.propose_root(context, |_| {});
        watermark
    }

    fn append_record(&mut self, batch: &mut WriteBatch, stream: StreamId, encode: impl FnOnce(&mut Vec<u8>)) {
        let Some(log) = self.root.log.as_ref().filter(|log| log.is_recording) else { return };
        self.buffer.extend_from_slice(&encode_stream_id(stream));
        encode(&mut self.buffer);
        self.record_count += 1;
        self.open_bytes += self.buffer.len() as u64;
        let key = (u128::from(self.term) << 64 | u128::from(self.record_count)).to_be_bytes();
        batch.put(log.open_spool, &key, &self.buffer);
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
    }

    pub fn append_commit<'a>(
        &mut self,
        batch: &mut WriteBatch,
        stream: StreamId,
        time: CommitTime,
        appended_part_count: usize,
        rows: impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)>,
    ) {
        // Without its first parts, the commit can only be restored from a later base image.
        if appended_part_count > 0
            && !self.streams_with_parts.remove(&stream)
            && let Some(log) = self.get_log()
        {
            batch.put(log.rows, &build_commit_queue_key(time, stream), &encode_value(&0_u64));
        }
        let mut rows = rows.filter(|(key, _)| is_archived_key(key)).peekable();
        if appended_part_count > 0 || rows.peek().is_some() {
            self.append_record(batch, stream, |buffer| {
                put_commit_header(buffer, time, appended_part_count);
                rows.for_each(|(key, value)| put_row(buffer, key, value.as_deref()));
            });
        }
    }

    pub fn append_part(&mut self, batch: &mut WriteBatch, stream: StreamId, part_index: usize, part: &[u8]) {
        // Until the scan has ended, the stream may not have started, and an upload would then omit the part.
        if part_index == 0 && self.get_log().is_some_and(|log| log.scan_position.is_none()) {
            self.streams_with_parts.insert(stream);
        }
        self.append_record(batch, stream, |buffer| put_part(buffer, part_index, part));
    }

    /// Also returns the first base image of a copy that starts with data.
    pub fn prepare_copy_change(
        &mut self,
        context: &mut dyn LeaderContext,
        change: CopyChange,
    ) -> (CopyChangeRows, Option<PendingBase>) {
        let (mut rows, mut base) = (CopyChangeRows::default(), None);
        let Some(log) = self.root.log.as_ref().filter(|log| log.is_recording) else { return (rows, base) };
        if let Some((stream, reason)) = change.ended {
            self.streams_with_parts.remove(&stream);
            rows.0.push((log.rows, build_stream_key(END_TAG, stream), encode_value(&(change.time, reason))));
            if let Some(schema) = change.schema.as_ref().filter(|_| change.started.is_none()) {
                rows.0.push((log.rows, build_stream_key(SCHEMA_TAG, stream), encode_value(schema)));
            }
        }
        if let Some(copy) = change.started {
            let (stream, origin) = match copy.stream {
                stream if change.is_created => (stream, Origin::Created),
                stream if stream.epoch == 1 => (stream, Origin::Switched),
                stream => (stream, Origin::Moved),
            };
            let descriptor = start_stream(context, log, copy, (origin, change.time), change.schema, &mut rows);
            if change.awaits_name {
                rows.0.push((log.rows, build_stream_key(EMPTY_TAG, stream), Vec::new()));
            }
            if change.is_created || change.awaits_name {
                return (rows, None);
            }
            rows.queue_first_base(log, stream);
            // The keyspace is complete and applied, and has no commit of this stream yet.
            base = Some(PendingBase {
                log: log.id,
                stream,
                queue_key: build_queue_key(FIRST_BASE_PERIOD, stream),
                descriptor: Some(descriptor),
                changed_bytes: 0,
                position: BasePosition { time: change.time, first_sequence: get_open_sequence(log) },
                snapshot: context.get_snapshot(KeyspaceId(stream.keyspace)),
            });
        }
        (rows, base)
    }
}

fn get_open_sequence(log: &Log) -> u64 {
    log.next_sequence + log.sealed_spools.len() as u64
}

/// Adds the rows of a new stream to `rows`.
pub(super) fn start_stream(
    context: &mut dyn LeaderContext,
    log: &Log,
    ListedCopy { database, name, stream }: ListedCopy,
    (origin, start): (Origin, CommitTime),
    schema: Option<String>,
    rows: &mut CopyChangeRows,
) -> Descriptor {
    let descriptor = Descriptor { name, database, key: generate_key(context), origin, start, schema };
    rows.0.push((log.rows, build_stream_key(STREAM_TAG, stream), encode_value(&descriptor)));
    rows.0.push((log.rows, build_stream_key(UNPUBLISHED_TAG, stream), encode_value(&get_open_sequence(log))));
    descriptor
}

impl CopyChangeRows {
    pub(super) fn queue_first_base(&mut self, log: &Log, stream: StreamId) {
        self.0.push((log.rows, build_queue_key(FIRST_BASE_PERIOD, stream), encode_value(&0_u64)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: StreamId = StreamId { keyspace: 7, epoch: 1 };

    fn build_spool(scan_position: Option<DatabaseId>) -> Spool {
        let log = Log {
            id: LogId(1),
            archive: RegionArchive { region: "east".into(), url: "s3://bucket".into(), retention_seconds: 1 },
            override_count: 0,
            is_recording: true,
            closed_logs: Vec::new(),
            rows: KeyspaceId(100),
            open_spool: KeyspaceId(101),
            sealed_spools: Default::default(),
            next_sequence: 0,
            watermark: CommitTime::default(),
            scan_position,
            period: Checkpoint::default(),
            checkpoints: Default::default(),
            horizon: Checkpoint::default(),
            deleted_sequence: 0,
        };
        let format = ShardFormat {
            record_keyspace: KeyspaceId(0),
            list_copies: |_, _, _| Ok(Default::default()),
            is_copy_unchecked: |_, _, _| Ok(false),
            adapt_row: |_, _, _, _| Ok(()),
            source_key: &[],
            find_new_ttl: |_, _| Ok(None),
        };
        Spool::new(1, None, format, ShardRoot { log: Some(log), ..ShardRoot::default() })
    }

    #[test]
    fn queue_a_base_image_after_a_large_commit_whose_parts_may_be_missing() {
        for (scan_position, first_part_index, is_expected) in
            [(None, 0, false), (None, 1, true), (Some(DatabaseId(0)), 0, true)]
        {
            let (mut spool, mut batch) = (build_spool(scan_position), WriteBatch::default());
            (first_part_index..2).for_each(|part_index| spool.append_part(&mut batch, STREAM, part_index, b"part"));
            spool.append_commit(&mut batch, STREAM, CommitTime(5), 2, std::iter::empty());
            let key = build_commit_queue_key(CommitTime(5), STREAM);
            let is_queued = batch.into_bytes().windows(key.len()).any(|window| window == key);
            assert_eq!(is_queued, is_expected, "scan_position={scan_position:?} first_part_index={first_part_index}");
        }
    }
}
