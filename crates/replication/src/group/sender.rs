//! What a leader sends: appends under flow control, heartbeats, and checks for lost messages.
//!
//! The commit index travels only with the next append or heartbeat. Entries are never resent on a timeout: an empty
//! append follows them on the same channel, and the follower's rejection shows what is missing.

use super::progress::{Mode, Progress};
use super::{EntryLog, Group, Role};
use crate::log::FrameNumber;
use crate::shared_state::SharedGroupState;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::{Append, DiskLatency, Entry, GroupMessage, Heartbeat, MessageBody};
use smallvec::SmallVec;

/// The heartbeats without an acknowledgement after which the leader checks for a lost message.
const LOSS_CHECK_HEARTBEAT_COUNT: u32 = 2;
/// The heartbeats after which a group's unacknowledged catch-up batches stop delaying the peer's other groups.
const CATCH_UP_TIMEOUT_HEARTBEAT_COUNT: u32 = 10;

/// A follower that receives one group's entries from the disk.
pub struct CatchUpState {
    pub node: NodeId,
    pub in_flight_bytes: u64,
    pub has_long_syncs: bool,
    /// The group has no majority without the voters that catch up.
    pub blocks_commits: bool,
    /// The frame of the next entry to send, if the follower can take one.
    pub next_frame: Option<FrameNumber>,
}

/// The part of a leader's state that its messages are built from.
struct Sender<'a> {
    shard: ShardId,
    term: u64,
    commit_index: u64,
    replicated_index: u64,
    min_previous_index: u64,
    entries: &'a EntryLog,
}

impl Sender<'_> {
    fn send_append(&self, shared: &mut SharedGroupState, progress: &mut Progress, entries: SmallVec<[Entry; 1]>) {
        let previous = self.entries.get_position(progress.next_index - 1);
        progress.next_index += entries.len() as u64;
        let previous_history_id = self.entries.find_membership(previous.index).compute_history_id();
        let body =
            MessageBody::Append(Append { previous, previous_history_id, entries, commit_index: self.commit_index });
        let message = GroupMessage { shard: self.shard, term: self.term, body };
        shared.outbox.push_message(progress.node, progress.mode == Mode::CatchUp, message);
    }

    fn send_heartbeat(&self, shared: &mut SharedGroupState, progress: &Progress) {
        let body = MessageBody::Heartbeat(Heartbeat {
            commit: self.entries.get_position(self.commit_index),
            replicated_index: self.replicated_index,
            recovered_incarnation: progress.get_recovered_incarnation(self.entries.get_membership(), self.commit_index),
            is_reply_requested: shared.get_disk_health().latency != DiskLatency::Normal
                || progress.contact_time.is_none_or(|time| shared.now - time > shared.config.election_timeout / 2),
        });
        let message = GroupMessage { shard: self.shard, term: self.term, body };
        if shared.now < shared.congested_until {
            shared.outbox.push_message(progress.node, true, message.clone());
        }
        shared.outbox.push_message(progress.node, false, message);
    }

    fn restart_search_if_truncated(&self, progress: &mut Progress) {
        if progress.mode != Mode::Snapshot && progress.next_index <= self.min_previous_index {
            progress.start_search(self.min_previous_index, false);
        }
    }

    fn send_pending(&self, shared: &mut SharedGroupState, progress: &mut Progress) {
        self.restart_search_if_truncated(progress);
        match progress.mode {
            Mode::Search { is_sent: false } => {
                progress.mode = Mode::Search { is_sent: true };
                self.send_append(shared, progress, SmallVec::new());
            }
            Mode::Pipeline if progress.next_index < self.entries.get_first_cached_index() => {
                (progress.mode, progress.is_draining) = (Mode::CatchUp, false);
                shared.catch_up_pacer.report_catch_up(progress.node, shared.now);
                shared.is_catch_up_requested = true;
            }
            Mode::Pipeline => self.fill_window(shared, progress),
            _ => {}
        }
        if !progress.is_recovery_announced
            && progress.get_recovered_incarnation(self.entries.get_membership(), self.commit_index).is_some()
        {
            progress.is_recovery_announced = true;
            self.send_heartbeat(shared, progress);
        }
    }

    fn count_in_flight_bytes(&self, progress: &Progress) -> u64 {
        self.entries.count_bytes(progress.window_index, progress.next_index - 1)
    }

    fn check_for_congestion(&self, shared: &mut SharedGroupState, progress: &Progress) {
        if progress.mode == Mode::Pipeline
            && progress.has_entries_in_flight()
            && progress.is_reachable(shared)
            && self.count_in_flight_bytes(progress) > shared.config.max_append_bytes as u64
        {
            shared.congested_until = shared.now + shared.config.election_timeout;
        }
    }

    fn fill_window(&self, shared: &mut SharedGroupState, progress: &mut Progress) {
        while progress.next_index <= self.entries.get_last_index()
            && self.count_in_flight_bytes(progress) < shared.config.max_in_flight_bytes
        {
            let (mut batch, mut batch_bytes) = (SmallVec::new(), 0);
            while let Some(entry) = self.entries.get_cached_entry(progress.next_index + batch.len() as u64) {
                batch_bytes += entry.data.len();
                if batch_bytes > shared.config.max_append_bytes && !batch.is_empty() {
                    break;
                }
                batch.push(entry.clone());
            }
            self.send_append(shared, progress, batch);
        }
    }

    fn check_for_loss(&self, shared: &mut SharedGroupState, progress: &mut Progress) {
        self.restart_search_if_truncated(progress);
        match progress.mode {
            Mode::Search { .. } => progress.mode = Mode::Search { is_sent: false },
            Mode::Pipeline | Mode::CatchUp if progress.has_entries_in_flight() => {
                progress.stalled_heartbeat_count += 1;
                if progress.stalled_heartbeat_count >= LOSS_CHECK_HEARTBEAT_COUNT {
                    self.send_append(shared, progress, SmallVec::new());
                }
            }
            _ => {}
        }
    }
}

impl Group {
    fn split_sender(&mut self) -> (Sender<'_>, &mut [Progress]) {
        let sender = Sender {
            shard: self.shard,
            term: self.term,
            commit_index: self.commit_index,
            replicated_index: self.replicated_index,
            min_previous_index: self.get_min_previous_index(),
            entries: &self.entries,
        };
        match &mut self.role {
            Role::Leader(leadership) => (sender, &mut leadership.followers),
            _ => (sender, &mut []),
        }
    }

    pub(super) fn schedule_send(&mut self, shared: &mut SharedGroupState) {
        if !std::mem::replace(&mut self.is_send_scheduled, true) {
            shared.sending_shards.push(self.shard);
        }
    }

    pub fn send_appends(&mut self, shared: &mut SharedGroupState) {
        self.is_send_scheduled = false;
        let (sender, followers) = self.split_sender();
        followers.iter_mut().for_each(|progress| sender.send_pending(shared, progress));
    }

    pub(super) fn send_heartbeats(&mut self, shared: &mut SharedGroupState) {
        self.replicated_index =
            self.get_followers().iter().map(|progress| progress.match_index).fold(self.commit_index, u64::min);
        let (sender, followers) = self.split_sender();
        for progress in followers {
            sender.check_for_loss(shared, progress);
            sender.send_pending(shared, progress);
            sender.check_for_congestion(shared, progress);
            if progress.mode == Mode::CatchUp {
                shared.catch_up_pacer.report_catch_up(progress.node, shared.now);
            }
            sender.send_heartbeat(shared, progress);
        }
    }

    fn has_caught_up_majority(&self, shared: &SharedGroupState) -> bool {
        let voters = &self.entries.get_membership().voters;
        let is_caught_up =
            |node: &&NodeId| self.get_follower(**node).is_none_or(|progress| progress.is_caught_up(shared));
        voters.iter().filter(is_caught_up).count() > voters.len() / 2
    }

    /// Returns the followers that receive entries from the disk.
    pub fn list_catch_ups(&self, shared: &SharedGroupState) -> impl Iterator<Item = CatchUpState> {
        let is_advancing = |progress: &&Progress| {
            progress.mode == Mode::CatchUp
                && progress.next_index > self.get_min_previous_index()
                && progress.stalled_heartbeat_count < CATCH_UP_TIMEOUT_HEARTBEAT_COUNT
        };
        self.get_followers().iter().filter(is_advancing).map(|progress| CatchUpState {
            node: progress.node,
            in_flight_bytes: self.entries.count_bytes(progress.window_index, progress.next_index - 1),
            has_long_syncs: progress.disk.has_long_syncs,
            blocks_commits: !self.has_caught_up_majority(shared),
            next_frame: self.entries.get_frame(progress.next_index).filter(|_| !progress.is_draining),
        })
    }

    /// Returns the first frame that a follower needs which has recently acknowledged entries from the disk.
    pub fn find_catch_up_frame(&self, shared: &SharedGroupState) -> Option<FrameNumber> {
        let is_advancing = |progress: &&Progress| {
            progress.mode == Mode::CatchUp && shared.catch_up_pacer.is_advancing(progress.node, shared.now)
        };
        let followers = self.get_followers().iter().filter(is_advancing);
        followers.filter_map(|progress| self.entries.get_frame(progress.match_index + 1)).min()
    }

    /// Sends `node` those of `stored_entries` that continue its log. They are in disk order, each with its index, and
    /// may include entries that were replaced later.
    pub fn send_catch_up(&mut self, shared: &mut SharedGroupState, node: NodeId, stored_entries: Vec<(u64, Entry)>) {
        let (sender, followers) = self.split_sender();
        let Some(progress) = followers.iter_mut().find(|progress| progress.node == node) else { return };
        if progress.mode != Mode::CatchUp
            || progress.is_draining
            || progress.stalled_heartbeat_count >= CATCH_UP_TIMEOUT_HEARTBEAT_COUNT
            || progress.next_index <= sender.min_previous_index
        {
            return;
        }
        let mut batch = SmallVec::new();
        for (index, entry) in stored_entries {
            if index == progress.next_index + batch.len() as u64 && sender.entries.get_term(index) == Some(entry.term) {
                batch.push(entry);
            }
        }
        if !batch.is_empty() {
            sender.send_append(shared, progress, batch);
            progress.is_draining = progress.next_index >= sender.entries.get_first_cached_index()
                && sender.entries.count_bytes(progress.next_index - 1, sender.commit_index)
                    <= shared.group_cache_bytes / 4;
        }
    }

    /// Makes followers that need an evicted entry up to `frame` get a snapshot instead.
    pub fn mark_unreadable(&mut self, frame: FrameNumber) {
        let last_evicted_index = self.entries.get_first_cached_index() - 1;
        self.unreadable_index = self.unreadable_index.max(self.entries.find_last_index(frame).min(last_evicted_index));
    }
}
