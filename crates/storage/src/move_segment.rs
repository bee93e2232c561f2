//! The segment files in which a large move arrives, and the log entries that name them.
//!
//! The target's leader joins chunks into a finished segment. Every replica stores those bytes under the same number,
//! and the log carries only the summaries of the tables. So a moved byte is written once per replica.
//!
//! ```text
//! entry:  SEGMENT_ENTRY_PREFIX, an `EntryHeader` record, the `TableSummary` of each table in the order of the file
//! ```

use crate::batch::SEGMENT_ENTRY_PREFIX;
use crate::codec::{Decoder, append_checksum, append_record, decode_record_prefix};
use crate::image::segment::{EXTENT_BYTES, FIRST_RECEIVED_NUMBER, Footer, SegmentUsage};
use crate::table::chunk::decode_chunk;
use crate::table::{MAX_TABLE_BYTES, TableSummary};
use crate::{FormatError, KeyspaceId};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use hearthdb_base::file_system::DIRECT_IO_ALIGNMENT;
use serde::{Deserialize, Serialize};

/// A segment travels between replicas, and is written, in pieces of at most this size.
pub(crate) const PIECE_BYTES: usize = 512 << 10;

/// Names the contents of one segment within a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The leader's term times `FIRST_RECEIVED_NUMBER`, plus a serial. Only an entry of that term names the segment.
    pub number: u64,
    /// The CRC-32C of the whole file.
    pub checksum: u32,
}

impl SegmentId {
    pub(crate) fn matches_pieces(&self, pieces: &[Bytes]) -> bool {
        self.number >= FIRST_RECEIVED_NUMBER && self.checksum == compute_file_checksum(pieces)
    }
}

fn compute_file_checksum(pieces: &[Bytes]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    pieces.iter().for_each(|piece| digest.update(piece));
    digest.finalize() as u32
}

/// The sizes of a move's units. They shrink with the engine's tables.
#[derive(Clone, Copy, Debug)]
pub struct MoveSizes {
    pub chunk_bytes: usize,
    /// Less than this costs less in the log than in a file of its own.
    pub min_segment_bytes: usize,
    /// A segment takes no further chunk.
    pub full_segment_bytes: usize,
}

impl MoveSizes {
    pub(crate) fn from_table_bytes(table_bytes: usize) -> Self {
        Self { chunk_bytes: table_bytes / 2, min_segment_bytes: table_bytes / 4, full_segment_bytes: table_bytes * 8 }
    }
}

#[derive(Clone)]
pub struct EncodedSegment {
    pub id: SegmentId,
    /// The contents of the file.
    pub pieces: Vec<Bytes>,
    /// The argument of `Engine::apply` that ingests the tables.
    pub entry: Bytes,
}

#[derive(Serialize, Deserialize)]
struct EntryHeader {
    number: u64,
    checksum: u32,
    keyspace: u64,
    footer_bytes: u32,
}

pub(crate) struct SegmentEntry {
    pub number: u64,
    pub keyspace: KeyspaceId,
    pub usage: SegmentUsage,
    /// Each with its offset.
    pub tables: Vec<(u64, TableSummary)>,
}

/// Joins consecutive `ExportChunk::data` of one keyspace. `serial` is unique within `term`. Call it from a job.
pub fn encode_segment(
    term: u64,
    serial: u64,
    keyspace: KeyspaceId,
    chunks: &[Bytes],
) -> Result<EncodedSegment, FormatError> {
    let number = term.checked_mul(FIRST_RECEIVED_NUMBER).filter(|_| term > 0 && serial < FIRST_RECEIVED_NUMBER);
    let number = number.unwrap_or_else(|| panic!("no segment number exists for term={term} serial={serial}")) + serial;
    let (mut pieces, mut summaries) = (Vec::new(), Vec::new());
    for chunk in chunks {
        for table in decode_chunk(chunk, 0)? {
            table.summary.encode(&mut summaries);
            let contents = &chunk[table.offset as usize..][..table.summary.stored_bytes as usize];
            pieces.extend(contents.chunks(PIECE_BYTES).map(|piece| chunk.slice_ref(piece)));
        }
    }
    let table_bytes: usize = pieces.iter().map(Bytes::len).sum();
    let mut trailer = vec![0; table_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT) - table_bytes];
    let padding_bytes = trailer.len();
    let extent_checksums = compute_extent_checksums(pieces.iter().map(|piece| &piece[..]).chain([&trailer[..]]));
    trailer = append_record(trailer, &Footer { keyspaces: vec![keyspace], extent_checksums });
    append_checksum(&mut trailer, padding_bytes);
    let footer_bytes = (trailer.len() - padding_bytes) as u32;
    pieces.push(trailer.into());

    let checksum = compute_file_checksum(&pieces);
    let header = EntryHeader { number, checksum, keyspace: keyspace.0, footer_bytes };
    let mut entry = append_record(SEGMENT_ENTRY_PREFIX.to_vec(), &header);
    entry.extend(summaries);
    Ok(EncodedSegment { id: SegmentId { number, checksum }, pieces, entry: entry.into() })
}

fn compute_extent_checksums<'a>(slices: impl Iterator<Item = &'a [u8]>) -> Vec<u32> {
    let (mut digests, mut length) = (Vec::new(), 0);
    for mut slice in slices {
        while !slice.is_empty() {
            let (head, tail) = slice.split_at(slice.len().min(EXTENT_BYTES - length % EXTENT_BYTES));
            digests.resize_with(length / EXTENT_BYTES + 1, || Digest::new(CrcAlgorithm::Crc32Iscsi));
            digests[length / EXTENT_BYTES].update(head);
            (length, slice) = (length + head.len(), tail);
        }
    }
    digests.iter().map(|digest| digest.finalize() as u32).collect()
}

/// Returns the segment that a replica must have stored before it accepts `entry`. Takes constant time.
#[inline]
pub fn find_named_segment(entry: &[u8]) -> Option<SegmentId> {
    let (header, _): (EntryHeader, _) = decode_record_prefix(entry.strip_prefix(&SEGMENT_ENTRY_PREFIX)?).ok()?;
    Some(SegmentId { number: header.number, checksum: header.checksum })
}

impl SegmentEntry {
    /// `body` follows `SEGMENT_ENTRY_PREFIX`.
    pub fn decode(body: &[u8]) -> Result<Self, FormatError> {
        let (header, summaries): (EntryHeader, _) = decode_record_prefix(body)?;
        // The keys of the summaries must not retain a buffer of the log.
        let summaries = Bytes::copy_from_slice(summaries);
        let (mut decoder, mut tables, mut offset) = (Decoder::new(&summaries), Vec::new(), 0);
        while !decoder.is_empty() && offset <= MAX_TABLE_BYTES {
            let summary = TableSummary::decode(&mut decoder, &summaries)?;
            let table_offset = offset;
            offset += summary.stored_bytes;
            tables.push((table_offset, summary));
        }
        let EntryHeader { number, keyspace, footer_bytes, .. } = header;
        if number < FIRST_RECEIVED_NUMBER || offset > MAX_TABLE_BYTES {
            return Err(FormatError(format!("impossible segment entry: number={number} table_bytes={offset}")));
        }
        let data_bytes = offset.next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        let usage = SegmentUsage { data_bytes, footer_bytes: footer_bytes.into(), live_bytes: 0 };
        Ok(Self { number, keyspace: KeyspaceId(keyspace), usage, tables })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_the_golden_bytes_of_an_entry() {
        let entry = [2, 8, 0x85, 0x80, 0x80, 0x80, 0x80, 2, 6, 7, 9, 1, b'a', 1, b'z', 10, 20, 30, 0];
        assert_eq!(find_named_segment(&entry), Some(SegmentId { number: (1 << 36) + 5, checksum: 6 }));
        let SegmentEntry { keyspace, usage, tables, .. } = SegmentEntry::decode(&entry[2..]).unwrap();
        assert_eq!((keyspace, usage.data_bytes, usage.footer_bytes), (KeyspaceId(7), 4096, 9));
        let [(0, summary)] = &tables[..] else { panic!("expected one table at offset 0") };
        assert_eq!((&summary.last_key[..], summary.stored_bytes), (&b"z"[..], 20));
        hearthdb_fuzz::run_target([Bytes::copy_from_slice(&entry[2..])], |body| SegmentEntry::decode(body).is_ok());
    }
}
