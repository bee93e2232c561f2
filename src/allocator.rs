//! The process's memory allocator: jemalloc, and the thread that exchanges its pages with the kernel.
//!
//! A worker should wait neither for `madvise` nor for a page fault, which for a huge page takes up to 10 ms on a virtual
//! machine. So only the `memory` thread purges free pages, and it keeps a resident reserve from which they grow. See
//! `journal/resident-memory.md`.

mod arena;
mod buffers;
mod pages;

use arena::{Arena, ArenaKind, ArenaUsage};
use hearthdb_storage::HeapMeter;
use std::time::Duration;

pub use arena::{assign_private_arena, connect_shared_arenas_to_reserve};

/// The budget of a command that is not a node. It is large because of `bench`, whose page faults would count as latency.
pub const COMMAND_BUDGET_BYTES: usize = 4 << 30;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Large buffers come in bursts, and their arena is purged above this percentage of the budget.
const BUFFER_PURGE_PERCENT: usize = 110;
/// The other arenas soon reuse their free pages, and a purge splits their huge pages. A store whose caches fill the budget
/// must therefore stay below this percentage, plus `FIXED_OVERHEAD_BYTES`.
const PURGE_PERCENT: usize = 120;
const FIXED_OVERHEAD_BYTES: usize = 128 << 20;
/// If it does not, this many checks between purges bound their cost, up to `URGENT_PURGE_PERCENT`.
const MIN_CHECKS_PER_PURGE: u32 = 400;
const URGENT_PURGE_PERCENT: usize = 128;
/// A purge must free this part of the budget. More frequent purges would only cause page faults.
const MIN_PURGE_DIVISOR: usize = 16;
/// Within the budget, free pages go back to the page cache once they have exceeded the used ones for this many checks.
const MAX_SURPLUS_CHECK_COUNT: u32 = 1200;
/// The reserve is at most this part of the allocated bytes, so that an idle node has none.
const RESERVE_DIVISOR: usize = 2;

struct PurgePolicy {
    budget_bytes: usize,
    surplus_check_count: u32,
    /// Since the last purge of all arenas.
    check_count: u32,
}

impl PurgePolicy {
    fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, surplus_check_count: 0, check_count: MIN_CHECKS_PER_PURGE }
    }

    /// Returns the arenas to purge. Called once per `CHECK_INTERVAL`.
    fn select_arenas<'a>(&mut self, resident_bytes: usize, usages: &'a [ArenaUsage]) -> Vec<&'a ArenaUsage> {
        let sum_surplus_bytes = |usages: &[&ArenaUsage]| usages.iter().map(|usage| usage.free_bytes).sum::<usize>();
        let exceeds_percent = |size_bytes: usize, percent: usize| size_bytes / percent > self.budget_bytes / 100;
        let (buffers, others): (Vec<_>, Vec<_>) = usages.iter().partition(|usage| usage.kind == ArenaKind::Buffers);
        let (buffer_bytes, other_bytes) = (sum_surplus_bytes(&buffers), sum_surplus_bytes(&others));
        let has_surplus = buffer_bytes + other_bytes > usages.iter().map(|usage| usage.used_bytes).sum();
        self.surplus_check_count = if has_surplus { self.surplus_check_count + 1 } else { 0 };
        self.check_count = self.check_count.saturating_add(1);
        let min_purge_bytes = self.budget_bytes / MIN_PURGE_DIVISOR;
        let percent = if self.check_count < MIN_CHECKS_PER_PURGE { URGENT_PURGE_PERCENT } else { PURGE_PERCENT };
        let is_over_limit =
            exceeds_percent(resident_bytes.saturating_sub(buffer_bytes + FIXED_OVERHEAD_BYTES), percent);
        if (is_over_limit && other_bytes >= min_purge_bytes) || self.surplus_check_count >= MAX_SURPLUS_CHECK_COUNT {
            (self.check_count, self.surplus_check_count) = (0, 0);
            return [buffers, others].concat();
        }
        let should_purge = exceeds_percent(resident_bytes, BUFFER_PURGE_PERCENT) && buffer_bytes >= min_purge_bytes;
        if should_purge { buffers } else { Vec::new() }
    }
}

/// Starts the `memory` thread, which also updates `meter`. Every command calls this once.
pub fn limit_resident_memory(budget_bytes: usize, meter: HeapMeter) {
    let mut policy = PurgePolicy::new(budget_bytes);
    let check_periodically = move || {
        let allocated_gauge = metrics::gauge!("hearthdb_process_allocated_bytes");
        loop {
            let (allocated_bytes, usages) = Arena::read_usages();
            meter.set_allocated_bytes(allocated_bytes);
            allocated_gauge.set(allocated_bytes as f64);
            let resident_bytes = hearthdb_runtime::read_resident_bytes().unwrap_or(usize::MAX);
            for usage in policy.select_arenas(resident_bytes, &usages) {
                usage.arena.purge_free_pages();
            }
            pages::fill_reserve(allocated_bytes / RESERVE_DIVISOR);
            std::thread::sleep(CHECK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(check_periodically).expect("cannot start a thread");
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::hint::black_box;

    const MIB: usize = 1 << 20;

    /// Returns the kinds of the arenas to purge, given the used and free MiB of a worker's arena and of the buffers'.
    fn select_kinds(policy: &mut PurgePolicy, sizes_mib: [(usize, usize); 2]) -> Vec<ArenaKind> {
        let build_usage = |(kind, (used_mib, free_mib)): (_, (usize, usize))| ArenaUsage {
            arena: Arena::default(),
            kind,
            used_bytes: used_mib * MIB,
            free_bytes: free_mib * MIB,
        };
        let usages =
            Vec::from_iter([ArenaKind::Private, ArenaKind::Buffers].into_iter().zip(sizes_mib).map(build_usage));
        let resident_bytes = usages.iter().map(|usage| usage.used_bytes + usage.free_bytes).sum();
        policy.select_arenas(resident_bytes, &usages).iter().map(|usage| usage.kind).collect()
    }

    #[test]
    fn purge_buffers_first_and_other_arenas_rarely() {
        let policy = &mut PurgePolicy::new(1600 * MIB);
        assert_eq!(select_kinds(policy, [(1000, 400), (0, 350)]), []);
        assert_eq!(select_kinds(policy, [(1600, 400), (0, 350)]), [ArenaKind::Buffers]);
        assert_eq!(select_kinds(policy, [(3000, 90), (0, 60)]), []);
        assert_eq!(select_kinds(policy, [(1600, 500), (0, 0)]).len(), 2);
        let check_count = (1..).find(|_| !select_kinds(policy, [(1600, 500), (0, 0)]).is_empty());
        assert_eq!(check_count, Some(MIN_CHECKS_PER_PURGE));
        assert_eq!(select_kinds(policy, [(1600, 600), (0, 0)]).len(), 2);
    }

    #[test]
    fn purge_a_lasting_surplus_within_the_budget() {
        let count_checks = |free_mib| {
            let mut policy = PurgePolicy::new(1600 * MIB);
            (1..2000).find(|_| !select_kinds(&mut policy, [(100, free_mib), (0, 0)]).is_empty())
        };
        assert_eq!([count_checks(100), count_checks(101)], [None, Some(MAX_SURPLUS_CHECK_COUNT)]);
    }

    /// Takes a third of the time after which a surplus would be purged anyway.
    fn wait_until(condition: impl Fn() -> bool) -> bool {
        (0..MAX_SURPLUS_CHECK_COUNT / 3).any(|_| {
            std::thread::sleep(CHECK_INTERVAL);
            condition()
        })
    }

    #[test]
    fn return_freed_memory_but_keep_a_reserve() {
        const PEAK_BYTES: usize = 384 * MIB;
        let read_resident_bytes = || hearthdb_runtime::read_resident_bytes().unwrap();
        assign_private_arena();
        let _retained = black_box(vec![1_u8; 64 * MIB]);
        let max_bytes = read_resident_bytes() + PEAK_BYTES / 2;
        drop(black_box([1 << 10, 16 * MIB].map(|size| vec![vec![1_u8; size]; PEAK_BYTES / 2 / size])));
        assert!(read_resident_bytes() > max_bytes + PEAK_BYTES / 4);
        limit_resident_memory(PEAK_BYTES / 8, HeapMeter::default());
        assert!(wait_until(|| read_resident_bytes() < max_bytes), "resident_bytes={}", read_resident_bytes());

        assert!(wait_until(|| pages::count_reserved_chunks() == 8));
        let grow_new_arena = || {
            assign_private_arena();
            let mut buffers = Vec::new();
            // The arena's first steps are smaller than a chunk.
            while buffers.len() < 40_000 && pages::count_reserved_chunks() == 8 {
                buffers.push(black_box(vec![0_u8; 1 << 10]));
            }
            assert!(buffers.len() < 40_000 && buffers.iter().flatten().all(|byte| *byte == 0));
        };
        std::thread::spawn(grow_new_arena).join().unwrap();
        assert!(wait_until(|| pages::count_reserved_chunks() == 8));
    }
}
