//! Gives each busy store worker of a local cluster a CPU on which no other thread of the cluster runs.
//!
//! Those workers limit the cluster's rate, and the kernel would otherwise wake log and job threads on their CPUs. Only the
//! launcher knows the threads of all nodes. See `journal/performance/thread-placement.md`.
//!
//! # Invariants
//! - Nothing is pinned unless the cluster has more CPUs than workers and no CPU quota, and every thread has the launcher's
//!   affinity. So it does not replace an operator's assignment.
//! - Pinning ends once a pinned worker has little load, workers wait for a CPU, or the other threads lack CPU time.

use hearthdb_protocol::topology::NodeRole;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

/// Also bounds the time for which a thread that a pinned worker has started shares its CPU.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The same while no store is busy, so that an idle cluster stays idle.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_PINNING_RUN_SHARE: f64 = 0.7;
const MIN_PINNED_RUN_SHARE: f64 = 0.5;
/// A pinned worker that waits for its CPU for this share of the time competes with another program.
const MAX_STORE_WAIT_SHARE: f64 = 0.1;
/// The limit for the mean of the fronts' workers, each of which at times shares its CPU with a checkpoint.
const MAX_FRONT_WAIT_SHARE: f64 = 0.15;
/// The limit for the sum of the waits of all other threads.
const MAX_OTHER_WAIT_SHARE: f64 = 2.0;
/// After each contention, the delay of the next attempt doubles within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ThreadKind {
    StoreWorker,
    FrontWorker,
    /// Includes the workers of the catalog, which have almost no load.
    Other,
}

/// The shares of an interval in which a thread ran, and waited for a CPU.
#[derive(Clone, Copy)]
struct ThreadLoad {
    id: i32,
    kind: ThreadKind,
    run_share: f64,
    wait_share: f64,
}

/// Decides which threads are pinned. Performs no I/O.
#[derive(Default)]
struct PinningPolicy {
    pinned_ids: Vec<i32>,
    retry_delay: Duration,
    retry_time: Option<Instant>,
}

impl PinningPolicy {
    fn suspend_pinning(&mut self, now: Instant) {
        self.retry_delay = (self.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.retry_time = Some(now + self.retry_delay);
        self.pinned_ids.clear();
    }

    fn update_pinned_ids(&mut self, loads: &[ThreadLoad], cpu_count: usize, now: Instant) {
        let list_waits = |kind| loads.iter().filter(move |load| load.kind == kind).map(|load| load.wait_share);
        let front_count = list_waits(ThreadKind::FrontWorker).count();
        let is_contended = list_waits(ThreadKind::StoreWorker).count() + front_count >= cpu_count
            || list_waits(ThreadKind::StoreWorker).any(|share| share > MAX_STORE_WAIT_SHARE)
            || list_waits(ThreadKind::FrontWorker).sum::<f64>() > MAX_FRONT_WAIT_SHARE * front_count as f64
            || list_waits(ThreadKind::Other).sum::<f64>() > MAX_OTHER_WAIT_SHARE;
        if self.pinned_ids.is_empty() {
            if is_contended || self.retry_time.is_some_and(|time| now < time) {
                return;
            }
        } else if is_contended {
            return self.suspend_pinning(now);
        } else {
            self.retry_delay = self.retry_delay * 3 / 4;
        }
        let is_busy = |load: &ThreadLoad| {
            let is_pinned = self.pinned_ids.contains(&load.id);
            load.kind == ThreadKind::StoreWorker
                && load.run_share >= if is_pinned { MIN_PINNED_RUN_SHARE } else { MIN_PINNING_RUN_SHARE }
        };
        self.pinned_ids = loads.iter().filter(|load| is_busy(load)).map(|load| load.id).collect();
    }
}

/// The total times for which a thread has run, and has waited for a CPU.
struct ThreadTimes {
    kind: ThreadKind,
    run_time: Duration,
    wait_time: Duration,
}

/// Returns `None` if the thread has exited, or the kernel keeps no statistics.
fn read_thread_times(id: i32, role: NodeRole) -> Option<ThreadTimes> {
    let is_worker = fs::read_to_string(format!("/proc/{id}/task/{id}/comm")).ok()?.starts_with("worker-");
    let kind = match role {
        NodeRole::Store if is_worker => ThreadKind::StoreWorker,
        NodeRole::Front if is_worker => ThreadKind::FrontWorker,
        _ => ThreadKind::Other,
    };
    let text = fs::read_to_string(format!("/proc/{id}/task/{id}/schedstat")).ok()?;
    let mut times = text.split(' ').map(|field| field.parse().ok().map(Duration::from_nanos));
    Some(ThreadTimes { kind, run_time: times.next()??, wait_time: times.next()?? })
}

fn list_thread_ids(pid: u32) -> impl Iterator<Item = i32> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Returns the fields of the `stat` file at `path` that follow the name, so that index 0 is the state.
fn read_stat_fields(path: String) -> Vec<u64> {
    let text = fs::read_to_string(path).unwrap_or_default();
    let fields = text.rsplit_once(") ").map_or("", |(_, fields)| fields).split(' ');
    fields.map(|field| field.parse().unwrap_or(0)).collect()
}

fn read_last_cpu(id: i32) -> Option<usize> {
    read_stat_fields(format!("/proc/{id}/task/{id}/stat")).get(36).map(|cpu| *cpu as usize)
}

fn read_process_cpu_time(pid: u32) -> Duration {
    let tick_count: u64 = read_stat_fields(format!("/proc/{pid}/stat")).iter().skip(11).take(2).sum();
    Duration::from_secs_f64(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}

pub struct WorkerPinning {
    cpus: CpuSet,
    policy: PinningPolicy,
    /// The CPU of each pinned thread.
    pinned_cpus: BTreeMap<i32, usize>,
    /// Whether `pinned_cpus` had an entry before the last update.
    was_pinned: bool,
    processes: Vec<(u32, NodeRole)>,
    sample_time: Instant,
    store_cpu_times: BTreeMap<u32, Duration>,
    /// Empty while no store is busy.
    thread_times: BTreeMap<i32, ThreadTimes>,
}

impl WorkerPinning {
    /// Returns `None` under a CPU quota, with which the launcher's CPUs are certainly shared.
    pub fn new() -> Option<Self> {
        let cpus = sched_getaffinity(None).ok()?;
        (std::thread::available_parallelism().ok()?.get() >= cpus.count() as usize).then(|| Self {
            cpus,
            policy: PinningPolicy::default(),
            pinned_cpus: BTreeMap::new(),
            was_pinned: false,
            processes: Vec::new(),
            sample_time: Instant::now(),
            store_cpu_times: BTreeMap::new(),
            thread_times: BTreeMap::new(),
        })
    }

    /// `processes` has the id and the role of each running node. Returns the delay of the next call.
    pub fn update_affinities(&mut self, processes: &[(u32, NodeRole)]) -> Duration {
        let now = Instant::now();
        let interval = now - std::mem::replace(&mut self.sample_time, now);
        // A thread that started during the last change may have inherited the old affinity, so that change is repeated.
        let has_changed_affinities =
            std::mem::replace(&mut self.was_pinned, !self.pinned_cpus.is_empty()) || self.was_pinned;
        if !self.sample_stores(processes, interval) && !has_changed_affinities {
            self.thread_times.clear();
            return IDLE_SAMPLE_INTERVAL;
        }
        let loads = self.sample_threads(processes, interval);
        self.policy.update_pinned_ids(&loads, self.cpus.count() as usize, now);
        // A starting node derives settings from its affinity.
        if std::mem::replace(&mut self.processes, processes.to_vec()) != processes {
            self.policy.suspend_pinning(now);
        }
        if !has_changed_affinities {
            let has_other_affinity =
                |id: &i32| sched_getaffinity(Pid::from_raw(*id)).is_ok_and(|cpus| cpus != self.cpus);
            if self.policy.pinned_ids.is_empty() || self.thread_times.keys().any(has_other_affinity) {
                self.policy.pinned_ids.clear();
                return SAMPLE_INTERVAL;
            }
        }
        let shared_cpus = self.assign_cpus();
        for &id in self.thread_times.keys() {
            let affinity = self.pinned_cpus.get(&id).map_or(shared_cpus, |cpu| {
                let mut own_cpu = CpuSet::new();
                own_cpu.set(*cpu);
                own_cpu
            });
            // The thread may have exited.
            let _ = sched_setaffinity(Pid::from_raw(id), &affinity);
        }
        SAMPLE_INTERVAL
    }

    /// Returns whether a store has used enough CPU time in `interval` to have a busy worker.
    fn sample_stores(&mut self, processes: &[(u32, NodeRole)], interval: Duration) -> bool {
        let stores = processes.iter().filter(|(_, role)| *role == NodeRole::Store);
        let times = stores.map(|&(pid, _)| (pid, read_process_cpu_time(pid))).collect();
        let previous_times = std::mem::replace(&mut self.store_cpu_times, times);
        let min_time = interval.mul_f64(MIN_PINNING_RUN_SHARE);
        self.store_cpu_times
            .iter()
            .any(|(pid, time)| previous_times.get(pid).is_some_and(|old| *time >= *old + min_time))
    }

    /// A new thread has no load.
    fn sample_threads(&mut self, processes: &[(u32, NodeRole)], interval: Duration) -> Vec<ThreadLoad> {
        let threads = processes.iter().flat_map(|&(pid, role)| list_thread_ids(pid).map(move |id| (id, role)));
        let times = threads.filter_map(|(id, role)| Some((id, read_thread_times(id, role)?))).collect();
        let previous_times = std::mem::replace(&mut self.thread_times, times);
        let compute_load = |(&id, times): (&i32, &ThreadTimes)| {
            let previous = previous_times.get(&id).unwrap_or(times);
            let run_share = times.run_time.saturating_sub(previous.run_time).div_duration_f64(interval);
            let wait_share = times.wait_time.saturating_sub(previous.wait_time).div_duration_f64(interval);
            ThreadLoad { id, kind: times.kind, run_share, wait_share }
        };
        self.thread_times.iter().map(compute_load).collect()
    }

    /// Updates `pinned_cpus`, and returns the other CPUs. A worker keeps the CPU that the kernel has chosen if it can,
    /// because other programs are least likely to use that one.
    fn assign_cpus(&mut self) -> CpuSet {
        let mut shared_cpus = self.cpus;
        self.pinned_cpus.retain(|id, _| self.policy.pinned_ids.contains(id));
        self.pinned_cpus.values().for_each(|cpu| shared_cpus.unset(*cpu));
        for &id in &self.policy.pinned_ids {
            self.pinned_cpus.entry(id).or_insert_with(|| {
                let mut candidates = read_last_cpu(id).into_iter().chain(0..CpuSet::MAX_CPU);
                let cpu = candidates.find(|cpu| *cpu < CpuSet::MAX_CPU && shared_cpus.is_set(*cpu));
                cpu.inspect(|cpu| shared_cpus.unset(*cpu)).expect("there are more CPUs than workers")
            });
        }
        shared_cpus
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CPU_COUNT: usize = 4;

    /// Returns the loads of the store workers 0 and 1, a front's worker and another thread.
    fn build_loads(run_shares: [f64; 2], wait_shares: [f64; 4]) -> Vec<ThreadLoad> {
        let kinds = [ThreadKind::StoreWorker, ThreadKind::StoreWorker, ThreadKind::FrontWorker, ThreadKind::Other];
        let build_load = |index: usize| {
            let run_share = run_shares.get(index).copied().unwrap_or(1.0);
            ThreadLoad { id: index as i32, kind: kinds[index], run_share, wait_share: wait_shares[index] }
        };
        (0..kinds.len()).map(build_load).collect()
    }

    #[test]
    fn pin_store_workers_only_while_they_are_busy() {
        let mut policy = PinningPolicy::default();
        for (run_shares, expected_ids) in
            [([0.6, 0.1], &[][..]), ([0.8, 0.6], &[0]), ([0.6, 0.9], &[0, 1]), ([0.4, 0.6], &[1]), ([0.0, 0.0], &[])]
        {
            policy.update_pinned_ids(&build_loads(run_shares, [0.0; 4]), CPU_COUNT, Instant::now());
            assert_eq!(policy.pinned_ids, expected_ids, "run_shares={run_shares:?}");
        }
    }

    #[test]
    fn pin_nothing_without_a_spare_cpu_or_while_threads_wait() {
        for (cpu_count, wait_shares) in [
            (3, [0.0; 4]),
            (CPU_COUNT, [0.0, 0.2, 0.0, 0.0]),
            (CPU_COUNT, [0.0, 0.0, 0.2, 0.0]),
            (CPU_COUNT, [0.0, 0.0, 0.0, 2.5]),
        ] {
            for pinned_ids in [vec![], vec![0, 1]] {
                let mut policy = PinningPolicy { pinned_ids, ..PinningPolicy::default() };
                policy.update_pinned_ids(&build_loads([0.8; 2], wait_shares), cpu_count, Instant::now());
                assert!(policy.pinned_ids.is_empty(), "cpu_count={cpu_count} wait_shares={wait_shares:?}");
            }
        }
    }

    #[test]
    fn assign_distinct_cpus_starting_with_the_one_of_the_worker() {
        let run_worker = || {
            let (id, mut affinity) = (rustix::thread::gettid().as_raw_nonzero().get(), CpuSet::new());
            let cpu = rustix::thread::sched_getcpu();
            affinity.set(cpu);
            sched_setaffinity(None, &affinity).unwrap();
            let kinds = [NodeRole::Store, NodeRole::Catalog].map(|role| read_thread_times(id, role).unwrap().kind);
            assert_eq!(kinds, [ThreadKind::StoreWorker, ThreadKind::Other]);

            let mut pinning = WorkerPinning::new().unwrap();
            let [second_cpu, third_cpu] = if cpu < 2 { [2, 3] } else { [0, 1] };
            pinning.cpus.set(second_cpu);
            pinning.cpus.set(third_cpu);
            pinning.policy.pinned_ids = vec![id, i32::MAX];
            let shared_cpus = pinning.assign_cpus();
            assert_eq!(pinning.pinned_cpus, BTreeMap::from([(id, cpu), (i32::MAX, second_cpu)]));
            assert!(shared_cpus.count() == 1 && shared_cpus.is_set(third_cpu));
            pinning.policy.pinned_ids.clear();
            assert!(pinning.assign_cpus() == pinning.cpus);
        };
        std::thread::Builder::new().name("worker-0".to_owned()).spawn(run_worker).unwrap().join().unwrap();
    }

    #[test]
    fn retry_rarely_if_only_pinned_workers_wait() {
        let (mut policy, start_time) = (PinningPolicy::default(), Instant::now());
        let is_pinned_after = |second: &u64| {
            let wait_share = if policy.pinned_ids.is_empty() { 0.0 } else { 0.5 };
            let loads = build_loads([0.8; 2], [wait_share, 0.0, 0.0, 0.0]);
            policy.update_pinned_ids(&loads, CPU_COUNT, start_time + Duration::from_secs(*second));
            !policy.pinned_ids.is_empty()
        };
        assert_eq!(Vec::from_iter((0..200).filter(is_pinned_after)), [0, 2, 5, 10, 19, 36, 69, 134, 199]);
    }
}
