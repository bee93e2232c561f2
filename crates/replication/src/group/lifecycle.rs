//! How a replica gets and loses its data: creation, restart, snapshots, checkpoints and truncation.
//!
//! Every way of getting data yields a recovering replica. A repeated creation or a stale snapshot is therefore no
//! worse than a rolled-back disk.

use super::progress::Mode;
use super::{EntryLog, Group};
use crate::ReplicationEvent;
use crate::log::{FrameNumber, Record};
use crate::restore::StoredGroup;
use crate::shared_state::SharedGroupState;
use hearthdb_base::NodeId;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_protocol::replication::{Entry, Incarnation, Membership, ReplicaState, SnapshotMetadata};
use rand::Rng;
use std::time::Duration;

const CHECKPOINT_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// Enough for the elections, registrations and suspensions of a long outage.
const MAX_REWRITTEN_ENTRY_COUNT: usize = 32;

impl Group {
    /// Returns `None` if the log has no state record of the group.
    pub fn restore_from_log(shared: &mut SharedGroupState, mut stored: StoredGroup) -> Option<Self> {
        let was_discarded = stored.restore_discarded_entries();
        let (is_complete, applied_index) = (stored.is_complete(), stored.checkpoint.position.index);
        let discarded_position = stored.find_discarded_position();
        let (state_frame, state) = stored.state?;
        let mut group = Self::new(shared, state.shard);
        (group.term, group.has_voted, group.removal) = (state.term, state.has_voted, state.removal);
        (group.state_frame, group.last_frame) = (state_frame, state_frame);
        if state.has_data && is_complete {
            group.entries = stored.entries;
            group.reset_indexes(applied_index);
            group.commit_index = stored.commit_index.clamp(applied_index, group.durable_index);
            group.start_recovery(shared);
            group.announce_commit(shared);
            if was_discarded {
                group.write_state(shared);
            }
        } else {
            group.entries = EntryLog::new(SnapshotMetadata { membership: state.base.membership, ..Default::default() });
            group.discarded_position = discarded_position;
            group.has_discarded_entries = stored.entries.get_last_index() > stored.entries.get_base_index();
            if state.has_data {
                tracing::warn!(
                    shard = %state.shard, applied_index,
                    base_index = stored.entries.get_base_index(), last_index = stored.entries.get_last_index(),
                    "the log does not continue the replica's data"
                );
            }
            if state.has_data || !group.is_stored() {
                group.write_state(shared);
            }
        }
        Some(group)
    }

    pub fn create_replica(&mut self, shared: &mut SharedGroupState, voters: &[NodeId]) -> bool {
        let membership = Membership { voters: voters.into(), ..Membership::default() };
        // Any other replica without data is safe to create again, because the other voters prevent a second start.
        let has_existed = self.entries.get_membership().position.index > 0 || (voters.len() == 1 && self.term > 0);
        !self.has_data()
            && !has_existed
            && self.install_snapshot(shared, SnapshotMetadata { membership, ..Default::default() })
    }

    fn start_recovery(&mut self, shared: &mut SharedGroupState) {
        let is_disk_trusted = is_planted(PlantedBug::RecoveringReplicaVotes);
        self.state = if is_disk_trusted { ReplicaState::Recovered } else { ReplicaState::Recovering };
        if !self.has_active_leader(shared) {
            self.schedule_failover(shared, None);
        }
    }

    fn reset_indexes(&mut self, applied_index: u64) {
        (self.checkpoint_index, self.applied_index, self.commit_index) = (applied_index, applied_index, applied_index);
        self.durable_index = self.entries.get_last_index();
        (self.unreadable_index, self.has_discarded_entries) = (0, false);
        self.is_commit_announced = false;
    }

    /// Keeps the term, the vote and the last position, and the membership so that the replica can check whether it was
    /// removed.
    pub fn discard_data(&mut self, shared: &mut SharedGroupState) {
        let last_position = Some(self.entries.get_last_position()).filter(|position| position.index > 0);
        self.discarded_position = last_position.or(self.discarded_position).filter(|_| self.removal.is_none());
        self.become_follower(shared, None);
        let membership = self.entries.get_membership().clone();
        self.entries = EntryLog::new(SnapshotMetadata { membership, ..Default::default() });
        self.reset_indexes(0);
        self.state = ReplicaState::Empty;
        self.incarnation = Incarnation(shared.random.random());
        self.write_state(shared);
    }

    pub fn get_snapshot_metadata(&self) -> SnapshotMetadata {
        self.entries.get_metadata(self.applied_index)
    }

    pub fn can_install_snapshot(&self, node: NodeId, metadata: &SnapshotMetadata) -> bool {
        if self.has_data() {
            metadata.position.index >= self.applied_index
        } else {
            metadata.membership.contains_node(node) && self.removal < Some(metadata.membership.position)
        }
    }

    pub fn install_snapshot(&mut self, shared: &mut SharedGroupState, metadata: SnapshotMetadata) -> bool {
        if !self.can_install_snapshot(shared.node, &metadata) {
            return false;
        }
        let position = metadata.position;
        let history_id = metadata.membership.compute_history_id();
        if self.has_data() && self.entries.contains_position(position) && !self.has_other_history(position, history_id)
        {
            // The entries after the snapshot may have been acknowledged, so they stay.
            (self.checkpoint_index, self.applied_index) = (position.index, position.index);
            self.commit_index = self.commit_index.max(position.index);
            self.is_commit_announced = false;
            self.announce_commit(shared);
            return true;
        }
        if position.term > self.term || !matches!(self.role, super::Role::Follower { .. }) {
            self.become_follower(shared, None);
        }
        if position.term >= self.term {
            self.adopt_term(shared, position.term, true);
        }
        self.entries = EntryLog::new(metadata);
        self.reset_indexes(position.index);
        (self.removal, self.discarded_position) = (None, None);
        if !self.has_data() {
            self.start_recovery(shared);
        }
        self.write_state(shared);
        true
    }

    pub fn record_checkpoint(&mut self, shared: &SharedGroupState, index: u64) {
        if index > self.checkpoint_index && index <= self.applied_index {
            self.checkpoint_index = index;
            self.next_checkpoint_request_time = shared.now;
        }
    }

    /// Requests a checkpoint if an applied entry up to `frame` has none. Returns whether it did.
    pub fn request_checkpoint(&mut self, shared: &mut SharedGroupState, frame: FrameNumber) -> bool {
        let is_due = shared.now >= self.next_checkpoint_request_time
            && self.checkpoint_index < self.applied_index
            && !self.is_checkpointed(frame);
        if is_due {
            self.next_checkpoint_request_time = shared.now + CHECKPOINT_REQUEST_INTERVAL;
            shared.events.push_back(ReplicationEvent::CheckpointNeeded { shard: self.shard });
        }
        is_due
    }

    /// Writes the unapplied entries again if one is stored up to `frame`, because no checkpoint can release them. They
    /// replace their originals in one frame, so a crash leaves either all of the copies or all of the originals.
    pub fn rewrite_unapplied_entries(&mut self, shared: &mut SharedGroupState, frame: FrameNumber) {
        let (first_index, last_index) = (self.applied_index + 1, self.entries.get_last_index());
        if self.entries.get_frame(first_index).is_none_or(|first_frame| first_frame > frame) {
            return;
        }
        let (size_bytes, entry_count) =
            (self.entries.count_bytes(self.applied_index, last_index), last_index - self.applied_index);
        // A frame that needs new blocks could block the log of a full disk. Several large ones would stall any log.
        let can_extend_segment = !shared.is_space_low
            && !shared.log.is_disk_full()
            && shared.log.get_pending_bytes() < shared.config.max_segment_bytes;
        if !can_extend_segment && !shared.log.has_capacity_for(size_bytes, entry_count + 1) {
            return;
        }
        for index in first_index..=last_index {
            let entry = self.entries.get_cached_entry(index).expect("unapplied entries are cached").clone();
            self.rewrite_entry(shared, index, entry);
        }
        self.write_state(shared);
    }

    /// The caller must rewrite all later entries too, and then write a state record.
    fn rewrite_entry(&mut self, shared: &mut SharedGroupState, index: u64, entry: Entry) {
        let record = Record::Entry { shard: self.shard, index, commit_index: self.commit_index.min(index), entry };
        let frame = self.write_record(shared, record);
        self.entries.set_frame(index, frame);
    }

    pub fn is_checkpointed(&self, frame: FrameNumber) -> bool {
        self.entries.get_frame(self.checkpoint_index + 1).is_none_or(|next_frame| next_frame > frame)
    }

    pub fn is_replicated(&self, frame: FrameNumber) -> bool {
        !self.has_discarded_entries
            && self.entries.find_last_index(frame) <= self.replicated_index.max(self.entries.get_base_index())
    }

    /// Returns whether the log has entries for a later start, and no leader is known that could replace them.
    pub fn may_hold_last_copy(&self, shared: &SharedGroupState) -> bool {
        self.has_discarded_entries && !self.has_active_leader(shared)
    }

    /// Returns whether a follower is receiving a snapshot or old entries from this leader. Near the disk's reserve it must
    /// also advance, so that its full or stalled disk does not fill this one.
    pub fn is_rebuilding_follower(&self, shared: &SharedGroupState) -> bool {
        /// In election timeouts. A pause that a snapshot's transfer survives must not release the log that follows it.
        const MAX_SILENCE_TIMEOUT_COUNT: u32 = 16;
        /// The same for a follower that replies, but acknowledges nothing new.
        const MAX_STALL_TIMEOUT_COUNT: u32 = 8;
        let max_stall = shared.config.election_timeout * MAX_STALL_TIMEOUT_COUNT;
        let max_silence = shared.config.election_timeout * MAX_SILENCE_TIMEOUT_COUNT;
        self.get_followers().iter().any(|progress| {
            progress.mode != Mode::Pipeline
                && progress.contact_time.is_some_and(|time| shared.now - time < max_silence)
                && (!shared.is_near_reserve || progress.advance_time.is_some_and(|time| shared.now - time < max_stall))
        })
    }

    /// Moves the unreplicated entries at the end of the log out of the frames up to `frame`, if they have no data.
    /// Returns whether there were any.
    ///
    /// A failure appends such entries even to an idle group. If other groups' writes truncated them, the failed replica
    /// would need a snapshot of data that has not changed. One frame holds all copies, so a crash keeps all or none.
    fn rewrite_entries_without_data(&mut self, shared: &mut SharedGroupState, frame: FrameNumber) -> bool {
        let indexes = (self.replicated_index + 1..=self.entries.get_last_index()).rev().take(MAX_REWRITTEN_ENTRY_COUNT);
        let entries =
            Vec::from_iter(indexes.map_while(|index| Some((index, self.entries.rebuild_entry_without_data(index)?))));
        let last_released_index = self.entries.find_last_index(frame);
        if shared.log.is_disk_full() || entries.last().is_none_or(|(first_index, _)| *first_index > last_released_index)
        {
            return false;
        }
        entries.into_iter().rev().for_each(|(index, entry)| self.rewrite_entry(shared, index, entry));
        true
    }

    /// Makes the group independent of the frames up to `frame`, whose entries a checkpoint covers.
    pub fn release_frames(&mut self, shared: &mut SharedGroupState, frame: FrameNumber) {
        let is_rewritten = self.rewrite_entries_without_data(shared, frame);
        let index = self.entries.find_last_index(frame);
        if is_rewritten || index > self.entries.get_base_index() || self.state_frame <= frame {
            self.entries.truncate_prefix(self.entries.get_metadata(index));
            self.write_state(shared);
        }
    }
}
