//! Tracks the requests whose statements are queued for a job or running in one.
//!
//! A front resends a request for as long as it waits. So a resend must not start a second execution, and the absence
//! of resends means that nobody needs the result. A cancelled request is dropped without a response, like a lost
//! message, so cancelling is always safe.

use hearthdb_base::Instant;
use hearthdb_protocol::service::Caller;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// More than twice the router's longest resend interval.
const RESEND_TIMEOUT: Duration = Duration::from_secs(10);

/// Interrupts a statement on another thread.
#[derive(Clone, Default)]
pub(crate) struct CancellationToken(Arc<AtomicBool>);

impl CancellationToken {
    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    fn set_cancelled(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

struct RunningRequest {
    token: CancellationToken,
    received_at: Instant,
}

/// Dropping this, as the end of a term does, cancels all requests.
#[derive(Default)]
pub(crate) struct RunningRequests(FxHashMap<Caller, RunningRequest>);

impl RunningRequests {
    pub fn insert_request(&mut self, caller: Caller, token: CancellationToken, now: Instant) {
        self.0.insert(caller, RunningRequest { token, received_at: now });
    }

    pub fn remove_request(&mut self, caller: Caller) {
        self.0.remove(&caller);
    }

    /// Returns whether an earlier delivery of the request is running.
    pub fn renew_request(&mut self, caller: Caller, now: Instant) -> bool {
        self.0.get_mut(&caller).map(|request| request.received_at = now).is_some()
    }

    pub fn cancel_request(&self, caller: Caller) {
        if let Some(request) = self.0.get(&caller) {
            request.token.set_cancelled();
        }
    }

    pub fn cancel_abandoned_requests(&self, now: Instant) {
        let abandoned = self.0.values().filter(|request| now - request.received_at >= RESEND_TIMEOUT);
        abandoned.for_each(|request| request.token.set_cancelled());
    }

    pub fn cancel_all_requests(&self) {
        self.0.values().for_each(|request| request.token.set_cancelled());
    }
}

impl Drop for RunningRequests {
    fn drop(&mut self) {
        self.cancel_all_requests();
    }
}
