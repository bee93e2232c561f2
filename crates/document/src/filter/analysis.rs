//! What the pipeline optimizer needs to know about a filter.

use super::{Filter, Predicate, try_all};
use crate::required_fields::PathVisitor;
use crate::{Result, Scope};

impl<'a> Filter<'a> {
    /// Returns whether the filter has no condition.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.get_conjuncts().is_empty()
    }

    pub(crate) fn into_conjuncts(self) -> Vec<Self> {
        if let Self::And(filters) = self { filters } else { vec![self] }
    }

    /// Returns whether `test` accepts every condition that is no logical operator.
    fn test_leaves(&self, test: &mut dyn FnMut(&Self) -> Result<bool>) -> Result<bool> {
        match self {
            Self::And(filters) | Self::Or(filters) => try_all(filters, |filter| filter.test_leaves(test)),
            Self::Not(filter) => filter.test_leaves(test),
            _ => test(self),
        }
    }

    fn has_only_leaves(&self, is_accepted: impl Fn(&Self) -> bool) -> bool {
        matches!(self.test_leaves(&mut |leaf| Ok(is_accepted(leaf))), Ok(true))
    }

    /// Estimates the memory of a copy.
    pub(crate) fn measure_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::And(filters) | Self::Or(filters) => filters.iter().map(Self::measure_bytes).sum(),
                Self::Not(filter)
                | Self::Field(_, Predicate::ElementFields(filter) | Predicate::ElementValue(filter)) => {
                    filter.measure_bytes()
                }
                Self::Field(_, Predicate::In(values)) => size_of_val(&values[..]),
                Self::Field(_, Predicate::Bits { positions, .. }) => size_of_val(&positions[..]),
                Self::Expression(expression) => size_of::<Self>() * expression.count_nodes(),
                _ => 0,
            }
    }

    /// Returns a copy, which counts toward the memory limit until the enclosing `Environment::run_scoped` returns.
    pub(crate) fn clone_retained(&self, scope: &Scope<'_>) -> Result<Self> {
        let size_bytes = self.measure_bytes();
        scope.environment.retain_memory(size_bytes)?;
        scope.environment.charge_work(size_bytes).map(|()| self.clone())
    }

    /// Returns whether matching fails for no document, within the statement's limits.
    pub(crate) fn is_infallible(&self) -> bool {
        self.has_only_leaves(|leaf| !matches!(leaf, Self::Expression(expression) if !expression.is_infallible()))
    }

    /// Returns whether the filter treats equal values alike, such as `1` and `1.0`, or null and a missing field.
    pub(crate) fn has_only_comparisons(&self) -> bool {
        self.has_only_leaves(|leaf| matches!(leaf, Self::Field(_, Predicate::Compare(..) | Predicate::In(_))))
    }

    /// Returns true if the variables and the visited paths determine the result, and `visit` has accepted all of them.
    pub(crate) fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        self.test_leaves(&mut |leaf| match leaf {
            Self::Field(path, _) => scope.environment.charge_work(100 + 4 * path.len()).and_then(|()| visit(path)),
            Self::Expression(expression) => expression.visit_paths(visit, scope),
            _ => Ok(false),
        })
    }

    /// Replaces all paths and returns true, if `find_source` has a replacement for each. Otherwise it changes nothing.
    pub(crate) fn rename_paths(
        &mut self,
        find_source: &dyn Fn(&[u8]) -> Option<&'a [u8]>,
        scope: &Scope<'_>,
    ) -> Result<bool> {
        let is_renamable = self.test_leaves(&mut |leaf| {
            scope.environment.charge_work(500)?;
            Ok(matches!(leaf, Self::Field(path, _) if find_source(path).is_some()))
        })?;
        if is_renamable {
            self.replace_paths(find_source);
        }
        Ok(is_renamable)
    }

    fn replace_paths(&mut self, find_source: &dyn Fn(&[u8]) -> Option<&'a [u8]>) {
        match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter_mut().for_each(|filter| filter.replace_paths(find_source))
            }
            Self::Not(filter) => filter.replace_paths(find_source),
            Self::Field(path, _) => *path = find_source(path).unwrap_or(path),
            _ => {}
        }
    }
}
