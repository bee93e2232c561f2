//! The objects of one region's archive. Numbers in paths are hexadecimal.
//!
//! ```text
//! manifest                                 empty; proves the master key
//! expired/TIME                             no bytes; a stream that had served until then has expired
//! logs/LOG/head                            `LogHead`; overwritten by every upload
//! logs/LOG/closed                          empty; exists once another log has replaced this one
//! logs/LOG/gap                             the range of commit times since the shard's previous log (`gaps`)
//! logs/LOG/owner                           identifies the cluster (`ownership`); since cluster version 5
//! logs/LOG/started                         the `CommitTime` of its start; since cluster version 5
//! logs/LOG/orphaned                        a time at which no shard wrote the log any more (`retention`)
//! logs/LOG/undated                         ranges of commit times (`undated`); exists only after a wrong clock
//! logs/LOG/catalog                         a Unix time and a `CatalogBackup`; in the log of the region's first data shard
//! logs/LOG/schemas                         a Unix time and a `SchemaBackup`; beside it, since cluster version 5
//! logs/LOG/users/TERM/NAME                 the users, if they exceed one page (`user_pages`); since cluster version 5
//! logs/LOG/LEVEL/SEQUENCE                  level 0 is a segment, and higher levels are merged indexes (`segment`)
//! databases/HA/HASH/STREAM.key             `Option<Descriptor>`; `None` after an erasure
//! databases/HA/HASH/STREAM.published       no bytes; the key had been uploaded; since cluster version 5
//! databases/HA/HASH/STREAM.restored        no bytes; the database was restored before the stream; since cluster version 5
//! databases/HA/HASH/STREAM.end-TIME        `EndReason`
//! databases/HA/HASH/STREAM.last-TIME       a second copy of the end, since cluster version 5
//! databases/HA/HASH/STREAM.base-TIME-PART  a part of a base image (`base_image`)
//! databases/HA/HASH/STREAM.receipt-TIME    no bytes; that base image was complete; since cluster version 5
//! ```
//!
//! `HASH` is a MAC of the database's name, and `STREAM` is `LOG-KEYSPACE-EPOCH`. Base images and groups are sealed with
//! their stream's key, and everything else with the master key. Values are encoded by `postcard`.

use crate::crypto::compute_mac;
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::{LogId, SecretKey, StreamId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) const MANIFEST_PATH: &str = "manifest";
pub(crate) const LOGS_DIRECTORY: &str = "logs";
pub(crate) const EXPIRED_DIRECTORY: &str = "expired";
pub(crate) const CATALOG_OBJECT: &str = "catalog";
pub(crate) const GAP_OBJECT: &str = "gap";
pub(crate) const OWNER_OBJECT: &str = "owner";
pub(crate) const SCHEMAS_OBJECT: &str = "schemas";
pub(crate) const STARTED_OBJECT: &str = "started";
pub(crate) const USERS_DIRECTORY: &str = "users";
/// The values of `HA`.
pub(crate) const PARTITION_COUNT: u64 = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogHead {
    /// The segments before `next_sequence` have every commit before this time.
    pub watermark: CommitTime,
    /// No restore to `horizon` or later needs a segment before `first_sequence`.
    pub horizon: CommitTime,
    pub first_sequence: u64,
    pub next_sequence: u64,
    /// False while databases of the shard still wait for their descriptors.
    pub has_all_databases: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The database was empty at the stream's start.
    Created,
    /// A staged database has taken the name.
    Switched,
    Moved,
    /// The database is older than the log.
    Existing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub name: String,
    pub database: DatabaseId,
    pub key: SecretKey,
    pub origin: Origin,
    /// The copy has served `name` since this time.
    pub start: CommitTime,
    pub schema: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndReason {
    Dropped,
    /// To another region.
    Moved,
    /// To another shard of the region, so this archive must have a successor of the stream.
    MovedWithinRegion,
    /// Dropped by the switch to this staged database, in any region. Since cluster version 5.
    Replaced(DatabaseId),
}

pub(crate) fn build_log_path(log: LogId, name: &str) -> String {
    format!("{LOGS_DIRECTORY}/{:016x}/{name}", log.0)
}

pub(crate) fn build_expired_path(time: CommitTime) -> String {
    format!("{EXPIRED_DIRECTORY}/{:x}", time.0)
}

pub(crate) fn parse_expired_path(path: &str) -> Option<CommitTime> {
    parse_number(path.strip_prefix(EXPIRED_DIRECTORY)?.strip_prefix('/')?).map(CommitTime)
}

pub(crate) fn parse_log_id(name: &str) -> Option<LogId> {
    parse_number(name).map(LogId)
}

pub(crate) fn build_segment_path(log: LogId, level: usize, sequence: u64) -> String {
    build_log_path(log, &format!("{level}/{sequence:012x}"))
}

pub(crate) fn build_partition_path(partition: u64) -> String {
    format!("databases/{:02x}", partition % PARTITION_COUNT)
}

pub(crate) fn build_database_path(master_key: &SecretKey, name: &str) -> String {
    let mac = compute_mac(&master_key.0, &[b"database name ", name.as_bytes()].concat());
    let hash = u128::from_be_bytes(*mac.first_chunk().expect("a MAC has 32 bytes"));
    format!("{}/{hash:032x}", build_partition_path(mac[0].into()))
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StreamPath {
    /// A result of `build_database_path`.
    pub directory: String,
    pub log: LogId,
    pub stream: StreamId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamObject {
    Key,
    KeyReceipt,
    RestoreMarker,
    End(CommitTime),
    EndCopy(CommitTime),
    Base(CommitTime, u64),
    BaseReceipt(CommitTime),
}

impl StreamPath {
    pub fn new(master_key: &SecretKey, name: &str, log: LogId, stream: StreamId) -> Self {
        Self { directory: build_database_path(master_key, name), log, stream }
    }

    pub fn build_path(&self, object: StreamObject) -> String {
        let suffix = match object {
            StreamObject::Key => "key".to_owned(),
            StreamObject::KeyReceipt => "published".to_owned(),
            StreamObject::RestoreMarker => "restored".to_owned(),
            StreamObject::End(time) => format!("end-{:x}", time.0),
            StreamObject::EndCopy(time) => format!("last-{:x}", time.0),
            StreamObject::BaseReceipt(time) => format!("receipt-{:x}", time.0),
            StreamObject::Base(time, part_index) => format!("base-{:x}-{part_index:x}", time.0),
        };
        format!("{}/{:016x}-{:x}-{:x}.{suffix}", self.directory, self.log.0, self.stream.keyspace, self.stream.epoch)
    }

    /// Returns `None` for a path that `build_path` does not produce.
    pub fn parse_path(path: &str) -> Option<(Self, StreamObject)> {
        let (directory, file_name) = path.rsplit_once('/')?;
        let (stem, suffix) = file_name.split_once('.')?;
        let [log, keyspace, epoch] = Vec::from_iter(stem.split('-').map(parse_number)).try_into().ok()?;
        let object = match Vec::from_iter(suffix.split('-'))[..] {
            ["key"] => StreamObject::Key,
            ["published"] => StreamObject::KeyReceipt,
            ["restored"] => StreamObject::RestoreMarker,
            ["end", time] => StreamObject::End(CommitTime(parse_number(time)?)),
            ["last", time] => StreamObject::EndCopy(CommitTime(parse_number(time)?)),
            ["receipt", time] => StreamObject::BaseReceipt(CommitTime(parse_number(time)?)),
            ["base", time, part_index] => {
                StreamObject::Base(CommitTime(parse_number(time)?), parse_number(part_index)?)
            }
            _ => return None,
        };
        let stream = StreamId { keyspace: keyspace?, epoch: epoch? };
        let parsed = Self { directory: directory.to_owned(), log: LogId(log?), stream };
        (parsed.build_path(object) == path).then_some((parsed, object))
    }
}

fn parse_number(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok()
}

/// The listed objects of one stream.
#[derive(Clone, Debug, Default)]
pub(crate) struct StreamObjects(pub Vec<StreamObject>);

impl StreamObjects {
    pub fn group_paths(paths: &[String]) -> BTreeMap<StreamPath, Self> {
        let mut streams = BTreeMap::<_, Self>::new();
        for (stream, object) in paths.iter().filter_map(|path| StreamPath::parse_path(path)) {
            streams.entry(stream).or_default().0.push(object);
        }
        streams
    }

    pub fn has_key(&self) -> bool {
        self.0.contains(&StreamObject::Key)
    }

    pub fn has_key_receipt(&self) -> bool {
        self.0.contains(&StreamObject::KeyReceipt)
    }

    /// Returns whether the stream has a key, or has lost it. A receipt without a base image may be the late upload of a
    /// former leader, after the stream's expiry.
    pub fn is_published(&self) -> bool {
        self.has_key() || (self.has_key_receipt() && self.iterate_bases().next().is_some())
    }

    pub fn find_end(&self) -> Option<CommitTime> {
        self.find_end_object().map(|(time, _)| time)
    }

    pub fn find_end_object(&self) -> Option<(CommitTime, StreamObject)> {
        self.0.iter().find_map(|object| match *object {
            StreamObject::End(time) | StreamObject::EndCopy(time) => Some((time, *object)),
            _ => None,
        })
    }

    /// Returns the time of the newest base image up to `cutoff` that has a receipt.
    pub fn find_base_receipt(&self, cutoff: CommitTime) -> Option<CommitTime> {
        let get_time =
            |object: &StreamObject| if let StreamObject::BaseReceipt(time) = object { Some(*time) } else { None };
        self.0.iter().filter_map(get_time).filter(|time| *time <= cutoff).max()
    }

    /// Iterates over the times of the complete base images.
    pub fn iterate_bases(&self) -> impl Iterator<Item = CommitTime> {
        self.0.iter().filter_map(|object| if let StreamObject::Base(time, 0) = object { Some(*time) } else { None })
    }

    /// Returns the newest base image that has no commit from `cutoff` on.
    pub fn find_base(&self, cutoff: CommitTime) -> Option<CommitTime> {
        self.iterate_bases().filter(|time| *time <= cutoff).max()
    }
}
