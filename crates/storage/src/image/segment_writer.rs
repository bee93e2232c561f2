//! Appends the tables of one checkpoint to new segment files.

use super::segment::{EXTENT_BYTES, Footer, Segment, SegmentMap, SegmentUsage};
use crate::KeyspaceId;
use crate::codec::{append_checksum, append_record};
use crate::error::Result;
use crate::resources::Sizes;
use crate::shard_directory::ShardDirectory;
use crate::table::{Table, TableSummary};
use crc_fast::{CrcAlgorithm, Digest};
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, File};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// One write of this size is in the device's queue at a time, which bounds what a sync of the Raft log waits for.
const WRITE_BYTES: usize = 256 << 10;
const _: () = assert!(EXTENT_BYTES.is_multiple_of(WRITE_BYTES));

/// Tables of similar lifetime share segments, so that most segments become either empty or stay full.
#[derive(Clone, Copy)]
pub(super) enum Lifetime {
    /// Deltas, and the keyspace table.
    Short,
    /// The other runs above the oldest one.
    Medium,
    Long,
}

pub(super) struct SegmentWriter<'a> {
    directory: &'a Arc<ShardDirectory>,
    /// By `Lifetime`.
    open_segments: [Option<OpenSegment>; 3],
    /// Their `live_bytes` are 0.
    finished_segments: SegmentMap,
    pub created_paths: Vec<String>,
    pub written_bytes: u64,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(directory: &'a Arc<ShardDirectory>) -> Self {
        let (open_segments, finished_segments, created_paths) = Default::default();
        Self { directory, open_segments, finished_segments, created_paths, written_bytes: 0 }
    }

    /// `keyspace` is `None` for the keyspace table. The table is readable after `write_buffers` or `finish`.
    pub fn append_table(
        &mut self,
        keyspace: Option<KeyspaceId>,
        lifetime: Lifetime,
        summary: TableSummary,
        contents: &[u8],
    ) -> Result<Table> {
        // The keyspace table is written last, and a small one is not worth a file and a sync of its own.
        let can_share = keyspace.is_none() && contents.len() <= DIRECT_IO_ALIGNMENT;
        let shared_index = self.open_segments.iter().position(|open_segment| can_share && open_segment.is_some());
        let slot = &mut self.open_segments[shared_index.unwrap_or(lifetime as usize)];
        let open_segment = match slot {
            Some(open_segment) => open_segment,
            None => {
                let segment =
                    Segment::new(self.directory, self.directory.next_file_number.fetch_add(1, Ordering::Relaxed));
                self.created_paths.push(segment.path.clone());
                let file = self.directory.create_file(&segment.path)?;
                file.disable_readahead();
                self.directory.resources.open_files.insert(segment.cache_id, file.clone());
                slot.insert(OpenSegment::new(segment, file, &self.directory.resources.sizes))
            }
        };
        let table = open_segment.segment.get_table(open_segment.get_length(), summary);
        let keyspaces = &mut open_segment.footer.keyspaces;
        keyspaces.extend(keyspace.filter(|keyspace| keyspaces.last() != Some(keyspace)));
        open_segment.append(contents)?;
        self.written_bytes += contents.len() as u64;
        self.directory.checkpoint_progress_bytes.store(self.written_bytes, Ordering::Relaxed);
        let segment_bytes = self.directory.resources.sizes.segment_bytes;
        if let Some(full_segment) = slot.take_if(|open_segment| open_segment.get_length() >= segment_bytes) {
            full_segment.finish(&mut self.finished_segments)?;
        }
        Ok(table)
    }

    pub fn write_buffers(&mut self) -> Result<()> {
        self.open_segments.iter_mut().flatten().try_for_each(OpenSegment::write_buffer)
    }

    /// Makes the contents of the new segments durable, and returns them.
    pub fn finish(&mut self) -> Result<SegmentMap> {
        for open_segment in self.open_segments.iter_mut().filter_map(Option::take) {
            open_segment.finish(&mut self.finished_segments)?;
        }
        self.directory.resources.written_bytes.increment(self.written_bytes);
        Ok(std::mem::take(&mut self.finished_segments))
    }
}

struct OpenSegment {
    segment: Arc<Segment>,
    file: Arc<dyn File>,
    footer: Footer,
    /// What the file has.
    written_bytes: u64,
    /// Follows `written_bytes`, and ends at the next multiple of `WRITE_BYTES` at the latest.
    buffer: Vec<u8>,
    /// Covers the written part of the last extent.
    extent_digest: Digest,
}

impl OpenSegment {
    fn new(segment: Arc<Segment>, file: Arc<dyn File>, sizes: &Sizes) -> Self {
        let (footer, buffer) = (Footer::default(), Vec::with_capacity(WRITE_BYTES.min(4 * sizes.table_bytes)));
        Self { segment, file, footer, written_bytes: 0, buffer, extent_digest: Digest::new(CrcAlgorithm::Crc32Iscsi) }
    }

    fn get_length(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    fn append(&mut self, mut contents: &[u8]) -> Result<()> {
        while let Some(part) = contents.split_off(..WRITE_BYTES - self.get_length() as usize % WRITE_BYTES) {
            self.buffer.extend_from_slice(part);
            self.write_buffer()?;
            if self.written_bytes.is_multiple_of(EXTENT_BYTES as u64) {
                self.finish_extent();
            }
            self.file.start_writeback()?;
            hearthdb_base::yield_cpu();
        }
        self.buffer.extend_from_slice(contents);
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.file.write_all_at(&self.buffer, self.written_bytes)?;
        self.extent_digest.update(&self.buffer);
        self.written_bytes = self.get_length();
        self.buffer.clear();
        Ok(())
    }

    fn finish_extent(&mut self) {
        self.footer.extent_checksums.push(self.extent_digest.finalize_reset() as u32);
    }

    fn finish(mut self, segments: &mut SegmentMap) -> Result<()> {
        let data_bytes = self.get_length().next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        self.buffer.resize((data_bytes - self.written_bytes) as usize, 0);
        self.write_buffer()?;
        self.finish_extent();
        let mut footer = append_record(Vec::new(), &self.footer);
        append_checksum(&mut footer, 0);
        self.file.write_all_at(&footer, data_bytes)?;
        self.file.sync_data()?;
        let usage = SegmentUsage { data_bytes, footer_bytes: footer.len() as u64, live_bytes: 0 };
        segments.insert(self.segment.number, (self.segment, usage));
        Ok(())
    }
}
