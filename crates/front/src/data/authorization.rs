//! Tells a leader until when it may propose a write or a commit, however long the network or its queues delay that.

use super::operation::Operation;
use crate::connection::Login;
use crate::connection::reply::WRITE_OUTCOME_GRACE_PERIOD;
use crate::worker::{CallOwner, FrontWorker};
use hearthdb_base::Instant;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::data::{DataOperation, MonotonicTime};
use hearthdb_protocol::message::CallId;
use hearthdb_protocol::worker::Context;

impl FrontWorker {
    /// Returns a time that is less than 10 s after the return of any revocation of the operation's credential.
    fn compute_authorization_deadline(&self, operation: &Operation) -> Instant {
        let login = self.connections.get(&operation.request.connection).map(|connection| &connection.login);
        match login {
            Some(Login::Active(_)) => self.directory.get_proof_expiry_time() + WRITE_OUTCOME_GRACE_PERIOD,
            _ => operation.request.arrival_time + WRITE_OUTCOME_GRACE_PERIOD,
        }
    }

    /// Returns the `deadline_ms` of `Request::AuthorizedData`, if the operation is sent as one. The front's own wall clock
    /// may be ahead, so it is not used.
    pub(super) fn compute_deadline_ms(&self, operation: &Operation) -> Option<i64> {
        let may_write = matches!(operation.action, DataOperation::Write { .. } | DataOperation::Commit { .. });
        (may_write && is_version_5_active()).then(|| {
            let duration = self.compute_authorization_deadline(operation) - self.now;
            self.directory.get_majority_time_ms(self.now).saturating_add(duration.as_millis() as i64)
        })
    }

    /// The leader has read `time` before the present, so a delay of either message only shortens the extension.
    pub(crate) fn handle_authorization_query(&mut self, context: &mut dyn Context, call: CallId, time: MonotonicTime) {
        let Some(CallOwner::Operation(operation)) = self.router.get_token(call) else { return };
        let duration = self.compute_authorization_deadline(operation) - context.get_time();
        if !duration.is_zero() {
            let deadline = MonotonicTime { time_us: time.time_us.saturating_add(duration.as_micros() as u64), ..time };
            self.router.send_follow_up(context, call, DataOperation::ExtendAuthorization { deadline });
        }
    }
}
