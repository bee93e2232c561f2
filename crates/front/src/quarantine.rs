//! Keeps a statement that has stalled or killed a leader away from the next one.
//!
//! A front cannot see why a leader was lost, so it goes by what the statement had in common with the loss:
//!
//! | Evidence | Lost leaders that withhold it |
//! | --- | --- |
//! | The leader reported the statement as long-running | 1 |
//! | An identical statement was in flight at an earlier loss, and none has been executed since | 1 |
//! | None: any request can be in flight when a machine fails | 2 |
//!
//! The second row covers `withTransaction`, whose retry is a new request. A withheld statement gets an error that no
//! driver retries, and identical ones are rejected for a period that grows with each repetition.

use crate::sharded_map::ShardedMap;
use hearthdb_base::{DatabaseId, Instant};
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
    rejection_period: Duration,
    rejected_until: Instant,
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
        let rejected_until = (self.0.get_entry_count() > 0).then(|| {
            let key = compute_fingerprint(database, command);
            self.0.update_partition(&key, |suspects| suspects.get(&key).map(|suspect| suspect.rejected_until))
        });
        match rejected_until.flatten() {
            Some(time) if now < time => Verdict::Reject { remaining_duration: time - now },
            Some(time) if now - time <= SUSPICION_PERIOD => Verdict::Send { max_lost_leader_count: 1 },
            _ => Verdict::Send { max_lost_leader_count: 2 },
        }
    }

    /// Records that a leader has executed the statement and survived.
    pub fn record_execution(&self, database: DatabaseId, command: &[u8]) {
        if self.0.get_entry_count() > 0 {
            let key = compute_fingerprint(database, command);
            self.0.update_partition(&key, |suspects| suspects.remove(&key));
        }
    }

    /// Records that a leader was lost while it held the statement, which was not executed afterwards.
    pub fn record_loss(&self, now: Instant, database: DatabaseId, command: &[u8], was_withheld: bool) {
        let key = compute_fingerprint(database, command);
        self.0.update_partition(&key, |suspects| {
            let Suspect { rejection_period, rejected_until } = suspects.entry(key).or_default();
            // Identical statements that were in flight together count once.
            if now < *rejected_until {
                return;
            }
            *rejected_until = now;
            if was_withheld {
                *rejection_period =
                    (*rejection_period * REJECTION_PERIOD_FACTOR).clamp(MIN_REJECTION_PERIOD, MAX_REJECTION_PERIOD);
                *rejected_until = now + *rejection_period;
            }
        });
    }

    /// Forgets the expired suspects in a part of the table.
    pub fn sweep_suspects(&self, now: Instant) {
        self.0.sweep_next_partition(|_, suspect| now - suspect.rejected_until <= SUSPICION_PERIOD);
    }
}

fn compute_fingerprint(database: DatabaseId, command: &[u8]) -> Fingerprint {
    let (head, rest) = command.split_at(command.len().min(SAMPLE_BYTES));
    let tail = &rest[rest.len().saturating_sub(SAMPLE_BYTES)..];
    (database, rustc_hash::FxBuildHasher.hash_one((command.len(), head, tail)))
}
