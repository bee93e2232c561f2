//! Array and set operators.

use super::numbers::accumulate_values;
use super::operator::{BINARY, Call, Operator, Signature, UNARY, propagate_null};
use crate::ValueSet;
use crate::filter::{try_all, try_any};
use crate::sorter::ElementOrder;
use crate::{ArrayWriter, CowValue, Document, Element, OwnedValue, Result, Value};

const SELECTION: Signature = Signature::Named(&["input", "n"], 2);

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$size", Signature::ArrayAccess(1, 1), |call| {
        Ok(call.count_elements(call.get_array(0, 17124)?)?.into())
    }),
    Operator::new("$isArray", UNARY, |call| Ok(call.get(0).as_array().is_some().into())),
    Operator::new("$arrayElemAt", Signature::ArrayAccess(2, 2), |call| {
        select_element(call, || call.get_int32(1, 28690, 28691))
    }),
    Operator::new("$first", Signature::ArrayAccess(1, 1), |call| select_element(call, || Ok(0))),
    Operator::new("$last", Signature::ArrayAccess(1, 1), |call| select_element(call, || Ok(-1))),
    Operator::new("$in", BINARY, |call| {
        let elements = call.get_array(1, 40081)?.iter_values();
        Ok(try_any(elements, |element| Ok(call.scope.compare_values(element, call.get(0))?.is_eq()))?.into())
    }),
    Operator::new("$indexOfArray", Signature::Positional(2, 4), find_element),
    Operator::new("$concatArrays", Signature::UntilNull, |call| {
        let arrays = call.collect_until_null(|index| call.get_array(index, 28664))?;
        arrays.map_or(Ok(CowValue::NULL), |arrays| call.build_array(arrays.into_iter().flat_map(Document::iter_values)))
    }),
    Operator::new("$reverseArray", UNARY, reverse_array),
    Operator::new("$slice", Signature::ArrayAccess(2, 3), slice_elements),
    Operator::new("$range", Signature::Positional(2, 3), generate_range),
    Operator::new("$zip", Signature::Named(&["inputs", "useLongestLength", "defaults"], 1), zip_arrays),
    Operator::new("$sortArray", Signature::Named(&["input", "sortBy"], 2), |call| {
        let order = ElementOrder::parse(call.get(1))?;
        propagate_null!(call, [0]);
        call.build_array(order.sort_values(call.get_array(0, 2942504)?.iter_values(), call.scope)?)
    }),
    Operator::new("$firstN", SELECTION, select_elements),
    Operator::new("$lastN", SELECTION, select_elements),
    Operator::new("$minN", SELECTION, select_elements),
    Operator::new("$maxN", SELECTION, select_elements),
    Operator::new("$allElementsTrue", UNARY, |call| {
        Ok(call.get_array(0, 17040)?.iter_values().all(Value::is_truthy).into())
    }),
    Operator::new("$anyElementTrue", UNARY, |call| {
        Ok(call.get_array(0, 17041)?.iter_values().any(Value::is_truthy).into())
    }),
    Operator::new("$setUnion", Signature::UntilNull, unite_sets),
    Operator::new("$setIntersection", Signature::UntilNull, intersect_sets),
    Operator::new("$setDifference", BINARY, |call| {
        propagate_null!(call, [0, 1]);
        let (elements, mut excluded) = (call.get_array(0, 17048)?.iter_values(), build_set(call, 1, 17049)?);
        super::build_array(elements, call.scope, |element| Ok(excluded.insert(element)?.then_some(element.into())))
    }),
    Operator::new("$setIsSubset", BINARY, |call| {
        Ok(build_set(call, 0, 17046)?.is_subset(&build_set(call, 1, 17042)?)?.into())
    }),
    Operator::new("$setEquals", Signature::Positional(2, usize::MAX), |call| {
        let first = build_set(call, 0, 17044)?;
        let is_equal = |other: ValueSet<'_>| Ok(first.is_subset(&other)? && other.is_subset(&first)?);
        Ok(try_all(1..call.values.len(), |index| build_set(call, index, 17044).and_then(is_equal))?.into())
    }),
];

fn select_element(call: &Call<'_>, get_index: impl FnOnce() -> Result<i64>) -> Result<OwnedValue> {
    propagate_null!(call, [0, 1]);
    let (array, index) = (call.get_array(0, 28689)?, get_index()?);
    let index = if index < 0 { index + call.count_elements(array)? as i64 } else { index };
    let Ok(index) = usize::try_from(index) else { return Ok(CowValue::MISSING) };
    Ok(call
        .iter_elements_from(array, index)?
        .next()
        .map_or(CowValue::MISSING, |element| element.get_value().to_owned_value()))
}

fn reverse_array(call: &Call<'_>) -> Result<OwnedValue> {
    /// Elements can only be read forward. Reversing them in chunks needs no list of all of them.
    const CHUNK_LENGTH: usize = 1024;
    propagate_null!(call, [0]);
    let mut elements = call.get_array(0, 34435)?.iter_values();
    let mut chunk_starts = vec![elements.clone()];
    while elements.nth(CHUNK_LENGTH - 1).is_some() {
        call.scope.environment.charge_work(5 * CHUNK_LENGTH)?;
        chunk_starts.push(elements.clone());
    }
    let chunks = chunk_starts.into_iter().rev().map(|start| start.take(CHUNK_LENGTH).collect::<Vec<_>>());
    call.build_array(chunks.flat_map(|chunk| chunk.into_iter().rev()))
}

fn select_elements(call: &Call<'_>) -> Result<OwnedValue> {
    accumulate_values(call, call.get_array(0, 5788200)?.iter_values(), call.get(1))
}

fn find_element(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let (array, range) = (call.get_array(0, 40090)?, call.get_search_range()?);
    for (index, element) in array.iter_values().enumerate().take(range.end).skip(range.start) {
        if call.scope.compare_values(element, call.get(1))?.is_eq() {
            return Ok(index.into());
        }
    }
    Ok((-1).into())
}

/// Returns the elements that `$slice` selects, or `None` if its result is null.
#[inline(always)]
pub(super) fn iter_slice<'a>(call: &Call<'a>) -> Result<Option<impl Iterator<Item = Element<'a>> + use<'a>>> {
    if call.get(0).is_nullish() || call.get(1).is_nullish() {
        return Ok(None);
    }
    let (array, position) = (call.get_array(0, 28724)?, call.get_int32(1, 28725, 28726)?);
    let (mut start, mut count) = (position.min(0), position.abs());
    if let Some(operand) = call.get_optional(2) {
        if operand.is_nullish() {
            return Ok(None);
        }
        (start, count) = (position, call.get_int32(2, 28727, 28728)?);
        call.check_operand(count > 0, 2, 28729, "positive")?;
    }
    let start = if start < 0 { (start + call.count_elements(array)? as i64).max(0) } else { start };
    Ok(Some(call.iter_elements_from(array, start as usize)?.take(count as usize)))
}

fn slice_elements(call: &Call<'_>) -> Result<OwnedValue> {
    let Some(selected) = iter_slice(call)? else { return Ok(CowValue::NULL) };
    let mut elements = ArrayWriter::default();
    for element in selected {
        call.scope.environment.check_memory(elements.get_size_bytes() + element.bytes.len() + 8)?;
        call.scope.environment.charge_work(10 + element.bytes.len() / 8)?;
        elements.push_element(element);
    }
    Ok(elements.into_value())
}

fn generate_range(call: &Call<'_>) -> Result<OwnedValue> {
    let (start, end) = (call.get_int32(0, 34443, 34444)?, call.get_int32(1, 34445, 34446)?);
    let step = call.get_optional(2).map_or(Ok(1), |_| call.get_int32(2, 34447, 34448))?;
    call.check_operand(step != 0, 2, 34449, "nonzero")?;
    let count = ((end - start + step - step.signum()) / step).max(0);
    call.scope.environment.check_memory(12 * count as usize)?;
    call.build_array((0..count).map(|index| Value::from_integer(start + index * step)))
}

fn zip_arrays(call: &Call<'_>) -> Result<OwnedValue> {
    let mut inputs = Vec::new();
    for input in call.get_array(0, 34461)?.iter_values() {
        call.scope.environment.retain_memory(64)?;
        call.scope.environment.charge_work(20)?;
        match input {
            Value::Array(array) => inputs.push(array.iter_values()),
            _ if input.is_nullish() => return Ok(CowValue::NULL),
            _ => fail!(34468, "the inputs of $zip must be arrays, but one is {input}"),
        }
    }
    let mut defaults = vec![Value::Null; inputs.len()];
    if call.get_optional(2).is_some_and(|defaults| defaults != Value::Array(Document::EMPTY)) {
        defaults = call.scope.environment.collect_values(call.get_array(2, 34462)?.iter_values())?;
        call.check_operand(call.get(1).is_truthy(), 1, 34466, "true if there are defaults")?;
        call.check_operand(defaults.len() == inputs.len(), 2, 34467, "as long as 'inputs'")?;
    }
    let lengths = inputs.iter().map(|input| input.clone().count());
    let length = if call.get(1).is_truthy() { lengths.max() } else { lengths.min() };
    super::build_array(0..length.unwrap_or(0), call.scope, |_| {
        let row = inputs.iter_mut().zip(&defaults).map(|(input, &default)| input.next().unwrap_or(default));
        call.build_array(row).map(Some)
    })
}

fn build_set<'a>(call: &Call<'a>, index: usize, code: i32) -> Result<ValueSet<'a>> {
    ValueSet::from_array(call.get_array(index, code)?, call.scope)
}

/// Returns the sorted, distinct values among those that `is_kept` accepts.
fn collect_sorted_set<'v>(
    call: &Call<'_>,
    values: impl Iterator<Item = Value<'v>>,
    is_kept: impl Fn(Value<'v>) -> Result<bool>,
) -> Result<OwnedValue> {
    let mut seen = ValueSet::new(call.scope);
    let values = ElementOrder::Values { is_descending: false }.sort_values(values, call.scope)?;
    super::build_array(values, call.scope, |value| Ok((is_kept(value)? && seen.insert(value)?).then_some(value.into())))
}

fn unite_sets(call: &Call<'_>) -> Result<OwnedValue> {
    let Some(arrays) = call.collect_until_null(|index| call.get_array(index, 17043))? else {
        return Ok(CowValue::NULL);
    };
    collect_sorted_set(call, arrays.into_iter().flat_map(Document::iter_values), |_| Ok(true))
}

fn intersect_sets(call: &Call<'_>) -> Result<OwnedValue> {
    let Some(sets) = call.collect_until_null(|index| build_set(call, index, 17047))? else { return Ok(CowValue::NULL) };
    let candidates = call.get(0).as_array().unwrap_or_default().iter_values();
    collect_sorted_set(call, candidates, |value| try_all(&sets, |set| set.contains(value)))
}
