//! The stored format of the log.
//!
//! A segment file is a sequence of frames. A frame is one write: a header, the postcard encoding of a
//! `Vec<StoredRecord>`, and zeros up to the next multiple of 4,096 bytes.
//! The header's integers are little-endian:
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 0..8 | The segment's salt, which tells its frames from those of the file's earlier uses and from user data |
//! | 8..12 | Format version |
//! | 12..16 | CRC-32C of the payload |
//! | 16..24 | Frame number, consecutive across segments |
//! | 24..32 | Payload length |
//! | 32..36 | CRC-32C of the preceding header bytes |

use bytes::{Buf, BufMut};
use hearthdb_base::ShardId;
use hearthdb_base::file_system::DIRECT_IO_ALIGNMENT;
use hearthdb_protocol::replication::{Entry, LogPosition, SnapshotMetadata};
use serde::{Deserialize, Serialize};
use std::ops::{Deref, DerefMut, Range};

/// Version 2 adds `Record::Time`, and registrations and overrides to memberships. Version 3 adds the voters' statuses.
pub const FORMAT_VERSION: u32 = 3;
const CHECKED_HEADER_BYTES: usize = 32;
const HEADER_BYTES: usize = CHECKED_HEADER_BYTES + 4;

/// Numbers the frames from 1. A record is durable once its frame is.
pub type FrameNumber = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "crate::stored::StoredRecord", into = "crate::stored::StoredRecord")]
pub enum Record {
    /// Replaces the shard's entries from `index` on.
    Entry {
        shard: ShardId,
        index: u64,
        commit_index: u64,
        entry: Entry,
    },
    State(Box<StateRecord>),
    /// When the segment first held entry data, so that a restart does not reset its age.
    Time {
        unix_time_ms: i64,
    },
}

/// Everything about a replica except its entries, of which it keeps those in `base.position.index + 1..=last_index`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateRecord {
    pub shard: ShardId,
    pub term: u64,
    pub has_voted: bool,
    pub has_data: bool,
    /// Set in a tombstone: a committed entry whose membership excludes this node.
    pub removal: Option<LogPosition>,
    pub base: SnapshotMetadata,
    pub last_index: u64,
}

/// Zero-initialized bytes whose address is valid for direct I/O.
pub struct AlignedBuffer {
    storage: Vec<u8>,
    range: Range<usize>,
}

impl AlignedBuffer {
    pub fn new(length: usize) -> Self {
        let storage = vec![0_u8; length + DIRECT_IO_ALIGNMENT];
        let address = storage.as_ptr().addr();
        let start = address.next_multiple_of(DIRECT_IO_ALIGNMENT) - address;
        Self { storage, range: start..start + length }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.range.clone()]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.range.clone()]
    }
}

pub fn encode_frame(salt: u64, number: FrameNumber, records: &[Record]) -> AlignedBuffer {
    let payload_bytes = postcard::serialize_with_flavor(records, postcard::ser_flavors::Size::default())
        .expect("records are serializable");
    let mut buffer = AlignedBuffer::new((HEADER_BYTES + payload_bytes).next_multiple_of(DIRECT_IO_ALIGNMENT));
    let (header, payload) = buffer.split_at_mut(HEADER_BYTES);
    let payload = postcard::to_slice(records, payload).expect("the buffer holds the measured size");
    let (checked_header, mut header_checksum) = header.split_at_mut(CHECKED_HEADER_BYTES);
    let mut fields = &mut *checked_header;
    fields.put_u64_le(salt);
    fields.put_u32_le(FORMAT_VERSION);
    fields.put_u32_le(crc_fast::crc32_iscsi(payload));
    fields.put_u64_le(number);
    fields.put_u64_le(payload_bytes as u64);
    header_checksum.put_u32_le(crc_fast::crc32_iscsi(checked_header));
    buffer
}

#[derive(Clone, Copy, Debug)]
pub struct FrameHeader {
    pub version: u32,
    payload_checksum: u32,
    pub number: FrameNumber,
    payload_bytes: usize,
}

impl FrameHeader {
    /// Returns `None` unless `frame` starts with an intact header that carries `salt`.
    pub fn decode_header(salt: u64, frame: &[u8]) -> Option<Self> {
        let (checked_header, mut header_checksum) = frame.get(..HEADER_BYTES)?.split_at(CHECKED_HEADER_BYTES);
        let mut fields = checked_header;
        if fields.get_u64_le() != salt || header_checksum.get_u32_le() != crc_fast::crc32_iscsi(checked_header) {
            return None;
        }
        Some(Self {
            version: fields.get_u32_le(),
            payload_checksum: fields.get_u32_le(),
            number: fields.get_u64_le(),
            payload_bytes: fields.get_u64_le().try_into().ok()?,
        })
    }

    /// Returns the records and the padded length of `frame`, or `None` if its payload is incomplete or corrupt.
    pub fn decode_records(&self, frame: &[u8]) -> Option<(Vec<Record>, usize)> {
        let payload = frame[HEADER_BYTES..].get(..self.payload_bytes)?;
        if crc_fast::crc32_iscsi(payload) != self.payload_checksum {
            return None;
        }
        let records = postcard::from_bytes(payload).ok()?;
        Some((records, (HEADER_BYTES + payload.len()).next_multiple_of(DIRECT_IO_ALIGNMENT)))
    }
}
