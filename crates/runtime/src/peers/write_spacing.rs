//! Spaces a worker's writes to a node by a fraction of their round trip, so that more messages share a packet.
//!
//! A worker that waits for a congested network has short iterations. Each write then carries one message, which congests
//! the network further. Spacing reverses that feedback: the packet rate falls as the round trip grows. It holds nothing
//! while round trips are short, and no message that follows a pause. See `journal/performance/write-spacing.md`.
//!
//! # Invariants
//! - Only small messages between a front and a store of one region are held, for at most `MAX_WRITE_INTERVAL`.
//! - A measured round trip includes the network and the wait for each read. It excludes the time for which output is held,
//!   so spacing does not sustain itself.

use super::{Connection, Peers};
use crate::frame::{Frame, encode_frame};
use hearthdb_base::Instant;
use std::time::Duration;

/// Writes are not spaced up to this round trip.
const MAX_UNSPACED_ROUND_TRIP: Duration = Duration::from_millis(1);
/// The write interval is the rest of the round trip divided by this.
const ROUND_TRIP_DIVISOR: u32 = 4;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(4);

/// One worker's state for one remote node.
#[derive(Default)]
pub(super) struct WriteSpacing {
    interval: Duration,
    last_write_time: Instant,
}

impl WriteSpacing {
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

impl Connection {
    fn can_hold_output(&self) -> bool {
        self.is_spaced && self.has_only_small_messages()
    }

    fn append_timestamp(&mut self, now: Instant) {
        let echo_time_us = (self.received_timestamp.take())
            .map(|received| received.send_time_us.wrapping_add((now - received.receive_time).as_micros() as u64));
        encode_frame(
            &Frame::Timestamp { send_time_us: now.as_micros(), echo_time_us },
            self.stream.get_output_buffer(),
        )
        .expect("a timestamp is small");
    }
}

impl Peers {
    /// Moves the connections whose output must wait from `pending_indexes` to `held_indexes`, and sets `write_deadline`.
    pub(super) fn hold_output(&mut self, now: Instant) {
        self.pending_indexes.retain(|&index| {
            let connection = self.connections.get(index).filter(|connection| connection.can_hold_output());
            let spacing = connection.and_then(|connection| self.write_spacings.get(&connection.link.address.node));
            let write_time = spacing.map_or(now, |spacing| spacing.last_write_time + spacing.interval);
            if write_time > now {
                self.held_indexes.push(index);
                self.write_deadline = Some(self.write_deadline.map_or(write_time, |time| time.min(write_time)));
            }
            write_time <= now
        });
    }

    /// Called before the write of the connection at `index`.
    pub(super) fn record_write(&mut self, index: usize, now: Instant) {
        if let Some(connection) = self.connections.get_mut(index)
            && connection.is_spaced
            && connection.is_pending
            && connection.message_bytes > 0
        {
            connection.append_timestamp(now);
            self.write_spacings.entry(connection.link.address.node).or_default().last_write_time = now;
        }
    }
}
