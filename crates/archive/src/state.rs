//! What a shard stores about its archive. A value is a format version followed by its `postcard` encoding.
//!
//! ```text
//! ROOT_KEYSPACE   "root"                  `ShardRoot`
//!                 "former_logs"           `ShardRoot::former_logs`
//!                 'r', database           empty; a restore has filled this database
//! a log's rows    's', stream             `Descriptor`; without the schema if the copy has arrived by a move
//!                 'u', stream             its first sequence number; the descriptor is not uploaded yet
//!                 'c', stream             empty; the copy was staged without data, and gets a base image with its descriptor
//!                 'n', stream             the `CommitTime` at which the staged copy has taken its name
//!                 'm', stream             the schema of a dropped database, beside its end
//!                 'e', stream             `(CommitTime, EndReason)`, until it is uploaded
//!                 'q', period, stream     the changed bytes, or 0; the stream needs a base image
//!                 'q', 0, time, stream    0; it needs one after the commit at that time
//! a spool         term, serial            the stream, and a `record`
//! ```

use crate::error::Result;
use crate::layout::LogHead;
use bytes::{Buf, Bytes};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::{LogId, RegionArchive, StreamId};
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

pub const ROOT_KEYSPACE: KeyspaceId = KeyspaceId(16);
pub(crate) const ROOT_KEY: &[u8] = b"root";
pub(crate) const FORMER_LOGS_KEY: &[u8] = b"former_logs";
pub(crate) const STREAM_TAG: u8 = b's';
pub(crate) const UNPUBLISHED_TAG: u8 = b'u';
pub(crate) const EMPTY_TAG: u8 = b'c';
pub(crate) const NAMED_TAG: u8 = b'n';
pub(crate) const SCHEMA_TAG: u8 = b'm';
pub(crate) const END_TAG: u8 = b'e';
const QUEUE_TAG: u8 = b'q';
pub(crate) const STREAM_ID_BYTES: usize = 16;
const FORMAT_VERSION: u8 = 1;
/// A row can have 16 MiB, so a scan takes few at a time.
const SCAN_STEP_ROW_COUNT: usize = 64;

/// The period of the streams that have no base image.
pub(crate) const FIRST_BASE_PERIOD: u64 = 0;
/// The period of the streams whose changes may exceed their size.
pub(crate) const LARGE_CHANGE_PERIOD: u64 = 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardRoot {
    /// The history and the control sequence number at which the shard has last changed its configuration.
    pub(crate) configuration_position: (u64, u64),
    pub(crate) log: Option<Log>,
    /// The logs that have ended since the last upload, while the shard has no log. The previous release needs them.
    pub(crate) closed_logs: Vec<LogId>,
    /// The keyspaces of unfinished restores, which the next leader drops.
    pub(crate) partial_copies: Vec<KeyspaceId>,
    /// The logs that are not marked as closed, each with a URL that the shard has left. They have a row of their own.
    #[serde(skip)]
    pub(crate) former_logs: Vec<(String, LogId)>,
}

impl ShardRoot {
    /// `snapshot` is that of `ROOT_KEYSPACE`.
    pub fn read_root(snapshot: &dyn Snapshot, mode: ReadMode) -> std::result::Result<Self, ReadError> {
        let root = snapshot.get(ROOT_KEY, mode)?.map_or(Ok(Self::default()), |value| decode_value(&value))?;
        let former_logs = snapshot.get(FORMER_LOGS_KEY, mode)?.map_or(Ok(Vec::new()), |value| decode_value(&value))?;
        Ok(Self { former_logs, ..root })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Log {
    pub id: LogId,
    pub archive: RegionArchive,
    /// The shard's quorum overrides when the log started.
    pub override_count: usize,
    /// False from an overflow of the previous log's spool until an upload succeeds.
    pub is_recording: bool,
    /// Earlier logs that are not marked as closed yet.
    pub closed_logs: Vec<LogId>,
    pub rows: KeyspaceId,
    pub open_spool: KeyspaceId,
    /// The first one becomes the segment `next_sequence`.
    pub sealed_spools: VecDeque<SealedSpool>,
    pub next_sequence: u64,
    /// That of the latest head that has been uploaded.
    pub watermark: CommitTime,
    /// The first database that has yet to be checked for a stream.
    pub scan_position: Option<DatabaseId>,
    /// The streams that change in a period get base images after it.
    pub period: Checkpoint,
    /// At the time of each, no stream needed the segments before its sequence number.
    pub checkpoints: VecDeque<Checkpoint>,
    /// The latest checkpoint that is older than the retention.
    pub horizon: Checkpoint,
    /// The segments before this one are deleted.
    pub deleted_sequence: u64,
}

impl Log {
    pub fn get_period_number(&self) -> u64 {
        LARGE_CHANGE_PERIOD + 1 + self.period.sequence
    }

    pub fn compute_sealed_bytes(&self) -> u64 {
        self.sealed_spools.iter().map(|spool| spool.size_bytes).sum()
    }

    pub fn list_keyspaces(&self) -> impl Iterator<Item = KeyspaceId> {
        self.sealed_spools.iter().map(|spool| spool.keyspace).chain([self.rows, self.open_spool])
    }

    pub fn build_head(&self, watermark: CommitTime, next_sequence: u64, has_all_databases: bool) -> LogHead {
        let Checkpoint { time: horizon, sequence: first_sequence } = self.horizon;
        LogHead { watermark, horizon, first_sequence, next_sequence, has_all_databases }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub time: CommitTime,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SealedSpool {
    pub keyspace: KeyspaceId,
    /// It has no commit from this time on, and no later spool has an earlier one.
    pub watermark: CommitTime,
    pub size_bytes: u64,
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(FORMAT_VERSION, value)).expect("postcard encodes every stored type")
}

pub(crate) fn decode_value<T: DeserializeOwned>(value: &[u8]) -> std::result::Result<T, ReadError> {
    value.strip_prefix(&[FORMAT_VERSION]).and_then(|input| postcard::from_bytes(input).ok()).ok_or_else(|| {
        let type_name = std::any::type_name::<T>();
        ReadError::Unavailable(format!("cannot decode a stored {type_name}: version={:?}", value.first()))
    })
}

pub(crate) fn read_value<T: DeserializeOwned>(snapshot: &dyn Snapshot, key: &[u8]) -> Result<Option<T>> {
    Ok(snapshot.get(key, ReadMode::Blocking)?.map(|value| decode_value(&value)).transpose()?)
}

pub(crate) fn encode_stream_id(stream: StreamId) -> [u8; STREAM_ID_BYTES] {
    (u128::from(stream.keyspace) << 64 | u128::from(stream.epoch)).to_be_bytes()
}

/// `input` starts with a result of `encode_stream_id`.
pub(crate) fn decode_stream_id(mut input: &[u8]) -> StreamId {
    StreamId { keyspace: input.get_u64(), epoch: input.get_u64() }
}

pub(crate) fn build_stream_key(tag: u8, stream: StreamId) -> Vec<u8> {
    [&[tag][..], &encode_stream_id(stream)].concat()
}

pub(crate) fn build_queue_prefix(period: u64) -> Vec<u8> {
    [&[QUEUE_TAG][..], &period.to_be_bytes()].concat()
}

pub(crate) fn build_queue_key(period: u64, stream: StreamId) -> Vec<u8> {
    [&build_queue_prefix(period)[..], &encode_stream_id(stream)].concat()
}

/// Queues a base image that has the commit at `time`. The end of an earlier image's upload does not delete this key.
pub(crate) fn build_commit_queue_key(time: CommitTime, stream: StreamId) -> Vec<u8> {
    [&build_queue_prefix(FIRST_BASE_PERIOD)[..], &time.0.to_be_bytes(), &encode_stream_id(stream)].concat()
}

/// `key` is a result of `build_stream_key`, or a key of the queue.
pub(crate) fn get_key_stream(key: &[u8]) -> StreamId {
    decode_stream_id(&key[key.len() - STREAM_ID_BYTES..])
}

pub(crate) fn build_restore_key(database: DatabaseId) -> Vec<u8> {
    [&b"r"[..], &database.0.to_be_bytes()].concat()
}

/// Returns the first `limit` rows in `start..end`. Blocks.
pub(crate) fn scan_page(
    snapshot: &dyn Snapshot,
    start: &[u8],
    end: &[u8],
    limit: usize,
) -> Result<Vec<(Bytes, Bytes)>> {
    let mut rows = Vec::new();
    snapshot.scan(ScanRange { start, end, is_reverse: false, limit }, ReadMode::Blocking, &mut rows)?;
    Ok(rows)
}

/// Passes the rows in `start..end` to `visit`. Blocks.
pub(crate) fn visit_rows(
    snapshot: &dyn Snapshot,
    start: &[u8],
    end: &[u8],
    mut visit: impl FnMut(Bytes, Bytes) -> Result,
) -> Result {
    let mut start = Some(start.to_vec());
    while let Some(step_start) = start {
        let range = ScanRange { start: &step_start, end, is_reverse: false, limit: SCAN_STEP_ROW_COUNT };
        let mut rows = Vec::new();
        let is_complete =
            snapshot.scan_batch(range, hearthdb_storage::SCAN_BATCH_BYTES, ReadMode::Blocking, &mut rows)?;
        start = rows.last().filter(|_| !is_complete).map(|(key, _)| [key, &[0][..]].concat());
        rows.into_iter().try_for_each(|(key, value)| visit(key, value))?;
    }
    Ok(())
}
