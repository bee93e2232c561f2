//! Overload control for one shard, as seen by one worker: an adaptive limit on the requests in flight.
//!
//! The signal is the latency of requests that a leader never holds back and that need no log write, so it consists of
//! queueing in the front and the store. While most samples are under the target there is no limit. Otherwise the limit
//! shrinks until they are, and new transactions wait for a free slot. The shard therefore always has work, and excess
//! load waits here, where it costs no CPU. Requests of transactions in progress count towards the limit but never wait.
//!
//! A request counts as in flight for at most two intervals, so one that a leader holds (a queued retry, a frozen
//! database, an election) does not occupy a slot.

use hearthdb_base::{DatabaseId, Instant};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

pub const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
/// A request that has waited this long is refused at the end of the current interval.
const MAX_WAIT: Duration = Duration::from_millis(50);
/// Fewer requests in flight than this are never an overload, however slow they are.
const MIN_LIMIT: u32 = 16;
const MIN_SAMPLE_COUNT: u32 = 8;
/// One slow interval may be the result of a pause, which limiting would not shorten.
const SLOW_INTERVALS_BEFORE_LIMITING: u32 = 3;

/// Identifies the interval in which a request was sent.
#[derive(Clone, Copy)]
pub struct InFlightTicket(u64);

/// `T` is a waiting request. Each belongs to a connection, so `max_connections` bounds the queue.
pub struct AdmissionControl<T> {
    limit: Option<u32>,
    interval_index: u64,
    /// Requests in flight that were sent in the current and in the previous interval.
    in_flight_counts: [u32; 2],
    peak_in_flight_count: u32,
    sample_count: u32,
    slow_sample_count: u32,
    slow_interval_count: u32,
    /// Ordered by the number of recent requests from the same database, then by arrival.
    queue: BTreeMap<(u32, u64), (Instant, T)>,
    arrival_count: u64,
    /// Halved after each interval.
    recent_arrival_counts: FxHashMap<DatabaseId, u32>,
}

impl<T> Default for AdmissionControl<T> {
    fn default() -> Self {
        Self {
            limit: None,
            interval_index: 0,
            in_flight_counts: [0; 2],
            peak_in_flight_count: 0,
            sample_count: 0,
            slow_sample_count: 0,
            slow_interval_count: 0,
            queue: BTreeMap::new(),
            arrival_count: 0,
            recent_arrival_counts: FxHashMap::default(),
        }
    }
}

impl<T> AdmissionControl<T> {
    /// Returns whether new transactions must pass through `enqueue_request`.
    pub fn is_limiting(&self) -> bool {
        self.limit.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.peak_in_flight_count == 0 && self.slow_interval_count == 0 && !self.is_limiting()
    }

    pub fn enqueue_request(&mut self, now: Instant, database: DatabaseId, request: T) {
        let recent_count = self.recent_arrival_counts.entry(database).or_default();
        *recent_count += 1;
        self.arrival_count += 1;
        self.queue.insert((*recent_count, self.arrival_count), (now, request));
    }

    /// Returns the next waiting request if a slot is free.
    pub fn poll_admitted(&mut self) -> Option<T> {
        if self.queue.is_empty() || self.limit.is_some_and(|limit| self.get_in_flight_count() >= limit) {
            return None;
        }
        self.queue.pop_first().map(|(_, (_, request))| request)
    }

    pub fn record_send(&mut self) -> InFlightTicket {
        self.in_flight_counts[0] += 1;
        self.peak_in_flight_count = self.peak_in_flight_count.max(self.get_in_flight_count());
        InFlightTicket(self.interval_index)
    }

    /// `is_slow` is `None` for a request whose latency says nothing about queueing.
    pub fn record_completion(&mut self, ticket: InFlightTicket, is_slow: Option<bool>) {
        if let Some(count) = self.in_flight_counts.get_mut((self.interval_index - ticket.0) as usize) {
            *count -= 1;
        }
        self.sample_count += u32::from(is_slow.is_some());
        self.slow_sample_count += u32::from(is_slow == Some(true));
    }

    /// Adjusts the limit, and appends the requests that must be refused to `expired_requests`.
    pub fn finish_interval(&mut self, now: Instant, expired_requests: &mut Vec<T>) {
        let is_slow = self.sample_count >= MIN_SAMPLE_COUNT && self.slow_sample_count * 2 > self.sample_count;
        self.slow_interval_count = if is_slow { self.slow_interval_count + 1 } else { 0 };
        self.limit = match self.limit {
            None if self.slow_interval_count < SLOW_INTERVALS_BEFORE_LIMITING => None,
            limit if is_slow => {
                let used_limit = limit.unwrap_or(u32::MAX).min(self.peak_in_flight_count);
                Some((used_limit - used_limit / 8).max(MIN_LIMIT))
            }
            Some(limit) if self.peak_in_flight_count * 2 > limit || !self.queue.is_empty() => Some(limit + limit / 8),
            _ => None,
        };
        self.interval_index += 1;
        self.in_flight_counts = [0, self.in_flight_counts[0]];
        self.peak_in_flight_count = self.get_in_flight_count();
        (self.sample_count, self.slow_sample_count) = (0, 0);
        self.recent_arrival_counts.retain(|_, count| {
            *count /= 2;
            *count > 0
        });
        let expired = self.queue.extract_if(.., |_, (arrival_time, _)| now - *arrival_time >= MAX_WAIT);
        expired_requests.extend(expired.map(|(_, (_, request))| request));
    }

    fn get_in_flight_count(&self) -> u32 {
        self.in_flight_counts[0] + self.in_flight_counts[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant::from_micros(0);

    fn run_intervals(
        control: &mut AdmissionControl<u64>,
        interval_count: u32,
        concurrency: u32,
        is_slow: Option<bool>,
    ) {
        for _ in 0..interval_count {
            let tickets: Vec<_> = (0..concurrency).map(|_| control.record_send()).collect();
            tickets.into_iter().for_each(|ticket| control.record_completion(ticket, is_slow));
            control.finish_interval(START, &mut Vec::new());
        }
    }

    fn build_saturated_control() -> AdmissionControl<u64> {
        let mut control = AdmissionControl::default();
        run_intervals(&mut control, SLOW_INTERVALS_BEFORE_LIMITING, 100, Some(true));
        for _ in 0..100 {
            control.record_send();
        }
        control
    }

    #[test]
    fn limit_only_during_sustained_queueing() {
        let mut control = AdmissionControl::default();
        run_intervals(&mut control, 10, 1000, None);
        run_intervals(&mut control, SLOW_INTERVALS_BEFORE_LIMITING - 1, 100, Some(true));
        assert!(!control.is_limiting());
        run_intervals(&mut control, 1, 100, Some(true));
        assert!(control.is_limiting());
        run_intervals(&mut control, 1, 10, Some(false));
        assert!(control.is_idle());
    }

    #[test]
    fn admit_other_databases_before_a_busy_one() {
        let mut control = AdmissionControl::default();
        run_intervals(&mut control, SLOW_INTERVALS_BEFORE_LIMITING, 100, Some(true));
        for database in [1, 1, 1, 2, 3] {
            control.enqueue_request(START, DatabaseId(database), database);
        }
        assert_eq!(std::iter::from_fn(|| control.poll_admitted()).collect::<Vec<_>>(), [1, 2, 3, 1, 1]);
    }

    #[test]
    fn refuse_request_after_maximum_wait() {
        let mut control = build_saturated_control();
        control.enqueue_request(START, DatabaseId(1), 1);
        control.enqueue_request(START + MAX_WAIT, DatabaseId(2), 2);
        let mut expired_requests = Vec::new();
        control.finish_interval(START + MAX_WAIT, &mut expired_requests);
        assert_eq!(expired_requests, [1]);
    }

    #[test]
    fn release_slots_of_held_requests() {
        let mut control = build_saturated_control();
        control.enqueue_request(START, DatabaseId(1), 1);
        assert_eq!(control.poll_admitted(), None);
        run_intervals(&mut control, 2, 0, None);
        assert_eq!(control.poll_admitted(), Some(1));
    }
}
