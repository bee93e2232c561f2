//! Iterates over the entries of a backup file, and continues after corrupt, unreadable or missing bytes.

use super::{
    BOUNDARY_BYTES, Boundary, EntryKind, FORMAT_VERSION, Header, Label, MAGIC, MAX_HEADER_BYTES, Marker,
    UNKNOWN_ENTRY_COUNT, version_1,
};
use anyhow::{Context, bail, ensure};
use bson::RawDocumentBuf;
use crc32c::Crc32cWriter;
use lz4_flex::frame::FrameDecoder;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

const READ_BUFFER_BYTES: usize = 64 << 10;

/// A part of the file. It has its own position, so several entries can be read at once.
#[derive(Clone)]
pub(super) struct FileRange {
    pub file: Arc<File>,
    pub range: Range<u64>,
}

impl FileRange {
    pub fn select_range(&self, offset: u64, length: u64) -> Self {
        let end = offset.saturating_add(length).min(self.range.end);
        Self { file: self.file.clone(), range: offset.min(end)..end }
    }

    /// Returns fewer than `length` bytes at the end of the file or before an unreadable sector.
    pub fn read_available(&self, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(length);
        // The callers treat missing bytes as corruption, whatever the cause.
        let _ = self.select_range(offset, length as u64).read_to_end(&mut bytes);
        bytes
    }
}

impl Read for FileRange {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        let read_length = self.file.read_at(&mut buffer[..length], self.range.start)?;
        self.range.start += read_length as u64;
        Ok(read_length)
    }
}

#[derive(Clone)]
pub struct Entry {
    pub label: Label,
    pub(super) payload: FileRange,
    pub(super) checksum: u32,
}

impl Entry {
    pub fn get_size_bytes(&self) -> u64 {
        self.payload.range.end - self.payload.range.start
    }

    /// Reads the whole payload once, to verify its checksum.
    pub fn open_reader(&self) -> anyhow::Result<EntryReader> {
        let open_payload = || BufReader::with_capacity(READ_BUFFER_BYTES, self.payload.clone());
        let mut sink = Crc32cWriter::new(io::sink());
        io::copy(&mut open_payload(), &mut sink).context("cannot read its entry")?;
        ensure!(sink.crc32c() == self.checksum, "its entry is corrupt or truncated: the checksum does not match");
        Ok(EntryReader(FrameDecoder::new(open_payload())))
    }
}

pub struct EntryReader(FrameDecoder<BufReader<FileRange>>);

impl EntryReader {
    pub fn read_record(&mut self) -> anyhow::Result<RawDocumentBuf> {
        RawDocumentBuf::from_reader(&mut self.0).context("cannot read a record of the backup")
    }

    pub fn has_record(&mut self) -> anyhow::Result<bool> {
        Ok(!self.0.fill_buf()?.is_empty())
    }

    pub fn read_value<T: serde::de::DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        Ok(bson::deserialize_from_slice(self.read_record()?.as_bytes())?)
    }
}

/// Bytes that belong to no usable entry.
#[derive(Debug, thiserror::Error)]
#[error("{problem}")]
pub struct Corruption {
    /// The entry that is lost, if it is known.
    pub label: Option<Label>,
    pub problem: String,
}

impl Corruption {
    pub(super) fn new(problem: String) -> Self {
        Self { label: None, problem }
    }
}

pub struct ArchiveReader {
    /// `None` if the part of the file that holds the count is corrupt.
    pub entry_count: Option<u64>,
    pub entries: Box<dyn Iterator<Item = Result<Entry, Corruption>>>,
}

impl ArchiveReader {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file");
        let file = FileRange { file: Arc::new(file), range: 0..metadata.len() };
        let first_bytes = file.read_available(0, BOUNDARY_BYTES);
        let last_bytes = file.read_available(metadata.len().saturating_sub(BOUNDARY_BYTES as u64), BOUNDARY_BYTES);
        let boundaries = [&first_bytes, &last_bytes].map(|bytes| Boundary::decode_bytes(bytes));
        let first_header = Header::decode_bytes(&file.read_available(BOUNDARY_BYTES as u64, MAX_HEADER_BYTES));
        let version = first_bytes.strip_prefix(&MAGIC).and_then(|bytes| bytes.first_chunk().copied());
        let version = version.map(u32::from_le_bytes);
        // Each of these lies at a fixed offset. The end of a truncated file may be the contents of a document, so the
        // last boundary counts only if nothing else is left.
        let marker = match (&boundaries, first_header) {
            ([Some(boundary), _], _) => boundary.marker,
            (_, Some((header, _))) if version != Some(1) => header.marker,
            _ if version == Some(1) => return Ok(version_1::open_archive(file)),
            ([_, Some(boundary)], _) => boundary.marker,
            _ => match version {
                None => bail!("the file is not a HearthDB backup"),
                Some(2..=FORMAT_VERSION) => bail!("the backup is corrupt or truncated before its first entry"),
                Some(version) => bail!("the backup has format version {version}, expected 1 to {FORMAT_VERSION}"),
            },
        };
        let boundaries = boundaries.map(|boundary| boundary.filter(|boundary| boundary.marker == marker));
        let entry_count = boundaries
            .iter()
            .flatten()
            .map(|boundary| boundary.entry_count)
            .find(|count| *count != UNKNOWN_ENTRY_COUNT);
        let offset = BOUNDARY_BYTES as u64;
        let mut scanner =
            Scanner { file, marker, offset, search_offset: 0, next_index: 0, gaps: Vec::new(), manifest: None };
        let mut losses = None;
        let entries = std::iter::from_fn(move || {
            if losses.is_none()
                && let Some(entry) = scanner.find_next_entry()
            {
                return Some(Ok(entry));
            }
            let has_boundaries = boundaries.iter().all(Option::is_some);
            losses.get_or_insert_with(|| scanner.list_losses(entry_count, has_boundaries).into_iter()).next().map(Err)
        });
        Ok(Self { entry_count, entries: Box::new(entries) })
    }
}

struct Scanner {
    file: FileRange,
    marker: Marker,
    /// Where the next header is expected.
    offset: u64,
    /// The start of the previous payload. If bytes of that are missing, the next header lies before `offset`.
    search_offset: u64,
    next_index: u64,
    /// The indexes of the entries whose headers were not found.
    gaps: Vec<Range<u64>>,
    manifest: Option<Entry>,
}

impl Scanner {
    /// Returns the header at `offset`, and the offset of its payload.
    fn read_header(&self, offset: u64) -> Option<(Header, u64)> {
        let (header, length) = Header::decode_bytes(&self.file.read_available(offset, MAX_HEADER_BYTES))?;
        let is_next = header.marker == self.marker && (self.next_index..u64::MAX).contains(&header.index);
        is_next.then_some((header, offset + length as u64))
    }

    fn search_header(&self) -> Option<(Header, u64)> {
        // Consecutive chunks overlap, so that one of them contains a marker on their boundary.
        let mut chunk_offsets = (self.search_offset..self.file.range.end).step_by(READ_BUFFER_BYTES);
        chunk_offsets.find_map(|chunk_offset| {
            let chunk = self.file.read_available(chunk_offset, READ_BUFFER_BYTES + size_of::<Marker>());
            memchr::memmem::find_iter(&chunk, &self.marker)
                .find_map(|index| self.read_header(chunk_offset + index as u64))
        })
    }

    /// Returns `None` at the manifest or the end of the file.
    fn find_next_entry(&mut self) -> Option<Entry> {
        let (header, payload_offset) = self.read_header(self.offset).or_else(|| self.search_header())?;
        if header.index > self.next_index {
            self.gaps.push(self.next_index..header.index);
        }
        let payload = self.file.select_range(payload_offset, header.payload_length);
        (self.offset, self.search_offset) = (payload.range.end, payload_offset);
        let entry = Entry { label: header.label, payload, checksum: header.payload_checksum };
        if entry.label.kind == EntryKind::Manifest {
            (self.manifest, self.next_index) = (Some(entry), header.index);
            return None;
        }
        self.next_index = header.index + 1;
        Some(entry)
    }

    fn read_lost_labels(&self) -> anyhow::Result<Vec<Label>> {
        let mut manifest = self.manifest.as_ref().context("the manifest is missing")?.open_reader()?;
        let (mut labels, mut next_index) = (Vec::new(), 0);
        for gap in &self.gaps {
            (next_index..gap.start).try_for_each(|_| manifest.read_record().map(drop))?;
            gap.clone().try_for_each(|_| manifest.read_value().map(|label| labels.push(label)))?;
            next_index = gap.end;
        }
        Ok(labels)
    }

    /// Describes the entries that were not found, or else any other corruption outside the payloads.
    fn list_losses(&mut self, entry_count: Option<u64>, has_boundaries: bool) -> Vec<Corruption> {
        self.gaps.extend(entry_count.filter(|count| *count > self.next_index).map(|count| self.next_index..count));
        let (labels, problem) = (self.read_lost_labels(), "the header of its entry is corrupt");
        let describe_gap = |gap: &Range<u64>| {
            let (first, last) = (gap.start + 1, gap.end);
            Corruption::new(format!("the backup is corrupt or truncated: entries {first} to {last} are missing"))
        };
        match labels {
            Ok(_) if self.gaps.is_empty() && has_boundaries => Vec::new(),
            _ if self.gaps.is_empty() => {
                let extent = if entry_count.is_some() { "no entry is" } else { "entries may be" };
                vec![Corruption::new(format!(
                    "the start or end of the backup is corrupt or truncated; {extent} missing"
                ))]
            }
            Ok(labels) => {
                labels.into_iter().map(|label| Corruption { label: Some(label), problem: problem.into() }).collect()
            }
            Err(_) => self.gaps.iter().map(describe_gap).collect(),
        }
    }
}
