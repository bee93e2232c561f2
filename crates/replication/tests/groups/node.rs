//! A minimal store, whose state per shard is a checksum of the applied entries.

use crate::history::History;
use hearthdb_base::{Address, Instant, Job, JobId, MemoryFileSystem, NodeId, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::replication::{ReplicationMessage, SnapshotMetadata};
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::{ConnectionId, Context, Environment};
use hearthdb_replication::{Replication, ReplicationConfig, ReplicationEvent};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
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
    checkpoints: BTreeMap<ShardId, Snapshot>,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self { files: MemoryFileSystem::new(seed), checkpoints: BTreeMap::new() }
    }

    pub fn copy_disk(&self) -> Self {
        Self { files: self.files.copy_disk(), checkpoints: self.checkpoints.clone() }
    }
}

pub enum Output {
    Message(NodeId, ReplicationMessage),
    Job(JobId, Job),
    Snapshot(NodeId, ShardId, Snapshot),
}

pub struct TestContext {
    node: NodeId,
    pub now: Instant,
    random: SmallRng,
    job_count: u64,
    pub outputs: Vec<Output>,
}

impl TestContext {
    pub fn new(node: NodeId, now: Instant, seed: u64) -> Self {
        Self { node, now, random: SmallRng::seed_from_u64(seed), job_count: 0, outputs: Vec::new() }
    }
}

impl Environment for TestContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        unreachable!("replication does not read the wall clock")
    }

    fn generate_random(&mut self) -> u64 {
        self.random.random()
    }
}

impl Context for TestContext {
    fn get_address(&self) -> Address {
        Address { node: self.node, worker: 0 }
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        let Message::Replication(batch) = message else { panic!("unexpected message: {message:?}") };
        self.outputs.push(Output::Message(to.node, batch.clone()));
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.job_count += 1;
        self.outputs.push(Output::Job(JobId(self.job_count), job));
        JobId(self.job_count)
    }

    fn register_peer(&mut self, _: &NodeDescriptor) {}
    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}
    fn close_client(&mut self, _: ConnectionId) {}
}

/// One start of a node.
pub struct Process {
    pub context: TestContext,
    pub replication: Replication,
    checksums: BTreeMap<ShardId, u32>,
    pub leader_terms: BTreeMap<ShardId, u64>,
}

impl Process {
    pub fn open(mut context: TestContext, config: ReplicationConfig, disk: &mut Disk) -> io::Result<Self> {
        let applied: Vec<_> =
            disk.checkpoints.iter().map(|(&shard, snapshot)| (shard, snapshot.metadata.position.index)).collect();
        let mut replication = Replication::open(&mut context, config, Arc::new(disk.files.clone()), &applied)?;
        disk.checkpoints.retain(|&shard, snapshot| replication.install_snapshot(shard, snapshot.metadata.clone()));
        let checksums = disk.checkpoints.iter().map(|(&shard, snapshot)| (shard, snapshot.checksum)).collect();
        Ok(Self { context, replication, checksums, leader_terms: BTreeMap::new() })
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

    fn take_snapshot(&self, shard: ShardId) -> Option<Snapshot> {
        let metadata = self.replication.get_snapshot_metadata(shard)?;
        Some(Snapshot { metadata, checksum: self.checksums.get(&shard).copied().unwrap_or(0) })
    }

    pub fn drain_events(&mut self, disk: &mut Disk, history: &mut History) {
        while let Some(event) = self.replication.poll_event() {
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
                    history.check_leader(shard, term, self.context.node);
                    assert_eq!(self.leader_terms.insert(shard, term), None);
                }
                ReplicationEvent::LeadershipEnded { shard } => assert!(self.leader_terms.remove(&shard).is_some()),
                ReplicationEvent::SnapshotNeeded { shard, node } => {
                    self.context
                        .outputs
                        .extend(self.take_snapshot(shard).map(|snapshot| Output::Snapshot(node, shard, snapshot)));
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
