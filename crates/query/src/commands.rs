//! The table of commands, and the parsing that they share.

mod collections;
mod count;
mod explain;
mod indexes;
mod modify;
mod output;
mod read;
mod restore;
mod statistics;
mod write;

use hearthdb_document::{Document, Element, Result, Value, to_text};
pub(crate) use output::find_output_stage;
pub(crate) use read::get_more;

use crate::query::Query;
use crate::statement::Statement;
use crate::{CommandClass, StatementOutput};

type Handler = fn(&Statement<'_>, Document<'_>) -> Result<StatementOutput>;

pub(crate) struct Command {
    pub class: CommandClass,
    is_allowed_in_transaction: bool,
    handler: Handler,
}

#[inline]
pub(crate) fn find_command(name: &[u8]) -> Option<Command> {
    use CommandClass::{Admin, Read, Write, WriteExisting};
    let (class, is_allowed_in_transaction, handler): (_, _, Handler) = match name {
        b"find" => (Read, true, read::open_cursor),
        b"aggregate" => (Read, true, |statement, command| match command.get("explain").is_truthy() {
            true => explain::explain_selection(statement, command, false),
            false if let Some(stage) = find_output_stage(command) => output::write_results(statement, command, stage),
            false => read::open_cursor(statement, command),
        }),
        b"getMore" => {
            (Read, true, |_, command| fail!(CursorNotFound, "cursor id {} not found", command.get("getMore")))
        }
        b"count" => (Read, false, count::count_documents),
        b"distinct" => (Read, true, count::list_distinct_values),
        b"explain" => (Read, false, explain::explain_command),
        b"insert" => (Write, true, write::insert_documents),
        b"update" => (Write, true, write::update_documents),
        b"delete" => (WriteExisting, true, write::delete_documents),
        b"findAndModify" | b"findandmodify" => (Write, true, write::find_and_modify),
        b"create" => (Write, true, collections::create_collection),
        b"collMod" => (Admin, false, collections::modify_collection),
        b"compact" => (Admin, false, collections::compact_database),
        b"drop" => (WriteExisting, false, collections::drop_collection),
        b"renameCollection" => (WriteExisting, false, collections::rename_collection),
        b"listCollections" => (Read, true, collections::list_collections),
        b"createIndexes" => (Write, true, indexes::create_indexes),
        b"dropIndexes" | b"deleteIndexes" => (WriteExisting, false, indexes::drop_indexes),
        b"listIndexes" => (Read, true, indexes::list_indexes),
        b"getLatestTimestamp" => (Read, true, restore::get_latest_timestamp),
        b"getRestoreSource" => (Read, false, restore::get_restore_source),
        b"restoreCollection" => (Admin, false, restore::restore_collection),
        b"restoreTimestamp" => (Admin, false, restore::restore_timestamp),
        b"dbStats" | b"dbstats" => (Read, false, statistics::report_database_statistics),
        b"collStats" | b"collstats" => (Read, false, statistics::report_collection_statistics),
        _ => return None,
    };
    Some(Command { class, is_allowed_in_transaction, handler })
}

#[inline]
pub(crate) fn run_command(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let name = get_command_name(command);
    match find_command(name) {
        Some(entry) if !statement.context.in_transaction => {
            if entry.class == CommandClass::Read && (name != b"aggregate" || find_output_stage(command).is_none()) {
                statement.keyspace.allow_read_ahead();
            }
            (entry.handler)(statement, command)
        }
        Some(entry) if entry.is_allowed_in_transaction => {
            let output = (entry.handler)(statement, command)?;
            Ok(StatementOutput { may_report_indexes: may_report_indexes(command), ..output })
        }
        Some(_) => {
            fail!(OperationNotSupportedInTransaction, "Cannot run '{}' in a multi-document transaction.", to_text(name))
        }
        None => fail!(CommandNotFound, "no such command: '{}'", to_text(name)),
    }
}

#[inline]
fn may_report_indexes(command: Document<'_>) -> bool {
    match get_command_name(command) {
        b"find" | b"distinct" | b"insert" | b"update" | b"delete" | b"findAndModify" | b"findandmodify" => false,
        b"aggregate" => {
            let first_stage = command.get("pipeline").iter_flattened().next().and_then(Value::as_document);
            command.get("explain").is_truthy()
                || first_stage.is_some_and(|stage| stage.get_first_name() == b"$collStats")
        }
        _ => true,
    }
}

#[inline]
pub(crate) fn get_command_name(command: Document<'_>) -> &[u8] {
    command.get_first_name()
}

#[inline]
pub(crate) fn parse_collection_name(command: Document<'_>) -> Result<&str> {
    match command.iter().next().unwrap_or_default() {
        (_, Value::String(name)) if !name.is_empty() && !name.contains(&0) => Ok(to_text(name)),
        (command_name, value) => {
            fail!(InvalidNamespace, "'{}' needs a collection name, but got {value}", to_text(command_name))
        }
    }
}

/// Returns the fields after the command's name. A null option counts as absent.
#[inline]
fn iter_options(command: Document<'_>) -> impl Iterator<Item = (&[u8], Value<'_>)> {
    let mut elements = command.iter_elements();
    elements.next();
    let is_present = |element: &Element<'_>| element.bytes[0] != Value::Null.get_element_type();
    elements.filter(is_present).map(|element| (element.name, element.get_value()))
}

/// Returns `Missing` for a null option.
fn get_option<'a>(command: Document<'a>, name: &str) -> Value<'a> {
    Some(command.get(name)).filter(|value| *value != Value::Null).unwrap_or_default()
}

fn parse_flag(command: Document<'_>, name: &str) -> Result<bool> {
    get_option(command, name).replace_missing(false.into()).require_flag(name)
}

/// Returns whether any `bypassDocumentValidation` of a write is truthy, whichever of them the write would obey.
#[inline]
pub(crate) fn bypasses_validation(command: Document<'_>) -> bool {
    command.iter_elements().any(|field| field.name == b"bypassDocumentValidation" && field.get_value().is_truthy())
}

#[cold]
fn reject_option(command: Document<'_>, name: &[u8]) -> Result<()> {
    fail!(40415, "field '{}' of '{}' is unknown or not supported", to_text(name), to_text(get_command_name(command)))
}

/// Rejects the first option that is not among `names`.
fn check_option_names(command: Document<'_>, names: &[&str]) -> Result<()> {
    iter_options(command)
        .filter(|option| !names.contains(&to_text(option.0)))
        .try_for_each(|(name, _)| reject_option(command, name))
}

impl<'a> Query<'a> {
    #[inline]
    fn from_command(command: Document<'a>) -> Result<Self> {
        Ok(Self { collection_name: parse_collection_name(command)?, ..Self::default() })
    }

    /// Accepts the options that all commands with a filter have, and rejects any other.
    fn set_common_option(&mut self, command: Document<'_>, name: &[u8], value: Value<'a>) -> Result<()> {
        match name {
            b"hint" => self.hint = value,
            b"collation" => self.collation = value.require_document(name)?,
            b"let" => self.variables = value.require_document(name)?,
            _ => reject_option(command, name)?,
        }
        Ok(())
    }
}
