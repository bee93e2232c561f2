//! Matches responses to calls, confirms them, and resends requests when a shard's leader changes.
//!
//! # Invariants
//! - A call that is not cancelled has exactly one completion.
//! - A response with a `TermClaim` is delivered only after probes that were sent after the call began confirm it.
//!
//! In its own region a router probes only a quorum, and any follower to which it writes anyway. If that leaves a response
//! unconfirmed for `HEDGE_DELAY`, it probes all followers.
//!
//! A call costs one allocation, and is never moved. It has no timer: a periodic tick visits the calls in flight,
//! and most calls complete before the first tick.

use crate::call::{Call, CallOptions, Completion, UnconfirmedClaim};
use crate::region::Region;
use crate::route::{ProbeScope, Route};
use crate::topology::{TopologyDecision, classify_topology};
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::message::{CallId, Message, Request, Response};
use hearthdb_protocol::probe::{Probe, ProbeReply, TermClaim};
use hearthdb_protocol::region_map::{NodeList, RegionMap, RegionMapDelta};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Context;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The tick interval while a call younger than `MAX_URGENT_CALL_AGE` waits for a leader.
const URGENT_TICK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_URGENT_CALL_AGE: Duration = Duration::from_millis(500);
/// A router detects the outage of a region within about 5 s, even if it has no call to that region.
const REGION_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const TOPOLOGY_EXCHANGE_INTERVAL: Duration = Duration::from_secs(30);
/// The interval while some region is unreachable or has sent no map.
const URGENT_TOPOLOGY_EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
/// From this age on, every tick probes the call's shard for a new leader.
const SLOW_CALL_AGE: Duration = Duration::from_millis(200);
/// How long a response waits for a quorum's responses before the other followers are probed too.
const HEDGE_DELAY: Duration = Duration::from_millis(1);
/// After that, every probe of the shard goes to all its followers for this long.
const FULL_PROBE_DURATION: Duration = Duration::from_secs(1);
/// Bounds a cycle of nodes that name each other as the leader.
const MAX_REDIRECTS_PER_TICK: u8 = 3;

/// `T` is a value that the caller attaches to a call and gets back with its completion.
pub struct Router<T> {
    topology: Topology,
    own_region: Option<RegionId>,
    own_store_name: Option<String>,
    is_name_check_deferred: bool,
    failure: Option<String>,
    /// The first id of this router's calls and probes; 0 until the first use.
    first_id: u64,
    next_id: u64,
    calls: FxHashMap<CallId, Box<Call<T>>>,
    completions: VecDeque<Box<Call<T>>>,
    regions: Vec<Region>,
    routes: Vec<Route>,
    route_indexes: FxHashMap<ShardId, usize>,
    /// The routes whose `probe_scope` is not `None`.
    routes_to_probe: Vec<usize>,
    probe_targets: Vec<(Address, ShardId)>,
    /// The recipients of requests and probes since the last flush. Another message shares their socket write.
    recent_recipients: FxHashSet<Address>,
    /// The calls whose responses await a `ProbeScope::Quorum` probe, in the order of their deadlines.
    hedges: VecDeque<(Instant, CallId)>,
    disconnected_nodes: Vec<NodeId>,
    fenced_shards: Vec<ShardId>,
    has_new_leader: bool,
    next_tick_time: Option<Instant>,
    next_region_check_time: Instant,
    last_topology_exchange_time: Option<Instant>,
    has_exchanged_topology: bool,
}

impl<T> Router<T> {
    pub fn new(topology: Topology) -> Self {
        Self {
            topology,
            own_region: None,
            own_store_name: None,
            is_name_check_deferred: false,
            failure: None,
            first_id: 0,
            next_id: 0,
            calls: FxHashMap::default(),
            completions: VecDeque::new(),
            regions: Vec::new(),
            routes: Vec::new(),
            route_indexes: FxHashMap::default(),
            routes_to_probe: Vec::new(),
            probe_targets: Vec::new(),
            recent_recipients: FxHashSet::default(),
            hedges: VecDeque::new(),
            disconnected_nodes: Vec::new(),
            fenced_shards: Vec::new(),
            has_new_leader: false,
            next_tick_time: None,
            next_region_check_time: Instant::default(),
            last_topology_exchange_time: None,
            has_exchanged_topology: false,
        }
    }

    /// Makes `get_failure` report a topology from the catalog in which the node's region has another id.
    pub fn set_own_region(&mut self, region: RegionId) {
        self.own_region = Some(region);
    }

    /// Makes `get_failure` report a topology from the catalog in which another region has this joining store's name.
    pub fn set_own_store_name(&mut self, name: &str) {
        self.own_store_name = Some(name.to_owned());
    }

    /// Ignores a topology in which another region has the store's name until the map of the store's region has arrived.
    /// For a store that has lost its cached map, and so cannot know whether it has joined.
    pub fn defer_name_check(&mut self) {
        self.is_name_check_deferred = true;
    }

    /// Returns the reason if the node's configuration contradicts the cluster, in which case the process must exit.
    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    /// Fails the calls to `shards` that are in flight, and all further ones until the list is replaced.
    pub fn set_fenced_shards(&mut self, shards: Vec<ShardId>) {
        for call in self.calls.values_mut().filter(|call| shards.contains(&self.routes[call.route_index].shard)) {
            call.deadline = call.start_time;
        }
        self.fenced_shards = shards;
    }

    /// Sends `request` to the leader of `shard`. If that is fenced or its region is unreachable, the call fails at once
    /// with `NotSent`.
    pub fn start_call(
        &mut self,
        context: &mut dyn Context,
        shard: ShardId,
        request: Request,
        options: CallOptions,
        token: T,
    ) -> CallId {
        let now = context.get_time();
        let route_index = self.resolve_route(context, shard);
        let id = CallId(self.allocate_id());
        let message = Message::Request { call: id, shard, request };
        let mut call = Call::new(token, message, route_index, now, options.timeout);
        let route = &self.routes[route_index];
        if !self.regions[route.region_index].is_reachable() || self.fenced_shards.contains(&shard) {
            self.completions.push_back(call);
            return id;
        }
        if let Some(leader) = route.leader {
            call.send_request(context, route, leader, now);
            self.next_tick_time.get_or_insert_with(|| now + TICK_INTERVAL);
            self.recent_recipients.insert(route.get_address(leader));
            if options.expects_claim {
                // Between regions, a hedge would cost another long round trip.
                let is_hedged = self.own_region == Some(shard.region) && now >= route.full_probe_end_time;
                self.schedule_probe(route_index, if is_hedged { ProbeScope::Quorum } else { ProbeScope::Followers });
            }
        } else {
            self.schedule_tick(now + URGENT_TICK_INTERVAL);
        }
        assert!(self.calls.insert(id, call).is_none(), "two calls have the id {id:?}");
        id
    }

    /// Fails `call` instead of sending it again once `max_count` leaders have crashed while they held it.
    pub fn limit_leader_losses(&mut self, call: CallId, max_count: u8) {
        self.calls.entry(call).and_modify(|call| call.max_lost_leader_count = Some(max_count));
    }

    /// Fails `call` instead of sending it to another leader, however its present one is lost.
    pub fn record_long_run(&mut self, call: CallId) {
        self.calls
            .entry(call)
            .and_modify(|call| (call.is_quarantine_candidate, call.max_lost_leader_count) = (true, Some(1)));
    }

    /// Sends a request that has no response, once, to the presumed leader of `shard`. It may be lost.
    pub fn send_one_way(&mut self, context: &mut dyn Context, shard: ShardId, request: Request) {
        let route_index = self.resolve_route(context, shard);
        let call = CallId(self.allocate_id());
        let route = &self.routes[route_index];
        if let Some(leader) = route.leader.filter(|_| !self.fenced_shards.contains(&shard)) {
            context.send_message(route.get_address(leader), &Message::Request { call, shard, request });
        }
    }

    /// Sends `operation` once, under the id of `call`, to the node that holds its data request. It may be lost.
    pub fn send_follow_up(&self, context: &mut dyn Context, call: CallId, operation: DataOperation) {
        if let Some(call) = self.calls.get(&call) {
            call.send_follow_up(context, operation);
        }
    }

    /// Returns `None` unless `call` is in flight.
    pub fn get_token(&self, call: CallId) -> Option<&T> {
        self.calls.get(&call).map(|call| &call.token)
    }

    /// Discards every call in flight whose token satisfies `is_cancelled`.
    pub fn cancel_matching_calls(&mut self, is_cancelled: impl Fn(&T) -> bool) {
        self.calls.retain(|_, call| !is_cancelled(&call.token));
    }

    /// Makes every call whose token satisfies `is_expired` time out at the next tick.
    pub fn expire_matching_calls(&mut self, is_expired: impl Fn(&mut T) -> bool) {
        for call in self.calls.values_mut() {
            if is_expired(&mut call.token) {
                call.deadline = call.start_time;
            }
        }
    }

    /// Returns the tokens of the calls in flight.
    pub fn iterate_tokens(&self) -> impl Iterator<Item = &T> {
        self.calls.values().map(|call| &call.token)
    }

    /// Returns the tokens that `poll_completion` will return.
    pub fn iterate_completed_tokens(&self) -> impl Iterator<Item = &T> + Clone {
        self.completions.iter().map(|call| &call.token)
    }

    #[inline]
    pub fn poll_completion(&mut self) -> Option<Completion<T>> {
        self.completions.pop_front().map(|call| call.into_completion())
    }

    /// Consumes the messages that respond to a router, and returns any other.
    pub fn handle_message(&mut self, context: &mut dyn Context, from: Address, message: Message) -> Option<Message> {
        match message {
            Message::Response { call, response, claim } => {
                self.handle_response(context, from.node, call, response, claim)
            }
            Message::NotAccepted { call } => {
                self.calls.entry(call).and_modify(|call| call.is_accepted &= call.recipient != Some(from.node));
            }
            Message::NotLeader { call, leader } => self.handle_not_leader(context, from.node, call, leader),
            Message::ProbeReply { shards, reply } => self.handle_probe_reply(context, from.node, &shards, reply),
            Message::MapReply { region, delta } => {
                self.update_region_map(context, region, *delta);
                let region_index = self.resolve_region(region);
                self.regions[region_index].restore_map_addresses(context);
                self.regions[region_index].record_map_reply();
            }
            Message::Store(StoreMessage::Topology(topology)) => self.update_topology(context, &topology),
            other => return Some(other),
        }
        None
    }

    pub fn handle_peer_disconnected(&mut self, context: &mut dyn Context, node: NodeId) {
        let mut was_leader = false;
        let mut withheld_calls = Vec::new();
        for (id, call) in &mut self.calls {
            call.record_reset(&self.routes[call.route_index], node, context.get_time());
            if call.is_withheld {
                call.send_cancellation(context);
                withheld_calls.push(*id);
            }
        }
        withheld_calls.into_iter().for_each(|id| self.fail_call(id, CallError::OutcomeUnknown));
        for route in &mut self.routes {
            was_leader |= route.leader.take_if(|leader| *leader == node).is_some();
            if let Some((term, _)) = route.last_known_leadership.filter(|(_, leader)| *leader == node) {
                route.crashed_term = term;
            }
        }
        if was_leader {
            self.disconnected_nodes.push(node);
            self.schedule_tick(context.get_time());
        }
    }

    /// Sends the batched probes and handles timeouts. Returns the time by which it must be called again, which is the
    /// present if completions are waiting.
    pub fn flush(&mut self, context: &mut dyn Context) -> Instant {
        self.flush_with_filter(context, |_| true)
    }

    /// Like `flush`, but postpones the deliveries of the calls whose token does not satisfy `may_send`.
    pub fn flush_with_filter(&mut self, context: &mut dyn Context, may_send: impl Fn(&T) -> bool) -> Instant {
        self.initialize(context);
        let now = context.get_time();
        if self.next_tick_time.take_if(|time| *time <= now).is_some() {
            self.handle_tick(context, now);
            self.resend_calls(context, now, may_send);
        } else if self.has_new_leader {
            self.resend_calls(context, now, may_send);
        }
        let hedge_time = self.advance_hedges(now);
        self.send_probes(context, now);
        self.recent_recipients.clear();
        if now >= self.next_region_check_time {
            self.next_region_check_time = now + REGION_CHECK_INTERVAL;
            self.exchange_topology(context, now);
            for region in self.regions.iter_mut().filter(|region| self.topology.get_region(region.id).is_some()) {
                region.alternate_addresses(context, &self.topology);
                region.check_reachability(context, now);
            }
        }
        let deadline =
            self.next_tick_time.into_iter().chain(hedge_time).fold(self.next_region_check_time, Instant::min);
        if self.completions.is_empty() { deadline } else { now }
    }

    /// Returns the term in which the presumed leader of `shard` was last seen to lead, or 0.
    pub fn get_leader_term(&self, shard: ShardId) -> u64 {
        self.route_indexes.get(&shard).map_or(0, |index| self.routes[*index].leader_term)
    }

    /// Returns the voters of `shard`, as of its latest response with a claim, or else as the region's map lists them.
    pub fn list_voters(&mut self, context: &mut dyn Context, shard: ShardId) -> NodeList {
        let route_index = self.resolve_route(context, shard);
        self.routes[route_index].voters.clone()
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    /// Adopts `topology` if it is newer and keeps the ids of the regions, and registers its nodes as peers.
    pub fn update_topology(&mut self, context: &mut dyn Context, topology: &Topology) {
        self.adopt_topology(context, topology, true);
    }

    /// Adopts the topology and the map of `region` that this store had before its restart. It fails if another region has
    /// the store's name, unless the map shows that `region` still uses the store.
    pub fn restore_view(&mut self, context: &mut dyn Context, topology: &Topology, region: RegionId, map: RegionMap) {
        let is_used = self.own_store_name.as_deref().map(NodeId::from_name).is_some_and(|node| {
            map.get_store(node).is_some_and(|store| !store.is_decommissioned)
                || map.shards.values().any(|shard| shard.record.list_nodes().contains(&node))
        });
        self.adopt_topology(context, topology, !is_used);
        if self.failure.is_none() {
            self.update_region_map(context, region, RegionMapDelta { base_version: 0, changes: map });
        }
    }

    fn adopt_topology(&mut self, context: &mut dyn Context, topology: &Topology, checks_store_name: bool) {
        self.initialize(context);
        match classify_topology(&self.topology, self.own_region, topology) {
            TopologyDecision::Ignore => return,
            TopologyDecision::Fail(reason) => return self.failure = Some(reason),
            TopologyDecision::Replace => self.remove_region_states(topology),
            TopologyDecision::Adopt if topology.removed_regions != self.topology.removed_regions => {
                self.remove_region_states(topology)
            }
            TopologyDecision::Adopt => {}
        }
        let get_own_name = |topology: &Topology| Some(topology.get_region(self.own_region?)?.name.clone());
        assert_eq!(get_own_name(topology), get_own_name(&self.topology), "the id of the node's region has changed");
        if checks_store_name && let Some(reason) = self.explain_name_conflict(topology) {
            let own_map = self.own_region.and_then(|region| self.get_region_map(region));
            if !self.is_name_check_deferred || own_map.is_some_and(|map| map.version > 0) {
                self.failure = Some(reason);
            }
            return;
        }
        self.topology = topology.clone();
        self.register_topology(context);
    }

    /// Only a store that its region has not registered fails.
    fn explain_name_conflict(&self, topology: &Topology) -> Option<String> {
        let owner = topology.find_name_conflict(self.own_store_name.as_ref()?, self.own_region?)?;
        let has_joined =
            self.get_region_map(self.own_region?).is_some_and(|map| map.get_store(owner.get_id()).is_some());
        (!has_joined).then(|| {
            let (name, region, address) = (&owner.name, &owner.region, &owner.peer_address);
            format!("name={name:?} belongs to the store at {address} in region {region:?}; choose another --name")
        })
    }

    /// Returns false from the detection of an outage until `region` responds again. The catalog is region 0.
    pub fn is_region_reachable(&self, region: RegionId) -> bool {
        self.regions.iter().find(|known| known.id == region).is_none_or(Region::is_reachable)
    }

    /// Returns whether some region of the topology is unreachable.
    pub fn has_unreachable_region(&self) -> bool {
        self.regions.iter().any(|known| !known.is_reachable() && self.topology.get_region(known.id).is_some())
    }

    /// Returns whether a region or the catalog is unreachable, and no region responds. After a cut, they become
    /// unreachable a few rounds apart.
    pub fn is_losing_all_regions(&self) -> bool {
        let mut data_regions = self.regions.iter().filter(|known| self.topology.get_region(known.id).is_some());
        self.regions.iter().any(|known| !known.is_reachable()) && data_regions.all(Region::is_unresponsive)
    }

    /// Returns whether `region` is unreachable, but for no longer than a restart of its stores takes.
    pub fn may_region_be_restarting(&self, region: RegionId) -> bool {
        self.regions.iter().any(|known| known.id == region && known.may_be_restarting())
    }

    /// Returns the cached map of `region`, which may be stale or empty.
    pub fn get_region_map(&self, region: RegionId) -> Option<&RegionMap> {
        self.regions.iter().find(|known| known.id == region).map(|known| &known.map)
    }

    /// Applies `delta` to the cached map of `region`, and registers its stores as peers.
    pub fn update_region_map(&mut self, context: &mut dyn Context, region: RegionId, delta: RegionMapDelta) {
        self.initialize(context);
        let region_index = self.resolve_region(region);
        if self.regions[region_index].map.is_advanced_by(&delta) {
            for (node, store) in &delta.changes.stores {
                // A decommissioned store keeps its record, also after it has joined another region under its name.
                let has_joined = |other: &Region| {
                    other.id != region && other.map.get_store(*node).is_some_and(|record| !record.is_decommissioned)
                };
                if !(store.record.is_decommissioned && self.regions.iter().any(has_joined)) {
                    context.register_peer(&store.record.node);
                    self.regions[region_index].add_node(*node);
                }
            }
            self.regions[region_index].map.apply_delta(delta);
        }
    }

    /// Stops querying peers for the records of `region`, which the caller passes to `update_region_map` instead.
    pub fn set_map_supplied(&mut self, region: RegionId) {
        let region_index = self.resolve_region(region);
        self.regions[region_index].is_map_supplied = true;
    }

    /// Lets calls go to a store that neither the topology nor the map lists, but that can be sent messages.
    pub fn add_connected_store(&mut self, region: RegionId, node: NodeId) {
        let region_index = self.resolve_region(region);
        self.regions[region_index].add_node(node);
    }

    fn initialize(&mut self, context: &mut dyn Context) {
        if self.first_id == 0 {
            self.first_id = (context.generate_random() >> 1) + 1;
            self.next_id = self.first_id;
            self.register_topology(context);
        }
    }

    /// Discards the nodes of each configured region whose id belongs to another region, or to none, in `topology`.
    fn remove_region_states(&mut self, topology: &Topology) {
        for configured in &self.topology.regions {
            if topology.get_region(configured.id).is_none_or(|region| region.name != configured.name) {
                self.regions.iter_mut().filter(|region| region.id == configured.id).for_each(Region::clear_nodes);
                for route in self.routes.iter_mut().filter(|route| route.shard.region == configured.id) {
                    *route = Route::new(route.shard, route.region_index, NodeList::new());
                }
            }
        }
    }

    fn register_topology(&mut self, context: &mut dyn Context) {
        let Topology { catalog_nodes, regions, .. } = self.topology.clone();
        let store_lists = regions.into_iter().map(|region| (region.id, region.stores));
        for (region, nodes) in store_lists.chain([(ShardId::CATALOG.region, catalog_nodes)]) {
            let region_index = self.resolve_region(region);
            let region = &mut self.regions[region_index];
            for node in nodes {
                // A store reports a new address to its region's map before the topology learns it.
                if region.map.get_store(node.get_id()).is_none() {
                    context.register_peer(&node);
                    region.add_node(node.get_id());
                }
            }
        }
    }

    /// Offers the topology to one node of the catalog and of each region, which responds if it knows a newer one. That
    /// finds a region whose known stores have all been replaced.
    fn exchange_topology(&mut self, context: &mut dyn Context, now: Instant) {
        let mut data_regions = self.regions.iter().filter(|region| self.topology.get_region(region.id).is_some());
        // The topology with which the node has started may list only catalog nodes that have been replaced.
        let is_urgent = !self.has_exchanged_topology
            || data_regions.any(|region| !region.is_reachable() || region.map.version == 0);
        let interval = if is_urgent { URGENT_TOPOLOGY_EXCHANGE_INTERVAL } else { TOPOLOGY_EXCHANGE_INTERVAL };
        if now - *self.last_topology_exchange_time.get_or_insert(now) < interval {
            return;
        }
        (self.last_topology_exchange_time, self.has_exchanged_topology) = (Some(now), true);
        let message = Message::Store(StoreMessage::Topology(Box::new(self.topology.clone())));
        for region in &self.regions {
            if let Some(node) = region.select_node(context.generate_random()) {
                context.send_message(Address { node, worker: 0 }, &message);
            }
        }
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id - 1
    }

    fn resolve_region(&mut self, region: RegionId) -> usize {
        self.regions.iter().position(|known| known.id == region).unwrap_or_else(|| {
            self.regions.push(Region::new(region));
            self.regions.len() - 1
        })
    }

    fn resolve_route(&mut self, context: &mut dyn Context, shard: ShardId) -> usize {
        if let Some(route_index) = self.route_indexes.get(&shard) {
            return *route_index;
        }
        self.initialize(context);
        let region_index = self.resolve_region(shard.region);
        let region = &mut self.regions[region_index];
        self.routes.push(Route::new(shard, region_index, region.list_candidates(shard)));
        if region.map.get_shard(shard).is_none() {
            let now = context.get_time();
            region.query_map(context, now);
        }
        self.route_indexes.insert(shard, self.routes.len() - 1);
        self.routes.len() - 1
    }

    fn schedule_tick(&mut self, time: Instant) {
        self.next_tick_time = Some(self.next_tick_time.map_or(time, |scheduled| scheduled.min(time)));
    }

    fn schedule_probe(&mut self, route_index: usize, scope: ProbeScope) {
        let route = &mut self.routes[route_index];
        if route.probe_scope == ProbeScope::None {
            self.routes_to_probe.push(route_index);
        }
        route.probe_scope = route.probe_scope.max(scope);
    }

    fn complete_call(&mut self, id: CallId) -> &mut Call<T> {
        let call = self.calls.remove(&id).unwrap_or_else(|| panic!("call {id:?} completes a second time"));
        self.completions.push_back(call);
        self.completions.back_mut().expect("a call was just added")
    }

    fn fail_call(&mut self, id: CallId, error: CallError) {
        self.complete_call(id).result = Err(error);
    }

    /// Applies `update` to a route from whose region a response has arrived, and reacts to a change of its leader.
    fn update_route(&mut self, context: &mut dyn Context, route_index: usize, update: impl FnOnce(&mut Route)) {
        let route = &mut self.routes[route_index];
        let region = &mut self.regions[route.region_index];
        region.record_probe_result();
        let previous = (route.leader, route.leader_term);
        update(route);
        if (route.leader, route.leader_term) != previous {
            route.leader.take_if(|leader| !region.has_node(*leader));
            match route.leader {
                Some(_) => self.has_new_leader = true,
                None => self.schedule_tick(context.get_time() + URGENT_TICK_INTERVAL),
            }
        }
    }

    fn handle_response(
        &mut self,
        context: &mut dyn Context,
        responder: NodeId,
        id: CallId,
        response: Response,
        claim: Option<TermClaim>,
    ) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        prefetch_memory(&**call);
        let route_index = call.route_index;
        call.result = Ok(response);
        self.update_route(context, route_index, |route| {
            claim.iter().for_each(|claim| route.record_claim(responder, claim));
        });
        let route = &mut self.routes[route_index];
        let Some(claim) = claim.filter(|claim| !route.is_confirmed(id, responder, claim)) else {
            self.complete_call(id);
            return;
        };
        let (has_probe, is_fully_probed) = (route.has_probe_since(id), route.is_probed_since(id, responder, &claim));
        let is_hedged = self.own_region == Some(route.shard.region);
        route.unconfirmed_calls.push(id);
        self.calls.entry(id).and_modify(|call| call.await_confirmation(UnconfirmedClaim { responder, claim }));
        match is_fully_probed {
            true => {}
            false if has_probe && is_hedged => self.hedges.push_back((context.get_time() + HEDGE_DELAY, id)),
            false => self.schedule_probe(route_index, ProbeScope::Followers),
        }
    }

    /// Schedules a probe of all followers for each response that has waited for `HEDGE_DELAY`. Returns the next deadline.
    fn advance_hedges(&mut self, now: Instant) -> Option<Instant> {
        loop {
            let &(deadline, id) = self.hedges.front()?;
            if let Some(call) = self.calls.get(&id).filter(|call| call.unconfirmed.is_some()) {
                if now < deadline {
                    return Some(deadline);
                }
                self.routes[call.route_index].full_probe_end_time = now + FULL_PROBE_DURATION;
                self.schedule_probe(call.route_index, ProbeScope::Followers);
            }
            self.hedges.pop_front();
        }
    }

    fn handle_not_leader(&mut self, context: &mut dyn Context, node: NodeId, id: CallId, hint: Option<NodeId>) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.unresponsive_holder.take_if(|(holder, _)| *holder == node);
        if call.recipient != Some(node) {
            return;
        }
        (call.recipient, call.holder_term, call.is_quarantine_candidate) = (None, None, false);
        call.redirect_count = call.redirect_count.saturating_add(1);
        let route_index = call.route_index;
        self.update_route(context, route_index, |route| {
            if route.leader == Some(node) {
                route.leader = hint.filter(|hint| *hint != node);
            }
        });
        self.has_new_leader |= self.routes[route_index].leader.is_some();
        self.schedule_tick(context.get_time() + URGENT_TICK_INTERVAL);
    }

    fn handle_probe_reply(&mut self, context: &mut dyn Context, node: NodeId, shards: &[ShardId], reply: ProbeReply) {
        // This also keeps a response to an earlier start of the process from confirming a call.
        if !(self.first_id..self.next_id).contains(&reply.id) {
            return;
        }
        for (shard, probe_result) in shards.iter().zip(reply.results) {
            let Some(&route_index) = self.route_indexes.get(shard) else { continue };
            self.update_route(context, route_index, |route| route.record_probe_result(node, reply.id, probe_result));
            let mut unconfirmed_calls = std::mem::take(&mut self.routes[route_index].unconfirmed_calls);
            unconfirmed_calls.retain(|&id| {
                let Some(call) = self.calls.get_mut(&id) else { return false };
                let route = &self.routes[route_index];
                let Some(held) = &call.unconfirmed else { return false };
                let is_confirmed = route.is_confirmed(id, held.responder, &held.claim);
                if is_confirmed {
                    self.complete_call(id);
                }
                !is_confirmed
            });
            self.routes[route_index].unconfirmed_calls = unconfirmed_calls;
        }
    }

    fn handle_tick(&mut self, context: &mut dyn Context, now: Instant) {
        let mut failed_calls = Vec::new();
        let mut searched_routes = Vec::new();
        let mut is_urgent = false;
        for (id, call) in &mut self.calls {
            let route = &mut self.routes[call.route_index];
            if call.deadline <= now || !self.regions[route.region_index].is_reachable() {
                call.send_cancellation(context);
                failed_calls.push((*id, call.get_error()));
                continue;
            }
            call.redirect_count = 0;
            call.recipient.take_if(|node| self.disconnected_nodes.contains(node));
            let age = now - call.start_time;
            is_urgent |= route.leader.is_none() && age < MAX_URGENT_CALL_AGE;
            if route.leader.is_none() || age >= SLOW_CALL_AGE {
                searched_routes.push(call.route_index);
            }
        }
        self.disconnected_nodes.clear();
        if !failed_calls.is_empty() {
            failed_calls.into_iter().for_each(|(id, error)| self.fail_call(id, error));
            for route in &mut self.routes {
                route.unconfirmed_calls.retain(|id| self.calls.contains_key(id));
            }
        }
        searched_routes.into_iter().for_each(|index| self.schedule_probe(index, ProbeScope::AllCandidates));
        let mut has_unreachable_region = false;
        for region in self.regions.iter_mut().filter(|region| !region.is_reachable()) {
            region.query_map(context, now);
            has_unreachable_region = true;
        }
        if has_unreachable_region || !self.calls.is_empty() {
            self.schedule_tick(now + if is_urgent { URGENT_TICK_INTERVAL } else { TICK_INTERVAL });
        }
    }

    /// Sends each request that the current leader of its shard may not hold.
    fn resend_calls(&mut self, context: &mut dyn Context, now: Instant, may_send: impl Fn(&T) -> bool) {
        self.has_new_leader = false;
        let mut resends = Vec::new();
        for (id, call) in self.calls.iter_mut().filter(|(_, call)| call.redirect_count <= MAX_REDIRECTS_PER_TICK) {
            let route = &self.routes[call.route_index];
            call.update_holder_term(route);
            let accepts_follower = call.is_servable_without_leader() && now - call.start_time >= SLOW_CALL_AGE;
            let Some(node) = route.leader.or_else(|| route.find_responsive_replica().filter(|_| accepts_follower))
            else {
                continue;
            };
            let has_stale_claim = call.unconfirmed.as_ref().is_some_and(|held| held.claim.term < route.leader_term);
            let is_due = call.recipient != Some(node) || has_stale_claim || call.is_resend_due(now);
            if is_due && now < call.deadline && may_send(&call.token) {
                resends.push((*id, node));
            }
        }
        resends.sort_unstable();
        for (id, node) in resends {
            let call = self.calls.get_mut(&id).expect("a call is removed only at its completion");
            let route = &self.routes[call.route_index];
            if call.should_await_redirect(route, now) {
                continue;
            }
            call.count_lost_leader(route, now);
            if call.is_withheld {
                self.fail_call(id, CallError::OutcomeUnknown);
            } else {
                call.send_request(context, route, node, now);
            }
        }
    }

    /// Sends one probe per peer for all scheduled routes.
    fn send_probes(&mut self, context: &mut dyn Context, now: Instant) {
        if self.routes_to_probe.is_empty() {
            return;
        }
        let id = self.allocate_id();
        for route_index in self.routes_to_probe.drain(..) {
            let route = &mut self.routes[route_index];
            let region = &mut self.regions[route.region_index];
            let mut nodes = route.voters.clone();
            nodes.retain(|node| region.has_node(*node));
            let scope = std::mem::replace(&mut route.probe_scope, ProbeScope::None);
            let is_search = scope == ProbeScope::AllCandidates;
            if is_search || nodes.len() < route.voters.len() {
                region.query_map(context, now);
            }
            if is_search {
                nodes.extend(
                    region.list_candidates(route.shard).into_iter().filter(|node| !route.voters.contains(node)),
                );
                if route.leader.is_none() {
                    // After a quorum override, no node that the map lists may know the shard's leader.
                    nodes.extend(region.sample_other_nodes(&nodes));
                }
                let reported_leader = route.find_reported_leader();
                nodes.extend(reported_leader.filter(|node| region.has_node(*node) && !nodes.contains(node)));
            } else {
                nodes.retain(|node| Some(*node) != route.leader);
            }
            if scope == ProbeScope::Quorum {
                route.select_quorum(&mut nodes, |node| self.recent_recipients.contains(&route.get_address(node)));
            }
            self.recent_recipients.extend(nodes.iter().map(|node| route.get_address(*node)));
            self.probe_targets.extend(nodes.iter().map(|node| (route.get_address(*node), route.shard)));
            route.record_probe(id, nodes);
        }
        self.probe_targets.sort_unstable_by_key(|(address, _)| *address);
        for targets in self.probe_targets.chunk_by(|left, right| left.0 == right.0) {
            let shards = targets.iter().map(|(_, shard)| *shard).collect();
            context.send_message(targets[0].0, &Message::Probe(Probe { id, shards }));
        }
        self.probe_targets.clear();
    }
}
