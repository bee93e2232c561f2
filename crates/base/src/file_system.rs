//! Blocking file access below a node's data directory, implemented by the runtime and by the simulator.
//!
//! Paths are relative and separated by `/`. Except at start-up and for `read_cached_at`, call these functions only
//! from jobs. File contents are durable after `sync_data`; names are durable after `sync_directory` on the parent.

use std::io::{self, ErrorKind};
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

pub type DirectorySync<'a> = Box<dyn FnOnce() -> io::Result<()> + 'a>;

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
    /// Returns a function that does the same as `sync_directory`, and cannot fail for lack of a file descriptor.
    fn prepare_directory_sync<'a>(&'a self, path: &'a str) -> io::Result<DirectorySync<'a>> {
        Ok(Box::new(move || self.sync_directory(path)))
    }
    fn get_available_bytes(&self) -> io::Result<u64>;
}

pub trait File: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fills `buffer` from the page cache without blocking. Returns `false` if that needs a disk read.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool>;
    /// Hints that the range will be read soon. It starts the disk read, but does not wait for it.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
    /// Hints that a read through this handle should fetch only its own pages from the disk.
    fn disable_readahead(&self) {}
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
    /// Returns `false` once the file has been removed. Its writes and syncs still succeed, but no restart finds them.
    fn is_linked(&self) -> io::Result<bool> {
        Ok(self.get_link_count()? > 0)
    }
    /// Returns the number of the file's names, including hard links outside the data directory.
    fn get_link_count(&self) -> io::Result<u64>;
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
