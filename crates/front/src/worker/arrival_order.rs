//! Keeps a transaction's requests from overtaking a large one that a job is still parsing.

use super::FrontWorker;
use super::connection::Login;
use super::reply::ClientRequest;
use crate::command::{SessionId, TransactionRole};
use crate::sessions::{StatementQueue, Ticket, compute_poll_interval};
use crate::sharded_map::ShardedMap;
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::worker::Context;

/// Has a session only while one of its requests is being parsed, or waits behind one.
pub type ArrivalQueues = ShardedMap<(UserId, SessionId), StatementQueue>;

pub struct ArrivalTicket {
    key: (UserId, SessionId),
    ticket: Ticket,
}

impl FrontWorker {
    /// Returns `None` if the order needs no protection. Otherwise the ticket must be passed to `dispatch_in_order`.
    pub(super) fn record_arrival(
        &self,
        request: &ClientRequest,
        role: TransactionRole,
        needs_job: bool,
    ) -> Option<ArrivalTicket> {
        let queues = &self.shared.arrival_queues;
        let number = role.get_transaction().filter(|_| needs_job || queues.get_entry_count() > 0)?;
        let Login::Active(user) = &self.connections.get(&request.connection)?.login else { return None };
        let key = (user.id, number.session);
        queues.update_partition(&key, |queues| {
            let queue = if needs_job { queues.entry(key).or_default() } else { queues.get_mut(&key)? };
            Some(ArrivalTicket { key, ticket: queue.add_ticket() })
        })
    }

    pub(super) fn dispatch_in_order(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        arrival: Option<ArrivalTicket>,
        dispatch: impl FnOnce(&mut Self, &mut dyn Context) + 'static,
    ) {
        let Some(ArrivalTicket { key, ticket }) = arrival else { return dispatch(self, context) };
        if self.shared.arrival_queues.update_partition(&key, |queues| queues[&key].get_first_ticket()) != Some(ticket) {
            let poll_time = self.now + compute_poll_interval(0, self.now - request.arrival_time);
            self.continuations.await_time(poll_time, move |worker, context| {
                worker.dispatch_in_order(context, request, arrival, dispatch)
            });
            return;
        }
        dispatch(self, context);
        self.shared.arrival_queues.update_partition(&key, |queues| {
            queues.entry(key).and_modify(|queue| queue.remove_ticket(ticket));
            if queues[&key].get_first_ticket().is_none() {
                queues.remove(&key);
            }
        });
    }
}
