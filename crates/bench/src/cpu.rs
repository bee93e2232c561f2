//! Reads the CPU time and the memory of processes from `/proc`, and their CPU affinity.

use rustix::thread::{CpuSet, Pid, sched_getaffinity};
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

/// Returns whether there are `servers`, given by pid and role, and none may run on a CPU of this process.
pub fn has_separate_cpus(servers: &[(u32, String)]) -> bool {
    let Ok(own_cpus) = sched_getaffinity(None) else { return false };
    let is_separate = |cpus: CpuSet| !(0..CpuSet::MAX_CPU).any(|cpu| cpus.is_set(cpu) && own_cpus.is_set(cpu));
    !servers.is_empty()
        && servers.iter().all(|(pid, _)| sched_getaffinity(Pid::from_raw(*pid as i32)).is_ok_and(is_separate))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::sched_setaffinity;

    #[test]
    fn detect_servers_on_other_cpus() {
        let allowed_cpus = sched_getaffinity(None).unwrap();
        let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|cpu| allowed_cpus.is_set(*cpu)));
        let pin_thread = |cpu| {
            let mut set = CpuSet::new();
            set.set(cpu);
            sched_setaffinity(None, &set).unwrap();
        };
        // A child inherits the affinity of the thread that starts it.
        pin_thread(cpus[0]);
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        let servers = [(child.id(), String::new())];
        let is_separate_on_same_cpu = has_separate_cpus(&servers);
        pin_thread(cpus[cpus.len() - 1]);
        let results = [is_separate_on_same_cpu, has_separate_cpus(&servers), has_separate_cpus(&[])];
        child.kill().and_then(|()| child.wait()).unwrap();
        sched_setaffinity(None, &allowed_cpus).unwrap();
        assert_eq!(results, [false, cpus.len() > 1, false]);
    }
}
