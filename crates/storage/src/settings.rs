//! The configuration of an engine.

use crate::{HeapMeter, RetainedTotal};
use hearthdb_base::file_system::FileSystem;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

const MIN_WORKER_BUDGET_BYTES: u64 = 64 << 10;
const MIN_WORKER_OPEN_FILES: u64 = 4;

/// The settings of a whole node. Its workers get equal shares of the memory, the open files and the snapshots' disk space.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    /// Caches and unwritten changes.
    pub memory_budget_bytes: usize,
    pub max_open_files: usize,
    /// The rate at which each worker reads stored data back to verify its checksums. 0 disables that.
    pub scrub_bytes_per_second: u64,
    /// Below this much free disk space, the engine reports `Pressure::DiskFull`.
    pub min_free_disk_bytes: u64,
    /// The obsolete files that cursors and transactions may retain. A disk with less free space lowers this limit.
    pub max_snapshot_disk_bytes: u64,
    /// Deleted and overwritten rows leave all files within this period, without a `WriteBatch::purge_keyspace`.
    pub purge_period_seconds: u64,
    /// Dropped keyspaces, and the dead rows of purged ones, leave all files within this time.
    pub erasure_deadline_seconds: u64,
    /// The caches shrink while this exceeds `memory_budget_bytes`.
    #[serde(skip)]
    pub heap_meter: HeapMeter,
    #[serde(skip)]
    pub retained_total: RetainedTotal,
}

impl Default for StorageSettings {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 2 << 30,
            max_open_files: 4096,
            scrub_bytes_per_second: 8 << 20,
            min_free_disk_bytes: 256 << 20,
            max_snapshot_disk_bytes: 64 << 30,
            purge_period_seconds: 24 * 60 * 60,
            erasure_deadline_seconds: 5 * 60,
            heap_meter: HeapMeter::default(),
            retained_total: RetainedTotal::default(),
        }
    }
}

impl StorageSettings {
    /// Returns the configuration key of an invalid value, and the problem.
    pub fn validate(&self, worker_count: usize) -> Result<(), (&'static str, String)> {
        for (key, value, min_value) in [
            (
                "storage.memory_budget_bytes",
                self.memory_budget_bytes as u64,
                MIN_WORKER_BUDGET_BYTES * worker_count as u64,
            ),
            ("storage.max_open_files", self.max_open_files as u64, MIN_WORKER_OPEN_FILES * worker_count as u64),
            ("storage.max_snapshot_disk_bytes", self.max_snapshot_disk_bytes, worker_count as u64),
            ("storage.purge_period_seconds", self.purge_period_seconds, 1),
            ("storage.erasure_deadline_seconds", self.erasure_deadline_seconds, 1),
        ] {
            if value < min_value {
                return Err((key, format!("{value} is below {min_value}, the minimum for {worker_count} workers")));
            }
        }
        Ok(())
    }

    /// Every interval of the erasure is a fraction of this. A short purge period shortens it, because the periodic
    /// purge ends with an erasure.
    fn get_erasure_deadline(&self) -> Duration {
        Duration::from_secs(self.erasure_deadline_seconds).min(Duration::from_secs(self.purge_period_seconds) / 4)
    }

    /// Returns how long each step of an erasure waits for more work. The longest path has about seven such waits.
    pub(crate) fn get_erasure_step_interval(&self) -> Duration {
        self.get_erasure_deadline() / 10
    }

    /// Returns how long the Raft log may keep an entry. The rest of the deadline is for its checkpoint and deletion.
    pub fn get_max_log_age(&self) -> Duration {
        self.get_erasure_step_interval() * 7
    }
}

#[derive(Clone)]
pub struct EngineOptions {
    pub settings: StorageSettings,
    /// The number of engines that share `settings`.
    pub worker_count: usize,
    pub file_system: Arc<dyn FileSystem>,
    /// This engine's own directory in `file_system`. It is created if it is missing.
    pub directory: String,
}
