//! Orders the requests of one transaction that arrive at once on several connections, first come, first served.
//!
//! The connections may belong to different workers, so a waiting request polls. It holds a `WaitPosition` between
//! polls.

use std::collections::VecDeque;
use std::time::Duration;

/// The delay for each request ahead in the queue, which is about the shortest duration of a statement.
const POLL_INTERVAL_PER_POSITION: Duration = Duration::from_micros(200);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Polling adds at most the running statement's duration divided by this.
const BACKOFF_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaitPosition(u64);

/// The request must retry after `delay`, with `position`, or else leave the queue.
#[derive(Debug)]
pub struct Wait {
    pub position: Option<WaitPosition>,
    pub delay: Duration,
}

impl Wait {
    /// The wait for a first statement that has not arrived, after `elapsed` of it.
    pub fn for_first_statement(elapsed: Duration) -> Self {
        Self { position: None, delay: compute_poll_interval(0, elapsed) }
    }
}

#[derive(Default)]
pub struct StatementQueue {
    /// Ascending.
    positions: VecDeque<WaitPosition>,
    position_count: u64,
}

impl StatementQueue {
    /// Returns `None` if the request may start now. `busy_duration` is set while another statement runs.
    pub fn poll_request(&mut self, position: Option<WaitPosition>, busy_duration: Option<Duration>) -> Option<Wait> {
        let known_index = position.and_then(|position| self.positions.binary_search(&position).ok());
        let index = known_index.unwrap_or(self.positions.len());
        if index == 0 && busy_duration.is_none() {
            self.positions.pop_front();
            return None;
        }
        if known_index.is_none() {
            self.position_count += 1;
            self.positions.push_back(WaitPosition(self.position_count));
        }
        Some(Wait {
            position: Some(self.positions[index]),
            delay: compute_poll_interval(index, busy_duration.unwrap_or_default()),
        })
    }

    pub fn remove_position(&mut self, position: WaitPosition) {
        if let Ok(index) = self.positions.binary_search(&position) {
            self.positions.remove(index);
        }
    }

    pub fn clear_positions(&mut self) {
        self.positions = VecDeque::new();
    }
}

fn compute_poll_interval(index: usize, elapsed: Duration) -> Duration {
    (POLL_INTERVAL_PER_POSITION * (index as u32 + 1) + elapsed / BACKOFF_DIVISOR).min(MAX_POLL_INTERVAL)
}
