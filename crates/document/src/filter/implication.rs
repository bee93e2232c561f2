//! Proves that one filter selects a subset of another, which lets a query use a partial index.

use std::cmp::Ordering;

use super::{Filter, Predicate, try_all, try_any};
use crate::{Comparison, Result, Scope, Value};

impl Filter<'_> {
    /// Returns whether a partial index may use this filter.
    pub fn is_valid_for_partial_index(&self) -> bool {
        use Predicate::*;
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter().all(Self::is_valid_for_partial_index),
            Self::Field(_, predicate) => matches!(predicate, Compare(..) | In(_) | Exists | Type(_)),
            _ => false,
        }
    }

    /// Returns true only if every document that matches `self` matches `other`. `scope` is that of `other`.
    pub fn implies_filter(&self, other: &Filter<'_>, has_same_collation: bool, scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(10)?;
        let implies = |left: &Filter<'_>, right: &Filter<'_>| left.implies_filter(right, has_same_collation, scope);
        match (self, other) {
            (_, Filter::And(others)) => try_all(others, |other| implies(self, other)),
            (Self::Or(filters), _) => try_all(filters, |filter| implies(filter, other)),
            (_, Filter::Or(others)) if try_any(others, |other| implies(self, other))? => Ok(true),
            (Self::And(filters), _) => try_any(filters, |filter| implies(filter, other)),
            (Self::Field(path, predicate), Filter::Field(other_path, other))
                if scope.environment.charge_work(path.len() / 16).map(|()| path == other_path)? =>
            {
                predicate.implies_predicate(other, has_same_collation, scope)
            }
            _ => Ok(false),
        }
    }
}

impl Predicate<'_> {
    fn implies_predicate(&self, other: &Predicate<'_>, has_same_collation: bool, scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(10)?;
        Ok(match (self, other) {
            (Self::In(values), _) => try_all(values, |&value| {
                Predicate::Compare(Comparison::Equal, value).implies_predicate(other, has_same_collation, scope)
            })?,
            (_, Predicate::Exists) => !self.matches_value(Value::Missing, scope)?,
            (Self::Type(types), Predicate::Type(other_types)) => types.is_subset(*other_types),
            (Self::Compare(_, Value::MinKey | Value::MaxKey), _) => false,
            (Self::Compare(_, value), Predicate::Type(types)) => types.contains_all_comparable(*value),
            (Self::Compare(_, value), _) if value.is_collatable() && !has_same_collation => false,
            (Self::Compare(Comparison::Equal, value), _) => other.matches_value(*value, scope)?,
            (Self::Compare(comparison, value), Predicate::Compare(other_comparison, other_value)) => {
                let has_same_direction = [Ordering::Less, Ordering::Greater].iter().any(|&ordering| {
                    comparison.accepts_ordering(ordering) && other_comparison.accepts_ordering(ordering)
                });
                (has_same_direction && other.matches_value(*value, scope)?)
                    || (comparison == other_comparison && scope.compare_values(*value, *other_value)?.is_eq())
            }
            _ => false,
        })
    }
}
