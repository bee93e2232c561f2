//! `create`, `collMod`, `drop`, `renameCollection` and `listCollections`.

use bytes::Bytes;
use hearthdb_document::{Collation, Document, Filter, Result, Value, Writer, compare_values, to_text};

use super::read::open_list_cursor;
use super::{check_option_names, get_option, iter_options, parse_collection_name, parse_flag, reject_option};
use crate::StatementOutput;
use crate::change_stream::STREAM_OPTIONS;
use crate::definition::check_new_collection_name;
use crate::metadata::{
    Collection, CollectionRecord, VALIDATION_OPTIONS, check_validation_options, merge_options,
    normalize_index_specification, select_collation,
};
use crate::statement::{Statement, UUID_SUBTYPE};
use crate::view::build_view_error;

fn are_equal_options(left: &[u8], right: &[u8]) -> bool {
    compare_values(Document::new(left).into(), Document::new(right).into(), None).is_eq()
}

/// Returns `options` with only the `STREAM_OPTIONS` of `command` applied.
fn merge_stream_changes(options: &[u8], command: Document<'_>) -> Result<Bytes> {
    let mut changes = Writer::default();
    STREAM_OPTIONS.iter().for_each(|name| changes.append(name, command.get(name)));
    merge_options(Document::new(options), changes.into_value().as_document())
}

/// Returns whether the collection has nothing but what the schema declares, and the collation in `options`.
fn is_only_declared(statement: &Statement<'_>, record: &CollectionRecord, options: &[u8]) -> Result<bool> {
    Ok(record.schema_options.is_some()
        && Document::new(options).get("viewOn").is_missing()
        && are_equal_options(&record.options, &select_collation(options)?)
        && !statement.keyspace.has_rows(record.id)?)
}

pub(super) fn create_collection(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let name = parse_collection_name(command)?;
    let options = merge_options(Document::EMPTY, command)?;
    get_option(command, "collation").as_document().map(Collation::parse).transpose()?;
    check_validation_options(command, statement.environment)?;
    for (option, value) in iter_options(command) {
        match option {
            b"validator" | b"validationLevel" | b"validationAction" | b"collation" | b"viewOn" | b"pipeline" => {}
            _ if STREAM_OPTIONS.contains(&to_text(option)) => {}
            b"capped" if !value.is_truthy() => {}
            b"idIndex"
                if normalize_index_specification(value.require_document(option)?, Document::new(&options), false)?
                    .is_none() => {}
            _ => reject_option(command, option)?,
        }
    }
    let metadata = statement.get_metadata();
    match metadata.find_collection(name) {
        None => statement.define_collection(CollectionRecord { options, ..CollectionRecord::new(name) })?,
        Some(existing) if are_equal_options(&options, &existing.record.options) => {}
        Some(existing) if are_equal_options(&options, &existing.build_options()?) => {}
        // The schema has created the collection, or kept it after `drop`, so for the client it does not exist yet.
        Some(existing) if is_only_declared(statement, existing.record, &options)? => {
            // The client's validator is probably one of the schema's versions, so it must not outlast the schema's.
            let options = match existing.record.has_schema_validator() {
                true => merge_stream_changes(&existing.record.options, command)?,
                false => options,
            };
            statement.define_collection(CollectionRecord { options, ..existing.record.clone() })?
        }
        Some(existing) => {
            let (namespace, options) = (statement.format_namespace(name), existing.build_options()?);
            fail!(
                NamespaceExists,
                "namespace {namespace} already exists, but with different options: {:?}",
                Document::new(&options)
            );
        }
    }
    Ok(StatementOutput::from_reply(Writer::default()))
}

pub(super) fn modify_collection(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(
        command,
        &[&VALIDATION_OPTIONS[..], &STREAM_OPTIONS, &["index", "viewOn", "pipeline"]].concat(),
    )?;
    let metadata = statement.get_metadata();
    let collection = metadata.require_collection(parse_collection_name(command)?)?;
    check_validation_options(command, statement.environment)?;
    let mut record = collection.record.remove_obsolete_ttls();
    let view_declaration = record.schema_options.take_if(|_| collection.is_view);
    let current_options = collection.build_options()?;
    let options = merge_options(Document::new(&current_options), command)?;
    let declared_options = record.schema_options.as_deref().map(Document::new).unwrap_or_default();
    let is_changed = |name: &&str| Document::new(&options).get(name) != declared_options.get(name);
    if let Some(name) =
        STREAM_OPTIONS.iter().filter(|name| !declared_options.get(name).is_missing()).copied().find(is_changed)
    {
        fail!(IllegalOperation, "{name} of {:?} comes from the database's schema; use applySchema", record.name);
    }
    let changes_declaration = match record.has_schema_validator() {
        true => !are_equal_options(&options, &merge_stream_changes(&current_options, command)?),
        false => declared_options.iter().any(|(name, value)| Document::new(&options).get(name) != value),
    };
    if changes_declaration {
        fail!(IllegalOperation, "the validator of {:?} comes from the database's schema; use applySchema", record.name);
    }
    record.options = match record.has_schema_validator() {
        true => merge_stream_changes(&record.options, command)?,
        false => merge_options(Document::new(&record.options), command)?,
    };
    let mut reply = Writer::default();
    if !get_option(command, "index").is_missing() {
        change_expiry(collection, command.get("index").require_document("index")?, &mut record, &mut reply)?;
    }
    record.schema_options = record.schema_options.or(view_declaration);
    if record == *collection.record {
        statement.capture_modification(collection, &Writer::default().into_value(), Value::Missing)?;
    }
    statement.define_collection(record)?;
    Ok(StatementOutput::from_reply(reply))
}

/// Applies `index: {name or keyPattern, expireAfterSeconds}` to `record`.
fn change_expiry(
    collection: &Collection<'_>,
    change: Document<'_>,
    record: &mut CollectionRecord,
    reply: &mut Writer,
) -> Result<()> {
    if let Some((name, _)) =
        change.iter_named().find(|field| !matches!(field.0, "name" | "keyPattern" | "expireAfterSeconds"))
    {
        fail!(InvalidOptions, "field 'index.{name}' of 'collMod' is unknown or not supported");
    }
    let index = super::indexes::require_secondary_index(
        collection,
        change.get("name").replace_missing(change.get("keyPattern")),
    )?;
    if index.is_superseded {
        fail!(IllegalOperation, "index {:?} cannot be modified while an equivalent index supersedes it", index.name);
    }
    if change.get("expireAfterSeconds").to_f64().is_some_and(f64::is_nan) {
        fail!(InvalidOptions, "'index.expireAfterSeconds' of 'collMod' cannot be NaN");
    }
    let seconds = change.get("expireAfterSeconds").require_count("expireAfterSeconds")?;
    for changed in record.indexes.iter_mut().filter(|other| other.id == index.id) {
        if changed.is_from_schema && changed.get_ttl_seconds() != Some(seconds as i64) {
            fail!(IllegalOperation, "index {:?} comes from the database's schema; use applySchema", index.name);
        }
        changed.set_ttl_seconds(Some(seconds as i64))?;
    }
    reply.append(
        "expireAfterSeconds_old",
        index.expire_after_ms.map_or(Value::Missing, |duration_ms| (duration_ms / 1000).into()),
    );
    reply.append("expireAfterSeconds_new", seconds as i64);
    Ok(())
}

pub(super) fn drop_collection(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &[])?;
    let mut reply = Writer::default();
    if let Some(collection) = statement.get_metadata().find_collection(parse_collection_name(command)?) {
        statement.capture_drop(&collection.record.name)?;
        statement.drop_collection(collection.record)?;
        reply.append("nIndexesWas", if collection.is_view { Value::Missing } else { collection.indexes.len().into() });
        reply.append("ns", statement.format_namespace(&collection.record.name).as_str());
    }
    Ok(StatementOutput::from_reply(reply))
}

pub(super) fn rename_collection(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["to", "dropTarget", "stayTemp"])?;
    let database_name = statement.context.database_name;
    let parse_namespace = |field: &str| match command.get(field).require_str(field)?.split_once('.') {
        Some((database, collection_name)) if database == database_name => Ok(collection_name),
        _ => fail!(
            IllegalOperation,
            "renameCollection works only within database {database_name:?}, but '{field}' is {}",
            command.get(field)
        ),
    };
    let (source_name, target_name) = (parse_namespace("renameCollection")?, parse_namespace("to")?);
    check_new_collection_name(target_name)?;
    let metadata = statement.get_metadata();
    let (source, target) = (metadata.require_collection(source_name)?, metadata.find_collection(target_name));
    if let Some(declared) =
        target.into_iter().chain([source]).find(|collection| collection.record.schema_options.is_some())
    {
        fail!(
            IllegalOperation,
            "collection {:?} is declared by the database's schema, so it cannot be renamed or replaced",
            declared.record.name
        );
    }
    if let Some(view) = target.into_iter().chain([source]).find(|collection| collection.is_view) {
        return Err(build_view_error(&view.record.name));
    }
    // Each step of a build finds its collection by name, and would create the source again.
    let mut builds = metadata.get_progress().index_builds.iter();
    if let Some(build) = builds.find(|build| build.collection_id == source.record.id && !statement.is_abandoned(build))
    {
        fail!(
            BackgroundOperationInProgressForNamespace,
            "cannot rename collection {source_name:?} while index {:?} is being built; an interrupted build ends after a minute",
            build.index.get_name()
        );
    }
    match target {
        Some(_) if source_name == target_name => {
            fail!(IllegalOperation, "cannot rename collection {source_name:?} to itself")
        }
        Some(target) if parse_flag(command, "dropTarget")? => statement.drop_collection(target.record)?,
        Some(_) => fail!(NamespaceExists, "target namespace exists: {target_name:?}"),
        None => {}
    }
    statement.capture_rename(source_name, target_name, target.is_some())?;
    statement.change_definitions(|definitions| {
        definitions
            .collections
            .iter_mut()
            .filter(|record| record.name == source_name)
            .for_each(|record| record.name = target_name.to_owned());
    })?;
    Ok(StatementOutput::from_reply(Writer::default()))
}

pub(super) fn list_collections(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["filter", "nameOnly", "authorizedCollections", "cursor", "excludeSchema"])?;
    let (is_name_only, excludes_schema) = (parse_flag(command, "nameOnly")?, parse_flag(command, "excludeSchema")?);
    // A role applies to all collections of a database.
    parse_flag(command, "authorizedCollections")?;
    let scope = statement.create_scope(&None);
    let filter = command.get("filter");
    let filter = if filter.is_nullish() {
        Filter::default()
    } else {
        Filter::parse(filter.require_document("filter")?, &scope)?
    };
    let mut results = Vec::new();
    let metadata = statement.get_metadata();
    for collection in metadata.get_collections() {
        let name = collection.record.name.as_str();
        statement.environment.charge_work(1500 + collection.record.options.len())?;
        let uuid = statement.derive_uuid(name);
        let information = build_document! { "readOnly" => false, "uuid" => Value::Binary(UUID_SUBTYPE, &uuid) };
        let (options, id_index) = (collection.build_options()?, collection.get_primary_index().build_specification());
        let options: &[u8] = if excludes_schema { &collection.record.options } else { &options };
        let (kind, information, id_index) = match collection.is_view {
            true => ("view", build_document! { "readOnly" => true }, Value::Missing.into()),
            false => ("collection", information, id_index),
        };
        let description = build_document! {
            "name" => name,
            "type" => kind,
            "options" => Document::new(options),
            "info" => information.as_value(),
            "idIndex" => id_index.as_value(),
        };
        if filter.matches_document(description.as_document(), &scope)? {
            results.push(if is_name_only {
                build_document! { "name" => name, "type" => kind }
            } else {
                description
            });
        }
    }
    open_list_cursor(statement, command, "$cmd.listCollections", results)
}

/// Covers the whole database, so the named collection need not exist: it may just have been dropped.
pub(super) fn compact_database(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    parse_collection_name(command)?;
    // `force` allows MongoDB to block a primary, and this command blocks nothing.
    check_option_names(command, &["force"])?;
    statement.run_compaction_step()
}
