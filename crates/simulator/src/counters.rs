//! Records those metrics of the nodes that show what the faults have caused.

use crate::world::SEGMENT_STEP_COUNTERS;
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const DIVERGENCES: &str = "hearthdb_replica_divergences_total";
const MISSING_SEGMENTS: &str = "hearthdb_storage_missing_segments_total";
/// A set of seeds that leaves one of these at zero has missed a code path.
pub const COVERAGE_COUNTERS: &[&str] = &[
    "hearthdb_background_statements_total",
    "hearthdb_catalog_rebalanced_databases_total",
    "hearthdb_log_write_errors_total",
    "hearthdb_recoveries_during_suspension_total",
    "hearthdb_repairs_total",
    "hearthdb_storage_orphaned_segments_total",
    "hearthdb_store_damaged_replicas_total",
    "hearthdb_store_found_routes_total",
    "hearthdb_store_snapshots_installed_total",
];

/// The sums over all nodes. Clones share the values.
#[derive(Clone, Default)]
pub struct Counters {
    divergence_count: Arc<AtomicU64>,
    missing_segment_count: Arc<AtomicU64>,
    segment_step_counts: [Arc<AtomicU64>; SEGMENT_STEP_COUNTERS.len()],
    coverage_counts: [Arc<AtomicU64>; COVERAGE_COUNTERS.len()],
}

impl Counters {
    /// Returns whether a replica has found a conflict at a committed index since the last call.
    pub fn take_divergence(&self) -> bool {
        self.divergence_count.swap(0, Ordering::Relaxed) > 0
    }

    /// Returns which steps have run since the last call, and whether an applied entry has lacked its segment.
    pub fn take_segment_steps(&self) -> ([bool; SEGMENT_STEP_COUNTERS.len()], bool) {
        let take_count =
            |count: &Arc<AtomicU64>| count.load(Ordering::Relaxed) > 0 && count.swap(0, Ordering::Relaxed) > 0;
        (self.segment_step_counts.each_ref().map(take_count), take_count(&self.missing_segment_count))
    }

    pub fn list_values(&self) -> impl Iterator<Item = (String, u64)> {
        let values = self.coverage_counts.iter().map(|count| count.load(Ordering::Relaxed));
        COVERAGE_COUNTERS.iter().map(ToString::to_string).zip(values)
    }
}

impl Recorder for Counters {
    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        if let Some(index) = SEGMENT_STEP_COUNTERS.iter().position(|name| *name == key.name()) {
            return Counter::from_arc(self.segment_step_counts[index].clone());
        }
        match COVERAGE_COUNTERS.iter().position(|name| *name == key.name()) {
            Some(index) => Counter::from_arc(self.coverage_counts[index].clone()),
            None if key.name() == DIVERGENCES => Counter::from_arc(self.divergence_count.clone()),
            None if key.name() == MISSING_SEGMENTS => Counter::from_arc(self.missing_segment_count.clone()),
            None => Counter::noop(),
        }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}
