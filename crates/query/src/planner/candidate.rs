//! One way to read a selection from one index: its bounds, the order that it provides, and its estimated cost.

use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::{KeyField, Result, Scope};
use smallvec::SmallVec;

use super::constraint::{
    FieldBounds, FieldProperties, choose_field_access, compute_constraint_bit, find_alternative_key,
};
use super::{Conditions, Hint, KeyRanges, Order, Plan, Planner, ranges};
use crate::metadata::Index;

/// Bounds the product of the `$in` lists of a compound index.
const MAX_POINT_COMBINATIONS: usize = 1000;
/// Bounds the candidates of one multikey index.
const MAX_CONDITIONS_PER_ARRAY: usize = 8;

// The estimated fractions of a collection that conditions select.
pub(super) const UNIQUE_SELECTIVITY: f64 = 1e-6;
const EQUALITY_SELECTIVITY: f64 = 0.01;
pub(super) const BOUND_SELECTIVITY: f64 = 0.3;
const COMPLEMENT_SELECTIVITY: f64 = 0.45;
// The cost of a document, relative to reading it in a collection scan.
pub(super) const FETCH_COST_FACTOR: f64 = 2.0;
/// Only decides between indexes with equal bounds, because some entries may still need their documents.
const COVERED_COST_FACTOR: f64 = 0.99;
const SORT_COST_FACTOR: f64 = 3.0;
const LIMITED_SORT_COST_FACTOR: f64 = 8.0;

pub(super) struct Candidate<'a> {
    pub index: &'a Index<'a>,
    /// The bounds of the leading fields: points, and then at most one other.
    pub bounds: SmallVec<[FieldBounds<'a>; 3]>,
    pub order: Order,
    pub is_reverse: bool,
    pub satisfied_count: usize,
    /// The `compute_constraint_bit` of each constraint that the bounds use.
    used_constraints: u64,
    /// Each range has at most one row.
    pub is_unique_lookup: bool,
    pub cost: f64,
}

impl Planner<'_, '_> {
    fn has_query_collation(&self, index: &Index<'_>) -> bool {
        index.collation.as_deref() == self.scope.collation
    }

    #[inline]
    fn get_field_properties<'c>(&self, index: &Index<'c>, position: usize) -> FieldProperties<'c> {
        FieldProperties {
            path: index.pattern.fields[position].path,
            is_multikey: index.is_multikey_field(position),
            has_flat_arrays: index.has_flat_arrays(),
            is_sparse: index.pattern.is_sparse,
            has_collation: index.collation.is_some(),
            has_query_collation: self.has_query_collation(index),
        }
    }

    pub(super) fn get_sort_cost_factor(&self) -> f64 {
        match self.selection.limit {
            _ if self.selection.sort.fields.is_empty() => 1.0,
            usize::MAX => SORT_COST_FACTOR,
            _ => LIMITED_SORT_COST_FACTOR,
        }
    }

    /// Returns whether the index has entries for all documents that meet `conditions`, and serves their branch.
    #[inline]
    pub(super) fn is_usable(&self, candidate: &Candidate<'_>, conditions: Conditions<'_>) -> Result<bool> {
        let index = candidate.index;
        if (index.is_unverified || index.is_superseded) && matches!(self.hint, Hint::None) {
            return Ok(false);
        }
        let uses_branch =
            |(_, count)| (0..count).any(|index| candidate.used_constraints & compute_constraint_bit(index) != 0);
        if !conditions.branch.is_none_or(uses_branch) && !index.omits_documents() {
            return Ok(false);
        }
        if !index.omits_documents() || matches!(self.hint, Hint::Index(_)) {
            return Ok(true);
        }
        if let Some(partial_filter) = &index.partial_filter {
            let index_scope = Scope::new(self.scope.environment, index.collation.as_deref(), &[]);
            let implies_filter = |filter: &hearthdb_document::Filter<'_>| {
                filter.implies_filter(partial_filter, self.has_query_collation(index), &index_scope)
            };
            return Ok(conditions.branch.map_or(Ok(false), |(branch, _)| implies_filter(branch))?
                || implies_filter(&self.selection.filter)?);
        }
        let is_present = |position| {
            choose_field_access(conditions.constraints, &self.get_field_properties(index, position), None).is_present
        };
        Ok(index.ambiguous_fields == 0 && (0..index.pattern.fields.len()).any(is_present))
    }

    /// A multikey index has one candidate for each condition on its arrays, because they can hold for different elements.
    #[inline(always)]
    pub(super) fn visit_candidates<'c>(
        &self,
        index: &'c Index<'c>,
        conditions: Conditions<'c>,
        mut visit: impl FnMut(Candidate<'c>) -> Result<()>,
    ) -> Result<()> {
        if !index.has_value_keys() {
            return Ok(());
        }
        let field_ns: usize = conditions.constraints.iter().map(|constraint| constraint.estimate_work_ns()).sum();
        let mut groups = SmallVec::<[Option<usize>; MAX_CONDITIONS_PER_ARRAY]>::new();
        if index.multikey_fields != 0 {
            self.scope.environment.charge_work(index.pattern.fields.len() * field_ns)?;
            for constraint in conditions.constraints {
                let mut fields = index.pattern.fields.iter().enumerate();
                if groups.len() < MAX_CONDITIONS_PER_ARRAY
                    && !groups.contains(&Some(constraint.group))
                    && fields
                        .any(|(position, field)| index.is_multikey_field(position) && constraint.applies_to(field.path))
                {
                    groups.push(Some(constraint.group));
                }
            }
        }
        for &group in if groups.is_empty() { &[None] } else { &groups[..] } {
            self.scope.environment.charge_work(30 + index.pattern.fields.len() * field_ns)?;
            visit(self.build_candidate(index, conditions, group))?;
        }
        Ok(())
    }

    /// Only the constraints of `array_group` bound multikey fields.
    fn build_candidate<'c>(
        &self,
        index: &'c Index<'c>,
        conditions: Conditions<'c>,
        array_group: Option<usize>,
    ) -> Candidate<'c> {
        let mut candidate = Candidate {
            index,
            bounds: SmallVec::new(),
            order: Order::Sorted,
            is_reverse: false,
            satisfied_count: 0,
            used_constraints: 0,
            is_unique_lookup: false,
            cost: 1.0,
        };
        let mut combination_count = 1;
        let mut has_multikey_bounds = false;
        for position in 0..index.pattern.fields.len().min(index.ambiguous_fields.trailing_zeros() as usize) {
            let field = self.get_field_properties(index, position);
            let access = choose_field_access(conditions.constraints, &field, array_group);
            // Conditions on two fields of one array hold for a single key only if they are on the same element.
            if field.is_multikey && std::mem::replace(&mut has_multikey_bounds, true) && !access.is_on_single_element {
                break;
            }
            candidate.cost *= match access.bounds {
                FieldBounds::Unbounded => break,
                FieldBounds::Points(values)
                    if combination_count.min(values.len()) > 1
                        && combination_count * values.len() > MAX_POINT_COMBINATIONS =>
                {
                    break;
                }
                // Each excluded value adds a range.
                FieldBounds::Complement(values)
                    if combination_count > 1 && combination_count * values.len() > MAX_POINT_COMBINATIONS =>
                {
                    break;
                }
                FieldBounds::Points(values) => BOUND_SELECTIVITY.min(values.len() as f64 * EQUALITY_SELECTIVITY),
                FieldBounds::Range([Some(_), Some(_)]) | FieldBounds::Prefix(_) => {
                    BOUND_SELECTIVITY * BOUND_SELECTIVITY
                }
                FieldBounds::Range(_) => BOUND_SELECTIVITY,
                FieldBounds::Complement(_) | FieldBounds::Outside(_) | FieldBounds::Types(_) => COMPLEMENT_SELECTIVITY,
            };
            candidate.bounds.push(access.bounds);
            candidate.satisfied_count += access.satisfied_count;
            candidate.used_constraints |= access.used_constraints;
            let FieldBounds::Points(values) = access.bounds else { break };
            combination_count *= values.len();
            if index.is_unique && position + 1 == index.pattern.fields.len() {
                candidate.is_unique_lookup = combination_count <= MAX_POINT_COMBINATIONS;
                candidate.cost = candidate.cost.min(combination_count as f64 * UNIQUE_SELECTIVITY);
            }
        }
        if !self.selection.sort.fields.is_empty() {
            (candidate.order, candidate.is_reverse) =
                candidate.match_sort(&self.selection.sort.fields, self.has_query_collation(index));
        }
        for (applies, factor) in [
            (!index.is_primary, FETCH_COST_FACTOR),
            (index.find_coverage(&self.selection.required_fields).is_some(), COVERED_COST_FACTOR),
            (index.omits_documents(), BOUND_SELECTIVITY),
            (candidate.order == Order::SortedWithinRanges, SORT_COST_FACTOR),
            (candidate.order == Order::Unsorted, self.get_sort_cost_factor()),
        ] {
            candidate.cost *= if applies { factor } else { 1.0 };
        }
        candidate
    }
}

impl Candidate<'_> {
    /// Returns whether it uses a constraint, a partial index or an order that `other` does not.
    pub fn may_outperform(&self, other: &Candidate<'_>) -> bool {
        self.used_constraints & !other.used_constraints != 0
            || (self.index.omits_documents() && self.index.id != other.index.id)
            || (self.order != Order::Unsorted && other.order == Order::Unsorted)
    }

    #[inline(always)]
    pub fn build_plan(&self, conditions: Conditions<'_>, scope: &Scope<'_>) -> Result<Plan> {
        let mut plan = Plan {
            ranges: KeyRanges::new(),
            text: None,
            near: None,
            partial_near_count: None,
            is_reverse: self.is_reverse,
            order: self.order,
            is_exact: self.satisfied_count == conditions.conjunct_count,
            has_duplicates: self.has_duplicates(),
            is_collection_scan: self.index.is_primary && self.bounds.is_empty(),
            is_broad: !self.index.is_primary
                && !self.index.omits_documents()
                && matches!(self.bounds[..], [bounds] if bounds.is_broad()),
        };
        self.append_ranges(&mut plan.ranges, scope)?;
        if !plan.is_reverse {
            plan.ranges.reverse();
        }
        Ok(plan)
    }

    #[inline]
    pub fn append_ranges(&self, ranges: &mut KeyRanges, scope: &Scope<'_>) -> Result<()> {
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
