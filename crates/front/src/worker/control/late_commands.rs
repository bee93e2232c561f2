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

/// When the current or next request of a connection can have been sent.
pub struct RequestOrigin {
    /// The catalog had reached this before the previous reply.
    position: u64,
    /// The position for the repetition of a refused command, and when it expires.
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

    /// Returns the order of a command that is subject to the check.
    pub(super) fn take_checked_order(&mut self, request: &ClientRequest) -> Option<CommandOrder> {
        let origin = &mut self.find_connection(request)?.origin;
        (origin.checked_serial == request.serial).then(|| match origin.reservation.take() {
            Some((order, expiry_time)) if request.arrival_time < expiry_time => order,
            _ => CommandOrder { position: origin.position, is_reserved: false },
        })
    }

    /// Keeps `order` for the repetition of the command, and returns the error that asks for it.
    pub(super) fn request_repetition(&mut self, request: &ClientRequest, order: CommandOrder) -> CommandError {
        let expiry_time = self.now + RESERVATION_TIMEOUT;
        if let Some(connection) = self.find_connection(request) {
            connection.origin.reservation = Some((order, expiry_time));
        }
        let message = "the command was not executed, because it may be older than another command on the same name: \
                       send it again";
        CommandError::new(ErrorCode::ReauthenticationRequired, message)
    }
}
