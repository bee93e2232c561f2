//! An unsynced sequence of bytes in a ring of files, whose oldest part is discarded by size and by age.
//!
//! Reads and writes bypass the page cache, which is short of room whenever they are useful. A busy ring overwrites its oldest file,
//! because allocating and freeing blocks delays the syncs of the Raft log.
//!
//! # Invariants
//! - `files` cover consecutive ranges of offsets, and every buffer lies in one of them.
//! - One job runs at a time, so writes and removals happen in the order of their requests.

use crate::resources::Resources;
use crate::shard_directory::{ignore_not_found, remove_file_in_steps};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, File, FileSystem, OpenOptions};
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

const NAME_SUFFIX: &str = ".spill";
/// Each file has a quarter of the memory budget.
const MAX_FILE_COUNT: u64 = 32;
const MAX_BUFFER_BYTES: usize = 1 << 20;
/// Beyond this the disk is too slow, and `append_bytes` refuses.
const MAX_UNWRITTEN_BUFFER_COUNT: usize = 8;
/// A sync of the Raft log waits for one write.
const MAX_WRITE_BYTES: usize = 256 << 10;

/// Set by the first write.
type FileSlot = OnceLock<Arc<dyn File>>;

struct SpillFile {
    path: String,
    start_offset: u64,
    handle: Arc<FileSlot>,
    /// When the first byte at `start_offset` was appended.
    start_time: Instant,
    /// When the oldest byte in the file was, which is earlier until a reused file is completely overwritten.
    oldest_time: Instant,
}

/// Where a file has some bytes of the sequence, after they are written and until they are overwritten or removed.
#[derive(Clone)]
pub(super) struct FileRange {
    file: Weak<FileSlot>,
    pub offsets: Range<u64>,
}

impl FileRange {
    pub fn get_file(&self) -> Option<Arc<dyn File>> {
        self.file.upgrade()?.get().cloned()
    }
}

pub(crate) struct SpillOutput {
    /// The offset of the buffer that the job wrote.
    write: Option<(u64, io::Result<()>)>,
    remaining_paths: Vec<String>,
}

pub(crate) struct SpillFiles {
    file_system: Arc<dyn FileSystem>,
    directory: String,
    buffer_bytes: usize,
    file_bytes: u64,
    max_age: Duration,
    /// Follows the free disk space.
    max_file_count: usize,
    next_file_number: u64,
    /// Oldest first.
    files: VecDeque<SpillFile>,
    /// The buffers that precede the open one, until they are written.
    full_buffers: VecDeque<Bytes>,
    /// Its contents start at `padding_bytes`, an aligned address. Without capacity, there is none.
    open_buffer: Vec<u8>,
    padding_bytes: usize,
    /// That of the open buffer, or else of the next one.
    open_offset: u64,
    /// Each with its handle, which a job must close.
    obsolete_files: Vec<(String, Arc<FileSlot>)>,
    is_running: bool,
    /// Set by a failure.
    is_waiting_for_tick: bool,
}

impl SpillFiles {
    /// Schedules the removal of the previous process's files. Blocks.
    pub(super) fn open(resources: &Resources) -> io::Result<Self> {
        let (file_system, directory) = (resources.options.file_system.clone(), resources.options.directory.clone());
        let names = file_system.list_directory(&directory)?;
        let numbers =
            Vec::from_iter(names.iter().filter_map(|name| name.strip_suffix(NAME_SUFFIX)?.parse::<u64>().ok()));
        let budget_bytes = resources.options.settings.memory_budget_bytes / resources.options.worker_count.max(1);
        let buffer_bytes = (budget_bytes / 512).next_power_of_two().clamp(DIRECT_IO_ALIGNMENT, MAX_BUFFER_BYTES);
        Ok(Self {
            buffer_bytes,
            file_bytes: (budget_bytes / 4).next_multiple_of(buffer_bytes) as u64,
            max_age: resources.options.settings.get_max_log_age(),
            max_file_count: 0,
            next_file_number: numbers.iter().max().map_or(0, |number| number.wrapping_add(1)),
            files: VecDeque::new(),
            full_buffers: VecDeque::new(),
            open_buffer: Vec::new(),
            padding_bytes: 0,
            open_offset: 0,
            obsolete_files: numbers
                .iter()
                .map(|number| (format!("{directory}/{number}{NAME_SUFFIX}"), Arc::default()))
                .collect(),
            is_running: false,
            is_waiting_for_tick: false,
            file_system,
            directory,
        })
    }

    /// The bytes before this offset are discarded.
    pub(super) fn get_start_offset(&self) -> u64 {
        self.files.front().map_or(self.open_offset, |file| file.start_offset)
    }

    fn get_unwritten_offset(&self) -> u64 {
        self.open_offset - (self.full_buffers.len() * self.buffer_bytes) as u64
    }

    fn find_file_index(&self, offset: u64) -> Option<usize> {
        Some((offset.checked_sub(self.get_start_offset())? / self.file_bytes) as usize)
    }

    /// Returns the offset of the `length` bytes that `append` adds, and those bytes, or `None` if there is no room.
    pub(super) fn append_bytes(
        &mut self,
        length: usize,
        now: Instant,
        append: impl FnOnce(&mut Vec<u8>),
    ) -> Option<(u64, &[u8])> {
        if length > self.buffer_bytes
            || self.max_file_count == 0
            || self.full_buffers.len() >= MAX_UNWRITTEN_BUFFER_COUNT
        {
            return None;
        }
        if self.open_buffer.len() + length > self.padding_bytes + self.buffer_bytes {
            self.open_buffer.resize(self.padding_bytes + self.buffer_bytes, 0);
            self.full_buffers.push_back(Bytes::from(std::mem::take(&mut self.open_buffer)).slice(self.padding_bytes..));
            self.open_offset += self.buffer_bytes as u64;
        }
        if self.open_buffer.capacity() == 0 {
            if self.open_offset.is_multiple_of(self.file_bytes) {
                self.add_file(now);
            }
            self.open_buffer.reserve_exact(self.buffer_bytes + DIRECT_IO_ALIGNMENT);
            self.padding_bytes = self.open_buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
            self.open_buffer.resize(self.padding_bytes, 0);
        }
        let start = self.open_buffer.len();
        append(&mut self.open_buffer);
        assert_eq!(self.open_buffer.len() - start, length, "the appended bytes must have the announced length");
        Some((self.open_offset + (start - self.padding_bytes) as u64, &self.open_buffer[start..]))
    }

    fn add_file(&mut self, now: Instant) {
        let (start_offset, is_full) = (self.open_offset, self.files.len() >= self.max_file_count);
        // A file that expires before it is overwritten would take all others with it.
        let file = match is_full.then(|| self.take_oldest_file()).flatten() {
            Some(file) if now - file.oldest_time < self.max_age / 2 => {
                SpillFile { start_offset, start_time: now, ..file }
            }
            replaced_file => {
                self.obsolete_files.extend(replaced_file.map(|file| (file.path, file.handle)));
                let path = format!("{}/{}{NAME_SUFFIX}", self.directory, self.next_file_number);
                self.next_file_number = self.next_file_number.wrapping_add(1);
                SpillFile { path, start_offset, handle: Arc::default(), start_time: now, oldest_time: now }
            }
        };
        self.files.push_back(file);
    }

    fn take_oldest_file(&mut self) -> Option<SpillFile> {
        let file = self.files.pop_front()?;
        let end_offset = file.start_offset + self.file_bytes;
        while self.get_unwritten_offset() < end_offset && self.full_buffers.pop_front().is_some() {}
        if self.open_offset < end_offset {
            (self.open_buffer, self.open_offset) = (Vec::new(), end_offset);
        }
        Some(file)
    }

    fn remove_oldest_files(&mut self, count: usize) {
        for _ in 0..count {
            let file = self.take_oldest_file();
            self.obsolete_files.extend(file.map(|file| (file.path, file.handle)));
        }
    }

    /// `offset` and `length` are those of one `append_bytes`. Returns `None` if the bytes are discarded.
    pub(super) fn find_range(&self, offset: u64, length: usize) -> Option<FileRange> {
        let file = &self.files[self.find_file_index(offset)?];
        let start = offset - file.start_offset;
        Some(FileRange { file: Arc::downgrade(&file.handle), offsets: start..start + length as u64 })
    }

    /// Likewise. Returns `None` if the bytes are written.
    pub(super) fn find_unwritten_bytes(&self, offset: u64, length: usize) -> Option<&[u8]> {
        let unwritten_bytes = offset.checked_sub(self.get_unwritten_offset())? as usize;
        let buffer = match self.full_buffers.get(unwritten_bytes / self.buffer_bytes) {
            Some(buffer) => buffer,
            None => &self.open_buffer[self.padding_bytes..],
        };
        Some(&buffer[unwritten_bytes % self.buffer_bytes..][..length])
    }

    /// Returns whether the bytes at `offset` are discarded, or have used up half of their time.
    pub(super) fn is_old(&self, offset: u64, now: Instant) -> bool {
        self.find_file_index(offset).is_none_or(|index| {
            let newer_file_count = self.files.len() - 1 - index;
            2 * newer_file_count >= self.max_file_count || now - self.files[index].oldest_time >= self.max_age / 2
        })
    }

    /// The files take at most a quarter of the space that they leave free.
    pub(super) fn handle_tick(&mut self, now: Instant, spare_disk_bytes: u64) {
        self.is_waiting_for_tick = false;
        let affordable_count = (spare_disk_bytes / self.file_bytes + self.files.len() as u64) / 5;
        self.max_file_count = if spare_disk_bytes == 0 { 0 } else { affordable_count.min(MAX_FILE_COUNT) as usize };
        let expired_count =
            self.files.iter().rposition(|file| now - file.oldest_time >= self.max_age).map_or(0, |index| index + 1);
        self.remove_oldest_files(expired_count.max(self.files.len().saturating_sub(self.max_file_count)));
    }

    pub fn has_work(&self) -> bool {
        !self.is_running
            && !self.is_waiting_for_tick
            && (!self.full_buffers.is_empty() || !self.obsolete_files.is_empty())
    }

    /// Returns the body of a job.
    pub fn start_job(&mut self) -> Option<impl FnOnce() -> SpillOutput + Send + use<>> {
        if !self.has_work() {
            return None;
        }
        self.is_running = true;
        let offset = self.get_unwritten_offset();
        let write = self.full_buffers.front().cloned().map(|buffer| {
            let file = &self.files[self.find_file_index(offset).expect("every buffer lies in a file")];
            (buffer, file.path.clone(), offset - file.start_offset, file.handle.clone())
        });
        let (file_system, obsolete_files) = (self.file_system.clone(), std::mem::take(&mut self.obsolete_files));
        Some(move || {
            let mut remaining_paths = Vec::from_iter(obsolete_files.into_iter().map(|(path, _)| path));
            remaining_paths.retain(|path| {
                let result = ignore_not_found(remove_file_in_steps(&*file_system, path));
                result.inspect_err(|error| tracing::warn!(path, %error, "cannot remove obsolete data")).is_err()
            });
            let write = write.map(|(buffer, path, file_offset, handle)| {
                (offset, write_buffer(&*file_system, &path, &handle, &buffer, file_offset))
            });
            SpillOutput { write, remaining_paths }
        })
    }

    pub fn finish_job(&mut self, SpillOutput { write, remaining_paths }: SpillOutput) {
        (self.is_running, self.is_waiting_for_tick) = (false, !remaining_paths.is_empty());
        self.obsolete_files.extend(remaining_paths.into_iter().map(|path| (path, Arc::default())));
        let Some((index, offset, result)) =
            write.and_then(|(offset, result)| Some((self.find_file_index(offset)?, offset, result)))
        else {
            return;
        };
        match result {
            Ok(()) => {
                self.full_buffers.pop_front();
                let file = &mut self.files[index];
                if offset + self.buffer_bytes as u64 == file.start_offset + self.file_bytes {
                    file.oldest_time = file.start_time;
                }
            }
            Err(error) => {
                tracing::warn!(path = self.files[index].path, %error, "cannot write evicted working sets");
                self.remove_oldest_files(self.files.len());
                self.max_file_count = 0;
            }
        }
    }
}

fn write_buffer(
    file_system: &dyn FileSystem,
    path: &str,
    handle: &FileSlot,
    buffer: &[u8],
    offset: u64,
) -> io::Result<()> {
    let open_file = || file_system.open_file(path, OpenOptions { should_create: true, is_direct: true });
    let file = handle.get().cloned().map_or_else(open_file, Ok)?;
    handle.get_or_init(|| file.clone());
    let offsets = (offset..).step_by(MAX_WRITE_BYTES);
    buffer.chunks(MAX_WRITE_BYTES).zip(offsets).try_for_each(|(part, offset)| file.write_all_at(part, offset))
}
