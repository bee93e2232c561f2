//! Merges layers and runs into the live rows of one range, through the block cache.
//!
//! # Invariants
//! - `cursors` is newest first, and the newest row of a key hides the others.
//! - `queue` has each cursor that is not exhausted, ordered by key in the direction of the scan and then by age, from its end.
//! - A cursor advances only after its row was visited or skipped, and loads it only when it is the next, so a
//!   block that lies wholly beyond the last visited row is not read.

use crate::error::{Result, StorageError};
use crate::layer::{Layer, LayerCursor};
use crate::table::Table;
use crate::table::reader::{Reader, RunCursor};
use crate::{ReadMode, ScanRange};
use smallvec::SmallVec;
use std::ops::ControlFlow;

/// A row may be compared with the next row of every layer, and opening a multipart layer decodes a block.
const MAX_NON_BLOCKING_LAYER_COUNT: usize = 64;
const MAX_NON_BLOCKING_TOMBSTONE_COUNT: usize = 4096;

#[derive(Clone, Copy)]
struct QueueEntry {
    cursor_index: usize,
    /// A newer cursor has a row with the same key.
    is_hidden: bool,
}

pub(crate) struct ScanMerge<'a> {
    pub reader: Reader<'a>,
    pub range: ScanRange<'a>,
    /// The caller repeats the scan after `Pending`, so that each run should start its disk read in this attempt.
    pub is_retried: bool,
    cursors: SmallVec<[LayerCursor<'a>; 6]>,
    /// The number of `cursors` that belong to layers.
    layer_count: usize,
    queue: SmallVec<[QueueEntry; 8]>,
}

impl<'a> ScanMerge<'a> {
    /// The caller applies `range.limit`.
    #[inline]
    pub fn new(reader: Reader<'a>, range: ScanRange<'a>) -> Self {
        Self { reader, range, is_retried: false, cursors: SmallVec::new(), layer_count: 0, queue: SmallVec::new() }
    }

    /// Precedes `add_runs`. `layers` is newest first.
    pub fn add_layers(&mut self, layers: &'a [Layer]) -> Result<()> {
        if self.reader.mode == ReadMode::NonBlocking && layers.len() > MAX_NON_BLOCKING_LAYER_COUNT {
            return Err(StorageError::WouldBlock);
        }
        for layer in layers {
            if let Some(cursor) = layer.open_cursor(self.range, self.reader)? {
                self.add_cursor(cursor);
            }
        }
        self.layer_count = self.cursors.len();
        Ok(())
    }

    /// `runs` is newest first, and older than everything added so far.
    pub fn add_runs(&mut self, runs: impl IntoIterator<Item = &'a [Table]>) -> Result<()> {
        let mut result = Ok(());
        for run in runs.into_iter().filter(|run| !run.is_empty()) {
            match RunCursor::open(self.reader, run, &self.range) {
                Ok(Some(cursor)) => self.add_cursor(LayerCursor::Run(cursor)),
                Ok(None) => {}
                Err(error @ (StorageError::Pending | StorageError::WouldBlock)) if self.is_retried => {
                    // Only a job ends `WouldBlock`, so it takes precedence.
                    if !matches!(result, Err(StorageError::WouldBlock)) {
                        result = Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        result
    }

    #[inline]
    fn add_cursor(&mut self, cursor: LayerCursor<'a>) {
        self.cursors.push(cursor);
        self.enqueue_cursor(self.cursors.len() - 1);
    }

    #[inline]
    fn enqueue_cursor(&mut self, cursor_index: usize) {
        let (cursors, mut entry) = (&self.cursors[..], QueueEntry { cursor_index, is_hidden: false });
        self.queue.push(entry);
        let (queue, key) = (&mut self.queue[..], cursors[cursor_index].get_key());
        let mut position = queue.len() - 1;
        while position > 0 {
            let other = &mut queue[position - 1];
            let order = self.range.compare_keys(key, cursors[other.cursor_index].get_key());
            if order.is_lt() || (order.is_eq() && cursor_index < other.cursor_index) {
                other.is_hidden |= order.is_eq();
                break;
            }
            entry.is_hidden |= order.is_eq();
            queue[position] = *other;
            position -= 1;
        }
        queue[position] = entry;
        debug_assert!(
            queue.is_sorted_by(|later, earlier| {
                let order = self
                    .range
                    .compare_keys(cursors[earlier.cursor_index].get_key(), cursors[later.cursor_index].get_key());
                order.then(earlier.cursor_index.cmp(&later.cursor_index)).is_lt()
            }),
            "the queue is not ordered by key and age: cursor_index={cursor_index} position={position}"
        );
    }

    /// Passes the cursor of each live row to `visit`, until that returns `Break`.
    #[inline]
    pub fn visit_rows(
        &mut self,
        mut visit: impl FnMut(&LayerCursor<'a>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let mut tombstone_count = 0;
        while let Some(QueueEntry { cursor_index, is_hidden }) = self.queue.pop() {
            let cursor = &mut self.cursors[cursor_index];
            cursor.load_row(self.reader, &self.range)?;
            match (is_hidden, cursor.get_value().is_none()) {
                (true, _) => {}
                (false, false) if visit(cursor).is_break() => return Ok(ControlFlow::Break(())),
                (false, false) => {}
                (false, true) => {
                    tombstone_count += if cursor_index < self.layer_count { self.layer_count } else { 1 };
                    if tombstone_count > MAX_NON_BLOCKING_TOMBSTONE_COUNT && self.reader.mode == ReadMode::NonBlocking {
                        return Err(StorageError::WouldBlock);
                    }
                }
            }
            if cursor.advance(self.reader, &self.range)? {
                self.enqueue_cursor(cursor_index);
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
