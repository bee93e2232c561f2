//! Rewrites a pipeline into one with the same results that reads, copies and holds less.
//!
//! Conditions, sorts and limits move toward the start, where they form a `Selection` that an index can serve. Fields
//! that no later stage reads are dropped before a stage that multiplies or holds documents.
//!
//! # Invariants
//! - The result depends only on the stages, so a cursor that parses its command again gets the same pipeline.
//! - No rewrite evaluates an expression that can fail on a document that the original pipeline excludes first.

use super::{Pipeline, Selection, Stage, Transform};
use crate::filter::try_all;
use crate::path::{are_overlapping, split_path};
use crate::{Filter, RequiredFields, Result, Scope};

/// A sort that keeps more documents stays behind a projection, which may make them much smaller.
const MAX_MOVED_SORT_LIMIT: usize = 100;

impl<'a> Pipeline<'a> {
    /// Rewrites the stages, removes the leading ones that a `Selection` can express, and returns it.
    pub fn optimize(&mut self, scope: &Scope<'_>) -> Result<Selection<'a>> {
        self.optimize_for_output(RequiredFields::ALL, scope)
    }

    fn optimize_for_output(&mut self, output_fields: RequiredFields<'a>, scope: &Scope<'_>) -> Result<Selection<'a>> {
        self.reorder_stages(scope)?;
        let mut selection = self.extract_selection();
        selection.required_fields = self.drop_unused_fields(output_fields, scope)?;
        Ok(selection)
    }

    /// Like `optimize`, for a pipeline whose input is no collection. Returns the fields that it reads.
    pub fn optimize_stages(&mut self, scope: &Scope<'_>) -> Result<RequiredFields<'a>> {
        self.reorder_stages(scope)?;
        self.drop_unused_fields(RequiredFields::ALL, scope)
    }

    fn reorder_stages(&mut self, scope: &Scope<'_>) -> Result<()> {
        scope.environment.charge_work(10 * self.stages.len().pow(2))?;
        self.move_conditions(scope)?;
        self.limit_window_inputs();
        self.move_sorts(scope)
    }

    /// Moves each condition of a `$match` before all stages that do not affect it.
    fn move_conditions(&mut self, scope: &Scope<'_>) -> Result<()> {
        let mut reversed_stages = Vec::with_capacity(self.stages.len());
        let mut pending = Filter::default();
        while let Some(mut stage) = self.stages.pop() {
            scope.environment.charge_work(20 * pending.get_conjuncts().len())?;
            if let Stage::Match(mut filter) = stage {
                filter.add_conjunct(pending);
                pending = filter;
                continue;
            }
            let (mut moved, mut remaining) = (Filter::default(), Filter::default());
            for mut condition in pending.into_conjuncts() {
                // An earlier condition, or the stage itself, may exclude the documents on which this one fails.
                let is_safe = condition.is_infallible() || (remaining.is_empty() && stage.keeps_all_documents());
                let is_moved = is_safe && stage.translate_condition(&mut condition, scope)?;
                if is_moved { &mut moved } else { &mut remaining }.add_conjunct(condition);
            }
            if let (Stage::UnionWith(subquery), false) = (&mut stage, moved.is_empty()) {
                subquery.pipeline.stages.push(Stage::Match(moved.clone_retained(scope)?));
            }
            reversed_stages.extend((!remaining.is_empty()).then_some(Stage::Match(remaining)));
            reversed_stages.push(stage);
            pending = moved;
        }
        reversed_stages.extend((!pending.is_empty()).then_some(Stage::Match(pending)));
        reversed_stages.reverse();
        self.stages = reversed_stages;
        Ok(())
    }

    /// Returns the number of documents that the stages from `index` on accept at most.
    pub(super) fn compute_demand(&self, index: usize) -> usize {
        self.stages[index..].iter().rfold(usize::MAX, |demand, stage| stage.compute_input_demand(demand))
    }

    /// Gives a `$setWindowFields` before a `$limit` only the documents on which those results depend.
    fn limit_window_inputs(&mut self) {
        for index in (0..self.stages.len()).rev() {
            if let Stage::Window(window) = &self.stages[index]
                && let Some((sort, limit)) = window.find_input_prefix(self.compute_demand(index + 1))
            {
                let sort = (!sort.fields.is_empty()).then_some(Stage::Sort(sort));
                self.stages.splice(index..index, sort.into_iter().chain([Stage::Limit(limit)]));
            }
        }
    }

    /// Moves each `$sort` before the projections and lookups that do not affect its key.
    fn move_sorts(&mut self, scope: &Scope<'_>) -> Result<()> {
        for mut index in 1..self.stages.len() {
            while let [.., previous, Stage::Sort(sort)] = &self.stages[..=index] {
                let is_beneficial = match previous {
                    Stage::Lookup(_) | Stage::GraphLookup(_) => true,
                    Stage::Transform(_) => self.compute_demand(index + 1) <= MAX_MOVED_SORT_LIMIT,
                    _ => false,
                };
                if !is_beneficial || !try_all(&sort.fields, |field| previous.keeps_path(field.path, scope))? {
                    break;
                }
                self.stages.swap(index - 1, index);
                index -= 1;
            }
        }
        Ok(())
    }

    fn extract_selection(&mut self) -> Selection<'a> {
        let mut selection = Selection::from_filter(Filter::default());
        let mut stages = std::mem::take(&mut self.stages).into_iter();
        for stage in stages.by_ref() {
            let is_unlimited = selection.skip == 0 && selection.limit == usize::MAX;
            let reads_stored_documents = is_unlimited && self.stages.is_empty();
            match stage {
                Stage::Match(filter) if reads_stored_documents => selection.filter.add_conjunct(filter),
                Stage::Sort(sort) if reads_stored_documents && selection.sort.fields.is_empty() => {
                    selection.sort = sort
                }
                Stage::Skip(count) if selection.limit == usize::MAX => {
                    selection.skip = selection.skip.saturating_add(count)
                }
                Stage::Skip(count) => {
                    let count = count.min(selection.limit);
                    selection.skip = selection.skip.saturating_add(count);
                    selection.limit -= count;
                }
                Stage::Limit(count) => selection.limit = selection.limit.min(count),
                // These keep the number and the order of documents, so a later skip or limit can precede them.
                Stage::Transform(_) | Stage::Lookup(_) | Stage::GraphLookup(_) => self.stages.push(stage),
                _ => {
                    self.stages.push(stage);
                    break;
                }
            }
        }
        self.stages.extend(stages);
        selection
    }

    /// Also optimizes the nested pipelines. Returns the fields of the input that determine `fields` of the output.
    fn drop_unused_fields(&mut self, mut fields: RequiredFields<'a>, scope: &Scope<'_>) -> Result<RequiredFields<'a>> {
        for index in (0..self.stages.len()).rev() {
            let stage = &mut self.stages[index];
            stage.derive_input_fields(&mut fields, scope)?;
            if matches!(stage, Stage::Unwind(_) | Stage::Sort(_) | Stage::Window(_)) && !fields.is_whole_document() {
                self.stages.insert(index, Stage::Transform(Transform::Prune(fields.clone())));
            }
        }
        self.detach_large_fields(scope)?;
        Ok(fields)
    }
}

impl<'a> Stage<'a> {
    fn keeps_all_documents(&self) -> bool {
        matches!(self, Self::Transform(_) | Self::Lookup(_) | Self::GraphLookup(_) | Self::Sort(_) | Self::UnionWith(_))
    }

    /// Returns the number of documents that the stage accepts at most, if the later stages accept `demand`.
    pub(super) fn compute_input_demand(&self, demand: usize) -> usize {
        match *self {
            Self::Limit(count) => count.min(demand),
            Self::Skip(count) => count.saturating_add(demand),
            Self::Transform(_) | Self::Lookup(_) | Self::GraphLookup(_) | Self::Attach(_) => demand,
            _ => usize::MAX,
        }
    }

    /// Returns whether a condition on `path` has the same effect before the stage as after it.
    pub(super) fn keeps_path(&self, path: &[u8], scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(10 + path.len())?;
        let name = split_path(path).0;
        Ok(match self {
            Self::Transform(Transform::Project(projection)) => projection.keeps_field(name, scope)?,
            Self::Unwind(unwind) => {
                !are_overlapping(unwind.path, path) && unwind.index_path.is_none_or(|other| split_path(other).0 != name)
            }
            Self::Attach(names) => !names.contains(&name),
            Self::Detach(detach) => !detach.names.contains(&name),
            Self::Lookup(lookup) => split_path(lookup.output_path).0 != name,
            Self::GraphLookup(lookup) => split_path(lookup.output_path).0 != name,
            _ => matches!(self, Self::Sort(_) | Self::Match(_) | Self::Transform(Transform::Prune(_))),
        })
    }

    /// Rewrites `condition` on the stage's output to the equivalent one on its input. Returns false if there is none.
    fn translate_condition(&self, condition: &mut Filter<'a>, scope: &Scope<'_>) -> Result<bool> {
        match self {
            Self::Sort(_) => Ok(true),
            Self::UnionWith(_) => condition.visit_paths(&mut |_| Ok(true), scope),
            // A group is selected as a whole only by a condition that cannot distinguish equal values.
            Self::Group(group) => Ok(condition.has_only_comparisons()
                && condition.rename_paths(&|path| group.find_key_source(path), scope)?),
            Self::Window(window) => Ok(condition.has_only_comparisons()
                && condition.rename_paths(&|path| window.get_partition_field().filter(|name| *name == path), scope)?),
            Self::Transform(Transform::Project(projection))
                if condition.rename_paths(&|path| projection.find_renamed_field(path), scope)? =>
            {
                Ok(true)
            }
            Self::Transform(_) | Self::Unwind(_) | Self::Lookup(_) | Self::GraphLookup(_) => {
                condition.visit_paths(&mut |path| self.keeps_path(path, scope), scope)
            }
            _ => Ok(false),
        }
    }

    pub(super) fn builds_new_documents(&self) -> bool {
        match self {
            Self::Transform(Transform::Project(projection)) => projection.is_inclusion(),
            Self::Transform(Transform::ReplaceRoot(_)) | Self::Count(_) | Self::Group(_) | Self::Facet(_) => true,
            _ => false,
        }
    }

    /// Replaces `fields` of the stage's output with the fields of its input that determine them.
    fn derive_input_fields(&mut self, fields: &mut RequiredFields<'a>, scope: &Scope<'_>) -> Result<()> {
        scope.environment.charge_work(200)?;
        if self.builds_new_documents() {
            *fields = RequiredFields::NONE;
        } else if let Self::Transform(Transform::Project(projection)) = self {
            projection.restrict_output(fields.clone());
        }
        match self {
            Self::Match(filter) => fields.add_filter(filter, scope),
            Self::Transform(Transform::Project(projection)) => {
                fields.add_paths(|visit| projection.visit_paths(visit, scope))
            }
            Self::Transform(Transform::ReplaceRoot(root)) => fields.add_paths(|visit| root.visit_paths(visit, scope)),
            Self::Transform(Transform::Fill(defaults)) => fields.add_paths(|visit| {
                try_all(&*defaults, |(path, default)| Ok(visit(path)? && default.visit_paths(visit, scope)?))
            }),
            Self::GraphLookup(lookup) => fields.add_paths(|visit| lookup.visit_paths(visit, scope)),
            Self::Densify(_) => fields.add_paths(|_| Ok(false)),
            Self::Sort(sort) => fields.add_paths(|visit| sort.visit_paths(visit)),
            Self::Unwind(unwind) => fields.add_paths(|visit| visit(unwind.path)),
            Self::Group(group) => fields.add_paths(|visit| group.visit_paths(visit, scope)),
            Self::Window(window) => fields.add_paths(|visit| window.visit_paths(visit, scope)),
            Self::Lookup(lookup) => {
                lookup.optimize(scope)?;
                fields.add_paths(|visit| lookup.visit_paths(visit, scope))
            }
            Self::UnionWith(subquery) => {
                subquery.selection = subquery.pipeline.optimize_for_output(fields.clone(), scope)?;
                Ok(())
            }
            Self::Facet(facets) => facets.iter_mut().try_for_each(|(_, pipeline)| {
                let facet_fields = pipeline.optimize_stages(scope)?;
                fields.add_paths(|visit| facet_fields.visit_paths(visit))
            }),
            Self::Transform(Transform::Prune(_) | Transform::StoreDistance(..))
            | Self::Skip(_)
            | Self::Limit(_)
            | Self::Sample(_)
            | Self::Count(_) => Ok(()),
            Self::Detach(_) | Self::Attach(_) => unreachable!("a pipeline is optimized only once"),
        }
    }
}
