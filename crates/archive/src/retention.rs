//! Deletes the keys, base images, closed logs and partial uploads that are older than the retention. An open log deletes
//! its own segments.
//!
//! A log is *orphaned* if its region is removed, or if it is closed and its head is damaged. When it last served is then
//! unknown, so its retention starts when a pass first finds it.
//!
//! A log that has stopped without a successor records no ends. Its stream is *superseded* once a later stream of the name
//! expires, and expires with it, because it would otherwise become the name's latest.
//!
//! Another cluster may use the URL, so a job changes only the logs that this cluster owns. Unless the region is removed,
//! it also changes those without an owner that have stopped, as the releases that have written them do.

use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::history::Stream;
use crate::layout::{
    EXPIRED_DIRECTORY, LOGS_DIRECTORY, LogHead, OWNER_OBJECT, PARTITION_COUNT, StreamObject, StreamObjects, StreamPath,
    build_expired_path, build_log_path, build_partition_path, parse_expired_path, parse_log_id,
};
use crate::lost_activations::delete_lost_images;
use crate::object_store::{Bucket, PutMode};
use crate::ownership::LogOwners;
use crate::stream_order::sort_streams;
use crate::undated::read_undated_periods;
use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::archive::{LogId, RegionArchive};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// A partial upload counts as interrupted after this long without a write, or after the retention if that is shorter.
const MAX_PARTIAL_UPLOAD_AGE: Duration = Duration::from_secs(3600);
/// The base image of a staged database can precede its key by this long.
const MAX_STAGING_DURATION_MS: i64 = 24 * 3600 * 1000;
/// An open log without an owner counts as running for this long after its last upload, or for the retention if that is longer.
const MAX_UPLOAD_PAUSE_MS: i64 = 3600 * 1000;

pub(crate) fn list_logs(bucket: &Bucket) -> Result<Vec<LogId>> {
    Ok(bucket.store.list_directories(LOGS_DIRECTORY)?.iter().filter_map(|name| parse_log_id(name)).collect())
}

/// Reads the object `name` of each of `logs` that has one. An inner error is that of a damaged object.
pub(crate) fn read_log_objects<T: DeserializeOwned>(
    bucket: &Bucket,
    logs: &[LogId],
    name: &str,
) -> Result<BTreeMap<LogId, Result<T>>> {
    let values = bucket.try_read_values(logs.iter().map(|log| build_log_path(*log, name)).collect())?;
    Ok(logs.iter().zip(values).filter_map(|(log, value)| Some((*log, value?))).collect())
}

pub(crate) fn split_results<T>(
    results: BTreeMap<LogId, Result<T>>,
) -> (BTreeMap<LogId, T>, BTreeMap<LogId, ArchiveError>) {
    let errors = results.iter().filter_map(|(log, result)| Some((*log, result.as_ref().err()?.clone()))).collect();
    (results.into_iter().filter_map(|(log, result)| Some((log, result.ok()?))).collect(), errors)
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

pub(crate) struct ExpiryJob {
    pub archive: RegionArchive,
    pub is_region_removed: bool,
    pub history_nonces: Vec<u64>,
    pub partitions: Range<u64>,
    pub now_ms: i64,
    pub nonces: Nonces,
}

impl ExpiryJob {
    /// Deletes what no restore within the retention needs. A failed step does not stop the others, which may free the
    /// space that it needs.
    pub fn delete_expired_objects(mut self, bucket: &Bucket) -> Result {
        // With another master key, every object would count as damaged.
        bucket.verify_manifest()?;
        let mut logs = list_logs(bucket)?;
        let owners = LogOwners::read_owners(bucket, &logs)?;
        let mut result = owners.renew_owners(bucket, &mut self.nonces, &self.history_nonces);
        let (history_nonces, is_region_removed) = (self.history_nonces.clone(), self.is_region_removed);
        if let Some(error) = owners.find_damage().filter(|_| !is_region_removed) {
            result = result.and(Err(error.clone()));
        }
        let foreign_logs = self.list_running_logs_without_owner(bucket, &logs, &owners)?;
        let is_owned = |log| {
            owners.is_owned(log, &history_nonces)
                || !(is_region_removed || owners.has_owner(log) || foreign_logs.contains(&log))
        };
        logs.retain(|log| is_owned(*log));
        if is_region_removed && logs.is_empty() {
            return result;
        }
        let is_deletable = |path: &str| parse_log_of_path(path).map_or(!is_region_removed, is_owned);
        let mut closed_logs = BTreeSet::from_iter(read_log_objects::<()>(bucket, &logs, "closed")?.into_keys());
        let (heads, damaged_heads) = split_results(read_log_objects::<LogHead>(bucket, &logs, "head")?);
        let is_orphaned = |log: &LogId| match closed_logs.contains(log) {
            true => damaged_heads.contains_key(log),
            false => self.is_region_removed,
        };
        let is_current = |log: &LogId| is_version_5_active() && !is_region_removed && !closed_logs.contains(log);
        let current_logs = BTreeSet::from_iter(logs.iter().copied().filter(is_current));
        let orphaned_logs = Vec::from_iter(logs.into_iter().filter(is_orphaned));
        let (expired_orphans, mut result) = match self.close_expired_orphans(bucket, &orphaned_logs) {
            Ok(logs) => (logs, result),
            Err(error) => (Vec::new(), Err(error)),
        };
        closed_logs.retain(|log| {
            !damaged_heads.contains_key(log) && heads.get(log).is_none_or(|head| head.watermark < self.get_horizon())
        });
        let expired_logs = BTreeSet::from_iter(closed_logs.into_iter().chain(expired_orphans));
        let is_stopped = |log: &LogId| heads.get(log).is_some_and(|head| head.watermark < self.get_horizon());
        let stopped_logs = current_logs.iter().copied().filter(|log| is_stopped(log) && owners.has_owner(*log));
        let stopped_logs = BTreeSet::from_iter(stopped_logs);
        for partition in self.partitions.clone() {
            // A failed listing indicates an outage.
            let mut paths = bucket.store.list_objects(&build_partition_path(partition))?;
            paths.retain(|path| is_deletable(path));
            let mut streams = StreamObjects::group_paths(&paths);
            result = result.and(delete_lost_images(bucket, &mut streams, &heads));
            let superseded = self.find_superseded_streams(bucket, &streams, &heads, &expired_logs, &stopped_logs)?;
            result = result.and(self.delete_stream_objects(bucket, &streams, &heads, &expired_logs, &superseded));
            let remaining_streams = streams.iter().filter(|(path, _)| !superseded.contains(path));
            result = result.and(store_key_receipts(bucket, remaining_streams, &current_logs));
            result = result.and(self.delete_partial_uploads(bucket, &build_partition_path(partition), is_deletable));
            if partition % PARTITION_COUNT == 0 {
                result = result.and(self.delete_partial_uploads(bucket, LOGS_DIRECTORY, is_deletable));
            }
        }
        for log in expired_logs.into_iter().filter(|log| heads.contains_key(log) || damaged_heads.contains_key(log)) {
            result = result.and(delete_log(bucket, log));
        }
        result
    }

    /// From cluster version 5 on, each upload of this cluster follows an owner, so these are the logs of another cluster.
    fn list_running_logs_without_owner(
        &self,
        bucket: &Bucket,
        logs: &[LogId],
        owners: &LogOwners,
    ) -> Result<Vec<LogId>> {
        let logs = Vec::from_iter(logs.iter().copied().filter(|log| is_version_5_active() && !owners.has_owner(*log)));
        let closed_logs = read_log_objects::<()>(bucket, &logs, "closed")?;
        let (heads, _) = split_results(read_log_objects::<LogHead>(bucket, &logs, "head")?);
        let min_watermark = self.get_horizon().min(CommitTime::from_unix_ms(self.now_ms - MAX_UPLOAD_PAUSE_MS));
        let is_running =
            |(log, head): &(LogId, LogHead)| !closed_logs.contains_key(log) && head.watermark >= min_watermark;
        Ok(heads.into_iter().filter(is_running).map(|(log, _)| log).collect())
    }

    fn get_horizon(&self) -> CommitTime {
        CommitTime::from_unix_ms(self.archive.compute_horizon_ms(self.now_ms))
    }

    /// Returns those of the orphaned `logs` whose retention has ended, and starts that of the new ones.
    fn close_expired_orphans(&mut self, bucket: &Bucket, logs: &[LogId]) -> Result<Vec<LogId>> {
        let (times, _) = split_results(read_log_objects::<CommitTime>(bucket, logs, "orphaned")?);
        let (now, horizon, mut expired_logs) = (CommitTime::from_unix_ms(self.now_ms), self.get_horizon(), Vec::new());
        for log in logs {
            let marker = match times.get(log) {
                None => bucket.seal_value(&mut self.nonces, build_log_path(*log, "orphaned"), &now),
                Some(time) if *time < horizon => {
                    expired_logs.push(*log);
                    bucket.seal_value(&mut self.nonces, build_log_path(*log, "closed"), &())
                }
                Some(_) => continue,
            };
            bucket.store.put_objects(vec![marker], PutMode::Overwrite)?;
        }
        Ok(expired_logs)
    }

    fn delete_partial_uploads(&self, bucket: &Bucket, directory: &str, is_deletable: impl Fn(&str) -> bool) -> Result {
        let max_age = Duration::from_secs(self.archive.retention_seconds).min(MAX_PARTIAL_UPLOAD_AGE);
        bucket.store.delete_partial_uploads(directory, &|upload| upload.age >= max_age && is_deletable(&upload.path))
    }

    fn is_expired(&self, path: &StreamPath, objects: &StreamObjects, expired_logs: &BTreeSet<LogId>) -> bool {
        objects.find_end().is_some_and(|time| time < self.get_horizon()) || expired_logs.contains(&path.log)
    }

    /// Returns those of `streams` that are open in one of `stopped_logs`, and precede an expired one of their name. No
    /// restore within the retention selects them.
    fn find_superseded_streams(
        &self,
        bucket: &Bucket,
        streams: &BTreeMap<StreamPath, StreamObjects>,
        heads: &BTreeMap<LogId, LogHead>,
        expired_logs: &BTreeSet<LogId>,
        stopped_logs: &BTreeSet<LogId>,
    ) -> Result<BTreeSet<StreamPath>> {
        let is_stopped = |path: &StreamPath, objects: &StreamObjects| {
            stopped_logs.contains(&path.log) && objects.find_end().is_none()
        };
        let mut superseded = BTreeSet::new();
        for group in Vec::from_iter(streams).chunk_by(|left, right| left.0.directory == right.0.directory) {
            if !group.iter().any(|(path, objects)| is_stopped(path, objects))
                || !group.iter().any(|(path, objects)| self.is_expired(path, objects, expired_logs))
            {
                continue;
            }
            let objects = group.iter().map(|(path, objects)| ((*path).clone(), (*objects).clone())).collect();
            let result = Stream::load_streams(bucket, &self.archive, objects, heads).and_then(|streams| {
                let heads = streams.iter().filter_map(|stream| Some((stream.path.log, stream.head?)));
                let periods = read_undated_periods(bucket, heads, None)?;
                Ok(sort_streams(streams, &periods))
            });
            let mut streams = match result {
                // The order is unknown, and the damaged stream must still expire.
                Err(ArchiveError::Corrupt { .. }) => continue,
                result => result?,
            };
            let is_expired = |stream: &Stream| self.is_expired(&stream.path, &stream.objects, expired_logs);
            let Some(index) = streams.iter().rposition(is_expired) else { continue };
            let last_time = streams[index].get_last_time();
            streams.truncate(index);
            streams.retain(|stream| is_stopped(&stream.path, &stream.objects) && stream.get_last_time() < last_time);
            superseded.extend(streams.into_iter().map(|stream| stream.path));
        }
        Ok(superseded)
    }

    /// `streams` are those of one partition.
    fn delete_stream_objects(
        &self,
        bucket: &Bucket,
        streams: &BTreeMap<StreamPath, StreamObjects>,
        heads: &BTreeMap<LogId, LogHead>,
        expired_logs: &BTreeSet<LogId>,
        superseded: &BTreeSet<StreamPath>,
    ) -> Result {
        let mut superseded_key_paths = Vec::new();
        let (mut base_paths, mut key_paths, mut end_paths) = (Vec::new(), Vec::new(), Vec::new());
        let (horizon, mut expired_time) = (self.get_horizon(), None);
        for (path, objects) in streams {
            let is_superseded = superseded.contains(path);
            let is_expired = is_superseded || self.is_expired(path, objects, expired_logs);
            // The latest state of a log whose uploads have stopped cannot be restored from a later base image.
            let cutoff = heads.get(&path.log).map_or(horizon, |head| head.watermark.min(horizon));
            let first_needed_base = match objects.is_published() {
                true => objects.find_base(cutoff).unwrap_or_default(),
                false => CommitTime::from_unix_ms(horizon.to_unix_ms() - MAX_STAGING_DURATION_MS),
            };
            if is_expired && objects.is_published() {
                expired_time = expired_time.max(Some(objects.find_end().unwrap_or(horizon)));
            }
            for &object in &objects.0 {
                let paths = match object {
                    StreamObject::Base(time, _) | StreamObject::BaseReceipt(time) => {
                        (is_expired || time < first_needed_base).then_some(&mut base_paths)
                    }
                    StreamObject::KeyReceipt => is_expired.then_some(&mut base_paths),
                    StreamObject::RestoreMarker => is_expired.then_some(&mut end_paths),
                    StreamObject::Key if is_superseded => Some(&mut superseded_key_paths),
                    StreamObject::Key => is_expired.then_some(&mut key_paths),
                    StreamObject::End(_) | StreamObject::EndCopy(_) => is_expired.then_some(&mut end_paths),
                };
                paths.into_iter().for_each(|paths| paths.push(path.build_path(object)));
            }
        }
        // The base images go first, which frees space for the next step in a full archive.
        bucket.store.delete_objects(base_paths)?;
        expired_time.map_or(Ok(()), |time| store_expired_time(bucket, time))?;
        // Only the later stream shows that these are superseded.
        bucket.store.delete_objects(superseded_key_paths)?;
        // A stream that has lost its end and kept its key would appear to be open.
        bucket.store.delete_objects(key_paths)?;
        bucket.store.delete_objects(end_paths)?;
        Ok(())
    }
}

/// Adds the receipts of the keys of `streams` that predate cluster version 5. A stream that is open in one of `current_logs`
/// cannot expire meanwhile.
fn store_key_receipts<'a>(
    bucket: &Bucket,
    streams: impl Iterator<Item = (&'a StreamPath, &'a StreamObjects)>,
    current_logs: &BTreeSet<LogId>,
) -> Result {
    let streams = streams.filter(|(path, objects)| {
        current_logs.contains(&path.log)
            && objects.find_end().is_none()
            && objects.has_key()
            && !objects.has_key_receipt()
    });
    let receipts = streams.map(|(path, _)| (path.build_path(StreamObject::KeyReceipt), Bytes::new()));
    bucket.store.put_objects(receipts.collect(), PutMode::Create)
}

/// Returns the log to which the object at `path` belongs.
fn parse_log_of_path(path: &str) -> Option<LogId> {
    match path.strip_prefix(LOGS_DIRECTORY) {
        Some(suffix) => parse_log_id(suffix.split('/').nth(1)?),
        None => StreamPath::parse_path(path).map(|(path, _)| path.log),
    }
}

/// The marker `closed` and the owner stay, for the streams in the other partitions.
fn delete_log(bucket: &Bucket, log: LogId) -> Result {
    let kept_paths = ["closed", "head", OWNER_OBJECT].map(|name| build_log_path(log, name));
    let mut paths = bucket.store.list_objects(build_log_path(log, "").trim_end_matches('/'))?;
    paths.retain(|path| !kept_paths.contains(path));
    bucket.store.delete_objects(paths)?;
    bucket.store.delete_objects(vec![build_log_path(log, "head")])
}
