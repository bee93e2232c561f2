//! The form of `ResidentRows` in a spill file. Only the process that wrote it reads it, so it has no version.
//!
//! ```text
//! set:    each entry's key and value, the entries, the trailer
//! trailer: the bounds of the pinned prefixes as u128, u32 entry count, u32 added bytes, u8 read count
//! entry:  u8 key length, u16 value length, u8 (4 * state + 2 * is_spilled + is_gap_empty), u8 idle count
//! ```

use super::{Entry, MIN_GROWTH_ENTRY_COUNT, ResidentRows, RowState, build_prefix, round_to_size_class};
use bytes::{Buf, BufMut};
use hearthdb_base::cpu_cache::prefetch_start;

const ENTRY_BYTES: usize = 5;
const TRAILER_BYTES: usize = 2 * size_of::<u128>() + 2 * size_of::<u32>() + size_of::<u8>();
/// The first commit after a wake fits without another allocation.
const GROWTH_BYTES: usize = 3 << 10;
/// In the order of their discriminants.
const ROW_STATES: [RowState; 3] = [RowState::Present, RowState::Absent, RowState::Unknown];

impl ResidentRows {
    /// Returns `None` if there is nothing to encode.
    pub fn get_encoded_bytes(&self) -> Option<usize> {
        (!self.entries.is_empty()).then_some(self.row_bytes + self.entries.len() * ENTRY_BYTES + TRAILER_BYTES)
    }

    /// Appends what is known about the newest version.
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.prefetch_entries();
        prefetch_start(&*self.data, self.data.len());
        self.entries.iter().for_each(|entry| output.extend_from_slice(&self.data[entry.get_row_range()]));
        for entry in &self.entries {
            let [low_length, high_length] = entry.value_length.to_le_bytes();
            let flags = 4 * entry.state as u8 + 2 * u8::from(entry.is_spilled) + u8::from(entry.is_gap_empty);
            output.extend([entry.key_length, low_length, high_length, flags, entry.idle_count]);
        }
        output.put_u128_le(self.pinned_prefixes.start);
        output.put_u128_le(self.pinned_prefixes.end);
        output.put_u32_le(self.entries.len() as u32);
        output.put_u32_le(self.added_bytes.try_into().unwrap_or(u32::MAX));
        output.put_u8(self.read_count);
    }

    /// Replaces the contents by the result of `encode`, which the caller has verified. They become version 0.
    pub fn decode(&mut self, encoded: &[u8]) {
        let (body, mut trailer) = encoded.split_at(encoded.len() - TRAILER_BYTES);
        let pinned_prefixes = trailer.get_u128_le()..trailer.get_u128_le();
        let entry_count = trailer.get_u32_le() as usize;
        let (mut entries, mut row_bytes) =
            (Vec::with_capacity(round_to_size_class(entry_count + MIN_GROWTH_ENTRY_COUNT / 2)), 0);
        for encoded in body[body.len() - entry_count * ENTRY_BYTES..].as_chunks::<ENTRY_BYTES>().0 {
            let [key_length, low_length, high_length, flags, idle_count] = *encoded;
            let entry = Entry {
                prefix: build_prefix(&body[row_bytes..][..key_length.into()]),
                offset: row_bytes as u32,
                version: 0,
                value_length: u16::from_le_bytes([low_length, high_length]),
                key_length,
                state: ROW_STATES[usize::from(flags / 4)],
                is_spilled: flags & 2 != 0,
                is_gap_empty: flags & 1 != 0,
                idle_count,
            };
            row_bytes = entry.get_row_range().end;
            entries.push(entry);
        }
        let mut data = Vec::with_capacity(round_to_size_class(row_bytes + GROWTH_BYTES.min(self.max_row_bytes)));
        data.extend_from_slice(&body[..row_bytes]);
        // A set that is spilled after each transaction must age too.
        let (added_bytes, read_count) = (trailer.get_u32_le() as usize, trailer.get_u8());
        *self = Self {
            entries,
            data,
            row_bytes,
            added_bytes,
            read_count,
            pinned_prefixes,
            ..Self::new(self.max_row_bytes)
        };
    }
}
