//! Remembers the keys on which holders have deadlocked.
//!
//! One of those holders fails after an acknowledged write, which an object mapper cannot retry. So transactions that
//! need any of these keys at their first writes get priority one at a time. Other keys keep their concurrency.

use super::AccessSet;
use crate::state::read_set::ReadSet;
use hearthdb_base::Instant;
use std::time::Duration;

/// Counts from the latest deadlock.
const RETENTION: Duration = Duration::from_secs(60);
/// Deadlocks on this many ranges rarely repeat, so the set starts again.
const MAX_RANGE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct DeadlockKeys {
    keys: ReadSet,
    expires_at: Instant,
}

impl DeadlockKeys {
    /// `access_set` is that of the statement that has closed a cycle of waits.
    pub fn add_access_set(&mut self, access_set: &AccessSet, now: Instant) {
        if self.keys.iter().len() >= MAX_RANGE_COUNT {
            self.keys = ReadSet::default();
        }
        self.keys.merge_with(access_set.get_reads().iter());
        self.expires_at = now + RETENTION;
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        self.expires_at <= now
    }

    pub fn overlaps_access_set(&self, access_set: &AccessSet) -> bool {
        self.keys.overlaps_reads(access_set.get_reads())
    }
}
