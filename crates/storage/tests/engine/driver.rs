//! Runs an engine's jobs on the test's thread, in virtual time.

use bytes::Bytes;
use hearthdb_base::{Instant, MemoryFileSystem, RegionId, ShardId};
use hearthdb_storage::*;
use rand::RngCore;
use std::sync::Arc;
use std::time::Duration;

pub const SHARD: ShardId = get_shard(0);
pub const OTHER_SHARD: ShardId = get_shard(1);
pub const ALL_ROWS: ScanRange<'static> =
    ScanRange { start: &[], end: &[0xff; 64], is_reverse: false, limit: usize::MAX };

pub const fn get_shard(number: u32) -> ShardId {
    ShardId { region: RegionId(1), index: ShardId::FIRST_DATA_INDEX + number, worker: 0 }
}

pub fn get_options(disk: &MemoryFileSystem, memory_budget_bytes: usize) -> EngineOptions {
    let settings = StorageSettings { memory_budget_bytes, min_free_disk_bytes: 0, ..Default::default() };
    EngineOptions { settings, worker_count: 1, file_system: Arc::new(disk.clone()), directory: "engine".into() }
}

pub fn read_rows(
    snapshot: &dyn Snapshot,
    range: ScanRange<'_>,
    mode: ReadMode,
) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
    let mut rows = Vec::new();
    snapshot.scan(range, mode, &mut rows).map(|()| rows)
}

pub fn copy_borrowed_rows(
    snapshot: &dyn Snapshot,
    range: ScanRange<'_>,
    mode: ReadMode,
) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
    let mut rows = Vec::new();
    let copy_row =
        &mut |key: &[u8], value: &[u8]| rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
    snapshot.visit_rows(range, mode, copy_row).map(|()| rows)
}

pub fn generate_bytes(random: &mut impl RngCore, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

pub fn collect_chunks(export_chunk: impl Fn(Option<Bytes>) -> Result<ExportChunk, ReadError>) -> Vec<Bytes> {
    let export_next = |chunk: &ExportChunk| Some(export_chunk(Some(chunk.next_position.clone()?)).unwrap());
    std::iter::successors(Some(export_chunk(None).unwrap()), export_next).map(|chunk| chunk.data).collect()
}

pub struct Driver {
    pub engine: Box<dyn Engine>,
    pub events: Vec<EngineEvent>,
    pub now: Instant,
    pub unix_time_ms: i64,
    log_index: u64,
}

impl Driver {
    pub fn open(options: EngineOptions) -> Self {
        let mut engine = open_engine(options).unwrap();
        engine.create_shard(SHARD);
        let log_index = engine.list_shards()[0].1.applied_index;
        Self { engine, events: Vec::new(), now: Instant::default(), unix_time_ms: 0, log_index }
    }

    /// Only the wall clock continues.
    pub fn restart_engine(&mut self, options: EngineOptions) {
        *self = Self { unix_time_ms: self.unix_time_ms, ..Self::open(options) };
    }

    pub fn apply_batch(&mut self, fill_batch: impl FnOnce(&mut WriteBatch)) {
        self.apply_without_jobs(fill_batch);
        self.run_jobs();
    }

    /// Takes a second, in which no job runs after the one that writes the batch, as on saturated CPUs.
    pub fn write_batch_slowly(&mut self, fill_batch: impl FnOnce(&mut WriteBatch)) {
        self.apply_without_jobs(fill_batch);
        self.engine.request_checkpoint(SHARD);
        self.now = self.now + Duration::from_secs(1);
        while self.engine.list_shards()[0].1.applied_index < self.log_index {
            let job = self.engine.poll_job(self.now).expect("a checkpoint is due");
            self.engine.handle_job(job.run());
        }
    }

    fn apply_without_jobs(&mut self, fill_batch: impl FnOnce(&mut WriteBatch)) {
        let mut batch = WriteBatch::default();
        fill_batch(&mut batch);
        self.log_index += 1;
        self.engine.apply(SHARD, self.log_index, &batch.into_bytes()).unwrap();
    }

    pub fn run_jobs(&mut self) {
        self.engine.set_unix_time_ms(self.unix_time_ms);
        for _ in 0..10_000 {
            self.events.extend(std::iter::from_fn(|| self.engine.poll_event()));
            let Some(job) = self.engine.poll_job(self.now) else { return };
            self.engine.handle_job(job.run());
        }
        panic!("the engine does not become idle");
    }

    pub fn advance_time(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.now = self.now + Duration::from_secs(1);
            self.unix_time_ms += 1000;
            self.run_jobs();
        }
    }

    pub fn write_checkpoint(&mut self) {
        self.engine.request_checkpoint(SHARD);
        self.advance_time(1);
    }

    pub fn read_keyspace(&mut self, keyspace: u64) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        read_rows(&*self.engine.get_snapshot(SHARD, KeyspaceId(keyspace)), ALL_ROWS, ReadMode::Blocking)
    }

    pub fn count_corruption_events(&self) -> usize {
        self.events.iter().filter(|event| matches!(event, EngineEvent::Corrupt { shard: SHARD, .. })).count()
    }

    pub fn import_shard(&mut self, export: &dyn ShardExport) {
        self.engine.start_import(SHARD);
        for chunk in collect_chunks(|position| export.export_chunk(position, 4096)) {
            self.engine.import_chunk(SHARD, &chunk).unwrap();
            self.run_jobs();
        }
        self.engine.finish_import(SHARD, export.get_checkpoint());
        self.run_jobs();
    }
}
