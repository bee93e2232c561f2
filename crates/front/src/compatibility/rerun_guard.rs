//! Keeps a driver from running an object mapper's transaction again after one of its writes has been acknowledged.
//!
//! A mapper marks a change as saved when its statement succeeds, so a rerun of the callback can omit that change or apply
//! it twice. A driver reruns after an error with `TransientTransactionError`, and adds that label itself to a network
//! error. The first is prevented by removing the label. For the second, the reply to a write has a *marked*
//! `operationTime`. A session object keeps its highest time and sends it with its next transaction, on any front.
//!
//! A rerun is also unsafe if the refused write itself saves array changes of a document from outside the callback: they stay
//! pending, and the callback adds to them. Mongoose increments `__v` in such a save.
//!
//! # Invariants
//! - After an acknowledged write, or if this front cannot rule one out, no error of the transaction invites a rerun.
//! - Only two replies in a transaction have a time above its mark: that of a successful commit, and that of an abort that
//!   no failure of a connection or of the cluster has preceded.
//! - A mark is the lowest marked time above the session's previous time, so it follows no clock. Any unmarked
//!   time above it can serve as the time of the commit.

use super::driver::{ObjectMapper, STATELESS_CALLBACKS_NAME};
use crate::failure::Failure;
use bson::Timestamp;
use hearthdb_base::Instant;
use hearthdb_document::{Document, ErrorCode};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use xxhash_rust::xxh3::xxh3_64;

/// A time is marked if its increment has all of these bits.
const MARK_BITS: u32 = 0xff;
/// Changes no session's time. Some drivers take 0 seconds for a missing time.
const MIN_TIME: Timestamp = Timestamp { time: 1, increment: 0 };
/// The increment of a clock reading is its milliseconds, shifted by this many bits.
const MILLISECOND_SHIFT: u32 = 20;
const MAX_INSPECTED_UPDATES: usize = 1000;
/// Further collections count as unread.
const MAX_READ_COLLECTIONS: usize = 64;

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
    pub action: Action,
    /// The request's `afterClusterTime`.
    pub session_time: Option<Timestamp>,
    /// Set by `RerunGuard::record_statement`.
    saves_unloaded_array: bool,
}

/// Tells a transaction whether the connection of its latest statement is still in use. Dropped when that closes.
#[derive(Default)]
pub struct ConnectionUse {
    last_request_time_us: Option<Arc<AtomicU64>>,
}

impl ConnectionUse {
    pub fn record_request(&self, now: Instant) {
        self.last_request_time_us.iter().for_each(|time_us| time_us.store(now.as_micros(), Ordering::Relaxed));
    }
}

/// The state of one transaction of an object mapper.
pub struct RerunGuard {
    mapper: ObjectMapper,
    /// At least the time that the session had at the transaction's start.
    start_time: Timestamp,
    has_acknowledged_write: bool,
    /// The hashes of the collections that the transaction has read before its first write.
    read_collections: Vec<u64>,
    /// The transaction has failed in a way after which an application or its driver is likely to repeat it.
    is_interrupted: bool,
    /// `ConnectionUse::last_request_time_us` of the latest statement's connection.
    last_request_time_us: Weak<AtomicU64>,
}

fn is_marked(time: Timestamp) -> bool {
    time.increment & MARK_BITS == MARK_BITS
}

fn convert_unix_time(unix_time_ms: i64) -> Timestamp {
    Timestamp { time: (unix_time_ms / 1000) as u32, increment: ((unix_time_ms % 1000) as u32) << MILLISECOND_SHIFT }
}

/// Returns whether one of the first updates of `command` increments Mongoose's version key.
fn has_version_increment(command: Document<'_>) -> bool {
    let updates = command.get("updates").as_array().into_iter().flat_map(Document::iter_values);
    updates.take(MAX_INSPECTED_UPDATES).any(|update| {
        let increments =
            update.as_document().and_then(|update| update.get("u").as_document()?.get("$inc").as_document());
        increments.is_some_and(|paths| paths.get("__v").is_number())
    })
}

impl SessionRequest {
    pub fn new(action: Action, session_time: Option<Timestamp>) -> Self {
        Self { action, session_time, saves_unloaded_array: false }
    }

    /// Refuses the request of a session whose transaction has ended without a commit after an acknowledged write.
    pub fn check_session(&self, mapper: ObjectMapper, is_first_statement: bool) -> Result<(), Failure> {
        let message = match mapper {
            _ if !self.session_time.is_some_and(is_marked) => return Ok(()),
            ObjectMapper::Django if self.action == Action::Write => {
                "the write was refused: Django has kept the session of a failed commit, and starts no transaction while \
                 it has one; call connection.close_pool()"
            }
            ObjectMapper::ChangeTracking if is_first_statement => {
                return Err(remove_labels(Failure::new(
                    ErrorCode::WriteConflict,
                    "the previous transaction of this session was interrupted after a write",
                )));
            }
            _ => return Ok(()),
        };
        Err(Failure::new(ErrorCode::WriteConflict, message))
    }

    /// Returns the `operationTime` of the reply to a request outside a transaction.
    pub fn get_plain_time(&self, unix_time_s: u32) -> Timestamp {
        let clock_time = Timestamp { time: unix_time_s, increment: 1 };
        self.session_time.map_or(clock_time, |time| if is_marked(time) { time } else { time.max(clock_time) })
    }

    /// Returns the `operationTime` for a mapper's request in a transaction of which this front has no `RerunGuard`.
    pub fn get_unguarded_time(&self, is_success: bool, unix_time_ms: i64) -> Timestamp {
        match self.action {
            Action::Commit { .. } if is_success => convert_unix_time(unix_time_ms),
            _ => MIN_TIME,
        }
    }

    /// Returns the error for such a request. Another front may have acknowledged a write.
    pub fn adjust_unguarded_failure(
        &self,
        mapper: ObjectMapper,
        is_first_statement: bool,
        failure: Failure,
    ) -> Failure {
        let is_unwritten = is_first_statement || self.action == Action::Commit { is_read_only: true };
        match mapper {
            ObjectMapper::ChangeTracking if failure.is_transient() && !is_unwritten => remove_labels(failure),
            _ => failure,
        }
    }
}

fn remove_labels(Failure { mut error, .. }: Failure) -> Failure {
    error.message += &format!(
        "; nothing was written, and there is no automatic retry, in which an object mapper could omit or double writes: \
         load the documents again and repeat the transaction in a new session, or, if every callback loads the documents \
         that it saves, connect with driverInfo {{name: \"{STATELESS_CALLBACKS_NAME}\"}}"
    );
    error.into()
}

/// Returns the error for a statement of a transaction in which another front may have acknowledged a write.
pub fn adjust_split_failure(mapper: Option<ObjectMapper>, failure: Failure) -> Failure {
    if mapper == Some(ObjectMapper::ChangeTracking) && failure.is_transient() {
        remove_labels(failure)
    } else {
        failure
    }
}

impl RerunGuard {
    /// Without `is_first_statement`, earlier statements have used a connection that predates the mapper's name, and
    /// have given the session a time of the clock.
    pub fn new(mapper: ObjectMapper, request: SessionRequest, is_first_statement: bool, unix_time_ms: i64) -> Self {
        let start_time = if is_first_statement { request.session_time } else { Some(convert_unix_time(unix_time_ms)) };
        // `check_session` refuses such a transaction. Its other statements and its abort must not permit a rerun either.
        let follows_interruption = request.session_time.is_some_and(is_marked);
        Self {
            mapper,
            start_time: start_time.unwrap_or(MIN_TIME),
            has_acknowledged_write: follows_interruption,
            read_collections: Vec::new(),
            is_interrupted: follows_interruption,
            last_request_time_us: Weak::new(),
        }
    }

    pub fn record_connection(&mut self, now: Instant, connection: &mut ConnectionUse) {
        self.last_request_time_us = Arc::downgrade(connection.last_request_time_us.get_or_insert_default());
        connection.record_request(now);
    }

    pub fn record_statement(&mut self, request: &mut SessionRequest, command: Document<'_>) {
        let collection = xxh3_64(command.get(command.get_first_name()).as_str().unwrap_or_default().as_bytes());
        if self.has_acknowledged_write || self.read_collections.contains(&collection) {
            return;
        }
        if request.action == Action::Write {
            request.saves_unloaded_array = has_version_increment(command);
        } else if self.read_collections.len() < MAX_READ_COLLECTIONS {
            self.read_collections.push(collection);
        }
    }

    pub fn adjust_failure(&mut self, request: SessionRequest, failure: Failure) -> Failure {
        if !failure.is_transient() || request.action == Action::Abort {
            return failure;
        }
        self.is_interrupted = true;
        match self.mapper {
            ObjectMapper::ChangeTracking if self.has_acknowledged_write || request.saves_unloaded_array => {
                remove_labels(failure)
            }
            _ => failure,
        }
    }

    /// Returns the reply's `operationTime`. `open_time` is that of the request's connection.
    pub fn record_reply(
        &mut self,
        request: SessionRequest,
        is_success: bool,
        open_time: Instant,
        unix_time_ms: i64,
    ) -> Timestamp {
        self.has_acknowledged_write |= is_success && request.action == Action::Write;
        let mark = Timestamp { increment: self.start_time.increment | MARK_BITS, ..self.start_time };
        let removes_mark = match request.action {
            Action::Commit { .. } => is_success,
            Action::Abort => !self.is_interrupted && !self.may_follow_network_error(open_time),
            Action::Read | Action::Write => false,
        };
        if removes_mark {
            let (increment, has_carry) = mark.increment.overflowing_add(1);
            Timestamp { time: mark.time.saturating_add(has_carry.into()), increment }
                .max(convert_unix_time(unix_time_ms))
        } else if self.has_acknowledged_write {
            mark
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
}
