//! Starts the disk reads of a long scan before it needs them.
//!
//! The kernel's readahead is disabled for segments: it takes the reads of unrelated, adjacent tables for a sequence, and
//! does not follow a reverse scan.

use super::Table;
use std::ops::Range;

/// A short scan may straddle two blocks.
const MAX_UNPREFETCHED_BLOCK_COUNT: u32 = 2;
/// A prefetch has up to this many times the bytes that the scan has reached so far.
const WINDOW_GROWTH_FACTOR: u64 = 4;

/// The state of one cursor.
#[derive(Default)]
pub(super) struct Readahead {
    block_count: u32,
    scanned_bytes: u64,
    /// The last prefetch, relative to the start of the current table.
    window: Range<u64>,
}

impl Readahead {
    pub fn start_table(&mut self) {
        self.window = 0..0;
    }

    /// Precedes the read of the block at `stored_range` of `table`. Does not block.
    #[inline]
    pub fn record_block(&mut self, table: &Table, stored_range: &Range<u64>, is_reverse: bool) {
        if let Some(window) = self.advance_window(stored_range, table.summary.index_offset, is_reverse)
            && table.source.is_open()
        {
            table.source.prefetch_range(table.offset + window.start..table.offset + window.end);
        }
    }

    /// Returns what to prefetch of a table whose blocks end at `index_offset`.
    fn advance_window(&mut self, block: &Range<u64>, index_offset: u64, is_reverse: bool) -> Option<Range<u64>> {
        let (start, end) = (block.start.min(index_offset), block.end.min(index_offset));
        self.block_count = self.block_count.saturating_add(1);
        self.scanned_bytes = self.scanned_bytes.saturating_add(end - start);
        if self.block_count <= MAX_UNPREFETCHED_BLOCK_COUNT || (self.window.start <= start && end <= self.window.end) {
            return None;
        }
        let window_bytes = self.scanned_bytes.saturating_mul(WINDOW_GROWTH_FACTOR);
        self.window = match is_reverse {
            true => end.saturating_sub(window_bytes)..end,
            false => start..start.saturating_add(window_bytes).min(index_offset),
        };
        Some(self.window.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_windows(block_numbers: impl Iterator<Item = u64>, is_reverse: bool) -> Vec<Range<u64>> {
        let mut readahead = Readahead::default();
        let advance_window = |number| readahead.advance_window(&(number * 10..number * 10 + 10), 1000, is_reverse);
        block_numbers.filter_map(advance_window).collect()
    }

    #[test]
    fn windows_grow_in_the_direction_of_the_scan_and_stay_in_the_table() {
        assert_eq!(list_windows(40..42, false), []);
        assert_eq!(list_windows(0..100, false), [20..140, 140..740, 740..1000]);
        assert_eq!(list_windows((0..100).rev(), true), [860..980, 260..860, 0..260]);
    }
}
