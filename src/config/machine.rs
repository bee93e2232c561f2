//! Derives the defaults of a store's memory budget, open files and transaction memory from its machine.

use super::{ContainerLimits, Membership, NodeConfig};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use rustix::process::{Resource, getrlimit};
use std::net::IpAddr;
use toml::Table;

/// A store can reach 1.2 times its budget, and its page cache counts toward a control group's limit too.
const MAX_BUDGET_DIVISOR: usize = 2;
/// The rest is for the page cache, and for a catalog node and fronts on the same machine.
const DEFAULT_BUDGET_DIVISOR: usize = 4;
/// The rest is for connections and logs.
const DEFAULT_OPEN_FILE_DIVISOR: usize = 4;
/// An open file pins about 1.5 KiB of the kernel's memory. A budget of 2 GiB allows the segments of 4 TB.
const BUDGET_BYTES_PER_OPEN_FILE: usize = 16 << 10;
/// The store's total of snapshots exempts one large transaction, which only `max_worker_transaction_bytes` bounds.
const TRANSACTION_BUDGET_DIVISOR: usize = 2;
/// Suffices for the documents of one transaction beside the smallest total of snapshots.
const MIN_TRANSACTION_BYTES: usize = 192 << 20;

/// Returns the hard `RLIMIT_NOFILE`, to which a node raises its soft one.
pub fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |limit| limit as usize)
}

pub struct MachineResources {
    /// The physical memory, or the control group's limit if that is lower.
    pub memory_bytes: usize,
    pub descriptor_limit: usize,
}

impl MachineResources {
    pub fn read_from_kernel(container_limits: &ContainerLimits) -> Self {
        let system = rustix::system::sysinfo();
        let physical_bytes = (system.totalram as usize).saturating_mul(system.mem_unit as usize);
        Self {
            memory_bytes: physical_bytes.min(container_limits.memory_bytes.unwrap_or(usize::MAX)),
            descriptor_limit: get_descriptor_limit(),
        }
    }

    /// Changes only the keys of `config` that `table`, from which it was read, does not set. Only the sole store of a
    /// machine gets more than the defaults of `StorageSettings`.
    pub fn derive_defaults(&self, config: &mut NodeConfig, table: &Table, is_sole_store: bool) {
        let NodeConfig { storage, limits, .. } = config;
        let is_default = |section: &str, key: &str| table.get(section).and_then(|keys| keys.get(key)).is_none();
        if is_default("storage", "memory_budget_bytes") {
            let share_bytes = if is_sole_store { self.memory_bytes / DEFAULT_BUDGET_DIVISOR } else { 0 };
            storage.memory_budget_bytes =
                storage.memory_budget_bytes.max(share_bytes).min(self.memory_bytes / MAX_BUDGET_DIVISOR);
        }
        if is_default("storage", "max_open_files") && is_sole_store {
            let max_count = storage.memory_budget_bytes / BUDGET_BYTES_PER_OPEN_FILE;
            let share_count = max_count.min(self.descriptor_limit / DEFAULT_OPEN_FILE_DIVISOR);
            storage.max_open_files = storage.max_open_files.max(share_count);
        }
        if is_default("limits", "max_worker_transaction_bytes") {
            let share_bytes = MIN_TRANSACTION_BYTES.max(storage.memory_budget_bytes / TRANSACTION_BUDGET_DIVISOR);
            limits.max_worker_transaction_bytes = limits.max_worker_transaction_bytes.min(share_bytes);
        }
    }
}

fn get_host(node: &NodeDescriptor) -> &str {
    node.peer_address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
}

/// Returns whether the node is a store whose host no other listed store has. A loopback address belongs to a local
/// cluster, which shares the machine with its user's other programs.
pub fn is_sole_store(Membership { node, topology, .. }: &Membership) -> bool {
    let host = get_host(node);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    let mut stores = topology.regions.iter().flat_map(|region| &region.stores);
    node.role == NodeRole::Store
        && !is_loopback
        && stores.all(|store| store.name == node.name || get_host(store) != host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derive_only_the_keys_that_are_not_set() {
        let explicit_keys = "storage = { memory_budget_bytes = 1073741824, max_open_files = 100 }";
        for (memory_gib, descriptor_limit, is_sole_store, text, expected) in [
            (2, 1024, true, "", (1, 4096)),
            (2, 1 << 20, false, "", (1, 4096)),
            (6, 1 << 30, true, "", (2, 131_072)),
            (64, 1 << 20, true, "", (16, 262_144)),
            (64, 1 << 20, false, "", (2, 4096)),
            (64, 1 << 20, true, explicit_keys, (1, 100)),
        ] {
            let mut config = toml::from_str::<NodeConfig>(text).unwrap();
            let machine = MachineResources { memory_bytes: memory_gib << 30, descriptor_limit };
            machine.derive_defaults(&mut config, &text.parse().unwrap(), is_sole_store);
            let storage = config.storage;
            assert_eq!((storage.memory_budget_bytes, storage.max_open_files), (expected.0 << 30, expected.1));
        }
    }

    #[test]
    fn lower_the_memory_of_transactions_with_the_budget() {
        for (memory_gib, text, expected_mib) in [
            (64, "", 1024),
            (2, "", 512),
            (64, "storage.memory_budget_bytes = 536870912", 256),
            (64, "storage.memory_budget_bytes = 1048576", 192),
            (2, "limits.max_worker_transaction_bytes = 2147483648", 2048),
        ] {
            let mut config = toml::from_str::<NodeConfig>(text).unwrap();
            let machine = MachineResources { memory_bytes: memory_gib << 30, descriptor_limit: 1024 };
            machine.derive_defaults(&mut config, &text.parse().unwrap(), true);
            assert_eq!(config.limits.max_worker_transaction_bytes, expected_mib << 20, "{text}");
        }
    }

    #[test]
    fn detect_stores_that_share_a_machine() {
        for (role, name, address, expected) in [
            (NodeRole::Store, "listed", "first:7100", true),
            (NodeRole::Store, "joining", "second:7100", true),
            (NodeRole::Store, "joining", "first:7300", false),
            (NodeRole::Store, "joining", "127.0.0.2:7100", false),
            (NodeRole::Store, "joining", "[::1]:7100", false),
            (NodeRole::Store, "joining", "localhost:7100", false),
            (NodeRole::Catalog, "catalog", "second:7200", false),
        ] {
            let text = format!(
                "name = '{name}'\nregion = 'east'\naddress = '{address}'\n\
                 regions = [{{ name = 'east', stores = [{{ name = 'listed', address = 'first:7100' }}] }}]\n\
                 catalog_nodes = [{{ name = 'catalog', region = 'east', address = 'second:7200' }}]"
            );
            let membership = toml::from_str::<NodeConfig>(&text).unwrap().build_membership(role).unwrap();
            assert_eq!(is_sole_store(&membership), expected, "{name} at {address}");
        }
    }
}
