//! Decides when one worker starts new transactions. A command outside a transaction counts as a transaction.
//!
//! Excess load is first queued, and rejected only if that queue stands. Requests that have been admitted share two event
//! loops first in, first out: this worker's, and that of the shard's leader, which reports its queue delay in each
//! response. A `RateLimiter` keeps that delay at a target, so that the excess waits here, where it costs no CPU and can be
//! served fairly. Network delay is not part of it.
//!
//! A database is *concurrent* if it recently had several requests in progress at once, and otherwise *sequential*. Each
//! class has its own queue per shard. Beside sequential databases, concurrent ones have a lower delay target, so they get
//! the capacity that is left while the loops stay short, and at least a guaranteed share.
//!
//! Each waiting request belongs to a connection, so `max_connections` bounds the queues. See `journal/overload.md`.

mod activity;
mod backoff;
mod fair_queue;
mod rate_limiter;
mod standing_queue;

use crate::settings::FrontOptions;
use activity::Activity;
use backoff::Backoffs;
use fair_queue::FairQueue;
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_protocol::data::SessionKey;
use rate_limiter::{Demand, RateLimiter};
use rustc_hash::FxHashMap;
use standing_queue::{MAX_BURST_WAIT, StandingQueueDetector, TARGET_WAIT};
use std::time::Duration;

pub use activity::Completion;
pub use backoff::REJECTION_BACKOFF;

/// How often `remove_expired` must be called unless `is_idle`.
pub const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
const UPDATE_INTERVAL: Duration = Duration::from_micros(250);
/// The longest time between updates while requests wait.
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// A worker with fewer requests in flight does not cause the queue, however slow they are.
const MIN_IN_FLIGHT_COUNT: usize = 16;
/// Sequential databases are limited only while this many have a request in flight. So neither one other tenant, nor
/// iterations that are long for another reason than the load, can reduce their rate to nothing.
const MIN_ACTIVE_DATABASE_COUNT: usize = 32;
/// How long a conflict is remembered. Longer than the drivers' backoff.
const CONFLICT_DURATION: Duration = Duration::from_secs(2);
/// The period over which the rate of sequential databases is measured.
const RATE_WINDOW: Duration = Duration::from_millis(250);
/// Together, concurrent databases get at least this fraction of the rate of the sequential ones.
const GUARANTEED_RATE_RATIO: ByDatabaseCount = ByDatabaseCount { one: 0.2, many: 0.6 };
/// Their delay target as a fraction of `fairness_target`. One database loads a single leader, whose scheduler gives it
/// short slices. Many load every CPU, and the queue delay omits a worker's wait for its CPU.
const FAIRNESS_TARGET_RATIO: ByDatabaseCount = ByDatabaseCount { one: 1.0, many: 0.4 };
/// The requests of a concurrent database wait only behind each other. Its clients are typically a closed loop, whose
/// load a rejection does not reduce, so they may wait this long.
const MAX_CONCURRENT_WAIT: Duration = Duration::from_secs(5);
/// A longer queue of one database is taken for an open loop, and may wait only for `MAX_BURST_WAIT`.
const MAX_CLOSED_LOOP_LENGTH: usize = 256;
/// A request that was queued is rejected after this multiple of the wait at which arrivals are.
const TIMEOUT_MULTIPLE: u32 = 2;
/// All sequential databases of a shard together count as this many in `Demand::weight`.
const SEQUENTIAL_WEIGHT: usize = 32;

/// A value that depends on how many concurrent databases have waiting requests.
struct ByDatabaseCount {
    one: f64,
    many: f64,
}

impl ByDatabaseCount {
    fn get_value(&self, database_count: f64) -> f64 {
        self.many + (self.one - self.many) / database_count
    }
}

#[derive(Clone, Copy)]
pub struct Arrival {
    pub shard: ShardId,
    pub database: DatabaseId,
    /// Set for the first statement of a transaction.
    pub session: Option<SessionKey>,
    /// False for a read outside a transaction.
    pub may_write: bool,
}

pub enum Decision<T> {
    Admitted(T),
    Queued,
    /// The request's queue is standing.
    Overloaded(T),
    /// The request's shard has stopped answering or committing.
    Stalled(T),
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

    /// Returns the next request that may start, with its arrival time.
    fn admit_waiter(&mut self) -> Option<(Instant, T)> {
        (self.has_waiters() && self.limiter.take_token()).then(|| self.queue.pop_request())?
    }
}

struct ShardControl<T> {
    sequential: TrafficClass<T>,
    /// Of `sequential`.
    detector: StandingQueueDetector,
    concurrent: TrafficClass<T>,
    leader_delay: Duration,
    leader_delay_expires_at: Instant,
}

impl<T> ShardControl<T> {
    fn submit_sequential(&mut self, now: Instant, database: DatabaseId, request: T, is_retry: bool) -> Decision<T> {
        let class = &mut self.sequential;
        if !class.has_waiters() && class.limiter.take_token() {
            self.detector.record_wait(now, Duration::ZERO);
            return Decision::Admitted(request);
        }
        // Rejecting on arrival what might exceed the target spares the client that wait.
        let capacity = class.limiter.get_rate().unwrap_or(f64::MAX) * (TARGET_WAIT / TIMEOUT_MULTIPLE).as_secs_f64();
        if self.detector.is_standing(now) && class.queue.get_request_count() as f64 >= capacity && !is_retry {
            self.detector.record_rejection(now);
            return Decision::Overloaded(request);
        }
        class.queue.push_request(now, database, request, is_retry);
        Decision::Queued
    }

    fn submit_concurrent(&mut self, now: Instant, database: DatabaseId, request: T, is_retry: bool) -> Decision<T> {
        let class = &mut self.concurrent;
        if !class.has_waiters() && class.limiter.take_token() {
            return Decision::Admitted(request);
        }
        let is_open_loop = class.queue.count_requests(database) >= MAX_CLOSED_LOOP_LENGTH;
        let max_wait = if is_open_loop { MAX_BURST_WAIT } else { MAX_CONCURRENT_WAIT };
        if class.queue.get_wait_duration(database, now) >= max_wait && !is_retry {
            return Decision::Overloaded(request);
        }
        class.queue.push_request(now, database, request, is_retry);
        Decision::Queued
    }
}

/// `T` is a request that starts a transaction.
pub struct AdmissionControl<T> {
    /// Zero disables admission control.
    overload_target: Duration,
    fairness_target: Duration,
    /// The shards with a recent delay above `fairness_target`.
    shards: FxHashMap<ShardId, ShardControl<T>>,
    activity: Activity,
    /// The sessions whose next transaction is a retry, with the times of their conflicts.
    conflicts: FxHashMap<SessionKey, Instant>,
    pub backoffs: Backoffs,
    worker_delay: Duration,
    update_time: Instant,
    rate_window_start: Instant,
    sequential_admission_count: u32,
    /// Per second, in the previous `RATE_WINDOW`.
    sequential_rate: f64,
}

impl<T> AdmissionControl<T> {
    pub fn new(options: &FrontOptions) -> Self {
        let overload_target = Duration::from_millis(options.overload_target_delay_ms);
        let fairness_target = match options.fairness_target_delay_us {
            0 => overload_target,
            delay_us => Duration::from_micros(delay_us).min(overload_target),
        };
        Self {
            overload_target,
            fairness_target,
            shards: FxHashMap::default(),
            activity: Activity::default(),
            conflicts: FxHashMap::default(),
            backoffs: Backoffs::default(),
            worker_delay: Duration::ZERO,
            update_time: Instant::default(),
            rate_window_start: Instant::default(),
            sequential_admission_count: 0,
            sequential_rate: 0.0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.shards.is_empty() && self.activity.is_idle() && self.conflicts.is_empty() && self.backoffs.is_empty()
    }

    pub fn get_waiting_count(&self) -> usize {
        let classes = self.shards.values().flat_map(|control| [&control.sequential, &control.concurrent]);
        classes.map(|class| class.queue.get_request_count()).sum()
    }

    /// Returns the time by which `poll_admitted` must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.shards.is_empty()).then_some(self.update_time + PACING_INTERVAL)
    }

    pub fn submit_request(&mut self, now: Instant, arrival: Arrival, request: T) -> Decision<T> {
        let Arrival { shard, database, session, may_write } = arrival;
        if self.overload_target.is_zero() {
            return Decision::Admitted(request);
        }
        if self.activity.should_reject_arrival(now, shard, may_write) {
            return Decision::Stalled(request);
        }
        let control = self.shards.get_mut(&shard);
        let waiting_count = control.as_ref().map_or(0, |control| {
            control.sequential.queue.count_requests(database) + control.concurrent.queue.count_requests(database)
        });
        let is_concurrent = self.activity.classify_arrival(now, shard, database, waiting_count);
        let is_retry = session.is_some_and(|session| self.conflicts.remove(&session).is_some());
        let decision = match control {
            None => Decision::Admitted(request),
            Some(control) if is_concurrent => control.submit_concurrent(now, database, request, is_retry),
            Some(control) => control.submit_sequential(now, database, request, is_retry),
        };
        self.sequential_admission_count += u32::from(!is_concurrent && matches!(decision, Decision::Admitted(_)));
        decision
    }

    /// Called for every request to a store, also of transactions in progress.
    pub fn record_request(&mut self, now: Instant, shard: ShardId, database: DatabaseId, is_write: bool) {
        self.activity.record_request(now, shard, database, is_write);
    }

    /// Called once for each `record_request`.
    pub fn record_completion(
        &mut self,
        now: Instant,
        (shard, database): (ShardId, DatabaseId),
        completion: Completion,
        leader_delay: Duration,
    ) {
        self.activity.record_completion(now, shard, database, completion);
        // A leader whose iterations are long responds only once per iteration.
        let leader_delay_expires_at = now + CONTROL_INTERVAL + 2 * leader_delay;
        if let Some(control) = self.shards.get_mut(&shard) {
            (control.leader_delay, control.leader_delay_expires_at) = (leader_delay, leader_delay_expires_at);
        } else if leader_delay.max(self.worker_delay) > self.fairness_target && !self.overload_target.is_zero() {
            let (sequential, concurrent) = (TrafficClass::new(now), TrafficClass::new(now));
            let detector = StandingQueueDetector::default();
            let control = ShardControl { sequential, detector, concurrent, leader_delay, leader_delay_expires_at };
            self.shards.insert(shard, control);
        }
    }

    /// Lets the session's retry precede first attempts, so that it arrives while the leader keeps its turn for it.
    pub fn record_conflict(&mut self, now: Instant, shard: ShardId, session: SessionKey) {
        if self.shards.contains_key(&shard) {
            self.conflicts.insert(session, now);
        }
    }

    /// Adjusts the rates, and returns the waiting requests that may start.
    pub fn poll_admitted(&mut self, now: Instant, worker_delay: Duration) -> Vec<T> {
        let mut admitted_requests = Vec::new();
        self.worker_delay = worker_delay;
        if now - self.rate_window_start >= RATE_WINDOW {
            let window = now - std::mem::replace(&mut self.rate_window_start, now);
            let admission_count = std::mem::take(&mut self.sequential_admission_count);
            self.sequential_rate = f64::from(admission_count) / window.as_secs_f64();
        }
        if now - self.update_time < UPDATE_INTERVAL {
            return admitted_requests;
        }
        self.update_time = now;
        let database_count: usize =
            self.shards.values().map(|control| control.concurrent.queue.get_database_count()).sum();
        let database_count = database_count.max(1) as f64;
        let concurrent_target = match self.sequential_rate > 0.0 && self.fairness_target < self.overload_target {
            true => self.fairness_target.mul_f64(FAIRNESS_TARGET_RATIO.get_value(database_count)),
            false => self.overload_target,
        };
        let guaranteed_database_rate =
            GUARANTEED_RATE_RATIO.get_value(database_count) * self.sequential_rate / database_count;
        self.shards.retain(|_, control| {
            let ShardControl { sequential, detector, concurrent, leader_delay, leader_delay_expires_at } = control;
            let delay = match now < *leader_delay_expires_at {
                _ if self.activity.get_in_flight_count() < MIN_IN_FLIGHT_COUNT => Duration::ZERO,
                true => worker_delay.max(*leader_delay),
                false => worker_delay,
            };
            let demand =
                Demand { has_waiters: sequential.has_waiters(), weight: SEQUENTIAL_WEIGHT, guaranteed_rate: 0.0 };
            let has_many_databases = self.activity.get_active_database_count() >= MIN_ACTIVE_DATABASE_COUNT;
            let sequential_delay = if has_many_databases { delay } else { Duration::ZERO };
            sequential.limiter.update_rate(now, sequential_delay, self.overload_target, demand);
            while let Some((arrival_time, request)) = sequential.admit_waiter() {
                detector.record_wait(now, now - arrival_time);
                self.sequential_admission_count += 1;
                admitted_requests.push(request);
            }

            let weight = concurrent.queue.get_database_count();
            let guaranteed_rate = guaranteed_database_rate * weight as f64;
            let demand = Demand { has_waiters: concurrent.has_waiters(), weight, guaranteed_rate };
            concurrent.limiter.update_rate(now, delay, concurrent_target, demand);
            admitted_requests.extend(std::iter::from_fn(|| concurrent.admit_waiter()).map(|(_, request)| request));
            !(sequential.limiter.is_idle() && concurrent.limiter.is_idle())
        });
        admitted_requests
    }

    /// Returns the waiting requests that must be rejected.
    pub fn remove_expired(&mut self, now: Instant) -> Vec<T> {
        self.activity.find_stalls(now);
        self.conflicts.retain(|_, time| now - *time < CONFLICT_DURATION);
        self.backoffs.remove_expired(now);
        let mut expired_requests = Vec::new();
        for ShardControl { sequential, detector, concurrent, .. } in self.shards.values_mut() {
            let timeout = if detector.is_standing(now) { TARGET_WAIT } else { MAX_BURST_WAIT * TIMEOUT_MULTIPLE };
            sequential.queue.remove_expired(now, timeout, &mut expired_requests);
            concurrent.queue.remove_expired(now, MAX_CONCURRENT_WAIT * TIMEOUT_MULTIPLE, &mut expired_requests);
        }
        expired_requests
    }
}

#[cfg(test)]
mod tests;
