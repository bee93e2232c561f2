//! Reads the limits of the process's control group, and lowers the defaults of a front's memory and of job threads.

use super::NodeConfig;
use std::num::NonZeroU16;
use std::path::Path;
use toml::Table;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";
/// For each of a front's pools of requests, large replies and small replies.
const FRONT_POOL_DIVISOR: usize = 8;
/// Holds the largest message of a client.
const MIN_FRONT_POOL_BYTES: usize = 64 << 20;

#[derive(Debug, Default, PartialEq)]
pub struct ContainerLimits {
    pub memory_bytes: Option<usize>,
    /// The CPU quota, in thousandths of a CPU.
    pub cpu_millis: Option<usize>,
}

impl ContainerLimits {
    pub fn read_from_kernel() -> Self {
        Self::read_files(&std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default(), Path::new(CGROUP_ROOT))
    }

    /// Takes the lowest limit of the process's groups and their ancestors, in both versions of cgroups. In a container
    /// without its own cgroup namespace, only the last ancestor exists below `root`.
    fn read_files(memberships: &str, root: &Path) -> Self {
        let mut limits = Self::default();
        for (controllers, group) in memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
            for directory in Path::new(group).ancestors().map(|ancestor| root.join(controllers).join(ancestor)) {
                let read_text = |name| std::fs::read_to_string(directory.join(name)).unwrap_or_default();
                // No limit is "max", -1, or in version 1 almost `i64::MAX`.
                let parse_number = |text: &str| text.trim().parse().ok().filter(|number| (1..1 << 62).contains(number));
                let memory_limits = ["memory.max", "memory.high", "memory.limit_in_bytes"].map(read_text);
                let memory_limits = memory_limits.iter().filter_map(|text| parse_number(text));
                limits.memory_bytes = memory_limits.chain(limits.memory_bytes).min();
                let quota_text = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"].map(read_text).join(" ");
                let mut numbers = quota_text.split_whitespace().map(parse_number);
                let quota = numbers.next().flatten().zip(numbers.next().flatten());
                let cpu_millis = quota.map(|(quota_us, period_us)| quota_us.saturating_mul(1000) / period_us);
                limits.cpu_millis = cpu_millis.into_iter().chain(limits.cpu_millis).min();
            }
        }
        limits
    }

    /// Changes only the keys of `config` that `table`, from which it was read, does not set.
    pub fn lower_defaults(&self, config: &mut NodeConfig, table: &Table) {
        let is_default = |section: &str, key: &str| table.get(section).and_then(|keys| keys.get(key)).is_none();
        if let Some(limit_bytes) = self.memory_bytes {
            let pool_bytes = (limit_bytes / FRONT_POOL_DIVISOR).max(MIN_FRONT_POOL_BYTES);
            let thread_count = config.threads.unwrap_or_else(crate::node::get_cpu_count);
            let NodeConfig { front, runtime, .. } = config;
            for (section, key, value, max_value) in [
                ("front", "max_request_memory_bytes", &mut front.max_request_memory_bytes, pool_bytes),
                ("front", "max_reply_memory_bytes", &mut front.max_reply_memory_bytes, pool_bytes),
                (
                    "runtime",
                    "max_client_output_bytes",
                    &mut runtime.max_client_output_bytes,
                    pool_bytes / usize::from(thread_count.get()),
                ),
            ] {
                if is_default(section, key) {
                    *value = max_value.min(*value);
                }
            }
        }
        // A low priority does not help under a quota: once query threads have used it up, the kernel stops the workers too.
        if let Some(cpu_millis) = self.cpu_millis.filter(|_| is_default("runtime", "query_threads")) {
            let thread_count = NonZeroU16::new((cpu_millis / 2000).try_into().unwrap_or(u16::MAX));
            config.runtime.query_threads = config.runtime.query_threads.min(thread_count.unwrap_or(NonZeroU16::MIN));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_limits(memberships: &str, files: &[(&str, &str)]) -> (Option<usize>, Option<usize>) {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        let limits = ContainerLimits::read_files(memberships, root.path());
        (limits.memory_bytes, limits.cpu_millis)
    }

    #[test]
    fn take_the_lowest_limit_of_all_ancestors() {
        let files =
            [("a/memory.max", "500"), ("a/b/memory.max", "max"), ("a/b/memory.high", "700"), ("c/memory.max", "1")];
        assert_eq!(read_limits("0::/a/b\n", &files), (Some(500), None));
        let files = [("a/cpu.max", "max 100000"), ("a/b/cpu.max", "150000 100000")];
        assert_eq!(read_limits("0::/a/b\n", &files), (None, Some(1500)));
    }

    #[test]
    fn read_version_1_without_a_cgroup_namespace() {
        let memberships = "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/\n";
        for (memory, quota, expected) in
            [("900", "50000", (Some(900), Some(500))), ("9223372036854771712", "-1", (None, None))]
        {
            let files = [
                ("memory/memory.limit_in_bytes", memory),
                ("cpu,cpuacct/cpu.cfs_quota_us", quota),
                ("cpu,cpuacct/cpu.cfs_period_us", "100000"),
            ];
            assert_eq!(read_limits(memberships, &files), expected);
        }
    }
}
