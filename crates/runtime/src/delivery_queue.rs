//! Holds the events that peers caused until the worker handles them, and applies the injected network conditions.
//!
//! The delay is applied by the receiver, so a message in flight outlives its sender, as on a real network.

use crate::clock;
use crate::network_conditions::ConditionsReader;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::worker::Event;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Delivery times are rounded up to a multiple of this, so that delayed events share wake-ups.
const DELAY_RESOLUTION_US: u64 = 500;
/// Further delayed events are dropped, as by a congested link.
const MAX_DELAYED_EVENT_COUNT: usize = 1 << 18;

#[derive(Default)]
pub struct DeliveryQueue {
    conditions: Option<ConditionsReader>,
    /// Drained after each read from a socket.
    ready_events: VecDeque<Event<'static>>,
    /// Ordered by delivery time, then by arrival.
    delayed_events: BTreeMap<(Instant, u64), (NodeId, Box<Event<'static>>)>,
    next_serial: u64,
}

impl DeliveryQueue {
    pub fn new(conditions: Option<ConditionsReader>) -> Self {
        Self { conditions, ..Self::default() }
    }

    pub fn is_isolated_from(&mut self, peer: NodeId) -> bool {
        self.get_delay(peer).is_none()
    }

    pub fn push_event(&mut self, peer: NodeId, event: Event<'static>) {
        match self.get_delay(peer) {
            Some(Duration::ZERO) => self.ready_events.push_back(event),
            Some(delay) if self.delayed_events.len() < MAX_DELAYED_EVENT_COUNT => {
                let time_us = (clock::get_time() + delay).as_micros().next_multiple_of(DELAY_RESOLUTION_US);
                self.delayed_events.insert((Instant::from_micros(time_us), self.next_serial), (peer, Box::new(event)));
                self.next_serial += 1;
            }
            _ => {}
        }
    }

    /// Makes the delayed events that are due at `now` available to `pop_event`.
    pub fn release_due_events(&mut self, now: Instant) {
        while let Some(entry) = self.delayed_events.first_entry().filter(|entry| entry.key().0 <= now) {
            let (peer, event) = entry.remove();
            if !self.is_isolated_from(peer) {
                self.ready_events.push_back(*event);
            }
        }
    }

    /// Returns up to `max_count` of the events that `pop_event` returns next.
    pub fn peek_events(&self, max_count: usize) -> &[Event<'static>] {
        let (events, _) = self.ready_events.as_slices();
        &events[..events.len().min(max_count)]
    }

    pub fn pop_event(&mut self) -> Option<Event<'static>> {
        self.ready_events.pop_front()
    }

    /// Returns the time at which the next event is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        if self.ready_events.is_empty() {
            self.delayed_events.keys().next().map(|(time, _)| *time)
        } else {
            Some(Instant::default())
        }
    }

    fn get_delay(&mut self, peer: NodeId) -> Option<Duration> {
        self.conditions.as_mut().map_or(Some(Duration::ZERO), |conditions| conditions.get_delay(peer))
    }
}
