//! A snapshot of one keyspace: its changes in memory, above its ingested tables and its stored rows.

use crate::changes::{ChangeSet, ChangesView};
use crate::error::Result;
use crate::image::lazy_image::LazyImage;
use crate::layer::{LayerCursor, Layers, open_merge_inputs};
use crate::scan_merge::ScanMerge;
use crate::shard_directory::ShardDirectory;
use crate::table::Table;
use crate::table::chunk::encode_chunk;
use crate::{ExportChunk, KeyspaceId, ReadError, ReadMode, RowVisitor, ScanRange, Snapshot};
use bytes::Bytes;
use smallvec::SmallVec;
use std::ops::ControlFlow;
use std::sync::Arc;

pub(crate) struct LayeredSnapshot {
    directory: Arc<ShardDirectory>,
    /// Newest first.
    views: SmallVec<[ChangesView; 2]>,
    stored: Option<Arc<LazyImage>>,
    is_dropped: bool,
}

impl LayeredSnapshot {
    pub fn new(directory: &Arc<ShardDirectory>) -> Self {
        Self { directory: directory.clone(), views: SmallVec::new(), stored: None, is_dropped: false }
    }

    /// Adds the changes of `keyspace` below those added so far.
    pub fn add_changes(&mut self, change_set: &ChangeSet, keyspace: KeyspaceId) {
        let Some(changes) = change_set.keyspaces.get(&keyspace).filter(|_| !self.is_dropped) else { return };
        change_set.add_views(keyspace, changes, &mut self.views);
        self.is_dropped = changes.is_dropped;
    }

    pub fn add_stored(mut self, stored: Arc<LazyImage>) -> Self {
        self.stored = (!self.is_dropped).then_some(stored);
        self
    }

    /// Like `scan_batch`, for rows that the caller can do without: it stops at the first failure, and keeps the rows before it.
    pub fn scan_prefix(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        self.collect_rows(range, max_bytes, mode, false, rows)
    }

    fn collect_rows(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        is_retried: bool,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        let mut remaining_bytes = max_bytes;
        self.merge_rows(range, mode, is_retried, |cursor| {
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
        is_retried: bool,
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
        let mut layers = Layers::new();
        self.report_failure(self.open_layers(mode, &mut layers))?;
        let mut merge = ScanMerge::new(self.directory.resources.get_reader(mode), range);
        merge.is_retried = is_retried;
        let result = merge.add_layers(&layers).and_then(|()| match &self.stored {
            Some(stored) => stored.scan(&mut merge, visit_row),
            None => merge.visit_rows(visit_row),
        });
        self.report_failure(result).map(|flow| flow.is_continue())
    }

    fn report_failure<T>(&self, result: Result<T>) -> Result<T, ReadError> {
        result.map_err(|error| self.directory.report_error(error))
    }

    #[inline]
    fn open_layers(&self, mode: ReadMode, layers: &mut Layers) -> Result<()> {
        self.views.iter().try_for_each(|view| view.open_layers(mode, layers))
    }

    fn find_row(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        let (reader, mut layers) = (self.directory.resources.get_reader(mode), Layers::new());
        for view in &self.views {
            view.open_layers(mode, &mut layers)?;
            for layer in &layers {
                if let Some(value) = layer.find_row(key, reader)? {
                    return Ok(value);
                }
            }
            layers.clear();
        }
        self.stored.as_ref().map_or(Ok(None), |stored| stored.get(key, mode))
    }

    fn add_changed_bytes(
        &self,
        stored_bytes: Result<u64>,
        get_table_bytes: fn(&Table) -> u64,
    ) -> Result<u64, ReadError> {
        let changed_bytes = self.views.iter().map(|view| view.get_size_bytes(get_table_bytes));
        self.report_failure(changed_bytes.chain([stored_bytes]).sum())
    }

    fn encode_chunk(&self, start: &[u8], target_bytes: usize) -> Result<ExportChunk> {
        let mut layers = Layers::new();
        self.open_layers(ReadMode::Blocking, &mut layers)?;
        let mut inputs = open_merge_inputs(&layers, start)?;
        if let Some(stored) = &self.stored {
            inputs.extend(stored.open_merge_inputs(start)?);
        }
        encode_chunk(inputs, self.directory.resources.sizes, target_bytes)
    }
}

impl Snapshot for LayeredSnapshot {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        self.report_failure(self.find_row(key, mode))
    }

    fn scan_batch(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        let initial_row_count = rows.len();
        self.collect_rows(range, max_bytes, mode, true, rows).inspect_err(|_| rows.truncate(initial_row_count))
    }

    fn visit_rows(&self, range: ScanRange<'_>, mode: ReadMode, visit: &mut RowVisitor<'_>) -> Result<(), ReadError> {
        let visit_row = |cursor: &LayerCursor<'_>| {
            visit(cursor.get_key(), cursor.get_value().expect("a merge visits no tombstone"));
            true
        };
        self.merge_rows(range, mode, true, visit_row).map(drop)
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError> {
        let stored_bytes = self.stored.as_ref().map_or(Ok(0), |stored| stored.estimate_size_bytes(mode));
        self.add_changed_bytes(stored_bytes, |table| table.summary.raw_bytes)
    }

    fn estimate_stored_bytes(&self) -> Result<u64, ReadError> {
        let stored_bytes = self.stored.as_ref().map_or(Ok(0), |stored| stored.read_stored_bytes());
        self.add_changed_bytes(stored_bytes, |table| table.summary.stored_bytes)
    }

    fn is_revoked(&self) -> bool {
        self.views.iter().any(ChangesView::is_revoked)
            || self.stored.as_ref().is_some_and(|stored| stored.has_revoked_segment())
    }

    fn raise_priority(&self) {
        self.views.iter().for_each(ChangesView::raise_priority);
    }

    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError> {
        self.report_failure(self.encode_chunk(&position.unwrap_or_default(), target_bytes))
    }
}
