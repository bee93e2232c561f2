//! Turns transparent huge pages off while they would keep too much memory resident that the allocator has returned.
//!
//! By default `khugepaged` collapses every aligned range of 2 MiB that has one resident page, and so refills the holes
//! of a purge. The allocator never purges those again. Without a bound, a store grows to the extent of its fragmented
//! heap. Page faults refill whole ranges too, faster than a measurement can notice. So a store that has exceeded its
//! budget uses small pages for a while. See `journal/bugs/huge-pages-refill-purged-memory.md`.

use std::time::{Duration, Instant};

const BUDGET_DIVISOR: usize = 16;
/// Includes the program and the stacks, which take about a third of it.
const MIN_UNKNOWN_LIMIT_BYTES: usize = 80 << 20;
/// Below this, a process's fixed costs exceed its budget at all times.
const MIN_RESIDENT_LIMIT_BYTES: usize = 256 << 20;
const DISABLED_DURATION: Duration = Duration::from_secs(60);

pub(super) struct HugePageLimit {
    max_unknown_bytes: usize,
    max_resident_bytes: usize,
    disabled_until: Option<Instant>,
}

impl HugePageLimit {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            max_unknown_bytes: MIN_UNKNOWN_LIMIT_BYTES.max(budget_bytes / BUDGET_DIVISOR),
            max_resident_bytes: MIN_RESIDENT_LIMIT_BYTES.max(super::compute_purge_threshold(budget_bytes)),
            disabled_until: None,
        }
    }

    /// `known_bytes` is the part of `resident_bytes` that the allocator accounts for. The rest shrinks as it is reused.
    /// Returns whether huge pages must now be disabled, if that has changed.
    pub fn record_usage(&mut self, resident_bytes: usize, known_bytes: usize, now: Instant) -> Option<bool> {
        let was_disabled = self.disabled_until.is_some();
        if resident_bytes > self.max_resident_bytes.min(known_bytes + self.max_unknown_bytes) {
            self.disabled_until = Some(now + DISABLED_DURATION);
        }
        self.disabled_until.take_if(|time| *time <= now);
        Some(self.disabled_until.is_some()).filter(|is_disabled| *is_disabled != was_disabled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disable_huge_pages_until_a_minute_after_either_limit_is_exceeded() {
        let (mut limit, start) = (HugePageLimit::new(2048 << 20), Instant::now());
        for (seconds, resident_mib, known_mib, expected) in [
            (0, 2200, 2100, None),
            (1, 1000, 850, Some(true)),
            (30, 1000, 850, None),
            (89, 1000, 900, None),
            (90, 1000, 900, Some(false)),
            (91, 2400, 2400, Some(true)),
        ] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(limit.record_usage(resident_mib << 20, known_mib << 20, now), expected, "seconds={seconds}");
        }
    }
}
