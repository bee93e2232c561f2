//! The layout of a database's keys, and shared access to them during one statement.
//!
//! | Key | Value |
//! | --- | --- |
//! | `00 03` | the latest generated timestamp, as 8 big-endian bytes |
//! | `00 04` to `00 07` | the change history |
//! | `00 09` | exists once a document was deleted without an event in that history |
//! | `00 0A`, a shard | when the database left that shard, for the region feed's erasure |
//! | `00 08` | the archived state that a restore has created the database from |
//! | `01` | the definitions of all collections and indexes |
//! | `01`, a random number | a change to the statistics, in the format version of the definitions |
//! | collection prefix, encoded `_id` | the document |
//! | unique index prefix, encoded fields | the document's key, as in `index_entry` |
//! | other index prefix, encoded fields, encoded `_id` | the same |
//!
//! Collections and indexes share one range of ids. The prefix of an id below 0xC0 is that byte, and any other has
//! two bytes.

mod read_ahead;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hearthdb_document::key_encoding::{KeyBuffer, advance_past_prefix};
use hearthdb_document::{CommandError, ErrorCode, MAX_NONBLOCKING_INPUT_BYTES, Projection, ResourceMeter, Result};
use read_ahead::ReadAhead;

use crate::excerpt::is_excerpt_sufficient;
use crate::metadata::{END_POSITION, Metadata, Position};
use crate::{Interrupt, KeyValueAccess};

pub(crate) const TIMESTAMP_KEY: &[u8] = &[0x00, 0x03];
pub const RESTORE_SOURCE_KEY: &[u8] = &[0x00, 0x08];
pub const METADATA_KEY: &[u8] = &[0x01];
pub(crate) const MAX_KEY_BYTES: usize = 16 << 10;
pub(crate) const ID_RANGE: Range<u16> = 2..0x3F00;

const FIRST_BATCH_ROWS: usize = 32;
const MAX_BATCH_ROWS: usize = 1024;
/// With keys of `MAX_KEY_BYTES`, this bounds the work and the memory between two accounts to 4 MiB.
const MAX_BORROWED_ROWS: usize = 256;
/// Batches stop growing when the next one would have about this size.
const TARGET_BATCH_BYTES: usize = 1 << 20;

pub(crate) fn encode_prefix(id: u16) -> KeyBuffer {
    if id < 0xC0 { KeyBuffer::from_slice(&[id as u8]) } else { KeyBuffer::from_slice(&(0xC000 | id).to_be_bytes()) }
}

pub(crate) fn decode_prefix(key: &[u8]) -> u16 {
    if key[0] < 0xC0 { key[0].into() } else { u16::from_be_bytes([key[0], key[1]]) & !0xC000 }
}

/// Returns whether `key` is that of a document or an index entry.
#[inline]
pub fn is_data_key(key: &[u8]) -> bool {
    key.first() > METADATA_KEY.first()
}

/// The remaining work of one step, in written bytes or their equivalent in time.
pub(crate) struct StepBudget(Cell<usize>);

impl StepBudget {
    pub fn new(budget_bytes: usize) -> Self {
        Self(Cell::new(budget_bytes.max(1)))
    }

    pub fn charge_write(&self, row_bytes: usize) {
        self.0.update(|remaining_bytes| remaining_bytes.saturating_sub(192 + row_bytes));
    }

    pub fn charge_read(&self, row_bytes: usize) {
        self.0.update(|remaining_bytes| remaining_bytes.saturating_sub(16 + row_bytes / 16));
    }

    pub fn is_exhausted(&self) -> bool {
        self.0.get() == 0
    }
}

#[derive(Clone, Debug)]
pub(crate) struct KeyRange {
    pub start: KeyBuffer,
    /// The exclusive end, or `None` if the range is the single key `start`.
    pub end: Option<KeyBuffer>,
}

impl KeyRange {
    pub fn from_prefix(prefix: KeyBuffer) -> Self {
        let mut end = KeyBuffer::from_slice(&prefix);
        advance_past_prefix(&mut end);
        Self { start: prefix, end: Some(end) }
    }

    pub fn get_key_bytes(&self) -> usize {
        self.start.len() + self.end.as_ref().map_or(0, KeyBuffer::len)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowVersion {
    Current,
    /// See `KeyValueAccess::scan_cursor_snapshot`.
    CursorSnapshot,
}

/// Turns an `Interrupt` into an error that unwinds the statement, and fails every later call, so that code which
/// handles errors cannot lose the interrupt.
pub(crate) struct Keyspace<'a> {
    access: RefCell<&'a mut dyn KeyValueAccess>,
    is_interrupted: Cell<bool>,
    has_written: Cell<bool>,
    read_ahead: RefCell<Option<ReadAhead>>,
}

impl<'a> Keyspace<'a> {
    pub fn new(access: &'a mut dyn KeyValueAccess) -> Self {
        Self {
            access: RefCell::new(access),
            is_interrupted: Cell::new(false),
            has_written: Cell::new(false),
            read_ahead: RefCell::new(None),
        }
    }

    /// Lets `get` read more rows than it returns. The statement must be outside a transaction, and write no more data.
    #[inline]
    pub fn allow_read_ahead(&self) {
        self.read_ahead.replace(Some(ReadAhead::default()));
    }

    /// Returns whether `put` or `delete` has run since the previous call.
    pub fn take_write_flag(&self) -> bool {
        self.has_written.take()
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.get()
    }

    #[inline(always)]
    fn call_access<T>(&self, call: impl FnOnce(&mut dyn KeyValueAccess) -> Result<T, Interrupt>) -> Result<T> {
        let result = if self.is_interrupted() { Err(Interrupt) } else { call(*self.access.borrow_mut()) };
        result.map_err(|Interrupt| self.record_interrupt())
    }

    #[cold]
    fn record_interrupt(&self) -> CommandError {
        self.is_interrupted.set(true);
        CommandError::new(ErrorCode::Interrupted, String::new())
    }

    #[inline(always)]
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.get_for_projection(key, None)
    }

    /// Like `get`, but a document may lack the values of the fields that `projection` ignores.
    #[inline(always)]
    pub fn get_for_projection(&self, key: &[u8], projection: Option<&Projection<'_>>) -> Result<Option<Bytes>> {
        let read_point = |access: &mut dyn KeyValueAccess| match projection {
            None => access.get(truncate_key(key)),
            Some(projection) => access.get_excerpt(truncate_key(key), &|row| is_excerpt_sufficient(row, projection)),
        };
        self.call_access(|access| {
            let result = match &mut *self.read_ahead.borrow_mut() {
                Some(read_ahead) if is_data_key(key) && key.len() <= MAX_KEY_BYTES => {
                    read_ahead.read_row(access, key, read_point)
                }
                _ => read_point(access),
            };
            if matches!(&result, Ok(Some(value)) if value.len() > MAX_NONBLOCKING_INPUT_BYTES) {
                access.begin_blocking_call()?;
            }
            result
        })
    }

    pub fn get_without_validation(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.call_access(|access| access.get_without_validation(key))
    }

    /// Returns the definitions that the caller remembers, or else passes their row to `parse`.
    #[inline]
    pub fn read_metadata(&self, parse: impl FnOnce(&[u8]) -> Result<Arc<Metadata>>) -> Result<Arc<Metadata>> {
        if let Some(metadata) = self.access.borrow_mut().get_known_definitions().and_then(|known| known.0.upgrade()) {
            return Ok(metadata);
        }
        let metadata = parse(&self.get(METADATA_KEY)?.unwrap_or_default())?;
        if let Some(known) = self.access.borrow_mut().get_known_definitions() {
            known.0 = Arc::downgrade(&metadata);
        }
        Ok(metadata)
    }

    /// Precedes the first pass over a command or a row.
    #[inline]
    pub fn check_input_size(&self, input: &[u8]) -> Result<()> {
        if input.len() > MAX_NONBLOCKING_INPUT_BYTES { self.begin_blocking_call() } else { Ok(()) }
    }

    pub fn put(&self, key: Bytes, value: Bytes) -> Result<()> {
        debug_assert!(self.read_ahead.borrow().is_none() || !is_data_key(&key), "`put` follows `allow_read_ahead`");
        self.has_written.set(true);
        self.call_access(|access| access.put(key, value))
    }

    pub fn put_index_entry(&self, key: Bytes, value: Bytes) -> Result<()> {
        self.call_access(|access| access.put_index_entry(key, value))
    }

    pub fn delete(&self, key: Bytes) -> Result<()> {
        self.has_written.set(true);
        self.call_access(|access| access.delete(key))
    }

    pub fn append_feed_event(&self, event: &[u8]) -> Result<()> {
        self.call_access(|access| access.append_feed_event(event))
    }

    pub fn set_savepoint(&self) {
        self.access.borrow_mut().set_savepoint();
    }

    pub fn roll_back_to_savepoint(&self) {
        self.access.borrow_mut().roll_back_to_savepoint();
    }

    #[inline]
    pub fn report_plan(&self, summary: &dyn std::fmt::Display) {
        self.access.borrow_mut().report_plan(summary);
    }

    /// Passes the rows of `range` to `visit`, which may write. If `visit` returns false, narrows `range` to the rows
    /// that remain, and returns whether there can be any. The first read has at most `expected_count` rows, because
    /// each row that is read can cause a conflict.
    #[inline]
    pub fn visit_rows(
        &self,
        range: &mut KeyRange,
        is_reverse: bool,
        expected_count: usize,
        visit: impl FnMut(&[u8], Bytes) -> Result<bool>,
    ) -> Result<bool> {
        self.visit_rows_at(RowVersion::Current, range, is_reverse, expected_count, visit)
    }

    #[inline]
    pub fn visit_rows_at(
        &self,
        version: RowVersion,
        range: &mut KeyRange,
        is_reverse: bool,
        expected_count: usize,
        mut visit: impl FnMut(&[u8], Bytes) -> Result<bool>,
    ) -> Result<bool> {
        if version == RowVersion::CursorSnapshot && range.end.is_none() {
            range.end.insert(range.start.clone()).push(0);
        }
        let (start, Some(end)) = (&mut range.start, &mut range.end) else {
            self.get(&range.start)?.map(|value| visit(&range.start, value)).transpose()?;
            return Ok(false);
        };
        let mut batch_rows = expected_count.clamp(1, FIRST_BATCH_ROWS);
        let mut rows = Vec::with_capacity(batch_rows.min(16));
        while truncate_key(start) < truncate_key(end) {
            let is_complete = self.call_access(|access| {
                let (start, end) = (truncate_key(start), truncate_key(end));
                match version {
                    RowVersion::Current => access.scan_batch(start, end, is_reverse, batch_rows, &mut rows),
                    RowVersion::CursorSnapshot => {
                        access.scan_cursor_snapshot(start, end, is_reverse, batch_rows, &mut rows)
                    }
                }
            })?;
            let row_count = rows.len();
            assert!(is_complete || row_count > 0, "an incomplete scan has returned no row");
            let mut batch_bytes = 0;
            for (index, (key, value)) in rows.drain(..).enumerate() {
                batch_bytes += key.len() + value.len();
                self.check_input_size(&value)?;
                let accepts_more = visit(&key, value)?;
                let is_last = index + 1 == row_count;
                if is_last && is_complete {
                    return Ok(false);
                }
                match is_reverse {
                    _ if accepts_more && !is_last => continue,
                    true => *end = KeyBuffer::from_slice(&key),
                    false => {
                        *start = KeyBuffer::from_slice(&key);
                        start.push(0);
                    }
                }
                if !accepts_more {
                    return Ok(true);
                }
            }
            let Some(target_rows) = (TARGET_BATCH_BYTES * row_count).checked_div(batch_bytes) else { break };
            batch_rows = target_rows.clamp(1, MAX_BATCH_ROWS.min(4 * batch_rows));
        }
        Ok(false)
    }

    /// Lends the next `count` index entries of `range` to `visit`, or `MAX_BORROWED_ROWS` if that is less, and narrows `range` to
    /// the others. Returns whether there can be any. `visit` cannot use the keyspace, not even to account for its work.
    #[inline]
    pub fn visit_entry_batch(
        &self,
        range: &mut KeyRange,
        is_reverse: bool,
        count: usize,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<bool> {
        let (start, Some(end)) = (&mut range.start, &mut range.end) else {
            self.get(&range.start)?.inspect(|value| visit(&range.start, value));
            return Ok(false);
        };
        if truncate_key(start) >= truncate_key(end) {
            return Ok(false);
        }
        let (limit, mut row_count, mut last_key) = (count.clamp(1, MAX_BORROWED_ROWS), 0, None);
        self.call_access(|access| {
            access.visit_entries(truncate_key(start), truncate_key(end), is_reverse, limit, &mut |key, value| {
                row_count += 1;
                if row_count == limit {
                    last_key = Some(KeyBuffer::from_slice(key));
                }
                visit(key, value)
            })
        })?;
        let Some(mut key) = last_key else { return Ok(false) };
        if is_reverse {
            *end = key;
        } else {
            key.push(0);
            *start = key;
        }
        Ok(true)
    }

    /// Passes the rows of a collection or an index to `visit`, from the key `start` until `budget` is exhausted.
    pub fn visit_rows_from(
        &self,
        id: u16,
        start: &[u8],
        budget: &StepBudget,
        mut visit: impl FnMut(&[u8], Bytes) -> Result<()>,
    ) -> Result<Position> {
        let mut range = KeyRange::from_prefix(encode_prefix(id));
        range.start = KeyBuffer::from_slice(start.max(&range.start));
        let mut position = Position::from_static(END_POSITION);
        self.visit_rows(&mut range, false, usize::MAX, |key, value| {
            if budget.is_exhausted() {
                position = Position::copy_from_slice(key);
                return Ok(false);
            }
            budget.charge_read(key.len() + value.len());
            visit(key, value).map(|()| true)
        })?;
        Ok(position)
    }

    /// Returns the first key of `ids`, which must ascend, that is not below `start`, or else `END_POSITION`.
    pub fn find_next_position(&self, ids: impl IntoIterator<Item = u16>, start: &[u8]) -> Result<Position> {
        let exhausted_budget = StepBudget(Cell::new(0));
        for id in ids {
            let position = self.visit_rows_from(id, start, &exhausted_budget, |_, _| Ok(()))?;
            if position != END_POSITION {
                return Ok(position);
            }
        }
        Ok(Position::from_static(END_POSITION))
    }

    pub fn has_rows(&self, id: u16) -> Result<bool> {
        self.visit_rows(&mut KeyRange::from_prefix(encode_prefix(id)), false, 1, |_, _| Ok(false))
    }
}

impl ResourceMeter for Keyspace<'_> {
    fn charge_work_ns(&self, duration_ns: u64) -> Result<()> {
        self.call_access(|access| access.charge_work_ns(duration_ns))
    }

    fn begin_blocking_call(&self) -> Result<()> {
        self.call_access(|access| access.begin_blocking_call())
    }

    fn reserve_memory(&self, total_bytes: usize) -> Result<()> {
        self.call_access(|access| access.reserve_memory(total_bytes))
    }
}

/// Shortens a bound without changing its order relative to any stored key.
#[inline]
fn truncate_key(key: &[u8]) -> &[u8] {
    &key[..key.len().min(MAX_KEY_BYTES + 1)]
}
