//! Protects a front worker's event loop with `AdmissionControl`. A store's workers protect their own.
//!
//! Each waiting request belongs to a connection, so `max_connections` bounds the queues.

pub mod overload;
pub mod user_queues;

pub use hearthdb_admission::CONTROL_INTERVAL;

use crate::data::operation::Operation;
use crate::settings::FrontOptions;
use hearthdb_admission::{AdmissionControl, Arrival, Decision, HISTORY_DURATION, RequestCounts};
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_protocol::data::{DataOperation, SessionKey};
use rustc_hash::FxHashMap;
use std::time::Duration;
use std::vec::IntoIter;

const MAX_DATABASE_QUEUE_LENGTH: usize = 256;
/// A sweep visits every waiting request, so it is rarer than `CONTROL_INTERVAL`.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// How long after a leader's last rejection of a write new writes are rejected in its place.
const SUBSTITUTION_TIMEOUT: Duration = Duration::from_millis(400);

pub struct FrontAdmission {
    control: AdmissionControl<Box<Operation>>,
    /// The requests that stores have yet to respond.
    in_flight: RequestCounts,
    /// The sessions whose next transaction is a retry, with the times of their conflicts.
    conflicts: FxHashMap<SessionKey, Instant>,
    /// The number of writes that each shard has rejected and that no new write has replaced, and the time of the last.
    rejected_writes: FxHashMap<ShardId, (usize, Instant)>,
    next_sweep_time: Instant,
}

impl FrontAdmission {
    pub fn new(options: &FrontOptions) -> Self {
        Self {
            control: AdmissionControl::new(options.build_admission_settings(), MAX_DATABASE_QUEUE_LENGTH),
            in_flight: RequestCounts::default(),
            conflicts: FxHashMap::default(),
            rejected_writes: FxHashMap::default(),
            next_sweep_time: Instant::default(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.control.is_idle() && self.conflicts.is_empty() && self.rejected_writes.is_empty()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.control.get_deadline()
    }

    fn submit_operation(
        &mut self,
        now: Instant,
        database: DatabaseId,
        operation: Box<Operation>,
    ) -> Decision<Box<Operation>> {
        let is_retry = matches!(&operation.action, DataOperation::Begin { id, .. } if self.conflicts.remove(&id.session).is_some());
        let arrival = Arrival { database, in_progress_count: self.in_flight.get_count(database), is_retry };
        self.control.submit_request(now, arrival, operation)
    }

    /// Lets the session's retry precede first attempts, so that it arrives while the leader keeps its retry slot.
    fn record_conflict(&mut self, now: Instant, session: SessionKey) {
        if self.control.is_limiting() {
            self.conflicts.insert(session, now);
        }
    }

    /// A duplicate of a write that a leader has rejected can still run, so the front must repeat it. A new write, which
    /// no store has seen, is rejected in its place. That keeps the number of repeated writes small.
    fn record_rejected_write(&mut self, now: Instant, shard: ShardId) {
        let (count, time) = self.rejected_writes.entry(shard).or_default();
        (*count, *time) = (*count + 1, now);
    }

    /// Returns whether a new write to `shard` must be rejected.
    fn take_rejected_write(&mut self, shard: ShardId) -> bool {
        let count = self.rejected_writes.get_mut(&shard).map(|(count, _)| count).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_some()
    }

    /// Returns the waiting operations that `is_abandoned` selects. Looks for them at most once per `SWEEP_INTERVAL`.
    fn remove_abandoned(
        &mut self,
        now: Instant,
        is_abandoned: impl Fn(&Operation) -> bool,
    ) -> IntoIter<Box<Operation>> {
        if now < self.next_sweep_time {
            return Vec::new().into_iter();
        }
        self.next_sweep_time = now + SWEEP_INTERVAL;
        self.control.remove_matching(|operation| is_abandoned(operation)).into_iter()
    }

    /// Returns the waiting operations that must be rejected.
    fn remove_expired(&mut self, now: Instant) -> IntoIter<Box<Operation>> {
        self.conflicts.retain(|_, time| now - *time < HISTORY_DURATION);
        self.rejected_writes.retain(|_, (_, time)| now - *time < SUBSTITUTION_TIMEOUT);
        self.control.remove_expired(now).into_iter()
    }
}
