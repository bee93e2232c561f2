//! Consumers of the region feed, beside moves, drops and restores.

use hearthdb_simulator::{RunOptions, run_seeds};

#[test]
fn copy_each_region_and_hide_dropped_databases() {
    run_seeds(0..12, &RunOptions { copies_regions: true, ..RunOptions::default() }, |seed, result| {
        let report = result.unwrap_or_else(|problem| panic!("seed={seed}: {problem}"));
        for event in ["RegionCopied", "NewOwnerChecked"] {
            assert!(report.counts.contains_key(event), "seed={seed} has no {event}");
        }
    });
}
