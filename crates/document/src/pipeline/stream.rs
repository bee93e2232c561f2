//! Runs a pipeline with `$skip`, `$limit` or `$unionWith` in several parts, between which a cursor keeps its position.
//!
//! The output of `[A, {$unionWith: B}, C]` is that of `[A, C]` and then that of `[B, C]`, if no stage holds documents and
//! the `$skip` and `$limit` stages of `C` keep their counts.

use super::execution::Execution;
use super::{CollectionReader, Context, DocumentSink, DocumentSource, Pipeline, Selection, Stage};
use crate::{Result, Scope};

#[derive(Clone, Debug)]
pub struct StreamPosition {
    /// The number of `$unionWith` stages that have become the input.
    union_count: usize,
    /// An entry for each remaining stage: the number of input documents of a `$skip` or `$limit`, and otherwise 0.
    input_counts: Vec<usize>,
}

impl StreamPosition {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.input_counts[..])
    }
}

/// The collection name and the selection of a `$unionWith`.
type UnionInput<'a> = (&'a str, Selection<'a>);

pub struct PipelineStream<'a> {
    /// The stages that the current input passes.
    pipeline: Pipeline<'a>,
    position: StreamPosition,
}

impl Pipeline<'_> {
    /// Returns whether no stage holds documents, and no `$unionWith` reads a view, which `PipelineStream` requires.
    pub fn is_streamable(&self, is_view: &dyn Fn(&str) -> bool) -> bool {
        self.stages.iter().all(|stage| match stage {
            Stage::UnionWith(subquery) => {
                !is_view(subquery.collection_name) && subquery.pipeline.is_streamable(is_view)
            }
            Stage::Skip(_) | Stage::Limit(_) => true,
            _ => stage.is_stateless(),
        })
    }
}

impl<'a> PipelineStream<'a> {
    pub fn new(pipeline: Pipeline<'a>) -> Self {
        let position = StreamPosition { union_count: 0, input_counts: vec![0; pipeline.stages.len()] };
        Self { pipeline, position }
    }

    /// Advances a new stream to `position`. Returns the current input, unless it is the pipeline's own collection.
    pub fn restore_position(&mut self, position: StreamPosition) -> Option<UnionInput<'a>> {
        let input = (0..position.union_count).fold(None, |_, _| self.start_next_input());
        self.position = position;
        input
    }

    pub fn into_position(self) -> StreamPosition {
        self.position
    }

    /// Replaces the stages up to the first `$unionWith` with that stage's pipeline, and returns its input.
    pub fn start_next_input(&mut self) -> Option<UnionInput<'a>> {
        let stages = &mut self.pipeline.stages;
        let index = stages.iter().position(|stage| matches!(stage, Stage::UnionWith(_)))?;
        let Stage::UnionWith(subquery) = stages.remove(index) else {
            unreachable!("`index` is that of a `$unionWith`")
        };
        self.position.union_count += 1;
        self.position.input_counts.splice(..=index, std::iter::repeat_n(0, subquery.pipeline.stages.len()));
        stages.splice(..index, subquery.pipeline.stages);
        Some((subquery.collection_name, subquery.selection))
    }

    pub fn has_lookup(&self) -> bool {
        self.pipeline.stages.iter().any(|stage| matches!(stage, Stage::Lookup(_)))
    }

    /// Returns whether the current input passes no exhausted `$limit`.
    pub fn accepts_input(&self) -> bool {
        let mut stages = self.pipeline.stages.iter().zip(&self.position.input_counts);
        !stages.any(|(stage, count)| matches!(stage, Stage::Limit(limit) if count >= limit))
    }

    /// Processes the part of the current input that `source` yields. Requires `accepts_input`.
    pub fn process_input(
        &mut self,
        source: &mut DocumentSource<'_>,
        reader: &dyn CollectionReader,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let mut execution = Execution::new(&self.pipeline, Context { reader, scope })?;
        execution.swap_input_counts(&mut self.position.input_counts);
        source(&mut |document| execution.push_document(document, sink))?;
        execution.swap_input_counts(&mut self.position.input_counts);
        Ok(())
    }
}
