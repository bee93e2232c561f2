//! Logs each control command with its user, its arguments and its outcome.
//!
//! Only the values of `LOGGED_FIELDS` are logged, so that neither a password nor one under a misspelled field name
//! reaches the log. A value of the wrong shape, such as a pair of a name and a password, is logged as its type. Error
//! messages can quote other fields, so the outcome is only an error's code.
//!
//! A password may also be sent in place of a role or of a user's name. So an unknown role is logged as its type, and so
//! is a name that the outcome gives no reason to log.
//!
//! The arguments of a command that may have taken effect are never truncated. A large bulk command takes several records.

mod capacity;

use super::{ClientRequest, FrontWorker, ReplyFields, find_control_handler};
use crate::authorization::{ROLES, get_role_name};
use crate::commands::parser::Command;
use crate::connection::Login;
use crate::connection::wire::HEADER_BYTES;
use bson::raw::{RawBsonRef, RawDocument};
use capacity::LogAccount;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_catalog::DirectoryClient;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::archive::validate_url;
use hearthdb_protocol::catalog::User;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::fmt::{self, Write};
use std::ops::Range;

const LOGGED_FIELDS: [&str; 29] = [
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
    "url",
    "user",
    "wait",
    "zone",
];
/// A record ends with the item of a bulk command that reaches this size. With the escapes of JSON, that is below the
/// line limit of journald, 48 KiB.
const RECORD_TARGET_BYTES: usize = 16 << 10;
/// About the size of a record without its user, database and arguments.
const RECORD_OVERHEAD_BYTES: usize = 256;
/// Bounds the arguments of `root`'s command that is rejected as a whole. Those of other users get one record.
const MAX_REJECTED_ROOT_ARGUMENTS_BYTES: usize = 1 << 20;
const OUTCOME_MESSAGE: &str = "control command";
/// The errors after which the command may have taken effect.
const UNKNOWN_OUTCOMES: [ErrorCode; 2] = [ErrorCode::HostUnreachable, ErrorCode::ExceededTimeLimit];
const USER_EXISTS_CODE: i32 = 51003;
const MAX_STRING_CHARACTERS: usize = 256;
/// The flags, the kind of the first section, the length of its document, and the type of the first field.
const COMMAND_NAME_OFFSET: usize = HEADER_BYTES + 10;

pub struct AuditRecord {
    account: LogAccount,
    user_name: String,
    command_name: String,
    database_name: String,
    arguments: RefCell<Arguments>,
    /// Set from `log_start` until `log_outcome`.
    is_running: Cell<bool>,
    has_outcome: Cell<bool>,
}

#[derive(Default)]
struct Arguments {
    text: String,
    /// The offset in `text` after each item of a bulk command.
    item_ends: Vec<usize>,
    /// Where `text` has the name of a user, with its quotes.
    user_names: Vec<Range<usize>>,
    is_truncated: bool,
}

impl Arguments {
    fn from_command(command: &Command<'_>, max_bytes: usize) -> Self {
        let mut writer = ArgumentWriter { command_name: command.name, max_bytes, output: Self::default() };
        if writer.write_document(&command.body).is_err() {
            writer.output.text.push_str("...");
            writer.output.is_truncated = true;
        }
        writer.output
    }

    /// Returns the range of `text` in each record, and the indexes of its items.
    fn split_parts(&self) -> Vec<(Range<usize>, Range<usize>)> {
        let (mut parts, mut start, mut first_index) = (Vec::new(), 0, 0);
        for (item_count, &end) in (1..self.item_ends.len()).zip(&self.item_ends) {
            if end - start >= RECORD_TARGET_BYTES {
                parts.push((start..end, first_index..item_count));
                (start, first_index) = (end, item_count);
            }
        }
        parts.push((start..self.text.len(), first_index..usize::MAX));
        parts
    }

    /// Returns `part` of `text`, with the type in place of each name of a user that `is_logged` rejects.
    fn format_part(&self, part: Range<usize>, mut is_logged: impl FnMut(&str) -> bool) -> String {
        let (mut output, mut offset) = (String::new(), part.start);
        let names = &self.user_names[self.user_names.partition_point(|name| name.start < part.start)..];
        for name in names.iter().take_while(|name| name.end <= part.end) {
            if !is_logged(&self.text[name.clone()]) {
                output.extend([&self.text[offset..name.start], "String"]);
                offset = name.end;
            }
        }
        output + &self.text[offset..part.end]
    }
}

impl AuditRecord {
    /// Fails if the log has no capacity for the record, in which case the command must not start. The arguments are
    /// truncated until `complete_arguments`, so that a rejection takes a bounded time.
    pub fn new(user: &User, command: &Command<'_>) -> Result<Self, CommandError> {
        let max_bytes = if user.has_any_role(&[]) { MAX_REJECTED_ROOT_ARGUMENTS_BYTES } else { RECORD_TARGET_BYTES };
        Self::build_record(user, command.name, command.database, || Arguments::from_command(command, max_bytes))
    }

    /// Must precede `log_start`.
    pub fn complete_arguments(&self, command: &Command<'_>) {
        if self.arguments.borrow().is_truncated && !self.has_outcome.get() {
            self.arguments.replace(Arguments::from_command(command, usize::MAX));
        }
    }

    fn build_record(
        user: &User,
        command_name: &str,
        database_name: &str,
        build_arguments: impl FnOnce() -> Arguments,
    ) -> Result<Self, CommandError> {
        let account = LogAccount::for_command(user, command_name);
        account.check_capacity()?;
        Ok(Self {
            account,
            user_name: user.name.clone(),
            command_name: command_name.into(),
            database_name: format!("{database_name:.MAX_STRING_CHARACTERS$}"),
            arguments: RefCell::new(build_arguments()),
            is_running: Cell::new(false),
            has_outcome: Cell::new(false),
        })
    }

    /// Must precede the flush that sends the command, so that a crash of the front leaves no change without a record.
    pub fn log_start(&self) {
        if !self.has_outcome.get() {
            self.is_running.set(true);
            self.log_parts("command started", None, None, |_| self.is_creation());
        }
    }

    fn is_creation(&self) -> bool {
        matches!(&*self.command_name, "createUser" | "createUsers")
    }

    /// From cluster version 5 on, the catalog logs the name of each existing user that it changes.
    fn needs_names_without_outcome(&self) -> bool {
        self.is_creation() || !is_version_5_active()
    }

    pub fn log_outcome(&self, result: &ReplyFields, directory: &mut DirectoryClient) {
        self.is_running.set(false);
        self.has_outcome.set(true);
        let outcome = result.as_ref().map_or_else(|error| error.code.get_name(), |_| "ok".into());
        let list_documents = |field| {
            let items = result.as_ref().ok()?.get_array(field).ok()?;
            Some(items.into_iter().flatten().filter_map(RawBsonRef::as_document))
        };
        let failed_indexes = list_documents("errors")
            .map(|errors| Vec::from_iter(errors.filter_map(|error| Some(error.get_i32("index").ok()? as usize))));
        let listed_names = list_documents("users").map(|users| {
            BTreeSet::from_iter(users.filter_map(|user| Some(format!("{:?}", user.get_str("user").ok()?))))
        });
        let is_logged = |name: &str| match result {
            Ok(_) => listed_names.as_ref().is_none_or(|names| names.contains(name)),
            Err(_) if self.command_name == "usersInfo" => false,
            // A refusal starts no lookup, so only the cache can show that the name is no password.
            Err(error) if error.code == ErrorCode::Unauthorized => {
                directory.get_cached_user(name.trim_matches('"')).is_some()
            }
            Err(error) if UNKNOWN_OUTCOMES.contains(&error.code) => {
                self.needs_names_without_outcome() || directory.get_cached_user(name.trim_matches('"')).is_some()
            }
            Err(error) => error.code == ErrorCode::IllegalOperation || error.code.get_number() == USER_EXISTS_CODE,
        };
        self.log_parts(OUTCOME_MESSAGE, Some(&outcome), failed_indexes, is_logged);
    }

    fn log_parts(
        &self,
        message: &str,
        outcome: Option<&str>,
        failed_indexes: Option<Vec<usize>>,
        mut is_logged: impl FnMut(&str) -> bool,
    ) {
        let all_arguments = self.arguments.borrow();
        let parts = all_arguments.split_parts();
        for (part_index, (part, item_indexes)) in parts.iter().enumerate() {
            let arguments = all_arguments.format_part(part.clone(), &mut is_logged);
            let failed_items: Vec<_> =
                failed_indexes.iter().flatten().filter(|index| item_indexes.contains(*index)).collect();
            tracing::info!(
                user = self.user_name,
                command = self.command_name,
                database = self.database_name,
                outcome = outcome.map(tracing::field::display),
                part = (parts.len() > 1).then(|| format!("{}/{}", part_index + 1, parts.len())),
                failed_item_count = failed_indexes.as_ref().map(|_| failed_items.len()),
                failed_items = (!failed_items.is_empty()).then(|| format!("{failed_items:?}")),
                %arguments,
                "{message}"
            );
            let field_bytes = self.user_name.len() + self.database_name.len() + arguments.len();
            self.account.charge_record(RECORD_OVERHEAD_BYTES + field_bytes);
        }
    }
}

/// A stopping front drops the commands that still await their outcomes.
impl Drop for AuditRecord {
    fn drop(&mut self) {
        if self.is_running.get() {
            self.log_parts(OUTCOME_MESSAGE, Some("unknown"), None, |_| self.needs_names_without_outcome());
        }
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
        // Nothing would bound the records of the rejections that a lack of capacity causes.
        AuditRecord::new(self.find_user_to_log(request)?, command).ok()
    }

    /// Logs a control command that cannot be parsed, without its database and arguments.
    pub(crate) fn log_parse_failure(&mut self, request: &ClientRequest, command_name: String, error: &CommandError) {
        if let Some(user) = self.find_user_to_log(request)
            && let Ok(record) = AuditRecord::build_record(user, &command_name, "", Arguments::default)
        {
            record.log_outcome(&Err(error.clone()), &mut self.directory);
        }
    }

    fn find_user_to_log(&self, request: &ClientRequest) -> Option<&User> {
        if let Login::Active(user) = &self.connections.get(&request.connection)?.login { Some(user) } else { None }
    }
}

/// What a position in a command takes. A document is logged anywhere, because its fields are filtered by name.
#[derive(Clone, Copy)]
struct Shape {
    allows_scalar: bool,
    allows_array: bool,
    allows_scalar_items: bool,
    string_kind: StringKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StringKind {
    UserName,
    Role,
    Url,
    Other,
}

impl StringKind {
    fn allows_text(self, text: &str) -> bool {
        match self {
            Self::Role => ROLES.into_iter().any(|role| get_role_name(role) == text),
            // An invalid URL may contain credentials.
            Self::Url => validate_url(text).is_ok(),
            Self::UserName | Self::Other => true,
        }
    }
}

impl Shape {
    fn for_field(name: &str) -> Self {
        let (allows_scalar, allows_array, allows_scalar_items) = match name {
            "createUsers" | "stores" => (false, true, false),
            "createDatabases" | "moveDatabases" | "roles" => (false, true, true),
            "usersInfo" => (true, true, true),
            _ => (true, false, false),
        };
        let string_kind = match name {
            "user"
            | "usersInfo"
            | "createUser"
            | "updateUser"
            | "dropUser"
            | "grantRolesToUser"
            | "revokeRolesFromUser" => StringKind::UserName,
            "role" | "roles" => StringKind::Role,
            "url" => StringKind::Url,
            _ => StringKind::Other,
        };
        Self { allows_scalar, allows_array, allows_scalar_items, string_kind }
    }
}

struct ArgumentWriter<'a> {
    command_name: &'a str,
    /// Writing fails once `output` has this length.
    max_bytes: usize,
    output: Arguments,
}

impl ArgumentWriter<'_> {
    fn write_document(&mut self, document: &RawDocument) -> fmt::Result {
        let (is_command, command_name) = (self.output.text.is_empty(), self.command_name);
        self.output.text.push('{');
        let is_logged = |name: &str| name == command_name || LOGGED_FIELDS.contains(&name);
        for (index, (name, value)) in document.iter().flatten().filter(|(name, _)| is_logged(name.as_str())).enumerate()
        {
            write!(self.output.text, "{}{}: ", if index == 0 { "" } else { ", " }, name.as_str())?;
            self.write_value(value, Shape::for_field(name.as_str()), is_command && index == 0)?;
        }
        self.output.text.write_char('}')
    }

    fn write_value(&mut self, value: RawBsonRef<'_>, shape: Shape, is_command_value: bool) -> fmt::Result {
        match value {
            _ if self.output.text.len() >= self.max_bytes => Err(fmt::Error),
            RawBsonRef::Document(document) => self.write_document(document),
            _ if !shape.allows_scalar && value.as_array().is_none() => {
                write!(self.output.text, "{:?}", value.element_type())
            }
            RawBsonRef::String(text) if shape.string_kind.allows_text(text) => {
                let start = self.output.text.len();
                write!(self.output.text, "{:?}", format!("{text:.MAX_STRING_CHARACTERS$}"))?;
                let is_user_name = shape.string_kind == StringKind::UserName;
                self.output.user_names.extend(is_user_name.then_some(start..self.output.text.len()));
                Ok(())
            }
            RawBsonRef::DateTime(time) => match time.try_to_rfc3339_string() {
                Ok(text) => self.output.text.write_str(&text),
                Err(_) => write!(self.output.text, "{}", time.timestamp_millis()),
            },
            RawBsonRef::Boolean(flag) => write!(self.output.text, "{flag}"),
            RawBsonRef::Int32(number) => write!(self.output.text, "{number}"),
            RawBsonRef::Int64(number) => write!(self.output.text, "{number}"),
            RawBsonRef::Double(number) => write!(self.output.text, "{number}"),
            RawBsonRef::Array(items) if shape.allows_array => {
                let item_shape = Shape { allows_scalar: shape.allows_scalar_items, allows_array: false, ..shape };
                self.output.text.push('[');
                for (index, item) in items.into_iter().flatten().enumerate() {
                    self.output.text.push_str(if index == 0 { "" } else { ", " });
                    self.write_value(item, item_shape, false)?;
                    self.output.item_ends.extend(is_command_value.then_some(self.output.text.len()));
                }
                self.output.text.write_char(']')
            }
            _ => write!(self.output.text, "{:?}", value.element_type()),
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
        let mut writer = ArgumentWriter { command_name: "createUsers", max_bytes: 1000, output: Arguments::default() };
        writer.write_document(&rawdoc! { "createUsers": [user], "pwd": "secret" }).unwrap();
        assert_eq!(writer.output.text, r#"{createUsers: [{user: "a\nb", roles: [{role: "read", db: "user_1"}]}]}"#);
    }
}
