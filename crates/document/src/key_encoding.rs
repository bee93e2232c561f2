//! Encodes values as byte strings whose bytewise order is the order of `compare_values`.
//!
//! # Invariants
//! - Values that compare equal, such as `1`, `1.0` and `NumberDecimal("1.00")`, have the same key.
//! - No key is a prefix of another. So keys can be concatenated, and inverting the bits reverses the order.
//! - The first byte is neither 0x00 nor 0xFF.
//!
//! # Format
//! | Value | Bytes after the type's rank |
//! | --- | --- |
//! | string | the text or its collation key, with 0x00 as `01 01` and 0x01 as `01 02`; then 0x00 |
//! | document | per field: the value's rank, the name as a string, the value's key; then 0x00 |
//! | array | the elements' keys; then 0x00 |
//! | binary | big-endian length, subtype, data |
//! | date, timestamp, ObjectId, boolean | big-endian, with a date's sign bit inverted |
//!
//! A number starts with a byte for its sign and length. Below 2^63, `integer_part * 2 + has_fraction` follows in as
//! few bytes as possible. A fractional or larger number continues with the largest double that does not exceed it,
//! then 0x00 if that is exact, or 0x01 and the normalized decimal. The bytes of negative numbers are inverted.

use std::convert::Infallible;

use smallvec::SmallVec;

use crate::decimal::{self, Magnitude};
use crate::{Collation, Value};

/// A key under construction. Typical keys need no allocation.
pub type KeyBuffer = SmallVec<[u8; 48]>;

pub(crate) const NAN_TAG: u8 = 0x10;
pub(crate) const ZERO_TAG: u8 = 0x20;
/// The length class of magnitudes of at least 2^63.
pub(crate) const LARGE_LENGTH: u8 = 9;

pub fn encode_key(value: Value<'_>, collation: Option<&Collation>) -> KeyBuffer {
    let mut key = KeyBuffer::new();
    append_key(&mut key, value, false, collation);
    key
}

/// For a value of bounded size. `Scope::append_key` accounts for any value.
#[inline]
pub fn append_key(key: &mut KeyBuffer, value: Value<'_>, is_descending: bool, collation: Option<&Collation>) {
    let Ok(()) = append_key_metered::<Infallible>(key, value, is_descending, collation, &|_, _, _| Ok(()));
}

/// Calls `charge` before it encodes a value or an element, with the lengths of the element's name and of `key`.
#[inline]
pub(crate) fn append_key_metered<E>(
    key: &mut KeyBuffer,
    value: Value<'_>,
    is_descending: bool,
    collation: Option<&Collation>,
    charge: &impl Fn(Value<'_>, usize, usize) -> Result<(), E>,
) -> Result<(), E> {
    let start = key.len();
    charge(value, 0, start)?;
    append_ascending(key, value, collation, charge)?;
    if is_descending {
        invert_bytes(&mut key[start..]);
    }
    Ok(())
}

/// Returns the memory that `key` takes outside its `KeyBuffer`.
#[inline]
pub fn measure_heap_bytes(key: &KeyBuffer) -> usize {
    if key.spilled() { key.capacity() } else { 0 }
}

/// Returns the lowest and the highest first byte of the values that a range predicate on `value` can match.
pub fn get_type_bounds(value: Value<'_>) -> (u8, u8) {
    match value.is_number() {
        true => (ZERO_TAG - LARGE_LENGTH, ZERO_TAG + LARGE_LENGTH),
        false => (value.get_type_rank(), value.get_type_rank()),
    }
}

/// Replaces `key` with the lowest byte string above all that start with `key`, which must not be all 0xFF.
pub fn advance_past_prefix(key: &mut KeyBuffer) {
    while let Some(byte) = key.pop() {
        if byte != 0xFF {
            return key.push(byte + 1);
        }
    }
}

fn invert_bytes(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

fn append_ascending<E>(
    key: &mut KeyBuffer,
    value: Value<'_>,
    collation: Option<&Collation>,
    charge: &impl Fn(Value<'_>, usize, usize) -> Result<(), E>,
) -> Result<(), E> {
    if value.is_number() {
        append_number(key, value);
        return Ok(());
    }
    key.push(value.get_type_rank());
    match value {
        Value::String(text) | Value::Symbol(text) => match collation {
            Some(collation) => append_string(key, &collation.build_sort_key(text)),
            None => append_string(key, text),
        },
        Value::Document(container) | Value::Array(container) => {
            for (name, child) in container.iter() {
                charge(child, name.len(), key.len())?;
                if matches!(value, Value::Document(_)) {
                    key.push(child.get_type_rank());
                    append_string(key, name);
                }
                append_ascending(key, child, collation, charge)?;
            }
            key.push(0);
        }
        Value::Binary(subtype, bytes) => {
            key.extend_from_slice(&(bytes.len() as u32).to_be_bytes());
            key.push(subtype);
            key.extend_from_slice(bytes);
        }
        Value::ObjectId(bytes) => key.extend_from_slice(&bytes),
        Value::Boolean(flag) => key.push(flag.into()),
        Value::Date(time_ms) => key.extend_from_slice(&(time_ms ^ i64::MIN).to_be_bytes()),
        Value::Timestamp(time) => key.extend_from_slice(&time.to_be_bytes()),
        Value::Regex(bytes) | Value::DbPointer(bytes) | Value::Code(bytes) | Value::CodeWithScope(bytes) => {
            append_string(key, bytes)
        }
        _ => {}
    }
    Ok(())
}

fn append_string(key: &mut KeyBuffer, mut text: &[u8]) {
    while let Some(index) = text.iter().position(|&byte| byte <= 1) {
        key.extend_from_slice(&text[..index]);
        key.extend_from_slice(&[1, text[index] + 1]);
        text = &text[index + 1..];
    }
    key.extend_from_slice(text);
    key.push(0);
}

/// Equals `append_key` of an integer, the most common key, in far fewer instructions.
#[inline]
pub(crate) fn append_integer_key(key: &mut KeyBuffer, number: i64, is_descending: bool) {
    if number == i64::MIN {
        return append_key(key, number.into(), is_descending, None);
    }
    let doubled = number.unsigned_abs() << 1;
    let length = 8 - (doubled.leading_zeros() / 8) as u8;
    let tag = if number < 0 { ZERO_TAG - length } else { ZERO_TAG + length };
    key.push(if is_descending { !tag } else { tag });
    let magnitude = if (number < 0) == is_descending { doubled } else { !doubled };
    (0..length).rev().for_each(|index| key.push((magnitude >> (8 * index)) as u8));
}

fn append_number(key: &mut KeyBuffer, value: Value<'_>) {
    // The integer part saturates at `u64::MAX`.
    let (is_negative, (integer, has_fraction)) = match value {
        Value::Int32(number) => (number < 0, (number.unsigned_abs().into(), false)),
        Value::Int64(number) => (number < 0, (number.unsigned_abs(), false)),
        Value::Double(number) if !number.is_nan() => {
            let integer = number.abs() as u64;
            (number < 0.0, (integer, integer as f64 != number.abs()))
        }
        Value::Decimal(bytes) if !value.is_nan() => {
            let parts = Magnitude::decode(bytes).and_then(Magnitude::split_integer);
            (decimal::is_negative(bytes), parts.unwrap_or((u64::MAX, false)))
        }
        _ => return key.push(NAN_TAG),
    };
    let is_large = integer >= 1 << 63;
    let doubled = (integer << 1) | u64::from(has_fraction);
    let length = if is_large { LARGE_LENGTH } else { 8 - (doubled.leading_zeros() / 8) as u8 };
    key.push(if is_negative { ZERO_TAG - length } else { ZERO_TAG + length });
    let start = key.len();
    if !is_large {
        (0..length).rev().for_each(|index| key.push((doubled >> (8 * index)) as u8));
    }
    if is_large || has_fraction {
        append_magnitude(key, value);
    }
    if is_negative {
        invert_bytes(&mut key[start..]);
    }
}

fn append_magnitude(key: &mut KeyBuffer, value: Value<'_>) {
    let nearest = value.to_f64().unwrap_or_default().abs();
    if let Value::Decimal(bytes) = value
        && let Some(magnitude) = Magnitude::decode(bytes)
        && let exact = magnitude.normalize()
        && let ordering = magnitude.divide_to_f64().map_or_else(
            || exact.cmp(&Magnitude::from_f64(nearest).map_or((u16::MAX, 0), Magnitude::normalize)),
            |(_, ordering)| ordering,
        )
        && ordering.is_ne()
    {
        let lower = if ordering.is_lt() { nearest.next_down() } else { nearest };
        key.extend_from_slice(&lower.to_be_bytes());
        key.push(1);
        key.extend_from_slice(&exact.0.to_be_bytes());
        key.extend_from_slice(&exact.1.to_be_bytes()[1..]);
    } else {
        key.extend_from_slice(&nearest.to_be_bytes());
        key.push(0);
    }
}

/// Returns the milliseconds of the date with which `key` starts, or `None` if it starts with another type.
pub fn decode_date(key: &[u8], is_descending: bool) -> Option<i64> {
    let [tag, payload @ ..] = key.first_chunk::<9>()?.map(|byte| if is_descending { !byte } else { byte });
    (tag == encode_key(Value::Date(0), None)[0]).then(|| i64::from_be_bytes(payload) ^ i64::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encode_integers_alike_on_both_paths() {
        let numbers = (0..64).flat_map(|shift| [-1, 0, 1].map(|offset| (1i64 << shift).wrapping_add(offset)));
        for number in numbers.flat_map(|number| [number, number.wrapping_neg()]) {
            for is_descending in [false, true] {
                let (mut key, mut expected_key) = (KeyBuffer::new(), KeyBuffer::new());
                append_integer_key(&mut key, number, is_descending);
                append_key(&mut expected_key, number.into(), is_descending, None);
                assert_eq!(key, expected_key, "number={number}");
            }
        }
    }
}
