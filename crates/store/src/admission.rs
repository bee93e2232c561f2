//! Protects a store worker's event loop with `AdmissionControl`, for all fronts and shards together.
//!
//! Background work gives way first, through `is_congested`. New work then waits here, and is rejected last.
//! The work that has waited for a new leader waits in `Backlog` instead, which needs no rate limit.
//!
//! # Invariants
//! - No service has seen a waiting request, so waiting is like a delay in the network.
//! - A `Caller` waits at most once: a resend is dropped, and a `Cancel` discards the request.
//! - A request that has waited for `MAX_UNCONFIRMED_WAIT` does not run. Its front gets `DataResponse::Admitted` instead, and
//!   checks the credential and the client again before it resends the request.

mod backlog;

use crate::settings::StoreSettings;
use backlog::{BATCH_SIZE, Backlog};
use hearthdb_admission::{
    AdmissionControl, AdmissionSettings, Arrival, CONTROL_INTERVAL, Decision, Load, RejectionCause, RequestCounts,
};
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_protocol::data::{DataOperation, DataRequest, DataResponse, SessionKey};
use hearthdb_protocol::service::Caller;
use metrics::{Counter, Gauge, counter, gauge};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// As many as a database's scheduler holds.
const MAX_DATABASE_QUEUE_LENGTH: usize = 4096;
/// A larger command runs on a job thread, and its database's scheduler bounds the waiting ones.
const MAX_QUEUED_COMMAND_BYTES: usize = 64 << 10;
/// Longer than a request waits in a standing overload, where another round trip would cost goodput.
const MAX_UNCONFIRMED_WAIT: Duration = Duration::from_millis(500);
/// How long the resend after `DataResponse::Admitted` is awaited.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
/// The backlog advances by this many requests per iteration even if no front resends its granted requests.
const MIN_BATCH_SIZE: usize = 4;
const QUEUE_BUDGET_DIVISOR: usize = 16;
const MIN_QUEUE_LIMIT_BYTES: usize = 8 << 20;

pub(crate) struct ClientRequest {
    pub shard: ShardId,
    pub caller: Caller,
    pub request: DataRequest,
    /// That of `Request::AuthorizedData`.
    pub deadline_ms: Option<i64>,
}

/// A database and a `Statement::cursor_id`, which all deliveries of a statement share.
type StatementKey = (DatabaseId, i64);

impl ClientRequest {
    fn get_statement_key(&self) -> StatementKey {
        (self.request.database, self.request.operation.get_statement().map_or(0, |statement| statement.cursor_id))
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.request.operation.get_statement().map_or(0, |statement| statement.command.len())
    }
}

#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for every request")]
pub(crate) enum AdmissionDecision {
    Run(ClientRequest),
    Wait,
    /// The request does not run.
    Respond(Caller, DataResponse),
}

impl AdmissionDecision {
    pub fn get_request(&self) -> Option<&ClientRequest> {
        if let Self::Run(client) = self { Some(client) } else { None }
    }
}

pub(crate) struct StoreAdmission {
    control: AdmissionControl<ClientRequest>,
    backlog: Backlog,
    /// With their arrival times. Lacks the callers of cancelled requests that `control` still holds.
    waiting_callers: FxHashMap<Caller, Instant>,
    /// The statements that received `DataResponse::Admitted`, and when.
    grants: FxHashMap<StatementKey, Instant>,
    waiting_bytes: usize,
    max_waiting_bytes: usize,
    /// The requests that have run in this iteration of the event loop.
    current_requests: RequestCounts,
    /// The request and database counts of the two latest iterations that have run a request.
    previous_counts: [(usize, usize); 2],
    /// The previous iteration, which the queue delay describes, has run a request.
    has_previous_requests: bool,
    next_control_time: Instant,
    waiters: Gauge,
    published_waiter_count: usize,
    rejections: Counter,
    grant_counter: Counter,
}

impl StoreAdmission {
    pub fn new(settings: &StoreSettings) -> Self {
        let budget_bytes = settings.storage.memory_budget_bytes / usize::from(settings.worker_count);
        Self::with_budget(settings.admission, budget_bytes)
    }

    fn with_budget(settings: AdmissionSettings, budget_bytes: usize) -> Self {
        Self {
            control: AdmissionControl::new(settings, MAX_DATABASE_QUEUE_LENGTH),
            backlog: Backlog::default(),
            waiting_callers: FxHashMap::default(),
            grants: FxHashMap::default(),
            waiting_bytes: 0,
            max_waiting_bytes: MIN_QUEUE_LIMIT_BYTES.max(budget_bytes / QUEUE_BUDGET_DIVISOR),
            current_requests: RequestCounts::default(),
            previous_counts: Default::default(),
            has_previous_requests: false,
            next_control_time: Instant::default(),
            waiters: gauge!("hearthdb_store_admission_waiters"),
            published_waiter_count: 0,
            rejections: counter!("hearthdb_store_admission_refusals_total"),
            grant_counter: counter!("hearthdb_store_admission_resends_total"),
        }
    }

    pub fn is_congested(&self) -> bool {
        self.control.is_congested() || self.backlog.get_request_count() > 0
    }

    /// Returns when `poll_decisions` must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        if self.backlog.get_request_count() > 0 {
            return Some(Instant::default());
        }
        let is_idle = self.control.is_idle() && self.backlog.is_idle() && self.grants.is_empty();
        let needs_control = !is_idle || self.published_waiter_count > 0;
        self.control.get_deadline().or(needs_control.then_some(self.next_control_time))
    }

    /// Called for a request of a transaction that an earlier leader has begun. Its retry does not wait.
    pub fn record_interruption(&mut self, now: Instant, session: SessionKey) {
        self.backlog.record_interruption(now, session);
    }

    /// `in_progress_count` is the result of `ShardService::count_work_before_admission`.
    pub fn submit_request(
        &mut self,
        now: Instant,
        client: ClientRequest,
        in_progress_count: Option<usize>,
    ) -> AdmissionDecision {
        let (caller, database, size_bytes) = (client.caller, client.request.database, client.get_memory_bytes());
        if let DataOperation::Cancel { call } = client.request.operation {
            self.waiting_callers.remove(&Caller { call, ..caller });
        } else if self.waiting_callers.contains_key(&caller) {
            return AdmissionDecision::Wait;
        }
        let Some(in_progress_count) = in_progress_count.filter(|_| size_bytes <= MAX_QUEUED_COMMAND_BYTES) else {
            return self.start_request(client);
        };
        let is_granted = !self.grants.is_empty() && self.grants.remove(&client.get_statement_key()).is_some();
        if is_granted || self.backlog.take_interruption(&client) {
            return self.start_request(client);
        }
        // Half of the memory is kept for databases that have nothing waiting.
        if self.waiting_bytes >= self.max_waiting_bytes / 2 && self.control.count_waiting_requests(database) > 0 {
            return self.reject_request(caller, RejectionCause::Database);
        }
        if self.waiting_bytes >= self.max_waiting_bytes {
            return self.reject_request(caller, RejectionCause::Worker);
        }
        // A read that finishes at once is in progress until its iteration ends.
        let in_progress_count = in_progress_count.max(self.current_requests.get_count(database));
        let decision = if self.belongs_to_backlog(now, &client, in_progress_count) {
            self.backlog.push_request(now, client);
            Decision::Queued
        } else {
            self.control.submit_request(now, Arrival { database, in_progress_count, is_retry: false }, client)
        };
        match decision {
            Decision::Admitted(client) => self.start_request(client),
            Decision::Rejected(_, cause) => self.reject_request(caller, cause),
            Decision::Queued => {
                self.waiting_callers.insert(caller, now);
                self.waiting_bytes += size_bytes;
                AdmissionDecision::Wait
            }
        }
    }

    /// An overload that `control` already handles stays with it, and so does the fairness to concurrent databases.
    fn belongs_to_backlog(&self, now: Instant, client: &ClientRequest, in_progress_count: usize) -> bool {
        let is_delayed = Backlog::is_delayed(client);
        (is_delayed || self.backlog.is_ordering(now))
            && !self.control.is_limiting_sequential_databases()
            && !self.control.is_database_concurrent(now, client.request.database)
            && (is_delayed || in_progress_count == 0)
    }

    /// Called once at the end of each iteration. Returns the decisions of the requests whose wait has ended.
    pub fn poll_decisions(&mut self, now: Instant, queue_delay: Duration) -> Vec<AdmissionDecision> {
        let [newer, older] = self.previous_counts;
        let queue_delay = self.has_previous_requests.then_some(queue_delay);
        // While the backlog paces the sequential databases, a rate limit would only leave the thread idle afterwards.
        let database_count = if self.backlog.is_ordering(now) { 0 } else { newer.1.max(older.1) };
        let load = Load { queue_delay, request_count: newer.0.max(older.0), database_count };
        let mut clients = self.control.poll_admitted(now, load);
        // A granted request runs when it returns.
        let batch_size = BATCH_SIZE.saturating_sub(self.grants.len()).max(MIN_BATCH_SIZE);
        clients.extend(std::iter::from_fn(|| self.backlog.pop_request()).take(batch_size));
        let mut decisions = Vec::new();
        for client in clients {
            match self.end_wait(&client) {
                Some(arrival_time) if now - arrival_time < MAX_UNCONFIRMED_WAIT => {
                    decisions.push(self.start_request(client))
                }
                Some(_) => {
                    self.grant_counter.increment(1);
                    self.grants.insert(client.get_statement_key(), now);
                    decisions.push(AdmissionDecision::Respond(client.caller, DataResponse::Admitted));
                }
                None => {}
            }
        }
        if now >= self.next_control_time {
            self.next_control_time = now + CONTROL_INTERVAL;
            for client in self.control.remove_expired(now) {
                decisions.extend(
                    self.end_wait(&client).map(|_| self.reject_request(client.caller, RejectionCause::Database)),
                );
            }
            self.grants.retain(|_, time| now - *time < GRANT_TIMEOUT);
            self.backlog.remove_expired_interruptions(now);
            let waiter_count = self.control.get_waiting_count() + self.backlog.get_request_count();
            let previous_count = std::mem::replace(&mut self.published_waiter_count, waiter_count);
            self.waiters.increment(waiter_count as f64 - previous_count as f64);
        }
        let Load { request_count, database_count, .. } = self.current_requests.build_load(None);
        self.has_previous_requests = request_count > 0;
        if self.has_previous_requests {
            self.previous_counts = [(request_count, database_count), newer];
            self.current_requests.remove_all();
        }
        decisions
    }

    /// Discards the waiting requests for `shard`, and returns their callers.
    pub fn remove_shard(&mut self, shard: ShardId) -> Vec<Caller> {
        let mut clients = self.control.remove_matching(|client| client.shard == shard);
        clients.extend(self.backlog.remove_matching(|client| client.shard == shard));
        clients.into_iter().filter(|client| self.end_wait(client).is_some()).map(|client| client.caller).collect()
    }

    /// Returns the request's arrival time, or `None` if it has been cancelled.
    fn end_wait(&mut self, client: &ClientRequest) -> Option<Instant> {
        self.waiting_bytes -= client.get_memory_bytes();
        self.waiting_callers.remove(&client.caller)
    }

    fn start_request(&mut self, client: ClientRequest) -> AdmissionDecision {
        self.current_requests.add_request(client.request.database);
        AdmissionDecision::Run(client)
    }

    fn reject_request(&self, caller: Caller, cause: RejectionCause) -> AdmissionDecision {
        self.rejections.increment(1);
        AdmissionDecision::Respond(
            caller,
            match cause {
                RejectionCause::Database => DataResponse::Overloaded,
                RejectionCause::Worker => DataResponse::WorkerOverloaded,
            },
        )
    }
}

#[cfg(test)]
mod tests;
