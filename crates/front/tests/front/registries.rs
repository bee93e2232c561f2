//! The session registries of all stores, which the fronts of one test share.

use crate::fixture::MockContext;
use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::{DiskId, NodeList, RegionMap, ShardRecord, Versioned};
use hearthdb_protocol::session_registry::{ClaimOwner, RequestBatch, SessionAction, SessionMessage, SessionRequest};
use hearthdb_protocol::topology::Topology;
use hearthdb_session_registry::SessionRegistry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The stores have run for this long when the fronts start.
const UPTIME: Duration = Duration::from_secs(100);

pub struct Registries {
    /// Each region has only its directory, whose voters are all of its stores.
    pub maps: BTreeMap<RegionId, RegionMap>,
    stores: BTreeMap<NodeId, (RegionId, SessionRegistry)>,
    /// The maps of the stores that adopt no newer one.
    frozen_maps: BTreeMap<NodeId, RegionMap>,
    context: MockContext,
    /// The messages for each front, with their senders.
    pub mailboxes: BTreeMap<Address, VecDeque<(Address, Message)>>,
    /// Every batch that a store has received, with its sender and the store.
    pub received_batches: Vec<(Address, Address, RequestBatch)>,
}

impl Registries {
    pub fn new(topology: &Topology) -> Self {
        let (mut maps, mut stores) = (BTreeMap::new(), BTreeMap::new());
        for region in &topology.regions {
            let voters = region.stores.iter().map(|store| store.get_id()).collect();
            let record = ShardRecord { target: Clone::clone(&voters), voters, ..ShardRecord::default() };
            for node in &record.voters {
                stores.insert(
                    *node,
                    (region.id, SessionRegistry::new(region.id, Duration::ZERO, false, Instant::default())),
                );
            }
            let shards = [(ShardId::for_directory(region.id), Versioned { version: 1, record })].into();
            maps.insert(region.id, RegionMap { version: 1, shards, ..RegionMap::default() });
        }
        let (context, mailboxes, received_batches) = (MockContext::new(0), BTreeMap::new(), Vec::new());
        let mut registries = Self { maps, stores, frozen_maps: BTreeMap::new(), context, mailboxes, received_batches };
        // A store's coverage starts with its first map.
        registries.tick_stores(&[]);
        registries
    }

    pub fn restart_store(&mut self, name: &str) {
        let (region, registry) = self.stores.get_mut(&NodeId::from_name(name)).unwrap();
        *registry = SessionRegistry::new(*region, Duration::ZERO, false, self.context.now);
    }

    pub fn freeze_map(&mut self, name: &str) {
        let node = NodeId::from_name(name);
        self.frozen_maps.insert(node, self.maps[&self.stores[&node].0].clone());
    }

    /// Publishes a map in which the local shard `index` has `voter_names`. Without voters, the first three
    /// stores are bootstrapping it.
    pub fn set_voters(&mut self, index: u32, voter_names: &[&str]) {
        let (region, voters) = (RegionId(1), NodeList::from_iter(voter_names.iter().copied().map(NodeId::from_name)));
        let bootstrap_disks = Vec::from_iter(voters.is_empty().then_some(DiskId(1)));
        let initial_members = NodeList::from_iter(["local", "second", "third"].map(NodeId::from_name));
        let target = if voters.is_empty() { initial_members } else { voters.clone() };
        let map = self.maps.get_mut(&region).unwrap();
        map.version += 1;
        let record = ShardRecord { target, voters, bootstrap_disks, ..ShardRecord::default() };
        map.shards.insert(ShardId { region, index, worker: 0 }, Versioned { version: map.version, record });
    }

    /// Starts a change of the voters of the shard at index 0.
    pub fn set_target(&mut self, target_names: &[&str]) {
        let map = self.maps.get_mut(&RegionId(1)).unwrap();
        map.version += 1;
        let entry = map.shards.values_mut().next().unwrap();
        (entry.version, entry.record.target) =
            (map.version, target_names.iter().copied().map(NodeId::from_name).collect());
    }

    /// Runs a tick of every store, and delivers the resulting messages except to `unreachable_nodes`.
    pub fn tick_stores(&mut self, unreachable_nodes: &[&str]) {
        let mut queue = VecDeque::new();
        for (node, (region, registry)) in &mut self.stores {
            let from = Address { node: *node, worker: 0 };
            self.context.address = from;
            registry.handle_tick(&mut self.context, self.frozen_maps.get(node).unwrap_or(&self.maps[region]));
            queue.extend(self.context.messages.drain(..).map(|(to, message)| (from, to, message)));
        }
        self.deliver_queue(queue, unreachable_nodes);
    }

    /// Sends the store `name` one claim for each of `session_count` new sessions of its region.
    pub fn claim_sessions(&mut self, name: &str, session_count: u128) {
        let build_claim = |serial: u128| SessionRequest {
            token: None,
            id: TransactionId { session: SessionKey(serial.to_le_bytes()), number: 1 },
            owner: ClaimOwner { front: 0, serial: 0 },
            action: SessionAction::Claim { tracks_region: false },
        };
        let store = Address { node: NodeId::from_name(name), worker: 0 };
        let (origin, requests) = (self.stores[&store.node].0, (0..session_count).map(build_claim).collect());
        let batch = RequestBatch { origin, map_version: 1, requests };
        self.deliver_message(store, store, SessionMessage::Requests(batch), &[]);
    }

    /// The stores' clock is that of the front which is furthest ahead.
    pub fn advance_clock(&mut self, front_time: Instant) {
        self.context.now = self.context.now.max(front_time + UPTIME);
    }

    /// Also delivers the messages between stores that follow from `message`.
    pub fn deliver_message(&mut self, from: Address, to: Address, message: SessionMessage, unreachable_nodes: &[&str]) {
        self.deliver_queue([(from, to, Message::Session(message))].into(), unreachable_nodes);
    }

    fn deliver_queue(&mut self, mut queue: VecDeque<(Address, Address, Message)>, unreachable_nodes: &[&str]) {
        while let Some((from, to, message)) = queue.pop_front() {
            match (self.stores.get_mut(&to.node), message) {
                _ if unreachable_nodes.iter().any(|name| NodeId::from_name(name) == to.node) => {}
                (Some((region, registry)), Message::Session(message)) => {
                    if let SessionMessage::Requests(batch) = &message {
                        self.received_batches.push((from, to, batch.clone()));
                    }
                    self.context.address = to;
                    let map = self.frozen_maps.get(&to.node).unwrap_or(&self.maps[region]);
                    registry.handle_message(&mut self.context, map, from, message);
                    queue.extend(self.context.messages.drain(..).map(|(recipient, message)| (to, recipient, message)));
                }
                (_, message) => self.mailboxes.entry(to).or_default().push_back((from, message)),
            }
        }
    }
}
