//! Backs off on behalf of the sessions that do not.
//!
//! A rejection costs as much CPU as a statement. A current driver waits, and then resends the same transaction. An older
//! one starts the next attempt at once, so a few thousand such sessions would occupy every front with their rejections.
//! That attempt is therefore not rejected: the front keeps it, and submits it again after each backoff.

use hearthdb_base::Instant;
use hearthdb_protocol::data::{SessionKey, TransactionId};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The base of the drivers' backoff, which is up to four times as long, and the front's own.
pub const REJECTION_BACKOFF: Duration = Duration::from_millis(400);
/// A request that has been kept for this long is rejected after all.
const MAX_DEFERRAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Backoffs {
    /// The transaction number and the time of each session's latest rejection.
    rejections: FxHashMap<SessionKey, (u64, Instant)>,
}

impl Backoffs {
    pub fn is_empty(&self) -> bool {
        self.rejections.is_empty()
    }

    pub fn record_rejection(&mut self, now: Instant, id: TransactionId) {
        self.rejections.insert(id.session, (id.number, now));
    }

    /// Returns whether the first statement of `id` must be submitted again after `REJECTION_BACKOFF`, and not rejected.
    pub fn should_defer(&self, now: Instant, id: TransactionId, arrival_time: Instant) -> bool {
        self.rejections.get(&id.session).is_some_and(|&(number, time)| {
            number != id.number && arrival_time < time + REJECTION_BACKOFF && now - arrival_time < MAX_DEFERRAL
        })
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.rejections.retain(|_, (_, time)| now - *time < REJECTION_BACKOFF + MAX_DEFERRAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn defer_only_the_attempt_that_follows_a_rejection_without_a_backoff() {
        let get_time = |time_ms: u64| Instant::from_micros(1000 * time_ms);
        let build_id = |session, number| TransactionId { session: SessionKey([session; 16]), number };
        let mut backoffs = Backoffs::default();
        backoffs.record_rejection(get_time(0), build_id(1, 5));
        for (session, number, arrival_ms, now_ms, expected) in [
            (1, 5, 1, 1, false),
            (2, 6, 1, 1, false),
            (1, 6, 1, 1, true),
            (1, 6, 400, 400, false),
            (1, 6, 399, 3300, true),
            (1, 6, 1, 3300, false),
        ] {
            backoffs.remove_expired(get_time(now_ms));
            let actual = backoffs.should_defer(get_time(now_ms), build_id(session, number), get_time(arrival_ms));
            assert_eq!(actual, expected, "session={session} number={number} arrival_ms={arrival_ms} now_ms={now_ms}");
        }
        backoffs.remove_expired(get_time(3400));
        assert!(backoffs.is_empty());
    }
}
