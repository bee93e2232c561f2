//! Validates the configured nodes and regions, and identifies the local node among them.

use super::{KeyError, NodeConfig, require_value};
use hearthdb_base::RegionId;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const MAX_NAME_LENGTH: usize = 100;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogNodeEntry {
    pub name: String,
    pub region: String,
    pub address: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionEntry {
    pub name: String,
    #[serde(default)]
    pub stores: Vec<StoreEntry>,
    /// The entry only keeps the positions of the later regions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreEntry {
    pub name: String,
    /// Defaults to the store's name, which makes each store a failure domain of its own.
    pub zone: Option<String>,
    pub address: String,
}

/// The local node and the cluster that it belongs to.
#[derive(Clone, Debug)]
pub struct Membership {
    pub node: NodeDescriptor,
    pub region: RegionId,
    pub topology: Topology,
}

/// Checks the name of a node or region, which also appears in file names.
pub fn parse_name(name: &str) -> Result<String, String> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_valid.then(|| name.to_owned()).ok_or_else(|| {
        format!(
            "{name:?} must be 1 to {MAX_NAME_LENGTH} letters, digits, '-', '_' or '.', starting with a letter or digit"
        )
    })
}

/// Checks the entry whose keys start with `key_prefix`.
fn check_node(key_prefix: &str, node: &NodeDescriptor) -> Result<(), KeyError> {
    parse_name(&node.name).map_err(|problem| KeyError::new(&format!("{key_prefix}name"), problem))?;
    let address = &node.peer_address;
    match address.rsplit_once(':') {
        _ if node.role == NodeRole::Front => Ok(()),
        Some((host, port)) if !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(KeyError::new(&format!("{key_prefix}address"), format!("expected HOST:PORT, found {address:?}"))),
    }
}

fn check_unique(used_values: &mut BTreeSet<String>, key: &str, value: &str) -> Result<(), KeyError> {
    let is_unique = used_values.insert(value.to_owned());
    is_unique.then_some(()).ok_or_else(|| KeyError::new(key, format!("{value:?} is listed twice")))
}

fn check_not_empty<T>(key: &str, entries: &[T]) -> Result<(), KeyError> {
    entries.first().map(drop).ok_or_else(|| KeyError::new(key, "at least one entry is required"))
}

fn find_region_id(topology: &Topology, key: &str, name: &str) -> Result<RegionId, KeyError> {
    let region = topology.find_region(name);
    let is_removed = topology.removed_regions.iter().any(|region| region.name == name);
    let problem = if is_removed { "is listed as removed" } else { "is not listed" };
    region.map(|region| region.id).ok_or_else(|| KeyError::new(key, format!("{name:?} {problem} in `regions`")))
}

impl NodeConfig {
    pub fn build_topology(&self) -> Result<Topology, KeyError> {
        check_not_empty("regions", &self.regions)?;
        check_not_empty("catalog_nodes", &self.catalog_nodes)?;
        let (mut region_names, mut names_and_addresses) = (BTreeSet::new(), BTreeSet::new());
        let mut build_node = |key_prefix: String, role, name: &str, region: &str, zone: &str, address: &str| {
            check_unique(&mut names_and_addresses, &format!("{key_prefix}name"), name)?;
            check_unique(&mut names_and_addresses, &format!("{key_prefix}address"), address)?;
            let [name, region, zone, peer_address] = [name, region, zone, address].map(str::to_owned);
            let node = NodeDescriptor { name, role, region, zone, peer_address };
            check_node(&key_prefix, &node).map(|()| node)
        };

        let mut topology = Topology::default();
        for (region_index, region) in self.regions.iter().enumerate() {
            let [name_key, stores_key] = ["name", "stores"].map(|field| format!("regions[{region_index}].{field}"));
            let name = parse_name(&region.name).map_err(|problem| KeyError::new(&name_key, problem))?;
            check_unique(&mut region_names, &name_key, &name)?;
            let id = RegionId(region_index as u16 + 1);
            if region.removed {
                topology.removed_regions.push(RegionDescriptor { id, name, stores: Vec::new() });
                continue;
            }
            check_not_empty(&stores_key, &region.stores)?;
            let stores = region.stores.iter().enumerate().map(|(index, store)| {
                let zone = store.zone.as_ref().unwrap_or(&store.name);
                build_node(format!("{stores_key}[{index}]."), NodeRole::Store, &store.name, &name, zone, &store.address)
            });
            let stores = stores.collect::<Result<_, _>>()?;
            topology.regions.push(RegionDescriptor { id, name, stores });
        }
        for (index, CatalogNodeEntry { name, region, address }) in self.catalog_nodes.iter().enumerate() {
            let key_prefix = format!("catalog_nodes[{index}].");
            find_region_id(&topology, &format!("{key_prefix}region"), region)?;
            topology.catalog_nodes.push(build_node(key_prefix, NodeRole::Catalog, name, region, name, address)?);
        }
        Ok(topology)
    }

    pub fn build_membership(&self, role: NodeRole) -> Result<Membership, KeyError> {
        let topology = self.build_topology()?;
        let name = match (&self.name, role) {
            (None, NodeRole::Front) => format!("front-{:016x}", rand::random::<u64>()),
            _ => require_value("name", &self.name)?.clone(),
        };
        let node = match topology.iterate_nodes().find(|node| node.name == name) {
            Some(node) if node.role == role => self.check_listed_node(node)?,
            Some(_) => return Err(KeyError::new("name", format!("{name:?} is listed with another role"))),
            None => self.build_unlisted_node(name, role)?,
        };
        Ok(Membership { region: find_region_id(&topology, "region", &node.region)?, node, topology })
    }

    fn check_listed_node(&self, node: &NodeDescriptor) -> Result<NodeDescriptor, KeyError> {
        for (key, value, listed_value) in [
            ("region", &self.region, &node.region),
            ("zone", &self.zone, &node.zone),
            ("address", &self.address, &node.peer_address),
        ] {
            if let Some(value) = value.as_ref().filter(|value| *value != listed_value) {
                return Err(KeyError::new(key, format!("{value:?} differs from {listed_value:?} in the node's entry")));
            }
        }
        Ok(node.clone())
    }

    /// Describes a front, or a store that joins an existing region.
    fn build_unlisted_node(&self, name: String, role: NodeRole) -> Result<NodeDescriptor, KeyError> {
        let peer_address = match (role, &self.address) {
            (NodeRole::Front, _) => String::new(),
            (NodeRole::Store, Some(address)) => address.clone(),
            (NodeRole::Store, None) => {
                let problem =
                    format!("{name:?} is not listed in `regions`; a joining store needs --region and --address");
                return Err(KeyError::new("name", problem));
            }
            (NodeRole::Catalog, _) => {
                return Err(KeyError::new("name", format!("{name:?} is not listed in `catalog_nodes`")));
            }
        };
        let region = require_value("region", &self.region)?.clone();
        let node =
            NodeDescriptor { zone: self.zone.as_ref().unwrap_or(&name).clone(), name, role, region, peer_address };
        check_node("", &node).map(|()| node)
    }
}
