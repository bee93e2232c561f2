//! The configuration of region self-management. The values of the store that leads the placement shard apply.

use serde::{Deserialize, Serialize};

pub(crate) const MIN_REPLICA_COUNT: u32 = 3;
/// A region that is bootstrapped with at least this many replicas never gets fewer by itself.
pub(crate) const RETAINED_REPLICA_COUNT: u32 = 5;
pub(crate) const MAX_SHARD_COUNT: u32 = 10_000;
const REBALANCE_DELAYS_MS: std::ops::RangeInclusive<u64> = 1000..=3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementSettings {
    /// The replicas per shard of a new region. By default they follow the number of stores.
    pub replica_count: Option<u32>,
    /// Fewer shards batch better; more let stores that join later take over a larger part of the existing data.
    pub shards_per_store_thread: u32,
    pub min_shard_count: u32,
    /// Shards are added once the mean shard is half this size.
    pub max_shard_bytes: u64,
    /// Other stores take over the replicas of a store that has been unresponsive for this long.
    pub dead_store_timeout_ms: u64,
    /// The new replicas that one store receives at a time.
    pub max_copies_per_store: u32,
    /// The compressed bytes that one store's leaders send and receive for rebalancing. 0 disables it.
    pub max_rebalance_bytes_per_second: u64,
    /// Databases are rebalanced only once no shard has changed its leader or its replicas for this long.
    pub rebalance_delay_ms: u64,
    /// The sizes of the shards are ignored while the region has fewer compressed bytes.
    pub min_rebalance_bytes: u64,
    /// Their requests are ignored while it has fewer. A transaction has one for each statement and for its commit.
    pub min_rebalance_requests_per_second: u64,
}

impl Default for PlacementSettings {
    fn default() -> Self {
        Self {
            replica_count: None,
            shards_per_store_thread: 2,
            min_shard_count: 1,
            max_shard_bytes: 16 << 30,
            dead_store_timeout_ms: 60_000,
            max_copies_per_store: 4,
            max_rebalance_bytes_per_second: 32 << 20,
            rebalance_delay_ms: 60_000,
            min_rebalance_bytes: 256 << 20,
            min_rebalance_requests_per_second: 5000,
        }
    }
}

impl PlacementSettings {
    /// Returns a message that names the first invalid key.
    pub fn validate(&self) -> Result<(), String> {
        self.replica_count.map_or(Ok(()), check_replica_count)?;
        check_shard_count(self.min_shard_count)?;
        if self.max_shard_bytes == 0 || self.max_copies_per_store == 0 {
            return Err("max_shard_bytes and max_copies_per_store must be positive".to_owned());
        }
        if !REBALANCE_DELAYS_MS.contains(&self.rebalance_delay_ms) {
            return Err(format!(
                "rebalance_delay_ms must be in {REBALANCE_DELAYS_MS:?}, not {}",
                self.rebalance_delay_ms
            ));
        }
        Ok(())
    }

    pub(crate) fn get_initial_replica_count(&self, store_count: usize) -> u32 {
        self.replica_count.unwrap_or(compute_default_replica_count(store_count))
    }
}

/// Returns the fewest replicas of which no minority of the stores holds a majority.
pub(crate) fn compute_default_replica_count(store_count: usize) -> u32 {
    (store_count.saturating_sub(1) as u32 | 1).max(MIN_REPLICA_COUNT)
}

pub(crate) fn check_replica_count(replica_count: u32) -> Result<(), String> {
    match replica_count {
        MIN_REPLICA_COUNT.. if replica_count % 2 == 1 => Ok(()),
        _ => Err(format!("replica_count must be 3 or 5 or a higher odd number, not {replica_count}")),
    }
}

pub(crate) fn check_shard_count(shard_count: u32) -> Result<(), String> {
    match shard_count {
        1..=MAX_SHARD_COUNT => Ok(()),
        _ => Err(format!("min_shard_count must be between 1 and {MAX_SHARD_COUNT}, not {shard_count}")),
    }
}
