//! Bounds how long after a revocation a forwarded write or commit can be proposed.
//!
//! Each arrives with a deadline, until which its credential is valid or has been revoked for less than 10 s. A later one
//! waits until its front has extended the deadline. That exchange uses only monotonic clocks, so a leader's wall clock that is
//! ahead or disputed costs a round trip, and fails no request.
//!
//! # Invariants
//! - The run of a task that proposes a client's writes has started before the task's deadline.

use crate::shard::{Shard, Validity};
use crate::task::Blocked;
use crate::wait_check::WaitCause;
use hearthdb_base::Instant;
use hearthdb_protocol::data::MonotonicTime;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};
use std::time::Duration;

/// No front grants more, so this limits the effect of a shard's time that is behind.
const MAX_DURATION: Duration = Duration::from_secs(10);
/// Exceeds the router's longest resend interval, so that a long statement does not lose its write priority to a wait.
const RENEWAL_LEAD: Duration = Duration::from_secs(6);

pub(crate) struct Authorization {
    caller: Caller,
    deadline: Instant,
    is_query_sent: bool,
}

impl Authorization {
    pub fn new(context: &dyn LeaderContext, caller: Caller, deadline_ms: i64) -> Self {
        // In this order, a pause between the readings only makes the deadline earlier.
        let (now, date_ms) = (context.get_time(), context.get_shard_time().get_date_ms());
        let remaining_ms = date_ms.map_or(0, |date_ms| deadline_ms.saturating_sub(date_ms).max(0));
        let deadline = now + Duration::from_millis(remaining_ms as u64).min(MAX_DURATION);
        Self { caller, deadline, is_query_sent: false }
    }

    /// Blocks the task after its deadline. Unless the front extends that, the task is cancelled or abandoned.
    pub fn check_deadline(&mut self, shard: &mut Shard<'_>) -> Result<(), Blocked> {
        let is_expired = shard.now >= self.deadline;
        if is_expired && !self.is_query_sent {
            self.send_query(shard);
        }
        shard.wait_while(WaitCause::Authorization, is_expired)
    }

    /// Called for each resend of the request, which also repeats a lost query.
    pub fn request_extension(&mut self, shard: &mut Shard<'_>) {
        if shard.now + RENEWAL_LEAD >= self.deadline {
            self.send_query(shard);
        }
    }

    /// Ignores a `deadline` that refers to the clock of another leader than that of `term`.
    pub fn extend_deadline(&mut self, term: u64, deadline: MonotonicTime) {
        if deadline.term == term {
            (self.deadline, self.is_query_sent) = (self.deadline.max(Instant::from_micros(deadline.time_us)), false);
        }
    }

    fn send_query(&mut self, shard: &mut Shard<'_>) {
        self.is_query_sent = true;
        let time = MonotonicTime { term: shard.context.get_term(), time_us: shard.now.as_micros() };
        shard.send_response(self.caller, Response::AuthorizationQuery(time), Validity::Permanent);
    }
}
