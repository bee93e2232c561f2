//! The changes to a shard that no checkpoint holds yet.
//!
//! A write is appended to a buffer that belongs to its keyspace, and is indexed only when the buffer is full or a
//! snapshot is taken. Followers take no snapshots, so they index many rows of one keyspace at a time, while its map is
//! in the CPU cache. Rows are slices of those buffers, so a snapshot retains nothing of other keyspaces.

use crate::batch::{Mutation, visit_mutations};
use crate::row_map::{ROW_OVERHEAD_BYTES, Row, RowMap};
use crate::table::Table;
use crate::table::cache::BlockCache;
use crate::table::chunk::decode_chunk;
use crate::{FormatError, KeyspaceId};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use rustc_hash::FxHashMap;
use std::sync::OnceLock;

const MIN_BUFFER_BYTES: usize = 512;
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// The lengths of the key and of the value.
const ROW_HEADER_BYTES: usize = 8;
const TOMBSTONE_LENGTH: u32 = u32::MAX;
/// The hash table slot and the root of the row map.
const KEYSPACE_OVERHEAD_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct KeyspaceChanges {
    unindexed_rows: BytesMut,
    buffer_capacity_bytes: usize,
    indexed_rows: RowMap,
    /// The result of `get_frozen_rows`.
    frozen_rows: OnceLock<RowMap>,
    /// Ordered after every stored key, and older than every changed row.
    pub ingested_tables: Vec<Table>,
    /// Everything older than these changes is deleted.
    pub is_dropped: bool,
}

impl KeyspaceChanges {
    /// Returns the bytes of memory that the row adds.
    fn append_row(&mut self, key: &[u8], value: Option<&[u8]>) -> usize {
        let row_bytes = ROW_HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        let mut added_bytes = ROW_OVERHEAD_BYTES;
        if self.unindexed_rows.capacity() - self.unindexed_rows.len() < row_bytes {
            self.index_rows();
            self.buffer_capacity_bytes = (self.buffer_capacity_bytes * 2).clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
            // A large row gets a buffer of its own, with room for the index entries that follow a document.
            let is_large = row_bytes > self.buffer_capacity_bytes / 4;
            let capacity_bytes = if is_large { row_bytes + MIN_BUFFER_BYTES } else { self.buffer_capacity_bytes };
            self.unindexed_rows = BytesMut::with_capacity(capacity_bytes);
            added_bytes += capacity_bytes;
        }
        self.unindexed_rows.put_u32_le(key.len() as u32);
        self.unindexed_rows.put_u32_le(value.map_or(TOMBSTONE_LENGTH, |value| value.len() as u32));
        self.unindexed_rows.extend_from_slice(key);
        self.unindexed_rows.extend_from_slice(value.unwrap_or_default());
        added_bytes
    }

    /// Returns all rows.
    pub fn index_rows(&mut self) -> &RowMap {
        if !self.unindexed_rows.is_empty() {
            insert_rows(&mut self.indexed_rows, self.unindexed_rows.split().freeze());
        }
        &self.indexed_rows
    }

    /// Returns all rows. Jobs use it, so that the worker's thread never waits for one in `get_frozen_rows`.
    pub fn collect_rows(&self) -> RowMap {
        let mut rows = self.indexed_rows.clone();
        insert_rows(&mut rows, Bytes::copy_from_slice(&self.unindexed_rows));
        rows
    }

    /// Returns all rows. No row may be appended afterwards.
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
}

impl ChangeSet {
    /// Applies all of `batch` or, if it is malformed, nothing.
    pub fn apply_batch(&mut self, batch: &[u8], cache: &BlockCache) -> Result<(), FormatError> {
        let mut chunks = Vec::new();
        visit_mutations(batch, |_, mutation| {
            if let Mutation::Ingest { chunk } = mutation {
                chunks.push(decode_chunk(&Bytes::copy_from_slice(chunk), cache.allocate_id())?);
            }
            Ok(())
        })?;
        let (mut chunks, keyspace_count) = (chunks.into_iter(), self.keyspaces.len());
        visit_mutations(batch, |keyspace, mutation| {
            let changes = self.keyspaces.entry(keyspace).or_default();
            match mutation {
                Mutation::Write { key, value } => self.memory_bytes += changes.append_row(key, value),
                Mutation::Ingest { chunk } => {
                    changes.ingested_tables.extend(chunks.next().into_iter().flatten());
                    self.memory_bytes += chunk.len() + KEYSPACE_OVERHEAD_BYTES;
                }
                Mutation::Drop => *changes = KeyspaceChanges { is_dropped: true, ..KeyspaceChanges::default() },
            }
            Ok(())
        })?;
        self.memory_bytes += (self.keyspaces.len() - keyspace_count) * KEYSPACE_OVERHEAD_BYTES;
        Ok(())
    }
}
