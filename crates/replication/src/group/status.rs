//! Read-only views of a replica: probe answers, term claims, write pressure and the operator's status.

use super::{Group, Role};
use crate::host::Host;
use crate::{FollowerStatus, GroupStatus, WaitReason};
use hearthdb_base::NodeId;
use hearthdb_protocol::probe::{ProbeAnswer, TermClaim};
use hearthdb_protocol::replication::{ReplicaState, VoterStatus};
use hearthdb_protocol::service::WritePressure;

impl Group {
    pub fn get_leader(&self, host: &Host) -> Option<NodeId> {
        match self.role {
            Role::Follower { leader, .. } => leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(host.node),
        }
    }

    pub fn get_probe_answer(&self, host: &Host) -> ProbeAnswer {
        ProbeAnswer {
            term: self.term,
            is_recovered: self.state == ReplicaState::Recovered,
            has_commits: self.commit_index > 0,
            incarnation: self.incarnation,
            leader: self.get_leader(host),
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

    pub fn get_write_pressure(&self, host: &Host) -> WritePressure {
        let unapplied_bytes = self.entries.count_bytes(self.applied_index, self.entries.get_last_index());
        match unapplied_bytes.max(host.log.get_pending_bytes()) {
            _ if host.log.is_disk_full() => WritePressure::DiskFull,
            bytes if bytes >= host.config.max_backlog_bytes => WritePressure::Overloaded,
            bytes if bytes >= host.config.max_in_flight_bytes / 2 => WritePressure::Elevated,
            _ => WritePressure::None,
        }
    }

    pub fn get_status(&self, host: &Host) -> GroupStatus {
        let membership = self.entries.get_membership().clone();
        let followers = self.get_followers().iter().map(|progress| FollowerStatus {
            node: progress.node,
            state: progress.get_reachable_state(host),
            match_index: progress.match_index,
            lag_bytes: self
                .entries
                .count_bytes(progress.estimate_match_index(self.replicated_index), self.commit_index),
            is_caught_up: progress.is_caught_up(host)
                && membership.get_voter_status(progress.node) == VoterStatus::Active,
        });
        let followers = followers.collect();
        GroupStatus {
            term: self.term,
            leader: self.get_leader(host),
            state: self.state,
            is_membership_committed: membership.position.index <= self.commit_index,
            membership,
            last_index: self.entries.get_last_index(),
            commit_index: self.commit_index,
            applied_index: self.applied_index,
            replicated_index: self.replicated_index,
            lag_bytes: self.missing_bytes + self.entries.count_bytes(self.applied_index, self.commit_index),
            followers,
            wait_reason: self.find_wait_reason(host),
        }
    }

    pub fn is_tombstone(&self) -> bool {
        self.removal.is_some()
    }

    fn find_wait_reason(&self, host: &Host) -> Option<WaitReason> {
        match &self.role {
            _ if !self.has_data() => Some(WaitReason::Snapshot),
            Role::Follower { contact_time, .. } => contact_time.is_none().then_some(WaitReason::Election),
            Role::Leader(_) => self.find_missing_quorum(|node| self.get_voter_state(host, node)),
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
