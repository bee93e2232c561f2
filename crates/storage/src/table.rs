//! Immutable sorted tables.
//!
//! A table is a sequence of data blocks followed by one index block. The index maps the last key of each data block to
//! an `IndexEntry`. A table has no footer: whoever refers to it keeps its `TableSummary`. A *run* is a sequence of
//! tables with ascending, disjoint key ranges.

pub mod block;
pub mod builder;
pub mod cache;
pub mod chunk;
mod filter;
#[cfg(test)]
mod fuzz_tests;
#[cfg(test)]
mod large_row_tests;
pub mod merge;
mod readahead;
pub mod reader;
mod requested_blocks;

use crate::codec::{Decoder, describe_truncation, put_bytes, put_varint, verify_checksum};
use crate::error::{Result, StorageError};
use crate::{FormatError, ReadMode};
use block::Block;
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;

/// A larger size counts as corruption, so that sums of sizes cannot overflow. A keyspace's descriptor is one row, and
/// grows with the keyspace, so the bound is above what a process can hold in memory.
pub(crate) const MAX_TABLE_BYTES: u64 = 1 << 40;
const NO_FILE_NUMBER: u64 = u64::MAX;

/// Immutable bytes that contain tables.
pub(crate) trait TableSource: Send + Sync {
    fn read_range(&self, range: Range<u64>, mode: ReadMode) -> Result<Bytes>;

    /// Starts to read `range` in the background. May block, to open a file.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Returns whether `prefetch_range` has a file that it need not open.
    fn is_open(&self) -> bool {
        false
    }

    /// Returns whether the engine needs the disk space of this source.
    fn is_revoked(&self) -> bool {
        false
    }

    /// Names the source in error messages.
    fn get_name(&self) -> &str;
}

#[derive(Clone, Default)]
pub(crate) struct TableSummary {
    pub first_key: Bytes,
    pub last_key: Bytes,
    pub index_offset: u64,
    pub stored_bytes: u64,
    /// The uncompressed bytes of the keys and values.
    pub raw_bytes: u64,
    pub has_tombstones: bool,
    /// The table has one data block, of ordinary size, which readers load instead of the index.
    pub is_single_block: bool,
}

impl TableSummary {
    pub fn encode(&self, output: &mut Vec<u8>) {
        put_bytes(output, &self.first_key);
        put_bytes(output, &self.last_key);
        let flags = u64::from(self.has_tombstones) | u64::from(self.is_single_block) << 1;
        for value in [self.index_offset, self.stored_bytes, self.raw_bytes, flags] {
            put_varint(output, value);
        }
    }

    /// The keys are slices of `buffer`, which `decoder` must be reading.
    pub fn decode(decoder: &mut Decoder<'_>, buffer: &Bytes) -> Result<Self, FormatError> {
        let (first_key, last_key) = (buffer.slice_ref(decoder.read_bytes()?), buffer.slice_ref(decoder.read_bytes()?));
        let (index_offset, stored_bytes) = (decoder.read_varint()?, decoder.read_varint()?);
        let (raw_bytes, flags) = (decoder.read_varint()?, decoder.read_varint()?);
        if first_key > last_key || index_offset >= stored_bytes || stored_bytes.max(raw_bytes) > MAX_TABLE_BYTES {
            return Err(FormatError(format!(
                "inconsistent table summary: stored_bytes={stored_bytes} raw_bytes={raw_bytes}"
            )));
        }
        let (has_tombstones, is_single_block) = (flags & 1 != 0, flags & 2 != 0);
        Ok(Self { first_key, last_key, index_offset, stored_bytes, raw_bytes, has_tombstones, is_single_block })
    }
}

#[derive(Clone)]
pub(crate) struct Table {
    pub summary: TableSummary,
    pub source: Arc<dyn TableSource>,
    /// Identifies `source` in the block cache.
    pub cache_id: u64,
    /// Identifies `source` within its shard, if it is a file.
    pub file_number: u64,
    pub offset: u64,
    pub root_block: cache::PinnedBlock,
    pub readahead: readahead::Readahead,
}

impl Table {
    pub fn in_memory(summary: TableSummary, source: Arc<dyn TableSource>, cache_id: u64, offset: u64) -> Self {
        let (root_block, readahead) = Default::default();
        Self { summary, source, cache_id, file_number: NO_FILE_NUMBER, offset, root_block, readahead }
    }

    pub fn is_in_file(&self) -> bool {
        self.file_number != NO_FILE_NUMBER
    }

    pub fn get_stored_range(&self) -> Range<u64> {
        self.offset..self.offset + self.summary.stored_bytes
    }

    /// Returns the contents after verifying every block, so that a copy cannot hide corruption from the scrub.
    pub fn read_verified(&self) -> Result<Bytes> {
        let contents = self.source.read_range(self.get_stored_range(), ReadMode::Blocking)?;
        self.verify_contents(&contents).map(|()| contents)
    }

    pub fn verify_contents(&self, contents: &Bytes) -> Result<()> {
        let index = self.decode_index(contents)?;
        for block_index in 0..index.get_row_count() {
            let stored_block = slice_checked(contents, IndexEntry::decode(&index, block_index)?.stored_range)?;
            verify_checksum(&stored_block).map_err(|error| self.describe_corruption(error))?;
        }
        Ok(())
    }

    fn read_with_index(&self) -> Result<(Bytes, Block)> {
        let contents = self.source.read_range(self.get_stored_range(), ReadMode::Blocking)?;
        self.decode_index(&contents).map(|index| (contents, index))
    }

    fn decode_index(&self, contents: &Bytes) -> Result<Block> {
        let index = slice_checked(contents, self.get_index_range()).and_then(|stored| Block::decode(&stored));
        index.map_err(|error| self.describe_corruption(error))
    }

    fn get_index_range(&self) -> Range<u64> {
        self.summary.index_offset..self.summary.stored_bytes
    }

    #[cold]
    fn describe_corruption(&self, error: FormatError) -> StorageError {
        StorageError::Corrupt(format!("{} table_offset={}: {error}", self.source.get_name(), self.offset))
    }
}

/// Returns the index of the first table of `run` that has keys from `key` on.
pub(crate) fn find_table(run: &[Table], key: &[u8]) -> usize {
    run.partition_point(|table| &table.summary.last_key[..] < key)
}

fn slice_checked(bytes: &Bytes, range: Range<u64>) -> Result<Bytes, FormatError> {
    Ok(bytes.slice_ref(bytes.get(range.start as usize..range.end as usize).ok_or_else(describe_truncation)?))
}

/// Describes one data block. It has all that a merge needs to copy the block without decompressing it.
pub(crate) struct IndexEntry<'a> {
    first_key: &'a [u8],
    last_key: &'a [u8],
    /// Relative to the start of the table.
    stored_range: Range<u64>,
    raw_bytes: u64,
    has_tombstones: bool,
    filter: &'a [u8],
}

impl<'a> IndexEntry<'a> {
    /// Encodes all but `last_key`, which is the key of the index row.
    fn encode(&self, output: &mut Vec<u8>) {
        put_bytes(output, self.first_key);
        let Range { start, end } = self.stored_range;
        for value in [start, end - start, self.raw_bytes, self.has_tombstones.into()] {
            put_varint(output, value);
        }
        output.extend_from_slice(self.filter);
    }

    #[inline]
    fn decode(index: &'a Block, block_index: usize) -> Result<Self, FormatError> {
        let mut decoder = Decoder::new(index.get_value(block_index).unwrap_or_default());
        let (first_key, offset) = (decoder.read_bytes()?, decoder.read_varint()?);
        Ok(Self {
            first_key,
            last_key: index.get_key(block_index),
            stored_range: offset..offset.saturating_add(decoder.read_varint()?),
            raw_bytes: decoder.read_varint()?.min(MAX_TABLE_BYTES),
            has_tombstones: decoder.read_byte()? != 0,
            filter: decoder.get_remainder(),
        })
    }
}
