//! Chooses the keyspaces whose deltas a checkpoint merges.
//!
//! Segments hold tables in the order of their keyspaces. Each checkpoint merges the deltas of the next contiguous range of
//! keyspaces, so it reads one contiguous part of each recent segment, all checkpoints have about the same work, and
//! a segment of deltas is empty after one rotation. The state is not stored: after a restart, the remaining deltas are
//! merged with their keyspace's next ones, or when their segment is collected.

use crate::KeyspaceId;
use crate::resources::Sizes;

/// More would write fewer bytes, and leave more tables for a read to search.
const CHECKPOINTS_PER_ROTATION: usize = 4;

#[derive(Clone, Default)]
pub(super) struct DeltaRotation {
    /// The keyspaces that got a delta since the rotation last passed them, in ascending order.
    waiting_keyspaces: Vec<KeyspaceId>,
    next_keyspace_id: u64,
}

impl DeltaRotation {
    /// Adds `changed_keyspaces`, and removes and returns the next share of all that wait, in ascending order.
    pub fn take_due_keyspaces(
        &mut self,
        changed_keyspaces: impl IntoIterator<Item = KeyspaceId>,
        sizes: &Sizes,
    ) -> Vec<KeyspaceId> {
        let waiting = &mut self.waiting_keyspaces;
        waiting.extend(changed_keyspaces);
        waiting.sort_unstable();
        waiting.dedup();
        // Merging so few costs less than a segment of their own would.
        let min_due_count = sizes.table_bytes >> 13;
        let due_count = waiting.len().div_ceil(CHECKPOINTS_PER_ROTATION).max(min_due_count).min(waiting.len());
        let start = waiting.partition_point(|keyspace| keyspace.0 < self.next_keyspace_id);
        let tail: Vec<_> = waiting.drain(start..waiting.len().min(start + due_count)).collect();
        let mut due_keyspaces: Vec<_> = waiting.drain(..due_count - tail.len()).collect();
        if let Some(last_keyspace) = due_keyspaces.last().or(tail.last()) {
            self.next_keyspace_id = last_keyspace.0.wrapping_add(1);
        }
        due_keyspaces.extend(tail);
        due_keyspaces
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rotation_passes_every_keyspace_in_contiguous_shares() {
        let (mut rotation, sizes) = (DeltaRotation::default(), Sizes::for_standard_tables());
        for start in [0, 250, 500, 750, 0] {
            let due_keyspaces = rotation.take_due_keyspaces((0..1000).rev().map(KeyspaceId), &sizes);
            assert_eq!(due_keyspaces, Vec::from_iter((start..start + 250).map(KeyspaceId)));
        }
        let mut due_keyspaces = Vec::from_iter((0..10).flat_map(|_| rotation.take_due_keyspaces([], &sizes)));
        due_keyspaces.sort();
        assert_eq!(due_keyspaces, Vec::from_iter((250..1000).map(KeyspaceId)));
    }
}
