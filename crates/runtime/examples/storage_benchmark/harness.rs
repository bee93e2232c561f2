//! Drives an engine and accounts for its time. A job's time is split into CPU time and waiting.

use hearthdb_base::{RegionId, ShardId};
use hearthdb_runtime::DataDirectory;
use hearthdb_storage::*;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub const SHARD_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Apply,
    Snapshot,
    Job,
    JobWait,
    Get,
    GetAbsent,
    Scan,
    Export,
}

pub struct Harness {
    engine: Box<dyn Engine>,
    options: EngineOptions,
    path: PathBuf,
    /// Evicts `path` from the page cache after every job.
    pub is_cold: bool,
    log_index: u64,
    /// The count and the total time of each operation in the current phase.
    totals: BTreeMap<Operation, (u64, Duration)>,
    applied_bytes: u64,
    initial_written_bytes: u64,
    /// From the disk, by all operations before the current phase, and by the jobs of that phase.
    initial_read_bytes: u64,
    job_read_bytes: u64,
}

fn get_shard(database: u64) -> ShardId {
    ShardId { region: RegionId(1), index: ShardId::FIRST_DATA_INDEX + (database % SHARD_COUNT) as u32, worker: 0 }
}

fn read_process_counter(file_name: &str, counter_name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}")).expect("the benchmark requires Linux");
    let value = text.lines().find_map(|line| line.strip_prefix(counter_name)?.split_whitespace().next()?.parse().ok());
    value.expect("the counter exists")
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

fn evict_page_cache(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        return path.read_dir()?.try_for_each(|entry| evict_page_cache(&entry?.path()));
    }
    Ok(rustix::fs::fadvise(std::fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

impl Harness {
    pub fn open(path: &Path, settings: StorageSettings) -> anyhow::Result<Self> {
        let file_system = Arc::new(DataDirectory::open(path)?);
        let options = EngineOptions { settings, worker_count: 1, file_system, directory: "engine".into() };
        let mut engine = open_engine(options.clone())?;
        (0..SHARD_COUNT).for_each(|number| engine.create_shard(get_shard(number)));
        Ok(Self {
            engine,
            options,
            path: path.into(),
            is_cold: false,
            log_index: 0,
            totals: BTreeMap::new(),
            applied_bytes: 0,
            initial_written_bytes: 0,
            initial_read_bytes: read_process_counter("io", "read_bytes:"),
            job_read_bytes: 0,
        })
    }

    fn record_time(&mut self, operation: Operation, duration: Duration) {
        let (count, total) = self.totals.entry(operation).or_default();
        *count += 1;
        *total += duration;
    }

    pub fn apply_batch(&mut self, database: u64, fill_batch: impl FnOnce(&mut WriteBatch, KeyspaceId)) {
        let mut batch = WriteBatch::default();
        fill_batch(&mut batch, KeyspaceId(database));
        let batch = batch.into_bytes();
        self.log_index += 1;
        self.applied_bytes += batch.len() as u64;
        let start = Instant::now();
        self.engine.apply(get_shard(database), self.log_index, &batch).expect("the batch is well-formed");
        self.record_time(Operation::Apply, start.elapsed());
        self.run_jobs();
    }

    pub fn get_snapshot(&mut self, database: u64) -> Arc<dyn Snapshot> {
        let start = Instant::now();
        let snapshot = self.engine.get_snapshot(get_shard(database), KeyspaceId(database));
        self.record_time(Operation::Snapshot, start.elapsed());
        snapshot
    }

    pub fn read<T>(&mut self, operation: Operation, mut read: impl FnMut(ReadMode) -> Result<T, ReadError>) -> T {
        let start = Instant::now();
        let value = read(ReadMode::NonBlocking).or_else(|_| read(ReadMode::Blocking)).expect("the data is intact");
        self.record_time(operation, start.elapsed());
        value
    }

    /// Time stands still for the engine, so that only memory triggers its checkpoints.
    pub fn run_jobs(&mut self) {
        while let Some(job) = self.engine.poll_job(hearthdb_base::Instant::default()) {
            let initial_read_bytes = read_process_counter("io", "read_bytes:");
            let (start, initial_cpu_time) = (Instant::now(), get_cpu_time());
            self.engine.handle_job(job.run());
            let cpu_time = get_cpu_time() - initial_cpu_time;
            self.record_time(Operation::Job, cpu_time);
            self.record_time(Operation::JobWait, start.elapsed().saturating_sub(cpu_time));
            self.job_read_bytes += read_process_counter("io", "read_bytes:") - initial_read_bytes;
            if self.is_cold {
                evict_page_cache(&self.path).expect("the directory is readable");
            }
        }
    }

    pub fn purge_database(&mut self, database: u64) {
        self.apply_batch(database, WriteBatch::purge_keyspace);
    }

    /// Writes all changes, and prints the costs of the phase per call and per unit of its work.
    pub fn report_phase(&mut self, name: &str, unit_count: u64) {
        (0..SHARD_COUNT).for_each(|number| self.engine.request_checkpoint(get_shard(number)));
        self.run_jobs();
        let written_bytes = read_process_counter("io", "wchar:");
        let disk_bytes: u64 = (0..SHARD_COUNT).map(|number| self.engine.get_shard_size_bytes(get_shard(number))).sum();
        println!(
            "{name}: units={unit_count} applied_mb={} written_mb={} disk_mb={} peak_memory_mb={}",
            std::mem::take(&mut self.applied_bytes) / 1_000_000,
            (written_bytes - std::mem::replace(&mut self.initial_written_bytes, written_bytes)) / 1_000_000,
            disk_bytes / 1_000_000,
            read_process_counter("status", "VmHWM:") * 1024 / 1_000_000,
        );
        let read_bytes = read_process_counter("io", "read_bytes:");
        println!(
            "  disk reads, bytes/unit: all={} jobs={}",
            (read_bytes - std::mem::replace(&mut self.initial_read_bytes, read_bytes)) / unit_count,
            std::mem::take(&mut self.job_read_bytes) / unit_count,
        );
        for (operation, (call_count, total)) in std::mem::take(&mut self.totals) {
            let [call_us, unit_us] = [call_count, unit_count].map(|count| total.as_secs_f64() * 1e6 / count as f64);
            println!("  {:<10} {call_us:>12.2} us/call {unit_us:>10.2} us/unit", format!("{operation:?}"));
        }
    }

    /// Must follow `report_phase`.
    pub fn restart_engine(&mut self) {
        let start = Instant::now();
        let engine = open_engine(self.options.clone()).expect("the directory is intact");
        println!("restart: open_ms={:.1}", start.elapsed().as_secs_f64() * 1e3);
        self.engine = engine;
    }
}
