//! Reads a shard's segments back from the disk to find corruption early.

use super::ImageShard;
use super::segment::{Segment, SegmentUsage};
use crate::ReadMode;
use crate::codec::{append_record, decode_record};
use crate::error::Result;
use crate::table::Table;
use bytes::Bytes;
use std::ops::Range;

impl ImageShard {
    /// Verifies about `target_bytes` from `position` on. Returns the next position, or `None` at the end. Blocks.
    pub fn scrub(&self, position: Option<Bytes>, mut target_bytes: u64) -> Result<Option<Bytes>> {
        let (first_number, first_offset): (u64, u64) = position.map_or(Ok((0, 0)), |bytes| decode_record(&bytes))?;
        for (number, (segment, usage)) in self.segments.range(first_number..) {
            let start = if *number == first_number { first_offset } else { 0 };
            let range = start..start.saturating_add(target_bytes).min(usage.data_bytes);
            let end = match self.erasure.punched_segments.contains(number) {
                true => self.verify_live_tables(segment, usage, range)?,
                false => segment.verify_extents(usage, range)?,
            };
            if end < usage.data_bytes {
                return Ok(Some(append_record(Vec::new(), &(number, end)).into()));
            }
            target_bytes = target_bytes.saturating_sub(end - start);
        }
        Ok(None)
    }

    /// Verifies the tables that start in `range` by the checksums of their blocks. Returns the end of `range`.
    fn verify_live_tables(&self, segment: &Segment, usage: &SegmentUsage, range: Range<u64>) -> Result<u64> {
        let is_selected = |table: &&Table| table.file_number == segment.number && range.contains(&table.offset);
        let mut tables: Vec<_> = self.keyspace_table.get_runs().flatten().filter(is_selected).cloned().collect();
        for keyspace in segment.read_footer(usage)?.keyspaces {
            let image = self.load_image(keyspace, ReadMode::Blocking)?;
            tables.extend(image.get_runs().flatten().filter(is_selected).cloned());
        }
        let Some(end) = tables.iter().map(|table| table.get_stored_range().end).max() else { return Ok(range.end) };
        let contents = segment.read_uncached(range.start..end)?;
        for table in tables {
            let Range { start, end } = table.get_stored_range();
            table.verify_contents(&contents.slice((start - range.start) as usize..(end - range.start) as usize))?;
        }
        Ok(range.end)
    }
}
