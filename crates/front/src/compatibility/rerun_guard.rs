//! Keeps a driver from running an object mapper's transaction again after one of its writes has been acknowledged.
//!
//! A mapper marks a change as saved when its statement succeeds, so a rerun of the callback can omit that change or apply
//! it twice. A driver reruns after an error with `TransientTransactionError`, and adds that label itself to a network
//! error. The first is prevented by removing the label. For the second, the reply to a write has a mark in its
//! `operationTime`, which the session object sends with its next transaction, on any front.
//!
//! Mongoose and Beanie mark the changes of a bulk save as saved also if no front receives it. So their reads get an open
//! mark, which has the same effect. A labelled error or a commit replaces it. No abort does so in an application
//! that has sent a bulk save. In others, it does if no write is in progress and the driver has kept its pool since the last read.
//!
//! The rerun after a labelled error is permitted, and has a mark too. With Mongoose, it is rejected at a save whose
//! `PendingChanges` may include those of the failed attempt. With Beanie, its commit is rejected unless it has
//! repeated the assignments of the failed write.
//!
//! # Invariants
//! - After an acknowledged write, or if this front cannot rule one out, no error of the transaction invites a rerun.
//! - Only a successful commit has a time above its transaction's write mark. An abort proves nothing, because the driver sends
//!   the same one after an error that no front has seen, such as the timeout of its pool.

use super::driver::{DriverProperties, ObjectMapper, STATELESS_CALLBACKS_NAME};
use super::ended_marks::SessionMark;
use super::omitted_saves::StatementShape;
use super::pending_changes::{LoadedDocuments, PendingChanges, hash_collection_name};
use super::pool_generation::ReplyConnection;
use super::saved_documents::SavedDocuments;
use super::session_mark::{self, LONG_MARK_RANGE, MIN_TIME, build_inexact_time, convert_unix_time};
use crate::commands::parser::{Command, SessionNumber, TransactionRole};
use crate::failure::Failure;
use bson::Timestamp;
use hearthdb_document::{Document, ErrorCode, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Action {
    /// Also any request that fails before it is classified.
    #[default]
    Read,
    Write,
    Commit {
        /// According to the `recoveryToken`.
        is_read_only: bool,
    },
    Abort,
}

/// The properties of a request that select its `operationTime` and its labels.
#[derive(Clone, Copy, Debug, Default)]
pub struct SessionRequest {
    action: Action,
    /// The request's `afterClusterTime`.
    session_time: Option<Timestamp>,
    /// It starts a transaction in a session whose previous one has left a write mark or an open mark.
    follows_interruption: bool,
    /// It starts a transaction in a session that has a rerun mark.
    is_rerun: bool,
    /// One of those two may be true only because of another session object. If the driver resends the request, it has the
    /// time of its own object.
    pub may_have_foreign_mark: bool,
    /// `follows_interruption` may be true only because of another session object, and the driver cannot resend the request.
    may_have_ended_mark: bool,
    /// The read concern has a level, so that the driver may share it between its sessions.
    has_level: bool,
    /// Only for a client that may hide Mongoose.
    pub shape: StatementShape,
    /// The reply is an error that invites a rerun.
    pub has_transient_failure: bool,
    /// Mongoose may mark documents as saved although the request fails.
    may_hide_failure: bool,
    pending_changes: PendingChanges,
    pub collection_hash: u64,
    /// The time of the request's commit or snapshot, if a store has reported it. It has no mark.
    pub store_time: Option<Timestamp>,
    /// The request is `hello` or `ping`. Any other one could raise the session's time above a commit that it has missed.
    pub requests_clock_time: bool,
}

/// The state of one transaction of an object mapper.
pub struct RerunGuard {
    mapper: ObjectMapper,
    transaction: SessionNumber,
    /// If false, the client may be a plain program, and no write counts. It has no name, and has sent nothing like a save.
    is_mapper_confirmed: bool,
    /// A reply of the transaction to a client without a name has had Mongoose's version key.
    pub has_returned_version_key: bool,
    /// At least the time that the session had at the transaction's start.
    start_time: Timestamp,
    is_rerun: bool,
    /// Of the rejected write of an earlier attempt.
    previous_digest: Option<u32>,
    /// Of this attempt's first rejected write.
    rejected_digest: Option<u32>,
    has_repeated_digest: bool,
    /// The highest one that a reply has had.
    rerun_mark: Option<Timestamp>,
    /// Of the last reply that has had the open mark.
    read_connection: Option<ReplyConnection>,
    has_unanswered_write: bool,
    has_acknowledged_write: bool,
    /// The application's objects may differ from those before the callback, above all after an acknowledged write.
    has_changed_objects: bool,
    /// The transaction has failed in a way after which an application or its driver is likely to repeat it.
    is_interrupted: bool,
    /// Only for Mongoose and Beanie. Outside a rerun it is dropped at the first acknowledged write.
    loaded_documents: Option<LoadedDocuments>,
}

fn forbid_rerun(Failure { mut error, .. }: Failure) -> Failure {
    error.message += &format!(
        "; nothing was written, and there is no automatic retry, in which an object mapper could omit or double writes: \
         load the documents again and repeat the transaction in a new session, or, if every callback loads the documents \
         that it saves, connect with driverInfo {{name: \"{STATELESS_CALLBACKS_NAME}\"}}"
    );
    error.into()
}

impl SessionRequest {
    pub fn new(action: Action, driver: DriverProperties, command: &Command<'_>) -> Self {
        let read_concern =
            command.generic.read_concern.map_or(Document::EMPTY, |fields| Document::new(fields.as_bytes()));
        let has_level = read_concern.get("level").as_str().is_some();
        let Value::Timestamp(bits) = read_concern.get("afterClusterTime") else {
            return Self { action, has_level, ..Self::default() };
        };
        let time = session_mark::convert_from_bits(bits);
        let mut request = Self { action, has_level, session_time: Some(time), ..Self::default() };
        // Django saves whole documents, so its reruns are safe.
        if let TransactionRole::First(number) = command.role
            && driver.mapper != Some(ObjectMapper::Django)
        {
            let is_shared = driver.shares_read_concern && has_level;
            let rerun_range = if is_shared && !driver.can_resend_first_statement { 1 } else { LONG_MARK_RANGE };
            request.follows_interruption = session_mark::follows_write(time, number);
            request.is_rerun = session_mark::is_rerun(time, number, rerun_range);
            request.may_have_foreign_mark =
                is_shared && driver.can_resend_first_statement && (request.follows_interruption || request.is_rerun);
            request.may_have_ended_mark =
                is_shared && !driver.can_resend_first_statement && request.follows_interruption;
        }
        request
    }

    /// Returns the write mark for which the request is refused, unless `EndedMarks` has it.
    pub fn find_shared_mark(&self, transaction: SessionNumber) -> Option<SessionMark> {
        let time = self.session_time.filter(|_| self.may_have_ended_mark)?;
        Some((transaction.session, session_mark::convert_to_bits(time)))
    }

    pub fn ignore_shared_mark(&mut self) {
        (self.follows_interruption, self.may_have_ended_mark) = (false, false);
    }

    /// Returns the time of a first statement's session object, unless a read concern may share that with other objects.
    pub fn find_own_start_time(&self, role: TransactionRole) -> Option<Timestamp> {
        (matches!(role, TransactionRole::First(_)) && !self.has_level).then(|| self.session_time.unwrap_or(MIN_TIME))
    }

    /// Called for each statement of a mapper's transaction, before any check can fail it. Returns what a write may save.
    pub fn inspect_statement(&mut self, mapper: ObjectMapper, command: &Command<'_>) -> Option<SavedDocuments> {
        let body = Document::new(command.body.as_bytes());
        self.collection_hash = hash_collection_name(body);
        if self.action != Action::Write || mapper == ObjectMapper::Django {
            return None;
        }
        if let TransactionRole::First(_) = command.role {
            self.pending_changes = LoadedDocuments::default().inspect_command(self.collection_hash, body);
        }
        let saved =
            (mapper == ObjectMapper::Mongoose).then(|| SavedDocuments::from_command(command.name, &command.body));
        self.may_hide_failure = saved.as_ref().is_some_and(|saved| saved.may_have_other_batch);
        saved
    }

    pub fn is_commit(&self) -> bool {
        matches!(self.action, Action::Commit { .. })
    }

    pub fn is_abort(&self) -> bool {
        self.action == Action::Abort
    }

    /// Returns the mapper whose guard the request's transaction needs.
    pub fn find_mapper(&self, driver: DriverProperties) -> Option<ObjectMapper> {
        // A pool's older connections may lack the name, which Beanie adds to a client that exists.
        let unnamed_mapper = if driver.may_hide_mongoose { ObjectMapper::Mongoose } else { ObjectMapper::Beanie };
        driver.mapper.or((self.follows_interruption || self.is_rerun).then_some(unnamed_mapper))
    }

    /// Returns whether a failure that has preceded the creation of a `RerunGuard` must mark the session.
    pub fn needs_failure_mark(&self, role: TransactionRole) -> bool {
        matches!(role, TransactionRole::First(_)) && !self.follows_interruption
    }

    /// Returns the request's `afterClusterTime` if it is ahead of `unix_time_ms`, as the time of a shard's commit can be.
    pub fn find_future_session_time(&self, unix_time_ms: i64) -> Option<Timestamp> {
        self.session_time.filter(|time| *time > convert_unix_time(unix_time_ms))
    }

    pub fn is_write(&self) -> bool {
        self.action == Action::Write
    }

    pub fn check_session(&self, role: TransactionRole, mapper: ObjectMapper) -> Result<(), Failure> {
        if self.follows_interruption {
            let message = "the previous transaction of this session was interrupted after a write or by a network \
                           error, or the session was advanced to the operationTime of such a transaction";
            return Err(forbid_rerun(Failure::new(ErrorCode::WriteConflict, message)));
        }
        if (mapper, self.action, role.get_transaction()) == (ObjectMapper::Django, Action::Write, None)
            && self.has_write_mark()
        {
            let message = "the write was refused: Django has kept the session of a failed commit, and starts no \
                           transaction while it has one; call connection.close_pool()";
            return Err(Failure::new(ErrorCode::WriteConflict, message));
        }
        Ok(())
    }

    fn has_write_mark(&self) -> bool {
        self.session_time.is_some_and(session_mark::is_write_mark)
    }

    /// Returns the `operationTime` for a request without a `RerunGuard`. It must not hide a mark from another front, or
    /// one that the request has failed too early to read.
    pub fn get_unguarded_time(
        &self,
        role: TransactionRole,
        mapper: Option<ObjectMapper>,
        is_success: bool,
        (unix_time_ms, past_time_s): (i64, u32),
    ) -> Timestamp {
        let is_mapper = mapper.is_some();
        let may_hide_mark = match (self.action, role.get_transaction()) {
            (Action::Commit { .. }, Some(number)) if !is_success && mapper == Some(ObjectMapper::Django) => {
                return session_mark::build_write_mark(MIN_TIME, number);
            }
            (Action::Commit { is_read_only: true }, _) if is_success && !is_mapper => return MIN_TIME,
            (Action::Commit { .. }, _) if is_success => {
                return self.store_time.unwrap_or(build_inexact_time(convert_unix_time(unix_time_ms)));
            }
            (action, Some(_)) => {
                is_mapper || action == Action::Abort || !is_success && !matches!(role, TransactionRole::First(_))
            }
            (_, None) => is_mapper && !is_success,
        };
        if may_hide_mark || self.has_write_mark() {
            return MIN_TIME;
        }
        let clock_time = Timestamp { time: (unix_time_ms / 1000) as u32, increment: 1 };
        match self.store_time {
            // A later statement may reveal a mapper, whose guard then starts at the clock's time.
            Some(time) if role.get_transaction().is_some() => time.min(clock_time).max(MIN_TIME),
            Some(time) => time.max(MIN_TIME),
            None if self.requests_clock_time => Timestamp { time: past_time_s, increment: 1 },
            None => self.session_time.unwrap_or(MIN_TIME),
        }
    }

    /// Returns the error for a request without a `RerunGuard`.
    pub fn adjust_unguarded_failure(&self, role: TransactionRole, mapper: ObjectMapper, failure: Failure) -> Failure {
        let may_be_outside_save = self.may_hide_failure || self.pending_changes != PendingChanges::default();
        match (role, self.action) {
            (TransactionRole::First(_), _) if !may_be_outside_save => failure,
            (_, Action::Commit { is_read_only: true }) => failure,
            _ => adjust_split_failure(Some(mapper), failure),
        }
    }
}

/// Returns the error for a request of a transaction whose writes no guard on this front knows.
pub fn adjust_split_failure(mapper: Option<ObjectMapper>, failure: Failure) -> Failure {
    let tracks_changes = mapper.is_some_and(|mapper| mapper != ObjectMapper::Django);
    if tracks_changes && failure.is_transient() { forbid_rerun(failure) } else { failure }
}

impl RerunGuard {
    pub fn new(
        mapper: ObjectMapper,
        transaction: SessionNumber,
        role: TransactionRole,
        request: &SessionRequest,
        future_session_time: Option<Timestamp>,
        unix_time_ms: i64,
    ) -> Self {
        let start_time = match role {
            TransactionRole::First(_) => request.session_time.unwrap_or(MIN_TIME),
            // Earlier statements have used a connection that predates the mapper's name, and have got the clock's time.
            _ => convert_unix_time(unix_time_ms).max(future_session_time.unwrap_or(MIN_TIME)),
        };
        Self {
            mapper,
            transaction,
            is_mapper_confirmed: false,
            has_returned_version_key: false,
            start_time,
            is_rerun: request.is_rerun,
            previous_digest: session_mark::find_digest(start_time).filter(|_| request.is_rerun),
            rejected_digest: None,
            has_repeated_digest: false,
            rerun_mark: None,
            read_connection: None,
            has_unanswered_write: false,
            has_acknowledged_write: false,
            // Such a transaction is rejected. Its other statements and its abort must not permit a rerun either.
            // Django keeps the session of any failed commit, whether or not the transaction has written.
            has_changed_objects: request.follows_interruption || mapper == ObjectMapper::Django,
            is_interrupted: false,
            loaded_documents: matches!(mapper, ObjectMapper::Mongoose | ObjectMapper::Beanie)
                .then(LoadedDocuments::default),
        }
    }

    /// With `has_earlier_write`, a write that preceded the mapper's recognition has been acknowledged, and may be a save.
    pub fn confirm_mapper(&mut self, has_earlier_write: bool) {
        self.is_mapper_confirmed = true;
        self.has_acknowledged_write |= has_earlier_write;
        self.has_changed_objects |= has_earlier_write;
    }

    /// Returns what the rerun of a rejected write with `changes` is compared with.
    fn compute_digest(&self, changes: PendingChanges) -> Option<u32> {
        match self.mapper {
            ObjectMapper::Mongoose => changes.amounts.map(session_mark::digest_amounts),
            ObjectMapper::Beanie => changes.assignment_hash.map(session_mark::digest_assignments),
            ObjectMapper::Other | ObjectMapper::Django => None,
        }
    }

    /// Rejects a rerun's write that may add to the changes of a failed attempt.
    pub fn check_statement(&mut self, request: &mut SessionRequest, command: Document<'_>) -> Result<(), Failure> {
        self.has_unanswered_write |= request.is_write();
        let Some(loaded_documents) = self.loaded_documents.as_mut().filter(|_| self.is_mapper_confirmed) else {
            return Ok(());
        };
        request.pending_changes = loaded_documents.inspect_command(request.collection_hash, command);
        let digests = self.compute_digest(request.pending_changes).zip(self.previous_digest);
        self.has_repeated_digest |= digests.is_some_and(|(digest, previous)| digest == previous);
        // The rejected write was the first one, so only the first write repeats it.
        let has_other_amounts = !self.has_acknowledged_write
            && digests.is_some_and(|(digest, previous)| session_mark::has_other_amounts(digest, previous));
        if self.is_rerun
            && self.mapper == ObjectMapper::Mongoose
            && (request.pending_changes.may_be_doubled || has_other_amounts)
        {
            return Err(
                self.reject_rerun("this rerun's update may include the unsaved changes of the previous attempt")
            );
        }
        Ok(())
    }

    /// Rejects a rerun that may have omitted the changes of a failed attempt.
    pub fn check_commit(&mut self) -> Result<(), Failure> {
        match self.mapper == ObjectMapper::Beanie && self.previous_digest.is_some() && !self.has_repeated_digest {
            true => Err(self.reject_rerun("this rerun has not repeated the failed update of the previous attempt")),
            false => Ok(()),
        }
    }

    pub fn reject_rerun(&mut self, message: &str) -> Failure {
        self.has_changed_objects = true;
        forbid_rerun(Failure::new(ErrorCode::WriteConflict, message))
    }

    pub fn adjust_failure(&mut self, request: SessionRequest, failure: Failure) -> Failure {
        if !failure.is_transient() || request.action == Action::Abort || self.mapper == ObjectMapper::Django {
            return failure;
        }
        self.is_interrupted = true;
        self.rejected_digest = self.rejected_digest.or(self.compute_digest(request.pending_changes));
        self.has_changed_objects |= match self.mapper {
            ObjectMapper::Mongoose => request.pending_changes.saves_outside_array || request.may_hide_failure,
            // A mark has room for one update that the next attempt must repeat.
            _ => self.rejected_digest.zip(self.previous_digest).is_some_and(|(digest, previous)| digest != previous),
        };
        if self.has_changed_objects { forbid_rerun(failure) } else { failure }
    }

    /// Returns the `operationTime`. `reply` is `None` for an error. `connection` is `None` for a statement without a mapper's
    /// name, and for the abort of an application that has sent a bulk save.
    pub fn record_reply(
        &mut self,
        request: SessionRequest,
        reply: Option<Document<'_>>,
        connection: Option<ReplyConnection>,
        unix_time_ms: i64,
    ) -> Timestamp {
        let is_acknowledged_write = reply.is_some() && request.action == Action::Write && self.is_mapper_confirmed;
        self.has_acknowledged_write |= is_acknowledged_write;
        self.has_unanswered_write &= !request.is_write();
        // Also a write that saves no document counts, because a save after it may never reach a front.
        self.has_changed_objects |= is_acknowledged_write;
        let is_open = reply.is_some() && matches!(request.action, Action::Read | Action::Write);
        let needs_documents = is_open && (!self.has_acknowledged_write || self.is_rerun);
        match (&mut self.loaded_documents, reply.filter(|_| needs_documents)) {
            (Some(loaded_documents), Some(reply)) => loaded_documents.record_reply(request.collection_hash, reply),
            _ => self.loaded_documents = None,
        }
        let removes_mark = match request.action {
            Action::Commit { .. } => reply.is_some(),
            Action::Abort => self.mapper == ObjectMapper::Django,
            Action::Read | Action::Write => false,
        };
        let open_mark = session_mark::build_write_mark(self.start_time, self.transaction);
        // A rerun mark with a digest can exceed the first write mark above `open_mark`, and must not hide a later one.
        let write_mark = session_mark::build_write_mark(self.rerun_mark.unwrap_or(open_mark), self.transaction);
        let replaces_open_mark = self.read_connection.as_ref().is_some_and(|read_connection| match request.action {
            Action::Commit { .. } => true,
            Action::Abort => {
                !self.has_unanswered_write
                    && connection.as_ref().is_some_and(|connection| read_connection.has_same_generation(connection))
            }
            Action::Read | Action::Write => false,
        });
        let has_bulk_saves =
            self.is_mapper_confirmed && matches!(self.mapper, ObjectMapper::Mongoose | ObjectMapper::Beanie);
        if removes_mark {
            let min_time = session_mark::build_next_time(write_mark).max(convert_unix_time(unix_time_ms));
            request.store_time.filter(|time| *time > write_mark).unwrap_or(build_inexact_time(min_time))
        } else if self.has_changed_objects {
            write_mark
        } else if request.action == Action::Abort && self.read_connection.is_some() && !replaces_open_mark {
            // The driver may not have received the labelled error that has set `is_interrupted`.
            MIN_TIME
        } else if self.is_interrupted || replaces_open_mark && self.is_rerun {
            // The rejected write of an earlier attempt is compared until another write is rejected.
            let digest = self.rejected_digest.or(self.previous_digest);
            let mark = session_mark::build_rerun_mark(open_mark, self.transaction, digest);
            *self.rerun_mark.insert(self.rerun_mark.map_or(mark, |previous| previous.max(mark)))
        } else if replaces_open_mark {
            build_inexact_time(session_mark::build_next_time(open_mark))
        } else if is_open && has_bulk_saves && connection.is_some() {
            self.read_connection = connection;
            open_mark
        } else {
            MIN_TIME
        }
    }
}
