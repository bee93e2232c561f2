//! The other regions' archives, which tell the restore of a region what has become of the databases that have left it.

use crate::error::{ArchiveError, Result};
use crate::history::{Stream, list_streams, read_streams};
use crate::layout::{LogHead, StreamPath};
use crate::object_store::Bucket;
use crate::ownership::LogOwners;
use crate::retention::{list_logs, read_log_objects};
use hearthdb_protocol::archive::{LogId, RegionArchive};
use std::collections::{BTreeMap, BTreeSet};

/// A URL and a region.
pub(crate) type Location = (String, String);

/// Returns where the other regions' archives may be. The archive at `url` has one of `listings` per copy of the schemas.
///
/// If a listing lacks that location, the archive may be an earlier copy. A database that has moved since would then count as
/// restored with another region, although that one's copy lacks it. So a location of that listing counts only for a region
/// without another, also if a successor has continued the copy and listed it.
pub(crate) fn select_locations(
    (url, region): (&str, &str),
    listings: BTreeSet<BTreeSet<Location>>,
    candidate_regions: &[String],
    other_locations: &[Location],
    has_archive: impl Fn(&str, &str) -> bool,
) -> BTreeSet<Location> {
    let url = url.trim_end_matches('/');
    let candidates = candidate_regions.iter().map(|region| (url.to_owned(), region.clone()));
    let mut locations = BTreeSet::from_iter(candidates.chain(other_locations.iter().cloned()));
    for mut listing in listings {
        if !listing.contains(&(url.to_owned(), region.to_owned())) {
            listing.retain(|(_, region)| other_locations.iter().all(|(_, other)| other != region));
            let copies = listing.extract_if(.., |(_, region)| has_archive(url, region));
            locations.extend(copies.map(|(_, region)| (url.to_owned(), region)));
        }
        locations.extend(listing);
    }
    locations.retain(|(_, other)| other != region);
    locations
}

struct Sibling {
    archive: RegionArchive,
    bucket: Bucket,
    owners: LogOwners,
}

/// What the other regions' archives have of one name.
#[derive(Default)]
pub(crate) struct SiblingStreams {
    pub streams: Vec<Stream>,
    /// For each archive whose streams can only be listed, their highest epoch and the error.
    pub unreadable_epochs: Vec<(u64, ArchiveError)>,
    /// The archives that were unavailable.
    pub errors: BTreeMap<Location, ArchiveError>,
}

impl Sibling {
    fn get_location(&self) -> Location {
        (self.archive.url.clone(), self.archive.region.clone())
    }
}

#[derive(Default)]
pub(crate) struct Siblings {
    siblings: Vec<Sibling>,
}

impl Siblings {
    /// Fails if the archive cannot be read.
    pub fn add_archive(&mut self, archive: RegionArchive, bucket: Bucket) -> Result {
        let logs = list_logs(&bucket)?;
        read_log_objects::<LogHead>(&bucket, &logs, "head")?;
        let owners = LogOwners::read_owners(&bucket, &logs)?;
        self.siblings.push(Sibling { archive, bucket, owners });
        Ok(())
    }

    /// Returns the directories of the names in a partition. The archives of one cluster have a name in the same one.
    /// Also returns the errors of the archives that cannot be listed.
    pub fn list_directories(&self, partition_path: &str) -> (BTreeSet<String>, BTreeMap<Location, ArchiveError>) {
        let (mut paths, mut errors) = (Vec::new(), BTreeMap::new());
        for sibling in &self.siblings {
            match sibling.bucket.store.list_objects(partition_path) {
                Ok(listed_paths) => paths.extend(listed_paths),
                Err(error) => errors.extend([(sibling.get_location(), error)]),
            }
        }
        (paths.iter().filter_map(|path| Some(StreamPath::parse_path(path)?.0.directory)).collect(), errors)
    }

    /// Omits an archive that cannot be listed.
    pub fn read_streams(&self, name: &str) -> SiblingStreams {
        let mut result = SiblingStreams::default();
        for sibling @ Sibling { archive, bucket, .. } in &self.siblings {
            match read_streams(bucket, archive, name) {
                Ok(streams) => result.streams.extend(streams),
                Err(error) => {
                    if matches!(error, ArchiveError::Unavailable(_)) {
                        result.errors.insert(sibling.get_location(), error.clone());
                    }
                    let streams = list_streams(bucket, name).into_iter().flatten();
                    let published_streams = streams.filter(|(_, objects)| objects.is_published());
                    let max_epoch = published_streams.map(|(path, _)| path.stream.epoch).max();
                    result.unreadable_epochs.extend(max_epoch.map(|epoch| (epoch, error)));
                }
            }
        }
        result
    }

    /// Returns whether the cluster with `history_nonces` is known to have written `log`.
    pub fn is_written_by(&self, log: LogId, history_nonces: &[u64]) -> bool {
        self.siblings.iter().any(|sibling| sibling.owners.is_written_by(log, history_nonces) == Some(true))
    }
}
