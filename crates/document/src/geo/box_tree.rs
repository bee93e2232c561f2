//! A static hierarchy of axis-aligned boxes around things on the unit sphere.

use s2::point::Point;
use s2::r3::vector::Vector;

use crate::{Environment, Result};

/// Exceeds every rounding error, and the distance at which a point counts as lying on an edge.
const MARGIN: f64 = 1e-11;
const MAX_LEAF_ITEM_COUNT: usize = 8;
const BOX_WORK_NS: usize = 20;

#[derive(Clone, Copy)]
pub(super) struct BoundingBox {
    low: [f64; 3],
    high: [f64; 3],
}

fn get_coordinates(vector: Vector) -> [f64; 3] {
    [vector.x, vector.y, vector.z]
}

impl BoundingBox {
    pub const EMPTY: Self = Self { low: [f64::INFINITY; 3], high: [f64::NEG_INFINITY; 3] };

    /// Contains everything within the straight distance `radius` of `center`.
    pub fn from_ball(center: &Point, radius: f64) -> Self {
        let center = get_coordinates(center.0);
        Self { low: center.map(|value| value - radius - MARGIN), high: center.map(|value| value + radius + MARGIN) }
    }

    pub fn from_edge((start, end): (&Point, &Point)) -> Self {
        // No point of the arc is farther from its chord than its midpoint.
        let radius = 1.0 - (start.0 + end.0).norm() / 2.0;
        Self::from_ball(start, radius).merge_box(Self::from_ball(end, radius))
    }

    pub fn merge_box(self, other: Self) -> Self {
        let (low, high) =
            (|axis: usize| self.low[axis].min(other.low[axis]), |axis: usize| self.high[axis].max(other.high[axis]));
        Self { low: std::array::from_fn(low), high: std::array::from_fn(high) }
    }

    pub fn overlaps_box(&self, other: &Self) -> bool {
        (0..3).all(|axis| self.low[axis] <= other.high[axis] && other.low[axis] <= self.high[axis])
    }

    /// Returns false only if the box is on one side of the plane through the origin. `normal` is at most of length 1.
    pub fn may_touch_plane(&self, normal: Vector) -> bool {
        let normal = get_coordinates(normal);
        let distance: f64 = (0..3).map(|axis| normal[axis] * (self.high[axis] + self.low[axis])).sum();
        let extent: f64 = (0..3).map(|axis| normal[axis].abs() * (self.high[axis] - self.low[axis])).sum();
        distance.abs() <= extent + 16.0 * f64::EPSILON
    }
}

pub(super) trait Bounded {
    fn compute_box(&self) -> BoundingBox;

    /// Returns a position near the box's center, by which the tree groups its items.
    fn get_center(&self) -> Vector;
}

pub(super) struct BoxTree<T> {
    /// A node has a range of them, and each of its children one half.
    items: Vec<T>,
    /// The children of node `n` are `2 * n + 1` and `2 * n + 2`.
    boxes: Vec<BoundingBox>,
}

impl<T: Bounded> BoxTree<T> {
    pub fn new(mut items: Vec<T>, environment: &Environment<'_>) -> Result<Self> {
        let leaf_count = items.len().div_ceil(MAX_LEAF_ITEM_COUNT).next_power_of_two();
        let mut boxes = vec![BoundingBox::EMPTY; 2 * leaf_count - 1];
        Self::build_node(0, &mut items, &mut boxes, environment)?;
        Ok(Self { items, boxes })
    }

    fn build_node(
        node: usize,
        items: &mut [T],
        boxes: &mut [BoundingBox],
        environment: &Environment<'_>,
    ) -> Result<()> {
        environment.charge_work(BOX_WORK_NS * items.len())?;
        if items.len() <= MAX_LEAF_ITEM_COUNT {
            boxes[node] = items.iter().map(T::compute_box).fold(BoundingBox::EMPTY, BoundingBox::merge_box);
            return Ok(());
        }
        let centers = items.iter().map(|item| BoundingBox::from_ball(&Point(item.get_center()), 0.0));
        let BoundingBox { low, high } = centers.fold(BoundingBox::EMPTY, BoundingBox::merge_box);
        let widest_axis =
            (0..3).max_by(|&left, &right| (high[left] - low[left]).total_cmp(&(high[right] - low[right])));
        let get_position = |item: &T| get_coordinates(item.get_center())[widest_axis.unwrap_or_default()];
        let middle = items.len() / 2;
        items.select_nth_unstable_by(middle, |left, right| get_position(left).total_cmp(&get_position(right)));
        let (left_items, right_items) = items.split_at_mut(middle);
        Self::build_node(2 * node + 1, left_items, boxes, environment)?;
        Self::build_node(2 * node + 2, right_items, boxes, environment)?;
        boxes[node] = boxes[2 * node + 1].merge_box(boxes[2 * node + 2]);
        Ok(())
    }

    pub fn get_box(&self) -> BoundingBox {
        self.boxes[0]
    }

    /// Returns whether `test_item` is true for an item whose box passes `test_box`, which must also be true for every box
    /// around one that passes.
    pub fn has_item(
        &self,
        environment: &Environment<'_>,
        test_box: impl Fn(&BoundingBox) -> bool,
        mut test_item: impl FnMut(&T) -> Result<bool>,
    ) -> Result<bool> {
        self.search_node(0, &self.items, environment, &test_box, &mut test_item)
    }

    fn search_node(
        &self,
        node: usize,
        items: &[T],
        environment: &Environment<'_>,
        test_box: &impl Fn(&BoundingBox) -> bool,
        test_item: &mut impl FnMut(&T) -> Result<bool>,
    ) -> Result<bool> {
        environment.charge_work(BOX_WORK_NS)?;
        if !test_box(&self.boxes[node]) {
            return Ok(false);
        }
        if items.len() <= MAX_LEAF_ITEM_COUNT {
            environment.charge_work(BOX_WORK_NS * items.len())?;
            return crate::filter::try_any(items.iter().filter(|item| test_box(&item.compute_box())), test_item);
        }
        let (left_items, right_items) = items.split_at(items.len() / 2);
        Ok(self.search_node(2 * node + 1, left_items, environment, test_box, test_item)?
            || self.search_node(2 * node + 2, right_items, environment, test_box, test_item)?)
    }
}
