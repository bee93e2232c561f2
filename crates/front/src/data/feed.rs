//! Serves the `aggregate` and the `getMore`s of a region feed.
//!
//! A request runs rounds of its `cursor` until one has events. Between requests nothing is read or buffered.
//!
//! # Invariants
//! - The cursor's positions advance only together with a reply. A request that ends otherwise closes the cursor.
//! - The credential is checked before each round and before the reply.

mod cursor;
mod pacer;
mod token;

pub(crate) use pacer::FeedPacer;

use super::change_stream::{
    NO_HOME, build_resumable_failure, build_stream_failure, check_stream_command, check_stream_request,
    fail_stream_request, reserve_cursor, start_get_more,
};
use super::cursors::{Cursor, StreamCursor};
use super::stream_memory::{copy_stream_command, reserve_stream_memory};
use crate::authorization::ADMIN_DATABASE;
use crate::commands::parser::{Command, SessionId};
use crate::commands::shard_calls::find_region;
use crate::connection::reply::ClientRequest;
use crate::connection::reply_memory::MIN_CHARGED_REPLY_BYTES;
use crate::failure::Failure;
use crate::fair_pool::{Account, Charge};
use crate::worker::continuation::split_continuation;
use crate::worker::{CallOwner, FrontWorker};
use bytes::Bytes;
use cursor::{FeedCursor, FeedEvent, FeedOrigin, PlannedRead, build_lost_history_error};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_document::{CommandError, Document, ErrorCode, IndexName, Value, Writer};
use hearthdb_protocol::catalog::{Role, RoleGrant, Route, User};
use hearthdb_protocol::data::CursorPosition;
use hearthdb_protocol::feed::{FeedRead, FeedRequest, FeedResponse};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::worker::Context;
use hearthdb_routing::CallOptions;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use token::{FeedScope, FeedToken};
use xxhash_rust::xxh3::xxh3_64;

/// A feed's cursors and replies count toward the shares of this id, which no database has.
const FEED_ACCOUNT_DATABASE: DatabaseId = DatabaseId(0);
/// Every read of every shard sends the command again.
const MAX_COMMAND_BYTES: usize = 64 << 10;
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The credential of a request that waits for events is checked at least this often.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// What the cursor of a feed keeps between its batches.
pub struct FeedState {
    command: Bytes,
    cursor_id: i64,
    /// Only the one request in progress uses it.
    cursor: Mutex<FeedCursor>,
    /// For the size of `cursor`, which grows with the number of shards.
    cursor_charge: Mutex<Option<Charge>>,
}

/// One `aggregate` or `getMore` in progress.
struct FeedRequestState {
    request: ClientRequest,
    user: Arc<User>,
    session: Option<SessionId>,
    state: Arc<FeedState>,
    is_first: bool,
    batch_size: usize,
    /// An empty batch is returned from then on.
    await_deadline: Instant,
}

/// A shard's response, if it has sent one, and how long the read has taken.
type ReadResult = (ShardId, Option<Response>, Duration);

fn decode_token(digits: &[u8], scope: FeedScope) -> Result<FeedToken, CommandError> {
    let Some(token) = FeedToken::decode_digits(digits) else {
        return Err(CommandError::new(ErrorCode::FailedToParse, "the resume token is not one of a region feed"));
    };
    if token.scope != scope {
        let message = "the resume token belongs to a feed with another 'region' or 'partition'";
        return Err(CommandError::new(ErrorCode::ChangeStreamFatalError, message));
    }
    Ok(token)
}

pub fn open_feed(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ClientRequest,
    user: Arc<User>,
    Command { database, body, generic, .. }: Command<'_>,
) -> Result<(), Failure> {
    check_stream_command(&request, body.as_bytes(), MAX_COMMAND_BYTES)?;
    let options = hearthdb_query::parse_feed_options(body.as_bytes(), database).map_err(build_stream_failure)?;
    if user.roles.iter().all(|grant| grant.find_readable_pattern().is_none()) {
        let message = format!("not authorized to open a feed: user '{}' has the role read on no database", user.name);
        return Err(Failure::new(ErrorCode::Unauthorized, message));
    }
    let region = options.region_name.map(|name| find_region(worker.router.get_topology(), name)).transpose()?;
    let scope = FeedScope { region, partition: (options.partition.index, options.partition.count) };
    let origin = match (options.token, options.start_time) {
        (Some(digits), _) => FeedOrigin::Token(decode_token(digits, scope).map_err(build_stream_failure)?),
        (None, time) => time.map_or(FeedOrigin::Now, FeedOrigin::Time),
    };
    let (batch_size, command) = (options.first_batch_size, copy_stream_command(worker, user.id, body.as_bytes(), 0)?);
    let cursor_id = (context.generate_random() >> 1).max(1) as i64;
    let cursor = Mutex::new(FeedCursor::new(scope, origin));
    let state = Arc::new(FeedState { command, cursor_id, cursor, cursor_charge: Mutex::default() });
    let (session, await_deadline) = (generic.session, request.arrival_time);
    Box::new(FeedRequestState { request, user, session, state, is_first: true, batch_size, await_deadline })
        .start_round(worker, context);
    Ok(())
}

pub fn continue_feed(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ClientRequest,
    user: Arc<User>,
    command: &Command<'_>,
    state: Arc<FeedState>,
) {
    let (batch_size, await_deadline) = start_get_more(worker, &request, command);
    let (session, is_first) = (command.generic.session, false);
    let feed = Box::new(FeedRequestState { request, user, session, state, is_first, batch_size: 0, await_deadline });
    match batch_size {
        Ok(batch_size) => Box::new(FeedRequestState { batch_size, ..*feed }).start_round(worker, context),
        Err(error) => feed.fail_request(worker, context, error.into()),
    }
}

/// Gives `cursor` the shards in the front's maps. Returns a region whose map is missing or older than the token.
fn update_shards(worker: &FrontWorker, cursor: &mut FeedCursor) -> Result<Option<String>, CommandError> {
    let topology = worker.router.get_topology();
    if cursor.list_required_regions().any(|region| topology.is_region_removed(region)) {
        return Err(build_lost_history_error("one of its regions was removed"));
    }
    let unknown_region = cursor.list_required_regions().find(|region| topology.get_region(*region).is_none());
    let (mut incomplete_region, scope) = (unknown_region.map(|region| region.0.to_string()), cursor.get_region());
    for region in topology.regions.iter().filter(|region| scope.is_none_or(|scope| scope == region.id)) {
        let records = worker.router.get_region_map(region.id).into_iter().flat_map(|map| &map.shards);
        let mut last_shard = None;
        for (shard, entry) in records.filter(|(shard, _)| shard.is_data()) {
            last_shard = Some(*shard);
            if entry.record.is_abandoned() { cursor.remove_shard(*shard) } else { cursor.add_shard(*shard) }
        }
        if last_shard.is_none_or(|shard| cursor.lacks_counted_shard(shard)) {
            incomplete_region = Some(region.name.clone());
        }
    }
    Ok(incomplete_region)
}

/// The result does not depend on the order of the roles.
fn hash_readable_patterns(user: &User) -> u32 {
    let patterns = user.roles.iter().filter_map(RoleGrant::find_readable_pattern);
    patterns.map(|pattern| xxh3_64(pattern.as_bytes()) as u32).fold(0, u32::wrapping_add)
}

fn append_token(writer: &mut Writer, field_name: &str, digits: &[u8]) {
    let start = writer.begin_document(field_name);
    writer.append("_data", Value::String(digits));
    writer.end_container(start);
}

impl FeedRequestState {
    fn check_request(&self, worker: &mut FrontWorker) -> Result<(), Failure> {
        check_stream_request(worker, &self.request, &self.user, self.state.cursor_id, self.is_first)
    }

    /// Returns the reads of the next round, or else when to retry.
    fn plan_round(&self, worker: &mut FrontWorker) -> Result<Result<Vec<PlannedRead>, Instant>, Failure> {
        self.check_request(worker)?;
        if worker.shutdown.is_some() && !self.is_first {
            return Err(build_resumable_failure("the front is shutting down".into()));
        }
        let cursor = &mut *self.state.cursor.lock();
        cursor.set_role_hash(hash_readable_patterns(&self.user));
        let incomplete_region = update_shards(worker, cursor).map_err(build_stream_failure)?;
        let incomplete_region = incomplete_region.filter(|_| !cursor.is_delivering());
        if !cursor.is_delivering() && worker.now + MAP_POLL_INTERVAL >= worker.get_request_deadline(&self.request) {
            let cause = match (incomplete_region, cursor.find_unresponsive_shard()) {
                (None, Some(shard)) => {
                    format!("shard {shard} in region {} did not answer", worker.get_region_name(shard.region))
                }
                (region, _) => format!("the front lacks the shards of region {}", region.unwrap_or_default()),
            };
            return Err(build_resumable_failure(format!("the feed is unavailable: {cause}")));
        }
        if incomplete_region.is_some() {
            return Ok(Err(worker.now + MAP_POLL_INTERVAL));
        }
        Ok(match cursor.find_next_read_time() {
            Some(time) if time > worker.now => Err(time.min(worker.now + MAX_WAIT)),
            _ => Ok(cursor.plan_round(worker.now, self.batch_size)),
        })
    }

    fn start_round(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context) {
        if worker.should_await_proof() {
            return worker.continuations.await_proof(|worker, context| self.start_round(worker, context));
        }
        let reads = match self.plan_round(worker) {
            Ok(Ok(reads)) if reads.is_empty() => return self.finish_round(worker, context, Vec::new()),
            Ok(Ok(reads)) => reads,
            // Each request reads at least once, so that a short `maxAwaitTimeMS` still finds the events before it.
            Ok(Err(time)) => {
                worker.continuations.await_time(time, |worker, context| self.start_round(worker, context));
                return;
            }
            Err(failure) => return self.fail_request(worker, context, failure),
        };
        let rate = worker.shared.settings.options.max_user_feed_reads_per_second;
        let start_time = match self.user.has_any_role(&[Role::Backup]) {
            true => Some(worker.now),
            false => worker.shared.feed_pacer.reserve_reads(worker.now, self.user.id, reads.len() as u32, rate),
        };
        match start_time {
            Some(time) if time <= worker.now => self.send_reads(worker, context, reads),
            Some(time) => {
                worker.continuations.await_time(time, |worker, context| self.send_reads(worker, context, reads));
            }
            None => {
                let message = format!("the user's feeds on this front exceed max_user_feed_reads_per_second={rate}");
                self.fail_request(worker, context, build_resumable_failure(message))
            }
        }
    }

    fn send_reads(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, reads: Vec<PlannedRead>) {
        let (command, user, region) =
            (self.state.command.clone(), self.user.clone(), self.state.cursor.lock().get_region());
        let receivers =
            split_continuation(reads.len(), |worker, context, results| self.finish_round(worker, context, results));
        for (PlannedRead { shard, start, max_event_count, max_bytes, timeout }, receive) in
            reads.into_iter().zip(receivers)
        {
            let read = FeedRead {
                command: command.clone(),
                user: user.id,
                roles: user.roles.clone(),
                region,
                start,
                max_event_count,
                max_bytes,
            };
            let start_time = worker.now;
            let owner = CallOwner::Continuation(Box::new(move |worker, context, result| {
                receive(worker, context, (shard, result.ok(), worker.now - start_time))
            }));
            let request = Request::Feed(match is_version_5_active() && !user.has_any_role(&[Role::Backup]) {
                true => FeedRequest::ReadWithGrantPosition(Box::new(read), user.get_grant_position()),
                false => FeedRequest::Read(Box::new(read)),
            });
            worker.router.start_call(context, shard, request, CallOptions { timeout, expects_claim: true }, owner);
        }
    }

    /// Returns `None` if the request needs another round.
    fn merge_results(
        &self,
        worker: &mut FrontWorker,
        results: Vec<ReadResult>,
    ) -> Result<Option<Vec<FeedEvent>>, Failure> {
        self.check_request(worker)?;
        let (cursor, mut batches) = (&mut *self.state.cursor.lock(), Vec::new());
        for (shard, response, duration) in results {
            match response {
                Some(Response::Feed(FeedResponse::Batch(batch))) => batches.push((shard, batch)),
                Some(Response::Feed(FeedResponse::Failed { code, message })) => {
                    return Err(build_stream_failure(CommandError::new(ErrorCode::from_number(code), message)));
                }
                _ => cursor.record_failed_read(shard, worker.now, duration),
            }
        }
        let was_delivering = cursor.is_delivering();
        let events = cursor.finish_round(worker.now, &batches, self.batch_size).map_err(build_stream_failure)?;
        let next_read_time = cursor.find_next_read_time().map_or(worker.now, |time| time.max(worker.now));
        let is_finished = match was_delivering {
            true => !events.is_empty() || next_read_time >= self.await_deadline,
            false => cursor.is_delivering() && self.batch_size == 0,
        };
        Ok(is_finished.then_some(events))
    }

    fn finish_round(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, results: Vec<ReadResult>) {
        if worker.should_await_proof() {
            return worker.continuations.await_proof(|worker, context| self.finish_round(worker, context, results));
        }
        match self.merge_results(worker, results) {
            Ok(Some(events)) => self.send_batch(worker, context, &events),
            Ok(None) => self.start_round(worker, context),
            Err(failure) => self.fail_request(worker, context, failure),
        }
    }

    fn build_reply(&self, events: &[FeedEvent]) -> Bytes {
        let event_bytes: usize = events.iter().map(|event| event.document.len() + event.token_digits.len() + 8).sum();
        let mut reply = Writer::with_capacity(event_bytes + 1024);
        let cursor_start = reply.begin_document("cursor");
        let array_start = reply.begin_array(if self.is_first { "firstBatch" } else { "nextBatch" });
        for (index, event) in events.iter().enumerate() {
            let start = reply.begin_document(IndexName::new(index));
            append_token(&mut reply, "_id", &event.token_digits);
            let elements = Document::new(&event.document).iter_elements();
            elements.filter(|element| element.name != b"_id").for_each(|element| reply.append_element(element));
            reply.end_container(start);
        }
        reply.end_container(array_start);
        append_token(&mut reply, "postBatchResumeToken", &self.state.cursor.lock().encode_token(None));
        reply.append("id", self.state.cursor_id);
        reply.append_concatenation("ns", &[ADMIN_DATABASE, ".$cmd.aggregate"]);
        reply.end_container(cursor_start);
        reply.append("ok", 1.0);
        reply.into_bytes().into()
    }

    fn send_batch(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, events: &[FeedEvent]) {
        let (reply, account) = (self.build_reply(events), Account::Database(self.user.id, FEED_ACCOUNT_DATABASE));
        let charge = (reply.len() >= MIN_CHARGED_REPLY_BYTES)
            .then(|| worker.shared.reply_memory.try_reserve(worker.now, account, reply.len()));
        if let Some(None) = charge {
            let message = "the unread replies of the user's feeds exceed their share of max_reply_memory_bytes";
            return self.fail_request(worker, context, build_resumable_failure(message.into()));
        }
        if let Err(failure) = self.store_cursor(worker, account) {
            return self.fail_request(worker, context, failure);
        }
        worker.metrics.opened_streams.increment(self.is_first.into());
        worker.metrics.stream_events.increment(events.len() as u64);
        let request = ClientRequest { arrival_time: worker.now, ..self.request };
        worker.send_charged_reply(
            context,
            &request,
            &reply,
            charge.flatten().map(|charge| (reply.clone(), charge)),
            |_| {},
        );
    }

    fn charge_cursor(&self, worker: &FrontWorker) -> Result<(), Failure> {
        let (size_bytes, mut charge) =
            (self.state.cursor.lock().estimate_size_bytes(), self.state.cursor_charge.lock());
        charge.take_if(|charge| charge.get_amount() < size_bytes);
        if charge.is_none() {
            *charge = Some(reserve_stream_memory(worker, self.user.id, size_bytes).map_err(|failure| {
                if self.is_first { failure } else { build_resumable_failure(failure.error.message) }
            })?);
        }
        Ok(())
    }

    fn store_cursor(&self, worker: &FrontWorker, account: Account) -> Result<(), Failure> {
        self.charge_cursor(worker)?;
        let (cursors, route) =
            (&worker.shared.cursors, Route { database: FEED_ACCOUNT_DATABASE, home: NO_HOME, schema: None });
        if !self.is_first {
            cursors.finish_batch(self.user.id, self.state.cursor_id, CursorPosition(0), &route, worker.now);
            return Ok(());
        }
        let cursor = Cursor {
            revocation_count: self.user.revocation_count,
            session: self.session,
            transaction: None,
            database_name: ADMIN_DATABASE.into(),
            route,
            position: CursorPosition(0),
            last_use_time: worker.now,
            is_in_use: false,
            stream: Some(StreamCursor::Feed(self.state.clone())),
            _charge: Arc::new(reserve_cursor(worker, account)?),
        };
        cursors.insert_cursor(self.user.id, self.state.cursor_id, cursor);
        Ok(())
    }

    fn fail_request(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, failure: Failure) {
        worker.shared.cursors.remove_cursor(self.user.id, self.state.cursor_id, ADMIN_DATABASE);
        fail_stream_request(worker, context, &ClientRequest { arrival_time: worker.now, ..self.request }, failure);
    }
}
