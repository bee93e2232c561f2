//! `$lookup`, and the subquery that it shares with `$unionWith`.
//!
//! An equality join uses an index on the foreign field. Without one, the foreign collection is read once into a
//! table in memory, if it is small enough, and otherwise scanned for each input document.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::parser::parse_path;
use super::{Context, DocumentSink, DocumentSource, Pipeline, Selection, collect_array, finish_document};
use crate::expression::parse_named_arguments;
use crate::filter::try_all;
use crate::key_encoding::KeyBuffer;
use crate::path::{iter_components, parse_array_index, set_nested_field, visit_values};
use crate::{Document, Filter, KeyField, KeyPattern, MemoryReservation, Result, Scope, Value, VariableDefinitions};

const MAX_JOIN_TABLE_BYTES: usize = 32 << 20;

/// A pipeline over another collection of the same database.
pub(super) struct Subquery<'a> {
    collection_name: &'a str,
    selection: Selection<'a>,
    pub pipeline: Pipeline<'a>,
}

impl<'a> Subquery<'a> {
    pub fn parse(collection_name: Value<'a>, stages: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let stages = stages.replace_missing(Value::Array(Document::EMPTY)).require_array("pipeline")?;
        Ok(Self {
            collection_name: collection_name.require_str("from")?,
            selection: Selection::from_filter(Filter::default()),
            pipeline: Pipeline::parse(stages.iter_values(), scope)?,
        })
    }

    pub fn with_extracted_selection(mut self) -> Self {
        self.selection = self.pipeline.extract_selection();
        self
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

pub(super) struct Lookup<'a> {
    pub subquery: Subquery<'a>,
    /// The local and the foreign path.
    join_paths: Option<(&'a [u8], &'a [u8])>,
    variables: VariableDefinitions<'a>,
    output_path: &'a [u8],
}

enum JoinStrategy<'s> {
    /// No input document has needed a full scan yet.
    Undecided,
    Table(JoinTable<'s>),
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
        let subquery = Subquery::parse(from, stages, &scope.with_variables(&variables.declare_variables()))?;
        let subquery = if join_paths.is_none() { subquery.with_extracted_selection() } else { subquery };
        Ok(Self { subquery, join_paths, variables, output_path: parse_path(output_path, "as")? })
    }

    pub fn run(&self, input: &mut DocumentSource<'_>, context: Context<'_>, sink: &mut DocumentSink<'_>) -> Result<()> {
        let mut strategy = JoinStrategy::Undecided;
        input(&mut |document| {
            let joined = self.join_document(Document::new(&{ document }), &mut strategy, context)?;
            sink(finish_document(joined, context.scope)?)
        })
    }

    fn join_document<'s>(
        &self,
        document: Document<'_>,
        strategy: &mut JoinStrategy<'s>,
        context: Context<'s>,
    ) -> Result<Vec<u8>> {
        let Context { reader, scope } = context;
        scope.environment.charge_work(500)?;
        let variables = scope.environment.run_scoped(|| self.variables.evaluate_retained(document, scope))?;
        let mut memory = scope.environment.create_reservation();
        memory.grow(
            document.as_bytes().len() + variables.iter().map(|variable| variable.1.get_heap_bytes()).sum::<usize>(),
        )?;
        let inner_scope = &scope.with_variables(&variables);
        let source: &mut DocumentSource<'_> = &mut |sink| match self.join_paths {
            Some(paths) => {
                let matches: &mut DocumentSource<'_> =
                    &mut |sink| self.read_matches(document, paths, strategy, context, sink);
                self.subquery.pipeline.run(matches, reader, inner_scope, sink)
            }
            None => self.subquery.run(Context { reader, scope: inner_scope }, sink),
        };
        Ok(set_nested_field(document, self.output_path, collect_array(source, scope)?.as_value()))
    }

    fn read_matches<'s>(
        &self,
        document: Document<'_>,
        (local_path, foreign_path): (&[u8], &[u8]),
        strategy: &mut JoinStrategy<'s>,
        context: Context<'s>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let (Context { reader, scope }, collection_name) = (context, self.subquery.collection_name);
        let mut values = Vec::new();
        visit_values(document.into(), Some(local_path), &mut |value| {
            values.push(if value.is_nullish() { Value::Null } else { value });
            Ok(())
        })?;
        if values.is_empty() {
            values.push(Value::Null);
        }
        let selection = Selection::from_filter(Filter::build_membership(foreign_path, values.clone(), scope)?);
        if matches!(strategy, JoinStrategy::Undecided) && reader.needs_full_scan(collection_name, &selection, scope)? {
            *strategy = JoinTable::build(collection_name, foreign_path, context)?
                .map_or(JoinStrategy::Scan, JoinStrategy::Table);
        }
        match strategy {
            // A key does not identify an array, because an array's keys are its elements.
            JoinStrategy::Table(table) if values.iter().all(|value| value.as_array().is_none()) => {
                table.read_matches(&values, &selection.filter, scope, sink)
            }
            _ => reader.read_documents(collection_name, &selection, scope, sink),
        }
    }
}

/// A collection in memory, indexed by the foreign field.
struct JoinTable<'s> {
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
        // At least as much memory as the table takes must remain for the rest of the statement.
        let fits = |size_bytes: usize| {
            size_bytes <= MAX_JOIN_TABLE_BYTES && scope.environment.check_memory(2 * size_bytes).is_ok()
        };
        reader.read_documents(collection_name, &Selection::from_filter(Filter::default()), scope, &mut |document| {
            pattern.generate_keys(Document::new(&document), &[], scope, &mut |key| {
                size_bytes += 128 + key.len();
                if size_bytes <= MAX_JOIN_TABLE_BYTES {
                    table.document_indexes.entry(key).or_default().push(table.documents.len());
                }
                Ok(())
            })?;
            size_bytes += document.len();
            table.documents.push(document);
            Ok(fits(size_bytes))
        })?;
        if !fits(size_bytes) {
            return Ok(None);
        }
        table.memory.grow(size_bytes)?;
        Ok(Some(table))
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
            scope.environment.charge_work(30 * indexes.len())?;
            candidates.extend(indexes);
        }
        let documents = candidates.into_iter().map(|index| &self.documents[index]);
        try_all(documents, |document| {
            Ok(!filter.matches_document(Document::new(document), scope)? || sink(document.clone())?)
        })?;
        Ok(())
    }
}
