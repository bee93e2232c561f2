//! A replica's handling of its leader's messages.

use super::{Group, Role};
use crate::ReplicationEvent;
use crate::shared_state::SharedGroupState;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::replication::{
    Append, AppendResult, FollowerReply, Heartbeat, LogPosition, MessageBody, ReplicaState,
};

impl Group {
    /// Records a message from the leader of `term`, which is not earlier than the current term.
    pub(super) fn follow_leader(&mut self, shared: &mut SharedGroupState, leader: NodeId, term: u64) {
        let known_leader = match self.role {
            Role::Leader(_) => Some(shared.node),
            Role::Follower { leader, contact_time: Some(_) } => leader,
            _ => None,
        };
        assert!(
            term > self.term || known_leader.is_none_or(|known_leader| known_leader == leader),
            "shard {} has two leaders in term {term}: {known_leader:?} and {leader:?}",
            self.shard
        );
        self.become_follower(shared, None);
        if term > self.term || !self.has_voted {
            self.adopt_term(shared, term, true);
            self.write_state(shared);
        }
        self.role = Role::Follower { leader: Some(leader), contact_time: Some(shared.now) };
        self.campaign_time = shared.now + shared.config.leader_timeout;
        (self.pre_vote_count, self.vote_count) = (0, 0);
        self.cancel_quorum_override();
    }

    pub(super) fn handle_append(&mut self, shared: &mut SharedGroupState, leader: NodeId, append: Append) {
        if self.is_backlog_full(shared) {
            // The backlog is too large, so the append is dropped. The leader resends it like a lost message.
            return;
        }
        let mut history_id = append.previous_history_id;
        if !self.remove_conflict(shared, append.previous, history_id)
            || append.previous.index > self.entries.get_last_index()
        {
            return self.reject_append(shared, leader, append.previous.index);
        }
        let mut index = append.previous.index;
        for entry in append.entries {
            index += 1;
            history_id = entry.membership.as_ref().map_or(history_id, |membership| membership.compute_history_id());
            if !self.remove_conflict(shared, LogPosition { term: entry.term, index }, history_id) {
                return self.reject_append(shared, leader, append.previous.index);
            }
            if index > self.entries.get_last_index() {
                self.append_entry(shared, entry, append.commit_index);
            }
        }
        if append.previous.index < index && index < append.commit_index {
            if shared.now >= shared.catching_up_until {
                shared.catch_up_start_time = shared.now;
            }
            shared.catching_up_until = shared.now + shared.config.election_timeout;
        }
        self.advance_follower_commit(shared, append.commit_index.min(index));
        if index < append.commit_index && self.should_delay_acknowledgement(shared) {
            self.delayed_acknowledgement = Some((self.term, index));
        } else {
            self.send_after_sync(shared, leader, self.create_reply(shared, AppendResult::Accepted { index }));
        }
    }

    pub fn get_apply_backlog_bytes(&self) -> u64 {
        self.entries.count_bytes(self.applied_index, self.commit_index)
    }

    /// Unwritten and unapplied entries stay in memory. A group with few unapplied ones continues, because the total may be
    /// that of a damaged replica, which applies nothing until it is rebuilt.
    fn is_backlog_full(&self, shared: &SharedGroupState) -> bool {
        let (own_bytes, max_bytes) = (self.get_apply_backlog_bytes(), 2 * shared.config.max_backlog_bytes);
        own_bytes.max(shared.log.get_pending_bytes()) > max_bytes
            || (shared.apply_backlog_bytes > max_bytes && own_bytes > shared.group_cache_bytes)
    }

    /// Unapplied entries stay in memory, so a catch-up must not outrun their application.
    fn should_delay_acknowledgement(&self, shared: &SharedGroupState) -> bool {
        shared.has_apply_backlog() && self.get_apply_backlog_bytes() > shared.config.max_append_bytes as u64
    }

    pub fn send_delayed_acknowledgement(&mut self, shared: &mut SharedGroupState) {
        if self.delayed_acknowledgement.is_some()
            && !self.should_delay_acknowledgement(shared)
            && let Some((term, index)) = self.delayed_acknowledgement.take()
            && let Role::Follower { leader: Some(leader), contact_time: Some(_) } = self.role
            // The replica may have discarded its data since.
            && (term == self.term && index <= self.commit_index)
        {
            self.send_after_sync(shared, leader, self.create_reply(shared, AppendResult::Accepted { index }));
        }
    }

    /// Removes the entries from `position.index` on if the leader's entry there differs from this replica's. Returns
    /// whether the replica can accept the leader's entries.
    fn remove_conflict(&mut self, shared: &mut SharedGroupState, position: LogPosition, history_id: u64) -> bool {
        let base = self.entries.get_base().position;
        let is_conflict = match self.entries.get_term(position.index) {
            Some(term) => term != position.term || self.has_other_history(position, history_id),
            // The entries before the base are gone, but none of them had a later term than the base.
            None => position.index < base.index && position.term > base.term,
        };
        if !is_conflict {
            return self.has_data();
        }
        if position.index <= self.commit_index {
            self.handle_divergence(shared, position.index);
            return false;
        }
        self.truncate_log(shared, position.index);
        true
    }

    pub(super) fn has_other_history(&self, position: LogPosition, history_id: u64) -> bool {
        self.has_data() && self.entries.find_membership(position.index).compute_history_id() != history_id
    }

    /// Removes the entries from `first_index` on, which are not committed.
    pub(super) fn truncate_log(&mut self, shared: &mut SharedGroupState, first_index: u64) {
        debug_assert!(
            first_index > self.commit_index && !matches!(self.role, Role::Leader(_)),
            "shard {} truncates a committed entry or a leader's log: first_index={first_index} commit_index={}",
            self.shard,
            self.commit_index
        );
        self.entries.truncate_suffix(first_index - 1);
        self.durable_index = self.durable_index.min(first_index - 1);
        self.write_state(shared);
    }

    /// Handles a leader whose log lacks the committed entry at `index`.
    fn handle_divergence(&mut self, shared: &mut SharedGroupState, index: u64) {
        let Self { shard, term, commit_index, .. } = *self;
        metrics::counter!("hearthdb_replica_divergences_total").increment(1);
        if self.has_missed_override() {
            tracing::warn!(%shard, index, commit_index, "discarding a replica whose commits a quorum override gave up");
            self.discard_data(shared);
            return shared.events.push_back(ReplicationEvent::ReplicaRemoved { shard });
        }
        // This replica may hold the only copy of acknowledged commits, so only an operator may delete it.
        shared.failure.get_or_insert_with(|| {
            format!(
                "the leader of shard {shard} in term {term} lacks entry {index}, which is committed on this node \
                 (commit_index={commit_index}), and no quorum override explains it; most replicas have lost data at \
                 once. Keep this data directory, and start the node on an empty one to follow that leader"
            )
        });
    }

    fn reject_append(&self, shared: &mut SharedGroupState, leader: NodeId, previous_index: u64) {
        let (last, commit_index) = (self.entries.get_last_position(), self.commit_index);
        self.send_after_sync(
            shared,
            leader,
            self.create_reply(shared, AppendResult::Rejected { previous_index, last, commit_index }),
        );
    }

    pub(super) fn handle_heartbeat(&mut self, shared: &mut SharedGroupState, leader: NodeId, heartbeat: Heartbeat) {
        let should_reply = heartbeat.is_reply_requested || self.state != ReplicaState::Recovered;
        if self.entries.contains_position(heartbeat.commit) {
            self.advance_follower_commit(shared, heartbeat.commit.index);
        }
        let start_time = self.get_lag_start_time(shared).unwrap_or(shared.now);
        self.missing_commit =
            (heartbeat.commit.index > self.entries.get_last_index()).then_some((start_time, heartbeat.commit.index));
        if self.state == ReplicaState::Recovering && heartbeat.recovered_incarnation == Some(self.incarnation) {
            self.state = ReplicaState::Recovered;
        }
        self.replicated_index = heartbeat.replicated_index;
        if should_reply {
            self.send_message(shared, leader, self.create_reply(shared, AppendResult::Unchanged));
        }
    }

    /// Returns since when this voter has lacked committed entries, even if it receives none: it may reject appends, or
    /// wait for a snapshot.
    pub fn get_lag_start_time(&self, shared: &SharedGroupState) -> Option<Instant> {
        let (start_time, commit_index) = self.missing_commit?;
        let is_following = self.has_data()
            && !matches!(self.role, Role::Leader(_))
            && self.entries.get_membership().voters.contains(&shared.node);
        (is_following && commit_index > self.entries.get_last_index()).then_some(start_time)
    }

    pub fn report_disk_health(&self, shared: &mut SharedGroupState) {
        if let Role::Follower { leader: Some(leader), contact_time: Some(_) } = self.role {
            self.send_message(shared, leader, self.create_reply(shared, AppendResult::Unchanged));
        }
    }

    fn advance_follower_commit(&mut self, shared: &mut SharedGroupState, commit_index: u64) {
        debug_assert!(
            commit_index <= self.entries.get_last_index(),
            "shard {} commits beyond its log: commit_index={commit_index} last_index={}",
            self.shard,
            self.entries.get_last_index()
        );
        self.commit_index = self.commit_index.max(commit_index);
        self.announce_commit(shared);
    }

    fn create_reply(&self, shared: &SharedGroupState, result: AppendResult) -> MessageBody {
        MessageBody::FollowerReply(FollowerReply {
            incarnation: self.incarnation,
            state: self.state,
            result,
            disk: shared.get_disk_health(),
            is_catching_up: shared.now < shared.catching_up_until,
            has_faster_link: self.get_leader(shared).is_some_and(|leader| shared.outage_pacer.is_faster_than(leader)),
        })
    }
}
