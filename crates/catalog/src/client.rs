//! A front worker's view of the catalog: cached entries, the revocation proof, and control commands.
//!
//! The worker offers every finished call to `handle_response`, calls `flush` after each batch of events, and then
//! drains `poll_event`. It must handle those events before it next trusts `has_revocation_proof`.

mod caches;
mod commands;
mod lookups;
mod proof;
mod route_cache;

pub use proof::{LOCAL_DIRECTORY_TIMEOUT, MAX_PROOF_AGE, POLL_INTERVAL};
pub use route_cache::RouteCache;

use caches::Caches;
use commands::Commands;
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_document::CommandError;
use hearthdb_protocol::catalog::{
    CatalogRequest, CatalogResponse, Command, CommandOrder, DirectoryResponse, EntryKey, Query, Reply, RevocationProof,
    Route, Schema, User,
};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::route_query::ReplicaRoutes;
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::topology::Topology;
use lookups::{Lookups, Purpose};
use proof::ProofTracker;
use rustc_hash::FxHashSet;
use std::sync::Arc;
use std::time::Duration;

/// Sends a request to a shard's leader, with a timeout. Exactly one confirmed response or error must follow.
pub type StartCall<'a> = dyn FnMut(ShardId, Request, Duration) -> CallId + 'a;

/// Returns whether the response to a request of the client needs term probes, which can then be sent with it.
pub fn expects_claim(request: &Request) -> bool {
    !matches!(request, Request::Catalog(CatalogRequest::Command { .. } | CatalogRequest::AwaitMove { .. }))
}

/// Matches an event to the call that caused it. Every id gets exactly one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CorrelationId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefreshReason {
    /// The home responded with `NotHere`. If the route is unchanged, a create or drop is in progress: the event is
    /// delayed, and the request can be sent again at once.
    NotHere,
    /// The home is unreachable. The response comes from the local directory, or from the cache if that lookup fails: if
    /// it is unchanged, reject the request.
    Unreachable,
}

/// In the results of lookups, `Ok(None)` means that the catalog confirmed that the name does not exist. An error
/// means that the directory lacks the name and the catalog could not be queried.
#[derive(Debug)]
pub enum DirectoryEvent {
    RouteResolved {
        correlation_id: CorrelationId,
        result: Result<Option<Route>, CommandError>,
    },
    UserResolved {
        correlation_id: CorrelationId,
        result: Result<Option<Arc<User>>, CommandError>,
    },
    SchemaResolved {
        correlation_id: CorrelationId,
        result: Result<Option<Schema>, CommandError>,
    },
    /// Ends `start_command` and `start_query`.
    Completed {
        correlation_id: CorrelationId,
        result: Result<Reply, CommandError>,
    },
    /// Has the user as it was before the revocation. Every `Arc<User>` with its id that the front holds, also in an unfinished login, is revoked.
    UserRevoked(Arc<User>),
    /// The user changed without a revocation. The front must replace every `Arc<User>` that has this id.
    UserUpdated(Arc<User>),
    TopologyChanged(Arc<Topology>),
    /// The front must send no request to these shards, and may send requests to all others.
    FencedShardsChanged(Vec<ShardId>),
}

/// A discarded entry costs one more delivery of a write.
const MAX_VERIFIED_HOME_COUNT: usize = 200_000;

pub struct DirectoryClient {
    caches: Caches,
    lookups: Lookups,
    commands: Commands,
    proof: ProofTracker,
    correlation_id_count: u64,
    has_found_other_cluster: bool,
    /// The databases whose homes have responded during the current outage of a region, and so are not in that region.
    verified_homes: FxHashSet<DatabaseId>,
}

impl DirectoryClient {
    /// `client_id` must be random for each start of each worker.
    pub fn new(region: RegionId, topology: Topology, client_id: u64) -> Self {
        Self {
            caches: Caches::new(topology),
            lookups: Lookups::default(),
            commands: Commands::new(client_id),
            proof: ProofTracker::new(region),
            correlation_id_count: 0,
            has_found_other_cluster: false,
            verified_homes: FxHashSet::default(),
        }
    }

    /// Shares `routes` with the other workers of the front.
    pub fn with_route_cache(mut self, routes: Arc<RouteCache>) -> Self {
        self.caches.routes = routes;
        self
    }

    pub fn get_topology(&self) -> &Topology {
        &self.caches.topology
    }

    /// Returns whether the front may serve. Check it when a request arrives, and again before the reply.
    #[inline]
    pub fn has_revocation_proof(&self, now: Instant) -> bool {
        now < self.proof.expiry_time && !self.has_found_other_cluster
    }

    /// Returns a time that is at most `MAX_PROOF_AGE` after the return of every revocation that the front does not know.
    pub fn get_proof_expiry_time(&self) -> Instant {
        self.proof.expiry_time
    }

    /// Returns the reason if the front's caches and sessions belong to another cluster, so that its process must exit.
    pub fn get_failure(&self) -> Option<&'static str> {
        self.has_found_other_cluster.then_some(
            "the stores hold the data of another cluster than the one that this front has served; start the front again",
        )
    }

    /// Returns whether the cached route of `database` may hide a move into an unreachable region. `has_outage` says
    /// whether there is one.
    pub fn needs_home_check(&mut self, database: DatabaseId, has_outage: bool) -> bool {
        if !has_outage && !self.verified_homes.is_empty() {
            self.verified_homes = FxHashSet::default();
        }
        has_outage && !self.verified_homes.contains(&database)
    }

    pub fn record_verified_home(&mut self, database: DatabaseId) {
        if self.verified_homes.len() >= MAX_VERIFIED_HOME_COUNT {
            self.verified_homes.clear();
        }
        self.verified_homes.insert(database);
    }

    pub fn get_cached_route(&self, name: &str) -> Option<Route> {
        self.caches.routes.get_route(name)
    }

    /// The client reports changes of the user for as long as the caller holds the `Arc`.
    pub fn get_cached_user(&mut self, name: &str) -> Option<Arc<User>> {
        self.caches.get_user(name)
    }

    pub fn get_cached_schema(&mut self, name: &str) -> Option<&Schema> {
        self.caches.schemas.get(name)
    }

    pub fn resolve_route(&mut self, name: &str) -> CorrelationId {
        self.start_lookup(EntryKey::Route(name.to_owned()), Purpose::Resolve)
    }

    pub fn resolve_user(&mut self, name: &str) -> CorrelationId {
        self.start_lookup(EntryKey::User(name.to_owned()), Purpose::Resolve)
    }

    pub fn resolve_schema(&mut self, name: &str) -> CorrelationId {
        self.start_lookup(EntryKey::Schema(name.to_owned()), Purpose::Resolve)
    }

    /// Looks for a route that is newer than `failed_route`. Ends with `RouteResolved`.
    pub fn refresh_route(&mut self, name: &str, failed_route: &Route, reason: RefreshReason) -> CorrelationId {
        self.start_lookup(EntryKey::Route(name.to_owned()), Purpose::Refresh(failed_route.clone(), reason))
    }

    /// Caches the response to a `RouteQuery` for `names`. Returns the usable routes in that order, or an empty list.
    pub fn merge_replica_routes<'a>(
        &mut self,
        names: impl Iterator<Item = &'a str>,
        routes: ReplicaRoutes,
    ) -> Vec<Option<Route>> {
        self.caches.merge_replica_routes(names, routes)
    }

    /// Records a store's `DataResponse::Moved`.
    pub fn record_redirect(&mut self, name: &str, database: DatabaseId, home: Home) {
        self.caches.routes.update_route(name, |route| {
            let is_newer = route.database == database && route.home.epoch < home.epoch;
            Some(if is_newer { Route { home, ..route } } else { route })
        });
    }

    /// Returns random values that no other cluster has, oldest first. Each leader of the catalog adds one.
    pub fn iterate_history_nonces(&self) -> impl Iterator<Item = u64> {
        self.caches.history.iterate_starts().map(|start| start.nonce).filter(|nonce| *nonce != 0)
    }

    /// Returns a position that the catalog has reached.
    pub fn get_catalog_position(&self) -> u64 {
        self.proof.get_position()
    }

    /// The command's client must still be waiting. The reply may be `Resubmit`.
    pub fn start_command(&mut self, now: Instant, command: Command) -> CorrelationId {
        self.resubmit_command(now, CommandOrder::from_position(self.proof.get_position()), command)
    }

    /// The command's client must have been waiting after the catalog reached `order`.
    pub fn resubmit_command(&mut self, now: Instant, order: CommandOrder, command: Command) -> CorrelationId {
        let correlation_id = self.allocate_correlation_id();
        self.commands.start_command(now, correlation_id, self.proof.get_generation(now), order, command);
        correlation_id
    }

    pub fn start_query(&mut self, now: Instant, query: Query) -> CorrelationId {
        let correlation_id = self.allocate_correlation_id();
        self.commands.start_query(now, correlation_id, query);
        correlation_id
    }

    /// Returns a time that the wall clocks of a majority of a directory's voters have reached, or 0 if none is known.
    pub fn get_majority_time_ms(&self, now: Instant) -> i64 {
        self.proof.get_majority_time_ms(now)
    }

    /// Returns whether `call` was started by `flush` and has not finished.
    pub fn owns_call(&self, call: CallId) -> bool {
        self.proof.owns_call(call) || self.lookups.owns_call(call) || self.commands.owns_call(call)
    }

    /// Ignores a call that the client does not own.
    pub fn handle_response(&mut self, now: Instant, call: CallId, mut result: Result<Response, CallError>) {
        if let Ok(Response::Directory(response)) = &result
            && let DirectoryResponse::Entries { history, .. }
            | DirectoryResponse::Proof(RevocationProof { history, .. }) = response
        {
            if self.caches.history.conflicts_with(history) {
                self.has_found_other_cluster = true;
                result = Err(CallError::OutcomeUnknown);
            } else if self.caches.follow_history(history).is_err() {
                self.proof.expiry_time = Instant::default();
            }
        }
        if self.proof.owns_call(call) {
            self.proof.handle_response(now, call, result.ok(), &mut self.caches, &mut self.lookups);
        } else if self.lookups.owns_call(call) {
            self.lookups.handle_response(now, call, result.ok(), &mut self.caches);
        } else {
            if let Ok(Response::Catalog(CatalogResponse::CommandCompleted { result: outcome, position })) = result {
                self.proof.record_position(position);
                result = Ok(Response::Catalog(CatalogResponse::Completed(outcome)));
            }
            self.commands.handle_response(now, call, result, &mut self.caches);
        }
    }

    /// Sends queued requests. Returns the time by which it must be called again.
    pub fn flush(&mut self, now: Instant, start_call: &mut StartCall<'_>) -> Instant {
        let proof_deadline = self.proof.flush(now, &self.caches, start_call);
        let lookup_deadline = self.lookups.flush(now, self.proof.get_directory(), &mut self.caches, start_call);
        let command_deadline = self.commands.flush(now, &mut self.caches, start_call);
        lookup_deadline.into_iter().chain(command_deadline).fold(proof_deadline, Instant::min)
    }

    pub fn poll_event(&mut self) -> Option<DirectoryEvent> {
        self.caches.events.pop_front()
    }

    fn start_lookup(&mut self, key: EntryKey, purpose: Purpose) -> CorrelationId {
        let correlation_id = self.allocate_correlation_id();
        self.lookups.start_lookup(key, correlation_id, purpose, &mut self.caches);
        correlation_id
    }

    fn allocate_correlation_id(&mut self) -> CorrelationId {
        self.correlation_id_count += 1;
        CorrelationId(self.correlation_id_count)
    }
}
