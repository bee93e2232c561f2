//! `$group`, and the grouping of `$bucket` and `$sortByCount`. Groups are emitted in order of first appearance.

#![expect(
    clippy::disallowed_types,
    reason = "clients choose the keys, so the hash is seeded; the map is never iterated"
)]

use std::collections::HashMap;

use super::{DocumentSink, GroupRepresentative, finish_document};
use crate::accumulator::{Accumulator, AccumulatorState, Function};
use crate::expression::parse_named_arguments;
use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::path::split_path;
use crate::required_fields::PathVisitor;
use crate::{
    CowValue, Document, Expression, MemoryReservation, OwnedValue, Result, Scope, Value, Writer, build_document,
};

/// A group's entries in `Groups::indexes` and `Groups::keys`, with the spare capacity of both.
const GROUP_OVERHEAD_BYTES: usize = 160;

/// The state of one execution of a `Group`.
pub(super) struct Groups<'s> {
    indexes: HashMap<KeyBuffer, usize>,
    keys: Vec<OwnedValue>,
    /// The states of each group's fields are adjacent.
    states: Vec<AccumulatorState<'s>>,
    memory: MemoryReservation<'s>,
    scope: &'s Scope<'s>,
}

impl<'s> Groups<'s> {
    pub fn new(scope: &'s Scope<'s>) -> Self {
        let memory = scope.environment.create_reservation();
        Self { indexes: HashMap::new(), keys: Vec::new(), states: Vec::new(), memory, scope }
    }
}

pub(super) struct Group<'a> {
    key: Expression<'a>,
    key_mapping: KeyMapping<'a>,
    fields: Vec<(&'a str, Accumulator<'a>)>,
}

/// How the value of the key expression becomes the group's `_id`. A missing value is null in each case.
enum KeyMapping<'a> {
    Identity,
    /// `_id` is a document with this one field.
    Field(&'a str),
    /// The boundaries and the default.
    Bucket(Vec<Value<'a>>, Value<'a>),
}

impl<'a> Group<'a> {
    pub fn parse(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let fields = parse_fields(specification.iter_named().filter(|field| field.0 != "_id"), scope)?;
        let key = specification.get("_id");
        let (key, key_mapping) = match key.as_document().and_then(Document::get_only_field) {
            _ if key.is_missing() => fail!(15955, "a group specification must include an _id"),
            Some((name, value)) if !name.is_empty() && !name.contains(['$', '.']) => (value, KeyMapping::Field(name)),
            _ => (key, KeyMapping::Identity),
        };
        Ok(Self { key: Expression::parse(key, scope)?, key_mapping, fields })
    }

    pub fn parse_count_by(key: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        if !matches!(key, Value::String([b'$', ..])) && !key.as_document().is_some_and(Document::starts_with_operator) {
            fail!(40147, "the grouping key must be a $-prefixed path or an operator, but is {key}");
        }
        let fields = vec![("count", Accumulator::parse("$sum", Value::Int32(1), scope)?)];
        Ok(Self { key: Expression::parse(key, scope)?, key_mapping: KeyMapping::Identity, fields })
    }

    pub fn parse_bucket(operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let [key, boundaries, default, output] =
            parse_named_arguments("$bucket", operand, ["groupBy", "boundaries", "default", "output"], 2)?;
        let mut group = Self::parse_count_by(key, scope)?;
        let values = scope.environment.collect_values(boundaries.require_array("boundaries")?.iter_values())?;
        let [first, .., last] = values[..] else {
            fail!(40192, "$bucket needs at least two boundaries, but got {boundaries}")
        };
        if values.iter().chain([&default]).any(|&value| !is_literal(value)) {
            fail!(
                40191,
                "$bucket does not support expressions in its boundaries or its default: {boundaries} and {default}"
            );
        }
        for pair in values.windows(2) {
            let has_same_type = pair[0].get_type_rank() == pair[1].get_type_rank();
            if !has_same_type || scope.compare_values(pair[0], pair[1])?.is_ge() {
                fail!(
                    (40193 + i32::from(has_same_type)),
                    "$bucket needs ascending boundaries of one type, but got {boundaries}"
                );
            }
        }
        if !default.is_missing()
            && scope.compare_values(default, first)?.is_ge()
            && scope.compare_values(default, last)?.is_lt()
        {
            fail!(40199, "the default of $bucket must be outside {boundaries}, but is {default}");
        }
        group.key_mapping = KeyMapping::Bucket(values, default);
        if !output.is_missing() {
            group.fields = parse_fields(output.require_document("output")?.iter_named(), scope)?;
        }
        Ok(group)
    }

    pub fn ignores_documents(&self) -> bool {
        self.key.is_constant() && self.fields.iter().all(|field| field.1.ignores_documents())
    }

    /// See `Expression::visit_paths`.
    pub fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        Ok(self.key.visit_paths(visit, scope)?
            && crate::filter::try_all(&self.fields, |field| field.1.visit_paths(visit, scope))?)
    }

    /// Returns the top-level field of the input that equals the output's value at `path`, which is part of its `_id`.
    pub fn find_key_source(&self, path: &[u8]) -> Option<&'a [u8]> {
        let source = match (split_path(path), &self.key_mapping) {
            ((b"_id", None), KeyMapping::Identity) => self.key.get_field_path(),
            ((b"_id", Some(name)), KeyMapping::Identity) => self.key.find_member_path(name),
            ((b"_id", Some(name)), KeyMapping::Field(key_name)) if name == key_name.as_bytes() => {
                self.key.get_field_path()
            }
            _ => None,
        };
        source.filter(|source| !source.contains(&b'.'))
    }

    pub fn find_representative(&self) -> Option<(&'a [u8], GroupRepresentative)> {
        let has_only = |function| self.fields.iter().all(|field| field.1.function == function);
        let representative = match self.key_mapping {
            KeyMapping::Bucket(..) => return None,
            _ if self.fields.is_empty() => GroupRepresentative::Any,
            _ if has_only(Function::First) => GroupRepresentative::First,
            _ if has_only(Function::Last) => GroupRepresentative::Last,
            _ if self.fields.iter().all(|field| field.1.ignores_documents()) => GroupRepresentative::Repeated,
            _ => return None,
        };
        Some((self.key.get_field_path()?, representative))
    }

    pub fn keep_first_values(&mut self) {
        self.fields.iter_mut().for_each(|field| field.1.function = Function::First);
    }

    /// Returns the value that decides a document's group.
    fn evaluate_key<'v>(&'v self, document: Document<'v>, scope: &Scope<'v>) -> Result<CowValue<'v>> {
        let key = self.key.evaluate(document, scope)?;
        let value = key.as_value();
        let KeyMapping::Bucket(boundaries, default) = &self.key_mapping else {
            return Ok(if value.is_missing() { CowValue::NULL } else { key });
        };
        match scope.count_preceding(boundaries, value, true)? {
            index if (1..boundaries.len()).contains(&index) => Ok(boundaries[index - 1].into()),
            _ if default.is_missing() => {
                fail!(7158303, "the value {value} is in no bucket, and $bucket has no default")
            }
            _ => Ok((*default).into()),
        }
    }

    pub fn add_document(&self, groups: &mut Groups<'_>, document: Document<'_>) -> Result<()> {
        let Groups { indexes, keys, states, memory, scope } = groups;
        let mut index = 0;
        if keys.is_empty() || !self.key.is_constant() {
            let key = self.evaluate_key(document, scope)?;
            let encoded_key = scope.encode_key(key.as_value())?;
            scope.environment.charge_work(70 + encoded_key.len() / 2)?;
            let key_bytes = measure_heap_bytes(&encoded_key) + key.as_value().get_payload_bytes();
            index = *indexes.entry(encoded_key).or_insert(keys.len());
            if index == keys.len() {
                memory.grow(GROUP_OVERHEAD_BYTES + key_bytes)?;
                scope.environment.prepare_copy(key_bytes)?;
                let id = self.build_id(key.as_value());
                for (_, accumulator) in &self.fields {
                    states.push(accumulator.create_state(id.as_value(), scope)?);
                }
                keys.push(key.into_owned());
            }
        }
        let mut fields = self.fields.iter().zip(&mut states[index * self.fields.len()..]);
        fields.try_for_each(|((_, accumulator), state)| accumulator.add_document(state, document))
    }

    pub fn emit_groups(&self, groups: Groups<'_>, sink: &mut DocumentSink<'_>) -> Result<()> {
        let (scope, mut states) = (groups.scope, groups.states.into_iter());
        for key in groups.keys {
            let (mut writer, mut memory) = (Writer::default(), scope.environment.create_reservation());
            scope.environment.prepare_copy(2 * key.get_heap_bytes())?;
            writer.append("_id", self.build_id(key.as_value()).as_value());
            for ((name, _), state) in self.fields.iter().zip(states.by_ref()) {
                let result = { state }.get_result()?;
                memory.grow(name.len() + result.get_heap_bytes())?;
                scope.environment.prepare_copy(name.len() + result.get_heap_bytes())?;
                writer.append(name, result.as_value());
            }
            drop(memory);
            if !sink(finish_document(writer.into_bytes(), scope)?)? {
                break;
            }
        }
        Ok(())
    }

    fn build_id<'v>(&self, key: Value<'v>) -> CowValue<'v> {
        match self.key_mapping {
            KeyMapping::Field(name) => build_document! { name => key },
            _ => key.into(),
        }
    }
}

fn is_literal(value: Value<'_>) -> bool {
    match value {
        Value::Array(array) => array.iter_values().all(is_literal),
        _ => !matches!(value, Value::String([b'$', ..]) | Value::Document(_)),
    }
}

fn parse_fields<'a>(
    fields: impl Iterator<Item = (&'a str, Value<'a>)>,
    scope: &Scope<'_>,
) -> Result<Vec<(&'a str, Accumulator<'a>)>> {
    let accumulators = fields.map(|(name, specification)| {
        let Some(specification) = specification.as_document().filter(|document| document.starts_with_operator()) else {
            fail!(40234, "the field '{name}' must be an accumulator object, but is {specification}");
        };
        match specification.get_only_field() {
            _ if name == "_id" => fail!(15948, "a group's _id may only be specified once"),
            _ if name.contains('.') => fail!(40235, "the field name '{name}' cannot contain '.'"),
            _ if name.starts_with('$') => fail!(40236, "the field name '{name}' cannot start with '$'"),
            Some((operator, operand)) => Ok((name, Accumulator::parse(operator, operand, scope)?)),
            None => fail!(40238, "the field '{name}' must specify exactly one accumulator"),
        }
    });
    accumulators.collect()
}
