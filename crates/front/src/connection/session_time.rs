//! Connects requests and replies to the `RerunGuard` of their transaction, and selects the `operationTime` of a reply.

use super::ActiveRequest;
use super::reply::{ClientRequest, is_success};
use crate::commands::parser::{Command, TransactionRole};
use crate::compatibility::rerun_guard::{Action, RerunGuard, SessionRequest};
use crate::failure::Failure;
use crate::worker::FrontWorker;
use bson::Timestamp;
use hearthdb_document::Document;
use hearthdb_protocol::worker::Context;

impl FrontWorker {
    /// The session must have been advanced to the request's `txnNumber`.
    pub(super) fn admit_session_request(
        &mut self,
        context: &dyn Context,
        request: &ClientRequest,
        command: &Command<'_>,
        action: Action,
    ) -> Result<(), Failure> {
        let session_time =
            command.generic.read_concern.and_then(|fields| fields.get_timestamp("afterClusterTime").ok());
        let connection = self.connections.get_mut(&request.connection);
        let Some(connection) = connection.filter(|connection| connection.is_awaiting(request)) else { return Ok(()) };
        let Some(ActiveRequest { session_request, .. }) = &mut connection.request else { return Ok(()) };
        *session_request = SessionRequest::new(action, session_time);
        let Some(mapper) = request.driver.mapper else { return Ok(()) };
        let is_first = matches!(request.role, TransactionRole::First(_));
        if let Some((user, number)) = request.transaction {
            self.sessions.update_attempt(user, number, |attempt| {
                let create_guard = || RerunGuard::new(mapper, *session_request, is_first, context.get_unix_time_ms());
                let guard = attempt.rerun_guard.get_or_insert_with(create_guard);
                guard.record_connection(self.now, &mut connection.usage);
                guard.record_statement(session_request, Document::new(command.body.as_bytes()));
            });
        }
        session_request.check_session(mapper, is_first)
    }

    /// Returns `None` if the request's transaction has no guard on this front. A pool's older connections may lack the
    /// mapper's name, so the request's own connection does not decide that.
    fn update_guard<R>(&mut self, request: &ClientRequest, update: impl FnOnce(&mut RerunGuard) -> R) -> Option<R> {
        let number = request.role.get_transaction().filter(|_| !request.driver.is_sequential)?;
        let user = self.find_connection(request)?.get_session_user()?.id;
        self.sessions.update_attempt(user, number, |attempt| attempt.rerun_guard.as_mut().map(update))?
    }

    pub(super) fn adjust_mapper_failure(&mut self, request: &ClientRequest, failure: Failure) -> Failure {
        let active = self.find_connection(request).and_then(|connection| connection.request.as_ref());
        let Some(session_request) = active.map(|active| active.session_request) else { return failure };
        let is_first = matches!(request.role, TransactionRole::First(_));
        match (
            self.update_guard(request, |guard| guard.adjust_failure(session_request, failure.clone())),
            request.driver.mapper,
        ) {
            (Some(failure), _) => failure,
            (None, Some(mapper)) => session_request.adjust_unguarded_failure(mapper, is_first, failure),
            (None, None) => failure,
        }
    }

    /// Returns `None` if `request` has been answered.
    pub(super) fn compute_operation_time(
        &mut self,
        context: &dyn Context,
        request: &ClientRequest,
        reply: &[u8],
    ) -> Option<Timestamp> {
        let connection = self.find_connection(request)?;
        let (session_request, open_time) = (connection.request.as_ref()?.session_request, connection.open_time);
        let guarded_time = self.update_guard(request, |guard| {
            guard.record_reply(session_request, is_success(reply), open_time, context.get_unix_time_ms())
        });
        // A request can fail before its `afterClusterTime` is read.
        let may_hide_mark = || request.role.get_transaction().is_some() || !is_success(reply);
        Some(match guarded_time {
            Some(time) => time,
            None if request.driver.mapper.is_some() && may_hide_mark() => {
                session_request.get_unguarded_time(is_success(reply), context.get_unix_time_ms())
            }
            None => session_request.get_plain_time(self.reply_encoder.unix_time_s),
        })
    }
}
