//! Decides when one worker starts new transactions. A command outside a transaction counts as a transaction.
//!
//! The signal is the queue delay of two event loops: this worker's, and that of the shard's leader, which each response
//! reports. Network delay is not part of it. Requests that have been admitted share those loops first in, first out, so
//! fairness requires that excess load waits here, where it costs no CPU.
//!
//! A database is *concurrent* if it recently had several requests in progress at once, and otherwise *sequential*. Each
//! class has its own queue and rate limit per shard. Beside sequential databases, concurrent ones have a lower delay
//! target, so they get the capacity that is left while the loops stay short, and at least a guaranteed share.
//!
//! Each waiting request belongs to a connection, so `max_connections` bounds the queues.
//! See `journal/front/overload.md`.

mod burst;
mod fair_queue;
pub mod overload;
mod rate_limiter;

use crate::settings::FrontOptions;
use burst::BurstDetector;
use fair_queue::FairQueue;
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_protocol::data::SessionKey;
use rate_limiter::{Demand, RateLimiter};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// How often `remove_expired` must be called unless `is_idle`.
pub const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
const UPDATE_INTERVAL: Duration = Duration::from_micros(250);
/// A sweep visits every waiting request, so it is rarer than `CONTROL_INTERVAL`.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time between updates while requests wait.
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// A worker with fewer requests in flight does not cause the queue, however slow they are. Sequential
/// databases are limited only if this many databases have a request in flight, so never because of one other tenant.
const MIN_IN_FLIGHT_COUNT: usize = 16;
/// A database becomes concurrent when a new transaction finds this many of its requests waiting or in flight.
const CONCURRENT_REQUEST_COUNT: usize = 3;
/// How long a database stays concurrent, and a conflict is remembered. Longer than the drivers' backoff.
const HISTORY_DURATION: Duration = Duration::from_secs(2);
/// The period over which the rate of sequential databases is measured.
const RATE_WINDOW: Duration = Duration::from_millis(250);
/// Together, concurrent databases get at least this fraction of the rate of the sequential ones.
const GUARANTEED_RATE_RATIO: f64 = 0.2;
/// In an overload, a request for a sequential database is refused on arrival if the queue ahead of it takes longer.
const MAX_SEQUENTIAL_WAIT: Duration = Duration::from_millis(50);
/// The same for a concurrent database, whose requests wait only behind each other. Its clients are typically a closed
/// loop, so a refusal costs CPU and does not reduce the load.
const MAX_CONCURRENT_WAIT: Duration = Duration::from_secs(5);
/// Per concurrent database. An open loop reaches this long before `MAX_CONCURRENT_WAIT`.
const MAX_DATABASE_QUEUE_LENGTH: usize = 256;
/// A request that was queued is refused after this multiple of its class's maximum wait.
const TIMEOUT_MULTIPLE: u32 = 2;
/// A queue of sequential databases accepts this many requests at any rate.
const MIN_QUEUE_CAPACITY: usize = 8;
/// All sequential databases of a shard together count as this many in `Demand::weight`.
const SEQUENTIAL_WEIGHT: usize = 32;

#[derive(Clone, Copy)]
pub struct Arrival {
    pub shard: ShardId,
    pub database: DatabaseId,
    /// Set for the first statement of a transaction.
    pub session: Option<SessionKey>,
}

pub enum Decision<T> {
    Admitted(T),
    Queued,
    Refused(T),
}

#[derive(Default)]
struct DatabaseActivity {
    in_flight_count: usize,
    concurrent_until: Instant,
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

struct ShardControl<T> {
    sequential: TrafficClass<T>,
    concurrent: TrafficClass<T>,
    bursts: BurstDetector,
    leader_delay: Duration,
    leader_delay_expires_at: Instant,
}

/// `T` is a request that starts a transaction.
pub struct AdmissionControl<T> {
    /// Zero disables admission control.
    overload_target: Duration,
    fairness_target: Duration,
    max_burst_wait: Duration,
    /// The shards with a recent delay above `fairness_target`.
    shards: FxHashMap<ShardId, ShardControl<T>>,
    /// The databases that are concurrent or have requests in flight.
    databases: FxHashMap<DatabaseId, DatabaseActivity>,
    /// The sessions whose next transaction is a retry, with the times of their conflicts.
    conflicts: FxHashMap<SessionKey, Instant>,
    in_flight_count: usize,
    /// The databases with a request in flight.
    active_database_count: usize,
    worker_delay: Duration,
    update_time: Instant,
    next_sweep_time: Instant,
    rate_window_start: Instant,
    sequential_arrival_count: u32,
    /// Per second, in the previous `RATE_WINDOW`. A request counts once it is admitted.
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
            max_burst_wait: Duration::from_millis(options.max_burst_wait_ms.into()),
            shards: FxHashMap::default(),
            databases: FxHashMap::default(),
            conflicts: FxHashMap::default(),
            in_flight_count: 0,
            active_database_count: 0,
            worker_delay: Duration::ZERO,
            update_time: Instant::default(),
            next_sweep_time: Instant::default(),
            rate_window_start: Instant::default(),
            sequential_arrival_count: 0,
            sequential_rate: 0.0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.shards.is_empty() && self.databases.is_empty() && self.conflicts.is_empty()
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
        let Arrival { shard, database, session } = arrival;
        let control = self.shards.get_mut(&shard);
        let waiting_count = control.as_ref().map_or(0, |control| {
            control.sequential.queue.count_requests(database) + control.concurrent.queue.count_requests(database)
        });
        let mut is_concurrent = self.databases.get(&database).is_some_and(|activity| now < activity.concurrent_until);
        let in_flight_count = self.databases.get(&database).map_or(0, |activity| activity.in_flight_count);
        if in_flight_count + waiting_count >= CONCURRENT_REQUEST_COUNT {
            self.databases.entry(database).or_default().concurrent_until = now + HISTORY_DURATION;
            is_concurrent = true;
        }
        let is_retry = session.is_some_and(|session| self.conflicts.remove(&session).is_some());
        let decision = match control {
            None => Decision::Admitted(request),
            Some(control) => {
                let class = if is_concurrent { &mut control.concurrent } else { &mut control.sequential };
                let is_queue_full = if is_concurrent {
                    waiting_count >= MAX_DATABASE_QUEUE_LENGTH
                        || class.queue.get_wait_duration(database, now) >= MAX_CONCURRENT_WAIT
                } else {
                    let capacity = class.limiter.get_rate().unwrap_or(f64::MAX) * MAX_SEQUENTIAL_WAIT.as_secs_f64();
                    !control.bursts.accept_request(
                        now,
                        class.queue.get_request_count(),
                        MIN_QUEUE_CAPACITY.max(capacity as usize),
                    )
                };
                if !class.has_waiters() && class.limiter.take_token() {
                    Decision::Admitted(request)
                } else if is_queue_full && !is_retry {
                    return Decision::Refused(request);
                } else {
                    class.queue.push_request(now, database, request, is_retry);
                    Decision::Queued
                }
            }
        };
        self.sequential_arrival_count += u32::from(!is_concurrent && matches!(decision, Decision::Admitted(_)));
        decision
    }

    /// Called for every request to a store, also of transactions in progress.
    pub fn record_request(&mut self, database: DatabaseId) {
        self.in_flight_count += 1;
        let activity = self.databases.entry(database).or_default();
        self.active_database_count += usize::from(activity.in_flight_count == 0);
        activity.in_flight_count += 1;
    }

    /// Called once for each `record_request`.
    pub fn record_completion(&mut self, now: Instant, shard: ShardId, database: DatabaseId, leader_delay: Duration) {
        self.in_flight_count -= 1;
        if let Entry::Occupied(mut entry) = self.databases.entry(database) {
            entry.get_mut().in_flight_count -= 1;
            self.active_database_count -= usize::from(entry.get().in_flight_count == 0);
            if entry.get().in_flight_count == 0 && entry.get().concurrent_until <= now {
                entry.remove();
            }
        }
        // A leader whose iterations are long responds only once per iteration.
        let leader_delay_expires_at = now + CONTROL_INTERVAL + 2 * leader_delay;
        if let Some(control) = self.shards.get_mut(&shard) {
            (control.leader_delay, control.leader_delay_expires_at) = (leader_delay, leader_delay_expires_at);
        } else if leader_delay.max(self.worker_delay) > self.fairness_target && !self.overload_target.is_zero() {
            let (sequential, concurrent) = (TrafficClass::new(now), TrafficClass::new(now));
            let bursts = BurstDetector::new(self.max_burst_wait);
            self.shards
                .insert(shard, ShardControl { sequential, concurrent, bursts, leader_delay, leader_delay_expires_at });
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
            self.sequential_rate = f64::from(std::mem::take(&mut self.sequential_arrival_count)) / window.as_secs_f64();
        }
        if now - self.update_time < UPDATE_INTERVAL {
            return admitted_requests;
        }
        self.update_time = now;
        let concurrent_target = if self.sequential_rate > 0.0 { self.fairness_target } else { self.overload_target };
        let database_count: usize =
            self.shards.values().map(|control| control.concurrent.queue.get_database_count()).sum();
        let guaranteed_database_rate = GUARANTEED_RATE_RATIO * self.sequential_rate / database_count.max(1) as f64;
        self.shards.retain(|_, control| {
            let ShardControl { sequential, concurrent, leader_delay, leader_delay_expires_at, .. } = control;
            let delay = match now < *leader_delay_expires_at {
                _ if self.in_flight_count < MIN_IN_FLIGHT_COUNT => Duration::ZERO,
                true => worker_delay.max(*leader_delay),
                false => worker_delay,
            };
            let demand =
                Demand { has_waiters: sequential.has_waiters(), weight: SEQUENTIAL_WEIGHT, guaranteed_rate: 0.0 };
            let sequential_delay =
                if self.active_database_count < MIN_IN_FLIGHT_COUNT { Duration::ZERO } else { delay };
            sequential.limiter.update_rate(now, sequential_delay, self.overload_target, demand);
            let previous_count = admitted_requests.len();
            sequential.admit_waiters(&mut admitted_requests);
            self.sequential_arrival_count += (admitted_requests.len() - previous_count) as u32;

            let weight = concurrent.queue.get_database_count();
            let guaranteed_rate = guaranteed_database_rate * weight as f64;
            let demand = Demand { has_waiters: concurrent.has_waiters(), weight, guaranteed_rate };
            concurrent.limiter.update_rate(now, delay, concurrent_target, demand);
            concurrent.admit_waiters(&mut admitted_requests);
            !(sequential.limiter.is_idle() && concurrent.limiter.is_idle())
        });
        admitted_requests
    }

    /// Returns the waiting requests that `is_abandoned` selects. Looks for them at most once per `SWEEP_INTERVAL`.
    pub fn remove_abandoned(&mut self, now: Instant, is_abandoned: impl Fn(&T) -> bool) -> Vec<T> {
        let mut removed_requests = Vec::new();
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + SWEEP_INTERVAL;
            for ShardControl { sequential, concurrent, .. } in self.shards.values_mut() {
                sequential.queue.remove_matching(&is_abandoned, &mut removed_requests);
                concurrent.queue.remove_matching(&is_abandoned, &mut removed_requests);
            }
        }
        removed_requests
    }

    /// Returns the waiting requests that must be refused.
    pub fn remove_expired(&mut self, now: Instant) -> Vec<T> {
        self.databases.retain(|_, activity| activity.in_flight_count > 0 || now < activity.concurrent_until);
        self.conflicts.retain(|_, time| now - *time < HISTORY_DURATION);
        let mut expired_requests = Vec::new();
        let sequential_timeout = self.max_burst_wait.max(MAX_SEQUENTIAL_WAIT) * TIMEOUT_MULTIPLE;
        for ShardControl { sequential, concurrent, .. } in self.shards.values_mut() {
            sequential.queue.remove_expired(now, sequential_timeout, &mut expired_requests);
            concurrent.queue.remove_expired(now, MAX_CONCURRENT_WAIT * TIMEOUT_MULTIPLE, &mut expired_requests);
        }
        expired_requests
    }
}

#[cfg(test)]
mod tests;
