//! Adapts a rate of admissions so that a queue delay stays at a target. There is no limit while it is below.
//!
//! This is a proportional-integral controller. A transaction returns to the same queues several times, so the time
//! until a change of the rate takes effect is a multiple of the delay. All time constants are therefore multiples of the
//! target. The rate does not depend on round-trip times, think times, or transactions that a leader holds back.

use hearthdb_base::Instant;
use std::time::Duration;

/// A shorter period above the target may be the result of a pause, which limiting would not shorten.
const ONSET_TARGET_MULTIPLE: u32 = 20;
/// The rate changes by a factor of e in this many targets if the delay is off by one target.
const INTEGRATION_TARGET_MULTIPLE: f64 = 100.0;
/// Nothing is admitted at three times the target.
const PROPORTIONAL_GAIN: f64 = 0.5;
/// Per second, `Demand::weight` and integration time. It makes limiters that share a queue converge to equal shares.
const ADDITIVE_INCREASE: f64 = 5.0;
/// Per second. Ensures progress where the delay has other causes.
const MIN_RATE: f64 = 100.0;
/// The time constant of the measured rate. Also bounds the effect of one update after a pause.
const MEASUREMENT_WINDOW: Duration = Duration::from_millis(50);

pub struct Demand {
    pub has_waiters: bool,
    pub weight: usize,
    /// Admissions per second that are granted at any delay.
    pub guaranteed_rate: f64,
}

#[derive(Default)]
pub struct RateLimiter {
    /// Admissions per second. `None` while there is no limit.
    rate: Option<f64>,
    tokens: f64,
    /// The recent time above the target, minus the time below it.
    excess_duration: Duration,
    update_time: Instant,
    /// Both decay exponentially; their ratio is the measured rate.
    admission_count: f64,
    measured_seconds: f64,
}

impl RateLimiter {
    pub fn new(now: Instant) -> Self {
        Self { update_time: now, ..Self::default() }
    }

    pub fn get_rate(&self) -> Option<f64> {
        self.rate
    }

    pub fn is_idle(&self) -> bool {
        self.rate.is_none() && self.excess_duration.is_zero()
    }

    pub fn take_token(&mut self) -> bool {
        if self.rate.is_some() {
            if self.tokens < 1.0 {
                return false;
            }
            self.tokens -= 1.0;
        }
        self.admission_count += 1.0;
        true
    }

    pub fn update_rate(&mut self, now: Instant, delay: Duration, target: Duration, demand: Demand) {
        let elapsed = (now - std::mem::replace(&mut self.update_time, now)).min(MEASUREMENT_WINDOW);
        let decay = 1.0 - elapsed.div_duration_f64(MEASUREMENT_WINDOW);
        self.measured_seconds += elapsed.as_secs_f64();
        let measured_rate = self.admission_count / self.measured_seconds.max(target.as_secs_f64());
        self.admission_count *= decay;
        self.measured_seconds *= decay;

        let min_rate = demand.guaranteed_rate.max(MIN_RATE);
        let Some(rate) = self.rate else {
            let step = elapsed.min(delay.max(target));
            self.excess_duration = match delay > target {
                true => self.excess_duration + step,
                false => self.excess_duration.saturating_sub(elapsed),
            };
            if self.excess_duration >= target * ONSET_TARGET_MULTIPLE {
                (self.rate, self.tokens) = (Some(measured_rate.max(min_rate)), 0.0);
            }
            return;
        };

        let error = (1.0 - delay.div_duration_f64(target)).max(-1.0 / PROPORTIONAL_GAIN);
        let step = (elapsed.div_duration_f64(target) / INTEGRATION_TARGET_MULTIPLE).min(PROPORTIONAL_GAIN / 2.0);
        let rate = (rate + step * (rate * error + ADDITIVE_INCREASE * demand.weight as f64)).max(min_rate);
        let current_rate = (rate * (1.0 + PROPORTIONAL_GAIN * error)).max(min_rate);
        let max_saved_tokens = 1.0 + current_rate * target.as_secs_f64();
        self.tokens = self.tokens.min(max_saved_tokens) + current_rate * elapsed.as_secs_f64();
        let is_needed = demand.has_waiters || delay > target || rate < 2.0 * measured_rate;
        self.rate = is_needed.then_some(rate);
    }
}
