//! What a node knows about the stores of each region without the catalog's service, which needs the regions first.
//!
//! The topology is the durable source. Stores also announce themselves to the catalog nodes, because the topology lacks
//! their new addresses, and the catalog nodes may have lost their disks.
//!
//! A catalog node that has started empty announces itself until it has recovered. The others then refuse its predecessor,
//! which would otherwise displace it at each reconnection, and might keep leading.

use crate::host::ReplicaHost;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::ReplicaState;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::time::Duration;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(300);
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);
/// The predecessor of a catalog node is refused for this long after its replacement's last announcement.
const REPLACEMENT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct StoreRegistry {
    announced_stores: BTreeMap<NodeId, (NodeDescriptor, Instant)>,
    next_announcement_time: Instant,
    /// The last version that this catalog node has sent to the others.
    shared_topology_version: u64,
    /// This catalog node has been empty, and has not recovered since.
    is_replacement: bool,
    /// Another such node, and the time of its last announcement. There is only one, so that most voters stay connected.
    replacement: Option<(NodeDescriptor, Instant)>,
}

impl StoreRegistry {
    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &ReplicaHost, now: Instant) {
        self.announced_stores.retain(|_, (_, time)| now - *time < ANNOUNCEMENT_LIFETIME);
        if host.settings.node.role == NodeRole::Catalog {
            self.advance_replacements(context, host, now);
        }
        let topology = host.router.get_topology();
        let message = match host.settings.node.role {
            NodeRole::Catalog if self.shared_topology_version != topology.version => {
                self.shared_topology_version = topology.version;
                StoreMessage::Topology(Box::new(topology.clone()))
            }
            // The other catalog nodes learn an empty replacement's address only from the connections that it opens.
            NodeRole::Catalog if host.is_empty() && now >= self.next_announcement_time => {
                self.next_announcement_time = now + ANNOUNCEMENT_INTERVAL;
                StoreMessage::Topology(Box::new(topology.clone()))
            }
            NodeRole::Store if host.address.worker == 0 && now >= self.next_announcement_time => {
                self.next_announcement_time = now + ANNOUNCEMENT_INTERVAL;
                match (host.get_map().version, host.replicas.len()) {
                    // The response is a newer topology, which lists the stores that have replaced the configured ones.
                    (0, 0) => StoreMessage::Topology(Box::new(topology.clone())),
                    (1.., 1..) => StoreMessage::StoreAnnouncement(Box::new(host.settings.node.clone())),
                    _ => return,
                }
            }
            _ => return,
        };
        host.send_to_catalog_nodes(context, message);
    }

    fn advance_replacements(&mut self, context: &mut dyn Context, host: &ReplicaHost, now: Instant) {
        self.replacement.take_if(|(_, time)| now - *time >= REPLACEMENT_LIFETIME);
        let is_other = |node: &&NodeDescriptor| node.get_id() != host.address.node;
        context.set_preferred_peer(self.replacement.as_ref().map(|(node, _)| node).filter(is_other));
        let is_recovered = || {
            host.replication.get_status(ShardId::CATALOG).is_some_and(|status| status.state == ReplicaState::Recovered)
        };
        self.is_replacement = host.is_empty() || (self.is_replacement && !is_recovered());
        if self.is_replacement && is_version_5_active() {
            host.send_to_catalog_nodes(context, StoreMessage::StoreAnnouncement(Box::new(host.settings.node.clone())));
        }
    }

    pub fn record_announcement(&mut self, node: NodeDescriptor, now: Instant) {
        if node.role != NodeRole::Catalog {
            self.announced_stores.insert(node.get_id(), (node, now));
        } else if self.replacement.as_ref().is_none_or(|(other, _)| *other == node) {
            self.replacement = Some((node, now));
        }
    }

    /// Lets stores that have all changed their addresses find each other, because the map needs their quorum first.
    /// A store of a removed region gets the topology instead, because the exit of the others may have left it no quorum.
    pub fn build_address_notice(&self, host: &ReplicaHost, receiver: &NodeDescriptor) -> Option<StoreMessage> {
        let topology = host.router.get_topology();
        if topology.removed_regions.iter().any(|region| region.name == receiver.region) {
            return Some(StoreMessage::Topology(Box::new(topology.clone())));
        }
        let listed_stores = &topology.find_region(&receiver.region)?.stores;
        let stores: Vec<_> = (self.announced_stores.values().map(|(store, _)| store))
            .filter(|store| store.region == receiver.region && store.name != receiver.name)
            .filter(|store| !listed_stores.contains(store))
            .cloned()
            .collect();
        (!stores.is_empty()).then_some(StoreMessage::AddressNotice(stores))
    }

    /// Returns the stores that have announced themselves, and those in use according to this worker's maps.
    pub fn list_known_stores(&self, host: &ReplicaHost) -> Vec<NodeDescriptor> {
        let maps = host.router.get_topology().regions.iter().filter_map(|region| host.router.get_region_map(region.id));
        let records = maps.flat_map(|map| map.stores.values()).map(|store| &store.record);
        let mapped_stores = records.filter(|store| !store.is_decommissioned).map(|store| &store.node);
        mapped_stores.chain(self.announced_stores.values().map(|(store, _)| store)).cloned().collect()
    }
}
