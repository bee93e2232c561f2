//! A snapshot of one keyspace: its changes in memory, above its ingested tables and its stored rows.

use crate::changes::KeyspaceChanges;
use crate::error::{Result, StorageError};
use crate::result_cache::CachedKeyspace;
use crate::row_map::{Row, RowCursor, RowMap};
use crate::shard_directory::ShardDirectory;
use crate::table::Table;
use crate::table::chunk::encode_chunk;
use crate::table::merge::MergeInput;
use crate::table::reader::{RowVisitor, get_max_skipped_rows};
use crate::{ExportChunk, ReadError, ReadMode, ScanRange, Snapshot};
use bytes::Bytes;
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::Arc;

pub(crate) struct LayeredSnapshot {
    directory: Arc<ShardDirectory>,
    /// Newest first.
    changed_rows: SmallVec<[RowMap; 2]>,
    ingested_tables: Vec<Table>,
    stored: Option<Arc<CachedKeyspace>>,
    is_dropped: bool,
}

impl LayeredSnapshot {
    pub fn new(directory: &Arc<ShardDirectory>) -> Self {
        let directory = directory.clone();
        Self { directory, changed_rows: SmallVec::new(), ingested_tables: Vec::new(), stored: None, is_dropped: false }
    }

    /// Adds `changes`, whose rows are `rows`, below those added so far.
    pub fn add_changes(&mut self, rows: RowMap, changes: &KeyspaceChanges) {
        if self.is_dropped {
            return;
        }
        if !rows.is_empty() {
            self.changed_rows.push(rows);
        }
        if !changes.ingested_tables.is_empty() {
            self.ingested_tables.splice(..0, changes.ingested_tables.iter().cloned());
        }
        self.is_dropped = changes.is_dropped;
    }

    pub fn add_stored(mut self, stored: Arc<CachedKeyspace>) -> Self {
        self.stored = (!self.is_dropped).then_some(stored);
        self
    }

    fn report_failure<T>(&self, result: Result<T>) -> Result<T, ReadError> {
        result.map_err(|error| self.directory.report_error(error))
    }

    /// Visits the stored rows and the ingested ones, which follow them.
    fn scan_unchanged(&self, range: ScanRange<'_>, mode: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        for is_ingested in [range.is_reverse, !range.is_reverse] {
            let flow = match &self.stored {
                Some(stored) if !is_ingested => stored.scan(range, mode, visit)?,
                _ if is_ingested && !self.ingested_tables.is_empty() => {
                    self.directory.resources.get_reader(mode).scan([&self.ingested_tables[..]], range, visit)?
                }
                _ => continue,
            };
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        let mut inputs: Vec<_> = self.changed_rows.iter().map(|rows| MergeInput::from_row_map(rows, start)).collect();
        inputs.push(MergeInput::from_tables(&self.ingested_tables, start)?);
        if let Some(cached) = &self.stored {
            inputs.extend(cached.stored.open_merge_inputs(start)?);
        }
        Ok(inputs)
    }
}

impl Snapshot for LayeredSnapshot {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        if let Some(row) = self.changed_rows.iter().find_map(|rows| rows.get(key)) {
            return Ok(row.share_value());
        }
        if self.ingested_tables.first().is_some_and(|table| key >= &table.summary.first_key[..]) {
            return self
                .report_failure(self.directory.resources.get_reader(mode).get([&self.ingested_tables[..]], key));
        }
        self.report_failure(self.stored.as_ref().map_or(Ok(None), |stored| stored.get(key, mode)))
    }

    fn scan(&self, range: ScanRange<'_>, mode: ReadMode, rows: &mut Vec<(Bytes, Bytes)>) -> Result<(), ReadError> {
        if range.limit == 0 || range.start >= range.end {
            return Ok(());
        }
        let initial_row_count = rows.len();
        let mut scan = Scan::new(&self.changed_rows, range, mode, rows);
        let result = self.scan_unchanged(range, mode, &mut |key, value| scan.emit_through(Some((key, value))));
        let result = result.and_then(|flow| scan.finish(flow));
        if result.is_err() {
            rows.truncate(initial_row_count);
        }
        self.report_failure(result)
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError> {
        let stored_bytes = self.stored.as_ref().map_or(Ok(0), |cached| cached.stored.estimate_size_bytes(mode));
        let ingested_bytes: u64 = self.ingested_tables.iter().map(|table| table.summary.raw_bytes).sum();
        let changed_bytes: u64 = self.changed_rows.iter().map(RowMap::get_size_bytes).sum();
        Ok(self.report_failure(stored_bytes)? + ingested_bytes + changed_bytes)
    }

    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError> {
        let inputs = self.open_merge_inputs(&position.unwrap_or_default());
        self.report_failure(
            inputs.and_then(|inputs| encode_chunk(inputs, self.directory.resources.sizes, target_bytes)),
        )
    }
}

/// Merges the changed rows into the stream of unchanged ones.
struct Scan<'a> {
    range: ScanRange<'a>,
    /// The next row and the remainder of each layer that is not exhausted, newest first.
    layers: SmallVec<[(&'a Row, RowCursor<'a>); 2]>,
    rows: &'a mut Vec<(Bytes, Bytes)>,
    final_row_count: usize,
    remaining_skip_count: usize,
}

impl<'a> Scan<'a> {
    fn new(layers: &'a [RowMap], range: ScanRange<'a>, mode: ReadMode, rows: &'a mut Vec<(Bytes, Bytes)>) -> Self {
        let cursors = layers.iter().map(|layer| layer.iterate_range(range));
        Self {
            range,
            layers: cursors.filter_map(|mut cursor| Some((cursor.next()?, cursor))).collect(),
            final_row_count: rows.len().saturating_add(range.limit),
            rows,
            remaining_skip_count: get_max_skipped_rows(mode),
        }
    }

    /// Emits the changed rows that precede `unchanged_row`, or all if it is `None`, and then that row or its replacement.
    fn emit_through(&mut self, unchanged_row: Option<(Bytes, Bytes)>) -> ControlFlow<()> {
        let range = self.range;
        let compare_rows = |left: &&Row, right: &&Row| range.compare_keys(left.get_key(), right.get_key());
        while let Some(row) = self.layers.iter().map(|(row, _)| *row).min_by(compare_rows) {
            let order =
                unchanged_row.as_ref().map_or(Ordering::Less, |(key, _)| range.compare_keys(row.get_key(), key));
            if order.is_gt() {
                break;
            }
            match row.share_value() {
                Some(value) => self.emit_row((row.share_key(), value))?,
                None if self.remaining_skip_count == 0 => return ControlFlow::Break(()),
                None => self.remaining_skip_count -= 1,
            }
            self.layers.retain(|(head, cursor)| {
                let is_consumed = std::ptr::eq(*head, row) || head.get_key() == row.get_key();
                !is_consumed || cursor.next().map(|next_row| *head = next_row).is_some()
            });
            if order.is_eq() {
                return ControlFlow::Continue(());
            }
        }
        unchanged_row.map_or(ControlFlow::Continue(()), |row| self.emit_row(row))
    }

    fn emit_row(&mut self, row: (Bytes, Bytes)) -> ControlFlow<()> {
        self.rows.push(row);
        if self.rows.len() < self.final_row_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }

    /// Takes the result of the last `emit_through`. A break before the limit means that too many rows were skipped.
    fn finish(mut self, flow: ControlFlow<()>) -> Result<()> {
        let is_stopped = flow.is_break() || self.emit_through(None).is_break();
        if is_stopped && self.rows.len() < self.final_row_count { Err(StorageError::WouldBlock) } else { Ok(()) }
    }
}
