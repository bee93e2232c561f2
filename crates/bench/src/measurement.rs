//! The raw figures of a run. Those of concurrent threads and generators add up without loss.

use crate::cpu::ProcessUsage;
use crate::histogram::{Histogram, add_counts};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

const FORMAT_VERSION: u32 = 1;

pub type Name = Cow<'static, str>;

#[derive(Default, Serialize, Deserialize)]
pub struct Interval {
    /// The latencies of the operations that were scheduled in the interval.
    pub latencies: Histogram,
    /// The number of operations that were acknowledged in the interval.
    pub commit_count: u64,
}

impl Interval {
    pub fn merge_from(&mut self, other: &Self) {
        self.latencies.merge_from(&other.latencies);
        self.commit_count += other.commit_count;
    }
}

/// The figures of one kind of client.
#[derive(Default, Serialize, Deserialize)]
pub struct Series {
    pub seconds: BTreeMap<u32, Interval>,
    pub retry_counts: BTreeMap<String, u64>,
    pub failure_counts: BTreeMap<String, u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Measurement {
    pub(crate) duration_seconds: u32,
    pub(crate) event_seconds: Option<Range<u32>>,
    pub(crate) offered_rate: Option<u64>,
    pub(crate) connection_count: usize,
    pub(crate) shows_timeline: bool,
    pub(crate) series: BTreeMap<Name, Series>,
    pub(crate) durations: BTreeMap<Name, Histogram>,
    pub(crate) counters: BTreeMap<Name, u64>,
    pub(crate) processes: Vec<ProcessUsage>,
}

#[derive(Serialize, Deserialize)]
struct HistogramFile<T> {
    version: u32,
    measurement: T,
}

impl Measurement {
    /// Adds the figures of a generator that ran at the same time. A process that both sampled counts once.
    pub fn merge_from(&mut self, other: Self) {
        self.duration_seconds = self.duration_seconds.max(other.duration_seconds);
        self.event_seconds = self.event_seconds.take().or(other.event_seconds);
        self.offered_rate = self.offered_rate.into_iter().chain(other.offered_rate).reduce(u64::saturating_add);
        self.connection_count += other.connection_count;
        self.shows_timeline |= other.shows_timeline;
        for (name, series) in other.series {
            let total = self.series.entry(name).or_default();
            for (second, interval) in &series.seconds {
                total.seconds.entry(*second).or_default().merge_from(interval);
            }
            add_counts(&mut total.retry_counts, &series.retry_counts);
            add_counts(&mut total.failure_counts, &series.failure_counts);
        }
        for (name, histogram) in other.durations {
            self.durations.entry(name).or_default().merge_from(&histogram);
        }
        add_counts(&mut self.counters, &other.counters);
        for process in other.processes {
            if !self.processes.iter().any(|known| (&known.host, known.pid) == (&process.host, process.pid)) {
                self.processes.push(process);
            }
        }
    }

    pub(crate) fn write_file(&self, path: &Path) -> Result<()> {
        let bytes = serde_json::to_vec(&HistogramFile { version: FORMAT_VERSION, measurement: self })?;
        std::fs::write(path, bytes).with_context(|| format!("cannot write the histogram file {path:?}"))
    }

    pub(crate) fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let mut total = Self::default();
        for path in paths {
            let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
            let file = serde_json::from_str(text.trim_start_matches('\u{feff}'));
            let HistogramFile::<Self> { version, measurement } =
                file.with_context(|| format!("{path:?} is not the output of --histogram-file"))?;
            ensure!(version == FORMAT_VERSION, "{path:?} has format version {version}, expected {FORMAT_VERSION}");
            let (actual, expected) = (measurement.duration_seconds, total.duration_seconds);
            ensure!(expected == 0 || actual == expected, "{path:?} covers {actual} s, the other files {expected} s");
            total.merge_from(measurement);
        }
        Ok(total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn fuzz_histogram_files() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut measurement = Measurement { duration_seconds: 2, event_seconds: Some(0..1), ..Measurement::default() };
        let series = measurement.series.entry("steady".into()).or_default();
        series.seconds.entry(1).or_default().latencies.record_latency(Duration::from_millis(5));
        series.retry_counts.insert("112".into(), 3);
        measurement.write_file(file.path()).unwrap();
        hearthdb_fuzz::run_target([std::fs::read(file.path()).unwrap()], |contents| {
            hearthdb_fuzz::replace_file(file.path(), contents);
            Measurement::merge_files(&[file.path().to_owned()]).is_ok()
        });
    }
}
