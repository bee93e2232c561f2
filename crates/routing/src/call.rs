//! The state of one call.

use crate::route::Route;
use hearthdb_base::{Address, Instant, NodeId};
use hearthdb_protocol::data::{DataOperation, DataRequest};
use hearthdb_protocol::message::{CallId, Channel, Message, Request, Response};
use hearthdb_protocol::placement::PlacementRequest;
use hearthdb_protocol::probe::TermClaim;
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::worker::Context;
use std::time::Duration;

/// A leader may hold a request for seconds. A resend to the same leader guards against a lost message, and shows that
/// the caller still waits.
const FIRST_RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(4);
/// A part of a move or of a feed can take seconds on a slow link or in its target's queue, and its duplicate would delay the next one.
const BULK_RESEND_INTERVAL: Duration = Duration::from_secs(14);
/// How long a replaced leader that has not crashed gets to respond with `NotLeader`, before it counts as lost.
const REDIRECT_TIMEOUT: Duration = Duration::from_millis(250);
/// An exiting process closes its sockets one by one, so its followers can elect a leader before the caller's connection
/// is reset. A reset within this time of the resend counts as a crash. A later one is the timeout of an unresponsive
/// peer.
const LATE_RESET_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    /// The call fails up to 50 ms later than this.
    pub timeout: Duration,
    /// Sends the term probes in parallel with the request. Without it, a response that has a `TermClaim` is still
    /// confirmed, at the cost of one more round trip.
    pub expects_claim: bool,
}

/// The end of a call.
#[derive(Debug)]
pub struct Completion<T> {
    pub call: CallId,
    /// The value that was passed to `Router::start_call`.
    pub token: T,
    /// A response is already confirmed.
    pub result: Result<Response, CallError>,
    /// The request was sent more than once.
    pub was_resent: bool,
    /// A leader may have accepted a delivery other than the acknowledged one.
    pub has_unacknowledged_delivery: bool,
    /// The leaders that crashed while they held the request, or were replaced while they ran it for long.
    pub lost_leader_count: u8,
    /// The call failed because `lost_leader_count` reached the value of `Router::limit_leader_losses`.
    pub was_withheld: bool,
}

pub(crate) struct UnconfirmedClaim {
    pub responder: NodeId,
    pub claim: TermClaim,
}

pub(crate) struct Call<T> {
    pub token: T,
    /// Always a `Message::Request`.
    pub message: Message,
    pub route_index: usize,
    pub start_time: Instant,
    pub deadline: Instant,
    /// The node that is believed to hold the request. `None` while the call waits for a leader.
    pub recipient: Option<NodeId>,
    /// Final once the call has completed. Before that, it may hold the response that came with `unconfirmed`.
    pub result: Result<Response, CallError>,
    pub unconfirmed: Option<UnconfirmedClaim>,
    /// `NotLeader` hints followed since the last tick.
    pub redirect_count: u8,
    /// The term in which the last recipient is known to have led, until it responds.
    pub holder_term: Option<u64>,
    /// That recipient has crashed or reported a long run. A leader that merely becomes unresponsive proves nothing:
    /// most of the requests that it seems to hold were sent after it had failed.
    pub is_quarantine_candidate: bool,
    pub max_lost_leader_count: Option<u8>,
    pub is_withheld: bool,
    /// A leader may have accepted the last delivery.
    pub is_accepted: bool,
    /// The same for an earlier delivery.
    was_accepted: bool,
    /// When the call first found its recipient replaced while `is_quarantine_candidate` was set.
    replacement_time: Option<Instant>,
    /// The last leader that was replaced without a response or a reset while it held the request, and the time of the
    /// resend.
    pub unresponsive_holder: Option<(NodeId, Instant)>,
    lost_leader_count: u8,
    send_count: u32,
    last_send_time: Instant,
}

impl<T> Call<T> {
    pub fn new(token: T, message: Message, route_index: usize, now: Instant, timeout: Duration) -> Box<Self> {
        Box::new(Self {
            token,
            message,
            route_index,
            start_time: now,
            deadline: now + timeout,
            recipient: None,
            result: Err(CallError::NotSent),
            unconfirmed: None,
            redirect_count: 0,
            holder_term: None,
            is_quarantine_candidate: false,
            max_lost_leader_count: None,
            is_withheld: false,
            is_accepted: false,
            was_accepted: false,
            replacement_time: None,
            unresponsive_holder: None,
            lost_leader_count: 0,
            send_count: 0,
            last_send_time: now,
        })
    }

    pub fn send_request(&mut self, context: &mut dyn Context, route: &Route, node: NodeId, now: Instant) {
        if now > self.last_send_time
            && let Message::Request {
                request: Request::Data(request) | Request::AuthorizedData { request, .. }, ..
            } = &mut self.message
        {
            request.operation.add_wait(now - self.last_send_time);
        }
        context.send_message(route.get_address(node), &self.message);
        self.recipient = Some(node);
        self.unresponsive_holder.take_if(|(holder, _)| *holder == node);
        (self.result, self.unconfirmed, self.replacement_time) = (Err(CallError::OutcomeUnknown), None, None);
        self.send_count += 1;
        self.was_accepted |= std::mem::replace(&mut self.is_accepted, true);
        self.last_send_time = now;
        self.update_holder_term(route);
    }

    pub fn await_confirmation(&mut self, claim: UnconfirmedClaim) {
        (self.unconfirmed, self.holder_term, self.unresponsive_holder) = (Some(claim), None, None);
    }

    /// The first recipient is a guess, which a probe may show to be the leader only after the request was sent.
    pub fn update_holder_term(&mut self, route: &Route) {
        if let Some((term, leader)) = route.last_known_leadership
            && self.recipient == Some(leader)
            && self.unconfirmed.is_none()
            && term > route.crashed_term
        {
            self.holder_term.get_or_insert(term);
        }
    }

    /// Returns whether a resend must wait, because a probe can show a planned transfer before the old leader's
    /// `NotLeader` arrives and clears `is_quarantine_candidate`.
    pub fn should_await_redirect(&mut self, route: &Route, now: Instant) -> bool {
        let known_term = route.last_known_leadership.map_or(0, |(term, _)| term);
        self.is_quarantine_candidate
            && self.holder_term.is_some_and(|term| route.crashed_term < term && term < known_term)
            && now - *self.replacement_time.get_or_insert(now) < REDIRECT_TIMEOUT
    }

    /// Called before a resend. Sets `is_withheld` if the request must not reach another leader.
    pub fn count_lost_leader(&mut self, route: &Route, now: Instant) {
        let known_term = route.last_known_leadership.map_or(0, |(term, _)| term);
        if self.holder_term.take_if(|term| *term < known_term).is_none() {
            return;
        }
        if std::mem::take(&mut self.is_quarantine_candidate) {
            self.add_lost_leader();
        } else {
            self.unresponsive_holder = self.recipient.map(|holder| (holder, now));
        }
    }

    /// Called when the connection to `node` is reset. Sets `is_withheld` if the resent request must be cancelled.
    pub fn record_reset(&mut self, route: &Route, node: NodeId, now: Instant) {
        if self.recipient == Some(node) {
            self.update_holder_term(route);
            self.is_quarantine_candidate |= self.holder_term.is_some();
        } else if let Some((_, resend_time)) = self.unresponsive_holder.take_if(|(holder, _)| *holder == node)
            && now - resend_time < LATE_RESET_TIMEOUT
        {
            self.add_lost_leader();
        }
    }

    fn add_lost_leader(&mut self) {
        self.lost_leader_count = self.lost_leader_count.saturating_add(1);
        self.is_withheld = self.max_lost_leader_count.is_some_and(|max_count| self.lost_leader_count >= max_count);
    }

    /// Tells the node that holds a data request to stop working on it.
    pub fn send_cancellation(&self, context: &mut dyn Context) {
        if let Message::Request { call, .. } = self.message {
            self.send_follow_up(context, DataOperation::Cancel { call });
        }
    }

    /// Sends `operation` under the call's id to the node that holds its data request.
    pub fn send_follow_up(&self, context: &mut dyn Context, operation: DataOperation) {
        if let (Some(node), &Message::Request { call, shard, ref request }) = (self.recipient, &self.message)
            && let Request::Data(request) | Request::AuthorizedData { request, .. } = request
        {
            let request = Request::Data(DataRequest { operation, ..*request });
            context.send_message(Address { node, worker: shard.worker }, &Message::Request { call, shard, request });
        }
    }

    pub fn is_resend_due(&self, now: Instant) -> bool {
        let interval = match self.message.get_channel() {
            Channel::Interactive => (FIRST_RESEND_INTERVAL * self.send_count).min(MAX_RESEND_INTERVAL),
            Channel::Bulk => BULK_RESEND_INTERVAL,
        };
        now - self.last_send_time >= interval
    }

    /// Returns whether a replica that knows no leader responds to the request itself.
    pub fn is_servable_without_leader(&self) -> bool {
        matches!(self.message, Message::Request { request: Request::Placement(PlacementRequest::Describe), .. })
    }

    pub fn get_error(&self) -> CallError {
        if self.send_count == 0 { CallError::NotSent } else { CallError::OutcomeUnknown }
    }

    #[inline]
    pub fn into_completion(self) -> Completion<T> {
        let Message::Request { call, .. } = self.message else { unreachable!("a call holds a request") };
        assert!(self.result.is_err() || self.send_count > 0, "call {call:?} has a response, but was never sent");
        Completion {
            call,
            token: self.token,
            has_unacknowledged_delivery: self.was_accepted || (self.is_accepted && self.result.is_err()),
            result: self.result,
            was_resent: self.send_count > 1,
            lost_leader_count: self.lost_leader_count,
            was_withheld: self.is_withheld,
        }
    }
}
