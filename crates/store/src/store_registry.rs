//! What a catalog node knows about the stores of each region, which founders ask before they create one.
//!
//! The topology is the durable source. Stores also announce themselves, because the catalog nodes may have lost their
//! disks together with the founders. A catalog node cannot detect an old disk, so it listens after every start before
//! it answers.

use crate::host::Host;
use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::store::{FoundingReply, StoreMessage};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::time::Duration;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(300);
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);
/// Exceeds the longest delay between two connection attempts, plus `ANNOUNCEMENT_INTERVAL`.
const LISTENING_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct StoreRegistry {
    announced_stores: BTreeMap<NodeId, (NodeDescriptor, Instant)>,
    first_answer_time: Instant,
    next_announcement_time: Instant,
    /// The last version that this catalog node has sent to the others.
    shared_topology_version: u64,
}

impl StoreRegistry {
    pub fn new(now: Instant) -> Self {
        Self {
            announced_stores: BTreeMap::new(),
            first_answer_time: now + LISTENING_DURATION,
            next_announcement_time: now,
            shared_topology_version: 0,
        }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &Host, now: Instant) {
        self.announced_stores.retain(|_, (_, time)| now - *time < ANNOUNCEMENT_LIFETIME);
        let topology = host.router.get_topology();
        let has_data = host.get_map().version > 0 && !host.replicas.is_empty();
        let message = match host.settings.node.role {
            NodeRole::Catalog if self.shared_topology_version != topology.version => {
                self.shared_topology_version = topology.version;
                StoreMessage::Topology(Box::new(topology.clone()))
            }
            NodeRole::Store if has_data && host.address.worker == 0 && now >= self.next_announcement_time => {
                self.next_announcement_time = now + ANNOUNCEMENT_INTERVAL;
                StoreMessage::StoreAnnouncement(Box::new(host.settings.node.clone()))
            }
            _ => return,
        };
        let message = Message::Store(message);
        for node in &topology.catalog_nodes {
            context.send_message(Address { node: node.get_id(), worker: ShardId::CATALOG.worker }, &message);
        }
    }

    pub fn record_announcement(&mut self, store: NodeDescriptor, now: Instant) {
        self.announced_stores.insert(store.get_id(), (store, now));
    }

    /// Returns `None` unless this is a catalog node that has listened for long enough.
    pub fn build_reply(&self, host: &Host, id: u64, region: RegionId, now: Instant) -> Option<FoundingReply> {
        if host.settings.node.role != NodeRole::Catalog || now < self.first_answer_time {
            return None;
        }
        let descriptor = host.router.get_topology().get_region(region);
        let records = host.router.get_region_map(region).into_iter().flat_map(|map| map.stores.values());
        let announced_stores = (self.announced_stores.values().map(|(store, _)| store))
            .filter(|store| descriptor.is_none_or(|descriptor| descriptor.name == store.region));
        let mapped_stores = records.filter(|store| !store.record.is_decommissioned).map(|store| &store.record.node);
        let mut stores: Vec<_> = mapped_stores.chain(announced_stores).cloned().collect();
        let has_seen_region = !stores.is_empty();
        stores.extend(descriptor.iter().flat_map(|descriptor| descriptor.stores.clone()));
        let is_catalog_leader = host.is_leader(ShardId::CATALOG);
        Some(FoundingReply { id, is_founded: false, stores, has_seen_region, is_catalog_leader })
    }
}
