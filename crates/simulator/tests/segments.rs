//! Seeds that concentrate on the segments of moves.

mod coverage;

use coverage::Coverage;
use hearthdb_simulator::{Fault, RunOptions, SEGMENT_STEP_COUNTERS};

#[test]
fn crash_after_every_step_of_a_segment() {
    let options = RunOptions { faults: vec![Fault::CrashAtSegmentStep, Fault::Crash], ..RunOptions::default() };
    let mut coverage = Coverage::check_first_seeds(20, options);
    coverage.require_events(SEGMENT_STEP_COUNTERS.map(|name| format!("CrashAfter:{name}")));
}
