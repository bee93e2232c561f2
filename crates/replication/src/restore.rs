//! Rebuilds the groups from the log's records at start-up.

use crate::ReplicationConfig;
use crate::group::{EntryLog, Group, Groups, is_separated_by_override};
use crate::host::Host;
use crate::log::{FrameNumber, LogDirectory, Record, ReplayedLog, SharedLog, StateRecord, replay_log};
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::{LogPosition, SnapshotMetadata};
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
}

impl StoredGroup {
    /// Returns whether the entries continue both the state record's base and the applied data.
    pub fn is_complete(&self) -> bool {
        self.state.as_ref().is_some_and(|(_, state)| state.base == *self.entries.get_base())
            && self.entries.get_term(self.checkpoint.position.index).is_some()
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

    fn is_sole_voter(&self, node: NodeId) -> bool {
        [self.entries.get_membership(), &self.checkpoint.membership].iter().any(|known| *known.voters == [node])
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
                    self.entries = EntryLog::new(SnapshotMetadata { position, ..Default::default() });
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

/// Returns a shard that has lost records of the log, and of which `node` is or may be the only voter.
fn find_unrepairable_shard(
    node: NodeId,
    stored_groups: &FxHashMap<ShardId, StoredGroup>,
    replayed: &ReplayedLog,
    directory: &LogDirectory,
) -> io::Result<Option<ShardId>> {
    let is_corrupt = replayed.corruption.is_some();
    let has_lost_records =
        |stored: &StoredGroup| is_corrupt || (replayed.is_truncated() && stored.lacks_oldest_records());
    let found = stored_groups.iter().find(|(_, stored)| stored.is_sole_voter(node) && has_lost_records(stored));
    if found.is_some() || !is_corrupt {
        return Ok(found.map(|(shard, _)| *shard));
    }
    let mut is_sole_voter = FxHashMap::default();
    replayed.visit_later_records(directory, |record| match record {
        Record::State(state) if *state.base.membership.voters == [node] => _ = is_sole_voter.insert(state.shard, true),
        Record::Entry { shard, entry, .. } => {
            let last_term = stored_groups.get(&shard).map_or(entry.term, |stored| {
                stored.entries.get_last_position().term.max(stored.checkpoint.position.term)
            });
            match entry.membership {
                Some(membership) => _ = is_sole_voter.insert(shard, *membership.voters == [node]),
                // The corrupt frame holds the membership of a quorum override.
                None if is_separated_by_override(last_term, entry.term) => {
                    _ = is_sole_voter.entry(shard).or_insert(true)
                }
                None => {}
            }
        }
        Record::State(_) | Record::Time { .. } => {}
    })?;
    Ok(is_sole_voter.into_iter().find_map(|(shard, is_sole_voter)| is_sole_voter.then_some(shard)))
}

pub fn restore_groups(
    context: &mut dyn Context,
    config: ReplicationConfig,
    file_system: Arc<dyn FileSystem>,
    checkpoints: &[(ShardId, SnapshotMetadata)],
) -> io::Result<(Host, Groups)> {
    let mut stored_groups = FxHashMap::<ShardId, StoredGroup>::default();
    for (shard, checkpoint) in checkpoints {
        stored_groups.entry(*shard).or_default().checkpoint = checkpoint.clone();
    }
    let directory = LogDirectory::open(file_system, &config.log_directory)?;
    let replayed = replay_log(&directory, |frame, record| {
        let shard = match &record {
            Record::Entry { shard, .. } => *shard,
            Record::State(state) => state.shard,
            Record::Time { .. } => return,
        };
        stored_groups.entry(shard).or_default().apply_record(frame, record);
    })?;
    if let Some(shard) = find_unrepairable_shard(context.get_address().node, &stored_groups, &replayed, &directory)? {
        let message = format!(
            "the log is corrupt ({}) and shard {shard} has no other voter to repair it from; restore a backup, or \
             remove {} to continue from the last checkpoint",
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
    let mut host = Host::new(context, config, log);
    let groups = stored_groups
        .into_iter()
        .filter_map(|(shard, stored)| Some((shard, Group::restore_from_log(&mut host, stored)?)))
        .collect();
    Ok((host, groups))
}
