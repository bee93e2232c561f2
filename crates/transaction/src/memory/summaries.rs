//! The store's total of the summaries of idle databases.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Up to 92,000 summaries per GiB of the budget.
const BUDGET_DIVISOR: usize = 32;

pub(crate) struct SummaryTotal {
    limit_bytes: usize,
    total_bytes: AtomicUsize,
}

impl SummaryTotal {
    pub fn new(memory_budget_bytes: usize) -> Self {
        Self { limit_bytes: memory_budget_bytes / BUDGET_DIVISOR, total_bytes: AtomicUsize::new(0) }
    }

    /// Changes one worker's part, and returns how large the other workers' parts allow it to become.
    pub fn replace_part(&self, previous_bytes: usize, new_bytes: usize) -> usize {
        let total_bytes = self.total_bytes.fetch_add(new_bytes.wrapping_sub(previous_bytes), Ordering::Relaxed);
        self.limit_bytes.saturating_sub(total_bytes - previous_bytes)
    }
}
