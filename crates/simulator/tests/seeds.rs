//! The fixed seeds that every test run covers.

use hearthdb_simulator::{run_seed, run_seeds};

#[test]
fn keep_every_promise_on_fixed_seeds() {
    let (mut failures, mut commit_count) = (Vec::new(), 0);
    run_seeds(0..100, |seed, result| match result {
        Ok(report) => commit_count += report.counts.get("Committed").unwrap_or(&0),
        Err(problem) => failures.push((seed, problem)),
    });
    assert_eq!(failures, []);
    assert!(commit_count > 10_000, "the faults starve the workload: commit_count={commit_count}");
}

#[test]
fn replay_a_seed_exactly() {
    for seed in 100..104 {
        assert_eq!(run_seed(seed).unwrap(), std::thread::spawn(move || run_seed(seed)).join().unwrap().unwrap());
    }
}
