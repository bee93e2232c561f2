//! Aggregation pipelines.
//!
//! Documents are pushed from a source through the stages into a sink, one at a time. Only stages that need all
//! their input, such as `$group` and `$sort`, hold documents, and they reserve memory for them.

mod execution;
mod group;
mod lookup;
mod optimizer;
mod parser;
mod stream;
mod window;

use bytes::Bytes;
pub use stream::{PipelineStream, StreamPosition};

use crate::path::{get_nested_field, set_nested_field};
use crate::{
    Document, Expression, Filter, KeyPattern, Projection, RequiredFields, Result, Scope, Sorter, Value, Writer,
};

/// Receives documents, and returns whether it accepts more.
pub type DocumentSink<'s> = dyn FnMut(Bytes) -> Result<bool> + 's;

/// Pushes documents into a sink until they are exhausted or the sink declines.
type DocumentSource<'s> = dyn FnMut(&mut DocumentSink<'_>) -> Result<()> + 's;

/// The part of a query that an index can serve: filter, then sort, then skip, then limit.
#[derive(Clone)]
pub struct Selection<'a> {
    pub filter: Filter<'a>,
    pub sort: KeyPattern<'a>,
    pub skip: usize,
    /// `usize::MAX` if there is none.
    pub limit: usize,
    /// The selected documents may lack the other fields.
    pub required_fields: RequiredFields<'a>,
}

impl<'a> Selection<'a> {
    #[inline]
    pub fn from_filter(filter: Filter<'a>) -> Self {
        Self { filter, sort: KeyPattern::default(), skip: 0, limit: usize::MAX, required_fields: RequiredFields::ALL }
    }

    /// Applies the sort, the skip and the limit to the documents of `source`, which have matched the filter.
    pub fn sort_documents(
        &self,
        source: &mut DocumentSource<'_>,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let mut sorter = Sorter::new(scope.environment, self.skip.saturating_add(self.limit));
        source(&mut |document| {
            let key = self.sort.build_sort_key(Document::new(&document), scope)?;
            if sorter.accepts_key(&key) {
                let pruned = self.required_fields.prune_document(Document::new(&document), scope)?;
                let document = pruned.unwrap_or_else(|| crate::detach_document(document));
                let size_bytes = document.len();
                sorter.push(key, document, size_bytes)?;
            }
            Ok(true)
        })?;
        let documents = sorter.into_sorted()?.skip(self.skip);
        crate::filter::try_all(documents, |document| scope.environment.charge_work(10).and_then(|()| sink(document)))
            .map(drop)
    }
}

/// The one document of each group that determines the output of a `$group`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GroupRepresentative {
    Any,
    First,
    Last,
}

/// Gives `$lookup` and `$unionWith` access to the database's collections.
pub trait CollectionReader {
    fn read_documents(
        &self,
        collection_name: &str,
        selection: &Selection<'_>,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()>;

    /// Returns whether `read_documents` would examine every document of the collection.
    fn needs_full_scan(&self, collection_name: &str, selection: &Selection<'_>, scope: &Scope<'_>) -> Result<bool>;
}

#[derive(Default)]
pub struct Pipeline<'a> {
    stages: Vec<Stage<'a>>,
    /// The memory of the filters of the `$match` stages, which bounds that of a copy of their conditions.
    filter_bytes: usize,
}

enum Stage<'a> {
    Match(Filter<'a>),
    Transform(Transform<'a>),
    Sort(KeyPattern<'a>),
    Skip(usize),
    Limit(usize),
    Sample(usize),
    Count(&'a str),
    Unwind(Unwind<'a>),
    Group(group::Group<'a>),
    Lookup(Box<lookup::Lookup<'a>>),
    UnionWith(Box<lookup::Subquery<'a>>),
    Facet(Vec<(&'a [u8], Pipeline<'a>)>),
    Window(Box<window::WindowFields<'a>>),
}

/// A stage that turns each document into exactly one.
enum Transform<'a> {
    Project(Projection<'a>),
    ReplaceRoot(Expression<'a>),
    /// Inserted by the optimizer.
    Prune(RequiredFields<'a>),
}

struct Unwind<'a> {
    path: &'a [u8],
    index_path: Option<&'a [u8]>,
    preserves_empty: bool,
}

#[derive(Clone, Copy)]
struct Context<'a> {
    reader: &'a dyn CollectionReader,
    scope: &'a Scope<'a>,
}

impl<'a> Pipeline<'a> {
    /// Returns whether no stage keeps state between documents, so that the input can be processed in several runs.
    pub fn is_stateless(&self) -> bool {
        self.stages
            .iter()
            .all(|stage| matches!(stage, Stage::Match(_) | Stage::Transform(_) | Stage::Unwind(_) | Stage::Lookup(_)))
    }

    /// Returns whether the output depends only on the number of input documents.
    pub fn ignores_documents(&self) -> bool {
        match self.stages.first() {
            Some(Stage::Group(group)) => group.ignores_documents(),
            stage => matches!(stage, Some(Stage::Count(_))),
        }
    }

    /// Returns a path such that the output depends only on one of the input documents with each of its values.
    pub fn find_group_representative(&self) -> Option<(&'a [u8], GroupRepresentative)> {
        let Some(Stage::Group(group)) = self.stages.first() else { return None };
        group.find_representative()
    }

    /// Adapts a pipeline with `GroupRepresentative::Last` to an input in the reverse order.
    pub fn reverse_group_input(&mut self) {
        if let Some(Stage::Group(group)) = self.stages.first_mut() {
            group.keep_first_values();
        }
    }

    pub fn run(
        &self,
        source: &mut DocumentSource<'_>,
        reader: &dyn CollectionReader,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let mut execution = execution::Execution::new(self, Context { reader, scope })?;
        source(&mut |document| execution.push_document(document, sink))?;
        execution.finish(sink)
    }

    /// Runs an update's pipeline.
    pub(crate) fn transform_document(&self, document: Bytes, scope: &Scope<'_>) -> Result<Bytes> {
        self.stages.iter().try_fold(document, |document, stage| match stage {
            Stage::Transform(transform) => transform.apply(&document, scope),
            _ => Ok(document),
        })
    }
}

/// Checks the size and depth of a stage's output.
fn finish_document(bytes: Vec<u8>, scope: &Scope<'_>) -> Result<Bytes> {
    scope.environment.check_computed_value(Document::new(&bytes).into())?;
    Ok(crate::writer::trim_capacity(bytes).into())
}

impl Transform<'_> {
    fn apply(&self, input: &Bytes, scope: &Scope<'_>) -> Result<Bytes> {
        let document = Document::new(input);
        let mut memory = scope.environment.create_reservation();
        memory.grow(document.as_bytes().len())?;
        let mut writer = Writer::with_capacity(document.as_bytes().len().min(512) + 64);
        match self {
            Self::Prune(fields) => return Ok(fields.prune_document(document, scope)?.unwrap_or_else(|| input.clone())),
            Self::Project(projection) => projection.write_fields(&mut writer, document, &Filter::default(), scope)?,
            Self::ReplaceRoot(expression) => match expression.evaluate(document, scope)?.as_value() {
                Value::Document(root) => {
                    scope.environment.prepare_copy(2 * root.as_bytes().len())?;
                    writer.append_fields(root)
                }
                value => fail!(40228, "the replacement root must be an object, but is {value}"),
            },
        }
        finish_document(writer.into_bytes(), scope)
    }
}

impl Unwind<'_> {
    fn apply(&self, document: Document<'_>, scope: &Scope<'_>, sink: &mut DocumentSink<'_>) -> Result<bool> {
        let mut memory = scope.environment.create_reservation();
        memory.grow(document.as_bytes().len())?;
        scope.environment.charge_work(document.as_bytes().len() / 32)?;
        let value = get_nested_field(document, self.path);
        let other_bytes = document.as_bytes().len() - value.get_payload_bytes();
        let mut emit_document = |element: Option<Value<'_>>, index: Value<'_>| {
            let output_bytes =
                element.map_or(document.as_bytes().len(), |element| other_bytes + element.get_payload_bytes());
            scope.environment.prepare_copy(output_bytes + self.path.len())?;
            let mut bytes = element
                .map_or_else(|| document.as_bytes().to_vec(), |element| set_nested_field(document, self.path, element));
            if let Some(index_path) = self.index_path {
                bytes = set_nested_field(Document::new(&bytes), index_path, index);
            }
            // Only a dotted `index_path` can make the output deeper than the input, and the check visits every value.
            match self.index_path.is_some_and(|path| path.contains(&b'.')) {
                true => sink(finish_document(bytes, scope)?),
                false => sink(crate::writer::trim_capacity(bytes).into()),
            }
        };
        match value {
            Value::Array(Document::EMPTY) if self.preserves_empty => emit_document(Some(Value::Missing), Value::Null),
            Value::Array(array) => crate::filter::try_all(array.iter_values().zip(0i64..), |(element, index)| {
                emit_document(Some(element), index.into())
            }),
            value if value.is_nullish() && !self.preserves_empty => Ok(true),
            _ => emit_document(None, Value::Null),
        }
    }
}
