//! Reports conflicts at the statement, for a transaction with `Statement::needs_early_conflicts`.
//!
//! From the first write on, a statement's reply is sent only if the transaction has priority on its `AccessSet`, and no
//! commit since its snapshot has overwritten that. Otherwise the statement is rolled back, which its client cannot see.
//! It waits for the priority, the snapshot advances to the applied state, and it runs again. The transaction fails only
//! if a reply that its client has seen would differ there.
//!
//! # Invariants
//! - A snapshot advances only to an applied state, and only if all earlier statements have the same replies on it. The
//!   read/write set is then that of an execution on the new snapshot alone, which the commit validates as usual.
//! - A statement waits only if it, or an earlier one, is a write command. One that changes nothing counts, because an
//!   object mapper takes it as saved.

use super::repair::{MAX_INLINE_REPAIR_BYTES, find_progress_effect};
use super::{HandlerResult, ServingCopy, Transaction};
use crate::execution::{Access, ExecutedStatement, Interruption, Program, ProgramKind, ReadWriteSet};
use crate::priority::{AccessSet, StatementKind};
use crate::scheduler::MAX_INLINE_DURATION;
use crate::shard::{Shard, Validity};
use crate::state::read_set::ReadSet;
use crate::state::versions::{Conflict, Pin, Versions};
use crate::state::view::View;
use crate::state::write_set::{WriteSet, to_bounds};
use crate::task::{Blocked, Progress};
use hearthdb_protocol::data::SessionKey;
use hearthdb_query::{METADATA_KEY, ProgressEffect, StatementOutput, is_data_key};
use hearthdb_storage::ReadMode;
use std::rc::Rc;

/// After this many attempts to advance the snapshot, a statement gets a response, and its conflict is left to the
/// commit.
const MAX_ADVANCE_COUNT: u8 = 8;

/// What follows the execution of a statement.
pub(super) enum StatementDecision {
    Reply,
    /// The statement has been rolled back, and must run again.
    Repeat,
    Abort(HandlerResult),
}

/// Validation that needs more than one step is left to the commit.
fn find_conflict(shard: &mut Shard<'_>, versions: &mut Versions, reads: &ReadSet, pin: &Pin) -> Option<Conflict> {
    let meter = shard.create_meter();
    let result = versions.find_conflict(reads, 0, pin, &mut Default::default(), &meter);
    shard.record_work(&meter);
    result.ok().flatten()
}

fn find_overwritten_read(reads: &ReadSet, read_count: usize, writes: &WriteSet) -> Option<Conflict> {
    reads.iter().take(read_count).enumerate().find_map(|(read_index, (start, end))| {
        let (key, _) = writes.iter_range(to_bounds(start, end)).next().filter(|(key, _)| is_data_key(key))?;
        Some(Conflict { key: key.clone(), read_index, start: start.to_vec(), end: end.to_vec() })
    })
}

impl ServingCopy {
    /// Precedes each execution of a statement. One that has been rolled back runs again only when it can succeed.
    pub(super) fn wait_for_priority(
        &mut self,
        shard: &Shard<'_>,
        session: SessionKey,
        progress: &Progress,
    ) -> Result<(), Blocked> {
        self.priorities.start_task(progress.id, session);
        if let Some(access_set) = self.priorities.get_awaited_access_set(progress.id)
            && !self.priorities.try_acquire(progress.id, session, access_set, shard.now)
        {
            return Err(Blocked::Wait);
        }
        if self.versions.has_pending_commits() && shard.state.applied_proposal < progress.awaited_proposal {
            self.is_apply_awaited = true;
            return Err(Blocked::Wait);
        }
        Ok(())
    }

    /// Follows the successful execution of a statement, before it is recorded.
    pub(super) fn check_statement(
        &mut self,
        shard: &mut Shard<'_>,
        session: SessionKey,
        (program, output): (&Program, &StatementOutput),
        progress: &mut Progress,
    ) -> Result<StatementDecision, Blocked> {
        let (open, kind) =
            (&self.transactions[&session], StatementKind::from_statement(&program.command, &output.reply));
        let is_first_write = !open.has_written;
        // A check takes time in proportion to the reads, so a transaction with thousands of them keeps its access set.
        let is_too_large = open.has_written && open.read_write_set.reads.is_merged();
        if is_too_large || (is_first_write && kind == StatementKind::Query) {
            return Ok(StatementDecision::Reply);
        }
        // As in a commit, `time_limit` is raised to `MAX_INLINE_DURATION`, because an abort costs more than a long
        // step.
        shard.time_limit = MAX_INLINE_DURATION;
        let access_set = Rc::new(self.build_access_set(shard, session, kind, (program, output)));
        let open = &self.transactions[&session];
        let is_repeatable = matches!(program.kind, ProgramKind::Command)
            && open.read_write_set.undo_log.get_memory_bytes() <= MAX_INLINE_REPAIR_BYTES;
        // A commit in several steps has been validated without this transaction.
        let is_database_busy = (is_first_write && self.may_abort_for_transfer(shard, open))
            || self.write_priority.delays_access_set(&access_set);
        let has_priority =
            !is_database_busy && self.priorities.try_acquire(progress.id, session, access_set.clone(), shard.now);
        if !has_priority && is_repeatable {
            if is_first_write && let Some(conflict) = self.predict_conflict(shard, session, &access_set) {
                return Ok(StatementDecision::Abort(self.abort_at_statement(shard, session, conflict)));
            }
            self.roll_back_statement(session, program, output, progress);
            return Err(Blocked::Wait);
        }

        let mut reads = access_set.get_reads().clone();
        reads.add_key(METADATA_KEY);
        let open = &self.transactions[&session];
        let is_stale = progress.retry_count < MAX_ADVANCE_COUNT
            && find_conflict(shard, &mut self.versions, &reads, &open.pin).is_some();
        if is_stale && is_repeatable {
            self.roll_back_statement(session, program, output, progress);
            progress.retry_count += 1;
            let applied_pin = self.versions.pin_applied_state();
            if find_conflict(shard, &mut self.versions, &reads, &applied_pin).is_some() {
                progress.awaited_proposal = shard.state.last_proposal;
                return Ok(StatementDecision::Repeat);
            }
            return Ok(self
                .advance_snapshot(shard, session)?
                .map_or(StatementDecision::Repeat, StatementDecision::Abort));
        }
        self.transactions.get_mut(&session).expect("the transaction is open").access_set = Some(access_set);
        Ok(StatementDecision::Reply)
    }

    /// Moves the transaction to the applied state, or returns its error if a reply would differ there. It stays on its
    /// snapshot if that cannot be decided in one step.
    pub(super) fn advance_snapshot(
        &mut self,
        shard: &mut Shard<'_>,
        session: SessionKey,
    ) -> Result<Option<HandlerResult>, Blocked> {
        let (view, pin) = (self.get_applied_view(shard), self.versions.pin_applied_state());
        let (open, meter) = (&self.transactions[&session], shard.create_meter());
        let reads = &open.read_write_set.reads;
        let result = self.versions.find_conflict(reads, 0, &open.pin, &mut Default::default(), &meter);
        shard.record_work(&meter);
        let Ok(conflict) = result else { return Ok(None) };
        let mut repaired = None;
        if let Some(conflict) = conflict {
            match open.statement_log.as_deref().map(|log| self.replay_log(shard, log, &view, WriteSet::default())) {
                Some(Ok(Some(replay))) => repaired = Some(replay),
                // Before a write is acknowledged, every client can run the transaction again.
                Some(Err(_)) if open.has_written => return Ok(None),
                None if conflict.key == METADATA_KEY
                    && !matches!(
                        find_progress_effect(open, &view, &shard.resources.limits)?,
                        ProgressEffect::Conflict
                    ) =>
                {
                    return Ok(None);
                }
                _ => return Ok(Some(self.abort_at_statement(shard, session, conflict))),
            }
            self.count_repair(shard);
        }
        let open = self.transactions.get_mut(&session).expect("the transaction was found above");
        open.replace_snapshot(view, pin, repaired);
        Ok(None)
    }

    fn build_access_set(
        &mut self,
        shard: &mut Shard<'_>,
        session: SessionKey,
        mut kind: StatementKind,
        (program, output): (&Program, &StatementOutput),
    ) -> AccessSet {
        let newest_view = (kind == StatementKind::CommutativeUpdate).then(|| self.get_newest_view(shard));
        let open = &self.transactions[&session];
        let ReadWriteSet { reads, writes, .. } = &open.read_write_set;
        let earlier_read_count = open.get_recorded_read_count().unwrap_or(0);
        let new_reads = reads.iter().skip(earlier_read_count);
        let is_missing =
            |view: &View, key| is_data_key(key) && matches!(view.get(key, ReadMode::NonBlocking), Ok(None));
        if reads.is_merged() {
            kind = StatementKind::Query;
        } else if newest_view.is_some_and(|view| new_reads.clone().any(|(key, _)| is_missing(&view, key))) {
            // A commit has deleted the document, or the update has checked a unique index.
            kind = StatementKind::Write;
        }
        let mut access_set = open.access_set.as_deref().cloned().unwrap_or_else(|| {
            let mut access_set = AccessSet::default();
            access_set.add_reads(StatementKind::Query, reads.iter().take(earlier_read_count));
            access_set
        });
        access_set.add_reads(kind, new_reads);
        access_set.set_writes(writes);
        if !open.is_repairable_after(program, output) {
            access_set.protect_all_reads();
        }
        access_set
    }

    /// Returns the conflict that the commit of a holder would cause. Waiting for that holder would only delay the error,
    /// and take the priority from a slow one.
    fn predict_conflict(&self, shard: &mut Shard<'_>, session: SessionKey, access_set: &AccessSet) -> Option<Conflict> {
        let open = &self.transactions[&session];
        let holder = self.priorities.list_overwriting_holders(access_set).find(|holder| *holder != session)?;
        let writes = &self.transactions.get(&holder)?.read_write_set.writes;
        let conflict = find_overwritten_read(&open.read_write_set.reads, open.get_recorded_read_count()?, writes)?;
        let log = open.statement_log.as_deref().filter(|_| writes.get_memory_bytes() <= MAX_INLINE_REPAIR_BYTES)?;
        matches!(self.replay_log(shard, log, &open.view, writes.clone()), Ok(None)).then_some(conflict)
    }

    /// Runs the statements of `log` after `writes`. Returns `None` if a reply differs.
    fn replay_log(
        &self,
        shard: &mut Shard<'_>,
        log: &[ExecutedStatement],
        view: &View,
        writes: WriteSet,
    ) -> Result<Option<Replay>, Interruption> {
        let mut replay = Replay::default();
        replay.read_write_set.writes = writes;
        let (meter, now) = (shard.create_meter(), shard.context.get_shard_time());
        let mut result = Ok(None);
        for statement in log.chunks(1) {
            replay.first_read_indexes.push(replay.read_write_set.reads.iter().len());
            result = Access::new(&self.executor.settings, view, &mut replay.read_write_set, &meter).replay_statements(
                statement,
                (
                    now.unix_time_ms,
                    now.disputed_time_ms,
                    shard.state.feed.records_database(&self.executor.settings.name),
                ),
                &mut shard.resources.query_cache.borrow_mut(),
            );
            if !matches!(result, Ok(None)) {
                break;
            }
        }
        shard.record_work(&meter);
        Ok(result?.is_none().then_some(replay))
    }

    fn roll_back_statement(
        &mut self,
        session: SessionKey,
        program: &Program,
        output: &StatementOutput,
        progress: &mut Progress,
    ) {
        let open: &mut Transaction = self.transactions.get_mut(&session).expect("the transaction is open");
        open.roll_back_statement(output.cursor.as_ref().map(|_| program.cursor_id));
        progress.has_rolled_back = true;
    }

    fn abort_at_statement(&mut self, shard: &mut Shard<'_>, session: SessionKey, conflict: Conflict) -> HandlerResult {
        let open = self.transactions.remove(&session).expect("the transaction is open");
        // Another delivery of the statement may be waiting.
        self.should_resume = true;
        let view = self.get_newest_view(shard);
        let response = self.report_conflict(shard, session, &view, conflict, &open.read_write_set);
        HandlerResult::Respond(response, Validity::Permanent)
    }
}

/// The result of running all recorded statements of a transaction again.
#[derive(Default)]
pub(super) struct Replay {
    pub read_write_set: ReadWriteSet,
    /// The `ExecutedStatement::first_read_index` of each statement.
    pub first_read_indexes: Vec<usize>,
}
