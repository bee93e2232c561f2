//! The other regions' archives, which tell the restore of a region what has become of the databases that have left it.

use crate::error::Result;
use crate::history::{Stream, read_streams};
use crate::layout::{LogHead, StreamPath};
use crate::object_store::Bucket;
use crate::retention::{list_logs, read_expired_time, read_log_objects};
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::RegionArchive;
use std::collections::BTreeSet;

/// Covers the delay between the end of a stream and the start of its successor.
const ARRIVAL_MARGIN_MS: i64 = 10_000;

struct Sibling {
    archive: RegionArchive,
    bucket: Bucket,
    expired_time: CommitTime,
    /// The least watermark of its open logs, if it has no closed one. Every stream that started earlier was uploaded.
    complete_time: CommitTime,
}

#[derive(Default)]
pub(crate) struct Siblings {
    siblings: Vec<Sibling>,
    unreadable_regions: Vec<String>,
}

impl Siblings {
    pub fn add_archive(&mut self, archive: RegionArchive, bucket: Bucket) -> Result {
        let logs = list_logs(&bucket)?;
        let closed_logs = read_log_objects::<()>(&bucket, &logs, "closed")?;
        let watermarks = read_log_objects::<LogHead>(&bucket, &logs, "head")?.into_iter().map(|(log, head)| {
            head.ok().filter(|_| !closed_logs.contains_key(&log)).map(|head| head.watermark).unwrap_or_default()
        });
        let (expired_time, complete_time) = (read_expired_time(&bucket)?, watermarks.min().unwrap_or_default());
        self.siblings.push(Sibling { archive, bucket, expired_time, complete_time });
        Ok(())
    }

    pub fn add_unreadable_region(&mut self, region: &str) {
        self.unreadable_regions.push(region.to_owned());
    }

    /// Returns the directories of the names in a partition. The archives of one cluster have a name in the same one.
    pub fn list_directories(&self, partition_path: &str) -> BTreeSet<String> {
        let paths = self.siblings.iter().flat_map(|sibling| sibling.bucket.store.list_objects(partition_path));
        paths.flatten().filter_map(|path| Some(StreamPath::parse_path(&path)?.0.directory)).collect()
    }

    /// Omits the streams of an archive that cannot be read.
    pub fn read_streams(&self, name: &str) -> Vec<Stream> {
        self.siblings
            .iter()
            .flat_map(|sibling| read_streams(&sibling.bucket, &sibling.archive, name))
            .flatten()
            .collect()
    }

    /// Returns whether expiry explains that no archive has a database which has left its region at `time`: one has expired
    /// streams that ended later, and no other can have missed the arrival.
    pub fn has_expired_arrival(&self, time: CommitTime) -> bool {
        let has_expired = |sibling: &Sibling| sibling.expired_time >= time;
        let is_complete = |sibling: &Sibling| {
            sibling.complete_time.to_unix_ms() > time.to_unix_ms().saturating_add(ARRIVAL_MARGIN_MS)
        };
        let is_readable = |region: &String| self.siblings.iter().any(|sibling| sibling.archive.region == *region);
        self.unreadable_regions.iter().all(is_readable)
            && self.siblings.iter().any(has_expired)
            && self.siblings.iter().all(|sibling| has_expired(sibling) || is_complete(sibling))
    }
}
