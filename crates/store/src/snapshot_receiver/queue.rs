//! Decides which snapshot imports a node runs. Its workers share one disk, and therefore one queue.
//!
//! An import needs space beside the data that it replaces, and frees that data only at its end. If all shards imported
//! at once on a nearly full disk, none would end. So imports start in arrival order, each once its size fits in the free
//! space that the running ones have not reserved.

use hearthdb_base::{Instant, ShardId};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// More would only divide the same disk and network, and delay the first shard's recovery.
const MAX_RUNNING_IMPORT_COUNT: usize = 4;
/// A waiting shard keeps its position for this long after its last request, which covers a change of its leader.
const REQUEST_LIFETIME: Duration = Duration::from_secs(2);
/// A reservation outlasts its import by this long, until the measured free space reflects what the import wrote.
const MEASUREMENT_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Waiting { expiry_time: Instant },
    Running,
    Ended { expiry_time: Instant },
}

struct Reservation {
    shard: ShardId,
    size_bytes: u64,
    /// The least free space at which the import may start if it is the only one.
    min_bytes: u64,
    stage: Stage,
}

/// A shared handle. The reservations are in arrival order.
#[derive(Clone, Default)]
pub struct ImportQueue(Arc<Mutex<Vec<Reservation>>>);

impl std::fmt::Debug for ImportQueue {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ImportQueue")
    }
}

/// What an import needs.
#[derive(Clone, Copy)]
pub(super) struct SpaceRequest {
    /// The size of the sender's replica.
    pub size_bytes: u64,
    /// That size includes dead rows, which are not sent. So an import that has the disk to itself may try with less.
    pub min_bytes: u64,
}

impl ImportQueue {
    fn lock_reservations(&self) -> MutexGuard<'_, Vec<Reservation>> {
        self.0.lock().expect("no worker panics while it holds the lock")
    }

    /// Returns whether the import of `shard` may start now. Otherwise it waits, as long as the call is repeated.
    pub(super) fn request_turn(&self, shard: ShardId, request: SpaceRequest, spare_bytes: u64, now: Instant) -> bool {
        let mut reservations = self.lock_reservations();
        reservations.retain(|reservation| match reservation.stage {
            Stage::Waiting { expiry_time } | Stage::Ended { expiry_time } => now < expiry_time,
            Stage::Running => true,
        });
        let is_waiting = |reservation: &Reservation| matches!(reservation.stage, Stage::Waiting { .. });
        let SpaceRequest { size_bytes, min_bytes } = request;
        let own =
            Reservation { shard, size_bytes, min_bytes, stage: Stage::Waiting { expiry_time: now + REQUEST_LIFETIME } };
        let own_index = reservations.iter().position(|other| other.shard == shard && is_waiting(other));
        let own_index = own_index.unwrap_or(reservations.len());
        match reservations.get_mut(own_index) {
            Some(previous) => *previous = own,
            None => reservations.push(own),
        }

        let mut running_count = reservations.iter().filter(|other| other.stage == Stage::Running).count();
        let mut reserved_bytes: u64 =
            reservations.iter().filter(|other| !is_waiting(other)).map(|other| other.size_bytes).sum();
        // The earlier requests take their turn and their space first. One that could not start even alone delays nobody.
        for (index, waiting) in reservations[..=own_index].iter_mut().enumerate() {
            if !is_waiting(waiting) || waiting.min_bytes > spare_bytes {
                continue;
            }
            let has_space = reserved_bytes == 0 || reserved_bytes + waiting.size_bytes <= spare_bytes;
            if !has_space || running_count >= MAX_RUNNING_IMPORT_COUNT {
                return false;
            }
            if index == own_index {
                waiting.stage = Stage::Running;
                return true;
            }
            (running_count, reserved_bytes) = (running_count + 1, reserved_bytes + waiting.size_bytes);
        }
        false
    }

    /// Follows each successful `request_turn`, whatever the import's result.
    pub(super) fn end_turn(&self, shard: ShardId, now: Instant) {
        let mut reservations = self.lock_reservations();
        let running = reservations.iter_mut().find(|other| other.shard == shard && other.stage == Stage::Running);
        running.expect("the shard's import was running").stage = Stage::Ended { expiry_time: now + MEASUREMENT_DELAY };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_base::RegionId;

    fn get_shard(index: u32) -> ShardId {
        ShardId { region: RegionId(1), index, worker: 0 }
    }

    /// Returns the indexes into `sizes` of the requests that are admitted. A size of 0 sends no request.
    fn request_turns(queue: &ImportQueue, sizes: &[u64], spare_bytes: u64, time_ms: u64) -> Vec<u32> {
        let is_admitted = |&(index, size_bytes): &(u32, u64)| {
            let request = SpaceRequest { size_bytes, min_bytes: size_bytes / 2 };
            size_bytes > 0
                && queue.request_turn(get_shard(index), request, spare_bytes, Instant::from_micros(time_ms * 1000))
        };
        (0..).zip(sizes.iter().copied()).filter(is_admitted).map(|(index, _)| index).collect()
    }

    #[test]
    fn run_one_import_at_a_time_if_only_one_fits() {
        let queue = ImportQueue::default();
        assert_eq!(request_turns(&queue, &[80, 80, 10], 100, 0), [0]);
        queue.end_turn(get_shard(0), Instant::from_micros(0));
        assert_eq!(request_turns(&queue, &[0, 80, 10], 100, 1500), [0; 0]);
        assert_eq!(request_turns(&queue, &[0, 80, 10], 100, 2500), [1, 2]);
    }

    #[test]
    fn limit_the_running_imports_and_keep_the_arrival_order() {
        let queue = ImportQueue::default();
        assert_eq!(request_turns(&queue, &[1; 6], 100, 0), [0, 1, 2, 3]);
        queue.end_turn(get_shard(0), Instant::from_micros(0));
        assert_eq!(request_turns(&queue, &[0, 0, 0, 0, 0, 1], 100, 1000), [0; 0]);
        // The request of shard 4 has expired.
        assert_eq!(request_turns(&queue, &[0, 0, 0, 0, 0, 1], 100, 2500), [5]);
    }

    #[test]
    fn skip_an_import_that_cannot_fit() {
        assert_eq!(request_turns(&ImportQueue::default(), &[300, 150, 10], 100, 0), [1]);
    }
}
