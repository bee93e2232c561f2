//! Orders the new work that has accumulated at the fronts while a shard had no leader.
//!
//! That work reaches the new leader at once, and finds no working sets. If all of it started, its transactions would advance
//! in lockstep, and the oldest would end with the newest. Instead each iteration starts a batch, oldest first. The loop
//! does not wait in between, so the order costs no throughput. See `journal/replication/failover-latency.md`.

use super::ClientRequest;
use hearthdb_base::Instant;
use hearthdb_protocol::data::{DataOperation, SessionKey};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// A lower `Statement::wait_ms` follows a planned transfer, which leaves few requests waiting.
const MIN_DELAYED_WAIT: Duration = Duration::from_millis(50);
/// About as many transactions as start in an iteration at the default `overload_target`.
pub(super) const BATCH_SIZE: usize = 64;
/// For this long after the last delayed request, others queue behind the backlog. A longer queue is an overload.
const ORDERING_DURATION: Duration = Duration::from_secs(2);
const MAX_INTERRUPTED_SESSION_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Backlog {
    /// Keyed by the time of the first delivery, and a serial number.
    requests: BTreeMap<(Instant, u64), ClientRequest>,
    last_serial: u64,
    ordering_end_time: Instant,
    /// The sessions whose transaction ended with an earlier leader, and when this one learned of it.
    interrupted_sessions: FxHashMap<SessionKey, Instant>,
}

impl Backlog {
    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.interrupted_sessions.is_empty()
    }

    pub fn is_delayed(client: &ClientRequest) -> bool {
        client.request.operation.get_earlier_wait() >= MIN_DELAYED_WAIT
    }

    /// Returns whether a request that is not delayed should wait behind the backlog.
    pub fn is_ordering(&self, now: Instant) -> bool {
        !self.requests.is_empty() && now < self.ordering_end_time
    }

    pub fn push_request(&mut self, now: Instant, client: ClientRequest) {
        if Self::is_delayed(&client) {
            self.ordering_end_time = now + ORDERING_DURATION;
        }
        let start_us = now.as_micros().saturating_sub(client.request.operation.get_earlier_wait().as_micros() as u64);
        self.last_serial += 1;
        self.requests.insert((Instant::from_micros(start_us), self.last_serial), client);
    }

    pub fn pop_request(&mut self) -> Option<ClientRequest> {
        self.requests.pop_first().map(|(_, client)| client)
    }

    pub fn remove_matching(&mut self, predicate: impl Fn(&ClientRequest) -> bool) -> Vec<ClientRequest> {
        self.requests.extract_if(.., |_, client| predicate(client)).map(|(_, client)| client).collect()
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
        self.interrupted_sessions.retain(|_, time| now - *time < ORDERING_DURATION);
    }
}
