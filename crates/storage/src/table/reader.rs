//! Point reads of runs, and cursors over them, through the block cache. Runs are always given newest first.

use super::block::Block;
use super::cache::{BlockCache, BlockReference, DecodeBudget};
use super::readahead::record_block;
use super::{IndexEntry, Table, TableSummary, filter, find_table};
use crate::error::{Result, StorageError};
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
        let mut tables = runs.into_iter().filter_map(|run| {
            let table_index = find_table(run, key);
            (&run.get(table_index)?.summary.first_key[..] <= key).then_some((run, table_index))
        });
        while let Some((run, table_index)) = tables.next() {
            let table = &run[table_index];
            let mut block = self.cache.get_root_block(table, self.mode).inspect_err(|error| {
                if matches!(error, StorageError::Pending | StorageError::WouldBlock) {
                    // The retry probably needs the disk for the older runs too, and reports their errors if it gets there.
                    tables.by_ref().for_each(|(run, index)| drop(self.cache.get_root_block(&run[index], self.mode)));
                }
            })?;
            if !table.summary.is_single_block {
                let block_index = block.find_row(key).min(block.get_row_count() - 1);
                let entry = IndexEntry::decode(&block, block_index)?;
                if key < entry.first_key || !filter::may_contain(entry.filter, key_hash) {
                    continue;
                }
                block =
                    Cow::Owned(self.get_block(run, table_index, block_index, entry, &mut DecodeBudget::default())?);
            }
            let row_index = block.find_row(key);
            if row_index < block.get_row_count() && block.get_key(row_index) == key {
                return Ok(Some(block.share_value(row_index)));
            }
        }
        Ok(None)
    }

    /// `entry` is the row `block_index` of the index of `run[table_index]`.
    fn get_block(
        self,
        run: &[Table],
        table_index: usize,
        block_index: usize,
        entry: IndexEntry<'_>,
        budget: &mut DecodeBudget,
    ) -> Result<Arc<Block>> {
        let table = &run[table_index];
        let is_cached = || self.cache.contains_block(table, entry.stored_range.start);
        record_block(run, table_index, block_index, &entry.stored_range, is_cached);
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

/// The next row of a run.
enum RunPosition<'t> {
    Loaded(BlockPosition<'t>),
    /// The key with which the scan enters the next of the `RemainingBlocks`. An index or a table summary has supplied it.
    Deferred(Bytes),
}

/// The blocks of a run that a scan has not read yet.
struct RemainingBlocks<'t> {
    run: &'t [Table],
    /// The position of the current table in `run`, its index and the rows of that index.
    open_table: Option<(usize, BlockReference<'t>, Range<usize>)>,
    table_indexes: Range<usize>,
    budget: DecodeBudget,
}

/// Returns the first key that the scan reaches in a table or block, if no key of that precedes `range`.
fn find_entry_key<'k>(first_key: &'k [u8], last_key: &'k [u8], range: &ScanRange<'_>) -> Option<&'k [u8]> {
    if range.is_reverse {
        (last_key < range.end).then_some(last_key)
    } else {
        (first_key >= range.start).then_some(first_key)
    }
}

impl<'t> RemainingBlocks<'t> {
    /// Returns the first row in `range` of the next block that overlaps it. If that has none, no later one has.
    /// If it `can_defer`, it reads no table or block whose key range already tells the key of that row.
    fn open_next(
        &mut self,
        reader: Reader<'_>,
        range: &ScanRange<'_>,
        can_defer: bool,
    ) -> Result<Option<RunPosition<'t>>> {
        loop {
            if let Some((table_index, index, block_indexes)) = &mut self.open_table {
                while let Some(block_index) = range.take_next(&mut block_indexes.clone()) {
                    let entry = IndexEntry::decode(index, block_index)?;
                    if range.ends_before(if range.is_reverse { entry.last_key } else { entry.first_key }) {
                        return Ok(None);
                    }
                    if can_defer && let Some(key) = find_entry_key(entry.first_key, entry.last_key, range) {
                        return Ok(Some(RunPosition::Deferred(index.share_bytes(key))));
                    }
                    range.take_next(block_indexes);
                    if range.is_reverse && entry.first_key >= range.end {
                        continue;
                    }
                    let block = reader.get_block(self.run, *table_index, block_index, entry, &mut self.budget)?;
                    return Ok(BlockPosition::find_first_row(Cow::Owned(block), range).map(RunPosition::Loaded));
                }
            }
            let Some(table_index) = range.take_next(&mut self.table_indexes.clone()) else { return Ok(None) };
            let table = &self.run[table_index];
            let TableSummary { first_key, last_key, .. } = &table.summary;
            if can_defer && find_entry_key(first_key, last_key, range).is_some() {
                return Ok(Some(RunPosition::Deferred(if range.is_reverse { last_key } else { first_key }.clone())));
            }
            range.take_next(&mut self.table_indexes);
            let root_block = reader.cache.get_root_block(table, reader.mode)?;
            if table.summary.is_single_block {
                return Ok(BlockPosition::find_first_row(root_block, range).map(RunPosition::Loaded));
            }
            // The first block that ends beyond the range may start within it.
            let block_indexes = find_scanned_rows(&root_block, range, 1);
            self.open_table = Some((table_index, root_block, block_indexes));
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

/// A row of one run that lies in the range of the scan. Only its key is available before `load_row`, so a merge that ends
/// before that key reads nothing for it.
pub(crate) struct RunCursor<'t> {
    position: RunPosition<'t>,
    blocks: RemainingBlocks<'t>,
}

impl<'t> RunCursor<'t> {
    pub fn open(reader: Reader<'_>, run: &'t [Table], range: &ScanRange<'_>) -> Result<Option<Self>> {
        let run = &run[find_table(run, range.start)..];
        let run = &run[..run.partition_point(|table| &table.summary.first_key[..] < range.end)];
        let mut blocks =
            RemainingBlocks { run, open_table: None, table_indexes: 0..run.len(), budget: DecodeBudget::default() };
        Ok(blocks.open_next(reader, range, true)?.map(|position| Self { position, blocks }))
    }

    #[inline]
    pub fn load_row(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<()> {
        let RunPosition::Deferred(expected_key) = &self.position else { return Ok(()) };
        match self.blocks.open_next(reader, range, false)? {
            Some(RunPosition::Loaded(position)) if position.block.get_key(position.row_index) == expected_key => {
                self.position = RunPosition::Loaded(position);
                Ok(())
            }
            _ => Err(StorageError::Corrupt(format!(
                "a block lacks the boundary key that its index or table summary names: key_length={}",
                expected_key.len()
            ))),
        }
    }

    #[inline]
    fn get_loaded_position(&self) -> &BlockPosition<'t> {
        match &self.position {
            RunPosition::Loaded(position) => position,
            RunPosition::Deferred(_) => unreachable!("load_row precedes every use of a row other than get_key"),
        }
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn share_row(&self) -> Option<(Bytes, Bytes)> {
        let BlockPosition { block, row_index, .. } = self.get_loaded_position();
        block.share_value(*row_index).map(|value| (block.share_key(*row_index), value))
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        match &self.position {
            RunPosition::Loaded(position) => position.block.get_key(position.row_index),
            RunPosition::Deferred(key) => key,
        }
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn get_value(&self) -> Option<&[u8]> {
        let BlockPosition { block, row_index, .. } = self.get_loaded_position();
        block.get_value(*row_index)
    }

    /// Follows `load_row`. Returns `false` if the run has no further row in `range`.
    #[inline]
    pub fn advance(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<bool> {
        let RunPosition::Loaded(position) = &mut self.position else { unreachable!("load_row precedes advance") };
        if let Some(row_index) = range.take_next(&mut position.remaining_rows) {
            position.row_index = row_index;
            return Ok(!position.has_range_end || !range.ends_before(position.block.get_key(row_index)));
        }
        Ok(self.blocks.open_next(reader, range, true)?.map(|position| self.position = position).is_some())
    }
}
