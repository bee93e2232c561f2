//! Sets the rate of a worker's `BandwidthBudget` from what bulk traffic does to the latency of its commits.
//!
//! No setting names the capacity of a link or a disk. Whichever of them or of the CPUs saturates first, commits wait
//! longer. So the rate grows while their latency stays near its baseline, and falls when it does not.

use hearthdb_base::Instant;
use std::time::Duration;

/// Per store. Moves keep this rate, which carries 40,000 small ones a minute into a region, however slow commits are.
const MIN_STORE_BYTES_PER_SECOND: f64 = 12e6;
/// Without a client's request for this long, the rate is unlimited.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The latency may exceed its baseline by this factor, plus `LATENCY_MARGIN_SECONDS`.
const MAX_LATENCY_RATIO: f64 = 1.2;
const LATENCY_MARGIN_SECONDS: f64 = 300e-6;
/// A transaction waits in a worker's queue about this often for each commit.
const REQUESTS_PER_COMMIT: f64 = 4.0;
/// These apply per tick.
const INCREASE_FACTOR: f64 = 1.08;
const DECREASE_FACTOR: f64 = 0.7;
const SMOOTHING_WEIGHT: f64 = 0.25;
const BASELINE_WEIGHT: f64 = 0.03;

pub(crate) struct RateController {
    min_rate: f64,
    rate: f64,
    /// The bytes per second that recent ticks have used.
    used_rate: f64,
    /// The latency, in seconds, at times when bulk traffic was at or below `min_rate`.
    baseline: Option<f64>,
    last_update_time: Instant,
    last_request_time: Option<Instant>,
    has_new_request: bool,
    latency_sum: Duration,
    latency_count: u32,
}

impl RateController {
    pub fn new(worker_count: u8) -> Self {
        let min_rate = MIN_STORE_BYTES_PER_SECOND / f64::from(worker_count);
        Self {
            min_rate,
            rate: min_rate,
            used_rate: 0.0,
            baseline: None,
            last_update_time: Instant::default(),
            last_request_time: None,
            has_new_request: false,
            latency_sum: Duration::ZERO,
            latency_count: 0,
        }
    }

    pub fn record_client_request(&mut self) {
        self.has_new_request = true;
    }

    /// `latency` runs from a proposal to its application.
    pub fn record_commit(&mut self, latency: Duration) {
        self.latency_sum += latency;
        self.latency_count += 1;
    }

    /// Runs once per tick. Returns the new rate in bytes per second, or `None` for no limit.
    pub fn update_rate(&mut self, charged_bytes: u64, queue_delay: Duration, now: Instant) -> Option<f64> {
        let elapsed = (now - std::mem::replace(&mut self.last_update_time, now)).max(Duration::from_millis(10));
        self.used_rate += SMOOTHING_WEIGHT * (charged_bytes as f64 / elapsed.as_secs_f64() - self.used_rate);
        let commit_latency = std::mem::take(&mut self.latency_sum).checked_div(std::mem::take(&mut self.latency_count));
        if std::mem::take(&mut self.has_new_request) {
            self.last_request_time = Some(now);
        }
        if self.last_request_time.is_none_or(|time| now - time >= IDLE_TIMEOUT) {
            self.rate = self.min_rate;
            return None;
        }
        let mut is_congested = false;
        if let Some(commit_latency) = commit_latency {
            let latency = commit_latency.as_secs_f64() + REQUESTS_PER_COMMIT * queue_delay.as_secs_f64();
            let baseline = self.baseline.get_or_insert(latency);
            let max_latency = *baseline * MAX_LATENCY_RATIO + LATENCY_MARGIN_SECONDS;
            is_congested = latency > max_latency;
            if self.rate <= self.min_rate || self.used_rate <= self.min_rate || latency < *baseline {
                // One stall, such as an election, must not raise the baseline for long.
                *baseline += BASELINE_WEIGHT * (latency.min(2.0 * max_latency) - *baseline);
            }
        }
        if is_congested {
            self.rate = (self.rate * DECREASE_FACTOR).max(self.min_rate);
        } else if self.used_rate > self.rate / 2.0 {
            self.rate *= INCREASE_FACTOR;
        } else {
            // A rate that nothing uses says nothing about the capacity.
            self.rate = (self.rate / INCREASE_FACTOR).max(self.min_rate);
        }
        Some(self.rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last rate of 600 ticks that use it fully. Commits take 2 ms, and 10 ms above `capacity`.
    fn find_final_rate(capacity: f64, has_clients: bool) -> Option<f64> {
        let (mut controller, mut rate) = (RateController::new(1), Some(0.0));
        for tick in 1..=600 {
            let used_rate = rate.unwrap_or(capacity);
            if has_clients {
                controller.record_client_request();
            }
            controller.record_commit(Duration::from_millis(if used_rate > capacity { 10 } else { 2 }));
            rate =
                controller.update_rate((used_rate / 10.0) as u64, Duration::ZERO, Instant::from_micros(tick * 100_000));
        }
        rate
    }

    #[test]
    fn approach_the_capacity_without_knowing_it() {
        for capacity in [30e6, 100e6, 2e9] {
            let rate = find_final_rate(capacity, true).unwrap();
            assert!((0.65 * capacity..1.1 * capacity).contains(&rate), "capacity={capacity} rate={rate}");
        }
    }

    #[test]
    fn remove_the_limit_without_clients() {
        assert_eq!(find_final_rate(30e6, false), None);
    }
}
