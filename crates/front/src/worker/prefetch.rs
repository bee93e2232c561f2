//! Overlaps the CPU cache misses of a batch of events. The kernel's work on the sockets evicts a request's state between
//! any two of its steps. Each pass follows one level of pointers, for all events.

use super::{CallOwner, FrontWorker};
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::worker::Event;

pub fn prefetch_events(worker: &FrontWorker, events: &[Event<'_>]) {
    let calls = events.iter().filter_map(|event| match event {
        Event::Message { message: Message::Response { call, .. }, .. } => Some(*call),
        _ => None,
    });
    calls.clone().for_each(|call| worker.router.prefetch_call(call));
    let operations = calls.filter_map(|call| match worker.router.get_token(call)? {
        CallOwner::Operation(operation) => Some(&**operation),
        _ => None,
    });
    operations.clone().for_each(prefetch_memory);
    for operation in operations {
        worker.connections.get(&operation.request.connection).inspect(|connection| prefetch_memory(&***connection));
        operation.session.inspect(|session| worker.sessions.prefetch_session(operation.user.id, *session));
    }

    let connections = events.iter().filter_map(|event| match event {
        Event::ClientData { connection, .. } => worker.connections.get(connection).map(|connection| &**connection),
        _ => None,
    });
    connections.clone().for_each(prefetch_memory);
    for (user, session) in connections.filter_map(|connection| connection.last_session) {
        worker.sessions.prefetch_session(user, session);
    }
}
