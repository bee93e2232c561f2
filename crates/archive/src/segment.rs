//! Segments, and the merged indexes that let a restore skip those without its stream.
//!
//! ```text
//! object:  header, groups (only at level 0), index blocks
//! header:  sealed; u64 watermark, then the u32 offsets at which each block starts and the last one ends
//! block:   sealed `Vec<IndexEntry>` of the streams with one hash, in log order; no bytes if it has no entry
//! ```
//!
//! An object of level `n` indexes `16^n` segments, from a multiple of that number. It exists before the log's head
//! includes its last segment.

use crate::crypto::{Cipher, Nonces, SEAL_OVERHEAD_BYTES, build_decoding_error};
use crate::error::Result;
use crate::layout::build_segment_path;
use crate::object_store::{Bucket, PutMode, ReadRequest};
use bytes::{Buf, BufMut, Bytes};
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::{LogId, SecretKey, StreamId};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const FAN_OUT: u64 = 16;
/// By level.
const BLOCK_COUNTS: [usize; 3] = [16, 128, 2048];
/// The objects whose indexes a restore reads together.
const READ_BATCH_COUNT: usize = 128;

/// Locates a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexEntry {
    stream: StreamId,
    pub sequence: u64,
    offset: u32,
    pub length: u32,
}

impl IndexEntry {
    pub fn build_request(&self, log: LogId) -> ReadRequest {
        let (path, offset) = (build_segment_path(log, 0, self.sequence), u64::from(self.offset));
        ReadRequest { path, range: Some(offset..offset + u64::from(self.length)) }
    }
}

fn get_span(level: usize) -> u64 {
    FAN_OUT.pow(level as u32)
}

fn get_header_bytes(level: usize) -> usize {
    SEAL_OVERHEAD_BYTES + size_of::<u64>() + (BLOCK_COUNTS[level] + 1) * size_of::<u32>()
}

fn compute_block_index(level: usize, stream: StreamId) -> usize {
    (stream.keyspace.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % BLOCK_COUNTS[level]
}

fn build_block_label(path: &str, block_index: usize) -> String {
    format!("{path} (index block {block_index})")
}

/// Returns the paths of the objects of all levels that start at `sequence`.
pub(crate) fn list_paths_at(log: LogId, sequence: u64) -> impl Iterator<Item = String> {
    let levels = (0..BLOCK_COUNTS.len()).filter(move |level| sequence.is_multiple_of(get_span(*level)));
    levels.map(move |level| build_segment_path(log, level, sequence))
}

pub(crate) struct SegmentWriter {
    path: String,
    level: usize,
    sequence: u64,
    output: Vec<u8>,
    entries: Vec<IndexEntry>,
}

impl SegmentWriter {
    pub fn new(log: LogId, level: usize, sequence: u64) -> Self {
        let (path, output) = (build_segment_path(log, level, sequence), vec![0; get_header_bytes(level)]);
        Self { path, level, sequence, output, entries: Vec::new() }
    }

    pub fn add_group(&mut self, nonces: &mut Nonces, stream: StreamId, key: &SecretKey, group: &[u8]) {
        let offset = self.get_offset();
        Cipher::new(key).seal_compressed(nonces, &self.path, group, &mut self.output);
        self.entries.push(IndexEntry { stream, sequence: self.sequence, offset, length: self.get_offset() - offset });
    }

    fn get_offset(&self) -> u32 {
        self.output.len().try_into().expect("a segment is sealed long before it reaches 4 GiB")
    }

    pub fn upload_object(mut self, bucket: &Bucket, nonces: &mut Nonces, watermark: CommitTime) -> Result {
        let mut blocks = vec![Vec::new(); BLOCK_COUNTS[self.level]];
        self.entries.iter().for_each(|entry| blocks[compute_block_index(self.level, entry.stream)].push(*entry));
        let (mut header, mut sealed_header) = (watermark.0.to_le_bytes().to_vec(), Vec::new());
        for (block_index, block) in blocks.iter().enumerate() {
            header.put_u32_le(self.get_offset());
            if !block.is_empty() {
                self.output.extend(bucket.cipher.seal_value(
                    nonces,
                    &build_block_label(&self.path, block_index),
                    block,
                ));
            }
        }
        header.put_u32_le(self.get_offset());
        bucket.cipher.seal_bytes(nonces, &self.path, &header, &mut sealed_header);
        self.output[..sealed_header.len()].copy_from_slice(&sealed_header);
        bucket.store.put_objects(vec![(self.path, self.output.into())], PutMode::Create)
    }
}

pub(crate) struct Header {
    /// No later segment has a commit before this time.
    watermark: CommitTime,
    /// Ascending.
    block_offsets: Vec<u64>,
}

impl Header {
    pub fn decode_header(level: usize, mut input: &[u8]) -> Option<Self> {
        let watermark = CommitTime(input.try_get_u64_le().ok()?);
        let offsets = (0..=BLOCK_COUNTS[level]).map(|_| input.try_get_u32_le().ok().map(u64::from));
        let block_offsets = offsets.collect::<Option<Vec<_>>>().filter(|offsets| offsets.is_sorted())?;
        Some(Self { watermark, block_offsets })
    }
}

/// The index of one object.
struct Index {
    path: String,
    level: usize,
    header: Header,
}

/// `objects` has the level and the sequence number of each.
fn read_headers(bucket: &Bucket, log: LogId, objects: &[(usize, u64)]) -> Result<Vec<Index>> {
    let requests = Vec::from_iter(objects.iter().map(|&(level, sequence)| ReadRequest {
        path: build_segment_path(log, level, sequence),
        range: Some(0..get_header_bytes(level) as u64),
    }));
    let decode_index = |((sealed, ReadRequest { path, .. }), &(level, _)): ((Bytes, ReadRequest), &(usize, u64))| {
        let header = Header::decode_header(level, &bucket.cipher.open_bytes(&path, &sealed)?);
        Ok(Index { header: header.ok_or_else(|| build_decoding_error(&path))?, path, level })
    };
    bucket.read_required(&requests)?.into_iter().zip(requests).zip(objects).map(decode_index).collect()
}

/// Returns the latest watermark up to `max_time` among the segments in `sequences`.
pub(crate) fn find_last_watermark(
    bucket: &Bucket,
    log: LogId,
    mut sequences: Range<u64>,
    max_time: CommitTime,
) -> Result<Option<CommitTime>> {
    let mut last_watermark = None;
    while !sequences.is_empty() {
        let middle = sequences.start.midpoint(sequences.end);
        let watermark = read_headers(bucket, log, &[(0, middle)])?[0].header.watermark;
        if watermark <= max_time {
            (last_watermark, sequences.start) = (Some(watermark), middle + 1);
        } else {
            sequences.end = middle;
        }
    }
    Ok(last_watermark)
}

/// Returns the entries of the blocks that `select_blocks` chooses in each index.
fn read_blocks(
    bucket: &Bucket,
    indexes: &[Index],
    select_blocks: impl Fn(usize) -> Range<usize>,
) -> Result<Vec<IndexEntry>> {
    let get_byte_range = |index: &Index, blocks: Range<usize>| {
        index.header.block_offsets[blocks.start]..index.header.block_offsets[blocks.end]
    };
    let indexes =
        Vec::from_iter(indexes.iter().filter(|index| !get_byte_range(index, select_blocks(index.level)).is_empty()));
    let requests = Vec::from_iter(indexes.iter().map(|index| ReadRequest {
        path: index.path.clone(),
        range: Some(get_byte_range(index, select_blocks(index.level))),
    }));
    let mut entries = Vec::new();
    for (index, mut data) in indexes.into_iter().zip(bucket.read_required(&requests)?) {
        for block_index in select_blocks(index.level) {
            let Range { start, end } = get_byte_range(index, block_index..block_index + 1);
            if start < end {
                let sealed = data.split_to(((end - start) as usize).min(data.len()));
                let label = build_block_label(&index.path, block_index);
                entries.extend(bucket.cipher.open_value::<Vec<IndexEntry>>(&label, &sealed)?);
            }
        }
    }
    Ok(entries)
}

/// Uploads the indexes that end with the last of `sequences`, and lie within them.
pub(crate) fn merge_indexes(bucket: &Bucket, nonces: &mut Nonces, log: LogId, sequences: Range<u64>) -> Result {
    for level in 1..BLOCK_COUNTS.len() {
        let span = get_span(level);
        if !sequences.end.is_multiple_of(span) || sequences.start + span > sequences.end {
            break;
        }
        let first_sequence = sequences.end - span;
        let children =
            Vec::from_iter((0..FAN_OUT).map(|index| (level - 1, first_sequence + index * get_span(level - 1))));
        let indexes = read_headers(bucket, log, &children)?;
        let entries = read_blocks(bucket, &indexes, |level| 0..BLOCK_COUNTS[level])?;
        let watermark = indexes.last().expect("the fan-out is positive").header.watermark;
        SegmentWriter { entries, ..SegmentWriter::new(log, level, first_sequence) }
            .upload_object(bucket, nonces, watermark)?;
    }
    Ok(())
}

/// Returns, in log order, at least the groups of `stream` in `sequences` that have a commit before `cutoff`.
pub(crate) fn find_groups(
    bucket: &Bucket,
    log: LogId,
    stream: StreamId,
    mut sequences: Range<u64>,
    cutoff: CommitTime,
) -> Result<Vec<IndexEntry>> {
    let mut entries = Vec::new();
    while !sequences.is_empty() {
        let take_object = || {
            let start = sequences.start;
            let fits = |span| start.is_multiple_of(span) && start + span <= sequences.end;
            let level = (0..BLOCK_COUNTS.len()).rfind(|level| fits(get_span(*level)))?;
            sequences.start += get_span(level);
            Some((level, start))
        };
        let objects = Vec::from_iter(std::iter::from_fn(take_object).take(READ_BATCH_COUNT));
        let mut indexes = read_headers(bucket, log, &objects)?;
        if let Some(last) = indexes.iter().position(|index| index.header.watermark >= cutoff) {
            indexes.truncate(last + 1);
            sequences.start = sequences.end;
        }
        let select_block = |level| compute_block_index(level, stream)..compute_block_index(level, stream) + 1;
        entries.extend(read_blocks(bucket, &indexes, select_block)?.into_iter().filter(|entry| entry.stream == stream));
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryObjectStore, derive_master_key};
    use hearthdb_protocol::archive::RegionArchive;

    #[test]
    fn find_groups_through_every_level() {
        let archive = RegionArchive { region: "east".into(), url: "s3://bucket".into(), retention_seconds: 1 };
        let (store, key, log) = (MemoryObjectStore::default(), derive_master_key("secret"), LogId(1));
        let (bucket, mut nonces) = (Bucket::with_factory(&store, &archive, key).unwrap(), Nonces(0));
        let build_stream = |keyspace| StreamId { keyspace, epoch: 1 };
        for sequence in 0..600_u64 {
            let mut writer = SegmentWriter::new(log, 0, sequence);
            for keyspace in (1..40).filter(|keyspace| sequence.is_multiple_of(*keyspace)) {
                writer.add_group(&mut nonces, build_stream(keyspace), &key, b"group");
            }
            writer.upload_object(&bucket, &mut nonces, CommitTime(sequence + 1)).unwrap();
            merge_indexes(&bucket, &mut nonces, log, 0..sequence + 1).unwrap();
        }
        for (keyspace, sequences) in [(1, 0..600), (7, 3..599), (39, 250..520), (5, 17..17)] {
            // At most 47 objects cover any of these ranges, and each takes two reads.
            store.set_outage(Some(2 * 47));
            let entries = find_groups(&bucket, log, build_stream(keyspace), sequences.clone(), CommitTime(u64::MAX));
            let expected = Vec::from_iter(sequences.filter(|sequence| sequence.is_multiple_of(keyspace)));
            assert_eq!(Vec::from_iter(entries.unwrap().iter().map(|entry| entry.sequence)), expected);
        }
        store.set_outage(None);
        assert_eq!(find_groups(&bucket, log, build_stream(1), 1..600, CommitTime(5)).unwrap().len(), 4);
        bucket.store.delete_objects(vec![build_segment_path(log, 2, 256)]).unwrap();
        let error = find_groups(&bucket, log, build_stream(1), 0..600, CommitTime(u64::MAX)).unwrap_err();
        assert!(error.to_string().ends_with("it is missing"), "{error}");
    }
}
