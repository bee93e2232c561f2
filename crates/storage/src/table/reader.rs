//! Point reads of runs, and cursors over them, through the block cache. Runs are always given newest first.

use super::block::Block;
use super::cache::{BlockCache, BlockReference, DecodeBudget};
use super::{IndexEntry, Table, filter, find_table};
use crate::error::Result;
use crate::{ReadMode, ScanRange};
use bytes::Bytes;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub cache: &'a BlockCache,
    pub mode: ReadMode,
}

impl Reader<'_> {
    pub fn get<'t>(self, runs: impl IntoIterator<Item = &'t [Table]>, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.find_row(runs, key)?.flatten())
    }

    /// Returns `Some(None)` for a tombstone.
    pub fn find_row<'t>(
        self,
        runs: impl IntoIterator<Item = &'t [Table]>,
        key: &[u8],
    ) -> Result<Option<Option<Bytes>>> {
        let key_hash = filter::hash_key(key);
        for run in runs {
            let Some(table) = run.get(find_table(run, key)).filter(|table| &table.summary.first_key[..] <= key) else {
                continue;
            };
            let mut block = self.cache.get_root_block(table, self.mode)?;
            if !table.summary.is_single_block {
                let entry = IndexEntry::decode(&block, block.find_row(key).min(block.get_row_count() - 1))?;
                if key < entry.first_key || !filter::may_contain(entry.filter, key_hash) {
                    continue;
                }
                block = Cow::Owned(self.get_block(table, entry, &mut DecodeBudget::default())?);
            }
            let row_index = block.find_row(key);
            if row_index < block.get_row_count() && block.get_key(row_index) == key {
                return Ok(Some(block.share_value(row_index)));
            }
        }
        Ok(None)
    }

    fn get_block(self, table: &Table, entry: IndexEntry<'_>, budget: &mut DecodeBudget) -> Result<Arc<Block>> {
        self.cache.get_block(table, entry.stored_range, entry.raw_bytes, self.mode, budget)
    }
}

struct BlockPosition<'t> {
    block: BlockReference<'t>,
    row_index: usize,
    remaining_rows: Range<usize>,
    /// Otherwise all `remaining_rows` are in the range, and need no comparison with its end.
    has_range_end: bool,
}

impl<'t> BlockPosition<'t> {
    fn find_first_row(block: BlockReference<'t>, range: &ScanRange<'_>) -> Option<Self> {
        let mut remaining_rows = find_scanned_rows(&block, range, 0);
        let row_index = range.take_next(&mut remaining_rows)?;
        if range.ends_before(block.get_key(row_index)) {
            return None;
        }
        let has_range_end =
            range.ends_before(block.get_key(if range.is_reverse { 0 } else { block.get_row_count() - 1 }));
        Some(Self { block, row_index, remaining_rows, has_range_end })
    }
}

/// The blocks of a run that a scan has not reached yet.
struct RemainingBlocks<'t> {
    /// The current table, its index and the rows of that index.
    open_table: Option<(&'t Table, BlockReference<'t>, Range<usize>)>,
    tables: std::slice::Iter<'t, Table>,
    budget: DecodeBudget,
}

impl<'t> RemainingBlocks<'t> {
    /// Returns the first row in `range` of the next block that overlaps it. If that has none, no later one has.
    fn open_next(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<Option<BlockPosition<'t>>> {
        loop {
            if let Some((table, index, block_indexes)) = &mut self.open_table {
                while let Some(block_index) = range.take_next(block_indexes) {
                    let entry = IndexEntry::decode(index, block_index)?;
                    if range.ends_before(if range.is_reverse { entry.last_key } else { entry.first_key }) {
                        return Ok(None);
                    }
                    if range.is_reverse && entry.first_key >= range.end {
                        continue;
                    }
                    let block = reader.get_block(table, entry, &mut self.budget)?;
                    return Ok(BlockPosition::find_first_row(Cow::Owned(block), range));
                }
            }
            let Some(table) = range.take_next(&mut self.tables) else { return Ok(None) };
            let root_block = reader.cache.get_root_block(table, reader.mode)?;
            if table.summary.is_single_block {
                return Ok(BlockPosition::find_first_row(root_block, range));
            }
            // The first block that ends beyond the range may start within it.
            let block_indexes = find_scanned_rows(&root_block, range, 1);
            self.open_table = Some((table, root_block, block_indexes));
        }
    }
}

/// Returns the rows of `block` from where the scan starts. A reverse scan gets `extra_row_count` rows before that.
fn find_scanned_rows(block: &Block, range: &ScanRange<'_>, extra_row_count: usize) -> Range<usize> {
    if range.is_reverse {
        0..(block.find_row(range.end) + extra_row_count).min(block.get_row_count())
    } else {
        block.find_row(range.start)..block.get_row_count()
    }
}

/// A row of one run that lies in the range of the scan.
pub(crate) struct RunCursor<'t> {
    position: BlockPosition<'t>,
    blocks: RemainingBlocks<'t>,
}

impl<'t> RunCursor<'t> {
    pub fn open(reader: Reader<'_>, run: &'t [Table], range: &ScanRange<'_>) -> Result<Option<Self>> {
        let run = &run[find_table(run, range.start)..];
        let run = &run[..run.partition_point(|table| &table.summary.first_key[..] < range.end)];
        let mut blocks = RemainingBlocks { open_table: None, tables: run.iter(), budget: DecodeBudget::default() };
        Ok(blocks.open_next(reader, range)?.map(|position| Self { position, blocks }))
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn share_row(&self) -> Option<(Bytes, Bytes)> {
        let BlockPosition { block, row_index, .. } = &self.position;
        block.share_value(*row_index).map(|value| (block.share_key(*row_index), value))
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        self.position.block.get_key(self.position.row_index)
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn get_value(&self) -> Option<&[u8]> {
        self.position.block.get_value(self.position.row_index)
    }

    /// Returns `false` if the run has no further row in `range`.
    #[inline]
    pub fn advance(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<bool> {
        if let Some(row_index) = range.take_next(&mut self.position.remaining_rows) {
            self.position.row_index = row_index;
            return Ok(!self.position.has_range_end || !range.ends_before(self.get_key()));
        }
        Ok(self.blocks.open_next(reader, range)?.map(|position| self.position = position).is_some())
    }
}
