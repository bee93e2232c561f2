//! Disk space that no other program can take, for the checkpoints and log segments that erase data on a full disk.
//!
//! The space belongs to a file without a name, so copies of the directory omit it and the process's end frees it. A write
//! that finds the disk full gets only what it needs, immediately before its retry, so another writer can take little.

use hearthdb_base::file_system::is_disk_full_error;
use rustix::fs::FallocateFlags;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

/// For partial blocks and metadata, in addition to the length of a write.
const RELEASE_OVERHEAD_BYTES: u64 = 8 << 10;
/// The size of an empty store's reserve.
const BASE_SIZE_BYTES: u64 = 2 << 20;
/// The reserve grows only while this multiple of its `max_bytes` stays free for the rest of the machine.
const MIN_FREE_SPACE_FACTOR: u64 = 3;
/// It grows in this many steps, because other nodes on the disk may take the same free space at the same time.
const GROWTH_STEP_COUNT: u64 = 16;

#[derive(Default)]
struct Sizes {
    allocated_bytes: u64,
    /// The highest value that `allocated_bytes` has had.
    peak_bytes: u64,
}

/// The default has no space.
#[derive(Default)]
pub(super) struct SpaceReserve {
    file: Option<fs::File>,
    max_bytes: u64,
    /// The initial files and all writes since. No erasure copies more, so a small store has a small reserve.
    max_stored_bytes: AtomicU64,
    sizes: Mutex<Sizes>,
}

/// Reclaims space when it is dropped. Declare it after a file, because closing a removed file frees its blocks.
pub(super) struct ReserveGuard(pub Arc<SpaceReserve>);

impl Drop for ReserveGuard {
    fn drop(&mut self) {
        self.0.reclaim_space();
    }
}

/// Stops once the sum has reached `max_bytes`. Unreadable entries count as empty.
fn sum_file_sizes(path: &Path, max_bytes: u64) -> u64 {
    let (mut entries, mut size_bytes) = (fs::read_dir(path).into_iter().flatten().flatten(), 0);
    while size_bytes < max_bytes
        && let Some(entry) = entries.next()
    {
        size_bytes += match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => sum_file_sizes(&entry.path(), max_bytes - size_bytes),
            result => result.map_or(0, |metadata| metadata.len()),
        };
    }
    size_bytes
}

fn measure_free_bytes(file: &fs::File) -> io::Result<u64> {
    let statistics = rustix::fs::fstatvfs(file)?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

impl SpaceReserve {
    pub fn create(directory: &Path, max_bytes: u64) -> io::Result<Self> {
        let (file, max_stored_bytes) = (tempfile::tempfile_in(directory)?, sum_file_sizes(directory, max_bytes).into());
        Ok(Self { file: Some(file), max_bytes, max_stored_bytes, sizes: Mutex::default() })
    }

    fn lock_sizes(&self) -> MutexGuard<'_, Sizes> {
        self.sizes.lock().expect("no code panics while it holds this lock")
    }

    /// Grows the reserve, and returns its size plus the free space of the disk that holds `directory`.
    pub fn measure_available_bytes(&self, directory: &fs::File) -> io::Result<u64> {
        let mut sizes = self.lock_sizes();
        self.restore_released_space(&mut sizes);
        let target_bytes = self.max_bytes.min(BASE_SIZE_BYTES + self.max_stored_bytes.load(Ordering::Relaxed));
        loop {
            let step_end_bytes = target_bytes.min(sizes.allocated_bytes + self.max_bytes.div_ceil(GROWTH_STEP_COUNT));
            if !self.allocate_space(&mut sizes, step_end_bytes, self.max_bytes.saturating_mul(MIN_FREE_SPACE_FACTOR)) {
                break;
            }
        }
        Ok(measure_free_bytes(directory)? + sizes.allocated_bytes)
    }

    /// Call it after freeing space, before another program takes that.
    pub fn reclaim_space(&self) {
        if let Ok(mut sizes) = self.sizes.try_lock() {
            self.restore_released_space(&mut sizes);
        }
    }

    /// Takes back what `release_space` has released, even if no free space remains.
    fn restore_released_space(&self, sizes: &mut Sizes) {
        self.allocate_space(sizes, sizes.peak_bytes, 0);
    }

    /// Allocates up to `target_bytes` in total, and leaves `min_free_bytes` free. Returns whether the reserve has grown.
    fn allocate_space(&self, sizes: &mut Sizes, target_bytes: u64, min_free_bytes: u64) -> bool {
        let initial_bytes = sizes.allocated_bytes;
        let Some(file) = self.file.as_ref().filter(|_| initial_bytes < target_bytes) else { return false };
        let usable_bytes = measure_free_bytes(file).unwrap_or(0).saturating_sub(min_free_bytes);
        let length = (target_bytes - initial_bytes).min(usable_bytes);
        // A failed call may have allocated a part.
        _ = rustix::fs::fallocate(file, FallocateFlags::empty(), initial_bytes, length);
        sizes.allocated_bytes = file.metadata().map_or(initial_bytes, |metadata| metadata.len());
        sizes.peak_bytes = sizes.peak_bytes.max(sizes.allocated_bytes);
        sizes.allocated_bytes > initial_bytes
    }

    /// Repeats the idempotent `operation`, which writes `size_bytes`, while the disk is full and the reserve has space.
    pub fn run_write<T>(&self, size_bytes: u64, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut result = operation();
        if result.as_ref().is_err_and(is_disk_full_error) {
            // The lock keeps other threads from reclaiming the released space.
            let (mut sizes, mut release_bytes) = (self.lock_sizes(), size_bytes + RELEASE_OVERHEAD_BYTES);
            while result.as_ref().is_err_and(is_disk_full_error) && self.release_space(&mut sizes, release_bytes) {
                result = operation();
                release_bytes += RELEASE_OVERHEAD_BYTES;
            }
        }
        result.inspect(|_| _ = self.max_stored_bytes.fetch_add(size_bytes, Ordering::Relaxed))
    }

    /// Returns whether the reserve has shrunk.
    fn release_space(&self, sizes: &mut Sizes, size_bytes: u64) -> bool {
        let length = sizes.allocated_bytes.saturating_sub(size_bytes);
        let has_shrunk =
            sizes.allocated_bytes > 0 && self.file.as_ref().is_some_and(|file| file.set_len(length).is_ok());
        if has_shrunk {
            sizes.allocated_bytes = length;
        }
        has_shrunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_reserve_size(max_bytes: u64) -> u64 {
        let directory = tempfile::tempdir().unwrap();
        let reserve = SpaceReserve::create(directory.path(), max_bytes).unwrap();
        reserve.measure_available_bytes(&fs::File::open(directory.path()).unwrap()).unwrap();
        reserve.reclaim_space();
        reserve.file.unwrap().metadata().unwrap().len()
    }

    #[test]
    fn reserve_grows_only_while_the_disk_has_ample_free_space() {
        assert_eq!(measure_reserve_size(1 << 20), 1 << 20);
        assert_eq!(measure_reserve_size(u64::MAX / 4), 0);
    }
}
