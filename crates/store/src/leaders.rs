//! Starts, drives and stops the services of the shards that one worker leads.

use crate::admission::{AdmissionDecision, ClientRequest, StoreAdmission};
use crate::host::{CallOwner, ReplicaHost, ServiceId};
use crate::leader::{LeaderState, PendingWork, ServiceContext, advance_timer, send_response};
use crate::settings::StoreSettings;
use hearthdb_base::{Instant, ShardId};
use hearthdb_catalog::{CatalogService, DirectoryService};
use hearthdb_placement::PlacementService;
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{Message, Request, Response};
use hearthdb_protocol::service::{Caller, LeaderContext, MAX_PREFETCHED_REQUEST_COUNT, PrefetchStep, ShardService};
use hearthdb_protocol::worker::Context;
use hearthdb_transaction::{DataService, OverriddenDataService, WorkerResources};
use std::collections::BTreeMap;
use std::time::Duration;

/// Further requests for a service that is about to start receive `NotLeader`.
const MAX_HELD_REQUEST_COUNT: usize = 4096;

struct Leader {
    service: Box<dyn ShardService>,
    state: LeaderState,
    request_count: u64,
}

pub(crate) struct Leaders {
    leaders: BTreeMap<ShardId, Leader>,
    pending_work: PendingWork,
    /// Requests that arrived between winning an election and applying the term's first entry.
    held_requests: Vec<(ShardId, Caller, Request)>,
    /// Requests that are handled together, before any other event and before the flush.
    request_batch: Vec<ClientRequest>,
    admission: StoreAdmission,
    transaction_resources: WorkerResources,
    has_placement_response: bool,
}

/// Responds to a request that no service has seen.
fn reject_request(context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId, caller: Caller) {
    context.send_message(caller.address, &Message::NotAccepted { call: caller.call });
    host.send_not_leader(context, shard, caller);
}

impl Leaders {
    pub fn new(settings: &StoreSettings) -> Self {
        let purge_period = Duration::from_secs(settings.storage.purge_period_seconds);
        let erasure_deadline = Duration::from_secs(settings.storage.erasure_deadline_seconds);
        let limits = Limits { purge_period, erasure_deadline, ..settings.limits.clone() };
        Self {
            leaders: BTreeMap::new(),
            pending_work: PendingWork::default(),
            held_requests: Vec::new(),
            request_batch: Vec::with_capacity(MAX_PREFETCHED_REQUEST_COUNT),
            admission: StoreAdmission::new(settings),
            has_placement_response: false,
            transaction_resources: WorkerResources::with_store_memory(limits, settings.memory.clone())
                .with_archive(settings.archive.clone()),
        }
    }

    pub fn record_placement_response(&mut self) {
        if !std::mem::replace(&mut self.has_placement_response, true) {
            self.leaders.values_mut().for_each(|leader| leader.state.has_placement_response = true);
        }
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        self.leaders.keys().copied().collect()
    }

    pub fn get_service(&self, shard: ShardId) -> Option<&dyn ShardService> {
        self.leaders.get(&shard).map(|leader| &*leader.service)
    }

    pub fn get_term(&self, shard: ShardId) -> Option<u64> {
        self.leaders.get(&shard).map(|leader| leader.state.id.term)
    }

    pub fn is_running(&self, id: ServiceId) -> bool {
        self.get_term(id.shard) == Some(id.term)
    }

    pub fn has_snapshots(&self, shard: ShardId) -> bool {
        self.leaders.get(&shard).is_some_and(|leader| leader.service.has_snapshots())
    }

    pub fn has_only_old_transactions(&self, shard: ShardId) -> bool {
        self.leaders.get(&shard).is_some_and(|leader| leader.service.has_only_old_transactions())
    }

    pub fn is_drained(&self, shard: ShardId) -> bool {
        self.leaders.get(&shard).is_some_and(|leader| leader.service.is_drained())
    }

    /// Returns the shard's requests since the previous call.
    pub fn take_request_count(&mut self, shard: ShardId) -> u64 {
        self.leaders.get_mut(&shard).map_or(0, |leader| std::mem::take(&mut leader.request_count))
    }

    pub fn get_earliest_timer(&self) -> Option<Instant> {
        self.pending_work.earliest_timer.into_iter().chain(self.admission.get_deadline()).min()
    }

    pub fn has_open_batches(&self) -> bool {
        !self.pending_work.proposing_shards.is_empty()
    }

    pub fn start_service(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, id: ServiceId) {
        let shard = id.shard;
        tracing::info!(%shard, term = id.term, "leadership started");
        let Some(metadata) = host.replication.get_snapshot_metadata(shard) else {
            // The replica has been discarded since the event, and `LeadershipEnded` follows.
            return;
        };
        let state = LeaderState::new(id, metadata.membership.overrides, self.has_placement_response);
        let service: Box<dyn ShardService> = if shard.is_data() && state.overrides.is_empty() {
            Box::new(DataService::new(self.transaction_resources.clone()))
        } else if shard.is_data() {
            Box::new(OverriddenDataService::new(self.transaction_resources.clone()))
        } else if shard == ShardId::CATALOG {
            Box::new(CatalogService::new(host.settings.catalog.clone().expect("only catalog nodes host the catalog")))
        } else if shard == ShardId::for_directory(shard.region) {
            Box::new(DirectoryService::default())
        } else {
            Box::new(PlacementService::new(shard.region, host.settings.placement.clone(), context.get_time()))
        };
        let previous = self.leaders.insert(shard, Leader { service, state, request_count: 0 });
        assert!(previous.is_none(), "shard {shard} starts a service in term {} while another runs", id.term);
        self.call_service(context, host, shard, |service, context| service.handle_timer(context));
        self.retry_held_requests(context, host);
    }

    pub fn stop_service(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) {
        let Some(leader) = self.leaders.remove(&shard) else { return };
        tracing::info!(%shard, term = leader.state.id.term, "leadership ended");
        host.router.cancel_matching_calls(|owner| *owner == CallOwner::Service(leader.state.id));
        for caller in self.admission.remove_shard(shard) {
            reject_request(context, host, shard, caller);
        }
        for caller in leader.service.stop() {
            host.send_not_leader(context, shard, caller);
        }
    }

    /// Does nothing unless the shard's service is running.
    pub fn call_service(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        shard: ShardId,
        handler: impl FnOnce(&mut dyn ShardService, &mut dyn LeaderContext),
    ) {
        if let Some(Leader { service, state, .. }) = self.leaders.get_mut(&shard) {
            handler(
                service.as_mut(),
                &mut ServiceContext { context, host, state, pending_work: &mut self.pending_work },
            );
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        shard: ShardId,
        caller: Caller,
        request: Request,
    ) {
        if let Some(leader) = self.leaders.get_mut(&shard) {
            leader.request_count += 1;
            self.call_service(context, host, shard, |service, context| {
                service.handle_request(context, caller, request)
            });
        } else if host.is_leader(shard) && self.held_requests.len() < MAX_HELD_REQUEST_COUNT {
            self.held_requests.push((shard, caller, request));
        } else {
            reject_request(context, host, shard, caller);
        }
    }

    /// Like `handle_request`, but through admission control, and perhaps only in `handle_request_batch`.
    pub fn batch_request(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, client: ClientRequest) {
        self.request_batch.push(client);
        if self.request_batch.len() == MAX_PREFETCHED_REQUEST_COUNT {
            self.handle_request_batch(context, host);
        }
    }

    /// Handles the batched requests in their order. Their state has left the CPU cache, so it is first loaded together.
    pub fn handle_request_batch(&mut self, context: &mut dyn Context, host: &mut ReplicaHost) {
        if self.request_batch.is_empty() {
            return;
        }
        let mut batch = std::mem::take(&mut self.request_batch);
        self.prefetch_requests(host, batch.iter());
        let now = context.get_time();
        for client in batch.drain(..) {
            let count = self.leaders.get(&client.shard).and_then(|Leader { service, state, .. }| {
                if let DataOperation::Continue { id, handle, .. } | DataOperation::Commit { id, handle, .. } =
                    &client.request.operation
                    && handle.term < state.id.term
                {
                    self.admission.record_interruption(now, id.session);
                }
                service.count_work_before_admission(client.caller, &client.request)
            });
            let decision = self.admission.submit_request(now, client, count);
            self.apply_decision(context, host, decision);
        }
        self.request_batch = batch;
    }

    fn prefetch_requests<'a>(&self, host: &ReplicaHost, clients: impl Iterator<Item = &'a ClientRequest> + Clone) {
        for step in PrefetchStep::ALL {
            for ClientRequest { shard, request, .. } in clients.clone() {
                self.get_service(*shard)
                    .inspect(|service| service.prefetch_request(&*host.engine, *shard, request, step));
            }
        }
    }

    /// Ends an iteration's requests: handles the batched ones, and those whose wait for admission has ended.
    pub fn flush_requests(&mut self, context: &mut dyn Context, host: &mut ReplicaHost) {
        self.handle_request_batch(context, host);
        let mut decisions = self.admission.poll_decisions(context.get_time(), context.get_queue_delay()).into_iter();
        while decisions.len() > 0 {
            let batch = decisions.as_slice().iter().take(MAX_PREFETCHED_REQUEST_COUNT);
            self.prefetch_requests(host, batch.filter_map(AdmissionDecision::get_request));
            for decision in decisions.by_ref().take(MAX_PREFETCHED_REQUEST_COUNT) {
                self.apply_decision(context, host, decision);
            }
        }
        self.pending_work.is_congested = self.admission.is_congested();
    }

    fn apply_decision(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, decision: AdmissionDecision) {
        match decision {
            AdmissionDecision::Run(ClientRequest { shard, caller, request, deadline_ms }) => {
                self.handle_request(context, host, shard, caller, Request::from_data(request, deadline_ms))
            }
            AdmissionDecision::Wait => {}
            AdmissionDecision::Respond(caller, response) => {
                send_response(context, caller, Response::Data(response), None)
            }
        }
    }

    pub fn retry_held_requests(&mut self, context: &mut dyn Context, host: &mut ReplicaHost) {
        for (shard, caller, request) in std::mem::take(&mut self.held_requests) {
            match request {
                Request::Data(request) if self.leaders.contains_key(&shard) => {
                    self.batch_request(context, host, ClientRequest { shard, caller, request, deadline_ms: None })
                }
                Request::AuthorizedData { request, deadline_ms } if self.leaders.contains_key(&shard) => {
                    let deadline_ms = Some(deadline_ms);
                    self.batch_request(context, host, ClientRequest { shard, caller, request, deadline_ms })
                }
                request => self.handle_request(context, host, shard, caller, request),
            }
        }
        self.handle_request_batch(context, host);
    }

    /// Tells the shard's service which of its proposals the replica has applied.
    pub fn report_applied(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) {
        if let Some(leader) = self.leaders.get_mut(&shard)
            && let Some(proposal) = leader.state.take_applied_proposal(host.replicas[&shard].applied_index)
        {
            self.call_service(context, host, shard, |service, context| service.handle_applied(context, proposal));
        }
    }

    pub fn fire_timers(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
        let pending_work = &mut self.pending_work;
        if pending_work.earliest_timer.take_if(|deadline| *deadline <= now).is_none() {
            return;
        }
        for Leader { service, state, .. } in self.leaders.values_mut() {
            if state.timer.take_if(|deadline| *deadline <= now).is_some() {
                service.handle_timer(&mut ServiceContext { context, host, state, pending_work });
            } else if let Some(deadline) = state.timer {
                advance_timer(&mut pending_work.earliest_timer, deadline);
            }
        }
    }

    pub fn propose_open_batches(&mut self, host: &mut ReplicaHost) {
        for shard in self.pending_work.proposing_shards.drain(..) {
            if let Some(leader) = self.leaders.get_mut(&shard) {
                leader.state.propose_open_batch(host);
            }
        }
    }
}
