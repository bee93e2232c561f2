//! Removes the large values of an idle set from memory, and brings them back from a spill file.
//!
//! Most transactions need none of them, and the others tend to need several. So they form one record beside the set's
//! own, which is rewritten only when enough of them have changed.
//!
//! ```text
//! record:  for each value in the order of the keys: u8 key length, u16 value length, key, value
//! ```
//!
//! # Invariants
//! - If an entry `is_spilled`, the last record that `encode_large_values` produced has no other value for its key than
//!   the newest.

use super::{Entry, MIN_GROWTH_ENTRY_COUNT, ResidentRows, RowState, round_to_size_class};
use bytes::{Buf, BufMut};

const MAX_SMALL_VALUE_BYTES: usize = 768;
const HEADER_BYTES: usize = 3;

impl Entry {
    fn has_large_value(&self) -> bool {
        usize::from(self.value_length) > MAX_SMALL_VALUE_BYTES
    }

    fn lacks_spilled_value(&self) -> bool {
        self.is_spilled && self.state == RowState::Unknown
    }
}

#[derive(Default)]
pub(in crate::working_set) struct LargeValueUsage {
    /// The length of a record with all large values in memory.
    pub encoded_bytes: usize,
    /// The part of that which the last record lacks.
    pub unspilled_bytes: usize,
    /// Whether that record has a value that is not in memory.
    pub has_missing_values: bool,
}

impl ResidentRows {
    pub fn measure_large_values(&self) -> LargeValueUsage {
        let mut usage = LargeValueUsage::default();
        for entry in &self.entries {
            let encoded_bytes = if entry.has_large_value() { HEADER_BYTES + entry.get_row_range().len() } else { 0 };
            usage.encoded_bytes += encoded_bytes;
            usage.unspilled_bytes += if entry.is_spilled { 0 } else { encoded_bytes };
            usage.has_missing_values |= entry.lacks_spilled_value();
        }
        usage
    }

    /// Appends a record of the large values in memory, which replaces the last one.
    pub fn encode_large_values(&mut self, output: &mut Vec<u8>) {
        for entry in &mut self.entries {
            entry.is_spilled = entry.has_large_value();
            if entry.is_spilled {
                output.put_u8(entry.key_length);
                output.put_u16_le(entry.value_length);
                output.extend_from_slice(&self.data[entry.get_row_range()]);
            }
        }
    }

    /// Call it when the last record is lost.
    pub fn forget_spilled_values(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.is_spilled = false);
    }

    /// Returns whether the last record has a value from `start` through `end` that is not in memory.
    pub fn lacks_spilled_value(&self, start: &[u8], end: &[u8]) -> bool {
        let start_index = self.find_entry(start).unwrap_or_else(|index| index);
        let end_index = self.find_entry(end).map_or_else(|index| index, |index| index + 1);
        self.entries[start_index..end_index].iter().any(Entry::lacks_spilled_value)
    }

    /// `record` must be the last one. Afterwards `lacks_spilled_value` is false for every key.
    pub fn restore_large_values(&mut self, mut record: &[u8]) {
        if self.row_bytes + record.len() >= self.max_row_bytes {
            return self.forget_spilled_values();
        }
        self.reserve_bytes(record.len());
        while !record.is_empty() {
            let (key_length, value_length) = (usize::from(record.get_u8()), record.get_u16_le());
            let row = record.split_off(..key_length + usize::from(value_length)).expect("a record has whole rows");
            let Ok(index) = self.find_entry(&row[..key_length]) else { continue };
            let entry = &mut self.entries[index];
            if entry.lacks_spilled_value() {
                (entry.state, entry.value_length, entry.offset) =
                    (RowState::Present, value_length, self.data.len() as u32);
                self.data.extend_from_slice(row);
                self.row_bytes += usize::from(value_length);
            }
        }
        self.entries.iter_mut().filter(|entry| entry.lacks_spilled_value()).for_each(|entry| entry.is_spilled = false);
    }

    /// Frees the large values, except the unspilled ones if `should_keep_unspilled`, and the room to grow. Small rows
    /// save the most misses per byte.
    pub fn trim_rows(&mut self, should_keep_unspilled: bool) {
        self.history = None;
        let large_entries = self.entries.iter_mut().filter(|entry| entry.has_large_value());
        for entry in large_entries.filter(|entry| entry.is_spilled || !should_keep_unspilled) {
            // The entry stays, because the gaps beside it answer the next insert.
            self.row_bytes -= usize::from(std::mem::take(&mut entry.value_length));
            (entry.state, self.complete_version) = (RowState::Unknown, self.complete_version.max(entry.version));
        }
        if self.data.capacity() > self.get_compact_capacity(0) {
            self.compact_rows(0);
        }
        self.entries.shrink_to(round_to_size_class(self.entries.len() + MIN_GROWTH_ENTRY_COUNT / 2));
    }
}
