//! The other regions' archives, which tell the restore of a region what has become of the databases that have left it.

use crate::error::Result;
use crate::history::{Stream, read_streams};
use crate::layout::{LogHead, StreamPath};
use crate::object_store::Bucket;
use crate::retention::{list_logs, read_log_objects};
use hearthdb_protocol::archive::RegionArchive;
use std::collections::BTreeSet;

struct Sibling {
    archive: RegionArchive,
    bucket: Bucket,
}

#[derive(Default)]
pub(crate) struct Siblings {
    siblings: Vec<Sibling>,
}

impl Siblings {
    /// Fails if the archive cannot be read.
    pub fn add_archive(&mut self, archive: RegionArchive, bucket: Bucket) -> Result {
        read_log_objects::<LogHead>(&bucket, &list_logs(&bucket)?, "head")?;
        self.siblings.push(Sibling { archive, bucket });
        Ok(())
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
}
