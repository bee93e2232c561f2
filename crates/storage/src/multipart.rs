//! Commits that are too large for one log entry.
//!
//! A job encodes the rows as one run of tables and cuts it into *parts*. Each part travels in a log entry of its own and
//! is invisible. A last mutation turns the parts into the keyspace's newest layer without reading them, so no step on
//! the worker's thread depends on the size of the commit.
//!
//! ```text
//! parts, joined:  the tables, their summaries, u64 offset of the summaries, u64 raw bytes
//! ```
//!
//! # Invariants
//! - Every part of `UncommittedParts` is also a row of `PARTS_KEYSPACE`, so checkpoints and exports carry it. The key
//!   is the keyspace and the part's index. The value is the term and the part.

use crate::codec::{Decoder, describe_truncation};
use crate::error::{Result, StorageError};
use crate::image::ImageShard;
use crate::image::lazy_image::LazyImage;
use crate::resources::Sizes;
use crate::row_map::Row;
use crate::scan_merge::ScanMerge;
use crate::table::builder::{RunBuilder, TableBuffers, TableLimits, TableOutput};
use crate::table::merge::{MergeInput, MergeOutput, merge_inputs, visit_merged_rows};
use crate::table::{MAX_TABLE_BYTES, Table, TableSource, TableSummary};
use crate::{FormatError, KeyspaceId, ReadMode, ScanRange};
use bytes::{Buf, Bytes};
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, OnceLock};

pub(crate) const PARTS_KEYSPACE: KeyspaceId = KeyspaceId(u64::MAX);
/// Applying either amount inline takes about a millisecond.
const MAX_INLINE_ROW_COUNT: usize = 4096;
const MAX_INLINE_BYTES: usize = 1 << 20;
const PART_BYTES: usize = 128 << 10;
const FOOTER_BYTES: u64 = 16;
const MAX_NON_BLOCKING_SUMMARY_BYTES: u64 = 256 << 10;

/// Returns whether writes of this size must go through `encode_commit_parts` instead of into one `WriteBatch`.
pub fn needs_multipart_commit(row_count: usize, size_bytes: usize) -> bool {
    row_count > MAX_INLINE_ROW_COUNT || size_bytes > MAX_INLINE_BYTES
}

fn create_part_builder(buffers: &mut TableBuffers) -> RunBuilder<'_, PartWriter> {
    let sizes = Sizes::for_standard_tables();
    RunBuilder {
        buffers,
        output: PartWriter::default(),
        sizes,
        limits: TableLimits::for_full_tables(&sizes),
        is_oldest: false,
        should_compress: true,
        remaining_bytes: usize::MAX,
    }
}

/// Returns the arguments of `WriteBatch::append_part`. Keys must be ascending and distinct, and a value of `None`
/// deletes. Call it from a job.
pub fn encode_commit_parts<'a>(rows: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Vec<Bytes> {
    let mut buffers = TableBuffers::default();
    let mut builder = create_part_builder(&mut buffers);
    let mut previous_key = None;
    for (key, value) in rows {
        assert!(previous_key.replace(key) < Some(key), "the keys of staged rows must be ascending");
        builder.add_row(key, value).expect("PartWriter does not fail");
    }
    builder.finish().expect("PartWriter does not fail").finish()
}

/// Returns the rows that `encode_commit_parts` has encoded. Call it from a job.
pub fn decode_commit_parts(parts: Vec<Bytes>) -> Result<Vec<(Bytes, Option<Bytes>)>, crate::ReadError> {
    let (joined, mut rows) = (JoinedParts::from_parts(parts), Vec::new());
    let decode_rows = || -> Result<_> {
        let run = MultipartRun::open(joined, 0)?;
        visit_merged_rows(vec![MergeInput::from_tables(run.get_tables(ReadMode::Blocking)?, &[])?], |key, value| {
            rows.push((Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice)));
            Ok(ControlFlow::Continue(()))
        })
    };
    decode_rows().map(|_| rows).map_err(|error| crate::ReadError::Corrupt(error.to_string()))
}

#[derive(Default)]
struct PartWriter {
    parts: Vec<Vec<u8>>,
    summaries: Vec<u8>,
    stored_bytes: u64,
    raw_bytes: u64,
}

impl PartWriter {
    fn append_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            match self.parts.last_mut().filter(|part| part.len() < PART_BYTES) {
                Some(part) => {
                    let (head, tail) = bytes.split_at(bytes.len().min(PART_BYTES - part.len()));
                    part.extend_from_slice(head);
                    bytes = tail;
                }
                None => self.parts.push(Vec::with_capacity(PART_BYTES)),
            }
        }
    }

    fn finish(mut self) -> Vec<Bytes> {
        let mut trailer = std::mem::take(&mut self.summaries);
        trailer.extend([self.stored_bytes, self.raw_bytes].map(u64::to_le_bytes).as_flattened());
        self.append_bytes(&trailer);
        self.parts.into_iter().map(|part| part.into_boxed_slice().into()).collect()
    }
}

impl TableOutput for PartWriter {
    fn write_table(&mut self, summary: TableSummary, contents: &[u8]) -> Result<()> {
        summary.encode(&mut self.summaries);
        self.stored_bytes += summary.stored_bytes;
        self.raw_bytes += summary.raw_bytes;
        self.append_bytes(contents);
        Ok(())
    }

    fn get_shared_tables(&mut self) -> Option<&mut Vec<Table>> {
        None
    }
}

/// Parts, read as one sequence of bytes.
#[derive(Clone, Default)]
struct JoinedParts {
    /// Each part with its offset.
    parts: Vec<(u64, Bytes)>,
    length: u64,
}

impl JoinedParts {
    fn from_parts(parts: Vec<Bytes>) -> Self {
        let mut joined = Self::default();
        parts.into_iter().for_each(|part| joined.append_part(part));
        joined
    }

    fn append_part(&mut self, part: Bytes) {
        let offset = self.length;
        self.length += part.len() as u64;
        self.parts.push((offset, part));
    }

    fn copy_range(&self, range: Range<u64>) -> Result<Bytes, FormatError> {
        if range.is_empty() || range.end > self.length {
            return if range.start == range.end { Ok(Bytes::new()) } else { Err(describe_truncation()) };
        }
        let mut buffer = Vec::with_capacity((range.end - range.start) as usize);
        let first_index = self.parts.partition_point(|(offset, _)| *offset <= range.start) - 1;
        for (offset, part) in self.parts[first_index..].iter().take_while(|(offset, _)| *offset < range.end) {
            let (start, end) = (range.start.saturating_sub(*offset), range.end - offset);
            buffer.extend_from_slice(&part[start as usize..part.len().min(end as usize)]);
        }
        Ok(buffer.into())
    }
}

impl TableSource for JoinedParts {
    fn read_range(&self, range: Range<u64>, _: ReadMode) -> Result<Bytes> {
        Ok(self.copy_range(range)?)
    }

    fn get_name(&self) -> &str {
        "staged commit"
    }
}

/// The rows of a committed set of parts, until a checkpoint stores them.
pub(crate) struct MultipartRun {
    source: Arc<JoinedParts>,
    cache_id: u64,
    summary_range: Range<u64>,
    pub raw_bytes: u64,
    tables: OnceLock<Vec<Table>>,
}

impl MultipartRun {
    fn open(source: JoinedParts, cache_id: u64) -> Result<Self, FormatError> {
        let footer_offset = source.length.checked_sub(FOOTER_BYTES).ok_or_else(describe_truncation)?;
        let mut footer = source.copy_range(footer_offset..source.length)?;
        let (summary_offset, raw_bytes) = (footer.get_u64_le(), footer.get_u64_le());
        if summary_offset > footer_offset || raw_bytes > MAX_TABLE_BYTES {
            let message = format!("impossible staged commit: summary_offset={summary_offset} raw_bytes={raw_bytes}");
            return Err(FormatError(message));
        }
        let summary_range = summary_offset..footer_offset;
        Ok(Self { source: Arc::new(source), cache_id, summary_range, raw_bytes, tables: OnceLock::new() })
    }

    /// Merges `inputs`, which are ordered newest first. Blocks.
    pub fn from_inputs(inputs: Vec<MergeInput<'_>>, cache_id: u64) -> Result<Self> {
        let mut buffers = TableBuffers::default();
        let mut builder = create_part_builder(&mut buffers);
        merge_inputs(inputs, &mut builder)?;
        Ok(Self::open(JoinedParts::from_parts(builder.finish()?.finish()), cache_id)?)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.source.length as usize
    }

    pub fn get_tables(&self, mode: ReadMode) -> Result<&[Table]> {
        if let Some(tables) = self.tables.get() {
            return Ok(tables);
        }
        let Range { start, end } = self.summary_range;
        if mode == ReadMode::NonBlocking && end - start > MAX_NON_BLOCKING_SUMMARY_BYTES {
            return Err(StorageError::WouldBlock);
        }
        let summaries = self.source.copy_range(start..end)?;
        let (mut decoder, mut tables, mut offset) = (Decoder::new(&summaries), Vec::new(), 0);
        while !decoder.is_empty() {
            let table = Table::in_memory(
                TableSummary::decode(&mut decoder, &summaries)?,
                self.source.clone(),
                self.cache_id,
                offset,
            );
            offset += table.summary.stored_bytes;
            tables.push(table);
        }
        Ok(self.tables.get_or_init(|| tables))
    }
}

/// The parts that wait for their commit, by keyspace, with the term of the leader that sent them.
#[derive(Clone, Default)]
pub(crate) struct UncommittedParts(BTreeMap<KeyspaceId, (u64, JoinedParts)>);

fn encode_part_key(keyspace: KeyspaceId, part_index: usize) -> Vec<u8> {
    [keyspace.0.to_be_bytes(), (part_index as u64).to_be_bytes()].concat()
}

impl UncommittedParts {
    /// Blocks.
    pub fn load(stored: &Arc<ImageShard>) -> Result<Self> {
        let range = ScanRange { start: &[], end: &[0xff; 17], is_reverse: false, limit: usize::MAX };
        let mut rows = Vec::new();
        let image = LazyImage::new(stored.clone(), PARTS_KEYSPACE);
        let _ = image.scan(&mut ScanMerge::new(image.resources.get_reader(ReadMode::Blocking), range), |cursor| {
            rows.extend(cursor.share_row());
            ControlFlow::Continue(())
        })?;
        let mut parts_state = Self::default();
        for (mut key, mut value) in rows {
            let read_number = |bytes: &mut Bytes| bytes.try_get_u64().map_err(|_| describe_truncation());
            let (keyspace, part_index) = (KeyspaceId(read_number(&mut key)?), read_number(&mut key)?);
            parts_state.push_part(keyspace, read_number(&mut value)?, part_index as usize, value)?;
        }
        Ok(parts_state)
    }

    pub fn contains_keyspace(&self, keyspace: KeyspaceId) -> bool {
        self.0.contains_key(&keyspace)
    }

    pub fn list_keyspaces_before(&self, term: u64) -> Vec<KeyspaceId> {
        self.0.iter().filter(|(_, (parts_term, _))| *parts_term < term).map(|(keyspace, _)| *keyspace).collect()
    }

    fn push_part(
        &mut self,
        keyspace: KeyspaceId,
        term: u64,
        part_index: usize,
        part: Bytes,
    ) -> Result<(), FormatError> {
        let (parts_term, joined) = self.0.entry(keyspace).or_insert_with(|| (term, JoinedParts::default()));
        if (term, part_index) != (*parts_term, joined.parts.len()) {
            return Err(FormatError(format!(
                "a staged part is out of order: keyspace={} term={term} part_index={part_index} \
                 staged_term={parts_term} staged_part_count={}",
                keyspace.0,
                joined.parts.len()
            )));
        }
        joined.append_part(part);
        Ok(())
    }

    /// Like the methods below, appends the matching writes to `PARTS_KEYSPACE` to `rows`.
    pub fn add_part(
        &mut self,
        keyspace: KeyspaceId,
        term: u64,
        part_index: usize,
        part: &[u8],
        rows: &mut Vec<Row>,
    ) -> Result<(), FormatError> {
        if part_index == 0 {
            self.discard_parts(keyspace, rows);
        }
        let key = encode_part_key(keyspace, part_index);
        let data = Bytes::from([&key, &term.to_be_bytes()[..], part].concat());
        self.push_part(keyspace, term, part_index, data.slice(data.len() - part.len()..))?;
        rows.push(Row::new(data, key.len(), false));
        Ok(())
    }

    pub fn commit_parts(
        &mut self,
        keyspace: KeyspaceId,
        part_count: usize,
        cache_id: u64,
        rows: &mut Vec<Row>,
    ) -> Result<MultipartRun, FormatError> {
        let joined = self.take_parts(keyspace, rows);
        if joined.parts.len() != part_count {
            return Err(FormatError(format!(
                "a staged commit is incomplete: keyspace={} part_count={part_count} staged_part_count={}",
                keyspace.0,
                joined.parts.len()
            )));
        }
        MultipartRun::open(joined, cache_id)
    }

    pub fn discard_parts(&mut self, keyspace: KeyspaceId, rows: &mut Vec<Row>) {
        let joined = self.take_parts(keyspace, rows);
        if joined.length > MAX_INLINE_BYTES as u64 {
            hearthdb_base::drop_in_background(joined);
        }
    }

    fn take_parts(&mut self, keyspace: KeyspaceId, rows: &mut Vec<Row>) -> JoinedParts {
        let (_, joined) = self.0.remove(&keyspace).unwrap_or_default();
        rows.extend((0..joined.parts.len()).map(|index| Row::copy_from(&encode_part_key(keyspace, index), None)));
        joined
    }
}
