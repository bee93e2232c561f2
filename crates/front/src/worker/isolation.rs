//! Moves drivers away from a front that reaches no region.
//!
//! A driver does not retry error 133, and checks its fronts only every 10 s. `ShutdownInProgress` makes it retry on
//! another front, close its connections to this one, and repeat `hello` at once, whose delay keeps it away.
//!
//! The front cannot distinguish its own isolation from an outage of all stores, and does not know whether a driver has
//! another front. So only a connection from before the isolation gets that error. A driver that returns on a new
//! connection has no alternative, and gets 133.

use crate::failure::{Failure, RESUMABLE_CHANGE_STREAM_ERROR, RequestKind};
use crate::worker::CallOwner;
use hearthdb_base::{Instant, RegionId};
use hearthdb_document::ErrorCode;
use hearthdb_routing::Router;

#[derive(Default)]
pub struct IsolationMonitor {
    is_isolated: bool,
    /// The last time at which a region was reachable, or requests still waited for the own region to restart.
    last_serving_time: Instant,
}

impl IsolationMonitor {
    pub fn update_state(&mut self, router: &Router<CallOwner>, own_region: RegionId, now: Instant) {
        let regions = &router.get_topology().regions;
        self.is_isolated = !regions.is_empty() && !regions.iter().any(|region| router.is_region_reachable(region.id));
        if !self.is_isolated || router.may_region_be_restarting(own_region) {
            self.last_serving_time = now;
        }
    }

    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns the error to send instead of `failure` on a connection that was opened at `open_time`. No driver retries
    /// a `RequestKind::Write`, and a change stream resumes by its own label, so those keep their errors.
    pub fn redirect_failure(&self, failure: Failure, kind: RequestKind, open_time: Instant) -> Failure {
        let should_redirect = self.is_isolated
            && open_time <= self.last_serving_time
            && failure.error.code == ErrorCode::FailedToSatisfyReadPreference
            && !failure.labels.contains(&RESUMABLE_CHANGE_STREAM_ERROR)
            && matches!(kind, RequestKind::Read | RequestKind::RetryableWrite | RequestKind::FirstStatement { .. });
        if !should_redirect {
            return failure;
        }
        let mut redirect = Failure::for_shutdown(kind);
        redirect.error.message = format!("this front reaches no region; use another: {}", failure.error.message);
        redirect
    }
}
