//! A data shard whose replication, jobs, calls and clock the test controls.

use bytes::Bytes;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_base::{
    Address, DatabaseId, Instant, Job, JobClass, JobId, MemoryFileSystem, NodeId, RegionId, ShardId, WorkClock,
};
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse, OperationReport};
use hearthdb_protocol::data::{DataOperation, DataRequest, DataResponse};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::replication::QuorumOverride;
use hearthdb_protocol::service::{
    BulkBudget, Caller, LeaderContext, ProposalId, SegmentContext, SegmentResult, ShardService, WritePressure,
};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Environment;
use hearthdb_storage::{
    Engine, EngineOptions, ExportChunk, KeyspaceId, MoveSizes, ReadError, ReadMode, ScanRange, Snapshot,
    StorageSettings, WriteBatch, encode_segment,
};
use hearthdb_transaction::{DataService, StoreMemory, WorkerResources};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

thread_local! {
    /// The rows that scans have returned, on the worker's thread and in jobs.
    pub static SCANNED_ROW_COUNTS: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
    /// This many further non-blocking scans fail with `ReadError::Pending`.
    pub static PENDING_SCAN_COUNT: Cell<usize> = const { Cell::new(0) };
    /// This many further snapshots are revoked at their first blocking scan or export.
    pub static REVOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
    /// The calls of `Snapshot::raise_priority`.
    pub static PRIORITY_COUNT: Cell<usize> = const { Cell::new(0) };
    /// The keys of all point reads.
    pub static READ_KEYS: RefCell<BTreeSet<Vec<u8>>> = const { RefCell::new(BTreeSet::new()) };
}

/// Records read keys, counts scanned rows, shortens batches, and fails non-blocking reads of large values.
struct ObservedSnapshot {
    snapshot: Arc<dyn Snapshot>,
    max_value_bytes: usize,
    max_batch_row_count: usize,
    is_revoked: AtomicBool,
}

impl ObservedSnapshot {
    fn inject_revocation(&self) -> Result<(), ReadError> {
        if self.is_revoked() || REVOCATION_COUNT.replace(REVOCATION_COUNT.get().saturating_sub(1)) > 0 {
            self.is_revoked.store(true, Ordering::Relaxed);
            return Err(ReadError::Unavailable("the test has revoked the snapshot".into()));
        }
        Ok(())
    }
}

impl Snapshot for ObservedSnapshot {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        READ_KEYS.with_borrow_mut(|keys| keys.insert(key.to_vec()));
        match self.snapshot.get(key, mode)? {
            Some(value) if mode == ReadMode::NonBlocking && value.len() > self.max_value_bytes => {
                Err(ReadError::WouldBlock)
            }
            value => Ok(value),
        }
    }

    fn scan_batch(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        if mode == ReadMode::NonBlocking && PENDING_SCAN_COUNT.replace(PENDING_SCAN_COUNT.get().saturating_sub(1)) > 0 {
            return Err(ReadError::Pending);
        }
        if mode == ReadMode::Blocking {
            self.inject_revocation()?;
        }
        let previous_length = rows.len();
        let limit = if max_bytes == usize::MAX { range.limit } else { range.limit.min(self.max_batch_row_count) };
        let is_complete = self.snapshot.scan_batch(ScanRange { limit, ..range }, max_bytes, mode, rows)?;
        let row_count = rows.len() - previous_length;
        SCANNED_ROW_COUNTS.set(match (SCANNED_ROW_COUNTS.get(), mode) {
            ((worker_count, job_count), ReadMode::NonBlocking) => (worker_count + row_count, job_count),
            ((worker_count, job_count), ReadMode::Blocking) => (worker_count, job_count + row_count),
        });
        Ok(is_complete)
    }

    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError> {
        self.snapshot.estimate_size_bytes(mode)
    }

    fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }

    fn raise_priority(&self) {
        PRIORITY_COUNT.set(PRIORITY_COUNT.get() + 1);
    }

    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError> {
        self.inject_revocation()?;
        self.snapshot.export_chunk(position, target_bytes)
    }
}

pub struct TestContext {
    pub shard: ShardId,
    pub pressure: WritePressure,
    pub is_log_exhausted: bool,
    pub has_lagging_replica: bool,
    pub bulk_budget: BulkBudget,
    /// If not, all chunks go through the log.
    pub uses_segments: bool,
    /// If not, `replicate_segment` fails.
    pub can_store_segments: bool,
    pub now: Instant,
    /// Added to the wall clock.
    pub clock_step_ms: i64,
    /// How far the clocks of a majority are behind the leader's.
    pub majority_lag_ms: i64,
    pub calls: VecDeque<(CallId, Request)>,
    pub unapplied: Vec<WriteBatch>,
    pub applied_bytes: usize,
    /// If set, a non-blocking read of a larger value always fails.
    pub max_cached_value_bytes: Option<usize>,
    /// That of `Snapshot::scan_batch`. With 1, a caller that takes a short batch for the end of its range loses rows.
    pub max_batch_row_count: usize,
    pub jobs: VecDeque<(JobId, Job)>,
    /// Each response, and whether it needs a term probe.
    pub responses: BTreeMap<Caller, (Response, bool)>,
    /// The callers that were sent `Response::LongRunning`.
    pub long_running_notices: Vec<Caller>,
    pub authorization_queries: Vec<hearthdb_protocol::data::MonotonicTime>,
    pub overrides: Vec<QuorumOverride>,
    pub clock: Option<WorkClock>,
    pub term: u64,
    /// By proposal. Each replaces an empty batch of `unapplied`.
    pub segment_entries: BTreeMap<u64, Bytes>,
    engine: Box<dyn Engine>,
    applied_index: u64,
    last_id: u64,
    timer: Option<Instant>,
    random: SmallRng,
    topology: Topology,
}

impl TestContext {
    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Environment for TestContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        1_800_000_000_000 + self.now.as_micros() as i64 / 1000 + self.clock_step_ms
    }

    fn generate_random(&mut self) -> u64 {
        self.random.next_u64()
    }
}

impl SegmentContext for TestContext {
    fn get_move_sizes(&self) -> MoveSizes {
        self.engine.get_move_sizes()
    }

    fn replicate_segment(&mut self, keyspace: KeyspaceId, chunks: Vec<Bytes>) -> JobId {
        let segment = encode_segment(self.term, self.allocate_id(), keyspace, &chunks).ok();
        let result: SegmentResult = segment.filter(|_| self.can_store_segments).map(|segment| {
            self.engine.write_segment(self.shard, segment.id, segment.pieces);
            while self.engine.poll_segment_write().is_none() {
                let job = self.engine.poll_job(self.now).expect("a job writes the segment");
                self.engine.handle_job(job.run());
            }
            segment.entry
        });
        self.spawn_job(Job::new(JobClass::Background, move || result))
    }

    fn propose_segment(&mut self, entry: Bytes) -> ProposalId {
        let (proposal, _) = self.extend_proposal();
        self.segment_entries.insert(proposal.0, entry);
        proposal
    }
}

impl LeaderContext for TestContext {
    fn get_shard(&self) -> ShardId {
        self.shard
    }

    fn get_term(&self) -> u64 {
        self.term
    }

    fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    fn get_write_pressure(&self) -> WritePressure {
        self.pressure
    }

    fn get_expiry_time_ms(&self) -> i64 {
        self.get_unix_time_ms() - self.majority_lag_ms
    }

    fn is_on_all_replicas(&self, _index: u64) -> bool {
        !self.has_lagging_replica
    }

    fn is_log_exhausted(&self) -> bool {
        self.is_log_exhausted
    }

    fn get_bulk_budget(&self) -> BulkBudget {
        if self.pressure == WritePressure::DiskFull { BulkBudget::NoDiskSpace } else { self.bulk_budget }
    }

    fn get_segment_context(&mut self) -> Option<&mut dyn SegmentContext> {
        self.uses_segments.then_some(self)
    }

    fn get_snapshot(&mut self, keyspace: KeyspaceId) -> Arc<dyn Snapshot> {
        let snapshot = self.engine.get_snapshot(self.shard, keyspace);
        let max_value_bytes = self.max_cached_value_bytes.unwrap_or(usize::MAX);
        Arc::new(ObservedSnapshot {
            snapshot,
            max_value_bytes,
            max_batch_row_count: self.max_batch_row_count,
            is_revoked: false.into(),
        })
    }

    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch) {
        self.unapplied.push(WriteBatch::default());
        (ProposalId(self.applied_index + self.unapplied.len() as u64), self.unapplied.last_mut().unwrap())
    }

    fn list_quorum_overrides(&self) -> &[QuorumOverride] {
        &self.overrides
    }

    fn get_work_clock(&self) -> Option<WorkClock> {
        self.clock
    }

    fn send_response(&mut self, caller: Caller, response: Response) {
        match response {
            Response::LongRunning => self.long_running_notices.push(caller),
            Response::AuthorizationQuery(time) => self.authorization_queries.push(time),
            response => drop(self.responses.insert(caller, (response, false))),
        }
    }

    fn send_unconfirmed_response(&mut self, caller: Caller, response: Response) {
        self.responses.insert(caller, (response, true));
    }

    fn start_call(&mut self, _shard: ShardId, request: Request, _timeout: Duration) -> CallId {
        let call = CallId(self.allocate_id());
        self.calls.push_back((call, request));
        call
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        let id = JobId(self.allocate_id());
        self.jobs.push_back((id, job));
        id
    }

    fn set_timer(&mut self, deadline: Instant) {
        self.timer = Some(self.timer.map_or(deadline, |timer| timer.min(deadline)));
    }

    fn get_topology(&self) -> &Topology {
        &self.topology
    }

    fn update_topology(&mut self, topology: &Topology) {
        self.topology = topology.clone();
    }
}

pub struct TestShard {
    pub context: TestContext,
    pub service: Box<DataService>,
    /// The database that requests name.
    pub database: DatabaseId,
    /// The epoch that data requests name.
    pub route_epoch: u64,
    resources: WorkerResources,
}

impl TestShard {
    pub fn new(region: u16, limits: Limits) -> Self {
        Self::with_id(ShardId { region: RegionId(region), index: ShardId::FIRST_DATA_INDEX, worker: 0 }, limits)
    }

    pub fn with_id(shard: ShardId, limits: Limits) -> Self {
        set_thread_version(SUPPORTED_VERSIONS.max);
        let mut engine = hearthdb_storage::open_engine(EngineOptions {
            settings: StorageSettings::default(),
            worker_count: 1,
            file_system: Arc::new(MemoryFileSystem::new(1)),
            directory: "engine".into(),
        })
        .unwrap();
        engine.create_shard(shard);
        let context = TestContext {
            shard,
            pressure: WritePressure::None,
            is_log_exhausted: false,
            has_lagging_replica: false,
            bulk_budget: BulkBudget::Available,
            uses_segments: true,
            can_store_segments: true,
            now: Instant::default(),
            clock_step_ms: 0,
            majority_lag_ms: 0,
            calls: VecDeque::new(),
            unapplied: Vec::new(),
            applied_bytes: 0,
            max_cached_value_bytes: None,
            max_batch_row_count: 1,
            jobs: VecDeque::new(),
            responses: BTreeMap::new(),
            long_running_notices: Vec::new(),
            authorization_queries: Vec::new(),
            overrides: Vec::new(),
            clock: None,
            segment_entries: BTreeMap::new(),
            engine,
            term: 1,
            applied_index: 1,
            last_id: 0,
            timer: Some(Instant::default()),
            random: SmallRng::seed_from_u64(shard.region.0.into()),
            topology: Topology::default(),
        };
        let resources = WorkerResources::new(limits);
        Self {
            context,
            service: Box::new(DataService::new(resources.clone())),
            database: DatabaseId(42),
            route_epoch: 1,
            resources,
        }
    }

    pub fn with_database(limits: Limits) -> Self {
        let mut shard = Self::new(1, limits);
        shard.send_lifecycle(LifecycleOperation::Create { name: "user_42".into() });
        shard.run_until_idle();
        shard
    }

    /// Starts a new term in a store with this memory budget.
    pub fn set_memory_budget(&mut self, limits: Limits, memory_budget_bytes: usize) {
        self.resources = WorkerResources::with_store_memory(limits, StoreMemory::new(memory_budget_bytes));
        self.replace_leader();
    }

    /// Starts a new term in a store that can write archives.
    pub fn set_archive_settings(&mut self, settings: hearthdb_archive::ArchiveSettings) {
        self.resources = self.resources.clone().with_archive(Some(settings));
        self.replace_leader();
    }

    /// Makes requests name the database `id`, which is created if it is new.
    pub fn select_database(&mut self, id: u64) {
        self.database = DatabaseId(id);
        self.send_lifecycle(LifecycleOperation::Create { name: format!("user_{id}") });
        self.apply_proposals();
    }

    pub fn run_activity(&mut self, request: ActivityRequest) -> ActivityResponse {
        let caller = self.send_request(Request::Activity(request));
        while !self.context.responses.contains_key(&caller) {
            self.run_next_job();
        }
        match self.context.responses.remove(&caller) {
            Some((Response::Activity(response), _)) => response,
            other => panic!("expected an activity response: {other:?}"),
        }
    }

    pub fn list_operations(&mut self) -> Vec<OperationReport> {
        match self.run_activity(ActivityRequest::ListOperations { user: None, includes_idle: true, max_count: 1000 }) {
            ActivityResponse::Operations(operations) => operations,
            other => panic!("expected operations: {other:?}"),
        }
    }

    pub fn send_request(&mut self, request: Request) -> Caller {
        let caller =
            Caller { address: Address { node: NodeId(1), worker: 0 }, call: CallId(self.context.allocate_id()) };
        self.service.handle_request(&mut self.context, caller, request);
        caller
    }

    pub fn send_lifecycle(&mut self, operation: LifecycleOperation) -> Caller {
        self.send_request(Request::Lifecycle(LifecycleRequest { database: self.database, operation }))
    }

    pub fn send_operation(&mut self, operation: DataOperation) -> Caller {
        self.send_request(self.build_request(operation))
    }

    pub fn resend_operation(&mut self, caller: Caller, operation: DataOperation) {
        let request = self.build_request(operation);
        self.service.handle_request(&mut self.context, caller, request);
    }

    /// Like a front, sends the cancellation with the request's own call id.
    pub fn cancel_request(&mut self, caller: Caller) {
        self.resend_operation(caller, DataOperation::Cancel { call: caller.call });
    }

    /// Like a front, gives a write the current term unless it has one.
    fn build_request(&self, mut operation: DataOperation) -> Request {
        if let DataOperation::Write { term: term @ 0, .. } = &mut operation {
            *term = self.context.term;
        }
        Request::Data(DataRequest { database: self.database, epoch: self.route_epoch, operation })
    }

    pub fn get_response(&self, caller: Caller) -> Option<DataResponse> {
        self.context.responses.get(&caller).map(|(response, _)| match response {
            Response::Data(response) | Response::TimedData(response, ..) => response.clone(),
            other => panic!("expected a data response: {other:?}"),
        })
    }

    pub fn run_operation(&mut self, operation: DataOperation) -> DataResponse {
        let caller = self.send_operation(operation);
        self.run_until_idle();
        self.get_response(caller).expect("the operation is answered")
    }

    /// Returns whether a live row of the first database that term 1 created contains `marker`.
    pub fn has_stored_bytes(&mut self, marker: &[u8]) -> bool {
        let (range, mut rows) =
            (ScanRange { start: &[], end: &[0xFF], is_reverse: false, limit: usize::MAX }, Vec::new());
        self.context.get_snapshot(KeyspaceId(1 << 36 | 1)).scan(range, ReadMode::Blocking, &mut rows).unwrap();
        rows.iter().any(|(key, value)| [&key[..], value].concat().windows(marker.len()).any(|window| window == marker))
    }

    pub fn apply_proposals(&mut self) {
        let context = &mut self.context;
        for batch in std::mem::take(&mut context.unapplied) {
            context.applied_index += 1;
            let batch = context.segment_entries.remove(&context.applied_index).unwrap_or_else(|| batch.into_bytes());
            context.applied_bytes += batch.len();
            context.engine.apply(context.shard, context.applied_index, &batch).unwrap();
        }
        let proposal = ProposalId(context.applied_index);
        self.service.handle_applied(context, proposal);
    }

    pub fn run_next_job(&mut self) {
        let (id, job) = self.context.jobs.pop_front().expect("a job is queued");
        self.service.handle_job(&mut self.context, id, job.run());
    }

    /// Fires the timer if it is due in the event loop's next iteration. Returns whether it was.
    pub fn run_next_iteration(&mut self) -> bool {
        let next_time = self.context.now + Duration::from_micros(1);
        let is_due = self.context.timer.take_if(|deadline| *deadline <= next_time).is_some();
        if is_due {
            self.context.now = next_time;
            self.service.handle_timer(&mut self.context);
        }
        is_due
    }

    /// Runs jobs and timers, but applies nothing.
    pub fn run_jobs(&mut self) {
        while !self.context.jobs.is_empty() || self.run_next_iteration() {
            if !self.context.jobs.is_empty() {
                self.run_next_job();
            }
        }
    }

    pub fn run_until_idle(&mut self) {
        while !self.context.unapplied.is_empty() || !self.context.jobs.is_empty() || self.run_next_iteration() {
            self.apply_proposals();
            if !self.context.jobs.is_empty() {
                self.run_next_job();
            }
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.context.now + duration;
        while let Some(deadline) = self.context.timer.take_if(|deadline| *deadline <= end) {
            self.context.now = self.context.now.max(deadline);
            self.service.handle_timer(&mut self.context);
            self.run_until_idle();
        }
        self.context.now = self.context.now.max(end);
    }

    /// Starts a new term, which loses the unapplied proposals.
    pub fn replace_leader(&mut self) {
        std::mem::replace(&mut self.service, Box::new(DataService::new(self.resources.clone()))).stop();
        self.context.term += 1;
        self.context.engine.discard_uncommitted_parts(self.context.shard, self.context.term);
        self.context.unapplied.clear();
        self.context.segment_entries.clear();
        self.context.jobs.clear();
        self.context.timer = Some(self.context.now);
    }
}
