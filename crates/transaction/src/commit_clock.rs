//! The hybrid clock from which a leader takes the `operationTime` of commits and reads.
//!
//! The shard stores a ceiling of its times, in the proposal of the first commit that exceeds the previous ceiling. A new
//! leader continues above it, and the target of a move above the source's time. Reads write nothing.
//!
//! # Invariants
//! These hold whatever the wall clocks do, except across a quorum override.
//! - Each commit of a database has a later time than all earlier ones, across terms and moves.
//! - No commit has an earlier time than a read of its database that has missed it.
//! - After an undated commit, the latest time and the ceiling are undated until they have reached an undisputed present.

use crate::state::record::{decode_value, encode_value};
use crate::task::{Blocked, read_or_prefetch};
use hearthdb_base::CommitTime;
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::service::{LeaderContext, ProposalId};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use std::collections::VecDeque;

/// Has only the ceiling.
const CLOCK_KEYSPACE: KeyspaceId = KeyspaceId(4);
const CEILING_KEY: &[u8] = &[0];
/// A busy shard stores a ceiling once per this time. A new leader's times lead its wall clock by at most this much.
pub(crate) const CEILING_LEAD_MS: i64 = 100;

#[derive(Default)]
pub(crate) struct CommitClock {
    is_loaded: bool,
    /// No later commit gets an earlier time.
    next_time: CommitTime,
    /// No commit so far has a later time.
    latest_time: CommitTime,
    proposed_ceiling: CommitTime,
    /// Every later leader's commits exceed it.
    applied_ceiling: CommitTime,
    unapplied_proposals: VecDeque<UnappliedProposal>,
}

struct UnappliedProposal {
    id: ProposalId,
    /// That of its first commit.
    time: CommitTime,
    ceiling: CommitTime,
}

impl CommitClock {
    /// Must succeed before the term's first use of the clock.
    pub fn load_ceiling(&mut self, context: &mut dyn LeaderContext) -> Result<(), Blocked> {
        if self.is_loaded {
            return Ok(());
        }
        let snapshot = context.get_snapshot(CLOCK_KEYSPACE);
        let ceiling: CommitTime =
            read_or_prefetch(&snapshot, |snapshot, mode| decode_value(snapshot.get(CEILING_KEY, mode)?))?;
        (self.is_loaded, self.proposed_ceiling, self.applied_ceiling) = (true, ceiling, ceiling);
        // The commits of a release without a ceiling have had the times of wall clocks.
        let has_ceiling = ceiling != CommitTime::default();
        self.advance_past(if has_ceiling { ceiling } else { CommitTime::from_unix_ms(context.get_unix_time_ms()) });
        Ok(())
    }

    /// Makes all later commits exceed `time`. That outlasts the term once a later `record_proposal` is applied.
    pub fn advance_past(&mut self, time: CommitTime) {
        (self.latest_time, self.next_time) = (self.latest_time.max(time), self.next_time.max(time.get_successor()));
    }

    pub fn allocate_commit_time(&mut self, unix_time_ms: i64) -> CommitTime {
        let time = self.next_time.max(CommitTime::from_unix_ms(unix_time_ms));
        debug_assert!(
            time > self.latest_time,
            "a commit time does not increase: time={time:?} latest_time={:?}",
            self.latest_time
        );
        self.advance_past(time);
        time
    }

    /// Like `allocate_commit_time`, for a commit that may really happen at any time from `unix_time_ms` on.
    pub fn allocate_undated_time(&mut self, unix_time_ms: i64) -> CommitTime {
        let time = self.allocate_commit_time(unix_time_ms).to_undated();
        self.advance_past(time);
        time
    }

    /// Returns a time for a proposal that changes no database.
    pub fn allocate_boundary_time(&mut self, now: ShardTime) -> CommitTime {
        match now.is_disputed() && self.latest_time.is_undated() {
            true => self.allocate_undated_time(now.unix_time_ms),
            false => self.allocate_commit_time(now.unix_time_ms),
        }
    }

    /// Records that the latest time belongs to `proposal`, and adds a new ceiling to its `batch` if one is needed.
    pub fn record_proposal(&mut self, proposal: ProposalId, batch: &mut WriteBatch, unix_time_ms: i64) {
        assert!(self.is_loaded, "a commit precedes the loading of the clock's ceiling: proposal={proposal:?}");
        let time = self.latest_time;
        if time > self.proposed_ceiling || (time.is_undated() && !self.proposed_ceiling.is_undated()) {
            // The lead is relative to the wall clock, so that it does not accumulate over failovers and moves.
            let ceiling_ms = unix_time_ms.saturating_add(CEILING_LEAD_MS).max(time.to_unix_ms() + 1);
            let ceiling = CommitTime::from_unix_ms(ceiling_ms).max(time).max(self.proposed_ceiling);
            self.proposed_ceiling = if time.is_undated() { ceiling.to_undated() } else { ceiling };
            batch.put(CLOCK_KEYSPACE, CEILING_KEY, &encode_value(&self.proposed_ceiling));
        }
        let ceiling = self.proposed_ceiling;
        debug_assert!(
            self.applied_ceiling.max(time) <= ceiling,
            "a later leader could repeat a commit time: time={time:?} ceiling={ceiling:?} applied_ceiling={:?}",
            self.applied_ceiling
        );
        match self.unapplied_proposals.back_mut() {
            Some(last) if last.id == proposal => last.ceiling = ceiling,
            _ => self.unapplied_proposals.push_back(UnappliedProposal { id: proposal, time, ceiling }),
        }
    }

    /// Returns a time that no commit so far exceeds.
    pub fn get_latest_time(&self) -> CommitTime {
        self.latest_time
    }

    pub fn get_proposed_ceiling(&self) -> CommitTime {
        self.proposed_ceiling
    }

    /// Returns a time that no commit or read so far exceeds.
    pub fn get_next_time(&self) -> CommitTime {
        self.next_time
    }

    /// Returns a time such that every commit to this shard that the applied state lacks has this time or a later one.
    pub fn get_read_time(&mut self, unix_time_ms: i64) -> CommitTime {
        self.next_time = self.next_time.max(CommitTime::from_unix_ms(unix_time_ms));
        let time = self.unapplied_proposals.front().map_or(self.next_time, |proposal| proposal.time);
        time.min(self.applied_ceiling.get_successor())
    }

    pub fn handle_applied(&mut self, applied_proposal: ProposalId) {
        while let Some(proposal) = self.unapplied_proposals.pop_front_if(|proposal| proposal.id <= applied_proposal) {
            self.applied_ceiling = proposal.ceiling;
        }
    }
}
