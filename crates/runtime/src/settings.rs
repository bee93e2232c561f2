//! The `[runtime]` table of a node's configuration.

use serde::{Deserialize, Serialize};
use std::num::NonZeroU16;

pub(crate) const MAX_DEFAULT_READ_THREADS: NonZeroU16 = NonZeroU16::new(64).unwrap();
const MIN_DEFAULT_READ_THREADS: usize = 8;
const BUDGET_BYTES_PER_READ_THREAD: usize = 32 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RuntimeSettings {
    /// The longest interval by which a busy worker that shares its CPU spaces its iterations.
    pub max_batch_interval_us: u16,
    /// How long a busy worker with its own CPU polls for events before it blocks.
    pub max_poll_us: u16,
    /// Unsent replies of one worker thread. Above this bound, the clients that stalled first are disconnected.
    pub max_client_output_bytes: usize,
    /// The maximum number of concurrent disk reads. Like all job threads, these start on demand.
    /// `None` follows the memory budget, because each thread keeps buffers and freed blocks.
    pub read_threads: Option<NonZeroU16>,
    pub query_threads: NonZeroU16,
    pub background_threads: NonZeroU16,
}

impl RuntimeSettings {
    /// Sets the keys whose defaults depend on `storage.memory_budget_bytes`.
    pub fn apply_memory_budget(self, budget_bytes: usize) -> Self {
        let thread_count = (budget_bytes / BUDGET_BYTES_PER_READ_THREAD)
            .clamp(MIN_DEFAULT_READ_THREADS, MAX_DEFAULT_READ_THREADS.get().into());
        Self { read_threads: self.read_threads.or(NonZeroU16::new(thread_count as u16)), ..self }
    }
}

impl Default for RuntimeSettings {
    fn default() -> Self {
        const {
            Self {
                max_batch_interval_us: 300,
                max_poll_us: 500,
                max_client_output_bytes: 512 << 20,
                read_threads: None,
                query_threads: NonZeroU16::new(16).unwrap(),
                background_threads: NonZeroU16::new(8).unwrap(),
            }
        }
    }
}
