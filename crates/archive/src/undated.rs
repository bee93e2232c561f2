//! The periods in which a log's commit times do not tell when its commits happened.
//!
//! Commit times never fall. After a wrong clock has advanced them, they stand still until the real time arrives. The
//! commits of that period cannot be ordered against a date, so no time in it is restorable. The archiver stores the
//! period, because the lead is no longer visible afterwards.

use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::{LogHead, build_log_path};
use crate::object_store::{Bucket, PutMode};
use crate::segment::find_last_watermark;
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::LogId;
use hearthdb_protocol::replication::ShardTime;
use std::collections::BTreeMap;
use std::ops::Range;

/// Covers the milliseconds that failovers and commits add to times that stand still.
const END_MARGIN_MS: i64 = 1000;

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
    let is_known = periods.iter().any(|period| period.contains(&head.watermark));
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

/// Returns the stored periods of the logs in `heads`, and those that are evident at `now_ms`.
pub(crate) fn read_undated_periods(
    bucket: &Bucket,
    heads: impl IntoIterator<Item = (LogId, LogHead)>,
    now_ms: i64,
) -> Result<UndatedPeriods> {
    let mut periods_by_log = UndatedPeriods::new();
    for (log, head) in BTreeMap::from_iter(heads) {
        let mut periods = read_stored_periods(bucket, log, &head)?;
        add_current_period(bucket, (log, &head), now_ms, &mut periods)?;
        periods_by_log.extend((!periods.is_empty()).then_some((log, periods)));
    }
    Ok(periods_by_log)
}

/// Must precede the upload of `head`, and follow that of its segments.
pub(crate) fn store_undated_period(
    bucket: &Bucket,
    nonces: &mut Nonces,
    (log, head): (LogId, &LogHead),
    now_ms: i64,
) -> Result {
    if ShardTime::find_excessive_lead_ms(head.watermark, now_ms).is_none() {
        return Ok(());
    }
    let mut periods = read_stored_periods(bucket, log, head)?;
    if add_current_period(bucket, (log, head), now_ms, &mut periods)? {
        let object = bucket.seal_value(nonces, build_period_path(log), &periods);
        bucket.store.put_objects(vec![object], PutMode::Overwrite)?;
    }
    Ok(())
}
