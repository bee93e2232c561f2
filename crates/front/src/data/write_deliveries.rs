//! Decides whether a full disk's rejection of one delivery of a write holds for all of its deliveries.
//!
//! The rejecting leader has committed an entry of its term, and has found no outcome record in its newest state. So no
//! delivery to this home that names an earlier term has taken effect, or ever will. The leader remembers the rejection
//! for the deliveries that name its own term, and no other leader executes those. The rejection says nothing about a
//! delivery to another home, to which the database may return, or about one whose outcome record has expired.

use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::Home;
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use std::time::Duration;

/// A store keeps an outcome record for longer than this.
const MAX_DELIVERY_AGE: Duration = Duration::from_secs(SESSION_TIMEOUT_MINUTES * 60);

/// The calls of one write that name a term above 0. No leader executes the others.
#[derive(Default)]
pub struct WriteDeliveries {
    first_call: Option<(DatabaseId, Home, Instant)>,
    max_term: u64,
    last_term: u64,
    has_several_homes: bool,
}

impl WriteDeliveries {
    pub fn record_call(&mut self, route: &Route, term: u64, now: Instant) {
        (self.last_term, self.max_term) = (term, self.max_term.max(term));
        if term > 0 {
            let (database, home, _) = *self.first_call.get_or_insert((route.database, route.home, now));
            self.has_several_homes |= (database, home) != (route.database, route.home);
        }
    }

    /// Returns whether `OutOfDiskSpace` in response to the last call proves that no delivery takes effect.
    pub fn is_rejection_final(&self, now: Instant) -> bool {
        !self.has_several_homes
            && self.last_term == self.max_term
            && self.first_call.is_some_and(|(_, _, send_time)| now - send_time < MAX_DELIVERY_AGE)
    }
}
