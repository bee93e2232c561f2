//! Converts the outcome records of a dropped database to those of the next database of its name.

use super::stored::{Bucket, OUTCOME_KEYS, Record, RetryFingerprint, StoredReply, build_bucket_key};
use super::{DatabasePosition, SCAN_BATCH_ROW_COUNT, SessionOutcome};
use crate::state::write_set::WriteSet;
use bytes::Bytes;
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::dropped_sessions::{DroppedSessions, FilterBlock, MAX_LISTED_SESSION_COUNT};
use hearthdb_storage::{ReadError, ReadMode, ScanRange, Snapshot};
use std::collections::BTreeSet;
use std::ops::Range;

/// A scan of more rows needs a job thread.
const MAX_NON_BLOCKING_ROW_COUNT: usize = 512;
/// Stands in the record of a filter for the key of a session, which is a hash or random.
const FILTER_SESSION: [u8; 16] = *b"inherited filter";

/// Lists the records written at or after `expiry`, as `DroppedSessions` describes. Omits the inherited ones, which the
/// catalog retains for as long as they are needed.
pub(crate) fn list_sessions(
    snapshot: &dyn Snapshot,
    expiry: DatabasePosition,
    mode: ReadMode,
) -> Result<DroppedSessions, ReadError> {
    let (mut start, mut rows, mut row_count) = (OUTCOME_KEYS.start.to_vec(), Vec::new(), 0);
    let (mut sessions, mut latest_sessions) = (DroppedSessions::default(), BTreeSet::new());
    let build_id = |(_, session, number)| TransactionId { session: SessionKey(session), number };
    loop {
        let range = ScanRange { start: &start, end: OUTCOME_KEYS.end, is_reverse: false, limit: SCAN_BATCH_ROW_COUNT };
        snapshot.scan(range, mode, &mut rows)?;
        let Some((last_key, _)) = rows.last() else { break };
        start = [last_key, &[0][..]].concat();
        row_count += rows.len();
        if matches!(mode, ReadMode::NonBlocking) && row_count > MAX_NON_BLOCKING_ROW_COUNT {
            return Err(ReadError::WouldBlock);
        }
        // A row that does not decode must not prevent the drop.
        let buckets = rows.drain(..).filter_map(|(key, value)| Bucket::decode_row(&key, &value).ok());
        for record in buckets.flat_map(|bucket| bucket.records) {
            if record.written_at >= expiry && !matches!(record.reply, StoredReply::Inherited | StoredReply::Filter(_)) {
                latest_sessions.insert((record.written_at, record.session, record.number));
            }
            if latest_sessions.len() > MAX_LISTED_SESSION_COUNT
                && let Some(oldest) = latest_sessions.pop_first()
            {
                sessions.add_to_filter(build_id(oldest));
            }
        }
    }
    sessions.latest.extend(latest_sessions.into_iter().rev().map(build_id));
    Ok(sessions)
}

/// Returns how many records `sessions` becomes: one for each listed session, and then one for each block of its filter.
pub(crate) fn count_inherited_records(sessions: &DroppedSessions) -> usize {
    sessions.latest.len() + sessions.filter.len()
}

/// Returns the writes that add the records at `indexes` to the database that `read_row` reads.
pub(crate) fn build_inherited_records(
    sessions: &DroppedSessions,
    indexes: Range<usize>,
    written_at: DatabasePosition,
    read_row: impl Fn(&[u8]) -> Result<Option<Bytes>, ReadError>,
) -> Result<WriteSet, ReadError> {
    let mut writes = WriteSet::default();
    for id in sessions.latest.iter().take(indexes.end).skip(indexes.start) {
        let read_newest_row = |key: &[u8]| writes.get(key).map_or_else(|| read_row(key), |value| Ok(value.clone()));
        let outcome = SessionOutcome::load_rows(id.session, read_newest_row)?;
        if outcome.get_number() < Some(id.number) {
            outcome.replace_record(
                id.number,
                StoredReply::Inherited,
                written_at,
                DatabasePosition::default(),
                &mut writes,
            );
        }
    }
    let [start_index, end_index] =
        [indexes.start, indexes.end].map(|index| index.saturating_sub(sessions.latest.len()));
    for (prefix, block) in sessions.filter.iter().take(end_index).skip(start_index) {
        let key = build_bucket_key(&[*prefix]);
        let value = writes.get(&key).map_or_else(|| read_row(&key), |value| Ok(value.clone()))?;
        let mut bucket = Bucket::decode_bucket(value.as_deref())?;
        let mut block = Box::new(block.clone());
        bucket.find_filter().inspect(|(previous_block, _)| block.merge_block(previous_block));
        bucket.records.retain(|record| record.session != FILTER_SESSION);
        let (reply, fingerprint) = (StoredReply::Filter(block), RetryFingerprint::default());
        bucket.records.push(Record { session: FILTER_SESSION, number: 0, written_at, reply, fingerprint });
        writes.insert(key, Some(bucket.encode_bucket()));
    }
    Ok(writes)
}

impl Bucket {
    pub(super) fn find_filter(&self) -> Option<(&FilterBlock, DatabasePosition)> {
        self.records.iter().find_map(|record| match &record.reply {
            StoredReply::Filter(block) => Some((&**block, record.written_at)),
            _ => None,
        })
    }
}

impl SessionOutcome {
    /// Returns the position of the inherited filter, if that may contain the session's write `number`.
    pub(super) fn match_filter(&self, number: u64) -> Option<DatabasePosition> {
        let (block, written_at) = self.buckets.first()?.find_filter()?;
        // The numbers after one that has run in this database were first sent later.
        let has_own_record = self.find_record().is_some_and(|record| !matches!(record.reply, StoredReply::Inherited));
        let write = TransactionId { session: SessionKey(self.session), number };
        (!has_own_record && block.may_contain_write(write)).then_some(written_at)
    }

    /// Returns whether the write that the outcome was loaded for may have run in an earlier database of this name.
    pub fn may_precede_drop(&self, expiry: DatabasePosition) -> bool {
        self.filter_position >= Some(expiry)
    }
}
