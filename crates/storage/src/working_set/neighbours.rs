//! Learns how many neighbours a miss should load, for each first byte of a key and each direction.
//!
//! Sweeps count the loaded neighbours and their first hits by distance. A limit covers the distances whose hits saved more
//! time than the load took. Until there are observations, it is the maximum.

use super::rate::RateEstimate;
use super::row_usage::{KEY_GROUP_COUNT, get_key_group};
use std::sync::atomic::{AtomicU8, Ordering};

/// The exclusive upper bounds of the classes of distances, in rows.
const DISTANCE_BOUNDS: [u8; 4] = [2, 8, 24, 64];
pub(super) const MIN_NEIGHBOUR_COUNT: usize = DISTANCE_BOUNDS[0] as usize;
const MAX_NEIGHBOUR_COUNT: u8 = DISTANCE_BOUNDS[DISTANCE_BOUNDS.len() - 1];
pub(super) const NEIGHBOUR_CLASS_COUNT: usize = 2 * DISTANCE_BOUNDS.len();
/// The time to load a row, and to begin a scan, as fractions of what a hit saves.
const ROW_COST: f32 = 1.0 / 32.0;
const SCAN_COST: f32 = 0.5;
const MIN_OBSERVED_SCAN_COUNT: f32 = 8.0;
/// One scan in this many ignores its limit, so that the other distances are still observed.
const SCANS_PER_SAMPLE: u8 = 31;

/// Returns the class of the row that a scan for neighbours has reached after `distance` others.
pub(super) fn get_neighbour_class(is_reverse: bool, distance: usize) -> u8 {
    let nearer_count =
        DISTANCE_BOUNDS[..DISTANCE_BOUNDS.len() - 1].partition_point(|bound| usize::from(*bound) <= distance);
    (usize::from(is_reverse) * DISTANCE_BOUNDS.len() + nearer_count) as u8
}

/// All threads read it. By key group and direction.
pub(super) struct NeighbourLimits {
    limits: [AtomicU8; 2 * KEY_GROUP_COUNT],
    scan_counts: [AtomicU8; 2 * KEY_GROUP_COUNT],
}

impl NeighbourLimits {
    pub fn new() -> Self {
        Self {
            limits: std::array::from_fn(|_| AtomicU8::new(MAX_NEIGHBOUR_COUNT)),
            scan_counts: std::array::from_fn(|_| AtomicU8::new(0)),
        }
    }

    /// Returns how many neighbours to load after a miss of a key that starts with `first_byte`.
    pub fn select_limit(&self, first_byte: u8, is_reverse: bool) -> usize {
        let index = 2 * get_key_group(first_byte) + usize::from(is_reverse);
        let scan_count = (self.scan_counts[index].load(Ordering::Relaxed) + 1) % SCANS_PER_SAMPLE;
        self.scan_counts[index].store(scan_count, Ordering::Relaxed);
        if scan_count == 0 { MAX_NEIGHBOUR_COUNT } else { self.limits[index].load(Ordering::Relaxed) }.into()
    }
}

/// By key group and class. An event is a first hit, and the exposure counts the loaded rows.
pub(super) struct NeighbourHits(Box<[RateEstimate]>);

impl Default for NeighbourHits {
    fn default() -> Self {
        Self(vec![RateEstimate::default(); KEY_GROUP_COUNT * NEIGHBOUR_CLASS_COUNT].into())
    }
}

impl NeighbourHits {
    pub fn observe_neighbour(&mut self, first_byte: u8, class: u8, is_new: bool, has_hit: bool) {
        let index = get_key_group(first_byte) * NEIGHBOUR_CLASS_COUNT + usize::from(class);
        self.0[index].add_observation(has_hit.into(), is_new.into());
    }

    pub fn update_limits(&self, limits: &NeighbourLimits) {
        for (estimates, limit) in self.0.chunks(DISTANCE_BOUNDS.len()).zip(&limits.limits) {
            limit.store(compute_limit(estimates), Ordering::Relaxed);
        }
    }

    pub fn decay_observations(&mut self) {
        self.0.iter_mut().for_each(RateEstimate::decay_observations);
    }
}

/// Extends the limit over each distance that has enough hits for its rows, unless all hits do not pay for the scans.
fn compute_limit(estimates: &[RateEstimate]) -> u8 {
    let scan_count = estimates[0].exposure / MIN_NEIGHBOUR_COUNT as f32;
    if scan_count < MIN_OBSERVED_SCAN_COUNT {
        return MAX_NEIGHBOUR_COUNT;
    }
    let (mut gain, mut best_gain, mut best_limit) = (-SCAN_COST * scan_count, 0.0, 0);
    for (estimate, bound) in estimates.iter().zip(DISTANCE_BOUNDS) {
        gain += estimate.event_count - ROW_COST * estimate.exposure;
        if gain >= best_gain {
            (best_gain, best_limit) = (gain, bound);
        }
    }
    best_limit
}
