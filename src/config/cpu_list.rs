//! CPU lists in the syntax of `taskset`, such as `0-3,8`.

use anyhow::{Context, ensure};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};
use std::str::FromStr;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CpuList {
    text: String,
    cpus: Box<CpuSet>,
}

impl CpuList {
    /// Restricts the calling thread, and the threads and processes that it starts later, to these CPUs.
    pub fn set_affinity(&self) -> anyhow::Result<()> {
        sched_setaffinity(None, &self.cpus).with_context(|| format!("none of the CPUs {} is available", self.text))
    }
}

impl FromStr for CpuList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut cpus = Box::new(CpuSet::new());
        for part in text.split(',') {
            let range = parse_range(part)?;
            ensure!(usize::from(*range.end()) < CpuSet::MAX_CPU, "CPU numbers must be below {}", CpuSet::MAX_CPU);
            range.for_each(|cpu| cpus.set(cpu.into()));
        }
        Ok(Self { text: text.to_owned(), cpus })
    }
}

impl TryFrom<String> for CpuList {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl From<CpuList> for String {
    fn from(list: CpuList) -> Self {
        list.text
    }
}

/// Parses `MIN-MAX`, or a single number.
pub fn parse_range(text: &str) -> anyhow::Result<std::ops::RangeInclusive<u16>> {
    let (start, end) = text.split_once('-').unwrap_or((text, text));
    match (start.trim().parse(), end.trim().parse()) {
        (Ok(start), Ok(end)) if start <= end => Ok(start..=end),
        _ => anyhow::bail!("expected a number or an ascending range MIN-MAX, found {text:?}"),
    }
}
