//! The process's memory allocator: mimalloc, behind a cache of each worker thread's most recently freed blocks.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, which in a large heap have long left the
//! CPU cache. The thread cache returns the block that was freed last. See `journal/performance/main-job-speed.md`.
//!
//! # Invariants
//! - Every thread allocates a layout that has a size class with that class's layout, so any thread may cache the block.
//! - The first word of a cached block points to the next block of its list.

#![allow(unsafe_code)]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

const BLOCK_ALIGNMENT: usize = 16;
const MAX_CACHED_BLOCK_BYTES: usize = 4096;
/// With 28 size classes, a thread caches at most 1.6 MiB.
const MAX_LIST_LENGTH: u32 = 64;

struct FreeList {
    first_block: Cell<*mut u8>,
    /// How many more blocks the list accepts.
    remaining_capacity: Cell<u32>,
}

thread_local! {
    /// Indexed by block size in units of `BLOCK_ALIGNMENT`. It has no destructor, so using it never allocates.
    static FREE_LISTS: [FreeList; MAX_CACHED_BLOCK_BYTES / BLOCK_ALIGNMENT + 1] = const {
        [const { FreeList { first_block: Cell::new(ptr::null_mut()), remaining_capacity: Cell::new(0) } }; _]
    };
}

/// Rounds a small `layout` up to one of four sizes per power of two, as mimalloc does.
#[inline]
fn find_size_class(layout: Layout) -> Option<Layout> {
    if layout.size() > MAX_CACHED_BLOCK_BYTES || layout.align() > BLOCK_ALIGNMENT {
        return None;
    }
    let step_mask = (layout.size().next_power_of_two() / 8).max(BLOCK_ALIGNMENT) - 1;
    Layout::from_size_align((layout.size() + step_mask) & !step_mask, BLOCK_ALIGNMENT).ok()
}

struct CachingAllocator;

// SAFETY: Every block comes from mimalloc with at least the requested size and alignment, and is owned by either one
// caller or one free list. Sizes are nonzero, so a block with a size class has room for an aligned pointer.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: See the implementation's comment.
        unsafe {
            let Some(class) = find_size_class(layout) else { return MiMalloc.alloc(layout) };
            FREE_LISTS.with(|lists| {
                let list = &lists[class.size() / BLOCK_ALIGNMENT];
                if list.first_block.get().is_null() {
                    return MiMalloc.alloc(class);
                }
                list.remaining_capacity.update(|capacity| capacity + 1);
                list.first_block.replace(list.first_block.get().cast::<*mut u8>().read())
            })
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: See the implementation's comment.
        unsafe {
            let Some(class) = find_size_class(layout) else { return MiMalloc.dealloc(block, layout) };
            FREE_LISTS.with(|lists| {
                let list = &lists[class.size() / BLOCK_ALIGNMENT];
                if list.remaining_capacity.get() == 0 {
                    return MiMalloc.dealloc(block, class);
                }
                list.remaining_capacity.update(|capacity| capacity - 1);
                block.cast::<*mut u8>().write(list.first_block.replace(block));
            });
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: See the implementation's comment.
        unsafe { MiMalloc.alloc_zeroed(find_size_class(layout).unwrap_or(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `new_size` forms a valid layout, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout), find_size_class(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Call this once, and only on a thread that runs until the process ends, because its cached blocks are never freed.
pub fn enable_thread_cache() {
    FREE_LISTS.with(|lists| lists.iter().for_each(|list| list.remaining_capacity.set(MAX_LIST_LENGTH)));
}

/// `mi_option_purge_delay` in `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// With the default of 1 s, the buffers that one checkpoint frees go back to the kernel, and worker threads then fault
/// them in again. See `journal/performance/event-loop.md`.
pub const PURGE_DELAY_MS: std::ffi::c_long = 60_000;
/// With any delay, large statements leave hundreds of megabytes resident that no early purge releases.
pub const STORE_PURGE_DELAY_MS: std::ffi::c_long = 0;

/// Call this before any thread starts. The environment variable `MIMALLOC_PURGE_DELAY` takes precedence.
#[allow(unsafe_code)]
pub fn configure_allocator(purge_delay_ms: std::ffi::c_long) {
    // SAFETY: The function checks the option's range, and no other thread reads the options yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, purge_delay_ms) }
}

const RESIDENT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Starts a thread that returns freed memory to the kernel early whenever the process exceeds `budget_bytes`.
///
/// mimalloc reuses little freed memory across size classes, so within `PURGE_DELAY_MS` a store would grow to the sum of
/// the peaks of all classes: more than twice its live bytes. See `journal/storage/resident-memory.md`.
pub fn limit_resident_memory(budget_bytes: usize) {
    start_memory_thread(budget_bytes, hearthdb_runtime::read_resident_bytes);
}

fn start_memory_thread(budget_bytes: usize, read_resident_bytes: impl Fn() -> Option<usize> + Send + 'static) {
    let check_periodically = move || {
        let mut threshold_bytes = budget_bytes;
        loop {
            // The read fails while the process has no free file descriptor.
            if read_resident_bytes().is_some_and(|resident_bytes| resident_bytes > threshold_bytes) {
                // SAFETY: Any thread may call it. It releases the free pages of the whole process.
                unsafe { libmimalloc_sys::mi_collect(true) }
                threshold_bytes = read_resident_bytes().unwrap_or(0) + budget_bytes / 16;
            }
            // While live memory exceeds the budget, purging at every check would only cause page faults.
            threshold_bytes = (threshold_bytes - threshold_bytes / 1024).max(budget_bytes);
            std::thread::sleep(RESIDENT_CHECK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(check_periodically).expect("cannot start a thread");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_every_small_size_up_to_a_stable_class() {
        for size in 1..=MAX_CACHED_BLOCK_BYTES {
            let class = find_size_class(Layout::from_size_align(size, 1).unwrap()).unwrap();
            assert!((size..size + size / 4 + BLOCK_ALIGNMENT).contains(&class.size()), "size={size}");
            assert_eq!(find_size_class(class), Some(class));
        }
        assert_eq!(find_size_class(Layout::from_size_align(MAX_CACHED_BLOCK_BYTES + 1, 1).unwrap()), None);
        assert_eq!(find_size_class(Layout::from_size_align(64, 64).unwrap()), None);
    }

    #[test]
    fn return_freed_memory_above_the_budget() {
        const PEAK_BYTES: usize = 256 << 20;
        configure_allocator(PURGE_DELAY_MS);
        let read_resident_bytes = || hearthdb_runtime::read_resident_bytes().unwrap();
        let budget_bytes = read_resident_bytes() + PEAK_BYTES / 2;
        drop(std::hint::black_box(vec![vec![1_u8; 1 << 20]; PEAK_BYTES >> 20]));
        assert!(read_resident_bytes() > budget_bytes);
        limit_resident_memory(budget_bytes);
        // Without the limit, the memory would stay for `PURGE_DELAY_MS`, which is three times this timeout.
        let is_released = (0..400).any(|_| {
            std::thread::sleep(RESIDENT_CHECK_INTERVAL);
            read_resident_bytes() < budget_bytes
        });
        assert!(is_released, "resident_bytes={} budget_bytes={budget_bytes}", read_resident_bytes());
    }

    #[test]
    fn keep_checking_after_a_failed_read() {
        let (sender, receiver) = std::sync::mpsc::channel();
        start_memory_thread(0, move || sender.send(()).ok().and(None));
        assert_eq!(receiver.iter().take(2).count(), 2);
    }

    #[test]
    fn reuse_the_last_freed_block_and_preserve_resized_contents() {
        let run_checks = || {
            enable_thread_cache();
            let get_address = |buffer: Vec<u8>| std::hint::black_box(buffer.as_ptr()).addr();
            assert_eq!(get_address(vec![1; 1000]), get_address(vec![2; 1010]));

            let mut buffers = vec![Vec::new(); 200];
            for step in 0..20_000 {
                let (index, length) = (step % buffers.len(), step * 7919 % 5003);
                buffers[index].resize(length, index as u8);
                buffers[index].shrink_to_fit();
                assert_eq!(buffers[index], vec![index as u8; length]);
            }
        };
        std::thread::spawn(run_checks).join().unwrap();
    }
}
