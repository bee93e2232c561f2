//! Learns how often the members of a class have an event, from the recent past of all members.

/// The events that were observed, and the exposure in which they occurred: the sum of the members' observed times.
#[derive(Clone, Copy, Default)]
pub(super) struct RateEstimate {
    pub event_count: f32,
    pub exposure: f32,
}

impl RateEstimate {
    pub fn add_observation(&mut self, event_count: f32, exposure: f32) {
        self.event_count += event_count;
        self.exposure += exposure;
    }

    /// Returns the mean time between two events of a member. It assumes one more event after `prior_interval`, which
    /// decides for a class without observations.
    pub fn estimate_interval(&self, prior_interval: f32) -> f32 {
        (self.exposure + prior_interval) / (self.event_count + 1.0)
    }

    /// Reduces the weight of the observations so far.
    pub fn decay_observations(&mut self) {
        // Arithmetic on subnormal numbers is slow.
        let decay = |value: f32| if value < 1e-3 { 0.0 } else { value * 0.875 };
        *self = Self { event_count: decay(self.event_count), exposure: decay(self.exposure) };
    }
}
