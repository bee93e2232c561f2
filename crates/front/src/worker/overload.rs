//! Passes new work for the shards of the front's region through `AdmissionControl`, and feeds it measurements.

use super::FrontWorker;
use super::forwarding::Operation;
use crate::admission::{Arrival, Completion, Decision, REJECTION_BACKOFF};
use crate::failure::Failure;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::worker::Context;
use std::time::Duration;

fn is_write(operation: &Operation) -> bool {
    matches!(operation.action, DataOperation::Write { .. } | DataOperation::Commit { .. })
}

impl FrontWorker {
    fn is_admission_controlled(&self, route: &Route) -> bool {
        route.home.shard.region == self.shared.settings.region
    }

    pub(super) fn send_when_admitted(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Route,
    ) {
        if !self.is_admission_controlled(&route) {
            return self.send_operation(context, operation, route);
        }
        let session = if let DataOperation::Begin { id, .. } = &operation.action { Some(id.session) } else { None };
        let may_write = !matches!(operation.action, DataOperation::Read { .. });
        let arrival = Arrival { shard: route.home.shard, database: route.database, session, may_write };
        operation.route = Some(route);
        match self.admission.submit_request(self.now, arrival, operation) {
            Decision::Admitted(operation) => self.send_admitted_operation(context, operation),
            Decision::Overloaded(operation) => self.shed_operation(context, operation),
            Decision::Stalled(operation) => {
                self.reject_operation(context, operation, "the database's shard has stopped committing");
            }
            Decision::Queued => {}
        }
    }

    fn send_admitted_operation(&mut self, context: &mut dyn Context, mut operation: Box<Operation>) {
        let route = operation.route.take().expect("a submitted operation has a route");
        self.send_operation(context, operation, route);
    }

    pub(super) fn send_waiting_operations(&mut self, context: &mut dyn Context) {
        for operation in self.admission.poll_admitted(self.now, context.get_queue_delay()) {
            // The wait must not extend the time for which a revoked credential can write.
            match self.recheck_credential(&operation.request) {
                Ok(()) => self.send_admitted_operation(context, operation),
                Err(_) => self.shed_operation(context, operation),
            }
        }
    }

    pub(super) fn record_sent_operation(&mut self, operation: &Operation, route: &Route) {
        if self.is_admission_controlled(route) {
            self.admission.record_request(self.now, route.home.shard, route.database, is_write(operation));
        }
    }

    pub(super) fn record_completion(&mut self, operation: &Operation, route: &Route, response: Option<&Response>) {
        if !self.is_admission_controlled(route) {
            return;
        }
        let shard = route.home.shard;
        let leader_delay = response.map_or(Duration::ZERO, |_| self.router.get_queue_delay(shard));
        let completion = match response {
            None => Completion::Unanswered,
            Some(Response::Data(DataResponse::Committed | DataResponse::Executed { .. })) if is_write(operation) => {
                Completion::WriteAnswered
            }
            Some(_) => Completion::Answered,
        };
        self.admission.record_completion(self.now, (shard, route.database), completion, leader_delay);
        if let DataOperation::Continue { id, .. } | DataOperation::Commit { id, .. } = &operation.action
            && let Some(Response::Data(DataResponse::Aborted { .. })) = response
        {
            self.admission.record_conflict(self.now, shard, id.session);
        }
    }

    pub(super) fn finish_control_interval(&mut self, context: &mut dyn Context) {
        for operation in self.admission.remove_expired(self.now) {
            self.shed_operation(context, operation);
        }
        self.metrics.set_admission_waiting_count(self.admission.get_waiting_count());
    }

    pub(super) fn shed_operation(&mut self, context: &mut dyn Context, operation: Box<Operation>) {
        self.reject_operation(context, operation, "the database's shard is overloaded");
    }

    fn reject_operation(&mut self, context: &mut dyn Context, operation: Box<Operation>, cause: &'static str) {
        if operation.was_sent && operation.request.kind.has_durable_effect() {
            return self.retry_operation(context, operation, cause);
        }
        let retry_time = self.now + REJECTION_BACKOFF;
        if let DataOperation::Begin { id, .. } = operation.action
            && self.admission.backoffs.should_defer(self.now, id, operation.request.arrival_time)
            && retry_time < self.get_deadline(&operation)
        {
            self.continuations.await_time(retry_time, move |worker, context| {
                match worker.is_client_waiting(&operation.request)
                    && worker.recheck_credential(&operation.request).is_ok()
                {
                    true => worker.route_operation(context, operation),
                    false => worker.send_rejection(context, operation, cause),
                }
            });
            return;
        }
        self.send_rejection(context, operation, cause);
    }

    fn send_rejection(&mut self, context: &mut dyn Context, operation: Box<Operation>, cause: &str) {
        if let (DataOperation::Begin { id, .. }, Some((user, number))) =
            (&operation.action, operation.request.transaction)
        {
            self.admission.backoffs.record_rejection(self.now, *id);
            self.sessions.forget_transaction(user, number);
        }
        self.fail_operation(context, &operation, Failure::for_overload(operation.request.kind, cause));
    }
}
