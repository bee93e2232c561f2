//! MongoDB's total order over values of all types. `key_encoding` produces the same order.

use std::cmp::Ordering;
use std::convert::Infallible;

use crate::key_encoding::encode_key;
use crate::{Collation, Document, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub fn from_operator(name: &[u8]) -> Option<Self> {
        Some(match name {
            b"$eq" => Self::Equal,
            b"$lt" => Self::Less,
            b"$lte" => Self::LessOrEqual,
            b"$gt" => Self::Greater,
            b"$gte" => Self::GreaterOrEqual,
            _ => return None,
        })
    }

    /// Returns the comparison that has the same result with its operands exchanged.
    pub(crate) fn swap_operands(self) -> Self {
        match self {
            Self::Equal => Self::Equal,
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
        }
    }

    #[inline]
    pub fn accepts_ordering(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        }
    }
}

impl Value<'_> {
    /// Returns the position of the value's type in the sort order. It is also the first byte of the value's key,
    /// except for numbers, whose keys use all the bytes up to the rank of strings.
    #[inline]
    pub const fn get_type_rank(self) -> u8 {
        match self {
            Self::MinKey => 0x08,
            Self::Missing | Self::Undefined => 0x0A,
            Self::Null => 0x0C,
            Self::Int32(_) | Self::Int64(_) | Self::Double(_) | Self::Decimal(_) => 0x10,
            Self::String(_) | Self::Symbol(_) => 0x30,
            Self::Document(_) => 0x32,
            Self::Array(_) => 0x34,
            Self::Binary(..) => 0x36,
            Self::ObjectId(_) => 0x38,
            Self::Boolean(_) => 0x3A,
            Self::Date(_) => 0x3C,
            Self::Timestamp(_) => 0x3E,
            Self::Regex(_) => 0x40,
            Self::DbPointer(_) => 0x42,
            Self::Code(_) => 0x44,
            Self::CodeWithScope(_) => 0x46,
            Self::MaxKey => 0x48,
        }
    }
}

#[inline]
pub fn compare_values(left: Value<'_>, right: Value<'_>, collation: Option<&Collation>) -> Ordering {
    let Ok(ordering) = compare_metered::<Infallible>(left, right, collation, &|_, _, _| Ok(()));
    ordering
}

/// Calls `charge` before it compares two values or two elements, with the number of name bytes that it compares.
#[inline]
pub(crate) fn compare_metered<E>(
    left: Value<'_>,
    right: Value<'_>,
    collation: Option<&Collation>,
    charge: &impl Fn(Value<'_>, Value<'_>, usize) -> Result<(), E>,
) -> Result<Ordering, E> {
    charge(left, right, 0)?;
    compare_contents(left, right, collation, charge)
}

#[inline]
fn compare_contents<E>(
    left: Value<'_>,
    right: Value<'_>,
    collation: Option<&Collation>,
    charge: &impl Fn(Value<'_>, Value<'_>, usize) -> Result<(), E>,
) -> Result<Ordering, E> {
    match (left, right, left.as_integer().zip(right.as_integer())) {
        (.., Some((left, right))) => Ok(left.cmp(&right)),
        (Value::Document(left), Value::Document(right), _) => compare_containers(left, right, true, collation, charge),
        (Value::Array(left), Value::Array(right), _) => compare_containers(left, right, false, collation, charge),
        _ => Ok(compare_scalars(left, right, collation)),
    }
}

fn compare_scalars(left: Value<'_>, right: Value<'_>, collation: Option<&Collation>) -> Ordering {
    use Value::*;
    left.get_type_rank().cmp(&right.get_type_rank()).then_with(|| match (left, right) {
        (String(left) | Symbol(left), String(right) | Symbol(right)) => match collation {
            Some(collation) => collation.compare_strings(left, right),
            None => left.cmp(right),
        },
        (Binary(left_subtype, left), Binary(right_subtype, right)) => {
            (left.len(), left_subtype, left).cmp(&(right.len(), right_subtype, right))
        }
        (ObjectId(left), ObjectId(right)) => left.cmp(&right),
        (Boolean(left), Boolean(right)) => left.cmp(&right),
        (Date(left), Date(right)) => left.cmp(&right),
        (Timestamp(left), Timestamp(right)) => left.cmp(&right),
        (Regex(left), Regex(right)) | (DbPointer(left), DbPointer(right)) => left.cmp(right),
        (Code(left), Code(right)) | (CodeWithScope(left), CodeWithScope(right)) => left.cmp(right),
        _ if left.is_number() => match (to_exact_f64(left), to_exact_f64(right)) {
            // NaN equals itself and precedes all other numbers.
            (Some(left), Some(right)) => left.partial_cmp(&right).unwrap_or(right.is_nan().cmp(&left.is_nan())),
            // Rounding never reverses an order, so only numbers with the same nearest double need their exact keys.
            _ => match left.to_f64().partial_cmp(&right.to_f64()) {
                Some(ordering) if ordering.is_ne() => ordering,
                _ => encode_key(left, None).cmp(&encode_key(right, None)),
            },
        },
        _ => Ordering::Equal,
    })
}

fn to_exact_f64(value: Value<'_>) -> Option<f64> {
    match value {
        Value::Double(number) => Some(number),
        _ => value.as_integer().filter(|number| number.unsigned_abs() <= 1 << 53).map(|number| number as f64),
    }
}

fn compare_containers<E>(
    left: Document<'_>,
    right: Document<'_>,
    has_names: bool,
    collation: Option<&Collation>,
    charge: &impl Fn(Value<'_>, Value<'_>, usize) -> Result<(), E>,
) -> Result<Ordering, E> {
    let mut right_fields = right.iter();
    for (left_name, left_value) in left.iter() {
        let Some((right_name, right_value)) = right_fields.next() else { return Ok(Ordering::Greater) };
        charge(left_value, right_value, left_name.len() + right_name.len())?;
        let mut ordering = (left_value.get_type_rank().cmp(&right_value.get_type_rank()))
            .then_with(|| if has_names { left_name.cmp(right_name) } else { Ordering::Equal });
        if ordering.is_eq() {
            ordering = compare_contents(left_value, right_value, collation, charge)?;
        }
        if ordering.is_ne() {
            return Ok(ordering);
        }
    }
    Ok(if right_fields.next().is_some() { Ordering::Less } else { Ordering::Equal })
}
