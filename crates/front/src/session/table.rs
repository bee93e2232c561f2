//! The newest transaction or retryable write of each driver session.
//!
//! # Invariants
//! - Only the front that ran every statement sends `Commit`. Until it has, it may abort the transaction by itself.
//! - After `Commit` was sent, only the store's response decides the outcome.
//! - A transaction has one statement in flight. Further ones, and the commit, wait in the order of their arrival.
//! - Losing an entry is always safe: a commit is then resolved through its `recoveryToken`.

pub use super::statement_queue::{Wait, WaitPosition};

use super::cache::{Key, SessionCache, SharedMap, SharedSession};
use super::coordinator::{MAX_SPLIT_COUNT, build_split_failure};
use super::lease_revocations::LeaseRevocations;
use super::statement_queue::StatementQueue;
use crate::commands::parser::{SessionId, SessionNumber};
use crate::compatibility::omitted_saves::StatementCounts;
use crate::compatibility::rerun_guard::RerunGuard;
use crate::failure::Failure;
use crate::settings::FrontSettings;
use hearthdb_base::{Instant, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Route, User, UserId};
use hearthdb_protocol::data::{SessionKey, TransactionHandle, TransactionId};
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use hearthdb_protocol::session_registry::ClaimOwner;
use hearthdb_protocol::write_inquiry::{NumberUse, Numbering, WriteAttempt};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// A statement that overtakes its transaction's first one, on another connection, waits this long for it.
const FIRST_STATEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// Sessions of the smaller consumers may exceed `max_sessions` by one part in this many.
const SESSION_OVERDRAFT_DIVISOR: usize = 8;

pub type SessionMap = SharedMap<Session>;

/// A transaction's state on the leader of its database's shard.
#[derive(Clone, Debug)]
pub struct StoreTransaction {
    pub id: TransactionId,
    pub route: Route,
    pub handle: TransactionHandle,
    pub statement_count: u32,
    pub has_writes: bool,
}

/// The session registry's grant of a transaction to this front.
#[derive(Clone, Copy, Debug)]
pub struct HeldClaim {
    pub id: TransactionId,
    pub owner: ClaimOwner,
    pub home: Option<ShardId>,
    /// When the latest granted request was sent.
    pub start_time: Instant,
    /// No other front has failed a statement before this time without the granted request finding that.
    pub checked_time: Instant,
    /// A commit that arrives later must verify the claim.
    pub lease_end_time: Instant,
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
    /// Set before the first statement gets a response, unless the driver is sequential.
    pub claim: Option<HeldClaim>,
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
            if phase == Phase::Aborted {
                // A rejected first statement can have a `database_name` of any length, so the session does not retain
                // it.
                self.database_name = Arc::default();
            }
            releases.extend(self.store.clone());
        }
    }
}

/// What links a transaction to the attempts before and after it.
#[derive(Default)]
pub struct Attempt {
    pub rerun_guard: Option<Box<RerunGuard>>,
    /// The `afterClusterTime` of a first statement without a guard, if it was ahead of this front's clock.
    pub future_session_time: Option<bson::Timestamp>,
    /// A write of a client that may hide Mongoose has been acknowledged. It counts once the mapper is confirmed.
    pub has_unnamed_write: bool,
    /// Of a client that may hide Mongoose.
    pub statement_counts: StatementCounts,
    /// No majority of the voters of the session's partition has responded to a claim or a verification.
    pub lacks_voters: bool,
    /// A statement has got the error that ends the reruns of a session whose transactions keep reaching two fronts.
    pub has_reached_split_limit: bool,
}

#[derive(Clone, Copy)]
pub struct LastWrite {
    number: u64,
    /// As in `NumberUse`.
    database_hash: u64,
    pub attempt: WriteAttempt,
    /// The write has a response from its database's leader.
    pub is_finished: bool,
}

pub struct Session {
    id: TransactionId,
    last_use_time: Instant,
    /// Derived only from the values of `txnNumber` that this front has received for the session.
    numbering: Numbering,
    /// Set only if the driver can reuse numbers.
    last_write: Option<LastWrite>,
    /// `None` if `id.number` belongs to a retryable write, or to a transaction that was shed.
    transaction: Option<Transaction>,
    attempt: Attempt,
    queue: StatementQueue,
}

impl Session {
    /// As `SessionTable::advance_session`.
    fn advance_number(
        &mut self,
        now: Instant,
        user: &User,
        request: SessionNumber,
        database_name: Option<Arc<str>>,
        releases: &mut Vec<StoreTransaction>,
    ) -> Result<Option<TransactionId>, Failure> {
        check_number(self, request)?;
        if request.number == self.id.number && self.transaction.is_some() {
            // A driver may mark every statement as the first until it has received a reply.
            if database_name.is_some() {
                return Ok(None);
            }
            let message = format!("txnNumber {} already belongs to a transaction of this session", request.number);
            return Err(Failure::new(ErrorCode::ConflictingOperationInProgress, message));
        }
        self.abort_transaction(releases);
        self.queue.clear_positions();
        self.numbering = self.numbering.derive_numbering(self.id.number, request.number);
        self.id.number = request.number;
        self.last_use_time = now;
        self.attempt = Attempt::default();
        self.transaction = database_name.map(|database_name| Transaction {
            phase: Phase::Executing,
            database_name,
            store: None,
            claim: None,
            timeout_start_time: now,
            revocation_count: user.revocation_count,
        });
        Ok(Some(self.id))
    }

    fn has_transaction_in_progress(&self) -> bool {
        self.transaction.as_ref().is_some_and(Transaction::is_in_progress)
    }

    /// Returns `None` if the request may use the transaction now, or must fail because it is not open.
    fn poll_queue(&mut self, now: Instant, position: Option<WaitPosition>) -> Option<Wait> {
        let Some(transaction) = self.transaction.as_ref().filter(|transaction| transaction.is_open()) else {
            self.queue.clear_positions();
            return None;
        };
        self.queue.poll_request(position, (transaction.phase == Phase::Executing).then(|| now - self.last_use_time))
    }

    fn abort_transaction(&mut self, releases: &mut Vec<StoreTransaction>) {
        if let Some(transaction) = &mut self.transaction {
            transaction.close(Phase::Aborted, releases);
        }
    }
}

pub enum StatementStart {
    Ready(Transaction),
    Wait(Wait),
}

/// How to respond to `commitTransaction` or `abortTransaction`.
#[derive(Debug)]
pub enum EndAction {
    /// Has the id of a transaction that is committed without writes.
    ReplyOk(Option<TransactionId>),
    SendCommit {
        database_name: Arc<str>,
        store: StoreTransaction,
        /// An earlier request may have committed the transaction.
        is_repeated: bool,
    },
    /// The claim must be verified first.
    Verify(HeldClaim),
    /// Only the store knows the outcome.
    Recover,
    Wait(Wait),
}

/// One worker's access to the shared sessions.
pub struct SessionTable {
    entries: SessionCache<Session>,
    pub lease_revocations: Arc<LeaseRevocations>,
    max_sessions: usize,
    max_transaction_duration: Duration,
    /// Transactions whose snapshots the worker must release.
    pub releases: Vec<StoreTransaction>,
}

impl SessionTable {
    pub fn new(entries: Arc<SessionMap>, lease_revocations: Arc<LeaseRevocations>, settings: &FrontSettings) -> Self {
        let max_transaction_duration = Duration::from_millis(settings.limits.max_transaction_duration_ms);
        Self {
            entries: SessionCache::new(entries),
            lease_revocations,
            max_sessions: settings.options.max_sessions,
            max_transaction_duration,
            releases: Vec::new(),
        }
    }

    /// Starts a transaction on `database_name`, or a retryable write if that is `None`. Returns `None` if another
    /// first statement has started the transaction, so that this one must run as a later statement.
    pub fn advance_session(
        &mut self,
        now: Instant,
        user: &User,
        request: SessionNumber,
        mut database_name: Option<Arc<str>>,
    ) -> Result<Option<TransactionId>, Failure> {
        // At `max_sessions`, another worker can evict the session between its insertion and its use.
        loop {
            let advance = |session: &mut Session| {
                session.advance_number(now, user, request, database_name.take(), &mut self.releases)
            };
            match self.entries.update_session((user.id, request.session), advance) {
                Some(result) => return result,
                None => self.insert_session(now, user, request, database_name.as_deref())?,
            }
        }
    }

    /// Until `Session::advance_number`, other workers see the session without a transaction, and must treat it as absent.
    fn insert_session(
        &self,
        now: Instant,
        user: &User,
        request: SessionNumber,
        database_name: Option<&str>,
    ) -> Result<(), Failure> {
        let (key, map) = ((user.id, request.session), self.entries.get_map());
        let session = Session {
            id: derive_transaction_id(&user.name, request),
            last_use_time: now,
            numbering: Numbering::Unknown,
            last_write: None,
            transaction: None,
            attempt: Attempt::default(),
            queue: StatementQueue::default(),
        };
        map.update_partition(&key.1, |entries| {
            if let Some(excess_count) = map.get_entry_count().checked_sub(self.max_sessions)
                && !entries.contains_key(&key)
            {
                let is_overdrawn = excess_count > self.max_sessions / SESSION_OVERDRAFT_DIVISOR;
                let previous_count = entries.len();
                entries.retain(|_, shared| shared.retain_state(|session| session.has_transaction_in_progress()));
                if entries.len() == previous_count && is_over_share(entries, (user.id, database_name), is_overdrawn) {
                    let message = format!("the front has reached max_sessions of {}", self.max_sessions);
                    let failure = Failure::new(ErrorCode::TooManyLogicalSessions, message);
                    return Err(if database_name.is_none() { failure.mark_as_unwritten() } else { failure });
                }
            }
            entries.entry(key).or_insert_with(|| SharedSession::new(key, session));
            Ok(())
        })
    }

    pub fn prefetch_session(&self, session: SessionId) {
        self.entries.prefetch_session(session);
    }

    /// Admits a statement after the first. `position` is from its previous `Wait`.
    pub fn start_statement(
        &mut self,
        now: Instant,
        user: &User,
        request: SessionNumber,
        arrival_time: Instant,
        position: Option<WaitPosition>,
    ) -> Result<StatementStart, Failure> {
        let max_duration = self.max_transaction_duration;
        let result = self.update_session(user.id, request, |session, releases| {
            if let Some(wait) = session.poll_queue(now, position) {
                return Some(Ok(StatementStart::Wait(wait)));
            }
            let transaction = session.transaction.as_mut()?;
            Some(check_usable(transaction, now, user, max_duration, releases).map(|()| {
                transaction.phase = Phase::Executing;
                session.last_use_time = now;
                if transaction.store.as_ref().is_none_or(|store| !store.has_writes) {
                    transaction.timeout_start_time = now;
                }
                StatementStart::Ready(transaction.clone())
            }))
        });
        result?.unwrap_or_else(|| match now - arrival_time {
            elapsed if elapsed < FIRST_STATEMENT_TIMEOUT => {
                Ok(StatementStart::Wait(Wait::for_first_statement(elapsed)))
            }
            _ => Err(build_unknown_transaction_failure(request)),
        })
    }

    /// Removes a request that has ended while it waited.
    pub fn leave_queue(&mut self, user: UserId, request: SessionNumber, position: Option<WaitPosition>) {
        let _ = self.update_session(user, request, |session, _| {
            position.map(|position| session.queue.remove_position(position))
        });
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
        (now, arrival_time): (Instant, Instant),
        user: &User,
        request: SessionNumber,
        token_handle: Option<TransactionHandle>,
        is_commit: bool,
        position: Option<WaitPosition>,
    ) -> Result<EndAction, Failure> {
        let (max_duration, revocations) = (self.max_transaction_duration, &self.lease_revocations);
        let result = update_entry(&mut self.entries, &mut self.releases, user.id, request, |session, releases| {
            if is_commit && let Some(wait) = session.poll_queue(now, position) {
                return Some(Ok(EndAction::Wait(wait)));
            }
            // The callback has caught that error, and any other one of the commit would make the driver rerun it.
            if is_commit && session.attempt.has_reached_split_limit {
                return Some(Err(build_split_failure(MAX_SPLIT_COUNT)));
            }
            let transaction = session.transaction.as_mut()?;
            // A token with another handle comes from a run of this `txnNumber` on another front.
            if token_handle.is_some() && token_handle != transaction.store.as_ref().map(|store| store.handle) {
                return None;
            }
            match (transaction.phase, is_commit) {
                // After a revocation the user may learn the outcome, given a role, but no longer cause it.
                (Phase::Committed, true) if user.get_role(&transaction.database_name).is_none() => return None,
                (Phase::Committing, true) if transaction.revocation_count != user.revocation_count => return None,
                (Phase::Committed, true) => return Some(Ok(EndAction::ReplyOk(Some(session.id)))),
                (Phase::Committing, false) => return None,
                (Phase::Committing, true) | (Phase::Executing | Phase::Idle, false) => {}
                _ => {
                    if let Err(failure) = check_usable(transaction, now, user, max_duration, releases) {
                        return Some(Err(failure));
                    }
                    if let Some(claim) = transaction.claim
                        && (claim.lease_end_time < arrival_time || revocations.is_revoked(&claim))
                    {
                        return Some(Ok(EndAction::Verify(claim)));
                    }
                }
            }
            if let Some(store) = transaction.store.as_ref().filter(|store| is_commit && store.has_writes) {
                let is_repeated = std::mem::replace(&mut transaction.phase, Phase::Committing) == Phase::Committing;
                let database_name = transaction.database_name.clone();
                return Some(Ok(EndAction::SendCommit { database_name, store: store.clone(), is_repeated }));
            }
            transaction.close(if is_commit { Phase::Committed } else { Phase::Aborted }, releases);
            Some(Ok(EndAction::ReplyOk(is_commit.then_some(session.id))))
        });
        result?.unwrap_or(Ok(EndAction::Recover))
    }

    /// Returns `None` if this front does not know the transaction.
    pub fn update_attempt<R>(
        &mut self,
        user: UserId,
        request: SessionNumber,
        update: impl FnOnce(&mut Attempt) -> R,
    ) -> Option<R> {
        self.update_session(user, request, |session, _| {
            session.transaction.is_some().then(|| update(&mut session.attempt))
        })
        .ok()?
    }

    pub fn record_claim(&mut self, user: UserId, request: SessionNumber, claim: HeldClaim) {
        let _ = self.update_session(user, request, |session, _| {
            let known_claim = &mut session.transaction.as_mut()?.claim;
            // Two commits can verify the claim concurrently, so only the grant with the later `start_time` is kept.
            known_claim.is_none_or(|known| known.start_time <= claim.start_time).then(|| *known_claim = Some(claim))
        });
    }

    pub fn find_claim(&mut self, user: UserId, request: SessionNumber) -> Option<HeldClaim> {
        self.update_session(user, request, |session, _| session.transaction.as_ref()?.claim).ok()?
    }

    /// Returns which lower numbers this front has received, and the write with the previous one if that has named another
    /// database.
    pub fn record_write(
        &mut self,
        user: UserId,
        request: SessionNumber,
        (attempt, database_hash): (WriteAttempt, u64),
    ) -> (Numbering, Option<LastWrite>) {
        let result = self.update_session(user, request, |session, _| {
            let other_write = session.last_write.filter(|write| write.database_hash != database_hash);
            let is_shared = other_write.is_some_and(|write| write.number == request.number);
            let database_hash = if is_shared { 0 } else { database_hash };
            session.last_write = Some(LastWrite { number: request.number, database_hash, attempt, is_finished: false });
            let previous_write = other_write.filter(|write| request.number - write.number == 1);
            Some((session.numbering, previous_write))
        });
        result.ok().flatten().unwrap_or_default()
    }

    pub fn finish_write(&mut self, user: UserId, request: SessionNumber) {
        let _ = self.update_session(user, request, |session, _| {
            session.last_write.as_mut().map(|write| write.is_finished = true)
        });
    }

    pub fn find_number_use(&mut self, user: UserId, session_id: SessionId) -> Option<NumberUse> {
        self.entries.update_session((user, session_id), |session| {
            let transaction_hash =
                session.transaction.as_ref().map(|transaction| hash_database_name(&transaction.database_name));
            let write = session.last_write.filter(|write| write.number == session.id.number);
            let database_hash = transaction_hash.or(write.map(|write| write.database_hash)).unwrap_or(0);
            NumberUse { number: session.id.number, numbering: session.numbering, database_hash }
        })
    }

    /// Aborts the transaction `request` of any user with `user_name`. A user that is created again gets another id.
    pub fn abort_transaction_by_name(&mut self, user_name: &str, request: SessionNumber) {
        let id = derive_transaction_id(user_name, request);
        self.entries.get_map().update_partition(&request.session, |entries| {
            for shared in entries.values() {
                shared
                    .update_state(|session| (session.id == id).then(|| session.abort_transaction(&mut self.releases)));
            }
        });
    }

    /// Returns whether this front has started the transaction, which may have ended since.
    pub fn has_transaction(&mut self, user: UserId, request: SessionNumber) -> bool {
        matches!(self.update_session(user, request, |session, _| Some(session.transaction.is_some())), Ok(Some(true)))
    }

    /// Returns false only if this front knows that the transaction has not committed.
    pub fn may_have_committed(&mut self, user: UserId, request: SessionNumber) -> bool {
        let phase = self.update_session(user, request, |session, _| Some(session.transaction.as_ref()?.phase));
        !matches!(phase, Ok(Some(Phase::Executing | Phase::Idle | Phase::Aborted)))
    }

    /// Records the store's response to `Commit`.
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

    /// Discards a transaction whose first statement was shed, so that a sequential driver can send it again.
    pub fn discard_transaction(&mut self, user: UserId, request: SessionNumber) {
        let _ = self.update_session(user, request, |session, _| session.transaction.take());
    }

    /// Aborts the open transaction of a session, if it has one.
    pub fn abort_session(&mut self, user: UserId, session: SessionId) {
        self.entries.update_session((user, session), |session| session.abort_transaction(&mut self.releases));
    }

    /// Aborts the open transactions of `user`, or of all users.
    pub fn abort_all_sessions(&mut self, user: Option<UserId>) {
        let range = user.map_or((Bound::Unbounded, Bound::Unbounded), |user| {
            (Bound::Included((user, SessionId::MIN)), Bound::Included((user, SessionId::MAX)))
        });
        visit_sessions(self.entries.get_map(), range, |session| session.abort_transaction(&mut self.releases));
    }

    /// Aborts the open transactions that started with the credential `user`, or with an earlier one.
    pub fn abort_revoked_transactions(&mut self, user: &User) {
        visit_sessions(self.entries.get_map(), (user.id, SessionId::MIN)..=(user.id, SessionId::MAX), |session| {
            if session.transaction.as_ref().is_some_and(|open| open.revocation_count <= user.revocation_count) {
                session.abort_transaction(&mut self.releases);
            }
        });
    }

    pub fn count_transactions_in_progress(&self) -> usize {
        let mut transaction_count = 0;
        visit_sessions(self.entries.get_map(), .., |session| {
            transaction_count += usize::from(session.has_transaction_in_progress());
        });
        transaction_count
    }

    /// Returns whether a transaction with writes is in progress, and has started a statement within `max_age`.
    pub fn has_recent_writer(&self, now: Instant, max_age: Duration) -> bool {
        let mut has_writer = false;
        visit_sessions(self.entries.get_map(), .., |session| {
            let transaction = session.transaction.as_ref().filter(|transaction| transaction.is_in_progress());
            has_writer |= now - session.last_use_time < max_age
                && transaction.and_then(|transaction| transaction.store.as_ref()).is_some_and(|store| store.has_writes);
        });
        has_writer
    }

    /// Expires the abandoned transactions and idle sessions in a part of the table.
    pub fn sweep_sessions(&mut self, now: Instant) {
        // A client that returns within twice the limit gets the error from `check_usable`, which names the limit.
        let abandoned_age = self.max_transaction_duration.saturating_mul(2);
        let mut sweep_session = |session: &mut Session| {
            let age = now - session.last_use_time;
            if age > abandoned_age {
                session.abort_transaction(&mut self.releases);
                session.transaction.take_if(|transaction| transaction.is_in_progress());
                session.attempt = Attempt::default();
            }
            age <= abandoned_age.max(Duration::from_mins(SESSION_TIMEOUT_MINUTES))
        };
        self.entries.get_map().sweep_next_partition(|_, shared| shared.retain_state(&mut sweep_session));
    }

    /// Runs `update` if the session exists and is at `request.number`.
    fn update_session<R>(
        &mut self,
        user: UserId,
        request: SessionNumber,
        update: impl FnOnce(&mut Session, &mut Vec<StoreTransaction>) -> Option<R>,
    ) -> Result<Option<R>, Failure> {
        update_entry(&mut self.entries, &mut self.releases, user, request, update)
    }
}

/// `SessionTable::update_session`, for an `update` that borrows other fields of the table.
fn update_entry<R>(
    entries: &mut SessionCache<Session>,
    releases: &mut Vec<StoreTransaction>,
    user: UserId,
    request: SessionNumber,
    update: impl FnOnce(&mut Session, &mut Vec<StoreTransaction>) -> Option<R>,
) -> Result<Option<R>, Failure> {
    let result = entries.update_session((user, request.session), |session| {
        check_number(session, request)?;
        Ok(if session.id.number == request.number { update(session, releases) } else { None })
    });
    result.unwrap_or(Ok(None))
}

fn visit_sessions(map: &SessionMap, range: impl RangeBounds<Key> + Clone, mut visit: impl FnMut(&mut Session)) {
    map.retain_entries(range, |_, shared| shared.update_state(&mut visit).is_some());
}

fn hash_session_key(parts: &[&[u8]]) -> SessionKey {
    let digest = parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize();
    SessionKey(std::array::from_fn(|index| digest[index]))
}

/// The hash is part of the stored format: every front must derive the same key. It covers the user's name and not its
/// id, so that a retry finds its outcome after the user was dropped and created again.
pub fn derive_transaction_id(user_name: &str, request: SessionNumber) -> TransactionId {
    let session = hash_session_key(&[b"session key 2", &request.session.to_le_bytes(), user_name.as_bytes()]);
    TransactionId { session, number: request.number }
}

/// Returns the key that the session has in outcome records of version 1.
pub fn derive_version_1_key(user: UserId, session: SessionId) -> SessionKey {
    hash_session_key(&[&user.0.to_le_bytes(), &session.to_le_bytes()])
}

pub fn hash_database_name(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

pub fn build_unknown_transaction_failure(request: SessionNumber) -> Failure {
    let message = format!("the transaction with txnNumber {} is not in progress on this front", request.number);
    Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, message)
}

pub fn build_committed_failure() -> Failure {
    Failure::new(ErrorCode::TransactionCommitted, "the transaction has been committed")
}

/// Decides whom to reject at `max_sessions`. `partition` holds only transactions, and is a sample of all of them.
/// `owner` is a user and a database. If `is_overdrawn`, a user's databases also count together.
fn is_over_share(
    partition: &BTreeMap<Key, Arc<SharedSession<Session>>>,
    owner: (UserId, Option<&str>),
    is_overdrawn: bool,
) -> bool {
    let clone_name = |session: &mut Session| Some(session.transaction.as_ref()?.database_name.clone());
    let owners =
        Vec::from_iter(partition.iter().map(|((user, _), shared)| (*user, shared.update_state(clone_name).flatten())));
    let owners = owners.iter().map(|(user, database_name)| (*user, database_name.as_deref()));
    has_average_count(owners.clone(), &owner)
        || (is_overdrawn && has_average_count(owners.map(|(user, _)| user), &owner.0))
}

/// Returns whether `owner` occurs in `owners` at least as often as the average owner.
fn has_average_count<T: Ord>(owners: impl Iterator<Item = T>, owner: &T) -> bool {
    let mut counts = BTreeMap::new();
    owners.for_each(|owner| *counts.entry(owner).or_insert(0) += 1);
    counts.get(owner).is_some_and(|count| count * counts.len() >= counts.values().sum())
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
        Phase::Executing => unreachable!("a request waits in the queue while a statement is in flight"),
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
