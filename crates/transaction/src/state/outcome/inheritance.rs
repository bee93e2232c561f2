//! Converts the outcome records of a dropped database to those of the next database of its name.

use super::{
    BUCKET_PREFIX, Bucket, DatabasePosition, REPLY_PREFIX, SCAN_BATCH_BUCKET_COUNT, SessionOutcome, StoredReply,
};
use crate::state::write_set::WriteSet;
use bytes::Bytes;
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::lifecycle::MAX_DROPPED_SESSION_COUNT;
use hearthdb_storage::{ReadError, ReadMode, ScanRange, Snapshot};
use std::collections::BTreeSet;

/// A scan of more buckets needs a job thread.
const MAX_NON_BLOCKING_BUCKET_COUNT: usize = 512;

/// Lists the records written at or after `expiry`, as `DroppedSessions` describes. Omits the inherited ones, which the
/// catalog retains for as long as they are needed.
pub(crate) fn list_sessions(
    snapshot: &dyn Snapshot,
    expiry: DatabasePosition,
    mode: ReadMode,
) -> Result<Vec<TransactionId>, ReadError> {
    let (mut start, mut rows, mut bucket_count) = (BUCKET_PREFIX.to_vec(), Vec::new(), 0);
    let mut sessions = BTreeSet::new();
    loop {
        let range = ScanRange { start: &start, end: &REPLY_PREFIX, is_reverse: false, limit: SCAN_BATCH_BUCKET_COUNT };
        snapshot.scan(range, mode, &mut rows)?;
        let Some((last_key, _)) = rows.last() else { break };
        start = [last_key, &[0][..]].concat();
        bucket_count += rows.len();
        if matches!(mode, ReadMode::NonBlocking) && bucket_count > MAX_NON_BLOCKING_BUCKET_COUNT {
            return Err(ReadError::WouldBlock);
        }
        // A bucket that does not decode must not prevent the drop.
        let buckets = rows.drain(..).filter_map(|(_, value)| Bucket::decode_bucket(Some(value)).ok());
        for record in buckets.flat_map(|bucket| bucket.records) {
            if record.written_at >= expiry && !matches!(record.reply, StoredReply::Inherited) {
                sessions.insert((record.written_at, record.session, record.number));
            }
            if sessions.len() > MAX_DROPPED_SESSION_COUNT {
                sessions.pop_first();
            }
        }
    }
    let build_id = |(_, session, number)| TransactionId { session: SessionKey(session), number };
    Ok(sessions.into_iter().rev().map(build_id).collect())
}

/// Returns the writes that add `sessions` to the records of the database that `read_row` reads.
pub(crate) fn build_inherited_records(
    sessions: &[TransactionId],
    written_at: DatabasePosition,
    read_row: impl Fn(&[u8]) -> Result<Option<Bytes>, ReadError>,
) -> Result<WriteSet, ReadError> {
    let mut writes = WriteSet::default();
    for id in sessions {
        let read_newest_row = |key: &[u8]| writes.get(key).map_or_else(|| read_row(key), |value| Ok(value.clone()));
        let outcome = SessionOutcome::load_buckets(id.session, read_newest_row)?;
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
    Ok(writes)
}
