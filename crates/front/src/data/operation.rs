//! A request on its way to a store and back, and the stages in which it can wait.

use super::write_deliveries::WriteDeliveries;
use crate::commands::parser::{GenericFields, SessionId};
use crate::connection::reply::ClientRequest;
use crate::fair_pool::Charge;
use crate::session::coordinator::{CheckState, Decision};
use crate::worker::FrontWorker;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::activity::RequestTrace;
use hearthdb_protocol::catalog::{Route, User};
use hearthdb_protocol::data::{DataOperation, DataResponse, Home, TransactionId};
use hearthdb_protocol::worker::Context;
use hearthdb_protocol::write_inquiry::WriteAttempt;
use hearthdb_query::StatementOutput;
use std::sync::Arc;
use std::time::Duration;

/// The next step of an operation. A redirect or a retry returns to an earlier one.
#[derive(Default)]
pub enum Stage {
    /// Starts the checks of the session.
    Start,
    /// Finds the database's home.
    #[default]
    Route,
    /// Adds the schema version, and passes overload control.
    Admit(Route),
    Send(Route),
    /// Responds to the client with a response that needs no further delivery.
    Finish(Route, DataResponse),
    /// Responds to the client with the result of a statement on a missing database.
    FinishEmpty(Box<StatementOutput>),
}

/// What the deliveries of an operation have shown so far.
#[derive(Default)]
pub struct DeliveryState {
    /// Some delivery may have reached a store. Messages can be duplicated, so no later response clears this.
    pub was_sent: bool,
    /// A delivery or an earlier request of the client may have been applied, and its reply was lost.
    pub may_have_applied: bool,
    /// Set if a database that was created later under the same name must not receive the operation.
    pub required_database: Option<DatabaseId>,
    /// The catalog has confirmed the staged name since the last delivery.
    pub is_name_confirmed: bool,
    /// A store has rejected this write for the load of its thread.
    pub was_rejected: bool,
    pub first_send_time: Option<Instant>,
    pub(super) write_deliveries: WriteDeliveries,
    pub(super) needs_schema_definition: bool,
    /// Of the current home, over all calls. One machine can lead the old and the new home, so a move resets it.
    pub(super) lost_leader_count: u8,
    /// The last route whose shard responded with `Lost`.
    pub(super) lost_route: Option<(DatabaseId, Home)>,
    /// The database whose creation the catalog had finished before the current delivery.
    pub(super) created_database: Option<DatabaseId>,
    /// The current call was ended by a lookup that began after the request's arrival, and found no database of its name.
    pub(super) is_name_absent: bool,
}

pub struct Operation {
    pub request: ClientRequest,
    pub user: Arc<User>,
    pub database_name: Arc<str>,
    pub session: Option<SessionId>,
    pub action: DataOperation,
    stage: Stage,
    pub delivery: DeliveryState,
    pub checks: CheckState,
    /// The cursor of a `getMore`.
    pub continued_cursor_id: Option<i64>,
    pub adds_data: bool,
    pub dump_write: Option<Box<super::dump_writes::DumpWrite>>,
    /// A missing database is an error even for a user with `autoCreateRegion`.
    pub requires_database: bool,
    /// A `Recover` on behalf of `abortTransaction`.
    pub is_abort: bool,
    /// A `Recover` of a transaction that may have committed without writes, which leaves no record in its database.
    pub may_lack_outcome_record: bool,
    pub comment: Option<Arc<str>>,
    /// From the last response that had one.
    pub trace: Option<Box<RequestTrace>>,
    /// Covers a large reply that has arrived or is expected.
    pub reply_charge: Option<Charge>,
    pub(super) max_time_ms: u64,
    /// Set while the operation waits for admission or for a response.
    pub route: Option<Route>,
}

impl Operation {
    pub fn new(
        request: ClientRequest,
        user: Arc<User>,
        database_name: Arc<str>,
        action: DataOperation,
        generic: &GenericFields<'_>,
    ) -> Box<Self> {
        Box::new(Self {
            request,
            user,
            database_name,
            session: generic.session,
            action,
            stage: Stage::Start,
            delivery: DeliveryState::default(),
            checks: CheckState::default(),
            continued_cursor_id: None,
            adds_data: false,
            dump_write: None,
            requires_database: false,
            is_abort: false,
            may_lack_outcome_record: false,
            comment: generic.comment.clone(),
            trace: None,
            reply_charge: None,
            max_time_ms: generic.max_time_ms,
            route: None,
        })
    }

    pub fn with_stage(mut self: Box<Self>, stage: Stage) -> Box<Self> {
        self.stage = stage;
        self
    }

    pub fn take_stage(&mut self) -> Stage {
        std::mem::take(&mut self.stage)
    }

    /// Returns `None` unless the operation is a retryable write of a driver that can reuse its `txnNumber`.
    pub fn find_write_attempt(&self) -> Option<(TransactionId, WriteAttempt)> {
        let DataOperation::Write { id, statement, .. } = &self.action else { return None };
        Some((*id, statement.retry_identity?.attempt?))
    }

    pub(super) fn get_client_deadline(&self) -> Option<Instant> {
        (self.max_time_ms > 0).then(|| self.request.arrival_time + Duration::from_millis(self.max_time_ms))
    }
}

impl FrontWorker {
    /// Runs `operation` from its stage until it waits or ends.
    pub(crate) fn advance_operation(&mut self, context: &mut dyn Context, mut operation: Box<Operation>) {
        match operation.take_stage() {
            Stage::Start => {
                let deadline = self.get_deadline(&operation);
                let (coordinator, mut environment) = self.borrow_coordinator(context);
                match coordinator.check_start(&mut environment, &mut operation, deadline) {
                    Decision::Proceed(()) => self.route_operation(context, operation),
                    decision => self.hold_operation(context, operation.with_stage(Stage::Start), decision),
                }
            }
            Stage::Route => self.route_operation(context, operation),
            Stage::Admit(route) => self.admit_operation(context, operation, route),
            Stage::Send(route) => self.send_operation(context, operation, route),
            Stage::Finish(route, response) => self.finish_operation(context, operation, route, response),
            Stage::FinishEmpty(output) => self.finish_on_empty_database(context, operation, output),
        }
    }

    pub(super) fn delay_operation(&mut self, operation: Box<Operation>, time: Instant) {
        self.continuations.await_time(time, |worker, context| worker.advance_operation(context, operation));
    }

    pub(super) fn await_operation_proof(&mut self, operation: Box<Operation>) {
        self.continuations.await_proof(|worker, context| worker.advance_operation(context, operation));
    }
}
