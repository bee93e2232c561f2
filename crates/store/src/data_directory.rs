//! The files of a worker's directory other than the log and the engine's.
//!
//! - `identity.0` and `identity.1` are equal and say whose data this is. Peers cannot restore them, hence two copies.
//! - `cluster-view` caches the topology and the region's map, so that a restarted region finds stores that no
//!   configuration lists. If it is corrupt, it is fetched again.
//! - `quorum-override`, of the first worker, holds a `LossDeclaration` until the next start.
//! - `bootstrap-id` says to which creation of the region the replicas belong, and `bootstrap-id.marker` that it has
//!   existed.
//!
//! A file is the little-endian CRC-32C of the rest, the little-endian format version, and a postcard value.

mod background_file;
mod stored_view;

pub(crate) use background_file::BackgroundFile;

use crate::host::{JobOwner, ReplicaHost};
use crate::settings::StoreSettings;
use hearthdb_base::file_system::{FileSystem, OpenOptions};
use hearthdb_base::{Instant, Job, JobClass, JobOutput};
use hearthdb_protocol::region_map::{DiskId, RegionMap};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;
use stored_view::StoredView;

const FORMAT_VERSION: u32 = 1;
/// Has the layout of version 1. It makes the releases up to abacb91, which know no cluster version, reject the
/// directory.
const IDENTITY_VERSION: u32 = 3;
const IDENTITY_FILE_NAMES: [&str; 2] = ["identity.0", "identity.1"];
const VIEW_FILE_NAME: &str = "cluster-view";
const MIN_VIEW_WRITE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    node_name: String,
    region_name: String,
    cluster_id: String,
    disk: u64,
}

impl Identity {
    pub fn new(settings: &StoreSettings, disk: DiskId) -> Self {
        Self {
            node_name: settings.node.name.clone(),
            region_name: settings.node.region.clone(),
            cluster_id: settings.cluster_id.clone(),
            disk: disk.0,
        }
    }

    fn format_owner(&self) -> String {
        let Self { node_name, region_name, cluster_id, .. } = self;
        format!("node={node_name:?} region={region_name:?} cluster={cluster_id:?}")
    }
}

#[derive(Clone)]
pub(crate) struct WorkerDirectory {
    file_system: Arc<dyn FileSystem>,
    path: String,
}

impl WorkerDirectory {
    pub fn open(file_system: Arc<dyn FileSystem>, worker: u8) -> io::Result<Self> {
        let directory = Self::locate(file_system, worker);
        directory.file_system.create_directory(&directory.path)?;
        directory.file_system.sync_directory("")?;
        Ok(directory)
    }

    /// Unlike `open`, creates nothing.
    pub fn locate(file_system: Arc<dyn FileSystem>, worker: u8) -> Self {
        Self { file_system, path: format_worker_directory_name(worker) }
    }

    pub fn join_path(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    /// Checks that the directory belongs to the owner in `identity`, and returns its disk id. A directory without a
    /// readable identity is claimed: its replicas start as recovering, like any others.
    pub fn verify_identity(&self, mut identity: Identity) -> io::Result<DiskId> {
        let copies = IDENTITY_FILE_NAMES.map(|name| self.read_versioned_value::<Identity>(name, IDENTITY_VERSION));
        if let Some((_, stored)) = copies.iter().flatten().next() {
            let (stored_owner, configured_owner) = (stored.format_owner(), identity.format_owner());
            if stored_owner != configured_owner {
                let message = format!("the data directory belongs to {stored_owner}, not to {configured_owner}");
                return Err(io::Error::new(ErrorKind::InvalidInput, message));
            }
            identity.disk = stored.disk;
        }
        let is_new = copies.iter().all(|copy| copy.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound));
        let mut outdated_names = Vec::new();
        for (name, copy) in IDENTITY_FILE_NAMES.into_iter().zip(copies) {
            match copy {
                Ok((IDENTITY_VERSION, _)) => {}
                Ok(_) => outdated_names.push(name),
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                    outdated_names.push(name)
                }
                Err(error) => return Err(error),
            }
        }
        match outdated_names
            .into_iter()
            .try_for_each(|name| self.write_versioned_value(name, IDENTITY_VERSION, &identity))
        {
            Err(error) if is_new => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot repair the data directory's identity"),
            Ok(()) => {}
        }
        Ok(DiskId(identity.disk))
    }

    /// Returns whether the last start was that of a release without bootstrap ids. `verify_identity` changes the result.
    pub fn has_identity_of_version_1(&self) -> bool {
        let read_identity = |name| self.read_versioned_value::<Identity>(name, IDENTITY_VERSION);
        IDENTITY_FILE_NAMES.into_iter().any(|name| matches!(read_identity(name), Ok((1, _))))
    }

    /// Returns `None` if the directory has no identity.
    pub fn read_node_name(&self) -> io::Result<Option<String>> {
        let [first, second] =
            IDENTITY_FILE_NAMES.map(|name| self.read_versioned_value::<Identity>(name, IDENTITY_VERSION));
        match first.or(second) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(|(_, identity)| Some(identity.node_name)),
        }
    }

    pub fn read_view(&self) -> io::Result<(Topology, RegionMap)> {
        self.read_value(VIEW_FILE_NAME).map(StoredView::into_view)
    }

    /// Removes the file durably.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        self.file_system.remove_file(&self.join_path(name))?;
        self.file_system.sync_directory(&self.path)
    }

    pub fn read_value<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        self.read_versioned_value(name, FORMAT_VERSION).map(|(_, value)| value)
    }

    fn read_versioned_value<T: DeserializeOwned>(&self, name: &str, max_version: u32) -> io::Result<(u32, T)> {
        let path = self.join_path(name);
        let file = self.file_system.open_file(&path, OpenOptions::default())?;
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut contents, 0)?;
        decode_value(&contents, max_version).map_err(|error| {
            tracing::warn!(path, %error, "file is unreadable");
            io::Error::new(error.kind(), format!("{path}: {error}"))
        })
    }

    /// Replaces the file atomically and durably.
    pub fn write_value(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        self.write_versioned_value(name, FORMAT_VERSION, value)
    }

    fn write_versioned_value(&self, name: &str, version: u32, value: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_extend(value, version.to_le_bytes().to_vec()).map_err(io::Error::other)?;
        let contents = [&crc32c::crc32c(&body).to_le_bytes(), &body[..]].concat();
        let temporary_path = self.join_path(&format!("{name}.tmp"));
        let file =
            self.file_system.open_file(&temporary_path, OpenOptions { should_create: true, is_direct: false })?;
        file.set_length(0)?;
        file.write_all_at(&contents, 0)?;
        file.sync_data()?;
        self.file_system.rename_file(&temporary_path, &self.join_path(name))?;
        self.file_system.sync_directory(&self.path)
    }
}

/// Returns how many threads the region's shards need, by the cached map in the data directory `file_system`. Blocks.
pub fn read_required_worker_count(file_system: Arc<dyn FileSystem>) -> Option<NonZeroU8> {
    let (_, map) = WorkerDirectory::locate(file_system, 0).read_view().ok()?;
    map.shards.keys().map(|shard| NonZeroU8::MIN.saturating_add(shard.worker)).max()
}

/// Returns the name of the subdirectory that `worker` creates in the data directory at its first start.
pub fn format_worker_directory_name(worker: u8) -> String {
    format!("worker-{worker}")
}

fn decode_value<T: DeserializeOwned>(contents: &[u8], max_version: u32) -> io::Result<(u32, T)> {
    let (version, value) = (contents.split_first_chunk())
        .filter(|(checksum, body)| u32::from_le_bytes(**checksum) == crc32c::crc32c(body))
        .and_then(|(_, body)| body.split_first_chunk())
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "checksum mismatch"))?;
    match u32::from_le_bytes(*version) {
        version if (1..=max_version).contains(&version) => {
            Ok((version, postcard::from_bytes(value).map_err(io::Error::other)?))
        }
        version => {
            Err(io::Error::other(format!("the format version is {version}, but this release reads {max_version}")))
        }
    }
}

/// Keeps the `cluster-view` file current.
pub(crate) struct ViewCache {
    directory: WorkerDirectory,
    /// The versions of the topology and of the map in the file.
    stored_versions: (u64, u64),
    /// `None` while a write is in progress.
    next_write_time: Option<Instant>,
}

impl ViewCache {
    /// Passes the cached view, if it is readable, to the host's router. Fails if it contradicts the configuration.
    pub fn load(context: &mut dyn Context, host: &mut ReplicaHost, directory: WorkerDirectory) -> io::Result<Self> {
        let view = directory.read_view();
        if view.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound || !host.replicas.is_empty()) {
            host.router.defer_name_check();
        }
        if let Ok((topology, changes)) = view {
            host.check_stored_region(changes.shards.keys().copied())?;
            host.router.restore_view(context, &topology, host.region, changes);
            if let Some(reason) = host.router.get_failure() {
                return Err(io::Error::new(ErrorKind::InvalidInput, reason));
            }
        }
        Ok(Self { directory, stored_versions: get_versions(host), next_write_time: Some(context.get_time()) })
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
        let versions = get_versions(host);
        if versions != self.stored_versions && self.next_write_time.take_if(|time| *time <= now).is_some() {
            let view = StoredView::new(host.router.get_topology().clone(), host.get_map().clone());
            let directory = self.directory.clone();
            let job =
                Job::new(JobClass::Background, move || directory.write_value(VIEW_FILE_NAME, &view).map(|()| versions));
            host.spawn_job(context, job, JobOwner::ViewCache);
        }
    }

    pub fn handle_job(&mut self, output: JobOutput, now: Instant) {
        self.next_write_time = Some(now + MIN_VIEW_WRITE_INTERVAL);
        match *output.downcast::<io::Result<(u64, u64)>>().expect("the job writes the view") {
            Ok(versions) => self.stored_versions = versions,
            Err(error) => tracing::warn!(%error, "cannot write {VIEW_FILE_NAME}"),
        }
    }
}

fn get_versions(host: &ReplicaHost) -> (u64, u64) {
    (host.router.get_topology().version, host.get_map().version)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_base::MemoryFileSystem;

    #[test]
    fn repair_the_identity_and_reject_another_cluster() {
        let file_system = Arc::new(MemoryFileSystem::new(1));
        let directory = WorkerDirectory::open(file_system.clone(), 0).unwrap();
        let verify_identity = |cluster_id: &str, DiskId(disk)| {
            let [node_name, region_name, cluster_id] = ["store", "region", cluster_id].map(str::to_owned);
            directory.verify_identity(Identity { node_name, region_name, cluster_id, disk })
        };
        let flip_bit = |name| file_system.flip_bit(&directory.join_path(name), 10, 0);
        assert_eq!(verify_identity("a", DiskId(1)).unwrap(), DiskId(1));
        for name in IDENTITY_FILE_NAMES {
            flip_bit(name);
            assert!(verify_identity("b", DiskId(2)).unwrap_err().to_string().contains(r#"cluster="a""#));
            assert_eq!(verify_identity("a", DiskId(2)).unwrap(), DiskId(1));
        }
        IDENTITY_FILE_NAMES.into_iter().for_each(flip_bit);
        assert_eq!(verify_identity("a", DiskId(3)).unwrap(), DiskId(3));
        assert_eq!(verify_identity("a", DiskId(4)).unwrap(), DiskId(3));
    }

    #[test]
    fn match_the_golden_bytes_of_the_identity() {
        let file_system = Arc::new(MemoryFileSystem::new(1));
        let directory = WorkerDirectory::open(file_system.clone(), 0).unwrap();
        let [node_name, region_name, cluster_id] = ["n", "r", "c"].map(str::to_owned);
        directory.verify_identity(Identity { node_name, region_name, cluster_id, disk: 300 }).unwrap();
        let file = file_system.open_file("worker-0/identity.0", OpenOptions::default()).unwrap();
        let mut contents = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut contents, 0).unwrap();
        let body = b"\x03\0\0\0\x01n\x01r\x01c\xac\x02";
        assert_eq!(contents, [&crc32c::crc32c(body).to_le_bytes()[..], body].concat());
    }

    #[test]
    fn upgrade_an_identity_of_version_1() {
        let directory = WorkerDirectory::open(Arc::new(MemoryFileSystem::new(1)), 0).unwrap();
        for name in IDENTITY_FILE_NAMES {
            write_body(&directory, name, b"\x01\0\0\0\x01n\x01r\x01c\xac\x02");
        }
        for disk in [1, 2] {
            assert_eq!(directory.has_identity_of_version_1(), disk == 1);
            let [node_name, region_name, cluster_id] = ["n", "r", "c"].map(str::to_owned);
            let identity = Identity { node_name, region_name, cluster_id, disk };
            assert_eq!(directory.verify_identity(identity).unwrap(), DiskId(300));
        }
        for name in IDENTITY_FILE_NAMES {
            let error = directory.read_value::<Identity>(name).err().expect("a reader of version 1 refuses the file");
            assert!(error.to_string().ends_with("the format version is 3, but this release reads 1"), "{error}");
        }
    }

    #[test]
    fn reject_another_format_version() {
        let body = 2u32.to_le_bytes();
        let error =
            decode_value::<()>(&[crc32c::crc32c(&body).to_le_bytes(), body].concat(), FORMAT_VERSION).unwrap_err();
        assert_eq!(error.to_string(), "the format version is 2, but this release reads 1");
        assert_eq!(error.kind(), ErrorKind::Other);
    }

    /// Replaces the file `name` by `body` with a valid checksum.
    fn write_body(directory: &WorkerDirectory, name: &str, body: &[u8]) {
        let options = OpenOptions { should_create: true, is_direct: false };
        let file = directory.file_system.open_file(&directory.join_path(name), options).unwrap();
        file.set_length(0).unwrap();
        file.write_all_at(&[&crc32c::crc32c(body).to_le_bytes(), body].concat(), 0).unwrap();
    }

    #[test]
    fn fuzz_identities() {
        hearthdb_fuzz::run_target([b"\x01\0\0\0\x01n\x01r\x01c\xac\x02"], |body| {
            let directory = WorkerDirectory::open(Arc::new(MemoryFileSystem::new(1)), 0).unwrap();
            write_body(&directory, IDENTITY_FILE_NAMES[0], body);
            let [first_disk, second_disk] = [1, 2].map(|disk| {
                let [node_name, region_name, cluster_id] = ["n", "r", "c"].map(str::to_owned);
                directory.verify_identity(Identity { node_name, region_name, cluster_id, disk }).ok()
            });
            assert_eq!(first_disk, second_disk);
            first_disk.is_some()
        });
    }

    #[test]
    fn fuzz_cluster_views() {
        let seed = b"\x02\x01\x01n\x02\x01r\x01z\x01a\x01\x01\x01r\x01\x01n\x01\x01r\x01z\x01a\
                     \x07\x01\x04\x05\x01n\x01\x01r\x01z\x01a\0\x01\x01\x01\0\x06\x01\x04\0\0\0\0";
        hearthdb_fuzz::run_target([seed], |value| postcard::from_bytes(value).map(StoredView::into_view).is_ok());
    }
}
