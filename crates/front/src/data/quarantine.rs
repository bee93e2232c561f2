//! Keeps a statement that has stalled or killed a leader away from the next one.
//!
//! A front cannot see why a leader was lost, so it classifies by what the statement had in common with the loss:
//!
//! | Observation | Lost leaders that quarantine it |
//! | --- | --- |
//! | The leader reported that the statement hangs or holds much memory | 1 |
//! | An identical statement was quarantined, and none has been executed since | 1 that crashed |
//! | None: any request can be in flight when a machine fails | 2 of one shard that crashed |
//!
//! A quarantined statement gets an error that no driver retries, and identical ones are rejected for a period that
//! grows with each quarantine. A statement after a transaction's first cannot reach two leaders, but the driver's retry
//! of the transaction does, so its losses are counted across the identical statements of one session.

use crate::sharded_map::ShardedMap;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::data::{SessionKey, TransactionHandle};
use std::hash::BuildHasher;
use std::time::Duration;

/// The first period of rejection. An unrelated statement can be in flight at two failures, so it is short.
const MIN_REJECTION_PERIOD: Duration = Duration::from_secs(5);
const MAX_REJECTION_PERIOD: Duration = Duration::from_secs(320);
const REJECTION_PERIOD_FACTOR: u32 = 4;
/// How long a statement stays a candidate after its last loss or rejection period.
const CANDIDATE_LIFETIME: Duration = Duration::from_secs(60);
/// A fingerprint covers the command's length, and this many bytes from each of its ends.
const SAMPLE_BYTES: usize = 4 << 10;

type Fingerprint = (DatabaseId, u64);

#[derive(Default)]
struct Candidate {
    /// The last transaction of the statement that the loss of a leader aborted.
    lost_transaction: Option<(SessionKey, TransactionHandle)>,
    /// Zero until the first quarantine.
    rejection_period: Duration,
    rejected_until: Instant,
}

impl Candidate {
    fn is_expired(&self, now: Instant) -> bool {
        now - self.rejected_until > CANDIDATE_LIFETIME
    }

    fn start_quarantine(&mut self, now: Instant) {
        // Identical statements that were in flight together count once.
        if now >= self.rejected_until {
            self.rejection_period =
                (self.rejection_period * REJECTION_PERIOD_FACTOR).clamp(MIN_REJECTION_PERIOD, MAX_REJECTION_PERIOD);
            self.rejected_until = now + self.rejection_period;
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum QuarantineDecision {
    Send { max_lost_leader_count: u8 },
    Reject { remaining_duration: Duration },
}

/// Empty unless a leader was recently lost, and then its methods cost one atomic load.
#[derive(Default)]
pub struct Quarantine(ShardedMap<Fingerprint, Candidate>);

impl Quarantine {
    pub fn classify_statement(&self, now: Instant, database: DatabaseId, command: &[u8]) -> QuarantineDecision {
        let quarantine_state = (self.0.get_entry_count() > 0).then(|| {
            let key = compute_fingerprint(database, command);
            self.0.update_partition(&key, |candidates| {
                let candidate = candidates
                    .get(&key)
                    .filter(|candidate| !candidate.rejection_period.is_zero() && !candidate.is_expired(now));
                candidate.map(|candidate| candidate.rejected_until)
            })
        });
        match quarantine_state.flatten() {
            Some(rejected_until) if now < rejected_until => {
                QuarantineDecision::Reject { remaining_duration: rejected_until - now }
            }
            Some(_) => QuarantineDecision::Send { max_lost_leader_count: 1 },
            None => QuarantineDecision::Send { max_lost_leader_count: 2 },
        }
    }

    /// Records that a leader has executed the statement and survived.
    pub fn record_execution(&self, database: DatabaseId, command: &[u8]) {
        if self.0.get_entry_count() > 0 {
            let key = compute_fingerprint(database, command);
            self.0.update_partition(&key, |candidates| candidates.remove(&key));
        }
    }

    /// Records that the statement was withheld from a new leader.
    pub fn quarantine_statement(&self, now: Instant, database: DatabaseId, command: &[u8]) {
        self.update_candidate(now, database, command, |candidate| candidate.start_quarantine(now));
    }

    /// Records that the leader of `handle` was lost while it held the statement. Returns whether that quarantines it.
    pub fn record_lost_transaction(
        &self,
        now: Instant,
        database: DatabaseId,
        command: &[u8],
        session: SessionKey,
        handle: TransactionHandle,
    ) -> bool {
        self.update_candidate(now, database, command, |candidate| {
            let is_retry = candidate.lost_transaction.replace((session, handle)).is_some_and(|(lost_session, lost)| {
                (lost_session, lost.epoch) == (session, handle.epoch) && lost.term < handle.term
            });
            let is_quarantined = is_retry || !candidate.rejection_period.is_zero();
            if is_quarantined {
                candidate.start_quarantine(now);
            }
            candidate.rejected_until = candidate.rejected_until.max(now);
            is_quarantined
        })
    }

    fn update_candidate<R>(
        &self,
        now: Instant,
        database: DatabaseId,
        command: &[u8],
        update: impl FnOnce(&mut Candidate) -> R,
    ) -> R {
        let key = compute_fingerprint(database, command);
        self.0.update_partition(&key, |candidates| {
            let candidate = candidates.entry(key).or_default();
            if candidate.is_expired(now) {
                *candidate = Candidate::default();
            }
            update(candidate)
        })
    }

    /// Discards the expired candidates in a part of the table.
    pub fn sweep_candidates(&self, now: Instant) {
        self.0.sweep_next_partition(|_, candidate| !candidate.is_expired(now));
    }
}

fn compute_fingerprint(database: DatabaseId, command: &[u8]) -> Fingerprint {
    let (head, rest) = command.split_at(command.len().min(SAMPLE_BYTES));
    let tail = &rest[rest.len().saturating_sub(SAMPLE_BYTES)..];
    (database, rustc_hash::FxBuildHasher.hash_one((command.len(), head, tail)))
}
