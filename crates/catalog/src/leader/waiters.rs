//! Replies that are decided, and wait until their effects are durable and visible.

use super::tasks::TaskId;
use crate::rows::{Row, define_enum_layout, define_struct_layout};
use hearthdb_base::{Instant, RegionId};
use hearthdb_protocol::catalog::{Rejection, Reply};
use hearthdb_protocol::lifecycle::MoveId;
use hearthdb_protocol::service::Caller;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A waiter gets a response at a time when all its conditions hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    TaskFinished(TaskId),
    /// The names feed up to this sequence number is in the region's directory, or in a majority of at least three.
    /// Either way the region can obtain it without the catalog; the majority avoids waiting for a snapshot load.
    InDirectory(RegionId, u64),
    /// The names feed up to this sequence number is in a majority of the directories. A recovering catalog finds it there.
    InMajority(u64),
    /// The control feed is acknowledged up to this sequence number.
    ControlAcknowledged(u64),
    /// The region has left the applied topology.
    RegionRemoved(RegionId),
    /// Never stored, because commits are numbered per term.
    CommitApplied(u64),
    /// Never stored, and never holds: the end of the move replaces the waiter's outcome.
    MoveEnded {
        move_id: MoveId,
        is_cancelling: bool,
    },
}

/// The result of a command, which is stored so that a duplicate gets the same one.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub result: Result<Reply, Rejection>,
    pub conditions: SmallVec<[Condition; 3]>,
}

define_enum_layout!(Condition {
    0 => TaskFinished(task),
    1 => InDirectory(region, sequence),
    2 => InMajority(sequence),
    3 => ControlAcknowledged(sequence),
    4 => RegionRemoved(region),
    else Self::CommitApplied(_) | Self::MoveEnded { .. }
});
define_struct_layout!(Outcome { result, conditions });

impl Row for Outcome {}

impl Outcome {
    pub fn new(reply: Reply, conditions: impl IntoIterator<Item = Condition>) -> Self {
        Self { result: Ok(reply), conditions: conditions.into_iter().collect() }
    }

    pub fn from_rejection(rejection: Rejection) -> Self {
        Self { result: Err(rejection), conditions: SmallVec::new() }
    }
}

pub struct Waiter {
    pub caller: Caller,
    pub arrival_time: Instant,
    pub is_command: bool,
    pub outcome: Outcome,
}

/// Each waiter is stored under its first condition that does not hold.
#[derive(Default)]
pub struct Waiters {
    waiters: BTreeMap<Condition, Vec<Waiter>>,
}

impl Waiters {
    pub fn add_waiter(&mut self, condition: Condition, waiter: Waiter) {
        self.waiters.entry(condition).or_insert_with(|| Vec::with_capacity(1)).push(waiter);
    }

    pub fn take_waiters(&mut self, conditions: RangeInclusive<Condition>) -> Vec<Waiter> {
        self.waiters.extract_if(conditions, |_, _| true).flat_map(|(_, waiters)| waiters).collect()
    }

    /// Removes the waiters for which `should_remove` returns true.
    pub fn remove_waiters(&mut self, mut should_remove: impl FnMut(Condition, &Waiter) -> bool) {
        self.waiters.retain(|condition, waiters| {
            waiters.retain(|waiter| !should_remove(*condition, waiter));
            !waiters.is_empty()
        });
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.waiters.into_values().flatten().map(|waiter| waiter.caller)
    }
}
