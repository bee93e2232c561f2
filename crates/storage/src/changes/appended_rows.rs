//! The rows of one keyspace in the order of their writes. The *version* of a row is its position in that order, from 1.
//!
//! A checkpoint sorts slices of the arena. A snapshot takes a `RowsView`.
//!
//! ```text
//! row:  u32 key length, u32 value length or `TOMBSTONE_LENGTH`, key, value
//! ```

use super::ViewAccounts;
use super::arena::{Arena, Chain};
use super::rows_view::{RowsView, SharedRows};
use crate::KeyspaceId;
use crate::row_map::Version;
use crate::table::merge::RowSlice;
use bytes::Buf;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

const ROW_HEADER_BYTES: usize = 8;
const TOMBSTONE_LENGTH: u32 = u32::MAX;

/// The end of a prefix of the rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    pub offset: usize,
    pub row_count: usize,
}

impl Position {
    pub fn get_size_bytes(self) -> u64 {
        (self.offset - self.row_count * ROW_HEADER_BYTES) as u64
    }

    /// Returns the version of the last row.
    pub fn get_version(self) -> Version {
        self.row_count.try_into().expect("a keyspace has fewer than 2^32 unwritten rows")
    }
}

#[derive(Default)]
pub(crate) struct AppendedRows {
    chain: Chain,
    row_count: usize,
    shared: OnceLock<Arc<SharedRows>>,
}

impl AppendedRows {
    #[inline]
    pub(super) fn append_row(&mut self, arena: &mut Arena, key: &[u8], value: Option<&[u8]>) {
        let lengths = [key.len() as u32, value.map_or(TOMBSTONE_LENGTH, |value| value.len() as u32)];
        arena.append(&mut self.chain, &[lengths.map(u32::to_le_bytes).as_flattened(), key, value.unwrap_or_default()]);
        self.row_count += 1;
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    fn get_end(&self) -> Position {
        Position { offset: self.chain.get_length(), row_count: self.row_count }
    }

    /// Returns the bytes of the keys and values, including those of replaced rows.
    pub fn get_size_bytes(&self) -> u64 {
        self.get_end().get_size_bytes()
    }

    pub fn prefetch_newest_rows(&self) {
        self.chain.prefetch_newest_record();
    }

    /// Replaces the contents of `rows` by the newest row of each key, in ascending order.
    pub fn sort_rows<'a>(&'a self, rows: &mut Vec<RowSlice<'a>>) {
        rows.clear();
        rows.reserve(self.row_count);
        decode_rows(&self.chain, 0..self.chain.get_length(), rows, |row| row);
        rows.sort_by(RowSlice::compare_keys);
        rows.dedup_by(|older, newer| older.compare_keys(newer).is_eq());
    }

    /// Returns `None` if there are no rows.
    pub(super) fn get_view(&self, keyspace: KeyspaceId, accounts: &Arc<ViewAccounts>) -> Option<RowsView> {
        let create_shared = || SharedRows::new(keyspace, accounts);
        (self.row_count > 0).then(|| self.shared.get_or_init(create_shared).add_view(&self.chain, self.get_end()))
    }
}

impl Clone for AppendedRows {
    /// Shares the rows, but not their index.
    fn clone(&self) -> Self {
        Self { chain: self.chain.clone(), row_count: self.row_count, shared: OnceLock::new() }
    }
}

impl Drop for AppendedRows {
    /// Blocks if views remain.
    fn drop(&mut self) {
        if let Some(shared) = self.shared.get().filter(|shared| Arc::strong_count(shared) > 1) {
            shared.release_arena();
        }
    }
}

fn read_lengths(row: &mut impl Buf) -> (usize, Option<usize>) {
    let (key_length, value_length) = (row.get_u32_le(), row.get_u32_le());
    (key_length as usize, (value_length != TOMBSTONE_LENGTH).then_some(value_length as usize))
}

/// Appends the rows at `range` of `chain` to `rows`, newest first.
pub(super) fn decode_rows<'a, T>(
    chain: &'a Chain,
    range: Range<usize>,
    rows: &mut Vec<T>,
    convert_row: impl Fn(RowSlice<'a>) -> T,
) {
    for mut piece in chain.iterate_pieces(range) {
        let start = rows.len();
        while !piece.is_empty() {
            let (key_length, value_length) = read_lengths(&mut piece);
            let mut take_field = |length| piece.split_off(..length).expect("a piece has whole rows");
            rows.push(convert_row(RowSlice::new(take_field(key_length), value_length.map(take_field))));
        }
        rows[start..].reverse();
    }
}
