//! Estimates other nodes' wall clocks from their probe replies and this node's monotonic clock.
//!
//! A reply's delay only lowers an estimate.

use hearthdb_base::{Instant, NodeId};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Limits how long a step of a peer's clock goes unnoticed while requests are sent to it.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct PeerClocks {
    /// The time that each node last reported, and when that report arrived.
    samples: FxHashMap<NodeId, (i64, Instant)>,
}

impl PeerClocks {
    pub fn record_sample(&mut self, node: NodeId, unix_time_ms: i64, now: Instant) {
        self.samples.insert(node, (unix_time_ms, now));
    }

    pub fn needs_sample(&self, node: NodeId, now: Instant) -> bool {
        self.samples.get(&node).is_none_or(|(_, arrival_time)| now - *arrival_time >= MAX_SAMPLE_AGE)
    }

    /// Returns a lower bound of the wall clock of `node` at `time`, which is 0 without a sample.
    pub fn estimate_unix_time_ms(&self, node: NodeId, time: Instant) -> i64 {
        self.samples.get(&node).map_or(0, |(unix_time_ms, arrival_time)| {
            unix_time_ms.saturating_add((time.as_micros() as i64 - arrival_time.as_micros() as i64) / 1000)
        })
    }
}
