//! Checks a session's requests against what other fronts have done with it.
//!
//! A front claims a transaction while its first statement runs. A granted claim is a lease: a commit that arrives within
//! `LEASE_DURATION` needs no message, and a later one verifies the claim. A front that fails a statement without
//! holding the claim registers an abort, and lets the other front's lease expire before it replies. A front of a
//! region that does not know the session fails nothing: its notice makes this region's stores revoke the lease.
//!
//! Each check returns a `Decision`. After `Wait`, the caller suspends the request and repeats the check when it resumes.
//!
//! # Invariants
//! - A first statement succeeds, and a commit is sent, only with a majority of the voters of the session's partition, or
//!   with their lease.
//! - A transaction does not commit on a request that was sent after another front of its region had responded to one of its
//!   statements, unless that response is an error which says that the voters have not registered the abort.
//! - A claim awaits its own region, its database's home, and the region that has last used its session. A session that
//!   stays in one region depends on no other; the others are notified in the background.
//! - A retryable write awaits no message here unless its outcome record names another attempt, or it is slow.

pub use super::write_inquiry::build_reused_number_failure;

use super::registration::{LEASE_DURATION, ROUND_TIMEOUT, Registration, RegistryError};
use super::registry_client::{RegistrationId, RegistryClient};
use super::table::{HeldClaim, SessionTable, derive_transaction_id, hash_database_name};
use super::write_attempts::{WriteAttempts, build_message, list_relays, send_to_relays};
use super::write_inquiry::{InquiryKind, PendingInquiry};
use crate::commands::parser::SessionNumber;
use crate::connection::Connection;
use crate::connection::reply::ClientRequest;
use crate::data::operation::Operation;
use crate::failure::Failure;
use crate::worker::CallOwner;
use hearthdb_base::{Address, Instant, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{User, UserId};
use hearthdb_protocol::data::{DataOperation, DataResponse, TransactionId, TransactionState};
use hearthdb_protocol::session_registry::{ClaimOwner, SessionAction, SessionMessage};
use hearthdb_protocol::worker::{ConnectionId, Context};
use hearthdb_protocol::write_inquiry::{Inquirer, Inquiry, InquiryMessage, NumberUse, Numbering, WriteAttempt};
use hearthdb_routing::Router;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// After this many consecutive transactions of a session have reached two fronts, a retry is unlikely to help.
pub const MAX_SPLIT_COUNT: u8 = 5;
/// Bounds the time from the last confirmation of a claim until the client has the first statement's reply.
const MAX_START_REPLY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the time from the client's sending of a first statement until its claim.
const MAX_STATEMENT_DELAY: Duration = Duration::from_secs(60);
/// Each statement of an older transaction delays the expiry of its claim.
const CLAIM_REFRESH_AGE: Duration = Duration::from_secs(5);
/// After a pause this long, a store's reply can be handled before the client's disconnect.
const DISCONNECT_CHECK_AGE: Duration = Duration::from_millis(250);
/// Another attempt may have treated the front of an older write as failed.
const SLOW_WRITE_AGE: Duration = Duration::from_secs(1);

/// The parts of a worker that the coordinator uses.
pub struct Environment<'a> {
    pub context: &'a mut dyn Context,
    pub now: Instant,
    pub router: &'a mut Router<CallOwner>,
    pub table: &'a mut SessionTable,
    pub connections: &'a mut FxHashMap<ConnectionId, Box<Connection>>,
}

impl Environment<'_> {
    fn find_connection(&mut self, request: &ClientRequest) -> Option<&mut Connection> {
        self.connections
            .get_mut(&request.connection)
            .map(Box::as_mut)
            .filter(|connection| connection.is_awaiting(request))
    }
}

#[must_use]
pub enum Decision<T = ()> {
    Proceed(T),
    Wait(WaitId),
    Fail(SessionFailure),
}

pub enum SessionFailure {
    /// No majority of the voters of the session's partition has responded.
    Unavailable,
    Rejected(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WaitId {
    Registration(RegistrationId),
    /// Has the `time_us` of the inquirer.
    Inquiry(u64),
}

/// The progress of the checks of one request.
#[derive(Clone, Copy, Default)]
pub struct CheckState {
    registration: Option<RegistrationId>,
    /// The outcome of an inquiry has yet to be collected.
    has_inquiry: bool,
    /// A write has started an inquiry about its reply.
    is_reply_checked: bool,
}

/// What the registry knows about the commit of a transaction without writes.
#[derive(PartialEq, Eq)]
pub enum CommitRecord {
    Committed,
    Uncommitted,
    Unknown,
}

/// `T` is a suspended request.
pub struct SessionCoordinator<T> {
    region: RegionId,
    last_owner: ClaimOwner,
    registry: RegistryClient,
    attempts: WriteAttempts,
    /// By the `time_us` of the inquirer.
    inquiries: BTreeMap<u64, PendingInquiry>,
    waiters: FxHashMap<WaitId, SmallVec<[T; 1]>>,
    /// The notices of new sessions that other regions have not confirmed yet.
    notices: FxHashMap<RegistrationId, (TransactionId, ClaimOwner)>,
    resumed_waiters: Vec<T>,
}

pub fn build_split_failure(split_count: u8) -> Failure {
    let message = "the transaction was aborted: its statements did not all pass through one front; await its first \
                   statement before sending others, and make a load balancer keep each client on one front";
    match split_count {
        ..MAX_SPLIT_COUNT => Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, message),
        _ => Failure::new(ErrorCode::ConflictingOperationInProgress, message),
    }
}

fn convert_error(error: RegistryError, registration: &Registration) -> SessionFailure {
    let abort = |cause| {
        Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, format!("the transaction was aborted: {cause}"))
    };
    SessionFailure::Rejected(match error {
        RegistryError::Unresponsive => return SessionFailure::Unavailable,
        RegistryError::Conflict if registration.split_count == 0 => abort("another of its statements has failed"),
        RegistryError::Conflict => build_split_failure(registration.split_count),
        RegistryError::Superseded => {
            let message = format!("txnNumber {} is less than one that the session has used", registration.id.number);
            Failure::new(ErrorCode::TransactionTooOld, message)
        }
        RegistryError::Incomplete => abort(
            "the stores have restarted or evicted its session, and do not know whether another front has started it too",
        ),
    })
}

impl<T> SessionCoordinator<T> {
    /// `front_id` is random, and equal for the workers of one process.
    pub fn new(region: RegionId, front_id: u32, context: &mut dyn Context) -> Self {
        Self {
            region,
            last_owner: ClaimOwner { front: front_id, serial: context.generate_random() as u32 },
            registry: RegistryClient::new(region, context.generate_random()),
            attempts: WriteAttempts::new(region, front_id, context),
            inquiries: BTreeMap::new(),
            waiters: FxHashMap::default(),
            notices: FxHashMap::default(),
            resumed_waiters: Vec::new(),
        }
    }

    /// Called once, before `operation` is routed. It starts the checks that run beside the operation.
    pub fn check_start(
        &mut self,
        environment: &mut Environment<'_>,
        operation: &mut Operation,
        deadline: Instant,
    ) -> Decision {
        let (request, now) = (operation.request, environment.now);
        if request.driver.reuses_numbers {
            self.attempts.subscribe_region(self.region, now);
        }
        match &mut operation.action {
            &mut DataOperation::Begin { id, .. } if !request.driver.is_sequential => {
                let may_have_sibling = !request.driver.has_single_first_statement;
                let tracks_region = may_have_sibling && environment.router.get_topology().regions.len() > 1;
                let mut claim =
                    Registration::new(id, self.create_owner(), SessionAction::Claim { tracks_region }, now, deadline);
                claim.add_region(self.region, true, now);
                // A client marks a statement as the first only until it has a reply, so another front has confirmed its
                // claim shortly before the previous reply on this connection, or later.
                let idle_duration =
                    environment.find_connection(&request).map(|connection| now - connection.last_reply_time);
                claim.required_history = may_have_sibling
                    .then(|| idle_duration.unwrap_or_default().min(MAX_STATEMENT_DELAY) + MAX_START_REPLY_DELAY);
                operation.checks.registration = Some(self.registry.start_registration(environment.router, claim));
                if let Some(active) =
                    environment.find_connection(&request).and_then(|connection| connection.request.as_mut())
                {
                    active.checks = operation.checks;
                }
            }
            DataOperation::Write { id, statement, .. } if request.driver.reuses_numbers => {
                if let (Some(identity), Some(session)) = (&mut statement.retry_identity, operation.session) {
                    let (attempt, number) = (
                        self.attempts.create_attempt(request.connection, now),
                        SessionNumber { session, number: id.number },
                    );
                    let database_hash = hash_database_name(&operation.database_name);
                    let (numbering, previous_write) =
                        environment.table.record_write(operation.user.id, number, (attempt, database_hash));
                    (identity.attempt, identity.numbering) = (Some(attempt), numbering);
                    if let Some(previous) =
                        previous_write.filter(|write| !self.attempts.has_response(environment, &write.attempt))
                    {
                        let number_use = NumberUse { number: id.number, numbering, database_hash };
                        self.attempts.report_database_switch(id.session, number_use, !previous.is_finished);
                    }
                    if let Some(connection) = environment.find_connection(&request) {
                        connection.last_write_time_us = Some(attempt.time_us);
                        if connection.is_closed {
                            self.attempts.record_failure(connection, now);
                        }
                    }
                }
            }
            _ => {}
        }
        Decision::Proceed(())
    }

    /// Called before each delivery of `operation` to `home`.
    pub fn check_send(
        &mut self,
        environment: &mut Environment<'_>,
        operation: &mut Operation,
        home: ShardId,
    ) -> Decision {
        let (own_region, now) = (self.region, environment.now);
        if let Some(id) = operation.checks.registration {
            let set_home = |claim: &mut Registration| claim.set_home(home, own_region, now);
            self.registry.update_registration(environment.router, id, now, set_home);
        }
        let Some((id, attempt)) = operation.find_write_attempt() else { return Decision::Proceed(()) };
        if home.region != own_region {
            self.attempts.subscribe_region(home.region, now);
        }
        self.poll_inquiry(&mut operation.checks, id, attempt, now)
    }

    /// Replaces `Replayed` with `Executed`. For that and for `RepeatedWrite`, starts the inquiry that the next check awaits.
    pub fn inspect_response(
        &mut self,
        environment: &mut Environment<'_>,
        operation: &mut Operation,
        home: ShardId,
        response: DataResponse,
    ) -> DataResponse {
        match response {
            DataResponse::Replayed { reply, first_attempt, numbering } => {
                if !std::mem::replace(&mut operation.checks.is_reply_checked, true) {
                    self.start_inquiry(environment, operation, InquiryKind::Replay, first_attempt, numbering, home);
                }
                DataResponse::Executed { reply, cursor: None, transaction: TransactionState::Closed }
            }
            DataResponse::RepeatedWrite { previous_attempt, numbering } => {
                if let DataOperation::Write { statement, .. } = &mut operation.action {
                    statement.retry_identity.iter_mut().for_each(|identity| identity.allows_repetition = true);
                }
                self.start_inquiry(environment, operation, InquiryKind::Repetition, previous_attempt, numbering, home);
                response
            }
            response => response,
        }
    }

    /// Called before the client gets the result of a statement. `home` is `None` for a missing database.
    pub fn check_reply(
        &mut self,
        environment: &mut Environment<'_>,
        operation: &mut Operation,
        home: Option<ShardId>,
    ) -> Decision {
        let (request, now) = (operation.request, environment.now);
        if let (Some(id), Some(transaction)) = (operation.checks.registration, request.transaction) {
            return self.poll_claim(environment, id, transaction, !request.driver.has_single_first_statement);
        }
        let (Some((id, attempt)), Some(home)) = (operation.find_write_attempt(), home) else {
            return Decision::Proceed(());
        };
        if let Some(session) = operation.session {
            environment.table.finish_write(operation.user.id, SessionNumber { session, number: id.number });
        }
        let age = now - request.arrival_time;
        if age > DISCONNECT_CHECK_AGE
            && environment.context.has_pending_disconnect(request.connection)
            && let Some(connection) = environment.find_connection(&request)
        {
            self.attempts.record_failure(connection, now);
        } else if age > SLOW_WRITE_AGE && !std::mem::replace(&mut operation.checks.is_reply_checked, true) {
            let identity = operation.action.get_statement().and_then(|statement| statement.retry_identity);
            let numbering = identity.map(|identity| identity.numbering).unwrap_or_default();
            self.start_inquiry(environment, operation, InquiryKind::SlowWrite, attempt, numbering, home);
        }
        self.poll_inquiry(&mut operation.checks, id, attempt, now)
    }

    /// Renews the lease of `claim`, which has ended before the commit of `transaction` arrived.
    pub fn check_commit(
        &mut self,
        environment: &mut Environment<'_>,
        state: &mut CheckState,
        transaction: (UserId, SessionNumber),
        claim: &HeldClaim,
        deadline: Instant,
    ) -> Decision {
        let id = *state.registration.get_or_insert_with(|| {
            let verification = self.build_verification(claim, environment.now, deadline);
            self.registry.start_registration(environment.router, verification)
        });
        self.poll_claim(environment, id, transaction, false)
    }

    /// Called before the client learns that a statement of the transaction `number` has failed. `state` starts as that
    /// of the statement. `Proceed` tells whether another front may have responded to a statement. `Fail` replaces an
    /// error after which the driver would run the transaction again.
    pub fn check_failure(
        &mut self,
        environment: &mut Environment<'_>,
        state: &mut CheckState,
        user: &User,
        number: SessionNumber,
    ) -> Decision<bool> {
        let (now, pending) = (environment.now, state.registration);
        let action = pending.and_then(|id| self.registry.find_registration(id)).map(|registration| registration.action);
        if let (Some(id), Some(SessionAction::Claim { .. } | SessionAction::Verify)) = (pending, action) {
            self.registry.update_registration(environment.router, id, now, |claim| {
                claim.rounds.iter_mut().for_each(|round| round.is_required = false);
            });
            let claim = self.registry.find_registration(id);
            if claim.is_some_and(|claim| claim.has_bypassed_voters(self.region)) {
                self.registry.remove_registration(id);
                return Decision::Fail(SessionFailure::Unavailable);
            }
            if let Decision::Wait(wait) = self.poll_claim(environment, id, (user.id, number), false) {
                return Decision::Wait(wait);
            }
        }
        if action != Some(SessionAction::Abort) {
            if environment.table.find_claim(user.id, number).is_some() {
                return Decision::Proceed(false);
            }
            let (id, deadline) = (derive_transaction_id(&user.name, number), now + ROUND_TIMEOUT);
            let mut abort = Registration::new(id, self.create_owner(), SessionAction::Abort, now, deadline);
            environment.router.get_topology().regions.iter().for_each(|region| abort.add_region(region.id, false, now));
            state.registration = Some(self.registry.start_registration(environment.router, abort));
        }
        let own_region = self.region;
        self.poll_registration(*state, now, |abort| match abort.split_count {
            _ if abort.has_bypassed_voters(own_region) => Decision::Fail(SessionFailure::Unavailable),
            ..MAX_SPLIT_COUNT => Decision::Proceed(abort.has_other_owner),
            split_count => Decision::Fail(SessionFailure::Rejected(build_split_failure(split_count))),
        })
    }

    /// Checks whether a front of `region` has acknowledged the commit of the transaction `id` by itself.
    pub fn find_commit(
        &mut self,
        environment: &mut Environment<'_>,
        state: &mut CheckState,
        id: TransactionId,
        region: RegionId,
    ) -> Decision<CommitRecord> {
        let now = environment.now;
        if state.registration.is_none() {
            let mut query = Registration::new(id, self.last_owner, SessionAction::FindCommit, now, now + ROUND_TIMEOUT);
            query.add_region(region, false, now);
            state.registration = Some(self.registry.start_registration(environment.router, query));
        }
        self.poll_registration(*state, now, |query| {
            Decision::Proceed(match query.has_other_owner && query.is_confirmed_everywhere() {
                _ if query.is_committed => CommitRecord::Committed,
                true => CommitRecord::Uncommitted,
                false => CommitRecord::Unknown,
            })
        })
    }

    /// Lets other fronts find the commit of a transaction without writes.
    pub fn record_commit(&mut self, environment: &mut Environment<'_>, id: TransactionId) {
        self.registry.record_commit(environment.router, (id, self.last_owner), environment.now);
    }

    /// Called for each statement after the first.
    pub fn refresh_claim(&mut self, router: &Router<CallOwner>, claim: &HeldClaim, now: Instant) {
        if now - claim.start_time > CLAIM_REFRESH_AGE {
            let home_region = claim.home.map(|home| home.region).filter(|region| *region != self.region);
            for region in home_region.into_iter().chain([self.region]) {
                self.registry.send_one_way(router, region, (claim.id, claim.owner), SessionAction::Verify);
            }
        }
    }

    /// Called when the latest request of `connection` receives an error, or the connection is closed.
    pub fn record_request_failure(&mut self, connection: &mut Connection, now: Instant) {
        self.attempts.record_failure(connection, now);
    }

    /// Called before each check of whether the worker may exit.
    pub fn announce_stop(&mut self) {
        self.attempts.announce_stop();
    }

    pub fn suspend_waiter(&mut self, wait: WaitId, waiter: T) {
        self.waiters.entry(wait).or_default().push(waiter);
    }

    pub fn poll_resumed_waiter(&mut self, router: &Router<CallOwner>) -> Option<T> {
        while let Some(id) = self.registry.poll_finished_id() {
            self.resume_waiters(WaitId::Registration(id));
            if let Some(transaction) = self.notices.remove(&id) {
                let is_complete =
                    self.registry.find_registration(id).is_some_and(Registration::is_confirmed_everywhere);
                self.registry.remove_registration(id);
                self.registry.send_one_way(router, self.region, transaction, SessionAction::Notify { is_complete });
            }
        }
        self.resumed_waiters.pop()
    }

    pub fn handle_message(&mut self, environment: &mut Environment<'_>, from: Address, message: SessionMessage) {
        let now = environment.now;
        match message {
            SessionMessage::Results(batch) => {
                self.registry.handle_results(environment.context, environment.router, from.node, batch, now);
            }
            SessionMessage::LeaseRevocation(owner) => {
                // Another worker may have renewed the lease since this one has read `now`.
                environment.table.lease_revocations.revoke_leases(owner, environment.context.get_time());
            }
            SessionMessage::Inquiry(message) => self.handle_inquiry_message(environment, from, *message),
            SessionMessage::Requests(_)
            | SessionMessage::CopyRequest(_)
            | SessionMessage::SubtreeCopyRequest(..)
            | SessionMessage::CopyPage(_) => {}
        }
    }

    /// Handles timeouts. `poll_resumed_waiter` and `flush_messages` must follow.
    pub fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        self.registry.handle_tick(environment.router, environment.now);
        self.inquiries.retain(|_, inquiry| !inquiry.is_abandoned(environment.now));
        let due_inquiries =
            self.inquiries.iter().filter(|(_, inquiry)| inquiry.get_next_poll_time() <= environment.now);
        for key in Vec::from_iter(due_inquiries.map(|(key, _)| *key)) {
            self.advance_inquiry(environment, key);
        }
    }

    /// Returns the time by which `handle_tick` must be called.
    pub fn flush_messages(&mut self, environment: &mut Environment<'_>) -> Option<Instant> {
        let deadlines =
            [self.registry.flush_requests(environment.context), self.attempts.flush_heartbeats(environment)];
        deadlines.into_iter().flatten().chain(self.inquiries.values().map(PendingInquiry::get_next_poll_time)).min()
    }

    fn create_owner(&mut self) -> ClaimOwner {
        self.last_owner.serial = self.last_owner.serial.wrapping_add(1);
        self.last_owner
    }

    fn resume_waiters(&mut self, wait: WaitId) {
        self.resumed_waiters.extend(self.waiters.remove(&wait).into_iter().flatten());
    }

    fn await_registration<R>(&mut self, id: RegistrationId) -> Decision<R> {
        self.registry.await_registration(id);
        Decision::Wait(WaitId::Registration(id))
    }

    /// Ends a registration whose rounds are all optional.
    fn poll_registration<R>(
        &mut self,
        state: CheckState,
        now: Instant,
        decide: impl FnOnce(&Registration) -> Decision<R>,
    ) -> Decision<R> {
        let id = state.registration.expect("the caller has started a registration");
        let Some(registration) = self.registry.find_registration(id) else {
            return Decision::Fail(SessionFailure::Unavailable);
        };
        if registration.poll_outcome(now).is_none() {
            return self.await_registration(id);
        }
        let decision = decide(registration);
        self.registry.remove_registration(id);
        decision
    }

    fn build_verification(&self, claim: &HeldClaim, now: Instant, deadline: Instant) -> Registration {
        let mut verification = Registration::new(claim.id, claim.owner, SessionAction::Verify, now, deadline);
        verification.required_history = Some(now - claim.checked_time);
        verification.add_region(self.region, true, now);
        claim.home.into_iter().for_each(|home| verification.set_home(home, self.region, now));
        verification
    }

    /// Stores the granted claim or verification `id` with `transaction`. With `needs_recent_claim`, first verifies a claim
    /// that is older than its lease, because a sibling that is sent now finds only the claims of `MAX_START_REPLY_DELAY`.
    fn poll_claim(
        &mut self,
        environment: &mut Environment<'_>,
        id: RegistrationId,
        (user, number): (UserId, SessionNumber),
        needs_recent_claim: bool,
    ) -> Decision {
        let now = environment.now;
        let Some(registration) = self.registry.find_registration(id) else {
            // The failure of the same request has already collected the outcome and removed the registration.
            return Decision::Fail(SessionFailure::Unavailable);
        };
        match registration.poll_outcome(now) {
            None => return self.await_registration(id),
            Some(Ok(())) => {}
            Some(Err(error)) => {
                if error == RegistryError::Unresponsive {
                    environment.table.update_attempt(user, number, |attempt| attempt.lacks_voters = true);
                }
                let failure = convert_error(error, registration);
                self.registry.remove_registration(id);
                return Decision::Fail(failure);
            }
        }
        // `check_failure` makes the rounds optional, for a transaction that has already been aborted.
        debug_assert!(
            registration.is_confirmed_by_voters(self.region)
                || registration.rounds.iter().any(|round| !round.is_required),
            "a claim has succeeded without its voters: id={:?}",
            registration.id
        );
        let &Registration { owner, action, home, start_time, deadline, is_new_in_region, .. } = registration;
        // The notice of another region's start may still be on its way.
        let has_lease = !is_new_in_region && registration.is_confirmed_everywhere();
        let lease_end_time = start_time + if has_lease { LEASE_DURATION } else { Duration::ZERO };
        // A claim that requires no history is that of a driver which sends nothing else before the reply.
        let checked_time = registration.required_history.map_or(registration.last_confirmation_time, |_| start_time);
        let claim = HeldClaim { id: registration.id, owner, home, start_time, checked_time, lease_end_time };
        if is_new_in_region {
            self.notify_regions(environment, &claim);
        }
        if needs_recent_claim && action != SessionAction::Verify && now - start_time > LEASE_DURATION {
            let verification = self.build_verification(&claim, now, deadline);
            self.registry.update_registration(environment.router, id, now, |registration| {
                let previous_epoch = std::mem::replace(registration, verification).epoch;
                registration.epoch = previous_epoch.wrapping_add(1);
            });
            return self.poll_claim(environment, id, (user, number), false);
        }
        self.registry.remove_registration(id);
        environment.table.record_claim(user, number, claim);
        Decision::Proceed(())
    }

    fn notify_regions(&mut self, environment: &mut Environment<'_>, claim: &HeldClaim) {
        let (now, action) = (environment.now, SessionAction::Notify { is_complete: false });
        let mut notice = Registration::new(claim.id, claim.owner, action, now, now + ROUND_TIMEOUT);
        for region in environment.router.get_topology().regions.iter().filter(|region| region.id != self.region) {
            notice.add_region(region.id, false, now);
        }
        let id = self.registry.start_registration(environment.router, notice);
        self.registry.await_registration(id);
        self.notices.insert(id, (claim.id, claim.owner));
    }

    fn start_inquiry(
        &mut self,
        environment: &mut Environment<'_>,
        operation: &mut Operation,
        kind: InquiryKind,
        subject: WriteAttempt,
        numbering: Numbering,
        home: ShardId,
    ) {
        let (Some((id, attempt)), Some(session_id)) = (operation.find_write_attempt(), operation.session) else {
            return;
        };
        let inquirer = Inquirer { attempt, number: id.number, is_replay: kind == InquiryKind::Replay };
        let inquiry = Inquiry { inquirer, subject, id, user: operation.user.id, session_id, is_broadcast: false };
        let database = (home.region, hash_database_name(&operation.database_name));
        let numbering = (numbering, operation.request.driver.increments_for_each_write);
        self.inquiries
            .insert(attempt.time_us, PendingInquiry::new(kind, inquiry, database, numbering, environment.now));
        operation.checks.has_inquiry = true;
        self.advance_inquiry(environment, attempt.time_us);
    }

    fn advance_inquiry(&mut self, environment: &mut Environment<'_>, key: u64) {
        let (Some(pending), now) = (self.inquiries.get_mut(&key), environment.now) else { return };
        // This worker reads the state of its own attempts directly, without a message through a relay.
        if pending.get_next_poll_time() <= now {
            let inquiry = *pending.get_inquiry();
            pending.handle_worker_response(
                self.attempts.build_inquiry_response(environment, &inquiry, &[inquiry.subject]),
                now,
            );
        }
        if pending.poll_outcome(now).is_some() {
            self.resume_waiters(WaitId::Inquiry(key));
        } else if let Some((inquiry, regions)) = pending.poll_transmit(now) {
            let message = build_message(InquiryMessage::Inquiry(inquiry));
            regions.iter().for_each(|region| send_to_relays(environment, *region, &message));
        }
    }

    fn poll_inquiry(
        &mut self,
        state: &mut CheckState,
        id: TransactionId,
        attempt: WriteAttempt,
        now: Instant,
    ) -> Decision {
        if !state.has_inquiry {
            return Decision::Proceed(());
        }
        let key = attempt.time_us;
        let Some(may_continue) = self.inquiries.get_mut(&key).map_or(Some(false), |pending| pending.poll_outcome(now))
        else {
            return Decision::Wait(WaitId::Inquiry(key));
        };
        self.inquiries.remove(&key);
        state.has_inquiry = false;
        match may_continue {
            true => Decision::Proceed(()),
            false => Decision::Fail(SessionFailure::Rejected(build_reused_number_failure(id))),
        }
    }

    fn handle_inquiry_message(&mut self, environment: &mut Environment<'_>, relay: Address, message: InquiryMessage) {
        let inquirer = match &message {
            InquiryMessage::Report(report) => report.inquirer,
            InquiryMessage::Response { response, .. } => response.inquirer,
            InquiryMessage::Forwarded { sender, inquiry, attempts } => {
                let response = self.attempts.build_inquiry_response(environment, inquiry, attempts);
                let message = build_message(InquiryMessage::Response { recipient: *sender, response });
                return environment.context.send_message(relay, &message);
            }
            InquiryMessage::Heartbeat(_) | InquiryMessage::Inquiry(_) => return,
        };
        let pending = self.inquiries.get_mut(&inquirer.time_us);
        match (pending.filter(|pending| pending.get_inquiry().inquirer.attempt == inquirer), message) {
            (Some(pending), InquiryMessage::Report(report)) => {
                let relay_count = list_relays(environment, report.region).len();
                pending.handle_report((relay.node, relay_count), report, environment.now);
            }
            (Some(pending), InquiryMessage::Response { response, .. }) => {
                pending.handle_worker_response(response, environment.now)
            }
            _ => return,
        }
        self.advance_inquiry(environment, inquirer.time_us);
    }
}
