//! Shows that a driver has not cleared its pool between a transaction's read and its abort.
//!
//! A network error on an established connection clears the pool, and the driver then checks out none of the connections
//! that it had. So the abort after such an error uses a connection that is newer than the read's reply, and newer than
//! every checkout of the read's connection. That holds whether or not any front sees the failed connection close.

use hearthdb_base::Instant;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

/// The driver has checked a connection out of its pool after this time. The connection drops it when it closes.
#[derive(Default)]
pub struct CheckoutTime(Arc<AtomicU64>);

impl CheckoutTime {
    /// Called for each request, with the time of the connection's previous reply.
    pub fn record_request(&self, last_reply_time: Instant) {
        self.0.store(last_reply_time.as_micros(), Ordering::Relaxed);
    }

    pub fn describe_reply(&self, open_time: Instant, reply_time: Instant) -> ReplyConnection {
        ReplyConnection { checkout_time_us: Arc::downgrade(&self.0), open_time, reply_time }
    }
}

/// The connection of one reply. Any worker can read it.
pub struct ReplyConnection {
    checkout_time_us: Weak<AtomicU64>,
    open_time: Instant,
    reply_time: Instant,
}

impl ReplyConnection {
    /// Returns `false` if the pool may have been cleared between this reply and the request of `later`, or if this
    /// connection has closed, as it does after a socket timeout.
    pub fn has_same_generation(&self, later: &Self) -> bool {
        self.checkout_time_us.upgrade().is_some_and(|time_us| {
            later.open_time <= self.reply_time.max(Instant::from_micros(time_us.load(Ordering::Relaxed)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_a_connection_that_predates_the_reply_or_a_later_checkout() {
        let (checkout_time, time) = (CheckoutTime::default(), Instant::from_micros);
        let read = checkout_time.describe_reply(time(1), time(10));
        let [older, newer] = [5, 20].map(|open_us| CheckoutTime::default().describe_reply(time(open_us), time(30)));
        for (last_reply_us, expected) in [(0, false), (15, false), (25, true)] {
            checkout_time.record_request(time(last_reply_us));
            assert!(read.has_same_generation(&older));
            assert_eq!(read.has_same_generation(&newer), expected, "last_reply_us={last_reply_us}");
        }
        drop(checkout_time);
        assert!(!read.has_same_generation(&older));
    }
}
