//! Parses query filters.

use std::sync::Arc;

use super::{Filter, Predicate};
use crate::path::is_reference_field;
use crate::regex::split_regex;
use crate::value::TYPE_NAMES;
use crate::{
    Comparison, Document, Expression, GeoCondition, JsonSchema, NearQuery, Regex, Result, Scope, TextQuery, Value,
    to_text,
};

/// A set of BSON element types.
#[derive(Clone, Copy)]
pub struct TypeSet(u32);

impl TypeSet {
    const NUMBERS: Self = Self((1 << 0x01) | (1 << 0x10) | (1 << 0x12) | (1 << 0x13));

    fn from_element_type(element_type: u8) -> Self {
        // MaxKey (127) and MinKey (255) map to bits 20 and 21.
        Self(1 << if element_type < 20 { element_type } else { 20 + element_type / 128 })
    }

    /// Parses type names and numbers.
    pub(crate) fn parse<'a>(types: impl Iterator<Item = Value<'a>>, scope: &Scope<'_>) -> Result<Self> {
        let mut mask = 0;
        for value in types {
            scope.environment.charge_work(100)?;
            let (name, number) = (value.as_str(), value.to_exact_integer());
            let entry = TYPE_NAMES.iter().find(|entry| name == Some(entry.1) || number == Some((entry.0 as i8).into()));
            mask |= match entry {
                Some(&(element_type, _)) => Self::from_element_type(element_type).0,
                None if name == Some("number") => Self::NUMBERS.0,
                None if name.is_some() || value.is_number() => fail!(BadValue, "unknown BSON type {value}"),
                None => fail!(TypeMismatch, "a BSON type must be a number or a string, but is {value}"),
            };
        }
        Ok(Self(mask))
    }

    pub(crate) fn contains(self, value: Value<'_>) -> bool {
        Self::from_element_type(value.get_element_type()).is_subset(self)
    }

    /// Returns an arbitrary value of each type in the set.
    pub fn iter_examples(self) -> impl Iterator<Item = Value<'static>> {
        TYPE_NAMES.iter().map(|entry| Value::decode(entry.0, &[])).filter(move |&value| self.contains(value))
    }

    pub(super) fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    /// Returns whether the set has the type of every value that a comparison with `value` can match.
    pub(super) fn contains_all_comparable(self, value: Value<'_>) -> bool {
        match value {
            Value::String(text) | Value::Symbol(text) => {
                self.contains(Value::String(text)) && self.contains(Value::Symbol(text))
            }
            _ if value.is_number() => Self::NUMBERS.is_subset(self),
            _ => !value.is_nullish() && self.contains(value),
        }
    }
}

/// Returns whether `document` starts with an operator that applies to a path, such as `$gt` and unlike `$or`.
pub(crate) fn is_path_operator(document: Document<'_>) -> bool {
    is_operator_document(document)
        && !matches!(
            document.iter().next(),
            Some((
                b"$and"
                    | b"$or"
                    | b"$nor"
                    | b"$expr"
                    | b"$jsonSchema"
                    | b"$where"
                    | b"$comment"
                    | b"$alwaysTrue"
                    | b"$alwaysFalse",
                _
            ))
        )
}

#[inline]
fn is_operator_document(document: Document<'_>) -> bool {
    document.starts_with_operator() && !document.iter_elements().take(1).any(|element| is_reference_field(element.name))
}

struct Permissions {
    allows_expression: bool,
    /// It becomes false with the first `$text`, `$near` or `$nearSphere`.
    allows_search: bool,
}

impl<'a> Filter<'a> {
    /// Parses a filter that no text index serves, such as a validator.
    pub fn parse(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        Self::parse_document(specification, &mut Permissions { allows_expression: true, allows_search: false }, scope)
    }

    /// Parses a filter that selects the documents of a collection.
    #[inline]
    pub fn parse_query(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        Self::parse_document(specification, &mut Permissions { allows_expression: true, allows_search: true }, scope)
    }

    /// Parses a filter on an array element.
    pub(crate) fn parse_nested(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        Self::parse_document(specification, &mut Permissions { allows_expression: false, allows_search: false }, scope)
    }

    fn parse_document(specification: Document<'a>, permissions: &mut Permissions, scope: &Scope<'_>) -> Result<Self> {
        let mut conjunction = Self::default();
        for (name, value) in specification.iter() {
            conjunction.add_conjunct(match name {
                [b'$', ..] if !is_reference_field(name) => {
                    Self::parse_pathless(to_text(name), value, permissions, scope)?
                }
                _ if permissions.allows_search
                    && let Some(query) = NearQuery::parse_operators(name, value)? =>
                {
                    permissions.allows_search = false;
                    Self::Near(Arc::new(query))
                }
                _ => Self::parse_field(name, value, scope)?,
            });
        }
        Ok(conjunction)
    }

    /// A conjunction of one filter is that filter, so the most common filters need no allocation.
    #[inline]
    pub(crate) fn add_conjunct(&mut self, filter: Self) {
        match (&mut *self, filter) {
            (Self::And(filters), filter) if filters.is_empty() => *self = filter,
            (_, Self::And(others)) => others.into_iter().for_each(|other| self.add_conjunct(other)),
            (Self::And(filters), filter) => filters.push(filter),
            (_, filter) => *self = Self::And(vec![std::mem::take(self), filter]),
        }
    }

    fn build_disjunction(mut filters: Vec<Self>) -> Self {
        if filters.len() == 1 { filters.remove(0) } else { Self::Or(filters) }
    }

    fn negate(self) -> Self {
        Self::Not(Box::new(self))
    }

    fn parse_pathless(
        operator: &str,
        operand: Value<'a>,
        permissions: &mut Permissions,
        scope: &Scope<'_>,
    ) -> Result<Self> {
        scope.environment.charge_work(30)?;
        Ok(match operator {
            "$and" | "$or" | "$nor" => {
                let mut filters = Vec::new();
                for branch in operand.as_array().unwrap_or_default().iter_values() {
                    let Value::Document(branch) = branch else { fail!(BadValue, "{operator} entries must be objects") };
                    scope.environment.charge_syntax_node()?;
                    let filter = Self::parse_document(branch, permissions, scope)?;
                    // Each enclosing `$and` moves the conjuncts again.
                    scope.environment.charge_work(10 * filter.get_conjuncts().len())?;
                    filters.push(filter);
                }
                match operator {
                    _ if filters.is_empty() => fail!(BadValue, "{operator} must be a nonempty array"),
                    "$or" | "$nor" if filters.iter().any(|filter| filter.find_near_query().is_some()) => {
                        fail!(BadValue, "$near and $nearSphere are not supported in {operator}")
                    }
                    "$or" => Self::build_disjunction(filters),
                    "$nor" if filters.iter().any(|filter| filter.find_text_query().is_some()) => {
                        fail!(BadValue, "$text is not allowed in $nor")
                    }
                    "$nor" => Self::build_disjunction(filters).negate(),
                    _ => filters.into_iter().fold(Self::default(), |mut conjunction, filter| {
                        conjunction.add_conjunct(filter);
                        conjunction
                    }),
                }
            }
            "$expr" if permissions.allows_expression => Self::Expression(Box::new(Expression::parse(operand, scope)?)),
            "$expr" => fail!(BadValue, "$expr can only be applied to the top-level document"),
            "$jsonSchema" => Self::Schema(Arc::new(JsonSchema::parse(operand.require_document(operator)?, scope)?)),
            "$alwaysTrue" | "$alwaysFalse"
                if operand.to_exact_integer() != Some(1) && !scope.environment.is_parsing_stored_definitions() =>
            {
                fail!(FailedToParse, "{operator} must be 1, but is {operand}")
            }
            "$comment" | "$alwaysTrue" => Self::default(),
            "$alwaysFalse" => Self::Or(Vec::new()),
            "$text" if std::mem::take(&mut permissions.allows_search) => Self::Text(TextQuery::parse(operand)?),
            "$text" => fail!(BadValue, "$text is allowed only once, and only on the top-level document of a query"),
            "$where" | "$sampleRate" => fail!(NotImplemented, "query operator {operator} is not supported"),
            _ => fail!(BadValue, "unknown top level operator: {operator}"),
        })
    }

    /// Parses `{path: condition}`.
    #[inline]
    pub(crate) fn parse_field(path: &'a [u8], condition: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        scope.environment.charge_syntax_node()?;
        match condition {
            Value::Document(operators) if is_operator_document(operators) => {
                Self::parse_operators(path, operators, scope)
            }
            Value::Regex(_) => Ok(Self::Field(path, parse_regex(condition, Value::Missing, scope)?)),
            _ => Ok(Self::Field(path, parse_comparison(Comparison::Equal, condition)?)),
        }
    }

    fn parse_operators(path: &'a [u8], operators: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let mut conjunction = Self::default();
        let (pattern, options) = (operators.get("$regex"), operators.get("$options"));
        for (operator, operand) in operators.iter() {
            scope.environment.charge_syntax_node()?;
            conjunction.add_conjunct(match (Comparison::from_operator(operator), operator) {
                (Some(comparison), _) => Self::Field(path, parse_comparison(comparison, operand)?),
                (_, b"$regex") => Self::Field(path, parse_regex(operand, options, scope)?),
                (_, b"$options") if pattern.is_missing() => fail!(BadValue, "$options needs a $regex"),
                (_, b"$options") => continue,
                _ => Self::parse_operator(path, to_text(operator), operand, scope)?,
            });
        }
        Ok(conjunction)
    }

    fn parse_operator(path: &'a [u8], operator: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let build_operand_error =
            |expected: &str| build_error!(BadValue, "{operator} needs {expected}, but got {operand}");
        let get_array = || operand.as_array().ok_or_else(|| build_operand_error("an array"));
        let predicate = match (operator, operand) {
            ("$ne", Value::Regex(_)) => return Err(build_operand_error("a value other than a regular expression")),
            ("$ne", _) => return Ok(Self::Field(path, parse_comparison(Comparison::Equal, operand)?).negate()),
            ("$in", _) => return Self::parse_membership(path, get_array()?, scope),
            ("$nin", _) => return Ok(Self::parse_membership(path, get_array()?, scope)?.negate()),
            ("$all", _) => return Self::parse_all(path, get_array()?, scope),
            ("$not", Value::Regex(_)) => return Ok(Self::parse_field(path, operand, scope)?.negate()),
            ("$not", Value::Document(operators)) if !operators.is_empty() => {
                return Ok(Self::parse_operators(path, operators, scope)?.negate());
            }
            ("$not", _) => return Err(build_operand_error("a regular expression or a nonempty object")),
            ("$exists", _) if operand.is_truthy() => Predicate::Exists,
            ("$exists", _) => return Ok(Self::Field(path, Predicate::Exists).negate()),
            ("$type", Value::Array(Document::EMPTY)) => fail!(FailedToParse, "$type must match at least one type"),
            ("$type", _) => Predicate::Type(TypeSet::parse(operand.iter_flattened(), scope)?),
            ("$size", _) => match operand.to_exact_integer() {
                Some(size @ 0..=0x7FFF_FFFF) => Predicate::Size(size as usize),
                _ => return Err(build_operand_error("a non-negative 32-bit integer")),
            },
            ("$mod", _) => {
                match get_array()?.iter_values().take(3).map(Value::to_truncated_integer).collect::<Vec<_>>()[..] {
                    [Some(divisor), Some(remainder)] if divisor != 0 => Predicate::Modulo { divisor, remainder },
                    _ => return Err(build_operand_error("a nonzero divisor and a remainder")),
                }
            }
            ("$elemMatch", Value::Document(operators)) if is_path_operator(operators) => {
                Predicate::ElementValue(Box::new(Self::parse_operators(b"", operators, scope)?))
            }
            ("$elemMatch", Value::Document(filter)) => {
                Predicate::ElementFields(Box::new(Self::parse_nested(filter, scope)?))
            }
            ("$elemMatch", _) => return Err(build_operand_error("an object")),
            ("$bitsAllSet" | "$bitsAllClear" | "$bitsAnySet" | "$bitsAnyClear", _) => {
                scope.environment.prepare_copy(8 * operand.get_payload_bytes())?;
                let positions =
                    parse_bit_positions(operand).ok_or_else(|| build_operand_error("a bit mask or bit positions"))?;
                scope.environment.retain_memory(size_of_val(&positions[..]))?;
                scope.environment.charge_work(2 * positions.len())?;
                let (expected_bit, needs_all) = (operator.ends_with("Set"), operator.starts_with("$bitsAll"));
                Predicate::Bits { positions, expected_bit, needs_all }
            }
            ("$geoWithin" | "$geoIntersects" | "$within", _) => {
                Predicate::Geo(Arc::new(GeoCondition::parse(operator, operand, scope.environment)?))
            }
            ("$near" | "$nearSphere", _) => {
                fail!(
                    BadValue,
                    "{operator} is allowed only once, without $text, and only on the top-level document of a query"
                )
            }
            _ => fail!(BadValue, "unknown operator: {operator}"),
        };
        Ok(Self::Field(path, predicate))
    }

    fn parse_membership(path: &'a [u8], candidates: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let (mut values, mut branches) = (Vec::new(), Vec::new());
        for candidate in candidates.iter_values() {
            scope.environment.charge_retained_value()?;
            match candidate {
                Value::Regex(_) => branches.push(Self::parse_field(path, candidate, scope)?),
                Value::Document(document) if is_operator_document(document) => {
                    fail!(BadValue, "cannot nest $ under $in")
                }
                Value::Undefined => fail!(BadValue, "$in cannot contain undefined"),
                _ => values.push(candidate),
            }
        }
        if !values.is_empty() || branches.is_empty() {
            branches.push(Self::build_membership(path, values, scope)?);
        }
        Ok(Self::build_disjunction(branches))
    }

    /// Builds a filter that matches if `path` equals any of `values`.
    pub(crate) fn build_membership(path: &'a [u8], mut values: Vec<Value<'a>>, scope: &Scope<'_>) -> Result<Self> {
        if values.len() > 1 {
            scope.environment.merge_runs(&mut values, 1, |&left, &right| scope.compare_values(left, right))?;
            let mut distinct_count = 1;
            for index in 1..values.len() {
                if scope.compare_values(values[index], values[distinct_count - 1])?.is_ne() {
                    values[distinct_count] = values[index];
                    distinct_count += 1;
                }
            }
            values.truncate(distinct_count);
        }
        Ok(match values[..] {
            [value] => Self::Field(path, Predicate::Compare(Comparison::Equal, value)),
            _ => Self::Field(path, Predicate::In(values)),
        })
    }

    fn parse_all(path: &'a [u8], conditions: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let get_operator = |condition: Value<'a>| {
            condition
                .as_document()
                .filter(|&document| is_operator_document(document))?
                .iter()
                .next()
                .map(|field| field.0)
        };
        let Some(first_operator) = conditions.iter_values().next().map(get_operator) else {
            return Ok(Self::Or(Vec::new()));
        };
        let mut conjunction = Self::default();
        for condition in conditions.iter_values() {
            if get_operator(condition) != first_operator || !matches!(first_operator, None | Some(b"$elemMatch")) {
                fail!(BadValue, "$all needs either only values or only $elemMatch conditions, but got {condition}");
            }
            conjunction.add_conjunct(Self::parse_field(path, condition, scope)?);
        }
        Ok(conjunction)
    }
}

#[inline]
fn parse_comparison(comparison: Comparison, operand: Value<'_>) -> Result<Predicate<'_>> {
    match operand {
        Value::Undefined => fail!(BadValue, "cannot compare to undefined"),
        Value::Regex(_) if comparison != Comparison::Equal => {
            fail!(BadValue, "a regular expression cannot be the operand of a range operator")
        }
        _ => Ok(Predicate::Compare(comparison, operand)),
    }
}

fn parse_regex<'a>(regex: Value<'_>, options: Value<'_>, scope: &Scope<'_>) -> Result<Predicate<'a>> {
    let (pattern, inline_options) = match regex {
        Value::String(pattern) => (pattern, &b""[..]),
        Value::Regex(source) => split_regex(source),
        _ => fail!(BadValue, "$regex must be a string or a regular expression, but is {regex}"),
    };
    let options = match options {
        Value::Missing | Value::String(b"") => inline_options,
        Value::String(options) if inline_options.is_empty() => options,
        Value::String(_) => fail!(51075, "options set in both $regex and $options"),
        _ => fail!(BadValue, "$options must be a string, but is {options}"),
    };
    Ok(Predicate::Regex(Regex::compile_retained(pattern, options, scope.environment)?))
}

fn parse_bit_positions(operand: Value<'_>) -> Option<Vec<u32>> {
    const MAX_MASK_BYTES: usize = 1024;
    let list_set_bits = |mask: &[u8]| {
        (0..mask.len() as u32 * 8)
            .filter(|position| mask[*position as usize / 8] & (1 << (position % 8)) != 0)
            .collect()
    };
    match operand {
        Value::Array(positions) => positions
            .iter_values()
            .map(|position| i32::try_from(position.to_exact_integer()?).ok()?.try_into().ok())
            .collect(),
        Value::Binary(_, mask) => (mask.len() <= MAX_MASK_BYTES).then(|| list_set_bits(mask)),
        _ => operand.to_exact_integer().filter(|&mask| mask >= 0).map(|mask| list_set_bits(&mask.to_le_bytes())),
    }
}
