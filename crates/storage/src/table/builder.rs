//! Builds the tables of a run from the output of a merge.
//!
//! Keys with the same first byte form a *key group*, such as a collection or an index. Reads and appends concentrate at
//! the ends of groups. Where a block or a table ends with its group, its key range shows that a read beyond that end does
//! not need it, and that a merge can leave it untouched.

use super::block::BlockBuilder;
use super::merge::MergeOutput;
use super::{IndexEntry, Table, TableSummary, filter};
use crate::error::Result;
use crate::resources::Sizes;
use bytes::Bytes;

/// A full table has this many times the bytes of its first and last key. The keyspace's descriptor holds those keys of
/// every table, is kept in memory, and is written by each checkpoint of the keyspace.
const MIN_BYTES_PER_BOUNDARY_BYTE: u64 = 16;
/// Building this many blocks takes 0.1 to 0.2 ms. The kernel would let a job keep a worker's CPU for several milliseconds.
const BLOCKS_PER_YIELD: usize = 6;
/// A block ends with a key group once it has this fraction of its full size.
const MIN_BLOCK_DIVISOR: usize = 8;
/// Each table adds to the descriptor, so one merge ends at most this many tables with their key group.
const MAX_SPLIT_COUNT: usize = 8;
/// A purge rewrites each table that has a dead row, so a table has about this fraction of its keyspace's raw bytes.
const TABLE_SIZE_DIVISOR: u64 = 16;

/// Where the tables of one run end.
#[derive(Clone, Copy)]
pub(crate) struct TableLimits {
    /// After compression.
    table_bytes: usize,
    /// How many more tables may end with a key group before they are full.
    max_split_count: usize,
}

impl TableLimits {
    pub fn for_full_tables(sizes: &Sizes) -> Self {
        Self { table_bytes: sizes.table_bytes, max_split_count: 0 }
    }

    /// Both sizes are raw bytes. A small run stays one table, because one small index then serves all of its reads.
    pub fn for_run(run_bytes: u64, keyspace_bytes: u64, sizes: &Sizes) -> Self {
        // The lower bound keeps full tables reusable even if they do not compress.
        let (min_bytes, max_bytes) = (sizes.table_bytes as u64 / 3, sizes.table_bytes as u64);
        Self {
            table_bytes: (keyspace_bytes / TABLE_SIZE_DIVISOR).clamp(min_bytes, max_bytes) as usize,
            max_split_count: if run_bytes >= 32 * sizes.block_bytes as u64 { MAX_SPLIT_COUNT } else { 0 },
        }
    }
}

/// Receives the tables of a run in order.
pub(crate) trait TableOutput {
    fn write_table(&mut self, summary: TableSummary, contents: &[u8]) -> Result<()>;

    /// Returns the tables so far if the run may refer to existing tables instead of copying them.
    fn get_shared_tables(&mut self) -> Option<&mut Vec<Table>>;
}

/// The table under construction. It is empty between runs, and exists apart from them so that they reuse its buffers.
#[derive(Default)]
pub(crate) struct TableBuffers {
    block: BlockBuilder,
    key_hashes: Vec<u64>,
    block_has_tombstones: bool,
    filter: Vec<u8>,
    contents: Vec<u8>,
    index: IndexBuilder,
    block_count: usize,
}

#[derive(Default)]
struct IndexBuilder {
    block: BlockBuilder,
    summary: TableSummary,
    encoded_entry: Vec<u8>,
}

impl IndexBuilder {
    fn add_entry(&mut self, entry: &IndexEntry<'_>) {
        if self.block.is_empty() {
            self.summary.first_key = Bytes::copy_from_slice(entry.first_key);
        }
        self.summary.is_single_block = self.block.is_empty();
        self.summary.raw_bytes += entry.raw_bytes;
        self.summary.has_tombstones |= entry.has_tombstones;
        self.encoded_entry.clear();
        entry.encode(&mut self.encoded_entry);
        self.block.add_row(entry.last_key, Some(&self.encoded_entry));
    }
}

pub(crate) struct RunBuilder<'a, O> {
    pub buffers: &'a mut TableBuffers,
    pub output: O,
    pub sizes: Sizes,
    pub limits: TableLimits,
    /// Nothing is older than the run, so it needs no tombstones.
    pub is_oldest: bool,
    pub should_compress: bool,
    /// The builder is full once it has stored this many more bytes.
    pub remaining_bytes: usize,
}

/// Returns whether a table is large enough to keep as it is. Merges combine smaller ones with their neighbours.
pub(crate) fn is_reusable(summary: &TableSummary, sizes: &Sizes) -> bool {
    summary.raw_bytes >= get_min_raw_bytes(&summary.first_key, &summary.last_key).max(sizes.table_bytes as u64) / 4
}

fn get_min_raw_bytes(first_key: &[u8], last_key: &[u8]) -> u64 {
    (first_key.len() + last_key.len()) as u64 * MIN_BYTES_PER_BOUNDARY_BYTE
}

impl<O: TableOutput> RunBuilder<'_, O> {
    pub fn finish(mut self) -> Result<O> {
        self.finish_table()?;
        Ok(self.output)
    }

    fn finish_block(&mut self) {
        let TableBuffers { block, key_hashes, block_has_tombstones, filter, contents, index, .. } = self.buffers;
        if block.is_empty() {
            return;
        }
        let offset = contents.len() as u64;
        block.encode(contents, self.should_compress);
        filter::build_filter(key_hashes, filter);
        index.add_entry(&IndexEntry {
            first_key: block.get_first_key(),
            last_key: block.get_last_key(),
            stored_range: offset..contents.len() as u64,
            raw_bytes: block.get_raw_bytes() as u64,
            has_tombstones: std::mem::take(block_has_tombstones),
            filter,
        });
        block.clear();
        key_hashes.clear();
        self.count_block();
    }

    /// Ends the block or the table if `next_key` starts another key group.
    #[inline]
    fn split_at_key_group(&mut self, next_key: &[u8]) -> Result<()> {
        let TableBuffers { block, index, .. } = &self.buffers;
        let last_key = if block.is_empty() { index.block.get_last_key() } else { block.get_last_key() };
        if !self.should_compress || last_key.first() == next_key.first() {
            return Ok(());
        }
        let (block_bytes, min_bytes) = (block.get_raw_bytes(), self.sizes.block_bytes / MIN_BLOCK_DIVISOR);
        if self.limits.max_split_count > 0 && index.summary.raw_bytes as usize + block_bytes >= 2 * min_bytes {
            self.limits.max_split_count -= 1;
            self.finish_table()
        } else if block_bytes >= min_bytes {
            self.finish_block();
            self.finish_table_if_full()
        } else {
            Ok(())
        }
    }

    fn count_block(&mut self) {
        self.buffers.block_count += 1;
        if self.buffers.block_count.is_multiple_of(BLOCKS_PER_YIELD) {
            hearthdb_base::yield_cpu();
        }
    }

    fn finish_table(&mut self) -> Result<()> {
        self.finish_block();
        let TableBuffers { contents, index, .. } = self.buffers;
        if index.block.is_empty() {
            return Ok(());
        }
        let mut summary = std::mem::take(&mut index.summary);
        summary.last_key = Bytes::copy_from_slice(index.block.get_last_key());
        summary.is_single_block &= summary.raw_bytes <= 2 * self.sizes.block_bytes as u64;
        summary.index_offset = contents.len() as u64;
        index.block.encode(contents, false);
        summary.stored_bytes = contents.len() as u64;
        self.output.write_table(summary, contents)?;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(contents.len());
        index.block.clear();
        contents.clear();
        Ok(())
    }

    /// The index has a bound of its own because a cold read loads all of it.
    fn finish_table_if_full(&mut self) -> Result<()> {
        let IndexBuilder { block: index, summary, .. } = &self.buffers.index;
        let is_index_full = index.get_raw_bytes() >= 2 * self.sizes.block_bytes;
        let has_min_size = summary.raw_bytes >= get_min_raw_bytes(&summary.first_key, index.get_last_key());
        if has_min_size && (is_index_full || self.buffers.contents.len() >= self.limits.table_bytes) {
            self.finish_table()
        } else {
            Ok(())
        }
    }
}

impl<O: TableOutput> MergeOutput for RunBuilder<'_, O> {
    fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if value.is_none() && self.is_oldest {
            return Ok(());
        }
        self.split_at_key_group(key)?;
        match value {
            None => self.buffers.block_has_tombstones = true,
            // Reading a small row must not require decompressing a large neighbour.
            Some(value) if value.len() >= self.sizes.block_bytes => self.finish_block(),
            Some(_) => {}
        }
        self.buffers.block.add_row(key, value);
        self.buffers.key_hashes.push(filter::hash_key(key));
        if self.buffers.block.get_raw_bytes() >= self.sizes.block_bytes {
            self.finish_block();
            self.finish_table_if_full()?;
        }
        Ok(())
    }

    fn offer_block(&mut self, entry: &IndexEntry<'_>, stored_block: &[u8]) -> Result<bool> {
        if entry.raw_bytes < self.sizes.block_bytes as u64 / 2 || (self.is_oldest && entry.has_tombstones) {
            return Ok(false);
        }
        self.split_at_key_group(entry.first_key)?;
        self.finish_block();
        let TableBuffers { contents, index, .. } = self.buffers;
        let offset = contents.len() as u64;
        contents.extend_from_slice(stored_block);
        index.add_entry(&IndexEntry { stored_range: offset..contents.len() as u64, ..*entry });
        self.finish_table_if_full()?;
        Ok(true)
    }

    fn offer_table(&mut self, table: &Table) -> Result<bool> {
        let is_suitable = is_reusable(&table.summary, &self.sizes) && !(self.is_oldest && table.summary.has_tombstones);
        if !is_suitable || !table.is_in_file() || self.output.get_shared_tables().is_none() {
            return Ok(false);
        }
        self.finish_table()?;
        Ok(self.output.get_shared_tables().map(|tables| tables.push(table.clone())).is_some())
    }

    fn is_full(&self) -> bool {
        self.buffers.contents.len() >= self.remaining_bytes
    }
}
