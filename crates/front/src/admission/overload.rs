//! Passes new work for the shards of the front's region through `AdmissionControl`, and feeds it measurements.

use crate::connection::reply::ClientRequest;
use crate::data::operation::Operation;
use crate::failure::{Failure, RequestKind};
use crate::worker::FrontWorker;
use hearthdb_admission::Decision;
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::worker::Context;

impl FrontWorker {
    fn is_admission_controlled(&self, route: &Route) -> bool {
        route.home.shard.region == self.shared.settings.region
    }

    pub(crate) fn send_when_admitted(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Route,
    ) {
        let is_new_write = matches!(operation.action, DataOperation::Write { .. }) && !operation.delivery.was_sent;
        if is_new_write && self.admission.take_rejected_write(route.home.shard) {
            return self.shed_operation(context, operation);
        }
        if !self.is_admission_controlled(&route) {
            return self.send_operation(context, operation, route);
        }
        let database = route.database;
        operation.route = Some(route);
        match self.admission.submit_operation(self.now, database, operation) {
            Decision::Admitted(operation) => self.send_admitted_operation(context, operation),
            Decision::Rejected(operation, _) => self.shed_operation(context, operation),
            Decision::Queued => {}
        }
    }

    fn send_admitted_operation(&mut self, context: &mut dyn Context, mut operation: Box<Operation>) {
        let route = operation.route.take().expect("a submitted operation has a route");
        self.send_operation(context, operation, route);
    }

    pub(crate) fn send_waiting_operations(&mut self, context: &mut dyn Context) {
        let load = self.admission.in_flight.build_load(Some(context.get_queue_delay()));
        for operation in self.admission.control.poll_admitted(self.now, load) {
            // The wait must not extend the time for which a revoked credential can write.
            match self.recheck_credential(&operation.request) {
                Ok(()) => self.send_admitted_operation(context, operation),
                Err(_) => self.shed_operation(context, operation),
            }
        }
    }

    pub(crate) fn record_request(&mut self, route: &Route) {
        if self.is_admission_controlled(route) {
            self.admission.in_flight.add_request(route.database);
        }
    }

    pub(crate) fn record_completion(&mut self, operation: &Operation, route: &Route, response: Option<&Response>) {
        if !self.is_admission_controlled(route) {
            return;
        }
        self.admission.in_flight.remove_request(route.database);
        if let DataOperation::Continue { id, .. } | DataOperation::Commit { id, .. } = &operation.action
            && let Some(Response::Data(DataResponse::Aborted { .. })) = response
        {
            self.admission.record_conflict(self.now, id.session);
        }
    }

    pub(crate) fn finish_control_interval(&mut self, context: &mut dyn Context) {
        for operation in self.admission.remove_expired(self.now) {
            self.shed_operation(context, operation);
        }
        self.end_abandoned_waiters(context);
        self.metrics.set_admission_waiting_count(self.admission.control.get_waiting_count());
    }

    /// The wait for admission can exceed a client's timeout, and the drain of a shutdown.
    fn end_abandoned_waiters(&mut self, context: &mut dyn Context) {
        let is_stopping = self.shutdown.as_ref().is_some_and(|shutdown| shutdown.has_ended_admission(self.now));
        let operations = self.admission.remove_abandoned(self.now, |operation| {
            let request = &operation.request;
            let is_closed = || self.connections.get(&request.connection).is_some_and(|connection| connection.is_closed);
            (is_stopping && !operation.delivery.was_sent) || (!request.kind.has_durable_effect() && is_closed())
        });
        for operation in operations {
            self.shed_operation(context, operation);
        }
    }

    /// Handles `DataResponse::WorkerOverloaded`.
    pub(crate) fn handle_leader_overload(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        shard: ShardId,
    ) {
        if matches!(operation.action, DataOperation::Write { .. })
            && !std::mem::replace(&mut operation.delivery.was_rejected, true)
        {
            self.admission.record_rejected_write(self.now, shard);
        }
        self.shed_operation(context, operation);
    }

    pub(crate) fn shed_operation(&mut self, context: &mut dyn Context, operation: Box<Operation>) {
        const CAUSE: &str = "the database's shard is overloaded";
        if operation.delivery.was_sent && operation.request.kind.has_durable_effect() {
            return self.retry_operation(context, operation, CAUSE);
        }
        let ClientRequest { kind, driver, transaction, .. } = operation.request;
        let failure = match transaction {
            // The driver would resend the statement to any front, and into whichever transaction the session has then.
            Some(_) if !driver.is_sequential || kind == RequestKind::LaterStatement => {
                Failure::for_shed_transaction(CAUSE)
            }
            Some((user, number)) => {
                self.sessions.discard_transaction(user, number);
                Failure::for_overload(kind, CAUSE)
            }
            None => Failure::for_overload(kind, CAUSE),
        };
        self.fail_operation(context, &operation, failure);
    }
}
