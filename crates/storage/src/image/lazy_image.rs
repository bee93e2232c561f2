//! Reads the stored rows of one keyspace, whose descriptor is loaded on first use.

use super::ImageShard;
use super::keyspace::Image;
use crate::error::Result;
use crate::layer::LayerCursor;
use crate::resources::Resources;
use crate::scan_merge::ScanMerge;
use crate::table::merge::MergeInput;
use crate::{KeyspaceId, ReadMode};
use bytes::Bytes;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

pub(crate) struct LazyImage {
    image: OnceLock<Image>,
    pub resources: Arc<Resources>,
    keyspace: KeyspaceId,
    /// Released after `image` is set, so that a snapshot retains only the segments of its own keyspace.
    shard: Mutex<Option<Arc<ImageShard>>>,
}

impl LazyImage {
    pub fn new(shard: Arc<ImageShard>, keyspace: KeyspaceId) -> Self {
        let resources = shard.directory.resources.clone();
        Self { image: OnceLock::new(), resources, keyspace, shard: Mutex::new(Some(shard)) }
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
                .any(|shard| shard.has_revoked_segment()),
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

    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        self.resources.get_reader(mode).get(self.load_image(mode)?.get_runs(), key)
    }

    /// Adds the stored rows below those of `merge`, and runs it.
    #[inline]
    pub fn scan<'a>(
        &'a self,
        merge: &mut ScanMerge<'a>,
        visit: impl FnMut(&LayerCursor<'a>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        merge.add_runs(self.load_image(merge.reader.mode)?.get_runs())?;
        merge.visit_rows(visit)
    }

    /// Returns the compressed size of the tables. Blocks.
    pub fn read_stored_bytes(&self) -> Result<u64> {
        Ok(self.load_image(ReadMode::Blocking)?.get_runs().flatten().map(|table| table.summary.stored_bytes).sum())
    }

    pub fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64> {
        Ok(self.load_image(mode)?.live_bytes)
    }

    /// Returns the rows from `start` on, newest input first. Blocks.
    pub fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        self.load_image(ReadMode::Blocking)?.get_runs().map(|run| MergeInput::from_tables(run, start)).collect()
    }
}
