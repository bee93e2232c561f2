//! The `FileSystem` of a real data directory, which one process at a time may open.

mod reserve;

use anyhow::{Context, bail};
use hearthdb_base::file_system::{DirectorySync, File, FileSystem, OpenOptions};
use reserve::{ReserveGuard, SpaceReserve};
use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::{Errno, ReadWriteFlags};
use std::fs::{self, TryLockError};
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// From `linux/magic.h`.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub struct DataDirectory {
    root: PathBuf,
    /// Holds an exclusive `flock` on the directory itself, so an empty directory stays empty.
    locked_handle: fs::File,
    reserve: Arc<SpaceReserve>,
    /// For `read_cached_at`. A tmpfs has no disk to wait for, and rejects `RWF_NOWAIT`.
    cached_read_flags: ReadWriteFlags,
}

impl DataDirectory {
    /// Creates `root` with mode 0700 if it is missing, and locks it until the value is dropped.
    pub fn open(root: &Path) -> anyhow::Result<Self> {
        let locked_handle = create_durable_directory(root, create_private_directory)
            .and_then(|()| fs::File::open(root))
            .with_context(|| format!("cannot open directory {}", root.display()))?;
        let is_tmpfs = rustix::fs::fstatfs(&locked_handle).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC);
        let cached_read_flags = if is_tmpfs { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        match locked_handle.try_lock() {
            Ok(()) => Ok(Self { root: root.to_owned(), locked_handle, reserve: Arc::default(), cached_read_flags }),
            Err(TryLockError::WouldBlock) => bail!("directory {} is in use by another process", root.display()),
            Err(TryLockError::Error(error)) => bail!("cannot lock directory {}: {error}", root.display()),
        }
    }

    /// Makes `get_available_bytes` allocate up to `max_bytes`, which it counts as available, for writes to a full disk.
    pub fn reserve_space(&mut self, max_bytes: u64) {
        match SpaceReserve::create(&self.root, max_bytes) {
            Ok(reserve) => self.reserve = Arc::new(reserve),
            Err(error) => tracing::warn!(%error, path = %self.root.display(), "cannot reserve disk space"),
        }
    }
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Creates `path` and its missing ancestors, and makes their names durable. The parent of an existing `path` is synced
/// too, because the process that created it may have ended before doing so.
pub(crate) fn create_durable_directory(path: &Path, create_directory: fn(&Path) -> io::Result<()>) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    create_directory(&path)?;
    for parent in path.ancestors().skip(1).take(missing_count.max(1)) {
        match fs::File::open(parent).and_then(|directory| directory.sync_all()) {
            // An existing mount point may lie in a directory that is unreadable, or on a file system without syncs.
            Err(_) if missing_count == 0 => {}
            result => result?,
        }
    }
    Ok(())
}

impl FileSystem for DataDirectory {
    fn open_file(&self, path: &str, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        let flags = if options.is_direct { OFlags::DIRECT } else { OFlags::empty() };
        let mut file_options = fs::OpenOptions::new();
        file_options.read(true).write(true).create(options.should_create).mode(0o600).custom_flags(flags.bits() as i32);
        let file = self.reserve.run_write(0, || file_options.open(self.root.join(path)))?;
        Ok(Arc::new(DiskFile {
            file,
            is_direct: options.is_direct,
            cached_read_flags: self.cached_read_flags,
            reserve: ReserveGuard(self.reserve.clone()),
        }))
    }

    fn rename_file(&self, source_path: &str, target_path: &str) -> io::Result<()> {
        let rename_file = || fs::rename(self.root.join(source_path), self.root.join(target_path));
        self.reserve.run_write(0, rename_file).map(|()| self.reserve.reclaim_space())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path)).map(|()| self.reserve.reclaim_space())
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.reserve.run_write(0, || create_private_directory(&self.root.join(path)))
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        fs::remove_dir_all(self.root.join(path)).map(|()| self.reserve.reclaim_space())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.root.join(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.prepare_directory_sync(path)?()
    }

    fn prepare_directory_sync<'a>(&'a self, path: &'a str) -> io::Result<DirectorySync<'a>> {
        let directory = fs::File::open(self.root.join(path))?;
        Ok(Box::new(move || directory.sync_all()))
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.reserve.measure_available_bytes(&self.locked_handle)
    }
}

struct DiskFile {
    file: fs::File,
    is_direct: bool,
    cached_read_flags: ReadWriteFlags,
    reserve: ReserveGuard,
}

impl File for DiskFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        // With `O_DIRECT`, `RWF_NOWAIT` still waits for the device.
        if self.is_direct {
            return Ok(false);
        }
        let expected_length = buffer.len();
        match rustix::io::preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, self.cached_read_flags) {
            Ok(length) => Ok(length == expected_length),
            Err(Errno::AGAIN | Errno::INTR | Errno::OPNOTSUPP) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        // A length of 0 would mean the rest of the file. A failure only makes the later read slower.
        if let Some(length) = std::num::NonZeroU64::new(length) {
            let _ = rustix::fs::fadvise(&self.file, offset, Some(length), rustix::fs::Advice::WillNeed);
        }
    }

    fn disable_readahead(&self) {
        // A failure only makes later reads larger.
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.reserve.0.run_write(buffer.len() as u64, || self.file.write_all_at(buffer, offset))
    }

    #[allow(unsafe_code)]
    fn start_writeback(&self) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: The descriptor is open, and the call takes no pointer. A length of 0 means the whole file.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        match io::Error::last_os_error() {
            // Some sandboxes lack the call, and `sync_data` then does all of the writing.
            error if matches!(Errno::from_io_error(&error), Some(Errno::NOSYS | Errno::OPNOTSUPP)) => Ok(()),
            error => Err(error),
        }
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.reserve.0.run_write(0, || {
            match rustix::io::retry_on_intr(|| rustix::fs::fallocate(&self.file, flags, offset, length)) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => Err(io::ErrorKind::Unsupported.into()),
                result => Ok(result?),
            }
        })
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn get_link_count(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.nlink())
    }
}
