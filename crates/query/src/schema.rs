//! Named schemas: the validators and indexes that `applySchema` declares for many databases.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use hearthdb_document::{CommandError, Document, Environment, MAX_COMMAND_DEPTH, Result, Value, Writer, validate_bson};

use crate::StatementOutput;
use crate::definition::{check_index_count, check_new_collection_name};
use crate::metadata::{
    Collection, CollectionRecord, Definitions, IndexRecord, VALIDATION_OPTIONS, check_index_options, merge_options,
    normalize_index_specification,
};
use crate::statement::Statement;

/// Bounds the estimated time to parse a schema, which a store spends whenever its cache misses.
const MAX_PARSE_WORK_US: u64 = 200_000;
const MAX_PARSE_MEMORY_BYTES: usize = 16 << 20;

/// Wraps a schema of which only the validators apply. No collection can have this name.
const VALIDATORS_ONLY_FIELD: &str = "$validatorsOnly";

/// Returns input for `apply_schema` that sets the validators of `collections`, and leaves every index as it is.
pub fn build_validators_only_schema(collections: &[u8]) -> Vec<u8> {
    let mut schema = Writer::with_capacity(collections.len() + 32);
    schema.append(VALIDATORS_ONLY_FIELD, Document::new(collections));
    schema.into_bytes()
}

/// Checks the `collections` document of `applySchema`.
pub fn validate_schema(collections: &[u8]) -> Result<(), CommandError> {
    validate_bson(collections, MAX_COMMAND_DEPTH)?;
    let (regex_cache, work_us) = (RefCell::default(), std::cell::Cell::new(0));
    let work_meter = |units| {
        work_us.update(|total_us| total_us + units);
        if work_us.get() > MAX_PARSE_WORK_US {
            fail!(InvalidOptions, "the schema is too complex: parsing it would take more than {MAX_PARSE_WORK_US} us");
        }
        Ok(())
    };
    let environment = Environment::new(0, 0, MAX_PARSE_MEMORY_BYTES, &regex_cache, &work_meter);
    let (mut names, mut records) = (BTreeSet::new(), Vec::new());
    for (name, declaration) in Document::new(collections).iter_named() {
        check_new_collection_name(name)?;
        if !names.insert(name) {
            fail!(BadValue, "the schema declares collection {name:?} twice");
        }
        environment.charge_work(20_000 + 20 * declaration.get_payload_bytes())?;
        let declaration = declaration.require_document(name)?;
        let mut indexes = declaration.get("indexes").iter_flattened().filter_map(Value::as_document);
        let record = indexes
            .try_for_each(check_index_options)
            .and_then(|()| apply_declaration(CollectionRecord::new(name), Some(declaration)))
            .and_then(|record| Collection::parse(&record, &[], &environment).map(drop).map(|()| record));
        records.push(
            record.map_err(|error| CommandError::new(error.code, format!("collection {name:?}: {}", error.message)))?,
        );
    }
    Definitions { collections: records, ..Definitions::default() }.encode().map(drop)
}

pub(crate) fn apply_schema(statement: &Statement<'_>, collections: Document<'_>) -> Result<StatementOutput> {
    let (collections, apply): (_, fn(_, _) -> _) = match collections.get(VALIDATORS_ONLY_FIELD) {
        Value::Document(collections) => (collections, apply_validator),
        _ => (collections, apply_declaration),
    };
    statement.environment.charge_work(10 * collections.as_bytes().len())?;
    let metadata = statement.get_metadata();
    let declarations: BTreeMap<_, _> = collections.iter_named().collect();
    let mut records = Vec::new();
    for record in metadata.get_records().iter().filter(|record| !declarations.contains_key(record.name.as_str())) {
        statement.environment.charge_work(500)?;
        records.push(apply(record.clone(), None)?);
    }
    for (name, declaration) in collections.iter_named() {
        statement.environment.charge_work(2000)?;
        records.push(apply(metadata.copy_record(name), Some(declaration.require_document(name)?))?);
    }
    if let Some(output) = statement.advance_index_builds(&mut records)? {
        return Ok(output);
    }
    records.into_iter().try_for_each(|record| statement.define_collection(record))?;
    Ok(StatementOutput::from_reply(Writer::default()))
}

/// Like `apply_declaration`, but leaves the indexes as they are.
fn apply_validator(record: CollectionRecord, declaration: Option<Document<'_>>) -> Result<CollectionRecord> {
    // The collection stays declared as long as it has indexes of the previous version.
    let has_declared_index = record.indexes.iter().any(|index| index.is_from_schema);
    let declaration = declaration.or(has_declared_index.then_some(Document::EMPTY));
    let schema_options = declaration.map(|options| merge_options(Document::EMPTY, options)).transpose()?;
    Ok(CollectionRecord { schema_options, ..record })
}

/// Replaces what the previous schema version declared for a collection.
fn apply_declaration(mut record: CollectionRecord, declaration: Option<Document<'_>>) -> Result<CollectionRecord> {
    let fields = declaration.unwrap_or_default();
    if let Some((name, _)) =
        fields.iter_named().find(|(name, _)| *name != "indexes" && !VALIDATION_OPTIONS.contains(name))
    {
        fail!(InvalidOptions, "schema field '{name}' is unknown; expected 'indexes' or one of {VALIDATION_OPTIONS:?}");
    }
    record.schema_options = declaration.map(|options| merge_options(Document::EMPTY, options)).transpose()?;
    record.indexes.iter_mut().for_each(|index| index.is_from_schema = false);
    let specifications = fields.get("indexes").replace_missing(Value::Array(Document::EMPTY));
    let mut declared = CollectionRecord::new(&record.name);
    for specification in specifications.require_array("indexes")?.iter_values() {
        let specification = normalize_index_specification(
            specification.require_document("indexes")?,
            Document::new(&record.options),
            false,
        )?;
        declared.indexes.extend(specification.map(|specification| IndexRecord::new(specification, true)));
        check_index_count(&declared)?;
    }
    for index in declared.indexes {
        let is_kept = |other: &IndexRecord| other.is_from_schema || other.is_from_command;
        let has_name = |other: &IndexRecord| is_kept(other) && other.get_name() == index.get_name();
        if record.indexes.iter().any(|other| has_name(other) && !other.has_same_specification(&index)) {
            fail!(
                IndexKeySpecsConflict,
                "collection {:?} already has a different index named {:?}",
                record.name,
                index.get_name()
            );
        }
        // An index whose name or TTL has changed keeps its entries.
        let is_reusable = |other: &IndexRecord| !is_kept(other) && other.has_same_signature(&index);
        match record.indexes.iter().position(has_name).or_else(|| record.indexes.iter().position(is_reusable)) {
            Some(position) => {
                let existing = &mut record.indexes[position];
                (existing.specification, existing.is_from_schema) = (index.specification, true);
            }
            None => record.indexes.push(index),
        }
    }
    record.indexes.retain(|index| index.is_from_schema || index.is_from_command);
    Ok(record)
}
