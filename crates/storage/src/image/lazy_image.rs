//! Reads the stored rows of one keyspace, whose descriptor is loaded on first use.

use super::ImageShard;
use super::keyspace::Image;
use crate::error::Result;
use crate::resources::Resources;
use crate::table::TableSource;
use crate::table::merge::MergeInput;
use crate::table::reader::RowVisitor;
use crate::{KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

const MAX_PREFETCHED_TABLES: usize = 16;
const MAX_PREFETCH_BYTES: u64 = 32 << 10;

pub(crate) struct LazyImage {
    image: OnceLock<Image>,
    pub resources: Arc<Resources>,
    keyspace: KeyspaceId,
    is_prefetched: AtomicBool,
    /// Released after `image` is set, so that a snapshot retains only the segments of its own keyspace.
    shard: Mutex<Option<Arc<ImageShard>>>,
}

impl LazyImage {
    pub fn new(shard: Arc<ImageShard>, keyspace: KeyspaceId) -> Self {
        let (resources, is_prefetched) = (shard.directory.resources.clone(), AtomicBool::new(false));
        Self { image: OnceLock::new(), resources, keyspace, is_prefetched, shard: Mutex::new(Some(shard)) }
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

    fn get_image(&self, mode: ReadMode) -> Result<&Image> {
        let image = self.load_image(mode)?;
        // A blocking read suggests that the keyspace is cold, and that reads of its other tables will follow.
        if mode == ReadMode::Blocking && !self.is_prefetched.swap(true, Ordering::Relaxed) {
            image.get_runs().flatten().take(MAX_PREFETCHED_TABLES).for_each(|table| table.prefetch(MAX_PREFETCH_BYTES));
        }
        Ok(image)
    }

    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        self.resources.get_reader(mode).get(self.get_image(mode)?.get_runs(), key)
    }

    pub fn scan(&self, range: ScanRange<'_>, mode: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        self.resources.get_reader(mode).scan(self.get_image(mode)?.get_runs(), range, visit)
    }

    pub fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64> {
        Ok(self.get_image(mode)?.live_bytes)
    }

    /// Returns the rows from `start` on, newest input first. Blocks.
    pub fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        self.get_image(ReadMode::Blocking)?.get_runs().map(|run| MergeInput::from_tables(run, start)).collect()
    }
}
