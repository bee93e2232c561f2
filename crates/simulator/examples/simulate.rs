//! Runs many seeds, or replays one. `scripts/simulate` builds and starts it.

use clap::Parser;
use hearthdb_base::planted_bug::PlantedBug;
use hearthdb_simulator::{Fault, RunOptions, run_seeds};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::ExitCode;

thread_local! {
    static PANIC_LOCATION: Cell<Option<String>> = const { Cell::new(None) };
}

#[derive(Parser)]
#[command(about = "Run simulated clusters with seeded faults, and check their histories")]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Inject only these faults, for example Pause,SplitGroup
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Enable a deliberate bug, for example NoFsync
    #[arg(long)]
    planted_bug: Option<PlantedBug>,
    /// Back every region up continuously, and check restores
    #[arg(long)]
    archive: bool,
    /// Run consumers that copy regions, instead of the workload and the faults
    #[arg(long)]
    copy_regions: bool,
    /// Log faults (warn), nodes (info), client requests (debug) or all messages (trace)
    #[arg(long)]
    log: Option<tracing::Level>,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seeds, faults, planted_bug, archive, copy_regions, log } = Arguments::parse();
    match log {
        Some(level) => tracing_subscriber::fmt().with_max_level(level).without_time().with_ansi(false).init(),
        None => std::panic::set_hook(Box::new(|panic| PANIC_LOCATION.set(panic.location().map(ToString::to_string)))),
    }
    let (mut counts, mut failed_count) = (BTreeMap::<String, u64>::new(), 0);
    run_seeds(
        first_seed..first_seed + seeds,
        &RunOptions { faults, planted_bug, has_archive: archive, copies_regions: copy_regions },
        |seed, result| match result {
            Ok(report) => report.counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count),
            Err(problem) => {
                failed_count += 1;
                println!("seed {seed} failed: {problem:.3000} {}", PANIC_LOCATION.take().unwrap_or_default());
            }
        },
    );
    println!("{counts:?}\n{} passed, {failed_count} failed", seeds - failed_count);
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
