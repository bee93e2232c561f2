//! Orchestrates one measured run: prepares the scenarios, starts all threads together, and samples CPU time.

use crate::arguments::{CommonArguments, RunArguments};
use crate::context::{RunContext, ThreadContext};
use crate::cpu::{GENERATOR_ROLE, ProcessUsage, sample_process, subtract_samples};
use crate::distribution::DatabaseDistribution;
use crate::measurement::Measurement;
use crate::model_table::ModelTable;
use crate::scenario::{abuse, expensive, failover::Failover, family, migration, slow, steady};
use crate::target::{ClusterFile, Target};
use crate::threads::{create_progress_bar, limit_poll_rate, run_threads};
use crate::timer::Timer;
use crate::verify::{open_model_table, reconcile_databases};
use anyhow::{Context, Result, ensure};
use futures_util::{TryStreamExt, stream::FuturesUnordered};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::Barrier;

/// Runs the workload once, updates the model file, and reconciles the counters.
pub fn run_workload(common: &CommonArguments, arguments: &RunArguments) -> Result<Measurement> {
    run_with_models(common, arguments, |target, table| measure_run(target, table, arguments))
}

/// Opens the model file for `run`, saves the models even if it fails, and then reconciles the counters.
pub fn run_with_models<T>(
    common: &CommonArguments,
    arguments: &RunArguments,
    run: impl FnOnce(&Target, &ModelTable) -> Result<T>,
) -> Result<T> {
    let target = Target::new(common)?;
    let table = open_model_table(&target)?;
    table.write_file_without_models(&target.model_file)?;
    let result = run(&target, &table);
    table.write_file(&target.model_file)?;
    if result.is_ok() && !arguments.no_reconcile {
        reconcile_databases(&target, &table)?;
    }
    result
}

pub fn measure_run(target: &Target, table: &ModelTable, arguments: &RunArguments) -> Result<Measurement> {
    let event_seconds = arguments.event.get_event_seconds();
    if let Some(event) = &event_seconds {
        ensure!(event.end < arguments.seconds, "the event ends at second {}: --seconds must be larger", event.end);
    }
    for pid in &arguments.server_pids {
        sample_process(*pid, "server").with_context(|| format!("--server-pids: process {pid} does not exist"))?;
    }
    let database_count = table.dataset.database_count;
    let reserved_count = migration::count_moving_databases(&arguments.migration, database_count)
        + usize::from(arguments.event.abusive_connections > 0);
    ensure!(
        reserved_count < database_count,
        "the scenarios use {reserved_count} of {database_count} databases; load more"
    );
    let steady_database_count = database_count - reserved_count;
    let distribution = DatabaseDistribution::new(arguments, steady_database_count)?;
    let run = &RunContext { target, arguments, table, steady_database_count, distribution, start: OnceLock::new() };

    LazyLock::force(&crate::documents::CORPUS);
    let failover = arguments.event.failover.map(|fault| Failover::new(run, fault)).transpose()?;
    let journals = family::create_journals(target, &arguments.family)?;
    let tenants = expensive::create_tenants(target, &arguments.expensive)?;
    let client_thread_count = target.thread_count + expensive::count_threads(&arguments.expensive);
    let barrier = Barrier::new(client_thread_count + 1);
    let measurements = run_threads(client_thread_count + 1, async |thread_index| {
        if thread_index == client_thread_count {
            wait_for_start(run, &barrier).await?;
            return monitor_run(run, failover.as_ref()).await;
        }
        let client = target.connect_client().await?;
        let context =
            ThreadContext { run, thread_index, client, timer: Timer::new()?, measurement: Default::default() };
        let mut tasks = FuturesUnordered::new();
        if let Some(expensive_thread_index) = thread_index.checked_sub(target.thread_count) {
            tasks.extend(expensive::create_tasks(&context, &tenants, expensive_thread_index).await?);
        } else {
            tasks.extend(steady::create_tasks(&context, failover.as_ref()).await?);
            tasks.extend(family::create_tasks(&context, &journals).await?);
            tasks.extend(migration::create_tasks(&context).await?);
            tasks.extend(abuse::create_tasks(&context).await?);
            tasks.extend(slow::create_task(&context));
        }
        wait_for_start(run, &barrier).await?;
        tokio::select! {
            biased;
            result = context.timer.wake_sleepers() => result?,
            result = tasks.try_collect::<()>() => result?,
            () = limit_poll_rate(Duration::from_micros(arguments.poll_interval_us.into())) => {}
        }
        Ok(context.measurement.take())
    })?;
    family::verify_and_drop_journals(target, &journals)?;
    expensive::verify_and_drop_tenants(target, &arguments.expensive, &tenants)?;

    let mut total = Measurement {
        duration_seconds: arguments.seconds,
        event_seconds,
        offered_rate: arguments.rate.map(u64::from),
        connection_count: steady::count_connections(run),
        shows_timeline: arguments.timeline,
        ..Default::default()
    };
    measurements.into_iter().for_each(|measurement| total.merge_from(measurement));
    if let Some(path) = &arguments.histogram_file {
        total.write_file(path)?;
    }
    Ok(total)
}

/// Waits until every thread has opened its connections, and then until `--start-at`.
async fn wait_for_start(run: &RunContext<'_>, barrier: &Barrier) -> Result<()> {
    barrier.wait().await;
    let delay = match run.arguments.start_at {
        Some(unix_seconds) => (SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.into()))
            .duration_since(SystemTime::now())
            .ok()
            .with_context(|| format!("--start-at {unix_seconds} passed before all connections were open"))?,
        None => Duration::ZERO,
    };
    let start = *run.start.get_or_init(|| Instant::now() + delay);
    std::thread::sleep(start.saturating_duration_since(Instant::now()));
    Ok(())
}

fn sample_processes(run: &RunContext) -> Result<Vec<ProcessUsage>> {
    let mut processes = Vec::from_iter(sample_process(std::process::id(), GENERATOR_ROLE));
    match &run.target.cluster_directory {
        Some(directory) if run.arguments.server_pids.is_empty() => {
            let nodes = ClusterFile::read_from(directory)?.nodes;
            processes.extend(nodes.iter().filter_map(|node| sample_process(node.get_pid()?, &node.role)));
        }
        _ => processes.extend(run.arguments.server_pids.iter().filter_map(|pid| sample_process(*pid, "server"))),
    }
    Ok(processes)
}

/// Shows the progress, injects the fault, and returns a measurement that holds only the process usage.
async fn monitor_run(run: &RunContext<'_>, failover: Option<&Failover>) -> Result<Measurement> {
    let measure_usage = async {
        let progress = create_progress_bar("Seconds measured", run.arguments.seconds.into());
        progress.set_message(run.target.region.clone().unwrap_or_default());
        tokio::time::sleep_until(run.get_time(0).into()).await;
        let before = sample_processes(run)?;
        for second in 1..=run.arguments.seconds {
            tokio::time::sleep_until(run.get_time(second).into()).await;
            progress.inc(1);
        }
        Ok(subtract_samples(sample_processes(run)?, &before))
    };
    let inject_fault = async {
        let Some((failover, event)) = failover.zip(run.arguments.event.get_event_seconds()) else { return Ok(()) };
        failover.inject_fault(run.get_time(event.start)..run.get_time(event.end)).await
    };
    let (processes, ()) = tokio::try_join!(measure_usage, inject_fault)?;
    Ok(Measurement { processes, ..Default::default() })
}
