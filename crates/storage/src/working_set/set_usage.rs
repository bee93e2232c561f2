//! Predicts how often a working set is used in the next round of the eviction queue.
//!
//! The prediction is the observed rate of all sets that had about as many recent uses, and were idle for about as long.
//! If keyspaces are drawn uniformly, all classes have one rate, and chance evicts nothing. If users leave, idle sets have
//! a low one. Time is counted in uses of all sets, so the rates do not depend on how fast the queue turns.

use super::rate::RateEstimate;

/// Each covers twice as many uses, or idle rounds, as the one before.
const USE_CLASS_COUNT: usize = 16;
const IDLE_CLASS_COUNT: usize = 8;
/// `SetUsage::recent_use_count` covers about this many rounds.
const RECENT_ROUND_COUNT: f32 = 8.0;
/// `UseRates::round_length` is an average over about this many rounds, and over fewer if eviction is urgent.
const AVERAGED_ROUND_COUNT: f32 = 8.0;
const URGENT_AVERAGED_ROUND_COUNT: f32 = 2.0;
/// Keeps `UseRates::round_length` a normal number. No set keeps an entry for so short a round.
const MIN_ROUND_LENGTH: f32 = 1e-6;

pub(super) struct SetUsage {
    /// Since the last visit of the queue.
    use_count: u16,
    /// The index in `UseRates::estimates` since that visit, if there was one.
    class: Option<u8>,
    /// `UseRates::time` at that visit.
    visit_time: u32,
    /// The time since the last visit that found a use.
    idle_time: f32,
    recent_use_count: f32,
}

impl SetUsage {
    pub fn get_use_count(&self) -> u16 {
        self.use_count
    }

    /// Returns a number that grows with the logarithm of the recent uses.
    pub fn get_rank(&self) -> u8 {
        let scaled_count = ((self.recent_use_count + f32::from(self.use_count)) * 16.0) as u64;
        (scaled_count.saturating_pow(2) | 1).ilog2() as u8
    }
}

pub(super) struct UseRates {
    /// The uses of all sets. It wraps.
    time: u32,
    /// The average time between two visits of a set.
    round_length: f32,
    estimates: Box<[RateEstimate]>,
}

fn compute_logarithmic_class(value: f32, class_count: usize) -> usize {
    (value as u32).checked_ilog2().map_or(0, |logarithm| logarithm as usize + 1).min(class_count - 1)
}

impl UseRates {
    pub fn new() -> Self {
        let estimates = vec![RateEstimate::default(); USE_CLASS_COUNT * IDLE_CLASS_COUNT].into();
        Self { time: 0, round_length: 0.0, estimates }
    }

    pub fn create_usage(&self) -> SetUsage {
        SetUsage { use_count: 0, class: None, visit_time: self.time, idle_time: 0.0, recent_use_count: 0.0 }
    }

    pub fn record_use(&mut self, usage: &mut SetUsage) {
        self.time = self.time.wrapping_add(1);
        usage.use_count = usage.use_count.saturating_add(1);
    }

    /// Learns from the time since the previous visit of one of `set_count` sets. Returns its predicted uses per round.
    pub fn visit_set(&mut self, usage: &mut SetUsage, set_count: usize, is_urgent: bool) -> f32 {
        let (elapsed_time, use_count) = (self.time.wrapping_sub(usage.visit_time) as f32, f32::from(usage.use_count));
        let round_count = if is_urgent { URGENT_AVERAGED_ROUND_COUNT } else { AVERAGED_ROUND_COUNT };
        let weight = if self.round_length == 0.0 { 1.0 } else { 1.0 / (round_count * set_count as f32) };
        self.round_length = (self.round_length + (elapsed_time - self.round_length) * weight).max(MIN_ROUND_LENGTH);
        if let Some(class) = usage.class {
            self.estimates[usize::from(class)].add_observation(use_count, elapsed_time);
        }
        let recent_time = RECENT_ROUND_COUNT * self.round_length;
        let recent_use_count = usage.recent_use_count / (1.0 + elapsed_time / recent_time) + use_count;
        let idle_time = if usage.use_count == 0 { usage.idle_time + elapsed_time } else { 0.0 };
        let class = compute_logarithmic_class(recent_use_count, USE_CLASS_COUNT) * IDLE_CLASS_COUNT
            + compute_logarithmic_class(2.0 * idle_time / self.round_length, IDLE_CLASS_COUNT);
        *usage =
            SetUsage { use_count: 0, class: Some(class as u8), visit_time: self.time, idle_time, recent_use_count };
        // No set has more than all uses.
        let own_interval = (recent_time / recent_use_count.max(1.0) + idle_time).max(1.0);
        self.round_length / self.estimates[class].estimate_interval(own_interval)
    }

    pub fn decay_observations(&mut self) {
        self.estimates.iter_mut().for_each(RateEstimate::decay_observations);
    }
}
