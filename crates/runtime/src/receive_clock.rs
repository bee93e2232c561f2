//! Makes the kernel's receive timestamps comparable across backward steps of the wall clock, from which they come.

use crate::clock;
use hearthdb_base::Instant;
use hearthdb_protocol::worker::UNKNOWN_RECEIVE_TIME_NS;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// A smaller decrease of the offset between the two clocks is taken for a measurement error.
const MIN_STEP_NS: i64 = 20_000;
/// Bounds the time from a segment's timestamp until its socket is readable, which includes waiting for a retransmission.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(500);

/// Shared by all workers, so that their results are comparable.
static STEP_HISTORY: Mutex<StepHistory> = Mutex::new(StepHistory::new());

#[derive(Clone, Copy)]
struct StepHistory {
    /// A lower bound of the wall clock minus the monotonic clock.
    offset_ns: i64,
    step_count: u64,
    /// At least the sum of the backward steps.
    correction_ns: i64,
    /// No timestamp from before the latest step exceeds this.
    max_repeated_time_ns: i64,
}

/// The wall clock was at `unix_time_ns` between `start_time` and `end_time`.
#[derive(Clone, Copy)]
struct ClockSample {
    start_time: Instant,
    unix_time_ns: i64,
    end_time: Instant,
}

fn convert_to_ns(time: Instant) -> i64 {
    time.as_micros() as i64 * 1000
}

impl StepHistory {
    const fn new() -> Self {
        Self { offset_ns: i64::MIN, step_count: 0, correction_ns: 0, max_repeated_time_ns: 0 }
    }

    fn add_sample(&mut self, sample: ClockSample) {
        let min_offset_ns = sample.unix_time_ns - convert_to_ns(sample.end_time);
        if sample.unix_time_ns - convert_to_ns(sample.start_time) + MIN_STEP_NS >= self.offset_ns {
            self.offset_ns = self.offset_ns.max(min_offset_ns);
            return;
        }
        let step_ns = self.offset_ns - min_offset_ns + MIN_STEP_NS;
        self.step_count += 1;
        self.correction_ns += step_ns;
        self.max_repeated_time_ns = self.max_repeated_time_ns.max(sample.unix_time_ns + step_ns);
        self.offset_ns = min_offset_ns;
    }
}

fn read_clocks() -> (ClockSample, StepHistory) {
    let sample = ClockSample {
        start_time: clock::get_time(),
        unix_time_ns: clock::get_unix_time_ns(),
        end_time: clock::get_time(),
    };
    let mut history = STEP_HISTORY.lock().unwrap_or_else(PoisonError::into_inner);
    history.add_sample(sample);
    (sample, *history)
}

/// Converts the timestamps of one socket.
pub struct ReceiveClock {
    /// `StepHistory::step_count` at the previous read.
    step_count: u64,
    /// `Context::get_receive_time_ns` and `Context::get_end_receive_time_ns` for the latest read.
    pub receive_times_ns: [u64; 2],
}

impl ReceiveClock {
    pub fn new() -> Self {
        Self { step_count: read_clocks().1.step_count, receive_times_ns: [0; 2] }
    }

    /// `poll_time` is a time at which the socket was not readable.
    pub fn record_timestamps(&mut self, timestamps_ns: [Option<u64>; 2], poll_time: Instant) {
        let ((sample, history), step_count) = (read_clocks(), self.step_count);
        self.receive_times_ns = timestamps_ns.map(|timestamp_ns| {
            // A step since the previous read makes both timestamps ambiguous.
            timestamp_ns.map_or(0, |time_ns| {
                self.step_count = step_count;
                self.convert_timestamp(time_ns as i64, poll_time, sample, history)
            })
        });
    }

    fn convert_timestamp(
        &mut self,
        time_ns: i64,
        poll_time: Instant,
        sample: ClockSample,
        history: StepHistory,
    ) -> u64 {
        let has_new_step = std::mem::replace(&mut self.step_count, history.step_count) != history.step_count;
        let max_age = sample.end_time - poll_time + MAX_QUEUEING_DELAY;
        let is_ambiguous = has_new_step && time_ns <= history.max_repeated_time_ns;
        if is_ambiguous || time_ns < sample.unix_time_ns - max_age.as_nanos() as i64 {
            return UNKNOWN_RECEIVE_TIME_NS;
        }
        (time_ns + history.correction_ns) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_invert_two_timestamps_across_a_backward_step() {
        const START_MS: i64 = 1_800_000_000_000;
        let mut history = StepHistory::new();
        let mut clocks = [(); 3].map(|()| ReceiveClock { step_count: 0, receive_times_ns: [0; 2] });
        // The wall clock steps back by 300 ms after 1,000 ms.
        let get_unix_time_ns = |time_ms: i64| (START_MS + time_ms - if time_ms > 1000 { 300 } else { 0 }) * 1_000_000;
        let mut read_socket = |index: usize, arrival_ms: i64, read_ms: u64| {
            let time = Instant::from_micros(read_ms * 1000);
            let sample =
                ClockSample { start_time: time, unix_time_ns: get_unix_time_ns(read_ms as i64), end_time: time };
            history.add_sample(sample);
            clocks[index].convert_timestamp(get_unix_time_ns(arrival_ms), Instant::default(), sample, history)
        };
        let time_before_step_ns = read_socket(0, 990, 991);
        assert_eq!([read_socket(0, 999, 1010), read_socket(1, 1001, 1010)], [UNKNOWN_RECEIVE_TIME_NS; 2]);
        let times_ns = [time_before_step_ns, read_socket(1, 1020, 1021), read_socket(2, 1400, 1401)];
        assert!(UNKNOWN_RECEIVE_TIME_NS < times_ns[0] && times_ns.is_sorted(), "times_ns={times_ns:?}");
    }
}
