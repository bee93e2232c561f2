//! The payload of a log entry: mutations that replicas apply in order, atomically, without reading.
//!
//! An empty batch is zero bytes. Any other is a version byte followed by mutations. A mutation is a tag byte, the
//! keyspace as a varint if the tag has `KEYSPACE_FLAG` (otherwise it is that of the previous mutation), its
//! length-prefixed fields and its varint fields. The log supplies the checksum.

use crate::FormatError;
use crate::codec::{Decoder, put_bytes, put_varint};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Version 2 adds the tags from `PURGE_TAG` on.
const FORMAT_VERSION: u8 = 2;
/// Version 3 adds `INGEST_SEGMENT_TAG`, and only the entries with that tag have it.
const SEGMENT_FORMAT_VERSION: u8 = 3;
const PUT_TAG: u8 = 0;
const DELETE_TAG: u8 = 1;
const INGEST_TAG: u8 = 2;
const DROP_TAG: u8 = 3;
const PURGE_TAG: u8 = 4;
const APPEND_PART_TAG: u8 = 5;
const COMMIT_PARTS_TAG: u8 = 6;
const DISCARD_PARTS_TAG: u8 = 7;
const INGEST_SEGMENT_TAG: u8 = 8;
const KEYSPACE_FLAG: u8 = 0x80;

/// Names one ordered keyspace within a shard. A keyspace that was never written is empty. `u64::MAX` is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyspaceId(pub u64);

#[derive(Debug, Default)]
pub struct WriteBatch {
    encoded: Vec<u8>,
    last_keyspace: Option<KeyspaceId>,
}

impl WriteBatch {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(capacity_bytes), last_keyspace: None }
    }

    pub fn put(&mut self, keyspace: KeyspaceId, key: &[u8], value: &[u8]) {
        self.append_mutation(PUT_TAG, keyspace, &[key, value]);
    }

    pub fn delete(&mut self, keyspace: KeyspaceId, key: &[u8]) {
        self.append_mutation(DELETE_TAG, keyspace, &[key]);
    }

    /// Adds the next `ExportChunk::data` of an export. All chunks precede the keyspace's first `put` or `delete`.
    pub fn ingest_chunk(&mut self, keyspace: KeyspaceId, chunk: &[u8]) {
        self.append_mutation(INGEST_TAG, keyspace, &[chunk]);
    }

    /// Deletes the keyspace. Its id is never used again; existing snapshots stay readable.
    pub fn drop_keyspace(&mut self, keyspace: KeyspaceId) {
        self.append_mutation(DROP_TAG, keyspace, &[]);
    }

    /// Makes every replica remove the keyspace's deleted and overwritten rows from its files, including the rows that
    /// this batch replaces. Changes no live row, and survives restarts.
    pub fn purge_keyspace(&mut self, keyspace: KeyspaceId) {
        self.append_mutation(PURGE_TAG, keyspace, &[]);
    }

    /// Adds the next result of `encode_commit_parts`, which stays invisible. Part 0 replaces the keyspace's earlier
    /// parts. `term` is the leader's: the first entry of a later term discards the parts, as `drop_keyspace` does.
    pub fn append_part(&mut self, keyspace: KeyspaceId, term: u64, part_index: usize, part: &[u8]) {
        self.append_mutation(APPEND_PART_TAG, keyspace, &[part]);
        put_varint(&mut self.encoded, term);
        put_varint(&mut self.encoded, part_index as u64);
    }

    /// Writes the rows of the keyspace's `part_count` uncommitted parts, at this position.
    pub fn commit_parts(&mut self, keyspace: KeyspaceId, part_count: usize) {
        self.append_mutation(COMMIT_PARTS_TAG, keyspace, &[]);
        put_varint(&mut self.encoded, part_count as u64);
    }

    /// Discards the keyspace's uncommitted parts, if it has any.
    pub fn discard_parts(&mut self, keyspace: KeyspaceId) {
        self.append_mutation(DISCARD_PARTS_TAG, keyspace, &[]);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    /// Returns the argument of `Engine::apply`.
    pub fn into_bytes(self) -> Bytes {
        self.encoded.into()
    }

    fn append_mutation(&mut self, tag: u8, keyspace: KeyspaceId, fields: &[&[u8]]) {
        if self.encoded.is_empty() {
            self.encoded.push(FORMAT_VERSION);
        }
        if self.last_keyspace.replace(keyspace) == Some(keyspace) {
            self.encoded.push(tag);
        } else {
            self.encoded.push(tag | KEYSPACE_FLAG);
            put_varint(&mut self.encoded, keyspace.0);
        }
        for field in fields {
            put_bytes(&mut self.encoded, field);
        }
    }
}

pub(crate) fn encode_segment_entry(keyspace: KeyspaceId, descriptor: &[u8]) -> Bytes {
    let mut batch = WriteBatch { encoded: vec![SEGMENT_FORMAT_VERSION], last_keyspace: None };
    batch.append_mutation(INGEST_SEGMENT_TAG, keyspace, &[descriptor]);
    batch.into_bytes()
}

/// Returns the keyspace and the descriptor if `batch` is a result of `encode_segment_entry`.
#[inline]
pub(crate) fn split_segment_entry(batch: &[u8]) -> Option<(KeyspaceId, &[u8])> {
    let mut decoder = Decoder::new(batch.strip_prefix(&[SEGMENT_FORMAT_VERSION, INGEST_SEGMENT_TAG | KEYSPACE_FLAG])?);
    Some((KeyspaceId(decoder.read_varint().ok()?), decoder.read_bytes().ok()?)).filter(|_| decoder.is_empty())
}

pub(crate) enum Mutation<'a> {
    /// A `value` of `None` deletes.
    Write {
        key: &'a [u8],
        value: Option<&'a [u8]>,
    },
    Ingest {
        chunk: &'a [u8],
    },
    Drop,
    Purge,
    AppendPart {
        part: &'a [u8],
        term: u64,
        part_index: usize,
    },
    CommitParts {
        part_count: usize,
    },
    DiscardParts,
    /// Like `Ingest`, for the tables of a file that `received_segment` specifies. It is alone in its batch.
    IngestSegment,
}

/// Passes each mutation of an encoded batch to `visit`, and stops at the first error.
pub(crate) fn visit_mutations<'a>(
    batch: &'a [u8],
    mut visit: impl FnMut(KeyspaceId, Mutation<'a>) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    if let Some((keyspace, _)) = split_segment_entry(batch) {
        return visit(keyspace, Mutation::IngestSegment);
    }
    let mut decoder = Decoder::new(batch);
    if !decoder.is_empty() {
        decoder.check_version("write batch", FORMAT_VERSION)?;
    }
    let mut last_keyspace = None;
    while !decoder.is_empty() {
        let tag = decoder.read_byte()?;
        if tag & KEYSPACE_FLAG != 0 {
            last_keyspace = Some(KeyspaceId(decoder.read_varint()?));
        }
        let keyspace = last_keyspace.ok_or_else(|| FormatError("the first mutation names no keyspace".into()))?;
        let mutation = match tag & !KEYSPACE_FLAG {
            PUT_TAG => Mutation::Write { key: decoder.read_bytes()?, value: Some(decoder.read_bytes()?) },
            DELETE_TAG => Mutation::Write { key: decoder.read_bytes()?, value: None },
            INGEST_TAG => Mutation::Ingest { chunk: decoder.read_bytes()? },
            DROP_TAG => Mutation::Drop,
            PURGE_TAG => Mutation::Purge,
            APPEND_PART_TAG => Mutation::AppendPart {
                part: decoder.read_bytes()?,
                term: decoder.read_varint()?,
                part_index: decoder.read_varint()? as usize,
            },
            COMMIT_PARTS_TAG => Mutation::CommitParts { part_count: decoder.read_varint()? as usize },
            DISCARD_PARTS_TAG => Mutation::DiscardParts,
            _ => return Err(FormatError(format!("unknown mutation: tag={tag}"))),
        };
        visit(keyspace, mutation)?;
    }
    Ok(())
}
