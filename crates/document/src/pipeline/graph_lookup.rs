//! `$graphLookup`: a breadth-first search with one query per depth.

use bytes::Bytes;

use super::lookup::parse_collection_name;
use super::parser::parse_path;
use super::{Context, Selection, finish_document};
use crate::expression::parse_named_arguments;
use crate::path::{set_nested_field, visit_values};
use crate::required_fields::PathVisitor;
use crate::{ArrayBuilder, Document, Expression, Filter, Predicate, Result, Scope, TypeSet, Value, ValueSet};

pub(super) struct GraphLookup<'a> {
    collection_name: &'a str,
    start: Expression<'a>,
    source_path: &'a [u8],
    target_path: &'a [u8],
    pub output_path: &'a [u8],
    max_depth: i64,
    depth_path: Option<&'a [u8]>,
    /// It is parsed again for each query, which then owns it.
    restriction: Document<'a>,
}

impl<'a> GraphLookup<'a> {
    pub fn parse(operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let names = [
            "from",
            "startWith",
            "connectFromField",
            "connectToField",
            "as",
            "maxDepth",
            "depthField",
            "restrictSearchWithMatch",
        ];
        let [from, start, source_path, target_path, output_path, max_depth, depth_path, restriction] =
            parse_named_arguments("$graphLookup", operand, names, 5)?;
        let Some(max_depth @ 0..) = max_depth.replace_missing(i64::MAX.into()).to_exact_integer() else {
            fail!(40101, "maxDepth of $graphLookup must be a non-negative integer, but is {max_depth}");
        };
        let restriction = restriction.replace_missing(Document::EMPTY.into()).require_document(names[7])?;
        Filter::parse(restriction, scope)?;
        Ok(Self {
            collection_name: parse_collection_name(from)?,
            start: Expression::parse(start, scope)?,
            source_path: parse_path(source_path, names[2])?,
            target_path: parse_path(target_path, names[3])?,
            output_path: parse_path(output_path, names[4])?,
            max_depth,
            depth_path: (!depth_path.is_missing()).then(|| parse_path(depth_path, names[6])).transpose()?,
            restriction,
        })
    }

    /// See `Expression::visit_paths`.
    pub fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        self.start.visit_paths(visit, scope)
    }

    pub fn join_document(&self, document: Document<'_>, Context { reader, scope }: Context<'_>) -> Result<Bytes> {
        let environment = scope.environment;
        let mut memory = environment.create_reservation();
        let start = self.start.evaluate(document, scope)?;
        memory.grow(document.as_bytes().len() + 2 * start.as_value().get_payload_bytes())?;
        let mut frontier =
            environment.build_array(start.as_value().iter_flattened().filter(|value| !value.is_missing()))?;
        // Two `_id`s can be equal under the query's collation.
        let binary_scope = Scope::new(environment, None, &[]);
        let (mut searched_values, mut visited_ids) = (ValueSet::new(scope), ValueSet::new(&binary_scope));
        let (mut results, text_score) = (ArrayBuilder::new(environment), environment.text_score.take());
        for depth in 0..=self.max_depth {
            let mut next_frontier = ArrayBuilder::new(environment);
            let has_searched = environment.run_scoped(|| {
                environment.retain_memory(frontier.get_heap_bytes())?;
                let mut values = Vec::new();
                for value in frontier
                    .as_value()
                    .iter_flattened()
                    .map(|value| if value.is_nullish() { Value::Null } else { value })
                {
                    if searched_values.insert(value)? {
                        environment.charge_retained_value()?;
                        values.push(value);
                    }
                }
                if values.is_empty() {
                    return Ok(false);
                }
                // Unlike in a filter, null does not match a missing field.
                let has_null = values.extract_if(.., |value| *value == Value::Null).count() > 0;
                let mut filter = Filter::build_membership(self.target_path, values, scope)?;
                if has_null {
                    let null_type = TypeSet::parse(std::iter::once("null".into()), scope)?;
                    filter = Filter::Or(vec![filter, Filter::Field(self.target_path, Predicate::Type(null_type))]);
                }
                filter.add_conjunct(Filter::parse(self.restriction, scope)?);
                reader.read_documents(self.collection_name, &Selection::from_filter(filter), scope, &mut |found| {
                    let found = Document::new(&found);
                    // The results of a view may lack an `_id`.
                    if visited_ids.insert(found.get("_id").replace_missing(found.into()))? {
                        environment.prepare_copy(4 * found.as_bytes().len())?;
                        visit_values(found.into(), Some(self.source_path), &mut |value| next_frontier.push(value))?;
                        let annotated = self.depth_path.map(|path| set_nested_field(found, path, depth.into()));
                        results.push(annotated.as_deref().map_or(found, Document::new).into())?;
                    }
                    Ok(true)
                })?;
                Ok(true) as Result<bool>
            })?;
            if !has_searched {
                break;
            }
            frontier = next_frontier.into_value();
        }
        environment.text_score.set(text_score);
        let results = results.into_value();
        environment.prepare_copy(document.as_bytes().len() + 2 * results.get_heap_bytes())?;
        finish_document(set_nested_field(document, self.output_path, results.as_value()), scope)
    }
}
