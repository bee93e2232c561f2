//! Connects requests and replies to the `RerunGuard` of their transaction, and selects the `operationTime` of a reply.

use super::ActiveRequest;
use super::reply::{ClientRequest, is_success};
use crate::commands::parser::Command;
use crate::compatibility::rerun_guard::{Action, RerunGuard, SessionRequest};
use crate::compatibility::session_mark::{MIN_TIME, convert_from_bits};
use crate::failure::Failure;
use crate::worker::FrontWorker;
use bson::Timestamp;
use hearthdb_base::CommitTime;
use hearthdb_document::Document;
use hearthdb_protocol::worker::Context;

/// Covers `ShardTime::MAX_LAG_MS`, the delay of a leader's clock readings, and the difference between correct clocks.
const CLOCK_MARGIN_MS: i64 = 250;

impl FrontWorker {
    /// Returns the time for a reply that involves no database. A client can start a change stream at it, so no later commit
    /// of any shard may have an earlier time. That holds while most clocks of each shard are correct.
    pub(crate) fn get_past_time_s(&self, unix_time_ms: i64) -> u32 {
        let time_ms = unix_time_ms.min(self.directory.get_majority_time_ms(self.now) - CLOCK_MARGIN_MS);
        ((time_ms / 1000).max(0) as u32).max(MIN_TIME.time)
    }

    /// The session must have been advanced to the request's `txnNumber`.
    pub(super) fn admit_session_request(
        &mut self,
        context: &dyn Context,
        request: &ClientRequest,
        command: &Command<'_>,
        action: Action,
    ) -> Result<(), Failure> {
        let connection = self.connections.get_mut(&request.connection);
        let Some(connection) = connection.filter(|connection| connection.is_awaiting(request)) else { return Ok(()) };
        let Some(ActiveRequest { session_request, .. }) = &mut connection.request else { return Ok(()) };
        *session_request = SessionRequest::new(action, request.role, request.driver, command.generic.read_concern);
        let Some(mapper) = session_request.find_mapper(request.driver) else {
            // A later statement may reveal a mapper, whose marks must exceed the session's time.
            if let Some((user, number)) = request.transaction
                && let Some(time) = session_request.find_future_session_time(context.get_unix_time_ms())
            {
                self.sessions.update_attempt(user, number, |attempt| attempt.future_session_time = Some(time));
            }
            return Ok(());
        };
        if let Some((user, number)) = request.transaction {
            let unix_time_ms = context.get_unix_time_ms();
            let result = self.sessions.update_attempt(user, number, |attempt| {
                let future_time = attempt.future_session_time;
                let create_guard = || {
                    Box::new(RerunGuard::new(mapper, number, request.role, session_request, future_time, unix_time_ms))
                };
                let guard = attempt.rerun_guard.get_or_insert_with(create_guard);
                guard.record_statement(self.now, &mut connection.usage);
                guard.check_statement(session_request, Document::new(command.body.as_bytes()))
            });
            result.transpose()?;
        }
        session_request.check_session(mapper)
    }

    /// Returns `None` if the request's transaction has no guard on this front. A pool's older connections may lack the
    /// mapper's name, so the request's own connection does not decide that.
    fn update_guard<R>(&mut self, request: &ClientRequest, update: impl FnOnce(&mut RerunGuard) -> R) -> Option<R> {
        let number = request.role.get_transaction().filter(|_| !request.driver.is_sequential)?;
        let user = self.find_connection(request)?.get_session_user()?.id;
        self.sessions.update_attempt(user, number, |attempt| attempt.rerun_guard.as_deref_mut().map(update))?
    }

    pub(super) fn adjust_mapper_failure(&mut self, request: &ClientRequest, failure: Failure) -> Failure {
        let active = self.find_connection(request).and_then(|connection| connection.request.as_ref());
        let Some(session_request) = active.map(|active| active.session_request) else { return failure };
        match (
            self.update_guard(request, |guard| guard.adjust_failure(session_request, failure.clone())),
            request.driver.mapper,
        ) {
            (Some(failure), _) => failure,
            (None, Some(mapper)) => session_request.adjust_unguarded_failure(request.role, mapper, failure),
            (None, None) => failure,
        }
    }

    /// `time` is from the store's response, or 0.
    pub(crate) fn set_operation_time(&mut self, request: &ClientRequest, time: CommitTime) {
        if let Some(active) = self.find_connection(request).and_then(|connection| connection.request.as_mut()) {
            active.session_request.store_time = (time.0 > 0).then(|| convert_from_bits(time.0));
        }
    }

    /// Returns `None` if `request` has a response.
    pub(super) fn compute_operation_time(
        &mut self,
        context: &dyn Context,
        request: &ClientRequest,
        reply: &[u8],
    ) -> Option<Timestamp> {
        let connection = self.find_connection(request)?;
        let (session_request, open_time) = (connection.request.as_ref()?.session_request, connection.open_time);
        let (reply, unix_time_ms) = (is_success(reply).then(|| Document::new(reply)), context.get_unix_time_ms());
        let now = self.now;
        let time = self
            .update_guard(request, |guard| guard.record_reply(session_request, reply, (open_time, now), unix_time_ms));
        let is_mapper = request.driver.mapper.is_some();
        time.or_else(|| {
            let times = (unix_time_ms, self.get_past_time_s(unix_time_ms));
            Some(session_request.get_unguarded_time(request.role, is_mapper, reply.is_some(), times))
        })
    }
}
