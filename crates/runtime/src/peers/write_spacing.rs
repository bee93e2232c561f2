//! Spaces a worker's writes to a node by a fraction of their round trip, so that more messages share a packet.
//!
//! A worker that waits for a congested network has short iterations. Each write then carries one message, which congests
//! the network further. Spacing reverses that feedback: the packet rate falls as the round trip grows. It holds nothing
//! while round trips are short, and no message that follows a pause. See `journal/performance/write-spacing.md`.
//!
//! # Invariants
//! - Only small messages on the interactive channel inside a region are held, for at most `MAX_WRITE_INTERVAL`. They keep
//!   their order. A crash loses them, as a power loss does those in a socket's buffer.
//! - Nothing is held while the worker shuts down, or together with a message for which `Message::is_urgent` is true.
//! - A measured round trip excludes the time for which output is held, so spacing does not sustain itself. It also excludes
//!   the wait for a busy worker, whose long iterations already batch its reads and writes.

use super::Peers;
use crate::frame::{Frame, encode_frame};
use hearthdb_base::Instant;
use std::time::Duration;

/// Writes are not spaced up to this round trip.
const MAX_UNSPACED_ROUND_TRIP: Duration = Duration::from_millis(1);
/// The write interval is the rest of the round trip divided by this.
const ROUND_TRIP_DIVISOR: u32 = 2;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(10);

/// One worker's state for one remote node.
#[derive(Default)]
pub(super) struct WriteSpacing {
    interval: Duration,
    /// `None` lets the next write start at once.
    last_write_time: Option<Instant>,
}

impl WriteSpacing {
    fn get_next_write_time(&self) -> Instant {
        self.last_write_time.map_or(Instant::default(), |time| time + self.interval)
    }

    pub(super) fn release_output(&mut self) {
        self.last_write_time = None;
    }

    /// The interval falls faster than it rises, so that it follows a standing queue and not a single stall.
    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        let target = (round_trip.saturating_sub(MAX_UNSPACED_ROUND_TRIP) / ROUND_TRIP_DIVISOR).min(MAX_WRITE_INTERVAL);
        self.interval =
            if target < self.interval { (self.interval + target) / 2 } else { (self.interval * 7 + target) / 8 };
    }
}

/// The latest `Frame::Timestamp` of a connection, until a write returns it.
#[derive(Clone, Copy)]
pub(super) struct ReceivedTimestamp {
    pub send_time_us: u64,
    pub receive_time: Instant,
}

impl ReceivedTimestamp {
    fn compute_echo_time_us(self, now: Instant) -> u64 {
        self.send_time_us.saturating_add((now - self.receive_time).as_micros() as u64)
    }
}

impl Peers {
    /// Moves the connections whose output must wait from `pending_indexes` to `held_indexes`, and sets `write_deadline`.
    pub(super) fn hold_output(&mut self, now: Instant) {
        self.pending_indexes.retain(|&index| {
            let Some(connection) = self.connections.get(index) else { return false };
            let write_time = match self.write_spacings.get(&connection.link.address.node) {
                Some(spacing) if connection.is_spaced && connection.has_only_small_messages() => {
                    spacing.get_next_write_time()
                }
                _ => now,
            };
            if write_time > now {
                self.held_indexes.push(index);
                self.write_deadline = Some(self.write_deadline.map_or(write_time, |time| time.min(write_time)));
            }
            write_time <= now
        });
        if !self.held_indexes.is_empty() {
            self.metrics.holding_iterations.increment(1);
        }
    }

    /// Called before the write of the connection at `index`. Adds a timestamp to its messages.
    pub(super) fn record_write(&mut self, index: usize, now: Instant) {
        if let Some(connection) = self.connections.get_mut(index)
            && connection.is_spaced
            && connection.is_pending
            && connection.message_bytes > 0
        {
            let echo_time_us = connection.received_timestamp.take().map(|received| received.compute_echo_time_us(now));
            let frame = Frame::Timestamp { send_time_us: now.as_micros(), echo_time_us };
            encode_frame(&frame, connection.stream.get_output_buffer()).expect("a timestamp is small");
            self.write_spacings.entry(connection.link.address.node).or_default().last_write_time = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_interval_us(round_trips_us: impl IntoIterator<Item = u64>) -> u128 {
        let mut spacing = WriteSpacing::default();
        round_trips_us.into_iter().for_each(|time_us| spacing.record_round_trip(Duration::from_micros(time_us)));
        (spacing.interval.as_nanos() + 500) / 1000
    }

    #[test]
    fn follow_a_standing_queue_up_to_the_maximum() {
        let intervals_us = [100, 1000, 5000, 60_000, u64::MAX].map(|time_us| compute_interval_us([time_us; 200]));
        assert_eq!(intervals_us, [0, 0, 2000, 10_000, 10_000]);
    }

    #[test]
    fn forget_a_single_stall() {
        assert_eq!(compute_interval_us([3_000_000]), 1250);
        assert_eq!(compute_interval_us([3_000_000].into_iter().chain([200; 12])), 0);
    }

    #[test]
    fn exclude_the_time_until_the_reply_from_a_round_trip() {
        let timestamp = ReceivedTimestamp { send_time_us: 70, receive_time: Instant::from_micros(9000) };
        assert_eq!(timestamp.compute_echo_time_us(Instant::from_micros(13_000)), 4070);
    }
}
