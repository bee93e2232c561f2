//! Logs each control command with its user, its arguments and its outcome.
//!
//! Only the values of `LOGGED_FIELDS` are logged, so that neither a password nor one under a misspelled field name
//! reaches the log. Error messages can quote other fields, so the outcome is only an error's code.

use super::ReplyFields;
use crate::command::Command;
use bson::raw::{RawBsonRef, RawDocument};
use hearthdb_protocol::catalog::User;
use std::fmt::{self, Write};

const LOGGED_FIELDS: [&str; 21] = [
    "address",
    "autoCreateRegion",
    "cancel",
    "db",
    "defaultRegion",
    "expectedVersion",
    "minShards",
    "name",
    "prefix",
    "region",
    "replace",
    "replicas",
    "role",
    "roles",
    "schema",
    "showCredentials",
    "stores",
    "toRegion",
    "user",
    "wait",
    "zone",
];
/// Fits the names of the largest bulk command on databases.
const MAX_ARGUMENTS_BYTES: usize = 1 << 20;
const MAX_STRING_CHARACTERS: usize = 256;

pub struct AuditRecord {
    user_name: String,
    command_name: String,
    database_name: String,
    arguments: String,
}

impl AuditRecord {
    pub fn new(user: &User, command: &Command<'_>) -> Self {
        let mut arguments = String::new();
        if write_document(&mut arguments, &command.body, command.name).is_err() {
            arguments.push_str("...");
        }
        let database_name = format!("{:.MAX_STRING_CHARACTERS$}", command.database);
        Self { user_name: user.name.clone(), command_name: command.name.into(), database_name, arguments }
    }

    pub fn log_outcome(&self, result: &ReplyFields) {
        let item_errors = result.as_ref().ok().and_then(|fields| fields.get_array("errors").ok());
        tracing::info!(
            user = self.user_name,
            command = self.command_name,
            database = self.database_name,
            outcome = %result.as_ref().map_or_else(|error| error.code.get_name(), |_| "ok".into()),
            failed_item_count = item_errors.map(|errors| errors.into_iter().count()),
            arguments = %self.arguments,
            "control command"
        );
    }
}

/// Fails once `output` has `MAX_ARGUMENTS_BYTES`.
fn write_document(output: &mut String, document: &RawDocument, command_name: &str) -> fmt::Result {
    output.push('{');
    let is_logged = |name: &str| name == command_name || LOGGED_FIELDS.contains(&name);
    for (index, (name, value)) in document.iter().flatten().filter(|(name, _)| is_logged(name.as_str())).enumerate() {
        write!(output, "{}{}: ", if index == 0 { "" } else { ", " }, name.as_str())?;
        write_value(output, value, command_name)?;
    }
    output.write_char('}')
}

fn write_value(output: &mut String, value: RawBsonRef<'_>, command_name: &str) -> fmt::Result {
    match value {
        _ if output.len() >= MAX_ARGUMENTS_BYTES => Err(fmt::Error),
        RawBsonRef::String(text) => write!(output, "{:?}", format!("{text:.MAX_STRING_CHARACTERS$}")),
        RawBsonRef::Boolean(flag) => write!(output, "{flag}"),
        RawBsonRef::Int32(number) => write!(output, "{number}"),
        RawBsonRef::Int64(number) => write!(output, "{number}"),
        RawBsonRef::Double(number) => write!(output, "{number}"),
        RawBsonRef::Document(document) => write_document(output, document, command_name),
        RawBsonRef::Array(items) => {
            output.push('[');
            for (index, item) in items.into_iter().flatten().enumerate() {
                output.push_str(if index == 0 { "" } else { ", " });
                write_value(output, item, command_name)?;
            }
            output.write_char(']')
        }
        _ => write!(output, "{:?}", value.element_type()),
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
        let mut output = String::new();
        write_document(&mut output, &rawdoc! { "createUsers": [user], "pwd": "secret" }, "createUsers").unwrap();
        assert_eq!(output, r#"{createUsers: [{user: "a\nb", roles: [{role: "read", db: "user_1"}]}]}"#);
    }
}
