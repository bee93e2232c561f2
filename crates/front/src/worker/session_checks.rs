//! Runs the checks of the `SessionCoordinator`, and suspends and resumes the requests that they delay.

use super::FrontWorker;
use super::continuation::Continuation;
use crate::commands::parser::{SessionNumber, TransactionRole};
use crate::compatibility::abort_notice::AbortNotice;
use crate::compatibility::rerun_guard::adjust_split_failure;
use crate::connection::reply::ClientRequest;
use crate::data::operation::{Operation, Stage};
use crate::failure::Failure;
use crate::session::coordinator::{CheckState, Decision, Environment, SessionCoordinator, SessionFailure};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{User, UserId};
use hearthdb_protocol::worker::{ConnectionId, Context};
use std::sync::Arc;
use std::time::Duration;

const ABORT_RETRY_DELAY: Duration = Duration::from_millis(250);
const UNREGISTERED_ABORT_NOTE: &str =
    "; the stores have not registered the abort, so another front may still commit the transaction's other statements";

pub enum SessionWaiter {
    Operation(Box<Operation>),
    Continuation(Continuation<()>),
}

type Coordinator = SessionCoordinator<SessionWaiter>;

impl FrontWorker {
    pub(crate) fn borrow_coordinator<'a>(
        &'a mut self,
        context: &'a mut dyn Context,
    ) -> (&'a mut Coordinator, Environment<'a>) {
        let Self { coordinator, now, router, sessions, connections, .. } = self;
        (coordinator, Environment { context, now: *now, router, table: sessions, connections })
    }

    /// Applies the `decision` of the check in the stage of `operation`.
    pub(crate) fn hold_operation(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        decision: Decision,
    ) {
        let failure = match decision {
            Decision::Proceed(()) => return self.advance_operation(context, operation),
            Decision::Wait(wait) => return self.coordinator.suspend_waiter(wait, SessionWaiter::Operation(operation)),
            Decision::Fail(failure) => failure,
        };
        if let Stage::Finish(route, response) = operation.take_stage() {
            self.release_transaction(&operation, &route, &response);
        }
        match failure {
            SessionFailure::Rejected(failure) => self.fail_operation(context, &operation, failure),
            SessionFailure::Unavailable => {
                let cause =
                    "most of the stores that keep this session's claims do not respond; a new session may use others";
                self.fail_undelivered_operation(context, &operation, cause);
            }
        }
    }

    /// Repeats `check` until it no longer waits, and then calls `resume`.
    pub(crate) fn await_session_check<T>(
        &mut self,
        context: &mut dyn Context,
        mut state: CheckState,
        check: impl Fn(&mut Coordinator, &mut Environment<'_>, &mut CheckState) -> Decision<T> + 'static,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Result<T, SessionFailure>) + 'static,
    ) {
        let (coordinator, mut environment) = self.borrow_coordinator(context);
        match check(coordinator, &mut environment, &mut state) {
            Decision::Proceed(value) => resume(self, context, Ok(value)),
            Decision::Fail(failure) => resume(self, context, Err(failure)),
            Decision::Wait(wait) => {
                let repeat: Continuation<()> =
                    Box::new(move |worker, context, ()| worker.await_session_check(context, state, check, resume));
                self.coordinator.suspend_waiter(wait, SessionWaiter::Continuation(repeat));
            }
        }
    }

    /// Returns whether a request was waiting.
    pub(super) fn resume_session_waiter(&mut self, context: &mut dyn Context) -> bool {
        match self.coordinator.poll_resumed_waiter(&self.router) {
            Some(SessionWaiter::Operation(operation)) => self.advance_operation(context, operation),
            Some(SessionWaiter::Continuation(continuation)) => continuation(self, context, ()),
            None => return false,
        }
        true
    }

    /// Sends `failure`, with which the transaction `number` has ended, once no other front can commit that.
    pub(crate) fn send_statement_failure(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        (user, number): (Arc<User>, SessionNumber),
        mut failure: Failure,
    ) {
        let active = self.find_connection(&request).and_then(|connection| connection.request.as_ref());
        let state = active.map(|active| active.checks).unwrap_or_default();
        let checked_user = user.clone();
        self.await_session_check(
            context,
            state,
            move |coordinator, environment, state| coordinator.check_failure(environment, state, &checked_user, number),
            move |worker, context, result| {
                let is_unregistered = matches!(result, Err(SessionFailure::Unavailable));
                let failure = match result {
                    Err(SessionFailure::Unavailable)
                        if worker.should_hold_failure(&request, user.id, number, &failure) =>
                    {
                        worker.continuations.await_time(worker.now + ABORT_RETRY_DELAY, move |worker, context| {
                            worker.send_statement_failure(context, request, (user, number), failure);
                        });
                        return;
                    }
                    Ok(false) => failure,
                    Err(SessionFailure::Rejected(split_failure))
                        if failure.error.code == ErrorCode::NoSuchTransaction =>
                    {
                        split_failure
                    }
                    Err(SessionFailure::Unavailable) => {
                        failure.error.message += UNREGISTERED_ABORT_NOTE;
                        adjust_split_failure(request.driver.mapper, failure)
                    }
                    Ok(true) | Err(_) => adjust_split_failure(request.driver.mapper, failure),
                };
                if failure.error.code == ErrorCode::ConflictingOperationInProgress
                    && !worker.sessions.may_have_committed(user.id, number)
                {
                    worker.sessions.update_attempt(user.id, number, |attempt| attempt.has_reached_split_limit = true);
                }
                if !is_unregistered || !request.driver.delivers_abort_notice {
                    return worker.send_error_reply(context, &request, failure);
                }
                worker.reply_encoder.set_abort_notice(Some(AbortNotice::new(number, context.get_unix_time_ms())));
                worker.send_error_reply(context, &request, failure);
                worker.reply_encoder.set_abort_notice(None);
            },
        );
    }

    /// Returns whether `failure`, whose abort is unregistered, must wait for the transaction's timeout on another front.
    /// The error of a first statement does not wait, because it moves the driver away from a front that is cut off.
    fn should_hold_failure(
        &mut self,
        request: &ClientRequest,
        user: UserId,
        number: SessionNumber,
        failure: &Failure,
    ) -> bool {
        let max_duration = Duration::from_millis(self.shared.settings.limits.max_transaction_duration_ms);
        matches!(request.role, TransactionRole::Later(_))
            && failure.error.code != ErrorCode::MaxTimeMSExpired
            // The other front's clock may be 10% slower.
            && self.now - request.arrival_time < max_duration + max_duration / 10
            && self.shutdown.is_none()
            && self.is_client_waiting(request)
            && !self.sessions.has_transaction(user, number)
    }

    /// Called when the latest request of `connection` receives an error, or the connection is closed.
    pub(crate) fn record_request_failure(&mut self, connection: ConnectionId) {
        if !self.is_exiting()
            && let Some(connection) = self.connections.get_mut(&connection)
        {
            self.coordinator.record_request_failure(connection, self.now);
        }
    }
}
