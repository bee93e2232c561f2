//! Client connections: cuts their input into messages, in bounded memory.
//!
//! # Invariants
//! - A connection has at most one request in progress. Pipelined input waits, and pauses the socket.
//! - A complete write with `w: 0` runs although its client has closed the connection, because the end of the stream is
//!   read after it. A TCP reset discards the input that is not running.
//! - Buffered input is charged to the connection's user until its request ends. Only a small message that arrives in
//!   one piece is not. A connection whose incomplete message exceeds the user's share is paused.
//! - A closed connection keeps its entry and charges until its request ends, so disconnecting frees no capacity
//!   for more work.

pub mod dispatch;
pub mod eviction;
pub mod handshake;
pub mod hello_stream;
pub mod input_buffer;
pub mod reply;
pub mod reply_memory;
pub mod scram;
mod session_time;
pub mod wire;

use crate::commands::control::RequestOrigin;
use crate::commands::parser::{TransactionRole, find_transaction_role};
use crate::compatibility::driver::DriverProperties;
use crate::compatibility::ended_marks::SessionMark;
use crate::compatibility::pool_generation::{CheckoutTime, ReplyConnection};
use crate::compatibility::rerun_guard::SessionRequest;
use crate::compatibility::saved_documents::SavedDocuments;
use crate::failure::{Failure, RequestKind};
use crate::fair_pool::{Charge, FairPool};
use crate::quota::Reservation;
use crate::session::coordinator::CheckState;
use crate::worker::FrontWorker;
use crate::worker::continuation::{RequestJob, TimerId};
use bson::raw::RawDocumentBuf;
use handshake::Conversation;
use hearthdb_base::Instant;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{User, UserId};
use hearthdb_protocol::worker::{ConnectionId, Context};
use input_buffer::{BufferedMessage, InputBuffer};
use reply::ClientRequest;
use reply_memory::UnsentReply;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use wire::{
    HEADER_BYTES, MAX_MESSAGE_BYTES, MAX_UNAUTHENTICATED_MESSAGE_BYTES, ReplyFormat, ReplyHeader, read_u32,
    split_length_prefixed,
};

const MAX_UNCHARGED_MESSAGE_BYTES: usize = MAX_UNAUTHENTICATED_MESSAGE_BYTES;
/// Bounds the replies that pipelined requests can queue for a client that does not read.
const MAX_PIPELINED_REPLY_BYTES: usize = 4 << 20;

pub enum Login {
    None,
    Active(Arc<User>),
    Revoked,
}

pub struct ActiveRequest {
    pub header: ReplyHeader,
    /// Added to the reply if the command succeeds.
    pub extra_fields: Option<RawDocumentBuf>,
    pub max_time_timer: Option<TimerId>,
    pub memory_charge: Option<Charge>,
    pub job: Option<RequestJob>,
    /// Has the claim of a first statement, which its failure awaits.
    pub checks: CheckState,
    pub session_request: SessionRequest,
    /// Of a write in a transaction of Mongoose.
    pub saved_documents: Option<Box<SavedDocuments>>,
}

pub struct Connection {
    pub login: Login,
    /// The user of `Login::Revoked`.
    pub revoked_user: Option<Arc<User>>,
    pub request: Option<ActiveRequest>,
    pub request_count: u64,
    pub is_closed: bool,
    /// The bytes sent since input last arrived. Input stops while the client does not read.
    pub recent_reply_bytes: usize,
    pub conversation: Option<Box<Conversation>>,
    pub application_name: Option<String>,
    pub driver: DriverProperties,
    /// `WriteAttempt::time_us` of the latest request, until that has failed.
    pub last_write_time_us: Option<u64>,
    pub origin: RequestOrigin,
    /// The `connectionId` in the reply to `hello`.
    pub number: i32,
    pub input: InputBuffer,
    /// Whether the connection is in `FrontWorker::memory_waiters`.
    pub is_waiting_for_memory: bool,
    pub unsent_reply: Option<UnsentReply>,
    pub login_charge: Option<Charge>,
    pub open_time: Instant,
    /// `compute_payload` of the last transaction whose first statement the driver was told to resend.
    pub resent_transaction: Option<u32>,
    /// The latest request was refused for this mark, which may be that of another session object.
    pub refused_mark: Option<Box<SessionMark>>,
    /// Exists from the first reply of a mapper's transaction until the close, which a `RerunGuard` on any worker can see.
    checkout_time: Option<CheckoutTime>,
    /// The client has sent its current request after this time.
    pub last_reply_time: Instant,
    /// When the last request ended, or the first bytes of the next one arrived.
    pub last_progress_time: Instant,
    /// When the last wait for memory ended.
    pub last_resume_time: Instant,
    _connection_reservation: Reservation,
}

impl Connection {
    /// Returns the user whose transactions the failures on this connection abort. It authorizes nothing.
    pub fn get_session_user(&self) -> Option<&Arc<User>> {
        match &self.login {
            Login::None => None,
            Login::Active(user) => Some(user),
            Login::Revoked => self.revoked_user.as_ref(),
        }
    }

    fn describe_reply(&mut self, now: Instant) -> ReplyConnection {
        match self.is_closed {
            true => CheckoutTime::default().describe_reply(self.open_time, now),
            false => self.checkout_time.get_or_insert_default().describe_reply(self.open_time, now),
        }
    }

    pub fn revoke_user(&mut self, user_id: UserId) {
        if let Login::Active(user) = &self.login
            && user.id == user_id
        {
            (self.login, self.revoked_user) = (Login::Revoked, Some(user.clone()));
            // The user's next credential needs its share of the connections.
            self.login_charge = None;
        }
        self.conversation.take_if(|conversation| conversation.user.id == user_id);
    }

    pub fn update_user(&mut self, updated_user: &Arc<User>) {
        let active_user = if let Login::Active(user) = &mut self.login { Some(user) } else { None };
        let users =
            active_user.into_iter().chain(self.conversation.as_mut().map(|conversation| &mut conversation.user));
        users.filter(|user| user.id == updated_user.id).for_each(|user| *user = updated_user.clone());
    }

    /// Returns false if the connection must be closed, because its user is a large consumer of an exhausted `pool`.
    fn charge_input(&mut self, pool: &Arc<FairPool>) -> bool {
        self.input.update_charge(pool, if let Login::Active(user) = &self.login { Some(user.id) } else { None })
    }

    fn check_message_length(&self, length: usize) -> Result<(), CommandError> {
        let (code, limit, scope) = match self.login {
            Login::None if length > HEADER_BYTES => {
                (ErrorCode::Unauthorized, MAX_UNAUTHENTICATED_MESSAGE_BYTES, " before authentication")
            }
            _ => (ErrorCode::ProtocolError, MAX_MESSAGE_BYTES, ""),
        };
        if (HEADER_BYTES..=limit).contains(&length) {
            return Ok(());
        }
        let message = format!("message length {length} is outside the range of {HEADER_BYTES} to {limit} bytes{scope}");
        Err(CommandError::new(code, message))
    }
}

/// Returns whether the message that starts with `prefix` may be a statement of a transaction. Most drivers send a write's
/// command before its documents.
fn may_be_statement(prefix: &[u8]) -> bool {
    let Some([0, body @ ..]) = prefix.get(HEADER_BYTES + size_of::<u32>()..) else { return true };
    split_length_prefixed(body).is_err()
        || find_transaction_role(&[prefix]).is_none_or(|role| role.get_transaction().is_some())
}

/// Returns whether the message that starts with `prefix` is a `commitTransaction`.
fn is_commit(prefix: &[u8]) -> bool {
    // The flags, the section's kind, the document's length and the element's type precede the name.
    prefix.get(HEADER_BYTES + 10..).is_some_and(|name| name.starts_with(b"commitTransaction\0"))
}

impl FrontWorker {
    pub(crate) fn accept_connection(&mut self, context: &mut dyn Context, id: ConnectionId) {
        let Some(reservation) = self.shared.connection_quota.try_reserve(1) else {
            return self.close_connection(context, id, "max_connections");
        };
        let connection = Connection {
            login: Login::None,
            revoked_user: None,
            request: None,
            request_count: 0,
            is_closed: false,
            recent_reply_bytes: 0,
            conversation: None,
            application_name: None,
            driver: DriverProperties::default(),
            last_write_time_us: None,
            origin: RequestOrigin::new(self.now, self.directory.get_catalog_position()),
            number: self.shared.created_connection_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1),
            input: InputBuffer::default(),
            is_waiting_for_memory: false,
            unsent_reply: None,
            login_charge: None,
            open_time: self.now,
            resent_transaction: None,
            refused_mark: None,
            checkout_time: None,
            last_reply_time: self.now,
            last_progress_time: self.now,
            last_resume_time: self.now,
            _connection_reservation: reservation,
        };
        self.connections.insert(id, Box::new(connection));
    }

    /// `reason` is the value of a metric label.
    pub(crate) fn close_connection(&mut self, context: &mut dyn Context, id: ConnectionId, reason: &'static str) {
        metrics::counter!("hearthdb_front_closed_connections_total", "reason" => reason).increment(1);
        let unsent_reply = self.connections.get(&id).and_then(|connection| connection.unsent_reply.as_ref());
        // A client that does not read would keep the reply's memory, out of the reach of eviction.
        match unsent_reply.and_then(UnsentReply::get_account) {
            Some(_) => context.abort_client(id),
            None => context.close_client(id),
        }
        self.release_connection(id);
    }

    pub(crate) fn release_connection(&mut self, id: ConnectionId) {
        self.record_request_failure(id);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        (connection.is_closed, connection.input, connection.checkout_time) = (true, InputBuffer::default(), None);
        if connection.request.is_none() {
            self.connections.remove(&id);
        }
    }

    pub(crate) fn handle_client_data(&mut self, context: &mut dyn Context, id: ConnectionId, data: &[u8]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        prefetch_memory(&**connection);
        connection.recent_reply_bytes = 0;
        if connection.input.is_empty() {
            let is_one_small_message = (HEADER_BYTES..=MAX_UNCHARGED_MESSAGE_BYTES).contains(&data.len())
                && read_u32(data) == Some(data.len() as u32);
            if is_one_small_message && connection.request.is_none() {
                return self.start_request(context, id, data);
            }
            connection.last_progress_time = self.now;
        }
        connection.input.append_data(data);
        self.buffering_connections.insert(id);
        self.process_buffered_input(context, id);
    }

    /// Starts at most one request, so that a pipelining client gets one turn per flush.
    pub(crate) fn process_buffered_input(&mut self, context: &mut dyn Context, id: ConnectionId) {
        if let Some(message) = self.take_next_message(context, id, true) {
            self.start_buffered_request(context, id, message);
            self.take_next_message(context, id, false);
        }
    }

    /// Removes the first message from the connection's input if it is complete and can be started. Otherwise pauses or
    /// resumes the socket.
    fn take_next_message(
        &mut self,
        context: &mut dyn Context,
        id: ConnectionId,
        may_start: bool,
    ) -> Option<BufferedMessage> {
        let connection = self.connections.get_mut(&id).filter(|connection| !connection.is_closed)?;
        let can_read = may_start && connection.request.is_none();
        let length = connection.input.get_message_length().filter(|_| can_read);
        if let Some(Err(error)) = length.map(|length| connection.check_message_length(length)) {
            self.reject_input(context, id, &error, "message_length");
            return None;
        }
        if !connection.charge_input(&self.shared.request_memory) {
            let message =
                format!("the front has reached max_request_memory_bytes of {}", self.shared.request_memory.get_limit());
            self.reject_input(
                context,
                id,
                &CommandError::new(ErrorCode::ExceededMemoryLimit, message),
                "request_memory",
            );
            return None;
        }
        let Some(length) = length else {
            connection.is_waiting_for_memory = false;
            context.set_client_paused(id, !can_read && !connection.input.is_empty());
            return None;
        };
        if connection.recent_reply_bytes > MAX_PIPELINED_REPLY_BYTES {
            self.close_connection(context, id, "pipelined_replies");
            return None;
        }
        if connection.input.get_length() < length {
            let is_paused = !connection.input.can_grow_to(self.now, length);
            match (std::mem::replace(&mut connection.is_waiting_for_memory, is_paused), is_paused) {
                (false, true) => self.memory_waiters.push(id),
                (true, false) => connection.last_resume_time = self.now,
                _ => {}
            }
            context.set_client_paused(id, is_paused);
            return None;
        }
        let message = connection.input.take_message(length);
        connection.charge_input(&self.shared.request_memory);
        connection.is_waiting_for_memory = false;
        Some(message)
    }

    /// Closes the connection, after responding to its next message with `error` if that is possible. A statement gets
    /// no reply unless its transaction is known to be aborted by then.
    fn reject_input(
        &mut self,
        context: &mut dyn Context,
        id: ConnectionId,
        error: &CommandError,
        reason: &'static str,
    ) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.request.is_none())
            && let Some(header) =
                connection.input.get_first_block().get(..HEADER_BYTES).and_then(ReplyHeader::from_request)
        {
            let blocks = Vec::from_iter(connection.input.iter_blocks());
            // The session fields may be in the unread remainder. No driver sends a message of an invalid length.
            let may_be_statement = error.code == ErrorCode::ExceededMemoryLimit
                && connection.get_session_user().is_some()
                && may_be_statement(blocks[0]);
            let role = find_transaction_role(&blocks).unwrap_or_default();
            // A commit or a write may repeat one that has been applied. Without a reply, a commit's outcome is unknown.
            if role != TransactionRole::None && !is_commit(blocks[0]) {
                let (kind, failure) = match role {
                    TransactionRole::RetryableWrite(_) => {
                        (RequestKind::RetryableWrite, Failure::from(error.clone()).mark_as_unwritten())
                    }
                    _ => (RequestKind::Read, error.clone().into()),
                };
                let input = std::mem::take(&mut connection.input);
                if let Some(request) = self.register_request(context, id, input.get_first_block(), None) {
                    self.send_failure(context, &ClientRequest { role, kind, ..request }, failure);
                }
            } else if !may_be_statement {
                self.reply_encoder.send_document(context, id, header, &error.build_reply(&[]), |_| {});
            }
        }
        // The reply on a revoked connection has closed it.
        if self.connections.get(&id).is_some_and(|connection| !connection.is_closed) {
            self.close_connection(context, id, reason);
        }
    }

    /// Resumes the connections whose messages now fit in their shares of the request memory.
    pub(crate) fn poll_memory_waiters(&mut self, context: &mut dyn Context) {
        let is_waiting = |worker: &Self, id| {
            worker
                .connections
                .get(&id)
                .is_some_and(|connection| connection.is_waiting_for_memory && !connection.is_closed)
        };
        for id in std::mem::take(&mut self.memory_waiters) {
            if is_waiting(self, id) {
                self.process_buffered_input(context, id);
                if is_waiting(self, id) {
                    self.memory_waiters.push(id);
                }
            }
        }
    }

    /// Frees the connection for its next request.
    pub(crate) fn finish_request(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.request.as_ref().is_some_and(|active| active.header.format != ReplyFormat::Suppressed) {
            connection.last_reply_time = self.now;
            connection.origin.record_reply(self.now, self.directory.get_catalog_position());
        }
        if let Some(request) = &mut connection.request {
            request.max_time_timer.into_iter().for_each(|timer| self.continuations.cancel_timer(timer));
            request.job.take().into_iter().for_each(|job| self.continuations.cancel_job(job));
        }
        connection.request = None;
        connection.last_progress_time = self.now;
        if connection.is_closed {
            self.connections.remove(&id);
        } else if !connection.input.is_empty() {
            self.resumable_connections.push(id);
        }
    }
}
