//! Chooses the database of each transaction: by a Zipf distribution over all databases, or over a sliding window.
//!
//! The window advances with the number of transactions, not with time, so a visit has the same mean length at every
//! rate. It wraps around, so users return.

use crate::RunArguments;
use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand_distr::Zipf;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A prime above any database count, so that multiplication permutes the Zipf ranks.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

pub struct DatabaseDistribution {
    database_count: usize,
    pub active_count: usize,
    ranks: Zipf<f64>,
    transactions_per_visit: usize,
    transaction_count: AtomicUsize,
}

impl DatabaseDistribution {
    pub fn new(arguments: &RunArguments, database_count: usize) -> Result<Self> {
        let active_count = arguments.active_databases.unwrap_or(database_count);
        ensure!(
            active_count <= database_count,
            "--active-databases {active_count} exceeds the {database_count} databases of the steady load"
        );
        let ranks = Zipf::new(active_count as f64, arguments.zipf_exponent);
        Ok(Self {
            database_count,
            active_count,
            ranks: ranks.with_context(|| format!("invalid --zipf-exponent {}", arguments.zipf_exponent))?,
            transactions_per_visit: arguments.transactions_per_visit,
            transaction_count: AtomicUsize::new(0),
        })
    }

    /// Counts one transaction, and returns the start of its window.
    pub fn advance_window(&self) -> usize {
        if self.active_count == self.database_count {
            return 0;
        }
        self.transaction_count.fetch_add(1, Ordering::Relaxed) / self.transactions_per_visit
    }

    pub fn sample_index(&self, window_start: usize, random: &mut impl Rng) -> usize {
        let position = window_start as u64 + random.sample(self.ranks) as u64;
        let database_count = self.database_count as u64;
        (position % database_count * RANK_MULTIPLIER % database_count) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::arguments::get_default_arguments;
    use rand::{SeedableRng, rngs::StdRng};
    use std::collections::BTreeSet;

    #[test]
    fn replace_one_active_database_per_visit() {
        let (active_databases, transactions_per_visit) = (Some(4), 500);
        let arguments =
            RunArguments { active_databases, transactions_per_visit, zipf_exponent: 0.0, ..get_default_arguments() };
        let distribution = DatabaseDistribution::new(&arguments, 10).unwrap();
        let mut random = StdRng::seed_from_u64(0);
        let mut draw_index = |_| distribution.sample_index(distribution.advance_window(), &mut random);
        let windows = Vec::from_iter((0..=10).map(|_| BTreeSet::from_iter((0..500).map(&mut draw_index))));
        for pair in windows.windows(2) {
            assert_eq!((pair[0].len(), pair[0].intersection(&pair[1]).count()), (4, 3));
        }
        assert_eq!(windows[0], windows[10]);
        assert_eq!(BTreeSet::from_iter(windows.into_iter().flatten()).len(), 10);
        assert!(DatabaseDistribution::new(&arguments, 3).is_err());
    }
}
