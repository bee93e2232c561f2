//! Finds the array element that the positional operator `$` stands for.
//!
//! It is the first element that satisfies all conditions on that array. If only different elements satisfy them, the
//! condition that MongoDB evaluates last decides.

use super::{Filter, Predicate, try_all, try_any};
use crate::path::{follow_path, strip_ancestor};
use crate::{Comparison, Document, Result, Scope, Value};

/// A condition's rank and path. For `$elemMatch`, then whether it has a single condition, and its first condition.
type EvaluationOrder<'a> = ((u8, &'a [u8]), bool, Option<(u8, &'a [u8])>);

impl Filter<'_> {
    /// Returns the index that `$` stands for in the array at `array_path` of `document`, which has matched the filter.
    pub(crate) fn find_matched_position(
        &self,
        document: Document<'_>,
        (array_path, array): (&[u8], Document<'_>),
        scope: &Scope<'_>,
    ) -> Result<Option<usize>> {
        let search = PositionSearch { document, target: Some((array_path, array)), scope };
        // An index in an outer array says nothing about a nested one.
        if self.has_condition_on(array_path, scope)? || follow_path(document, array_path).1.is_some() {
            return search.find_position(self);
        }
        self.find_position_in_any_array(document, scope)
    }

    /// For a `$` on a path without a condition, such as an array that is parallel to the one in the filter.
    pub(crate) fn find_position_in_any_array(
        &self,
        document: Document<'_>,
        scope: &Scope<'_>,
    ) -> Result<Option<usize>> {
        PositionSearch { document, target: None, scope }.find_position(self)
    }

    fn has_condition_on(&self, array_path: &[u8], scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(5 + array_path.len() / 32)?;
        match self {
            Self::Field(path, _) => Ok(find_element_path(path, array_path).is_some()),
            Self::And(filters) | Self::Or(filters) => {
                try_any(filters, |filter| filter.has_condition_on(array_path, scope))
            }
            Self::Not(filter) => filter.has_condition_on(array_path, scope),
            Self::Expression(_) | Self::Schema(_) | Self::Text(_) | Self::Near(_) => Ok(false),
        }
    }

    /// Returns the key by which MongoDB sorts conjuncts, or `None` for one in which it records no position.
    fn get_evaluation_order(&self) -> Option<EvaluationOrder<'_>> {
        match self {
            Self::Field(path, predicate) => {
                let conditions = match predicate {
                    Predicate::ElementFields(filter) | Predicate::ElementValue(filter) => filter.get_conjuncts(),
                    _ => &[],
                };
                let orders = conditions.iter().filter_map(|condition| match condition {
                    Self::Field(path, predicate) => Some((predicate.get_evaluation_rank(), *path)),
                    _ => None,
                });
                let is_conjunction = conditions.len() > 1 && matches!(predicate, Predicate::ElementFields(_));
                Some(((predicate.get_evaluation_rank(), path), !is_conjunction, orders.min()))
            }
            // MongoDB rewrites an `$or` of values and patterns on one path as `$in`.
            Self::Or(branches) => {
                let Self::Field(path, _) = branches.first()? else { return None };
                let is_member = |branch: &Self| {
                    use Predicate::{Compare, In, Regex};
                    matches!(branch, Self::Field(other, Compare(Comparison::Equal, _) | In(_) | Regex(_)) if other == path)
                };
                branches
                    .iter()
                    .all(is_member)
                    .then(|| ((Predicate::In(Vec::new()).get_evaluation_rank(), *path), true, None))
            }
            _ => None,
        }
    }
}

impl Predicate<'_> {
    fn get_evaluation_rank(&self) -> u8 {
        match self {
            Self::ElementFields(_) => 0,
            Self::ElementValue(_) => 1,
            Self::Size(_) => 2,
            Self::Compare(Comparison::LessOrEqual, _) => 4,
            Self::Compare(Comparison::Less, _) => 5,
            Self::Compare(Comparison::Greater, _) => 6,
            Self::Compare(Comparison::GreaterOrEqual, _) => 7,
            Self::Compare(..) => 3,
            Self::Regex(_) => 8,
            Self::Modulo { .. } => 9,
            Self::Exists => 10,
            Self::In(_) => 11,
            Self::Bits { expected_bit, needs_all, .. } => 12 + 2 * u8::from(!needs_all) + u8::from(!expected_bit),
            Self::Type(_) => 16,
            Self::Geo(_) => 17,
        }
    }
}

/// If `path` leads to or through `array_path`, returns its part inside an element.
fn find_element_path<'a>(path: &'a [u8], array_path: &[u8]) -> Option<Option<&'a [u8]>> {
    if path == array_path { Some(None) } else { strip_ancestor(path, array_path).map(Some) }
}

struct PositionSearch<'a> {
    document: Document<'a>,
    /// The path and the elements of the array whose conditions count. `None` stands for every array.
    target: Option<(&'a [u8], Document<'a>)>,
    scope: &'a Scope<'a>,
}

impl PositionSearch<'_> {
    fn find_position(&self, filter: &Filter<'_>) -> Result<Option<usize>> {
        self.scope.environment.charge_work(10)?;
        let mut position = None;
        match (filter, self.target) {
            (Filter::Field(path, predicate), None) => {
                predicate.match_path(self.document, path, self.scope, &mut position)?;
            }
            (Filter::Field(path, _), Some((array_path, _))) if find_element_path(path, array_path).is_some() => {
                position = self.find_first_element(&[filter])?;
            }
            (Filter::Or(branches), _) if self.target.is_some() || filter.get_evaluation_order().is_some() => {
                for branch in branches {
                    if let Some(index) = self.find_position(branch)?
                        && position.is_none_or(|lowest| index < lowest)
                        && branch.matches_document(self.document, self.scope)?
                    {
                        position = Some(index);
                    }
                }
            }
            (Filter::And(conjuncts), _) => {
                let (mut conditions, mut last_order) = (Vec::new(), None);
                for conjunct in conjuncts {
                    let Some(index) = self.find_position(conjunct)? else { continue };
                    conditions.push(conjunct);
                    let order = conjunct.get_evaluation_order();
                    if order >= last_order {
                        (last_order, position) = (order, Some(index));
                    }
                }
                if conditions.len() > 1 {
                    position = self.find_first_element(&conditions)?.or(position);
                }
            }
            _ => {}
        }
        Ok(position)
    }

    fn find_first_element(&self, conditions: &[&Filter<'_>]) -> Result<Option<usize>> {
        let (array_path, array) = self.target.unwrap_or_default();
        for (index, element) in array.iter_values().enumerate() {
            if try_all(conditions, |condition| self.matches_element(condition, array_path, element))? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns whether `filter` holds if only `element` may satisfy its conditions on the elements of `array_path`.
    fn matches_element(&self, filter: &Filter<'_>, array_path: &[u8], element: Value<'_>) -> Result<bool> {
        self.scope.environment.charge_work(10 + array_path.len() / 32)?;
        match filter {
            Filter::And(filters) => try_all(filters, |filter| self.matches_element(filter, array_path, element)),
            Filter::Or(filters) => try_any(filters, |filter| self.matches_element(filter, array_path, element)),
            Filter::Field(path, predicate) if let Some(element_path) = find_element_path(path, array_path) => {
                match element_path {
                    None => predicate.matches_element(element, self.scope),
                    Some(path) => {
                        try_any(element.as_document(), |child| predicate.match_path(child, path, self.scope, &mut None))
                    }
                }
            }
            _ => filter.matches_document(self.document, self.scope),
        }
    }
}
