//! `$dateToString` and `$dateFromString`.

use std::fmt::Write;

use jiff::tz::TimeZone;

use super::conversion::replace_failure;
use super::date_parser::{check_format, parse_date};
use super::dates::{convert_to_local, get_offset_seconds, get_sunday_week};
use super::operator::Signature::Named;
use super::operator::{Call, Operator, propagate_null};
use super::strings::build_string;
use crate::{CowValue, Result, Value};

pub(super) const ISO_FORMAT: &str = "%Y-%m-%dT%H:%M:%S.%LZ";

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$dateToString", Named(&["date", "format", "timezone", "onNull"], 1), |call| {
        let (format, zone) = parse_format_operands(call, 18533)?;
        if call.get(0).is_nullish() {
            return call.evaluate_fallback(3).unwrap_or(Ok(CowValue::NULL));
        }
        propagate_null!(call, [1, 2]);
        format_date(call.get_time_ms(0, 16006)?, format.unwrap_or(ISO_FORMAT), &zone).map(build_string)
    }),
    Operator::new("$dateFromString", Named(&["dateString", "format", "timezone", "onNull", "onError"], 1), |call| {
        let (format, zone) = parse_format_operands(call, 40684)?;
        format.map(check_format).transpose()?;
        if call.get(0).is_nullish() {
            return call.evaluate_fallback(3).unwrap_or(Ok(CowValue::NULL));
        }
        let parse_text = |text: &str| {
            propagate_null!(call, [1, 2]);
            call.scope.environment.charge_work(10 * text.len())?;
            Ok(Value::Date(parse_date(text, format, &zone)?).into())
        };
        replace_failure(call.get_string(0, 241).and_then(parse_text), call, 4)
    }),
];

/// Returns the operands `format` and `timezone`. Null counts as absent.
fn parse_format_operands<'a>(call: &Call<'a>, format_code: i32) -> Result<(Option<&'a str>, TimeZone)> {
    let format = (!call.get(1).is_nullish()).then(|| call.get_string(1, format_code)).transpose()?;
    // `%B` yields up to nine bytes.
    call.scope.environment.check_memory(5 * call.get(1).get_payload_bytes())?;
    call.scope.environment.charge_work(300 + 30 * call.get(1).get_payload_bytes())?;
    Ok((format, if call.get(2).is_nullish() { TimeZone::UTC } else { call.get_time_zone(2)? }))
}

pub(super) fn format_date(time_ms: i64, format: &str, zone: &TimeZone) -> Result<String> {
    let time = convert_to_local(time_ms, zone)?;
    if time.year() < 0 {
        fail!(18537, "cannot format the year {}, which is outside 0..=9999", time.year());
    }
    let offset_minutes = get_offset_seconds(time_ms, zone) / 60;
    let mut output = String::with_capacity(format.len() + 8);
    let mut characters = format.chars();
    while let Some(character) = characters.next() {
        // Writing to a `String` cannot fail.
        _ = match (character == '%').then(|| characters.next()) {
            None | Some(Some('%')) => output.write_char(character),
            Some(Some('Y')) => write!(output, "{:04}", time.year()),
            Some(Some('m')) => write!(output, "{:02}", time.month()),
            Some(Some('d')) => write!(output, "{:02}", time.day()),
            Some(Some('H')) => write!(output, "{:02}", time.hour()),
            Some(Some('M')) => write!(output, "{:02}", time.minute()),
            Some(Some('S')) => write!(output, "{:02}", time.second()),
            Some(Some('L')) => write!(output, "{:03}", time.millisecond()),
            Some(Some('j')) => write!(output, "{:03}", time.day_of_year()),
            Some(Some('w')) => write!(output, "{}", time.weekday().to_sunday_one_offset()),
            Some(Some('u')) => write!(output, "{}", time.weekday().to_monday_one_offset()),
            Some(Some('U')) => write!(output, "{:02}", get_sunday_week(time)),
            Some(Some('G')) => write!(output, "{:04}", time.iso_week_date().year()),
            Some(Some('V')) => write!(output, "{:02}", time.iso_week_date().week()),
            Some(Some('b')) => write!(output, "{}", time.strftime("%b")),
            Some(Some('B')) => write!(output, "{}", time.strftime("%B")),
            Some(Some('z')) => write!(output, "{:+05}", offset_minutes / 60 * 100 + offset_minutes % 60),
            Some(Some('Z')) => write!(output, "{offset_minutes}"),
            Some(Some(specifier)) => fail!(18536, "Invalid format character '%{specifier}' in format string"),
            Some(None) => fail!(18535, "Unmatched '%' at end of format string"),
        };
    }
    Ok(output)
}
