//! Estimates the wall clocks of a worker's peers, so that no single node's clock decides what cannot be undone.
//!
//! Every batch of messages carries its sender's wall clock. An estimate is such a reading plus the monotonic time since
//! its arrival, so it advances between messages, and a step of this node's wall clock does not affect it.
//!
//! # Invariants
//! - An estimate is at most 1 ms ahead of a clock that has not stepped back since its reading.
//! - While a majority of the voters has correct clocks, `ShardTime::expiry_time_ms` is at most 1 ms ahead of those.

use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::worker::Context;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::time::Duration;

/// No delay of a message explains a larger difference between two clocks of a shard that serves.
const MAX_CLOCK_SKEW_MS: i64 = 10_000;
/// The least delayed reading of the last one to two such intervals is the estimate.
const FILTER_INTERVAL: Duration = Duration::from_secs(1);
/// An older reading lets nothing expire. A leader resigns before it has lacked a quorum's replies for this long.
const MAX_READING_AGE: Duration = Duration::from_secs(5);

/// The offsets are the peer's wall clock minus this worker's monotonic clock. The times exclude this worker's stalls.
struct PeerClock {
    offset_us: i64,
    previous_offset_us: i64,
    interval_start_time: Instant,
    reading_time: Instant,
}

impl PeerClock {
    fn new(offset_us: i64, now: Instant) -> Self {
        Self { offset_us, previous_offset_us: offset_us, interval_start_time: now, reading_time: now }
    }

    fn get_offset_us(&self) -> i64 {
        self.offset_us.max(self.previous_offset_us)
    }

    fn add_reading(&mut self, offset_us: i64, now: Instant) {
        let has_stepped_back = self.get_offset_us().saturating_sub(offset_us) > MAX_CLOCK_SKEW_MS * 1000;
        let interval_age = now - self.interval_start_time;
        if has_stepped_back || interval_age >= 2 * FILTER_INTERVAL {
            *self = Self::new(offset_us, now);
        } else if interval_age >= FILTER_INTERVAL {
            *self = Self { previous_offset_us: self.offset_us, ..Self::new(offset_us, now) };
        } else {
            (self.offset_us, self.reading_time) = (self.offset_us.max(offset_us), now);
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
pub struct PeerClocks {
    clocks: FxHashMap<NodeId, PeerClock>,
}

impl PeerClocks {
    /// Records that `node` has read `unix_time_ms` before this worker's `arrival_time`. `now` is
    /// `SharedGroupState::now`.
    pub fn add_reading(&mut self, node: NodeId, unix_time_ms: i64, arrival_time: Instant, now: Instant) {
        // The reading was rounded down. Rounding it up leaves the message's delay as the only lag of the estimate.
        let offset_us = unix_time_ms.saturating_mul(1000).saturating_add(999 - arrival_time.as_micros() as i64);
        let clock = self.clocks.entry(node).or_insert_with(|| PeerClock::new(offset_us, now));
        clock.add_reading(offset_us, now);
    }

    /// Returns the time of the group that `voters` form, as `own_node` knows it.
    pub fn compute_shard_time(&self, own_node: NodeId, voters: &[NodeId], local: LocalTime) -> ShardTime {
        let own_time_ms = local.unix_time_ms;
        if is_planted(PlantedBug::ExpiryByLeaderClock) {
            return ShardTime { unix_time_ms: own_time_ms, expiry_time_ms: own_time_ms };
        }
        // Each voter's time, and whether its reading is recent.
        let mut times: SmallVec<[(i64, bool); 8]> = SmallVec::new();
        for voter in voters {
            if *voter == own_node {
                times.push((own_time_ms, true));
            } else if let Some(clock) = self.clocks.get(voter) {
                let time_ms = clock.get_offset_us().saturating_add(local.monotonic_us).div_euclid(1000);
                times.push((time_ms, local.running_time - clock.reading_time < MAX_READING_AGE));
            }
        }
        times.sort_unstable();
        let minority_count = voters.len() / 2;
        // A majority has reached `min_time_ms`, and a majority has not passed `max_time_ms`.
        let (min_time_ms, max_time_ms) = (times.iter().nth_back(minority_count), times.get(minority_count));
        let unix_time_ms = match min_time_ms.zip(max_time_ms) {
            Some(((time_ms, _), _)) if time_ms.saturating_sub(own_time_ms) > ShardTime::MAX_LAG_MS => *time_ms,
            Some((_, (time_ms, _))) if own_time_ms.saturating_sub(*time_ms) > MAX_CLOCK_SKEW_MS => *time_ms,
            _ => own_time_ms,
        };
        let reached_time = times.iter().filter(|(_, is_recent)| *is_recent).nth_back(minority_count);
        ShardTime { unix_time_ms, expiry_time_ms: reached_time.map_or(0, |(time_ms, _)| *time_ms).min(unix_time_ms) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_800_000_000_000;
    const YEAR_MS: i64 = 365 * 86_400_000;

    fn convert_time(elapsed_ms: i64) -> Instant {
        Instant::from_micros(elapsed_ms as u64 * 1000)
    }

    fn add_reading(clocks: &mut PeerClocks, node: u64, elapsed_ms: i64, error_ms: i64) {
        let time = convert_time(elapsed_ms);
        clocks.add_reading(NodeId(node), START_MS + elapsed_ms + error_ms, time, time);
    }

    /// Returns the errors of `unix_time_ms` and `expiry_time_ms` at node 0.
    fn compute_errors_ms(clocks: &PeerClocks, voter_count: u64, elapsed_ms: i64, own_error_ms: i64) -> (i64, i64) {
        let true_time_ms = START_MS + elapsed_ms;
        let local = LocalTime {
            unix_time_ms: true_time_ms + own_error_ms,
            monotonic_us: elapsed_ms * 1000,
            running_time: convert_time(elapsed_ms),
        };
        let time = clocks.compute_shard_time(NodeId(0), &Vec::from_iter((0..voter_count).map(NodeId)), local);
        (time.unix_time_ms - true_time_ms, time.expiry_time_ms - true_time_ms)
    }

    #[test]
    fn follow_the_majority_of_the_clocks() {
        // The voter count, the error of the leader's clock, those of the followers that have reported, and the result.
        let cases: &[(u64, i64, &[i64], _)] = &[
            (1, YEAR_MS, &[], (YEAR_MS, YEAR_MS)),
            (3, YEAR_MS, &[0, 0], (0, 0)),
            (3, -YEAR_MS, &[0, 0], (0, 0)),
            (3, 0, &[YEAR_MS, 0], (0, 0)),
            (3, 0, &[-YEAR_MS, 0], (0, 0)),
            (3, 0, &[YEAR_MS, YEAR_MS], (YEAR_MS, YEAR_MS)),
            (3, 500, &[0, -20], (500, 0)),
            (3, -50, &[0, 20], (-50, -50)),
            (3, -500, &[0, 20], (0, 0)),
            (3, YEAR_MS, &[0], (YEAR_MS, 0)),
            (3, 0, &[YEAR_MS], (0, 0)),
            (3, 0, &[-YEAR_MS], (0, -YEAR_MS)),
            (4, YEAR_MS, &[YEAR_MS, 0, 0], (YEAR_MS, 0)),
            (5, YEAR_MS, &[YEAR_MS, 0, 0, 0], (0, 0)),
        ];
        for (voter_count, own_error_ms, errors_ms, expected) in cases {
            let mut clocks = PeerClocks::default();
            (1..).zip(*errors_ms).for_each(|(node, error_ms)| add_reading(&mut clocks, node, 0, *error_ms));
            // A learner, or a member of another group.
            add_reading(&mut clocks, 9, 0, YEAR_MS);
            let actual = compute_errors_ms(&clocks, *voter_count, 400, *own_error_ms);
            assert_eq!(actual, *expected, "{voter_count} voters: {own_error_ms} {errors_ms:?}");
        }
    }

    #[test]
    fn ignore_delayed_readings_but_not_steps() {
        let mut clocks = PeerClocks::default();
        // The elapsed time, the error of a reading, and the expected error of `expiry_time_ms` for a leader far ahead.
        for (elapsed_ms, error_ms, expected_ms) in [
            (0, 0, 0),
            (500, -300, 0),
            (1000, -300, 0),
            (2000, -300, -300),
            (2100, YEAR_MS, YEAR_MS),
            (2200, 0, 0),
            (4200, -50, -50),
        ] {
            add_reading(&mut clocks, 1, elapsed_ms, error_ms);
            assert_eq!(compute_errors_ms(&clocks, 2, elapsed_ms, YEAR_MS).1, expected_ms, "elapsed_ms={elapsed_ms}");
        }
    }

    #[test]
    fn expire_nothing_by_the_clock_of_an_unresponsive_voter() {
        let mut clocks = PeerClocks::default();
        add_reading(&mut clocks, 1, 0, YEAR_MS);
        add_reading(&mut clocks, 2, 5000, 0);
        assert_eq!(compute_errors_ms(&clocks, 3, 5000, YEAR_MS).1, 0);
        assert_eq!(compute_errors_ms(&clocks, 3, 10_000, 0).1, -START_MS - 10_000);
    }
}
