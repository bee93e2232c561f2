//! Query filters, and how they match documents.
//!
//! A predicate on a path matches if it holds for any value that the path reaches. Arrays along the path are expanded
//! one level, a numeric component also selects an array element, and a path that ends early reaches `Missing`.

mod analysis;
mod implication;
mod parser;
mod position;

use std::sync::Arc;

use crate::path::split_path;
use crate::{
    Comparison, Document, Expression, GeoCondition, JsonSchema, NearQuery, Regex, Result, Scope, TextQuery, TextScore,
    Value,
};
pub use parser::TypeSet;
pub(crate) use parser::is_path_operator;

#[derive(Clone)]
pub enum Filter<'a> {
    /// Matches every document if it is empty. It never directly contains another `And`.
    And(Vec<Filter<'a>>),
    Or(Vec<Filter<'a>>),
    Not(Box<Filter<'a>>),
    Field(&'a [u8], Predicate<'a>),
    Expression(Box<Expression<'a>>),
    Schema(Arc<JsonSchema<'a>>),
    /// The scan evaluates it with its index, and leaves the result in `Environment::text_score`.
    Text(TextQuery<'a>),
    /// It is a conjunct of the whole filter. The plan has only documents that satisfy it.
    Near(Arc<NearQuery<'a>>),
}

#[derive(Clone)]
pub enum Predicate<'a> {
    Compare(Comparison, Value<'a>),
    /// The values are sorted and distinct.
    In(Vec<Value<'a>>),
    Regex(Arc<Regex>),
    Geo(Arc<GeoCondition>),
    Exists,
    Type(TypeSet),
    Size(usize),
    Modulo {
        divisor: i64,
        remainder: i64,
    },
    /// Tests that all, or any, of the bits at `positions` equal `expected_bit`.
    Bits {
        positions: Vec<u32>,
        expected_bit: bool,
        needs_all: bool,
    },
    /// `$elemMatch` with a filter on the fields of an element.
    ElementFields(Box<Filter<'a>>),
    /// `$elemMatch` with predicates on the element itself.
    ElementValue(Box<Filter<'a>>),
}

impl Default for Filter<'_> {
    fn default() -> Self {
        Self::And(Vec::new())
    }
}

impl<'a> Filter<'a> {
    /// Returns filters that must all match.
    #[inline]
    pub fn get_conjuncts(&self) -> &[Filter<'a>] {
        match self {
            Self::And(filters) => filters,
            _ => std::slice::from_ref(self),
        }
    }

    pub fn contains_expression(&self) -> bool {
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter().any(Self::contains_expression),
            Self::Not(filter) => filter.contains_expression(),
            _ => matches!(self, Self::Expression(_)),
        }
    }

    #[inline]
    pub fn find_text_query(&self) -> Option<&TextQuery<'a>> {
        match self {
            Self::Text(query) => Some(query),
            Self::And(filters) | Self::Or(filters) => filters.iter().find_map(Self::find_text_query),
            _ => None,
        }
    }

    #[inline]
    pub fn find_near_query(&self) -> Option<&NearQuery<'a>> {
        self.get_conjuncts()
            .iter()
            .find_map(|conjunct| if let Self::Near(query) = conjunct { Some(&**query) } else { None })
    }

    /// Returns whether only a scan of a collection can evaluate the filter.
    pub(crate) fn needs_index(&self) -> bool {
        self.find_text_query().is_some() || self.find_near_query().is_some()
    }

    pub fn matches_document(&self, document: Document<'_>, scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(3)?;
        match self {
            Self::Field(path, predicate) => predicate.match_path(document, path, scope, &mut None),
            Self::And(filters) => Ok(!Self::has_result(filters, false, document, scope)?),
            Self::Or(filters) => Self::has_result(filters, true, document, scope),
            Self::Not(filter) => Ok(!filter.matches_document(document, scope)?),
            Self::Expression(expression) => Ok(expression.evaluate(document, scope)?.as_value().is_truthy()),
            Self::Schema(schema) => Ok(schema.find_violation(document.into(), scope)?.is_none()),
            Self::Near(_) => Ok(true),
            Self::Text(_) => Ok(matches!(scope.environment.text_score.get(), TextScore::Matched(_))),
        }
    }

    /// Returns whether any of `filters` gives `expected`. MongoDB evaluates `$expr` after the other conditions, so its
    /// error counts only if none of them decides.
    #[inline]
    fn has_result(filters: &[Self], expected: bool, document: Document<'_>, scope: &Scope<'_>) -> Result<bool> {
        let is_decisive = |filter: &Self| Ok(filter.matches_document(document, scope)? == expected);
        let mut remaining = filters.iter();
        try_any(&mut remaining, is_decisive).or_else(|error| {
            let is_decided = try_any(remaining.filter(|filter| !filter.contains_expression()), is_decisive)?;
            if is_decided { Ok(true) } else { Err(error) }
        })
    }

    /// Applies the predicates to `value` itself, whatever their paths.
    pub(crate) fn matches_value(&self, value: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(3)?;
        match self {
            Self::Field(_, predicate) => predicate.matches_value(value, scope),
            Self::And(filters) => try_all(filters, |filter| filter.matches_value(value, scope)),
            Self::Or(filters) => try_any(filters, |filter| filter.matches_value(value, scope)),
            Self::Not(filter) => Ok(!filter.matches_value(value, scope)?),
            Self::Expression(_) | Self::Schema(_) | Self::Text(_) | Self::Near(_) => Ok(false),
        }
    }
}

#[inline]
pub(crate) fn try_any<T>(items: impl IntoIterator<Item = T>, mut test: impl FnMut(T) -> Result<bool>) -> Result<bool> {
    for item in items {
        if test(item)? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[inline]
pub(crate) fn try_all<T>(items: impl IntoIterator<Item = T>, mut test: impl FnMut(T) -> Result<bool>) -> Result<bool> {
    Ok(!try_any(items, |item| Ok(!test(item)?))?)
}

impl Predicate<'_> {
    fn match_path(
        &self,
        document: Document<'_>,
        path: &[u8],
        scope: &Scope<'_>,
        position: &mut Option<usize>,
    ) -> Result<bool> {
        scope.environment.charge_work(20 + document.as_bytes().len() / 32 + path.len() / 2)?;
        let (name, remaining_path) = split_path(path);
        match (document.get(name), remaining_path) {
            (Value::Array(array), None) => {
                if let Some(index) = self.find_element(array, scope)? {
                    *position = Some(index);
                    return Ok(true);
                }
                let is_element_match = matches!(self, Self::ElementFields(_) | Self::ElementValue(_));
                Ok(!is_element_match && self.matches_value(Value::Array(array), scope)?)
            }
            (value, None) => self.matches_value(value, scope),
            (Value::Document(child), Some(path)) => self.match_path(child, path, scope, position),
            (Value::Array(array), Some(path)) => self.match_inner_array(array, path, scope, position),
            (_, Some(_)) => self.matches_value(Value::Missing, scope),
        }
    }

    fn match_inner_array(
        &self,
        array: Document<'_>,
        path: &[u8],
        scope: &Scope<'_>,
        position: &mut Option<usize>,
    ) -> Result<bool> {
        scope.environment.charge_work(path.len() / 2)?;
        let (name, remaining_path) = split_path(path);
        for (index, (index_name, element)) in array.iter().enumerate() {
            scope.environment.charge_work(10 + index_name.len() / 8)?;
            if let Value::Document(child) = element
                && self.match_path(child, path, scope, position)?
            {
                *position = Some(index);
                return Ok(true);
            }
            let is_match = match (element, remaining_path) {
                _ if index_name != name => false,
                (_, None) => self.matches_value(element, scope)?,
                (Value::Document(child), Some(path)) => self.match_path(child, path, scope, position)?,
                (Value::Array(child), Some(path)) => self.match_inner_array(child, path, scope, position)?,
                _ => false,
            };
            if is_match {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the index of the first element of `array` that satisfies the predicate.
    pub(crate) fn find_element(&self, array: Document<'_>, scope: &Scope<'_>) -> Result<Option<usize>> {
        if matches!(self, Self::Size(_)) {
            return Ok(None);
        }
        for (index, element) in array.iter_values().enumerate() {
            scope.environment.charge_work(10)?;
            if self.matches_element(element, scope)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Applies the predicate to one element of the array at its path.
    #[inline]
    fn matches_element(&self, element: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
        match self {
            Self::Size(_) => Ok(false),
            Self::ElementValue(filter) => filter.matches_value(element, scope),
            Self::ElementFields(filter) => {
                try_any(element.as_container(), |child| filter.matches_document(child, scope))
            }
            _ => self.matches_value(element, scope),
        }
    }

    #[inline]
    fn matches_value(&self, value: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
        let Self::Compare(comparison, operand) = *self else { return self.matches_other_value(value, scope) };
        let value = if value.is_nullish() { Value::Null } else { value };
        let is_comparable = match operand {
            Value::MinKey | Value::MaxKey => true,
            _ => value.get_type_rank() == operand.get_type_rank() && value.is_nan() == operand.is_nan(),
        };
        Ok(is_comparable && comparison.accepts_ordering(scope.compare_values(value, operand)?))
    }

    fn matches_other_value(&self, value: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
        Ok(match (self, value) {
            (Self::In(values), _) => {
                let value = if value.is_nullish() { Value::Null } else { value };
                let candidate = values.get(scope.count_preceding(values, value, false)?);
                try_any(candidate, |&candidate| Ok(scope.compare_values(candidate, value)?.is_eq()))?
            }
            (Self::Regex(regex), Value::String(text) | Value::Symbol(text)) => {
                regex.is_match(text, scope.environment)?
            }
            (Self::Regex(regex), Value::Regex(source)) => regex.get_source() == source,
            (Self::Geo(condition), _) => condition.matches_value(value, scope)?,
            (Self::Exists, _) => !value.is_missing(),
            (Self::Type(types), _) => types.contains(value),
            (Self::Size(size), Value::Array(array)) => {
                let element_count = array.iter_elements().take(size + 1).count();
                scope.environment.charge_work(5 * element_count)?;
                element_count == *size
            }
            (Self::Modulo { divisor, remainder }, _) => {
                value.to_truncated_integer().is_some_and(|number| number.wrapping_rem(*divisor) == *remainder)
            }
            (Self::Bits { positions, expected_bit, needs_all }, _) => {
                scope.environment.charge_work(positions.len())?;
                let integer_bytes = value.to_exact_integer().map(i64::to_le_bytes);
                let (bytes, extension) = match (value, &integer_bytes) {
                    (Value::Binary(_, bytes), _) => (bytes, 0),
                    (_, Some(bytes)) => (&bytes[..], (bytes[7] as i8 >> 7) as u8),
                    _ => return Ok(false),
                };
                let has_expected_bit = |&position: &u32| {
                    let byte = bytes.get(position as usize / 8).unwrap_or(&extension);
                    (byte & (1 << (position % 8)) != 0) == *expected_bit
                };
                if *needs_all { positions.iter().all(has_expected_bit) } else { positions.iter().any(has_expected_bit) }
            }
            (Self::ElementFields(_) | Self::ElementValue(_), Value::Array(array)) => {
                self.find_element(array, scope)?.is_some()
            }
            _ => false,
        })
    }
}
