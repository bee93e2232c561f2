//! The fixed seeds that every test run covers.

use hearthdb_base::planted_bug::PlantedBug;
use hearthdb_simulator::{COVERAGE_COUNTERS, Fault, RunOptions, run_seed, run_seeds};
use std::collections::BTreeMap;
use std::ops::Range;
use strum::VariantArray;

/// Results that the faults and the workload must cause. 462 is overload, and 14031 a full disk.
const EXPECTED_EVENTS: &[&str] = &[
    "RunsWith3Replicas",
    "RunsWith5Replicas",
    "Aborted",
    "Unknown",
    "Moved",
    "Recreated",
    "Restored",
    "Compacted",
    "ErasureChecked",
    "ErasureCheckedWithoutStore",
    "ErasureCheckedWithoutCatalog",
    "LateRetryAnswered",
    "SplitTransaction",
    "StreamVerified",
    "FeedVerified",
    "Revoked",
    "Error462",
    "Error14031",
];
/// The search for a planted bug ends at the first failing seed, so this limit costs time only if the test fails.
const MAX_SEARCH_SEED_COUNT: u64 = 300;
/// Only 3% of the seeds have this, and any change of a node shuffles them. So it may occur on a later seed.
const RARE_EVENT: &str = "Error462";

/// Panics unless all of `seeds` pass, and adds their events to `counts`.
fn check_seeds(seeds: Range<u64>, options: &RunOptions, counts: &mut BTreeMap<String, u64>) {
    let mut failures = Vec::new();
    run_seeds(seeds, options, |seed, result| match result {
        Ok(report) => report.counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count),
        Err(problem) => failures.push((seed, problem)),
    });
    assert_eq!(failures, []);
}

#[test]
fn keep_every_promise_on_fixed_seeds() {
    let (mut seed_count, mut counts) = (100, BTreeMap::new());
    check_seeds(0..seed_count, &RunOptions::default(), &mut counts);
    assert!(counts["Committed"] > 10_000, "the faults starve the workload: {counts:?}");
    let fault_names = Fault::VARIANTS.iter().map(|fault| format!("{fault:?}"));
    for name in fault_names.chain(EXPECTED_EVENTS.iter().chain(COVERAGE_COUNTERS).map(ToString::to_string)) {
        while counts.get(&name).is_none_or(|count| *count == 0) {
            assert!(name == RARE_EVENT && seed_count < MAX_SEARCH_SEED_COUNT, "{name} never occurred: {counts:?}");
            check_seeds(seed_count..seed_count + 20, &RunOptions::default(), &mut counts);
            seed_count += 20;
        }
    }
}

#[test]
fn restore_the_committed_state_from_the_archive() {
    let mut counts = BTreeMap::new();
    check_seeds(0..30, &RunOptions { has_archive: true, ..RunOptions::default() }, &mut counts);
    let get_count = |name: &str| counts.get(name).copied().unwrap_or(0);
    assert!(get_count("ArchiveRestored") > 150, "the faults starve the restores: {counts:?}");
    for name in
        ["ArchiveRefused", "ArchiveOutage", "ArchiveUndropped", "ArchiveTimeChecked", "ArchiveLatestChecked", "Moved"]
    {
        assert!(get_count(name) > 0, "{name} never occurred: {counts:?}");
    }
}

#[test]
fn replay_a_seed_exactly() {
    let options = RunOptions::default();
    run_seeds(100..104, &options, |seed, result| assert_eq!(Ok(result.unwrap()), run_seed(seed, &options)));
}

/// Returns the faults under which `bug` fails a large share of the seeds, so that no particular seed matters.
fn list_exposing_faults(bug: PlantedBug) -> Vec<Fault> {
    match bug {
        PlantedBug::NoFsync => vec![Fault::CrashGroup],
        PlantedBug::NoTermProbe | PlantedBug::StreamOfPendingCommits => vec![Fault::SplitGroup],
        PlantedBug::RecoveringReplicaVotes => vec![Fault::StaleMajority],
        PlantedBug::SingleStepSuspension => vec![Fault::SplitDuringSuspension],
        PlantedBug::NoRangeCheck | PlantedBug::NoMoveFence | PlantedBug::NoOutcomeRecord => vec![Fault::Pause],
        PlantedBug::ReusedCatalogIds | PlantedBug::NoHistoryCheck => vec![Fault::OverrideCatalog],
        PlantedBug::AppendWithoutSegment | PlantedBug::NoSegmentSync => vec![Fault::CrashAtSegmentStep],
        PlantedBug::NoIncarnationCheck => vec![Fault::ResumeReplacedNode],
        PlantedBug::NoCatalogCheckAfterOverride => vec![Fault::OverrideStores],
        PlantedBug::ExpiryOutsideSerialOrder | PlantedBug::ExpiryByLeaderClock => vec![Fault::ClockJump],
        PlantedBug::NoClaimConflict | PlantedBug::NoLeaseWait => vec![Fault::ClockJump],
        PlantedBug::OutcomeExpiryWithoutTrace => vec![Fault::AddStore],
    }
}

#[test]
fn detect_every_planted_bug() {
    for &bug in PlantedBug::ALL {
        let options = RunOptions { faults: list_exposing_faults(bug), planted_bug: Some(bug), ..RunOptions::default() };
        let seed = (0..MAX_SEARCH_SEED_COUNT).find(|seed| run_seed(*seed, &options).is_err());
        let seed = seed.unwrap_or_else(|| panic!("{MAX_SEARCH_SEED_COUNT} seeds pass with {options:?}"));
        let options = RunOptions { planted_bug: None, ..options };
        assert_eq!(run_seed(seed, &options).err(), None, "seed {seed} also fails without {bug:?}: {options:?}");
    }
}
