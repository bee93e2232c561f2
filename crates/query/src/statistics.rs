//! Exact row counts and sizes of collections and indexes.
//!
//! They come from a scan, until one such scan is long or the database nears its size limit. From then on, for at least
//! `RETENTION_MS`, the database stores them. One counter would make all writers conflict, so each statement writes its
//! changes, without reading, to a row under its random seed. The statistics are the sum of those rows, which an
//! occasional step replaces with one.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hearthdb_document::Result;
use hearthdb_document::key_encoding::KeyBuffer;
use serde::{Deserialize, Serialize};

use crate::Maintenance;
use crate::index_entry::get_document_key;
use crate::keyspace::{KeyRange, METADATA_KEY, StepBudget, decode_prefix};
use crate::metadata::{END_POSITION, Position, StatisticsState};
use crate::statement::Statement;

/// A statement that scans more rows than this for their totals starts the stored statistics.
const MAX_SCANNED_ROW_COUNT: i64 = 1000;
/// On average, one in this many rows of changes requests a compaction.
const COMPACTION_INTERVAL: u64 = 128;
/// The first compaction after this time deletes the statistics, so that one call does not slow writes forever.
const RETENTION_MS: u64 = 24 * 3600 * 1000;
/// Exceeds any database's size, and keeps the sum over all ids from overflowing.
const MAX_TOTAL: u64 = 1 << 45;

/// The keys of the rows of changes.
pub const STATISTICS_KEYS: Range<&[u8]> = &[METADATA_KEY[0], 0]..&[METADATA_KEY[0] + 1];

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowTotals {
    pub row_count: i64,
    pub key_bytes: i64,
    pub value_bytes: i64,
}

/// Totals, or changes to them, by the id of a collection or an index.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Statistics(BTreeMap<u16, RowTotals>);

/// Returns the bytes by which a statement changes the stored size, given the row that it put in `STATISTICS_KEYS`.
pub fn compute_size_change(row: &[u8]) -> i64 {
    Statistics::decode(row).map_or(0, |changes| changes.sum_bytes())
}

/// The rows that the statistics have counted since a transaction's snapshot. Its statements recorded no change to them.
pub struct CountedRows {
    pub keys: Range<Bytes>,
    pub(crate) collection_ids: Vec<u16>,
}

impl CountedRows {
    /// Returns the key and the value of the row of changes for `writes`, unless they change no total. Each write has a key in
    /// `keys`, its value in the newest state, and its new value.
    pub fn encode_changes<'a>(
        &self,
        writes: impl Iterator<Item = (&'a Bytes, Option<&'a Bytes>, Option<&'a Bytes>)>,
        seed: u64,
    ) -> Option<(Bytes, Bytes)> {
        let mut changes = Statistics::default();
        for (key, previous_value, value) in writes {
            let is_index = !self.collection_ids.contains(&decode_prefix(key));
            for (version, sign) in [(previous_value, -1), (value, 1)] {
                version.inspect(|value| changes.add_stored_row(key, value, is_index, sign));
            }
        }
        (!changes.0.is_empty()).then(|| changes.encode_row(seed))
    }
}

impl Statistics {
    fn encode_row(&self, seed: u64) -> (Bytes, Bytes) {
        let value = postcard::to_stdvec(self).expect("a map of integers has an encoding");
        ([METADATA_KEY, &seed.to_be_bytes()].concat().into(), value.into())
    }

    fn decode(row: &[u8]) -> Result<Self> {
        let statistics: Self = postcard::from_bytes(row)
            .map_err(|error| build_error!(InternalError, "cannot decode the statistics: {error}"))?;
        let mut values =
            statistics.0.values().flat_map(|totals| [totals.row_count, totals.key_bytes, totals.value_bytes]);
        if let Some(value) = values.find(|value| value.unsigned_abs() > MAX_TOTAL) {
            fail!(InternalError, "cannot decode the statistics: total={value} exceeds max_total={MAX_TOTAL}");
        }
        Ok(statistics)
    }

    fn sum_bytes(&self) -> i64 {
        self.0.values().map(|totals| totals.key_bytes + totals.value_bytes).sum()
    }

    pub fn get_totals(&self, id: u16) -> RowTotals {
        self.0.get(&id).copied().unwrap_or_default()
    }

    fn add_totals(&mut self, id: u16, added: RowTotals, sign: i64) {
        let totals = self.0.entry(id).or_default();
        totals.row_count += sign * added.row_count;
        totals.key_bytes += sign * added.key_bytes;
        totals.value_bytes += sign * added.value_bytes;
        if *totals == RowTotals::default() {
            self.0.remove(&id);
        }
    }

    /// The header of an index entry is not counted, because a deletion does not know whether its entry has one.
    fn add_stored_row(&mut self, key: &[u8], value: &[u8], is_index: bool, sign: i64) {
        self.add_row(key, if is_index { get_document_key(value) } else { value }, sign);
    }

    fn add_row(&mut self, key: &[u8], value: &[u8], sign: i64) {
        let totals = RowTotals { row_count: 1, key_bytes: key.len() as i64, value_bytes: value.len() as i64 };
        self.add_totals(decode_prefix(key), totals, sign);
    }
}

impl Statement<'_> {
    /// Returns statistics that cover at least `ids`.
    pub fn measure_rows(&self, ids: impl IntoIterator<Item = u16>) -> Result<Statistics> {
        if self.has_complete_statistics() {
            let statistics = self.sum_stored_changes(|_| Ok(()))?;
            for id in ids {
                let RowTotals { row_count, key_bytes, value_bytes } = statistics.get_totals(id);
                if row_count.min(key_bytes).min(value_bytes) < 0 {
                    fail!(InternalError, "the stored statistics of id={id} are negative");
                }
            }
            return Ok(statistics);
        }
        let mut statistics = Statistics::default();
        self.scan_totals(ids, &[], usize::MAX, &mut statistics)?;
        if statistics.0.values().map(|totals| totals.row_count).sum::<i64>() > MAX_SCANNED_ROW_COUNT {
            self.maintenance.set(Some(Maintenance::StartStatistics));
        }
        Ok(statistics)
    }

    pub fn read_stored_size(&self) -> Result<Option<u64>> {
        let statistics = self.has_complete_statistics().then(|| self.sum_stored_changes(|_| Ok(()))).transpose()?;
        Ok(statistics.map(|statistics| (statistics.sum_bytes() + self.statistics_changes.borrow().sum_bytes()) as u64))
    }

    fn has_complete_statistics(&self) -> bool {
        self.borrow_metadata().get_progress().statistics.as_ref().is_some_and(|state| state.position == END_POSITION)
    }

    /// Accounts for a row that was added, with `sign` 1, or removed, with `sign` -1.
    #[inline]
    pub fn record_row_change(&self, key: &[u8], value: &[u8], sign: i64) {
        if self.borrow_metadata().get_progress().statistics.as_ref().is_some_and(|state| *key < *state.position) {
            self.statistics_changes.borrow_mut().add_row(key, value, sign);
        }
    }

    /// Writes the changes that the statement has recorded. It must be the statement's last action.
    #[inline]
    pub fn store_statistics_changes(&self) -> Result<()> {
        let (changes, seed) = (self.statistics_changes.borrow(), self.context.random_seed);
        if changes.0.is_empty() {
            return Ok(());
        }
        if seed.is_multiple_of(COMPACTION_INTERVAL) {
            self.maintenance.set(Some(Maintenance::CompactStatistics));
        }
        let (key, value) = changes.encode_row(seed);
        self.keyspace.put(key, value)
    }

    /// Sets the totals of a dropped `id` to zero.
    pub fn reset_statistics(&self, id: u16) -> Result<()> {
        if self.get_metadata().get_progress().statistics.is_some() {
            let mut changes = self.statistics_changes.borrow_mut();
            changes.0.remove(&id);
            changes.add_totals(id, self.sum_stored_changes(|_| Ok(()))?.get_totals(id), -1);
        }
        Ok(())
    }

    pub fn start_statistics(&self) -> Result<()> {
        let state = StatisticsState { position: Position::new(), started_at_ms: self.context.now_ms };
        self.change_definitions(|definitions| _ = definitions.progress.statistics.get_or_insert(state))
    }

    /// Adds the next rows to statistics that do not cover the whole database yet.
    pub fn advance_statistics(&self) -> Result<()> {
        let metadata = self.get_metadata();
        let Some(state) = &metadata.get_progress().statistics else { return Ok(()) };
        let (budget_bytes, changes) = (self.context.limits.max_step_bytes, &mut self.statistics_changes.borrow_mut());
        let position = self.scan_totals(metadata.list_live_ids(), &state.position, budget_bytes, changes)?;
        self.change_definitions(|definitions| {
            definitions.progress.statistics = Some(StatisticsState { position, ..*state })
        })
    }

    pub fn compact_statistics(&self) -> Result<()> {
        let metadata = self.get_metadata();
        let Some(state) = &metadata.get_progress().statistics else { return Ok(()) };
        let stored = self.sum_stored_changes(|key| self.keyspace.delete(Bytes::copy_from_slice(key)))?;
        let is_large = stored.sum_bytes() as u64 > self.context.limits.min_measured_bytes;
        if !is_large && self.context.now_ms.abs_diff(state.started_at_ms) > RETENTION_MS {
            self.statistics_changes.take();
            return self.change_definitions(|definitions| definitions.progress.statistics = None);
        }
        stored.0.into_iter().for_each(|(id, totals)| self.statistics_changes.borrow_mut().add_totals(id, totals, 1));
        Ok(())
    }

    /// Adds the rows of `ids` from `start` on to `statistics`. The result resumes the scan if `ids` ascend.
    fn scan_totals(
        &self,
        ids: impl IntoIterator<Item = u16>,
        start: &[u8],
        budget_bytes: usize,
        statistics: &mut Statistics,
    ) -> Result<Position> {
        let budget = StepBudget::new(budget_bytes);
        let mut positions = ids.into_iter().map(|id| {
            let is_index = self.borrow_metadata().get_records().iter().all(|record| record.id != id);
            self.keyspace.visit_rows_from(id, start, &budget, |key, value| {
                statistics.add_stored_row(key, &value, is_index, 1);
                Ok(())
            })
        });
        let is_unfinished = |result: &Result<Position>| !result.as_ref().is_ok_and(|position| position == END_POSITION);
        positions.find(is_unfinished).unwrap_or(Ok(END_POSITION.into()))
    }

    fn sum_stored_changes(&self, visit_key: impl Fn(&[u8]) -> Result<()>) -> Result<Statistics> {
        let Range { start, end } = STATISTICS_KEYS;
        let mut range = KeyRange { start: KeyBuffer::from_slice(start), end: Some(KeyBuffer::from_slice(end)) };
        let mut sum = Statistics::default();
        self.keyspace.visit_rows(&mut range, false, usize::MAX, |key, value| {
            let changes = Statistics::decode(&value)?;
            changes.0.into_iter().for_each(|(id, totals)| sum.add_totals(id, totals, 1));
            visit_key(key).map(|()| true)
        })?;
        Ok(sum)
    }
}
