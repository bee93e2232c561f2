//! Writes a backup file. Each payload is spooled, so that several databases can be read at once.

use super::{Boundary, EntryKind, Header, Label, MAX_NAME_BYTES};
use anyhow::ensure;
use bson::RawDocument;
use crc32c::Crc32cWriter;
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tempfile::{NamedTempFile, SpooledTempFile};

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

/// The file has mode 0600, and gets its name only when it is complete and durable.
pub struct ArchiveWriter {
    file: BufWriter<NamedTempFile>,
    path: PathBuf,
    directory: PathBuf,
    boundary: Boundary,
    manifest: EntryWriter,
}

impl ArchiveWriter {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        ensure!(!path.exists(), "the file already exists");
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        let file = NamedTempFile::with_prefix_in("incomplete-backup-", &directory)?;
        let mut file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        let boundary = Boundary { marker: rand::random(), entry_count: 0 };
        file.write_all(&boundary.encode_bytes())?;
        Ok(Self {
            file,
            path: path.to_owned(),
            directory,
            boundary,
            manifest: EntryWriter::new(EntryKind::Manifest, ""),
        })
    }

    pub fn append_entry(&mut self, entry: EntryWriter) -> anyhow::Result<()> {
        self.manifest.write_record(&bson::serialize_to_raw_document_buf(&entry.label)?)?;
        write_entry(&mut self.file, &self.boundary, entry)?;
        self.boundary.entry_count += 1;
        Ok(())
    }

    /// Returns the size of the file.
    pub fn finish_archive(mut self) -> io::Result<u64> {
        write_entry(&mut self.file, &self.boundary, self.manifest)?;
        self.file.write_all(&self.boundary.encode_bytes())?;
        let file = self.file.into_inner()?;
        file.as_file().write_all_at(&self.boundary.encode_bytes(), 0)?;
        file.as_file().sync_all()?;
        let size_bytes = file.persist_noclobber(&self.path)?.metadata()?.len();
        File::open(&self.directory)?.sync_all().map(|()| size_bytes)
    }
}

fn write_entry(file: &mut impl Write, boundary: &Boundary, entry: EntryWriter) -> io::Result<()> {
    let payload = entry.encoder.finish()?;
    let (payload_checksum, mut payload) = (payload.crc32c(), payload.into_inner());
    let (marker, index, payload_length) = (boundary.marker, boundary.entry_count, payload.stream_position()?);
    file.write_all(&Header { marker, index, payload_length, payload_checksum, label: entry.label }.encode_bytes())?;
    payload.rewind()?;
    io::copy(&mut payload, file).map(drop)
}
