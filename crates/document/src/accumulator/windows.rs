//! Evaluates an accumulator over the windows of a partition.
//!
//! While the windows' bounds advance, each document enters a state at most twice, and a result takes time in proportion
//! to its own size, apart from a logarithmic factor. Documents outside of all windows are never evaluated.

use std::ops::Range;

use super::percentile_windows::compute_percentiles;
use super::removable_state::RemovableState;
use super::{Accumulator, AccumulatorState, Function, Partial};
use crate::{Document, OwnedValue, Result, Scope, Value};

pub(super) type ValueSink<'a> = dyn FnMut(OwnedValue) -> Result<()> + 'a;

/// Returns the indexes of `range` that `other` lacks.
pub(super) fn subtract_range(range: &Range<usize>, other: &Range<usize>) -> impl Iterator<Item = usize> + use<> {
    (range.start..range.end.min(other.start)).chain(range.start.max(other.end)..range.end)
}

impl Accumulator<'_> {
    /// Calls `emit_value` with the result for each of `windows`, which are ranges of `documents`.
    pub fn accumulate_windows(
        &self,
        documents: &[Document<'_>],
        windows: &[Range<usize>],
        scope: &Scope<'_>,
        emit_value: &mut ValueSink<'_>,
    ) -> Result<()> {
        let mut state = self.create_state(Value::Missing, scope)?;
        let is_growing = windows.is_sorted_by(|left, right| left.start == right.start && left.end <= right.end);
        let limit = match &state.partial {
            Partial::Percentiles(percentiles) => {
                return compute_percentiles(&self.input, percentiles, documents, windows, scope, emit_value);
            }
            Partial::Selection { limit, .. } => *limit,
            Partial::Array(..) if self.function != Function::MergeObjects => usize::MAX,
            _ => return self.merge_windows(state, documents, windows, emit_value),
        };
        let mut previous = 0..0;
        // Unlike a `RemovableState`, it keeps only the values of its result.
        if is_growing {
            return windows.iter().try_for_each(|window| {
                subtract_range(window, &previous)
                    .try_for_each(|index| self.add_document(&mut state, documents[index]))?;
                previous = window.clone();
                emit_value(state.get_result()?)
            });
        }
        let mut state = RemovableState::new(self, limit, scope);
        windows.iter().try_for_each(|window| {
            subtract_range(&previous, window).try_for_each(|index| state.remove_document(index))?;
            subtract_range(window, &previous).try_for_each(|index| state.add_document(index, documents[index]))?;
            previous = window.clone();
            emit_value(state.get_result()?)
        })
    }

    /// Accumulates each window as a head and a tail. The tail grows as the window's end advances. When the window's start
    /// enters the tail, the tail becomes the head, with one state for each of its suffixes. `tail_state` must be empty.
    fn merge_windows<'s>(
        &self,
        mut tail_state: AccumulatorState<'s>,
        documents: &[Document<'_>],
        windows: &[Range<usize>],
        emit_value: &mut ValueSink<'_>,
    ) -> Result<()> {
        let (scope, mut tail) = (tail_state.scope, 0..0);
        let create_state = || self.create_state(Value::Missing, scope);
        // The state at index `n` covers the `n + 1` documents before the tail.
        let mut head_states: Vec<AccumulatorState<'_>> = Vec::new();
        for window in windows {
            if window.end < tail.end || !(tail.start - head_states.len()..=tail.start).contains(&window.start) {
                (tail_state, tail) = (create_state()?, window.end..window.end);
                head_states.clear();
                for &document in documents[window.clone()].iter().rev() {
                    let mut state = create_state()?;
                    self.add_document(&mut state, document)?;
                    head_states.last().map(|later| state.merge_state(later)).transpose()?;
                    state.merge_objects()?;
                    head_states.push(state);
                }
            }
            documents[tail.end..window.end]
                .iter()
                .try_for_each(|&document| self.add_document(&mut tail_state, document))?;
            tail_state.merge_objects()?;
            tail.end = window.end;
            head_states.truncate(tail.start - window.start);
            emit_value(match head_states.last() {
                None => tail_state.get_result()?,
                Some(head_state) => {
                    let mut state = create_state()?;
                    state.merge_state(head_state)?;
                    state.merge_state(&tail_state)?;
                    state.get_result()?
                }
            })?;
        }
        Ok(())
    }
}

impl AccumulatorState<'_> {
    /// Adds the values that `later` has accumulated.
    fn merge_state(&mut self, later: &Self) -> Result<()> {
        match (&mut self.partial, &later.partial) {
            (Partial::Sum(sum), Partial::Sum(other)) => sum.add_summation(other),
            (Partial::Moments(moments), Partial::Moments(other)) => moments.add_moments(other),
            (_, Partial::Single(kept)) => kept.iter().try_for_each(|kept| self.add_value(kept.as_value(), None))?,
            (_, Partial::Array(values, _)) => values.iter_values().try_for_each(|value| self.add_value(value, None))?,
            _ => unreachable!("selections and percentiles are not merged"),
        }
        Ok(())
    }

    /// Replaces the inputs of `$mergeObjects` by their result, so that the state is no larger than that.
    fn merge_objects(&mut self) -> Result<()> {
        if self.function == Function::MergeObjects {
            let merged = self.get_result()?;
            *self = Self::new(self.function, Value::Missing, self.scope)?;
            self.add_value(merged.as_value(), None)?;
        }
        Ok(())
    }
}
