//! The defaults that follow the memory of the machine or container.

use super::Override;
use anyhow::Context;
use hearthdb_front::FrontOptions;
use hearthdb_protocol::topology::NodeRole;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// A store's resident memory peaks below 1.5 budgets, so half of the memory remains for the page cache.
const STORE_BUDGET_DIVISOR: usize = 3;
/// A catalog node often shares its machine with a store.
const CATALOG_BUDGET_DIVISOR: usize = 24;
/// For each of the totals of requests and of replies.
const FRONT_TOTAL_DIVISOR: usize = 8;
const MIN_BUDGET_BYTES: usize = 64 << 20;

/// Returns the physical memory, or the lowest limit of the process's cgroup and its ancestors if that is less.
pub fn read_available_bytes() -> anyhow::Result<usize> {
    let (mut system, pid) =
        (System::new().context("cannot read the size of the memory")?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(|process| process.cgroup_limits()).or_else(|| system.cgroup_limits());
    let total_bytes = limits.map_or(system.total_memory(), |limits| limits.total_memory);
    Ok(total_bytes.try_into().unwrap_or(usize::MAX))
}

/// Returns the defaults of a node that may use `available_bytes`.
pub fn list_memory_defaults(role: NodeRole, available_bytes: usize) -> Vec<Override> {
    let compute_share = |divisor: usize| (available_bytes / divisor).max(MIN_BUDGET_BYTES);
    let front = FrontOptions::default();
    let values = match role {
        NodeRole::Store => vec![("storage.memory_budget_bytes", compute_share(STORE_BUDGET_DIVISOR))],
        NodeRole::Catalog => vec![("storage.memory_budget_bytes", compute_share(CATALOG_BUDGET_DIVISOR))],
        NodeRole::Front => vec![
            ("front.max_request_memory_bytes", compute_share(FRONT_TOTAL_DIVISOR).min(front.max_request_memory_bytes)),
            ("front.max_reply_memory_bytes", compute_share(FRONT_TOTAL_DIVISOR).min(front.max_reply_memory_bytes)),
        ],
    };
    values.into_iter().filter_map(|(key, value)| Override::new(key, value)).collect()
}

/// Returns the defaults of one of the nodes with `all_roles`, which share `available_bytes`. The nodes of each role
/// together get what one of them would get alone.
pub fn list_shared_memory_defaults(
    role: NodeRole,
    all_roles: impl Iterator<Item = NodeRole>,
    available_bytes: usize,
) -> Vec<Override> {
    list_memory_defaults(role, available_bytes / all_roles.filter(|other| *other == role).count().max(1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{ConfigSource, NodeConfig};

    const GIB: usize = 1 << 30;

    fn load_config(file_text: &str, overrides: &[&str], defaults: &[Override]) -> NodeConfig {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, file_text).unwrap();
        let overrides = overrides.iter().map(|text| text.parse().unwrap()).collect();
        ConfigSource { file: Some(file.path().into()), overrides }.load_config_with_defaults(defaults).unwrap()
    }

    #[test]
    fn derive_the_budget_only_where_it_is_not_set() {
        let defaults = list_memory_defaults(NodeRole::Store, 24 * GIB);
        let get_budget = |text, overrides| load_config(text, overrides, &defaults).storage.memory_budget_bytes;
        assert_eq!(get_budget("", &[]), 8 * GIB);
        assert_eq!(get_budget("[storage]\nmax_open_files = 99", &[]), 8 * GIB);
        assert_eq!(get_budget("[storage]\nmemory_budget_bytes = 7", &[]), 7);
        assert_eq!(get_budget("", &["storage.memory_budget_bytes=9"]), 9);
    }

    #[test]
    fn divide_the_memory_among_the_nodes_of_one_machine() {
        let roles = [[NodeRole::Store; 9].as_slice(), &[NodeRole::Catalog; 3], &[NodeRole::Front; 6]].concat();
        let get_config = |role, available_bytes| {
            load_config("", &[], &list_shared_memory_defaults(role, roles.iter().copied(), available_bytes))
        };
        assert_eq!(get_config(NodeRole::Store, 27 * GIB).storage.memory_budget_bytes, GIB);
        assert_eq!(get_config(NodeRole::Catalog, 72 * GIB).storage.memory_budget_bytes, GIB);
        assert_eq!(get_config(NodeRole::Store, GIB).storage.memory_budget_bytes, MIN_BUDGET_BYTES);
        assert_eq!(get_config(NodeRole::Front, 12 * GIB).front.max_reply_memory_bytes, GIB / 4);
        assert_eq!(get_config(NodeRole::Front, 999 * GIB).front, FrontOptions::default());
    }

    #[test]
    fn read_at_most_the_physical_memory() {
        let physical_bytes = rustix::system::sysinfo().totalram as usize * rustix::system::sysinfo().mem_unit as usize;
        assert!((MIN_BUDGET_BYTES..=physical_bytes).contains(&read_available_bytes().unwrap()));
    }
}
