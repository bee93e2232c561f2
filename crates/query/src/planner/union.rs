//! Plans for a filter with `$or`, in which each branch has its own ranges.

use hearthdb_document::{Filter, Result, Selection};

use super::candidate::{BOUND_SELECTIVITY, Candidate, FETCH_COST_FACTOR};
use super::constraint::{Constraints, FieldBounds, collect_constraints, evaluate_comparisons};
use super::ranges::merge_ranges;
use super::{Conditions, Hint, Order, Plan, Planner, RankedPlan};

/// A larger `$or` plans its branches by the estimates alone.
const MAX_MEASURED_BRANCH_COUNT: usize = 8;
const MAX_UNION_COUNT: usize = 4;
/// The filter's other conjuncts narrow each branch unless planning them for all branches is estimated to take longer.
const MAX_REPEATED_WORK_NS: usize = 30_000;

impl Planner<'_, '_> {
    pub(super) fn add_unions(
        &self,
        conjuncts: &[Filter<'_>],
        conditions: Conditions<'_>,
        plans: &mut Vec<RankedPlan>,
    ) -> Result<()> {
        // A hint also requests the order of its index.
        let has_hint = !matches!(self.hint, Hint::None);
        let max_count = plans.len() + MAX_UNION_COUNT;
        for conjunct in conjuncts {
            let (Filter::Or(branches), true) = (conjunct, plans.len() < max_count) else { continue };
            for index in
                self.get_allowed_indexes().iter().filter(|_| has_hint || !self.selection.sort.fields.is_empty())
            {
                self.visit_candidates(index, conditions, |candidate| {
                    if (has_hint || candidate.order != Order::Unsorted) && plans.len() < max_count {
                        plans.extend(self.plan_ordered_union(&candidate, branches, conditions)?);
                    }
                    Ok(())
                })?;
            }
            if !has_hint {
                plans.extend(self.plan_union(branches, conditions)?);
            }
        }
        Ok(())
    }

    /// Calls `visit` with the conditions of each branch. Returns false as soon as `visit` does.
    fn visit_branches(
        &self,
        branches: &[Filter<'_>],
        outer: Conditions<'_>,
        mut visit: impl FnMut(Conditions<'_>) -> Result<bool>,
    ) -> Result<bool> {
        self.scope.environment.charge_work(10 * outer.constraints.len())?;
        let outer_ns: usize = outer.constraints.iter().map(|constraint| constraint.estimate_work_ns()).sum();
        let outer_constraints = if outer_ns * branches.len() <= MAX_REPEATED_WORK_NS { outer.constraints } else { &[] };
        for branch in branches {
            let conjuncts = branch.get_conjuncts();
            self.scope.environment.charge_work(20 * conjuncts.len() + outer_ns.min(MAX_REPEATED_WORK_NS))?;
            let (comparisons, mut constraints) = (evaluate_comparisons(conjuncts, self.scope)?, Constraints::new());
            collect_constraints(conjuncts, &comparisons, self.scope, &mut constraints)?;
            let branch = Some((branch, constraints.len()));
            constraints
                .extend(outer_constraints.iter().map(|constraint| constraint.borrow_in_later_group(conjuncts.len())));
            let conjunct_count = outer.conjunct_count - 1 + conjuncts.len();
            if !visit(Conditions { constraints: &constraints, conjunct_count, branch })? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads each branch from its own best index. Returns `None` if a branch has none.
    fn plan_union(&self, branches: &[Filter<'_>], outer: Conditions<'_>) -> Result<Option<RankedPlan>> {
        let order = if self.selection.sort.fields.is_empty() { Order::Sorted } else { Order::Unsorted };
        let mut plan = Plan { order, is_exact: true, has_duplicates: true, ..Plan::default() };
        // A partial index is then usable only by what the branch implies.
        let selection = &Selection::from_filter(Filter::default());
        let keyspace = self.keyspace.filter(|_| branches.len() <= MAX_MEASURED_BRANCH_COUNT);
        let planner = Planner { selection, keyspace, ..*self };
        let mut cost: f64 = 0.0;
        let is_complete = self.visit_branches(branches, outer, |conditions| {
            let Some(best) = planner.choose_candidate(conditions)? else { return Ok(false) };
            // Like a long `$in` list, many branches do not add up to the whole collection.
            cost = (cost + best.cost).min(cost.max(best.cost).max(BOUND_SELECTIVITY * FETCH_COST_FACTOR));
            let mut plans = vec![(best.cost, best.build_plan(conditions, self.scope)?)];
            if !plans[0].1.is_exact && !best.is_unique_lookup {
                planner.add_alternatives(&best, conditions, &mut plans)?;
            }
            let branch_plan = planner.choose_plan(plans)?;
            plan.is_exact &= branch_plan.is_exact;
            plan.ranges.extend(branch_plan.ranges.into_iter().rev());
            Ok(true)
        })?;
        plan.ranges.reverse();
        Ok(is_complete.then_some((cost * self.get_sort_cost_factor(), plan)))
    }

    /// Reads all branches from the index of `ordered`, in its order. That serves the boundary of keyset pagination.
    fn plan_ordered_union(
        &self,
        ordered: &Candidate<'_>,
        branches: &[Filter<'_>],
        outer: Conditions<'_>,
    ) -> Result<Option<RankedPlan>> {
        let Candidate { index, order, is_reverse, .. } = *ordered;
        let has_duplicates = index.multikey_fields != 0;
        let mut plan = Plan { order, is_reverse, is_exact: true, has_duplicates, ..Plan::default() };
        let is_complete = self.visit_branches(branches, outer, |conditions| {
            let mut is_planned = false;
            self.visit_candidates(index, conditions, |candidate| {
                if !is_planned && has_same_points(&candidate, ordered) && self.is_usable(&candidate, conditions)? {
                    is_planned = true;
                    plan.is_exact &= candidate.satisfied_count == conditions.conjunct_count;
                    candidate.append_ranges(&mut plan.ranges, self.scope)?;
                }
                Ok(())
            })?;
            Ok(is_planned)
        })?;
        if !is_complete {
            return Ok(None);
        }
        merge_ranges(&mut plan.ranges, self.scope)?;
        if !is_reverse {
            plan.ranges.reverse();
        }
        Ok(Some((ordered.cost * BOUND_SELECTIVITY, plan)))
    }
}

/// Returns whether each range of `candidate` has one value in the fields on which the order of `ordered` relies.
fn has_same_points(candidate: &Candidate<'_>, ordered: &Candidate<'_>) -> bool {
    ordered.bounds.iter().enumerate().all(|(position, bounds)| match (bounds, candidate.bounds.get(position)) {
        (FieldBounds::Points(expected), Some(FieldBounds::Points(values))) => {
            !ordered.index.is_multikey_field(position) || std::ptr::eq(*expected, *values)
        }
        (FieldBounds::Points(_), _) => false,
        _ => true,
    })
}
