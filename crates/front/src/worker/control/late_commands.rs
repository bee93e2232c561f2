//! Keeps a command that the client's network has delayed from taking effect after a later command on the same name.
//!
//! A request is sent after the previous reply on its connection. So the catalog's position at that reply is one from
//! before the client stopped waiting, however late the request arrives, and the command is submitted with it. If the
//! name has had a command since, the front answers `ReauthenticationRequired`. A driver that is still waiting then sends
//! the command again by itself.

use crate::wire::ReplyFormat;
use crate::worker::FrontWorker;
use crate::worker::reply::ClientRequest;
use bson::raw::RawDocument;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::CommandOrder;
use std::time::Duration;

/// A bulk command cannot be sent again, because some of its items have taken effect.
const CHECKED_COMMANDS: [&str; 8] = [
    "createDatabase",
    "dropDatabase",
    "moveDatabase",
    "cancelMove",
    "applySchema",
    "createUser",
    "updateUser",
    "dropUser",
];
/// The drivers that repeat a command after `ReauthenticationRequired` with SCRAM, and their first versions that do.
const RESENDING_DRIVERS: [(&str, [u32; 2]); 3] = [("PyMongo", [4, 4]), ("nodejs", [6, 0]), ("hearthdb-client", [0, 0])];
/// As long as the catalog keeps a reserved position.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// A repetition that the network has delayed by less than this is ordered from its arrival.
const MAX_REPETITION_DELAY: Duration = Duration::from_secs(1);
const MAX_LOGIN_DURATION: Duration = Duration::from_secs(10);

/// When the current or next request of a connection can have been sent.
pub struct RequestOrigin {
    /// The catalog had reached this before the previous reply.
    position: u64,
    /// The position for the repetition of a refused command, and the time of the refusal.
    reservation: Option<(CommandOrder, Instant)>,
    /// The serial of the last request that is subject to the check.
    checked_serial: u64,
}

impl RequestOrigin {
    pub fn new(position: u64) -> Self {
        Self { position, reservation: None, checked_serial: 0 }
    }

    pub fn record_reply(&mut self, position: u64) {
        self.position = position;
    }
}

/// A library that wraps a driver appends `|` and its own name and version to those in `hello`.
pub fn resends_after_reauthentication(hello: &RawDocument) -> bool {
    let Ok(driver) = hello.get_document("client").and_then(|client| client.get_document("driver")) else {
        return false;
    };
    let name = driver.get_str("name").unwrap_or_default().split('|').next();
    let version =
        driver.get_str("version").unwrap_or_default().split('.').map_while(|number| number.parse::<u32>().ok());
    RESENDING_DRIVERS
        .into_iter()
        .any(|(known_name, min_version)| name == Some(known_name) && version.clone().ge(min_version))
}

impl FrontWorker {
    pub(super) fn start_origin_check(&mut self, request: &ClientRequest, command_name: &str) {
        if let Some(connection) = self.find_connection(request)
            && connection.driver.resends_after_reauthentication
            && CHECKED_COMMANDS.contains(&command_name)
            && connection.request.as_ref().is_some_and(|active| active.header.format != ReplyFormat::Suppressed)
        {
            connection.origin.checked_serial = request.serial;
        }
    }

    /// Returns the order of a command that is subject to the check, and whether a conflict must go to its client.
    pub(super) fn take_checked_order(&mut self, request: &ClientRequest) -> Option<(CommandOrder, bool)> {
        let connection =
            self.find_connection(request).filter(|connection| connection.origin.checked_serial == request.serial)?;
        let (origin, reply_time) = (&mut connection.origin, connection.last_progress_time);
        let order = CommandOrder { position: origin.position, is_reserved: false };
        let Some((reserved_order, refusal_time)) = origin.reservation.take() else { return Some((order, true)) };
        // A driver repeats a command only once. Its login shows how long an undelayed request takes to arrive.
        let login_duration = (reply_time - refusal_time).min(MAX_LOGIN_DURATION);
        let may_be_delayed = request.arrival_time - reply_time > login_duration + MAX_REPETITION_DELAY;
        let is_reserved = request.arrival_time - refusal_time < RESERVATION_TIMEOUT;
        Some((if is_reserved { reserved_order } else { order }, may_be_delayed))
    }

    /// Keeps `order` for the repetition of the command, and returns the error that asks for it.
    pub(super) fn request_repetition(&mut self, request: &ClientRequest, order: CommandOrder) -> CommandError {
        let now = self.now;
        if let Some(connection) = self.find_connection(request) {
            connection.origin.reservation = Some((order, now));
        }
        let message = "the command was not executed, because it may be older than another command on the same name: \
                       send it again";
        CommandError::new(ErrorCode::ReauthenticationRequired, message)
    }
}
