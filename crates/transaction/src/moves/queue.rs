//! Admits the copies of moves in the order of their arrival, within a window of bytes and the bandwidth budget.
//!
//! A copy passes one queue at its source, for its target shard, and one at its target. It pays for its first segment
//! when it is admitted, so a move that has to wait holds no snapshot and has sent no data.

use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::bandwidth::{BandwidthBudget, TrafficClass};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

/// Per source worker and target shard.
const OUTGOING_WINDOW_BYTES: usize = 8 << 20;
/// Per target worker. It bounds the chunks in memory, and those that its followers have not stored yet.
const INCOMING_WINDOW_BYTES: usize = 16 << 20;
/// A copy counts as at least this much, which bounds the number of small ones.
const MIN_COPY_BYTES: usize = 32 << 10;
/// A larger copy has no more than this in flight.
const MAX_COPY_BYTES: usize = 4 << 20;
/// A copy that nobody has asked about for this long, because its source has failed, takes no room.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);
/// A waiting copy checks the queue after this long for each earlier one, up to `MAX_POLL_STEP_COUNT` times.
const POLL_STEP: Duration = Duration::from_millis(3);
const MAX_POLL_STEP_COUNT: usize = 32;

struct QueuedCopy {
    size_bytes: usize,
    last_active_at: Instant,
}

/// Both maps are by the order of arrival.
struct CopyQueue {
    window_bytes: usize,
    last_serial: u64,
    waiting: BTreeMap<u64, QueuedCopy>,
    admitted: BTreeMap<u64, QueuedCopy>,
}

impl CopyQueue {
    fn admit_copies(&mut self, budget: &BandwidthBudget, now: Instant) {
        let is_active = |copy: &QueuedCopy| now - copy.last_active_at < ACTIVITY_TIMEOUT;
        let mut used_bytes: usize =
            self.admitted.values().filter(|copy| is_active(copy)).map(|copy| copy.size_bytes).sum();
        while used_bytes < self.window_bytes
            && let Some((&serial, _)) = self.waiting.iter().find(|(_, copy)| is_active(copy))
            && budget.get_wait_deadline(TrafficClass::Move, now).is_none()
        {
            let copy = self.waiting.remove(&serial).expect("the copy is waiting");
            budget.charge_bytes(TrafficClass::Move, copy.size_bytes, now);
            used_bytes += copy.size_bytes;
            self.admitted.insert(serial, copy);
        }
    }
}

/// The queues of one worker, by target shard. `None` is the queue of incoming copies.
#[derive(Default)]
pub(crate) struct CopyQueues(RefCell<BTreeMap<Option<ShardId>, Weak<RefCell<CopyQueue>>>>);

impl CopyQueues {
    /// `target` is `None` for an incoming copy.
    pub(super) fn add_copy(&self, target: Option<ShardId>, estimated_bytes: u64, now: Instant) -> CopyTicket {
        let mut queues = self.0.borrow_mut();
        let queue = queues.get(&target).and_then(Weak::upgrade).unwrap_or_else(|| {
            let window_bytes = if target.is_some() { OUTGOING_WINDOW_BYTES } else { INCOMING_WINDOW_BYTES };
            let queue = CopyQueue { window_bytes, last_serial: 0, waiting: BTreeMap::new(), admitted: BTreeMap::new() };
            let queue = Rc::new(RefCell::new(queue));
            queues.retain(|_, other| other.strong_count() > 0);
            queues.insert(target, Rc::downgrade(&queue));
            queue
        });
        let size_bytes = estimated_bytes.clamp(MIN_COPY_BYTES as u64, MAX_COPY_BYTES as u64) as usize;
        let serial = queue.borrow().last_serial + 1;
        queue.borrow_mut().last_serial = serial;
        queue.borrow_mut().waiting.insert(serial, QueuedCopy { size_bytes, last_active_at: now });
        CopyTicket { queue, serial, prepaid_bytes: size_bytes, charged_bytes: 0 }
    }
}

/// A copy's position in a queue, and then its share of the window, until it is dropped.
pub(super) struct CopyTicket {
    queue: Rc<RefCell<CopyQueue>>,
    serial: u64,
    prepaid_bytes: usize,
    charged_bytes: usize,
}

impl CopyTicket {
    /// Returns `None` if the copy may handle a chunk now, and otherwise when to ask again.
    pub fn get_wait_deadline(&self, budget: &BandwidthBudget, now: Instant) -> Option<Instant> {
        let queue = &mut *self.queue.borrow_mut();
        if let Some(copy) = queue.waiting.get_mut(&self.serial) {
            copy.last_active_at = now;
            queue.admit_copies(budget, now);
        }
        let Some(copy) = queue.admitted.get_mut(&self.serial) else {
            let position = queue.waiting.range(..=self.serial).take(MAX_POLL_STEP_COUNT).count();
            return Some(now + POLL_STEP * position as u32);
        };
        copy.last_active_at = now;
        // A copy that was only underestimated finishes first, and the next one waits for the excess.
        if self.charged_bytes < MAX_COPY_BYTES { None } else { budget.get_wait_deadline(TrafficClass::Move, now) }
    }

    pub fn charge_chunk(&mut self, budget: &BandwidthBudget, chunk_bytes: usize, now: Instant) {
        let prepaid_bytes = self.prepaid_bytes.min(chunk_bytes);
        self.prepaid_bytes -= prepaid_bytes;
        self.charged_bytes += chunk_bytes;
        budget.charge_bytes(TrafficClass::Move, chunk_bytes - prepaid_bytes, now);
    }
}

impl Drop for CopyTicket {
    fn drop(&mut self) {
        let mut queue = self.queue.borrow_mut();
        queue.waiting.remove(&self.serial);
        queue.admitted.remove(&self.serial);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_admitted(tickets: &[CopyTicket], budget: &BandwidthBudget, now: Instant) -> Vec<bool> {
        // The last copy asks first, which must not let it overtake.
        let mut admitted: Vec<_> =
            tickets.iter().rev().map(|ticket| ticket.get_wait_deadline(budget, now).is_none()).collect();
        admitted.reverse();
        admitted
    }

    #[test]
    fn admit_in_order_within_the_window_of_each_target() {
        let (queues, budget, now) = (CopyQueues::default(), BandwidthBudget::default(), Instant::default());
        let mut tickets = Vec::from_iter((0..4).map(|_| queues.add_copy(Some(ShardId::CATALOG), u64::MAX, now)));
        assert_eq!(list_admitted(&tickets, &budget, now), [true, true, false, false]);
        assert_eq!(queues.add_copy(None, u64::MAX, now).get_wait_deadline(&budget, now), None);
        tickets.remove(0);
        assert_eq!(list_admitted(&tickets, &budget, now), [true, true, false]);
        assert_eq!(tickets[2].get_wait_deadline(&budget, now + ACTIVITY_TIMEOUT), None);
    }

    #[test]
    fn admit_at_the_rate_of_the_budget() {
        let (queues, budget, now) = (CopyQueues::default(), BandwidthBudget::default(), Instant::default());
        budget.set_rate(Some(1e6));
        let tickets = Vec::from_iter((0..3).map(|_| queues.add_copy(None, 1_000_000, now)));
        assert_eq!(list_admitted(&tickets, &budget, now), [true, false, false]);
        assert_eq!(list_admitted(&tickets, &budget, now + Duration::from_secs(1)), [true, true, false]);
    }
}
