//! Chooses the key ranges that a selection reads.
//!
//! The choice depends only on the selection and the definitions, with fixed selectivity estimates, so it is
//! deterministic and too cheap to cache. The ranges contain every matching document, and may contain others.

mod constraint;
mod ranges;

use constraint::{
    Constraint, Constraints, FieldBounds, FieldProperties, choose_field_access, collect_constraints,
    find_alternative_key,
};
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::{Filter, KeyField, Result, Scope, Selection};
pub(crate) use ranges::build_comparison_range;
use smallvec::SmallVec;

use crate::keyspace::KeyRange;
use crate::metadata::{Collection, Index};

/// Bounds the product of the `$in` lists of a compound index.
const MAX_POINT_COMBINATIONS: usize = 1000;

// The estimated fractions of a collection that conditions select.
const UNIQUE_SELECTIVITY: f64 = 1e-6;
const EQUALITY_SELECTIVITY: f64 = 0.01;
const BOUND_SELECTIVITY: f64 = 0.3;
// The cost of a document, relative to reading it in a collection scan.
const FETCH_COST_FACTOR: f64 = 2.0;
const SORT_COST_FACTOR: f64 = 3.0;
const LIMITED_SORT_COST_FACTOR: f64 = 8.0;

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
}

/// One way to read a selection from one index.
struct Candidate<'a> {
    index: &'a Index<'a>,
    /// The bounds of the leading fields: points, and then at most one other.
    bounds: SmallVec<[FieldBounds<'a>; 3]>,
    order: Order,
    is_reverse: bool,
    satisfied_count: usize,
    cost: f64,
}

pub(crate) fn plan_selection(
    collection: &Collection<'_>,
    selection: &Selection<'_>,
    hint: Hint<'_>,
    scope: &Scope<'_>,
) -> Result<Plan> {
    let conjuncts = selection.filter.get_conjuncts();
    let mut constraints = Constraints::new();
    scope.environment.charge_work(20 * conjuncts.len())?;
    collect_constraints(conjuncts, scope, &mut constraints);
    let planner = Planner { collection, selection, scope };
    let candidate = match hint {
        Hint::None => planner.choose_candidate(&selection.filter, &constraints)?,
        Hint::Index(index) => planner.build_candidate(index, &constraints)?,
        Hint::CollectionScan => planner.build_candidate(collection.get_primary_index(), &[])?,
    };
    for conjunct in conjuncts {
        if let (Filter::Or(branches), Hint::None) = (conjunct, hint)
            && let Some(plan) = planner.plan_union(branches, candidate.cost)?
        {
            return Ok(plan);
        }
    }
    let mut plan = Plan {
        ranges: KeyRanges::new(),
        is_reverse: candidate.is_reverse,
        order: candidate.order,
        is_exact: candidate.satisfied_count == conjuncts.len(),
        has_duplicates: candidate.has_duplicates(),
        is_collection_scan: candidate.is_collection_scan(),
    };
    candidate.append_ranges(&mut plan.ranges, scope)?;
    if !plan.is_reverse {
        plan.ranges.reverse();
    }
    Ok(plan)
}

struct Planner<'a> {
    collection: &'a Collection<'a>,
    selection: &'a Selection<'a>,
    scope: &'a Scope<'a>,
}

impl<'a> Planner<'a> {
    fn has_query_collation(&self, index: &Index<'_>) -> bool {
        index.collation.as_deref() == self.scope.collation
    }

    #[inline]
    fn get_field_properties(&self, index: &Index<'a>, position: usize) -> FieldProperties<'a> {
        FieldProperties {
            path: index.pattern.fields[position].path,
            is_multikey: index.is_multikey_field(position),
            is_sparse: index.pattern.is_sparse,
            has_collation: index.collation.is_some(),
            has_query_collation: self.has_query_collation(index),
        }
    }

    fn get_sort_cost_factor(&self) -> f64 {
        match self.selection.limit {
            _ if self.selection.sort.fields.is_empty() => 1.0,
            usize::MAX => SORT_COST_FACTOR,
            _ => LIMITED_SORT_COST_FACTOR,
        }
    }

    #[inline(always)]
    fn choose_candidate(&self, filter: &Filter<'_>, constraints: &'a [Constraint<'a>]) -> Result<Candidate<'a>> {
        let mut best = self.build_candidate(self.collection.get_primary_index(), constraints)?;
        for index in self.collection.get_secondary_indexes() {
            if best.cost <= UNIQUE_SELECTIVITY {
                break;
            }
            let candidate = self.build_candidate(index, constraints)?;
            if candidate.cost < best.cost && self.contains_all_matches(index, filter, constraints)? {
                best = candidate;
            }
        }
        Ok(best)
    }

    /// Returns whether a sparse or partial index has entries for all documents that match `filter`.
    fn contains_all_matches(
        &self,
        index: &Index<'a>,
        filter: &Filter<'_>,
        constraints: &'a [Constraint<'a>],
    ) -> Result<bool> {
        if let Some(partial_filter) = &index.partial_filter {
            let index_scope = Scope::new(self.scope.environment, index.collation.as_deref(), &[]);
            return filter.implies_filter(partial_filter, self.has_query_collation(index), &index_scope);
        }
        let is_present =
            |position| choose_field_access(constraints, &self.get_field_properties(index, position)).is_present;
        Ok(!index.pattern.is_sparse || (index.ambiguous_fields == 0 && (0..index.pattern.fields.len()).any(is_present)))
    }

    fn build_candidate(&self, index: &'a Index<'a>, constraints: &'a [Constraint<'a>]) -> Result<Candidate<'a>> {
        let field_ns: usize = constraints.iter().map(Constraint::estimate_work_ns).sum();
        self.scope.environment.charge_work(30 + index.pattern.fields.len() * field_ns)?;
        let mut candidate = Candidate {
            index,
            bounds: SmallVec::new(),
            order: Order::Sorted,
            is_reverse: false,
            satisfied_count: 0,
            cost: 1.0,
        };
        let mut combination_count = 1;
        let mut has_multikey_bounds = false;
        for position in 0..index.pattern.fields.len().min(index.ambiguous_fields.trailing_zeros() as usize) {
            let field = self.get_field_properties(index, position);
            // The conditions on two fields of one array can hold for different elements, and so for no single key.
            if field.is_multikey && std::mem::replace(&mut has_multikey_bounds, true) {
                break;
            }
            let access = choose_field_access(constraints, &field);
            candidate.cost *= match access.bounds {
                FieldBounds::Unbounded => break,
                FieldBounds::Points(values)
                    if combination_count.min(values.len()) > 1
                        && combination_count * values.len() > MAX_POINT_COMBINATIONS =>
                {
                    break;
                }
                FieldBounds::Points(values) => BOUND_SELECTIVITY.min(values.len() as f64 * EQUALITY_SELECTIVITY),
                FieldBounds::Range([Some(_), Some(_)]) | FieldBounds::Prefix(_) => {
                    BOUND_SELECTIVITY * BOUND_SELECTIVITY
                }
                FieldBounds::Range(_) => BOUND_SELECTIVITY,
            };
            candidate.bounds.push(access.bounds);
            candidate.satisfied_count += access.satisfied_count;
            let FieldBounds::Points(values) = access.bounds else { break };
            combination_count *= values.len();
            if index.is_unique && position + 1 == index.pattern.fields.len() {
                candidate.cost = candidate.cost.min(combination_count as f64 * UNIQUE_SELECTIVITY);
            }
        }
        if !self.selection.sort.fields.is_empty() {
            (candidate.order, candidate.is_reverse) =
                candidate.match_sort(&self.selection.sort.fields, self.has_query_collation(index));
        }
        for (applies, factor) in [
            (!index.is_primary, FETCH_COST_FACTOR),
            (index.pattern.is_sparse || index.partial_filter.is_some(), BOUND_SELECTIVITY),
            (candidate.order == Order::SortedWithinRanges, SORT_COST_FACTOR),
            (candidate.order == Order::Unsorted, self.get_sort_cost_factor()),
        ] {
            candidate.cost *= if applies { factor } else { 1.0 };
        }
        Ok(candidate)
    }

    /// Plans each branch of an `$or` by itself. Returns `None` unless that costs less than `max_cost`.
    fn plan_union(&self, branches: &[Filter<'_>], max_cost: f64) -> Result<Option<Plan>> {
        let order = if self.selection.sort.fields.is_empty() { Order::Sorted } else { Order::Unsorted };
        let mut plan = Plan {
            order,
            is_exact: self.selection.filter.get_conjuncts().len() == 1,
            has_duplicates: true,
            ..Plan::default()
        };
        let unsorted_selection = Selection::from_filter(Filter::default());
        let mut cost: f64 = 0.0;
        for branch in branches {
            let mut constraints = Constraints::new();
            collect_constraints(branch.get_conjuncts(), self.scope, &mut constraints);
            let candidate =
                Planner { selection: &unsorted_selection, ..*self }.choose_candidate(branch, &constraints)?;
            // Like a long `$in` list, many branches do not add up to the whole collection.
            cost = (cost + candidate.cost).min(cost.max(candidate.cost).max(BOUND_SELECTIVITY * FETCH_COST_FACTOR));
            if candidate.is_collection_scan() || cost * self.get_sort_cost_factor() >= max_cost {
                return Ok(None);
            }
            plan.is_exact &= candidate.satisfied_count == branch.get_conjuncts().len();
            candidate.append_ranges(&mut plan.ranges, self.scope)?;
        }
        plan.ranges.reverse();
        Ok(Some(plan))
    }
}

impl Candidate<'_> {
    fn is_collection_scan(&self) -> bool {
        self.index.is_primary && self.bounds.is_empty()
    }

    #[inline]
    fn append_ranges(&self, ranges: &mut KeyRanges, scope: &Scope<'_>) -> Result<()> {
        let scope = &Scope::new(scope.environment, self.index.collation.as_deref(), &[]);
        ranges::append_ranges(ranges, KeyBuffer::from_slice(&self.index.prefix), (self.index, &self.bounds), 0, scope)
    }

    /// Returns whether all keys in the bounds have the same value at `position`.
    fn has_single_key(&self, position: usize) -> bool {
        matches!(self.bounds.get(position), Some(&FieldBounds::Points(&[value]))
            if !self.index.is_multikey_field(position) || find_alternative_key(value).is_none())
    }

    fn has_duplicates(&self) -> bool {
        (0..self.index.pattern.fields.len())
            .any(|position| self.index.is_multikey_field(position) && !self.has_single_key(position))
    }

    /// Returns how far the index provides the order `sort`, and whether it must be read in reverse.
    fn match_sort(&self, sort: &[KeyField<'_>], has_query_collation: bool) -> (Order, bool) {
        const UNSORTED: (Order, bool) = (Order::Unsorted, false);
        let fields = &self.index.pattern.fields;
        // `is_fixed` selects the fields that are the same in all keys under consideration.
        let find_direction = |is_fixed: &dyn Fn(usize) -> bool| {
            let mut varying_positions = (0..fields.len()).filter(|&position| !is_fixed(position));
            let mut direction = None;
            for sort_field in sort {
                // A document sorts by its lowest key, which can be outside the bounds.
                let position = fields.iter().position(|field| field.path == sort_field.path);
                let position = position.filter(|&position| !self.index.is_multikey_field(position));
                if position.is_some_and(is_fixed) {
                    continue;
                }
                let is_descending = match varying_positions.next() {
                    Some(next_position) if position == Some(next_position) => fields[next_position].is_descending,
                    None if self.index.is_unique => break,
                    // Equal keys are in `_id` order, under the collection's collation.
                    None if sort_field.path == b"_id" && self.index.has_collection_collation => false,
                    _ => return None,
                };
                let is_reverse = is_descending != sort_field.is_descending;
                if *direction.get_or_insert(is_reverse) != is_reverse {
                    return None;
                }
            }
            Some(direction.unwrap_or(false))
        };
        if !has_query_collation {
            return UNSORTED;
        }
        if let Some(is_reverse) = find_direction(&|position| self.has_single_key(position)) {
            return (Order::Sorted, is_reverse);
        }
        let is_point = |position: usize| matches!(self.bounds.get(position), Some(FieldBounds::Points(_)));
        find_direction(&is_point).map_or(UNSORTED, |is_reverse| (Order::SortedWithinRanges, is_reverse))
    }
}
