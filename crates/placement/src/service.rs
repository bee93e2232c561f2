//! Serves placement requests, and replicates and publishes the planner's decisions.
//!
//! # Invariants
//! - `published_map` holds only applied records, so no store acts on a decision that a later leader does not know.
//! - Map versions start at `term << 32`. They increase across leaders without being stored, and each new leader's map
//!   replaces every record of every cached copy.

#[cfg(test)]
mod tests;

use crate::liveness::{HEARTBEAT_INTERVAL, Liveness};
use crate::planner::Planner;
use crate::rebalancer::Rebalancer;
use crate::settings::{PlacementSettings, check_replica_count, check_shard_count};
use crate::state::{KEYSPACE, Record, RegionConfig, RegionState, read_records};
use crate::status::describe_region;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput, NodeId, RegionId};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{
    PlacementRequest, PlacementResponse, Reservation, WorkerReport, format_worker_count_rejection,
};
use hearthdb_protocol::region_map::{MAP_VERSION_TERM_SHIFT, RegionMap, ShardRecord, StoreRecord, Versioned};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};
use hearthdb_protocol::topology::{NodeDescriptor, RegionDescriptor};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// A round's cost grows with the shards. After `ACTIVE_ROUND_COUNT` rounds without a decision, the interval therefore
/// grows by this much per shard.
const IDLE_ROUND_DELAY_PER_SHARD: Duration = Duration::from_micros(500);
const ACTIVE_ROUND_COUNT: usize = 10;
/// Further requests are dropped, and resent by their callers.
const MAX_DEFERRED_REQUEST_COUNT: usize = 4096;

/// What happens once a proposal is applied.
enum AppliedAction {
    Publish(Record),
    Acknowledge(Caller),
}

pub struct PlacementService {
    region: RegionId,
    settings: PlacementSettings,
    is_loaded: bool,
    state: RegionState,
    liveness: Liveness,
    rebalancer: Rebalancer,
    published_map: RegionMap,
    applied_actions: VecDeque<(ProposalId, AppliedAction)>,
    /// Requests that wait for the stored state or for the stores' first reports.
    deferred_requests: BTreeMap<Caller, PlacementRequest>,
    round_index: usize,
    last_decision_round_index: usize,
    min_new_shard_index: u32,
    /// What the workers know, in case a quorum override has lost the region's first records.
    reported_bootstrap_id: Option<u64>,
    reservation_count: u64,
    /// The reservation of the last change in this term.
    executed_reservation: Reservation,
    /// When that change was made, or else when the term began.
    last_change_time: Instant,
}

impl PlacementService {
    pub fn new(region: RegionId, settings: PlacementSettings, now: Instant) -> Self {
        Self {
            region,
            liveness: Liveness::new(now, settings.dead_store_timeout_ms),
            rebalancer: Rebalancer::new(&settings, now),
            settings,
            is_loaded: false,
            state: RegionState::default(),
            published_map: RegionMap::default(),
            applied_actions: VecDeque::new(),
            deferred_requests: BTreeMap::new(),
            round_index: 0,
            last_decision_round_index: 0,
            min_new_shard_index: 0,
            reported_bootstrap_id: None,
            reservation_count: 0,
            executed_reservation: (0, 0),
            last_change_time: now,
        }
    }

    fn get_planner(&self) -> Planner<'_> {
        Planner {
            region: self.region,
            settings: &self.settings,
            state: &self.state,
            liveness: &self.liveness,
            min_new_shard_index: self.min_new_shard_index,
        }
    }

    fn is_idle(&self) -> bool {
        self.round_index > self.last_decision_round_index + ACTIVE_ROUND_COUNT
    }

    fn propose_record(&mut self, context: &mut dyn LeaderContext, record: Record) -> ProposalId {
        tracing::debug!(?record, "placement decision");
        self.last_decision_round_index = self.round_index;
        let (proposal, batch) = context.extend_proposal();
        record.write_to(batch);
        self.state.insert_record(record.clone());
        self.applied_actions.push_back((proposal, AppliedAction::Publish(record)));
        proposal
    }

    fn publish_record(&mut self, record: Record) {
        let map = &mut self.published_map;
        map.version += 1;
        let version = map.version;
        match record {
            Record::Config(config) => map.bootstrap_id = Some(config.bootstrap_id),
            Record::Store(record) => drop(map.stores.insert(record.node.get_id(), Versioned { version, record })),
            Record::Shard(shard, entry) => drop(map.shards.insert(shard, Versioned { version, record: entry.record })),
        }
    }

    fn run_round(&mut self, context: &mut dyn LeaderContext) {
        self.liveness.advance_time(context.get_time());
        for (caller, request) in std::mem::take(&mut self.deferred_requests) {
            self.dispatch_request(context, caller, request);
        }
        if self.state.config.is_none() {
            let configured_stores = context.list_configured_stores();
            let bootstrap_id = self.reported_bootstrap_id.unwrap_or_else(|| context.generate_random());
            for record in self.get_planner().plan_bootstrap(&configured_stores, bootstrap_id).unwrap_or_default() {
                self.propose_record(context, record);
            }
        }
        if let Some(record) = self.state.config.and_then(|config| self.get_planner().plan_replica_count(config)) {
            self.propose_record(context, record);
        }
        if let Some(record) = self.state.config.and_then(|config| self.get_planner().plan_worker_count(config)) {
            self.propose_record(context, record);
        }
        if let Some(config) = self.state.config {
            for record in self.get_planner().plan_round(config, self.round_index) {
                self.propose_record(context, record);
            }
        }
        let Self { region, ref settings, ref state, ref liveness, min_new_shard_index, .. } = *self;
        self.rebalancer.handle_tick(context, &Planner { region, settings, state, liveness, min_new_shard_index });
        self.round_index += 1;
        let delay =
            if self.is_idle() { IDLE_ROUND_DELAY_PER_SHARD * self.state.shards.len() as u32 } else { Duration::ZERO };
        context.set_timer(context.get_time() + ROUND_INTERVAL + delay);
    }

    fn dispatch_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: PlacementRequest) {
        let has_reports = self.liveness.get_uptime() > HEARTBEAT_INTERVAL;
        let result = match (request, self.state.config.filter(|_| has_reports)) {
            (PlacementRequest::Heartbeat(report), _) if self.is_loaded => {
                self.handle_heartbeat(context, caller, *report)
            }
            (PlacementRequest::ListOpenShards, _) if self.state.config.is_some() => Ok(self.list_open_shards()),
            (PlacementRequest::Describe, _) if self.is_loaded && has_reports => Ok(PlacementResponse::Described(
                Box::new(describe_region(&self.state, &self.liveness, self.rebalancer.is_active())),
            )),
            (PlacementRequest::DescribeConfirmed, _) if self.is_loaded && has_reports => {
                let response = PlacementResponse::Described(Box::new(describe_region(
                    &self.state,
                    &self.liveness,
                    self.rebalancer.is_active(),
                )));
                return context.send_unconfirmed_response(caller, Response::Placement(response));
            }
            (PlacementRequest::ReserveChange, _) => {
                // The odd numbers are for `commit_change`, and must not equal a reservation.
                self.reservation_count += 2;
                let reservation = (context.get_term(), self.reservation_count);
                let response = PlacementResponse::Reserved { reservation, time_us: context.get_time().as_micros() };
                return context.send_unconfirmed_response(caller, Response::Placement(response));
            }
            // It matches only when the change would not be deferred, so the order holds at its execution.
            (PlacementRequest::ChangeInOrder { reservation, earliest_send_time_us, change }, Some(_)) => {
                if reservation.0 != context.get_term() || reservation < self.executed_reservation {
                    Ok(PlacementResponse::Outdated)
                } else if reservation == self.executed_reservation {
                    return self.dispatch_request(context, caller, *change);
                } else if earliest_send_time_us < self.last_change_time.as_micros() {
                    Ok(PlacementResponse::Late)
                } else {
                    (self.executed_reservation, self.last_change_time) = (reservation, context.get_time());
                    return self.dispatch_request(context, caller, *change);
                }
            }
            (PlacementRequest::SetDecommissioned { store, is_decommissioned }, Some(config)) => {
                return self.commit_change(context, caller, self.plan_decommission(config, &store, is_decommissioned));
            }
            (PlacementRequest::SetReplicaCount { replica_count }, Some(config)) => {
                let result =
                    check_replica_count(replica_count).and_then(|()| self.check_store_count(replica_count, None));
                let record = result
                    .map(|()| Record::Config(RegionConfig { replica_count, is_replica_count_fixed: true, ..config }));
                return self.commit_change(context, caller, record);
            }
            (PlacementRequest::SetMinShardCount { shard_count }, Some(config)) => {
                let record = Record::Config(RegionConfig { min_shard_count: shard_count, ..config });
                return self.commit_change(context, caller, check_shard_count(shard_count).map(|()| record));
            }
            (request, _) => {
                if self.deferred_requests.len() < MAX_DEFERRED_REQUEST_COUNT {
                    self.deferred_requests.insert(caller, request);
                }
                return;
            }
        };
        send_result(context, caller, result);
    }

    fn commit_change(&mut self, context: &mut dyn LeaderContext, caller: Caller, change: Result<Record, String>) {
        match change {
            Ok(record) => {
                let proposal = self.propose_record(context, record);
                self.applied_actions.push_back((proposal, AppliedAction::Acknowledge(caller)));
            }
            Err(reason) => {
                // A delayed duplicate, which might succeed, is then outdated.
                self.executed_reservation.1 += 1;
                send_result(context, caller, Err(reason));
            }
        }
    }

    fn handle_heartbeat(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        report: WorkerReport,
    ) -> Result<PlacementResponse, String> {
        if let Some(region) =
            context.get_topology().get_region(self.region).filter(|own| own.name != report.node.region)
        {
            return Err(format!(
                "store {} is configured for region {:?}, but position {} of the cluster's `regions` is {:?}",
                report.node.name, report.node.region, self.region.0, region.name
            ));
        }
        if let Some(config) = self.state.config.filter(|config| report.worker_count < config.worker_count) {
            return Err(format_worker_count_rejection(&report, config.worker_count));
        }
        self.resolve_name_conflict(context, &report.node)?;
        self.reported_bootstrap_id = self.reported_bootstrap_id.or(report.bootstrap_id);
        let known = self.state.stores.get(&report.node.get_id());
        if known.is_none_or(|store| store.node != report.node) {
            let is_decommissioned = known.is_some_and(|store| store.is_decommissioned);
            self.propose_record(context, Record::Store(StoreRecord { node: report.node.clone(), is_decommissioned }));
        }
        let delta = self.published_map.compute_delta(report.map_version);
        self.liveness.record_report(caller.address, report);
        Ok(PlacementResponse::Map(Box::new(delta)))
    }

    /// Two running stores with one name receive each other's messages, because a node's id is the hash of its name. If two
    /// regions have registered a name, the later region decommissions its store. A decommissioned store whose name another
    /// region uses is rejected, which makes it exit, but only once no shard needs it.
    fn resolve_name_conflict(&mut self, context: &mut dyn LeaderContext, store: &NodeDescriptor) -> Result<(), String> {
        let (node, name) = (store.get_id(), &store.name);
        let (Some(record), Some(config)) = (self.state.stores.get(&node), self.state.config) else { return Ok(()) };
        let regions = &context.get_topology().regions;
        let find_store = |region: &RegionDescriptor| region.stores.iter().find(|other| other.name == *name).cloned();
        let mut other_regions = regions.iter().filter(|region| region.id != self.region);
        let Some((owner_region, owner)) = other_regions.find_map(|region| Some((region.id, find_store(region)?)))
        else {
            return Ok(());
        };
        let conflict =
            format!("name={name:?} belongs to the store at {} in region {:?}", owner.peer_address, owner.region);
        if record.is_decommissioned {
            let has_replica = |record: &ShardRecord| record.list_nodes().contains(&node);
            // Shortly after a decision, a leader may still add the store as a voter, following an earlier target.
            if self.is_idle() && !self.state.iterate_shards().any(|(_, entry)| has_replica(&entry.record)) {
                return Err(format!("{conflict}, and this store is decommissioned; a new store needs another --name"));
            }
        } else if owner_region < self.region
            // A topology that lacks this store may be older than the other store's decommissioning.
            && context.get_topology().get_region(self.region).and_then(find_store).is_some()
            && let Ok(record) = self.plan_decommission(config, name, true)
        {
            tracing::error!("{conflict}; decommissioning this region's store of that name");
            self.propose_record(context, record);
        }
        Ok(())
    }

    fn list_open_shards(&self) -> PlacementResponse {
        let is_formed = |shard| self.published_map.get_shard(shard).is_some_and(|record| !record.is_bootstrapping());
        let mut stores: Vec<_> = self
            .state
            .stores
            .values()
            .filter(|store| !store.is_decommissioned)
            .map(|store| store.node.clone())
            .collect();
        stores.sort_by(|left, right| left.name.cmp(&right.name));
        PlacementResponse::OpenShards { shards: self.get_planner().list_open_shards(is_formed), stores }
    }

    fn plan_decommission(&self, config: RegionConfig, name: &str, is_decommissioned: bool) -> Result<Record, String> {
        let node = NodeId::from_name(name);
        let store = self.state.stores.get(&node).ok_or_else(|| format!("the region has no store named {name:?}"))?;
        if is_decommissioned {
            let replica_count =
                if config.is_replica_count_fixed { config.replica_count } else { config.min_replica_count };
            self.check_store_count(replica_count, Some(node))?;
        }
        Ok(Record::Store(StoreRecord { node: store.node.clone(), is_decommissioned }))
    }

    fn check_store_count(&self, replica_count: u32, excluded_node: Option<NodeId>) -> Result<(), String> {
        let is_usable =
            |node: &&NodeId| Some(**node) != excluded_node && !self.get_planner().is_losing_replicas(**node);
        let store_count = self.state.stores.keys().filter(is_usable).count();
        if store_count < replica_count as usize {
            return Err(format!(
                "{store_count} stores cannot hold {replica_count} replicas per shard: add a store first"
            ));
        }
        Ok(())
    }
}

fn send_result(context: &mut dyn LeaderContext, caller: Caller, result: Result<PlacementResponse, String>) {
    let response = result.unwrap_or_else(|reason| PlacementResponse::Rejected { reason });
    context.send_response(caller, Response::Placement(response));
}

impl ShardService for PlacementService {
    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        if let Request::Placement(request) = request {
            self.liveness.advance_time(context.get_time());
            self.dispatch_request(context, caller, request);
        }
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, applied: ProposalId) {
        while let Some((_, action)) = self.applied_actions.pop_front_if(|(proposal, _)| *proposal <= applied) {
            match action {
                AppliedAction::Publish(record) => self.publish_record(record),
                AppliedAction::Acknowledge(caller) => send_result(context, caller, Ok(PlacementResponse::Done)),
            }
        }
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        self.rebalancer.handle_response(context, call, result.ok());
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        if self.is_loaded {
            return self.rebalancer.handle_job(context, job, output);
        }
        match *output.downcast::<Result<Vec<Record>, String>>().expect("the first job reads the records") {
            Ok(records) => {
                // The term of an override exceeds the previous one's by far more than a region has shards.
                let override_term = context.list_quorum_overrides().last().map_or(0, |last| last.term);
                self.min_new_shard_index = override_term.try_into().expect("a term has at most 32 bits");
                self.published_map.version = context.get_term() << MAP_VERSION_TERM_SHIFT;
                for record in records {
                    self.state.insert_record(record.clone());
                    self.publish_record(record);
                }
                self.is_loaded = true;
                self.run_round(context);
            }
            Err(reason) => {
                tracing::error!(reason, "cannot read the placement shard");
                context.set_timer(context.get_time() + HEARTBEAT_INTERVAL);
            }
        }
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        if self.is_loaded {
            self.run_round(context);
        } else {
            let snapshot = context.get_snapshot(KEYSPACE);
            context.spawn_job(Job::new(JobClass::Read, move || read_records(snapshot.as_ref())));
        }
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        let unacknowledged_callers = self.applied_actions.into_iter().filter_map(|(_, action)| match action {
            AppliedAction::Acknowledge(caller) => Some(caller),
            AppliedAction::Publish(_) => None,
        });
        unacknowledged_callers.chain(self.deferred_requests.into_keys()).collect()
    }
}
