//! Reads an Extended JSON object, and rejects what a JSON parser would silently drop or round.

use super::characters::check_name_characters;
use super::{check_characters, get_line_number, read_text_file};
use anyhow::{Context, anyhow};
use bson::Document;
use std::collections::BTreeMap;
use std::path::Path;

pub fn read_json_document(path: &Path) -> anyhow::Result<Document> {
    read_text_file(path)
        .and_then(|text| parse_document(&text))
        .map_err(|error| crate::config::ConfigError::for_file(path, error).into())
}

fn parse_document(text: &str) -> anyhow::Result<Document> {
    let object: serde_json::Map<_, _> = serde_json::from_str(text).context("expected a JSON object")?;
    check_tokens(text)
        .map_err(|(offset, problem)| anyhow!("line {}: {problem}", get_line_number(text.as_bytes(), offset)))?;
    Document::try_from(object).context("invalid Extended JSON")
}

/// Checks the strings and numbers of `text`, which is valid JSON. An error has the offset of its token.
fn check_tokens(text: &str) -> Result<(), (usize, String)> {
    // The offset of each key of each enclosing object.
    let mut objects: Vec<BTreeMap<String, usize>> = Vec::new();
    let mut offset = 0;
    while let Some(&byte) = text.as_bytes().get(offset) {
        let remainder = &text[offset..];
        let mut length = 1;
        match byte {
            b'{' => objects.push(BTreeMap::new()),
            b'}' => drop(objects.pop()),
            b'-' | b'0'..=b'9' => {
                length = remainder.find([',', '}', ']', ' ', '\t', '\n']).unwrap_or(remainder.len());
                check_number(&remainder[..length]).map_err(|problem| (offset, problem))?;
            }
            b'"' => {
                let mut strings = serde_json::Deserializer::from_str(remainder).into_iter::<String>();
                let value = strings.next().and_then(Result::ok).expect("the text is valid JSON");
                length = strings.byte_offset();
                let is_key = remainder[length..].trim_start().starts_with(':');
                check_string(&remainder[1..length - 1], is_key).map_err(|problem| (offset, problem))?;
                let keys = objects.last_mut().filter(|_| is_key);
                if let Some(first_offset) = keys.and_then(|keys| keys.insert(value.clone(), offset)) {
                    let first_line_number = get_line_number(text.as_bytes(), first_offset);
                    return Err((offset, format!("the key {value:?} is repeated from line {first_line_number}")));
                }
            }
            _ => {}
        }
        offset += length;
    }
    Ok(())
}

/// `source` is the text between the quotes. An escape sequence in it is visible, and therefore accepted, except `\b`:
/// its author means a pattern's word boundary, but JSON makes it a backspace, which matches nothing.
fn check_string(source: &str, is_key: bool) -> Result<(), String> {
    if source.split(r"\\").any(|part| part.contains(r"\b")) {
        return Err(format!(
            r#""{source:.100}" contains \b, a backspace in JSON; write \\b for a word boundary, or \u0008"#
        ));
    }
    let result = if is_key && source.trim_matches(' ') != source {
        Err("starts or ends with a space".into())
    } else if is_key {
        check_name_characters(source)
    } else {
        check_characters(source)
    };
    result.map_err(|problem| format!("\"{source:.100}\" {problem}; if that is intended, write it with \\u escapes"))
}

/// Returns the digits of a number without its exponent and its leading and trailing zeros.
fn get_significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
}

fn check_number(number: &str) -> Result<(), String> {
    let (is_exact, type_name) = if number.contains(['.', 'e', 'E']) {
        let (digits, value) = (get_significant_digits(number), number.parse::<f64>().unwrap_or(f64::NAN));
        // No double has more than 767 significant digits.
        let precision = digits.len().saturating_sub(1).min(767);
        let forms = [format!("{value:e}"), format!("{value:.precision$e}")];
        (forms.iter().any(|form| get_significant_digits(form) == digits), "a double")
    } else {
        (number.parse::<i64>().is_ok(), "a 64-bit integer")
    };
    if is_exact {
        return Ok(());
    }
    Err(format!(
        "{number:.100} does not fit into {type_name}; round it, or write {{\"$numberDecimal\": \"{number:.100}\"}}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bson::doc;

    #[test]
    fn accept_exact_numbers_and_equal_keys_in_different_objects() {
        let text = r#"{"a": {"a": [{"a": "a"}, {"a": "{\"a\": 1e999}"}]}, "b\u200b": "❤️ é", "c" : [true, -0.0,
            0.1, 0.10000000000000001, 1.50E+3, 5e-324, 2.225073858507201e-308, 9223372036854775807]}"#;
        let numbers = bson::bson!([true, -0.0, 0.1, 0.1, 1500.0, 5e-324, 2.225073858507201e-308, i64::MAX]);
        let expected = doc! {"a": {"a": [{"a": "a"}, {"a": "{\"a\": 1e999}"}]}, "b\u{200b}": "❤️ é", "c": numbers};
        assert_eq!(parse_document(text).unwrap(), expected);
    }

    #[test]
    fn accept_word_boundaries_and_ranges_of_two_scripts() {
        let document = parse_document(r#"{"pattern": "\\b[a-zа-я]\u0008"}"#).unwrap();
        assert_eq!(document, doc! {"pattern": "\\b[a-zа-я]\u{8}"});
    }

    #[test]
    fn reject_what_would_be_dropped_or_rounded() {
        for (member, expected_cause) in [
            (r#""habits": {}"#, r#"the key "habits" is repeated from line 1"#),
            (r#""h\u0061bits": {}"#, "is repeated"),
            (r#""a": {"indexes": [{"key": {"day": 1, "day": -1}}]}"#, r#"the key "day" is repeated from line 2"#),
            (r#""a": {"maximum": 9223372036854775808}"#, "64-bit integer"),
            (r#""a": [-123456789012345678901234567890]"#, "64-bit integer"),
            (r#""a": 9007199254740993.0"#, "a double"),
            (r#""a": 0.1234567890123456789012"#, "a double"),
            (r#""a": 1e-400"#, "a double"),
            (r#""a": {"pattern": "\bcat"}"#, "backspace"),
            (r#""a": {"pattern": "\\\b"}"#, "backspace"),
            ("\"h\u{430}bits\": {}", "U+0430"),
            (r#""habits ": {}"#, "space"),
            ("\"habits\u{2060}\": {}", "U+2060"),
            ("\"a\": {\"required\": [\"cafe\u{301}\"]}", "normalization form C"),
        ] {
            let message = parse_document(&format!("{{\"habits\": {{}},\n{member}\n}}")).unwrap_err().to_string();
            assert!(message.starts_with("line 2: ") && message.contains(expected_cause), "{message}");
        }
    }
}
