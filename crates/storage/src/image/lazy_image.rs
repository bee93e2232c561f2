//! Reads the stored rows of one keyspace, whose descriptor is loaded on first use.

use super::ImageShard;
use super::keyspace::Image;
use crate::error::Result;
use crate::layer::LayerCursor;
use crate::resources::Resources;
use crate::scan_merge::ScanMerge;
use crate::table::merge::MergeInput;
use crate::table::{TableSource, find_table};
use crate::{KeyspaceId, ReadMode};
use bytes::Bytes;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// A table up to this size costs less in one read than its index and two blocks do in three.
const MAX_PREFETCH_BYTES: u64 = 64 << 10;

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

    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>> {
        let image = self.load_image(mode)?;
        self.resources
            .get_reader(mode)
            .get(image.get_runs(), key)
            .inspect_err(|_| prefetch_tables(image, key..=key, false))
    }

    /// Adds the stored rows below those of `merge`, and runs it.
    #[inline]
    pub fn scan<'a>(
        &'a self,
        merge: &mut ScanMerge<'a>,
        visit: impl FnMut(&LayerCursor<'a>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let (image, range) = (self.load_image(merge.reader.mode)?, merge.range);
        let result = merge.add_runs(image.get_runs()).and_then(|()| merge.visit_rows(visit));
        result.inspect_err(|_| prefetch_tables(image, range.start..=range.end, range.is_reverse))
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

/// A read that needs the disk for one run probably needs it for the others too, so this starts those reads at once.
fn prefetch_tables(image: &Image, keys: RangeInclusive<&[u8]>, is_reverse: bool) {
    let tables = image.get_runs().filter_map(|run| {
        let run = &run[find_table(run, keys.start())..];
        let run = &run[..run.partition_point(|table| table.summary.first_key[..] <= **keys.end())];
        if is_reverse { run.last() } else { run.first() }
    });
    let unread_tables = tables.filter(|table| !table.root_block.is_set() && table.source.is_open());
    unread_tables.for_each(|table| table.prefetch(MAX_PREFETCH_BYTES));
}
