//! The configuration of a store or catalog node.

use crate::MapCache;
use crate::recovery::loss_declaration::LossDeclaration;
use crate::route_server::SharedRouteView;
use hearthdb_admission::AdmissionSettings;
use hearthdb_base::file_system::DIRECT_IO_ALIGNMENT;
use hearthdb_catalog::CatalogSettings;
use hearthdb_placement::PlacementSettings;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, Topology};
use hearthdb_replication::{LinkMeter, ReplicationConfig};
use hearthdb_storage::{StorageSettings, find_named_segment};
use hearthdb_transaction::StoreMemory;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

#[derive(Clone)]
pub struct StoreSettings {
    /// A store that `topology` does not list joins the running region.
    pub node: NodeDescriptor,
    pub topology: Topology,
    /// Equal on all nodes of one cluster, and not secret. A data directory of another cluster is rejected.
    pub cluster_id: String,
    /// 1 on a catalog node.
    pub worker_count: u8,
    pub limits: Limits,
    pub admission: AdmissionSettings,
    pub storage: StorageSettings,
    /// Shared by the node's workers.
    pub memory: StoreMemory,
    /// The changes that the node's workers have yet to checkpoint. It starts at 0.
    pub unwritten_bytes: Arc<UnwrittenBytes>,
    /// Shared by the node's workers.
    pub link_meter: LinkMeter,
    /// Shared by the node's workers.
    pub route_view: SharedRouteView,
    /// Shared by the node's workers.
    pub map_cache: MapCache,
    pub placement: PlacementSettings,
    pub log: LogSettings,
    /// `None` if the driver has no object storage.
    pub archive: Option<hearthdb_archive::ArchiveSettings>,
    /// Required on a catalog node.
    pub catalog: Option<CatalogSettings>,
    /// Empty unless `hearthdb override-quorum` has preceded this start.
    pub loss_declaration: LossDeclaration,
    /// Lets a shard's only voter serve after a restart, although its disk may be an old copy. For development.
    pub allows_sole_voters: bool,
}

/// Replaces the defaults of the `ReplicationConfig` fields of the same names. Each applies per store thread.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    pub checkpoint_log_bytes: Option<u64>,
    pub max_retained_log_bytes: Option<u64>,
    pub max_segment_bytes: Option<u64>,
    pub max_sync_interval_us: Option<u64>,
}

impl StoreSettings {
    pub(crate) fn create_replication_config(&self, log_directory: String) -> ReplicationConfig {
        let defaults = match self.node.role {
            NodeRole::Catalog => ReplicationConfig::for_wide_area(log_directory),
            NodeRole::Store | NodeRole::Front => ReplicationConfig::for_region(log_directory),
        };
        let max_segment_bytes = self.log.max_segment_bytes.unwrap_or(defaults.max_segment_bytes);
        // Segments are written with direct I/O.
        let max_segment_bytes = max_segment_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        ReplicationConfig {
            checkpoint_log_bytes: self.log.checkpoint_log_bytes.unwrap_or(defaults.checkpoint_log_bytes),
            max_retained_log_bytes: self.log.max_retained_log_bytes.unwrap_or(defaults.max_retained_log_bytes),
            max_sync_interval: self.log.max_sync_interval_us.map_or(defaults.max_sync_interval, Duration::from_micros),
            min_segment_bytes: defaults.min_segment_bytes.min(max_segment_bytes),
            max_segment_bytes,
            max_cached_bytes: (self.storage.memory_budget_bytes as u64 / 16 / u64::from(self.worker_count))
                .min(64 << 20),
            max_log_age: self.storage.get_max_log_age(),
            names_replica_file: |entry| find_named_segment(entry).is_some(),
            paces_outages: true,
            link_meter: self.link_meter.clone(),
            worker_count: self.worker_count,
            ..defaults
        }
    }
}

/// Sums over the engines of a node's workers.
#[derive(Debug, Default)]
pub struct UnwrittenBytes {
    pub(crate) total_bytes: AtomicU64,
    /// The part that running checkpoints have already added to the disk.
    pub(crate) progress_bytes: AtomicU64,
}
