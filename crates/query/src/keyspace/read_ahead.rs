//! Serves a long run of point reads with ascending or descending keys from scans.
//!
//! A scanned row costs about a tenth of a point read. Such runs are common: the entries of one indexed value or one search
//! are in the order of `_id`, and an index on a date usually is.
//!
//! # Invariants
//! - `rows` has every row from its first key to its last, so a key between them that it lacks does not exist.
//! - Only a read command outside a transaction uses it. So no write outdates `rows`, and the additional reads cause no conflict.

use bytes::Bytes;
use hearthdb_document::key_encoding::KeyBuffer;

use super::{KeyRange, decode_prefix, encode_prefix};
use crate::{Interrupt, KeyValueAccess};

/// The first scan follows this many reads in one direction. The number grows after each scan that has saved nothing.
const INITIAL_RUN_LENGTH: usize = 32;
const MAX_SCAN_ROWS: usize = 256;
const TARGET_SCAN_BYTES: usize = 256 << 10;
/// A scan has saved time if at least one in this many of its rows was read.
const ROWS_PER_POINT_READ: usize = 8;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// In the order of the run.
    rows: Vec<(Bytes, Bytes)>,
    is_reverse: bool,
    /// The index in `rows` after the latest hit.
    next_index: usize,
    hit_count: usize,
    /// That of the latest read that `rows` did not serve.
    previous_key: KeyBuffer,
    run_length: usize,
    /// The number of scans that have saved nothing.
    wasted_scan_count: u32,
    /// The size of the largest recent value. It halves with each scan.
    value_bytes: usize,
}

impl ReadAhead {
    /// `key` must be that of a document or an index entry. `read_point` reads only that row.
    pub fn read_row(
        &mut self,
        access: &mut dyn KeyValueAccess,
        key: &[u8],
        read_point: impl FnOnce(&mut dyn KeyValueAccess) -> Result<Option<Bytes>, Interrupt>,
    ) -> Result<Option<Bytes>, Interrupt> {
        let value = match self.find_row(key) {
            Some(value) => value,
            None if self.record_miss(key) => self.scan_rows(access, key)?,
            None => read_point(access)?,
        };
        self.value_bytes = self.value_bytes.max(value.as_ref().map_or(0, Bytes::len));
        Ok(value)
    }

    /// Returns `None` if `key` is outside `rows`.
    #[inline]
    fn find_row(&mut self, key: &[u8]) -> Option<Option<Bytes>> {
        let compare = |row: &(Bytes, Bytes)| if self.is_reverse { key.cmp(&row.0) } else { row.0[..].cmp(key) };
        let is_next = self.rows.get(self.next_index).is_some_and(|row| row.0 == key);
        match if is_next { Ok(self.next_index) } else { self.rows.binary_search_by(compare) } {
            Ok(index) => {
                (self.next_index, self.hit_count) = (index + 1, self.hit_count + 1);
                Some(Some(self.rows[index].1.clone()))
            }
            Err(index) => (index > 0 && index < self.rows.len()).then_some(None),
        }
    }

    /// Returns whether a scan from `key` is likely to serve the next reads.
    fn record_miss(&mut self, key: &[u8]) -> bool {
        let is_same_table = !self.previous_key.is_empty() && decode_prefix(key) == decode_prefix(&self.previous_key);
        let is_reverse = key < &self.previous_key[..];
        self.previous_key.clear();
        self.previous_key.extend_from_slice(key);
        if !self.rows.is_empty() && self.hit_count * ROWS_PER_POINT_READ < self.rows.len() {
            (self.wasted_scan_count, self.run_length) = (self.wasted_scan_count + 1, 0);
        }
        self.rows.clear();
        self.run_length = if is_same_table && is_reverse == self.is_reverse { self.run_length + 1 } else { 0 };
        self.is_reverse = is_reverse;
        self.run_length >= INITIAL_RUN_LENGTH << (2 * self.wasted_scan_count).min(20)
            && self.value_bytes <= TARGET_SCAN_BYTES / ROWS_PER_POINT_READ
    }

    /// Fills `rows` from `key` on, and returns the value of `key`.
    fn scan_rows(&mut self, access: &mut dyn KeyValueAccess, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        let KeyRange { start, end } = KeyRange::from_prefix(encode_prefix(decode_prefix(key)));
        let (successor, end) = ([key, &[0]].concat(), end.unwrap_or_default());
        let (start, end) = if self.is_reverse { (&start[..], &successor[..]) } else { (key, &end[..]) };
        let limit = (TARGET_SCAN_BYTES / self.value_bytes.max(1)).min(MAX_SCAN_ROWS);
        access.scan_batch(start, end, self.is_reverse, limit, &mut self.rows)?;
        // Otherwise each further scan could decompress a large row that the statement does not need.
        let value_bytes = self.rows.iter().map(|(_, value)| value.len()).fold(self.value_bytes / 2, usize::max);
        (self.next_index, self.hit_count, self.value_bytes) = (0, 0, value_bytes);
        Ok(self.find_row(key).flatten())
    }
}
