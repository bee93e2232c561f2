//! Read-only views of a replica: probe results, term claims, write pressure and the operator's status.

use super::progress::{Mode, Progress};
use super::{Group, Role};
use crate::shared_state::SharedGroupState;
use crate::{FollowerStatus, GroupStatus, WaitReason};
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::probe::{ProbeResult, TermClaim};
use hearthdb_protocol::replication::{DiskLatency, DiskSpace, ReplicaState, VoterStatus};
use hearthdb_protocol::service::WritePressure;
use std::time::Duration;

const MAX_LAG_WAIT: Duration = Duration::from_secs(4);
/// Beside a longer lag, background copies run for `COPY_DURATION` of each `COPY_PERIOD`, so that none of them times out.
const COPY_PERIOD: Duration = Duration::from_secs(5);
const COPY_DURATION: Duration = Duration::from_millis(500);

impl Group {
    pub fn get_leader(&self, shared: &SharedGroupState) -> Option<NodeId> {
        match self.role {
            Role::Follower { leader, .. } => leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(shared.node),
        }
    }

    pub fn get_probe_result(&self, shared: &SharedGroupState) -> ProbeResult {
        ProbeResult {
            term: self.term,
            is_recovered: self.state == ReplicaState::Recovered,
            has_commits: self.commit_index > 0,
            incarnation: self.incarnation,
            leader: self.get_leader(shared),
        }
    }

    pub fn get_term_claim(&self) -> TermClaim {
        assert_eq!(self.state, ReplicaState::Recovered, "shard {} serves before it has recovered", self.shard);
        let membership = self.entries.get_membership();
        let get_incarnation = |&voter| {
            let is_active = membership.get_voter_status(voter) == VoterStatus::Active;
            membership.find_registration(voter).filter(|_| is_active).map(|known| known.incarnation).unwrap_or_default()
        };
        TermClaim {
            term: self.term,
            voters: membership.voters.iter().map(|voter| (*voter, get_incarnation(voter))).collect(),
        }
    }

    pub fn get_write_pressure(&self, shared: &SharedGroupState) -> WritePressure {
        let pressure = match self.get_unapplied_bytes().max(shared.log.get_pending_bytes()) {
            _ if shared.log.is_disk_full() || self.lacks_quorum_space(shared, DiskSpace::Reserve) => {
                WritePressure::DiskFull
            }
            bytes if bytes >= shared.config.max_backlog_bytes => WritePressure::Overloaded,
            _ if self.should_wait_for_catch_up(shared) => WritePressure::Throttled,
            bytes if bytes >= shared.config.max_in_flight_bytes / 2 => WritePressure::Elevated,
            _ if self.has_lagging_voter(shared) => WritePressure::Elevated,
            _ => WritePressure::None,
        };
        pressure.max(self.get_outage_pressure(shared))
    }

    fn iterate_other_voters(&self) -> impl Iterator<Item = &Progress> {
        self.get_followers().iter().filter(|progress| self.entries.get_membership().voters.contains(&progress.node))
    }

    /// Returns whether every reachable majority includes a follower whose free space is `space` or less.
    pub fn lacks_quorum_space(&self, shared: &SharedGroupState, space: DiskSpace) -> bool {
        let is_full = |progress: &Progress| progress.disk.space >= space && progress.is_reachable(shared);
        let is_usable = |progress: &&Progress| !is_full(progress) && self.may_be_reachable(shared, progress);
        self.iterate_other_voters().any(is_full)
            && self.iterate_other_voters().filter(is_usable).count() < self.entries.get_membership().voters.len() / 2
    }

    /// After the failure of a faster voter, commits wait until the slowest one has caught up. So background copies must
    /// wait for it.
    fn has_lagging_voter(&self, shared: &SharedGroupState) -> bool {
        let is_copy_due = |lag_start_time| {
            let phase_us = (shared.now - Instant::default()).as_micros() % COPY_PERIOD.as_micros();
            shared.now - lag_start_time >= MAX_LAG_WAIT && phase_us < COPY_DURATION.as_micros()
        };
        self.iterate_pacing_voters(shared).any(|progress| {
            progress.is_lagging(shared, &self.entries, self.commit_index)
                && !progress.lag_start_time.is_some_and(is_copy_due)
        })
    }

    /// Returns the other voters for which background copies wait. In a data shard only a voter with long syncs is given
    /// up after `MAX_LAG_WAIT`, because copies that have resumed keep it from ever catching up.
    pub(super) fn iterate_pacing_voters(&self, shared: &SharedGroupState) -> impl Iterator<Item = &Progress> {
        self.iterate_other_voters().filter(move |progress| {
            let has_timed_out = (progress.disk.has_long_syncs || !self.shard.is_data())
                && progress.lag_start_time.is_some_and(|time| shared.now - time >= MAX_LAG_WAIT);
            progress.mode != Mode::Snapshot
                && progress.get_reachable_state(shared) != Some(ReplicaState::Empty)
                && self.may_be_reachable(shared, progress)
                && progress.disk.latency != DiskLatency::Stalled
                && !has_timed_out
                && progress.disk.space < DiskSpace::Reserve
        })
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.entries.count_bytes(self.applied_index, self.entries.get_last_index())
    }

    pub fn get_status(&self, shared: &SharedGroupState) -> GroupStatus {
        let membership = self.entries.get_membership().clone();
        let followers = self.get_followers().iter().map(|progress| FollowerStatus {
            node: progress.node,
            state: progress.get_reachable_state(shared),
            match_index: progress.match_index,
            disk: progress.disk,
            is_caught_up: progress.is_caught_up(shared)
                && membership.get_voter_status(progress.node) == VoterStatus::Active,
        });
        let followers = followers.collect();
        GroupStatus {
            term: self.term,
            leader: self.get_leader(shared),
            state: self.state,
            is_membership_committed: membership.position.index <= self.commit_index,
            membership,
            last_index: self.entries.get_last_index(),
            commit_index: self.commit_index,
            applied_index: self.applied_index,
            followers,
            wait_reason: self.find_wait_reason(shared),
        }
    }

    pub fn is_tombstone(&self) -> bool {
        self.removal.is_some()
    }

    fn find_wait_reason(&self, shared: &SharedGroupState) -> Option<WaitReason> {
        match &self.role {
            _ if !self.has_data() => Some(WaitReason::Snapshot),
            Role::Follower { contact_time, .. } => contact_time.is_none().then_some(WaitReason::Election),
            Role::Leader(_) => self.find_missing_quorum(|node| self.get_voter_state(shared, node)),
            Role::Candidate(campaign) => {
                let get_state = |node| campaign.find_recent_reply(node).map(|reply| self.classify_voter(reply));
                self.find_missing_quorum(get_state).or(Some(WaitReason::Election))
            }
        }
    }

    fn find_missing_quorum(&self, get_state: impl Fn(NodeId) -> Option<ReplicaState>) -> Option<WaitReason> {
        let membership = self.entries.get_membership();
        let voters = &membership.voters;
        let select_voters = |state| voters.iter().copied().filter(|&node| get_state(node) == state).collect::<Vec<_>>();
        let empty = select_voters(Some(ReplicaState::Empty));
        let has_quorum = membership.has_quorum(&get_state) && empty.len() <= voters.len() / 2;
        (!has_quorum).then(|| WaitReason::Quorum {
            unreachable: select_voters(None),
            recovering: select_voters(Some(ReplicaState::Recovering)),
            empty,
            suspended: membership.inactive_voters.iter().map(|(node, _)| *node).collect(),
        })
    }
}
