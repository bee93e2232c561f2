//! Operators on documents.

use std::collections::BTreeMap;

use super::operator::{Call, Operator, Signature, UNARY, VARIADIC, propagate_null};
use crate::{CowValue, OwnedValue, Result, Scope, Value, Writer, build_document};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$meta", UNARY, |call| Ok(call.scope.environment.text_score.get().to_value()?.into())),
    Operator::new("$mergeObjects", VARIADIC, super::numbers::accumulate_operands),
    Operator::new("$objectToArray", UNARY, |call| {
        propagate_null!(call, [0]);
        super::build_array(call.get_document(0, 40390)?.iter(), call.scope, |(name, value)| {
            Ok(Some(build_document! { "k" => Value::String(name), "v" => value }))
        })
    }),
    Operator::new("$arrayToObject", UNARY, convert_array_to_object),
    Operator::new("$getField", Signature::Named(&["field", "input"], 2), |call| {
        let name = call.get_string(0, 5654602)?;
        Ok(match call.get(1) {
            Value::Document(document) => document.get(name).to_owned_value(),
            Value::Null | Value::Undefined => CowValue::NULL,
            _ => CowValue::MISSING,
        })
    }),
    Operator::new("$setField", Signature::Named(&["field", "input", "value"], 3), set_field),
    Operator::new("$unsetField", Signature::Named(&["field", "input"], 2), set_field),
];

/// Builds a document in which a repeated name has its first position and its last value.
pub(crate) fn merge_fields<'v>(
    fields: impl Iterator<Item = Result<(&'v [u8], Value<'v>)>>,
    scope: &Scope<'_>,
) -> Result<OwnedValue> {
    let mut positions = BTreeMap::new();
    let mut merged_fields = Vec::new();
    let mut memory = scope.environment.create_reservation();
    for field in fields {
        let (name, value) = field?;
        scope.environment.charge_work(120 + name.len())?;
        if name.contains(&0) {
            fail!(4940400, "the field name {} contains a null byte", Value::String(name));
        }
        let position = *positions.entry(name).or_insert(merged_fields.len());
        if position == merged_fields.len() {
            memory.grow(96)?;
            merged_fields.push((name, value));
        }
        merged_fields[position].1 = value;
    }
    let mut writer = Writer::default();
    for (name, value) in merged_fields {
        memory.grow(name.len() + value.get_payload_bytes())?;
        scope.environment.charge_work(15 + value.get_payload_bytes() / 8)?;
        writer.append(name, value);
    }
    Ok(writer.into_value())
}

fn set_field(call: &Call<'_>) -> Result<OwnedValue> {
    let name = call.get_string(0, 4161107)?;
    propagate_null!(call, [1]);
    merge_fields(call.get_document(1, 4161105)?.iter().chain([(name.as_bytes(), call.get(2))]).map(Ok), call.scope)
}

fn convert_array_to_object(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let entries = call.get_array(0, 40386)?.iter_values();
    let first_entry = entries.clone().next().unwrap_or_default();
    let fields = entries.map(|entry| {
        let container = entry.as_container().unwrap_or_default();
        let is_pair = container.iter_elements().count() == 2;
        let code = match (first_entry, entry) {
            (Value::Array(_), Value::Array(_)) => match (is_pair, container.get("0")) {
                (true, Value::String(name)) => return Ok((name, container.get("1"))),
                (true, _) => 40395,
                (false, _) => 40397,
            },
            (Value::Document(_), Value::Document(_)) => match (is_pair, container.get("k"), container.get("v")) {
                (false, ..) => 40392,
                (_, Value::Missing, _) | (_, _, Value::Missing) => 40393,
                (_, Value::String(name), value) => return Ok((name, value)),
                _ => 40394,
            },
            (Value::Array(_), _) => 40396,
            (Value::Document(_), _) => 40391,
            _ => 40398,
        };
        fail!((code), "$arrayToObject needs only [name, value] or only {{k: name, v: value}} entries, but got {entry}");
    });
    merge_fields(fields, call.scope)
}
