//! A sparse latency histogram that is small enough to keep for every second, and that merges exactly.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// The bucket of failed and unfinished operations, which are slower than any limit.
const FAILURE_BUCKET: u32 = u32::MAX;

/// Counts by latency in microseconds, rounded up to three significant digits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u32, u64>);

impl Histogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros().max(1);
        let bucket = latency_us.next_multiple_of(10u128.pow(latency_us.ilog10().saturating_sub(2)));
        *self.0.entry(bucket.try_into().unwrap_or(FAILURE_BUCKET)).or_default() += 1;
    }

    pub fn record_failure(&mut self) {
        *self.0.entry(FAILURE_BUCKET).or_default() += 1;
    }

    pub fn merge_from(&mut self, other: &Self) {
        add_counts(&mut self.0, &other.0);
    }

    pub fn get_failure_count(&self) -> u64 {
        self.0.get(&FAILURE_BUCKET).copied().unwrap_or(0)
    }

    pub fn get_success_count(&self) -> u64 {
        self.0.range(..FAILURE_BUCKET).map(|(_, count)| count).sum()
    }

    /// Returns infinity if the percentile is a failure, and NaN if the histogram is empty.
    pub fn get_percentile_ms(&self, fraction: f64) -> f64 {
        let rank = (self.0.values().sum::<u64>() as f64 * fraction).ceil() as u64;
        let mut cumulative_count = 0;
        for (&bucket, count) in &self.0 {
            cumulative_count += count;
            if cumulative_count >= rank {
                return if bucket == FAILURE_BUCKET { f64::INFINITY } else { f64::from(bucket) / 1e3 };
            }
        }
        f64::NAN
    }

    /// Returns the mean latency of the successful operations.
    pub fn get_mean_ms(&self) -> f64 {
        let total_us: u64 = self.0.range(..FAILURE_BUCKET).map(|(bucket, count)| u64::from(*bucket) * count).sum();
        (total_us as f64 / self.get_success_count() as f64).round() / 1e3
    }
}

pub fn add_counts<K: Ord + Clone>(totals: &mut BTreeMap<K, u64>, counts: &BTreeMap<K, u64>) {
    for (key, count) in counts {
        *totals.entry(key.clone()).or_default() += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_latencies_up() {
        for (latency_us, expected_ms) in [(999, 0.999), (25_000, 25.0), (25_001, 25.1), (1_234_567, 1240.0)] {
            let mut histogram = Histogram::default();
            histogram.record_latency(Duration::from_micros(latency_us));
            assert_eq!(histogram.get_percentile_ms(0.5), expected_ms);
        }
    }

    #[test]
    fn count_failures_as_slowest() {
        let mut histogram = Histogram::default();
        (1..=99).for_each(|latency_ms| histogram.record_latency(Duration::from_millis(latency_ms)));
        histogram.record_failure();
        assert_eq!((histogram.get_percentile_ms(0.99), histogram.get_mean_ms()), (99.0, 50.0));
        histogram.record_failure();
        assert_eq!(histogram.get_percentile_ms(0.99), f64::INFINITY);
    }
}
