//! The responses that `hearthdb init` has from the nodes, and what they show about each group.

use hearthdb_base::NodeId;
use hearthdb_protocol::bootstrap::{BootstrapStatus, CatalogState};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, Topology};
use std::collections::BTreeMap;
use std::fmt;

/// The catalog, or the stores of one region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    Catalog,
    Region(String),
}

impl Group {
    fn contains_node(&self, node: &NodeDescriptor) -> bool {
        match self {
            Self::Catalog => node.role == NodeRole::Catalog,
            Self::Region(name) => node.role == NodeRole::Store && node.region == *name,
        }
    }
}

impl fmt::Display for Group {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Catalog => formatter.write_str("the catalog"),
            Self::Region(name) => write!(formatter, "region {name:?}"),
        }
    }
}

pub(super) fn describe_node(node: &NodeDescriptor) -> String {
    format!("{} at {}", node.name, node.peer_address)
}

pub(super) struct NodeStatuses {
    pub configured_topology: Topology,
    /// The topology of the highest version that a node has reported. Its version is 0 if no catalog has published any.
    pub cluster_topology: Topology,
    /// Every node that the configuration or a response has named. The configuration's descriptor takes precedence.
    nodes: BTreeMap<NodeId, NodeDescriptor>,
    statuses: BTreeMap<NodeId, BootstrapStatus>,
}

impl NodeStatuses {
    pub fn new(configured_topology: Topology) -> Self {
        let nodes = configured_topology.iterate_nodes().map(|node| (node.get_id(), node.clone())).collect();
        Self { configured_topology, cluster_topology: Topology::default(), nodes, statuses: BTreeMap::new() }
    }

    pub fn record_status(&mut self, node: NodeId, mut status: BootstrapStatus) {
        if let Some(topology) =
            status.newer_topology.take_if(|topology| topology.version > self.cluster_topology.version)
        {
            self.cluster_topology = topology;
        }
        for known in status.known_stores.iter().chain(self.cluster_topology.iterate_nodes()) {
            self.nodes.entry(known.get_id()).or_insert_with(|| known.clone());
        }
        if self.statuses.get(&node).is_none_or(|known| known.round <= status.round) {
            self.statuses.insert(node, status);
        }
    }

    pub fn discard_statuses_before(&mut self, round: u64) {
        self.statuses.retain(|_, status| status.round >= round);
    }

    /// Iterates over the known nodes, each with its recent response.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = (&NodeDescriptor, Option<&BootstrapStatus>)> {
        self.nodes.iter().map(|(id, node)| (node, self.statuses.get(id)))
    }

    pub fn iterate_responses(&self, group: &Group) -> impl Iterator<Item = (&NodeDescriptor, &BootstrapStatus)> {
        let nodes = self.iterate_nodes().filter(|(node, _)| group.contains_node(node));
        nodes.filter_map(|(node, status)| Some((node, status?)))
    }

    pub fn iterate_configured_nodes(&self, group: &Group) -> impl Iterator<Item = &NodeDescriptor> {
        self.configured_topology.iterate_nodes().filter(|node| group.contains_node(node))
    }

    /// Returns the names of the configured regions and of those that the cluster has registered.
    pub fn list_region_names(&self) -> Vec<&str> {
        let added_regions = self
            .cluster_topology
            .regions
            .iter()
            .filter(|region| usize::from(region.id.0) > self.configured_topology.count_region_ids());
        self.configured_topology.regions.iter().chain(added_regions).map(|region| &*region.name).collect()
    }

    pub fn has_node(&self, group: &Group, name: &str) -> bool {
        self.nodes.values().any(|node| node.name == name && group.contains_node(node))
    }

    /// Prefers a node with replica data to one that has only received a map.
    pub fn find_node_with_data(&self, group: &Group) -> Option<(&NodeDescriptor, &BootstrapStatus)> {
        self.iterate_responses(group)
            .filter(|(_, status)| status.has_data)
            .min_by_key(|(_, status)| !status.has_replica_data)
    }

    pub fn has_leader(&self, group: &Group) -> bool {
        self.iterate_responses(group).any(|(_, status)| status.has_leader)
    }

    pub fn find_catalog_state(&self) -> Option<&CatalogState> {
        self.statuses.values().find_map(|status| status.catalog_state.as_ref())
    }

    /// Lists the nodes that may hold data of `group` and have not responded. A configured node must respond even if
    /// `lost_nodes` names it, because it becomes a member.
    pub fn list_unresponsive_nodes(&self, group: &Group, lost_nodes: &[String]) -> Vec<String> {
        let is_required = |node: &NodeDescriptor| {
            !lost_nodes.contains(&node.name) || self.iterate_configured_nodes(group).any(|other| other == node)
        };
        (self.iterate_nodes())
            .filter(|(node, status)| status.is_none() && group.contains_node(node) && is_required(node))
            .map(|(node, _)| describe_node(node))
            .collect()
    }

    /// Lists the stores of `group`, other than `lost_nodes`, that the cluster has registered at another address than the
    /// configured one. A name reaches only one address, so they cannot respond.
    pub fn list_relocated_stores(&self, group: &Group, lost_nodes: &[String]) -> Vec<String> {
        let stores = self.cluster_topology.regions.iter().flat_map(|region| &region.stores);
        stores
            .filter(|store| group.contains_node(store) && !lost_nodes.contains(&store.name))
            .filter(|store| self.nodes[&store.get_id()].peer_address != store.peer_address)
            .map(describe_node)
            .collect()
    }
}
