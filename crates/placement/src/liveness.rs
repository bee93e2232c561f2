//! What the placement shard's leader has received from the stores during its term. None of it is stored.

use hearthdb_base::{Address, Instant, NodeId, ShardId};
use hearthdb_protocol::placement::{DiskProblem, ShardReport, WorkerReport};
use hearthdb_protocol::region_map::DiskId;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The interval between the reports of one store worker.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// Added to the dead store timeout, which starts only once the placement shard has a leader.
const RECENT_DECLARATION_MARGIN: Duration = Duration::from_secs(120);

pub(crate) struct StoreHealth {
    report_time: Instant,
    is_stopping: bool,
    pub worker_count: u8,
    pub spare_disk_bytes: u64,
    lost_nodes: Vec<NodeId>,
    declaration_age: Duration,
}

pub(crate) struct LeaderReport {
    report_time: Instant,
    pub leader: NodeId,
    pub report: ShardReport,
}

pub(crate) struct Liveness {
    start_time: Instant,
    now: Instant,
    dead_store_timeout: Duration,
    stores: FxHashMap<NodeId, StoreHealth>,
    disks: FxHashMap<Address, (DiskId, Option<DiskProblem>)>,
    shards: FxHashMap<ShardId, LeaderReport>,
}

impl Liveness {
    pub fn new(now: Instant, dead_store_timeout_ms: u64) -> Self {
        Self {
            start_time: now,
            now,
            dead_store_timeout: Duration::from_millis(dead_store_timeout_ms).max(REPORT_LIFETIME),
            stores: FxHashMap::default(),
            disks: FxHashMap::default(),
            shards: FxHashMap::default(),
        }
    }

    pub fn advance_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub fn get_uptime(&self) -> Duration {
        self.now - self.start_time
    }

    pub fn record_report(&mut self, address: Address, report: WorkerReport) {
        let WorkerReport {
            disk,
            worker_count,
            disk_problem,
            spare_disk_bytes,
            is_stopping,
            led_shards,
            lost_nodes,
            declaration_age,
            ..
        } = report;
        let report_time = self.now;
        self.stores.insert(
            address.node,
            StoreHealth { report_time, is_stopping, worker_count, spare_disk_bytes, lost_nodes, declaration_age },
        );
        self.disks.insert(address, (disk, disk_problem));
        for report in led_shards {
            if self.get_leader_report(report.shard).is_none_or(|known| known.report.term <= report.term) {
                self.shards.insert(report.shard, LeaderReport { report_time, leader: address.node, report });
            }
        }
    }

    /// Returns `None` for a store that is unresponsive or shutting down.
    pub fn get_live_store(&self, node: NodeId) -> Option<&StoreHealth> {
        self.stores.get(&node).filter(|store| !store.is_stopping && self.now - store.report_time < REPORT_LIFETIME)
    }

    pub fn is_stopping(&self, node: NodeId) -> bool {
        self.stores.get(&node).is_some_and(|store| store.is_stopping && self.now - store.report_time < REPORT_LIFETIME)
    }

    pub fn is_dead(&self, node: NodeId) -> bool {
        self.now - self.stores.get(&node).map_or(self.start_time, |store| store.report_time) >= self.dead_store_timeout
    }

    /// Returns whether `node` is dead, and the operator has told some store that it is permanently lost.
    pub fn is_declared_lost(&self, node: NodeId) -> bool {
        self.is_dead(node) && self.stores.values().any(|store| store.lost_nodes.contains(&node))
    }

    /// Like `is_declared_lost`, but ignores an old declaration: `node` may have returned since, and may now only be cut off.
    pub fn is_recently_declared_lost(&self, node: NodeId) -> bool {
        let max_age = self.dead_store_timeout + RECENT_DECLARATION_MARGIN;
        let is_recent = |store: &StoreHealth| store.declaration_age + (self.now - store.report_time) < max_age;
        self.is_dead(node) && self.stores.values().any(|store| store.lost_nodes.contains(&node) && is_recent(store))
    }

    pub fn get_disk(&self, node: NodeId, worker: u8) -> Option<DiskId> {
        self.disks.get(&Address { node, worker }).map(|(disk, _)| *disk)
    }

    /// Returns a problem that any worker of a live store reports.
    pub fn get_disk_problem(&self, node: NodeId) -> Option<DiskProblem> {
        (0..self.get_live_store(node)?.worker_count).find_map(|worker| self.disks.get(&Address { node, worker })?.1)
    }

    /// Returns `None` if no leader has reported recently.
    pub fn get_leader_report(&self, shard: ShardId) -> Option<&LeaderReport> {
        self.shards.get(&shard).filter(|known| self.now - known.report_time < REPORT_LIFETIME)
    }

    /// Iterates over the shards whose leader has reported recently.
    pub fn iterate_leader_reports(&self) -> impl Iterator<Item = &LeaderReport> {
        self.shards.keys().filter_map(|shard| self.get_leader_report(*shard))
    }

    /// Returns whether every live store has had time to report in this term.
    pub fn is_complete(&self) -> bool {
        self.get_uptime() >= REPORT_LIFETIME
    }

    pub fn get_shard_size_bytes(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |known| known.report.size_bytes)
    }

    pub fn get_shard_live_bytes(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |known| known.report.live_bytes)
    }
}
