//! The stored form of the change history. Each value is a format version byte and then postcard.
//!
//! | Key | Value |
//! | --- | --- |
//! | `00 04` | `HeadRow`: the newest commit, and in a transaction's own writes also its draft |
//! | `00 05` | when a stream last read the database, in milliseconds since the Unix epoch |
//! | `00 06`, the commit time | `CommitRow` |
//! | `00 07`, the `BatchId`, the offset of the event's end | `Event` |
//!
//! The numbers in keys are big-endian. An offset counts the stored bytes of the commit's events, so a reader can tell
//! whether an event follows its position directly.

use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_document::Result;
use hearthdb_document::key_encoding::KeyBuffer;
use serde::{Deserialize, Serialize};

use crate::keyspace::KeyRange;

const FORMAT_VERSION: u8 = 1;
pub const HISTORY_HEAD_KEY: &[u8] = &[0x00, 0x04];
pub(super) const WATCH_TIME_KEY: &[u8] = &[0x00, 0x05];
const COMMIT_PREFIX: &[u8] = &[0x00, 0x06];
const EVENT_PREFIX: &[u8] = &[0x00, 0x07];
/// What an event and a commit occupy besides the event's value. The first is part of the format, through the offsets.
const EVENT_OVERHEAD_BYTES: usize = 32;
const COMMIT_OVERHEAD_BYTES: u64 = 64;

/// Names the events of one commit before that has a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BatchId {
    /// When the first event was captured. It keeps consecutive commits adjacent in the files.
    pub time_ms: i64,
    pub random: u64,
}

/// The first commit of a period of recording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordingStart {
    /// No commit with an unrecorded write has a later time.
    pub previous_time: CommitTime,
    /// The database had no document.
    pub was_empty: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CommitRow {
    pub batch: BatchId,
    /// The offset of the end of the last event.
    pub size_bytes: u32,
    /// The size of all commits that were ever recorded before this one.
    pub previous_bytes: u64,
    pub start: Option<RecordingStart>,
    /// The session key and the `txnNumber` of a multi-statement transaction.
    pub transaction: Option<([u8; 16], u64)>,
}

/// The newest recorded commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryHead {
    pub(super) time: CommitTime,
    pub(super) commit: CommitRow,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HeadRow {
    pub head: HistoryHead,
    /// Describes the events that the transaction has captured so far. No committed row has one.
    pub draft: Option<CommitRow>,
}

/// Relies on every document in the event having passed `validate_bson` before it was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Event<'a> {
    pub kind: EventKind,
    pub collection_name: &'a str,
    /// The `documentKey`, or the `operationDescription` of a change to a definition.
    pub subject: &'a [u8],
    /// The `updateDescription` of an update, and otherwise empty.
    pub description: &'a [u8],
    /// The document after the change. In a history, it is empty for an update of a collection without images.
    pub document: &'a [u8],
    /// The document before the change, if the collection has images. For `Modify`, the `stateBeforeChange`.
    pub previous: &'a [u8],
}

/// The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum EventKind {
    Insert,
    Update,
    Replace,
    Delete,
    Drop,
    Rename,
    Create,
    CreateIndexes,
    DropIndexes,
    Modify,
    /// This and the following kinds are derived, and never stored.
    DropDatabase,
    Invalidate,
    MoveIn,
    MoveOut,
    HistoryLost,
}

impl<'a> Event<'a> {
    pub fn new(kind: EventKind, collection_name: &'a str) -> Self {
        Self { kind, collection_name, subject: &[], description: &[], document: &[], previous: &[] }
    }

    /// Returns `document`, except for an update of a collection without images.
    pub fn get_post_image(&self) -> &'a [u8] {
        if self.kind == EventKind::Update && self.previous.is_empty() { &[] } else { self.document }
    }

    pub fn encode_event(&self) -> Bytes {
        let parts = [self.collection_name.as_bytes(), self.subject, self.description, self.document, self.previous];
        let mut encoded = Vec::with_capacity(2 + parts.iter().map(|part| 5 + part.len()).sum::<usize>());
        encoded.push(FORMAT_VERSION);
        // serde writes a slice one byte at a time, so this writes the same encoding directly.
        encoded = postcard::to_extend(&self.kind, encoded).expect("a vector has no size limit");
        for part in parts {
            encoded = postcard::to_extend(&part.len(), encoded).expect("a vector has no size limit");
            encoded.extend_from_slice(part);
        }
        encoded.into()
    }
}

impl CommitRow {
    /// Distinguishes commits with one time, of which a quorum override has lost one. It is never 0.
    pub fn get_nonce(&self) -> u32 {
        self.batch.random as u32 | 1
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.previous_bytes.saturating_add(u64::from(self.size_bytes) + COMMIT_OVERHEAD_BYTES)
    }
}

pub(super) fn encode_row(value: &impl Serialize) -> Bytes {
    let mut encoded = Vec::with_capacity(96);
    encoded.push(FORMAT_VERSION);
    postcard::to_extend(value, encoded).expect("a vector has no size limit").into()
}

pub(super) fn decode_row<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> Result<T> {
    let [FORMAT_VERSION, fields @ ..] = encoded else {
        fail!(
            InternalError,
            "a row of the change history has format version {:?}, not {FORMAT_VERSION}",
            encoded.first()
        );
    };
    postcard::from_bytes(fields)
        .map_err(|error| build_error!(InternalError, "cannot decode the change history: {error}"))
}

pub(super) fn measure_event(encoded: &[u8]) -> usize {
    encoded.len() + EVENT_OVERHEAD_BYTES
}

fn concatenate_key(parts: &[&[u8]]) -> KeyBuffer {
    let mut key = KeyBuffer::new();
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

pub(super) fn build_commit_key(time: CommitTime) -> KeyBuffer {
    concatenate_key(&[COMMIT_PREFIX, &time.0.to_be_bytes()])
}

pub(super) fn decode_commit_key(key: &[u8]) -> CommitTime {
    CommitTime(key.last_chunk().copied().map_or(0, u64::from_be_bytes))
}

/// Returns the commits from `start` up to and excluding `end`.
pub(super) fn build_commit_range(start: CommitTime, end: CommitTime) -> KeyRange {
    KeyRange { start: build_commit_key(start), end: Some(build_commit_key(end)) }
}

pub(super) fn build_event_key(batch: BatchId, end_offset: u32) -> KeyBuffer {
    concatenate_key(&[
        EVENT_PREFIX,
        &batch.time_ms.to_be_bytes(),
        &batch.random.to_be_bytes(),
        &end_offset.to_be_bytes(),
    ])
}

pub(super) fn decode_event_key(key: &[u8]) -> u32 {
    key.last_chunk().copied().map_or(0, u32::from_be_bytes)
}

/// Returns the events of `commit` after `offset`.
pub(super) fn build_event_range(commit: &CommitRow, offset: u32) -> KeyRange {
    let [start, end] = [offset, commit.size_bytes].map(|offset| {
        let mut key = build_event_key(commit.batch, offset);
        key.push(0);
        key
    });
    KeyRange { start, end: Some(end) }
}

/// A commit whose writes have events, and which has no position in the history yet.
pub struct UnsealedCommit {
    /// The head in the transaction's snapshot.
    snapshot_head: HistoryHead,
    draft: CommitRow,
}

pub struct SealedCommit {
    pub head: HistoryHead,
    /// The writes to add to the commit.
    pub rows: [(Bytes, Bytes); 2],
    /// The history has grown or aged enough for a maintenance step.
    pub should_trim: bool,
}

impl UnsealedCommit {
    /// `value` is a transaction's write to `HISTORY_HEAD_KEY`.
    pub fn decode_write(value: &[u8]) -> Option<Self> {
        let HeadRow { head, draft } = decode_row(value).ok()?;
        Some(Self { snapshot_head: head, draft: draft? })
    }

    /// `previous_time` is at least the time of every earlier commit of the database.
    pub fn set_previous_time(&mut self, previous_time: CommitTime) {
        self.draft.start.iter_mut().for_each(|start| start.previous_time = start.previous_time.max(previous_time));
    }

    pub fn set_transaction(&mut self, session: [u8; 16], number: u64) {
        self.draft.transaction = Some((session, number));
    }

    /// Gives the commit the next position, at `min_time` or later. `known_head` must be the result for the latest commit
    /// that was sealed since the transaction's snapshot, if there is one.
    pub fn seal_commit(
        self,
        known_head: Option<&HistoryHead>,
        min_time: CommitTime,
        max_history_bytes: u64,
    ) -> SealedCommit {
        let previous = known_head.filter(|head| head.time > self.snapshot_head.time).unwrap_or(&self.snapshot_head);
        let time = min_time.max(previous.time.get_successor());
        let start =
            self.draft.start.map(|start| RecordingStart { previous_time: start.previous_time.min(time), ..start });
        let commit = CommitRow { previous_bytes: previous.commit.get_total_bytes(), start, ..self.draft };
        let head = HistoryHead { time, commit };
        let rows = [
            (Bytes::from_static(HISTORY_HEAD_KEY), encode_row(&HeadRow { head, draft: None })),
            (Bytes::copy_from_slice(&build_commit_key(head.time)), encode_row(&commit)),
        ];
        SealedCommit { head, rows, should_trim: super::retention::is_trim_due(previous, &head, max_history_bytes) }
    }
}

/// The position after a commit's last event. It has no data of a document, so it may outlast its database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HistoryEnd {
    pub time: CommitTime,
    pub offset: u32,
    pub nonce: u32,
}

/// Returns the value for `DroppedDatabase::history_end`, given a database's last row at `HISTORY_HEAD_KEY`.
pub fn encode_history_end(head_row: &[u8]) -> Option<Bytes> {
    Some(encode_row(&decode_row::<HeadRow>(head_row).ok()?.head.get_end()))
}

impl HistoryHead {
    pub(super) fn get_end(&self) -> HistoryEnd {
        HistoryEnd { time: self.time, offset: self.commit.size_bytes, nonce: self.commit.get_nonce() }
    }

    pub fn get_time(&self) -> CommitTime {
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_history_rows() {
        let event = Event { subject: &[5, 0, 0, 0, 0], document: &[7; 200], ..Event::new(EventKind::Replace, "notes") };
        assert_eq!(event.encode_event(), encode_row(&event));
        let start = Some(RecordingStart { previous_time: CommitTime(1 << 60), was_empty: true });
        let commit = CommitRow { size_bytes: 300, start, transaction: Some(([3; 16], 4)), ..CommitRow::default() };
        let head = HeadRow { head: HistoryHead { time: CommitTime(1 << 61), commit }, draft: Some(commit) };
        hearthdb_fuzz::run_target([event.encode_event(), encode_row(&commit), encode_row(&head)], |encoded| {
            let event = decode_row::<Event<'_>>(encoded).ok();
            event.inspect(|event| assert_eq!(decode_row(&event.encode_event()), Ok(*event)));
            let commit = decode_row::<CommitRow>(encoded).ok();
            commit.inspect(|commit| assert_eq!(decode_row(&encode_row(commit)), Ok(*commit)));
            let sealed =
                UnsealedCommit::decode_write(encoded).map(|commit| commit.seal_commit(None, CommitTime(1), 1000));
            sealed.as_ref().inspect(|sealed| assert_eq!(decode_row(&sealed.rows[1].1), Ok(sealed.head.commit)));
            event.is_some() || commit.is_some() || sealed.is_some()
        });
    }
}
