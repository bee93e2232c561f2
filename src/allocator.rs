//! The process's memory allocator: jemalloc, whose background thread returns free pages to the kernel after a delay.
//!
//! So a worker reuses freed memory without page faults, and never waits for `madvise`. See
//! `journal/storage/resident-memory.md`.

#![allow(unsafe_code)]

mod huge_pages;
mod prefault;

use hearthdb_storage::{HeapMeter, MIN_PROCESS_BYTES, compute_max_allocated_bytes};
use huge_pages::HugePageLimit;
use prefault::Prefaulter;
use std::ffi::{CStr, c_char, c_uint};
use std::ptr::null_mut;
use std::time::{Duration, Instant};
use tikv_jemalloc_sys::mallctl;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The environment variable `_RJEM_MALLOC_CONF` takes precedence.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &c_char = {
    // The job threads, of which there can be hundreds, share four arenas. The background thread may sleep for one
    // decay period before it notices free pages, so they are purged within two. By default a free extent serves no
    // request below 1/64 of its size, so the memory that a checkpoint frees would be purged while small allocations fault.
    let options = c"background_thread:true,max_background_threads:1,dirty_decay_ms:5000,narenas:4,thp:always,\
                    lg_extent_max_active_fit:16";
    // SAFETY: The pointer refers to the first byte of a static string.
    unsafe { &*options.as_ptr() }
};

/// 4096 is `MALLCTL_ARENAS_ALL`.
const PURGE_ALL_ARENAS: &CStr = c"arena.4096.purge";
const RESIDENT_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// While the process is near its budget.
const POLLS_PER_CHECK: u32 = 5;
/// `read_heap_usage` takes about 0.5 ms, so it runs this rarely while the resident size hardly changes.
const MAX_CHECKS_PER_MEASUREMENT: u32 = 20;

/// Gives the calling thread its own arena, so that it does not wait for a lock that a preempted job thread holds.
/// Returns the arena's index.
pub fn assign_private_arena() -> c_uint {
    let (mut arena_index, mut size): (c_uint, _) = (0, size_of::<c_uint>());
    let index_pointer = (&raw mut arena_index).cast();
    // SAFETY: Both controls have the type `unsigned`, for which `index_pointer` and `size` are valid.
    let is_assigned = unsafe {
        mallctl(c"arenas.create".as_ptr(), index_pointer, &raw mut size, null_mut(), 0) == 0
            && mallctl(c"thread.arena".as_ptr(), null_mut(), null_mut(), index_pointer, size) == 0
    };
    assert!(is_assigned, "cannot assign a new arena to the thread");
    arena_index
}

/// Like `assign_private_arena`. The thread of `limit_resident_memory` also takes most of that arena's page faults.
pub fn assign_prefaulted_arena() {
    prefault::register_arena(assign_private_arena());
}

fn purge_free_pages() {
    // SAFETY: The control has no value, and any thread may use it.
    let error_code = unsafe { mallctl(PURGE_ALL_ARENAS.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    assert_eq!(error_code, 0, "cannot purge the arenas");
}

struct HeapUsage {
    /// The pages that hold allocations.
    allocated_bytes: usize,
    /// Those, the allocator's metadata, and the free pages that it has not purged.
    known_bytes: usize,
}

fn read_heap_usage() -> HeapUsage {
    let mut epoch = 1_u64;
    // SAFETY: Writing a `uint64_t` to this control refreshes the statistics.
    let error_code =
        unsafe { mallctl(c"epoch".as_ptr(), null_mut(), null_mut(), (&raw mut epoch).cast(), size_of::<u64>()) };
    assert_eq!(error_code, 0, "cannot refresh the allocator's statistics");
    let [allocated_bytes, known_bytes] = [c"stats.active", c"stats.resident"].map(|name| {
        let (mut value, mut size) = (0_usize, size_of::<usize>());
        // SAFETY: Both controls have the type `size_t`.
        let error_code = unsafe { mallctl(name.as_ptr(), (&raw mut value).cast(), &raw mut size, null_mut(), 0) };
        assert_eq!(error_code, 0, "cannot read {name:?} of the allocator");
        value
    });
    HeapUsage { allocated_bytes, known_bytes }
}

/// Starts a thread that returns free pages to the kernel without the delay whenever the process exceeds
/// `compute_purge_threshold`. Full caches alone reach the budget, and purging then would cause page faults at all times. So would
/// a budget below `MIN_PROCESS_BYTES`, which therefore counts as that.
///
/// An arena reuses only its own free pages, so within the delay a store would grow to the sum of the peaks of all arenas.
/// The thread also updates `meter`, so that the storage engine's caches shrink.
pub fn limit_resident_memory(budget_bytes: usize, meter: HeapMeter) {
    let (mut measured_resident_bytes, mut skipped_check_count) = (0, 0);
    let mut prefaulter = Prefaulter::new(budget_bytes);
    let mut huge_page_limit = HugePageLimit::new(budget_bytes);
    let budget_bytes = budget_bytes.max(MIN_PROCESS_BYTES);
    start_memory_thread(budget_bytes, move || {
        prefaulter.refill_reserves();
        let resident_bytes = hearthdb_runtime::read_resident_bytes()?;
        skipped_check_count += 1;
        if resident_bytes.abs_diff(measured_resident_bytes) > budget_bytes / 64
            || skipped_check_count >= MAX_CHECKS_PER_MEASUREMENT
        {
            let HeapUsage { allocated_bytes, known_bytes } = read_heap_usage();
            if let Some(is_disabled) = huge_page_limit.record_usage(resident_bytes, known_bytes, Instant::now()) {
                // A kernel without the control has no transparent huge pages.
                let result = rustix::thread::disable_transparent_huge_pages(is_disabled);
                tracing::debug!(is_disabled, resident_bytes, known_bytes, ?result, "changed the use of huge pages");
            }
            meter.set_allocated_bytes(allocated_bytes);
            metrics::gauge!("hearthdb_process_allocated_bytes").set(allocated_bytes as f64);
            (measured_resident_bytes, skipped_check_count) = (resident_bytes, 0);
        }
        Some(resident_bytes)
    });
}

/// Returns 9/8 of the budget, or less where the caches of a small one leave more space for bursts.
fn compute_purge_threshold(budget_bytes: usize) -> usize {
    let free_page_bytes = budget_bytes / 40 * 9;
    budget_bytes.saturating_add(budget_bytes / 8).min(compute_max_allocated_bytes(budget_bytes) + free_page_bytes)
}

/// Sleeps for `RESIDENT_CHECK_INTERVAL`, or until the process exceeds `threshold_bytes`. One statement can allocate
/// 100 MiB within that interval.
fn wait_for_threshold(threshold_bytes: usize) {
    for _ in 0..POLLS_PER_CHECK {
        std::thread::sleep(RESIDENT_CHECK_INTERVAL / POLLS_PER_CHECK);
        if hearthdb_runtime::read_resident_bytes().is_some_and(|resident_bytes| resident_bytes > threshold_bytes) {
            return;
        }
    }
}

fn start_memory_thread(budget_bytes: usize, mut read_resident_bytes: impl FnMut() -> Option<usize> + Send + 'static) {
    let check_periodically = move || {
        let min_threshold_bytes = compute_purge_threshold(budget_bytes);
        let mut threshold_bytes = min_threshold_bytes;
        loop {
            // The read fails while the process has no free file descriptor.
            let resident_bytes = read_resident_bytes().unwrap_or(0);
            if resident_bytes > threshold_bytes {
                purge_free_pages();
                threshold_bytes = read_resident_bytes().unwrap_or(0) + budget_bytes / 16;
            }
            // While live memory exceeds the budget, purging at every check would only cause page faults.
            threshold_bytes = (threshold_bytes - threshold_bytes / 1024).max(min_threshold_bytes);
            if resident_bytes > budget_bytes / 4 * 3 {
                wait_for_threshold(threshold_bytes);
            } else {
                std::thread::sleep(RESIDENT_CHECK_INTERVAL);
            }
        }
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(check_periodically).expect("cannot start a thread");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_freed_memory_above_the_budget() {
        const PEAK_BYTES: usize = 256 << 20;
        assign_private_arena();
        disable_delayed_purge();
        let read_resident_bytes = || hearthdb_runtime::read_resident_bytes().unwrap();
        let budget_bytes = read_resident_bytes() + PEAK_BYTES / 2;
        drop(std::hint::black_box(vec![vec![1_u8; 1 << 20]; PEAK_BYTES >> 20]));
        assert!(read_resident_bytes() > budget_bytes);
        limit_resident_memory(budget_bytes, HeapMeter::default());
        let is_released = (0..400).any(|_| {
            std::thread::sleep(RESIDENT_CHECK_INTERVAL);
            read_resident_bytes() < budget_bytes
        });
        assert!(is_released, "resident_bytes={} budget_bytes={budget_bytes}", read_resident_bytes());
    }

    /// Applies to the calling thread's arena.
    fn disable_delayed_purge() {
        let (mut arena_index, mut size, mut delay_ms): (c_uint, _, isize) = (0, size_of::<c_uint>(), -1);
        // SAFETY: The first control has the type `unsigned`, and the second `ssize_t`.
        unsafe {
            let index_pointer = (&raw mut arena_index).cast();
            assert_eq!(mallctl(c"thread.arena".as_ptr(), index_pointer, &raw mut size, null_mut(), 0), 0);
            let (name, delay_pointer) = (format!("arena.{arena_index}.dirty_decay_ms\0"), (&raw mut delay_ms).cast());
            assert_eq!(mallctl(name.as_ptr().cast(), null_mut(), null_mut(), delay_pointer, size_of::<isize>()), 0);
        }
    }

    #[test]
    fn keep_checking_after_a_failed_read() {
        let (sender, receiver) = std::sync::mpsc::channel();
        start_memory_thread(0, move || sender.send(()).ok().and(None));
        assert_eq!(receiver.iter().take(2).count(), 2);
    }
}
