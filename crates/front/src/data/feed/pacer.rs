//! Limits the rate at which all feeds of one user read shards. A feed has no database, so admission control cannot count it.

use hearthdb_base::Instant;
use hearthdb_protocol::catalog::UserId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;

/// A user who has not read for this long may use that time's reads at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A waiting request notices a revocation only afterwards.
const MAX_DELAY: Duration = Duration::from_secs(3);

/// By user, the time at which the reads that have a reservation and the burst are paid for.
#[derive(Default)]
pub struct FeedPacer(Mutex<BTreeMap<UserId, Instant>>);

impl FeedPacer {
    /// Returns when the reads may start, or `None` if that is more than `MAX_DELAY` away. Reservations start in their order.
    pub fn reserve_reads(&self, now: Instant, user: UserId, read_count: u32, reads_per_second: u32) -> Option<Instant> {
        let mut end_times = self.0.lock();
        let end_time = end_times.entry(user).or_default();
        let delay = (now.max(*end_time) - now).saturating_sub(BURST_DURATION);
        if delay > MAX_DELAY {
            return None;
        }
        *end_time = now.max(*end_time) + Duration::from_secs(read_count.into()) / reads_per_second.max(1);
        Some(now + delay)
    }

    pub fn sweep_users(&self, now: Instant) {
        self.0.lock().retain(|_, end_time| *end_time > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_and_then_reject_only_the_user_above_the_rate() {
        let (pacer, now) = (FeedPacer::default(), Instant::default());
        let reserve = |user| pacer.reserve_reads(now, UserId(user), 100, 100).map(|time| (time - now).as_secs());
        assert_eq!([1; 6].map(reserve), [Some(0), Some(0), Some(1), Some(2), Some(3), None]);
        assert_eq!(reserve(2), Some(0));
        pacer.sweep_users(now + Duration::from_secs(5));
        assert!(pacer.0.lock().is_empty());
    }
}
