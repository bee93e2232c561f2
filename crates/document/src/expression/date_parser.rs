//! Parses dates from text.
//!
//! Without a format, MongoDB accepts the open-ended grammar of its `timelib`, up to "last day of feb 2018". So there
//! are three outcomes: a date, for the common forms; `ConversionFailure`, which `onError` replaces, only for a text
//! that MongoDB rejects too; and otherwise `NotImplemented`, which nothing replaces.

use jiff::civil::{Date, ISOWeekDate, Time, Weekday};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Span};

use super::dates::convert_from_local;
use crate::{Result, Value};

#[rustfmt::skip]
const MONTH_NAMES: [&str; 12] = [
    "january", "february", "march", "april", "may", "june", "july", "august", "september", "october", "november",
    "december",
];
const WEEKDAY_NAMES: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
const ROMAN_DIGITS: [char; 6] = ['I', 'V', 'X', 'i', 'v', 'x'];

#[derive(Clone, Copy)]
enum Failure {
    Invalid,
    Unsupported,
}

use Failure::{Invalid, Unsupported};

type Parsed<T> = std::result::Result<T, Failure>;

/// Parses `text`, with `format` if there is one. `zone` applies to a text without a UTC offset.
pub(super) fn parse_date(text: &str, format: Option<&str>, zone: &TimeZone) -> Result<i64> {
    let parsed = match format {
        Some(format) => check_format(format).map(|()| parse_with_format(text, format))?,
        None if lacks_complete_date(text) => Err(Invalid),
        None => parse_common_forms(text.trim_matches([' ', '\t', '\n'])),
    };
    let text = Value::from(text);
    match parsed {
        Ok((date, time, None)) => Ok(convert_from_local(date.to_datetime(time), zone)),
        Ok((date, time, Some(offset))) if *zone == TimeZone::UTC => {
            Ok(convert_from_local(date.to_datetime(time), &TimeZone::fixed(offset)))
        }
        Ok(_) => fail!(ConversionFailure, "the date {text} has a UTC offset, so 'timezone' must be omitted"),
        Err(Invalid) => fail!(ConversionFailure, "cannot parse {text} as a date"),
        Err(Unsupported) => {
            fail!(NotImplemented, "the form of the date {text} is not supported; use ISO 8601, or specify a format")
        }
    }
}

pub(super) fn check_format(format: &str) -> Result<()> {
    let mut characters = format.chars();
    while characters.any(|character| character == '%') {
        match characters.next() {
            Some(specifier) if "YmdjHMSLGVuzZbB%".contains(specifier) => {}
            Some(specifier) => fail!(18536, "$dateFromString does not support the format specifier '%{specifier}'"),
            None => fail!(18535, "Unmatched '%' at end of format string"),
        }
    }
    Ok(())
}

/// Returns true only if `text` has too few numbers to name a year, a month and a day.
fn lacks_complete_date(text: &str) -> bool {
    let mut numbers = text.split(|character: char| !character.is_ascii_digit()).filter(|number| !number.is_empty());
    let Some(number) = numbers.next() else { return true };
    let may_be_month = |word: &str| {
        let has_name =
            |name: &&str| word.as_bytes().windows(3).any(|part| part.eq_ignore_ascii_case(&name.as_bytes()[..3]));
        !word.is_empty() && (word.trim_matches(ROMAN_DIGITS).is_empty() || MONTH_NAMES.iter().any(has_name))
    };
    match number.len() {
        _ if numbers.next().is_some() => false,
        // Neither a compact date nor one with a compact time, such as a number of seconds or milliseconds.
        9..=11 | 13 => number == text,
        ..=6 => {
            !text.contains('@') && !text.split(|character: char| !character.is_ascii_alphabetic()).any(may_be_month)
        }
        _ => false,
    }
}

/// The text that remains. A method that returns `None` consumes nothing.
#[derive(Clone, Copy)]
struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut scanner = *self;
        read(&mut scanner).inspect(|_| *self = scanner)
    }

    fn read_literal(&mut self, literal: &str) -> Option<()> {
        self.0.strip_prefix(literal).map(|rest| self.0 = rest)
    }

    fn read_while(&mut self, max_length: usize, is_accepted: fn(&u8) -> bool) -> &'a str {
        let read;
        (read, self.0) = self.0.split_at(self.0.bytes().take(max_length).take_while(is_accepted).count());
        read
    }

    fn read_number(&mut self, min_digits: usize, max_digits: usize) -> Option<i32> {
        self.try_read(|scanner| {
            Some(scanner.read_while(max_digits, u8::is_ascii_digit))
                .filter(|digits| digits.len() >= min_digits)?
                .parse()
                .ok()
        })
    }

    fn read_number_after(&mut self, prefix: &str, min_digits: usize, max_digits: usize) -> Option<i32> {
        self.try_read(|scanner| scanner.read_literal(prefix).and_then(|()| scanner.read_number(min_digits, max_digits)))
    }

    /// Reads the digits of a fraction of a second, and returns its whole microseconds.
    fn read_fraction(&mut self, max_digits: usize) -> Option<i32> {
        let digits = Some(self.read_while(max_digits, u8::is_ascii_digit)).filter(|digits| !digits.is_empty())?;
        format!("{digits:0<6.6}").parse().ok()
    }

    /// Reads one of `names`, in full or as three letters, and returns its position from 1.
    fn read_name(&mut self, names: &[&str]) -> Option<i32> {
        self.try_read(|scanner| {
            let word = scanner.read_while(usize::MAX, u8::is_ascii_alphabetic);
            let is_named = |name: &&str| word.eq_ignore_ascii_case(name) || word.eq_ignore_ascii_case(&name[..3]);
            names.iter().position(is_named).map(|index| index as i32 + 1)
        })
    }

    fn read_sign(&mut self) -> Option<i32> {
        self.read_literal("+").map(|()| 1).or_else(|| self.read_literal("-").map(|()| -1))
    }

    /// Reads `Z`, `UTC`, `GMT`, or `+hh`, `+hhmm` or `+hh:mm` after an optional `GMT`.
    fn read_offset(&mut self) -> Option<Offset> {
        let numeric = self.try_read(|scanner| {
            scanner.read_literal("GMT");
            let (sign, hours) = (scanner.read_sign()?, scanner.read_number(2, 2)?);
            let minutes = scanner.read_number_after(":", 2, 2).or_else(|| scanner.read_number(2, 2)).unwrap_or(0);
            let is_complete = !scanner.0.starts_with(|next: char| next.is_ascii_digit() || next == ':');
            Offset::from_seconds(sign * (hours * 3600 + minutes * 60))
                .ok()
                .filter(|_| is_complete && hours < 24 && minutes < 60)
        });
        numeric.or_else(|| {
            self.try_read(|scanner| {
                let is_utc = matches!(scanner.read_while(4, u8::is_ascii_alphabetic), "Z" | "z" | "UTC" | "GMT");
                (is_utc && !scanner.0.starts_with(['+', '-', '/'])).then_some(Offset::UTC)
            })
        })
    }

    /// Reads a date in a form other than ISO 8601's. Returns the year, the month and the day.
    fn read_other_date(&mut self) -> Option<[i32; 3]> {
        let forms: [fn(&mut Self) -> _; 5] = [
            |scanner| {
                let year = scanner.read_number(4, 4)?;
                let separator = if scanner.0.starts_with('/') { "/" } else { "-" };
                Some([year, scanner.read_number_after(separator, 1, 2)?, scanner.read_number_after(separator, 1, 2)?])
            },
            |scanner| {
                let (month, day) = (scanner.read_number(1, 2)?, scanner.read_number_after("/", 1, 2)?);
                Some([scanner.read_number_after("/", 4, 4)?, month, day])
            },
            |scanner| {
                let day = scanner.read_number(1, 2).filter(|day| (1..=31).contains(day))?;
                let separator = if scanner.0.starts_with('.') { "." } else { "-" };
                let month = scanner.read_number_after(separator, 1, 2).filter(|month| (1..=12).contains(month))?;
                Some([scanner.read_number_after(separator, 4, 4)?, month, day])
            },
            |scanner| {
                let day = scanner.read_number(1, 2).filter(|day| (1..=31).contains(day))?;
                let separator = if scanner.0.starts_with('-') { "-" } else { " " };
                let month = scanner.read_literal(separator).and_then(|()| scanner.read_name(&MONTH_NAMES))?;
                Some([scanner.read_number_after(separator, 4, 4)?, month, day])
            },
            |scanner| {
                let month = scanner.read_name(&MONTH_NAMES)?;
                let day = scanner.read_number_after(" ", 1, 2).filter(|day| (1..=31).contains(day))?;
                scanner.read_literal(",");
                Some([scanner.read_number_after(" ", 4, 4)?, month, day])
            },
        ];
        forms.into_iter().find_map(|form| self.try_read(form))
    }

    /// Reads `h:mm`, `h:mm:ss` or `h:mm:ss.f`. Returns the hour, the minute, the second and the microsecond.
    fn read_time(&mut self, min_hour_digits: usize, allows_fraction: bool) -> Option<[i32; 4]> {
        let (hour, minute) = (self.read_number(min_hour_digits, 2)?, self.read_number_after(":", 2, 2)?);
        let Some(second) = self.read_number_after(":", 2, 2) else { return Some([hour, minute, 0, 0]) };
        let has_fraction = allows_fraction && self.read_literal(".").is_some();
        Some([hour, minute, second, if has_fraction { self.read_fraction(9)? } else { 0 }])
    }

    /// Reads what follows the `T` of ISO 8601.
    fn read_iso_time(&mut self, allows_fraction: bool) -> Option<[i32; 4]> {
        self.try_read(|scanner| scanner.read_time(2, allows_fraction)).or_else(|| {
            let hour = self.read_number(2, 2).filter(|hour| *hour < 24)?;
            let rest =
                self.read_number(4, 4).map_or(Some(0), |rest| (rest / 100 < 60 && rest % 100 < 60).then_some(rest))?;
            Some([hour, rest / 100, rest % 100, 0])
        })
    }

    /// Reads a time after a space, on the 24-hour or the 12-hour clock.
    fn read_spaced_time(&mut self) -> Option<[i32; 4]> {
        let [hour, minute, second, microsecond] = self.read_literal(" ").and_then(|()| self.read_time(1, true))?;
        let read_meridiem = |(name, added_hours)| self.read_literal(name).map(|()| added_hours);
        match [(" am", 0), (" AM", 0), (" pm", 12), (" PM", 12)].into_iter().find_map(read_meridiem) {
            None => Some([hour, minute, second, microsecond]),
            Some(added_hours) => ((1..=12).contains(&hour) && microsecond == 0 && self.0.is_empty()).then_some([
                hour % 12 + added_hours,
                minute,
                second,
                0,
            ]),
        }
    }
}

fn build_date([year, month, day]: [i32; 3]) -> Parsed<Date> {
    Date::new(year as i16, month as i8, day as i8).map_err(|_| Invalid)
}

fn build_time([hour, minute, second, microsecond]: [i32; 4]) -> Parsed<Time> {
    Time::new(hour as i8, minute as i8, second as i8, microsecond * 1000).map_err(|_| Invalid)
}

fn parse_common_forms(text: &str) -> Parsed<(Date, Time, Option<Offset>)> {
    let scanner = &mut Scanner(text);
    let weekday = scanner.try_read(|scanner| {
        let weekday = scanner.read_name(&WEEKDAY_NAMES)?;
        scanner.read_literal(",");
        scanner.read_literal(" ").map(|()| weekday)
    });
    let read_iso_date = |separator| {
        move |scanner: &mut Scanner<'_>| {
            let year = scanner.read_number(4, 4).filter(|_| weekday.is_none())?;
            Some([year, scanner.read_number_after(separator, 2, 2)?, scanner.read_number_after(separator, 2, 2)?])
        }
    };
    let extended_date = scanner.try_read(read_iso_date("-"));
    let iso_date = extended_date.or_else(|| scanner.try_read(read_iso_date("")));
    let date = iso_date.or_else(|| scanner.read_other_date()).ok_or(Unsupported)?;
    let time = match iso_date.and_then(|_| scanner.read_literal("T").or_else(|| scanner.read_literal("t"))) {
        Some(()) => Some(scanner.read_iso_time(extended_date.is_some()).ok_or(Unsupported)?),
        None => scanner.try_read(Scanner::read_spaced_time),
    };
    let offset = scanner.try_read(|scanner| {
        (scanner.read_literal(" ").is_some() || time.is_some() || extended_date.is_some())
            .then(|| scanner.read_offset())?
    });
    if !scanner.0.is_empty() {
        return Err(Unsupported);
    }
    let date = build_date(date)?;
    // MongoDB moves the date forward to the named weekday.
    if weekday.is_some_and(|weekday| weekday != i32::from(date.weekday().to_monday_one_offset())) {
        return Err(Unsupported);
    }
    Ok((date, build_time(time.unwrap_or_default())?, offset))
}

/// `format` has passed `check_format`.
fn parse_with_format(text: &str, format: &str) -> Parsed<(Date, Time, Option<Offset>)> {
    let scanner = &mut Scanner(text);
    let (mut date, mut week_date, mut time, mut offset) = ([None; 3], [None; 3], [0; 4], None);
    let mut characters = format.chars();
    while let Some(character) = characters.next() {
        let mut read_number = |min_digits, max_digits| scanner.read_number(min_digits, max_digits).ok_or(Invalid);
        match (character == '%').then(|| characters.next()).flatten() {
            Some('Y') => date[0] = Some(read_number(1, 4)?),
            Some('m') => date[1] = Some(read_number(1, 2)?),
            Some('d') => date[2] = Some(read_number(1, 2)?),
            Some('G') => week_date[0] = Some(read_number(1, 4)?),
            Some('V') => week_date[1] = Some(read_number(1, 2)?),
            Some('u') => week_date[2] = Some(read_number(1, 1)?),
            Some('H') => time[0] = read_number(1, 2)?,
            Some('M') => time[1] = read_number(2, 2)?,
            Some('S') => time[2] = read_number(2, 2)?,
            Some('L') => time[3] = scanner.read_fraction(3).ok_or(Invalid)?,
            Some('j') => {
                // Unlike in `$dateToString`, the first day of the year is 0.
                let day_count = Span::new().days(read_number(1, 3)?);
                let start = build_date([date[0].ok_or(Unsupported)?, 1, 1])?;
                let day =
                    start.checked_add(day_count).ok().filter(|day| day.year() == start.year()).ok_or(Unsupported)?;
                (date[1], date[2]) = (Some(day.month().into()), Some(day.day().into()));
            }
            Some('b' | 'B') => {
                let is_other_name = scanner.0.starts_with(ROMAN_DIGITS) || scanner.0.starts_with(['S', 's']);
                date[1] =
                    Some(scanner.read_name(&MONTH_NAMES).ok_or(if is_other_name { Unsupported } else { Invalid })?)
            }
            Some('z') => {
                offset = Some(scanner.read_offset().ok_or(if scanner.0.is_empty() { Invalid } else { Unsupported })?)
            }
            Some('Z') => {
                let minutes = scanner.read_sign().zip(scanner.read_number(1, 4)).ok_or(Unsupported)?;
                offset = Some(Offset::from_seconds(minutes.0 * minutes.1 * 60).map_err(|_| Unsupported)?);
            }
            _ => scanner.read_literal(character.encode_utf8(&mut [0; 4])).ok_or(Invalid)?,
        }
    }
    let date = match (date, week_date) {
        _ if !scanner.0.is_empty() => return Err(Invalid),
        ([Some(year), Some(month), Some(day)], [None, None, None]) => build_date([year, month, day])?,
        ([None, None, None], [Some(year), week, day]) => {
            let (week @ 1..=53, day @ 1..=7) = (week.unwrap_or(1), day.unwrap_or(1)) else { return Err(Invalid) };
            let start = ISOWeekDate::new(year as i16, 1, Weekday::Monday).map_err(|_| Unsupported)?.date();
            let duration = SignedDuration::from_hours(i64::from((week - 1) * 7 + day - 1) * 24);
            start.checked_add(duration).map_err(|_| Unsupported)?
        }
        _ => return Err(Invalid),
    };
    Ok((date, build_time(time)?, offset))
}
