//! Requires events of a set of seeds, without depending on which seeds have them.
//!
//! Any change of a node changes the course of every seed, so a fixed set of seeds misses a rare event on some commits.

use hearthdb_simulator::{RunOptions, run_seeds};
use std::collections::BTreeMap;
use std::ops::Range;

/// The search ends once every event has occurred, so this limit costs time only if the test fails. It misses an event
/// that 1% of all seeds have on one commit in 20,000.
const MAX_SEED_COUNT: u64 = 1000;
const BATCH_SEED_COUNT: u64 = 20;

/// The events of consecutive seeds from 0, all of which have passed.
pub struct Coverage {
    options: RunOptions,
    seed_count: u64,
    pub counts: BTreeMap<String, u64>,
}

impl Coverage {
    /// Panics unless the first `seed_count` seeds pass.
    pub fn check_first_seeds(seed_count: u64, options: RunOptions) -> Self {
        let mut coverage = Self { options, seed_count, counts: BTreeMap::new() };
        coverage.check_seeds(0..seed_count);
        coverage
    }

    /// Checks further seeds until each of `event_names` has occurred. Panics after `MAX_SEED_COUNT` seeds.
    pub fn require_events(&mut self, event_names: impl IntoIterator<Item = impl AsRef<str>>) {
        for name in event_names {
            let name = name.as_ref();
            while self.counts.get(name).is_none_or(|count| *count == 0) {
                let Self { seed_count, ref counts, .. } = *self;
                assert!(seed_count < MAX_SEED_COUNT, "{name} never occurred in {seed_count} seeds: {counts:?}");
                self.seed_count += BATCH_SEED_COUNT;
                self.check_seeds(seed_count..self.seed_count);
            }
        }
    }

    fn check_seeds(&mut self, seeds: Range<u64>) {
        let (counts, mut failures) = (&mut self.counts, Vec::new());
        run_seeds(seeds, &self.options, |seed, result| match result {
            Ok(report) => report.counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count),
            Err(problem) => failures.push((seed, problem)),
        });
        assert_eq!(failures, []);
    }
}
