//! Handles a transaction whose reads were overwritten: repair by re-execution, or else an abort.
//!
//! Repair runs the transaction's statements again on the newest state. If every reply equals the one that the client
//! received, the client cannot tell the two executions apart, so committing the second one is serializable. Updates
//! such as `$inc`, and reads of fields that did not change, then never abort.
//!
//! The statements before the first overwritten read would read and write the same again, so their writes are kept.
//! A repair that needs the disk or more time runs all statements in a job, and moves the transaction to that state.

use super::statement::{FinishedStatement, build_program};
use super::{ServingCopy, Transaction};
use crate::execution::{Access, Interruption, ProgramKind, ReadWriteSet};
use crate::scheduler::MAX_INLINE_DURATION;
use crate::shard::Shard;
use crate::state::versions::Conflict;
use crate::state::view::View;
use crate::state::write_set::{WriteSet, to_bounds};
use crate::task::{Blocked, Progress, Reservation, TaskId, read_or_prefetch};
use bytes::Bytes;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::data::{DataResponse, SessionKey};
use hearthdb_protocol::limits::Limits;
use hearthdb_query::{CountedRows, METADATA_KEY, ProgressEffect, classify_progress};

/// Larger writes take too long to copy on the worker's thread.
pub(super) const MAX_INLINE_REPAIR_BYTES: usize = 256 << 10;

pub(super) enum Repair {
    NotNeeded,
    Succeeded(WriteSet),
    Failed(Conflict),
}

/// Compares the definitions in `view` with the transaction's. Only a difference by background steps is no `Conflict`.
pub(super) fn find_progress_effect(
    open: &Transaction,
    view: &View,
    limits: &Limits,
) -> Result<ProgressEffect, Blocked> {
    let read_definitions = |view| read_or_prefetch(view, |view: &View, mode| view.get(METADATA_KEY, mode));
    let (Some(previous), Some(current)) = (read_definitions(&open.view)?, read_definitions(view)?) else {
        return Ok(ProgressEffect::Conflict);
    };
    let writes = &open.read_write_set.writes;
    if previous.len().max(current.len()) > MAX_INLINE_REPAIR_BYTES
        || previous == current
        || writes.get(METADATA_KEY).is_some()
    {
        return Ok(ProgressEffect::Conflict);
    }
    let is_small = !writes.is_large(limits)
        && writes.get_memory_bytes() + writes.get_replaced_total_bytes() <= MAX_INLINE_REPAIR_BYTES;
    let has_write = |start: &[u8], end: &[u8]| writes.overlaps_range(start, end);
    Ok(match classify_progress(&previous, &current, open.may_report_indexes, has_write) {
        ProgressEffect::CountedWrites(_) if !is_small => ProgressEffect::Conflict,
        effect => effect,
    })
}

/// Returns `writes` with the row that records their changes to `rows`. `view` must be the newest state.
fn add_statistics_changes(writes: &WriteSet, rows: &CountedRows, view: &View, seed: u64) -> Result<WriteSet, Blocked> {
    let counted_writes = writes.iter_range(to_bounds(&rows.keys.start, &rows.keys.end));
    let keys = Vec::from_iter(counted_writes.clone().map(|(key, _)| key.clone()));
    let previous_values: Vec<_> =
        read_or_prefetch(view, move |view: &View, mode| keys.iter().map(|key| view.get(key, mode)).collect())?;
    let changes =
        counted_writes.zip(&previous_values).map(|((key, value), previous)| (key, previous.as_ref(), value.as_ref()));
    let mut writes = writes.clone();
    if let Some((key, value)) = rows.encode_changes(changes, seed) {
        writes.insert(key, Some(value));
    }
    Ok(writes)
}

/// The start of the feed's recording acts like a change of the definitions, which every first statement reads.
fn build_feed_conflict() -> Conflict {
    Conflict {
        key: Bytes::from_static(METADATA_KEY),
        read_index: 0,
        start: METADATA_KEY.into(),
        end: [METADATA_KEY, &[0]].concat(),
    }
}

impl ServingCopy {
    /// Checks the session's open transaction against `view`, the newest state.
    pub(super) fn validate_or_repair(
        &mut self,
        shard: &mut Shard<'_>,
        session: SessionKey,
        view: &View,
        progress: &mut Progress,
    ) -> Result<Repair, Blocked> {
        // A commit that misses its time limit delays its database's other commits, so it gets the longest one.
        shard.time_limit = MAX_INLINE_DURATION;
        let open = self.transactions.get_mut(&session).expect("the transaction is open");
        let progress_effect = match open.statement_log {
            None => find_progress_effect(open, view, &shard.resources.limits)?,
            Some(_) => ProgressEffect::Conflict,
        };
        let skips_definitions = !matches!(progress_effect, ProgressEffect::Conflict);
        open.read_write_set.reads.revalidated_key = skips_definitions.then_some(METADATA_KEY);
        let open = &self.transactions[&session];
        let (reads, task) = ((&open.read_write_set.reads, &open.pin), (progress.id, &mut progress.validation));
        let conflict = self.write_priority.validate_reads(shard, &mut self.versions, reads, task)?;
        let feed_conflict = self.must_capture_again(shard, &open.read_write_set.writes).then(build_feed_conflict);
        let Some(conflict) = feed_conflict.or(conflict) else {
            let ProgressEffect::CountedWrites(rows) = progress_effect else { return Ok(Repair::NotNeeded) };
            let seed = shard.context.generate_random();
            return add_statistics_changes(&open.read_write_set.writes, &rows, view, seed).map(Repair::Succeeded);
        };
        let Some(statement_log) = &open.statement_log else { return Ok(Repair::Failed(conflict)) };
        let first_statement_index = match open.read_write_set.reads.is_merged() {
            true => 0,
            false => statement_log.partition_point(|statement| statement.first_read_index <= conflict.read_index) - 1,
        };
        let is_revertible = statement_log[first_statement_index..].iter().all(|statement| statement.undo_log.is_some());
        let first_statement_index = if is_revertible { first_statement_index } else { 0 };
        let (statements, meter) = (&statement_log[first_statement_index..], shard.create_meter());
        let mut read_write_set = ReadWriteSet::default();
        let result = if open.read_write_set.writes.get_memory_bytes() <= MAX_INLINE_REPAIR_BYTES {
            if first_statement_index > 0 {
                read_write_set.writes = open.read_write_set.writes.clone();
                let undo_logs = statements.iter().rev().flat_map(|statement| &statement.undo_log);
                undo_logs.for_each(|undo_log| undo_log.roll_back_writes(&mut read_write_set.writes));
            }
            let (now, cache) = (shard.context.get_shard_time(), &mut shard.resources.query_cache.borrow_mut());
            Access::new(&self.executor.settings, view, &mut read_write_set, &meter).replay_statements(
                statements,
                (
                    now.unix_time_ms,
                    now.disputed_time_ms,
                    shard.state.feed.records_database(&self.executor.settings.name),
                ),
                cache,
            )
        } else {
            Err(Interruption::NeedsQueryThread)
        };
        shard.record_work(&meter);
        match result {
            Ok(None) => {
                self.count_repair(shard);
                Ok(Repair::Succeeded(read_write_set.writes))
            }
            Ok(Some(changed)) => {
                let (reads, position) = (&open.read_write_set.reads, &mut Default::default());
                let cause = self.versions.find_conflict(reads, changed.first_read_index, &open.pin, position, &meter);
                Ok(Repair::Failed(cause.ok().flatten().unwrap_or(conflict)))
            }
            Err(interruption @ (Interruption::WouldBlock { .. } | Interruption::NeedsQueryThread)) => {
                let open = self.transactions.get_mut(&session).expect("the transaction was found above");
                let kind = ProgramKind::Repair(open.take_statement_log().expect("the statement log was found above"));
                self.write_priority.acquire(progress.id);
                Err(self.start_commit_job(shard, session, progress.id, kind, interruption))
            }
            Err(_) => Ok(Repair::Failed(conflict)),
        }
    }

    /// `kind` is `Repair` or `Encode`.
    pub(super) fn start_commit_job(
        &mut self,
        shard: &mut Shard<'_>,
        session: SessionKey,
        task: TaskId,
        kind: ProgramKind,
        interruption: Interruption,
    ) -> Blocked {
        let view = self.get_newest_view(shard);
        let open = self.transactions.get_mut(&session).expect("the transaction is open");
        (open.running_task, open.is_committing) = (Some(task), true);
        let read_write_set = match kind {
            ProgramKind::Encode => std::mem::take(&mut open.read_write_set),
            _ => ReadWriteSet::default(),
        };
        let program = build_program(shard, &self.executor, kind, &Bytes::new(), 1);
        let has_write_priority = self.write_priority.get_holder() == Some(task);
        let reservation = Reservation { pin: self.versions.pin_newest_state(), has_write_priority };
        Blocked::Execute(self.executor.create_execution(&view, program, read_write_set, interruption), reservation)
    }

    /// After a failed repair the transaction is unchanged but has no statement log, so its validation aborts it.
    pub(super) fn finish_commit_job(
        &mut self,
        shard: &Shard<'_>,
        session: SessionKey,
        task: TaskId,
        finished: FinishedStatement,
    ) {
        let Some(open) = self.transactions.get_mut(&session).filter(|open| open.running_task == Some(task)) else {
            return;
        };
        (open.running_task, self.should_resume) = (None, true);
        match finished.program.kind {
            ProgramKind::Encode => open.read_write_set = finished.read_write_set,
            _ if finished.output.failed => {}
            _ => {
                (open.read_write_set, open.view, open.pin) =
                    (finished.read_write_set, finished.view, finished.reservation.pin);
                open.is_repaired = true;
                self.count_repair(shard);
            }
        }
    }

    pub(super) fn count_repair(&mut self, shard: &Shard<'_>) {
        self.repair_count += 1;
        shard.resources.repairs.increment(1);
    }

    /// Schedules the retry of an aborted transaction, and returns its error.
    pub(super) fn report_conflict(
        &mut self,
        shard: &Shard<'_>,
        session: SessionKey,
        view: &View,
        conflict: Conflict,
        read_write_set: &ReadWriteSet,
    ) -> DataResponse {
        self.priorities.remove_holder(session);
        self.conflict_count += 1;
        shard.resources.conflicts.increment(1);
        let subject = self
            .executor
            .read_inline(shard, view, |access, cache| hearthdb_query::describe_key(access, cache, &conflict.key));
        let message = format!(
            "write conflict: a concurrent transaction changed what this transaction read: database={:?} {}",
            self.get_name(),
            subject.unwrap_or_default()
        );
        if shard.resources.limits.enable_retry_scheduling {
            let pending_proposal = self.versions.has_pending_commits().then_some(shard.state.last_proposal);
            self.priorities.retries.record_conflict(session, conflict, read_write_set, pending_proposal, shard.now);
        }
        DataResponse::Aborted { code: ErrorCode::WriteConflict.get_number(), message }
    }
}
