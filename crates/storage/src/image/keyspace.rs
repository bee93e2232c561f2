//! The image of one keyspace, and its descriptor.
//!
//! ```text
//! descriptor:  varint(live bytes), the runs, newest first, then optionally byte(0x80) and the dead ranges
//! run:         byte(1 if it is being merged + 2 if it is being purged), varint(table count), then the tables
//! table:       varint(segment number), varint(offset), table summary
//! dead range:  varint(segment number), varint(offset), varint(length)
//! ```

use super::MAX_STORED_BYTES;
use super::segment::{Segment, SegmentMap, SegmentUsage};
use crate::codec::{Decoder, put_varint};
use crate::error::{Result, StorageError};
use crate::table::{Table, TableSummary};
use bytes::Bytes;
use std::sync::Arc;

const MERGING_FLAG: u8 = 1;
const PURGING_FLAG: u8 = 2;
const DEAD_RANGES_TAG: u8 = 0x80;

#[derive(Clone, Default)]
pub(super) struct Run {
    /// Not empty.
    pub tables: Vec<Table>,
    /// Some of its tables have been merged into the next older run, and the others are to follow.
    pub is_merging: bool,
    /// It holds rows from before a purge request. Such runs are the oldest, and are merged into one without tombstones.
    pub is_purging: bool,
}

impl Run {
    pub fn get_raw_bytes(&self) -> u64 {
        sum_raw_bytes(&self.tables)
    }

    pub fn is_compressed(&self) -> bool {
        self.tables.iter().any(|table| table.summary.index_offset < table.summary.raw_bytes)
    }
}

pub(super) fn sum_raw_bytes(tables: &[Table]) -> u64 {
    tables.iter().map(|table| table.summary.raw_bytes).sum()
}

#[derive(Clone, Default)]
pub(super) struct Image {
    /// Newest first.
    pub runs: Vec<Run>,
    /// The estimated raw bytes of the rows that are neither replaced nor deleted. Exact if there is one run.
    pub live_bytes: u64,
    /// Where the tables that the image has replaced still lie. Reads do not need them decoded.
    pub encoded_dead_ranges: Bytes,
}

impl Image {
    pub fn get_runs(&self) -> impl Iterator<Item = &[Table]> {
        self.runs.iter().map(|run| &run.tables[..])
    }

    pub fn get_raw_bytes(&self) -> u64 {
        self.runs.iter().map(Run::get_raw_bytes).sum()
    }

    pub fn has_tombstones(&self) -> bool {
        self.get_runs().flatten().any(|table| table.summary.has_tombstones)
    }

    pub fn is_purging(&self) -> bool {
        self.runs.last().is_some_and(|run| run.is_purging)
    }

    /// Restores the invariants of the fields after a merge.
    pub fn normalize(&mut self) {
        self.runs.retain(|run| !run.tables.is_empty());
        if let Some(oldest_run) = self.runs.last_mut() {
            oldest_run.is_merging = false;
        }
        let raw_bytes = self.get_raw_bytes();
        self.live_bytes = if self.runs.len() > 1 { self.live_bytes.min(raw_bytes) } else { raw_bytes };
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(512);
        put_varint(&mut output, self.live_bytes);
        for run in &self.runs {
            output.push(u8::from(run.is_merging) * MERGING_FLAG + u8::from(run.is_purging) * PURGING_FLAG);
            put_varint(&mut output, run.tables.len() as u64);
            for table in &run.tables {
                put_varint(&mut output, table.file_number);
                put_varint(&mut output, table.offset);
                table.summary.encode(&mut output);
            }
        }
        if !self.encoded_dead_ranges.is_empty() {
            output.push(DEAD_RANGES_TAG);
            output.extend_from_slice(&self.encoded_dead_ranges);
        }
        output
    }

    pub fn decode(descriptor: &[u8], segments: &SegmentMap) -> Result<Self> {
        let descriptor = Bytes::copy_from_slice(descriptor);
        let mut decoder = Decoder::new(&descriptor);
        let mut image = Self { live_bytes: decoder.read_varint()?, ..Self::default() };
        let mut found_segment: Option<&(Arc<Segment>, SegmentUsage)> = None;
        while !decoder.is_empty() {
            let flags = decoder.read_byte()?;
            if flags == DEAD_RANGES_TAG {
                image.encoded_dead_ranges = descriptor.slice_ref(decoder.get_remainder());
                break;
            }
            let table_count = decoder.read_varint()? as usize;
            let mut tables = Vec::with_capacity(table_count.min(descriptor.len()));
            for _ in 0..table_count {
                let (number, offset) = (decoder.read_varint()?, decoder.read_varint()?);
                // Most tables follow another one in the same segment.
                found_segment =
                    found_segment.filter(|(segment, _)| segment.number == number).or_else(|| segments.get(&number));
                let Some((segment, usage)) = found_segment else {
                    return Err(StorageError::Corrupt(format!(
                        "a descriptor names an unknown segment: number={number}"
                    )));
                };
                let summary = TableSummary::decode(&mut decoder, &descriptor)?;
                if offset.saturating_add(summary.stored_bytes) > usage.data_bytes {
                    return Err(StorageError::Corrupt(format!(
                        "a table extends beyond {}: offset={offset}",
                        segment.path
                    )));
                }
                tables.push(segment.get_table(offset, summary));
            }
            image.runs.push(Run {
                tables,
                is_merging: flags & MERGING_FLAG != 0,
                is_purging: flags & PURGING_FLAG != 0,
            });
        }
        if image.live_bytes > MAX_STORED_BYTES || image.runs.iter().any(|run| run.tables.is_empty()) {
            return Err(StorageError::Corrupt("a descriptor has an empty run or impossible live_bytes".into()));
        }
        Ok(image)
    }
}
