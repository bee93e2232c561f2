//! Reads through layers of unapplied writes down to a storage snapshot.

use bytes::Bytes;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot, WriteBatch};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

/// An upper bound on the bytes that a write occupies in a log entry besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 12;

pub(crate) type Rows = Vec<(Bytes, Bytes)>;

/// Returns the bounds of `start..end` for `BTreeMap::range`, which panics if `start > end`.
pub(crate) fn to_bounds<'a>(start: &'a [u8], end: &'a [u8]) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(start), Bound::Excluded(end.max(start)))
}

pub(crate) fn compute_write_bytes(key: &[u8], value: Option<&Bytes>) -> usize {
    key.len() + value.map_or(0, Bytes::len) + WRITE_OVERHEAD_BYTES
}

pub(crate) fn append_write(batch: &mut WriteBatch, keyspace: KeyspaceId, key: &[u8], value: Option<&Bytes>) {
    match value {
        Some(value) => batch.put(keyspace, key, value),
        None => batch.delete(keyspace, key),
    }
}

/// The latest write to each key. `None` is a deletion.
#[derive(Clone, Debug, Default)]
pub(crate) struct WriteSet {
    entries: BTreeMap<Bytes, Option<Bytes>>,
    size_bytes: usize,
}

impl WriteSet {
    /// Returns the write that this one replaces.
    pub fn insert(&mut self, key: Bytes, value: Option<Bytes>) -> Option<Option<Bytes>> {
        let deletion_bytes = compute_write_bytes(&key, None);
        self.size_bytes += compute_write_bytes(&key, value.as_ref());
        let replaced = self.entries.insert(key, value)?;
        self.size_bytes -= deletion_bytes + replaced.as_ref().map_or(0, Bytes::len);
        Some(replaced)
    }

    pub fn insert_all(&mut self, writes: &WriteSet) {
        for (key, value) in writes.iter() {
            self.insert(key.clone(), value.clone());
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        if let Some(value) = self.entries.remove(key) {
            self.size_bytes -= compute_write_bytes(key, value.as_ref());
        }
    }

    /// Removes writes until they amount to at least `target_bytes`, or none is left.
    pub fn remove_first(&mut self, target_bytes: usize) -> Vec<(Bytes, Option<Bytes>)> {
        let remaining_bytes = self.size_bytes.saturating_sub(target_bytes);
        let mut writes = Vec::new();
        while self.size_bytes > remaining_bytes
            && let Some((key, value)) = self.entries.pop_first()
        {
            self.size_bytes -= compute_write_bytes(&key, value.as_ref());
            writes.push((key, value));
        }
        writes
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, &Option<Bytes>)> {
        self.entries.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns an upper bound on the size of the writes in a log entry.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.size_bytes + self.entries.len() * 2 * size_of::<(Bytes, Option<Bytes>)>()
    }

    pub fn overlaps_range(&self, start: &[u8], end: &[u8]) -> bool {
        !self.is_empty() && self.entries.range::<[u8], _>(to_bounds(start, end)).next().is_some()
    }
}

/// What reverts the writes of one statement.
#[derive(Clone, Default)]
pub(crate) struct UndoLog {
    /// Each written key with the write that it replaced. `None` if the write set was empty before the statement.
    entries: Option<Vec<(Bytes, Option<Option<Bytes>>)>>,
}

impl UndoLog {
    pub fn new(writes: &WriteSet) -> Self {
        Self { entries: (!writes.is_empty()).then(Vec::new) }
    }

    pub fn insert_write(&mut self, writes: &mut WriteSet, key: Bytes, value: Option<Bytes>) {
        match &mut self.entries {
            Some(entries) => entries.push((key.clone(), writes.insert(key, value))),
            None => drop(writes.insert(key, value)),
        }
    }

    /// `writes` must be as the statement left it.
    pub fn roll_back_writes(&self, writes: &mut WriteSet) {
        let Some(entries) = &self.entries else {
            *writes = WriteSet::default();
            return;
        };
        for (key, replaced) in entries.iter().rev() {
            match replaced {
                Some(value) => drop(writes.insert(key.clone(), value.clone())),
                None => writes.remove(key),
            }
        }
    }

    /// Returns the size of the replaced values, which only this log keeps alive.
    pub fn get_retained_bytes(&self) -> usize {
        self.entries.iter().flatten().filter_map(|(_, replaced)| replaced.as_ref()?.as_ref()).map(Bytes::len).sum()
    }
}

/// One state of a database: applied data, and optionally the commits that are still being replicated.
#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: Arc<dyn Snapshot>,
    pub pending_writes: Option<Arc<WriteSet>>,
}

impl View {
    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        match self.pending_writes.as_ref().and_then(|writes| writes.entries.get(key)) {
            Some(value) => Ok(value.clone()),
            None => self.snapshot.get(key, mode),
        }
    }

    /// Reads `key` as if `writes` had been applied to this state.
    pub fn get_after(&self, writes: &WriteSet, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        writes.entries.get(key).map_or_else(|| self.get(key, mode), |value| Ok(value.clone()))
    }

    /// Scans `range` as if `writes` had been applied to this state.
    pub fn scan_after(
        &self,
        writes: &WriteSet,
        range: ScanRange<'_>,
        mode: ReadMode,
        rows: &mut Rows,
    ) -> Result<(), ReadError> {
        let scan_snapshot = |range: ScanRange<'_>, rows: &mut Rows| self.snapshot.scan(range, mode, rows);
        scan_merged(writes, range, rows, |range, rows| match &self.pending_writes {
            Some(pending_writes) => scan_merged(pending_writes, range, rows, scan_snapshot),
            None => scan_snapshot(range, rows),
        })
    }
}

fn scan_merged(
    writes: &WriteSet,
    range: ScanRange<'_>,
    rows: &mut Rows,
    scan_lower: impl Fn(ScanRange<'_>, &mut Rows) -> Result<(), ReadError>,
) -> Result<(), ReadError> {
    if !writes.overlaps_range(range.start, range.end) {
        return scan_lower(range, rows);
    }
    let mut upper_range = writes.entries.range::<[u8], _>(to_bounds(range.start, range.end));
    let mut upper_rows =
        std::iter::from_fn(|| if range.is_reverse { upper_range.next_back() } else { upper_range.next() }).peekable();
    let (mut start, mut end) = (range.start.to_vec(), range.end.to_vec());
    let mut lower_rows = Rows::new().into_iter().peekable();
    let (mut batch_size, mut is_lower_exhausted) = (range.limit, false);
    let max_row_count = rows.len().saturating_add(range.limit);
    while rows.len() < max_row_count {
        if lower_rows.peek().is_none() && !is_lower_exhausted {
            let mut batch = Rows::new();
            scan_lower(ScanRange { start: &start, end: &end, limit: batch_size, ..range }, &mut batch)?;
            is_lower_exhausted = batch.len() < batch_size;
            match batch.last() {
                Some((key, _)) if range.is_reverse => end = key.to_vec(),
                Some((key, _)) => start = [key, &[0][..]].concat(),
                None => {}
            }
            batch_size = batch_size.saturating_mul(2);
            lower_rows = batch.into_iter().peekable();
        }
        let lower_key = lower_rows.peek().map(|(key, _)| key);
        let is_next =
            |key: &Bytes| lower_key.is_none_or(|lower| if range.is_reverse { key >= lower } else { key <= lower });
        if let Some((key, value)) = upper_rows.next_if(|(key, _)| is_next(key)) {
            lower_rows.next_if(|(lower_key, _)| lower_key == key);
            rows.extend(value.clone().map(|value| (key.clone(), value)));
        } else if let Some(row) = lower_rows.next() {
            rows.push(row);
        } else {
            break;
        }
    }
    Ok(())
}
