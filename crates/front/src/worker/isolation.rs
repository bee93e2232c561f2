//! Moves drivers away from a front that reaches no region.
//!
//! A driver does not retry error 133, and measures its fronts only every 10 s. The front cannot distinguish its own
//! isolation from an outage of all stores, and does not know whether a driver has another front. So it lets the driver
//! retry once, in a way that still ends with 133 if that returns to this front:
//!
//! - A driver retries a write by its label, and prefers another front for that.
//! - Other requests need another code. `ShutdownInProgress` also makes the driver close its connections and repeat
//!   `hello`, whose delay keeps it away. The retry needs a connection after that delay, and those get 133.
//! - A change stream waits as long as it can, because its resumption ends it if that fails. It then gets that code too.
//!
//! PyMongo truncates a bulk write that waits in a pool while that is cleared. So it first gets a code that only ends the
//! selection of this front, and the error of its `hello` stream clears the pool after the waiting requests have left it.
//!
//! Stores that restart reset their connections. After a reset the front holds all requests while the region may be
//! restarting. Without one it redirects them as soon as no region is reachable, and holds only the retries.

use crate::compatibility::driver::DriverProperties;
use crate::connection::reply::ClientRequest;
use crate::data::operation::Operation;
use crate::failure::{Failure, NO_WRITES_PERFORMED, RESUMABLE_CHANGE_STREAM_ERROR, RequestKind};
use crate::worker::CallOwner;
use hearthdb_base::{Instant, RegionId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::data::{DataOperation, TransactionId};
use hearthdb_routing::Router;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use std::sync::Arc;
use std::time::Duration;

/// Longer than a router takes to find a region unreachable. An older reset has not caused the outage.
const MAX_RESET_AGE: Duration = Duration::from_secs(3);

/// Drivers select fronts by the round trip of `hello`, so they avoid one that cannot serve unless they have no other. An
/// error would make them drop their connections, and wait for a front instead of reporting the outage.
pub const UNAVAILABLE_HEARTBEAT_DELAY: Duration = Duration::from_millis(300);

/// After this time without a rejection, no more requests wait in the pools of PyMongo.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// Rejections postpone the clearing of those pools by at most this long after the start of a redirection.
const MAX_POOL_CLEAR_DELAY: Duration = Duration::from_secs(2);
/// Longer than the interval at which a worker records its streams.
const MAX_STREAM_RECORD_AGE: Duration = Duration::from_secs(1);

/// What the workers of one front share while any of them redirects, because a retry can arrive at any worker.
#[derive(Default)]
pub struct Redirection {
    worker_count: usize,
    /// The earlier periods in which `worker_count` was above 0.
    ended_count: i64,
    /// A driver checks the front after `ShutdownInProgress`, so it opens a retry's connection at least
    /// `UNAVAILABLE_HEARTBEAT_DELAY` after this time. An earlier connection carries only first attempts.
    start_time: Instant,
    /// The latest rejection that has kept a pool of PyMongo.
    last_rejection_time: Option<Instant>,
    /// The latest time with a `hello` stream of such a driver. Without a stream, no later error would clear its pool.
    last_stream_time: Option<Instant>,
    /// The writes that were redirected instead of held. Grows only while the region may be restarting.
    redirected_writes: FxHashSet<TransactionId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Connected,
    /// No region is reachable, and a reset suggests that the stores are restarting.
    AwaitingRestart,
    Redirecting,
}

pub struct IsolationMonitor {
    state: State,
    redirection: Arc<Mutex<Redirection>>,
    last_reset_time: Option<Instant>,
    /// The last time with a revocation proof. A later request keeps its connection, because a new login may fail.
    last_proof_time: Instant,
    /// The time of the latest `update_state`.
    update_time: Instant,
}

impl IsolationMonitor {
    pub fn new(redirection: Arc<Mutex<Redirection>>) -> Self {
        Self {
            state: State::Connected,
            redirection,
            last_reset_time: None,
            last_proof_time: Instant::default(),
            update_time: Instant::default(),
        }
    }

    pub fn record_reset(&mut self, now: Instant) {
        self.last_reset_time = Some(now);
    }

    /// Records that a driver with `needs_delayed_pool_clear` has a `hello` stream.
    pub fn record_stream(&self, now: Instant) {
        self.redirection.lock().last_stream_time = Some(now);
    }

    pub fn update_state(&mut self, router: &Router<CallOwner>, own_region: RegionId, has_proof: bool, now: Instant) {
        self.update_time = now;
        if has_proof {
            self.last_proof_time = now;
        }
        let regions = &router.get_topology().regions;
        let state = match self.state {
            _ if regions.is_empty() || regions.iter().any(|region| router.is_region_reachable(region.id)) => {
                State::Connected
            }
            _ if !router.may_region_be_restarting(own_region) => State::Redirecting,
            State::Connected if self.last_reset_time.is_some_and(|time| now - time < MAX_RESET_AGE) => {
                State::AwaitingRestart
            }
            State::Connected => State::Redirecting,
            state => state,
        };
        let was_redirecting = std::mem::replace(&mut self.state, state) == State::Redirecting;
        if was_redirecting != (state == State::Redirecting) {
            let mut redirection = self.redirection.lock();
            match (was_redirecting, redirection.worker_count) {
                (false, 0) => (redirection.worker_count, redirection.start_time) = (1, now),
                (false, _) => redirection.worker_count += 1,
                (true, 1) => {
                    *redirection = Redirection { ended_count: redirection.ended_count + 1, ..Redirection::default() }
                }
                (true, _) => redirection.worker_count -= 1,
            }
        }
    }

    /// Returns `None` while any worker of the front redirects.
    pub fn count_ended_redirections(&self) -> Option<i64> {
        let redirection = self.redirection.lock();
        (redirection.worker_count == 0).then_some(redirection.ended_count)
    }

    /// Is also true while another worker redirects.
    pub fn is_isolated(&self) -> bool {
        self.state != State::Connected || self.count_ended_redirections().is_none()
    }

    /// Returns whether `operation` should fail at once, for its driver to retry it, instead of waiting for a restart of the
    /// stores. That holds for one attempt of an operation. `open_time` is that of the request's connection.
    pub fn take_early_redirect(&self, operation: &Operation, open_time: Instant) -> bool {
        match (operation.request.kind, &operation.action) {
            _ if self.state != State::Redirecting => false,
            // PyMongo omits `txnNumber` from a write that gets its connection while the front is not selectable.
            (RequestKind::Write, _) => self.should_keep_pool(operation.request.driver, self.update_time),
            (RequestKind::RetryableWrite, DataOperation::Write { id, .. }) => {
                self.redirection.lock().redirected_writes.insert(*id)
            }
            _ => self.should_report_shutdown(&operation.request, open_time),
        }
    }

    fn should_report_shutdown(&self, request: &ClientRequest, open_time: Instant) -> bool {
        let Redirection { start_time, last_rejection_time, .. } = *self.redirection.lock();
        // A load balancer may have sent the monitor to another front, so that no stream's error has cleared the pool.
        let may_have_kept_pool = request.driver.needs_delayed_pool_clear && last_rejection_time.is_some();
        matches!(request.kind, RequestKind::Read | RequestKind::FirstStatement { .. })
            && (request.arrival_time <= self.last_proof_time || may_have_kept_pool)
            && open_time < start_time + UNAVAILABLE_HEARTBEAT_DELAY
    }

    /// Returns whether requests may still wait in a pool of `driver`, so that no error may clear it.
    pub fn should_keep_pool(&self, driver: DriverProperties, now: Instant) -> bool {
        let Redirection { worker_count, start_time, last_rejection_time, last_stream_time, .. } =
            *self.redirection.lock();
        driver.needs_delayed_pool_clear
            && worker_count > 0
            && last_stream_time.is_some_and(|time| start_time < time + MAX_STREAM_RECORD_AGE)
            && now
                < (last_rejection_time.unwrap_or(start_time) + POOL_IDLE_TIMEOUT).min(start_time + MAX_POOL_CLEAR_DELAY)
    }

    /// Returns the error to send instead of `failure`. `open_time` is that of the request's connection.
    pub fn redirect_failure(&self, failure: Failure, request: &ClientRequest, open_time: Instant) -> Failure {
        if self.state != State::Redirecting || failure.error.code != ErrorCode::FailedToSatisfyReadPreference {
            return failure;
        }
        let mut redirect = Failure::for_shutdown(request.kind);
        redirect.error.message = format!("this front reaches no region: {}", failure.error.message);
        let can_be_retried = match request.kind {
            RequestKind::RetryableWrite => true,
            RequestKind::Write => failure.labels.contains(&NO_WRITES_PERFORMED),
            _ => !request.may_continue_stream && self.should_report_shutdown(request, open_time),
        };
        if can_be_retried && self.should_keep_pool(request.driver, self.update_time) {
            self.redirection.lock().last_rejection_time = Some(self.update_time);
            redirect.error.code = ErrorCode::NotPrimaryOrSecondary;
            redirect
        } else if request.kind == RequestKind::RetryableWrite {
            Failure { labels: redirect.labels, ..failure }
        } else if request.may_continue_stream {
            // The driver resumes only once, so it must not select this front for that.
            Failure { labels: &[RESUMABLE_CHANGE_STREAM_ERROR], ..redirect }
        } else if self.should_report_shutdown(request, open_time) {
            redirect
        } else {
            failure
        }
    }
}
