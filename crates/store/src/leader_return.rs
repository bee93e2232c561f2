//! Keeps a store that has started beside a load unready until it leads its shards again.
//!
//! Otherwise a rolling restart stops the next store at once. Its leaders and the returning ones then compete for the same
//! warm-up, and the third store leads most of the region meanwhile. See `journal/replication/failover-latency.md`.

use hearthdb_base::Instant;
use std::time::Duration;

/// A few hundred small commits per second. One store serves a lower load of its whole region.
const MIN_LOAD_BYTES_PER_SECOND: f64 = 256e3;
/// The time constant of the moving average of the log's rate.
const RATE_WINDOW: Duration = Duration::from_millis(500);
/// Placement may have given the shards other leaders, and needs two heartbeats and a round to publish their return.
const PLACEMENT_DELAY: Duration = Duration::from_secs(2);
/// Outlasts a warm-up and the first drains. A slow transaction can postpone a return for a minute.
const RETURN_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct LeaderReturn {
    /// The time and the log's appended bytes of the last tick.
    last_sample: (Instant, u64),
    bytes_per_second: f64,
    /// When the worker was first ready in all other respects.
    wait_start_time: Option<Instant>,
}

impl LeaderReturn {
    pub fn new(now: Instant) -> Self {
        Self { last_sample: (now, 0), bytes_per_second: 0.0, wait_start_time: None }
    }

    pub fn record_appended_bytes(&mut self, appended_bytes: u64, now: Instant) {
        let (time, previous_bytes) = std::mem::replace(&mut self.last_sample, (now, appended_bytes));
        let decay = 1.0 - ((now - time).as_secs_f64() / RATE_WINDOW.as_secs_f64()).min(1.0);
        // The catch-up after an outage counts as a load for at most 1 s after it has ended.
        let rate = self.bytes_per_second * decay + (appended_bytes - previous_bytes) as f64 / RATE_WINDOW.as_secs_f64();
        self.bytes_per_second = rate.min(8.0 * MIN_LOAD_BYTES_PER_SECOND);
    }

    /// Returns whether the worker may become ready. `leads_its_shards` is by its current map.
    pub fn has_finished(&mut self, leads_its_shards: bool, now: Instant) -> bool {
        let duration = now - *self.wait_start_time.get_or_insert(now);
        self.bytes_per_second < MIN_LOAD_BYTES_PER_SECOND
            || (leads_its_shards && duration >= PLACEMENT_DELAY)
            || duration >= RETURN_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_only_beside_a_load_and_at_most_until_the_timeout() {
        // The bytes of a catch-up, the later bytes per tick, the tick of the leaders' return, and that of the readiness.
        let cases = [
            (0, 10_000, 30, 0),
            (1 << 30, 0, 30, 10),
            (1 << 20, 1 << 20, 30, 30),
            (1 << 20, 50_000, 0, 20),
            (1 << 20, 50_000, 999, 150),
        ];
        for (initial_bytes, tick_bytes, return_tick, expected_tick) in cases {
            let mut leader_return = LeaderReturn::new(Instant::default());
            let ready_tick = (0..).find(|tick| {
                let now = Instant::from_micros((tick + 1) * 100_000);
                leader_return.record_appended_bytes(initial_bytes + tick * tick_bytes, now);
                leader_return.has_finished(*tick >= return_tick, now)
            });
            assert_eq!(ready_tick, Some(expected_tick), "initial_bytes={initial_bytes} tick_bytes={tick_bytes}");
        }
    }
}
