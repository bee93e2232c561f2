//! `$jsonSchema`: draft 4 of JSON Schema with MongoDB's `bsonType`, and without references, formats and defaults.
//!
//! A keyword that is specific to one type accepts values of all other types. Comparisons ignore the collation.
//! As in MongoDB, a name with a dot is a path in `required`, `properties` and `dependencies`.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::ValueSet;
use crate::filter::{TypeSet, try_all, try_any};
use crate::path::follow_path;
use crate::{
    ArrayBuilder, Comparison, CowValue, Document, Filter, Predicate, Regex, Result, Scope, Value, Writer, decimal,
    measure_key_comparison, to_text,
};

pub struct JsonSchema<'a> {
    /// Each rule with its keyword and the keyword's value.
    rules: Vec<(&'a str, Value<'a>, Rule<'a>)>,
}

enum Rule<'a> {
    Type(TypeSet),
    Enum(Vec<CowValue<'a>>),
    Bound(Comparison),
    MultipleOf,
    /// Bounds the number of characters, elements or fields of values of one element type.
    Count {
        element_type: u8,
        comparison: Comparison,
        limit: usize,
    },
    Pattern(Arc<Regex>),
    Required(Vec<&'a [u8]>),
    /// The schemas by name, and the names that are paths.
    Properties(BTreeMap<&'a [u8], JsonSchema<'a>>, Vec<&'a [u8]>),
    PatternProperties(Vec<(Arc<Regex>, JsonSchema<'a>)>),
    AdditionalProperties(JsonSchema<'a>),
    Dependencies(Vec<(&'a [u8], JsonSchema<'a>)>),
    /// Applies to the elements from this index on.
    Items(usize, JsonSchema<'a>),
    ItemsByPosition(Vec<JsonSchema<'a>>),
    UniqueItems,
    AllOf(Vec<JsonSchema<'a>>),
    /// Bounds the number of schemas that match: `anyOf`, `oneOf` and `not`.
    MatchCount(std::ops::RangeInclusive<usize>, Vec<JsonSchema<'a>>),
    Reject,
}

/// The first rule that a value violates.
#[derive(Debug)]
pub struct Violation<'a> {
    /// The dotted path of the offending field, which is empty for the document itself.
    pub path: String,
    pub keyword: &'a str,
    pub specified_value: Value<'a>,
}

impl Violation<'_> {
    fn prepend_component(mut self, name: &[u8]) -> Self {
        self.path = [to_text(name), &self.path].join(if self.path.is_empty() { "" } else { "." });
        self
    }
}

impl<'a> JsonSchema<'a> {
    pub(crate) fn parse(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let mut rules = Vec::new();
        let mut keywords = Vec::new();
        for (keyword, value) in specification.iter_named() {
            if keywords.contains(&keyword) {
                fail!(FailedToParse, "$jsonSchema keyword '{keyword}' is repeated");
            }
            keywords.push(keyword);
            scope.environment.charge_syntax_node()?;
            // The lists of names, values and schemas, without the nested schemas' own keywords.
            let item_count = value.as_container().map_or(0, |items| items.iter_elements().count());
            scope.environment.retain_memory(64 * item_count)?;
            scope.environment.charge_work(100 * item_count)?;
            rules.extend(Self::parse_rule(keyword, value, specification, scope)?.map(|rule| (keyword, value, rule)));
        }
        Ok(Self { rules })
    }

    fn parse_rule(
        keyword: &'a str,
        value: Value<'a>,
        siblings: Document<'a>,
        scope: &Scope<'_>,
    ) -> Result<Option<Rule<'a>>> {
        let parse_child = |child: Value<'a>| Self::parse(child.require_document(keyword)?, scope);
        let parse_children =
            || require_nonempty_array(keyword, value)?.iter_values().map(parse_child).collect::<Result<Vec<_>>>();
        let parse_additional = || match value {
            Value::Boolean(true) => Ok(Self { rules: Vec::new() }),
            Value::Boolean(false) => Ok(Self { rules: vec![(keyword, value, Rule::Reject)] }),
            _ => parse_child(value),
        };
        let build_type_error = |expected: &str| {
            build_error!(TypeMismatch, "$jsonSchema keyword '{keyword}' must be {expected}, but is {value}")
        };
        Ok(Some(match keyword {
            "type" | "bsonType" if value.iter_flattened().any(|name| name.as_str().is_none()) => {
                return Err(build_type_error("a string or an array of strings"));
            }
            "type" | "bsonType" if value == Value::Array(Document::EMPTY) => {
                fail!(FailedToParse, "$jsonSchema keyword '{keyword}' must name at least one type")
            }
            "bsonType" => Rule::Type(TypeSet::parse(value.iter_flattened(), scope)?),
            "type" if !siblings.get("bsonType").is_missing() => {
                fail!(FailedToParse, "$jsonSchema cannot have both 'type' and 'bsonType'")
            }
            "type" => {
                let names = value.iter_flattened().map(convert_json_type).collect::<Result<Vec<_>>>()?;
                Rule::Type(TypeSet::parse(names.into_iter(), scope)?)
            }
            "enum" => {
                scope.environment.retain_memory(value.get_payload_bytes())?;
                let candidates = require_nonempty_array(keyword, value)?.iter_values();
                Rule::Enum(candidates.map(|candidate| sort_fields(candidate, scope)).collect::<Result<_>>()?)
            }
            "minimum" | "maximum" | "multipleOf" if !value.is_number() => return Err(build_type_error("a number")),
            "minimum" if siblings.get("exclusiveMinimum").is_truthy() => Rule::Bound(Comparison::Greater),
            "minimum" => Rule::Bound(Comparison::GreaterOrEqual),
            "maximum" if siblings.get("exclusiveMaximum").is_truthy() => Rule::Bound(Comparison::Less),
            "maximum" => Rule::Bound(Comparison::LessOrEqual),
            "multipleOf" if value.to_f64() > Some(0.0) => Rule::MultipleOf,
            "multipleOf" => fail!(FailedToParse, "$jsonSchema keyword 'multipleOf' must be positive, but is {value}"),
            "exclusiveMinimum" | "exclusiveMaximum" | "uniqueItems" if !matches!(value, Value::Boolean(_)) => {
                return Err(build_type_error("a boolean"));
            }
            "exclusiveMinimum" | "exclusiveMaximum" => {
                let bound = keyword["exclusive".len()..].to_lowercase();
                if siblings.get(&bound).is_missing() {
                    fail!(FailedToParse, "$jsonSchema keyword '{keyword}' needs '{bound}'");
                }
                return Ok(None);
            }
            "uniqueItems" => return Ok(value.is_truthy().then_some(Rule::UniqueItems)),
            "minLength" | "maxLength" => parse_count(keyword, value, 0x02)?,
            "minProperties" | "maxProperties" => parse_count(keyword, value, 0x03)?,
            "minItems" | "maxItems" => parse_count(keyword, value, 0x04)?,
            "pattern" => {
                Rule::Pattern(Regex::compile_retained(value.require_str(keyword)?.as_bytes(), b"", scope.environment)?)
            }
            "required" => parse_required(keyword, value, scope)?,
            "properties" => {
                let properties = value.require_document(keyword)?.iter();
                let paths = properties.clone().map(|(name, _)| name).filter(|name| name.contains(&b'.')).collect();
                let schemas = properties.map(|(name, child)| Ok((name, parse_child(child)?)));
                Rule::Properties(schemas.collect::<Result<_>>()?, paths)
            }
            "patternProperties" => {
                let properties = value.require_document(keyword)?.iter().map(|(pattern, child)| {
                    Ok((Regex::compile_retained(pattern, b"", scope.environment)?, parse_child(child)?))
                });
                Rule::PatternProperties(properties.collect::<Result<_>>()?)
            }
            "additionalProperties" => Rule::AdditionalProperties(parse_additional()?),
            "dependencies" => {
                let dependencies = value.require_document(keyword)?.iter().map(|(name, child)| match child {
                    Value::Array(_) => {
                        scope.environment.charge_syntax_node()?;
                        Ok((name, Self { rules: vec![(keyword, value, parse_required(keyword, child, scope)?)] }))
                    }
                    _ => Ok((name, parse_child(child)?)),
                });
                Rule::Dependencies(dependencies.collect::<Result<_>>()?)
            }
            "items" => match value {
                Value::Array(children) => {
                    Rule::ItemsByPosition(children.iter_values().map(parse_child).collect::<Result<_>>()?)
                }
                _ => Rule::Items(0, parse_child(value)?),
            },
            "additionalItems" => {
                let schema = parse_additional()?;
                return Ok(siblings
                    .get("items")
                    .as_array()
                    .map(|items| Rule::Items(items.iter_elements().count(), schema)));
            }
            "allOf" => Rule::AllOf(parse_children()?),
            "anyOf" => Rule::MatchCount(1..=usize::MAX, parse_children()?),
            "oneOf" => Rule::MatchCount(1..=1, parse_children()?),
            "not" => Rule::MatchCount(0..=0, vec![parse_child(value)?]),
            "title" | "description" => return value.require_str(keyword).map(|_| None),
            _ => fail!(FailedToParse, "$jsonSchema keyword '{keyword}' is unknown or not supported"),
        }))
    }

    pub fn find_violation(&self, value: Value<'_>, scope: &Scope<'_>) -> Result<Option<Violation<'a>>> {
        let scope = &Scope::new(scope.environment, None, &[]);
        scope.environment.charge_work(5)?;
        for &(keyword, specified_value, ref rule) in &self.rules {
            scope.environment.charge_work(15 + value.get_payload_bytes() / 16)?;
            let build_violation = || Violation { path: String::new(), keyword, specified_value };
            if let (Rule::Required(names), Value::Document(document)) = (rule, value) {
                for name in names {
                    if !has_path(document, name, scope)? {
                        return Ok(Some(build_violation().prepend_component(name)));
                    }
                }
            } else if !rule.accepts_value(value, specified_value, scope)? {
                return Ok(Some(build_violation()));
            } else if let Some(violation) = self.find_child_violation(rule, value, scope)? {
                return Ok(Some(violation));
            }
        }
        Ok(None)
    }

    /// Applies the rules that report the violations of other schemas.
    fn find_child_violation(
        &self,
        rule: &Rule<'a>,
        value: Value<'_>,
        scope: &Scope<'_>,
    ) -> Result<Option<Violation<'a>>> {
        let mut violation = None;
        let mut is_violated = |schema: &Self, name: Option<&[u8]>, child: Value<'_>| {
            scope.environment.charge_work(15)?;
            let Some(found) = schema.find_violation(child, scope)? else { return Ok(false) };
            scope.environment.charge_work(50 + found.path.len() / 2)?;
            violation = Some(name.into_iter().fold(found, Violation::prepend_component));
            Ok(true)
        };
        match (rule, value) {
            (Rule::Properties(schemas, paths), Value::Document(document)) => {
                let has_violating_field = try_any(document.iter(), |(name, child)| {
                    scope.environment.charge_work(20)?;
                    let schema = schemas.get(name).filter(|_| paths.is_empty() || !name.contains(&b'.'));
                    try_any(schema, |schema| is_violated(schema, Some(name), child))
                })?;
                try_any(if has_violating_field { &[][..] } else { paths }, |&path| match follow_path(document, path) {
                    _ if !has_path(document, path, scope)? => Ok(false),
                    (child, None) => is_violated(&schemas[path], Some(path), child),
                    _ => fail!(
                        NotImplemented,
                        "the $jsonSchema property '{}' leads through an array, which is not supported",
                        to_text(path)
                    ),
                })
            }
            (Rule::PatternProperties(schemas), Value::Document(document)) => {
                try_any(document.iter(), |(name, child)| {
                    try_any(schemas, |(regex, schema)| {
                        Ok(regex.is_match(name, scope.environment)? && is_violated(schema, Some(name), child)?)
                    })
                })
            }
            (Rule::AdditionalProperties(schema), Value::Document(document)) => {
                try_any(document.iter(), |(name, child)| {
                    Ok(!self.declares_property(name, scope)? && is_violated(schema, Some(name), child)?)
                })
            }
            (Rule::Dependencies(schemas), Value::Document(document)) => try_any(schemas, |(name, schema)| {
                Ok(has_path(document, name, scope)? && is_violated(schema, None, value)?)
            }),
            (Rule::Items(start, schema), Value::Array(array)) => {
                try_any(array.iter().skip(*start), |(name, child)| is_violated(schema, Some(name), child))
            }
            (Rule::ItemsByPosition(schemas), Value::Array(array)) => {
                try_any(array.iter().zip(schemas), |((name, child), schema)| is_violated(schema, Some(name), child))
            }
            (Rule::AllOf(schemas), _) => try_any(schemas, |schema| is_violated(schema, None, value)),
            _ => return Ok(None),
        }?;
        Ok(violation)
    }

    fn declares_property(&self, name: &[u8], scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(30)?;
        try_any(&self.rules, |(_, _, rule)| match rule {
            Rule::Properties(schemas, _) => Ok(schemas.contains_key(name)),
            Rule::PatternProperties(schemas) => try_any(schemas, |(regex, _)| regex.is_match(name, scope.environment)),
            _ => Ok(false),
        })
    }
}

impl Rule<'_> {
    fn accepts_value(&self, value: Value<'_>, specified_value: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
        Ok(match (self, value) {
            (Self::Type(types), _) => types.contains(value),
            (Self::Enum(candidates), _) => {
                let value = sort_fields(value, scope)?;
                try_any(candidates, |candidate| {
                    Ok(scope.compare_values(candidate.as_value(), value.as_value())?.is_eq())
                })?
            }
            (Self::Bound(comparison), _) if value.is_number() => {
                value.is_nan() == specified_value.is_nan()
                    && comparison.accepts_ordering(scope.compare_values(value, specified_value)?)
            }
            (Self::MultipleOf, _) if value.is_number() => {
                scope.environment.charge_work(1500)?;
                let remainder = decimal::from_number(value) % decimal::from_number(specified_value);
                // The decimal remainder is NaN if the quotient has more than 34 digits.
                let double_remainder = value.to_f64().zip(specified_value.to_f64()).map(|(left, right)| left % right);
                remainder.is_zero() || (remainder.is_nan() && double_remainder == Some(0.0))
            }
            (Self::Count { element_type, comparison, limit }, _) if value.get_element_type() == *element_type => {
                let count = match value {
                    Value::String(text) => to_text(text).chars().count(),
                    _ => value.as_container().unwrap_or_default().iter_elements().count(),
                };
                comparison.accepts_ordering(count.cmp(limit))
            }
            (Self::Pattern(regex), Value::String(text)) => regex.is_match(text, scope.environment)?,
            (Self::UniqueItems, Value::Array(array)) => {
                let mut set = ValueSet::new(scope);
                try_all(array.iter_values(), |element| set.insert(sort_fields(element, scope)?.as_value()))?
            }
            (Self::MatchCount(range, schemas), _) => {
                let matches =
                    schemas.iter().map(|schema| Ok(usize::from(schema.find_violation(value, scope)?.is_none())));
                range.contains(&matches.sum::<Result<usize>>()?)
            }
            _ => !matches!(self, Self::Reject),
        })
    }
}

fn has_path(document: Document<'_>, path: &[u8], scope: &Scope<'_>) -> Result<bool> {
    Filter::Field(path, Predicate::Exists).matches_document(document, scope)
}

fn require_nonempty_array<'a>(keyword: &str, value: Value<'a>) -> Result<Document<'a>> {
    match value.require_array(keyword)? {
        Document::EMPTY => fail!(FailedToParse, "$jsonSchema keyword '{keyword}' cannot be an empty array"),
        array => Ok(array),
    }
}

fn parse_required<'a>(keyword: &str, value: Value<'a>, scope: &Scope<'_>) -> Result<Rule<'a>> {
    let names = require_nonempty_array(keyword, value)?.iter_values();
    let names =
        names.map(|name| scope.environment.charge_retained_value().and(name.require_str(keyword)).map(str::as_bytes));
    let names = names.collect::<Result<Vec<_>>>()?;
    let scope = Scope::new(scope.environment, None, &[]);
    let mut distinct_names = ValueSet::new(&scope);
    if !try_all(&names, |name| distinct_names.insert(Value::String(name)))? {
        fail!(FailedToParse, "$jsonSchema keyword '{keyword}' has duplicate names: {value}");
    }
    Ok(Rule::Required(names))
}

fn parse_count<'a>(keyword: &str, value: Value<'_>, element_type: u8) -> Result<Rule<'a>> {
    let Some(limit @ 0..) = value.to_exact_integer() else {
        fail!(FailedToParse, "$jsonSchema keyword '{keyword}' must be a non-negative integer, but is {value}");
    };
    let comparison = if keyword.starts_with("min") { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
    Ok(Rule::Count { element_type, comparison, limit: limit as usize })
}

fn convert_json_type(name: Value<'_>) -> Result<Value<'_>> {
    match name.as_str() {
        Some("boolean") => Ok("bool".into()),
        Some("object" | "array" | "number" | "string" | "null") => Ok(name),
        Some("integer") => {
            fail!(FailedToParse, "$jsonSchema type 'integer' is not supported; use bsonType 'int' or 'long'")
        }
        _ => fail!(BadValue, "unknown $jsonSchema type {name}"),
    }
}

/// Sorts the fields of all documents in `value` by name, because JSON Schema's equality ignores their order.
fn sort_fields<'v>(value: Value<'v>, scope: &Scope<'_>) -> Result<CowValue<'v>> {
    let environment = scope.environment;
    Ok(match value {
        Value::Document(document) => {
            let (mut fields, mut memory) = (Vec::new(), environment.create_reservation());
            memory.grow(document.as_bytes().len())?;
            for field in document.iter() {
                memory.grow(size_of_val(&field))?;
                environment.charge_work(15)?;
                fields.push(field);
            }
            environment.sort_items(
                &mut fields,
                |field| measure_key_comparison(field.0),
                |left, right| left.0.cmp(right.0),
            )?;
            let mut writer = Writer::with_capacity(document.as_bytes().len());
            for (name, child) in fields {
                environment.charge_work(15 + (name.len() + child.get_payload_bytes()) / 8)?;
                writer.append(name, sort_fields(child, scope)?.as_value());
            }
            writer.into_value()
        }
        Value::Array(array) => {
            let mut builder = ArrayBuilder::new(environment);
            array.iter_values().try_for_each(|child| builder.push(sort_fields(child, scope)?.as_value()))?;
            builder.into_value()
        }
        _ => value.into(),
    })
}
