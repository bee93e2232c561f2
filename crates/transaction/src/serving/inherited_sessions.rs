//! Passes the sessions of a dropped database to the next one of its name, so that no retry runs there again.
//!
//! # Invariants
//! - No commit follows the state whose sessions a drop reports.
//! - The sessions are stored in the log entry of the drop, so that every leader gives the same response.

use super::ServingCopy;
use crate::shard::Shard;
use crate::state::outcome::{DatabasePosition, build_inherited_records, list_sessions};
use crate::state::record::{DatabaseRecord, decode_value, encode_value};
use crate::task::{Blocked, Progress, read_or_prefetch};
use bytes::Bytes;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::lifecycle::DroppedSessions;
use hearthdb_query::{HISTORY_HEAD_KEY, encode_history_end};
use hearthdb_storage::{KeyspaceId, WriteBatch};

/// Maps the id of a dropped database to a list of session keys and numbers, until the catalog has stored it.
const SESSION_KEYSPACE: KeyspaceId = KeyspaceId(3);
/// The worker's thread writes this many records in about a millisecond.
const STEP_SESSION_COUNT: usize = 256;

type FinalState = (Vec<TransactionId>, Option<Bytes>);

/// An empty `sessions` deletes the row.
pub(crate) fn write_dropped_sessions(batch: &mut WriteBatch, database: DatabaseId, sessions: &[TransactionId]) {
    let key = DatabaseRecord::build_key(database);
    if sessions.is_empty() {
        return batch.delete(SESSION_KEYSPACE, &key);
    }
    let stored_sessions = Vec::from_iter(sessions.iter().map(|id| (id.session.0, id.number)));
    batch.put(SESSION_KEYSPACE, &key, &encode_value(&stored_sessions));
}

pub(crate) fn read_dropped_sessions(shard: &mut Shard<'_>, progress: &Progress) -> Result<DroppedSessions, Blocked> {
    if let Some(sessions) = progress.get_prefetched_value::<DroppedSessions>() {
        return Ok(sessions.clone());
    }
    let (snapshot, key) = (shard.context.get_snapshot(SESSION_KEYSPACE), DatabaseRecord::build_key(shard.database));
    read_or_prefetch(&snapshot, move |snapshot, mode| {
        let sessions: Vec<([u8; 16], u64)> = decode_value(snapshot.get(&key, mode)?)?;
        let build_id = |(session, number)| TransactionId { session: SessionKey(session), number };
        Ok(DroppedSessions::new(sessions.into_iter().map(build_id).collect()))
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
            Ok((epoch, (list_sessions(&**snapshot, expiry, mode)?, history_end)))
        })
        .map(|(_, state)| state)
    }

    pub fn inherit_sessions(
        &mut self,
        shard: &mut Shard<'_>,
        sessions: &DroppedSessions,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        self.wait_until_writable(shard, progress)?;
        let start_index = progress.inherited_session_count;
        let end_index = sessions.len().min(start_index + STEP_SESSION_COUNT);
        let step_sessions = sessions[start_index..end_index].to_vec();
        let written_at = DatabasePosition { epoch: self.identity.epoch, index: shard.context.get_applied_index() };
        let writes = read_or_prefetch(&self.get_newest_view(shard), move |view, mode| {
            build_inherited_records(&step_sessions, written_at, |key| view.get(key, mode))
        })?;
        if !writes.is_empty() {
            self.propose_writes(shard, writes);
        }
        progress.inherited_session_count = end_index;
        if end_index < sessions.len() { Err(Blocked::Yield) } else { Ok(()) }
    }
}
