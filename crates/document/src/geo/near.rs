//! The condition of `$near`, `$nearSphere` and `$geoNear`. The planner evaluates it, because it also decides the order.

use std::f64::consts::PI;

use super::geometry::{bound_cap, convert_position, parse_point};
use super::{Geometry, Position, Region, bound_circle, measure_planar_distance, parse_position, visit_locations};
use crate::{Document, Environment, Result, Value};

/// MongoDB's value.
const EARTH_RADIUS_METERS: f64 = 6_378_100.0;

pub struct NearQuery<'a> {
    /// `None` stands for that of the collection's geospatial index.
    pub path: Option<&'a [u8]>,
    center: Position,
    pub is_spherical: bool,
    /// The center is GeoJSON, so distances are in meters, not radians.
    pub has_meters: bool,
    pub min_distance: f64,
    pub max_distance: f64,
}

impl<'a> NearQuery<'a> {
    pub(crate) fn new(
        path: Option<&'a [u8]>,
        center: Value<'_>,
        is_spherical: bool,
        distances: [Value<'_>; 2],
    ) -> Result<Self> {
        let pair = parse_position(center).filter(|&position| !is_spherical || convert_position(position).is_some());
        let Some(position) = pair.or_else(|| parse_point(center)) else {
            fail!(
                BadValue,
                "the center {center} is not supported; it must be a valid coordinate pair or GeoJSON point"
            );
        };
        // The third value of a pair is the maximum distance, whatever its name.
        let mut other_values =
            center.as_container().filter(|_| pair.is_some()).unwrap_or_default().iter_values().skip(2);
        let center_distance = other_values.next().unwrap_or(Value::Missing);
        if other_values.next().is_some() {
            fail!(BadValue, "the center {center} has more than two coordinates and a maximum distance");
        }
        let parse_distance = |distance: Value<'_>, default: f64| {
            let number = distance.replace_missing(default.into()).to_f64().filter(|number| *number >= 0.0);
            number.ok_or_else(|| {
                build_error!(BadValue, "the distance {distance} is not supported; it must be a non-negative number")
            })
        };
        Ok(Self {
            path,
            center: position,
            is_spherical: is_spherical || pair.is_none(),
            has_meters: pair.is_none(),
            min_distance: parse_distance(distances[0], 0.0)?,
            max_distance: parse_distance(distances[1], parse_distance(center_distance, f64::INFINITY)?)?,
        })
    }

    /// Returns `None` unless `condition` has `$near` or `$nearSphere`.
    #[inline]
    pub(crate) fn parse_operators(path: &'a [u8], condition: Value<'_>) -> Result<Option<Self>> {
        let operators =
            condition.as_document().filter(|operators| operators.starts_with_operator()).unwrap_or_default();
        let Some((name, operand)) = operators.iter().find(|field| matches!(field.0, b"$near" | b"$nearSphere")) else {
            return Ok(None);
        };
        let inner = operand.as_document().filter(|inner| inner.starts_with_operator());
        let is_distance = |field: &[u8]| matches!(field, b"$minDistance" | b"$maxDistance");
        let mut fields = operators.iter().chain(inner.unwrap_or_default().iter());
        if let Some((other, _)) =
            fields.find(|field| field.0 != name && field.0 != b"$geometry" && !is_distance(field.0))
        {
            fail!(BadValue, "{} cannot be combined with {}", crate::to_text(name), crate::to_text(other));
        }
        let get_distance = |name: &str| inner.unwrap_or_default().get(name).replace_missing(operators.get(name));
        let center = inner.map_or(operand, |inner| inner.get("$geometry"));
        Self::new(Some(path), center, name == b"$nearSphere", ["$minDistance", "$maxDistance"].map(get_distance))
            .map(Some)
    }

    fn get_radian_length(&self) -> f64 {
        if self.has_meters { EARTH_RADIUS_METERS } else { 1.0 }
    }

    /// Returns a distance that reaches every location of an index whose coordinates are within `limits`.
    pub fn compute_reach(&self, limits: [f64; 2]) -> f64 {
        let farthest_corner =
            self.center.map(|center| if center - limits[0] > limits[1] - center { limits[0] } else { limits[1] });
        if self.is_spherical {
            PI * self.get_radian_length()
        } else {
            measure_planar_distance(self.center, farthest_corner)
        }
    }

    /// Bounds the locations within `distance`.
    pub fn compute_regions(&self, distance: f64) -> Vec<Region> {
        if self.is_spherical {
            bound_cap(self.center, distance / self.get_radian_length())
        } else {
            vec![bound_circle(self.center, distance)]
        }
    }

    /// Returns the least distance of a location at `path`, if it is within the bounds.
    pub fn measure_document(
        &self,
        document: Document<'_>,
        path: &[u8],
        environment: &Environment<'_>,
    ) -> Result<Option<f64>> {
        environment.charge_work(100 + document.as_bytes().len() / 16)?;
        let (mut least_distance, center) = (f64::INFINITY, convert_position(self.center).filter(|_| self.is_spherical));
        visit_locations(document, path, &mut |value| {
            let list = value.as_array().filter(|_| parse_position(value).is_none());
            for location in list.unwrap_or_default().iter_values().chain(list.is_none().then_some(value)) {
                environment.charge_work(30)?;
                let distance = match center {
                    None => parse_position(location).map(|position| measure_planar_distance(position, self.center)),
                    Some(center) => Geometry::parse_stored(location, true, environment)?
                        .map(|geometry| geometry.measure_distance(center, environment))
                        .transpose()?
                        .map(|radians| radians * self.get_radian_length()),
                };
                least_distance = least_distance.min(distance.unwrap_or(f64::INFINITY));
            }
            Ok(())
        })?;
        Ok(Some(least_distance)
            .filter(|distance| distance.is_finite() && (self.min_distance..=self.max_distance).contains(distance)))
    }
}
