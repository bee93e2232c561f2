//! Named schemas: the validators and indexes that `applySchema` declares for many databases.

mod indexes;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use hearthdb_document::{
    CommandError, Document, Environment, MAX_COMMAND_DEPTH, Result, RetiredTtl, StoredSchema, Value, Writer,
    validate_bson,
};
use indexes::IndexDeclaration;

use crate::StatementOutput;
use crate::change_stream::{STREAM_OPTIONS, check_stream_options};
use crate::definition::{check_index_count, check_new_collection_name};
use crate::metadata::{
    Collection, CollectionRecord, Definitions, IndexBuild, IndexRecord, UNASSIGNED_ID, VALIDATION_OPTIONS,
    check_index_options, merge_options,
};
use crate::statement::Statement;
use crate::view::build_view_error;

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

/// What the caller knows about the database's schema.
#[derive(Clone, Copy, Debug, Default)]
pub struct SchemaContext {
    /// The version that the database has adopted, or else the first that it has failed to adopt, or 0.
    pub adopted_version: u64,
    /// The newest version of which a step has taken over and lengthened the TTLs, or 0. Its adoption may have failed.
    pub ttl_version: u64,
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
            .and_then(|()| IndexDeclaration::new(declaration, &|_| true).check_indexes(name, is_restored))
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
    let mut retired_ttls = BTreeMap::<_, Vec<_>>::new();
    schema.iter_retired_ttls().for_each(|ttl| retired_ttls.entry(ttl.collection_name).or_default().push(ttl));
    let apply = |record: CollectionRecord, declaration: Option<Document<'_>>, step| {
        let versions = rule_versions.get(record.name.as_str()).and_then(|versions| versions.as_array());
        let get_rule_version = |position| versions?.iter_values().nth(position)?.as_integer();
        let base_version =
            metadata.find_restored_version(record.id).unwrap_or(statement.context.schema.adopted_version);
        // Before the first adoption, only a restore can have given the database an index of the schema.
        let is_new_version = |version| base_version > 0 && version > base_version as i64;
        let retired_ttls = retired_ttls.get(record.name.as_str()).into_iter().flatten();
        // An entry applies once, so that it leaves alone an index that the application creates after its removal.
        let applied_version =
            base_version.max(statement.context.schema.ttl_version).max(metadata.get_retirement_version());
        let is_pending = |ttl: &&RetiredTtl<'_>| ttl.is_declared() || ttl.version > applied_version as i64;
        let retired_ttls: Vec<_> = retired_ttls.filter(is_pending).map(|ttl| ttl.index).collect();
        let indexes = IndexDeclaration {
            fields: declaration.unwrap_or_default(),
            is_new_rule: &|position| get_rule_version(position).is_some_and(is_new_version),
            retired_ttls: &retired_ttls,
        };
        match step {
            Step::LongerTtls => indexes.extend_ttls(record),
            Step::Validators => apply_validator(indexes.extend_ttls(record)?, declaration),
            // A view fails only the whole adoption. It stores the validator, so that its `drop` leaves a declared collection.
            Step::Everything if declaration.is_some() && record.get_view_source().is_some() => {
                Err(build_view_error(&record.name))
            }
            Step::Everything => indexes.replace_indexes(apply_options(record, declaration)?),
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
    // An index must not refuse documents during the builds of a version that cannot be adopted.
    for record in records.iter().filter(|record| record.schema_options.is_some()) {
        check_index_count(record)?;
    }
    if probed_schema.is_some() {
        let get_key = |value| if let Value::Binary(_, key) = value { Some(key) } else { None };
        let keys: Vec<_> = input.get(DOCUMENT_KEYS_FIELD).iter_flattened().filter_map(get_key).collect();
        statement.probe_index_builds(&mut records, &keys)?;
        return Ok(StatementOutput { is_unfinished: true, ..StatementOutput::default() });
    }
    // The builds of a failed or superseded version would refuse documents until their timeout.
    statement.drop_index_builds(|build| build.index.is_from_schema && !is_build_required(build, &records))?;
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
    let retirement_versions = schema.iter_retired_ttls().filter(|ttl| !ttl.is_declared()).map(|ttl| ttl.version as u64);
    if let Some(version) = retirement_versions.max().filter(|version| *version != metadata.get_retirement_version()) {
        statement.change_definitions(|definitions| definitions.retirement_version = version)?;
    }
    statement.start_recording_for_records(&records)?;
    records.into_iter().try_for_each(|record| statement.define_collection(record))?;
    Ok(StatementOutput::from_reply(Writer::default()))
}

/// Applies `Step::LongerTtls` of the `StoredSchema` in `encoded_schema` to the `definitions` of an archived database.
pub(crate) fn extend_archived_ttls(definitions: &mut Definitions, encoded_schema: &[u8]) -> Result<()> {
    validate_bson(encoded_schema, MAX_COMMAND_DEPTH + 1)?;
    let schema = StoredSchema::decode_bytes(encoded_schema);
    for record in &mut definitions.collections {
        let restored_version = definitions.restored_versions.iter().find(|(id, _)| *id == record.id);
        let applied_version = restored_version.map_or(0, |(_, version)| *version).max(definitions.retirement_version);
        let retired_ttls = schema
            .iter_retired_ttls()
            .filter(|ttl| ttl.collection_name == record.name && ttl.version > applied_version as i64);
        let indexes = IndexDeclaration {
            fields: Document::new(schema.collections).get(&record.name).as_document().unwrap_or_default(),
            is_new_rule: &|_| false,
            retired_ttls: &Vec::from_iter(retired_ttls.map(|ttl| ttl.index)),
        };
        *record = indexes.extend_ttls(record.clone())?;
    }
    Ok(())
}

fn is_build_required(build: &IndexBuild, records: &[CollectionRecord]) -> bool {
    let is_built = |index: &IndexRecord| index.id == UNASSIGNED_ID && index.has_same_specification(&build.index);
    records.iter().any(|record| record.id == build.collection_id && record.indexes.iter().any(is_built))
}

/// Like `apply_options`, for a collection that keeps its indexes.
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

/// Replaces what the previous schema version declared for a collection that has skipped no version with a TTL.
pub(crate) fn apply_declaration(
    record: CollectionRecord,
    declaration: Option<Document<'_>>,
    is_new_rule: &dyn Fn(usize) -> bool,
) -> Result<CollectionRecord> {
    IndexDeclaration::new(declaration.unwrap_or_default(), is_new_rule)
        .replace_indexes(apply_options(record, declaration)?)
}

/// Replaces the options that the previous schema version declared for a collection.
fn apply_options(mut record: CollectionRecord, declaration: Option<Document<'_>>) -> Result<CollectionRecord> {
    let fields = declaration.unwrap_or_default();
    let option_names = [&VALIDATION_OPTIONS[..], &STREAM_OPTIONS].concat();
    if let Some((name, _)) = fields.iter_named().find(|(name, _)| *name != "indexes" && !option_names.contains(name)) {
        fail!(InvalidOptions, "schema field '{name}' is unknown; expected 'indexes' or one of {option_names:?}");
    }
    check_stream_options(fields)?;
    record.schema_options = declaration.map(|options| merge_options(Document::EMPTY, options)).transpose()?;
    Ok(record)
}
