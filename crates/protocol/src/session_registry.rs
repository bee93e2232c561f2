//! The messages through which the fronts of a region learn what each of them has done with a session.
//!
//! A front registers facts at a majority of the voters of a directory shard, and receives the facts that they hold. Two
//! majorities intersect, so it learns every fact whose registration had finished. No leader or log is involved.
//! A voter that has restarted or joined copies the records of the others.

use crate::data::TransactionId;
use hearthdb_base::{DatabaseId, RegionId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A statement about one `txnNumber` of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SessionFact {
    /// A front has started the transaction. `owner` is random.
    Started { owner: u64 },
    /// A front may have sent the retryable write to `database`. `attempt` is random for each request of the client.
    Sent { attempt: u64, database: DatabaseId },
    /// The write's `attempt` has succeeded. Unless it has `Failed` too, the driver has had no cause to retry it.
    Answered { attempt: u64 },
    /// The write's `attempt` has ended with a disconnect, so the driver may retry it.
    Failed { attempt: u64 },
    /// The write's `attempt` has been answered with an error, so it is never acknowledged.
    Rejected { attempt: u64 },
    /// A front is about to report that the transaction was aborted.
    Aborted,
    /// The transaction may be the rerun of the previous one, so `RequiresWrite` applies to it.
    MayBeRerun,
    /// The transaction has a statement that any rerun sends again.
    HasRepeatedStatement,
    /// The transaction has more writes than `Wrote` lists.
    HasUntrackedWrites,
    /// The transaction of the previous `txnNumber` was aborted. `split_count` counts the consecutive transactions, up to
    /// that one, which two fronts had started. `allows_rerun` means that its writes are listed as `RequiresWrite`.
    FollowsAbort { split_count: u8 },
    /// The transaction must make the write with this `hash` at least `count` times.
    RequiresWrite { hash: u64, count: u32 },
    /// The transaction has made that write.
    Wrote { hash: u64, count: u32 },
    /// The transaction has run the statement with this `hash`, which any rerun sends again.
    Ran { hash: u64 },
    /// The transaction of the previous `txnNumber` had run that statement.
    PreviousRan { hash: u64 },
    /// The application has asked to commit or abort the transaction. Only an error reply can still cause a rerun.
    Ended,
    /// The transaction of the previous `txnNumber` had `Ended`.
    FollowsEnd,
    /// A front of `region` has started the session's transaction `number`, and has registered that in the regions whose
    /// bits are set in `notified_regions`. Every later `txnNumber` inherits the newest such fact of each region.
    UsedInRegion { region: RegionId, number: u64, notified_regions: u64 },
    /// A transaction has started with this `txnNumber`, or a write with it has run.
    UsedNumber,
    /// The previous `txnNumber` has `UsedNumber`.
    FollowsUsedNumber,
    /// Every lower `txnNumber`, from 1 on, has `UsedNumber`.
    FollowsAllNumbers,
    /// A lower `txnNumber` has `Started`.
    FollowsStart,
    /// A front has acknowledged the commit by itself. A transaction that changed nothing has no outcome record.
    Committed,
    /// A write of a driver that can reuse numbers has the command with this `hash`.
    SentCommand { hash: u64 },
    /// The session's previous write to the database had that command.
    FollowsCommand { hash: u64 },
    /// An attempt of that previous write has `Failed` or was `Rejected`.
    FollowsFailure,
    /// Accompanies `UsedNumber`, with the hash of the database's name.
    UsedInDatabase { hash: u64 },
}

/// Stands for required writes that are unknown. No transaction meets it.
pub const UNKNOWN_REQUIREMENT: SessionFact = SessionFact::RequiresWrite { hash: 0, count: u32::MAX };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRecord {
    pub id: TransactionId,
    pub facts: Vec<SessionFact>,
}

/// Tells which facts a store's record may lack.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RecordCoverage {
    /// The record has every fact that the store has confirmed to a finished registration within this time.
    pub age: Duration,
    /// The same for `Aborted` and `FollowsAbort` alone. It outlasts the eviction of records without those facts.
    pub abort_age: Duration,
    /// The store is a voter of the directory, and has copied the records of the others since it started or joined.
    pub is_recovered: bool,
    /// Some facts come from another store, so their presence does not show that no later one was lost.
    pub has_copied_facts: bool,
    /// The time since another store last began to copy this one's records. That copy lacks later facts.
    pub snapshot_age: Option<Duration>,
}

/// `RecordCoverage::age` for any record of a transaction, and for any record of a write.
pub type TableAges = [Duration; 2];

/// An index in the list of sessions that the source of a copy has made. With an unknown `snapshot_id`, the first one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyPosition {
    pub snapshot_id: u64,
    pub index: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    /// Random. The source makes a new snapshot for each value.
    pub recovery_id: u64,
    pub position: CopyPosition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopiedRecord {
    pub record: SessionRecord,
    pub is_write: bool,
    pub idle_duration: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyPage {
    pub request: CopyRequest,
    /// The most recently used first.
    pub records: Vec<CopiedRecord>,
    pub next_position: Option<CopyPosition>,
    pub ages: TableAges,
}

impl SessionRecord {
    /// Returns what this record implies for the next `txnNumber` that reaches a front.
    fn list_inherited_facts(&self) -> impl Iterator<Item = SessionFact> {
        let is_used = self.facts.contains(&SessionFact::UsedNumber);
        let has_ended = self.facts.contains(&SessionFact::Ended);
        self.facts.iter().filter_map(move |fact| match *fact {
            SessionFact::Ended => Some(SessionFact::FollowsEnd),
            SessionFact::UsedInRegion { .. } => Some(*fact),
            SessionFact::Started { .. } | SessionFact::FollowsStart => Some(SessionFact::FollowsStart),
            SessionFact::UsedNumber => Some(SessionFact::FollowsUsedNumber),
            SessionFact::SentCommand { hash } => Some(SessionFact::FollowsCommand { hash }),
            SessionFact::Failed { .. } | SessionFact::Rejected { .. } => Some(SessionFact::FollowsFailure),
            SessionFact::FollowsAllNumbers if is_used => Some(*fact),
            _ if has_ended => None,
            SessionFact::Wrote { hash, count } => Some(SessionFact::RequiresWrite { hash, count }),
            SessionFact::HasUntrackedWrites => Some(UNKNOWN_REQUIREMENT),
            _ => None,
        })
    }

    /// Keeps the facts of the higher `txnNumber` and those that it inherits, or all facts if the numbers are equal.
    pub fn merge_record(&mut self, mut other: Self) {
        if other.id.number > self.id.number {
            std::mem::swap(self, &mut other);
        }
        match self.id.number - other.id.number {
            0 => self.facts.extend(other.facts),
            1 => self.facts.extend(other.list_inherited_facts()),
            // A transaction in between, which `other` has missed, may not have ended or started.
            _ => self.facts.extend(other.list_inherited_facts().filter(|fact| {
                !matches!(
                    fact,
                    SessionFact::FollowsEnd | SessionFact::FollowsUsedNumber | SessionFact::FollowsAllNumbers
                )
            })),
        }
        self.facts.sort_unstable();
        self.facts.dedup_by(|later, earlier| {
            let is_superseded = match (*later, *earlier) {
                (SessionFact::Wrote { hash, .. }, SessionFact::Wrote { hash: other, .. }) => hash == other,
                (SessionFact::UsedInRegion { region, .. }, SessionFact::UsedInRegion { region: other, .. }) => {
                    region == other
                }
                _ => later == earlier,
            };
            if is_superseded {
                *earlier = *later;
            }
            is_superseded
        });
    }
}
