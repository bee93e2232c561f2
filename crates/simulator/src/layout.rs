//! The nodes and settings of one simulated cluster. Small limits make rare paths, such as snapshots, common.

use crate::Random;
use hearthdb_base::{NodeId, RegionId};
use hearthdb_catalog::CatalogSettings;
use hearthdb_front::{FrontOptions, FrontSettings, derive_verifier};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_storage::StorageSettings;
use hearthdb_store::{LogSettings, LossDeclaration, MapCache, PlacementSettings, StoreSettings};
use rand::Rng;
use rand::seq::IndexedRandom;

pub const REGION_NAMES: [&str; 3] = ["east", "west", "south"];
/// Joins the running cluster in some seeds, and leaves it again in some of those.
pub const ADDED_REGION: &str = "north";
pub const ROOT_USER: &str = "root";
pub const PASSWORD: &str = "password";
/// The shortest deadline that the engine's tick allows.
pub const SHORT_ERASURE_DEADLINE_SECONDS: u64 = 15;
pub const SHORT_OUTCOME_RETENTION_MS: u64 = 1_500;
const SCRAM_ITERATION_COUNT: u32 = 4096;

pub struct Layout {
    /// Includes one store per region that the topology does not list, and that may join later.
    pub nodes: Vec<NodeDescriptor>,
    pub topology: Topology,
    pub added_region: RegionDescriptor,
    pub has_added_region: bool,
    pub replica_count: u32,
    /// The databases live in this many of the regions. Fewer concentrate the faults on them.
    pub home_region_count: usize,
    pub may_change_replica_count: bool,
    pub cache_miss_probability: f64,
    pub supports_holes: bool,
    /// The `Machine::work_unit` of a healthy node.
    pub work_unit: u64,
    /// Whether the schema has a TTL index.
    pub has_ttl_index: bool,
    pub archive: Option<hearthdb_archive::ArchiveSettings>,
    thread_count: u8,
    max_burst_wait_ms: u16,
    pub limits: Limits,
    pub storage: StorageSettings,
    placement: PlacementSettings,
    log: LogSettings,
    catalog: CatalogSettings,
}

pub fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

pub fn describe_node(region: &str, role: NodeRole, index: u32) -> NodeDescriptor {
    let name = format!("{region}-{role:?}-{index}").to_lowercase();
    let peer_address = if role == NodeRole::Front { String::new() } else { format!("{name}:1") };
    NodeDescriptor { name, role, region: region.into(), zone: format!("zone-{}", index % 3), peer_address }
}

impl Layout {
    pub fn generate(random: &mut Random) -> Self {
        let replica_count = choose_value(random, &[3, 3, 5]);
        let mut topology = Topology::default();
        let mut nodes = Vec::new();
        for (id, name) in (1..).zip(REGION_NAMES.into_iter().chain([ADDED_REGION])) {
            let stores: Vec<_> = (0..=replica_count).map(|index| describe_node(name, NodeRole::Store, index)).collect();
            let initial_stores = stores[..replica_count as usize].to_vec();
            topology.regions.push(RegionDescriptor { id: RegionId(id), name: name.into(), stores: initial_stores });
            nodes.extend(stores.into_iter().chain((0..2).map(|index| describe_node(name, NodeRole::Front, index))));
        }
        let added_region = topology.regions.pop().unwrap();
        topology.catalog_nodes = REGION_NAMES.map(|name| describe_node(name, NodeRole::Catalog, 0)).into();
        nodes.extend(topology.catalog_nodes.clone());
        let verifier = derive_verifier(PASSWORD, &[0; 28], SCRAM_ITERATION_COUNT).expect("the password is valid");
        Self {
            nodes,
            topology,
            added_region,
            has_added_region: false,
            archive: None,
            replica_count,
            home_region_count: choose_value(random, &[1, 2, 2, 3]),
            may_change_replica_count: random.random_bool(0.3),
            cache_miss_probability: choose_value(random, &[0.0, 0.1, 0.7]),
            supports_holes: random.random_bool(0.8),
            work_unit: choose_value(random, &[0, 2, 20]),
            has_ttl_index: random.random_bool(0.4),
            thread_count: choose_value(random, &[1, 1, 2]),
            // The default queues a whole load spike, 0 rejects at once, and 100 changes from one to the other.
            max_burst_wait_ms: choose_value(random, &[0, 0, 100, FrontOptions::default().max_burst_wait_ms]),
            limits: Limits {
                enable_repair: random.random_bool(0.85),
                enable_retry_scheduling: random.random_bool(0.85),
                max_database_version_bytes: choose_value(random, &[16 << 10, 256 << 20]),
                max_inline_write_set_bytes: choose_value(random, &[100, 2_000, 1 << 20]),
                outcome_retention_ms: choose_value(random, &[SHORT_OUTCOME_RETENTION_MS, 600_000, 600_000]),
                ..Limits::default()
            },
            storage: StorageSettings {
                memory_budget_bytes: choose_value(random, &[512 << 10, 2 << 20, 64 << 20]),
                min_free_disk_bytes: 256 << 10,
                erasure_deadline_seconds: choose_value(random, &[SHORT_ERASURE_DEADLINE_SECONDS, 300, 300, 300, 300]),
                purge_period_seconds: choose_value(random, &[60, 86_400, 86_400, 86_400]),
                ..StorageSettings::default()
            },
            placement: PlacementSettings {
                shards_per_store_thread: choose_value(random, &[0, 1]),
                dead_store_timeout_ms: choose_value(random, &[3_000, 60_000]),
                rebalance_delay_ms: 1_000,
                min_rebalance_bytes: 0,
                min_rebalance_requests_per_second: 0,
                ..PlacementSettings::default()
            },
            log: LogSettings {
                max_segment_bytes: Some(64 << 10),
                checkpoint_log_bytes: choose_value(random, &[Some(128 << 10), Some(512 << 10), None]),
                max_retained_log_bytes: choose_value(random, &[Some(128 << 10), None]),
                ..LogSettings::default()
            },
            catalog: CatalogSettings::new(ROOT_USER.into(), verifier),
        }
    }

    /// Returns whether the node starts together with its region.
    pub fn is_initial_node(&self, node: &NodeDescriptor) -> bool {
        let mut regions = self.topology.regions.iter().chain([&self.added_region]);
        node.role != NodeRole::Store || regions.any(|region| region.stores.contains(node))
    }

    /// Returns the topology in the node's configuration. The older nodes learn of the added region from the catalog.
    pub fn build_topology(&self, node: &NodeDescriptor) -> Topology {
        let mut topology = self.topology.clone();
        topology.regions.extend((node.region == ADDED_REGION).then(|| self.added_region.clone()));
        let is_added_catalog_node = node.region == ADDED_REGION && node.role == NodeRole::Catalog;
        topology.catalog_nodes.extend(is_added_catalog_node.then(|| node.clone()));
        topology
    }

    pub fn get_node_name(&self, id: NodeId) -> &str {
        self.nodes.iter().find(|node| node.get_id() == id).map_or("init", |node| &node.name)
    }

    pub fn get_worker_count(&self, role: NodeRole) -> u8 {
        if role == NodeRole::Catalog { 1 } else { self.thread_count }
    }

    pub fn build_front_settings(&self, node: &NodeDescriptor) -> FrontSettings {
        let topology = self.build_topology(node);
        FrontSettings {
            node_name: node.name.clone(),
            region: topology.find_region(&node.region).expect("the topology lists the node's region").id,
            topology,
            limits: self.limits.clone(),
            options: self.build_front_options(),
        }
    }

    fn build_front_options(&self) -> FrontOptions {
        FrontOptions {
            scram_iteration_count: SCRAM_ITERATION_COUNT,
            max_burst_wait_ms: self.max_burst_wait_ms,
            ..FrontOptions::default()
        }
    }

    pub fn build_store_settings(
        &self,
        node: &NodeDescriptor,
        lost_nodes: &[String],
        map_cache: MapCache,
    ) -> StoreSettings {
        StoreSettings {
            node: node.clone(),
            topology: self.build_topology(node),
            cluster_id: "simulated".into(),
            worker_count: self.get_worker_count(node.role),
            limits: self.limits.clone(),
            admission: self.build_front_options().build_admission_settings(),
            storage: self.storage.clone(),
            memory: hearthdb_store::StoreMemory::new(self.storage.memory_budget_bytes),
            unwritten_bytes: Default::default(),
            link_meter: Default::default(),
            route_view: Default::default(),
            map_cache,
            placement: self.placement.clone(),
            log: self.log.clone(),
            archive: self.archive.clone(),
            catalog: (node.role == NodeRole::Catalog).then(|| self.catalog.clone()),
            loss_declaration: LossDeclaration { lost_nodes: lost_nodes.to_vec(), lost_regions: Vec::new() },
            allows_sole_voters: false,
        }
    }
}
