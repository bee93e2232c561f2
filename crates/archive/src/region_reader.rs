//! Lists what the archive of a region holds, without a cluster. A damaged object fails only what needs it.

use crate::catalog_backup::{CatalogBackup, SchemaBackup};
use crate::error::{ArchiveError, Result};
use crate::gaps::Gap;
use crate::history::{History, Stream, format_time, read_streams};
use crate::layout::{
    CATALOG_OBJECT, EndReason, GAP_OBJECT, LogHead, PARTITION_COUNT, SCHEMAS_OBJECT, STARTED_OBJECT, StreamObject,
    StreamObjects, StreamPath, build_database_path, build_partition_path,
};
use crate::object_store::{Bucket, ObjectStoreFactory};
use crate::ownership::LogOwners;
use crate::restore::{RestoreReader, RestoreSource};
use crate::retention::{list_logs, read_expired_time, read_log_objects, split_results};
use crate::siblings::{Location, SiblingStreams, Siblings, select_locations};
use crate::undated::{UndatedPeriods, read_undated_periods};
use crate::upload_progress::{UploadProgress, describe_missing_logs, explain_absent_shards, explain_late_uploads};
use crate::user_pages::{build_placeholder_user, list_pages, read_page};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::{LogId, RegionArchive, RestorePlan, RestorePoint, SecretKey};
use hearthdb_protocol::catalog::User;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct ArchivedDatabase {
    /// The directory of its objects if they are too corrupt to tell.
    pub name: String,
    pub state: Result<ArchivedState>,
}

pub enum ArchivedState {
    Restorable {
        plan: Box<RestorePlan>,
        source: RestoreSource,
        /// The other regions' archives without which a store would not select `plan`.
        other_archives: Vec<RegionArchive>,
        /// Describes a lost database of the name, if the target has given the name to this one without restoring that.
        hidden_database: Option<String>,
        /// Whether the target has written and then lost an earlier database of the name.
        follows_target_loss: bool,
        /// Why the database may have been dropped or changed after its last archived commit.
        stale_reason: Option<String>,
    },
    /// The name has passed to `database` at `epoch`, by a move or a switch, and no known archive has that copy at that point.
    Departed { database: DatabaseId, epoch: u64, reason: String },
}

/// Some of the users of a `CatalogBackup`.
pub enum UserPage {
    Loaded(Vec<Arc<User>>),
    Stored { path: String },
}

pub struct RegionReader {
    bucket: Bucket,
    archive: RegionArchive,
    heads: BTreeMap<LogId, LogHead>,
    damaged_heads: BTreeMap<LogId, ArchiveError>,
    /// Includes those whose marker is damaged.
    closed_logs: BTreeSet<LogId>,
    gaps: Vec<Result<Gap>>,
    undated_periods: UndatedPeriods,
    expired_time: CommitTime,
    /// The data shards that the region had at the newest copy of its schemas. Release 0.4.0 does not record them.
    shard_count: Option<usize>,
    clusters: Vec<UploadProgress>,
    /// The copies that the clusters which have used the archive have left, the newest first.
    catalogs: Vec<(LogId, CatalogBackup)>,
    owners: LogOwners,
    /// Identify the cluster into which the region is restored.
    target_nonces: Vec<u64>,
    damaged_catalogs: Vec<ArchiveError>,
    siblings: Siblings,
    /// For each copy of the schemas, its time and where the other regions' archives that it lists are read.
    listed_locations: BTreeMap<LogId, (i64, BTreeSet<Location>)>,
    /// The other regions' archives that could not be opened.
    sibling_errors: BTreeMap<Location, ArchiveError>,
}

impl RegionReader {
    pub const PARTITION_COUNT: u64 = PARTITION_COUNT;

    /// An archive that does not list the other regions' may have them at the same URL, among `candidate_regions`.
    /// `other_locations` are the URLs and regions of further ones, which must be readable.
    pub fn open(
        factory: &dyn ObjectStoreFactory,
        (url, region): (&str, &str),
        candidate_regions: &[String],
        other_locations: &[(String, String)],
        master_key: SecretKey,
        target_nonces: Vec<u64>,
        now_ms: i64,
    ) -> Result<Self> {
        let open_archive = |url: &str, region: &str| {
            // Whatever has not been deleted can be restored.
            let archive = RegionArchive { region: region.to_owned(), url: url.to_owned(), retention_seconds: u64::MAX };
            let bucket = Bucket::with_factory(factory, &archive, master_key)?;
            bucket.verify_manifest().map(|()| (archive, bucket))
        };
        let (archive, bucket) = open_archive(url, region)?;
        let logs = list_logs(&bucket)?;
        let closed_logs = read_log_objects::<()>(&bucket, &logs, "closed")?.into_keys().collect();
        let (heads, damaged_heads) = split_results(read_log_objects(&bucket, &logs, "head")?);
        let owners = LogOwners::read_owners(&bucket, &logs)?;
        // Release 0.4.0 does not record what has expired, but a log's horizon is older than the retention.
        let unowned_heads = heads.iter().filter(|(log, _)| owners.is_written_by(**log, &[]).is_none());
        let horizons = unowned_heads.map(|(_, head): (_, &LogHead)| head.horizon);
        let expired_time = horizons.fold(read_expired_time(&bucket)?, CommitTime::max);
        let (mut catalogs, damaged_catalogs) =
            split_results::<(i64, CatalogBackup)>(read_log_objects(&bucket, &logs, CATALOG_OBJECT)?);
        let (schema_copies, damaged_schemas) =
            split_results::<(i64, SchemaBackup)>(read_log_objects(&bucket, &logs, SCHEMAS_OBJECT)?);
        let mut listings = BTreeMap::new();
        let newest_copy = schema_copies.values().max_by_key(|(time_ms, _)| *time_ms);
        let shard_count = newest_copy.map(|(_, backup)| backup.shard_count);
        let shard_counts = schema_copies.iter().map(|(log, (time_ms, backup))| (*log, (*time_ms, backup.shard_count)));
        let (start_times, _) = split_results(read_log_objects(&bucket, &logs, STARTED_OBJECT)?);
        let clusters =
            UploadProgress::list_clusters(&owners, &heads, &closed_logs, &start_times, &shard_counts.collect());
        for (log, (time_ms, SchemaBackup { schemas, archives, .. })) in schema_copies {
            let listing = BTreeSet::from_iter(archives.into_iter().map(|archive| (archive.url, archive.region)));
            listings.insert(log, (time_ms, listing));
            let (catalog_time_ms, catalog) = catalogs.entry(log).or_default();
            (*catalog_time_ms, catalog.schemas) = (time_ms.max(*catalog_time_ms), schemas);
        }
        let mut catalogs = Vec::from_iter(catalogs);
        catalogs.sort_by_key(|(_, (time_ms, _))| std::cmp::Reverse(*time_ms));
        // A copy that is only unavailable must not be replaced by its original.
        let has_archive =
            |url: &str, region: &str| matches!(open_archive(url, region), Ok(_) | Err(ArchiveError::Unavailable(_)));
        let all_listings = listings.values().map(|(_, listing)| listing.clone()).collect();
        let locations = select_locations((url, region), all_listings, candidate_regions, other_locations, has_archive);
        for (_, listing) in listings.values_mut() {
            *listing = select_locations((url, region), [listing.clone()].into(), &[], other_locations, has_archive);
            // One of `other_locations` replaces the listed URL of its region.
            listing.retain(|location| {
                other_locations.contains(location) || other_locations.iter().all(|(_, other)| *other != location.1)
            });
        }
        let (mut siblings, mut sibling_errors) = (Siblings::default(), BTreeMap::new());
        for location in &locations {
            match open_archive(&location.0, &location.1)
                .and_then(|(archive, bucket)| siblings.add_archive(archive, bucket))
            {
                Err(error) if other_locations.contains(location) => return Err(error),
                result => sibling_errors.extend(result.err().map(|error| (location.clone(), error))),
            }
        }
        Ok(Self {
            siblings,
            listed_locations: listings,
            sibling_errors,
            undated_periods: read_undated_periods(&bucket, heads.clone(), Some(now_ms))?,
            gaps: read_log_objects(&bucket, &logs, GAP_OBJECT)?.into_values().collect(),
            expired_time,
            shard_count,
            clusters,
            catalogs: catalogs
                .into_iter()
                .map(|(log, (_, backup))| (log, CatalogBackup { log: Some(log), ..backup }))
                .collect(),
            owners,
            target_nonces,
            damaged_catalogs: damaged_catalogs.into_values().chain(damaged_schemas.into_values()).collect(),
            bucket,
            archive,
            heads,
            damaged_heads,
            closed_logs,
        })
    }

    /// Returns why `list_databases` may omit a database that existed at `point`.
    pub fn explain_omissions(&self, point: RestorePoint) -> Option<String> {
        let mut open_heads = self.heads.iter().filter(|(log, _)| !self.closed_logs.contains(log));
        let expired_time_ms = self.expired_time.to_unix_ms();
        if matches!(point, RestorePoint::Time(time_ms) if time_ms < expired_time_ms) {
            let time = format_time(expired_time_ms);
            Some(format!("some that existed before {time} may have expired from the archive"))
        } else if open_heads.any(|(log, head)| !head.has_all_databases && !self.is_successor_log(*log)) {
            Some("the archive was still receiving the first copies of some".to_owned())
        } else {
            self.damaged_heads
                .iter()
                .find(|(log, _)| !self.closed_logs.contains(log))
                .map(|(_, error)| error.to_string())
                .or_else(|| self.explain_missing_uploads(point))
                .or_else(|| self.explain_gap(point))
        }
    }

    fn explain_gap(&self, point: RestorePoint) -> Option<String> {
        let RestorePoint::Time(time_ms) = point else { return None };
        self.gaps.iter().find_map(|gap| match gap {
            Ok(gap) => {
                let (last_ms, next_ms) = (gap.start.to_unix_ms() - 1, gap.end.to_unix_ms());
                (last_ms < time_ms && time_ms < next_ms).then(|| {
                    format!(
                        "the archive of a shard has a gap between {} and {}",
                        format_time(last_ms),
                        format_time(next_ms)
                    )
                })
            }
            Err(error) => Some(error.to_string()),
        })
    }

    /// A shard may have created databases after its last upload.
    fn explain_missing_uploads(&self, point: RestorePoint) -> Option<String> {
        let log_count = self.heads.keys().filter(|log| !self.closed_logs.contains(log)).count();
        match (self.shard_count.filter(|count| *count > log_count), point) {
            (Some(shard_count), _) => Some(describe_missing_logs(log_count, shard_count)),
            (None, RestorePoint::Time(time_ms)) => explain_late_uploads(&self.clusters, time_ms),
            (None, _) => {
                let clusters = self.clusters.iter().filter(|cluster| !self.is_successor_log(cluster.first_log));
                explain_absent_shards(&Vec::from_iter(clusters))
            }
        }
    }

    /// Returns no page for a copy that has only schemas: a cluster has at least one user.
    pub fn list_user_pages(&self, catalog: &CatalogBackup) -> Result<Vec<UserPage>> {
        if !catalog.users.is_empty() && catalog.users != [build_placeholder_user()] {
            return Ok(vec![UserPage::Loaded(catalog.users.clone())]);
        }
        let paths = list_pages(&self.bucket, catalog.log.expect("the catalog is one of this reader"))?;
        Ok(paths.into_iter().map(|path| UserPage::Stored { path }).collect())
    }

    /// A running cluster deletes the pages that it has replaced, so this can fail for an intact archive.
    pub fn read_users(&self, page: UserPage) -> Result<Vec<Arc<User>>> {
        match page {
            UserPage::Loaded(users) => Ok(users),
            UserPage::Stored { path } => read_page(&self.bucket, &path),
        }
    }

    /// Returns whether the target cluster has written `log`.
    pub fn is_target_log(&self, log: LogId) -> bool {
        self.owners.is_written_by(log, &self.target_nonces) == Some(true)
    }

    /// Returns whether the target cluster has written `log`, beside an open log of another cluster.
    fn is_successor_log(&self, log: LogId) -> bool {
        self.is_target_log(log)
            && self.heads.keys().any(|other| !self.is_target_log(*other) && !self.closed_logs.contains(other))
    }

    /// Returns the copies of the catalog, the newest first. Those of the target are last.
    pub fn list_catalogs(&self) -> Vec<&CatalogBackup> {
        let mut catalogs = Vec::from_iter(&self.catalogs);
        catalogs.sort_by_cached_key(|(log, _)| self.is_successor_log(*log));
        catalogs.into_iter().map(|(_, catalog)| catalog).collect()
    }

    /// If the first of `list_catalogs` is that of another cluster, although the target also archives here, returns a time up
    /// to which the archive has all commits of that cluster.
    pub fn find_predecessor_time_ms(&self) -> Option<i64> {
        let has_other_catalog = self.catalogs.iter().any(|(log, _)| !self.is_target_log(*log));
        let other_heads =
            self.heads.iter().filter(|(log, _)| !self.is_target_log(**log) && !self.closed_logs.contains(log));
        let time_ms = other_heads.map(|(_, head)| head.watermark.to_unix_ms() - 1).min();
        time_ms.filter(|_| has_other_catalog && self.heads.keys().any(|log| self.is_target_log(*log)))
    }

    /// Returns the newest copy of the target's own catalog.
    pub fn find_target_catalog(&self) -> Option<&CatalogBackup> {
        self.catalogs.iter().find(|(log, _)| self.is_target_log(*log)).map(|(_, catalog)| catalog)
    }

    /// Returns the newest copy of the catalog of the cluster that has written `log`, if the archive records that.
    pub fn find_writer_catalog(&self, log: LogId) -> Option<&CatalogBackup> {
        self.catalogs.iter().find(|(other, _)| self.owners.has_same_writer(log, *other)).map(|(_, catalog)| catalog)
    }

    /// Returns the errors of the damaged copies of the catalog.
    pub fn get_catalog_errors(&self) -> &[ArchiveError] {
        &self.damaged_catalogs
    }

    /// Returns what `ArchivedDatabase` has in place of `name` if the objects of that name are damaged.
    pub fn build_directory(&self, name: &str) -> String {
        build_database_path(&self.bucket.master_key, name)
    }

    /// Returns the databases of `partition` that existed in the region at `point`, or may have.
    pub fn list_databases(&self, partition: u64, point: RestorePoint) -> Result<Vec<ArchivedDatabase>> {
        let partition_path = build_partition_path(partition);
        let objects = StreamObjects::group_paths(&self.bucket.store.list_objects(&partition_path)?);
        let load_streams = |objects| Stream::load_streams(&self.bucket, &self.archive, objects, &self.heads);
        let mut databases = self.list_keyless_databases(&objects, point);
        let mut streams = match load_streams(objects.clone()) {
            Err(ArchiveError::Corrupt { .. }) => {
                let mut streams = Vec::new();
                for objects in Vec::from_iter(objects).chunk_by(|left, right| left.0.directory == right.0.directory) {
                    match load_streams(objects.iter().cloned().collect()) {
                        Ok(loaded) => streams.extend(loaded),
                        Err(error) => {
                            databases.push(ArchivedDatabase { name: objects[0].0.directory.clone(), state: Err(error) })
                        }
                    }
                }
                streams
            }
            result => result?,
        };
        let (sibling_directories, listing_errors) = self.siblings.list_directories(&partition_path);
        while let Some(name) = streams.last().map(|stream| stream.descriptor.name.clone()) {
            let other_count =
                streams.iter().rposition(|stream| stream.descriptor.name != name).map_or(0, |index| index + 1);
            let is_in_sibling = sibling_directories.contains(&streams[other_count].path.directory);
            let sibling_streams = if is_in_sibling { self.siblings.read_streams(&name) } else { Default::default() };
            let read_errors = sibling_streams.errors.clone();
            let mut state = self.find_state(&name, streams.split_off(other_count), sibling_streams, point).transpose();
            // A restore to a time needs a stream that covers it, which shows that the database was in the region.
            if let (Some(Ok(ArchivedState::Restorable { plan, stale_reason, .. })), RestorePoint::Latest) =
                (&mut state, point)
            {
                let errors = self.sibling_errors.iter().chain(&listing_errors).chain(&read_errors);
                *stale_reason =
                    self.explain_lost_shard(plan.log).or_else(|| self.explain_unreadable_sibling(plan.log, errors));
            }
            databases.extend(state.map(|state| ArchivedDatabase { name, state }));
        }
        Ok(databases)
    }

    /// In the cluster that has lost the shard, a drop is the first step of the restore, so it needs no report.
    fn explain_lost_shard(&self, log: LogId) -> Option<String> {
        let is_lost = self.clusters.iter().any(|cluster| cluster.lost_logs.contains(&log));
        (is_lost && !self.is_target_log(log)).then(|| {
            let time = format_time(self.heads[&log].watermark.to_unix_ms() - 1);
            format!("their cluster has lost their shard after {time}, so the archive cannot record a later drop")
        })
    }

    /// Describes the first of `errors` whose archive the writer of `log` has last listed.
    fn explain_unreadable_sibling<'a>(
        &self,
        log: LogId,
        mut errors: impl Iterator<Item = (&'a Location, &'a ArchiveError)>,
    ) -> Option<String> {
        let listings = self.listed_locations.iter().filter(|(other, _)| self.owners.has_same_writer(log, **other));
        let (_, (_, locations)) = listings.max_by_key(|(_, (time_ms, _))| *time_ms)?;
        let ((url, region), error) = errors.find(|(location, _)| locations.contains(*location))?;
        Some(format!(
            "the archive of region {region:?} at {url}, which would record a move after the last upload, cannot be \
             read (--other-archive names another URL): {error}"
        ))
    }

    /// Release 0.4.0 writes no receipt of a key, so a stream without one that is open at `point` may be a staged
    /// database, or have lost it.
    fn list_keyless_databases(
        &self,
        objects: &BTreeMap<StreamPath, StreamObjects>,
        point: RestorePoint,
    ) -> Vec<ArchivedDatabase> {
        let precedes_point =
            |time: CommitTime| !matches!(point, RestorePoint::Time(time_ms) if time.to_unix_ms() > time_ms);
        let is_open = |(path, objects): &(&StreamPath, &StreamObjects)| {
            !objects.find_end().is_some_and(precedes_point)
                && objects.iterate_bases().min().is_none_or(precedes_point)
                && !self.closed_logs.contains(&path.log)
        };
        let open_streams = Vec::from_iter(objects.iter().filter(is_open));
        let groups = open_streams.chunk_by(|left, right| left.0.directory == right.0.directory);
        let keyless_streams =
            groups.filter(|group| !group.iter().any(|(_, objects)| objects.is_published())).filter_map(|group| {
                group.iter().find(|(path, objects)| {
                    !self.owners.has_owner(path.log) && objects.iterate_bases().any(precedes_point)
                })
            });
        let build_database = |(path, _): &(&StreamPath, &StreamObjects)| {
            let cause = format!(
                "the archive has its copy, but not {}; either that object is lost, or a restore of the database was unfinished",
                path.build_path(StreamObject::Key)
            );
            ArchivedDatabase { name: path.directory.clone(), state: Err(ArchiveError::NotCovered(cause)) }
        };
        keyless_streams.map(build_database).collect()
    }

    /// Like `History::find_superseded_stream`, but a closed log has ended at a gap and not by a loss.
    fn find_lost_stream<'a>(&self, history: &'a History) -> Option<(&'a Stream, &'a [Stream])> {
        history.find_superseded_stream().filter(|(stream, _)| !self.closed_logs.contains(&stream.path.log))
    }

    /// Describes a lost database that the target has not restored, but has superseded by new databases of its name.
    fn describe_hidden_database(&self, history: &History, point: RestorePoint) -> Option<String> {
        let (lost, later_streams) = self.find_lost_stream(history).filter(|_| matches!(point, RestorePoint::Latest))?;
        let (first, last) = (later_streams.first()?, later_streams.last()?);
        let is_hidden = later_streams.iter().all(|stream| self.is_target_log(stream.path.log) && !stream.is_restored())
            && matches!(last.end, None | Some((_, EndReason::Dropped)));
        let time_ms = lost.get_last_time().min(first.descriptor.start).to_unix_ms() - 1;
        is_hidden.then(|| {
            format!(
                "the archive also has an earlier database of that name, which has no recorded drop and was not \
                 restored; --at {} with its name restores that one once the name is free",
                format_time(time_ms)
            )
        })
    }

    /// Returns whether the cluster that has written `stream` has given its name to one of `sibling_streams` after the
    /// stream's last archived time. In the target cluster, the restore may be meant to replace that one with the lost database.
    fn is_superseded_elsewhere<'a>(
        &self,
        stream: &Stream,
        mut sibling_streams: impl Iterator<Item = &'a Stream>,
    ) -> bool {
        let log = stream.path.log;
        let Some(writer_nonces) = self.owners.find_writer(log).filter(|_| !self.is_target_log(log)) else {
            return false;
        };
        // Ids are ordered within a cluster, and times across shards only up to the error of a clock.
        sibling_streams.any(|other| {
            other.descriptor.database > stream.descriptor.database
                && other.get_last_time() > stream.get_last_time()
                && other.descriptor.start > stream.descriptor.start
                && self.siblings.is_written_by(other.path.log, writer_nonces)
        })
    }

    fn build_state(
        &self,
        history: &History,
        (plan, point): (RestorePlan, RestorePoint),
        other_archives: Vec<RegionArchive>,
    ) -> ArchivedState {
        let database = history.get_stream(&plan).descriptor.database;
        ArchivedState::Restorable {
            source: RestoreSource { database, epoch: plan.stream.epoch, cutoff: plan.cutoff },
            plan: Box::new(plan),
            other_archives,
            hidden_database: self.describe_hidden_database(history, point),
            follows_target_loss: self
                .find_lost_stream(history)
                .is_some_and(|(lost, _)| self.is_target_log(lost.path.log)),
            stale_reason: None,
        }
    }

    /// Returns `None` if the name had no database at `point`, or one that the restore of another region covers.
    fn find_state(
        &self,
        name: &str,
        streams: Vec<Stream>,
        SiblingStreams { streams: sibling_streams, unreadable_epochs, .. }: SiblingStreams,
        point: RestorePoint,
    ) -> Result<Option<ArchivedState>> {
        let head_error = streams.iter().find_map(|stream| self.damaged_heads.get(&stream.path.log));
        let history = History::new(name.to_owned(), streams, &self.undated_periods);
        let iterate_copies = |database, epoch| {
            let is_copy =
                move |stream: &&Stream| stream.descriptor.database == database && stream.path.stream.epoch >= epoch;
            sibling_streams.iter().filter(is_copy)
        };
        let has_started = |stream: &Stream| !matches!(point, RestorePoint::Time(time_ms) if stream.descriptor.start.to_unix_ms() > time_ms);
        let iterate_started_streams = || sibling_streams.iter().filter(|stream| has_started(stream));
        let has_left_region = |stream: &Stream| {
            iterate_copies(stream.descriptor.database, stream.path.stream.epoch + 1).any(has_started)
                || self.is_superseded_elsewhere(stream, iterate_started_streams())
        };
        let plan = match (history.build_plan(point, 0), head_error) {
            (Err(ArchiveError::NotFound(reason)), _) => {
                if let Some(description) = self.describe_hidden_database(&history, point) {
                    return Err(ArchiveError::NotCovered(format!("{reason}, but {description}")));
                }
                let Some((source, database, epoch)) = history.find_successor(point) else { return Ok(None) };
                let departed = ArchivedState::Departed { database, epoch, reason };
                if iterate_copies(database, epoch).any(has_started) {
                    return Ok(None);
                }
                // The source of a move has the database until the target's stream starts.
                if iterate_copies(database, epoch).next().is_some() {
                    return Ok(Some(self.find_joint_state(name, sibling_streams, point)?.unwrap_or(departed)));
                }
                // The target has failed before it could upload its copy, and the name has got a later database since.
                return Ok((!self.is_superseded_elsewhere(source, iterate_started_streams())).then_some(departed));
            }
            (_, Some(error)) => return Err(error.clone()),
            // The log of a lost shard never reaches `point`, and records no end.
            (Err(ArchiveError::NotCovered(_)), None)
                if history.find_stopped_stream(point).is_some_and(has_left_region) =>
            {
                return Ok(None);
            }
            (result, None) => result?,
        };
        let stream @ Stream { descriptor, end, .. } = history.get_stream(&plan);
        let database = descriptor.database;
        // This archive has failed before it could record the move.
        if iterate_copies(database, plan.stream.epoch + 1).any(has_started) {
            return Ok(None);
        }
        if matches!(point, RestorePoint::Latest) {
            if self.is_superseded_elsewhere(stream, sibling_streams.iter()) {
                return Ok(None);
            }
            if let Some((_, error)) = unreadable_epochs.iter().find(|(epoch, _)| *epoch > plan.stream.epoch) {
                return Err(ArchiveError::NotCovered(format!(
                    "it may have moved to another region, whose copy cannot be read: {error}; --at {} with its name \
                     restores this region's last state",
                    format_time(plan.cutoff.to_unix_ms() - 1)
                )));
            }
        }
        // A stream lacks its schema if the directory had no route at its first upload.
        if plan.schema.is_none()
            && end.is_some()
            && matches!(point, RestorePoint::Time(_))
            && iterate_copies(database, 0).any(|stream| stream.descriptor.schema.is_some())
            && let Some(state) = self.find_joint_state(name, sibling_streams, point)?
        {
            return Ok(Some(state));
        }
        let last_time_ms = self.heads.values().map(|head| head.watermark.to_unix_ms()).max().unwrap_or(0);
        let cause = match point {
            RestorePoint::Latest if self.closed_logs.contains(&plan.log) => {
                "its archive ends at a gap, after which it may have changed or been dropped"
            }
            RestorePoint::Latest if history.has_stale_move(&plan, last_time_ms) => {
                "it has moved to a shard whose uploads lack it"
            }
            _ => return Ok(Some(self.build_state(&history, (plan, point), Vec::new()))),
        };
        Err(ArchiveError::NotCovered(format!("{cause}; an earlier time can be restored")))
    }

    /// Returns the state that a store selects if it also reads the archives of `sibling_streams`, if this archive has it.
    fn find_joint_state(
        &self,
        name: &str,
        sibling_streams: Vec<Stream>,
        point: RestorePoint,
    ) -> Result<Option<ArchivedState>> {
        let mut other_archives = Vec::from_iter(sibling_streams.iter().map(|stream| stream.archive.clone()));
        other_archives.dedup();
        let mut streams = read_streams(&self.bucket, &self.archive, name)?;
        streams.extend(sibling_streams);
        let history = History::new(name.to_owned(), streams, &self.undated_periods);
        match history.build_plan(point, 0) {
            Ok(plan) if plan.archive == self.archive => {
                Ok(Some(self.build_state(&history, (plan, point), other_archives)))
            }
            Ok(_) | Err(ArchiveError::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns whether a restore of the stream of `plan` up to `cutoff` has the same commits as `plan`.
    pub fn has_same_commits(&self, plan: &RestorePlan, cutoff: CommitTime) -> Result<bool> {
        match RestoreReader::has_commit_until(self.bucket.clone(), plan, cutoff) {
            Err(ArchiveError::NotCovered(_)) => Ok(false),
            result => result.map(|has_commit| !has_commit),
        }
    }
}
