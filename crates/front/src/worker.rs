//! The event loop of one front thread. `connection` frames and authenticates a request and sends its reply. Between
//! those, `commands` runs it on the front, or `data` forwards it to a store under the checks of `session`.

pub mod continuation;
pub(crate) mod isolation;
mod session_checks;
mod shutdown;
mod store_heartbeats;

use crate::admission::{CONTROL_INTERVAL, FrontAdmission};
use crate::commands::activity::ListingSchedule;
use crate::commands::fail_point::FailPoint;
use crate::compatibility::ended_marks::EndedMarks;
use crate::compatibility::user_hashes::UserHashes;
use crate::connection::Connection;
use crate::connection::hello_stream::HelloStream;
use crate::connection::reply::ReplyEncoder;
use crate::connection::wire::MAX_MESSAGE_BYTES;
use crate::data::change_stream::StreamRequest;
use crate::data::cursors::CursorTable;
use crate::data::feed::FeedPacer;
use crate::data::forwarding::CallOutcome;
use crate::data::operation::Operation;
use crate::data::quarantine::Quarantine;
use crate::data::route_queries::RouteQueries;
use crate::fair_pool::FairPool;
use crate::metrics::FrontMetrics;
use crate::quota::Quota;
use crate::session::coordinator::SessionCoordinator;
use crate::session::lease_revocations::LeaseRevocations;
use crate::session::table::{SessionMap, SessionTable};
use crate::settings::FrontSettings;
use crate::slow_log::SlowLogLimiter;
use continuation::{Continuation, Continuations};
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_catalog::{DirectoryClient, DirectoryEvent, RouteCache};
use hearthdb_protocol::data::{DataOperation, TransactionId};
use hearthdb_protocol::message::{Message, Response};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::worker::{ConnectionId, Context, Event, Worker, WorkerStatus};
use hearthdb_routing::{CallOptions, Router};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use session_checks::SessionWaiter;
use shutdown::Shutdown;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// The `share_factor` of the memory pools: one account gets about half, which leaves space for others' large messages.
const MEMORY_SHARE_FACTOR: usize = 1;
/// The `share_factor` for connections and cursors: one account gets about four fifths.
const COUNT_SHARE_FACTOR: usize = 15;
/// The catalog executes changes of existing users even while it is overloaded, so the fronts bound its queue of them.
const MAX_USER_CHANGES: usize = 4096;
/// A message of any size must fit in a memory pool beside its reserve.
const MIN_MEMORY_POOL_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
pub const MISSING_PROOF_CAUSE: &str = "this front cannot reach the directories of a majority of regions, so it cannot \
                                   verify credentials; its region may be cut off";

/// The state that all workers of one front share.
pub struct SharedState {
    pub(crate) settings: FrontSettings,
    pub(crate) sessions: Arc<SessionMap>,
    routes: Arc<RouteCache>,
    lease_revocations: Arc<LeaseRevocations>,
    /// `ClaimOwner::front`, which the first worker draws.
    front_id: OnceLock<u32>,
    pub(crate) cursors: CursorTable,
    pub(crate) connection_quota: Quota,
    pub(crate) created_connection_count: AtomicI32,
    /// The workers that have not completed their shutdown.
    serving_worker_count: AtomicUsize,
    /// The authenticated connections. Its limit depends on the driver, so the first worker creates it.
    logins: OnceLock<Arc<FairPool>>,
    pub(crate) cursor_pool: Arc<FairPool>,
    pub(crate) request_memory: Arc<FairPool>,
    pub(crate) reply_memory: Arc<FairPool>,
    pub(crate) stream_memory: Arc<FairPool>,
    /// The changes of existing users that await the catalog, by sender.
    pub(crate) user_changes: Arc<FairPool>,
    pub(crate) feed_pacer: FeedPacer,
    pub(crate) quarantine: Quarantine,
    pub(crate) slow_log_limiter: SlowLogLimiter,
    pub(crate) listing_schedule: ListingSchedule,
    pub(crate) fail_point: Mutex<FailPoint>,
    /// Of the latest login that has failed temporarily.
    pub(crate) login_refusal_time: Mutex<Option<Instant>>,
    /// The names of the collections for which a user has got a version key of Mongoose, in any database.
    pub(crate) versioned_collections: UserHashes,
    /// The `appName`s with which a user has sent a mapper's bulk save in a transaction.
    pub(crate) bulk_saving_applications: UserHashes,
    pub(crate) ended_marks: EndedMarks,
    redirection: Arc<Mutex<isolation::Redirection>>,
}

impl SharedState {
    pub fn new(settings: FrontSettings) -> Arc<Self> {
        let create_memory_pool = |limit: usize| FairPool::new(limit.max(MIN_MEMORY_POOL_BYTES), MEMORY_SHARE_FACTOR);
        Arc::new(Self {
            sessions: Arc::default(),
            routes: Arc::default(),
            lease_revocations: Arc::default(),
            front_id: OnceLock::new(),
            cursors: CursorTable::default(),
            connection_quota: Quota::new(settings.options.max_connections),
            created_connection_count: AtomicI32::new(0),
            serving_worker_count: AtomicUsize::new(0),
            logins: OnceLock::new(),
            cursor_pool: FairPool::new(settings.options.max_cursors, COUNT_SHARE_FACTOR),
            request_memory: create_memory_pool(settings.options.max_request_memory_bytes),
            reply_memory: create_memory_pool(settings.options.max_reply_memory_bytes),
            stream_memory: create_memory_pool(settings.options.max_request_memory_bytes),
            user_changes: FairPool::new(MAX_USER_CHANGES, MEMORY_SHARE_FACTOR),
            feed_pacer: FeedPacer::default(),
            quarantine: Quarantine::default(),
            slow_log_limiter: SlowLogLimiter::default(),
            listing_schedule: ListingSchedule::default(),
            fail_point: Mutex::default(),
            login_refusal_time: Mutex::default(),
            versioned_collections: UserHashes::default(),
            bulk_saving_applications: UserHashes::default(),
            ended_marks: EndedMarks::default(),
            redirection: Arc::default(),
            settings,
        })
    }
}

/// The receiver of a call's result.
pub enum CallOwner {
    Directory,
    Operation(Box<Operation>),
    Stream(Box<StreamRequest>),
    Continuation(Continuation<Result<Response, CallError>>),
}

pub struct FrontWorker {
    pub(crate) shared: Arc<SharedState>,
    /// The time at which the current event or flush began.
    pub(crate) now: Instant,
    pub(crate) start_time: Instant,
    pub(crate) router: Router<CallOwner>,
    pub(crate) directory: DirectoryClient,
    pub(crate) route_queries: RouteQueries,
    pub(crate) sessions: SessionTable,
    pub(crate) coordinator: SessionCoordinator<SessionWaiter>,
    /// The `Statement::copy_token` of each staged database.
    pub(crate) copy_tokens: FxHashMap<DatabaseId, u64>,
    /// The idle sessions under which writes without a `txnNumber` are sent.
    pub(crate) internal_sessions: Vec<TransactionId>,
    pub(crate) connections: FxHashMap<ConnectionId, Box<Connection>>,
    pub(crate) hello_streams: FxHashMap<ConnectionId, HelloStream>,
    /// Connections that have had buffered input since the last maintenance.
    pub(crate) buffering_connections: FxHashSet<ConnectionId>,
    /// Connections that have buffered input and no request in progress.
    pub(crate) resumable_connections: Vec<ConnectionId>,
    /// Connections whose next message waits for `request_memory`.
    pub(crate) memory_waiters: Vec<ConnectionId>,
    /// A copy of `SharedState::logins`, whose limit is the effective `max_connections`.
    pub(crate) logins: Arc<FairPool>,
    pub(crate) continuations: Continuations,
    pub(crate) admission: FrontAdmission,
    next_control_time: Instant,
    next_maintenance_time: Instant,
    /// Only the first worker sends heartbeats.
    next_heartbeat_time: Option<Instant>,
    pub(crate) shutdown: Option<Shutdown>,
    pub(crate) isolation: isolation::IsolationMonitor,
    pub(crate) reply_encoder: ReplyEncoder,
    pub(crate) metrics: FrontMetrics,
}

impl FrontWorker {
    pub fn new(shared: Arc<SharedState>, context: &mut dyn Context) -> Self {
        shared.serving_worker_count.fetch_add(1, Ordering::AcqRel);
        let settings = &shared.settings;
        let now = context.get_time();
        let mut router = Router::new(settings.topology.clone());
        router.set_own_region(settings.region);
        let max_connection_count = settings.options.max_connections.min(context.get_max_client_count());
        let front_id = *shared.front_id.get_or_init(|| context.generate_random() as u32);
        Self {
            now,
            start_time: now,
            router,
            directory: DirectoryClient::new(settings.region, settings.topology.clone(), context.generate_random())
                .with_route_cache(shared.routes.clone()),
            route_queries: RouteQueries::new(settings.region, context.generate_random()),
            sessions: SessionTable::new(shared.sessions.clone(), shared.lease_revocations.clone(), settings),
            coordinator: SessionCoordinator::new(settings.region, front_id, context),
            copy_tokens: FxHashMap::default(),
            internal_sessions: Vec::new(),
            connections: FxHashMap::default(),
            hello_streams: FxHashMap::default(),
            buffering_connections: FxHashSet::default(),
            resumable_connections: Vec::new(),
            memory_waiters: Vec::new(),
            logins: shared.logins.get_or_init(|| FairPool::new(max_connection_count, COUNT_SHARE_FACTOR)).clone(),
            continuations: Continuations::default(),
            admission: FrontAdmission::new(&settings.options),
            next_control_time: now,
            next_maintenance_time: now,
            next_heartbeat_time: (context.get_address().worker == 0).then_some(now),
            shutdown: None,
            isolation: isolation::IsolationMonitor::new(Arc::clone(&shared.redirection)),
            reply_encoder: ReplyEncoder::new(),
            metrics: FrontMetrics::new(),
            shared,
        }
    }

    /// Handles directory events before any other completion, so that no reply relies on a proof whose revocations have
    /// not been applied. Returns whether there was anything to handle.
    fn handle_completions(&mut self, context: &mut dyn Context) -> bool {
        let mut has_progressed = false;
        self.prefetch_completions();
        loop {
            if let Some(event) = self.directory.poll_event() {
                self.handle_directory_event(context, event);
            } else if let Some(completion) = self.router.poll_completion() {
                match completion.token {
                    CallOwner::Directory => {
                        self.directory.handle_response(self.now, completion.call, completion.result)
                    }
                    CallOwner::Operation(operation) => {
                        let outcome = CallOutcome {
                            result: completion.result,
                            was_resent: completion.was_resent,
                            has_unacknowledged_delivery: completion.has_unacknowledged_delivery,
                            lost_leader_count: completion.lost_leader_count,
                            was_withheld: completion.was_withheld,
                        };
                        self.handle_call_result(context, operation, outcome)
                    }
                    CallOwner::Stream(stream) => {
                        stream.handle_response(self, context, completion.result, completion.was_withheld)
                    }
                    CallOwner::Continuation(continuation) => continuation(self, context, completion.result),
                }
            } else if let Some((operation, route)) = self.route_queries.poll_result() {
                self.follow_route(context, operation, route);
            } else if !self.resume_session_waiter(context) {
                return has_progressed;
            }
            has_progressed = true;
        }
    }

    /// Overlaps the CPU cache misses of a batch. The kernel's work on the sockets evicts a request's state between any two of
    /// its steps. Each pass follows one level of pointers.
    fn prefetch_completions(&self) {
        let operations = self.router.iterate_completed_tokens().filter_map(|owner| match owner {
            CallOwner::Operation(operation) => Some(&**operation),
            _ => None,
        });
        operations.clone().for_each(prefetch_memory);
        for operation in operations {
            self.connections.get(&operation.request.connection).map(Box::as_ref).map(prefetch_memory);
            operation.request.role.get_transaction().inspect(|number| self.sessions.prefetch_session(number.session));
        }
    }

    fn handle_directory_event(&mut self, context: &mut dyn Context, event: DirectoryEvent) {
        match event {
            DirectoryEvent::UserRevoked(user) => {
                self.connections.values_mut().for_each(|connection| connection.revoke_user(user.id));
                let is_revoked = |connection: &Connection| {
                    connection.revoked_user.as_ref().is_some_and(|revoked| revoked.id == user.id)
                };
                let revoked = self.connections.iter().filter(|(_, connection)| is_revoked(connection));
                Vec::from_iter(revoked.map(|(id, _)| *id)).into_iter().for_each(|id| self.cancel_abandoned_job(id));
                self.end_revoked_work(context, &user);
            }
            DirectoryEvent::UserUpdated(user) => {
                self.connections.values_mut().for_each(|connection| connection.update_user(&user));
            }
            DirectoryEvent::TopologyChanged(topology) => self.router.update_topology(context, &topology),
            DirectoryEvent::FencedShardsChanged(shards) => self.router.set_fenced_shards(shards),
            DirectoryEvent::RouteResolved { correlation_id, .. }
            | DirectoryEvent::UserResolved { correlation_id, .. }
            | DirectoryEvent::SchemaResolved { correlation_id, .. }
            | DirectoryEvent::Completed { correlation_id, .. } => {
                self.resume_directory_waiter(context, correlation_id, event)
            }
        }
    }

    /// A write or commit continues without its client, which may have sent it with `w: 0`. Nothing continues without its
    /// credential.
    fn cancel_abandoned_operations(&mut self) {
        // A call waits for a missing proof, without which it is not resent and its result is not revealed.
        let has_proof = true;
        self.router.expire_matching_calls(|owner| {
            let CallOwner::Operation(operation) = owner else { return false };
            let request = &operation.request;
            let connection = self.connections.get(&request.connection).map(Box::as_ref);
            (!request.kind.has_durable_effect() && connection.is_some_and(|connection| connection.is_closed))
                || crate::connection::reply::check_credential(self.now, request, connection, has_proof).is_err()
        });
    }

    fn run_maintenance(&mut self, context: &mut dyn Context) {
        let now = self.now;
        self.buffering_connections
            .retain(|id| self.connections.get(id).is_some_and(|connection| !connection.input.is_empty()));
        for (id, reason) in crate::connection::eviction::select_evicted_connections(
            now,
            &self.shared,
            self.logins.get_limit(),
            &self.connections,
            &self.buffering_connections,
        ) {
            self.close_connection(context, id, reason);
        }
        self.advance_hello_streams();
        self.send_store_heartbeats(context);
        self.shared.quarantine.sweep_candidates(now);
        self.shared.feed_pacer.sweep_users(now);
        self.cancel_abandoned_operations();
        self.refresh_slow_routes();
        self.sessions.sweep_sessions(now);
        self.reply_encoder.set_cluster_time(self.get_past_time_s(context.get_unix_time_ms()));
        let SharedState { settings, cursors, .. } = &*self.shared;
        let cursor_timeout = Duration::from_millis(settings.limits.cursor_idle_timeout_ms);
        cursors.entries.sweep_next_partition(|_, cursor| now - cursor.last_use_time <= cursor_timeout);
        self.metrics.cursors.set(cursors.entries.get_entry_count() as f64);
        self.metrics.sessions.set(self.shared.sessions.get_entry_count() as f64);
        self.metrics.connections.set(self.shared.connection_quota.get_used_amount() as f64);
        self.metrics.request_memory_bytes.set(self.shared.request_memory.get_usage() as f64);
        self.metrics.reply_memory_bytes.set(self.shared.reply_memory.get_usage() as f64);
        self.metrics.stream_memory_bytes.set(self.shared.stream_memory.get_usage() as f64);
        self.metrics.has_revocation_proof.set(u8::from(self.directory.has_revocation_proof(now)));
    }
}

impl Worker for FrontWorker {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        self.now = context.get_time();
        // Completions are handled in batches, at the next other event or flush.
        let is_message = matches!(event, Event::Message { .. });
        match event {
            Event::ClientData { connection, data } => self.handle_client_data(context, connection, data),
            Event::Message { message: Message::Response { call, response: Response::LongRunning, .. }, .. } => {
                self.router.record_long_run(call);
            }
            Event::Message {
                message: Message::Response { call, response: Response::AuthorizationQuery(time), .. },
                ..
            } => {
                self.handle_authorization_query(context, call, time);
            }
            Event::Message { from, message: Message::Session(message) } => {
                let (coordinator, mut environment) = self.borrow_coordinator(context);
                coordinator.handle_message(&mut environment, from, message);
            }
            Event::Message { message: Message::RouteReply(reply), .. } => {
                self.route_queries.handle_reply(&mut self.directory, reply);
            }
            Event::Message { from, message } => drop(self.router.handle_message(context, from, message)),
            Event::ClientConnected(connection) => self.accept_connection(context, connection),
            Event::ClientDisconnected(connection) => {
                self.release_connection(connection);
                self.cancel_abandoned_job(connection);
            }
            Event::PeerDisconnected(node) => {
                self.isolation.record_reset(self.now);
                self.router.handle_peer_disconnected(context, node)
            }
            Event::JobCompleted { job, output } => self.resume_job(context, job, output),
            Event::ShutdownRequested => self.start_shutdown(),
        }
        if !is_message {
            self.handle_completions(context);
        }
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        let now = context.get_time();
        self.now = now;
        self.handle_completions(context);
        if now >= self.next_maintenance_time {
            self.next_maintenance_time = now + MAINTENANCE_INTERVAL;
            self.run_maintenance(context);
        }
        if now >= self.next_control_time {
            self.next_control_time = now + CONTROL_INTERVAL;
            self.finish_control_interval(context);
            self.poll_memory_waiters(context);
            self.advance_shutdown(context);
        }
        let (coordinator, mut environment) = self.borrow_coordinator(context);
        coordinator.handle_tick(&mut environment);
        self.resume_due_continuations(context);
        for connection in std::mem::take(&mut self.resumable_connections) {
            self.process_buffered_input(context, connection);
        }
        self.handle_completions(context);
        while let Some(store) = self.sessions.releases.pop() {
            self.send_one_way(context, &store.route, DataOperation::Release { id: store.id, handle: store.handle });
        }
        self.send_waiting_operations(context);
        let directory_deadline = self.directory.flush(now, &mut |shard, request, timeout| {
            let options = CallOptions { timeout, expects_claim: hearthdb_catalog::expects_claim(&request) };
            self.router.start_call(context, shard, request, options, CallOwner::Directory)
        });
        let router_deadline = self.router.flush_with_filter(context, |owner| {
            let CallOwner::Operation(operation) = owner else { return true };
            let connection = self.connections.get(&operation.request.connection).map(Box::as_ref);
            crate::connection::reply::check_credential(
                now,
                &operation.request,
                connection,
                self.directory.has_revocation_proof(now),
            )
            .is_ok()
        });
        let has_proof = self.directory.has_revocation_proof(now);
        self.isolation.update_state(&self.router, self.shared.settings.region, has_proof, now);
        let region_map = self.router.get_region_map(self.shared.settings.region);
        let query_deadline = self.route_queries.flush_queries(context, region_map, now);
        let has_progressed = self.handle_completions(context);
        self.metrics.publish_counts();
        let (coordinator, mut environment) = self.borrow_coordinator(context);
        let session_deadline = coordinator.flush_messages(&mut environment);
        if has_progressed || !self.resumable_connections.is_empty() {
            return now;
        }
        let needs_control = !self.admission.is_idle() || !self.memory_waiters.is_empty() || self.shutdown.is_some();
        [
            self.continuations.get_next_deadline(),
            self.admission.get_deadline(),
            session_deadline,
            query_deadline,
            needs_control.then_some(self.next_control_time),
        ]
        .into_iter()
        .flatten()
        .fold(directory_deadline.min(router_deadline).min(self.next_maintenance_time), Instant::min)
    }

    fn get_status(&self) -> WorkerStatus {
        if let Some(reason) = self.router.get_failure().or(self.directory.get_failure()) {
            return WorkerStatus::Failed { reason: reason.into() };
        }
        match &self.shutdown {
            Some(_) if self.is_exiting() => WorkerStatus::Stopped,
            Some(_) => WorkerStatus::NotReady { reason: "the front is shutting down".into() },
            None if self.directory.has_revocation_proof(self.now) => WorkerStatus::Ready,
            None => WorkerStatus::NotReady { reason: MISSING_PROOF_CAUSE.into() },
        }
    }
}

pub fn generate_random_bytes<const LENGTH: usize>(context: &mut dyn Context) -> [u8; LENGTH] {
    std::array::from_fn(|_| context.generate_random() as u8)
}
