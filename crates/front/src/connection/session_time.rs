//! Connects requests and replies to the `RerunGuard` of their transaction, and selects the `operationTime` of a reply.

use super::Connection;
use super::reply::{ClientRequest, is_success};
use crate::commands::parser::{Command, SessionNumber};
use crate::compatibility::driver::ObjectMapper;
use crate::compatibility::omitted_saves::StatementShape;
use crate::compatibility::pending_changes::{hash_collection_name, hash_name, is_bulk_save};
use crate::compatibility::rerun_guard::{Action, RerunGuard, SessionRequest};
use crate::compatibility::session_mark::{MIN_TIME, compute_payload, convert_from_bits};
use crate::compatibility::version_keys::{has_version_key, hash_cursor_collection, may_be_save};
use crate::failure::{Failure, RequestKind};
use crate::worker::FrontWorker;
use bson::Timestamp;
use hearthdb_base::CommitTime;
use hearthdb_document::Document;
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::worker::Context;

/// Covers `ShardTime::MAX_LAG_MS`, the delay of a leader's clock readings, and the difference between correct clocks.
const CLOCK_MARGIN_MS: i64 = 250;

impl Connection {
    /// Returns the key of the connection's program in `bulk_saving_applications`.
    fn find_application(&self) -> Option<(UserId, u64)> {
        Some((self.get_session_user()?.id, hash_name(self.application_name.as_deref().unwrap_or_default())))
    }
}

impl FrontWorker {
    /// Returns the time for a reply that involves no database. A client can start a change stream at it, so no later commit
    /// of any shard may have an earlier time. That holds while most clocks of each shard are correct.
    pub(crate) fn get_past_time_s(&self, unix_time_ms: i64) -> u32 {
        let time_ms = unix_time_ms.min(self.directory.get_majority_time_ms(self.now) - CLOCK_MARGIN_MS);
        ((time_ms / 1000).max(0) as u32).max(MIN_TIME.time)
    }

    /// Called before any check can fail `command`. Returns `None` if the driver has been told to resend it.
    pub(super) fn inspect_session_request(
        &mut self,
        context: &mut dyn Context,
        request: &mut ClientRequest,
        command: &Command<'_>,
        action: Action,
    ) -> Option<SessionRequest> {
        let mut session_request = SessionRequest::new(action, request.driver, command);
        if let Some(mark) = command.role.get_transaction().and_then(|number| session_request.find_shared_mark(number))
            && self.shared.ended_marks.contains_mark(mark)
        {
            session_request.ignore_shared_mark();
        }
        if request.driver.may_hide_mongoose && command.role.get_transaction().is_some() {
            session_request.shape = StatementShape::from_command(command);
        }
        if request.driver.may_hide_mongoose && action == Action::Write {
            let body = Document::new(command.body.as_bytes());
            if command.name == "findAndModify" {
                // Its reply does not name the collection.
                session_request.collection_hash = hash_collection_name(body);
            } else if !self.shared.versioned_collections.is_empty() && self.is_unnamed_save(request, body) {
                request.driver.reveal_mongoose();
            }
        }
        let Some(connection) = self.find_connection(request) else { return Some(session_request) };
        let active = connection.request.as_mut().expect("find_connection requires a request in progress");
        active.session_request = session_request;
        let Some((number, mapper)) = command.role.get_transaction().zip(session_request.find_mapper(request.driver))
        else {
            return Some(session_request);
        };
        let payload = Some(compute_payload(number));
        if session_request.may_have_foreign_mark
            && std::mem::replace(&mut connection.resent_transaction, payload) != payload
        {
            // The reply has the lowest time. A new session object adopts that, and one with a mark keeps its mark.
            self.send_reply(context, request, &Failure::for_resend().build_reply(request.driver), |_| {});
            return None;
        }
        if !request.driver.may_hide_mongoose {
            active.saved_documents = active.session_request.inspect_statement(mapper, command).map(Box::new);
        }
        let session_request = active.session_request;
        if action == Action::Write
            && !request.driver.may_hide_mongoose
            && is_bulk_save(mapper, Document::new(command.body.as_bytes()))
            && let Some((user, name_hash)) = connection.find_application()
        {
            self.shared.bulk_saving_applications.insert_hash(user, name_hash);
        }
        Some(session_request)
    }

    /// Returns whether the program of `request` has sent a bulk save through this front.
    fn is_bulk_saving_application(&mut self, request: &ClientRequest) -> bool {
        let application = self.find_connection(request).and_then(|connection| connection.find_application());
        application.is_some_and(|(user, name_hash)| self.shared.bulk_saving_applications.contains_hash(user, name_hash))
    }

    /// Returns whether the write `command` belongs to a transaction, and may save a document of Mongoose.
    fn is_unnamed_save(&mut self, request: &ClientRequest, command: Document<'_>) -> bool {
        let Some((user, _)) = self.find_transaction(request) else { return false };
        let is_versioned = self.shared.versioned_collections.contains_hash(user, hash_collection_name(command))
            || self.update_guard(request, |guard| guard.has_returned_version_key) == Some(true);
        may_be_save(command, is_versioned)
    }

    /// The session must have been advanced to the request's `txnNumber`.
    pub(super) fn admit_session_request(
        &mut self,
        context: &dyn Context,
        request: &ClientRequest,
        command: &Command<'_>,
        mut session_request: SessionRequest,
    ) -> Result<(), Failure> {
        if request.driver.may_hide_mongoose && session_request.is_commit() {
            self.check_omitted_saves(context, request)?;
        }
        let Some(mapper) = session_request.find_mapper(request.driver) else {
            // A later statement may reveal a mapper, whose marks must exceed the session's time.
            if let Some((user, number)) = request.transaction
                && let Some(time) = session_request.find_future_session_time(context.get_unix_time_ms())
            {
                self.sessions.update_attempt(user, number, |attempt| attempt.future_session_time = Some(time));
            }
            return Ok(());
        };
        if request.transaction.is_some() {
            let body = Document::new(command.body.as_bytes());
            self.create_guard(context, request, mapper);
            let result = self.update_guard(request, |guard| guard.check_statement(&mut session_request, body));
            self.find_session_request(request).into_iter().for_each(|stored| *stored = session_request);
            result.transpose()?;
        } else if session_request.is_commit()
            && let Some(Err(failure)) = self.update_guard(request, RerunGuard::check_commit)
        {
            if let Some((user, number)) = self.find_transaction(request) {
                self.sessions.abort_transaction(user, number);
            }
            return Err(failure);
        }
        if let Some(mark) = request.transaction.and_then(|(_, number)| session_request.find_shared_mark(number))
            && let Some(connection) = self.find_connection(request)
        {
            connection.refused_mark = Some(Box::new(mark));
        }
        session_request.check_session(request.role, mapper)
    }

    /// Rejects the commit of an unnamed client whose rerun shows that it has omitted a save of Mongoose.
    fn check_omitted_saves(&mut self, context: &dyn Context, request: &ClientRequest) -> Result<(), Failure> {
        let Some((user, number)) = self.find_transaction(request) else { return Ok(()) };
        if self.sessions.update_attempt(user, number, |attempt| attempt.statement_counts.has_omitted_save(number))
            != Some(true)
        {
            return Ok(());
        }
        self.sessions.abort_transaction(user, number);
        self.create_guard(context, request, ObjectMapper::Mongoose);
        let message = "this rerun has sent a find by _id in place of an update, as Mongoose does for a saved document";
        self.update_guard(request, |guard| guard.reject_rerun(message)).map_or(Ok(()), Err)
    }

    fn find_session_request(&mut self, request: &ClientRequest) -> Option<&mut SessionRequest> {
        Some(&mut self.find_connection(request)?.request.as_mut()?.session_request)
    }

    /// Returns `None` for a request that cannot have a guard.
    fn find_transaction(&mut self, request: &ClientRequest) -> Option<(UserId, SessionNumber)> {
        let number = request.role.get_transaction().filter(|_| !request.driver.is_sequential)?;
        Some((self.find_connection(request)?.get_session_user()?.id, number))
    }

    /// Keeps the guard that the request's transaction has. Does nothing if that is unknown to this front.
    fn create_guard(&mut self, context: &dyn Context, request: &ClientRequest, mapper: ObjectMapper) {
        let Some(((user, number), session_request)) =
            self.find_transaction(request).zip(self.find_session_request(request).copied())
        else {
            return;
        };
        self.sessions.update_attempt(user, number, |attempt| {
            let (future_time, unix_time_ms) = (attempt.future_session_time, context.get_unix_time_ms());
            let guard = attempt.rerun_guard.get_or_insert_with(|| {
                Box::new(RerunGuard::new(mapper, number, request.role, &session_request, future_time, unix_time_ms))
            });
            if !request.driver.may_hide_mongoose {
                guard.confirm_mapper(attempt.has_unnamed_write);
            }
        });
    }

    /// Returns `None` if the request's transaction has no guard on this front. A pool's older connections may lack the
    /// mapper's name, so the request's own connection does not decide that.
    fn update_guard<R>(&mut self, request: &ClientRequest, update: impl FnOnce(&mut RerunGuard) -> R) -> Option<R> {
        let (user, number) = self.find_transaction(request)?;
        self.sessions.update_attempt(user, number, |attempt| attempt.rerun_guard.as_deref_mut().map(update))?
    }

    pub(super) fn adjust_mapper_failure(
        &mut self,
        context: &dyn Context,
        request: &ClientRequest,
        failure: Failure,
    ) -> Failure {
        let Some(active) = self.find_connection(request).and_then(|connection| connection.request.as_mut()) else {
            return failure;
        };
        active.session_request.has_transient_failure = failure.is_transient();
        let (session_request, saved_documents) = (active.session_request, active.saved_documents.take());
        let mapper = session_request.find_mapper(request.driver);
        if let Some(mapper) =
            mapper.filter(|_| failure.is_transient() && session_request.needs_failure_mark(request.role))
        {
            self.create_guard(context, request, mapper);
        }
        let failure = match (
            self.update_guard(request, |guard| guard.adjust_failure(session_request, failure.clone())),
            request.driver.mapper,
        ) {
            (Some(failure), _) => failure,
            (None, Some(mapper)) => session_request.adjust_unguarded_failure(request.role, mapper, failure),
            (None, None) => failure,
        };
        saved_documents.into_iter().fold(failure, |failure, documents| documents.add_write_errors(failure))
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
        let now = self.now;
        let connection = self.find_connection(request)?;
        let mut session_request = connection.request.as_ref()?.session_request;
        // An abort may use a connection without the mapper's name.
        let may_have_open_mark =
            request.role.get_transaction().is_some() && (request.driver.mapper.is_some() || session_request.is_abort());
        let reply_connection = may_have_open_mark.then(|| connection.describe_reply(now));
        let (reply, unix_time_ms) = (is_success(reply).then(|| Document::new(reply)), context.get_unix_time_ms());
        if request.driver.may_hide_mongoose
            && let Some(reply) = reply.filter(|reply| has_version_key(*reply))
            && let Some(user) = connection.get_session_user().map(|user| user.id)
        {
            session_request.collection_hash = hash_cursor_collection(reply).unwrap_or(session_request.collection_hash);
            self.shared.versioned_collections.insert_hash(user, session_request.collection_hash);
            // The guard records the loaded documents, in case a save follows.
            self.create_guard(context, request, ObjectMapper::Mongoose);
            self.update_guard(request, |guard| guard.has_returned_version_key = true);
        }
        let reply_connection =
            reply_connection.filter(|_| !session_request.is_abort() || !self.is_bulk_saving_application(request));
        let is_unnamed_write = request.driver.may_hide_mongoose && reply.is_some() && session_request.is_write();
        let times = (unix_time_ms, self.get_past_time_s(unix_time_ms));
        let unguarded_time =
            session_request.get_unguarded_time(request.role, request.driver.mapper, reply.is_some(), times);
        let marked_time = self.find_transaction(request).and_then(|(user, number)| {
            self.sessions.update_attempt(user, number, |attempt| {
                attempt.has_unnamed_write |= is_unnamed_write;
                let counts = &mut attempt.statement_counts;
                if request.driver.may_hide_mongoose && reply.is_some() && request.kind != RequestKind::TransactionEnd {
                    let start_time = session_request.find_own_start_time(request.role);
                    counts.record_statement(session_request.shape, start_time, unguarded_time);
                }
                match &mut attempt.rerun_guard {
                    Some(guard) => Some(guard.record_reply(session_request, reply, reply_connection, unix_time_ms)),
                    None => (request.driver.may_hide_mongoose
                        && session_request.is_commit()
                        && session_request.has_transient_failure)
                        .then(|| counts.build_mark(number)),
                }
            })?
        });
        Some(marked_time.unwrap_or(unguarded_time))
    }
}
