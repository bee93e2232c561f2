//! Keeps evicted working sets in files, so that waking a keyspace takes one disk read whatever its size, and one
//! more if it needs large values.
//!
//! The sets are appended to one sequence of bytes, which is cut into buffers for writing and into files for expiry. The
//! files are never synced, and only this process's index leads to them. Any failure to write or read is a cache miss.
//! `journal/spilled-working-sets.md` has the measurements.
//!
//! # Invariants
//! - A set in the index has seen every change to its keyspace.
//! - No file holds a byte for longer than the Raft log may, so erased rows leave in time.
//! - A set is not spilled once its rows may be half a purge period old, because it remembers the keys of deleted rows.

use super::rows::ResidentRows;
use super::spill_files::{FileRange, SpillFiles};
use crate::KeyspaceId;
use crate::error::{Result, StorageError};
use crate::resources::Resources;
use bytes::Bytes;
use crc_fast::crc64_nvme;
use hearthdb_base::file_system::{AlignedBuffer, PendingRead};
use hearthdb_base::{Instant, ShardId};
use metrics::Counter;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;

/// A larger set costs more to write and read than the few of its rows that one transaction needs.
const MAX_RECORD_BYTES: usize = 128 << 10;
/// Up to this much of large values stays with the small rows, instead of causing a new record of all large values.
const MAX_UNSPILLED_BYTES: usize = 4 << 10;
/// Likewise while that new record would lack values, because the last one is not loaded.
const MAX_WAITING_BYTES: usize = 16 << 10;
/// The memory of one set's elements of `index` and `queue`.
const INDEX_BYTES_PER_SET: usize = 128;
const MAX_EXPIRED_SETS_PER_TICK: usize = 4096;
/// Sets are spilled while at least one in this many reads of a block needs the disk.
const READS_PER_DISK_READ: u64 = 16;
const SAMPLE_READ_COUNT: u64 = 1024;

/// A record is the small rows of one set, or its large values.
#[derive(Clone, Copy)]
struct RecordLocation {
    offset: u64,
    length: u32,
    /// It is not stored with the record, so it also detects that the record is unwritten or overwritten.
    checksum: u64,
}

struct SetLocation {
    rows: RecordLocation,
    large_values: Option<RecordLocation>,
    creation_time: Instant,
}

/// A record that any thread can read.
pub(super) struct SpilledRecord {
    location: RecordLocation,
    range: FileRange,
    /// A copy, if the file does not have the record yet.
    unwritten_bytes: Option<Bytes>,
    pending_read: Option<Box<dyn PendingRead>>,
}

impl SpilledRecord {
    /// Starts or continues a read without blocking. Returns `None` if the record is lost. Fails only if it must wait.
    pub fn poll_bytes(&mut self) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.unwritten_bytes.take() {
            return Ok(Some(bytes));
        }
        let Some(read) = &mut self.pending_read else {
            let Some(file) = self.range.get_file() else { return Ok(None) };
            self.pending_read = file.start_direct_read(AlignedBuffer::new(self.range.offsets.clone()));
            return Err(if self.pending_read.is_some() { StorageError::Pending } else { StorageError::WouldBlock });
        };
        let result = read.poll_result().ok_or(StorageError::Pending)?;
        self.pending_read = None;
        match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(StorageError::Pending),
            result => Ok(result.ok().filter(|bytes| crc64_nvme(bytes) == self.location.checksum)),
        }
    }

    /// Returns a function like `poll_bytes` that blocks.
    pub fn prepare_read(&mut self) -> impl FnOnce() -> Option<Bytes> + use<> {
        self.pending_read = None;
        let (range, unwritten_bytes, checksum) = (self.range.clone(), self.unwritten_bytes.take(), self.location.checksum);
        move || {
            let read_file = || AlignedBuffer::new(range.offsets.clone()).read_from(&*range.get_file()?).ok();
            unwritten_bytes.or_else(read_file).filter(|bytes| crc64_nvme(bytes) == checksum)
        }
    }

    /// No two records of an engine have the same one.
    pub fn get_offset(&self) -> u64 {
        self.location.offset
    }
}

/// What a set has in the files.
#[derive(Default)]
pub(super) struct SpilledParts {
    /// The rows of version 0, until they are loaded or the first change arrives.
    pub rows: Option<Box<SpilledRecord>>,
    /// The last result of `ResidentRows::encode_large_values`.
    pub large_values: Option<Box<SpilledRecord>>,
}

pub(crate) struct Spill {
    pub files: SpillFiles,
    index: FxHashMap<ShardId, FxHashMap<KeyspaceId, SetLocation>>,
    /// Each set that was spilled, with its offset, oldest first. It finds the elements of `index` that have expired.
    queue: VecDeque<(ShardId, KeyspaceId, u64)>,
    max_set_count: usize,
    max_set_age: Duration,
    /// Of the recent reads. They do not decay with time, because spilling itself makes reads of blocks rare.
    block_read_count: u64,
    disk_read_count: u64,
    pub(super) now: Instant,
    spilled_bytes: Counter,
}

impl Spill {
    /// Blocks.
    pub fn open(resources: &Resources) -> io::Result<Self> {
        Ok(Self {
            files: SpillFiles::open(resources)?,
            index: FxHashMap::default(),
            queue: VecDeque::new(),
            max_set_count: resources.sizes.shared_bytes / 16 / INDEX_BYTES_PER_SET,
            max_set_age: Duration::from_secs(resources.options.settings.purge_period_seconds) / 2,
            block_read_count: 0,
            disk_read_count: 0,
            now: Instant::default(),
            spilled_bytes: metrics::counter!("hearthdb_storage_spilled_bytes_total"),
        })
    }

    fn is_disk_bound(&self) -> bool {
        self.disk_read_count * READS_PER_DISK_READ > self.block_read_count
    }

    fn append_record(&mut self, length: usize, encode: impl FnOnce(&mut Vec<u8>)) -> Option<RecordLocation> {
        if !self.is_disk_bound() || length > MAX_RECORD_BYTES {
            return None;
        }
        let (offset, bytes) = self.files.append_bytes(length, self.now, encode)?;
        self.spilled_bytes.increment(length as u64);
        Some(RecordLocation { offset, length: length as u32, checksum: crc64_nvme(bytes) })
    }

    fn open_record(&self, location: RecordLocation) -> Option<Box<SpilledRecord>> {
        let range = self.files.find_range(location.offset, location.length as usize)?;
        Some(Box::new(SpilledRecord { location, range, unwritten_bytes: None, pending_read: None }))
    }

    /// Removes the large values from memory, after spilling them if that is cheap and likely to pay.
    pub(super) fn trim_set(&mut self, rows: &mut ResidentRows, parts: &mut SpilledParts) {
        parts.large_values.iter_mut().for_each(|record| record.pending_read = None);
        if !self.is_disk_bound() {
            return rows.trim_rows(false);
        }
        let usage = rows.measure_large_values();
        let offset = parts.large_values.as_ref().map(|record| record.get_offset());
        let should_keep = match offset {
            Some(offset) if usage.has_missing_values && offset >= self.files.get_start_offset() => {
                usage.unspilled_bytes <= MAX_WAITING_BYTES
            }
            Some(offset) if self.files.is_old(offset, self.now) => usage.encoded_bytes == 0,
            _ => usage.unspilled_bytes <= MAX_UNSPILLED_BYTES,
        };
        if !should_keep
            && let Some(location) = self.append_record(usage.encoded_bytes, |output| rows.encode_large_values(output))
        {
            parts.large_values = self.open_record(location);
        }
        rows.trim_rows(should_keep);
    }

    /// `rows` must have seen every change to the keyspace. Keeps them only if that is cheap and likely to pay.
    pub(super) fn add_set(
        &mut self,
        (shard, keyspace): (ShardId, KeyspaceId),
        rows: &ResidentRows,
        parts: &SpilledParts,
        creation_time: Instant,
    ) {
        let length = rows.get_encoded_bytes().filter(|_| self.now - creation_time < self.max_set_age);
        let Some(location) = length.and_then(|length| self.append_record(length, |output| rows.encode(output))) else {
            return;
        };
        let large_values = parts.large_values.as_ref().map(|record| record.location);
        self.index
            .entry(shard)
            .or_default()
            .insert(keyspace, SetLocation { rows: location, large_values, creation_time });
        self.queue.push_back((shard, keyspace, location.offset));
        self.remove_expired_sets(2);
    }

    /// Also returns the set's creation time.
    pub(super) fn take_set(&mut self, shard: ShardId, keyspace: KeyspaceId) -> Option<(SpilledParts, Instant)> {
        let SetLocation { rows: location, large_values, creation_time } =
            self.index.get_mut(&shard)?.remove(&keyspace)?;
        let mut rows = self.open_record(location)?;
        let unwritten_bytes = self.files.find_unwritten_bytes(location.offset, location.length as usize);
        rows.unwritten_bytes = unwritten_bytes.map(Bytes::copy_from_slice);
        let large_values = large_values.and_then(|location| self.open_record(location));
        Some((SpilledParts { rows: Some(rows), large_values }, creation_time))
    }

    pub(super) fn has_sets(&self, shard: ShardId) -> bool {
        self.index.get(&shard).is_some_and(|locations| !locations.is_empty())
    }

    pub(super) fn remove_set(&mut self, shard: ShardId, keyspace: KeyspaceId) {
        self.index.get_mut(&shard).and_then(|locations| locations.remove(&keyspace));
    }

    pub(super) fn remove_shard(&mut self, shard: ShardId) -> impl Send + use<> {
        self.index.remove(&shard)
    }

    /// `spare_disk_bytes` is the free space above that at which writes are refused.
    pub fn handle_tick(&mut self, now: Instant, resources: &Resources, spare_disk_bytes: u64) {
        let (block_read_count, disk_read_count) = resources.block_cache.take_read_counts();
        let divisor = 1 + self.block_read_count / SAMPLE_READ_COUNT;
        self.block_read_count = self.block_read_count / divisor + block_read_count;
        self.disk_read_count = self.disk_read_count / divisor + disk_read_count;
        self.now = now;
        self.files.handle_tick(now, spare_disk_bytes);
        self.remove_expired_sets(MAX_EXPIRED_SETS_PER_TICK);
    }

    fn remove_expired_sets(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let (is_full, start_offset) = (self.queue.len() > self.max_set_count, self.files.get_start_offset());
            let Some((shard, keyspace, offset)) =
                self.queue.pop_front_if(|(.., offset)| is_full || *offset < start_offset)
            else {
                return;
            };
            let location = self.index.get(&shard).and_then(|locations| locations.get(&keyspace));
            if location.is_some_and(|location| location.rows.offset == offset) {
                self.remove_set(shard, keyspace);
            }
        }
    }
}
