//! Reads segment files.
//!
//! A segment is tables of many keyspaces, zeros up to a multiple of `DIRECT_IO_ALIGNMENT`, a `Footer` record and the
//! footer's CRC-32C. Reads verify the checksums of the blocks. The footer's checksums let the scrub verify every byte
//! sequentially, without knowing which tables are live, until a range of the segment is erased.

use super::dead_range::SegmentRange;
use crate::codec::{compute_checksum, decode_record, verify_checksum};
use crate::error::{Result, StorageError};
use crate::shard_directory::{ObsoletePath, ShardDirectory};
use crate::table::{Table, TableSource, TableSummary};
use crate::{KeyspaceId, ReadMode};
use bytes::Bytes;
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, File, OpenOptions, is_transient_error};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, MutexGuard, OnceLock, PoisonError};

/// The bytes that one checksum of the footer covers.
pub(crate) const EXTENT_BYTES: usize = 1 << 20;
/// Checkpoints number their segments below this. The others arrive with a move, and are numbered by the shard's leader.
pub(crate) const FIRST_RECEIVED_NUMBER: u64 = 1 << 36;
/// A longer range is compared with the file's length before its buffer is allocated, because corruption may have made
/// it up.
const MAX_UNCHECKED_READ_BYTES: u64 = 64 << 20;
const NAME_SUFFIX: &str = ".segment";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Footer {
    /// The keyspaces that had tables in the segment when it was written.
    pub keyspaces: Vec<KeyspaceId>,
    pub extent_checksums: Vec<u32>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SegmentUsage {
    /// The offset of the footer.
    pub data_bytes: u64,
    pub footer_bytes: u64,
    pub live_bytes: u64,
}

/// By segment number.
pub(super) type SegmentMap = BTreeMap<u64, (Arc<Segment>, SegmentUsage)>;

/// The file stays readable while this exists.
pub(crate) struct Segment {
    pub number: u64,
    pub path: String,
    pub cache_id: u64,
    /// It is obsolete, and its readers retain too much disk space.
    is_revoked: AtomicBool,
    directory: Arc<ShardDirectory>,
    /// Set before the file loses its name.
    pinned_file: OnceLock<Arc<dyn File>>,
}

impl Segment {
    pub fn new(directory: &Arc<ShardDirectory>, number: u64) -> Arc<Self> {
        Arc::new(Self {
            number,
            path: Self::get_path(directory, number),
            cache_id: directory.resources.block_cache.allocate_id(),
            is_revoked: AtomicBool::new(false),
            directory: directory.clone(),
            pinned_file: OnceLock::new(),
        })
    }

    pub fn get_path(directory: &ShardDirectory, number: u64) -> String {
        directory.get_file_path(&format!("{number}{NAME_SUFFIX}"))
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
            readahead: Default::default(),
        }
    }

    pub(super) fn get_obsolete_path(self: &Arc<Self>, usage: &SegmentUsage) -> ObsoletePath {
        let size_bytes = usage.data_bytes + usage.footer_bytes;
        ObsoletePath::Segment { path: self.path.clone(), readers: Arc::downgrade(self), size_bytes }
    }

    /// Returns `false` if it was revoked before.
    pub fn revoke_readers(&self) -> bool {
        lock_revoked_numbers(&self.directory).insert(self.number);
        !self.is_revoked.swap(true, Ordering::Relaxed)
    }

    /// Keeps the file open for the remaining readers, so that its name can be removed. Blocks.
    pub fn pin_file(&self) -> io::Result<Arc<dyn File>> {
        let file = self.open_file()?;
        Ok(self.pinned_file.get_or_init(|| file).clone())
    }

    /// Returns whether the file has another name, whose contents `erase_ranges` would change too. Blocks.
    pub(super) fn has_hard_link(&self) -> bool {
        // `erase_ranges` reports a file that cannot be opened.
        self.open_file().and_then(|file| file.get_link_count()).is_ok_and(|link_count| link_count > 1)
    }

    /// Makes `ranges` durably read as zeros. A crash may leave any part of them, but changes no byte outside them.
    pub(super) fn erase_ranges(&self, usage: &SegmentUsage, ranges: &[SegmentRange]) -> Result<()> {
        let file = self.open_file().map_err(|error| self.describe_error(error, 0))?;
        for Range { start, end } in ranges.iter().map(SegmentRange::get_offsets) {
            if start >= end || end > usage.data_bytes {
                return Err(
                    self.describe_error(StorageError::Corrupt(format!("impossible dead range: end={end}")), start)
                );
            }
            let result = match file.punch_hole(start, end - start) {
                Err(error) if error.kind() == io::ErrorKind::Unsupported => write_zeros(&*file, start..end),
                result => result,
            };
            result.map_err(|error| self.describe_error(error, start))?;
            metrics::counter!("hearthdb_storage_erased_bytes_total").increment(end - start);
        }
        // After a failed sync, the live bytes that share a block with a range may be lost. A full disk keeps the
        // earlier block, which has them too, and the caller erases the ranges again.
        file.sync_data().map_err(|error| self.describe_error(StorageError::from_sync_error(error), 0))
    }

    pub(super) fn read_footer(&self, usage: &SegmentUsage) -> Result<Footer> {
        let stored = self.read_range(usage.data_bytes..usage.data_bytes + usage.footer_bytes, ReadMode::Blocking)?;
        verify_checksum(&stored).and_then(decode_record).map_err(|error| self.describe_error(error, usage.data_bytes))
    }

    /// Verifies the extents that start in `range`, bypassing the page cache. Returns the offset that follows them.
    pub(super) fn verify_extents(&self, usage: &SegmentUsage, range: Range<u64>) -> Result<u64> {
        let footer = self.read_footer(usage)?;
        let mut offset = range.start;
        while offset < range.end {
            let extent = self.read_uncached(offset..usage.data_bytes.min(offset + EXTENT_BYTES as u64))?;
            if footer.extent_checksums.get(offset as usize / EXTENT_BYTES) != Some(&compute_checksum(&extent)) {
                return Err(self.describe_error(StorageError::Corrupt("checksum mismatch".into()), offset));
            }
            offset += extent.len() as u64;
        }
        Ok(offset)
    }

    /// Reads past the page cache. `range` ends before the footer.
    pub(super) fn read_uncached(&self, range: Range<u64>) -> Result<Bytes> {
        let (skipped_bytes, length) = (range.start as usize % DIRECT_IO_ALIGNMENT, (range.end - range.start) as usize);
        let aligned_length = (skipped_bytes + length).next_multiple_of(DIRECT_IO_ALIGNMENT);
        let mut buffer = vec![0; aligned_length + DIRECT_IO_ALIGNMENT];
        let buffer_start = buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
        let mut read_file = || {
            // A segment without a name is no longer part of its shard, and is read only because the scrub is slow.
            let file = match self.open_path(OpenOptions { is_direct: true, ..OpenOptions::default() }) {
                Err(error) => self.pinned_file.get().cloned().ok_or(error)?,
                Ok(file) => file,
            };
            file.read_exact_at(&mut buffer[buffer_start..][..aligned_length], range.start - skipped_bytes as u64)
        };
        read_file().map_err(|error| self.describe_error(error, range.start))?;
        Ok(Bytes::from(buffer).slice(buffer_start + skipped_bytes..).slice(..length))
    }

    fn describe_error(&self, error: impl Into<StorageError>, offset: u64) -> StorageError {
        error.into().add_location(format_args!("{} offset={offset}", self.path))
    }

    fn open_path(&self, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        self.directory.get_file_system().open_file(&self.path, options)
    }

    fn open_file(&self) -> io::Result<Arc<dyn File>> {
        let open_files = &self.directory.resources.open_files;
        let open_file = || {
            open_files.get_or_insert_with(&self.cache_id, || {
                let file = self.open_path(OpenOptions::default()).inspect(|file| file.disable_readahead());
                file.or_else(|error| self.pinned_file.get().cloned().ok_or(error))
            })
        };
        open_file().or_else(|error| {
            if !is_transient_error(&error) {
                return Err(error);
            }
            // The process may lack descriptors, and the cached ones are the only ones that the engine can do without.
            open_files.clear();
            open_file()
        })
    }

    fn check_range_end(&self, end: u64, mode: ReadMode) -> Result<()> {
        match mode {
            ReadMode::NonBlocking => Err(StorageError::WouldBlock),
            ReadMode::Blocking if end <= self.open_file()?.get_length()? => Ok(()),
            ReadMode::Blocking => Err(StorageError::Corrupt(format!("a range extends beyond the file: end={end}"))),
        }
    }

    fn read_into(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> Result<()> {
        if mode == ReadMode::Blocking {
            return Ok(self.open_file()?.read_exact_at(buffer, offset)?);
        }
        match self.directory.resources.open_files.get(&self.cache_id) {
            Some(file) if file.read_cached_at(buffer, offset)? => Ok(()),
            Some(_) => Err(StorageError::Pending),
            None => Err(StorageError::WouldBlock),
        }
    }
}

pub(super) fn lock_revoked_numbers(directory: &ShardDirectory) -> MutexGuard<'_, BTreeSet<u64>> {
    directory.revoked_numbers.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_zeros(file: &dyn File, range: Range<u64>) -> io::Result<()> {
    let zeros = vec![0; EXTENT_BYTES.min((range.end - range.start) as usize)];
    let write_part = |offset: u64| file.write_all_at(&zeros[..zeros.len().min((range.end - offset) as usize)], offset);
    range.clone().step_by(zeros.len()).try_for_each(write_part)
}

impl TableSource for Segment {
    fn read_range(&self, range: Range<u64>, mode: ReadMode) -> Result<Bytes> {
        let length = range.end.saturating_sub(range.start);
        if length > MAX_UNCHECKED_READ_BYTES {
            self.check_range_end(range.end, mode).map_err(|error| self.describe_error(error, range.start))?;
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

    fn is_open(&self) -> bool {
        self.directory.resources.open_files.contains_key(&self.cache_id)
    }

    fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }

    fn get_name(&self) -> &str {
        &self.path
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.directory.resources.open_files.remove(&self.cache_id);
        if self.is_revoked() {
            lock_revoked_numbers(&self.directory).remove(&self.number);
        }
    }
}
