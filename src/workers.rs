//! Builds the state machine of each role from the configuration.

use crate::address_cache::{AddressCache, CachingFrontWorker};
use crate::allocator::assign_private_arena;
use crate::config::{KeyError, Membership, NodeConfig, require_value};
use anyhow::anyhow;
use hearthdb_catalog::CatalogSettings;
use hearthdb_front::{FrontSettings, FrontWorker, SharedState, derive_verifier};
use hearthdb_protocol::placement::parse_worker_count_rejection;
use hearthdb_protocol::topology::NodeRole;
use hearthdb_runtime::secret::Secret;
use hearthdb_runtime::{DataDirectory, WorkerFactory};
use hearthdb_store::{LossDeclaration, StoreSettings, StoreWorker};
use std::num::NonZeroU8;
use std::path::Path;
use std::sync::{Arc, OnceLock};

/// MongoDB's default for SCRAM-SHA-256.
const ROOT_SCRAM_ITERATION_COUNT: u32 = 15_000;

pub fn create_front_factory(
    config: &NodeConfig,
    config_path: Option<&Path>,
    Membership { node, region, mut topology }: Membership,
) -> WorkerFactory {
    let cache_writer = AddressCache::load_file(config.data_dir.as_deref(), config_path, &topology).map(|cache| {
        topology.regions = cache.get_regions().to_vec();
        cache.start_writer()
    });
    let (limits, options) = (config.limits.clone(), config.front.clone());
    let shared = SharedState::new(FrontSettings { node_name: node.name, region, topology, limits, options });
    Arc::new(move |context| {
        assign_private_arena();
        let worker = FrontWorker::new(shared.clone(), context);
        Ok(match cache_writer.clone().filter(|_| context.get_address().worker == 0) {
            Some(writer) => Box::new(CachingFrontWorker { worker, writer, sent_version: 0 }),
            None => Box::new(worker),
        })
    })
}

/// Returns the threads that a store runs. Its region may have added shards for more than `configured_count`, and a shard
/// cannot change its thread. `known_count` is the number that placement has required of this process before its restart.
pub fn raise_worker_count(
    config: &NodeConfig,
    configured_count: NonZeroU8,
    known_count: Option<NonZeroU8>,
) -> NonZeroU8 {
    // `create_store_factory` reports a directory that cannot be opened.
    let directory =
        config.data_dir.as_deref().filter(|path| path.exists()).and_then(|path| DataDirectory::open(path).ok());
    let cached_count = directory.and_then(|directory| hearthdb_store::read_required_worker_count(Arc::new(directory)));
    match cached_count.max(known_count) {
        Some(required_count) if required_count > configured_count => {
            tracing::warn!(
                configured_count,
                required_count,
                "the region's shards need more `threads`, so the store runs that many"
            );
            required_count
        }
        _ => configured_count,
    }
}

/// Returns the thread count that placement requires, if `error` is its rejection and the store has run that many before.
/// Such a store has stopped before its cached map had the region's new shards.
pub fn find_missed_worker_count(config: &NodeConfig, error: &anyhow::Error) -> Option<NonZeroU8> {
    let required_count = parse_worker_count_rejection(&format!("{error:#}"))?;
    let directory_name = hearthdb_store::format_worker_directory_name(required_count.get() - 1);
    config.data_dir.as_ref()?.join(directory_name).exists().then_some(required_count)
}

/// Serves stores and catalog nodes, which run the same worker.
pub fn create_store_factory(
    config: &NodeConfig,
    Membership { node, topology, .. }: Membership,
    worker_count: NonZeroU8,
) -> Result<WorkerFactory, KeyError> {
    config.placement.validate().map_err(|problem| KeyError::new("placement", problem))?;
    let data_path = require_value("data_dir", &config.data_dir)?;
    let mut storage = config.storage.clone();
    // Connections and the logs need the other half.
    storage.max_open_files = storage.max_open_files.min(crate::config::get_descriptor_limit() / 2);
    let settings = StoreSettings {
        catalog: (node.role == NodeRole::Catalog).then(|| build_catalog_settings(config)).transpose()?,
        node,
        topology,
        cluster_id: require_value("cluster_id", &config.cluster_id)?.clone(),
        worker_count: worker_count.get(),
        limits: config.limits.clone(),
        admission: config.front.build_admission_settings(),
        storage,
        memory: hearthdb_store::StoreMemory::new(config.storage.memory_budget_bytes),
        unwritten_bytes: Arc::default(),
        link_meter: Default::default(),
        route_view: Default::default(),
        map_cache: Default::default(),
        placement: config.placement.clone(),
        log: config.raft_log.clone(),
        archive: Some(config.archive.build_settings()?),
        loss_declaration: LossDeclaration::default(),
        allows_sole_voters: config.allow_sole_voters,
    };
    crate::allocator::limit_resident_memory(config.storage.memory_budget_bytes, config.storage.heap_meter.clone());
    let mut directory = DataDirectory::open(data_path).map_err(|error| KeyError::new("data_dir", error))?;
    // Only a quarter, so that most of `min_free_disk_bytes` stays free for the rest of the machine.
    directory.reserve_space(config.storage.min_free_disk_bytes / 4);
    let file_system = Arc::new(directory);
    // The first worker takes the declaration, so a start that fails earlier, as on a port in use, leaves it.
    let declaration = OnceLock::new();
    Ok(Arc::new(move |context| {
        crate::allocator::assign_prefaulted_arena();
        let loss_declaration = (declaration
            .get_or_init(|| LossDeclaration::take_stored(file_system.clone(), context.get_unix_time_ms()))
            .as_ref())
        .map_err(|error| anyhow!("cannot apply the quorum override: {error}"))?;
        let settings = StoreSettings { loss_declaration: loss_declaration.clone(), ..settings.clone() };
        Ok(Box::new(StoreWorker::open(settings, file_system.clone(), context)?))
    }))
}

fn build_catalog_settings(config: &NodeConfig) -> Result<CatalogSettings, KeyError> {
    const KEY: &str = "root_password_file";
    let password = Secret::load(require_value(KEY, &config.root_password_file)?);
    let password = password.map_err(|error| KeyError::new(KEY, error))?;
    let verifier = derive_verifier(password.expose_text(), &rand::random::<[u8; 28]>(), ROOT_SCRAM_ITERATION_COUNT);
    let mut settings = CatalogSettings::new("root".to_owned(), verifier.map_err(|error| KeyError::new(KEY, error))?);
    if let Some(move_count) = config.catalog.max_running_moves_per_region_pair {
        settings.max_running_moves_per_region_pair = move_count.get();
    }
    Ok(settings)
}
