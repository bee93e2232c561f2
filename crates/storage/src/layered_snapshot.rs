//! A snapshot of one keyspace: its changes in memory, above its ingested tables and its stored rows.

use crate::changes::ChangeSet;
use crate::error::Result;
use crate::image::lazy_image::LazyImage;
use crate::layer::{Layer, LayerCursor, open_merge_inputs};
use crate::scan_merge::ScanMerge;
use crate::shard_directory::ShardDirectory;
use crate::table::Table;
use crate::table::chunk::encode_chunk;
use crate::table::merge::MergeInput;
use crate::{ExportChunk, KeyspaceId, ReadError, ReadMode, RowVisitor, ScanRange, Snapshot};
use bytes::Bytes;
use smallvec::SmallVec;
use std::ops::ControlFlow;
use std::sync::Arc;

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
        let mut remaining_bytes = max_bytes;
        self.merge_rows(range, mode, |cursor| {
            let row = cursor.share_row().expect("a merge visits no tombstone");
            remaining_bytes = remaining_bytes.saturating_sub(row.0.len() + row.1.len());
            rows.push(row);
            remaining_bytes > 0
        })
    }

    /// Visits up to `range.limit` live rows, until `visit` returns false. Returns whether the range is exhausted.
    #[inline]
    fn merge_rows(
        &self,
        range: ScanRange<'_>,
        mode: ReadMode,
        mut visit: impl FnMut(&LayerCursor<'_>) -> bool,
    ) -> Result<bool, ReadError> {
        if range.limit == 0 || range.start >= range.end {
            return Ok(range.limit > 0);
        }
        let mut remaining_count = range.limit;
        let visit_row = |cursor: &LayerCursor<'_>| {
            remaining_count -= 1;
            if visit(cursor) && remaining_count > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let mut merge = ScanMerge::new(self.directory.resources.get_reader(mode), range);
        let result = merge.add_layers(&self.layers).and_then(|()| merge.add_runs([&self.ingested_tables[..]]));
        let result = result.and_then(|()| match &self.stored {
            Some(stored) => stored.scan(&mut merge, visit_row),
            None => merge.visit_rows(visit_row),
        });
        self.report_failure(result).map(|flow| flow.is_continue())
    }

    fn report_failure<T>(&self, result: Result<T>) -> Result<T, ReadError> {
        result.map_err(|error| self.directory.report_error(error))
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

    fn visit_rows(&self, range: ScanRange<'_>, mode: ReadMode, visit: &mut RowVisitor<'_>) -> Result<(), ReadError> {
        let visit_row = |cursor: &LayerCursor<'_>| {
            visit(cursor.get_key(), cursor.get_value().expect("a merge visits no tombstone"));
            true
        };
        self.merge_rows(range, mode, visit_row).map(drop)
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
