//! Detects the map versions that fronts have and placement has lost, as after a restore of all its disks.

use hearthdb_base::Instant;
use std::collections::BTreeMap;
use std::time::Duration;

/// A deposed placement leader confirms its outdated map for less than this, because it steps down without a quorum.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(3);

/// Applies to one version of the store's map.
#[derive(Default)]
pub(crate) struct LostVersions {
    /// The higher versions that requests have named, each with the first confirmation of the store's map since then.
    first_confirmation_times: BTreeMap<u64, Option<Instant>>,
    last_confirmation_time: Instant,
}

impl LostVersions {
    /// Records a `version` above that of the store's map. Returns whether placement has lost it.
    pub(crate) fn check_version(&mut self, version: u64) -> bool {
        let first_time = self.first_confirmation_times.entry(version).or_default();
        first_time.is_some_and(|time| self.last_confirmation_time - time >= CONFIRMATION_PERIOD)
    }

    pub(crate) fn record_confirmation(&mut self, now: Instant) {
        self.last_confirmation_time = now;
        for time in self.first_confirmation_times.values_mut() {
            time.get_or_insert(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_a_version_that_precedes_a_whole_period_of_confirmations() {
        let (mut versions, start) = (LostVersions::default(), Instant::default());
        versions.record_confirmation(start);
        assert!(!versions.check_version(9));
        versions.record_confirmation(start + 2 * CONFIRMATION_PERIOD);
        assert!(!versions.check_version(9));
        assert!(!versions.check_version(8));
        versions.record_confirmation(start + 3 * CONFIRMATION_PERIOD);
        assert_eq!([9, 8, 7].map(|version| versions.check_version(version)), [true, false, false]);
    }
}
