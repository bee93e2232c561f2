//! Recovers scalar values from the keys of `key_encoding`. A key does not record a number's type, so the caller supplies it.

use crate::key_encoding::{LARGE_LENGTH, NAN_TAG, ZERO_TAG};
use crate::{CowValue, Value};

/// The normalized decimal that follows an inexact double.
const DECIMAL_BYTES: usize = 17;

/// What, together with its key, determines a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyType {
    /// The key does not determine the value.
    Opaque,
    Missing,
    /// The key alone determines the value.
    Plain,
    Int32,
    Int64,
    Double,
}

impl KeyType {
    /// Values that are `==` have the same type, so a zero double, whose sign the key lacks, is opaque.
    #[inline]
    pub fn from_value(value: Value<'_>, has_collation: bool) -> Self {
        match value {
            Value::Missing => Self::Missing,
            Value::Int32(_) => Self::Int32,
            Value::Int64(_) => Self::Int64,
            Value::Double(number) if number.abs() > 0.0 => Self::Double,
            Value::String(_) if !has_collation => Self::Plain,
            Value::Null | Value::Boolean(_) | Value::Date(_) | Value::Timestamp(_) => Self::Plain,
            Value::ObjectId(_) | Value::Binary(..) => Self::Plain,
            _ => Self::Opaque,
        }
    }

    /// The inverse of `self as u8`.
    #[inline]
    pub fn from_number(number: u8) -> Self {
        let types = [Self::Opaque, Self::Missing, Self::Plain, Self::Int32, Self::Int64, Self::Double];
        types.get(usize::from(number)).copied().unwrap_or(Self::Opaque)
    }
}

const NULL_RANK: u8 = Value::Null.get_type_rank();
const STRING_RANK: u8 = Value::String(&[]).get_type_rank();
const BINARY_RANK: u8 = Value::Binary(0, &[]).get_type_rank();
const OBJECT_ID_RANK: u8 = Value::ObjectId([0; 12]).get_type_rank();
const BOOLEAN_RANK: u8 = Value::Boolean(false).get_type_rank();
const DATE_RANK: u8 = Value::Date(0).get_type_rank();
const TIMESTAMP_RANK: u8 = Value::Timestamp(0).get_type_rank();

/// Splits the first key from the concatenation `keys`, and makes it ascending. Returns `None` for a container or a rare type.
#[inline]
pub fn split_first_key<'a>(keys: &mut &'a mut [u8], is_descending: bool) -> Option<&'a [u8]> {
    let mask = if is_descending { 0xFF } else { 0 };
    let get_byte = |index: usize| keys.get(index).map(|byte| byte ^ mask);
    let size_bytes = match get_byte(0)? {
        NULL_RANK | NAN_TAG => 1,
        BOOLEAN_RANK => 2,
        DATE_RANK | TIMESTAMP_RANK => 9,
        OBJECT_ID_RANK => 13,
        STRING_RANK => 1 + memchr::memchr(mask, keys)?,
        BINARY_RANK => 6 + u32::from_be_bytes(keys[1..].first_chunk()?.map(|byte| byte ^ mask)) as usize,
        tag if tag.abs_diff(ZERO_TAG) <= LARGE_LENGTH => {
            let (length, sign_mask) = (tag.abs_diff(ZERO_TAG), if tag < ZERO_TAG { 0xFF } else { 0 });
            let integer_bytes = usize::from(length % LARGE_LENGTH);
            match length == LARGE_LENGTH || (length > 0 && (get_byte(integer_bytes)? ^ sign_mask) & 1 == 1) {
                true => integer_bytes + 10 + DECIMAL_BYTES * usize::from(get_byte(integer_bytes + 9)? ^ sign_mask),
                false => integer_bytes + 1,
            }
        }
        _ => return None,
    };
    let key = keys.split_off_mut(..size_bytes)?;
    if is_descending {
        key.iter_mut().for_each(|byte| *byte = !*byte);
    }
    Some(key)
}

/// Returns the value of `key_type` whose ascending key is `key`, or `None` if they do not determine one.
#[inline]
pub fn decode_key(key: &[u8], key_type: KeyType) -> Option<CowValue<'_>> {
    let (&tag, payload) = key.split_first()?;
    let value = match (key_type, tag) {
        (KeyType::Opaque, _) => return None,
        (KeyType::Missing, _) => Value::Missing,
        (KeyType::Plain, NULL_RANK) => Value::Null,
        (KeyType::Plain, STRING_RANK) => return Some(decode_string(payload.split_last()?.1)),
        (KeyType::Plain, BINARY_RANK) => Value::Binary(*payload.get(4)?, &payload[5..]),
        (KeyType::Plain, OBJECT_ID_RANK) => Value::ObjectId(*payload.first_chunk()?),
        (KeyType::Plain, BOOLEAN_RANK) => Value::Boolean(*payload.first()? != 0),
        (KeyType::Plain, DATE_RANK) => Value::Date(i64::from_be_bytes(*payload.first_chunk()?) ^ i64::MIN),
        (KeyType::Plain, TIMESTAMP_RANK) => Value::Timestamp(u64::from_be_bytes(*payload.first_chunk()?)),
        (KeyType::Plain, _) => return None,
        _ => decode_number(tag, payload, key_type)?,
    };
    Some(value.into())
}

fn decode_string(escaped: &[u8]) -> CowValue<'_> {
    if !escaped.contains(&1) {
        return Value::String(escaped).into();
    }
    let mut bytes = escaped.iter().copied();
    let decode_byte =
        || bytes.next().and_then(|byte| if byte == 1 { bytes.next()?.checked_sub(1) } else { Some(byte) });
    CowValue::String(std::iter::from_fn(decode_byte).collect())
}

fn decode_number(tag: u8, payload: &[u8], key_type: KeyType) -> Option<Value<'static>> {
    let (sign, mask) = if tag < ZERO_TAG { (-1, 0xFF) } else { (1, 0) };
    let read_bits = |bytes: &[u8]| bytes.iter().fold(0, |bits, byte| (bits << 8) | u64::from(byte ^ mask));
    let (doubled, magnitude) = payload.split_at_checked(usize::from(tag.abs_diff(ZERO_TAG) % LARGE_LENGTH))?;
    let (integer, double) = match magnitude.get(..8) {
        None => (sign * (read_bits(doubled) >> 1) as i64, None),
        // The only integer with a magnitude is the lowest.
        Some(bytes) => (i64::MIN, Some(sign as f64 * f64::from_bits(read_bits(bytes)))),
    };
    Some(match key_type {
        KeyType::Int32 => Value::Int32(integer.try_into().ok()?),
        KeyType::Int64 => Value::Int64(integer),
        _ => Value::Double(double.unwrap_or(integer as f64)),
    })
}
