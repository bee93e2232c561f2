//! A minimal store, whose state per shard is a checksum of the applied entries.

use crate::context::TestContext;
use crate::history::History;
use hearthdb_base::{MemoryFileSystem, NodeId, ShardId};
use hearthdb_protocol::replication::SnapshotMetadata;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::{Replication, ReplicationConfig, ReplicationEvent};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

#[derive(Clone)]
pub struct Snapshot {
    metadata: SnapshotMetadata,
    checksum: u32,
}

pub struct Disk {
    pub files: MemoryFileSystem,
    pub checkpoints: BTreeMap<ShardId, Snapshot>,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self { files: MemoryFileSystem::new(seed), checkpoints: BTreeMap::new() }
    }

    pub fn copy_disk(&self) -> Self {
        Self { files: self.files.copy_disk(), checkpoints: self.checkpoints.clone() }
    }
}

/// One start of a node.
pub struct Process {
    pub context: TestContext,
    pub replication: Replication,
    checksums: BTreeMap<ShardId, u32>,
    pub leader_terms: BTreeMap<ShardId, u64>,
    pub outgoing_snapshots: Vec<(NodeId, ShardId, Snapshot)>,
    /// While true, it handles no event, and so applies no entry.
    pub is_apply_paused: bool,
}

impl Process {
    pub fn open(mut context: TestContext, config: ReplicationConfig, disk: &mut Disk) -> io::Result<Self> {
        let applied: Vec<_> =
            disk.checkpoints.iter().map(|(&shard, snapshot)| (shard, snapshot.metadata.clone())).collect();
        let mut replication = Replication::open(&mut context, config, Arc::new(disk.files.clone()), &applied)?;
        disk.checkpoints.retain(|&shard, snapshot| replication.install_snapshot(shard, snapshot.metadata.clone()));
        let checksums = disk.checkpoints.iter().map(|(&shard, snapshot)| (shard, snapshot.checksum)).collect();
        Ok(Self {
            context,
            replication,
            checksums,
            leader_terms: BTreeMap::new(),
            outgoing_snapshots: Vec::new(),
            is_apply_paused: false,
        })
    }

    pub fn install_snapshot(&mut self, disk: &mut Disk, shard: ShardId, snapshot: Snapshot) {
        if self.replication.can_install_snapshot(shard, &snapshot.metadata) {
            assert!(self.replication.install_snapshot(shard, snapshot.metadata.clone()));
            self.checksums.insert(shard, snapshot.checksum);
            disk.checkpoints.insert(shard, snapshot);
        }
    }

    pub fn delete_data(&mut self, disk: &mut Disk, shard: ShardId) {
        self.checksums.remove(&shard);
        disk.checkpoints.remove(&shard);
    }

    pub fn take_snapshot(&self, shard: ShardId) -> Option<Snapshot> {
        let metadata = self.replication.get_snapshot_metadata(shard)?;
        Some(Snapshot { metadata, checksum: self.checksums.get(&shard).copied().unwrap_or(0) })
    }

    pub fn drain_events(&mut self, disk: &mut Disk, history: &mut History) {
        while !self.is_apply_paused
            && let Some(event) = self.replication.poll_event()
        {
            match event {
                ReplicationEvent::EntriesCommitted { shard } => {
                    while let Some(entry) = self.replication.take_committed_entry(shard) {
                        let checksum = self.checksums.entry(shard).or_default();
                        *checksum = crc32c::crc32c_append(
                            crc32c::crc32c_append(*checksum, &entry.term.to_le_bytes()),
                            &entry.data,
                        );
                        history.check_applied(shard, entry.index, *checksum);
                    }
                }
                ReplicationEvent::LeadershipStarted { shard, term } => {
                    history.check_leader(shard, term, self.context.get_address().node);
                    assert_eq!(self.leader_terms.insert(shard, term), None);
                }
                ReplicationEvent::LeadershipEnded { shard } => assert!(self.leader_terms.remove(&shard).is_some()),
                ReplicationEvent::SnapshotNeeded { shard, node } => {
                    self.outgoing_snapshots.extend(self.take_snapshot(shard).map(|snapshot| (node, shard, snapshot)));
                }
                ReplicationEvent::CheckpointNeeded { shard } => {
                    if let Some(snapshot) = self.take_snapshot(shard) {
                        self.replication.record_checkpoint(shard, snapshot.metadata.position.index);
                        disk.checkpoints.insert(shard, snapshot);
                    }
                }
                ReplicationEvent::ReplicaRemoved { shard } => self.delete_data(disk, shard),
            }
        }
    }
}
