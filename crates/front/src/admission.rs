//! Overload control for one shard, as seen by one worker: an adaptive limit on the transactions in progress.
//!
//! The signal is the latency of requests that a leader never holds back and that need no log write, so it consists of
//! queueing in the front and the store. While most samples are under the target there is no limit. Otherwise a new
//! transaction needs a token. Each transaction that ends returns one, and each interval adds or removes tokens in
//! proportion to the distance from the target. The shard therefore always has work, and excess load waits here, where
//! it costs no CPU. A command outside a transaction counts as a transaction.
//!
//! No count of open transactions is kept. One that waits in a leader's retry queue, is abandoned, or ends on another
//! worker causes no queueing, so the next intervals replace its token.

use hearthdb_base::{DatabaseId, Instant};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

pub const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
/// A request that has waited this long is refused at the end of the current interval.
const MAX_WAIT: Duration = Duration::from_millis(75);
/// Fewer sampled requests in flight than this, on average, are not a queue, however slow they are.
const MIN_CONCURRENCY: u32 = 8;
/// One slow interval may be the result of a pause, which limiting would not shorten.
const SLOW_INTERVALS_BEFORE_LIMITING: u32 = 3;
/// The share of the throughput by which admissions change when the delay is off by one target.
const GAIN: f64 = 0.2;
/// Bounds the weight of one sample, in multiples of the target.
const MAX_DELAY_RATIO: f64 = 4.0;
/// Added in each interval that shows no queue. It doubles while such intervals follow each other.
const INITIAL_PROBE_TOKENS: f64 = 2.0;

#[derive(Default)]
struct IntervalStatistics {
    ended_count: u32,
    sample_count: u32,
    slow_sample_count: u32,
    delay_ratio_sum: f64,
    delay_sum: Duration,
}

/// `T` is a waiting request. Each belongs to a connection, so `max_connections` bounds the queue.
pub struct AdmissionControl<T> {
    /// `None` while there is no limit. Negative while the limit is below the number of transactions in progress.
    tokens: Option<f64>,
    probe_tokens: f64,
    statistics: IntervalStatistics,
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
            tokens: None,
            probe_tokens: INITIAL_PROBE_TOKENS,
            statistics: IntervalStatistics::default(),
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
        self.tokens.is_some()
    }

    /// Returns whether the state can be dropped after `finish_interval`.
    pub fn is_idle(&self) -> bool {
        self.slow_interval_count == 0 && !self.is_limiting()
    }

    pub fn enqueue_request(&mut self, now: Instant, database: DatabaseId, request: T) {
        let recent_count = self.recent_arrival_counts.entry(database).or_default();
        *recent_count += 1;
        self.arrival_count += 1;
        self.queue.insert((*recent_count, self.arrival_count), (now, request));
    }

    /// Returns the next waiting request if there is a token for it.
    pub fn poll_admitted(&mut self) -> Option<T> {
        let tokens = self.tokens.as_mut().filter(|tokens| **tokens >= 1.0)?;
        let (_, (_, request)) = self.queue.pop_first()?;
        *tokens -= 1.0;
        Some(request)
    }

    pub fn record_delay(&mut self, delay: Duration, target_delay: Duration) {
        self.statistics.sample_count += 1;
        self.statistics.slow_sample_count += u32::from(delay > target_delay);
        self.statistics.delay_ratio_sum += delay.div_duration_f64(target_delay).min(MAX_DELAY_RATIO);
        self.statistics.delay_sum += delay;
    }

    pub fn record_transaction_end(&mut self) {
        self.statistics.ended_count += 1;
        self.tokens = self.tokens.map(|tokens| tokens + 1.0);
    }

    /// Adjusts the tokens, and appends the requests that must be refused to `expired_requests`.
    pub fn finish_interval(&mut self, now: Instant, expired_requests: &mut Vec<T>) {
        let statistics = std::mem::take(&mut self.statistics);
        let has_queue =
            statistics.sample_count >= MIN_CONCURRENCY && statistics.delay_sum >= CONTROL_INTERVAL * MIN_CONCURRENCY;
        let is_slow = has_queue && statistics.slow_sample_count * 2 > statistics.sample_count;
        self.slow_interval_count = if is_slow { self.slow_interval_count.saturating_add(1) } else { 0 };
        if self.slow_interval_count >= SLOW_INTERVALS_BEFORE_LIMITING {
            self.tokens.get_or_insert(0.0);
        }
        let Some(tokens) = self.tokens else { return };

        let throughput = f64::from(statistics.ended_count.max(MIN_CONCURRENCY));
        let delay_ratio = statistics.delay_ratio_sum / f64::from(statistics.sample_count.max(1));
        let adjustment = throughput * GAIN * (1.0 - delay_ratio);
        let tokens = if has_queue && adjustment < 0.0 {
            (tokens.min(0.0) + adjustment).max(-throughput)
        } else {
            tokens + adjustment.max(self.probe_tokens)
        };
        self.probe_tokens = if has_queue && delay_ratio > 0.5 { INITIAL_PROBE_TOKENS } else { self.probe_tokens * 2.0 };
        self.tokens = (tokens < throughput || !self.queue.is_empty()).then_some(tokens);

        self.recent_arrival_counts.retain(|_, count| {
            *count /= 2;
            *count > 0
        });
        let expired = self.queue.extract_if(.., |_, (arrival_time, _)| now - *arrival_time >= MAX_WAIT);
        expired_requests.extend(expired.map(|(_, (_, request))| request));
    }
}

#[cfg(test)]
mod tests;
