//! Dotted field paths, which are kept as bytes and split while they are followed.

use crate::{Document, MAX_COMMAND_DEPTH, Result, Value, Writer, to_text};

/// Returns the first component and the remaining path.
#[inline]
pub fn split_path(path: &[u8]) -> (&[u8], Option<&[u8]>) {
    match path.iter().position(|&byte| byte == b'.') {
        Some(index) => (&path[..index], Some(&path[index + 1..])),
        None => (path, None),
    }
}

#[inline]
pub fn iter_components(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> + Clone {
    path.split(|&byte| byte == b'.')
}

/// Returns the part of `path` below `ancestor`.
#[inline]
pub fn strip_ancestor<'a>(path: &'a [u8], ancestor: &[u8]) -> Option<&'a [u8]> {
    path.strip_prefix(ancestor)?.strip_prefix(b".")
}

/// Returns whether the paths are equal, or one is an ancestor of the other.
pub fn are_overlapping(left: &[u8], right: &[u8]) -> bool {
    iter_components(left).zip(iter_components(right)).all(|(left, right)| left == right)
}

/// Parses a component that consists of digits and has no leading zero.
#[inline]
pub fn parse_array_index(component: &[u8]) -> Option<usize> {
    match component {
        b"0" => Some(0),
        [b'1'..=b'9', ..] => to_text(component).parse().ok(),
        _ => None,
    }
}

/// Bounds the recursion of code that creates the documents along `path`.
pub(crate) fn check_path_depth(path: &[u8]) -> Result<()> {
    if path.len() > MAX_COMMAND_DEPTH && iter_components(path).count() > MAX_COMMAND_DEPTH {
        fail!(Overflow, "a field path exceeds the limit of {MAX_COMMAND_DEPTH} components");
    }
    Ok(())
}

/// Returns whether `name` is a field of a DBRef, which starts with `$` and is not an operator.
pub fn is_reference_field(name: &[u8]) -> bool {
    matches!(name, b"$ref" | b"$id" | b"$db")
}

/// Checks a path of a sort, a projection or an expression.
pub fn validate_field_path(path: &[u8]) -> Result<()> {
    for component in iter_components(path) {
        match component {
            b"" if path.is_empty() => fail!(40352, "a field path must not be empty"),
            b"" if path.ends_with(b".") => fail!(40353, "field path '{}' must not end with '.'", to_text(path)),
            b"" => fail!(15998, "field path '{}' has an empty component", to_text(path)),
            [b'$', ..] if !is_reference_field(component) => {
                fail!(16410, "field path '{}' has a component that starts with '$'", to_text(path))
            }
            _ if component.contains(&0) => fail!(16411, "a field path must not contain a null byte"),
            _ => {}
        }
    }
    check_path_depth(path)
}

/// Follows `path` through documents. Returns the value at its end, or the first array and the path that remains.
#[inline]
pub fn follow_path<'a, 'p>(mut document: Document<'a>, mut path: &'p [u8]) -> (Value<'a>, Option<&'p [u8]>) {
    loop {
        let (name, remaining_path) = split_path(path);
        match (document.get(name), remaining_path) {
            (Value::Document(child), Some(remaining_path)) => (document, path) = (child, remaining_path),
            (value @ Value::Array(_), _) | (value, None) => return (value, remaining_path),
            _ => return (Value::Missing, None),
        }
    }
}

/// Returns the value at `path`, which is `Missing` if the path leads through an array.
pub(crate) fn get_nested_field<'a>(document: Document<'a>, path: &[u8]) -> Value<'a> {
    match follow_path(document, path) {
        (value, None) => value,
        _ => Value::Missing,
    }
}

/// Returns the value at `path`, in which an array's elements are selected only by index.
pub(crate) fn get_nested_element<'a>(document: Document<'a>, path: &[u8]) -> Value<'a> {
    iter_components(path)
        .fold(document.into(), |parent: Value<'a>, name| parent.as_container().unwrap_or_default().get(name))
}

/// Visits every value at `path`. Arrays are expanded, both along the path and at its end.
pub fn visit_values<'a>(
    value: Value<'a>,
    path: Option<&[u8]>,
    visit: &mut dyn FnMut(Value<'a>) -> Result<()>,
) -> Result<()> {
    let Some(path) = path else {
        return value.iter_flattened().filter(|value| !value.is_missing()).try_for_each(visit);
    };
    let (name, remaining_path) = split_path(path);
    match value {
        Value::Array(array) if parse_array_index(name).is_none() => array
            .iter_values()
            .filter(|element| element.as_document().is_some())
            .try_for_each(|element| visit_values(element, Some(path), visit)),
        Value::Array(container) | Value::Document(container) => {
            visit_values(container.get(name), remaining_path, visit)
        }
        _ => Ok(()),
    }
}

/// Copies `document` with `value` at `path`. `Missing` removes the field. Other values on the path become documents.
pub(crate) fn set_nested_field(document: Document<'_>, path: &[u8], value: Value<'_>) -> Vec<u8> {
    let mut writer = Writer::with_capacity(document.as_bytes().len().min(256) + value.get_payload_bytes() + 32);
    write_nested_field(&mut writer, document, path, value);
    writer.into_bytes()
}

fn write_nested_field(writer: &mut Writer, document: Document<'_>, path: &[u8], value: Value<'_>) {
    let (name, remaining_path) = split_path(path);
    let mut elements = document.iter_elements();
    let mut child = Document::EMPTY;
    for element in elements.by_ref() {
        if element.name == name {
            child = element.get_value().as_document().unwrap_or_default();
            break;
        }
        writer.append_element(element);
    }
    match remaining_path {
        Some(remaining_path) => {
            let start = writer.begin_document(name);
            write_nested_field(writer, child, remaining_path, value);
            writer.end_container(start);
        }
        None => writer.append(name, value),
    }
    elements.for_each(|element| writer.append_element(element));
}
