//! Maps errors to the exit codes that `docs/reference/cli.md` lists.

use crate::config::ConfigError;
use crate::input::InvalidName;
use hearthdb_client::Error;
use hearthdb_document::ErrorCode;
use hearthdb_store::InitError;
use std::io;
use std::process::ExitCode;

const FAILURE: u8 = 1;
/// Equal to clap's code for invalid arguments.
const INVALID_USAGE: u8 = 2;
const UNAVAILABLE: u8 = 3;
const UNAUTHORIZED: u8 = 4;
const NOT_FOUND: u8 = 5;
const ALREADY_EXISTS: u8 = 6;
/// A service manager must not restart the node.
const SUPERSEDED: u8 = 7;
/// What a shell reports for a process that SIGPIPE ended.
const OUTPUT_CLOSED: u8 = 141;

pub const USER_EXISTS_ERROR_NUMBER: i32 = 51003;

/// A mistake in the arguments that the parser cannot detect.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// Prints `error`, unless it only means that the reader of the output has exited, as `head` does.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return OUTPUT_CLOSED.into();
    }
    eprintln!("error: {error:#}");
    if error.is::<hearthdb_runtime::SupersededError>() {
        return SUPERSEDED.into();
    }
    let is_outdated = error.is::<hearthdb_runtime::OutdatedBinaryError>();
    if is_outdated || error.is::<ConfigError>() || error.is::<InvalidName>() || error.is::<UsageError>() {
        INVALID_USAGE
    } else if let Some(error) = error.downcast_ref() {
        match error {
            InitError::InvalidRequest(_) => INVALID_USAGE,
            InitError::AlreadyInitialized(_) => ALREADY_EXISTS,
            InitError::TimedOut(_) => UNAVAILABLE,
        }
    } else {
        error.downcast_ref().map_or(FAILURE, classify_error)
    }
    .into()
}

fn classify_error(error: &Error) -> u8 {
    match error {
        Error::Configuration(_) => INVALID_USAGE,
        Error::Network { .. } => UNAVAILABLE,
        Error::Protocol(_) => FAILURE,
        Error::Server(error) if error.code == USER_EXISTS_ERROR_NUMBER => ALREADY_EXISTS,
        Error::Server(error) => match ErrorCode::from_number(error.code) {
            ErrorCode::Unauthorized | ErrorCode::AuthenticationFailed => UNAUTHORIZED,
            ErrorCode::NamespaceNotFound | ErrorCode::UserNotFound => NOT_FOUND,
            ErrorCode::NamespaceExists => ALREADY_EXISTS,
            ErrorCode::HostUnreachable
            | ErrorCode::FailedToSatisfyReadPreference
            | ErrorCode::ExceededTimeLimit
            | ErrorCode::ShutdownInProgress => UNAVAILABLE,
            _ => FAILURE,
        },
    }
}
