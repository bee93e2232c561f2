//! Dispatches the requests of a transaction in the order in which the kernel has received them.
//!
//! Their connections may belong to different workers, and a large request takes several reads and a job. So a request
//! of a driver that can send several at once waits
//! 1. until every worker has read from the connections that had input when the request was read,
//! 2. for its user's earlier messages whose remainder is in the kernel, because their session is still unknown,
//! 3. for the earlier requests of its session.

use super::connection::Login;
use super::reply::ClientRequest;
use super::{FrontWorker, SharedState};
use crate::command::{SessionId, TransactionRole};
use crate::sessions::compute_poll_interval;
use crate::sharded_map::ShardedMap;
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::worker::{ConnectionId, Context};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Bounds the first two waits.
const EARLIER_INPUT_TIMEOUT: Duration = Duration::from_secs(1);

/// The session is `None` for the messages that have been read only in part.
type QueueKey = (UserId, Option<SessionId>);

/// Has no empty queue.
pub type ArrivalQueues = ShardedMap<QueueKey, ArrivalQueue>;

#[derive(Default)]
pub struct ArrivalQueue {
    positions: BTreeSet<ArrivalPosition>,
    ticket_count: u64,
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
}

impl ArrivalTicket {
    fn new(shared: &Arc<SharedState>, key: QueueKey, receive_time_ns: u64) -> Self {
        let position = shared.arrival_queues.update_partition(&key, |queues| {
            let queue = queues.entry(key).or_default();
            queue.ticket_count += 1;
            let position = ArrivalPosition { receive_time_ns, serial: queue.ticket_count };
            queue.positions.insert(position);
            position
        });
        Self { shared: shared.clone(), key, position }
    }

    /// Returns whether an earlier request of the session may lack its ticket.
    fn has_unread_predecessor(&self, context: &mut dyn Context, request: &ClientRequest) -> bool {
        !context.poll_input_barrier(request.arrival_time)
            || get_first_position(&self.shared, (self.key.0, None))
                .is_some_and(|position| position.receive_time_ns < self.position.receive_time_ns)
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

impl FrontWorker {
    /// Called after each read from the connection `id` that was appended to its input buffer.
    pub(super) fn update_input_ticket(&mut self, context: &mut dyn Context, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_reading = connection.request.is_none() && !connection.is_waiting_for_memory;
        let missing_length =
            connection.input.get_message_length().unwrap_or(0).saturating_sub(connection.input.get_length());
        if let Login::Active(user) = &connection.login
            && is_reading
            && connection.driver.has_concurrent_requests()
            && (1..=context.get_max_unread_length(id)).contains(&missing_length)
        {
            let create_ticket = || ArrivalTicket::new(&self.shared, (user.id, None), connection.receive_time_ns);
            connection.input_ticket.get_or_insert_with(create_ticket);
        } else {
            connection.input_ticket = None;
        }
    }

    /// Returns `None` if the order needs no protection. Otherwise the ticket must be passed to `dispatch_in_order`.
    pub(super) fn record_arrival(
        &self,
        request: &ClientRequest,
        role: TransactionRole,
        needs_job: bool,
    ) -> Option<ArrivalTicket> {
        let needs_queue = needs_job || request.driver.has_concurrent_requests();
        let number =
            role.get_transaction().filter(|_| needs_queue || self.shared.arrival_queues.get_entry_count() > 0)?;
        let connection = self.connections.get(&request.connection)?;
        let Login::Active(user) = &connection.login else { return None };
        let key = (user.id, Some(number.session));
        (needs_queue || get_first_position(&self.shared, key).is_some())
            .then(|| ArrivalTicket::new(&self.shared, key, connection.receive_time_ns))
    }

    pub(super) fn dispatch_in_order(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        arrival: Option<ArrivalTicket>,
        dispatch: impl FnOnce(&mut Self, &mut dyn Context) + 'static,
    ) {
        let Some(ticket) = &arrival else { return dispatch(self, context) };
        let elapsed = self.now - request.arrival_time;
        let awaits_input = request.driver.has_concurrent_requests() && elapsed < EARLIER_INPUT_TIMEOUT;
        // A message gets its session's ticket before it loses its user's, so the queues must be read in this order.
        if (awaits_input && ticket.has_unread_predecessor(context, &request))
            || get_first_position(&self.shared, ticket.key) != Some(ticket.position)
        {
            self.continuations.await_time(self.now + compute_poll_interval(0, elapsed), move |worker, context| {
                worker.dispatch_in_order(context, request, arrival, dispatch)
            });
            return;
        }
        dispatch(self, context);
    }
}
