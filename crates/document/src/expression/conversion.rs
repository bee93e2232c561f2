//! Type inspection and conversion operators.

use jiff::tz::TimeZone;

use super::date_format::{ISO_FORMAT, format_date};
use super::date_parser::parse_date;
use super::operator::{Call, Operator, Signature, UNARY, propagate_null};
use super::strings::build_string;
use crate::value::TYPE_NAMES;
use crate::{CommandError, CowValue, ErrorCode, OwnedValue, Result, Value, decimal, to_text};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$type", UNARY, |call| Ok(call.get(0).get_type_name().into())),
    Operator::new("$isNumber", UNARY, |call| Ok(call.get(0).is_number().into())),
    Operator::new("$toBool", UNARY, |call| convert_operand(call, "bool")),
    Operator::new("$toInt", UNARY, |call| convert_operand(call, "int")),
    Operator::new("$toLong", UNARY, |call| convert_operand(call, "long")),
    Operator::new("$toDouble", UNARY, |call| convert_operand(call, "double")),
    Operator::new("$toDecimal", UNARY, |call| convert_operand(call, "decimal")),
    Operator::new("$toString", UNARY, |call| convert_operand(call, "string")),
    Operator::new("$toDate", UNARY, |call| convert_operand(call, "date")),
    Operator::new("$toObjectId", UNARY, |call| convert_operand(call, "objectId")),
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
    let is_target = |entry: &&(u8, &str)| {
        target.as_str() == Some(entry.1) || target.to_exact_integer() == Some((entry.0 as i8).into())
    };
    let type_name = TYPE_NAMES.iter().chain([&(0, "missing")]).find(is_target).map(|entry| entry.1);
    call.check_operand(type_name.is_some() || target.is_nullish(), 1, 2, "a type's name or number")?;
    match type_name {
        _ if call.get(0).is_nullish() => call.evaluate_fallback(3).unwrap_or(Ok(CowValue::NULL)),
        Some(type_name) => replace_failure(convert_operand(call, type_name), call, 2),
        None => Ok(CowValue::NULL),
    }
}

/// Applies the `onError` argument at `index`. A conversion that MongoDB would perform must fail with another code.
pub(super) fn replace_failure(result: Result<OwnedValue>, call: &Call<'_>, index: usize) -> Result<OwnedValue> {
    match result {
        Err(error) if error.code == ErrorCode::ConversionFailure => {
            call.scope.environment.charge_work(500)?;
            call.evaluate_fallback(index).unwrap_or(Err(error))
        }
        result => result,
    }
}

fn build_conversion_error(value: Value<'_>, type_name: &str) -> CommandError {
    build_error!(ConversionFailure, "cannot convert {value} from {} to {type_name}", value.get_type_name())
}

fn convert_operand(call: &Call<'_>, type_name: &str) -> Result<OwnedValue> {
    let value = call.get(0);
    let is_parsed = value.as_str().is_some() && !matches!(type_name, "string" | "bool");
    call.scope.environment.charge_work(100 + if is_parsed { 10 * value.get_payload_bytes() } else { 0 })?;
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
        ("int", Value::Double(number)) if !(f64::from(i32::MIN)..=f64::from(i32::MAX)).contains(&number) => None,
        ("int", _) => to_integer().and_then(|number| number.try_into().ok()).map(Value::Int32),
        ("long", _) => to_integer().map(Value::Int64),
        ("double", Value::String(text)) if is_c_numeral(text) => {
            fail!(NotImplemented, "the conversion of {value} to double is not supported")
        }
        ("double", Value::String(text)) => parse_double(to_text(text)).map(Value::Double),
        ("double", Value::Decimal(bytes)) if !value.is_nan() => {
            parse_double(&decimal::format_decimal(bytes)).map(Value::Double)
        }
        ("double", _) if decimal::is_signaling_nan(value) => None,
        ("double", _) => numeric_value.to_f64().map(Value::Double),
        ("decimal", Value::String(text)) => decimal::parse_representable_decimal(to_text(text)).map(decimal::to_value),
        ("decimal", Value::Decimal(bytes)) if value.is_nan() => Some(Value::Decimal(bytes)),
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

/// Returns whether `text` starts like one of the forms of `strtod` that MongoDB lets pass: `-0x1p3` or `nan(1)`.
fn is_c_numeral(text: &[u8]) -> bool {
    let unsigned = text.strip_prefix(b"-").or(text.strip_prefix(b"+")).unwrap_or(text);
    let has_prefix =
        |prefix: &[u8]| unsigned.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix));
    (has_prefix(b"0x") && !text.starts_with(b"0x")) || has_prefix(b"nan(")
}

/// Rejects digits that overflow or underflow.
fn parse_double(text: &str) -> Option<f64> {
    let mut digits = text.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    text.parse().ok().filter(|number: &f64| number.is_normal() || !digits.any(|byte| matches!(byte, b'1'..=b'9')))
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
    // The shortest form rounds a tie away from zero. A fixed precision rounds it to even, as MongoDB does.
    let round_to_even = |shortest: String, format_with_precision: &dyn Fn(usize) -> String| {
        // Two decimals of under 16 digits never identify the same normal double.
        let Some((_, fraction)) = shortest.split_once('.').filter(|_| shortest.len() > 16) else { return shortest };
        let rounded = format_with_precision(fraction.bytes().take_while(u8::is_ascii_digit).count());
        if rounded.parse() == Ok(number) { rounded } else { shortest }
    };
    let scientific = round_to_even(format!("{number:e}"), &|precision| format!("{number:.precision$e}"));
    match scientific.split_once('e').map(|(mantissa, exponent)| (mantissa, exponent.parse::<i32>())) {
        Some((mantissa, Ok(exponent))) if !(-4..exponent_limit).contains(&exponent) => {
            format!("{mantissa}e{exponent:+03}")
        }
        _ => round_to_even(number.to_string(), &|precision| format!("{number:.precision$}")),
    }
}
