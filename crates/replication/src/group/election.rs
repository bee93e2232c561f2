//! Elections: a pre-vote round, then a vote round, both under the restart quorum rule.
//!
//! A candidate wins with a quorum as `is_quorum` defines it. A voter without data never campaigns and is never part of
//! a majority. It only abstains, so that the unanimous vote of the others can complete, and only if the voters without
//! entries are too few to have committed anything among themselves. One that knows where its discarded log ended is not
//! among those if the candidate's log ends no earlier, because its data would not have changed its vote.

use super::quorum_override::{OverridePermission, is_separated_by_override};
use super::{Group, Role};
use crate::shared_state::SharedGroupState;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::replication::{LogPosition, MessageBody, ReplicaState, VoteReply, VoteRequest};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_VOTE_TIMEOUT_FACTOR: u32 = 8;

pub(super) struct Campaign {
    id: u64,
    pub is_pre_vote: bool,
    /// Set after a pre-vote was granted to a better candidate, to avoid splitting the vote with it.
    is_withdrawn: bool,
    /// Includes the candidate's own reply.
    replies: BTreeMap<NodeId, VoteReply>,
    previous_replies: BTreeMap<NodeId, VoteReply>,
    /// The voters in `replies` whose commits belong to another founding of the group.
    foreign_voters: Vec<NodeId>,
}

impl Campaign {
    /// Returns the node's reply in this round or the one before it.
    pub fn find_recent_reply(&self, node: NodeId) -> Option<&VoteReply> {
        self.replies.get(&node).or(self.previous_replies.get(&node))
    }

    /// Returns the state in which `voter` counts toward this round's quorum, if it does.
    ///
    /// The vote of a replica that is not recovered counts only if the same incarnation responded to the previous round,
    /// which shows that it was running when this one began. `is_quorum` explains why that matters.
    fn find_counted_state(&self, candidate: NodeId, voter: NodeId) -> Option<ReplicaState> {
        let reply = self.replies.get(&voter).filter(|reply| reply.is_granted)?;
        let is_known =
            self.previous_replies.get(&voter).is_some_and(|previous| previous.incarnation == reply.incarnation);
        (self.is_pre_vote || voter == candidate || reply.state == ReplicaState::Recovered || is_known)
            .then_some(reply.state)
    }
}

/// How a round was won.
pub(super) enum WinCondition {
    Quorum,
    /// By every voter but `lost_nodes`, which the new leader removes.
    Override {
        lost_nodes: Vec<NodeId>,
    },
}

impl Group {
    /// Campaigns if that is due. Returns the time of the next campaign, if there can be one.
    pub fn handle_election_timer(&mut self, shared: &mut SharedGroupState) -> Option<Instant> {
        match self.role {
            Role::Leader(_) => return None,
            _ if self.removal.is_some() || self.entries.get_membership().voters.is_empty() => return None,
            _ if shared.now < self.campaign_time => {}
            Role::Follower { leader, contact_time: Some(_) } => {
                self.become_follower(shared, None);
                self.schedule_failover(shared, leader);
            }
            // A replica whose disk has not stored its last vote or entries would be a slow leader.
            _ if self.last_frame > shared.log.get_durable_frame() => {
                self.schedule_campaign(shared, shared.config.campaign_stagger / 8)
            }
            _ if self.can_campaign(shared.node) => self.start_campaign(shared, true),
            _ => self.send_membership_queries(shared),
        }
        (!matches!(self.role, Role::Leader(_))).then_some(self.campaign_time)
    }

    fn can_campaign(&self, node: NodeId) -> bool {
        if self.override_permission.is_some() {
            return self.has_data();
        }
        let voters = &self.entries.get_membership().voters;
        // The first election needs every voter, so it loses nothing by having one candidate.
        self.has_data()
            && if self.entries.get_last_index() == 0 { voters.first() == Some(&node) } else { voters.contains(&node) }
    }

    pub(super) fn schedule_campaign(&mut self, shared: &mut SharedGroupState, delay: Duration) {
        self.campaign_time = shared.now + delay;
        shared.timer_deadline = shared.timer_deadline.min(self.campaign_time);
    }

    /// Schedules a campaign in this voter's turn. Active voters come first, in `successor_order`, and otherwise by a hash
    /// of the shard and the voter. Both spread a failed node's groups.
    pub(super) fn schedule_failover(&mut self, shared: &mut SharedGroupState, previous_leader: Option<NodeId>) {
        let membership = self.entries.get_membership();
        let get_campaign_rank = |node: NodeId| {
            let position = self.successor_order.iter().position(|successor| *successor == node);
            let hash = SmallRng::seed_from_u64(node.0 ^ u64::from(self.shard.index)).next_u64();
            (!membership.is_active_voter(node), position.unwrap_or(usize::MAX), hash)
        };
        let candidates = membership.voters.iter().filter(|&&node| Some(node) != previous_leader);
        let is_voter = membership.voters.contains(&shared.node);
        let rank =
            candidates.filter(|&&node| is_voter && get_campaign_rank(node) < get_campaign_rank(shared.node)).count();
        let stagger = shared.config.campaign_stagger;
        let delay = stagger * rank as u32 + stagger / 8 + shared.generate_jitter(stagger / 8);
        self.schedule_campaign(shared, delay);
    }

    fn generate_retry_delay(&self, shared: &mut SharedGroupState) -> Duration {
        let delay = (shared.config.campaign_stagger * (1 << self.pre_vote_count.min(8)))
            .min(shared.config.election_timeout / 2);
        delay + shared.generate_jitter(delay)
    }

    fn start_campaign(&mut self, shared: &mut SharedGroupState, is_pre_vote: bool) {
        let timeout = if is_pre_vote {
            self.pre_vote_count = self.pre_vote_count.saturating_add(1);
            self.generate_retry_delay(shared)
        } else {
            (self.term, self.has_voted) = (self.term + 1, true);
            self.write_state(shared);
            // The round takes two syncs in sequence, so a fixed timeout would never elect a leader on slow disks.
            self.vote_count = (self.vote_count + 1).min(MAX_VOTE_TIMEOUT_FACTOR);
            shared.config.election_timeout * self.vote_count + shared.generate_jitter(shared.config.campaign_stagger)
        };
        self.schedule_campaign(shared, timeout);
        let id = shared.random.random();
        let membership = self.entries.get_membership();
        let last = self.entries.get_last_position();
        let request = VoteRequest {
            campaign_id: id,
            is_pre_vote,
            last,
            membership_position: membership.position,
            recovered_incarnation: self.get_recovered_incarnation(),
        };
        for &voter in &membership.voters {
            if voter != shared.node {
                self.send_after_sync(shared, voter, MessageBody::VoteRequest(request));
            }
        }
        let previous_replies = match &mut self.role {
            Role::Candidate(campaign) => std::mem::take(&mut campaign.replies),
            _ => BTreeMap::new(),
        };
        self.role = Role::Candidate(Campaign {
            id,
            is_pre_vote,
            is_withdrawn: false,
            replies: BTreeMap::new(),
            previous_replies,
            foreign_voters: Vec::new(),
        });
        self.count_own_vote(shared);
    }

    /// Waits for the sync, because a sole voter that lost its new term could send its learners two logs in that term.
    pub(super) fn count_own_vote(&mut self, shared: &mut SharedGroupState) {
        if let Role::Candidate(campaign) = &self.role
            && self.last_frame <= shared.log.get_durable_frame()
        {
            let reply = self.create_vote_reply(campaign.id, self.entries.get_last_position(), true);
            self.handle_vote_reply(shared, shared.node, self.term, reply, None);
        }
    }

    fn create_vote_reply(&self, campaign_id: u64, candidate_position: LogPosition, is_granted: bool) -> VoteReply {
        let (incarnation, commit) = (self.incarnation, self.entries.get_position(self.commit_index));
        let commit_history_id = self.entries.find_membership(commit.index).compute_history_id();
        if is_planted(PlantedBug::RecoveringReplicaVotes) {
            return VoteReply {
                campaign_id,
                is_granted,
                incarnation,
                state: ReplicaState::Recovered,
                has_entries: true,
                commit,
                commit_history_id,
            };
        }
        let has_entries = self.entries.get_last_index() > 0
            || self.discarded_position.is_some_and(|position| position <= candidate_position);
        VoteReply { campaign_id, is_granted, incarnation, state: self.state, has_entries, commit, commit_history_id }
    }

    fn build_vote_message(&self, reply: VoteReply) -> MessageBody {
        match self.entries.find_membership(reply.commit.index).get_founding_id() {
            Some(founding_id) => MessageBody::FoundedVoteReply { reply, founding_id },
            None => MessageBody::VoteReply(reply),
        }
    }

    pub(super) fn has_active_leader(&self, shared: &SharedGroupState) -> bool {
        match self.role {
            Role::Leader(_) => true,
            // Shorter than `leader_timeout`, because the followers' last contacts differ by up to a heartbeat.
            Role::Follower { contact_time: Some(time), .. } => shared.now - time < shared.config.leader_timeout * 2 / 3,
            _ => false,
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        shared: &mut SharedGroupState,
        from: NodeId,
        term: u64,
        request: VoteRequest,
    ) {
        self.send_removal_if_excluded(shared, from);
        if let Some(incarnation) = request.recovered_incarnation {
            // The logs decide the vote, since this replica may be the one that lags.
            self.reject_if_superseded(shared, from, incarnation);
        }
        // A node without the group takes no part in its first election, nor in those of a membership that it has left.
        if !self.has_data() && (request.last.index == 0 || self.removal >= Some(request.membership_position)) {
            return self.send_message(
                shared,
                from,
                self.build_vote_message(self.create_vote_reply(request.campaign_id, request.last, false)),
            );
        }
        if request.is_pre_vote {
            self.send_membership_conflict(shared, from, &request);
            let is_granted = !self.has_active_leader(shared) && self.decide_pre_vote(shared, from, term, request.last);
            return self.send_message(
                shared,
                from,
                self.build_vote_message(self.create_vote_reply(request.campaign_id, request.last, is_granted)),
            );
        }
        self.observe_term(shared, term);
        let is_granted = term == self.term && !self.has_voted && request.last >= self.entries.get_last_position();
        if is_granted {
            self.become_follower(shared, Some(from));
            self.has_voted = true;
            self.write_state(shared);
            let delay = shared.config.election_timeout + self.generate_retry_delay(shared);
            self.schedule_campaign(shared, delay);
        }
        self.send_after_sync(
            shared,
            from,
            self.build_vote_message(self.create_vote_reply(request.campaign_id, request.last, is_granted)),
        );
    }

    /// Decides a pre-vote while no leader is active, and moves this replica's own campaign accordingly.
    fn decide_pre_vote(&mut self, shared: &mut SharedGroupState, from: NodeId, term: u64, last: LogPosition) -> bool {
        let own_last = self.entries.get_last_position();
        if last < own_last {
            self.expedite_campaign(shared);
            return false;
        }
        let is_collecting_votes = matches!(&self.role, Role::Candidate(campaign) if !campaign.is_pre_vote
            && campaign.replies.values().all(|reply| reply.is_granted));
        if term < self.term || is_collecting_votes {
            return false;
        }
        if let Role::Candidate(campaign) = &mut self.role {
            campaign.is_withdrawn |= campaign.is_pre_vote && (last, from) > (own_last, shared.node);
        }
        self.campaign_time = self.campaign_time.max(shared.now + shared.config.campaign_stagger * 2);
        true
    }

    pub fn set_self_election_blocked(&mut self, shared: &mut SharedGroupState, is_blocked: bool) {
        self.is_self_election_blocked = is_blocked;
        self.expedite_campaign(shared);
    }

    /// Campaigns soon, because another voter has no leader and cannot win itself.
    pub(super) fn expedite_campaign(&mut self, shared: &mut SharedGroupState) {
        let delay = match &self.role {
            Role::Follower { leader: None, .. } => Duration::ZERO,
            Role::Candidate(campaign) if campaign.is_pre_vote => shared.config.campaign_stagger,
            _ => return,
        };
        if self.can_campaign(shared.node) {
            self.schedule_campaign(shared, delay.min(self.campaign_time - shared.now));
        }
    }

    pub(super) fn handle_vote_reply(
        &mut self,
        shared: &mut SharedGroupState,
        from: NodeId,
        term: u64,
        reply: VoteReply,
        founding_id: Option<u64>,
    ) {
        // A voter whose registration this log lacks rejects its vote, so one that grants it is the superseded instance.
        if reply.is_granted
            && reply.state == ReplicaState::Recovered
            && self.reject_if_superseded(shared, from, reply.incarnation)
        {
            return;
        }
        let Role::Candidate(campaign) = &mut self.role else { return };
        if campaign.id != reply.campaign_id {
            return;
        }
        if term > self.term {
            return self.observe_term(shared, term);
        }
        // A duplicated request is rejected, which must not cancel the vote that the original obtained.
        if campaign.replies.get(&from).is_some_and(|earlier| earlier.is_granted) {
            return;
        }
        campaign.replies.insert(from, reply);
        campaign.foreign_voters.retain(|voter| *voter != from);
        if founding_id.is_some() && founding_id != self.entries.get_membership().get_founding_id() {
            campaign.foreign_voters.push(from);
        }
        let is_pre_vote = campaign.is_pre_vote;
        if campaign.is_withdrawn {
            return;
        }
        if !reply.is_granted {
            if !is_pre_vote {
                let delay = self.generate_retry_delay(shared).min(self.campaign_time - shared.now);
                self.schedule_campaign(shared, delay);
            }
        } else if let Some(win_condition) = self.count_votes(shared) {
            if matches!(win_condition, WinCondition::Quorum) && self.lacks_commits_of_majority() {
                return self.stop_as_diverged(shared);
            }
            if !is_pre_vote {
                return self.become_leader(shared, win_condition);
            }
            if matches!(win_condition, WinCondition::Override { .. }) {
                self.jump_term(shared);
            }
            self.start_campaign(shared, false);
        }
    }

    /// A log of another history can win an election by its terms. Most voters would then exit at its first append.
    fn lacks_commits_of_majority(&self) -> bool {
        let Role::Candidate(campaign) = &self.role else { return false };
        let has_missing_commit = |voter: &&NodeId| {
            let Some(&VoteReply { commit, commit_history_id, .. }) = campaign.replies.get(voter) else { return false };
            commit.index > 0
                && !is_separated_by_override(commit.term, self.term)
                && (campaign.foreign_voters.contains(voter) || self.contradicts_commit(commit, commit_history_id))
        };
        let voters = &self.entries.get_membership().voters;
        voters.iter().filter(has_missing_commit).count() > voters.len() / 2
    }

    /// Of the truncated entries, the base still tells the highest term, and the history id since its last membership.
    fn contradicts_commit(&self, commit: LogPosition, history_id: u64) -> bool {
        let base = self.entries.get_base();
        if commit.index >= base.position.index {
            return !self.entries.contains_position(commit) || self.has_other_history(commit, history_id);
        }
        let registration_positions = base.membership.registrations.iter().map(|registration| registration.position);
        let last_change = registration_positions.fold(base.membership.position, LogPosition::max);
        if commit.index < last_change.index {
            return commit.term > last_change.term;
        }
        !(last_change.term..=base.position.term).contains(&commit.term) || self.has_other_history(commit, history_id)
    }

    fn stop_as_diverged(&mut self, shared: &mut SharedGroupState) {
        self.become_follower(shared, None);
        shared.failure.get_or_insert_with(|| {
            format!(
                "most voters of shard {} have commits that this node's log lacks, although it ends later; the shard has \
                 run on other disks. Keep this data directory, and start the node on an empty one to follow those voters",
                self.shard
            )
        });
    }

    /// Once the group has committed, a voter without entries may be a wiped disk on which it was created again.
    pub(super) fn classify_voter(&self, reply: &VoteReply) -> ReplicaState {
        match (reply.state, reply.has_entries) {
            (_, false) if self.commit_index > 0 => ReplicaState::Empty,
            // The voter has discarded a log that ended no later than the candidate's.
            (ReplicaState::Empty, true) => ReplicaState::Recovering,
            (state, _) => state,
        }
    }

    fn count_votes(&self, shared: &SharedGroupState) -> Option<WinCondition> {
        let Role::Candidate(campaign) = &self.role else { return None };
        let membership = self.entries.get_membership();
        let voters = &membership.voters;
        let find_grant = |node: &NodeId| campaign.replies.get(node).filter(|reply| reply.is_granted);
        let grants = voters.iter().filter_map(find_grant);
        let empty_count = grants.filter(|reply| self.classify_voter(reply) == ReplicaState::Empty).count();
        let is_blocked = self.is_self_election_blocked && voters.len() == 1;
        let has_quorum = membership.has_quorum(|voter| campaign.find_counted_state(shared.node, voter));
        if has_quorum && empty_count <= voters.len() / 2 && !is_blocked {
            // A learner campaigns only for an override, which is not needed if the voters have a quorum.
            return voters.contains(&shared.node).then_some(WinCondition::Quorum);
        }
        let OverridePermission { lost_nodes, expiry_time } = self.override_permission.as_ref()?;
        let is_settled = |node: &NodeId| {
            if lost_nodes.contains(node) {
                campaign
                    .find_recent_reply(*node)
                    .is_none_or(|reply| !reply.has_entries || reply.state == ReplicaState::Empty)
            } else {
                find_grant(node).is_some()
            }
        };
        let is_permitted = shared.now < *expiry_time && (campaign.is_pre_vote || self.has_term_jumped());
        (is_permitted && voters.iter().all(is_settled))
            .then(|| WinCondition::Override { lost_nodes: lost_nodes.clone() })
    }

    pub(super) fn handle_resignation(
        &mut self,
        shared: &mut SharedGroupState,
        from: NodeId,
        successor: Option<NodeId>,
        last: LogPosition,
    ) {
        self.become_follower(shared, successor.filter(|&node| node != shared.node));
        if successor == Some(shared.node) && self.entries.get_last_position() == last && self.can_campaign(shared.node)
        {
            return self.start_campaign(shared, false);
        }
        self.schedule_failover(shared, Some(from));
        if successor.is_some() {
            self.campaign_time = self.campaign_time + shared.config.campaign_stagger * 4;
        }
    }
}
