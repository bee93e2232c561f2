//! Dispatches the requests of a transaction in the order in which the kernel has received them.
//!
//! Their connections may belong to different workers, and a large request takes several reads and a job. So a request
//! of a driver that can send several at once waits
//! 1. until every worker has read from the connections that had input when the request was read,
//! 2. for its user's earlier messages whose remainder is in the kernel, unless they are known to be no statements,
//! 3. for the earlier requests of its session, including one that its connection has read behind writes with `w: 0`.
//!
//! # Invariants
//! - No request is dispatched before an earlier one of its open transaction. If their order is unknown, or the first two
//!   waits time out, the transaction is aborted first.
//! - The second wait does not depend on a client: a user's first unread message may exceed its share of the memory.

use super::input_buffer::BufferedMessage;
use super::reply::ClientRequest;
use super::wire::{HEADER_BYTES, split_length_prefixed};
use super::{Login, is_unacknowledged};
use crate::commands::parser::{SessionId, TransactionRole, find_transaction_role};
use crate::session::table::compute_poll_interval;
use crate::sharded_map::ShardedMap;
use crate::worker::{FrontWorker, SharedState};
use hearthdb_base::Instant;
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::worker::{ConnectionId, Context, UNKNOWN_RECEIVE_TIME_NS};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Bounds the first two waits. It exceeds the 10 s after which stalled uploads lose their memory.
const EARLIER_INPUT_TIMEOUT: Duration = Duration::from_secs(15);
/// The header and the flags precede a message's first section.
const FIRST_SECTION_OFFSET: usize = HEADER_BYTES + size_of::<u32>();

/// The session is `None` for the messages that have been read only in part.
type QueueKey = (UserId, Option<SessionId>);

/// Has no empty queue.
pub type ArrivalQueues = ShardedMap<QueueKey, ArrivalQueue>;

#[derive(Default)]
pub struct ArrivalQueue {
    positions: BTreeSet<ArrivalPosition>,
    ticket_count: u64,
    /// The requests up to here omit the second wait, because one with `is_first_unread_message` has had this position.
    /// It holds memory that the messages for which they would wait may need.
    cleared_position: Option<ArrivalPosition>,
    /// A request has been dispatched although another one may have arrived earlier.
    has_lost_order: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ArrivalPosition {
    receive_time_ns: u64,
    serial: u64,
}

/// Leaves its queue when it is dropped.
pub struct ArrivalTicket {
    shared: Arc<SharedState>,
    key: QueueKey,
    position: ArrivalPosition,
    creation_time: Instant,
}

/// A request's ticket in the queue of its session.
pub struct RequestArrival {
    ticket: ArrivalTicket,
    role: TransactionRole,
}

impl ArrivalTicket {
    fn new(shared: &Arc<SharedState>, key: QueueKey, receive_time_ns: u64, now: Instant) -> Self {
        let position = shared.arrival_queues.update_partition(&key, |queues| {
            let queue = queues.entry(key).or_default();
            queue.ticket_count += 1;
            let position = ArrivalPosition { receive_time_ns, serial: queue.ticket_count };
            queue.positions.insert(position);
            position
        });
        Self { shared: shared.clone(), key, position, creation_time: now }
    }

    fn update_queue<R>(&self, update: impl FnOnce(&mut ArrivalQueue) -> R) -> R {
        self.shared
            .arrival_queues
            .update_partition(&self.key, |queues| update(queues.get_mut(&self.key).expect("a ticket keeps its queue")))
    }

    fn is_first(&self) -> bool {
        get_first_position(&self.shared, self.key) == Some(self.position)
    }

    /// Returns whether another request of the session may have arrived earlier, although this one is the first.
    fn has_unknown_order(&self) -> bool {
        self.position.receive_time_ns == UNKNOWN_RECEIVE_TIME_NS
            && (get_first_position(&self.shared, (self.key.0, None)).is_some()
                || self.update_queue(|queue| queue.positions.len() > 1))
    }

    /// Returns whether an earlier request of the session may lack its ticket.
    fn has_unread_predecessor(&self, context: &mut dyn Context, request: &ClientRequest) -> bool {
        !context.poll_input_barrier(request.arrival_time)
            || (get_first_position(&self.shared, (self.key.0, None))
                .is_some_and(|position| position.receive_time_ns < self.position.receive_time_ns)
                && self.update_queue(|queue| queue.cleared_position < Some(self.position)))
    }
}

impl Drop for ArrivalTicket {
    fn drop(&mut self) {
        self.shared.arrival_queues.update_partition(&self.key, |queues| {
            let queue = queues.get_mut(&self.key).expect("a ticket keeps its queue");
            queue.positions.remove(&self.position);
            if queue.positions.is_empty() {
                queues.remove(&self.key);
            }
        });
    }
}

fn get_first_position(shared: &SharedState, key: QueueKey) -> Option<ArrivalPosition> {
    if shared.arrival_queues.get_entry_count() == 0 {
        return None;
    }
    shared.arrival_queues.update_partition(&key, |queues| queues.get(&key)?.positions.first().copied())
}

/// Returns whether the input that starts with `prefix` may include a statement of a transaction. Most drivers send a write's
/// command before its documents. Any message can follow one that expects no reply.
pub fn may_include_statement(prefix: &[u8]) -> bool {
    let Some([0, body @ ..]) = prefix.get(FIRST_SECTION_OFFSET..) else { return true };
    is_unacknowledged(prefix) || split_length_prefixed(body).is_err() || !has_no_transaction(&[prefix])
}

fn has_no_transaction(blocks: &[&[u8]]) -> bool {
    find_transaction_role(blocks).is_some_and(|role| role.get_transaction().is_none())
}

impl FrontWorker {
    /// Called whenever the buffered or the unread input of the connection `id` has changed.
    pub(crate) fn update_input_ticket(&mut self, context: &mut dyn Context, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_reading =
            (!connection.input.is_empty() || connection.follows_unacknowledged_write) && connection.can_read_message();
        let message_length = connection.input.get_message_length().unwrap_or(HEADER_BYTES);
        let missing_length = message_length.saturating_sub(connection.input.get_length());
        if let Login::Active(user) = &connection.login
            && is_reading
            && connection.is_outside_transaction != Some(true)
            && connection.driver.has_concurrent_requests()
            && (1..=context.get_max_unread_length(id)).contains(&missing_length)
            && may_include_statement(connection.input.get_first_block())
        {
            // The ticket of the previous message is dropped only after its successor exists.
            let time_ns = connection.receive_time_ns;
            if connection.input_ticket.as_ref().is_none_or(|ticket| ticket.position.receive_time_ns != time_ns) {
                connection.input_ticket = Some(ArrivalTicket::new(&self.shared, (user.id, None), time_ns, self.now));
            }
        } else {
            connection.input_ticket = None;
        }
    }

    /// Drops the ticket of a message that waits for memory, if a temporary copy of its remainder shows that it belongs to no
    /// transaction. Node.js sends the session's fields last. Returns the number of copied bytes.
    pub(crate) fn inspect_unread_message(&mut self, context: &mut dyn Context, id: ConnectionId) -> usize {
        let Some(connection) = self.connections.get_mut(&id) else { return 0 };
        let input = &connection.input;
        let missing_length = input.get_message_length().unwrap_or(0).saturating_sub(input.get_length());
        if connection.input_ticket.is_none() || connection.is_outside_transaction.is_some() || missing_length == 0 {
            return 0;
        }
        connection.is_outside_transaction = Some(false);
        let Some(remainder) = context.peek_client_input(id, missing_length) else { return 0 };
        let blocks = Vec::from_iter(input.iter_blocks().chain([&remainder[..]]));
        if blocks[0].len() >= FIRST_SECTION_OFFSET && !is_unacknowledged(blocks[0]) && has_no_transaction(&blocks) {
            (connection.is_outside_transaction, connection.input_ticket) = (Some(true), None);
        }
        missing_length
    }

    /// Called for a connection that waits for memory, which stalled uploads or the requests behind it may hold.
    pub(crate) fn prioritize_first_unread_message(&mut self, context: &mut dyn Context, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let Some(ticket) = &connection.input_ticket else { return };
        connection.is_first_unread_message |= context.poll_input_barrier(ticket.creation_time) && ticket.is_first();
        if connection.is_first_unread_message {
            connection.input.request_priority();
        }
    }

    /// Returns `None` if the order needs no protection. Otherwise the ticket must be passed to `dispatch_in_order`.
    pub(crate) fn record_arrival(
        &self,
        request: &ClientRequest,
        role: TransactionRole,
        needs_job: bool,
    ) -> Option<RequestArrival> {
        let needs_queue = needs_job || request.driver.has_concurrent_requests();
        Some(RequestArrival { ticket: self.create_session_ticket(request.connection, role, needs_queue)?, role })
    }

    /// Returns the ticket that holds the position of `message` while it waits on the connection `id`.
    pub(crate) fn record_queued_arrival(&self, id: ConnectionId, message: &BufferedMessage) -> Option<ArrivalTicket> {
        self.create_session_ticket(id, find_transaction_role(&message.blocks)?, true)
    }

    fn create_session_ticket(
        &self,
        id: ConnectionId,
        role: TransactionRole,
        needs_queue: bool,
    ) -> Option<ArrivalTicket> {
        let number =
            role.get_transaction().filter(|_| needs_queue || self.shared.arrival_queues.get_entry_count() > 0)?;
        let connection = self.connections.get(&id)?;
        let Login::Active(user) = &connection.login else { return None };
        let key = (user.id, Some(number.session));
        let ticket = (needs_queue || get_first_position(&self.shared, key).is_some())
            .then(|| ArrivalTicket::new(&self.shared, key, connection.receive_time_ns, self.now))?;
        if connection.is_first_unread_message {
            ticket.update_queue(|queue| queue.cleared_position = queue.cleared_position.max(Some(ticket.position)));
        }
        Some(ticket)
    }

    /// Makes the dispatch of `request`, and of every other request of its open transaction, fail with a retryable error.
    fn abort_unordered_transaction(&mut self, request: &ClientRequest, role: TransactionRole) {
        let login = self.connections.get(&request.connection).map(|connection| &connection.login);
        let (Some(Login::Active(user)), Some(number)) = (login, role.get_transaction()) else { return };
        if let TransactionRole::First(_) = role {
            let _ = self.sessions.advance_session(self.now, user, number, Some(Arc::default()));
        }
        self.sessions.abort_transaction(user.id, number);
    }

    pub(crate) fn dispatch_in_order(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        arrival: Option<RequestArrival>,
        dispatch: impl FnOnce(&mut Self, &mut dyn Context) + 'static,
    ) {
        let Some(RequestArrival { ticket, role }) = &arrival else { return dispatch(self, context) };
        let elapsed = self.now - request.arrival_time;
        // A message gets its session's ticket before it loses its user's, so the queues must be read in this order.
        let awaits_input = request.driver.has_concurrent_requests() && ticket.has_unread_predecessor(context, &request);
        if (awaits_input && elapsed < EARLIER_INPUT_TIMEOUT) || !ticket.is_first() {
            self.continuations.await_time(self.now + compute_poll_interval(0, elapsed), move |worker, context| {
                worker.dispatch_in_order(context, request, arrival, dispatch)
            });
            return;
        }
        let is_unordered = awaits_input || ticket.has_unknown_order();
        if ticket.update_queue(|queue| {
            queue.has_lost_order |= is_unordered;
            queue.has_lost_order
        }) {
            self.abort_unordered_transaction(&request, *role);
        }
        dispatch(self, context);
    }
}
