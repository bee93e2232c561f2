//! The archive's object stores: S3-compatible servers and directories, through the `object_store` crate.

mod circuit_breaker;
mod partial_uploads;
mod s3_bucket;

use bytes::Bytes;
use circuit_breaker::CircuitBreaker;
use futures_util::{StreamExt, TryStreamExt, stream};
use hearthdb_archive::{ArchiveError, ObjectStoreFactory, PartialUpload, PutMode, ReadRequest};
use hearthdb_protocol::archive::validate_url;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt};
use s3_bucket::S3Bucket;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use tokio::runtime::{Builder, Runtime};

/// The requests of one call that run at a time.
const S3_CONCURRENCY: usize = 64;
const DIRECTORY_CONCURRENCY: usize = 16;
const NETWORK_THREAD_COUNT: usize = 2;
/// For each directory.
const MAX_FILE_THREAD_COUNT: usize = 32;

type Result<T = ()> = std::result::Result<T, ArchiveError>;

fn convert_error(error: impl std::error::Error) -> ArchiveError {
    let (mut message, mut cause) = (error.to_string(), error.source());
    while let Some(error) = cause {
        if !message.contains(&error.to_string()) {
            message = format!("{message}: {error}");
        }
        cause = error.source();
    }
    ArchiveError::Unavailable(message)
}

/// The runtime is never dropped, because that would block.
fn start_runtime(builder: &mut Builder) -> Result<&'static Runtime> {
    Ok(Box::leak(Box::new(builder.thread_name("archive-io").build().map_err(convert_error)?)))
}

/// Its threads start with the first store that is opened.
#[derive(Default)]
pub struct ObjectStorage(Mutex<OpenStores>);

#[derive(Default)]
struct OpenStores {
    network_runtime: Option<&'static Runtime>,
    stores: BTreeMap<(String, String), Arc<BlockingStore>>,
}

impl ObjectStoreFactory for ObjectStorage {
    fn open_store(&self, url: &str, region: &str) -> Result<Arc<dyn hearthdb_archive::ObjectStore>> {
        let (mut open, key) = (self.0.lock().expect("a panic ends the process"), (url.to_owned(), region.to_owned()));
        if let Some(store) = open.stores.get(&key) {
            return Ok(store.clone());
        }
        validate_url(url).map_err(ArchiveError::Misconfigured)?;
        let (bucket, prefix) = match url.strip_prefix("s3://") {
            Some(location) => location.split_once('/').map_or((Some(location), ""), |(name, rest)| (Some(name), rest)),
            None => (None, &url["file://".len()..]),
        };
        let prefix = Path::parse(prefix)
            .map_err(|error| ArchiveError::Misconfigured(format!("invalid archive URL: {error}")))?;
        let prefix = Path::from_iter(prefix.parts().chain([region.into()]));
        let backend = match bucket {
            Some(name) => Backend::S3(Box::new(S3Bucket::from_environment(name)?)),
            None => Backend::Directory(PathBuf::from(format!("/{prefix}"))),
        };
        let client = Mutex::new(backend.build_client(&prefix, None)?);
        let runtime = match (&backend, open.network_runtime) {
            // A hanging file system blocks all file threads of its runtime, so no two directories share them.
            (Backend::Directory(_), _) => {
                start_runtime(Builder::new_current_thread().max_blocking_threads(MAX_FILE_THREAD_COUNT))?
            }
            (Backend::S3(_), Some(runtime)) => runtime,
            (Backend::S3(_), None) => {
                let runtime =
                    start_runtime(Builder::new_multi_thread().worker_threads(NETWORK_THREAD_COUNT).enable_all())?;
                *open.network_runtime.insert(runtime)
            }
        };
        let store =
            Arc::new(BlockingStore { client, backend, prefix, runtime, circuit_breaker: CircuitBreaker::default() });
        open.stores.insert(key, store.clone());
        Ok(store)
    }
}

enum Backend {
    S3(Box<S3Bucket>),
    /// With the directory that holds the region's objects.
    Directory(PathBuf),
}

impl Backend {
    fn build_client(&self, prefix: &Path, s3_region: Option<String>) -> Result<Arc<Client>> {
        let (store, concurrency): (Box<dyn ObjectStore>, _) = match self {
            Self::S3(bucket) => (Box::new(bucket.build_client(s3_region.as_deref())?), S3_CONCURRENCY),
            Self::Directory(_) => {
                (Box::new(LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true)), DIRECTORY_CONCURRENCY)
            }
        };
        Ok(Arc::new(Client { store: PrefixStore::new(store, prefix.clone()), concurrency, s3_region }))
    }
}

struct Client {
    store: PrefixStore<Box<dyn ObjectStore>>,
    concurrency: usize,
    /// The region for which it signs, if the server has named one.
    s3_region: Option<String>,
}

impl Client {
    /// Returns the results in the order of `operations`.
    async fn run_operations<T>(
        &self,
        operations: impl Iterator<Item = impl Future<Output = object_store::Result<T>>>,
    ) -> object_store::Result<Vec<T>> {
        stream::iter(operations).buffered(self.concurrency).try_collect().await
    }

    async fn put_object(&self, (path, data): &(String, Bytes), mode: PutMode) -> object_store::Result<()> {
        let options =
            if mode == PutMode::Create { object_store::PutMode::Create } else { object_store::PutMode::Overwrite };
        let path = Path::from(path.as_str());
        match self.store.put_opts(&path, data.clone().into(), options.into()).await {
            // S3 also reports a conflict with a concurrent write, which may yet fail.
            Err(Error::AlreadyExists { .. }) => self.store.head(&path).await.map(drop),
            result => result.map(drop),
        }
    }

    async fn read_object(&self, ReadRequest { path, range }: &ReadRequest) -> object_store::Result<Option<Bytes>> {
        let path = Path::from(path.as_str());
        match self.store.get_opts(&path, GetOptions::new().with_range(range.clone())).await {
            Ok(response) => response.bytes().await.map(Some),
            Err(Error::NotFound { .. }) => Ok(None),
            // A range that starts beyond a truncated object is no outage.
            Err(error) => match range {
                Some(range) if self.store.head(&path).await.is_ok_and(|object| object.size <= range.start) => {
                    Ok(Some(Bytes::new()))
                }
                _ => Err(error),
            },
        }
    }

    async fn delete_object(&self, path: &str) -> object_store::Result<()> {
        match self.store.delete(&path.into()).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result,
        }
    }
}

struct BlockingStore {
    backend: Backend,
    prefix: Path,
    client: Mutex<Arc<Client>>,
    runtime: &'static Runtime,
    circuit_breaker: CircuitBreaker,
}

impl BlockingStore {
    fn get_client(&self) -> Result<Arc<Client>> {
        let mut client = self.client.lock().expect("a panic ends the process");
        if let Backend::S3(bucket) = &self.backend
            && let Some(region) =
                bucket.get_reported_region().filter(|region| client.s3_region.as_ref() != Some(region))
        {
            *client = self.backend.build_client(&self.prefix, Some(region))?;
        }
        Ok(client.clone())
    }

    /// Repeats `call` once if its failure has revealed the bucket's region.
    fn run_call<T>(&self, call: impl AsyncFn(&Client) -> object_store::Result<T>) -> Result<T> {
        self.circuit_breaker.admit_call()?;
        let run_attempt = |client: &Arc<Client>| {
            let result = self.runtime.block_on(call(client));
            result.inspect_err(|error| self.circuit_breaker.record_error(error, client.clone(), self.runtime))
        };
        let client = self.get_client()?;
        run_attempt(&client).or_else(|error| match self.get_client()? {
            current if current.s3_region == client.s3_region => Err(convert_error(error)),
            current => run_attempt(&current).map_err(convert_error),
        })
    }
}

impl hearthdb_archive::ObjectStore for BlockingStore {
    fn put_objects(&self, objects: Vec<(String, Bytes)>, mode: PutMode) -> Result {
        self.run_call(async |client| {
            client.run_operations(objects.iter().map(|object| client.put_object(object, mode))).await.map(drop)
        })
    }

    fn read_objects(&self, requests: &[ReadRequest]) -> Result<Vec<Option<Bytes>>> {
        self.run_call(async |client| {
            client.run_operations(requests.iter().map(|request| client.read_object(request))).await
        })
    }

    fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        self.run_call(async |client| {
            client
                .store
                .list(Some(&directory.into()))
                .map_ok(|object| String::from(object.location))
                .try_collect()
                .await
        })
    }

    fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let listing = self.run_call(async |client| client.store.list_with_delimiter(Some(&directory.into())).await)?;
        Ok(listing.common_prefixes.iter().filter_map(|prefix| prefix.filename().map(str::to_owned)).collect())
    }

    fn delete_objects(&self, paths: Vec<String>) -> Result {
        self.run_call(async |client| {
            client.run_operations(paths.iter().map(|path| client.delete_object(path))).await.map(drop)
        })
    }

    fn delete_partial_uploads(&self, directory: &str, select: &dyn Fn(PartialUpload) -> bool) -> Result {
        let Backend::Directory(root) = &self.backend else { return Ok(()) };
        partial_uploads::delete_files(root, directory, select).map_err(|error| {
            let path = root.join(directory);
            ArchiveError::Unavailable(format!("cannot delete the partial uploads in {}: {error}", path.display()))
        })
    }
}
