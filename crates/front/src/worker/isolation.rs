//! Moves drivers away from a front that reaches no region.
//!
//! A driver does not retry error 133, and checks its fronts only every 10 s. The front cannot distinguish its own
//! isolation from an outage of all stores, and does not know whether a driver has another front. So it lets the driver
//! retry once, in a way that still ends with 133 if that returns to this front:
//!
//! - A driver retries a write by its label, and prefers another front for that.
//! - Other requests need another code. `ShutdownInProgress` also makes the driver close its connections and repeat
//!   `hello`, whose delay keeps it away. The retry needs a new connection, and those get 133.

use crate::connection::reply::ClientRequest;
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
    /// The last time with a revocation proof. A later request keeps its connection, because a new login may fail.
    last_proof_time: Instant,
}

impl IsolationMonitor {
    pub fn update_state(&mut self, router: &Router<CallOwner>, own_region: RegionId, has_proof: bool, now: Instant) {
        let regions = &router.get_topology().regions;
        self.is_isolated = !regions.is_empty() && !regions.iter().any(|region| router.is_region_reachable(region.id));
        if !self.is_isolated || router.may_region_be_restarting(own_region) {
            self.last_serving_time = now;
        }
        if has_proof {
            self.last_proof_time = now;
        }
    }

    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns the error to send instead of `failure`. `open_time` is that of the request's connection.
    pub fn redirect_failure(&self, failure: Failure, request: &ClientRequest, open_time: Instant) -> Failure {
        if !self.is_isolated
            || failure.error.code != ErrorCode::FailedToSatisfyReadPreference
            || failure.labels.contains(&RESUMABLE_CHANGE_STREAM_ERROR)
        {
            return failure;
        }
        let mut redirect = Failure::for_shutdown(request.kind);
        match request.kind {
            RequestKind::RetryableWrite => Failure { labels: redirect.labels, ..failure },
            RequestKind::Read | RequestKind::FirstStatement { .. }
                if open_time <= self.last_serving_time && request.arrival_time <= self.last_proof_time =>
            {
                redirect.error.message = format!("this front reaches no region: {}", failure.error.message);
                redirect
            }
            _ => failure,
        }
    }
}
