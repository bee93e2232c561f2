//! Aggregation expressions and their evaluation.
//!
//! Operators that bind variables or skip operands are variants of `Node`. All others are functions of evaluated
//! operands, listed in the tables of the submodules.

mod analysis;
mod array_offsets;
mod arrays;
mod conversion;
mod date_arithmetic;
mod date_format;
mod date_parser;
mod dates;
mod decimal_functions;
mod numbers;
mod objects;
mod operator;
mod parser;
mod strings;

use smallvec::SmallVec;

use crate::filter::{try_all, try_any};
use crate::path::split_path;
use crate::{ArrayBuilder, Comparison, CowValue, Document, OwnedValue, Result, Scope, Value, Variable, Writer};
pub use analysis::FieldComparison;
pub(crate) use array_offsets::{ArrayOffsets, RepeatedBytes};
pub(crate) use date_arithmetic::TimeUnit;
pub(crate) use objects::merge_fields;
use operator::{Call, Operator, Signature};
pub use parser::{VariableDefinitions, parse_named_arguments};

#[derive(Clone)]
pub struct Expression<'a>(Node<'a>);

#[derive(Clone)]
enum Node<'a> {
    Constant(Value<'a>),
    /// An optional argument that was not specified.
    Absent,
    /// An argument that its operator evaluates only if it needs it.
    Fallback(Box<Node<'a>>),
    Root,
    Now,
    Field(&'a [u8]),
    Variable {
        name: &'a [u8],
        path: Option<&'a [u8]>,
    },
    Object(Vec<(&'a [u8], Node<'a>)>),
    Array(Vec<Node<'a>>),
    Call(&'static Operator, Vec<Node<'a>>),
    Compare(Comparison, Box<[Node<'a>; 2]>),
    And(Vec<Node<'a>>),
    Or(Vec<Node<'a>>),
    IfNull(Vec<Node<'a>>),
    /// Pairs of a condition and a result, and the default.
    Switch(Vec<[Node<'a>; 2]>, Box<Node<'a>>),
    Let(VariableDefinitions<'a>, Box<Node<'a>>),
    /// The element's variable name; the input and the body.
    Map(&'a [u8], Box<[Node<'a>; 2]>),
    /// The element's variable name; the input, the condition and the limit.
    Filter(&'a [u8], Box<[Node<'a>; 3]>),
    /// The input, the initial value and the body.
    Reduce(Box<[Node<'a>; 3]>),
}

impl<'a> Expression<'a> {
    pub fn parse(specification: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        Node::parse(specification, scope).map(Self)
    }

    #[inline]
    pub fn evaluate<'v>(&'v self, root: Document<'v>, scope: &Scope<'v>) -> Result<CowValue<'v>> {
        self.0.evaluate_transient(root, scope)
    }

    /// Builds an object with a field for each path.
    pub(crate) fn from_paths(paths: Vec<&'a [u8]>) -> Self {
        Self(Node::Object(paths.into_iter().map(|path| (path, Node::Field(path))).collect()))
    }

    pub(crate) fn from_path(path: &'a [u8]) -> Self {
        Self(Node::Field(path))
    }
}

impl Node<'_> {
    /// Evaluates an operand, whose memory counts toward the limit until the enclosing operator has finished.
    #[inline]
    fn evaluate<'v>(&'v self, root: Document<'v>, scope: &Scope<'v>) -> Result<CowValue<'v>> {
        let value = self.evaluate_transient(root, scope)?;
        scope.environment.retain_memory(value.get_heap_bytes())?;
        Ok(value)
    }

    /// Evaluates a value that the caller drops, or accounts for, before it evaluates another.
    #[inline]
    fn evaluate_transient<'v>(&'v self, root: Document<'v>, scope: &Scope<'v>) -> Result<CowValue<'v>> {
        match self {
            Self::Constant(value) => scope.environment.charge_work(3).map(|()| CowValue::Borrowed(*value)),
            Self::Field(path) => select_path(root.into(), path, scope),
            Self::Variable { name, path: None } => Ok(scope.find_variable(name)?.unwrap_or_default().into()),
            _ => {
                scope.environment.charge_work(25)?;
                // Most nodes are calls, which need less of the stack than `evaluate_operator` prepares.
                let value = scope.environment.run_scoped(|| match self {
                    Self::Call(operator, operands) => call_operator(operator, operands, root, scope),
                    _ => self.evaluate_operator(root, scope),
                })?;
                if value.get_heap_bytes() > 0 {
                    scope.environment.check_computed_value(value.as_value())?;
                }
                Ok(value)
            }
        }
    }

    fn evaluate_condition(&self, root: Document<'_>, scope: &Scope<'_>) -> Result<bool> {
        Ok(self.evaluate_transient(root, scope)?.as_value().is_truthy())
    }

    fn evaluate_operator<'v>(&'v self, root: Document<'v>, scope: &Scope<'v>) -> Result<CowValue<'v>> {
        match self {
            Self::Constant(_) | Self::Field(_) | Self::Variable { path: None, .. } | Self::Call(..) => {
                self.evaluate_transient(root, scope)
            }
            Self::Absent | Self::Fallback(_) => Ok(CowValue::MISSING),
            Self::Root => Ok(root.into()),
            Self::Now => scope.environment.get_current_date().map(CowValue::from),
            Self::Variable { name, path: Some(path) } => {
                select_path(scope.find_variable(name)?.unwrap_or_default(), path, scope)
            }
            Self::Object(fields) => {
                let (mut writer, mut memory) = (Writer::default(), scope.environment.create_reservation());
                for (name, field) in fields {
                    let value = field.evaluate_transient(root, scope)?;
                    scope
                        .environment
                        .prepare_copy(name.len() + value.as_value().get_payload_bytes() + value.get_heap_bytes())?;
                    writer.append(name, value.as_value());
                    memory.resize(writer.get_size_bytes())?;
                }
                Ok(writer.into_value())
            }
            Self::Array(elements) => {
                build_array(elements, scope, |element| element.evaluate_transient(root, scope).map(Some))
            }
            Self::Compare(comparison, operands) => {
                let (left, right) = (operands[0].evaluate(root, scope)?, operands[1].evaluate(root, scope)?);
                Ok(comparison.accepts_ordering(scope.compare_values(left.as_value(), right.as_value())?).into())
            }
            Self::And(operands) => Ok(try_all(operands, |operand| operand.evaluate_condition(root, scope))?.into()),
            Self::Or(operands) => Ok(try_any(operands, |operand| operand.evaluate_condition(root, scope))?.into()),
            Self::IfNull(operands) => operands.iter().try_fold(CowValue::MISSING, |value, operand| {
                if value.as_value().is_nullish() { operand.evaluate_transient(root, scope) } else { Ok(value) }
            }),
            Self::Switch(branches, default) => {
                for [condition, result] in branches {
                    if condition.evaluate_condition(root, scope)? {
                        return result.evaluate_transient(root, scope);
                    }
                }
                if matches!(**default, Self::Absent) {
                    fail!(40066, "$switch found no matching branch, and has no default");
                }
                default.evaluate_transient(root, scope)
            }
            Self::Let(definitions, body) => {
                body.evaluate_with(&definitions.evaluate_retained(root, scope)?, root, scope)
            }
            Self::Map(name, operands) => operands[0].with_input_array(("$map", 16883), root, scope, |array, scope| {
                let mut results = ArrayBuilder::new(scope.environment);
                for element in array.iter_values() {
                    let variables = [(*name, element.into())];
                    results.push_computed(&operands[1].evaluate_transient(root, &scope.with_variables(&variables))?)?;
                }
                Ok(results.into_value())
            }),
            Self::Filter(name, operands) => {
                operands[0].with_input_array(("$filter", 28651), root, scope, |array, scope| {
                    let limit = operands[2].evaluate(root, scope)?;
                    let mut remaining_count = if array.is_empty() { 0 } else { parse_filter_limit(limit.as_value())? };
                    build_array(array.iter_values(), scope, |element| {
                        let variables = [(*name, element.into())];
                        let is_kept = remaining_count > 0
                            && operands[1].evaluate_condition(root, &scope.with_variables(&variables))?;
                        remaining_count -= i64::from(is_kept);
                        Ok(is_kept.then_some(element.into()))
                    })
                })
            }
            Self::Reduce(operands) => operands[0].with_input_array(("$reduce", 40080), root, scope, |array, scope| {
                let initial_value = scope.environment.convert_to_owned(operands[1].evaluate_transient(root, scope)?)?;
                array.iter_values().try_fold(initial_value, |value, element| {
                    let mut memory = scope.environment.create_reservation();
                    memory.grow(value.get_heap_bytes())?;
                    operands[2].evaluate_with(&[(b"value", value), (b"this", element.into())], root, scope)
                })
            }),
        }
    }

    fn evaluate_with(&self, variables: &[Variable<'_>], root: Document<'_>, scope: &Scope<'_>) -> Result<OwnedValue> {
        scope.environment.convert_to_owned(self.evaluate_transient(root, &scope.with_variables(variables))?)
    }

    /// Evaluates the node as the input of an array operator, whose result is null if the input is.
    fn with_input_array(
        &self,
        (operator_name, error_code): (&str, i32),
        root: Document<'_>,
        scope: &Scope<'_>,
        function: impl FnOnce(Document<'_>, &Scope<'_>) -> Result<OwnedValue>,
    ) -> Result<OwnedValue> {
        match self.evaluate(root, scope)?.as_value() {
            Value::Array(array) => function(array, &scope.with_array_offsets(&ArrayOffsets::default())),
            input if input.is_nullish() => Ok(CowValue::NULL),
            input => fail!((error_code), "the input of {operator_name} must be an array, but is {input}"),
        }
    }
}

fn parse_filter_limit(limit: Value<'_>) -> Result<i64> {
    match limit.to_exact_integer().filter(|&limit| i32::try_from(limit).is_ok()) {
        _ if limit.is_nullish() => Ok(i64::MAX),
        Some(limit @ 1..) => Ok(limit),
        number => {
            fail!((327391 + i32::from(number.is_some())), "$filter needs a positive 32-bit limit, but got {limit}")
        }
    }
}

/// Builds an array from the items for which `compute_element` returns a value.
fn build_array<'v, T>(
    items: impl IntoIterator<Item = T>,
    scope: &Scope<'_>,
    mut compute_element: impl FnMut(T) -> Result<Option<CowValue<'v>>>,
) -> Result<OwnedValue> {
    let mut array = ArrayBuilder::new(scope.environment);
    for item in items {
        scope.environment.charge_work(5)?;
        if let Some(element) = compute_element(item)? {
            array.push_computed(&element)?;
        }
    }
    Ok(array.into_value())
}

#[inline(never)]
fn call_operator(
    operator: &'static Operator,
    operands: &[Node<'_>],
    root: Document<'_>,
    scope: &Scope<'_>,
) -> Result<OwnedValue> {
    let mut values: SmallVec<[CowValue<'_>; 4]> = SmallVec::new();
    let mut payload_bytes = 0;
    for operand in operands {
        // Returning a value through several calls would take longer than finding it.
        match operand {
            Node::Constant(value) => values.push((*value).into()),
            Node::Variable { name, path: None } => values.push(scope.find_variable(name)?.unwrap_or_default().into()),
            Node::Field(path) if split_path(path).1.is_none() => values.push(find_field(root, path, scope)?.into()),
            _ => values.push(operand.evaluate(root, scope)?),
        }
        let value = &values[values.len() - 1];
        let is_last = matches!(operator.signature, Signature::UntilNull) && value.as_value().is_nullish();
        payload_bytes += match value.as_value() {
            // Decimal arithmetic takes about as long as processing this many bytes.
            Value::Decimal(_) => 1000,
            Value::Array(_) if values.len() == 1 && matches!(operator.signature, Signature::ArrayAccess(..)) => 20,
            value => 20 + value.get_payload_bytes(),
        };
        if is_last {
            break;
        }
    }
    // An operator whose time or result can exceed the size of its operands accounts for the excess itself.
    scope.environment.check_memory(payload_bytes)?;
    scope.environment.charge_work(payload_bytes / 2)?;
    (operator.function)(&Call { name: operator.name, operands, values: &values, root, scope })
}

/// Returns the value at `path`. A path through an array yields the array of the values in its documents.
#[inline]
fn select_path<'v>(value: Value<'v>, path: &[u8], scope: &Scope<'_>) -> Result<CowValue<'v>> {
    let (name, remaining_path) = split_path(path);
    match (value, remaining_path) {
        (Value::Document(document), None) => Ok(find_field(document, name, scope)?.into()),
        (Value::Document(document), Some(path)) => select_path(find_field(document, name, scope)?, path, scope),
        (Value::Array(array), _) => select_from_elements(array, path, scope),
        _ => scope.environment.charge_work(5).map(|()| CowValue::MISSING),
    }
}

/// Accounts for each field that it passes, because a document with long arrays has far fewer than its size suggests.
#[inline(always)]
fn find_field<'v>(document: Document<'v>, name: &[u8], scope: &Scope<'_>) -> Result<Value<'v>> {
    for element in document.iter_elements() {
        scope.environment.charge_work(5 + element.name.len() / 8)?;
        if element.name == name {
            return Ok(element.get_value());
        }
    }
    scope.environment.charge_work(5 + name.len() / 2).map(|()| Value::Missing)
}

fn select_from_elements(array: Document<'_>, path: &[u8], scope: &Scope<'_>) -> Result<OwnedValue> {
    scope.environment.charge_work(array.as_bytes().len() / 2)?;
    build_array(array.iter_values().filter_map(Value::as_document), scope, |document| {
        Ok(Some(select_path(document.into(), path, scope)?).filter(|value| !value.as_value().is_missing()))
    })
}
