//! The hooks through which arenas get memory from the kernel, and the reserve of memory that is already resident.

#![allow(unsafe_code)]

use super::arena::read_control;
use rustix::mm::{Advice, madvise};
use std::ffi::{c_uint, c_void};
use std::ptr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicPtr, Ordering};
use tikv_jemalloc_sys::{c_bool, extent_hooks_t};

/// The step by which an arena with `RESERVE_HOOKS` grows.
pub const CHUNK_BYTES: usize = 4 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_PAGE_BYTES: usize = 4096;

/// Each slot is null, or owns `CHUNK_BYTES` of resident zeros. Only `fill_reserve` makes a slot non-null.
static RESERVE: [AtomicPtr<c_void>; 8] = [const { AtomicPtr::new(ptr::null_mut()) }; _];

static DEFAULT_HOOKS: LazyLock<extent_hooks_t> = LazyLock::new(|| {
    // SAFETY: The control is a pointer to jemalloc's static table of hooks. Arena 0 has those until this has run.
    unsafe { *read_control::<*const extent_hooks_t>("arena.0.extent_hooks").expect("cannot read the default hooks") }
});
pub static RESERVE_HOOKS: LazyLock<extent_hooks_t> =
    LazyLock::new(|| extent_hooks_t { alloc: Some(map_extent::<true>), ..*DEFAULT_HOOKS });
pub static SMALL_PAGE_HOOKS: LazyLock<extent_hooks_t> =
    LazyLock::new(|| extent_hooks_t { alloc: Some(map_extent::<false>), ..*DEFAULT_HOOKS });

/// Takes memory from the reserve if possible, or else maps it. Without `USES_RESERVE` it gets no huge pages.
unsafe extern "C" fn map_extent<const USES_RESERVE: bool>(
    hooks: *mut extent_hooks_t,
    address: *mut c_void,
    size_bytes: usize,
    alignment: usize,
    is_zeroed: *mut c_bool,
    is_committed: *mut c_bool,
    arena: c_uint,
) -> *mut c_void {
    let Some(map_pages) = DEFAULT_HOOKS.alloc else { return ptr::null_mut() };
    let mut chunks = RESERVE.iter().map(|slot| slot.swap(ptr::null_mut(), Ordering::Acquire));
    let fits_chunk = address.is_null() && size_bytes == CHUNK_BYTES && alignment <= HUGE_PAGE_BYTES;
    // SAFETY: The arguments are valid for the default hook, which also mapped the chunks. The advice does not change the
    // contents of a mapping.
    unsafe {
        if USES_RESERVE
            && fits_chunk
            && let Some(chunk) = chunks.find(|chunk| !chunk.is_null())
        {
            (*is_zeroed, *is_committed) = (true, true);
            return chunk;
        }
        let start = map_pages(hooks, address, size_bytes, alignment, is_zeroed, is_committed, arena);
        if !USES_RESERVE && !start.is_null() {
            // This fails only on a kernel without huge pages.
            let _ = madvise(start, size_bytes, Advice::LinuxNoHugepage);
        }
        start
    }
}

/// Refills as much of the reserve as fits in `max_bytes`. Only one thread calls it.
pub fn fill_reserve(max_bytes: usize) {
    let Some(map_pages) = DEFAULT_HOOKS.alloc else { return };
    let mut empty_slots =
        RESERVE.iter().take(max_bytes / CHUNK_BYTES).filter(|slot| slot.load(Ordering::Relaxed).is_null());
    let fill_slot = |slot: &AtomicPtr<c_void>| {
        let (mut is_zeroed, mut is_committed, null) = (true, true, ptr::null_mut());
        // SAFETY: The default hook does not use its first argument, arena 0 exists, and the offsets are within the new
        // mapping, which nothing else uses yet.
        unsafe {
            let chunk =
                map_pages(null, null.cast(), CHUNK_BYTES, HUGE_PAGE_BYTES, &mut is_zeroed, &mut is_committed, 0);
            let start = ptr::NonNull::new(chunk.cast::<u8>())?;
            (0..CHUNK_BYTES).step_by(MIN_PAGE_BYTES).for_each(|offset| start.add(offset).write_volatile(0));
            slot.store(chunk, Ordering::Release);
        }
        Some(())
    };
    // Without memory for a chunk, the arenas map their own.
    let _ = empty_slots.try_for_each(fill_slot);
}

#[cfg(test)]
pub fn count_reserved_chunks() -> usize {
    RESERVE.iter().filter(|slot| !slot.load(Ordering::Relaxed).is_null()).count()
}
