//! Reads the stored rows of one keyspace, whose descriptor is loaded on first use.

use super::ImageShard;
use super::keyspace::Image;
use crate::error::{Result, StorageError};
use crate::resources::Resources;
use crate::table::merge::MergeInput;
use crate::table::reader::RowVisitor;
use crate::table::{TableSource, find_table};
use crate::{KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// A table up to this size costs less in one read than its index and two blocks do in three.
const MAX_PREFETCH_BYTES: u64 = 64 << 10;

pub(crate) struct LazyImage {
    image: OnceLock<Image>,
    pub resources: Arc<Resources>,
    keyspace: KeyspaceId,
    /// Released after `image` is set, so that a snapshot retains only the segments of its own keyspace.
    shard: Mutex<Option<Arc<ImageShard>>>,
    /// A `NonBlocking` read has needed the disk, so the `Blocking` reads that follow probably do too.
    is_uncached: AtomicBool,
}

impl LazyImage {
    pub fn new(shard: Arc<ImageShard>, keyspace: KeyspaceId) -> Self {
        let resources = shard.directory.resources.clone();
        Self {
            image: OnceLock::new(),
            resources,
            keyspace,
            shard: Mutex::new(Some(shard)),
            is_uncached: AtomicBool::new(false),
        }
    }

    pub fn get_keyspace(&self) -> KeyspaceId {
        self.keyspace
    }

    /// Returns 0 if the descriptor is not loaded.
    pub fn count_loaded_tables(&self) -> usize {
        self.image.get().map_or(0, |image| image.get_runs().map(<[_]>::len).sum())
    }

    /// Loads the descriptor, unless that fails, in which case the next read reports the error. Blocks.
    pub fn release_shard(&self) {
        let _ = self.load_image(ReadMode::Blocking);
    }

    /// Returns whether this retains a revoked segment. Until its descriptor is loaded, it retains all of the shard's.
    pub fn has_revoked_segment(&self) -> bool {
        if !self.resources.has_revoked_segment.load(Ordering::Relaxed) {
            return false;
        }
        match self.image.get() {
            Some(image) => image.get_runs().flatten().any(|table| table.source.is_revoked()),
            None => (self.shard.lock().unwrap_or_else(PoisonError::into_inner).iter())
                .any(|shard| shard.segments.values().any(|(segment, _)| segment.is_revoked())),
        }
    }

    fn load_image(&self, mode: ReadMode) -> Result<&Image> {
        if self.image.get().is_none() {
            let lock_shard = || self.shard.lock().unwrap_or_else(PoisonError::into_inner);
            let shard = lock_shard().clone();
            if let Some(shard) = shard {
                let image = shard.load_image(self.keyspace, mode)?;
                self.image.get_or_init(|| image);
                lock_shard().take();
            }
        }
        Ok(self.image.get().expect("the shard is released only after the image is set"))
    }

    /// Calls `read`, which reads `keys`. Prefetching is left to the job that repeats a read after `WouldBlock`, because
    /// each submission takes about 30 us. After `Pending` no job follows.
    #[inline]
    fn read_image<T>(
        &self,
        keys: RangeInclusive<&[u8]>,
        is_reverse: bool,
        mode: ReadMode,
        read: impl FnOnce(&Image) -> Result<T>,
    ) -> Result<T> {
        let result = self.load_image(mode).and_then(|image| {
            if mode == ReadMode::Blocking && self.is_uncached.load(Ordering::Relaxed) {
                prefetch_tables(image, keys.clone(), is_reverse, mode);
            }
            let result = read(image);
            if matches!(result, Err(StorageError::Pending)) {
                prefetch_tables(image, keys, is_reverse, mode);
            }
            result
        });
        if matches!(result, Err(StorageError::WouldBlock | StorageError::Pending)) {
            self.is_uncached.store(true, Ordering::Relaxed);
        }
        result
    }

    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        self.read_image(key..=key, false, mode, |image| self.resources.get_reader(mode).get(image.get_runs(), key))
    }

    pub fn scan(&self, range: ScanRange<'_>, mode: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        self.read_image(range.start..=range.end, range.is_reverse, mode, |image| {
            self.resources.get_reader(mode).scan(image.get_runs(), range, visit)
        })
    }

    pub fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64> {
        Ok(self.load_image(mode)?.live_bytes)
    }

    /// Returns the rows from `start` on, newest input first. Blocks.
    pub fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        self.load_image(ReadMode::Blocking)?.get_runs().map(|run| MergeInput::from_tables(run, start)).collect()
    }
}

/// A read that needs the disk for one run probably needs it for the others too, so this starts those reads at once.
fn prefetch_tables(image: &Image, keys: RangeInclusive<&[u8]>, is_reverse: bool, mode: ReadMode) {
    let tables = image.get_runs().filter_map(|run| {
        let run = &run[find_table(run, keys.start())..];
        let run = &run[..run.partition_point(|table| table.summary.first_key[..] <= **keys.end())];
        if is_reverse { run.last() } else { run.first() }
    });
    let unread_tables =
        tables.filter(|table| !table.root_block.is_set() && (mode == ReadMode::Blocking || table.source.is_open()));
    unread_tables.for_each(|table| table.prefetch(MAX_PREFETCH_BYTES));
}
