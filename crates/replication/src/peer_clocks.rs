//! Estimates the wall clocks of a worker's peers, so that no single node's clock decides what cannot be undone.
//!
//! Every batch of messages carries its sender's wall clock. An estimate is such a reading plus the monotonic time since
//! its arrival, so it advances between messages, and a step of this node's wall clock does not affect it.
//!
//! A replica remembers the time on which a majority of its own group has last agreed. That decides between two clocks while
//! the third voter is down. A replica that has started since gets it from a peer. If no peer has one either, the time is
//! *disputed*.
//!
//! # Invariants
//! - No clock outside a group affects its `ShardTime`.
//! - An estimate is at most 1 ms ahead of a clock that has not stepped back since its reading.
//! - While a majority of the voters has correct clocks, `ShardTime::expiry_time_ms` is at most 1 ms ahead of those.
//! - It then also holds that `ShardTime::unix_time_ms` leads them by at most `MAX_UNCONFIRMED_LEAD_MS`.

use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::worker::Context;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::time::Duration;

/// No delay of a message explains a larger difference between two clocks of a shard that serves.
const MAX_CLOCK_SKEW_MS: i64 = 10_000;
/// A leader follows the majority if its clock is this far ahead of both their readings and the confirmed time.
const MAX_UNCONFIRMED_LEAD_MS: i64 = 1000;
/// Two clocks agree if they differ by no more.
const MAX_AGREED_SKEW_MS: u64 = 100;
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// Like `FILTER_INTERVAL`, for the confirmed time, which must outlast a period in which all messages are delayed.
const CONFIRMED_FILTER_INTERVAL: Duration = Duration::from_secs(15);
/// The least delayed reading of the last one to two such intervals is the estimate.
const FILTER_INTERVAL: Duration = Duration::from_secs(1);
/// An older reading does not count. A leader resigns before it has lacked a quorum's replies for this long.
const MAX_READING_AGE: Duration = Duration::from_secs(5);

/// The offsets are the peer's wall clock minus this worker's monotonic clock. The times exclude this worker's stalls.
struct PeerClock {
    offset_us: i64,
    previous_offset_us: i64,
    latest_offset_us: i64,
    interval_start_time: Instant,
    reading_time: Instant,
}

impl PeerClock {
    fn new(offset_us: i64, now: Instant) -> Self {
        Self {
            offset_us,
            previous_offset_us: offset_us,
            latest_offset_us: offset_us,
            interval_start_time: now,
            reading_time: now,
        }
    }

    fn get_offset_us(&self) -> i64 {
        self.offset_us.max(self.previous_offset_us)
    }

    fn get_time_ms(&self, local: LocalTime) -> i64 {
        self.get_offset_us().saturating_add(local.monotonic_us).div_euclid(1000)
    }

    fn add_reading(&mut self, offset_us: i64, now: Instant, filter_interval: Duration) {
        let has_stepped_back = self.get_offset_us().saturating_sub(offset_us) > MAX_CLOCK_SKEW_MS * 1000;
        let interval_age = now - self.interval_start_time;
        if has_stepped_back || interval_age >= 2 * filter_interval {
            *self = Self::new(offset_us, now);
        } else if interval_age >= filter_interval {
            *self = Self { previous_offset_us: self.offset_us, ..Self::new(offset_us, now) };
        } else {
            (self.offset_us, self.latest_offset_us, self.reading_time) =
                (self.offset_us.max(offset_us), offset_us, now);
        }
    }
}

/// One reading of this worker's clocks.
#[derive(Clone, Copy)]
pub struct LocalTime {
    pub unix_time_ms: i64,
    pub monotonic_us: i64,
    /// `SharedGroupState::now`.
    pub running_time: Instant,
}

impl LocalTime {
    pub fn read_clocks(context: &dyn Context, running_time: Instant) -> Self {
        let monotonic_us = context.get_time().as_micros() as i64;
        Self { unix_time_ms: context.get_unix_time_ms(), monotonic_us, running_time }
    }
}

#[derive(Default)]
struct GroupClock {
    /// Follows the readings on which a majority has agreed, and continues on the monotonic clock while none does.
    confirmed_clock: Option<PeerClock>,
    /// Follows the peers' confirmed times, and counts until this replica has its own.
    relayed_clock: Option<PeerClock>,
    next_confirmation_time: Instant,
}

#[derive(Default)]
pub struct PeerClocks {
    clocks: FxHashMap<NodeId, PeerClock>,
    groups: FxHashMap<ShardId, GroupClock>,
}

impl PeerClocks {
    /// Records that `node` has read `unix_time_ms` before this worker's `arrival_time`. `now` is
    /// `SharedGroupState::now`.
    pub fn add_reading(&mut self, node: NodeId, unix_time_ms: i64, arrival_time: Instant, now: Instant) {
        let offset_us = compute_offset_us(unix_time_ms, arrival_time);
        let clock = self.clocks.entry(node).or_insert_with(|| PeerClock::new(offset_us, now));
        clock.add_reading(offset_us, now, FILTER_INTERVAL);
    }

    /// Like `add_reading`, for a peer's result of `find_time_to_relay`.
    pub fn add_relayed_time(&mut self, shard: ShardId, unix_time_ms: i64, arrival_time: Instant, now: Instant) {
        let offset_us = compute_offset_us(unix_time_ms, arrival_time);
        // Two peers can relay to each other, so an interval that forgets readings would accumulate their delays.
        let clock =
            self.groups.entry(shard).or_default().relayed_clock.get_or_insert_with(|| PeerClock::new(offset_us, now));
        clock.add_reading(offset_us, now, Duration::MAX / 2);
    }

    pub fn is_confirmation_due(&self, shard: ShardId, now: Instant) -> bool {
        self.groups.get(&shard).is_none_or(|group| now >= group.next_confirmation_time)
    }

    pub fn remove_group(&mut self, shard: ShardId) {
        self.groups.remove(&shard);
    }

    /// Records the time of `voters` if a majority of them agrees on it.
    pub fn confirm_time(&mut self, shard: ShardId, own_node: NodeId, voters: &[NodeId], local: LocalTime) {
        // The worker's log and later voters also use the result, so a sole voter confirms nothing.
        let bounds = self.compute_bounds_ms(own_node, voters, local).filter(|_| voters.len() > 1);
        let group = self.groups.entry(shard).or_default();
        group.next_confirmation_time = local.running_time + CONFIRMATION_INTERVAL;
        if let Some((min_ms, _)) = bounds.filter(|(min_ms, max_ms)| max_ms.abs_diff(*min_ms) <= MAX_AGREED_SKEW_MS) {
            let offset_us = min_ms.saturating_mul(1000).saturating_sub(local.monotonic_us);
            let clock = group.confirmed_clock.get_or_insert_with(|| PeerClock::new(offset_us, local.running_time));
            clock.add_reading(offset_us, local.running_time, CONFIRMED_FILTER_INTERVAL);
        }
    }

    /// Returns the confirmed time if `node` may need it, because its clock and this one disagree.
    pub fn find_time_to_relay(&self, shard: ShardId, node: NodeId, local: LocalTime) -> Option<i64> {
        // The estimate hides for up to two `FILTER_INTERVAL` that `node` has restarted with an earlier clock.
        let latest_ms = self.clocks.get(&node)?.latest_offset_us.saturating_add(local.monotonic_us).div_euclid(1000);
        let skew_ms = latest_ms.abs_diff(local.unix_time_ms);
        // The receiver rounds up.
        self.get_confirmed_time_ms(shard, local).filter(|_| skew_ms > MAX_AGREED_SKEW_MS).map(|time_ms| time_ms - 1)
    }

    pub fn get_confirmed_time_ms(&self, shard: ShardId, local: LocalTime) -> Option<i64> {
        let group = self.groups.get(&shard)?;
        group.confirmed_clock.as_ref().or(group.relayed_clock.as_ref()).map(|clock| clock.get_time_ms(local))
    }

    /// Returns the latest time that a majority of `voters` has reached, and the earliest that a majority has not passed.
    /// A right clock is on either side of them. They are equal for an odd number of voters that all have recent readings.
    fn compute_bounds_ms(&self, own_node: NodeId, voters: &[NodeId], local: LocalTime) -> Option<(i64, i64)> {
        let mut times_ms: SmallVec<[i64; 8]> = SmallVec::new();
        for voter in voters {
            if *voter == own_node {
                times_ms.push(local.unix_time_ms);
            } else if let Some(clock) = self.clocks.get(voter)
                && local.running_time - clock.reading_time < MAX_READING_AGE
            {
                times_ms.push(clock.get_time_ms(local));
            }
        }
        times_ms.sort_unstable();
        let minority_count = voters.len() / 2;
        Some((*times_ms.iter().nth_back(minority_count)?, *times_ms.get(minority_count)?))
    }

    /// Returns the time of the group that `voters` form, as `own_node` knows it.
    pub fn compute_shard_time(
        &self,
        shard: ShardId,
        own_node: NodeId,
        voters: &[NodeId],
        local: LocalTime,
    ) -> ShardTime {
        let own_ms = local.unix_time_ms;
        if is_planted(PlantedBug::ExpiryByLeaderClock) {
            return ShardTime { unix_time_ms: own_ms, expiry_time_ms: own_ms, disputed_time_ms: None };
        }
        let confirmed_ms = self.get_confirmed_time_ms(shard, local);
        let bounds = self.compute_bounds_ms(own_node, voters, local);
        let (min_ms, max_ms) = match (bounds, confirmed_ms) {
            (Some((min_ms, max_ms)), Some(time_ms)) => [time_ms.clamp(min_ms, max_ms); 2].into(),
            (None, Some(time_ms)) => (time_ms, time_ms),
            (Some(bounds), None) => bounds,
            (None, None) => {
                return ShardTime { unix_time_ms: own_ms, expiry_time_ms: 0, disputed_time_ms: Some(own_ms) };
            }
        };
        let is_disputed = max_ms.saturating_sub(min_ms) > MAX_UNCONFIRMED_LEAD_MS;
        // Only delays explain that the others seem to fall behind a clock that has kept the confirmed time.
        let is_own_confirmed =
            confirmed_ms.is_some_and(|time_ms| own_ms.saturating_sub(time_ms) <= MAX_UNCONFIRMED_LEAD_MS);
        let max_lead_ms = if is_own_confirmed { MAX_CLOCK_SKEW_MS } else { MAX_UNCONFIRMED_LEAD_MS };
        let unix_time_ms = match (-ShardTime::MAX_LAG_MS..=max_lead_ms).contains(&own_ms.saturating_sub(max_ms)) {
            _ if is_disputed => min_ms,
            true => own_ms,
            false => max_ms,
        };
        ShardTime {
            unix_time_ms,
            expiry_time_ms: bounds.map_or(0, |_| min_ms.min(unix_time_ms)),
            disputed_time_ms: is_disputed.then_some(max_ms),
        }
    }
}

/// The reading was rounded down. Rounding it up leaves the message's delay as the only lag of the estimate.
fn compute_offset_us(unix_time_ms: i64, arrival_time: Instant) -> i64 {
    unix_time_ms.saturating_mul(1000).saturating_add(999 - arrival_time.as_micros() as i64)
}

#[cfg(test)]
mod tests;
