//! Keeps a driver from running an object mapper's transaction again after one of its writes has been acknowledged.
//!
//! A mapper marks a change as saved when its statement succeeds, so a rerun of the callback can omit that change or apply
//! it twice. A driver reruns after an error with `TransientTransactionError`, and adds that label itself to a network
//! error. The first is prevented by removing the label. For the second, the reply to a write has a mark in its
//! `operationTime`, which the session object sends with its next transaction, on any front.
//!
//! The rerun after an earlier failure is permitted. With Mongoose, it is rejected at a save whose `PendingChanges` may
//! include those of the failed attempt.
//!
//! # Invariants
//! - After an acknowledged write, or if this front cannot rule one out, no error of the transaction invites a rerun.
//! - Only two replies in a transaction have a time above its mark: that of a successful commit, and that of an abort that
//!   no failure of a connection or of the cluster has preceded.

use super::driver::{DriverProperties, ObjectMapper, STATELESS_CALLBACKS_NAME};
use super::pending_changes::{LoadedDocuments, PendingChanges, hash_collection_name};
use super::session_mark::{self, LONG_MARK_RANGE, MIN_TIME, SHORT_MARK_RANGE, build_inexact_time, convert_unix_time};
use crate::commands::parser::{SessionNumber, TransactionRole};
use crate::failure::Failure;
use bson::Timestamp;
use bson::raw::RawDocument;
use hearthdb_base::Instant;
use hearthdb_document::{Document, ErrorCode, Value};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// An abort beside a statement that has run for this long may follow that statement's timeout in the client.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_millis(50);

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
    /// It starts a transaction in a session whose previous one has ended, uncommitted, after an acknowledged write.
    follows_interruption: bool,
    /// Set by `RerunGuard::check_statement`.
    pending_changes: PendingChanges,
    collection_hash: u64,
    /// The time of the request's commit or snapshot, if a store has reported it. It has no mark.
    pub store_time: Option<Timestamp>,
    /// The request is `hello` or `ping`. Any other one could raise the session's time above a commit that it has missed.
    pub requests_clock_time: bool,
}

/// Tells a transaction whether the connection of its latest statement is still in use. Dropped when that closes.
#[derive(Default)]
pub struct ConnectionUse {
    last_request_time_us: Option<Arc<AtomicU64>>,
}

/// The state of one transaction of an object mapper.
pub struct RerunGuard {
    mapper: ObjectMapper,
    transaction: SessionNumber,
    /// At least the time that the session had at the transaction's start.
    start_time: Timestamp,
    /// The application's objects may differ from those before the callback, above all after an acknowledged write.
    has_changed_objects: bool,
    /// The transaction has failed in a way after which an application or its driver is likely to repeat it.
    is_interrupted: bool,
    /// Only for Mongoose. Outside a rerun it is dropped at the first acknowledged write.
    loaded_documents: Option<LoadedDocuments>,
    /// `ConnectionUse::last_request_time_us` of the latest statement's connection.
    last_request_time_us: Weak<AtomicU64>,
    last_statement_time: Instant,
    outstanding_statement_count: u32,
}

fn forbid_rerun(Failure { mut error, .. }: Failure) -> Failure {
    error.message += &format!(
        "; nothing was written, and there is no automatic retry, in which an object mapper could omit or double writes: \
         load the documents again and repeat the transaction in a new session, or, if every callback loads the documents \
         that it saves, connect with driverInfo {{name: \"{STATELESS_CALLBACKS_NAME}\"}}"
    );
    error.into()
}

impl ConnectionUse {
    pub fn record_request(&self, now: Instant) {
        self.last_request_time_us.iter().for_each(|time_us| time_us.store(now.as_micros(), Ordering::Relaxed));
    }
}

impl SessionRequest {
    pub fn new(
        action: Action,
        role: TransactionRole,
        driver: DriverProperties,
        read_concern: Option<&RawDocument>,
    ) -> Self {
        let read_concern = read_concern.map_or(Document::EMPTY, |fields| Document::new(fields.as_bytes()));
        let session_time = match read_concern.get("afterClusterTime") {
            Value::Timestamp(bits) => Some(Timestamp { time: (bits >> 32) as u32, increment: bits as u32 }),
            _ => None,
        };
        let follows_interruption = matches!((role, session_time), (TransactionRole::First(number), Some(time)) if {
            // A pool's older connections may lack the mapper's name. Node.js shares only a read concern with a level.
            let has_level = read_concern.get("level").as_str().is_some();
            let is_own_time = driver.mapper.is_some_and(|mapper| mapper != ObjectMapper::Mongoose || !has_level);
            session_mark::follows_write(time, number, if is_own_time { LONG_MARK_RANGE } else { SHORT_MARK_RANGE })
        });
        Self { action, session_time, follows_interruption, ..Self::default() }
    }

    /// Returns the mapper whose guard the request's transaction needs.
    pub fn find_mapper(&self, driver: DriverProperties) -> Option<ObjectMapper> {
        driver.mapper.or(self.follows_interruption.then_some(ObjectMapper::Other))
    }

    /// Returns the request's `afterClusterTime` if it is ahead of `unix_time_ms`, as the time of a shard's commit can be.
    pub fn find_future_session_time(&self, unix_time_ms: i64) -> Option<Timestamp> {
        self.session_time.filter(|time| *time > convert_unix_time(unix_time_ms))
    }

    pub fn check_session(&self, mapper: ObjectMapper) -> Result<(), Failure> {
        if self.follows_interruption {
            let message = "the previous transaction of this session was interrupted after a write";
            return Err(forbid_rerun(Failure::new(ErrorCode::WriteConflict, message)));
        }
        if (mapper, self.action) == (ObjectMapper::Django, Action::Write) && self.has_write_mark() {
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
        is_mapper: bool,
        is_success: bool,
        (unix_time_ms, past_time_s): (i64, u32),
    ) -> Timestamp {
        let may_hide_mark = match (self.action, role.get_transaction()) {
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
        match (role, self.action) {
            (TransactionRole::First(_), _) | (_, Action::Commit { is_read_only: true }) => failure,
            _ => adjust_split_failure(Some(mapper), failure),
        }
    }
}

/// Returns the error for a request of a transaction in which another front may have acknowledged a write.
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
            start_time,
            // Such a transaction is rejected. Its other statements and its abort must not permit a rerun either.
            has_changed_objects: request.follows_interruption,
            is_interrupted: request.follows_interruption,
            loaded_documents: (mapper == ObjectMapper::Mongoose).then(LoadedDocuments::default),
            last_request_time_us: Weak::new(),
            last_statement_time: Instant::default(),
            outstanding_statement_count: 0,
        }
    }

    pub fn record_statement(&mut self, now: Instant, connection: &mut ConnectionUse) {
        self.last_statement_time = now;
        self.outstanding_statement_count += 1;
        self.last_request_time_us = Arc::downgrade(connection.last_request_time_us.get_or_insert_default());
        connection.record_request(now);
    }

    /// Rejects a rerun's write that may add to the changes of a failed attempt.
    pub fn check_statement(&mut self, request: &mut SessionRequest, command: Document<'_>) -> Result<(), Failure> {
        let Some(loaded_documents) = &mut self.loaded_documents else { return Ok(()) };
        request.collection_hash = hash_collection_name(command);
        request.pending_changes = loaded_documents.inspect_command(request.collection_hash, command);
        let PendingChanges { may_be_doubled, amounts, .. } = request.pending_changes;
        let has_other_amounts =
            amounts.is_some_and(|amounts| session_mark::has_other_amounts(self.start_time, amounts));
        // The rejected write was the first one, so only the first write repeats it.
        if self.is_rerun() && (may_be_doubled || (has_other_amounts && !self.has_changed_objects)) {
            (self.has_changed_objects, self.is_interrupted) = (true, true);
            let message = "this rerun's update may include the unsaved changes of the previous attempt";
            return Err(forbid_rerun(Failure::new(ErrorCode::WriteConflict, message)));
        }
        Ok(())
    }

    fn is_rerun(&self) -> bool {
        session_mark::is_rerun(self.start_time, self.transaction)
    }

    pub fn adjust_failure(&mut self, request: SessionRequest, failure: Failure) -> Failure {
        if !failure.is_transient() || request.action == Action::Abort {
            return failure;
        }
        self.is_interrupted = true;
        self.has_changed_objects |= request.pending_changes.saves_outside_array;
        if self.mapper != ObjectMapper::Django && self.has_changed_objects { forbid_rerun(failure) } else { failure }
    }

    /// Returns the `operationTime`. `reply` is `None` for an error. `open_time` is that of the request's connection.
    pub fn record_reply(
        &mut self,
        request: SessionRequest,
        reply: Option<Document<'_>>,
        (open_time, now): (Instant, Instant),
        unix_time_ms: i64,
    ) -> Timestamp {
        self.has_changed_objects |= reply.is_some() && request.action == Action::Write;
        let is_statement = matches!(request.action, Action::Read | Action::Write);
        self.outstanding_statement_count = self.outstanding_statement_count.saturating_sub(is_statement.into());
        let is_open = reply.is_some() && is_statement;
        let needs_documents = is_open && (!self.has_changed_objects || self.is_rerun());
        match (&mut self.loaded_documents, reply.filter(|_| needs_documents)) {
            (Some(loaded_documents), Some(reply)) => loaded_documents.record_reply(request.collection_hash, reply),
            _ => self.loaded_documents = None,
        }
        let removes_mark = match request.action {
            Action::Commit { .. } => reply.is_some(),
            Action::Abort => {
                !(self.is_interrupted || self.may_follow_network_error(open_time) || self.may_follow_timeout(now))
            }
            Action::Read | Action::Write => false,
        };
        let mark = session_mark::build_write_mark(self.start_time, self.transaction);
        if removes_mark {
            let min_time = session_mark::build_next_time(mark).max(convert_unix_time(unix_time_ms));
            let commit_time = request.store_time.filter(|time| *time > mark);
            commit_time.unwrap_or(build_inexact_time(min_time))
        } else if self.has_changed_objects {
            mark
        } else if self.is_interrupted && self.mapper == ObjectMapper::Mongoose {
            session_mark::build_rerun_mark(self.start_time, self.transaction, request.pending_changes.amounts)
        } else {
            MIN_TIME
        }
    }

    /// A driver closes the connection that has failed or timed out. After a failure it also reuses none of its other
    /// connections, so its abort arrives on one that opened after their last requests. A pool that has only grown keeps
    /// using them. That a connection is open proves nothing, because a reset may reach only the client.
    fn may_follow_network_error(&self, abort_open_time: Instant) -> bool {
        let last_request_time_us = self.last_request_time_us.upgrade();
        last_request_time_us.is_none_or(|time_us| time_us.load(Ordering::Relaxed) < abort_open_time.as_micros())
    }

    /// After a timeout a driver keeps its other connections, and its abort can overtake the disconnect.
    fn may_follow_timeout(&self, now: Instant) -> bool {
        self.outstanding_statement_count > 0 && now - self.last_statement_time >= MIN_CLIENT_TIMEOUT
    }
}
