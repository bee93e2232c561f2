//! The keys and values of outcome records. Each value but a reply is a version byte, and then postcard.
//!
//! | Key | Value |
//! | --- | --- |
//! | `00 01` | The *horizon row*: a `Bucket` without records. Since cluster version 5 |
//! | `00 01 SESSION 00` | A *session row*, in version 4: the `Record` without `session`, and its `RetryFingerprint`. Since cluster version 5 |
//! | `00 01 PREFIX` | A `Bucket`, where `PREFIX` starts the keys of its sessions. Version 2 appends the list of the records' command hashes, and version 3 the list of their `RetryFingerprint` instead |
//! | `00 02 SESSION` | A reply above `MAX_INLINE_REPLY_BYTES`, as plain BSON |
//!
//! A *root* bucket has a prefix of one byte, and a full bucket overflows into those whose prefixes are one byte longer.
//! From cluster version 5 on, no bucket gains a record, except for an inherited filter.

use super::DatabasePosition;
use crate::state::record::{decode_with, encode_with_version};
use bytes::Bytes;
use hearthdb_protocol::dropped_sessions::FilterBlock;
use hearthdb_protocol::write_inquiry::{Numbering, WriteAttempt};
use hearthdb_storage::ReadError;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;

const BUCKET_FORMAT_VERSION: u8 = 3;
const SESSION_ROW_FORMAT_VERSION: u8 = 4;
pub(crate) const OUTCOME_KEYS: Range<&[u8]> = &[0, 1]..&[0, 2];
pub(crate) const REPLY_KEYS: Range<&[u8]> = &[0, 2]..&[0, 3];
pub(super) const HORIZON_KEY: &[u8] = OUTCOME_KEYS.start;
pub(super) const MAX_BUCKET_RECORD_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) enum StoredReply {
    /// The record is a transaction's.
    None,
    Inline(Bytes),
    Separate,
    Erased,
    /// The write went to an earlier database of the same name.
    Inherited,
    /// The record is no session's. It has the unlisted sessions of earlier databases, and is in a bucket with a prefix of
    /// one byte.
    Filter(Box<FilterBlock>),
}

/// Tells the retry of a write from another write of its session. The fields come from the write's `RetryIdentity`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct RetryFingerprint {
    pub command_hash: Option<u64>,
    pub attempt: Option<WriteAttempt>,
    pub numbering: Numbering,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub session: [u8; 16],
    pub number: u64,
    pub written_at: DatabasePosition,
    pub reply: StoredReply,
    #[serde(skip)]
    pub fingerprint: RetryFingerprint,
}

/// The contents of any row in `OUTCOME_KEYS`. A session row has one record, and the horizon row has none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Bucket {
    /// The position of the newest record that has expired.
    pub horizon: DatabasePosition,
    pub has_overflow: bool,
    pub records: Vec<Record>,
}

pub(super) fn build_bucket_key(session_prefix: &[u8]) -> Bytes {
    [OUTCOME_KEYS.start, session_prefix].concat().into()
}

/// The last byte makes it longer than the key of any bucket.
pub(super) fn build_session_row_key(session: [u8; 16]) -> [u8; 19] {
    let mut key = [0; 19];
    key[..2].copy_from_slice(OUTCOME_KEYS.start);
    key[2..18].copy_from_slice(&session);
    key
}

/// Returns `None` for the keys of buckets and of the horizon row.
pub(super) fn parse_session_row_key(key: &[u8]) -> Option<[u8; 16]> {
    key.strip_prefix(OUTCOME_KEYS.start)?.strip_suffix(&[0])?.try_into().ok()
}

pub(crate) fn build_reply_key(session: [u8; 16]) -> Bytes {
    [REPLY_KEYS.start, &session].concat().into()
}

impl Record {
    pub fn encode_session_row(&self) -> Bytes {
        encode_with_version(SESSION_ROW_FORMAT_VERSION, &(self.number, self.written_at, &self.reply, self.fingerprint))
    }

    pub fn decode_session_row(session: [u8; 16], value: Option<&[u8]>) -> Result<Option<Self>, ReadError> {
        decode_with(value, |value| {
            let (number, written_at, reply, fingerprint) =
                postcard::from_bytes(value.strip_prefix(&[SESSION_ROW_FORMAT_VERSION])?).ok()?;
            Some(Some(Self { session, number, written_at, reply, fingerprint }))
        })
    }
}

impl Bucket {
    pub fn encode_bucket(&self) -> Bytes {
        let fingerprint: SmallVec<[_; MAX_BUCKET_RECORD_COUNT]> =
            self.records.iter().map(|record| record.fingerprint).collect();
        encode_with_version(BUCKET_FORMAT_VERSION, &(self, &fingerprint[..]))
    }

    /// Returns an empty bucket for a missing value.
    pub fn decode_bucket(value: Option<&[u8]>) -> Result<Self, ReadError> {
        decode_with(value, |value| {
            let (mut bucket, fingerprint): (Self, Vec<RetryFingerprint>) = match value {
                [1, encoded @ ..] => (postcard::from_bytes(encoded).ok()?, Vec::new()),
                [2, encoded @ ..] => {
                    let (bucket, hashes): (Self, Vec<Option<u64>>) = postcard::from_bytes(encoded).ok()?;
                    let convert_hash = |command_hash| RetryFingerprint { command_hash, ..RetryFingerprint::default() };
                    (bucket, hashes.into_iter().map(convert_hash).collect())
                }
                [BUCKET_FORMAT_VERSION, encoded @ ..] => postcard::from_bytes(encoded).ok()?,
                _ => return None,
            };
            bucket
                .records
                .iter_mut()
                .zip(fingerprint)
                .for_each(|(record, fingerprint)| record.fingerprint = fingerprint);
            Some(bucket)
        })
    }

    /// `key` may be any of `OUTCOME_KEYS`.
    pub fn decode_row(key: &[u8], value: &[u8]) -> Result<Self, ReadError> {
        let Some(session) = parse_session_row_key(key) else { return Self::decode_bucket(Some(value)) };
        Ok(Self { records: Vec::from_iter(Record::decode_session_row(session, Some(value))?), ..Self::default() })
    }

    /// `self` must have the records that `decode_row` has returned for `key`.
    pub fn encode_row(&self, key: &[u8]) -> Bytes {
        match parse_session_row_key(key) {
            Some(_) => self.records[0].encode_session_row(),
            None => self.encode_bucket(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_stored_encoding() {
        let replies =
            [StoredReply::None, StoredReply::Inline(vec![9].into()), StoredReply::Separate, StoredReply::Erased];
        let written_at = DatabasePosition { epoch: 3, index: 4 };
        let attempt = WriteAttempt { worker: 6, region: hearthdb_base::RegionId(2), connection: 8, time_us: 300 };
        let fingerprint =
            RetryFingerprint { command_hash: Some(5), attempt: Some(attempt), numbering: Numbering::FollowsAll };
        let records =
            replies.map(|reply| Record { session: [7; 16], number: 300, written_at, reply, fingerprint }).into();
        let bucket = Bucket { horizon: DatabasePosition { epoch: 1, index: 2 }, has_overflow: true, records };
        let mut expected = vec![1, 1, 2, 1, 4];
        for reply in [&[0][..], &[1, 1, 9], &[2], &[3]] {
            expected.extend([&[7; 16][..], &[0xAC, 2, 3, 4], reply].concat());
        }
        let encode_version = |version, suffix: &[u8]| [&[version], &expected[1..], &[4], &suffix.repeat(4)].concat();
        let version_3 = encode_version(3, &[1, 5, 1, 6, 0, 0, 0, 0, 0, 0, 0, 2, 8, 0xAC, 2, 2]);
        assert_eq!(bucket.encode_bucket(), version_3);
        for (stored, expected) in [
            (expected.clone(), encode_version(3, &[0, 0, 0])),
            (encode_version(2, &[1, 5]), encode_version(3, &[1, 5, 0, 0])),
            (version_3.clone(), version_3),
        ] {
            assert_eq!(Bucket::decode_bucket(Some(&stored)).unwrap().encode_bucket(), expected);
        }
    }

    #[test]
    fn fuzz_outcome_records() {
        let bucket = [&[1, 2, 1, 1][..], &[7; 16], &[0xAC, 2, 3, 4, 1, 5, 5, 0, 0, 0, 0]].concat();
        let seeds = [
            [&[1], &bucket[..]].concat(),
            [&[2], &bucket[..], &[1, 1, 5]].concat(),
            [&[3], &bucket[..], &[1, 1, 5, 1], &[6; 8], &[2, 8, 9, 1]].concat(),
            [&[3], &bucket[..24], &[5, 9, 2, 0xF0, 0x0F, 1, 0, 0, 0]].concat(),
        ];
        hearthdb_fuzz::run_target(seeds, |value| {
            let Ok(bucket) = Bucket::decode_bucket(Some(value)) else { return false };
            let encoded = bucket.encode_bucket();
            assert_eq!(Bucket::decode_bucket(Some(&encoded)).unwrap().encode_bucket(), encoded);
            true
        });
    }

    #[test]
    fn keep_the_stored_encoding_of_a_session_row() {
        let attempt = WriteAttempt { worker: 6, region: hearthdb_base::RegionId(2), connection: 8, time_us: 300 };
        let record = Record {
            session: [7; 16],
            number: 300,
            written_at: DatabasePosition { epoch: 3, index: 4 },
            reply: StoredReply::Inline(vec![9].into()),
            fingerprint: RetryFingerprint {
                command_hash: Some(5),
                attempt: Some(attempt),
                numbering: Numbering::FollowsAll,
            },
        };
        let key = build_session_row_key(record.session);
        assert_eq!(key[..], [&[0, 1][..], &[7; 16], &[0]].concat());
        let expected = [4, 0xAC, 2, 3, 4, 1, 1, 9, 1, 5, 1, 6, 0, 0, 0, 0, 0, 0, 0, 2, 8, 0xAC, 2, 2];
        assert_eq!(record.encode_session_row()[..], expected);
        assert_eq!(Bucket::decode_row(&key, &expected).unwrap().encode_row(&key)[..], expected);
        assert!((0..=16).all(|length| parse_session_row_key(&build_bucket_key(&[0; 16][..length])).is_none()));
    }

    #[test]
    fn fuzz_session_rows() {
        let seeds = [
            vec![4, 0xAC, 2, 3, 4, 0, 0, 0, 0],
            [&[4, 1, 3, 4, 1, 5, 5, 0, 0, 0, 0, 1, 5, 1][..], &[6; 8], &[2, 8, 9, 1]].concat(),
        ];
        let key = build_session_row_key([7; 16]);
        hearthdb_fuzz::run_target(seeds, |value| {
            let Ok(row) = Bucket::decode_row(&key, value) else { return false };
            let encoded = row.encode_row(&key);
            assert_eq!(Bucket::decode_row(&key, &encoded).unwrap().encode_row(&key), encoded);
            true
        });
    }
}
