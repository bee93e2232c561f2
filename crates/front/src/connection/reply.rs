//! Sends replies. Every request gets at most one: a result that arrives after `maxTimeMS` expired is dropped.

use super::reply_memory::UnsentReply;
use super::wire::{ReplyFormat, ReplyHeader, get_elements};
use super::{Connection, Login};
use crate::commands::parser::{SessionNumber, TransactionRole, append_element_header};
use crate::compatibility::abort_notice::AbortNotice;
use crate::compatibility::driver::DriverProperties;
use crate::compatibility::session_mark::{MIN_TIME, convert_to_bits};
use crate::failure::{Failure, RequestKind};
use crate::fair_pool::Charge;
use crate::worker::{FrontWorker, MISSING_PROOF_CAUSE};
use bson::raw::{RawDocument, RawDocumentBuf, cstr};
use bson::spec::{BinarySubtype, ElementType};
use bson::{Binary, Timestamp, rawdoc};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_catalog::DirectoryClient;
use hearthdb_document::{Document, ErrorCode, Value};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::worker::{ConnectionId, Context};
use std::sync::Arc;
use std::time::Duration;

/// Drivers resend a commit whose outcome is unknown without any backoff.
const UNKNOWN_COMMIT_DELAY: Duration = Duration::from_millis(250);
/// The reply to a write reports its true outcome for this long after the request was authorized, even if the credential
/// has been revoked since. Added to the age of the proof (8 s) it stays within the 10 s that a revocation may take.
pub const WRITE_OUTCOME_GRACE_PERIOD: Duration = Duration::from_millis(1500);
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;
/// The BSON of `{ok: 1.0}`.
const EMPTY_SUCCESS_REPLY: &[u8] = b"\x11\0\0\0\x01ok\0\0\0\0\0\0\0\xf0\x3f\0";

/// Identifies a request that awaits its reply.
#[derive(Clone, Copy, Debug)]
pub struct ClientRequest {
    pub connection: ConnectionId,
    pub serial: u64,
    pub arrival_time: Instant,
    pub kind: RequestKind,
    pub driver: DriverProperties,
    /// From the session fields of the message.
    pub role: TransactionRole,
    /// The transaction of a statement, once its session has been advanced.
    pub transaction: Option<(UserId, SessionNumber)>,
    /// Set for `commitTransaction`.
    pub commit_number: Option<SessionNumber>,
    /// Set for a `getMore` outside a transaction, unless this front has its cursor and that is a query's.
    pub may_continue_stream: bool,
}

pub struct ReplyEncoder {
    buffer: Vec<u8>,
    /// `$clusterTime`, which drivers expect. They send the highest one back on all connections.
    time_fields: RawDocumentBuf,
    unix_time_s: u32,
    /// From a front whose clock may be ahead.
    client_time_s: u32,
    catalog_position: u64,
    /// Tells `catalog_position` from a position of another cluster.
    history_nonce: u64,
    /// Replaces the `$clusterTime` of one error.
    abort_notice: Option<AbortNotice>,
}

impl ReplyEncoder {
    pub fn new() -> Self {
        let mut encoder = Self {
            buffer: Vec::new(),
            time_fields: RawDocumentBuf::new(),
            unix_time_s: 0,
            client_time_s: 0,
            catalog_position: 0,
            history_nonce: 0,
            abort_notice: None,
        };
        encoder.set_cluster_time(MIN_TIME.time);
        encoder
    }

    pub fn set_cluster_time(&mut self, unix_time_s: u32) {
        self.unix_time_s = unix_time_s;
        self.encode_time_fields();
    }

    pub fn set_abort_notice(&mut self, notice: Option<AbortNotice>) {
        self.abort_notice = notice;
        self.encode_time_fields();
    }

    fn update_catalog_position(&mut self, directory: &DirectoryClient, client_time_s: u32) {
        if (self.catalog_position, self.client_time_s) != (directory.get_catalog_position(), client_time_s) {
            (self.catalog_position, self.client_time_s) = (directory.get_catalog_position(), client_time_s);
            self.history_nonce = directory.iterate_history_nonces().last().unwrap_or(0);
            self.encode_time_fields();
        }
    }

    fn encode_time_fields(&mut self) {
        // Within one second, a later position makes a higher time. The increment stays a dated counter of the second's first
        // millisecond, at which a change stream can start. When it wraps, a driver keeps the earlier position until the next second.
        let increment = 2 + (self.catalog_position % ((1 << 17) - 2)) as u32;
        let time = Timestamp { time: self.unix_time_s.max(self.client_time_s), increment };
        let mut hash = [0; 20];
        hash[..16].copy_from_slice([self.history_nonce, self.catalog_position].map(u64::to_le_bytes).as_flattened());
        let (time, hash) = self.abort_notice.map_or((time, hash), |notice| (notice.time, notice.hash));
        let signature = rawdoc! { "hash": build_binary(hash), "keyId": 0_i64 };
        self.time_fields = rawdoc! { "$clusterTime": { "clusterTime": time, "signature": signature } };
    }

    pub fn send_document(
        &mut self,
        context: &mut dyn Context,
        connection: ConnectionId,
        header: ReplyHeader,
        document: &[u8],
        append_elements: impl FnOnce(&mut Vec<u8>),
    ) {
        header.encode_reply(&mut self.buffer, document, |output| {
            append_elements(output);
            output.extend_from_slice(get_elements(self.time_fields.as_bytes()));
        });
        context.send_to_client(connection, &self.buffer);
        if self.buffer.capacity() > MAX_RETAINED_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
    }

    fn send_large_document(
        &self,
        context: &mut dyn Context,
        connection: ConnectionId,
        header: ReplyHeader,
        document: &Bytes,
        append_elements: impl FnOnce(&mut Vec<u8>),
    ) {
        let parts = header.encode_reply_parts(document, |output| {
            append_elements(output);
            output.extend_from_slice(get_elements(self.time_fields.as_bytes()));
        });
        context.send_parts_to_client(connection, &parts);
    }
}

/// Returns the catalog's position in a client's `$clusterTime`, if a front of this cluster has issued that.
pub fn parse_catalog_position(cluster_time: &RawDocument, directory: &DirectoryClient) -> Option<u64> {
    let hash = cluster_time.get_document("signature").ok()?.get_binary("hash").ok()?.bytes;
    let [nonce, position] = hash.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    directory.iterate_history_nonces().any(|known_nonce| known_nonce == nonce).then_some(position)
}

pub fn build_binary(bytes: impl Into<Vec<u8>>) -> Binary {
    Binary { subtype: BinarySubtype::Generic, bytes: bytes.into() }
}

pub fn build_revoked_failure() -> Failure {
    Failure::new(ErrorCode::Unauthorized, "the credential of this connection has been revoked")
}

impl Connection {
    pub(crate) fn is_awaiting(&self, request: &ClientRequest) -> bool {
        self.request.is_some() && self.request_count == request.serial
    }
}

impl FrontWorker {
    /// Returns `None` if `request` has a response.
    pub(crate) fn find_connection(&mut self, request: &ClientRequest) -> Option<&mut Connection> {
        self.connections
            .get_mut(&request.connection)
            .map(Box::as_mut)
            .filter(|connection| connection.is_awaiting(request))
    }

    /// Returns whether `request` has no reply yet and its client is still connected.
    pub(crate) fn is_client_waiting(&mut self, request: &ClientRequest) -> bool {
        self.find_connection(request).is_some_and(|connection| !connection.is_closed)
    }

    /// Sends `document` without checking the credential.
    pub(crate) fn send_reply(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        document: &[u8],
        append_elements: impl FnOnce(&mut Vec<u8>),
    ) {
        self.send_charged_reply(context, request, document, None, append_elements);
    }

    /// Like `send_reply`. `owner` holds `document`, which is then not copied, and its charge.
    pub(crate) fn send_charged_reply(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        document: &[u8],
        owner: Option<(Bytes, Charge)>,
        append_elements: impl FnOnce(&mut Vec<u8>),
    ) {
        let Some(operation_time) = self.compute_operation_time(context, request, document) else { return };
        let connection = self.connections.get_mut(&request.connection);
        let Some(connection) = connection.filter(|connection| connection.is_awaiting(request)) else { return };
        if let Some(active) = &connection.request
            && active.header.format != ReplyFormat::Suppressed
            && !connection.is_closed
        {
            connection.recent_reply_bytes += document.len();
            self.reply_encoder.update_catalog_position(&self.directory, connection.origin.client_time_s);
            let append_elements = |output: &mut Vec<u8>| {
                append_elements(output);
                append_element_header(output, ElementType::Timestamp, "operationTime");
                output.extend_from_slice(&convert_to_bits(operation_time).to_le_bytes());
                if let Some(fields) = active.extra_fields.as_ref().filter(|_| is_success(document)) {
                    output.extend_from_slice(get_elements(fields.as_bytes()));
                }
            };
            if let Some((document, charge)) = owner {
                let (unsent_reply, document) = UnsentReply::new(self.now, document, charge);
                connection.unsent_reply = Some(unsent_reply);
                self.reply_encoder.send_large_document(
                    context,
                    request.connection,
                    active.header,
                    &document,
                    append_elements,
                );
            } else {
                self.reply_encoder.send_document(context, request.connection, active.header, document, append_elements);
            }
        }
        self.metrics.record_latency(self.now - request.arrival_time);
        self.finish_request(request.connection);
    }

    /// Sends `document` on a connection that has no request in progress.
    pub(super) fn send_unrequested_reply(
        &mut self,
        context: &mut dyn Context,
        id: ConnectionId,
        header: ReplyHeader,
        document: &[u8],
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.last_progress_time = self.now;
        self.reply_encoder.update_catalog_position(&self.directory, connection.origin.client_time_s);
        self.reply_encoder.send_document(context, id, header, document, |_| {});
    }

    /// Sends `fields` and `ok: 1` without checking the credential.
    pub(crate) fn send_success(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        mut fields: RawDocumentBuf,
    ) {
        fields.append(cstr!("ok"), 1.0);
        self.send_reply(context, request, fields.as_bytes(), |_| {});
    }

    /// Like `send_success` without fields, which then needs no allocation.
    pub(crate) fn send_empty_success(&mut self, context: &mut dyn Context, request: &ClientRequest) {
        self.send_reply(context, request, EMPTY_SUCCESS_REPLY, |_| {});
    }

    /// Aborts the transaction of a statement too, however early it has failed.
    pub(crate) fn send_failure(&mut self, context: &mut dyn Context, request: &ClientRequest, failure: Failure) {
        let Some(connection) = self.find_connection(request) else { return };
        let (user, is_revoked) = (connection.get_session_user().cloned(), matches!(connection.login, Login::Revoked));
        let open_time = connection.open_time;
        let failure = if request.may_continue_stream { failure.mark_outage_as_resumable() } else { failure };
        let failure = self.isolation.redirect_failure(failure, request, open_time);
        let mut request = *request;
        if let (None, Some(number), Some(user)) = (request.transaction, request.role.get_transaction(), &user)
            && request.kind != RequestKind::TransactionEnd
        {
            if let TransactionRole::First(_) = request.role {
                let _ = self.sessions.advance_session(self.now, user, number, Some(Arc::default()));
            }
            request.transaction = Some((user.id, number));
        }
        if let Some((user, transaction)) = request.transaction {
            self.sessions.abort_transaction(user, transaction);
        }
        if let (true, Some(user), Some((_, number))) = (is_revoked, &user, request.transaction) {
            self.sessions.abort_transaction_by_name(&user.name, number);
        }
        match (user, request.transaction.map(|(_, number)| number)) {
            (Some(user), Some(number)) if !request.driver.is_sequential => {
                self.send_statement_failure(context, request, (user, number), failure);
            }
            _ => self.send_error_reply(context, &request, failure),
        }
    }

    pub(crate) fn send_error_reply(&mut self, context: &mut dyn Context, request: &ClientRequest, failure: Failure) {
        let Some(connection) = self.find_connection(request) else { return };
        let should_close = (failure.error.code == ErrorCode::Unauthorized
            || request.commit_number.is_some()
            || request.transaction.is_some())
            && matches!(connection.login, Login::Revoked)
            && !connection.is_closed;
        let mut failure = self.adjust_mapper_failure(context, request, failure);
        if request.kind == RequestKind::RetryableWrite && request.driver.reports_retry_rejection {
            failure = failure.replace_temporary_rejection();
        }
        let code = failure.error.code;
        let earliest_time = request.arrival_time + UNKNOWN_COMMIT_DELAY;
        if request.kind == RequestKind::TransactionEnd && code == ErrorCode::HostUnreachable && self.now < earliest_time
        {
            let request = *request;
            self.continuations.await_time(earliest_time, move |worker, context| {
                worker.send_error_reply(context, &request, failure);
            });
            return;
        }
        self.metrics.record_failure(code);
        self.record_request_failure(request.connection);
        self.send_reply(context, request, &failure.build_reply(request.driver), |_| {});
        if should_close {
            self.close_connection(context, request.connection, "revoked");
        }
    }

    /// Checks that a request that has waited may still be sent, and its result revealed.
    pub(crate) fn recheck_credential(&self, request: &ClientRequest) -> Result<(), Failure> {
        let connection = self.connections.get(&request.connection).map(Box::as_ref);
        check_credential(self.now, request, connection, self.directory.has_revocation_proof(self.now))
    }
}

pub fn check_credential(
    now: Instant,
    request: &ClientRequest,
    connection: Option<&Connection>,
    has_proof: bool,
) -> Result<(), Failure> {
    let is_revoked = !matches!(connection.map(|connection| &connection.login), Some(Login::Active(_)));
    if !is_revoked && has_proof {
        return Ok(());
    }
    match (request.kind.has_durable_effect(), is_revoked) {
        (true, _) if now - request.arrival_time < WRITE_OUTCOME_GRACE_PERIOD => Ok(()),
        (true, true) => Err(Failure::for_lost_reply(request.kind, &build_revoked_failure().error.message)),
        (false, true) => Err(build_revoked_failure()),
        (_, false) => Err(Failure::for_lost_reply(request.kind, MISSING_PROOF_CAUSE)),
    }
}

pub fn is_success(reply: &[u8]) -> bool {
    matches!(Document::new(reply).get("ok"), Value::Double(ok) if ok != 0.0)
}
