//! The rows of one keyspace in the order of their writes, and the two ways to order them by key.
//!
//! A checkpoint sorts slices of the arena. A snapshot takes a `RowsView`, which copies the rows into a `RowMap` at its
//! first read. Views share a large index, so that they only add the newest rows to it.
//!
//! ```text
//! row:  u32 key length, u32 value length or `TOMBSTONE_LENGTH`, key, value
//! ```
//!
//! # Invariants
//! - No view retains the arena after the `AppendedRows` are dropped.
//! - No lock is held while rows are copied, because a job thread may have a lower priority than the worker's.

use super::arena::{Arena, Chain};
use crate::ReadMode;
use crate::error::{Result, StorageError};
use crate::row_map::{NODE_BYTES, ROW_OVERHEAD_BYTES, Row, RowMap};
use crate::table::merge::RowSlice;
use bytes::{Buf, Bytes};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

const ROW_HEADER_BYTES: usize = 8;
const TOMBSTONE_LENGTH: u32 = u32::MAX;
/// Twice the largest commit that has only one part, so that a read after one commit needs no job. It takes about a
/// millisecond.
const MAX_NON_BLOCKING_ROW_COUNT: usize = 8192;
const MAX_NON_BLOCKING_BYTES: usize = 2 << 20;
/// Below both sizes, indexing the rows again costs less than keeping their index until a job frees it.
const MIN_SHARED_INDEX_ROW_COUNT: usize = 64;
const MIN_SHARED_INDEX_BYTES: usize = 64 << 10;
const MAX_COPY_BYTES: usize = 16 << 10;

/// The end of a prefix of the rows.
#[derive(Clone, Copy, Default)]
struct Position {
    offset: usize,
    row_count: usize,
}

impl Position {
    fn get_size_bytes(self) -> u64 {
        (self.offset - self.row_count * ROW_HEADER_BYTES) as u64
    }
}

#[derive(Clone, Default)]
struct Index {
    rows: RowMap,
    end: Position,
}

#[derive(Default)]
struct SharedState {
    /// Holds the rows of every view.
    chain: Chain,
    row_count: usize,
    /// The longest that any view has built. Empty while a view extends it.
    index: Index,
}

struct SharedRows {
    state: Mutex<SharedState>,
    /// Receives the memory of each index.
    index_bytes: Arc<AtomicUsize>,
}

impl SharedRows {
    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub(crate) struct AppendedRows {
    chain: Chain,
    row_count: usize,
    shared: OnceLock<Arc<SharedRows>>,
}

impl AppendedRows {
    #[inline]
    pub(super) fn append_row(&mut self, arena: &mut Arena, key: &[u8], value: Option<&[u8]>) {
        let lengths = [key.len() as u32, value.map_or(TOMBSTONE_LENGTH, |value| value.len() as u32)];
        arena.append(&mut self.chain, &[lengths.map(u32::to_le_bytes).as_flattened(), key, value.unwrap_or_default()]);
        self.row_count += 1;
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    fn get_end(&self) -> Position {
        Position { offset: self.chain.get_length(), row_count: self.row_count }
    }

    /// Returns the bytes of the keys and values, including those of replaced rows.
    pub fn get_size_bytes(&self) -> u64 {
        self.get_end().get_size_bytes()
    }

    pub fn prefetch_newest_rows(&self) {
        self.chain.prefetch_newest_record();
    }

    /// Replaces the contents of `rows` by the newest row of each key, in ascending order.
    pub fn sort_rows<'a>(&'a self, rows: &mut Vec<RowSlice<'a>>) {
        rows.clear();
        rows.reserve(self.row_count);
        sort_rows(&self.chain, 0..self.chain.get_length(), rows);
    }

    /// Takes constant time. Returns `None` if there are no rows.
    pub(super) fn get_view(&self, index_bytes: &Arc<AtomicUsize>) -> Option<RowsView> {
        if self.row_count == 0 {
            return None;
        }
        let create_shared = || Arc::new(SharedRows { state: Mutex::default(), index_bytes: index_bytes.clone() });
        let shared = self.shared.get_or_init(create_shared);
        let mut state = shared.lock_state();
        if state.row_count < self.row_count {
            (state.chain, state.row_count) = (self.chain.clone(), self.row_count);
        }
        let (end, initial_index) = (self.get_end(), Mutex::new(state.index.clone()));
        Some(RowsView { shared: shared.clone(), end, initial_index, rows: OnceLock::new() })
    }
}

impl Clone for AppendedRows {
    /// Shares the rows, but not their index.
    fn clone(&self) -> Self {
        Self { chain: self.chain.clone(), row_count: self.row_count, shared: OnceLock::new() }
    }
}

impl Drop for AppendedRows {
    /// A snapshot that outlives a checkpoint must retain the rows of its own keyspace only.
    fn drop(&mut self) {
        if let Some(shared) = self.shared.get().filter(|shared| Arc::strong_count(shared) > 1) {
            let chain = shared.lock_state().chain.clone();
            let copy = chain.copy_out();
            shared.lock_state().chain = copy;
        }
    }
}

fn read_lengths(row: &mut impl Buf) -> (usize, Option<usize>) {
    let (key_length, value_length) = (row.get_u32_le(), row.get_u32_le());
    (key_length as usize, (value_length != TOMBSTONE_LENGTH).then_some(value_length as usize))
}

/// Fills the empty `rows` with the newest row of each key at `range` of `chain`, in ascending order.
fn sort_rows<'a>(chain: &'a Chain, range: Range<usize>, rows: &mut Vec<RowSlice<'a>>) {
    for mut piece in chain.iterate_pieces(range) {
        let start = rows.len();
        while !piece.is_empty() {
            let (key_length, value_length) = read_lengths(&mut piece);
            let mut take_field = |length| piece.split_off(..length).expect("a piece has whole rows");
            rows.push(RowSlice::new(take_field(key_length), value_length.map(take_field)));
        }
        rows[start..].reverse();
    }
    rows.sort_by(RowSlice::compare_keys);
    rows.dedup_by(|older, newer| older.compare_keys(newer).is_eq());
}

/// The rows that a keyspace had when a snapshot was taken.
pub(crate) struct RowsView {
    shared: Arc<SharedRows>,
    end: Position,
    /// The shared index at that time. The first read starts from it if the shared one has since passed `end`.
    initial_index: Mutex<Index>,
    rows: OnceLock<RowMap>,
}

impl RowsView {
    /// Counts a replaced row only if no index has seen its replacement.
    pub fn get_size_bytes(&self) -> u64 {
        if let Some(rows) = self.rows.get() {
            return rows.get_size_bytes();
        }
        let index = self.initial_index.lock().unwrap_or_else(PoisonError::into_inner);
        index.rows.get_size_bytes() + self.end.get_size_bytes() - index.end.get_size_bytes()
    }

    #[inline]
    pub fn get_rows(&self, mode: ReadMode) -> Result<&RowMap> {
        self.rows.get().map_or_else(|| self.build_index(mode), Ok)
    }

    fn build_index(&self, mode: ReadMode) -> Result<&RowMap> {
        let mut state = self.shared.lock_state();
        let mut initial_index = self.initial_index.lock().unwrap_or_else(PoisonError::into_inner);
        let is_shared_index_best = (initial_index.end.offset..=self.end.offset).contains(&state.index.end.offset);
        let start = if is_shared_index_best { state.index.end } else { initial_index.end };
        let is_large = state.row_count - start.row_count > MAX_NON_BLOCKING_ROW_COUNT
            || self.end.offset - start.offset > MAX_NON_BLOCKING_BYTES;
        if mode == ReadMode::NonBlocking && is_large && start.offset < self.end.offset {
            return Err(StorageError::WouldBlock);
        }
        // Inserts copy no node unless another snapshot has it. A job leaves the index to the worker's reads meanwhile.
        let mut rows = std::mem::take(&mut *initial_index).rows;
        match mode {
            _ if !is_shared_index_best => {}
            ReadMode::NonBlocking => rows = std::mem::take(&mut state.index).rows,
            ReadMode::Blocking => rows = state.index.rows.clone(),
        }
        let chain = state.chain.clone();
        drop((state, initial_index));

        let mut new_rows = Vec::with_capacity(self.end.row_count - start.row_count);
        sort_rows(&chain, start.offset..self.end.offset, &mut new_rows);
        let copied_bytes = insert_rows(&mut rows, &new_rows);
        if self.end.row_count < MIN_SHARED_INDEX_ROW_COUNT && self.end.offset < MIN_SHARED_INDEX_BYTES {
            return Ok(self.rows.get_or_init(|| rows));
        }
        let node_bytes = new_rows.len() * ROW_OVERHEAD_BYTES;
        let added_bytes = copied_bytes + node_bytes.max(usize::from(start.offset == 0) * NODE_BYTES);
        let mut state = self.shared.lock_state();
        if state.index.end.offset < self.end.offset {
            let replaced_index = std::mem::replace(&mut state.index, Index { rows: rows.clone(), end: self.end });
            drop((state, replaced_index));
            self.shared.index_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        }
        Ok(self.rows.get_or_init(|| rows))
    }
}

/// Returns the copied bytes. Rows are slices of the copies, which are small so that a value that a reader keeps retains
/// little else. Ascending inserts find their path in the CPU cache.
fn insert_rows(rows: &mut RowMap, mut new_rows: &[RowSlice<'_>]) -> usize {
    let mut copied_bytes = 0;
    while !new_rows.is_empty() {
        let mut copy_bytes = 0;
        let last_index = new_rows.iter().position(|row| {
            copy_bytes += row.get_size_bytes() as usize;
            copy_bytes >= MAX_COPY_BYTES
        });
        let copied_rows;
        (copied_rows, new_rows) = new_rows.split_at(last_index.map_or(new_rows.len(), |index| index + 1));
        let mut buffer = Vec::with_capacity(copy_bytes);
        for row in copied_rows {
            buffer.extend_from_slice(row.key);
            buffer.extend_from_slice(row.value.unwrap_or_default());
        }
        let mut buffer = Bytes::from(buffer);
        for row in copied_rows {
            rows.insert(Row::new(buffer.split_to(row.get_size_bytes() as usize), row.key.len(), row.value.is_none()));
        }
        copied_bytes += copy_bytes;
    }
    copied_bytes
}
