//! Checks a session's requests against what other fronts have registered about it.
//!
//! # Invariants
//! - A transaction does not commit after another front has answered one of its statements.
//! - The retry of a write whose database was dropped creates no new one. A later database of the name refuses it by itself.

use super::duplicate_writes::{WriteAttempt, get_command_hash};
use super::registry::{RegistryError, RequiredMemory};
use super::table::{Attempt, derive_transaction_id, derive_write_id};
use crate::commands::parser::{Command, SessionNumber};
use crate::connection::reply::ClientRequest;
use crate::data::forwarding::Operation;
use crate::failure::Failure;
use crate::worker::FrontWorker;
use crate::worker::continuation::split_continuation;
use bson::raw::RawDocumentBuf;
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Route, User, UserId};
use hearthdb_protocol::data::{DataOperation, TransactionId};
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord};
use hearthdb_protocol::worker::Context;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

/// After this many consecutive transactions of a session were started on two fronts, a retry is unlikely to help.
const MAX_SPLIT_COUNT: u8 = 5;
/// An error reply waits this long for the registration of its transaction's abort.
const ABORT_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A first statement that takes longer registers its start again before its reply, because a restart may have erased it.
const START_RENEWAL_AGE: Duration = Duration::from_millis(250);
/// A store evicts an open transaction only if over 100,000 other sessions are used within this time.
const RECORD_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// The average time between one worker's repeated refreshes. With many open transactions it lengthens their interval.
const MIN_REFRESH_SPACING: Duration = Duration::from_millis(1);
/// A longer interval is computed again after this time, because transactions may have ended.
const MAX_REFRESH_TIMER_DELAY: Duration = Duration::from_secs(10);
/// The refreshes within this time share one wake-up of the front and of each store.
const REFRESH_TIMER_RESOLUTION_US: u64 = 10_000;
/// Bounds the time from the last registration of a start until the client has the statement's reply.
const MAX_START_REPLY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the time from the client's sending of a first statement until its registration.
const MAX_STATEMENT_DELAY: Duration = Duration::from_secs(60);
/// Bounds how long a concurrent statement waits for its connection. If the transaction fails before then, an
/// asynchronous driver sends that statement outside the transaction, or in its rerun.
const SIBLING_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const SILENT_REGISTRY_CAUSE: &str = "no majority of a region's stores has registered the session";

/// Decides whether the front that registered `owner` may run the transaction `id`, and updates its `attempt`.
fn judge_start(attempt: &mut Attempt, id: TransactionId, owner: u64, record: &SessionRecord) -> Result<(), Failure> {
    let split_count = find_split_count(record);
    attempt.owner = None;
    attempt.split_count = if record.id.number == id.number {
        attempt.split_count = attempt.split_count.max(split_count.unwrap_or(0));
        if is_sole_owner(id, owner, record) {
            attempt.owner = Some(owner);
            return Ok(());
        }
        attempt.split_count.saturating_add(1)
    } else {
        split_count.filter(|_| record.id.number == id.number + 1).ok_or_else(|| {
            let message = format!("txnNumber {} is less than one that the session has used", id.number);
            Failure::new(ErrorCode::TransactionTooOld, message)
        })?
    };
    Err(build_split_failure(attempt.split_count))
}

fn find_split_count(record: &SessionRecord) -> Option<u8> {
    let get_split_count = |fact: &SessionFact| {
        if let SessionFact::FollowsAbort { split_count, .. } = fact { Some(*split_count) } else { None }
    };
    record.facts.iter().filter_map(get_split_count).max()
}

fn build_split_failure(split_count: u8) -> Failure {
    let message = "the transaction was aborted: its statements did not all pass through one front; await its first \
                   statement before sending others, and make a load balancer keep each client on one front";
    match split_count {
        ..MAX_SPLIT_COUNT => Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, message),
        _ => Failure::new(ErrorCode::ConflictingOperationInProgress, message),
    }
}

fn is_sole_owner(id: TransactionId, own: u64, record: &SessionRecord) -> bool {
    record.id == id
        && !record.facts.contains(&SessionFact::Aborted)
        && !record.facts.iter().any(|fact| matches!(fact, SessionFact::Started { owner } if *owner != own))
}

impl FrontWorker {
    /// Calls `resume` if no other front has seen the transaction, of which `operation` is the first statement.
    pub(crate) fn register_transaction(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        self.register_used_number(context, &operation);
        let (&DataOperation::Begin { id, .. }, false) = (&operation.action, operation.request.driver.is_sequential)
        else {
            return resume(self, context, operation);
        };
        let shard = ShardId::for_directory(self.shared.settings.region);
        let owner = *operation.local_owner.insert(context.generate_random());
        self.register_start(context, operation, shard, id, owner, move |worker, context, mut operation, result| {
            match result {
                Ok(()) => {
                    operation.has_substitute_registration = worker.is_own_registry_silent();
                    if let Some((user, number)) = operation.request.transaction {
                        worker.schedule_record_refresh(user, number, id, None);
                    }
                    resume(worker, context, operation);
                }
                Err(failure) => worker.fail_operation(context, &operation, failure),
            }
        });
    }

    /// Registers in the region of `shard` that the first statement `operation` has started the transaction `id`. If that
    /// is the front's own region, also notifies the others.
    pub(crate) fn register_start(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        shard: ShardId,
        id: TransactionId,
        owner: u64,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>, Result<(), Failure>) + 'static,
    ) {
        let start = SessionRecord { id, facts: vec![SessionFact::Started { owner }] };
        let ClientRequest { transaction, driver, .. } = operation.request;
        let judge_record = move |worker: &mut Self, record: &SessionRecord| {
            let (user, number) = transaction.expect("a first statement belongs to a transaction");
            let needs_start_record =
                !driver.has_single_first_statement || worker.registry.is_region_silent(shard.region);
            let result = worker.sessions.update_attempt(user, number, |attempt| {
                attempt.needs_start_record |= needs_start_record;
                judge_start(attempt, id, owner, record)
            });
            result.unwrap_or(Ok(()))
        };
        let should_notify = shard.region == self.shared.settings.region && !driver.has_single_first_statement;
        let deadline = self.get_deadline(&operation);
        let memory = self.compute_required_memory(&operation.request);
        self.register_with_memory(context, shard, start.clone(), memory, deadline, move |worker, context, result| {
            let record = match result {
                Ok(record) => record,
                Err(RegistryError::Silent) => return worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE),
                Err(RegistryError::Incomplete) => {
                    let message = "the transaction was aborted: the stores have restarted or evicted its session, and do not \
                                   know whether another front has started it too";
                    let failure = Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, message);
                    if !driver.reuses_numbers {
                        return resume(worker, context, operation, Err(failure));
                    }
                    let reply_time = deadline.min(operation.request.arrival_time + SIBLING_CONNECTION_TIMEOUT);
                    worker.continuations.await_time(reply_time, |worker, context| resume(worker, context, operation, Err(failure)));
                    return;
                }
            };
            match judge_record(worker, &record) {
                Ok(()) if should_notify => {
                    worker.announce_start(context, start, &record, move |worker, context, records| {
                        let result = records.iter().try_for_each(|record| judge_record(worker, record));
                        resume(worker, context, operation, result);
                    })
                }
                result => resume(worker, context, operation, result),
            }
        });
    }

    /// A client marks a statement as the first only until it has a reply, so another front's start of the transaction
    /// was registered shortly before the previous reply on the connection of `request`, or later.
    fn compute_required_memory(&mut self, request: &ClientRequest) -> RequiredMemory {
        let now = self.now;
        match self.find_connection(request).filter(|_| !request.driver.has_single_first_statement) {
            Some(connection) => RequiredMemory::Period(
                (now - connection.last_reply_time).min(MAX_STATEMENT_DELAY) + MAX_START_REPLY_DELAY,
            ),
            None => RequiredMemory::Nothing,
        }
    }

    /// Returns whether the first statement `operation`, which has run at `home`, must register there before its reply.
    pub(crate) fn needs_home_registration(&self, operation: &Operation, home: ShardId) -> bool {
        let request = &operation.request;
        home.region != self.shared.settings.region
            || operation.has_substitute_registration
            || (!request.driver.has_single_first_statement && self.now - request.arrival_time > START_RENEWAL_AGE)
    }

    fn is_own_registry_silent(&self) -> bool {
        self.registry.is_region_silent(self.shared.settings.region)
    }

    /// Returns a shard of each region in which a transaction on a database at `home` has registered its start.
    fn list_registry_shards(&self, home: Option<ShardId>) -> Vec<ShardId> {
        let own_region = self.shared.settings.region;
        let remote_home = home.filter(|shard| shard.region != own_region);
        remote_home.into_iter().chain([ShardId::for_directory(own_region)]).collect()
    }

    /// Reads the records of the transaction `id` periodically while it is open, so that the stores evict others first.
    /// `last_refresh_time` is `None` before the first read.
    fn schedule_record_refresh(
        &mut self,
        user: UserId,
        number: SessionNumber,
        id: TransactionId,
        last_refresh_time: Option<Instant>,
    ) {
        let due_time = match last_refresh_time {
            Some(time) => time + self.compute_refresh_interval(user),
            None => self.now + RECORD_REFRESH_INTERVAL,
        };
        let due_time_us = due_time.min(self.now + MAX_REFRESH_TIMER_DELAY).as_micros();
        let timer_time = Instant::from_micros(due_time_us.next_multiple_of(REFRESH_TIMER_RESOLUTION_US));
        self.continuations.await_time(timer_time, move |worker, context| {
            let counts = &mut worker.registry.refreshed_transaction_counts;
            let Some((.., home)) = worker.sessions.get_open_owner(user, number) else {
                if let (Some(_), Entry::Occupied(mut count)) = (last_refresh_time, counts.entry(user)) {
                    *count.get_mut() -= 1;
                    if *count.get() == 0 {
                        count.remove();
                    }
                }
                return;
            };
            *counts.entry(user).or_default() += u32::from(last_refresh_time.is_none());
            if last_refresh_time.is_some_and(|time| worker.now - time < worker.compute_refresh_interval(user)) {
                return worker.schedule_record_refresh(user, number, id, last_refresh_time);
            }
            for shard in worker.list_registry_shards(home) {
                let query = SessionRecord { id, facts: Vec::new() };
                worker.send_unanswered_registration(context, shard, query);
            }
            worker.schedule_record_refresh(user, number, id, Some(worker.now));
        });
    }

    /// Gives each user an equal share of the rate that `MIN_REFRESH_SPACING` allows.
    fn compute_refresh_interval(&self, user: UserId) -> Duration {
        let counts = &self.registry.refreshed_transaction_counts;
        (MIN_REFRESH_SPACING * counts[&user] * counts.len() as u32).max(RECORD_REFRESH_INTERVAL)
    }

    /// Runs `commitTransaction`, after aborting the transaction if another front may have seen one of its statements.
    pub(crate) fn start_commit(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
    ) -> Result<(), Failure> {
        let number = command.role.get_transaction();
        let Some((number, (owner, start_time, home))) =
            number.and_then(|number| Some((number, self.sessions.get_open_owner(user.id, number)?)))
        else {
            return self.end_transaction(context, request, user, command, true, None);
        };
        let (id, command) = (derive_transaction_id(&user.name, number), command.detach());
        let shards = self.list_registry_shards(home);
        let allows_eviction =
            self.sessions.update_attempt(user.id, number, |attempt| !attempt.needs_start_record) == Some(true);
        let parts = split_continuation(shards.len(), move |worker, context, records: Vec<Result<SessionRecord, _>>| {
            if records.iter().all(|record| record.as_ref().is_ok_and(|record| is_sole_owner(id, owner, record))) {
                return command.attach(|command| worker.resume_transaction_end(context, request, user, command, true));
            }
            worker.sessions.abort_transaction(user.id, number);
            // The callback may have caught the error of a diverted statement, so the commit reports it too.
            let (query, deadline) = (SessionRecord { id, facts: Vec::new() }, worker.now + ABORT_REGISTRATION_TIMEOUT);
            worker.register_session(context, query, deadline, move |worker, context, record| {
                let split_count =
                    record.as_ref().filter(|record| record.id.number == id.number + 1).and_then(find_split_count);
                if split_count >= Some(MAX_SPLIT_COUNT) && !worker.sessions.may_have_committed(user.id, number) {
                    return worker.send_failure(context, &request, build_split_failure(MAX_SPLIT_COUNT));
                }
                command.attach(|command| worker.resume_transaction_end(context, request, user, command, true));
            });
        });
        for (shard, part) in shards.into_iter().zip(parts) {
            let record = SessionRecord { id, facts: Vec::new() };
            let memory =
                RequiredMemory::SinceFact { fact: SessionFact::Started { owner }, time: start_time, allows_eviction };
            self.register_with_memory(context, shard, record, memory, self.get_request_deadline(&request), part);
        }
        Ok(())
    }

    /// Routes `operation`, a `Recover` of the transaction `id`, unless the registry knows that it has committed.
    /// `read_only_region` is from the `recoveryToken`, and so may not exist.
    pub(crate) fn recover_transaction(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        id: TransactionId,
        read_only_region: Option<RegionId>,
    ) {
        if operation.is_abort || (operation.request.driver.is_sequential && read_only_region.is_none()) {
            return self.route_operation(context, operation);
        }
        let query = SessionRecord { id, facts: Vec::new() };
        let deadline = self.get_deadline(&operation).min(self.now + ABORT_REGISTRATION_TIMEOUT);
        let region = read_only_region.filter(|region| self.router.get_topology().get_region(*region).is_some());
        let shard = ShardId::for_directory(region.unwrap_or(self.shared.settings.region));
        self.register_in_region(context, shard, query, deadline, move |worker, context, record| {
            let facts = record.filter(|record| record.id == id).map(|record| record.facts).unwrap_or_default();
            if !facts.contains(&SessionFact::Committed) {
                // The stores that stand in for a silent directory may know the start without the commit.
                let is_known = !worker.registry.is_region_silent(shard.region)
                    && facts.iter().any(|fact| matches!(fact, SessionFact::Started { .. } | SessionFact::Aborted));
                operation.may_lack_outcome_record = read_only_region.is_some() && !is_known;
                return worker.route_operation(context, operation);
            }
            match worker.recheck_credential(&operation.request) {
                Ok(()) => worker.send_success(context, &operation.request, RawDocumentBuf::new()),
                Err(failure) => worker.fail_operation(context, &operation, failure),
            }
        });
    }

    fn resume_transaction_end(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        is_commit: bool,
    ) {
        if self.find_connection(&request).is_some() {
            self.recheck_credential(&request)
                .and_then(|()| self.end_transaction(context, request, user, command, is_commit, None))
                .unwrap_or_else(|failure| self.send_failure(context, &request, failure));
        }
    }

    /// Sends `failure`, with which the transaction `number` has ended, once the other fronts can learn of that.
    pub(crate) fn register_abort(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: &User,
        number: SessionNumber,
        failure: Failure,
    ) {
        let attempt = self.sessions.update_attempt(user.id, number, |attempt| (attempt.owner, attempt.split_count));
        let (owner, split_count) = attempt.unwrap_or_default();
        // No other front can commit a transaction that this one has registered.
        if owner.is_some() {
            return self.send_error_reply(context, &request, failure);
        }
        let id = derive_transaction_id(&user.name, number);
        let record = SessionRecord { id, facts: vec![SessionFact::Aborted] };
        self.notify_regions(context, record, 0, move |worker, context, _| {
            if attempt.is_none() && request.transaction.is_some() && failure.error.code == ErrorCode::NoSuchTransaction
            {
                worker.register_diverted_statement(context, request, id, failure);
            } else {
                worker.register_local_abort(context, request, id, split_count, failure);
            }
        });
    }

    /// Aborts the transaction `id`, which this front does not know. Counts it as split if another front has started it.
    fn register_diverted_statement(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        id: TransactionId,
        failure: Failure,
    ) {
        let record = SessionRecord { id, facts: vec![SessionFact::Aborted] };
        self.register_session(
            context,
            record,
            self.now + ABORT_REGISTRATION_TIMEOUT,
            move |worker, context, record| {
                let is_start = |fact: &SessionFact| matches!(fact, SessionFact::Started { .. });
                let split_count = match record {
                    Some(record) if record.id == id && record.facts.iter().any(is_start) => {
                        find_split_count(&record).unwrap_or(0).saturating_add(1)
                    }
                    Some(record) if record.id.number == id.number + 1 => find_split_count(&record).unwrap_or(0),
                    _ => 0,
                };
                let failure = if split_count < MAX_SPLIT_COUNT { failure } else { build_split_failure(split_count) };
                worker.register_local_abort(context, request, id, split_count, failure);
            },
        );
    }

    fn register_local_abort(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        id: TransactionId,
        split_count: u8,
        failure: Failure,
    ) {
        let record = match failure.error.code {
            ErrorCode::ShutdownInProgress => SessionRecord { id, facts: vec![SessionFact::Aborted] },
            _ => SessionRecord {
                id: TransactionId { number: id.number + 1, ..id },
                facts: vec![SessionFact::FollowsAbort { split_count }],
            },
        };
        self.register_session(context, record, self.now + ABORT_REGISTRATION_TIMEOUT, move |worker, context, _| {
            worker.send_error_reply(context, &request, failure);
        });
    }

    /// Registers that a retryable write is about to take `route`, or that its name has none. Tells `resume` whether
    /// an earlier attempt was sent elsewhere, so that its outcome record cannot be found.
    pub(crate) fn register_write(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        route: Option<&Route>,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>, bool) + 'static,
    ) {
        let DataOperation::Write { id, has_driver_id: true, statement, .. } = &operation.action else {
            return resume(self, context, operation, false);
        };
        let (id, own_attempt) = (derive_write_id(*id, &operation.database_name), statement.cursor_id as u64);
        let (database, home) = route.map(|route| (route.database, route.home.shard)).unzip();
        let build_fact = move |attempt| database.map(|database| SessionFact::Sent { attempt, database });
        let command_fact = database.and(get_command_hash(&operation)).map(|hash| SessionFact::SentCommand { hash });
        let record = SessionRecord { id, facts: build_fact(own_attempt).into_iter().chain(command_fact).collect() };
        let deadline = self.get_deadline(&operation);
        self.register_session(context, record, deadline, move |worker, context, record| {
            let Some(record) = record else {
                return worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE);
            };
            let remote_home = home.filter(|shard| shard.region != worker.shared.settings.region);
            let write = WriteAttempt { id, attempt: own_attempt, remote_home };
            worker.start_duplicate_check(context, &mut operation, write, &record);
            let was_sent_elsewhere = record.id == id
                && record.facts.iter().any(|fact| {
                    matches!(*fact, SessionFact::Sent { attempt, .. } if attempt != own_attempt
                        && build_fact(attempt).is_none_or(|fact| record.facts.binary_search(&fact).is_err()))
                });
            worker.check_renumbered_retry(context, operation, &record, move |worker, context, operation| {
                resume(worker, context, operation, was_sent_elsewhere);
            });
        });
    }
}
