//! `$dateAdd`, `$dateSubtract`, `$dateDiff` and `$dateTrunc`. Days and longer units follow the local calendar.

use jiff::Span;
use jiff::civil::{Date, DateTime, date};
use jiff::tz::TimeZone;

use super::dates::{
    convert_from_local, convert_range_error, convert_to_local, find_month_start, get_offset_seconds, resolve_local_time,
};
use super::operator::{Call, Operator, Signature, propagate_null};
use crate::{OwnedValue, Result, Value};

const SHIFT: Signature = Signature::Named(&["startDate", "unit", "amount", "timezone"], 3);
/// The origin of `$dateTrunc`'s bins. It is a Saturday.
const REFERENCE_DATE: Date = date(2000, 1, 1);
const WEEKDAYS_FROM_REFERENCE: [&str; 7] =
    ["saturday", "sunday", "monday", "tuesday", "wednesday", "thursday", "friday"];

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$dateAdd", SHIFT, |call| shift_date(call, 1)),
    Operator::new("$dateSubtract", SHIFT, |call| shift_date(call, -1)),
    Operator::new(
        "$dateDiff",
        Signature::Named(&["startDate", "unit", "endDate", "timezone", "startOfWeek"], 3),
        count_boundaries,
    ),
    Operator::new(
        "$dateTrunc",
        Signature::Named(&["date", "unit", "binSize", "timezone", "startOfWeek"], 2),
        truncate_date,
    ),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TimeUnit {
    Milliseconds(i64),
    Days(i64),
    Months(i64),
}

const WEEK: TimeUnit = TimeUnit::Days(7);

impl TimeUnit {
    pub fn parse(name: &str) -> Result<Self> {
        Ok(match name {
            "millisecond" => Self::Milliseconds(1),
            "second" => Self::Milliseconds(1000),
            "minute" => Self::Milliseconds(60_000),
            "hour" => Self::Milliseconds(3_600_000),
            "day" => Self::Days(1),
            "week" => WEEK,
            "month" => Self::Months(1),
            "quarter" => Self::Months(3),
            "year" => Self::Months(12),
            _ => fail!(FailedToParse, "unknown time unit {name:?}"),
        })
    }

    pub fn shift_time(self, time_ms: i64, amount: i64, zone: &TimeZone) -> Result<i64> {
        let span = match self {
            Self::Milliseconds(size) => {
                let shifted_ms = i128::from(time_ms) + i128::from(size) * i128::from(amount);
                return shifted_ms.try_into().map_err(convert_range_error);
            }
            _ if amount == 0 => return Ok(time_ms),
            Self::Days(size) => Span::new().try_days(size.saturating_mul(amount)),
            Self::Months(size) => Span::new().try_months(size.saturating_mul(amount)),
        };
        let time = convert_to_local(time_ms, zone)?;
        let time = span.and_then(|span| time.checked_add(span)).map_err(convert_range_error)?;
        Ok(resolve_local_time(time, zone, time_ms))
    }
}

/// The operands `unit`, `timezone` and `startOfWeek`, which have the same indexes in all four operators.
struct Calendar {
    unit: TimeUnit,
    zone: TimeZone,
    /// The days from `REFERENCE_DATE` to the start of a week, or 0 for other units.
    week_offset_days: i64,
}

impl Calendar {
    /// Calls `function`, unless an operand that the unit needs is null.
    fn evaluate(call: &Call<'_>, function: impl FnOnce(Self) -> Result<Value<'static>>) -> Result<OwnedValue> {
        propagate_null!(call, 0..4);
        let unit = TimeUnit::parse(call.get_string(1, 5439013)?)?;
        let mut week_offset_days = 0;
        if unit == WEEK {
            propagate_null!(call, [4]);
            let name = call.get_optional(4).map_or(Ok("sunday"), |_| call.get_string(4, 5439015))?;
            let is_named =
                |weekday: &&str| name.eq_ignore_ascii_case(weekday) || name.eq_ignore_ascii_case(&weekday[..3]);
            let offset = WEEKDAYS_FROM_REFERENCE.iter().position(is_named);
            week_offset_days = offset.ok_or_else(|| call.build_operand_error(4, 5439016, "a weekday"))? as i64;
        }
        Ok(function(Self { unit, zone: call.get_time_zone(3)?, week_offset_days })?.into())
    }

    fn count_days(&self, time_ms: i64) -> Result<i64> {
        let duration = convert_to_local(time_ms, &self.zone)?.date().duration_since(REFERENCE_DATE);
        Ok(duration.as_hours() / 24 - self.week_offset_days)
    }

    fn count_months(&self, time_ms: i64) -> Result<i64> {
        let time = convert_to_local(time_ms, &self.zone)?;
        Ok(i64::from(time.year() - REFERENCE_DATE.year()) * 12 + i64::from(time.month()) - 1)
    }
}

fn shift_date(call: &Call<'_>, sign: i64) -> Result<OwnedValue> {
    Calendar::evaluate(call, |calendar| {
        let (time_ms, amount) = (call.get_time_ms(0, 5166403)?, call.get_integer(2, 5166405)?);
        calendar.unit.shift_time(time_ms, amount.saturating_mul(sign), &calendar.zone).map(Value::Date)
    })
}

fn count_boundaries(call: &Call<'_>) -> Result<OwnedValue> {
    Calendar::evaluate(call, |calendar| {
        let (start_ms, end_ms) = (call.get_time_ms(0, 5166307)?, call.get_time_ms(2, 5166307)?);
        let get_offset_ms = |time_ms| get_offset_seconds(time_ms, &calendar.zone) * 1000;
        let count_units = |time_ms: i64| match calendar.unit {
            TimeUnit::Milliseconds(size @ ..=1000) => Ok(time_ms.div_euclid(size)),
            TimeUnit::Milliseconds(size) => Ok(time_ms.saturating_add(get_offset_ms(time_ms)).div_euclid(size)),
            TimeUnit::Days(size) => calendar.count_days(time_ms).map(|count| count.div_euclid(size)),
            TimeUnit::Months(size) => calendar.count_months(time_ms).map(|count| count.div_euclid(size)),
        };
        let difference = count_units(end_ms)?.checked_sub(count_units(start_ms)?);
        // Hours and minutes start at local boundaries, but a change of the UTC offset adds none.
        let skipped_count = match calendar.unit {
            TimeUnit::Milliseconds(size @ 1001..) => (get_offset_ms(end_ms) - get_offset_ms(start_ms)) / size,
            _ => 0,
        };
        difference
            .map(|count| Value::Int64(count - skipped_count))
            .ok_or_else(|| build_error!(5166308, "$dateDiff overflows"))
    })
}

fn truncate_date(call: &Call<'_>) -> Result<OwnedValue> {
    Calendar::evaluate(call, |calendar| {
        let time_ms = call.get_time_ms(0, 5439012)?;
        let bin_size = call.get_optional(2).map_or(Ok(1), |_| call.get_integer(2, 5439017))?;
        call.check_operand((1..=100_000_000_000).contains(&bin_size), 2, 5439018, "positive and at most 10^11")?;
        let round_down = |count: i64, size: i64| count.saturating_sub(count.rem_euclid(size * bin_size));
        let start_date = match calendar.unit {
            TimeUnit::Milliseconds(size) => {
                let reference_ms = convert_from_local(REFERENCE_DATE.into(), &calendar.zone);
                return Ok(Value::Date(reference_ms + round_down(time_ms.saturating_sub(reference_ms), size)));
            }
            TimeUnit::Days(size) => {
                let span =
                    Span::new().try_days(round_down(calendar.count_days(time_ms)?, size) + calendar.week_offset_days);
                span.and_then(|span| REFERENCE_DATE.checked_add(span)).map_err(convert_range_error)?
            }
            TimeUnit::Months(size) => find_month_start(
                i64::from(REFERENCE_DATE.year()) * 12 + round_down(calendar.count_months(time_ms)?, size),
            )?,
        };
        Ok(Value::Date(convert_from_local(DateTime::from(start_date), &calendar.zone)))
    })
}
