//! Detects that the region's fronts reach other stores, but not this one.
//!
//! No store connects to a front, so silence alone may also mean that no front runs. The stores that receive heartbeats
//! therefore tell their peers. One front that reaches this store suffices, so a front with a broken network cannot make
//! it unready.

use hearthdb_base::Instant;
use hearthdb_protocol::store::FRONT_HEARTBEAT_INTERVAL;
use std::time::Duration;

/// Longer than a front's attempt to connect to a store that has just started.
const MAX_HEARTBEAT_DELAY: Duration = Duration::from_secs(6);
/// Without a notice for this long, no front runs, or this process was paused.
const NOTICE_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct FrontReachability {
    /// The first and the last of the consecutive notices since the last heartbeat.
    notice_times: Option<(Instant, Instant)>,
    next_notice_time: Instant,
}

impl FrontReachability {
    /// Returns whether the peers must get a notice.
    pub fn record_heartbeat(&mut self, now: Instant) -> bool {
        self.notice_times = None;
        let is_notice_due = now >= self.next_notice_time;
        if is_notice_due {
            self.next_notice_time = now + FRONT_HEARTBEAT_INTERVAL / 2;
        }
        is_notice_due
    }

    pub fn record_notice(&mut self, now: Instant) {
        self.notice_times = Some((self.find_first_notice_time(now).unwrap_or(now), now));
    }

    pub fn is_unreachable(&self, now: Instant) -> bool {
        self.find_first_notice_time(now).is_some_and(|time| now - time >= MAX_HEARTBEAT_DELAY)
    }

    fn find_first_notice_time(&self, now: Instant) -> Option<Instant> {
        self.notice_times.filter(|(_, last_time)| now - *last_time < NOTICE_LIFETIME).map(|(first_time, _)| first_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_consecutive_notices_without_a_heartbeat() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        let mut reachability = FrontReachability::default();
        [0, 10].into_iter().for_each(|seconds| reachability.record_notice(get_time(seconds)));
        assert!(!reachability.is_unreachable(get_time(10)), "a pause is no evidence");
        (11..=16).for_each(|seconds| reachability.record_notice(get_time(seconds)));
        assert!(reachability.is_unreachable(get_time(16)));
        assert!(!reachability.is_unreachable(get_time(20)), "the fronts have stopped");
        reachability.record_heartbeat(get_time(17));
        assert!(!reachability.is_unreachable(get_time(17)));
    }
}
