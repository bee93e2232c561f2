//! A global allocator for tests that counts each thread's allocations.

#![expect(unsafe_code, reason = "it implements a global allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

#[derive(Clone, Copy)]
pub struct Allocations {
    pub live_bytes: isize,
    pub peak_bytes: isize,
    /// Never decreases.
    pub added_bytes: usize,
}

pub const NO_ALLOCATIONS: Allocations = Allocations { live_bytes: 0, peak_bytes: 0, added_bytes: 0 };

thread_local! {
    pub static ALLOCATIONS: Cell<Allocations> = const { Cell::new(NO_ALLOCATIONS) };
}

fn record_allocation(change_bytes: isize) {
    let Allocations { live_bytes, peak_bytes, added_bytes } = ALLOCATIONS.get();
    let (live_bytes, added_bytes) = (live_bytes + change_bytes, added_bytes + change_bytes.max(0) as usize);
    ALLOCATIONS.set(Allocations { live_bytes, peak_bytes: peak_bytes.max(live_bytes), added_bytes });
}

pub struct CountingAllocator;

// SAFETY: every call is forwarded unchanged to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_allocation(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        record_allocation(size_bytes as isize - layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.realloc(pointer, layout, size_bytes) }
    }
}

/// Returns the allocations of `action`. Its `live_bytes` are negative if it frees more than it allocates.
pub fn measure_allocations(action: impl FnOnce()) -> Allocations {
    ALLOCATIONS.set(NO_ALLOCATIONS);
    action();
    ALLOCATIONS.get()
}
