//! Converts the bounds of an index's fields to key ranges.

use std::cmp::Ordering;

use hearthdb_document::key_encoding::{
    KeyBuffer, advance_past_prefix, append_key, get_type_bounds, measure_heap_bytes,
};
use hearthdb_document::{Comparison, Result, Scope, Value};

use super::KeyRanges;
use super::constraint::{FieldBounds, find_alternative_key};
use crate::keyspace::KeyRange;
use crate::metadata::Index;

/// Appends the ranges, in key order, of the keys that start with `prefix` and are within `bounds[position..]`.
/// `scope` has the collation of `index`.
pub(super) fn append_ranges(
    ranges: &mut KeyRanges,
    mut prefix: KeyBuffer,
    (index, bounds): (&Index<'_>, &[FieldBounds<'_>]),
    position: usize,
    scope: &Scope<'_>,
) -> Result<()> {
    scope.environment.retain_memory(size_of::<KeyRange>() + 2 * prefix.len())?;
    scope.environment.charge_work(20)?;
    let encode_point = |value| {
        let mut key = KeyBuffer::from_slice(&prefix);
        scope.environment.charge_work(prefix.len() / 8)?;
        scope.append_key(&mut key, value, index.pattern.fields[position].is_descending).map(|()| key)
    };
    match bounds.get(position).copied().unwrap_or(FieldBounds::Unbounded) {
        FieldBounds::Unbounded if index.is_unique && position == index.pattern.fields.len() => {
            ranges.push(KeyRange { start: prefix, end: None })
        }
        FieldBounds::Unbounded => ranges.push(KeyRange::from_prefix(prefix)),
        FieldBounds::Points(&[value]) if !index.is_multikey_field(position) => {
            scope.append_key(&mut prefix, value, index.pattern.fields[position].is_descending)?;
            append_ranges(ranges, prefix, (index, bounds), position + 1, scope)?
        }
        FieldBounds::Points(values) => {
            let alternatives = values
                .iter()
                .filter(|_| index.is_multikey_field(position))
                .filter_map(|&value| find_alternative_key(value));
            let (mut keys, mut memory) = (Vec::new(), scope.environment.create_reservation());
            for value in values.iter().copied().chain(alternatives) {
                let key = encode_point(value)?;
                memory.grow(size_of::<KeyBuffer>() + measure_heap_bytes(&key))?;
                keys.push(key);
            }
            let distinct_count = scope.environment.sort_distinct_keys(&mut keys)?;
            keys.truncate(distinct_count);
            keys.into_iter().try_for_each(|key| append_ranges(ranges, key, (index, bounds), position + 1, scope))?;
        }
        FieldBounds::Complement(values) => {
            let mut keys = Vec::new();
            for &value in values {
                let key = encode_point(value)?;
                scope.environment.retain_memory(2 * (size_of::<KeyRange>() + measure_heap_bytes(&key)))?;
                keys.push(key);
            }
            let distinct_count = scope.environment.sort_distinct_keys(&mut keys)?;
            let mut remainder = KeyRange::from_prefix(prefix);
            for key in keys.into_iter().take(distinct_count) {
                let mut next_start = key.clone();
                advance_past_prefix(&mut next_start);
                ranges.push(KeyRange { start: std::mem::replace(&mut remainder.start, next_start), end: Some(key) });
            }
            ranges.push(remainder);
        }
        FieldBounds::Range(comparisons) => {
            let mut range: Option<KeyRange> = None;
            for (comparison, &value) in comparisons.into_iter().flatten() {
                let side = build_side(&prefix, encode_point(value)?, (comparison, value), index, position);
                range = Some(match range {
                    Some(other) => KeyRange { start: other.start.max(side.start), end: other.end.min(side.end) },
                    None => side,
                });
            }
            scope.environment.retain_memory(range.as_ref().map_or(0, KeyRange::get_key_bytes))?;
            ranges.extend(range);
        }
        FieldBounds::Prefix(regex) => {
            let mut strings = encode_point(Value::String(regex.get_literal_prefix()))?;
            // Without its terminator, a string's key is a prefix of the keys of all strings that start with it.
            strings.pop();
            let mut prefixes = [strings, encode_point(Value::Regex(regex.get_source()))?];
            prefixes.sort();
            scope.environment.retain_memory(4 * regex.get_source().len())?;
            ranges.extend(prefixes.map(KeyRange::from_prefix));
        }
    }
    Ok(())
}

/// Returns the keys that start with `prefix` and whose field at `position` satisfies an inequality.
pub(crate) fn build_comparison_range(
    prefix: &[u8],
    (comparison, value): (Comparison, Value<'_>),
    index: &Index<'_>,
    position: usize,
) -> KeyRange {
    let mut value_key = KeyBuffer::from_slice(prefix);
    append_key(&mut value_key, value, index.pattern.fields[position].is_descending, index.collation.as_deref());
    build_side(prefix, value_key, (comparison, value), index, position)
}

/// Like `build_comparison_range`. `value_bound` is `prefix` followed by the key of `value`.
fn build_side(
    prefix: &[u8],
    mut value_bound: KeyBuffer,
    (comparison, value): (Comparison, Value<'_>),
    index: &Index<'_>,
    position: usize,
) -> KeyRange {
    let is_descending = index.pattern.fields[position].is_descending;
    let (lowest_tag, highest_tag) = get_type_bounds(value);
    let (first_tag, last_tag) = if is_descending { (!highest_tag, !lowest_tag) } else { (lowest_tag, highest_tag) };
    let is_start = comparison.accepts_ordering(Ordering::Greater) != is_descending;
    if comparison.accepts_ordering(Ordering::Equal) != is_start {
        advance_past_prefix(&mut value_bound);
    }
    let mut type_bound = KeyBuffer::from_slice(prefix);
    type_bound.push(if is_start { last_tag + 1 } else { first_tag });
    let (start, end) = if is_start { (value_bound, type_bound) } else { (type_bound, value_bound) };
    KeyRange { start, end: Some(end) }
}
