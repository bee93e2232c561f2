//! Makes the caches give way when the whole process exceeds the memory budget.
//!
//! Statements, cursors, replies and buffers have totals of their own, and are rarely near them. Reserving all of that
//! would waste most of the budget, so the caches use it until the allocator reports that it is needed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The rest of the budget is for the program, the stacks, and the allocator's metadata and free pages.
const ALLOCATED_PERCENT: usize = 90;
/// A process allocates about half of this beside its data, however small the budget is.
pub const MIN_PROCESS_BYTES: usize = 128 << 20;
/// One statement can allocate this much before the caches have shrunk, whatever the budget is.
const BURST_BYTES: usize = 128 << 20;

/// Returns the allocated bytes of a process above which its caches shrink.
pub fn compute_max_allocated_bytes(budget_bytes: usize) -> usize {
    let share_bytes = budget_bytes / 100 * ALLOCATED_PERCENT;
    share_bytes.min(budget_bytes - BURST_BYTES.min(budget_bytes / 4)).max(MIN_PROCESS_BYTES)
}

/// A shared handle to the bytes that the process has allocated. Without measurements, as in the simulator, it is 0.
#[derive(Clone, Debug, Default)]
pub struct HeapMeter(Arc<AtomicUsize>);

impl HeapMeter {
    pub fn set_allocated_bytes(&self, allocated_bytes: usize) {
        self.0.store(allocated_bytes, Ordering::Relaxed);
    }
}

/// The bound on the caches of one of the engines that share a process.
pub(crate) struct HeapLimit {
    meter: HeapMeter,
    max_process_bytes: usize,
    engine_count: usize,
    last_allocated_bytes: AtomicUsize,
    max_cache_bytes: AtomicUsize,
}

impl HeapLimit {
    pub fn new(meter: HeapMeter, budget_bytes: usize, engine_count: usize) -> Self {
        Self {
            meter,
            max_process_bytes: compute_max_allocated_bytes(budget_bytes),
            engine_count,
            last_allocated_bytes: AtomicUsize::new(0),
            max_cache_bytes: AtomicUsize::new(usize::MAX),
        }
    }

    #[inline]
    pub fn has_new_measurement(&self) -> bool {
        self.meter.0.load(Ordering::Relaxed) != self.last_allocated_bytes.load(Ordering::Relaxed)
    }

    /// Returns how large caches that now have `cache_bytes` may be. Each measurement counts once, because it does not
    /// reflect the evictions that follow it.
    pub fn compute_max_cache_bytes(&self, cache_bytes: usize) -> usize {
        let allocated_bytes = self.meter.0.load(Ordering::Relaxed);
        if self.last_allocated_bytes.swap(allocated_bytes, Ordering::Relaxed) != allocated_bytes {
            let max_bytes = (cache_bytes + self.max_process_bytes / self.engine_count)
                .saturating_sub(allocated_bytes / self.engine_count);
            self.max_cache_bytes.store(max_bytes, Ordering::Relaxed);
        }
        self.max_cache_bytes.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divide_the_excess_or_the_headroom_of_each_measurement_among_the_engines() {
        let meter = HeapMeter::default();
        let limit = HeapLimit::new(meter.clone(), 10_000, 2);
        assert_eq!(limit.compute_max_cache_bytes(4000), usize::MAX);
        meter.set_allocated_bytes(MIN_PROCESS_BYTES + 2000);
        assert_eq!([4000, 3500].map(|cache_bytes| limit.compute_max_cache_bytes(cache_bytes)), [3000, 3000]);
        meter.set_allocated_bytes(MIN_PROCESS_BYTES - 1000);
        assert_eq!(limit.compute_max_cache_bytes(3000), 3500);
        meter.set_allocated_bytes(MIN_PROCESS_BYTES + 80_000);
        assert_eq!(limit.compute_max_cache_bytes(3000), 0);
    }
}
