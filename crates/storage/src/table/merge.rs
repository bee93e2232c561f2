//! Merges sorted inputs, in the largest units that it can. Blocks, and bypasses the block cache.
//!
//! A table or a block whose key range no other input touches is offered to the output whole, and is opened only if the
//! output declines. The cost of a merge therefore follows the changed key ranges rather than the size of the inputs.

use super::block::Block;
use super::{IndexEntry, Table, find_table, slice_checked};
use crate::FormatError;
use crate::codec::verify_checksum;
use crate::error::Result;
use crate::row_map::{Row, RowCursor, RowMap};
use bytes::Bytes;
use std::ops::ControlFlow;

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
    loop {
        inputs.retain(|input| input.get_key().is_some());
        let find_smallest = |excluded_index| {
            (0..inputs.len())
                .filter(|index| Some(*index) != excluded_index)
                .min_by_key(|index| inputs[*index].get_key())
        };
        let Some(first_index) = find_smallest(None) else { return Ok(None) };
        if output.is_full() {
            return Ok(inputs[first_index].get_key().map(Bytes::copy_from_slice));
        }
        let Some(second_index) = find_smallest(Some(first_index)) else {
            inputs[first_index].write_until(None, output)?;
            continue;
        };
        let [first, second] = inputs.get_disjoint_mut([first_index, second_index]).expect("the indexes differ");
        if first.get_key() == second.get_key() {
            second.skip_row()?;
        } else {
            first.write_until(second.get_key(), output)?;
        }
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
    Rows { next_row: Option<&'a Row>, remaining_rows: Box<RowCursor<'a>> },
    Tables(TableInput<'a>),
}

impl<'a> MergeInput<'a> {
    pub fn from_row_map(rows: &'a RowMap, start: &[u8]) -> Self {
        let mut remaining_rows = Box::new(rows.iterate_from(start));
        Self::Rows { next_row: remaining_rows.next(), remaining_rows }
    }

    pub fn from_tables(run: &'a [Table], start: &[u8]) -> Result<Self> {
        let mut input = Self::Tables(TableInput { tables: &run[find_table(run, start)..], open_table: None });
        input.write_until(Some(start), &mut Discard)?;
        Ok(input)
    }

    fn get_key(&self) -> Option<&[u8]> {
        match self {
            Self::Rows { next_row, .. } => next_row.map(Row::get_key),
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
            Self::Tables(input) => input.write_next(is_before_end, output),
        }
    }
}

pub(crate) struct TableInput<'a> {
    /// Starts with the open table, if there is one.
    tables: &'a [Table],
    open_table: Option<Box<OpenTable>>,
}

struct OpenTable {
    contents: Bytes,
    index: Block,
    block_index: usize,
    /// The first key of the block at `block_index`.
    first_key: Vec<u8>,
    /// That block and the index of its next row.
    open_block: Option<(Block, usize)>,
}

impl TableInput<'_> {
    fn get_key(&self) -> Option<&[u8]> {
        match self.open_table.as_deref() {
            Some(OpenTable { open_block: Some((block, row_index)), .. }) => Some(block.get_key(*row_index)),
            Some(open_table) => Some(&open_table.first_key),
            None => self.tables.first().map(|table| &table.summary.first_key[..]),
        }
    }

    fn write_next(&mut self, is_before_end: impl Fn(&[u8]) -> bool, output: &mut impl MergeOutput) -> Result<()> {
        let table = &self.tables[0];
        let describe_damage = |error: FormatError| table.describe_damage(error);
        let open_table = match &mut self.open_table {
            Some(open_table) => open_table,
            None if is_before_end(&table.summary.last_key) && output.offer_table(table)? => {
                self.tables = &self.tables[1..];
                return Ok(());
            }
            None => {
                let (contents, index) = table.read_with_index()?;
                let first_key = table.summary.first_key.to_vec();
                self.open_table.insert(Box::new(OpenTable {
                    contents,
                    index,
                    block_index: 0,
                    first_key,
                    open_block: None,
                }))
            }
        };
        if open_table.open_block.is_none() {
            let entry = IndexEntry::decode(&open_table.index, open_table.block_index)?;
            let stored_block = slice_checked(&open_table.contents, entry.stored_range.clone())?;
            if is_before_end(entry.last_key) && output.offer_block(&entry, &stored_block)? {
                verify_checksum(&stored_block).map_err(describe_damage)?;
            } else {
                open_table.open_block = Some((Block::decode(&stored_block).map_err(describe_damage)?, 0));
            }
        }
        if let Some((block, row_index)) = &mut open_table.open_block {
            output.add_row(block.get_key(*row_index), block.get_value(*row_index))?;
            *row_index += 1;
            if *row_index < block.get_row_count() {
                return Ok(());
            }
            open_table.open_block = None;
        }
        open_table.block_index += 1;
        if open_table.block_index < open_table.index.get_row_count() {
            IndexEntry::decode(&open_table.index, open_table.block_index)?
                .first_key
                .clone_into(&mut open_table.first_key);
        } else {
            *self = Self { tables: &self.tables[1..], open_table: None };
        }
        Ok(())
    }
}
