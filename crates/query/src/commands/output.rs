//! `$out` and `$merge`. The command is one transaction: it computes all results, and only then writes them.

use bytes::Bytes;
use hearthdb_document::path::{follow_path, validate_field_path};
use hearthdb_document::{
    Comparison, CowValue, Document, Filter, Predicate, Result, Selection, Update, Value, VariableDefinitions,
    detach_document, parse_named_arguments, to_text,
};

use super::modify::Modification;
use super::parse_flag;
use super::read::ReadRequest;
use crate::StatementOutput;
use crate::cursor::Batch;
use crate::metadata::Index;
use crate::query::{Query, Source};
use crate::statement::Statement;
use crate::writer::Bypasses;

/// Returns the name and the operand of the last stage of an `aggregate`, if that stage writes.
#[inline]
pub(crate) fn find_output_stage(command: Document<'_>) -> Option<(&str, Value<'_>)> {
    let stage = command.get("pipeline").as_array()?.iter_values().last()?.as_document()?;
    stage.get_only_field().filter(|(name, _)| matches!(*name, "$out" | "$merge"))
}

pub(super) fn write_results(
    statement: &Statement<'_>,
    command: Document<'_>,
    (name, operand): (&str, Value<'_>),
) -> Result<StatementOutput> {
    if statement.context.in_transaction {
        fail!(OperationNotSupportedInTransaction, "{name} cannot be used in a transaction");
    }
    let request = ReadRequest::parse(command)?;
    let bypasses = Bypasses { validation: parse_flag(command, "bypassDocumentValidation")?, ..Bypasses::default() };
    request.query.with_source(statement, |source| {
        let merge = (name == "$merge").then(|| Merge::parse(operand, source)).transpose()?;
        let target_name =
            merge.as_ref().map_or_else(|| parse_target(operand, statement), |merge| Ok(merge.target_name))?;
        let (mut results, mut memory) = (Vec::new(), statement.environment.create_reservation());
        request.with_pipeline(source, |mut pipeline, source| {
            let selection = pipeline.optimize(&source.scope)?;
            pipeline.run(&mut |sink| source.read_documents(&selection, sink), statement, &source.scope, &mut |result| {
                memory.grow(2 * size_of::<Bytes>() + result.len())?;
                results.push(detach_document(result));
                Ok(true)
            })
        })?;
        if merge.is_none() {
            statement.with_writer(target_name, bypasses, |writer| {
                let target = Source::without_hint(statement, Some(writer.collection), &source.scope);
                let delete_document =
                    &mut |document: Bytes| writer.delete_document(Document::new(&document)).map(|()| true);
                target.read_documents(&Selection::from_filter(Filter::default()), delete_document)
            })?;
        }
        results.iter().map(|result| Document::new(result)).try_for_each(|result| {
            let is_new = merge.as_ref().map_or(Ok(true), |merge| {
                statement.environment.run_scoped(|| merge.update_match(result, source, bypasses))
            })?;
            if is_new {
                statement.with_writer(target_name, bypasses, |writer| writer.insert_document(result).map(drop))
            } else {
                Ok(())
            }
        })
    })?;
    Ok(Batch::new(statement, "firstBatch", 0).finish(request.query.collection_name, command, None))
}

fn parse_target<'a>(target: Value<'a>, statement: &Statement<'_>) -> Result<&'a str> {
    let [name, database_name] = match target {
        Value::String(_) => [target, Value::Missing],
        _ => parse_named_arguments("the target of $out or $merge", target, ["coll", "db"], 1)?,
    };
    if !database_name.is_missing() && database_name.as_str() != Some(statement.context.database_name) {
        fail!(IllegalOperation, "$out and $merge do not support another database, but 'db' is {database_name}");
    }
    name.require_str("coll")
}

struct Merge<'a> {
    target_name: &'a str,
    /// The paths of `on`.
    paths: Vec<&'a [u8]>,
    /// A mode, or an update pipeline.
    match_action: Value<'a>,
    /// `insert`, `discard` or `fail`.
    miss_action: &'a str,
    variables: VariableDefinitions<'a>,
}

impl<'a> Merge<'a> {
    fn parse(operand: Value<'a>, source: &Source<'_, '_>) -> Result<Self> {
        let [target, paths, match_action, miss_action, variables] = match operand {
            Value::String(_) => [operand, Value::Missing, Value::Missing, Value::Missing, Value::Missing],
            _ => parse_named_arguments("$merge", operand, ["into", "on", "whenMatched", "whenNotMatched", "let"], 1)?,
        };
        let (match_action, miss_action) = (
            match_action.replace_missing("merge".into()),
            miss_action.replace_missing("insert".into()).require_str("whenNotMatched")?,
        );
        match (match_action, miss_action, variables) {
            (Value::Array(_), "insert" | "discard" | "fail", _)
            | (Value::String(b"merge" | b"replace"), "insert" | "discard" | "fail", Value::Missing)
            | (Value::String(b"keepExisting" | b"fail"), "insert", Value::Missing) => {}
            _ => fail!(
                51181,
                "$merge does not support whenMatched={match_action} with whenNotMatched={miss_action:?} and let={variables}"
            ),
        }
        let has_paths = !paths.is_missing();
        let paths = paths
            .replace_missing("_id".into())
            .iter_flattened()
            .take(hearthdb_document::KeyPattern::MAX_FIELD_COUNT + 1);
        let paths = paths.map(|path| {
            path.require_str("on").and_then(|path| validate_field_path(path.as_bytes()).map(|()| path.as_bytes()))
        });
        let variables = variables.replace_missing(Document::EMPTY.into()).require_document("let")?;
        let merge = Self {
            target_name: parse_target(target, source.statement)?,
            paths: paths.collect::<Result<_>>()?,
            match_action,
            miss_action,
            variables: VariableDefinitions::parse(variables, &source.scope)?,
        };
        if let Value::Array(_) = match_action {
            let mut declared = merge.variables.declare_variables();
            declared.push((b"new", Value::Null.into()));
            Update::parse(match_action, Document::EMPTY, &source.scope.with_variables(&declared))?;
        }
        if has_paths { merge.check_unique_index(source).map(|()| merge) } else { Ok(merge) }
    }

    fn check_unique_index(&self, source: &Source<'_, '_>) -> Result<()> {
        let metadata = source.statement.get_metadata();
        let is_suitable = |index: &Index<'_>| {
            index.is_unique
                && index.partial_filter.is_none()
                && index.collation.as_deref() == source.scope.collation
                && index.pattern.fields.len() == self.paths.len()
                && index.pattern.fields.iter().all(|field| self.paths.contains(&field.path))
        };
        match metadata.find_collection(self.target_name) {
            Some(target) if target.indexes.iter().any(is_suitable) => Ok(()),
            None if self.paths == [b"_id"] => Ok(()),
            _ => fail!(
                51183,
                "$merge needs a unique index of {:?} on exactly the fields of 'on', with the query's collation",
                self.target_name
            ),
        }
    }

    /// Applies `whenMatched` to the document that `result` matches. Returns whether the caller must insert `result`.
    fn update_match(&self, result: Document<'_>, source: &Source<'_, '_>, bypasses: Bypasses) -> Result<bool> {
        let Source { statement, scope, .. } = source;
        scope.environment.prepare_copy(result.as_bytes().len())?;
        scope.environment.charge_work(500 + self.paths.len() * (result.as_bytes().len() / 32))?;
        let mut conditions = Vec::new();
        for &path in &self.paths {
            conditions.push(match follow_path(result, path).0 {
                // A generated `_id` matches nothing.
                Value::Missing if path == b"_id" => Filter::Or(Vec::new()),
                value if value.as_array().is_some() || value.is_nullish() => {
                    fail!(
                        51132,
                        "the 'on' field '{}' of $merge cannot be missing, null or an array, but is {value}",
                        to_text(path)
                    )
                }
                value => Filter::Field(path, Predicate::Compare(Comparison::Equal, value)),
            });
        }
        let filter = if conditions.len() == 1 { conditions.remove(0) } else { Filter::And(conditions) };
        let (selection, metadata) =
            (Selection { limit: 1, ..Selection::from_filter(filter) }, statement.get_metadata());
        let mut variables = self.variables.evaluate_retained(result, scope)?;
        variables.insert(0, (b"new", result.into()));
        let collection = metadata.find_collection(self.target_name);
        // The target's collation decides which `_id`s are equal. One that this command creates has the simple one.
        let collation = match self.paths == [b"_id"] {
            true => collection.and_then(|target| target.collation.as_deref()),
            false => scope.collation,
        };
        let mut target = Source::without_hint(statement, collection, &scope.with_variables(&variables));
        target.scope.collation = collation;
        let (mode, update) = (self.match_action.as_str(), build_update(self.match_action, result));
        let is_upsert = self.miss_action == "insert" && matches!(mode, Some("merge" | "keepExisting"));
        let match_count = match mode {
            Some("fail") => target.plan_scan(&selection)?.count_documents(&target, &selection)?,
            _ => {
                let query = Query { collection_name: self.target_name, ..Query::default() };
                let modification =
                    Modification { query, update: update.as_value(), is_upsert, bypasses, ..Modification::default() };
                modification.run(&target, &selection)?.matched_count
            }
        };
        match (match_count, mode, self.miss_action) {
            (1.., Some("fail"), _) => {
                fail!(DuplicateKey, "E11000 $merge with whenMatched 'fail' found a match in {:?}", self.target_name)
            }
            (0, _, "fail") => {
                fail!(13113, "$merge with whenNotMatched 'fail' found no match in {:?}", self.target_name)
            }
            _ => Ok(match_count == 0 && self.miss_action == "insert" && !is_upsert),
        }
    }
}

/// Returns the update that MongoDB runs for the value of `whenMatched`.
fn build_update<'a>(match_action: Value<'a>, result: Document<'a>) -> CowValue<'a> {
    match match_action.as_str() {
        Some("merge") => build_document! { "$set" => result },
        Some("keepExisting") => build_document! { "$setOnInsert" => result },
        // As a replacement, it would count as operators.
        Some("replace") if result.starts_with_operator() => {
            std::iter::once(build_document! { "$replaceWith" => "$$new" }.as_value()).collect()
        }
        Some("replace") => CowValue::Borrowed(result.into()),
        _ => CowValue::Borrowed(match_action),
    }
}
