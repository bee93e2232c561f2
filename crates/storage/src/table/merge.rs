//! Merges sorted inputs, in the largest units that it can. Blocks, and bypasses the block cache.
//!
//! A table or a block whose key range no other input touches is offered to the output whole, and is opened only if the
//! output declines. The cost of a merge therefore follows the changed key ranges rather than the size of the inputs.

use super::block::Block;
use super::{IndexEntry, Table, find_table, slice_checked};
use crate::codec::verify_checksum;
use crate::error::Result;
use crate::row_map::{Row, RowCursor, RowMap};
use crate::{FormatError, ReadMode};
use bytes::Bytes;
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::ops::ControlFlow;

/// A row that lies elsewhere.
pub(crate) struct RowSlice<'a> {
    /// The first bytes of `key`, padded with zeros, which decide most comparisons.
    key_prefix: u64,
    pub key: &'a [u8],
    /// `None` for a tombstone.
    pub value: Option<&'a [u8]>,
}

impl<'a> RowSlice<'a> {
    #[inline]
    pub fn new(key: &'a [u8], value: Option<&'a [u8]>) -> Self {
        let pad_key = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
        Self { key_prefix: u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(pad_key)), key, value }
    }

    #[inline]
    pub fn compare_keys(&self, other: &Self) -> Ordering {
        self.key_prefix.cmp(&other.key_prefix).then_with(|| self.key.cmp(other.key))
    }

    pub fn get_size_bytes(&self) -> u64 {
        (self.key.len() + self.value.map_or(0, <[u8]>::len)) as u64
    }
}

/// Receives ascending, distinct keys.
pub(crate) trait MergeOutput {
    /// A `value` of `None` is a tombstone.
    fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()>;

    /// Returns `false` to receive the rows of the block instead.
    fn offer_block(&mut self, entry: &IndexEntry<'_>, stored_block: &[u8]) -> Result<bool>;

    /// Returns `false` to be offered the blocks of the table instead.
    fn offer_table(&mut self, _table: &Table) -> Result<bool> {
        Ok(false)
    }

    fn is_full(&self) -> bool {
        false
    }
}

/// Writes the newest row of each key, given `inputs` newest first. If `output` becomes full, returns the next key.
pub(crate) fn merge_inputs(mut inputs: Vec<MergeInput<'_>>, output: &mut impl MergeOutput) -> Result<Option<Bytes>> {
    // The indexes of the inputs that have rows left, by descending key and index, so the next row is that of the last.
    let mut order = SmallVec::<[usize; 16]>::new();
    (0..inputs.len()).for_each(|index| insert_in_order(&mut order, index, &inputs));
    while let Some(first_index) = order.pop() {
        if output.is_full() {
            return Ok(inputs[first_index].get_key().map(Bytes::copy_from_slice));
        }
        while let Some(&index) = order.last()
            && inputs[index].get_key() == inputs[first_index].get_key()
        {
            order.pop();
            inputs[index].skip_row()?;
            insert_in_order(&mut order, index, &inputs);
        }
        match order.last() {
            Some(second_index) => {
                let [first, second] =
                    inputs.get_disjoint_mut([first_index, *second_index]).expect("the indexes differ");
                first.write_until(second.get_key(), output)?;
            }
            None => inputs[first_index].write_until(None, output)?,
        }
        insert_in_order(&mut order, first_index, &inputs);
    }
    Ok(None)
}

fn insert_in_order(order: &mut SmallVec<[usize; 16]>, index: usize, inputs: &[MergeInput<'_>]) {
    if let key @ Some(_) = inputs[index].get_key() {
        let position = order.iter().rposition(|other| (inputs[*other].get_key(), *other) > (key, index));
        order.insert(position.map_or(0, |position| position + 1), index);
    }
}

/// Passes the newest row of each key to `visit`, given `inputs` newest first, until it returns `Break`.
pub(crate) fn visit_merged_rows(
    inputs: Vec<MergeInput<'_>>,
    visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    let mut output = VisitorOutput { visit, flow: ControlFlow::Continue(()) };
    merge_inputs(inputs, &mut output)?;
    Ok(output.flow)
}

struct VisitorOutput<F> {
    visit: F,
    flow: ControlFlow<()>,
}

impl<F: FnMut(&[u8], Option<&[u8]>) -> Result<ControlFlow<()>>> MergeOutput for VisitorOutput<F> {
    fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.flow = (self.visit)(key, value)?;
        Ok(())
    }

    fn offer_block(&mut self, _: &IndexEntry<'_>, _: &[u8]) -> Result<bool> {
        Ok(false)
    }

    fn is_full(&self) -> bool {
        self.flow.is_break()
    }
}

/// Accepts everything and keeps nothing.
struct Discard;

impl MergeOutput for Discard {
    fn add_row(&mut self, _: &[u8], _: Option<&[u8]>) -> Result<()> {
        Ok(())
    }

    fn offer_block(&mut self, _: &IndexEntry<'_>, _: &[u8]) -> Result<bool> {
        Ok(true)
    }
}

pub(crate) enum MergeInput<'a> {
    Rows {
        next_row: Option<&'a Row>,
        remaining_rows: Box<RowCursor<'a>>,
    },
    /// Ascending and distinct.
    Slices(&'a [RowSlice<'a>]),
    Tables(TableInput<'a>),
}

impl<'a> MergeInput<'a> {
    pub fn from_row_map(rows: &'a RowMap, start: &[u8]) -> Self {
        let mut remaining_rows = Box::new(rows.iterate_from(start));
        Self::Rows { next_row: remaining_rows.next(), remaining_rows }
    }

    pub fn from_tables(run: &'a [Table], start: &[u8]) -> Result<Self> {
        let mut input = Self::Tables(TableInput {
            tables: &run[find_table(run, start)..],
            open_table: None,
            open_block: None,
            should_offer: true,
        });
        input.write_until(Some(start), &mut Discard)?;
        Ok(input)
    }

    /// Offers no table or block whole, so that the output compresses every row.
    pub fn from_uncompressed_tables(tables: &'a [Table]) -> Self {
        Self::Tables(TableInput { tables, open_table: None, open_block: None, should_offer: false })
    }

    #[inline]
    fn get_key(&self) -> Option<&[u8]> {
        match self {
            Self::Rows { next_row, .. } => next_row.map(Row::get_key),
            Self::Slices(rows) => rows.first().map(|row| row.key),
            Self::Tables(input) => input.get_key(),
        }
    }

    /// Writes the rows whose keys are less than `end`, or all rows, until `output` is full.
    fn write_until(&mut self, end: Option<&[u8]>, output: &mut impl MergeOutput) -> Result<()> {
        let is_before_end = |key: &[u8]| end.is_none_or(|end| key < end);
        while !output.is_full() && self.get_key().is_some_and(is_before_end) {
            self.write_next(is_before_end, output)?;
        }
        Ok(())
    }

    fn skip_row(&mut self) -> Result<()> {
        self.write_next(|_| false, &mut Discard)
    }

    /// Writes one row, or one block or table whose last key satisfies `is_before_end`.
    fn write_next(&mut self, is_before_end: impl Fn(&[u8]) -> bool, output: &mut impl MergeOutput) -> Result<()> {
        match self {
            Self::Rows { next_row, remaining_rows } => {
                let row = std::mem::replace(next_row, remaining_rows.next());
                row.map_or(Ok(()), |row| output.add_row(row.get_key(), row.get_value()))
            }
            Self::Slices(rows) => rows.split_off_first().map_or(Ok(()), |row| output.add_row(row.key, row.value)),
            Self::Tables(input) => input.write_next(is_before_end, output),
        }
    }
}

pub(crate) struct TableInput<'a> {
    /// Starts with the table of the next row.
    tables: &'a [Table],
    /// That table, unless it was read without its index.
    open_table: Option<Box<OpenTable>>,
    /// The block of the next row, and the index of that row.
    open_block: Option<(Block, usize)>,
    should_offer: bool,
}

struct OpenTable {
    contents: Bytes,
    index: Block,
    block_index: usize,
    /// The first key of the block at `block_index`.
    first_key: Bytes,
}

impl TableInput<'_> {
    #[inline]
    fn get_key(&self) -> Option<&[u8]> {
        match (&self.open_block, &self.open_table) {
            (Some((block, row_index)), _) => Some(block.get_key(*row_index)),
            (None, Some(open_table)) => Some(&open_table.first_key),
            (None, None) => self.tables.first().map(|table| &table.summary.first_key[..]),
        }
    }

    #[inline]
    fn write_next(&mut self, is_before_end: impl Fn(&[u8]) -> bool, output: &mut impl MergeOutput) -> Result<()> {
        if self.open_block.is_none() {
            self.open_or_offer_block(is_before_end, output)?;
        }
        let Some((block, row_index)) = &mut self.open_block else { return Ok(()) };
        output.add_row(block.get_key(*row_index), block.get_value(*row_index))?;
        *row_index += 1;
        if *row_index < block.get_row_count() { Ok(()) } else { self.advance_block() }
    }

    /// Sets `open_block`, unless `output` accepts the next table or block whole.
    fn open_or_offer_block(
        &mut self,
        is_before_end: impl Fn(&[u8]) -> bool,
        output: &mut impl MergeOutput,
    ) -> Result<()> {
        let table = &self.tables[0];
        let describe_corruption = |error: FormatError| table.describe_corruption(error);
        let can_offer = |last_key: &[u8]| self.should_offer && is_before_end(last_key);
        let open_table = match &mut self.open_table {
            Some(open_table) => open_table,
            None if can_offer(&table.summary.last_key) && output.offer_table(table)? => return self.advance_block(),
            None if table.summary.is_single_block && !can_offer(&table.summary.last_key) => {
                let range = table.offset..table.offset + table.summary.index_offset;
                let stored_block = table.source.read_range(range, ReadMode::Blocking)?;
                self.open_block = Some((Block::decode(&stored_block).map_err(describe_corruption)?, 0));
                return Ok(());
            }
            None => {
                let (contents, index) = table.read_with_index()?;
                let first_key = table.summary.first_key.clone();
                self.open_table.insert(Box::new(OpenTable { contents, index, block_index: 0, first_key }))
            }
        };
        let entry = IndexEntry::decode(&open_table.index, open_table.block_index)?;
        let stored_block = slice_checked(&open_table.contents, entry.stored_range.clone())?;
        if can_offer(entry.last_key) && output.offer_block(&entry, &stored_block)? {
            verify_checksum(&stored_block).map_err(describe_corruption)?;
            return self.advance_block();
        }
        self.open_block = Some((Block::decode(&stored_block).map_err(describe_corruption)?, 0));
        Ok(())
    }

    /// Moves to the next block of the open table, or else to the next table.
    fn advance_block(&mut self) -> Result<()> {
        self.open_block = None;
        match &mut self.open_table {
            Some(open_table) if open_table.block_index + 1 < open_table.index.get_row_count() => {
                open_table.block_index += 1;
                let entry = IndexEntry::decode(&open_table.index, open_table.block_index)?;
                open_table.first_key = open_table.index.share_bytes(entry.first_key);
            }
            _ => (self.tables, self.open_table) = (&self.tables[1..], None),
        }
        Ok(())
    }
}
