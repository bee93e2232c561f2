//! The cache of decoded blocks that the shards of one engine share.

use super::Table;
use super::block::Block;
use crate::ReadMode;
use crate::error::{Result, StorageError};
use crate::resources::{Sizes, build_cache};
use metrics::Counter;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The allocations and the cache entry of a block.
const BLOCK_OVERHEAD_BYTES: usize = 256;
/// Decoding a larger block would hold the worker's thread for more than about 0.2 ms.
const MAX_NON_BLOCKING_RAW_BYTES: u64 = 512 << 10;

/// The cache id of a table source, and an offset in it.
type BlockKey = (u64, u64);

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockKey, Arc<Block>> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &Arc<Block>) -> u64 {
        (block.get_memory_bytes() + BLOCK_OVERHEAD_BYTES) as u64
    }
}

pub(crate) struct BlockCache {
    blocks: Cache<BlockKey, Arc<Block>, BlockWeighter, FxBuildHasher>,
    next_id: AtomicU64,
    miss_count: Counter,
}

impl BlockCache {
    pub fn new(sizes: Sizes) -> Self {
        Self {
            blocks: build_cache(sizes.cache_bytes / sizes.block_bytes, sizes.cache_bytes, BlockWeighter),
            next_id: AtomicU64::new(0),
            miss_count: metrics::counter!("hearthdb_storage_cache_misses_total"),
        }
    }

    /// Returns a `Table::cache_id` for a new source.
    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.blocks.weight()
    }

    /// Returns the block that is stored at `range` of `table`, and decodes to about `raw_bytes`.
    pub fn get_block(&self, table: &Table, range: Range<u64>, raw_bytes: u64, mode: ReadMode) -> Result<Arc<Block>> {
        let range = table.offset.saturating_add(range.start)..table.offset.saturating_add(range.end);
        let key = (table.cache_id, range.start);
        if let Some(block) = self.blocks.get(&key) {
            return Ok(block);
        }
        if mode == ReadMode::NonBlocking && raw_bytes > MAX_NON_BLOCKING_RAW_BYTES {
            return Err(StorageError::WouldBlock);
        }
        let stored = table.source.read_range(range, mode)?;
        let block = Arc::new(Block::decode(&stored).map_err(|error| table.describe_damage(error))?);
        self.miss_count.increment(1);
        self.blocks.insert(key, block.clone());
        Ok(block)
    }
}
