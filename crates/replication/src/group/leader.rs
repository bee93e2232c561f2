//! The start and end of a leadership, proposals, replies from followers, and the commit rule.

use super::election::WinCondition;
use super::progress::{Mode, Progress};
use super::{Group, Role};
use crate::shared_state::SharedGroupState;
use crate::{LeaderError, ReplicationEvent};
use bytes::Bytes;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::replication::{
    AppendResult, DiskLatency, Entry, FollowerReply, LogPosition, Membership, MessageBody, QuorumOverride, ReplicaState,
};

/// Failed snapshot transfers after which a leader that cannot commit without them lets another replica try.
const MAX_BLOCKING_SNAPSHOT_FAILURES: u32 = 2;

pub(super) struct Leadership {
    /// The index of the term's first entry.
    pub first_index: u64,
    /// One per other node of the newest membership.
    pub followers: Vec<Progress>,
    /// The nodes to notify once the newest membership is committed.
    pub removed_nodes: Vec<NodeId>,
    quorum_deadline: Instant,
    start_time: Instant,
}

impl Leadership {
    pub fn find_follower(&mut self, node: NodeId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|progress| progress.node == node)
    }
}

impl Group {
    pub(super) fn become_leader(&mut self, shared: &mut SharedGroupState, win_condition: WinCondition) {
        tracing::info!(shard = %self.shard, term = self.term, "elected leader");
        metrics::counter!("hearthdb_elections_won_total").increment(1);
        let last_index = self.entries.get_last_index();
        let others = self.entries.get_membership().iterate_nodes().filter(|&node| node != shared.node);
        // Otherwise each transfer of the leadership would restart the delay before a suspension.
        let get_silence_start_time = |node| shared.peers.get_silence_start_time(node).unwrap_or(shared.now);
        self.role = Role::Leader(Leadership {
            first_index: last_index + 1,
            followers: others.map(|node| Progress::new(node, last_index, get_silence_start_time(node))).collect(),
            removed_nodes: Vec::new(),
            start_time: shared.now,
            quorum_deadline: shared.now + shared.config.election_timeout * 2,
        });
        (self.pre_vote_count, self.vote_count) = (0, 0);
        self.cancel_quorum_override();
        let lost_nodes = if let WinCondition::Override { lost_nodes } = &win_condition { &lost_nodes[..] } else { &[] };
        let mut membership = self.exclude_nodes(lost_nodes);
        if last_index == 0 && hearthdb_base::cluster_version::is_version_5_active() {
            membership
                .set_founding_id(rand::Rng::random(&mut shared.random), LogPosition { term: self.term, index: 1 });
        }
        let is_newly_registered = self.add_registration(&mut membership, shared.node, self.incarnation);
        if matches!(win_condition, WinCondition::Override { .. }) {
            tracing::warn!(shard = %self.shard, ?lost_nodes, "quorum overridden; commits that only the lost nodes held are gone");
            if !membership.voters.contains(&shared.node) {
                membership.learners.retain(|learner| *learner != shared.node);
                membership.voters.push(shared.node);
            }
            // The survivors may be the suspended voters, so all become active; otherwise they could form no quorum.
            membership.inactive_voters.clear();
            let surviving_term = self.entries.get_last_position().term;
            membership.overrides.push(QuorumOverride { term: self.term, surviving_term });
            self.append_membership(shared, membership);
        } else if is_newly_registered {
            self.append_membership_entry(shared, membership);
        } else {
            self.append_proposal(shared, Bytes::new());
        }
    }

    /// Returns the term if this replica leads and has applied the term's first entry.
    pub fn get_serving_term(&self) -> Option<u64> {
        matches!(&self.role, Role::Leader(leadership) if leadership.first_index <= self.applied_index)
            .then_some(self.term)
    }

    pub(super) fn get_followers(&self) -> &[Progress] {
        match &self.role {
            Role::Leader(leadership) => &leadership.followers,
            _ => &[],
        }
    }

    pub(super) fn get_follower(&self, node: NodeId) -> Option<&Progress> {
        self.get_followers().iter().find(|progress| progress.node == node)
    }

    /// Also returns `true` while a follower has had no time to respond to a new leader.
    pub(super) fn may_be_reachable(&self, shared: &SharedGroupState, progress: &Progress) -> bool {
        let is_new = |leadership: &Leadership| shared.now - leadership.start_time < shared.config.election_timeout;
        progress.is_reachable(shared) || matches!(&self.role, Role::Leader(leadership) if is_new(leadership))
    }

    pub fn append_proposal(&mut self, shared: &mut SharedGroupState, data: Bytes) -> u64 {
        if !data.is_empty() {
            self.report_missed_bytes(shared, data.len());
        }
        self.schedule_send(shared);
        self.append_entry(shared, Entry { term: self.term, data, membership: None }, self.commit_index)
    }

    pub(super) fn handle_follower_reply(&mut self, shared: &mut SharedGroupState, from: NodeId, reply: FollowerReply) {
        if reply.state == ReplicaState::Recovered && self.reject_if_superseded(shared, from, reply.incarnation) {
            return;
        }
        let last_index = self.entries.get_last_index();
        let Role::Leader(leadership) = &mut self.role else { return };
        let Some(progress) = leadership.find_follower(from) else { return };
        progress.record_contact(shared.now, &reply, last_index);
        shared.outage_pacer.record_peer_report(from, reply.has_faster_link);
        progress.is_catching_up = reply.is_catching_up && self.shard.is_data();
        if progress.is_lagging(shared, &self.entries, self.commit_index) {
            progress.lag_start_time.get_or_insert(shared.now);
        } else {
            progress.lag_start_time = None;
        }
        match reply.result {
            AppendResult::Accepted { index } if index <= last_index => {
                if progress.mode == Mode::CatchUp {
                    let size_bytes = self.entries.count_bytes(progress.window_index, index);
                    shared.catch_up_pacer.record_acknowledgement(&shared.config, from, size_bytes, shared.now);
                    shared.is_catch_up_requested = true;
                }
                progress.record_acknowledgement(index, shared.now);
                if !progress.is_lagging(shared, &self.entries, self.commit_index) {
                    progress.lag_start_time = None;
                }
            }
            AppendResult::Rejected { previous_index, last, commit_index } if reply.state == progress.state => {
                self.handle_rejection(shared, from, previous_index, last, commit_index);
            }
            _ => {}
        }
        self.register_follower(shared, from);
        self.advance_leader_commit(shared);
        self.continue_suspensions(shared);
        self.schedule_send(shared);
    }

    /// Returns the lowest index that an append can name as its previous entry.
    pub(super) fn get_min_previous_index(&self) -> u64 {
        self.entries.get_base_index().max(self.unreadable_index)
    }

    fn handle_rejection(
        &mut self,
        shared: &mut SharedGroupState,
        from: NodeId,
        previous_index: u64,
        last: LogPosition,
        commit_index: u64,
    ) {
        let min_index = self.get_min_previous_index();
        let Role::Leader(leadership) = &mut self.role else { return };
        let Some(progress) = leadership.find_follower(from) else { return };
        let is_empty = progress.state == ReplicaState::Empty;
        let is_current = match progress.mode {
            Mode::Search { .. } => previous_index + 1 == progress.next_index,
            Mode::Pipeline | Mode::CatchUp => {
                is_empty || (progress.match_index + 1..progress.next_index).contains(&previous_index)
            }
            Mode::Snapshot => false,
        };
        if !is_current {
            return;
        }
        if !is_empty && previous_index > min_index {
            let common_index = if self.entries.contains_position(last) { last.index } else { commit_index };
            progress.start_search(common_index.min(previous_index - 1).max(min_index), false);
        } else if self.entries.find_membership(self.applied_index).contains_node(from) {
            progress.mode = Mode::Snapshot;
            progress.snapshot_count += 1;
            shared.events.push_back(ReplicationEvent::SnapshotNeeded { shard: self.shard, node: from });
        } else {
            progress.start_search(self.entries.get_last_index(), true);
        }
    }

    pub fn record_snapshot_progress(&mut self, shared: &SharedGroupState, node: NodeId) {
        if let Role::Leader(leadership) = &mut self.role
            && let Some(progress) = leadership.find_follower(node)
        {
            progress.advance_time = Some(shared.now);
        }
    }

    /// The next heartbeat finds out whether the transfer succeeded, which also spaces the attempts.
    pub fn finish_snapshot_transfer(&mut self, node: NodeId) {
        if let Role::Leader(leadership) = &mut self.role
            && let Some(progress) = leadership.find_follower(node)
            && progress.mode == Mode::Snapshot
        {
            progress.start_search(self.entries.get_last_index(), true);
        }
    }

    /// Commits the entries up to the highest index of this term that a quorum has synced.
    ///
    /// - An index below `Leadership::first_index` is never counted. A later leader can overwrite an entry of an earlier
    ///   term even if a majority holds it, so such an entry commits only through one of this term.
    /// - This replica counts with `durable_index`, because a crash loses the entries after it.
    /// - A follower counts only from `get_first_counted_index` on, so a quorum that includes a restarted follower also
    ///   holds the registration of its incarnation.
    pub(super) fn advance_leader_commit(&mut self, shared: &mut SharedGroupState) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let membership = self.entries.get_membership();
        let own_match = (self.durable_index, self.state, 0);
        let get_match = |voter| match leadership.followers.iter().find(|progress| progress.node == voter) {
            Some(progress) => (progress.match_index, progress.state, progress.get_first_counted_index(membership)),
            None => own_match,
        };
        let is_committed = |index: u64| {
            membership.has_quorum(|voter| {
                let (match_index, state, first_counted_index) = get_match(voter);
                (first_counted_index..=match_index).contains(&index).then_some(state)
            })
        };
        let min_index = leadership.first_index.max(self.commit_index + 1);
        let match_indexes = membership.voters.iter().map(|&voter| get_match(voter).0);
        let Some(index) = match_indexes.filter(|&index| index >= min_index && is_committed(index)).max() else {
            return;
        };
        debug_assert_eq!(
            self.entries.get_term(index),
            Some(self.term),
            "the leader of shard {} commits an entry of another term by counting replicas: index={index}",
            self.shard
        );
        self.commit_index = index;
        if self.state != ReplicaState::Recovered {
            let registration = membership.find_registration(shared.node);
            assert!(
                registration.is_some_and(|own| own.incarnation == self.incarnation && own.position.index <= index),
                "the leader of shard {} has committed index {index} without its registration: {registration:?}",
                self.shard
            );
            self.state = ReplicaState::Recovered;
        }
        if membership.position.index <= index {
            for node in std::mem::take(&mut leadership.removed_nodes) {
                self.send_removal_if_excluded(shared, node);
            }
        }
        self.announce_commit(shared);
        self.schedule_send(shared);
    }

    pub(super) fn get_voter_state(&self, shared: &SharedGroupState, node: NodeId) -> Option<ReplicaState> {
        if node == shared.node { Some(self.state) } else { self.get_follower(node)?.get_reachable_state(shared) }
    }

    pub(super) fn is_quorum_reachable(&self, shared: &SharedGroupState, membership: &Membership) -> bool {
        membership.has_quorum(|voter| self.get_voter_state(shared, voter))
    }

    /// Runs once per heartbeat interval. A leader that cannot commit makes way for one that may.
    pub fn handle_heartbeat_timer(&mut self, shared: &mut SharedGroupState) {
        self.evict_entries(shared);
        self.report_outages(shared, 0);
        self.send_link_probes(shared);
        let has_quorum = self.is_quorum_reachable(shared, self.entries.get_membership());
        let Role::Leader(leadership) = &mut self.role else { return };
        if has_quorum {
            leadership.quorum_deadline = shared.now + shared.config.election_timeout;
        } else if shared.now >= leadership.quorum_deadline {
            tracing::warn!(shard = %self.shard, term = self.term, "the leader cannot reach a quorum");
            return self.resign_leadership(shared, None);
        }
        if shared.is_log_too_slow_to_lead()
            && self.list_faster_voters(shared).into_iter().any(|node| self.transfer_leadership(shared, node).is_ok())
        {
            return tracing::warn!(shard = %self.shard, "transferred leadership because a log write is stalled or slow");
        }
        if self.transfer_to_faster_link(shared) {
            return tracing::warn!(shard = %self.shard, "transferred leadership because this store's links are slow");
        }
        if let Some(successor) = self.find_alternative_snapshot_source(shared) {
            tracing::warn!(shard = %self.shard, "transferring leadership because snapshots that the quorum needs keep failing");
            return self.resign_leadership(shared, Some(successor));
        }
        self.advance_suspensions(shared);
        self.send_heartbeats(shared);
    }

    /// Returns the followers whose disks work better than this one, if they form a majority without it.
    fn list_faster_voters(&self, shared: &SharedGroupState) -> Vec<NodeId> {
        let voters = &self.entries.get_membership().voters;
        let mut nodes: Vec<_> = (self.get_followers().iter())
            .filter(|progress| progress.get_reachable_state(shared) == Some(ReplicaState::Recovered))
            .filter(|progress| match shared.get_disk_health().latency {
                DiskLatency::Stalled => {
                    progress.disk.latency == DiskLatency::Normal || progress.match_index > self.durable_index
                }
                _ => progress.disk.latency == DiskLatency::Normal && !progress.disk.has_long_syncs,
            })
            .map(|progress| progress.node)
            .filter(|node| voters.contains(node))
            .collect();
        if nodes.len() <= voters.len() / 2 {
            return Vec::new();
        }
        // Spreads this worker's groups over their followers.
        let offset = self.shard.index as usize % nodes.len();
        nodes.rotate_left(offset);
        nodes
    }

    /// A leader with corrupt data cannot send snapshots. If its quorum needs one, no follower ever recovers, so none
    /// qualifies for `transfer_leadership`.
    fn find_alternative_snapshot_source(&self, shared: &SharedGroupState) -> Option<NodeId> {
        let voters = &self.entries.get_membership().voters;
        let mut followers = self.get_followers().iter().filter(|progress| voters.contains(&progress.node));
        followers.clone().find(|progress| progress.snapshot_count > MAX_BLOCKING_SNAPSHOT_FAILURES)?;
        let recovered =
            voters.iter().filter(|&&node| self.get_voter_state(shared, node) == Some(ReplicaState::Recovered));
        if recovered
            .filter(|&&node| self.get_follower(node).is_none_or(|progress| progress.snapshot_count == 0))
            .count()
            > voters.len() / 2
        {
            return None;
        }
        followers
            .find(|progress| progress.is_reachable(shared) && progress.match_index == self.entries.get_last_index())
            .map(|progress| progress.node)
    }

    pub fn transfer_leadership(&mut self, shared: &mut SharedGroupState, target: NodeId) -> Result<(), LeaderError> {
        if !matches!(self.role, Role::Leader(_)) {
            return Err(LeaderError::NotLeader);
        }
        self.send_appends(shared);
        let is_voter = self.entries.get_membership().voters.contains(&target);
        let progress = self.get_follower(target).filter(|_| is_voter).ok_or(LeaderError::InvalidTarget)?;
        if !progress.is_caught_up(shared) || progress.next_index <= self.entries.get_last_index() {
            return Err(LeaderError::TargetNotReady);
        }
        self.resign_leadership(shared, Some(target));
        Ok(())
    }

    fn resign_leadership(&mut self, shared: &mut SharedGroupState, successor: Option<NodeId>) {
        for progress in self.get_followers() {
            self.send_message(
                shared,
                progress.node,
                MessageBody::Resignation { successor, last: self.entries.get_last_position() },
            );
        }
        self.become_follower(shared, successor);
        self.schedule_campaign(shared, shared.config.election_timeout / 2);
    }
}
