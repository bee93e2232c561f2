//! The backup file. All integers are little-endian.
//!
//! ```text
//! file:    "HEARTHBK" | format version: u32 | entry... | 0: u64 | entry count: u64
//! entry:   payload length: u64 | payload | CRC-32C of the payload: u32
//! payload: an LZ4 frame of BSON documents, which describe one database
//! ```
//! A payload is spooled, so databases are read concurrently, and its checksum is verified before any of it is used.

use anyhow::{Context, ensure};
use bson::{RawDocument, RawDocumentBuf};
use crc32c::Crc32cWriter;
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tempfile::{NamedTempFile, SpooledTempFile};

const MAGIC: [u8; 8] = *b"HEARTHBK";
const FORMAT_VERSION: u32 = 1;
/// A larger payload is spooled to a temporary file.
const MAX_PAYLOAD_MEMORY_BYTES: usize = 8 << 20;

pub struct EntryWriter(FrameEncoder<SpooledTempFile>);

impl EntryWriter {
    pub fn new() -> Self {
        let frame_info = FrameInfo::new().block_size(BlockSize::Max64KB);
        Self(FrameEncoder::with_frame_info(frame_info, SpooledTempFile::new(MAX_PAYLOAD_MEMORY_BYTES)))
    }

    pub fn write_record(&mut self, record: &RawDocument) -> io::Result<()> {
        self.0.write_all(record.as_bytes())
    }
}

pub struct EntryReader(FrameDecoder<SpooledTempFile>);

impl EntryReader {
    pub fn read_record(&mut self) -> anyhow::Result<RawDocumentBuf> {
        RawDocumentBuf::from_reader(&mut self.0).context("cannot read a record of the backup")
    }
}

/// The file has mode 0600, and gets its name only when it is complete and durable.
pub struct ArchiveWriter {
    file: BufWriter<NamedTempFile>,
    path: PathBuf,
    directory: PathBuf,
    entry_count: u64,
}

impl ArchiveWriter {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        ensure!(!path.exists(), "the file already exists");
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        let mut file = BufWriter::new(NamedTempFile::with_prefix_in("incomplete-backup-", &directory)?);
        file.write_all(&MAGIC)?;
        file.write_all(&FORMAT_VERSION.to_le_bytes())?;
        Ok(Self { file, path: path.to_owned(), directory, entry_count: 0 })
    }

    pub fn append_entry(&mut self, entry: EntryWriter) -> io::Result<()> {
        let mut payload = entry.0.finish()?;
        self.file.write_all(&payload.stream_position()?.to_le_bytes())?;
        payload.rewind()?;
        let checksum = copy_with_checksum(payload, &mut self.file)?;
        self.entry_count += 1;
        self.file.write_all(&checksum.to_le_bytes())
    }

    /// Returns the size of the file.
    pub fn finish_archive(mut self) -> io::Result<u64> {
        self.file.write_all([0, self.entry_count].map(u64::to_le_bytes).as_flattened())?;
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        let size_bytes = file.persist_noclobber(&self.path)?.metadata()?.len();
        File::open(&self.directory)?.sync_all().map(|()| size_bytes)
    }
}

pub struct ArchiveReader {
    file: BufReader<File>,
    pub entry_count: u64,
    next_entry_index: u64,
}

impl ArchiveReader {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        ensure!(read_bytes(&mut file).ok() == Some(MAGIC), "the file is not a HearthDB backup");
        let version = u32::from_le_bytes(read_bytes(&mut file)?);
        ensure!(version == FORMAT_VERSION, "the backup has format version {version}, expected {FORMAT_VERSION}");
        let mut trailer = [[0; 8]; 2];
        let trailer_offset = file.get_ref().metadata()?.len().saturating_sub(size_of_val(&trailer) as u64);
        let result = file.get_ref().read_exact_at(trailer.as_flattened_mut(), trailer_offset);
        ensure!(result.is_ok() && trailer[0] == [0; 8], "the backup is truncated");
        Ok(Self { file, entry_count: u64::from_le_bytes(trailer[1]), next_entry_index: 0 })
    }

    pub fn read_entry(&mut self) -> anyhow::Result<Option<EntryReader>> {
        let index = self.next_entry_index;
        self.read_payload().with_context(|| format!("entry {index} of the backup is damaged"))
    }

    fn read_payload(&mut self) -> anyhow::Result<Option<EntryReader>> {
        let length = u64::from_le_bytes(read_bytes(&mut self.file)?);
        if length == 0 {
            ensure!(self.next_entry_index == self.entry_count, "the trailer counts {} entries", self.entry_count);
            return Ok(None);
        }
        let mut payload = SpooledTempFile::new(MAX_PAYLOAD_MEMORY_BYTES);
        let checksum = copy_with_checksum((&mut self.file).take(length), &mut payload)?;
        ensure!(checksum.to_le_bytes() == read_bytes(&mut self.file)?, "its checksum does not match");
        payload.rewind()?;
        self.next_entry_index += 1;
        Ok(Some(EntryReader(FrameDecoder::new(payload))))
    }
}

fn copy_with_checksum(mut source: impl Read, target: impl Write) -> io::Result<u32> {
    let mut target = Crc32cWriter::new(target);
    io::copy(&mut source, &mut target).map(|_| target.crc32c())
}

fn read_bytes<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_first_records(path: &Path) -> anyhow::Result<Vec<RawDocumentBuf>> {
        let mut archive = ArchiveReader::open(path)?;
        std::iter::from_fn(|| archive.read_entry().transpose()).map(|entry| entry?.read_record()).collect()
    }

    #[test]
    fn detect_every_truncation_and_damaged_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let records = [bson::rawdoc! {"_id": 1}, bson::rawdoc! {"_id": "second"}];
        let mut archive = ArchiveWriter::create(&path).unwrap();
        for record in &records {
            let mut entry = EntryWriter::new();
            entry.write_record(record).unwrap();
            archive.append_entry(entry).unwrap();
        }
        assert!(!path.exists());
        archive.finish_archive().unwrap();
        assert_eq!(read_first_records(&path).unwrap(), records);

        let contents = std::fs::read(&path).unwrap();
        for offset in 0..contents.len() {
            let mut damaged = contents.clone();
            damaged[offset] ^= 1 << (offset % 8);
            for (kind, variant) in [("truncated", &contents[..offset]), ("damaged", &damaged)] {
                let path = directory.path().join(format!("{kind}-{offset}"));
                std::fs::write(&path, variant).unwrap();
                assert!(read_first_records(&path).is_err(), "{kind} at offset {offset}");
            }
        }
    }
}
