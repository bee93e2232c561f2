//! Detects that the region's fronts reach other stores, but not this one.
//!
//! No store connects to a front, so silence alone may also mean that no front runs. The stores that receive heartbeats
//! therefore tell their peers. One front that reaches this store suffices, so a front with a broken network cannot make
//! it unready.

use hearthdb_base::{Address, Instant};
use hearthdb_protocol::region_map::RegionMap;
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

    /// Fronts send heartbeats only to the replicas that `map` lists. It omits a voter that has left a shard's target
    /// until the shard reports its membership, which a learner on a dead store postpones.
    pub fn record_notice(&mut self, map: &RegionMap, own_address: Address, now: Instant) {
        let expects_heartbeats = map.iterate_replica_addresses().any(|address| address == own_address);
        self.notice_times = expects_heartbeats.then(|| (self.find_first_notice_time(now).unwrap_or(now), now));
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
    use hearthdb_base::{NodeId, RegionId, ShardId};
    use hearthdb_protocol::region_map::{ShardRecord, Versioned};

    const LISTED_ADDRESS: Address = Address { node: NodeId(1), worker: 0 };

    fn get_time(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn record_notices(reachability: &mut FrontReachability, address: Address, times: impl IntoIterator<Item = u64>) {
        let shard = ShardId { region: RegionId(1), index: 0, worker: LISTED_ADDRESS.worker };
        let record = ShardRecord { target: [LISTED_ADDRESS.node].into_iter().collect(), ..ShardRecord::default() };
        let map = RegionMap { shards: [(shard, Versioned { version: 1, record })].into(), ..RegionMap::default() };
        times.into_iter().for_each(|seconds| reachability.record_notice(&map, address, get_time(seconds)));
    }

    #[test]
    fn report_only_consecutive_notices_without_a_heartbeat() {
        let mut reachability = FrontReachability::default();
        record_notices(&mut reachability, LISTED_ADDRESS, [0, 10]);
        assert!(!reachability.is_unreachable(get_time(10)), "a pause is no evidence");
        record_notices(&mut reachability, LISTED_ADDRESS, 11..=16);
        assert!(reachability.is_unreachable(get_time(16)));
        assert!(!reachability.is_unreachable(get_time(20)), "the fronts have stopped");
        reachability.record_heartbeat(get_time(17));
        assert!(!reachability.is_unreachable(get_time(17)));
    }

    #[test]
    fn expect_no_heartbeat_for_a_replica_that_the_map_omits() {
        for address in [Address { node: NodeId(2), ..LISTED_ADDRESS }, Address { worker: 1, ..LISTED_ADDRESS }] {
            let mut reachability = FrontReachability::default();
            record_notices(&mut reachability, address, 0..=16);
            assert!(!reachability.is_unreachable(get_time(16)), "{address:?}");
        }
    }
}
