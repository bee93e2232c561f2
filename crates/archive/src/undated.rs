//! The periods in which a log's commit times do not tell when its commits happened.
//!
//! Commit times never fall. After a wrong clock has advanced them, they stand still until the real time arrives. The
//! commits of that period cannot be ordered against a date, so no time in it is restorable. The archiver stores the
//! period, because the lead is no longer visible afterwards.
//!
//! A time that has stepped back from the real one looks the same, until it steps forward again. The archiver then
//! shortens the period to the real time between the two steps.

use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::{LogHead, build_log_path};
use crate::object_store::{Bucket, PutMode};
use crate::segment::find_last_watermark;
use hearthdb_base::{CommitTime, Instant};
use hearthdb_protocol::archive::LogId;
use hearthdb_protocol::replication::ShardTime;
use std::collections::BTreeMap;
use std::ops::Range;

/// Covers the milliseconds that failovers and commits add to times that stand still.
const END_MARGIN_MS: i64 = 1000;

/// Covers the error of a leader's clock, and the age of a watermark.
const CORRECTION_TOLERANCE_MS: i64 = 2000;

/// A watermark that has led the shard's time in this term.
#[derive(Clone, Copy)]
pub(crate) struct ObservedLead {
    watermark: CommitTime,
    unix_time_ms: i64,
    observed_at: Instant,
    /// The first time of the shard that has shown `watermark` to be right, and `unix_time_ms` to be wrong.
    correction_time_ms: Option<i64>,
}

impl ObservedLead {
    /// Returns the lead that lasts at `now_ms`, or else `previous` if a forward step has ended that.
    pub fn track_lead(previous: Option<Self>, watermark: CommitTime, now_ms: i64, now: Instant) -> Option<Self> {
        if let Some(mut lead) = previous {
            let (start_ms, elapsed_ms) = (lead.watermark.to_unix_ms(), (now - lead.observed_at).as_millis() as i64);
            if now_ms + CORRECTION_TOLERANCE_MS >= start_ms + elapsed_ms {
                lead.correction_time_ms.get_or_insert(now_ms);
            }
            if lead.is_refuted() || now_ms < start_ms {
                return Some(lead);
            }
        }
        let lead = Self { watermark, unix_time_ms: now_ms, observed_at: now, correction_time_ms: None };
        ShardTime::find_excessive_lead_ms(watermark, now_ms).map(|_| lead)
    }

    pub fn is_refuted(&self) -> bool {
        self.correction_time_ms.is_some()
    }

    /// Replaces the periods of a refuted lead by the one whose commits have really had times that stood still.
    fn shorten_periods(&self, periods: &mut Vec<Range<CommitTime>>) {
        let Some(correction_time_ms) = self.correction_time_ms else { return };
        periods.retain(|period| !covers_lead(period, self.watermark, self.unix_time_ms));
        let start_ms = self.watermark.to_unix_ms();
        let end_ms = correction_time_ms.max(start_ms) + END_MARGIN_MS;
        periods.push(CommitTime::from_unix_ms(start_ms - END_MARGIN_MS)..CommitTime::from_unix_ms(end_ms));
    }
}

fn covers_lead(period: &Range<CommitTime>, watermark: CommitTime, now_ms: i64) -> bool {
    period.contains(&watermark) && period.start.to_unix_ms() <= now_ms.max(0)
}

/// The periods of each log that has any.
pub(crate) type UndatedPeriods = BTreeMap<LogId, Vec<Range<CommitTime>>>;

fn build_period_path(log: LogId) -> String {
    build_log_path(log, "undated")
}

/// Adds the period that includes `head.watermark`, if that leads `now_ms`. Returns whether `periods` has changed.
fn add_current_period(
    bucket: &Bucket,
    (log, head): (LogId, &LogHead),
    now_ms: i64,
    periods: &mut Vec<Range<CommitTime>>,
) -> Result<bool> {
    let is_known = periods.iter().any(|period| covers_lead(period, head.watermark, now_ms));
    if is_known || ShardTime::find_excessive_lead_ms(head.watermark, now_ms).is_none() {
        return Ok(false);
    }
    let sequences = head.first_sequence..head.next_sequence;
    let start = match find_last_watermark(bucket, log, sequences, CommitTime::from_unix_ms(now_ms)) {
        Err(ArchiveError::Corrupt { .. }) => None,
        result => result?,
    };
    periods.push(start.unwrap_or_default()..CommitTime::from_unix_ms(head.watermark.to_unix_ms() + END_MARGIN_MS));
    Ok(true)
}

/// A damaged object may have had any period up to the watermark.
fn read_stored_periods(bucket: &Bucket, log: LogId, head: &LogHead) -> Result<Vec<Range<CommitTime>>> {
    match bucket.read_value(&build_period_path(log)) {
        Err(ArchiveError::Corrupt { .. }) => Ok(Vec::from_iter(Some(CommitTime::default()..head.watermark))),
        result => result.map(Option::unwrap_or_default),
    }
}

/// Returns the stored periods of the logs in `heads`, and those that are evident at `date_ms`, if that is known.
pub(crate) fn read_undated_periods(
    bucket: &Bucket,
    heads: impl IntoIterator<Item = (LogId, LogHead)>,
    date_ms: Option<i64>,
) -> Result<UndatedPeriods> {
    let mut periods_by_log = UndatedPeriods::new();
    for (log, head) in BTreeMap::from_iter(heads) {
        let mut periods = read_stored_periods(bucket, log, &head)?;
        if let Some(now_ms) = date_ms {
            add_current_period(bucket, (log, &head), now_ms, &mut periods)?;
        }
        periods_by_log.extend((!periods.is_empty()).then_some((log, periods)));
    }
    Ok(periods_by_log)
}

/// Must precede the upload of `head`, and follow that of its segments.
pub(crate) fn store_undated_period(
    bucket: &Bucket,
    nonces: &mut Nonces,
    (log, head): (LogId, &LogHead),
    (now_ms, lead): (i64, ObservedLead),
) -> Result {
    let mut periods = read_stored_periods(bucket, log, head)?;
    lead.shorten_periods(&mut periods);
    if add_current_period(bucket, (log, head), now_ms, &mut periods)? || lead.is_refuted() {
        let object = bucket.seal_value(nonces, build_period_path(log), &periods);
        bucket.store.put_objects(vec![object], PutMode::Overwrite)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_800_000_000_000;

    /// Returns the lead after one round for each pair of the elapsed time and the error of the shard's time, in seconds.
    fn track_rounds(rounds: &[(i64, i64)]) -> Option<ObservedLead> {
        let mut watermark = CommitTime::from_unix_ms(START_MS);
        rounds.iter().fold(None, |lead, (elapsed_s, error_s)| {
            let now_ms = START_MS + (elapsed_s + error_s) * 1000;
            watermark = watermark.max(CommitTime::from_unix_ms(now_ms));
            ObservedLead::track_lead(lead, watermark, now_ms, Instant::from_micros(*elapsed_s as u64 * 1_000_000))
        })
    }

    #[test]
    fn keep_a_lead_that_passes_with_the_monotonic_clock() {
        assert!(track_rounds(&[(0, 40), (1, 0), (39, 0)]).is_some_and(|lead| !lead.is_refuted()));
        assert!(track_rounds(&[(0, 40), (1, 0), (3600, 0)]).is_none());
    }

    #[test]
    fn shorten_only_the_period_of_a_refuted_lead() {
        let build_period = |start_s: i64, end_s: i64| {
            CommitTime::from_unix_ms(START_MS + start_s * 1000)..CommitTime::from_unix_ms(START_MS + end_s * 1000)
        };
        let mut periods = vec![build_period(-900, -800), build_period(-5, 1), build_period(-20, 1)];
        track_rounds(&[(1, -15), (6, -15), (7, 0), (60, 0)]).unwrap().shorten_periods(&mut periods);
        assert_eq!(periods, [build_period(-900, -800), build_period(-5, 1), build_period(-1, 8)]);
    }
}
