//! The bandwidth that one worker spends on anything but commits: catch-up, replica copies and moves.
//!
//! The store sets one rate, from the latency of commits. The most urgent class with recent demand gets that rate, and
//! each class below it a fraction, so that a long rebuild slows moves down without stopping them.

use hearthdb_base::Instant;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// A class competes for the rate for this long after it has asked for bandwidth.
const DEMAND_TIMEOUT: Duration = Duration::from_millis(300);
/// A class gets this fraction of its rate while a more urgent one has demand.
const YIELD_DIVISOR: f64 = 8.0;
/// The unused time that later transfers may use, so that a late timer does not lower the rate.
const MAX_UNUSED_US: u64 = 10_000;
/// Bounds the wait after one very large transfer, or after a rate that has since risen.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// In descending order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Log entries, and the files that they name, for a replica that lags.
    CatchUp,
    /// Snapshots of whole shards.
    Rebuild,
    Move,
}

impl TrafficClass {
    /// Catch-up must outpace the log, and a rebuild must end while the log is retained, however slow commits are.
    fn get_min_bytes_per_second(self) -> f64 {
        match self {
            Self::CatchUp => 64e6,
            Self::Rebuild => 16e6,
            Self::Move => 0.0,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct ClassState {
    /// When the bytes charged so far are paid for.
    next_time: Instant,
    demand_until: Instant,
}

#[derive(Default)]
struct BudgetState {
    /// `None` is unlimited.
    bytes_per_second: Option<f64>,
    classes: [ClassState; 3],
    charged_bytes: u64,
}

/// A shared handle. The default is unlimited.
#[derive(Clone, Default)]
pub struct BandwidthBudget(Rc<RefCell<BudgetState>>);

impl BandwidthBudget {
    /// Returns `None` if `class` may start a transfer now, and otherwise when to ask again. Counts as demand.
    pub fn get_wait_deadline(&self, class: TrafficClass, now: Instant) -> Option<Instant> {
        self.record_demand(class, now);
        let next_time = self.0.borrow().classes[class as usize].next_time;
        (now < next_time).then(|| next_time.min(now + DEMAND_TIMEOUT / 2))
    }

    /// Makes the less urgent classes give way, also to traffic that another worker pays for.
    pub fn record_demand(&self, class: TrafficClass, now: Instant) {
        self.0.borrow_mut().classes[class as usize].demand_until = now + DEMAND_TIMEOUT;
    }

    pub fn charge_bytes(&self, class: TrafficClass, size_bytes: usize, now: Instant) {
        self.record_demand(class, now);
        let state = &mut *self.0.borrow_mut();
        state.charged_bytes += size_bytes as u64;
        let is_yielding = state.classes[..class as usize].iter().any(|other| now < other.demand_until);
        // An unlimited rate has no fraction, so a yielding class then takes its share of the lowest catch-up rate.
        let fallback_rate = is_yielding.then(|| TrafficClass::CatchUp.get_min_bytes_per_second());
        let Some(rate) = state.bytes_per_second.or(fallback_rate) else { return };
        let rate = rate.max(class.get_min_bytes_per_second()) / if is_yielding { YIELD_DIVISOR } else { 1.0 };
        let next_time = &mut state.classes[class as usize].next_time;
        let start = (*next_time).max(Instant::from_micros(now.as_micros().saturating_sub(MAX_UNUSED_US)));
        *next_time = (start + Duration::from_secs_f64(size_bytes as f64 / rate)).min(now + MAX_WAIT);
    }

    /// `None` removes the limit. A rate must be positive.
    pub fn set_rate(&self, bytes_per_second: Option<f64>) {
        assert!(bytes_per_second.is_none_or(|rate| rate > 0.0), "bytes_per_second={bytes_per_second:?}");
        self.0.borrow_mut().bytes_per_second = bytes_per_second;
    }

    /// Returns the bytes of all classes since the previous call.
    pub fn take_charged_bytes(&self) -> u64 {
        std::mem::take(&mut self.0.borrow_mut().charged_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the megabytes that each of `classes` sends in 10 s, if all send whenever they may.
    fn measure_megabytes(bytes_per_second: f64, classes: &[TrafficClass]) -> Vec<u64> {
        let (budget, mut sent_bytes) = (BandwidthBudget::default(), vec![0; classes.len()]);
        budget.set_rate(Some(bytes_per_second));
        for now in (0..10_000).map(|time_ms| Instant::from_micros(time_ms * 1000)) {
            for (class, sent_bytes) in classes.iter().zip(&mut sent_bytes) {
                while budget.get_wait_deadline(*class, now).is_none() {
                    budget.charge_bytes(*class, 100_000, now);
                    *sent_bytes += 100_000;
                }
            }
        }
        sent_bytes.into_iter().map(|bytes| bytes / 1_000_000).collect()
    }

    #[test]
    fn give_the_rate_to_the_most_urgent_class() {
        use TrafficClass::{CatchUp, Move, Rebuild};
        assert_eq!(measure_megabytes(80e6, &[Move]), [800]);
        assert_eq!(measure_megabytes(80e6, &[Rebuild, Move]), [800, 100]);
        assert_eq!(measure_megabytes(80e6, &[CatchUp, Rebuild, Move]), [800, 100, 100]);
    }

    #[test]
    fn keep_a_minimum_rate_for_replicas() {
        assert_eq!(measure_megabytes(1e6, &[TrafficClass::CatchUp]), [640]);
        assert_eq!(measure_megabytes(1e6, &[TrafficClass::Rebuild]), [160]);
        assert_eq!(measure_megabytes(1e6, &[TrafficClass::Move]), [10]);
    }
}
