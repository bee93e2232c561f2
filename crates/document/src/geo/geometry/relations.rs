//! Intersection and containment of two geometries. Indexes restrict the tests to the pairs of edges that are close.

use s2::edge_crossings::{Crossing, crossing_sign};
use s2::point::Point;
use s2::predicates::{Direction, robust_sign};
use s2::r3::vector::Vector;

use super::{EDGE_WORK_NS, Geometry, Polygon, Region, is_on_edge, iter_edges};
use crate::filter::{try_all, try_any};
use crate::geo::box_tree::{Bounded, BoundingBox, BoxTree};
use crate::{Environment, Result};

struct IndexedEdge {
    start: Point,
    end: Point,
    /// `None` for a line or a point.
    polygon_index: Option<u32>,
}

impl IndexedEdge {
    fn get_vertices(&self) -> (&Point, &Point) {
        (&self.start, &self.end)
    }
}

impl Bounded for IndexedEdge {
    fn compute_box(&self) -> BoundingBox {
        BoundingBox::from_edge(self.get_vertices())
    }

    fn get_center(&self) -> Vector {
        (self.start.0 + self.end.0) * 0.5
    }
}

/// A ball around a polygon and its interior.
struct IndexedPolygon {
    center: Point,
    radius: f64,
    polygon_index: usize,
}

impl IndexedPolygon {
    fn new((polygon_index, polygon): (usize, &Polygon)) -> Self {
        let distances = polygon.rings.iter().flatten().map(|vertex| (vertex.0 - polygon.center.0).norm());
        Self { center: polygon.center, radius: distances.fold(0.0, f64::max), polygon_index }
    }
}

impl Bounded for IndexedPolygon {
    fn compute_box(&self) -> BoundingBox {
        BoundingBox::from_ball(&self.center, self.radius)
    }

    fn get_center(&self) -> Vector {
        self.center.0
    }
}

fn index_polygons(polygons: &[Polygon], environment: &Environment<'_>) -> Result<BoxTree<IndexedPolygon>> {
    BoxTree::new(polygons.iter().enumerate().map(IndexedPolygon::new).collect(), environment)
}

fn select_boxes_at(point: &Point) -> impl Fn(&BoundingBox) -> bool + use<> {
    let point_box = BoundingBox::from_ball(point, 0.0);
    move |other| other.overlaps_box(&point_box)
}

fn select_boxes_along(edge: (&Point, &Point)) -> impl Fn(&BoundingBox) -> bool + use<> {
    let (edge_box, normal) = (BoundingBox::from_edge(edge), edge.0.0.cross(&edge.1.0));
    move |other| other.overlaps_box(&edge_box) && other.may_touch_plane(normal)
}

/// Returns whether two edges cross, or `None` if a vertex is too close to the other edge's great circle to tell.
fn decide_crossing(left: (&Point, &Point), right: (&Point, &Point)) -> Option<bool> {
    let find_sides = |edge: (&Point, &Point), vertices: [&Point; 2]| {
        let sides = vertices.map(|vertex| robust_sign(edge.0, edge.1, vertex));
        sides.iter().all(|side| *side != Direction::Indeterminate).then_some(sides)
    };
    match (find_sides(left, [right.0, right.1]), find_sides(right, [left.0, left.1])) {
        (Some([first, second]), _) | (_, Some([first, second])) if first == second => Some(false),
        // Otherwise the edges pass through opposite points.
        (Some([right_start_side, _]), Some([_, left_end_side])) => Some(right_start_side == left_end_side),
        _ => None,
    }
}

pub(super) struct GeometryIndex {
    edges: BoxTree<IndexedEdge>,
    polygons: BoxTree<IndexedPolygon>,
}

impl Geometry {
    fn get_index(&self, environment: &Environment<'_>) -> Result<&GeometryIndex> {
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let rings = self
            .polygons
            .iter()
            .zip(0..)
            .flat_map(|(polygon, index)| polygon.rings.iter().map(move |ring| (ring, Some(index))));
        let mut edges = Vec::with_capacity(self.iter_edges().count());
        for (chain, polygon_index) in self.chains.iter().map(|chain| (chain, None)).chain(rings) {
            edges.extend(iter_edges(chain).map(|(&start, &end)| IndexedEdge { start, end, polygon_index }));
        }
        let (edges, polygons) = (BoxTree::new(edges, environment)?, index_polygons(&self.polygons, environment)?);
        Ok(self.index.get_or_init(|| Box::new(GeometryIndex { edges, polygons })))
    }

    /// Returns whether `test_edge` is true for an edge whose box passes `test_box`.
    fn has_edge(
        &self,
        environment: &Environment<'_>,
        test_box: impl Fn(&BoundingBox) -> bool,
        mut test_edge: impl FnMut(&IndexedEdge) -> Result<bool>,
    ) -> Result<bool> {
        let test_item = |edge: &IndexedEdge| environment.charge_work(EDGE_WORK_NS).and_then(|()| test_edge(edge));
        self.get_index(environment)?.edges.has_item(environment, test_box, test_item)
    }

    fn has_edge_at(&self, point: &Point, environment: &Environment<'_>) -> Result<bool> {
        self.has_edge(environment, select_boxes_at(point), |edge| Ok(is_on_edge(point, edge.get_vertices())))
    }

    /// Returns whether `test_vertex` is true for a vertex. It must be false for those that `other` does not touch.
    fn has_vertex_near(
        &self,
        other: &Self,
        environment: &Environment<'_>,
        test_vertex: impl Fn(&Point) -> Result<bool>,
    ) -> Result<bool> {
        let GeometryIndex { edges, polygons } = other.get_index(environment)?;
        let other_box = edges.get_box().merge_box(polygons.get_box());
        self.has_edge(
            environment,
            |own| own.overlaps_box(&other_box),
            |edge| {
                // The end of a ring's edge starts another.
                Ok(test_vertex(&edge.start)? || (edge.polygon_index.is_none() && test_vertex(&edge.end)?))
            },
        )
    }

    /// Returns whether `path` crosses an odd number of the edges of one polygon, or `None` if that is uncertain.
    fn find_crossing_parity(
        &self,
        polygon_index: usize,
        path: (&Point, &Point),
        environment: &Environment<'_>,
    ) -> Result<Option<bool>> {
        let mut is_odd = false;
        let is_uncertain = self.has_edge(environment, select_boxes_along(path), |edge| {
            let is_own = edge.polygon_index == Some(polygon_index as u32);
            let is_crossing = if is_own { decide_crossing(path, edge.get_vertices()) } else { Some(false) };
            is_odd ^= is_crossing == Some(true);
            Ok(is_crossing.is_none())
        })?;
        Ok((!is_uncertain).then_some(is_odd))
    }

    /// Like `Polygon::encloses_point`. Successive points are mostly close, so the path from the previous one crosses fewer
    /// edges than one from outside the polygon.
    fn locate_point(&self, polygon_index: usize, point: &Point, environment: &Environment<'_>) -> Result<bool> {
        let polygon = &self.polygons[polygon_index];
        if point.0.dot(&polygon.center.0) <= 0.0 {
            return Ok(false);
        }
        let outside = (Point(polygon.center.0.ortho()), false);
        let lock_located_point = || polygon.located_point.lock().expect("a panic ends the process");
        let previous = lock_located_point().filter(|(previous, _)| previous.0.dot(&point.0) > 0.0);
        for (start, is_start_enclosed) in previous.into_iter().chain([outside]) {
            if start == *point {
                return Ok(is_start_enclosed);
            }
            if let Some(is_odd) = self.find_crossing_parity(polygon_index, (&start, point), environment)? {
                *lock_located_point() = Some((*point, is_start_enclosed != is_odd));
                return Ok(is_start_enclosed != is_odd);
            }
        }
        self.charge_edges(environment)?;
        Ok(polygon.encloses_point(point))
    }

    /// The result for a point on an edge is arbitrary.
    fn has_polygon_at(&self, point: &Point, environment: &Environment<'_>) -> Result<bool> {
        let encloses_point = |polygon: &IndexedPolygon| self.locate_point(polygon.polygon_index, point, environment);
        self.get_index(environment)?.polygons.has_item(environment, select_boxes_at(point), encloses_point)
    }

    fn touches_point(&self, point: &Point, environment: &Environment<'_>) -> Result<bool> {
        Ok(self.has_edge_at(point, environment)? || self.has_polygon_at(point, environment)?)
    }

    /// Unless their edges cross, the first vertex that is not on an edge decides.
    pub(super) fn encloses_ring(&self, ring: &[Point], environment: &Environment<'_>) -> Result<bool> {
        for vertex in ring {
            if !self.has_edge_at(vertex, environment)? {
                return self.has_polygon_at(vertex, environment);
            }
        }
        Ok(false)
    }

    /// Returns whether two edges cross at a point that is a vertex of neither.
    fn crosses_geometry(&self, other: &Self, environment: &Environment<'_>) -> Result<bool> {
        try_any(other.iter_edges().filter(|(start, end)| start != end), |edge| {
            self.has_edge(environment, select_boxes_along(edge), |own| {
                let own = own.get_vertices();
                Ok(crossing_sign(edge.0, edge.1, own.0, own.1) == Crossing::Cross
                    && ![(edge.0, own), (edge.1, own), (own.0, edge), (own.1, edge)]
                        .iter()
                        .any(|&(point, edge)| is_on_edge(point, edge)))
            })
        })
    }

    pub(in crate::geo) fn intersects_geometry(&self, other: &Self, environment: &Environment<'_>) -> Result<bool> {
        Ok(try_any(other.iter_chains().flatten(), |vertex| self.touches_point(vertex, environment))?
            || (!other.is_point()
                && (self.has_vertex_near(other, environment, |vertex| other.touches_point(vertex, environment))?
                    || self.crosses_geometry(other, environment)?)))
    }

    /// Returns each point, line and polygon as a geometry.
    fn into_parts(self) -> impl Iterator<Item = Self> {
        let chains = self.chains.into_iter().map(|chain| Self { chains: vec![chain], ..Self::default() });
        chains.chain(self.polygons.into_iter().map(|polygon| Self { polygons: vec![polygon], ..Self::default() }))
    }

    /// Requires a single polygon, because an edge of one that overlaps it would count as a boundary.
    fn contains_geometry(&self, other: &Self, environment: &Environment<'_>) -> Result<bool> {
        // An edge between two points of the boundary can lie outside, and a polygon can surround a hole.
        let contains_edge = |(start, end): (&Point, &Point)| {
            Ok(self.touches_point(start, environment)?
                && (start == end
                    || (self.touches_point(&Point((start.0 + end.0).normalize()), environment)?
                        && self.touches_point(end, environment)?)))
        };
        let is_surrounded =
            |vertex: &Point| Ok(!other.has_edge_at(vertex, environment)? && other.has_polygon_at(vertex, environment)?);
        Ok(try_all(other.iter_edges(), contains_edge)?
            && !self.crosses_geometry(other, environment)?
            && (other.polygons.is_empty() || !self.has_vertex_near(other, environment, is_surrounded)?))
    }
}

/// The operand of `$geoWithin`. Each part of a geometry must be within one of its polygons.
pub(in crate::geo) struct Area {
    polygons: Vec<Geometry>,
    index: BoxTree<IndexedPolygon>,
}

impl Area {
    /// `geometry` must have only polygons.
    pub fn new(geometry: Geometry, environment: &Environment<'_>) -> Result<Self> {
        environment
            .retain_memory(geometry.polygons.len() * 2 * (size_of::<Geometry>() + size_of::<GeometryIndex>()))?;
        Ok(Self { index: index_polygons(&geometry.polygons, environment)?, polygons: geometry.into_parts().collect() })
    }

    pub fn compute_regions(&self) -> Vec<Region> {
        Geometry::bound_geometries(&self.polygons)
    }

    pub fn contains_geometry(&self, geometry: Geometry, environment: &Environment<'_>) -> Result<bool> {
        try_all(geometry.into_parts(), |part| {
            let vertex = part.iter_chains().flatten().next().expect("a part has a vertex");
            self.index.has_item(environment, select_boxes_at(vertex), |polygon| {
                self.polygons[polygon.polygon_index].contains_geometry(&part, environment)
            })
        })
    }
}
