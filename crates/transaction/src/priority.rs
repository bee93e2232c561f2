//! Decides who goes first on the contended keys of one database. Performs no I/O and reads no clock.
//!
//! A transaction gets *priority* in one of two ways. A retry gets it before its snapshot, on the ranges on which it has
//! lost (`retry_queue`). A transaction with `Statement::needs_early_conflicts` gets it at its first write, on its whole
//! `AccessSet`, and is then a *holder*. Either way, commits and other holders that would make it fail wait for it.
//!
//! Priority is not a lock. It expires, and every commit is still validated, so no result depends on this module.
//!
//! # Invariants
//! - A holder's priority ends `MAX_IDLE_DURATION` after its latest reply, and at most `MAX_HOLD_DURATION` after it
//!   has started to delay another task.
//! - A holder's commit waits for no priority. Its statement waits for no holder that waits for it, and for no waiter.
//! - A first write waits behind the earlier waiters that it overlaps, and behind all overdue ones.
//!   The holders that delay a waiter therefore run out, whatever keys they use.
//! - No retry gets a slot on a range that a holder uses, and no holder starts to use a range whose slot another has.

mod access_set;
mod deadlocks;
mod retry_queue;

pub(crate) use access_set::{AccessSet, StatementKind};

use crate::state::write_set::WriteSet;
use crate::task::TaskId;
use deadlocks::DeadlockKeys;
use hearthdb_base::Instant;
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::service::ProposalId;
use retry_queue::RetryQueues;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// The longest delay that one stalled client can cause.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(250);
/// The longest delay that a client can cause by sending statements. It then waits behind those that it has delayed.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(1);
/// Further first writes wait. Each statement of a holder, and each commit, is compared with all holders.
const MAX_HOLDER_COUNT: usize = 512;
/// A waiter that has been overtaken this often, or has waited for `MAX_HOLD_DURATION`, is overdue.
const MAX_OVERTAKEN_COUNT: usize = 4;

struct Holder {
    session: SessionKey,
    access_set: Rc<AccessSet>,
    /// The holder has delayed no other task before this time.
    uncontended_at: Instant,
    /// The request that the leader is working on. The client is not idle meanwhile.
    task: Option<TaskId>,
    replied_at: Instant,
    /// The holder for which `task` waits.
    blocker: Option<SessionKey>,
}

impl Holder {
    fn get_expiry(&self) -> Instant {
        let deadline = self.uncontended_at + MAX_HOLD_DURATION;
        if self.task.is_some() { deadline } else { deadline.min(self.replied_at + MAX_IDLE_DURATION) }
    }
}

/// A statement that waits for priority, or a commit that waits for a holder.
struct Waiter {
    access_set: Rc<AccessSet>,
    started_at: Instant,
    /// How often a later task has got priority on its keys.
    overtaken_count: usize,
}

impl Waiter {
    fn new(access_set: Rc<AccessSet>, now: Instant) -> Self {
        Self { access_set, started_at: now, overtaken_count: 0 }
    }

    /// The waiter may be a commit that deletes a document of a commutative update.
    fn is_delayed_by(&self, access_set: &AccessSet) -> bool {
        access_set.conflicts_with(&self.access_set) || access_set.shares_written_key(&self.access_set)
    }

    fn is_overdue(&self, now: Instant) -> bool {
        self.overtaken_count >= MAX_OVERTAKEN_COUNT || now - self.started_at >= MAX_HOLD_DURATION
    }
}

#[derive(Default)]
pub(crate) struct Priorities {
    pub retries: RetryQueues,
    holders: Vec<Holder>,
    waiters: BTreeMap<TaskId, Waiter>,
    deadlock_keys: Option<Box<DeadlockKeys>>,
    /// A holder or a waiter has left, or a holder has started to wait for another.
    has_changed: bool,
}

impl Priorities {
    pub fn is_empty(&self) -> bool {
        self.retries.is_empty() && self.holders.is_empty()
    }

    pub fn has_deadlock_keys(&self) -> bool {
        self.deadlock_keys.is_some()
    }

    fn is_holder(&self, session: SessionKey) -> bool {
        self.find_holder(session).is_some()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.holders.iter().map(Holder::get_expiry).chain(self.retries.get_deadline()).min()
    }

    /// Returns what the statement of `task` has requested, while it waits.
    pub fn get_awaited_access_set(&self, task: TaskId) -> Option<Rc<AccessSet>> {
        self.waiters.get(&task).map(|waiter| waiter.access_set.clone())
    }

    /// Returns the holders that write a key which `access_set` reads.
    pub fn list_overwriting_holders(&self, access_set: &AccessSet) -> impl Iterator<Item = SessionKey> {
        let holders = self.holders.iter().filter(|holder| access_set.is_overwritten_by(&holder.access_set));
        holders.map(|holder| holder.session)
    }

    /// Gives the session priority on `access_set`, which includes the earlier one. Returns false if `task` must wait.
    pub fn try_acquire(&mut self, task: TaskId, session: SessionKey, access_set: Rc<AccessSet>, now: Instant) -> bool {
        let index = self.holders.iter().position(|holder| holder.session == session);
        if let Some(index) = index
            && now - self.holders[index].uncontended_at >= MAX_IDLE_DURATION
            && !self.may_delay_others(task, &self.holders[index].access_set)
        {
            self.holders[index].uncontended_at = now;
        }
        let is_delayed = match index {
            Some(index) => self.should_delay_holder(task, index, &access_set, now),
            None => self.should_delay_first_write(task, session, &access_set, now),
        };
        if is_delayed {
            let waiter = self.waiters.entry(task).or_insert_with(|| Waiter::new(access_set.clone(), now));
            waiter.access_set = access_set;
            return false;
        }
        self.remove_waiter(task);
        let held = index.map(|index| &self.holders[index].access_set);
        for (_, waiter) in self.waiters.range_mut(..task) {
            let is_overtaken =
                waiter.is_delayed_by(&access_set) && !held.is_some_and(|held| waiter.is_delayed_by(held));
            waiter.overtaken_count += usize::from(is_overtaken);
            self.has_changed |= waiter.overtaken_count == MAX_OVERTAKEN_COUNT && !self.retries.is_empty();
        }
        let uncontended_at = index.map_or(now, |index| self.holders[index].uncontended_at);
        let holder = Holder { session, access_set, uncontended_at, task: Some(task), replied_at: now, blocker: None };
        match index {
            Some(index) => self.holders[index] = holder,
            None => self.holders.push(holder),
        }
        true
    }

    /// Returns whether `writes` would make a transaction with priority fail. `session` is that of a transaction.
    /// Background work passes `yields_to_holders: false`, because reads wait for it.
    pub fn should_delay_commit(
        &mut self,
        (task, session): (TaskId, Option<SessionKey>),
        writes: &WriteSet,
        yields_to_holders: bool,
        now: Instant,
    ) -> bool {
        if session.is_some_and(|session| self.is_holder(session)) {
            return false;
        }
        let is_delayed =
            yields_to_holders && self.holders.iter().any(|holder| holder.access_set.is_invalidated_by(writes));
        if is_delayed {
            let create_waiter = || Waiter::new(Rc::new(AccessSet::from_writes(writes)), now);
            self.waiters.entry(task).or_insert_with(create_waiter);
        }
        self.retries.should_delay_task((task, session), |queue| queue.overlaps_writes(writes), true, now) || is_delayed
    }

    /// Keeps a holder from expiring as idle until `finish_task`.
    pub fn start_task(&mut self, task: TaskId, session: SessionKey) {
        if let Some(holder) = self.holders.iter_mut().find(|holder| holder.session == session) {
            holder.task = Some(task);
        }
    }

    /// Called at the end of every task of the database.
    #[inline]
    pub fn finish_task(&mut self, task: TaskId, now: Instant) {
        self.remove_waiter(task);
        self.retries.remove_reservations(task);
        if let Some(holder) = self.holders.iter_mut().find(|holder| holder.task == Some(task)) {
            (holder.task, holder.replied_at, holder.blocker) = (None, now, None);
        }
    }

    /// Called when the session's transaction has ended and will not be retried.
    pub fn remove_session(&mut self, session: SessionKey) {
        self.remove_holder(session);
        self.retries.remove_session(session);
    }

    pub fn remove_holder(&mut self, session: SessionKey) {
        self.remove_holders(|holder| holder.session == session);
    }

    /// Ends the expired priorities, and returns whether a waiting task may be able to run. It must precede
    /// `take_ready_retry`.
    pub fn take_resume_signal(&mut self, write_priority_holder: Option<TaskId>, now: Instant) -> bool {
        self.remove_holders(|holder| holder.get_expiry() <= now);
        std::mem::take(&mut self.has_changed) | self.retries.take_slot_end_signal(write_priority_holder, now)
    }

    /// Returns the first statement of a queued retry that can run, after giving it its slots.
    pub fn take_ready_retry(&mut self, applied_proposal: ProposalId, now: Instant) -> Option<TaskId> {
        // The first write of a retry overtakes all waiters.
        let has_overdue_waiter = !self.holders.is_empty() && self.has_overdue_waiter(now);
        self.retries.take_ready_task(applied_proposal, now, |queue| {
            has_overdue_waiter || self.holders.iter().any(|holder| queue.overlaps_access_set(&holder.access_set))
        })
    }

    fn should_delay_first_write(
        &mut self,
        task: TaskId,
        session: SessionKey,
        access_set: &AccessSet,
        now: Instant,
    ) -> bool {
        self.deadlock_keys.take_if(|keys| keys.has_expired(now));
        let deadlock_keys = self.deadlock_keys.as_ref().filter(|keys| keys.overlaps_access_set(access_set));
        let is_conflict = |other: &AccessSet| {
            other.conflicts_with(access_set) || deadlock_keys.is_some_and(|keys| keys.overlaps_access_set(other))
        };
        // The waiters may be waiting for this session's slots.
        let follows_waiter = !self.retries.has_slots(session)
            && (self.waiters.range(..task))
                .any(|(_, waiter)| waiter.is_overdue(now) || is_conflict(&waiter.access_set));
        self.retries.should_delay_task((task, Some(session)), |queue| queue.overlaps_access_set(access_set), true, now)
            || follows_waiter
            || self.holders.len() >= MAX_HOLDER_COUNT
            || self.holders.iter().any(|holder| is_conflict(&holder.access_set))
    }

    /// In a cycle of waits the holder goes on. If the overlap is a real conflict, the other one then fails at its
    /// statement.
    fn should_delay_holder(&mut self, task: TaskId, index: usize, access_set: &AccessSet, now: Instant) -> bool {
        let Holder { session, access_set: held, blocker: previous_blocker, .. } = &self.holders[index];
        let (session, previous_blocker) = (*session, *previous_blocker);
        let is_blocker =
            |other: &&Holder| other.access_set.conflicts_with(access_set) && !self.waits_for(other, session);
        let blocker = (previous_blocker.and_then(|blocker| self.find_holder(blocker)).filter(is_blocker))
            .or_else(|| self.holders.iter().find(is_blocker))
            .map(|other| other.session);
        let is_overtaken = |other: &Holder| {
            other.session != session && other.blocker.is_some() && other.access_set.conflicts_with(access_set)
        };
        if blocker.is_none() && self.holders.iter().any(is_overtaken) {
            self.deadlock_keys.get_or_insert_default().add_access_set(access_set, now);
        }
        // A queued retry may be waiting for this holder, for one that waits for it, or for all holders to end.
        let follows_retries = !self.retries.is_empty()
            && !self.retries.overlaps_access_set(held)
            && !self.has_overdue_waiter(now)
            && self.holders.iter().all(|other| other.blocker != Some(session));
        let is_delayed_by_retry = self.retries.should_delay_task(
            (task, Some(session)),
            |queue| queue.overlaps_access_set(access_set) && !queue.overlaps_access_set(held),
            follows_retries,
            now,
        );
        self.has_changed |= blocker.is_some() && blocker != previous_blocker && !self.retries.is_empty();
        (self.holders[index].task, self.holders[index].blocker) = (Some(task), blocker);
        blocker.is_some() || is_delayed_by_retry
    }

    fn has_overdue_waiter(&self, now: Instant) -> bool {
        self.waiters.values().any(|waiter| waiter.is_overdue(now))
    }

    fn may_delay_others(&self, task: TaskId, held: &AccessSet) -> bool {
        let has_deadlock_keys = self.deadlock_keys.as_ref().is_some_and(|keys| keys.overlaps_access_set(held));
        let is_delayed = |waiter: &Waiter| has_deadlock_keys || waiter.is_delayed_by(held);
        self.holders.len() >= MAX_HOLDER_COUNT
            || self.retries.overlaps_access_set(held)
            || self.waiters.iter().any(|(other, waiter)| *other != task && is_delayed(waiter))
    }

    /// Returns whether `holder` is that of `session`, or waits for it through any number of holders.
    fn waits_for(&self, holder: &Holder, session: SessionKey) -> bool {
        std::iter::successors(Some(holder), |holder| self.find_holder(holder.blocker?))
            .take(self.holders.len())
            .any(|holder| holder.session == session)
    }

    fn find_holder(&self, session: SessionKey) -> Option<&Holder> {
        self.holders.iter().find(|holder| holder.session == session)
    }

    fn remove_holders(&mut self, is_removed: impl Fn(&Holder) -> bool) {
        while let Some(index) = self.holders.iter().position(&is_removed) {
            let session = self.holders.remove(index).session;
            self.holders.iter_mut().for_each(|holder| _ = holder.blocker.take_if(|blocker| *blocker == session));
            self.has_changed |= !self.waiters.is_empty();
            // Retries and other holders alternate. Otherwise each retry would wait for all waiting holders.
            if !self.retries.has_retry(session) {
                self.retries.end_admission();
            }
        }
    }

    fn remove_waiter(&mut self, task: TaskId) {
        self.has_changed |= !self.waiters.is_empty() && self.waiters.remove(&task).is_some();
    }
}
