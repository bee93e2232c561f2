//! `$percentile` and `$median` over windows. The partition's numbers are sorted once, and a Fenwick tree counts the ranks
//! that are in the current window.

use std::ops::Range;

use super::finish_result;
use super::windows::{ValueSink, subtract_range};
use crate::percentile::{Percentiles, convert_input};
use crate::{Document, Expression, Result, Scope};

/// A document's number with its index, its rank, its count in the tree and whether it is evaluated.
const DOCUMENT_OVERHEAD_BYTES: usize = size_of::<(f64, usize)>() + size_of::<Option<usize>>() + size_of::<u32>() + 1;

/// The element `n - 1` counts the members from `n` minus its lowest set bit up to `n - 1`.
struct RankSet(Vec<u32>);

impl RankSet {
    fn change_count(&mut self, rank: usize, difference: i32) {
        let mut position = rank + 1;
        while let Some(count) = self.0.get_mut(position - 1) {
            *count = count.wrapping_add_signed(difference);
            position += 1 << position.trailing_zeros();
        }
    }

    /// Returns the member that has `preceding_count` smaller ones.
    fn find_member(&self, mut preceding_count: usize) -> usize {
        let mut rank = 0;
        for step in (0..=self.0.len().ilog2()).rev().map(|bit| 1 << bit) {
            if let Some(&count) = self.0.get(rank + step - 1).filter(|&&count| count as usize <= preceding_count) {
                (rank, preceding_count) = (rank + step, preceding_count - count as usize);
            }
        }
        rank
    }
}

/// Calls `emit_value` with the result for each of `windows`. `percentiles` only supplies the fractions.
pub(super) fn compute_percentiles(
    input: &Expression<'_>,
    percentiles: &Percentiles,
    documents: &[Document<'_>],
    windows: &[Range<usize>],
    scope: &Scope<'_>,
    emit_value: &mut ValueSink<'_>,
) -> Result<()> {
    let (environment, mut memory) = (scope.environment, scope.environment.create_reservation());
    memory.grow(DOCUMENT_OVERHEAD_BYTES * documents.len())?;
    let iter_steps = || std::iter::once(&(0..0)).chain(windows).zip(windows);
    let (mut numbers, mut is_evaluated) = (Vec::with_capacity(documents.len()), vec![false; documents.len()]);
    for index in iter_steps().flat_map(|(previous, window)| subtract_range(window, previous)) {
        environment.charge_work(20)?;
        if !std::mem::replace(&mut is_evaluated[index], true) {
            let value = input.evaluate(documents[index], scope)?;
            environment.charge_work(if matches!(value.as_value(), crate::Value::Decimal(_)) { 1000 } else { 0 })?;
            numbers.extend(convert_input(value.as_value()).map(|number| (number, index)));
        }
    }
    environment.sort_items(&mut numbers, |_| 3, |left, right| left.0.total_cmp(&right.0))?;
    let mut ranks = vec![None; documents.len()];
    numbers.iter().enumerate().for_each(|(rank, &(_, index))| ranks[index] = Some(rank));
    let (mut members, mut member_count) = (RankSet(vec![0; numbers.len()]), 0_usize);
    for (previous, window) in iter_steps() {
        let removals = subtract_range(previous, window).map(|index| (index, -1));
        for (index, difference) in removals.chain(subtract_range(window, previous).map(|index| (index, 1))) {
            environment.charge_work(50)?;
            if let Some(rank) = ranks[index] {
                members.change_count(rank, difference);
                member_count = member_count.wrapping_add_signed(difference as isize);
            }
        }
        let get_number = |preceding_count| numbers[members.find_member(preceding_count)].0;
        let result = percentiles.select_numbers(member_count, get_number, environment)?;
        environment.charge_work(50 + 5 * result.get_heap_bytes())?;
        emit_value(finish_result(result, environment)?)?;
    }
    Ok(())
}
