//! Limits a sender's unacknowledged bytes to what its link carries within a given queueing delay.

use std::ops::RangeInclusive;
use std::time::Duration;

pub struct AdaptiveWindow {
    size_bytes: usize,
    size_range: RangeInclusive<usize>,
    max_queue_delay: Duration,
    min_round_trip: Duration,
}

impl AdaptiveWindow {
    pub fn new(size_bytes: usize, size_range: RangeInclusive<usize>, max_queue_delay: Duration) -> Self {
        // The initial round trip keeps a link that is congested from the start from counting as a distant one.
        Self { size_bytes, size_range, max_queue_delay, min_round_trip: Duration::from_millis(400) }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Doubles a used window in each timely round trip, and halves it in each late one. `in_flight_bytes` includes
    /// `acknowledged_bytes`.
    pub fn record_acknowledgement(&mut self, acknowledged_bytes: usize, in_flight_bytes: usize, round_trip: Duration) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        if round_trip > self.min_round_trip + self.max_queue_delay {
            self.size_bytes = self.size_bytes.saturating_sub(acknowledged_bytes / 2).max(*self.size_range.start());
        } else if in_flight_bytes >= self.size_bytes / 2 {
            self.size_bytes = (self.size_bytes + acknowledged_bytes).min(*self.size_range.end());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the longest round trip and the final window of a sender that always fills it.
    fn fill_link(bytes_per_second: f64) -> (Duration, usize) {
        let mut window = AdaptiveWindow::new(64 << 10, 64 << 10..=8 << 20, Duration::from_millis(250));
        let round_trips = (0..50).map(|_| {
            let size_bytes = window.get_size_bytes();
            let round_trip = Duration::from_secs_f64(0.15 + size_bytes as f64 / bytes_per_second);
            window.record_acknowledgement(size_bytes, size_bytes, round_trip);
            round_trip
        });
        (round_trips.max().unwrap(), window.get_size_bytes())
    }

    #[test]
    fn bound_the_delay_of_a_slow_link_and_fill_a_fast_one() {
        assert!(fill_link(1.25e6).0 < Duration::from_secs(1));
        assert_eq!(fill_link(125e6).1, 8 << 20);
    }
}
