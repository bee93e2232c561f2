//! Blocking operations on segment files, which are named `<number>-<salt>.log` in hexadecimal.
//!
//! A segment is filled with zeros before use, because overwriting allocated blocks needs no file system journal commit
//! at each sync. The salt is in the name, so one atomic rename invalidates all frames of a recycled file.

use super::format::{AlignedBuffer, FrameHeader, FrameNumber, Record, encode_frame};
use hearthdb_base::Instant;
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, File, FileSystem, OpenOptions, is_disk_full_error};
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// Small enough that a log write does not queue long behind one such write.
const ZERO_FILL_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub number: u64,
    pub salt: u64,
}

#[derive(Clone)]
pub struct SegmentFile {
    pub name: SegmentName,
    /// The pre-written length. A write beyond it extends the file.
    pub capacity_bytes: u64,
    pub file: Arc<dyn File>,
    /// When the entry data in the file must be gone. `None` if it holds none.
    pub expiry_time: Option<Instant>,
}

pub struct WrittenFrame {
    pub frame_bytes: u64,
    /// `false` if the disk had no space for `headroom_bytes` after the frame.
    pub has_headroom: bool,
}

impl SegmentFile {
    /// Writes and syncs one frame, and allocates `headroom_bytes` after it. Fails if the file has been removed.
    pub fn write_frame(
        &self,
        offset: u64,
        number: FrameNumber,
        records: &[Record],
        headroom_bytes: u64,
    ) -> io::Result<WrittenFrame> {
        let frame = encode_frame(self.name.salt, number, records);
        self.file.write_all_at(&frame, offset)?;
        let frame_bytes = frame.len() as u64;
        let has_headroom = match self.allocate_headroom(offset + frame_bytes, headroom_bytes) {
            Err(error) if !is_disk_full_error(&error) => return Err(error),
            result => result.is_ok(),
        };
        if !is_planted(PlantedBug::NoFsync) {
            self.file.sync_data()?;
        }
        self.check_link()?;
        Ok(WrittenFrame { frame_bytes, has_headroom })
    }

    /// Fails if the file has been removed.
    pub fn check_link(&self) -> io::Result<()> {
        if !self.file.is_linked()? {
            let message = format!("the segment's file has been removed: segment={}", self.name.number);
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        Ok(())
    }

    /// Writes and syncs one block of zeros at `offset`, which must be the end of the last frame.
    pub fn write_probe(&self, offset: u64) -> io::Result<()> {
        self.file.write_all_at(&AlignedBuffer::new(DIRECT_IO_ALIGNMENT), offset)?;
        self.file.sync_data()
    }

    /// Appends zeros until the file has `headroom_bytes` after `frame_end`. They do not count toward `capacity_bytes`.
    fn allocate_headroom(&self, frame_end: u64, headroom_bytes: u64) -> io::Result<()> {
        let end = frame_end + headroom_bytes;
        if end <= self.capacity_bytes.max(frame_end) {
            return Ok(());
        }
        let length = self.file.get_length()?;
        let start = frame_end.max(length - length % DIRECT_IO_ALIGNMENT as u64);
        if start < end { self.file.write_all_at(&AlignedBuffer::new((end - start) as usize), start) } else { Ok(()) }
    }

    /// Durably overwrites the file from `start` on. A hole would make later syncs wait for the file system's journal.
    pub fn write_zeros(&self, start: u64) -> io::Result<()> {
        let zeros = AlignedBuffer::new(ZERO_FILL_BYTES as usize);
        for offset in (start..self.capacity_bytes).step_by(zeros.len()) {
            self.file.write_all_at(&zeros[..zeros.len().min((self.capacity_bytes - offset) as usize)], offset)?;
        }
        self.file.sync_data()
    }

    pub fn read_bytes(&self, range: Range<u64>) -> io::Result<AlignedBuffer> {
        let mut buffer = AlignedBuffer::new((range.end - range.start) as usize);
        self.file.read_exact_at(&mut buffer, range.start)?;
        Ok(buffer)
    }

    /// Returns the records of the frames that occupy `range`.
    pub fn read_records(&self, range: Range<u64>) -> io::Result<Vec<Record>> {
        let buffer = self.read_bytes(range.clone())?;
        let (mut records, mut offset) = (Vec::new(), 0);
        while offset < buffer.len() {
            let frame = &buffer[offset..];
            let header = FrameHeader::decode_header(self.name.salt, frame);
            let Some((frame_records, frame_bytes)) = header.and_then(|header| header.decode_records(frame)) else {
                let message =
                    format!("checksum mismatch: segment={} offset={}", self.name.number, range.start + offset as u64);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            };
            records.extend(frame_records);
            offset += frame_bytes;
        }
        Ok(records)
    }
}

#[derive(Clone)]
pub struct LogDirectory {
    pub(super) file_system: Arc<dyn FileSystem>,
    pub(super) path: String,
    /// The last attempt to mark the newest segment has failed.
    pub(super) is_marker_outdated: Arc<AtomicBool>,
}

impl LogDirectory {
    /// Creates the directory if needed, and makes it and its entries durable.
    pub fn open(file_system: Arc<dyn FileSystem>, path: &str) -> io::Result<Self> {
        file_system.create_directory(path)?;
        let ancestors = path.rmatch_indices('/').map(|(index, _)| &path[..index]);
        for directory in [path].into_iter().chain(ancestors).chain([""]) {
            file_system.sync_directory(directory)?;
        }
        Ok(Self { file_system, path: path.to_owned(), is_marker_outdated: Arc::default() })
    }

    pub fn format_path(&self, name: SegmentName) -> String {
        format!("{}/{:016x}-{:016x}.log", self.path, name.number, name.salt)
    }

    /// Returns the segments in ascending order.
    pub fn list_segments(&self) -> io::Result<Vec<SegmentName>> {
        let parse_name = |file_name: &String| {
            let (number, salt) = file_name.strip_suffix(".log")?.split_once('-')?;
            Some(SegmentName {
                number: u64::from_str_radix(number, 16).ok()?,
                salt: u64::from_str_radix(salt, 16).ok()?,
            })
        };
        Ok(self.file_system.list_directory(&self.path)?.iter().filter_map(parse_name).collect())
    }

    pub fn open_segment(&self, name: SegmentName) -> io::Result<SegmentFile> {
        let file = self
            .file_system
            .open_file(&self.format_path(name), OpenOptions { should_create: true, is_direct: true })?;
        let length = file.get_length()?;
        Ok(SegmentFile { name, capacity_bytes: length - length % DIRECT_IO_ALIGNMENT as u64, file, expiry_time: None })
    }

    pub fn create_segment(&self, name: SegmentName, capacity_bytes: u64) -> io::Result<SegmentFile> {
        let segment = SegmentFile { capacity_bytes, ..self.open_segment(name)? };
        let result = segment.write_zeros(0).and_then(|()| self.file_system.sync_directory(&self.path));
        if result.is_err() {
            self.remove_segment(name)?;
        }
        result.map(|()| segment)
    }

    /// Renames `segment`, or returns `None` if its file has been removed. Like `remove_segment`, it can be repeated after
    /// a failure.
    pub fn recycle_segment(&self, segment: SegmentFile, name: SegmentName) -> io::Result<Option<SegmentFile>> {
        self.sync_name_change(self.file_system.rename_file(&self.format_path(segment.name), &self.format_path(name)))?;
        let is_renamed = segment.file.is_linked()? && self.list_segments()?.contains(&name);
        Ok(is_renamed.then_some(SegmentFile { name, ..segment }))
    }

    /// If the file of `segment` has been removed, replaces it by a durable copy of its first `used_bytes`.
    pub fn restore_removed_segment(&self, segment: &mut SegmentFile, used_bytes: u64) -> io::Result<()> {
        if !segment.file.is_linked()? {
            tracing::error!(path = self.format_path(segment.name), "a log segment was removed; writing it again");
            let copy = SegmentFile { file: self.open_segment(segment.name)?.file, ..*segment };
            copy.file.write_all_at(&segment.read_bytes(0..used_bytes)?, 0)?;
            copy.write_zeros(used_bytes)?;
            self.file_system.sync_directory(&self.path)?;
            *segment = copy;
        }
        Ok(())
    }

    pub fn remove_segment(&self, name: SegmentName) -> io::Result<()> {
        self.sync_name_change(self.file_system.remove_file(&self.format_path(name)))
    }

    fn sync_name_change(&self, result: io::Result<()>) -> io::Result<()> {
        match result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.file_system.sync_directory(&self.path),
        }
    }
}
