//! What a router knows about one region: its map, and whether it responds. The catalog's nodes count as region 0.

use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::{NodeList, RegionMap};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Context;
use std::time::Duration;

const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// A region that has responded is not queried again for this long, however slow its calls are.
const RESPONSIVE_QUERY_INTERVAL: Duration = Duration::from_millis(300);
/// Rounds are counted instead of time, so that a pause of this process does not make a region look unreachable.
const MAX_FAILED_ROUND_COUNT: u32 = 16;
/// Within this many rounds without a response, about 5 s, a supervisor can restart all stores of a region.
const MAX_RESTART_ROUND_COUNT: u32 = 50;
/// Longer than an attempt to connect.
const ROUNDS_PER_ADDRESS_SOURCE: u32 = 24;
/// The nodes tried at once for a shard that the map does not list, and in a region that does not respond.
const SAMPLE_SIZE: usize = 5;

pub(crate) struct Region {
    pub id: RegionId,
    pub map: RegionMap,
    /// The router's owner passes in the changes to `map`, so queries only test reachability.
    pub is_map_supplied: bool,
    /// The registered nodes of the region, from the topology and from `map`.
    nodes: Vec<NodeId>,
    sample_offset: usize,
    failed_round_count: u32,
    last_query_time: Option<Instant>,
    /// No map has arrived since the last query. Responses to calls do not show that its recipient is alive.
    is_query_outstanding: bool,
    /// The stores that `map` lists are registered with their addresses in the topology.
    uses_topology_addresses: bool,
}

impl Region {
    pub fn new(id: RegionId) -> Self {
        let map = RegionMap::default();
        Self {
            id,
            map,
            is_map_supplied: false,
            nodes: Vec::new(),
            sample_offset: 0,
            failed_round_count: 0,
            last_query_time: None,
            is_query_outstanding: false,
            uses_topology_addresses: false,
        }
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    pub fn add_node(&mut self, node: NodeId) {
        if !self.has_node(node) {
            self.nodes.push(node);
        }
    }

    pub fn clear_nodes(&mut self) {
        *self = Self::new(self.id);
    }

    /// Returns the nodes that may hold a replica of `shard`, the most probable leader first.
    pub fn list_candidates(&self, shard: ShardId) -> NodeList {
        self.map.get_shard(shard).map_or_else(|| self.sample_nodes(SAMPLE_SIZE), |record| record.list_nodes())
    }

    /// Returns a few nodes that are not among `excluded_nodes`. Each map query changes the sample.
    pub fn sample_other_nodes(&self, excluded_nodes: &[NodeId]) -> NodeList {
        self.sample_nodes(SAMPLE_SIZE).into_iter().filter(|node| !excluded_nodes.contains(node)).collect()
    }

    pub fn is_reachable(&self) -> bool {
        self.failed_round_count <= MAX_FAILED_ROUND_COUNT
    }

    /// Returns whether the region is at least halfway to becoming unreachable.
    pub fn is_unresponsive(&self) -> bool {
        self.failed_round_count > MAX_FAILED_ROUND_COUNT / 2
    }

    pub fn may_be_restarting(&self) -> bool {
        !self.is_reachable() && self.failed_round_count <= MAX_RESTART_ROUND_COUNT
    }

    pub fn record_probe_result(&mut self) {
        if !self.is_reachable() {
            tracing::info!(region = self.id.0, "region is reachable again");
        }
        self.failed_round_count = 0;
    }

    pub fn record_map_reply(&mut self) {
        self.is_query_outstanding = false;
        self.record_probe_result();
    }

    /// Tries the stores' addresses from the topology and from the map alternately, while none responds. Either can be
    /// newer.
    pub fn alternate_addresses(&mut self, context: &mut dyn Context, topology: &Topology) {
        if self.failed_round_count / ROUNDS_PER_ADDRESS_SOURCE % 2 == 1 {
            self.uses_topology_addresses = true;
            let stores = topology.get_region(self.id).into_iter().flat_map(|region| &region.stores);
            stores.for_each(|store| context.register_peer(store));
        } else if !self.is_reachable() {
            self.restore_map_addresses(context);
        }
    }

    pub fn restore_map_addresses(&mut self, context: &mut dyn Context) {
        if std::mem::take(&mut self.uses_topology_addresses) {
            self.map
                .stores
                .values()
                .filter(|store| !store.record.is_decommissioned)
                .for_each(|store| context.register_peer(&store.record.node));
        }
    }

    /// Tests reachability without a call. Keeps querying the node that responds, so that it needs only one connection.
    pub fn check_reachability(&mut self, context: &mut dyn Context, now: Instant) {
        let responder_offset = (self.failed_round_count == 0).then_some(self.sample_offset);
        self.query_map(context, now);
        self.sample_offset = responder_offset.unwrap_or(self.sample_offset);
    }

    /// Requests changes to the map, at a bounded rate. The query doubles as the test of reachability.
    pub fn query_map(&mut self, context: &mut dyn Context, now: Instant) {
        let has_responded = self.failed_round_count == 0;
        let interval = if has_responded && self.map.version > 0 { RESPONSIVE_QUERY_INTERVAL } else { QUERY_INTERVAL };
        if self.last_query_time.is_some_and(|time| now - time < interval) {
            return;
        }
        self.last_query_time = Some(now);
        let known_version = if self.is_map_supplied { u64::MAX } else { self.map.version };
        let query = Message::MapQuery { region: self.id, known_version };
        let was_query_outstanding = std::mem::replace(&mut self.is_query_outstanding, true);
        for node in self.sample_nodes(if has_responded && !was_query_outstanding { 1 } else { SAMPLE_SIZE }) {
            context.send_message(Address { node, worker: 0 }, &query);
            self.sample_offset = (self.sample_offset + 1) % self.nodes.len();
        }
        if self.failed_round_count == MAX_FAILED_ROUND_COUNT {
            tracing::warn!(region = self.id.0, "region is unreachable; calls to it fail until it answers");
        }
        self.failed_round_count = self.failed_round_count.saturating_add(1);
    }

    pub fn select_node(&self, random: u64) -> Option<NodeId> {
        Some(self.nodes[(random as usize).checked_rem(self.nodes.len())?])
    }

    fn sample_nodes(&self, max_count: usize) -> NodeList {
        let (head, tail) = self.nodes.split_at(self.sample_offset);
        tail.iter().chain(head).take(max_count).copied().collect()
    }
}
