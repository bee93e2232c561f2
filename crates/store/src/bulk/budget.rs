//! Decides how much data of moves a worker accepts. The order of priority is commits, catch-up, replica copies, moves.
//!
//! Commits and catch-up close the budget through the shard's write pressure. Replica copies use its window first.

use crate::host::ReplicaHost;
use hearthdb_base::ShardId;
use hearthdb_protocol::service::{BulkBudget, WritePressure};
use hearthdb_storage::SegmentId;

/// At 15 ms for a sync on all replicas, this carries 500 MB/s.
const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// A follower reports low space only when it has received the data, so its margin must hold all that is in flight by then,
/// from the workers of several stores.
const MARGIN_DIVISOR: u64 = 16;

/// The bulk data that one worker has accepted and its followers have not stored yet.
#[derive(Default)]
pub(crate) struct BulkWindow {
    /// The segments that are being encoded, wait for their upload, or are being uploaded.
    pub(super) segment_bytes: u64,
    /// The unacknowledged chunks of replica copies.
    pub copy_bytes: u64,
    /// The segments that this worker has received, until their writes have ended.
    pub(super) unwritten_segments: Vec<(ShardId, SegmentId)>,
}

impl BulkWindow {
    /// Returns whether a segment may follow `segment_bytes` of others. One always may, so that moves never starve.
    fn is_open(&self, segment_bytes: u64, margin_bytes: u64) -> bool {
        segment_bytes == 0 || segment_bytes + self.copy_bytes < MAX_WINDOW_BYTES.min(margin_bytes / MARGIN_DIVISOR)
    }
}

impl ReplicaHost {
    pub(super) fn is_bulk_window_open(&self, segment_bytes: u64) -> bool {
        let margin_bytes = self.settings.storage.min_free_disk_bytes / u64::from(self.settings.worker_count);
        self.bulk_window.is_open(segment_bytes, margin_bytes)
    }

    pub fn get_bulk_budget(&self, shard: ShardId, pressure: WritePressure) -> BulkBudget {
        match (pressure, self.replication.get_move_capacity(shard)) {
            (WritePressure::DiskFull, _) | (_, BulkBudget::NoDiskSpace) => BulkBudget::NoDiskSpace,
            (WritePressure::None, capacity) if self.is_bulk_window_open(self.bulk_window.segment_bytes) => capacity,
            _ => BulkBudget::Exhausted,
        }
    }

    /// Returns the size of the segments that count as appended, but that a measurement of free space may not see yet.
    pub fn count_unwritten_segment_bytes(&mut self) -> u64 {
        let segments = &mut self.bulk_window.unwritten_segments;
        segments.retain(|(shard, id)| {
            self.replicas.contains_key(shard) && self.engine.is_writing_segment(*shard, id.number)
        });
        segments.iter().map(|(_, id)| id.size_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::BulkWindow;

    #[test]
    fn limit_the_unacknowledged_bulk_data_by_the_disk_margin() {
        for (segment_kib, copy_kib, margin_mib, expected) in [
            (512, 0, 16, true),
            (1024, 0, 16, false),
            (512, 512, 16, false),
            (1024, 0, 256, true),
            (8191, 0, 1024, true),
            (8192, 0, 1024, false),
            (0, 8192, 16, true),
        ] {
            let window =
                BulkWindow { segment_bytes: segment_kib << 10, copy_bytes: copy_kib << 10, ..Default::default() };
            assert_eq!(
                window.is_open(window.segment_bytes, margin_mib << 20),
                expected,
                "segment_kib={segment_kib} copy_kib={copy_kib} margin_mib={margin_mib}"
            );
        }
    }
}
