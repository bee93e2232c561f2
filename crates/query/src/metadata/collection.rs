//! A collection's parsed definition, and its validator.

use std::sync::Arc;

use bytes::Bytes;
use hearthdb_document::{
    Collation, CommandError, Document, Environment, ErrorCode, Filter, Result, Scope, Value, Writer, to_text,
};

use super::{CollectionRecord, Index, IndexBuild, is_superseded};
use crate::change_stream::{check_stream_options, merge_stream_options};

pub(crate) const VALIDATION_OPTIONS: [&str; 3] = ["validator", "validationLevel", "validationAction"];

pub(crate) struct Collection<'a> {
    pub record: &'a CollectionRecord,
    pub collation: Option<Arc<Collation>>,
    pub is_view: bool,
    pub has_spherical_index: bool,
    /// The primary index, whose rows are the documents, and then those of `record.indexes`.
    pub indexes: Vec<Index<'a>>,
    /// The indexes that are being built.
    pub unfinished_indexes: Vec<Index<'a>>,
    validator: Filter<'a>,
    /// An update of a document that is already invalid is not validated.
    is_validation_moderate: bool,
}

/// Returns `options` with the values from `changes`, in a fixed order so that equal options have equal bytes.
pub(crate) fn merge_options(options: Document<'_>, changes: Document<'_>) -> Result<Bytes> {
    let get_option = |name: &str| if changes.get(name).is_nullish() { options.get(name) } else { changes.get(name) };
    let mut merged = Writer::default();
    for name in VALIDATION_OPTIONS.into_iter().filter(|name| get_option(name) != Document::EMPTY.into()) {
        merged.append(name, get_option(name));
    }
    merged.append("viewOn", get_option("viewOn"));
    let default_pipeline =
        if get_option("viewOn").is_missing() { Value::Missing } else { Value::Array(Document::EMPTY) };
    merged.append("pipeline", get_option("pipeline").replace_missing(default_pipeline));
    if !get_option("collation").is_missing()
        && let Some(collation) = Collation::parse_stored(get_option("collation").require_document("collation")?)?
    {
        merged.append("collation", collation.get_specification());
    }
    merge_stream_options(&mut merged, options, changes);
    Ok(merged.into_bytes().into())
}

/// Returns `options` with no other field than the collation.
pub(crate) fn select_collation(options: &[u8]) -> Result<Bytes> {
    let collation = build_document! { "collation" => Document::new(options).get("collation") };
    merge_options(Document::EMPTY, collation.as_document())
}

/// Returns the collection's own options that are in effect, and the schema's, which take precedence.
fn get_validation_options(record: &CollectionRecord) -> [Document<'_>; 2] {
    let own_options = if record.has_schema_validator() { Document::EMPTY } else { Document::new(&record.options) };
    [own_options, record.schema_options.as_deref().map(Document::new).unwrap_or_default()]
}

/// Returns the validator, its level and its action.
fn parse_validation_options<'a>(
    options: [Document<'a>; 2],
    scope: &Scope<'_>,
) -> Result<(Filter<'a>, &'a str, &'a str)> {
    let get_option = |name, default| {
        options.iter().map(|options| options.get(name)).rfind(|value| !value.is_nullish()).unwrap_or(default)
    };
    let validator = get_option("validator", Document::EMPTY.into()).require_document("validator")?;
    let level = get_option("validationLevel", "strict".into()).require_str("validationLevel")?;
    let action = get_option("validationAction", "error".into()).require_str("validationAction")?;
    if !matches!((level, action), ("off" | "moderate" | "strict", "warn" | "error")) {
        fail!(BadValue, "invalid validationLevel={level:?} or validationAction={action:?}");
    }
    Ok((Filter::parse(validator, scope)?, level, action))
}

/// Checks the validation options of a command. `Collection::parse` accepts more, because it reads stored ones.
pub(crate) fn check_validation_options(command: Document<'_>, environment: &Environment<'_>) -> Result<()> {
    check_stream_options(command)?;
    parse_validation_options([Document::EMPTY, command], &Scope::new(environment, None, &[])).map(drop)
}

impl<'a> Collection<'a> {
    pub fn parse(
        record: &'a CollectionRecord,
        builds: &'a [IndexBuild],
        environment: &Environment<'_>,
    ) -> Result<Self> {
        let index_count = 1 + record.indexes.len();
        environment.retain_memory(size_of::<Self>() + 2 * index_count * size_of::<Index<'_>>())?;
        environment.charge_work((1000 + 50 * index_count) * index_count + builds.len())?;
        let collation =
            Document::new(&record.options).get("collation").as_document().map_or(Ok(None), Collation::parse_stored)?;
        let scope = Scope::new(environment, collation.as_deref(), &[]);
        let (validator, level, action) = parse_validation_options(get_validation_options(record), &scope)?;
        let mut indexes = vec![Index::create_primary(record.id, collation.clone())];
        for (position, index) in record.indexes.iter().enumerate() {
            let mut index = Index::parse(index, collation.as_deref(), environment)?;
            index.is_superseded = is_superseded(&record.indexes, position);
            index.expire_after_ms.take_if(|_| index.is_superseded);
            indexes.push(index);
        }
        let mut unfinished_indexes = Vec::new();
        for build in builds.iter().filter(|build| build.collection_id == record.id) {
            let mut index = Index::parse(&build.index, collation.as_deref(), environment)?;
            index.build_position = Some(&build.position);
            unfinished_indexes.push(index);
        }
        Ok(Self {
            record,
            collation,
            is_view: record.get_view_source().is_some(),
            has_spherical_index: indexes.iter().any(|index| index.geo.as_ref().is_some_and(|geo| geo.is_spherical)),
            indexes,
            unfinished_indexes,
            validator: if level == "off" || action == "warn" { Filter::default() } else { validator },
            is_validation_moderate: level == "moderate",
        })
    }

    #[inline]
    pub fn get_primary_index(&self) -> &Index<'a> {
        &self.indexes[0]
    }

    #[inline]
    pub fn get_secondary_indexes(&self) -> &[Index<'a>] {
        &self.indexes[1..]
    }

    /// Returns the primary index, the secondary indexes and the unfinished ones.
    #[inline]
    pub fn iter_written_indexes(&self) -> impl Iterator<Item = &Index<'a>> {
        self.indexes.iter().chain(&self.unfinished_indexes)
    }

    pub fn find_index_of_key(&self, key: &[u8]) -> Option<&Index<'a>> {
        self.iter_written_indexes().find(|index| key.starts_with(&index.prefix))
    }

    /// Returns the indexes that a name or a key pattern refers to.
    pub fn find_indexes(&self, reference: Value<'_>) -> Vec<&Index<'a>> {
        let has_key = |index: &Index<'_>| hearthdb_document::compare_values(index.key.into(), reference, None).is_eq();
        let is_named = |index: &Index<'_>| reference.as_str() == Some(index.name);
        self.indexes.iter().filter(|index| is_named(index) || (!index.is_superseded && has_key(index))).collect()
    }

    /// Returns the options in effect, including those from the schema.
    pub fn build_options(&self) -> Result<Bytes> {
        if self.is_view {
            return Ok(self.record.options.clone());
        }
        let [own_options, schema_options] = get_validation_options(self.record);
        let mut other_options = Writer::default();
        other_options.append("collation", Document::new(&self.record.options).get("collation"));
        merge_stream_options(&mut other_options, Document::new(&self.record.options), schema_options);
        merge_options(
            Document::new(&merge_options(own_options, schema_options)?),
            other_options.into_value().as_document(),
        )
    }

    /// Checks `document`, which replaces `previous`, against the validator.
    #[inline]
    pub fn validate_document(
        &self,
        document: Document<'_>,
        previous: Option<Document<'_>>,
        scope: &Scope<'_>,
    ) -> Result<()> {
        for rule in self.validator.get_conjuncts() {
            let decision = evaluate_rule(rule, document, scope)?;
            if !matches!(decision, Ok(true)) {
                return match previous.filter(|_| self.is_validation_moderate) {
                    Some(previous) if !matches!(evaluate_rule(&self.validator, previous, scope)?, Ok(true)) => Ok(()),
                    _ => self.report_violation(rule, decision.err(), document, scope),
                };
            }
        }
        Ok(())
    }

    #[cold]
    fn report_violation(
        &self,
        rule: &Filter<'_>,
        cause: Option<CommandError>,
        document: Document<'_>,
        scope: &Scope<'_>,
    ) -> Result<()> {
        let mut details = Writer::default();
        let (path, requirement) = match rule {
            _ if let Some(cause) = &cause => (String::new(), format!("the validator ({})", cause.message)),
            Filter::Schema(schema) if let Some(violation) = schema.find_violation(document.into(), scope)? => {
                let specified_as = build_document! { violation.keyword => violation.specified_value };
                details.append("operatorName", "$jsonSchema");
                details.append("specifiedAs", specified_as.as_value());
                (violation.path, specified_as.as_value().to_string())
            }
            Filter::Not(rule) => return self.report_violation(rule, None, document, scope),
            Filter::Field(path, _) => (to_text(path).to_owned(), "the validator".to_owned()),
            _ => (String::new(), "the validator".to_owned()),
        };
        details.append("path", path.as_str());
        let details = details.into_value();
        let information =
            build_document! { "failingDocumentId" => document.get("_id"), "details" => details.as_value() };
        let subject = if path.is_empty() { "the document".to_owned() } else { format!("field '{path}'") };
        let name = &self.record.name;
        let error = build_error!(
            DocumentValidationFailure,
            "Document failed validation: {subject} violates {requirement} of collection {name:?}"
        );
        Err(error.with_fields(&build_document! { "errInfo" => information.as_value() }))
    }
}

/// The inner error is that of an expression that cannot be evaluated on `document`, which then violates `rule`.
fn evaluate_rule(rule: &Filter<'_>, document: Document<'_>, scope: &Scope<'_>) -> Result<Result<bool>> {
    let evaluate = || rule.matches_document(document, scope);
    // An expression compiles its pattern when it is evaluated, and a stored one may have the syntax of release 0.1.0.
    let is_invalid_pattern = |error: &CommandError| error.code == ErrorCode::from_number(51091);
    let evaluate_as_stored = |error| {
        if is_invalid_pattern(&error) { scope.environment.parse_stored_definitions(evaluate) } else { Err(error) }
    };
    match evaluate().or_else(evaluate_as_stored) {
        Err(error)
            if !rule.contains_expression()
                || [ErrorCode::Interrupted, ErrorCode::ExceededMemoryLimit, ErrorCode::OperationFailed]
                    .contains(&error.code) =>
        {
            Err(error)
        }
        decision => Ok(decision),
    }
}
