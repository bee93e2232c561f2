//! The session registries of all stores, which the fronts of one test share.

use crate::fixture::MockContext;
use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::{RegionMap, ShardRecord, Versioned};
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
    context: MockContext,
    /// The messages for each front, with their senders.
    pub mailboxes: BTreeMap<Address, VecDeque<(Address, Message)>>,
}

impl Registries {
    pub fn new(topology: &Topology) -> Self {
        let (mut maps, mut stores) = (BTreeMap::new(), BTreeMap::new());
        for region in &topology.regions {
            let voters = region.stores.iter().map(|store| store.get_id()).collect();
            let record = ShardRecord { target: Clone::clone(&voters), voters, ..ShardRecord::default() };
            for node in &record.voters {
                stores.insert(*node, (region.id, SessionRegistry::new(region.id, Duration::ZERO, Instant::default())));
            }
            let shards = [(ShardId::for_directory(region.id), Versioned { version: 1, record })].into();
            maps.insert(region.id, RegionMap { version: 1, shards, ..RegionMap::default() });
        }
        Self { maps, stores, context: MockContext::new(0), mailboxes: BTreeMap::new() }
    }

    pub fn restart_store(&mut self, name: &str) {
        let (region, registry) = self.stores.get_mut(&NodeId::from_name(name)).unwrap();
        *registry = SessionRegistry::new(*region, Duration::ZERO, self.context.now);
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
        let mut queue = VecDeque::from([(from, to, Message::Session(message))]);
        while let Some((from, to, message)) = queue.pop_front() {
            match (self.stores.get_mut(&to.node), message) {
                _ if unreachable_nodes.iter().any(|name| NodeId::from_name(name) == to.node) => {}
                (Some((region, registry)), Message::Session(message)) => {
                    self.context.address = to;
                    registry.handle_message(&mut self.context, &self.maps[region], from, message);
                    queue.extend(self.context.messages.drain(..).map(|(recipient, message)| (to, recipient, message)));
                }
                (_, message) => self.mailboxes.entry(to).or_default().push_back((from, message)),
            }
        }
    }
}
