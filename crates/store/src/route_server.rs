//! Serves the fronts' route queries on every worker, from a snapshot that the directory's worker publishes at each
//! tick.
//!
//! # Invariants
//! - A view is published only from an intact, recovered replica that knows a leader.
//! - No view is read or kept for more than a tick beyond `MAX_VIEW_AGE`, so it delays no erasure.

use crate::host::{JobOwner, ReplicaHost};
use hearthdb_base::{Address, Instant, Job, JobClass, JobOutput, ShardId};
use hearthdb_catalog::RouteTable;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::route_query::{ReplicaRoutes, RouteQuery, RouteReply};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{ReadError, ReadMode, Snapshot};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;

const MAX_VIEW_AGE: Duration = Duration::from_secs(1);
/// Further queries that need the disk are rejected, and their fronts query the directory's leader.
const MAX_JOB_COUNT: usize = 256;

struct RouteView {
    table: RouteTable,
    entries: Arc<dyn Snapshot>,
    applied_index: u64,
    expiry_time: Instant,
}

/// Shared by the workers of a store.
#[derive(Clone, Default)]
pub struct SharedRouteView(Arc<Mutex<Option<Arc<RouteView>>>>);

/// The output of a job: the reply to send, if it has run a query.
type JobReply = Option<(Address, RouteReply)>;

pub(crate) struct RouteServer {
    view: SharedRouteView,
    job_count: usize,
    found_routes: Counter,
}

fn build_reply(id: u64, result: Result<ReplicaRoutes, ReadError>) -> RouteReply {
    RouteReply { id, routes: result.ok().map(Box::new) }
}

impl RouteServer {
    pub fn new(view: SharedRouteView) -> Self {
        Self { view, job_count: 0, found_routes: counter!("hearthdb_store_found_routes_total") }
    }

    /// `is_installing` tells whether a snapshot is replacing the data of a shard.
    pub fn handle_tick(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        is_installing: impl Fn(ShardId) -> bool,
    ) {
        let (shard, now) = (ShardId::for_directory(host.region), context.get_time());
        if shard.worker != host.address.worker || shard == ShardId::CATALOG {
            return;
        }
        let is_current = host
            .replication
            .get_probe_result(shard)
            .is_some_and(|probe_result| probe_result.is_recovered && probe_result.leader.is_some());
        let replica =
            host.replicas.get(&shard).filter(|replica| is_current && !replica.is_corrupt && !is_installing(shard));
        let previous_view = self.find_view(now);
        let view = replica.map(|replica| replica.applied_index).and_then(|applied_index| {
            let unchanged_view = previous_view.as_ref().filter(|view| view.applied_index == applied_index);
            let table = unchanged_view.map(|view| view.table.clone()).or_else(|| self.read_table(context, host, shard));
            let Some(table) = table else { return previous_view.clone() };
            let entries = host.engine.get_snapshot(shard, table.get_keyspace());
            Some(Arc::new(RouteView { table, entries, applied_index, expiry_time: now + MAX_VIEW_AGE }))
        });
        *self.view.0.lock() = view;
    }

    pub fn handle_query(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        from: Address,
        query: RouteQuery,
    ) {
        let RouteQuery { id, region, names } = query;
        let Some(view) = self.find_view(context.get_time()).filter(|_| region == host.region) else {
            return self.send_reply(context, from, RouteReply { id, routes: None });
        };
        let find_routes = move |mode| view.table.find_routes(&*view.entries, &names, mode);
        match find_routes(ReadMode::NonBlocking) {
            Err(ReadError::WouldBlock | ReadError::Pending) if self.job_count < MAX_JOB_COUNT => {
                self.spawn_job(context, host, move || Some((from, build_reply(id, find_routes(ReadMode::Blocking)))));
            }
            result => self.send_reply(context, from, build_reply(id, result)),
        }
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, output: JobOutput) {
        self.job_count -= 1;
        if let Some((address, reply)) = *output.downcast::<JobReply>().expect("spawn_job fixes the type of the output")
        {
            self.send_reply(context, address, reply);
        }
    }

    fn send_reply(&self, context: &mut dyn Context, to: Address, reply: RouteReply) {
        let found_count = reply.routes.as_ref().map_or(0, |routes| routes.routes.iter().flatten().count());
        self.found_routes.increment(found_count as u64);
        context.send_message(to, &Message::RouteReply(reply));
    }

    fn find_view(&self, now: Instant) -> Option<Arc<RouteView>> {
        self.view.0.lock().clone().filter(|view| now < view.expiry_time)
    }

    /// If the read would block, a job loads the rows into the cache for a later tick.
    fn read_table(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) -> Option<RouteTable> {
        let metadata = host.engine.get_snapshot(shard, RouteTable::get_metadata_keyspace());
        let result = RouteTable::read_table(&*metadata, ReadMode::NonBlocking);
        if matches!(result, Err(ReadError::WouldBlock | ReadError::Pending)) && self.job_count < MAX_JOB_COUNT {
            self.spawn_job(context, host, move || {
                RouteTable::read_table(&*metadata, ReadMode::Blocking).ok().and(None)
            });
        }
        result.ok()
    }

    fn spawn_job(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        run: impl FnOnce() -> JobReply + Send + 'static,
    ) {
        self.job_count += 1;
        host.spawn_job(context, Job::new(JobClass::Read, run), JobOwner::RouteServer);
    }
}
