//! Reads backup files of format version 1, which hold only databases.
//!
//! ```text
//! file:  "HEARTHBK" | 1: u32 | entry... | 0: u64 | entry count: u64
//! entry: payload length: u64 | payload | CRC-32C of the payload: u32
//! ```
//! The format has no marker, and searching for a plausible entry could find one inside a document. The end of an entry
//! is instead known twice: from its length, and from the block lengths of its LZ4 frame.

use super::reader::FileRange;
use super::{ArchiveReader, Corruption, Entry, EntryKind, Label, take_array};
use anyhow::Context;

const FIRST_ENTRY_OFFSET: u64 = 12;
const TRAILER_BYTES: u64 = 16;
const LENGTH_BYTES: u64 = 8;
const CHECKSUM_BYTES: u64 = 4;
const FRAME_MAGIC: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
/// The magic number, the flags, the block size and the header checksum.
const MIN_FRAME_HEADER_BYTES: u64 = 7;
/// The only optional part of a frame that version 1 has: a content size of 8 bytes in the header.
const CONTENT_SIZE_FLAG: u8 = 1 << 3;
const UNCOMPRESSED_BLOCK_FLAG: u32 = 1 << 31;

fn read_array<const LENGTH: usize>(file: &FileRange, offset: u64) -> Option<[u8; LENGTH]> {
    take_array(&mut &file.read_available(offset, LENGTH)[..])
}

/// Returns the offset after the end mark of the LZ4 frame at `offset`.
fn find_frame_end(file: &FileRange, mut offset: u64) -> Option<u64> {
    let [.., flags] = read_array::<5>(file, offset)?;
    offset += MIN_FRAME_HEADER_BYTES + if flags & CONTENT_SIZE_FLAG == 0 { 0 } else { LENGTH_BYTES };
    loop {
        let block_length = u32::from_le_bytes(read_array(file, offset)?) & !UNCOMPRESSED_BLOCK_FLAG;
        offset += size_of::<u32>() as u64 + u64::from(block_length);
        if block_length == 0 {
            return Some(offset);
        }
    }
}

fn read_entry(file: &FileRange, payload_offset: u64, payload_end: u64) -> anyhow::Result<Entry> {
    let checksum = u32::from_le_bytes(read_array(file, payload_end).context("it is truncated")?);
    let payload = file.select_range(payload_offset, payload_end - payload_offset);
    let mut entry = Entry { label: Label { kind: EntryKind::Database, name: String::new() }, payload, checksum };
    entry.label.name = entry.open_reader()?.read_record()?.get_str("name")?.to_owned();
    Ok(entry)
}

pub fn open_archive(file: FileRange) -> ArchiveReader {
    let trailer_offset = file.range.end.saturating_sub(TRAILER_BYTES);
    let has_trailer = trailer_offset >= FIRST_ENTRY_OFFSET && read_array(&file, trailer_offset) == Some([0; 8]);
    let entry_count = read_array(&file, trailer_offset + LENGTH_BYTES).filter(|_| has_trailer).map(u64::from_le_bytes);
    let (mut next_offset, mut entry_number) = (Some(FIRST_ENTRY_OFFSET), 0);
    let entries = std::iter::from_fn(move || {
        let offset = next_offset.take()?;
        if offset >= trailer_offset {
            let problem = format!("the backup is corrupt or truncated after entry {entry_number}");
            return (offset > trailer_offset || entry_count != Some(entry_number))
                .then(|| Err(Corruption::new(problem)));
        }
        entry_number += 1;
        let payload_offset = offset + LENGTH_BYTES;
        let length =
            read_array(&file, offset).map(u64::from_le_bytes).filter(|length| (1..file.range.end).contains(length));
        let (declared_end, frame_end) =
            (length.map(|length| payload_offset + length), find_frame_end(&file, payload_offset));
        if let Some(entry) =
            [frame_end, declared_end].into_iter().flatten().find_map(|end| read_entry(&file, payload_offset, end).ok())
        {
            next_offset = Some(entry.payload.range.end + CHECKSUM_BYTES);
            return Some(Ok(entry));
        }
        next_offset = declared_end.map(|end| end + CHECKSUM_BYTES).filter(|next_offset| {
            *next_offset == trailer_offset || read_array(&file, next_offset + LENGTH_BYTES) == Some(FRAME_MAGIC)
        });
        let extent = if next_offset.is_some() { "" } else { ", and no later entry can be located" };
        let problem =
            format!("entry {entry_number} of the backup is corrupt or truncated: its checksum does not match{extent}");
        Some(Err(Corruption::new(problem)))
    });
    ArchiveReader { entry_count, entries: Box::new(entries) }
}
