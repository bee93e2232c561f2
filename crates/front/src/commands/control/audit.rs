//! Logs each control command with its user, its arguments and its outcome.
//!
//! Only the values of `LOGGED_FIELDS` are logged, so that neither a password nor one under a misspelled field name
//! reaches the log. A value of the wrong shape, such as a pair of a name and a password, is logged as its type. Error
//! messages can quote other fields, so the outcome is only an error's code.
//!
//! The arguments of a command that may have taken effect are never truncated. A large bulk command takes several records.

use super::{ClientRequest, FrontWorker, ReplyFields, find_control_handler};
use crate::commands::parser::Command;
use crate::connection::Login;
use crate::connection::wire::HEADER_BYTES;
use bson::raw::{RawBsonRef, RawDocument};
use hearthdb_base::log_status::IS_LOG_FULL;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::User;
use std::ffi::CStr;
use std::fmt::{self, Write};
use std::ops::Range;
use std::sync::atomic::Ordering;

const LOGGED_FIELDS: [&str; 28] = [
    "address",
    "archive",
    "as",
    "atTime",
    "autoCreateRegion",
    "cancel",
    "db",
    "defaultRegion",
    "draining",
    "expectedVersion",
    "minShards",
    "name",
    "prefix",
    "region",
    "replace",
    "replaces",
    "replicas",
    "retentionSeconds",
    "role",
    "roles",
    "schema",
    "showCredentials",
    "source",
    "stores",
    "toRegion",
    "user",
    "wait",
    "zone",
];
/// A record ends with the item of a bulk command that reaches this size. With the escapes of JSON, that is below the
/// line limit of journald, 48 KiB.
const RECORD_TARGET_BYTES: usize = 16 << 10;
/// Bounds the arguments of a command that is rejected as a whole, which have not been validated.
const MAX_REJECTED_ARGUMENTS_BYTES: usize = 1 << 20;
const MAX_STRING_CHARACTERS: usize = 256;
/// The flags, the kind of the first section, the length of its document, and the type of the first field.
const COMMAND_NAME_OFFSET: usize = HEADER_BYTES + 10;

pub struct AuditRecord {
    user_name: String,
    command_name: String,
    database_name: String,
    arguments: String,
    /// The offset in `arguments` after each item of a bulk command.
    item_ends: Vec<usize>,
}

impl AuditRecord {
    pub fn new(user: &User, command: &Command<'_>) -> Self {
        Self::with_limit(user, command, usize::MAX)
    }

    fn with_limit(user: &User, command: &Command<'_>, max_bytes: usize) -> Self {
        let mut writer = ArgumentWriter { command_name: command.name, max_bytes, ..ArgumentWriter::default() };
        if writer.write_document(&command.body).is_err() {
            writer.output.push_str("...");
        }
        Self {
            user_name: user.name.clone(),
            command_name: command.name.into(),
            database_name: format!("{:.MAX_STRING_CHARACTERS$}", command.database),
            arguments: writer.output,
            item_ends: writer.item_ends,
        }
    }

    pub fn log_outcome(&self, result: &ReplyFields) {
        let outcome = result.as_ref().map_or_else(|error| error.code.get_name(), |_| "ok".into());
        let item_errors = result.as_ref().ok().and_then(|fields| fields.get_array("errors").ok());
        let get_index = |error: RawBsonRef<'_>| Some(error.as_document()?.get_i32("index").ok()? as usize);
        let failed_indexes =
            item_errors.map(|errors| Vec::from_iter(errors.into_iter().flatten().filter_map(get_index)));
        let parts = self.split_arguments();
        for (part_index, (arguments, item_indexes)) in parts.iter().enumerate() {
            let failed_items: Vec<_> =
                failed_indexes.iter().flatten().filter(|index| item_indexes.contains(*index)).collect();
            tracing::info!(
                user = self.user_name,
                command = self.command_name,
                database = self.database_name,
                %outcome,
                part = (parts.len() > 1).then(|| format!("{}/{}", part_index + 1, parts.len())),
                failed_item_count = failed_indexes.as_ref().map(|_| failed_items.len()),
                failed_items = (!failed_items.is_empty()).then(|| format!("{failed_items:?}")),
                %arguments,
                "control command"
            );
        }
    }

    /// Returns the text of each record, and the indexes of its items.
    fn split_arguments(&self) -> Vec<(&str, Range<usize>)> {
        let (mut parts, mut start, mut first_index) = (Vec::new(), 0, 0);
        for (item_count, &end) in (1..self.item_ends.len()).zip(&self.item_ends) {
            if end - start >= RECORD_TARGET_BYTES {
                parts.push((&self.arguments[start..end], first_index..item_count));
                (start, first_index) = (end, item_count);
            }
        }
        parts.push((&self.arguments[start..], first_index..usize::MAX));
        parts
    }
}

pub fn check_log_capacity() -> Result<(), CommandError> {
    let message = "the command was not executed, because the front's log is full: nothing reads its standard error";
    if IS_LOG_FULL.load(Ordering::Relaxed) {
        Err(CommandError::new(ErrorCode::OperationFailed, message))
    } else {
        Ok(())
    }
}

/// Returns the name of the control command whose message starts with `prefix`, which need not be valid.
pub fn find_control_command_name(prefix: &[u8]) -> Option<String> {
    let name = CStr::from_bytes_until_nul(prefix.get(COMMAND_NAME_OFFSET..)?).ok()?.to_str().ok()?;
    find_control_handler(name).map(|_| name.into())
}

impl FrontWorker {
    /// Returns the record to log if the dispatch of `command` fails, provided that it is a logged-in user's control command.
    pub(crate) fn prepare_rejection_record(
        &self,
        request: &ClientRequest,
        command: &Command<'_>,
    ) -> Option<AuditRecord> {
        find_control_handler(command.name)?;
        Some(AuditRecord::with_limit(self.find_user_to_log(request)?, command, MAX_REJECTED_ARGUMENTS_BYTES))
    }

    /// Logs a control command that cannot be parsed, without its database and arguments.
    pub(crate) fn log_parse_failure(&self, request: &ClientRequest, command_name: String, error: &CommandError) {
        if let Some(user) = self.find_user_to_log(request) {
            let (database_name, arguments, item_ends) = Default::default();
            AuditRecord { user_name: user.name.clone(), command_name, database_name, arguments, item_ends }
                .log_outcome(&Err(error.clone()));
        }
    }

    /// A rejection is not logged while the log is full, because nothing would bound those records.
    fn find_user_to_log(&self, request: &ClientRequest) -> Option<&User> {
        check_log_capacity().ok()?;
        if let Login::Active(user) = &self.connections.get(&request.connection)?.login { Some(user) } else { None }
    }
}

/// What a position in a command takes. A document is logged anywhere, because its fields are filtered by name.
#[derive(Clone, Copy)]
struct Shape {
    allows_scalar: bool,
    allows_array: bool,
    allows_scalar_items: bool,
}

impl Shape {
    fn for_field(name: &str) -> Self {
        let (allows_scalar, allows_array, allows_scalar_items) = match name {
            "createUsers" | "stores" => (false, true, false),
            "createDatabases" | "moveDatabases" | "roles" => (false, true, true),
            "usersInfo" => (true, true, true),
            _ => (true, false, false),
        };
        Self { allows_scalar, allows_array, allows_scalar_items }
    }
}

#[derive(Default)]
struct ArgumentWriter<'a> {
    command_name: &'a str,
    /// Writing fails once `output` has this length.
    max_bytes: usize,
    output: String,
    item_ends: Vec<usize>,
}

impl ArgumentWriter<'_> {
    fn write_document(&mut self, document: &RawDocument) -> fmt::Result {
        let (is_command, command_name) = (self.output.is_empty(), self.command_name);
        self.output.push('{');
        let is_logged = |name: &str| name == command_name || LOGGED_FIELDS.contains(&name);
        for (index, (name, value)) in document.iter().flatten().filter(|(name, _)| is_logged(name.as_str())).enumerate()
        {
            write!(self.output, "{}{}: ", if index == 0 { "" } else { ", " }, name.as_str())?;
            self.write_value(value, Shape::for_field(name.as_str()), is_command && index == 0)?;
        }
        self.output.write_char('}')
    }

    fn write_value(&mut self, value: RawBsonRef<'_>, shape: Shape, is_command_value: bool) -> fmt::Result {
        match value {
            _ if self.output.len() >= self.max_bytes => Err(fmt::Error),
            RawBsonRef::Document(document) => self.write_document(document),
            _ if !shape.allows_scalar && value.as_array().is_none() => {
                write!(self.output, "{:?}", value.element_type())
            }
            RawBsonRef::String(text) => write!(self.output, "{:?}", format!("{text:.MAX_STRING_CHARACTERS$}")),
            RawBsonRef::Boolean(flag) => write!(self.output, "{flag}"),
            RawBsonRef::Int32(number) => write!(self.output, "{number}"),
            RawBsonRef::Int64(number) => write!(self.output, "{number}"),
            RawBsonRef::Double(number) => write!(self.output, "{number}"),
            RawBsonRef::Array(items) if shape.allows_array => {
                let item_shape = Shape { allows_scalar: shape.allows_scalar_items, allows_array: false, ..shape };
                self.output.push('[');
                for (index, item) in items.into_iter().flatten().enumerate() {
                    self.output.push_str(if index == 0 { "" } else { ", " });
                    self.write_value(item, item_shape, false)?;
                    self.item_ends.extend(is_command_value.then_some(self.output.len()));
                }
                self.output.write_char(']')
            }
            _ => write!(self.output, "{:?}", value.element_type()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bson::rawdoc;

    #[test]
    fn arguments_have_no_secret_and_no_line_break() {
        let user = rawdoc! {
            "user": "a\nb", "pwd": "secret", "password": "secret", "credentials": { "name": "secret" },
            "roles": [{ "role": "read", "db": "user_1" }],
        };
        let mut writer = ArgumentWriter { command_name: "createUsers", max_bytes: 1000, ..ArgumentWriter::default() };
        writer.write_document(&rawdoc! { "createUsers": [user], "pwd": "secret" }).unwrap();
        assert_eq!(writer.output, r#"{createUsers: [{user: "a\nb", roles: [{role: "read", db: "user_1"}]}]}"#);
    }
}
