//! Extracts from a filter the conditions that an index can serve, and chooses those for one field.

use hearthdb_document::path::strip_ancestor;
use hearthdb_document::{Comparison, Filter, Predicate, Regex, Scope, Value, compare_values};
use smallvec::SmallVec;

/// A condition that some value at a path satisfies in every document that matches the filter.
pub(super) struct Constraint<'a> {
    /// The path of the enclosing `$elemMatch`, if `path` is relative to it.
    parent_path: Option<&'a [u8]>,
    path: &'a [u8],
    condition: Condition<'a>,
    /// The condition is one of the filter's conjuncts, not merely implied by one.
    is_conjunct: bool,
}

enum Condition<'a> {
    Equal(Value<'a>),
    In(&'a [Value<'a>]),
    Range(Comparison, Value<'a>),
    Prefix(&'a Regex),
    Exists,
}

impl Constraint<'_> {
    /// Bounds the time that `choose_field_access` spends on the constraint.
    #[inline]
    pub fn estimate_work_ns(&self) -> usize {
        10 + match self.condition {
            Condition::In(values) => 3 * values.len(),
            // It is compared with another bound, and a decimal takes 24 bytes and a microsecond.
            Condition::Range(_, Value::Decimal(_)) => 1000,
            Condition::Range(_, Value::Document(bound)) => 40 * bound.as_bytes().len(),
            Condition::Range(_, value) => value.get_payload_bytes() / 16,
            _ => 0,
        }
    }
}

pub(super) type Constraints<'a> = SmallVec<[Constraint<'a>; 4]>;

#[inline]
pub(super) fn collect_constraints<'a>(
    conjuncts: &'a [Filter<'a>],
    scope: &Scope<'a>,
    constraints: &mut Constraints<'a>,
) {
    let mut add_constraint = |parent_path, path, condition: Option<Condition<'a>>, is_conjunct| {
        if let Some(condition) = condition {
            constraints.push(Constraint { parent_path, path, condition, is_conjunct });
        }
    };
    for conjunct in conjuncts {
        match conjunct {
            Filter::Field(path, outer @ (Predicate::ElementFields(filter) | Predicate::ElementValue(filter))) => {
                for inner in filter.get_conjuncts() {
                    let Filter::Field(inner_path, predicate) = inner else { continue };
                    match outer {
                        Predicate::ElementFields(_) => {
                            add_constraint(Some(*path), *inner_path, convert_predicate(predicate), false)
                        }
                        _ => add_constraint(None, *path, convert_predicate(predicate), false),
                    }
                }
            }
            Filter::Field(path, predicate) => add_constraint(None, *path, convert_predicate(predicate), true),
            Filter::Expression(expression) => expression.visit_equalities(scope, &mut |path, value| {
                add_constraint(None, path, has_only_own_key(value).then_some(Condition::Equal(value)), false)
            }),
            _ => {}
        }
    }
}

#[inline]
fn convert_predicate<'a>(predicate: &'a Predicate<'a>) -> Option<Condition<'a>> {
    Some(match *predicate {
        Predicate::Compare(Comparison::Equal, value) => Condition::Equal(value),
        Predicate::Compare(_, Value::MinKey | Value::MaxKey) => return None,
        Predicate::Compare(comparison, value) if has_only_own_key(value) && !value.is_nan() => {
            Condition::Range(comparison, value)
        }
        Predicate::In(ref values) => Condition::In(values),
        Predicate::Regex(ref regex) if !regex.get_literal_prefix().is_empty() => Condition::Prefix(regex),
        Predicate::Exists => Condition::Exists,
        _ => return None,
    })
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
    Range([Option<(Comparison, &'a Value<'a>)>; 2]),
    Prefix(&'a Regex),
}

/// What the constraints say about one index field.
pub(super) struct FieldAccess<'a> {
    pub bounds: FieldBounds<'a>,
    /// The number of conjuncts that every document within the bounds satisfies.
    pub satisfied_count: usize,
    /// The field exists in every matching document.
    pub is_present: bool,
}

pub(super) struct FieldProperties<'a> {
    pub path: &'a [u8],
    pub is_multikey: bool,
    pub is_sparse: bool,
    pub has_collation: bool,
    pub has_query_collation: bool,
}

#[inline]
pub(super) fn choose_field_access<'a>(
    constraints: &'a [Constraint<'a>],
    field: &FieldProperties<'_>,
) -> FieldAccess<'a> {
    let is_comparable = |value: &Value<'_>| field.has_query_collation || !value.is_collatable();
    let mut points: Option<(&[Value<'_>], bool)> = None;
    let mut range: [Option<(Comparison, &Value<'_>)>; 2] = [None; 2];
    let mut is_range_conjunct = [false; 2];
    let (mut bounds, mut is_present) = (FieldBounds::Unbounded, false);
    for constraint in constraints {
        let relative_path =
            constraint.parent_path.map_or(Some(field.path), |parent_path| strip_ancestor(field.path, parent_path));
        if relative_path != Some(constraint.path) {
            continue;
        }
        let values = match &constraint.condition {
            Condition::Equal(value) => std::slice::from_ref(value),
            Condition::In(values) => values,
            condition => {
                is_present = true;
                match *condition {
                    Condition::Prefix(regex) if !field.has_collation => bounds = FieldBounds::Prefix(regex),
                    // Different elements of an array can satisfy two comparisons, so they cannot be intersected.
                    Condition::Range(..) if field.is_multikey && range.iter().any(Option::is_some) => {}
                    Condition::Range(comparison, ref value) if is_comparable(value) => {
                        let side = usize::from(comparison.accepts_ordering(std::cmp::Ordering::Less));
                        if range[side]
                            .is_none_or(|(_, other)| comparison.accepts_ordering(compare_values(*value, *other, None)))
                        {
                            (range[side], is_range_conjunct[side]) =
                                (Some((comparison, value)), constraint.is_conjunct);
                        }
                    }
                    _ => {}
                }
                continue;
            }
        };
        let matches_missing = values.iter().any(|value| value.is_nullish());
        is_present |= !matches_missing;
        // A document can be in a sparse index by one element, and match null by another, which has no entry.
        if matches_missing && field.is_sparse && field.is_multikey {
            continue;
        }
        if values.iter().all(is_comparable) && points.is_none_or(|(other, _)| values.len() < other.len()) {
            let is_exact = !field.is_multikey || values.iter().all(|&value| has_only_own_key(value));
            points = Some((values, constraint.is_conjunct && is_exact));
        }
    }
    let (bounds, satisfied_count) = match (points, range) {
        (Some((values, is_satisfied)), _) => (FieldBounds::Points(values), usize::from(is_satisfied)),
        (None, [None, None]) => (bounds, 0),
        (None, _) => (FieldBounds::Range(range), is_range_conjunct.into_iter().map(usize::from).sum()),
    };
    FieldAccess { bounds, satisfied_count, is_present }
}
