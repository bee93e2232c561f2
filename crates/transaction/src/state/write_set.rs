//! The buffered writes of a transaction, and the log that reverts one statement's.
//!
//! Both can have millions of entries. So a worker's thread never iterates over a large one, and never frees one.

mod cursor_snapshots;

pub(crate) use cursor_snapshots::CursorSerial;

use crate::feed::FeedEvents;
use bytes::Bytes;
use cursor_snapshots::CursorSnapshots;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_base::drop_in_background;
use hearthdb_document::copy_or_share;
use hearthdb_protocol::limits::Limits;
use hearthdb_query::{METADATA_KEY, is_data_key};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;

/// An upper bound on the bytes that a write occupies in a log entry besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 12;
/// The memory of one entry in a half-full tree node.
const ENTRY_OVERHEAD_BYTES: usize = 2 * size_of::<(Bytes, Option<Bytes>)>();
/// Freeing this many entries takes about 50 microseconds.
pub(crate) const MAX_INLINE_DROP_COUNT: usize = 1024;
const MAX_PREFETCHED_ENTRY_COUNT: usize = 8;

/// Returns the bounds of `start..end` for `BTreeMap::range`, which panics if `start > end`.
pub(crate) fn to_bounds<'a>(start: &'a [u8], end: &'a [u8]) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(start), Bound::Excluded(end.max(start)))
}

pub(crate) fn compute_write_bytes(key: &[u8], value: Option<&Bytes>) -> usize {
    key.len() + value.map_or(0, Bytes::len) + WRITE_OVERHEAD_BYTES
}

pub(crate) fn compute_write_memory_bytes(key: &[u8], value: Option<&Bytes>) -> usize {
    compute_write_bytes(key, value) + ENTRY_OVERHEAD_BYTES
}

pub(crate) fn append_write(batch: &mut WriteBatch, keyspace: KeyspaceId, key: &[u8], value: Option<&Bytes>) {
    match value {
        Some(value) => batch.put(keyspace, key, value),
        None => batch.delete(keyspace, key),
    }
}

/// A large write set in the form in which it enters the log.
#[derive(Clone, Debug)]
pub(crate) struct EncodedWrites {
    pub parts: Vec<Bytes>,
    /// The few writes that were added after the encoding, such as the outcome record.
    pub later_writes: Vec<(Bytes, Option<Bytes>)>,
    /// The key of a stored reply that `parts` already have. The outcome record's writes to it are not added again.
    reply_key: Option<Bytes>,
}

/// The latest write to each key. `None` is a deletion.
#[derive(Clone, Debug, Default)]
pub(crate) struct WriteSet {
    entries: BTreeMap<Bytes, Option<Bytes>>,
    size_bytes: usize,
    data_bytes: usize,
    encoded: Option<Box<EncodedWrites>>,
    /// The sizes of the large committed values that the writes replace. A rollback leaves them, as an overestimate.
    replaced_bytes: BTreeMap<Bytes, usize>,
    replaced_total_bytes: usize,
    /// `None` unless the transaction has an open cursor.
    cursor_snapshots: Option<Box<CursorSnapshots>>,
    changes_definitions: bool,
    /// The commit makes every replica remove the database's deleted and overwritten rows from its files.
    pub should_purge: bool,
    pub feed_events: FeedEvents,
}

impl WriteSet {
    /// Returns the write that this one replaces.
    pub fn insert(&mut self, key: Bytes, value: Option<Bytes>) -> Option<Option<Bytes>> {
        if let Some(encoded) = self.encoded.as_mut().filter(|encoded| encoded.reply_key.as_ref() != Some(&key)) {
            encoded.later_writes.push((key.clone(), value.clone()));
        }
        let (deletion_bytes, is_data) = (compute_write_bytes(&key, None), is_data_key(&key));
        let measure_write = |value: &Option<Bytes>| {
            let size_bytes = deletion_bytes + value.as_ref().map_or(0, Bytes::len);
            (size_bytes, if is_data && value.is_some() { size_bytes } else { 0 })
        };
        self.changes_definitions |= !is_data && key == METADATA_KEY;
        let added = measure_write(&value);
        let replaced = self.entries.insert(key, value);
        let removed = replaced.as_ref().map_or((0, 0), measure_write);
        self.size_bytes = self.size_bytes + added.0 - removed.0;
        self.data_bytes = self.data_bytes + added.1 - removed.1;
        replaced
    }

    pub fn insert_all(&mut self, writes: &WriteSet) {
        for (key, value) in writes.iter() {
            self.insert(key.clone(), value.clone());
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.encoded = None;
        self.changes_definitions &= key != METADATA_KEY;
        if let Some(value) = self.entries.remove(key) {
            let size_bytes = compute_write_bytes(key, value.as_ref());
            self.size_bytes -= size_bytes;
            self.data_bytes -= if is_data_key(key) && value.is_some() { size_bytes } else { 0 };
        }
    }

    /// Must precede a write to `key`, whose current value has `value_bytes`.
    pub fn record_replaced_value(&mut self, key: &Bytes, value_bytes: usize) {
        if !self.entries.contains_key(key) && self.replaced_bytes.insert(copy_or_share(key), value_bytes).is_none() {
            self.replaced_total_bytes += value_bytes;
        }
    }

    /// Returns 0 unless the write to `key` replaces a large value.
    pub fn get_replaced_bytes(&self, key: &[u8]) -> usize {
        self.replaced_bytes.get(key).copied().unwrap_or(0)
    }

    pub fn get_replaced_total_bytes(&self) -> usize {
        self.replaced_total_bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<&Option<Bytes>> {
        self.entries.get(key)
    }

    pub fn iter(&self) -> btree_map::Iter<'_, Bytes, Option<Bytes>> {
        self.entries.iter()
    }

    pub fn iter_range(&self, bounds: (Bound<&[u8]>, Bound<&[u8]>)) -> btree_map::Range<'_, Bytes, Option<Bytes>> {
        self.entries.range::<[u8], _>(bounds)
    }

    pub fn prefetch_entries(&self) {
        for (key, value) in self.entries.iter().take(MAX_PREFETCHED_ENTRY_COUNT) {
            prefetch_memory(key);
            prefetch_memory(value);
        }
    }

    pub fn prefetch_rows(&self, includes_values: bool) {
        for (key, value) in self.entries.iter().take(MAX_PREFETCHED_ENTRY_COUNT) {
            prefetch_memory::<[u8]>(key);
            value.iter().filter(|_| includes_values).for_each(|value| prefetch_memory::<[u8]>(value));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn changes_definitions(&self) -> bool {
        self.changes_definitions
    }

    pub fn get_row_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns an upper bound on the size of the writes in a log entry.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the part of `get_size_bytes` that stores documents and index entries, as opposed to deleting them.
    pub fn get_data_bytes(&self) -> usize {
        self.data_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        let snapshot_bytes = self.cursor_snapshots.as_ref().map_or(0, |snapshots| snapshots.get_memory_bytes());
        self.size_bytes + self.entries.len() * ENTRY_OVERHEAD_BYTES + snapshot_bytes + self.feed_events.get_size_bytes()
    }

    pub fn overlaps_range(&self, start: &[u8], end: &[u8]) -> bool {
        !self.is_empty() && self.iter_range(to_bounds(start, end)).next().is_some()
    }

    /// Returns whether encoding, copying or applying the writes is too much work for one step of a worker's thread.
    pub fn is_large(&self, limits: &Limits) -> bool {
        let size_bytes = self.size_bytes + self.feed_events.get_size_bytes();
        size_bytes > limits.max_inline_write_set_bytes
            || hearthdb_storage::needs_multipart_commit(self.entries.len(), size_bytes)
    }

    /// Only for a job's thread.
    pub fn encode_parts(&mut self) {
        let rows = self.entries.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let parts = hearthdb_storage::encode_commit_parts(rows);
        self.feed_events.encode_parts();
        self.encoded = Some(Box::new(EncodedWrites { parts, later_writes: Vec::new(), reply_key: None }));
    }

    /// Also encodes the row in which the commit's outcome record will store its large reply.
    pub fn encode_parts_with_reply(&mut self, reply_key: Bytes, reply: Bytes) {
        self.insert(reply_key.clone(), Some(reply));
        self.encode_parts();
        self.encoded.as_mut().expect("the writes were encoded above").reply_key = Some(reply_key);
    }

    pub fn get_encoded(&self) -> Option<&EncodedWrites> {
        self.encoded.as_deref()
    }

    pub fn take_encoded(&mut self) -> Option<Box<EncodedWrites>> {
        self.encoded.take()
    }
}

impl Drop for WriteSet {
    fn drop(&mut self) {
        if self.entries.len() > MAX_INLINE_DROP_COUNT || self.encoded.is_some() {
            drop_in_background((
                std::mem::take(&mut self.entries),
                std::mem::take(&mut self.replaced_bytes),
                self.encoded.take(),
            ));
        }
    }
}

/// A written key, and the write that it replaced.
type UndoEntry = (Bytes, Option<Option<Bytes>>);

/// What reverts the writes of one statement.
#[derive(Clone, Default)]
pub(crate) struct UndoLog {
    /// `None` if the write set was empty before the statement.
    entries: Option<Vec<UndoEntry>>,
    feed_event_bytes: usize,
    memory_bytes: usize,
}

impl UndoLog {
    pub fn new(writes: &WriteSet) -> Self {
        let feed_event_bytes = writes.feed_events.get_size_bytes();
        Self { entries: (!writes.is_empty() || feed_event_bytes > 0).then(Vec::new), feed_event_bytes, memory_bytes: 0 }
    }

    pub fn insert_write(&mut self, writes: &mut WriteSet, key: Bytes, value: Option<Bytes>) {
        if self.entries.is_none() {
            return drop(writes.insert(key, value));
        }
        let replaced = writes.insert(copy_or_share(&key), value);
        self.add_entry(key, replaced);
    }

    /// Must precede a write to `key` that does not pass through this log.
    pub fn record_key(&mut self, writes: &WriteSet, key: &Bytes) {
        if self.entries.is_some() {
            self.add_entry(key.clone(), writes.get(key).cloned());
        }
    }

    fn add_entry(&mut self, key: Bytes, replaced: Option<Option<Bytes>>) {
        let Some(entries) = &mut self.entries else { return };
        self.memory_bytes +=
            size_of::<UndoEntry>() + key.len() + replaced.iter().flatten().map(Bytes::len).sum::<usize>();
        entries.push((key, replaced));
    }

    /// Returns the keys that a rollback restores, or `None` if it empties the write set.
    pub fn list_keys(&self) -> Option<impl Iterator<Item = &Bytes>> {
        self.entries.as_ref().map(|entries| entries.iter().map(|(key, _)| key))
    }

    /// `writes` must be as the statement left it. Takes less time than the statement's writes did.
    pub fn roll_back_writes(&self, writes: &mut WriteSet) {
        let Some(entries) = &self.entries else {
            writes.cursor_snapshots = std::mem::take(writes).cursor_snapshots.take();
            return;
        };
        writes.feed_events.truncate_events(self.feed_event_bytes);
        for (key, replaced) in entries.iter().rev() {
            match replaced {
                Some(value) => drop(writes.insert(key.clone(), value.clone())),
                None => writes.remove(key),
            }
        }
    }

    /// Includes the replaced values, which only this log keeps alive.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

impl Drop for UndoLog {
    fn drop(&mut self) {
        if let Some(entries) = self.entries.take_if(|entries| entries.len() > MAX_INLINE_DROP_COUNT) {
            drop_in_background(entries);
        }
    }
}
