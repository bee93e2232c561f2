//! The configuration of continuous backup, and the requests that fronts send to a data shard's archiver.

use crate::catalog::Rejection;
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId};
use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_URL_BYTES: usize = 1024;

/// Returns the reason if `url` is not supported. It does not quote `url`, which may hold a password.
pub fn validate_url(url: &str) -> Result<(), String> {
    let location = url.strip_prefix("s3://").or_else(|| url.strip_prefix("file:///"));
    match location {
        Some(location) if location.is_empty() || location.starts_with('/') => {}
        Some(_) if url.len() > MAX_URL_BYTES => return Err(format!("the URL has more than {MAX_URL_BYTES} bytes")),
        Some(location) if url.starts_with("s3") && location.contains(['@', '?', '#', ':']) => {
            return Err(
                "an s3:// URL has only a bucket and a prefix; the stores take the endpoint and the credentials \
                        from their AWS_* environment variables"
                    .to_owned(),
            );
        }
        Some(_) if !url.contains(char::is_control) => return Ok(()),
        _ => {}
    }
    Err("the URL must be s3://BUCKET, s3://BUCKET/PREFIX or file:///DIRECTORY".to_owned())
}

/// A region's objects are below `url`, in a directory with the region's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionArchive {
    pub region: String,
    pub url: String,
    pub retention_seconds: u64,
}

impl RegionArchive {
    /// Returns the earliest time that the retention covers at `now_ms`.
    pub fn compute_horizon_ms(&self, now_ms: i64) -> i64 {
        now_ms.saturating_sub_unsigned(self.retention_seconds.saturating_mul(1000))
    }
}

/// An AES-256 key.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretKey(pub [u8; 32]);

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

/// Identifies one shard's uninterrupted sequence of segments. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId(pub u64);

/// Identifies one copy of a database within its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub keyspace: u64,
    pub epoch: u64,
}

/// The archives in which to look for the database `name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveQuery {
    pub name: String,
    pub archives: Vec<RegionArchive>,
    /// Replaces the store's own master key, for the archive of another cluster.
    pub master_key: Option<SecretKey>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RestorePoint {
    /// After the last commit at or before this Unix time in milliseconds.
    Time(i64),
    /// At the latest drop.
    Drop,
    /// After the last archived commit.
    Latest,
}

/// The state of one stream after its commits before `cutoff`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorePlan {
    pub name: String,
    pub archive: RegionArchive,
    pub master_key: Option<SecretKey>,
    pub log: LogId,
    pub stream: StreamId,
    pub cutoff: CommitTime,
    pub schema: Option<String>,
    /// The region of the name's newest stream. Empty if an archive could not be read.
    pub latest_region: String,
}

/// The definitions of a restored database's schema in two clusters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreSchemas {
    /// The newest `StoredSchema` in the archive. The database first gets its longer and removed TTLs.
    pub archived_definition: Option<Bytes>,
    /// What the database will adopt. The restore fails if it then adds or shortens a TTL of a collection with documents.
    pub target_collections: Option<Bytes>,
    /// The newest version in this cluster, or 0 if it is unknown.
    pub target_version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveRequest {
    /// Returns `Status`. Also makes the shard read its configuration again.
    GetStatus,
    /// Returns `Status` once the archive has every commit and drop that precedes the request.
    Flush,
    /// Checks that the store can write to the archive and has its master key. Returns  `Done`.
    Prepare(RegionArchive),
    /// Returns `Window`.
    Describe(ArchiveQuery),
    /// Returns `Plan`.
    Locate(ArchiveQuery, RestorePoint),
    /// Destroys the keys of all streams, except those that are open in one of `current_logs`. Returns  `Erased`.
    Erase { query: ArchiveQuery, current_logs: Vec<LogId> },
    /// Fills a staged database of the shard, at most once. Returns  `Pending` or `Done`.
    Restore(DatabaseId, RestorePlan),
    /// Since cluster version 5. Like `Restore`, for the archive of another cluster.
    RestoreWithTtlCheck { database: DatabaseId, plan: RestorePlan, schemas: RestoreSchemas },
    /// Since cluster version 5. Returns the `Plan` for the state of this database at its drop.
    LocateDrop(ArchiveQuery, DatabaseId),
    /// Since cluster version 5. Like `Locate`, but returns `IdentifiedPlan`.
    LocateAndIdentify(ArchiveQuery, RestorePoint),
    /// Since cluster version 5. Like `Erase`, but only in the logs of `scope`. Fails with `IllegalOperation` after that if
    /// another log has a key of the name.
    EraseOwned { query: ArchiveQuery, current_logs: Vec<LogId>, scope: ErasureScope },
    /// Since cluster version 5. Like `Prepare`, and makes the cluster with `history_nonces` an owner of every log.
    TakeOver { archive: RegionArchive, history_nonces: Vec<u64> },
}

/// The logs in which an erasure may destroy keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErasureScope {
    /// Those that the cluster with these nonces has written or taken over.
    pub history_nonces: Vec<u64>,
    /// Also the current logs, and those that record no owner because they predate cluster version 5.
    pub includes_unowned_logs: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveResponse {
    Done,
    /// Send the request again.
    Pending,
    Status(Box<ArchiveStatus>),
    /// The earliest and the latest restorable Unix time in milliseconds.
    Window(Option<(i64, i64)>),
    Plan(Box<RestorePlan>),
    Erased {
        key_count: u64,
    },
    Rejected(Rejection),
    /// Also has the database whose stream the plan names.
    IdentifiedPlan(Box<RestorePlan>, DatabaseId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// `None` while the shard is not archived.
    pub log: Option<(LogId, RegionArchive)>,
    /// The archive has the shard's commits up to this Unix time.
    pub archived_time_ms: i64,
    pub lag_ms: u64,
    pub spool_bytes: u64,
    /// The spool has overflowed, or an arrived database has lost its first copy. That lasts until the archive is reachable.
    pub has_gap: bool,
    /// Some databases have no base image yet.
    pub is_initializing: bool,
    /// Why the latest upload failed, or else why the commit times are no valid dates. The latter is also set without a log.
    pub error: Option<String>,
}
