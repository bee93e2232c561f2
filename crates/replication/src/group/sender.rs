//! What a leader sends: appends under flow control, heartbeats, and checks for lost messages.
//!
//! The commit index travels only with the next append or heartbeat. Entries are never resent on a timeout: an empty
//! append follows them on the same channel, and the follower's rejection shows what is missing.

use super::progress::{Mode, Progress};
use super::{EntryLog, Group, Role};
use crate::host::Host;
use crate::log::FrameNumber;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::{Append, Entry, GroupMessage, Heartbeat, MessageBody};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// The heartbeats without an acknowledgement after which the leader checks for a lost message.
const LOSS_CHECK_HEARTBEAT_COUNT: u32 = 2;
/// The heartbeats after which unacknowledged catch-up batches stop occupying the peer's window.
const CATCH_UP_TIMEOUT_HEARTBEAT_COUNT: u32 = 10;

/// A follower in `Mode::CatchUp`.
pub struct CatchUpLag {
    pub node: NodeId,
    pub in_flight_bytes: u64,
    pub unsent_bytes: u64,
    /// The entry to send next. `None` while the follower must first acknowledge those in flight.
    pub next_index: Option<u64>,
}

/// The part of a leader's state that its messages are built from.
struct Sender<'a> {
    shard: ShardId,
    term: u64,
    commit_index: u64,
    replicated_index: u64,
    min_previous_index: u64,
    preferred_successor: Option<NodeId>,
    entries: &'a EntryLog,
}

impl Sender<'_> {
    fn send_append(&self, host: &mut Host, progress: &mut Progress, entries: SmallVec<[Entry; 1]>) {
        let previous = self.entries.get_position(progress.next_index - 1);
        progress.next_index += entries.len() as u64;
        let body = MessageBody::Append(Append { previous, entries, commit_index: self.commit_index });
        let message = GroupMessage { shard: self.shard, term: self.term, body };
        host.outbox.push_message(progress.node, progress.mode == Mode::CatchUp, message);
    }

    fn send_heartbeat(&self, host: &mut Host, progress: &Progress) {
        let body = MessageBody::Heartbeat(Heartbeat {
            commit: self.entries.get_position(self.commit_index),
            replicated_index: self.replicated_index,
            missing_bytes: match progress.match_index {
                0 => 0,
                match_index => self.entries.count_bytes(match_index, self.commit_index),
            },
            recovered_incarnation: progress.get_recovered_incarnation(self.entries.get_membership(), self.commit_index),
            preferred_successor: self.preferred_successor,
            is_reply_requested: progress
                .contact_time
                .is_none_or(|time| host.now - time > host.config.election_timeout / 2),
        });
        let message = GroupMessage { shard: self.shard, term: self.term, body };
        if host.now < host.congested_until {
            host.outbox.push_message(progress.node, true, message.clone());
        }
        host.outbox.push_message(progress.node, false, message);
    }

    fn restart_search_if_truncated(&self, progress: &mut Progress) {
        if progress.mode != Mode::Snapshot && progress.next_index <= self.min_previous_index {
            progress.start_search(self.min_previous_index, false);
        }
    }

    fn send_pending(&self, host: &mut Host, progress: &mut Progress) {
        self.restart_search_if_truncated(progress);
        match progress.mode {
            Mode::Search { is_sent: false } => {
                progress.mode = Mode::Search { is_sent: true };
                self.send_append(host, progress, SmallVec::new());
            }
            Mode::Pipeline if !self.needs_catch_up(host, progress) => self.fill_window(host, progress),
            Mode::Pipeline if !progress.has_entries_in_flight() => {
                progress.mode = Mode::CatchUp;
                host.is_catch_up_requested = true;
            }
            _ => {}
        }
        if !progress.is_recovery_announced
            && progress.get_recovered_incarnation(self.entries.get_membership(), self.commit_index).is_some()
        {
            progress.is_recovery_announced = true;
            self.send_heartbeat(host, progress);
        }
    }

    /// Returns whether the follower's backlog would delay other groups' commits on the interactive channel. Entries that
    /// are not committed do not count, because their commit may be waiting for this follower.
    fn needs_catch_up(&self, host: &Host, progress: &Progress) -> bool {
        progress.next_index < self.entries.get_first_cached_index()
            || (progress.next_index <= self.commit_index
                && self.entries.count_bytes(progress.next_index - 1, self.commit_index)
                    > host.config.max_append_bytes as u64)
    }

    fn get_catch_up_lag(&self, host: &Host, progress: &Progress) -> Option<CatchUpLag> {
        if progress.mode != Mode::CatchUp || progress.next_index <= self.min_previous_index {
            return None;
        }
        // Under load there are always new entries. Holding the last ones back lets the window drain, which ends the mode.
        let is_draining = progress.has_entries_in_flight() && !self.needs_catch_up(host, progress);
        let last_index = self.entries.get_last_index();
        Some(CatchUpLag {
            node: progress.node,
            in_flight_bytes: self.count_in_flight_bytes(progress),
            unsent_bytes: self.entries.count_bytes(progress.next_index - 1, last_index),
            next_index: (!is_draining && progress.next_index <= last_index).then_some(progress.next_index),
        })
    }

    /// Sends the next entries that `get_entry` has, up to `max_append_bytes`. Returns their size, if there were any.
    fn send_batch(
        &self,
        host: &mut Host,
        progress: &mut Progress,
        get_entry: impl Fn(u64) -> Option<Entry>,
    ) -> Option<u64> {
        let (previous_index, mut batch) = (progress.next_index - 1, SmallVec::new());
        for index in progress.next_index..=self.entries.get_last_index() {
            let has_room = batch.is_empty()
                || self.entries.count_bytes(previous_index, index) <= host.config.max_append_bytes as u64;
            let Some(entry) = has_room.then(|| get_entry(index)).flatten() else { break };
            batch.push(entry);
        }
        (!batch.is_empty()).then(|| {
            self.send_append(host, progress, batch);
            self.entries.count_bytes(previous_index, progress.next_index - 1)
        })
    }

    fn count_in_flight_bytes(&self, progress: &Progress) -> u64 {
        self.entries.count_bytes(progress.window_index, progress.next_index - 1)
    }

    fn check_for_congestion(&self, host: &mut Host, progress: &Progress) {
        if progress.mode == Mode::Pipeline
            && progress.has_entries_in_flight()
            && progress.is_reachable(host)
            && self.count_in_flight_bytes(progress) > host.config.max_append_bytes as u64
        {
            host.congested_until = host.now + host.config.election_timeout;
        }
    }

    fn fill_window(&self, host: &mut Host, progress: &mut Progress) {
        while progress.next_index <= self.entries.get_last_index()
            && self.count_in_flight_bytes(progress) < host.config.max_in_flight_bytes
        {
            self.send_batch(host, progress, |index| self.entries.copy_entry(index)).expect("the next entry is cached");
        }
    }

    fn check_for_loss(&self, host: &mut Host, progress: &mut Progress) {
        self.restart_search_if_truncated(progress);
        match progress.mode {
            Mode::Search { .. } => progress.mode = Mode::Search { is_sent: false },
            Mode::Pipeline | Mode::CatchUp if progress.has_entries_in_flight() => {
                progress.stalled_heartbeat_count += 1;
                if progress.mode == Mode::CatchUp
                    && progress.stalled_heartbeat_count >= CATCH_UP_TIMEOUT_HEARTBEAT_COUNT
                {
                    progress.start_search(self.entries.get_last_index(), false);
                } else if progress.stalled_heartbeat_count >= LOSS_CHECK_HEARTBEAT_COUNT {
                    self.send_append(host, progress, SmallVec::new());
                }
            }
            _ => {}
        }
    }
}

impl Group {
    fn get_sender(&self) -> Sender<'_> {
        let Self { shard, term, commit_index, replicated_index, preferred_successor, ref entries, .. } = *self;
        Sender {
            shard,
            term,
            commit_index,
            replicated_index,
            min_previous_index: self.get_min_previous_index(),
            preferred_successor,
            entries,
        }
    }

    /// Like `get_sender`, but borrows only `entries`.
    fn split_sender(&mut self) -> (Sender<'_>, &mut [Progress]) {
        let sender = Sender { entries: &self.entries, ..self.get_sender() };
        match &mut self.role {
            Role::Leader(leadership) => (sender, &mut leadership.followers),
            _ => (sender, &mut []),
        }
    }

    pub(super) fn schedule_send(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.is_send_scheduled, true) {
            host.sending_shards.push(self.shard);
        }
    }

    pub fn send_appends(&mut self, host: &mut Host) {
        self.is_send_scheduled = false;
        let (sender, followers) = self.split_sender();
        followers.iter_mut().for_each(|progress| sender.send_pending(host, progress));
    }

    pub(super) fn send_heartbeats(&mut self, host: &mut Host) {
        self.update_replicated_index();
        let (sender, followers) = self.split_sender();
        for progress in followers {
            sender.check_for_loss(host, progress);
            sender.send_pending(host, progress);
            sender.check_for_congestion(host, progress);
            sender.send_heartbeat(host, progress);
        }
    }

    pub fn list_catch_ups<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = CatchUpLag> + 'a {
        self.get_followers().iter().filter_map(|progress| self.get_sender().get_catch_up_lag(host, progress))
    }

    /// Sends `node` its next batch from `stored_entries`, or from memory if that is empty. Returns the batch's size.
    pub fn send_catch_up_batch(
        &mut self,
        host: &mut Host,
        node: NodeId,
        stored_entries: &BTreeMap<u64, Entry>,
    ) -> Option<u64> {
        let (sender, followers) = self.split_sender();
        let progress = followers.iter_mut().find(|progress| progress.node == node)?;
        sender.get_catch_up_lag(host, progress)?.next_index?;
        let last_index = stored_entries.last_key_value().map_or(u64::MAX, |(index, _)| *index);
        let get_entry = |index| stored_entries.get(&index).cloned().or_else(|| sender.entries.copy_entry(index));
        let sent_bytes =
            sender.send_batch(host, progress, |index| (index <= last_index).then(|| get_entry(index))?)?;
        metrics::counter!("hearthdb_catch_up_sent_bytes_total").increment(sent_bytes);
        Some(sent_bytes)
    }

    /// Makes followers that need an applied entry up to `index` get a snapshot instead.
    pub fn mark_entries_unavailable(&mut self, index: u64) {
        self.unreadable_index = self.unreadable_index.max(index.min(self.applied_index));
    }

    /// Makes followers that need an evicted entry up to `frame` get a snapshot instead.
    pub fn mark_unreadable(&mut self, frame: FrameNumber) {
        let last_evicted_index = self.entries.get_first_cached_index() - 1;
        self.unreadable_index = self.unreadable_index.max(self.entries.find_last_index(frame).min(last_evicted_index));
    }
}
