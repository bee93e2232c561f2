//! The stored format of the catalog and of the directories.
//!
//! A value is a version byte followed by its `Layout`; the storage engine adds checksums. Entries have the
//! same rows in the catalog and in a directory, so a snapshot copies them without decoding.

mod layout;
mod protocol_layouts;

pub use layout::Layout;
pub(crate) use layout::{define_enum_layout, define_struct_layout};

use bytes::Bytes;
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::{Entry, EntryKey, Feed};
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, SCAN_BATCH_BYTES, ScanRange, Snapshot};

const SCAN_STEP_ROWS: usize = 256;
pub const METADATA_KEY: &[u8] = b"metadata";
/// The history, and a directory's topology, have rows of their own in `Table::Metadata`: they are large and rarely change.
pub const HISTORY_KEY: &[u8] = b"history";
pub const TOPOLOGY_KEY: &[u8] = b"topology";
/// Holds `Replica::is_awaiting_first_push` while that is true.
pub const AWAITING_FIRST_PUSH_KEY: &[u8] = b"awaiting_first_push";

/// A type that is the value of a row.
pub trait Row: Layout {
    const VERSION: u8 = 1;

    /// Reads a value that has a lower `version`.
    fn read_old_version(_version: u8, _input: &mut &[u8]) -> Option<Self> {
        None
    }
}

impl Row for bool {}

/// Selects a keyspace.
#[derive(Clone, Copy, Debug)]
pub enum Table {
    Metadata,
    /// The entries that `feed` maintains. A directory loads each snapshot into a new `copy`.
    Entries {
        feed: Feed,
        copy: u64,
    },
    /// A keyspace is never used again after it is dropped, so a feed that starts again has a new `reset_count`.
    FeedSegment {
        feed: Feed,
        reset_count: u16,
        segment: u64,
    },
    /// The outcomes of commands and moves.
    Outcomes {
        generation: u64,
    },
    Tasks,
    /// The unfinished moves of each database, by name.
    Moves,
    MoveQueue,
    /// Both by the name of the database.
    SchemaFailures,
    ResolvedSchemaFailures,
    /// The sessions of the databases that were dropped in `period`, by name.
    DroppedSessions {
        period: u64,
    },
    /// The latest database that has lost each name in `period`.
    LastDrops {
        period: u64,
    },
}

impl Table {
    pub fn get_keyspace(self) -> KeyspaceId {
        let (kind, number) = match self {
            Self::Metadata => (0, 0),
            Self::Entries { feed, copy } => (1 + feed as u64, copy),
            Self::FeedSegment { feed, reset_count, segment } => {
                (3 + feed as u64, u64::from(reset_count) << 44 | segment)
            }
            Self::Outcomes { generation } => (5, generation),
            Self::Tasks => (6, 0),
            Self::Moves => (7, 0),
            Self::MoveQueue => (8, 0),
            Self::SchemaFailures => (9, 0),
            Self::ResolvedSchemaFailures => (10, 0),
            Self::DroppedSessions { period } => (11, period),
            Self::LastDrops { period } => (12, period),
        };
        KeyspaceId(number << 4 | kind)
    }
}

/// Returns the feed whose table stores the entry.
pub fn get_entry_feed(key: &EntryKey) -> Feed {
    match key {
        EntryKey::Route(_) | EntryKey::User(_) | EntryKey::DeferredDropCount(_) | EntryKey::DeferredDrop(..) => {
            Feed::Names
        }
        EntryKey::Schema(_)
        | EntryKey::Topology
        | EntryKey::FencedShards
        | EntryKey::Archives
        | EntryKey::FormerArchives
        | EntryKey::ArchiveOwner => Feed::Control,
    }
}

fn encode_shard_key(tag: u8, shard: ShardId) -> Vec<u8> {
    let mut key = vec![tag];
    shard.write(&mut key);
    key
}

/// The topology sorts last, so it is in the last page of a snapshot.
pub fn encode_entry_key(key: &EntryKey) -> Vec<u8> {
    let (tag, name) = match key {
        EntryKey::Route(name) => (b"d", name.as_str()),
        EntryKey::User(name) => (b"u", name.as_str()),
        EntryKey::Schema(name) => (b"s", name.as_str()),
        EntryKey::Topology => (b"t", ""),
        EntryKey::Archives => (b"a", ""),
        EntryKey::FormerArchives => (b"b", ""),
        EntryKey::ArchiveOwner => (b"o", ""),
        EntryKey::FencedShards => (b"f", ""),
        EntryKey::DeferredDropCount(shard) => return encode_shard_key(b'c', *shard),
        EntryKey::DeferredDrop(shard, index) => {
            return [&encode_shard_key(b'e', *shard)[..], &index.to_be_bytes()].concat();
        }
    };
    [tag, name.as_bytes()].concat()
}

pub fn encode_value<T: Row>(value: &T) -> Bytes {
    let mut encoded = Vec::with_capacity(64);
    encoded.push(T::VERSION);
    value.write(&mut encoded);
    encoded.into()
}

pub fn decode_value<T: Row>(encoded: &[u8]) -> Result<T, ReadError> {
    let value = encoded.split_first().and_then(|(&version, mut input)| {
        let value = if version == T::VERSION { T::read(&mut input) } else { T::read_old_version(version, &mut input) };
        value.filter(|_| input.is_empty())
    });
    value.ok_or_else(|| {
        ReadError::Corrupt(format!("invalid {} of format version {:?}", std::any::type_name::<T>(), encoded.first()))
    })
}

pub fn read_value<T: Row>(snapshot: &dyn Snapshot, key: &[u8], mode: ReadMode) -> Result<Option<T>, ReadError> {
    snapshot.get(key, mode)?.map(|value| decode_value(&value)).transpose()
}

pub fn read_entry(snapshot: &dyn Snapshot, key: &EntryKey, mode: ReadMode) -> Result<Option<Entry>, ReadError> {
    read_value(snapshot, &encode_entry_key(key), mode)
}

pub struct RowPage {
    pub rows: Vec<(Bytes, Bytes)>,
    /// The key of the first row that did not fit.
    pub next_key: Option<Bytes>,
}

/// Reads rows from `start_key` on whose keys have `prefix`, until the page has `max_rows` or `max_bytes`. Blocks.
pub fn scan_rows(
    snapshot: &dyn Snapshot,
    prefix: &[u8],
    start_key: &[u8],
    max_rows: usize,
    max_bytes: usize,
) -> Result<RowPage, ReadError> {
    // Keys continue with UTF-8 text or a big-endian counter, neither of which starts with 0xff.
    let end = [prefix, &[0xff]].concat();
    let mut start = start_key.max(prefix).to_vec();
    let mut rows: Vec<(Bytes, Bytes)> = Vec::new();
    let mut size_bytes = 0;
    while start < end {
        let first_index = rows.len();
        let range = ScanRange { start: &start, end: &end, is_reverse: false, limit: SCAN_STEP_ROWS };
        let is_complete = snapshot.scan_batch(range, SCAN_BATCH_BYTES, ReadMode::Blocking, &mut rows)?;
        for index in first_index..rows.len() {
            if index >= max_rows || size_bytes >= max_bytes {
                let next_key = Some(rows[index].0.clone());
                rows.truncate(index);
                return Ok(RowPage { rows, next_key });
            }
            size_bytes += rows[index].0.len() + rows[index].1.len();
        }
        let Some((last_key, _)) = rows.last().filter(|_| !is_complete) else { break };
        start = [last_key, &[0][..]].concat();
    }
    Ok(RowPage { rows, next_key: None })
}
