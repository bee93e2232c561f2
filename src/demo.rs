//! The `demo` command: runs the Pulsewell workload in every region of a temporary local cluster.

use anyhow::{Context, Result, bail};
use hearthdb_bench::{
    CommonArguments, LoadArguments, Report, RunArguments, format_series_table, get_default_arguments, load_databases,
    run_workload,
};
use hearthdb_runtime::listen_for_shutdown_signal;
use rustix::process::{Pid, Signal, kill_process};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use tokio::process::{Child, Command};

const REGIONS: [&str; 3] = ["us-east", "eu-west", "ap-south"];
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The data of each region grows with the number of cores, which all nodes and the generator share, up to this count.
const MAX_SCALED_CORE_COUNT: usize = 10;
const DATABASES_PER_CORE: usize = 10;
const CALIBRATION_SECONDS: u32 = 2;
/// The default arrival rate as a fraction of the closed-loop rate. The rest absorbs bursts and other processes.
const LOAD_FRACTION: f64 = 0.25;

#[derive(Clone, clap::Args)]
pub struct DemoArgs {
    /// The first of the 1,000 ports that the cluster may use
    #[arg(long, default_value_t = 17_000)]
    base_port: u16,
    /// Transactions per second in each region [default: a quarter of the rate that a short closed-loop run reaches]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Duration of the measurement
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
}

/// Stops the cluster and deletes its data on success, on an error, and on SIGINT or SIGTERM.
pub async fn run_demo(args: DemoArgs) -> Result<()> {
    let shutdown_signal = listen_for_shutdown_signal()?;
    let directory = tempfile::Builder::new().prefix("hearthdb-demo-").tempdir()?;
    println!("Starting {} with 3 stores and 2 fronts each, 60 to 150 ms apart.", REGIONS.join(", "));
    let mut launcher = Command::new(std::env::current_exe()?)
        .args(["cluster", "start", "--regions", &REGIONS.join(","), "--base-port", &args.base_port.to_string()])
        .arg("--dir")
        .arg(directory.path())
        .stdout(Stdio::null())
        .spawn()?;
    let result = tokio::select! {
        biased;
        () = shutdown_signal => Err(anyhow::anyhow!("the demo was interrupted")),
        result = measure_cluster(&mut launcher, directory.path(), &args) => result,
    };
    if let Some(pid) = launcher.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        kill_process(pid, Signal::TERM)?;
        launcher.wait().await?;
    }
    result
}

async fn wait_until_serving(launcher: &mut Child, directory: &Path) -> Result<()> {
    while !directory.join("cluster.json").exists() {
        if let Some(status) = launcher.try_wait()? {
            bail!("the cluster did not start ({status})");
        }
        tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
    }
    Ok(())
}

async fn measure_cluster(launcher: &mut Child, directory: &Path, args: &DemoArgs) -> Result<()> {
    let startup = tokio::time::timeout(STARTUP_TIMEOUT, wait_until_serving(launcher, directory)).await;
    startup.with_context(|| format!("the cluster did not serve within {STARTUP_TIMEOUT:?}"))??;

    let core_count = std::thread::available_parallelism()?.get().min(MAX_SCALED_CORE_COUNT);
    let databases = core_count * DATABASES_PER_CORE;
    println!("Creating {databases} users' databases of 4 MB in each region.");
    run_in_each_region(directory, move |region_index, common| {
        let first_index = (region_index * databases) as u32;
        load_databases(
            common,
            &LoadArguments { databases, first_index, connections: Some(10), ..get_default_arguments() },
        )
    })
    .await?;

    let rate = match args.rate {
        Some(rate) => rate,
        None => calibrate_rate(directory).await?,
    };
    println!("Running {rate} transactions/s in each region for {} s.", args.seconds);
    let reports = measure_regions(directory, Some(rate), args.seconds).await?;

    let rows = REGIONS.iter().zip(&reports).filter_map(|(region, report)| Some((region, report.get_steady_summary()?)));
    println!("\n{}\n", format_series_table("region", rows));
    println!(
        "Each transaction made 3 to 8 round trips, with 1 ms of think time after each read. Every answer was checked."
    );
    println!("`hearthdb cluster start` starts a cluster to keep, and `hearthdb bench search` finds its peak rate.");
    Ok(())
}

/// Returns an arrival rate that every region sustains with the CPU time and the disk that are available now.
async fn calibrate_rate(directory: &Path) -> Result<u32> {
    println!("Calibrating the load for this machine, which runs all nodes and the clients.");
    let reports = measure_regions(directory, None, CALIBRATION_SECONDS).await?;
    let commit_rates = reports.iter().filter_map(Report::get_steady_summary).map(|summary| summary.commits_per_second);
    let lowest_rate = commit_rates.reduce(f64::min).unwrap_or_default();
    Ok(((lowest_rate * LOAD_FRACTION) as u32).max(1).next_multiple_of(10))
}

/// Runs the workload in all regions at once. Without a `rate`, the clients run in a closed loop.
async fn measure_regions(directory: &Path, rate: Option<u32>, seconds: u32) -> Result<Vec<Report>> {
    run_in_each_region(directory, move |_, common| {
        Ok(Report::new(&run_workload(common, &RunArguments { rate, seconds, ..get_default_arguments() })?))
    })
    .await
}

/// Runs the blocking `task` for all regions concurrently.
async fn run_in_each_region<T: Send + 'static>(
    directory: &Path,
    task: impl Fn(usize, &CommonArguments) -> Result<T> + Copy + Send + 'static,
) -> Result<Vec<T>> {
    let tasks = REGIONS.into_iter().enumerate().map(async |(region_index, region)| {
        let (dir, region) = (Some(PathBuf::from(directory)), Some(region.to_owned()));
        let common = CommonArguments { dir, region, threads: Some(1), ..get_default_arguments() };
        tokio::task::spawn_blocking(move || task(region_index, &common)).await?
    });
    futures_util::future::try_join_all(tasks).await
}
