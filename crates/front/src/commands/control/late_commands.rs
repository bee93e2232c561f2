//! Keeps a command that the client's network has delayed from taking effect after a later command on the same name.
//!
//! A request is sent after the previous reply on its connection, and after the reply whose `$clusterTime` it carries. So
//! the catalog's position at such a reply is one from before the client stopped waiting, however late the request
//! arrives, and the command is submitted with it. If the name has had a command since, the front refuses the request. A
//! client that is still waiting then sends it again, which most drivers do by themselves.
//!
//! A bulk command can be refused after some of its items have run. Its login and repetition are then part of a command
//! in progress: a shutdown waits for them, and their failure is an unknown outcome.

use super::ReplyFields;
use crate::commands::parser::Command;
use crate::connection::reply::{ClientRequest, parse_catalog_position};
use crate::connection::wire::ReplyFormat;
use crate::failure::{Failure, RequestKind};
use crate::worker::FrontWorker;
use bson::raw::RawDocument;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::CommandOrder;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::time::Duration;

/// These are checked however short their delay may have been.
const STRICT_COMMANDS: [&str; 6] =
    ["dropDatabase", "commitStagedDatabase", "createUser", "createUsers", "updateUser", "dropUser"];
/// Applications send these from several clients at once, so `MAX_IGNORED_DELAY` applies to them.
const CONCURRENT_COMMANDS: [&str; 6] =
    ["createDatabase", "createDatabases", "moveDatabase", "moveDatabases", "cancelMove", "applySchema"];
/// The catalog does not order these, so a driver that resends commands must repeat any that may have been delayed.
const REGION_COMMANDS: [&str; 2] = ["configureRegion", "decommissionStore"];
/// The drivers that repeat a command after `ReauthenticationRequired` with SCRAM, and their first versions that do.
const RESENDING_DRIVERS: [(&str, [u32; 2]); 3] = [("PyMongo", [4, 4]), ("nodejs", [6, 0]), ("hearthdb-client", [0, 0])];
/// Longer than the catalog keeps a reserved position, with which the repetition would otherwise conflict.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);
/// If a refusal could reach the application, a request that was delayed by less than this is ordered from its arrival.
const MAX_IGNORED_DELAY: Duration = Duration::from_secs(1);
const MAX_LOGIN_REQUEST_COUNT: u64 = 4;
const MAX_LOGIN_DURATION: Duration = Duration::from_secs(10);

/// When the current or next request of a connection can have been sent.
pub struct RequestOrigin {
    /// The catalog had reached this before the previous reply.
    position: u64,
    /// The seconds of the current control command's `$clusterTime`, or 0. A driver ignores a reply's lower time.
    pub client_time_s: u32,
    /// The last request that is subject to the check.
    checked_request: Option<Box<CheckedRequest>>,
    /// The serial of a refused bulk command with item results that its client has not received.
    partial_request_serial: Option<u64>,
}

struct CheckedRequest {
    serial: u64,
    /// Covers the command without its generic fields, which a repetition may change.
    command_hash: u64,
    /// The catalog had reached this before the request was sent.
    position: u64,
    /// A conflict goes to the client.
    may_be_delayed: bool,
    is_bulk: bool,
    /// The refusal of the request that the driver repeats with this one. What an application sends again is a new command.
    previous_refusal: Option<Refusal>,
    refusal: Option<Refusal>,
    /// The driver answers `ReauthenticationRequired` with a repetition on the same connection. It does so only once.
    will_be_repeated: bool,
}

#[derive(Default)]
struct Refusal {
    reply_time: Instant,
    /// The position for the repetition of a single command.
    reservation: Option<CommandOrder>,
    /// The result of each item of a bulk command that its driver will repeat.
    item_results: Vec<ReplyFields>,
}

impl RequestOrigin {
    pub fn new(position: u64) -> Self {
        Self { position, client_time_s: 0, checked_request: None, partial_request_serial: None }
    }

    /// Returns whether the request `serial` can be the login or the repetition of a partly executed bulk command.
    pub fn continues_bulk_command(&self, serial: u64) -> bool {
        self.partial_request_serial.is_some_and(|first_serial| {
            (1..=MAX_LOGIN_REQUEST_COUNT + 1).contains(&serial.saturating_sub(first_serial))
        })
    }

    /// Returns an unknown outcome in place of `failure` if the driver will report it for a partly executed bulk command.
    pub fn adjust_bulk_failure(&mut self, request: &ClientRequest, failure: Failure) -> Failure {
        if !self.continues_bulk_command(request.serial)
            || !matches!(request.kind, RequestKind::Read | RequestKind::Write)
        {
            return failure;
        }
        (self.checked_request, self.partial_request_serial) = (None, None);
        if matches!(failure.error.code, ErrorCode::HostUnreachable | ErrorCode::MaxTimeMSExpired) {
            return failure;
        }
        let cause = format!("some items of the bulk command may have been executed: {}", failure.error.message);
        Failure::for_lost_reply(RequestKind::Write, &cause)
    }

    pub fn record_reply(&mut self, position: u64) {
        (self.position, self.client_time_s) = (position, 0);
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

/// Returns whether the item with `result` is left out of the repetition of its bulk command.
fn is_final_result(result: &ReplyFields) -> bool {
    !result.as_ref().is_err_and(|error| error.code == ErrorCode::ReauthenticationRequired)
}

fn build_refusal_error(will_be_repeated: bool) -> CommandError {
    // Some drivers would report `ReauthenticationRequired` as a failed login.
    let code = match will_be_repeated {
        true => ErrorCode::ReauthenticationRequired,
        false => ErrorCode::FailedToSatisfyReadPreference,
    };
    let message =
        "the command was not executed, because it may be older than another command on the same name: send it again";
    CommandError::new(code, message)
}

impl FrontWorker {
    pub(super) fn start_origin_check(
        &mut self,
        request: &ClientRequest,
        command: &Command<'_>,
    ) -> Result<(), CommandError> {
        let is_strict = STRICT_COMMANDS.contains(&command.name);
        let is_region_command =
            REGION_COMMANDS.contains(&command.name) && request.driver.resends_after_reauthentication;
        if !(is_strict || is_region_command || CONCURRENT_COMMANDS.contains(&command.name)) {
            return Ok(());
        }
        let command_hash = FxBuildHasher.hash_one((command.database, command.body.as_bytes()));
        let client_position =
            command.generic.cluster_time.and_then(|time| parse_catalog_position(time, &self.directory));
        let client_time = command.generic.cluster_time.and_then(|time| time.get_timestamp("clusterTime").ok());
        let Some(connection) = self.find_connection(request) else { return Ok(()) };
        if connection.request.as_ref().is_some_and(|active| active.header.format == ReplyFormat::Suppressed) {
            return Ok(());
        }
        let (origin, reply_time) = (&mut connection.origin, connection.last_reply_time);
        origin.client_time_s = client_time.filter(|_| client_position.is_some()).map_or(0, |time| time.time);
        let previous_request = origin.checked_request.take().filter(|previous| {
            previous.will_be_repeated
                && previous.command_hash == command_hash
                && request.serial - previous.serial <= MAX_LOGIN_REQUEST_COUNT + 1
        });
        let previous_refusal = previous_request.and_then(|previous| previous.refusal);
        match &previous_refusal {
            None => origin.partial_request_serial = None,
            // Without their results, the executed items would run again and conflict with their own effects.
            Some(refusal)
                if origin.continues_bulk_command(request.serial)
                    && request.arrival_time - refusal.reply_time >= MAX_LOGIN_DURATION =>
            {
                let message = format!("its repetition arrived after more than {MAX_LOGIN_DURATION:?}");
                return Err(CommandError::new(ErrorCode::ExceededTimeLimit, message));
            }
            Some(_) => {}
        }
        let max_delay = request.arrival_time - reply_time;
        let may_be_delayed = match &previous_refusal {
            _ if is_strict => true,
            None => request.driver.resends_after_reauthentication || max_delay > MAX_IGNORED_DELAY,
            // A driver repeats a command only once. Its login shows how long an undelayed request takes to arrive.
            Some(refusal) => max_delay > (reply_time - refusal.reply_time).min(MAX_LOGIN_DURATION) + MAX_IGNORED_DELAY,
        };
        let will_be_repeated = request.driver.resends_after_reauthentication && previous_refusal.is_none();
        let is_refused = is_region_command && may_be_delayed && max_delay > MAX_IGNORED_DELAY;
        origin.checked_request = Some(Box::new(CheckedRequest {
            serial: request.serial,
            command_hash,
            position: origin.position.max(client_position.unwrap_or(0)),
            may_be_delayed,
            will_be_repeated,
            is_bulk: false,
            previous_refusal,
            refusal: is_refused.then(Refusal::default),
        }));
        if is_refused { Err(build_refusal_error(will_be_repeated)) } else { Ok(()) }
    }

    fn find_checked_request(&mut self, request: &ClientRequest) -> Option<&mut CheckedRequest> {
        let origin = &mut self.find_connection(request)?.origin;
        origin.checked_request.as_deref_mut().filter(|checked| checked.serial == request.serial)
    }

    /// Returns the order of a command that is subject to the check, and whether a conflict must go to its client.
    pub(super) fn take_checked_order(&mut self, request: &ClientRequest) -> Option<(CommandOrder, bool)> {
        let (now, checked) = (self.now, self.find_checked_request(request)?);
        let refusal =
            checked.previous_refusal.as_mut().filter(|refusal| now - refusal.reply_time < RESERVATION_TIMEOUT);
        let reservation = refusal.and_then(|refusal| refusal.reservation.take());
        let mut order = reservation.unwrap_or(CommandOrder::from_position(checked.position));
        order.skips_reservation = checked.may_be_delayed && (checked.is_bulk || !checked.will_be_repeated);
        Some((order, checked.may_be_delayed))
    }

    /// Keeps `order` for the repetition of the command, and returns the error that asks for it.
    pub(super) fn request_repetition(&mut self, request: &ClientRequest, order: CommandOrder) -> CommandError {
        let Some(checked) = self.find_checked_request(request) else { return build_refusal_error(false) };
        checked.refusal.get_or_insert_default().reservation = order.is_reserved.then_some(order);
        build_refusal_error(checked.will_be_repeated)
    }

    /// Returns, for each item of a bulk command, its result in the request that this one repeats, unless it was refused.
    pub(super) fn take_item_results(&mut self, request: &ClientRequest, item_count: usize) -> Vec<Option<ReplyFields>> {
        let Some(checked) = self.find_checked_request(request) else { return vec![None; item_count] };
        checked.is_bulk = true;
        let results = match &mut checked.previous_refusal {
            Some(refusal) if request.arrival_time - refusal.reply_time < MAX_LOGIN_DURATION => {
                std::mem::take(&mut refusal.item_results)
            }
            _ => Vec::new(),
        };
        if results.len() != item_count {
            return vec![None; item_count];
        }
        results.into_iter().map(|result| Some(result).filter(is_final_result)).collect()
    }

    /// Keeps the results of a bulk command if its driver will repeat it for the sake of the refused items.
    pub(super) fn save_item_results(&mut self, request: &ClientRequest, results: Vec<ReplyFields>) {
        if let Some(CheckedRequest { will_be_repeated: true, refusal: Some(refusal), .. }) =
            self.find_checked_request(request)
        {
            refusal.item_results = results;
        }
    }

    /// Returns the reply to a control command that has ended with `result`.
    pub(super) fn finish_origin_check<T>(
        &mut self,
        request: &ClientRequest,
        result: Result<T, CommandError>,
    ) -> Result<T, Failure> {
        let now = self.now;
        let Some(connection) = self.find_connection(request) else { return Ok(result?) };
        let RequestOrigin { checked_request, partial_request_serial, .. } = &mut connection.origin;
        let Some(checked) = checked_request.as_deref_mut().filter(|checked| checked.serial == request.serial) else {
            return Ok(result?);
        };
        checked.previous_refusal = None;
        if result.is_ok() {
            let has_final_result =
                checked.refusal.iter().flat_map(|refusal| &refusal.item_results).any(is_final_result);
            *partial_request_serial = has_final_result.then_some(request.serial);
        }
        let Some(refusal) = &mut checked.refusal else { return Ok(result?) };
        refusal.reply_time = now;
        match result {
            Ok(_) if !refusal.item_results.is_empty() => Err(build_refusal_error(true).into()),
            // With these labels, a driver that implements backpressure retries any command.
            Err(error) if !checked.will_be_repeated => {
                Err(Failure { error, ..Failure::for_overload(RequestKind::Write, "") })
            }
            result => Ok(result?),
        }
    }
}
