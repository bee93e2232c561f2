//! Converts the bounds of an index's fields to key ranges.

use std::cmp::Ordering;

use hearthdb_document::key_encoding::{
    KeyBuffer, advance_past_prefix, append_key, get_type_bounds, measure_heap_bytes,
};
use hearthdb_document::{Comparison, Result, Scope, Value, measure_key_comparison};

use super::KeyRanges;
use super::constraint::{Bound, FieldBounds, find_alternative_key};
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
        FieldBounds::Range(sides) => {
            let mut range: Option<KeyRange> = None;
            for bound in sides.into_iter().flatten() {
                let side = build_side(&prefix, encode_point(bound.value)?, bound, index, position);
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
        FieldBounds::Types(types) => {
            // NaN precedes the numbers that a comparison can match.
            let find_tags =
                |value: Value<'_>| orient_tags((value.get_type_rank(), get_type_bounds(value).1), index, position);
            let mut tags: Vec<_> = types.iter_examples().map(find_tags).collect();
            tags.sort_unstable();
            tags.dedup();
            scope.environment.retain_memory(tags.len() * (size_of::<KeyRange>() + 4 * prefix.len()))?;
            ranges.extend(tags.into_iter().map(|(first_tag, last_tag)| KeyRange {
                start: append_tag(&prefix, first_tag),
                end: Some(append_tag(&prefix, last_tag + 1)),
            }));
        }
        FieldBounds::Complement(values) => {
            let mut keys = Vec::new();
            for &value in values {
                let key = encode_point(value)?;
                scope.environment.retain_memory(2 * (size_of::<KeyRange>() + measure_heap_bytes(&key)))?;
                keys.push(key);
            }
            let distinct_count = scope.environment.sort_distinct_keys(&mut keys)?;
            append_complement(ranges, prefix, keys.into_iter().take(distinct_count).map(KeyRange::from_prefix), scope)?;
        }
        FieldBounds::Outside(bound) => {
            let excluded = build_side(&prefix, encode_point(bound.value)?, bound, index, position);
            scope.environment.retain_memory(size_of::<KeyRange>() + excluded.get_key_bytes())?;
            append_complement(ranges, prefix, [excluded], scope)?;
        }
    }
    Ok(())
}

/// Appends the ranges of the keys that start with `prefix` and are in none of the ascending, disjoint `excluded` ranges.
pub(super) fn append_complement(
    ranges: &mut KeyRanges,
    prefix: KeyBuffer,
    excluded: impl IntoIterator<Item = KeyRange>,
    scope: &Scope<'_>,
) -> Result<()> {
    let mut remainder = KeyRange::from_prefix(prefix);
    for KeyRange { start, end } in excluded {
        scope.environment.charge_work(30 + start.len() / 8)?;
        let next_start = end.unwrap_or_else(|| append_tag(&start, 0));
        ranges.push(KeyRange { start: std::mem::replace(&mut remainder.start, next_start), end: Some(start) });
    }
    ranges.push(remainder);
    Ok(())
}

/// Sorts the ranges of one index, and unites those that overlap.
pub(super) fn merge_ranges(ranges: &mut KeyRanges, scope: &Scope<'_>) -> Result<()> {
    ranges.retain(|range| range.end.as_ref().is_none_or(|end| range.start < *end));
    let measure_range = |range: &KeyRange| measure_key_comparison(&range.start);
    scope.environment.sort_items(ranges, measure_range, |left, right| left.start.cmp(&right.start))?;
    scope.environment.charge_work(30 * ranges.len())?;
    ranges.dedup_by(|next, previous| match &previous.end {
        Some(end) if next.start < *end => {
            previous.end = previous.end.take().max(next.end.take());
            true
        }
        _ if next.start == previous.start => {
            previous.end = next.end.take();
            true
        }
        _ => false,
    });
    Ok(())
}

/// Converts the lowest and the highest first byte of some values to the first and the last in the field's direction.
fn orient_tags((lowest_tag, highest_tag): (u8, u8), index: &Index<'_>, position: usize) -> (u8, u8) {
    if index.pattern.fields[position].is_descending { (!highest_tag, !lowest_tag) } else { (lowest_tag, highest_tag) }
}

fn append_tag(prefix: &[u8], tag: u8) -> KeyBuffer {
    let mut key = KeyBuffer::from_slice(prefix);
    key.push(tag);
    key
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
    build_side(prefix, value_key, &Bound { comparison, value, has_single_type: true }, index, position)
}

/// Like `build_comparison_range`. `value_bound` is `prefix` followed by the key of `value`.
fn build_side(
    prefix: &[u8],
    mut value_bound: KeyBuffer,
    &Bound { comparison, value, has_single_type }: &Bound<'_>,
    index: &Index<'_>,
    position: usize,
) -> KeyRange {
    let is_descending = index.pattern.fields[position].is_descending;
    let all_tags = (Value::MinKey.get_type_rank(), Value::MaxKey.get_type_rank());
    let (first_tag, last_tag) =
        orient_tags(if has_single_type { get_type_bounds(value) } else { all_tags }, index, position);
    let is_start = comparison.accepts_ordering(Ordering::Greater) != is_descending;
    if comparison.accepts_ordering(Ordering::Equal) != is_start {
        advance_past_prefix(&mut value_bound);
    }
    let type_bound = append_tag(prefix, if is_start { last_tag + 1 } else { first_tag });
    let (start, end) = if is_start { (value_bound, type_bound) } else { (type_bound, value_bound) };
    KeyRange { start, end: Some(end) }
}
