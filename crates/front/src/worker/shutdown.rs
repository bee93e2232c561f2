//! Graceful shutdown.
//!
//! `ShutdownInProgress` makes a driver drop its connections to the front, which would fail the transactions that are
//! pinned to it. So new work is held until those have ended, and only then rejected, which sends it to another front.
//!
//! The held requests occupy a driver's pool, so it needs new connections, also for those transactions. The front accepts
//! them until its exit, because a driver keeps selecting a front that refuses them while its monitor stays connected.
//!
//! Further requests may wait in a full pool. PyMongo and Node.js mishandle them when `ShutdownInProgress` or the exit
//! clears that pool. So they get a code that only ends the selection of this front, and the exit awaits those requests.

use super::FrontWorker;
use crate::commands::control::find_control_handler;
use crate::commands::parser::{Command, is_hello};
use crate::compatibility::driver::DriverProperties;
use crate::connection::reply::ClientRequest;
use crate::failure::{Failure, RequestKind};
use hearthdb_base::Instant;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::worker::Context;
use std::sync::atomic::Ordering;
use std::time::Duration;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// The drain continues for at most this long while a transaction that has written keeps sending statements.
const MAX_DRAIN_EXTENSION: Duration = Duration::from_secs(8);
/// The part of `DRAIN_TIMEOUT` that is left to a transaction that had to wait for admission.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(1500);
/// After this time without a rejection, no more requests wait in the pools that the rejections have kept.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// Such requests postpone the exit by at most this long after `DRAIN_TIMEOUT`.
const MAX_POOL_EXTENSION: Duration = Duration::from_secs(2);

pub struct Shutdown {
    deadline: Instant,
    deferred_requests: Vec<(ClientRequest, Failure)>,
    /// The rejected statements whose replies await the registration of their transactions' aborts, which has a timeout.
    rejected_requests: Vec<ClientRequest>,
    /// The requests that wait in a driver's pool may arrive until then.
    min_exit_time: Instant,
    has_drain_ended: bool,
    is_complete: bool,
}

impl Shutdown {
    pub fn has_ended_admission(&self, now: Instant) -> bool {
        now + MIN_DRAIN_DURATION >= self.deadline
    }
}

impl FrontWorker {
    pub(crate) fn start_shutdown(&mut self) {
        let deadline = self.now + DRAIN_TIMEOUT;
        self.shutdown.get_or_insert(Shutdown {
            deadline,
            deferred_requests: Vec::new(),
            rejected_requests: Vec::new(),
            min_exit_time: self.now,
            has_drain_ended: false,
            is_complete: false,
        });
    }

    /// Returns whether all workers have completed their shutdown. None exits earlier, because the end of a stream of
    /// `hello` makes a driver close its idle connections, which another worker would take for lost replies.
    pub(crate) fn is_exiting(&self) -> bool {
        self.shutdown.is_some() && self.shared.serving_worker_count.load(Ordering::Acquire) == 0
    }

    /// Returns whether `request` is a `hello` whose connection must close, which keeps its driver away from a stopping front.
    ///
    /// During the drain that is the handshake of a new monitor. A pooled connection announces its login in its handshake.
    /// After the drain the front acts as if it had exited, except for the pools whose requests it awaits.
    pub(crate) fn should_refuse_hello(&self, request: &ClientRequest, command: &Command<'_>) -> bool {
        let Some(shutdown) = self.shutdown.as_ref().filter(|_| is_hello(command.name)) else { return false };
        let has_field = |name: &&str| matches!(command.body.get(name), Ok(Some(_)));
        let is_pooled = ["saslSupportedMechs", "speculativeAuthenticate"].iter().any(has_field);
        if !shutdown.has_drain_ended {
            return request.serial == 1 && !is_pooled;
        }
        !is_pooled || DriverProperties::from_handshake(&command.body).is_none_or(|driver| !driver.mishandles_pool_clear)
    }

    /// Returns whether `request` is new work that will be rejected, after `DRAIN_TIMEOUT` at the latest.
    pub(crate) fn defer_until_shutdown(
        &mut self,
        request: &ClientRequest,
        user: UserId,
        command: &Command<'_>,
    ) -> bool {
        let Some(shutdown) = &mut self.shutdown else { return false };
        let is_new_work = !matches!(request.kind, RequestKind::LaterStatement | RequestKind::TransactionEnd)
            // Several statements of one transaction can have `startTransaction`.
            && !command.role.get_transaction().is_some_and(|number| self.sessions.has_transaction(user, number))
            && !matches!(command.name, "getMore" | "killCursors");
        let build_failure = || match find_control_handler(command.name) {
            Some(_) => Failure::for_control_shutdown(request.kind),
            None => Failure::for_shutdown(request.kind),
        };
        shutdown.deferred_requests.extend(is_new_work.then(|| (*request, build_failure())));
        is_new_work
    }

    pub(crate) fn advance_shutdown(&mut self, context: &mut dyn Context) {
        let Some(shutdown) = &mut self.shutdown else { return };
        self.coordinator.announce_stop();
        let request_count = self.connections.values().filter(|connection| connection.request.is_some()).count();
        let is_drained =
            request_count == shutdown.deferred_requests.len() && self.sessions.count_transactions_in_progress() == 0;
        let has_timed_out = self.now >= shutdown.deadline + MAX_DRAIN_EXTENSION
            || (self.now >= shutdown.deadline && !self.sessions.has_recent_writer(self.now, DRAIN_TIMEOUT));
        let had_drain_ended = shutdown.has_drain_ended;
        shutdown.has_drain_ended |= is_drained || has_timed_out;
        let mut rejected_requests = std::mem::take(&mut shutdown.rejected_requests);
        if shutdown.has_drain_ended || self.now >= shutdown.deadline {
            let mut deferred_requests = std::mem::take(&mut shutdown.deferred_requests);
            for (_, failure) in deferred_requests.iter_mut().filter(|(request, _)| request.driver.mishandles_pool_clear)
            {
                failure.error.code = ErrorCode::NotPrimaryOrSecondary;
                shutdown.min_exit_time = (self.now + POOL_IDLE_TIMEOUT).min(shutdown.deadline + MAX_POOL_EXTENSION);
            }
            for (request, failure) in deferred_requests {
                self.send_failure(context, &request, failure);
                // Requests that arrive after the drain must not postpone the exit.
                rejected_requests.extend((!had_drain_ended).then_some(request));
            }
        }
        rejected_requests.retain(|request| self.find_connection(request).is_some());
        let Some(shutdown) = &mut self.shutdown else { return };
        if shutdown.has_drain_ended
            && rejected_requests.is_empty()
            && self.now >= shutdown.min_exit_time
            && !std::mem::replace(&mut shutdown.is_complete, true)
        {
            self.shared.serving_worker_count.fetch_sub(1, Ordering::AcqRel);
        }
        shutdown.rejected_requests = rejected_requests;
    }
}
