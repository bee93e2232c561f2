//! Deletes the session rows and the buckets whose records have all expired, one batch per commit.
//!
//! # Invariants
//! - The commit that deletes a record raises the horizon row to its position.
//! - A bucket outlives the buckets into which it has overflowed, because a lookup reaches them only through it. A pass
//!   therefore visits the keys in descending order. It runs only from cluster version 5 on, when no bucket overflows.

use super::DatabasePosition;
use super::stored::{Bucket, HORIZON_KEY, OUTCOME_KEYS, parse_session_row_key};
use crate::state::view::View;
use crate::state::write_set::WriteSet;
use bytes::Bytes;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_storage::{ReadError, ReadMode, ScanRange};
use std::collections::BTreeMap;

/// The worker's thread deletes this many rows in well under a millisecond.
const STEP_ROW_COUNT: usize = if cfg!(test) { 5 } else { 512 };

/// The progress of one pass over a database's records.
#[derive(Clone)]
pub(crate) struct ExpiryPass {
    /// The rows from this key on are visited. `None` once all are.
    end_key: Option<Bytes>,
    /// The lowest key of a bucket that the pass has left.
    kept_bucket_key: Bytes,
    /// The lowest `Bucket::get_newest_position` of the rows that it has left, and of those written since its start.
    pub oldest_position: DatabasePosition,
}

/// All rows of one state from `start_key` to `end_key`.
#[derive(Clone)]
pub(crate) struct ExpiryBatch {
    /// `None` in the last batch.
    start_key: Option<Bytes>,
    end_key: Bytes,
    rows: BTreeMap<Bytes, Bytes>,
}

impl ExpiryBatch {
    /// Makes a batch of an earlier state valid for `view`. A row that was added since has not expired, and has no parent.
    pub fn refresh_rows(&self, view: &View, mode: ReadMode) -> Result<Self, ReadError> {
        let mut rows = BTreeMap::new();
        for key in self.rows.keys() {
            rows.extend(view.get(key, mode)?.map(|value| (key.clone(), value)));
        }
        Ok(Self { start_key: self.start_key.clone(), end_key: self.end_key.clone(), rows })
    }
}

impl Bucket {
    /// Returns the position after which all its records are expired.
    pub(super) fn get_newest_position(&self) -> DatabasePosition {
        self.records.iter().map(|record| record.written_at).max().unwrap_or_default()
    }
}

impl ExpiryPass {
    pub fn new(start_position: DatabasePosition) -> Self {
        let end_key = Some(Bytes::from_static(OUTCOME_KEYS.end));
        Self { end_key, kept_bucket_key: Bytes::new(), oldest_position: start_position }
    }

    pub fn is_finished(&self) -> bool {
        self.end_key.is_none()
    }

    pub fn is_next_batch(&self, batch: &ExpiryBatch) -> bool {
        self.end_key.as_ref() == Some(&batch.end_key)
    }

    /// Returns the pass after `batch`, and the writes that delete the rows there that precede `expiry`. `batch` must be
    /// of `view`, and no commit may come between `view` and those writes.
    pub fn plan_step(
        &self,
        view: &View,
        batch: &ExpiryBatch,
        expiry: DatabasePosition,
        mode: ReadMode,
    ) -> Result<(Self, WriteSet), ReadError> {
        assert!(self.is_next_batch(batch), "a pass has skipped rows: end_key={:?}", self.end_key);
        let mut pass = Self { end_key: batch.start_key.clone(), ..self.clone() };
        let (mut writes, mut horizon) = (WriteSet::default(), DatabasePosition::default());
        for (key, value) in batch.rows.iter().rev().filter(|(key, _)| *key != HORIZON_KEY) {
            let is_bucket = parse_session_row_key(key).is_none();
            let has_descendant = is_bucket && pass.kept_bucket_key.starts_with(key);
            match Bucket::decode_row(key, value) {
                Ok(row) if row.get_newest_position() < expiry && !has_descendant => {
                    horizon = horizon.max(row.horizon).max(row.get_newest_position());
                    row.records.iter().for_each(|record| record.delete_separate_reply(&mut writes));
                    writes.insert(key.clone(), None);
                }
                // A row that does not decode stays, and fails only the requests that read it.
                row => {
                    row.iter()
                        .for_each(|row| pass.oldest_position = pass.oldest_position.min(row.get_newest_position()));
                    if is_bucket {
                        pass.kept_bucket_key = key.clone();
                    }
                }
            }
        }
        if !writes.is_empty() && !is_planted(PlantedBug::OutcomeExpiryWithoutTrace) {
            let mut horizon_row = Bucket::decode_bucket(view.get(HORIZON_KEY, mode)?.as_deref())?;
            horizon_row.horizon = horizon_row.horizon.max(horizon);
            writes.insert(Bytes::from_static(HORIZON_KEY), Some(horizon_row.encode_bucket()));
        }
        Ok((pass, writes))
    }

    /// Adds no row to the working set. The pass must not be finished.
    pub fn scan_batch(&self, view: &View, mode: ReadMode) -> Result<ExpiryBatch, ReadError> {
        let (mut rows, end_key) = (BTreeMap::new(), self.end_key.clone().expect("the pass has a further batch"));
        let range = ScanRange { start: OUTCOME_KEYS.start, end: &end_key, is_reverse: true, limit: STEP_ROW_COUNT };
        view.snapshot.visit_rows(range, mode, &mut |key, value| {
            rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        })?;
        let start_key = rows.keys().next().filter(|_| rows.len() == STEP_ROW_COUNT).cloned();
        for (key, value) in view.iter_unapplied_writes(start_key.as_deref().unwrap_or(range.start)..range.end) {
            match value {
                Some(value) => rows.insert(key.clone(), value.clone()),
                None => rows.remove(key),
            };
        }
        Ok(ExpiryBatch { start_key, end_key, rows })
    }
}
