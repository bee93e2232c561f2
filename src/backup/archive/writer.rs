//! Writes a backup file. Each payload is spooled, so that several databases can be read at once.

use super::{BOUNDARY_BYTES, Boundary, EntryKind, Header, Label, MAX_NAME_BYTES, UNKNOWN_ENTRY_COUNT};
use anyhow::ensure;
use bson::RawDocument;
use crc32c::Crc32cWriter;
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tempfile::{NamedTempFile, SpooledTempFile, TempPath};

/// A larger payload is spooled to a temporary file.
const MAX_PAYLOAD_MEMORY_BYTES: usize = 8 << 20;
const WRITE_BUFFER_BYTES: usize = 1 << 20;

pub struct EntryWriter {
    label: Label,
    encoder: FrameEncoder<Crc32cWriter<SpooledTempFile>>,
}

impl EntryWriter {
    pub fn new(kind: EntryKind, name: &str) -> Self {
        let payload = Crc32cWriter::new(SpooledTempFile::new(MAX_PAYLOAD_MEMORY_BYTES));
        let encoder = FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max64KB), payload);
        Self { label: Label { kind, name: name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned() }, encoder }
    }

    pub fn write_record(&mut self, record: &RawDocument) -> io::Result<()> {
        self.encoder.write_all(record.as_bytes())
    }
}

/// A file has mode 0600, and gets its name only when it is complete and durable.
pub struct ArchiveWriter {
    file: BufWriter<File>,
    /// The temporary and the final name. `None` for a pipe.
    paths: Option<(TempPath, PathBuf)>,
    size_bytes: u64,
    boundary: Boundary,
    manifest: EntryWriter,
}

impl ArchiveWriter {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        ensure!(!path.exists(), "the file already exists");
        let path = std::path::absolute(path)?;
        let (file, temporary_path) =
            NamedTempFile::with_prefix_in("incomplete-backup-", get_directory(&path))?.into_parts();
        Ok(Self { paths: Some((temporary_path, path)), ..Self::from_stream(file)? })
    }

    /// Only appends to `stream`.
    pub fn from_stream(stream: File) -> io::Result<Self> {
        let (mut file, marker) = (BufWriter::with_capacity(WRITE_BUFFER_BYTES, stream), rand::random());
        file.write_all(&Boundary { marker, entry_count: UNKNOWN_ENTRY_COUNT }.encode_bytes())?;
        let (boundary, manifest) = (Boundary { marker, entry_count: 0 }, EntryWriter::new(EntryKind::Manifest, ""));
        Ok(Self { file, paths: None, size_bytes: 2 * BOUNDARY_BYTES as u64, boundary, manifest })
    }

    pub fn append_entry(&mut self, entry: EntryWriter) -> anyhow::Result<()> {
        self.manifest.write_record(&bson::serialize_to_raw_document_buf(&entry.label)?)?;
        self.size_bytes += write_entry(&mut self.file, &self.boundary, entry)?;
        self.boundary.entry_count += 1;
        Ok(())
    }

    /// Returns the size of the file.
    pub fn finish_archive(mut self) -> io::Result<u64> {
        self.size_bytes += write_entry(&mut self.file, &self.boundary, self.manifest)?;
        self.file.write_all(&self.boundary.encode_bytes())?;
        let file = self.file.into_inner()?;
        if let Some((temporary_path, path)) = self.paths {
            file.write_all_at(&self.boundary.encode_bytes(), 0)?;
            file.sync_all()?;
            temporary_path.persist_noclobber(&path)?;
            File::open(get_directory(&path))?.sync_all()?;
        } else if file.metadata()?.is_file() {
            file.sync_all()?;
        }
        Ok(self.size_bytes)
    }
}

fn get_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Returns the number of bytes written.
fn write_entry(file: &mut impl Write, boundary: &Boundary, entry: EntryWriter) -> io::Result<u64> {
    let payload = entry.encoder.finish()?;
    let (payload_checksum, mut payload) = (payload.crc32c(), payload.into_inner());
    let (marker, index, payload_length) = (boundary.marker, boundary.entry_count, payload.stream_position()?);
    let header = Header { marker, index, payload_length, payload_checksum, label: entry.label }.encode_bytes();
    file.write_all(&header)?;
    payload.rewind()?;
    Ok(header.len() as u64 + io::copy(&mut payload, file)?)
}
