//! Parses aggregation stages.

use super::group::Group;
use super::lookup::{Lookup, Subquery};
use super::window::WindowFields;
use super::{Pipeline, Stage, Transform, Unwind};
use crate::expression::parse_named_arguments;
use crate::path::validate_field_path;
use crate::{Document, Expression, Filter, KeyField, KeyPattern, Projection, Result, Scope, Value};

/// Bounds the stages of a pipeline together with its nested pipelines, because each stage adds stack frames.
const MAX_STAGE_COUNT: usize = 200;

impl<'a> Pipeline<'a> {
    pub fn parse(specifications: impl Iterator<Item = Value<'a>>, scope: &Scope<'_>) -> Result<Self> {
        let mut pipeline = Self::default();
        for specification in specifications {
            let Some((name, operand)) = specification.require_document("pipeline")?.get_only_field() else {
                fail!(40323, "a pipeline stage must have exactly one field, but is {specification}");
            };
            pipeline.stages.push(Stage::parse(name, operand, scope)?);
            let implied_sort = match name {
                "$sortByCount" => Some(KeyField { path: b"count", is_descending: true }),
                "$bucket" => Some(KeyField { path: b"_id", is_descending: false }),
                _ => None,
            };
            pipeline.stages.extend(implied_sort.map(|field| Stage::Sort(KeyPattern::from_field(field))));
            if pipeline.count_stages() > MAX_STAGE_COUNT {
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
            .find(|pair| !matches!(pair.0, Stage::Transform(_)))
        {
            Some((_, specification)) => fail!(InvalidOptions, "the stage {specification} is not allowed in an update"),
            None => Ok(pipeline),
        }
    }

    fn count_stages(&self) -> usize {
        let count_nested_stages = |stage: &Stage<'_>| match stage {
            Stage::Lookup(lookup) => lookup.subquery.pipeline.count_stages(),
            Stage::UnionWith(subquery) => subquery.pipeline.count_stages(),
            Stage::Facet(facets) => facets.iter().map(|facet| facet.1.count_stages()).sum(),
            _ => 0,
        };
        self.stages.len() + self.stages.iter().map(count_nested_stages).sum::<usize>()
    }
}

impl<'a> Stage<'a> {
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
            "$match" => Self::Match(Filter::parse(get_document(15959)?, scope)?),
            "$project" => project(Projection::parse_stage(get_nonempty_document(15969, 51272)?.iter(), scope)?),
            "$addFields" | "$set" => project(Projection::parse_added_fields(get_document(40272)?, scope)?),
            "$unset" => {
                let fields =
                    operand.iter_flattened().map(|path| Some((path.as_str()?.as_bytes(), Value::Boolean(false))));
                let fields = fields.collect::<Option<Vec<_>>>().filter(|fields| !fields.is_empty());
                let fields = fields.ok_or_else(|| build_operand_error(31002, "a path or a nonempty array of paths"))?;
                project(Projection::parse_stage(fields.into_iter(), scope)?)
            }
            "$replaceRoot" => replace_root(parse_named_arguments(name, operand, ["newRoot"], 1)?[0])?,
            "$replaceWith" => replace_root(operand)?,
            "$sort" => Self::Sort(KeyPattern::parse_sort(get_nonempty_document(15973, 15976)?)?),
            "$skip" => Self::Skip(get_count(operand, 5107200)?),
            "$limit" => match get_count(operand, 5107201)? {
                0 => return Err(build_operand_error(15958, "a positive integer")),
                count => Self::Limit(count),
            },
            "$sample" => Self::Sample(get_count(parse_named_arguments(name, operand, ["size"], 1)?[0], 28747)?),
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
            "$unionWith" => {
                let [collection_name, stages] = match operand {
                    Value::String(_) => [operand, Value::Missing],
                    _ => parse_named_arguments(name, operand, ["coll", "pipeline"], 1)?,
                };
                Self::UnionWith(Box::new(Subquery::parse(collection_name, stages, scope)?.with_extracted_selection()))
            }
            "$facet" => {
                let facets = get_nonempty_document(40169, 40169)?.iter().map(|(name, stages)| {
                    scope.environment.charge_syntax_node()?;
                    validate_field_path(name)?;
                    Ok((name, Pipeline::parse(stages.require_array(name)?.iter_values(), scope)?))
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
