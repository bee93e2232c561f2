//! Keeps a command that the client's network has delayed from taking effect after a later command on the same name.
//!
//! A command that would change a name runs only if that name has had no command since the reply that preceded the request.
//! A request is sent after the previous reply on its connection, and after the reply whose `$clusterTime` it carries. Any
//! command that starts after its client has stopped waiting is therefore later than that reply, however late the request
//! arrives. A client that is still waiting sends a rejected command again, which some drivers do by themselves.

use crate::commands::parser::Command;
use crate::connection::reply::{ClientRequest, parse_catalog_position};
use crate::connection::wire::ReplyFormat;
use crate::failure::{Failure, RequestKind};
use crate::worker::FrontWorker;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::CommandOrder;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::time::Duration;

/// Longer than the catalog keeps a reserved position, with which the repetition would otherwise conflict.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A driver logs in again before it repeats a command.
const MAX_LOGIN_REQUEST_COUNT: u64 = 4;

/// When the current or next request of a connection can have been sent.
pub struct RequestOrigin {
    /// The catalog had reached this before the previous reply.
    position: u64,
    reply_time: Instant,
    /// The seconds of the current control command's `$clusterTime`, or 0. A driver ignores a reply's lower time.
    pub client_time_s: u32,
    last_request: Option<Box<CheckedRequest>>,
}

/// A control command that may change a name.
pub struct CheckedRequest {
    serial: u64,
    /// Covers the command without its generic fields, which a repetition may change.
    command_hash: u64,
    pub order: CommandOrder,
    /// The request was sent after this time.
    pub earliest_send_time: Instant,
    /// The driver responds to `ReauthenticationRequired` with a repetition on the same connection. It does so only
    /// once.
    pub will_be_repeated: bool,
    rejection: Option<Rejection>,
}

struct Rejection {
    time: Instant,
    /// The order that the catalog has issued for the repetition.
    order: Option<CommandOrder>,
}

impl RequestOrigin {
    pub fn new(now: Instant, position: u64) -> Self {
        Self { position, reply_time: now, client_time_s: 0, last_request: None }
    }

    pub fn record_reply(&mut self, now: Instant, position: u64) {
        (self.position, self.reply_time, self.client_time_s) = (position, now, 0);
    }

    fn start_request(&mut self, request: &ClientRequest, command_hash: u64, client_position: u64) {
        // What an application sends again is a new command, and must not take a position that was reserved before.
        let rejection = self.last_request.take().and_then(|previous| {
            let is_repeated = previous.will_be_repeated
                && previous.command_hash == command_hash
                && request.serial - previous.serial <= MAX_LOGIN_REQUEST_COUNT + 1;
            previous.rejection.filter(|_| is_repeated)
        });
        let will_be_repeated = request.driver.resends_after_reauthentication && rejection.is_none();
        let position = self.position.max(client_position);
        let order = match rejection {
            Some(Rejection { time, order: Some(order) })
                if order.is_reserved && request.arrival_time - time < RESERVATION_TIMEOUT =>
            {
                order
            }
            Some(Rejection { order: Some(order), .. }) => CommandOrder::from_position(position.max(order.position)),
            _ => CommandOrder::from_position(position),
        };
        self.last_request = Some(Box::new(CheckedRequest {
            serial: request.serial,
            command_hash,
            order: CommandOrder { skips_reservation: !will_be_repeated, ..order },
            earliest_send_time: self.reply_time,
            will_be_repeated,
            rejection: None,
        }));
    }
}

impl CheckedRequest {
    /// Called before the first item of a bulk command runs. A repetition would run the other items again.
    pub fn forbid_repetition(&mut self) {
        (self.will_be_repeated, self.order.skips_reservation) = (false, true);
    }

    /// Returns the error that makes the driver repeat the command. `order` is for its repetition.
    pub fn reject_command(&mut self, now: Instant, order: Option<CommandOrder>) -> CommandError {
        self.rejection = Some(Rejection { time: now, order });
        // Some drivers would report `ReauthenticationRequired` as a failed login.
        let code = match self.will_be_repeated {
            true => ErrorCode::ReauthenticationRequired,
            false => ErrorCode::FailedToSatisfyReadPreference,
        };
        let message = "the command was not executed, because it may be older than another command on the same name: send it again";
        CommandError::new(code, message)
    }

    pub fn add_labels(&self, error: CommandError) -> Failure {
        match self.rejection {
            // With these labels, a driver that implements backpressure retries any command.
            Some(_) if !self.will_be_repeated => Failure { error, ..Failure::for_overload(RequestKind::Write, "") },
            _ => error.into(),
        }
    }
}

impl FrontWorker {
    /// A command with `w: 0` is ordered from its arrival: its client never waits, and would not learn of a rejection.
    pub(super) fn start_origin_check(&mut self, request: &ClientRequest, command: &Command<'_>) {
        let cluster_time = command.generic.cluster_time;
        let client_position = cluster_time.and_then(|time| parse_catalog_position(time, &self.directory));
        let client_time = cluster_time.and_then(|time| time.get_timestamp("clusterTime").ok());
        let Some(connection) = self.find_connection(request).filter(|_| request.kind == RequestKind::Write) else {
            return;
        };
        if connection.request.as_ref().is_some_and(|active| active.header.format != ReplyFormat::Suppressed) {
            let command_hash = FxBuildHasher.hash_one((command.database, command.body.as_bytes()));
            connection.origin.client_time_s = client_position.and(client_time).map_or(0, |time| time.time);
            connection.origin.start_request(request, command_hash, client_position.unwrap_or(0));
        }
    }

    pub(super) fn find_checked_request(&mut self, request: &ClientRequest) -> Option<&mut CheckedRequest> {
        let origin = &mut self.find_connection(request)?.origin;
        origin.last_request.as_deref_mut().filter(|checked| checked.serial == request.serial)
    }
}
