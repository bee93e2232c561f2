//! One term of leadership of one shard: its service, and the `LeaderContext` that the service sees.

use crate::host::{CallOwner, Host, JobOwner, ServiceId};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, JobId, ShardId, WorkClock};
use hearthdb_protocol::bandwidth::BandwidthBudget;
use hearthdb_protocol::message::{CallId, Message, Request, Response};
use hearthdb_protocol::probe::TermClaim;
use hearthdb_protocol::replication::QuorumOverride;
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId, WritePressure};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::{Context, Environment};
use hearthdb_routing::CallOptions;
use hearthdb_storage::{KeyspaceId, MoveSizes, Snapshot, WriteBatch, encode_segment, find_named_segment};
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
}

pub(crate) struct LeaderState {
    pub id: ServiceId,
    pub timer: Option<Instant>,
    /// Constant during a term, because only a term's first entry can add one.
    pub overrides: Vec<QuorumOverride>,
    last_proposal: ProposalId,
    /// When `last_proposal` got its first write.
    last_proposal_time: Instant,
    /// The entry of `last_proposal`, until it is handed to the log.
    open_batch: Option<WriteBatch>,
    /// The size of the previous entry, which predicts that of the next.
    last_batch_bytes: usize,
    /// The proposals that are being replicated, each with its log index and the time of its proposal.
    unapplied_proposals: VecDeque<(u64, ProposalId, Instant)>,
    last_segment_serial: u64,
}

impl LeaderState {
    pub fn new(id: ServiceId, overrides: Vec<QuorumOverride>) -> Self {
        Self {
            id,
            timer: None,
            overrides,
            last_proposal: ProposalId(0),
            last_proposal_time: Instant::default(),
            open_batch: None,
            last_batch_bytes: 0,
            unapplied_proposals: VecDeque::new(),
            last_segment_serial: 0,
        }
    }

    pub fn propose_open_batch(&mut self, host: &mut Host) {
        let Some(batch) = self.open_batch.take() else { return };
        self.last_batch_bytes = batch.get_size_bytes();
        self.propose_entry(host, batch.into_bytes());
    }

    fn start_proposal(&mut self, host: &mut Host, now: Instant) {
        self.propose_open_batch(host);
        (self.last_proposal.0, self.last_proposal_time) = (self.last_proposal.0 + 1, now);
    }

    /// Hands `last_proposal` to the log, and returns its index.
    fn propose_entry(&mut self, host: &mut Host, entry: Bytes) -> Option<u64> {
        // A proposal fails only once the term has ended, and then so do all later ones.
        let index = host.replication.propose(self.id.shard, self.id.term, entry).ok()?;
        assert!(
            self.unapplied_proposals
                .back()
                .is_none_or(|previous| (previous.0, previous.1) < (index, self.last_proposal)),
            "proposal {:?} of {:?} is out of order at index {index}",
            self.last_proposal,
            self.id
        );
        self.unapplied_proposals.push_back((index, self.last_proposal, self.last_proposal_time));
        Some(index)
    }

    /// Removes the proposals up to `applied_index`, and returns the last of them with the time of its proposal.
    pub fn take_applied_proposal(&mut self, applied_index: u64) -> Option<(ProposalId, Instant)> {
        let applied =
            std::iter::from_fn(|| self.unapplied_proposals.pop_front_if(|(index, ..)| *index <= applied_index));
        applied.last().map(|(_, proposal, time)| (proposal, time))
    }
}

/// Moves `timer` to `deadline` unless it is due earlier.
pub(crate) fn advance_timer(timer: &mut Option<Instant>, deadline: Instant) {
    *timer = Some(timer.map_or(deadline, |current| current.min(deadline)));
}

pub(crate) fn send_response(context: &mut dyn Context, caller: Caller, response: Response, claim: Option<TermClaim>) {
    let queue_delay_us = context.get_queue_delay().as_micros().try_into().unwrap_or(u32::MAX);
    context.send_message(caller.address, &Message::Response { call: caller.call, response, claim, queue_delay_us });
}

pub(crate) struct ServiceContext<'a> {
    pub context: &'a mut dyn Context,
    pub host: &'a mut Host,
    pub state: &'a mut LeaderState,
    pub pending_work: &'a mut PendingWork,
}

impl Environment for ServiceContext<'_> {
    fn get_time(&self) -> Instant {
        self.context.get_time()
    }

    fn get_unix_time_ms(&self) -> i64 {
        self.context.get_unix_time_ms()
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

    fn get_write_pressure(&self) -> WritePressure {
        self.host.get_write_pressure(self.state.id.shard)
    }

    fn get_snapshot(&mut self, keyspace: KeyspaceId) -> Arc<dyn Snapshot> {
        self.host.engine.get_snapshot(self.state.id.shard, keyspace)
    }

    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch) {
        match &self.state.open_batch {
            Some(batch) if batch.get_size_bytes() < MAX_OPEN_PROPOSAL_BYTES => {}
            _ => {
                self.state.start_proposal(self.host, self.context.get_time());
                self.pending_work.proposing_shards.push(self.state.id.shard);
            }
        }
        let capacity_bytes = (2 * self.state.last_batch_bytes).min(MAX_RESERVED_PROPOSAL_BYTES);
        (
            self.state.last_proposal,
            self.state.open_batch.get_or_insert_with(|| WriteBatch::with_capacity(capacity_bytes)),
        )
    }

    fn get_move_sizes(&self) -> MoveSizes {
        self.host.engine.get_move_sizes()
    }

    fn get_bandwidth_budget(&self) -> &BandwidthBudget {
        &self.host.bandwidth
    }

    fn replicate_segment(&mut self, keyspace: KeyspaceId, chunks: Vec<Bytes>) -> JobId {
        self.state.last_segment_serial += 1;
        let (id, serial) = (self.state.id, self.state.last_segment_serial);
        let job = Job::new(JobClass::Background, move || encode_segment(id.term, serial, keyspace, &chunks));
        self.host.spawn_job(self.context, job, JobOwner::SegmentEncoding(id))
    }

    fn propose_segment(&mut self, entry: Bytes) -> ProposalId {
        let (shard, now) = (self.state.id.shard, self.context.get_time());
        let number = find_named_segment(&entry).expect("the entry is that of a segment").number;
        self.state.start_proposal(self.host, now);
        if let Some(index) = self.state.propose_entry(self.host, entry) {
            let is_stored = self.host.engine.claim_segment(shard, number, index);
            assert!(is_stored, "entry {index} of shard {shard} names segment {number}, which its leader lacks");
        }
        self.state.last_proposal
    }

    fn list_quorum_overrides(&self) -> &[QuorumOverride] {
        &self.state.overrides
    }

    fn get_queue_delay(&self) -> Duration {
        self.context.get_queue_delay()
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
