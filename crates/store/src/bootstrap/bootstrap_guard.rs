//! Keeps two copies of a region apart, if it has been created twice.
//!
//! Stores that the operator has declared lost can return after `hearthdb init` has created their region again. Both copies
//! have the same shard ids, and their logs and maps would overwrite each other's acknowledged commits.
//!
//! # Invariants
//! - A worker belongs to the bootstrap of the first complete map that it receives, until its directory is emptied.
//! - It takes no Raft message, map or heartbeat from a worker of another bootstrap.

use crate::data_directory::{BackgroundFile, WorkerDirectory};
use crate::host::{JobOwner, ReplicaHost};
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::message::{Message, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse};
use hearthdb_protocol::worker::Context;
use std::io::{self, ErrorKind::NotFound};
use std::time::Duration;

const FILE_NAME: &str = "founding-id";
/// Shows that `FILE_NAME` has existed, so that no release takes its loss for an upgrade.
const MARKER_FILE_NAME: &str = "founding-id.marker";
/// The worker is not ready for this long after a message of another bootstrap.
const CONFLICT_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct BootstrapGuard {
    pub file: BackgroundFile,
    last_conflict: Option<(NodeId, Instant)>,
}

impl BootstrapGuard {
    /// Blocks. `is_upgrade` says that a release without bootstrap ids has written the directory. Its regions have the id 0.
    pub fn load(host: &mut ReplicaHost, directory: WorkerDirectory, is_upgrade: bool) -> io::Result<Self> {
        let mut file = BackgroundFile::new(directory.clone(), FILE_NAME);
        let lacks_marker = directory.read_value::<()>(MARKER_FILE_NAME).is_err_and(|error| error.kind() == NotFound);
        let is_upgrade = is_upgrade && lacks_marker && !host.is_empty();
        host.bootstrap_id = file.read_or_create_value(host, is_upgrade.then_some(0))?.flatten();
        if lacks_marker && !file.needs_write {
            // After a failure, the next start tries again.
            BackgroundFile::new(directory, MARKER_FILE_NAME).write_value(&());
        }
        host.replication.set_bootstrap_id(host.bootstrap_id);
        Ok(Self { file, last_conflict: None })
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
        self.last_conflict.take_if(|(_, time)| now - *time >= CONFLICT_LIFETIME);
        let Some(bootstrap_id) = host.bootstrap_id.or(host.get_map().bootstrap_id) else { return };
        self.file.needs_write |= host.bootstrap_id.replace(bootstrap_id).is_none();
        host.replication.set_bootstrap_id(host.bootstrap_id);
        self.file.start_due_write(context, host, JobOwner::BootstrapGuard, &Some(bootstrap_id));
    }

    /// Returns whether the worker may handle `message`.
    pub fn admit_message(
        &mut self,
        context: &dyn Context,
        host: &ReplicaHost,
        sender: NodeId,
        message: &Message,
    ) -> bool {
        let sender_id = match message {
            Message::Replication(batch) => batch.bootstrap_id,
            Message::MapReply { region, delta } if *region == host.region => {
                // The sender's file may be corrupt, and its map that of another bootstrap.
                if delta.changes.bootstrap_id.is_none()
                    && host.bootstrap_id.is_some()
                    && !delta.changes.shards.is_empty()
                {
                    return false;
                }
                delta.changes.bootstrap_id
            }
            Message::Response { response: Response::Placement(PlacementResponse::Map(delta)), .. } => {
                delta.changes.bootstrap_id
            }
            // A heartbeat from another region is not checked here, so that placement returns an error to its sender.
            Message::Request { shard, request: Request::Placement(PlacementRequest::Heartbeat(report)), .. }
                if report.node.region == host.settings.node.region =>
            {
                // A placement shard that has just been created must not register a store of an existing copy.
                if report.bootstrap_id.is_some() && host.bootstrap_id.is_none() && host.is_leader(*shard) {
                    return false;
                }
                report.bootstrap_id
            }
            _ => None,
        };
        let is_foreign = sender_id.zip(host.bootstrap_id).is_some_and(|(sender_id, own_id)| sender_id != own_id);
        if is_foreign && self.last_conflict.replace((sender, context.get_time())).is_none() {
            tracing::error!("{}", describe_conflict(host, sender));
        }
        !is_foreign
    }

    pub fn explain_conflict(&self, host: &ReplicaHost) -> Option<String> {
        self.last_conflict.map(|(node, _)| describe_conflict(host, node))
    }
}

fn describe_conflict(host: &ReplicaHost, node: NodeId) -> String {
    format!(
        "the region has been created twice, and {} belongs to the other copy; both keep their data. Stop the stores of \
         one copy, and empty their data directories once its databases are not needed",
        host.get_node_name(node)
    )
}

#[cfg(test)]
mod tests;
