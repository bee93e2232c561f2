//! `$group`, and the grouping of `$bucket` and `$sortByCount`. Groups are emitted in order of first appearance.

#![expect(
    clippy::disallowed_types,
    reason = "clients choose the keys, so the hash is seeded; the map is never iterated"
)]

use std::collections::HashMap;

use super::{DocumentSink, DocumentSource, finish_document};
use crate::accumulator::Accumulator;
use crate::expression::parse_named_arguments;
use crate::key_encoding::KeyBuffer;
use crate::{CowValue, Document, Expression, OwnedValue, Result, Scope, Value, Writer, build_document, compare_values};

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
        let values: Vec<_> = boundaries.require_array("boundaries")?.iter_values().collect();
        let [first, .., last] = values[..] else {
            fail!(40192, "$bucket needs at least two boundaries, but got {boundaries}")
        };
        if values.iter().chain([&default]).any(|value| matches!(value, Value::String([b'$', ..]) | Value::Document(_)))
        {
            fail!(
                40191,
                "the boundaries and the default of $bucket must be literals, but are {boundaries} and {default}"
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

    /// Returns the value that decides a document's group.
    fn evaluate_key<'v>(&'v self, document: Document<'v>, scope: &Scope<'v>) -> Result<CowValue<'v>> {
        let key = self.key.evaluate(document, scope)?;
        let value = key.as_value();
        let KeyMapping::Bucket(boundaries, default) = &self.key_mapping else {
            return Ok(if value.is_missing() { CowValue::NULL } else { key });
        };
        match boundaries.partition_point(|&boundary| compare_values(boundary, value, scope.collation).is_le()) {
            index if (1..boundaries.len()).contains(&index) => Ok(boundaries[index - 1].into()),
            _ if default.is_missing() => {
                fail!(7158303, "the value {value} is in no bucket, and $bucket has no default")
            }
            _ => Ok((*default).into()),
        }
    }

    pub fn run(&self, input: &mut DocumentSource<'_>, scope: &Scope<'_>, sink: &mut DocumentSink<'_>) -> Result<()> {
        let mut group_indexes: HashMap<KeyBuffer, usize> = HashMap::new();
        let mut keys: Vec<OwnedValue> = Vec::new();
        // The states of each group's fields are adjacent.
        let mut states = Vec::new();
        let mut memory = scope.environment.create_reservation();
        input(&mut |document| {
            let document = Document::new(&document);
            let mut index = 0;
            if keys.is_empty() || !self.key.is_constant() {
                let key = self.evaluate_key(document, scope)?;
                scope.environment.charge_work(100)?;
                index = *group_indexes.entry(scope.encode_key(key.as_value())?).or_insert(keys.len());
                if index == keys.len() {
                    memory.grow(128 + 2 * key.as_value().get_payload_bytes())?;
                    for (_, accumulator) in &self.fields {
                        states.push(accumulator.create_state(self.build_id(key.as_value()).as_value(), scope)?);
                    }
                    keys.push(key.into_owned());
                }
            }
            for ((_, accumulator), state) in self.fields.iter().zip(&mut states[index * self.fields.len()..]) {
                accumulator.add_document(state, document)?;
            }
            Ok(true)
        })?;
        let mut states = states.into_iter();
        for key in keys {
            let mut writer = Writer::default();
            writer.append("_id", self.build_id(key.as_value()).as_value());
            for ((name, _), state) in self.fields.iter().zip(states.by_ref()) {
                writer.append(name, state.get_result()?.as_value());
            }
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

fn parse_fields<'a>(
    fields: impl Iterator<Item = (&'a str, Value<'a>)>,
    scope: &Scope<'_>,
) -> Result<Vec<(&'a str, Accumulator<'a>)>> {
    let accumulators = fields.map(|(name, specification)| {
        let Some(specification) = specification.as_document().filter(|document| document.starts_with_operator()) else {
            fail!(40234, "the field '{name}' must be an accumulator object, but is {specification}");
        };
        match specification.get_only_field() {
            _ if name.contains('.') => fail!(40235, "the field name '{name}' cannot contain '.'"),
            _ if name.starts_with('$') => fail!(40236, "the field name '{name}' cannot start with '$'"),
            Some((operator, operand)) => Ok((name, Accumulator::parse(operator, operand, scope)?)),
            None => fail!(40238, "the field '{name}' must specify exactly one accumulator"),
        }
    });
    accumulators.collect()
}
