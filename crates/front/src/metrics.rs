//! The metric handles of a front worker.

use hearthdb_document::ErrorCode;
use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// One reply in this many is recorded in the latency histogram.
const LATENCY_SAMPLE_INTERVAL: u64 = 17;

/// Adds to a counter once per flush, because all workers share its cache line.
pub struct LocalCounter {
    shared: Counter,
    pending_count: u64,
}

impl LocalCounter {
    fn new(shared: Counter) -> Self {
        Self { shared, pending_count: 0 }
    }

    pub fn increment(&mut self, count: u64) {
        self.pending_count += count;
    }

    fn publish_count(&mut self) {
        if self.pending_count > 0 {
            self.shared.increment(std::mem::take(&mut self.pending_count));
        }
    }
}

pub struct FrontMetrics {
    pub requests: LocalCounter,
    pub remote_requests: Counter,
    pub redirects: Counter,
    pub opened_streams: Counter,
    pub stream_events: Counter,
    pub commits: LocalCounter,
    pub connections: Gauge,
    pub sessions: Gauge,
    pub cursors: Gauge,
    pub request_memory_bytes: Gauge,
    pub reply_memory_bytes: Gauge,
    pub stream_memory_bytes: Gauge,
    pub slow_requests: Counter,
    pub has_revocation_proof: Gauge,
    admission_waiters: Gauge,
    /// This worker's part of `admission_waiters`.
    admission_waiting_count: usize,
    failures: FxHashMap<ErrorCode, Counter>,
    latency: Histogram,
    reply_count: u64,
}

impl FrontMetrics {
    pub fn new() -> Self {
        Self {
            requests: LocalCounter::new(counter!("hearthdb_front_requests_total")),
            remote_requests: counter!("hearthdb_front_remote_requests_total"),
            opened_streams: counter!("hearthdb_front_streams_opened_total"),
            stream_events: counter!("hearthdb_front_stream_events_total"),
            redirects: counter!("hearthdb_front_redirects_total"),
            commits: LocalCounter::new(counter!("hearthdb_front_commits_total")),
            connections: gauge!("hearthdb_front_connections"),
            sessions: gauge!("hearthdb_front_sessions"),
            cursors: gauge!("hearthdb_front_cursors"),
            request_memory_bytes: gauge!("hearthdb_front_request_memory_bytes"),
            reply_memory_bytes: gauge!("hearthdb_front_reply_memory_bytes"),
            stream_memory_bytes: gauge!("hearthdb_front_stream_memory_bytes"),
            slow_requests: counter!("hearthdb_front_slow_requests_total"),
            has_revocation_proof: gauge!("hearthdb_front_has_revocation_proof"),
            admission_waiters: gauge!("hearthdb_front_admission_waiters"),
            admission_waiting_count: 0,
            failures: FxHashMap::default(),
            latency: histogram!("hearthdb_front_request_duration_seconds"),
            reply_count: 0,
        }
    }

    pub fn publish_counts(&mut self) {
        self.requests.publish_count();
        self.commits.publish_count();
    }

    pub fn set_admission_waiting_count(&mut self, count: usize) {
        let previous_count = std::mem::replace(&mut self.admission_waiting_count, count);
        self.admission_waiters.increment(count as f64 - previous_count as f64);
    }

    pub fn record_failure(&mut self, code: ErrorCode) {
        let register_counter = || counter!("hearthdb_front_failures_total", "code" => code.get_name());
        self.failures.entry(code).or_insert_with(register_counter).increment(1);
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.reply_count += 1;
        if self.reply_count.is_multiple_of(LATENCY_SAMPLE_INTERVAL) {
            self.latency.record(latency);
        }
    }
}
