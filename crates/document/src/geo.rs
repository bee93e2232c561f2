//! Geospatial conditions: `$geoWithin`, `$geoIntersects`, `$near` and `$nearSphere`.
//!
//! GeoJSON lies on a sphere, with edges along great circles. `$box`, `$center`, `$polygon` and `$near` with a coordinate
//! pair are planar, and match only points.
//!
//! # Invariant
//! The `Region`s of a condition overlap those of every geometry that it matches, so an index needs nothing else.

mod box_tree;
mod geometry;
mod near;

use std::f64::consts::PI;

use geometry::{Area, bound_cap, convert_position};
pub use geometry::{Geometry, Region};
pub use near::NearQuery;

use crate::path::visit_values;
use crate::{Document, Environment, Result, Scope, Value};

/// `[x, y]`, or the longitude and the latitude in degrees.
pub type Position = [f64; 2];

/// Parses a coordinate pair: an array or a document that starts with two finite numbers.
pub fn parse_position(value: Value<'_>) -> Option<Position> {
    let mut numbers =
        value.as_container()?.iter_values().map(|number| number.to_f64().filter(|number| number.is_finite()));
    Some([numbers.next()??, numbers.next()??])
}

/// Visits the values at `path`, which has no numeric component. Unlike in a filter, an array at its end is one value.
pub fn visit_locations<'a>(
    document: Document<'a>,
    path: &[u8],
    visit: &mut dyn FnMut(Value<'a>) -> Result<()>,
) -> Result<()> {
    match path.iter().rposition(|&byte| byte == b'.') {
        None => visit(document.get(path)),
        Some(index) => visit_values(document.into(), Some(&path[..index]), &mut |parent| {
            visit(parent.as_document().unwrap_or_default().get(&path[index + 1..]))
        }),
    }
}

/// The operand of `$geoWithin` or `$geoIntersects`.
pub struct GeoCondition(Shape);

enum Shape {
    Box(Region),
    Circle(Position, f64),
    PlanarPolygon(Vec<Position>),
    /// The radius is in radians.
    Cap(Position, f64),
    Within(Area),
    Intersects(Geometry),
}

impl GeoCondition {
    pub(crate) fn parse(operator: &str, operand: Value<'_>, environment: &Environment<'_>) -> Result<Self> {
        environment.retain_memory(4 * operand.get_payload_bytes())?;
        environment.charge_work(4 * operand.get_payload_bytes())?;
        let (name, value) = operand.as_document().and_then(Document::get_only_field).unwrap_or_default();
        let elements = value.as_array().unwrap_or_default();
        let positions = || elements.iter_values().map(parse_position).collect::<Option<Vec<_>>>();
        let circle = || {
            let radius = elements.get("1").to_f64().filter(|radius| *radius >= 0.0 && elements.get("2").is_missing());
            parse_position(elements.get("0")).zip(radius)
        };
        let shape = match (operator, name) {
            ("$geoIntersects", "$geometry") => Some(Shape::Intersects(Geometry::parse(value, environment)?)),
            ("$geoIntersects", _) => None,
            (_, "$geometry") => Some(Geometry::parse(value, environment)?)
                .filter(Geometry::has_only_polygons)
                .map(|polygons| Area::new(polygons, environment).map(Shape::Within))
                .transpose()?,
            (_, "$box") if let Some(&[[x1, y1], [x2, y2]]) = positions().as_deref() => {
                Some(Shape::Box([[x1.min(x2), y1.min(y2)], [x1.max(x2), y1.max(y2)]]))
            }
            (_, "$polygon") => positions().filter(|vertices| vertices.len() >= 3).map(Shape::PlanarPolygon),
            (_, "$center") => circle().map(|(center, radius)| Shape::Circle(center, radius)),
            (_, "$centerSphere") => circle()
                .filter(|circle| convert_position(circle.0).is_some())
                .map(|(center, radius)| Shape::Cap(center, radius)),
            _ => None,
        };
        shape
            .map(Self)
            .ok_or_else(|| build_error!(BadValue, "the shape {operand} of {operator} is malformed or not supported"))
    }

    pub fn compute_regions(&self) -> Vec<Region> {
        match &self.0 {
            Shape::Box(region) => vec![*region],
            Shape::Circle(center, radius) => vec![bound_circle(*center, *radius)],
            Shape::PlanarPolygon(vertices) => {
                let find_extremes = |select: fn(f64, f64) -> f64| {
                    [0, 1].map(|axis| vertices.iter().map(|vertex| vertex[axis]).reduce(select).unwrap_or_default())
                };
                vec![[find_extremes(f64::min), find_extremes(f64::max)]]
            }
            Shape::Cap(center, radius) => bound_cap(*center, *radius),
            Shape::Within(area) => area.compute_regions(),
            Shape::Intersects(geometry) => geometry.compute_regions(),
        }
    }

    pub(crate) fn matches_value(&self, value: Value<'_>, scope: &Scope<'_>) -> Result<bool> {
        let environment = scope.environment;
        environment.charge_work(50)?;
        let parse_geometry = || Geometry::parse_stored(value, scope.has_indexed_polygons, environment);
        let position = || parse_position(value).or_else(|| geometry::parse_point(value));
        Ok(match &self.0 {
            Shape::Box([low, high]) => {
                position().is_some_and(|[x, y]| (low[0]..=high[0]).contains(&x) && (low[1]..=high[1]).contains(&y))
            }
            Shape::Circle(center, radius) => {
                position().is_some_and(|position| measure_planar_distance(position, *center) <= *radius)
            }
            Shape::PlanarPolygon(vertices) => {
                environment.charge_work(10 * vertices.len())?;
                position().is_some_and(|position| is_in_planar_polygon(position, vertices))
            }
            // A geometry is within a cap if it keeps its distance from the opposite point.
            Shape::Cap(center, radius) => match parse_geometry()?.zip(convert_position(*center)) {
                Some((geometry, center)) if geometry.is_point() => {
                    geometry.measure_distance(center, environment)? <= *radius
                }
                Some((geometry, center)) => PI - geometry.measure_distance(center * -1.0, environment)? <= *radius,
                None => false,
            },
            Shape::Within(area) => {
                parse_geometry()?.map_or(Ok(false), |geometry| area.contains_geometry(geometry, environment))?
            }
            Shape::Intersects(other) => {
                parse_geometry()?.map_or(Ok(false), |geometry| other.intersects_geometry(&geometry, environment))?
            }
        })
    }
}

fn measure_planar_distance(from: Position, to: Position) -> f64 {
    ((from[0] - to[0]).powi(2) + (from[1] - to[1]).powi(2)).sqrt()
}

fn bound_circle([x, y]: Position, radius: f64) -> Region {
    // The margin covers the rounding of a distance.
    let radius = radius * (1.0 + 1e-9);
    [[x - radius, y - radius], [x + radius, y + radius]]
}

/// The boundary counts as inside.
fn is_in_planar_polygon([x, y]: Position, vertices: &[Position]) -> bool {
    let mut is_inside = false;
    for (&[x1, y1], &[x2, y2]) in vertices.iter().zip(vertices.iter().cycle().skip(1)) {
        let side = (x2 - x1) * (y - y1) - (y2 - y1) * (x - x1);
        if side == 0.0 && (x1.min(x2)..=x1.max(x2)).contains(&x) && (y1.min(y2)..=y1.max(y2)).contains(&y) {
            return true;
        }
        is_inside ^= (y1 > y) != (y2 > y) && (side > 0.0) == (y2 > y1);
    }
    is_inside
}
