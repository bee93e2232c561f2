//! Aggregation pipelines.
//!
//! Documents are pushed from a source through the stages into a sink, one at a time. Only stages that need all
//! their input, such as `$group` and `$sort`, hold documents, and they reserve memory for them.

mod densify;
mod detach;
mod execution;
mod fill;
mod geo_near;
mod graph_lookup;
mod group;
mod lookup;
mod optimizer;
mod parser;
mod stream;
mod unwind;
mod window;

use bytes::Bytes;
pub use stream::{PipelineStream, StreamPosition};
use unwind::Unwind;

use crate::path::set_nested_field;
use crate::{
    Document, Expression, Filter, KeyPattern, Projection, RequiredFields, Result, Scope, Sorter, TextScore, Value,
    Writer,
};

/// Bounds the stack frames of views that read views in their own stages. Each counts as 3 stages more than it has.
const MAX_NESTED_STAGE_COUNT: usize = 100;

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
                sorter.push(key, (document, scope.environment.text_score.get()), size_bytes)?;
            }
            Ok(true)
        })?;
        emit_scored_documents(sorter.into_sorted()?.skip(self.skip), scope, sink)
    }
}

/// A document that a sort holds.
type ScoredDocument = (Bytes, TextScore);

fn emit_scored_documents(
    documents: impl Iterator<Item = ScoredDocument>,
    scope: &Scope<'_>,
    sink: &mut DocumentSink<'_>,
) -> Result<()> {
    crate::filter::try_all(documents, |(document, score)| {
        scope.environment.text_score.set(score);
        scope.environment.charge_work(10).and_then(|()| sink(document))
    })?;
    scope.environment.text_score.take();
    Ok(())
}

/// The one document of each group that determines the output of a `$group`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GroupRepresentative {
    Any,
    First,
    Last,
    /// The first, in place of each document of the group.
    Repeated,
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
    GraphLookup(Box<graph_lookup::GraphLookup<'a>>),
    Densify(Box<densify::Densify<'a>>),
    UnionWith(Box<lookup::Subquery<'a>>),
    Facet(Vec<(&'a [u8], Pipeline<'a>)>),
    Window(Box<window::WindowFields<'a>>),
    /// Inserted by the optimizer, like `Attach`.
    Detach(detach::Detach<'a>),
    /// The names of its `Detach`.
    Attach(Vec<&'a [u8]>),
}

/// A stage that turns each document into exactly one.
enum Transform<'a> {
    Project(Projection<'a>),
    ReplaceRoot(Expression<'a>),
    Fill(fill::Defaults<'a>),
    /// The `distanceField` and the `distanceMultiplier` of `$geoNear`. It directly follows the scan.
    StoreDistance(&'a [u8], f64),
    /// Inserted by the optimizer.
    Prune(RequiredFields<'a>),
}

#[derive(Clone, Copy)]
struct Context<'a> {
    reader: &'a dyn CollectionReader,
    scope: &'a Scope<'a>,
}

impl<'a> Pipeline<'a> {
    /// Returns whether no stage keeps state between documents, so that the input can be processed in several runs.
    pub fn is_stateless(&self) -> bool {
        self.stages.iter().all(|stage| stage.is_stateless())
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

    /// Like `run`, for the stages of a view, which the parser of the enclosing pipeline has not counted.
    pub fn run_nested(
        &self,
        source: &mut DocumentSource<'_>,
        reader: &dyn CollectionReader,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let outer_count = scope.environment.nested_stage_count.get();
        let stage_count = outer_count + 3 + self.count_stages();
        if stage_count > MAX_NESTED_STAGE_COUNT {
            fail!(
                165,
                "the views that read each other have more than {MAX_NESTED_STAGE_COUNT} stages, or form a cycle"
            );
        }
        scope.environment.nested_stage_count.set(stage_count);
        let result = self.run(source, reader, scope, sink);
        scope.environment.nested_stage_count.set(outer_count);
        result
    }

    /// Appends the stages that apply a query to the results of a view.
    pub fn append_selection(&mut self, selection: &Selection<'a>, scope: &Scope<'_>) -> Result<()> {
        if selection.filter.needs_index() {
            fail!(17313, "$text, $near and $nearSphere are not supported on a view");
        }
        self.stages.push(Stage::Match(selection.filter.clone_retained(scope)?));
        self.stages.extend((!selection.sort.fields.is_empty()).then(|| Stage::Sort(selection.sort.clone())));
        self.stages.extend((selection.skip > 0).then_some(Stage::Skip(selection.skip)));
        self.stages.extend(match selection.limit {
            0 => Some(Stage::Match(Filter::Or(Vec::new()))),
            usize::MAX => None,
            limit => Some(Stage::Limit(limit)),
        });
        Ok(())
    }

    pub fn append_projection(&mut self, projection: Projection<'a>) {
        self.stages.push(Stage::Transform(Transform::Project(projection)));
    }

    /// Runs an update's pipeline.
    pub(crate) fn transform_document(&self, document: Bytes, scope: &Scope<'_>) -> Result<Bytes> {
        self.stages.iter().try_fold(document, |document, stage| match stage {
            Stage::Transform(transform) => transform.apply(&document, scope),
            _ => Ok(document),
        })
    }
}

impl Stage<'_> {
    fn is_stateless(&self) -> bool {
        matches!(
            self,
            Self::Match(_)
                | Self::Transform(_)
                | Self::Unwind(_)
                | Self::Lookup(_)
                | Self::GraphLookup(_)
                | Self::Detach(_)
                | Self::Attach(_)
        )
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
            Self::StoreDistance(path, multiplier) => {
                scope.environment.prepare_copy(input.len() + path.len())?;
                let distance = scope.environment.geo_distance.get() * multiplier;
                return finish_document(set_nested_field(document, path, distance.into()), scope);
            }
            Self::Fill(defaults) => return fill::apply_defaults(defaults, input, scope),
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
