//! Starts new work in the order of its arrival, one batch per iteration, whenever more has arrived than one iteration holds.
//!
//! If all of it started at once, its transactions would advance in lockstep: each round trip would wait for a long iteration,
//! and the oldest would end with the newest. Here a transaction waits once. The loop does not pause between two batches.
//!
//! | Source of the backlog | Batch | Journal entry |
//! | --- | --- | --- |
//! | A peak of the load, or a slow moment of the worker | What fills `TARGET_ITERATION_DURATION`, or more if the backlog is long | `transactions/start-order.md` |
//! | *Delayed* requests, which have waited at the fronts while a shard had no leader | `DELAYED_BATCH_SIZE` | `replication/failover-latency.md` |

use super::ClientRequest;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::data::{DataOperation, SessionKey};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::time::Duration;

/// A lower `Statement::wait_ms` follows a planned transfer, which leaves few requests waiting.
const MIN_DELAYED_WAIT: Duration = Duration::from_millis(50);
/// About as many transactions as start in an iteration at the default `overload_target`.
pub(super) const DELAYED_BATCH_SIZE: usize = 64;
pub(super) const MIN_BATCH_SIZE: usize = 4;
/// Long enough that an iteration's fixed cost, mostly one read and one write per peer, is a small share.
const TARGET_ITERATION_DURATION: Duration = Duration::from_millis(1);
/// A longer backlog gets larger batches, which have the throughput of long iterations.
const MAX_WAIT_ITERATION_COUNT: usize = 16;
/// The excess over this many batches starts at once, so that an overload soon reaches the target of `AdmissionControl`.
const MAX_BACKLOG_BATCH_COUNT: usize = 32;
/// The weight that the sums of `Backlog::record_iteration` keep per iteration.
const COST_DECAY: f64 = 15.0 / 16.0;
/// For this long after the last delayed request, others queue behind the backlog. A longer queue is an overload.
const RECOVERY_DURATION: Duration = Duration::from_secs(2);
const MAX_INTERRUPTED_SESSION_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Backlog {
    /// Keyed by the time of the first delivery, and a serial number.
    requests: BTreeMap<(Instant, u64), ClientRequest>,
    last_serial: u64,
    /// The databases of the requests that are not delayed. Each has one.
    databases: FxHashSet<DatabaseId>,
    /// Decaying sums over the iterations that have run a request.
    recent_start_count: f64,
    recent_duration_seconds: f64,
    /// Since `requests` was last empty.
    has_received_delayed_request: bool,
    recovery_end_time: Instant,
    /// The sessions whose transaction ended with an earlier leader, and when this one learned of it.
    interrupted_sessions: FxHashMap<SessionKey, Instant>,
}

fn get_wait_duration(client: &ClientRequest) -> Duration {
    Duration::from_millis(client.request.operation.get_statement().map_or(0, |statement| statement.wait_ms.into()))
}

impl Backlog {
    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.interrupted_sessions.is_empty()
    }

    pub fn is_delayed(client: &ClientRequest) -> bool {
        get_wait_duration(client) >= MIN_DELAYED_WAIT
    }

    pub fn follows_failover(&self) -> bool {
        !self.requests.is_empty() && self.has_received_delayed_request
    }

    /// Returns whether the failover is recent, so that the backlog is no sign of an overload.
    pub fn is_recovering(&self, now: Instant) -> bool {
        self.follows_failover() && now < self.recovery_end_time
    }

    pub fn contains_database(&self, database: DatabaseId) -> bool {
        !self.databases.is_empty() && self.databases.contains(&database)
    }

    /// `duration` includes the later requests of the transactions that earlier iterations have started.
    pub fn record_iteration(&mut self, start_count: usize, duration: Duration) {
        self.recent_start_count = self.recent_start_count * COST_DECAY + start_count as f64;
        self.recent_duration_seconds = self.recent_duration_seconds * COST_DECAY + duration.as_secs_f64();
    }

    /// Returns how many transactions one iteration may start. In an overload, `AdmissionControl` paces them instead.
    pub fn compute_batch_size(&self, is_below_overload: bool) -> usize {
        if self.follows_failover() {
            return DELAYED_BATCH_SIZE;
        }
        if !is_below_overload || self.recent_duration_seconds == 0.0 {
            return usize::MAX;
        }
        let starts_per_second = self.recent_start_count / self.recent_duration_seconds;
        let target_size = MIN_BATCH_SIZE.max((starts_per_second * TARGET_ITERATION_DURATION.as_secs_f64()) as usize);
        let excess_count = self.requests.len().saturating_sub(target_size.saturating_mul(MAX_BACKLOG_BATCH_COUNT));
        target_size.max(self.requests.len() / MAX_WAIT_ITERATION_COUNT).max(excess_count)
    }

    /// Unless `client` is delayed, `contains_database` must be false for it.
    pub fn push_request(&mut self, now: Instant, client: ClientRequest) {
        self.has_received_delayed_request = self.follows_failover() || Self::is_delayed(&client);
        if Self::is_delayed(&client) {
            self.recovery_end_time = now + RECOVERY_DURATION;
        } else {
            self.databases.insert(client.request.database);
        }
        let start_us = now.as_micros().saturating_sub(get_wait_duration(&client).as_micros() as u64);
        self.last_serial += 1;
        self.requests.insert((Instant::from_micros(start_us), self.last_serial), client);
    }

    pub fn pop_request(&mut self) -> Option<ClientRequest> {
        self.requests.pop_first().map(|(_, client)| client).inspect(|client| self.release_database(client))
    }

    fn release_database(&mut self, client: &ClientRequest) {
        if !Self::is_delayed(client) {
            self.databases.remove(&client.request.database);
        }
    }

    pub fn remove_matching(&mut self, predicate: impl Fn(&ClientRequest) -> bool) -> Vec<ClientRequest> {
        let clients =
            Vec::from_iter(self.requests.extract_if(.., |_, client| predicate(client)).map(|(_, client)| client));
        clients.iter().for_each(|client| self.release_database(client));
        clients
    }

    pub fn record_interruption(&mut self, now: Instant, session: SessionKey) {
        if self.interrupted_sessions.len() < MAX_INTERRUPTED_SESSION_COUNT {
            self.interrupted_sessions.insert(session, now);
        }
    }

    /// Returns whether `client` retries an interrupted transaction, which is older than the whole backlog.
    pub fn take_interruption(&mut self, client: &ClientRequest) -> bool {
        !self.interrupted_sessions.is_empty()
            && matches!(&client.request.operation, DataOperation::Begin { id, .. }
                if self.interrupted_sessions.remove(&id.session).is_some())
    }

    pub fn remove_expired_interruptions(&mut self, now: Instant) {
        self.interrupted_sessions.retain(|_, time| now - *time < RECOVERY_DURATION);
    }
}
