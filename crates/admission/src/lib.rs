//! Decides when one worker, of a front or of a store, starts new transactions. A command outside a transaction counts
//! as a transaction.
//!
//! The signal is the queue delay of the worker's own event loop, so each worker protects only itself and sees all of its
//! load, however many fronts and shards there are. Network delay is not part of it. Requests that have been admitted
//! share the loop first in, first out, so fairness requires that excess load waits here, where it costs no CPU.
//!
//! A database is *concurrent* if it recently had several requests in progress at once, and otherwise *sequential*. Each
//! class has its own queue and rate limit. Beside sequential databases, concurrent ones have a lower delay target, so
//! they get the capacity that is left while the loop stays short, and at least a guaranteed share.
//!
//! See `journal/front/overload.md` and `journal/transactions/admission-at-the-store.md`.

mod burst;
mod fair_queue;
mod rate_limiter;
mod request_counts;

pub use request_counts::RequestCounts;

use burst::BurstDetector;
use fair_queue::FairQueue;
use hearthdb_base::{DatabaseId, Instant};
use rate_limiter::{Demand, RateLimiter};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// How often `remove_expired` must be called unless `is_idle`.
pub const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
const UPDATE_INTERVAL: Duration = Duration::from_micros(250);
/// The longest time between updates while requests wait.
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// Fewer requests do not cause the queue, however slow they are. Sequential databases are limited only if this many
/// databases have a request, so never because of one other tenant.
const MIN_LOAD_COUNT: usize = 16;
/// A database becomes concurrent when a new transaction finds this many of its requests waiting or in progress.
const CONCURRENT_REQUEST_COUNT: usize = 3;
/// How long a database stays concurrent. Longer than the drivers' backoff.
pub const HISTORY_DURATION: Duration = Duration::from_secs(2);
/// The period over which the rate of sequential databases is measured.
const RATE_WINDOW: Duration = Duration::from_millis(250);
/// Together, concurrent databases get at least this fraction of the rate of the sequential ones.
const GUARANTEED_RATE_RATIO: f64 = 0.2;
/// In an overload, a request for a sequential database is rejected on arrival if the queue ahead of it takes longer.
const MAX_SEQUENTIAL_WAIT: Duration = Duration::from_millis(50);
/// The same for a concurrent database, whose requests wait only behind each other. Its clients are typically a closed
/// loop, so a rejection costs CPU and does not reduce the load.
const MAX_CONCURRENT_WAIT: Duration = Duration::from_secs(5);
/// A request that was queued is rejected after this multiple of its class's maximum wait.
const TIMEOUT_MULTIPLE: u32 = 2;
/// A queue of sequential databases accepts this many requests at any rate.
const MIN_QUEUE_CAPACITY: usize = 8;
/// All sequential databases together count as this many in `Demand::weight`.
const SEQUENTIAL_WEIGHT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct AdmissionSettings {
    /// Zero disables admission control.
    pub overload_target: Duration,
    /// The target of concurrent databases beside sequential ones. Zero selects `overload_target`.
    pub fairness_target: Duration,
    /// A backlog that takes longer to admit is an overload, in which requests are rejected.
    pub max_burst_wait: Duration,
}

impl Default for AdmissionSettings {
    fn default() -> Self {
        Self {
            overload_target: Duration::from_millis(8),
            fairness_target: Duration::from_micros(500),
            max_burst_wait: Duration::from_secs(3),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Arrival {
    pub database: DatabaseId,
    /// The database's admitted requests or transactions that have not ended.
    pub in_progress_count: usize,
    /// A retry after a conflict precedes first attempts, and is not rejected on arrival.
    pub is_retry: bool,
}

/// The state of the event loop: its queue delay, and the admitted requests that can have caused it.
#[derive(Clone, Copy)]
pub struct Load {
    /// `None` if the iteration has served no request. A gap between two convoys says nothing about their wait.
    pub queue_delay: Option<Duration>,
    pub request_count: usize,
    pub database_count: usize,
}

/// Which queue was full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejectionCause {
    /// That of the request's own, concurrent database.
    Database,
    /// The one that all sequential databases share.
    Worker,
}

pub enum Decision<T> {
    Admitted(T),
    Queued,
    Rejected(T, RejectionCause),
}

struct TrafficClass<T> {
    limiter: RateLimiter,
    queue: FairQueue<T>,
}

impl<T> TrafficClass<T> {
    fn new(now: Instant) -> Self {
        Self { limiter: RateLimiter::new(now), queue: FairQueue::default() }
    }

    fn has_waiters(&self) -> bool {
        self.queue.get_request_count() > 0
    }

    fn admit_waiters(&mut self, admitted_requests: &mut Vec<T>) {
        while self.has_waiters() && self.limiter.take_token() {
            admitted_requests.extend(self.queue.pop_request());
        }
    }
}

struct Limiters<T> {
    sequential: TrafficClass<T>,
    concurrent: TrafficClass<T>,
    bursts: BurstDetector,
}

/// `T` is a request that starts a transaction.
pub struct AdmissionControl<T> {
    settings: AdmissionSettings,
    /// Per concurrent database. An open loop reaches this long before `MAX_CONCURRENT_WAIT`.
    max_database_queue_length: usize,
    /// Present after a recent delay above `fairness_target`.
    limiters: Option<Box<Limiters<T>>>,
    concurrent_until: FxHashMap<DatabaseId, Instant>,
    /// The latest `Load::queue_delay`, and when it expires.
    delay_sample: (Duration, Instant),
    is_congested: bool,
    update_time: Instant,
    rate_window_start: Instant,
    sequential_arrival_count: u32,
    /// Per second, in the previous `RATE_WINDOW`. A request counts once it is admitted.
    sequential_rate: f64,
}

impl<T> AdmissionControl<T> {
    pub fn new(mut settings: AdmissionSettings, max_database_queue_length: usize) -> Self {
        if settings.fairness_target.is_zero() || settings.fairness_target > settings.overload_target {
            settings.fairness_target = settings.overload_target;
        }
        Self {
            settings,
            max_database_queue_length,
            limiters: None,
            concurrent_until: FxHashMap::default(),
            delay_sample: Default::default(),
            is_congested: false,
            update_time: Instant::default(),
            rate_window_start: Instant::default(),
            sequential_arrival_count: 0,
            sequential_rate: 0.0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.limiters.is_none() && self.concurrent_until.is_empty()
    }

    /// Returns whether a request that arrives now may have to wait.
    pub fn is_limiting(&self) -> bool {
        self.limiters.is_some()
    }

    /// Returns whether the requests of many databases hold the delay above its target. That precedes any limit.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub fn is_limiting_sequential_databases(&self) -> bool {
        self.limiters.as_ref().is_some_and(|limiters| limiters.sequential.has_waiters())
    }

    pub fn is_database_concurrent(&self, now: Instant, database: DatabaseId) -> bool {
        self.concurrent_until.get(&database).is_some_and(|until| now < *until)
    }

    fn list_queues(&self) -> impl Iterator<Item = &FairQueue<T>> {
        self.limiters.iter().flat_map(|limiters| [&limiters.sequential.queue, &limiters.concurrent.queue])
    }

    pub fn get_waiting_count(&self) -> usize {
        self.list_queues().map(FairQueue::get_request_count).sum()
    }

    pub fn count_waiting_requests(&self, database: DatabaseId) -> usize {
        self.list_queues().map(|queue| queue.count_requests(database)).sum()
    }

    /// Returns the time by which `poll_admitted` must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.is_limiting().then_some(self.update_time + PACING_INTERVAL)
    }

    pub fn submit_request(&mut self, now: Instant, arrival: Arrival, request: T) -> Decision<T> {
        let Arrival { database, in_progress_count, is_retry } = arrival;
        let waiting_count = self.count_waiting_requests(database);
        if in_progress_count + waiting_count >= CONCURRENT_REQUEST_COUNT {
            self.concurrent_until.insert(database, now + HISTORY_DURATION);
        }
        let is_concurrent = self.is_database_concurrent(now, database);
        let decision = match &mut self.limiters {
            None => Decision::Admitted(request),
            Some(limiters) => {
                let class = if is_concurrent { &mut limiters.concurrent } else { &mut limiters.sequential };
                let (is_queue_full, cause) = if is_concurrent {
                    let is_full = waiting_count >= self.max_database_queue_length
                        || class.queue.get_wait_duration(database, now) >= MAX_CONCURRENT_WAIT;
                    (is_full, RejectionCause::Database)
                } else {
                    let capacity = class.limiter.get_rate().unwrap_or(f64::MAX) * MAX_SEQUENTIAL_WAIT.as_secs_f64();
                    let (length, capacity) =
                        (class.queue.get_request_count(), MIN_QUEUE_CAPACITY.max(capacity as usize));
                    (!limiters.bursts.accept_request(now, length, capacity), RejectionCause::Worker)
                };
                if !class.has_waiters() && class.limiter.take_token() {
                    Decision::Admitted(request)
                } else if is_queue_full && !is_retry {
                    return Decision::Rejected(request, cause);
                } else {
                    class.queue.push_request(now, database, request, is_retry);
                    Decision::Queued
                }
            }
        };
        self.sequential_arrival_count += u32::from(!is_concurrent && matches!(decision, Decision::Admitted(_)));
        decision
    }

    /// Adjusts the rates, and returns the waiting requests that may start.
    pub fn poll_admitted(&mut self, now: Instant, load: Load) -> Vec<T> {
        let mut admitted_requests = Vec::new();
        if let Some(delay) = load.queue_delay {
            self.delay_sample = (delay, now + CONTROL_INTERVAL + 2 * delay);
        }
        if now - self.rate_window_start >= RATE_WINDOW {
            let window = now - std::mem::replace(&mut self.rate_window_start, now);
            self.sequential_rate = f64::from(std::mem::take(&mut self.sequential_arrival_count)) / window.as_secs_f64();
        }
        let AdmissionSettings { overload_target, fairness_target, max_burst_wait } = self.settings;
        if now - self.update_time < UPDATE_INTERVAL || overload_target.is_zero() {
            return admitted_requests;
        }
        self.update_time = now;
        let (delay, expires_at) = self.delay_sample;
        let delay = if load.request_count < MIN_LOAD_COUNT || now >= expires_at { Duration::ZERO } else { delay };
        let sequential_delay = if load.database_count < MIN_LOAD_COUNT { Duration::ZERO } else { delay };
        self.is_congested = sequential_delay > overload_target;
        let Some(Limiters { sequential, concurrent, .. }) = self.limiters.as_deref_mut() else {
            self.limiters = (delay > fairness_target).then(|| {
                let (sequential, concurrent) = (TrafficClass::new(now), TrafficClass::new(now));
                Box::new(Limiters { sequential, concurrent, bursts: BurstDetector::new(max_burst_wait) })
            });
            return admitted_requests;
        };
        let demand = Demand { has_waiters: sequential.has_waiters(), weight: SEQUENTIAL_WEIGHT, guaranteed_rate: 0.0 };
        sequential.limiter.update_rate(now, sequential_delay, overload_target, demand);
        sequential.admit_waiters(&mut admitted_requests);
        self.sequential_arrival_count += admitted_requests.len() as u32;

        let weight = concurrent.queue.get_database_count();
        let guaranteed_rate = if weight > 0 { GUARANTEED_RATE_RATIO * self.sequential_rate } else { 0.0 };
        let demand = Demand { has_waiters: concurrent.has_waiters(), weight, guaranteed_rate };
        let concurrent_target = if self.sequential_rate > 0.0 { fairness_target } else { overload_target };
        concurrent.limiter.update_rate(now, delay, concurrent_target, demand);
        concurrent.admit_waiters(&mut admitted_requests);
        if sequential.limiter.is_idle() && concurrent.limiter.is_idle() {
            self.limiters = None;
        }
        admitted_requests
    }

    /// Returns the waiting requests that `predicate` selects. It visits all of them.
    pub fn remove_matching(&mut self, predicate: impl Fn(&T) -> bool) -> Vec<T> {
        let mut removed_requests = Vec::new();
        if let Some(Limiters { sequential, concurrent, .. }) = self.limiters.as_deref_mut() {
            sequential.queue.remove_matching(&predicate, &mut removed_requests);
            concurrent.queue.remove_matching(&predicate, &mut removed_requests);
        }
        removed_requests
    }

    /// Returns the waiting requests that must be rejected.
    pub fn remove_expired(&mut self, now: Instant) -> Vec<T> {
        self.concurrent_until.retain(|_, until| now < *until);
        let mut expired_requests = Vec::new();
        if let Some(Limiters { sequential, concurrent, .. }) = self.limiters.as_deref_mut() {
            let sequential_timeout = self.settings.max_burst_wait.max(MAX_SEQUENTIAL_WAIT) * TIMEOUT_MULTIPLE;
            sequential.queue.remove_expired(now, sequential_timeout, &mut expired_requests);
            concurrent.queue.remove_expired(now, MAX_CONCURRENT_WAIT * TIMEOUT_MULTIPLE, &mut expired_requests);
        }
        expired_requests
    }
}

#[cfg(test)]
mod tests;
