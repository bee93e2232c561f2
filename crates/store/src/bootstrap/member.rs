//! A node's side of `hearthdb init`: it reports what it holds, and creates its replica of the first group on request.
//!
//! # Invariants
//! - Only a request that names this process creates a replica, and only on an empty initial member.

use crate::bootstrap::store_registry::StoreRegistry;
use crate::host::ReplicaHost;
use crate::leaders::Leaders;
use hearthdb_base::ShardId;
use hearthdb_placement::select_initial_members;
use hearthdb_protocol::bootstrap::{BootstrapRequest, BootstrapStatus, CatalogState};
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::Context;

const EMPTY_NODE_REASON: &str = "the data directory is empty, and the node waits to join its group. If it should hold \
                                 data, check --data-dir and its volume. `hearthdb init` bootstraps a new cluster, \
                                 `hearthdb add-region` a new region, and `hearthdb init` with --region or --catalog a \
                                 lost group";

pub(crate) struct BootstrapMember {
    incarnation: u64,
    /// The placement shard of the node's region, or the catalog.
    first_shard: ShardId,
    initial_members: NodeList,
}

impl BootstrapMember {
    pub fn new(context: &mut dyn Context, host: &ReplicaHost) -> Self {
        let topology = &host.settings.topology;
        let (first_shard, initial_members) = match topology.get_region(host.region) {
            Some(region) => {
                (ShardId::for_placement(region.id), select_initial_members(&region.stores, &host.settings.placement))
            }
            None => (ShardId::CATALOG, topology.catalog_nodes.iter().map(NodeDescriptor::get_id).collect()),
        };
        let member = Self { incarnation: context.generate_random(), first_shard, initial_members };
        member.explain_wait(host).inspect(|reason| tracing::info!("{reason}"));
        member
    }

    pub fn explain_wait(&self, host: &ReplicaHost) -> Option<String> {
        (host.is_empty() && host.address.worker == self.first_shard.worker).then(|| EMPTY_NODE_REASON.to_owned())
    }

    pub fn handle_request(
        &self,
        host: &mut ReplicaHost,
        leaders: &Leaders,
        registry: &StoreRegistry,
        BootstrapRequest { round, topology_version, action }: BootstrapRequest,
    ) -> BootstrapStatus {
        if let Some(action) = action.filter(|action| action.incarnation == self.incarnation) {
            host.catalog_permission = action.permission;
            if action.creates_group
                && self.explain_wait(host).is_some()
                && self.initial_members.contains(&host.address.node)
            {
                tracing::info!(shard = %self.first_shard, "`hearthdb init` is creating the group");
                host.create_group(self.first_shard, &self.initial_members);
            }
        }
        let has_entries =
            |shard: &ShardId| host.replication.get_last_position(*shard).is_some_and(|last| last.index > 0);
        let has_replica_data = host.replicas.keys().any(has_entries) || !host.orphaned_shards.is_empty();
        let serving_shard = match self.first_shard {
            ShardId::CATALOG => ShardId::CATALOG,
            _ => ShardId::for_directory(host.region),
        };
        let probe_result = host.replication.get_probe_result(serving_shard);
        let topology = host.router.get_topology();
        BootstrapStatus {
            round,
            incarnation: self.incarnation,
            initial_members: self.initial_members.clone(),
            configured_regions: host.settings.topology.regions.iter().map(|region| region.name.clone()).collect(),
            has_replica_data,
            has_data: has_replica_data || host.get_map().version > 0,
            has_leader: probe_result
                .is_some_and(|probe_result| probe_result.has_commits && probe_result.leader.is_some()),
            catalog_state: leaders.get_service(ShardId::CATALOG).map(|service| match service.explain_wait() {
                Some(wait_reason) => CatalogState::Recovering { wait_reason },
                None => CatalogState::Serving,
            }),
            topology_version: topology.version,
            newer_topology: (topology.version > topology_version).then(|| topology.clone()),
            known_stores: registry.list_known_stores(host),
        }
    }
}
