//! Applies the operator's `--lost-nodes` once to each replica, even if the flag stays among the node's arguments.
//!
//! The named nodes may return and hold the only copies of later commits, which a second override would discard. So the
//! data directory records the names, and the shards that have not had a quorum since. Only a start with other names, or
//! with none, ends a declaration.

use crate::data_directory::WorkerDirectory;
use crate::host::{Host, JobOwner};
use hearthdb_base::{Instant, Job, JobClass, JobOutput, ShardId};
use hearthdb_protocol::worker::Context;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::Duration;

const FILE_NAME: &str = "lost-nodes";
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPETITION_NOTICE: &str = "--lost-nodes is ignored for shards to which an earlier start may have applied it; to \
                                 declare the nodes lost now, first start once without the flag";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct StoredDeclaration {
    node_names: BTreeSet<String>,
    /// The `ShardId::index` of each replica to which the declaration still applies.
    pending_indexes: BTreeSet<u32>,
}

pub(crate) struct LossDeclaration {
    directory: WorkerDirectory,
    current: StoredDeclaration,
    is_repeated: bool,
    needs_write: bool,
    /// `None` while a write is in progress.
    next_write_time: Option<Instant>,
}

impl LossDeclaration {
    /// Blocks.
    pub fn load(host: &Host, directory: WorkerDirectory) -> io::Result<Self> {
        let stored: Option<StoredDeclaration> = match directory.read_value(FILE_NAME) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => None,
            result => Some(result?),
        };
        let node_names = BTreeSet::from_iter(host.settings.lost_nodes.iter().cloned());
        let is_pending = |shard: &&ShardId| match &stored {
            _ if node_names.is_empty() => false,
            Some(stored) => stored.node_names != node_names || stored.pending_indexes.contains(&shard.index),
            // The file is damaged, or an earlier release wrote none. The declaration may have been carried out.
            None => false,
        };
        let pending_indexes: BTreeSet<_> = host.replicas.keys().filter(is_pending).map(|shard| shard.index).collect();
        let is_repeated = !node_names.is_empty() && pending_indexes.len() < host.replicas.len();
        if is_repeated {
            tracing::warn!("{REPETITION_NOTICE}");
        }
        let current = StoredDeclaration { node_names, pending_indexes };
        let needs_write = stored.as_ref() != Some(&current) && directory.write_value(FILE_NAME, &current).is_err();
        Ok(Self { directory, current, is_repeated, needs_write, next_write_time: Some(Instant::default()) })
    }

    pub fn iterate_pending_shards(&self, host: &Host) -> impl Iterator<Item = ShardId> {
        host.replicas.keys().copied().filter(|shard| self.current.pending_indexes.contains(&shard.index))
    }

    pub fn extend_wait_reason(&self, reason: String) -> String {
        if self.is_repeated { format!("{reason} ({REPETITION_NOTICE})") } else { reason }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        let is_recovering =
            |shard: &ShardId| host.replication.get_probe_answer(*shard).is_some_and(|answer| !answer.is_recovered);
        let pending_indexes =
            self.iterate_pending_shards(host).filter(is_recovering).map(|shard| shard.index).collect();
        self.needs_write |= self.current.pending_indexes != pending_indexes;
        self.current.pending_indexes = pending_indexes;
        if self.needs_write && self.next_write_time.take_if(|time| *time <= now).is_some() {
            self.needs_write = false;
            let (directory, declaration) = (self.directory.clone(), self.current.clone());
            let job = Job::new(JobClass::Background, move || directory.write_value(FILE_NAME, &declaration));
            host.spawn_job(context, job, JobOwner::LossDeclaration);
        }
    }

    pub fn handle_job(&mut self, output: JobOutput, now: Instant) {
        self.next_write_time = Some(now);
        if let Err(error) = *output.downcast::<io::Result<()>>().expect("the job writes the declaration") {
            tracing::warn!(%error, "cannot write {FILE_NAME}");
            (self.needs_write, self.next_write_time) = (true, Some(now + WRITE_RETRY_INTERVAL));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_loss_declarations() {
        hearthdb_fuzz::run_target([b"\x02\x01a\x01b\x02\x01\xac\x02"], |value| {
            postcard::from_bytes::<StoredDeclaration>(value).is_ok()
        });
    }
}
