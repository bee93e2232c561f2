//! The interface to object storage, and one region's archive behind it.

use crate::crypto::{Cipher, Nonces};
use crate::error::{ArchiveError, Result};
use crate::layout::MANIFEST_PATH;
use bytes::Bytes;
use hearthdb_protocol::archive::{RegionArchive, SecretKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutMode {
    Overwrite,
    /// An existing object stays as it is, which is no error.
    Create,
}

#[derive(Clone, Debug)]
pub struct ReadRequest {
    pub path: String,
    /// `None` reads the whole object.
    pub range: Option<Range<u64>>,
}

/// The bytes of an upload that is running or was interrupted. No listing has them.
pub struct PartialUpload {
    /// That of the object.
    pub path: String,
    pub size_bytes: u64,
    /// The time since its last write.
    pub age: Duration,
}

/// Every method blocks, and runs its operations concurrently, in any order. After an error, any of them may take effect.
pub trait ObjectStore: Send + Sync {
    /// Each object appears atomically, and is durable on return.
    fn put_objects(&self, objects: Vec<(String, Bytes)>, mode: PutMode) -> Result;

    /// Returns `None` for a missing object, and fewer bytes for a range that exceeds its object.
    fn read_objects(&self, requests: &[ReadRequest]) -> Result<Vec<Option<Bytes>>>;

    /// Returns the paths of all objects below `directory`, at any depth.
    fn list_objects(&self, directory: &str) -> Result<Vec<String>>;

    /// Returns the names of the directories in `directory`.
    fn list_directories(&self, directory: &str) -> Result<Vec<String>>;

    /// A missing object is no error.
    fn delete_objects(&self, paths: Vec<String>) -> Result;

    /// Deletes the selected ones below `directory`, which makes those fail that are running. Only a directory has any.
    fn delete_partial_uploads(&self, _directory: &str, _select: &dyn Fn(PartialUpload) -> bool) -> Result {
        Ok(())
    }
}

pub trait ObjectStoreFactory: Send + Sync {
    /// Returns the objects below the directory `region` of `url`. May block.
    fn open_store(&self, url: &str, region: &str) -> Result<Arc<dyn ObjectStore>>;
}

/// A store's part of the configuration. The catalog has the rest.
#[derive(Clone)]
pub struct ArchiveSettings {
    pub factory: Arc<dyn ObjectStoreFactory>,
    /// Without it, the store reads only archives whose key a request supplies.
    pub master_key: Option<SecretKey>,
    pub upload_interval: Duration,
    /// Per shard.
    pub max_spool_bytes: u64,
}

/// One region's archive, with the master key.
#[derive(Clone)]
pub(crate) struct Bucket {
    pub store: Arc<dyn ObjectStore>,
    pub cipher: Cipher,
    pub master_key: SecretKey,
    pub location: String,
}

impl Bucket {
    /// Does not check the key. `master_key` replaces that of `settings`.
    pub fn open(
        settings: Option<&ArchiveSettings>,
        archive: &RegionArchive,
        master_key: Option<SecretKey>,
    ) -> Result<Self> {
        let Some((settings, master_key)) = settings.and_then(|own| Some((own, master_key.or(own.master_key)?))) else {
            let message = "the store has no master key: set archive.key_file on every store";
            return Err(ArchiveError::Misconfigured(message.to_owned()));
        };
        Self::with_factory(&*settings.factory, archive, master_key)
    }

    pub fn with_factory(
        factory: &dyn ObjectStoreFactory,
        archive: &RegionArchive,
        master_key: SecretKey,
    ) -> Result<Self> {
        let location = format!("{}/{}", archive.url.trim_end_matches('/'), archive.region);
        let store = factory.open_store(&archive.url, &archive.region)?;
        Ok(Self { store, cipher: Cipher::new(&master_key), master_key, location })
    }

    /// Fails unless the archive exists and has this master key.
    pub fn verify_manifest(&self) -> Result {
        match self.read_value::<()>(MANIFEST_PATH) {
            Ok(Some(())) => Ok(()),
            Ok(None) => Err(ArchiveError::Misconfigured(format!("there is no archive at {}", self.location))),
            Err(ArchiveError::Corrupt { reason, .. }) => Err(ArchiveError::Misconfigured(format!(
                "the master key is not that of the archive at {}, or its object {MANIFEST_PATH} is damaged: {reason}",
                self.location
            ))),
            Err(error) => Err(error),
        }
    }

    /// Creates the archive unless it exists, and checks the master key.
    pub fn prepare_manifest(&self, nonces: &mut Nonces) -> Result {
        // The read protects the manifest on a server that ignores the condition of a write.
        if self.read_object(MANIFEST_PATH, None)?.is_none() {
            self.store.put_objects(vec![self.seal_value(nonces, MANIFEST_PATH.to_owned(), &())], PutMode::Create)?;
        }
        self.verify_manifest()
    }

    pub fn seal_value(&self, nonces: &mut Nonces, path: String, value: &impl Serialize) -> (String, Bytes) {
        let contents = self.cipher.seal_value(nonces, &path, value);
        (path, contents.into())
    }

    pub fn read_object(&self, path: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        Ok(self.store.read_objects(&[ReadRequest { path: path.to_owned(), range }])?.pop().flatten())
    }

    pub fn read_value<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        Ok(self.read_values(vec![path.to_owned()])?.pop().flatten())
    }

    pub fn read_values<T: DeserializeOwned>(&self, paths: Vec<String>) -> Result<Vec<Option<T>>> {
        self.try_read_values(paths)?.into_iter().map(Option::transpose).collect()
    }

    /// Like `read_values`, with an error for each damaged object.
    pub fn try_read_values<T: DeserializeOwned>(&self, paths: Vec<String>) -> Result<Vec<Option<Result<T>>>> {
        let requests = Vec::from_iter(paths.into_iter().map(|path| ReadRequest { path, range: None }));
        let objects = self.store.read_objects(&requests)?.into_iter().zip(&requests);
        Ok(objects.map(|(object, request)| object.map(|data| self.cipher.open_value(&request.path, &data))).collect())
    }

    /// Like `ObjectStore::read_objects`, for objects that must exist.
    pub fn read_required(&self, requests: &[ReadRequest]) -> Result<Vec<Bytes>> {
        let objects = self.store.read_objects(requests)?.into_iter().zip(requests);
        objects.map(|(object, request)| object.ok_or_else(|| build_missing_error(&request.path))).collect()
    }
}

pub(crate) fn build_missing_error(path: &str) -> ArchiveError {
    ArchiveError::from_corruption(path, "it is missing")
}
