//! The period between the last upload of a shard's previous log and the first complete one of its successor.
//!
//! A database that has existed only in that period has no stream, so only this record shows that a restore may omit it.

use crate::crypto::Nonces;
use crate::error::Result;
use crate::layout::{GAP_OBJECT, LogHead, build_log_path};
use crate::object_store::{Bucket, PutMode};
use crate::retention::{read_log_objects, split_results};
use crate::state::Log;
use hearthdb_base::CommitTime;
use std::ops::Range;

pub(crate) type Gap = Range<CommitTime>;

/// Extends the gap before `log` to `watermark`. A log has none unless this archive has the head of an earlier one.
pub(crate) fn extend_gap(bucket: &Bucket, nonces: &mut Nonces, log: &Log, watermark: CommitTime) -> Result {
    let (stored_gaps, _) = split_results(read_log_objects::<Gap>(bucket, &[log.id], GAP_OBJECT)?);
    let (heads, _) = split_results(read_log_objects::<LogHead>(bucket, &log.closed_logs, "head")?);
    let last_upload_time = heads.values().map(|head| head.watermark).max();
    let Some(start) = stored_gaps.get(&log.id).map(|gap| gap.start).or(last_upload_time) else { return Ok(()) };
    let object = bucket.seal_value(nonces, build_log_path(log.id, GAP_OBJECT), &(start..watermark));
    bucket.store.put_objects(vec![object], PutMode::Overwrite)
}
