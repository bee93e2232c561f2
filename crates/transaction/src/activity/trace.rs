//! Measures the stages of one request. A request that never waits costs no allocation.

use hearthdb_base::{CommitTime, Instant};
use hearthdb_protocol::activity::{MIN_TRACED_DURATION, OperationState, RequestTrace};
use hearthdb_protocol::message::Response;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct RequestTimer {
    pub received_at: Instant,
    /// When the request or its latest resend arrived.
    pub last_delivered_at: Instant,
    /// Set if the response then waits for replication.
    executed_at: Option<Instant>,
    /// That of the request's commit, or for a read a time above no commit that it has missed. Otherwise 0.
    pub operation_time: CommitTime,
    has_run: bool,
    trace: Option<Box<RequestTrace>>,
}

fn to_micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl RequestTimer {
    pub fn new(received_at: Instant) -> Self {
        Self { received_at, last_delivered_at: received_at, ..Self::default() }
    }

    /// Returns whether this is the task's first run.
    pub fn start_run(&mut self) -> bool {
        !std::mem::replace(&mut self.has_run, true)
    }

    pub fn record_state(&mut self, state: OperationState, is_disk_read: bool, duration: Duration) {
        let trace = self.trace.get_or_insert_default();
        let stage_us = match state {
            OperationState::Running if is_disk_read => &mut trace.read_us,
            OperationState::WaitingForThread | OperationState::WaitingForMemory => &mut trace.queue_us,
            OperationState::WaitingForDatabase | OperationState::WaitingForRetrySlot => &mut trace.wait_us,
            OperationState::Running | OperationState::Idle => return,
        };
        *stage_us += to_micros(duration);
    }

    pub fn record_plan(&mut self, plan_summary: Option<String>) {
        if plan_summary.is_some() {
            self.trace.get_or_insert_default().plan_summary = plan_summary;
        }
    }

    pub fn finish_execution(&mut self, now: Instant) {
        self.executed_at = Some(now);
    }

    /// Adds `operation_time` to a data response, and the trace to that of a slow request.
    pub fn attach_trace(self, response: Response, now: Instant) -> Response {
        match response {
            Response::Data(response) if now - self.received_at >= MIN_TRACED_DURATION => {
                let (mut trace, executed_at) = (self.trace.unwrap_or_default(), self.executed_at.unwrap_or(now));
                let blocked_us = trace.queue_us + trace.wait_us + trace.read_us;
                trace.execution_us = to_micros(executed_at - self.received_at).saturating_sub(blocked_us);
                trace.completion_us = to_micros(now - executed_at);
                Response::TimedData(response, self.operation_time, Some(trace))
            }
            Response::Data(response) if self.operation_time != CommitTime::default() => {
                Response::TimedData(response, self.operation_time, None)
            }
            response => response,
        }
    }
}
