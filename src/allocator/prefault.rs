//! Keeps free, resident memory in the arenas of a busy store's workers, so that another thread takes their page faults.
//!
//! The first access to a huge page takes 0.1 ms, and up to 20 ms in a virtual machine whose host must supply its memory.
//! An arena prefers resident free pages to new ones, so allocating, touching and freeing a block leaves such pages.
//! See `journal/storage/page-faults.md`.

use rustix::time::{ClockId, clock_gettime};
use std::ffi::c_uint;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use tikv_jemalloc_sys::{MALLOCX_ARENA, MALLOCX_TCACHE_NONE, dallocx, mallocx};

/// The largest allocation that a worker makes at a steady rate: a chunk of unwritten changes.
const BLOCK_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4 << 10;
/// Lasts for one interval at about five times the rate at which a saturated worker applies changes.
const MAX_BLOCK_COUNT: usize = 12;
/// The reserves of all workers together take at most this part of the memory budget.
const BUDGET_DIVISOR: usize = 64;
/// A process that has used less CPU time in an interval needs no reserve, and stays idle.
const MIN_BUSY_CPU_TIME: Duration = Duration::from_millis(10);

static ARENA_INDEXES: Mutex<Vec<c_uint>> = Mutex::new(Vec::new());

pub(super) fn register_arena(arena_index: c_uint) {
    ARENA_INDEXES.lock().unwrap_or_else(PoisonError::into_inner).push(arena_index);
}

pub(super) struct Prefaulter {
    max_total_bytes: usize,
    last_cpu_time: Duration,
}

impl Prefaulter {
    pub fn new(budget_bytes: usize) -> Self {
        Self { max_total_bytes: budget_bytes / BUDGET_DIVISOR, last_cpu_time: Duration::ZERO }
    }

    /// Call it every `RESIDENT_CHECK_INTERVAL`.
    pub fn refill_reserves(&mut self) {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        if read_cpu_time() >= self.last_cpu_time + MIN_BUSY_CPU_TIME {
            let arena_indexes = ARENA_INDEXES.lock().unwrap_or_else(PoisonError::into_inner).clone();
            for arena_index in &arena_indexes {
                let block_count = self.max_total_bytes / arena_indexes.len() / BLOCK_BYTES;
                prefault_blocks(*arena_index, block_count.min(MAX_BLOCK_COUNT));
            }
        }
        self.last_cpu_time = read_cpu_time();
    }
}

fn prefault_blocks(arena_index: c_uint, block_count: usize) {
    let flags = MALLOCX_ARENA(arena_index as usize) | MALLOCX_TCACHE_NONE;
    // SAFETY: The size is not 0, and the arena exists.
    let blocks = Vec::from_iter((0..block_count).map(|_| unsafe { mallocx(BLOCK_BYTES, flags) }));
    // The resident blocks come first, so the worker has them back before the others fault.
    for block in blocks.into_iter().filter(|block| !block.is_null()) {
        // SAFETY: The block has `BLOCK_BYTES`, belongs to this thread, and is not used after it is freed.
        unsafe {
            (0..BLOCK_BYTES).step_by(PAGE_BYTES).for_each(|offset| block.cast::<u8>().add(offset).write_volatile(0));
            dallocx(block, MALLOCX_TCACHE_NONE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_thread_faults() -> u64 {
        let text = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        text.rsplit_once(") ").unwrap().1.split(' ').nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn take_the_page_faults_of_later_allocations() {
        let count_faults = |block_count| {
            let arena_index = crate::allocator::assign_private_arena();
            std::thread::spawn(move || prefault_blocks(arena_index, block_count)).join().unwrap();
            let initial_count = count_thread_faults();
            let blocks = std::hint::black_box(Vec::from_iter((0..32).map(|_| vec![1_u8; BLOCK_BYTES])));
            let fault_count = count_thread_faults() - initial_count;
            drop(blocks);
            fault_count
        };
        let (initial_count, remaining_count) = (count_faults(0), count_faults(40));
        assert!(2 * remaining_count < initial_count, "initial_count={initial_count} remaining_count={remaining_count}");
    }
}
