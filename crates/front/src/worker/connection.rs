//! Client connections: cuts their input into messages, in bounded memory.
//!
//! # Invariants
//! - A connection has at most one request in progress. Pipelined input waits, and pauses the socket.
//! - A message larger than `MAX_UNRESERVED_MESSAGE_BYTES` is buffered only under a reservation for its whole length.
//! - A closed connection keeps its entry and reservations until its request ends, so disconnecting frees no capacity
//!   for more work.

use super::FrontWorker;
use super::continuation::TimerId;
use super::handshake::Conversation;
use crate::quota::Reservation;
use crate::wire::{HEADER_BYTES, MAX_MESSAGE_BYTES, MAX_UNAUTHENTICATED_MESSAGE_BYTES, ReplyHeader, read_u32};
use bson::raw::RawDocumentBuf;
use bytes::BytesMut;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{User, UserId};
use hearthdb_protocol::worker::{ConnectionId, Context};
use std::sync::Arc;
use std::time::Duration;

const MAX_UNRESERVED_MESSAGE_BYTES: usize = MAX_UNAUTHENTICATED_MESSAGE_BYTES;
/// Bounds the replies that pipelined requests can queue for a client that does not read.
const MAX_PIPELINED_REPLY_BYTES: usize = 4 << 20;
/// Applies while connections are scarce. Drivers' monitoring connections never authenticate, and poll every 10 s.
const UNAUTHENTICATED_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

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
}

pub struct Connection {
    pub login: Login,
    pub request: Option<ActiveRequest>,
    pub request_count: u64,
    pub is_closed: bool,
    /// The bytes sent since input last arrived. Input stops while the client does not read.
    pub recent_reply_bytes: usize,
    pub conversation: Option<Box<Conversation>>,
    pub application_name: Option<String>,
    input: BytesMut,
    /// When the last request ended, or the first bytes of the next one arrived.
    last_progress_time: Instant,
    memory_reservation: Option<Reservation>,
    _connection_reservation: Reservation,
}

impl Connection {
    pub fn revoke_user(&mut self, user_id: UserId) {
        if matches!(&self.login, Login::Active(user) if user.id == user_id) {
            self.login = Login::Revoked;
        }
        self.conversation.take_if(|conversation| conversation.user.id == user_id);
    }

    pub fn update_user(&mut self, updated_user: &Arc<User>) {
        let active_user = if let Login::Active(user) = &mut self.login { Some(user) } else { None };
        let users =
            active_user.into_iter().chain(self.conversation.as_mut().map(|conversation| &mut conversation.user));
        users.filter(|user| user.id == updated_user.id).for_each(|user| *user = updated_user.clone());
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

impl FrontWorker {
    pub(super) fn accept_connection(&mut self, context: &mut dyn Context, id: ConnectionId) {
        let Some(reservation) = self.shared.connection_quota.try_reserve(1) else {
            return self.close_connection(context, id, "max_connections");
        };
        let connection = Connection {
            login: Login::None,
            request: None,
            request_count: 0,
            is_closed: false,
            recent_reply_bytes: 0,
            conversation: None,
            application_name: None,
            input: BytesMut::new(),
            last_progress_time: self.now,
            memory_reservation: None,
            _connection_reservation: reservation,
        };
        self.connections.insert(id, Box::new(connection));
    }

    /// `reason` is the value of a metric label.
    pub(super) fn close_connection(&mut self, context: &mut dyn Context, id: ConnectionId, reason: &'static str) {
        metrics::counter!("hearthdb_front_closed_connections_total", "reason" => reason).increment(1);
        context.close_client(id);
        self.release_connection(id);
    }

    pub(super) fn release_connection(&mut self, id: ConnectionId) {
        match self.connections.get_mut(&id) {
            Some(connection) if connection.request.is_some() => {
                connection.is_closed = true;
                connection.input = BytesMut::new();
            }
            _ => drop(self.connections.remove(&id)),
        }
    }

    pub(super) fn handle_client_data(&mut self, context: &mut dyn Context, id: ConnectionId, data: &[u8]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.recent_reply_bytes = 0;
        if connection.input.is_empty() {
            let is_one_small_message = (HEADER_BYTES..=MAX_UNRESERVED_MESSAGE_BYTES).contains(&data.len())
                && read_u32(data) == Some(data.len() as u32);
            if is_one_small_message && connection.request.is_none() {
                return self.start_request(context, id, data);
            }
            connection.last_progress_time = self.now;
        }
        connection.input.extend_from_slice(data);
        self.process_buffered_input(context, id);
    }

    /// Starts at most one request, so that a pipelining client gets one turn per flush.
    pub(super) fn process_buffered_input(&mut self, context: &mut dyn Context, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| !connection.is_closed) else { return };
        if connection.request.is_some() {
            return context.set_client_paused(id, !connection.input.is_empty());
        }
        let Some(length) = read_u32(&connection.input).map(|length| length as usize) else {
            return context.set_client_paused(id, false);
        };
        if let Err(error) = connection.check_message_length(length) {
            if let Some(header) = connection.input.get(..HEADER_BYTES).and_then(ReplyHeader::from_request) {
                self.reply_encoder.send_document(context, id, header, &error.build_reply(&[]), |_| {});
            }
            return self.close_connection(context, id, "message_length");
        }
        if connection.recent_reply_bytes > MAX_PIPELINED_REPLY_BYTES {
            return self.close_connection(context, id, "pipelined_replies");
        }
        if length > MAX_UNRESERVED_MESSAGE_BYTES && connection.memory_reservation.is_none() {
            connection.memory_reservation = self.shared.request_memory_quota.try_reserve(length);
            if connection.memory_reservation.is_none() {
                self.memory_waiters.push(id);
                return context.set_client_paused(id, true);
            }
            connection.input.reserve(length.saturating_sub(connection.input.len()));
        }
        if connection.input.len() < length {
            return context.set_client_paused(id, false);
        }
        let message = connection.input.split_to(length);
        if connection.input.len() < length {
            // A copy lets the buffer of a large message be freed.
            connection.input = BytesMut::from(&connection.input[..]);
        }
        context.set_client_paused(id, !connection.input.is_empty());
        self.start_request(context, id, &message);
    }

    /// Frees the connection for its next request.
    pub(super) fn finish_request(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Some(timer) = connection.request.take().and_then(|request| request.max_time_timer) {
            self.continuations.cancel_timer(timer);
        }
        connection.memory_reservation = None;
        connection.last_progress_time = self.now;
        if connection.is_closed {
            self.connections.remove(&id);
        } else if !connection.input.is_empty() {
            self.resumable_connections.push(id);
        }
    }

    pub(super) fn close_stalled_connections(&mut self, context: &mut dyn Context) {
        let options = &self.shared.settings.options;
        let message_timeout = Duration::from_millis(options.message_timeout_ms);
        let is_nearly_full = self.shared.connection_quota.get_used_amount() > options.max_connections / 4 * 3;
        let find_reason = |connection: &Connection| match self.now - connection.last_progress_time {
            _ if connection.request.is_some() => None,
            age if age > message_timeout && !connection.input.is_empty() => Some("message_timeout"),
            age if age > UNAUTHENTICATED_IDLE_TIMEOUT && is_nearly_full => {
                (!matches!(connection.login, Login::Active(_))).then_some("unauthenticated_idle")
            }
            _ => None,
        };
        let stalled_connections: Vec<_> =
            self.connections.iter().filter_map(|(id, connection)| Some((*id, find_reason(connection)?))).collect();
        for (id, reason) in stalled_connections {
            self.close_connection(context, id, reason);
        }
    }
}
