//! Time zones, and the operators that convert between dates and their calendar parts.

use std::ops::Range;

use jiff::civil::{Date, DateTime, ISOWeekDate, Weekday};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp};

use super::operator::Signature::{DatePart, Named};
use super::operator::{Call, Operator, propagate_null};
use crate::{CommandError, OwnedValue, Result, Value, Writer};

const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// The zones whose lower offset is the daylight saving one, with those periods in Unix seconds. The bundled data marks the
/// higher offset instead.
const NEGATIVE_DAYLIGHT_SAVING_PERIODS: [(&[&str], Range<i64>); 4] = [
    // From 1971-10-31.
    (&["Europe/Dublin", "Eire"], 57_722_400..i64::MAX),
    // From 2018-10-28.
    (&["Africa/Casablanca", "Africa/El_Aaiun"], 1_540_692_000..i64::MAX),
    // From 1994-03-21 to 2017-10-24.
    (&["Africa/Windhoek"], 764_200_800..1_508_796_000),
    // From 1946-12-01 to 1947-02-23.
    (&["Europe/Prague", "Europe/Bratislava"], -728_517_600..-721_260_000),
];

/// The second of the two hours that the zone has skipped at once. MongoDB resolves it as if only the first were skipped, as
/// in the rest of Eastern Time.
const EARLY_RESOLVED_GAP: (&str, Range<DateTime>) = (
    "America/Indiana/Winamac",
    DateTime::constant(2007, 3, 11, 3, 0, 0, 0)..DateTime::constant(2007, 3, 11, 4, 0, 0, 0),
);

const PART_NAMES: [&str; 11] = [
    "year",
    "month",
    "day",
    "isoWeekYear",
    "isoWeek",
    "isoDayOfWeek",
    "hour",
    "minute",
    "second",
    "millisecond",
    "timezone",
];

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$year", DatePart, |call| extract_part(call, |time| time.year())),
    Operator::new("$month", DatePart, |call| extract_part(call, |time| time.month())),
    Operator::new("$dayOfMonth", DatePart, |call| extract_part(call, |time| time.day())),
    Operator::new("$hour", DatePart, |call| extract_part(call, |time| time.hour())),
    Operator::new("$minute", DatePart, |call| extract_part(call, |time| time.minute())),
    Operator::new("$second", DatePart, |call| extract_part(call, |time| time.second())),
    Operator::new("$millisecond", DatePart, |call| extract_part(call, |time| time.millisecond())),
    Operator::new("$dayOfYear", DatePart, |call| extract_part(call, |time| time.day_of_year())),
    Operator::new("$dayOfWeek", DatePart, |call| extract_part(call, |time| time.weekday().to_sunday_one_offset())),
    Operator::new("$isoDayOfWeek", DatePart, |call| extract_part(call, |time| time.weekday().to_monday_one_offset())),
    Operator::new("$week", DatePart, |call| extract_part(call, get_sunday_week)),
    Operator::new("$isoWeek", DatePart, |call| extract_part(call, |time| time.iso_week_date().week())),
    Operator::new("$isoWeekYear", DatePart, |call| {
        with_local_time(call, |time| Ok(i64::from(time.iso_week_date().year()).into()))
    }),
    Operator::new("$dateToParts", Named(&["date", "timezone", "iso8601"], 1), convert_to_parts),
    Operator::new("$dateFromParts", Named(&PART_NAMES, 0), convert_from_parts),
];

pub(super) fn convert_range_error(error: impl std::fmt::Display) -> CommandError {
    build_error!(Overflow, "dates outside the years -9999 to 9999 are not supported: {error}")
}

pub(super) fn extract_time_ms(value: Value<'_>) -> Option<i64> {
    match value {
        Value::Date(time_ms) => Some(time_ms),
        Value::Timestamp(time) => Some((time >> 32) as i64 * 1000),
        Value::ObjectId(bytes) => bytes.first_chunk().map(|seconds| i64::from(i32::from_be_bytes(*seconds)) * 1000),
        _ => None,
    }
}

/// Parses `+hh`, `+hhmm` or `+hh:mm`.
fn parse_utc_offset(text: &str) -> Option<TimeZone> {
    let (sign, digits) = text.split_at_checked(1).filter(|(sign, _)| matches!(*sign, "+" | "-"))?;
    let (hours, minutes) = digits.split_at_checked(2)?;
    let minutes = if minutes.is_empty() { "00" } else { minutes.strip_prefix(':').unwrap_or(minutes) };
    let parse_part =
        |part: &str| part.parse::<u8>().ok().filter(|_| part.len() == 2 && !part.starts_with('+')).map(i32::from);
    let seconds = parse_part(hours)? * 3600 + parse_part(minutes)? * 60;
    Offset::from_seconds(if sign == "-" { -seconds } else { seconds }).ok().map(TimeZone::fixed)
}

pub(super) fn convert_to_local(time_ms: i64, zone: &TimeZone) -> Result<DateTime> {
    let local_ms = time_ms.saturating_add(1000 * get_offset_seconds(time_ms, zone));
    UNIX_EPOCH.checked_add(SignedDuration::from_millis(local_ms)).map_err(convert_range_error)
}

pub(super) fn get_offset_seconds(time_ms: i64, zone: &TimeZone) -> i64 {
    zone.to_offset(convert_to_timestamp(time_ms)).seconds().into()
}

fn convert_to_timestamp(time_ms: i64) -> Timestamp {
    // A `Timestamp` ends on 9999-12-30, but the last day of that year is a common value for "never".
    let limit = if time_ms < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Timestamp::from_second(time_ms.div_euclid(1000)).unwrap_or(limit)
}

/// Classifies the offset at `time_ms` as MongoDB's time zone data does.
fn is_daylight_saving(time_ms: i64, zone: &TimeZone) -> bool {
    let is_negative = NEGATIVE_DAYLIGHT_SAVING_PERIODS.iter().any(|(names, period_s)| {
        zone.iana_name().is_some_and(|name| names.contains(&name)) && period_s.contains(&time_ms.div_euclid(1000))
    });
    zone.to_offset_info(convert_to_timestamp(time_ms)).dst().is_dst() != is_negative
}

/// Like `resolve_local_time`, for a time that is not derived from an instant.
pub(super) fn convert_from_local(time: DateTime, zone: &TimeZone) -> i64 {
    resolve_local_time(time, zone, 0)
}

/// A skipped local time resolves to the instant after the transition. A repeated one resolves to its first occurrence west
/// of UTC, and otherwise to its second. But where daylight saving time ends, MongoDB chooses the occurrence that is in
/// daylight saving time exactly if the instant `origin_ms` is.
pub(super) fn resolve_local_time(time: DateTime, zone: &TimeZone, origin_ms: i64) -> i64 {
    let apply_offset = |offset: Offset| {
        (time.duration_since(UNIX_EPOCH) - SignedDuration::from_secs(offset.seconds().into())).as_millis() as i64
    };
    match zone.to_ambiguous_timestamp(time).offset() {
        AmbiguousOffset::Gap { after, .. }
            if zone.iana_name() == Some(EARLY_RESOLVED_GAP.0) && EARLY_RESOLVED_GAP.1.contains(&time) =>
        {
            apply_offset(after)
        }
        AmbiguousOffset::Unambiguous { offset } | AmbiguousOffset::Gap { before: offset, .. } => apply_offset(offset),
        AmbiguousOffset::Fold { before, after } => {
            let (first_ms, second_ms) = (apply_offset(before), apply_offset(after));
            let is_first = match after.is_negative() {
                true => is_daylight_saving(origin_ms, zone) || !is_daylight_saving(first_ms, zone),
                false => is_daylight_saving(origin_ms, zone) && !is_daylight_saving(second_ms, zone),
            };
            if is_first { first_ms } else { second_ms }
        }
    }
}

/// Returns the first day of the month that is `month_count` months after January of the year 0.
pub(super) fn find_month_start(month_count: i64) -> Result<Date> {
    let year = i16::try_from(month_count.div_euclid(12)).map_err(convert_range_error)?;
    Date::new(year, month_count.rem_euclid(12) as i8 + 1, 1).map_err(convert_range_error)
}

pub(super) fn get_sunday_week(time: DateTime) -> i16 {
    (time.day_of_year() + 6 - i16::from(time.weekday().to_sunday_zero_offset())) / 7
}

impl Call<'_> {
    pub(super) fn get_time_ms(&self, index: usize, code: i32) -> Result<i64> {
        extract_time_ms(self.get(index)).ok_or_else(|| self.build_operand_error(index, code, "a date"))
    }

    /// Returns UTC if the operand is not specified.
    pub(super) fn get_time_zone(&self, index: usize) -> Result<TimeZone> {
        if self.get_optional(index).is_none() {
            return Ok(TimeZone::UTC);
        }
        let name = self.get_string(index, 40517)?;
        self.scope.environment.charge_work(200)?;
        (parse_utc_offset(name).or_else(|| TimeZoneDatabase::bundled().get(name).ok()))
            .filter(|zone| !zone.is_unknown())
            .ok_or_else(|| self.build_operand_error(index, 40485, "an IANA time zone or a UTC offset"))
    }
}

fn extract_part<T: Into<i32>>(call: &Call<'_>, get_part: fn(DateTime) -> T) -> Result<OwnedValue> {
    with_local_time(call, |time| Ok(get_part(time).into().into()))
}

/// Calls `function` with the local time of the operands `date` and `timezone`, unless either is null.
fn with_local_time(call: &Call<'_>, function: impl FnOnce(DateTime) -> Result<OwnedValue>) -> Result<OwnedValue> {
    propagate_null!(call, [0, 1]);
    let zone = call.get_time_zone(1)?;
    function(convert_to_local(call.get_time_ms(0, 16006)?, &zone)?)
}

fn convert_to_parts(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [2]);
    call.check_operand(matches!(call.get(2), Value::Boolean(_) | Value::Missing), 2, 40521, "a boolean")?;
    with_local_time(call, |time| {
        let week_date = time.iso_week_date();
        let (date_names, date_parts) = match call.get(2).is_truthy() {
            true => (
                &PART_NAMES[3..6],
                [week_date.year(), week_date.week().into(), time.weekday().to_monday_one_offset().into()],
            ),
            false => (&PART_NAMES[..3], [time.year(), time.month().into(), time.day().into()]),
        };
        let time_parts = [time.hour().into(), time.minute().into(), time.second().into(), time.millisecond()];
        let mut writer = Writer::default();
        for (name, part) in date_names.iter().zip(date_parts).chain(PART_NAMES[6..].iter().zip(time_parts)) {
            writer.append(name, i32::from(part));
        }
        Ok(writer.into_value())
    })
}

fn convert_from_parts(call: &Call<'_>) -> Result<OwnedValue> {
    let is_specified = |index| call.get_optional(index).is_some();
    let is_iso = is_specified(3);
    if is_iso == is_specified(0) || if is_iso { 0..3 } else { 3..6 }.any(is_specified) {
        fail!(40489, "$dateFromParts needs either 'year' or 'isoWeekYear', and cannot mix the two calendars");
    }
    propagate_null!(call, 0..PART_NAMES.len());
    let mut parts = [1970, 1, 1, 1970, 1, 1, 0, 0, 0, 0];
    for index in (0..parts.len()).filter(|&index| is_specified(index)) {
        parts[index] = call.get_integer(index, 40515)?;
        match index {
            0 | 3 => call.check_operand(
                (1..=9999).contains(&parts[index]),
                index,
                if is_iso { 31095 } else { 40523 },
                "in 1..=9999",
            ),
            8 | 9 => {
                call.check_operand(parts[index].unsigned_abs() < 1 << 50, index, 31034, "within the supported dates")
            }
            _ => call.check_operand(i16::try_from(parts[index]).is_ok(), index, 31034, "a 16-bit integer"),
        }?;
    }
    let [year, month, day, iso_year, iso_week, iso_day, hour, minute, second, millisecond] = parts;
    let (start, day_offset) = match is_iso {
        true => {
            let first_week = ISOWeekDate::new(iso_year as i16, 1, Weekday::Monday).map_err(convert_range_error)?;
            (first_week.date(), (iso_week - 1) * 7 + iso_day - 1)
        }
        false => (find_month_start(year * 12 + month - 1)?, day - 1),
    };
    let offset =
        SignedDuration::from_millis((((day_offset * 24 + hour) * 60 + minute) * 60 + second) * 1000 + millisecond);
    let time = DateTime::from(start).checked_add(offset).map_err(convert_range_error)?;
    Ok(Value::Date(convert_from_local(time, &call.get_time_zone(10)?)).into())
}
