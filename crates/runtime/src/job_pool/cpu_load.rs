//! Tells whether the process's CPUs have time left for threads of the idle scheduling class.
//!
//! Such a thread yields its CPU the moment that a worker wakes, and the kernel places the worker as if that CPU were
//! free. A nice value achieves neither. But on saturated CPUs the thread would hardly run at all.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const MIN_SPARE_PERCENT: u64 = 25;

static HAS_SPARE_TIME: AtomicBool = AtomicBool::new(false);

/// The first call starts the sampling. Returns false until there are two samples, and if `/proc/stat` is unreadable.
pub fn has_spare_cpu_time() -> bool {
    static SAMPLER: LazyLock<()> = LazyLock::new(|| {
        if let Err(error) = std::thread::Builder::new().name("cpu-load".to_owned()).spawn(sample_load) {
            tracing::warn!(%error, "cannot start the thread that samples the CPU load");
        }
    });
    LazyLock::force(&SAMPLER);
    HAS_SPARE_TIME.load(Ordering::Relaxed)
}

fn sample_load() {
    let mut previous: Option<(u64, u64)> = None;
    loop {
        let ticks = std::fs::read_to_string("/proc/stat").ok().zip(rustix::thread::sched_getaffinity(None).ok());
        let ticks =
            ticks.map(|(text, cpus)| sum_ticks(&text, |cpu| cpu < rustix::thread::CpuSet::MAX_CPU && cpus.is_set(cpu)));
        let has_spare_time = previous.zip(ticks).is_some_and(|((old_spare, old_total), (spare, total))| {
            100 * spare.saturating_sub(old_spare) > MIN_SPARE_PERCENT * total.saturating_sub(old_total)
        });
        HAS_SPARE_TIME.store(has_spare_time, Ordering::Relaxed);
        previous = ticks;
        std::thread::sleep(SAMPLE_INTERVAL);
    }
}

/// Returns the spare and the total clock ticks of the selected CPUs. Query threads are niced, so their time is spare.
fn sum_ticks(stat_text: &str, is_selected: impl Fn(usize) -> bool) -> (u64, u64) {
    let parse_line = |line: &str| {
        let (cpu, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        let ticks: Vec<u64> = fields.split_whitespace().map_while(|field| field.parse().ok()).collect();
        let &[user, nice, system, idle, iowait, irq, softirq, ..] = &ticks[..] else { return None };
        let spare = nice + idle + iowait;
        is_selected(cpu.parse().ok()?).then_some((spare, spare + user + system + irq + softirq))
    };
    stat_text.lines().filter_map(parse_line).fold((0, 0), |sum, ticks| (sum.0 + ticks.0, sum.1 + ticks.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_niced_and_idle_time_of_the_selected_cpus() {
        let text =
            "cpu  999 999 999 999 999 999 999 0\ncpu0 50 1 5 10 100 2 3 7 0 0\ncpu1 9 9 9 9 9 9 9 9\ncpu2 1\nctxt 5\n";
        assert_eq!(sum_ticks(text, |cpu| cpu != 1), (111, 171));
    }
}
