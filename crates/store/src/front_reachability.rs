//! Detects that the region's fronts reach other stores, but not this one.
//!
//! No store connects to a front, so silence alone may also mean that no front runs. The stores that receive heartbeats
//! therefore tell their peers. One front that reaches this store suffices, so a front with a broken network cannot make
//! it unready. But the store declines leadership while a front reaches most of its peers and not this one.

use hearthdb_base::{Address, Instant, NodeId};
use hearthdb_protocol::region_map::RegionMap;
use hearthdb_protocol::store::FRONT_HEARTBEAT_INTERVAL;
use std::collections::BTreeMap;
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
    /// The time of each front's last heartbeat.
    heartbeat_times: BTreeMap<NodeId, Instant>,
    /// The time and the fronts of each peer's last notice.
    peer_fronts: BTreeMap<NodeId, (Instant, Vec<NodeId>)>,
    /// Since when each front has reached a majority of this store and its peers, but not this store.
    missing_fronts: BTreeMap<NodeId, Instant>,
    next_comparison_time: Instant,
    has_missing_front: bool,
}

impl FrontReachability {
    /// Returns the fronts that reach this store, if the peers must get a notice.
    pub fn record_heartbeat(&mut self, front: NodeId, now: Instant) -> Option<Vec<NodeId>> {
        self.notice_times = None;
        self.heartbeat_times.insert(front, now);
        self.missing_fronts.remove(&front);
        (now >= self.next_notice_time).then(|| {
            self.next_notice_time = now + FRONT_HEARTBEAT_INTERVAL / 2;
            self.heartbeat_times.keys().copied().collect()
        })
    }

    /// Fronts send heartbeats only to the replicas that `map` lists. It omits a voter that has left a shard's target
    /// until the shard reports its membership, which a learner on a dead store postpones.
    pub fn record_notice(
        &mut self,
        map: &RegionMap,
        own_address: Address,
        (peer, fronts): (NodeId, Vec<NodeId>),
        now: Instant,
    ) {
        let expects_heartbeats = map.iterate_replica_addresses().any(|address| address == own_address);
        self.notice_times = expects_heartbeats.then(|| (self.find_first_notice_time(now).unwrap_or(now), now));
        self.peer_fronts.insert(peer, (now, if expects_heartbeats { fronts } else { Vec::new() }));
    }

    /// Compares the fronts that reach this store with those that reach its peers.
    pub fn handle_tick(&mut self, now: Instant) {
        if now < self.next_comparison_time {
            return;
        }
        if now - self.next_comparison_time >= NOTICE_LIFETIME {
            // This process was paused.
            self.missing_fronts.clear();
        }
        self.next_comparison_time = now + FRONT_HEARTBEAT_INTERVAL / 2;
        self.heartbeat_times.retain(|_, time| now - *time < NOTICE_LIFETIME);
        self.peer_fronts.retain(|_, (time, _)| now - *time < NOTICE_LIFETIME);
        let mut peer_counts = BTreeMap::<NodeId, usize>::new();
        let fronts = self.peer_fronts.values().flat_map(|(_, fronts)| fronts);
        for front in fronts.filter(|front| !self.heartbeat_times.contains_key(front)) {
            *peer_counts.entry(*front).or_default() += 1;
        }
        peer_counts.retain(|_, peer_count| 2 * *peer_count > self.peer_fronts.len() + 1);
        let get_start_time = |front| (front, self.missing_fronts.get(&front).copied().unwrap_or(now));
        self.missing_fronts = peer_counts.into_keys().map(get_start_time).collect();
        let front_count = self.missing_fronts.values().filter(|time| now - **time >= MAX_HEARTBEAT_DELAY).count();
        if !std::mem::replace(&mut self.has_missing_front, front_count > 0) && front_count > 0 {
            tracing::warn!(
                front_count,
                "some fronts reach the other stores, but not this one, which declines leadership; check the firewall"
            );
        }
    }

    pub fn has_missing_front(&self) -> bool {
        self.has_missing_front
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
    const FRONT: NodeId = NodeId(100);

    fn get_time(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn record_notices(reachability: &mut FrontReachability, address: Address, times: impl IntoIterator<Item = u64>) {
        record_peer_notices(reachability, address, (NodeId(10), vec![FRONT]), times);
    }

    fn record_peer_notices(
        reachability: &mut FrontReachability,
        address: Address,
        notice: (NodeId, Vec<NodeId>),
        times: impl IntoIterator<Item = u64>,
    ) {
        let shard = ShardId { region: RegionId(1), index: 0, worker: LISTED_ADDRESS.worker };
        let record = ShardRecord { target: [LISTED_ADDRESS.node].into_iter().collect(), ..ShardRecord::default() };
        let map = RegionMap { shards: [(shard, Versioned { version: 1, record })].into(), ..RegionMap::default() };
        times
            .into_iter()
            .for_each(|seconds| reachability.record_notice(&map, address, notice.clone(), get_time(seconds)));
    }

    #[test]
    fn report_only_consecutive_notices_without_a_heartbeat() {
        let mut reachability = FrontReachability::default();
        record_notices(&mut reachability, LISTED_ADDRESS, [0, 10]);
        assert!(!reachability.is_unreachable(get_time(10)), "a pause is no evidence");
        record_notices(&mut reachability, LISTED_ADDRESS, 11..=16);
        assert!(reachability.is_unreachable(get_time(16)));
        assert!(!reachability.is_unreachable(get_time(20)), "the fronts have stopped");
        reachability.record_heartbeat(FRONT, get_time(17));
        assert!(!reachability.is_unreachable(get_time(17)));
    }

    #[test]
    fn miss_only_a_front_that_reaches_a_majority() {
        let other_front = NodeId(101);
        for (peer_count, reached_count, is_expected) in
            [(2, 2, true), (2, 1, false), (1, 1, false), (4, 3, true), (4, 2, false)]
        {
            let mut reachability = FrontReachability::default();
            for seconds in 1..=7 {
                assert!(!reachability.has_missing_front(), "seconds={seconds}");
                reachability.record_heartbeat(FRONT, get_time(seconds));
                for index in 0..peer_count {
                    let fronts = if index < reached_count { vec![FRONT, other_front] } else { vec![FRONT] };
                    record_peer_notices(&mut reachability, LISTED_ADDRESS, (NodeId(10 + index), fronts), [seconds]);
                }
                reachability.handle_tick(get_time(seconds));
            }
            assert_eq!(
                reachability.has_missing_front(),
                is_expected,
                "peer_count={peer_count} reached_count={reached_count}"
            );
            reachability.record_heartbeat(other_front, get_time(8));
            reachability.handle_tick(get_time(8));
            assert!(!reachability.has_missing_front());
        }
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
