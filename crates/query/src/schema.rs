//! Named schemas: the validators and indexes that `applySchema` declares for many databases.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use hearthdb_document::{
    CommandError, Document, Environment, MAX_COMMAND_DEPTH, Result, StoredSchema, UNLIMITED_TTL_SECONDS, Value, Writer,
    resolve_declared_collation, validate_bson,
};

use crate::StatementOutput;
use crate::change_stream::{STREAM_OPTIONS, check_stream_options};
use crate::definition::{check_index_count, check_new_collection_name};
use crate::metadata::{
    Collection, CollectionRecord, Definitions, IndexRecord, UNASSIGNED_ID, VALIDATION_OPTIONS, check_index_options,
    merge_options, normalize_index_specification,
};
use crate::statement::Statement;

/// Bounds the estimated time to parse a schema, which a store spends whenever its cache misses.
const MAX_PARSE_WORK_US: u64 = 200_000;
const MAX_PARSE_MEMORY_BYTES: usize = 16 << 20;

/// Wraps a schema of which only the validators apply. No collection can have this name.
const VALIDATORS_ONLY_FIELD: &str = "$validatorsOnly";
/// Wraps a schema that is only checked against the documents in `DOCUMENT_KEYS_FIELD`.
const PROBE_FIELD: &str = "$probe";
/// In a probe, and in the reply of a failed build: the keys of the documents that violate an index.
const DOCUMENT_KEYS_FIELD: &str = "documentKeys";

/// How much of a version a collection takes.
#[derive(Clone, Copy)]
enum Step {
    LongerTtls,
    /// Includes `LongerTtls`.
    Validators,
    Everything,
}

/// Tells whether a version since the adopted one is known to have added the index at a position of a declaration, or set its TTL.
type NewRules<'a> = &'a dyn Fn(usize) -> bool;

/// What the caller knows about the database's schema.
#[derive(Clone, Copy, Debug, Default)]
pub struct SchemaContext {
    /// The version that the database has adopted, or else the first that it has failed to adopt, or 0.
    pub adopted_version: u64,
    /// A time at which the schema had no version that keeps documents longer than the stored definitions do. Under a
    /// schema, TTL indexes delete only the documents that were due by then, and none without it.
    pub confirmed_time_ms: Option<i64>,
    /// The time that a majority of the shard's clocks has reached. No TTL index deletes a document that is due later.
    pub max_expiry_time_ms: Option<i64>,
}

/// Returns input for `apply_schema` that sets the validators of `collections`, and neither adds nor drops an index.
pub fn build_validators_only_schema(collections: &[u8]) -> Vec<u8> {
    let mut schema = Writer::with_capacity(collections.len() + 32);
    schema.append(VALIDATORS_ONLY_FIELD, Document::new(collections));
    schema.into_bytes()
}

/// Returns input for `apply_schema` that fails if the documents that caused `failed_reply` still violate `collections`,
/// and is otherwise unfinished. It writes nothing, whereas each step of a build conflicts with all open transactions.
pub fn build_schema_probe(collections: &[u8], failed_reply: &[u8]) -> Vec<u8> {
    let mut probe = Writer::default();
    probe.append(PROBE_FIELD, Document::new(collections));
    probe.append(DOCUMENT_KEYS_FIELD, Document::new(failed_reply).get(DOCUMENT_KEYS_FIELD));
    probe.into_bytes()
}

/// Checks the `collections` document of `applySchema`.
pub fn validate_schema(collections: &[u8]) -> Result<(), CommandError> {
    check_schema(collections, false)
}

/// Like `validate_schema`, for a definition from a backup, which may have been accepted under older rules.
pub fn validate_restored_schema(collections: &[u8]) -> Result<(), CommandError> {
    check_schema(collections, true)
}

fn check_schema(collections: &[u8], is_restored: bool) -> Result<()> {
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
        let indexes = declaration.get("indexes").iter_flattened().filter_map(Value::as_document);
        let record = indexes
            .filter(|_| !is_restored)
            .try_for_each(check_index_options)
            .and_then(|()| apply_declaration(CollectionRecord::new(name), Some(declaration), &|_| true))
            .and_then(|record| {
                let parse = || Collection::parse(&record, &[], &environment).map(drop);
                if is_restored { environment.parse_stored_definitions(parse) } else { parse() }.map(|()| record)
            });
        records.push(
            record.map_err(|error| CommandError::new(error.code, format!("collection {name:?}: {}", error.message)))?,
        );
    }
    Definitions { collections: records, ..Definitions::default() }.encode().map(drop)
}

pub(crate) fn apply_schema(statement: &Statement<'_>, input: Document<'_>) -> Result<StatementOutput> {
    statement.environment.charge_work(10 * input.as_bytes().len())?;
    let wrapped_schema = input.get(VALIDATORS_ONLY_FIELD).as_document();
    let probed_schema = input.get(PROBE_FIELD).as_document();
    let schema = StoredSchema::decode_bytes(wrapped_schema.or(probed_schema).unwrap_or(input).as_bytes());
    let (metadata, collections) = (statement.get_metadata(), Document::new(schema.collections));
    let declarations: BTreeMap<_, _> = collections.iter_named().collect();
    let rule_versions: BTreeMap<_, _> = schema.rule_versions.iter_named().collect();
    let apply = |record: CollectionRecord, declaration, step| {
        let versions = rule_versions.get(record.name.as_str()).and_then(|versions| versions.as_array());
        let get_rule_version = |position| versions?.iter_values().nth(position)?.as_integer();
        let base_version =
            metadata.find_restored_version(record.id).unwrap_or(statement.context.schema.adopted_version);
        // Before the first adoption, only a restore can have given the database an index of the schema.
        let is_new_rule = &|position| base_version > 0 && get_rule_version(position) > Some(base_version as i64);
        match step {
            Step::LongerTtls => extend_ttls(record, declaration, is_new_rule),
            Step::Validators => apply_validator(extend_ttls(record, declaration, is_new_rule)?, declaration),
            Step::Everything => apply_declaration(record, declaration, is_new_rule),
        }
    };
    let step = if wrapped_schema.is_some() { Step::Validators } else { Step::Everything };
    let mut records = Vec::new();
    for record in metadata.get_records().iter().filter(|record| !declarations.contains_key(record.name.as_str())) {
        statement.environment.charge_work(500)?;
        records.push(apply(record.clone(), None, step)?);
    }
    for (name, declaration) in collections.iter_named() {
        statement.environment.charge_work(2000)?;
        records.push(apply(metadata.copy_record(name), Some(declaration.require_document(name)?), step)?);
    }
    records.retain(|record| record.id != UNASSIGNED_ID || record.schema_options.is_some());
    if probed_schema.is_some() {
        let get_key = |value| if let Value::Binary(_, key) = value { Some(key) } else { None };
        let keys: Vec<_> = input.get(DOCUMENT_KEYS_FIELD).iter_flattened().filter_map(get_key).collect();
        statement.probe_index_builds(&mut records, &keys)?;
        return Ok(StatementOutput { is_unfinished: true, ..StatementOutput::default() });
    }
    let mut violating_keys = Vec::new();
    let result = statement.advance_schema_builds(&mut records, &mut violating_keys);
    if let Some(mut output) = result.unwrap_or_else(|error| Some(StatementOutput::from_error(&error))) {
        if output.failed {
            let mut reply = Writer::default();
            reply.append_fields(Document::new(&output.reply));
            reply.append_array(DOCUMENT_KEYS_FIELD, violating_keys.iter().map(|key| Value::Binary(0, key)));
            output.reply = reply.into_bytes();
        }
        for record in statement.get_metadata().get_records().iter().filter(|_| output.is_unfinished) {
            statement.environment.charge_work(500)?;
            let declaration = declarations.get(record.name.as_str()).and_then(|declaration| declaration.as_document());
            statement.define_collection(apply(record.clone(), declaration, Step::LongerTtls)?)?;
        }
        return Ok(output);
    }
    if wrapped_schema.is_none() {
        records.iter().try_for_each(|record| statement.set_restored_version(record.id, None))?;
    }
    records.into_iter().try_for_each(|record| statement.define_collection(record))?;
    Ok(StatementOutput::from_reply(Writer::default()))
}

/// Lengthens or removes the TTLs of the previous version, so that they delete nothing that `declaration` keeps.
fn extend_ttls(
    mut record: CollectionRecord,
    declaration: Option<Document<'_>>,
    is_new_rule: NewRules<'_>,
) -> Result<CollectionRecord> {
    let has_ttl = |index: &IndexRecord| index.get_ttl_seconds().is_some_and(|seconds| seconds < UNLIMITED_TTL_SECONDS);
    if !record.indexes.iter().any(has_ttl) {
        return Ok(record);
    }
    let declared = parse_declared_indexes(&record, declaration.unwrap_or_default(), is_new_rule)?;
    for index in record.indexes.iter_mut().filter(|index| has_ttl(index)) {
        let declared = declared.iter().map(|(_, other)| other);
        let is_replacement = |other: &IndexRecord| {
            other.get_name() == index.get_name() && (index.is_from_schema || other.has_same_signature(index))
        };
        if index.is_from_command && !declared.clone().any(is_replacement) {
            continue;
        }
        let seconds = index.find_scope_ttl(declared);
        if seconds.is_none() || seconds > index.get_ttl_seconds() {
            index.set_ttl_seconds(seconds)?;
        }
    }
    Ok(record)
}

/// Returns the secondary indexes of `declaration`, each with its position in the `indexes` array.
fn parse_declared_indexes(
    record: &CollectionRecord,
    declaration: Document<'_>,
    is_new_rule: NewRules<'_>,
) -> Result<Vec<(usize, IndexRecord)>> {
    let specifications = declaration.get("indexes").replace_missing(Value::Array(Document::EMPTY));
    let (mut declared, mut positions) = (CollectionRecord::new(&record.name), Vec::new());
    for (position, specification) in specifications.require_array("indexes")?.iter_values().enumerate() {
        let specification = specification.require_document("indexes")?;
        // The database may have skipped the version that removed an older rule, or its collation.
        let existing = record.indexes.iter().filter(|index| index.is_from_schema && !is_new_rule(position));
        let existing = existing.map(|index| Document::new(&index.specification));
        let collation =
            resolve_declared_collation(declaration, specification, Document::new(&record.options), existing);
        let inherited = build_document! { "collation" => collation };
        // The index on `_id` must have the collation of the collection, also if the declaration names one.
        let options = match specification.get("collation") {
            Value::Missing => inherited.as_document(),
            _ => Document::new(&record.options),
        };
        if let Some(normalized) = normalize_index_specification(specification, options, false)? {
            declared.indexes.push(IndexRecord::new(normalized, true));
            positions.push(position);
            check_index_count(&declared)?;
        }
    }
    Ok(positions.into_iter().zip(declared.indexes).collect())
}

/// Like `apply_declaration`, but leaves the indexes as they are.
fn apply_validator(record: CollectionRecord, declaration: Option<Document<'_>>) -> Result<CollectionRecord> {
    // The collection stays declared as long as it has indexes of the previous version.
    let has_declared_index = record.indexes.iter().any(|index| index.is_from_schema);
    let declaration = declaration.or(has_declared_index.then_some(Document::EMPTY));
    let schema_options = declaration.map(|options| merge_options(Document::EMPTY, options)).transpose()?;
    // A new declaration without a validator must not make this step exceed a limit.
    let schema_options =
        schema_options.filter(|options| record.schema_options.is_some() || !Document::new(options).is_empty());
    Ok(CollectionRecord { schema_options, ..record })
}

/// Replaces what the previous schema version declared for a collection.
fn apply_declaration(
    mut record: CollectionRecord,
    declaration: Option<Document<'_>>,
    is_new_rule: NewRules<'_>,
) -> Result<CollectionRecord> {
    let fields = declaration.unwrap_or_default();
    let option_names = [&VALIDATION_OPTIONS[..], &STREAM_OPTIONS].concat();
    if let Some((name, _)) = fields.iter_named().find(|(name, _)| *name != "indexes" && !option_names.contains(name)) {
        fail!(InvalidOptions, "schema field '{name}' is unknown; expected 'indexes' or one of {option_names:?}");
    }
    check_stream_options(fields)?;
    record.schema_options = declaration.map(|options| merge_options(Document::EMPTY, options)).transpose()?;
    let mut declared = parse_declared_indexes(&record, fields, is_new_rule)?;
    // Earlier releases let `collMod` lengthen the TTL of a schema's index, and a restore can carry such a TTL over.
    let previous = record.indexes.iter().filter(|other| other.is_from_schema);
    let has_successor = |other: &IndexRecord| other.find_scope_ttl(declared.iter().map(|(_, index)| index)).is_some();
    let unmatched: Vec<_> =
        previous.clone().filter(|other| other.get_ttl_seconds().is_some() && !has_successor(other)).collect();
    for (_, index) in declared.iter_mut().filter(|(position, _)| !is_new_rule(*position)) {
        // A declaration that names another collation changes the scope, which release 6d89d5c did not record.
        let related = unmatched.iter().filter(|other| index.is_related_ttl(other));
        let previous_seconds = index
            .find_scope_ttl(previous.clone())
            .or_else(|| related.filter_map(|other| other.get_ttl_seconds()).max());
        if index.get_ttl_seconds().is_some() && previous_seconds > index.get_ttl_seconds() {
            index.set_ttl_seconds(previous_seconds)?;
        }
    }
    for index in record.indexes.iter_mut().filter(|index| index.get_ttl_seconds().is_some()) {
        // A version that the database has skipped may have declared this index before a later one lengthened its TTL.
        index.is_from_schema |= declared.iter().any(|(_, other)| {
            let is_longer = other.get_ttl_seconds().is_none() || other.get_ttl_seconds() > index.get_ttl_seconds();
            is_longer && other.get_name() == index.get_name() && other.has_same_signature(index)
        });
    }
    for index in record.indexes.iter_mut().filter(|index| index.is_from_schema) {
        // The schema changes an index that it declares, also if `createIndexes` has made the same one.
        let is_changed =
            |other: &IndexRecord| other.get_name() == index.get_name() && !other.has_same_specification(index);
        index.is_from_command &= !declared.iter().any(|(_, other)| is_changed(other));
        index.is_from_schema = false;
    }
    for (_, index) in declared {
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
