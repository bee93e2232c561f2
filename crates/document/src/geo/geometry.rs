//! GeoJSON on the unit sphere, with the edge predicates and bounds of the `s2` crate.

mod relations;

use std::sync::{Mutex, OnceLock};

pub(super) use relations::Area;
use relations::GeometryIndex;
use s2::edge_crossings::edge_or_vertex_crossing;
use s2::edgeutil::distance_from_segment;
use s2::latlng::LatLng;
use s2::point::Point;
use s2::rect::Rect;
use s2::rect_bounder::RectBounder;

use super::{Position, parse_position};
use crate::{Environment, ErrorCode, Result, Value};

/// The lowest and the highest corner of a rectangle.
pub type Region = [Position; 2];

/// A point within this angle of an edge, about 60 nm on Earth, lies on it.
const TOLERANCE_RADIANS: f64 = 1e-14;
/// Widens bounds beyond any rounding. It also keeps them away from round coordinates, at which index cells end.
const MARGIN_DEGREES: f64 = 1e-7;
const EDGE_WORK_NS: usize = 150;

#[derive(Default)]
pub struct Geometry {
    /// Lines, and points as chains of one vertex.
    chains: Vec<Vec<Point>>,
    polygons: Vec<Polygon>,
    /// Built by the first comparison with another geometry.
    index: OnceLock<Box<GeometryIndex>>,
}

struct Polygon {
    /// The shell and then the holes. Each ends with its first vertex.
    rings: Vec<Vec<Point>>,
    /// All vertices are in the hemisphere around this point.
    center: Point,
    /// The latest point that was located with the index, and whether the polygon encloses it.
    located_point: Mutex<Option<(Point, bool)>>,
}

/// Returns `None` unless `position` is a valid longitude and latitude.
pub(super) fn convert_position([longitude, latitude]: Position) -> Option<Point> {
    (longitude.abs() <= 180.0 && latitude.abs() <= 90.0).then(|| LatLng::from_degrees(latitude, longitude).into())
}

fn has_supported_crs(value: Value<'_>) -> bool {
    let system = value.as_document().unwrap_or_default().get("crs");
    let name = system.as_document().map(|system| crate::path::get_nested_field(system, b"properties.name"));
    system.is_missing() || matches!(name, Some(Value::String(b"EPSG:4326" | b"urn:ogc:def:crs:OGC:1.3:CRS84")))
}

/// Returns the coordinates of a GeoJSON point.
pub(super) fn parse_point(value: Value<'_>) -> Option<Position> {
    parse_point_in_any_crs(value).filter(|_| has_supported_crs(value))
}

fn parse_point_in_any_crs(value: Value<'_>) -> Option<Position> {
    let fields = value.as_document().filter(|fields| fields.get("type") == "Point".into())?;
    parse_position(fields.get("coordinates")).filter(|&position| convert_position(position).is_some())
}

/// `Cap::rect_bound` of `s2` 0.2.0 omits parts of the cap.
pub(super) fn bound_cap([longitude, latitude]: Position, radius: f64) -> Vec<Region> {
    let radius = radius * (1.0 + 1e-9);
    // If the cap reaches a pole, its width is not used.
    let half_width = (radius.sin() / latitude.to_radians().cos()).clamp(-1.0, 1.0).asin().to_degrees();
    split_region([
        [longitude - half_width, latitude - radius.to_degrees()],
        [longitude + half_width, latitude + radius.to_degrees()],
    ])
}

fn convert_rect(rect: &Rect) -> Vec<Region> {
    let east = rect.lng.hi.to_degrees() + if rect.lng.is_inverted() { 360.0 } else { 0.0 };
    split_region([[rect.lng.lo.to_degrees(), rect.lat.lo.to_degrees()], [east, rect.lat.hi.to_degrees()]])
}

/// Adds the margin, and splits the region at the antimeridian, which has two longitudes. A pole has all.
fn split_region([low, high]: Region) -> Vec<Region> {
    let ([west, south], [east, north]) =
        (low.map(|bound| bound - MARGIN_DEGREES), high.map(|bound| bound + MARGIN_DEGREES));
    if south <= -90.0 || north >= 90.0 || east - west >= 360.0 {
        return vec![[[-180.0, south], [180.0, north]]];
    }
    let shifted =
        [-360.0, 0.0, 360.0].map(|shift| [[(west + shift).max(-180.0), south], [(east + shift).min(180.0), north]]);
    shifted.into_iter().filter(|[low, high]| low[0] <= high[0]).collect()
}

/// A chain of one vertex has one edge of length 0.
fn iter_edges(chain: &[Point]) -> impl Iterator<Item = (&Point, &Point)> {
    chain.iter().zip(&chain[usize::from(chain.len() > 1)..])
}

fn measure_edge_distance(point: &Point, (start, end): (&Point, &Point)) -> f64 {
    if start == end { point.distance(start) } else { distance_from_segment(point, start, end) }.rad()
}

fn is_on_edge(point: &Point, edge: (&Point, &Point)) -> bool {
    edge.0.0.cross(&edge.1.0).dot(&point.0).abs() <= 2.0 * TOLERANCE_RADIANS
        && measure_edge_distance(point, edge) <= TOLERANCE_RADIANS
}

impl Polygon {
    /// The result for a point on an edge is arbitrary.
    fn encloses_point(&self, point: &Point) -> bool {
        let outside = Point(self.center.0.ortho());
        let edges = self.rings.iter().flat_map(|ring| iter_edges(ring));
        point.0.dot(&self.center.0) > 0.0
            && edges.filter(|(start, end)| edge_or_vertex_crossing(point, &outside, start, end)).count() % 2 == 1
    }
}

impl Geometry {
    /// Parses GeoJSON or a coordinate pair.
    pub fn parse(value: Value<'_>, environment: &Environment<'_>) -> Result<Self> {
        environment.check_memory(4 * value.get_payload_bytes())?;
        let mut geometry = Self::default();
        match parse_position(value) {
            Some(_) => geometry.chains.push(vec![parse_vertex(value, environment)?]),
            None => geometry.add_object(value, true, environment)?,
        }
        Ok(geometry)
    }

    /// Returns `None` for a value that is no geometry, which no condition matches. With `is_indexed`, the rings of a
    /// polygon may have any order.
    pub(super) fn parse_stored(
        value: Value<'_>,
        is_indexed: bool,
        environment: &Environment<'_>,
    ) -> Result<Option<Self>> {
        if parse_position(value).is_none() && value.as_document().is_none() {
            return Ok(None);
        }
        let parse = || Self::parse(value, environment);
        match if is_indexed { environment.parse_stored_definitions(parse) } else { parse() } {
            Err(error) if error.code == ErrorCode::BadValue => environment.charge_work(2000).map(|()| None),
            result => result.map(Some),
        }
    }

    /// Returns the coordinates of a valid point in either form. Releases up to 0.4.0 indexed one with any `crs`.
    pub fn parse_single_point(value: Value<'_>, environment: &Environment<'_>) -> Option<Position> {
        let parse = if environment.is_parsing_stored_definitions() { parse_point_in_any_crs } else { parse_point };
        parse_position(value).filter(|&position| convert_position(position).is_some()).or_else(|| parse(value))
    }

    fn add_object(&mut self, value: Value<'_>, allows_collection: bool, environment: &Environment<'_>) -> Result<()> {
        let fields = value.as_document().unwrap_or_default();
        let (kind, coordinates) = (fields.get("type").as_str().unwrap_or_default(), fields.get("coordinates"));
        if !has_supported_crs(value) {
            fail!(BadValue, "the GeoJSON crs {} is not supported", fields.get("crs"));
        }
        let mut add_part = |kind: &str, part: Value<'_>| {
            match kind {
                "Point" => self.chains.push(vec![parse_vertex(part, environment)?]),
                "LineString" => self.chains.push(parse_chain(part, 2, environment)?),
                "Polygon" => self.polygons.push(parse_polygon(part, environment)?),
                _ => fail!(BadValue, "{value} is neither a coordinate pair nor GeoJSON of a known type"),
            }
            Ok(())
        };
        match kind.strip_prefix("Multi") {
            Some(kind) => iter_parts(coordinates)?.try_for_each(|part| add_part(kind, part)),
            None if kind == "GeometryCollection" && allows_collection => {
                iter_parts(fields.get("geometries"))?.try_for_each(|part| self.add_object(part, false, environment))
            }
            None => add_part(kind, coordinates),
        }
    }

    pub(super) fn has_only_polygons(&self) -> bool {
        self.chains.is_empty()
    }

    pub(super) fn is_point(&self) -> bool {
        self.polygons.is_empty() && matches!(&self.chains[..], [chain] if chain.len() == 1)
    }

    fn iter_chains(&self) -> impl Iterator<Item = &[Point]> {
        self.chains.iter().chain(self.polygons.iter().flat_map(|polygon| &polygon.rings)).map(Vec::as_slice)
    }

    fn iter_edges(&self) -> impl Iterator<Item = (&Point, &Point)> {
        self.iter_chains().flat_map(iter_edges)
    }

    /// Precedes one pass over the edges.
    fn charge_edges(&self, environment: &Environment<'_>) -> Result<()> {
        environment.charge_work(EDGE_WORK_NS * self.iter_chains().map(<[Point]>::len).sum::<usize>())
    }

    fn encloses_point(&self, point: &Point) -> bool {
        self.polygons.iter().any(|polygon| polygon.encloses_point(point))
    }

    /// Returns the angle in radians between `point` and the nearest point of the geometry.
    pub(super) fn measure_distance(&self, point: Point, environment: &Environment<'_>) -> Result<f64> {
        self.charge_edges(environment)?;
        let distances = self.iter_edges().map(|edge| measure_edge_distance(&point, edge));
        Ok(if self.encloses_point(&point) { 0.0 } else { distances.fold(f64::INFINITY, f64::min) })
    }

    /// Its time is less than that of `parse`.
    pub fn compute_regions(&self) -> Vec<Region> {
        Self::bound_geometries(std::slice::from_ref(self))
    }

    fn bound_geometries(geometries: &[Self]) -> Vec<Region> {
        let bound_chain = |chain: &[Point]| {
            let mut bounder = RectBounder::new();
            chain.iter().for_each(|vertex| bounder.add_point(vertex));
            bounder.get_bound()
        };
        let mut rect = geometries
            .iter()
            .flat_map(Self::iter_chains)
            .map(bound_chain)
            .fold(Rect::empty(), |rect, other| rect.union(&other));
        for pole in [-90.0, 90.0].into_iter().filter_map(|latitude| convert_position([0.0, latitude])) {
            if geometries.iter().any(|geometry| geometry.encloses_point(&pole)) {
                rect = rect.union(&bound_chain(&[pole]));
            }
        }
        convert_rect(&rect)
    }
}

fn iter_parts(value: Value<'_>) -> Result<impl Iterator<Item = Value<'_>>> {
    let parts = value.as_array().filter(|parts| !parts.is_empty());
    Ok(parts.ok_or_else(|| build_error!(BadValue, "GeoJSON needs a nonempty array, but has {value}"))?.iter_values())
}

fn parse_vertex(value: Value<'_>, environment: &Environment<'_>) -> Result<Point> {
    environment.charge_work(4 * EDGE_WORK_NS)?;
    parse_position(value).and_then(convert_position).ok_or_else(|| {
        build_error!(
            BadValue,
            "a position needs a longitude from -180 to 180 and a latitude from -90 to 90, but is {value}"
        )
    })
}

fn parse_chain(value: Value<'_>, min_count: usize, environment: &Environment<'_>) -> Result<Vec<Point>> {
    let mut vertices =
        iter_parts(value)?.map(|vertex| parse_vertex(vertex, environment)).collect::<Result<Vec<_>>>()?;
    vertices.dedup();
    if vertices.len() < min_count || iter_edges(&vertices).any(|(start, end)| (start.0 + end.0).norm() < 1e-12) {
        fail!(
            BadValue,
            "{value} needs at least {min_count} positions, of which adjacent ones are neither equal nor opposite"
        );
    }
    Ok(vertices)
}

fn parse_polygon(value: Value<'_>, environment: &Environment<'_>) -> Result<Polygon> {
    let rings = iter_parts(value)?.map(|ring| parse_chain(ring, 4, environment)).collect::<Result<Vec<_>>>()?;
    if rings.iter().any(|ring| ring.first() != ring.last()) {
        fail!(BadValue, "each ring of a polygon must end with its first position, but the rings are {value}");
    }
    // Weighting the edges by their lengths keeps a detailed part of the shell from attracting the center.
    let weighted = iter_edges(&rings[0]).map(|(start, end)| (start.0 + end.0).normalize() * start.distance(end).rad());
    let center = Point(weighted.reduce(|sum, vector| sum + vector).unwrap_or(rings[0][0].0).normalize());
    if rings.iter().flatten().any(|vertex| vertex.0.dot(&center.0) < 1e-3) {
        fail!(
            NotImplemented,
            "a polygon that reaches 90 degrees from its center is not supported; split it into a MultiPolygon"
        );
    }
    let build_polygon = |rings| Polygon { rings, center, located_point: Mutex::new(None) };
    // Releases up to 0.4.0 indexed polygons with other rings.
    if rings.len() > 1 && !environment.is_parsing_stored_definitions() {
        let shell = Geometry { polygons: vec![build_polygon(rings[..1].to_vec())], ..Geometry::default() };
        for hole in &rings[1..] {
            if !shell.encloses_ring(hole, environment)? {
                fail!(BadValue, "each further ring of a polygon must be inside the first, but the rings are {value}");
            }
        }
    }
    Ok(build_polygon(rings))
}
