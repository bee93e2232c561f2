//! The streams that a database name has had, and the choice of the one that has its state at a given time.

use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::{
    Descriptor, EndReason, LogHead, Origin, StreamObject, StreamObjects, StreamPath, build_database_path,
    build_log_path,
};
use crate::object_store::{ArchiveSettings, Bucket, PutMode, build_missing_error};
use crate::ownership::LogOwners;
use crate::retention::{list_logs, read_log_objects};
use crate::stream_order::sort_streams;
use crate::undated::{UndatedPeriods, read_undated_periods};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::{ArchiveQuery, ErasureScope, LogId, RegionArchive, RestorePlan, RestorePoint};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Covers the delay between the end of a move at its source and at its target, and the lag of the target's archive.
const MOVE_MARGIN_MS: u64 = 10_000;

/// Returns the latest Unix time whose commits all precede `cutoff`.
fn convert_to_last_ms(cutoff: CommitTime) -> i64 {
    cutoff.to_unix_ms() - 1
}

/// Returns the RFC 3339 form, which `--at` accepts.
pub fn format_time(unix_time_ms: i64) -> String {
    bson::DateTime::from_millis(unix_time_ms).try_to_rfc3339_string().unwrap_or_else(|_| format!("{unix_time_ms} ms"))
}

pub(crate) struct Stream {
    pub archive: RegionArchive,
    pub path: StreamPath,
    pub objects: StreamObjects,
    pub descriptor: Descriptor,
    pub end: Option<(CommitTime, EndReason)>,
    /// `None` until the log's first upload has ended.
    pub head: Option<LogHead>,
}

impl Stream {
    /// Returns the streams of `objects` that are not erased. `heads` must have been read before `objects` was listed, or
    /// a stream could appear to continue beyond its end.
    pub fn load_streams(
        bucket: &Bucket,
        archive: &RegionArchive,
        objects: BTreeMap<StreamPath, StreamObjects>,
        heads: &BTreeMap<LogId, LogHead>,
    ) -> Result<Vec<Self>> {
        let objects = Vec::from_iter(objects.into_iter().filter(|(_, objects)| objects.is_published()));
        let key_paths = objects.iter().map(|(path, _)| path.build_path(StreamObject::Key));
        let descriptors = bucket.read_values::<Option<Descriptor>>(key_paths.collect())?;
        for ((path, objects), descriptor) in objects.iter().zip(&descriptors) {
            // Expiry deletes the receipt before the key.
            if descriptor.is_none()
                && objects.has_key_receipt()
                && bucket.read_object(&path.build_path(StreamObject::KeyReceipt), None)?.is_some()
            {
                return Err(build_missing_error(&path.build_path(StreamObject::Key)));
            }
        }
        let end_paths =
            objects.iter().filter_map(|(path, objects)| Some(path.build_path(objects.find_end_object()?.1)));
        let mut reasons = bucket.read_values::<EndReason>(end_paths.collect())?.into_iter();
        let streams = objects.into_iter().zip(descriptors).filter_map(|((path, objects), descriptor)| {
            // An object that has vanished since the listing belongs to an expired stream.
            let end = match objects.find_end() {
                Some(time) => Some((time, reasons.next()??)),
                None => None,
            };
            let (descriptor, head) = (descriptor.flatten()?, heads.get(&path.log).copied());
            // The empty copy of a staged database can be confirmed together with the restored one that has replaced it.
            end.is_none_or(|(time, _)| time > descriptor.start).then(|| Self {
                archive: archive.clone(),
                path,
                objects,
                descriptor,
                end,
                head,
            })
        });
        Ok(streams.collect())
    }

    /// Returns the latest time at which the archive knows that the copy has served.
    pub fn get_last_time(&self) -> CommitTime {
        let watermark = self.head.map(|head| head.watermark);
        self.end.map(|(time, _)| time).or(watermark).unwrap_or_default().max(self.descriptor.start)
    }

    /// Iterates over the parts of its log's `periods` in which the copy may have served.
    pub fn iterate_undated(&self, periods: &UndatedPeriods) -> impl Iterator<Item = Range<CommitTime>> {
        let periods = periods.get(&self.path.log).into_iter().flatten();
        let periods = periods.filter(|period| self.descriptor.start < period.end);
        periods.map(|period| period.start..period.end.min(self.get_last_time())).filter(|period| !period.is_empty())
    }

    /// Returns the least and the greatest cutoff that the archive has the data for.
    fn find_cutoff_range(&self, now_ms: i64) -> Option<(CommitTime, CommitTime)> {
        let head = self.head?;
        let retained_time = CommitTime::from_unix_ms(self.archive.compute_horizon_ms(now_ms));
        let first = self.objects.iterate_bases().min()?.max(self.descriptor.start.get_successor());
        let first = first.max(head.horizon).max(retained_time);
        let last = self.end.map_or(head.watermark, |(time, _)| time.min(head.watermark));
        (first <= last).then_some((first, last))
    }

    /// Returns whether the copy may have had the name at `cutoff`, which precedes the stream's start.
    fn may_have_served_early(&self, cutoff: CommitTime) -> bool {
        match self.descriptor.origin {
            Origin::Existing => true,
            // The start is the time at which the archiver has learned of the switch, which an outage delays.
            Origin::Switched => self.objects.find_base(cutoff).is_some(),
            Origin::Created | Origin::Moved => false,
        }
    }

    /// Returns whether a restore is known to have created the stream's database.
    pub fn is_restored(&self) -> bool {
        self.descriptor.origin == Origin::Switched || self.objects.0.contains(&StreamObject::RestoreMarker)
    }

    fn is_predecessor_of(&self, other: &Self) -> bool {
        self.descriptor.database == other.descriptor.database
            && self.path.stream.epoch + 1 == other.path.stream.epoch
            && other.descriptor.origin == Origin::Moved
    }
}

fn read_heads(bucket: &Bucket, logs: impl IntoIterator<Item = LogId>) -> Result<BTreeMap<LogId, LogHead>> {
    let mut logs = Vec::from_iter(logs);
    logs.sort();
    logs.dedup();
    let heads = bucket.read_values(logs.iter().map(|log| build_log_path(*log, "head")).collect())?;
    Ok(logs.into_iter().zip(heads).filter_map(|(log, head)| Some((log, head?))).collect())
}

pub(crate) fn list_streams(bucket: &Bucket, name: &str) -> Result<BTreeMap<StreamPath, StreamObjects>> {
    Ok(StreamObjects::group_paths(&bucket.store.list_objects(&build_database_path(&bucket.master_key, name))?))
}

/// Returns the streams of `name` in one archive.
pub(crate) fn read_streams(bucket: &Bucket, archive: &RegionArchive, name: &str) -> Result<Vec<Stream>> {
    bucket.verify_manifest()?;
    let logs = Vec::from_iter(list_streams(bucket, name)?.into_keys().map(|path| path.log));
    if logs.is_empty() {
        return Ok(Vec::new());
    }
    let heads = read_heads(bucket, logs)?;
    Stream::load_streams(bucket, archive, list_streams(bucket, name)?, &heads)
}

/// Destroys the keys of the streams that are not open in one of `current_logs`, and returns their number.
///
/// It spares the logs outside `scope`, and then fails if one has a key of `name`. Without `scope`, as before cluster
/// version 5, it spares only those whose owner is not the cluster with `history_nonces`.
pub(crate) fn erase_streams(
    bucket: &Bucket,
    nonces: &mut Nonces,
    name: &str,
    current_logs: &[LogId],
    scope: Option<&ErasureScope>,
    history_nonces: &[u64],
) -> Result<u64> {
    bucket.verify_manifest()?;
    let mut streams = list_streams(bucket, name)?;
    let owners = LogOwners::read_owners(bucket, &list_logs(bucket)?)?;
    let history_nonces = scope.map_or(history_nonces, |scope| &scope.history_nonces);
    let includes_unowned_logs = scope.is_none_or(|scope| scope.includes_unowned_logs);
    // The cluster's own logs without an owner are current or closed. An open one is that of another cluster, or of a lost shard.
    let stream_logs = Vec::from_iter(BTreeSet::from_iter(streams.keys().map(|path| path.log)));
    let closed_logs = read_log_objects::<()>(bucket, &stream_logs, "closed")?;
    let may_be_foreign = |log| {
        owners.has_owner(log) || (scope.is_some() && stream_logs.contains(&log) && !closed_logs.contains_key(&log))
    };
    let is_owned = |path: &StreamPath| {
        owners.is_owned(path.log, history_nonces)
            || (includes_unowned_logs && (!may_be_foreign(path.log) || current_logs.contains(&path.log)))
    };
    let foreign_streams = streams.extract_if(.., |path, _| !is_owned(path));
    let foreign_key_paths = Vec::from_iter(foreign_streams.map(|(path, _)| path.build_path(StreamObject::Key)));
    let is_open = |path: &StreamPath, objects: &mut StreamObjects| {
        objects.find_end().is_none() && current_logs.contains(&path.log)
    };
    let open_streams = BTreeMap::from_iter(streams.extract_if(.., is_open));
    // Sparing those without a key lets concurrent erasures write their tombstones.
    let tombstone_bytes = bucket.seal_value(nonces, String::new(), &None::<()>).1.len() as u64;
    bucket.store.delete_partial_uploads(&build_database_path(&bucket.master_key, name), &|upload| {
        upload.size_bytes > tombstone_bytes
            && StreamPath::parse_path(&upload.path)
                .map_or(includes_unowned_logs, |(path, _)| is_owned(&path) && !open_streams.contains_key(&path))
    })?;
    // A tombstone, unlike a deletion, also stops a former leader that has yet to create the object.
    let tombstones =
        streams.keys().map(|path| bucket.seal_value(nonces, path.build_path(StreamObject::Key), &None::<()>));
    bucket.store.put_objects(tombstones.collect(), PutMode::Overwrite)?;
    let bases = streams.iter().flat_map(|(path, objects)| {
        objects
            .0
            .iter()
            .filter(|object| matches!(object, StreamObject::Base(..)))
            .map(|object| path.build_path(*object))
    });
    bucket.store.delete_objects(bases.collect())?;
    let foreign_keys = bucket.read_values::<Option<Descriptor>>(foreign_key_paths)?;
    match foreign_keys.into_iter().flatten().flatten().count() {
        0 => Ok(streams.len() as u64),
        key_count => Err(ArchiveError::Refused(format!(
            "{key_count} keys of {name:?} remain in {}, because another cluster may have written them",
            bucket.location
        ))),
    }
}

pub(crate) struct History {
    name: String,
    /// In the order in which they have served the name.
    streams: Vec<Stream>,
    /// Those in which one of `streams` may have served.
    undated_periods: Vec<Range<CommitTime>>,
    /// Why the streams of another archive are unknown.
    read_error: Option<ArchiveError>,
}

impl History {
    pub fn new(name: String, streams: Vec<Stream>, periods: &UndatedPeriods) -> Self {
        let undated_periods = streams.iter().flat_map(|stream| stream.iterate_undated(periods)).collect();
        Self { name, streams: sort_streams(streams, periods), undated_periods, read_error: None }
    }

    /// Like `new`, for a name that both this cluster and another have had. The other's databases count only as earlier
    /// ones of the name.
    fn from_shared_name(
        name: String,
        own_streams: Vec<Stream>,
        mut other_streams: Vec<Stream>,
        periods: &UndatedPeriods,
    ) -> Self {
        let own_start = own_streams.iter().map(|stream| stream.descriptor.start).min();
        other_streams.retain(|stream| own_start.is_none_or(|start| stream.descriptor.start < start));
        let (mut history, own) =
            (Self::new(name.clone(), other_streams, periods), Self::new(name, own_streams, periods));
        history.streams.extend(own.streams);
        history.undated_periods.extend(own.undated_periods);
        history
    }

    /// `history_nonces` identify this cluster, unless they are empty.
    pub fn read_history(
        settings: Option<&ArchiveSettings>,
        query: &ArchiveQuery,
        date_ms: Option<i64>,
        history_nonces: &[u64],
    ) -> Self {
        let (mut streams, mut periods, mut read_error) = (Vec::new(), UndatedPeriods::new(), None);
        let (mut own_databases, mut has_foreign_stream) = (BTreeSet::new(), false);
        for archive in &query.archives {
            let bucket = Bucket::open(settings, archive, query.master_key);
            let result = bucket.and_then(|bucket| {
                let found = read_streams(&bucket, archive, &query.name)?;
                let heads = found.iter().filter_map(|stream| Some((stream.path.log, stream.head?)));
                periods.extend(read_undated_periods(&bucket, heads, date_ms)?);
                // A query with a master key is for the archive of any cluster.
                if query.master_key.is_none() {
                    let logs = BTreeSet::from_iter(found.iter().map(|stream| stream.path.log));
                    let owners = LogOwners::read_owners(&bucket, &Vec::from_iter(logs))?;
                    for stream in &found {
                        let is_own = owners.is_written_by(stream.path.log, history_nonces);
                        own_databases.extend((is_own == Some(true)).then_some(stream.descriptor.database));
                        has_foreign_stream |= is_own == Some(false);
                    }
                }
                streams.extend(found);
                Ok(())
            });
            read_error = read_error.or(result.err());
        }
        let history = if has_foreign_stream {
            let is_own = |stream: &Stream| own_databases.contains(&stream.descriptor.database);
            let (own_streams, other_streams) = streams.into_iter().partition(is_own);
            Self::from_shared_name(query.name.clone(), own_streams, other_streams, &periods)
        } else {
            Self::new(query.name.clone(), streams, &periods)
        };
        Self { read_error, ..history }
    }

    /// Returns the period that makes it unknown which commits precede `cutoff`.
    fn find_undated_period(&self, cutoff: CommitTime) -> Option<&Range<CommitTime>> {
        let periods = self.undated_periods.iter().filter(|period| period.start < cutoff && cutoff <= period.end);
        periods.min_by_key(|period| period.start)
    }

    /// Returns the earliest and the latest restorable Unix time. There can be gaps between them.
    pub fn find_window(&self, now_ms: i64) -> Result<Option<(i64, i64)>> {
        let ranges = self.streams.iter().filter_map(|stream| stream.find_cutoff_range(now_ms));
        let ranges = ranges.map(|(first, last)| {
            let first = self.find_undated_period(first).map_or(first, |period| period.end.get_successor());
            (first, self.find_undated_period(last).map_or(last, |period| period.start))
        });
        let windows = ranges.map(|(first, last)| (first.to_unix_ms(), convert_to_last_ms(last)));
        match windows
            .filter(|(first, last)| first <= last)
            .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
        {
            None => self.read_error.clone().map_or(Ok(None), Err),
            window => Ok(window),
        }
    }

    /// Returns the plan for the state of `database` at its drop.
    pub fn build_drop_plan(mut self, database: DatabaseId, now_ms: i64) -> Result<RestorePlan> {
        let has_streams = !self.streams.is_empty();
        self.streams.retain(|stream| stream.descriptor.database == database);
        match self.build_plan(RestorePoint::Drop, now_ms) {
            Err(ArchiveError::NotFound(_)) if has_streams => Err(ArchiveError::NotCovered(format!(
                "the archive has only earlier databases '{}' than that of its latest drop",
                self.name
            ))),
            result => result,
        }
    }

    pub fn get_stream(&self, plan: &RestorePlan) -> &Stream {
        let is_selected = |stream: &&Stream| (stream.path.log, stream.path.stream) == (plan.log, plan.stream);
        self.streams.iter().find(is_selected).expect("the plan is one of this history")
    }

    /// Returns the stream that has ended by a move or a switch, and the least database and epoch that continue its name.
    pub fn find_successor(&self, point: RestorePoint) -> Option<(&Stream, DatabaseId, u64)> {
        let precedes_point =
            |time: CommitTime| !matches!(point, RestorePoint::Time(time_ms) if time.to_unix_ms() > time_ms);
        let stream = self.streams.iter().rfind(|stream| precedes_point(stream.descriptor.start))?;
        match stream.end.filter(|(time, _)| precedes_point(*time))?.1 {
            EndReason::Moved => Some((stream, stream.descriptor.database, stream.path.stream.epoch + 1)),
            EndReason::Replaced(database) => Some((stream, database, 1)),
            EndReason::Dropped | EndReason::MovedWithinRegion => None,
        }
    }

    /// Returns the last stream if it has no end, and its log's uploads end before `point`.
    pub fn find_stopped_stream(&self, point: RestorePoint) -> Option<&Stream> {
        let RestorePoint::Time(time_ms) = point else { return None };
        self.streams.last().filter(|stream| stream.end.is_none() && stream.get_last_time().to_unix_ms() <= time_ms)
    }

    /// Returns the last stream without an end whose database is not the name's latest, and the streams that follow it.
    /// Its log has stopped before the name passed on, as after the loss of its shard or its cluster.
    pub fn find_superseded_stream(&self) -> Option<(&Stream, &[Stream])> {
        let is_superseded =
            |pair: &[Stream]| pair[0].end.is_none() && pair[0].descriptor.database != pair[1].descriptor.database;
        let index = self.streams.windows(2).rposition(is_superseded)?;
        Some((&self.streams[index], &self.streams[index + 1..]))
    }

    /// Returns whether `plan` restores the source of a move, although the target should have uploaded the database by
    /// `time_ms`.
    pub fn has_stale_move(&self, plan: &RestorePlan, time_ms: i64) -> bool {
        let is_source = self.streams.last().is_some_and(|last| last.end.is_some() || last.path.stream != plan.stream);
        is_source && plan.cutoff.to_unix_ms().saturating_add_unsigned(MOVE_MARGIN_MS) < time_ms
    }

    pub fn build_plan(&self, point: RestorePoint, now_ms: i64) -> Result<RestorePlan> {
        let selection = self.select_stream(point, now_ms);
        // Only a time within a known stream is independent of the archives that could not be read.
        if let Some(error) =
            self.read_error.clone().filter(|_| selection.is_err() || !matches!(point, RestorePoint::Time(_)))
        {
            return Err(error);
        }
        let (stream, cutoff) = selection?;
        let latest_stream = self.streams.last().expect("a stream was selected");
        let same_database = self.streams.iter().filter(|other| other.descriptor.database == stream.descriptor.database);
        Ok(RestorePlan {
            name: self.name.clone(),
            archive: stream.archive.clone(),
            master_key: None,
            log: stream.path.log,
            stream: stream.path.stream,
            cutoff,
            schema: same_database.filter_map(|stream| stream.descriptor.schema.clone()).next(),
            latest_region: if self.read_error.is_some() { String::new() } else { latest_stream.archive.region.clone() },
        })
    }

    fn select_stream(&self, point: RestorePoint, now_ms: i64) -> Result<(&Stream, CommitTime)> {
        let name = &self.name;
        let Some(latest) = self.streams.last() else {
            let message = format!("the archive has no database '{name}': it never existed, has expired or was erased");
            return Err(ArchiveError::NotFound(message));
        };
        let reject = |message| Err(ArchiveError::NotFound(message));
        let (stream, cutoff) = match (point, latest.end) {
            (RestorePoint::Time(time_ms), _) => self.select_stream_at(time_ms)?,
            (RestorePoint::Drop, Some((time, EndReason::Dropped | EndReason::Replaced(_)))) => (latest, time),
            (RestorePoint::Drop, _) => {
                return Err(ArchiveError::NotCovered(format!(
                    "the archive has no drop of the latest database '{name}'"
                )));
            }
            (RestorePoint::Latest, Some((_, EndReason::Dropped))) => {
                return reject(format!("database '{name}' was dropped"));
            }
            (RestorePoint::Latest, Some((time, EndReason::Replaced(_)))) => {
                return reject(format!(
                    "database '{name}' was replaced by a restore at {}",
                    format_time(time.to_unix_ms())
                ));
            }
            (RestorePoint::Latest, Some((time, EndReason::Moved))) => {
                return reject(format!("database '{name}' has moved away at {}", format_time(time.to_unix_ms())));
            }
            (RestorePoint::Latest, None | Some((_, EndReason::MovedWithinRegion))) => {
                self.select_latest(latest, now_ms)
            }
        };
        if stream.find_cutoff_range(now_ms).is_some_and(|(first, last)| (first..=last).contains(&cutoff)) {
            return Ok((stream, cutoff));
        }
        let requested_ms = if let RestorePoint::Time(time_ms) = point { time_ms } else { cutoff.to_unix_ms() };
        Err(self.build_coverage_error(requested_ms, now_ms))
    }

    /// The source of a move has the last archived commit until the target has uploaded its first base image.
    fn select_latest<'a>(&'a self, latest: &'a Stream, now_ms: i64) -> (&'a Stream, CommitTime) {
        let find_source = |target: &&Stream| self.streams.iter().rfind(|source| source.is_predecessor_of(target));
        std::iter::successors(Some(latest), find_source)
            .find_map(|stream| Some((stream, stream.find_cutoff_range(now_ms)?.1)))
            .unwrap_or((latest, latest.descriptor.start))
    }

    fn select_stream_at(&self, time_ms: i64) -> Result<(&Stream, CommitTime)> {
        let cutoff = CommitTime::from_unix_ms(time_ms.saturating_add(1));
        if let Some(period) = self.find_undated_period(cutoff) {
            return Err(ArchiveError::NotCovered(format!(
                "database '{}' cannot be restored to {}: a wrong clock has advanced its shard's commit times, so its \
                 commits from {} to {} have no valid time",
                self.name,
                format_time(time_ms),
                format_time(period.start.to_unix_ms()),
                format_time(period.end.to_unix_ms())
            )));
        }
        let last_index = self.streams.iter().rposition(|stream| stream.descriptor.start < cutoff);
        let started_count = last_index.map_or(0, |index| index + 1);
        let (stream, next) = (self.streams[..started_count].last(), self.streams.get(started_count));
        let describe_absence = |detail: &str| {
            let message = format!("database '{}' {detail} at {}", self.name, format_time(time_ms));
            Err(ArchiveError::NotFound(message))
        };
        match (stream, stream.and_then(|stream| stream.end).filter(|(time, _)| *time < cutoff), next) {
            (Some(stream), None, _) => Ok((stream, cutoff)),
            // Nothing commits between the end at the source and the start at the target.
            (Some(stream), Some((time, EndReason::Moved | EndReason::MovedWithinRegion)), Some(next))
                if stream.is_predecessor_of(next) =>
            {
                Ok((stream, time))
            }
            // The next two arms select a stream that does not cover the time, because the database may have existed.
            (_, _, Some(next)) if next.may_have_served_early(cutoff) => Ok((next, cutoff)),
            (Some(stream), Some((_, EndReason::MovedWithinRegion)), _) => Ok((stream, cutoff)),
            (_, Some((_, EndReason::Moved)), _) => describe_absence("was in a region whose archive does not have it"),
            (_, Some((_, EndReason::Replaced(_))), _) => describe_absence("had been replaced by a restore"),
            (_, Some((_, EndReason::Dropped)), _) => describe_absence("had been dropped"),
            (None, ..) => describe_absence("did not exist in an archived region, or was older than the retention"),
        }
    }

    fn build_coverage_error(&self, time_ms: i64, now_ms: i64) -> ArchiveError {
        let cause = match self.find_window(now_ms).ok().flatten() {
            None => "the archive has no restorable time".to_owned(),
            Some((first_ms, _)) if time_ms < first_ms => format!("earliestRestoreTime is {}", format_time(first_ms)),
            Some((_, last_ms)) if time_ms > last_ms => format!("latestRestoreTime is {}", format_time(last_ms)),
            Some(_) => "that time is in a gap of the archive".to_owned(),
        };
        ArchiveError::NotCovered(format!(
            "database '{}' cannot be restored to {}: {cause}",
            self.name,
            format_time(time_ms)
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_protocol::archive::{SecretKey, StreamId};

    const WATERMARK_MS: i64 = 100_000;

    fn build_stream(
        epoch: u64,
        origin: Origin,
        start_ms: i64,
        base_ms: Option<i64>,
        end: Option<(i64, EndReason)>,
    ) -> Stream {
        let (start, watermark) = (CommitTime::from_unix_ms(start_ms), CommitTime::from_unix_ms(WATERMARK_MS));
        let base = base_ms.map(|time_ms| StreamObject::Base(CommitTime::from_unix_ms(time_ms), 0));
        Stream {
            archive: RegionArchive { region: "east".into(), url: "s3://bucket".into(), retention_seconds: u64::MAX },
            path: StreamPath { directory: String::new(), log: LogId(epoch), stream: StreamId { keyspace: 1, epoch } },
            objects: StreamObjects(Vec::from_iter(base)),
            descriptor: Descriptor {
                name: "a".into(),
                database: DatabaseId(1),
                key: SecretKey([0; 32]),
                origin,
                start,
                schema: None,
            },
            end: end.map(|(time_ms, reason)| (CommitTime::from_unix_ms(time_ms), reason)),
            head: Some(LogHead {
                watermark,
                horizon: CommitTime::default(),
                first_sequence: 0,
                next_sequence: 0,
                has_all_databases: true,
            }),
        }
    }

    #[test]
    fn restore_the_source_of_a_move_until_the_target_has_a_base_image() {
        let build_source =
            || build_stream(1, Origin::Created, 1000, Some(1000), Some((99_000, EndReason::MovedWithinRegion)));
        let build_target = |base_ms| build_stream(2, Origin::Moved, 99_100, base_ms, None);
        for streams in [vec![build_source()], vec![build_source(), build_target(None)]] {
            let history = History::new("a".into(), streams, &UndatedPeriods::new());
            let plan = history.build_plan(RestorePoint::Latest, 0).unwrap();
            assert_eq!((plan.stream.epoch, plan.cutoff.to_unix_ms()), (1, 99_000));
            assert!(!history.has_stale_move(&plan, WATERMARK_MS));
            assert!(history.has_stale_move(&plan, 2 * WATERMARK_MS));
            assert!(matches!(history.build_plan(RestorePoint::Time(99_500), 0), Err(ArchiveError::NotCovered(_))));
        }
        let history =
            History::new("a".into(), vec![build_source(), build_target(Some(99_100))], &UndatedPeriods::new());
        let plan = history.build_plan(RestorePoint::Latest, 0).unwrap();
        assert_eq!((plan.stream.epoch, plan.cutoff.to_unix_ms()), (2, WATERMARK_MS));
        assert!(!history.has_stale_move(&plan, 2 * WATERMARK_MS));
    }

    #[test]
    fn reject_the_times_at_which_a_staged_database_may_have_had_its_name() {
        let history = History::new(
            "a".into(),
            vec![build_stream(1, Origin::Switched, 50_000, Some(2000), None)],
            &UndatedPeriods::new(),
        );
        assert!(matches!(history.build_plan(RestorePoint::Time(1000), 0), Err(ArchiveError::NotFound(_))));
        assert!(matches!(history.build_plan(RestorePoint::Time(3000), 0), Err(ArchiveError::NotCovered(_))));
        assert!(history.build_plan(RestorePoint::Time(50_000), 0).is_ok());
    }
}
