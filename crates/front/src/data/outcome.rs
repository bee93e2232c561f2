//! Ends an operation: records its outcome in the session and cursor tables, and then responds to the client.

use super::cursors::Cursor;
use super::empty_database::execute_on_empty_database;
use super::operation::{Operation, Stage};
use super::recovery_token::RecoveryToken;
use crate::commands::parser::SessionNumber;
use crate::connection::wire::get_elements;
use crate::failure::{Failure, RequestKind};
use crate::fair_pool::Account;
use crate::session::coordinator::Decision;
use crate::session::table::{Phase, StoreTransaction, build_committed_failure};
use crate::slow_log::SlowRequest;
use crate::worker::FrontWorker;
use bson::raw::{RawDocument, RawDocumentBuf};
use bson::rawdoc;
use bytes::Bytes;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::{CursorPosition, DataOperation, DataResponse, Statement, TransactionState};
use hearthdb_protocol::worker::Context;
use hearthdb_query::{StatementContext, StatementOutput, format_command_shape};
use std::sync::Arc;
use std::time::Duration;

impl Operation {
    /// Returns the transaction that this statement has left open on the store.
    fn find_store_transaction(&self, route: &Route, state: TransactionState) -> Option<StoreTransaction> {
        let TransactionState::Open { handle, has_writes } = state else { return None };
        let (id, statement_count) = match self.action {
            DataOperation::Begin { id, .. } => (id, 1),
            DataOperation::Continue { id, statement_index, .. } => (id, statement_index + 1),
            _ => return None,
        };
        Some(StoreTransaction { id, route: route.clone(), handle, statement_count, has_writes })
    }
}

impl FrontWorker {
    /// Handles a response that needs no further delivery.
    pub(crate) fn finish_operation(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Route,
        response: DataResponse,
    ) {
        if self.should_await_proof() {
            return self.await_operation_proof(operation.with_stage(Stage::Finish(route, response)));
        }
        if matches!(response, DataResponse::Executed { .. }) {
            let (coordinator, mut environment) = self.borrow_coordinator(context);
            let decision = coordinator.check_reply(&mut environment, &mut operation, Some(route.home.shard));
            if !matches!(decision, Decision::Proceed(())) {
                return self.hold_operation(context, operation.with_stage(Stage::Finish(route, response)), decision);
            }
        }
        let kind = operation.request.kind;
        let result = match response {
            DataResponse::Executed { reply, cursor, transaction, .. } => {
                self.finish_statement(context, &mut operation, &route, &reply, cursor, transaction)
            }
            DataResponse::Committed if operation.is_abort => Err(build_committed_failure()),
            DataResponse::Committed => {
                self.metrics.commits.increment(1);
                self.record_commit_outcome(&operation, Phase::Committed);
                self.acknowledge_operation(context, &operation, &route)
            }
            DataResponse::Aborted { .. } if operation.is_abort => {
                self.acknowledge_operation(context, &operation, &route)
            }
            DataResponse::Aborted { .. } if operation.may_lack_outcome_record => Err(build_unrecorded_commit_failure()),
            DataResponse::Aborted { code, message } if kind.is_in_transaction() => {
                self.record_commit_outcome(&operation, Phase::Aborted);
                Err(Failure::for_aborted_transaction(ErrorCode::from_number(code), message))
            }
            DataResponse::Aborted { code, message } | DataResponse::Rejected { code, message } => {
                self.record_commit_outcome(&operation, Phase::Aborted);
                Err(Failure::new(ErrorCode::from_number(code), message))
            }
            _ => Err(Failure::for_lost_reply(
                kind,
                "its record has expired, a later txnNumber has replaced it, or its database was dropped or replaced",
            )),
        };
        match result {
            Ok(()) => self.return_internal_session(&operation),
            Err(failure) => {
                // A store's error message may name documents.
                let failure = self.recheck_credential(&operation.request).err().unwrap_or(failure);
                self.fail_operation(context, &operation, failure);
            }
        }
    }

    /// Frees the snapshot of a statement whose `response` the client does not get.
    pub(crate) fn release_transaction(&mut self, operation: &Operation, route: &Route, response: &DataResponse) {
        if let DataResponse::Executed { transaction, .. } = response {
            self.sessions.releases.extend(operation.find_store_transaction(route, *transaction));
        }
    }

    /// A failed `getMore` closes its cursor, because the batch may be lost and must not be skipped.
    pub(crate) fn fail_operation(&mut self, context: &mut dyn Context, operation: &Operation, failure: Failure) {
        if let Some(cursor_id) = operation.continued_cursor_id {
            self.kill_cursor(context, operation.user.id, cursor_id, &operation.database_name);
        }
        self.return_internal_session(operation);
        log_if_slow(self, operation, || Some(failure.error.code));
        let is_unwritten =
            operation.request.kind == RequestKind::RetryableWrite && !operation.delivery.may_have_applied;
        self.send_failure(
            context,
            &operation.request,
            if is_unwritten { failure.mark_as_unwritten() } else { failure },
        );
    }

    pub(crate) fn respond_as_empty_database(&mut self, context: &mut dyn Context, operation: Box<Operation>) {
        let command =
            operation.action.get_statement().expect("only a statement reads a missing database").command.clone();
        let database_name = operation.database_name.clone();
        let statement_context = StatementContext {
            now_ms: context.get_unix_time_ms(),
            random_seed: context.generate_random(),
            in_transaction: operation.request.transaction.is_some(),
            is_retryable_write: matches!(operation.action, DataOperation::Write { has_driver_id: true, .. }),
            ..StatementContext::default()
        };
        let execute = move || {
            execute_on_empty_database(StatementContext { database_name: &database_name, ..statement_context }, &command)
        };
        self.await_request_job(context, operation.request, execute, move |worker, context, result| match result {
            Ok(output) => worker.finish_on_empty_database(context, operation, Box::new(output)),
            Err(error) => worker.fail_operation(context, &operation, error.into()),
        });
    }

    pub(super) fn finish_on_empty_database(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        output: Box<StatementOutput>,
    ) {
        let (coordinator, mut environment) = self.borrow_coordinator(context);
        let decision = coordinator.check_reply(&mut environment, &mut operation, None);
        if !matches!(decision, Decision::Proceed(())) {
            return self.hold_operation(context, operation.with_stage(Stage::FinishEmpty(output)), decision);
        }
        match self.record_empty_statement(&operation, &output) {
            Ok(()) => {
                self.return_internal_session(&operation);
                self.send_reply(context, &operation.request, &output.reply, |_| {});
            }
            Err(failure) => self.fail_operation(context, &operation, failure),
        }
    }

    fn record_empty_statement(&mut self, operation: &Operation, output: &StatementOutput) -> Result<(), Failure> {
        self.recheck_credential(&operation.request)?;
        match operation.request.transaction {
            Some((user, number)) if output.failed => self.sessions.abort_transaction(user, number),
            Some((user, number)) => self.sessions.finish_statement(user, number, None)?,
            None => {}
        }
        Ok(())
    }

    fn finish_statement(
        &mut self,
        context: &mut dyn Context,
        operation: &mut Operation,
        route: &Route,
        reply: &Bytes,
        cursor_position: Option<CursorPosition>,
        state: TransactionState,
    ) -> Result<(), Failure> {
        let mut handle = None;
        if let Some((user, number)) = operation.request.transaction {
            match operation.find_store_transaction(route, state) {
                Some(store) => {
                    handle = Some((store.handle, store.id.session, store.has_writes));
                    self.sessions.finish_statement(user, number, Some(store))?;
                }
                None => self.sessions.abort_transaction(user, number),
            }
        }
        self.recheck_credential(&operation.request)?;
        self.record_cursor(context, operation, route, cursor_position)?;
        let region_field = self.build_home_region_field(route);
        let owner = operation
            .reply_charge
            .take()
            .filter(|charge| charge.get_amount() == reply.len())
            .map(|charge| (reply.clone(), charge));
        let token = handle.map(|(handle, session, has_writes)| RecoveryToken {
            database_name: &operation.database_name,
            database: route.database,
            handle,
            session: Some(session),
            read_only_region: (!has_writes).then_some(self.shared.settings.region),
        });
        log_if_slow(self, operation, || find_error_code(reply));
        self.send_charged_reply(context, &operation.request, reply, owner, |output| {
            token.iter().for_each(|token| token.append_element(output));
            region_field.iter().for_each(|field| output.extend_from_slice(get_elements(field.as_bytes())));
        });
        Ok(())
    }

    fn record_cursor(
        &mut self,
        context: &mut dyn Context,
        operation: &Operation,
        route: &Route,
        position: Option<CursorPosition>,
    ) -> Result<(), Failure> {
        let user = operation.user.id;
        let (Some(position), Some(&Statement { cursor_id, .. })) = (position, operation.action.get_statement()) else {
            if let Some(cursor_id) = operation.continued_cursor_id {
                self.shared.cursors.remove_cursor(user, cursor_id, &operation.database_name);
                if matches!(operation.action, DataOperation::GetMore { .. }) {
                    self.send_one_way(context, route, DataOperation::KillCursor { cursor_id });
                }
            }
            return Ok(());
        };
        let is_new = operation.continued_cursor_id.is_none();
        let account = Account::Database(user, route.database);
        let charge = is_new.then(|| self.shared.cursor_pool.try_reserve(self.now, account, 1)).flatten();
        // If `maxTimeMS` has expired the client never sees this batch, so the cursor must not continue after it.
        if (is_new && charge.is_none()) || !self.is_client_waiting(&operation.request) {
            self.send_one_way(context, route, DataOperation::KillCursor { cursor_id });
            let message =
                format!("the database has reached its share of max_cursors of {}", self.shared.cursor_pool.get_limit());
            return Err(Failure::new(ErrorCode::ExceededMemoryLimit, message));
        }
        if let Some(charge) = charge {
            let cursor = Cursor {
                revocation_count: operation.user.revocation_count,
                session: operation.session,
                transaction: operation.request.transaction.map(|(_, number)| number),
                database_name: operation.database_name.clone(),
                route: route.clone(),
                position,
                last_use_time: self.now,
                is_in_use: false,
                stream: None,
                _charge: Arc::new(charge),
            };
            self.shared.cursors.insert_cursor(user, cursor_id, cursor);
        } else {
            self.shared.cursors.finish_batch(user, cursor_id, position, route, self.now);
        }
        Ok(())
    }

    fn record_commit_outcome(&mut self, operation: &Operation, phase: Phase) {
        if let (DataOperation::Commit { id, .. }, Some(session)) = (&operation.action, operation.session) {
            self.sessions.record_outcome(operation.user.id, SessionNumber { session, number: id.number }, phase);
        }
    }

    fn acknowledge_operation(
        &mut self,
        context: &mut dyn Context,
        operation: &Operation,
        route: &Route,
    ) -> Result<(), Failure> {
        self.recheck_credential(&operation.request)?;
        log_if_slow(self, operation, || None);
        match self.build_home_region_field(route) {
            Some(field) => self.send_success(context, &operation.request, field),
            None => self.send_empty_success(context, &operation.request),
        }
        Ok(())
    }

    pub(super) fn build_home_region_field(&self, route: &Route) -> Option<RawDocumentBuf> {
        let region = route.home.shard.region;
        (region != self.shared.settings.region).then(|| rawdoc! { "homeRegion": self.get_region_name(region) })
    }

    fn return_internal_session(&mut self, operation: &Operation) {
        if let DataOperation::Write { id, has_driver_id: false, .. } = operation.action {
            self.internal_sessions.push(id);
        }
    }
}

/// A rerun is safe whether or not the transaction has committed.
fn build_unrecorded_commit_failure() -> Failure {
    let message = "the transaction has written nothing and never will, but whether another front has acknowledged its \
                   commit is unknown";
    Failure::for_aborted_transaction(ErrorCode::from_number(50940), message)
}

fn log_if_slow(worker: &FrontWorker, operation: &Operation, get_error_code: impl FnOnce() -> Option<ErrorCode>) {
    let threshold = Duration::from_millis(worker.shared.settings.options.slow_request_threshold_ms);
    let (now, arrival_time) = (worker.now, operation.request.arrival_time);
    if now - arrival_time < threshold || threshold.is_zero() {
        return;
    }
    worker.metrics.slow_requests.increment(1);
    let Some(suppressed_count) = worker.shared.slow_log_limiter.admit_line(now, &operation.database_name) else {
        return;
    };
    let shape = match operation.action.get_statement() {
        Some(statement) => format_command_shape(&statement.command),
        None if operation.is_abort => "{abortTransaction: ?}".into(),
        None => "{commitTransaction: ?}".into(),
    };
    let connection = worker.connections.get(&operation.request.connection);
    let request = SlowRequest {
        database_name: &operation.database_name,
        user_name: &operation.user.name,
        application_name: connection.and_then(|connection| connection.application_name.as_deref()),
        shape: &shape,
        comment: operation.comment.as_deref(),
        outcome: &get_error_code().map_or("ok".into(), |code| code.get_name()),
        duration: now - arrival_time,
        front_duration: operation.delivery.first_send_time.unwrap_or(now) - arrival_time,
        trace: operation.trace.as_deref(),
    };
    request.write_line(suppressed_count);
}

/// Returns the code of a reply's error, or of its first write error.
fn find_error_code(reply: &[u8]) -> Option<ErrorCode> {
    let reply = RawDocument::from_bytes(reply).ok()?;
    let error = reply.get_array("writeErrors").and_then(|errors| errors.get_document(0)).unwrap_or(reply);
    error.get_i32("code").ok().map(ErrorCode::from_number)
}
