//! Trims the change history to its retention and its size limit, and stops recording for a database that nobody watches.

use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_document::Result;

use super::rows::{
    CommitRow, HistoryHead, WATCH_TIME_KEY, build_commit_range, build_event_range, decode_commit_key, decode_row,
    encode_row,
};
use super::{HistoryState, RETENTION_OPTION};
use crate::Maintenance;
use crate::keyspace::StepBudget;
use crate::statement::Statement;

const DEFAULT_RETENTION_MS: i64 = 3_600_000;
/// A stream stores the time of its read if the stored one is this old.
const WATCH_TIME_PRECISION_MS: i64 = DEFAULT_RETENTION_MS / 4;
/// Recording continues at least this long after the last read of a stream.
const MIN_UNWATCHED_MS: i64 = 75 * 60_000;
/// The commits of a database request a trim once per this interval, and per this fraction of the size limit.
const TRIM_INTERVAL_MS: i64 = 300_000;
const TRIM_SIZE_DIVISOR: u64 = 16;

/// Depends on no state, because a database leaves its leader's memory between most commits.
pub(super) fn is_trim_due(previous: &HistoryHead, head: &HistoryHead, max_history_bytes: u64) -> bool {
    let size_interval = (max_history_bytes / TRIM_SIZE_DIVISOR).max(1);
    let get_period =
        |head: &HistoryHead| (head.time.to_unix_ms() / TRIM_INTERVAL_MS, head.commit.get_total_bytes() / size_interval);
    get_period(previous) != get_period(head)
}

impl Statement<'_> {
    /// The collections share one history, so the longest retention applies to all of them.
    pub(super) fn get_retention_ms(&self) -> i64 {
        let metadata = self.borrow_metadata();
        let seconds =
            metadata.get_records().iter().map(|record| record.get_stream_option(RETENTION_OPTION).as_integer());
        seconds.max().flatten().map_or(DEFAULT_RETENTION_MS, |seconds| seconds.saturating_mul(1000))
    }

    /// Like the expiry of a document, this needs the clocks of a majority of the shard's replicas.
    pub(super) fn has_commit_expired(&self, time: CommitTime, commit: &CommitRow) -> bool {
        // Commit times never decrease, so they stay ahead after a wrong clock is corrected. That must not delay erasure.
        let time_ms = if self.is_far_ahead(time.to_unix_ms()) { commit.batch.time_ms } else { time.to_unix_ms() };
        time_ms < self.get_expiry_time_ms() - self.get_retention_ms()
    }

    fn is_far_ahead(&self, time_ms: i64) -> bool {
        time_ms > self.context.now_ms.saturating_add(DEFAULT_RETENTION_MS)
    }

    /// Returns the time of the first commit from `start` to `end` that no wrong clock has captured, if that has expired.
    fn find_expired_successor(&self, start: CommitTime, end: CommitTime) -> Result<Option<CommitTime>> {
        let mut expired_time = None;
        self.keyspace.visit_rows(&mut build_commit_range(start, end), false, 2, |key, value| {
            let (time, commit) = (decode_commit_key(key), decode_row::<CommitRow>(&value)?);
            expired_time = self.has_commit_expired(time, &commit).then_some(time);
            Ok(self.is_far_ahead(commit.batch.time_ms))
        })?;
        Ok(expired_time)
    }

    fn read_watch_time_ms(&self) -> Result<Option<i64>> {
        self.keyspace.get(WATCH_TIME_KEY)?.map(|row| decode_row(&row)).transpose()
    }

    /// Requests `Maintenance::RecordWatch` if recording has not started, or could otherwise stop.
    pub(super) fn request_recording(&self) -> Result<()> {
        let is_recent = |time_ms: i64| time_ms > self.context.now_ms - WATCH_TIME_PRECISION_MS;
        if !self.is_recording_changes() || !self.read_watch_time_ms()?.is_some_and(is_recent) {
            self.maintenance.set(Some(Maintenance::RecordWatch));
        }
        Ok(())
    }

    /// The stored time never decreases, because a leader that reaches no other replica can have a clock that is far
    /// behind.
    pub fn record_watch(&self) -> Result<()> {
        self.start_recording()?;
        let time_ms = self.read_watch_time_ms()?.unwrap_or(i64::MIN).max(self.context.now_ms);
        self.keyspace.put(Bytes::from_static(WATCH_TIME_KEY), encode_row(&time_ms))
    }

    /// Returns whether the oldest commit has started the recording at `min_time_ms` or later. Unlike the first watch time,
    /// its time is at least that of the shard's earlier commits.
    fn has_started_since(&self, min_time_ms: i64, end_time: CommitTime) -> Result<bool> {
        let mut has_started = false;
        self.keyspace.visit_rows(
            &mut build_commit_range(CommitTime::default(), end_time),
            false,
            1,
            |key, value| {
                let time_ms = decode_commit_key(key).to_unix_ms();
                has_started = decode_row::<CommitRow>(&value)?.start.is_some()
                    && time_ms >= min_time_ms
                    && !self.is_far_ahead(time_ms);
                Ok(false)
            },
        )?;
        Ok(has_started)
    }

    /// Deletes one step's share of the expired commits, or with `erases_all` of all commits. Returns whether some remain.
    pub fn trim_change_history(&self, erases_all: bool) -> Result<bool> {
        if self.borrow_metadata().borrow_owner().history_state == HistoryState::Absent {
            return Ok(false);
        }
        let (row, time_ms) = (self.read_head_row()?, self.get_expiry_time_ms());
        if self.is_recording_changes()
            && !self.borrow_metadata().get_records().iter().any(|record| record.requires_recording())
            && self.read_watch_time_ms()? < Some(time_ms - MIN_UNWATCHED_MS - WATCH_TIME_PRECISION_MS)
            && !self.has_started_since(time_ms - DEFAULT_RETENTION_MS, row.head.time.get_successor())?
        {
            // The empty commit moves the head past the position of every stream.
            self.update_draft(|_| Ok(()))?;
            self.change_definitions(|definitions| definitions.history_state = HistoryState::Deleting)?;
        }
        let erases_all = erases_all || !self.is_recording_changes();
        let min_total_bytes = row.head.commit.get_total_bytes().saturating_sub(self.context.limits.max_history_bytes);
        let (budget, mut trimmed_key) = (StepBudget::new(self.context.limits.max_step_bytes), None);
        // The range excludes later commits, which must not conflict with this step.
        let end_time = row.head.time.get_successor();
        let (mut range, mut expired_time) = (build_commit_range(CommitTime::default(), end_time), None);
        self.keyspace.visit_rows(&mut range, false, 2, |key, value| {
            let (time, commit) = (decode_commit_key(key), decode_row::<CommitRow>(&value)?);
            // A commit that exceeds the limit by itself stays until the next one, so that a waiting stream can read it.
            let is_above_limit = commit.previous_bytes < min_total_bytes && time < row.head.time;
            // A commit of unknown age has expired once a later one has.
            if !erases_all && !is_above_limit && expired_time < Some(time) && self.is_far_ahead(commit.batch.time_ms) {
                expired_time = self.find_expired_successor(time, end_time)?.or(expired_time);
            }
            let has_expired = Some(time) <= expired_time || self.has_commit_expired(time, &commit);
            if !erases_all && !is_above_limit && !has_expired {
                return Ok(false);
            }
            if let Some(key) = trimmed_key.replace(Bytes::copy_from_slice(key)) {
                budget.charge_write(key.len());
                self.keyspace.delete(key)?;
            }
            self.keyspace.visit_rows(&mut build_event_range(&commit, 0), false, usize::MAX, |key, value| {
                budget.charge_read(value.len());
                budget.charge_write(key.len());
                self.keyspace.delete(Bytes::copy_from_slice(key)).map(|()| !budget.is_exhausted())
            })?;
            Ok(!budget.is_exhausted())
        })?;
        // The step's own deletions of expired documents have events, which only the next step can erase.
        let is_unfinished = budget.is_exhausted() || (erases_all && row.draft.is_some());
        if !is_unfinished && !self.is_recording_changes() {
            self.change_definitions(|definitions| definitions.history_state = HistoryState::Absent)?;
        }
        Ok(is_unfinished)
    }
}
