//! The fixed seeds that every test run covers.

mod coverage;

use coverage::Coverage;
use hearthdb_base::planted_bug::PlantedBug;
use hearthdb_simulator::{COVERAGE_COUNTERS, Fault, RunOptions, run_seed, run_seeds};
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
    "ErasureCheckedOnHealthyStore",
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

#[test]
fn keep_every_promise_on_fixed_seeds() {
    let mut coverage = Coverage::check_first_seeds(100, RunOptions::default());
    assert!(coverage.counts["Committed"] > 10_000, "the faults starve the workload: {:?}", coverage.counts);
    coverage.require_events(Fault::VARIANTS.iter().map(|fault| format!("{fault:?}")));
    coverage.require_events(EXPECTED_EVENTS.iter().chain(COVERAGE_COUNTERS));
}

#[test]
fn restore_the_committed_state_from_the_archive() {
    let mut coverage = Coverage::check_first_seeds(30, RunOptions { has_archive: true, ..RunOptions::default() });
    assert!(coverage.counts["ArchiveRestored"] > 150, "the faults starve the restores: {:?}", coverage.counts);
    coverage.require_events([
        "ArchiveRefused:ClosedLog",
        "ArchiveCheckedAfterOverride",
        "ArchiveOutage",
        "ArchiveUndropped",
        "ArchiveTimeChecked",
        "ArchiveLatestChecked",
        "Moved",
    ]);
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
        PlantedBug::NoWakeUp => vec![Fault::Pause],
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
