//! The update operators, each as a function from a field's current value to its new one.

use std::cmp::Ordering;

use crate::ValueSet;
use crate::arithmetic::Arithmetic;
use crate::filter::{is_path_operator, try_any};
use crate::sorter::ElementOrder;
use crate::{ArrayBuilder, CowValue, Document, Filter, OwnedValue, Result, Scope, Value, build_document, to_text};

pub(super) enum Operation<'a> {
    Set(Value<'a>),
    SetOnInsert(Value<'a>),
    /// `$currentDate` with the type `date`.
    SetCurrentDate,
    /// `$currentDate` with the type `timestamp`, which gives each field of each document another value.
    SetTimestamp,
    Unset,
    /// The source of `$rename`.
    RenameSource,
    /// The destination of `$rename`, with the source's path.
    RenameDestination(&'a [u8]),
    Arithmetic(Arithmetic, Value<'a>),
    /// `$min` and `$max`: sets the value if it has this ordering relative to the current one.
    SetIfOrdered(Ordering, Value<'a>),
    Bitwise(Document<'a>),
    Push(Box<Push<'a>>),
    AddToSet(Vec<Value<'a>>),
    Pop {
        is_first: bool,
    },
    Pull(Box<PullCondition<'a>>),
}

#[derive(Default)]
pub(super) struct Push<'a> {
    values: Vec<Value<'a>>,
    position: Option<i64>,
    order: Option<ElementOrder<'a>>,
    slice: Option<i64>,
}

pub(super) enum PullCondition<'a> {
    /// A filter on the fields of elements that are documents.
    Fields(Filter<'a>),
    /// Query operators, applied as if the element were a field with an empty name.
    Operators(Filter<'a>),
    Equal(Value<'a>),
    AnyOf(Document<'a>),
}

pub(super) type OperandParser = for<'a> fn(Value<'a>, &Scope<'_>) -> Result<Operation<'a>>;

/// Returns the parser of an operator's operands. That of `$rename` returns the operation on the source.
#[inline]
pub(super) fn find_operand_parser(operator: &[u8]) -> Option<OperandParser> {
    Some(match operator {
        b"$set" => |operand, _| Ok(Operation::Set(operand)),
        b"$setOnInsert" => |operand, _| Ok(Operation::SetOnInsert(operand)),
        b"$unset" => |_, _| Ok(Operation::Unset),
        b"$rename" => |_, _| Ok(Operation::RenameSource),
        b"$inc" => |operand, _| Ok(Operation::Arithmetic(Arithmetic::Add, require_number(operand)?)),
        b"$mul" => |operand, _| Ok(Operation::Arithmetic(Arithmetic::Multiply, require_number(operand)?)),
        b"$min" => |operand, _| Ok(Operation::SetIfOrdered(Ordering::Less, operand)),
        b"$max" => |operand, _| Ok(Operation::SetIfOrdered(Ordering::Greater, operand)),
        b"$currentDate" => parse_current_date,
        b"$bit" => |operand, _| parse_bitwise(operand),
        b"$push" => parse_push,
        b"$addToSet" => |operand, scope| match operand.as_document().and_then(|clauses| clauses.iter().next()) {
            Some((b"$each", values)) if operand.as_document().and_then(Document::get_only_field).is_some() => {
                Ok(Operation::AddToSet(scope.environment.collect_values(values.require_array("$each")?.iter_values())?))
            }
            Some((b"$each", _)) => fail!(BadValue, "$addToSet has unexpected fields after $each: {operand}"),
            _ => Ok(Operation::AddToSet(vec![operand])),
        },
        b"$pop" => |operand, _| match operand.to_exact_integer() {
            Some(end @ (1 | -1)) => Ok(Operation::Pop { is_first: end < 0 }),
            _ => fail!(FailedToParse, "$pop needs 1 or -1, but got {operand}"),
        },
        b"$pull" => |operand, scope| {
            Ok(Operation::Pull(Box::new(match operand {
                Value::Document(filter)
                    if !is_path_operator(filter) || matches!(filter.iter().next(), Some((b"$not", _))) =>
                {
                    PullCondition::Fields(Filter::parse_nested(filter, scope)?)
                }
                Value::Document(_) | Value::Regex(_) => {
                    PullCondition::Operators(Filter::parse_field(b"", operand, scope)?)
                }
                _ => PullCondition::Equal(operand),
            })))
        },
        b"$pullAll" => |operand, _| match operand {
            Value::Array(values) => Ok(Operation::Pull(Box::new(PullCondition::AnyOf(values)))),
            _ => fail!(BadValue, "$pullAll needs an array, but got {operand}"),
        },
        _ => return None,
    })
}

fn require_number(operand: Value<'_>) -> Result<Value<'_>> {
    if !operand.is_number() {
        fail!(TypeMismatch, "$inc and $mul need a numeric argument, but got {operand}");
    }
    Ok(operand)
}

fn parse_current_date<'a>(operand: Value<'a>, scope: &Scope<'_>) -> Result<Operation<'a>> {
    scope.environment.record_clock_dependency();
    Ok(match (operand, operand.as_document().and_then(Document::get_only_field)) {
        (Value::Boolean(_), _) | (_, Some(("$type", Value::String(b"date")))) => Operation::SetCurrentDate,
        (_, Some(("$type", Value::String(b"timestamp")))) => Operation::SetTimestamp,
        _ => fail!(BadValue, "$currentDate needs true, {{$type: 'date'}} or {{$type: 'timestamp'}}, but got {operand}"),
    })
}

fn parse_bitwise(operand: Value<'_>) -> Result<Operation<'_>> {
    let steps = operand.as_document().unwrap_or_default();
    let is_valid =
        |(name, mask): (&str, Value<'_>)| matches!(name, "and" | "or" | "xor") && mask.as_integer().is_some();
    if steps.is_empty() || !steps.iter_named().all(is_valid) {
        fail!(BadValue, "$bit needs an object that maps 'and', 'or' or 'xor' to integers, but got {operand}");
    }
    Ok(Operation::Bitwise(steps))
}

fn parse_push<'a>(operand: Value<'a>, scope: &Scope<'_>) -> Result<Operation<'a>> {
    let mut push = Box::<Push<'_>>::default();
    let Some(clauses) = operand.as_document().filter(|clauses| !clauses.get("$each").is_missing()) else {
        push.values.push(operand);
        return Ok(Operation::Push(push));
    };
    for (name, value) in clauses.iter_named() {
        match (name, value, value.to_exact_integer()) {
            ("$each", Value::Array(values), _) => {
                push.values = scope.environment.collect_values(values.iter_values())?
            }
            ("$position", _, position @ Some(_)) => push.position = position,
            ("$slice", _, slice @ Some(_)) => push.slice = slice,
            ("$sort", ..) => push.order = Some(ElementOrder::parse(value)?),
            _ => fail!(BadValue, "invalid clause in $push: {name}: {value}"),
        }
    }
    Ok(Operation::Push(push))
}

impl Operation<'_> {
    /// Returns whether the operation creates its field, and the documents above it, if they are missing.
    pub fn creates_field(&self) -> bool {
        !matches!(self, Self::Unset | Self::RenameSource | Self::Pop { .. } | Self::Pull(_))
    }

    /// Returns whether MongoDB counts and validates the operation on `current` even if the bytes stay the same.
    #[inline]
    pub fn is_always_modification(&self, current: Value<'_>) -> bool {
        match self {
            Self::SetCurrentDate => true,
            Self::Unset => !current.is_missing(),
            Self::Arithmetic(..) => current.is_nan(),
            Self::Push(push) => {
                !push.values.is_empty() || (push.order.is_some() && current != Value::Array(Document::EMPTY))
            }
            _ => false,
        }
    }

    /// Returns the new value of the field at `path` of `root`. `Missing` removes the field.
    #[inline]
    pub fn apply<'v>(
        &'v self,
        current: Value<'v>,
        path: &[u8],
        root: Document<'v>,
        scope: &Scope<'_>,
    ) -> Result<CowValue<'v>> {
        let build_type_error = |code: i32, expected_type: &str| {
            let (path, id, actual_type) = (to_text(path), root.get("_id"), current.get_type_name());
            build_error!(
                (code),
                "the update needs {expected_type} at '{path}', but {{_id: {id}}} has type {actual_type}"
            )
        };
        let get_array = |code: i32| match current {
            Value::Missing => Ok(Document::EMPTY),
            Value::Array(array) => scope.environment.charge_work(array.as_bytes().len() / 4).map(|()| array),
            _ => Err(build_type_error(code, "an array")),
        };
        Ok(CowValue::Borrowed(match *self {
            Self::Set(value) | Self::SetOnInsert(value) => value,
            Self::SetCurrentDate => scope.environment.get_current_date()?,
            Self::SetTimestamp => scope.environment.generate_timestamp()?,
            Self::Unset | Self::RenameSource => Value::Missing,
            Self::RenameDestination(source) => {
                scope.environment.charge_work(root.as_bytes().len() / 32)?;
                crate::path::get_nested_field(root, source)
            }
            Self::Arithmetic(Arithmetic::Add, operand) | Self::SetIfOrdered(_, operand) if current.is_missing() => {
                operand
            }
            Self::Arithmetic(arithmetic, operand) => {
                let (stored, current) = (current, current.replace_missing(Value::Int32(0)));
                if !current.is_number() {
                    return Err(build_type_error(14, "a number"));
                }
                let result = arithmetic.apply(current, operand);
                scope.environment.charge_work(if matches!(result, Value::Decimal(_)) { 1000 } else { 5 })?;
                if let (Some(_), Some(_), None) = (current.as_integer(), operand.as_integer(), result.as_integer()) {
                    fail!(BadValue, "the update of '{}' from {current} by {operand} overflows", to_text(path));
                }
                // An equal result keeps the stored sign of a zero, and the stored precision of a decimal.
                match (stored, result) {
                    (Value::Double(_), Value::Double(_)) | (Value::Decimal(_), Value::Decimal(_))
                        if scope.compare_values(stored, result)?.is_eq() =>
                    {
                        stored
                    }
                    _ => result,
                }
            }
            Self::SetIfOrdered(ordering, value) if scope.compare_values(value, current)? == ordering => value,
            Self::SetIfOrdered(..) => current,
            Self::Bitwise(steps) => {
                scope.environment.charge_work(steps.as_bytes().len())?;
                let result = steps.iter().try_fold(current.replace_missing(Value::Int32(0)), apply_bitwise_step);
                result.ok_or_else(|| build_type_error(2, "an integer"))?
            }
            Self::Pop { .. } | Self::Pull(_) if current.is_missing() => current,
            Self::Pop { is_first } => {
                let elements = get_array(14)?.iter_values();
                let kept_count = elements.clone().count().saturating_sub(1);
                return scope.environment.build_array(elements.skip(is_first.into()).take(kept_count));
            }
            Self::Pull(ref condition) => return condition.remove_matches(get_array(2)?, scope),
            Self::Push(ref push) => return push.apply(get_array(2)?, scope),
            Self::AddToSet(ref values) => return add_to_set(get_array(2)?, values, scope),
        }))
    }
}

fn apply_bitwise_step<'v>(current: Value<'v>, (name, mask): (&[u8], Value<'_>)) -> Option<Value<'v>> {
    let (left, right) = (current.as_integer()?, mask.as_integer()?);
    let result = match name {
        b"and" => left & right,
        b"or" => left | right,
        _ => left ^ right,
    };
    Some(if let (Value::Int32(_), Value::Int32(_)) = (current, mask) {
        Value::from_integer(result)
    } else {
        result.into()
    })
}

fn add_to_set(array: Document<'_>, values: &[Value<'_>], scope: &Scope<'_>) -> Result<OwnedValue> {
    let mut result = ArrayBuilder::from_array(array, scope.environment)?;
    if let [value] = *values {
        if !try_any(array.iter_values(), |element| Ok(scope.compare_values(element, value)?.is_eq()))? {
            result.push(value)?;
        }
        return Ok(result.into_value());
    }
    let mut set = ValueSet::from_array(array, scope)?;
    for &value in values {
        if set.insert(value)? {
            result.push(value)?;
        }
    }
    Ok(result.into_value())
}

impl Push<'_> {
    fn apply(&self, array: Document<'_>, scope: &Scope<'_>) -> Result<OwnedValue> {
        if let (None, None, None) = (self.position, &self.order, self.slice) {
            let mut result = ArrayBuilder::from_array(array, scope.environment)?;
            self.values.iter().try_for_each(|&value| result.push(value))?;
            return Ok(result.into_value());
        }
        // A negative offset counts from the end.
        let resolve_offset = |offset: i64, length: usize| match usize::try_from(offset) {
            Ok(offset) => offset.min(length),
            Err(_) => length.saturating_sub(offset.unsigned_abs() as usize),
        };
        let previous_length = array.iter_elements().count();
        let position = resolve_offset(self.position.unwrap_or(i64::MAX), previous_length);
        let elements = array.iter_values().take(position).chain(self.values.iter().copied());
        let elements = elements.chain(array.iter_values().skip(position));
        let slice = self.slice.unwrap_or(i64::MAX);
        let boundary = resolve_offset(slice, previous_length + self.values.len());
        let (skip, limit) = if slice < 0 { (boundary, usize::MAX) } else { (0, boundary) };
        scope.environment.charge_work(self.values.len())?;
        match &self.order {
            Some(order) => scope.environment.build_array(order.sort_values(elements, scope)?.skip(skip).take(limit)),
            None => scope.environment.build_array(elements.skip(skip).take(limit)),
        }
    }
}

impl PullCondition<'_> {
    fn remove_matches(&self, array: Document<'_>, scope: &Scope<'_>) -> Result<OwnedValue> {
        let set = ValueSet::from_array(if let Self::AnyOf(values) = self { *values } else { Document::EMPTY }, scope)?;
        let mut result = ArrayBuilder::new(scope.environment);
        for element in array.iter_values() {
            scope.environment.charge_work(5)?;
            let is_match = match self {
                Self::Fields(filter) => {
                    try_any(element.as_document(), |document| filter.matches_document(document, scope))?
                }
                Self::Operators(filter) => matches_as_field(filter, b"", element, scope)?,
                Self::Equal(value) => scope.compare_values(element, *value)?.is_eq(),
                Self::AnyOf(_) => set.contains(element)?,
            };
            if !is_match {
                result.push(element)?;
            }
        }
        Ok(result.into_value())
    }
}

/// Returns whether `{name: value}` matches `filter`.
pub(super) fn matches_as_field(filter: &Filter<'_>, name: &[u8], value: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
    scope.environment.prepare_copy(200 + name.len() + value.get_payload_bytes())?;
    let wrapper = build_document! { name => value };
    filter.matches_document(wrapper.as_document(), scope)
}
