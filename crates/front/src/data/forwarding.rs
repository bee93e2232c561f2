//! Delivers an operation to the leader of its database's shard, across moves, elections and overload.
//!
//! # Invariants
//! - Every delivery of an operation has the same id, and a store applies it at most once.
//! - A candidate of `Quarantine` is not sent to another leader.
//! - Routes come only from the directory and from stores' redirects, never from a client.
//! - An operation that continues a transaction or cursor reaches only the database on which that began, and a write only
//!   the database in which an earlier delivery may have taken effect.
//! - The credential is checked before every delivery, and a write or a commit carries a deadline for its leader.
//! - Only a store that has its outcome record acknowledges a retryable write.

use super::operation::{Operation, Stage};
use super::quarantine::{Quarantine, QuarantineDecision};
use crate::connection::reply::ClientRequest;
use crate::connection::reply_memory::{MIN_CHARGED_REPLY_BYTES, await_reply_memory, reserve_reply_memory};
use crate::failure::{Failure, RequestKind};
use crate::session::coordinator::{Decision, build_reused_number_failure};
use crate::worker::continuation::Continuation;
use crate::worker::{CallOwner, FrontWorker, MISSING_PROOF_CAUSE};
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_catalog::{CorrelationId, RefreshReason};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{
    self, CatalogRequest, CatalogResponse, Query, Reply, Role, Route, STAGED_NAME_PREFIX, Schema,
};
use hearthdb_protocol::data::{
    DataOperation, DataRequest, DataResponse, LeaderTime, SchemaConfirmation, SchemaHint, Statement,
};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::worker::Context;
use hearthdb_routing::CallOptions;
use std::time::Duration;

/// A move's target deducts the reported wait from its own. A shorter one would change nothing there but the order of
/// admission.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);

const RETRY_DELAY: Duration = Duration::from_millis(25);

impl Operation {
    /// Returns `None` unless the operation starts new work.
    fn get_schema_hint(&mut self) -> Option<&mut SchemaHint> {
        self.action.get_schema_hint_mut()
    }

    /// Tells `quarantine` how the operation's call has ended. Returns whether that quarantines its statement.
    fn record_observation(
        &self,
        quarantine: &Quarantine,
        now: Instant,
        database: DatabaseId,
        response: Option<&Response>,
        was_withheld: bool,
    ) -> bool {
        let Some(Statement { command, .. }) = self.action.get_statement() else { return false };
        match (response, &self.action) {
            (Some(Response::Data(DataResponse::Executed { .. } | DataResponse::Replayed { .. })), _) => {
                quarantine.record_execution(database, command)
            }
            (Some(Response::Data(DataResponse::Aborted { .. })), DataOperation::Continue { id, handle, .. })
                if self.delivery.lost_leader_count > 0 =>
            {
                return quarantine.record_lost_transaction(now, database, command, id.session, *handle);
            }
            _ if was_withheld => quarantine.quarantine_statement(now, database, command),
            _ => {}
        }
        was_withheld
    }
}

/// What the router reports about the end of an operation's call.
pub struct CallOutcome {
    pub result: Result<Response, CallError>,
    pub was_resent: bool,
    pub has_unacknowledged_delivery: bool,
    pub lost_leader_count: u8,
    pub was_withheld: bool,
}

fn build_request(route: &Route, operation: DataOperation, deadline_ms: Option<i64>) -> Request {
    Request::from_data(DataRequest { database: route.database, epoch: route.home.epoch, operation }, deadline_ms)
}

impl FrontWorker {
    pub(crate) fn send_one_way(&mut self, context: &mut dyn Context, route: &Route, operation: DataOperation) {
        self.router.send_one_way(context, route.home.shard, build_request(route, operation, None));
    }

    pub(crate) fn route_operation(&mut self, context: &mut dyn Context, operation: Box<Operation>) {
        match self.directory.get_cached_route(&operation.database_name) {
            None => self.route_queries.add_operation(operation),
            route => self.follow_route(context, operation, route),
        }
    }

    /// `route` is from the cache or from a directory replica, and so may be stale.
    pub(crate) fn follow_route(&mut self, context: &mut dyn Context, operation: Box<Operation>, route: Option<Route>) {
        let correlation_id = match route {
            Some(route) if operation.delivery.required_database.is_none_or(|database| database == route.database) => {
                return self.admit_operation(context, operation, route);
            }
            Some(route) => self.directory.refresh_route(&operation.database_name, &route, RefreshReason::NotHere),
            None => self.directory.resolve_route(&operation.database_name),
        };
        self.await_route(correlation_id, operation);
    }

    fn await_route(&mut self, correlation_id: CorrelationId, operation: Box<Operation>) {
        self.continuations.await_directory_event(correlation_id, |worker, context, result| {
            worker.handle_route(context, operation, result)
        });
    }

    pub(super) fn handle_route(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        result: Result<Option<Route>, CommandError>,
    ) {
        match (result, operation.delivery.required_database) {
            (Err(error), _) => self.fail_undelivered_operation(context, &operation, &error.message),
            (Ok(route), Some(database)) if route.as_ref().is_none_or(|route| route.database != database) => {
                self.fail_on_dropped_database(context, &operation);
            }
            (Ok(Some(route)), _) => self.admit_operation(context, operation, route),
            (Ok(None), _) => self.handle_missing_database(context, operation),
        }
    }

    pub(crate) fn fail_on_dropped_database(&mut self, context: &mut dyn Context, operation: &Operation) {
        let cause = format!("the database '{}' has been dropped or replaced", operation.database_name);
        let failure = match operation.request.kind {
            _ if !operation.delivery.may_have_applied => Failure::new(ErrorCode::NamespaceNotFound, cause),
            // A restore may have kept the write, and no retry can find out.
            RequestKind::RetryableWrite => Failure::for_lost_reply(RequestKind::Write, &cause),
            kind => Failure::for_lost_reply(kind, &cause),
        };
        self.fail_operation(context, operation, failure);
    }

    fn handle_missing_database(&mut self, context: &mut dyn Context, mut operation: Box<Operation>) {
        let name = operation.database_name.to_string();
        let Some(region) = operation.user.auto_create_region.clone().filter(|_| !operation.requires_database) else {
            let message = format!("the database '{name}' does not exist; create it with createDatabase");
            return self.fail_operation(context, &operation, Failure::new(ErrorCode::NamespaceNotFound, message));
        };
        // A transaction that may write later needs a snapshot of the stored database for its first read.
        let may_write =
            operation.request.transaction.is_some() && operation.user.get_role(&name) >= Some(Role::ReadWrite);
        // Only an outcome record keeps a delayed attempt of an acknowledged write from running later.
        let needs_outcome_record = operation.request.kind == RequestKind::RetryableWrite;
        if !operation.adds_data && !may_write && !needs_outcome_record {
            return self.respond_as_empty_database(context, operation);
        }
        if let Err(failure) = self.recheck_credential(&operation.request) {
            return self.fail_operation(context, &operation, failure);
        }
        let command = match operation.action {
            DataOperation::Write { id, has_driver_id: true, .. } => {
                catalog::Command::CreateDatabaseForWrite { name, region, write: id }
            }
            _ => catalog::Command::CreateDatabase { name, region, schema: None },
        };
        let client = operation.request;
        let receive: Continuation<Result<Reply, CommandError>> = Box::new(|worker, context, result| match result {
            Ok(Reply::Database(description)) => worker.admit_operation(context, operation, description.route),
            Err(error) if error.code == ErrorCode::TransactionTooOld => {
                operation.delivery.may_have_applied = true;
                worker.fail_on_dropped_database(context, &operation);
            }
            Err(error) if error.code != ErrorCode::NamespaceExists => {
                worker.fail_undelivered_operation(context, &operation, &error.message);
            }
            _ => worker.retry_operation(context, operation, "the database is being created or dropped"),
        });
        self.submit_catalog_command(context, client, command, receive);
    }

    pub(crate) fn retry_operation(&mut self, context: &mut dyn Context, operation: Box<Operation>, cause: &str) {
        let retry_time = self.now + RETRY_DELAY;
        if retry_time >= self.get_deadline(&operation) {
            return self.fail_undelivered_operation(context, &operation, cause);
        }
        self.delay_operation(operation.with_stage(Stage::Route), retry_time);
    }

    /// Gives new work its schema version and passes it through overload control.
    pub(super) fn admit_operation(&mut self, context: &mut dyn Context, mut operation: Box<Operation>, route: Route) {
        let needs_definition = operation.delivery.needs_schema_definition;
        let Some(hint) = operation.get_schema_hint() else { return self.send_operation(context, operation, route) };
        *hint = SchemaHint::default();
        if let Some(schema_name) = &route.schema {
            let Some(schema) = self.directory.get_cached_schema(schema_name) else {
                let correlation_id = self.directory.resolve_schema(schema_name);
                return self.continuations.await_directory_event::<Option<Schema>>(
                    correlation_id,
                    |worker, context, result| match result {
                        Ok(Some(_)) => worker.admit_operation(context, operation, route),
                        Ok(None) => worker.fail_undelivered_operation(context, &operation, "its schema is unknown"),
                        Err(error) => worker.fail_undelivered_operation(context, &operation, &error.message),
                    },
                );
            };
            *hint = SchemaHint {
                version: schema.version,
                collections: needs_definition.then(|| schema.collections.clone()),
                confirmation: SchemaConfirmation::Unrequested,
            };
            if operation.dump_write.as_ref().is_some_and(|write| write.is_refused_by(&schema.collections)) {
                return super::dump_writes::reject_dump_write(self, operation, route);
            }
        }
        self.send_when_admitted(context, operation, route);
    }

    /// Resends an operation in response to `DataResponse::SchemaUnconfirmed`.
    fn confirm_schema_version(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Route,
        time: LeaderTime,
    ) {
        let schema = route.schema.as_ref().and_then(|name| self.directory.get_cached_schema(name));
        let known_version = schema.map(|schema| schema.version);
        let age = context.get_time() - operation.request.arrival_time;
        let Some(hint) = operation.get_schema_hint().filter(|hint| Some(hint.version) == known_version) else {
            return self.admit_operation(context, operation, route);
        };
        hint.confirmation = match age < Duration::from_millis(SchemaHint::LIFETIME_MS as u64) {
            true => SchemaConfirmation::Confirmed(time),
            false => SchemaConfirmation::Declined,
        };
        self.send_operation(context, operation, route);
    }

    pub(crate) fn send_operation(&mut self, context: &mut dyn Context, mut operation: Box<Operation>, route: Route) {
        let timeout = self.get_deadline(&operation) - self.now;
        if timeout.is_zero() {
            return self.fail_operation_without_response(context, &operation, route.home.shard);
        }
        if self.should_await_proof() {
            return self.await_operation_proof(operation.with_stage(Stage::Send(route)));
        }
        let (coordinator, mut environment) = self.borrow_coordinator(context);
        let decision = coordinator.check_send(&mut environment, &mut operation, route.home.shard);
        if !matches!(decision, Decision::Proceed(())) {
            return self.hold_operation(context, operation.with_stage(Stage::Send(route)), decision);
        }
        if let Err(failure) = self.recheck_credential(&operation.request) {
            return self.fail_operation(context, &operation, failure);
        }
        if operation.database_name.starts_with(STAGED_NAME_PREFIX)
            && !std::mem::take(&mut operation.delivery.is_name_confirmed)
        {
            return self.confirm_staged_name(operation, route);
        }
        let statement = operation.action.get_statement();
        let max_lost_leader_count = match statement
            .map(|statement| self.shared.quarantine.classify_statement(self.now, route.database, &statement.command))
        {
            None => None,
            Some(QuarantineDecision::Send { max_lost_leader_count }) => {
                Some(max_lost_leader_count.saturating_sub(operation.delivery.lost_leader_count).max(1))
            }
            Some(QuarantineDecision::Reject { remaining_duration }) => {
                let cause = format!(
                    "an identical statement was running when a leader of the database failed, so this one is rejected for \
                     another {} ms",
                    remaining_duration.as_millis()
                );
                let failure = Failure::for_quarantine(operation.request.kind, operation.delivery.was_sent, &cause);
                return self.fail_operation(context, &operation, failure);
            }
        };
        operation.delivery.first_send_time.get_or_insert(self.now);
        if operation.get_schema_hint().is_none() {
            operation.delivery.required_database = Some(route.database);
        }
        let shard = route.home.shard;
        if shard.region != self.shared.settings.region {
            self.metrics.remote_requests.increment(1);
        }
        if let DataOperation::Write { term, .. } = &mut operation.action {
            // A redirect does not prove that no duplicate of the request ran before the move. So if the new home may be
            // unreachable, where the outcome could not be looked up, term 0 asks the home first.
            let needs_check = !operation.delivery.was_sent
                && self.directory.needs_home_check(route.database, self.router.has_unreachable_region());
            *term = if needs_check { 0 } else { self.router.get_leader_term(shard) };
            operation.delivery.write_deliveries.record_call(&route, *term, self.now);
        }
        // A write with a term and a commit are normally confirmed by their log entry, so their responses need no term
        // claim.
        let expects_claim =
            !matches!(operation.action, DataOperation::Write { term: 1.., .. } | DataOperation::Commit { .. });
        self.record_request(&route);
        // Only the leader that began a transaction executes its later statements.
        let max_lost_leader_count =
            max_lost_leader_count.filter(|_| !matches!(operation.action, DataOperation::Continue { .. }));
        let request = build_request(&route, operation.action.clone(), self.compute_deadline_ms(&operation));
        operation.route = Some(route);
        let options = CallOptions { timeout, expects_claim };
        let call = self.router.start_call(context, shard, request, options, CallOwner::Operation(operation));
        max_lost_leader_count.inspect(|max_count| self.router.limit_leader_losses(call, *max_count));
    }

    pub(crate) fn handle_call_result(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        CallOutcome { result, was_resent, has_unacknowledged_delivery, lost_leader_count, was_withheld }: CallOutcome,
    ) {
        let route = operation.route.take().expect("a sent operation has a route");
        let is_name_absent = std::mem::take(&mut operation.delivery.is_name_absent);
        let result = result.map(|response| match response {
            Response::TimedData(response, time, trace) => {
                self.set_operation_time(&operation.request, time);
                operation.trace = trace.or(operation.trace.take());
                Response::Data(response)
            }
            response => response,
        });
        let has_other_delivery = operation.delivery.was_sent || was_resent;
        // No leader executes a write of term 0, however often it is delivered.
        operation.delivery.was_sent |= !matches!(
            (&result, &operation.action),
            (Err(CallError::NotSent), _)
                | (
                    Ok(Response::Data(DataResponse::StaleTerm | DataResponse::Moved(_) | DataResponse::NotHere)),
                    DataOperation::Write { term: 0, .. }
                )
        );
        if (has_unacknowledged_delivery
            || matches!(result, Ok(Response::Data(DataResponse::Executed { .. } | DataResponse::Replayed { .. }))))
            && matches!(operation.action, DataOperation::Write { term: 1.., .. } | DataOperation::Commit { .. })
        {
            (operation.delivery.may_have_applied, operation.delivery.required_database) = (true, Some(route.database));
        }
        self.record_completion(&operation, &route, result.as_ref().ok());
        operation.delivery.lost_leader_count = operation.delivery.lost_leader_count.saturating_add(lost_leader_count);
        if operation.record_observation(
            &self.shared.quarantine,
            self.now,
            route.database,
            result.as_ref().ok(),
            was_withheld,
        ) {
            metrics::counter!("hearthdb_front_withheld_requests_total").increment(1);
            let cause = "the database's leader failed while it ran the statement, which is not sent to another leader";
            return self.fail_operation(
                context,
                &operation,
                Failure::for_quarantine(operation.request.kind, true, cause),
            );
        }
        let Ok(Response::Data(response)) = result else {
            return self.handle_missing_response(context, operation, route, is_name_absent);
        };
        if let (DataResponse::Rejected { code, .. }, DataOperation::Write { id, .. }) = (&response, &operation.action)
            && *code == ErrorCode::ConflictingOperationInProgress.get_number()
        {
            return self.fail_operation(context, &operation, build_reused_number_failure(*id));
        }
        let (coordinator, mut environment) = self.borrow_coordinator(context);
        let response = coordinator.inspect_response(&mut environment, &mut operation, route.home.shard, response);
        if matches!(
            response,
            DataResponse::Moved(_) | DataResponse::SchemaRequired | DataResponse::SchemaUnconfirmed(_)
        ) && let Some(wait) = operation.delivery.first_send_time.map(|time| self.now - time)
            && wait >= MIN_REPORTED_WAIT
        {
            operation.action.add_wait(wait.saturating_sub(operation.action.get_earlier_wait()));
        }
        match response {
            DataResponse::Moved(home) => {
                self.metrics.redirects.increment(1);
                self.directory.record_redirect(&operation.database_name, route.database, home);
                if matches!(operation.action, DataOperation::Continue { .. }) {
                    return self.fail_undelivered_operation(context, &operation, "it has moved");
                }
                operation.delivery.lost_leader_count = 0;
                if let Some(hint) = operation.get_schema_hint() {
                    // The new home's leader has another clock, and may have the same term.
                    hint.confirmation = SchemaConfirmation::Unrequested;
                }
                self.send_operation(context, operation, Route { home, ..route });
            }
            DataResponse::Lost if operation.delivery.lost_route == Some((route.database, route.home)) => {
                if operation.delivery.created_database != Some(route.database) {
                    return self.confirm_creation(context, operation, route);
                }
                let message = format!(
                    "the database '{}' was lost when the quorum of shard {} was overridden with --lost-nodes; drop it, \
                     then create or restore it",
                    operation.database_name, route.home.shard
                );
                self.fail_operation(context, &operation, Failure::new(ErrorCode::OperationFailed, message));
            }
            DataResponse::NotHere | DataResponse::Lost => {
                operation.delivery.lost_route =
                    matches!(response, DataResponse::Lost).then_some((route.database, route.home));
                let correlation_id =
                    self.directory.refresh_route(&operation.database_name, &route, RefreshReason::NotHere);
                self.await_route(correlation_id, operation);
            }
            DataResponse::SchemaRequired => {
                operation.delivery.needs_schema_definition = true;
                self.admit_operation(context, operation, route);
            }
            DataResponse::SchemaUnconfirmed(time) => self.confirm_schema_version(context, operation, route, time),
            DataResponse::StaleCopy { copy_token } => {
                self.record_copy_token(route.database, copy_token);
                self.send_operation(context, operation, route);
            }
            DataResponse::StaleTerm => {
                self.directory.record_verified_home(route.database);
                // The write keeps its position in the new leader's backlog.
                if let DataOperation::Write { statement, term: 1.., .. } = &mut operation.action {
                    statement.wait_ms = 0;
                    operation.action.add_wait(self.now - operation.request.arrival_time);
                }
                self.send_operation(context, operation, route)
            }
            DataResponse::RepeatedWrite { .. } | DataResponse::Admitted => {
                self.send_operation(context, operation, route)
            }
            DataResponse::Overloaded => self.shed_operation(context, operation),
            DataResponse::WorkerOverloaded => self.handle_leader_overload(context, operation, route.home.shard),
            DataResponse::Rejected { code, .. }
                if code == ErrorCode::OutOfDiskSpace.get_number()
                    && operation.delivery.write_deliveries.is_rejection_final(self.now) =>
            {
                // The reply needs `NoWritesPerformed`, because an earlier request of the client can still run.
                operation.delivery.may_have_applied = false;
                self.finish_operation(context, operation, route, response);
            }
            // Any other rejection is not recorded, so it says nothing about the write's other deliveries.
            // `Interrupted` promises nothing about them either, and a driver must not retry a write that `killOp` has ended.
            DataResponse::Rejected { code, message }
                if has_other_delivery
                    && matches!(operation.action, DataOperation::Write { .. })
                    && !matches!(
                        ErrorCode::from_number(code),
                        ErrorCode::TransactionTooOld | ErrorCode::Interrupted
                    ) =>
            {
                self.fail_operation(context, &operation, Failure::for_lost_reply(operation.request.kind, &message));
            }
            DataResponse::Executed { ref reply, .. } if reply.len() >= MIN_CHARGED_REPLY_BYTES => {
                if reserve_reply_memory(self, &mut operation, &route, reply.len()) {
                    self.finish_operation(context, operation, route, response);
                } else {
                    await_reply_memory(self, operation, route, reply.len());
                }
            }
            response => self.finish_operation(context, operation, route, response),
        }
    }

    /// Resends an operation in response to `DataResponse::Lost`, which a shard also sends before it has created the database.
    fn confirm_creation(&mut self, context: &mut dyn Context, mut operation: Box<Operation>, route: Route) {
        const CAUSE: &str = "its shard does not have it, and the catalog has not confirmed its creation";
        let timeout = self.get_deadline(&operation) - self.now;
        if timeout.is_zero() {
            return self.fail_undelivered_operation(context, &operation, CAUSE);
        }
        let request = Request::Catalog(CatalogRequest::Query(Query::ConfirmCreation { database: route.database }));
        let owner = CallOwner::Continuation(Box::new(move |worker, context, result| {
            if !matches!(result, Ok(Response::Catalog(CatalogResponse::Completed(Ok(_))))) {
                return worker.retry_operation(context, operation, CAUSE);
            }
            operation.delivery.created_database = Some(route.database);
            // The database may have been dropped or moved since its creation.
            let correlation_id =
                worker.directory.refresh_route(&operation.database_name, &route, RefreshReason::NotHere);
            worker.await_route(correlation_id, operation);
        }));
        self.router.start_call(
            context,
            ShardId::CATALOG,
            request,
            CallOptions { timeout, expects_claim: false },
            owner,
        );
    }

    /// The database may have left an unreachable region, which cannot send a redirect. With `is_name_absent`, an
    /// earlier lookup has shown its drop, which holds unless the next one finds a newer route.
    fn handle_missing_response(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Route,
        is_name_absent: bool,
    ) {
        // The request may end first, but the next one then has the new route.
        let correlation_id = self.directory.refresh_route(&operation.database_name, &route, RefreshReason::Unreachable);
        if self.now >= self.get_deadline(&operation) {
            return self.fail_operation_without_response(context, &operation, route.home.shard);
        }
        if self.directory.has_revocation_proof(self.now)
            && let Err(failure) = self.recheck_credential(&operation.request)
        {
            return self.fail_operation(context, &operation, failure);
        }
        let should_resend =
            operation.get_schema_hint().is_some() && self.should_await_restart(&operation, route.home.shard.region);
        self.continuations.await_directory_event::<Option<Route>>(correlation_id, move |worker, context, result| {
            match &result {
                Ok(new_route) if new_route.as_ref().is_none_or(|new_route| new_route.is_newer_than(&route)) => {
                    worker.handle_route(context, operation, result);
                }
                _ if is_name_absent => worker.handle_route(context, operation, Ok(None)),
                _ if should_resend => {
                    worker.delay_operation(operation.with_stage(Stage::Admit(route)), worker.now + RETRY_DELAY)
                }
                _ => worker.fail_operation_without_response(context, &operation, route.home.shard),
            }
        });
    }

    /// The front's own region becomes unresponsive through a restart more often than through a partition.
    fn should_await_restart(&self, operation: &Operation, region: RegionId) -> bool {
        let connection = self.connections.get(&operation.request.connection);
        region == self.shared.settings.region
            && self.router.may_region_be_restarting(region)
            && !connection.is_some_and(|connection| self.isolation.take_early_redirect(operation, connection.open_time))
    }

    fn fail_operation_without_response(&mut self, context: &mut dyn Context, operation: &Operation, shard: ShardId) {
        let region_name = self.get_region_name(shard.region);
        let cause = if !self.router.is_region_reachable(shard.region) {
            format!("its home region {region_name} is unreachable")
        } else if self.directory.has_revocation_proof(self.now) {
            let timeout_ms = self.shared.settings.options.request_timeout_ms;
            format!("shard {shard} in region {region_name} did not answer within request_timeout_ms of {timeout_ms}")
        } else {
            MISSING_PROOF_CAUSE.into()
        };
        self.fail_undelivered_operation(context, operation, &cause);
    }

    pub(crate) fn fail_undelivered_operation(&mut self, context: &mut dyn Context, operation: &Operation, cause: &str) {
        let cause = format!("the database '{}' is unavailable: {cause}", operation.database_name);
        let failure = match operation.get_client_deadline() {
            Some(deadline) if self.now + RETRY_DELAY >= deadline => {
                Failure::for_expired_time_limit(operation.max_time_ms)
            }
            _ if operation.delivery.was_sent => Failure::for_lost_reply(operation.request.kind, &cause),
            _ => Failure::for_outage(operation.request.kind, &cause),
        };
        self.fail_operation(context, operation, failure);
    }

    pub(crate) fn get_request_deadline(&self, request: &ClientRequest) -> Instant {
        request.arrival_time + Duration::from_millis(self.shared.settings.options.request_timeout_ms)
    }

    pub(crate) fn get_deadline(&self, operation: &Operation) -> Instant {
        let deadline = self.get_request_deadline(&operation.request);
        operation.get_client_deadline().map_or(deadline, |client_deadline| client_deadline.min(deadline))
    }

    pub(crate) fn get_region_name(&self, region: RegionId) -> String {
        self.router.get_topology().get_region(region).map_or_else(|| region.0.to_string(), |region| region.name.clone())
    }
}
