//! The commands with which a backup reads, and a restore writes, what no application may set.
//!
//! A front accepts those whose names start with `restore` only on a staged database.

use bytes::Bytes;
use hearthdb_document::{Document, MAX_COMMAND_DEPTH, Result, Value, Writer, validate_bson};

use super::{check_option_names, parse_collection_name, parse_flag};
use crate::StatementOutput;
use crate::definition::check_index_count;
use crate::keyspace::RESTORE_SOURCE_KEY;
use crate::metadata::{CollectionRecord, IndexRecord, merge_options, normalize_index_specification};
use crate::statement::Statement;
use crate::timestamp::{read_latest_timestamp, write_latest_timestamp};

/// A definition can be too deep to nest in the command, so it may come as the bytes of its document.
fn parse_definition<'a>(value: Value<'a>, name: &str) -> Result<Document<'a>> {
    let Value::Binary(_, bytes) = value else { return value.require_document(name) };
    validate_bson(bytes, MAX_COMMAND_DEPTH).map(|()| Document::new(bytes))
}

/// Creates the collection and the indexes that do not exist yet. They come from listings of stored definitions, so the
/// checks for new input do not apply.
pub(super) fn restore_collection(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["options", "indexes", "schemaVersion", "awaitsSchema"])?;
    let name = parse_collection_name(command)?;
    statement.environment.charge_work(4 * command.get("options").get_payload_bytes())?;
    let options = merge_options(Document::EMPTY, parse_definition(command.get("options"), "options")?)?;
    let mut record = match statement.get_metadata().find_collection(name) {
        None => CollectionRecord { options, ..CollectionRecord::new(name) },
        Some(existing) if existing.record.options == options => existing.record.clone(),
        Some(_) => fail!(NamespaceExists, "collection {name:?} already exists, but with different options"),
    };
    for fields in command.get("indexes").require_array("indexes")?.iter_values() {
        statement.environment.charge_work(5000 + 500 * record.indexes.len() + 4 * fields.get_payload_bytes())?;
        let fields = parse_definition(fields, "indexes")?;
        let listing = fields.get("specification").require_document("specification")?;
        // A listed index without a collation has the simple one, not the collection's.
        let Some(specification) = normalize_index_specification(listing, Document::EMPTY, true)? else {
            continue;
        };
        let mut index = IndexRecord::new(specification, parse_flag(fields, "isFromSchema")?);
        index.is_from_command |= parse_flag(fields, "isFromCommand")?;
        if index.is_from_schema {
            record.schema_options.get_or_insert(Bytes::from_static(Document::EMPTY.as_bytes()));
        }
        match record.indexes.iter().find(|other| other.get_name() == index.get_name()) {
            None => record.indexes.push(index),
            Some(other) if other.has_same_specification(&index) => {}
            Some(_) => fail!(IndexKeySpecsConflict, "a different index exists with the name {:?}", index.get_name()),
        }
        check_index_count(&record)?;
    }
    if parse_flag(command, "awaitsSchema")? {
        record.hold_ttls_until_adoption();
    }
    // An earlier release may have indexed a location that this one refuses.
    let advance_builds = || statement.advance_index_builds(std::slice::from_mut(&mut record));
    if let Some(output) = statement.environment.parse_stored_definitions(advance_builds)? {
        return Ok(output);
    }
    statement.environment.parse_stored_definitions(|| statement.define_collection(record))?;
    let collection_id = statement.get_metadata().require_collection(name)?.record.id;
    if !command.get("schemaVersion").is_nullish() {
        let version = command.get("schemaVersion").require_count("schemaVersion")?;
        statement.set_restored_version(collection_id, Some(version as u64))?;
    }
    Ok(StatementOutput::from_reply(Writer::default()))
}

pub(super) fn get_latest_timestamp(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &[])?;
    let timestamp = Value::Timestamp(read_latest_timestamp(statement.keyspace)?);
    Ok(StatementOutput::from_fields(&build_document! { "timestamp" => timestamp }))
}

pub(super) fn get_restore_source(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &[])?;
    let row = statement.keyspace.get(RESTORE_SOURCE_KEY)?;
    let source = row.as_deref().map_or(Value::Null, |row| Value::Binary(0, row));
    Ok(StatementOutput::from_fields(&build_document! { "source" => source }))
}

/// Makes every timestamp that the database generates from now on greater than the given one.
pub(super) fn restore_timestamp(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &[])?;
    let Value::Timestamp(timestamp) = command.get("restoreTimestamp") else {
        fail!(TypeMismatch, "'restoreTimestamp' needs a timestamp, but got {}", command.get("restoreTimestamp"));
    };
    write_latest_timestamp(statement.keyspace, timestamp.max(read_latest_timestamp(statement.keyspace)?))?;
    Ok(StatementOutput::from_reply(Writer::default()))
}
