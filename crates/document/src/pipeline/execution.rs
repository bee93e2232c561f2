//! Runs a pipeline: each document is pushed through the stages into a sink, and `finish` then flushes the stages that
//! hold documents. No stage pulls its input, so `$facet` can feed several pipelines without storing it.

use bytes::Bytes;

use super::densify::DensifyInput;
use super::detach::{Detach, DetachedFields};
use super::group::Groups;
use super::lookup::JoinStrategy;
use super::{
    Context, DocumentSink, Pipeline, ScoredDocument, Stage, Transform, Unwind, emit_scored_documents, finish_document,
};
use crate::filter::try_all;
use crate::key_encoding::KeyBuffer;
use crate::{ArrayBuilder, Document, Filter, Result, Scope, Sorter, Writer};

pub(super) struct Execution<'s> {
    steps: Vec<Step<'s>>,
    context: Context<'s>,
}

struct Step<'s> {
    stage: &'s Stage<'s>,
    state: State<'s>,
    /// It has declined further input.
    is_closed: bool,
}

enum State<'s> {
    Empty,
    /// The number of input documents so far.
    Count(usize),
    Sort(Sorter<'s, ScoredDocument>),
    Group(Box<Groups<'s>>),
    Join(JoinStrategy<'s>),
    /// The documents with their partition keys.
    Window(Sorter<'s, (KeyBuffer, Bytes)>),
    Densify(Box<DensifyInput<'s>>),
    Facets(Vec<Facet<'s>>),
    /// The latest handle.
    Detach(usize),
    Attach(DetachedFields<'s>),
}

struct Facet<'s> {
    execution: Execution<'s>,
    results: ArrayBuilder<'s>,
    accepts_more: bool,
}

impl<'s> Execution<'s> {
    pub fn new(pipeline: &'s Pipeline<'s>, context: Context<'s>) -> Result<Self> {
        let environment = context.scope.environment;
        environment.charge_work(30 + 30 * pipeline.stages.len())?;
        let mut steps = Vec::with_capacity(pipeline.stages.len());
        // The number of documents that the later stages accept at most.
        let mut demand = usize::MAX;
        for stage in pipeline.stages.iter().rev() {
            let state = match stage {
                Stage::Skip(_) | Stage::Limit(_) | Stage::Count(_) => State::Count(0),
                Stage::Sort(_) => State::Sort(Sorter::new(environment, demand)),
                Stage::Sample(count) => State::Sort(Sorter::new(environment, *count)),
                Stage::Group(_) => State::Group(Box::new(Groups::new(context.scope))),
                Stage::Lookup(_) => State::Join(JoinStrategy::Undecided),
                Stage::Window(_) => State::Window(Sorter::new(environment, usize::MAX)),
                Stage::Densify(_) => State::Densify(Box::new(DensifyInput::new(context.scope))),
                Stage::Detach(_) => State::Detach(0),
                Stage::Attach(_) => State::Attach(DetachedFields::default()),
                Stage::Facet(facets) => {
                    let facets = facets.iter().map(|(_, pipeline)| {
                        let execution = Self::new(pipeline, context)?;
                        Ok(Facet { execution, results: ArrayBuilder::new(environment), accepts_more: true })
                    });
                    State::Facets(facets.collect::<Result<_>>()?)
                }
                _ => State::Empty,
            };
            steps.push(Step { stage, state, is_closed: false });
            demand = stage.compute_input_demand(demand);
        }
        steps.reverse();
        Ok(Self { steps, context })
    }

    /// Returns whether the pipeline accepts more input.
    #[inline]
    pub fn push_document(&mut self, document: Bytes, sink: &mut DocumentSink<'_>) -> Result<bool> {
        push_document(&mut self.steps, document, self.context, sink)
    }

    /// Exchanges the input counts of the `$skip` and `$limit` steps with `input_counts`, which has an entry for each step.
    pub fn swap_input_counts(&mut self, input_counts: &mut [usize]) {
        for (step, input_count) in self.steps.iter_mut().zip(input_counts) {
            if let State::Count(count) = &mut step.state {
                std::mem::swap(count, input_count);
            }
        }
    }

    pub fn finish(mut self, sink: &mut DocumentSink<'_>) -> Result<()> {
        let (context, mut steps) = (self.context, &mut self.steps[..]);
        while let Some((step, later_steps)) = steps.split_first_mut() {
            step.flush(context, &mut |document| push_document(later_steps, document, context, sink))?;
            steps = later_steps;
        }
        Ok(())
    }
}

fn push_document<'s>(
    steps: &mut [Step<'s>],
    document: Bytes,
    context: Context<'s>,
    sink: &mut DocumentSink<'_>,
) -> Result<bool> {
    let Some((step, later_steps)) = steps.split_first_mut() else { return sink(document) };
    let scope = context.scope;
    scope.environment.charge_work(10)?;
    let mut emit = |document| push_document(later_steps, document, context, sink);
    let accepts_more = match (step.stage, &mut step.state) {
        (Stage::Match(filter), _) => !filter.matches_document(Document::new(&document), scope)? || emit(document)?,
        (Stage::Transform(transform), _) => {
            match transform.apply(&document, scope) {
                Ok(output) => {
                    // Otherwise each stage would hold a document that no reservation covers.
                    drop(document);
                    emit(output)?
                }
                Err(error) => discard_failed_input(step.stage, &document, later_steps, scope)?.ok_or(error)?,
            }
        }
        (Stage::Lookup(lookup), State::Join(strategy)) => {
            match lookup.join_document(Document::new(&document), strategy, context) {
                Ok(output) => {
                    drop(document);
                    emit(output)?
                }
                Err(error) => discard_failed_input(step.stage, &document, later_steps, scope)?.ok_or(error)?,
            }
        }
        (Stage::GraphLookup(lookup), _) => {
            let output = lookup.join_document(Document::new(&document), context)?;
            drop(document);
            emit(output)?
        }
        (Stage::Unwind(unwind), _) => unwind_document(unwind, Document::new(&document), later_steps, context, sink)?,
        (Stage::Detach(detach), State::Detach(handle)) => {
            *handle += 1;
            detach_fields((detach, *handle), document, later_steps, context, sink)?
        }
        (_, State::Attach(fields)) => attach_fields(fields, document, later_steps, context, sink)?,
        (stage, State::Count(count)) => {
            *count += 1;
            match *stage {
                Stage::Skip(skipped_count) => *count <= skipped_count || emit(document)?,
                Stage::Limit(limit) => emit(document)? && *count < limit,
                _ => true,
            }
        }
        (_, State::Empty) => emit(document)?,
        _ => step.store_document(document, context)?,
    };
    step.is_closed = !accepts_more;
    Ok(accepts_more)
}

/// Gives the large fields of `document` to each `Attach` of the segment, which keeps them while a sort holds their outputs.
#[inline(never)]
fn detach_fields<'s>(
    (detach, handle): (&Detach<'_>, usize),
    document: Bytes,
    later_steps: &mut [Step<'s>],
    context: Context<'s>,
    sink: &mut DocumentSink<'_>,
) -> Result<bool> {
    let Some([remainder, large_fields]) = detach.split_document(Document::new(&document), handle, context.scope)?
    else {
        return push_document(later_steps, document, context, sink);
    };
    drop(document);
    let count_sorted =
        |step: &Step<'_>| if let State::Sort(sorter) = &step.state { sorter.get_item_count() } else { 0 };
    let initial_counts: Vec<_> = later_steps[..detach.stage_count].iter().map(count_sorted).collect();
    for step in &mut later_steps[..detach.stage_count] {
        if let State::Attach(fields) = &mut step.state {
            fields.insert_fields(handle, large_fields.clone(), context.scope)?;
        }
    }
    drop(large_fields);
    let accepts_more = push_document(later_steps, remainder, context, sink)?;
    for (step, _) in later_steps.iter_mut().zip(initial_counts).take_while(|(step, count)| count_sorted(step) == *count)
    {
        if let State::Attach(fields) = &mut step.state {
            fields.remove_fields(handle);
        }
    }
    Ok(accepts_more)
}

#[inline(never)]
fn attach_fields<'s>(
    fields: &mut DetachedFields<'s>,
    document: Bytes,
    later_steps: &mut [Step<'s>],
    context: Context<'s>,
    sink: &mut DocumentSink<'_>,
) -> Result<bool> {
    let scope = context.scope;
    // A `$match` would emit its input, which must not have the fields.
    if let [Step { stage: Stage::Match(filter), .. }, remaining_steps @ ..] = later_steps {
        let is_match = |input: Bytes| filter.matches_document(Document::new(&input), scope);
        return Ok(!fields.run_with_fields(document.clone(), scope, is_match)?
            || push_document(remaining_steps, document, context, sink)?);
    }
    fields.run_with_fields(document, scope, |input| push_document(later_steps, input, context, sink))
}

/// A `$sort` copies each document that is among the first so far, which can be every output of `unwind`. So before a sort
/// with a limit, a first pass over large outputs selects the elements that can be within the limit.
#[inline(never)]
fn unwind_document<'s>(
    unwind: &Unwind<'_>,
    document: Document<'_>,
    later_steps: &mut [Step<'s>],
    context: Context<'s>,
    sink: &mut DocumentSink<'_>,
) -> Result<bool> {
    let scope = context.scope;
    let (filter, remaining_steps) = match later_steps {
        [Step { stage: Stage::Match(filter), .. }, remaining_steps @ ..] => (Some(filter), remaining_steps),
        _ => (None, &mut *later_steps),
    };
    let next_step = remaining_steps.iter().find(|step| !matches!(step.stage, Stage::Transform(Transform::Prune(_))));
    let (sort, limit, array) = match next_step {
        Some(Step { stage: Stage::Sort(sort), state: State::Sort(sorter), .. })
            if sorter.get_limit() < usize::MAX
                && let Some(array) = unwind.find_array_with_shared_outputs(document) =>
        {
            (sort, sorter.get_limit(), array)
        }
        _ => return unwind.apply(document, scope, &mut |output| push_document(later_steps, output, context, sink)),
    };
    let (mut memory, mut sorter, mut index) =
        (scope.environment.create_reservation(), Sorter::new(scope.environment, limit), 0);
    // An element takes at least 3 bytes, and has a flag.
    memory.grow(document.as_bytes().len() + array.as_bytes().len() / 3)?;
    unwind.emit_shared_outputs(document, array, &mut |_| true, scope, &mut |output| {
        if filter.map_or(Ok(true), |filter| filter.matches_document(Document::new(&output), scope))? {
            sorter.push(sort.build_sort_key(Document::new(&output), scope)?, index, 0)?;
        }
        index += 1;
        Ok(true)
    })?;
    let mut is_selected = vec![false; index];
    sorter.into_sorted()?.for_each(|index| is_selected[index] = true);
    let emit = &mut |output| push_document(remaining_steps, output, context, sink);
    unwind.emit_shared_outputs(document, array, &mut |index| is_selected[index], scope, emit)
}

/// Discards the `input` on which `stage`, a transform or a `$lookup`, has failed, if a later stage would discard any output
/// for it. MongoDB runs that stage first. Returns whether `later_steps` accept more input, or `None` if the output is needed.
#[inline(never)]
fn discard_failed_input(
    stage: &Stage<'_>,
    input: &[u8],
    later_steps: &mut [Step<'_>],
    scope: &Scope<'_>,
) -> Result<Option<bool>> {
    // Returns the result of a `condition` of the step at `index`, if `input` determines it and it does not fail.
    let evaluate_condition = |condition: &Filter<'_>, index: usize| -> Result<Option<bool>> {
        let is_unchanged = &mut |path| {
            Ok(stage.keeps_path(path, scope)?
                && try_all(&later_steps[..index], |step| step.stage.keeps_path(path, scope))?)
        };
        let is_determined = condition.visit_paths(is_unchanged, scope)?;
        Ok(if is_determined { condition.matches_document(Document::new(input), scope).ok() } else { None })
    };
    for (index, step) in later_steps.iter().enumerate() {
        scope.environment.charge_work(3)?;
        let filter = match step.stage {
            Stage::Match(filter) => filter,
            Stage::Transform(Transform::Project(_) | Transform::Prune(_))
            | Stage::Sort(_)
            | Stage::Unwind(_)
            | Stage::Detach(_)
            | Stage::Attach(_)
            | Stage::Lookup(_) => continue,
            _ => break,
        };
        for condition in filter.get_conjuncts() {
            if evaluate_condition(condition, index)? == Some(false) {
                return Ok(Some(true));
            }
        }
    }
    // Each step before the `$skip` must emit exactly one document for `input`.
    for (index, step) in later_steps.iter().enumerate() {
        scope.environment.charge_work(3)?;
        match (step.stage, &step.state) {
            (Stage::Skip(skipped_count), State::Count(count)) if count < skipped_count => {
                return Ok(Some(count_skipped_document(&mut later_steps[..=index])));
            }
            (Stage::Transform(_) | Stage::Lookup(_) | Stage::Attach(_) | Stage::Skip(_) | Stage::Limit(_), _) => {}
            (Stage::Match(filter), _) if evaluate_condition(filter, index)? == Some(true) => {}
            _ => break,
        }
    }
    Ok(None)
}

/// Counts one input document in each `$skip` and `$limit` of `steps`, and returns whether they accept more.
fn count_skipped_document(steps: &mut [Step<'_>]) -> bool {
    let mut accepts_more = true;
    for step in steps {
        if let State::Count(count) = &mut step.state {
            *count += 1;
            accepts_more &= !matches!(*step.stage, Stage::Limit(limit) if *count >= limit);
        }
    }
    accepts_more
}

impl<'s> Step<'s> {
    /// Handles the input of a stage that has no output before `flush`. Its locals stay out of the recursion's frames.
    #[inline(never)]
    fn store_document(&mut self, document: Bytes, Context { scope, .. }: Context<'s>) -> Result<bool> {
        match (self.stage, &mut self.state) {
            (stage, State::Sort(sorter)) => {
                let key = match stage {
                    Stage::Sort(sort) => sort.build_sort_key(Document::new(&document), scope)?,
                    _ => KeyBuffer::from_slice(&scope.environment.generate_random().to_be_bytes()),
                };
                if sorter.accepts_key(&key) {
                    let (size_bytes, score) = (document.len(), scope.environment.text_score.get());
                    sorter.push(key, (crate::detach_document(document), score), size_bytes)?;
                }
            }
            (Stage::Group(group), State::Group(groups)) => group.add_document(groups, Document::new(&document))?,
            (Stage::Window(window), State::Window(sorter)) => window.add_document(sorter, document, scope)?,
            (Stage::Densify(densify), State::Densify(input)) => densify.add_document(input, document, scope)?,
            (_, State::Facets(facets)) => {
                let mut memory = scope.environment.create_reservation();
                memory.grow(document.len())?;
                scope.environment.charge_work(facets.len())?;
                for Facet { execution, results, accepts_more } in facets.iter_mut().filter(|facet| facet.accepts_more) {
                    *accepts_more =
                        execution.push_document(document.clone(), &mut |result| append_result(results, &result))?;
                }
                return Ok(facets.iter().any(|facet| facet.accepts_more));
            }
            _ => unreachable!("`Execution::new` gives each stage its own kind of state"),
        }
        Ok(true)
    }

    /// Emits what the stage has held back until the end of its input.
    fn flush(&mut self, context: Context<'s>, emit: &mut DocumentSink<'_>) -> Result<()> {
        let scope = context.scope;
        match (self.stage, std::mem::replace(&mut self.state, State::Empty)) {
            (Stage::Count(name), State::Count(count @ 1..)) => {
                let mut writer = Writer::default();
                writer.append(name, count);
                emit(writer.into_bytes().into()).map(drop)
            }
            (_, State::Sort(sorter)) => emit_scored_documents(sorter.into_sorted()?, scope, emit),
            (Stage::Group(group), State::Group(groups)) => group.emit_groups(*groups, emit),
            (Stage::Window(window), State::Window(sorter)) => window.emit_partitions(sorter, scope, emit),
            (Stage::Densify(densify), State::Densify(input)) => densify.emit_documents(*input, scope, emit),
            (Stage::UnionWith(subquery), _) if !self.is_closed => subquery.run(context, emit),
            (Stage::Facet(pipelines), State::Facets(facets)) => {
                let (mut writer, mut memory) = (Writer::default(), scope.environment.create_reservation());
                for ((name, _), Facet { execution, mut results, .. }) in pipelines.iter().zip(facets) {
                    execution.finish(&mut |result| append_result(&mut results, &result))?;
                    let results = results.into_value();
                    scope.environment.check_memory(2 * results.get_heap_bytes())?;
                    memory.grow(name.len() + results.get_heap_bytes())?;
                    writer.append(name, results.as_value());
                }
                drop(memory);
                emit(finish_document(writer.into_bytes(), scope)?).map(drop)
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn append_result(results: &mut ArrayBuilder<'_>, result: &[u8]) -> Result<bool> {
    results.push(Document::new(result).into()).map(|()| true)
}
