//! A shard on disk, as of one checkpoint. The unit of storage is the keyspace, that is, the database.
//!
//! Each keyspace has an `Image`: a few runs of tables that hold its rows alone. Tables are packed into the shard's
//! append-only segment files, so that a checkpoint syncs a few files however many keyspaces changed. The *keyspace
//! table* maps each keyspace to the descriptor of its image. It is an image too, and the manifest describes it.
//!
//! # Invariants
//! - A segment is never modified after the checkpoint that created it.
//! - `SegmentUsage::live_bytes` is the total size of the segment's tables that some image refers to, and is not 0.

pub mod checkpoint;
mod keyspace;
pub mod lazy_image;
mod policy;
mod segment;
mod segment_writer;
mod size_estimate;

use crate::codec::{append_record, decode_record, describe_truncation};
use crate::error::{Result, StorageError};
use crate::shard_directory::{ObsoletePath, ShardDirectory};
use crate::{KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use keyspace::Image;
use segment::{Segment, SegmentMap, SegmentUsage};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// A larger size of a segment or an image counts as damage, so that sums of sizes cannot overflow.
const MAX_STORED_BYTES: u64 = 1 << 48;

/// What the manifest holds to open an `ImageShard`.
#[derive(Serialize, Deserialize)]
struct Root {
    segments: Vec<(u64, SegmentUsage)>,
    keyspace_table: Bytes,
    merging_keyspaces: BTreeSet<KeyspaceId>,
}

#[derive(Clone)]
pub(crate) struct ImageShard {
    directory: Arc<ShardDirectory>,
    segments: SegmentMap,
    keyspace_table: Image,
    /// The keyspaces that have a merge left to do.
    merging_keyspaces: BTreeSet<KeyspaceId>,
}

impl ImageShard {
    pub fn new(directory: Arc<ShardDirectory>) -> Self {
        Self {
            directory,
            segments: SegmentMap::new(),
            keyspace_table: Image::default(),
            merging_keyspaces: BTreeSet::new(),
        }
    }

    /// Opens no segment. Adds those that `root` does not list to `obsolete_paths`.
    pub fn open(directory: Arc<ShardDirectory>, root: &[u8], obsolete_paths: &mut Vec<ObsoletePath>) -> Result<Self> {
        let root: Root = decode_record(root)?;
        let names = directory.get_file_system().list_directory(&directory.path)?;
        let mut unlisted_numbers: BTreeSet<_> = names.iter().filter_map(|name| Segment::parse_name(name)).collect();
        directory.next_file_number.store(unlisted_numbers.last().map_or(0, |number| number + 1), Ordering::Relaxed);
        let mut segments = SegmentMap::new();
        for (number, usage) in root.segments {
            let segment = Segment::new(&directory, number);
            if !unlisted_numbers.remove(&number) {
                return Err(StorageError::Damaged(format!("{} is missing", segment.path)));
            }
            if usage.live_bytes > usage.data_bytes || usage.data_bytes.max(usage.footer_bytes) > MAX_STORED_BYTES {
                return Err(StorageError::Damaged(format!("the manifest has impossible sizes for {}", segment.path)));
            }
            segments.insert(number, (segment, usage));
        }
        let keyspace_table = Image::decode(&root.keyspace_table, &segments)?;
        obsolete_paths
            .extend(unlisted_numbers.iter().map(|number| Segment::new(&directory, *number).get_obsolete_path()));
        Ok(Self { directory, segments, keyspace_table, merging_keyspaces: root.merging_keyspaces })
    }

    fn load_image(&self, keyspace: KeyspaceId, mode: ReadMode) -> Result<Image> {
        self.directory.check_intact()?;
        let reader = self.directory.resources.get_reader(mode);
        let descriptor = reader.get(self.keyspace_table.get_runs(), &keyspace.0.to_be_bytes())?;
        descriptor.map_or_else(|| Ok(Image::default()), |descriptor| Image::decode(&descriptor, &self.segments))
    }

    /// Returns the first keyspace from `start` on. Blocks.
    pub fn find_keyspace(&self, start: KeyspaceId) -> Result<Option<KeyspaceId>> {
        self.directory.check_intact()?;
        let range = ScanRange { start: &start.0.to_be_bytes(), end: &[0xff; 9], is_reverse: false, limit: 1 };
        let (reader, mut first_key) = (self.directory.resources.get_reader(ReadMode::Blocking), None);
        let _ = reader.scan(self.keyspace_table.get_runs(), range, &mut |key, _| {
            first_key = Some(key);
            ControlFlow::Break(())
        })?;
        let Some(key) = first_key else { return Ok(None) };
        Ok(Some(KeyspaceId(u64::from_be_bytes(*key.first_chunk().ok_or_else(describe_truncation)?))))
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.segments.values().map(|(_, usage)| usage.data_bytes + usage.footer_bytes).sum()
    }

    /// Returns whether a checkpoint has work to do even without changes.
    pub fn needs_maintenance(&self) -> bool {
        let sizes = &self.directory.resources.sizes;
        !self.merging_keyspaces.is_empty()
            || policy::find_run_to_merge(&self.keyspace_table, sizes).is_some()
            || !policy::select_segments_to_collect(&self.segments, sizes).is_empty()
    }

    pub fn encode_root(&self) -> Bytes {
        let root = Root {
            segments: self.segments.iter().map(|(number, (_, usage))| (*number, *usage)).collect(),
            keyspace_table: self.keyspace_table.encode().into(),
            merging_keyspaces: self.merging_keyspaces.clone(),
        };
        append_record(Vec::new(), &root).into()
    }

    /// Verifies about `target_bytes` from `position` on. Returns the next position, or `None` at the end. Blocks.
    pub fn scrub(&self, position: Option<Bytes>, mut target_bytes: u64) -> Result<Option<Bytes>> {
        let (first_number, first_offset): (u64, u64) = position.map_or(Ok((0, 0)), |bytes| decode_record(&bytes))?;
        for (number, (segment, usage)) in self.segments.range(first_number..) {
            let start = if *number == first_number { first_offset } else { 0 };
            let end = segment.verify_extents(usage, start..start + target_bytes)?;
            if end < usage.data_bytes {
                return Ok(Some(append_record(Vec::new(), &(number, end)).into()));
            }
            target_bytes = target_bytes.saturating_sub(end - start);
        }
        Ok(None)
    }
}
