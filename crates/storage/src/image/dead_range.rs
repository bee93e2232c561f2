//! The ranges of segments that held tables which no image refers to any more.

use crate::FormatError;
use crate::codec::{Decoder, put_varint};
use crate::table::Table;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SegmentRange {
    pub segment_number: u64,
    pub offset: u64,
    pub length: u64,
}

impl SegmentRange {
    pub fn of_table(table: &Table) -> Self {
        Self { segment_number: table.file_number, offset: table.offset, length: table.summary.stored_bytes }
    }

    pub fn get_offsets(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length)
    }
}

/// Sorts `ranges`, removes duplicates and joins the adjacent ones.
pub(super) fn coalesce_ranges(ranges: &mut Vec<SegmentRange>) {
    ranges.sort_unstable();
    ranges.dedup();
    ranges.dedup_by(|next, previous| {
        let is_adjacent = (next.segment_number, next.offset) == (previous.segment_number, previous.get_offsets().end);
        if is_adjacent {
            previous.length = previous.length.saturating_add(next.length);
        }
        is_adjacent
    });
}

pub(super) fn encode_ranges(ranges: &[SegmentRange]) -> Vec<u8> {
    let mut output = Vec::new();
    for value in ranges.iter().flat_map(|range| [range.segment_number, range.offset, range.length]) {
        put_varint(&mut output, value);
    }
    output
}

pub(super) fn decode_ranges(encoded: &[u8]) -> Result<Vec<SegmentRange>, FormatError> {
    let (mut decoder, mut ranges) = (Decoder::new(encoded), Vec::new());
    while !decoder.is_empty() {
        let (segment_number, offset) = (decoder.read_varint()?, decoder.read_varint()?);
        ranges.push(SegmentRange { segment_number, offset, length: decoder.read_varint()? });
    }
    Ok(ranges)
}
