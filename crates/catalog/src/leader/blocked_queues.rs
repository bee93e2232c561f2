//! Tells a queued move what the running ones of its pair of regions have learned, if they keep all its slots.

use super::state::RegionPair;
use hearthdb_base::Instant;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Rejection;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// One stalled shard does not block a queue whose other moves finish more often than this.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(2);
/// Longer than the backoff and the next attempt of a blocked move.
const REPORT_LIFETIME: Duration = Duration::from_secs(20);

struct Blockage {
    start_time: Instant,
    report_time: Instant,
    reason: String,
}

/// The pairs whose target has been reported as unreachable or full since their last successful move.
#[derive(Default)]
pub struct BlockedQueues(FxHashMap<RegionPair, Blockage>);

impl BlockedQueues {
    /// Ignores a `cause` that concerns only one database.
    pub fn record_blocked_move(&mut self, regions: RegionPair, cause: &Rejection, now: Instant) {
        if cause.code == ErrorCode::FailedToSatisfyReadPreference.get_number() {
            let start_time = self.find_blockage(regions, now).map_or(now, |blockage| blockage.start_time);
            self.0.insert(regions, Blockage { start_time, report_time: now, reason: cause.message.clone() });
        }
    }

    pub fn record_successful_move(&mut self, regions: RegionPair) {
        self.0.remove(&regions);
    }

    /// Returns the source's last report, if the running moves of `regions` are blocked.
    pub fn find_reason(&self, regions: RegionPair, now: Instant) -> Option<&str> {
        let blockage = self.find_blockage(regions, now)?;
        (now - blockage.start_time >= MIN_BLOCKED_DURATION).then_some(&blockage.reason)
    }

    fn find_blockage(&self, regions: RegionPair, now: Instant) -> Option<&Blockage> {
        self.0.get(&regions).filter(|blockage| now - blockage.report_time < REPORT_LIFETIME)
    }
}
