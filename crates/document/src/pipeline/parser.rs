//! Parses aggregation stages.

use super::densify::Densify;
use super::fill::parse_fill;
use super::geo_near::parse_geo_near;
use super::graph_lookup::GraphLookup;
use super::group::Group;
use super::lookup::{Lookup, Subquery, parse_stage_list};
use super::window::WindowFields;
use super::{Pipeline, Stage, Transform, Unwind};
use crate::expression::parse_named_arguments;
use crate::path::validate_field_path;
use crate::{Document, Expression, Filter, KeyField, KeyPattern, Projection, Result, Scope, Value};

/// Bounds the stages of a pipeline together with its nested pipelines, because each stage adds stack frames.
const MAX_STAGE_COUNT: usize = 200;

impl<'a> Pipeline<'a> {
    /// Parses stages whose input is a collection.
    pub fn parse(specifications: impl Iterator<Item = Value<'a>>, scope: &Scope<'_>) -> Result<Self> {
        Self::parse_stages(specifications, true, scope)
    }

    /// Parses stages whose input is the output of another.
    pub fn parse_continuation(specifications: impl Iterator<Item = Value<'a>>, scope: &Scope<'_>) -> Result<Self> {
        Self::parse_stages(specifications, false, scope)
    }

    fn parse_stages(
        specifications: impl Iterator<Item = Value<'a>>,
        reads_collection: bool,
        scope: &Scope<'_>,
    ) -> Result<Self> {
        let (mut pipeline, mut stage_count) = (Self::default(), 0);
        for specification in specifications {
            let previous_length = pipeline.stages.len();
            let Some((name, operand)) = specification.require_document("pipeline")?.get_only_field() else {
                fail!(40323, "a pipeline stage must have exactly one field, but is {specification}");
            };
            scope.environment.charge_syntax_node()?;
            match name {
                "$geoNear" => pipeline.stages.extend(parse_geo_near(operand, scope)?),
                "$fill" => pipeline.stages.extend(parse_fill(operand, scope)?),
                _ => pipeline.stages.push(Stage::parse(name, operand, scope)?),
            }
            if let [Stage::Match(filter), ..] = &pipeline.stages[previous_length..] {
                if name == "$match" && filter.find_near_query().is_some() {
                    fail!(5626500, "$near and $nearSphere are not allowed in $match; use $geoNear or $geoWithin");
                }
                if filter.needs_index() && !(reads_collection && stage_count == 0) {
                    fail!(
                        17313,
                        "$geoNear, or $match with $text, is only allowed as the first stage of a pipeline on a collection"
                    );
                }
            }
            let implied_sort = match name {
                "$sortByCount" => Some(KeyField { path: b"count", is_descending: true }),
                "$bucket" => Some(KeyField { path: b"_id", is_descending: false }),
                _ => None,
            };
            pipeline.stages.extend(implied_sort.map(|field| Stage::Sort(KeyPattern::from_field(field))));
            stage_count += pipeline.stages[previous_length..].iter().map(Stage::count_stages).sum::<usize>();
            if stage_count > MAX_STAGE_COUNT {
                fail!(7749501, "a pipeline and its nested pipelines can have at most {MAX_STAGE_COUNT} stages");
            }
        }
        Ok(pipeline)
    }

    pub(crate) fn parse_update(specifications: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let pipeline = Self::parse(specifications.iter_values(), scope)?;
        match pipeline
            .stages
            .iter()
            .zip(specifications.iter_values())
            .find(|pair| !matches!(pair.0, Stage::Transform(Transform::Project(_) | Transform::ReplaceRoot(_))))
        {
            Some((_, specification)) => fail!(InvalidOptions, "the stage {specification} is not allowed in an update"),
            None => Ok(pipeline),
        }
    }

    pub(super) fn count_stages(&self) -> usize {
        self.stages.iter().map(Stage::count_stages).sum()
    }
}

impl<'a> Stage<'a> {
    fn count_stages(&self) -> usize {
        1 + match self {
            Self::Lookup(lookup) => lookup.count_stages(),
            Self::UnionWith(subquery) => subquery.pipeline.count_stages(),
            Self::Facet(facets) => facets.iter().map(|facet| facet.1.count_stages()).sum(),
            _ => 0,
        }
    }

    fn parse(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let build_operand_error =
            |code: i32, expected: &str| build_error!((code), "{name} needs {expected}, but got {operand}");
        let get_document = |code| operand.as_document().ok_or_else(|| build_operand_error(code, "an object"));
        let get_nonempty_document = |type_code, empty_code| match get_document(type_code)? {
            Document::EMPTY => Err(build_operand_error(empty_code, "at least one field")),
            document => Ok(document),
        };
        let get_count = |count: Value<'_>, code| {
            let count = count.to_exact_integer().and_then(|count| usize::try_from(count).ok());
            count.ok_or_else(|| build_operand_error(code, "a non-negative integer"))
        };
        let project = |projection| Self::Transform(Transform::Project(projection));
        let replace_root =
            |root| Expression::parse(root, scope).map(|root| Self::Transform(Transform::ReplaceRoot(root)));
        Ok(match name {
            "$match" => Self::Match(Filter::parse_query(get_document(15959)?, scope)?),
            "$project" => project(Projection::parse_stage(get_nonempty_document(15969, 51272)?.iter(), scope)?),
            "$addFields" | "$set" => project(Projection::parse_added_fields(get_document(40272)?, scope)?),
            "$unset" => {
                if operand == Value::Array(Document::EMPTY)
                    || operand.iter_flattened().any(|path| path.as_str().is_none())
                {
                    return Err(build_operand_error(31002, "a path or a nonempty array of paths"));
                }
                let paths = operand.iter_flattened().filter_map(Value::as_str);
                project(Projection::parse_stage(paths.map(|path| (path.as_bytes(), false.into())), scope)?)
            }
            "$replaceRoot" => replace_root(parse_named_arguments(name, operand, ["newRoot"], 1)?[0])?,
            "$replaceWith" => replace_root(operand)?,
            "$sort" => Self::Sort(KeyPattern::parse_query_sort(get_nonempty_document(15973, 15976)?)?),
            "$skip" => Self::Skip(get_count(operand, 5107200)?),
            "$limit" => match get_count(operand, 5107201)? {
                0 => return Err(build_operand_error(15958, "a positive integer")),
                count => Self::Limit(count),
            },
            "$sample" => {
                let [size] = parse_named_arguments(name, operand, ["size"], 1)?;
                Self::Sample(get_count(size.to_truncated_integer().map_or(size, Value::Int64), 28747)?)
            }
            "$count" => match operand.as_str() {
                Some(field) if !field.is_empty() && !field.starts_with('$') && !field.contains(['.', '\0']) => {
                    Self::Count(field)
                }
                _ => return Err(build_operand_error(40156, "a field name")),
            },
            "$unwind" => Self::Unwind(Unwind::parse(operand)?),
            "$group" => Self::Group(Group::parse(get_document(15947)?, scope)?),
            "$sortByCount" => Self::Group(Group::parse_count_by(operand, scope)?),
            "$bucket" => Self::Group(Group::parse_bucket(operand, scope)?),
            "$lookup" => Self::Lookup(Box::new(Lookup::parse(operand, scope)?)),
            "$graphLookup" => Self::GraphLookup(Box::new(GraphLookup::parse(operand, scope)?)),
            "$densify" => Self::Densify(Box::new(Densify::parse(operand, scope)?)),
            "$out" | "$merge" => fail!(40601, "{name} can only be the final stage of an aggregate command"),
            "$unionWith" => {
                let [collection_name, stages] = match operand {
                    Value::String(_) => [operand, Value::Missing],
                    _ => parse_named_arguments(name, operand, ["coll", "pipeline"], 1)?,
                };
                Self::UnionWith(Box::new(Subquery::parse(
                    collection_name,
                    parse_stage_list(stages)?.iter_values(),
                    scope,
                )?))
            }
            "$facet" => {
                let facets = get_nonempty_document(40169, 40169)?.iter().map(|(name, stages)| {
                    // The pipeline, and the state of its execution.
                    (0..3).try_for_each(|_| scope.environment.charge_syntax_node())?;
                    validate_field_path(name)?;
                    Ok((name, Pipeline::parse_continuation(stages.require_array(name)?.iter_values(), scope)?))
                });
                Self::Facet(facets.collect::<Result<_>>()?)
            }
            "$setWindowFields" => Self::Window(Box::new(WindowFields::parse(operand, scope)?)),
            _ => fail!(40324, "pipeline stage '{name}' is unknown or not supported"),
        })
    }
}

pub(super) fn parse_path<'a>(path: Value<'a>, argument_name: &str) -> Result<&'a [u8]> {
    let path = path.require_str(argument_name)?.as_bytes();
    validate_field_path(path).map(|()| path)
}

/// Parses an optional array of paths.
pub(super) fn parse_path_list<'a>(paths: Value<'a>, argument_name: &str, scope: &Scope<'_>) -> Result<Vec<&'a [u8]>> {
    let paths = paths.replace_missing(Value::Array(Document::EMPTY)).require_array(argument_name)?;
    paths
        .iter_values()
        .map(|path| scope.environment.charge_syntax_node().and_then(|()| parse_path(path, argument_name)))
        .collect()
}

impl<'a> Unwind<'a> {
    fn parse(operand: Value<'a>) -> Result<Self> {
        let names = ["path", "includeArrayIndex", "preserveNullAndEmptyArrays"];
        let [path, index_path, preserves_empty] = match operand {
            Value::String(_) => [operand, Value::Missing, Value::Missing],
            _ => parse_named_arguments("$unwind", operand, names, 1)?,
        };
        let Value::String([b'$', path @ ..]) = path else {
            fail!(28818, "the path of $unwind must start with '$', but is {path}")
        };
        Ok(Self {
            path: parse_path(Value::String(path), names[0])?,
            index_path: (!index_path.is_missing()).then(|| parse_path(index_path, names[1])).transpose()?,
            preserves_empty: preserves_empty.replace_missing(false.into()).require_flag(names[2])?,
        })
    }
}
