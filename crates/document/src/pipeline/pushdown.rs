//! Moves conditions of later `$match` stages to the start of a pipeline, where an index can serve them.

use super::{Pipeline, Stage, Transform};
use crate::Filter;
use crate::path::split_path;

/// These bound the work, which no meter is charged for.
const MAX_STAGE_COUNT: usize = 16;
const MAX_CONDITION_COUNT: usize = 16;

impl<'a> Pipeline<'a> {
    /// Removes the conditions that select the same documents before all earlier stages, and returns them.
    pub(super) fn extract_movable_conditions(&mut self) -> Filter<'a> {
        let mut movable = Filter::default();
        for index in 1..self.stages.len().min(MAX_STAGE_COUNT) {
            let (earlier_stages, [Stage::Match(filter), ..]) = self.stages.split_at_mut(index) else { continue };
            if filter.get_conjuncts().len() > MAX_CONDITION_COUNT {
                continue;
            }
            let conditions = match std::mem::take(filter) {
                Filter::And(conditions) => conditions,
                condition => vec![condition],
            };
            for condition in conditions {
                let is_movable = find_field_name(&condition)
                    .is_some_and(|name| earlier_stages.iter().all(|stage| stage.commutes_with_condition(name)));
                if is_movable { &mut movable } else { &mut *filter }.add_conjunct(condition);
            }
        }
        movable
    }
}

/// Returns the top-level field on which alone `condition` depends.
fn find_field_name<'a>(condition: &Filter<'a>) -> Option<&'a [u8]> {
    match condition {
        Filter::Field(path, _) => Some(split_path(path).0),
        Filter::Not(negated) => find_field_name(negated),
        _ => None,
    }
}

impl Stage<'_> {
    /// Returns whether the stage keeps the top-level field `name`, and treats each document independently of the others.
    fn commutes_with_condition(&self, name: &[u8]) -> bool {
        let is_other_field = |path: &[u8]| split_path(path).0 != name;
        match self {
            Self::Match(_) | Self::Sort(_) => true,
            Self::Transform(Transform::Project(projection)) => projection.keeps_field(name),
            Self::Unwind(unwind) => is_other_field(unwind.path) && unwind.index_path.is_none_or(is_other_field),
            Self::Lookup(lookup) => is_other_field(lookup.output_path),
            _ => false,
        }
    }
}
