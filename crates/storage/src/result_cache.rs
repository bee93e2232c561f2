//! Remembers the results of the small reads of one stored keyspace.
//!
//! A read through the block cache searches an index and a block in every run, at about twenty CPU cache misses per run.
//! A database repeats most of its reads, and a stored keyspace is immutable, so a hash table can answer them with three
//! misses and needs no invalidation. Results are copies, which retain no block.
//!
//! An absent key is usually about to be inserted and never read again. But the next insert tends to be its neighbour, so
//! the cache remembers the gap between the two stored keys around it.

use crate::codec::{Decoder, put_bytes};
use crate::error::Result;
use crate::image::lazy_image::LazyImage;
use crate::key_prefix::{KeyPrefix, PREFIX_BYTES};
use crate::table::reader::RowVisitor;
use crate::{ReadMode, ScanRange};
use bytes::Bytes;
use hearthdb_base::cpu_cache::prefetch_memory;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::sync::atomic::Ordering;

/// A keyspace that is read less often than this, between two checkpoints, is not worth the copies.
const MIN_READ_COUNT: u64 = 16;
/// Finding a gap takes two scans, so these bound the waste when keys are random.
const READS_PER_GAP: u64 = 16;
const MAX_GAP_COUNT: u64 = 32;
const MAX_RESULT_BYTES: usize = 16 << 10;
const MAX_KEYSPACE_BYTES: usize = 1 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy, Hash, PartialEq)]
struct Query<'a> {
    start: &'a [u8],
    /// Empty for a point read. The end of a scan is greater than its start, so it is never empty.
    end: &'a [u8],
    is_reverse: bool,
}

impl<'a> Query<'a> {
    fn start_entry(&self, result_bytes: usize) -> Vec<u8> {
        let mut entry = Vec::with_capacity(self.start.len() + self.end.len() + result_bytes + 8);
        put_bytes(&mut entry, self.start);
        put_bytes(&mut entry, self.end);
        entry.push(self.is_reverse.into());
        entry
    }

    fn decode(decoder: &mut Decoder<'a>) -> Result<Self> {
        Ok(Self { start: decoder.read_bytes()?, end: decoder.read_bytes()?, is_reverse: decoder.read_byte()? != 0 })
    }
}

enum Lookup {
    Found(Bytes),
    Absent,
    Missing { should_insert: bool },
}

#[derive(Default)]
struct Entries {
    /// By the hash of the query. An entry is the query, followed by the value of a point read, or by the first rows of
    /// a scan and a byte that is 1 if they are all of its rows.
    by_hash: FxHashMap<u64, Bytes>,
    /// No stored key lies strictly between the two.
    gaps: Vec<(KeyPrefix, KeyPrefix)>,
    gap_search_count: u64,
    memory_bytes: usize,
    read_count: u64,
}

pub(crate) struct CachedKeyspace {
    /// A reader that finds it locked does without it.
    entries: Mutex<Entries>,
    pub stored: LazyImage,
}

impl CachedKeyspace {
    pub fn new(stored: LazyImage) -> Self {
        Self { entries: Mutex::default(), stored }
    }

    fn find_result(&self, query: Query<'_>) -> Result<Lookup> {
        let Ok(mut entries) = self.entries.try_lock() else { return Ok(Lookup::Missing { should_insert: false }) };
        entries.read_count += 1;
        prefetch_memory(&*entries.gaps);
        if let Some(entry) = entries.by_hash.get(&FxBuildHasher.hash_one(query)) {
            prefetch_memory(&**entry);
            let mut decoder = Decoder::new(entry);
            if Query::decode(&mut decoder)? == query {
                return Ok(Lookup::Found(entry.slice_ref(decoder.get_remainder())));
            }
        }
        if query.end.is_empty() {
            let key = KeyPrefix::new(query.start);
            if entries.gaps.iter().any(|(previous, next)| previous.is_less(&key) & key.is_less(next)) {
                return Ok(Lookup::Absent);
            }
        }
        Ok(Lookup::Missing {
            should_insert: entries.read_count >= MIN_READ_COUNT && self.stored.resources.can_cache_results(),
        })
    }

    fn count_memory(&self, entries: &mut Entries, added_bytes: usize) {
        self.stored.resources.cached_result_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        entries.memory_bytes += added_bytes;
    }

    /// Returns the first key of a scan, or else where the scan ends. Returns `None` if that needs the disk.
    fn find_neighbour(&self, start: &[u8], end: &[u8], is_reverse: bool) -> Option<KeyPrefix> {
        let range = (start < end).then_some(ScanRange { start, end, is_reverse, limit: 1 })?;
        let mut neighbour = KeyPrefix::new(if is_reverse { start } else { end });
        let result = self.stored.scan(range, ReadMode::NonBlocking, &mut |key, _| {
            neighbour = KeyPrefix::new(&key);
            ControlFlow::Break(())
        });
        result.is_ok().then_some(neighbour)
    }

    fn insert_gap(&self, absent_key: &[u8]) {
        let Ok(mut entries) = self.entries.try_lock() else { return };
        if entries.gap_search_count < MAX_GAP_COUNT.min(entries.read_count / READS_PER_GAP) {
            entries.gap_search_count += 1;
            let previous = self.find_neighbour(&[], absent_key, true);
            entries.gaps.extend(previous.zip(self.find_neighbour(absent_key, &[0xff; PREFIX_BYTES], false)));
            self.count_memory(&mut entries, ENTRY_OVERHEAD_BYTES);
        }
    }

    fn insert_entry(&self, query: Query<'_>, entry: Vec<u8>) {
        let Ok(mut entries) = self.entries.try_lock() else { return };
        if entries.memory_bytes > MAX_KEYSPACE_BYTES {
            self.stored
                .resources
                .cached_result_bytes
                .fetch_sub(std::mem::take(&mut *entries).memory_bytes, Ordering::Relaxed);
        }
        self.count_memory(&mut entries, entry.capacity() + ENTRY_OVERHEAD_BYTES);
        entries.by_hash.insert(FxBuildHasher.hash_one(query), entry.into());
    }

    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        let query = Query { start: key, end: &[], is_reverse: false };
        let should_insert = match self.find_result(query)? {
            Lookup::Absent => return Ok(None),
            Lookup::Found(value) => return Ok(Some(value)),
            Lookup::Missing { should_insert } => should_insert,
        };
        let value = self.stored.get(key, mode)?;
        if let Some(value) = value.as_ref().filter(|value| should_insert && value.len() <= MAX_RESULT_BYTES) {
            let mut entry = query.start_entry(value.len());
            entry.extend_from_slice(value);
            self.insert_entry(query, entry);
        } else if should_insert && value.is_none() {
            self.insert_gap(key);
        }
        Ok(value)
    }

    /// Ignores `range.limit`. Returns `Break` if `visit` did.
    pub fn scan(&self, range: ScanRange<'_>, mode: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        let query = Query { start: range.start, end: range.end, is_reverse: range.is_reverse };
        let mut visited_row_count = 0;
        let should_insert = match self.find_result(query)? {
            Lookup::Missing { should_insert } => should_insert,
            Lookup::Absent => return Ok(ControlFlow::Continue(())),
            Lookup::Found(result) => {
                let mut decoder = Decoder::new(&result);
                while decoder.get_remainder().len() > 1 {
                    if visit(result.slice_ref(decoder.read_bytes()?), result.slice_ref(decoder.read_bytes()?))
                        .is_break()
                    {
                        return Ok(ControlFlow::Break(()));
                    }
                    visited_row_count += 1;
                }
                if decoder.read_byte()? == 1 {
                    return Ok(ControlFlow::Continue(()));
                }
                self.stored.resources.can_cache_results()
            }
        };
        let mut entry = should_insert.then(|| query.start_entry(0));
        let flow = self.stored.scan(range, mode, &mut |key, value| {
            entry.take_if(|entry| entry.len() + key.len() + value.len() > MAX_RESULT_BYTES);
            if let Some(entry) = &mut entry {
                put_bytes(entry, &key);
                put_bytes(entry, &value);
            }
            if visited_row_count > 0 {
                visited_row_count -= 1;
                return ControlFlow::Continue(());
            }
            visit(key, value)
        })?;
        if let Some(mut entry) = entry {
            entry.push(flow.is_continue().into());
            self.insert_entry(query, entry);
        }
        Ok(flow)
    }
}

impl Drop for CachedKeyspace {
    fn drop(&mut self) {
        let memory_bytes = self.entries.get_mut().map_or(0, |entries| entries.memory_bytes);
        self.stored.resources.cached_result_bytes.fetch_sub(memory_bytes, Ordering::Relaxed);
    }
}
