//! Drives an engine and accounts for its time. A job's time is split into CPU time and waiting.

use crate::Arguments;
use crate::page_cache::CountingFileSystem;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_runtime::DataDirectory;
use hearthdb_storage::*;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub const SHARD_COUNT: u64 = 6;
const MAX_DISK_POLL_COUNT: usize = 10;
const EVICTION_INTERVAL_US: u64 = 250_000;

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
    /// The directory to evict from the page cache after every job.
    evicted_path: Option<PathBuf>,
    file_system: Arc<CountingFileSystem>,
    should_count_job_reads: bool,
    now: hearthdb_base::Instant,
    log_index: u64,
    log_bytes: u64,
    max_log_bytes: u64,
    /// By shard, the value of `log_bytes` at its last checkpoint.
    checkpoint_offsets: [u64; SHARD_COUNT as usize],
    /// The count and the total time of each operation in the current phase.
    totals: BTreeMap<Operation, (u64, Duration)>,
    applied_bytes: u64,
    initial_written_bytes: u64,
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
    pub fn open(path: &Path, settings: StorageSettings, arguments: &Arguments) -> anyhow::Result<Self> {
        let file_system = Arc::new(CountingFileSystem::new(DataDirectory::open(path)?));
        let options =
            EngineOptions { settings, worker_count: 1, file_system: file_system.clone(), directory: "engine".into() };
        let mut engine = open_engine(options.clone())?;
        (0..SHARD_COUNT).for_each(|number| engine.create_shard(get_shard(number)));
        Ok(Self {
            engine,
            options,
            evicted_path: arguments.cold.then(|| path.into()),
            file_system,
            should_count_job_reads: arguments.count_job_reads,
            now: Default::default(),
            log_index: 0,
            log_bytes: 0,
            max_log_bytes: arguments.log_mib << 20,
            checkpoint_offsets: [0; _],
            totals: BTreeMap::new(),
            applied_bytes: 0,
            initial_written_bytes: 0,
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
        self.log_bytes += batch.len() as u64;
        if self.log_bytes - self.checkpoint_offsets[(database % SHARD_COUNT) as usize] > self.max_log_bytes {
            self.engine.request_checkpoint(get_shard(database));
        }
        self.run_jobs();
    }

    /// Makes later reads count as disk reads, once for each page.
    pub fn clear_page_cache_model(&self) {
        self.file_system.lock_model().pages = Some(Default::default());
    }

    pub fn get_snapshot(&mut self, database: u64) -> Arc<dyn Snapshot> {
        let start = Instant::now();
        let snapshot = self.engine.get_snapshot(get_shard(database), KeyspaceId(database));
        self.record_time(Operation::Snapshot, start.elapsed());
        snapshot
    }

    pub fn read<T>(&mut self, operation: Operation, mut read: impl FnMut(ReadMode) -> Result<T, ReadError>) -> T {
        let start = Instant::now();
        // Like a worker, it repeats a read for which the disk is working.
        let mut results = std::iter::repeat_with(|| read(ReadMode::NonBlocking)).take(MAX_DISK_POLL_COUNT);
        let result = results.find(|result| !matches!(result, Err(ReadError::Pending))).and_then(Result::ok);
        let value = result.unwrap_or_else(|| read(ReadMode::Blocking).expect("the data is intact"));
        self.record_time(operation, start.elapsed());
        value
    }

    /// Otherwise time stands still for the engine, so that only memory and the log trigger its checkpoints.
    pub fn advance_cold_time(&mut self, duration: Duration) {
        let previous_time = self.now;
        self.now = self.now + duration;
        if self.now.as_micros() / EVICTION_INTERVAL_US > previous_time.as_micros() / EVICTION_INTERVAL_US
            || self.file_system.lock_model().pages.is_none()
        {
            self.clear_page_cache_model();
        }
    }

    pub fn run_jobs(&mut self) {
        while let Some(job) = self.engine.poll_job(self.now) {
            if self.should_count_job_reads {
                self.clear_page_cache_model();
            }
            let (start, initial_cpu_time) = (Instant::now(), get_cpu_time());
            self.file_system.lock_model().is_in_job = true;
            self.engine.handle_job(job.run());
            self.file_system.lock_model().is_in_job = false;
            let cpu_time = get_cpu_time() - initial_cpu_time;
            self.record_time(Operation::Job, cpu_time);
            self.record_time(Operation::JobWait, start.elapsed().saturating_sub(cpu_time));
            while let Some(event) = self.engine.poll_event() {
                let EngineEvent::Checkpointed { shard, .. } = event else { panic!("unexpected event: {event:?}") };
                self.checkpoint_offsets[(shard.index - ShardId::FIRST_DATA_INDEX) as usize] = self.log_bytes;
            }
            if let Some(path) = &self.evicted_path {
                evict_page_cache(path).expect("the directory is readable");
            }
        }
    }

    /// Writes all changes, and prints the costs of the phase per call and per unit of its work.
    pub fn report_phase(&mut self, name: &str, unit_count: u64) {
        (0..SHARD_COUNT).for_each(|number| self.engine.request_checkpoint(get_shard(number)));
        self.run_jobs();
        self.report_round(name, unit_count);
    }

    /// Prints the costs since the last report.
    pub fn report_round(&mut self, name: &str, unit_count: u64) {
        let written_bytes = read_process_counter("io", "wchar:");
        let disk_bytes: u64 = (0..SHARD_COUNT).map(|number| self.engine.get_shard_size_bytes(get_shard(number))).sum();
        println!(
            "{name}: units={unit_count} applied_mb={} written_mb={} disk_mb={} peak_memory_mb={}",
            std::mem::take(&mut self.applied_bytes) / 1_000_000,
            (written_bytes - std::mem::replace(&mut self.initial_written_bytes, written_bytes)) / 1_000_000,
            disk_bytes / 1_000_000,
            read_process_counter("status", "VmHWM:") * 1024 / 1_000_000,
        );
        let model = std::mem::take(&mut *self.file_system.lock_model());
        for (index, name) in ["Disk", "JobDisk"].iter().enumerate().filter(|(index, _)| model.read_counts[*index] > 0) {
            let totals = [model.read_counts[index], model.read_bytes[index]];
            let [count, bytes] = totals.map(|total| total as f64 / unit_count as f64);
            println!("  {name:<10} {count:>12.3} reads/unit {bytes:>7.0} bytes/unit");
        }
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
