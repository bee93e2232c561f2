//! The table of expression operators, and typed access to their operands.

use super::{Node, arrays, conversion, date_arithmetic, date_format, dates, numbers, objects, strings};
use crate::{CommandError, CowValue, Document, OwnedValue, Result, Scope, Value};

pub(super) struct Operator {
    pub name: &'static str,
    pub signature: Signature,
    pub function: fn(&Call<'_>) -> Result<OwnedValue>,
}

#[derive(Clone, Copy)]
pub(super) enum Signature {
    /// The minimum and the maximum number of operands.
    Positional(usize, usize),
    /// Like `Positional`. The operator reads its first operand by `count_elements` and `iter_elements_from`, which account for that.
    ArrayAccess(usize, usize),
    /// Any number of operands, which are evaluated up to the first that is null.
    UntilNull,
    /// The argument names, and how many of the first are required.
    Named(&'static [&'static str], usize),
    /// A date, or `{date, timezone}`.
    DatePart,
}

pub(super) const UNARY: Signature = Signature::Positional(1, 1);
pub(super) const BINARY: Signature = Signature::Positional(2, 2);
pub(super) const VARIADIC: Signature = Signature::Positional(0, usize::MAX);

impl Operator {
    pub const fn new(name: &'static str, signature: Signature, function: fn(&Call<'_>) -> Result<OwnedValue>) -> Self {
        Self { name, signature, function }
    }

    pub fn find_by_name(name: &str) -> Option<&'static Self> {
        let tables = [
            numbers::OPERATORS,
            arrays::OPERATORS,
            strings::OPERATORS,
            objects::OPERATORS,
            conversion::OPERATORS,
            dates::OPERATORS,
            date_arithmetic::OPERATORS,
            date_format::OPERATORS,
        ];
        tables.into_iter().flatten().find(|operator| operator.name == name)
    }
}

/// One application of an operator. Methods that take a `code` fail with it if the operand has another type.
pub(super) struct Call<'a> {
    pub name: &'static str,
    pub operands: &'a [Node<'a>],
    pub values: &'a [CowValue<'a>],
    pub root: Document<'a>,
    pub scope: &'a Scope<'a>,
}

/// Returns null from the enclosing operator if any of the listed operands is specified and null or missing.
macro_rules! propagate_null {
    ($call:expr, $indexes:expr) => {
        if $indexes.into_iter().any(|index| $call.get_optional(index).is_some_and($crate::Value::is_nullish)) {
            return Ok($crate::CowValue::NULL);
        }
    };
}
pub(super) use propagate_null;

impl<'a> Call<'a> {
    #[inline(always)]
    pub fn get(&self, index: usize) -> Value<'a> {
        self.values.get(index).map_or(Value::Missing, CowValue::as_value)
    }

    /// Returns `None` if the operand is not specified, which differs from evaluating to `Missing`.
    #[inline(always)]
    pub fn get_optional(&self, index: usize) -> Option<Value<'a>> {
        self.operands.get(index).filter(|operand| !matches!(operand, Node::Absent)).map(|_| self.get(index))
    }

    /// Evaluates `onError` or `onNull`. Returns `None` if it is not specified.
    pub fn evaluate_fallback(&self, index: usize) -> Option<Result<OwnedValue>> {
        let Node::Fallback(node) = &self.operands[index] else { return None };
        let value = node.evaluate_transient(self.root, self.scope);
        Some(value.and_then(|value| self.scope.environment.convert_to_owned(value)))
    }

    pub fn build_array<'v>(&self, values: impl IntoIterator<Item = Value<'v>>) -> Result<OwnedValue> {
        self.scope.environment.build_array(values)
    }

    pub fn iter_values(&self) -> impl Iterator<Item = Value<'a>> + use<'a> {
        self.values.iter().map(CowValue::as_value)
    }

    #[cold]
    pub fn build_operand_error(&self, index: usize, code: i32, expected: &str) -> CommandError {
        let argument = match Operator::find_by_name(self.name).map(|operator| operator.signature) {
            Some(Signature::Named(names, _)) => format!("'{}'", names[index]),
            _ => format!("operand {}", index + 1),
        };
        build_error!((code), "{argument} of {} must be {expected}, but is {}", self.name, self.get(index))
    }

    /// Fails unless `is_valid`, saying that the operand must be `expected`.
    #[inline]
    pub fn check_operand(&self, is_valid: bool, index: usize, code: i32, expected: &str) -> Result<()> {
        if is_valid { Ok(()) } else { Err(self.build_operand_error(index, code, expected)) }
    }

    #[inline]
    pub fn get_number(&self, index: usize, code: i32) -> Result<Value<'a>> {
        self.check_operand(self.get(index).is_number(), index, code, "a number").map(|()| self.get(index))
    }

    pub fn get_string(&self, index: usize, code: i32) -> Result<&'a str> {
        self.get(index).as_str().ok_or_else(|| self.build_operand_error(index, code, "a string"))
    }

    #[inline]
    pub fn get_array(&self, index: usize, code: i32) -> Result<Document<'a>> {
        self.get(index).as_array().ok_or_else(|| self.build_operand_error(index, code, "an array"))
    }

    pub fn get_document(&self, index: usize, code: i32) -> Result<Document<'a>> {
        self.get(index).as_document().ok_or_else(|| self.build_operand_error(index, code, "an object"))
    }

    pub fn get_integer(&self, index: usize, code: i32) -> Result<i64> {
        self.get(index).to_exact_integer().ok_or_else(|| self.build_operand_error(index, code, "an integer"))
    }

    /// Fails with `type_code` for a value that is not a number, and with `range_code` for other invalid numbers.
    #[inline]
    pub fn get_int32(&self, index: usize, type_code: i32, range_code: i32) -> Result<i64> {
        if let Value::Int32(number) = self.get(index) {
            return Ok(number.into());
        }
        let number = self.get_number(index, type_code)?.to_exact_integer();
        number
            .filter(|&number| i32::try_from(number).is_ok())
            .ok_or_else(|| self.build_operand_error(index, range_code, "a 32-bit integer"))
    }

    /// Converts the operands of a `Signature::UntilNull` operator. Returns `None` if the last is null.
    pub fn collect_until_null<T>(&self, convert: impl Fn(usize) -> Result<T>) -> Result<Option<Vec<T>>> {
        (0..self.values.len())
            .map(|index| (!self.get(index).is_nullish()).then(|| convert(index)).transpose())
            .collect()
    }

    /// Returns the range that the optional operands 3 and 4 of the `$indexOf` operators specify.
    pub fn get_search_range(&self) -> Result<std::ops::Range<usize>> {
        let get_bound = |index: usize, default: usize| match self.get_optional(index) {
            None => Ok(default),
            Some(_) => usize::try_from(self.get_int32(index, 40096, 40096)?)
                .map_err(|_| self.build_operand_error(index, 40097, "non-negative")),
        };
        Ok(get_bound(2, 0)?..get_bound(3, usize::MAX)?)
    }
}
