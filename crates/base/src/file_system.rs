//! Blocking file access below a node's data directory, implemented by the runtime and by the simulator.
//!
//! Paths are relative and separated by `/`. Except at start-up and for `read_cached_at` and
//! `start_direct_read`, call these functions only from jobs.
//! File contents are durable after `sync_data`; names are durable after `sync_directory` on the parent.

use bytes::Bytes;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

/// Offsets, lengths and buffer addresses of a file opened with `is_direct` are multiples of this.
pub const DIRECT_IO_ALIGNMENT: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    /// Creates the file if it is missing. An existing file is not truncated.
    pub should_create: bool,
    /// Bypasses the page cache.
    pub is_direct: bool,
}

/// The memory for a direct read of any range of a file whose length is aligned.
pub struct AlignedBuffer {
    memory: Vec<u8>,
    /// The index of the first aligned address of `memory`.
    padding_bytes: usize,
    file_range: Range<u64>,
}

impl AlignedBuffer {
    pub fn new(file_range: Range<u64>) -> Self {
        let end_offset = file_range.end.next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        let aligned_length = ((end_offset - file_range.start) as usize).next_multiple_of(DIRECT_IO_ALIGNMENT);
        let mut memory = vec![0_u8; aligned_length + DIRECT_IO_ALIGNMENT];
        let padding_bytes = memory.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
        memory.truncate(padding_bytes + aligned_length);
        Self { memory, padding_bytes, file_range }
    }

    /// Returns where the file has the contents of `get_aligned_bytes`.
    pub fn get_file_offset(&self) -> u64 {
        self.file_range.start - self.file_range.start % DIRECT_IO_ALIGNMENT as u64
    }

    pub fn get_aligned_bytes(&mut self) -> &mut [u8] {
        &mut self.memory[self.padding_bytes..]
    }

    /// Returns the requested range.
    pub fn into_bytes(self) -> Bytes {
        let start = self.padding_bytes + self.file_range.start as usize % DIRECT_IO_ALIGNMENT;
        Bytes::from(self.memory).slice(start..start + (self.file_range.end - self.file_range.start) as usize)
    }

    /// Blocks.
    pub fn read_from(mut self, file: &dyn File) -> io::Result<Bytes> {
        let offset = self.get_file_offset();
        file.read_exact_at(self.get_aligned_bytes(), offset).map(|()| self.into_bytes())
    }
}

/// A read that may be dropped at any time, on any thread.
pub trait PendingRead: Send {
    /// Returns the result once. Only the thread that started the read is sure to get it.
    /// `ErrorKind::WouldBlock` means that the read could not start without waiting.
    fn poll_result(&mut self) -> Option<io::Result<Bytes>>;
}

pub trait FileSystem: Send + Sync {
    /// Opens a file for reading and writing. The handle stays usable after the file is renamed or removed.
    fn open_file(&self, path: &str, options: OpenOptions) -> io::Result<Arc<dyn File>>;
    /// Replaces `target_path` atomically if it exists.
    fn rename_file(&self, source_path: &str, target_path: &str) -> io::Result<()>;
    fn remove_file(&self, path: &str) -> io::Result<()>;
    /// Creates missing parents too, and succeeds if the directory exists.
    fn create_directory(&self, path: &str) -> io::Result<()>;
    /// Removes the directory and its contents.
    fn remove_directory(&self, path: &str) -> io::Result<()>;
    /// Returns the sorted names of the directory's entries. The data directory itself is `""`.
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &str) -> io::Result<()>;
    fn get_available_bytes(&self) -> io::Result<u64>;
}

pub trait File: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fills `buffer` from the page cache without blocking. Returns `false` if that needs a disk read,
    /// which Linux then starts in the background.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool>;
    /// Starts to fill `buffer` from a file that was opened with `is_direct`, without blocking. Returns `None` if only
    /// a blocking read can do that now.
    fn start_direct_read(&self, buffer: AlignedBuffer) -> Option<Box<dyn PendingRead>>;
    /// Hints that the range will be read soon. It starts the disk read, but does not wait for it.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
    /// Fails with `ErrorKind::StorageFull` on a full disk.
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;
    /// Waits for the device to finish what the previous call started, and starts to write what was written since. It makes
    /// nothing durable. It may consume an I/O error that `sync_data` would have reported, so treat its failure alike.
    fn start_writeback(&self) -> io::Result<()> {
        Ok(())
    }
    /// Makes the range read as zeros, and frees the file system blocks that it covers entirely. Keeps the file's length.
    /// Fails with `ErrorKind::Unsupported` if the file system has no holes.
    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
}

pub fn is_disk_full_error(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Returns whether an operation failed for lack of a resource, so that the stored data is intact and a retry can succeed.
pub fn is_transient_error(error: &io::Error) -> bool {
    use rustix::io::Errno;
    is_disk_full_error(error)
        || matches!(error.kind(), ErrorKind::OutOfMemory | ErrorKind::Interrupted | ErrorKind::WouldBlock)
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS))
}
