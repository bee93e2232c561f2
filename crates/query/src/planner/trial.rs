//! Measures plans whose costs depend on the data, by reading them in rounds until one of them ends.
//!
//! Each plan reads about as many rows as the winner needs. Only a plan that can stop at the limit fetches documents.
//! These are ordinary reads of the statement, so no statistics are stored, and a re-execution makes the same choice.

use hearthdb_document::{Document, Result};

use super::ranges::append_complement;
use super::{KeyRanges, Order, Plan, Planner};
use crate::index_entry::get_document_key;
use crate::keyspace::Keyspace;

/// The rows that each plan reads in its first turn. Each further turn doubles that.
const FIRST_ROUND_ROW_COUNT: usize = 16;
/// After this many turns, or 65,520 rows per plan, the estimates decide.
const MAX_ROUND_COUNT: u32 = 12;
/// After this many turns, or 4,080 rows, a sort of all results in memory no longer replaces an order that streams.
const MAX_UNLIMITED_SORT_ROUND_COUNT: u32 = 8;
/// A collection scan reads about this many documents in the time in which an index scan fetches one.
const COLLECTION_SCAN_SPEEDUP: usize = 4;
/// An index scan of at most this many turns, or 112 rows, is kept for its narrower read set.
const SHORT_SCAN_ROUND_COUNT: u32 = 3;

struct Trial {
    /// What remains to be read.
    ranges: KeyRanges,
    match_count: usize,
}

impl Planner<'_, '_> {
    /// Returns the index of the plan that ends first. `plans` are in the order of their estimated costs, which decides ties.
    pub(super) fn run_trial(&self, keyspace: &Keyspace<'_>, plans: &[Plan]) -> Result<usize> {
        let range_bytes = plans.iter().map(Plan::get_range_bytes).sum();
        self.scope.environment.retain_memory(range_bytes)?;
        self.scope.environment.charge_work(range_bytes / 4)?;
        let mut trials = Vec::from_iter(plans.iter().map(|plan| Trial { ranges: plan.ranges.clone(), match_count: 0 }));
        let prefers_stream = plans[0].order == Order::Sorted && self.selection.limit == usize::MAX;
        for round in 0..MAX_ROUND_COUNT {
            if prefers_stream
                && round == MAX_UNLIMITED_SORT_ROUND_COUNT
                && plans[1..].iter().all(|plan| plan.order != Order::Sorted)
            {
                break;
            }
            for (index, (trial, plan)) in trials.iter_mut().zip(plans).enumerate() {
                let is_eliminated =
                    prefers_stream && round >= MAX_UNLIMITED_SORT_ROUND_COUNT && plan.order != Order::Sorted;
                if !is_eliminated && self.run_round(keyspace, trial, plan, FIRST_ROUND_ROW_COUNT << round)? {
                    return Ok(index);
                }
            }
        }
        Ok(0)
    }

    /// Returns whether a collection scan is faster than `plan`, which reads one whole index in ascending order of its
    /// ranges. The entries outside those ranges substitute for the other documents, and are cheaper to read.
    pub(super) fn reads_much_of_index(&self, keyspace: &Keyspace<'_>, plan: &Plan) -> Result<bool> {
        let index = plan.ranges.last().and_then(|range| self.collection.find_index_of_key(&range.start));
        let Some(index) = index else { return Ok(false) };
        self.scope.environment.retain_memory(3 * plan.get_range_bytes())?;
        let mut remainder = Plan { order: Order::Unsorted, ..Plan::default() };
        append_complement(&mut remainder.ranges, index.prefix.clone(), plan.ranges.iter().rev().cloned(), self.scope)?;
        let mut inside = Trial { ranges: plan.ranges.clone(), match_count: 0 };
        let mut outside = Trial { ranges: std::mem::take(&mut remainder.ranges), match_count: 0 };
        for round in 0..MAX_ROUND_COUNT {
            let row_count = FIRST_ROUND_ROW_COUNT << round;
            if self.run_round(keyspace, &mut inside, plan, row_count)? {
                break;
            }
            if round >= SHORT_SCAN_ROUND_COUNT
                && self.run_round(keyspace, &mut outside, &remainder, (COLLECTION_SCAN_SPEEDUP - 1) * row_count)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads about `row_count` more rows, and returns whether `plan` would have ended by then.
    fn run_round(&self, keyspace: &Keyspace<'_>, trial: &mut Trial, plan: &Plan, mut row_count: usize) -> Result<bool> {
        let Self { collection, selection, scope, .. } = *self;
        let can_stop_early = plan.order != Order::Unsorted && selection.limit != usize::MAX;
        let needed_count = if can_stop_early { selection.skip.saturating_add(selection.limit) } else { usize::MAX };
        while let Some(range) = trial.ranges.last_mut().filter(|_| needed_count > 0) {
            if row_count == 0 {
                return Ok(false);
            }
            scope.environment.charge_work(20)?;
            let is_primary = range.start.starts_with(&collection.get_primary_index().prefix);
            let (expected_count, initial_row_count) = (row_count.min(needed_count - trial.match_count), row_count);
            let has_more_rows = keyspace.visit_rows(range, plan.is_reverse, expected_count, |_, value| {
                scope.environment.charge_work(10)?;
                row_count -= 1;
                if can_stop_early {
                    // Only the chosen plan reports errors of the filter. An interrupt also fails the next read.
                    let is_match = |document: &[u8]| selection.filter.matches_document(Document::new(document), scope);
                    let document = if is_primary || plan.is_exact {
                        Some(value)
                    } else {
                        keyspace.get(get_document_key(&value))?
                    };
                    trial.match_count += usize::from(
                        document.is_some_and(|document| plan.is_exact || is_match(&document).unwrap_or(false)),
                    );
                }
                Ok(row_count > 0 && trial.match_count < needed_count)
            })?;
            // An empty range costs a seek.
            row_count = row_count.min(initial_row_count - 1);
            let has_all_matches = trial.match_count == needed_count;
            if has_all_matches && plan.order == Order::Sorted {
                break;
            }
            if has_all_matches || !has_more_rows {
                trial.ranges.pop();
                if plan.order == Order::SortedWithinRanges {
                    trial.match_count = 0;
                }
            }
        }
        Ok(true)
    }
}
