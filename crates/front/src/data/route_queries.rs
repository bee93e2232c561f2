//! Takes the misses of the route cache to one worker of one directory replica, which each front worker draws at random.
//! An operation that gets no route there queries the directory's leader.

use super::operation::Operation;
use hearthdb_base::{Address, Instant, RegionId, ShardId};
use hearthdb_catalog::DirectoryClient;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::RegionMap;
use hearthdb_protocol::route_query::{RouteQuery, RouteReply};
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Bounds the time for which one query occupies a store's worker.
const MAX_QUERY_NAME_COUNT: usize = 64;
const QUERY_TIMEOUT: Duration = Duration::from_millis(15);
/// Another recipient is drawn after a timeout or a rejection, and after this time, so that a new replica gets its
/// share.
const RECIPIENT_LIFETIME: Duration = Duration::from_secs(10);

struct SentQuery {
    deadline: Instant,
    operations: VecDeque<Box<Operation>>,
}

pub struct RouteQueries {
    region: RegionId,
    last_id: u64,
    /// With the time until which it is used.
    recipient: Option<(Address, Instant)>,
    unsent_operations: VecDeque<Box<Operation>>,
    /// By id, and so by deadline.
    sent_queries: BTreeMap<u64, SentQuery>,
    results: VecDeque<(Box<Operation>, Option<Route>)>,
}

/// A store has a worker for each shard of `map`.
fn draw_recipient(context: &mut dyn Context, map: &RegionMap, region: RegionId) -> Option<Address> {
    let voters = &map.get_shard(ShardId::for_directory(region))?.voters;
    let node = voters[(context.generate_random() as usize).checked_rem(voters.len())?];
    let shard = map.shards.keys().nth(context.generate_random() as usize % map.shards.len())?;
    Some(Address { node, worker: shard.worker })
}

impl RouteQueries {
    pub fn new(region: RegionId, random: u64) -> Self {
        Self {
            region,
            last_id: random >> 1,
            recipient: None,
            unsent_operations: VecDeque::new(),
            sent_queries: BTreeMap::new(),
            results: VecDeque::new(),
        }
    }

    /// `poll_result` returns `operation` within `QUERY_TIMEOUT` of the next flush.
    pub fn add_operation(&mut self, operation: Box<Operation>) {
        self.unsent_operations.push_back(operation);
    }

    /// Returns an operation with its route, or with `None` if it must query the directory's leader.
    pub fn poll_result(&mut self) -> Option<(Box<Operation>, Option<Route>)> {
        self.results.pop_front()
    }

    pub fn handle_reply(&mut self, directory: &mut DirectoryClient, RouteReply { id, routes }: RouteReply) {
        let Some(SentQuery { operations, .. }) = self.sent_queries.remove(&id) else { return };
        let names = operations.iter().map(|operation| &*operation.database_name);
        let routes = routes.map(|routes| directory.merge_replica_routes(names, *routes)).unwrap_or_default();
        if routes.is_empty() {
            self.recipient = None;
        }
        let mut routes = routes.into_iter();
        self.results.extend(operations.into_iter().map(|operation| (operation, routes.next().flatten())));
    }

    /// `map` is that of the front's region. Returns the time by which it must be called again.
    pub fn flush_queries(
        &mut self,
        context: &mut dyn Context,
        map: Option<&RegionMap>,
        now: Instant,
    ) -> Option<Instant> {
        while let Some(entry) = self.sent_queries.first_entry().filter(|entry| entry.get().deadline <= now) {
            self.results.extend(entry.remove().operations.into_iter().map(|operation| (operation, None)));
            self.recipient = None;
        }
        while !self.unsent_operations.is_empty() {
            let Some(address) = self.select_recipient(context, map, now) else {
                self.results.extend(self.unsent_operations.drain(..).map(|operation| (operation, None)));
                break;
            };
            let name_count = self.unsent_operations.len().min(MAX_QUERY_NAME_COUNT);
            let operations = VecDeque::from_iter(self.unsent_operations.drain(..name_count));
            let names = operations.iter().map(|operation| operation.database_name.to_string()).collect();
            self.last_id += 1;
            context.send_message(
                address,
                &Message::RouteQuery(RouteQuery { id: self.last_id, region: self.region, names }),
            );
            self.sent_queries.insert(self.last_id, SentQuery { deadline: now + QUERY_TIMEOUT, operations });
        }
        self.sent_queries.first_key_value().map(|(_, query)| query.deadline)
    }

    fn select_recipient(
        &mut self,
        context: &mut dyn Context,
        map: Option<&RegionMap>,
        now: Instant,
    ) -> Option<Address> {
        if self.recipient.is_none_or(|(_, expiry_time)| expiry_time <= now) {
            self.recipient =
                draw_recipient(context, map?, self.region).map(|address| (address, now + RECIPIENT_LIFETIME));
        }
        self.recipient.map(|(address, _)| address)
    }
}
