//! Counts the reads that would reach the disk if the page cache were empty, on any file system.

use hearthdb_base::file_system::{AlignedBuffer, File, FileSystem, OpenOptions, PendingRead};
use hearthdb_runtime::DataDirectory;
use std::collections::HashSet;
use std::io::Result;
use std::sync::{Arc, Mutex, MutexGuard};

const PAGE_BYTES: u64 = 4096;

#[derive(Default)]
pub struct PageCacheModel {
    /// The path and the index of each cached page. While it is `None`, every page counts as cached.
    pub pages: Option<HashSet<(Arc<str>, u64)>>,
    /// Those of requests, and those of jobs.
    pub read_counts: [u64; 2],
    pub read_bytes: [u64; 2],
    pub written_bytes: u64,
    /// Otherwise a job is told by the name of its thread.
    pub is_in_job: bool,
}

pub struct CountingFileSystem {
    directory: DataDirectory,
    model: Arc<Mutex<PageCacheModel>>,
}

impl CountingFileSystem {
    pub fn new(directory: DataDirectory) -> Self {
        Self { directory, model: Arc::default() }
    }

    pub fn lock_model(&self) -> MutexGuard<'_, PageCacheModel> {
        self.model.lock().expect("no thread panics")
    }
}

impl FileSystem for CountingFileSystem {
    fn open_file(&self, path: &str, options: OpenOptions) -> Result<Arc<dyn File>> {
        let file = self.directory.open_file(path, options)?;
        Ok(Arc::new(CountingFile { file, path: path.into(), model: self.model.clone() }))
    }

    fn rename_file(&self, source_path: &str, target_path: &str) -> Result<()> {
        self.directory.rename_file(source_path, target_path)
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        self.directory.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> Result<()> {
        self.directory.create_directory(path)
    }

    fn remove_directory(&self, path: &str) -> Result<()> {
        self.directory.remove_directory(path)
    }

    fn list_directory(&self, path: &str) -> Result<Vec<String>> {
        self.directory.list_directory(path)
    }

    fn sync_directory(&self, path: &str) -> Result<()> {
        self.directory.sync_directory(path)
    }

    fn get_available_bytes(&self) -> Result<u64> {
        self.directory.get_available_bytes()
    }
}

struct CountingFile {
    file: Arc<dyn File>,
    path: Arc<str>,
    model: Arc<Mutex<PageCacheModel>>,
}

impl CountingFile {
    /// Returns whether the range was cached. Like Linux, a non-blocking read also starts to load it.
    fn load_pages(&self, offset: u64, length: u64) -> bool {
        let mut model = self.model.lock().expect("no thread panics");
        let Some(pages) = &mut model.pages else { return true };
        let page_indexes = offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES);
        let missing_count = page_indexes.filter(|index| pages.insert((self.path.clone(), *index))).count() as u64;
        let index = usize::from(model.is_in_job || std::thread::current().name() == Some("background"));
        model.read_counts[index] += missing_count.min(1);
        model.read_bytes[index] += missing_count * PAGE_BYTES;
        missing_count == 0
    }
}

impl File for CountingFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.load_pages(offset, buffer.len() as u64);
        self.file.read_exact_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> Result<bool> {
        Ok(self.load_pages(offset, buffer.len() as u64) && self.file.read_cached_at(buffer, offset)?)
    }

    fn start_direct_read(&self, mut buffer: AlignedBuffer) -> Option<Box<dyn PendingRead>> {
        self.load_pages(buffer.get_file_offset(), buffer.get_aligned_bytes().len() as u64);
        self.file.start_direct_read(buffer)
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.load_pages(offset, length);
        self.file.prefetch_range(offset, length);
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> Result<()> {
        self.model.lock().expect("no thread panics").written_bytes += buffer.len() as u64;
        self.file.write_all_at(buffer, offset)
    }

    fn start_writeback(&self) -> Result<()> {
        self.file.start_writeback()
    }

    fn punch_hole(&self, offset: u64, length: u64) -> Result<()> {
        self.file.punch_hole(offset, length)
    }

    fn sync_data(&self) -> Result<()> {
        self.file.sync_data()
    }

    fn get_length(&self) -> Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_length(length)
    }
}
