//! The global allocator, which puts large byte buffers in an arena of their own, without huge pages.
//!
//! Requests and replies of megabytes come in bursts that no reserve covers, and a worker fills them 64 KiB at a time. With
//! small pages each of those steps pays for its own faults, instead of one step in 32 paying for 2 MiB. All threads share
//! the arena, so it holds the peak of their sum and not the sum of their peaks.

#![allow(unsafe_code)]

use super::arena::Arena;
use super::pages::SMALL_PAGE_HOOKS;
use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_int;
use std::sync::LazyLock;
use tikv_jemalloc_sys::{MALLOCX_ARENA, MALLOCX_ZERO, mallocx, rallocx};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: RoutingAllocator = RoutingAllocator;

/// The storage engine's own chunks, which are read at random, have at most this size.
const MAX_HUGE_PAGE_BUFFER_BYTES: usize = 1 << 20;

/// Its initialization makes only small allocations, so it does not recurse.
pub static BUFFER_ARENA: LazyLock<Arena> = LazyLock::new(|| Arena::create(&SMALL_PAGE_HOOKS));

/// Tables and arrays have a larger alignment. They are read at random, and gain from huge pages.
#[inline]
fn is_large_buffer(size_bytes: usize, layout: Layout) -> bool {
    size_bytes > MAX_HUGE_PAGE_BUFFER_BYTES && layout.align() == 1
}

#[cold]
fn get_buffer_flags() -> c_int {
    MALLOCX_ARENA(BUFFER_ARENA.0 as usize)
}

struct RoutingAllocator;

// SAFETY: Every block comes from jemalloc, which frees and resizes the blocks of all arenas alike. A buffer needs no
// alignment flag.
unsafe impl GlobalAlloc for RoutingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: See the implementation's comment.
        unsafe {
            match is_large_buffer(layout.size(), layout) {
                true => mallocx(layout.size(), get_buffer_flags()).cast(),
                false => Jemalloc.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: See the implementation's comment.
        unsafe {
            match is_large_buffer(layout.size(), layout) {
                true => mallocx(layout.size(), get_buffer_flags() | MALLOCX_ZERO).cast(),
                false => Jemalloc.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: See the implementation's comment.
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: See the implementation's comment. In the second case, `new_size` exceeds the old size.
        unsafe {
            match (is_large_buffer(layout.size(), layout), is_large_buffer(new_size, layout)) {
                (true, true) => rallocx(block.cast(), new_size, get_buffer_flags()).cast(),
                // jemalloc could grow the block within its present arena.
                (false, true) => {
                    let new_block = mallocx(new_size, get_buffer_flags()).cast::<u8>();
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size());
                        Jemalloc.dealloc(block, layout);
                    }
                    new_block
                }
                (_, false) => Jemalloc.realloc(block, layout, new_size),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::allocator::arena::exchange_control;

    fn is_in_buffer_arena<T>(buffer: &[T]) -> bool {
        // SAFETY: The control takes the address of an allocation, and returns an `unsigned`.
        unsafe { exchange_control("arenas.lookup", Some(buffer.as_ptr())) == Some(BUFFER_ARENA.0) }
    }

    #[test]
    fn route_only_large_byte_buffers_and_preserve_resized_contents() {
        let mut buffer = Vec::new();
        for length in [1000, MAX_HUGE_PAGE_BUFFER_BYTES, MAX_HUGE_PAGE_BUFFER_BYTES + 1, 9 << 20, 3 << 20] {
            buffer.reserve_exact(length - buffer.len().min(length));
            buffer.resize(length, 7_u8);
            buffer.shrink_to_fit();
            assert_eq!(is_in_buffer_arena(&buffer), length > MAX_HUGE_PAGE_BUFFER_BYTES, "length={length}");
            assert!(buffer.iter().all(|byte| *byte == 7));
        }
        drop(buffer);
        let zeros = vec![0_u8; 3 << 20];
        assert!(is_in_buffer_arena(&zeros) && zeros.iter().all(|byte| *byte == 0));
        assert!(!is_in_buffer_arena(&vec![1_u64; 1 << 20]));
    }
}
