//! One replica of one Raft group: the state that all roles share, its persistence, and message dispatch.
//!
//! # Invariants
//! - `base index <= checkpoint_index <= applied_index <= commit_index <= last index`.
//! - An entry is applied only when it is durable here, so a checkpoint is never ahead of the log.
//! - A message that promises anything about the disk leaves only after all earlier records of the group are durable.
//! - `state` becomes `Recovered` only through a committed entry that registers this incarnation.
//! - A term has one leader, and the terms of the entries never decrease.

mod catch_up_rounds;
mod election;
mod entry_log;
mod follower;
mod leader;
mod lifecycle;
mod membership;
mod move_capacity;
mod outage;
mod progress;
mod quorum_override;
mod registration;
mod segments;
mod sender;
mod status;
mod suspension;

pub use entry_log::EntryLog;
pub use move_capacity::MoveCapacities;
pub use quorum_override::is_separated_by_override;

use crate::log::{FrameNumber, Record, StateRecord};
use crate::shared_state::SharedGroupState;
use crate::{CommittedEntry, ReplicationEvent};
use election::Campaign;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::replication::{Entry, GroupMessage, Incarnation, LogPosition, MessageBody, ReplicaState};
use leader::Leadership;
use quorum_override::OverridePermission;
use rustc_hash::FxHashMap;

pub type Groups = FxHashMap<ShardId, Group>;

enum Role {
    Follower {
        /// A hint for routing. Only `contact_time` shows that the node leads.
        leader: Option<NodeId>,
        contact_time: Option<Instant>,
    },
    Candidate(Campaign),
    Leader(Leadership),
}

pub struct Group {
    pub shard: ShardId,
    term: u64,
    /// Whether this replica has voted in `term` or knows its leader. No vote is repeated, even to the same candidate.
    has_voted: bool,
    state: ReplicaState,
    incarnation: Incarnation,
    /// Set in a tombstone.
    removal: Option<LogPosition>,
    /// Where the log of a member without data ended, if that is known.
    discarded_position: Option<LogPosition>,
    /// The log may be an old copy, so the replica is no quorum by itself.
    is_self_election_blocked: bool,
    role: Role,
    pub entries: EntryLog,
    durable_index: u64,
    commit_index: u64,
    applied_index: u64,
    checkpoint_index: u64,
    /// Every replica holds the entries up to here, as last reported by a leader.
    replicated_index: u64,
    /// The entries up to here failed to be read from the disk.
    unreadable_index: u64,
    /// The replica has no data, but the log has entries that a later start may be able to use.
    has_discarded_entries: bool,
    /// The frames of the newest record and of the newest state record. 0 if there is none.
    last_frame: FrameNumber,
    state_frame: FrameNumber,
    campaign_time: Instant,
    /// The order in which voters campaign after a failure. It affects no vote.
    pub successor_order: NodeList,
    /// The rounds that this replica has started since it last knew a leader. They increase its timeouts.
    pre_vote_count: u32,
    vote_count: u32,
    override_permission: Option<OverridePermission>,
    next_checkpoint_request_time: Instant,
    /// The term of a catch-up batch, and its last index.
    delayed_acknowledgement: Option<(u64, u64)>,
    /// Since when every heartbeat has named a commit beyond this replica's log, and the index of the last such commit.
    missing_commit: Option<(Instant, u64)>,
    is_commit_announced: bool,
    is_send_scheduled: bool,
}

impl Group {
    /// Returns a replica without data.
    pub fn new(shared: &mut SharedGroupState, shard: ShardId) -> Self {
        Self {
            shard,
            term: 0,
            has_voted: false,
            state: ReplicaState::Empty,
            incarnation: shared.incarnation,
            removal: None,
            discarded_position: None,
            is_self_election_blocked: false,
            role: Role::Follower { leader: None, contact_time: None },
            entries: EntryLog::default(),
            durable_index: 0,
            commit_index: 0,
            applied_index: 0,
            checkpoint_index: 0,
            replicated_index: 0,
            unreadable_index: 0,
            has_discarded_entries: false,
            last_frame: 0,
            state_frame: 0,
            campaign_time: shared.now,
            successor_order: NodeList::new(),
            pre_vote_count: 0,
            vote_count: 0,
            override_permission: None,
            next_checkpoint_request_time: shared.now,
            delayed_acknowledgement: None,
            missing_commit: None,
            is_commit_announced: false,
            is_send_scheduled: false,
        }
    }

    pub fn has_data(&self) -> bool {
        self.state != ReplicaState::Empty
    }

    /// Returns whether the log holds anything about this group.
    pub fn is_stored(&self) -> bool {
        self.state_frame != 0
    }

    pub fn assert_invariants(&self) {
        let Self { shard, checkpoint_index, applied_index, commit_index, durable_index, .. } = *self;
        let (base_index, last_index) = (self.entries.get_base_index(), self.entries.get_last_index());
        assert!(
            [base_index, checkpoint_index, applied_index, commit_index, last_index].is_sorted()
                && durable_index <= last_index
                && self.entries.get_first_cached_index() <= applied_index + 1,
            "the indexes of shard {shard} are out of order: base={base_index} checkpoint={checkpoint_index} \
             applied={applied_index} commit={commit_index} durable={durable_index} last={last_index} first_cached={}",
            self.entries.get_first_cached_index()
        );
        debug_assert!(
            self.entries.get_last_position().term <= self.term,
            "shard {shard} has an entry of a later term than its own: term={} last={:?}",
            self.term,
            self.entries.get_last_position()
        );
    }

    pub fn handle_message(&mut self, shared: &mut SharedGroupState, from: NodeId, term: u64, body: MessageBody) {
        match body {
            MessageBody::VoteRequest(request) => self.handle_vote_request(shared, from, term, request),
            MessageBody::VoteReply(reply) => self.handle_vote_reply(shared, from, term, reply, None),
            MessageBody::FoundedVoteReply { reply, founding_id } => {
                self.handle_vote_reply(shared, from, term, reply, Some(founding_id))
            }
            MessageBody::MembershipQuery => self.handle_membership_query(shared, from),
            MessageBody::Removal { position } => self.handle_removal(shared, position),
            MessageBody::Supersession { incarnation, position } => {
                self.handle_supersession(shared, incarnation, position)
            }
            MessageBody::MembershipConflict { position, leader_term } => {
                self.handle_membership_conflict(shared, position, leader_term)
            }
            MessageBody::StaleTerm => self.observe_term(shared, term),
            MessageBody::ConfirmedTime { .. } => {}
            MessageBody::MoveCapacity { capacity_bytes } => shared.record_move_capacity(from, capacity_bytes),
            MessageBody::LinkProbe { id, .. } => self.send_message(shared, from, MessageBody::LinkProbeReply { id }),
            MessageBody::LinkProbeReply { id } => {
                shared.config.link_meter.handle_probe_reply(from, id, shared.get_node_time())
            }
            MessageBody::FollowerReply(reply) if term == self.term => self.handle_follower_reply(shared, from, reply),
            MessageBody::FollowerReply(_) => {}
            _ if term < self.term => self.send_message(shared, from, MessageBody::StaleTerm),
            MessageBody::Append(append) => {
                self.follow_leader(shared, from, term);
                self.handle_append(shared, from, append);
                self.check_own_registration(shared);
            }
            MessageBody::Heartbeat(heartbeat) => {
                self.follow_leader(shared, from, term);
                self.handle_heartbeat(shared, from, heartbeat);
                self.check_own_registration(shared);
            }
            MessageBody::Resignation { successor, last } => {
                self.follow_leader(shared, from, term);
                self.handle_resignation(shared, from, successor, last);
            }
        }
    }

    pub fn handle_peer_disconnected(&mut self, shared: &mut SharedGroupState, node: NodeId) {
        shared.config.link_meter.handle_disconnection(node);
        match &mut self.role {
            Role::Leader(leadership) => {
                if let Some(progress) = leadership.find_follower(node) {
                    progress.handle_disconnection(self.entries.get_last_index());
                }
            }
            Role::Follower { leader, .. } if *leader == Some(node) => {
                self.become_follower(shared, None);
                self.schedule_failover(shared, Some(node));
            }
            _ => {}
        }
    }

    /// Called after a frame with records of this group has become durable.
    pub fn handle_sync(&mut self, shared: &mut SharedGroupState) {
        shared.count_slow_write();
        let durable_frame = shared.log.get_durable_frame();
        while self.entries.get_frame(self.durable_index + 1).is_some_and(|frame| frame <= durable_frame) {
            self.durable_index += 1;
        }
        self.count_own_vote(shared);
        self.advance_leader_commit(shared);
        self.continue_suspensions(shared);
        self.announce_commit(shared);
        self.assert_invariants();
    }

    pub fn take_committed_entry(&mut self, shared: &mut SharedGroupState) -> Option<CommittedEntry> {
        if !self.has_committed_entry() {
            self.is_commit_announced = false;
            self.evict_entries(shared);
            return None;
        }
        self.applied_index += 1;
        let entry = self.entries.get_cached_entry(self.applied_index).expect("unapplied entries are cached");
        if let Role::Leader(leadership) = &self.role
            && leadership.first_index == self.applied_index
        {
            shared.events.push_back(ReplicationEvent::LeadershipStarted { shard: self.shard, term: self.term });
        }
        Some(CommittedEntry { index: self.applied_index, term: entry.term, data: entry.data.clone() })
    }

    fn has_committed_entry(&self) -> bool {
        self.applied_index < self.commit_index.min(self.durable_index)
    }

    fn announce_commit(&mut self, shared: &mut SharedGroupState) {
        if !self.is_commit_announced && self.has_committed_entry() {
            self.is_commit_announced = true;
            shared.events.push_back(ReplicationEvent::EntriesCommitted { shard: self.shard });
        }
    }

    fn evict_entries(&mut self, shared: &SharedGroupState) {
        let followers = self.get_followers().iter().filter(|progress| self.may_be_reachable(shared, progress));
        let replicated_index = match self.role {
            Role::Leader(_) => followers.map(|progress| progress.match_index).min().unwrap_or(u64::MAX),
            _ => self.replicated_index,
        };
        self.entries.evict_entries(self.applied_index, replicated_index, shared.group_cache_bytes);
    }

    /// Adopts `term` if it is later than the current one.
    fn observe_term(&mut self, shared: &mut SharedGroupState, term: u64) {
        if term > self.term {
            self.become_follower(shared, None);
            self.adopt_term(shared, term, false);
            self.write_state(shared);
        }
    }

    fn become_follower(&mut self, shared: &mut SharedGroupState, leader: Option<NodeId>) {
        if let Role::Leader(leadership) =
            std::mem::replace(&mut self.role, Role::Follower { leader, contact_time: None })
        {
            tracing::info!(shard = %self.shard, term = self.term, "leadership ended");
            if leadership.first_index <= self.applied_index {
                shared.events.push_back(ReplicationEvent::LeadershipEnded { shard: self.shard });
            }
            self.schedule_campaign(shared, shared.config.election_timeout);
        }
    }

    /// `commit_index` is stored with the entry, so that a restarted replica can apply without a leader.
    fn append_entry(&mut self, shared: &mut SharedGroupState, entry: Entry, commit_index: u64) -> u64 {
        let last = self.entries.get_last_position();
        assert!(
            (last.term..=self.term).contains(&entry.term),
            "shard {} in term {} cannot append an entry of term {} after {last:?}",
            self.shard,
            self.term,
            entry.term
        );
        let index = last.index + 1;
        let record =
            Record::Entry { shard: self.shard, index, commit_index: commit_index.min(index), entry: entry.clone() };
        let frame = self.write_record(shared, record);
        self.entries.push_entry(entry, frame);
        index
    }

    pub fn write_state(&mut self, shared: &mut SharedGroupState) {
        // A restart does not find the entries of detached segments.
        let base_index = self.entries.find_last_index(shared.log.get_first_attached_frame() - 1);
        let mut base = self.entries.get_metadata(base_index);
        base.position = self.discarded_position.unwrap_or(base.position);
        let state = StateRecord {
            shard: self.shard,
            term: self.term,
            has_voted: self.has_voted,
            has_data: self.has_data(),
            removal: self.removal,
            base,
            last_index: self.entries.get_last_index(),
        };
        self.state_frame = self.write_record(shared, Record::State(Box::new(state)));
    }

    fn write_record(&mut self, shared: &mut SharedGroupState, record: Record) -> FrameNumber {
        let frame = shared.log.append_record(record);
        if frame != self.last_frame {
            self.last_frame = frame;
            shared.unsynced_shards.push_back((frame, self.shard));
        }
        frame
    }

    fn send_message(&self, shared: &mut SharedGroupState, to: NodeId, body: MessageBody) {
        shared.outbox.push_message(to, false, GroupMessage { shard: self.shard, term: self.term, body });
    }

    fn send_after_sync(&self, shared: &mut SharedGroupState, to: NodeId, body: MessageBody) {
        if self.last_frame <= shared.log.get_durable_frame() {
            self.send_message(shared, to, body);
        } else {
            shared.outbox.defer_message(self.last_frame, to, GroupMessage { shard: self.shard, term: self.term, body });
        }
    }
}
