//! Queries data shards whether they hold a database, for a change of a route that the catalog has lost.
//!
//! A deletion in the feed does not say which database it removed, and a creation does not say whether the database
//! still exists. Only its home knows.

use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Bounds how long an unavailable shard keeps a returning region from serving.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Present,
    Absent,
    /// The home has not responded within `QUERY_TIMEOUT`.
    Unknown,
}

struct Query {
    database: DatabaseId,
    route_epoch: u64,
    home: Home,
    deadline: Instant,
}

#[derive(Default)]
pub struct PresenceQueries {
    /// By database and route epoch. `None` while the query is in progress.
    results: FxHashMap<(DatabaseId, u64), Option<Presence>>,
    unsent_queries: Vec<Query>,
    calls: FxHashMap<CallId, Query>,
}

impl PresenceQueries {
    /// Returns `None` until the query, which the first call starts, has ended.
    pub fn query_presence(&mut self, route: &Route, now: Instant) -> Option<Presence> {
        let route_epoch = route.home.epoch;
        *self.results.entry((route.database, route_epoch)).or_insert_with(|| {
            let deadline = now + QUERY_TIMEOUT;
            self.unsent_queries.push(Query { database: route.database, route_epoch, home: route.home, deadline });
            None
        })
    }

    pub fn send_queries(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        for query @ Query { database, route_epoch, home, deadline } in self.unsent_queries.drain(..) {
            if now >= deadline {
                self.results.insert((database, route_epoch), Some(Presence::Unknown));
                continue;
            }
            let request = LifecycleRequest { database, operation: LifecycleOperation::Describe { epoch: home.epoch } };
            self.calls.insert(context.start_call(home.shard, Request::Lifecycle(request), deadline - now), query);
        }
    }

    /// Ignores a `call` that `send_queries` has not started.
    pub fn handle_response(&mut self, call: CallId, response: Option<&Response>) {
        let Some(query) = self.calls.remove(&call) else { return };
        let presence = match response {
            Some(Response::Lifecycle(LifecycleResponse::Described(_))) => Presence::Present,
            Some(Response::Lifecycle(LifecycleResponse::NotHere)) => Presence::Absent,
            Some(&Response::Lifecycle(LifecycleResponse::Moved(home))) => {
                return self.unsent_queries.push(Query { home, ..query });
            }
            _ => return self.unsent_queries.push(query),
        };
        self.results.insert((query.database, query.route_epoch), Some(presence));
    }
}
