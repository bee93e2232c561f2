//! The on-disk half of an engine: immutable views of a shard as of one checkpoint.

use crate::changes::ChangeSet;
use crate::error::{Result, StorageError};
use crate::row_map::{Row, RowMap};
use crate::table::merge::MergeInput;
use crate::{Checkpoint, KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};

/// Receives a key and its value, and decides whether the scan continues.
pub(crate) type RowVisitor<'a> = &'a mut dyn FnMut(Bytes, Bytes) -> ControlFlow<()>;

pub(crate) trait StoredKeyspace: Send + Sync {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>>;

    /// Ignores `range.limit`. Returns `Break` if `visit` did.
    fn scan(&self, range: ScanRange<'_>, mode: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>>;

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64>;

    /// Returns the rows from `start` on, newest input first. Blocks.
    fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>>;
}

/// A file or directory to delete once nothing reads it.
pub(crate) struct ObsoletePath {
    pub path: String,
    pub is_directory: bool,
    pub readers: Weak<dyn Send + Sync>,
}

pub(crate) struct WriteOutput {
    pub stored: Arc<dyn StoredShard>,
    /// What becomes obsolete if the manifest of `stored` is written.
    pub replaced_paths: Vec<ObsoletePath>,
    /// What becomes obsolete if it is not.
    pub created_paths: Vec<String>,
}

pub(crate) trait StoredShard: Send + Sync {
    /// Reads nothing.
    fn get_keyspace(self: Arc<Self>, keyspace: KeyspaceId) -> Arc<dyn StoredKeyspace>;

    /// Returns the first keyspace from `start` on that may have rows. Blocks.
    fn find_keyspace(&self, start: KeyspaceId) -> Result<Option<KeyspaceId>>;

    fn get_disk_bytes(&self) -> u64;

    /// Returns whether `write_changes` has work to do even without changes.
    fn needs_maintenance(&self) -> bool;

    /// Writes and syncs the successor of this view, with a bounded amount of maintenance. Blocks.
    fn write_changes(self: Arc<Self>, changes: &ChangeSet, checkpoint: &Checkpoint) -> Result<WriteOutput>;

    /// Returns what the manifest must hold to open this view again.
    fn encode_root(&self) -> Bytes;

    /// Verifies about `target_bytes` from `position` on. Returns the next position, or `None` at the end. Blocks.
    fn scrub(&self, position: Option<Bytes>, target_bytes: u64) -> Result<Option<Bytes>>;
}

/// Estimates the size of a keyspace of `size_bytes` after `rows` are written to it.
///
/// Writes do not read, so the sizes of the replaced rows are unknown, and `get_value` looks up a sample of them. Below
/// `min_sampled_bytes` overwrites count as inserts, which spares the many small databases that read.
pub(crate) fn estimate_new_size_bytes(
    size_bytes: u64,
    rows: &RowMap,
    min_sampled_bytes: u64,
    get_value: impl Fn(&[u8]) -> Result<Option<Bytes>>,
) -> Result<u64> {
    const ROWS_PER_SAMPLE: usize = 64;
    let is_large = size_bytes >= min_sampled_bytes;
    let min_sample_count = if is_large { 64 } else { 2 };
    let (mut added_bytes, mut puts, mut deletes) = (0, Vec::new(), Vec::new());
    for row in rows.iterate_from(&[]) {
        match row.get_value() {
            Some(value) => {
                added_bytes += (row.get_key().len() + value.len()) as u64;
                puts.extend(is_large.then_some(row));
            }
            None => deletes.push(row),
        }
    }
    let estimate_replaced_bytes = |rows: &[&Row]| -> Result<u64> {
        let sample_count = (rows.len() / ROWS_PER_SAMPLE).max(min_sample_count).min(rows.len());
        let mut sampled_bytes = 0;
        for sample_index in 0..sample_count {
            let key = rows[(2 * sample_index + 1) * rows.len() / (2 * sample_count)].get_key();
            sampled_bytes += get_value(key)?.map_or(0, |value| key.len() + value.len());
        }
        Ok((sampled_bytes * rows.len() / sample_count.max(1)) as u64)
    };
    Ok(size_bytes.saturating_sub(estimate_replaced_bytes(&puts)? + estimate_replaced_bytes(&deletes)?) + added_bytes)
}

/// Stands in for a shard whose files cannot be trusted. Every read fails with the reason.
pub(crate) struct DamagedShard(pub String);

impl DamagedShard {
    fn fail<T>(&self) -> Result<T> {
        Err(StorageError::Damaged(self.0.clone()))
    }
}

impl StoredKeyspace for DamagedShard {
    fn get(&self, _: &[u8], _: ReadMode) -> Result<Option<Bytes>> {
        self.fail()
    }

    fn scan(&self, _: ScanRange<'_>, _: ReadMode, _: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        self.fail()
    }

    fn estimate_size_bytes(&self, _: ReadMode) -> Result<u64> {
        self.fail()
    }

    fn open_merge_inputs(&self, _: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        self.fail()
    }
}

impl StoredShard for DamagedShard {
    fn get_keyspace(self: Arc<Self>, _: KeyspaceId) -> Arc<dyn StoredKeyspace> {
        self
    }

    fn find_keyspace(&self, _: KeyspaceId) -> Result<Option<KeyspaceId>> {
        self.fail()
    }

    fn get_disk_bytes(&self) -> u64 {
        0
    }

    fn needs_maintenance(&self) -> bool {
        false
    }

    fn write_changes(self: Arc<Self>, _: &ChangeSet, _: &Checkpoint) -> Result<WriteOutput> {
        self.fail()
    }

    fn encode_root(&self) -> Bytes {
        Bytes::new()
    }

    fn scrub(&self, _: Option<Bytes>, _: u64) -> Result<Option<Bytes>> {
        self.fail()
    }
}
