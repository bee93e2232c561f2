//! Rebuilds the groups from the log's records at start-up.

use crate::ReplicationConfig;
use crate::group::{EntryLog, Group, Groups};
use crate::host::Host;
use crate::log::{FrameNumber, LogDirectory, Record, SharedLog, StateRecord, replay_log};
use hearthdb_base::ShardId;
use hearthdb_base::file_system::FileSystem;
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
    pub applied_index: u64,
}

impl StoredGroup {
    /// Returns whether the entries continue both the state record's base and the applied data.
    pub fn is_complete(&self) -> bool {
        self.state.as_ref().is_some_and(|(_, state)| state.base == *self.entries.get_base())
            && self.entries.get_term(self.applied_index).is_some()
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
                self.entries.evict_entries(self.applied_index, u64::MAX, 0);
                self.commit_index = self.commit_index.max(commit_index);
            }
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

pub fn restore_groups(
    context: &mut dyn Context,
    config: ReplicationConfig,
    file_system: Arc<dyn FileSystem>,
    applied_indexes: &[(ShardId, u64)],
) -> io::Result<(Host, Groups)> {
    let mut stored_groups = FxHashMap::<ShardId, StoredGroup>::default();
    for &(shard, applied_index) in applied_indexes {
        stored_groups.entry(shard).or_default().applied_index = applied_index;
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
    if let Some(location) = &replayed.corruption {
        let own_node = [context.get_address().node];
        if let Some((shard, _)) =
            stored_groups.iter().find(|(_, stored)| *stored.entries.get_membership().voters == own_node)
        {
            let message = format!(
                "the log is corrupt ({location}) and shard {shard} has no other voter to repair it from; restore a \
                 backup, or remove {} to continue from the last checkpoint",
                config.log_directory
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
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
