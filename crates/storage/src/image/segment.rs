//! Reads segment files.
//!
//! A segment is tables of many keyspaces, zeros up to a multiple of `DIRECT_IO_ALIGNMENT`, a `Footer` record and the
//! footer's CRC-32C. Reads verify the checksums of the blocks. The footer's checksums let the scrub verify every byte
//! sequentially, without knowing which tables are live.

use crate::codec::{compute_checksum, decode_record, verify_checksum};
use crate::error::{Result, StorageError};
use crate::shard_directory::{ObsoletePath, ShardDirectory};
use crate::table::{MAX_TABLE_BYTES, Table, TableSource, TableSummary};
use crate::{KeyspaceId, ReadMode};
use bytes::Bytes;
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, File, OpenOptions};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// The bytes that one checksum of the footer covers.
pub(super) const EXTENT_BYTES: usize = 1 << 20;
const NAME_SUFFIX: &str = ".segment";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Footer {
    /// The keyspaces that had tables in the segment when it was written.
    pub keyspaces: Vec<KeyspaceId>,
    pub extent_checksums: Vec<u32>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct SegmentUsage {
    /// The offset of the footer.
    pub data_bytes: u64,
    pub footer_bytes: u64,
    pub live_bytes: u64,
}

/// By segment number.
pub(super) type SegmentMap = BTreeMap<u64, (Arc<Segment>, SegmentUsage)>;

/// The file is not deleted while this exists.
pub(super) struct Segment {
    pub number: u64,
    pub path: String,
    pub cache_id: u64,
    directory: Arc<ShardDirectory>,
}

impl Segment {
    pub fn new(directory: &Arc<ShardDirectory>, number: u64) -> Arc<Self> {
        let path = directory.get_file_path(&format!("{number}{NAME_SUFFIX}"));
        Arc::new(Self {
            number,
            path,
            cache_id: directory.resources.block_cache.allocate_id(),
            directory: directory.clone(),
        })
    }

    pub fn parse_name(name: &str) -> Option<u64> {
        name.strip_suffix(NAME_SUFFIX)?.parse().ok()
    }

    pub fn get_table(self: &Arc<Self>, offset: u64, summary: TableSummary) -> Table {
        Table {
            summary,
            source: self.clone(),
            cache_id: self.cache_id,
            file_number: self.number,
            offset,
            root_block: Default::default(),
        }
    }

    pub fn get_obsolete_path(self: &Arc<Self>) -> ObsoletePath {
        ObsoletePath { path: self.path.clone(), is_directory: false, readers: Arc::<Self>::downgrade(self) }
    }

    pub fn read_footer(&self, usage: &SegmentUsage) -> Result<Footer> {
        let stored = self.read_range(usage.data_bytes..usage.data_bytes + usage.footer_bytes, ReadMode::Blocking)?;
        verify_checksum(&stored).and_then(decode_record).map_err(|error| self.describe_error(error, usage.data_bytes))
    }

    /// Verifies the extents that start in `range`, bypassing the page cache. Returns the offset that follows them.
    pub fn verify_extents(&self, usage: &SegmentUsage, range: Range<u64>) -> Result<u64> {
        let footer = self.read_footer(usage)?;
        let options = OpenOptions { is_direct: true, ..OpenOptions::default() };
        let file = self.directory.get_file_system().open_file(&self.path, options);
        let file = file.map_err(|error| self.describe_error(error, range.start))?;
        let mut buffer = vec![0; EXTENT_BYTES.min(usage.data_bytes as usize) + DIRECT_IO_ALIGNMENT];
        let buffer_start = buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
        let mut offset = range.start;
        while offset < range.end.min(usage.data_bytes) {
            let extent = &mut buffer[buffer_start..][..EXTENT_BYTES.min((usage.data_bytes - offset) as usize)];
            file.read_exact_at(extent, offset).map_err(|error| self.describe_error(error, offset))?;
            if footer.extent_checksums.get(offset as usize / EXTENT_BYTES) != Some(&compute_checksum(extent)) {
                return Err(self.describe_error(StorageError::Damaged("checksum mismatch".into()), offset));
            }
            offset += extent.len() as u64;
        }
        Ok(offset)
    }

    fn describe_error(&self, error: impl Into<StorageError>, offset: u64) -> StorageError {
        error.into().add_location(format_args!("{} offset={offset}", self.path))
    }

    fn open_file(&self) -> io::Result<Arc<dyn File>> {
        let open_file = || self.directory.get_file_system().open_file(&self.path, OpenOptions::default());
        self.directory.resources.open_files.get_or_insert_with(&self.cache_id, open_file)
    }

    fn read_into(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> Result<()> {
        if mode == ReadMode::Blocking {
            return Ok(self.open_file()?.read_exact_at(buffer, offset)?);
        }
        match self.directory.resources.open_files.get(&self.cache_id) {
            Some(file) if file.read_cached_at(buffer, offset)? => Ok(()),
            _ => Err(StorageError::WouldBlock),
        }
    }
}

impl TableSource for Segment {
    fn read_range(&self, range: Range<u64>, mode: ReadMode) -> Result<Bytes> {
        let length = range.end.saturating_sub(range.start);
        if length > MAX_TABLE_BYTES {
            return Err(self.describe_error(StorageError::Damaged(format!("impossible length={length}")), range.start));
        }
        let mut buffer = vec![0; length as usize];
        self.read_into(&mut buffer, range.start, mode).map_err(|error| self.describe_error(error, range.start))?;
        Ok(buffer.into())
    }

    fn prefetch_range(&self, range: Range<u64>) {
        if let Ok(file) = self.open_file() {
            file.prefetch_range(range.start, range.end - range.start);
        }
    }

    fn get_name(&self) -> &str {
        &self.path
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.directory.resources.open_files.remove(&self.cache_id);
    }
}
