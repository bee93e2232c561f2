//! Spreads large checkpoints over time, and over the replicas of a shard. Performs no I/O.
//!
//! Shards that started to change together would reach the age limit together, on every replica. Instead an engine's
//! shards take turns, and each turn is early by a random amount, so that the replicas soon write at different times.

use hearthdb_base::Instant;

/// A smaller checkpoint takes too little time to delay requests.
pub(super) const MIN_LARGE_CHANGE_BYTES: usize = 1 << 20;
/// The shards then take turns after at most twice this much log. That is less than the default `checkpoint_log_bytes`,
/// which would request all of their checkpoints at once.
const MAX_ACTIVE_BYTES: usize = 320 << 20;
/// The most by which a turn is early, as a fraction of the interval between turns.
const MAX_JITTER: f64 = 0.4;

pub(super) struct CheckpointPacer {
    base_threshold_bytes: usize,
    /// Above this many bytes of active changes, the shard that has the most is written.
    threshold_bytes: usize,
    /// The next turn is due at 1.
    interval_progress: f64,
}

impl CheckpointPacer {
    /// Writing starts at 40% of `max_unwritten_bytes` at the latest, which leaves space for what is applied meanwhile.
    pub fn new(max_unwritten_bytes: usize) -> Self {
        let threshold_bytes = (max_unwritten_bytes / 5 * 2).min(MAX_ACTIVE_BYTES);
        Self { base_threshold_bytes: threshold_bytes, threshold_bytes, interval_progress: 0.0 }
    }

    pub fn get_threshold_bytes(&self) -> usize {
        self.threshold_bytes
    }

    /// Returns whether to write the oldest of the `large_shard_count` shards, so that each has one turn in
    /// `max_tick_count` ticks.
    pub fn handle_tick(&mut self, large_shard_count: usize, max_tick_count: u32) -> bool {
        self.interval_progress += large_shard_count as f64 / f64::from(max_tick_count);
        large_shard_count > 0 && self.interval_progress >= 1.0
    }

    /// Call it when a large checkpoint starts, for any reason. The microseconds of `now` differ between replicas, and
    /// are reproducible in the simulator.
    pub fn start_interval(&mut self, now: Instant) {
        let hash = xxhash_rust::xxh3::xxh3_64(&now.as_micros().to_le_bytes());
        let jitter = hash as f64 / u64::MAX as f64 * MAX_JITTER;
        self.interval_progress = jitter;
        self.threshold_bytes = (self.base_threshold_bytes as f64 * (1.0 - jitter / 2.0)) as usize;
    }
}
