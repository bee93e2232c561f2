//! Ends an operation: records its outcome in the session and cursor tables, and then answers the client.

use super::FrontWorker;
use super::forwarding::Operation;
use crate::command::SessionNumber;
use crate::cursors::Cursor;
use crate::empty_database::execute_on_empty_database;
use crate::failure::Failure;
use crate::recovery_token::RecoveryToken;
use crate::sessions::{Phase, StoreTransaction, build_committed_failure};
use crate::wire::get_elements;
use bson::raw::RawDocumentBuf;
use bson::rawdoc;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::{CursorPosition, DataOperation, DataResponse, Statement, TransactionState};
use hearthdb_protocol::worker::Context;
use hearthdb_query::StatementContext;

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
    pub(super) fn finish_operation(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        route: Route,
        response: DataResponse,
    ) {
        if self.should_await_proof() {
            return self
                .continuations
                .await_proof(|worker, context| worker.finish_operation(context, operation, route, response));
        }
        let kind = operation.request.kind;
        let result = match response {
            DataResponse::Executed { reply, cursor, transaction, .. } => {
                self.finish_statement(context, &operation, &route, &reply, cursor, transaction)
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
            DataResponse::Aborted { code, message } if kind.is_in_transaction() => {
                self.record_commit_outcome(&operation, Phase::Aborted);
                Err(Failure::for_aborted_transaction(ErrorCode::from_number(code), message))
            }
            DataResponse::Aborted { code, message } | DataResponse::Refused { code, message } => {
                self.record_commit_outcome(&operation, Phase::Aborted);
                Err(Failure::new(ErrorCode::from_number(code), message))
            }
            _ => Err(Failure::for_lost_reply(kind, "its record has expired, or a later txnNumber has replaced it")),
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

    /// A failed `getMore` closes its cursor, because the batch may be lost and must not be skipped.
    pub(super) fn fail_operation(&mut self, context: &mut dyn Context, operation: &Operation, failure: Failure) {
        if let Some(cursor_id) = operation.continued_cursor_id {
            self.kill_cursor(context, operation.user.id, cursor_id, &operation.database_name);
        }
        self.return_internal_session(operation);
        self.send_failure(context, &operation.request, failure);
    }

    pub(super) fn answer_as_empty_database(&mut self, context: &mut dyn Context, operation: &Operation) {
        match self.execute_on_empty_database(context, operation) {
            Ok(reply) => {
                self.return_internal_session(operation);
                self.send_reply(context, &operation.request, &reply, |_| {});
            }
            Err(failure) => self.fail_operation(context, operation, failure),
        }
    }

    fn execute_on_empty_database(
        &mut self,
        context: &mut dyn Context,
        operation: &Operation,
    ) -> Result<Vec<u8>, Failure> {
        self.recheck_credential(&operation.request)?;
        let statement_context = StatementContext {
            database_name: &operation.database_name,
            now_ms: context.get_unix_time_ms(),
            random_seed: context.generate_random(),
            in_transaction: operation.request.transaction.is_some(),
            is_retryable_write: matches!(operation.action, DataOperation::Write { has_driver_id: true, .. }),
            ..StatementContext::default()
        };
        let statement = operation.action.get_statement().expect("only a statement reads a missing database");
        let output = execute_on_empty_database(&mut self.query_cache, statement_context, &statement.command)?;
        match operation.request.transaction {
            Some((user, number)) if output.failed => self.sessions.abort_transaction(user, number),
            Some((user, number)) => self.sessions.finish_statement(user, number, None)?,
            None => {}
        }
        Ok(output.reply)
    }

    fn finish_statement(
        &mut self,
        context: &mut dyn Context,
        operation: &Operation,
        route: &Route,
        reply: &[u8],
        cursor_position: Option<CursorPosition>,
        state: TransactionState,
    ) -> Result<(), Failure> {
        let mut token = None;
        if let Some((user, number)) = operation.request.transaction {
            match operation.find_store_transaction(route, state) {
                Some(store) => {
                    let database_name = &operation.database_name;
                    token = Some(RecoveryToken { database_name, database: route.database, handle: store.handle });
                    self.sessions.finish_statement(user, number, Some(store))?;
                }
                None => self.sessions.abort_transaction(user, number),
            }
        }
        self.recheck_credential(&operation.request)?;
        self.record_cursor(context, operation, route, cursor_position)?;
        let region_field = self.build_home_region_field(route);
        self.send_reply(context, &operation.request, reply, |output| {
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
            }
            return Ok(());
        };
        let is_new = operation.continued_cursor_id.is_none();
        let max_cursors = self.shared.settings.options.max_cursors;
        let is_table_full = is_new && self.shared.cursors.entries.get_entry_count() >= max_cursors;
        // If `maxTimeMS` has expired the client never sees this batch, so the cursor must not continue after it.
        if is_table_full || !self.is_client_waiting(&operation.request) {
            self.send_one_way(context, route, DataOperation::KillCursor { cursor_id });
            let message = format!("the front has reached max_cursors of {max_cursors}");
            return Err(Failure::new(ErrorCode::ExceededMemoryLimit, message));
        }
        if is_new {
            let cursor = Cursor {
                revocation_count: operation.user.revocation_count,
                session: operation.session,
                transaction: operation.request.transaction.map(|(_, number)| number),
                database_name: operation.database_name.clone(),
                route: route.clone(),
                position,
                last_use_time: self.now,
                is_in_use: false,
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
        self.send_success(context, &operation.request, self.build_home_region_field(route).unwrap_or_default());
        Ok(())
    }

    fn build_home_region_field(&self, route: &Route) -> Option<RawDocumentBuf> {
        let region = route.home.shard.region;
        (region != self.shared.settings.region).then(|| rawdoc! { "homeRegion": self.get_region_name(region) })
    }

    fn return_internal_session(&mut self, operation: &Operation) {
        if let DataOperation::Write { id, has_driver_id: false, .. } = operation.action {
            self.internal_sessions.push(id);
        }
    }
}
