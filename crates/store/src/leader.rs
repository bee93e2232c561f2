//! One term of leadership of one shard: its service, and the `LeaderContext` that the service sees.

use crate::host::{CallOwner, JobOwner, ReplicaHost, ServiceId};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobId, NodeId, ShardId, WorkClock};
use hearthdb_protocol::bootstrap::CatalogPermission;
use hearthdb_protocol::message::{CallId, Message, Request, Response};
use hearthdb_protocol::probe::TermClaim;
use hearthdb_protocol::replication::{QuorumOverride, ShardTime};
use hearthdb_protocol::service::{BulkBudget, Caller, LeaderContext, ProposalId, SegmentContext, WritePressure};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::{Context, Environment};
use hearthdb_routing::CallOptions;
use hearthdb_storage::{KeyspaceId, Snapshot, WriteBatch};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// An entry of this size takes no further writes.
const MAX_OPEN_PROPOSAL_BYTES: usize = 256 << 10;
/// The log keeps an entry's unused capacity until the entry is replicated.
const MAX_RESERVED_PROPOSAL_BYTES: usize = 32 << 10;

/// The work that the services of one worker have requested, so that a flush visits only those with any.
#[derive(Default)]
pub(crate) struct PendingWork {
    pub proposing_shards: Vec<ShardId>,
    pub earliest_timer: Option<Instant>,
    /// Requests queue for the thread, so moves and large commits must give way.
    pub is_congested: bool,
}

pub(crate) struct LeaderState {
    pub id: ServiceId,
    pub timer: Option<Instant>,
    /// Constant during a term, because only a term's first entry can add one.
    pub overrides: Vec<QuorumOverride>,
    /// Placement has responded to this worker since its start, so the map is not merely the cached one.
    pub has_placement_response: bool,
    pub next_segment_serial: Option<u64>,
    last_proposal: ProposalId,
    /// The entry of `last_proposal`, until it is handed to the log.
    open_batch: Option<WriteBatch>,
    /// The size of the previous entry, which predicts that of the next.
    last_batch_bytes: usize,
    /// Log indexes of the proposals that are being replicated.
    unapplied_proposals: VecDeque<(u64, ProposalId)>,
}

impl LeaderState {
    pub fn new(id: ServiceId, overrides: Vec<QuorumOverride>, has_placement_response: bool) -> Self {
        Self {
            id,
            timer: None,
            overrides,
            has_placement_response,
            next_segment_serial: None,
            last_proposal: ProposalId(0),
            open_batch: None,
            last_batch_bytes: 0,
            unapplied_proposals: VecDeque::new(),
        }
    }

    pub fn propose_open_batch(&mut self, host: &mut ReplicaHost) {
        // A proposal fails only once the term has ended, and then so do all later ones.
        if let Some(batch) = self.open_batch.take().inspect(|batch| self.last_batch_bytes = batch.get_size_bytes())
            && let Ok(index) = host.replication.propose(self.id.shard, self.id.term, batch.into_bytes())
        {
            assert!(
                self.unapplied_proposals.back().is_none_or(|previous| *previous < (index, self.last_proposal)),
                "proposal {:?} of {:?} is out of order at index {index}",
                self.last_proposal,
                self.id
            );
            self.unapplied_proposals.push_back((index, self.last_proposal));
        }
    }

    /// Hands `entry` to the log after the open batch. Also returns its index, unless the term has ended.
    pub fn propose_separate_entry(&mut self, host: &mut ReplicaHost, entry: Bytes) -> (ProposalId, Option<u64>) {
        self.propose_open_batch(host);
        self.last_proposal.0 += 1;
        let index = host.replication.propose(self.id.shard, self.id.term, entry).ok();
        self.unapplied_proposals.extend(index.map(|index| (index, self.last_proposal)));
        (self.last_proposal, index)
    }

    /// Removes the proposals up to `applied_index`, and returns the last of them.
    pub fn take_applied_proposal(&mut self, applied_index: u64) -> Option<ProposalId> {
        let applied =
            std::iter::from_fn(|| self.unapplied_proposals.pop_front_if(|(index, _)| *index <= applied_index));
        applied.last().map(|(_, proposal)| proposal)
    }
}

/// Moves `timer` to `deadline` unless it is due earlier.
pub(crate) fn advance_timer(timer: &mut Option<Instant>, deadline: Instant) {
    *timer = Some(timer.map_or(deadline, |current| current.min(deadline)));
}

pub(crate) fn send_response(context: &mut dyn Context, caller: Caller, response: Response, claim: Option<TermClaim>) {
    context.send_message(caller.address, &Message::Response { call: caller.call, response, claim });
}

pub(crate) struct ServiceContext<'a> {
    pub context: &'a mut dyn Context,
    pub host: &'a mut ReplicaHost,
    pub state: &'a mut LeaderState,
    pub pending_work: &'a mut PendingWork,
}

impl Environment for ServiceContext<'_> {
    fn get_time(&self) -> Instant {
        self.context.get_time()
    }

    fn get_unix_time_ms(&self) -> i64 {
        self.get_shard_time().unix_time_ms
    }

    fn generate_random(&mut self) -> u64 {
        self.context.generate_random()
    }
}

impl LeaderContext for ServiceContext<'_> {
    fn get_shard(&self) -> ShardId {
        self.state.id.shard
    }

    fn get_term(&self) -> u64 {
        self.state.id.term
    }

    fn get_applied_index(&self) -> u64 {
        self.host.replicas[&self.state.id.shard].applied_index
    }

    fn is_on_all_replicas(&self, index: u64) -> bool {
        self.host.replication.is_on_all_replicas(self.state.id.shard, self.state.id.term, index)
    }

    fn get_expiry_time_ms(&self) -> i64 {
        self.get_shard_time().expiry_time_ms
    }

    fn get_shard_time(&self) -> ShardTime {
        self.host.replication.compute_shard_time(self.context, self.state.id.shard)
    }

    fn is_log_exhausted(&self) -> bool {
        self.host.replication.is_log_exhausted(self.state.id.shard)
    }

    fn get_write_pressure(&self) -> WritePressure {
        let pressure = self.host.get_write_pressure(self.state.id.shard);
        if self.pending_work.is_congested { pressure.max(WritePressure::Elevated) } else { pressure }
    }

    fn get_bulk_budget(&self) -> BulkBudget {
        self.host.get_bulk_budget(self.state.id.shard, self.pending_work.is_congested)
    }

    fn get_segment_context(&mut self) -> Option<&mut dyn SegmentContext> {
        Some(self)
    }

    fn get_snapshot(&mut self, keyspace: KeyspaceId) -> Arc<dyn Snapshot> {
        self.host.engine.get_snapshot(self.state.id.shard, keyspace)
    }

    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch) {
        match &self.state.open_batch {
            Some(batch) if batch.get_size_bytes() < MAX_OPEN_PROPOSAL_BYTES => {}
            _ => {
                self.state.propose_open_batch(self.host);
                self.state.last_proposal.0 += 1;
                self.pending_work.proposing_shards.push(self.state.id.shard);
            }
        }
        let capacity_bytes = (2 * self.state.last_batch_bytes).min(MAX_RESERVED_PROPOSAL_BYTES);
        (
            self.state.last_proposal,
            self.state.open_batch.get_or_insert_with(|| WriteBatch::with_capacity(capacity_bytes)),
        )
    }

    fn list_quorum_overrides(&self) -> &[QuorumOverride] {
        &self.state.overrides
    }

    fn find_older_shard(&self) -> Option<ShardId> {
        let mut shards = self.host.get_map().shards.iter();
        let (first, _) = shards.find(|(shard, entry)| shard.is_data() && !entry.record.is_abandoned())?;
        Some(*first).filter(|first| *first < self.get_shard())
    }

    fn count_data_shards(&self) -> usize {
        let shards = self.host.get_map().shards.iter().filter(|(shard, _)| shard.is_data());
        shards.filter(|(_, entry)| !entry.record.is_abandoned() && !entry.record.is_bootstrapping()).count()
    }

    fn get_catalog_permission(&self) -> CatalogPermission {
        self.host.catalog_permission.clone()
    }

    fn list_configured_regions(&self) -> Vec<String> {
        self.host.settings.topology.list_names_by_id()
    }

    fn list_configured_stores(&self) -> Vec<NodeId> {
        let region = self.host.settings.topology.get_region(self.host.region);
        region.iter().flat_map(|region| &region.stores).map(|store| store.get_id()).collect()
    }

    fn is_confirmed_by_placement(&self) -> bool {
        let ServiceId { shard, term } = self.state.id;
        self.state.has_placement_response
            && self.host.get_map().get_shard(shard).is_some_and(|record| record.membership_position.term <= term)
    }

    fn get_work_clock(&self) -> Option<WorkClock> {
        self.context.get_work_clock()
    }

    fn send_response(&mut self, caller: Caller, response: Response) {
        send_response(self.context, caller, response, None);
    }

    fn send_unconfirmed_response(&mut self, caller: Caller, response: Response) {
        let ServiceId { shard, term } = self.state.id;
        match self.host.replication.get_term_claim(shard, term) {
            None => self.host.send_not_leader(self.context, shard, caller),
            claim => send_response(self.context, caller, response, claim),
        }
    }

    fn start_call(&mut self, shard: ShardId, request: Request, timeout: Duration) -> CallId {
        // Probing after the response would add a round trip between regions to the age of each revocation proof.
        let expects_claim = matches!(request, Request::Directory(_) | Request::Catalog(_));
        let options = CallOptions { timeout, expects_claim };
        self.host.router.start_call(self.context, shard, request, options, CallOwner::Service(self.state.id))
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.host.spawn_job(self.context, job, JobOwner::Service(self.state.id))
    }

    fn set_timer(&mut self, deadline: Instant) {
        advance_timer(&mut self.state.timer, deadline);
        advance_timer(&mut self.pending_work.earliest_timer, deadline);
    }

    fn get_topology(&self) -> &Topology {
        self.host.router.get_topology()
    }

    fn get_announced_address(&self, node: NodeId) -> Option<String> {
        match node == self.host.address.node {
            true => Some(self.host.settings.node.peer_address.clone()),
            false => self.context.get_announced_address(node),
        }
    }

    fn update_topology(&mut self, topology: &Topology) {
        self.host.router.update_topology(self.context, topology);
        // The router has kept the region ids of the stores, so the catalog's calls would reach the wrong regions.
        if self.state.id.shard == ShardId::CATALOG && topology.conflicts_with(self.get_topology()) {
            let reason = "this catalog was founded with another order of `regions` than the stores use; correct the \
                          order, and start the catalog nodes on empty data directories";
            self.host.failure = Some(reason.to_owned());
        }
    }
}
