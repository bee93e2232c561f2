//! Opens an engine: finds the current generation of each shard, and schedules the others for removal.

use super::LsmEngine;
use super::cleanup::Cleanup;
use super::health::Health;
use super::pacing::CheckpointPacer;
use super::received::ReceivedSegments;
use super::replica::{Replica, Role};
use crate::EngineOptions;
use crate::error::{Result, StorageError};
use crate::image::ImageShard;
use crate::multipart::UncommittedParts;
use crate::resources::Resources;
use crate::shard_directory::{Manifest, ManifestState, ShardDirectory};
use crate::working_set::WorkingSets;
use hearthdb_base::Instant;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;

impl LsmEngine {
    pub fn open(options: EngineOptions) -> io::Result<Self> {
        options
            .settings
            .validate(options.worker_count)
            .map_err(|(key, problem)| io::Error::new(ErrorKind::InvalidInput, format!("{key}={problem}")))?;
        let resources = Arc::new(Resources::new(options));
        let EngineOptions { file_system, directory: path, .. } = &resources.options;
        file_system.create_directory(path)?;
        let names = file_system.list_directory(path)?;
        let mut directories: Vec<_> =
            names.iter().filter_map(|name| ShardDirectory::from_name(&resources, name)).collect();
        directories.sort_by_key(|directory| std::cmp::Reverse(directory.generation));
        let mut engine = Self {
            resources: resources.clone(),
            replicas: BTreeMap::new(),
            imports: BTreeMap::new(),
            last_generation: directories.first().map_or(0, |directory| directory.generation),
            writing_generations: BTreeSet::new(),
            active_bytes: 0,
            unwritten_bytes: 0,
            unwritten_row_bytes: 0,
            divided_unwritten_bytes: 0,
            pending_cache_bytes: None,
            resident_keyspace_count: 0,
            working_sets: WorkingSets::new(resources.sizes.shared_bytes / 2, resources.sizes.max_working_set_bytes),
            has_exhausted_disk: false,
            other_unwritten_bytes: 0,
            other_progress_bytes: 0,
            measured_progress_bytes: 0,
            pacer: CheckpointPacer::new(resources.sizes.max_unwritten_bytes),
            cleanup: Cleanup::default(),
            health: Health::new(resources.clone(), file_system.get_available_bytes()?),
            events: VecDeque::new(),
            segment_writes: VecDeque::new(),
            should_schedule: true,
            next_tick: Instant::default(),
            clock: Default::default(),
            erasure_lag: Default::default(),
            erasing_generation: None,
            can_advance_pass: true,
        };
        for directory in directories {
            let is_superseded = engine.replicas.contains_key(&directory.shard);
            match if is_superseded { None } else { engine.open_generation(&directory)? } {
                Some(replica) => drop(engine.replicas.insert(directory.shard, replica)),
                None => engine.cleanup.retire_generation(directory),
            }
        }
        engine.report_corruption();
        Ok(engine)
    }

    /// Returns `None` if the generation has no manifest. Fails only if rebuilding the replica would be the wrong remedy.
    fn open_generation(&mut self, directory: &Arc<ShardDirectory>) -> io::Result<Option<Replica>> {
        // The previous process may have ended between replacing the manifest and making that durable.
        directory.get_file_system().sync_directory(&directory.path)?;
        let replica = match directory.read_manifest() {
            Ok(ManifestState::Missing) => return Ok(None),
            Ok(ManifestState::UnknownVersion(version)) => {
                let message = format!("{}: unknown format version {version}", directory.path);
                return Err(io::Error::new(ErrorKind::Unsupported, message));
            }
            Ok(ManifestState::Valid(manifest)) => self.open_replica(directory.clone(), manifest),
            Err(error) => Err(error),
        };
        match replica {
            Ok(replica) => Ok(Some(replica)),
            Err(StorageError::Exhausted(error)) => Err(error),
            Err(error) => {
                directory.report_error(error);
                Ok(Some(Replica::create(directory.clone(), Role::Serving)))
            }
        }
    }

    fn open_replica(&mut self, directory: Arc<ShardDirectory>, manifest: Manifest) -> Result<Replica> {
        let mut obsolete_paths = Vec::new();
        let stored = Arc::new(ImageShard::open(directory.clone(), &manifest.root, &mut obsolete_paths)?);
        let mut replica = Replica::open(directory, stored, manifest.checkpoint);
        replica.uncommitted_parts = UncommittedParts::load(&replica.stored)?;
        replica.received = ReceivedSegments::load(&replica.directory, &replica.stored)?;
        self.cleanup.delete_later(obsolete_paths);
        Ok(replica)
    }
}
