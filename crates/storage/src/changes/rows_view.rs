//! The views of one keyspace's appended rows, and the one index that they share.
//!
//! A read extends the index to the end of its view, by copying the rows that any view can see. The index keeps a replaced
//! row while a view can see it, so a view needs no memory of its own, whatever the order of the reads.
//!
//! # Invariants
//! - For each version in `views` up to `Index::end`, the index has the newest row of each key up to that version.
//! - Only the holder of `build_lock` extends the index. The worker's thread never waits for that lock.
//! - `state` is not locked while rows are copied, because a job thread may have a lower priority than the worker's.
//! - No view retains the arena after `release_arena`.

use super::ViewAccounts;
use super::appended_rows::{Position, decode_rows};
use super::arena::Chain;
use super::retained_memory::{RetainedChanges, ViewCounts, describe_revocation, lock_mutex};
use crate::error::{Result, StorageError};
use crate::row_map::{NODE_BYTES, ROW_OVERHEAD_BYTES, Row, RowMap, Version, has_view_in};
use crate::table::cache::BlockCache;
use crate::table::merge::RowSlice;
use crate::{KeyspaceId, ReadMode};
use bytes::Bytes;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

/// Twice the largest commit that has only one part, so that a read after one commit needs no job. It takes about a
/// millisecond.
const MAX_NON_BLOCKING_ROW_COUNT: usize = 8192;
const MAX_NON_BLOCKING_BYTES: usize = 2 << 20;
/// Below both sizes, indexing the rows again costs less than keeping their index until a job frees it.
const MIN_KEPT_INDEX_ROW_COUNT: usize = 64;
const MIN_KEPT_INDEX_BYTES: usize = 64 << 10;
/// Freeing a larger index takes over 0.1 ms.
const MAX_INLINE_FREED_BYTES: usize = 128 << 10;
const MAX_COPY_BYTES: usize = 16 << 10;

type VersionedRow<'a> = (RowSlice<'a>, Version);

#[derive(Clone, Default)]
struct Index {
    rows: RowMap,
    end: Position,
    /// An upper estimate: it does not decrease when rows are replaced.
    memory_bytes: usize,
    /// The part of `memory_bytes` that `ViewAccounts::index_bytes` has received.
    charged_bytes: usize,
}

impl Index {
    /// Returns whether the index ends with the last view.
    fn is_temporary(&self) -> bool {
        self.end.row_count < MIN_KEPT_INDEX_ROW_COUNT && self.end.offset < MIN_KEPT_INDEX_BYTES
    }

    /// `new_rows` is a result of `select_visible_rows`. Rows become slices of copies, which are small so that a value that
    /// a reader keeps retains little else. Ascending inserts find their path in the CPU cache.
    fn insert_rows(&mut self, mut new_rows: &[VersionedRow<'_>], views: &[Version]) {
        self.memory_bytes = NODE_BYTES.max(self.memory_bytes + estimate_memory_bytes(new_rows));
        while let Some(((first_row, _), later_rows)) = new_rows.split_first() {
            let mut copy_bytes = first_row.get_size_bytes() as usize;
            let later_rows = later_rows.iter().map_while(|(row, _)| {
                let total_bytes = copy_bytes + row.get_size_bytes() as usize;
                (total_bytes <= MAX_COPY_BYTES).then(|| copy_bytes = total_bytes)
            });
            let copied_rows;
            (copied_rows, new_rows) = new_rows.split_at(1 + later_rows.count());
            let mut buffer = Vec::with_capacity(copy_bytes);
            for (row, _) in copied_rows {
                buffer.extend_from_slice(row.key);
                buffer.extend_from_slice(row.value.unwrap_or_default());
            }
            let mut buffer = Bytes::from(buffer);
            for (row, version) in copied_rows {
                let data = buffer.split_to(row.get_size_bytes() as usize);
                self.rows.insert_version(Row::new(data, row.key.len(), row.value.is_none()), *version, views);
            }
        }
    }
}

fn estimate_memory_bytes(rows: &[VersionedRow<'_>]) -> usize {
    rows.iter().map(|(row, _)| row.get_size_bytes() as usize + ROW_OVERHEAD_BYTES).sum()
}

/// `rows` descend by key and then by version. Keeps those that one of the ascending `views` sees, in ascending order.
fn select_visible_rows(rows: &mut Vec<VersionedRow<'_>>, views: &[Version]) {
    let newest_view = views.last().copied().unwrap_or(0);
    rows.retain(|(_, version)| *version <= newest_view);
    rows.dedup_by(|(older, older_version), (newer, newer_version)| {
        older.compare_keys(newer).is_eq() && !has_view_in(views, *older_version..*newer_version)
    });
    rows.reverse();
}

#[derive(Default)]
struct SharedState {
    /// Holds the rows up to `end`, which is that of the newest view so far.
    chain: Chain,
    end: Position,
    /// Empty while the worker's thread extends it.
    index: Index,
    views: ViewCounts,
    is_revoked: bool,
    has_priority: bool,
}

pub(super) struct SharedRows {
    state: Mutex<SharedState>,
    build_lock: Mutex<()>,
    keyspace: KeyspaceId,
    accounts: Arc<ViewAccounts>,
}

impl SharedRows {
    pub fn new(keyspace: KeyspaceId, accounts: &Arc<ViewAccounts>) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), build_lock: Mutex::default(), keyspace, accounts: accounts.clone() })
    }

    /// `chain` has all rows so far, which end at `end`.
    pub fn add_view(self: &Arc<Self>, chain: &Chain, end: Position) -> RowsView {
        let mut state = lock_mutex(&self.state);
        if state.end.row_count < end.row_count {
            (state.chain, state.end) = (chain.clone(), end);
        }
        state.views.add_view(end.get_version());
        RowsView { shared: self.clone(), end }
    }

    /// Copies what the remaining views see, which counts as retained from now on. No view may be added later. Blocks.
    pub fn release_arena(self: &Arc<Self>) {
        let end = lock_mutex(&self.state).end;
        self.extend_index(end, ReadMode::Blocking).expect("changes are revoked only after they count as retained");
        let _chain = std::mem::take(&mut lock_mutex(&self.state).chain);
        self.accounts.retained.add_changes(self.keyspace, Arc::<Self>::downgrade(self));
    }

    /// Returns the rows of an index that reaches at least `end`.
    fn extend_index(&self, end: Position, mode: ReadMode) -> Result<RowMap> {
        let _build_guard = match mode {
            ReadMode::NonBlocking => self.build_lock.try_lock().map_err(|_| StorageError::WouldBlock)?,
            ReadMode::Blocking => lock_mutex(&self.build_lock),
        };
        let mut state = lock_mutex(&self.state);
        if state.is_revoked {
            return Err(describe_revocation());
        }
        let start = state.index.end;
        if start.row_count >= end.row_count {
            return Ok(state.index.rows.clone());
        }
        let is_large = state.end.row_count - start.row_count > MAX_NON_BLOCKING_ROW_COUNT
            || end.offset - start.offset > MAX_NON_BLOCKING_BYTES;
        // Inserts copy no node unless a running read has it. A job leaves the index to the worker's reads meanwhile.
        let mut index = match mode {
            ReadMode::NonBlocking if is_large => return Err(StorageError::WouldBlock),
            ReadMode::NonBlocking => std::mem::take(&mut state.index),
            ReadMode::Blocking => state.index.clone(),
        };
        let chain = state.chain.clone();
        drop(state);

        let mut new_rows = Vec::with_capacity(end.row_count - start.row_count);
        decode_rows(&chain, start.offset..end.offset, &mut new_rows, |row| (row, 0));
        new_rows.iter_mut().zip((0..=end.get_version()).rev()).for_each(|(row, version)| row.1 = version);
        new_rows.sort_by(|(left, _), (right, _)| right.compare_keys(left));
        // Most views that existed at a checkpoint's end are gone after a long sort.
        let views = lock_mutex(&self.state).views.list_versions();
        select_visible_rows(&mut new_rows, &views);
        index.insert_rows(&new_rows, &views);
        index.end = end;
        if !index.is_temporary() {
            self.accounts.index_bytes.fetch_add(index.memory_bytes - index.charged_bytes, Ordering::Relaxed);
            index.charged_bytes = index.memory_bytes;
        }
        let rows = index.rows.clone();
        let _replaced_index = std::mem::replace(&mut lock_mutex(&self.state).index, index);
        Ok(rows)
    }
}

impl RetainedChanges for SharedRows {
    fn compact_changes(&self, _: &BlockCache) -> usize {
        let mut state = lock_mutex(&self.state);
        let Some(views) = state.views.list_versions_if_changed() else { return state.index.memory_bytes };
        let index = state.index.clone();
        drop(state);
        let rows = index.rows.iterate_versions();
        let mut rows =
            Vec::from_iter(rows.map(|row| (RowSlice::new(row.get_key(), row.get_value()), row.get_version())));
        rows.reverse();
        select_visible_rows(&mut rows, &views);
        if NODE_BYTES.max(estimate_memory_bytes(&rows)) > index.memory_bytes / 8 * 7 {
            return index.memory_bytes;
        }
        let mut compacted = Index { end: index.end, ..Index::default() };
        compacted.insert_rows(&rows, &views);
        let memory_bytes = compacted.memory_bytes;
        lock_mutex(&self.state).index = compacted;
        memory_bytes
    }

    fn revoke_changes(&self) {
        let mut state = lock_mutex(&self.state);
        let rows = std::mem::take(&mut state.index.rows);
        (state.is_revoked, state.index.memory_bytes) = (true, 0);
        drop((state, rows));
    }

    fn has_priority(&self) -> bool {
        lock_mutex(&self.state).has_priority
    }
}

impl Drop for SharedRows {
    /// The last owner may be a view on the worker's thread.
    fn drop(&mut self) {
        if let Some(state) = self.state.get_mut().ok().filter(|state| state.index.memory_bytes > MAX_INLINE_FREED_BYTES)
        {
            hearthdb_base::drop_in_background(std::mem::take(&mut state.index));
        }
    }
}

/// The rows that a keyspace had when a snapshot was taken.
pub(crate) struct RowsView {
    shared: Arc<SharedRows>,
    end: Position,
}

impl RowsView {
    /// Counts a replaced row unless the index has seen its replacement, and no later row.
    pub fn get_size_bytes(&self) -> u64 {
        let index = &lock_mutex(&self.shared.state).index;
        match index.end.row_count <= self.end.row_count {
            true => index.rows.get_size_bytes() + self.end.get_size_bytes() - index.end.get_size_bytes(),
            false => self.end.get_size_bytes(),
        }
    }

    pub fn is_revoked(&self) -> bool {
        lock_mutex(&self.shared.state).is_revoked
    }

    pub fn raise_priority(&self) {
        lock_mutex(&self.shared.state).has_priority = true;
    }

    /// The result is for one read: while it exists, the index copies the nodes that it changes.
    #[inline]
    pub fn get_rows(&self, mode: ReadMode) -> Result<RowMap> {
        let state = lock_mutex(&self.shared.state);
        if state.is_revoked {
            return Err(describe_revocation());
        }
        let rows = (state.index.end.row_count >= self.end.row_count).then(|| state.index.rows.clone());
        drop(state);
        let rows = match rows {
            Some(rows) => rows,
            None => self.shared.extend_index(self.end, mode)?,
        };
        Ok(rows.with_visible_version(self.end.get_version()))
    }
}

impl Drop for RowsView {
    fn drop(&mut self) {
        let mut state = lock_mutex(&self.shared.state);
        state.views.remove_view(self.end.get_version());
        if state.views.is_empty() && state.index.is_temporary() {
            state.index = Index::default();
        }
    }
}
