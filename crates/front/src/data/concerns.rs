//! Checks `readConcern` and `writeConcern`.
//!
//! Every read is linearizable and every write is on a majority of disks, so a weaker concern needs no handling.

use crate::commands::arguments::{Arguments, FromField, build_unsupported_error};
use crate::commands::parser::{Command, TransactionRole};
use bson::raw::{RawBsonRef, RawDocumentBuf};
use bson::rawdoc;
use hearthdb_document::{CommandError, ErrorCode};

/// The majority of three replicas.
const MAX_ACKNOWLEDGING_REPLICA_COUNT: i64 = 2;

pub fn check_read_concern(command: &Command<'_>) -> Result<(), CommandError> {
    let Some(read_concern) = command.generic.read_concern else { return Ok(()) };
    let in_transaction = match command.role {
        TransactionRole::Later(_) => {
            let message = "Only the first command in a transaction may specify a readConcern";
            return Err(CommandError::new(ErrorCode::InvalidOptions, message));
        }
        role => role.get_transaction().is_some(),
    };
    for (name, value) in read_concern.iter().flatten() {
        match name.as_str() {
            "afterClusterTime" | "provenance" => {}
            "level" => match (<&str>::from_field("readConcern.level", value)?, in_transaction) {
                ("local" | "majority", _) | ("snapshot", true) | ("available" | "linearizable", false) => {}
                (level, _) => {
                    let scope = if in_transaction { "inside" } else { "outside" };
                    let message = format!("readConcern level '{level:.100}' is not supported {scope} a transaction");
                    return Err(CommandError::new(ErrorCode::InvalidOptions, message));
                }
            },
            name => return Err(build_unsupported_error(&format!("readConcern.{name}"))),
        }
    }
    Ok(())
}

/// Returns the `writeConcernError` field that a successful reply must carry. As in MongoDB, the write still runs.
pub fn check_write_concern(command: &Command<'_>) -> Result<Option<RawDocumentBuf>, CommandError> {
    let Some(write_concern) = command.generic.write_concern else { return Ok(None) };
    if command.role.get_transaction().is_some() && !matches!(command.name, "commitTransaction" | "abortTransaction") {
        let message = "writeConcern is not allowed within a multi-statement transaction";
        return Err(CommandError::new(ErrorCode::InvalidOptions, message));
    }
    let (code, value) = match Arguments(write_concern).get_optional("w")? {
        None | Some(RawBsonRef::String("majority")) => return Ok(None),
        Some(RawBsonRef::String(mode)) => (ErrorCode::UnknownReplWriteConcern, format!("'{mode:.100}'")),
        Some(value) => match i64::from_field("writeConcern.w", value)? {
            0..=MAX_ACKNOWLEDGING_REPLICA_COUNT => return Ok(None),
            replica_count => (ErrorCode::UnsatisfiableWriteConcern, replica_count.to_string()),
        },
    };
    let message = format!("writeConcern w: {value} is not supported; a majority of replicas acknowledged the write");
    let error = rawdoc! { "code": code.get_number(), "codeName": code.get_name().as_ref(), "errmsg": message };
    Ok(Some(rawdoc! { "writeConcernError": error }))
}
