//! `createIndexes`, `dropIndexes` and `listIndexes`.

use hearthdb_document::{CommandError, Document, ErrorCode, Result, Value, Writer};

use super::dump_indexes::{
    build_unique_substitute, has_earlier_expiry, parse_suspended_ttl, reconcile_refusals, reconcile_suspensions,
    reconcile_ttls,
};
use super::read::open_list_cursor;
use super::restore::append_index_state;
use super::{check_option_names, parse_collection_name, parse_flag};
use crate::StatementOutput;
use crate::definition::{MAX_INDEXES_PER_COLLECTION, check_index_count};
use crate::metadata::{
    Collection, Index, IndexRecord, SUSPENDED_TTL_FIELD, check_index_options, normalize_index_specification,
};
use crate::statement::Statement;

/// Writes nothing if it has created all the indexes before.
pub(super) fn create_indexes(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["indexes", "ignoreUnknownIndexOptions", "commitQuorum", "v"])?;
    let (name, metadata) = (parse_collection_name(command)?, statement.get_metadata());
    let specifications = command.get("indexes").require_array("indexes")?;
    if specifications.is_empty() {
        fail!(BadValue, "'indexes' must specify at least one index");
    }
    // Only `mongorestore` sends this flag. After an error it builds no index of the remaining collections.
    let is_from_dump = parse_flag(command, "ignoreUnknownIndexOptions")?;
    let mut record = metadata.copy_record(name);
    let (previous_count, collection_id) = (record.indexes.len(), record.id);
    let (mut requested, mut suspended) = (Vec::new(), Vec::new());
    for specification in specifications.iter_values() {
        let specification = specification.require_document("indexes")?;
        statement.environment.charge_work(5000 + 4 * specification.as_bytes().len())?;
        check_index_options(specification)?;
        let suspended_seconds = specification.get(SUSPENDED_TTL_FIELD);
        let specification = normalize_index_specification(specification, Document::new(&record.options), is_from_dump)?;
        let Some(specification) = specification else { continue };
        statement.environment.retain_memory(2 * size_of::<IndexRecord>() + specification.len())?;
        let index = IndexRecord::new(specification, false);
        if is_from_dump && !suspended_seconds.is_missing() {
            statement.environment.retain_memory(2 * size_of::<IndexRecord>() + index.specification.len())?;
            suspended.push(parse_suspended_ttl(index.clone(), suspended_seconds)?);
        }
        requested.push(index);
    }
    if is_from_dump && requested.len() >= MAX_INDEXES_PER_COLLECTION {
        fail!(CannotCreateIndex, "collection {name:?} can have at most {MAX_INDEXES_PER_COLLECTION} indexes");
    }
    let has_timed_out = metadata.has_timed_out_hold(collection_id);
    let has_hold = has_timed_out || metadata.find_expiry_hold(collection_id).is_some();
    // The dump of an empty collection has started no hold.
    let ends_hold =
        is_from_dump && statement.context.is_from_owner && (has_hold || statement.context.is_from_mongorestore);
    // Only an owner may suspend or lengthen a schema's TTL. For other users, a dump's suspended index has no TTL.
    suspended.retain(|_| ends_hold);
    let has_pending_version = statement.context.pending_schema_version.is_some();
    let suspended_ttl_name = reconcile_suspensions(&mut record.indexes, &suspended, has_pending_version);
    // A search by name must find the copy that has the duration first.
    let dumped = if is_from_dump { [&suspended[..], &requested].concat() } else { Vec::new() };
    let shorter_ttl_name = reconcile_ttls(&mut record.indexes, &dumped, ends_hold)?.or(suspended_ttl_name);
    let refusing_index_name = if is_from_dump { reconcile_refusals(&mut record.indexes, &requested) } else { None };
    let mut expiry_conflict = Ok(());
    for index in &requested {
        statement.environment.charge_work(500 * (1 + record.indexes.len()))?;
        if let Some(existing) = record.indexes.iter_mut().find(|other| other.has_same_specification(index)) {
            // A TTL index stays the schema's alone, so that a version without it ends the deletions.
            existing.is_from_command |= existing.get_ttl_seconds().is_none();
        } else if is_from_dump && find_conflict(index, &record.indexes).is_some_and(|other| other.is_from_schema) {
            if has_earlier_expiry(index, &record.indexes, &dumped) {
                expiry_conflict = expiry_conflict.and(check_conflicts(index, &record.indexes));
            }
            record.indexes.extend(build_unique_substitute(index.clone(), &record.indexes, &requested)?);
        } else {
            check_conflicts(index, &record.indexes)?;
            record.indexes.push(index.clone());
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
    if ends_hold && expiry_conflict.is_ok() {
        statement.end_expiry_hold(collection_id)?;
    }
    if ends_hold {
        statement.set_restored_version(collection_id, statement.context.pending_schema_version)?;
    }
    if let Some(index) = refusing_index_name {
        let error = build_error!(
            IndexKeySpecsConflict,
            "the restore of {name:?} is incomplete: the schema's unique index {index:?} has refused documents, and has \
             another collation than the dump's index. Correct any schemaError of describeDatabase and restore again with \
             --drop, or restore into a database without a schema. The other indexes of {name:?} are built"
        );
        return Ok(StatementOutput { keeps_writes: true, ..StatementOutput::from_error(&error) });
    }
    let (code, reason) = match (expiry_conflict, shorter_ttl_name) {
        (Err(error), _) => (error.code, error.message),
        (_, Some(index)) if !ends_hold => {
            (ErrorCode::IndexOptionsConflict, format!("an index exists with a shorter TTL than the dump's: {index:?}"))
        }
        (_, Some(index)) if has_timed_out => (
            ErrorCode::IndexOptionsConflict,
            format!("index {index:?} got the dump's longer TTL after its suspension had timed out; repeat the restore"),
        ),
        _ => return Ok(StatementOutput::from_reply(reply)),
    };
    let message = format!(
        "{reason}. The schema's TTL deletes documents that the dump's index keeps. The other indexes of {name:?} are built"
    );
    Ok(StatementOutput { keeps_writes: true, ..StatementOutput::from_error(&CommandError::new(code, message)) })
}

fn find_conflict<'a>(index: &IndexRecord, others: &'a [IndexRecord]) -> Option<&'a IndexRecord> {
    let same_name = others.iter().find(|other| other.get_name() == index.get_name());
    same_name.or_else(|| others.iter().find(|other| other.has_same_signature(index)))
}

fn check_conflicts(index: &IndexRecord, others: &[IndexRecord]) -> Result<()> {
    let Some(other) = find_conflict(index, others) else { return Ok(()) };
    let (requested, existing) = (Document::new(&index.specification), Document::new(&other.specification));
    if other.has_same_signature(index) {
        fail!(
            IndexOptionsConflict,
            "an equivalent index exists with a different name or options: requested {requested:?}, existing {existing:?}"
        );
    }
    fail!(
        IndexKeySpecsConflict,
        "a different index exists with the same name: requested {requested:?}, existing {existing:?}"
    );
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
    let mut record = collection.record.clone();
    for reference in command.get("index").iter_flattened() {
        statement.environment.charge_work(500)?;
        if reference == "*".into() {
            record.indexes.retain(|index| index.is_from_schema);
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
    let is_only_from_schema =
        |id| collection.record.indexes.iter().any(|index| index.id == id && !index.is_from_command);
    let indexes = collection.indexes.iter().filter(|index| !(excludes_schema && is_only_from_schema(index.id)));
    let marks_schema = parse_flag(command, "markSchema")?;
    // Only a backup sends `markSchema`, true or false. Any other copy of a suspended TTL would delete documents.
    let lists_suspended_ttls = !command.get("markSchema").is_nullish();
    let build_listing = |index: &Index<'_>| {
        let mut listing = Writer::default();
        let omits_ttl = index.is_ttl_suspended && !lists_suspended_ttls;
        for field in index.build_specification().as_document().iter_elements() {
            match omits_ttl && field.name == b"expireAfterSeconds" {
                true => listing.append(SUSPENDED_TTL_FIELD, field.get_value()),
                false => listing.append_element(field),
            }
        }
        listing.append("isFromSchema", if marks_schema { index.is_from_schema.into() } else { Value::Missing });
        if let Some(record) =
            collection.record.indexes.iter().find(|record| lists_suspended_ttls && record.id == index.id)
        {
            append_index_state(&mut listing, record);
        }
        listing.into_value()
    };
    open_list_cursor(statement, command, name, indexes.map(build_listing))
}
