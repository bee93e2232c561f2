//! Type inspection and conversion operators.

use jiff::tz::TimeZone;

use super::date_format::{ISO_FORMAT, format_date, parse_date};
use super::operator::{Call, Operator, Signature, UNARY, propagate_null};
use super::strings::build_string;
use crate::value::TYPE_NAMES;
use crate::{CommandError, CowValue, ErrorCode, OwnedValue, Result, Value, decimal, to_text};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$type", UNARY, |call| Ok(call.get(0).get_type_name().into())),
    Operator::new("$isNumber", UNARY, |call| Ok(call.get(0).is_number().into())),
    Operator::new("$toBool", UNARY, |call| convert_value(call.get(0), "bool")),
    Operator::new("$toInt", UNARY, |call| convert_value(call.get(0), "int")),
    Operator::new("$toLong", UNARY, |call| convert_value(call.get(0), "long")),
    Operator::new("$toDouble", UNARY, |call| convert_value(call.get(0), "double")),
    Operator::new("$toDecimal", UNARY, |call| convert_value(call.get(0), "decimal")),
    Operator::new("$toString", UNARY, |call| convert_value(call.get(0), "string")),
    Operator::new("$toDate", UNARY, |call| convert_value(call.get(0), "date")),
    Operator::new("$toObjectId", UNARY, |call| convert_value(call.get(0), "objectId")),
    Operator::new("$convert", Signature::Named(&["input", "to", "onError", "onNull"], 2), convert_with_fallbacks),
    Operator::new("$bsonSize", UNARY, |call| {
        propagate_null!(call, [0]);
        Ok(call.get_document(0, 31393)?.as_bytes().len().into())
    }),
    Operator::new("$binarySize", UNARY, |call| {
        propagate_null!(call, [0]);
        call.check_operand(
            matches!(call.get(0), Value::String(_) | Value::Binary(..)),
            0,
            51276,
            "a string or binary data",
        )?;
        Ok(call.get(0).get_payload_bytes().into())
    }),
];

fn convert_with_fallbacks(call: &Call<'_>) -> Result<OwnedValue> {
    let target = call.get(1);
    let is_target =
        |entry: &&(u8, &str)| target.as_str() == Some(entry.1) || target.to_exact_integer() == Some(entry.0.into());
    let type_name = TYPE_NAMES.iter().find(is_target).map(|entry| entry.1);
    call.check_operand(type_name.is_some() || target.is_nullish(), 1, 2, "a type's name or number")?;
    match type_name {
        _ if call.get(0).is_nullish() => Ok(call.get_optional(3).unwrap_or(Value::Null).to_owned_value()),
        Some(type_name) => replace_failure(convert_value(call.get(0), type_name), call.get_optional(2)),
        None => Ok(CowValue::NULL),
    }
}

/// Applies an `onError` argument.
pub(super) fn replace_failure(result: Result<OwnedValue>, fallback: Option<Value<'_>>) -> Result<OwnedValue> {
    match (result, fallback) {
        (Err(error), Some(fallback)) if error.code == ErrorCode::ConversionFailure => Ok(fallback.to_owned_value()),
        (result, _) => result,
    }
}

fn build_conversion_error(value: Value<'_>, type_name: &str) -> CommandError {
    build_error!(ConversionFailure, "cannot convert {value} from {} to {type_name}", value.get_type_name())
}

fn convert_value(value: Value<'_>, type_name: &str) -> Result<OwnedValue> {
    let numeric_value = match value {
        Value::Boolean(flag) => Value::Int32(flag.into()),
        Value::Date(time_ms) if type_name != "int" => Value::Int64(time_ms),
        _ => value,
    };
    let to_integer = || value.as_str().map_or(numeric_value.to_truncated_integer(), |text| text.parse().ok());
    let converted = match (type_name, value) {
        _ if value.is_nullish() => Some(Value::Null),
        ("string", _) => return format_value(value).map(build_string),
        ("bool", _) => Some(value.is_truthy().into()),
        ("int", _) => to_integer().and_then(|number| number.try_into().ok()).map(Value::Int32),
        ("long", _) => to_integer().map(Value::Int64),
        ("double", Value::String(text)) => parse_double(to_text(text)).map(Value::Double),
        ("double", Value::Decimal(bytes)) => parse_double(&decimal::format_decimal(bytes)).map(Value::Double),
        ("double", _) => numeric_value.to_f64().map(Value::Double),
        ("decimal", Value::String(text)) => decimal::parse_decimal(to_text(text)).map(decimal::to_value),
        ("decimal", _) => numeric_value.is_number().then(|| decimal::to_value(decimal::from_number(numeric_value))),
        ("date", Value::String(text)) => Some(Value::Date(parse_date(to_text(text), None, &TimeZone::UTC)?)),
        ("date", Value::Int64(_) | Value::Double(_) | Value::Decimal(_)) => to_integer().map(Value::Date),
        ("date", _) => super::dates::extract_time_ms(value).map(Value::Date),
        ("objectId", Value::ObjectId(bytes)) => Some(Value::ObjectId(bytes)),
        ("objectId", Value::String(text)) => {
            bson::oid::ObjectId::parse_str(to_text(text)).ok().map(|id| Value::ObjectId(id.bytes()))
        }
        _ => None,
    };
    converted.map(CowValue::Borrowed).ok_or_else(|| build_conversion_error(value, type_name))
}

/// Refuses digits that overflow to infinity.
fn parse_double(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite() || !text.bytes().any(|byte| byte.is_ascii_digit()))
}

pub(super) fn format_value(value: Value<'_>) -> Result<String> {
    Ok(match value {
        Value::String(text) => to_text(text).to_owned(),
        Value::Double(number) => format_double(number, 16).replace("inf", "Infinity"),
        Value::Int32(_) | Value::Int64(_) | Value::Decimal(_) | Value::Boolean(_) => value.to_string(),
        Value::ObjectId(bytes) => bson::oid::ObjectId::from_bytes(bytes).to_hex(),
        Value::Date(time_ms) => format_date(time_ms, ISO_FORMAT, &TimeZone::UTC)?,
        _ => return Err(build_conversion_error(value, "string")),
    })
}

/// Uses the fewest digits that identify `number`, and scientific notation from `10^exponent_limit` on.
pub(super) fn format_double(number: f64, exponent_limit: i32) -> String {
    match format!("{number:e}").split_once('e').map(|(mantissa, exponent)| (mantissa, exponent.parse::<i32>())) {
        Some((mantissa, Ok(exponent))) if !(-4..exponent_limit).contains(&exponent) => {
            format!("{mantissa}e{exponent:+03}")
        }
        _ => number.to_string(),
    }
}
