//! Summarizes a `Measurement` as JSON or as tables. A percentile that is a failure is `null` in JSON.

use crate::cpu::GENERATOR_ROLE;
use crate::histogram::Histogram;
use crate::measurement::{Interval, Measurement, Name, Series};
use crate::scenario::steady::STEADY_SERIES;
use anyhow::{Result, ensure};
use comfy_table::{CellAlignment, Table, presets::NOTHING};
use serde::Serialize;
use std::{collections::BTreeMap, fmt, ops::Range};

pub const LATENCY_LIMIT_MS: f64 = 25.0;
const LATENCY_HEADERS: [&str; 5] = ["mean ms", "p50 ms", "p99 ms", "p99.9 ms", "max ms"];

fn round_value(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

#[derive(Serialize)]
pub struct Latencies {
    mean_ms: f64,
    p50_ms: f64,
    pub p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl Latencies {
    fn new(histogram: &Histogram) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(|rank| histogram.get_percentile_ms(rank));
        Self { mean_ms: histogram.get_mean_ms(), p50_ms, p99_ms, p999_ms, max_ms }
    }

    fn format_cells(&self) -> [String; 5] {
        [self.mean_ms, self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms].map(|value_ms| match value_ms {
            f64::INFINITY => "failed".into(),
            100.0.. => format!("{value_ms:.0}"),
            10.0.. => format!("{value_ms:.1}"),
            0.0.. => format!("{value_ms:.2}"),
            _ => "-".into(),
        })
    }
}

#[derive(Serialize)]
pub struct Summary {
    pub commits_per_second: f64,
    failure_count: u64,
    #[serde(flatten)]
    pub latencies: Latencies,
}

fn merge_seconds(series: &Series, seconds: Range<u32>) -> Interval {
    let mut total = Interval::default();
    series.seconds.range(seconds).for_each(|(_, interval)| total.merge_from(interval));
    total
}

impl Summary {
    fn new(series: &Series, seconds: Range<u32>) -> Self {
        let total = merge_seconds(series, seconds.clone());
        Self {
            commits_per_second: round_value(total.commit_count as f64 / seconds.len() as f64),
            failure_count: total.latencies.get_failure_count(),
            latencies: Latencies::new(&total.latencies),
        }
    }
}

struct Phase {
    label: String,
    seconds: Range<u32>,
}

#[derive(Serialize)]
struct SeriesReport {
    #[serde(flatten)]
    total: Summary,
    attempts_per_commit: f64,
    retries: BTreeMap<String, u64>,
    failures: BTreeMap<String, u64>,
    /// The figures of each of the report's phases.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    phases: Vec<Summary>,
    timeline: Vec<Summary>,
}

impl SeriesReport {
    fn new(series: &Series, end: u32, phases: &[Phase]) -> Self {
        let success_count = merge_seconds(series, 0..end).latencies.get_success_count();
        let retry_count: u64 = series.retry_counts.values().sum();
        Self {
            total: Summary::new(series, 0..end),
            attempts_per_commit: round_value((success_count + retry_count) as f64 / success_count as f64),
            retries: series.retry_counts.clone(),
            failures: series.failure_counts.clone(),
            phases: phases.iter().map(|phase| Summary::new(series, phase.seconds.clone())).collect(),
            timeline: (0..end).map(|second| Summary::new(series, second..second + 1)).collect(),
        }
    }
}

#[derive(Default, Serialize)]
struct RoleUsage {
    cores: f64,
    resident_mib: u64,
}

#[derive(Serialize)]
pub struct Report {
    offered_rate: Option<u64>,
    connections: usize,
    seconds: u32,
    /// Whether the p99 of the steady load is at most `LATENCY_LIMIT_MS`.
    pub p99_within_limit: bool,
    /// The CPU time of all sampled servers, divided by the commits of all series.
    server_cpu_us_per_commit: Option<f64>,
    processes: BTreeMap<String, RoleUsage>,
    durations: BTreeMap<Name, Latencies>,
    counters: BTreeMap<Name, u64>,
    series: BTreeMap<Name, SeriesReport>,
    #[serde(skip)]
    shows_timeline: bool,
    #[serde(skip)]
    phases: Vec<Phase>,
}

impl Report {
    /// If the run had a fault or a burst, the phases are the seconds before, during and after it.
    pub fn new(measurement: &Measurement) -> Self {
        let phases = measurement.event_seconds.iter().flat_map(|event| {
            [("before", 0..event.start), ("during", event.clone()), ("after", event.end..measurement.duration_seconds)]
        });
        let phases = phases.map(|(position, seconds)| Phase { label: format!("{position} the event"), seconds });
        Self::with_phases(measurement, phases.collect())
    }

    /// Like `new`, but divides the run at the seconds in `phase_starts`, unless that is empty.
    pub fn with_phase_starts(measurement: &Measurement, phase_starts: &[u32]) -> Result<Self> {
        if phase_starts.is_empty() {
            return Ok(Self::new(measurement));
        }
        let end = measurement.duration_seconds;
        let bounds = [&[0], phase_starts, &[end]].concat();
        ensure!(
            bounds.is_sorted_by(|earlier, later| earlier < later),
            "--phase-starts {phase_starts:?} must be increasing, above 0 and below the run's {end} seconds"
        );
        let build_phase =
            |pair: &[u32]| Phase { label: format!("{} to {} s", pair[0], pair[1]), seconds: pair[0]..pair[1] };
        Ok(Self::with_phases(measurement, bounds.windows(2).map(build_phase).collect()))
    }

    fn with_phases(measurement: &Measurement, phases: Vec<Phase>) -> Self {
        let end = measurement.duration_seconds;
        let series = BTreeMap::from_iter(
            measurement.series.iter().map(|(name, series)| (name.clone(), SeriesReport::new(series, end, &phases))),
        );
        let mut processes = BTreeMap::<String, RoleUsage>::new();
        for process in &measurement.processes {
            let usage = processes.entry(process.role.clone()).or_default();
            usage.cores = round_value(usage.cores + process.cpu_seconds / f64::from(measurement.duration_seconds));
            usage.resident_mib += process.resident_mib;
        }
        let servers = processes.iter().filter(|(role, _)| *role != GENERATOR_ROLE);
        let server_cores = servers.map(|(_, usage)| usage.cores).reduce(|total, cores| total + cores);
        let commit_rate: f64 = series.values().map(|series| series.total.commits_per_second).sum();
        let durations = measurement.durations.iter().map(|(name, histogram)| (name.clone(), Latencies::new(histogram)));
        Self {
            offered_rate: measurement.offered_rate,
            connections: measurement.connection_count,
            seconds: measurement.duration_seconds,
            p99_within_limit: series
                .get(STEADY_SERIES)
                .is_some_and(|steady| steady.total.latencies.p99_ms <= LATENCY_LIMIT_MS),
            server_cpu_us_per_commit: server_cores.map(|cores| (cores * 1e6 / commit_rate).round()),
            processes,
            durations: durations.collect(),
            counters: measurement.counters.clone(),
            series,
            shows_timeline: measurement.shows_timeline,
            phases,
        }
    }

    pub fn get_steady_summary(&self) -> Option<&Summary> {
        self.series.get(STEADY_SERIES).map(|steady| &steady.total)
    }
}

fn format_table(headers: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(NOTHING).set_header(headers.iter().chain(&LATENCY_HEADERS)).add_rows(rows);
    table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}

/// Formats one row of throughput and latency per labelled summary.
pub fn format_series_table<'a>(title: &str, rows: impl IntoIterator<Item = (impl ToString, &'a Summary)>) -> String {
    let rows = rows.into_iter().map(|(label, summary)| {
        let cells =
            [label.to_string(), format!("{:.0}", summary.commits_per_second), summary.failure_count.to_string()];
        cells.into_iter().chain(summary.latencies.format_cells()).collect()
    });
    format_table(&[title, "commits/s", "failed"], rows)
}

fn format_counts(counts: &BTreeMap<impl fmt::Display, u64>) -> String {
    Vec::from_iter(counts.iter().map(|(name, count)| format!("{name}={count}"))).join(" ")
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        for (name, series) in &self.series {
            if self.shows_timeline {
                let title = format!("{name}: second");
                writeln!(output, "{}\n", format_series_table(&title, series.timeline.iter().enumerate()))?;
            }
            if !self.phases.is_empty() {
                let labels = self.phases.iter().map(|phase| &phase.label);
                writeln!(output, "{}\n", format_series_table(name, labels.zip(&series.phases)))?;
            }
        }
        let totals = self.series.iter().map(|(name, series)| (name, &series.total));
        writeln!(output, "{}\n", format_series_table("series", totals))?;
        let durations = self
            .durations
            .iter()
            .map(|(name, latencies)| std::iter::once(name.to_string()).chain(latencies.format_cells()).collect());
        writeln!(output, "{}\n", format_table(&["duration"], durations))?;

        let load = self.offered_rate.map_or("closed loop".into(), |rate| format!("{rate} arrivals/s"));
        writeln!(output, "Steady load: {load} on {} connections for {} s", self.connections, self.seconds)?;
        for (name, series) in &self.series {
            if !series.retries.is_empty() {
                let (attempts, retries) = (series.attempts_per_commit, format_counts(&series.retries));
                writeln!(output, "Retries of {name}: {retries} ({attempts} attempts per commit)")?;
            }
            if !series.failures.is_empty() {
                writeln!(output, "Failures of {name}: {}", format_counts(&series.failures))?;
            }
        }
        if !self.counters.is_empty() {
            writeln!(output, "Counters: {}", format_counts(&self.counters))?;
        }
        let usages = self
            .processes
            .iter()
            .map(|(role, RoleUsage { cores, resident_mib })| format!("{role} {cores:.2} cores and {resident_mib} MiB"));
        writeln!(output, "Usage: {}", Vec::from_iter(usages).join(", "))?;
        if let Some(cpu_us) = self.server_cpu_us_per_commit {
            writeln!(output, "Server CPU per commit: {cpu_us} us")?;
        }
        Ok(())
    }
}
