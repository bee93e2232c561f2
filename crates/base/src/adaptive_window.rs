//! Limits a sender's unacknowledged bytes to what its link carries within a given queueing delay.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Keeps a link that is congested from counting as a distant one.
const MAX_BASE_ROUND_TRIP: Duration = Duration::from_millis(600);

pub struct AdaptiveWindow {
    size_bytes: usize,
    size_range: RangeInclusive<usize>,
    max_queue_delay: Duration,
    min_round_trip: Duration,
}

impl AdaptiveWindow {
    pub fn new(size_bytes: usize, size_range: RangeInclusive<usize>, max_queue_delay: Duration) -> Self {
        Self { size_bytes, size_range, max_queue_delay, min_round_trip: MAX_BASE_ROUND_TRIP }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Doubles a used window in each timely round trip, and halves it in each late one. `in_flight_bytes` includes
    /// `acknowledged_bytes`.
    pub fn record_acknowledgement(&mut self, acknowledged_bytes: usize, in_flight_bytes: usize, round_trip: Duration) {
        // The smallest window causes no queue, so a longer round trip then shows a change of the route.
        if in_flight_bytes <= *self.size_range.start() * 2 && self.size_bytes == *self.size_range.start() {
            self.min_round_trip = MAX_BASE_ROUND_TRIP;
        }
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
    fn grow_again_after_the_round_trip_has_increased() {
        let mut window = AdaptiveWindow::new(64 << 10, 64 << 10..=8 << 20, Duration::from_millis(250));
        for round_trip_ms in [[60; 20], [400; 20]].concat() {
            let size_bytes = window.get_size_bytes();
            window.record_acknowledgement(size_bytes, size_bytes, Duration::from_millis(round_trip_ms));
        }
        assert_eq!(window.get_size_bytes(), 8 << 20);
    }

    #[test]
    fn bound_the_delay_of_a_slow_link_and_fill_a_fast_one() {
        assert!(fill_link(1.25e6).0 < Duration::from_secs(1));
        assert_eq!(fill_link(125e6).1, 8 << 20);
    }
}
