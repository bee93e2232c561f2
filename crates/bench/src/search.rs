//! Finds the highest arrival rate whose p99 meets the limit: bisects with short runs, then confirms with long ones.

use crate::arguments::{CommonArguments, RunArguments, SearchArguments};
use crate::report::{LATENCY_LIMIT_MS, Report, format_series_table};
use crate::run::{measure_run, run_with_models};
use anyhow::{Result, ensure};
use std::fmt;

const BISECTION_STEP_COUNT: usize = 6;
const MAX_CONFIRMATION_ATTEMPTS: usize = 10;

#[derive(serde::Serialize)]
pub struct SearchReport {
    /// `None` if no rate was confirmed.
    peak_rate: Option<u32>,
    /// Every run, in order.
    runs: Vec<Step>,
}

#[derive(serde::Serialize)]
struct Step {
    label: String,
    #[serde(flatten)]
    report: Report,
}

impl fmt::Display for SearchReport {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        let rows = self.runs.iter().filter_map(|step| Some((&step.label, step.report.get_steady_summary()?)));
        let rate = self.peak_rate.map_or("none".into(), |rate| format!("{rate} transactions/s"));
        write!(output, "{}\n\nHighest rate with p99 <= {LATENCY_LIMIT_MS} ms: {rate}", format_series_table("run", rows))
    }
}

/// Searches below `failing_rate`. `meets_limit` receives the rate, and whether the run is a confirmation.
fn search_rate(
    mut failing_rate: u32,
    confirmation_count: usize,
    mut meets_limit: impl FnMut(u32, bool) -> Result<bool>,
) -> Result<Option<u32>> {
    let mut passing_rate = 0;
    for _ in 0..BISECTION_STEP_COUNT {
        let rate = failing_rate.midpoint(passing_rate);
        *(if meets_limit(rate, false)? { &mut passing_rate } else { &mut failing_rate }) = rate;
    }
    let rates = std::iter::successors(Some(passing_rate), |rate| Some(rate - rate.div_ceil(20)));
    'rates: for rate in rates.take(MAX_CONFIRMATION_ATTEMPTS).filter(|rate| *rate > 0) {
        for _ in 0..confirmation_count {
            if !meets_limit(rate, true)? {
                continue 'rates;
            }
        }
        return Ok(Some(rate));
    }
    Ok(None)
}

/// The upper bound of the search is `--rate`, or else the measured saturation rate.
pub fn search_peak_rate(common: &CommonArguments, arguments: &SearchArguments) -> Result<SearchReport> {
    ensure!(arguments.run.start_at.is_none(), "--start-at applies to one run, not to a search");
    run_with_models(common, &arguments.run, |target, table| {
        let mut runs = Vec::new();
        let mut run_step = |rate: Option<u32>, seconds| -> Result<(bool, f64)> {
            let step = RunArguments { rate, seconds, ..arguments.run.clone() };
            let report = Report::new(&measure_run(target, table, &step)?);
            let label = format!("{} for {seconds} s", rate.map_or("saturation".into(), |rate| format!("{rate}/s")));
            let steady = report.get_steady_summary();
            let (commit_rate, p99_ms) =
                steady.map_or((0.0, f64::NAN), |steady| (steady.commits_per_second, steady.latencies.p99_ms));
            eprintln!("{label}: {commit_rate:.0} commits/s, p99 {p99_ms} ms");
            let meets_limit = report.p99_within_limit;
            runs.push(Step { label, report });
            Ok((meets_limit, commit_rate))
        };
        let max_rate = match arguments.run.rate {
            Some(rate) => rate,
            None => run_step(None, arguments.step_seconds)?.1 as u32,
        };
        let peak_rate = search_rate(max_rate, arguments.confirmations, |rate, is_confirmation| {
            let seconds = if is_confirmation { arguments.run.seconds } else { arguments.step_seconds };
            Ok(run_step(Some(rate), seconds)?.0)
        })?;
        Ok(SearchReport { peak_rate, runs })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_rate_until_long_runs_pass() {
        let rate =
            search_rate(10_000, 3, |rate, is_confirmation| Ok(rate <= if is_confirmation { 6000 } else { 7000 }));
        assert!((5700..=6000).contains(&rate.unwrap().unwrap()));
        assert_eq!(search_rate(10_000, 3, |_, _| Ok(false)).unwrap(), None);
    }
}
