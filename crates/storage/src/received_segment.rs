//! The segment files in which a large move arrives, and the log entries that name them.
//!
//! The target's leader joins chunks into a finished segment. Every replica stores those bytes under the same number,
//! and the log carries only the summaries of the tables. So a moved byte is written once per replica.
//!
//! ```text
//! entry:       a write batch whose only mutation is `Mutation::IngestSegment`
//! descriptor:  a `Header` record, then the `TableSummary` of each table in the order of the file
//! ```

use crate::batch::{encode_segment_entry, split_segment_entry};
use crate::codec::{Decoder, append_checksum, append_record, decode_record_prefix};
use crate::image::segment::{EXTENT_BYTES, FIRST_RECEIVED_NUMBER, Footer, SegmentUsage};
use crate::table::TableSummary;
use crate::table::chunk::decode_chunk;
use crate::{FormatError, KeyspaceId, ReadError};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use hearthdb_base::ShardId;
use hearthdb_base::file_system::DIRECT_IO_ALIGNMENT;
use serde::{Deserialize, Serialize};

/// Names the contents of one segment within a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The leader's term times `FIRST_RECEIVED_NUMBER`, plus a serial. Only an entry of that term names the segment.
    pub number: u64,
    /// The CRC-32C of the whole file.
    pub checksum: u32,
    pub size_bytes: u64,
}

impl SegmentId {
    fn from_pieces(number: u64, pieces: &[Bytes]) -> Self {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        pieces.iter().for_each(|piece| digest.update(piece));
        let size_bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
        Self { number, checksum: digest.finalize() as u32, size_bytes }
    }

    pub(crate) fn matches_pieces(&self, pieces: &[Bytes]) -> bool {
        self.number >= FIRST_RECEIVED_NUMBER && *self == Self::from_pieces(self.number, pieces)
    }
}

/// The sizes of a move's units. They shrink with the engine's tables.
#[derive(Clone, Copy, Debug)]
pub struct MoveSizes {
    pub chunk_bytes: usize,
    /// Less than this costs less in the log than in a file of its own.
    pub min_segment_bytes: usize,
    /// A segment of this size takes no further chunk.
    pub full_segment_bytes: usize,
}

impl MoveSizes {
    pub(crate) fn from_table_bytes(table_bytes: usize) -> Self {
        Self { chunk_bytes: table_bytes / 2, min_segment_bytes: table_bytes / 2, full_segment_bytes: table_bytes * 8 }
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

/// The result of `SegmentStore::write_segment`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentWrite {
    pub shard: ShardId,
    pub number: u64,
    pub is_stored: bool,
}

/// The state of a replica's log, which decides the received segments that it must keep.
#[derive(Clone, Copy, Debug)]
pub struct LogProgress {
    /// Without a leader, the entry that names a segment may be in the log of a replica that is down.
    pub has_leader: bool,
    pub last_index: u64,
    pub applied_index: u64,
    pub applied_term: u64,
    /// No replica will request the segments of entries up to this index.
    pub replicated_index: u64,
}

/// Blocks. `ReadError::Corrupt` means that the replica no longer has the contents, and does not mark it as corrupt.
pub type SegmentReader = Box<dyn FnOnce() -> Result<Vec<Bytes>, ReadError> + Send>;

/// The part of an `Engine` that stores received segments. Applying an entry whose segment is not stored corrupts the
/// shard.
pub trait SegmentStore {
    fn get_move_sizes(&self) -> MoveSizes;

    /// Stores the file of an `EncodedSegment` durably. A `SegmentWrite` follows, unless the shard is removed or replaced.
    fn write_segment(&mut self, shard: ShardId, id: SegmentId, pieces: Vec<Bytes>);

    fn poll_segment_write(&mut self) -> Option<SegmentWrite>;

    fn is_writing_segment(&self, shard: ShardId, number: u64) -> bool;

    /// Returns whether the segment is stored and not ingested yet. If so, it stays, across restarts, until the entry at
    /// `log_index` is applied or can no longer commit. Returns false while an import of the shard is being installed.
    fn claim_segment(&mut self, shard: ShardId, number: u64, log_index: u64) -> bool;

    /// Returns whether an entry after `log_index` may need a stored segment, which an import would delete.
    fn has_claims_after(&self, shard: ShardId, log_index: u64) -> bool;

    /// Returns a function that reads the pieces of a segment from `write_segment`, for another replica.
    fn prepare_segment_read(&self, shard: ShardId, id: SegmentId) -> SegmentReader;

    /// Releases the segments that no log needs. Call it about once per second, when the log has every claimed entry.
    fn review_segments(&mut self, shard: ShardId, log: LogProgress);
}

#[derive(Serialize, Deserialize)]
struct Header {
    id: SegmentId,
    footer_bytes: u32,
}

pub(crate) struct SegmentDescriptor {
    pub number: u64,
    pub usage: SegmentUsage,
    /// Each with its offset.
    pub tables: Vec<(u64, TableSummary)>,
}

/// Joins consecutive `ExportChunk::data` of one keyspace. Call it from a job.
///
/// The low 36 bits of `serial` are unique within `term`. A group that restarts on old disks repeats terms, so the first
/// serial of a term must be random.
pub fn encode_segment(
    term: u64,
    serial: u64,
    keyspace: KeyspaceId,
    chunks: &[Bytes],
) -> Result<EncodedSegment, FormatError> {
    let first_number = term.checked_mul(FIRST_RECEIVED_NUMBER).filter(|_| term > 0);
    let first_number = first_number.unwrap_or_else(|| panic!("no segment number exists for term={term}"));
    let (mut pieces, mut summaries) = (Vec::new(), Vec::new());
    for chunk in chunks {
        for table in decode_chunk(chunk, 0)? {
            let contents = chunk.slice(table.offset as usize..).slice(..table.summary.stored_bytes as usize);
            // The footer's checksums would hide a corrupt block from the scrub.
            table.verify_contents(&contents).map_err(|error| FormatError(error.to_string()))?;
            table.summary.encode(&mut summaries);
            pieces.push(contents);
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

    let id = SegmentId::from_pieces(first_number + serial % FIRST_RECEIVED_NUMBER, &pieces);
    let mut descriptor = append_record(Vec::new(), &Header { id, footer_bytes });
    descriptor.extend(summaries);
    Ok(EncodedSegment { id, pieces, entry: encode_segment_entry(keyspace, &descriptor) })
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

/// Returns the segment that a replica must have stored before its log accepts `entry`. Takes constant time.
#[inline]
pub fn find_named_segment(entry: &[u8]) -> Option<SegmentId> {
    let (header, _): (Header, _) = decode_record_prefix(split_segment_entry(entry)?.1).ok()?;
    Some(header.id)
}

impl SegmentDescriptor {
    pub fn decode(descriptor: &[u8]) -> Result<Self, FormatError> {
        let (Header { id, footer_bytes }, summaries) = decode_record_prefix(descriptor)?;
        // The keys of the summaries must not retain a buffer of the log.
        let summaries = Bytes::copy_from_slice(summaries);
        let (mut decoder, mut tables, mut table_bytes) = (Decoder::new(&summaries), Vec::new(), 0);
        while !decoder.is_empty() && table_bytes <= u32::MAX.into() {
            let summary = TableSummary::decode(&mut decoder, &summaries)?;
            let offset = table_bytes;
            table_bytes += summary.stored_bytes;
            tables.push((offset, summary));
        }
        let data_bytes = table_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        let usage = SegmentUsage { data_bytes, footer_bytes: footer_bytes.into(), live_bytes: 0 };
        if id.number < FIRST_RECEIVED_NUMBER || !decoder.is_empty() || id.size_bytes != data_bytes + usage.footer_bytes
        {
            return Err(FormatError(format!("impossible segment descriptor: id={id:?} table_bytes={table_bytes}")));
        }
        Ok(Self { number: id.number, usage, tables })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_the_golden_bytes_of_an_entry() {
        let header = [0x85, 0x80, 0x80, 0x80, 0x80, 2, 6, 0x89, 0x20, 9];
        let descriptor = [&header[..], &[1, b'a', 1, b'z', 10, 20, 30, 0]].concat();
        let entry = [&[3, 0x88, 7, 18], &descriptor[..]].concat();
        assert_eq!(encode_segment_entry(KeyspaceId(7), &descriptor), entry);
        assert_eq!(
            find_named_segment(&entry),
            Some(SegmentId { number: (1 << 36) + 5, checksum: 6, size_bytes: 4105 })
        );
        let SegmentDescriptor { usage, tables, .. } = SegmentDescriptor::decode(&descriptor).unwrap();
        assert_eq!((usage.data_bytes, usage.footer_bytes), (4096, 9));
        let [(0, summary)] = &tables[..] else { panic!("expected one table at offset 0") };
        assert_eq!((&summary.last_key[..], summary.stored_bytes), (&b"z"[..], 20));
        hearthdb_fuzz::run_target([Bytes::from(entry)], |entry| {
            split_segment_entry(entry).is_some_and(|(_, descriptor)| SegmentDescriptor::decode(descriptor).is_ok())
        });
    }
}
