//! The entry point: routes the worker's calls to the groups, and runs their timers.

use crate::catch_up::CatchUpReader;
use crate::group::{Group, Groups};
use crate::peer_clocks::{LocalTime, PeerClocks};
use crate::restore::restore_groups;
use crate::shared_state::SharedGroupState;
use crate::truncation::truncate_log;
use crate::{CommittedEntry, GroupStatus, LeaderError, MembershipChange, ReplicationConfig, ReplicationEvent};
use bytes::Bytes;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId, ShardId};
use hearthdb_protocol::probe::{ProbeResult, TermClaim};
use hearthdb_protocol::replication::{
    DiskHealth, DiskLatency, DiskSpace, GroupMessage, LogPosition, MessageBody, ReplicationMessage, ShardTime,
    SnapshotMetadata,
};
use hearthdb_protocol::service::WritePressure;
use hearthdb_protocol::worker::Context;
use std::io;
use std::sync::Arc;

/// The Raft groups of one worker thread.
///
/// The worker passes in its events, drains `poll_event` and applies committed entries, proposes, calls `flush`, and
/// drains `poll_event` again. Nothing is sent or written before `flush`.
pub struct Replication {
    pub(crate) shared: SharedGroupState,
    /// Includes replicas without data and tombstones.
    pub(crate) groups: Groups,
    catch_up_reader: CatchUpReader,
    peer_clocks: PeerClocks,
    heartbeat_time: Instant,
    last_proposal_time: Instant,
    /// At the last `flush`.
    previous_space: DiskSpace,
}

fn get_voters(groups: &Groups, shard: ShardId) -> &[NodeId] {
    groups.get(&shard).map_or(&[], |group| &group.entries.get_membership().voters)
}

impl Replication {
    /// Replays the log, blocking. `checkpoints` holds the checkpoint of each shard in the storage engine.
    ///
    /// A shard whose checkpoint the log does not continue has no replica afterwards. The caller either passes that
    /// checkpoint to `install_snapshot` or deletes the shard's data.
    pub fn open(
        context: &mut dyn Context,
        config: ReplicationConfig,
        file_system: Arc<dyn FileSystem>,
        checkpoints: &[(ShardId, SnapshotMetadata)],
    ) -> io::Result<Self> {
        let (shared, groups) = restore_groups(context, config, file_system, checkpoints)?;
        let (catch_up_reader, previous_space) = Default::default();
        Ok(Self {
            heartbeat_time: shared.now,
            last_proposal_time: shared.now,
            shared,
            groups,
            catch_up_reader,
            peer_clocks: PeerClocks::default(),
            previous_space,
        })
    }

    pub fn handle_message(&mut self, context: &mut dyn Context, from: NodeId, batch: ReplicationMessage) {
        self.shared.update_time(context.get_time());
        self.shared.peers.record_message(from, self.shared.now);
        // On a slow link, a bulk batch can wait so long that its reading would look like a step of the clock.
        if !batch.is_bulk {
            self.peer_clocks.add_reading(from, batch.unix_time_ms, self.shared.get_node_time(), self.shared.now);
        }
        if let Some(message) = batch.messages.first() {
            self.shared.report_move_capacity_if_due(from, message);
        }
        for message in batch.messages {
            match message.body {
                MessageBody::ConfirmedTime { unix_time_ms } => self.peer_clocks.add_relayed_time(
                    message.shard,
                    unix_time_ms,
                    self.shared.get_node_time(),
                    self.shared.now,
                ),
                // Each election has one of these, so its winner has the time before it serves.
                MessageBody::VoteRequest(_) | MessageBody::VoteReply(_) | MessageBody::FoundedVoteReply { .. } => {
                    self.exchange_time(context, from, &message)
                }
                _ if self.peer_clocks.is_confirmation_due(message.shard, self.shared.now) => {
                    self.exchange_time(context, from, &message)
                }
                _ => {}
            }
            self.update_group(message.shard, |group, shared| {
                group.handle_message(shared, from, message.term, message.body)
            });
        }
    }

    /// Updates the confirmed time, and sends it to `node`, the sender of `message`, if their clocks disagree.
    fn exchange_time(&mut self, context: &dyn Context, node: NodeId, message: &GroupMessage) {
        let local = LocalTime::read_clocks(context, self.shared.now);
        self.peer_clocks.confirm_time(message.shard, self.shared.node, get_voters(&self.groups, message.shard), local);
        if let Some(time_ms) = self.peer_clocks.get_confirmed_time_ms(message.shard, local) {
            self.shared.log.confirm_time(&self.shared.config, local, time_ms);
        }
        let time_ms = self.peer_clocks.find_time_to_relay(message.shard, node, local);
        if let Some(unix_time_ms) = time_ms.filter(|_| is_version_5_active()) {
            let body = MessageBody::ConfirmedTime { unix_time_ms };
            self.shared.outbox.push_message(node, false, GroupMessage { body, ..*message });
        }
    }

    /// Records one of the reports that all members of a group exchange once per second, even without Raft messages.
    pub fn record_link_report(&mut self, context: &dyn Context, from: NodeId) {
        self.shared.update_time(context.get_time());
        self.shared.peers.record_message(from, self.shared.now);
    }

    pub fn handle_peer_disconnected(&mut self, context: &mut dyn Context, node: NodeId) {
        self.shared.update_time(context.get_time());
        self.shared.peers.record_disconnection(node, self.shared.now, self.shared.config.election_timeout * 2);
        self.groups.values_mut().for_each(|group| group.handle_peer_disconnected(&mut self.shared, node));
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.shared.log.owns_job(job) || self.catch_up_reader.owns_job(job)
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, job: JobId, output: JobOutput) {
        let shared = &mut self.shared;
        shared.update_time(context.get_time());
        if !shared.log.owns_job(job) {
            return self.catch_up_reader.handle_job(shared, &mut self.groups, job, output);
        }
        shared.log.handle_job(context, shared.now, job, output);
        let durable_frame = shared.log.get_durable_frame();
        shared.outbox.release_messages(durable_frame, shared.get_disk_health().space);
        while let Some((_, shard)) = shared.unsynced_shards.pop_front_if(|(frame, _)| *frame <= durable_frame) {
            self.groups.get_mut(&shard).expect("a stored group is never dropped").handle_sync(shared);
        }
    }

    /// Handles expired timers, starts disk jobs and sends messages. Returns the time by which it must be called again.
    pub fn flush(&mut self, context: &mut dyn Context) -> Instant {
        self.shared.update_time(context.get_time());
        let is_heartbeat_due = self.shared.now >= self.heartbeat_time;
        if self.shared.now >= self.shared.timer_deadline {
            self.handle_timers();
        }
        let shared = &mut self.shared;
        shared.log.start_jobs(context, &shared.config, shared.now, shared.is_space_low || shared.move_limit_bytes == 0);
        let space = shared.get_disk_health().space;
        if std::mem::replace(&mut self.previous_space, space) != space {
            // A leader that has sent no append gets no reply, and would admit or reject data by an outdated one.
            self.groups.values().for_each(|group| group.report_disk_health(shared));
        }
        if is_heartbeat_due || shared.has_apply_backlog() || shared.now < shared.catching_up_until {
            let had_apply_backlog = shared.has_apply_backlog();
            shared.apply_backlog_bytes = self.groups.values().map(Group::get_apply_backlog_bytes).sum();
            if had_apply_backlog {
                self.groups.values_mut().for_each(|group| group.send_delayed_acknowledgement(shared));
            }
        }
        while let Some(shard) = shared.sending_shards.pop() {
            self.groups.get_mut(&shard).expect("a stored group is never dropped").send_appends(shared);
        }
        let mut deadline = shared.timer_deadline;
        if shared.is_catch_up_requested
            && let Some(read_time) = self.catch_up_reader.start_reads(context, shared, &self.groups)
        {
            deadline = deadline.min(read_time);
        }
        shared.outbox.send_batches(context);
        if !shared.log.is_write_running() && shared.log.get_next_write_time() > shared.now {
            deadline = deadline.min(shared.log.get_next_write_time());
        }
        deadline + shared.stalled_duration
    }

    fn handle_timers(&mut self) {
        let shared = &mut self.shared;
        if shared.now >= self.heartbeat_time {
            self.heartbeat_time = shared.now + shared.config.heartbeat_interval;
            if shared.get_disk_health().latency == DiskLatency::Stalled {
                shared.last_stall_time = Some(shared.now);
            }
            shared.group_cache_bytes = (shared.config.max_cached_bytes / self.groups.len().max(1) as u64)
                .max(shared.config.max_in_flight_bytes / 4);
            self.groups.values_mut().for_each(|group| group.handle_heartbeat_timer(shared));
            shared.catch_up_pacer.handle_heartbeat_timer(shared.now);
            truncate_log(shared, &mut self.groups);
            shared.is_catch_up_requested = true;
        }
        let campaign_times = self.groups.values_mut().filter_map(|group| group.handle_election_timer(shared));
        shared.timer_deadline = campaign_times.fold(self.heartbeat_time, Instant::min);
    }

    pub fn poll_event(&mut self) -> Option<ReplicationEvent> {
        self.shared.events.pop_front()
    }

    /// Returns why the process must exit: the log can no longer be written, another instance of the node has
    /// superseded this one, or a leader lacks an entry that is committed here.
    pub fn get_failure(&self) -> Option<&str> {
        self.shared.failure.as_deref().or(self.shared.log.get_failure())
    }

    /// Returns whether another instance of the node has superseded this one. A restart would supersede that one in turn.
    pub fn is_superseded(&self) -> bool {
        self.shared.is_superseded
    }

    /// Sets the `ReplicationMessage::bootstrap_id` of later messages. The caller checks that of received ones.
    pub fn set_bootstrap_id(&mut self, bootstrap_id: Option<u64>) {
        self.shared.outbox.bootstrap_id = bootstrap_id;
    }

    pub fn get_disk_health(&self) -> DiskHealth {
        self.shared.get_disk_health()
    }

    /// Returns whether the running or the last log write has taken over an election timeout. Unlike `DiskLatency::Stalled`,
    /// that holds until a write has been fast.
    pub fn is_log_stalled(&self) -> bool {
        let shared = &self.shared;
        shared.log.get_write_age(shared.now).max(shared.log.get_last_sync_duration()) > shared.config.election_timeout
    }

    /// Records whether the disk has only its reserve left. The leaders learn of it, and the log releases its spares.
    pub fn set_space_low(&mut self, is_space_low: bool) {
        self.shared.is_space_low = is_space_low;
    }

    /// Returns the entry data that the log has received since it was opened, including `record_segment`.
    pub fn get_appended_bytes(&self) -> u64 {
        self.shared.log.get_appended_bytes()
    }

    /// Limits what moves may add until the next measurement of free space, so that `margin_bytes` of the `spare_bytes`
    /// remain however late that is. `appended_bytes` is the result of `get_appended_bytes` before this measurement.
    pub fn limit_moves(&mut self, spare_bytes: u64, appended_bytes: u64, margin_bytes: u64) {
        /// An entry occupies the log, a table, and the table that replaces that one. The rest is for estimation errors.
        const MAX_SPACE_AMPLIFICATION: u64 = 4;
        let worker_count = u64::from(self.shared.config.worker_count);
        // Each worker's log can grow by a whole segment at any time, which may take half of the margin.
        let margin_bytes = margin_bytes.max(self.shared.config.max_segment_bytes.saturating_mul(2 * worker_count));
        self.shared.is_near_reserve = spare_bytes < margin_bytes / 2;
        self.shared.move_limit_bytes = (spare_bytes.checked_sub(margin_bytes))
            .map_or(0, |usable_bytes| appended_bytes + usable_bytes / (MAX_SPACE_AMPLIFICATION * worker_count));
    }

    /// Returns for how long this worker has lacked or been receiving entries that were committed without it, if it still does.
    pub fn get_catch_up_duration(&self) -> Option<std::time::Duration> {
        let shared = &self.shared;
        let start_time = (shared.now < shared.catching_up_until).then_some(shared.catch_up_start_time);
        let lag_start_times = self.groups.values().filter_map(|group| group.get_lag_start_time(shared));
        lag_start_times.chain(start_time).min().map(|time| shared.now - time)
    }

    /// Returns whether a commit of the led `shard` needs a log that cannot grow.
    pub fn is_log_exhausted(&self, shard: ShardId) -> bool {
        self.shared.log.is_disk_full()
            || self.groups.get(&shard).is_some_and(|group| group.lacks_quorum_space(&self.shared, DiskSpace::Exhausted))
    }

    /// Returns the disk space that the log can release once all groups have checkpoints.
    pub fn get_releasable_bytes(&self) -> u64 {
        self.shared.log.get_closed_bytes()
    }

    pub fn get_unapplied_bytes(&self, shard: ShardId) -> u64 {
        self.groups.get(&shard).map_or(0, Group::get_unapplied_bytes)
    }

    /// Runs `update` on the group, which is a temporary one without data if this node knows nothing about the shard.
    fn update_group<T>(&mut self, shard: ShardId, update: impl FnOnce(&mut Group, &mut SharedGroupState) -> T) -> T {
        let group = self.groups.entry(shard).or_insert_with(|| Group::new(&mut self.shared, shard));
        let result = update(group, &mut self.shared);
        group.assert_invariants();
        if !group.is_stored() {
            self.groups.remove(&shard);
            self.peer_clocks.remove_group(shard);
        }
        result
    }

    fn find_replica(&self, shard: ShardId) -> Option<&Group> {
        self.groups.get(&shard).filter(|group| group.has_data())
    }

    /// Returns the shards whose replica has data, in ascending order.
    pub fn list_shards(&self) -> Vec<ShardId> {
        let mut shards: Vec<_> =
            self.groups.values().filter(|group| group.has_data()).map(|group| group.shard).collect();
        shards.sort_unstable();
        shards
    }

    /// Creates this node's replica of a new group, unless it has data, a tombstone or a later membership.
    ///
    /// Every initial voter needs this call with the same `voters`, and the first becomes the first leader. That
    /// election needs all of them, so a repeated call on a wiped disk cannot start the group again while any other
    /// initial voter holds entries or a tombstone.
    pub fn create_group(&mut self, shard: ShardId, voters: &[NodeId]) -> bool {
        self.update_group(shard, |group, shared| group.create_replica(shared, voters))
    }

    /// Appends `data` if this replica still leads in `term`, and returns the entry's index.
    pub fn propose(&mut self, shard: ShardId, term: u64, data: Bytes) -> Result<u64, LeaderError> {
        self.last_proposal_time = self.shared.now;
        let group = self.groups.get_mut(&shard).filter(|group| group.get_serving_term() == Some(term));
        Ok(group.ok_or(LeaderError::NotLeader)?.append_proposal(&mut self.shared, data))
    }

    /// Returns whether the caller should `propose` now instead of adding to its proposal. If not, a job's completion or
    /// the deadline from `flush` ends that period at the latest.
    pub fn is_proposal_due(&self, now: Instant) -> bool {
        let (log, now) = (&self.shared.log, self.shared.convert_time(now));
        log.is_write_due(now)
            || log.get_proposal_interval(now).is_some_and(|interval| now >= self.last_proposal_time + interval)
    }

    /// Returns the next committed entry, which from then on counts as applied.
    pub fn take_committed_entry(&mut self, shard: ShardId) -> Option<CommittedEntry> {
        self.groups.get_mut(&shard)?.take_committed_entry(&mut self.shared)
    }

    /// Records that the applied state up to `index` survives a crash without the log.
    pub fn record_checkpoint(&mut self, shard: ShardId, index: u64) {
        self.update_group(shard, |group, shared| group.record_checkpoint(shared, index));
    }

    pub fn get_write_pressure(&self, shard: ShardId) -> WritePressure {
        self.groups.get(&shard).map_or(WritePressure::None, |group| group.get_write_pressure(&self.shared))
    }

    /// Returns the time of the led `shard`.
    pub fn compute_shard_time(&self, context: &dyn Context, shard: ShardId) -> ShardTime {
        let voters = get_voters(&self.groups, shard);
        self.peer_clocks.compute_shard_time(
            shard,
            self.shared.node,
            voters,
            LocalTime::read_clocks(context, self.shared.now),
        )
    }

    /// Returns the claim for one response, if this replica still leads in `term`.
    pub fn get_term_claim(&self, shard: ShardId, term: u64) -> Option<TermClaim> {
        self.groups.get(&shard).filter(|group| group.get_serving_term() == Some(term)).map(Group::get_term_claim)
    }

    pub fn get_probe_result(&self, shard: ShardId) -> Option<ProbeResult> {
        self.find_replica(shard).map(|group| group.get_probe_result(&self.shared))
    }

    /// Returns the node that probably leads the shard or is about to.
    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.groups.get(&shard)?.get_leader(&self.shared)
    }

    /// Returns `None` for an unknown shard and for a tombstone.
    pub fn get_status(&self, shard: ShardId) -> Option<GroupStatus> {
        self.groups.get(&shard).filter(|group| !group.is_tombstone()).map(|group| group.get_status(&self.shared))
    }

    /// Succeeds once the change is in the leader's log. `GroupStatus::is_membership_committed` shows when it is final.
    pub fn change_membership(&mut self, shard: ShardId, change: MembershipChange) -> Result<(), LeaderError> {
        self.update_group(shard, |group, shared| group.change_membership(shared, change))
    }

    /// Steps down, and makes `target` campaign as soon as it has received the entries proposed so far.
    pub fn transfer_leadership(&mut self, shard: ShardId, target: NodeId) -> Result<(), LeaderError> {
        self.update_group(shard, |group, shared| group.transfer_leadership(shared, target))
    }

    /// Sets the order in which the shard's voters campaign when its leader fails. All of them should get the same order.
    pub fn set_successor_order(&mut self, shard: ShardId, nodes: &[NodeId]) {
        self.groups.entry(shard).and_modify(|group| group.successor_order = nodes.into());
    }

    /// Removes a replica that missed its removal. `position` is a committed entry whose membership excludes this node.
    pub fn remove_replica(&mut self, shard: ShardId, position: LogPosition) {
        self.update_group(shard, |group, shared| group.handle_removal(shared, position));
    }

    /// Removes the replica of a group that placement abandoned before it formed. No membership adds it again.
    pub fn abandon_replica(&mut self, shard: ShardId) {
        self.update_group(shard, Group::abandon_replica);
    }

    /// Turns the tombstone of `abandon_replica`, if there is one, into an empty replica that a leader may fill.
    pub fn revoke_abandonment(&mut self, shard: ShardId) {
        if self.groups.contains_key(&shard) {
            self.update_group(shard, Group::revoke_abandonment);
        }
    }

    /// Discards a replica's entries, except where they ended. It stays a member, and the leader rebuilds it from a
    /// snapshot.
    pub fn discard_replica(&mut self, shard: ShardId) {
        self.update_group(shard, Group::discard_data);
    }

    /// For one minute, lets this replica win an election with the votes of all voters except `lost_nodes`, which it
    /// then removes. Commits that only those nodes held are lost. Returns `false` if the group has a leader, or if this
    /// replica has no data. It has no effect while a lost node still responds with data.
    pub fn override_quorum(&mut self, shard: ShardId, lost_nodes: &[NodeId]) -> bool {
        self.update_group(shard, |group, shared| group.override_quorum(shared, lost_nodes))
    }

    /// Withdraws the permission of `override_quorum`, also from an election in progress.
    pub fn cancel_quorum_override(&mut self, shard: ShardId) {
        self.groups.entry(shard).and_modify(Group::cancel_quorum_override);
    }

    /// While `is_blocked`, a replica that is its shard's only voter becomes the leader only through `override_quorum`.
    pub fn set_self_election_blocked(&mut self, shard: ShardId, is_blocked: bool) {
        self.update_group(shard, |group, shared| group.set_self_election_blocked(shared, is_blocked));
    }

    /// Returns the last entry of the replica, if it has data.
    pub fn get_last_position(&self, shard: ShardId) -> Option<LogPosition> {
        self.find_replica(shard).map(|group| group.entries.get_last_position())
    }

    /// Describes the state after the last entry that `take_committed_entry` returned. Apart from the index, it changes
    /// only at entries with empty data.
    pub fn get_snapshot_metadata(&self, shard: ShardId) -> Option<SnapshotMetadata> {
        self.find_replica(shard).map(Group::get_snapshot_metadata)
    }

    /// Records that `node` has acknowledged a further part of its snapshot.
    pub fn record_snapshot_progress(&mut self, shard: ShardId, node: NodeId) {
        self.update_group(shard, |group, shared| group.record_snapshot_progress(shared, node));
    }

    pub fn finish_snapshot_transfer(&mut self, shard: ShardId, node: NodeId) {
        self.update_group(shard, |group, _| group.finish_snapshot_transfer(node));
    }

    pub fn can_install_snapshot(&self, shard: ShardId, metadata: &SnapshotMetadata) -> bool {
        let node = self.shared.node;
        match self.groups.get(&shard) {
            Some(group) => group.get_leader(&self.shared) != Some(node) && group.can_install_snapshot(node, metadata),
            None => metadata.membership.contains_node(node),
        }
    }

    /// Records that the shard's durable data is now the snapshot. After `false`, the caller deletes that data and calls
    /// `discard_replica`.
    pub fn install_snapshot(&mut self, shard: ShardId, metadata: SnapshotMetadata) -> bool {
        self.update_group(shard, |group, shared| group.install_snapshot(shared, metadata))
    }
}
