//! The start and end of a leadership, proposals, replies from followers, and the commit rule.

use super::election::Victory;
use super::progress::{Mode, Progress};
use super::{Group, Role};
use crate::host::Host;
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
    pub(super) fn become_leader(&mut self, host: &mut Host, victory: Victory) {
        tracing::info!(shard = %self.shard, term = self.term, "elected leader");
        metrics::counter!("hearthdb_elections_won_total").increment(1);
        let last_index = self.entries.get_last_index();
        let others = self.entries.get_membership().iterate_nodes().filter(|&node| node != host.node);
        self.role = Role::Leader(Leadership {
            first_index: last_index + 1,
            followers: others.map(|node| Progress::new(node, last_index, host.now)).collect(),
            removed_nodes: Vec::new(),
            start_time: host.now,
            quorum_deadline: host.now + host.config.election_timeout * 2,
        });
        (self.pre_vote_count, self.vote_count) = (0, 0);
        self.cancel_quorum_override();
        let lost_nodes = if let Victory::Override { lost_nodes } = &victory { &lost_nodes[..] } else { &[] };
        let mut membership = self.exclude_nodes(lost_nodes);
        let is_newly_registered = self.add_registration(&mut membership, host.node, self.incarnation);
        if matches!(victory, Victory::Override { .. }) {
            tracing::warn!(shard = %self.shard, ?lost_nodes, "quorum overridden; commits that only the lost nodes held are gone");
            if !membership.voters.contains(&host.node) {
                membership.learners.retain(|learner| *learner != host.node);
                membership.voters.push(host.node);
            }
            // The survivors may be the voters that were suspended.
            membership.inactive_voters.clear();
            let surviving_term = self.entries.get_last_position().term;
            membership.overrides.push(QuorumOverride { term: self.term, surviving_term });
            self.append_membership(host, membership);
        } else if is_newly_registered {
            self.append_membership_entry(host, membership);
        } else {
            self.append_proposal(host, Bytes::new());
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

    /// Also returns `true` while a follower has had no time to answer a new leader.
    pub(super) fn may_be_reachable(&self, host: &Host, progress: &Progress) -> bool {
        let is_new = |leadership: &Leadership| host.now - leadership.start_time < host.config.election_timeout;
        progress.is_reachable(host) || matches!(&self.role, Role::Leader(leadership) if is_new(leadership))
    }

    pub fn append_proposal(&mut self, host: &mut Host, data: Bytes) -> u64 {
        if !data.is_empty() {
            self.report_outages(host, data.len());
        }
        self.schedule_send(host);
        self.append_entry(host, Entry { term: self.term, data, membership: None }, self.commit_index)
    }

    pub(super) fn handle_follower_reply(&mut self, host: &mut Host, from: NodeId, reply: FollowerReply) {
        if reply.state == ReplicaState::Recovered && self.reject_if_superseded(host, from, reply.incarnation) {
            return;
        }
        let last_index = self.entries.get_last_index();
        let Role::Leader(leadership) = &mut self.role else { return };
        let Some(progress) = leadership.find_follower(from) else { return };
        progress.record_contact(host.now, &reply, last_index);
        host.outage_pacer.record_peer_report(from, reply.has_faster_link);
        progress.is_catching_up = reply.is_catching_up && self.shard.is_data();
        if progress.is_lagging(host, &self.entries, self.commit_index) {
            progress.lag_start_time.get_or_insert(host.now);
        } else {
            progress.lag_start_time = None;
        }
        match reply.result {
            AppendResult::Accepted { index } if index <= last_index => {
                progress.record_acknowledgement(index);
                if !progress.is_lagging(host, &self.entries, self.commit_index) {
                    progress.lag_start_time = None;
                }
            }
            AppendResult::Rejected { previous_index, last, commit_index } if reply.state == progress.state => {
                self.handle_rejection(host, from, previous_index, last, commit_index);
            }
            _ => {}
        }
        self.register_follower(host, from);
        self.advance_leader_commit(host);
        // The heartbeat timer starts a suspension. Its second step, and a resumption, follow without that delay.
        if !self.entries.get_membership().inactive_voters.is_empty() {
            self.advance_suspensions(host);
        }
        self.schedule_send(host);
    }

    /// Returns the lowest index that an append can name as its previous entry.
    pub(super) fn get_min_previous_index(&self) -> u64 {
        self.entries.get_base_index().max(self.unreadable_index)
    }

    fn handle_rejection(
        &mut self,
        host: &mut Host,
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
            host.events.push_back(ReplicationEvent::SnapshotNeeded { shard: self.shard, node: from });
        } else {
            progress.start_search(self.entries.get_last_index(), true);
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
    pub(super) fn advance_leader_commit(&mut self, host: &mut Host) {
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
        self.commit_index = index;
        if self.state != ReplicaState::Recovered {
            let registration = membership.find_registration(host.node);
            assert!(
                registration.is_some_and(|own| own.incarnation == self.incarnation && own.position.index <= index),
                "the leader of shard {} has committed index {index} without its registration: {registration:?}",
                self.shard
            );
            self.state = ReplicaState::Recovered;
        }
        if membership.position.index <= index {
            for node in std::mem::take(&mut leadership.removed_nodes) {
                self.send_removal_if_excluded(host, node);
            }
        }
        self.announce_commit(host);
        self.schedule_send(host);
    }

    pub(super) fn get_voter_state(&self, host: &Host, node: NodeId) -> Option<ReplicaState> {
        if node == host.node { Some(self.state) } else { self.get_follower(node)?.get_reachable_state(host) }
    }

    pub(super) fn is_quorum_reachable(&self, host: &Host, membership: &Membership) -> bool {
        membership.has_quorum(|voter| self.get_voter_state(host, voter))
    }

    /// Runs once per heartbeat interval. A leader that cannot commit makes way for one that may.
    pub fn handle_heartbeat_timer(&mut self, host: &mut Host) {
        self.evict_entries(host);
        self.report_outages(host, 0);
        self.send_link_probes(host);
        let has_quorum = self.is_quorum_reachable(host, self.entries.get_membership());
        let Role::Leader(leadership) = &mut self.role else { return };
        if has_quorum {
            leadership.quorum_deadline = host.now + host.config.election_timeout;
        } else if host.now >= leadership.quorum_deadline {
            tracing::warn!(shard = %self.shard, term = self.term, "the leader cannot reach a quorum");
            return self.resign_leadership(host, None);
        }
        if host.is_log_too_slow_to_lead()
            && self.list_faster_voters(host).into_iter().any(|node| self.transfer_leadership(host, node).is_ok())
        {
            return tracing::warn!(shard = %self.shard, "transferred leadership because a log write is stalled or slow");
        }
        if self.transfer_to_faster_link(host) {
            return tracing::warn!(shard = %self.shard, "transferred leadership because this store's links are slow");
        }
        if let Some(successor) = self.find_alternative_snapshot_source(host) {
            tracing::warn!(shard = %self.shard, "transferring leadership because snapshots that the quorum needs keep failing");
            return self.resign_leadership(host, Some(successor));
        }
        self.advance_suspensions(host);
        self.send_heartbeats(host);
    }

    /// Returns the followers whose disks work better than this one, if they form a majority without it.
    fn list_faster_voters(&self, host: &Host) -> Vec<NodeId> {
        let voters = &self.entries.get_membership().voters;
        let mut nodes: Vec<_> = (self.get_followers().iter())
            .filter(|progress| progress.get_reachable_state(host) == Some(ReplicaState::Recovered))
            .filter(|progress| match host.get_disk_health().latency {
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

    /// A leader with damaged data cannot send snapshots. If its quorum needs one, no follower ever recovers, so none
    /// qualifies for `transfer_leadership`.
    fn find_alternative_snapshot_source(&self, host: &Host) -> Option<NodeId> {
        let voters = &self.entries.get_membership().voters;
        let mut followers = self.get_followers().iter().filter(|progress| voters.contains(&progress.node));
        followers.clone().find(|progress| progress.snapshot_count > MAX_BLOCKING_SNAPSHOT_FAILURES)?;
        let recovered =
            voters.iter().filter(|&&node| self.get_voter_state(host, node) == Some(ReplicaState::Recovered));
        if recovered
            .filter(|&&node| self.get_follower(node).is_none_or(|progress| progress.snapshot_count == 0))
            .count()
            > voters.len() / 2
        {
            return None;
        }
        followers
            .find(|progress| progress.is_reachable(host) && progress.match_index == self.entries.get_last_index())
            .map(|progress| progress.node)
    }

    pub fn transfer_leadership(&mut self, host: &mut Host, target: NodeId) -> Result<(), LeaderError> {
        if !matches!(self.role, Role::Leader(_)) {
            return Err(LeaderError::NotLeader);
        }
        self.send_appends(host);
        let is_voter = self.entries.get_membership().voters.contains(&target);
        let progress = self.get_follower(target).filter(|_| is_voter).ok_or(LeaderError::InvalidTarget)?;
        if !progress.is_caught_up(host) || progress.next_index <= self.entries.get_last_index() {
            return Err(LeaderError::TargetNotReady);
        }
        self.resign_leadership(host, Some(target));
        Ok(())
    }

    fn resign_leadership(&mut self, host: &mut Host, successor: Option<NodeId>) {
        for progress in self.get_followers() {
            self.send_message(
                host,
                progress.node,
                MessageBody::Resignation { successor, last: self.entries.get_last_position() },
            );
        }
        self.become_follower(host, successor);
        self.schedule_campaign(host, host.config.election_timeout / 2);
    }
}
