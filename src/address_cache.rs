//! Remembers the current stores for a front's next start, when the catalog and all configured stores may be down.
//!
//! The file is only a hint: a front replaces its content with the first topology that a directory sends, and serves
//! without it.

use hearthdb_base::Instant;
use hearthdb_front::FrontWorker;
use hearthdb_protocol::topology::{NodeDescriptor, RegionDescriptor, Topology};
use hearthdb_protocol::worker::{Context, Event, Worker, WorkerStatus};
use serde::{Deserialize, Serialize};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};

#[derive(Serialize, Deserialize)]
struct CacheFile {
    /// A file whose configuration has no node in common with the front's may belong to another cluster, and is ignored.
    configured_topology: Topology,
    regions: Vec<RegionDescriptor>,
}

pub struct AddressCache {
    path: PathBuf,
    content: CacheFile,
}

fn iterate_nodes(topology: &Topology) -> impl Iterator<Item = &NodeDescriptor> {
    topology.regions.iter().flat_map(|region| &region.stores).chain(&topology.catalog_nodes)
}

/// Returns the configured regions, with the stores that `current_regions` adds or has at other addresses.
fn merge_stores(configured_topology: &Topology, current_regions: &[RegionDescriptor]) -> Vec<RegionDescriptor> {
    let mut regions = configured_topology.regions.clone();
    for region in &mut regions {
        let current_region = current_regions.iter().find(|current| current.name == region.name);
        for store in current_region.into_iter().flat_map(|current| &current.stores) {
            match region.stores.iter_mut().find(|listed| listed.name == store.name) {
                Some(listed) => listed.peer_address.clone_from(&store.peer_address),
                None => region.stores.push(store.clone()),
            }
        }
    }
    regions
}

impl AddressCache {
    /// The file is in `data_directory`, or else beside the configuration file. Returns `None` if there is neither.
    pub fn load_file(data_directory: Option<&Path>, config_path: Option<&Path>, topology: &Topology) -> Option<Self> {
        let path = match data_directory {
            Some(directory) => directory.join("stores.json"),
            None => config_path?.with_added_extension("stores.json"),
        };
        let path = std::path::absolute(path).ok()?;
        let regions = match std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<CacheFile>(&bytes)?)) {
            Ok(file)
                if iterate_nodes(topology)
                    .any(|node| iterate_nodes(&file.configured_topology).any(|old| old == node)) =>
            {
                file.regions
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(?path, %error, "cannot read the addresses of the current stores");
                Vec::new()
            }
            _ => Vec::new(),
        };
        let content = CacheFile { configured_topology: topology.clone(), regions: merge_stores(topology, &regions) };
        Some(Self { path, content })
    }

    pub fn get_regions(&self) -> &[RegionDescriptor] {
        &self.content.regions
    }

    /// Starts the thread that writes the file whenever a topology changes its content.
    pub fn start_writer(mut self) -> Sender<Topology> {
        let (sender, receiver) = channel::<Topology>();
        std::thread::spawn(move || {
            for topology in receiver {
                let regions = merge_stores(&self.content.configured_topology, &topology.regions);
                let stored_regions = std::mem::replace(&mut self.content.regions, regions);
                if stored_regions != self.content.regions
                    && let Err(error) = self.write_file()
                {
                    let path = &self.path;
                    tracing::warn!(?path, %error, "cannot save the addresses of the current stores; check `data_dir`");
                    self.content.regions = stored_regions;
                }
            }
        });
        sender
    }

    /// Replaces the file atomically, because several fronts may share it.
    fn write_file(&self) -> std::io::Result<()> {
        let directory = self.path.parent().expect("the path is absolute and names a file");
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec(&self.content)?)?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        std::fs::File::open(directory)?.sync_all()
    }
}

/// A front worker that passes each new topology to the writer of an `AddressCache`.
pub struct CachingFrontWorker {
    pub worker: FrontWorker,
    pub writer: Sender<Topology>,
    pub sent_version: u64,
}

impl Worker for CachingFrontWorker {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        self.worker.handle_event(context, event);
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        let deadline = self.worker.flush(context);
        let topology = self.worker.get_topology();
        if std::mem::replace(&mut self.sent_version, topology.version) != topology.version {
            self.writer.send(topology.clone()).expect("the writer runs while it has a sender");
        }
        deadline
    }

    fn get_status(&self) -> WorkerStatus {
        self.worker.get_status()
    }
}
