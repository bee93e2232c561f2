//! A replicated shard reduced to what its service can observe: an engine, proposals in flight, and terms.

use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobId, MemoryFileSystem, ShardId};
use hearthdb_protocol::bootstrap::CatalogPermission;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::replication::QuorumOverride;
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId, WritePressure};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Environment;
use hearthdb_storage::{
    Engine, EngineOptions, ExportChunk, KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot, StorageSettings,
    WriteBatch, open_engine,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// A snapshot whose rows are not cached.
struct ColdSnapshot(Arc<dyn Snapshot>);

impl Snapshot for ColdSnapshot {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        if mode == ReadMode::NonBlocking { Err(ReadError::WouldBlock) } else { self.0.get(key, mode) }
    }

    fn scan_batch(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        self.0.scan_batch(range, max_bytes, mode, rows)
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError> {
        self.0.estimate_size_bytes(mode)
    }

    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError> {
        self.0.export_chunk(position, target_bytes)
    }
}

pub enum Output {
    Call { call: CallId, shard: ShardId, request: Request, timeout: Duration },
    Response(Caller, Response),
    Job(JobId, Job),
}

pub struct Shard {
    pub now: Instant,
    pub term: u64,
    pub timer: Option<Instant>,
    pub outputs: Vec<Output>,
    id: ShardId,
    engine: Box<dyn Engine>,
    random: StdRng,
    topology: Topology,
    pub applied_batches: Vec<Bytes>,
    pub is_confirmed_by_placement: bool,
    pub permission: CatalogPermission,
    pub configured_region_count: usize,
    pub quorum_overrides: Vec<QuorumOverride>,
    last_id: u64,
    last_proposal: u64,
    open_batch: WriteBatch,
    proposals: VecDeque<(ProposalId, Bytes)>,
}

fn create_engine(id: ShardId, seed: u64) -> Box<dyn Engine> {
    let mut engine = open_engine(EngineOptions {
        settings: StorageSettings::default(),
        worker_count: 1,
        file_system: Arc::new(MemoryFileSystem::new(seed)),
        directory: "engine".to_owned(),
    })
    .unwrap();
    engine.create_shard(id);
    engine
}

impl Shard {
    pub fn new(id: ShardId, topology: Topology, seed: u64) -> Self {
        Self {
            now: Instant::default(),
            term: 0,
            timer: None,
            outputs: Vec::new(),
            id,
            engine: create_engine(id, seed),
            random: StdRng::seed_from_u64(seed),
            configured_region_count: topology.regions.len(),
            topology,
            applied_batches: Vec::new(),
            is_confirmed_by_placement: true,
            permission: CatalogPermission { may_create_root: true, lost_regions: Vec::new() },
            quorum_overrides: Vec::new(),
            last_id: seed >> 1,
            last_proposal: 0,
            open_batch: WriteBatch::default(),
            proposals: VecDeque::new(),
        }
    }

    /// Returns whether there was a proposal to seal.
    pub fn seal_proposal(&mut self) -> bool {
        let has_writes = !self.open_batch.is_empty();
        if has_writes {
            self.last_proposal += 1;
            self.proposals
                .push_back((ProposalId(self.last_proposal), std::mem::take(&mut self.open_batch).into_bytes()));
        }
        has_writes
    }

    pub fn apply_next_proposal(&mut self) -> ProposalId {
        let (proposal, batch) = self.proposals.pop_front().unwrap();
        self.apply_batch(batch);
        proposal
    }

    fn apply_batch(&mut self, batch: Bytes) {
        self.engine.apply(self.id, self.get_applied_index() + 1, &batch).unwrap();
        self.applied_batches.push(batch);
    }

    /// The term must have ended.
    pub fn replace_log(&mut self, batches: Vec<Bytes>) {
        self.engine = create_engine(self.id, self.random.random());
        self.applied_batches.clear();
        batches.into_iter().for_each(|batch| self.apply_batch(batch));
        self.quorum_overrides.push(QuorumOverride { term: self.term, surviving_term: 0 });
    }

    /// Commits a random prefix of the proposals in flight, and loses the rest.
    pub fn end_term(&mut self) {
        for _ in 0..self.random.random_range(0..=self.proposals.len()) {
            self.apply_next_proposal();
        }
        self.proposals.clear();
        self.last_proposal = 0;
        self.timer = None;
        self.term += 1;
    }
}

impl Environment for Shard {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        panic!("the catalog must not depend on the wall clock")
    }

    fn generate_random(&mut self) -> u64 {
        self.random.random()
    }
}

impl LeaderContext for Shard {
    /// A directory only passes this time on to the fronts.
    fn get_expiry_time_ms(&self) -> i64 {
        assert_ne!(self.id, ShardId::CATALOG, "the catalog must not depend on the wall clock");
        0
    }

    fn get_shard(&self) -> ShardId {
        self.id
    }

    fn get_term(&self) -> u64 {
        self.term
    }

    fn get_applied_index(&self) -> u64 {
        self.applied_batches.len() as u64
    }

    fn list_quorum_overrides(&self) -> &[QuorumOverride] {
        &self.quorum_overrides
    }

    fn is_confirmed_by_placement(&self) -> bool {
        self.is_confirmed_by_placement
    }

    fn get_catalog_permission(&self) -> CatalogPermission {
        self.permission.clone()
    }

    fn list_configured_regions(&self) -> Vec<String> {
        (1..=self.configured_region_count).map(|region| region.to_string()).collect()
    }

    fn get_write_pressure(&self) -> WritePressure {
        WritePressure::None
    }

    fn get_snapshot(&mut self, keyspace: KeyspaceId) -> Arc<dyn Snapshot> {
        let snapshot = self.engine.get_snapshot(self.id, keyspace);
        if self.random.random_bool(0.1) { Arc::new(ColdSnapshot(snapshot)) } else { snapshot }
    }

    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch) {
        (ProposalId(self.last_proposal + 1), &mut self.open_batch)
    }

    fn send_response(&mut self, caller: Caller, response: Response) {
        self.outputs.push(Output::Response(caller, response));
    }

    fn send_unconfirmed_response(&mut self, caller: Caller, response: Response) {
        self.send_response(caller, response);
    }

    fn start_call(&mut self, shard: ShardId, request: Request, timeout: Duration) -> CallId {
        self.last_id += 1;
        self.outputs.push(Output::Call { call: CallId(self.last_id), shard, request, timeout });
        CallId(self.last_id)
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.last_id += 1;
        self.outputs.push(Output::Job(JobId(self.last_id), job));
        JobId(self.last_id)
    }

    fn set_timer(&mut self, deadline: Instant) {
        self.timer = Some(self.timer.map_or(deadline, |timer| timer.min(deadline)));
    }

    fn get_topology(&self) -> &Topology {
        &self.topology
    }

    fn update_topology(&mut self, topology: &Topology) {
        // The other nodes tell a node of a removal, also after its shard has lost commits.
        if topology.removed_regions.len() >= self.topology.removed_regions.len() {
            self.topology = topology.clone();
        }
    }
}
