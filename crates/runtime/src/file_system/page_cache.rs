//! Asks the kernel whether a range of a file is in the page cache, without starting to read it.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

/// The number of `cachestat` (Linux 6.5) on x86-64 and AArch64.
const CACHESTAT_SYSTEM_CALL: libc::c_long = 451;

/// Cleared by the first failure, which means that the kernel or a sandbox lacks the call.
static IS_SUPPORTED: LazyLock<AtomicBool> = LazyLock::new(|| {
    AtomicBool::new(std::fs::read_to_string("/proc/thread-self/status").is_ok_and(|status| is_unfiltered(&status)))
});

/// A seccomp filter may kill a process for a call that it does not know. Filters are inherited at the start, or added by
/// the process itself, so one check suffices.
fn is_unfiltered(status: &str) -> bool {
    status.lines().any(|line| line.strip_prefix("Seccomp:").is_some_and(|mode| mode.trim() == "0"))
}

/// Returns `false` if all pages of the range are cached or being read, and if the kernel cannot tell.
pub(super) fn has_uncached_page(file: &File, offset: u64, length: u64) -> bool {
    // A length of 0 would mean the rest of the file.
    if length == 0 || !IS_SUPPORTED.load(Ordering::Relaxed) {
        return false;
    }
    let (range, mut page_counts) = ([offset, length], [0_u64; 5]);
    // SAFETY: The arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    let result =
        unsafe { libc::syscall(CACHESTAT_SYSTEM_CALL, file.as_raw_fd(), range.as_ptr(), page_counts.as_mut_ptr(), 0) };
    if result != 0 {
        IS_SUPPORTED.store(false, Ordering::Relaxed);
        return false;
    }
    let page_bytes = rustix::param::page_size() as u64;
    page_counts[0] < offset.saturating_add(length).div_ceil(page_bytes) - offset / page_bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn avoid_the_call_unless_the_status_rules_out_a_filter() {
        assert!(is_unfiltered("Name:\tworker\nSeccomp:\t0\nSeccomp_filters:\t0\n"));
        for status in ["Seccomp:\t2\nSeccomp_filters:\t1\n", "Seccomp:\t1\n", "Seccomp_filters:\t0\n", ""] {
            assert!(!is_unfiltered(status), "status={status:?}");
        }
    }

    #[test]
    fn report_only_the_ranges_that_have_an_uncached_page() {
        let (file, page_bytes) = (tempfile::tempfile().unwrap(), rustix::param::page_size() as u64);
        file.write_all_at(&vec![1; 2 * page_bytes as usize], 0).unwrap();
        let hole_offset = 64 << 20;
        file.set_len(2 * hole_offset).unwrap();
        for (offset, length) in [(0, 2 * page_bytes), (page_bytes - 1, 2), (2 * page_bytes - 1, 1), (hole_offset, 0)] {
            assert!(!has_uncached_page(&file, offset, length), "offset={offset} length={length}");
        }
        for (offset, length) in [(hole_offset, 1), (0, hole_offset)] {
            assert_eq!(has_uncached_page(&file, offset, length), IS_SUPPORTED.load(Ordering::Relaxed));
        }
    }
}
