//! Schedules the retries of transactions that lost a conflict on the same keys of one database.
//!
//! Of all transactions that read and then write a key from one snapshot, only one can commit. So retries get their
//! snapshots one at a time, oldest conflict first, and while one has its turn, other commits to the contended range
//! wait. First attempts never queue, so pure readers are not delayed.
//!
//! A turn is a priority and not a lock: it expires, and every commit is still validated. Its timeout rises when a holder
//! finishes late, as on a slow network, and decays when one commits in time. A late holder goes to the back of the queue.

use crate::task::Task;
use crate::versions::Conflict;
use crate::view::WriteSet;
use hearthdb_base::Instant;
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::service::ProposalId;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// The longest delay that one stalled client can cause while the other holders finish in time.
const MIN_TURN_TIMEOUT: Duration = Duration::from_millis(15);
const MAX_TURN_TIMEOUT: Duration = Duration::from_millis(250);
/// With these factors the timeout settles where 4% of the holders are late.
const TURN_TIMEOUT_GROWTH: f64 = 1.25;
const TURN_TIMEOUT_DECAY: f64 = 0.99;
/// A holder that takes this long has stalled, and does not raise the timeout.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// A session's next transaction within this time counts as a retry. Drivers back off for at most 500 ms.
const TICKET_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_QUEUE_COUNT: usize = 64;
const MAX_QUEUE_LENGTH: usize = 4096;

/// Entitles a session's next transaction to a position in a queue.
#[derive(Clone, Copy)]
struct Ticket {
    queue_id: u64,
    /// Lower values go first. A session keeps its value until it commits or its turn expires.
    priority: u64,
    /// `None` while the transaction is queued.
    expires_at: Option<Instant>,
    /// The start and the expiry of the session's turn.
    turn_period: Option<(Instant, Instant)>,
}

#[derive(Clone, Copy)]
enum Turn {
    Free,
    Held {
        session: SessionKey,
        expires_at: Instant,
    },
    /// A snapshot taken before this write to the range is applied would conflict with it.
    Committing(ProposalId),
}

struct Queue {
    id: u64,
    start: Vec<u8>,
    end: Vec<u8>,
    turn: Turn,
    turn_timeout: Duration,
    waiting: BTreeMap<u64, (SessionKey, Task)>,
    last_conflict_at: Instant,
}

#[derive(Default)]
pub(crate) struct RetryQueues {
    queues: Vec<Queue>,
    tickets: FxHashMap<SessionKey, Ticket>,
    last_serial: u64,
    has_turn_ended: bool,
}

impl RetryQueues {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn list_tasks(&self) -> impl Iterator<Item = &Task> {
        self.queues.iter().flat_map(|queue| queue.waiting.values()).map(|(_, task)| task)
    }

    /// `pending_proposal` is the database's last unapplied commit, which may be the conflicting one.
    pub fn record_conflict(
        &mut self,
        session: SessionKey,
        conflict: Conflict,
        pending_proposal: Option<ProposalId>,
        now: Instant,
    ) {
        self.last_serial += 1;
        let Conflict { start, end, .. } = conflict;
        let queue_index = match self.queues.iter().position(|queue| queue.start < end && start < queue.end) {
            Some(queue_index) => queue_index,
            None if self.queues.len() == MAX_QUEUE_COUNT => return,
            None => {
                let (id, turn) = (self.last_serial, pending_proposal.map_or(Turn::Free, Turn::Committing));
                let (start, end) = (Vec::new(), Vec::new());
                let (turn_timeout, waiting) = (MIN_TURN_TIMEOUT, BTreeMap::new());
                self.queues.push(Queue { id, start, end, turn, turn_timeout, waiting, last_conflict_at: now });
                self.queues.len() - 1
            }
        };
        // The range follows the latest conflict, because "the newest entry" of an index is a moving range.
        let queue = &mut self.queues[queue_index];
        (queue.start, queue.end, queue.last_conflict_at) = (start, end, now);
        let priority = match self.tickets.get(&session) {
            Some(&Ticket { turn_period: Some((start, expires_at)), .. }) if expires_at <= now => {
                if now - start < STALL_DURATION {
                    queue.turn_timeout = queue.turn_timeout.mul_f64(TURN_TIMEOUT_GROWTH).min(MAX_TURN_TIMEOUT);
                }
                self.last_serial
            }
            Some(ticket) => ticket.priority,
            None => self.last_serial,
        };
        let expires_at = Some(now + TICKET_TIMEOUT);
        self.tickets.insert(session, Ticket { queue_id: queue.id, priority, expires_at, turn_period: None });
    }

    /// Returns the queue in which the session's new transaction must wait for its turn.
    pub fn find_queue(&self, session: SessionKey, now: Instant) -> Option<u64> {
        let ticket = self.tickets.get(&session).filter(|ticket| ticket.expires_at.is_none_or(|time| now < time))?;
        let queue = self.queues.iter().find(|queue| queue.id == ticket.queue_id)?;
        (!queue.is_held_by(session) && queue.waiting.len() < MAX_QUEUE_LENGTH).then_some(queue.id)
    }

    /// Queues a task for which `find_queue` has just returned `queue_id`. Returns the session's earlier queued task.
    pub fn add_task(&mut self, queue_id: u64, session: SessionKey, task: Task) -> Option<Task> {
        let queue = self.queues.iter_mut().find(|queue| queue.id == queue_id).expect("find_queue returned queue_id");
        let ticket = self.tickets.get_mut(&session).expect("find_queue found the ticket");
        ticket.expires_at = None;
        queue.waiting.insert(ticket.priority, (session, task)).map(|(_, task)| task)
    }

    /// Returns whether another session has its turn on a range that `writes` would change.
    pub fn should_delay_commit(&self, session: SessionKey, writes: &WriteSet, now: Instant) -> bool {
        self.queues.iter().any(|queue| {
            matches!(queue.turn, Turn::Held { session: holder, expires_at } if holder != session && now < expires_at)
                && writes.overlaps_range(&queue.start, &queue.end)
        })
    }

    pub fn record_commit(&mut self, writes: &WriteSet, proposal: ProposalId) {
        for queue in &mut self.queues {
            if writes.overlaps_range(&queue.start, &queue.end) {
                queue.turn = Turn::Committing(proposal);
            }
        }
    }

    pub fn end_turn(&mut self, session: SessionKey) {
        for queue in self.queues.iter_mut().filter(|queue| queue.is_held_by(session)) {
            (queue.turn, self.has_turn_ended) = (Turn::Free, true);
            queue.turn_timeout = queue.turn_timeout.mul_f64(TURN_TIMEOUT_DECAY).max(MIN_TURN_TIMEOUT);
        }
    }

    /// Returns whether a turn has ended or expired, so that the commits that it delayed can run.
    pub fn take_turn_end_signal(&mut self, now: Instant) -> bool {
        std::mem::take(&mut self.has_turn_ended) || self.get_deadline().is_some_and(|deadline| deadline <= now)
    }

    /// Called when the session's transaction has ended and will not be retried.
    pub fn remove_session(&mut self, session: SessionKey) {
        if !self.is_empty() {
            self.end_turn(session);
            self.tickets.remove(&session);
        }
    }

    /// Starts the next turn of a queue whose previous turn has ended, and returns its task.
    pub fn start_turn(&mut self, applied_proposal: ProposalId, now: Instant) -> Option<Task> {
        self.queues.iter_mut().find_map(|queue| {
            match queue.turn {
                Turn::Held { expires_at, .. } if now < expires_at => return None,
                Turn::Committing(proposal) if applied_proposal < proposal => return None,
                _ => queue.turn = Turn::Free,
            }
            let (_, (session, task)) = queue.waiting.pop_first()?;
            queue.turn = Turn::Held { session, expires_at: now + queue.turn_timeout };
            if let Some(ticket) = self.tickets.get_mut(&session) {
                ticket.expires_at = Some(now + TICKET_TIMEOUT);
                ticket.turn_period = Some((now, now + queue.turn_timeout));
            }
            Some(task)
        })
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let get_expiry = |queue: &Queue| match queue.turn {
            Turn::Held { expires_at, .. } => Some(expires_at),
            _ => None,
        };
        self.queues.iter().filter_map(get_expiry).min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.queues.retain(|queue| !queue.waiting.is_empty() || now - queue.last_conflict_at < TICKET_TIMEOUT);
        self.tickets.retain(|_, ticket| ticket.expires_at.is_none_or(|time| now < time));
    }

    pub fn into_tasks(self) -> impl Iterator<Item = Task> {
        self.queues.into_iter().flat_map(|queue| queue.waiting.into_values()).map(|(_, task)| task)
    }
}

impl Queue {
    fn is_held_by(&self, session: SessionKey) -> bool {
        matches!(self.turn, Turn::Held { session: holder, .. } if holder == session)
    }
}
