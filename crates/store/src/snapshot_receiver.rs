//! Imports a snapshot beside a replica's data, and replaces the replica once the import is durable.
//!
//! A sender asks for a turn, which `ImportQueue` grants, and then streams the chunks. A snapshot is committed state, so
//! it stays valid when its sender stops leading: the import continues, and the new leader's request waits for its
//! result. Only if the sender falls silent does the import start again from another one, whose snapshot differs.
//!
//! # Invariants
//! - No entry of the shard is applied between `Engine::finish_import` and the end of the installation.
//! - An installation is never superseded or timed out, because the engine may already have replaced the data.
//! - A shard is in `imports` exactly while it has a turn in the queue.

mod queue;

pub use queue::ImportQueue;

use crate::host::{Host, create_checkpoint};
use crate::snapshot_sender::{RESEND_INTERVAL, TRANSFER_TIMEOUT, WINDOW_CHUNK_COUNT};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::bandwidth::TrafficClass;
use hearthdb_protocol::replication::SnapshotMetadata;
use hearthdb_protocol::store::{SnapshotChunk, SnapshotProgress, StoreMessage};
use hearthdb_protocol::worker::Context;
use hearthdb_replication::is_separated_by_override;
use hearthdb_storage::Pressure;
use metrics::counter;
use queue::SpaceRequest;
use std::collections::BTreeMap;
use std::time::Duration;

/// Another sender's request replaces an import whose own sender has been silent for this long.
const TAKEOVER_TIMEOUT: Duration = RESEND_INTERVAL.saturating_mul(2);
/// An import waits this long for a full disk to get space. Then it gives up its own, which the node's log needs more.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(3);

struct Import {
    transfer_id: u64,
    sender: NodeId,
    /// The replica's term when the import was admitted.
    start_term: u64,
    /// `None` until the first chunk arrives.
    metadata: Option<SnapshotMetadata>,
    /// Stays at the last chunk's index during the installation.
    next_index: u64,
    imported_bytes: u64,
    /// Chunks within the window that arrived early, or while the engine had no room.
    waiting_chunks: BTreeMap<u64, SnapshotChunk>,
    is_installing: bool,
    /// The applied index of the replica, if there is one, when the installation began.
    replaced_index: Option<u64>,
    last_message_time: Instant,
    /// When the disk last had space.
    last_space_time: Instant,
    /// The latest request of another transfer, which this import will make unnecessary.
    queued_transfer_id: Option<u64>,
}

#[derive(Default)]
pub(crate) struct SnapshotReceiver {
    imports: BTreeMap<ShardId, Import>,
    /// The transfers that each shard's last installation has completed. Their senders may not know that yet.
    installed_transfer_ids: BTreeMap<ShardId, [Option<u64>; 2]>,
    /// For a shard whose import has filled the disk, the free space that the next attempt needs.
    required_bytes: BTreeMap<ShardId, u64>,
    /// The last request of each shard that waits for space alone, with its size.
    oversized_requests: BTreeMap<ShardId, (Instant, u64)>,
}

impl SnapshotReceiver {
    pub fn is_installing(&self, shard: ShardId) -> bool {
        self.imports.get(&shard).is_some_and(|import| import.is_installing)
    }

    /// Returns why a snapshot cannot be imported until an operator frees disk space, if that is so.
    pub fn explain_missing_space(&self, host: &Host, now: Instant) -> Option<String> {
        let (shard, (_, size_bytes)) =
            self.oversized_requests.iter().find(|(_, (time, _))| now - *time < RESEND_INTERVAL)?;
        let spare_bytes = host.engine.get_spare_disk_bytes();
        Some(format!(
            "shard {shard}: its snapshot waits for disk space: size_bytes={size_bytes} spare_bytes={spare_bytes}"
        ))
    }

    pub fn handle_request(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        sender: NodeId,
        shard: ShardId,
        transfer_id: u64,
        size_bytes: u64,
    ) {
        let now = context.get_time();
        let is_installed = self.is_installed(shard, transfer_id);
        let progress = match self.imports.get_mut(&shard) {
            _ if shard.region != host.region => SnapshotProgress::Rejected,
            _ if is_installed => SnapshotProgress::Installed,
            Some(import) if import.transfer_id == transfer_id => {
                SnapshotProgress::Receiving { next_index: import.next_index }
            }
            // A sender has one transfer per replica, so its new request shows that it has abandoned the old one.
            Some(import)
                if import.is_installing
                    || (import.sender != sender && now - import.last_message_time < TAKEOVER_TIMEOUT) =>
            {
                if import.queued_transfer_id.replace(transfer_id).is_none() {
                    counter!("hearthdb_store_snapshots_continued_total").increment(1);
                }
                SnapshotProgress::Queued {
                    import_index: import.metadata.as_ref().map(|metadata| metadata.position.index),
                }
            }
            _ => {
                self.cancel_import(context, host, shard);
                if self.request_turn(host, shard, size_bytes, now) {
                    self.imports.insert(shard, Import::new(transfer_id, sender, host.replication.get_term(shard), now));
                    SnapshotProgress::Receiving { next_index: 0 }
                } else {
                    counter!("hearthdb_store_snapshot_requests_queued_total").increment(1);
                    SnapshotProgress::Queued { import_index: None }
                }
            }
        };
        host.send_to_peer(context, sender, StoreMessage::SnapshotReply { transfer_id, progress });
    }

    fn is_installed(&self, shard: ShardId, transfer_id: u64) -> bool {
        self.installed_transfer_ids.get(&shard).is_some_and(|ids| ids.contains(&Some(transfer_id)))
    }

    fn request_turn(&mut self, host: &Host, shard: ShardId, size_bytes: u64, now: Instant) -> bool {
        let spare_bytes = if host.is_disk_full() { 0 } else { host.engine.get_spare_disk_bytes() };
        // The shard may have shrunk since an earlier attempt filled the disk, so twice its size always suffices.
        let required_bytes =
            self.required_bytes.get(&shard).map_or(0, |bytes| size_bytes.saturating_mul(2).min(*bytes));
        let min_bytes = (size_bytes / 2 + 1).max(required_bytes);
        if min_bytes > spare_bytes {
            self.oversized_requests.insert(shard, (now, size_bytes));
        } else {
            self.oversized_requests.remove(&shard);
        }
        let request = SpaceRequest { size_bytes: size_bytes.max(min_bytes), min_bytes };
        host.settings.log.import_queue.request_turn(shard, request, spare_bytes, now)
    }

    pub fn handle_chunk(&mut self, context: &mut dyn Context, host: &mut Host, sender: NodeId, chunk: SnapshotChunk) {
        let SnapshotChunk { shard, transfer_id, .. } = chunk;
        let Some(import) = self.imports.get_mut(&shard).filter(|import| import.transfer_id == transfer_id) else {
            let is_installed = self.is_installed(shard, transfer_id);
            let progress = if is_installed { SnapshotProgress::Installed } else { SnapshotProgress::Rejected };
            return host.send_to_peer(context, sender, StoreMessage::SnapshotReply { transfer_id, progress });
        };
        import.last_message_time = context.get_time();
        host.bandwidth.record_demand(TrafficClass::Rebuild, import.last_message_time);
        if !import.is_installing {
            // A chunk beyond the window shows that the sender holds acknowledgements of an import that was lost since.
            if chunk.index >= import.next_index + WINDOW_CHUNK_COUNT
                || !host.replication.can_install_snapshot(shard, &chunk.metadata)
            {
                return self.cancel_import(context, host, shard);
            }
            if import.metadata.is_none() {
                import.metadata = Some(chunk.metadata.clone());
                host.engine.start_import(shard);
            }
            if chunk.index >= import.next_index {
                import.waiting_chunks.insert(chunk.index, chunk);
            }
        }
        import.send_progress(context, host, SnapshotProgress::Receiving { next_index: import.next_index });
    }

    /// Passes waiting chunks to the engine while it has room.
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        let mut failed_shards = Vec::new();
        for (&shard, import) in self.imports.iter_mut().filter(|(_, import)| !import.is_installing) {
            if let Err(reason) = import.import_chunks(context, host, shard, now) {
                tracing::warn!(%shard, reason, imported_bytes = import.imported_bytes, "snapshot import failed");
                if host.is_disk_full() {
                    self.required_bytes.insert(shard, import.imported_bytes + import.imported_bytes / 4);
                }
                failed_shards.push(shard);
            }
        }
        failed_shards.into_iter().for_each(|shard| self.cancel_import(context, host, shard));
    }

    pub fn cancel_import(&mut self, context: &mut dyn Context, host: &mut Host, shard: ShardId) {
        if self.imports.contains_key(&shard) {
            host.engine.cancel_import(shard);
            self.end_import(context, host, shard, SnapshotProgress::Rejected);
        }
    }

    fn end_import(&mut self, context: &mut dyn Context, host: &Host, shard: ShardId, result: SnapshotProgress) {
        let import = self.imports.remove(&shard).expect("the shard has an import");
        host.settings.log.import_queue.end_turn(shard, context.get_time());
        import.send_progress(context, host, result);
    }

    /// Called at the end of an installation, before the replica takes the snapshot's index.
    pub fn assert_no_entry_applied(&self, host: &Host, shard: ShardId) {
        if let Some(import) = self.imports.get(&shard).filter(|import| import.is_installing)
            && let Some(replaced_index) = import.replaced_index
        {
            assert_eq!(
                get_applied_index(host, shard),
                Some(replaced_index),
                "shard {shard} changed during an installation"
            );
        }
    }

    /// Handles `EngineEvent::ImportInstalled`. Returns false if the log cannot continue from the installed data.
    pub fn finish_installation(&mut self, context: &mut dyn Context, host: &mut Host, shard: ShardId) -> bool {
        let Some(import) = self.imports.get(&shard).filter(|import| import.is_installing) else { return false };
        let metadata = import.metadata.clone().expect("an installation follows the last chunk");
        let index = metadata.position.index;
        if !host.replication.install_snapshot(shard, metadata) {
            return false;
        }
        tracing::info!(%shard, index, "installed a snapshot");
        counter!("hearthdb_store_snapshots_installed_total").increment(1);
        self.installed_transfer_ids.insert(shard, [Some(import.transfer_id), import.queued_transfer_id]);
        self.required_bytes.remove(&shard);
        self.end_import(context, host, shard, SnapshotProgress::Installed);
        true
    }
}

fn get_applied_index(host: &Host, shard: ShardId) -> Option<u64> {
    host.replicas.get(&shard).map(|replica| replica.applied_index)
}

impl Import {
    fn new(transfer_id: u64, sender: NodeId, start_term: u64, now: Instant) -> Self {
        Self {
            transfer_id,
            sender,
            start_term,
            metadata: None,
            next_index: 0,
            imported_bytes: 0,
            waiting_chunks: BTreeMap::new(),
            is_installing: false,
            replaced_index: None,
            last_message_time: now,
            last_space_time: now,
            queued_transfer_id: None,
        }
    }

    fn import_chunks(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        shard: ShardId,
        now: Instant,
    ) -> Result<(), String> {
        // A turn that its sender never uses, perhaps because the request was a delayed copy, ends sooner.
        let timeout = if self.metadata.is_some() { TRANSFER_TIMEOUT } else { TAKEOVER_TIMEOUT };
        if now - self.last_message_time >= timeout {
            return Err(format!("no chunk arrived for {timeout:?}"));
        }
        if is_separated_by_override(self.start_term, host.replication.get_term(shard)) {
            return Err("a quorum override may have given up the snapshot's commits".to_owned());
        }
        if host.is_disk_full() {
            let can_wait = now - self.last_space_time < FULL_DISK_TIMEOUT;
            return if can_wait { Ok(()) } else { Err("the disk is full".to_owned()) };
        }
        self.last_space_time = now;
        while host.engine.get_pressure() == Pressure::None
            && let Some(chunk) = self.waiting_chunks.remove(&self.next_index)
        {
            host.engine.import_chunk(shard, &chunk.data).map_err(|error| error.to_string())?;
            self.imported_bytes += chunk.data.len() as u64;
            if !chunk.is_last {
                self.next_index += 1;
                self.send_progress(context, host, SnapshotProgress::Receiving { next_index: self.next_index });
            } else if host.replication.can_install_snapshot(shard, &chunk.metadata) {
                host.engine.finish_import(shard, create_checkpoint(&chunk.metadata));
                self.is_installing = true;
                self.replaced_index = get_applied_index(host, shard);
            } else {
                return Err("the replica no longer needs the snapshot".to_owned());
            }
        }
        Ok(())
    }

    fn send_progress(&self, context: &mut dyn Context, host: &Host, progress: SnapshotProgress) {
        host.send_to_peer(
            context,
            self.sender,
            StoreMessage::SnapshotReply { transfer_id: self.transfer_id, progress },
        );
    }
}
