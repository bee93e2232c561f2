//! The newest transaction or retryable write of each driver session.
//!
//! # Invariants
//! - Only the front that ran every statement sends `Commit`. Until it has, it may abort the transaction by itself.
//! - After `Commit` was sent, only the store's answer decides the outcome.
//! - Losing an entry is always safe: a commit is then answered through its `recoveryToken`.

use crate::command::{SessionId, SessionNumber};
use crate::failure::Failure;
use crate::settings::FrontSettings;
use crate::sharded_map::ShardedMap;
use hearthdb_base::Instant;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Route, User, UserId};
use hearthdb_protocol::data::{SessionKey, TransactionHandle, TransactionId};
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use sha2::{Digest, Sha256};
use std::sync::Arc;
use std::time::Duration;

pub type SessionMap = ShardedMap<(UserId, SessionId), Session>;

/// A transaction's state on the leader of its database's shard.
#[derive(Clone, Debug)]
pub struct StoreTransaction {
    pub id: TransactionId,
    pub route: Route,
    pub handle: TransactionHandle,
    pub statement_count: u32,
    pub has_writes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// A statement is in flight.
    Executing,
    Idle,
    Committing,
    Committed,
    Aborted,
}

#[derive(Clone, Debug)]
pub struct Transaction {
    pub phase: Phase,
    pub database_name: Arc<str>,
    /// `None` until the first statement has run, and while the transaction reads a missing database as empty.
    pub store: Option<StoreTransaction>,
    pub start_time: Instant,
    /// The start of the latest statement before any write. `max_transaction_duration_ms` counts from here.
    timeout_start_time: Instant,
    revocation_count: u64,
}

impl Transaction {
    pub fn is_in_progress(&self) -> bool {
        !matches!(self.phase, Phase::Committed | Phase::Aborted)
    }

    fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Executing | Phase::Idle)
    }

    /// Ends an open transaction without a write, and queues the release of its snapshot.
    fn close(&mut self, phase: Phase, releases: &mut Vec<StoreTransaction>) {
        if self.is_open() {
            self.phase = phase;
            releases.extend(self.store.clone());
        }
    }
}

pub struct Session {
    id: TransactionId,
    last_use_time: Instant,
    /// `None` if `id.number` belongs to a retryable write, or to a transaction that was shed.
    transaction: Option<Transaction>,
}

impl Session {
    fn abort_transaction(&mut self, releases: &mut Vec<StoreTransaction>) {
        if let Some(transaction) = &mut self.transaction {
            transaction.close(Phase::Aborted, releases);
        }
    }
}

/// How to answer `commitTransaction` or `abortTransaction`.
#[derive(Debug)]
pub enum EndAction {
    ReplyOk,
    SendCommit {
        database_name: Arc<str>,
        store: StoreTransaction,
    },
    /// Only the store knows the outcome.
    Recover,
}

/// One worker's access to the shared sessions.
pub struct SessionTable {
    entries: Arc<SessionMap>,
    max_sessions: usize,
    max_transaction_duration: Duration,
    /// Transactions whose snapshots the worker must release.
    pub releases: Vec<StoreTransaction>,
}

impl SessionTable {
    pub fn new(entries: Arc<SessionMap>, settings: &FrontSettings) -> Self {
        let max_transaction_duration = Duration::from_millis(settings.limits.max_transaction_duration_ms);
        Self { entries, max_sessions: settings.options.max_sessions, max_transaction_duration, releases: Vec::new() }
    }

    /// Starts a transaction on `database_name`, or a retryable write if that is `None`.
    pub fn advance_session(
        &mut self,
        now: Instant,
        user: &User,
        request: SessionNumber,
        database_name: Option<Arc<str>>,
    ) -> Result<TransactionId, Failure> {
        let key = (user.id, request.session);
        self.entries.update_partition(&key, |entries| {
            if self.entries.get_entry_count() >= self.max_sessions && !entries.contains_key(&key) {
                let previous_count = entries.len();
                entries.retain(|_, session| session.transaction.as_ref().is_some_and(Transaction::is_in_progress));
                if previous_count > 0 && entries.len() == previous_count {
                    let message = format!("the front has reached max_sessions of {}", self.max_sessions);
                    return Err(Failure::new(ErrorCode::TooManyLogicalSessions, message));
                }
            }
            let session = entries.entry(key).or_insert_with(|| Session {
                id: derive_transaction_id(user.id, request),
                last_use_time: now,
                transaction: None,
            });
            check_number(session, request)?;
            if request.number == session.id.number && session.transaction.is_some() {
                let message = format!("txnNumber {} already belongs to a transaction of this session", request.number);
                return Err(Failure::new(ErrorCode::ConflictingOperationInProgress, message));
            }
            session.abort_transaction(&mut self.releases);
            session.id.number = request.number;
            session.last_use_time = now;
            session.transaction = database_name.map(|database_name| Transaction {
                phase: Phase::Executing,
                database_name,
                store: None,
                start_time: now,
                timeout_start_time: now,
                revocation_count: user.revocation_count,
            });
            Ok(session.id)
        })
    }

    /// Admits a statement after the first.
    pub fn start_statement(
        &mut self,
        now: Instant,
        user: &User,
        request: SessionNumber,
    ) -> Result<Transaction, Failure> {
        let max_duration = self.max_transaction_duration;
        let result = self.update_session(user.id, request, |session, releases| {
            let transaction = session.transaction.as_mut()?;
            Some(check_usable(transaction, now, user, max_duration, releases).map(|()| {
                transaction.phase = Phase::Executing;
                if transaction.store.as_ref().is_none_or(|store| !store.has_writes) {
                    (transaction.timeout_start_time, session.last_use_time) = (now, now);
                }
                transaction.clone()
            }))
        });
        result?.unwrap_or_else(|| Err(build_unknown_transaction_failure(request)))
    }

    /// Records the success of a statement. Fails if the transaction was aborted in the meantime.
    pub fn finish_statement(
        &mut self,
        user: UserId,
        request: SessionNumber,
        mut store: Option<StoreTransaction>,
    ) -> Result<(), Failure> {
        let result = self.update_session(user, request, |session, _| {
            let transaction =
                session.transaction.as_mut().filter(|transaction| transaction.phase == Phase::Executing)?;
            transaction.phase = Phase::Idle;
            transaction.store = store.take();
            Some(())
        });
        self.releases.extend(store);
        result?.ok_or_else(|| build_unknown_transaction_failure(request))
    }

    pub fn end_transaction(
        &mut self,
        now: Instant,
        user: &User,
        request: SessionNumber,
        token_handle: Option<TransactionHandle>,
        is_commit: bool,
    ) -> Result<EndAction, Failure> {
        let max_duration = self.max_transaction_duration;
        let result = self.update_session(user.id, request, |session, releases| {
            let transaction = session.transaction.as_mut()?;
            // A token with another handle comes from a run of this `txnNumber` on another front.
            if token_handle.is_some() && token_handle != transaction.store.as_ref().map(|store| store.handle) {
                return None;
            }
            match (transaction.phase, is_commit) {
                (Phase::Committed, true) => return Some(Ok(EndAction::ReplyOk)),
                (Phase::Committing, false) => return None,
                (Phase::Committing, true) | (Phase::Executing | Phase::Idle, false) => {}
                _ => {
                    if let Err(failure) = check_usable(transaction, now, user, max_duration, releases) {
                        return Some(Err(failure));
                    }
                }
            }
            if let Some(store) = transaction.store.as_ref().filter(|store| is_commit && store.has_writes) {
                transaction.phase = Phase::Committing;
                let database_name = transaction.database_name.clone();
                return Some(Ok(EndAction::SendCommit { database_name, store: store.clone() }));
            }
            transaction.close(if is_commit { Phase::Committed } else { Phase::Aborted }, releases);
            Some(Ok(EndAction::ReplyOk))
        });
        result?.unwrap_or(Ok(EndAction::Recover))
    }

    /// Records the store's answer to `Commit`.
    pub fn record_outcome(&mut self, user: UserId, request: SessionNumber, phase: Phase) {
        let _ = self.update_session(user, request, |session, _| {
            session.transaction.as_mut().map(|transaction| transaction.phase = phase)
        });
    }

    /// Does nothing unless the transaction is open on this front.
    pub fn abort_transaction(&mut self, user: UserId, request: SessionNumber) {
        let _ = self.update_session(user, request, |session, releases| {
            session.abort_transaction(releases);
            Some(())
        });
    }

    /// Forgets a transaction whose first statement was shed, so that the driver can send it again.
    pub fn forget_transaction(&mut self, user: UserId, request: SessionNumber) {
        let _ = self.update_session(user, request, |session, _| session.transaction.take());
    }

    /// Aborts the open transaction of a session, if it has one.
    pub fn abort_session(&mut self, user: UserId, session: SessionId) {
        let key = (user, session);
        self.entries.update_partition(&key, |entries| {
            entries.entry(key).and_modify(|session| session.abort_transaction(&mut self.releases));
        });
    }

    /// Aborts the open transactions of `user`, or of all users.
    pub fn abort_all_sessions(&mut self, user: Option<UserId>) {
        self.entries.retain_entries(|(owner, _), session| {
            if user.is_none_or(|user| user == *owner) {
                session.abort_transaction(&mut self.releases);
            }
            true
        });
    }

    pub fn visit_transactions_in_progress(&self, mut visit: impl FnMut(SessionNumber, &Transaction)) {
        self.entries.retain_entries(|&(_, session_id), session| {
            if let Some(transaction) = session.transaction.as_ref().filter(|transaction| transaction.is_in_progress()) {
                visit(SessionNumber { session: session_id, number: session.id.number }, transaction);
            }
            true
        });
    }

    /// Expires the abandoned transactions and idle sessions in a part of the table.
    pub fn sweep_sessions(&mut self, now: Instant) {
        // A client that returns within twice the limit gets the error from `check_usable`, which names the limit.
        let abandoned_age = self.max_transaction_duration.saturating_mul(2);
        self.entries.sweep_next_partition(|_, session| {
            let age = now - session.last_use_time;
            if age > abandoned_age {
                session.abort_transaction(&mut self.releases);
                session.transaction.take_if(|transaction| transaction.is_in_progress());
            }
            age <= abandoned_age.max(Duration::from_mins(SESSION_TIMEOUT_MINUTES))
        });
    }

    /// Runs `update` if the session exists and is at `request.number`.
    fn update_session<R>(
        &mut self,
        user: UserId,
        request: SessionNumber,
        update: impl FnOnce(&mut Session, &mut Vec<StoreTransaction>) -> Option<R>,
    ) -> Result<Option<R>, Failure> {
        let key = (user, request.session);
        self.entries.update_partition(&key, |entries| {
            let Some(session) = entries.get_mut(&key) else { return Ok(None) };
            check_number(session, request)?;
            Ok(if session.id.number == request.number { update(session, &mut self.releases) } else { None })
        })
    }
}

/// The hash is part of the stored format: every front must derive the same key.
pub fn derive_transaction_id(user: UserId, request: SessionNumber) -> TransactionId {
    let digest =
        Sha256::new().chain_update(user.0.to_le_bytes()).chain_update(request.session.to_le_bytes()).finalize();
    TransactionId { session: SessionKey(std::array::from_fn(|index| digest[index])), number: request.number }
}

pub fn build_unknown_transaction_failure(request: SessionNumber) -> Failure {
    let message = format!("the transaction with txnNumber {} is not in progress on this front", request.number);
    Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, message)
}

pub fn build_committed_failure() -> Failure {
    Failure::new(ErrorCode::TransactionCommitted, "the transaction has been committed")
}

fn check_number(session: &Session, request: SessionNumber) -> Result<(), Failure> {
    if request.number >= session.id.number {
        return Ok(());
    }
    let message =
        format!("txnNumber {} is less than the session's last txnNumber {}", request.number, session.id.number);
    Err(Failure::new(ErrorCode::TransactionTooOld, message))
}

/// Succeeds if the transaction can take another statement or its first commit. Otherwise an open one is aborted.
fn check_usable(
    transaction: &mut Transaction,
    now: Instant,
    user: &User,
    max_duration: Duration,
    releases: &mut Vec<StoreTransaction>,
) -> Result<(), Failure> {
    let cause = match transaction.phase {
        Phase::Committed => return Err(build_committed_failure()),
        Phase::Committing => {
            return Err(Failure::new(ErrorCode::ConflictingOperationInProgress, "the transaction is being committed"));
        }
        Phase::Aborted => String::new(),
        Phase::Executing => ": its previous statement had not finished".into(),
        Phase::Idle if transaction.revocation_count != user.revocation_count => ": its credential was revoked".into(),
        Phase::Idle if now - transaction.timeout_start_time > max_duration => {
            format!(": it exceeded max_transaction_duration_ms of {}", max_duration.as_millis())
        }
        Phase::Idle => return Ok(()),
    };
    transaction.close(Phase::Aborted, releases);
    Err(Failure::for_aborted_transaction(
        ErrorCode::NoSuchTransaction,
        format!("the transaction has been aborted{cause}"),
    ))
}
