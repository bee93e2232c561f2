//! Applies the operator's `--lost-nodes` once to each replica, even if the flag stays among the node's arguments.
//!
//! The named nodes may return and hold the only copies of later commits, which a second override would discard. So the
//! data directory records the names, and the shards that may still need the override. Only a start with other names,
//! or with none, ends a declaration.

use crate::data_directory::{BackgroundFile, WorkerDirectory};
use crate::host::{Host, JobOwner};
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::ReplicaState;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::GroupStatus;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

const FILE_NAME: &str = "lost-nodes";
/// Holds the names of the last declaration, and the Unix time in milliseconds of the first start with them.
const TIME_FILE_NAME: &str = "lost-nodes.time";
const REPETITION_NOTICE: &str = "--lost-nodes is ignored for shards to which an earlier start may have applied it; to \
                                 declare the nodes lost now, first start once without the flag";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct StoredDeclaration {
    node_names: BTreeSet<String>,
    /// The `ShardId::index` of each replica to which the declaration still applies, with the term and index of its last
    /// entry at the first start with these names.
    pending_indexes: BTreeMap<u32, (u64, u64)>,
}

pub(crate) struct LossDeclaration {
    pub file: BackgroundFile,
    current: StoredDeclaration,
    is_repeated: bool,
    age: DeclarationAge,
}

enum DeclarationAge {
    Unknown,
    /// The previous start had other names, and this start has yet to record its time in the file.
    New(BackgroundFile),
    /// An earlier start has recorded this Unix time in milliseconds.
    Stored(i64),
    /// The age at the start of this process. From then on it follows the monotonic clock.
    AtStart(Duration),
}

impl LossDeclaration {
    /// Blocks.
    pub fn load(host: &Host, directory: WorkerDirectory) -> io::Result<Self> {
        let mut file = BackgroundFile::new(directory.clone(), FILE_NAME);
        let stored: Option<StoredDeclaration> = file.read_value()?;
        let node_names = BTreeSet::from_iter(host.settings.lost_nodes.iter().cloned());
        let find_position = |shard: ShardId| match &stored {
            _ if node_names.is_empty() => None,
            Some(stored) if stored.node_names == node_names => stored.pending_indexes.get(&shard.index).copied(),
            Some(_) => host.replication.get_last_position(shard).map(|last| (last.term, last.index)),
            // The file is damaged, or an earlier release wrote none. The declaration may have been carried out.
            None => None,
        };
        let pending_indexes: BTreeMap<_, _> =
            host.replicas.keys().filter_map(|shard| Some((shard.index, find_position(*shard)?))).collect();
        let is_repeated = !node_names.is_empty() && pending_indexes.len() < host.replicas.len();
        if is_repeated {
            tracing::warn!("{REPETITION_NOTICE}");
        }
        let time_file = BackgroundFile::new(directory, TIME_FILE_NAME);
        let age = match stored.as_ref().filter(|_| !node_names.is_empty()) {
            Some(stored) if stored.node_names != node_names => DeclarationAge::New(time_file),
            Some(_) => match time_file.read_value::<(BTreeSet<String>, i64)>()? {
                Some((names, time_ms)) if names == node_names => DeclarationAge::Stored(time_ms),
                _ => DeclarationAge::Unknown,
            },
            None => DeclarationAge::Unknown,
        };
        let current = StoredDeclaration { node_names, pending_indexes };
        if stored.as_ref() != Some(&current) {
            file.write_value(&current);
        }
        Ok(Self { file, current, is_repeated, age })
    }

    /// Returns the time since the first start with these names, if it is known. The first call of that start blocks.
    pub fn measure_age(&mut self, unix_time_ms: i64, uptime: Duration) -> Option<Duration> {
        let age_at_start = match &mut self.age {
            DeclarationAge::Unknown => None,
            DeclarationAge::New(file) => {
                // After a failure, a later start finds an earlier time or none, and so no recent declaration.
                file.write_value(&(&self.current.node_names, unix_time_ms));
                Some(Duration::ZERO)
            }
            DeclarationAge::Stored(time_ms) => {
                u64::try_from(unix_time_ms.saturating_sub(*time_ms)).ok().map(Duration::from_millis)
            }
            DeclarationAge::AtStart(age) => Some(*age),
        };
        self.age = age_at_start.map_or(DeclarationAge::Unknown, DeclarationAge::AtStart);
        Some(age_at_start? + uptime)
    }

    pub fn iterate_pending_shards(&self, host: &Host) -> impl Iterator<Item = ShardId> {
        host.replicas.keys().copied().filter(|shard| self.current.pending_indexes.contains_key(&shard.index))
    }

    pub fn extend_wait_reason(&self, reason: String) -> String {
        if self.is_repeated { format!("{reason} ({REPETITION_NOTICE})") } else { reason }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host) {
        let pending_indexes = (self.iterate_pending_shards(host))
            .map(|shard| (shard, self.current.pending_indexes[&shard.index]))
            .filter(|(shard, position)| may_need_override(host, *shard, *position))
            .map(|(shard, position)| (shard.index, position))
            .collect();
        self.file.needs_write |= self.current.pending_indexes != pending_indexes;
        self.current.pending_indexes = pending_indexes;
        self.file.start_due_write(context, host, JobOwner::LossDeclaration, &self.current);
    }
}

/// A group that has recovered beside a lost minority of its voters needs the override after further restarts, unless one
/// of those voters has registered since `declaration_position`.
fn may_need_override(host: &Host, shard: ShardId, declaration_position: (u64, u64)) -> bool {
    let Some(GroupStatus { state, membership, .. }) = host.replication.get_status(shard) else { return false };
    let lost_nodes = host.settings.lost_nodes.iter().map(|name| NodeId::from_name(name));
    let lost_voter_count = lost_nodes.clone().filter(|node| membership.voters.contains(node)).count();
    let mut positions = lost_nodes.filter_map(|node| Some(membership.find_registration(node)?.position));
    state != ReplicaState::Recovered
        || (lost_voter_count > 0
            && 2 * lost_voter_count < membership.voters.len()
            && positions.all(|position| (position.term, position.index) <= declaration_position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_loss_declarations() {
        hearthdb_fuzz::run_target([b"\x02\x01a\x01b\x02\x01\x03\x04\xac\x02\x05\x06"], |value| {
            postcard::from_bytes::<StoredDeclaration>(value).is_ok()
        });
    }
}
