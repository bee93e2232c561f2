//! Turns transparent huge pages off while they keep too much memory resident that the allocator has returned.
//!
//! By default `khugepaged` collapses every aligned range of 2 MiB that has one resident page, and so refills the holes
//! of a purge. The allocator never purges those again. Without a bound, a store grows to the extent of its fragmented
//! heap. See `journal/bugs/huge-pages-refill-purged-memory.md`.

const BUDGET_DIVISOR: usize = 16;
/// Includes the program and the stacks, which take about a third of it.
const MIN_LIMIT_BYTES: usize = 80 << 20;

pub(super) struct HugePageLimit {
    max_unknown_bytes: usize,
    is_exceeded: bool,
}

impl HugePageLimit {
    pub fn new(budget_bytes: usize) -> Self {
        Self { max_unknown_bytes: MIN_LIMIT_BYTES.max(budget_bytes / BUDGET_DIVISOR), is_exceeded: false }
    }

    /// `unknown_bytes` is the resident memory that the allocator does not account for. It falls as that memory is reused.
    pub fn record_unknown_bytes(&mut self, unknown_bytes: usize) {
        let limit_bytes = if self.is_exceeded { self.max_unknown_bytes / 4 * 3 } else { self.max_unknown_bytes };
        let is_exceeded = unknown_bytes > limit_bytes;
        if std::mem::replace(&mut self.is_exceeded, is_exceeded) != is_exceeded {
            // A kernel without the control has no transparent huge pages.
            let result = rustix::thread::disable_transparent_huge_pages(is_exceeded);
            tracing::debug!(unknown_bytes, is_exceeded, ?result, "changed the use of huge pages");
        }
    }
}
