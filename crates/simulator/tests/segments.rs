//! Seeds that concentrate on the segments of moves.

use hearthdb_simulator::{Fault, RunOptions, SEGMENT_STEP_COUNTERS, run_seeds};
use std::collections::BTreeSet;

/// The search ends once every step has had its crash, so this limit costs time only if the test fails.
const MAX_SEED_COUNT: u64 = 1000;
const BATCH_SEED_COUNT: u64 = 20;

#[test]
fn crash_after_every_step_of_a_segment() {
    let options = RunOptions { faults: vec![Fault::CrashAtSegmentStep, Fault::Crash], ..RunOptions::default() };
    let mut missing_events = BTreeSet::from_iter(SEGMENT_STEP_COUNTERS.map(|name| format!("CrashAfter:{name}")));
    for first_seed in (0..MAX_SEED_COUNT).step_by(BATCH_SEED_COUNT as usize) {
        run_seeds(first_seed..first_seed + BATCH_SEED_COUNT, &options, |seed, result| {
            let report = result.unwrap_or_else(|problem| panic!("seed {seed} failed: {problem}"));
            missing_events.retain(|name| !report.counts.contains_key(name));
        });
        if missing_events.is_empty() {
            return;
        }
    }
    panic!("{missing_events:?} never occurred in {MAX_SEED_COUNT} seeds");
}
