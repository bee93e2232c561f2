//! A sorted, copy-on-write map of changed rows.

use crate::ScanRange;
use bytes::Bytes;
use smallvec::SmallVec;
use std::ops::Bound;

/// A key with a value or a tombstone.
#[derive(Clone)]
pub(crate) struct Row {
    /// The key, followed by the value.
    data: Bytes,
    key_length: u32,
    is_tombstone: bool,
}

impl Row {
    pub fn new(data: Bytes, key_length: usize, is_tombstone: bool) -> Self {
        Self { data, key_length: key_length as u32, is_tombstone }
    }

    pub fn copy_from(key: &[u8], value: Option<&[u8]>) -> Self {
        Self::new([key, value.unwrap_or_default()].concat().into(), key.len(), value.is_none())
    }

    pub fn get_key(&self) -> &[u8] {
        &self.data[..self.key_length as usize]
    }

    pub fn get_value(&self) -> Option<&[u8]> {
        (!self.is_tombstone).then(|| &self.data[self.key_length as usize..])
    }

    pub fn share_key(&self) -> Bytes {
        self.data.slice(..self.key_length as usize)
    }

    pub fn share_value(&self) -> Option<Bytes> {
        (!self.is_tombstone).then(|| self.data.slice(self.key_length as usize..))
    }
}
// MAP
pub(crate) const ROW_OVERHEAD_BYTES: usize = 128;
type Key = SmallVec<[u8; 32]>;
#[derive(Clone, Default)]
pub(crate) struct RowMap {
    map: imbl::OrdMap<Key, Row>,
    size_bytes: usize,
}
pub(crate) struct RowCursor<'a> {
    range: ScanRange<'a>,
    rows: imbl::ordmap::RangedIter<'a, Key, Row, imbl::shared_ptr::DefaultSharedPtr>,
}
impl<'a> Iterator for RowCursor<'a> {
    type Item = &'a Row;
    fn next(&mut self) -> Option<&'a Row> {
        self.range.take_next(&mut self.rows).map(|(_, row)| row)
    }
}
impl RowMap {
    pub fn is_empty(&self) -> bool {
        self.map.is_empty()
    }
    /// Returns the bytes of the keys and values.
    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes as u64
    }
    pub fn insert(&mut self, row: Row) {
        self.size_bytes += row.data.len();
        self.size_bytes -= self.map.insert(Key::from_slice(row.get_key()), row).map_or(0, |row| row.data.len());
    }
    pub fn get(&self, key: &[u8]) -> Option<&Row> {
        self.map.get(key)
    }
    pub fn iterate_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = &'a Row> + use<'a> {
        self.map.range::<_, [u8]>((Bound::Included(start), Bound::Unbounded)).map(|(_, row)| row)
    }
    pub fn iterate_range<'a>(&'a self, range: ScanRange<'a>) -> RowCursor<'a> {
        RowCursor { range, rows: self.map.range::<_, [u8]>((Bound::Included(range.start), Bound::Excluded(range.end))) }
    }
}
