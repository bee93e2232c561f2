//! The stored form of a shard's feed. Each value is a format version byte and then postcard.
//!
//! | Keyspace | Key | Value |
//! | --- | --- | --- |
//! | 6 | `00` | `FeedState` |
//! | 6 | `01`, a commit time | `Erasure` |
//! | 6 | `02` | The latest `NamesPosition` of a reader's grants |
//! | 6 | `03` | `RegionRemovals` |
//! | A segment | A commit time | `Record`, and then the `FeedEvents` of a small commit |
//! | An attachment | The offset of the row's end | Some `FeedEvents` of a large commit, without a version byte |
//!
//! The numbers in keys are big-endian.

use super::subscriptions::Subscriptions;
use crate::state::record::{decode_with, encode_value, encode_with_version};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId, ShardId};
use hearthdb_protocol::catalog::NamesPosition;
use hearthdb_storage::{KeyspaceId, ReadError};
use serde::{Deserialize, Serialize};

const RECORD_VERSION: u8 = 1;
pub(super) const STATE_KEYSPACE: KeyspaceId = KeyspaceId(6);
pub(super) const STATE_KEY: &[u8] = &[0];
pub(super) const ERASURE_PREFIX: u8 = 1;
pub(super) const GRANT_POSITION_KEY: &[u8] = &[2];
pub(super) const REGION_REMOVALS_KEY: &[u8] = &[3];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FeedState {
    /// Oldest first. The shard records if there is one, and appends to the last.
    pub segments: Vec<Segment>,
    /// Empty exactly if `segments` is.
    pub subscriptions: Subscriptions,
    /// An earlier position may precede a deleted record, or a pause of recording.
    pub retained_time: CommitTime,
    /// Counts the time for which leaders have run, so no wrong wall clock expires an event. The `_ms` times are its readings.
    pub clock_ms: i64,
    /// A consumer has read the shard, and so may have a position in it.
    pub is_read: bool,
    /// No database has ever been on the shard.
    #[serde(skip)]
    pub is_unused: bool,
}

/// The records of one period. They expire together, when their keyspace is dropped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Segment {
    pub keyspace: KeyspaceId,
    /// Its records are later, and those of the previous segments are earlier.
    pub start_time: CommitTime,
    pub creation_time_ms: i64,
    /// Includes the attachments. The stored value lags by less than `SIZE_PRECISION_BYTES`.
    pub size_bytes: u64,
    /// The keyspaces with the events of large commits, by commit time.
    pub attachments: Vec<(CommitTime, KeyspaceId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record<'a> {
    pub database: DatabaseId,
    pub database_name: &'a str,
    pub kind: RecordKind,
}

/// The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum RecordKind {
    Commit {
        transaction: Option<([u8; 16], u64)>,
        has_attachment: bool,
    },
    /// A commit whose events were erased, or not captured.
    LostCommit,
    Created,
    /// `source` is unknown if the leader has changed since the move's seal.
    MovedIn {
        epoch: u64,
        source: Option<ShardId>,
    },
    MovedOut {
        epoch: u64,
        target: ShardId,
    },
    Dropped,
    /// Like `Commit`, of a staged copy. Since cluster version 5.
    StagedCommit {
        transaction: Option<([u8; 16], u64)>,
        has_attachment: bool,
    },
}

/// The removed regions that the shard knows of. Their part of a feed of all regions is gone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct RegionRemovals {
    pub region_count: u32,
    /// When the shard learned of the latest one.
    pub time: CommitTime,
}

/// Requests the removal of a database's events up to the time in the row's key.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Erasure {
    pub database: u64,
    /// The expiry time of the request, or `None` if the erasure is due at once.
    pub request_time_ms: Option<i64>,
    /// The grants up to this position precede the request, and so the database's drop. It follows the other fields in
    /// format version 2, and is 0 before cluster version 5.
    #[serde(skip)]
    pub grant_position: NamesPosition,
}

impl Erasure {
    pub fn encode_erasure(&self) -> Bytes {
        match self.grant_position {
            NamesPosition(0) => encode_value(self),
            position => encode_with_version(2, &(self, position)),
        }
    }

    pub fn decode_erasure(encoded: &[u8]) -> Result<Self, ReadError> {
        decode_with(Some(encoded), |encoded| match encoded.split_first()? {
            (1, fields) => postcard::from_bytes(fields).ok(),
            (2, fields) => {
                let (erasure, grant_position) = postcard::from_bytes(fields).ok()?;
                Some(Self { grant_position, ..erasure })
            }
            _ => None,
        })
    }
}

impl<'a> Record<'a> {
    pub fn encode_record(&self, events: &[u8]) -> Vec<u8> {
        let encoded = Vec::with_capacity(48 + self.database_name.len() + events.len());
        let mut encoded = postcard::to_extend(&(RECORD_VERSION, self), encoded).expect("a vector has no size limit");
        encoded.extend_from_slice(events);
        encoded
    }

    /// Also returns the events.
    pub fn decode_record(encoded: &'a [u8]) -> Option<(Self, &'a [u8])> {
        postcard::take_from_bytes(encoded.strip_prefix(&[RECORD_VERSION])?).ok()
    }
}

pub(super) fn build_erasure_key(time: CommitTime) -> Vec<u8> {
    [&[ERASURE_PREFIX][..], &time.0.to_be_bytes()].concat()
}

/// Returns the time with which the key of a record or of an `Erasure` ends.
pub(super) fn decode_key_time(key: &[u8]) -> CommitTime {
    CommitTime(key.last_chunk().copied().map_or(0, u64::from_be_bytes))
}

#[cfg(test)]
mod tests {
    use super::super::events::{FeedEvents, iterate_events};
    use super::*;
    use crate::state::record::decode_value;

    #[test]
    fn fuzz_feed_rows() {
        let kind = RecordKind::Commit { transaction: Some(([3; 16], 4)), has_attachment: false };
        let mut events = FeedEvents::default();
        events.append_event(&[7; 20]);
        let record = Record { database: DatabaseId(300), database_name: "user_42", kind };
        let (keyspace, start_time) = (KeyspaceId(1 << 36), CommitTime(1 << 60));
        let attachments = vec![(start_time, keyspace)];
        let segment = Segment { keyspace, start_time, creation_time_ms: 5, size_bytes: 6, attachments };
        let subscriptions = Subscriptions::build_bootstrapping(7);
        let state = FeedState { segments: vec![segment], subscriptions, ..FeedState::default() };
        let erasure = Erasure { database: 300, request_time_ms: Some(5), grant_position: NamesPosition(301) };
        hearthdb_fuzz::run_target(
            [record.encode_record(events.as_bytes()), encode_value(&state).to_vec(), erasure.encode_erasure().to_vec()],
            |encoded| {
                let record = Record::decode_record(encoded).inspect(|(record, events)| {
                    assert_eq!(Record::decode_record(&record.encode_record(events)), Some((*record, *events)));
                    assert!(iterate_events(events).all(|(end, event)| event.len() < end && end <= events.len()));
                });
                let state = decode_value::<FeedState>(Some(encoded.to_vec().into())).ok();
                state.iter().for_each(|state| assert_eq!(decode_value(Some(encode_value(state))).as_ref(), Ok(state)));
                let erasure = Erasure::decode_erasure(encoded).ok();
                erasure.iter().for_each(|erasure| {
                    assert_eq!(Erasure::decode_erasure(&erasure.encode_erasure()).as_ref(), Ok(erasure))
                });
                record.is_some() || state.is_some() || erasure.is_some()
            },
        );
    }
}
