//! The cache of decoded blocks that the shards of one engine share.

use super::Table;
use super::block::Block;
use super::requested_blocks::RequestedBlocks;
use crate::ReadMode;
use crate::error::{Result, StorageError};
use crate::resources::{Sizes, build_cache};
use metrics::Counter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{Lifecycle, Weighter};
use rustc_hash::FxBuildHasher;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

/// Decoding more would hold the worker's thread for more than about 0.2 ms.
const MAX_NON_BLOCKING_RAW_BYTES: u64 = 512 << 10;

/// The cache admits no block above a tenth of its capacity, and two above a twentieth can evict each other.
const LARGE_BLOCK_DIVISOR: u64 = 32;

/// Freeing this many bytes of blocks takes 10 to 30 us.
const SHRINK_STEP_BYTES: u64 = 128 << 10;

/// Counts what one read has decoded from one run, because a cached block costs nothing and any other costs its size.
#[derive(Default)]
pub(crate) struct DecodeBudget {
    decoded_bytes: u64,
}

/// The cache id of a table source, and an offset in it.
pub(super) type BlockKey = (u64, u64);

/// Borrowed if a table has pinned the block.
pub(crate) type BlockReference<'t> = Cow<'t, Arc<Block>>;

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockKey, Arc<Block>> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &Arc<Block>) -> u64 {
        block.get_memory_bytes() as u64
    }
}

/// The weight of the cached blocks, and of those that are being inserted.
#[derive(Clone, Default)]
struct WeightCounter(Arc<AtomicU64>);

impl Lifecycle<BlockKey, Arc<Block>> for WeightCounter {
    type RequestState = <DefaultLifecycle<BlockKey, Arc<Block>> as Lifecycle<BlockKey, Arc<Block>>>::RequestState;

    /// Also receives the blocks that an insert replaces or rejects.
    fn on_evict(&self, state: &mut Self::RequestState, key: BlockKey, block: Arc<Block>) {
        self.0.fetch_sub(BlockWeighter.weight(&key, &block), Ordering::Relaxed);
        DefaultLifecycle::default().on_evict(state, key, block);
    }
}

/// A table's direct reference to a block, and the total that counts its memory. A clone is empty.
#[derive(Default)]
pub(crate) struct PinnedBlock(OnceLock<(Arc<Block>, Arc<AtomicUsize>)>);

impl Clone for PinnedBlock {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Drop for PinnedBlock {
    fn drop(&mut self) {
        if let Some((block, pinned_bytes)) = self.0.get() {
            pinned_bytes.fetch_sub(block.get_memory_bytes(), Ordering::Relaxed);
        }
    }
}

pub(crate) struct BlockCache {
    blocks: Cache<BlockKey, Arc<Block>, BlockWeighter, FxBuildHasher, WeightCounter>,
    /// `blocks` locks each of its shards to compute its weight or its capacity. A worker would then wait for any
    /// preempted job thread that holds one of those locks.
    weight: WeightCounter,
    capacity_bytes: AtomicU64,
    requested_blocks: RequestedBlocks,
    pinned_bytes: Arc<AtomicUsize>,
    max_pinned_bytes: usize,
    next_id: AtomicU64,
    miss_count: Counter,
}

impl BlockCache {
    /// For a job that reads ascending keys once, and would otherwise displace the blocks that requests need.
    pub fn for_sequential_reads(sizes: Sizes) -> Self {
        Self::new(Sizes { max_cache_bytes: 256 * sizes.block_bytes, max_pinned_bytes: 0, ..sizes })
    }

    pub fn new(sizes: Sizes) -> Self {
        let (block_count, weight) = (sizes.max_cache_bytes / sizes.block_bytes, WeightCounter::default());
        Self {
            blocks: build_cache(block_count, sizes.max_cache_bytes, BlockWeighter, weight.clone()),
            weight,
            capacity_bytes: AtomicU64::new(sizes.max_cache_bytes as u64),
            requested_blocks: RequestedBlocks::default(),
            pinned_bytes: Arc::default(),
            max_pinned_bytes: sizes.max_pinned_bytes,
            next_id: AtomicU64::new(0),
            miss_count: metrics::counter!("hearthdb_storage_cache_misses_total"),
        }
    }

    /// Returns a `Table::cache_id` for a new source.
    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Moves the capacity towards `capacity_bytes`, and returns whether it has reached it. It shrinks by at most
    /// `step_count` steps, because the caller frees the evicted blocks.
    pub fn approach_capacity(&self, capacity_bytes: usize, step_count: usize) -> bool {
        let min_bytes = self.get_memory_bytes().saturating_sub(step_count as u64 * SHRINK_STEP_BYTES);
        let step_bytes = min_bytes.max(capacity_bytes as u64);
        if self.capacity_bytes.swap(step_bytes, Ordering::Relaxed) != step_bytes {
            self.blocks.set_capacity(step_bytes);
        }
        min_bytes <= capacity_bytes as u64
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.weight.0.load(Ordering::Relaxed)
    }

    /// Returns the memory of the blocks that wait for the retry of a read.
    pub fn get_requested_bytes(&self) -> u64 {
        self.requested_blocks.get_memory_bytes() as u64
    }

    pub fn handle_tick(&self) {
        self.requested_blocks.handle_tick();
    }

    /// Returns the block at which every read of `table` starts: its single data block, or else its index. It stays
    /// pinned to `table` if the budget allows, which spares later reads the lookup and its atomic operations.
    pub fn get_root_block<'t>(&self, table: &'t Table, mode: ReadMode) -> Result<BlockReference<'t>> {
        if let Some((block, _)) = table.root_block.0.get() {
            return Ok(Cow::Borrowed(block));
        }
        let range = if table.summary.is_single_block { 0..table.summary.index_offset } else { table.get_index_range() };
        let block = self.get_block(table, range, 0, mode, &mut DecodeBudget::default())?;
        if self.pinned_bytes.load(Ordering::Relaxed) < self.max_pinned_bytes
            && table.root_block.0.set((block.clone(), self.pinned_bytes.clone())).is_ok()
        {
            self.pinned_bytes.fetch_add(block.get_memory_bytes(), Ordering::Relaxed);
        }
        Ok(Cow::Owned(block))
    }

    /// `offset` is relative to `table`.
    pub fn contains_block(&self, table: &Table, offset: u64) -> bool {
        self.blocks.contains_key(&(table.cache_id, table.offset.saturating_add(offset)))
    }

    /// Returns the block that is stored at `range` of `table`, and decodes to about `raw_bytes`.
    pub fn get_block(
        &self,
        table: &Table,
        range: Range<u64>,
        raw_bytes: u64,
        mode: ReadMode,
        budget: &mut DecodeBudget,
    ) -> Result<Arc<Block>> {
        let range = table.offset.saturating_add(range.start)..table.offset.saturating_add(range.end);
        let key = (table.cache_id, range.start);
        if let Some(block) = self.blocks.get(&key) {
            return Ok(block);
        }
        let size_bytes = raw_bytes.max(range.end.saturating_sub(range.start));
        let requested_blocks = (size_bytes > self.capacity_bytes.load(Ordering::Relaxed) / LARGE_BLOCK_DIVISOR)
            .then_some(&self.requested_blocks);
        if let Some(block) = requested_blocks.and_then(|blocks| blocks.find_block(key)) {
            return Ok(block);
        }
        budget.decoded_bytes += raw_bytes;
        let stored = match mode {
            ReadMode::NonBlocking if budget.decoded_bytes > MAX_NON_BLOCKING_RAW_BYTES => Err(StorageError::WouldBlock),
            _ => table.source.read_range(range, mode),
        };
        if let (Some(blocks), Err(StorageError::WouldBlock | StorageError::Pending)) = (requested_blocks, &stored) {
            blocks.add_request(key, size_bytes);
        }
        let block = Arc::new(Block::decode(&stored?).map_err(|error| table.describe_corruption(error))?);
        self.miss_count.increment(1);
        self.insert_block(key, block.clone());
        requested_blocks.inspect(|blocks| blocks.offer_block(key, &block));
        Ok(block)
    }

    fn insert_block(&self, key: BlockKey, block: Arc<Block>) {
        self.weight.0.fetch_add(BlockWeighter.weight(&key, &block), Ordering::Relaxed);
        self.blocks.insert(key, block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::block::BlockBuilder;
    use std::sync::mpsc;
    use std::time::Duration;

    fn build_block(value_bytes: usize) -> Arc<Block> {
        let (mut builder, mut stored) = (BlockBuilder::default(), Vec::new());
        builder.add_row(b"key", Some(&vec![0; value_bytes]));
        builder.encode(&mut stored, false);
        Arc::new(Block::decode(&stored.into()).unwrap())
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "only another thread can wait for the lock")]
    fn keep_the_capacity_while_another_thread_holds_a_lock() {
        let sizes = Sizes::for_standard_tables();
        let (cache, (sender, receiver)) = (BlockCache::new(sizes), mpsc::channel());
        cache.insert_block((0, 0), build_block(100));
        let result = OnceLock::new();
        std::thread::scope(|scope| {
            // `retain` holds the write lock of the block's shard.
            cache.blocks.retain(|_, _| {
                scope.spawn(|| sender.send(cache.approach_capacity(sizes.max_cache_bytes, 1)));
                result.set(receiver.recv_timeout(Duration::from_secs(60))).is_ok()
            });
        });
        assert_eq!(result.get(), Some(&Ok(true)));
    }

    #[test]
    fn count_evicted_replaced_and_rejected_blocks() {
        let cache = BlockCache::new(Sizes { max_cache_bytes: 1 << 20, ..Sizes::for_standard_tables() });
        for index in 0..5000_usize {
            let value_bytes = if index % 97 == 0 { 2 << 20 } else { index * 7919 % 20_000 };
            cache.insert_block((0, (index * index % 211) as u64), build_block(value_bytes));
            cache.blocks.get(&(0, index as u64 % 50));
            if index % 100 == 0 {
                cache.approach_capacity(1 << 20 >> (index / 100 % 3), 2);
            }
            assert_eq!(cache.get_memory_bytes(), cache.blocks.weight(), "index={index}");
        }
    }
}
