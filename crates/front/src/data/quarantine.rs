//! Keeps a statement that has stalled or killed a leader away from the next one.
//!
//! A front cannot see why a leader was lost, so it goes by what the statement had in common with the loss:
//!
//! | Evidence | Lost leaders that convict it |
//! | --- | --- |
//! | The leader reported that the statement hangs or holds much memory | 1 |
//! | An identical statement was convicted, and none has been executed since | 1 that crashed |
//! | None: any request can be in flight when a machine fails | 2 of one shard that crashed |
//!
//! A convicted statement gets an error that no driver retries, and identical ones are rejected for a period that grows
//! with each conviction. A statement after a transaction's first cannot reach two leaders, but the driver's retry of
//! the transaction does, so its losses are counted across the identical statements of one session.

use crate::sharded_map::ShardedMap;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::data::{SessionKey, TransactionHandle};
use std::hash::BuildHasher;
use std::time::Duration;

/// The first period of rejection. An innocent statement can be in flight at two failures, so it is short.
const MIN_REJECTION_PERIOD: Duration = Duration::from_secs(5);
const MAX_REJECTION_PERIOD: Duration = Duration::from_secs(320);
const REJECTION_PERIOD_FACTOR: u32 = 4;
/// How long a statement stays suspect after its last loss or rejection period.
const SUSPICION_PERIOD: Duration = Duration::from_secs(60);
/// A fingerprint covers the command's length, and this many bytes from each of its ends.
const SAMPLE_BYTES: usize = 4 << 10;

type Fingerprint = (DatabaseId, u64);

#[derive(Default)]
struct Suspect {
    /// The last transaction of the statement that the loss of a leader aborted.
    lost_transaction: Option<(SessionKey, TransactionHandle)>,
    /// Zero until the first conviction.
    rejection_period: Duration,
    rejected_until: Instant,
}

impl Suspect {
    fn is_expired(&self, now: Instant) -> bool {
        now - self.rejected_until > SUSPICION_PERIOD
    }

    fn convict(&mut self, now: Instant) {
        // Identical statements that were in flight together count once.
        if now >= self.rejected_until {
            self.rejection_period =
                (self.rejection_period * REJECTION_PERIOD_FACTOR).clamp(MIN_REJECTION_PERIOD, MAX_REJECTION_PERIOD);
            self.rejected_until = now + self.rejection_period;
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Send { max_lost_leader_count: u8 },
    Reject { remaining_duration: Duration },
}

/// Empty unless a leader was recently lost, and then its methods cost one atomic load.
#[derive(Default)]
pub struct Quarantine(ShardedMap<Fingerprint, Suspect>);

impl Quarantine {
    pub fn judge_statement(&self, now: Instant, database: DatabaseId, command: &[u8]) -> Verdict {
        let conviction = (self.0.get_entry_count() > 0).then(|| {
            let key = compute_fingerprint(database, command);
            self.0.update_partition(&key, |suspects| {
                let suspect = suspects
                    .get(&key)
                    .filter(|suspect| !suspect.rejection_period.is_zero() && !suspect.is_expired(now));
                suspect.map(|suspect| suspect.rejected_until)
            })
        });
        match conviction.flatten() {
            Some(rejected_until) if now < rejected_until => {
                Verdict::Reject { remaining_duration: rejected_until - now }
            }
            Some(_) => Verdict::Send { max_lost_leader_count: 1 },
            None => Verdict::Send { max_lost_leader_count: 2 },
        }
    }

    /// Records that a leader has executed the statement and survived.
    pub fn record_execution(&self, database: DatabaseId, command: &[u8]) {
        if self.0.get_entry_count() > 0 {
            let key = compute_fingerprint(database, command);
            self.0.update_partition(&key, |suspects| suspects.remove(&key));
        }
    }

    /// Records that the statement was withheld from a new leader.
    pub fn convict_statement(&self, now: Instant, database: DatabaseId, command: &[u8]) {
        self.update_suspect(now, database, command, |suspect| suspect.convict(now));
    }

    /// Records that the leader of `handle` was lost while it held the statement. Returns whether that convicts it.
    pub fn record_lost_transaction(
        &self,
        now: Instant,
        database: DatabaseId,
        command: &[u8],
        session: SessionKey,
        handle: TransactionHandle,
    ) -> bool {
        self.update_suspect(now, database, command, |suspect| {
            let is_retry = suspect.lost_transaction.replace((session, handle)).is_some_and(|(lost_session, lost)| {
                (lost_session, lost.epoch) == (session, handle.epoch) && lost.term < handle.term
            });
            let is_convicted = is_retry || !suspect.rejection_period.is_zero();
            if is_convicted {
                suspect.convict(now);
            }
            suspect.rejected_until = suspect.rejected_until.max(now);
            is_convicted
        })
    }

    fn update_suspect<R>(
        &self,
        now: Instant,
        database: DatabaseId,
        command: &[u8],
        update: impl FnOnce(&mut Suspect) -> R,
    ) -> R {
        let key = compute_fingerprint(database, command);
        self.0.update_partition(&key, |suspects| {
            let suspect = suspects.entry(key).or_default();
            if suspect.is_expired(now) {
                *suspect = Suspect::default();
            }
            update(suspect)
        })
    }

    /// Forgets the expired suspects in a part of the table.
    pub fn sweep_suspects(&self, now: Instant) {
        self.0.sweep_next_partition(|_, suspect| !suspect.is_expired(now));
    }
}

fn compute_fingerprint(database: DatabaseId, command: &[u8]) -> Fingerprint {
    let (head, rest) = command.split_at(command.len().min(SAMPLE_BYTES));
    let tail = &rest[rest.len().saturating_sub(SAMPLE_BYTES)..];
    (database, rustc_hash::FxBuildHasher.hash_one((command.len(), head, tail)))
}
