//! Decides how much data of moves a worker accepts. The order of priority is commits, catch-up, replica copies, moves.
//!
//! Commits and catch-up close the budget through the shard's write pressure. Replica copies use its window first.

use crate::host::ReplicaHost;
use hearthdb_base::ShardId;
use hearthdb_protocol::service::{BulkBudget, WritePressure};
use hearthdb_storage::{Pressure, SegmentId};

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

/// Imports fill 3/4 of `max_bytes` for as long as they run, so moves may use the next 1/16 while imports hold at least
/// 1/4. That also bounds what moves can take from imports.
fn has_memory_beside_imports(unwritten_bytes: u64, import_bytes: u64, max_bytes: u64) -> bool {
    import_bytes >= max_bytes / 4 && unwritten_bytes < max_bytes / 16 * 13
}

impl ReplicaHost {
    pub(super) fn is_bulk_window_open(&self, segment_bytes: u64) -> bool {
        let margin_bytes = self.settings.storage.min_free_disk_bytes / u64::from(self.settings.worker_count);
        self.bulk_window.is_open(segment_bytes, margin_bytes)
    }

    /// Returns the write pressure without the part that only imports cause.
    fn get_move_pressure(&self, shard: ShardId) -> WritePressure {
        let (pressure, engine) = (self.get_write_pressure(shard), &self.engine);
        let is_due_to_imports = pressure == WritePressure::Elevated
            && engine.get_pressure() == Pressure::Elevated
            && has_memory_beside_imports(
                engine.get_unwritten_bytes(),
                engine.get_unwritten_import_bytes(),
                engine.get_max_unwritten_bytes(),
            );
        if is_due_to_imports { self.replication.get_write_pressure(shard) } else { pressure }
    }

    /// With `is_congested`, requests queue for the worker's thread.
    pub fn get_bulk_budget(&self, shard: ShardId, is_congested: bool) -> BulkBudget {
        let pressure = self.get_move_pressure(shard);
        let pressure = if is_congested { pressure.max(WritePressure::Elevated) } else { pressure };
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
    use super::{BulkWindow, has_memory_beside_imports};

    #[test]
    fn leave_moves_a_share_of_the_memory_that_imports_have_filled() {
        for (unwritten_bytes, import_bytes, expected) in
            [(121, 121, true), (129, 40, true), (130, 130, false), (121, 39, false)]
        {
            let actual = has_memory_beside_imports(unwritten_bytes, import_bytes, 160);
            assert_eq!(actual, expected, "unwritten_bytes={unwritten_bytes} import_bytes={import_bytes}");
        }
    }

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
