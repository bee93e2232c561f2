//! A snapshot that queries its keyspace's working set first, and adds to it what it had to read elsewhere.

use super::WorkingSet;
use super::neighbours::MIN_NEIGHBOUR_COUNT;
use super::rows::Version;
use crate::layered_snapshot::LayeredSnapshot;
use crate::{ExcerptRequest, ExportChunk, ReadError, ReadMode, RowVisitor, ScanRange, Snapshot};
use bytes::Bytes;
use std::sync::Arc;

/// A longer scan is a pass over a collection, which is rarely repeated soon.
const MAX_SCAN_ROW_COUNT: usize = 64;
/// A miss also loads neighbours on each side, up to this size.
const MAX_NEIGHBOUR_BYTES: usize = 3 << 10;
/// The scan for them is a waste if the keys are random. Each neighbour costs one more unit of credit.
const NEIGHBOUR_SCAN_COST: usize = 12;

pub(crate) struct ResidentSnapshot {
    pub(super) working_set: Arc<WorkingSet>,
    pub(super) version: Version,
    /// Has all rows of `version`.
    pub(super) layered: LayeredSnapshot,
}

/// Returns the least key above all that start with `prefix`.
fn find_prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    let last_index = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
    Some([&prefix[..last_index], &[prefix[last_index] + 1]].concat())
}

impl ResidentSnapshot {
    fn load_row(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        let value = self.layered.get(key, mode)?;
        self.working_set.fill_rows(1, |rows| rows.add_row(key, value.as_deref(), self.version));
        self.load_neighbours(key, key, value.as_ref().map(Bytes::len));
        Ok(value)
    }

    /// Loads the rows before `start` and from `end` on, after a miss between them has found rows of up to `value_bytes`, or none.
    ///
    /// The miss has paid for their blocks, and reads tend to stay close to each other. An absent key is usually about to
    /// be inserted, and so is its neighbour later. Keys with another first byte belong to unrelated data.
    fn load_neighbours(&self, start: &[u8], end: &[u8], value_bytes: Option<usize>) {
        let Some(first_byte) = start.get(..1).filter(|_| value_bytes < Some(MAX_NEIGHBOUR_BYTES / 4)) else { return };
        let min_count = if value_bytes.is_none() { MIN_NEIGHBOUR_COUNT } else { 0 };
        let (upper_bound, mut rows) = (find_prefix_end(first_byte).unwrap_or_default(), Vec::new());
        for (start, end, is_reverse) in [(first_byte, start, true), (end, &upper_bound, false)] {
            // Then the neighbours were loaded before, and sweeps have kept what was worth it.
            let key = if is_reverse { end } else { start };
            if self.working_set.fill_rows(0, |rows| rows.knows_neighbour(key, is_reverse)) != Some(false) {
                continue;
            }
            let limit = self.working_set.totals.neighbour_limits.select_limit(first_byte[0], is_reverse).max(min_count);
            if limit == 0 || start >= end || !self.working_set.spend_spare_credit(NEIGHBOUR_SCAN_COST) {
                continue;
            }
            let mut range = ScanRange { start, end, is_reverse, limit };
            rows.clear();
            rows.reserve(limit);
            // The read has its result, so a failure only leaves some neighbours unknown.
            if self.layered.scan_prefix(range, MAX_NEIGHBOUR_BYTES, ReadMode::NonBlocking, &mut rows) != Ok(true) {
                range.limit = rows.len();
            }
            if range.limit > 0 {
                self.working_set.fill_rows(rows.len(), |resident| resident.add_neighbours(range, &rows, self.version));
            }
        }
    }
}

impl Snapshot for ResidentSnapshot {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        match self.working_set.read_rows(|rows| rows.get(key, self.version)) {
            Some(value) => Ok(value),
            None => self.load_row(key, mode),
        }
    }

    fn get_excerpt(&self, key: &[u8], request: ExcerptRequest<'_>, mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        if let Some(value) = self.working_set.read_rows(|rows| rows.get_excerpt(key, request, self.version)) {
            return Ok(value);
        }
        let value = self.layered.get(key, mode)?;
        self.working_set.fill_rows(1, |rows| rows.add_excerpt(key, value.as_deref(), request, self.version));
        self.load_neighbours(key, key, value.as_ref().map(Bytes::len));
        Ok(value)
    }

    /// A hit ignores `max_bytes`, because a working set is small.
    fn scan_batch(
        &self,
        mut range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        if range.limit == 0 || range.start >= range.end {
            return Ok(range.limit > 0);
        }
        let initial_row_count = rows.len();
        if self.working_set.read_rows(|resident| resident.scan(range, self.version, rows).then_some(())).is_some() {
            return Ok(rows.len() - initial_row_count < range.limit);
        }
        let is_complete = self.layered.scan_batch(range, max_bytes, mode, rows)?;
        let result = &rows[initial_row_count..];
        if !is_complete {
            range.limit = result.len();
        }
        if result.len() <= MAX_SCAN_ROW_COUNT {
            self.working_set.fill_rows(result.len() + 1, |resident| resident.add_scan(range, result, self.version));
            let last_key = result.last().filter(|_| !is_complete).map(|(key, _)| &key[..]);
            let start = last_key.filter(|_| range.is_reverse).unwrap_or(range.start);
            let end = last_key.filter(|_| !range.is_reverse).unwrap_or(range.end);
            self.load_neighbours(start, end, result.iter().map(|(_, value)| value.len()).max());
        }
        Ok(is_complete)
    }

    fn visit_rows(&self, range: ScanRange<'_>, mode: ReadMode, visit: &mut RowVisitor<'_>) -> Result<(), ReadError> {
        self.layered.visit_rows(range, mode, visit)
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError> {
        self.layered.estimate_size_bytes(mode)
    }

    fn estimate_stored_bytes(&self) -> Result<u64, ReadError> {
        self.layered.estimate_stored_bytes()
    }

    fn is_revoked(&self) -> bool {
        self.layered.is_revoked()
    }

    fn raise_priority(&self) {
        self.layered.raise_priority();
    }

    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError> {
        self.layered.export_chunk(position, target_bytes)
    }
}
