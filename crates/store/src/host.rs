//! The resources that all shards of one worker share, and the creation and deletion of replicas.
//!
//! # Invariants
//! - A shard is in `replicas` exactly if both the log and the engine hold it.
//! - Every replica belongs to the node's own region.
//! - Data is deleted only when a committed membership or the shard's leader shows that it is not needed.

use crate::bulk::{BulkJob, BulkWindow};
use crate::data_directory::WorkerDirectory;
use crate::member_links::MemberLinks;
use crate::settings::StoreSettings;
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{Address, Instant, Job, JobId, NodeId, RegionId, ShardId};
use hearthdb_protocol::bootstrap::CatalogPermission;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::placement::DiskProblem;
use hearthdb_protocol::region_map::RegionMap;
use hearthdb_protocol::replication::{DiskSpace, SnapshotMetadata};
use hearthdb_protocol::service::{Caller, WritePressure};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::{Replication, decode_snapshot_metadata, encode_snapshot_metadata};
use hearthdb_routing::Router;
use hearthdb_storage::{Checkpoint, Engine, EngineEvent, EngineOptions, Pressure, SpaceMeasurement, open_engine};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Checkpoints count as stalled once `is_write_memory_low` has held for this long and they have freed no memory.
const CHECKPOINT_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the rate of measurements on a full disk if `min_free_disk_bytes` is very small.
const MIN_UNMEASURED_LOG_BYTES: u64 = 256 << 10;

/// Identifies one run of a shard's service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ServiceId {
    pub shard: ShardId,
    pub term: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallOwner {
    Service(ServiceId),
    Heartbeat,
}

pub(crate) enum JobOwner {
    Engine,
    Service(ServiceId),
    SnapshotExport { transfer_id: u64 },
    Bulk(BulkJob),
    HintLoader,
    RouteServer,
    ViewCache,
    BootstrapGuard,
}

pub(crate) struct Replica {
    pub applied_index: u64,
    /// The replica awaits permission to discard its data. Until then its log still counts towards quorums.
    pub is_corrupt: bool,
}

pub(crate) struct ReplicaHost {
    pub settings: StoreSettings,
    pub address: Address,
    /// 0 on a catalog node.
    pub region: RegionId,
    /// The `RegionMap::bootstrap_id` to which the replicas belong.
    pub bootstrap_id: Option<u64>,
    /// From the last `hearthdb init` or quorum override that has reached this process.
    pub catalog_permission: CatalogPermission,
    pub engine: Box<dyn Engine>,
    pub replication: Replication,
    pub router: Router<CallOwner>,
    pub replicas: BTreeMap<ShardId, Replica>,
    /// Engine shards that are unreadable or have no log. They may be the last copy, so they stay until a snapshot
    /// replaces them or the region's map places the shard elsewhere.
    pub orphaned_shards: BTreeSet<ShardId>,
    pub jobs: FxHashMap<JobId, JobOwner>,
    pub bulk_window: BulkWindow,
    /// Why the process must exit.
    pub failure: Option<String>,
    empty_map: RegionMap,
    /// This worker's part of `StoreSettings::unwritten_bytes`.
    shared_unwritten_bytes: u64,
    shared_progress_bytes: u64,
    /// The log's appended bytes at the last request for a measurement of free space.
    requested_log_bytes: u64,
    checkpoint_progress_time: Instant,
    pub are_checkpoints_stalled: bool,
    pub member_links: MemberLinks,
}

impl ReplicaHost {
    pub fn open(
        context: &mut dyn Context,
        settings: StoreSettings,
        file_system: Arc<dyn FileSystem>,
        directory: &WorkerDirectory,
    ) -> io::Result<Self> {
        let region =
            find_own_region(&settings).map_err(|reason| io::Error::new(io::ErrorKind::InvalidInput, reason))?;
        let mut router = Router::new(settings.topology.clone());
        if settings.node.role == NodeRole::Store {
            router.set_own_region(region);
            router.set_own_store_name(&settings.node.name);
        }
        router.update_topology(context, &settings.topology);
        context.register_peer(&settings.node);
        router.add_connected_store(region, settings.node.get_id());
        let mut engine = open_engine(EngineOptions {
            settings: settings.storage.clone(),
            worker_count: settings.worker_count.into(),
            file_system: Arc::clone(&file_system),
            directory: directory.join_path("engine"),
        })?;
        let mut checkpoints = BTreeMap::from_iter(engine.list_shards());
        let orphaned_shards = checkpoints.keys().copied().collect();
        while let Some(event) = engine.poll_event() {
            if let EngineEvent::Corrupt { shard, reason } = event {
                tracing::error!(%shard, reason, "replica is damaged and will be rebuilt");
                checkpoints.remove(&shard);
            }
        }
        let checkpoint_metadata: Vec<_> =
            checkpoints.iter().map(|(shard, checkpoint)| (*shard, decode_checkpoint(checkpoint))).collect();
        let config = settings.create_replication_config(directory.join_path("log"));
        let replication = Replication::open(context, config, file_system, &checkpoint_metadata)?;
        let mut host = Self {
            catalog_permission: CatalogPermission {
                may_create_root: false,
                lost_regions: settings.loss_declaration.lost_regions.clone(),
            },
            settings,
            address: context.get_address(),
            region,
            bootstrap_id: None,
            engine,
            replication,
            router,
            replicas: BTreeMap::new(),
            orphaned_shards,
            jobs: FxHashMap::default(),
            bulk_window: BulkWindow::default(),
            failure: None,
            shared_unwritten_bytes: 0,
            shared_progress_bytes: 0,
            requested_log_bytes: 0,
            checkpoint_progress_time: context.get_time(),
            are_checkpoints_stalled: false,
            member_links: MemberLinks::default(),
            empty_map: RegionMap::default(),
        };
        host.check_stored_region(host.orphaned_shards.iter().copied().chain(host.replication.list_shards()))?;
        // A checkpoint that the log does not continue, after log corruption or a crash during an import, restarts the log.
        for (shard, metadata) in checkpoint_metadata {
            if !metadata.membership.voters.is_empty() {
                host.replication.install_snapshot(shard, metadata);
            }
        }
        for shard in host.replication.list_shards() {
            match checkpoints.get(&shard) {
                Some(checkpoint) => host.register_replica(shard, checkpoint.applied_index),
                None => host.create_empty_replica(shard),
            }
        }
        Ok(host)
    }

    /// Must not be called while replication has events that the worker has not handled.
    pub fn assert_invariants(&self) {
        let logged_shards = self.replication.list_shards();
        assert!(
            self.replicas.keys().eq(&logged_shards)
                && !logged_shards.iter().any(|shard| self.orphaned_shards.contains(shard)),
            "the engine and the log hold different shards: replicas={:?} logged={logged_shards:?} orphaned={:?}",
            self.replicas.keys(),
            self.orphaned_shards
        );
    }

    /// Checks that the configuration gives the node's region the id of the shards in its data directory.
    pub fn check_stored_region(&self, mut stored_shards: impl Iterator<Item = ShardId>) -> io::Result<()> {
        let Some(shard) = stored_shards.find(|shard| shard.region != self.region) else { return Ok(()) };
        let message = format!(
            "the data directory holds shard {shard} of the region at position {} of `regions`, but the configuration \
             lists region {:?} at position {}; restore the order of `regions`",
            shard.region.0, self.settings.node.region, self.region.0
        );
        Err(io::Error::new(io::ErrorKind::InvalidInput, message))
    }

    /// Creates this node's replica of a new group, unless the node already knows the group.
    pub fn create_group(&mut self, shard: ShardId, voters: &[NodeId]) {
        if !self.orphaned_shards.contains(&shard) && self.replication.create_group(shard, voters) {
            self.create_empty_replica(shard);
        }
    }

    pub fn register_replica(&mut self, shard: ShardId, applied_index: u64) {
        assert_eq!(shard.region, self.region, "shard {shard} belongs to another region");
        self.orphaned_shards.remove(&shard);
        self.replicas.insert(shard, Replica { applied_index, is_corrupt: false });
    }

    fn create_empty_replica(&mut self, shard: ShardId) {
        self.delete_shard_data(shard);
        self.engine.create_shard(shard);
        self.register_replica(shard, 0);
        self.update_checkpoint_metadata(shard);
    }

    /// Makes later checkpoints record the term and the membership of the last applied entry.
    pub fn update_checkpoint_metadata(&mut self, shard: ShardId) {
        if let Some(metadata) = self.replication.get_snapshot_metadata(shard) {
            self.engine.set_metadata(shard, create_checkpoint(&metadata).metadata);
        }
    }

    pub fn delete_shard_data(&mut self, shard: ShardId) {
        if self.replicas.remove(&shard).is_some() || self.orphaned_shards.remove(&shard) {
            self.engine.remove_shard(shard);
        }
    }

    /// Returns whether the worker holds neither a replica nor a map.
    pub fn is_empty(&self) -> bool {
        self.replicas.is_empty() && self.orphaned_shards.is_empty() && self.get_map().version == 0
    }

    pub fn is_leader(&self, shard: ShardId) -> bool {
        self.replication.get_leader(shard) == Some(self.address.node)
    }

    pub fn is_corrupt(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.is_corrupt)
    }

    pub fn get_write_pressure(&self, shard: ShardId) -> WritePressure {
        self.replication.get_write_pressure(shard).max(match self.engine.get_pressure() {
            Pressure::None | Pressure::Elevated if self.is_measurement_overdue() => WritePressure::Overloaded,
            Pressure::None => WritePressure::None,
            Pressure::Elevated if self.is_write_memory_low() => WritePressure::LowMemory,
            Pressure::Elevated => WritePressure::Elevated,
            Pressure::Overloaded => WritePressure::Overloaded,
            Pressure::DiskFull => WritePressure::DiskFull,
        })
    }

    /// The last eighth of the memory for unwritten changes is left to the small commits of the led shards.
    pub fn is_write_memory_low(&self) -> bool {
        match self.engine.get_pressure() {
            Pressure::Elevated => self.engine.get_unwritten_bytes() > self.engine.get_max_unwritten_bytes() / 8 * 7,
            pressure => pressure == Pressure::Overloaded,
        }
    }

    /// Returns how much entry data may follow a measurement of free space. An entry occupies the log and a table, so all
    /// workers together use at most a quarter of the measured spare space and of `min_free_disk_bytes`.
    fn get_max_unmeasured_log_bytes(&self) -> u64 {
        let spare_bytes = self.engine.get_space_measurement().spare_bytes;
        let free_bytes = spare_bytes.saturating_add(self.settings.storage.min_free_disk_bytes);
        (free_bytes / (8 * u64::from(self.settings.worker_count))).max(MIN_UNMEASURED_LOG_BYTES)
    }

    /// Writes then wait and are not rejected, because entries in recycled log segments have used no additional space.
    fn is_measurement_overdue(&self) -> bool {
        self.engine.is_measuring_space()
            && self.replication.get_appended_bytes() - self.engine.get_space_measurement().appended_log_bytes
                >= self.get_max_unmeasured_log_bytes()
    }

    /// Requests a measurement at half of `get_max_unmeasured_log_bytes`, so that writes wait only if it is slow.
    pub fn measure_space_if_due(&mut self, now: Instant) {
        let appended_bytes = self.replication.get_appended_bytes();
        if appended_bytes - self.requested_log_bytes >= self.get_max_unmeasured_log_bytes() / 2 {
            self.requested_log_bytes = appended_bytes;
            self.update_disk_health(now);
            self.engine.request_space_measurement();
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.engine.get_pressure() == Pressure::DiskFull
            || self.replication.get_disk_health().space == DiskSpace::Exhausted
    }

    pub fn has_disk_space(&self, required_bytes: u64) -> bool {
        !self.is_disk_full()
            && u64::try_from(self.engine.get_spare_disk_bytes()).is_ok_and(|bytes| bytes >= required_bytes)
    }

    pub fn find_disk_problem(&self) -> Option<DiskProblem> {
        if self.is_disk_full() {
            return Some(DiskProblem::Full);
        }
        (self.are_checkpoints_stalled || self.replication.is_log_stalled()).then_some(DiskProblem::Stalled)
    }

    /// Exchanges the unwritten bytes with the node's other workers, tells the log whether space is low, and detects
    /// stalled checkpoints.
    pub fn update_disk_health(&mut self, now: Instant) {
        let own_bytes = self.engine.get_unwritten_row_bytes();
        let previous_bytes = std::mem::replace(&mut self.shared_unwritten_bytes, own_bytes);
        let progress_bytes = self.engine.get_checkpoint_progress_bytes();
        let previous_progress_bytes = std::mem::replace(&mut self.shared_progress_bytes, progress_bytes);
        // Replaces this worker's part of `sum`, and returns the other workers' part.
        let exchange_part = |sum: &AtomicU64, old_bytes: u64, new_bytes: u64| {
            sum.fetch_add(new_bytes.wrapping_sub(old_bytes), Ordering::Relaxed) - old_bytes
        };
        let sums = &self.settings.unwritten_bytes;
        self.engine.set_other_unwritten_bytes(
            exchange_part(&sums.total_bytes, previous_bytes, own_bytes),
            exchange_part(&sums.progress_bytes, previous_progress_bytes, progress_bytes),
        );
        if own_bytes < previous_bytes || !self.is_write_memory_low() {
            self.checkpoint_progress_time = now;
        }
        self.are_checkpoints_stalled = now - self.checkpoint_progress_time >= CHECKPOINT_STALL_TIMEOUT;
        self.replication.set_space_low(self.engine.get_pressure() == Pressure::DiskFull);
        let unwritten_segment_bytes = self.count_unwritten_segment_bytes();
        self.engine.set_appended_log_bytes(self.replication.get_appended_bytes() - unwritten_segment_bytes);
        let SpaceMeasurement { spare_bytes, appended_log_bytes } = self.engine.get_space_measurement();
        self.replication.limit_moves(spare_bytes, appended_log_bytes, self.settings.storage.min_free_disk_bytes);
    }

    /// Returns this worker's copy of its region's map.
    pub fn get_map(&self) -> &RegionMap {
        self.router.get_region_map(self.region).unwrap_or(&self.empty_map)
    }

    pub fn get_node_name(&self, node: NodeId) -> String {
        let configured_nodes = self.router.get_topology().iterate_nodes();
        let mut known_nodes =
            self.get_map().get_store(node).map(|store| &store.node).into_iter().chain(configured_nodes);
        known_nodes.find(|known| known.get_id() == node).map_or_else(|| format!("{node:?}"), |known| known.name.clone())
    }

    /// Returns the nodes that the operator has declared lost for this start.
    pub fn list_lost_nodes(&self) -> Vec<NodeId> {
        self.settings.loss_declaration.lost_nodes.iter().map(|name| NodeId::from_name(name)).collect()
    }

    pub fn spawn_job(&mut self, context: &mut dyn Context, job: Job, owner: JobOwner) -> JobId {
        let id = context.spawn_job(job);
        self.jobs.insert(id, owner);
        id
    }

    /// Sends `message` to the worker of `node` that hosts the same shards as this one.
    pub fn send_to_peer(&self, context: &mut dyn Context, node: NodeId, message: StoreMessage) {
        context.send_message(Address { node, ..self.address }, &Message::Store(message));
    }

    pub fn send_to_catalog_nodes(&self, context: &mut dyn Context, message: StoreMessage) {
        let message = Message::Store(message);
        for node in &self.router.get_topology().catalog_nodes {
            context.send_message(Address { node: node.get_id(), worker: ShardId::CATALOG.worker }, &message);
        }
    }

    pub fn send_not_leader(&self, context: &mut dyn Context, shard: ShardId, caller: Caller) {
        let leader = self.replication.get_leader(shard).or_else(|| {
            let record = self.get_map().get_shard(shard).filter(|_| !self.replicas.contains_key(&shard))?;
            record.target.first().copied()
        });
        context.send_message(caller.address, &Message::NotLeader { call: caller.call, leader });
    }
}

pub(crate) fn create_checkpoint(metadata: &SnapshotMetadata) -> Checkpoint {
    Checkpoint { applied_index: metadata.position.index, metadata: encode_snapshot_metadata(metadata).into() }
}

/// The membership is empty if the checkpoint records none.
fn decode_checkpoint(checkpoint: &Checkpoint) -> SnapshotMetadata {
    let mut metadata = decode_snapshot_metadata(&checkpoint.metadata).unwrap_or_default();
    metadata.position.index = checkpoint.applied_index;
    metadata
}

fn find_own_region(settings: &StoreSettings) -> Result<RegionId, String> {
    let node = &settings.node;
    settings.placement.validate()?;
    match (node.role, settings.topology.find_region(&node.region)) {
        (NodeRole::Store, Some(region)) => Ok(region.id),
        (NodeRole::Store, None) => Err(format!("the topology lacks region {:?} of store {:?}", node.region, node.name)),
        (NodeRole::Catalog, _) if settings.catalog.is_some() => Ok(ShardId::CATALOG.region),
        _ => Err(format!("node {:?} is neither a store nor a catalog node with a root user", node.name)),
    }
}
