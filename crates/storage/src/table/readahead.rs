//! Starts the disk reads of a scan, or of point reads in key order, before they are needed.
//!
//! The kernel's readahead is disabled for segments: it takes the reads of unrelated, adjacent tables for a sequence, and
//! does not follow descending keys.

use super::Table;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32};

/// After this many steps to the adjacent block, `WINDOW_BYTES` are prefetched. A list of a few documents takes fewer.
const WINDOW_STEP_COUNT: u32 = 4;
const WINDOW_BYTES: u64 = 64 << 10;
/// After this many, the rest of the table and the next table are.
const TABLE_STEP_COUNT: u32 = 12;

/// The state of one table. Concurrent readers only disturb the prediction. A clone is in the initial state.
#[derive(Default)]
pub(crate) struct Readahead {
    /// The index of the last block plus 1, or 0 before the first read.
    block_number: AtomicU32,
    /// The consecutive steps in one direction, without those to a block in the block cache. Negative if they descend.
    step_count: AtomicI32,
    /// A sequence in the previous table has prefetched all of this one.
    is_prefetched: AtomicBool,
}

impl Clone for Readahead {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Readahead {
    /// Returns the new `step_count`, or 0 if the block is the same as before or cached.
    #[inline]
    fn count_step(&self, block_index: usize, is_cached: impl FnOnce() -> bool) -> i32 {
        let (previous_number, number) = (self.block_number.load(Relaxed), block_index as u32 + 1);
        if number == previous_number {
            return 0;
        }
        let step_count = match i64::from(number) - i64::from(previous_number) {
            1 if previous_number > 0 => self.step_count.load(Relaxed).max(0) + 1,
            -1 => self.step_count.load(Relaxed).min(0) - 1,
            _ => 0,
        };
        self.block_number.store(number, Relaxed);
        // The page cache may have evicted what the block cache has, so a prefetch would read the disk for nothing.
        if step_count != 0 && is_cached() {
            self.step_count.store(step_count - step_count.signum(), Relaxed);
            return 0;
        }
        self.step_count.store(step_count, Relaxed);
        step_count
    }
}

/// Precedes the read of a block of `run[table_index]`, which lies at `stored_range` of that table. Does not block.
#[inline]
pub(super) fn record_block(
    run: &[Table],
    table_index: usize,
    block_index: usize,
    stored_range: &Range<u64>,
    is_cached: impl FnOnce() -> bool,
) {
    let table = &run[table_index];
    let step_count = table.readahead.count_step(block_index, is_cached);
    let (max_bytes, should_prefetch_next) = match step_count.unsigned_abs() {
        WINDOW_STEP_COUNT if table.readahead.is_prefetched.swap(false, Relaxed) => (0, true),
        WINDOW_STEP_COUNT => (WINDOW_BYTES, false),
        TABLE_STEP_COUNT => (u64::MAX, true),
        _ => return,
    };
    let is_reverse = step_count < 0;
    let Range { start, end } = *stored_range;
    match is_reverse {
        true => prefetch_range(table, end.saturating_sub(max_bytes)..end),
        false => prefetch_range(table, start..start.saturating_add(max_bytes)),
    }
    let next_index = if is_reverse { table_index.wrapping_sub(1) } else { table_index + 1 };
    if should_prefetch_next
        && let Some(next_table) = run.get(next_index)
        && !next_table.readahead.is_prefetched.swap(true, Relaxed)
    {
        prefetch_range(next_table, 0..u64::MAX);
    }
}

fn prefetch_range(table: &Table, range: Range<u64>) {
    let end = range.end.min(table.summary.stored_bytes);
    if range.start < end && table.source.is_open() {
        table.source.prefetch_range(table.offset + range.start..table.offset + end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ReadMode;
    use crate::error::{Result, StorageError};
    use crate::table::{TableSource, TableSummary};
    use bytes::Bytes;
    use std::sync::{Arc, Mutex};

    const BLOCK_BYTES: u64 = 4096;
    const BLOCKS_PER_TABLE: u64 = 100;

    /// Records prefetches, in blocks.
    #[derive(Default)]
    struct PrefetchRecorder(Mutex<Vec<Range<u64>>>);

    impl TableSource for PrefetchRecorder {
        fn read_range(&self, _: Range<u64>, _: ReadMode) -> Result<Bytes> {
            Err(StorageError::Pending)
        }

        fn prefetch_range(&self, range: Range<u64>) {
            self.0.lock().unwrap().push(range.start / BLOCK_BYTES..range.end / BLOCK_BYTES);
        }

        fn is_open(&self) -> bool {
            true
        }

        fn get_name(&self) -> &str {
            "recorder"
        }
    }

    fn list_prefetches(block_numbers: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
        list_prefetches_with_cache(block_numbers, |_| false)
    }

    fn list_prefetches_with_cache(
        block_numbers: impl Iterator<Item = u64>,
        is_cached: impl Fn(u64) -> bool,
    ) -> Vec<Range<u64>> {
        let (source, stored_bytes) = (Arc::new(PrefetchRecorder::default()), BLOCKS_PER_TABLE * BLOCK_BYTES);
        let summary = TableSummary { stored_bytes, ..TableSummary::default() };
        let run = [0, 1, 2].map(|index| Table::in_memory(summary.clone(), source.clone(), 0, index * stored_bytes));
        for number in block_numbers {
            let (table_index, block_index) = (number / BLOCKS_PER_TABLE, number % BLOCKS_PER_TABLE);
            let stored_range = block_index * BLOCK_BYTES..(block_index + 1) * BLOCK_BYTES;
            record_block(&run, table_index as usize, block_index as usize, &stored_range, || is_cached(number));
        }
        source.0.lock().unwrap().clone()
    }

    #[test]
    fn prefetch_ahead_of_a_sequence_in_either_direction() {
        let repeated_numbers = (0..205).flat_map(|number| [number; 3]);
        assert_eq!(list_prefetches(repeated_numbers), [4..20, 12..100, 100..200, 200..300, 112..200]);
        assert_eq!(list_prefetches((195..300).rev()), [280..296, 200..288, 100..200, 0..100]);
    }

    #[test]
    fn cached_blocks_neither_start_a_prefetch_nor_end_a_sequence() {
        assert_eq!(list_prefetches_with_cache(0..300, |_| true), []);
        assert_eq!(list_prefetches_with_cache(0..100, |number| number % 2 == 1), [8..24, 24..100, 100..200]);
    }

    #[test]
    fn prefetch_nothing_for_short_or_scattered_reads() {
        assert_eq!(list_prefetches([0, 1, 2, 3, 2, 1, 0, 50, 51, 52, 53].into_iter()), []);
        assert_eq!(list_prefetches((0..300).map(|number| number * 7 % 300)), []);
    }
}
