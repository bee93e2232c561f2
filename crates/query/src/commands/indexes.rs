//! `createIndexes`, `dropIndexes` and `listIndexes`.

use hearthdb_document::{Document, Result, Value, Writer};

use super::read::open_list_cursor;
use super::{check_option_names, parse_collection_name, parse_flag};
use crate::StatementOutput;
use crate::definition::{check_index_conflicts, check_index_count};
use crate::metadata::{Collection, Index, IndexRecord, check_index_options, normalize_index_specification};
use crate::statement::Statement;
use crate::view::build_view_error;

/// Writes nothing if it has created all the indexes before.
pub(super) fn create_indexes(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["indexes", "ignoreUnknownIndexOptions", "commitQuorum", "v"])?;
    let (name, metadata) = (parse_collection_name(command)?, statement.get_metadata());
    let specifications = command.get("indexes").require_array("indexes")?;
    if specifications.is_empty() {
        fail!(BadValue, "'indexes' must specify at least one index");
    }
    let ignores_unknown_options = parse_flag(command, "ignoreUnknownIndexOptions")?;
    let mut record = metadata.copy_record(name).remove_obsolete_ttls();
    let previous_count = record.indexes.len();
    let mut requested = Vec::new();
    for specification in specifications.iter_values() {
        let specification = specification.require_document("indexes")?;
        statement.environment.charge_work(5000 + 4 * specification.as_bytes().len())?;
        check_index_options(specification)?;
        let specification =
            normalize_index_specification(specification, Document::new(&record.options), ignores_unknown_options)?;
        let Some(specification) = specification else { continue };
        statement.environment.retain_memory(2 * size_of::<IndexRecord>() + specification.len())?;
        requested.push(IndexRecord::new(specification, false));
    }
    for index in requested {
        statement.environment.charge_work(500 * (1 + record.indexes.len()))?;
        if let Some(existing) = record.indexes.iter_mut().find(|other| other.has_same_specification(&index)) {
            // A TTL index stays the schema's alone, so that a version without it ends the deletions.
            existing.is_from_command |= existing.get_ttl_seconds().is_none();
        } else {
            check_index_conflicts(&index, &record.indexes)?;
            record.indexes.push(index);
        }
        check_index_count(&record)?;
    }
    if !statement.context.in_transaction
        && let Some(output) = statement.advance_index_builds(std::slice::from_mut(&mut record))?
    {
        return Ok(output);
    }
    let mut reply = Writer::default();
    reply.append("numIndexesBefore", previous_count + 1);
    reply.append("numIndexesAfter", record.indexes.len() + 1);
    match metadata.find_collection(name) {
        Some(_) if record.indexes.len() == previous_count => reply.append("note", "all indexes already exist"),
        existing => reply.append("createdCollectionAutomatically", existing.is_none()),
    }
    statement.define_collection(record)?;
    Ok(StatementOutput::from_reply(reply))
}

/// Finds an index by its name or key pattern.
pub(super) fn require_secondary_index<'a>(
    collection: &'a Collection<'a>,
    reference: Value<'_>,
) -> Result<&'a Index<'a>> {
    match collection.find_indexes(reference)[..] {
        [] => fail!(IndexNotFound, "index not found with name or key {reference}"),
        [index] if index.is_primary => fail!(InvalidOptions, "cannot drop or modify the _id index"),
        [index] => Ok(index),
        _ => fail!(181, "several indexes have the key {reference}; use the index's name"),
    }
}

pub(super) fn drop_indexes(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["index"])?;
    let metadata = statement.get_metadata();
    let collection = metadata.require_collection(parse_collection_name(command)?)?;
    let mut record = collection.record.remove_obsolete_ttls();
    for reference in command.get("index").iter_flattened() {
        statement.environment.charge_work(500)?;
        if reference == "*".into() {
            record.indexes.retain(|index| index.is_from_schema);
            record.indexes.iter_mut().for_each(|index| index.is_from_command = false);
            continue;
        }
        let id = require_secondary_index(collection, reference)?.id;
        if record.indexes.extract_if(.., |index| index.id == id).any(|index| index.is_from_schema) {
            fail!(IllegalOperation, "index {reference} comes from the database's schema; use applySchema");
        }
    }
    statement.define_collection(record)?;
    Ok(StatementOutput::from_fields(&build_document! { "nIndexesWas" => collection.indexes.len() }))
}

pub(super) fn list_indexes(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["cursor", "excludeSchema", "markSchema"])?;
    let (name, metadata) = (parse_collection_name(command)?, statement.get_metadata());
    let (collection, excludes_schema) = (metadata.require_collection(name)?, parse_flag(command, "excludeSchema")?);
    if collection.is_view {
        return Err(build_view_error(name));
    }
    let record = collection.record.remove_obsolete_ttls();
    // Only a backup sends the option. Its restore needs the superseded indexes too.
    let is_backup = !command.get("excludeSchema").is_missing();
    let is_listed = |index: &&Index<'_>| match record.indexes.iter().find(|stored| stored.id == index.id) {
        Some(stored) => (is_backup || !index.is_superseded) && (stored.is_from_command || !excludes_schema),
        None => index.is_primary,
    };
    let indexes = collection.indexes.iter().filter(is_listed);
    let marks_schema = parse_flag(command, "markSchema")?;
    let build_listing = |index: &Index<'_>| {
        let mut listing = Writer::default();
        listing.append_fields(index.build_specification().as_document());
        listing.append("isFromSchema", if marks_schema { index.is_from_schema.into() } else { Value::Missing });
        listing.into_value()
    };
    open_list_cursor(statement, command, name, indexes.map(build_listing))
}
