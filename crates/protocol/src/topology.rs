//! The nodes and regions of a cluster.

use hearthdb_base::{NodeId, RegionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Front,
    Store,
    Catalog,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub name: String,
    pub role: NodeRole,
    pub region: String,
    pub zone: String,
    /// The `host:port` on which the node accepts other nodes. Empty for a front, which only opens connections.
    pub peer_address: String,
}

impl NodeDescriptor {
    pub fn get_id(&self) -> NodeId {
        NodeId::from_name(&self.name)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDescriptor {
    pub id: RegionId,
    pub name: String,
    /// Stores through which the region can be reached. Its placement shard holds the current list.
    pub stores: Vec<NodeDescriptor>,
}

/// Every node starts from the topology in its configuration, at version 0, and learns later versions from the catalog
/// through the directories.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub version: u64,
    pub catalog_nodes: Vec<NodeDescriptor>,
    /// In the order of their ids.
    pub regions: Vec<RegionDescriptor>,
    /// They have no stores, and only reserve their ids and names.
    #[serde(default)]
    pub removed_regions: Vec<RegionDescriptor>,
    /// They take no further database. Only the catalog's own copy is reliable in this and the next field.
    #[serde(default)]
    pub draining_regions: Vec<RegionId>,
    /// While a region is being removed, a majority must be one both with and without it.
    #[serde(default)]
    pub leaving_region: Option<RegionId>,
}

/// Ends the reason with which the stores and fronts of a removed region exit.
pub const REMOVED_REGION_REASON: &str = "has been removed from the cluster; switch its nodes off";

impl Topology {
    /// Includes the removed regions, so it never falls.
    pub fn count_region_ids(&self) -> usize {
        self.regions.len() + self.removed_regions.len()
    }

    /// Includes the removed regions, in the order of a configuration file.
    pub fn list_names_by_id(&self) -> Vec<String> {
        let mut regions = Vec::from_iter(self.regions.iter().chain(&self.removed_regions));
        regions.sort_by_key(|region| region.id);
        regions.into_iter().map(|region| region.name.clone()).collect()
    }

    pub fn is_region_removed(&self, id: RegionId) -> bool {
        self.removed_regions.iter().any(|region| region.id == id)
    }

    /// Also removes the region's catalog nodes.
    pub fn remove_region(&mut self, id: RegionId) {
        for region in self.regions.extract_if(.., |region| region.id == id) {
            self.catalog_nodes.retain(|node| node.region != region.name);
            self.removed_regions.push(RegionDescriptor { stores: Vec::new(), ..region });
        }
        self.draining_regions.retain(|region| *region != id);
        self.leaving_region.take_if(|region| *region == id);
    }

    /// Iterates over the stores of all regions, and then the catalog nodes.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = &NodeDescriptor> {
        self.regions.iter().flat_map(|region| &region.stores).chain(&self.catalog_nodes)
    }

    pub fn get_region(&self, id: RegionId) -> Option<&RegionDescriptor> {
        self.regions.iter().find(|region| region.id == id)
    }

    pub fn find_region(&self, name: &str) -> Option<&RegionDescriptor> {
        self.regions.iter().find(|region| region.name == name)
    }

    /// Returns the region that has the id of `other` and another name, or its name and another id.
    pub fn find_conflicting_region(&self, other: &RegionDescriptor) -> Option<&RegionDescriptor> {
        self.regions
            .iter()
            .chain(&self.removed_regions)
            .find(|region| (region.id == other.id) != (region.name == other.name))
    }

    /// Returns another region's store that has `name`, unless `store_region` lists that name too.
    pub fn find_name_conflict(&self, name: &str, store_region: RegionId) -> Option<&NodeDescriptor> {
        let regions = self.regions.iter();
        let mut owners =
            regions.filter_map(|region| Some((region.id, region.stores.iter().find(|store| store.name == name)?)));
        let is_own_name = owners.clone().any(|(region, _)| region == store_region);
        owners.next().map(|(_, store)| store).filter(|_| !is_own_name)
    }

    /// Returns whether the two topologies disagree on the id of a region, so that they cannot describe one cluster.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        other.regions.iter().chain(&other.removed_regions).any(|region| self.find_conflicting_region(region).is_some())
    }
}
