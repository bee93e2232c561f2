//! Reads through layers of unapplied writes down to a storage snapshot.

use super::empty_ranges::{EmptyRanges, build_successor_key};
use super::write_set::{CursorSerial, WriteSet, to_bounds};
use crate::work_meter::{TimeLimitExceeded, WorkMeter};
use bytes::Bytes;
use hearthdb_protocol::service::ProposalId;
use hearthdb_storage::{ExcerptRequest, ReadError, ReadMode, ScanRange, Snapshot};
use std::ops::Range;
use std::sync::Arc;

/// The estimated cost of one call to storage, and of comparing a deletion with the row that it hides.
pub(crate) const LOOKUP_NS: u64 = 500;
const SKIPPED_ROW_NS: u64 = 250;
/// A scan across deletions reads the lower layer in batches that double up to this size.
const MAX_LOWER_BATCH_ROWS: usize = 256;
/// A shorter run of deletions is cheaper to scan again than to record.
const MIN_RECORDED_DELETION_COUNT: usize = 16;

pub(crate) type Rows = Vec<(Bytes, Bytes)>;

fn compute_row_bytes((key, value): &(Bytes, Bytes)) -> usize {
    key.len() + value.len()
}

pub(crate) enum ScanError {
    Read(ReadError),
    TimeLimitExceeded,
}

impl From<TimeLimitExceeded> for ScanError {
    fn from(_: TimeLimitExceeded) -> Self {
        Self::TimeLimitExceeded
    }
}

/// One state of a database: applied data, and optionally the commits that are still being replicated.
#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: Arc<dyn Snapshot>,
    pub pending_writes: Option<Arc<WriteSet>>,
    /// A large commit that follows `pending_writes`.
    pub large_writes: Option<Arc<WriteSet>>,
    /// Views of one `ServingCopy` that have the same version have the same definitions. `None` if it is unknown.
    pub definitions_version: Option<ProposalId>,
}

impl View {
    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        match self.large_writes.iter().chain(&self.pending_writes).find_map(|writes| writes.get(key)) {
            Some(value) => Ok(value.clone()),
            None => self.snapshot.get(key, mode),
        }
    }

    /// Returns the unapplied writes to `keys`, the older ones first.
    pub fn iter_unapplied_writes<'a>(
        &'a self,
        keys: Range<&'a [u8]>,
    ) -> impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)> {
        let layers = self.pending_writes.iter().chain(&self.large_writes);
        layers.flat_map(move |writes| writes.iter_range(to_bounds(keys.start, keys.end)))
    }

    /// Reads `key` as if `writes` had been applied to this state.
    pub fn get_after(&self, writes: &WriteSet, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        writes.get(key).map_or_else(|| self.get(key, mode), |value| Ok(value.clone()))
    }

    /// Like `get_after`. See `Snapshot::get_excerpt`.
    pub fn get_excerpt_after(
        &self,
        writes: &WriteSet,
        key: &[u8],
        request: ExcerptRequest<'_>,
        mode: ReadMode,
    ) -> Result<Option<Bytes>, ReadError> {
        match self.list_layers(writes, None).into_iter().find_map(|(writes, _)| writes?.get(key)) {
            Some(value) => Ok(value.clone()),
            None => self.snapshot.get_excerpt(key, request, mode),
        }
    }

    /// Scans `range` as if `writes` had been applied to this state. Charges `meter` for the rows that it skips.
    /// See `Snapshot::scan_batch` for `max_bytes` and the result.
    pub fn scan_after(
        &self,
        writes: &WriteSet,
        empty_ranges: &mut EmptyRanges,
        (range, mut max_bytes): (ScanRange<'_>, usize),
        mode: ReadMode,
        meter: &WorkMeter,
        rows: &mut Rows,
    ) -> Result<bool, ScanError> {
        let layers = self.list_layers(writes, None);
        let scan = LayeredScan { snapshot: self.snapshot.as_ref(), mode, meter };
        let mut found_ranges = Vec::new();
        let max_row_count = rows.len().saturating_add(range.limit);
        let ScanRange { mut start, mut end, is_reverse, .. } = range;
        let result = loop {
            let skipped = empty_ranges.find_first_overlap(start, end, is_reverse);
            let part = match skipped {
                None => (start, end),
                Some((_, skipped_end)) if is_reverse => (skipped_end, end),
                Some((skipped_start, _)) => (start, skipped_start),
            };
            let part = ScanRange { start: part.0, end: part.1, is_reverse, limit: max_row_count - rows.len() };
            let first_index = rows.len();
            if part.start < part.end {
                match scan.scan_layers(&layers, part, max_bytes, rows, Some(&mut found_ranges)) {
                    Ok(true) => {}
                    result => break result,
                }
            }
            match skipped {
                None => break Ok(true),
                Some((skipped_start, _)) if is_reverse => end = skipped_start,
                Some((_, skipped_end)) => start = skipped_end,
            }
            max_bytes = max_bytes.saturating_sub(rows[first_index..].iter().map(compute_row_bytes).sum());
            if rows.len() == max_row_count || max_bytes == 0 {
                break Ok(false);
            }
            if let Err(error) = meter.charge_work_ns(LOOKUP_NS) {
                break Err(error.into());
            }
        };
        found_ranges.into_iter().for_each(|(start, end)| empty_ranges.add_range(start, end));
        result
    }

    /// Like `scan_after`, with the index entries that `writes` had when the cursor `serial` was opened.
    pub fn scan_cursor_snapshot(
        &self,
        writes: &WriteSet,
        serial: CursorSerial,
        (range, max_bytes): (ScanRange<'_>, usize),
        mode: ReadMode,
        meter: &WorkMeter,
        rows: &mut Rows,
    ) -> Result<bool, ScanError> {
        let scan = LayeredScan { snapshot: self.snapshot.as_ref(), mode, meter };
        scan.scan_layers(&self.list_layers(writes, Some(serial)), range, max_bytes, rows, None)
    }

    /// Returns whether `writes` or an unapplied commit changes a row of `range`.
    pub fn has_unapplied_writes(&self, writes: &WriteSet, range: ScanRange<'_>) -> bool {
        self.list_layers(writes, None)
            .iter()
            .filter_map(|layer| layer.0)
            .any(|writes| writes.overlaps_range(range.start, range.end))
    }

    fn list_layers<'a>(&'a self, writes: &'a WriteSet, serial: Option<CursorSerial>) -> [Layer<'a>; 3] {
        [(Some(writes), serial), (self.large_writes.as_deref(), None), (self.pending_writes.as_deref(), None)]
    }
}

/// Writes, and the cursor as of whose opening they are read.
type Layer<'a> = (Option<&'a WriteSet>, Option<CursorSerial>);

struct LayeredScan<'a> {
    snapshot: &'a dyn Snapshot,
    mode: ReadMode,
    meter: &'a WorkMeter,
}

impl LayeredScan<'_> {
    /// `layers` has the newest writes first. Adds the long runs of deletions that it passes to `empty_ranges`.
    fn scan_layers(
        &self,
        layers: &[Layer<'_>],
        range: ScanRange<'_>,
        max_bytes: usize,
        rows: &mut Rows,
        mut empty_ranges: Option<&mut Vec<(Vec<u8>, Vec<u8>)>>,
    ) -> Result<bool, ScanError> {
        let (writes, serial, lower_layers) = match layers {
            [] => return self.snapshot.scan_batch(range, max_bytes, self.mode, rows).map_err(ScanError::Read),
            [(Some(writes), serial), lower_layers @ ..] if writes.overlaps_range(range.start, range.end) => {
                (writes, *serial, lower_layers)
            }
            [_, lower_layers @ ..] => return self.scan_layers(lower_layers, range, max_bytes, rows, None),
        };
        let mut upper_range = writes.iter_range(to_bounds(range.start, range.end));
        let mut upper_rows =
            std::iter::from_fn(|| if range.is_reverse { upper_range.next_back() } else { upper_range.next() })
                .peekable();
        let (mut start, mut end) = (range.start.to_vec(), range.end.to_vec());
        let mut lower_rows = Rows::new().into_iter().peekable();
        let (mut batch_size, mut is_lower_exhausted) = (range.limit, false);
        let (first_index, max_row_count) = (rows.len(), rows.len().saturating_add(range.limit));
        let (mut deletion_count, mut size_bytes) = (0, 0);
        while rows.len() < max_row_count && size_bytes < max_bytes {
            if lower_rows.peek().is_none() && !is_lower_exhausted {
                let mut batch = Rows::new();
                let lower_range = ScanRange { start: &start, end: &end, limit: batch_size, ..range };
                is_lower_exhausted = self.scan_layers(lower_layers, lower_range, max_bytes, &mut batch, None)?;
                match batch.last() {
                    Some((key, _)) if range.is_reverse => end = key.to_vec(),
                    Some((key, _)) => start = build_successor_key(key),
                    None => {}
                }
                batch_size = batch_size.saturating_mul(2).min(MAX_LOWER_BATCH_ROWS.max(range.limit));
                lower_rows = batch.into_iter().peekable();
            }
            let lower_key = lower_rows.peek().map(|(key, _)| key);
            let is_next =
                |key: &Bytes| lower_key.is_none_or(|lower| if range.is_reverse { key >= lower } else { key <= lower });
            let row = if let Some((key, value)) = upper_rows.next_if(|(key, _)| is_next(key)) {
                let Some(value) =
                    serial.and_then(|serial| writes.find_replaced_write(key, serial)).unwrap_or(Some(value))
                else {
                    self.meter.charge_work_ns(SKIPPED_ROW_NS)?;
                    continue;
                };
                lower_rows.next_if(|(lower_key, _)| lower_key == key);
                let Some(value) = value else {
                    deletion_count += 1;
                    self.meter.charge_work_ns(SKIPPED_ROW_NS)?;
                    continue;
                };
                Some((key.clone(), value.clone()))
            } else {
                lower_rows.next()
            };
            // A short run at the edge of a known range is recorded once it has grown to the minimum.
            if let Some(empty_ranges) = &mut empty_ranges
                && std::mem::take(&mut deletion_count) >= MIN_RECORDED_DELETION_COUNT
            {
                let neighbors = [rows[first_index..].last(), row.as_ref()].map(|row| row.map(|(key, _)| key));
                let [below, above] = if range.is_reverse { [neighbors[1], neighbors[0]] } else { neighbors };
                let empty_start = below.map_or_else(|| range.start.to_vec(), |key| build_successor_key(key));
                empty_ranges.push((empty_start, above.map_or(range.end, |key| key).to_vec()));
            }
            let Some(row) = row else { return Ok(true) };
            size_bytes += compute_row_bytes(&row);
            rows.push(row);
        }
        Ok(false)
    }
}
