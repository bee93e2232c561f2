//! A snapshot of one keyspace: its changes in memory, above its ingested tables and its stored rows.

use crate::changes::ChangeSet;
use crate::error::{Result, StorageError};
use crate::image::lazy_image::LazyImage;
use crate::layer::{Layer, LayerCursor, open_merge_inputs};
use crate::shard_directory::ShardDirectory;
use crate::table::Table;
use crate::table::chunk::encode_chunk;
use crate::table::merge::MergeInput;
use crate::table::reader::{Reader, RowVisitor, get_max_skipped_rows};
use crate::{ExportChunk, KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot};
use bytes::Bytes;
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::Arc;

/// A scan compares the next row of every layer, and opening a staged layer decodes a block.
const MAX_NON_BLOCKING_LAYER_COUNT: usize = 64;
/// Freeing more changed rows than this takes over 0.1 ms.
const MAX_INLINE_FREED_BYTES: u64 = 128 << 10;

pub(crate) struct LayeredSnapshot {
    directory: Arc<ShardDirectory>,
    /// Newest first.
    layers: SmallVec<[Layer; 2]>,
    ingested_tables: Vec<Table>,
    stored: Option<Arc<LazyImage>>,
    is_dropped: bool,
}

impl LayeredSnapshot {
    pub fn new(directory: &Arc<ShardDirectory>) -> Self {
        let directory = directory.clone();
        Self { directory, layers: SmallVec::new(), ingested_tables: Vec::new(), stored: None, is_dropped: false }
    }

    /// Adds the changes of `keyspace` below those added so far.
    pub fn add_changes(&mut self, change_set: &ChangeSet, keyspace: KeyspaceId) {
        let Some(changes) = change_set.keyspaces.get(&keyspace).filter(|_| !self.is_dropped) else { return };
        self.layers.extend(change_set.get_newest_layer(changes));
        self.layers.extend(change_set.iterate_older_layers(keyspace, changes));
        if !changes.ingested_tables.is_empty() {
            self.ingested_tables.splice(..0, changes.ingested_tables.iter().cloned());
        }
        self.is_dropped = changes.is_dropped;
    }

    pub fn add_stored(mut self, stored: Arc<LazyImage>) -> Self {
        self.stored = (!self.is_dropped).then_some(stored);
        self
    }

    /// Like `scan`, but stops after the row that exceeds `max_bytes`, and keeps the rows that precede a failure.
    /// Returns whether the range is exhausted.
    pub fn scan_prefix(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        if range.limit == 0 || range.start >= range.end {
            return Ok(range.limit > 0);
        }
        let mut scan = Scan::new(range, max_bytes, self.directory.resources.get_reader(mode), rows);
        self.report_failure(scan.open_layers(&self.layers).and_then(|()| {
            let flow = self.scan_unchanged(range, mode, &mut |key, value| scan.emit_through(Some((key, value))))?;
            scan.finish(flow)
        }))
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
        let mut inputs = open_merge_inputs(&self.layers, start)?;
        inputs.push(MergeInput::from_tables(&self.ingested_tables, start)?);
        if let Some(stored) = &self.stored {
            inputs.extend(stored.open_merge_inputs(start)?);
        }
        Ok(inputs)
    }
}

impl Drop for LayeredSnapshot {
    /// A snapshot that outlived a checkpoint may be the last owner of the rows that the checkpoint stored.
    fn drop(&mut self) {
        let is_outdated = self.stored.as_ref().is_some_and(|stored| Arc::strong_count(stored) == 1);
        if is_outdated && self.layers.iter().map(Layer::get_size_bytes).sum::<u64>() > MAX_INLINE_FREED_BYTES {
            hearthdb_base::drop_in_background(std::mem::take(&mut self.layers));
        }
    }
}

impl Snapshot for LayeredSnapshot {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        let reader = self.directory.resources.get_reader(mode);
        for layer in &self.layers {
            if let Some(value) = self.report_failure(layer.find_row(key, reader))? {
                return Ok(value);
            }
        }
        if self.ingested_tables.first().is_some_and(|table| key >= &table.summary.first_key[..]) {
            return self.report_failure(reader.get([&self.ingested_tables[..]], key));
        }
        self.report_failure(self.stored.as_ref().map_or(Ok(None), |stored| stored.get(key, mode)))
    }

    fn scan(&self, range: ScanRange<'_>, mode: ReadMode, rows: &mut Vec<(Bytes, Bytes)>) -> Result<(), ReadError> {
        let initial_row_count = rows.len();
        self.scan_prefix(range, usize::MAX, mode, rows).map(drop).inspect_err(|_| rows.truncate(initial_row_count))
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError> {
        let stored_bytes = self.stored.as_ref().map_or(Ok(0), |stored| stored.estimate_size_bytes(mode));
        let ingested_bytes: u64 = self.ingested_tables.iter().map(|table| table.summary.raw_bytes).sum();
        let changed_bytes: u64 = self.layers.iter().map(Layer::get_size_bytes).sum();
        Ok(self.report_failure(stored_bytes)? + ingested_bytes + changed_bytes)
    }

    fn estimate_stored_bytes(&self) -> Result<u64, ReadError> {
        let stored_bytes = self.stored.as_ref().map_or(Ok(0), |stored| stored.read_stored_bytes());
        let ingested_bytes: u64 = self.ingested_tables.iter().map(|table| table.summary.stored_bytes).sum();
        Ok(self.report_failure(stored_bytes)?
            + ingested_bytes
            + self.layers.iter().map(Layer::get_size_bytes).sum::<u64>())
    }

    fn is_revoked(&self) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.has_revoked_segment())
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
    reader: Reader<'a>,
    /// One for each layer that is not exhausted, newest first.
    cursors: SmallVec<[LayerCursor<'a>; 2]>,
    rows: &'a mut Vec<(Bytes, Bytes)>,
    final_row_count: usize,
    remaining_bytes: usize,
    remaining_skip_count: usize,
    /// Why `emit_through` stopped before the limit.
    error: Option<StorageError>,
}

impl<'a> Scan<'a> {
    fn new(range: ScanRange<'a>, max_bytes: usize, reader: Reader<'a>, rows: &'a mut Vec<(Bytes, Bytes)>) -> Self {
        Self {
            range,
            reader,
            cursors: SmallVec::new(),
            final_row_count: rows.len().saturating_add(range.limit),
            remaining_bytes: max_bytes,
            rows,
            remaining_skip_count: get_max_skipped_rows(reader.mode),
            error: None,
        }
    }

    fn open_layers(&mut self, layers: &'a [Layer]) -> Result<()> {
        if self.reader.mode == ReadMode::NonBlocking && layers.len() > MAX_NON_BLOCKING_LAYER_COUNT {
            return Err(StorageError::WouldBlock);
        }
        for layer in layers {
            if let Some(cursor) = layer.open_cursor(self.range, self.reader)? {
                self.cursors.push(cursor);
            }
        }
        Ok(())
    }

    /// Emits the changed rows that precede `unchanged_row`, or all if it is `None`, and then that row or its replacement.
    fn emit_through(&mut self, unchanged_row: Option<(Bytes, Bytes)>) -> ControlFlow<()> {
        while let Some(newest_index) = self.find_next_cursor() {
            let cursor = &self.cursors[newest_index];
            let order = unchanged_row
                .as_ref()
                .map_or(Ordering::Less, |(key, _)| self.range.compare_keys(cursor.get_key(), key));
            if order.is_gt() {
                break;
            }
            let row = cursor.share_row();
            let is_tombstone = row.is_none();
            row.map_or(ControlFlow::Continue(()), |row| self.emit_row(row))?;
            if let Err(error) = self.advance_cursors(newest_index, is_tombstone) {
                self.error = Some(error);
                return ControlFlow::Break(());
            }
            if order.is_eq() {
                return ControlFlow::Continue(());
            }
        }
        unchanged_row.map_or(ControlFlow::Continue(()), |row| self.emit_row(row))
    }

    /// Returns the newest of the cursors at the next key.
    fn find_next_cursor(&self) -> Option<usize> {
        let get_key = |index: &usize| self.cursors[*index].get_key();
        (0..self.cursors.len()).min_by(|left, right| self.range.compare_keys(get_key(left), get_key(right)))
    }

    fn advance_cursors(&mut self, newest_index: usize, is_tombstone: bool) -> Result<()> {
        let cursors = &mut self.cursors;
        if is_tombstone {
            let remaining_count = self.remaining_skip_count.checked_sub(cursors.len());
            self.remaining_skip_count = remaining_count.ok_or(StorageError::WouldBlock)?;
        }
        for index in (newest_index..cursors.len()).rev() {
            let is_consumed = index == newest_index || cursors[index].get_key() == cursors[newest_index].get_key();
            if is_consumed && !cursors[index].advance(self.reader, &self.range)? {
                cursors.remove(index);
            }
        }
        Ok(())
    }

    fn emit_row(&mut self, row: (Bytes, Bytes)) -> ControlFlow<()> {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(row.0.len() + row.1.len());
        self.rows.push(row);
        if self.rows.len() < self.final_row_count && self.remaining_bytes > 0 {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    }

    /// Takes the result of the last `emit_through`. Returns whether the range is exhausted.
    fn finish(&mut self, flow: ControlFlow<()>) -> Result<bool> {
        let is_exhausted = flow.is_continue() && self.emit_through(None).is_continue();
        self.error.take().map_or(Ok(is_exhausted), Err)
    }
}
