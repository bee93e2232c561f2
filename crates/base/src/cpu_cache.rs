//! Prefetch hints, which overlap CPU cache misses that would otherwise follow one another.
//!
//! One miss takes about 200 ns on a virtual machine, and ten independent ones less than twice that.

const CACHE_LINE_BYTES: usize = 64;
/// About as many cache lines as a core loads concurrently.
const MAX_PREFETCH_BYTES: usize = 24 * CACHE_LINE_BYTES;

/// Starts to load the first `MAX_PREFETCH_BYTES` of `value`.
#[inline]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    prefetch_start(value, MAX_PREFETCH_BYTES);
}

/// Starts to load the first `max_bytes` of `value`. Stable Rust has the instruction only for x86-64.
#[inline]
pub fn prefetch_start<T: ?Sized>(value: &T, max_bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    let size_bytes = size_of_val(value).min(max_bytes);
    for offset in (0..if size_bytes == 0 { 0 } else { misalignment + size_bytes }).step_by(CACHE_LINE_BYTES) {
        let _address = start.wrapping_sub(misalignment).wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        // SAFETY: Every x86-64 processor has SSE, and a prefetch never faults.
        unsafe {
            std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0);
        }
    }
}
