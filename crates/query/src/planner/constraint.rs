//! Extracts from a filter the conditions that an index can serve, and chooses those for one field.

use std::cmp::Ordering;

use hearthdb_document::path::strip_ancestor;
use hearthdb_document::{
    Comparison, FieldComparison, Filter, Predicate, Regex, Result, Scope, TypeSet, Value, compare_values,
};
use smallvec::SmallVec;

/// A condition that some value at a path satisfies in every document that matches the filter.
pub(super) struct Constraint<'a> {
    /// The path of the enclosing `$elemMatch`, if `path` is relative to it.
    parent_path: Option<&'a [u8]>,
    path: &'a [u8],
    condition: Condition<'a>,
    /// The condition is one of the filter's conjuncts, not merely implied by one.
    is_conjunct: bool,
    /// Identifies the conjunct. The constraints of one `$elemMatch` hold for the same element.
    pub group: usize,
}

#[derive(Clone)]
enum Condition<'a> {
    In(&'a [Value<'a>]),
    InComputed(Vec<Value<'a>>),
    Range(Bound<'a>),
    Prefix(&'a Regex),
    Types(TypeSet),
    Exists,
    // Unlike the others, these hold for all values at the path.
    Missing,
    NotIn(&'a [Value<'a>]),
    NotInRange(Bound<'a>),
}

#[derive(Clone, Copy)]
pub(super) struct Bound<'a> {
    pub comparison: Comparison,
    pub value: Value<'a>,
    /// A query operator matches only values of its operand's type, whereas `$expr` compares across types.
    pub has_single_type: bool,
}

impl<'a> Constraint<'a> {
    /// Bounds the time that `choose_field_access` spends on the constraint.
    #[inline]
    pub fn estimate_work_ns(&self) -> usize {
        10 + match &self.condition {
            Condition::InComputed(values) => 3 * values.len(),
            Condition::In(values) | Condition::NotIn(values) => 3 * values.len(),
            // It is compared with another bound, and a decimal takes 24 bytes and a microsecond.
            Condition::Range(Bound { value: Value::Decimal(_), .. }) => 1000,
            Condition::Range(Bound { value: Value::Document(bound), .. }) => 40 * bound.as_bytes().len(),
            Condition::Range(bound) => bound.value.get_payload_bytes() / 16,
            _ => 0,
        }
    }

    #[inline]
    pub fn applies_to(&self, field_path: &[u8]) -> bool {
        self.parent_path.map_or(Some(field_path), |parent_path| strip_ancestor(field_path, parent_path))
            == Some(self.path)
    }

    /// Returns the constraint for a list in which those of `conjunct_count` other conjuncts precede it.
    pub fn borrow_in_later_group(&self, conjunct_count: usize) -> Constraint<'_> {
        let condition = match &self.condition {
            Condition::InComputed(values) => Condition::In(values),
            condition => condition.clone(),
        };
        Constraint { condition, group: self.group + conjunct_count, ..*self }
    }
}

pub(super) type Constraints<'a> = SmallVec<[Constraint<'a>; 4]>;

/// Constraints beyond the 63rd share a bit, which only makes the planner measure fewer plans.
#[inline]
pub(super) fn compute_constraint_bit(index: usize) -> u64 {
    1 << index.min(63)
}

/// Returns the comparisons in the `$expr` conjuncts, each with the index of its conjunct.
#[inline]
pub(super) fn evaluate_comparisons<'a>(
    conjuncts: &'a [Filter<'a>],
    scope: &Scope<'a>,
) -> Result<Vec<(usize, FieldComparison<'a>)>> {
    let mut comparisons = Vec::new();
    for (group, conjunct) in conjuncts.iter().enumerate() {
        if let Filter::Expression(expression) = conjunct {
            let mut collected = Vec::new();
            expression.collect_comparisons(scope, &mut collected)?;
            comparisons.extend(collected.into_iter().map(|comparison| (group, comparison)));
        }
    }
    Ok(comparisons)
}

#[inline]
pub(super) fn collect_constraints<'a>(
    conjuncts: &'a [Filter<'a>],
    comparisons: &'a [(usize, FieldComparison<'a>)],
    scope: &Scope<'_>,
    constraints: &mut Constraints<'a>,
) -> Result<()> {
    let mut add_constraint = |group, parent_path, path, condition: Option<Condition<'a>>, is_conjunct| {
        let Some(condition) = condition else { return Ok(()) };
        if constraints.spilled() {
            scope.environment.retain_memory(size_of::<Constraint<'_>>())?;
            scope.environment.charge_work(30)?;
        }
        constraints.push(Constraint { parent_path, path, condition, is_conjunct, group });
        Ok(()) as Result<()>
    };
    for (group, conjunct) in conjuncts.iter().enumerate() {
        match conjunct {
            Filter::Field(path, outer @ (Predicate::ElementFields(filter) | Predicate::ElementValue(filter))) => {
                for inner in filter.get_conjuncts() {
                    let Filter::Field(inner_path, predicate) = inner else { continue };
                    let (parent_path, path) = if matches!(outer, Predicate::ElementFields(_)) {
                        (Some(*path), inner_path)
                    } else {
                        (None, path)
                    };
                    add_constraint(group, parent_path, *path, convert_predicate(predicate), false)?;
                }
            }
            Filter::Field(path, predicate) => add_constraint(group, None, *path, convert_predicate(predicate), true)?,
            Filter::Not(negated) => {
                let branches =
                    if let Filter::Or(branches) = &**negated { branches } else { std::slice::from_ref(&**negated) };
                for branch in branches {
                    let Filter::Field(path, predicate) = branch else { continue };
                    add_constraint(group, None, *path, convert_negated_predicate(predicate), branches.len() == 1)?;
                }
            }
            _ => {}
        }
    }
    for (group, comparison) in comparisons {
        add_constraint(*group, None, comparison.path, convert_comparison(comparison, scope)?, false)?;
    }
    Ok(())
}

#[inline]
fn convert_predicate<'a>(predicate: &'a Predicate<'a>) -> Option<Condition<'a>> {
    Some(match *predicate {
        Predicate::Compare(Comparison::Equal, ref value) => Condition::In(std::slice::from_ref(value)),
        Predicate::Compare(_, Value::MinKey | Value::MaxKey) => return None,
        Predicate::Compare(comparison, value) if has_only_own_key(value) && !value.is_nan() => {
            Condition::Range(Bound { comparison, value, has_single_type: true })
        }
        Predicate::In(ref values) => Condition::In(values),
        Predicate::Regex(ref regex) if !regex.get_literal_prefix().is_empty() => Condition::Prefix(regex),
        Predicate::Type(types) if types.iter_examples().all(|value| value.as_array().is_none()) => {
            Condition::Types(types)
        }
        Predicate::Exists | Predicate::Type(_) => Condition::Exists,
        _ => return None,
    })
}

fn convert_negated_predicate<'a>(predicate: &'a Predicate<'a>) -> Option<Condition<'a>> {
    match convert_predicate(predicate)? {
        Condition::In(values) => Some(Condition::NotIn(values)),
        Condition::Range(bound) => Some(Condition::NotInRange(bound)),
        _ => matches!(predicate, Predicate::Exists).then_some(Condition::Missing),
    }
}

fn convert_comparison<'a>(comparison: &'a FieldComparison<'a>, scope: &Scope<'_>) -> Result<Option<Condition<'a>>> {
    let values: Vec<_> = match (comparison.comparison, comparison.value.as_value()) {
        (Some(Comparison::Equal), value) => vec![value],
        (Some(comparison), value) => {
            return Ok(has_only_own_key(value).then_some(Condition::Range(Bound {
                comparison,
                value,
                has_single_type: false,
            })));
        }
        (None, Value::Array(array)) => {
            // An element takes at least 3 bytes.
            scope.environment.retain_memory(size_of::<Value<'_>>() * array.as_bytes().len() / 3)?;
            scope.environment.charge_work(2 * array.as_bytes().len())?;
            array.iter_values().collect()
        }
        (None, _) => return Ok(None),
    };
    Ok(values.iter().all(|&value| has_only_own_key(value)).then_some(Condition::InComputed(values)))
}

/// Returns whether a multikey field equals `value` exactly if it has `value`'s key.
#[inline]
fn has_only_own_key(value: Value<'_>) -> bool {
    !value.is_nullish() && value.as_array().is_none()
}

/// Returns the other key that a multikey field can have if it equals `value`.
pub(super) fn find_alternative_key(value: Value<'_>) -> Option<Value<'_>> {
    (!has_only_own_key(value))
        .then(|| value.as_array().and_then(|array| array.iter_values().next()).unwrap_or(Value::Undefined))
}

/// The values of one index field that a plan reads.
#[derive(Clone, Copy)]
pub(super) enum FieldBounds<'a> {
    Unbounded,
    Points(&'a [Value<'a>]),
    /// The lower and the upper bound.
    Range([Option<&'a Bound<'a>>; 2]),
    Prefix(&'a Regex),
    Types(TypeSet),
    /// All keys but those of these values.
    Complement(&'a [Value<'a>]),
    /// All keys that do not satisfy the bound.
    Outside(&'a Bound<'a>),
}

impl FieldBounds<'_> {
    #[inline]
    pub fn is_broad(self) -> bool {
        match self {
            Self::Points(values) => matches!(values, [Value::Null]),
            Self::Range(sides) => {
                sides.iter().flatten().any(|bound| !bound.has_single_type) && sides.iter().any(Option::is_none)
            }
            Self::Types(_) | Self::Complement(_) | Self::Outside(_) => true,
            Self::Unbounded | Self::Prefix(_) => false,
        }
    }
}

/// What the constraints say about one index field.
pub(super) struct FieldAccess<'a> {
    pub bounds: FieldBounds<'a>,
    /// The number of conjuncts that every document within the bounds satisfies.
    pub satisfied_count: usize,
    /// The `compute_constraint_bit` of each constraint from which the bounds follow.
    pub used_constraints: u64,
    /// The field exists in every matching document.
    pub is_present: bool,
    /// The bounds come from an `$elemMatch` whose element has a single key.
    pub is_on_single_element: bool,
}

pub(super) struct FieldProperties<'a> {
    pub path: &'a [u8],
    pub is_multikey: bool,
    /// No path of the index leads through two arrays.
    pub has_flat_arrays: bool,
    pub is_sparse: bool,
    pub has_collation: bool,
    pub has_query_collation: bool,
}

/// Bounds, with the index of their constraint and whether they satisfy its conjunct.
type Choice<T> = Option<(T, usize, bool)>;

/// A multikey field is bounded only by the constraints of `array_group`.
#[inline]
pub(super) fn choose_field_access<'a>(
    constraints: &'a [Constraint<'a>],
    field: &FieldProperties<'_>,
    array_group: Option<usize>,
) -> FieldAccess<'a> {
    let is_comparable = |value: &Value<'_>| field.has_query_collation || !value.is_collatable();
    let (mut points, mut other): (Choice<&[Value<'_>]>, Choice<FieldBounds<'_>>) = (None, None);
    let mut range: [Choice<&Bound<'_>>; 2] = [None; 2];
    let (mut is_present, mut is_on_single_element) = (false, false);
    for (index, constraint) in constraints.iter().enumerate().filter(|entry| entry.1.applies_to(field.path)) {
        let has_null = |values: &[Value<'_>]| values.iter().any(|value| value.is_nullish());
        is_present |= match &constraint.condition {
            Condition::In(values) => !has_null(values),
            Condition::InComputed(_) => true,
            Condition::NotIn(values) => !field.is_multikey && has_null(values),
            Condition::Range(bound) => bound.has_single_type,
            Condition::Prefix(_) | Condition::Types(_) | Condition::Exists => true,
            Condition::Missing | Condition::NotInRange(_) => false,
        };
        if field.is_multikey && array_group != Some(constraint.group) {
            continue;
        }
        is_on_single_element = field.has_flat_arrays && constraint.parent_path.is_some();
        let is_exact = constraint.is_conjunct && !field.is_multikey;
        let (values, is_satisfied): (&[Value<'_>], _) = match &constraint.condition {
            Condition::In(values) => {
                let has_own_keys = || values.iter().all(|&value| has_only_own_key(value));
                (values, is_exact || (constraint.is_conjunct && has_own_keys()))
            }
            Condition::InComputed(values) => (values, false),
            // A field can be missing in an element of an array whose other keys are not null.
            Condition::Missing if !field.is_multikey || !field.path.contains(&b'.') => (&[Value::Null], false),
            // `$expr` compares an array as a whole.
            Condition::Range(bound) if is_comparable(&bound.value) && (bound.has_single_type || !field.is_multikey) => {
                // Different values of an array in the element can satisfy two comparisons.
                let can_intersect = !field.is_multikey || constraint.parent_path.is_none() || is_on_single_element;
                let side = usize::from(bound.comparison.accepts_ordering(Ordering::Less));
                let is_tighter = |(other, ..): (&Bound<'_>, _, _)| {
                    bound.comparison.accepts_ordering(compare_values(bound.value, other.value, None))
                };
                if (can_intersect || range.iter().all(Option::is_none)) && range[side].is_none_or(is_tighter) {
                    range[side] = Some((bound, index, constraint.is_conjunct));
                }
                continue;
            }
            condition => {
                let (bounds, is_satisfied) = match condition {
                    Condition::Prefix(regex) if !field.has_collation => (FieldBounds::Prefix(regex), false),
                    _ if other.is_some() => continue,
                    Condition::Types(types) => (FieldBounds::Types(*types), false),
                    // A scalar element has the key of null on a longer path, although it does not match null.
                    Condition::NotIn(values)
                        if values.iter().all(is_comparable) && !(field.is_multikey && has_null(values)) =>
                    {
                        (FieldBounds::Complement(values), is_exact)
                    }
                    Condition::NotInRange(bound) if is_comparable(&bound.value) => {
                        (FieldBounds::Outside(bound), is_exact)
                    }
                    _ => continue,
                };
                other = Some((bounds, index, is_satisfied));
                continue;
            }
        };
        // A document can be in a sparse index by one element, and match null by another, which has no entry.
        let is_incomplete = field.is_sparse && field.is_multikey && has_null(values);
        if !is_incomplete
            && values.iter().all(is_comparable)
            && points.is_none_or(|(other, ..)| values.len() < other.len())
        {
            points = Some((values, index, is_satisfied));
        }
    }
    let mut access = FieldAccess {
        bounds: FieldBounds::Unbounded,
        satisfied_count: 0,
        used_constraints: 0,
        is_present,
        is_on_single_element,
    };
    let mut use_constraint = |bounds, index, is_satisfied| {
        access.bounds = bounds;
        access.satisfied_count += usize::from(is_satisfied);
        access.used_constraints |= compute_constraint_bit(index);
    };
    match (points, range, other) {
        (Some((values, index, is_satisfied)), ..) => use_constraint(FieldBounds::Points(values), index, is_satisfied),
        (None, [None, None], Some((bounds, index, is_satisfied))) => use_constraint(bounds, index, is_satisfied),
        _ => {
            let bounds = FieldBounds::Range(range.map(|side| side.map(|(bound, ..)| bound)));
            range
                .into_iter()
                .flatten()
                .for_each(|(_, index, is_satisfied)| use_constraint(bounds, index, is_satisfied));
        }
    }
    access
}
