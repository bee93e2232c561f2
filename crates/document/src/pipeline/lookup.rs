//! `$lookup`, and the subquery that it shares with `$unionWith`.
//!
//! An equality join uses an index on the foreign field. Without one, the foreign collection is read once into a
//! table in memory, if it is small enough, and otherwise scanned for each input document. The leading stages that do
//! not depend on the input document run once, if their results are few enough to keep.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::execution::append_result;
use super::parser::parse_path;
use super::{
    Context, DocumentSink, DocumentSource, Pipeline, ScoredDocument, Selection, Stage, emit_scored_documents,
    finish_document,
};
use crate::expression::parse_named_arguments;
use crate::filter::{try_all, try_any};
use crate::key_encoding::KeyBuffer;
use crate::path::{iter_components, parse_array_index, set_nested_field, visit_values};
use crate::required_fields::PathVisitor;
use crate::{
    ArrayBuilder, Document, Filter, KeyField, KeyPattern, MemoryReservation, Result, Scope, Value, Variable,
    VariableDefinitions,
};

const MAX_JOIN_TABLE_BYTES: usize = 32 << 20;

/// A pipeline over another collection of the same database.
pub(super) struct Subquery<'a> {
    pub collection_name: &'a str,
    pub selection: Selection<'a>,
    pub pipeline: Pipeline<'a>,
}

impl<'a> Subquery<'a> {
    pub fn parse(
        collection_name: Value<'a>,
        stages: impl Iterator<Item = Value<'a>>,
        scope: &Scope<'_>,
    ) -> Result<Self> {
        let collection_name = parse_collection_name(collection_name)?;
        Ok(Self {
            collection_name,
            selection: Selection::from_filter(Filter::default()),
            pipeline: Pipeline::parse(stages, scope)?,
        })
    }

    pub fn run(&self, Context { reader, scope }: Context<'_>, sink: &mut DocumentSink<'_>) -> Result<()> {
        self.pipeline.run(
            &mut |sink| reader.read_documents(self.collection_name, &self.selection, scope, sink),
            reader,
            scope,
            sink,
        )
    }
}

pub(super) fn parse_collection_name(name: Value<'_>) -> Result<&str> {
    let name = name.require_str("from")?;
    if name.is_empty() || name.contains('\0') {
        fail!(InvalidNamespace, "{name:?} is not a valid collection name");
    }
    Ok(name)
}

/// Parses the optional `pipeline` of a `$lookup` or `$unionWith`.
pub(super) fn parse_stage_list(stages: Value<'_>) -> Result<Document<'_>> {
    stages.replace_missing(Value::Array(Document::EMPTY)).require_array("pipeline")
}

pub(super) struct Lookup<'a> {
    subquery: Subquery<'a>,
    /// If it is set, `subquery` has the same results for all input documents, and these stages follow it.
    correlated_stages: Option<Pipeline<'a>>,
    /// The local and the foreign path.
    join_paths: Option<(&'a [u8], &'a [u8])>,
    variables: VariableDefinitions<'a>,
    pub output_path: &'a [u8],
}

pub(super) enum JoinStrategy<'s> {
    /// No input document has needed a full scan yet.
    Undecided,
    Table(JoinTable<'s>),
    /// The results of a subquery that does not depend on the input document.
    Cache {
        results: Vec<ScoredDocument>,
        _memory: MemoryReservation<'s>,
    },
    Scan,
}

impl<'a> Lookup<'a> {
    pub fn parse(operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let names = ["from", "as", "localField", "foreignField", "let", "pipeline"];
        let [from, output_path, local_path, foreign_path, variables, stages] =
            parse_named_arguments("$lookup", operand, names, 2)?;
        let join_paths = match (local_path.is_missing(), foreign_path.is_missing()) {
            (false, false) => Some((parse_path(local_path, "localField")?, parse_path(foreign_path, "foreignField")?)),
            (true, true) if !stages.is_missing() => None,
            _ => fail!(FailedToParse, "$lookup needs 'pipeline', or both 'localField' and 'foreignField'"),
        };
        let variables = variables.replace_missing(Document::EMPTY.into()).require_document("let")?;
        let variables = VariableDefinitions::parse(variables, scope)?;
        let (stages, declared) = (parse_stage_list(stages)?, variables.declare_variables());
        let scope = &scope.with_variables(&declared);
        let shared_count = if join_paths.is_none() { count_shared_stages(stages, &declared, scope)? } else { None };
        let subquery = Subquery::parse(from, stages.iter_values().take(shared_count.unwrap_or(usize::MAX)), scope)?;
        if let (Some(_), Some(Stage::Match(filter))) = (join_paths, subquery.pipeline.stages.first())
            && filter.needs_index()
        {
            fail!(
                17313,
                "$text or $geoNear is not allowed in a $lookup with localField, whose join is the first stage"
            );
        }
        let correlated_stages = shared_count
            .map(|count| Pipeline::parse_continuation(stages.iter_values().skip(count), scope))
            .transpose()?;
        Ok(Self { subquery, correlated_stages, join_paths, variables, output_path: parse_path(output_path, "as")? })
    }

    pub fn count_stages(&self) -> usize {
        self.subquery.pipeline.count_stages() + self.correlated_stages.as_ref().map_or(0, Pipeline::count_stages)
    }

    pub fn optimize(&mut self, scope: &Scope<'_>) -> Result<()> {
        self.subquery.selection = self.subquery.pipeline.optimize(scope)?;
        self.correlated_stages.iter_mut().try_for_each(|stages| stages.optimize_stages(scope).map(drop))
    }

    /// Visits the paths that are read from the input document. See `Expression::visit_paths`.
    pub fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        Ok(try_all(self.join_paths, |paths| visit(paths.0))? && self.variables.visit_paths(visit, scope)?)
    }

    pub fn join_document<'s>(
        &self,
        document: Document<'_>,
        strategy: &mut JoinStrategy<'s>,
        context: Context<'s>,
    ) -> Result<Bytes> {
        let Context { reader, scope } = context;
        scope.environment.charge_work(500)?;
        let variables = scope.environment.run_scoped(|| self.variables.evaluate_retained(document, scope))?;
        let mut memory = scope.environment.create_reservation();
        memory.grow(
            document.as_bytes().len() + variables.iter().map(|variable| variable.1.get_heap_bytes()).sum::<usize>(),
        )?;
        let inner_scope = &scope.with_variables(&variables);
        let source: &mut DocumentSource<'_> = &mut |sink| match (self.join_paths, &self.correlated_stages) {
            (Some(paths), _) => {
                let matches: &mut DocumentSource<'_> =
                    &mut |sink| self.read_matches(document, paths, strategy, context, inner_scope, sink);
                self.subquery.pipeline.run(matches, reader, inner_scope, sink)
            }
            (None, Some(stages)) => {
                stages.run(&mut |sink| self.read_shared_results(strategy, context, sink), reader, inner_scope, sink)
            }
            (None, None) => self.subquery.run(Context { reader, scope: inner_scope }, sink),
        };
        let mut results = ArrayBuilder::new(scope.environment);
        let text_score = scope.environment.text_score.take();
        let outcome = scope.environment.run_scoped(|| source(&mut |result| append_result(&mut results, &result)));
        scope.environment.text_score.set(text_score);
        outcome?;
        let results = results.into_value();
        scope.environment.prepare_copy(document.as_bytes().len() + 2 * results.get_heap_bytes())?;
        finish_document(set_nested_field(document, self.output_path, results.as_value()), scope)
    }

    fn read_shared_results<'s>(
        &self,
        strategy: &mut JoinStrategy<'s>,
        context: Context<'s>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let environment = context.scope.environment;
        if matches!(strategy, JoinStrategy::Undecided) {
            let (mut results, mut memory) = (Vec::new(), environment.create_reservation());
            let (max_bytes, mut size_bytes) = (get_max_table_bytes(context.scope), 0);
            self.subquery.run(context, &mut |result| {
                size_bytes += 2 * size_of::<ScoredDocument>() + result.len();
                memory.resize(size_bytes.min(max_bytes))?;
                results.push((crate::detach_document(result), environment.text_score.get()));
                Ok(size_bytes <= max_bytes)
            })?;
            *strategy = if size_bytes <= max_bytes {
                JoinStrategy::Cache { results, _memory: memory }
            } else {
                JoinStrategy::Scan
            };
        }
        let JoinStrategy::Cache { results, .. } = strategy else { return self.subquery.run(context, sink) };
        emit_scored_documents(results.iter().cloned(), context.scope, sink)
    }

    /// Reads the documents that match `document` and the subquery's selection, whose variables are in `inner_scope`.
    fn read_matches<'s>(
        &self,
        document: Document<'_>,
        (local_path, foreign_path): (&[u8], &[u8]),
        strategy: &mut JoinStrategy<'s>,
        context: Context<'s>,
        inner_scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let (Context { reader, scope }, collection_name) = (context, self.subquery.collection_name);
        let mut values = Vec::new();
        visit_values(document.into(), Some(local_path), &mut |value| {
            // The filter has a copy of the list.
            (0..2).try_for_each(|_| scope.environment.charge_retained_value())?;
            values.push(if value.is_nullish() { Value::Null } else { value });
            Ok(())
        })?;
        if values.is_empty() {
            values.push(Value::Null);
        }
        let join = Selection::from_filter(Filter::build_membership(foreign_path, values.clone(), scope)?);
        if matches!(strategy, JoinStrategy::Undecided) && reader.needs_full_scan(collection_name, &join, scope)? {
            *strategy = JoinTable::build(collection_name, foreign_path, context)?
                .map_or(JoinStrategy::Scan, JoinStrategy::Table);
        }
        let Selection { filter, sort, skip, limit, required_fields } = &self.subquery.selection;
        let mut selection = Selection {
            filter: join.filter,
            sort: sort.clone(),
            skip: *skip,
            limit: *limit,
            required_fields: required_fields.clone(),
        };
        selection.filter.add_conjunct(filter.clone_retained(scope)?);
        match strategy {
            // A key does not identify an array, because an array's keys are its elements.
            JoinStrategy::Table(table) if values.iter().all(|value| value.as_array().is_none()) => {
                let matches: &mut DocumentSource<'_> =
                    &mut |sink| table.read_matches(&values, &selection.filter, inner_scope, sink);
                if !selection.sort.fields.is_empty() {
                    return selection.sort_documents(matches, inner_scope, sink);
                }
                let (mut count, end) = (0, selection.skip.saturating_add(selection.limit));
                matches(&mut |document| {
                    count += 1;
                    Ok((count <= selection.skip || sink(document)?) && count < end)
                })
            }
            _ => reader.read_documents(collection_name, &selection, inner_scope, sink),
        }
    }
}

/// At least as much memory as a table or a cache takes must remain for the rest of the statement.
fn get_max_table_bytes(scope: &Scope<'_>) -> usize {
    MAX_JOIN_TABLE_BYTES.min(scope.environment.get_available_memory_bytes() / 2)
}

/// Returns the number of leading `stages` whose results are worth keeping for all input documents. Unless they are all
/// the stages, they end with one that no later condition can precede, so that no index is lost.
fn count_shared_stages(stages: Document<'_>, variables: &[Variable<'_>], scope: &Scope<'_>) -> Result<Option<usize>> {
    let mut shared_count = None;
    for (index, stage) in stages.iter_values().enumerate() {
        if may_vary(stage, variables, scope)? {
            return Ok(shared_count);
        }
        let name = stage.as_document().unwrap_or_default().get_first_name();
        if matches!(
            name,
            b"$group" | b"$sortByCount" | b"$bucket" | b"$count" | b"$facet" | b"$setWindowFields" | b"$limit"
        ) {
            shared_count = Some(index + 1);
        }
    }
    Ok(Some(stages.iter_elements().count()))
}

/// Returns false only if `specification` refers to none of `variables` and uses no random numbers.
fn may_vary(specification: Value<'_>, variables: &[Variable<'_>], scope: &Scope<'_>) -> Result<bool> {
    scope.environment.charge_work(20 + 3 * variables.len())?;
    if let Value::String([b'$', b'$', reference @ ..]) = specification {
        return Ok(variables.iter().any(|variable| reference.starts_with(variable.0)));
    }
    try_any(specification.as_container().unwrap_or_default().iter(), |(name, value)| {
        Ok(matches!(name, b"$rand" | b"$sample") || may_vary(value, variables, scope)?)
    })
}

/// A collection in memory, indexed by the foreign field.
pub(super) struct JoinTable<'s> {
    documents: Vec<Bytes>,
    document_indexes: BTreeMap<KeyBuffer, Vec<usize>>,
    memory: MemoryReservation<'s>,
}

impl<'s> JoinTable<'s> {
    /// Returns `None` if the table would be too large, or if its keys cannot represent `path`.
    fn build(collection_name: &str, path: &[u8], Context { reader, scope }: Context<'s>) -> Result<Option<Self>> {
        if iter_components(path).any(|component| parse_array_index(component).is_some()) {
            return Ok(None);
        }
        let pattern = KeyPattern::from_field(KeyField { path, is_descending: false });
        let memory = scope.environment.create_reservation();
        let mut table = Self { documents: Vec::new(), document_indexes: BTreeMap::new(), memory };
        let mut size_bytes = 0;
        let max_bytes = get_max_table_bytes(scope);
        reader.read_documents(collection_name, &Selection::from_filter(Filter::default()), scope, &mut |document| {
            pattern.generate_keys(Document::new(&document), &[], scope, &mut |key| {
                size_bytes += 160 + key.len();
                scope.environment.charge_work(100)?;
                if size_bytes <= max_bytes {
                    table.memory.resize(size_bytes)?;
                    table.document_indexes.entry(key).or_default().push(table.documents.len());
                }
                Ok(())
            })?;
            size_bytes += document.len();
            table.documents.push(crate::detach_document(document));
            table.memory.resize(size_bytes.min(max_bytes))?;
            Ok(size_bytes <= max_bytes)
        })?;
        Ok((size_bytes <= max_bytes).then_some(table))
    }

    fn read_matches(
        &self,
        values: &[Value<'_>],
        filter: &Filter<'_>,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let mut candidates = BTreeSet::<usize>::new();
        for &value in values.iter().chain(values.contains(&Value::Null).then_some(&Value::Undefined)) {
            let indexes = self.document_indexes.get(&scope.encode_key(value)?).map_or(&[][..], Vec::as_slice);
            for &index in indexes {
                scope.environment.charge_work(30)?;
                if candidates.insert(index) {
                    scope.environment.retain_memory(16)?;
                }
            }
        }
        let documents = candidates.into_iter().map(|index| &self.documents[index]);
        try_all(documents, |document| {
            Ok(!filter.matches_document(Document::new(document), scope)? || sink(document.clone())?)
        })?;
        Ok(())
    }
}
