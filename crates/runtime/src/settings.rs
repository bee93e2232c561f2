//! The `[runtime]` table of a node's configuration.

use serde::{Deserialize, Serialize};
use std::num::NonZeroU16;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RuntimeSettings {
    /// The longest interval by which a busy worker spaces its iterations. 0 trades CPU time for the lowest latency.
    pub max_batch_interval_us: u16,
    /// Unsent replies of one worker thread. Above this bound, the clients that stalled first are disconnected.
    pub max_client_output_bytes: usize,
    /// The maximum number of concurrent disk reads. Like all job threads, these start on demand.
    pub read_threads: NonZeroU16,
    pub query_threads: NonZeroU16,
    pub background_threads: NonZeroU16,
}

impl Default for RuntimeSettings {
    fn default() -> Self {
        const {
            Self {
                max_batch_interval_us: 300,
                max_client_output_bytes: 512 << 20,
                read_threads: NonZeroU16::new(64).unwrap(),
                query_threads: NonZeroU16::new(16).unwrap(),
                background_threads: NonZeroU16::new(8).unwrap(),
            }
        }
    }
}
