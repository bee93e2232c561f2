//! Single-step membership change, and how a replica learns that it was removed.
//!
//! # Invariants
//! - A leader changes the voters, their statuses or the learners only when the previous change and an entry of its own
//!   term are committed, so the memberships that can elect or commit at any moment differ in at most one voter.
//! - A node becomes a voter only when it is recovered, and the leader is always a voter.
//! - A voter is removed only when the previous change no longer depends on its disk, which nobody repairs afterwards.

use super::progress::Progress;
use super::suspension::has_active_majority;
use super::{Group, Role};
use crate::shared_state::SharedGroupState;
use crate::{LeaderError, MembershipChange, ReplicationEvent};
use bytes::Bytes;
use hearthdb_base::NodeId;
use hearthdb_protocol::replication::{Entry, LogPosition, Membership, MessageBody, VoteRequest};

/// The removal position of a group that placement has abandoned. It is later than every membership.
const ABANDONED_POSITION: LogPosition = LogPosition { term: u64::MAX, index: u64::MAX };

impl Group {
    pub fn change_membership(
        &mut self,
        shared: &mut SharedGroupState,
        change: MembershipChange,
    ) -> Result<(), LeaderError> {
        self.get_serving_term().ok_or(LeaderError::NotLeader)?;
        let current = self.entries.get_membership();
        let (node, is_in_effect) = match change {
            MembershipChange::AddLearner(node) => (node, current.contains_node(node)),
            MembershipChange::PromoteLearner(node) => (node, current.voters.contains(&node)),
            MembershipChange::RemoveNode(node) => (node, !current.contains_node(node)),
        };
        if is_in_effect {
            return Ok(());
        }
        if current.position.index > self.commit_index {
            return Err(LeaderError::ChangeInProgress);
        }
        let mut membership = current.clone();
        match change {
            MembershipChange::AddLearner(_) => membership.learners.push(node),
            MembershipChange::PromoteLearner(_) => {
                let Role::Leader(leadership) = &mut self.role else { return Err(LeaderError::NotLeader) };
                let progress = leadership.find_follower(node).ok_or(LeaderError::InvalidTarget)?;
                let is_registered =
                    progress.find_registration_index(current).is_some_and(|index| index <= self.commit_index);
                if !is_registered
                    || !progress.is_caught_up(shared)
                    || progress.match_index < current.position.index
                    || !progress.catch_up_rounds.advance_round(progress.match_index, self.commit_index, shared.now)
                {
                    return Err(LeaderError::TargetNotReady);
                }
                membership.learners.retain(|learner| *learner != node);
                membership.voters.push(node);
            }
            MembershipChange::RemoveNode(_) if node == shared.node => return Err(LeaderError::InvalidTarget),
            MembershipChange::RemoveNode(_) if !self.is_membership_held_without(shared, node) => {
                return Err(LeaderError::QuorumAtRisk);
            }
            MembershipChange::RemoveNode(_) => membership = self.exclude_nodes(&[node]),
        }
        if !has_active_majority(&membership) || !self.is_quorum_reachable(shared, &membership) {
            return Err(LeaderError::QuorumAtRisk);
        }
        assert!(
            membership.voters.len().abs_diff(current.voters.len()) <= 1,
            "{change:?} of shard {} changes more than one voter: {current:?}",
            self.shard
        );
        self.append_membership(shared, membership);
        Ok(())
    }

    /// Returns whether the current membership is on a majority of its voters other than `node`, or on all of those.
    fn is_membership_held_without(&self, shared: &SharedGroupState, node: NodeId) -> bool {
        let Membership { voters, position, .. } = self.entries.get_membership();
        let is_holder = |voter| {
            voter == shared.node
                || self.get_follower(voter).is_some_and(|progress| progress.match_index >= position.index)
        };
        let remaining = voters.iter().filter(|&&voter| voter != node);
        let holder_count = remaining.clone().filter(|&&voter| is_holder(voter)).count();
        holder_count > voters.len() / 2 || holder_count == remaining.count()
    }

    pub(super) fn exclude_nodes(&self, nodes: &[NodeId]) -> Membership {
        let mut membership = self.entries.get_membership().clone();
        membership.voters.retain(|node| !nodes.contains(node));
        membership.inactive_voters.retain(|(node, _)| !nodes.contains(node));
        membership.learners.retain(|node| !nodes.contains(node));
        membership.registrations.retain(|registration| !nodes.contains(&registration.node));
        membership
    }

    pub(super) fn append_membership(&mut self, shared: &mut SharedGroupState, mut membership: Membership) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let last_index = self.entries.get_last_index();
        // A quorum override changes the membership with the first entry of its term.
        debug_assert!(
            leadership.first_index > last_index
                || leadership.first_index.max(self.entries.get_membership().position.index) <= self.commit_index,
            "shard {} changes its membership before the previous change and the term's first entry are committed: \
             previous={:?} first_index={} commit_index={}",
            self.shard,
            self.entries.get_membership().position,
            leadership.first_index,
            self.commit_index
        );
        membership.position = LogPosition { term: self.term, index: last_index + 1 };
        let Membership { voters, inactive_voters, learners, .. } = &membership;
        tracing::info!(shard = %self.shard, ?voters, ?inactive_voters, ?learners, "changing membership");
        let removed = leadership.followers.extract_if(.., |progress| !membership.contains_node(progress.node));
        leadership.removed_nodes.extend(removed.map(|progress| progress.node));
        for node in membership.iterate_nodes() {
            if node != shared.node && leadership.find_follower(node).is_none() {
                leadership.followers.push(Progress::new(node, last_index, shared.now));
            }
        }
        self.append_membership_entry(shared, membership);
    }

    pub(super) fn append_membership_entry(&mut self, shared: &mut SharedGroupState, membership: Membership) {
        assert!(
            membership.voters.contains(&shared.node) && has_active_majority(&membership),
            "the leader of shard {} is no voter, or half of the voters are inactive: {membership:?}",
            self.shard
        );
        let current = self.entries.get_membership();
        debug_assert!(
            membership.position != current.position
                || (&membership.voters, &membership.inactive_voters, &membership.learners)
                    == (&current.voters, &current.inactive_voters, &current.learners),
            "a registration in shard {} changes the members: current={current:?} new={membership:?}",
            self.shard
        );
        let entry = Entry { term: self.term, data: Bytes::new(), membership: Some(Box::new(membership)) };
        self.append_entry(shared, entry, self.commit_index);
        self.schedule_send(shared);
    }

    /// Queries the other members whether this replica, which has no leader and cannot campaign, is still one of them.
    pub(super) fn send_membership_queries(&mut self, shared: &mut SharedGroupState) {
        for node in self.entries.get_membership().iterate_nodes() {
            if node != shared.node {
                self.send_message(shared, node, MessageBody::MembershipQuery);
            }
        }
        self.become_follower(shared, None);
        self.schedule_campaign(shared, shared.config.election_timeout * 2);
    }

    pub(super) fn handle_membership_query(&mut self, shared: &mut SharedGroupState, from: NodeId) {
        self.send_removal_if_excluded(shared, from);
        if self.entries.get_last_index() == 0 {
            // The sender has just been created, so the first election may succeed now.
            self.expedite_campaign(shared);
        }
    }

    /// A learner whose promotion a later leader has overwritten rejects its vote to the replicas that still count it as
    /// a voter, and cannot campaign itself. So it passes on what that leader's next `Append` would have told them.
    pub(super) fn send_membership_conflict(
        &self,
        shared: &mut SharedGroupState,
        candidate: NodeId,
        request: &VoteRequest,
    ) {
        let (position, leader_term) = (request.membership_position, self.entries.get_last_position().term);
        if !self.entries.get_membership().voters.contains(&shared.node)
            && leader_term > request.last.term
            && position.index > self.entries.get_base_index()
            && !self.entries.contains_position(position)
        {
            self.send_message(shared, candidate, MessageBody::MembershipConflict { position, leader_term });
        }
    }

    /// Has the effect of a delayed `Append` of `leader_term`. That is safe in a later term too, if the log has no entry
    /// from `leader_term` on: a leader commits only with acknowledgements of its own entries, so none since has counted
    /// this replica's. Such a leader may remember the log's end, so the term advances to depose it.
    pub(super) fn handle_membership_conflict(
        &mut self,
        shared: &mut SharedGroupState,
        position: LogPosition,
        leader_term: u64,
    ) {
        if leader_term > self.entries.get_last_position().term
            && position.index > self.commit_index
            && self.entries.contains_position(position)
        {
            self.observe_term(shared, if leader_term >= self.term { leader_term } else { self.term + 1 });
            self.become_follower(shared, None);
            self.truncate_log(shared, position.index);
        }
    }

    pub(super) fn send_removal_if_excluded(&self, shared: &mut SharedGroupState, node: NodeId) {
        if self.has_data() && !self.entries.find_membership(self.commit_index).contains_node(node) {
            self.send_message(
                shared,
                node,
                MessageBody::Removal { position: self.entries.get_position(self.commit_index) },
            );
        }
    }

    pub fn abandon_replica(&mut self, shared: &mut SharedGroupState) {
        self.handle_removal(shared, ABANDONED_POSITION);
    }

    pub fn revoke_abandonment(&mut self, shared: &mut SharedGroupState) {
        if self.removal.take_if(|position| *position == ABANDONED_POSITION).is_some() {
            self.write_state(shared);
        }
    }

    /// Leaves a tombstone, unless this replica knows a membership after `position`, which may have added it again.
    pub fn handle_removal(&mut self, shared: &mut SharedGroupState, position: LogPosition) {
        let membership = self.entries.get_membership();
        if position < membership.position || self.removal >= Some(position) {
            return;
        }
        let had_data = self.has_data();
        self.removal = Some(position);
        self.discard_data(shared);
        if had_data {
            tracing::info!(shard = %self.shard, index = position.index, "replica removed");
            shared.events.push_back(ReplicationEvent::ReplicaRemoved { shard: self.shard });
        }
    }
}
