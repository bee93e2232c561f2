//! What a leader knows about one follower.

use super::EntryLog;
use super::catch_up_rounds::CatchUpRounds;
use crate::shared_state::SharedGroupState;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::replication::{DiskHealth, DiskLatency, FollowerReply, Incarnation, Membership, ReplicaState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mode {
    /// The end of the follower's log is unknown. One empty append per heartbeat looks for it.
    Search { is_sent: bool },
    /// Entries are sent from memory without waiting for acknowledgements.
    Pipeline,
    /// Entries are read from the disk and sent on the bulk channel.
    CatchUp,
    /// The store is sending a snapshot.
    Snapshot,
}

pub(super) struct Progress {
    pub node: NodeId,
    pub mode: Mode,
    pub incarnation: Option<Incarnation>,
    /// The highest state that `incarnation` has reported.
    pub state: ReplicaState,
    pub disk: DiskHealth,
    /// The highest index that `incarnation` has acknowledged.
    pub match_index: u64,
    /// The entries after this index and before `next_index` count as in flight.
    pub window_index: u64,
    pub next_index: u64,
    /// In `Mode::CatchUp`, the rest is in memory. It must not overtake the entries in flight, so it waits for them.
    pub is_draining: bool,
    pub is_recovery_announced: bool,
    pub contact_time: Option<Instant>,
    /// When any incarnation last replied as recovered and without a stalled log, or else since when it may have been silent.
    pub recovered_time: Instant,
    /// In a data shard, whether the follower's worker receives committed entries of any group from any leader.
    pub is_catching_up: bool,
    /// Since when `is_lagging` has held after every reply.
    pub lag_start_time: Option<Instant>,
    /// When `match_index` last advanced, or the follower last acknowledged a part of a snapshot.
    pub advance_time: Option<Instant>,
    /// The heartbeats since `match_index` last advanced, while entries were in flight.
    pub stalled_heartbeat_count: u32,
    /// The snapshots requested since `match_index` last advanced.
    pub snapshot_count: u32,
    /// Used only while the follower is a learner.
    pub catch_up_rounds: CatchUpRounds,
}

impl Progress {
    /// Assumes that the follower's log ends at `last_index`.
    pub fn new(node: NodeId, last_index: u64, now: Instant) -> Self {
        Self {
            node,
            mode: Mode::Pipeline,
            incarnation: None,
            state: ReplicaState::Empty,
            disk: DiskHealth::default(),
            match_index: 0,
            window_index: last_index,
            next_index: last_index + 1,
            is_draining: false,
            is_recovery_announced: false,
            contact_time: None,
            recovered_time: now,
            is_catching_up: false,
            lag_start_time: None,
            advance_time: None,
            stalled_heartbeat_count: 0,
            snapshot_count: 0,
            catch_up_rounds: CatchUpRounds::default(),
        }
    }

    pub fn is_reachable(&self, shared: &SharedGroupState) -> bool {
        self.contact_time.is_some_and(|time| shared.now - time < shared.config.election_timeout)
    }

    pub fn get_reachable_state(&self, shared: &SharedGroupState) -> Option<ReplicaState> {
        self.is_reachable(shared).then_some(self.state)
    }

    pub fn is_caught_up(&self, shared: &SharedGroupState) -> bool {
        self.mode == Mode::Pipeline
            && self.get_reachable_state(shared) == Some(ReplicaState::Recovered)
            && self.disk.latency != DiskLatency::Stalled
    }

    /// Returns the lag that the follower makes up within about two syncs.
    fn get_max_lag_bytes(&self, shared: &SharedGroupState) -> u64 {
        if self.disk.has_long_syncs {
            shared.config.max_in_flight_bytes
        } else {
            2 * shared.config.max_append_bytes as u64
        }
    }

    /// Only acknowledgements count, so that a new leader does not overlook the lag from earlier terms. A catch-up in
    /// another group counts too, because it needs the same link.
    pub fn is_lagging(&self, shared: &SharedGroupState, entries: &EntryLog, commit_index: u64) -> bool {
        self.is_catching_up || entries.count_bytes(self.match_index, commit_index) > self.get_max_lag_bytes(shared)
    }

    pub fn has_entries_in_flight(&self) -> bool {
        self.next_index - 1 > self.match_index
    }

    /// Returns the index of the entry that registers `incarnation`, if `membership` names it.
    pub fn find_registration_index(&self, membership: &Membership) -> Option<u64> {
        let registration = membership.find_registration(self.node)?;
        (Some(registration.incarnation) == self.incarnation).then_some(registration.position.index)
    }

    /// Returns the lowest index whose commit may rely on this follower. Unless it is recovered, that is its registration,
    /// because the entries from there on were appended while `incarnation` was running. `is_quorum` explains why that matters.
    pub fn get_first_counted_index(&self, membership: &Membership) -> u64 {
        if self.state == ReplicaState::Recovered {
            0
        } else {
            self.find_registration_index(membership).unwrap_or(u64::MAX)
        }
    }

    /// Returns the incarnation if it has completed its recovery but has not reported that yet.
    pub fn get_recovered_incarnation(&self, membership: &Membership, commit_index: u64) -> Option<Incarnation> {
        let is_complete = |index| index <= commit_index.min(self.match_index);
        self.incarnation.filter(|_| {
            self.state == ReplicaState::Recovering && self.find_registration_index(membership).is_some_and(is_complete)
        })
    }

    pub fn start_search(&mut self, previous_index: u64, is_sent: bool) {
        self.mode = Mode::Search { is_sent };
        self.next_index = previous_index + 1;
    }

    pub fn handle_disconnection(&mut self, last_index: u64) {
        self.contact_time = None;
        if matches!(self.mode, Mode::Pipeline | Mode::CatchUp) {
            self.start_search(last_index, true);
        }
    }

    /// Discards what an earlier incarnation acknowledged, because the disk may have lost it.
    pub fn record_contact(&mut self, now: Instant, reply: &FollowerReply, last_index: u64) {
        if self.incarnation.is_some_and(|incarnation| incarnation != reply.incarnation) {
            let mode = if self.mode == Mode::Snapshot { Mode::Snapshot } else { Mode::Search { is_sent: false } };
            *self = Self { mode, ..Self::new(self.node, last_index, self.recovered_time) };
        }
        self.incarnation = Some(reply.incarnation);
        self.state = self.state.max(reply.state);
        self.disk = reply.disk;
        self.contact_time = Some(now);
        if self.state == ReplicaState::Recovered && self.disk.latency != DiskLatency::Stalled {
            self.recovered_time = now;
        }
    }

    pub fn record_acknowledgement(&mut self, index: u64, now: Instant) {
        if index > self.match_index {
            (self.match_index, self.advance_time) = (index, Some(now));
            self.window_index = self.window_index.max(index);
            self.snapshot_count = 0;
            self.stalled_heartbeat_count = 0;
        }
        if self.match_index + 1 >= self.next_index {
            (self.window_index, self.next_index) = (self.match_index, self.match_index + 1);
            self.stalled_heartbeat_count = 0;
            if self.mode != Mode::Snapshot {
                self.mode = Mode::Pipeline;
            }
        }
    }
}
