//! Outcome records, which make commits and retryable writes take effect exactly once.
//!
//! A database keeps the latest outcome of each session in a row of its own, written in the same log entry as the
//! session's writes. Most requests write it without any read, because the leader's `index` shows that the previous record
//! cannot concern them. `expiry` deletes old records. Up to cluster version 4, records are packed into buckets instead,
//! and a bucket drops its expired records whenever it is rewritten. See `journal/transactions/outcome-records.md`.
//!
//! A reply can hold copies of documents, so an erasure removes it. The record stays, and still prevents a second run.
//!
//! # Invariants
//! - Age is measured in log positions, never by a wall clock.
//! - A session has at most one record, in its row or in a bucket. A separate reply exists only while a record names it.
//! - A transaction without a record has not committed, unless the horizon row or a bucket on its path has a horizon at
//!   or after the transaction's read version.

mod expiry;
mod index;
mod inheritance;
mod stored;
#[cfg(test)]
mod tests;

pub(crate) use expiry::{ExpiryBatch, ExpiryPass};
pub(crate) use index::{IndexScan, OutcomeIndex, SessionTable};
pub(crate) use inheritance::{build_inherited_records, count_inherited_records, list_sessions};
pub(crate) use stored::{OUTCOME_KEYS, REPLY_KEYS, build_reply_key};

use super::view::View;
use super::write_set::WriteSet;
use bytes::Bytes;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_document::Document;
use hearthdb_protocol::data::{RetryIdentity, SessionKey, TransactionId};
use hearthdb_protocol::write_inquiry::{Numbering, WriteAttempt};
use hearthdb_query::{Interrupt, KeyValueAccess};
use hearthdb_storage::{ReadError, ReadMode};
use index::IndexEntry;
use serde::{Deserialize, Serialize};
use stored::{
    Bucket, HORIZON_KEY, MAX_BUCKET_RECORD_COUNT, Record, RetryFingerprint, StoredReply, build_bucket_key,
    build_session_row_key,
};

pub(crate) const MAX_INLINE_REPLY_BYTES: usize = 96;
const SCAN_BATCH_ROW_COUNT: usize = 256;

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

fn has_only_counts(reply: &[u8]) -> bool {
    Document::new(reply).iter().all(|(name, _)| matches!(name, b"n" | b"nModified" | b"ok"))
}

impl Bucket {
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
    let (mut start, mut rows, mut reply_keys) = (OUTCOME_KEYS.start.to_vec(), Vec::new(), Vec::new());
    loop {
        access.scan(&start, OUTCOME_KEYS.end, false, SCAN_BATCH_ROW_COUNT, &mut rows)?;
        let Some((last_key, _)) = rows.last() else { return Ok(()) };
        start = [last_key, &[0][..]].concat();
        for (key, value) in rows.drain(..) {
            // This runs within a statement, whose panic fails only that statement.
            let mut bucket = Bucket::decode_row(&key, &value).expect("a stored value matches its format version");
            if bucket.erase_replies(cutoff, &mut reply_keys) {
                let value = bucket.encode_row(&key);
                access.put(key, value)?;
            }
            reply_keys.drain(..).try_for_each(|key| access.delete(key))?;
        }
    }
}

/// Returns the buckets on the path of `session`, from the root to the one with its record.
fn load_buckets(
    session: [u8; 16],
    read_row: impl Fn(&[u8]) -> Result<Option<Bytes>, ReadError>,
) -> Result<Vec<Bucket>, ReadError> {
    let mut buckets = Vec::new();
    for prefix_length in 1..=session.len() {
        let bucket = Bucket::decode_bucket(read_row(&build_bucket_key(&session[..prefix_length]))?.as_deref())?;
        let is_last = !bucket.has_overflow || bucket.records.iter().any(|record| record.session == session);
        buckets.push(bucket);
        if is_last {
            break;
        }
    }
    Ok(buckets)
}

/// Returns the position of the newest expired record that may have been one of `session`.
pub(crate) fn load_horizon(view: &View, session: SessionKey, mode: ReadMode) -> Result<DatabasePosition, ReadError> {
    let horizon = Bucket::decode_bucket(view.get(HORIZON_KEY, mode)?.as_deref())?.horizon;
    let buckets = load_buckets(session.0, |key| view.get(key, mode))?;
    Ok(buckets.iter().map(|bucket| bucket.horizon).fold(horizon, DatabasePosition::max))
}

/// The record of one session, and the rows that replacing it rewrites.
pub(crate) struct SessionOutcome {
    session: [u8; 16],
    session_row: Option<Box<Record>>,
    /// The result of `load_buckets`. Empty if they cannot concern the session.
    buckets: Vec<Bucket>,
    /// That of the write that the outcome was loaded for.
    identity: Option<RetryIdentity>,
    /// The result of `match_filter` for that write.
    filter_position: Option<DatabasePosition>,
}

impl SessionOutcome {
    /// Stands for the result of `load_for_write` if `OutcomeIndex::needs_read` is false.
    pub fn without_record(SessionKey(session): SessionKey, identity: Option<RetryIdentity>) -> Self {
        Self { session, session_row: None, buckets: Vec::new(), identity, filter_position: None }
    }

    pub fn load(view: &View, session: SessionKey, mode: ReadMode) -> Result<Self, ReadError> {
        Self::load_rows(session, |key| view.get(key, mode))
    }

    fn load_rows(
        session: SessionKey,
        read_row: impl Fn(&[u8]) -> Result<Option<Bytes>, ReadError>,
    ) -> Result<Self, ReadError> {
        // A node receives no session row before cluster version 5 is active on it.
        let value = if is_version_5_active() { read_row(&build_session_row_key(session.0))? } else { None };
        let record = Record::decode_session_row(session.0, value.as_deref())?;
        // The root bucket's filter also applies to a session with an inherited record.
        let needs_buckets = record.as_ref().is_none_or(|record| matches!(record.reply, StoredReply::Inherited));
        let buckets = if needs_buckets { load_buckets(session.0, read_row)? } else { Vec::new() };
        Ok(Self { session_row: record.map(Box::new), buckets, ..Self::without_record(session, None) })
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

    /// Adds to `writes` what records this outcome. Returns what the database's index must learn, if it is a session row.
    pub fn write_record(
        self,
        number: u64,
        reply: Option<&Bytes>,
        written_at: DatabasePosition,
        expiry: DatabasePosition,
        writes: &mut WriteSet,
    ) -> Option<IndexEntry> {
        if is_planted(PlantedBug::NoOutcomeRecord) {
            return None;
        }
        let session = self.session;
        let (stored_reply, separate_reply) = match reply {
            None => (StoredReply::None, None),
            Some(reply) if reply.len() <= MAX_INLINE_REPLY_BYTES => (StoredReply::Inline(reply.clone()), None),
            Some(reply) => (StoredReply::Separate, Some(reply)),
        };
        let entry = self.replace_record(number, stored_reply, written_at, expiry, writes);
        if let Some(reply) = separate_reply {
            writes.insert(build_reply_key(session), Some(reply.clone()));
        }
        entry
    }

    fn replace_record(
        mut self,
        number: u64,
        reply: StoredReply,
        written_at: DatabasePosition,
        expiry: DatabasePosition,
        writes: &mut WriteSet,
    ) -> Option<IndexEntry> {
        let session = self.session;
        let fingerprint = RetryFingerprint {
            command_hash: self.identity.map(|identity| identity.command_hash),
            attempt: self.identity.and_then(|identity| identity.attempt),
            numbering: self.derive_numbering(number),
        };
        let record = Record { session, number, written_at, reply, fingerprint };
        if !is_version_5_active() {
            self.write_to_bucket(record, expiry, writes);
            return None;
        }
        if let Some(previous) = self.find_record() {
            previous.delete_separate_reply(writes);
            if let (None, Some(bucket)) = (&self.session_row, self.buckets.last_mut()) {
                bucket.records.retain(|record| record.session != session);
                self.write_bucket(self.buckets.len() - 1, writes);
            }
        }
        writes.insert(Bytes::copy_from_slice(&build_session_row_key(session)), Some(record.encode_session_row()));
        Some(IndexEntry::new(&record, false))
    }

    /// Also drops the records written before `expiry` from the bucket.
    fn write_to_bucket(&mut self, new_record: Record, expiry: DatabasePosition, writes: &mut WriteSet) {
        assert!(
            self.session_row.is_none() && !self.buckets.is_empty(),
            "an outcome record has a session row before cluster version 5: number={}",
            new_record.number
        );
        let (session, bucket_index) = (self.session, self.select_bucket(expiry, writes));
        let bucket = &mut self.buckets[bucket_index];
        for record in bucket.records.extract_if(.., |record| record.session == session || record.written_at < expiry) {
            if record.session != session {
                bucket.horizon = bucket.horizon.max(record.written_at);
            }
            record.delete_separate_reply(writes);
        }
        bucket.records.push(new_record);
        self.write_bucket(bucket_index, writes);
    }

    fn find_record(&self) -> Option<&Record> {
        let find_in_bucket = || self.buckets.last()?.records.iter().find(|record| record.session == self.session);
        self.session_row.as_deref().or_else(find_in_bucket)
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
        let key = build_bucket_key(&self.session[..=bucket_index]);
        writes.insert(key, Some(self.buckets[bucket_index].encode_bucket()));
    }
}

impl Record {
    fn delete_separate_reply(&self, writes: &mut WriteSet) {
        if matches!(self.reply, StoredReply::Separate) {
            writes.insert(build_reply_key(self.session), None);
        }
    }
}
