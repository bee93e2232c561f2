//! Logs the requests that take longer than `slow_request_threshold_ms`.
//!
//! # Invariants
//! - A line has no document value and no error message, which may quote one. Users' text is escaped.
//! - One database cannot use up the rate limit, so another's slow request is still logged.

use hearthdb_base::Instant;
use hearthdb_protocol::activity::RequestTrace;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;

const RATE_WINDOW: Duration = Duration::from_secs(1);
const MAX_LINES_PER_WINDOW: usize = 20;
const MAX_DATABASE_LINES_PER_WINDOW: usize = 2;

pub struct SlowRequest<'a> {
    pub database_name: &'a str,
    pub user_name: &'a str,
    pub application_name: Option<&'a str>,
    /// `shape` and `comment` are already escaped.
    pub shape: &'a str,
    pub comment: Option<&'a str>,
    /// `ok`, or the name of an error code.
    pub outcome: &'a str,
    pub duration: Duration,
    /// Until the first delivery to a store: parsing, the session's earlier statements, routing and admission.
    pub front_duration: Duration,
    pub trace: Option<&'a RequestTrace>,
}

#[derive(Default)]
struct RateWindow {
    start_time: Instant,
    /// The database of each line.
    database_names: Vec<Arc<str>>,
    suppressed_count: u64,
}

/// Limits the lines of all workers of a front.
#[derive(Default)]
pub struct SlowLogLimiter(Mutex<RateWindow>);

impl SlowLogLimiter {
    /// Returns `None` if the line must be suppressed, and otherwise the number suppressed since the previous line.
    pub fn admit_line(&self, now: Instant, database_name: &Arc<str>) -> Option<u64> {
        let mut window = self.0.lock();
        if now - window.start_time >= RATE_WINDOW {
            window.start_time = now;
            window.database_names.clear();
        }
        let database_line_count = window.database_names.iter().filter(|name| *name == database_name).count();
        if window.database_names.len() >= MAX_LINES_PER_WINDOW || database_line_count >= MAX_DATABASE_LINES_PER_WINDOW {
            window.suppressed_count += 1;
            return None;
        }
        window.database_names.push(database_name.clone());
        Some(std::mem::take(&mut window.suppressed_count))
    }
}

impl SlowRequest<'_> {
    pub fn write_line(&self, suppressed_count: u64) {
        let escape = |text: &str| text.escape_debug().to_string();
        let (duration_us, front_us) = (self.duration.as_micros() as u64, self.front_duration.as_micros() as u64);
        let leader_us = self.trace.map_or(0, |trace| {
            trace.queue_us + trace.wait_us + trace.read_us + trace.execution_us + trace.completion_us
        });
        tracing::warn!(
            database = escape(self.database_name),
            user = escape(self.user_name),
            application = self.application_name.map(escape),
            shape = self.shape,
            comment = self.comment,
            plan = self.trace.and_then(|trace| trace.plan_summary.as_deref()),
            outcome = self.outcome,
            duration_us,
            front_us,
            queue_us = self.trace.map(|trace| trace.queue_us),
            wait_us = self.trace.map(|trace| trace.wait_us),
            read_us = self.trace.map(|trace| trace.read_us),
            execution_us = self.trace.map(|trace| trace.execution_us),
            completion_us = self.trace.map(|trace| trace.completion_us),
            other_us = duration_us.saturating_sub(front_us + leader_us),
            suppressed_count,
            "slow request"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_lines_per_database_and_in_total() {
        let (limiter, now) = (SlowLogLimiter::default(), Instant::default() + RATE_WINDOW);
        let admit_line = |now, name: &str| limiter.admit_line(now, &name.into());
        assert_eq!((0..100).filter_map(|_| admit_line(now, "noisy")).count(), MAX_DATABASE_LINES_PER_WINDOW);
        assert_eq!(admit_line(now, "quiet"), Some(98));
        assert_eq!((0..100).filter_map(|index| admit_line(now, &index.to_string())).count(), MAX_LINES_PER_WINDOW - 3);
        assert_eq!(admit_line(now + RATE_WINDOW, "noisy"), Some(83));
    }
}
