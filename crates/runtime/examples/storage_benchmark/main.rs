//! Measures the storage engine on real files, on one thread, without a cluster.
//!
//! `cargo run --release -p hearthdb-runtime --example storage_benchmark -- --help`

mod harness;
mod journals;

use clap::{Parser, ValueEnum};
use harness::{Harness, Operation};
use hearthdb_storage::StorageSettings;
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Workload {
    /// The Pulsewell transactions, with their reads.
    Leader,
    /// The same without the reads.
    Follower,
    /// The same, with the reads of one shard in three.
    Store,
    /// Databases of 1 KB, read at random after all are written.
    Tiny,
    /// One keyspace of small rows with random keys, each looked up before it is inserted.
    Directory,
}

#[derive(Parser)]
struct Arguments {
    workload: Workload,
    /// Evicts the engine's files from the page cache after every job.
    #[arg(long)]
    cold: bool,
    #[arg(long, default_value_t = 500)]
    databases: u64,
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u64).range(8..))]
    database_kb: u64,
    #[arg(long, default_value_t = 1_000_000)]
    transactions: u64,
    #[arg(long, default_value_t = 1024)]
    memory_mib: usize,
    /// Of the choice of a database. 0 is uniform.
    #[arg(long, default_value_t = 0.8)]
    zipf_exponent: f64,
    /// Runs this many transactions before the measured ones.
    #[arg(long, default_value_t = 0)]
    aging_transactions: u64,
    /// How often the measured transactions are repeated, each time after a purge of all databases.
    #[arg(long, default_value_t = 0)]
    purge_rounds: u64,
}

fn run_tiny_databases(harness: &mut Harness, arguments: &Arguments) {
    let (mut random, mut value) = (SmallRng::seed_from_u64(0), [0; 250]);
    for database in 0..arguments.databases {
        harness.apply_batch(database, |batch, keyspace| {
            for key in 0..4 {
                random.fill_bytes(&mut value);
                batch.put(keyspace, &[key; 12], &value);
            }
        });
    }
    harness.report_phase("load", arguments.databases);
    for _ in 0..arguments.transactions {
        let snapshot = harness.get_snapshot(random.random_range(0..arguments.databases));
        assert!(harness.read(Operation::Get, |mode| snapshot.get(&[1; 12], mode)).is_some());
        harness.run_jobs();
    }
    harness.report_phase("read", arguments.transactions);
}

fn run_directory(harness: &mut Harness, arguments: &Arguments) {
    let mut random = SmallRng::seed_from_u64(0);
    for row in 0..arguments.transactions {
        let key = format!("user_{:016x}", random.next_u64());
        let snapshot = harness.get_snapshot(0);
        assert!(harness.read(Operation::GetAbsent, |mode| snapshot.get(key.as_bytes(), mode)).is_none());
        drop(snapshot);
        harness.apply_batch(0, |batch, keyspace| batch.put(keyspace, key.as_bytes(), &u128::from(row).to_le_bytes()));
    }
    harness.report_phase("insert", arguments.transactions);
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let settings = StorageSettings { memory_budget_bytes: arguments.memory_mib << 20, ..Default::default() };
    let directory = tempfile::tempdir()?;
    let mut harness = Harness::open(directory.path(), settings)?;
    harness.is_cold = arguments.cold;
    match arguments.workload {
        Workload::Leader | Workload::Follower | Workload::Store => journals::run_journals(&mut harness, &arguments),
        Workload::Tiny => run_tiny_databases(&mut harness, &arguments),
        Workload::Directory => run_directory(&mut harness, &arguments),
    }
    harness.restart_engine();
    Ok(())
}
