//! Aggregation pipelines.
//!
//! Documents are pushed from a source through the stages into a sink, one at a time. Only stages that need all
//! their input, such as `$group` and `$sort`, hold documents, and they reserve memory for them.

mod group;
mod lookup;
mod parser;
mod window;

use bytes::Bytes;

use crate::key_encoding::KeyBuffer;
use crate::path::{get_nested_field, set_nested_field};
use crate::{
    ArrayWriter, Document, Expression, Filter, KeyPattern, OwnedValue, Projection, Result, Scope, Sorter, Value, Writer,
};

/// Receives documents, and returns whether it accepts more.
pub type DocumentSink<'s> = dyn FnMut(Bytes) -> Result<bool> + 's;

/// Pushes documents into a sink until they are exhausted or the sink declines.
type DocumentSource<'s> = dyn FnMut(&mut DocumentSink<'_>) -> Result<()> + 's;

/// The part of a query that an index can serve: filter, then sort, then skip, then limit.
pub struct Selection<'a> {
    pub filter: Filter<'a>,
    pub sort: KeyPattern<'a>,
    pub skip: usize,
    /// `usize::MAX` if there is none.
    pub limit: usize,
}

impl<'a> Selection<'a> {
    #[inline]
    pub fn from_filter(filter: Filter<'a>) -> Self {
        Self { filter, sort: KeyPattern::default(), skip: 0, limit: usize::MAX }
    }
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
    /// Removes the leading stages that a `Selection` can express, and returns it.
    pub fn extract_selection(&mut self) -> Selection<'a> {
        let mut selection = Selection::from_filter(Filter::default());
        let mut stages = std::mem::take(&mut self.stages).into_iter();
        for stage in stages.by_ref() {
            let is_unlimited = selection.skip == 0 && selection.limit == usize::MAX;
            match stage {
                Stage::Match(filter) if is_unlimited => selection.filter.add_conjunct(filter),
                Stage::Sort(sort) if is_unlimited && selection.sort.fields.is_empty() => selection.sort = sort,
                Stage::Skip(count) if selection.limit == usize::MAX => {
                    selection.skip = selection.skip.saturating_add(count)
                }
                Stage::Limit(count) => selection.limit = selection.limit.min(count),
                _ => {
                    self.stages.push(stage);
                    break;
                }
            }
        }
        self.stages.extend(stages);
        selection
    }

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

    pub fn run(
        &self,
        source: &mut DocumentSource<'_>,
        reader: &dyn CollectionReader,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        run_stages(&self.stages, usize::MAX, source, Context { reader, scope }, sink)
    }

    /// Runs an update's pipeline.
    pub(crate) fn transform_document(&self, document: Bytes, scope: &Scope<'_>) -> Result<Bytes> {
        self.stages.iter().try_fold(document, |document, stage| match stage {
            Stage::Transform(transform) => transform.apply(Document::new(&document), scope),
            _ => Ok(document),
        })
    }
}

/// `sink` accepts at most `demand` documents.
fn run_stages(
    stages: &[Stage<'_>],
    demand: usize,
    source: &mut DocumentSource<'_>,
    context: Context<'_>,
    sink: &mut DocumentSink<'_>,
) -> Result<()> {
    let Some((stage, earlier_stages)) = stages.split_last() else { return source(sink) };
    let input_demand = match *stage {
        Stage::Limit(count) => count.min(demand),
        Stage::Skip(count) => count.saturating_add(demand),
        Stage::Transform(_) | Stage::Lookup(_) => demand,
        _ => usize::MAX,
    };
    let scope = context.scope;
    let input: &mut DocumentSource<'_> = &mut |sink| run_stages(earlier_stages, input_demand, source, context, sink);
    match stage {
        Stage::Match(filter) => {
            input(&mut |document| Ok(!filter.matches_document(Document::new(&document), scope)? || sink(document)?))
        }
        Stage::Transform(transform) => {
            input(&mut |document| sink(transform.apply(Document::new(&{ document }), scope)?))
        }
        Stage::Sort(sort) => {
            sort_documents(input, demand, scope, &|document| sort.build_sort_key(document, scope), sink)
        }
        Stage::Sample(count) => {
            let build_key =
                |_: Document<'_>| Ok(KeyBuffer::from_slice(&scope.environment.generate_random().to_be_bytes()));
            sort_documents(input, *count, scope, &build_key, sink)
        }
        Stage::Skip(count) => {
            let mut skipped = 0..*count;
            input(&mut |document| Ok(skipped.next().is_some() || sink(document)?))
        }
        Stage::Limit(count) => {
            let mut remaining = 1..*count;
            input(&mut |document| Ok(sink(document)? && remaining.next().is_some()))
        }
        Stage::Count(name) => count_documents(name, input, sink),
        Stage::Unwind(unwind) => input(&mut |document| unwind.apply(Document::new(&document), scope, sink)),
        Stage::Group(group) => group.run(input, scope, sink),
        Stage::Lookup(lookup) => lookup.run(input, context, sink),
        Stage::UnionWith(subquery) => {
            let mut accepts_more = true;
            input(&mut |document| sink(document).inspect(|&result| accepts_more = result))?;
            if accepts_more { subquery.run(context, sink) } else { Ok(()) }
        }
        Stage::Facet(facets) => run_facets(facets, input, context, sink),
        Stage::Window(window) => window.run(input, scope, sink),
    }
}

/// Checks the size and depth of a stage's output.
fn finish_document(bytes: Vec<u8>, scope: &Scope<'_>) -> Result<Bytes> {
    scope.environment.check_computed_value(Document::new(&bytes).into())?;
    // Later stages account for a document by its length, so it must not keep much more capacity.
    Ok(if bytes.capacity() > 2 * bytes.len() { Bytes::copy_from_slice(&bytes) } else { bytes.into() })
}

/// Pushes `documents` into `sink` until it declines.
fn emit_documents(documents: impl IntoIterator<Item = Bytes>, sink: &mut DocumentSink<'_>) -> Result<()> {
    crate::filter::try_all(documents, sink).map(|_| ())
}

fn collect_array(source: &mut DocumentSource<'_>, scope: &Scope<'_>) -> Result<OwnedValue> {
    let mut array = ArrayWriter::default();
    let mut memory = scope.environment.create_reservation();
    source(&mut |document| {
        memory.grow(document.len() + 8)?;
        array.push(Document::new(&document).into());
        Ok(true)
    })?;
    Ok(array.into_value())
}

fn sort_documents(
    input: &mut DocumentSource<'_>,
    limit: usize,
    scope: &Scope<'_>,
    build_key: &dyn Fn(Document<'_>) -> Result<KeyBuffer>,
    sink: &mut DocumentSink<'_>,
) -> Result<()> {
    let mut sorter = Sorter::new(scope.environment, limit);
    input(&mut |document| {
        let (key, size_bytes) = (build_key(Document::new(&document))?, document.len());
        sorter.push(key, document, size_bytes).map(|()| true)
    })?;
    emit_documents(sorter.into_sorted()?, sink)
}

fn count_documents(name: &str, input: &mut DocumentSource<'_>, sink: &mut DocumentSink<'_>) -> Result<()> {
    let mut count = 0usize;
    input(&mut |_| {
        count += 1;
        Ok(true)
    })?;
    let mut writer = Writer::default();
    writer.append(name, count);
    emit_documents((count > 0).then(|| writer.into_bytes().into()), sink)
}

fn run_facets(
    facets: &[(&[u8], Pipeline<'_>)],
    input: &mut DocumentSource<'_>,
    context: Context<'_>,
    sink: &mut DocumentSink<'_>,
) -> Result<()> {
    let Context { reader, scope } = context;
    let mut documents = Vec::new();
    let mut memory = scope.environment.create_reservation();
    input(&mut |document| {
        memory.grow(size_of::<Bytes>() + document.len())?;
        documents.push(document);
        Ok(true)
    })?;
    let mut writer = Writer::default();
    for (name, pipeline) in facets {
        scope.environment.charge_work(20 * documents.len())?;
        let source: &mut DocumentSource<'_> = &mut |sink| emit_documents(documents.iter().cloned(), sink);
        let results = collect_array(&mut |sink| pipeline.run(source, reader, scope, sink), scope)?;
        memory.grow(results.get_heap_bytes())?;
        writer.append(name, results.as_value());
    }
    drop((documents, memory));
    emit_documents([finish_document(writer.into_bytes(), scope)?], sink)
}

impl Transform<'_> {
    fn apply(&self, document: Document<'_>, scope: &Scope<'_>) -> Result<Bytes> {
        let mut writer = Writer::with_capacity(document.as_bytes().len().min(512) + 64);
        match self {
            Self::Project(projection) => projection.write_fields(&mut writer, document, &Filter::default(), scope)?,
            Self::ReplaceRoot(expression) => match expression.evaluate(document, scope)?.as_value() {
                Value::Document(root) => writer.append_fields(root),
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
        let mut emit_document = |element: Option<Value<'_>>, index: Value<'_>| {
            let mut bytes = element
                .map_or_else(|| document.as_bytes().to_vec(), |element| set_nested_field(document, self.path, element));
            if let Some(index_path) = self.index_path {
                bytes = set_nested_field(Document::new(&bytes), index_path, index);
            }
            sink(finish_document(bytes, scope)?)
        };
        match get_nested_field(document, self.path) {
            Value::Array(Document::EMPTY) if self.preserves_empty => emit_document(Some(Value::Missing), Value::Null),
            Value::Array(array) => crate::filter::try_all(array.iter_values().zip(0i64..), |(element, index)| {
                emit_document(Some(element), index.into())
            }),
            value if value.is_nullish() && !self.preserves_empty => Ok(true),
            _ => emit_document(None, Value::Null),
        }
    }
}
