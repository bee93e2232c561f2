//! Serves the `aggregate` and the `getMore`s of a change stream.
//!
//! The stream's state is its command and its position, which only the front's cursor table has. Each read carries both to
//! the current leader, so a failover or a move only delays a batch. The reads bypass `forwarding`, because one that waits
//! for a commit is neither load for admission control nor a sign of a stale route.
//!
//! # Invariants
//! - The cursor's position advances only together with a reply. A request that ends otherwise closes the cursor.
//! - After its first batch, a stream reads only that database, and not a later one of the same name.
//! - No call waits at a leader for longer than `MAX_WAIT`. The credential is checked before each call and before the reply.

use super::cursors::{Cursor, StreamCursor};
use super::empty_database::run_on_empty_database;
use super::feed::{continue_feed, open_feed};
use super::quarantine::QuarantineDecision;
use super::stream_memory::{copy_stream_command, reserve_stream_memory};
use crate::authorization::is_reserved_database;
use crate::commands::arguments::Arguments;
use crate::commands::control::find_last_drop;
use crate::commands::parser::{Command, SessionId};
use crate::connection::reply::ClientRequest;
use crate::connection::reply_memory::MIN_CHARGED_REPLY_BYTES;
use crate::connection::wire::get_elements;
use crate::failure::{Failure, RESUMABLE_CHANGE_STREAM_ERROR};
use crate::fair_pool::{Account, Charge};
use crate::origin::Origin;
use crate::worker::{CallOwner, FrontWorker};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId, Instant, ShardId};
use hearthdb_catalog::{CorrelationId, RefreshReason};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{self, Role, Route, STAGED_NAME_PREFIX, User};
use hearthdb_protocol::data::{CursorPosition, DataOperation, DataRequest, DataResponse, Home, Statement};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::worker::Context;
use hearthdb_query::{ChangeBatch, ChangeRequest, CollectionNames, DroppedDatabase, ResumeToken, StatementContext};
use hearthdb_routing::CallOptions;
use std::sync::Arc;
use std::time::Duration;

/// Every read sends the command again.
const MAX_COMMAND_BYTES: usize = 1 << 20;
const DEFAULT_AWAIT_TIME_MS: u64 = 1000;
/// Less than the router's resend interval.
const MAX_WAIT: Duration = Duration::from_millis(900);
/// An empty batch is returned this much early, instead of starting another call.
const MIN_FURTHER_WAIT: Duration = Duration::from_millis(150);
/// After its wait, a call has this time to respond before the directory is queried for a newer home. It doubles with
/// each outstanding call, so that a slow read can finish.
const FIRST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// What a name takes beyond its length: its `String`, and the rounding of its allocation.
const NAME_OVERHEAD_BYTES: usize = size_of::<String>() + 16;
/// In the route of a cursor whose database is dropped. Every real home has a positive epoch.
pub(super) const NO_HOME: Home = Home { shard: ShardId::CATALOG, epoch: 0 };

/// What the cursor of a change stream keeps between its batches.
#[derive(Clone)]
pub struct StreamState {
    statement: Statement,
    /// `None` before the first batch.
    position: Option<ResumeToken>,
    collections: Arc<(CollectionNames, Option<Charge>)>,
    /// Empty until the database's shard has reported its drop.
    history_end: Vec<u8>,
}

/// One `aggregate` or `getMore` in progress.
pub struct StreamRequest {
    request: ClientRequest,
    user: Arc<User>,
    session: Option<SessionId>,
    database_name: Arc<str>,
    /// `None` until a token or a batch has bound the stream to one database.
    database: Option<DatabaseId>,
    /// The dropped database of a `startAfter`, whose successor the first batch must read.
    predecessor: Option<DatabaseId>,
    /// The latest one that was tried.
    route: Option<Route>,
    state: StreamState,
    is_first: bool,
    batch_size: usize,
    /// An empty batch is returned from then on.
    await_deadline: Instant,
    response_timeout: Duration,
}

/// Drivers resume a stream after an error with this label, on any front.
pub(super) fn build_resumable_failure(message: String) -> Failure {
    Failure {
        labels: &[RESUMABLE_CHANGE_STREAM_ERROR],
        ..Failure::new(ErrorCode::FailedToSatisfyReadPreference, message)
    }
}

pub(super) fn build_stream_failure(error: CommandError) -> Failure {
    let is_fatal = matches!(error.code, ErrorCode::ChangeStreamFatalError | ErrorCode::ChangeStreamHistoryLost);
    Failure { error, labels: if is_fatal { &["NonResumableChangeStreamError"] } else { &[] } }
}

pub(super) fn check_stream_command(request: &ClientRequest, command: &[u8], max_bytes: usize) -> Result<(), Failure> {
    if request.transaction.is_some() {
        return Err(Failure::new(
            ErrorCode::OperationNotSupportedInTransaction,
            "$changeStream cannot run in a transaction",
        ));
    }
    if command.len() > max_bytes {
        let message = format!("the change stream's command has {} bytes; the limit is {max_bytes}", command.len());
        return Err(Failure::new(ErrorCode::InvalidLength, message));
    }
    Ok(())
}

/// Returns the batch size of a `getMore`, and the time from which it returns an empty batch.
pub(super) fn start_get_more(
    worker: &mut FrontWorker,
    request: &ClientRequest,
    command: &Command<'_>,
) -> (Result<usize, CommandError>, Instant) {
    // For a change stream, `maxTimeMS` only limits the wait for an event.
    let active = worker.find_connection(request).and_then(|connection| connection.request.as_mut());
    active.and_then(|active| active.max_time_timer.take()).inspect(|timer| worker.continuations.cancel_timer(*timer));
    let await_time_ms =
        Some(command.generic.max_time_ms).filter(|time_ms| *time_ms > 0).unwrap_or(DEFAULT_AWAIT_TIME_MS);
    let batch_size = Arguments(&command.body).get_optional::<u32>("batchSize");
    let batch_size = batch_size.map(|size| if let Some(size @ 1..) = size { size as usize } else { usize::MAX });
    (batch_size, request.arrival_time + Duration::from_millis(await_time_ms.min(i32::MAX as u64)))
}

/// Returns the reason why `request` may neither continue nor reveal a batch.
pub(super) fn check_stream_request(
    worker: &mut FrontWorker,
    request: &ClientRequest,
    user: &User,
    cursor_id: i64,
    is_first: bool,
) -> Result<(), Failure> {
    worker.recheck_credential(request).map_err(|failure| match failure.error.code {
        ErrorCode::Unauthorized => failure,
        _ => build_resumable_failure(failure.error.message),
    })?;
    if !worker.is_client_waiting(request)
        || !(is_first || worker.shared.cursors.renew_cursor(user.id, cursor_id, worker.now))
    {
        return Err(Failure::new(ErrorCode::CursorKilled, format!("cursor id {cursor_id} was killed")));
    }
    Ok(())
}

pub(super) fn reserve_cursor(worker: &FrontWorker, account: Account) -> Result<Charge, Failure> {
    let pool = &worker.shared.cursor_pool;
    pool.try_reserve(worker.now, account, 1).ok_or_else(|| {
        let message = format!("the database has reached its share of max_cursors of {}", pool.get_limit());
        Failure::new(ErrorCode::ExceededMemoryLimit, message)
    })
}

pub(super) fn fail_stream_request(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: &ClientRequest,
    failure: Failure,
) {
    // A store's error message may quote a document.
    let revocation =
        worker.recheck_credential(request).err().filter(|other| other.error.code == ErrorCode::Unauthorized);
    worker.send_failure(context, request, revocation.unwrap_or(failure));
}

/// `user` must be authorized to read the command's database.
pub fn open_stream(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ClientRequest,
    user: Arc<User>,
    command: Command<'_>,
) -> Result<(), Failure> {
    if hearthdb_query::is_feed(command.body.as_bytes()) {
        return open_feed(worker, context, request, user, command);
    }
    let Command { database: database_name, body, generic, .. } = command;
    check_stream_command(&request, body.as_bytes(), MAX_COMMAND_BYTES)?;
    let resumed =
        hearthdb_query::find_resumed_database(body.as_bytes(), database_name).map_err(build_stream_failure)?;
    if is_reserved_database(database_name) || database_name.starts_with(STAGED_NAME_PREFIX) {
        let message = format!("$changeStream may not be opened on the internal database '{database_name}'");
        return Err(Failure::new(ErrorCode::InvalidNamespace, message));
    }
    let front_name = &worker.shared.settings.node_name;
    let Some(connection) = worker.connections.get(&request.connection) else { return Ok(()) };
    let origin = Origin {
        user_name: &user.name,
        front_name,
        application_name: connection.application_name.as_deref(),
        session: generic.session,
        comment: generic.comment.as_deref(),
    };
    let cursor_id = (context.generate_random() >> 1).max(1) as i64;
    let origin = Bytes::copy_from_slice(&origin.encode());
    let command = copy_stream_command(worker, user.id, body.as_bytes(), origin.len())?;
    let statement = Statement::new(command, cursor_id, user.id, origin);
    let stream = StreamRequest {
        request,
        user,
        session: generic.session,
        database_name: database_name.into(),
        database: resumed.database,
        predecessor: resumed.predecessor,
        route: None,
        state: StreamState { statement, position: None, collections: Arc::default(), history_end: Vec::new() },
        is_first: true,
        batch_size: 0,
        await_deadline: request.arrival_time,
        response_timeout: FIRST_RESPONSE_TIMEOUT,
    };
    Box::new(stream).resolve_route(worker, context);
    Ok(())
}

/// `cursor` is the result of `CursorTable::start_batch`, and `stream` its field.
pub fn continue_stream(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ClientRequest,
    user: Arc<User>,
    command: &Command<'_>,
    (cursor, stream): (Cursor, StreamCursor),
) {
    let state = match stream {
        StreamCursor::Database(state) => *state,
        StreamCursor::Feed(state) => return continue_feed(worker, context, request, user, command, state),
    };
    let (batch_size, await_deadline) = start_get_more(worker, &request, command);
    let stream = Box::new(StreamRequest {
        request,
        user,
        session: cursor.session,
        database_name: cursor.database_name,
        database: Some(cursor.route.database),
        predecessor: None,
        route: None,
        state,
        is_first: false,
        batch_size: *batch_size.as_ref().unwrap_or(&0),
        await_deadline,
        response_timeout: FIRST_RESPONSE_TIMEOUT,
    });
    match batch_size {
        Ok(_) if cursor.route.home == NO_HOME => stream.report_drop(worker, context, cursor.route.database),
        Ok(_) => stream.send_read(worker, context, cursor.route),
        Err(error) => stream.fail_request(worker, context, error.into()),
    }
}

impl StreamRequest {
    fn resolve_route(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context) {
        match worker.directory.get_cached_route(&self.database_name) {
            Some(route) => self.handle_route(worker, context, Some(route)),
            None => {
                let correlation_id = worker.directory.resolve_route(&self.database_name);
                self.await_route(worker, correlation_id)
            }
        }
    }

    fn refresh_route(mut self: Box<Self>, worker: &mut FrontWorker, route: Route, reason: RefreshReason) {
        let correlation_id = worker.directory.refresh_route(&self.database_name, &route, reason);
        self.route = Some(route);
        self.await_route(worker, correlation_id);
    }

    fn await_route(self: Box<Self>, worker: &mut FrontWorker, correlation_id: CorrelationId) {
        worker.continuations.await_directory_event::<Option<Route>>(correlation_id, |worker, context, result| {
            match result {
                Ok(route) => self.handle_route(worker, context, route),
                Err(error) => self.retry_read(worker, context, &error.message),
            }
        });
    }

    fn handle_route(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, route: Option<Route>) {
        let previous_database = self.route.as_ref().map(|route| route.database);
        match (route, self.database) {
            (None, None) => self.create_database(worker, context),
            (None, Some(database)) => self.report_drop(worker, context, database),
            (Some(route), Some(database)) if route.database != database => {
                // The cache or the directory may be older than the token. Only the catalog returns a refreshed route again.
                match previous_database == Some(route.database) {
                    true => self.report_drop(worker, context, database),
                    false => self.refresh_route(worker, route, RefreshReason::NotHere),
                }
            }
            (Some(route), _) => self.delay_if_unchanged(worker, context, route),
        }
    }

    /// A call to an unreachable region fails at once, and so does the lookup after it.
    fn delay_if_unchanged(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, route: Route) {
        match self.route.as_ref() == Some(&route) {
            true => self.retry_read(worker, context, &format!("shard {} did not answer", route.home.shard)),
            false => self.send_read(worker, context, route),
        }
    }

    /// A stream needs a database that records the writes which follow.
    fn create_database(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context) {
        let name = self.database_name.to_string();
        let region =
            self.user.auto_create_region.clone().filter(|_| self.user.get_role(&name) >= Some(Role::ReadWrite));
        let Some(region) = region else {
            let message = format!("the database '{name}' does not exist; create it with createDatabase");
            return self.fail_request(worker, context, Failure::new(ErrorCode::NamespaceNotFound, message));
        };
        if let Err(failure) = worker.recheck_credential(&self.request) {
            return self.fail_request(worker, context, failure);
        }
        let (request, command) = (self.request, catalog::Command::CreateDatabase { name, region, schema: None });
        let receive = Box::new(|worker: &mut FrontWorker, context: &mut dyn Context, result| match result {
            Ok(catalog::Reply::Database(description)) => self.send_read(worker, context, description.route),
            _ => self.retry_read(worker, context, "it could not be created"),
        });
        worker.submit_catalog_command(context, request, command, receive);
    }

    /// The deadline is that of a request whose last wait has ended, so an election fits in it.
    fn retry_read(mut self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, cause: &str) {
        let (timeout, retry_time) =
            (worker.get_request_deadline(&self.request) - self.request.arrival_time, worker.now + RETRY_DELAY);
        if retry_time >= self.await_deadline + timeout || !worker.is_client_waiting(&self.request) {
            let message = format!("the database '{}' is unavailable: {cause}", self.database_name);
            return self.fail_request(worker, context, build_resumable_failure(message));
        }
        self.route = None;
        worker.continuations.await_time(retry_time, |worker, context| self.resolve_route(worker, context));
    }

    fn check_request(&self, worker: &mut FrontWorker) -> Result<(), Failure> {
        check_stream_request(worker, &self.request, &self.user, self.state.statement.cursor_id, self.is_first)
    }

    fn encode_request(&self, database: DatabaseId, dropped_database: Option<DroppedDatabase>) -> Bytes {
        let (position, collections_hash) = (self.state.position, self.state.collections.0.hash);
        ChangeRequest { database, position, batch_size: self.batch_size, collections_hash, dropped_database }
            .encode_request()
    }

    fn send_read(mut self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, route: Route) {
        if worker.should_await_proof() {
            return worker.continuations.await_proof(|worker, context| self.send_read(worker, context, route));
        }
        if let Err(failure) = self.check_request(worker) {
            return self.fail_request(worker, context, failure);
        }
        // `ShutdownInProgress` would make the driver close the connections of transactions that the front still drains.
        if worker.shutdown.is_some() && !self.is_first {
            return self.fail_request(worker, context, build_resumable_failure("the front is shutting down".into()));
        }
        let decision =
            worker.shared.quarantine.classify_statement(worker.now, route.database, &self.state.statement.command);
        let QuarantineDecision::Send { max_lost_leader_count } = decision else {
            return self.retry_read(worker, context, "an identical stream was being read when its leader failed");
        };
        let (statement, wait) = (self.state.statement.clone(), (self.await_deadline - worker.now).min(MAX_WAIT));
        let (request, wait_ms) = (self.encode_request(route.database, None), wait.as_micros().div_ceil(1000) as u32);
        let operation = DataOperation::ReadChanges { statement, request, wait_ms };
        let request = Request::Data(DataRequest { database: route.database, epoch: route.home.epoch, operation });
        let (shard, options) =
            (route.home.shard, CallOptions { timeout: wait + self.response_timeout, expects_claim: true });
        self.route = Some(route);
        let call = worker.router.start_call(context, shard, request, options, CallOwner::Stream(self));
        worker.router.limit_leader_losses(call, max_lost_leader_count);
    }

    pub fn handle_response(
        mut self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        result: Result<Response, CallError>,
        was_withheld: bool,
    ) {
        let route = self.route.take().expect("a sent read has a route");
        if was_withheld {
            worker.shared.quarantine.quarantine_statement(worker.now, route.database, &self.state.statement.command);
        }
        let (response, time) = match result {
            Ok(Response::Data(response)) => (response, CommitTime::default()),
            Ok(Response::TimedData(response, time, _)) => (response, time),
            result => {
                if matches!(result, Err(CallError::OutcomeUnknown)) {
                    self.response_timeout = (2 * self.response_timeout).min(4 * FIRST_RESPONSE_TIMEOUT);
                }
                return self.refresh_route(worker, route, RefreshReason::Unreachable);
            }
        };
        match response {
            DataResponse::Executed { reply, .. } => {
                worker.shared.quarantine.record_execution(route.database, &self.state.statement.command);
                worker.set_operation_time(&self.request, time);
                match self.predecessor {
                    None => self.handle_batch(worker, context, Some(route), reply),
                    Some(predecessor) => self.confirm_predecessor(worker, context, predecessor, route, reply),
                }
            }
            DataResponse::Moved(home) => {
                worker.directory.record_redirect(&self.database_name, route.database, home);
                self.send_read(worker, context, Route { home, ..route });
            }
            DataResponse::Dropped { history_end } => {
                self.state.history_end = history_end.to_vec();
                self.refresh_route(worker, route, RefreshReason::NotHere)
            }
            DataResponse::NotHere | DataResponse::Lost => self.refresh_route(worker, route, RefreshReason::NotHere),
            DataResponse::Rejected { code, message } | DataResponse::Aborted { code, message } => {
                self.fail_request(worker, context, Failure::new(ErrorCode::from_number(code), message))
            }
            _ => self.retry_read(worker, context, "its leader is overloaded"),
        }
    }

    /// The database of `route` has served `output` after the drop of `predecessor`. It is therefore the next one of the
    /// name if that drop is still the latest.
    fn confirm_predecessor(
        self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        predecessor: DatabaseId,
        route: Route,
        output: Bytes,
    ) {
        find_last_drop(worker, context, self.database_name.to_string(), move |worker, context, result| {
            let cause = match result {
                Ok(Some(last_drop)) if last_drop.database == predecessor => {
                    return self.handle_batch(worker, context, Some(route), output);
                }
                Ok(Some(_)) => "a later database of the name has been dropped too",
                Ok(None) => {
                    "the catalog has no record of its drop, so it cannot rule out a later one (it records no drop before \
                     upgrade finalize)"
                }
                Err(error) => return self.retry_read(worker, context, &error.message),
            };
            let message = format!(
                "the change stream cannot continue after the invalidate of database '{}': {cause}; open a new stream, \
                 then read the documents again",
                self.database_name
            );
            let error = CommandError::new(ErrorCode::ChangeStreamHistoryLost, message);
            self.fail_request(worker, context, build_stream_failure(error))
        });
    }

    /// The history has ended with the database, so the front derives the last events, and runs the pipeline on them.
    /// The stream fails unless its position is the `history_end` that the shard has reported.
    fn report_drop(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, database: DatabaseId) {
        let (collection_names, history_end) = (self.state.collections.0.names.clone(), self.state.history_end.clone());
        let request = self.encode_request(database, Some(DroppedDatabase { collection_names, history_end }));
        let (Statement { command, cursor_id, .. }, name) = (self.state.statement.clone(), self.database_name.clone());
        let (now_ms, random_seed) = (context.get_unix_time_ms(), context.generate_random());
        let read_changes = move || {
            let context =
                StatementContext { database_name: &name, now_ms, random_seed, cursor_id, ..Default::default() };
            run_on_empty_database(context, |access, cache, context| {
                hearthdb_query::read_changes(access, cache, context, &command, &request)
            })
        };
        worker.await_request_job(context, self.request, read_changes, |worker, context, result| match result {
            Ok(output) => self.handle_batch(worker, context, None, output.reply.into()),
            Err(error) => self.fail_request(worker, context, error.into()),
        });
    }

    /// `route` is `None` once the database is dropped.
    fn handle_batch(
        mut self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        route: Option<Route>,
        output: Bytes,
    ) {
        if worker.should_await_proof() {
            return worker
                .continuations
                .await_proof(|worker, context| self.handle_batch(worker, context, route, output));
        }
        let result =
            self.check_request(worker).and_then(|()| ChangeBatch::decode_output(&output).map_err(build_stream_failure));
        let (mut batch, reply) = match result {
            Ok((batch, reply)) => (batch, output.slice_ref(reply)),
            Err(failure) => return self.fail_request(worker, context, failure),
        };
        let Some(position) = batch.position else {
            return self.retry_read(worker, context, "it cannot start to record its changes");
        };
        let account = Account::Database(self.user.id, position.get_database());
        let charge = (reply.len() >= MIN_CHARGED_REPLY_BYTES)
            .then(|| worker.shared.reply_memory.try_reserve(worker.now, account, reply.len()));
        if let Some(None) = charge {
            return self.retry_read(
                worker,
                context,
                "its clients' unread replies exceed their share of max_reply_memory_bytes",
            );
        }
        if let Some(collections) = batch.collections.take().filter(|_| !batch.is_closed)
            && let Err(failure) = self.store_collections(worker, collections)
        {
            return self.fail_request(worker, context, failure);
        }
        (self.database, self.state.position) = (Some(position.get_database()), Some(position));
        worker.metrics.stream_events.increment(batch.event_count as u64);
        let min_wait = if batch.awaits_commit() { MIN_FURTHER_WAIT } else { Duration::ZERO };
        let has_time = worker.now + min_wait < self.await_deadline;
        match &route {
            Some(route) if batch.event_count == 0 && !batch.is_closed && has_time => {
                self.send_read(worker, context, route.clone())
            }
            _ => self.send_batch(worker, context, route, (reply, charge.flatten()), batch.is_closed),
        }
    }

    /// The events of the database's drop are derived from the names, so the stream cannot continue without them.
    fn store_collections(&mut self, worker: &FrontWorker, mut collections: CollectionNames) -> Result<(), Failure> {
        collections.names.shrink_to_fit();
        let size_bytes = collections.names.iter().map(|name| NAME_OVERHEAD_BYTES + name.len()).sum();
        let charge = reserve_stream_memory(worker, self.user.id, size_bytes)
            .map_err(|failure| if self.is_first { failure } else { build_resumable_failure(failure.error.message) })?;
        self.state.collections = Arc::new((collections, Some(charge)));
        Ok(())
    }

    fn send_batch(
        self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        route: Option<Route>,
        (reply, charge): (Bytes, Option<Charge>),
        is_closed: bool,
    ) {
        if is_closed {
            worker.shared.cursors.remove_cursor(self.user.id, self.state.statement.cursor_id, &self.database_name);
        } else if let Err(failure) = self.store_cursor(worker, route.as_ref()) {
            return self.fail_request(worker, context, failure);
        }
        worker.metrics.opened_streams.increment(self.is_first.into());
        let region_field = route.and_then(|route| worker.build_home_region_field(&route));
        let (request, owner) = (self.exclude_wait(worker.now), charge.map(|charge| (reply.clone(), charge)));
        worker.send_charged_reply(context, &request, &reply, owner, |output| {
            region_field.iter().for_each(|field| output.extend_from_slice(get_elements(field.as_bytes())));
        });
    }

    fn store_cursor(&self, worker: &FrontWorker, route: Option<&Route>) -> Result<(), Failure> {
        let (user, cursor_id, shared) = (self.user.id, self.state.statement.cursor_id, &worker.shared);
        let database = self.database.expect("a batch binds its stream");
        let route = route.cloned().unwrap_or(Route { database, home: NO_HOME, schema: None });
        if !self.is_first {
            shared.cursors.finish_stream_batch(user, cursor_id, self.state.clone(), &route, worker.now);
            return Ok(());
        }
        let charge = reserve_cursor(worker, Account::Database(user, database))?;
        let cursor = Cursor {
            revocation_count: self.user.revocation_count,
            session: self.session,
            transaction: None,
            database_name: self.database_name.clone(),
            route,
            position: CursorPosition(0),
            last_use_time: worker.now,
            is_in_use: false,
            stream: Some(StreamCursor::Database(Box::new(self.state.clone()))),
            _charge: Arc::new(charge),
        };
        shared.cursors.insert_cursor(user, cursor_id, cursor);
        Ok(())
    }

    /// Returns the request as the latency metric should see it.
    fn exclude_wait(&self, now: Instant) -> ClientRequest {
        ClientRequest { arrival_time: self.await_deadline.min(now), ..self.request }
    }

    fn fail_request(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, failure: Failure) {
        worker.shared.cursors.remove_cursor(self.user.id, self.state.statement.cursor_id, &self.database_name);
        fail_stream_request(worker, context, &self.exclude_wait(worker.now), failure);
    }
}
