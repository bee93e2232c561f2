//! Queues by user the requests that no store admits: control commands, listings, and the commands that a front answers.
//!
//! # Invariants
//! - The permits of one queue add up to at most its capacity, unless there is only one.
//! - A permit lasts until the catalog has answered, so a timeout of its request frees no capacity.
//! - The requests of one queue take at most a quarter of the worker's time, apart from a burst.
//! - Each waiter belongs to a connection's request in progress, so `max_connections` bounds their number.

use crate::commands::arguments::Arguments;
use crate::commands::parser::Command;
use hearthdb_base::Instant;
use hearthdb_protocol::catalog::UserId;
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// A request delays its queue by this multiple of the time for which it has occupied the worker.
const TIME_FACTOR: u32 = 4;
/// An idle queue may be this far behind, which allows a burst of 50 ms.
const MAX_CREDIT: Duration = Duration::from_millis(200);
/// A longer duration is probably that of a paused process.
const MAX_CHARGED_DURATION: Duration = Duration::from_millis(100);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A bulk command counts as at least one item for this many bytes, because one user can have 1,000 roles.
const BULK_ITEM_BYTES: usize = 512;
/// Covers the batches of the command line.
const MAX_SMALL_MOVE_AMOUNT: usize = 1024;
/// The amount of a page with several names, which can have 2 MiB. That of one name is 1.
pub const FULL_PAGE_AMOUNT: usize = 64;

/// The queues of a user are independent, so that its own bulk commands do not delay its revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum QueueKind {
    /// Limits only the time of the commands that have no other queue.
    Other,
    /// Counts changes of existing users. Each can add 70 KB to the control feed, which every revocation awaits.
    UserChange,
    /// Counts the items of the bulk commands that await only the catalog.
    Bulk,
    /// Counts the items of the `moveDatabases` that await their moves, which can take any time.
    LargeMove,
    /// The same for commands of at most `MAX_SMALL_MOVE_AMOUNT` items, so that they do not await the moves of larger ones.
    SmallMove,
    /// Counts the pages of listings.
    Page,
}

impl QueueKind {
    /// Returns the queue of `command`, and its amount there.
    pub fn classify_command(command: &Command<'_>) -> (Self, usize) {
        match command.name {
            "updateUser" | "dropUser" | "grantRolesToUser" | "revokeRolesFromUser" => (Self::UserChange, 1),
            "createDatabases" | "moveDatabases" | "createUsers" => {
                let items = command.body.get_array(command.name).into_iter().flatten();
                let item_count = items.take(Self::Bulk.get_capacity()).count();
                let amount = item_count.max(command.body.as_bytes().len() / BULK_ITEM_BYTES);
                let awaits_moves = command.name == "moveDatabases"
                    && !matches!(Arguments(&command.body).get_optional("wait"), Ok(Some(false)));
                match awaits_moves {
                    false => (Self::Bulk, amount),
                    true if amount <= MAX_SMALL_MOVE_AMOUNT => (Self::SmallMove, amount),
                    true => (Self::LargeMove, amount),
                }
            }
            _ => (Self::Other, 0),
        }
    }

    fn get_capacity(self) -> usize {
        match self {
            Self::Other => usize::MAX,
            Self::UserChange => 128,
            // Together they stay below half of a worker's 131,072 calls to the catalog.
            Self::Bulk | Self::LargeMove => 30_000,
            Self::SmallMove => 4 * MAX_SMALL_MOVE_AMOUNT,
            Self::Page => 16 * FULL_PAGE_AMOUNT,
        }
    }
}

pub type QueueId = (UserId, QueueKind);
pub type WaiterId = (QueueId, u64);

/// Returns its amount to the queue when dropped.
pub struct Permit {
    pub queue: QueueId,
    usage: Rc<Cell<usize>>,
    amount: usize,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.usage.update(|usage| usage - self.amount);
    }
}

#[derive(Default)]
struct Queue {
    usage: Rc<Cell<usize>>,
    /// No request starts before this time.
    ready_time: Instant,
}

pub struct UserQueues<T> {
    queues: FxHashMap<QueueId, Queue>,
    /// Each has the amount of its permit.
    waiters: BTreeMap<WaiterId, (usize, T)>,
    waiter_count: u64,
    next_sweep_time: Instant,
}

impl<T> Default for UserQueues<T> {
    fn default() -> Self {
        Self {
            queues: FxHashMap::default(),
            waiters: BTreeMap::new(),
            waiter_count: 0,
            next_sweep_time: Instant::default(),
        }
    }
}

impl<T> UserQueues<T> {
    /// Returns `None` if the request must be passed to `add_waiter`.
    pub fn try_acquire(&mut self, now: Instant, id: QueueId, amount: usize) -> Option<Permit> {
        let has_waiters = self.waiters.range((id, 0)..=(id, u64::MAX)).next().is_some();
        let can_start = !has_waiters && self.find_start_time(id, amount).is_some_and(|time| time <= now);
        can_start.then(|| self.create_permit(id, amount))
    }

    pub fn add_waiter(&mut self, id: QueueId, amount: usize, waiter: T) -> WaiterId {
        self.waiter_count += 1;
        self.waiters.insert((id, self.waiter_count), (amount, waiter));
        (id, self.waiter_count)
    }

    pub fn remove_waiter(&mut self, id: WaiterId) -> Option<T> {
        self.waiters.remove(&id).map(|(_, waiter)| waiter)
    }

    /// Removes the first waiter of each queue that can start one.
    pub fn poll_waiters(&mut self, now: Instant) -> Vec<(T, Permit)> {
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + SWEEP_INTERVAL;
            self.queues.retain(|_, queue| queue.usage.get() > 0 || now < queue.ready_time + MAX_CREDIT);
        }
        let ready_ids = Vec::from_iter(self.iterate_start_times().filter(|(_, time)| *time <= now).map(|(id, _)| id));
        let start_waiter = |id: WaiterId| {
            let (amount, waiter) = self.waiters.remove(&id).expect("the id is that of a waiter");
            (waiter, self.create_permit(id.0, amount))
        };
        ready_ids.into_iter().map(start_waiter).collect()
    }

    /// Returns when `poll_waiters` next has a result, unless a permit is dropped earlier.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.iterate_start_times().map(|(_, time)| time).min()
    }

    /// Records that a request of the queue has occupied the worker between the two times.
    pub fn charge_time(&mut self, id: QueueId, start_time: Instant, end_time: Instant) {
        let queue = self.queues.entry(id).or_default();
        let unused_credit = (start_time - queue.ready_time).saturating_sub(MAX_CREDIT);
        queue.ready_time =
            queue.ready_time + unused_credit + (end_time - start_time).min(MAX_CHARGED_DURATION) * TIME_FACTOR;
    }

    /// Returns `None` while the queue has no capacity for `amount`.
    fn find_start_time(&self, id: QueueId, amount: usize) -> Option<Instant> {
        let Some(queue) = self.queues.get(&id) else { return Some(Instant::default()) };
        let usage = queue.usage.get();
        (usage == 0 || usage + amount <= id.1.get_capacity()).then_some(queue.ready_time)
    }

    /// Returns the first waiter of each queue that has capacity for it.
    fn iterate_start_times(&self) -> impl Iterator<Item = (WaiterId, Instant)> {
        let find_next_queue = |((id, _), _): &(&WaiterId, _)| self.waiters.range((*id, u64::MAX)..).next();
        std::iter::successors(self.waiters.first_key_value(), find_next_queue)
            .filter_map(|(id, (amount, _))| Some((*id, self.find_start_time(id.0, *amount)?)))
    }

    fn create_permit(&mut self, id: QueueId, amount: usize) -> Permit {
        let usage = self.queues.entry(id).or_default().usage.clone();
        usage.update(|usage| usage + amount);
        Permit { queue: id, usage, amount }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BULK: QueueId = (UserId(1), QueueKind::Bulk);

    #[test]
    fn start_waiters_in_order_as_permits_end() {
        let (mut queues, now) = (UserQueues::default(), Instant::default());
        let permit = queues.try_acquire(now, BULK, 25_000).unwrap();
        assert!(queues.try_acquire(now, BULK, 100_000).is_none());
        let ids = [100_000, 1, 2].map(|amount| queues.add_waiter(BULK, amount, amount));
        assert!(queues.try_acquire(now, BULK, 1).is_none());
        assert!(queues.try_acquire(now, (UserId(2), QueueKind::Bulk), 30_000).is_some());
        assert!(queues.try_acquire(now, (UserId(1), QueueKind::UserChange), 1).is_some());
        assert!(queues.poll_waiters(now).is_empty() && queues.get_deadline().is_none());

        drop(permit);
        let started = queues.poll_waiters(now);
        assert!(matches!(started[..], [(100_000, _)]) && queues.poll_waiters(now).is_empty());
        drop(started);
        assert_eq!(queues.remove_waiter(ids[1]), Some(1));
        assert!(matches!(queues.poll_waiters(now)[..], [(2, _)]));
        assert!(queues.poll_waiters(now + SWEEP_INTERVAL).is_empty() && queues.queues.is_empty());
    }

    #[test]
    fn give_a_queue_a_quarter_of_the_time_after_its_burst() {
        let (mut queues, start_time) = (UserQueues::default(), Instant::default() + Duration::from_secs(100));
        (0..1000).for_each(|_| _ = queues.add_waiter(BULK, 1, ()));
        let (mut now, mut started_count) = (start_time, 0);
        while now < start_time + Duration::from_secs(4) {
            assert_eq!(queues.poll_waiters(now).len(), 1);
            let end_time = now + Duration::from_millis(10);
            queues.charge_time(BULK, now, end_time);
            (now, started_count) = (end_time.max(queues.get_deadline().unwrap()), started_count + 1);
        }
        assert_eq!(started_count, 105);
    }
}
