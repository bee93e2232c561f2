//! Imports a snapshot beside a replica's data, and replaces the replica once the import is durable.
//!
//! # Invariants
//! - No entry of the shard is applied between `Engine::finish_import` and the end of the installation.
//! - An installation is never superseded or timed out, because the engine may already have replaced the data.

use super::sender::{KEEPALIVE_INTERVAL, TRANSFER_TIMEOUT, WINDOW_CHUNK_COUNT};
use crate::host::{ReplicaHost, create_checkpoint};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::SnapshotMetadata;
use hearthdb_protocol::store::{SnapshotChunk, SnapshotProgress, StoreMessage};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::Pressure;
use metrics::counter;
use std::collections::BTreeMap;
use std::time::Duration;

/// After this long without a message from the sender, another leader may replace the import.
const SENDER_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica's size exceeds that of its copy by up to about this factor.
const MAX_SIZE_RATIO: u64 = 3;
const DEFICIT_LIFETIME: Duration = Duration::from_secs(60);
/// The unapplied entries up to which a corrupt replica waits for a snapshot's first chunk, which may never come.
const MAX_PAUSED_BYTES: u64 = 16 << 20;

/// A snapshot for which the disk had no space.
struct SpaceDeficit {
    required_bytes: u64,
    time: Instant,
}

struct Import {
    transfer_id: u64,
    sender: NodeId,
    metadata: SnapshotMetadata,
    /// Stays at the last chunk's index during the installation.
    next_index: u64,
    /// Chunks within the window that arrived early, or while the engine had no capacity.
    waiting_chunks: BTreeMap<u64, SnapshotChunk>,
    is_installing: bool,
    /// The applied index of the replica, if there is one, when the installation began.
    replaced_index: Option<u64>,
    last_chunk_time: Instant,
    notice_time: Instant,
    size_bytes: u64,
    imported_bytes: u64,
}

#[derive(Default)]
pub(crate) struct SnapshotReceiver {
    imports: BTreeMap<ShardId, Import>,
    deficits: BTreeMap<ShardId, SpaceDeficit>,
}

impl SnapshotReceiver {
    pub fn is_installing(&self, shard: ShardId) -> bool {
        self.imports.get(&shard).is_some_and(|import| import.is_installing)
    }

    /// Returns whether a corrupt replica should leave its entries unapplied, because it could not install a snapshot
    /// that precedes them. It keeps appending, up to the log's limit on the backlog.
    pub fn is_awaiting_repair(&self, host: &ReplicaHost, shard: ShardId) -> bool {
        host.is_corrupt(shard)
            && host.replication.get_leader(shard).is_some_and(|leader| leader != host.address.node)
            && (self.imports.contains_key(&shard) || host.replication.get_unapplied_bytes(shard) < MAX_PAUSED_BYTES)
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        sender: NodeId,
        chunk: SnapshotChunk,
    ) {
        let SnapshotChunk { shard, transfer_id, .. } = chunk;
        let now = context.get_time();
        let current = self.imports.get(&shard);
        if current.is_none_or(|import| import.transfer_id != transfer_id) {
            if current.is_some_and(|import| import.is_installing || import.metadata.position > chunk.metadata.position)
                || !host.replication.can_install_snapshot(shard, &chunk.metadata)
                || !self.check_capacity(host, shard, chunk.size_bytes, now)
            {
                let progress = SnapshotProgress::Rejected;
                return host.send_to_peer(context, sender, StoreMessage::SnapshotReply { transfer_id, progress });
            }
            host.engine.start_import(shard);
            if let Some(replaced) = self.imports.remove(&shard) {
                replaced.send_progress(context, host, SnapshotProgress::Rejected);
            }
        }
        let import = self.imports.entry(shard).or_insert_with(|| Import {
            transfer_id,
            sender,
            metadata: chunk.metadata.clone(),
            next_index: 0,
            waiting_chunks: BTreeMap::new(),
            is_installing: false,
            replaced_index: None,
            last_chunk_time: now,
            notice_time: now + KEEPALIVE_INTERVAL,
            size_bytes: chunk.size_bytes,
            imported_bytes: 0,
        });
        import.last_chunk_time = now;
        if chunk.index >= import.next_index + WINDOW_CHUNK_COUNT {
            // The sender holds acknowledgements of an import that this worker has since lost.
            return self.cancel_import(context, host, shard);
        }
        if chunk.index >= import.next_index && !import.is_installing {
            import.waiting_chunks.insert(chunk.index, chunk);
        }
        import.send_progress(context, host, SnapshotProgress::Receiving { next_index: import.next_index });
    }

    /// Imports run together only if all of them are certain to fit. A single one is tried if it may fit.
    fn check_capacity(&mut self, host: &ReplicaHost, shard: ShardId, size_bytes: u64, now: Instant) -> bool {
        let other_imports = self.imports.iter().filter(|(other_shard, _)| **other_shard != shard);
        let remaining_bytes = other_imports.map(|(_, import)| import.size_bytes.saturating_sub(import.imported_bytes));
        if let Some(reserved_bytes) = remaining_bytes.reduce(u64::saturating_add) {
            return host.has_disk_space(size_bytes.saturating_add(reserved_bytes));
        }
        let known_bytes = self.deficits.get(&shard).map_or(0, |deficit| deficit.required_bytes);
        let required_bytes = known_bytes.clamp(size_bytes / MAX_SIZE_RATIO, size_bytes);
        let has_capacity = host.has_disk_space(required_bytes);
        if has_capacity {
            self.deficits.remove(&shard);
        } else {
            self.deficits.insert(shard, SpaceDeficit { required_bytes, time: now });
        }
        has_capacity
    }

    /// Returns the shards whose recent snapshots still have no space on the disk.
    pub fn iterate_deficits(&self, host: &ReplicaHost) -> impl Iterator<Item = ShardId> {
        self.deficits
            .iter()
            .filter(|(_, deficit)| !host.has_disk_space(deficit.required_bytes))
            .map(|(shard, _)| *shard)
    }

    pub fn handle_keepalive(
        &mut self,
        context: &mut dyn Context,
        host: &ReplicaHost,
        sender: NodeId,
        shard: ShardId,
        transfer_id: u64,
    ) {
        let next_index =
            self.imports.get_mut(&shard).filter(|import| import.transfer_id == transfer_id).map_or(0, |import| {
                import.last_chunk_time = context.get_time();
                import.next_index
            });
        let progress = SnapshotProgress::Receiving { next_index };
        host.send_to_peer(context, sender, StoreMessage::SnapshotReply { transfer_id, progress });
    }

    /// Tells the members of each shard about its import, so that the import survives a change of the leader.
    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &ReplicaHost, now: Instant) {
        self.deficits.retain(|_, deficit| now - deficit.time < DEFICIT_LIFETIME);
        for (&shard, import) in &mut self.imports {
            if now >= import.notice_time && now - import.last_chunk_time < SENDER_IDLE_TIMEOUT {
                import.notice_time = now + KEEPALIVE_INTERVAL / 2;
                for node in import.metadata.membership.iterate_nodes().filter(|node| *node != host.address.node) {
                    host.send_to_peer(
                        context,
                        node,
                        StoreMessage::ImportNotice { shard, index: import.metadata.position.index },
                    );
                }
            }
        }
    }

    /// The sender abandons its transfers too.
    pub fn handle_peer_disconnected(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, node: NodeId) {
        let imports = self.imports.iter().filter(|(_, import)| import.sender == node && !import.is_installing);
        for shard in Vec::from_iter(imports.map(|(shard, _)| *shard)) {
            self.cancel_import(context, host, shard);
        }
    }

    /// Passes waiting chunks to the engine while it has capacity.
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
        let mut failed_shards = Vec::new();
        for (&shard, import) in self.imports.iter_mut().filter(|(_, import)| !import.is_installing) {
            if let Err(reason) = import.import_chunks(context, host, shard, now) {
                tracing::warn!(%shard, reason, "snapshot import failed");
                failed_shards.push(shard);
                if host.is_disk_full() {
                    // The next attempt needs clearly more space than this one had.
                    self.deficits
                        .insert(shard, SpaceDeficit { required_bytes: import.imported_bytes / 2 * 3, time: now });
                }
            }
        }
        failed_shards.into_iter().for_each(|shard| self.cancel_import(context, host, shard));
    }

    pub fn cancel_import(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) {
        if let Some(import) = self.imports.remove(&shard) {
            host.engine.cancel_import(shard);
            import.send_progress(context, host, SnapshotProgress::Rejected);
        }
    }

    /// Called at the end of an installation, before the replica takes the snapshot's index.
    pub fn assert_no_entry_applied(&self, host: &ReplicaHost, shard: ShardId) {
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
    pub fn finish_installation(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) -> bool {
        let Some(import) = self.imports.get(&shard).filter(|import| import.is_installing) else { return false };
        if !host.replication.install_snapshot(shard, import.metadata.clone()) {
            return false;
        }
        tracing::info!(%shard, index = import.metadata.position.index, "installed a snapshot");
        counter!("hearthdb_store_snapshots_installed_total").increment(1);
        import.send_progress(context, host, SnapshotProgress::Installed);
        self.imports.remove(&shard);
        true
    }
}

fn get_applied_index(host: &ReplicaHost, shard: ShardId) -> Option<u64> {
    host.replicas.get(&shard).map(|replica| replica.applied_index)
}

/// An installation deletes the replica's files, but keeps the later entries of its log, which may name received segments.
fn has_later_segment(host: &ReplicaHost, shard: ShardId, snapshot_index: u64) -> bool {
    host.replicas.contains_key(&shard)
        && host.replication.get_last_position(shard).is_some_and(|last| last.index > snapshot_index)
        && host.engine.has_claims_after(shard, snapshot_index)
}

impl Import {
    fn import_chunks(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        shard: ShardId,
        now: Instant,
    ) -> Result<(), String> {
        if now - self.last_chunk_time >= TRANSFER_TIMEOUT {
            return Err(format!("no chunk arrived for {TRANSFER_TIMEOUT:?}"));
        }
        if host.is_disk_full() {
            return Err("the disk is full".to_owned());
        }
        while host.engine.get_pressure() == Pressure::None
            && let Some(chunk) = self.waiting_chunks.remove(&self.next_index)
        {
            host.engine.import_chunk(shard, &chunk.data).map_err(|error| error.to_string())?;
            self.imported_bytes += chunk.data.len() as u64;
            if !chunk.is_last {
                self.next_index += 1;
                self.send_progress(context, host, SnapshotProgress::Receiving { next_index: self.next_index });
            } else if host.replication.can_install_snapshot(shard, &self.metadata)
                && !has_later_segment(host, shard, self.metadata.position.index)
            {
                host.engine.finish_import(shard, create_checkpoint(&self.metadata));
                self.is_installing = true;
                self.replaced_index = get_applied_index(host, shard);
            } else {
                return Err("the replica no longer needs the snapshot".to_owned());
            }
        }
        Ok(())
    }

    fn send_progress(&self, context: &mut dyn Context, host: &ReplicaHost, progress: SnapshotProgress) {
        host.send_to_peer(
            context,
            self.sender,
            StoreMessage::SnapshotReply { transfer_id: self.transfer_id, progress },
        );
    }
}
