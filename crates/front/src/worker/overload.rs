//! Passes new work for the shards of the front's region through `AdmissionControl`, and feeds it measurements.

use super::FrontWorker;
use super::forwarding::Operation;
use crate::failure::Failure;
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::{DataOperation, DataResponse, TransactionState};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::worker::Context;
use std::time::Duration;

impl FrontWorker {
    pub(super) fn send_when_admitted(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Route,
    ) {
        let shard = route.home.shard;
        match self.admission.get_mut(&shard).filter(|control| control.is_limiting()) {
            None => self.send_operation(context, operation, route),
            Some(control) => {
                let database = route.database;
                operation.route = Some(route);
                control.enqueue_request(self.now, database, operation);
                self.send_admitted_operations(context, shard);
            }
        }
    }

    pub(super) fn record_completion(
        &mut self,
        context: &mut dyn Context,
        operation: &Operation,
        shard: ShardId,
        response: Option<&Response>,
    ) {
        let target_delay = Duration::from_millis(self.shared.settings.options.overload_target_delay_ms);
        if shard.region != self.shared.settings.region || target_delay.is_zero() {
            return;
        }
        match operation.action {
            DataOperation::GetMore { .. } | DataOperation::Recover { .. } => return,
            DataOperation::Continue { .. } | DataOperation::Read { .. } => {
                self.admission.entry(shard).or_default().record_delay(self.now - operation.send_time, target_delay);
            }
            _ => {}
        }
        match response {
            Some(Response::Data(DataResponse::Executed { transaction: TransactionState::Open { .. }, .. })) => {}
            _ => self.record_transaction_end(context, shard),
        }
    }

    pub(super) fn record_transaction_end(&mut self, context: &mut dyn Context, shard: ShardId) {
        let Some(control) = self.admission.get_mut(&shard) else { return };
        control.record_transaction_end();
        if control.is_limiting() {
            self.send_admitted_operations(context, shard);
        }
    }

    fn send_admitted_operations(&mut self, context: &mut dyn Context, shard: ShardId) {
        while let Some(mut operation) = self.admission.get_mut(&shard).and_then(|control| control.poll_admitted()) {
            let route = operation.route.take().expect("a queued operation has a route");
            self.send_operation(context, operation, route);
        }
    }

    pub(super) fn finish_control_interval(&mut self, context: &mut dyn Context) {
        let mut expired_operations = Vec::new();
        let mut limited_shards = Vec::new();
        self.admission.retain(|shard, control| {
            control.finish_interval(self.now, &mut expired_operations);
            limited_shards.extend(control.is_limiting().then_some(*shard));
            !control.is_idle()
        });
        limited_shards.into_iter().for_each(|shard| self.send_admitted_operations(context, shard));
        expired_operations.into_iter().for_each(|operation| self.shed_operation(context, operation));
    }

    pub(super) fn shed_operation(&mut self, context: &mut dyn Context, operation: Box<Operation>) {
        const CAUSE: &str = "the database's shard is overloaded";
        if operation.was_sent && operation.request.kind.has_durable_effect() {
            return self.retry_operation(context, operation, CAUSE);
        }
        if let (DataOperation::Begin { .. }, Some((user, number))) = (&operation.action, operation.request.transaction)
        {
            self.sessions.forget_transaction(user, number);
        }
        self.fail_operation(context, &operation, Failure::for_overload(operation.request.kind, CAUSE));
    }
}
