//! Selects the connections that hold memory or a connection slot that others need.

use super::{Connection, Login};
use crate::fair_pool::{Account, Pressure};
use crate::worker::SharedState;
use hearthdb_base::Instant;
use hearthdb_protocol::worker::ConnectionId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::time::Duration;

/// While a smaller account is starved, the largest one may take this long to send a request or to read a reply.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The same while only accounts above their shares wait.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies while connections are scarce. Drivers' monitoring connections never authenticate, and get a reply every 10 s.
const UNAUTHENTICATED_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// While connections are exhausted, a new one has this long to send its first request, and to log in.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the connections to close, each with the value of the `reason` label of its metric. `buffering_connections` has
/// all those with buffered input. Unless memory or connections are scarce, no other one is visited.
pub fn select_evicted_connections(
    now: Instant,
    shared: &SharedState,
    max_connection_count: usize,
    connections: &FxHashMap<ConnectionId, Box<Connection>>,
    buffering_connections: &FxHashSet<ConnectionId>,
) -> Vec<(ConnectionId, &'static str)> {
    let message_timeout = Duration::from_millis(shared.settings.options.message_timeout_ms);
    let connection_count = shared.connection_quota.get_used_amount();
    let is_nearly_full = connection_count > max_connection_count / 4 * 3;
    let (request_pressure, reply_pressure) =
        (shared.request_memory.get_pressure(now), shared.reply_memory.get_pressure(now));
    let find_reason = |connection: &Connection| {
        let unsent_reply = connection.unsent_reply.as_ref();
        if unsent_reply.is_some_and(|reply| is_evicted(reply_pressure, reply.get_account(), now - reply.send_time)) {
            return Some("reply_memory");
        }
        let age = now - connection.last_progress_time;
        // A connection that the front has paused yields only to a smaller account.
        let request_pressure =
            request_pressure.filter(|pressure| pressure.has_starved_account || !connection.is_waiting_for_memory);
        match &connection.login {
            _ if connection.request.is_some() => None,
            _ if age > message_timeout && !connection.input.is_empty() => Some("message_timeout"),
            _ if is_evicted(
                request_pressure,
                connection.input.get_account(),
                now - connection.last_resume_time.max(connection.last_progress_time),
            ) =>
            {
                Some("request_memory")
            }
            Login::None | Login::Revoked if age > UNAUTHENTICATED_IDLE_TIMEOUT && is_nearly_full => {
                Some("unauthenticated_idle")
            }
            _ => None,
        }
    };
    let find_eviction = |id: &ConnectionId| Some((*id, find_reason(connections.get(id)?)?));
    let mut evictions: Vec<_> = match is_nearly_full || request_pressure.or(reply_pressure).is_some() {
        true => connections.keys().filter_map(find_eviction).collect(),
        false => buffering_connections.iter().filter_map(find_eviction).collect(),
    };
    let excess_count = connection_count.saturating_sub(max_connection_count - max_connection_count / 16);
    if excess_count > 0 && evictions.is_empty() {
        let candidates = list_unauthenticated_connections(now, connections).into_iter().take(excess_count);
        evictions.extend(candidates.map(|id| (id, "unauthenticated_flood")));
    }
    evictions
}

fn is_evicted(pressure: Option<Pressure>, account: Option<Account>, age: Duration) -> bool {
    pressure.is_some_and(|pressure| {
        let timeout = if pressure.has_starved_account { STARVATION_TIMEOUT } else { CONTENTION_TIMEOUT };
        account == Some(pressure.largest_account) && age > timeout
    })
}

/// Lists those that have sent nothing first, then the newest: drivers' monitoring connections predate a flood.
fn list_unauthenticated_connections(
    now: Instant,
    connections: &FxHashMap<ConnectionId, Box<Connection>>,
) -> Vec<ConnectionId> {
    let mut candidates = Vec::new();
    for (id, connection) in connections {
        let has_sent_request = connection.request_count > 0;
        let timeout = if has_sent_request { LOGIN_TIMEOUT } else { FIRST_REQUEST_TIMEOUT };
        if !matches!(connection.login, Login::Active(_))
            && !connection.is_closed
            && now - connection.open_time > timeout
        {
            candidates.push((has_sent_request, Reverse(connection.open_time), *id));
        }
    }
    candidates.sort_unstable();
    candidates.into_iter().map(|(.., id)| id).collect()
}
