//! The engine whose unit of storage is the keyspace, that is, the database.
//!
//! Each keyspace has an `Image`: a few runs of tables that hold its rows alone. Tables are packed into the shard's
//! append-only segment files, so that a checkpoint syncs a few files however many keyspaces changed. The *keyspace
//! table* maps each keyspace to the descriptor of its image. It is an image too, and the manifest describes it.
//!
//! # Invariants
//! - A segment is never modified after the checkpoint that created it.
//! - `SegmentUsage::live_bytes` is the total size of the segment's tables that some image refers to, and is not 0.

mod checkpoint;
mod keyspace;
mod policy;
mod segment;
mod segment_writer;

use crate::changes::ChangeSet;
use crate::codec::{append_record, decode_record, describe_truncation};
use crate::error::{Result, StorageError};
use crate::resources::Resources;
use crate::result_cache::CachedKeyspace;
use crate::shard_directory::ShardDirectory;
use crate::stored::{ObsoletePath, RowVisitor, StoredKeyspace, StoredShard, WriteOutput};
use crate::table::merge::MergeInput;
use crate::{Checkpoint, KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use keyspace::Image;
use segment::{Segment, SegmentMap, SegmentUsage};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

const MAX_PREFETCHED_TABLES: usize = 16;
const MAX_PREFETCH_BYTES: u64 = 32 << 10;

/// The image engine's part of the manifest.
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
            segments.insert(number, (segment, usage));
        }
        let keyspace_table = Image::decode(&root.keyspace_table, &segments)?;
        obsolete_paths
            .extend(unlisted_numbers.iter().map(|number| Segment::new(&directory, *number).get_obsolete_path()));
        Ok(Self { directory, segments, keyspace_table, merging_keyspaces: root.merging_keyspaces })
    }

    fn load_image(&self, keyspace: KeyspaceId, mode: ReadMode) -> Result<Image> {
        let reader = self.directory.resources.get_reader(mode);
        let descriptor = reader.get(self.keyspace_table.get_runs(), &keyspace.0.to_be_bytes())?;
        descriptor.map_or_else(|| Ok(Image::default()), |descriptor| Image::decode(&descriptor, &self.segments))
    }
}

impl StoredShard for ImageShard {
    fn get_keyspace(self: Arc<Self>, keyspace: KeyspaceId) -> Arc<dyn StoredKeyspace> {
        let resources = self.directory.resources.clone();
        let (image, is_prefetched, shard) = (OnceLock::new(), AtomicBool::new(false), Mutex::new(Some(self)));
        let image = LazyImage { image, resources: resources.clone(), keyspace, is_prefetched, shard };
        Arc::new(CachedKeyspace::new(image, resources))
    }

    fn find_keyspace(&self, start: KeyspaceId) -> Result<Option<KeyspaceId>> {
        let range = ScanRange { start: &start.0.to_be_bytes(), end: &[0xff; 9], is_reverse: false, limit: 1 };
        let (reader, mut first_key) = (self.directory.resources.get_reader(ReadMode::Blocking), None);
        let _ = reader.scan(self.keyspace_table.get_runs(), range, &mut |key, _| {
            first_key = Some(key);
            ControlFlow::Break(())
        })?;
        let Some(key) = first_key else { return Ok(None) };
        Ok(Some(KeyspaceId(u64::from_be_bytes(*key.first_chunk().ok_or_else(describe_truncation)?))))
    }

    fn get_disk_bytes(&self) -> u64 {
        self.segments.values().map(|(_, usage)| usage.data_bytes + usage.footer_bytes).sum()
    }

    fn needs_maintenance(&self) -> bool {
        let sizes = &self.directory.resources.sizes;
        !self.merging_keyspaces.is_empty()
            || policy::find_run_to_merge(&self.keyspace_table, sizes).is_some()
            || !policy::select_segments_to_collect(&self.segments, sizes).is_empty()
    }

    fn write_changes(self: Arc<Self>, changes: &ChangeSet, _: &Checkpoint) -> Result<WriteOutput> {
        checkpoint::write_checkpoint(&self, changes)
    }

    fn encode_root(&self) -> Bytes {
        let root = Root {
            segments: self.segments.iter().map(|(number, (_, usage))| (*number, *usage)).collect(),
            keyspace_table: self.keyspace_table.encode().into(),
            merging_keyspaces: self.merging_keyspaces.clone(),
        };
        append_record(Vec::new(), &root).into()
    }

    fn scrub(&self, position: Option<Bytes>, mut target_bytes: u64) -> Result<Option<Bytes>> {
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

/// An image whose descriptor is read on first use.
struct LazyImage {
    image: OnceLock<Image>,
    resources: Arc<Resources>,
    keyspace: KeyspaceId,
    is_prefetched: AtomicBool,
    /// Released after `image` is set, so that a snapshot retains only the segments of its own keyspace.
    shard: Mutex<Option<Arc<ImageShard>>>,
}

impl LazyImage {
    fn get_image(&self, mode: ReadMode) -> Result<&Image> {
        if self.image.get().is_none() {
            let lock_shard = || self.shard.lock().unwrap_or_else(PoisonError::into_inner);
            let shard = lock_shard().clone();
            if let Some(shard) = shard {
                let image = shard.load_image(self.keyspace, mode)?;
                self.image.get_or_init(|| image);
                lock_shard().take();
            }
        }
        let image = self.image.get().expect("the shard is released only after the image is set");
        // A blocking read suggests that the keyspace is cold, and that reads of its other tables will follow.
        if mode == ReadMode::Blocking && !self.is_prefetched.swap(true, Ordering::Relaxed) {
            image.get_runs().flatten().take(MAX_PREFETCHED_TABLES).for_each(|table| table.prefetch(MAX_PREFETCH_BYTES));
        }
        Ok(image)
    }
}

impl StoredKeyspace for LazyImage {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        self.resources.get_reader(mode).get(self.get_image(mode)?.get_runs(), key)
    }

    fn scan(&self, range: ScanRange<'_>, mode: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        self.resources.get_reader(mode).scan(self.get_image(mode)?.get_runs(), range, visit)
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64> {
        Ok(self.get_image(mode)?.live_bytes)
    }

    fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        self.get_image(ReadMode::Blocking)?.get_runs().map(|run| MergeInput::from_tables(run, start)).collect()
    }
}
