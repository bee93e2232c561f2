//! Lists what the archive of a region holds, without a cluster.

use crate::catalog_backup::CatalogBackup;
use crate::error::{ArchiveError, Result};
use crate::history::{History, Stream, read_heads};
use crate::layout::{LogHead, PARTITION_COUNT, StreamObjects, build_log_path, build_partition_path};
use crate::object_store::{Bucket, ObjectStoreFactory};
use crate::retention::{list_logs, select_closed_logs};
use crate::undated::{UndatedPeriods, read_undated_periods};
use hearthdb_protocol::archive::{LogId, RegionArchive, RestorePlan, RestorePoint, SecretKey};
use std::collections::{BTreeMap, BTreeSet};

pub struct ArchivedDatabase {
    /// The directory of its objects if they are too corrupt to tell.
    pub name: String,
    /// `NotFound` if it has just moved to another region, whose archive may lack it too.
    pub plan: Result<RestorePlan>,
}

pub struct RegionReader {
    bucket: Bucket,
    archive: RegionArchive,
    heads: BTreeMap<LogId, LogHead>,
    closed_logs: BTreeSet<LogId>,
    undated_periods: UndatedPeriods,
}

impl RegionReader {
    pub const PARTITION_COUNT: u64 = PARTITION_COUNT;

    pub fn open(
        factory: &dyn ObjectStoreFactory,
        url: &str,
        region: &str,
        master_key: SecretKey,
        now_ms: i64,
    ) -> Result<Self> {
        // Whatever has not been deleted can be restored.
        let archive = RegionArchive { region: region.to_owned(), url: url.to_owned(), retention_seconds: u64::MAX };
        let bucket = Bucket::with_factory(factory, &archive, master_key)?;
        bucket.verify_manifest()?;
        let logs = list_logs(&bucket)?;
        let (closed_logs, heads) = (select_closed_logs(&bucket, &logs)?, read_heads(&bucket, logs)?);
        let undated_periods = read_undated_periods(&bucket, heads.clone(), now_ms)?;
        Ok(Self { bucket, archive, heads, closed_logs, undated_periods })
    }

    /// Returns false if a shard has databases that the archive does not know yet.
    pub fn has_all_databases(&self) -> bool {
        self.heads.iter().all(|(log, head)| head.has_all_databases || self.closed_logs.contains(log))
    }

    /// Returns the copies that the clusters which have used the archive have left, the newest first.
    pub fn read_catalogs(&self) -> Result<Vec<CatalogBackup>> {
        let paths = self.heads.keys().map(|log| build_log_path(*log, "catalog"));
        let copies = self.bucket.read_values::<(i64, CatalogBackup)>(paths.collect())?;
        let mut copies = Vec::from_iter(copies.into_iter().flatten());
        copies.sort_by_key(|(time_ms, _)| std::cmp::Reverse(*time_ms));
        Ok(copies.into_iter().map(|(_, backup)| backup).collect())
    }

    /// Returns the databases of `partition` that existed in the region at `point`, or may have.
    pub fn list_databases(&self, partition: u64, point: RestorePoint) -> Result<Vec<ArchivedDatabase>> {
        let objects = StreamObjects::group_paths(&self.bucket.store.list_objects(&build_partition_path(partition))?);
        let load_streams = |objects| Stream::load_streams(&self.bucket, &self.archive, objects, &self.heads);
        let mut databases = Vec::new();
        let mut streams = match load_streams(objects.clone()) {
            // A corrupt object must not hide the other databases.
            Err(ArchiveError::Corrupt { .. }) => {
                let mut streams = Vec::new();
                for objects in Vec::from_iter(objects).chunk_by(|left, right| left.0.directory == right.0.directory) {
                    match load_streams(objects.iter().cloned().collect()) {
                        Ok(loaded) => streams.extend(loaded),
                        Err(error) => {
                            databases.push(ArchivedDatabase { name: objects[0].0.directory.clone(), plan: Err(error) })
                        }
                    }
                }
                streams
            }
            result => result?,
        };
        let time_ms = match point {
            RestorePoint::Time(time_ms) => time_ms,
            _ => self.heads.values().map(|head| head.watermark.to_unix_ms()).max().unwrap_or(0),
        };
        while let Some(name) = streams.last().map(|stream| stream.descriptor.name.clone()) {
            let other_count =
                streams.iter().rposition(|stream| stream.descriptor.name != name).map_or(0, |index| index + 1);
            let history = History::new(name.clone(), streams.split_off(other_count), &self.undated_periods);
            match history.build_plan(point, 0) {
                Err(ArchiveError::NotFound(_)) if !history.was_moving(time_ms) => {}
                Ok(plan) if matches!(point, RestorePoint::Latest) && self.closed_logs.contains(&plan.log) => {
                    let message = "its archive ends at a gap, after which it may have changed or been dropped; \
                                   an earlier time can be restored";
                    databases.push(ArchivedDatabase { name, plan: Err(ArchiveError::NotCovered(message.to_owned())) });
                }
                Ok(plan) if matches!(point, RestorePoint::Latest) && history.has_stale_move(&plan, time_ms) => {
                    let message = "it has moved to a shard whose uploads lack it; an earlier time can be restored";
                    databases.push(ArchivedDatabase { name, plan: Err(ArchiveError::NotCovered(message.to_owned())) });
                }
                plan => databases.push(ArchivedDatabase { name, plan }),
            }
        }
        Ok(databases)
    }
}
