//! Requests from a front to the leader of a database's shard. All may be resent, to any leader and after redirects.

use crate::catalog::UserId;
use crate::message::CallId;
use crate::write_inquiry::{Numbering, WriteAttempt};
use bytes::Bytes;
use hearthdb_base::{DatabaseId, ShardId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Where a database lives. A home is revealed only after the previous one has durably given the database up, so a
/// request that names a home also proves the move to it. A front therefore never takes a home from a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub shard: ShardId,
    /// 1 at creation. Each move adds 1.
    pub epoch: u64,
}

/// A collision-resistant hash of a user's identity and the driver's `lsid`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionKey(pub [u8; 16]);

/// Identifies a transaction or a retryable write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub session: SessionKey,
    pub number: u64,
}

/// Identifies the snapshot that one leader opened for a transaction. Part of the `recoveryToken`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionHandle {
    pub epoch: u64,
    pub term: u64,
    /// The leader's applied index when it took the snapshot.
    pub read_version: u64,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// A validated BSON command, without the generic fields and with document sequences inlined.
    pub command: Bytes,
    /// The random, non-zero id of the cursor if the command opens one. For `getMore`, the cursor to continue.
    /// It also identifies the first statement of a transaction.
    pub cursor_id: i64,
    pub user: UserId,
    /// The connection's handshake names a library that mishandles a failed commit. If a transaction's first statement
    /// has this, the leader reports its conflicts at its statements, and gives it priority from its first write.
    pub needs_early_conflicts: bool,
    /// Describes the client for `OperationReport`. Only fronts decode it.
    pub origin: Bytes,
    /// The client named the database by its staged name.
    pub uses_staged_name: bool,
    /// With `uses_staged_name`, the value from a `DataResponse::StaleCopy` that preceded the confirmation of the name.
    pub copy_token: u64,
    /// Set for a write with a `txnNumber` from the driver.
    pub retry_identity: Option<RetryIdentity>,
    /// How long new work has waited for its shard's leader, or for a move. A new leader starts the oldest first.
    pub wait_ms: u16,
}

/// Matches a retryable write to the outcome record of an earlier attempt.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RetryIdentity {
    /// The XXH3 of `Statement::command`. Outcome records store it.
    pub command_hash: u64,
    /// The session's key in outcome records of version 1.
    pub version_1_session: SessionKey,
    /// Set if the driver can give one `txnNumber` to concurrent writes. Outcome records store it.
    pub attempt: Option<WriteAttempt>,
    /// What the front knows. Outcome records store it too.
    pub numbering: Numbering,
    /// The front has handled a `DataResponse::RepeatedWrite`.
    pub allows_repetition: bool,
}

impl Statement {
    pub fn new(command: Bytes, cursor_id: i64, user: UserId, origin: Bytes) -> Self {
        Self {
            command,
            cursor_id,
            user,
            needs_early_conflicts: false,
            origin,
            uses_staged_name: false,
            copy_token: 0,
            retry_identity: None,
            wait_ms: 0,
        }
    }
}

/// A random value that names a cursor's next batch, so that a resent request neither skips nor repeats documents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CursorPosition(pub u64);

/// The newest version of the database's schema that the front knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SchemaHint {
    /// 0 if the database has no schema.
    pub version: u64,
    /// The `collections` document of that version. Sent only in response to `DataResponse::SchemaRequired`.
    pub collections: Option<Bytes>,
    pub confirmation: SchemaConfirmation,
}

impl SchemaHint {
    /// How long after its confirmation a version may still expire documents.
    pub const LIFETIME_MS: i64 = 1000;
}

/// When the version of a `SchemaHint` was the newest one that its front knew. The leader cannot tell how long a request
/// was delayed, so it trusts only a time of its own clock that the front has returned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaConfirmation {
    /// The leader may request a confirmation with `DataResponse::SchemaUnconfirmed`.
    #[default]
    Unrequested,
    /// The front knew no newer version after it had received this time.
    Confirmed(LeaderTime),
    /// The request is older than `SchemaHint::LIFETIME_MS`, so its front may have been paused or cut off.
    Declined,
}

/// A `ShardTime::expiry_time_ms` of the shard's leader in `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTime {
    pub term: u64,
    pub unix_time_ms: i64,
}

/// An `Instant` of the shard's leader in `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonotonicTime {
    pub term: u64,
    pub time_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataRequest {
    pub database: DatabaseId,
    /// The epoch of the `Home` that the request is sent to.
    pub epoch: u64,
    pub operation: DataOperation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataOperation {
    /// A read outside a transaction.
    Read { statement: Statement, schema: SchemaHint },
    /// A `getMore` outside a transaction, with the `position` that came with the previous batch.
    GetMore { statement: Statement, position: CursorPosition },
    /// A write outside a transaction, applied at most once per `id`. Without a `txnNumber` from the driver, the front
    /// takes `id` from a session of its own, which has one write in flight at a time.
    ///
    /// A full disk cannot record a rejection, so only the rejecting leader remembers it. The leader of any other term
    /// than `term` therefore returns `StaleTerm`. `term` is 0 until the front has learned one.
    Write { id: TransactionId, has_driver_id: bool, statement: Statement, schema: SchemaHint, term: u64 },
    /// The first statement of a transaction.
    Begin { id: TransactionId, statement: Statement, schema: SchemaHint },
    /// A later statement, `getMore` included. The first statement has index 0.
    Continue { id: TransactionId, handle: TransactionHandle, statement_index: u32, statement: Statement },
    /// Sent only by the front that saw every statement.
    Commit { id: TransactionId, handle: TransactionHandle, statement_count: u32 },
    /// Reports the outcome, after aborting the transaction if it is still open.
    Recover { id: TransactionId, handle: TransactionHandle },
    /// Frees a transaction that was aborted, or that was read-only and committed at the front. Has no response.
    Release { id: TransactionId, handle: TransactionHandle },
    /// Reads one batch of the change stream that `statement` opens, as `request` from `ChangeRequest::encode_request`
    /// says. Without an event, the response waits for a commit for up to `wait_ms`. The leader keeps no other state.
    ReadChanges { statement: Statement, request: Bytes, wait_ms: u32 },
    /// Has no response.
    KillCursor { cursor_id: i64 },
    /// Interrupts the statement of the sender's `call`, if a job runs it. Has no response.
    Cancel { call: CallId },
    /// Follows a `Response::AuthorizationQuery`, under the same call id. Has no response.
    ExtendAuthorization { deadline: MonotonicTime },
}

impl DataOperation {
    /// Returns `None` unless the operation starts new work.
    pub fn get_schema_hint_mut(&mut self) -> Option<&mut SchemaHint> {
        match self {
            Self::Read { schema, .. } | Self::Write { schema, .. } | Self::Begin { schema, .. } => Some(schema),
            _ => None,
        }
    }

    /// Adds `duration` to the `Statement::wait_ms` of new work.
    pub fn add_wait(&mut self, duration: Duration) {
        if let Self::Read { statement, .. } | Self::Write { statement, .. } | Self::Begin { statement, .. } = self {
            statement.wait_ms = statement.wait_ms.saturating_add(duration.as_millis().try_into().unwrap_or(u16::MAX));
        }
    }

    /// Returns `Statement::wait_ms`.
    pub fn get_earlier_wait(&self) -> Duration {
        Duration::from_millis(self.get_statement().map_or(0, |statement| statement.wait_ms.into()))
    }

    pub fn get_statement(&self) -> Option<&Statement> {
        match self {
            Self::Read { statement, .. }
            | Self::GetMore { statement, .. }
            | Self::Write { statement, .. }
            | Self::Begin { statement, .. }
            | Self::ReadChanges { statement, .. }
            | Self::Continue { statement, .. } => Some(statement),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataResponse {
    /// `reply` is the command's complete BSON reply, which may report an error.
    Executed {
        reply: Bytes,
        cursor: Option<CursorPosition>,
        transaction: TransactionState,
    },
    Committed,
    /// The transaction has not committed and never will; rerunning it can succeed (`TransientTransactionError`).
    Aborted {
        code: i32,
        message: String,
    },
    /// The request had no effect, and repeating it would not help. A transaction that it belongs to is aborted.
    Rejected {
        code: i32,
        message: String,
    },
    /// The record of the outcome may have expired, or a later transaction of the session has replaced it.
    OutcomeUnknown,
    /// The request had no effect here; send it to this newer home.
    Moved(Home),
    /// The shard does not hold the database, which has probably been dropped. Resolve the name again.
    NotHere,
    /// Like `NotHere`, from a shard that has lost commits in a quorum override, and perhaps the database with them.
    Lost,
    /// The response to `ReadChanges` for a database that this shard has dropped. `history_end` is empty if it is unknown.
    Dropped {
        history_end: Bytes,
    },
    /// Resend the request with `SchemaHint::collections`.
    SchemaRequired,
    /// This delivery of a `Read`, `Write` or `Begin` was not executed.
    Overloaded,
    /// Like `Overloaded`, but the cause is the load of all databases on the leader's thread.
    WorkerOverloaded,
    /// This delivery of a `Read`, `Write` or `Begin` was not executed, because it has waited long for admission. The next
    /// delivery of its statement does not wait.
    Admitted,
    /// This delivery of a `Write` was not executed. Its claim names the leader's term.
    StaleTerm,
    /// This delivery of a `Read`, `Write` or `Begin` under a staged name was not executed, because the leader may have
    /// evicted the fact that the database is live. Confirm the name again, and resend the request with `copy_token`.
    StaleCopy {
        copy_token: u64,
    },
    /// This delivery of a `Read`, `Write` or `Begin` was not executed, because documents are due and the directory has not
    /// confirmed the schema's version. Resend the request with `SchemaHint::confirmation`.
    SchemaUnconfirmed(LeaderTime),
    /// `reply` is that of the equal `Write` with the same id that `first_attempt` has run.
    Replayed {
        reply: Bytes,
        first_attempt: WriteAttempt,
        numbering: Numbering,
    },
    /// This delivery of a `Write` was not executed, because it may be a retry of `previous_attempt`, which has an equal
    /// command and a lower `txnNumber`. Resend the request with `RetryIdentity::allows_repetition`.
    RepeatedWrite {
        previous_attempt: WriteAttempt,
        numbering: Numbering,
    },
}

/// The state of the transaction after a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionState {
    /// The statement was not part of a transaction, or its error aborted the transaction.
    Closed,
    /// While `has_writes` is false the front may commit without the store, and then sends `Release`.
    Open { handle: TransactionHandle, has_writes: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseContention {
    pub name: String,
    /// Counted since the database last became active on its leader.
    pub conflict_count: u64,
    pub repair_count: u64,
    pub queued_transaction_count: u64,
}
