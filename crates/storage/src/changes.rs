//! The changes to a shard that no checkpoint holds yet.
//!
//! A write is appended to the shard's `arena`, and linked to the previous one of its keyspace. It allocates nothing and
//! is not indexed: a checkpoint sorts the rows, and `rows_view` indexes them for the snapshots that read them.
//! `retained_memory` limits what snapshots keep after the checkpoint.

mod appended_rows;
mod arena;
mod layers_view;
mod retained_memory;
mod rows_view;

use crate::batch::{Mutation, visit_mutations};
use crate::error::Result;
use crate::image::segment::{Segment, SegmentUsage};
use crate::layer::{Layer, Layers};
use crate::multipart::{MultipartRun, PARTS_KEYSPACE, UncommittedParts};
use crate::row_map::{ROW_OVERHEAD_BYTES, Row, RowMap};
use crate::table::Table;
use crate::table::cache::BlockCache;
use crate::table::chunk::decode_chunk;
use crate::table::merge::RowSlice;
use crate::{FormatError, KeyspaceId, ReadMode};
use appended_rows::AppendedRows;
use arena::Arena;
use bytes::Bytes;
use layers_view::{LayersOwner, LayersView};
pub(crate) use retained_memory::RetainedMemory;
pub use retained_memory::RetainedTotal;
use rows_view::RowsView;
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

/// The slot of a hash table that is about half full.
const KEYSPACE_OVERHEAD_BYTES: usize = 2 * size_of::<KeyspaceChanges>();
/// A checkpoint sorts one keyspace at a time, so only the buffers for large ones count as memory.
const MAX_UNCHARGED_ROW_COUNT: usize = 4096;
/// One read copies all of a keyspace's rows into an index. Beyond this size each row reserves that memory when it is
/// written, because a sudden charge would stop the writes of all keyspaces until the end of a checkpoint.
const MAX_UNRESERVED_INDEX_BYTES: u64 = 8 << 20;

#[derive(Clone)]
enum OlderLayer {
    Appended(AppendedRows),
    Multipart(Arc<MultipartRun>),
}

/// What receives the memory of one change set's views.
#[derive(Default)]
struct ViewAccounts {
    /// What they have allocated for indexes since the last `ChangeSet::collect_index_bytes`.
    index_bytes: AtomicUsize,
    retained: Arc<RetainedMemory>,
}

/// A part of the changes that one keyspace had when a snapshot was taken.
pub(crate) enum ChangesView {
    Newest(RowsView),
    Older(LayersView),
    Parts(RowMap),
}

impl ChangesView {
    /// Appends to `layers`, newest first.
    #[inline]
    pub fn open_layers(&self, mode: ReadMode, layers: &mut Layers) -> Result<()> {
        match self {
            Self::Newest(view) => layers.push(Layer::Rows(view.get_rows(mode)?)),
            Self::Older(view) => view.open_layers(mode, layers)?,
            Self::Parts(rows) => layers.push(Layer::Rows(rows.clone())),
        }
        Ok(())
    }

    /// Returns the uncompressed bytes of the changed keys and values, plus `get_table_bytes` of each ingested table.
    pub fn get_size_bytes(&self, get_table_bytes: fn(&Table) -> u64) -> Result<u64> {
        match self {
            Self::Newest(view) => Ok(view.get_size_bytes()),
            Self::Older(view) => view.get_size_bytes(get_table_bytes),
            Self::Parts(rows) => Ok(rows.get_size_bytes()),
        }
    }

    pub fn is_revoked(&self) -> bool {
        match self {
            Self::Newest(view) => view.is_revoked(),
            Self::Older(view) => view.is_revoked(),
            Self::Parts(_) => false,
        }
    }

    pub fn raise_priority(&self) {
        match self {
            Self::Newest(view) => view.raise_priority(),
            Self::Older(view) => view.raise_priority(),
            Self::Parts(_) => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct KeyspaceChanges {
    pub newest_rows: AppendedRows,
    /// Dropped before `older_layers`, which would otherwise copy their rows for its views of them.
    shared_layers: OnceLock<LayersOwner>,
    /// Oldest first: each multipart commit, and the rows that preceded it.
    older_layers: Vec<OlderLayer>,
    /// Ordered after every stored key, and older than every changed row.
    pub ingested_tables: Vec<Table>,
    /// Everything older than these changes is deleted.
    pub is_dropped: bool,
    /// The deleted and overwritten rows must leave the files without waiting for `purge_period_seconds`.
    pub is_purge_requested: bool,
}

impl KeyspaceChanges {
    /// Makes `newest_rows` the newest of the older layers.
    fn seal_newest_rows(&mut self) {
        let rows = std::mem::take(&mut self.newest_rows);
        self.older_layers.extend((rows.get_row_count() > 0).then_some(OlderLayer::Appended(rows)));
    }

    /// Copies no row.
    fn add_newer_changes(&mut self, newer: &Self) {
        if newer.is_dropped {
            *self = Self { is_dropped: true, ..Self::default() };
        }
        self.seal_newest_rows();
        self.older_layers.extend(newer.older_layers.iter().cloned());
        self.newest_rows = newer.newest_rows.clone();
        self.ingested_tables.extend(newer.ingested_tables.iter().cloned());
        self.is_purge_requested |= newer.is_purge_requested;
    }
}

#[derive(Default)]
pub(crate) struct ChangeSet {
    pub keyspaces: FxHashMap<KeyspaceId, KeyspaceChanges>,
    /// The files of the `ingested_tables` that are not in memory.
    pub received_segments: Vec<(Arc<Segment>, SegmentUsage)>,
    arena: Arena,
    /// The rows of `PARTS_KEYSPACE`, which share their memory with `UncommittedParts`.
    parts_keyspace_rows: RowMap,
    accounts: Arc<ViewAccounts>,
    /// How many keyspaces the first batch reserves capacity for, because growing a large map stalls the worker.
    expected_keyspace_count: usize,
    /// An upper estimate: it does not decrease when rows are replaced.
    pub memory_bytes: usize,
    /// The part of `memory_bytes` for indexes, which no checkpoint writes.
    pub charged_index_bytes: usize,
    /// The part of that for indexes that do not exist yet.
    reserved_index_bytes: usize,
    /// The most layers below the newest rows of any keyspace.
    pub max_layer_count: usize,
}

impl ChangeSet {
    pub fn new(retained: &Arc<RetainedMemory>) -> Self {
        let accounts = Arc::new(ViewAccounts { index_bytes: AtomicUsize::new(0), retained: retained.clone() });
        Self { accounts, ..Self::default() }
    }

    /// Returns the changes so far, and leaves none.
    pub fn take_changes(&mut self) -> Self {
        let expected_keyspace_count = self.keyspaces.len() / 4 * 5;
        std::mem::replace(self, Self { expected_keyspace_count, ..Self::new(&self.accounts.retained) })
    }

    /// Returns `memory_bytes`, plus the indexes that it does not include yet.
    pub fn get_total_bytes(&self) -> usize {
        self.memory_bytes + self.accounts.index_bytes.load(Ordering::Relaxed).saturating_sub(self.reserved_index_bytes)
    }

    /// Returns an upper estimate of the disk space that a checkpoint needs for these changes.
    pub fn get_row_bytes(&self) -> usize {
        self.memory_bytes - self.charged_index_bytes
    }

    /// Adds the new indexes to `memory_bytes`.
    pub fn collect_index_bytes(&mut self) {
        if self.accounts.index_bytes.load(Ordering::Relaxed) > 0 {
            let index_bytes = self.accounts.index_bytes.swap(0, Ordering::Relaxed);
            let unreserved_bytes = index_bytes.saturating_sub(self.reserved_index_bytes);
            self.memory_bytes += unreserved_bytes;
            self.charged_index_bytes += unreserved_bytes;
            self.reserved_index_bytes = self.reserved_index_bytes.saturating_sub(index_bytes);
        }
    }

    /// Returns the combined effect of the frozen `sets`, which are ordered oldest first, for one checkpoint to write.
    pub fn merge_frozen<'a>(sets: impl Iterator<Item = &'a Self>) -> Self {
        let mut merged = Self::default();
        for set in sets {
            for (keyspace, changes) in &set.keyspaces {
                merged.keyspaces.entry(*keyspace).or_default().add_newer_changes(changes);
            }
            merged.received_segments.extend(set.received_segments.iter().cloned());
            set.parts_keyspace_rows.iterate_from(&[]).for_each(|row| merged.parts_keyspace_rows.insert(row.clone()));
        }
        merged
    }

    /// Returns the bytes of the keys and values that `changes`, which are those of `keyspace`, add to a checkpoint.
    pub fn estimate_row_bytes(&self, keyspace: KeyspaceId, changes: &KeyspaceChanges) -> u64 {
        let older_bytes = changes.older_layers.iter().map(|layer| match layer {
            OlderLayer::Appended(rows) => rows.get_size_bytes(),
            OlderLayer::Multipart(run) => run.raw_bytes,
        });
        let parts_bytes = self.get_parts_rows(keyspace).map_or(0, RowMap::get_size_bytes);
        changes.newest_rows.get_size_bytes() + older_bytes.sum::<u64>() + parts_bytes
    }

    fn get_parts_rows(&self, keyspace: KeyspaceId) -> Option<&RowMap> {
        (keyspace == PARTS_KEYSPACE).then_some(&self.parts_keyspace_rows)
    }

    /// Appends the views of `changes`, which are those of `keyspace`, newest first.
    #[inline]
    pub fn add_views(&self, keyspace: KeyspaceId, changes: &KeyspaceChanges, views: &mut impl Extend<ChangesView>) {
        if let Some(view) = changes.newest_rows.get_view(keyspace, &self.accounts) {
            views.extend([ChangesView::Newest(view)]);
        }
        if let Some(rows) = self.get_parts_rows(keyspace) {
            views.extend([ChangesView::Parts(rows.clone())]);
        }
        if !changes.older_layers.is_empty() || !changes.ingested_tables.is_empty() {
            let owner = changes.shared_layers.get_or_init(|| LayersOwner::new(keyspace, &self.accounts));
            views.extend([ChangesView::Older(owner.add_view(changes))]);
        }
    }

    /// Returns the layers below `changes.newest_rows`, newest first. `changes` are those of `keyspace`. Blocks.
    pub fn open_older_layers(&self, keyspace: KeyspaceId, changes: &KeyspaceChanges) -> Result<Vec<Layer>> {
        let parts_layer = self.get_parts_rows(keyspace).map(|rows| Ok(Layer::Rows(rows.clone())));
        let layers = changes.older_layers.iter().rev().filter_map(|layer| match layer {
            OlderLayer::Appended(rows) => {
                Some(rows.get_view(keyspace, &self.accounts)?.get_rows(ReadMode::Blocking).map(Layer::Rows))
            }
            OlderLayer::Multipart(run) => Some(Ok(Layer::Multipart(run.clone()))),
        });
        parts_layer.into_iter().chain(layers).collect()
    }

    /// Applies all of `batch` to this and to `parts_state` or, if it is malformed, nothing.
    pub fn apply_batch(
        &mut self,
        batch: &[u8],
        parts_state: &mut UncommittedParts,
        cache: &BlockCache,
    ) -> Result<(), FormatError> {
        let (mut chunks, mut multipart_runs, mut parts_keyspace_rows) = (Vec::new(), Vec::new(), Vec::new());
        let mut new_parts_state = Cow::Borrowed(&*parts_state);
        visit_mutations(batch, |keyspace, mutation| {
            match mutation {
                Mutation::Ingest { chunk } => {
                    chunks.push(decode_chunk(&Bytes::copy_from_slice(chunk), cache.allocate_id())?);
                }
                Mutation::IngestSegment => return Err(FormatError("an imported batch names a segment".into())),
                Mutation::AppendPart { part, term, part_index } => {
                    new_parts_state.to_mut().add_part(keyspace, term, part_index, part, &mut parts_keyspace_rows)?;
                }
                Mutation::CommitParts { part_count } => {
                    let cache_id = cache.allocate_id();
                    multipart_runs.push(new_parts_state.to_mut().commit_parts(
                        keyspace,
                        part_count,
                        cache_id,
                        &mut parts_keyspace_rows,
                    )?);
                }
                Mutation::Drop | Mutation::DiscardParts if new_parts_state.contains_keyspace(keyspace) => {
                    new_parts_state.to_mut().discard_parts(keyspace, &mut parts_keyspace_rows);
                }
                _ => {}
            }
            Ok(())
        })?;
        if let Cow::Owned(new_parts_state) = new_parts_state {
            *parts_state = new_parts_state;
        }
        let (mut chunks, mut multipart_runs) = (chunks.into_iter(), multipart_runs.into_iter());
        self.keyspaces.reserve(std::mem::take(&mut self.expected_keyspace_count));
        let (keyspace_count, arena_bytes) = (self.keyspaces.len(), self.arena.get_capacity_bytes());
        visit_mutations(batch, |keyspace, mutation| {
            if matches!(mutation, Mutation::AppendPart { .. } | Mutation::DiscardParts) {
                return Ok(());
            }
            let changes = self.keyspaces.entry(keyspace).or_default();
            match mutation {
                Mutation::Write { key, value } => {
                    changes.newest_rows.append_row(&mut self.arena, key, value);
                    if changes.newest_rows.get_row_count() > MAX_UNCHARGED_ROW_COUNT {
                        self.memory_bytes += 2 * size_of::<RowSlice<'_>>();
                    }
                    if changes.newest_rows.get_size_bytes() > MAX_UNRESERVED_INDEX_BYTES {
                        let index_bytes = key.len() + value.map_or(0, <[u8]>::len) + ROW_OVERHEAD_BYTES;
                        self.reserved_index_bytes += index_bytes;
                        self.memory_bytes += index_bytes;
                        self.charged_index_bytes += index_bytes;
                    }
                }
                Mutation::Ingest { chunk } => {
                    changes.ingested_tables.extend(chunks.next().into_iter().flatten());
                    self.memory_bytes += chunk.len() + KEYSPACE_OVERHEAD_BYTES;
                }
                Mutation::Drop => {
                    let dropped = KeyspaceChanges { is_dropped: true, ..KeyspaceChanges::default() };
                    hearthdb_base::drop_in_background(std::mem::replace(changes, dropped));
                }
                Mutation::Purge => changes.is_purge_requested = true,
                Mutation::CommitParts { .. } => {
                    let run = multipart_runs.next().expect("the first pass opened the run");
                    self.memory_bytes += run.get_memory_bytes() + KEYSPACE_OVERHEAD_BYTES;
                    changes.seal_newest_rows();
                    changes.older_layers.push(OlderLayer::Multipart(Arc::new(run)));
                    self.max_layer_count = self.max_layer_count.max(changes.older_layers.len());
                }
                Mutation::AppendPart { .. } | Mutation::DiscardParts | Mutation::IngestSegment => {}
            }
            Ok(())
        })?;
        self.write_parts_keyspace_rows(parts_keyspace_rows);
        self.memory_bytes += (self.keyspaces.len() - keyspace_count) * KEYSPACE_OVERHEAD_BYTES;
        self.memory_bytes += self.arena.get_capacity_bytes() - arena_bytes;
        self.collect_index_bytes();
        Ok(())
    }

    fn write_parts_keyspace_rows(&mut self, rows: Vec<Row>) {
        for row in rows {
            let changes = self.keyspaces.entry(PARTS_KEYSPACE).or_default();
            // A part that a checkpoint stored is a copy of a database's rows, which must not outlive that database.
            changes.is_purge_requested |= row.get_value().is_none();
            self.memory_bytes += ROW_OVERHEAD_BYTES + row.get_value().map_or(0, <[u8]>::len);
            self.parts_keyspace_rows.insert(row);
        }
    }
}
