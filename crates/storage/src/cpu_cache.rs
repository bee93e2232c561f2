//! Prefetch hints, which overlap CPU cache misses that a search would otherwise take one after another.

const CACHE_LINE_BYTES: usize = 64;
/// About as many cache lines as a core loads concurrently.
const MAX_PREFETCH_BYTES: usize = 24 * CACHE_LINE_BYTES;

/// Starts to load the first `MAX_PREFETCH_BYTES` of `value`. Stable Rust has the instruction only for x86-64.
#[inline]
pub(crate) fn prefetch_memory<T: ?Sized>(value: &T) {
    for offset in (0..size_of_val(value).min(MAX_PREFETCH_BYTES)).step_by(CACHE_LINE_BYTES) {
        let _address = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        // SAFETY: Every x86-64 processor has SSE, and a prefetch never faults.
        unsafe {
            std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0);
        }
    }
}
