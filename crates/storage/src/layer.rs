//! A sorted, immutable set of changed rows in memory, and a cursor over it.

use crate::error::Result;
use crate::row_map::{Row, RowCursor, RowMap};
use crate::staging::StagedRun;
use crate::table::merge::MergeInput;
use crate::table::reader::{Reader, RunCursor};
use crate::{ReadMode, ScanRange};
use bytes::Bytes;
use std::sync::Arc;

#[derive(Clone)]
pub(crate) enum Layer {
    Rows(RowMap),
    Staged(Arc<StagedRun>),
}

impl Layer {
    /// Returns the uncompressed bytes of the keys and values.
    pub fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Rows(rows) => rows.get_size_bytes(),
            Self::Staged(run) => run.raw_bytes,
        }
    }

    /// Returns `Some(None)` for a tombstone.
    #[inline]
    pub fn find_row(&self, key: &[u8], reader: Reader<'_>) -> Result<Option<Option<Bytes>>> {
        match self {
            Self::Rows(rows) => Ok(rows.get(key).map(Row::share_value)),
            Self::Staged(run) => reader.find_row([run.get_tables(reader.mode)?], key),
        }
    }

    /// Returns `None` if `range` holds no row.
    #[inline]
    pub fn open_cursor<'a>(&'a self, range: ScanRange<'a>, reader: Reader<'_>) -> Result<Option<LayerCursor<'a>>> {
        Ok(match self {
            Self::Rows(rows) => {
                let mut cursor = rows.iterate_range(range);
                cursor.next().map(|row| LayerCursor::Rows(row, cursor))
            }
            Self::Staged(run) => {
                RunCursor::open(reader, run.get_tables(reader.mode)?, &range)?.map(LayerCursor::Staged)
            }
        })
    }
}

/// Returns the rows of each layer from `start` on. Blocks.
pub(crate) fn open_merge_inputs<'a>(layers: &'a [Layer], start: &[u8]) -> Result<Vec<MergeInput<'a>>> {
    let open_input = |layer: &'a Layer| match layer {
        Layer::Rows(rows) => Ok(MergeInput::from_row_map(rows, start)),
        Layer::Staged(run) => MergeInput::from_tables(run.get_tables(ReadMode::Blocking)?, start),
    };
    layers.iter().map(open_input).collect()
}

/// A row of one layer that lies in the range of a scan.
pub(crate) enum LayerCursor<'a> {
    Rows(&'a Row, RowCursor<'a>),
    Staged(RunCursor<'a>),
}

impl LayerCursor<'_> {
    #[inline]
    pub fn get_key(&self) -> &[u8] {
        match self {
            Self::Rows(row, _) => row.get_key(),
            Self::Staged(cursor) => cursor.get_key(),
        }
    }

    /// Returns `None` for a tombstone.
    #[inline]
    pub fn share_row(&self) -> Option<(Bytes, Bytes)> {
        match self {
            Self::Rows(row, _) => row.share_value().map(|value| (row.share_key(), value)),
            Self::Staged(cursor) => cursor.share_row(),
        }
    }

    /// Returns `false` if the layer has no further row in `range`.
    #[inline]
    pub fn advance(&mut self, reader: Reader<'_>, range: &ScanRange<'_>) -> Result<bool> {
        match self {
            Self::Rows(row, cursor) => Ok(cursor.next().map(|next_row| *row = next_row).is_some()),
            Self::Staged(cursor) => cursor.advance(reader, range),
        }
    }
}
