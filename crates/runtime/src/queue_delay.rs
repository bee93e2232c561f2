//! Estimates how long input waits before an event loop handles it.
//!
//! Input that arrives during an iteration waits for about its duration, and long iterations catch most of the input. So
//! the estimate is a mean over time, not over iterations, of which a saturated loop also has many short ones.

use hearthdb_base::Instant;
use std::time::Duration;

/// The time constant of the mean. A controller with a target of 0.5 ms needs a signal about this fast.
const AVERAGING_WINDOW: Duration = Duration::from_millis(4);
/// An iteration counts as at most this much longer than the estimate. A single longer one is a pause, and not a queue.
const MAX_STEP: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct QueueDelay {
    last_end_time: Instant,
    mean_delay: Duration,
    /// The total duration of the latest consecutive iterations that left ready sockets for the next one.
    backlog_duration: Duration,
}

impl QueueDelay {
    /// While polls are full, input also waits for all iterations since the last poll that returned every ready socket.
    pub fn get_delay(&self) -> Duration {
        self.mean_delay.max(self.backlog_duration)
    }

    pub fn record_iteration(&mut self, start_time: Instant, end_time: Instant, is_poll_full: bool) {
        let idle_duration = start_time - std::mem::replace(&mut self.last_end_time, end_time);
        let busy_duration = (end_time - start_time).min(self.mean_delay + MAX_STEP);
        for (duration, delay) in [(idle_duration, Duration::ZERO), (busy_duration, busy_duration)] {
            let weight = duration.div_duration_f64(duration + AVERAGING_WINDOW);
            self.mean_delay = self.mean_delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
        }
        self.backlog_duration = if is_poll_full { self.backlog_duration + busy_duration } else { Duration::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay in microseconds after iterations with the given idle and busy times.
    fn compute_delay_us(iterations_us: &[(u64, u64)], is_poll_full: bool) -> u128 {
        let (mut delay, mut now_us) = (QueueDelay::default(), 0);
        for (idle_us, busy_us) in iterations_us {
            let start_time = Instant::from_micros(now_us + idle_us);
            now_us += idle_us + busy_us;
            delay.record_iteration(start_time, Instant::from_micros(now_us), is_poll_full);
        }
        delay.get_delay().as_micros()
    }

    #[test]
    fn weight_iterations_by_their_share_of_the_time() {
        assert!((19_900..=20_000).contains(&compute_delay_us(&[(0, 20_000); 50], false)));
        assert!((1800..2000).contains(&compute_delay_us(&[(0, 2000), (0, 50)].repeat(50), false)));
        assert!((140..170).contains(&compute_delay_us(&[(300, 300); 200], false)));
    }

    #[test]
    fn add_up_full_iterations_and_ignore_a_single_long_one() {
        assert_eq!(compute_delay_us(&[(0, 2000); 4], true), 8000);
        assert!(compute_delay_us(&[(0, 100), (0, 900_000)], false) < 2000);
    }
}
