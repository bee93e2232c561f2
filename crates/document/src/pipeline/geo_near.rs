//! `$geoNear`, which is a `$match` with a `Filter::Near` and then a transform that stores the distance.

use std::sync::Arc;

use super::parser::parse_path;
use super::{Stage, Transform};
use crate::expression::parse_named_arguments;
use crate::{Document, Filter, NearQuery, Result, Scope, Value};

pub(super) fn parse_geo_near<'a>(operand: Value<'a>, scope: &Scope<'_>) -> Result<[Stage<'a>; 2]> {
    let names =
        ["near", "distanceField", "spherical", "minDistance", "maxDistance", "query", "key", "distanceMultiplier"];
    let [center, distance_path, is_spherical, min_distance, max_distance, conditions, path, multiplier] =
        parse_named_arguments("$geoNear", operand, names, 2)?;
    let path = (!path.is_missing()).then(|| parse_path(path, "key")).transpose()?;
    let query = NearQuery::new(path, center, is_spherical.is_truthy(), [min_distance, max_distance])?;
    let Some(multiplier) = multiplier.replace_missing(1.into()).to_f64().filter(|multiplier| *multiplier >= 0.0) else {
        fail!(BadValue, "distanceMultiplier of $geoNear must be a non-negative number, but is {multiplier}");
    };
    let mut filter = Filter::Near(Arc::new(query));
    filter.add_conjunct(Filter::parse(
        conditions.replace_missing(Document::EMPTY.into()).require_document("query")?,
        scope,
    )?);
    Ok([
        Stage::Match(filter),
        Stage::Transform(Transform::StoreDistance(parse_path(distance_path, names[1])?, multiplier)),
    ])
}
