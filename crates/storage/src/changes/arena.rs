//! Append-only byte sequences that share large allocations, which are freed together.
//!
//! A `Chain` is a list of records, newest first. Each record is a `Record` that locates its predecessor, followed by
//! its payload. A clone of a chain is an immutable prefix of it, which any thread may read while the chain grows.
//!
//! # Invariants
//! - Every record of a chain lies in the chunks that the chain owns, and its bytes are never written again.
//! - Only `Arena::append` writes to a chunk, and only to its unused end.

#![allow(unsafe_code)]

use hearthdb_base::cpu_cache::prefetch_memory;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

const MIN_CHUNK_BYTES: usize = 1 << 10;
const MAX_CHUNK_BYTES: usize = 1 << 20;
const HEADER_BYTES: usize = size_of::<Record>();

/// Only the capacity of each vector is used.
type Chunks = Mutex<Vec<Vec<u8>>>;

/// The address of a payload, and its length. The length is 0 where there is no record.
#[derive(Clone, Copy, Default)]
struct Record {
    payload: *const u8,
    length: usize,
}

#[derive(Clone, Default)]
pub(super) struct Chain {
    chunks: Option<Arc<Chunks>>,
    newest_record: Record,
    length: usize,
}

// SAFETY: A chain owns the immutable bytes to which it points.
unsafe impl Send for Chain {}
// SAFETY: As above.
unsafe impl Sync for Chain {}

impl Chain {
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Starts to load the newest record into the CPU cache.
    pub fn prefetch_newest_record(&self) {
        self.get_payload(self.newest_record).into_iter().for_each(prefetch_memory);
    }

    /// `record` must belong to this chain.
    fn get_payload(&self, record: Record) -> Option<&[u8]> {
        // SAFETY: By the invariants, the payload is initialized and immutable while `self.chunks` exists.
        (record.length > 0).then(|| unsafe { std::slice::from_raw_parts(record.payload, record.length) })
    }

    /// Yields the bytes at `range` in pieces, last piece first. No piece ends within the bytes of one `append`, unless
    /// `range` does.
    pub fn iterate_pieces(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let (mut record, mut end) = (self.newest_record, self.length);
        std::iter::from_fn(move || {
            let payload = self.get_payload(record).filter(|_| end > range.start)?;
            // SAFETY: `Arena::append` wrote the header before the payload, in the same chunk.
            record = unsafe { record.payload.sub(HEADER_BYTES).cast::<Record>().read_unaligned() };
            self.get_payload(record).into_iter().for_each(prefetch_memory);
            end -= payload.len();
            let clip_offset = |offset: usize| offset.saturating_sub(end).min(payload.len());
            Some(&payload[clip_offset(range.start)..clip_offset(range.end)])
        })
    }
}

#[derive(Default)]
pub(super) struct Arena {
    chunks: Arc<Chunks>,
    /// The unused end of the last chunk.
    free_address: *mut u8,
    free_bytes: usize,
    capacity_bytes: usize,
}

// SAFETY: The arena owns the bytes at `free_address`, and only `&mut self` reaches them.
unsafe impl Send for Arena {}
// SAFETY: As above.
unsafe impl Sync for Arena {}

impl Arena {
    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Appends the concatenation of `parts` to `chain`, which must be empty or belong to this arena.
    #[inline]
    pub fn append(&mut self, chain: &mut Chain, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if length == 0 {
            return;
        }
        let chunks = chain.chunks.get_or_insert_with(|| self.chunks.clone());
        assert!(Arc::ptr_eq(chunks, &self.chunks), "the chain belongs to another arena");
        let record = &mut chain.newest_record;
        // A chunk starts with a header, so a record that ends at `free_address` lies in the last chunk.
        let can_extend = record.payload.wrapping_add(record.length) == self.free_address && length <= self.free_bytes;
        if !can_extend {
            if HEADER_BYTES + length > self.free_bytes {
                self.add_chunk(HEADER_BYTES + length);
            }
            // SAFETY: The chunk has space for the header, which nothing refers to yet.
            unsafe {
                self.free_address.cast::<Record>().write_unaligned(*record);
                self.free_address = self.free_address.add(HEADER_BYTES);
            }
            self.free_bytes -= HEADER_BYTES;
            *record = Record { payload: self.free_address, length: 0 };
        }
        for part in parts {
            // SAFETY: The chunk has `length` unused bytes, so they cannot overlap `part`.
            unsafe {
                self.free_address.copy_from_nonoverlapping(part.as_ptr(), part.len());
                self.free_address = self.free_address.add(part.len());
            }
        }
        self.free_bytes -= length;
        record.length += length;
        chain.length += length;
    }

    /// A chunk is an eighth of the total, which bounds the unused memory of a shard that has few changes.
    #[cold]
    fn add_chunk(&mut self, min_bytes: usize) {
        let standard_bytes = (self.capacity_bytes / 8).next_power_of_two().clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        self.free_bytes = standard_bytes.max(min_bytes);
        self.capacity_bytes += self.free_bytes;
        let mut chunk = Vec::with_capacity(self.free_bytes);
        self.free_address = chunk.as_mut_ptr();
        self.chunks.lock().unwrap_or_else(PoisonError::into_inner).push(chunk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    fn read_range(chain: &Chain, range: Range<usize>) -> Vec<u8> {
        let mut pieces: Vec<_> = chain.iterate_pieces(range).collect();
        pieces.reverse();
        pieces.concat()
    }

    #[test]
    fn clones_keep_their_bytes_while_the_chains_grow_and_after_the_arena_is_dropped() {
        let (mut random, mut arena) = (SmallRng::seed_from_u64(0), Arena::default());
        let (mut chains, mut clones) = (vec![(Chain::default(), Vec::new()); 3], Vec::new());
        for _ in 0..500 {
            let mut bytes = vec![0; *[0, 1, 20, 300, 5000].choose(&mut random).unwrap()];
            random.fill_bytes(&mut bytes);
            let (chain, expected) = chains.choose_mut(&mut random).unwrap();
            let (head, tail) = bytes.split_at(bytes.len() / 3);
            arena.append(chain, &[head, tail]);
            expected.extend(bytes);
            clones.push((chain.clone(), expected.clone()));
        }
        drop((arena, chains));
        for (chain, expected) in clones {
            let end = random.random_range(0..=expected.len());
            let start = random.random_range(0..=end);
            assert_eq!(read_range(&chain, start..end), expected[start..end]);
            assert_eq!(read_range(&chain, 0..chain.get_length()), expected);
        }
    }
}
