//! The directory that holds one generation of one shard, and its manifest.
//!
//! Creating or importing a shard starts a generation, numbered above all that exist. A generation counts only once it
//! has a manifest, and the highest one that has is the shard. The manifest is a version byte, a `Manifest` record and a
//! checksum, and is replaced by a rename.

use crate::codec::{append_checksum, append_record, decode_record, verify_checksum};
use crate::error::{Result, StorageError};
use crate::image::readers::ReaderRegistry;
use crate::image::segment::Segment;
use crate::resources::Resources;
use crate::{Checkpoint, ReadError};
use bytes::Bytes;
use hearthdb_base::file_system::{File, FileSystem, OpenOptions};
use hearthdb_base::{RegionId, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};

/// Also the version of every format that the manifest leads to: segments, tables and keyspace descriptors.
/// Version 2 extends the root and the descriptors for erasure, so that each of version 1 is a valid one of version 2.
/// Version 3 extends the root by the obsolete received segments. It is written since cluster version 5.
const FORMAT_VERSION: u8 = 3;
const MANIFEST_NAME: &str = "manifest";
const NEW_MANIFEST_NAME: &str = "manifest.new";
/// A file system that discards freed blocks makes every sync wait for that, about 0.2 ms per MiB.
const TRUNCATION_STEP_BYTES: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub checkpoint: Checkpoint,
    /// The result of `ImageShard::encode_root`.
    pub root: Bytes,
}

pub(crate) enum ManifestState {
    Missing,
    UnknownVersion(u8),
    Valid(Manifest),
}

/// A file or directory to delete, and what may still read it.
pub(crate) enum ObsoletePath {
    Segment { path: String, readers: Weak<Segment>, size_bytes: u64 },
    Generation { path: String, readers: Weak<ShardDirectory> },
}

pub(crate) struct ShardDirectory {
    pub shard: ShardId,
    pub generation: u64,
    pub path: String,
    pub resources: Arc<Resources>,
    /// Above the number of every file in the directory, including those that failed checkpoints have left.
    pub next_file_number: AtomicU64,
    /// What the running write job has added to the disk, or 0 without one.
    pub checkpoint_progress_bytes: AtomicU64,
    pub readers: ReaderRegistry,
    /// The revoked segments that still have readers.
    pub revoked_numbers: Mutex<BTreeSet<u64>>,
    /// The files of the manifests whose rename a full disk has left unsynced. A restart may find such a manifest.
    unconfirmed_paths: Mutex<Vec<String>>,
    corruption: OnceLock<String>,
}

impl ShardDirectory {
    pub fn new(resources: &Arc<Resources>, shard: ShardId, generation: u64) -> Arc<Self> {
        Arc::new(Self {
            shard,
            generation,
            path: format!("{}/{shard}-{}-{generation}", resources.options.directory, shard.worker),
            resources: resources.clone(),
            next_file_number: AtomicU64::new(0),
            checkpoint_progress_bytes: AtomicU64::new(0),
            readers: ReaderRegistry::default(),
            revoked_numbers: Mutex::default(),
            unconfirmed_paths: Mutex::default(),
            corruption: OnceLock::new(),
        })
    }

    pub fn from_name(resources: &Arc<Resources>, name: &str) -> Option<Arc<Self>> {
        let [region, index, worker, generation] = name.split('-').collect::<Vec<_>>().try_into().ok()?;
        let region = RegionId(region.parse().ok()?);
        let shard = ShardId { region, index: index.parse().ok()?, worker: worker.parse().ok()? };
        Some(Self::new(resources, shard, generation.parse().ok()?))
    }

    pub fn get_file_system(&self) -> &dyn FileSystem {
        &*self.resources.options.file_system
    }

    pub fn get_file_path(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    pub fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.get_file_system().open_file(path, OpenOptions { should_create: true, ..OpenOptions::default() })
    }

    pub fn create_durably(&self) -> io::Result<()> {
        let mut path = self.path.as_str();
        self.get_file_system().create_directory(path)?;
        while !path.is_empty() {
            path = path.rsplit_once('/').map_or("", |(parent, _)| parent);
            self.get_file_system().sync_directory(path)?;
        }
        Ok(())
    }

    /// Removes the files of a failed checkpoint. The next start removes any that remain.
    pub fn remove_unused_files(&self, paths: &[String]) {
        for path in paths {
            if let Err(error) = ignore_not_found(self.get_file_system().remove_file(path)) {
                tracing::warn!(path, %error, "cannot remove an unused file");
            }
        }
    }

    pub fn get_corruption(&self) -> Option<&String> {
        self.corruption.get()
    }

    pub fn check_intact(&self) -> Result<()> {
        self.get_corruption().map_or(Ok(()), |reason| Err(StorageError::Corrupt(reason.clone())))
    }

    /// Records corruption, from any thread, for the engine to report.
    pub fn report_error(&self, error: StorageError) -> ReadError {
        match error {
            StorageError::WouldBlock => ReadError::WouldBlock,
            StorageError::Pending => ReadError::Pending,
            StorageError::Exhausted(error) => ReadError::Unavailable(error.to_string()),
            StorageError::Corrupt(reason) => {
                self.corruption.get_or_init(|| reason.clone());
                self.resources.has_new_corruption.store(true, Ordering::Release);
                ReadError::Corrupt(reason)
            }
        }
    }

    pub fn read_manifest(&self) -> Result<ManifestState> {
        let path = self.get_file_path(MANIFEST_NAME);
        let read_file = || -> Result<ManifestState> {
            let file = match self.get_file_system().open_file(&path, OpenOptions::default()) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(ManifestState::Missing),
                result => result?,
            };
            let mut contents = vec![0; file.get_length()? as usize];
            file.read_exact_at(&mut contents, 0)?;
            match verify_checksum(&contents)? {
                [1..=FORMAT_VERSION, record @ ..] => Ok(ManifestState::Valid(decode_record(record)?)),
                [version, ..] => Ok(ManifestState::UnknownVersion(*version)),
                [] => Err(StorageError::Corrupt("the file is empty".into())),
            }
        };
        read_file().map_err(|error| error.add_location(&path))
    }

    /// After an `Exhausted` error the previous manifest is still valid, and the files that remain in `created_paths` are
    /// unused.
    pub fn write_manifest(
        &self,
        manifest: &Manifest,
        needs_version_3: bool,
        created_paths: &mut Vec<String>,
    ) -> Result<()> {
        let version = if needs_version_3 { FORMAT_VERSION } else { 2 };
        let mut contents = append_record(vec![version], manifest);
        append_checksum(&mut contents, 0);
        let (file_system, new_path) = (self.get_file_system(), self.get_file_path(NEW_MANIFEST_NAME));
        let file = self.create_file(&new_path)?;
        file.write_all_at(&contents, 0)?;
        file.set_length(contents.len() as u64)?;
        file.sync_data()?;
        // The names of the files that the manifest lists must be durable before it is.
        file_system.sync_directory(&self.path)?;
        let sync_directory = file_system.prepare_directory_sync(&self.path)?;
        file_system.rename_file(&new_path, &self.get_file_path(MANIFEST_NAME))?;
        let result = sync_directory();
        let mut unconfirmed_paths = self.unconfirmed_paths.lock().expect("a panic ends the process");
        match result {
            Ok(()) => self.remove_unused_files(&std::mem::take(&mut *unconfirmed_paths)),
            Err(_) => unconfirmed_paths.append(created_paths),
        }
        result.map_err(StorageError::from_sync_error)
    }

    pub fn remove_manifest(&self) -> io::Result<()> {
        ignore_not_found(self.get_file_system().remove_file(&self.get_file_path(MANIFEST_NAME)))?;
        ignore_not_found(self.get_file_system().sync_directory(&self.path))
    }
}

/// Unlike `FileSystem::remove_file`, it also takes the contents from open handles, unless the file has another name.
pub(crate) fn remove_file_in_steps(file_system: &dyn FileSystem, path: &str) -> io::Result<()> {
    let file = file_system.open_file(path, OpenOptions::default());
    // A file without a name cannot gain a hard link between the check and the truncation.
    file_system.remove_file(path)?;
    let truncate_file = |file: Arc<dyn File>| -> io::Result<()> {
        let length = if file.is_linked()? { 0 } else { file.get_length()? };
        for remaining_step_count in (1..length.div_ceil(TRUNCATION_STEP_BYTES)).rev() {
            file.set_length(remaining_step_count * TRUNCATION_STEP_BYTES)?;
            file.sync_data()?;
        }
        Ok(())
    };
    // Closing the file frees whatever a failure leaves.
    let _ = file.and_then(truncate_file);
    Ok(())
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
