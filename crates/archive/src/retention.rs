//! Deletes the keys, base images and closed logs that are older than the retention. It needs no state but the listing.
//! An open log deletes its own segments.

use crate::error::Result;
use crate::history::read_heads;
use crate::layout::{
    EXPIRED_DIRECTORY, LOGS_DIRECTORY, StreamObject, StreamObjects, build_expired_path, build_log_path,
    build_partition_path, parse_expired_path, parse_log_id,
};
use crate::object_store::{Bucket, PutMode};
use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::LogId;
use std::collections::BTreeSet;
use std::ops::Range;

/// The base image of a staged database can precede its key by this long.
const MAX_STAGING_DURATION_MS: i64 = 24 * 3600 * 1000;

pub(crate) fn list_logs(bucket: &Bucket) -> Result<Vec<LogId>> {
    Ok(bucket.store.list_directories(LOGS_DIRECTORY)?.iter().filter_map(|name| parse_log_id(name)).collect())
}

/// Returns a time from which on the archive has every database that has existed, unless that was erased.
pub(crate) fn read_expired_time(bucket: &Bucket) -> Result<CommitTime> {
    let paths = bucket.store.list_objects(EXPIRED_DIRECTORY)?;
    Ok(paths.iter().filter_map(|path| parse_expired_path(path)).max().unwrap_or_default())
}

/// Must precede the deletion of a stream that has ended at `time`. The time is in the path, so that a former leader
/// cannot lower it.
fn store_expired_time(bucket: &Bucket, time: CommitTime) -> Result {
    let mut paths = bucket.store.list_objects(EXPIRED_DIRECTORY)?;
    if paths.iter().any(|path| parse_expired_path(path) >= Some(time)) {
        return Ok(());
    }
    bucket.store.put_objects(vec![(build_expired_path(time), Bytes::new())], PutMode::Create)?;
    paths.retain(|path| parse_expired_path(path).is_some());
    bucket.store.delete_objects(paths)
}

pub(crate) fn select_closed_logs(bucket: &Bucket, logs: &[LogId]) -> Result<BTreeSet<LogId>> {
    let markers = bucket.read_values::<()>(logs.iter().map(|log| build_log_path(*log, "closed")).collect())?;
    Ok(logs.iter().zip(markers).filter_map(|(log, marker)| marker.map(|()| *log)).collect())
}

/// Deletes what no restore to `horizon_ms` or later needs from `partitions`.
pub(crate) fn delete_expired_objects(bucket: &Bucket, partitions: Range<u64>, horizon_ms: i64) -> Result {
    let horizon = CommitTime::from_unix_ms(horizon_ms);
    let mut expired_logs = select_closed_logs(bucket, &list_logs(bucket)?)?;
    let heads = read_heads(bucket, expired_logs.iter().copied())?;
    expired_logs.retain(|log| heads.get(log).is_none_or(|head| head.watermark < horizon));
    for partition in partitions {
        let streams = StreamObjects::group_paths(&bucket.store.list_objects(&build_partition_path(partition))?);
        let (mut base_paths, mut key_paths, mut end_paths) = (Vec::new(), Vec::new(), Vec::new());
        let mut expired_time = None;
        for (path, objects) in streams {
            let is_expired = objects.find_end().is_some_and(|time| time < horizon) || expired_logs.contains(&path.log);
            let first_needed_base = match objects.has_key() {
                true => objects.find_base(horizon).unwrap_or_default(),
                false => CommitTime::from_unix_ms(horizon_ms - MAX_STAGING_DURATION_MS),
            };
            if is_expired && objects.has_key() {
                expired_time = expired_time.max(Some(objects.find_end().unwrap_or(horizon)));
            }
            for object in objects.0 {
                let paths = match object {
                    StreamObject::Base(time, _) | StreamObject::BaseReceipt(time) => {
                        (is_expired || time < first_needed_base).then_some(&mut base_paths)
                    }
                    StreamObject::Key => is_expired.then_some(&mut key_paths),
                    StreamObject::End(_) | StreamObject::EndCopy(_) => is_expired.then_some(&mut end_paths),
                };
                paths.into_iter().for_each(|paths| paths.push(path.build_path(object)));
            }
        }
        // The base images go first, which frees space for the next step in a full archive.
        bucket.store.delete_objects(base_paths)?;
        expired_time.map_or(Ok(()), |time| store_expired_time(bucket, time))?;
        // A stream that has lost its end and kept its key would appear to be open.
        bucket.store.delete_objects(key_paths)?;
        bucket.store.delete_objects(end_paths)?;
    }
    // The marker stays, for the streams in the other partitions.
    for log in expired_logs.into_iter().filter(|log| heads.contains_key(log)) {
        let kept_paths = ["closed", "head"].map(|name| build_log_path(log, name));
        let mut paths = bucket.store.list_objects(build_log_path(log, "").trim_end_matches('/'))?;
        paths.retain(|path| !kept_paths.contains(path));
        bucket.store.delete_objects(paths)?;
        bucket.store.delete_objects(vec![build_log_path(log, "head")])?;
    }
    Ok(())
}
