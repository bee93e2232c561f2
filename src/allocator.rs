//! The process's memory allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// With the default of 1 s, the buffers that one checkpoint frees go back to the kernel, and worker threads then fault
/// them in again. See `journal/event-loop.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 60_000;

/// Call this before any thread starts. The environment variable `MIMALLOC_PURGE_DELAY` takes precedence.
#[allow(unsafe_code)]
pub fn configure_allocator() {
    // SAFETY: The function checks the option's range, and no other thread reads the options yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}
