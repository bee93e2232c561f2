//! The changes to a shard that no checkpoint holds yet.
//!
//! A write is appended to a buffer that belongs to its keyspace. Rows are slices of those buffers, so a snapshot retains
//! nothing of other keyspaces. If the keyspace is being read, the row is indexed at once, while the nodes that its
//! transaction searched are in the CPU cache. Otherwise, as on a follower, that is left to the checkpoint job.

use crate::batch::{Mutation, visit_mutations};
use crate::layer::Layer;
use crate::row_map::{NODE_BYTES, ROW_OVERHEAD_BYTES, Row, RowMap};
use crate::staging::{STAGING_KEYSPACE, StagedParts, StagedRun};
use crate::table::Table;
use crate::table::cache::BlockCache;
use crate::table::chunk::decode_chunk;
use crate::{FormatError, KeyspaceId};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

const MIN_BUFFER_BYTES: usize = 512;
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// The lengths of the key and of the value.
const ROW_HEADER_BYTES: usize = 8;
const TOMBSTONE_LENGTH: u32 = u32::MAX;
/// The hash table slot and the root of the row map.
const KEYSPACE_OVERHEAD_BYTES: usize = size_of::<KeyspaceChanges>() + NODE_BYTES;
/// Bounds the work of taking a snapshot to about 0.3 ms.
const MAX_UNINDEXED_ROW_COUNT: u32 = 2048;

#[derive(Default)]
pub(crate) struct KeyspaceChanges {
    /// The unindexed rows, oldest first.
    full_buffers: Vec<Bytes>,
    open_buffer: BytesMut,
    unindexed_row_count: u32,
    /// A snapshot was taken after the first of these changes.
    is_read: bool,
    buffer_capacity_bytes: usize,
    indexed_rows: RowMap,
    /// The result of `get_frozen_rows`.
    frozen_rows: OnceLock<RowMap>,
    /// Oldest first: each staged commit, and the rows that preceded it. The fields above hold only the later rows.
    older_layers: Vec<Layer>,
    /// Ordered after every stored key, and older than every changed row.
    pub ingested_tables: Vec<Table>,
    /// Everything older than these changes is deleted.
    pub is_dropped: bool,
    /// The deleted and overwritten rows must leave the files without waiting for `purge_period_seconds`.
    pub is_purge_requested: bool,
}

impl KeyspaceChanges {
    /// Returns the bytes of memory that the row adds.
    fn append_row(&mut self, key: &[u8], value: Option<&[u8]>) -> usize {
        let row_bytes = ROW_HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        let mut added_bytes = ROW_OVERHEAD_BYTES;
        if self.open_buffer.capacity() - self.open_buffer.len() < row_bytes {
            if !self.open_buffer.is_empty() {
                self.full_buffers.push(std::mem::take(&mut self.open_buffer).freeze());
            }
            self.buffer_capacity_bytes = (self.buffer_capacity_bytes * 2).clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
            // A large row gets a buffer of its own, with room for the index entries that follow a document.
            let is_large = row_bytes > self.buffer_capacity_bytes / 4;
            let capacity_bytes = if is_large { row_bytes + MIN_BUFFER_BYTES } else { self.buffer_capacity_bytes };
            self.open_buffer = BytesMut::with_capacity(capacity_bytes);
            added_bytes += capacity_bytes;
        }
        self.open_buffer.put_u32_le(key.len() as u32);
        self.open_buffer.put_u32_le(value.map_or(TOMBSTONE_LENGTH, |value| value.len() as u32));
        self.open_buffer.extend_from_slice(key);
        self.open_buffer.extend_from_slice(value.unwrap_or_default());
        self.unindexed_row_count += 1;
        if (self.is_read && !self.indexed_rows.is_shared()) || self.unindexed_row_count >= MAX_UNINDEXED_ROW_COUNT {
            self.index_rows();
        }
        added_bytes
    }

    fn index_rows(&mut self) {
        if std::mem::take(&mut self.unindexed_row_count) > 0 {
            for buffer in self.full_buffers.drain(..).chain([self.open_buffer.split().freeze()]) {
                insert_rows(&mut self.indexed_rows, buffer);
            }
        }
    }

    fn push_staged_run(&mut self, run: StagedRun) {
        self.index_rows();
        let rows = std::mem::take(&mut self.indexed_rows);
        self.older_layers.extend((!rows.is_empty()).then_some(Layer::Rows(rows)));
        self.older_layers.push(Layer::Staged(Arc::new(run)));
    }

    /// Returns all layers, newest first, given the result of one of the methods that return the newest rows.
    pub fn iterate_layers(&self, newest_rows: RowMap) -> impl Iterator<Item = Layer> {
        let newest_layer = (!newest_rows.is_empty()).then_some(Layer::Rows(newest_rows));
        newest_layer.into_iter().chain(self.older_layers.iter().rev().cloned())
    }

    /// Returns an upper bound on `Layer::get_size_bytes` of all layers, without indexing them.
    pub fn estimate_row_bytes(&self) -> u64 {
        let unindexed_bytes = self.full_buffers.iter().map(Bytes::len).sum::<usize>() + self.open_buffer.len();
        let older_bytes: u64 = self.older_layers.iter().map(Layer::get_size_bytes).sum();
        self.indexed_rows.get_size_bytes() + unindexed_bytes as u64 + older_bytes
    }

    /// Returns the newest rows, for a snapshot.
    pub fn get_active_rows(&mut self) -> &RowMap {
        self.is_read = true;
        self.index_rows();
        &self.indexed_rows
    }

    /// Returns the newest rows. Jobs use it, so that the worker's thread never waits for one in `get_frozen_rows`.
    pub fn collect_rows(&self) -> RowMap {
        let mut rows = self.indexed_rows.clone();
        for buffer in self.full_buffers.iter().cloned().chain([Bytes::copy_from_slice(&self.open_buffer)]) {
            insert_rows(&mut rows, buffer);
        }
        rows
    }

    /// Returns the newest rows. No row may be appended afterwards.
    pub fn get_frozen_rows(&self) -> &RowMap {
        self.frozen_rows.get_or_init(|| self.collect_rows())
    }
}

fn insert_rows(rows: &mut RowMap, mut buffer: Bytes) {
    while !buffer.is_empty() {
        let (key_length, value_length) = (buffer.get_u32_le() as usize, buffer.get_u32_le());
        let is_tombstone = value_length == TOMBSTONE_LENGTH;
        let data = buffer.split_to(key_length + if is_tombstone { 0 } else { value_length as usize });
        rows.insert(Row::new(data, key_length, is_tombstone));
    }
}

#[derive(Default)]
pub(crate) struct ChangeSet {
    pub keyspaces: FxHashMap<KeyspaceId, KeyspaceChanges>,
    /// An upper estimate: it does not decrease when rows are replaced.
    pub memory_bytes: usize,
    /// The most layers below the newest rows of any keyspace.
    pub max_layer_count: usize,
}

impl ChangeSet {
    /// Returns the combined effect of the frozen `sets`, which are ordered oldest first, for one checkpoint to write.
    pub fn merge_frozen<'a>(sets: impl Iterator<Item = &'a Self>) -> Self {
        let mut merged = Self::default();
        for (keyspace, changes) in sets.flat_map(|set| &set.keyspaces) {
            let target = merged.keyspaces.entry(*keyspace).or_default();
            if changes.is_dropped {
                *target = KeyspaceChanges { is_dropped: true, ..KeyspaceChanges::default() };
            }
            let rows = changes.collect_rows();
            target.older_layers.extend(changes.older_layers.iter().cloned());
            target.older_layers.extend((!rows.is_empty()).then_some(Layer::Rows(rows)));
            target.ingested_tables.extend(changes.ingested_tables.iter().cloned());
            target.is_purge_requested |= changes.is_purge_requested;
        }
        merged
    }

    /// Applies all of `batch` to this and to `staged` or, if it is malformed, nothing.
    pub fn apply_batch(
        &mut self,
        batch: &[u8],
        staged: &mut StagedParts,
        cache: &BlockCache,
    ) -> Result<(), FormatError> {
        let (mut chunks, mut staged_runs, mut staging_rows) = (Vec::new(), Vec::new(), Vec::new());
        let mut new_staged = Cow::Borrowed(&*staged);
        visit_mutations(batch, |keyspace, mutation| {
            match mutation {
                Mutation::Ingest { chunk } => {
                    chunks.push(decode_chunk(&Bytes::copy_from_slice(chunk), cache.allocate_id())?);
                }
                Mutation::Stage { part, term, part_index } => {
                    new_staged.to_mut().add_part(keyspace, term, part_index, part, &mut staging_rows)?;
                }
                Mutation::CommitStaged { part_count } => {
                    let cache_id = cache.allocate_id();
                    staged_runs.push(new_staged.to_mut().commit_parts(
                        keyspace,
                        part_count,
                        cache_id,
                        &mut staging_rows,
                    )?);
                }
                Mutation::Drop | Mutation::DiscardStaged if new_staged.contains_keyspace(keyspace) => {
                    new_staged.to_mut().discard_parts(keyspace, &mut staging_rows);
                }
                _ => {}
            }
            Ok(())
        })?;
        if let Cow::Owned(new_staged) = new_staged {
            *staged = new_staged;
        }
        let (mut chunks, mut staged_runs) = (chunks.into_iter(), staged_runs.into_iter());
        let keyspace_count = self.keyspaces.len();
        visit_mutations(batch, |keyspace, mutation| {
            if matches!(mutation, Mutation::Stage { .. } | Mutation::DiscardStaged) {
                return Ok(());
            }
            let changes = self.keyspaces.entry(keyspace).or_default();
            match mutation {
                Mutation::Write { key, value } => self.memory_bytes += changes.append_row(key, value),
                Mutation::Ingest { chunk } => {
                    changes.ingested_tables.extend(chunks.next().into_iter().flatten());
                    self.memory_bytes += chunk.len() + KEYSPACE_OVERHEAD_BYTES;
                }
                Mutation::Drop => {
                    let dropped = KeyspaceChanges { is_dropped: true, ..KeyspaceChanges::default() };
                    hearthdb_base::drop_in_background(std::mem::replace(changes, dropped));
                }
                Mutation::Purge => changes.is_purge_requested = true,
                Mutation::CommitStaged { .. } => {
                    let run = staged_runs.next().expect("the first pass opened the run");
                    self.memory_bytes += run.get_memory_bytes() + KEYSPACE_OVERHEAD_BYTES;
                    changes.push_staged_run(run);
                    self.max_layer_count = self.max_layer_count.max(changes.older_layers.len());
                }
                Mutation::Stage { .. } | Mutation::DiscardStaged => {}
            }
            Ok(())
        })?;
        self.write_staging_rows(staging_rows);
        self.memory_bytes += (self.keyspaces.len() - keyspace_count) * KEYSPACE_OVERHEAD_BYTES;
        Ok(())
    }

    /// The rows are inserted without a copy, so they share their memory with `StagedParts`.
    fn write_staging_rows(&mut self, rows: Vec<Row>) {
        for row in rows {
            let changes = self.keyspaces.entry(STAGING_KEYSPACE).or_default();
            // A part that a checkpoint stored is a copy of a database's rows, which must not outlive that database.
            changes.is_purge_requested |= row.get_value().is_none();
            self.memory_bytes += ROW_OVERHEAD_BYTES + row.get_value().map_or(0, <[u8]>::len);
            changes.indexed_rows.insert(row);
        }
    }
}
