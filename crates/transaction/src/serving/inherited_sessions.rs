//! Passes the sessions of a dropped database to the next one of its name, so that no retry runs there again.
//!
//! # Invariants
//! - No commit follows the state whose sessions a drop reports.
//! - The sessions are stored in the log entry of the drop, so that every leader gives the same response.

use super::ServingCopy;
use crate::shard::Shard;
use crate::state::outcome::{build_inherited_records, count_inherited_records, list_sessions};
use crate::state::record::{DatabaseRecord, decode_with, encode_with_version};
use crate::task::{Blocked, Progress, read_or_prefetch};
use bytes::Bytes;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::dropped_sessions::DroppedSessions;
use hearthdb_query::{HISTORY_HEAD_KEY, encode_history_end};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use std::sync::Arc;

/// Maps the id of a dropped database to its sessions, until the catalog has stored them.
const SESSION_KEYSPACE: KeyspaceId = KeyspaceId(3);
/// Version 1 is a list of session keys and numbers. Version 2 appends the filter.
const FORMAT_VERSION: u8 = 2;
/// The worker's thread writes this many records in about a millisecond.
const STEP_SESSION_COUNT: usize = 256;

type FinalState = (Arc<DroppedSessions>, Option<Bytes>);

/// An empty `sessions` deletes the row.
pub(crate) fn write_dropped_sessions(batch: &mut WriteBatch, database: DatabaseId, sessions: &DroppedSessions) {
    let key = DatabaseRecord::build_key(database);
    if sessions.is_empty() {
        return batch.delete(SESSION_KEYSPACE, &key);
    }
    let stored_sessions = Vec::from_iter(sessions.latest.iter().map(|id| (id.session.0, id.number)));
    batch.put(SESSION_KEYSPACE, &key, &encode_with_version(FORMAT_VERSION, &(stored_sessions, &sessions.filter)));
}

fn decode_sessions(value: &[u8]) -> Option<DroppedSessions> {
    let (stored_sessions, filter): (Vec<([u8; 16], u64)>, _) = match value {
        [1, encoded @ ..] => (postcard::from_bytes(encoded).ok()?, Default::default()),
        [FORMAT_VERSION, encoded @ ..] => postcard::from_bytes(encoded).ok()?,
        _ => return None,
    };
    let build_id = |(session, number)| TransactionId { session: SessionKey(session), number };
    Some(DroppedSessions { latest: stored_sessions.into_iter().map(build_id).collect(), filter })
}

pub(crate) fn read_dropped_sessions(
    shard: &mut Shard<'_>,
    progress: &Progress,
) -> Result<Arc<DroppedSessions>, Blocked> {
    if let Some(sessions) = progress.get_prefetched_value::<Arc<DroppedSessions>>() {
        return Ok(sessions.clone());
    }
    let (snapshot, key) = (shard.context.get_snapshot(SESSION_KEYSPACE), DatabaseRecord::build_key(shard.database));
    read_or_prefetch(&snapshot, move |snapshot, mode| {
        decode_with(snapshot.get(&key, mode)?.as_deref(), decode_sessions).map(Arc::new)
    })
}

impl ServingCopy {
    /// Stops all commits to this copy, which the caller must drop, and returns its sessions and the end of its history.
    pub fn prepare_drop(&mut self, shard: &mut Shard<'_>, progress: &Progress) -> Result<FinalState, Blocked> {
        self.is_dropping = true;
        if self.versions.has_pending_commits() {
            return Err(Blocked::Wait);
        }
        let (epoch, expiry) = (self.identity.epoch, self.get_outcome_expiry(shard));
        if let Some((scanned_epoch, state)) = progress.get_prefetched_value::<(u64, FinalState)>()
            && *scanned_epoch == epoch
        {
            return Ok(state.clone());
        }
        let snapshot = shard.context.get_snapshot(self.identity.keyspace);
        read_or_prefetch(&snapshot, move |snapshot, mode| {
            let history_end = snapshot.get(HISTORY_HEAD_KEY, mode)?.and_then(|row| encode_history_end(&row));
            Ok((epoch, (Arc::new(list_sessions(&**snapshot, expiry, mode)?), history_end)))
        })
        .map(|(_, state)| state)
    }

    pub fn inherit_sessions(
        &mut self,
        shard: &mut Shard<'_>,
        sessions: &Arc<DroppedSessions>,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        self.wait_until_writable(shard, progress)?;
        let start_index = progress.inherited_session_count;
        let (end_index, step_sessions) = (start_index + STEP_SESSION_COUNT, sessions.clone());
        let written_at = self.get_applied_position(shard);
        let writes = read_or_prefetch(&self.get_newest_view(shard), move |view, mode| {
            build_inherited_records(&step_sessions, start_index..end_index, written_at, |key| view.get(key, mode))
        })?;
        if !writes.is_empty() {
            self.outcomes.index = Default::default();
            self.propose_writes(shard, writes);
        }
        progress.inherited_session_count = end_index;
        if end_index < count_inherited_records(sessions) { Err(Blocked::Yield) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_stored_sessions() {
        let list = [&[1][..], &[7; 16], &[9]].concat();
        let seeds = [[&[1], &list[..]].concat(), [&[2], &list[..], &[1, 7, 9, 2, 0xF0, 0x0F]].concat()];
        let write = TransactionId { session: SessionKey([7; 16]), number: 9 };
        for (filter_length, seed) in seeds.iter().enumerate() {
            let sessions = decode_sessions(seed).unwrap();
            assert_eq!((sessions.latest, sessions.filter.len()), (vec![write], filter_length));
        }
        hearthdb_fuzz::run_target(seeds, |value| {
            let Some(sessions) = decode_sessions(value) else { return false };
            assert!(sessions.merge_sessions(&sessions).latest.len() <= sessions.latest.len());
            assert!(sessions.latest.iter().all(|id| sessions.may_contain_write(*id)));
            true
        });
    }
}
