//! The archive's object stores: S3-compatible servers and directories, through the `object_store` crate.
//!
//! S3 credentials come only from the environment. The client never queries an instance metadata service for them.

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hearthdb_archive::{ArchiveError, ObjectStoreFactory, PutMode, ReadRequest};
use hearthdb_protocol::archive::validate_url;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, Error, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::runtime::Runtime;

/// The requests of one call that run at a time.
const S3_CONCURRENCY: usize = 64;
const DIRECTORY_CONCURRENCY: usize = 16;
const NETWORK_THREAD_COUNT: usize = 2;
const MAX_FILE_THREAD_COUNT: usize = 32;
/// The archiver repeats a failed round, so the client only bridges brief failures.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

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

fn build_s3_client(bucket: &str) -> Result<impl ObjectStore> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    if [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey]
        .iter()
        .any(|key| builder.get_config_value(key).is_none())
    {
        let message = "an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of every \
                       store, and of `hearthdb restore`";
        return Err(ArchiveError::Misconfigured(message.to_owned()));
    }
    // Another thread may have installed it.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry =
        RetryConfig { backoff: BackoffConfig::default(), max_retries: MAX_RETRY_COUNT, retry_timeout: RETRY_TIMEOUT };
    // An http:// endpoint is an explicit choice, and all objects are encrypted.
    let builder = builder.with_retry(retry).with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true");
    builder.build().map_err(|error| ArchiveError::Misconfigured(format!("invalid S3 settings: {error}")))
}

/// Its threads start with the first store that is opened.
#[derive(Default)]
pub struct ObjectStorage(Mutex<OpenStores>);

#[derive(Default)]
struct OpenStores {
    /// Never dropped, because that would block.
    runtime: Option<&'static Runtime>,
    stores: BTreeMap<(String, String), Arc<BlockingStore>>,
}

impl ObjectStoreFactory for ObjectStorage {
    fn open_store(&self, url: &str, region: &str) -> Result<Arc<dyn hearthdb_archive::ObjectStore>> {
        let (mut open, key) = (self.0.lock().expect("a panic ends the process"), (url.to_owned(), region.to_owned()));
        if let Some(store) = open.stores.get(&key) {
            return Ok(store.clone());
        }
        validate_url(url).map_err(ArchiveError::Misconfigured)?;
        let build_prefix = |prefix: &str| -> Result<Path> {
            let prefix = Path::parse(prefix)
                .map_err(|error| ArchiveError::Misconfigured(format!("invalid archive URL: {error}")))?;
            Ok(Path::from_iter(prefix.parts().chain([region.into()])))
        };
        let (store, concurrency): (Arc<dyn ObjectStore>, _) = match url.strip_prefix("s3://") {
            Some(location) => {
                let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
                (Arc::new(PrefixStore::new(build_s3_client(bucket)?, build_prefix(prefix)?)), S3_CONCURRENCY)
            }
            None => {
                let directory = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true);
                (Arc::new(PrefixStore::new(directory, build_prefix(&url["file://".len()..])?)), DIRECTORY_CONCURRENCY)
            }
        };
        let runtime = match open.runtime {
            Some(runtime) => runtime,
            None => {
                let mut builder = tokio::runtime::Builder::new_multi_thread();
                builder.worker_threads(NETWORK_THREAD_COUNT).max_blocking_threads(MAX_FILE_THREAD_COUNT);
                open.runtime.insert(Box::leak(Box::new(
                    builder.thread_name("archive-io").enable_all().build().map_err(convert_error)?,
                )))
            }
        };
        let store = Arc::new(BlockingStore { store, runtime, concurrency });
        open.stores.insert(key, store.clone());
        Ok(store)
    }
}

struct BlockingStore {
    store: Arc<dyn ObjectStore>,
    runtime: &'static Runtime,
    concurrency: usize,
}

impl BlockingStore {
    /// Returns the results in the order of `operations`.
    fn run_operations<T>(
        &self,
        operations: impl Iterator<Item = impl Future<Output = object_store::Result<T>>>,
    ) -> Result<Vec<T>> {
        self.runtime.block_on(stream::iter(operations).buffered(self.concurrency).try_collect()).map_err(convert_error)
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
}

impl hearthdb_archive::ObjectStore for BlockingStore {
    fn put_objects(&self, objects: Vec<(String, Bytes)>, mode: PutMode) -> Result {
        let operations = objects.into_iter().map(async |(path, data)| {
            let options =
                if mode == PutMode::Create { object_store::PutMode::Create } else { object_store::PutMode::Overwrite };
            let path = Path::from(path);
            match self.store.put_opts(&path, data.into(), options.into()).await {
                // S3 also reports a conflict with a concurrent write, which may yet fail.
                Err(Error::AlreadyExists { .. }) => self.store.head(&path).await.map(drop),
                result => result.map(drop),
            }
        });
        self.run_operations(operations).map(drop)
    }

    fn read_objects(&self, requests: &[ReadRequest]) -> Result<Vec<Option<Bytes>>> {
        self.run_operations(requests.iter().map(|request| self.read_object(request)))
    }

    fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        let list = async {
            self.store.list(Some(&directory.into())).map_ok(|object| String::from(object.location)).try_collect().await
        };
        self.runtime.block_on(list).map_err(convert_error)
    }

    fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let listing =
            self.runtime.block_on(self.store.list_with_delimiter(Some(&directory.into()))).map_err(convert_error)?;
        Ok(listing.common_prefixes.iter().filter_map(|prefix| prefix.filename().map(str::to_owned)).collect())
    }

    fn delete_objects(&self, paths: Vec<String>) -> Result {
        let operations = paths.into_iter().map(async |path| match self.store.delete(&path.into()).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result,
        });
        self.run_operations(operations).map(drop)
    }
}
