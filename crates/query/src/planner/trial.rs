//! Chooses between plans whose costs depend on the data, by reading them in turns until one of them ends.
//!
//! Each plan reads about as many rows as the winner needs. Only a plan that can stop at the limit fetches documents.
//! These are ordinary reads of the statement, so the choice is a function of the data.

use hearthdb_document::{Document, Result, Selection};

use super::{KeyRanges, Order, Plan};
use crate::query::Source;

/// The rows that each plan reads in its first turn. Each further turn doubles that.
const FIRST_TURN_ROW_COUNT: usize = 32;
/// After this many turns, or 131,040 rows per index, the estimates decide.
const MAX_TURN_COUNT: u32 = 12;
/// A collection scan fetches nothing, so it reads this many rows in the time of one that an index yields.
const COLLECTION_SCAN_SPEEDUP: usize = 3;

struct Trial {
    /// What remains to be read.
    ranges: KeyRanges,
    match_count: usize,
}

impl Trial {
    /// Reads about `row_count` more rows, and returns whether `plan` would have ended by then.
    fn run_turn(
        &mut self,
        source: &Source<'_, '_>,
        selection: &Selection<'_>,
        plan: &Plan,
        mut row_count: usize,
    ) -> Result<bool> {
        let Source { statement, scope, collection, .. } = source;
        let can_stop_early = plan.order != Order::Unsorted && selection.limit != usize::MAX;
        let needed_count = if can_stop_early { selection.skip.saturating_add(selection.limit) } else { usize::MAX };
        while let Some(range) = self.ranges.last_mut() {
            if row_count == 0 {
                return Ok(false);
            }
            scope.environment.charge_work(20)?;
            let is_primary =
                collection.is_some_and(|collection| range.start.starts_with(&collection.get_primary_index().prefix));
            let expected_count = row_count.min(needed_count - self.match_count);
            let has_more_rows = statement.keyspace.visit_rows(range, plan.is_reverse, expected_count, |_, value| {
                scope.environment.charge_work(10)?;
                row_count -= 1;
                if can_stop_early {
                    let document = if is_primary { Some(value) } else { statement.keyspace.get(&value)? };
                    // Only the chosen plan reports errors of the filter. An interrupt also fails the next read.
                    let is_match = |document: &[u8]| selection.filter.matches_document(Document::new(document), scope);
                    self.match_count += usize::from(document.is_some_and(|row| is_match(&row).unwrap_or(false)));
                }
                Ok(row_count > 0 && self.match_count < needed_count)
            })?;
            let has_all_matches = self.match_count == needed_count;
            if has_all_matches && plan.order == Order::Sorted {
                break;
            }
            if has_all_matches || !has_more_rows {
                self.ranges.pop();
                if plan.order == Order::SortedWithinRanges {
                    self.match_count = 0;
                }
            }
        }
        Ok(true)
    }
}

/// Returns the plan that ends first. `plans` are in the order of their estimated costs, which decides ties.
pub(crate) fn choose_plan(source: &Source<'_, '_>, selection: &Selection<'_>, mut plans: Vec<Plan>) -> Result<Plan> {
    let mut memory = source.scope.environment.create_reservation();
    memory.grow(2 * plans.iter().map(Plan::get_range_bytes).sum::<usize>())?;
    let mut trials = Vec::from_iter(plans.iter().map(|plan| Trial { ranges: plan.ranges.clone(), match_count: 0 }));
    for turn in 0..MAX_TURN_COUNT {
        for (index, trial) in trials.iter_mut().enumerate() {
            let speedup = if plans[index].is_collection_scan { COLLECTION_SCAN_SPEEDUP } else { 1 };
            if trial.run_turn(source, selection, &plans[index], speedup * (FIRST_TURN_ROW_COUNT << turn))? {
                return Ok(plans.swap_remove(index));
            }
        }
    }
    Ok(plans.swap_remove(0))
}
