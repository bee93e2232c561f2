//! Runs the catalog, the directories and one client per region in virtual time, on an unreliable network.

use crate::data_shards::DataShards;
use crate::shard::{Output, Shard};
use bytes::Bytes;
use hearthdb_base::{Address, Instant, Job, JobId, NodeId, RegionId, ShardId};
use hearthdb_catalog::{
    CatalogService, CatalogSettings, CorrelationId, DirectoryClient, DirectoryEvent, DirectoryService,
};
use hearthdb_protocol::catalog::{Actor, Command, Reply, ScramVerifier, User};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse, RegionStatus, ShardStatus};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ShardService};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const RESEND_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Origin {
    Front(RegionId),
    Service { shard: ShardId, term: u64 },
}

enum Event {
    Send(CallId, ShardId, Request),
    Deliver(CallId, ShardId, Request),
    Complete(CallId, Result<Response, CallError>),
    Apply { shard: ShardId, term: u64 },
    RunJob { shard: ShardId, term: u64, id: JobId, job: Job },
}

pub struct Front {
    pub client: DirectoryClient,
    /// The users of the open connections.
    pub logins: Vec<Arc<User>>,
    pub fenced_shards: Vec<ShardId>,
    pub results: BTreeMap<CorrelationId, DirectoryEvent>,
    /// The commands in progress by the correlation id of their last submission, each with that of its first.
    pub commands: BTreeMap<CorrelationId, (CorrelationId, Command)>,
    flush_time: Instant,
}

pub struct Cluster {
    pub now: Instant,
    pub random: StdRng,
    pub fronts: BTreeMap<RegionId, Front>,
    pub data_shards: DataShards,
    pub root: Option<Actor>,
    /// These regions reach only each other. The catalog is region 0.
    pub isolated_regions: BTreeSet<u16>,
    /// The probability that a message is lost, and that a request is delivered again up to 200 s later.
    pub fault_probability: f64,
    pub copy_completion_probability: f64,
    /// The number of shards that each region's placement lists.
    pub listed_shard_count: u32,
    /// The indexes of the shards that each region's placement offers for new databases.
    pub open_shard_indexes: std::ops::Range<u32>,
    /// The index of a shard that each region's placement lists without a leader.
    pub leaderless_shard_index: Option<u32>,
    /// This region's placement lists only its system shards.
    pub region_without_data_shards: Option<u16>,
    /// Sees every delivered request, and drops it by returning false.
    pub filter_request: Box<RequestFilter>,
    shards: BTreeMap<ShardId, (Shard, Option<Box<dyn ShardService>>)>,
    calls: BTreeMap<CallId, Origin>,
    events: BTreeMap<(Instant, u64), Event>,
    event_count: u64,
}

type RequestFilter = dyn FnMut(ShardId, &mut Request) -> bool;

pub fn build_verifier(password: u64) -> Box<ScramVerifier> {
    let salt = password.to_be_bytes().to_vec();
    Box::new(ScramVerifier { salt, iteration_count: 4096, stored_key: [1; 32], server_key: [2; 32] })
}

pub const MAX_RUNNING_MOVES: usize = 4;

impl Cluster {
    pub fn new(region_count: u16, seed: u64) -> Self {
        println!("region_count={region_count} seed={seed}");
        let mut cluster = Self {
            now: Instant::default(),
            random: StdRng::seed_from_u64(seed),
            fronts: BTreeMap::new(),
            data_shards: DataShards::default(),
            root: None,
            isolated_regions: BTreeSet::new(),
            fault_probability: 0.0,
            copy_completion_probability: 0.6,
            listed_shard_count: 5,
            open_shard_indexes: 2..5,
            leaderless_shard_index: None,
            region_without_data_shards: None,
            filter_request: Box::new(|_, _| true),
            shards: BTreeMap::new(),
            calls: BTreeMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
        };
        cluster.add_shard(ShardId::CATALOG, region_count);
        (1..=region_count).for_each(|region| cluster.start_region(region, region_count));
        cluster.run_for_ms(2000);
        cluster.set_root_permission(false);
        cluster.root = cluster.resolve_user(1, "root").unwrap().map(|user| user.to_actor());
        cluster.get_front(1).logins.clear();
        cluster
    }

    pub fn start_region(&mut self, region: u16, region_count: u16) {
        self.add_shard(ShardId::for_directory(RegionId(region)), region_count);
        self.restart_front(region, region_count);
    }

    pub fn restart_front(&mut self, region: u16, region_count: u16) {
        self.calls.retain(|_, origin| !matches!(origin, Origin::Front(other) if other.0 == region));
        let client = DirectoryClient::new(RegionId(region), build_topology(region_count), self.random.random());
        let front = Front {
            client,
            logins: Vec::new(),
            fenced_shards: Vec::new(),
            results: BTreeMap::new(),
            commands: BTreeMap::new(),
            flush_time: self.now,
        };
        self.fronts.insert(RegionId(region), front);
    }

    /// The front is flushed when the cluster next runs.
    pub fn get_front(&mut self, region: u16) -> &mut Front {
        let front = self.fronts.get_mut(&RegionId(region)).unwrap();
        front.flush_time = self.now;
        front
    }

    pub fn stop_leader(&mut self, id: ShardId) {
        let (shard, service) = self.shards.get_mut(&id).unwrap();
        shard.end_term();
        service.take().map(ShardService::stop);
    }

    pub fn get_applied_index(&self, id: ShardId) -> u64 {
        self.shards[&id].0.get_applied_index()
    }

    /// Returns the topology that the node of the shard's leader follows.
    pub fn get_node_topology(&self, id: ShardId) -> &Topology {
        self.shards[&id].0.get_topology()
    }

    /// Elects a leader that has only the commits up to `index`.
    pub fn roll_back(&mut self, id: ShardId, index: u64) {
        self.replace_log(id, self.copy_log(id)[..index as usize].to_vec());
    }

    pub fn set_placement_confirmation(&mut self, id: ShardId, is_confirmed: bool) {
        self.shards.get_mut(&id).unwrap().0.is_confirmed_by_placement = is_confirmed;
    }

    /// Acts as `hearthdb init` without further arguments does.
    pub fn set_root_permission(&mut self, may_create_root: bool) {
        self.shards.get_mut(&ShardId::CATALOG).unwrap().0.permission.may_create_root = may_create_root;
    }

    /// Acts as `--lost-regions` does.
    pub fn declare_lost_regions(&mut self, regions: &[u16]) {
        let lost_regions = Vec::from_iter(regions.iter().map(u16::to_string));
        self.shards.get_mut(&ShardId::CATALOG).unwrap().0.permission.lost_regions = lost_regions;
    }

    pub fn set_configured_region_count(&mut self, id: ShardId, region_count: usize) {
        self.shards.get_mut(&id).unwrap().0.configured_region_count = region_count;
    }

    pub fn copy_log(&self, id: ShardId) -> Vec<Bytes> {
        self.shards[&id].0.applied_batches.clone()
    }

    pub fn replace_log(&mut self, id: ShardId, batches: Vec<Bytes>) {
        self.stop_leader(id);
        self.shards.get_mut(&id).unwrap().0.replace_log(batches);
        self.elect_leader(id);
    }

    /// Unlike `replace_log`, records no quorum override, so the shard cannot tell that it lacks commits.
    pub fn restore_former_group(&mut self, id: ShardId, batches: Vec<Bytes>) {
        self.stop_leader(id);
        let shard = &mut self.shards.get_mut(&id).unwrap().0;
        shard.replace_log(batches);
        shard.quorum_overrides.clear();
        self.elect_leader(id);
    }

    pub fn elect_leader(&mut self, id: ShardId) {
        self.stop_leader(id);
        let mut settings = CatalogSettings::new("root".to_owned(), *build_verifier(0));
        settings.max_running_moves_per_region_pair = MAX_RUNNING_MOVES;
        let (shard, service) = self.shards.get_mut(&id).unwrap();
        shard.timer = Some(self.now);
        *service = Some(match id {
            ShardId::CATALOG => Box::new(CatalogService::new(settings)),
            _ => Box::new(DirectoryService::default()),
        });
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end_time = self.now + Duration::from_millis(duration_ms);
        loop {
            let flush_times =
                self.fronts.iter().map(|(region, front)| (front.flush_time, Some(Origin::Front(*region))));
            let timers = self.shards.iter().filter_map(|(id, (shard, _))| {
                Some((shard.timer?, Some(Origin::Service { shard: *id, term: shard.term })))
            });
            let event_time = self.events.first_key_value().map(|((time, _), _)| (*time, None));
            let (time, origin) =
                event_time.into_iter().chain(timers).chain(flush_times).min_by_key(|item| item.0).unwrap();
            self.now = time.clamp(self.now, end_time);
            match origin {
                _ if time > end_time => return,
                Some(Origin::Front(region)) => self.flush_front(region),
                Some(Origin::Service { shard, term }) => self.run_service(shard, term, |service, shard| {
                    shard.timer = None;
                    service.handle_timer(shard);
                }),
                None => self.events.pop_first().into_iter().for_each(|(_, event)| self.handle_event(event)),
            }
        }
    }

    fn add_shard(&mut self, id: ShardId, region_count: u16) {
        self.shards.insert(id, (Shard::new(id, build_topology(region_count), self.random.random()), None));
        self.elect_leader(id);
    }

    fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), event);
    }

    fn draw_delay(&mut self, range_ms: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(range_ms))
    }

    /// Sends `event` between the origin of `call` and `shard`, in either direction.
    fn transmit_event(&mut self, call: CallId, shard: ShardId, event: Event) {
        let region = match self.calls.get(&call) {
            Some(Origin::Front(region) | Origin::Service { shard: ShardId { region, .. }, .. }) => *region,
            None => return,
        };
        let is_connected = self.isolated_regions.contains(&region.0) == self.isolated_regions.contains(&shard.region.0);
        if is_connected && !self.random.random_bool(self.fault_probability) {
            let delay = self.draw_delay(if region == shard.region { 1..3 } else { 30..75 });
            self.schedule_event(delay, event);
        }
    }

    fn start_call(&mut self, origin: Origin, call: CallId, shard: ShardId, request: Request, timeout: Duration) {
        self.calls.insert(call, origin);
        self.schedule_event(timeout, Event::Complete(call, Err(CallError::OutcomeUnknown)));
        self.handle_event(Event::Send(call, shard, request));
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Send(call, ..) if !self.calls.contains_key(&call) => {}
            Event::Send(call, shard, request) => {
                self.transmit_event(call, shard, Event::Deliver(call, shard, request.clone()));
                self.schedule_event(RESEND_INTERVAL, Event::Send(call, shard, request));
            }
            Event::Deliver(call, shard, request) => self.deliver_request(call, shard, request),
            Event::Complete(call, result) => match self.calls.remove(&call) {
                Some(Origin::Front(region)) => {
                    self.fronts.get_mut(&region).unwrap().client.handle_response(self.now, call, result);
                    self.flush_front(region);
                }
                Some(Origin::Service { shard, term }) => {
                    self.run_service(shard, term, |service, shard| service.handle_response(shard, call, result));
                }
                None => {}
            },
            Event::Apply { shard, term } => self.run_service(shard, term, |service, shard| {
                let proposal = shard.apply_next_proposal();
                service.handle_applied(shard, proposal);
            }),
            Event::RunJob { shard, term, id, job } => {
                self.run_service(shard, term, |service, shard| service.handle_job(shard, id, job.run()));
            }
        }
    }

    fn deliver_request(&mut self, call: CallId, shard: ShardId, mut request: Request) {
        if !(self.filter_request)(shard, &mut request) {
            return;
        }
        if self.random.random_bool(self.fault_probability) {
            let max_delay_ms = if self.random.random() { 5000 } else { 200_000 };
            let delay = self.draw_delay(0..max_delay_ms);
            self.schedule_event(delay, Event::Deliver(call, shard, request.clone()));
        }
        let response = match request {
            Request::Lifecycle(request) => {
                let is_isolated = |region: RegionId| self.isolated_regions.contains(&region.0);
                let is_copied = self.random.random_bool(self.copy_completion_probability);
                let can_finish_copy = |target| is_copied && is_isolated(target) == is_isolated(shard.region);
                Response::Lifecycle(self.data_shards.handle_request(shard, request, can_finish_copy))
            }
            Request::Placement(request @ (PlacementRequest::Describe | PlacementRequest::DescribeConfirmed)) => {
                // A store may respond to `Describe` with only its own shards.
                let shard_count =
                    if matches!(request, PlacementRequest::Describe) { 3 } else { self.listed_shard_count };
                let shard_count = if self.region_without_data_shards == Some(shard.region.0) { 2 } else { shard_count };
                let describe_shard = |index| ShardStatus {
                    live_bytes: 0,
                    id: ShardId { index, ..shard },
                    leader: (self.leaderless_shard_index != Some(index)).then(|| "store".to_owned()),
                    replicas: Vec::new(),
                    size_bytes: 0,
                    requests_per_second: 0,
                    waiting_for: None,
                };
                let status = RegionStatus {
                    is_rebalancing: false,
                    is_replica_count_fixed: None,
                    replica_count: 1,
                    stores: Vec::new(),
                    shards: (0..shard_count).map(describe_shard).collect(),
                };
                Response::Placement(PlacementResponse::Described(Box::new(status)))
            }
            Request::Placement(_) => {
                let shards = self.open_shard_indexes.clone().map(|index| ShardId { index, ..shard }).collect();
                Response::Placement(PlacementResponse::OpenShards { shards, stores: Vec::new() })
            }
            request => return self.inject_request(call, shard, request),
        };
        self.transmit_event(call, shard, Event::Complete(call, Ok(response)));
    }

    pub fn inject_request(&mut self, call: CallId, id: ShardId, request: Request) {
        let caller = Caller { address: Address { node: NodeId(1), worker: 0 }, call };
        if let Some((shard, _)) = self.shards.get(&id) {
            self.run_service(id, shard.term, |service, shard| service.handle_request(shard, caller, request));
        }
    }

    fn run_service(&mut self, id: ShardId, term: u64, handle: impl FnOnce(&mut dyn ShardService, &mut Shard)) {
        let Some((shard, Some(service))) = self.shards.get_mut(&id).filter(|(shard, _)| shard.term == term) else {
            return;
        };
        shard.now = self.now;
        handle(&mut **service, shard);
        let outputs = std::mem::take(&mut shard.outputs);
        if shard.seal_proposal() {
            let delay = self.draw_delay(if id == ShardId::CATALOG { 60..150 } else { 1..5 });
            self.schedule_event(delay, Event::Apply { shard: id, term });
        }
        for output in outputs {
            match output {
                Output::Call { call, shard, request, timeout } => {
                    self.start_call(Origin::Service { shard: id, term }, call, shard, request, timeout);
                }
                Output::Response(Caller { call, .. }, response) => {
                    self.transmit_event(call, id, Event::Complete(call, Ok(response)));
                }
                Output::Job(job_id, job) => {
                    let delay = self.draw_delay(1..10);
                    self.schedule_event(delay, Event::RunJob { shard: id, term, id: job_id, job });
                }
            }
        }
    }

    fn flush_front(&mut self, region: RegionId) {
        let front = self.fronts.get_mut(&region).unwrap();
        let mut calls = Vec::new();
        front.flush_time = front.client.flush(self.now, &mut |shard, request, timeout| {
            let call = CallId(self.random.random());
            calls.push((call, shard, request, timeout));
            call
        });
        while let Some(event) = front.client.poll_event() {
            if let DirectoryEvent::UserResolved { result: Ok(Some(user)), .. } = &event {
                front.logins.push(user.clone());
            }
            match event {
                DirectoryEvent::RouteResolved { correlation_id, .. }
                | DirectoryEvent::UserResolved { correlation_id, .. }
                | DirectoryEvent::SchemaResolved { correlation_id, .. } => {
                    assert!(front.results.insert(correlation_id, event).is_none())
                }
                DirectoryEvent::Completed { correlation_id, result: Ok(Reply::Resubmit(order)) } => {
                    let (first_correlation_id, command) = front.commands.remove(&correlation_id).unwrap();
                    let correlation_id = front.client.resubmit_command(self.now, order, command.clone());
                    front.commands.insert(correlation_id, (first_correlation_id, command));
                    front.flush_time = self.now;
                }
                DirectoryEvent::Completed { correlation_id, .. } => {
                    let correlation_id = front
                        .commands
                        .remove(&correlation_id)
                        .map_or(correlation_id, |(first_correlation_id, _)| first_correlation_id);
                    assert!(front.results.insert(correlation_id, event).is_none());
                }
                DirectoryEvent::UserRevoked(revoked) => front.logins.retain(|user| user.id != revoked.id),
                DirectoryEvent::UserUpdated(user) => {
                    front.logins.iter_mut().filter(|login| login.id == user.id).for_each(|login| *login = user.clone());
                }
                DirectoryEvent::TopologyChanged(_) => {}
                DirectoryEvent::FencedShardsChanged(shards) => front.fenced_shards = shards,
            }
        }
        for (call, shard, request, timeout) in calls {
            self.start_call(Origin::Front(region), call, shard, request, timeout);
        }
    }
}

/// Names each region after its number.
fn build_topology(region_count: u16) -> Topology {
    let build_region = |id: u16| RegionDescriptor { id: RegionId(id), name: id.to_string(), stores: Vec::new() };
    let build_node = |name: &str| {
        let [name, region, zone, peer_address] = [name, "", "", ""].map(str::to_owned);
        NodeDescriptor { name, role: NodeRole::Catalog, region, zone, peer_address }
    };
    Topology {
        catalog_nodes: ["c1", "c2"].map(build_node).into(),
        regions: (1..=region_count).map(build_region).collect(),
        ..Topology::default()
    }
}
