//! `$lookup`, and the subquery that it shares with `$unionWith`.
//!
//! An equality join uses an index on the foreign field. Without one, the foreign collection is read once into a
//! table in memory, if it is small enough, and otherwise scanned for each input document.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::execution::append_result;
use super::parser::parse_path;
use super::{Context, DocumentSink, DocumentSource, Pipeline, Selection, finish_document};
use crate::expression::parse_named_arguments;
use crate::filter::try_all;
use crate::key_encoding::KeyBuffer;
use crate::path::{iter_components, parse_array_index, set_nested_field, visit_values};
use crate::{
    ArrayBuilder, Document, Filter, KeyField, KeyPattern, MemoryReservation, Result, Scope, Value, VariableDefinitions,
};

const MAX_JOIN_TABLE_BYTES: usize = 32 << 20;

/// A pipeline over another collection of the same database.
pub(super) struct Subquery<'a> {
    pub collection_name: &'a str,
    pub selection: Selection<'a>,
    pub pipeline: Pipeline<'a>,
}

impl<'a> Subquery<'a> {
    pub fn parse(collection_name: Value<'a>, stages: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let stages = stages.replace_missing(Value::Array(Document::EMPTY)).require_array("pipeline")?;
        let collection_name = collection_name.require_str("from")?;
        if collection_name.is_empty() || collection_name.contains('\0') {
            fail!(InvalidNamespace, "{collection_name:?} is not a valid collection name");
        }
        Ok(Self {
            collection_name,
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
    pub output_path: &'a [u8],
}

pub(super) enum JoinStrategy<'s> {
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
        let source: &mut DocumentSource<'_> = &mut |sink| match self.join_paths {
            Some(paths) => {
                let matches: &mut DocumentSource<'_> =
                    &mut |sink| self.read_matches(document, paths, strategy, context, sink);
                self.subquery.pipeline.run(matches, reader, inner_scope, sink)
            }
            None => self.subquery.run(Context { reader, scope: inner_scope }, sink),
        };
        let mut results = ArrayBuilder::new(scope.environment);
        scope.environment.run_scoped(|| source(&mut |result| append_result(&mut results, &result)))?;
        let results = results.into_value();
        scope.environment.prepare_copy(document.as_bytes().len() + 2 * results.get_heap_bytes())?;
        finish_document(set_nested_field(document, self.output_path, results.as_value()), scope)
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
            // The filter has a copy of the list.
            (0..2).try_for_each(|_| scope.environment.charge_retained_value())?;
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
        // At least as much memory as the table takes must remain for the rest of the statement.
        let max_bytes = MAX_JOIN_TABLE_BYTES.min(scope.environment.get_available_memory_bytes() / 2);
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
