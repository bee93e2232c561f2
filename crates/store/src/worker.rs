//! Dispatches a worker's events to its parts, and orders their work within a flush.

mod maintenance;

use crate::admission::ClientRequest;
use crate::applier::{Applier, Role};
use crate::bootstrap::bootstrap_guard::BootstrapGuard;
use crate::bootstrap::member::BootstrapMember;
use crate::bootstrap::store_registry::StoreRegistry;
use crate::bulk::SegmentReplication;
use crate::catalog_reachability::CatalogReachability;
use crate::data_directory::{Identity, ViewCache, WorkerDirectory};
use crate::front_reachability::FrontReachability;
use crate::handover::Handover;
use crate::host::{CallOwner, JobOwner, ReplicaHost, ServiceId};
use crate::leader::send_response;
use crate::leader_return::LeaderReturn;
use crate::leaders::Leaders;
use crate::membership::advance_catalog_membership;
use crate::placement_client::PlacementClient;
use crate::recovery::quorum_override::QuorumOverride;
use crate::recovery::rebuild::{Grant, RebuildCoordinator};
use crate::recovery::sole_voters::SoleVoterGuard;
use crate::route_server::RouteServer;
use crate::settings::StoreSettings;
use crate::snapshot::receiver::SnapshotReceiver;
use crate::snapshot::sender::SnapshotSender;
use crate::status::{WorkerGauges, describe_catalog_group, describe_waiting_shards};
use crate::warm_up::HintLoader;
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{Address, Instant, JobId, JobOutput, RegionId, ShardId};
use hearthdb_protocol::message::{Message, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse};
use hearthdb_protocol::probe::{Probe, ProbeReply};
use hearthdb_protocol::region_map::DiskId;
use hearthdb_protocol::service::Caller;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::{Context, Event, Worker, WorkerStatus};
use hearthdb_replication::{ReplicationEvent, WaitReason};
use hearthdb_routing::Completion;
use hearthdb_session_registry::SessionRegistry;
use hearthdb_storage::EngineEvent;
use maintenance::Shutdown;
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub struct StoreWorker {
    host: ReplicaHost,
    leaders: Leaders,
    session_registry: SessionRegistry,
    route_server: RouteServer,
    applier: Applier,
    bootstrap_member: BootstrapMember,
    bootstrap_guard: BootstrapGuard,
    sole_voter_guard: SoleVoterGuard,
    placement_client: PlacementClient,
    handover: Handover,
    hint_loader: HintLoader,
    /// Present until the worker is first ready.
    leader_return: Option<LeaderReturn>,
    catalog_reachability: CatalogReachability,
    front_reachability: FrontReachability,
    rebuild_coordinator: RebuildCoordinator,
    quorum_override: QuorumOverride,
    snapshot_sender: SnapshotSender,
    snapshot_receiver: SnapshotReceiver,
    segments: SegmentReplication,
    view_cache: ViewCache,
    store_registry: StoreRegistry,
    gauges: WorkerGauges,
    status: WorkerStatus,
    shutdown: Option<Shutdown>,
    start_time: Instant,
    next_tick_time: Instant,
    /// When the worker was last ready, or last logged why it is not.
    last_status_log_time: Instant,
}

impl StoreWorker {
    /// Opens or creates this worker's part of the data directory. Blocks.
    pub fn open(
        settings: StoreSettings,
        file_system: Arc<dyn FileSystem>,
        context: &mut dyn Context,
    ) -> io::Result<Self> {
        let worker = context.get_address().worker;
        let directory = WorkerDirectory::open(Arc::clone(&file_system), worker)?;
        let is_upgrade = directory.has_identity_of_version_1();
        let disk = directory.verify_identity(Identity::new(&settings, DiskId(context.generate_random())))?;
        let mut host = ReplicaHost::open(context, settings, file_system, &directory)?;
        let view_cache = ViewCache::load(context, &mut host, directory.clone())?;
        let now = context.get_time();
        let max_transaction_duration = Duration::from_millis(host.settings.limits.max_transaction_duration_ms);
        Ok(Self {
            leaders: Leaders::new(&host.settings),
            session_registry: SessionRegistry::new(
                host.region,
                max_transaction_duration,
                host.get_map().version > 0,
                now,
            ),
            route_server: RouteServer::new(host.settings.route_view.clone()),
            applier: Applier::new(),
            bootstrap_member: BootstrapMember::new(context, &host),
            bootstrap_guard: BootstrapGuard::load(&mut host, directory, is_upgrade)?,
            sole_voter_guard: SoleVoterGuard::new(&mut host),
            placement_client: PlacementClient::new(disk, now),
            handover: Handover::default(),
            hint_loader: HintLoader::default(),
            leader_return: Some(LeaderReturn::new(now)),
            catalog_reachability: CatalogReachability::default(),
            front_reachability: FrontReachability::default(),
            rebuild_coordinator: RebuildCoordinator::default(),
            quorum_override: QuorumOverride::new(&host),
            snapshot_sender: SnapshotSender::default(),
            snapshot_receiver: SnapshotReceiver::default(),
            segments: SegmentReplication::default(),
            view_cache,
            store_registry: StoreRegistry::default(),
            gauges: WorkerGauges::new(worker),
            status: WorkerStatus::NotReady { reason: "the node is starting".to_owned() },
            shutdown: None,
            start_time: now,
            next_tick_time: now,
            last_status_log_time: now,
            host,
        })
    }

    fn handle_message(&mut self, context: &mut dyn Context, from: Address, message: Message) {
        let host = &mut self.host;
        if names_foreign_replica(&message, host.region) {
            // The sender numbers the regions differently. Whichever node is wrong exits once it learns the topology.
            return;
        }
        if !self.bootstrap_guard.admit_message(context, host, from.node, &message) {
            return;
        }
        match message {
            Message::Request { call, shard, request: Request::Placement(request) } => {
                self.handle_placement_request(context, shard, Caller { address: from, call }, request);
            }
            Message::Request { call, shard, request: Request::Data(request) } => {
                let caller = Caller { address: from, call };
                self.leaders.batch_request(context, host, ClientRequest { shard, caller, request, deadline_ms: None });
            }
            Message::Request { call, shard, request: Request::AuthorizedData { request, deadline_ms } } => {
                let (caller, deadline_ms) = (Caller { address: from, call }, Some(deadline_ms));
                self.leaders.batch_request(context, host, ClientRequest { shard, caller, request, deadline_ms });
            }
            Message::Request { call, shard, request: Request::DescribeNodes } => {
                crate::node_listing::describe_nodes(context, host, shard, Caller { address: from, call });
            }
            Message::Request { call, shard, request } => {
                self.leaders.handle_request(context, host, shard, Caller { address: from, call }, request);
            }
            Message::Probe(Probe { id, shards }) => {
                let results = shards.iter().map(|shard| host.replication.get_probe_result(*shard)).collect();
                context.send_message(from, &Message::ProbeReply { shards, reply: ProbeReply { id, results } });
            }
            Message::Replication(message) => {
                // After a restart, the placement shard may be led by a store that is newer than the cached map.
                if !self.placement_client.is_placement_reachable() {
                    host.router.add_connected_store(host.region, from.node);
                }
                self.segments.deliver_replication_message(context, host, from.node, message);
                self.handle_replication_events(context);
            }
            Message::MapQuery { region, known_version } if region == host.region => {
                let mut delta = Box::new(host.get_map().compute_delta(known_version));
                // A map from the `cluster-view` file has no id of its own.
                delta.changes.bootstrap_id = host.bootstrap_id.or(delta.changes.bootstrap_id);
                context.send_message(from, &Message::MapReply { region, delta });
            }
            Message::Session(message) => {
                if self.session_registry.handle_message(context, host.get_map(), from, message) {
                    self.placement_client.request_heartbeat();
                }
            }
            Message::RouteQuery(query) => self.route_server.handle_query(context, host, from, query),
            Message::Store(message) => self.handle_store_message(context, from, message),
            response => drop(host.router.handle_message(context, from, response)),
        }
    }

    fn handle_placement_request(
        &mut self,
        context: &mut dyn Context,
        shard: ShardId,
        caller: Caller,
        request: PlacementRequest,
    ) {
        let host = &mut self.host;
        let get_wait_reason = || host.replication.get_status(shard).and_then(|status| status.wait_reason);
        match &request {
            // The topology makes the sender exit. Registering it would redirect the other store's messages.
            PlacementRequest::Heartbeat(report)
                if host.get_map().get_store(report.node.get_id()).is_none()
                    && host.router.get_topology().find_name_conflict(&report.node.name, host.region).is_some() =>
            {
                return send_topology(context, host, caller.address);
            }
            // Heartbeats spread the topology from the directory's leader to every worker of the region.
            PlacementRequest::Heartbeat(report) if report.topology_version != host.router.get_topology().version => {
                send_topology(context, host, caller.address);
            }
            PlacementRequest::Describe if shard == ShardId::CATALOG => {
                let Some(status) = describe_catalog_group(context, host, &self.rebuild_coordinator, &self.handover)
                else {
                    return host.send_not_leader(context, shard, caller);
                };
                return send_response(
                    context,
                    caller,
                    Response::Placement(PlacementResponse::Described(Box::new(status))),
                    None,
                );
            }
            PlacementRequest::Describe if matches!(get_wait_reason(), Some(WaitReason::Quorum { .. })) => {
                let response =
                    Response::Placement(PlacementResponse::Described(Box::new(describe_waiting_shards(host))));
                return send_response(context, caller, response, None);
            }
            _ => {}
        }
        self.leaders.handle_request(context, host, shard, caller, Request::Placement(request));
    }

    fn handle_store_message(&mut self, context: &mut dyn Context, from: Address, message: StoreMessage) {
        let (host, now) = (&mut self.host, context.get_time());
        match message {
            StoreMessage::SnapshotChunk(chunk) => self.snapshot_receiver.handle_chunk(context, host, from.node, *chunk),
            StoreMessage::SnapshotReply { transfer_id, progress } => {
                self.snapshot_sender.handle_reply(host, transfer_id, progress, now);
            }
            StoreMessage::SnapshotKeepalive { shard, transfer_id } => {
                self.snapshot_receiver.handle_keepalive(context, host, from.node, shard, transfer_id);
            }
            StoreMessage::ImportNotice { shard, index } => {
                self.snapshot_sender.handle_import_notice(host, shard, from.node, index, now);
            }
            StoreMessage::Segment { shard, message } => {
                self.segments.handle_message(context, host, from.node, shard, message);
                self.handle_replication_events(context);
            }
            StoreMessage::RebuildRequest { shard, max_size_bytes } => {
                self.rebuild_coordinator.handle_request(context, host, shard, from.node, max_size_bytes);
                if self.rebuild_coordinator.needs_snapshot(host, shard, from.node) {
                    self.snapshot_sender.queue_transfer_unless_pending(shard, from.node, now);
                }
            }
            StoreMessage::RebuildGrant { shard, term, index }
                if self.rebuild_coordinator.accept_grant(host, shard, Grant { term, index }, now) =>
            {
                self.discard_replica(context, shard)
            }
            StoreMessage::RebuildGrant { .. } => {}
            StoreMessage::OverrideQuery { .. } | StoreMessage::OverrideReply { .. } => {
                self.quorum_override.handle_message(context, host, from.node, message);
            }
            StoreMessage::FrontHeartbeat => {
                if let Some(fronts) = self.front_reachability.record_heartbeat(from.node, now) {
                    crate::handover::send_to_voters(context, host, &StoreMessage::FrontHeartbeatNotice { fronts });
                }
            }
            StoreMessage::FrontHeartbeatNotice { fronts } => {
                self.front_reachability.record_notice(host.get_map(), host.address, (from.node, fronts), now)
            }
            StoreMessage::LinkReport { silent_members } => {
                host.replication.record_link_report(context, from.node);
                host.member_links.record_report(from.node, silent_members, now)
            }
            StoreMessage::CatalogSuccessorQuery => {
                self.catalog_reachability.handle_query(context, host, from.node, now)
            }
            StoreMessage::CatalogSuccessorReply => {
                self.catalog_reachability.handle_reply(host, &mut self.leaders, from.node, now)
            }
            StoreMessage::LeadershipRejection { is_stopping } => {
                self.handover.record_rejection(from.node, is_stopping, now)
            }
            StoreMessage::WorkingSetHints { shard, hints } => self.hint_loader.add_batch(from.node, shard, hints),
            StoreMessage::WorkingSetsLoaded { shard } => {
                if self.handover.warm_ups.handle_loaded_batch(context, host, from.node, shard) {
                    self.next_tick_time = now;
                }
            }
            StoreMessage::BootstrapRequest(request) => {
                let status = self.bootstrap_member.handle_request(host, &self.leaders, &self.store_registry, request);
                context.send_message(from, &Message::Store(StoreMessage::BootstrapStatus(Box::new(status))));
            }
            StoreMessage::BootstrapStatus(_) => {}
            StoreMessage::StoreAnnouncement(store) => {
                if let Some(reply) = self.store_registry.build_address_notice(host, &store) {
                    context.send_message(from, &Message::Store(reply));
                }
                self.store_registry.record_announcement(*store, now)
            }
            // While placement is reachable, the region map distributes the addresses and the notice is ignored.
            StoreMessage::AddressNotice(stores) if !self.placement_client.is_placement_reachable() => {
                stores.iter().for_each(|store| context.register_peer(store));
            }
            StoreMessage::AddressNotice(_) => {}
            StoreMessage::Topology(topology) if topology.version < host.router.get_topology().version => {
                send_topology(context, host, from);
            }
            StoreMessage::Topology(_) => drop(host.router.handle_message(context, from, Message::Store(message))),
        }
    }

    fn handle_job(&mut self, context: &mut dyn Context, job: JobId, output: JobOutput) {
        let host = &mut self.host;
        match host.jobs.remove(&job) {
            None => {
                host.replication.handle_job(context, job, output);
                self.handle_replication_events(context);
            }
            Some(JobOwner::Engine) => {
                host.engine.handle_job(output);
                self.handle_engine_events(context);
            }
            Some(JobOwner::Service(id)) if self.leaders.is_running(id) => {
                self.leaders
                    .call_service(context, host, id.shard, |service, context| service.handle_job(context, job, output));
            }
            Some(JobOwner::Service(_)) => {}
            Some(JobOwner::SnapshotExport { transfer_id }) => {
                self.snapshot_sender.handle_job(context, host, transfer_id, output)
            }
            Some(JobOwner::Bulk(owner)) => self.segments.handle_job(context, host, owner, job, output),
            Some(JobOwner::HintLoader) => self.hint_loader.handle_job(context, host),
            Some(JobOwner::BootstrapGuard) => self.bootstrap_guard.file.handle_job(output, context.get_time()),
            Some(JobOwner::RouteServer) => self.route_server.handle_job(context, output),
            Some(JobOwner::ViewCache) => self.view_cache.handle_job(output, context.get_time()),
        }
    }

    /// Returns whether there was any event.
    fn handle_replication_events(&mut self, context: &mut dyn Context) -> bool {
        let mut has_event = false;
        while let Some(event) = self.host.replication.poll_event() {
            has_event = true;
            let host = &mut self.host;
            match event {
                ReplicationEvent::EntriesCommitted { shard } => self.applier.schedule_shard(shard),
                ReplicationEvent::LeadershipStarted { shard, term } => {
                    self.leaders.start_service(context, host, ServiceId { shard, term });
                    self.placement_client.request_heartbeat();
                }
                ReplicationEvent::LeadershipEnded { shard } => {
                    self.leaders.stop_service(context, host, shard);
                    self.handover.handle_leadership_ended(shard);
                }
                ReplicationEvent::SnapshotNeeded { shard, node } => {
                    self.snapshot_sender.queue_transfer(shard, node, context.get_time())
                }
                ReplicationEvent::CheckpointNeeded { shard } if host.replicas.contains_key(&shard) => {
                    host.engine.request_checkpoint(shard);
                }
                ReplicationEvent::CheckpointNeeded { .. } => {}
                ReplicationEvent::ReplicaRemoved { shard } => self.delete_replica_data(context, shard),
            }
        }
        has_event
    }

    fn handle_engine_events(&mut self, context: &mut dyn Context) {
        while let Some(event) = self.host.engine.poll_event() {
            let host = &mut self.host;
            match event {
                EngineEvent::Checkpointed { shard, checkpoint } if host.replicas.contains_key(&shard) => {
                    host.replication.record_checkpoint(shard, checkpoint.applied_index);
                }
                EngineEvent::ImportInstalled { shard, checkpoint } => {
                    self.snapshot_receiver.assert_no_entry_applied(host, shard);
                    self.leaders.stop_service(context, host, shard);
                    host.register_replica(shard, checkpoint.applied_index);
                    if !self.snapshot_receiver.finish_installation(context, host, shard) {
                        self.discard_replica(context, shard);
                    }
                }
                EngineEvent::Corrupt { shard, reason } => {
                    self.snapshot_receiver.cancel_import(context, host, shard);
                    self.rebuild_coordinator.record_own_corruption(host, shard, &reason, context.get_time());
                    self.next_tick_time = context.get_time();
                }
                EngineEvent::Checkpointed { .. } | EngineEvent::Removed { .. } => {}
            }
        }
    }

    fn handle_completions(&mut self, context: &mut dyn Context) {
        while let Some(Completion { call, token, result, .. }) = self.host.router.poll_completion() {
            let host = &mut self.host;
            match token {
                CallOwner::Service(id) if self.leaders.is_running(id) => {
                    self.leaders.call_service(context, host, id.shard, |service, context| {
                        service.handle_response(context, call, result);
                    });
                }
                CallOwner::Service(_) => {}
                CallOwner::Heartbeat => {
                    for shard in self.placement_client.handle_response(context, host, result) {
                        self.delete_replica_data(context, shard);
                    }
                    if self.placement_client.is_placement_reachable() {
                        self.session_registry.confirm_map(context, self.host.get_map());
                    }
                    self.handle_replication_events(context);
                }
            }
        }
    }

    /// Empties a replica, which stays a member and receives a snapshot from its leader.
    fn discard_replica(&mut self, context: &mut dyn Context, shard: ShardId) {
        self.host.replication.discard_replica(shard);
        self.delete_replica_data(context, shard);
    }

    fn delete_replica_data(&mut self, context: &mut dyn Context, shard: ShardId) {
        tracing::info!(%shard, "deleting the replica's data");
        self.leaders.stop_service(context, &mut self.host, shard);
        self.snapshot_receiver.cancel_import(context, &mut self.host, shard);
        self.host.delete_shard_data(shard);
    }
}

/// Returns whether `message` could create or fill a replica of a shard outside `own_region`.
fn names_foreign_replica(message: &Message, own_region: RegionId) -> bool {
    match message {
        Message::Replication(batch) => batch.messages.iter().any(|message| message.shard.region != own_region),
        Message::Store(StoreMessage::SnapshotChunk(chunk)) => chunk.shard.region != own_region,
        Message::Store(StoreMessage::Segment { shard, .. }) => shard.region != own_region,
        Message::Probe(probe) => probe.shards.iter().any(|shard| shard.region != own_region),
        _ => false,
    }
}

fn send_topology(context: &mut dyn Context, host: &ReplicaHost, to: Address) {
    context.send_message(to, &Message::Store(StoreMessage::Topology(Box::new(host.router.get_topology().clone()))));
}

impl Worker for StoreWorker {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        if !matches!(
            event,
            Event::Message {
                message: Message::Request { request: Request::Data(_) | Request::AuthorizedData { .. }, .. },
                ..
            }
        ) {
            self.leaders.handle_request_batch(context, &mut self.host);
        }
        match event {
            Event::Message { from, message } => self.handle_message(context, from, message),
            Event::JobCompleted { job, output } => self.handle_job(context, job, output),
            Event::PeerDisconnected(node) => {
                self.host.replication.handle_peer_disconnected(context, node);
                self.host.router.handle_peer_disconnected(context, node);
                self.segments.handle_peer_disconnected(node);
                self.snapshot_sender.handle_peer_disconnected(node, context.get_time());
                self.snapshot_receiver.handle_peer_disconnected(context, &mut self.host, node);
            }
            Event::ShutdownRequested => self.start_shutdown(context.get_time()),
            Event::ClientConnected(connection) => context.close_client(connection),
            Event::ClientData { .. } | Event::ClientDisconnected(_) => {}
        }
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        self.leaders.flush_requests(context, &mut self.host);
        self.handle_engine_events(context);
        self.segments.handle_writes(context, &mut self.host);
        let mut has_more_work = self.handle_replication_events(context);
        for role in [Role::Leader, Role::Follower] {
            has_more_work |=
                self.applier.apply_entries(context, &mut self.host, &mut self.leaders, &self.snapshot_receiver, role);
        }
        has_more_work |= self.handle_replication_events(context);
        self.handle_completions(context);

        let now = context.get_time();
        if now >= self.next_tick_time {
            self.host.assert_invariants();
            advance_catalog_membership(&mut self.host, &mut self.leaders);
            self.handle_tick(context, now);
            self.segments.handle_tick(context, &mut self.host, now);
            has_more_work |= self.handle_replication_events(context);
        }
        let host = &mut self.host;
        self.segments.advance_uploads(context, host, &mut self.leaders);
        self.leaders.fire_timers(context, host, now);
        self.handover.advance_drains(context, host, &mut self.leaders, now);
        if self.leaders.has_open_batches() && host.replication.is_proposal_due(now) {
            self.leaders.propose_open_batches(host);
        }
        self.snapshot_receiver.flush(context, host, now);
        let deadlines = [
            Some(host.replication.flush(context)),
            Some(host.router.flush(context)),
            self.snapshot_sender.flush(context, host, now),
            self.handover.get_deadline(),
            self.hint_loader.flush(context, host, now),
            self.leaders.get_earliest_timer(),
        ];
        host.measure_space_if_due(now);
        while let Some(job) = host.engine.poll_job(now) {
            host.spawn_job(context, job, JobOwner::Engine);
        }
        has_more_work |= self.handle_replication_events(context);
        if has_more_work { now } else { deadlines.into_iter().flatten().fold(self.next_tick_time, Instant::min) }
    }

    fn get_status(&self) -> WorkerStatus {
        let ReplicaHost { failure, replication, router, .. } = &self.host;
        match failure.as_deref().or(replication.get_failure()).or(router.get_failure()) {
            Some(reason) if replication.is_superseded() => WorkerStatus::Superseded { reason: reason.to_owned() },
            Some(reason) => WorkerStatus::Failed { reason: reason.to_owned() },
            None => self.status.clone(),
        }
    }
}
