//! Runs many seeds, or replays one. `scripts/simulate` builds and starts it.

use clap::Parser;
use std::collections::BTreeMap;
use std::process::ExitCode;

#[derive(Parser)]
#[command(about = "Run simulated clusters with seeded faults, and check their histories")]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Log faults (warn), nodes (info), client requests (debug) or all messages (trace)
    #[arg(long)]
    log: Option<tracing::Level>,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seeds, log } = Arguments::parse();
    match log {
        Some(level) => tracing_subscriber::fmt().with_max_level(level).without_time().with_ansi(false).init(),
        None => std::panic::set_hook(Box::new(|_| {})),
    }
    let (mut counts, mut failed_count) = (BTreeMap::<String, u64>::new(), 0);
    hearthdb_simulator::run_seeds(first_seed..first_seed + seeds, |seed, result| match result {
        Ok(report) => report.counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count),
        Err(problem) => {
            failed_count += 1;
            println!("seed {seed} failed: {problem:.3000}");
        }
    });
    println!("{counts:?}\n{} passed, {failed_count} failed", seeds - failed_count);
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
