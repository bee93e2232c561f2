//! A `FileSystem` in memory with seeded fault injection, for tests and the simulator.
//!
//! It keeps the durable state beside the visible one. `crash` decides at random which unsynced sectors and names
//! survive, and disconnects the files that were open. Directories are durable as soon as they are created.

use crate::file_system::{DIRECT_IO_ALIGNMENT, File, FileSystem, OpenOptions};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

mod inode;

use inode::Inode;

type InodeId = u64;

/// Names that change atomically: one for a create or a remove, two for a rename. `None` removes the name.
type NameChange = Vec<(String, Option<InodeId>)>;

#[derive(Clone)]
struct Disk {
    random: SmallRng,
    inodes: BTreeMap<InodeId, Inode>,
    next_inode: InodeId,
    directories: BTreeSet<String>,
    names: BTreeMap<String, InodeId>,
    durable_names: BTreeMap<String, InodeId>,
    unsynced_names: Vec<NameChange>,
    crash_count: u64,
    operation_count: u64,
    operation_limit: u64,
    capacity_bytes: u64,
    sync_failure_count: u32,
    cache_miss_probability: f64,
    supports_holes: bool,
    has_free_descriptors: bool,
    unremovable_path: Option<String>,
    full_disk_error: ErrorKind,
    written_bytes: u64,
    read_count: u64,
    prefetched_bytes: u64,
}

/// Clones share one disk.
#[derive(Clone)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

impl MemoryFileSystem {
    pub fn new(seed: u64) -> Self {
        let disk = Disk {
            random: SmallRng::seed_from_u64(seed),
            inodes: BTreeMap::new(),
            next_inode: 0,
            directories: BTreeSet::from([String::new()]),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            crash_count: 0,
            operation_count: 0,
            operation_limit: u64::MAX,
            capacity_bytes: 1 << 50,
            sync_failure_count: 0,
            cache_miss_probability: 0.0,
            supports_holes: true,
            has_free_descriptors: true,
            unremovable_path: None,
            full_disk_error: ErrorKind::StorageFull,
            written_bytes: 0,
            read_count: 0,
            prefetched_bytes: 0,
        };
        Self { disk: Arc::new(Mutex::new(disk)) }
    }

    /// Simulates a power loss: unsynced sectors and names are all lost, all kept, or kept in part.
    pub fn crash(&self) {
        let survival_probability = [0.0, 0.5, 0.9, 1.0][self.lock_disk().random.random_range(0..4)];
        self.crash_with_survival(survival_probability);
    }

    /// Crashes, keeping each unsynced sector and name with `survival_probability`. 1 models the end of the process.
    pub fn crash_with_survival(&self, survival_probability: f64) {
        let disk = &mut *self.lock_disk();
        let mut lost_paths = BTreeSet::new();
        for change in std::mem::take(&mut disk.unsynced_names) {
            let depends_on_lost_change = change.iter().any(|(path, _)| lost_paths.contains(path));
            if !depends_on_lost_change && disk.random.random_bool(survival_probability) {
                apply_name_change(&mut disk.durable_names, &change);
            } else {
                lost_paths.extend(change.into_iter().map(|(path, _)| path));
            }
        }
        disk.names = disk.durable_names.clone();
        for path in disk.names.keys() {
            insert_directories(&mut disk.directories, get_parent(path));
        }
        for inode in disk.inodes.values_mut() {
            inode.crash(&mut disk.random, survival_probability);
        }
        disk.crash_count += 1;
        disk.operation_limit = u64::MAX;
        disk.free_inodes();
    }

    /// Lets `operation_count` more modifying operations succeed. Later ones fail until the next crash.
    pub fn fail_after_operations(&self, operation_count: u64) {
        let mut disk = self.lock_disk();
        disk.operation_limit = disk.operation_count.saturating_add(operation_count);
    }

    /// Returns whether an operation has failed because of `fail_after_operations`.
    pub fn has_failed(&self) -> bool {
        let disk = self.lock_disk();
        disk.operation_count > disk.operation_limit
    }

    /// Fails the next `sync_count` calls of `sync_data`. As on Linux, their data stays readable but is never written.
    pub fn fail_next_syncs(&self, sync_count: u32) {
        self.lock_disk().sync_failure_count = sync_count;
    }

    /// Makes writes fail with `StorageFull` if they would grow the files beyond `capacity_bytes` in total.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.lock_disk().capacity_bytes = capacity_bytes;
    }

    /// Like `set_capacity_bytes`, but writes fail with `QuotaExceeded` from now on.
    pub fn set_quota_bytes(&self, quota_bytes: u64) {
        let mut disk = self.lock_disk();
        (disk.capacity_bytes, disk.full_disk_error) = (quota_bytes, ErrorKind::QuotaExceeded);
    }

    /// Returns the total length of the files, holes included.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock_disk().get_used_bytes()
    }

    /// Returns the total length of all writes so far.
    pub fn get_written_bytes(&self) -> u64 {
        self.lock_disk().written_bytes
    }

    /// Returns the number of reads so far, including those that missed the page cache.
    pub fn get_read_count(&self) -> u64 {
        self.lock_disk().read_count
    }

    /// Returns the total length of the arguments of `prefetch_range` so far.
    pub fn get_prefetched_bytes(&self) -> u64 {
        self.lock_disk().prefetched_bytes
    }

    /// With `false`, `punch_hole` fails with `Unsupported`.
    pub fn set_supports_holes(&self, supports_holes: bool) {
        self.lock_disk().supports_holes = supports_holes;
    }

    /// With `false`, `open_file` fails with `EMFILE`.
    pub fn set_has_free_descriptors(&self, has_free_descriptors: bool) {
        self.lock_disk().has_free_descriptors = has_free_descriptors;
    }

    /// Makes `remove_file` fail for `path`.
    pub fn set_unremovable_path(&self, path: Option<String>) {
        self.lock_disk().unremovable_path = path;
    }

    /// Returns the path and contents of every file.
    pub fn read_files(&self) -> Vec<(String, Vec<u8>)> {
        let disk = self.lock_disk();
        let read_file = |(path, inode): (&String, &InodeId)| {
            let contents = &disk.inodes[inode].visible;
            let mut buffer = vec![0; contents.length as usize];
            contents.read(&mut buffer, 0);
            (path.clone(), buffer)
        };
        disk.names.iter().map(read_file).collect()
    }

    /// Returns the paths of the files that contain `marker`, which is not empty.
    pub fn find_files_containing(&self, marker: &[u8]) -> Vec<String> {
        let contains_marker =
            |contents: &[u8]| contents.windows(marker.len()).any(|window| window[0] == marker[0] && window == marker);
        self.read_files().into_iter().filter(|(_, contents)| contains_marker(contents)).map(|(path, _)| path).collect()
    }

    /// Returns the number of files that have no name, but whose contents an open handle keeps on the disk.
    pub fn count_unlinked_open_files(&self) -> usize {
        let disk = self.lock_disk();
        let linked_ids: BTreeSet<_> = disk.names.values().collect();
        disk.inodes.iter().filter(|(id, inode)| inode.handle_count > 0 && !linked_ids.contains(id)).count()
    }

    /// Sets how often `read_cached_at` returns `false`.
    pub fn set_cache_miss_probability(&self, probability: f64) {
        self.lock_disk().cache_miss_probability = probability;
    }

    /// Returns the path and length of every file.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        let disk = self.lock_disk();
        disk.names.iter().map(|(path, inode)| (path.clone(), disk.inodes[inode].visible.length)).collect()
    }

    /// Adds `link_path` as another name of the file at `path`, which must exist.
    pub fn create_hard_link(&self, path: &str, link_path: &str) {
        let mut disk = self.lock_disk();
        let inode = disk.names[path];
        disk.change_names(vec![(link_path.to_owned(), Some(inode))]);
    }

    /// Panics unless `path` has a byte at `offset`.
    pub fn flip_bit(&self, path: &str, offset: u64, bit_index: u8) {
        let mut disk = self.lock_disk();
        let inode = disk.names[path];
        disk.get_inode(inode).flip_bit(offset, bit_index);
    }

    /// Flips a bit in a random non-empty file whose path starts with `path_prefix`. Returns the path and the offset.
    pub fn flip_random_bit(&self, path_prefix: &str) -> Option<(String, u64)> {
        let mut files = self.list_files();
        files.retain(|(path, length)| path.starts_with(path_prefix) && *length > 0);
        let mut disk = self.lock_disk();
        let (path, length) = rand::seq::IndexedRandom::choose(files.as_slice(), &mut disk.random)?;
        let (offset, bit_index) = (disk.random.random_range(0..*length), disk.random.random_range(0..8));
        drop(disk);
        self.flip_bit(path, offset, bit_index);
        Some((path.clone(), offset))
    }

    /// Returns an independent disk with this one's durable state, to roll a node back to. Pages are shared until written.
    pub fn copy_disk(&self) -> Self {
        let copy = Self { disk: Arc::new(Mutex::new(self.lock_disk().clone())) };
        copy.crash_with_survival(0.0);
        copy
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.lock_disk();
        disk.count_operation()?;
        Ok(disk)
    }
}

impl Disk {
    fn count_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        if self.operation_count > self.operation_limit {
            return Err(io::Error::other(format!("injected failure after operation {}", self.operation_limit)));
        }
        Ok(())
    }

    fn get_inode(&mut self, inode: InodeId) -> &mut Inode {
        self.inodes.get_mut(&inode).expect("an open or named inode exists")
    }

    fn find_inode(&self, path: &str) -> io::Result<InodeId> {
        self.names.get(path).copied().ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("no file {path:?}")))
    }

    fn check_directory(&self, path: &str) -> io::Result<()> {
        if !self.directories.contains(path) {
            return Err(io::Error::new(ErrorKind::NotFound, format!("no directory {path:?}")));
        }
        Ok(())
    }

    fn change_names(&mut self, change: NameChange) {
        apply_name_change(&mut self.names, &change);
        self.unsynced_names.push(change);
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.inodes[inode].visible.length).sum()
    }

    fn reserve_space(&mut self, inode: InodeId, length: u64) -> io::Result<()> {
        let growth_bytes = length.saturating_sub(self.get_inode(inode).visible.length);
        if growth_bytes > 0 && self.get_used_bytes() + growth_bytes > self.capacity_bytes {
            return Err(self.full_disk_error.into());
        }
        Ok(())
    }

    fn free_inodes(&mut self) {
        let unsynced = self.unsynced_names.iter().flatten().filter_map(|(_, inode)| inode.as_ref());
        let named: BTreeSet<_> = self.names.values().chain(self.durable_names.values()).chain(unsynced).collect();
        self.inodes.retain(|id, inode| inode.handle_count > 0 || named.contains(id));
    }
}

fn apply_name_change(names: &mut BTreeMap<String, InodeId>, change: &NameChange) {
    for (path, inode) in change {
        match inode {
            Some(inode) => names.insert(path.clone(), *inode),
            None => names.remove(path),
        };
    }
}

fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

fn is_below(path: &str, directory: &str) -> bool {
    directory.is_empty() || path.strip_prefix(directory).is_some_and(|suffix| suffix.starts_with('/'))
}

fn insert_directories(directories: &mut BTreeSet<String>, mut path: &str) {
    while directories.insert(path.to_owned()) {
        path = get_parent(path);
    }
}

impl FileSystem for MemoryFileSystem {
    fn open_file(&self, path: &str, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        let mut disk = self.lock_disk();
        if !disk.has_free_descriptors {
            return Err(rustix::io::Errno::MFILE.into());
        }
        if options.should_create && !disk.names.contains_key(path) {
            disk.count_operation()?;
            disk.check_directory(get_parent(path))?;
            let inode = disk.next_inode;
            disk.next_inode += 1;
            disk.inodes.insert(inode, Inode::default());
            disk.change_names(vec![(path.to_owned(), Some(inode))]);
        }
        let inode = disk.find_inode(path)?;
        disk.get_inode(inode).handle_count += 1;
        let crash_count = disk.crash_count;
        Ok(Arc::new(MemoryFile { file_system: self.clone(), inode, crash_count, is_direct: options.is_direct }))
    }

    fn rename_file(&self, source_path: &str, target_path: &str) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        let inode = disk.find_inode(source_path)?;
        disk.check_directory(get_parent(target_path))?;
        disk.change_names(vec![(source_path.to_owned(), None), (target_path.to_owned(), Some(inode))]);
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        disk.find_inode(path)?;
        if disk.unremovable_path.as_deref() == Some(path) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        disk.change_names(vec![(path.to_owned(), None)]);
        Ok(())
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        insert_directories(&mut self.start_operation()?.directories, path);
        Ok(())
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.lock_disk().check_directory(path)?;
        for (file_path, _) in self.list_files().iter().filter(|(file_path, _)| is_below(file_path, path)) {
            self.remove_file(file_path)?;
        }
        let mut disk = self.start_operation()?;
        disk.directories.retain(|directory| directory.is_empty() || (directory != path && !is_below(directory, path)));
        Ok(())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let disk = self.lock_disk();
        disk.check_directory(path)?;
        let children = disk.names.keys().chain(&disk.directories);
        let children = children.filter(|child| !child.is_empty() && get_parent(child) == path);
        let mut names: Vec<_> = children.map(|child| child[path.len()..].trim_start_matches('/').to_owned()).collect();
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        let disk = &mut *self.start_operation()?;
        disk.check_directory(path)?;
        // The contents of a removed subdirectory disappear with its name.
        let is_synced = |file_path: &str| {
            let parent = get_parent(file_path);
            parent == path || (is_below(file_path, path) && !disk.directories.contains(parent))
        };
        for change in disk.unsynced_names.extract_if(.., |change| change.iter().any(|(path, _)| is_synced(path))) {
            apply_name_change(&mut disk.durable_names, &change);
        }
        disk.free_inodes();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let disk = self.lock_disk();
        Ok(disk.capacity_bytes.saturating_sub(disk.get_used_bytes()))
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: InodeId,
    crash_count: u64,
    is_direct: bool,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.file_system.lock_disk();
        if disk.crash_count != self.crash_count {
            return Err(io::Error::other("the file was opened before a crash"));
        }
        Ok(disk)
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.lock_disk()?;
        disk.count_operation()?;
        Ok(disk)
    }

    fn check_alignment(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let values = [buffer.as_ptr().addr(), buffer.len(), offset as usize];
        if self.is_direct && !buffer.is_empty() && values.iter().any(|value| value % DIRECT_IO_ALIGNMENT != 0) {
            let message = format!("unaligned direct I/O: [address, length, offset]={values:?}");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        Ok(())
    }
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.check_alignment(buffer, offset)?;
        let mut disk = self.lock_disk()?;
        disk.read_count += 1;
        let contents = &disk.get_inode(self.inode).visible;
        if offset.saturating_add(buffer.len() as u64) > contents.length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        contents.read(buffer, offset);
        Ok(())
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let mut disk = self.lock_disk()?;
        let probability = disk.cache_miss_probability;
        if disk.random.random_bool(probability) {
            disk.read_count += 1;
            return Ok(false);
        }
        drop(disk);
        self.read_exact_at(buffer, offset).map(|()| true)
    }

    fn prefetch_range(&self, _offset: u64, length: u64) {
        if let Ok(mut disk) = self.lock_disk() {
            disk.prefetched_bytes += length;
        }
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.check_alignment(buffer, offset)?;
        let mut disk = self.start_operation()?;
        disk.reserve_space(self.inode, offset + buffer.len() as u64)?;
        disk.get_inode(self.inode).write(buffer, offset);
        disk.written_bytes += buffer.len() as u64;
        Ok(())
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        if !disk.supports_holes {
            return Err(ErrorKind::Unsupported.into());
        }
        let inode = disk.get_inode(self.inode);
        let length = length.min(inode.visible.length.saturating_sub(offset));
        inode.write(&vec![0; length as usize], offset);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        if disk.sync_failure_count > 0 {
            disk.sync_failure_count -= 1;
            disk.get_inode(self.inode).discard_unsynced_sectors();
            return Err(io::Error::other("injected fsync failure"));
        }
        disk.get_inode(self.inode).sync();
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_disk()?.get_inode(self.inode).visible.length)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        disk.reserve_space(self.inode, length)?;
        disk.get_inode(self.inode).set_length(length);
        Ok(())
    }

    fn get_link_count(&self) -> io::Result<u64> {
        Ok(self.lock_disk()?.names.values().filter(|inode| **inode == self.inode).count() as u64)
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        if let Ok(mut disk) = self.lock_disk() {
            disk.get_inode(self.inode).handle_count -= 1;
        }
    }
}
