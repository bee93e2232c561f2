//! A shard on disk, as of one checkpoint. The unit of storage is the keyspace, that is, the database.
//!
//! Each keyspace has an `Image`: a few runs of tables that hold its rows alone. Tables are packed into the shard's
//! append-only segment files, so that a checkpoint syncs a few files however many keyspaces changed. The *keyspace
//! table* maps each keyspace to the descriptor of its image. It is an image too, and the manifest describes it.
//!
//! # Invariants
//! - A segment is never modified after the checkpoint that created it, except that `erasure` zeroes its dead tables.
//! - Segment numbers are never reused, because descriptors may name deleted segments in their dead ranges.
//! - `SegmentUsage::live_bytes` is the total size of the segment's tables that some image refers to, and is not 0.

pub mod checkpoint;
mod dead_range;
mod delta_rotation;
pub mod erasure;
mod keyspace;
pub mod lazy_image;
mod planner;
mod policy;
mod purge;
pub mod readers;
mod scrub;
pub mod segment;
mod segment_writer;
mod size_estimate;

use crate::codec::{append_record, decode_record, decode_record_prefix, describe_truncation};
use crate::error::{Result, StorageError};
use crate::scan_merge::ScanMerge;
use crate::shard_directory::{ObsoletePath, ShardDirectory};
use crate::{KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use delta_rotation::DeltaRotation;
use erasure::{Clock, ErasureState, PassUrgency};
use keyspace::Image;
use segment::{FIRST_RECEIVED_NUMBER, Segment, SegmentMap, SegmentUsage, lock_revoked_numbers};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// A larger size of a segment or an image counts as corruption, so that sums of sizes cannot overflow.
const MAX_STORED_BYTES: u64 = 1 << 48;

/// What the manifest holds to open an `ImageShard`. Since version 2, the next segment number and an `ErasureState` follow.
/// Since version 3, `ImageShard::obsolete_received_numbers` follows them unless it is empty.
#[derive(Serialize, Deserialize)]
struct Root {
    segments: Vec<(u64, SegmentUsage)>,
    keyspace_table: Bytes,
    merging_keyspaces: BTreeSet<KeyspaceId>,
}

/// What takes a pass over all segments of a shard. A job computes it, because a shard may have tens of thousands.
#[derive(Clone, Copy, Default)]
struct SegmentTotals {
    live_bytes: u64,
    disk_bytes: u64,
    needs_collection: bool,
}

#[derive(Clone)]
pub(crate) struct ImageShard {
    directory: Arc<ShardDirectory>,
    segments: SegmentMap,
    totals: SegmentTotals,
    keyspace_table: Image,
    /// The keyspaces that have a merge left to do.
    merging_keyspaces: BTreeSet<KeyspaceId>,
    erasure: ErasureState,
    /// The received segments that checkpoints have replaced, while their files may exist. No log entry needs them again.
    pub obsolete_received_numbers: BTreeSet<u64>,
    delta_rotation: DeltaRotation,
    /// The number of checkpoints since the shard was opened.
    version: u64,
}

impl ImageShard {
    pub fn new(directory: Arc<ShardDirectory>) -> Self {
        Self {
            directory,
            segments: SegmentMap::new(),
            totals: SegmentTotals::default(),
            keyspace_table: Image::default(),
            merging_keyspaces: BTreeSet::new(),
            erasure: ErasureState::default(),
            obsolete_received_numbers: BTreeSet::new(),
            delta_rotation: DeltaRotation::default(),
            version: 0,
        }
    }

    /// Opens no segment. Adds those that `root` does not list to `obsolete_paths`.
    pub fn open(directory: Arc<ShardDirectory>, root: &[u8], obsolete_paths: &mut Vec<ObsoletePath>) -> Result<Self> {
        let (root, extension): (Root, _) = decode_record_prefix(root)?;
        let (extension, rest): (Option<(u64, ErasureState)>, _) = match extension {
            [] => (None, extension),
            _ => decode_record_prefix(extension).map(|(extension, rest)| (Some(extension), rest))?,
        };
        let mut obsolete_received_numbers = if rest.is_empty() { BTreeSet::new() } else { decode_record(rest)? };
        let names = directory.get_file_system().list_directory(&directory.path)?;
        let mut unlisted_numbers: BTreeSet<_> = names.iter().filter_map(|name| Segment::parse_name(name)).collect();
        let unused_number =
            unlisted_numbers.range(..FIRST_RECEIVED_NUMBER).last().map_or(0, |number| number.saturating_add(1));
        let next_file_number = extension.as_ref().map_or(0, |(number, _)| *number).max(unused_number);
        if next_file_number > FIRST_RECEIVED_NUMBER / 2 {
            return Err(StorageError::Corrupt(format!("impossible next_file_number={next_file_number}")));
        }
        directory.next_file_number.store(next_file_number, Ordering::Relaxed);
        let mut segments = SegmentMap::new();
        for (number, usage) in root.segments {
            let segment = Segment::new(&directory, number);
            if !unlisted_numbers.remove(&number) {
                return Err(StorageError::Corrupt(format!("{} is missing", segment.path)));
            }
            if usage.live_bytes > usage.data_bytes || usage.data_bytes.max(usage.footer_bytes) > MAX_STORED_BYTES {
                return Err(StorageError::Corrupt(format!("the manifest has impossible sizes for {}", segment.path)));
            }
            segments.insert(number, (segment, usage));
        }
        let keyspace_table = Image::decode(&root.keyspace_table, &segments)?;
        obsolete_received_numbers.retain(|number| unlisted_numbers.contains(number));
        // The log may still name any other received segment.
        let obsolete_numbers = unlisted_numbers.range(..FIRST_RECEIVED_NUMBER).chain(&obsolete_received_numbers);
        let unlisted_segments = obsolete_numbers.map(|number| Segment::new(&directory, *number));
        obsolete_paths.extend(unlisted_segments.map(|segment| segment.get_obsolete_path(&SegmentUsage::default())));
        let mut erasure = extension.map_or_else(|| ErasureState::for_version_1(&segments), |(_, erasure)| erasure);
        erasure.retain_segments(&segments);
        let mut shard = Self {
            segments,
            keyspace_table,
            merging_keyspaces: root.merging_keyspaces,
            erasure,
            obsolete_received_numbers,
            ..Self::new(directory)
        };
        shard.update_totals();
        Ok(shard)
    }

    /// Must follow the last change to `segments`.
    fn update_totals(&mut self) {
        let usages = || self.segments.values().map(|(_, usage)| usage);
        let collected_segments = policy::select_segments_to_collect(&self.segments, &self.directory.resources.sizes);
        self.totals = SegmentTotals {
            live_bytes: usages().map(|usage| usage.live_bytes).sum(),
            disk_bytes: usages().map(|usage| usage.data_bytes + usage.footer_bytes).sum(),
            needs_collection: !collected_segments.is_empty(),
        };
    }

    fn has_revoked_segment(&self) -> bool {
        lock_revoked_numbers(&self.directory).iter().any(|number| self.contains_segment(*number))
    }

    fn load_image(&self, keyspace: KeyspaceId, mode: ReadMode) -> Result<Image> {
        self.directory.check_intact()?;
        let reader = self.directory.resources.get_reader(mode);
        let descriptor = reader.get(self.keyspace_table.get_runs(), &keyspace.0.to_be_bytes())?;
        descriptor.map_or_else(|| Ok(Image::default()), |descriptor| Image::decode(&descriptor, &self.segments))
    }

    /// Returns the first keyspace from `start` on. Blocks.
    pub fn find_keyspace(&self, start: KeyspaceId) -> Result<Option<KeyspaceId>> {
        self.visit_descriptors(start, |_, _| Ok(ControlFlow::Break(())))
    }

    /// Visits the keyspaces from `start` on, and returns the one at which `visit` breaks. Blocks.
    fn visit_descriptors(
        &self,
        start: KeyspaceId,
        mut visit: impl FnMut(KeyspaceId, &[u8]) -> Result<ControlFlow<()>>,
    ) -> Result<Option<KeyspaceId>> {
        self.directory.check_intact()?;
        let range = ScanRange { start: &start.0.to_be_bytes(), end: &[0xff; 9], is_reverse: false, limit: usize::MAX };
        let mut visit_row = |key: Bytes, descriptor: Bytes| {
            let keyspace = KeyspaceId(u64::from_be_bytes(*key.first_chunk().ok_or_else(describe_truncation)?));
            Ok(visit(keyspace, &descriptor)?.is_break().then_some(keyspace))
        };
        let (reader, mut result) = (self.directory.resources.get_reader(ReadMode::Blocking), Ok(None));
        let mut merge = ScanMerge::new(reader, range);
        merge.add_runs(self.keyspace_table.get_runs())?;
        let _ = merge.visit_rows(|cursor| {
            result = cursor.share_row().map_or(Ok(None), |(key, descriptor)| visit_row(key, descriptor));
            if matches!(result, Ok(None)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.totals.live_bytes
    }

    pub fn contains_segment(&self, number: u64) -> bool {
        self.segments.contains_key(&number)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.totals.disk_bytes
    }

    /// Returns whether a checkpoint has work to do even without changes.
    pub fn needs_maintenance(&self) -> bool {
        let sizes = &self.directory.resources.sizes;
        !self.merging_keyspaces.is_empty()
            || policy::find_run_to_merge(&self.keyspace_table, sizes).is_some()
            || self.totals.needs_collection
    }

    /// Returns whether a checkpoint must run, even without changes, to meet the erasure deadline.
    pub fn is_erasure_due(&self, clock: Clock) -> bool {
        self.keyspace_table.is_purging() || self.erasure.is_job_due(clock, &self.directory.resources.options.settings)
    }

    pub fn get_last_job_time(&self) -> Option<hearthdb_base::Instant> {
        self.erasure.last_job_time
    }

    pub fn find_oldest_purge_request(&self) -> Option<hearthdb_base::Instant> {
        self.erasure.find_oldest_purge_request()
    }

    pub fn get_pass_urgency(&self, clock: Clock) -> PassUrgency {
        self.erasure.get_pass_urgency(clock, &self.directory.resources.options.settings)
    }

    pub fn encode_root(&self) -> Bytes {
        let root = Root {
            segments: self.segments.iter().map(|(number, (_, usage))| (*number, *usage)).collect(),
            keyspace_table: self.keyspace_table.encode().into(),
            merging_keyspaces: self.merging_keyspaces.clone(),
        };
        let next_file_number = self.directory.next_file_number.load(Ordering::Relaxed);
        let encoded = append_record(Vec::new(), &(root, next_file_number, &self.erasure));
        match self.obsolete_received_numbers.is_empty() {
            true => encoded.into(),
            false => append_record(encoded, &self.obsolete_received_numbers).into(),
        }
    }
}
