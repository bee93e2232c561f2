//! Lets the moves from one worker to one region copy their snapshots a few at a time, in the order of their arrival.
//!
//! A queued move holds no snapshot and has sent nothing. The number of copies follows the window, so that on a slow
//! link each of them finishes within its timeouts.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

/// A large database then does not delay all others.
const MIN_COPY_COUNT: usize = 2;
const WINDOW_BYTES_PER_COPY: usize = 1 << 20;
/// Bounds the cost of `count_blocking_copies`.
const MAX_COUNTED_MOVES: usize = 50;

#[derive(Clone, Default)]
pub(crate) struct MoveQueue(Rc<RefCell<BTreeSet<u64>>>);

/// A move leaves the queue when this is dropped.
pub(super) struct QueuePosition {
    queue: MoveQueue,
    serial: u64,
}

impl MoveQueue {
    pub(super) fn add_move(&self) -> QueuePosition {
        let serial = self.0.borrow().last().map_or(0, |serial| serial + 1);
        self.0.borrow_mut().insert(serial);
        QueuePosition { queue: self.clone(), serial }
    }
}

impl QueuePosition {
    /// Returns how many moves must finish their copies before this one starts, up to `MAX_COUNTED_MOVES`.
    pub fn count_blocking_copies(&self, window_bytes: usize) -> usize {
        let copy_count = MIN_COPY_COUNT + window_bytes / WINDOW_BYTES_PER_COPY;
        self.queue.0.borrow().range(..=self.serial).skip(copy_count).take(MAX_COUNTED_MOVES).count()
    }

    pub fn count_earlier_moves(&self) -> usize {
        self.queue.0.borrow().range(..self.serial).count()
    }
}

impl Drop for QueuePosition {
    fn drop(&mut self) {
        self.queue.0.borrow_mut().remove(&self.serial);
    }
}
