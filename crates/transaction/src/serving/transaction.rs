//! Open transactions and their statements.
//!
//! A transaction exists only in this leader's memory, and its handle names this term. Once it is removed, nothing
//! can commit it: a delayed duplicate of its first statement opens a transaction with another handle.

use super::early_conflicts::{Replay, StatementDecision};
use super::read::build_cursor_not_found_error;
use super::statement::{build_program, take_finished_statement};
use super::{HandlerResult, REVOCATION_REASON, ServingCopy, build_no_such_transaction, reject_old_number};
use crate::execution::{ExecutedStatement, Program, ProgramKind, ReadWriteSet, build_error_output};
use crate::priority::AccessSet;
use crate::resources::Charge;
use crate::shard::{Shard, Validity};
use crate::state::outcome::SessionOutcome;
use crate::state::versions::Pin;
use crate::state::view::View;
use crate::task::{Blocked, Progress, Reservation, TaskId};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_document::{Document, copy_or_share};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::data::{
    CursorPosition, DataOperation, DataResponse, Statement, TransactionHandle, TransactionId, TransactionState,
};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::PrefetchStep;
use hearthdb_query::{Cursor, StatementOutput, get_command_properties};
use rustc_hash::FxHashMap;
use std::rc::Rc;
use std::time::Duration;

/// A transaction whose commands and replies exceed this is not kept for repair. Its undo logs have the same limit.
const MAX_STATEMENT_LOG_BYTES: usize = 256 << 10;
/// A repair may need as long as the jobs of the statements have taken, and fails after twice this.
const MAX_REPLAYABLE_JOB_DURATION: Duration = Duration::from_millis(10);

pub(crate) struct Transaction {
    number: u64,
    /// The `cursor_id` of the first statement, which tells a resent `Begin` from that of another statement.
    first_statement_id: i64,
    /// Another first statement has arrived, so the transaction cannot commit. It stays open until its front ends it,
    /// because a resent `Begin` would otherwise open it again.
    pub is_split: bool,
    pub handle: TransactionHandle,
    pub view: View,
    pub pin: Pin,
    pub read_write_set: ReadWriteSet,
    /// The session's outcome record in `view`, unless it cannot concern this transaction.
    pub outcome: SessionOutcome,
    pub statement_count: u32,
    /// `None` once it has outgrown `MAX_STATEMENT_LOG_BYTES`, or the transaction has used a cursor.
    pub statement_log: Option<Vec<ExecutedStatement>>,
    statement_log_bytes: usize,
    /// The reply of a statement may show which indexes exist.
    pub may_report_indexes: bool,
    undo_log_bytes: usize,
    /// The length of the read set, and `ReadWriteSet::index_entry_bytes`, after the latest recorded statement.
    read_count: usize,
    index_entry_bytes: usize,
    /// A reply has reported a write, or with `needs_early_conflicts` any write command. It stays set while a job has
    /// the read/write set.
    pub has_written: bool,
    needs_early_conflicts: bool,
    /// With `needs_early_conflicts`, set from the reply to its first write on.
    pub access_set: Option<Rc<AccessSet>>,
    /// Unused while `statement_log` has it.
    last_reply: Bytes,
    cursors: FxHashMap<i64, Cursor>,
    cursor_bytes: usize,
    /// The task whose job runs the next statement or prepares the commit, and may have the read/write set.
    pub running_task: Option<TaskId>,
    job_start_time: Instant,
    /// The elapsed time of the statements that have run in jobs.
    job_duration: Duration,
    pub is_committing: bool,
    /// A repair has advanced the snapshot, so `view` is later than `outcome`.
    pub is_repaired: bool,
    pub user: UserId,
    /// That of the first statement.
    pub origin: Bytes,
    pub started_at: Instant,
    /// The start of the latest statement before any write, so that a backup can read for as long as it needs.
    pub timeout_started_at: Instant,
    pub memory: Charge,
    _count: Charge,
}

fn compute_log_bytes(program: &Program, reply: &[u8]) -> usize {
    program.command.len() + reply.len() + size_of::<ExecutedStatement>()
}

impl Transaction {
    /// `is_ending` tells a commit or a release from a statement.
    pub(super) fn prefetch_state(&self, step: PrefetchStep, is_ending: bool) {
        match step {
            PrefetchStep::First | PrefetchStep::Second => prefetch_memory(self),
            PrefetchStep::Third => {
                prefetch_memory(&*self.view.snapshot);
                self.read_write_set.writes.prefetch_entries();
                if is_ending {
                    prefetch_memory(self.statement_log.as_deref().unwrap_or_default());
                } else {
                    self.read_write_set.reads.prefetch_ends();
                }
            }
            PrefetchStep::Fourth => self.read_write_set.writes.prefetch_rows(is_ending),
        }
    }

    /// Returns how many of the reads belong to recorded statements, unless they have lost their order.
    pub(super) fn get_recorded_read_count(&self) -> Option<usize> {
        (!self.read_write_set.reads.is_merged()).then_some(self.read_count)
    }

    /// Returns whether a repair will hide the commutative updates of other transactions, if this statement is recorded.
    pub(super) fn is_repairable_after(&self, program: &Program, output: &StatementOutput) -> bool {
        // A repair takes a new time, which the reply of an `update` does not show.
        let may_show_time = |program: &Program, reads_clock: bool| {
            reads_clock && Document::new(&program.command).get_first_name() != b"update"
        };
        self.keeps_log_after(program, output)
            && self.job_duration <= MAX_REPLAYABLE_JOB_DURATION
            && !may_show_time(program, output.reads_clock)
            && !self.statement_log.iter().flatten().any(|logged| may_show_time(&logged.program, logged.reads_clock))
    }

    /// Returns whether the transaction keeps its statement log if it records this statement.
    fn keeps_log_after(&self, program: &Program, output: &StatementOutput) -> bool {
        self.statement_log.is_some()
            && output.cursor.is_none()
            && !matches!(program.kind, ProgramKind::GetMore(_))
            && self.statement_log_bytes + compute_log_bytes(program, &output.reply) <= MAX_STATEMENT_LOG_BYTES
    }

    /// Reverts a statement that has run but is not recorded. Merged reads stay, which can only add conflicts.
    pub(super) fn roll_back_statement(&mut self, opened_cursor_id: Option<i64>) {
        if let Some(read_count) = self.get_recorded_read_count() {
            self.read_write_set.reads.truncate_reads(read_count);
        }
        self.read_write_set.roll_back_statement();
        self.read_write_set.index_entry_bytes = self.index_entry_bytes;
        opened_cursor_id.into_iter().for_each(|cursor_id| self.read_write_set.writes.close_cursor(cursor_id));
    }

    /// `replay` is the execution of the recorded statements on `view`, or `None` if their reads are unchanged there.
    pub(super) fn replace_snapshot(&mut self, view: View, pin: Pin, replay: Option<Replay>) {
        (self.view, self.pin, self.is_repaired) = (view, pin, true);
        self.read_write_set.empty_ranges = Default::default();
        let Some(Replay { read_write_set, first_read_indexes }) = replay else { return };
        for (statement, first_read_index) in self.statement_log.iter_mut().flatten().zip(first_read_indexes) {
            (statement.first_read_index, statement.undo_log) = (first_read_index, None);
        }
        (self.read_count, self.index_entry_bytes) =
            (read_write_set.reads.iter().len(), read_write_set.index_entry_bytes);
        (self.read_write_set, self.undo_log_bytes) = (read_write_set, 0);
    }

    pub(super) fn take_statement_log(&mut self) -> Option<Vec<ExecutedStatement>> {
        self.last_reply = self.get_last_reply().clone();
        self.statement_log.take()
    }

    /// Returns whether `operation` is the `Begin` that has opened the transaction, and has no reply yet.
    fn awaits_first_statement(&self, operation: &DataOperation) -> bool {
        matches!(operation, DataOperation::Begin { statement, .. } if statement.cursor_id == self.first_statement_id)
            && self.statement_count == 0
            && !self.is_split
    }

    fn get_last_reply(&self) -> &Bytes {
        self.statement_log.iter().flatten().next_back().map_or(&self.last_reply, |statement| &statement.reply)
    }

    /// Returns the statement's reply.
    fn record_statement(&mut self, program: Program, output: StatementOutput) -> Bytes {
        if !self.keeps_log_after(&program, &output) {
            self.statement_log = None;
        }
        self.statement_count += 1;
        self.has_written |= self.access_set.is_some() || !self.read_write_set.writes.is_empty();
        self.index_entry_bytes = self.read_write_set.index_entry_bytes;
        self.may_report_indexes |= output.may_report_indexes;
        let reply = Bytes::from(output.reply);
        self.statement_log_bytes += compute_log_bytes(&program, &reply);
        let undo_log = std::mem::take(&mut self.read_write_set.undo_log);
        let undo_log =
            Some(undo_log).filter(|log| self.undo_log_bytes + log.get_memory_bytes() <= MAX_STATEMENT_LOG_BYTES);
        self.undo_log_bytes += undo_log.as_ref().map_or(0, |log| log.get_memory_bytes());
        let uses_cursor = output.cursor.is_some() || matches!(program.kind, ProgramKind::GetMore(_));
        if uses_cursor {
            self.cursor_bytes -= self.cursors.remove(&program.cursor_id).map_or(0, |cursor| cursor.get_memory_bytes());
            self.cursor_bytes += output.cursor.as_ref().map_or(0, Cursor::get_memory_bytes);
            self.cursors.extend(output.cursor.map(|cursor| (program.cursor_id, cursor)));
        }
        let first_read_index = std::mem::replace(&mut self.read_count, self.read_write_set.reads.iter().len());
        match &mut self.statement_log {
            Some(statement_log) => statement_log.push(ExecutedStatement {
                program,
                reply: copy_or_share(&reply),
                reads_clock: output.reads_clock,
                first_read_index,
                undo_log,
            }),
            None => {
                (self.last_reply, self.statement_log_bytes, self.undo_log_bytes) =
                    (copy_or_share(&reply), reply.len(), 0)
            }
        }
        let access_set_bytes = self.read_write_set.reads.get_size_bytes()
            + self.read_write_set.writes.get_memory_bytes()
            + self.access_set.as_ref().map_or(0, |access_set| access_set.get_size_bytes());
        self.memory.set_amount(
            size_of::<Self>() + self.statement_log_bytes + self.undo_log_bytes + self.cursor_bytes + access_set_bytes,
        );
        reply
    }

    /// Responds to the latest statement. A later leader may have dropped or moved the database, so each needs a probe.
    fn build_result(&self, reply: Bytes, cursor_id: i64) -> HandlerResult {
        let response = DataResponse::Executed {
            reply,
            cursor: self.cursors.contains_key(&cursor_id).then_some(CursorPosition(self.statement_count.into())),
            transaction: TransactionState::Open {
                handle: self.handle,
                has_writes: !self.read_write_set.writes.is_empty(),
            },
        };
        HandlerResult::Respond(response, Validity::CurrentTerm)
    }
}

pub(super) fn build_lost_transaction_response(limits: &Limits) -> DataResponse {
    build_no_such_transaction(&format!(
        "a statement failed, its database moved or failed over, or it exceeded max_transaction_duration_ms={}, \
         max_database_version_bytes={}, \
         max_worker_transaction_bytes={}, its share of memory_budget_bytes, \
         storage.max_snapshot_disk_bytes or the disk space that is free for old versions",
        limits.max_transaction_duration_ms, limits.max_database_version_bytes, limits.max_worker_transaction_bytes
    ))
}

fn reject_split_transaction() -> HandlerResult {
    let response = build_no_such_transaction("its statements did not all pass through one front");
    HandlerResult::Respond(response, Validity::Permanent)
}

impl ServingCopy {
    pub(super) fn begin_transaction(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        statement: &Statement,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        if let Some(open) = self.transactions.get_mut(&id.session).filter(|open| open.number == id.number) {
            open.is_split |= open.first_statement_id != statement.cursor_id;
            let handle = open.handle;
            return self.run_statement(shard, id, handle, 0, statement, progress);
        }
        if progress.finished.is_some() || progress.has_rolled_back {
            return Ok(HandlerResult::Respond(
                build_lost_transaction_response(&shard.resources.limits),
                Validity::Permanent,
            ));
        }
        let view = self.get_applied_view(shard);
        let outcome = self.load_transaction_outcome(shard, &view, id, progress)?;
        if let Some(latest_number) = self.claim_number(id, &outcome) {
            return Ok(reject_old_number(id.number, latest_number));
        }
        if self.priorities.retries.try_enqueue(id.session, progress.id, shard.now) {
            return Err(Blocked::RetrySlot);
        }
        progress.timer.operation_time = self.get_read_time(shard, shard.context.get_unix_time_ms());
        let handle = TransactionHandle {
            epoch: self.identity.epoch,
            term: shard.context.get_term(),
            read_version: shard.context.get_applied_index(),
            serial: shard.allocate_serial(),
        };
        let transaction = Box::new(Transaction {
            number: id.number,
            first_statement_id: statement.cursor_id,
            is_split: false,
            handle,
            view,
            pin: self.versions.pin_applied_state(),
            read_write_set: ReadWriteSet::default(),
            outcome,
            statement_count: 0,
            statement_log: shard.resources.limits.enable_repair.then(Vec::new),
            statement_log_bytes: 0,
            may_report_indexes: false,
            undo_log_bytes: 0,
            read_count: 0,
            index_entry_bytes: 0,
            has_written: false,
            needs_early_conflicts: false,
            access_set: None,
            last_reply: Bytes::new(),
            cursors: FxHashMap::default(),
            cursor_bytes: 0,
            running_task: None,
            job_start_time: shard.now,
            job_duration: Duration::ZERO,
            is_committing: false,
            is_repaired: false,
            user: statement.user,
            origin: copy_or_share(&statement.origin),
            started_at: shard.now,
            timeout_started_at: shard.now,
            memory: shard.resources.transaction_bytes.add_charge(0),
            _count: shard.resources.open_transactions.add_charge(1),
        });
        self.transactions.insert(id.session, transaction);
        self.run_statement(shard, id, handle, 0, statement, progress)
    }

    pub(super) fn run_statement(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        handle: TransactionHandle,
        statement_index: u32,
        statement: &Statement,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        let finished = take_finished_statement(progress)?;
        let is_match = |open: &&mut Box<Transaction>| {
            (open.number, open.handle) == (id.number, handle)
                && (finished.is_none() || open.running_task == Some(progress.id))
        };
        let Some(mut open) = self.transactions.get_mut(&id.session).filter(is_match) else {
            // A replaced leader does not know its successor's transactions.
            return Ok(HandlerResult::Respond(
                build_lost_transaction_response(&shard.resources.limits),
                Validity::CurrentTerm,
            ));
        };
        if open.is_split {
            // Another delivery of a statement may be waiting.
            self.should_resume = true;
            return Ok(reject_split_transaction());
        }
        // Some libraries add their name to a client that already has connections.
        open.needs_early_conflicts |= statement.needs_early_conflicts;
        let (program, output) = match finished {
            Some(finished) => {
                (open.read_write_set, open.running_task) = (finished.read_write_set, None);
                open.job_duration += shard.now - open.job_start_time;
                (finished.program, finished.output)
            }
            None if statement_index.checked_add(1) == Some(open.statement_count) && open.running_task.is_none() => {
                return Ok(open.build_result(open.get_last_reply().clone(), statement.cursor_id));
            }
            None if open.running_task == Some(progress.id) => {
                self.close_transaction(id, handle);
                let is_revoked = progress.revocation_count > 0;
                let reason = if is_revoked { REVOCATION_REASON } else { "its store could not read from the disk" };
                let response = build_no_such_transaction(reason);
                return Ok(HandlerResult::Respond(response, Validity::Permanent));
            }
            None if statement_index == open.statement_count && open.running_task.is_some() && !open.is_committing => {
                return Err(Blocked::Wait);
            }
            None if statement_index != open.statement_count || open.is_committing => {
                return Ok(reject_split_transaction());
            }
            None => {
                if open.read_write_set.writes.is_empty() {
                    open.timeout_started_at = shard.now;
                }
                let is_get_more = get_command_properties(&statement.command).continues_cursor;
                if open.needs_early_conflicts {
                    let has_written = open.has_written;
                    self.wait_for_priority(shard, id.session, progress)?;
                    // A `getMore` cannot be rolled back.
                    if is_get_more
                        && has_written
                        && let Some(error) = self.advance_snapshot(shard, id.session)?
                    {
                        return Ok(error);
                    }
                    open = self.transactions.get_mut(&id.session).expect("the transaction was found above");
                }
                let cursor = open.cursors.get(&statement.cursor_id).filter(|_| is_get_more);
                let kind = cursor.map_or(ProgramKind::Command, |cursor| ProgramKind::GetMore(cursor.clone().into()));
                let program = build_program(shard, &self.executor, kind, &statement.command, statement.cursor_id);
                let program = Program { in_transaction: true, ..program };
                let output = if is_get_more && cursor.is_none() {
                    build_error_output(&build_cursor_not_found_error(statement.cursor_id))
                } else {
                    let now = shard.now;
                    let reserve = || {
                        (open.running_task, open.job_start_time) = (Some(progress.id), now);
                        Reservation { pin: open.pin.clone(), has_write_priority: false }
                    };
                    self.executor.run_program(shard, &open.view, &program, &mut open.read_write_set, reserve)?
                };
                (program, output)
            }
        };
        let has_failed = output.failed;
        if open.needs_early_conflicts && !has_failed {
            match self.check_statement(shard, id.session, (&program, &output), progress)? {
                StatementDecision::Reply => {
                    open = self.transactions.get_mut(&id.session).expect("the transaction was found above")
                }
                StatementDecision::Repeat => {
                    return self.run_statement(shard, id, handle, statement_index, statement, progress);
                }
                StatementDecision::Abort(error) => return Ok(error),
            }
        }
        let reply = open.record_statement(program, output);
        let response = if has_failed {
            DataResponse::Executed { reply, cursor: None, transaction: TransactionState::Closed }
        } else if let memory_bytes @ MAX_STATEMENT_LOG_BYTES.. = open.memory.get_amount()
            && shard.resources.is_memory_exhausted(|| memory_bytes, memory_bytes, shard.now)
        {
            build_lost_transaction_response(&shard.resources.limits)
        } else {
            return Ok(open.build_result(reply, statement.cursor_id));
        };
        self.close_transaction(id, handle);
        Ok(HandlerResult::Respond(response, Validity::CurrentTerm))
    }

    pub(super) fn find_transaction(&self, id: TransactionId, handle: TransactionHandle) -> Option<&Transaction> {
        self.transactions
            .get(&id.session)
            .map(Box::as_ref)
            .filter(|open| (open.number, open.handle) == (id.number, handle))
    }

    /// Returns the open transaction to which `operation` belongs.
    pub fn find_transaction_of(&self, operation: &DataOperation) -> Option<(TransactionId, &Transaction)> {
        let open = match *operation {
            DataOperation::Begin { id, .. } => self.transactions.get(&id.session).map(|open| (id, open.as_ref())),
            DataOperation::Continue { id, handle, .. } | DataOperation::Commit { id, handle, .. } => {
                self.find_transaction(id, handle).map(|open| (id, open))
            }
            _ => None,
        };
        open.filter(|(id, open)| id.number == open.number)
    }

    pub fn list_transactions(&self) -> impl Iterator<Item = (TransactionId, &Transaction)> {
        self.transactions.iter().map(|(&session, open)| (TransactionId { session, number: open.number }, open.as_ref()))
    }

    /// Ends a transaction without committing it, if it is open.
    pub fn close_transaction(&mut self, id: TransactionId, handle: TransactionHandle) {
        if let Some(open) = self.find_transaction(id, handle) {
            // Its commit, a statement that needs priority, or a second delivery of a statement may be waiting.
            self.should_resume |=
                open.running_task.is_some() || open.needs_early_conflicts || !open.read_write_set.writes.is_empty();
            self.transactions.remove(&id.session);
            self.priorities.remove_session(id.session);
        }
    }

    /// Undoes what the cancelled `task` has started. Aborts its transaction if a job has its read/write set, if no
    /// front knows its handle, or if `must_abort`, and returns whether it did.
    pub fn cancel_operation(&mut self, operation: &DataOperation, task: TaskId, must_abort: bool) -> bool {
        if let DataOperation::Begin { id, .. } = operation {
            self.priorities.retries.remove_task(id.session, task);
        }
        let open = self.find_transaction_of(operation).filter(|(_, open)| {
            must_abort || open.running_task.map_or(open.awaits_first_statement(operation), |id| id == task)
        });
        let Some((id, handle)) = open.map(|(id, open)| (id, open.handle)) else { return false };
        self.close_transaction(id, handle);
        true
    }

    /// Aborts the session's earlier transaction. If `id.number` is not new, returns the session's latest number.
    pub(super) fn claim_number(&mut self, id: TransactionId, outcome: &SessionOutcome) -> Option<u64> {
        let open = self.transactions.get(&id.session).map(|open| (open.number, open.handle));
        let latest_number = outcome.get_number().max(open.map(|(number, _)| number));
        if latest_number >= Some(id.number) {
            return latest_number;
        }
        if let Some((number, handle)) = open {
            self.close_transaction(TransactionId { number, ..id }, handle);
        }
        None
    }
}
