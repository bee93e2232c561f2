//! The chunks in which a keyspace travels between nodes. They hold tables, which the receiver stores as they are.
//!
//! A chunk is a version byte, then each table's `TableSummary` and contents, then a CRC-32C.

use super::builder::{RunBuilder, TableBuffers, TableLimits, TableOutput};
use super::merge::{MergeInput, MergeOutput, merge_inputs};
use super::{Table, TableSource, TableSummary, slice_checked};
use crate::codec::{Decoder, append_checksum, verify_checksum};
use crate::error::Result;
use crate::resources::Sizes;
use crate::{ExportChunk, FormatError, ReadMode};
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;

const FORMAT_VERSION: u8 = 1;

struct ChunkOutput(Vec<u8>);

impl TableOutput for ChunkOutput {
    fn write_table(&mut self, summary: TableSummary, contents: &[u8]) -> Result<()> {
        summary.encode(&mut self.0);
        self.0.reserve(contents.len() + size_of::<u32>());
        self.0.extend_from_slice(contents);
        Ok(())
    }

    fn get_shared_tables(&mut self) -> Option<&mut Vec<Table>> {
        None
    }
}

/// Makes a chunk of each table.
struct TableChunks(Vec<Bytes>);

impl TableOutput for TableChunks {
    fn write_table(&mut self, summary: TableSummary, contents: &[u8]) -> Result<()> {
        let mut chunk = ChunkOutput(vec![FORMAT_VERSION]);
        chunk.write_table(summary, contents)?;
        append_checksum(&mut chunk.0, 0);
        self.0.push(chunk.0.into());
        Ok(())
    }

    fn get_shared_tables(&mut self) -> Option<&mut Vec<Table>> {
        None
    }
}

struct ChunkSource(Bytes);

impl TableSource for ChunkSource {
    fn read_range(&self, range: Range<u64>, _: ReadMode) -> Result<Bytes> {
        // A slice would let one cached block retain the whole chunk.
        Ok(Bytes::copy_from_slice(&slice_checked(&self.0, range)?))
    }

    fn get_name(&self) -> &str {
        "ingested chunk"
    }
}

/// Encodes the first `target_bytes` or so of the merged `inputs`. The next position is the next key.
pub(crate) fn encode_chunk(inputs: Vec<MergeInput<'_>>, sizes: Sizes, target_bytes: usize) -> Result<ExportChunk> {
    let mut builder = RunBuilder {
        buffers: &mut TableBuffers::default(),
        output: ChunkOutput(vec![FORMAT_VERSION]),
        sizes,
        limits: TableLimits::for_full_tables(&sizes),
        is_oldest: true,
        should_compress: true,
        remaining_bytes: target_bytes.max(1),
    };
    let next_position = merge_inputs(inputs, &mut builder)?;
    let ChunkOutput(mut data) = builder.finish()?;
    append_checksum(&mut data, 0);
    Ok(ExportChunk { data: data.into(), next_position })
}

/// Returns arguments of `WriteBatch::ingest_chunk`. Keys must be ascending and distinct. Call it from a job.
pub fn encode_row_chunks<'a>(rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Vec<Bytes> {
    let sizes = Sizes::for_standard_tables();
    let mut builder = RunBuilder {
        buffers: &mut TableBuffers::default(),
        output: TableChunks(Vec::new()),
        sizes,
        limits: TableLimits::for_full_tables(&sizes),
        is_oldest: true,
        should_compress: true,
        remaining_bytes: usize::MAX,
    };
    let mut previous_key = None;
    for (key, value) in rows {
        assert!(previous_key.replace(key) < Some(key), "the keys of a chunk must be ascending");
        builder.add_row(key, Some(value)).expect("TableChunks does not fail");
    }
    builder.finish().expect("TableChunks does not fail").0
}

pub(crate) fn decode_chunk(chunk: &Bytes, cache_id: u64) -> Result<Vec<Table>, FormatError> {
    let payload = verify_checksum(chunk)?;
    let mut decoder = Decoder::new(payload);
    decoder.check_version("chunk", FORMAT_VERSION)?;
    let source = Arc::new(ChunkSource(chunk.clone()));
    let mut tables = Vec::new();
    while !decoder.is_empty() {
        let summary = TableSummary::decode(&mut decoder, chunk)?;
        let offset = (payload.len() - decoder.get_remainder().len()) as u64;
        decoder.read_slice(summary.stored_bytes as usize)?;
        tables.push(Table::in_memory(summary, source.clone(), cache_id, offset));
    }
    Ok(tables)
}

/// Checks that `Engine::apply` will accept `chunk` as the argument of `WriteBatch::ingest_chunk`.
pub fn validate_chunk(chunk: &Bytes) -> Result<(), FormatError> {
    decode_chunk(chunk, 0).map(drop)
}
