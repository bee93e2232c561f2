//! The state of a database while this shard serves it, and the dispatch of its data operations.

mod capacity;
mod change_history;
mod commit;
mod drain;
mod early_conflicts;
mod expiry;
mod inherited_sessions;
mod maintenance;
mod outcomes;
mod prefetch;
mod read;
mod repair;
mod schema;
mod staged_name;
mod statement;
mod stored_replies;
mod summary;
mod transaction;
mod ttl;
mod write;
mod write_priority;

pub(crate) use change_history::{build_drop_response, write_history_end};
pub(crate) use expiry::build_version_limit_response;
pub(crate) use inherited_sessions::{read_dropped_sessions, write_dropped_sessions};
pub(crate) use schema::{SchemaCache, SchemaReporter};
pub(crate) use summary::CopySummary;
pub(crate) use transaction::Transaction;

use crate::execution::DatabaseSettings;
use crate::memory::UnsentReplies;
use crate::priority::Priorities;
use crate::shard::{AppliedAction, Shard, Validity};
use crate::state::captured_changes::CapturedChanges;
use crate::state::outcome::DatabasePosition;
use crate::state::record::ActivatedCopy;
use crate::state::versions::Versions;
use crate::state::view::View;
use crate::task::{Blocked, Progress, Task};
use crate::wait_check::WaitCause;
use hearthdb_base::Instant;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataOperation, DataResponse, DatabaseContention, SchemaHint, SessionKey};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, ProposalId};
use hearthdb_storage::Snapshot;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) struct ServingCopy {
    identity: ActivatedCopy,
    versions: Versions,
    executor: statement::Executor,
    /// A session has at most one open transaction.
    transactions: FxHashMap<SessionKey, Box<transaction::Transaction>>,
    /// The cursors opened outside transactions.
    cursors: FxHashMap<i64, read::OpenCursor>,
    pub priorities: Priorities,
    schema: schema::SchemaAdoption,
    expiry: ttl::DocumentExpiry,
    has_maintenance_task: bool,
    /// The `reply_cutoff` of the next maintenance step.
    requested_reply_cutoff: Option<DatabasePosition>,
    /// The latest step of an index build or of maintenance. The next one waits until it is applied.
    unapplied_step: Option<ProposalId>,
    /// The writes that a running move has not sent yet.
    captured_changes: Option<CapturedChanges>,
    /// While present, new transactions wait for a move.
    drain_deadline: Option<Instant>,
    /// Whether the writes outside transactions wait for that drain too.
    does_drain_hold_writes: bool,
    /// Whether the latest move attempt stays within the region.
    pub is_rebalancing: bool,
    is_frozen: bool,
    /// A `Drop` is listing the sessions, so no commit may follow.
    is_dropping: bool,
    name_state: staged_name::NameState,
    write_priority: write_priority::WritePriority,
    pub unsent_replies: UnsentReplies,
    size: capacity::DatabaseSize,
    outcomes: outcomes::OutcomeState,
    outcome_pass: Option<Box<outcomes::RequestedPass>>,
    stored_replies: stored_replies::StoredReplies,
    change_history: change_history::ChangeHistory,
    should_resume: bool,
    /// A statement waits for a pending commit.
    is_apply_awaited: bool,
    conflict_count: u64,
    repair_count: u64,
}

/// A handler's response, and when it is sent.
enum HandlerResult {
    NoResponse,
    Respond(DataResponse, Validity),
    /// The response reflects commits that may still be replicating.
    RespondWhenApplied(DataResponse, Validity),
}

/// Returns `Some` for the operations that start new work, as opposed to continuing a transaction or a cursor.
pub(crate) fn get_schema_hint(operation: &DataOperation) -> Option<&SchemaHint> {
    match operation {
        DataOperation::Read { schema, .. }
        | DataOperation::Write { schema, .. }
        | DataOperation::Begin { schema, .. } => Some(schema),
        _ => None,
    }
}

pub(crate) fn build_no_such_transaction(cause: &str) -> DataResponse {
    let message = format!("the transaction was aborted: {cause}");
    DataResponse::Aborted { code: ErrorCode::NoSuchTransaction.get_number(), message }
}

/// A statement or a waiting move fails once it has lost this many snapshots. All but the first have priority.
pub(crate) const MAX_REVOCATION_COUNT: u8 = 3;
pub(crate) const REVOCATION_REASON: &str =
    "its snapshot was revoked, because snapshots retained over a quarter of storage.memory_budget_bytes";

fn build_rejection(error: CommandError) -> DataResponse {
    DataResponse::Rejected { code: error.code.get_number(), message: error.message }
}

fn reject_old_number(number: u64, latest_number: u64) -> HandlerResult {
    let message = format!("txnNumber {number} is not above {latest_number}, which the session has already used");
    HandlerResult::RespondWhenApplied(
        build_rejection(CommandError::new(ErrorCode::TransactionTooOld, message)),
        Validity::Permanent,
    )
}

impl ServingCopy {
    pub fn new(shard: &Shard<'_>, identity: ActivatedCopy, name: Arc<str>, is_staged: bool) -> Self {
        let settings = DatabaseSettings { name, is_staged, limits: shard.resources.limits.clone() };
        Self {
            identity,
            versions: Versions::new(&shard.resources.version_bytes),
            executor: statement::Executor::new(settings),
            transactions: FxHashMap::default(),
            cursors: FxHashMap::default(),
            priorities: Priorities::default(),
            schema: schema::SchemaAdoption::default(),
            expiry: Default::default(),
            has_maintenance_task: false,
            requested_reply_cutoff: None,
            unapplied_step: None,
            captured_changes: None,
            drain_deadline: None,
            does_drain_hold_writes: false,
            is_rebalancing: false,
            is_frozen: false,
            is_dropping: false,
            name_state: staged_name::NameState::Unknown,
            write_priority: Default::default(),
            unsent_replies: UnsentReplies::default(),
            size: Default::default(),
            outcomes: Default::default(),
            outcome_pass: None,
            stored_replies: Default::default(),
            change_history: change_history::ChangeHistory::new(shard.state.commit_clock.get_latest_time()),
            should_resume: false,
            is_apply_awaited: false,
            conflict_count: 0,
            repair_count: 0,
        }
    }

    pub fn get_name(&self) -> &str {
        &self.executor.settings.name
    }

    pub fn get_identity(&self) -> ActivatedCopy {
        self.identity
    }

    pub fn get_epoch(&self) -> u64 {
        self.identity.epoch
    }

    pub fn is_idle(&self) -> bool {
        !self.has_snapshots()
            && !self.versions.has_pending_commits()
            && self.priorities.is_empty()
            && self.schema.lookup.get_call().is_none()
            && self.unsent_replies.get_unsent_bytes() == 0
    }

    /// Returns `None` for a resent `Begin`, and for a retry, which its retry queue paces and keeps a turn for. Open
    /// transactions do not count, because those of slow clients are no load.
    pub fn count_work_before_admission(&self, operation: &DataOperation) -> Option<usize> {
        let is_exempt = matches!(operation, DataOperation::Begin { id, .. }
            if self.priorities.retries.has_retry(id.session) || self.find_transaction_of(operation).is_some());
        (!is_exempt).then(|| self.versions.get_pending_commit_count())
    }

    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if self.versions.is_pruning() { Some(now + Duration::from_micros(1)) } else { self.priorities.get_deadline() }
    }

    pub fn get_contention(&self) -> Option<DatabaseContention> {
        (self.conflict_count + self.repair_count > 0).then(|| DatabaseContention {
            name: self.get_name().to_owned(),
            conflict_count: self.conflict_count,
            repair_count: self.repair_count,
            queued_transaction_count: self.priorities.retries.count_queued_retries() as u64,
        })
    }

    pub fn handle_operation(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        operation: &DataOperation,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        let front = caller.address.node;
        if self.unsent_replies.is_backlogged(front) && operation.get_statement().is_some() && !progress.has_executed {
            return Err(Blocked::UnsentReplies);
        }
        let previous_commit_time = self.change_history.get_commit_time();
        let (mut response, validity, must_wait) = match self.run_operation(shard, caller, operation, progress)? {
            HandlerResult::NoResponse => return Ok(()),
            HandlerResult::Respond(response, validity) => (response, validity, false),
            HandlerResult::RespondWhenApplied(response, validity) => {
                (response, validity, self.versions.has_pending_commits())
            }
        };
        if let DataResponse::Executed { reply, .. } | DataResponse::Replayed { reply, .. } = &mut response {
            self.unsent_replies.charge_reply(&shard.resources.store_memory.replies, front, reply);
        }
        let (response, mut timer) = (Response::Data(response), std::mem::take(&mut progress.timer));
        if self.change_history.get_commit_time() != previous_commit_time {
            timer.operation_time = self.change_history.get_commit_time();
        }
        if must_wait && shard.state.applied_proposal < shard.state.last_proposal {
            timer.finish_execution(shard.now);
            let action = AppliedAction::Respond(caller, response, validity, Some(timer));
            shard.state.applied_actions.push_back((shard.state.last_proposal, action));
        } else {
            shard.send_response(caller, timer.attach_trace(response, shard.now), validity);
        }
        Ok(())
    }

    fn run_operation(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        operation: &DataOperation,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        if let Some(rejection) = self.check_staged_name(shard, operation)? {
            return Ok(HandlerResult::Respond(rejection, Validity::Permanent));
        }
        // A transfer waits for an open transaction, so its first statement must not wait for the transfer.
        let has_opened_transaction =
            !progress.disk_poll_time.is_zero() && self.find_transaction_of(operation).is_some();
        let has_started = progress.finished.is_some() || progress.has_rolled_back || has_opened_transaction;
        if let Some(hint) = get_schema_hint(operation).filter(|_| !has_started) {
            self.wait_for_transfer(shard, operation)?;
            if shard.resources.is_memory_exhausted(|| self.compute_memory_bytes(), 0, shard.now) {
                return Ok(HandlerResult::Respond(DataResponse::Overloaded, Validity::Permanent));
            }
            let is_schema_required = self.is_schema_required(shard, hint, operation, progress);
            if shard.attribute_wait(WaitCause::Schema, is_schema_required)? {
                return Ok(HandlerResult::Respond(DataResponse::SchemaRequired, Validity::Permanent));
            }
            if let Some(response) = self.wait_for_expiry(shard, operation, hint, progress)? {
                return Ok(HandlerResult::Respond(response, Validity::Permanent));
            }
        }
        match *operation {
            DataOperation::Read { ref statement, .. } => self.run_read(shard, statement, progress),
            DataOperation::GetMore { ref statement, position } => {
                self.run_get_more(shard, statement, position, progress)
            }
            DataOperation::Write { term, .. } if term != shard.context.get_term() => {
                Ok(HandlerResult::Respond(DataResponse::StaleTerm, Validity::CurrentTerm))
            }
            DataOperation::Write { id, has_driver_id, ref statement, .. } => {
                self.run_write(shard, id, has_driver_id, statement, progress)
            }
            DataOperation::Begin { id, ref statement, .. } => self.begin_transaction(shard, id, statement, progress),
            DataOperation::Continue { id, handle, statement_index, ref statement } => {
                self.run_statement(shard, id, handle, statement_index, statement, progress)
            }
            DataOperation::Commit { id, handle, statement_count } => {
                self.commit_transaction(shard, id, handle, statement_count, progress)
            }
            DataOperation::Recover { id, handle } => self.recover_outcome(shard, id, handle),
            DataOperation::Release { id, handle } => {
                self.close_transaction(id, handle);
                Ok(HandlerResult::NoResponse)
            }
            DataOperation::ReadChanges { ref statement, ref request, wait_ms } => {
                self.read_changes(shard, caller, (statement, request), wait_ms, progress)
            }
            DataOperation::KillCursor { cursor_id } => {
                self.cursors.remove(&cursor_id);
                Ok(HandlerResult::NoResponse)
            }
            DataOperation::Cancel { .. } | DataOperation::ExtendAuthorization { .. } => Ok(HandlerResult::NoResponse),
        }
    }

    pub fn handle_applied(&mut self, shard: &mut Shard<'_>) {
        let was_backlogged = self.versions.is_backlogged();
        self.versions.handle_applied(shard.state.applied_proposal);
        self.should_resume |= was_backlogged || self.is_dropping || self.write_priority.get_appended_part_count() > 0;
        self.should_resume |= std::mem::take(&mut self.is_apply_awaited);
        self.should_resume |= self.schema.handle_applied(shard.state.applied_proposal);
        self.should_resume |= self.expiry.handle_applied(shard.state.applied_proposal);
        if self.unapplied_step.take_if(|step| *step <= shard.state.applied_proposal).is_some() {
            self.expiry.handle_step_applied();
            self.should_resume = true;
        }
        self.enforce_version_limit(shard);
    }

    /// Returns whether something that a task may wait for has ended since the last call.
    pub fn take_resume_signal(&mut self, now: Instant) -> bool {
        let has_priority_changed = self.priorities.take_resume_signal(self.write_priority.get_holder(), now);
        std::mem::take(&mut self.should_resume) || (has_priority_changed && !is_planted(PlantedBug::NoWakeUp))
    }

    /// Returns a task of the copy's own that can start: a schema adoption, maintenance, or the expiry of outcomes.
    pub fn take_ready_task(&mut self) -> Option<Task> {
        self.schema.take_task().or_else(|| self.take_maintenance_task()).or_else(|| self.take_outcome_task())
    }

    /// Returns the applied state, and collects every write that it lacks until `stop_change_capture`.
    pub fn start_change_capture(&mut self, shard: &mut Shard<'_>) -> Arc<dyn Snapshot> {
        let view = self.get_newest_view(shard);
        let changes = self.captured_changes.insert(CapturedChanges::default());
        view.pending_writes.into_iter().chain(view.large_writes).for_each(|writes| changes.add_shared_writes(writes));
        view.snapshot
    }

    pub fn get_captured_changes(&mut self) -> &mut CapturedChanges {
        self.captured_changes.as_mut().expect("a move attempt captures changes while it runs")
    }

    pub fn freeze_writes(&mut self) {
        self.is_frozen = !is_planted(PlantedBug::NoMoveFence);
    }

    pub fn stop_change_capture(&mut self) {
        (self.captured_changes, self.is_frozen, self.should_resume) = (None, false, true);
        self.drain_deadline = None;
    }

    fn get_applied_view(&self, shard: &mut Shard<'_>) -> View {
        let version = self.executor.get_definitions_version();
        View {
            snapshot: shard.context.get_snapshot(self.identity.keyspace),
            pending_writes: None,
            large_writes: None,
            definitions_version: (version <= shard.state.applied_proposal).then_some(version),
        }
    }

    fn get_newest_view(&mut self, shard: &mut Shard<'_>) -> View {
        let large_writes = self.versions.get_pending_large_writes().cloned();
        let definitions_version = Some(self.executor.get_definitions_version());
        View {
            pending_writes: self.versions.get_pending_writes(),
            large_writes,
            definitions_version,
            ..self.get_applied_view(shard)
        }
    }
}
