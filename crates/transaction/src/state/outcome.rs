//! Outcome records, which make commits and retryable writes take effect exactly once.
//!
//! A database keeps the latest outcome of each session, written in the same log entry as the session's writes.
//! Records are packed into buckets, and a bucket drops its expired records whenever it is rewritten, so expiry needs
//! no scan and leaves no tombstones.
//!
//! # Format
//! - `00 01 PREFIX`: a version byte and a postcard `Bucket`, where `PREFIX` is the first byte of the session key. Version 2
//!   appends the list of the records' command hashes, and version 3 the list of their `RetryFingerprint` instead. A
//!   full bucket overflows into buckets whose prefixes are one byte longer.
//! - `00 02 SESSION`: a reply that is too large for its bucket.
//!
//! A reply can hold copies of documents, so an erasure removes it. The record stays, and still prevents a second run.
//!
//! # Invariants
//! - Age is measured in log positions, never by a wall clock.
//! - A transaction without a record has not committed, unless a bucket on its path has dropped a record that was
//!   written at or after the transaction's read version.

mod inheritance;

pub(crate) use inheritance::{build_inherited_records, count_inherited_records, list_sessions};

use super::record::{decode_with, encode_with_version};
use super::view::View;
use super::write_set::WriteSet;
use bytes::Bytes;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_document::Document;
use hearthdb_protocol::data::{RetryIdentity, SessionKey, TransactionId};
use hearthdb_protocol::dropped_sessions::FilterBlock;
use hearthdb_protocol::write_inquiry::{Numbering, WriteAttempt};
use hearthdb_query::{Interrupt, KeyValueAccess};
use hearthdb_storage::{ReadError, ReadMode};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const FORMAT_VERSION: u8 = 3;
const BUCKET_PREFIX: [u8; 2] = [0, 1];
const REPLY_PREFIX: [u8; 2] = [0, 2];
pub(crate) const REPLY_KEYS: std::ops::Range<&[u8]> = &REPLY_PREFIX..&[0, REPLY_PREFIX[1] + 1];
const MAX_BUCKET_RECORD_COUNT: usize = 8;
pub(crate) const MAX_INLINE_REPLY_BYTES: usize = 96;
const SCAN_BATCH_BUCKET_COUNT: usize = 64;

/// Orders the states of one database across its moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DatabasePosition {
    pub epoch: u64,
    /// An applied index of the shard that served `epoch`.
    pub index: u64,
}

impl DatabasePosition {
    pub const MAX: Self = Self { epoch: u64::MAX, index: u64::MAX };
}

#[derive(Serialize, Deserialize)]
enum StoredReply {
    /// The record is a transaction's.
    None,
    Inline(Bytes),
    Separate,
    Erased,
    /// The write went to an earlier database of the same name.
    Inherited,
    /// The record is no session's. It has the unlisted sessions of earlier databases, and is in a bucket with a prefix of
    /// one byte, which every write reads.
    Filter(Box<FilterBlock>),
}

/// Tells the retry of a write from another write of its session. The fields come from the write's `RetryIdentity`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RetryFingerprint {
    command_hash: Option<u64>,
    attempt: Option<WriteAttempt>,
    numbering: Numbering,
}

#[derive(Serialize, Deserialize)]
struct Record {
    session: [u8; 16],
    number: u64,
    written_at: DatabasePosition,
    reply: StoredReply,
    #[serde(skip)]
    fingerprint: RetryFingerprint,
}

#[derive(Default, Serialize, Deserialize)]
struct Bucket {
    /// The position of the newest record that has expired.
    horizon: DatabasePosition,
    has_overflow: bool,
    records: Vec<Record>,
}

fn has_only_counts(reply: &[u8]) -> bool {
    Document::new(reply).iter().all(|(name, _)| matches!(name, b"n" | b"nModified" | b"ok"))
}

impl Bucket {
    fn encode_bucket(&self) -> Bytes {
        let fingerprint: SmallVec<[_; MAX_BUCKET_RECORD_COUNT]> =
            self.records.iter().map(|record| record.fingerprint).collect();
        encode_with_version(FORMAT_VERSION, &(self, &fingerprint[..]))
    }

    /// Returns an empty bucket for a missing value.
    fn decode_bucket(value: Option<Bytes>) -> Result<Self, ReadError> {
        decode_with(value.as_deref(), |value| {
            let (mut bucket, fingerprint): (Self, Vec<RetryFingerprint>) = match value {
                [1, encoded @ ..] => (postcard::from_bytes(encoded).ok()?, Vec::new()),
                [2, encoded @ ..] => {
                    let (bucket, hashes): (Self, Vec<Option<u64>>) = postcard::from_bytes(encoded).ok()?;
                    let convert_hash = |command_hash| RetryFingerprint { command_hash, ..RetryFingerprint::default() };
                    (bucket, hashes.into_iter().map(convert_hash).collect())
                }
                [FORMAT_VERSION, encoded @ ..] => postcard::from_bytes(encoded).ok()?,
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

    /// Erases the replies that were written before `cutoff` and hold more than counts. Returns whether there was one,
    /// and adds the keys of the separate ones to `reply_keys`.
    fn erase_replies(&mut self, cutoff: DatabasePosition, reply_keys: &mut Vec<Bytes>) -> bool {
        let mut is_changed = false;
        for record in self.records.iter_mut().filter(|record| record.written_at < cutoff) {
            match &record.reply {
                StoredReply::Separate => reply_keys.push(build_reply_key(record.session)),
                StoredReply::Inline(reply) if !has_only_counts(reply) => {}
                _ => continue,
            }
            (record.reply, is_changed) = (StoredReply::Erased, true);
        }
        is_changed
    }
}

/// Erases the database's stored replies that were written before `cutoff` and may hold values of documents.
pub(crate) fn erase_replies(access: &mut dyn KeyValueAccess, cutoff: DatabasePosition) -> Result<(), Interrupt> {
    let (mut start, mut rows, mut reply_keys) = (BUCKET_PREFIX.to_vec(), Vec::new(), Vec::new());
    loop {
        access.scan(&start, &REPLY_PREFIX, false, SCAN_BATCH_BUCKET_COUNT, &mut rows)?;
        let Some((last_key, _)) = rows.last() else { return Ok(()) };
        start = [last_key, &[0][..]].concat();
        for (key, value) in rows.drain(..) {
            // This runs within a statement, whose panic fails only that statement.
            let mut bucket = Bucket::decode_bucket(Some(value)).expect("a stored value matches its format version");
            if bucket.erase_replies(cutoff, &mut reply_keys) {
                access.put(key, bucket.encode_bucket())?;
            }
            reply_keys.drain(..).try_for_each(|key| access.delete(key))?;
        }
    }
}

/// The buckets on the path of one session, from the shortest prefix to the one with its record.
pub(crate) struct SessionOutcome {
    session: [u8; 16],
    buckets: SmallVec<[Bucket; 2]>,
    /// That of the write that the outcome was loaded for.
    identity: Option<RetryIdentity>,
    /// The result of `match_filter` for that write.
    filter_position: Option<DatabasePosition>,
}

fn build_key(prefix: [u8; 2], suffix: &[u8]) -> SmallVec<[u8; 18]> {
    let mut key = SmallVec::from_slice(&prefix);
    key.extend_from_slice(suffix);
    key
}

pub(crate) fn build_reply_key(session: [u8; 16]) -> Bytes {
    Bytes::copy_from_slice(&build_key(REPLY_PREFIX, &session))
}

impl SessionOutcome {
    pub fn load(view: &View, session: SessionKey, mode: ReadMode) -> Result<Self, ReadError> {
        Self::load_buckets(session, |key| view.get_in_group(key, BUCKET_PREFIX.len(), mode))
    }

    fn load_buckets(
        SessionKey(session): SessionKey,
        read_row: impl Fn(&[u8]) -> Result<Option<Bytes>, ReadError>,
    ) -> Result<Self, ReadError> {
        let mut outcome = Self { session, buckets: SmallVec::new(), identity: None, filter_position: None };
        for prefix_length in 1..=session.len() {
            let bucket = Bucket::decode_bucket(read_row(&build_key(BUCKET_PREFIX, &session[..prefix_length]))?)?;
            let has_overflow = bucket.has_overflow;
            outcome.buckets.push(bucket);
            if !has_overflow || outcome.find_record().is_some() {
                break;
            }
        }
        Ok(outcome)
    }

    /// Like `load`, but finds a record of the write `id` under the session's key of version 1 too.
    pub fn load_for_write(
        view: &View,
        id: TransactionId,
        identity: Option<RetryIdentity>,
        mode: ReadMode,
    ) -> Result<Self, ReadError> {
        let outcome = Self::load(view, id.session, mode)?;
        let Some(identity) = identity else { return Ok(outcome) };
        let mut filter_position = outcome.match_filter(id.number);
        if outcome.get_number().is_none() {
            let old_outcome = Self::load(view, identity.version_1_session, mode)?;
            if old_outcome.get_number() >= Some(id.number) {
                return Ok(old_outcome);
            }
            filter_position = filter_position.max(old_outcome.match_filter(id.number));
        }
        Ok(Self { identity: Some(identity), filter_position, ..outcome })
    }

    /// Returns whether the record is that of another command than the write that it was loaded for.
    pub fn has_other_command(&self) -> bool {
        let recorded_hash = self.find_record().and_then(|record| record.fingerprint.command_hash);
        recorded_hash.is_some() && recorded_hash != self.identity.map(|identity| identity.command_hash)
    }

    /// Returns the record's attempt, if that is another one than the write's own and has an equal command.
    pub fn find_equal_attempt(&self) -> Option<WriteAttempt> {
        let own_attempt = self.identity?.attempt?;
        self.find_record()?.fingerprint.attempt.filter(|attempt| *attempt != own_attempt && !self.has_other_command())
    }

    /// Like `find_equal_attempt`, unless the write is known to be no retry of that attempt. A driver that has no reply
    /// closes the connection.
    pub fn find_repeated_attempt(&self) -> Option<WriteAttempt> {
        let own_attempt = self.identity.filter(|identity| !identity.allows_repetition)?.attempt?;
        self.find_equal_attempt()
            .filter(|attempt| (attempt.worker, attempt.connection) != (own_attempt.worker, own_attempt.connection))
    }

    /// Combines what the record and the write's front know about the numbers below `number`.
    pub fn derive_numbering(&self, number: u64) -> Numbering {
        let (known_number, numbering) = self
            .find_record()
            .map_or((number, Numbering::Unknown), |record| (record.number, record.fingerprint.numbering));
        let reported_numbering = self.identity.map(|identity| identity.numbering).unwrap_or_default();
        numbering.derive_numbering(known_number, number).max(reported_numbering)
    }

    pub fn prefetch_records(&self) {
        self.buckets.iter().for_each(|bucket| prefetch_memory(&bucket.records[..]));
    }

    /// Returns the `txnNumber` of the session's latest commit or write.
    pub fn get_number(&self) -> Option<u64> {
        self.find_record().map(|record| record.number)
    }

    /// Returns the reply of the latest write, or `None` if it is erased or the latest outcome is a transaction's.
    pub fn load_reply(&self, view: &View, mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        match self.find_record().map(|record| &record.reply) {
            None | Some(StoredReply::None | StoredReply::Erased | StoredReply::Inherited | StoredReply::Filter(_)) => {
                Ok(None)
            }
            Some(StoredReply::Inline(reply)) => Ok(Some(reply.clone())),
            Some(StoredReply::Separate) => view.get(&build_reply_key(self.session), mode),
        }
    }

    /// Repeats `erase_replies` on these copies of the buckets, so that `write_record` does not restore a reply.
    pub fn erase_replies(&mut self) {
        for bucket in &mut self.buckets {
            bucket.erase_replies(DatabasePosition::MAX, &mut Vec::new());
        }
    }

    pub fn is_transaction(&self) -> bool {
        self.find_record().is_some_and(|record| matches!(record.reply, StoredReply::None))
    }

    /// Returns whether the record of a transaction that started at `read_position` could have expired.
    pub fn may_have_expired(&self, read_position: DatabasePosition) -> bool {
        self.buckets.iter().any(|bucket| bucket.horizon >= read_position)
    }

    /// Adds to `writes` what records this outcome, and drops the records written before `expiry` from its bucket.
    pub fn write_record(
        self,
        number: u64,
        reply: Option<&Bytes>,
        written_at: DatabasePosition,
        expiry: DatabasePosition,
        writes: &mut WriteSet,
    ) {
        if is_planted(PlantedBug::NoOutcomeRecord) {
            return;
        }
        let session = self.session;
        let (stored_reply, separate_reply) = match reply {
            None => (StoredReply::None, None),
            Some(reply) if reply.len() <= MAX_INLINE_REPLY_BYTES => (StoredReply::Inline(reply.clone()), None),
            Some(reply) => (StoredReply::Separate, Some(reply)),
        };
        self.replace_record(number, stored_reply, written_at, expiry, writes);
        if let Some(reply) = separate_reply {
            writes.insert(build_reply_key(session), Some(reply.clone()));
        }
    }

    fn replace_record(
        mut self,
        number: u64,
        reply: StoredReply,
        written_at: DatabasePosition,
        expiry: DatabasePosition,
        writes: &mut WriteSet,
    ) {
        let session = self.session;
        let fingerprint = RetryFingerprint {
            command_hash: self.identity.map(|identity| identity.command_hash),
            attempt: self.identity.and_then(|identity| identity.attempt),
            numbering: self.derive_numbering(number),
        };
        let bucket_index = self.select_bucket(expiry, writes);
        let bucket = &mut self.buckets[bucket_index];
        for record in bucket.records.extract_if(.., |record| record.session == session || record.written_at < expiry) {
            if record.session != session && !is_planted(PlantedBug::OutcomeExpiryWithoutTrace) {
                bucket.horizon = bucket.horizon.max(record.written_at);
            }
            if matches!(record.reply, StoredReply::Separate) {
                writes.insert(build_reply_key(record.session), None);
            }
        }
        bucket.records.push(Record { session, number, written_at, reply, fingerprint });
        self.write_bucket(bucket_index, writes);
    }

    fn find_record(&self) -> Option<&Record> {
        self.buckets.last()?.records.iter().find(|record| record.session == self.session)
    }

    /// Returns the index of the bucket that has the session's record, or else of the first one with space for it.
    fn select_bucket(&mut self, expiry: DatabasePosition, writes: &mut WriteSet) -> usize {
        let last_index = self.buckets.len() - 1;
        if self.find_record().is_some() {
            return last_index;
        }
        let has_capacity = |bucket: &Bucket| {
            bucket.records.iter().filter(|record| record.written_at >= expiry).count() < MAX_BUCKET_RECORD_COUNT
        };
        self.buckets.iter().position(has_capacity).unwrap_or_else(|| {
            self.buckets[last_index].has_overflow = true;
            self.write_bucket(last_index, writes);
            self.buckets.push(Bucket::default());
            last_index + 1
        })
    }

    fn write_bucket(&self, bucket_index: usize, writes: &mut WriteSet) {
        let key = Bytes::copy_from_slice(&build_key(BUCKET_PREFIX, &self.session[..=bucket_index]));
        writes.insert(key, Some(self.buckets[bucket_index].encode_bucket()));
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
            assert_eq!(Bucket::decode_bucket(Some(stored.into())).unwrap().encode_bucket(), expected);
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
            let Ok(bucket) = Bucket::decode_bucket(Some(Bytes::copy_from_slice(value))) else { return false };
            let encoded = bucket.encode_bucket();
            assert_eq!(Bucket::decode_bucket(Some(encoded.clone())).unwrap().encode_bucket(), encoded);
            true
        });
    }
}
