//! String and regular expression operators.

use std::borrow::Cow;

use super::conversion::{format_double, format_value};
use super::operator::{BINARY, Call, Operator, Signature, UNARY, propagate_null};
use crate::regex::split_regex;
use crate::{ArrayBuilder, CowValue, OwnedValue, Regex, Result, Value, build_document, to_text};

const TERNARY: Signature = Signature::Positional(3, 3);
const TRIM: Signature = Signature::Named(&["input", "chars"], 1);
const REPLACE: Signature = Signature::Named(&["input", "find", "replacement"], 3);
const REGEX: Signature = Signature::Named(&["input", "regex", "options"], 2);

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$concat", Signature::UntilNull, |call| {
        let parts = call.collect_until_null(|index| call.get_string(index, 16702))?;
        Ok(parts.map_or(CowValue::NULL, |parts| build_string(parts.concat())))
    }),
    Operator::new("$toLower", UNARY, |call| Ok(build_string(coerce_to_string(call, 0)?.to_ascii_lowercase()))),
    Operator::new("$toUpper", UNARY, |call| Ok(build_string(coerce_to_string(call, 0)?.to_ascii_uppercase()))),
    Operator::new("$strcasecmp", BINARY, |call| {
        let (left, right) = (coerce_to_string(call, 0)?, coerce_to_string(call, 1)?);
        Ok((left.to_ascii_uppercase().cmp(&right.to_ascii_uppercase()) as i32).into())
    }),
    Operator::new("$strLenBytes", UNARY, |call| Ok(call.get_string(0, 34473)?.len().into())),
    Operator::new("$strLenCP", UNARY, |call| Ok(call.get_string(0, 34471)?.chars().count().into())),
    Operator::new("$substr", TERNARY, slice_bytes),
    Operator::new("$substrBytes", TERNARY, slice_bytes),
    Operator::new("$substrCP", TERNARY, slice_code_points),
    Operator::new("$indexOfBytes", Signature::Positional(2, 4), find_byte_index),
    Operator::new("$indexOfCP", Signature::Positional(2, 4), find_code_point_index),
    Operator::new("$split", BINARY, |call| {
        propagate_null!(call, [0, 1]);
        let (text, separator) = (call.get_string(0, 40085)?, call.get_string(1, 40086)?);
        call.check_operand(!separator.is_empty(), 1, 40087, "nonempty")?;
        super::build_array(text.split(separator), call.scope, |part| Ok(Some(part.into())))
    }),
    Operator::new("$trim", TRIM, trim_string),
    Operator::new("$ltrim", TRIM, trim_string),
    Operator::new("$rtrim", TRIM, trim_string),
    Operator::new("$replaceOne", REPLACE, |call| replace_matches(call, 1)),
    Operator::new("$replaceAll", REPLACE, |call| replace_matches(call, usize::MAX)),
    Operator::new("$regexMatch", REGEX, |call| match parse_regex_operands(call)? {
        Some((text, regex)) => Ok(regex.is_match(text.as_bytes(), call.scope.environment)?.into()),
        None => Ok(false.into()),
    }),
    Operator::new("$regexFind", REGEX, |call| {
        Ok(find_regex_matches(call, 1)?.as_value().iter_flattened().next().unwrap_or(Value::Null).to_owned_value())
    }),
    Operator::new("$regexFindAll", REGEX, |call| find_regex_matches(call, usize::MAX)),
];

pub(super) fn build_string(text: impl Into<String>) -> OwnedValue {
    CowValue::String(text.into().into_bytes())
}

fn coerce_to_string<'a>(call: &Call<'a>, index: usize) -> Result<Cow<'a, str>> {
    match call.get(index) {
        Value::String(text) | Value::Symbol(text) | Value::Code(text) => Ok(to_text(text).into()),
        Value::Double(number) if number.is_nan() && number.is_sign_negative() => Ok("-nan".into()),
        // Unlike `$toString`, an implicit conversion keeps six significant digits.
        Value::Double(number) => {
            Ok(format_double(format!("{number:.5e}").parse().unwrap_or(number), 6).to_lowercase().into())
        }
        value if value.is_nullish() => Ok("".into()),
        value if value.is_number() || matches!(value, Value::Date(_)) => Ok(format_value(value)?.into()),
        Value::Timestamp(_) => fail!(NotImplemented, "{} does not support timestamps", call.name),
        _ => Err(call.build_operand_error(index, 16007, "convertible to a string")),
    }
}

/// Returns the byte offset of the code point at `index`, or the length of `text` if it has too few.
fn find_byte_offset(text: &str, index: usize) -> usize {
    text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset)
}

fn slice_bytes(call: &Call<'_>) -> Result<OwnedValue> {
    let text = coerce_to_string(call, 0)?;
    let get_bound = |index, code| Ok(call.get_number(index, code)?.to_f64().unwrap_or_default() as i64) as Result<i64>;
    let (start, length) = (get_bound(1, 16034)?, get_bound(2, 16035)?);
    (1..=2).try_for_each(|index| call.check_operand(!call.get(index).is_nan(), index, 31109, "a number"))?;
    call.check_operand(start >= 0, 1, 50752, "non-negative")?;
    let start = text.len().min(start as usize);
    let end = usize::try_from(length).map_or(text.len(), |length| text.len().min(start + length));
    call.check_operand(text.is_char_boundary(start), 1, 28656, "at the start of a UTF-8 character")?;
    call.check_operand(text.is_char_boundary(end), 2, 28657, "a length that ends with a whole UTF-8 character")?;
    Ok(build_string(&text[start..end]))
}

fn slice_code_points(call: &Call<'_>) -> Result<OwnedValue> {
    let text = coerce_to_string(call, 0)?;
    let (start, length) = (call.get_int32(1, 34450, 34451)?, call.get_int32(2, 34452, 34453)?);
    call.check_operand(length >= 0, 2, 34454, "non-negative")?;
    call.check_operand(start >= 0, 1, 34455, "non-negative")?;
    let suffix = &text[find_byte_offset(&text, start as usize)..];
    Ok(build_string(&suffix[..find_byte_offset(suffix, length as usize)]))
}

fn find_byte_index(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let (text, pattern, range) = (call.get_string(0, 40091)?, call.get_string(1, 40092)?, call.get_search_range()?);
    let start = text.ceil_char_boundary(range.start);
    let offset = match pattern {
        "" => (range.start <= range.end.min(text.len())).then_some(range.start),
        _ => text.get(start..text.floor_char_boundary(range.end)).and_then(|part| Some(start + part.find(pattern)?)),
    };
    Ok(offset.map_or((-1).into(), CowValue::from))
}

fn find_code_point_index(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let (text, pattern, range) = (call.get_string(0, 40093)?, call.get_string(1, 40094)?, call.get_search_range()?);
    let suffix = &text[find_byte_offset(text, range.start)..];
    let index = suffix.find(pattern).map(|offset| range.start + suffix[..offset].chars().count());
    let is_in_range = |&index: &usize| (index < range.end && !suffix.is_empty()) || (text.is_empty() && index == 0);
    Ok(index.filter(is_in_range).map_or((-1).into(), CowValue::from))
}

fn trim_string(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let text = call.get_string(0, 50699)?;
    propagate_null!(call, [1]);
    let characters = call.get_optional(1).map(|_| call.get_string(1, 50700)).transpose()?;
    if let Some(characters) = characters {
        call.scope.environment.check_memory(8 * characters.len())?;
        call.scope.environment.charge_work(30 * characters.len() + 4 * text.len())?;
    }
    let characters = characters.map(|characters| characters.chars().collect::<std::collections::BTreeSet<_>>());
    let is_trimmed = |character: char| match &characters {
        Some(characters) => characters.contains(&character),
        None => matches!(character, '\0' | '\t'..='\r' | ' ' | '\u{A0}' | '\u{1680}' | '\u{2000}'..='\u{200A}'),
    };
    Ok(build_string(match call.name {
        "$ltrim" => text.trim_start_matches(is_trimmed),
        "$rtrim" => text.trim_end_matches(is_trimmed),
        _ => text.trim_matches(is_trimmed),
    }))
}

fn replace_matches(call: &Call<'_>, limit: usize) -> Result<OwnedValue> {
    let get_operand =
        |index: usize, code| (!call.get(index).is_nullish()).then(|| call.get_string(index, code)).transpose();
    let (Some(text), Some(pattern), Some(replacement)) =
        (get_operand(0, 51746)?, get_operand(1, 51745)?, get_operand(2, 51744)?)
    else {
        return Ok(CowValue::NULL);
    };
    let (mut output, mut copied_bytes) = (String::new(), 0);
    for (offset, _) in text.match_indices(pattern).take(limit) {
        call.scope.environment.check_memory(output.len() + replacement.len() + text.len() - copied_bytes)?;
        call.scope.environment.charge_work(20 + replacement.len() / 8)?;
        output.extend([&text[copied_bytes..offset], replacement]);
        copied_bytes = offset + pattern.len();
    }
    Ok(build_string(output + &text[copied_bytes..]))
}

/// Returns `None` if the input or the pattern is null.
fn parse_regex_operands<'a>(call: &Call<'a>) -> Result<Option<(&'a str, Regex)>> {
    let text = (!call.get(0).is_nullish()).then(|| call.get_string(0, 51104)).transpose()?;
    let (pattern, mut options) = match call.get(1) {
        Value::Regex(source) => split_regex(source),
        pattern if pattern.is_nullish() => return Ok(None),
        _ => (call.get_string(1, 51105)?.as_bytes(), &b""[..]),
    };
    if !call.get(2).is_nullish() {
        call.check_operand(options.is_empty(), 2, 51107, "omitted if the regular expression has options")?;
        options = call.get_string(2, 51106)?.as_bytes();
    }
    let regex = Regex::compile(pattern, options, call.scope.environment)?;
    Ok(text.map(|text| (text, regex)))
}

fn find_regex_matches(call: &Call<'_>, limit: usize) -> Result<OwnedValue> {
    let mut matches = ArrayBuilder::new(call.scope.environment);
    let Some((text, regex)) = parse_regex_operands(call)? else { return Ok(matches.into_value()) };
    // `index` is the number of code points before the byte offset `counted_bytes`.
    let (mut offset, mut counted_bytes, mut index) = (0, 0, 0);
    for _ in 0..limit {
        let groups = regex.find_groups(text, offset, call.scope.environment)?;
        let [Some(range), captures @ ..] = &groups[..] else { break };
        index += text.get(counted_bytes..range.start).map_or(0, |skipped| skipped.chars().count());
        counted_bytes = range.start;
        let get_group = |range: Option<_>| {
            range.and_then(|range| text.get(range)).map_or(Value::Null, <Value<'_> as From<&str>>::from)
        };
        let captures = call.build_array(captures.iter().cloned().map(get_group))?;
        call.scope.environment.prepare_copy(3 * captures.get_heap_bytes() + 2 * range.len())?;
        let entry = build_document! { "match" => get_group(Some(range.clone())), "idx" => index, "captures" => captures.as_value() };
        matches.push(entry.as_value())?;
        offset = if range.is_empty() { text.ceil_char_boundary(range.end + 1) } else { range.end };
        if offset >= text.len() {
            break;
        }
    }
    Ok(matches.into_value())
}
