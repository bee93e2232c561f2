//! What one working set knows: some rows of its keyspace, and the gaps between them that hold no row.
//!
//! All snapshots of the keyspace share one instance. A *version* counts the batches that have changed the keyspace.
//!
//! With thousands of sets, every pointer is a CPU cache miss, which costs as much as copying 4 KiB of contiguous memory.
//! So the small rows of a set share one buffer, and a read copies them out.
//!
//! # Invariants
//! - What an entry says about its key, and about the gap after it, is true from its `version` to the newest one.
//! - Every key that was written after `complete_version` has an entry with the newest state, or an excerpt of it.
//! - The gap after the last entry is never marked as empty.

mod eviction;
mod history;
mod large_values;
mod spans;

pub(super) use spans::Span;

use super::neighbours::get_neighbour_class;
use super::row_usage::{Content, Origin, Usage};
use crate::{ExcerptBuilder, ExcerptRequest, ScanRange};
use bytes::{Bytes, BytesMut};
use hearthdb_base::cpu_cache::{prefetch_memory, prefetch_start};
use history::History;
use large_values::{LargeValues, ValueLocation};
use std::ops::Range;

pub(super) type Version = u32;

const MAX_KEY_BYTES: usize = u8::MAX as usize;
const MAX_VALUE_BYTES: usize = 32 << 10;
/// A larger value is in `LargeValues`.
const MAX_SMALL_VALUE_BYTES: usize = 768;
/// An insertion moves half of the entries on average, and `compact_rows` visits all.
pub(super) const MAX_ENTRY_COUNT: usize = 2048;
/// Loading this much takes about as long as two CPU cache misses, one after the other.
const MAX_PREFETCH_BYTES: usize = 16 << 10;
const SEARCH_FANOUT: usize = 16;
const PREFIX_BYTES: usize = size_of::<u128>();
/// The array grows by at least this many entries, and the buffer by this many bytes. Doubling would waste a quarter.
const MIN_GROWTH_ENTRY_COUNT: usize = 8;
const MIN_GROWTH_BYTES: usize = 512;
/// An interval of `remove_idle_entries` has this many reads, so that the rows of one large miss do not age each other.
const MIN_AGING_READ_COUNT: u8 = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowState {
    Present,
    Absent,
    /// The row is present, and the entry has only an excerpt of its value, which is small.
    Excerpt,
    /// The entry only bounds a gap, or the value is too large.
    Unknown,
}

/// When a write adds an entry for its key.
#[derive(Clone, Copy)]
pub(super) enum Insertion {
    Always,
    /// Elsewhere no read has come close to the key, so probably none needs it.
    WithinEmptyGap,
    Never,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The result of `build_prefix`.
    prefix: u128,
    /// Where `ResidentRows::data` has the key, followed by the value.
    offset: u32,
    version: Version,
    value: ValueLocation,
    usage: Usage,
    key_length: u8,
    state: RowState,
    /// No key lies between this entry's and the next one's.
    is_gap_empty: bool,
    /// The aging intervals since a read last used the entry.
    idle_count: u8,
}

const _: () = assert!(size_of::<Entry>() == 32);

impl Entry {
    fn get_value_offset(&self) -> usize {
        self.offset as usize + usize::from(self.key_length)
    }

    fn get_key_range(&self) -> Range<usize> {
        self.offset as usize..self.get_value_offset()
    }

    fn get_row_range(&self) -> Range<usize> {
        self.offset as usize..self.get_value_offset() + self.value.get_small_length()
    }

    fn get_first_byte(&self) -> u8 {
        self.prefix.to_be_bytes()[0]
    }

    fn get_content(&self) -> Content {
        match self.state {
            RowState::Present if self.value.get_large_id().is_some() => Content::LargeValue,
            RowState::Present => Content::SmallValue,
            RowState::Excerpt => Content::Excerpt,
            RowState::Absent | RowState::Unknown => Content::Key,
        }
    }

    /// Records a read that has needed no more of the entry than `content`.
    fn record_hit(&mut self, content: Content) {
        self.idle_count = 0;
        if content == self.get_content() { self.usage.record_hit() } else { self.usage.record_partial_hit() }
    }

    fn clear_row(&mut self) {
        (self.offset, self.key_length, self.value) = (0, 0, ValueLocation::from_small_length(0));
    }

    fn is_excerpt_at(&self, version: Version) -> bool {
        self.version <= version && self.state == RowState::Excerpt
    }

    fn has_row_at(&self, version: Version) -> bool {
        self.version <= version && matches!(self.state, RowState::Present | RowState::Absent)
    }
}

/// What an entry records about its key.
#[derive(Clone, Copy)]
struct KnownRow<'a> {
    state: RowState,
    value: &'a [u8],
}

impl<'a> KnownRow<'a> {
    const UNKNOWN: Self = Self { state: RowState::Unknown, value: &[] };

    fn new(value: Option<&'a [u8]>) -> Self {
        match value {
            Some(value) if value.len() <= MAX_VALUE_BYTES => Self { state: RowState::Present, value },
            Some(_) => Self::UNKNOWN,
            None => Self { state: RowState::Absent, value: &[] },
        }
    }

    /// Returns `None` if `excerpt` is too large to save anything.
    fn from_excerpt(excerpt: &'a [u8]) -> Option<Self> {
        Some(Self { state: RowState::Excerpt, value: excerpt }).filter(|row| !row.is_large())
    }

    fn is_large(&self) -> bool {
        self.value.len() > MAX_SMALL_VALUE_BYTES
    }

    /// Returns the part of the value that belongs in `ResidentRows::data`.
    fn get_small_value(&self) -> &'a [u8] {
        if self.is_large() { &[] } else { self.value }
    }
}

/// Returns the first 15 bytes of `key`, padded with zeros, and then its length up to 16. Only longer keys can tie.
#[inline]
fn build_prefix(key: &[u8]) -> u128 {
    let (mut prefix, length) = ([0; PREFIX_BYTES], key.len().min(PREFIX_BYTES));
    prefix[..length].copy_from_slice(&key[..length]);
    prefix[PREFIX_BYTES - 1] = length as u8;
    u128::from_be_bytes(prefix)
}

/// The probes of one step are independent, so their cache misses overlap, unlike those of a binary search.
#[inline]
fn count_lower_entries(entries: &[Entry], prefix: u128) -> usize {
    let (mut start, mut end) = (0, entries.len());
    while start < end {
        let stride = (end - start).div_ceil(SEARCH_FANOUT);
        let lower_count = entries[start..end].iter().step_by(stride).filter(|entry| entry.prefix < prefix).count();
        if lower_count == 0 {
            break;
        }
        (start, end) = (start + (lower_count - 1) * stride + 1, end.min(start + lower_count * stride));
    }
    start
}

/// Allocators round a size up to one of four per power of two, so the rest of that size is spare capacity.
fn round_to_size_class(size_bytes: usize) -> usize {
    size_bytes.next_multiple_of(size_bytes.next_power_of_two().div_ceil(8))
}

#[derive(Default)]
pub(super) struct ResidentRows {
    entries: Vec<Entry>,
    /// Includes replaced rows, until it is full or the entries age.
    data: Vec<u8>,
    /// The part of `data` that entries refer to.
    row_bytes: usize,
    large_values: LargeValues,
    /// The growth since the entries last aged, including the insertions that did not fit.
    added_bytes: usize,
    /// Likewise. An insertion that does not fit counts as enough.
    read_count: u8,
    /// Above this, insertions are rejected.
    max_row_bytes: usize,
    complete_version: Version,
    /// The last one that deleted a row. A gap that is empty now has been empty since then.
    deletion_version: Version,
    /// Exists only while the keyspace has concurrent transactions.
    history: Option<Box<History>>,
    /// Set once a read has requested excerpts.
    build_excerpt: Option<ExcerptBuilder>,
}

impl ResidentRows {
    pub fn new(max_row_bytes: usize) -> Self {
        Self { max_row_bytes, ..Self::default() }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let history_bytes = self.history.as_ref().map_or(0, |history| history.size_bytes);
        self.data.capacity()
            + self.entries.capacity() * size_of::<Entry>()
            + self.large_values.get_memory_bytes()
            + history_bytes
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    fn get_used_bytes(&self) -> usize {
        self.row_bytes + self.large_values.get_memory_bytes()
    }

    fn get_value(&self, entry: &Entry) -> &[u8] {
        match entry.value.get_large_id() {
            Some(id) => self.large_values.get_value(id),
            None => &self.data[entry.get_value_offset()..entry.get_row_range().end],
        }
    }

    fn share_value(&self, entry: &Entry) -> Bytes {
        match entry.value.get_large_id() {
            Some(id) => self.large_values.get_value(id).clone(),
            None => Bytes::copy_from_slice(self.get_value(entry)),
        }
    }

    /// Starts to load the entries with which every search begins.
    pub fn prefetch_entries(&self) {
        let stride = self.entries.len().div_ceil(SEARCH_FANOUT).max(1);
        self.entries.iter().step_by(stride).for_each(|entry| prefetch_memory(&entry.prefix));
    }

    /// Returns the index of the entry for `key`, or else the index at which it belongs.
    #[inline]
    fn find_entry(&self, key: &[u8]) -> Result<usize, usize> {
        let prefix = build_prefix(key);
        let start = count_lower_entries(&self.entries, prefix);
        if self.entries.get(start).is_none_or(|entry| entry.prefix != prefix) {
            return Err(start);
        }
        if key.len() < PREFIX_BYTES {
            return Ok(start);
        }
        let later_entries = &self.entries[start..];
        let ties = &later_entries[..later_entries.partition_point(|entry| entry.prefix == prefix)];
        let result = ties.binary_search_by(|entry| self.data[entry.get_key_range()].cmp(key));
        result.map(|index| start + index).map_err(|index| start + index)
    }

    /// Returns the entry before `index`, if the gap between the two is empty.
    fn find_gap_start(&mut self, index: usize) -> Option<&mut Entry> {
        self.entries[..index].last_mut().filter(|entry| entry.is_gap_empty)
    }

    /// Returns whether the set knows the next key below `key` if `is_reverse`, or else the next one above it.
    pub fn knows_neighbour(&self, key: &[u8], is_reverse: bool) -> bool {
        let gap_end = self.find_entry(key).map_or_else(|index| index, |index| index + usize::from(!is_reverse));
        self.entries[..gap_end].last().is_some_and(|entry| entry.is_gap_empty)
    }

    fn is_gap_empty_at(&self, entry: &Entry, version: Version) -> bool {
        entry.is_gap_empty && entry.version.min(self.deletion_version) <= version
    }

    /// Returns `None` if the row is unknown at `version`, and `Some(None)` if it is absent.
    pub fn get(&mut self, key: &[u8], version: Version) -> Option<Option<Bytes>> {
        self.read_found_entry(self.find_entry(key), key, version, false)
    }

    /// Like `get`, but returns a sufficient excerpt if that is all that the set has.
    pub fn get_excerpt(&mut self, key: &[u8], request: ExcerptRequest<'_>, version: Version) -> Option<Option<Bytes>> {
        self.build_excerpt = Some(request.build);
        let result = self.find_entry(key);
        let Some(index) = result.ok().filter(|index| {
            let entry = &self.entries[*index];
            entry.is_excerpt_at(version) && (request.is_sufficient)(self.get_value(entry))
        }) else {
            return self.read_found_entry(result, key, version, true);
        };
        self.read_count = self.read_count.saturating_add(1);
        self.entries[index].record_hit(Content::Excerpt);
        Some(Some(self.share_value(&self.entries[index])))
    }

    /// `result` is that of `find_entry`.
    #[inline]
    fn read_found_entry(
        &mut self,
        result: Result<usize, usize>,
        key: &[u8],
        version: Version,
        accepts_excerpt: bool,
    ) -> Option<Option<Bytes>> {
        self.read_count = self.read_count.saturating_add(1);
        match result {
            Ok(index) if self.entries[index].version > version => {
                self.entries[index].idle_count = 0;
                self.history.as_ref()?.find_row(key, version)
            }
            Ok(index) => {
                let entry = Some(&mut self.entries[index]).filter(|entry| entry.has_row_at(version))?;
                entry.record_hit(match entry.get_content() {
                    Content::LargeValue if accepts_excerpt => Content::Excerpt,
                    content => content,
                });
                let entry = *entry;
                prefetch_start(self.get_value(&entry), MAX_SMALL_VALUE_BYTES);
                Some((entry.state == RowState::Present).then(|| self.share_value(&entry)))
            }
            Err(index) => {
                self.entries[..index].last().filter(|entry| self.is_gap_empty_at(entry, version))?;
                self.entries[index - 1..=index].iter_mut().for_each(|entry| entry.record_hit(Content::Key));
                Some(None)
            }
        }
    }

    /// Appends the result of the scan at `version`. Returns `false`, and appends nothing, if a part of it is unknown.
    pub fn scan(&mut self, range: ScanRange<'_>, version: Version, rows: &mut Vec<(Bytes, Bytes)>) -> bool {
        self.read_count = self.read_count.saturating_add(1);
        let Some((indexes, bounding_indexes)) = self.find_scanned_entries(range, version) else { return false };
        for index in bounding_indexes {
            let entry = &mut self.entries[index];
            entry.record_hit(if indexes.contains(&index) { entry.get_content() } else { Content::Key });
        }
        let entries = self.entries[indexes].iter().filter(|entry| entry.state == RowState::Present);
        let mut buffer = BytesMut::with_capacity(entries.clone().map(|entry| entry.get_row_range().len()).sum());
        entries.clone().for_each(|entry| buffer.extend_from_slice(&self.data[entry.get_row_range()]));
        let (mut buffer, initial_row_count) = (buffer.freeze(), rows.len());
        rows.extend(entries.map(|entry| {
            let key = buffer.split_to(entry.key_length.into());
            match entry.value.get_large_id() {
                Some(id) => (key, self.large_values.get_value(id).clone()),
                None => (key, buffer.split_to(entry.value.get_small_length())),
            }
        }));
        if range.is_reverse {
            rows[initial_row_count..].reverse();
        }
        true
    }

    /// Returns the entries that a scan visits, and the same with those that bound its outermost gaps.
    fn find_scanned_entries(&self, range: ScanRange<'_>, version: Version) -> Option<(Range<usize>, Range<usize>)> {
        let (start, end) = (self.find_entry(range.start), self.find_entry(range.end));
        let (Ok(start_index) | Err(start_index), Ok(end_index) | Err(end_index)) = (start, end);
        let (mut indexes, mut remaining_count) = (start_index..end_index, range.limit);
        while remaining_count > 0
            && let Some(index) = range.take_next(&mut indexes)
        {
            let entry = Some(&self.entries[index]).filter(|entry| entry.has_row_at(version))?;
            prefetch_memory(&self.data[entry.get_row_range()]);
            remaining_count -= usize::from(entry.state == RowState::Present);
        }
        let is_exhausted = remaining_count > 0;
        let visited = if range.is_reverse { indexes.end..end_index } else { start_index..indexes.start };
        let has_lower_gap = start.is_err() && (is_exhausted || !range.is_reverse);
        let has_upper_gap = is_exhausted || range.is_reverse;
        let gaps = visited.start.checked_sub(has_lower_gap.into())?..visited.end - usize::from(!has_upper_gap);
        let is_complete = self.entries[gaps.clone()].iter().all(|entry| self.is_gap_empty_at(entry, version));
        is_complete.then_some((visited, gaps.start..gaps.end + 1))
    }

    /// Call it before each `write_row` while older snapshots exist, so that they still find the row.
    pub fn keep_replaced_row(&mut self, key: &[u8], version: Version) {
        let entry = self.find_entry(key).ok().map(|index| self.entries[index]);
        if let Some(entry) = entry.filter(|entry| entry.has_row_at(version - 1)) {
            let value = (entry.state == RowState::Present).then(|| self.share_value(&entry));
            self.history.get_or_insert_default().add_row(key, value, entry.version..version);
        }
    }

    pub fn discard_replaced_rows(&mut self) {
        self.history = None;
    }

    /// Records a change of the newest `version`. Returns whether the key has got a new entry.
    pub fn write_row(&mut self, key: &[u8], value: Option<&[u8]>, version: Version, insertion: Insertion) -> bool {
        let mut row = KnownRow::new(value);
        if value.is_none() {
            self.deletion_version = version;
        }
        match self.find_entry(key) {
            Ok(index) => {
                let growth_bytes = row.value.len().saturating_sub(self.get_value(&self.entries[index]).len());
                if row.state == RowState::Unknown || (growth_bytes > 0 && !self.check_capacity(0, growth_bytes)) {
                    (row, self.complete_version) = (KnownRow::UNKNOWN, version);
                }
                if self.entries[index].state != row.state {
                    self.entries[index].usage = Usage::new(Origin::Write);
                }
                self.replace_row(index, key, row, version);
                false
            }
            Err(index) => {
                let should_insert = match insertion {
                    Insertion::Always => true,
                    Insertion::WithinEmptyGap => self.find_gap_start(index).is_some(),
                    Insertion::Never => false,
                };
                let should_insert = should_insert && self.check_row_capacity(key, row);
                if should_insert {
                    self.insert_entry(index, key, row, version, Origin::Write);
                } else {
                    self.complete_version = version;
                    self.find_gap_start(index).into_iter().for_each(|entry| entry.is_gap_empty = false);
                }
                should_insert
            }
        }
    }

    /// Records the result of a point read at `version`.
    pub fn add_row(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        if version >= self.complete_version && self.check_row_capacity(key, KnownRow::new(value)) {
            self.merge_row(key, KnownRow::new(value), version, Origin::Read);
        }
    }

    /// Like `add_row`, but keeps only a sufficient excerpt of a large value if there is one.
    pub fn add_excerpt(&mut self, key: &[u8], value: Option<&[u8]>, request: ExcerptRequest<'_>, version: Version) {
        let large_value = value.filter(|value| value.len() > MAX_SMALL_VALUE_BYTES);
        let excerpt = large_value.and_then(|value| (request.build)(key, value));
        match excerpt.as_deref().filter(|excerpt| (request.is_sufficient)(excerpt)).and_then(KnownRow::from_excerpt) {
            Some(row) if version >= self.complete_version && self.check_row_capacity(key, row) => {
                self.merge_row(key, row, version, Origin::Read);
            }
            Some(_) => {}
            None => self.add_row(key, value, version),
        }
    }

    /// Records the result of a scan at `version`. Returns whether it fitted.
    pub fn add_scan(&mut self, range: ScanRange<'_>, rows: &[(Bytes, Bytes)], version: Version) -> bool {
        self.merge_scan(range, rows, version, |_| Origin::Read)
    }

    /// Like `add_scan`, for a scan that began at a miss.
    pub fn add_neighbours(&mut self, range: ScanRange<'_>, rows: &[(Bytes, Bytes)], version: Version) -> bool {
        self.merge_scan(range, rows, version, |index| Origin::Neighbour(get_neighbour_class(range.is_reverse, index)))
    }

    /// `get_origin` receives an index in `rows`.
    fn merge_scan(
        &mut self,
        range: ScanRange<'_>,
        rows: &[(Bytes, Bytes)],
        version: Version,
        get_origin: impl Fn(usize) -> Origin,
    ) -> bool {
        let keys = rows.iter().map(|(key, _)| &key[..]).chain([range.start, range.end]);
        let size_bytes = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        if version < self.complete_version
            || keys.map(<[u8]>::len).max() > Some(MAX_KEY_BYTES)
            || !self.check_capacity(rows.len() + 2, size_bytes)
        {
            return false;
        }
        let new_rows = rows.iter().enumerate().map(|(index, (key, value))| (&key[..], &value[..], get_origin(index)));
        match range.is_reverse {
            true => self.merge_rows(new_rows.rev(), version),
            false => self.merge_rows(new_rows, version),
        }
        let last_key = rows.last().filter(|_| rows.len() == range.limit).map(|(key, _)| &key[..]);
        let lowest_row = if range.is_reverse { rows.last() } else { rows.first() };
        let start_index = match last_key.filter(|_| range.is_reverse).or(lowest_row.map(|(key, _)| &key[..])) {
            Some(key) if key == range.start || (range.is_reverse && last_key.is_some()) => self.add_bound(key),
            _ => self.merge_row(range.start, KnownRow::new(None), version, Origin::Bound),
        };
        let end_index = self.add_bound(last_key.filter(|_| !range.is_reverse).unwrap_or(range.end));
        for entry in &mut self.entries[start_index..end_index] {
            let is_absent = entry.state == RowState::Unknown
                && rows.iter().all(|(key, _)| *key != self.data[entry.get_key_range()]);
            if is_absent || !entry.is_gap_empty {
                entry.version = entry.version.max(version);
            }
            (entry.state, entry.is_gap_empty) = (if is_absent { RowState::Absent } else { entry.state }, true);
            entry.idle_count = 0;
        }
        true
    }

    /// Returns the index of the entry for `key`. If that knows its row, it is not older than the read at `version`.
    fn merge_row(&mut self, key: &[u8], row: KnownRow<'_>, version: Version, origin: Origin) -> usize {
        let result = self.find_entry(key);
        match result {
            Ok(index) if self.entries[index].state == RowState::Unknown => {
                self.replace_row(index, key, row, version);
                self.entries[index].usage = Usage::new(origin);
            }
            Ok(index) if self.entries[index].is_excerpt_at(version) && row.state == RowState::Present => {
                self.replace_row(index, key, row, self.entries[index].version);
                self.entries[index].usage = Usage::new(origin);
                self.entries[index].usage.record_partial_hit();
            }
            // Otherwise a scan that lacks one row would make its other rows look unused.
            Ok(index) if matches!(origin, Origin::Read) => self.entries[index].usage.record_hit(),
            Ok(_) => {}
            Err(index) => self.insert_entry(index, key, row, version, origin),
        }
        result.unwrap_or_else(|index| index)
    }

    /// Like `merge_row` for each of the ascending `rows`, but moves the later entries once for each gap that receives rows.
    fn merge_rows<'a>(&mut self, rows: impl Iterator<Item = (&'a [u8], &'a [u8], Origin)> + Clone, version: Version) {
        // `append_row` must not move the rows of entries that are not in `entries` yet.
        self.reserve_bytes(
            rows.clone().map(|(key, value, _)| key.len() + KnownRow::new(Some(value)).get_small_value().len()).sum(),
        );
        let (mut rows, mut new_entries) = (rows.peekable(), Vec::new());
        while let Some(&(key, value, origin)) = rows.peek() {
            let Err(index) = self.find_entry(key) else {
                self.merge_row(key, KnownRow::new(Some(value)), version, origin);
                rows.next();
                continue;
            };
            let next_key_range = self.entries.get(index).map(Entry::get_key_range);
            while let Some((key, value, origin)) =
                rows.next_if(|(key, ..)| next_key_range.clone().is_none_or(|range| key[..] < self.data[range]))
            {
                new_entries.push(self.build_entry(index, key, KnownRow::new(Some(value)), version, origin));
            }
            self.reserve_entries(new_entries.len());
            self.entries.splice(index..index, new_entries.drain(..));
        }
    }

    /// Returns the index of the entry for `key`, which it adds if there is none.
    fn add_bound(&mut self, key: &[u8]) -> usize {
        let index = self.find_entry(key).unwrap_or_else(|index| {
            let row = if self.find_gap_start(index).is_some() { KnownRow::new(None) } else { KnownRow::UNKNOWN };
            self.insert_entry(index, key, row, 0, Origin::Bound);
            index
        });
        self.entries[index].idle_count = 0;
        index
    }

    fn check_row_capacity(&mut self, key: &[u8], row: KnownRow<'_>) -> bool {
        key.len() <= MAX_KEY_BYTES
            && row.state != RowState::Unknown
            && self.check_capacity(1, key.len() + row.value.len())
    }

    /// Returns whether the entries fit. If not, they still count as growth, so that a full set ages and evicts entries.
    fn check_capacity(&mut self, entry_count: usize, size_bytes: usize) -> bool {
        let has_capacity = self.entries.len() + entry_count <= MAX_ENTRY_COUNT
            && self.get_used_bytes() + size_bytes < self.max_row_bytes;
        if !has_capacity {
            self.added_bytes += size_bytes + entry_count * size_of::<Entry>();
            self.read_count = MIN_AGING_READ_COUNT;
        }
        has_capacity
    }

    fn insert_entry(&mut self, index: usize, key: &[u8], row: KnownRow<'_>, version: Version, origin: Origin) {
        let entry = self.build_entry(index, key, row, version, origin);
        self.reserve_entries(1);
        self.entries.insert(index, entry);
    }

    /// Stores the row of an entry that belongs at `index`. If the entry splits an empty gap, both parts stay empty.
    fn build_entry(&mut self, index: usize, key: &[u8], row: KnownRow<'_>, version: Version, origin: Origin) -> Entry {
        let gap_version = self.find_gap_start(index).map(|gap_start| gap_start.version);
        let offset = self.append_row(key, row.get_small_value());
        self.row_bytes += key.len() + row.get_small_value().len();
        self.added_bytes += key.len() + row.value.len() + size_of::<Entry>();
        Entry {
            prefix: build_prefix(key),
            offset,
            version: version.max(gap_version.unwrap_or(0)),
            value: self.locate_value(row),
            usage: Usage::new(origin),
            key_length: key.len() as u8,
            state: row.state,
            is_gap_empty: gap_version.is_some(),
            idle_count: 0,
        }
    }

    /// Also stores the value of `row`, if it is large.
    fn locate_value(&mut self, row: KnownRow<'_>) -> ValueLocation {
        if row.is_large() {
            self.large_values.add_value(row.value)
        } else {
            ValueLocation::from_small_length(row.value.len())
        }
    }

    fn reserve_entries(&mut self, count: usize) {
        let length = self.entries.len();
        if length + count > self.entries.capacity() {
            self.entries.reserve_exact(round_to_size_class(length + count + MIN_GROWTH_ENTRY_COUNT) - length);
        }
    }

    /// May move the rows.
    fn reserve_bytes(&mut self, size_bytes: usize) {
        if self.data.capacity() - self.data.len() < size_bytes {
            self.compact_rows(size_bytes);
        }
    }

    /// Reads `key` only if the value grows.
    fn replace_row(&mut self, index: usize, key: &[u8], row: KnownRow<'_>, version: Version) {
        let (previous, value) = (self.entries[index], row.get_small_value());
        self.added_bytes += row.value.len().saturating_sub(self.get_value(&previous).len());
        if value.len() <= previous.value.get_small_length() {
            self.data[previous.get_value_offset()..][..value.len()].copy_from_slice(value);
        } else {
            self.entries[index].offset = self.append_row(key, value);
        }
        self.row_bytes = self.row_bytes + value.len() - previous.value.get_small_length();
        previous.value.get_large_id().into_iter().for_each(|id| self.large_values.remove_value(id));
        let location = self.locate_value(row);
        let entry = &mut self.entries[index];
        (entry.state, entry.value) = (row.state, location);
        (entry.version, entry.idle_count) = (entry.version.max(version), 0);
    }

    /// Returns the offset of the row. May move the other rows.
    fn append_row(&mut self, key: &[u8], value: &[u8]) -> u32 {
        self.reserve_bytes(key.len() + value.len());
        let offset = self.data.len() as u32;
        self.data.extend_from_slice(key);
        self.data.extend_from_slice(value);
        offset
    }

    fn get_compact_capacity(&self, reserved_bytes: usize) -> usize {
        let growth_bytes = MIN_GROWTH_BYTES.min(self.max_row_bytes).max(self.row_bytes / 16);
        round_to_size_class(self.row_bytes + reserved_bytes + growth_bytes)
    }

    /// Copies the rows, in the order of their keys, to a buffer that has spare capacity after `reserved_bytes`.
    fn compact_rows(&mut self, reserved_bytes: usize) {
        let mut data = Vec::with_capacity(self.get_compact_capacity(reserved_bytes));
        prefetch_start(&*self.data, MAX_PREFETCH_BYTES);
        // Most rows are still adjacent since the last call, and are copied together.
        let mut uncopied = 0..0;
        for entry in &mut self.entries {
            let row = entry.get_row_range();
            if row.start != uncopied.end {
                data.extend_from_slice(&self.data[std::mem::replace(&mut uncopied, row.start..row.start)]);
            }
            entry.offset = (data.len() + uncopied.len()) as u32;
            uncopied.end = row.end;
        }
        data.extend_from_slice(&self.data[uncopied]);
        self.data = data;
    }
}
