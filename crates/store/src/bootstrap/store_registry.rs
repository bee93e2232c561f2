//! What a catalog node knows about the stores of each region, which founders ask before they create one.
//!
//! The topology is the durable source. Stores also announce themselves, because the catalog nodes may have lost their
//! disks together with the founders. A catalog node cannot detect an old disk, so it listens after every start before
//! it answers.
//!
//! The node also keeps what a store loses with its disk: that its region has held data, the `--lost-nodes` with which it
//! has run, and how far its logs have come. These bypass the catalog's service, which needs the regions first.

use crate::data_directory::{BackgroundFile, WorkerDirectory};
use crate::host::{Host, JobOwner};
use hearthdb_base::{Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::region_map::DiskId;
use hearthdb_protocol::replication::LogPosition;
use hearthdb_protocol::store::{FoundingReply, StoreMessage};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::Context;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(300);
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);
/// Exceeds the longest delay between two connection attempts, plus `ANNOUNCEMENT_INTERVAL`.
const LISTENING_DURATION: Duration = Duration::from_secs(2);

const FILE_NAME: &str = "store-reports";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StoredReports {
    /// By node id, the `--lost-nodes` with which a store has held data, unless it has since started with others.
    declarations: BTreeMap<u64, BTreeSet<String>>,
    /// By disk id and `ShardId::index`, the term and index of an entry that the disk has held.
    positions: BTreeMap<(u64, u32), (u64, u64)>,
    /// The regions in which a store has held data.
    region_names: BTreeSet<String>,
}

pub(crate) struct StoreRegistry {
    pub file: BackgroundFile,
    reports: StoredReports,
    announced_stores: BTreeMap<NodeId, (NodeDescriptor, Instant)>,
    first_answer_time: Instant,
    next_announcement_time: Instant,
    /// The last version that this catalog node has sent to the others.
    shared_topology_version: u64,
}

impl StoreRegistry {
    /// Blocks.
    pub fn load(host: &Host, directory: WorkerDirectory, now: Instant) -> io::Result<Self> {
        let mut file = BackgroundFile::new(directory, FILE_NAME);
        // An earlier release recorded no regions, so any of them may have held data.
        let regions = host.router.get_topology().regions.iter().filter(|_| !host.is_empty());
        let region_names = regions.map(|region| region.name.clone()).collect();
        let reports = match host.settings.node.role {
            NodeRole::Catalog => {
                file.read_or_create_value(host, StoredReports { region_names, ..Default::default() })?
            }
            _ => None,
        };
        Ok(Self {
            reports: reports.unwrap_or_default(),
            file,
            announced_stores: BTreeMap::new(),
            first_answer_time: now + LISTENING_DURATION,
            next_announcement_time: now,
            shared_topology_version: 0,
        })
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        self.file.start_due_write(context, host, JobOwner::StoreRegistry, &self.reports);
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
                let (store, lost_nodes) = (Box::new(host.settings.node.clone()), host.settings.lost_nodes.clone());
                StoreMessage::StoreAnnouncement { store, lost_nodes }
            }
            _ => return,
        };
        host.send_to_catalog_nodes(context, message);
    }

    pub fn record_announcement(&mut self, store: NodeDescriptor, lost_nodes: Vec<String>, now: Instant) {
        let names = BTreeSet::from_iter(lost_nodes);
        if !self.retain_declaration(store.get_id(), &names) && !names.is_empty() {
            self.reports.declarations.insert(store.get_id().0, names);
            self.file.needs_write = true;
        }
        self.file.needs_write |= self.reports.region_names.insert(store.region.clone());
        self.announced_stores.insert(store.get_id(), (store, now));
    }

    /// Lets stores that have all changed their addresses find each other, because the map needs their quorum first.
    pub fn build_address_notice(&self, host: &Host, receiver: &NodeDescriptor) -> Option<StoreMessage> {
        let listed_stores = &host.router.get_topology().find_region(&receiver.region)?.stores;
        let stores: Vec<_> = (self.announced_stores.values().map(|(store, _)| store))
            .filter(|store| store.region == receiver.region && store.name != receiver.name)
            .filter(|store| !listed_stores.contains(store))
            .cloned()
            .collect();
        (!stores.is_empty()).then_some(StoreMessage::AddressNotice(stores))
    }

    /// Ends the declaration of `node` unless it has `names`. Returns whether one remains.
    pub fn retain_declaration(&mut self, node: NodeId, names: &BTreeSet<String>) -> bool {
        let is_repeated = self.reports.declarations.get(&node.0) == Some(names);
        self.file.needs_write |= !is_repeated && self.reports.declarations.remove(&node.0).is_some();
        is_repeated
    }

    /// A report may lower a position, because a quorum override can continue from an old disk.
    pub fn record_positions(&mut self, disk: DiskId, positions: Vec<(ShardId, LogPosition)>) {
        for (shard, LogPosition { term, index }) in positions {
            let previous = self.reports.positions.insert((disk.0, shard.index), (term, index));
            self.file.needs_write |= previous != Some((term, index));
        }
    }

    pub fn build_position_reply(&self, host: &Host, id: u64, disk: DiskId) -> StoreMessage {
        let positions = (self.reports.positions.range((disk.0, 0)..=(disk.0, u32::MAX)))
            .map(|(&(_, shard_index), &(term, index))| (shard_index, LogPosition { term, index }))
            .collect();
        let status = host.replication.get_status(ShardId::CATALOG).filter(|_| host.is_leader(ShardId::CATALOG));
        StoreMessage::PositionReply { id, positions, catalog_voters: status.map(|status| status.membership.voters) }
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
        let has_region_held_data =
            descriptor.is_some_and(|descriptor| self.reports.region_names.contains(&descriptor.name));
        Some(FoundingReply {
            id,
            stores,
            has_region_held_data,
            has_seen_region,
            is_catalog_leader,
            ..FoundingReply::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN_BYTES: &[u8] = b"\x01\x04\x01\x01a\x01\xac\x02\x05\x06\x07\x01\x01r";

    #[test]
    fn match_the_golden_bytes_of_the_reports() {
        let reports = StoredReports {
            declarations: [(4, ["a".to_owned()].into())].into(),
            positions: [((300, 5), (6, 7))].into(),
            region_names: ["r".to_owned()].into(),
        };
        assert_eq!(postcard::to_stdvec(&reports).unwrap(), GOLDEN_BYTES);
        assert_eq!(postcard::from_bytes(GOLDEN_BYTES), Ok(reports));
    }

    #[test]
    fn fuzz_store_reports() {
        hearthdb_fuzz::run_target([GOLDEN_BYTES], |value| postcard::from_bytes::<StoredReports>(value).is_ok());
    }
}
