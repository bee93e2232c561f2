//! Reads the CPU time and the memory of processes from `/proc`.

use serde::{Deserialize, Serialize};

pub const GENERATOR_ROLE: &str = "generator";

#[derive(Serialize, Deserialize)]
pub struct ProcessUsage {
    pub host: String,
    pub pid: u32,
    pub role: String,
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub resident_mib: u64,
}

/// Returns `None` if the process does not exist.
pub fn sample_process(pid: u32, role: &str) -> Option<ProcessUsage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc(5) numbers the fields from 1. The second is the command name in parentheses, which may contain spaces.
    let get_field = |number: usize| stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse::<u64>().ok();
    let (user_ticks, system_ticks, resident_pages) = (get_field(14)?, get_field(15)?, get_field(24)?);
    Some(ProcessUsage {
        host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
        pid,
        role: role.into(),
        cpu_seconds: (user_ticks + system_ticks) as f64 / rustix::param::clock_ticks_per_second() as f64,
        resident_mib: (resident_pages * rustix::param::page_size() as u64) >> 20,
    })
}

/// Converts the samples `after` to the usage since `before`. A process that exited in between is omitted.
pub fn subtract_samples(mut after: Vec<ProcessUsage>, before: &[ProcessUsage]) -> Vec<ProcessUsage> {
    for process in &mut after {
        let earlier = before.iter().find(|earlier| earlier.pid == process.pid);
        process.cpu_seconds -= earlier.map_or(0.0, |earlier| earlier.cpu_seconds);
    }
    after
}
