//! Messages between `hearthdb init` and the nodes on which it creates the catalog or a region.

use crate::region_map::NodeList;
use crate::topology::{NodeDescriptor, Topology};
use serde::{Deserialize, Serialize};

/// Queries the first worker of a store or catalog node for its `BootstrapStatus`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BootstrapRequest {
    /// Increases with each round of one `hearthdb init`.
    pub round: u64,
    /// The highest version that the sender knows.
    pub topology_version: u64,
    pub action: Option<BootstrapAction>,
}

/// Only the process with `incarnation` carries this out, and it is never stored, so no restart repeats it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BootstrapAction {
    pub incarnation: u64,
    /// An empty initial member creates its replica of the catalog, or of its region's placement shard.
    pub creates_group: bool,
    pub permission: CatalogPermission,
}

/// What the operator allows a catalog that has lost commits, or has never had any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogPermission {
    /// The catalog may create `root` with the initial password if no directory holds a user.
    pub may_create_root: bool,
    /// The catalog may recover without the directories of these regions.
    pub lost_regions: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BootstrapStatus {
    /// That of the request.
    pub round: u64,
    /// Random for each start of the process.
    pub incarnation: u64,
    /// The first voters of the node's group, according to its own configuration.
    pub initial_members: NodeList,
    /// The names in `regions` of the node's configuration.
    pub configured_regions: Vec<String>,
    /// The node holds a log entry or a checkpoint. A replica that awaits its first election has neither.
    pub has_replica_data: bool,
    /// The node has replica data, or a map, which shows that its region exists.
    pub has_data: bool,
    /// The node has a replica of the catalog, or of its region's directory, that knows a leader and a commit.
    pub has_leader: bool,
    /// Set by the leader of the catalog.
    pub catalog_state: Option<CatalogState>,
    pub topology_version: u64,
    /// Set if it is newer than that of the request.
    pub newer_topology: Option<Topology>,
    /// The stores that the node knows from a map or an announcement, which the topology may lack.
    pub known_stores: Vec<NodeDescriptor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogState {
    Recovering { wait_reason: String },
    Serving,
}
