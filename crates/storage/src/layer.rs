//! A sorted, immutable set of changed rows in memory, and a cursor over it.

use crate::error::Result;
use crate::multipart::MultipartRun;
use crate::row_map::{Row, RowCursor, RowMap};
use crate::table::Table;
use crate::table::merge::{MergeInput, RowSlice};
use crate::table::reader::{Reader, RunCursor};
use crate::{ReadMode, ScanRange};
use bytes::Bytes;
use smallvec::SmallVec;
use std::sync::Arc;

/// It lasts for one read or one checkpoint, because no account includes what it retains.
pub(crate) enum Layer {
    Rows(RowMap),
    Multipart(Arc<MultipartRun>),
    /// Tables, and the length of their prefix that belongs to the layer.
    Ingested(Arc<Vec<Table>>, usize),
}

/// Newest first.
pub(crate) type Layers = SmallVec<[Layer; 2]>;

impl Layer {
    /// Returns the uncompressed bytes of the keys and values.
    fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Rows(rows) => rows.get_size_bytes(),
            Self::Multipart(run) => run.raw_bytes,
            Self::Ingested(tables, count) => tables[..*count].iter().map(|table| table.summary.raw_bytes).sum(),
        }
    }

    /// Returns `Some(None)` for a tombstone.
    #[inline]
    pub fn find_row(&self, key: &[u8], reader: Reader<'_>) -> Result<Option<Option<Bytes>>> {
        match self {
            Self::Rows(rows) => Ok(rows.get(key).map(Row::share_value)),
            Self::Multipart(run) => reader.find_row([run.get_tables(reader.mode)?], key),
            Self::Ingested(tables, count) => reader.find_row([&tables[..*count]], key),
        }
    }

    /// Returns `None` if `range` holds no row.
    #[inline]
    pub fn open_cursor<'a>(&'a self, range: ScanRange<'a>, reader: Reader<'_>) -> Result<Option<LayerCursor<'a>>> {
        let tables = match self {
            Self::Rows(rows) => {
                let mut cursor = rows.iterate_range(range);
                return Ok(cursor.next().map(|row| LayerCursor::Rows(row, cursor)));
            }
            Self::Multipart(run) => run.get_tables(reader.mode)?,
            Self::Ingested(tables, count) => &tables[..*count],
        };
        Ok(RunCursor::open(reader, tables, &range)?.map(LayerCursor::Run))
    }
}

/// Returns the rows of each layer from `start` on. Blocks.
pub(crate) fn open_merge_inputs<'a>(layers: &'a [Layer], start: &[u8]) -> Result<Vec<MergeInput<'a>>> {
    let open_input = |layer: &'a Layer| match layer {
        Layer::Rows(rows) => Ok(MergeInput::from_row_map(rows, start)),
        Layer::Multipart(run) => MergeInput::from_tables(run.get_tables(ReadMode::Blocking)?, start),
        Layer::Ingested(tables, count) => MergeInput::from_tables(&tables[..*count], start),
    };
    layers.iter().map(open_input).collect()
}

/// A row of one layer or run that lies in the range of a scan.
pub(crate) enum LayerCursor<'a> {
    Rows(&'a Row, RowCursor<'a>),
    Run(RunCursor<'a>),
}

impl LayerCursor<'_> {
    /// Precedes every use of the current row other than `get_key`.
    #[inline]
    pub fn load_row(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<()> {
        match self {
            Self::Rows(..) => Ok(()),
            Self::Run(cursor) => cursor.load_row(reader, range),
        }
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        match self {
            Self::Rows(row, _) => row.get_key(),
            Self::Run(cursor) => cursor.get_key(),
        }
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn get_value(&self) -> Option<&[u8]> {
        match self {
            Self::Rows(row, _) => row.get_value(),
            Self::Run(cursor) => cursor.get_value(),
        }
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn share_row(&self) -> Option<(Bytes, Bytes)> {
        match self {
            Self::Rows(row, _) => row.share_value().map(|value| (row.share_key(), value)),
            Self::Run(cursor) => cursor.share_row(),
        }
    }

    /// Returns `false` if the layer has no further row in `range`.
    #[inline]
    pub fn advance(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<bool> {
        match self {
            Self::Rows(row, cursor) => Ok(cursor.next().map(|next_row| *row = next_row).is_some()),
            Self::Run(cursor) => cursor.advance(reader, range),
        }
    }
}

/// What a checkpoint adds to one image.
#[derive(Clone, Copy, Default)]
pub(crate) struct NewRows<'a> {
    /// Ascending and distinct.
    pub newest_rows: &'a [RowSlice<'a>],
    /// Newest first.
    pub older_layers: &'a [Layer],
}

impl<'a> NewRows<'a> {
    pub fn is_empty(&self) -> bool {
        self.newest_rows.is_empty() && self.older_layers.is_empty()
    }

    pub fn get_size_bytes(&self) -> u64 {
        let newest_bytes: u64 = self.newest_rows.iter().map(RowSlice::get_size_bytes).sum();
        newest_bytes + self.older_layers.iter().map(Layer::get_size_bytes).sum::<u64>()
    }

    /// Blocks.
    pub fn open_merge_inputs(&self) -> Result<Vec<MergeInput<'a>>> {
        let mut inputs = open_merge_inputs(self.older_layers, &[])?;
        inputs.insert(0, MergeInput::Slices(self.newest_rows));
        Ok(inputs)
    }
}
