//! Handles a transaction whose reads were overwritten: repair by re-execution, or else an abort.
//!
//! Repair runs the transaction's statements again on the newest state. If every reply equals the one that the client
//! received, the client cannot tell the two executions apart, so committing the second one is serializable. Updates
//! such as `$inc`, and reads of fields that did not change, then never abort.
//!
//! The statements before the first overwritten read would read and write the same again, so their writes are kept.

use super::ServingCopy;
use super::statement::MAX_INLINE_WORK_UNITS;
use super::transaction::ExecutedStatement;
use crate::execution::{Access, Budget, DatabaseSettings, Footprint, Interruption, Program};
use crate::shard::Shard;
use crate::task::{Blocked, Progress};
use crate::versions::Conflict;
use crate::view::{View, WriteSet};
use hearthdb_base::{Job, JobClass};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::data::{DataResponse, SessionKey};
use hearthdb_query::QueryCache;
use hearthdb_storage::ReadMode;

/// How often one commit may wait for the disk in order to repair.
const MAX_PREFETCH_COUNT: u8 = 3;

pub(super) enum Repair {
    NotNeeded,
    Succeeded(WriteSet),
    Failed(Conflict),
}

enum ReplayError {
    Interrupted(Interruption),
    ReplyChanged { first_read_index: usize },
}

fn may_read_clock(command: &[u8]) -> bool {
    command.split(|byte| *byte == b'$').any(|name| name.starts_with(b"currentDate") || name.starts_with(b"NOW"))
}

/// `writes` are those of the whole transaction, and `transcript` is a suffix of its statements.
fn replay_transcript(
    settings: &DatabaseSettings,
    view: &View,
    transcript: &[ExecutedStatement],
    mut writes: WriteSet,
    cache: &mut QueryCache,
    mode: ReadMode,
    now_ms: i64,
) -> Result<WriteSet, ReplayError> {
    transcript.iter().rev().for_each(|statement| statement.undo_log.roll_back_writes(&mut writes));
    let mut footprint = Footprint { writes, ..Footprint::default() };
    let mut access = Access::new(settings, view, &mut footprint, Budget { mode, work_units: MAX_INLINE_WORK_UNITS });
    for statement in transcript {
        // `$currentDate` must not replace a concurrent commit's date by an earlier one. Other statements keep their
        // time, because the `_id` that an upsert generates depends on it.
        let now_ms = if may_read_clock(&statement.program.command) { now_ms } else { statement.program.now_ms };
        let program = Program { now_ms, ..statement.program.clone() };
        if access.run_program(&program, cache).map_err(ReplayError::Interrupted)?.reply != statement.reply {
            return Err(ReplayError::ReplyChanged { first_read_index: statement.first_read_index });
        }
    }
    Ok(footprint.writes)
}

impl ServingCopy {
    /// Checks the session's open transaction against `view`, the newest state.
    pub(super) fn validate_or_repair(
        &mut self,
        shard: &Shard<'_>,
        session: SessionKey,
        view: &View,
        progress: &mut Progress,
    ) -> Result<Repair, Blocked> {
        let open = &self.transactions[&session];
        let Some(conflict) = self.versions.find_conflict(&open.footprint.reads, 0, &open.pin) else {
            return Ok(Repair::NotNeeded);
        };
        let Some(transcript) = &open.transcript else { return Ok(Repair::Failed(conflict)) };
        let first_statement_index = match open.footprint.reads.is_merged() {
            true => 0,
            false => transcript.partition_point(|statement| statement.first_read_index <= conflict.read_index) - 1,
        };
        let (transcript, writes) = (&transcript[first_statement_index..], &open.footprint.writes);
        let (settings, cache) = (&self.executor.settings, &mut shard.resources.query_cache.borrow_mut());
        let now_ms = shard.context.get_unix_time_ms();
        match replay_transcript(settings, view, transcript, writes.clone(), cache, ReadMode::NonBlocking, now_ms) {
            Ok(writes) => {
                self.repair_count += 1;
                shard.resources.repairs.increment(1);
                Ok(Repair::Succeeded(writes))
            }
            Err(ReplayError::Interrupted(Interruption::WouldBlock)) if progress.retry_count < MAX_PREFETCH_COUNT => {
                progress.retry_count += 1;
                let (settings, view, transcript) = (settings.clone(), view.clone(), transcript.to_vec());
                let writes = writes.clone();
                Err(Blocked::Prefetch(Job::new(JobClass::Read, move || {
                    replay_transcript(
                        &settings,
                        &view,
                        &transcript,
                        writes,
                        &mut QueryCache::default(),
                        ReadMode::Blocking,
                        now_ms,
                    )
                    .is_ok()
                })))
            }
            Err(ReplayError::Interrupted(_)) => Ok(Repair::Failed(conflict)),
            Err(ReplayError::ReplyChanged { first_read_index }) => {
                let cause = self.versions.find_conflict(&open.footprint.reads, first_read_index, &open.pin);
                Ok(Repair::Failed(cause.unwrap_or(conflict)))
            }
        }
    }

    /// Schedules the retry of an aborted transaction, and returns its error.
    pub(super) fn report_conflict(
        &mut self,
        shard: &Shard<'_>,
        session: SessionKey,
        view: &View,
        conflict: Conflict,
    ) -> DataResponse {
        self.conflict_count += 1;
        shard.resources.conflicts.increment(1);
        let (mut footprint, budget) =
            (Footprint::default(), Budget { mode: ReadMode::NonBlocking, work_units: MAX_INLINE_WORK_UNITS });
        let mut access = Access::new(&self.executor.settings, view, &mut footprint, budget);
        let subject =
            hearthdb_query::describe_key(&mut access, &mut shard.resources.query_cache.borrow_mut(), &conflict.key);
        let message = format!(
            "write conflict: a concurrent commit changed what this transaction read: database={:?} {}",
            self.get_name(),
            subject.unwrap_or_default()
        );
        if shard.resources.limits.enable_retry_scheduling {
            let pending_proposal = self.versions.has_pending_commits().then_some(shard.state.last_proposal);
            self.retry_queues.end_turn(session);
            self.retry_queues.record_conflict(session, conflict, pending_proposal, shard.now);
        }
        DataResponse::Aborted { code: ErrorCode::WriteConflict.get_number(), message }
    }
}
