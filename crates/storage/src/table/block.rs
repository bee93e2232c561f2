//! Blocks: the unit of compression, checksums and caching.
//!
//! ```text
//! stored block:  varint(length of contents, or 0 if not compressed), contents (LZ4 or plain), CRC-32C
//! contents:      values, keys, lengths, u32 offset of keys, u32 offset of lengths
//! lengths:       per row, varint(key length) and varint(value length + 1, or 0 for a tombstone)
//! ```
//! The keys are adjacent, so that a search touches few cache lines and LZ4 finds their common prefixes.
//! Only the last value of a block can be large. It may have any size, so the two offsets are stored modulo 2^32.

use crate::FormatError;
use crate::codec::{Decoder, append_checksum, describe_truncation, put_varint, verify_checksum};
use bytes::Bytes;
use hearthdb_base::cpu_cache::prefetch_memory;
use std::ops::Range;

const TOMBSTONE_FLAG: u32 = 1 << 31;
/// The allocations and the cache entry of a decoded block.
const BLOCK_OVERHEAD_BYTES: usize = 256;
/// LZ4 cannot expand its input by more.
const MAX_COMPRESSION_RATIO: usize = 255;

#[derive(Default)]
pub(super) struct BlockBuilder {
    values: Vec<u8>,
    keys: Vec<u8>,
    lengths: Vec<u8>,
    first_key_length: usize,
    last_key_offset: usize,
}

impl BlockBuilder {
    pub fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        if self.is_empty() {
            self.first_key_length = key.len();
        }
        self.last_key_offset = self.keys.len();
        self.keys.extend_from_slice(key);
        self.values.extend_from_slice(value.unwrap_or_default());
        put_varint(&mut self.lengths, key.len() as u64);
        put_varint(&mut self.lengths, value.map_or(0, |value| value.len() as u64 + 1));
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub fn get_raw_bytes(&self) -> usize {
        self.keys.len() + self.values.len()
    }

    pub fn get_first_key(&self) -> &[u8] {
        &self.keys[..self.first_key_length]
    }

    pub fn get_last_key(&self) -> &[u8] {
        &self.keys[self.last_key_offset..]
    }

    /// Appends the stored block. It stays uncompressed unless compression saves an eighth.
    pub fn encode(&mut self, output: &mut Vec<u8>, should_compress: bool) {
        let (start, keys_offset) = (output.len(), self.values.len());
        let contents = &mut self.values;
        contents.extend_from_slice(&self.keys);
        contents.extend_from_slice(&self.lengths);
        contents.extend((keys_offset as u32).to_le_bytes());
        contents.extend(((keys_offset + self.keys.len()) as u32).to_le_bytes());
        if should_compress {
            put_varint(output, contents.len() as u64);
            append_compressed(output, contents);
        }
        if !should_compress || output.len() - start > contents.len() / 8 * 7 {
            output.truncate(start);
            output.push(0);
            output.extend_from_slice(contents);
        }
        append_checksum(output, start);
        contents.truncate(keys_offset);
    }

    pub fn clear(&mut self) {
        self.values.clear();
        self.keys.clear();
        self.lengths.clear();
        self.last_key_offset = 0;
    }
}

fn append_compressed(output: &mut Vec<u8>, contents: &[u8]) {
    let start = output.len();
    output.resize(start + lz4_flex::block::get_maximum_output_size(contents.len()), 0);
    let length =
        lz4_flex::block::compress_into(contents, &mut output[start..]).expect("the output has the maximum size");
    output.truncate(start + length);
}

fn decompress_contents(compressed: &[u8], length: usize) -> Result<Bytes, FormatError> {
    if length > compressed.len() * MAX_COMPRESSION_RATIO {
        return Err(FormatError(format!("impossible block: length={length} compressed={}", compressed.len())));
    }
    let contents = lz4_flex::block::decompress(compressed, length);
    Ok(contents.map_err(|error| FormatError(format!("cannot decompress a block: {error}")))?.into())
}

/// A decoded block of at least one row.
pub(crate) struct Block {
    contents: Bytes,
    /// Also the end of the last value.
    keys_offset: usize,
    /// The offset of each row's key, from `keys_offset`, and of its value, and then the end of the keys.
    /// `TOMBSTONE_FLAG` marks the offset of a value.
    offsets: Box<[(u32, u32)]>,
}

impl Block {
    pub fn decode(stored: &Bytes) -> Result<Self, FormatError> {
        let mut decoder = Decoder::new(verify_checksum(stored)?);
        let contents = match decoder.read_varint()? {
            0 => stored.slice_ref(decoder.get_remainder()),
            length => decompress_contents(decoder.get_remainder(), length as usize)?,
        };
        let (body, lengths_offset) = contents.split_last_chunk().ok_or_else(describe_truncation)?;
        let (body, keys_offset) = body.split_last_chunk().ok_or_else(describe_truncation)?;
        let decode_offset = |stored: &[u8; 4]| {
            let following_bytes = (body.len() as u32).wrapping_sub(u32::from_le_bytes(*stored));
            body.len().checked_sub(following_bytes as usize).ok_or_else(describe_truncation)
        };
        let (keys_offset, lengths_offset) = (decode_offset(keys_offset)?, decode_offset(lengths_offset)?);
        let mut lengths = Decoder::new(&body[lengths_offset..]);
        let varint_count = lengths.get_remainder().iter().filter(|byte| **byte < 0x80).count();
        let mut offsets = Vec::with_capacity(varint_count / 2 + 1);
        let (mut key_offset, mut value_offset) = (0u64, 0u64);
        while !lengths.is_empty() && value_offset < TOMBSTONE_FLAG.into() {
            let (key_length, value_tag) = (lengths.read_varint()?, lengths.read_varint()?);
            offsets.push((key_offset as u32, value_offset as u32 | if value_tag == 0 { TOMBSTONE_FLAG } else { 0 }));
            key_offset = key_offset.saturating_add(key_length);
            value_offset = value_offset.saturating_add(value_tag.saturating_sub(1));
        }
        let keys_end = key_offset.saturating_add(keys_offset as u64);
        let is_consistent = (keys_end, value_offset) == (lengths_offset as u64, keys_offset as u64);
        if offsets.is_empty() || !is_consistent || !lengths.is_empty() {
            return Err(FormatError(format!("row lengths do not match the block: row_count={}", offsets.len())));
        }
        offsets.push((key_offset as u32, 0));
        Ok(Self { contents, keys_offset, offsets: offsets.into() })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.contents.len() + size_of_val(&*self.offsets) + BLOCK_OVERHEAD_BYTES
    }

    pub fn get_row_count(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    fn get_key_offset(&self, row_index: usize) -> usize {
        self.keys_offset + self.offsets[row_index].0 as usize
    }

    #[inline]
    fn get_key_range(&self, row_index: usize) -> Range<usize> {
        self.get_key_offset(row_index)..self.get_key_offset(row_index + 1)
    }

    #[inline]
    fn get_value_range(&self, row_index: usize) -> Option<Range<usize>> {
        let (start, end) = (self.offsets[row_index].1, self.offsets[row_index + 1].1 & !TOMBSTONE_FLAG);
        let end = if row_index + 1 == self.get_row_count() { self.keys_offset } else { end as usize };
        (start & TOMBSTONE_FLAG == 0).then_some(start as usize..end)
    }

    #[inline]
    pub fn get_key(&self, row_index: usize) -> &[u8] {
        &self.contents[self.get_key_range(row_index)]
    }

    #[inline]
    pub fn get_value(&self, row_index: usize) -> Option<&[u8]> {
        Some(&self.contents[self.get_value_range(row_index)?])
    }

    /// `bytes` must lie in this block.
    pub fn share_bytes(&self, bytes: &[u8]) -> Bytes {
        self.contents.slice_ref(bytes)
    }

    pub fn share_key(&self, row_index: usize) -> Bytes {
        self.contents.slice(self.get_key_range(row_index))
    }

    pub fn share_value(&self, row_index: usize) -> Option<Bytes> {
        let range = self.get_value_range(row_index)?;
        prefetch_memory(&self.contents[range.clone()]);
        Some(self.contents.slice(range))
    }

    /// Returns the index of the first row whose key is not less than `key`.
    pub fn find_row(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.get_row_count());
        prefetch_memory(&*self.offsets);
        prefetch_memory(&self.contents[self.get_key_offset(low)..self.get_key_offset(high)]);
        while low < high {
            let middle = low.midpoint(high);
            if self.get_key(middle) < key { low = middle + 1 } else { high = middle }
        }
        low
    }
}
