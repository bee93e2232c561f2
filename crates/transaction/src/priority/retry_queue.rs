//! Schedules the retries of transactions that lost a conflict on the same keys of one database.
//!
//! Of all transactions that read and then write a key from one snapshot, only one can commit. So each contended range
//! has a queue and one *priority slot*. Retries get their snapshots one at a time, oldest conflict first, and while one
//! holds the slot, other commits to the range wait. First attempts never queue, so pure readers are not delayed.
//! Commits also wait while a retry waits for earlier commits to the range. All that have waited run when a slot ends.
//!
//! A slot's timeout rises when its holder finishes
//! late, as on a slow network, and decays when one commits in time. A late holder goes to the back of the queue.
//!
//! A queued retry occupies a connection of its client. If those fill the client's pool, each holder's next statement waits
//! there behind further retries, and every slot expires. A queue whose slots only expire therefore suspends the scheduling,
//! and retries then run at once, like first attempts. That covers the other queues too, which would fill the pool in turns,
//! except while their holders finish in time: a full pool would delay those as well.
//!
//! # Invariants
//! Together these rule out a cycle of waits, whatever keys the transactions use and in whatever order.
//! - A retry takes the slots of all its ranges at once, and all queues have the same order.
//! - The commit of a holder waits only for holders that are ahead of it in that order.

use super::{AccessSet, MAX_IDLE_DURATION};
use crate::execution::ReadWriteSet;
use crate::state::read_set::ReadSet;
use crate::state::versions::Conflict;
use crate::state::write_set::WriteSet;
use crate::task::TaskId;
use hearthdb_base::Instant;
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::service::ProposalId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// The longest delay that one stalled client can cause while the other holders finish in time.
const MIN_SLOT_TIMEOUT: Duration = Duration::from_millis(15);
/// With these factors the timeout settles where 4% of the holders are late.
const SLOT_TIMEOUT_GROWTH: f64 = 1.25;
const SLOT_TIMEOUT_DECAY: f64 = 0.99;
/// A holder that takes this long has stalled, and does not raise the timeout.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// The scheduling is suspended once retries have waited this long for slots that have all expired. A slot's timeout reaches its
/// maximum in about half of that.
const MAX_EXPIRED_DURATION: Duration = Duration::from_secs(2);
const SUSPENSION_DURATION: Duration = Duration::from_secs(20);
/// A session's next transaction within this time counts as a retry. Drivers back off for at most 500 ms.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);
/// A delayed commit keeps its ranges for this long after the slots that delay it expire, in case something else delays it then.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_QUEUE_COUNT: usize = 64;
/// A session that has lost on more ranges than this gets a slot that covers all its reads.
const MAX_NEW_RANGE_COUNT: usize = 2;

/// Entitles a session's next transaction to a position in the queues of its contended ranges.
struct Retry {
    queue_ids: SmallVec<[u64; 2]>,
    /// The conflicts of the session that none of its queues covered.
    new_range_count: usize,
    /// Lower values go first. A session keeps its value until it commits or its slots expire.
    priority: u64,
    expires_at: Instant,
    /// The first statement, while it is queued. The retry does not expire meanwhile.
    task: Option<TaskId>,
    /// The start and the expiry of the session's slots.
    slot_period: Option<(Instant, Instant)>,
}

impl Retry {
    fn is_valid(&self, now: Instant) -> bool {
        self.task.is_some() || now < self.expires_at
    }
}

#[derive(Clone, Copy)]
enum Slot {
    Free,
    Held {
        session: SessionKey,
        priority: u64,
        expires_at: Instant,
    },
    /// A snapshot taken before this write to the range is applied would conflict with it.
    Committing(ProposalId),
}

pub(super) struct Queue {
    id: u64,
    start: Vec<u8>,
    end: Vec<u8>,
    slot: Slot,
    slot_timeout: Duration,
    /// The timeouts of the slots that have expired in a row, while retries were waiting.
    expired_duration: Duration,
    /// A suspension omits the queue until then, because a holder has finished in time.
    exempt_until: Instant,
    /// By `Retry::priority`.
    waiting: BTreeMap<u64, SessionKey>,
    last_conflict_at: Instant,
    /// The latest task that has tried to write to the range. No slot is given while it has the write priority.
    last_writer: TaskId,
    /// The holder of the write priority for which the current slot has been extended.
    extended_for: Option<TaskId>,
    /// A commit to this range that waits for a holder, possibly of another range. No slot is given before it runs or
    /// this time passes, because its ranges might otherwise never be free together.
    reserved_for: Option<(TaskId, Instant)>,
    /// The queue also covers these reads for as long as their session retries.
    widened_for: Option<(SessionKey, ReadSet)>,
}

impl Queue {
    pub fn overlaps_writes(&self, writes: &WriteSet) -> bool {
        writes.overlaps_range(&self.start, &self.end)
            || self.widened_for.iter().any(|(_, reads)| reads.overlaps_writes(writes))
    }

    pub fn overlaps_access_set(&self, access_set: &AccessSet) -> bool {
        access_set.uses_range(&self.start, &self.end)
            || self.widened_for.iter().any(|(_, reads)| access_set.overwrites_reads(reads))
    }

    fn is_held_by(&self, session: SessionKey) -> bool {
        matches!(self.slot, Slot::Held { session: holder, .. } if holder == session)
    }

    /// Returns the session that is next, if the slot is free.
    fn get_next_session(&self) -> Option<SessionKey> {
        self.waiting.values().next().copied().filter(|_| matches!(self.slot, Slot::Free) && self.reserved_for.is_none())
    }
}

#[derive(Default)]
pub(crate) struct RetryQueues {
    queues: Vec<Queue>,
    retries: FxHashMap<SessionKey, Retry>,
    /// Tasks that have left the queues without a slot, and must run again.
    released_tasks: Vec<TaskId>,
    /// Tasks whose positions later tasks of their sessions have taken, and that must be rejected.
    pub superseded_tasks: Vec<TaskId>,
    last_serial: u64,
    has_slot_ended: bool,
    /// A delayed commit may no longer overlap a range, or a waiting retry has left.
    has_queue_changed: bool,
    last_delayed_task: TaskId,
    /// The tasks up to this one have waited for a slot to end, so they go ahead of the waiting retries.
    last_admitted_task: TaskId,
    write_priority_holder: Option<TaskId>,
    /// Before this time, retries wait only in exempt queues.
    suspended_until: Instant,
}

impl RetryQueues {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn has_slots(&self, session: SessionKey) -> bool {
        self.queues.iter().any(|queue| queue.is_held_by(session))
    }

    pub fn has_retry(&self, session: SessionKey) -> bool {
        self.retries.contains_key(&session)
    }

    /// Gives the next turn to a retry, ahead of the tasks that the latest end of a slot has admitted.
    pub(super) fn end_admission(&mut self) {
        self.last_admitted_task = TaskId::default();
    }

    pub(super) fn overlaps_access_set(&self, access_set: &AccessSet) -> bool {
        self.queues.iter().any(|queue| queue.overlaps_access_set(access_set))
    }

    pub fn count_queued_retries(&self) -> usize {
        self.retries.values().filter(|retry| retry.task.is_some()).count()
    }

    /// `reads` and `writes` are those of the aborted transaction. `pending_proposal` is the database's last unapplied commit, which
    /// may be the conflicting one.
    pub fn record_conflict(
        &mut self,
        session: SessionKey,
        conflict: Conflict,
        ReadWriteSet { reads, writes, .. }: &ReadWriteSet,
        pending_proposal: Option<ProposalId>,
        now: Instant,
    ) {
        self.release_slots(session);
        self.last_serial += 1;
        let retry = self.retries.get(&session);
        let is_needed = |queue: &&Queue| retry.is_some_and(|retry| retry.queue_ids.contains(&queue.id));
        let is_protected = self
            .queues
            .iter()
            .filter(is_needed)
            .any(|queue| (&queue.start[..]..&queue.end[..]).contains(&&conflict.key[..]));
        let new_range_count = retry.map_or(0, |retry| retry.new_range_count) + usize::from(!is_protected);
        let is_widened = new_range_count > MAX_NEW_RANGE_COUNT;
        let Conflict { start, end, .. } = conflict;
        let queue_index = match self.queues.iter().position(|queue| queue.start < end && start < queue.end) {
            Some(queue_index) => queue_index,
            None if self.queues.len() == MAX_QUEUE_COUNT => return,
            None => {
                let (id, slot) = (self.last_serial, pending_proposal.map_or(Slot::Free, Slot::Committing));
                let (start, end) = (Vec::new(), Vec::new());
                let (slot_timeout, waiting) = (MIN_SLOT_TIMEOUT, BTreeMap::new());
                self.queues.push(Queue {
                    id,
                    start,
                    end,
                    slot,
                    slot_timeout,
                    expired_duration: Duration::ZERO,
                    exempt_until: Instant::default(),
                    waiting,
                    last_conflict_at: now,
                    last_writer: TaskId::default(),
                    extended_for: None,
                    reserved_for: None,
                    widened_for: None,
                });
                self.queues.len() - 1
            }
        };
        let previous = self.remove_retry(session);
        // The range follows the latest conflict, because "the newest entry" of an index is a moving range.
        let queue = &mut self.queues[queue_index];
        queue.last_conflict_at = now;
        self.has_queue_changed |= (&queue.start, &queue.end) != (&start, &end);
        (queue.start, queue.end) = (start, end);
        if is_widened && queue.widened_for.is_none() {
            queue.widened_for = Some((session, reads.merge_ranges()));
            if let (Some(proposal), Slot::Free | Slot::Committing(_)) = (pending_proposal, queue.slot) {
                queue.slot = Slot::Committing(proposal);
            }
        }
        let priority = match &previous {
            Some(Retry { slot_period: Some((start, expires_at)), .. }) if *expires_at <= now => {
                if now - *start < STALL_DURATION {
                    queue.slot_timeout = queue.slot_timeout.mul_f64(SLOT_TIMEOUT_GROWTH).min(MAX_IDLE_DURATION);
                }
                self.last_serial
            }
            Some(retry) => retry.priority,
            None => self.last_serial,
        };
        // The retry needs the ranges on which it has lost, and those whose holders would delay its commit.
        let conflict_queue_id = queue.id;
        let is_needed = |queue: &&Queue| {
            queue.id == conflict_queue_id
                || previous.as_ref().is_some_and(|retry| retry.queue_ids.contains(&queue.id))
                || queue.overlaps_writes(writes)
        };
        let queue_ids = self.queues.iter().filter(is_needed).map(|queue| queue.id).collect();
        let retry = Retry {
            queue_ids,
            new_range_count,
            priority,
            expires_at: now + RETRY_TIMEOUT,
            task: None,
            slot_period: None,
        };
        self.retries.insert(session, retry);
    }

    /// Queues the first statement of a retry that has no slots. Returns false if the statement can run now.
    pub fn try_enqueue(&mut self, session: SessionKey, task: TaskId, now: Instant) -> bool {
        let Some(retry) = self.retries.get_mut(&session).filter(|retry| retry.is_valid(now)) else { return false };
        let is_needed = |queue: &&Queue| retry.queue_ids.contains(&queue.id);
        let is_scheduled = (self.queues.iter().filter(is_needed).map(|queue| queue.exempt_until).min())
            .is_some_and(|exempt_until| now >= self.suspended_until || now < exempt_until);
        if !is_scheduled || self.queues.iter().any(|queue| queue.is_held_by(session)) {
            return false;
        }
        for queue in self.queues.iter_mut().filter(|queue| retry.queue_ids.contains(&queue.id)) {
            queue.waiting.insert(retry.priority, session);
        }
        // The earlier task is another delivery of this statement, or belongs to a transaction that the client has left.
        self.superseded_tasks.extend(retry.task.replace(task));
        true
    }

    /// Returns whether another session holds the slot of a queue that `is_needed`, or, with `follows_retries`, waits
    /// for it.
    pub(super) fn should_delay_task(
        &mut self,
        (task, session): (TaskId, Option<SessionKey>),
        is_needed: impl Fn(&Queue) -> bool,
        follows_retries: bool,
        now: Instant,
    ) -> bool {
        if self.is_empty() {
            return false;
        }
        let list_held_slots = || {
            self.queues.iter().filter_map(|queue| match queue.slot {
                Slot::Held { session, priority, expires_at } if now < expires_at => Some((queue, session, priority)),
                _ => None,
            })
        };
        let own_priority =
            list_held_slots().find(|(_, holder, _)| Some(*holder) == session).map_or(u64::MAX, |slot| slot.2);
        let follows_waiting_retries = follows_retries && own_priority == u64::MAX && task > self.last_admitted_task;
        let get_blocking_expiry = |queue: &Queue| match queue.slot {
            Slot::Held { priority, expires_at, .. } if now < expires_at && priority < own_priority => Some(expires_at),
            _ => None,
        };
        let queues: SmallVec<[_; 4]> = self.queues.iter_mut().filter(|queue| is_needed(queue)).collect();
        let blocked_until = queues.iter().filter_map(|queue| get_blocking_expiry(queue)).max();
        let mut is_delayed = blocked_until.is_some();
        for queue in queues {
            is_delayed |= follows_waiting_retries && !queue.waiting.is_empty();
            let other_reservation = queue.reserved_for.filter(|(other, _)| *other != task);
            queue.reserved_for = blocked_until.map(|time| (task, time + RESERVATION_TIMEOUT)).or(other_reservation);
            queue.last_writer = task;
        }
        if is_delayed {
            self.last_delayed_task = self.last_delayed_task.max(task);
        }
        is_delayed
    }

    /// A statement can fail while it has reserved ranges.
    pub(super) fn remove_reservations(&mut self, task: TaskId) {
        self.queues.iter_mut().for_each(|queue| _ = queue.reserved_for.take_if(|(other, _)| *other == task));
    }

    pub fn record_commit(&mut self, writes: &WriteSet, proposal: ProposalId) {
        for queue in &mut self.queues {
            if queue.overlaps_writes(writes) {
                self.has_slot_ended |= matches!(queue.slot, Slot::Held { .. });
                queue.slot = Slot::Committing(proposal);
            }
        }
    }

    /// Returns whether a slot has been released or has expired, so that the commits that it delayed can run.
    /// It must precede `take_ready_task`.
    pub(super) fn take_slot_end_signal(&mut self, write_priority_holder: Option<TaskId>, now: Instant) -> bool {
        self.write_priority_holder = write_priority_holder;
        let mut should_suspend = false;
        for queue in &mut self.queues {
            queue.reserved_for.take_if(|(_, expires_at)| *expires_at <= now);
            let Slot::Held { expires_at, .. } = &mut queue.slot else { continue };
            // The retry cannot commit while another task has the write priority. Only one such task extends a slot.
            if write_priority_holder.is_some_and(|holder| *queue.extended_for.get_or_insert(holder) == holder) {
                *expires_at = (*expires_at).max(now + queue.slot_timeout);
            } else if *expires_at <= now {
                (queue.slot, self.has_slot_ended) = (Slot::Free, true);
                queue.expired_duration += if queue.waiting.is_empty() { Duration::ZERO } else { queue.slot_timeout };
                should_suspend |= queue.expired_duration >= MAX_EXPIRED_DURATION;
            }
        }
        if should_suspend {
            self.suspend_scheduling(now);
        }
        if self.has_slot_ended {
            self.last_admitted_task = self.last_delayed_task;
        }
        std::mem::take(&mut self.has_slot_ended) | std::mem::take(&mut self.has_queue_changed)
    }

    fn suspend_scheduling(&mut self, now: Instant) {
        self.suspended_until = now + SUSPENSION_DURATION;
        self.queues.iter_mut().for_each(|queue| queue.expired_duration = Duration::ZERO);
        let is_suspended = |queue: &&Queue| now >= queue.exempt_until;
        while let Some(&session) =
            self.queues.iter().filter(is_suspended).find_map(|queue| queue.waiting.values().next())
        {
            self.remove_retry(session).expect("a queued session has a retry");
        }
    }

    /// Called when the session's transaction has ended and will not be retried.
    pub(super) fn remove_session(&mut self, session: SessionKey) {
        if !self.is_empty() {
            self.release_slots(session);
            self.remove_retry(session);
        }
    }

    /// Discards the session's retry if `task` is queued for it.
    pub fn remove_task(&mut self, session: SessionKey, task: TaskId) {
        if self.retries.get(&session).is_some_and(|retry| retry.task == Some(task)) {
            self.remove_retry(session);
        }
    }

    /// Returns a queued task that can run, after giving it its slots. It gets none on a queue that `is_in_use`.
    pub(super) fn take_ready_task(
        &mut self,
        applied_proposal: ProposalId,
        now: Instant,
        is_in_use: impl Fn(&Queue) -> bool,
    ) -> Option<TaskId> {
        if let Some(task) = self.released_tasks.pop() {
            return Some(task);
        }
        for queue in &mut self.queues {
            if matches!(queue.slot, Slot::Committing(proposal) if proposal <= applied_proposal) {
                queue.slot = Slot::Free;
            }
        }
        let session = self.queues.iter().filter_map(Queue::get_next_session).find(|session| {
            let queue_ids = &self.retries[session].queue_ids;
            let mut queues = self.queues.iter().filter(|queue| queue_ids.contains(&queue.id));
            queues.all(|queue| {
                queue.get_next_session() == Some(*session)
                    && Some(queue.last_writer) != self.write_priority_holder
                    && !is_in_use(queue)
            })
        })?;
        let retry = self.retries.get_mut(&session).expect("a queued session has a retry");
        let is_needed = |queue: &Queue| retry.queue_ids.contains(&queue.id);
        let timeout = self.queues.iter().filter(|queue| is_needed(queue)).map(|queue| queue.slot_timeout).max()?;
        for queue in self.queues.iter_mut().filter(|queue| is_needed(queue)) {
            queue.waiting.remove(&retry.priority);
            queue.extended_for = None;
            queue.slot = Slot::Held { session, priority: retry.priority, expires_at: now + timeout };
        }
        (retry.expires_at, retry.slot_period) = (now + RETRY_TIMEOUT, Some((now, now + timeout)));
        retry.task.take()
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        let get_expiry = |queue: &Queue| match queue.slot {
            Slot::Held { expires_at, .. } => Some(expires_at),
            _ => queue.reserved_for.map(|(_, expires_at)| expires_at),
        };
        self.queues.iter().filter_map(get_expiry).min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.queues.retain(|queue| {
            let is_held = matches!(queue.slot, Slot::Held { .. });
            is_held || !queue.waiting.is_empty() || now - queue.last_conflict_at < RETRY_TIMEOUT
        });
        self.retries.retain(|_, retry| retry.is_valid(now));
        self.narrow_queues();
    }

    /// Removes the reads of sessions that no longer have a retry.
    fn narrow_queues(&mut self) {
        for queue in &mut self.queues {
            self.has_queue_changed |=
                queue.widened_for.take_if(|(session, _)| !self.retries.contains_key(session)).is_some();
        }
    }

    fn release_slots(&mut self, session: SessionKey) {
        for queue in self.queues.iter_mut().filter(|queue| queue.is_held_by(session)) {
            let Slot::Held { expires_at, .. } = queue.slot else { continue };
            (queue.slot, self.has_slot_ended) = (Slot::Free, true);
            (queue.expired_duration, queue.exempt_until) = (Duration::ZERO, expires_at + STALL_DURATION);
            queue.slot_timeout = queue.slot_timeout.mul_f64(SLOT_TIMEOUT_DECAY).max(MIN_SLOT_TIMEOUT);
        }
    }

    fn remove_retry(&mut self, session: SessionKey) -> Option<Retry> {
        let retry = self.retries.remove(&session)?;
        self.narrow_queues();
        if let Some(task) = retry.task {
            for queue in &mut self.queues {
                queue.waiting.remove(&retry.priority);
            }
            self.released_tasks.push(task);
            self.has_queue_changed = true;
        }
        Some(retry)
    }
}
