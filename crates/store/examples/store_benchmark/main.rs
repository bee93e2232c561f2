//! Measures the CPU time of real `StoreWorker`s per operation, in one process and without sockets or fronts.
//!
//! Three stores with one worker each lead a third of the databases and follow the rest. Every answer is checked.
//!
//! `cargo run --release -p hearthdb-store --example store_benchmark -- --help`
//!
//! `_RJEM_MALLOC_CONF=dirty_decay_ms:-1,thp:always` gives the allocator the settings of the server.

#![allow(clippy::disallowed_methods, reason = "this is a driver, which owns the threads and the clocks")]

mod client;
mod driver;
#[path = "../../../runtime/examples/storage_benchmark/page_cache.rs"]
mod page_cache;
mod workload;

use clap::Parser;
use client::Client;
use driver::{Driver, Network, STORE_COSTS};
use hearthdb_base::RegionId;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_runtime::DataDirectory;
use hearthdb_storage::StorageSettings;
use hearthdb_store::{StoreMemory, StoreSettings, StoreWorker};
use page_cache::CountingFileSystem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use workload::Workload;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const REGION: RegionId = RegionId(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Parser)]
struct Arguments {
    /// The workloads to run, in this order and on the same databases
    #[arg(default_value = "pulsewell")]
    workloads: Vec<Workload>,
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    databases: u32,
    #[arg(long, default_value_t = 64)]
    database_kb: u32,
    /// The exponent of the Zipf distribution of the databases; 0 is uniform
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    /// The most operations started per second; a workload with large operations runs at a fraction of it
    #[arg(long, default_value_t = 30_000)]
    rate: u32,
    /// The sessions, which also bound the operations in flight
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    sessions: u32,
    /// The duration of each measurement
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// The measurements of each workload; the first ones show the warm-up
    #[arg(long, default_value_t = 4)]
    repeats: u32,
    /// The least duration of a log write and its sync, for a TMPDIR in memory
    #[arg(long, default_value_t = 500)]
    sync_us: u64,
    /// The memory budget of each store
    #[arg(long, default_value_t = 2048)]
    memory_budget_mb: usize,
    /// Counts disk reads as if the page cache were emptied four times per second, and makes workers wait for them
    #[arg(long)]
    cold: bool,
}

fn describe_node(name: String, role: NodeRole) -> NodeDescriptor {
    NodeDescriptor { zone: name.clone(), peer_address: format!("{name}:1"), name, role, region: "local".to_owned() }
}

fn build_settings(arguments: &Arguments, node: &NodeDescriptor, topology: &Topology) -> StoreSettings {
    let memory_budget_bytes = arguments.memory_budget_mb << 20;
    StoreSettings {
        node: node.clone(),
        topology: topology.clone(),
        cluster_id: "benchmark".to_owned(),
        worker_count: 1,
        limits: Default::default(),
        storage: StorageSettings { memory_budget_bytes, ..Default::default() },
        memory: StoreMemory::new(memory_budget_bytes),
        placement: Default::default(),
        log: Default::default(),
        catalog: None,
        lost_nodes: Vec::new(),
    }
}

/// Formats the disk traffic since the previous call.
fn take_disk_report(disks: &[Arc<CountingFileSystem>], operation_count: usize) -> String {
    let mut totals = [0; 5];
    for disk in disks {
        let model = std::mem::take(&mut *disk.lock_model());
        let amounts = model.read_counts.into_iter().chain(model.read_bytes).chain([model.written_bytes]);
        totals.iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount);
    }
    let [reads, job_reads, bytes, job_bytes, written_bytes] = totals.map(|total| total as f64 / operation_count as f64);
    format!(
        "| disk: reads={reads:.2}+{job_reads:.2} read_bytes={bytes:.0}+{job_bytes:.0} written_bytes={written_bytes:.0}"
    )
}

fn run_client(arguments: &Arguments, topology: Topology, mut driver: Driver, disks: &[Arc<CountingFileSystem>]) {
    let (start, mut client) = (Instant::now(), Client::new(arguments, topology, &mut driver));
    while !client.is_loaded() {
        driver.run_iteration(&mut client);
    }
    println!("loaded in {:.1} s; pid={}", start.elapsed().as_secs_f64(), std::process::id());
    for &workload in &arguments.workloads {
        client.start_workload(workload, arguments.rate);
        for _ in 0..arguments.repeats {
            STORE_COSTS.take_report(1);
            client.take_latencies();
            let end = Instant::now() + Duration::from_secs(arguments.seconds);
            let mut next_eviction_time = Instant::now();
            take_disk_report(disks, 1);
            while Instant::now() < end {
                if arguments.cold && Instant::now() >= next_eviction_time {
                    next_eviction_time += EVICTION_INTERVAL;
                    disks.iter().for_each(|disk| disk.lock_model().pages = Some(Default::default()));
                }
                driver.run_iteration(&mut client);
            }
            let latencies = client.take_latencies();
            let get_percentile_ms = |percent: usize| {
                latencies.get(latencies.len() * percent / 100).map_or(f64::NAN, |time| time.as_secs_f64() * 1e3)
            };
            println!(
                "{workload:?}: {}/s p50={:.1}ms p99={:.1}ms {} {}",
                latencies.len() as u64 / arguments.seconds.max(1),
                get_percentile_ms(50),
                get_percentile_ms(99),
                STORE_COSTS.take_report(latencies.len()),
                take_disk_report(disks, latencies.len())
            );
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir().expect("cannot create a directory in TMPDIR");
    let stores = Vec::from_iter((0..3).map(|index| describe_node(format!("store-{index}"), NodeRole::Store)));
    let region = RegionDescriptor { id: REGION, name: "local".to_owned(), stores: stores.clone() };
    let topology = Topology { regions: vec![region], ..Topology::default() };
    let client_node = describe_node("client".to_owned(), NodeRole::Front);
    let mut network = Network::new(stores.iter().chain([&client_node]));
    let sync_duration = Duration::from_micros(arguments.sync_us);
    let is_finished = AtomicBool::new(false);
    // A wrong answer must end the other threads too.
    let print_panic = std::panic::take_hook();
    let data_path = directory.path().to_owned();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        drop(std::fs::remove_dir_all(&data_path));
        std::process::exit(1);
    }));
    let disks = Vec::from_iter(stores.iter().map(|node| {
        let files = DataDirectory::open(&directory.path().join(&node.name)).expect("cannot open a data directory");
        Arc::new(CountingFileSystem::new(files))
    }));
    std::thread::scope(|scope| {
        for (node, disk) in stores.iter().zip(disks.clone()) {
            let (mut driver, settings) =
                (network.create_driver(node, sync_duration), build_settings(&arguments, node, &topology));
            let is_finished = &is_finished;
            let run_store = move || {
                driver.install_drop_handler();
                let mut worker = StoreWorker::open(settings, disk, &mut driver).expect("cannot open a store");
                while !is_finished.load(Ordering::Relaxed) {
                    driver.run_iteration(&mut worker);
                }
                // Freeing the caches would take seconds.
                std::mem::forget(worker);
            };
            std::thread::Builder::new().name("worker".to_owned()).spawn_scoped(scope, run_store).unwrap();
        }
        run_client(&arguments, topology.clone(), network.create_driver(&client_node, sync_duration), &disks);
        is_finished.store(true, Ordering::Relaxed);
    });
}
