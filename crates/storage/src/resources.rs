//! What the shards of one engine share, and how the engine divides its memory budget.

use crate::changes::RetainedMemory;
use crate::heap_limit::HeapLimit;
use crate::table::cache::BlockCache;
use crate::table::reader::Reader;
use crate::{EngineOptions, ReadMode};
use hearthdb_base::file_system::File;
use metrics::Counter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{Lifecycle, OptionsBuilder, UnitWeighter, Weighter};
use rustc_hash::FxBuildHasher;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// Enough for the descriptors of about 20,000 keyspaces, without which each miss takes two more reads.
const MIN_CACHE_BYTES: usize = 16 << 20;

pub(crate) struct Resources {
    pub options: EngineOptions,
    pub sizes: Sizes,
    pub block_cache: BlockCache,
    pub heap_limit: HeapLimit,
    pub retained: Arc<RetainedMemory>,
    /// Open segment files, by cache id.
    pub open_files: Cache<u64, Arc<dyn File>, UnitWeighter, FxBuildHasher>,
    /// Set when some `ShardDirectory` has recorded corruption.
    pub has_new_corruption: AtomicBool,
    /// Set while a revoked segment has readers.
    pub has_revoked_segment: AtomicBool,
    pub written_bytes: Counter,
}

/// The units of work shrink with a budget below 128 MiB, so that the buffers of a checkpoint stay within it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizes {
    /// What unwritten changes, working sets and the block cache use together.
    pub shared_bytes: usize,
    pub min_cache_bytes: usize,
    pub max_cache_bytes: usize,
    pub max_pinned_bytes: usize,
    /// The rows of one working set.
    pub max_working_set_bytes: usize,
    pub max_unwritten_bytes: usize,
    /// The bound on keyspaces whose table lists are kept in memory.
    pub max_resident_keyspaces: usize,
    pub max_open_files: usize,
    /// Before compression.
    pub block_bytes: usize,
    /// After compression.
    pub table_bytes: usize,
    pub segment_bytes: u64,
    /// The stored data that one merge reads. Larger runs are merged in steps.
    pub merge_step_bytes: u64,
}

impl Sizes {
    fn new(budget_bytes: usize, max_open_files: usize) -> Self {
        let table_bytes = (budget_bytes / 256).clamp(1 << 10, 512 << 10);
        Self {
            shared_bytes: budget_bytes / 8 * 7,
            min_cache_bytes: (budget_bytes / 24).min(MIN_CACHE_BYTES).max(budget_bytes / 64),
            max_cache_bytes: budget_bytes / 4,
            max_pinned_bytes: budget_bytes / 64,
            max_working_set_bytes: (budget_bytes / 32).min(1 << 20),
            max_unwritten_bytes: budget_bytes / 2,
            max_resident_keyspaces: budget_bytes / 16 / 2048,
            max_open_files: max_open_files.max(1),
            block_bytes: (table_bytes / 8).min(8 << 10),
            table_bytes,
            segment_bytes: table_bytes as u64 * 64,
            merge_step_bytes: table_bytes as u64 * 32,
        }
    }

    /// For tables that are built outside an engine.
    pub fn for_standard_tables() -> Self {
        Self::new(128 << 20, 1)
    }
}

impl Resources {
    pub fn new(options: EngineOptions) -> Self {
        let (settings, worker_count) = (&options.settings, options.worker_count.max(1));
        let sizes = Sizes::new(settings.memory_budget_bytes / worker_count, settings.max_open_files / worker_count);
        Self {
            sizes,
            block_cache: BlockCache::new(sizes),
            heap_limit: HeapLimit::new(settings.heap_meter.clone(), settings.memory_budget_bytes, worker_count),
            retained: Arc::new(RetainedMemory::new(settings.retained_total.clone())),
            open_files: build_cache(
                sizes.max_open_files,
                sizes.max_open_files,
                UnitWeighter,
                DefaultLifecycle::default(),
            ),
            has_new_corruption: AtomicBool::new(false),
            has_revoked_segment: AtomicBool::new(false),
            written_bytes: metrics::counter!("hearthdb_storage_written_bytes_total"),
            options,
        }
    }

    pub fn get_reader(&self, mode: ReadMode) -> Reader<'_> {
        Reader { cache: &self.block_cache, mode }
    }
}

/// Builds a cache whose evictions depend neither on the machine nor on a random seed.
pub(crate) fn build_cache<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone, L: Lifecycle<K, V> + Clone>(
    item_count: usize,
    weight_capacity: usize,
    weighter: W,
    lifecycle: L,
) -> Cache<K, V, W, FxBuildHasher, L> {
    let mut options = OptionsBuilder::new();
    options.shards(8).estimated_items_capacity(item_count).weight_capacity(weight_capacity as u64).hot_allocation(0.9);
    Cache::with_options(options.build().expect("all options are set"), weighter, FxBuildHasher, lifecycle)
}
