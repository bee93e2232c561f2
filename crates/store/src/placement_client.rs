//! A store worker's side of placement: it sends heartbeats, and acts on the map in their responses.

use crate::host::{CallOwner, ReplicaHost};
use crate::leaders::Leaders;
use crate::membership::advance_membership;
use crate::recovery::rebuild::RebuildCoordinator;
use crate::status::create_shard_report;
use hearthdb_base::{Instant, ShardId};
use hearthdb_placement::HEARTBEAT_INTERVAL;
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::placement::{DiskProblem, PlacementRequest, PlacementResponse, WorkerReport};
use hearthdb_protocol::region_map::{DiskId, NodeList};
use hearthdb_protocol::replication::{LogPosition, Membership, QuorumOverride, SnapshotMetadata};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::worker::Context;
use hearthdb_routing::CallOptions;
use std::time::Duration;

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// Targets are followed only for this long after placement confirmed the map, so that leaders do not undo each other's
/// changes.
const MAX_MAP_AGE: Duration = Duration::from_millis(1500);

/// What a heartbeat reports about the worker as a whole.
pub(crate) struct WorkerCondition {
    pub is_stopping: bool,
    pub disk_problem: Option<DiskProblem>,
    pub uptime: Duration,
}

pub(crate) struct PlacementClient {
    disk: DiskId,
    is_heartbeat_in_flight: bool,
    /// Whether that heartbeat requests records.
    is_fetching_map: bool,
    is_heartbeat_urgent: bool,
    last_heartbeat_time: Instant,
    /// When the last heartbeat was sent whose map version this worker has. `None` after a failed one.
    map_confirmation_time: Option<Instant>,
    processed_map_version: u64,
    assigned_shards: Option<Vec<ShardId>>,
}

impl PlacementClient {
    pub fn new(disk: DiskId, now: Instant) -> Self {
        Self {
            disk,
            is_heartbeat_in_flight: false,
            is_fetching_map: false,
            is_heartbeat_urgent: true,
            last_heartbeat_time: now,
            map_confirmation_time: None,
            processed_map_version: 0,
            assigned_shards: None,
        }
    }

    /// Returns the shards in which the map expects this worker to vote, once placement has sent a map with shards.
    pub fn get_assigned_shards(&self) -> Option<&[ShardId]> {
        self.assigned_shards.as_deref()
    }

    pub fn is_placement_reachable(&self) -> bool {
        self.map_confirmation_time.is_some()
    }

    /// Makes the next tick send a heartbeat.
    pub fn request_heartbeat(&mut self) {
        self.is_heartbeat_urgent = true;
    }

    /// Returns `None` while the map may be stale.
    pub fn get_target(&self, host: &ReplicaHost, shard: ShardId, now: Instant) -> Option<NodeList> {
        self.map_confirmation_time.filter(|time| now - *time < MAX_MAP_AGE)?;
        host.get_map().get_shard(shard).filter(|record| !record.is_abandoned()).map(|record| record.target.clone())
    }

    pub fn handle_tick(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        leaders: &mut Leaders,
        rebuilds: &RebuildCoordinator,
        WorkerCondition { is_stopping, disk_problem, uptime }: WorkerCondition,
    ) {
        let now = context.get_time();
        synchronize_map(context, host);
        if self.is_placement_reachable() {
            leaders.record_placement_response();
        }
        for shard in leaders.list_shards() {
            if let Some(target) = self.get_target(host, shard, now) {
                self.is_heartbeat_urgent |= advance_membership(host, shard, &target);
            }
        }
        let elapsed = now - self.last_heartbeat_time;
        let is_due = self.is_heartbeat_urgent || elapsed >= HEARTBEAT_INTERVAL || host.get_map().shards.is_empty();
        if is_due && !self.is_heartbeat_in_flight {
            let cache = &host.settings.map_cache;
            self.is_fetching_map = cache.start_fetch(now, HEARTBEAT_TIMEOUT);
            if !(self.is_fetching_map || self.is_placement_reachable() || cache.is_placement_responsive()) {
                return;
            }
            let led_shards = leaders.list_shards().into_iter().filter_map(|shard| {
                let requests_per_second =
                    leaders.take_request_count(shard) * 1000 / (elapsed.as_millis() as u64).max(1);
                create_shard_report(host, rebuilds, shard, requests_per_second)
            });
            let report = WorkerReport {
                node: host.settings.node.clone(),
                disk: self.disk,
                worker_count: host.settings.worker_count,
                bootstrap_id: host.bootstrap_id,
                map_version: if self.is_fetching_map { host.get_map().version } else { u64::MAX },
                topology_version: host.router.get_topology().version,
                disk_problem,
                lost_nodes: host.list_lost_nodes(),
                declaration_age: uptime,
                spare_disk_bytes: host.engine.get_spare_disk_bytes().try_into().unwrap_or(0),
                is_stopping,
                led_shards: led_shards.collect(),
            };
            let request = Request::Placement(PlacementRequest::Heartbeat(Box::new(report)));
            let options = CallOptions { timeout: HEARTBEAT_TIMEOUT, expects_claim: false };
            host.router.start_call(
                context,
                ShardId::for_placement(host.region),
                request,
                options,
                CallOwner::Heartbeat,
            );
            (self.is_heartbeat_in_flight, self.is_heartbeat_urgent, self.last_heartbeat_time) = (true, false, now);
        }
    }

    /// Returns the orphaned shards that the map places elsewhere.
    pub fn handle_response(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        result: Result<Response, CallError>,
    ) -> Vec<ShardId> {
        self.is_heartbeat_in_flight = false;
        host.settings.map_cache.finish_heartbeat(context.get_time(), self.is_fetching_map, result.is_ok());
        match result {
            Ok(Response::Placement(PlacementResponse::Map(delta))) => {
                let current_version = delta.changes.version;
                host.router.update_region_map(context, host.region, *delta);
                synchronize_map(context, host);
                if host.get_map().version < current_version {
                    self.is_heartbeat_urgent = true;
                    return Vec::new();
                }
                self.map_confirmation_time = Some(self.last_heartbeat_time);
                if self.processed_map_version != host.get_map().version && !host.get_map().shards.is_empty() {
                    return self.process_map(host);
                }
            }
            Ok(Response::Placement(PlacementResponse::Rejected { reason })) => host.failure = Some(reason),
            Ok(_) | Err(_) => self.map_confirmation_time = None,
        }
        Vec::new()
    }

    /// Creates the replicas of new shards, and removes those whose removal this worker missed.
    fn process_map(&mut self, host: &mut ReplicaHost) -> Vec<ShardId> {
        self.processed_map_version = host.get_map().version;
        let assigned_shards = self.assigned_shards.insert(Vec::new());
        let mut obsolete_shards = Vec::new();
        let node = host.address.node;
        let relevant_shards: Vec<_> = (host.get_map().shards.iter())
            .filter(|(shard, entry)| {
                let is_listed = entry.record.target.contains(&node) || entry.record.voters.contains(&node);
                (is_listed && shard.worker == host.address.worker)
                    || host.replicas.contains_key(shard)
                    || host.orphaned_shards.contains(shard)
            })
            .map(|(shard, entry)| (*shard, entry.record.clone()))
            .collect();
        for (shard, record) in relevant_shards {
            if !record.is_abandoned() {
                // A quorum override of the placement shard may have lost an abandonment that this worker carried out.
                host.replication.revoke_abandonment(shard);
            }
            if record.bootstrap_disks.contains(&self.disk) {
                match record.membership_position.term {
                    0 => host.create_group(shard, &record.target),
                    _ => replace_lost_group(host, shard, record.membership_position),
                }
                assigned_shards.push(shard);
            } else if record.voters.contains(&node) {
                assigned_shards.extend(record.target.contains(&node).then_some(shard));
            } else if record.target.contains(&node) {
                // The shard's leader adds this replica.
            } else if host.orphaned_shards.contains(&shard) {
                obsolete_shards.push(shard);
            } else if record.is_abandoned() {
                host.replication.abandon_replica(shard);
            } else {
                host.replication.remove_replica(shard, record.membership_position);
            }
            host.replication.set_successor_order(shard, &record.target);
        }
        obsolete_shards
    }
}

/// Exchanges records with the node's other workers.
fn synchronize_map(context: &mut dyn Context, host: &mut ReplicaHost) {
    if host.address.worker > 0 {
        host.router.set_map_supplied(host.region);
    }
    // A map from the `cluster-view` file has no bootstrap id of its own.
    host.settings.map_cache.add_changes(host.get_map(), host.get_map().bootstrap_id.or(host.bootstrap_id));
    if let Some(delta) = host.settings.map_cache.find_changes(host.get_map().version, host.bootstrap_id) {
        host.router.update_region_map(context, host.region, delta);
    }
}

/// Makes this node the only voter of an empty group that starts at `position`. The override in its membership tells the
/// shard's service that commits are lost.
fn replace_lost_group(host: &mut ReplicaHost, shard: ShardId, position: LogPosition) {
    if host.replication.get_last_position(shard) >= Some(position) {
        return;
    }
    let overrides = vec![QuorumOverride { term: position.term, surviving_term: 0 }];
    let voters = NodeList::from_iter([host.address.node]);
    let membership = Membership { position, voters, overrides, ..Membership::default() };
    if host.replication.install_snapshot(shard, SnapshotMetadata { position, membership }) {
        tracing::warn!(%shard, "all replicas of the directory are declared lost; creating it again");
        host.delete_shard_data(shard);
        host.engine.create_shard(shard);
        host.register_replica(shard, 0);
        host.update_checkpoint_metadata(shard);
    }
}
