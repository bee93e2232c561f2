//! Runs the workloads of `store_benchmark` against a running cluster of any version, in a closed loop, and prints the
//! rate and the servers' CPU time per operation. Every answer is checked.
//!
//! `hearthdb bench load` must have created the databases. Each session uses its own share of them, uniformly.

#![allow(clippy::disallowed_methods, reason = "this is a driver, which owns the threads and the clocks")]

#[allow(dead_code, reason = "the cluster is already loaded")]
#[path = "store_benchmark/workload.rs"]
mod workload;

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use hearthdb_client::{Client, Session};
use rand::Rng;
use std::time::{Duration, Instant};
use workload::{Expected, Operation, Workload};

const THREAD_COUNT: u32 = 4;
const SESSIONS_PER_THREAD: u32 = 64;
const SESSION_COUNT: u32 = THREAD_COUNT * SESSIONS_PER_THREAD;

#[derive(Parser)]
struct Arguments {
    uri: String,
    workloads: Vec<Workload>,
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(i64::from(SESSION_COUNT)..))]
    databases: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The processes whose CPU time is reported
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
}

fn read_cpu_seconds(pid: &u32) -> Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = status.rsplit(')').next().unwrap_or_default().split_whitespace();
    let tick_count = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(tick_count / rustix::param::clock_ticks_per_second() as f64)
}

async fn run_operation(session: &mut Session, database: &str, operation: &Operation) -> Result<()> {
    if operation.is_transaction {
        let run_statements = async |session: &mut Session| -> hearthdb_client::Result<()> {
            for (command, expected) in &operation.commands {
                expected.check_reply(session.run_statement(database, command).await?.as_bytes());
            }
            Ok(())
        };
        return Ok(session.with_transaction(run_statements).await?);
    }
    for (command, expected) in &operation.commands {
        // A delete of many documents is not retryable.
        let reply = match matches!(expected, Expected::Documents(_)) || command.get("delete")?.is_some() {
            true => session.run_command(database, command).await?,
            false => session.run_retryable_write(database, command).await?,
        };
        expected.check_reply(reply.as_bytes());
    }
    Ok(())
}

/// Returns the number of operations.
async fn run_thread(arguments: &Arguments, workload: Workload, thread_index: u32, end: Instant) -> Result<u64> {
    let client = &Client::connect(&arguments.uri).await?;
    let run_session = async |session_index: u32| {
        let (mut session, mut operation_count) = (client.start_session(), 0);
        while Instant::now() < end {
            let index =
                rand::rng().random_range(0..arguments.databases / SESSION_COUNT) * SESSION_COUNT + session_index;
            let operation = workload.build_independent_operation(&mut rand::rng());
            run_operation(&mut session, &format!("user_{index}"), &operation).await?;
            operation_count += 1;
        }
        anyhow::Ok(operation_count)
    };
    let session_indexes = (thread_index..SESSION_COUNT).step_by(THREAD_COUNT as usize);
    Ok(try_join_all(session_indexes.map(run_session)).await?.into_iter().sum())
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    ensure!(!arguments.workloads.contains(&Workload::Pulsewell), "use `hearthdb bench run` for the pulsewell workload");
    let sum_cpu_seconds = || arguments.pids.iter().map(read_cpu_seconds).sum::<Result<f64>>();
    for &workload in &arguments.workloads {
        let (start, initial_cpu_seconds) = (Instant::now(), sum_cpu_seconds()?);
        let end = start + Duration::from_secs(arguments.seconds);
        let run_runtime = move |thread_index| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(run_thread(arguments, workload, thread_index, end))
        };
        let operation_count: u64 = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..THREAD_COUNT).map(|index| scope.spawn(move || run_runtime(index))));
            threads.into_iter().map(|thread| thread.join().expect("an answer was wrong")).sum::<Result<_>>()
        })?;
        let rate = operation_count as f64 / start.elapsed().as_secs_f64();
        let cpu_us = (sum_cpu_seconds()? - initial_cpu_seconds) * 1e6 / operation_count as f64;
        println!("{workload:?}: {rate:.0}/s, {cpu_us:.0} us");
    }
    Ok(())
}
