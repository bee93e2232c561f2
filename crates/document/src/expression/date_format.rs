//! `$dateToString` and `$dateFromString`.

use std::fmt::Write;

use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;

use super::conversion::replace_failure;
use super::dates::{convert_from_local, convert_to_local, get_offset_seconds, get_sunday_week};
use super::operator::Signature::Named;
use super::operator::{Call, Operator, propagate_null};
use super::strings::build_string;
use crate::{OwnedValue, Result, Value};

pub(super) const ISO_FORMAT: &str = "%Y-%m-%dT%H:%M:%S.%LZ";

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$dateToString", Named(&["date", "format", "timezone", "onNull"], 1), |call| {
        with_format(call, 18533, |format, zone| {
            let format = format.unwrap_or(ISO_FORMAT);
            call.scope.environment.charge_work(20 * format.len())?;
            format_date(call.get_time_ms(0, 16006)?, format, &zone).map(build_string)
        })
    }),
    Operator::new("$dateFromString", Named(&["dateString", "format", "timezone", "onNull", "onError"], 1), |call| {
        with_format(call, 40684, |format, zone| {
            let time_ms = call.get_string(0, 241).and_then(|text| parse_date(text, format, &zone));
            replace_failure(time_ms.map(|time_ms| Value::Date(time_ms).into()), call.get_optional(4))
        })
    }),
];

/// Handles null operands, and otherwise calls `function` with the operands `format` and `timezone`.
fn with_format(
    call: &Call<'_>,
    format_code: i32,
    function: impl FnOnce(Option<&str>, TimeZone) -> Result<OwnedValue>,
) -> Result<OwnedValue> {
    if call.get(0).is_nullish() {
        return Ok(call.get_optional(3).unwrap_or(Value::Null).to_owned_value());
    }
    propagate_null!(call, [1, 2]);
    function(call.get_optional(1).map(|_| call.get_string(1, format_code)).transpose()?, call.get_time_zone(2)?)
}

pub(super) fn format_date(time_ms: i64, format: &str, zone: &TimeZone) -> Result<String> {
    let time = convert_to_local(time_ms, zone)?;
    if time.year() < 0 {
        fail!(18537, "cannot format the year {}, which is outside 0..=9999", time.year());
    }
    let offset_minutes = get_offset_seconds(time_ms, zone)? / 60;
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

/// Parses `text` as ISO 8601, or with `format`. `zone` applies to a text without a UTC offset.
pub(super) fn parse_date(text: &str, format: Option<&str>, zone: &TimeZone) -> Result<i64> {
    let parsed = match format {
        Some(format) => BrokenDownTime::parse(translate_format(format)?, text)
            .and_then(|parts| Ok((parts.to_datetime()?, parts.offset()))),
        None => Pieces::parse(text.trim())
            .map(|parts| (parts.date().to_datetime(parts.time().unwrap_or_default()), parts.to_numeric_offset())),
    };
    let text = Value::from(text);
    match parsed {
        Ok((time, None)) => convert_from_local(time, zone),
        Ok((time, Some(offset))) if *zone == TimeZone::UTC => convert_from_local(time, &TimeZone::fixed(offset)),
        Ok(_) => fail!(ConversionFailure, "the date {text} has a UTC offset, so 'timezone' must be omitted"),
        Err(_) => {
            fail!(ConversionFailure, "cannot parse {text} as a date in the format {}", format.unwrap_or("ISO 8601"))
        }
    }
}

/// Converts MongoDB's format specifiers to those of `strptime`.
fn translate_format(format: &str) -> Result<String> {
    let mut translated = Vec::new();
    for part in format.split("%%") {
        if let Some(rest) =
            part.split('%').skip(1).find(|rest| !rest.starts_with(|specifier| "YmdHMSLGVuzbB".contains(specifier)))
        {
            fail!(18536, "$dateFromString does not support the format specifier '%{rest:.1}'");
        }
        translated.push(part.replace("%L", "%3f"));
    }
    Ok(translated.join("%%"))
}
