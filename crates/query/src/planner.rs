//! Chooses the key ranges that a selection reads.
//!
//! Fixed selectivity estimates rank the indexes. If the first reads only results, or at most one row per value, it is
//! used at once, so planning is too cheap to cache. Otherwise a `trial` on the data compares it with the indexes that
//! serve a condition or an order that it does not.
//!
//! # Invariants
//! - The ranges of every plan contain every matching document, and may contain others.
//! - The choice is a function of the selection, the definitions and the rows that the statement has read.

mod candidate;
mod constraint;
mod geo;
mod ranges;
mod text;
mod trial;
mod union;

use std::sync::Arc;

use candidate::{Candidate, UNIQUE_SELECTIVITY};
use constraint::{Constraint, Constraints, collect_constraints, evaluate_comparisons};
use geo::NearPlan;
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::{Comparison, Filter, Predicate, Result, Scope, Selection};
pub(crate) use ranges::build_comparison_range;
use smallvec::SmallVec;
use text::TextPlan;
pub(crate) use text::find_text_index;

use crate::keyspace::{KeyRange, Keyspace};
use crate::metadata::{Collection, Index};

const MAX_ALTERNATIVE_COUNT: usize = 5;

pub(crate) type KeyRanges = SmallVec<[KeyRange; 1]>;

#[derive(Clone, Copy)]
pub(crate) enum Hint<'a> {
    None,
    Index(&'a Index<'a>),
    CollectionScan,
}

/// To what extent the scan order is the requested order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Order {
    #[default]
    Sorted,
    SortedWithinRanges,
    Unsorted,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Plan {
    /// In reverse scan order, so that the current range is the last.
    pub ranges: KeyRanges,
    pub is_reverse: bool,
    pub order: Order,
    /// Every document in the ranges matches the filter.
    pub is_exact: bool,
    pub has_duplicates: bool,
    pub is_collection_scan: bool,
    /// Its only bound is of a kind that often selects most of a collection, such as `$ne`.
    pub is_broad: bool,
    pub text: Option<Arc<TextPlan>>,
    pub near: Option<Arc<NearPlan>>,
    /// It has only this many nearest matches, and a plan with a greater `Planner::max_near_count` may have more.
    pub partial_near_count: Option<usize>,
}

impl Plan {
    #[inline]
    pub fn get_range_bytes(&self) -> usize {
        self.ranges.iter().map(|range| size_of::<KeyRange>() + range.get_key_bytes()).sum()
    }

    fn reads_only_results(&self) -> bool {
        self.is_exact && self.order == Order::Sorted
    }
}

/// A plan with its estimated cost.
type RankedPlan = (f64, Plan);

#[derive(Clone, Copy)]
pub(crate) struct Planner<'a, 'k> {
    pub collection: &'a Collection<'a>,
    pub selection: &'a Selection<'a>,
    pub hint: Hint<'a>,
    pub scope: &'a Scope<'a>,
    pub max_near_count: usize,
    /// `None` if the estimates alone decide.
    pub keyspace: Option<&'a Keyspace<'k>>,
}

/// What holds for every document that a plan must read: the whole filter, or that with one branch of its `$or`.
#[derive(Clone, Copy)]
struct Conditions<'a> {
    constraints: &'a [Constraint<'a>],
    /// A plan that satisfies this many conjuncts is exact.
    conjunct_count: usize,
    /// The branch, and the number of leading `constraints` that come from it.
    branch: Option<(&'a Filter<'a>, usize)>,
}

impl<'a> Planner<'a, '_> {
    #[inline]
    pub fn plan_selection(&self) -> Result<Plan> {
        let Self { collection, selection, scope, .. } = *self;
        // The most frequent filter needs no comparison of indexes.
        if let (Filter::Field(b"_id", Predicate::Compare(Comparison::Equal, id)), Hint::None) =
            (&selection.filter, self.hint)
            && collection.collation.as_deref() == scope.collation
            && selection.sort.fields.is_empty()
        {
            let mut key = KeyBuffer::from_slice(&collection.get_primary_index().prefix);
            scope.append_key(&mut key, *id, false)?;
            let ranges = KeyRanges::from_buf([KeyRange { start: key, end: None }]);
            return Ok(Plan { ranges, is_exact: true, ..Plan::default() });
        }
        if let (Some(query), Some(keyspace)) = (selection.filter.find_text_query(), self.keyspace) {
            return self.plan_text_search(query, keyspace);
        }
        if let (Some(query), Some(keyspace)) = (selection.filter.find_near_query(), self.keyspace) {
            return self.plan_near_search(query, keyspace);
        }
        let plan = self.compare_indexes(&selection.filter)?;
        match (self.keyspace, self.hint) {
            (Some(keyspace), Hint::None)
                if plan.is_broad
                    && (selection.sort.fields.is_empty() || plan.order == Order::Unsorted)
                    && self.reads_much_of_index(keyspace, &plan)? =>
            {
                Planner { hint: Hint::CollectionScan, ..*self }.compare_indexes(&selection.filter)
            }
            _ => Ok(plan),
        }
    }

    fn compare_indexes(&self, filter: &Filter<'_>) -> Result<Plan> {
        let conjuncts = filter.get_conjuncts();
        self.scope.environment.charge_work(20 * conjuncts.len())?;
        let comparisons = evaluate_comparisons(conjuncts, self.scope)?;
        let mut constraints = Constraints::new();
        if !matches!(self.hint, Hint::CollectionScan) {
            collect_constraints(conjuncts, &comparisons, self.scope, &mut constraints)?;
        }
        let conditions = Conditions { constraints: &constraints, conjunct_count: conjuncts.len(), branch: None };
        let best =
            self.choose_candidate(conditions)?.expect("without a branch, the primary or the hinted index qualifies");
        let plan = best.build_plan(conditions, self.scope)?;
        if plan.reads_only_results() || best.is_unique_lookup || matches!(self.hint, Hint::CollectionScan) {
            return Ok(plan);
        }
        let mut plans = vec![(best.cost, plan)];
        self.add_alternatives(&best, conditions, &mut plans)?;
        self.add_geo_plans(conjuncts, &mut plans)?;
        self.add_unions(conjuncts, conditions, &mut plans)?;
        self.choose_plan(plans)
    }

    fn get_allowed_indexes(&self) -> &'a [Index<'a>] {
        match self.hint {
            Hint::None => &self.collection.indexes,
            Hint::Index(index) => std::slice::from_ref(index),
            Hint::CollectionScan => &self.collection.indexes[..1],
        }
    }

    /// Returns the candidate with the lowest estimated cost.
    #[inline(always)]
    fn choose_candidate<'c>(&self, conditions: Conditions<'c>) -> Result<Option<Candidate<'c>>>
    where
        'a: 'c,
    {
        let mut best: Option<Candidate<'c>> = None;
        for index in self.get_allowed_indexes() {
            if best.as_ref().is_some_and(|best| best.cost <= UNIQUE_SELECTIVITY) {
                break;
            }
            self.visit_candidates(index, conditions, |candidate| {
                if best.as_ref().is_none_or(|best| candidate.cost < best.cost)
                    && self.is_usable(&candidate, conditions)?
                {
                    best = Some(candidate);
                }
                Ok(())
            })?;
        }
        Ok(best)
    }

    /// Adds the plans that may be faster than `best` on the actual data.
    fn add_alternatives(
        &self,
        best: &Candidate<'_>,
        conditions: Conditions<'_>,
        plans: &mut Vec<RankedPlan>,
    ) -> Result<()> {
        if self.keyspace.is_none() {
            return Ok(());
        }
        let mut candidates = Vec::new();
        for index in self.get_allowed_indexes() {
            self.visit_candidates(index, conditions, |candidate| {
                if candidate.may_outperform(best) && self.is_usable(&candidate, conditions)? {
                    candidates.push(candidate);
                }
                Ok(())
            })?;
        }
        candidates.sort_by(|left, right| left.cost.total_cmp(&right.cost));
        let mut chosen: Vec<&Candidate<'_>> = Vec::new();
        for candidate in &candidates {
            // A full list still takes the first index that provides the order.
            let has_capacity = chosen.len() < MAX_ALTERNATIVE_COUNT
                || (candidate.order != Order::Unsorted && chosen.iter().all(|other| other.order == Order::Unsorted));
            if has_capacity && chosen.iter().all(|other| candidate.may_outperform(other)) {
                plans.push((candidate.cost, candidate.build_plan(conditions, self.scope)?));
                chosen.push(candidate);
            }
        }
        Ok(())
    }

    fn choose_plan(&self, mut plans: Vec<RankedPlan>) -> Result<Plan> {
        if let Some(index) = plans.iter().position(|(_, plan)| plan.reads_only_results()) {
            return Ok(plans.swap_remove(index).1);
        }
        plans.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut plans: Vec<_> = plans.into_iter().map(|(_, plan)| plan).collect();
        // Measuring a collection scan would take as long as running it, unless it can stop at a limit of its order.
        if plans.len() > 1 {
            let has_sort = !self.selection.sort.fields.is_empty();
            plans.retain(|plan| !plan.is_collection_scan || (has_sort && plan.order == Order::Sorted));
        }
        let winner_index = match self.keyspace {
            Some(keyspace) if plans.len() > 1 => self.run_trial(keyspace, &plans)?,
            _ => 0,
        };
        Ok(plans.swap_remove(winner_index))
    }
}
