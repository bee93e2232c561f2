//! Rebuilds the groups from the log's records at start-up.

use crate::ReplicationConfig;
use crate::group::{EntryLog, Group, Groups, is_separated_by_override};
use crate::log::{FrameNumber, LogDirectory, Record, ReplayedLog, SharedLog, StateRecord, replay_log};
use crate::shared_state::SharedGroupState;
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::{LogPosition, Membership, SnapshotMetadata};
use hearthdb_protocol::worker::Context;
use rustc_hash::FxHashMap;
use std::io;
use std::sync::Arc;

#[derive(Default)]
pub struct StoredGroup {
    /// The newest state record and its frame.
    pub state: Option<(FrameNumber, StateRecord)>,
    /// Its base is a placeholder until a state record describes it, because the oldest records have been truncated.
    pub entries: EntryLog,
    pub commit_index: u64,
    pub checkpoint: SnapshotMetadata,
    /// The replica has no checkpoint, and so none of the files that its entries name.
    lacks_named_files: bool,
}

impl StoredGroup {
    /// Returns whether the entries continue both the state record's base and the applied data.
    pub fn is_complete(&self) -> bool {
        self.state.as_ref().is_some_and(|(_, state)| state.base == *self.entries.get_base())
            && self.entries.get_term(self.checkpoint.position.index).is_some()
            && !self.lacks_named_files
    }

    /// Keeps the entries of a replica that was recorded as empty because an earlier start could not read its checkpoint.
    /// If that happened on every replica, they are the only copy. Returns whether they continue the checkpoint.
    pub fn restore_discarded_entries(&mut self) -> bool {
        let Some((_, state)) = &mut self.state else { return false };
        let position = self.checkpoint.position;
        let is_continued = position.index > 0 && self.entries.contains_position(position);
        let should_restore = is_continued && !state.has_data && state.removal.is_none();
        if should_restore {
            self.entries.truncate_prefix(self.checkpoint.clone());
            (state.has_data, state.base) = (true, self.checkpoint.clone());
        }
        should_restore
    }

    /// Returns where the log ended, for a replica that cannot start with its data.
    pub fn find_discarded_position(&self) -> Option<LogPosition> {
        let (_, state) = self.state.as_ref()?;
        let position = if state.has_data { self.entries.get_last_position() } else { state.base.position };
        (position.term > 0 && position.index >= state.last_index).then_some(position)
    }

    /// Returns the membership with which the replica would start.
    fn get_restored_membership(&self) -> &Membership {
        if self.is_complete() { self.entries.get_membership() } else { &self.checkpoint.membership }
    }

    /// Makes the replica empty, and reject every snapshot without a later membership, its own checkpoint included.
    fn replace_with_tombstone(&mut self, shard: ShardId, term: u64) {
        let removal = Some(self.get_restored_membership().position);
        let state = StateRecord {
            shard,
            term,
            has_voted: true,
            has_data: false,
            removal,
            base: SnapshotMetadata::default(),
            last_index: 0,
        };
        *self = Self { state: Some((0, state)), ..Self::default() };
    }

    /// Returns whether records that the checkpoint does not cover precede the first frame of the log.
    fn lacks_oldest_records(&self) -> bool {
        match &self.state {
            Some((_, state)) => state.has_data && self.checkpoint.position.index > 0 && !self.is_complete(),
            None => self.checkpoint.position.index > 0 || self.entries.get_last_index() > 0,
        }
    }

    fn apply_record(&mut self, frame: FrameNumber, record: Record) {
        match record {
            Record::Entry { index, commit_index, entry, .. } => {
                let position = LogPosition { term: 0, index: index.saturating_sub(1) };
                self.entries.truncate_suffix(position.index);
                if self.entries.get_last_index() != position.index {
                    self.entries = EntryLog::new(match &self.state {
                        Some((_, state)) if state.has_data && state.base.position.index == position.index => {
                            state.base.clone()
                        }
                        _ => SnapshotMetadata { position, ..Default::default() },
                    });
                }
                self.entries.push_entry(entry, frame);
                self.entries.evict_entries(self.checkpoint.position.index, u64::MAX, 0);
                self.commit_index = self.commit_index.max(commit_index);
            }
            // The entries stay for `restore_discarded_entries`. The record that gives the replica data replaces them.
            Record::State(state) if !state.has_data && state.removal.is_none() => self.state = Some((frame, *state)),
            Record::State(state) => {
                let base_index = state.base.position.index;
                self.entries.truncate_suffix(state.last_index);
                if state.last_index == base_index {
                    self.entries = EntryLog::new(state.base.clone());
                } else if self.entries.get_last_index() == state.last_index
                    && self.entries.get_base_index() <= base_index
                {
                    self.entries.truncate_prefix(state.base.clone());
                }
                self.commit_index = self.commit_index.min(state.last_index);
                self.state = Some((frame, *state));
            }
            Record::Time { .. } => {}
        }
    }
}

/// What the checkpoint and all intact frames show about a group, including the frames that cannot be replayed.
#[derive(Default)]
struct GroupSummary {
    newest_membership: Membership,
    term: u64,
    commit_index: u64,
    /// A corrupt frame holds the membership of a quorum override, and no later one is readable.
    is_membership_unknown: bool,
}

impl GroupSummary {
    fn new(stored: &StoredGroup) -> Self {
        let term = stored.entries.get_last_position().term.max(stored.checkpoint.position.term);
        let mut summary = Self { term, commit_index: stored.commit_index, ..Self::default() };
        summary.add_membership(&stored.checkpoint.membership);
        summary.add_membership(stored.entries.get_membership());
        summary
    }

    fn add_membership(&mut self, membership: &Membership) {
        if !membership.voters.is_empty() && membership.position >= self.newest_membership.position {
            self.is_membership_unknown &= membership.position == self.newest_membership.position;
            self.newest_membership = membership.clone();
        }
    }

    fn add_record(&mut self, record: Record) {
        match record {
            Record::State(state) => {
                if state.has_data {
                    self.commit_index = self.commit_index.max(state.base.position.index);
                }
                self.add_membership(&state.base.membership);
                self.term = self.term.max(state.base.position.term);
            }
            Record::Entry { commit_index, entry, .. } => {
                self.is_membership_unknown |= self.term > 0 && is_separated_by_override(self.term, entry.term);
                (self.term, self.commit_index) = (self.term.max(entry.term), self.commit_index.max(commit_index));
                entry.membership.iter().for_each(|membership| self.add_membership(membership));
            }
            Record::Time { .. } => {}
        }
    }
}

/// Ensures that no replica that has lost records of the log starts as its shard's only voter, because it would elect
/// itself. One that has gained peers is emptied, so that they refill it. Returns a shard that may have none.
fn check_sole_voters(
    node: NodeId,
    stored_groups: &mut FxHashMap<ShardId, StoredGroup>,
    replayed: &ReplayedLog,
    directory: &LogDirectory,
) -> io::Result<Option<ShardId>> {
    let mut emptied_shards = Vec::new();
    for (&shard, stored) in stored_groups.iter_mut() {
        let Membership { voters, position, .. } = stored.get_restored_membership();
        if **voters == [node] && directory.has_gained_peers(shard, *position)? {
            let stored_term = stored.state.as_ref().map_or(0, |(_, state)| state.term);
            stored.replace_with_tombstone(shard, stored_term.max(GroupSummary::new(stored).term));
            emptied_shards.push(shard);
        }
    }
    let is_corrupt = replayed.corruption.is_some();
    let mut groups: FxHashMap<_, _> = (stored_groups.iter())
        .filter(|(_, stored)| is_corrupt || (replayed.is_truncated() && stored.lacks_oldest_records()))
        .map(|(shard, stored)| (*shard, GroupSummary::new(stored)))
        .collect();
    if is_corrupt {
        replayed.visit_later_records(directory, |record| {
            if let Some(shard) = get_shard(&record) {
                groups.entry(shard).or_default().add_record(record);
            }
        })?;
    }
    for (shard, summary) in groups.into_iter().filter(|(shard, _)| !emptied_shards.contains(shard)) {
        if summary.is_membership_unknown || *summary.newest_membership.voters == [node] {
            return Ok(Some(shard));
        }
        if let Some(stored) =
            stored_groups.get_mut(&shard).filter(|stored| *stored.get_restored_membership().voters == [node])
        {
            // Voters are added one at a time, so a third shows that the addition of the second is committed.
            let Membership { position, voters, .. } = &summary.newest_membership;
            if voters.len() < 3 && position.index > summary.commit_index {
                return Ok(Some(shard));
            }
            // The frames that show the peers are removed before the tombstone is durable.
            directory.mark_gained_peers(shard, stored.get_restored_membership().position)?;
            stored.replace_with_tombstone(shard, summary.term);
        }
    }
    Ok(None)
}

fn get_shard(record: &Record) -> Option<ShardId> {
    match record {
        Record::Entry { shard, .. } => Some(*shard),
        Record::State(state) => Some(state.shard),
        Record::Time { .. } => None,
    }
}

pub fn restore_groups(
    context: &mut dyn Context,
    config: ReplicationConfig,
    file_system: Arc<dyn FileSystem>,
    checkpoints: &[(ShardId, SnapshotMetadata)],
) -> io::Result<(SharedGroupState, Groups)> {
    let mut stored_groups = FxHashMap::<ShardId, StoredGroup>::default();
    for (shard, checkpoint) in checkpoints {
        stored_groups.entry(*shard).or_default().checkpoint = checkpoint.clone();
    }
    let directory = LogDirectory::open(file_system, &config.log_directory)?;
    let replayed = replay_log(&directory, |frame, record| {
        if let Some(shard) = get_shard(&record) {
            stored_groups.entry(shard).or_default().apply_record(frame, record);
        }
    })?;
    // A crash can follow the deletion of a discarded replica's files, and precede the record of that in the log.
    for (shard, stored) in &mut stored_groups {
        let indexes = stored.entries.get_base_index() + 1..=stored.entries.get_last_index();
        let mut entries = indexes.filter_map(|index| stored.entries.get_cached_entry(index));
        stored.lacks_named_files = checkpoints.iter().all(|(other, _)| other != shard)
            && entries.any(|entry| (config.names_replica_file)(&entry.data));
    }
    if let Some(shard) = check_sole_voters(context.get_address().node, &mut stored_groups, &replayed, &directory)? {
        let message = format!(
            "the log is corrupt ({}) and shard {shard} has no other voter to repair it from. If other nodes vote in all \
             its shards by now, start this node on an empty data directory. Only if none does, restore a backup, or \
             remove {} and run `hearthdb override-quorum` with this node itself in --lost-nodes, to continue from the last checkpoint without the later \
             commits",
            replayed.corruption.as_deref().unwrap_or("its oldest segments are missing"),
            config.log_directory
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    if let Some(location) = &replayed.corruption {
        tracing::error!(location, "the log is corrupt; its replicas will recover the later entries from their peers");
        metrics::counter!("hearthdb_log_corruptions_total").increment(1);
    }
    let log = SharedLog::open(context, &config, directory, replayed)?;
    let mut shared = SharedGroupState::new(context, config, log);
    let groups = stored_groups
        .into_iter()
        .filter_map(|(shard, stored)| Some((shard, Group::restore_from_log(&mut shared, stored)?)))
        .collect();
    Ok((shared, groups))
}
